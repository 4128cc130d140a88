//! The few functions through which SQLite reaches all of ours. Each takes a routine's symbol as its
//! first argument, so a new connection has little to register, and an index can name any routine.

use std::{
    cell::{Ref, RefCell},
    panic::AssertUnwindSafe,
    sync::Arc,
};

use account::Metered;
use catalog::polymorphic::Routine;
use host::Map;
use pages::heap;
use parking_lot::Mutex;
use rusqlite::{
    functions::{self, FunctionFlags, WindowAggregate},
    types::{Value as Held, ValueRef},
};
use values::{
    Accumulator, Aggregate, Arithmetic, Function, Result, SetFunction, SqlError, SqlState, Type, Value,
    Volatility,
};

use super::{
    Bound, Connection,
    context::{self, Context},
    parsed::Parsed,
    read,
};
use crate::{
    locks::{self, IfLocked, Listing, Mode, Notes, Wanted},
    run::MemberRows,
    stored, system,
    variables::Datum,
};

pub mod names {
    /// How each of these begins.
    pub const PREFIX: &str = "pg_";
    /// `(symbol, arguments...)`. Stored in the definitions of indexes.
    pub const CALL: &str = "pg_call";
    pub const CALL_VOLATILE: &str = "pg_call_volatile";
    /// `(name, arguments...)`, for functions that see the catalog or the session.
    pub const BUILTIN: &str = "pg_builtin";
    pub const BUILTIN_VOLATILE: &str = "pg_builtin_volatile";
    /// `(oid, arguments...)`, for interpreted functions. The last gives the handles of shelved rows.
    pub const STORED: &str = "pg_stored";
    pub const STORED_VOLATILE: &str = "pg_stored_volatile";
    pub const STORED_ROWS: &str = "pg_stored_rows";
    /// `(operator, value, array type, array, decisive)`: ANY if `true` decides, ALL if `false` does.
    pub const QUANTIFY: &str = "pg_quantify";

    /// `(symbol, arguments...)`, for aggregates.
    pub const FOLD: &str = "pg_fold";
    /// Skips a row that equals the one before it.
    pub const FOLD_DISTINCT: &str = "pg_fold_distinct";
    pub const FOLD_MOVING: &str = "pg_fold_moving";
    /// The aggregate that gives its one row, and fails on a second.
    pub const ONLY: &str = "pg_only";

    /// These give the handles of shelved rows. `(symbol, arguments..., symbol, arguments...)` runs
    /// set-returning functions side by side.
    pub const GENERATE: &str = "pg_generate";
    pub const COLLECT: &str = "pg_collect";
    pub const MEMBER: &str = "pg_member";
    pub const SYSTEM: &str = "pg_system";
    /// `(argument, types, rows)`
    pub const BROUGHT: &str = "pg_brought";
    /// `(handle, column)`
    pub const CELL: &str = "pg_cell";
    /// `(key, value)` shelves a row of that one value, and gives its handle. `(key)` gives it again, or NULL.
    pub const KEEP: &str = "pg_keep";
    pub const KEPT: &str = "pg_kept";
    /// `(position, old values...)`, for an [UPDATE in place](crate::plan::InPlace).
    pub const NEW_VALUE: &str = "pg_new_value";

    /// `(table, strength, what to do if it is locked, key...)` notes a lock on a row, and is true.
    pub const LOCK: &str = "pg_lock";
    /// Says of the same arguments whether SKIP LOCKED leaves the row out.
    pub const SKIPS: &str = "pg_skips";
    /// How many of the pages that SQLite counts are holes.
    pub const SPARE_PAGES: &str = "pg_spare_pages";
    /// A hash of its arguments. With none, it says whether locked rows are to be named by their contents.
    pub const CONTENTS: &str = "pg_contents";
    /// `(tally, anything...)` counts a row for EXPLAIN ANALYZE, and is true.
    pub const TALLY: &str = "pg_tally";
}

/// Few, because a single one can be a comparison of megabytes.
const INSTRUCTIONS_BETWEEN_POLLS: u16 = 32;
const CACHED_ROUTINES: usize = 1024;

type Call<'a> = functions::Context<'a>;

#[derive(Clone)]
struct Shared(Arc<Mutex<Context>>);

