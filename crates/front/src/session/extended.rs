//! Parse, Bind, Describe, Execute and Close.
//!
//! A statement that is executed at once gets its types and columns with its answer, and a mistake in it is
//! [put in its place](super::presumed) afterwards. The backend is asked for a description only if no Execute follows.

use std::{pin::pin, sync::Arc};

use futures::FutureExt;
use sql::{
    Arguments, Description, Effect, Format, Statement,
    scan::{Control, Placement, Query, Scanned},
};
use values::{Phase, Result, SqlError, fail};

use super::{
    Session, TEXT, control,
    fairness::TURN,
    modes,
    outflow::Source,
    pending::{Describe, Fetch, Reply},
    portal::{Binding, State},
    prepared::{Prepared, zone},
    presumed::{Presumed, is_ungrammatical, phase_of},
    transaction::Status,
};
use crate::{
    Backend, Routed, Transaction, UNCOUNTED_BYTES,
    limits::Limit,
    wire::{Bind, Fields, Frame, Object},
};

/// The portal that this message executes, if it is an Execute.
fn executes<'a>(frame: Option<Frame<'a>>) -> Option<&'a str> {
    Some(frame.filter(|frame| frame.tag == b'E')?.body.execute().ok()?.0)
}

/// The statement that this message binds, if it is a Bind.
pub fn binds<'a>(frame: Option<Frame<'a>>) -> Option<&'a str> {
    let mut body = frame.filter(|frame| frame.tag == b'B')?.body;
    body.text().and_then(|_portal| body.text()).ok()
}

/// Drivers describe each BEGIN and COMMIT. If that took a whole turn, a merchant would be charged for every transaction.
fn has_nothing_to_describe(prepared: &Prepared) -> bool {
    use Control::{Begin, Commit, Release, Rollback, RollbackTo, Savepoint, Set, SetTransaction};
    let Some(Scanned::Control(control)) = &prepared.statement else { return false };
    let is_usual =
        matches!(control, Begin { .. } | Commit { .. } | Rollback { .. } | Set { .. } | SetTransaction(_))
            || matches!(control, Savepoint(_) | Release(_) | RollbackTo(_));
    is_usual && prepared.declared.is_empty()
}

