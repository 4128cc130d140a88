//! Statements on one attached image, as one SQLite transaction. After an error nothing of it is
//! kept, so no statement needs to be undone by itself.

use std::sync::Arc;

use account::Metered;
use values::{Env, Phase, Result, SqlError, SqlState, Value, Zone, fail};

use crate::{
    Answer, Column, Command, Description, Effects, Format, Formats, Progress, Reached, RunOptions, Source,
    Statement, Stop,
    across::{KeyWork, header},
    advisory, define, naming, oids, permit,
    plan::{HiddenCatalogs, Plan, Step, Work},
    program::Output,
    rights::{Authority, Permissions, Rights, RightsChange},
    run::{self, Runner},
    schema::{self, Schema},
    sequence::Counters,
    sqlite::{
        Connection,
        context::{Context, Shelf},
        estimates, moving,
    },
    stored,
    worker::{Cached, Caches},
};

pub struct Transaction<'a> {
    connection: &'a Connection,
    caches: &'a mut Caches,
    schema: Arc<Schema>,
    /// Set before anything changes SQLite's schema.
    defined: &'a mut bool,
    has_changed_locks: bool,
    /// What ON COMMIT asks of temporary tables, which deferred triggers and keys must still see whole.
    on_commit: Vec<Statement>,
    carried: run::Carried,
    moves_table: bool,
    has_moved_table: bool,
    /// Other transactions come before and after it in the same one of SQLite's.
    is_merged: bool,
    of_failure: Option<Box<Effects>>,
    rights_change: Option<Arc<RightsChange>>,
}

impl<'a> Transaction<'a> {
    pub fn new(
        connection: &'a Connection,
        caches: &'a mut Caches,
        schema: Arc<Schema>,
        defined: &'a mut bool,
        rights_change: Option<Arc<RightsChange>>,
    ) -> Self {
        let (has_changed_locks, carried, moves_table, has_moved_table) = Default::default();
        Self {
            connection,
            caches,
            schema,
            defined,
            on_commit: Vec::new(),
            has_changed_locks,
            carried,
            moves_table,
            has_moved_table,
            is_merged: false,
            of_failure: None,
            rights_change,
        }
    }

    fn plan(&mut self, statement: &Statement) -> Result<Arc<Cached>> {
        crate::temporary::check_not_lost(self.connection, &self.schema.catalog, statement)?;
        statement.naming.check_schemas(&statement.template, &self.schema.catalog)?;
        let own = oids::with_own_types(statement, &self.connection.context().database, &self.schema.catalog)?;
        let (actor, rights) = self.rights_to_plan(statement)?;
        let authority = Authority { actor: &actor, rights: rights.as_deref().unwrap_or(Rights::NONE) };
        self.caches
            .plan(&self.schema, own.as_ref().unwrap_or(statement), authority)
            .map_err(|it| it.in_phase(Phase::Parse))
    }

    /// Those that a plan could depend on.
    fn rights_to_plan(&self, statement: &Statement) -> Result<(crate::Actor, Option<Arc<Rights>>)> {
        if !self.schema.has_row_security && statement.privileges.open_every_schema() {
            return Ok(Default::default());
        }
        Ok((
            statement.actor(),
            permit::load(self.connection, &self.schema.catalog, statement.settings.as_deref())?,
        ))
    }

    fn usable_path(&self, statement: &Statement) -> Result<crate::namespace::Path> {
        let ((actor, rights), catalog) = (self.rights_to_plan(statement)?, &self.schema.catalog);
        let authority = Authority { actor: &actor, rights: rights.as_deref().unwrap_or(Rights::NONE) };
        Ok(authority.usable(catalog, statement.path(catalog)))
    }

    fn explain(&self, error: SqlError, statement: &Statement) -> SqlError {
        let (context, phase) = (&mut *self.connection.context(), error.phase());
        let database = &context.database;
        let signed = |error| crate::asking::sign(error, statement, database).in_phase(phase);
        context.error =
            context.error.take().map(|cause| signed(naming::explain_call(cause, &statement.naming)));
        signed(naming::explain(self.schema.catalog.explain(error), statement, database, context.is_missing))
    }

    /// Says that the image is only a stand-in for a database that does not exist.
    pub fn set_missing(&mut self, is_missing: bool) -> &mut Self {
        self.connection.context().is_missing = is_missing;
        self
    }

    /// See [`RunOptions::moves_table`](crate::RunOptions::moves_table).
    pub fn set_moving(&mut self, moves_table: bool) -> &mut Self {
        self.moves_table = moves_table;
        self
    }

