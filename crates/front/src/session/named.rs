//! PREPARE and EXECUTE in SQL. They share their names with the protocol's prepared statements.

use std::sync::Arc;

use sql::{
    Arguments, Format,
    scan::{Constant, Explaining, Scanned},
};
use values::{Result, SqlError, fail};

use super::{Session, TEXT, fairness::TURN, pending::Reply, prepared::Prepared};
use crate::Backend;

impl<B: Backend> Session<'_, B> {
    pub(super) async fn prepare(&mut self, name: &str, types: &[u32], text: &str) -> Result<()> {
        let (mut scanned, bytes) = self.scan(text, types.len()).await?;
        let Some(Scanned::Query(query)) = scanned.pop().transpose()? else { return Err(not_a_query()) };
        let mut types = types.to_vec();
        types.resize(query.parameters, 0);
        let prepared = self.new_prepared(name, text, (Some(Scanned::Query(query)), bytes), types)?;
        self.settle_types(&prepared).await?;
        self.statements.add(name, prepared)
    }

    async fn settle_types<'p>(&mut self, prepared: &'p Prepared) -> Result<&'p [u32]> {
        // Outside an interactive transaction a description is proven, which ends a guess.
        if !prepared.is_typed() || prepared.has_guessed_types() && self.block.interactive.is_none() {
            self.spend(TURN).await?;
            self.description(prepared, None).await?;
        }
        Ok(prepared.parameter_types())
    }

    pub(super) fn named_query(&self, name: &str) -> Result<Arc<Prepared>> {
        let prepared = self.statements.get(name)?;
        matches!(prepared.statement, Some(Scanned::Query(_)))
            .then(|| prepared.clone())
            .ok_or_else(not_a_query)
    }

    pub(super) async fn execute_named(
        &mut self,
        name: &str,
        constants: &[Constant],
        explaining: Option<Explaining>,
        reply: Reply,
    ) -> Result<()> {
        let prepared = self.named_query(name)?;
        let Some(Scanned::Query(query)) = &prepared.statement else { return Err(not_a_query()) };
        self.confirm_guess_for(&prepared, self.route(query)?.as_ref()).await;
        let types = self.settle_types(&prepared).await?;
        if !types.is_empty() && types.len() != constants.len() {
            fail!(SYNTAX_ERROR, "wrong number of parameters for prepared statement \"{name}\"");
        }
        let declared = self.argument_types_in(&prepared, self.route(query)?.as_ref()).await?;
        let mut arguments = Arguments::default();
        for ((&oid, &declared), constant) in types.iter().zip(declared).zip(constants) {
            arguments.push_parameter(declared, Format::Text, constant.text_for(oid)?.map(str::as_bytes));
        }
        arguments.append(&query.literals);
        let formats = if let Reply::Rows { formats, .. } = &reply { formats.clone() } else { TEXT };
        let explained = explaining.map(|options| options.of(query.clone())).transpose()?;
        let query = explained.as_ref().unwrap_or(query);
        let mut statement = self.statement(query, arguments, formats);
        prepared.hold_to_types(&mut statement);
        statement.expected_columns.take_if(|_| explained.is_some());
        prepared.hold_to_zone(&mut statement);
        self.submit(self.route(query)?, statement, query, reply).await
    }
}

fn not_a_query() -> SqlError {
    SqlError::unsupported(
        "PREPARE or EXECUTE of a statement that the session answers itself",
        "Send it as it is.",
    )
}
