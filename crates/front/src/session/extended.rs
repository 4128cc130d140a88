//! Parse, Bind, Describe, Execute and Close.
//!
//! Only a Describe that no Execute follows asks the backend. Otherwise the columns come with the
//! answer, and a mistake in the statement is reported when it runs.

use std::sync::Arc;

use sql::{
    Arguments, Description, Effect, Format,
    scan::{Control, Query, Scanned},
};
use values::{Result, Type, fail};

use super::{
    Session, TEXT, control,
    fairness::TURN,
    pending::{Describe, Reply},
    prepared::{Prepared, State},
};
use crate::{
    Backend, Transaction,
    wire::{Bind, Fields, Frame, Object},
};

/// The portal that this message executes, if it is an Execute.
fn executes<'a>(frame: Option<Frame<'a>>) -> Option<&'a str> {
    Some(frame.filter(|frame| frame.tag == b'E')?.body.execute().ok()?.0)
}

impl<B: Backend> Session<'_, B> {
    pub(super) async fn parse(&mut self, body: Fields<'_>, next: Option<Frame<'_>>) -> Result<()> {
        let (name, text, mut types) = body.parse()?;
        self.spend(1).await?;
        let mut scanned = self.scan(text, types.len()).await?;
        let statement = scanned.pop();
        if !scanned.is_empty() {
            fail!(SYNTAX_ERROR, "cannot insert multiple commands into a prepared statement");
        }
        self.reuse(scanned);
        if let Some(statement) = &statement {
            self.check_not_failed(statement.as_ref().ok())?;
        }
        let statement = statement.transpose()?;
        match &statement {
            Some(Scanned::Query(query)) => types.resize(query.parameters, 0),
            Some(Scanned::Control(control)) => control::complete_parameter_types(control, &mut types),
            _ => {}
        }
        types.iter_mut().filter(|oid| **oid == Type::Unknown.oid()).for_each(|oid| *oid = 0);
        let prepared = Arc::new(Prepared::new(statement, types, text.len()));

        // A client that hears of a mistake here takes it that the statement was not created.
        let describes = |next: &Frame| next.tag == b'D' && next.body.object() == Ok(Object::Statement(name));
        let Some(describe) = next.filter(describes) else {
            self.statements.add(name, prepared)?;
            self.replies.parse_complete();
            return Ok(());
        };
        let description = Box::pin(self.description(&prepared, None)).await?;
        self.statements.add(name, prepared.clone())?;
        self.replies.parse_complete();
        self.position.next += describe.size();
        self.tell_description(&prepared, description);
        Ok(())
    }

    pub(super) fn bind(&mut self, body: Fields<'_>) -> Result<()> {
        let bind = body.bind()?;
        let prepared = self.statements.get(bind.statement)?.clone();
        self.check_not_failed(prepared.statement.as_ref())?;
        let (database, arguments) = match &prepared.statement {
            Some(Scanned::Query(query)) => {
                (self.route(query)?, arguments(&bind, &prepared, &query.literals)?)
            }
            _ => (None, arguments(&bind, &prepared, &Arguments::default())?),
        };
        self.portals.open(bind.portal, prepared, database, arguments, bind.result_formats)?;
        self.replies.bind_complete();
        Ok(())
    }

    pub(super) async fn describe(&mut self, body: Fields<'_>, next: Option<Frame<'_>>) -> Result<()> {
        let object = body.object()?;
        if let Some(name) = executes(next)
            && let Ok(portal) = self.portals.get(name)
            && matches!(
                (&portal.state, &portal.prepared.statement),
                (State::Bound(_), Some(Scanned::Query(_)))
            )
        {
            let prepared = &portal.prepared;
            let from_answer = match object {
                Object::Portal(described) => described == name,
                Object::Statement(described) => {
                    self.statements.get(described).is_ok_and(|described| Arc::ptr_eq(described, prepared))
                        && !prepared.declared.contains(&0)
                }
            };
            if from_answer {
                if let Object::Statement(_) = object {
                    self.replies.parameter_description(&prepared.declared);
                }
                portal.describe = Describe::Asked(prepared.clone());
                return Ok(());
            }
        }
        self.spend(TURN).await?;
        Box::pin(self.describe_now(object)).await
    }

    async fn describe_now(&mut self, object: Object<'_>) -> Result<()> {
        match object {
            Object::Statement(name) => {
                let prepared = self.statements.get(name)?.clone();
                let description = self.description(&prepared, None).await?;
                self.tell_description(&prepared, description);
            }
            Object::Portal(name) => {
                let portal = self.portals.get(name)?;
                let (prepared, formats, database) =
                    (portal.prepared.clone(), portal.formats.clone(), portal.database.clone());
                let columns = match &portal.state {
                    State::Rest(rest) => rest.columns.clone(),
                    _ => self.description(&prepared, database).await?.columns,
                };
                prepared.remember_columns(columns.as_deref());
                self.replies.columns(columns.as_deref(), &formats);
            }
        }
        Ok(())
    }

    fn tell_description(&mut self, prepared: &Prepared, description: Description) {
        prepared.remember_columns(description.columns.as_deref());
        self.replies.parameter_description(prepared.described.get_or_init(|| description.parameters));
        self.replies.columns(description.columns.as_deref(), &TEXT);
    }

    /// Describes a statement in the database that a portal was bound to, or else where it leads now.
    pub(super) async fn description(
        &mut self,
        prepared: &Prepared,
        bound: Option<Arc<str>>,
    ) -> Result<Description> {
        if let Some(Scanned::Control(Control::Execute { name, .. })) = &prepared.statement {
            let named = self.named_query(name)?;
            let columns = self.description_of_own(&named, None).await?.columns;
            return Ok(Description { parameters: prepared.declared.clone(), columns });
        }
        self.description_of_own(prepared, bound).await
    }

    async fn description_of_own(
        &mut self,
        prepared: &Prepared,
        bound: Option<Arc<str>>,
    ) -> Result<Description> {
        let columns = match &prepared.statement {
            Some(Scanned::Query(query)) if !query.may_change_schema || query.parameters > 0 => {
                self.check_not_failed(None)?;
                let database = if bound.is_some() { bound } else { self.route(query)? };
                let mut arguments = Arguments::default();
                for &oid in prepared.described.get().unwrap_or(&prepared.declared) {
                    arguments.push_parameter(oid, Format::Text, None);
                }
                arguments.append(&query.literals);
                return self.describe_query(database, query, arguments).await;
            }
            Some(Scanned::Control(control)) => control::columns(control),
            _ => None,
        };
        Ok(Description { parameters: prepared.declared.clone(), columns })
    }

    pub(super) async fn describe_query(
        &mut self,
        database: Option<Arc<str>>,
        query: &Query,
        arguments: Arguments,
    ) -> Result<Description> {
        let statement = self.statement(query, arguments, TEXT);
        let Some(database) = database else { return Box::pin(self.describe_locally(statement)).await };
        if self.pending.changes_schema {
            self.run_pending().await?;
        }
        let routed = self.routed(database, statement);
        match &mut self.block.interactive {
            Some(transaction) => transaction.describe(routed).await,
            None => self.backend.describe(routed).await,
        }
    }

    pub(super) async fn execute(&mut self, body: Fields<'_>) -> Result<()> {
        let (name, limit) = body.execute()?;
        self.spend(1).await?;
        self.portals.check_size()?;
        let prepared = match self.portals.get(name) {
            Ok(portal) => portal.prepared.clone(),
            Err(error) => return self.check_not_failed(None).and(Err(error)),
        };
        self.check_not_failed(prepared.statement.as_ref())?;
        if let State::Run = self.portals.get(name)?.state {
            self.run_pending().await?;
        }
        let portal = self.portals.get(name)?;
        let describe = std::mem::replace(&mut portal.describe, Describe::No);
        let expected_columns = prepared.expected_columns().filter(|_| matches!(describe, Describe::No));
        let (database, formats) = (portal.database.clone(), portal.formats.clone());
        let reply =
            Reply::Rows { describe, formats: formats.clone(), limit: limit.map(|limit| (portal.id, limit)) };
        match (std::mem::replace(&mut portal.state, State::Run), &prepared.statement) {
            (_, None) => self.replies.empty_query(),
            (State::Bound(arguments), Some(Scanned::Query(query))) => {
                // Rights may have been revoked since Bind.
                database
                    .iter()
                    .try_for_each(|database| self.check_access(|access| access.check(database, query)))?;
                let mut statement = self.statement(query, arguments, formats);
                statement.expected_columns = expected_columns;
                self.submit(database, statement, query, reply).await?;
            }
            (State::Bound(arguments), Some(Scanned::Control(control))) => {
                self.control(control, &arguments, reply).await?
            }
            (State::Bound(_), Some(Scanned::Copy(copy))) => Box::pin(self.copy(copy, true)).await?,
            (State::Rest(rest), _) => self.answer(reply, rest),
            (State::Run, Some(Scanned::Query(Query { effect: Effect::Read, .. }))) => {
                self.replies.command_complete("SELECT 0");
            }
            (State::Run, _) => fail!(WRONG_OBJECT_STATE, "portal \"{name}\" cannot be run"),
        }
        Ok(())
    }

    pub(super) fn close(&mut self, body: Fields<'_>) -> Result<()> {
        match body.object()? {
            Object::Statement(name) => self.statements.remove(name),
            Object::Portal(name) => self.portals.close(name),
        }
        self.replies.close_complete();
        Ok(())
    }
}

fn arguments(bind: &Bind, prepared: &Prepared, literals: &Arguments) -> Result<Arguments> {
    if bind.count != prepared.declared.len() {
        fail!(
            PROTOCOL_VIOLATION,
            "bind message supplies {} parameters, but prepared statement \"{}\" requires {}",
            bind.count,
            bind.statement,
            prepared.declared.len()
        );
    }
    let mut arguments =
        Arguments::with_capacity(bind.value_bytes() + 5 * bind.count + literals.size_in_bytes());
    for ((format, value), &oid) in bind.values().zip(prepared.described.get().unwrap_or(&prepared.declared)) {
        arguments.push_parameter(oid, format, value);
    }
    arguments.append(literals);
    Ok(arguments)
}