impl Shared {
    /// Runs `body` with the context, and leaves its error there.
    #[inline(always)]
    fn with<T>(&self, body: impl FnOnce(&mut Context) -> Result<T>) -> rusqlite::Result<T> {
        let mut context = self.0.lock();
        heap::may_refuse(false, || body(&mut context)).map_err(|error| {
            context.error.get_or_insert(error);
            rusqlite::Error::UserFunctionError("see the context".into())
        })
    }

    /// Runs an interpreted function, which will take the context itself. Also returns a NULL of its result's type.
    fn interpret<T>(
        &self,
        call: &Call,
        run: impl FnOnce(&Connection, Routine, Vec<Value>) -> Result<T>,
    ) -> rusqlite::Result<(T, Datum)> {
        let done = heap::may_refuse(false, || {
            let (routine, catalog) = (Routine::from_symbol(text(call, 0)), self.0.lock().catalog.clone());
            let (_, function) = routine.find(&catalog)?;
            let types = match function.guise {
                catalog::routine::Guise::Aggregate(_) => vec![values::Type::Bytea],
                _ => function.parameters.iter().map(|it| it.declared.ty).collect(),
            };
            let arguments = arguments(call, 1, &types)?;
            Ok((
                stored::from_sqlite(|connection| run(connection, routine, arguments))?,
                Datum::null_result(&catalog, &function),
            ))
        });
        self.with(|_| done)
    }
}

scoped_tls_hkt::scoped_thread_local!(static mut NEW_VALUE: for<'a> &'a mut (dyn FnMut(&Call) -> Result<Bound<Value>> + 'a));

/// Has `new_value` answer SQLite's calls of [`names::NEW_VALUE`] during `work`.
pub fn giving_new_values<T>(
    new_value: &mut dyn FnMut(&Call) -> Result<Bound<Value>>,
    work: impl FnOnce() -> T,
) -> T {
    NEW_VALUE.set(new_value, work)
}

/// Routines by their symbols.
struct Resolved<R>(RefCell<Map<Box<[u8]>, Arc<R>>>, fn(&str) -> Option<R>);

impl<R> Resolved<R> {
    fn new(from_symbol: fn(&str) -> Option<R>) -> Self {
        Self(RefCell::default(), from_symbol)
    }

    #[inline]
    fn get(&self, symbol: ValueRef) -> Result<Ref<'_, Arc<R>>> {
        loop {
            let symbol = symbol.as_bytes().unwrap_or_default();
            if let Ok(routine) = Ref::filter_map(self.0.borrow(), |known| known.get(symbol)) {
                return Ok(routine);
            }
            self.add(str::from_utf8(symbol).map_err(|_| unknown("of that name"))?)?;
        }
    }

    #[cold]
    fn add(&self, symbol: &str) -> Result<()> {
        let mut known = self.0.borrow_mut();
        if known.len() >= CACHED_ROUTINES {
            known.clear();
        }
        let routine = Arc::new(self.1(symbol).ok_or_else(|| unknown(symbol))?);
        known.insert(symbol.as_bytes().into(), routine);
        Ok(())
    }
}

fn unknown(symbol: &str) -> SqlError {
    SqlError::new(SqlState::INTERNAL, format!("there is no routine {symbol}"))
}

fn arguments(call: &Call, first: usize, types: &[Type]) -> Result<Vec<Value>> {
    types.iter().zip(first..call.len()).map(|(&ty, at)| read(ty, call.get_raw(at))).collect()
}

fn cells<'a>(call: &'a Call, first: usize) -> Result<Vec<values::Cell<'a>>> {
    (first..call.len()).map(|at| super::cell(call.get_raw(at))).collect()
}

/// `None` for a row that needs none.
fn row_lock(call: &Call, locks: &Notes) -> Result<Option<Wanted>> {
    let [table, strength, if_locked] =
        [0, 1, 2].map(|at| call.get_raw(at).as_i64().unwrap_or_default() as u32);
    Ok(locks.target(table, cells(call, KEY_OF_LOCK)?.into_iter()).map(|target| Wanted {
        table,
        target,
        mode: Mode::ON_ROWS[strength as usize],
        if_locked: [IfLocked::Wait, IfLocked::Skip, IfLocked::Fail][if_locked as usize],
        timeout: None,
    }))
}

