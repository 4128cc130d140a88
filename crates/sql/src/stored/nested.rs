//! Running one statement of SQL inside another.

use std::{collections::VecDeque, sync::Arc};

use values::{Result, SqlError, Value};

use super::{
    overlap::Open,
    turns::{Turns, Unread},
};
use crate::{
    Answer, Command, IfWrites, Object, Stop, define,
    plan::{HiddenCatalogs, Late, Plan, Step, Work},
    run::{self, Carried, Collected, Row, Runner},
    schema::Schema,
    sqlite::{Connection, context::Context},
    syntax::refuse,
    transaction::check_is_allowed,
    variables::Transition,
};

/// What a statement that is under way has to be kept from.
pub fn open(plan: &Plan, schema: &Schema, is_read_to_the_end: bool) -> Open {
    let is_write = |step: &Step| matches!(step, Step::Write(_));
    match &plan.work {
        Work::Define(_) if plan.command == Command::Truncate => Open { is_writing: true, ..Open::default() },
        Work::Define(_) => {
            let all = Vec::from_iter(schema.catalog.tables.iter().map(|table| table.id));
            // A table that is being altered may be half rebuilt.
            let unready = if matches!(plan.command, Command::Alter(_)) { all.clone() } else { Vec::new() };
            Open {
                reading: all.into(),
                behind: unready.clone(),
                changed: unready,
                is_writing: true,
                ..Open::default()
            }
        }
        // It may fire triggers.
        Work::SetConstraints(..) => Open { is_writing: true, ..Open::default() },
        Work::Explain(explained) => open(&explained.plan, schema, true),
        Work::Steps(members, step) => {
            let is_writing = is_write(step) || members.iter().any(|member| is_write(&member.step));
            let (reading, calls_volatile) =
                (plan.reads_among_calls.clone(), plan.call_sites > 0 && plan.reads_afresh);
            let unread = match step {
                _ if is_read_to_the_end || is_write(step) => Unread::None,
                Step::Late(_) => Unread::Gathered,
                _ => Unread::Ahead,
            };
            let turns = Turns::new(&plan.callers, unread);
            Open {
                reading,
                is_writing,
                turns,
                calls_volatile,
                has_members: !members.is_empty(),
                ..Open::default()
            }
        }
        _ => Open::default(),
    }
}

/// Returns how many rows it gave or changed. The plan has [passed](crate::permit::check_plan).
pub fn run(
    connection: &Connection,
    (plan, text): (&Plan, u64),
    arguments: &[Value],
    transitions: &[Transition],
    rows: &mut Collected,
) -> Result<u64> {
    const STEPS_PER_STATEMENT: usize = 20;
    account::spend(STEPS_PER_STATEMENT)?;
    let mut context = connection.context();
    admit(&mut context, plan)?;
    let running = context.running();
    let (schema, caller) = (running.schema.clone(), running.caller.clone());
    running.overlap.check_reads(plan, &schema.catalog)?;
    if plan.writes || plan.is_random {
        running.overlap.check_calls(plan.writes)?;
    }
    let own = Open { depth: running.calls, ..open(plan, &schema, !rows.stops_early()) };
    if matches!(plan.work, Work::Define(_)) && (!running.overlap.is_clear() || connection.sqlite().is_busy())
    {
        let hint = "Call the function alone, as in SELECT f(), or from DO.";
        return Err(SqlError::unsupported(
            "a definition in a function that is called in the middle of a statement",
            hint,
        ));
    }
    let (marked, guarded) = (running.marks.len(), running.guarded);
    drop(context);
    // Until then a block with handlers has nothing to undo.
    if marked < guarded && own.is_writing {
        let mark = (!connection.sqlite().is_busy()).then(|| connection.mark()).transpose()?;
        connection.context().running().marks.resize(guarded, mark);
    }

    inside(connection, plan, own, || {
        let mut context = connection.context();
        context.locks.begin_plan(plan, text, arguments);
        context.shelf.transitions.extend(transitions.iter().map(|table| (table.clone(), None)));
        drop(context);
        let runner = Runner { connection, arguments, types: &plan.parameters };
        match &plan.work {
            Work::Steps(members, step) => {
                let mut carried = Carried::collecting(std::mem::take(rows));
                let answer = run::steps(runner, &schema, plan, members, step, &caller, &mut carried);
                *rows = carried.collected.unwrap_or_default();
                answer.map(|answer| answer.count)
            }
            Work::Define(_) => redefine(runner, &schema, plan).map(|answer| answer.count),
            Work::SetConstraints(keys, deferred) => {
                run::set_constraints(connection, &schema, keys, *deferred).map(|()| 0)
            }
            Work::Do(body) => super::run_block(connection, body).map(|()| 0),
            Work::Explain(_) => refuse("EXPLAIN in stored code"),
            Work::Notify(channel, payload) => connection.context().notify(channel, payload).map(|()| 0),
            Work::Nothing | Work::Analyze(_) => Ok(0),
        }
    })
}

