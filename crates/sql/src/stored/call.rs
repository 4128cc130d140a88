//! The ways into stored code, each from its arguments to its result.

use std::sync::Arc;

use catalog::{
    Catalog,
    namespace::Path,
    objects::Declared,
    polymorphic::{Elements, Routine},
    routine::{Function, Guise, Language, Returns},
};
use values::{Result, SqlState, Type, Value, fail};

use super::{
    assign::to_scalar,
    compile::Compiled,
    frame::{Frame, INLINE},
    interpret::{Flow, check_final_statement},
    nested,
    prepare::Prepared,
    running::Running,
    search_path::{self, SEARCH_PATH},
    settings::MOST_SETTINGS,
    unfetched,
};
use crate::{
    Answer, Command, Effects, Reached, Statement, parse,
    plan::{Callee, Plan},
    rights::Authority,
    run::Row,
    schema::Schema,
    sqlite::{Connection, context::Context},
    steering::{Setting, Steering},
    variables::{Datum, Variables},
};

scoped_tls_hkt::scoped_thread_local! {
    /// For SQLite's callbacks, which are not handed their connection.
    static CONNECTION: Connection
}

/// Does a client's statement's `work` so that it may call stored code. Also returns the schema, if that defined anything.
/// The effects of a failure go to `of_failure`.
pub fn within(
    connection: &Connection,
    schema: Arc<Schema>,
    plan: &Plan,
    statement: &Statement,
    of_failure: &mut Option<Box<Effects>>,
    work: impl FnOnce() -> Result<Answer>,
) -> (Result<Answer>, Option<Arc<Schema>>) {
    let mut running = Running::new(statement.as_caller(), schema);
    running.has_locking_cursor = statement.lists_rows;
    running.is_block = plan.command == Command::Do;
    running.is_in_block = matches!(statement.steering, Steering::InBlock);
    if matches!(plan.command, Command::Call | Command::Do) {
        (running.steering, running.is_atomic) = (statement.steering.clone(), running.is_in_block);
    }
    running.overlap.begin(nested::open(plan, &running.schema, true));
    let zone = {
        let mut context = connection.context();
        context.running = Some(Box::new(running));
        context.env.zone.clone()
    };
    let missed = connection.context().owed.missed_by(statement);
    let resumed = connection.context().resume_settings(missed);
    let done = resumed.and_then(|()| CONNECTION.set(connection, work)).and_then(|answer| {
        let cursors = std::mem::take(&mut connection.context().running().cursors);
        let cursors = cursors.leave_to_session(connection)?;
        let mut context = connection.context();
        let settings = std::mem::take(&mut context.running().settings);
        context.owed.note_settings(&settings);
        context.note_left_open(&cursors);
        Ok((answer, Effects { cursors, settings, ..std::mem::take(&mut context.running().effects) }))
    });
    let mut context = connection.context();
    context.env.zone = zone;
    let Running { schema, has_defined, notices, mut overlap, mut new_names, .. } =
        *context.running.take().expect("it was put there above");
    let kept = done.as_ref().map_or(&[][..], |(_, effects)| &effects.settings);
    new_names.retain(|name| {
        statement.naming.reached == Reached::ByConnection && kept.iter().all(|it| it.name != *name)
    });
    new_names.truncate(MOST_SETTINGS);
    // It does not depend on the rows, so that a replay says the same.
    let may_have_deferred = schema.has_deferrable_triggers
        && matches!(statement.steering, Steering::InBlock)
        && statement.may_come_to_write();
    let done = match done {
        Ok((mut answer, effects)) => {
            let of_code =
                Effects { notices, undone_settings: new_names, has_defined, may_have_deferred, ..effects };
            let own = std::mem::replace(&mut answer.effects, of_code.boxed());
            answer.add_effects(own);
            Ok(answer)
        }
        Err(mut error) => {
            let cause = context.error.as_mut().unwrap_or(&mut error);
            overlap.innermost().doubt(cause);
            if !notices.is_empty() {
                cause.details.get_or_insert_default().notices = notices;
            }
            *of_failure =
                Effects { undone_settings: new_names, may_have_deferred, ..Effects::default() }.boxed();
            Err(error)
        }
    };
    (done, has_defined.then_some(schema))
}