/// Where the row's key begins among the arguments.
const KEY_OF_LOCK: usize = 3;

fn text<'a>(call: &'a Call, at: usize) -> &'a str {
    call.get_raw(at).as_str().unwrap_or_default()
}

pub fn register(sqlite: &mut rusqlite::Connection, context: &Arc<Mutex<Context>>) -> rusqlite::Result<()> {
    let shared = || Shared(context.clone());
    let volatile = FunctionFlags::SQLITE_UTF8 | FunctionFlags::SQLITE_INNOCUOUS;
    let steady = volatile | FunctionFlags::SQLITE_DETERMINISTIC;
    macro_rules! scalar {
        ($name:expr, $flags:expr, |$call:ident, $context:ident| $body:expr) => {
            let shared = shared();
            sqlite.create_scalar_function($name, -1, $flags, move |$call| shared.with(|$context| $body))?;
        };
    }

    scalar!(names::LOCK, volatile, |call, context| {
        if let Some(watch) = context.running.as_mut().and_then(|it| it.overlap.gathering()) {
            // The last argument is the row's contents.
            let mut key = cells(call, KEY_OF_LOCK)?;
            key.pop();
            watch
                .note_lock(locks::hash(call.get_raw(0).as_i64().unwrap_or_default() as u32, key.into_iter()));
        }
        if let Some(wanted) = row_lock(call, &context.locks)? {
            context.locks.want(wanted);
        }
        Ok(true)
    });
    scalar!(names::CONTENTS, volatile, |call, context| Ok(match call.len() {
        0 => i64::from(context.locks.locking.listing == Listing::Contents),
        _ => locks::hash(0, cells(call, 0)?.into_iter()) as i64,
    }));
    scalar!(names::TALLY, volatile, |call, context| {
        context.tallies.rows[call.get_raw(0).as_i64().unwrap_or_default() as usize] += 1;
        Ok(true)
    });
    scalar!(names::SPARE_PAGES, volatile, |_call, context| Ok(context.spare_pages));
    scalar!(names::SKIPS, volatile, |call, context| {
        Ok(row_lock(call, &context.locks)?.is_some_and(|wanted| {
            let key = || (KEY_OF_LOCK..call.len()).filter_map(|at| call.get(at).ok()).collect();
            context.locks.skips(&wanted, Some(&|| locks::RowName { table: wanted.table, key: key() }))
        }))
    });
    for (name, flags) in [(names::CALL, steady), (names::CALL_VOLATILE, volatile)] {
        let functions = Resolved::new(Callee::from_symbol);
        let shared = shared();
        sqlite.create_scalar_function(name, -1, flags, move |call| {
            let function = heap::may_refuse(false, || functions.get(call.get_raw(0)));
            if let Ok(function) = &function
                && let Some(operation) = function.arithmetic
                && let (ValueRef::Integer(left), ValueRef::Integer(right)) =
                    (call.get_raw(1), call.get_raw(2))
                && let Some(result) = operation.apply(left, right)
            {
                return Ok(Bound(Type::Int8, Value::Int(result)));
            }
            shared.with(|context| function?.apply(call, context))
        })?;
    }
    for (name, flags) in [(names::BUILTIN, steady), (names::BUILTIN_VOLATILE, volatile)] {
        scalar!(name, flags, |call, context| {
            let builtin = system::builtin(text(call, 0)).ok_or_else(|| unknown(text(call, 0)))?;
            Ok(Bound(builtin.result, builtin.call(context, &arguments(call, 1, builtin.args)?, false)?))
        });
    }
    for (name, flags) in [(names::STORED, steady), (names::STORED_VOLATILE, volatile)] {
        let shared = shared();
        sqlite.create_scalar_function(name, -1, flags, move |call| {
            let (value, null) = shared.interpret(call, stored::value)?;
            Ok(Bound(if let Datum::Scalar(result, _) = null { result.ty } else { Type::Text }, value))
        })?;
    }
    let for_rows = shared();
    sqlite.create_scalar_function(names::STORED_ROWS, -1, volatile, move |call| {
        let (rows, null) = for_rows.interpret(call, stored::rows)?;
        for_rows.with(|context| {
            let types = Vec::from_iter(null.columns().unwrap_or_default().iter().map(|it| it.ty));
            rows.iter()
                .map(|row| context.shelve_values(&types, row))
                .collect::<Result<Vec<_>>>()
                .map(context::list)
        })
    })?;
    let operators = Resolved::new(Function::from_symbol);
    scalar!(names::QUANTIFY, steady, |call, context| quantify(
        operators.get(call.get_raw(0))?.as_ref(),
        call,
        context
    ));

    let for_updates = shared();
    sqlite.create_scalar_function(names::NEW_VALUE, -1, volatile, move |call| {
        let value = heap::may_refuse(false, || NEW_VALUE.with(|new_value| new_value(call)));
        value.or_else(|error| for_updates.with(|_| Err(error)))
    })?;

    let generators = Resolved::new(SetFunction::from_symbol);
    scalar!(names::GENERATE, volatile, |call, context| generate(&generators, call, context));
    let for_members = shared();
    sqlite.create_scalar_function(names::MEMBER, -1, steady, move |call| {
        let at = call.get_raw(0).as_i64().unwrap_or_default() as usize;
        if let Some(list) = for_members.with(|context| Ok(context.shelf.members[at].made()))? {
            return Ok(list);
        }
        let made =
            heap::may_refuse(false, || stored::from_sqlite(|connection| MemberRows::make(connection, at)));
        for_members.with(|_| made)
    })?;
    scalar!(names::SYSTEM, steady, |call, context| system::shelve(text(call, 0), context).map(context::list));
    scalar!(names::BROUGHT, steady, |call, context| {
        let (argument, rows) = (call.get_raw(0).as_i64(), call.get_raw(2).as_blob());
        crate::across::rows::shelve(
            context,
            argument.unwrap_or_default(),
            text(call, 1),
            rows.unwrap_or_default(),
        )
    });
    scalar!(names::CELL, steady, |call, context| match (call.get_raw(0), call.get_raw(1)) {
        (ValueRef::Integer(row), ValueRef::Integer(at)) =>
            Ok(context.shelf.cell(row as usize, at as usize).clone()),
        _ => Ok(Held::Null),
    });
    scalar!(names::KEPT, volatile, |call, context| Ok(context.shelf.kept.get(text(call, 0)).copied()));
    scalar!(names::KEEP, volatile, |call, context| {
        let handle = context.shelve([held(call, 1).map_err(super::failure)?])? as i64;
        context.shelf.kept.insert(text(call, 0).into(), handle);
        Ok(handle)
    });

    for (name, distinct, moving) in
        [(names::FOLD, false, false), (names::FOLD_DISTINCT, true, false), (names::FOLD_MOVING, false, true)]
    {
        let fold =
            Fold { shared: shared(), aggregates: Resolved::new(Aggregate::from_symbol), distinct, moving };
        sqlite.create_window_function(name, -1, steady, fold)?;
    }
    sqlite.create_aggregate_function(names::ONLY, 1, steady, Only(shared()))?;
    sqlite.create_aggregate_function(names::COLLECT, -1, volatile, Collect(shared()))?;

    let poll =
        || account::spend_up_to(INSTRUCTIONS_BETWEEN_POLLS.into(), heap::steps_per_instruction()).is_err();
    sqlite.progress_handler(INSTRUCTIONS_BETWEEN_POLLS.into(), Some(poll))
}