    /// For a statement that will not run. Its arguments may be stand-ins, so only a value that cannot be read counts.
    fn check_arguments(&mut self, cached: &Cached, statement: &Statement) -> Result<()> {
        self.begin(cached, statement).err().filter(|it| it.phase() != Phase::Execute).map_or(Ok(()), Err)
    }

    pub fn describe(&mut self, statement: &Statement) -> Result<Description> {
        if statement.is_look_up() {
            return Ok(header::describe(statement, &self.schema.catalog, &self.usable_path(statement)?));
        }
        let cached = self.plan(statement).map_err(|error| self.explain(error, statement))?;
        let plan = &cached.plan;
        check_types(plan, statement)?;
        self.check_arguments(&cached, statement)?;
        // Before its rows are sent, and perhaps set aside in the database.
        if plan.copied.is_some() {
            permit::check(self.connection, &plan.demands, true)?;
        }
        let columns = plan.columns.clone().or_else(|| plan.copied.clone());
        let loads_in_order = match &plan.work {
            Work::Steps(_, Step::Write(write)) if plan.copied.is_some() && write.table.router.is_none() => {
                self.schema.catalog.table(write.table.id).indexes.is_empty()
                    || run::may_build_indexes_last(self.connection, &self.schema, plan, write)?
            }
            _ => false,
        };
        Ok(Description {
            loads_in_order,
            ..Description::new(parameter_types(plan, statement).collect(), columns)
        })
    }

    pub fn permissions(&self) -> Result<Permissions> {
        let catalog = self.schema.catalog.clone();
        Ok(Permissions { rights: permit::load(self.connection, &catalog, None)?, catalog })
    }

    pub fn look_at<T>(&self, rows: &[&crate::locks::RowName], look: crate::locks::Look<T>) -> Result<Vec<T>> {
        rows.iter().map(|row| look(row, self.connection, &self.schema.catalog)).collect()
    }

    pub fn carry_out(&self, orders: &[crate::locks::Order]) -> Result<()> {
        self.connection.begin()?;
        orders
            .iter()
            .try_for_each(|(sql, values)| self.connection.execute(sql, rusqlite::params_from_iter(values)))?;
        self.connection.commit()
    }