/// Hands a callback the connection that is running it.
pub fn from_sqlite<T>(call: impl FnOnce(&Connection) -> Result<T>) -> Result<T> {
    if CONNECTION.is_set() { CONNECTION.with(call) } else { syntax::refuse("stored code in this place") }
}

/// The result of a call in an expression. A row is its text.
pub fn value(connection: &Connection, function: Routine, arguments: Row) -> Result<Value> {
    let result = call(connection, function, arguments)?.pop();
    result.map_or(Ok(Value::Null), |datum| Ok(to_scalar(connection, datum)?.1))
}

/// The result of a call in FROM.
pub fn rows(connection: &Connection, function: Routine, arguments: Row) -> Result<Vec<Row>> {
    Ok(call(connection, function, arguments)?
        .into_iter()
        .map(|datum| match datum {
            Datum::Scalar(_, value) => vec![value],
            Datum::Row(shape, row) => row.or_else(|| Some(shape?.nulls())).unwrap_or_default(),
        })
        .collect())
}

fn call(connection: &Connection, routine: Routine, arguments: Row) -> Result<Vec<Datum>> {
    let mut context = connection.context();
    let is_volatile =
        |it: &catalog::objects::Defined| it.as_function().is_some_and(|it| it.volatility == 'v');
    let Running { overlap, schema, .. } = context.running();
    match overlap.gathering() {
        Some(watch) if schema.catalog.object(routine.id).is_some_and(is_volatile) => watch.count_event(),
        _ => {
            drop(context);
            return unwatched_call(connection, routine, arguments);
        }
    }
    drop(context);
    let result = unwatched_call(connection, routine, arguments.clone())?;
    if let Some(watch) = connection.context().running().overlap.gathering() {
        watch.note_call(unfetched::Call { routine, arguments, result: hash_of(&result) });
    }
    Ok(result)
}

/// Makes a loop's call again, now that it is due.
pub(super) fn repeat(connection: &Connection, call: unfetched::Call) -> Result<()> {
    let told = connection.context().running().notices.len();
    let result = unwatched_call(connection, call.routine, call.arguments)?;
    connection.context().running().notices.truncate(told);
    if hash_of(&result) == call.result { Ok(()) } else { Err(unfetched::out_of_turn()) }
}

fn hash_of(result: &[Datum]) -> u64 {
    xxhash_rust::xxh3::xxh3_64(&postcard::to_stdvec(result).expect("plain data serializes"))
}

fn unwatched_call(connection: &Connection, routine: Routine, arguments: Row) -> Result<Vec<Datum>> {
    crate::permit::check_call(connection, routine.id)?;
    let mut context = connection.context();
    let Running { overlap, steering, calls, .. } = context.running();
    let (caller, steering) = (overlap.innermost(), std::mem::take(steering));
    caller.calls += 1;
    let is_watched = caller.depth == *calls && caller.turns.is_watching();
    if is_watched {
        caller.turns.begin_call(Callee::Stored(routine.id));
    }
    drop(context);
    let result = enter(connection, routine, |function, frame| {
        if function.volatility == 's' {
            connection.context().note_zone_read()?;
        }
        if function.is_strict && arguments.iter().any(Value::is_null) {
            return Ok(Vec::from_iter((!frame.compiled.returns_set).then(|| frame.compiled.result.clone())));
        }
        if let Guise::Aggregate(aggregate) = &function.guise {
            return match &arguments[..] {
                [Value::Bytes(rows)] => frame.fold(function, aggregate, rows),
                [Value::Null] => frame.fold(function, aggregate, &[]),
                _ => syntax::refuse("calling an aggregate in this way"),
            };
        }
        frame.take_arguments(function, arguments)?;
        frame.run_steered(function, steering)
    });
    if is_watched {
        connection.context().running().overlap.innermost().turns.end_call();
    }
    let result = result?;
    connection.context().note_settings_left()?;
    Ok(result)
}

