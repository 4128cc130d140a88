//! A statement that reads [several databases](sql::across), or whose search path may lead to any of several.
//!
//! The session looks its tables up, runs its parts, and sends its rest with their rows. The look-ups and the parts are steps
//! of the client's transaction, so one snapshot holds them all and COMMIT compares them. Unlike the client's own statements they
//! are never [revised](super::revision): the rest has gone by their answers. If those change, the transaction runs again or gets 40001.
//! If that keeps happening to one that writes, its parts hold their tables until it commits.

use std::{pin::pin, sync::Arc};

use bytes::Bytes;
use futures::FutureExt;
use sql::{
    Column, Description, Format, Formats, Leads, Naming, PUBLIC, Piece, Statement,
    across::{Excerpt, Header, LookUp, MAX_BROUGHT_BYTES, Part, Place, Split, Spread},
    asking::{Wants, hash},
    scan::Query,
};
use values::{Phase, Result, SqlError, fail};

use super::{Session, TEXT, copies::Copies, pending::Reply};
use crate::{Backend, Routed, Transaction, guesses::Asked, limits::Limit, settings::Settings, watch::Laps};

/// What the look-ups have shown.
struct Found {
    /// `None` if it is a statement of one database after all.
    split: Option<Result<Split>>,
    /// They fail unless that is still so. Each says whether its database has any of the tables.
    checks: Vec<(Routed, bool)>,
    /// Those that have answered look-ups.
    copies: Copies,
}

impl Found {
    /// Whether all that it brings, or else all that it reads, is in copies.
    fn needs_only_copies(&self) -> bool {
        let Some(Ok(split)) = &self.split else { return false };
        let mut databases = split.brings_from().peekable();
        match databases.peek() {
            Some(_) => databases.all(|it| self.copies.of(it).is_some()),
            None => self
                .checks
                .iter()
                .all(|(check, has_any)| !has_any || self.copies.of(&check.database).is_some()),
        }
    }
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

    /// Where it goes unless it is looked up.
    pub(super) fn first_database<'q>(&'q self, query: &'q Query) -> &'q Arc<str> {
        query
            .names
            .qualifier
            .as_ref()
            .or(query.names.public.then_some(&self.own))
            .unwrap_or(self.current_database())
    }

    /// False if it can be sent to one database as it is. A transaction that has been launched has been, whatever is known by now.
    pub(super) fn must_look_up(&self, query: &Query, naming: &Naming) -> bool {
        let (paths, database) = (&self.front.paths, self.first_database(query));
        let is_open = naming.leads == Leads::Onward && query.names.unqualified
            || naming.leads != Leads::Nowhere && paths.is_suspect(database);
        let is_doubted = || {
            let template = hash(&query.template);
            self.asked.must_look_up == Some(template) || is_open && !paths.stays_at_home(database, template)
        };
        self.is_spread(query)
            || (is_open || self.asked.must_look_up.is_some())
                && self.launched.is_none()
                && query.may_spread()
                && is_doubted()
    }

    pub(super) fn place(&self) -> Place {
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
        let known = self.front.paths.parts.clone();
        Place { own: self.own.clone(), sees_schemas: settings.sees_schemas, path, current, known }
    }

    /// The database of a statement that the session has made, if the role may use it so.
    fn route_to_one(&self, query: &Query) -> Result<Arc<str>> {
        self.route_rest(query)?.map_or_else(|| fail!(INTERNAL, "a part of a statement names no database"), Ok)
    }

    fn route_rest(&self, query: &Query) -> Result<Option<Arc<str>>> {
        query.names.resolve(&self.own, self.current_database())?;
        self.route(query)
    }

    /// With `is_checked`, the caller will run the checks, so the answers need not wait for the bucket.
    async fn find_tables(&mut self, query: &Query, whole: &Statement, is_checked: bool) -> Result<Found> {
        let paths = &self.front.paths;
        if is_checked && paths.has_shared() && self.may_run_on_a_guess() && !whole.sets_sequence() {
            let mut guessed = Vec::new();
            let found = self.look_tables_up(query, whole, true, Some(&mut guessed)).await;
            if guessed.is_empty() || found.as_ref().is_ok_and(Found::needs_only_copies) {
                return found;
            }
            guessed.iter().for_each(|asked| paths.guesses.doubt(asked));
        }
        self.look_tables_up(query, whole, is_checked, None).await
    }