    /// Runs the statements and commits them. Returns whether the database then holds anything.
    pub fn run(
        &mut self,
        statements: &[&Statement],
        last: bool,
        progress: Option<&Progress>,
        Output { answers, drawn, unanswered, footprint }: &mut Output,
    ) -> Result<bool> {
        let one_read = matches!(statements, [only] if !only.may_write())
            && !self.schema.has_deferrable_keys
            && self.schema.catalog.new_labels.is_empty();
        let begins = !one_read && !self.is_merged;
        if begins {
            self.connection.begin()?;
        }
        let clock = self.connection.context().owed.clock;
        self.connection.context().env.clock = clock.into();
        for (index, statement) in statements.iter().enumerate() {
            progress.inspect(|progress| progress.begin(statement.timeout));
            self.carried.may_wait = index + 1 < statements.len();
            let answer = self.statement(statement).map_err(|error| self.explain(error, statement));
            let answer = self.connection.check_order().and(answer);
            let (mut context, ends_run) =
                (self.connection.context(), answer.is_err() || index + 1 == statements.len());
            if let Some(Stop::Needs(at, _)) = &mut context.stop {
                *at = answers.len();
            }
            // It comes before a shortage, whose values would be lost with this run.
            stop_if_asking(&mut context, &answer, answers.len())?;
            if let Some((first, mut shortage)) = context.counters.end(answers.len(), ends_run, drawn) {
                shortage.confined_to = statement.confined_to;
                let partial_run = context.locks.partial_run(&answers[..first]);
                context.stop = Some(Stop::Short(first, shortage, Box::new(partial_run)));
                fail!(CANCELED, "the run was stopped");
            }
            // In format 13 a question is an error. The session shows no answer from before one, so it need leave no gaps in sequences.
            let is_question =
                answer.as_ref().is_err_and(|it| context.error.as_ref().unwrap_or(it).question().is_some());
            if is_question
                && !statements.iter().any(|it| it.is_step() || it.sets_sequence())
                && answers.len() == index
            {
                drawn.clear();
            }
            match with_locks(answer, &mut context.locks) {
                (answer, Ok(())) => answers.push(answer),
                (mut failed, Err(error)) => {
                    failed.effects = self.of_failure.take();
                    if statement.naming.sees_schemas && !crate::format13::is_active() {
                        failed.effects_mut().drew = Some(context.counters.drew.take().unwrap_or_default());
                    }
                    *unanswered = if_any(failed).filter(|_| !is_question);
                    return Err(error);
                }
            }
        }
        let deferring = self.connection.context().owed.deferred_by.clone().filter(|_| last);
        let firing = last.then(|| self.connection.context().owed.last_statement(answers)).flatten();
        if let (Some(deferring), Some(statement)) = (deferring, firing) {
            progress.inspect(|progress| progress.begin(statement.timeout));
            // Whatever the triggers ask for, the session must give to the statement that deferred them.
            let fired = self.statement(&statement).map_err(|error| self.explain(error, &deferring));
            let mut context = self.connection.context();
            stop_if_asking(&mut context, &fired, answers.len())?;
            context.counters.end(answers.len(), true, drawn);
            context.owed.deferred_by = None;
            let (mut of_commit, fired) = with_locks(fired, &mut context.locks);
            let Effects { notices, mut drew, mut settings, mut undone_settings, .. } =
                *of_commit.effects.take().or(self.of_failure.take()).unwrap_or_default();
            if fired.is_err() && statement.naming.sees_schemas {
                drew = context.counters.drew.take();
            }
            // Of a local setting, only its name outlasts the transaction.
            let is_own = statement.naming.reached == Reached::ByConnection;
            let ended = settings.extract_if(.., |it| it.is_local).map(|it| it.name);
            undone_settings.extend(ended.filter(|name| is_own && stored::is_applications_own(name)));
            of_commit.effects =
                Effects { notices, drew, settings, undone_settings, ..Effects::default() }.boxed();
            *unanswered = if_any(of_commit);
            fired?;
        }
        progress.inspect(|progress| progress.begin(None));
        self.connection.stop_if_doomed()?;
        if last && (self.schema.has_deferrable_keys || self.schema.has_unvalidated_keys) {
            // COMMIT alone does not say whose it is.
            let sees_all = statements
                .last()
                .is_some_and(|it| it.role.is_none() && it.naming.reached != Reached::Directly);
            let authority = sees_all.then_some(Authority::ADMINISTRATOR);
            let checked = run::check_deferred(self.connection, &self.schema, None)
                .map_err(|error| permit::censor(error, &self.schema.catalog, authority));
            self.connection.check_order().and(checked)?;
        }
        for clearing in std::mem::take(&mut self.on_commit) {
            self.statement(&clearing)?;
        }
        if last && !self.schema.catalog.new_labels.is_empty() {
            self.begin_defining()?;
            let mut catalog = (*self.schema.catalog).clone();
            catalog.new_labels.clear();
            self.schema = self.caches.schema(&catalog.encode(), || Ok(catalog))?;
        }
        if self.has_moved_table {
            moving::free_old_pages(self.connection)?;
        }
        if *self.defined {
            schema::store(self.connection, &self.schema.catalog, &self.caches.fingerprint_key)?;
        }
        if begins {
            self.connection.commit()?;
        }
        let context = &mut *self.connection.context();
        context.owed.clock = if last { 0 } else { *context.env.clock.get_mut() };
        if last {
            context.owed.left_open = Default::default();
        }
        context.locks.new_rows.retain(|_| !last);
        context.locks.footprint.report(footprint, last);
        Ok(self.has_changed_locks || !self.schema.catalog.is_blank() || context.owed.notifications.is_some())
    }

    /// Runs whole transactions in one of SQLite's, and commits that. It fails at the first that does more than change rows
    /// and answer, and `ended` then has those before it. If that one has left no trace, they are committed all the same.
    pub fn run_merged(
        &mut self,
        transactions: &[&[Statement]],
        options: &RunOptions,
        ended: &mut Vec<Output>,
    ) -> Result<()> {
        self.is_merged = true;
        self.connection.begin()?;
        for statements in transactions {
            let mut output = Output { answers: Vec::with_capacity(statements.len()), ..Output::default() };
            let changes_before = self.connection.sqlite().total_changes();
            let ran = self.run(&Vec::from_iter(*statements), true, None, &mut output);
            let context = &mut *self.connection.context();
            let owes = !std::mem::take(&mut context.owed).is_nothing() || output.unanswered.is_some();
            // A write that is delivered twice usually meets its own key before it has changed a row.
            let is_traceless = ran.as_ref().is_err_and(|error| error.state == SqlState::UNIQUE_VIOLATION)
                && self.connection.sqlite().total_changes() == changes_before
                && !self.connection.sqlite().is_autocommit();
            let is_spoilt = !is_traceless && (ran.is_err() || owes);
            if is_spoilt || *self.defined || self.has_changed_locks || context.stop.is_some() {
                fail!(CANCELED, "the run was stopped");
            }
            (self.carried, context.error) = Default::default();
            context.forget_run();
            context.begin_run(options);
            if is_traceless {
                break;
            }
            ended.push(output);
        }
        self.connection.commit()
    }