/// A function, and the quickest way to call it.
struct Callee {
    function: Function,
    arithmetic: Option<Arithmetic>,
    keeps_parsed: bool,
    reads_zone: bool,
}

/// Whether its result may depend on the time zone. That of `now()` does not.
fn reads_zone<Body>(values::Routine { volatility, args, result, .. }: &values::Routine<Body>) -> bool {
    (*volatility == Volatility::Stable || matches!(result, Type::Json | Type::Jsonb))
        && !(args.is_empty() && *result == Type::Timestamptz)
        && args.iter().chain([result]).any(|ty| ty.holds_moments() || ty.opened() == Type::Record)
}

impl Callee {
    fn from_symbol(symbol: &str) -> Option<Self> {
        let function = Function::from_symbol(symbol)?;
        let keeps_parsed = function.args.len() == 2 && function.args.iter().copied().any(Parsed::is_for);
        Some(Self {
            arithmetic: Arithmetic::of(&function),
            keeps_parsed,
            reads_zone: reads_zone(&function),
            function,
        })
    }

    #[inline(always)]
    fn apply(&self, call: &Call, context: &mut Context) -> Result<Bound<Value>> {
        if self.reads_zone {
            context.note_zone_read()?;
        }
        let (function, Context { env, shelf, .. }) = (&self.function, context);
        let cell = |at: usize| (function.args[at], call.get_raw(at + 1));
        if self.keeps_parsed {
            let value = shelf.parsed.with_pair([cell(0), cell(1)], |both| function.call(both, env))?;
            return Ok(Bound(function.result, value));
        }
        let (mut few, many);
        let arguments = if function.args.len() <= 2 {
            few = [const { Value::Null }; 2];
            for (at, (value, &ty)) in few.iter_mut().zip(&function.args).enumerate() {
                *value = read(ty, call.get_raw(at + 1))?;
            }
            &few[..function.args.len()]
        } else {
            many = arguments(call, 1, &function.args)?;
            &many[..]
        };
        Ok(Bound(function.result, function.call(arguments, env)?))
    }
}