/// Works out so many more rows of a query that has left them [unfinished](Collected::are_unfinished).
pub fn fetch(
    connection: &Connection,
    plan: &Plan,
    arguments: &[Value],
    unfinished: &mut VecDeque<Row>,
    count: usize,
) -> Result<Vec<Row>> {
    let Work::Steps(_, Step::Late(Late { rows: Some(from), outputs })) = &plan.work else {
        unreachable!("no other plan leaves its rows unfinished")
    };
    let depth = connection.context().running().calls;
    inside(connection, plan, Open { depth, calls_volatile: true, ..Open::default() }, || {
        let (runner, mut rows) = (Runner { connection, arguments, types: &plan.parameters }, Vec::new());
        while rows.len() < count
            && let Some(row) = unfinished.pop_front()
        {
            rows.extend(runner.finish(from, outputs, &row)?);
        }
        Ok(rows)
    })
}

/// Makes these calls of a loop's query again.
pub fn repeat(connection: &Connection, plan: &Plan, calls: Vec<super::unfetched::Call>) -> Result<()> {
    let depth = connection.context().running().calls;
    inside(
        connection,
        plan,
        Open { depth, calls_volatile: true, is_repeating: true, ..Open::default() },
        || calls.into_iter().try_for_each(|call| super::call::repeat(connection, call)),
    )
}

/// Does `work` with this statement as the innermost.
fn inside<T>(connection: &Connection, plan: &Plan, own: Open, work: impl FnOnce() -> Result<T>) -> Result<T> {
    let mut context = connection.context();
    let timeout = context.lock_timeout();
    let outer_query = context.locks.begin_query(own.depth, timeout);
    context.running().overlap.begin(own);
    let outer = (std::mem::take(&mut context.shelf), std::mem::replace(&mut context.writes, plan.writes));
    drop(context);
    let done = work();
    let done = connection.check_order().and(done);
    let mut context = connection.context();
    context.running().overlap.end();
    (context.shelf, context.writes) = outer;
    let done = done.map_err(|error| context.error.take().unwrap_or(error));
    context.locks.end_query(outer_query).and(done).map_err(|error| context.censor(error))
}

fn admit(context: &mut Context, plan: &Plan) -> Result<()> {
    let caller = context.running().caller.clone();
    if plan.sets_sequence && !caller.sets_sequence() && !caller.read_only {
        return Err(SqlError::unsupported(
            "setval in a function",
            "Call it in the statement itself, or in DO.",
        ));
    }
    check_is_allowed(plan, &caller)?;
    if matches!(plan.hidden_catalogs, HiddenCatalogs::ByPath | HiddenCatalogs::BySchema) {
        context.check_hidden_catalogs(plan.hidden_catalogs, &caller)?;
    }
    if !plan.writes && !matches!(plan.work, Work::SetConstraints(..)) {
        return Ok(());
    }
    let is_of_schema = [Command::Create, Command::Alter, Command::Drop]
        .iter()
        .any(|verb| plan.command == verb(Object::Schema));
    match caller.if_writes {
        _ if is_of_schema && !caller.naming.sees_schemas => {
            refuse("creating or dropping a database in stored code")
        }
        _ if context.running().has_locking_cursor => {
            refuse("writing in a function while a cursor FOR UPDATE is open")
        }
        // In the middle of a statement it is refused in any case.
        _ if caller.may_write()
            && caller.is_unaudited
            && matches!(plan.work, Work::Define(_))
            && context.running().overlap.is_clear() =>
        {
            Err(crate::asking::question(crate::asking::Wants::AUDIT))
        }
        _ if caller.may_write() => Ok(()),
        IfWrites::Ask => {
            context.stop = Some(Stop::Needs(0, caller.template.clone()));
            values::fail!(CANCELED, "the run was stopped")
        }

        IfWrites::Refuse => Err(SqlError::unsupported(
            "a function that writes, behind a view or in a cursor,",
            "Call it in the query itself.",
        )),
    }
}

fn redefine(runner: Runner, schema: &Schema, plan: &Plan) -> Result<Answer> {
    let connection = runner.connection;
    // A merchant's trigger runs with the rights of whoever sets it off.
    let is_fleet = plan.command == crate::Command::Create(crate::Object::ForeignTable);
    crate::syntax::refuse_any(&[(is_fleet, "CREATE FOREIGN TABLE in stored code")])?;
    connection.begin_defining()?;
    connection.context().running().has_defined = true;
    connection.context().counters.note_definition();
    let (mut answer, schema) = define::carry_out(runner, schema, plan, None, |encoded, catalog| {
        account::spend(encoded.len() / 8)?;
        Ok(Arc::new(schema.successor(encoded, catalog)))
    })?;
    let context = &mut *connection.context();
    context.adopt(schema);
    answer
        .effects
        .take()
        .into_iter()
        .flat_map(|it| it.notices)
        .try_for_each(|notice| context.running().tell(notice))?;
    Ok(answer)
}

impl Context {
    /// Has the rest of the statement go by other definitions.
    pub(super) fn adopt(&mut self, schema: Arc<Schema>) {
        self.counters.forget_dropped(&schema.catalog);
        self.catalog = schema.catalog.clone();
        self.running().schema = schema;
        self.find_path_again();
    }
}