    /// Comes before any change to SQLite's schema.
    fn begin_defining(&mut self) -> Result<()> {
        self.connection.begin_defining()?;
        *self.defined = true;
        Ok(())
    }

    fn change_locks(&mut self, statement: &Statement) -> Result<Answer> {
        self.has_changed_locks = true;
        let mut change = advisory::change_in(statement)?;
        if change.add.is_some() {
            permit::check_may_hold_lock(self.connection, &self.schema.catalog, statement)?;
        }
        match (advisory::has_table(self.connection)?, change.removes_all) {
            (true, true) => change.remove = advisory::all_holds(self.connection)?,
            (true, false) | (false, true) => {}
            (false, false) => {
                self.begin_defining()?;
                advisory::create_table(self.connection)?;
            }
        }
        let answer = advisory::apply(self.connection, &change)?;
        for clearing in crate::temporary::clearings(&self.schema.catalog, &change, statement) {
            self.statement(&clearing)?;
        }
        self.on_commit = crate::temporary::on_commit(&self.schema.catalog, &change, statement);
        if change.removes_all && !self.schema.catalog.sequences.is_empty() {
            Counters::renew_all(self.connection, statement)?;
        }
        Ok(answer)
    }

    fn work_on_keys(&mut self, work: KeyWork, statement: &Statement) -> Result<Answer> {
        let lists = matches!(work, KeyWork::ListMissing);
        let (statements, mut answer) = work.plan(&self.schema.catalog, statement)?;
        for statement in statements {
            self.statement(&statement)?;
        }
        if lists && self.schema.has_deferrable_keys {
            answer.effects_mut().missing_keys = run::missing_keys(self.connection, &self.schema)?;
        }
        Ok(answer)
    }

    fn statement(&mut self, statement: &Statement) -> Result<Answer> {
        self.connection.context().shelf = Shelf::default();
        account::begin_statement();
        if *statement.template == *advisory::TEMPLATE {
            return self.change_locks(statement);
        } else if *statement.template == *crate::leftovers::TEMPLATE {
            return crate::Leftovers::answer(self.connection);
        } else if statement.is_look_up() {
            return header::check(statement, &self.schema.catalog, &self.usable_path(statement)?);
        } else if let Some(work) = KeyWork::of(statement) {
            return self.work_on_keys(work?, statement);
        } else if statement.only_locks_changes() {
            self.connection.context().locks.lock_for_draw_elsewhere(statement);
            // It tells nothing of the data, like any count but zero.
            return Ok(Answer::counted(Command::Update, 1));
        }
        let cached = self.plan(statement)?;
        let plan = &cached.plan;
        if statement.only_checks_types {
            return check_types(plan, statement).map(|()| Answer::counted(Command::Select, 0));
        } else if plan.writes && statement.read_only {
            self.check_arguments(&cached, statement)?;
        }
        check(plan, statement)?;
        let arguments = self.begin(&cached, statement)?;
        permit::check_plan(self.connection, plan)?;
        if let Work::Steps(_, Step::Write(write)) = &plan.work
            && plan.copied.is_some()
        {
            self.ready_table(plan, write, statement)?;
        }
        if plan.reads_catalogs {
            let builds = define::online::Shown::all(self.connection)?;
            self.connection.context().shelf.builds = builds;
        }
        if statement.holds_tables() {
            self.connection.context().hold_tables(&plan.searched);
        }
        let runner = Runner { connection: self.connection, arguments: &arguments, types: &plan.parameters };
        let may_interpret = self.schema.has_functions || plan.command == Command::Do;
        if may_interpret && statement.may_write() {
            self.connection.context().locks.expect_code();
        }
        let worked = if may_interpret {
            self.work_with_stored_code(runner, plan, statement)
        } else {
            self.work(runner, plan, statement)
        };
        let ended = self.connection.context().locks.end_statement();
        if ended.is_err() {
            self.connection.context().error = None;
        }
        let mut answer = ended.and(worked).map_err(|error| self.connection.context().censor(error))?;
        advisory::check_no_session_holds(self.connection)?;
        complete(&mut answer, plan, statement)?;
        answer.read = self.connection.context().counters.read.take();
        if plan.writes || (may_interpret && statement.may_write()) {
            Counters::store(self.connection)?;
            let drew = self.connection.context().counters.drew.take();
            if drew.is_some() && statement.naming.sees_schemas {
                answer.effects_mut().drew = drew;
            }
            if !statement.read_only && !statement.sets_sequence() {
                self.analyze_if_due(plan, statement.seed, answer.count)?;
            }
        }
        Ok(answer)
    }