    /// With `guessed`, it may go by [guesses](crate::guesses), and lists them there.
    async fn look_tables_up(
        &mut self,
        query: &Query,
        whole: &Statement,
        is_checked: bool,
        mut guessed: Option<&mut Vec<Asked>>,
    ) -> Result<Found> {
        let (own, arguments, place) = (query.clone(), whole.arguments.iter().count(), self.place());
        let (mut spread, mut checks) =
            (self.work_out(move || Spread::new(&own, arguments, place.clone())).await?, Vec::new());
        let mut copies = Copies::default();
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
            // Most statements whose path begins there are about nothing else.
            let is_elsewhere = self.is_spread(query) || routed.database != *self.first_database(query);
            let copied = match is_checked && is_elsewhere {
                true => self.look_up_in_copy(&routed, &mut copies).await?,
                false => None,
            };
            let (headers, is_shared) = match copied {
                Some(described) => (described.headers, true),
                None => self.ask_or_guess(&routed, &asked, is_checked, guessed.as_deref_mut()).await?,
            };
            if headers.len() != asked.names.len() {
                fail!(INTERNAL, "a database's owner left a look-up unanswered");
            }
            if headers.iter().flatten().any(|header| header.fleet.is_some()) {
                self.front.paths.suspect(&asked.database);
            }
            spread.hear(&asked, &headers, is_shared);
            routed.statement.expect_headers(&headers);
            checks.push((routed, headers.iter().any(Option::is_some)));
        }
        if spread.has_fleet_table() {
            self.check_may_read_fleet()?;
        }
        if !self.is_spread(query) {
            let (template, database) = (hash(&query.template), self.first_database(query).clone());
            let stays = spread.is_all_in(&database) && !spread.has_fleet_table();
            let is_guess = guessed.is_some_and(|it| !it.is_empty());
            if !(spread.lacks_table() || stays && is_guess) {
                self.front.paths.note(&database, template, stays);
            }
            // If that is no news, only its database can say what is wrong.
            if stays
                || spread.lacks_table()
                    && !spread.has_fleet_table()
                    && self.naming(query).leads != Leads::Onward
            {
                return Ok(Found { split: None, checks: Vec::new(), copies });
            }
        }
        let split = self.work_out(move || spread.split()).await.map_err(|it| it.in_phase(Phase::Parse));
        Ok(Found { split: Some(split), checks, copies })
    }

    /// The headers, and whether their database is shared.
    async fn ask_or_guess(
        &mut self,
        routed: &Routed,
        look_up: &LookUp,
        is_checked: bool,
        guessed: Option<&mut Vec<Asked>>,
    ) -> Result<(Vec<Option<Header>>, bool)> {
        let paths = &self.front.paths;
        let names = look_up.names.iter().map(|it| (it.schema.clone(), it.name.clone())).collect();
        let asked = (self.access.role.name.clone(), self.sees_schemas(), names);
        if let Some(guessed) = guessed.filter(|_| !paths.is_shared(&routed.database))
            && let Some(headers) = paths.guesses.of(&asked)
        {
            guessed.push(asked);
            return Ok((headers, false));
        }
        let Description { headers, is_shared, .. } = self.describe_soon(routed.clone(), is_checked).await?;
        if self.as_of().is_none() {
            paths.note_shared(&routed.database, is_shared);
            if !is_shared && paths.has_shared() {
                paths.guesses.note(asked, &headers);
            }
        }
        Ok((headers, is_shared))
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
        Split { parts, rest, .. }: &Split,
        mut statement: Statement,
        brought: &[Bytes],
    ) -> Statement {
        for (at, part) in parts.iter().enumerate() {
            statement.arguments.push_brought(&part.header, brought.get(at).map_or(&[], |it| it));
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
    pub(super) async fn describe_query(
        &mut self,
        database: Option<Arc<str>>,
        mut statement: Statement,
        query: &Query,
    ) -> Result<(Option<Arc<str>>, Description)> {
        if !self.must_look_up(query, &statement.naming) {
            match self.describe_statement(database.clone(), statement.clone()).await {
                Err(error) if error.question().is_some_and(|it| it.wants == Wants::LOOK_UP) => {}
                described => return Ok((database, described?)),
            }
        }
        statement.sender.may_be_asked -= Wants::LOOK_UP;
        let Some(split) = self.find_tables(query, &statement, false).await?.split.transpose()? else {
            return Ok((database.clone(), self.describe_statement(database, statement).await?));
        };
        let (home, rest) = (self.route_rest(&split.rest)?, self.as_rest(&split, statement, &[]));
        let described = self.describe_statement(home.clone(), rest).await.map_err(|it| split.explain(it))?;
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
        self.asked.must_look_up.take_if(|it| *it == hash(&query.template));
        if self.pending.changes_schema || self.pending.may_call_stored_code() {
            self.run_pending_in_passing().await?;
        }
        // Any earlier statements run with the first part, on time of their own.
        let laps = Laps::from(self.pending.is_empty().then(|| self.front.host.now()));
        let mut found = self.find_tables(query, &statement, true).await?;
        if self.as_of().is_none() && matches!(&found.split, Some(Ok(split)) if split.reads_fleet()) {
            self.fix_moment_for_fleet().await?;
            statement.read_only = true;
            found = self.find_tables(query, &statement, true).await?;
        }
        let Found { split: Some(split), mut checks, mut copies } = found else {
            return self.send_to_one(database, statement, query, reply).boxed().await;
        };
        if let (Ok(split), Reply::Rows { .. }) = (&split, &reply)
            && split.parts.is_empty()
            && super::plain::is_plain(query)
            && !statement.may_write()
            && statement.window().is_none()
            && let Ok(Some(home)) = self.route_rest(&split.rest)
            && copies.of(&home).is_some()
        {
            let whole = self.as_rest(split, statement.clone(), &[]);
            let whole = self.routed(home, whole).await?;
            if self.answer_from_copy(whole, &reply, &checks, &mut copies).await? {
                return Ok(());
            }
        }
        let prepared = self.run_on_copies(split, &mut statement, query, &mut copies).await;
        let is_copied =
            |check: &mut (Routed, bool)| prepared.is_ok() && copies.of(&check.0.database).is_some();
        let copied = Vec::from_iter(checks.extract_if(.., is_copied).map(|it| it.0));
        let read = Vec::from_iter(checks.iter().filter(|it| it.1).map(|it| it.0.database.clone()));
        // They vouch for an error too. What was said of the past is true already.
        if self.as_of().is_none() {
            checks.into_iter().try_for_each(|(check, _)| self.defer(check, Reply::Silent))?;
        }
        let (mut split, mut brought) = prepared?;
        if query.only_explains() {
            self.check_rights_to_explain(&split, &mut statement).await?;
        }
        let has_steps = brought.contains(&None);
        if has_steps && self.as_of().is_none() {
            self.block.interactive.get_or_insert_with(|| self.backend.begin()).expect_to_read(&read);
        }
        let ran = self.run_parts(&split.parts, &statement, &mut brought, laps).await;
        if ran.is_err() {
            copied.iter().try_for_each(|check| self.defer(check.clone(), Reply::Silent))?;
        }
        ran?;
        statement.set_copies_read(self.go_by_copies(copies, &copied));
        split.rest.cursor.clone_from(&query.cursor);
        let brought = Vec::from_iter(brought.into_iter().flatten());
        let (home, rest) = (self.route_rest(&split.rest)?, self.as_rest(&split, statement, &brought));
        drop(brought);
        if let Reply::Copy(out) = &mut reply {
            out.note_sent(home.clone(), split.rest.clone());
        }
        // If it went with the COMMIT, the parts would run again at a later moment, and might conflict.
        let runs_now = has_steps && !rest.may_write();
        self.send_to_one(home, rest, &split.rest, reply).boxed().await?;
        if runs_now { self.run_pending_in_passing().await } else { Ok(()) }
    }

    /// Returns the rows of each part that is to run, where a copy has given them. It keeps only the copies that the rest can vouch for.
    async fn run_on_copies(
        &mut self,
        split: Result<Split>,
        statement: &mut Statement,
        query: &Query,
        copies: &mut Copies,
    ) -> Result<(Split, Vec<Option<Bytes>>)> {
        let split = split?;
        match self.route_rest(&split.rest)? {
            // A `setval` cannot be run again.
            Some(home) if !query.only_explains() && !statement.sets_sequence() => copies.give_up(&home),
            _ => *copies = Copies::default(),
        }
        if split.parts.is_empty() || query.only_explains() {
            return Ok((split, Vec::new()));
        }
        let (split, mut brought) = (self.reduce(split, statement).await?, Vec::new());
        let (mut room, mut laps) = (MAX_BROUGHT_BYTES, Laps::from(Some(self.front.host.now())));
        for part in &split.parts {
            let database = part.fleet.is_none().then(|| self.route_to_one(&part.rows.query)).transpose()?;
            let mut rows = None;
            if database.is_some_and(|it| copies.of(&it).is_some()) {
                let routed = self.routed_part(&part.rows, statement, room).await?;
                let Some(copied) = self.run_on_copy(routed, copies).await?.map(sql::Answer::into_brought)
                else {
                    (*copies, brought) = (Copies::default(), vec![None; split.parts.len()]);
                    break;
                };
                (room, rows) = (room.saturating_sub(copied.len()), Some(copied));
                self.check_time_of_parts(&part.rows, &mut laps)?;
            }
            brought.push(rows);
        }
        Ok((split, brought))
    }

    /// As in PostgreSQL, it takes the rights that running would. A fleet table's have been checked.
    async fn check_rights_to_explain(&mut self, split: &Split, statement: &mut Statement) -> Result<()> {
        if split.lacks_types(statement) {
            self.try_out(split, statement).await?;
        }
        for part in split.parts.iter().filter(|it| it.fleet.is_none()) {
            let mut routed = self.routed_part(&part.rows, statement, 0).await?;
            let explained = &mut routed.statement;
            (explained.template, explained.piece) =
                (format!("EXPLAIN {}", explained.template).into(), Piece::Last);
            self.defer(routed, Reply::Silent)?;
        }
        Ok(())
    }

    /// Finds the mistakes of the rest, and holds the statement to its types.
    async fn try_out(&mut self, split: &Split, statement: &mut Statement) -> Result<()> {
        let (home, rest) = (self.route_rest(&split.rest)?, self.as_rest(split, statement.clone(), &[]));
        let described = match home {
            Some(home) => {
                let routed = self.routed(home, rest).await?;
                self.describe_soon(routed, true).await
            }
            None => self.describe_statement(None, rest).await,
        };
        let described = described.map_err(|it| split.explain(it))?;
        statement.expected_parameters = Some(described.parameters.into());
        let columns = described.columns.filter(|_| !statement.may_write());
        statement.expected_columns =
            statement.expected_columns.or(columns.as_deref().map(Column::fingerprint));
        Ok(())
    }

    /// Has the parts work out what they can.
    async fn reduce(&mut self, split: Split, statement: &mut Statement) -> Result<Split> {
        let tries_first = split.lacks_types(statement) || split.groups_fleet();
        if tries_first {
            self.try_out(&split, statement).await?;
        }
        if !split.may_reduce() {
            return Ok(split);
        }
        let (plain, whole) = (split.clone(), statement.clone());
        let Some(reduced) = self.work_out(move || plain.reduced(&whole)).await? else { return Ok(split) };
        if !tries_first {
            self.try_out(&split, statement).await?;
        }
        // The rest may no longer say what they are.
        let mut typed = sql::Arguments::default();
        statement.typed_arguments().for_each(|argument| typed.push(argument));
        statement.arguments = typed;
        Ok(reduced)
    }

    /// Fills in the rows that are missing.
    async fn run_parts(
        &mut self,
        parts: &[Part],
        whole: &Statement,
        brought: &mut [Option<Bytes>],
        mut laps: Laps,
    ) -> Result<()> {
        let mut room = MAX_BROUGHT_BYTES;
        for (Part { rows, fleet, .. }, brought) in parts.iter().zip(brought) {
            let part_rows = match (brought.take(), fleet) {
                (Some(rows), _) => rows,
                (None, Some(fleet)) => self.gather((rows, fleet), whole, room).boxed().await?,
                (None, None) => self.run_part(rows, whole, room).await?,
            };
            room = room.checked_sub(part_rows.len()).ok_or_else(sql::across::brings_too_much)?;
            *brought = Some(part_rows);
            self.check_time_of_parts(rows, &mut laps)?;
        }
        self.make_room(MAX_BROUGHT_BYTES - room).await
    }

    /// Each part is given a whole timeout, but together they are one statement of the client's.
    fn check_time_of_parts(&self, latest: &Excerpt, laps: &mut Laps) -> Result<()> {
        let own = self.timeout(Limit::StatementTimeout, self.first_database(&latest.query));
        match [own, self.time_limit()].into_iter().flatten().min() {
            Some(limit) if laps.exceed(limit, self.front.host.now()) => Err(sql::timed_out()),
            _ => Ok(()),
        }
    }

    async fn routed_part(&mut self, part: &Excerpt, whole: &Statement, room: usize) -> Result<Routed> {
        let database = self.route_to_one(&part.query)?;
        let mut statement = self.statement(&part.query, part.arguments(whole), Formats::All(Format::Binary));
        statement.sender.may_be_asked -= Wants::LOOK_UP;
        statement.piece = Piece::Part { most_bytes: room as u32 };
        self.routed(database, statement).await
    }

    async fn run_part(&mut self, part: &Excerpt, whole: &Statement, room: usize) -> Result<Bytes> {
        let mut routed = self.routed_part(part, whole, room).await?;
        if routed.terms.as_of.is_none() && self.choose_to_hold_tables() {
            // All the locks of its step give way to others, which the client's own must not.
            self.run_pending_in_passing().await?;
            routed.statement.hold_tables();
        }
        self.defer(routed, Reply::Kept)?;
        self.kept_answer().await.map(sql::Answer::into_brought)
    }
}