fn quantify(operator: &Function, call: &Call, context: &mut Context) -> Result<Bound<Value>> {
    if reads_zone(operator) {
        context.note_zone_read()?;
    }
    let array_type = Type::try_from(call.get_raw(2).as_i64().unwrap_or_default() as u32)?;
    let cells = [(operator.args[0], call.get_raw(1)), (array_type, call.get_raw(3))];
    let decisive = call.get_raw(4) == ValueRef::Integer(1);
    context.shelf.parsed.with_pair(cells, |[subject, array]| {
        Ok(Bound(Type::Bool, operator.quantify(subject.copy()?, array, decisive, &context.env)?))
    })
}

fn generate(generators: &Resolved<SetFunction>, call: &Call, context: &mut Context) -> Result<String> {
    // In a join's inner loop, SQLite asks for the same rows again and again.
    let name = locks::hash(0, cells(call, 0)?.into_iter());
    if let Some((_, _, rows)) = context.shelf.generated.iter().find(|it| it.0 == name && is_same(call, &it.1))
    {
        return Ok(context::list(rows.clone()));
    }
    let is_repeated = context.shelf.asked.contains(&name);
    context.shelf.asked.rotate_right(1);
    context.shelf.asked[0] = name;
    let (mut at, mut types, mut columns, mut may_keep) = (0, Vec::new(), Vec::new(), is_repeated);
    while at < call.len() {
        let function = generators.get(call.get_raw(at))?;
        may_keep &= function.volatility == Volatility::Immutable;
        if reads_zone(&function) {
            context.note_zone_read()?;
        }
        columns.push(function.call(&arguments(call, at + 1, &function.args)?, &context.env)?.fuse());
        types.push(function.result);
        at += 1 + function.args.len();
    }
    let first = context.shelf.rows.len();
    loop {
        let row = columns.iter_mut().map(|column| column.next().transpose()).collect::<Result<Vec<_>>>()?;
        if row.iter().all(Option::is_none) {
            let rows = first..context.shelf.rows.len();
            if may_keep {
                let given = (0..call.len())
                    .map(|at| held(call, at).map_err(super::failure))
                    .collect::<Result<_>>()?;
                context.shelf.generated.truncate(context.shelf.asked.len() - 1);
                context.shelf.generated.insert(0, (name, given, rows.clone()));
            }
            return Ok(context::list(rows));
        }
        context.shelve_values(&types, &row.into_iter().map(Option::unwrap_or_default).collect::<Vec<_>>())?;
    }
}

fn is_same(call: &Call, arguments: &[Held]) -> bool {
    (0..call.len()).map(|at| call.get_raw(at)).eq(arguments.iter().map(ValueRef::from))
}

struct Fold {
    shared: Shared,
    aggregates: Resolved<Aggregate>,
    distinct: bool,
    moving: bool,
}

impl Fold {
    /// Over a moving frame, the value of FILTER follows the arguments.
    fn rejects(&self, call: &Call, aggregate: &Aggregate) -> bool {
        let at = 1 + aggregate.args.len();
        self.moving && call.len() > at && call.get_raw(at) != ValueRef::Integer(1)
    }
}

struct Group {
    aggregate: Arc<Aggregate>,
    accumulator: Accumulator,
    previous: Option<Vec<Value>>,
}