    fn analyze(&mut self, tables: &[crate::catalog::Id]) -> Result<()> {
        if let Some(catalog) = estimates::analyze(self.connection, &self.schema.catalog, tables)? {
            self.begin_defining()?;
            estimates::revise(self.connection, &self.schema.catalog, &catalog)?;
            self.schema = self.caches.schema(&catalog.encode(), || Ok(catalog))?;
        }
        Ok(())
    }

    /// Follows a statement that may have written so many rows. If its table is not plain to see, any has its turn.
    fn analyze_if_due(&mut self, plan: &Plan, seed: u64, rows: u64) -> Result<()> {
        let tables = &self.schema.catalog.tables;
        match &plan.work {
            Work::Steps(_, Step::Write(write)) if estimates::is_due(seed, rows) => {
                let own = tables.iter().map(|table| table.id).find(|&id| id == write.table.id);
                self.analyze(own.as_slice())
            }
            Work::Steps(_, Step::Query(_) | Step::Late(_) | Step::Call(..))
                if estimates::is_due(seed, 1) && !tables.is_empty() && !plan.only_notifies =>
            {
                self.analyze(&[tables[seed as usize % tables.len()].id])
            }
            _ => Ok(()),
        }
    }

    /// Picks the way in which a COPY fills its table.
    fn ready_table(&mut self, plan: &Plan, write: &crate::plan::Write, statement: &Statement) -> Result<()> {
        if std::mem::take(&mut self.moves_table) {
            self.begin_defining()?;
            moving::move_table(self.connection, self.schema.catalog.table(write.table.id))?;
            self.has_moved_table = true;
        } else if matches!(statement.piece, crate::Piece::Staged(_))
            && run::may_build_indexes_last(self.connection, &self.schema, plan, write)?
        {
            self.begin_defining()?;
            self.carried.builds_indexes_last = true;
        }
        Ok(())
    }

    fn work_with_stored_code(
        &mut self,
        runner: Runner,
        plan: &Plan,
        statement: &Statement,
    ) -> Result<Answer> {
        let mut of_failure = None;
        let (answer, redefined) =
            stored::within(runner.connection, self.schema.clone(), plan, statement, &mut of_failure, || {
                self.work(runner, plan, statement)
            });
        self.of_failure = of_failure;
        *self.defined |= redefined.is_some();
        if let (Ok(_), Some(schema)) = (&answer, redefined) {
            self.schema = self.caches.schema(&schema.catalog.encode(), || Ok((*schema.catalog).clone()))?;
        }
        answer
    }

    fn work(&mut self, runner: Runner, plan: &Plan, statement: &Statement) -> Result<Answer> {
        Ok(match &plan.work {
            Work::Steps(members, step) => {
                run::steps(runner, &self.schema, plan, members, step, statement, &mut self.carried)?
            }
            Work::Define(_) => {
                self.begin_defining()?;
                let answer;
                let before = self.schema.catalog.clone();
                (answer, self.schema) = define::carry_out(
                    runner,
                    &self.schema,
                    plan,
                    statement.slice().map(|_| statement),
                    |encoded, catalog| self.caches.schema(encoded, || Ok(catalog)),
                )?;
                self.analyze(&estimates::newly_indexed(&before, &self.schema.catalog))?;
                answer
            }
            Work::Do(body) => {
                stored::run_block(self.connection, body).map(|()| Answer::counted(plan.command, 0))?
            }
            Work::SetConstraints(..) if statement.is_by_commit() => {
                run::fire_deferred(self.connection, &self.schema, |_| true)?;
                Answer::counted(plan.command, 0)
            }
            Work::SetConstraints(keys, deferred) => {
                run::set_constraints(self.connection, &self.schema, keys, *deferred)?;
                Answer::counted(plan.command, 0)
            }
            Work::Explain(explained) => run::explain(runner, &self.schema, plan, explained, statement)?,
            Work::Notify(channel, payload) => self
                .connection
                .context()
                .notify(channel, payload)
                .map(|()| Answer::counted(plan.command, 0))?,
            Work::Analyze(tables) => {
                // As in PostgreSQL, it passes over the tables of a role that could not alter them.
                if statement.may_write()
                    && !statement.read_only
                    && statement.privileges.contains(crate::Privileges::CREATE)
                {
                    self.analyze(tables)?;
                }
                Answer::counted(plan.command, 0)
            }
            Work::Nothing => Answer::counted(plan.command, 0),
        })
    }