/// Hands `run` a new frame for a function, under that function's search path.
pub(super) fn enter<T>(
    connection: &Connection,
    routine: Routine,
    run: impl FnOnce(&Function, &mut Frame) -> Result<T>,
) -> Result<T> {
    const STEPS_PER_CALL: usize = 20;
    account::spend(STEPS_PER_CALL)?;
    let mut context = connection.context();
    context.running().check_depth()?;
    let schema = context.running().schema.clone();
    drop(context);
    let (name, ref function) = routine.find(&schema.catalog)?;
    crate::permit::check_reach(connection, |reach, _| reach.add(routine.id, true))?;
    let call = || {
        let has_own_path = search_path::has_own_path(function);
        if has_own_path && !connection.context().actor.privileges.open_every_schema() {
            crate::permit::prepare(connection)?;
        }
        let done = enter_as_user(connection, &schema, (routine, name, function), run);
        // The call may have made a schema that the outer path has, such as the temporary one.
        if has_own_path {
            connection.context().find_users_path();
        }
        done
    };
    if function.lends_rights() { crate::permit::as_owner(connection, routine.id, call) } else { call() }
}

/// Comes once `current_user` is who the function runs as, whose schema its path may name.
fn enter_as_user<T>(
    connection: &Connection,
    schema: &Schema,
    (routine, name, function): (Routine, &str, &Function),
    run: impl FnOnce(&Function, &mut Frame) -> Result<T>,
) -> Result<T> {
    let mut context = connection.context();
    let own_path = context
        .own_path(&schema.catalog, function)?
        .map(|path| context.authority().usable(&schema.catalog, path));
    let was_order_unknown = context.running().is_order_unknown;
    if own_path.is_none() {
        context.check_order_is_moot(&function.query)?;
    }
    let path = own_path.as_deref().unwrap_or(&context.path);
    let compiled = schema.compiled(routine, path, || {
        let written = schema.catalog.object(routine.id).and_then(|it| it.as_function()).unwrap_or(function);
        let written = match &written.guise {
            Guise::Aggregate(aggregate) => {
                &super::aggregate::as_function(&schema.catalog, written, aggregate)
            }
            _ => written,
        };
        Compiled::new(&schema.catalog, path, name, written, routine.elements)
    })?;
    context.running().cursors.are_shared |= compiled.shares_cursors;
    let outer_snapshot = context.running().overlap.enter(compiled.is_volatile);
    context.running().calls += 1;
    let outer_clauses = (own_path.is_some() || !function.settings.is_empty())
        .then(|| (context.running().clauses.len(), context.env.zone.clone()));
    if let Some(path) = own_path {
        context.path = path;
        context.running().is_order_unknown = search_path::has_forgotten_order(function);
    }
    let followed = search_path::clauses(&schema.catalog, function).try_for_each(|(name, value)| {
        let clause = Setting { name: name.into(), value: Some(value.into()), is_local: true };
        if name != SEARCH_PATH {
            context.follow(&clause)?;
        }
        context.running().clauses.push(clause);
        Ok(())
    });
    drop(context);
    let done = followed.and_then(|()| run(function, &mut Frame::new(connection, &compiled)));
    let mut context = connection.context();
    context.running().overlap.snapshot = outer_snapshot;
    context.running().is_order_unknown = was_order_unknown;
    context.running().calls -= 1;
    if let Some((count, zone)) = outer_clauses {
        context.running().clauses.truncate(count);
        if function.settings.iter().any(|(name, _)| name == "timezone") {
            context.env.zone = zone;
        }
    }
    done
}

impl Context {
    /// For code that runs on its caller's path.
    pub(super) fn check_order_is_moot(&self, code: &str) -> Result<()> {
        match self.running.as_ref().is_some_and(|it| it.is_order_unknown) {
            true => search_path::check_order_is_moot(&self.catalog, code, &self.path),
            false => Ok(()),
        }
    }

    fn own_path(&self, catalog: &Catalog, function: &Function) -> Result<Option<Path>> {
        if !search_path::has_own_path(function) {
            return Ok(None);
        }
        let temporary = catalog.temporary_schema(self.settings.as_ref().and_then(|it| it.temporary));
        search_path::own_path(catalog, function, self.user(), temporary)
    }
}

/// DO.
pub fn run_block(connection: &Connection, body: &str) -> Result<()> {
    let mut context = connection.context();
    context.running().check_depth()?;
    let function = Function::new(Language::PlPgSql, body.into(), Returns::One(Declared::plain(Type::Void)));
    let compiled = Compiled::new(&context.catalog, &context.path, INLINE, &function, Elements::default())?;
    let steering = std::mem::take(&mut context.running().steering);
    check_fragments(&context, &compiled)?;
    context.running().calls += 1;
    drop(context);
    let done = Frame::new(connection, &compiled).run_steered(&function, steering);
    connection.context().running().calls -= 1;
    done.map(drop)
}

