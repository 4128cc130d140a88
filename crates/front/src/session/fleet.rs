//! Reading and importing [fleet tables](sql::across::Gather).
//!
//! No transaction could compare 40,000 databases at its COMMIT. So one that reads a fleet table fixes a moment, as if it had
//! [exported its snapshot](super::snapshot), and reads everything as of that.

use std::pin::pin;

use bytes::Bytes;
use futures::FutureExt;
use sql::{
    Effect, Format, Formats, Leads, Naming, Piece, Privileges, Reached, Statement,
    across::{Excerpt, Gather, OfFleet},
    asking::Wants,
    scan::{Import, Scanned},
};
use values::{Result, SqlError, SqlState, fail};

use super::{Session, TEXT, pending::Reply};
use crate::{Backend, Terms};

impl<B: Backend> Session<'_, B> {
    pub(super) fn check_may_read_fleet(&self) -> Result<()> {
        if !self.access.privileges_on_all().contains(Privileges::SELECT) {
            let hint = "It takes SELECT on all databases.";
            return Err(SqlError::new(
                SqlState::INSUFFICIENT_PRIVILEGE,
                "permission denied for a fleet table",
            )
            .with_hint(hint));
        }
        Ok(())
    }

    pub(super) async fn fix_moment_for_fleet(&mut self) -> Result<()> {
        if self.block.interactive.is_some() || !self.pending.is_empty() {
            let hint = "Read it first, or in a transaction of its own.";
            return Err(SqlError::unsupported(
                "reading a fleet table after another table has been used",
                hint,
            ));
        }
        self.share_the_present().await
    }

    pub(super) async fn gather(
        &mut self,
        (rows, fleet): (&Excerpt, &OfFleet),
        whole: &Statement,
        most_bytes: usize,
    ) -> Result<Bytes> {
        let Some(moment) = self.as_of() else { fail!(INTERNAL, "a fleet table is read at no moment") };
        let is_agreed = self.settings.current.as_of.is_none() && self.block.has_agreed_moment;
        let privileges = self.access.privileges_on_all();
        let is_bound =
            self.access.principal.as_ref().is_some_and(|it| !it.is_superuser && !it.bypasses_row_security);
        // The past has its own policies.
        if !is_agreed && is_bound && !self.may_see_any_version(privileges) {
            let message = "permission denied for the past of a fleet table";
            return Err(
                SqlError::new(SqlState::INSUFFICIENT_PRIVILEGE, message).with_hint("It takes BYPASSRLS.")
            );
        }
        let mut statement = |excerpt: &Excerpt| {
            let mut statement =
                self.statement(&excerpt.query, excerpt.arguments(whole), Formats::All(Format::Binary));
            statement.naming =
                Naming { reached: Reached::ByQualifier, leads: Leads::Elsewhere, ..Naming::default() };
            (statement.sender.may_be_asked, statement.sender.client) = (Wants::OF_STRANGERS, None);
            (statement.privileges, statement.if_writes) = (privileges, sql::IfWrites::Refuse);
            statement.piece = Piece::Part { most_bytes: most_bytes as u32 };
            statement
        };
        let gather = Gather {
            databases: fleet.databases.clone(),
            except: fleet.except.clone(),
            names: fleet.names.as_ref().map(&mut statement),
            part: statement(rows),
            merge: fleet.merge.as_ref().map(&mut statement),
            most_bytes,
        };
        let (terms, limit) = (Terms { as_of: Some(moment), ..self.terms(&fleet.except) }, self.time_limit());
        let gathered = pin!(self.backend.gather(gather, terms, is_agreed, &self.cancel));
        self.watch.limit(limit, &self.cancel, gathered).await
    }

    pub(super) async fn import_foreign_schema(&mut self, import: &Import) -> Result<()> {
        if sql::format13::is_active() {
            return Err(SqlError::unsupported("IMPORT FOREIGN SCHEMA", "Finish the upgrade first."));
        } else if !self.access.is_administrator() {
            fail!(INSUFFICIENT_PRIVILEGE, "must be superuser to define a fleet table");
        }
        self.run_pending_in_passing().await?;
        let mut look_up = Statement::new("".into(), Default::default(), Effect::Read);
        look_up.look_up_tables(&import.schema);
        let tables = self.describe_statement(Some(import.like.as_str().into()), look_up).await?.headers;
        if tables.is_empty() {
            fail!(
                UNDEFINED_TABLE,
                "database \"{}\" has no tables in schema \"{}\"",
                import.like,
                import.schema
            );
        }
        for definition in tables.iter().flatten().filter_map(|table| import.definition(table)) {
            let Some(Scanned::Query(query)) = self.scan(&definition, 0).await?.0.pop().transpose()? else {
                fail!(INTERNAL, "the session could not read its own query")
            };
            let (database, statement) =
                (self.route(&query)?, self.statement(&query, query.literals.clone(), TEXT));
            self.send_to_one(database, statement, &query, Reply::Silent).boxed().await?;
        }
        Ok(())
    }
}