    /// Readies the context for a statement, and decodes its arguments.
    fn begin(&mut self, Cached { plan, path, .. }: &Cached, statement: &Statement) -> Result<Vec<Value>> {
        let context = &mut *self.connection.context();
        let zone = match &statement.settings {
            None => Zone::UTC,
            same if *same == context.settings => context.env.zone.clone(),
            Some(settings) => Zone::named(&settings.time_zone)?,
        };
        context.is_read_only = statement.read_only;
        let seed = u128::from(statement.seed) << 64 | u128::from(statement.now as u64);
        let earlier = std::mem::replace(&mut context.env, Env::new(statement.now, zone, seed));
        context.env.clock = earlier.clock;
        context.env.date_order = statement.settings.as_ref().map(|it| it.date_order).unwrap_or_default();
        (context.env.secret, context.env.elapsed) = (statement.secret, statement.elapsed);
        context.env.iso_intervals =
            statement.settings.as_ref().is_some_and(|settings| settings.iso_intervals);
        context.env.skips_checks = statement.settings.as_ref().is_some_and(|it| it.skips_checks());
        context.settings.clone_from(&statement.settings);
        context.naming.clone_from(&statement.naming);
        context.sender.clone_from(&statement.sender);
        (context.actor, context.rights) = (statement.actor(), None);
        context.is_platform = statement.is_by_platform();
        context.makers = None;
        context.reach.begin(&context.actor, context.is_platform);
        if statement.is_by_commit() {
            context.reach.add_named(&context.owed.named);
        }
        context.rights_change = self.rights_change.as_ref().filter(|it| it.binds(statement)).cloned();
        context.path.clone_from(path);
        context.databases.clone_from(&statement.databases);
        context.roles.clone_from(&statement.roles);
        context.sessions.clone_from(&statement.sessions);
        context.writes = plan.writes;
        if context.is_missing && statement.naming.reached == Reached::BySearchPath {
            statement.naming.check_absent()?;
        }
        context.counters.begin(statement);
        context.locks.begin_statement(statement, plan);
        if !Arc::ptr_eq(&context.catalog, &self.schema.catalog) {
            context.catalog = self.schema.catalog.clone();
        }
        context.check_asked_oids()?;
        if plan.hidden_catalogs != HiddenCatalogs::None {
            context.check_hidden_catalogs(plan.hidden_catalogs, statement)?;
        }

        let wanted = plan.parameters.len();
        // A COPY's fields are decoded a row at a time, since as values they take many times their size.
        if plan.command == Command::Copy {
            if !statement.arguments.iter().metered().count().is_multiple_of(wanted.max(1)) {
                fail!(BAD_COPY_FORMAT, "missing data for a column");
            }
            return Ok(Vec::new());
        }
        let mut values = Vec::with_capacity(wanted);
        for (argument, &ty) in statement.arguments.iter().zip(&plan.parameters) {
            let read = argument.decode(ty, &context.env);
            read.and_then(|value| context.catalog.finish_reading(ty, values.push_mut(value)))
                .map_err(|error| error.in_phase(argument.read_in()))?;
        }
        if values.len() < wanted {
            fail!(UNDEFINED_PARAMETER, "there is no parameter ${wanted}");
        }
        check_zone(plan, statement, &values)?;
        Ok(values)
    }
}

/// A statement's answer, with its locks. One that has failed has an empty answer for them.
fn with_locks(outcome: Result<Answer>, locks: &mut crate::locks::Notes) -> (Answer, Result<()>) {
    let (mut answer, outcome) = match outcome {
        Ok(answer) => (answer, Ok(())),
        Err(error) => (Answer::counted(Command::Select, 0), Err(error)),
    };
    locks.list_in(&mut answer);
    (answer, outcome)
}

fn stop_if_asking(context: &mut Context, answer: &Result<Answer>, index: usize) -> Result<()> {
    let error = answer.as_ref().err().map(|it| context.error.as_ref().unwrap_or(it));
    if let Some(question) = error.and_then(crate::format13::question_that_stops) {
        context.stop.get_or_insert(Stop::Asks(index, question));
        fail!(CANCELED, "the run was stopped");
    }
    Ok(())
}

/// For [`Run::unanswered`](crate::Run::unanswered).
fn if_any(unanswered: Answer) -> Option<Box<Answer>> {
    (unanswered.has_locks_or_searches() || unanswered.effects.is_some()).then(|| unanswered.into())
}

