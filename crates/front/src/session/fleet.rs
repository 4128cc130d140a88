//! Reading and importing [fleet tables](sql::across::Gather).
//!
//! No transaction could compare 40,000 databases at its COMMIT. So one that reads a fleet table fixes a moment, as if it had
//! [exported its snapshot](super::snapshot), and reads everything as of that.

use std::pin::pin;

use bytes::Bytes;
use futures::FutureExt;
use sql::{
    ALWAYS_THERE, Answer, Effect, Format, Formats, Leads, Naming, PUBLIC, Piece, Privileges, Reached,
    Statement,
    across::{Excerpt, Gather, MAX_BROUGHT_BYTES, OfFleet},
    asking::Wants,
    scan::{Import, Names, Query, Scanned, Scanner},
};
use values::{Result, SqlError, SqlState, fail};

use super::{Session, TEXT, pending::Reply};
use crate::{Backend, Terms};

/// Whether it is a query that says nothing of catalogs, functions, sessions or other databases.
fn reads_only_tables(query: &Query) -> bool {
    let Names { public, unqualified, other_tables, .. } = query.names;
    (query.effect, query.parameters) == (Effect::Read, 0)
        && query.may_spread()
        && query.cursor.is_none()
        && !query.is_explain_analyze()
        && query.names
            == Names {
                public,
                unqualified,
                other_tables,
                spelt: query.names.spelt.clone(),
                ..Names::default()
            }
}

fn too_late() -> SqlError {
    let hint = "Read it first, or in a transaction of its own.";
    SqlError::unsupported("reading a fleet table after another table has been used", hint)
}

impl<B: Backend> Session<'_, B> {
    /// For an error that the session has not got over. An owner asks for a look-up if it meets a fleet table, if a look-up is out of
    /// date, or if the search path goes on. In the first case, another try of a transaction that had begun could only be refused.
    pub(super) fn explain_late_fleet(&self, error: SqlError) -> SqlError {
        let settings = &self.settings.current;
        let is_late = self.block.queries > 1 && self.as_of().is_none();
        let goes_on = !settings.sees_schemas && settings.places().nth(1).is_some();
        match error.question() {
            Some(it)
                if it.wants == Wants::LOOK_UP && is_late && !goes_on && !sql::across::is_of_look_up(it) =>
            {
                too_late()
            }
            _ => error,
        }
    }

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
            return Err(too_late());
        }
        self.share_the_present().await
    }

    pub(super) async fn gather(
        &mut self,
        (rows, fleet): (&Excerpt, &OfFleet),
        whole: &Statement,
        most_bytes: usize,
    ) -> Result<Bytes> {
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
            keeps_answers: false,
        };
        self.ask_owners(gather, is_agreed).await
    }

    async fn ask_owners(&mut self, gather: Gather, is_agreed: bool) -> Result<Bytes> {
        let Some(moment) = self.as_of() else { fail!(INTERNAL, "a fleet table is read at no moment") };
        let (terms, limit) = (Terms { as_of: Some(moment), ..self.terms(&gather.except) }, self.time_limit());
        let gathered = pin!(self.backend.gather(gather, terms, is_agreed, &self.cancel));
        self.watch.limit(limit, &self.cancel, gathered).await
    }

    /// The query means what it would on a connection to each database that has this session's settings. Whatever needs
    /// more of such a connection is refused, here or by the owner that meets it.
    pub(super) async fn run_on_each(&mut self, text: &str, databases: &[String], reply: Reply) -> Result<()> {
        if !self.may_administer()? {
            fail!(INSUFFICIENT_PRIVILEGE, "must be superuser to run a query on other databases");
        }
        let text = text.to_owned();
        let scanned = self.work_out(move || {
            let mut statements = Vec::new();
            Scanner::default().seeing_schemas(true).scan(&text, 0, &mut statements)?;
            statements.into_iter().collect::<Result<Vec<_>>>()
        });
        let scanned = scanned.await?;
        let is_usual = *self.own == *ALWAYS_THERE
            && self.settings.current.entries().eq(["$user", PUBLIC])
            && self.settings.current.as_of.is_some()
            && pages::active_format() >= 15;
        let query = match &scanned[..] {
            [Scanned::Query(query)] if is_usual && reads_only_tables(query) => query,
            _ => {
                let hint = "It takes one query of tables, on a connection to postgres that has set bucketbound.as_of and no search_path.";
                return Err(SqlError::unsupported("this use of EXECUTE ON DATABASES", hint));
            }
        };
        self.run_pending_in_passing().await?;
        let mut part = self.statement(query, query.literals.clone(), TEXT);
        part.naming = Naming { reached: Reached::ByConnection, sees_schemas: true, ..Naming::default() };
        (part.sender.may_be_asked, part.sender.client) = (Wants::OF_OWN_DATABASE, None);
        (part.if_writes, part.piece) =
            (sql::IfWrites::Refuse, Piece::Part { most_bytes: MAX_BROUGHT_BYTES as u32 });
        let gather = Gather {
            databases: databases.into(),
            except: self.own.clone(),
            names: None,
            part,
            merge: None,
            most_bytes: MAX_BROUGHT_BYTES,
            keeps_answers: true,
        };
        let rows = self.ask_owners(gather, false).await?;
        self.make_room(rows.len()).await?;
        self.answer(reply, Answer::of_each(rows));
        self.count_replies();
        Ok(())
    }

    pub(super) async fn import_foreign_schema(&mut self, import: &Import) -> Result<()> {
        if sql::format13::is_active() {
            return Err(SqlError::unsupported("IMPORT FOREIGN SCHEMA", "Finish the upgrade first."));
        } else if !self.may_administer()? {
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