/// For CREATE FUNCTION, which has just put it in the catalog. As in PostgreSQL, only SQL has its names looked up so early.
pub fn check_body(
    context: &Context,
    catalog: &Catalog,
    name: &str,
    function: &Function,
    is_wanted: bool,
) -> Result<()> {
    // Whatever `check_function_bodies` says, a qualifier must not mean another database.
    if !is_wanted && context.naming.is_at_home() {
        return Ok(());
    }
    let own_path = context.own_path(catalog, function)?;
    let path = own_path.as_deref().unwrap_or(&context.path);
    let (is_wanted, elements) =
        if function.is_polymorphic() { (false, Elements::SAMPLE) } else { (is_wanted, Elements::default()) };
    let compiled = Compiled::new(catalog, path, name, function, elements)?;
    check_fragments(context, &compiled)?;
    let (Compiled { program, nulls, is_sql: true, .. }, true) = (&compiled, is_wanted) else { return Ok(()) };
    let (schema, mut last) = (&Schema::new(catalog.clone(), blake3::hash(&[]), 0, Arc::default()), None);
    for fragment in &program.fragments {
        let find =
            |parts: &[String]| program.find(fragment.scope, parts, |it| matches!(nulls[it], Datum::Row(..)));
        let variables = Variables {
            find: &find,
            data: nulls,
            conflict: program.conflict,
            transitions: &[],
            is_of_definition: false,
            feeds_loop: false,
        };
        if fragment.text.get(..4).is_some_and(|verb| verb.eq_ignore_ascii_case("set ")) {
            last = None;
            continue;
        }
        let prepared =
            Prepared::new(schema, Authority::ADMINISTRATOR, path, &fragment.text, variables, false)?;
        last = prepared.shape;
        syntax::refuse_any(&[(
            prepared.plan.command == Command::Call && last.is_some(),
            "calling a procedure with output parameters from a function in SQL",
        )])?;
    }
    if function.returns.is_void() {
        Ok(())
    } else {
        check_final_statement(last.as_deref(), &compiled.result).map(drop)
    }
}

/// What we would refuse is left until it is reached, since it may never be.
fn check_fragments(context: &Context, Compiled { program, .. }: &Compiled) -> Result<()> {
    for fragment in &program.fragments {
        match parse::statement(&fragment.text).and_then(|tree| parse::check_grammar(&tree)) {
            Err(error) if error.state != SqlState::NOT_SUPPORTED => return Err(error),
            _ => {
                context.check_qualifiers(&fragment.text, |name| program.has_in_sight(fragment.scope, name))?
            }
        }
    }
    Ok(())
}

impl<'a> Frame<'a> {
    pub(super) fn take_arguments(&mut self, function: &Function, arguments: Row) -> Result<()> {
        for ((&variable, parameter), value) in
            self.compiled.inputs.iter().zip(&function.parameters).zip(arguments)
        {
            match &mut self.data[variable] {
                Datum::Scalar(_, cell) => *cell = value,
                _ => self.set(variable, Datum::Scalar(parameter.declared, value))?,
            }
        }
        Ok(())
    }

    pub(super) fn run_body(&mut self) -> Result<Vec<Datum>> {
        self.run_to_pause().map(|_| std::mem::take(&mut self.returned))
    }

    pub(super) fn run_to_pause(&mut self) -> Result<Flow<'a>> {
        let compiled = self.compiled;
        self.is_atomic = !compiled.may_end_transactions || self.connection.context().running().is_atomic;
        let may_just_end = !compiled.outputs.is_empty()
            || matches!(compiled.result, Datum::Scalar(own, _) if own.ty == Type::Void);
        let done = self.block(&compiled.program.body).and_then(|flow| match flow {
            _ if compiled.returns_set => Ok(flow),
            Flow::Return | Flow::Pause(_) => Ok(flow),
            _ if may_just_end => self.give(None).map(|()| flow),
            _ => {
                self.place = Default::default();
                fail!(NO_RETURN, "control reached end of function without RETURN")
            }
        });
        done.map_err(|error| self.placed(error))
    }
}