/// PostgreSQL reads a prepared statement's literals in the zone in which it last parsed it, and it parses
/// again whenever it sees fit. So a literal that means something else in the present zone has no sure meaning.
fn check_zone(plan: &Plan, statement: &Statement, values: &[Value]) -> Result<()> {
    let Some((zone, date_order)) =
        statement.settings.as_ref().and_then(|settings| settings.prepared_in.as_ref())
    else {
        return Ok(());
    };
    let mut then = Env::new(statement.now, Zone::named(zone)?, 0);
    then.date_order = *date_order;
    let mut arguments = statement.arguments.iter().zip(&plan.parameters).zip(values);
    let differs = arguments.any(|((argument, &ty), value)| {
        argument.source == Source::Literal
            && ty.holds_moments()
            && argument.decode(ty, &then).as_ref() != Ok(value)
    });
    if differs || plan.reads_in_zone {
        return Err(SqlError::unsupported(
            "a time without an offset in a statement that was prepared in another time zone or DateStyle",
            "Prepare it again, or write the time with its offset.",
        ));
    }
    Ok(())
}

/// Readies an answer for the client.
pub fn complete(answer: &mut Answer, plan: &Plan, statement: &Statement) -> Result<()> {
    if let Some(export) = statement.settings.as_ref().and_then(|settings| settings.export.as_ref()) {
        export.check(answer)?;
    }
    if statement.sender.view().is_some_and(|view| view.stays_open) {
        answer.add_effects(Effects { tables: plan.tables_kept_open(), ..Effects::default() }.boxed());
    }
    if plan.copied.is_none() && statement.leaves_types_to_infer() {
        answer.parameters = parameter_types(plan, statement).collect();
    }
    Ok(())
}

/// The types of the client's parameters, as opposed to the lifted literals.
fn parameter_types(plan: &Plan, statement: &Statement) -> impl Iterator<Item = u32> {
    let mut are_own =
        statement.arguments.iter().map(|argument| matches!(argument.source, Source::Parameter(_)));
    plan.parameters.iter().filter(move |_| are_own.next() != Some(false)).map(|ty| ty.oid())
}

/// PostgreSQL keeps a table as it is with a lock. We hold none while a client thinks, so every run,
/// a replay too, checks that the types are still those that the client goes by.
fn check_types(plan: &Plan, statement: &Statement) -> Result<()> {
    // Drivers know these words, and prepare the statement again.
    let changed = || {
        SqlError::new(SqlState::NOT_SUPPORTED, Column::CHANGED)
            .with_hint("Prepare it again.")
            .in_phase(Phase::Bind)
    };
    if let Some(expected) = &statement.expected_parameters
        && !parameter_types(plan, statement).eq(expected.iter().copied())
    {
        return Err(changed());
    }
    match statement.expected_columns {
        Some(expected) if expected != plan.fingerprint => Err(match plan.copied {
            Some(_) => SqlError::new(SqlState::RETRY, "the table's columns were changed during COPY")
                .with_hint("Run it again."),
            None => changed(),
        }),
        _ => Ok(()),
    }
}

/// What binds the statements of stored code as it does the client's own.
pub fn check_is_allowed(plan: &Plan, statement: &Statement) -> Result<()> {
    if plan.locks_rows && !plan.writes && statement.read_only {
        let message = "cannot execute SELECT FOR UPDATE or FOR SHARE in a read-only transaction";
        return Err(SqlError::new(SqlState::READ_ONLY_TRANSACTION, message).in_phase(Phase::Bind));
    }
    if plan.only_notifies && statement.read_only {
        return Err(SqlError::unsupported(
            "NOTIFY in a read-only transaction",
            "Notify from one that may write.",
        ));
    }
    if plan.writes && statement.ignores_foreign_keys() {
        statement.privileges.require(crate::Privileges::CREATE, format_args!("writing as a replica"))?;
    }
    if plan.writes && statement.read_only {
        return Err(read_only(plan.command));
    }
    if plan.writes && plan.takes_oid {
        statement.naming.check_oid()?;
    }
    permit::check_reader(plan, statement.privileges)
}

