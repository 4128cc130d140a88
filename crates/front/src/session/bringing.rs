//! A statement that reads [several databases](sql::across), or whose search path may lead to any of several.
//!
//! The session looks its tables up, runs its parts, and sends its rest with their rows. The look-ups and the parts are steps
//! of the client's transaction, so one snapshot holds them all and COMMIT compares them. Unlike the client's own statements they
//! are never [revised](super::revision): the rest has gone by their answers. If those change, the transaction runs again or gets 40001.

use std::{pin::pin, sync::Arc};

use futures::FutureExt;
use sql::{
    Answer, Description, Format, Formats, Leads, Naming, PUBLIC, Piece, Statement,
    across::{MAX_BROUGHT_BYTES, Part, Place, Split, Spread},
    asking::{Wants, hash},
    scan::Query,
};
use values::{Phase, Result, SqlError, fail};

use super::{Session, TEXT, pending::Reply};
use crate::{Backend, Routed, Transaction, settings::Settings};

/// What the look-ups have shown.
struct Found {
    /// `None` if it is a statement of one database after all.
    split: Option<Result<Split>>,
    /// They fail unless that is still so. Each says whether its database has any of the tables.
    checks: Vec<(Routed, bool)>,
}

impl<B: Backend> Session<'_, B> {
    /// Whether its own words lead to several databases.
    pub(super) fn is_spread(&self, query: &Query) -> bool {
        query.names.spelt.is_some()
            && query.names.resolve(&self.own, self.current_database()).is_err()
            && query.may_spread()
    }

    /// Whether it could read several, or a later entry of the search path, under these settings.
    pub(super) fn could_spread(&self, query: &Query, settings: &Settings) -> bool {
        let first = settings.database.as_ref().unwrap_or(&self.own);
        let goes_on = query.names.unqualified && !settings.sees_schemas && settings.places().nth(1).is_some();
        (goes_on || query.names.resolve(&self.own, first).is_err()) && query.may_spread()
    }

    pub(super) fn may_fall_through(&self, query: &Query, naming: &Naming) -> bool {
        naming.leads == Leads::Onward && query.names.unqualified && query.may_spread()
    }

    /// False if it can be sent to one database as it is. A transaction that has been launched has been, whatever is known by now.
    pub(super) fn must_look_up(&self, query: &Query, naming: &Naming) -> bool {
        self.is_spread(query)
            || self.may_fall_through(query, naming)
                && self.launched.is_none()
                && !self.front.paths.stays_at_home(hash(&query.template))
    }

    fn place(&self) -> Place {
        let (settings, current) = (&self.settings.current, self.current_database().clone());
        let mut path = Vec::<Arc<str>>::new();
        for entry in settings.entries().filter(|_| !settings.sees_schemas) {
            let database = match entry {
                PUBLIC => self.own.clone(),
                "$user" if *self.access.role.name == *self.own => continue,
                "$user" => Arc::from(&*self.access.role.name),
                name => name.into(),
            };
            // As in PostgreSQL, it passes over what the role may not use.
            let is_usable = !database.starts_with("pg_") && self.access.check_reading(&database).is_ok();
            if (is_usable || database == current) && !path.contains(&database) {
                path.push(database);
            }
        }
        path.extend(settings.sees_schemas.then(|| self.own.clone()));
        Place { own: self.own.clone(), sees_schemas: settings.sees_schemas, path, current }
    }

    /// The database of a statement that the session has made, if the role may use it so.
    fn route_to_one(&self, query: &Query) -> Result<Arc<str>> {
        query.names.resolve(&self.own, self.current_database())?;
        self.route(query)?.map_or_else(|| fail!(INTERNAL, "a part of a statement names no database"), Ok)
    }

    /// With `is_checked`, the caller will run the checks, so the answers need not wait for the bucket.
    async fn find_tables(&mut self, query: &Query, whole: &Statement, is_checked: bool) -> Result<Found> {
        let (own, arguments, place) = (query.clone(), whole.arguments.iter().count(), self.place());
        let (mut spread, mut checks) =
            (self.work_out(move || Spread::new(&own, arguments, place.clone())).await?, Vec::new());
        loop {
            let so_far = spread.clone();
            let Some(asked) = self.work_out(move || so_far.next_look_up()).await? else { break };
            let mut statement = self.statement(&asked.query, Default::default(), TEXT);
            statement.look_up(&asked.names);
            let database = self.route_to_one(&asked.query)?;
            if database.starts_with("pg_") {
                let what = format!("joining {database} with another database");
                return Err(SqlError::unsupported(what, "Read it in a statement of its own."));
            }
            let mut routed = self.routed(database, statement).await?;
            let headers = self.describe_soon(routed.clone(), is_checked).await?.headers;
            if headers.len() != asked.names.len() {
                fail!(INTERNAL, "a database's owner left a look-up unanswered");
            }
            spread.hear(&asked, &headers);
            routed.statement.expect_headers(&headers);
            checks.push((routed, headers.iter().any(Option::is_some)));
        }
        if !self.is_spread(query) {
            if !spread.lacks_table() {
                self.front.paths.note(hash(&query.template), spread.is_at_home());
            }
            if spread.is_at_home() {
                return Ok(Found { split: None, checks: Vec::new() });
            }
        }
        let split = self.work_out(move || spread.split()).await.map_err(|it| it.in_phase(Phase::Parse));
        Ok(Found { split: Some(split), checks })
    }

    async fn describe_soon(&mut self, routed: Routed, early: bool) -> Result<Description> {
        if !early || self.block.interactive.is_some() {
            return self.describe_routed(routed).await;
        }
        let limit = self.time_limit();
        self.watch.limit(limit, &self.cancel, pin!(self.backend.describe(routed, true, &self.cancel))).await
    }

    /// Makes the client's statement its rest. A part that has no answer yet brings no rows.
    fn as_rest(
        &mut self,
        Split { parts, rest }: &Split,
        mut statement: Statement,
        answers: &[Answer],
    ) -> Statement {
        for (at, part) in parts.iter().enumerate() {
            statement.arguments.push_brought(&part.header, answers.get(at));
        }
        statement.arguments.append(&rest.literals);
        (statement.template, statement.naming) = (rest.template.clone(), self.naming(rest));
        // Its home's code may ask for the statement's text, which must not name the other databases.
        (statement.sender.may_be_asked, statement.sender.client) =
            (self.may_be_asked(statement.naming.reached), None);
        self.introduce(rest, &mut statement);
        statement
    }

    /// Also returns the database whose types the description has.
    pub(super) async fn describe_across(
        &mut self,
        database: Option<Arc<str>>,
        mut statement: Statement,
        query: &Query,
    ) -> Result<(Option<Arc<str>>, Description)> {
        statement.sender.may_be_asked -= Wants::LOOK_UP;
        let Some(split) = self.find_tables(query, &statement, false).await?.split.transpose()? else {
            return Ok((database.clone(), self.describe_statement(database, statement).await?));
        };
        let (home, rest) = (Some(self.route_to_one(&split.rest)?), self.as_rest(&split, statement, &[]));
        let described = self.describe_statement(home.clone(), rest).await?;
        Ok((
            home,
            Description { may_be_outdated: described.may_be_outdated || self.block.is_begun(), ..described },
        ))
    }

    pub(super) async fn send_across(
        &mut self,
        database: Option<Arc<str>>,
        mut statement: Statement,
        query: &Query,
        mut reply: Reply,
    ) -> Result<()> {
        statement.sender.may_be_asked -= Wants::LOOK_UP;
        if self.pending.changes_schema || self.pending.may_call_stored_code() {
            self.run_pending_in_passing().await?;
        }
        let Found { split, checks } = self.find_tables(query, &statement, true).await?;
        let Some(split) = split else {
            return self.send_to_one(database, statement, query, reply).boxed().await;
        };
        let read = Vec::from_iter(checks.iter().filter(|it| it.1).map(|it| it.0.database.clone()));
        // They vouch for an error too.
        checks.into_iter().try_for_each(|(check, _)| self.defer(check, Reply::Silent))?;
        let mut split = split?;
        split.rest.cursor.clone_from(&query.cursor);
        let home = self.route_to_one(&split.rest)?;
        let mut answers = Vec::new();
        if !split.parts.is_empty() && !query.only_explains() {
            if split.parts.iter().any(|part| part.lacks_types(&statement)) {
                let rest = self.as_rest(&split, statement.clone(), &[]);
                let routed = self.routed(home.clone(), rest).await?;
                statement.expected_parameters =
                    Some(self.describe_soon(routed, true).await?.parameters.into());
            }
            if self.as_of().is_none() {
                self.block.interactive.get_or_insert_with(|| self.backend.begin()).expect_to_read(&read);
            }
            answers = self.run_parts(&split.parts, &statement).await?;
        }
        let rest = self.as_rest(&split, statement, &answers);
        if let Reply::Copy(out) = &mut reply {
            out.note_sent(home.clone(), split.rest.clone());
        }
        // If it went with the COMMIT, the parts would run again at a later moment, and might conflict.
        let runs_now = !(std::mem::take(&mut answers).is_empty() || rest.may_write());
        self.send_to_one(Some(home), rest, &split.rest, reply).boxed().await?;
        if runs_now { self.run_pending_in_passing().await } else { Ok(()) }
    }

    async fn run_parts(&mut self, parts: &[Part], whole: &Statement) -> Result<Vec<Answer>> {
        let (mut answers, mut room) = (Vec::new(), MAX_BROUGHT_BYTES);
        for part in parts {
            let database = self.route_to_one(&part.query)?;
            let mut statement =
                self.statement(&part.query, part.arguments(whole), Formats::All(Format::Binary));
            statement.piece = Piece::Part { most_bytes: room as u32 };
            let routed = self.routed(database, statement).await?;
            self.defer(routed, Reply::Kept)?;
            self.run_pending_in_passing().await?;
            let Some(answer) = self.pending.kept.take() else {
                fail!(INTERNAL, "a database's owner left a statement unanswered")
            };
            room = room.checked_sub(answer.size_in_bytes()).ok_or_else(sql::across::brings_too_much)?;
            answers.push(*answer);
        }
        self.make_room(MAX_BROUGHT_BYTES - room).await?;
        Ok(answers)
    }
}