/// A panic fails the run, so nobody believes a state that it left half changed.
type Folding = AssertUnwindSafe<Group>;

impl functions::Aggregate<Folding, Bound<Value>> for Fold {
    fn init(&self, call: &mut Call) -> rusqlite::Result<Folding> {
        let aggregate = self.shared.with(|_| self.aggregates.get(call.get_raw(0)))?.clone();
        if reads_zone(&aggregate) {
            self.shared.with(Context::note_zone_read)?;
        }
        let accumulator = if self.moving { aggregate.start_moving() } else { aggregate.start() };
        Ok(AssertUnwindSafe(Group { aggregate, accumulator, previous: None }))
    }

    fn step(&self, call: &mut Call, group: &mut Folding) -> rusqlite::Result<()> {
        let Group { aggregate, accumulator, previous } = &mut group.0;
        if self.rejects(call, aggregate) {
            return Ok(());
        }
        self.shared.with(|context| {
            if let (&[ty], false) = (&aggregate.args[..], self.distinct) {
                return aggregate.step(accumulator, &[read(ty, call.get_raw(1))?], &context.env);
            }
            let row = arguments(call, 1, &aggregate.args)?;
            let repeats = |previous: &Vec<Value>| {
                (0..row.len()).all(|at| aggregate.args[at].compare(&row[at], &previous[at]).is_eq())
            };
            if !previous.as_ref().is_some_and(repeats) {
                aggregate.step(accumulator, &row, &context.env)?;
            }
            *previous = self.distinct.then_some(row);
            Ok(())
        })
    }

    fn finalize(&self, _: &mut Call, mut group: Option<Folding>) -> rusqlite::Result<Bound<Value>> {
        self.value(group.as_mut())
    }
}

impl WindowAggregate<Folding, Bound<Value>> for Fold {
    /// Over no rows, every aggregate is NULL except `count`, which is SQLite's own.
    fn value(&self, group: Option<&mut Folding>) -> rusqlite::Result<Bound<Value>> {
        let Some(AssertUnwindSafe(Group { aggregate, accumulator, .. })) = group else {
            return Ok(Bound(Type::Unknown, Value::Null));
        };
        self.shared.with(|context| Ok(Bound(aggregate.result, aggregate.value(accumulator, &context.env)?)))
    }

    fn inverse(&self, call: &mut Call, group: &mut Folding) -> rusqlite::Result<()> {
        let Group { aggregate, accumulator, .. } = &mut group.0;
        if self.rejects(call, aggregate) {
            return Ok(());
        }
        self.shared.with(|context| aggregate.remove_oldest(accumulator, &context.env))
    }
}

fn held(call: &Call, at: usize) -> rusqlite::Result<Held> {
    heap::may_refuse(false, || call.get(at))
}

struct Only(Shared);

impl functions::Aggregate<Option<Held>, Option<Held>> for Only {
    fn init(&self, _: &mut Call) -> rusqlite::Result<Option<Held>> {
        Ok(None)
    }

    fn step(&self, call: &mut Call, value: &mut Option<Held>) -> rusqlite::Result<()> {
        if value.replace(held(call, 0)?).is_none() {
            return Ok(());
        }
        self.0.with(|_| {
            values::fail!(
                CARDINALITY_VIOLATION,
                "more than one row returned by a subquery used as an expression"
            )
        })
    }

    fn finalize(&self, _: &mut Call, value: Option<Option<Held>>) -> rusqlite::Result<Option<Held>> {
        Ok(value.flatten())
    }
}

struct Collect(Shared);

impl functions::Aggregate<Vec<usize>, String> for Collect {
    fn init(&self, _: &mut Call) -> rusqlite::Result<Vec<usize>> {
        Ok(Vec::new())
    }

    fn step(&self, call: &mut Call, handles: &mut Vec<usize>) -> rusqlite::Result<()> {
        let columns = (0..call.len()).metered();
        let row = columns.map(|at| held(call, at)).collect::<rusqlite::Result<Vec<_>>>()?;
        handles.push(self.0.with(|context| context.shelve(row))?);
        Ok(())
    }

    fn finalize(&self, _: &mut Call, handles: Option<Vec<usize>>) -> rusqlite::Result<String> {
        Ok(context::list(handles.unwrap_or_default()))
    }
}