fn check(plan: &Plan, statement: &Statement) -> Result<()> {
    check_types(plan, statement)?;
    check_is_allowed(plan, statement)?;
    if plan.sets_sequence && !statement.sets_sequence() {
        return Err(SqlError::unsupported("this spelling of setval", "Write its name without quotes."));
    }
    if plan.writes && !statement.may_write() {
        return Err(SqlError::unsupported(
            "a view that draws from a sequence",
            "Call nextval() in the query itself.",
        ));
    }
    match (&statement.result_formats, plan.types.len()) {
        (Formats::Each(formats), columns @ 1..) if formats.len() != columns => {
            let message =
                format!("bind message has {} result formats but query has {columns} columns", formats.len());
            Err(SqlError::new(SqlState::PROTOCOL_VIOLATION, message).in_phase(Phase::Bind))
        }
        // Such a column holds its name, and its binary form would be its oid.
        (formats, _)
            if (plan.columns.iter().flat_map(|columns| columns.iter()).zip(&plan.types).enumerate()).any(
                |(at, (column, ty))| {
                    ![ty.oid(), catalog::polymorphic::REFCURSOR].contains(&column.oid)
                        && formats.of(at) == Format::Binary
                },
            ) =>
        {
            Err(SqlError::unsupported(
                "the binary form of a regclass or its kin",
                "Cast it to text or to oid.",
            ))
        }
        _ => Ok(()),
    }
}

pub fn read_only(command: Command) -> SqlError {
    let tag = command.tag(0).to_string();
    let message = format!("cannot execute {} in a read-only transaction", tag.trim_end_matches([' ', '0']));
    SqlError::new(SqlState::READ_ONLY_TRANSACTION, message)
}

#[cfg(test)]
mod tests {
    use pages::Image;

    use super::*;
    use crate::{Arguments, Effect, Engine, sqlite::Bound};

    #[test]
    fn a_cell_that_cannot_be_read_is_not_put_in_order() {
        let (engine, options) = (Engine::default(), RunOptions::new(crate::ALWAYS_THERE));
        let statement = |text: &str| Statement::new(text.into(), Arguments::default(), Effect::Write);
        for ty in ["interval", "numeric", "int[]"] {
            let define = statement(&format!(
                "CREATE TABLE t AS SELECT id, NULL::{ty} AS a FROM generate_series(1, 2) id"
            ));
            let image = engine.run(&Image::empty(), &[&define], &options).unwrap().result.unwrap();
            let sorted = engine.with_worker(&options, |worker| {
                worker.transact(&image, &options, |open| {
                    let table = crate::sqlite::layout::table(&open.schema.catalog.tables[0]);
                    open.connection.execute_once(&format!("UPDATE {table} SET a = 'damaged ' || id"))?;
                    let query = statement("SELECT id FROM t ORDER BY a");
                    open.run(&[&query], true, None, &mut Output::default())
                })
            });
            assert!(matches!(sorted, Ok(Err(error)) if error.state == SqlState::CORRUPT), "{ty}");
        }
    }

    /// Each bug strikes in an open SQLite transaction that has written.
    #[test]
    fn a_panic_in_or_around_sqlite_fails_only_its_run() {
        let bugs: [fn(&Connection) -> Result<()>; 4] = [
            |_| panic!("in our own code"),
            |connection| connection.execute_once("SELECT pg_member(7)"),
            |connection| {
                connection.sqlite().create_collation("odd", |_, _| panic!("in a collation")).unwrap();
                connection.execute_once("SELECT 'a' < 'b' COLLATE odd")
            },
            |connection| {
                let (flags, ty) = (Default::default(), values::Type::Jsonb);
                let mistyped = move |_: &mut rusqlite::functions::Context| {
                    Ok(Bound(ty, Value::Array(vec![Value::Int(1)])))
                };
                connection.sqlite().create_scalar_function("odd", 0, flags, mistyped).unwrap();
                connection.execute_once("SELECT odd()")
            },
        ];
        let (engine, options) = (Engine::default(), RunOptions::new(crate::ALWAYS_THERE));
        let run = |image: &Image, text: &str| {
            let statement = Statement::new(text.into(), Arguments::default(), Effect::Write);
            engine.run(image, &[&statement], &options).unwrap().result.unwrap()
        };
        let image = run(&Image::empty(), "CREATE TABLE t (a int)");
        for bug in bugs {
            let stopped = engine.with_worker(&options, |worker| {
                worker.transact(&image, &options, |open| {
                    open.connection.execute_once("BEGIN; CREATE TABLE half AS SELECT zeroblob(9000000)")?;
                    bug(open.connection)
                })
            });
            assert!(matches!(stopped, Err(Stop::OverLimit(error)) if error.state == SqlState::INTERNAL));
            assert_eq!((engine.pool().bytes_held(), engine.kept_bytes()), (0, 0));
            run(&image, "INSERT INTO t VALUES (1)");
        }
    }
}
