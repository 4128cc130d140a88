//! Declaring [foreign keys to other databases](sql::across::KeyWork), and fetching the keys that a transaction has come to need.
//!
//! All of it is steps of the client's transaction. As in PostgreSQL, checking a key takes no right on the table that has it.

use std::{pin::pin, sync::Arc};

use futures::FutureExt;
use sql::{
    Leads, Privileges, Statement,
    across::{KeyWork, Reference, Referenced, Referring},
    scan::Query,
};
use values::{Result, SqlError, SqlState, fail};

use super::{Session, TEXT, pending::Reply};
use crate::{Backend, Routed, Transaction};

impl<B: Backend> Session<'_, B> {
    /// Whether it is a definition whose foreign keys the session must look up.
    pub(super) fn may_refer_elsewhere(&self, query: &Query) -> bool {
        query.may_refer()
            && (query.names.resolve(&self.own, self.current_database()).is_err()
                || self.naming(query).leads == Leads::Onward && self.may_declare_keys())
    }

    /// A key binds the other database too, and tells this one which rows that has.
    fn may_declare_keys(&self) -> bool {
        self.access.privileges_on_all().contains(Privileges::CREATE)
    }

    fn key_work(&mut self, database: &Arc<str>, work: &KeyWork) -> Routed {
        let mut statement = work.statement();
        statement.read_only =
            statement.may_write() && (self.is_read_only() || self.access.is_frozen(database));
        self.as_own_step(database, statement)
    }

    fn as_own_step(&mut self, database: &Arc<str>, mut statement: Statement) -> Routed {
        (statement.seed, statement.now) = (self.front.host.random(), self.start_time().0);
        Routed { database: database.clone(), statement, terms: self.terms(database) }
    }

    pub(super) async fn send_referring(
        &mut self,
        database: Option<Arc<str>>,
        statement: Statement,
        query: &Query,
        reply: Reply,
    ) -> Result<()> {
        let (own, place) = (query.clone(), self.place());
        let mut referring = self.work_out(move || Referring::new(&own, place.clone())).await?;
        for reference in std::mem::take(&mut referring.references) {
            if !self.may_declare_keys() {
                let message = "permission denied for a foreign key to another database";
                return Err(SqlError::new(SqlState::INSUFFICIENT_PRIVILEGE, message)
                    .with_hint("It takes ALL ON ALL DATABASES."));
            }
            self.run_pending_in_passing().await?;
            self.follow_reference(&mut referring, &reference).await?;
        }
        let Some(query) = referring.finish()? else {
            query.names.resolve(&self.own, self.current_database())?;
            return self.send_to_one(database, statement, query, reply).boxed().await;
        };
        query.names.resolve(&self.own, self.current_database())?;
        let (database, statement) =
            (self.route(&query)?, self.statement(&query, query.literals.clone(), TEXT));
        self.send_to_one(database, statement, &query, reply).boxed().await
    }

    /// Redirects it if its table is in another database.
    async fn follow_reference(&mut self, referring: &mut Referring, reference: &Reference) -> Result<()> {
        let mut asked = Vec::new();
        for (database, name) in reference.candidates.iter().filter(|it| !it.0.starts_with("pg_")) {
            let mut look_up = self.key_work(database, &KeyWork::ListMissing);
            look_up.statement.look_up(std::slice::from_ref(name));
            let headers = self.describe_routed(look_up.clone()).await?.headers;
            look_up.statement.expect_headers(&headers);
            asked.push(look_up);
            let Some(Some(header)) = headers.into_iter().next() else { continue };
            if *database == referring.home {
                return Ok(());
            }
            asked.into_iter().try_for_each(|check| self.defer(check, Reply::Silent))?;
            let [a, b, c, d, e, f, g, h, ..] = self.front.host.secret();
            let (column, token) = (reference.column()?, u64::from_le_bytes([a, b, c, d, e, f, g, h]));
            let refer = KeyWork::Refer { schema: header.schema, table: header.name, column, token };
            let refer = self.key_work(database, &refer);
            self.defer(refer, Reply::Kept)?;
            self.run_pending_in_passing().await?;
            let Some(answer) = self.pending.kept.take() else {
                fail!(INTERNAL, "a database's owner left a statement unanswered")
            };
            let referenced = Referenced::in_answer(&answer)?;
            referring.redirect(reference, database, &referenced)?;
            let stand_in = KeyWork::MakeStandIn { database: database.to_string(), referenced };
            let stand_in = self.key_work(&referring.home, &stand_in);
            return self.defer(stand_in, Reply::Silent);
        }
        let name = reference.candidates.first().map_or("", |it| &it.1.name);
        fail!(UNDEFINED_TABLE, "relation \"{name}\" does not exist")
    }

    /// Whether it has written a database that has asked for keys.
    pub(super) fn may_lack_keys(&self) -> bool {
        self.asked.for_keys.iter().any(|database| self.block.copied.has_written(database))
    }

    /// Nothing may be pending.
    pub(super) async fn fetch_keys(&mut self) -> Result<()> {
        // A busy row may decide which keys it needs.
        if self.keeps_conflicting() {
            let limit = self.block.sent_time.and(self.time_limit()).limit();
            if let Some(transaction) = &mut self.block.interactive {
                self.watch.limit(limit, &self.cancel, pin!(transaction.lock_changes(&self.cancel))).await?;
            }
        }
        for database in self.asked.for_keys.clone() {
            if !self.block.copied.has_written(&database) {
                continue;
            }
            let list = self.key_work(&database, &KeyWork::ListMissing);
            self.defer(list, Reply::Silent)?;
            self.run_pending_in_passing().await?;
            for missing in std::mem::take(&mut self.asked.missing_keys) {
                let (parent, register, fill) = missing.work()?;
                let register = self.key_work(&parent, &register);
                self.defer(register, Reply::Silent)?;
                self.run_pending_in_passing().await.map_err(|error| missing.explain(error))?;
                let fill = self.key_work(&database, &fill);
                self.defer(fill, Reply::Silent)?;
                // If it went with the COMMIT, its error would pass for a client's statement's, and leave the block open.
                self.run_pending_in_passing().await?;
            }
        }
        Ok(())
    }
}