impl<B: Backend> Session<'_, B> {
    pub(super) async fn parse(&mut self, body: Fields<'_>, next: Option<Frame<'_>>) -> Result<()> {
        let (name, text, types) = body.parse()?;
        if name.is_empty() {
            self.statements.remove(name);
        }
        let (mut scanned, bytes) =
            self.scan(text, types.len()).await.inspect_err(|_| self.look_for_begin(text))?;
        let statement = scanned.pop();
        self.spend_on(statement.as_ref().and_then(|it| it.as_ref().ok()), 1).await?;
        if !scanned.is_empty() {
            fail!(SYNTAX_ERROR, "cannot insert multiple commands into a prepared statement");
        }
        drop(scanned);
        if let Some(statement) = &statement {
            self.check_not_failed(statement.as_ref().ok())?;
        }
        let statement = statement.transpose()?;
        self.block.has_snapshot |= modes::plans_on_snapshot(statement.as_ref());
        let prepared = self.parsed(name, text, (statement, bytes), types)?;

        // A client that hears of a mistake here takes it that the statement was not created.
        let describes = |next: &Frame| next.tag == b'D' && next.body.object() == Ok(Object::Statement(name));
        let Some(describe) = next.filter(describes) else {
            match binds(next) == Some(name) {
                true => self.position.presumed = Presumed::Parsed,
                false => Box::pin(self.check_now(&prepared, None)).await?,
            }
            self.statements.add(name, prepared)?;
            self.replies.parse_complete();
            return Ok(());
        };
        let description = Box::pin(self.description(&prepared, None)).await?;
        self.statements.add(name, prepared.clone())?;
        self.replies.parse_complete();
        self.position.next += describe.size();
        self.tell_description(&description);
        Ok(())
    }

    pub(super) async fn bind(&mut self, body: Fields<'_>, next: Option<Frame<'_>>) -> Result<()> {
        let is_parsed_too = std::mem::take(&mut self.position.presumed) == Presumed::Parsed;
        let (bind, runs_now) = (body.bind()?, next.is_some_and(|next| matches!(next.tag, b'D' | b'E')));
        let prepared = self.statements.get(bind.statement)?.clone();
        self.spend_on(prepared.statement.as_ref(), 0).await?;
        check_count(&bind, &prepared)?;
        self.check_not_failed(prepared.statement.as_ref())?;
        self.block.has_snapshot |= modes::plans_on_snapshot(prepared.statement.as_ref());
        if bind.portal.is_empty() {
            self.close_portal("").await?;
        }
        let (database, arguments) = match &prepared.statement {
            Some(Scanned::Query(query)) => {
                let database = self.route(query)?;
                // A short Bind copies the literals of a statement that may be very long.
                if query.literals.size_in_bytes() > UNCOUNTED_BYTES {
                    self.make_room(query.literals.size_in_bytes()).await?;
                }
                if let Some(database) = database.as_ref().filter(|_| !prepared.is_typed()) {
                    let is_first = prepared.first_database.set(database.clone()).is_ok();
                    if !(is_first && runs_now) {
                        Box::pin(self.type_before_binding(&prepared, database, runs_now)).await?;
                    }
                }
                let types = self.argument_types_in(&prepared, database.as_ref()).await?;
                (database, arguments(&bind, types, &query.literals))
            }
            _ => (None, arguments(&bind, prepared.argument_types(), &Arguments::default())),
        };
        let settings = self.settings.current.for_statements.clone();
        let session = self.settings.current.clone();
        let binding = Binding { arguments, settings, session, is_overtaken: false, follows_write: false };
        // Without arguments, only a change of schema can fail it. That is worth a round trip only if the client waits.
        let may_fail =
            bind.count > 0 || !prepared.is_typed() || next.is_none_or(|next| matches!(next.tag, b'S' | b'H'));
        let for_later = (!runs_now && may_fail).then(|| (prepared.clone(), database.clone()));
        self.portals.open(bind.portal, prepared, database, binding, bind.result_formats)?;
        self.replies.bind_complete();
        self.position.presumed =
            Presumed::Bound { portal: self.portals.newest(), is_parsed_too, described_bytes: 0 };
        if let Some((prepared, database)) = for_later {
            Box::pin(self.check_now(&prepared, database)).await?;
        }
        Ok(())
    }

    /// Runs that share a schema infer the same types. For any other, the first run's must be known.
    async fn type_before_binding(
        &mut self,
        prepared: &Prepared,
        database: &Arc<str>,
        runs_now: bool,
    ) -> Result<()> {
        if self.pending.changes_schema {
            self.run_pending_in_passing().await?;
        }
        let first = prepared.first_database.get();
        if first != Some(database) || !runs_now {
            self.try_typing(prepared, first.cloned()).await;
        }
        Ok(())
    }

    /// For a statement or a portal that will run only later, when its tables may have been altered. Fixes its types, and
    /// fails if PostgreSQL would by now. Any other error is left for its run.
    async fn check_now(&mut self, prepared: &Prepared, database: Option<Arc<str>>) -> Result<()> {
        let Some(Scanned::Query(query)) = &prepared.statement else { return Ok(()) };
        if self.pending.changes_schema && (!query.may_change_schema || query.parameters > 0) {
            self.run_pending_in_passing().await?;
        }
        self.spent += TURN;
        let error = self.description_of_own(prepared, database).await.err();
        error.filter(|error| phase_of(error, prepared) != Phase::Execute).map_or(Ok(()), Err)
    }

    /// Fixes a statement's types. A mistake in it is left for its run.
    async fn try_typing(&mut self, prepared: &Prepared, database: Option<Arc<str>>) {
        let is_query = matches!(prepared.statement, Some(Scanned::Query(_)));
        // Describing would first run the pending definitions, whose errors could not be put off.
        if is_query && !prepared.is_typed() && !self.pending.changes_schema {
            self.spent += TURN;
            self.description_of_own(prepared, database).await.ok();
        }
    }

    pub(super) async fn describe(&mut self, body: Fields<'_>, next: Option<Frame<'_>>) -> Result<()> {
        let object = body.object()?;
        if let Some(name) = executes(next)
            && let Ok(portal) = self.portals.get(name)
            && matches!(
                (&portal.state, &portal.prepared.statement),
                (State::Bound(_), Some(Scanned::Query(Query { placement: Placement::Anywhere, .. })))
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
                portal.owes_description = true;
                return Ok(());
            }
        }
        if let Object::Portal(name) = object
            && let Some(cursor) = self.portals.cursor(name)
        {
            self.replies.columns(cursor.at_hand.columns.as_deref(), &TEXT);
            return Ok(());
        }
        let described = match object {
            Object::Statement(name) => self.statements.get(name)?.clone(),
            Object::Portal(name) => self.portals.get(name)?.prepared.clone(),
        };
        let work = if has_nothing_to_describe(&described) { 1 } else { TURN };
        self.spend_on(described.statement.as_ref(), work).await?;
        Box::pin(self.describe_now(object)).await
    }

    async fn describe_now(&mut self, object: Object<'_>) -> Result<()> {
        match object {
            Object::Statement(name) => {
                let prepared = self.statements.get(name)?.clone();
                let description = self.description(&prepared, None).await?;
                self.tell_description(&description);
            }
            Object::Portal(name) => {
                let portal = self.portals.get(name)?;
                let (prepared, formats, database) =
                    (portal.prepared.clone(), portal.formats.clone(), portal.database.clone());
                let columns = match &portal.state {
                    State::Rest(rest) => rest.columns.clone(),
                    _ => self.description(&prepared, database).await?.columns,
                };
                self.replies.columns(columns.as_deref(), &formats);
            }
        }
        Ok(())
    }

    fn tell_description(&mut self, description: &Description) {
        self.replies.parameter_description(&description.parameters);
        self.replies.columns(description.columns.as_deref(), &TEXT);
    }

    /// Describes a statement in the database that a portal was bound to, or else where it leads now.
    /// That fixes its types, or fails if they are no longer those that were fixed.
    pub(super) async fn description(
        &mut self,
        prepared: &Prepared,
        bound: Option<Arc<str>>,
    ) -> Result<Description> {
        if let Some(Scanned::Control(Control::Execute { name, explaining, .. })) = &prepared.statement {
            let named = self.named_query(name)?;
            let columns = self.description_of_own(&named, None).await?.columns;
            let columns = explaining.map(|options| [options.column()].into()).or(columns);
            return Ok(Description::new(prepared.declared.clone(), columns));
        }
        // Its first run may be pending, in another database.
        if let Some(first) = prepared.first_database.get() {
            self.try_typing(prepared, Some(first.clone())).await;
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
                if self.pending.changes_schema && database.is_some() {
                    self.run_pending().await?;
                }
                self.confirm_guess_for(prepared, database.as_ref()).await;
                let mut description = self.describe_prepared(database, prepared, query).await?;
                description.columns.take_if(|_| query.cursor.is_some());
                return Ok(description);
            }
            Some(definition @ Scanned::Query(_)) => {
                let error = self.check_syntax(&[Ok(definition.clone())]).boxed().await.err();
                error.filter(is_ungrammatical).map_or(Ok(None), |error| Err(error.in_phase(Phase::Parse)))?
            }
            Some(Scanned::Control(Control::Fetch { name, returns_rows: true, .. })) => {
                // One of them may open the cursor.
                Box::pin(self.run_pending_in_passing()).await?;
                self.portals.cursor(name).and_then(|cursor| cursor.at_hand.columns.clone())
            }
            Some(Scanned::Control(control)) => control::columns(control),
            _ => None,
        };
        Ok(Description::new(prepared.declared.clone(), columns))
    }

    fn statement_to_describe(&mut self, prepared: &Prepared, query: &Query) -> Statement {
        let mut arguments = Arguments::default();
        for &oid in prepared.argument_types() {
            arguments.push_parameter(oid, Format::Text, None);
        }
        arguments.append(&query.literals);
        if let Some(portal) = self.position.presumed.portal().and_then(|id| self.portals.with_id(id))
            && let (State::Bound(binding), true) = (&portal.state, std::ptr::eq(&*portal.prepared, prepared))
        {
            arguments = binding.arguments.clone();
        }
        let mut statement = self.statement(query, arguments, TEXT);
        prepared.hold_to_types(&mut statement);
        statement
    }

    async fn describe_prepared(
        &mut self,
        database: Option<Arc<str>>,
        prepared: &Prepared,
        query: &Query,
    ) -> Result<Description> {
        let statement = self.statement_to_describe(prepared, query);
        let (home, mut described) = self.describe_query(database.clone(), statement, query).boxed().await?;
        database.iter().for_each(|database| _ = prepared.first_database.set(database.clone()));
        prepared.fix_types(
            described.parameters[..].into(),
            described.columns.as_deref(),
            described.may_be_outdated,
        );
        if let Some(database) = home.filter(|_| !self.sees_schemas()) {
            self.origins.show_description(&database, &mut described);
        }
        Ok(described)
    }

    /// A statement whose first run has failed got no types from it, and by its next run its table may have
    /// been altered. An unnamed one is not worth a round trip, since drivers do not run it twice.
    pub(super) async fn type_after_failure(&mut self, prepared: Arc<Prepared>) {
        if !prepared.is_typed() && prepared.declared.contains(&0) && !self.statements.is_unnamed(&prepared) {
            // A transaction that has failed can describe nothing.
            self.describe_as_committed(&prepared).await;
        }
    }

    /// A run checks a guess by inferring the types again, which is no test of it in another database than it came
    /// from. So before it goes there, it is confirmed where it came from.
    pub(super) async fn confirm_guess_for(&mut self, prepared: &Prepared, database: Option<&Arc<str>>) {
        if prepared.is_guessed_elsewhere(database) {
            self.describe_as_committed(prepared).boxed().await;
        }
    }

    /// What a run in this database declares its arguments as. A guess that has been written with in its own database
    /// needs no confirming, since this transaction's commit checks it there.
    pub(super) async fn argument_types_in<'p>(
        &mut self,
        prepared: &'p Arc<Prepared>,
        database: Option<&Arc<str>>,
    ) -> Result<&'p [u32]> {
        if prepared.is_guessed_elsewhere(database)
            && (self.pending.checks_write(prepared)
                || self.block.guesses.iter().rev().any(|written| written.as_ptr() == Arc::as_ptr(prepared)))
        {
            return Ok(prepared.parameter_types());
        }
        self.confirm_guess_for(prepared, database).await;
        if prepared.is_guessed_elsewhere(database) && self.leave_guess_to_commit(prepared).boxed().await? {
            return Ok(prepared.parameter_types());
        }
        Ok(prepared.argument_types())
    }

    /// A guess that what is committed does not confirm may come from the transaction's own definitions. If it holds
    /// under those, a step that checks it there joins the transaction, and COMMIT repeats that like any other.
    async fn leave_guess_to_commit(&mut self, prepared: &Arc<Prepared>) -> Result<bool> {
        let (Some(Scanned::Query(query)), Some(first), true) =
            (&prepared.statement, prepared.first_database.get(), self.block.has_written)
        else {
            return Ok(false);
        };
        self.run_pending_in_passing().await?;
        let statement = self.statement_to_describe(prepared, query);
        if self.must_look_up(query, &statement.naming) {
            return Ok(false);
        }
        let mut routed = self.routed(first.clone(), statement).await?;
        if routed.terms.as_of.is_some() || self.describe_routed(routed.clone()).await.is_err() {
            return Ok(false);
        }
        (routed.statement.only_checks_types, routed.statement.effect) = (true, Effect::Read);
        self.defer(routed, Reply::Silent)?;
        self.run_pending_in_passing().await?;
        self.block.guesses.push(Arc::downgrade(prepared));
        Ok(true)
    }

    /// In its first database, and outside the transaction. A mistake in it is left for its next run.
    async fn describe_as_committed(&mut self, prepared: &Prepared) {
        if let (Some(Scanned::Query(query)), Some(database)) =
            (&prepared.statement, prepared.first_database.get())
        {
            let block = (self.block.interactive.take(), std::mem::take(&mut self.block.status));
            self.describe_prepared(Some(database.clone()), prepared, query).await.ok();
            (self.block.interactive, self.block.status) = block;
        }
    }

    /// Sees none of the pending statements.
    pub(super) async fn describe_statement(
        &mut self,
        database: Option<Arc<str>>,
        statement: Statement,
    ) -> Result<Description> {
        let Some(database) = database else { return Box::pin(self.describe_locally(statement)).await };
        let routed = self.routed(database, statement).await?;
        self.describe_routed(routed).await
    }

    pub(super) async fn describe_routed(&mut self, routed: Routed) -> Result<Description> {
        let time_limit =
            self.block.sent_time.and(self.timeout(Limit::StatementTimeout, &routed.database)).limit();
        let describe = pin!(async {
            match &mut self.block.interactive {
                Some(transaction) => transaction.describe(routed, &self.cancel).await,
                None => {
                    self.backend
                        .describe(routed, matches!(self.block.status, Status::Open), &self.cancel)
                        .await
                }
            }
        });
        self.watch.limit(time_limit, &self.cancel, describe).await
    }

    pub(super) async fn execute(&mut self, body: Fields<'_>) -> Result<()> {
        let (name, limit) = body.execute()?;
        let prepared = match self.portals.get(name) {
            Ok(portal) => {
                if self.position.presumed.portal() != Some(portal.id) {
                    self.position.presumed = Presumed::Nothing;
                }
                portal.prepared.clone()
            }
            Err(error) => {
                return self.check_not_failed(None).and(Err(self.refuse_to_execute_cursor(name, error)));
            }
        };
        self.spend_on(prepared.statement.as_ref(), 1).await?;
        self.portals.check_size()?;
        let Some(statement) = &prepared.statement else {
            self.replies.empty_query();
            return Ok(());
        };
        self.begin_statement(Some(statement), false)?;
        self.show_running(&prepared.shown, matches!(statement, Scanned::Control(_)));
        self.asked.query = prepared.text.clone().map(|text| (text, 1));
        self.prepare_to_change(name).await?;
        let portal = self.portals.get(name)?;
        let (id, is_running) = (portal.id, matches!(portal.state, State::Run));
        if is_running || self.may_be_revised(id) {
            Box::pin(self.run_pending_in_passing()).await?;
        }
        let portal = self.portals.get(name)?;
        self.position.portal = Some(portal.id);
        let describe =
            if std::mem::take(&mut portal.owes_description) { Describe::Asked } else { Describe::No };
        let (database, formats) = (portal.database.clone(), portal.formats.clone());
        let learns_types = !prepared.is_typed()
            || prepared.has_guessed_types() && !prepared.is_guessed_elsewhere(database.as_ref());
        let is_untyped = learns_types && matches!(statement, Scanned::Query(_));
        let fetch = Some(Fetch { portal: portal.id, limit, prepared: prepared.clone(), is_untyped });
        let reply = Reply::Rows { describe, formats: formats.clone(), fetch };
        match (std::mem::replace(&mut portal.state, State::Run), statement) {
            (State::Bound(binding), Scanned::Query(query)) => {
                // Rights may have been revoked since Bind.
                database.iter().try_for_each(|database| self.check_use(database, query))?;
                self.check_not_overtaken(&binding, query)?;
                let mut statement = self.statement(query, binding.arguments, formats);
                prepared.hold_to_types(&mut statement);
                prepared.hold_to_zone(&mut statement);
                if let Some(limit) = limit.filter(|_| query.cursor.is_none()) {
                    self.ask_for_windows(&mut statement, limit);
                }
                self.submit(database, statement, query, reply).await?;
            }
            (State::Bound(binding), Scanned::Control(control)) => {
                self.control(control, &binding.arguments, reply).await?
            }
            (State::Bound(_), Scanned::Copy(copy)) => Box::pin(self.copy(copy, true)).await?,
            (State::Rest(rest), _)
                if rest.has_more() && limit.is_none_or(|limit| limit as u64 > rest.count) =>
            {
                let source = Source::Portal(portal.id, limit.unwrap_or(usize::MAX));
                portal.state = State::Rest(rest);
                self.begin_outflow(source, 0);
            }
            (State::Rest(rest), _) => self.answer_for_now(None, reply, rest, &[]),
            (State::Run | State::Failed, _) => fail!(WRONG_OBJECT_STATE, "portal \"{name}\" cannot be run"),
        }
        Ok(())
    }

    /// PostgreSQL reads the arguments and takes a query's snapshot at Bind, and we do both at Execute.
    fn check_not_overtaken(&self, binding: &Binding, query: &Query) -> Result<()> {
        let (then, now) = (&binding.session, &self.settings.current);
        let could_spread = || [then, now].into_iter().any(|settings| self.could_spread(query, settings));
        let change = match query.effect {
            Effect::Read if binding.is_overtaken || binding.follows_write && could_spread() => "a write",
            _ if !Arc::ptr_eq(then, now) && !then.entries().eq(now.entries()) && could_spread() => {
                "a change of search_path"
            }
            _ if zone(&binding.settings) != zone(&self.settings.current.for_statements) => {
                "a change of time zone"
            }
            _ if path(&binding.settings) != path(&self.settings.current.for_statements) => {
                "a change of search_path"
            }
            _ => return Ok(()),
        };
        Err(SqlError::unsupported(
            format_args!("{change} between a portal's Bind and its first Execute"),
            "Fetch the first row right after Bind.",
        ))
    }

    pub(super) async fn close(&mut self, body: Fields<'_>) -> Result<()> {
        // Drivers put Close in front of BEGIN, which an error here would drop. The next statement gets the error.
        self.spend(0).await.ok();
        match body.object()? {
            Object::Statement(name) => self.statements.remove(name),
            Object::Portal(name) => self.close_portal(name).await?,
        }
        self.replies.close_complete();
        Ok(())
    }
}

fn path(settings: &Option<Arc<sql::Settings>>) -> Option<&[String]> {
    settings.as_ref()?.search_path.as_deref()
}

fn check_count(bind: &Bind, prepared: &Prepared) -> Result<()> {
    if bind.count != prepared.declared.len() {
        fail!(
            PROTOCOL_VIOLATION,
            "bind message supplies {} parameters, but prepared statement \"{}\" requires {}",
            bind.count,
            bind.statement,
            prepared.declared.len()
        );
    }
    Ok(())
}

pub fn arguments(bind: &Bind, types: &[u32], literals: &Arguments) -> Arguments {
    let mut arguments =
        Arguments::with_capacity(bind.value_bytes() + 5 * bind.count + literals.size_in_bytes());
    for ((format, value), &oid) in bind.values().zip(types) {
        arguments.push_parameter(oid, format, value);
    }
    arguments.append(literals);
    arguments
}
