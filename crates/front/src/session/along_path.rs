//! Statements other than queries and writes of tables, whose answers depend on the later entries of the search path.
//!
//! The session lists those databases' [names](sql::across::Neighbours). It does that apart from the client's transaction, unless that has
//! written them: PostgreSQL too resolves a name by its latest catalogs, whatever the snapshot.

use std::{pin::pin, sync::Arc};

use futures::{FutureExt, future::BoxFuture};
use sql::{
    Answer, Arguments, Effect, Leads, Naming, PUBLIC, Piece, Reached, Statement,
    across::{Kind, Listing, Neighbours, Sight, spans_path},
    scan::Query,
};
use values::{Result, fail};

use super::{Session, pending::Reply};
use crate::{Backend, roles::ask_first};

/// The databases that may have rows for a query of the catalogs, each with the names of the entries before it.
pub struct Shares {
    sight: Arc<Sight>,
    databases: Vec<(Arc<str>, Listing)>,
}

/// Where a query of the catalogs goes.
pub enum Aim {
    One(Arc<str>),
    Several(Shares),
}

impl<B: Backend> Session<'_, B> {
    /// What a client of `postgres` calls the database's schema `public`.
    fn as_schema<'d>(&self, database: &'d str) -> &'d str {
        if *database == *self.own { PUBLIC } else { database }
    }

    async fn list_names(&mut self, database: &Arc<str>, kinds: &[Kind]) -> Result<Listing> {
        let mut arguments = Arguments::default();
        arguments.push_string(self.as_schema(database));
        let mut statement = Statement::new(Listing::query(kinds).into(), arguments, Effect::Read);
        statement.naming = Naming { session: Some(self.session_names(database).into()), ..Naming::default() };
        (statement.role, statement.now) = (self.access.principal.clone(), self.start_time().0);
        self.turn_to(database, &mut statement);
        let routed = self.routed(database.clone(), statement).await?;
        let answer = if self.block.copied.has_written(database) {
            self.defer(routed, Reply::Kept)?;
            Some(self.kept_answer().await?)
        } else {
            let limit = self.time_limit();
            self.watch
                .limit(limit, &self.cancel, pin!(ask_first(&mut self.backend, routed, &self.cancel)))
                .await?
        };
        Ok(answer.as_ref().map(Listing::of).unwrap_or_default())
    }

    /// Of the last pending statement.
    pub(super) async fn kept_answer(&mut self) -> Result<Answer> {
        self.run_pending_in_passing().await?;
        match self.pending.kept.take() {
            Some(answer) => Ok(*answer),
            None => fail!(INTERNAL, "a database's owner left a statement unanswered"),
        }
    }

    /// For a query of the catalogs that is to run elsewhere than where its names lead.
    pub(super) fn turn_to(&self, database: &Arc<str>, statement: &mut Statement) {
        let naming = &mut statement.naming;
        naming.reached = if *database == self.own { Reached::ByConnection } else { Reached::ByQualifier };
        naming.leads = Leads::Elsewhere;
        naming.session.iter_mut().for_each(|session| session.privileges = self.access.privileges(database));
    }

    /// Lets `IF EXISTS` and `to_regclass` pass over a name that no entry has.
    pub(super) async fn supply_later_names(
        &mut self,
        database: &Arc<str>,
        statement: &mut Statement,
    ) -> Result<()> {
        if !Neighbours::can_be_sent() {
            return Ok(());
        }
        let mut later = Listing::default();
        for other in self.place().path.iter().filter(|it| *it != database) {
            later.add(&self.list_names(other, &Kind::ALL).await?);
        }
        statement.set_neighbours(Neighbours { later: Some(later), ..Neighbours::default() });
        Ok(())
    }

    /// For a query that tests what the path finds, or prints names by it. It would read `database`, which it has asked for by a name or an oid if it `is_named`.
    pub(super) async fn follow_path(
        &mut self,
        query: &Query,
        statement: &mut Statement,
        database: Arc<str>,
        is_named: bool,
    ) -> Result<Aim> {
        let path = self.place().path;
        let place = path.iter().position(|it| *it == database).filter(|&at| at > 0 || !is_named);
        let Some(place) = place.filter(|_| path.len() > 1 && Neighbours::can_be_sent()) else {
            return Ok(Aim::One(database));
        };
        let mut earlier = Listing::default();
        if is_named {
            for other in &path[..place] {
                earlier.add(&self.list_names(other, &Kind::ALL).await?);
            }
            statement.set_neighbours(Neighbours { earlier, later: None });
            return Ok(Aim::One(database));
        }
        let own = statement.clone();
        let Some(sight) = self.work_out(move || Sight::of(&own)).await? else {
            return Ok(Aim::One(database));
        };
        let (kinds, mut listings) = (sight.kinds(), Vec::new());
        for other in &path[place + 1..] {
            listings.push(self.list_names(other, &kinds).await?);
        }
        if !listings.iter().any(|own| sight.may_see(own, &earlier)) {
            return Ok(Aim::One(database));
        }
        listings.insert(0, self.list_names(&database, &Kind::ALL).await?);
        let mut databases = Vec::new();
        for (other, own) in path[place..].iter().zip(&listings) {
            databases.extend(sight.may_see(own, &earlier).then(|| (other.clone(), earlier.clone())));
            earlier.add(own);
        }
        if databases.iter().all(|it| it.0 == database) {
            return Ok(Aim::One(database));
        } else if !query.reads_only_catalog() || !sight.can_go_to(databases.len()) {
            return Err(spans_path());
        }
        Ok(Aim::Several(Shares { sight: sight.into(), databases }))
    }

    /// Sends the query to one of them, which does not count as on the path unless it `is_on_path`.
    fn send_share<'s>(
        &'s mut self,
        (database, earlier): &(Arc<str>, Listing),
        mut statement: Statement,
        (query, reply): (&'s Query, Reply),
        is_on_path: bool,
    ) -> BoxFuture<'s, Result<()>> {
        if database != self.current_database() {
            self.turn_to(database, &mut statement);
        }
        if let Some(session) = statement.naming.session.as_mut().filter(|_| !is_on_path) {
            session.path.retain(|it| it != self.as_schema(database) && **it != **database);
        }
        statement.set_neighbours(Neighbours { earlier: earlier.clone(), later: None });
        self.origins.note_catalog(database);
        self.block.has_read_other_catalogs |= *database != self.own;
        self.send_to_one(Some(database.clone()), statement, query, reply).boxed()
    }

    pub(super) async fn send_shares(
        &mut self,
        Shares { sight, databases }: Shares,
        mut statement: Statement,
        query: &Query,
        reply: Reply,
    ) -> Result<()> {
        let (first, others) = databases.split_first().expect("some database has a share");
        if others.is_empty() {
            return self.send_share(first, statement, (query, reply), true).await;
        } else if !matches!(reply, Reply::Rows { .. }) {
            return Err(spans_path());
        }
        statement.piece = Piece::Last;
        let mut answers = Vec::new();
        let twice = others.iter().flat_map(|share| [(share, true), (share, false)]);
        for (share, is_on_path) in Vec::from_iter([(first, true)].into_iter().chain(twice)) {
            self.send_share(share, statement.clone(), (query, Reply::Kept), is_on_path).await?;
            answers.push(self.kept_answer().await?);
        }
        let merged = self.work_out(move || sight.merged(&answers[0], answers[1..].as_chunks().0)).await?;
        self.make_room(merged.size_in_bytes()).await?;
        self.answer(reply, merged);
        self.count_replies();
        Ok(())
    }
}
