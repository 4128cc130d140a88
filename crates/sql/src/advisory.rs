//! Advisory locks, as rows in the database that they belong to.
//!
//! A row says which session took a lock. Taking one is a transaction of its own, and each transaction in which a
//! holder writes ends by checking that its rows are still there. So whatever happens to nodes and clocks, a session
//! that has lost a lock commits nothing after the next holder has taken it. Whether a row's session still wants
//! the lock is for the sessions to find out among themselves.
//!
//! A transaction's lock that is taken beside a table, or in stored code, is a [row lock](crate::locks) instead. It needs no
//! record, since transactions are serializable without it. Neither kind can wait for the other, so we refuse where they meet.

pub use catalog::temporary::{Hold, Key, Lock};
use serde::{Deserialize, Serialize};
use values::{Result, SqlError, SqlState, Value, fail};

use crate::{
    Answer, Arguments, Command, Effect, Format, Statement,
    locks::{IfLocked, Mode, Target, Wanted},
    sqlite::{Connection, context::Context, failure, layout::LOCKS},
};

/// No client can send this template, since it has no statement in it.
pub(crate) const TEMPLATE: &str = "-- advisory locks";
/// The table of a key that is taken as a row lock.
pub(crate) const NO_TABLE: catalog::Id = 0;
const THE_ROW: &str = "key = ? AND hold = ?";
/// The statement is evaluated again after each call.
const MAX_CALLS: usize = 1000;

/// What one statement does to the rows, in this order.
#[derive(Default, Serialize, Deserialize)]
pub struct Change {
    /// Fails with [`lost`] unless these are all there.
    pub check: Vec<Hold>,
    pub remove: Vec<Hold>,
    /// This hold stays, and its temporary tables go.
    pub discard: Option<Hold>,
    /// For a copy of the database, which no session has used.
    pub removes_all: bool,
    /// It is added unless others conflict with it, which are then the answer.
    pub add: Option<Hold>,
    /// The same session's hold of that key in the other mode, which is no conflict.
    pub beside: Option<Hold>,
    /// The answer is the others who share the key of `add`.
    pub lists_sharers: bool,
}

pub fn lost() -> SqlError {
    SqlError::new(SqlState::SHUTTING_DOWN, "terminating connection because it has lost an advisory lock")
        .with_detail("Its node was out of touch, and another session took the lock. Nothing was committed.")
}

fn encode(data: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(data).expect("plain data serializes")
}

fn decode<T: for<'a> Deserialize<'a>>(bytes: &[u8]) -> Result<T> {
    postcard::from_bytes(bytes).or_else(|_| fail!(CORRUPT, "the record of an advisory lock is damaged"))
}

/// Reads the answer to a [`Change`].
pub fn conflicts(answer: &Answer) -> Result<Vec<Hold>> {
    answer.rows().flat_map(|row| row.fields().flatten()).map(decode).collect()
}

impl Change {
    pub fn statement(&self) -> Statement {
        let mut arguments = Arguments::default();
        arguments.push_parameter(values::Type::Bytea.oid(), Format::Binary, Some(&encode(self)));
        Statement::new(TEMPLATE.into(), arguments, Effect::Write)
    }
}

/// Goes right before a `setval`, which is kept even if its commit is refused, and so must check these holds itself.
pub fn guard(check: Vec<Hold>) -> Statement {
    Statement { effect: Effect::SetSequence, ..Change { check, ..Change::default() }.statement() }
}

/// A database gets the table with its first lock.
pub(crate) fn has_table(connection: &Connection) -> Result<bool> {
    connection.has_object(LOCKS)
}

pub(crate) fn create_table(connection: &Connection) -> Result<()> {
    connection.offer_root()?;
    connection.execute_once(&format!(
        "CREATE TABLE {LOCKS} (key BLOB, hold BLOB, PRIMARY KEY (key, hold)) WITHOUT ROWID"
    ))
}

pub(crate) fn change_in(statement: &Statement) -> Result<Change> {
    decode(statement.arguments.iter().next().and_then(|argument| argument.bytes).unwrap_or_default())
}

pub(crate) fn all_holds(connection: &Connection) -> Result<Vec<Hold>> {
    read_holds(connection, "", ())
}

fn read_holds(connection: &Connection, filter: &str, values: impl rusqlite::Params) -> Result<Vec<Hold>> {
    let mut query = connection.prepare(&format!("SELECT hold FROM {LOCKS} {filter}"))?;
    let rows = query.query_map(values, |row| row.get::<_, Vec<u8>>(0)).map_err(failure)?;
    rows.map(|bytes| decode(&bytes.map_err(failure)?)).collect()
}

fn holds_of(connection: &Connection, key: Key) -> Result<Vec<Hold>> {
    read_holds(connection, "WHERE key = ?", [encode(&key)])
}

fn row(hold: &Hold) -> [Vec<u8>; 2] {
    [encode(&hold.lock.key), encode(hold)]
}

/// Fails with [`lost`] unless their rows are all there.
pub(crate) fn check(connection: &Connection, holds: &[Hold]) -> Result<()> {
    if !has_table(connection)? {
        return Err(lost());
    }
    let mut query = connection.prepare(&format!("SELECT 1 FROM {LOCKS} WHERE {THE_ROW}"))?;
    holds.iter().try_for_each(|hold| query.exists(row(hold)).map_err(failure)?.then_some(()).ok_or_else(lost))
}

pub(crate) fn apply(connection: &Connection, change: &Change) -> Result<Answer> {
    let &Change { ref remove, add, beside, lists_sharers, .. } = change;
    if !change.check.is_empty() {
        check(connection, &change.check)?;
    }
    let delete = format!("DELETE FROM {LOCKS} WHERE {THE_ROW}");
    remove.iter().try_for_each(|hold| connection.execute(&delete, row(hold)))?;
    let mut conflicts = Vec::new();
    if let Some(new) = add {
        if connection.context().locks.is_taken(&as_row_lock(new.lock, true)) {
            return Err(taken_in_both_ways());
        }
        for other in holds_of(connection, new.lock.key)? {
            if other != new
                && Some(other) != beside
                && (lists_sharers || !(other.lock.is_shared && new.lock.is_shared))
            {
                conflicts.push(Some(encode(&other)));
            }
        }
        if lists_sharers || conflicts.is_empty() {
            connection.execute(&format!("INSERT OR IGNORE INTO {LOCKS} VALUES (?, ?)"), row(&new))?;
        }
    }
    Ok(Answer::one_row(Command::Select, Default::default(), &conflicts))
}

/// A call of one of the functions.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Call {
    Lock { lock: Lock, waits: bool, for_transaction: bool },
    Unlock(Lock),
    UnlockAll,
}

/// The engine cannot wait for a lock. So a statement stops at its first call whose result is not known. The session
/// makes that call, and evaluates the statement again.
#[derive(Debug, Default)]
pub struct Calls {
    pub results: Vec<(Call, bool)>,
    pub next: Option<Call>,
}

/// The query in `WITH name AS (SELECT pg_try_advisory_xact_lock(...)) ...`, which the session runs before the statement.
pub fn leading_query(statement: &Statement) -> Option<Statement> {
    let (head, rest) = statement.template.split_once('(')?;
    let head = head.to_ascii_lowercase();
    let start = rest.split_once('(')?.0.to_ascii_lowercase();
    let words = Vec::from_iter(head.split_whitespace().chain(start.split_whitespace()).take(7));
    let (["with", _, "as", "select", function] | ["with", _, "as", "materialized", "select", function]) =
        words[..]
    else {
        return None;
    };
    if !function.contains("advisory_xact_lock") {
        return None;
    }
    let (mut template, mut arguments, mut depth) = (String::new(), Arguments::default(), 0_usize);
    let (mut letters, mut count) = (rest.chars().take(2000).peekable(), 0);
    loop {
        match letters.next()? {
            ')' if depth == 0 => break,
            '$' => {
                let digits = String::from_iter(std::iter::from_fn(|| letters.next_if(char::is_ascii_digit)));
                arguments
                    .push(statement.typed_arguments().nth(digits.parse::<usize>().ok()?.checked_sub(1)?)?);
                count += 1;
                template += &format!("${count}");
            }
            letter => {
                depth = depth + usize::from(letter == '(') - usize::from(letter == ')');
                template.push(letter);
            }
        }
    }
    let mut query = Statement {
        template: template.into(),
        arguments,
        effect: Effect::Read,
        result_formats: crate::Formats::All(Format::Text),
        expected_columns: None,
        expected_parameters: None,
        ..statement.clone()
    };
    query.naming.leads = crate::Leads::Nowhere;
    Some(query)
}

/// The body of every function, which its name tells apart.
pub(crate) fn call(name: &str, context: &mut Context, arguments: &[Value]) -> Result<Value> {
    let lock = |key| Lock { key, is_shared: name.ends_with("_shared") };
    let lock = match arguments {
        [] => None,
        [key] => Some(lock(Key::One(key.int()))),
        [high, low, ..] => Some(lock(Key::Pair(high.int() as i32, low.int() as i32))),
    };
    let call = match lock {
        None => Call::UnlockAll,
        Some(lock) if name.contains("_unlock") => Call::Unlock(lock),
        Some(lock) => {
            Call::Lock { lock, waits: !name.contains("_try_"), for_transaction: name.contains("_xact_") }
        }
    };
    let sessions = match (context.sessions.as_ref(), call) {
        (Some(sessions), _) if sessions.can_act => sessions,
        (Some(sessions), Call::Lock { for_transaction: true, .. }) if sessions.only_takes_locks => sessions,
        (Some(sessions), Call::Lock { lock, waits, for_transaction: true })
            if let Some((_, is_held)) =
                sessions.leading_lock.filter(|&(own, is_held)| own == lock && (is_held || !waits)) =>
        {
            return Ok(if waits { "".into() } else { is_held.into() });
        }
        (_, Call::Lock { lock, waits, for_transaction: true }) => {
            return take_as_row_lock(context, lock, waits);
        }
        _ => {
            let hint =
                "Use pg_advisory_xact_lock, or take and release the lock in queries that read no table.";
            return Err(SqlError::unsupported(format_args!("{name} together with a table"), hint));
        }
    };
    let mut calls = sessions.lock_calls.lock();
    let made = if sessions.can_act { &mut context.shelf.lock_calls } else { &mut context.locks.calls };
    let number = std::mem::replace(made, *made + 1);
    // The clock may have led it another way this time.
    if calls.results.get(number).is_some_and(|&(made, _)| made != call) {
        return Err(SqlError::unsupported(
            "an advisory lock that depends on the clock",
            "Work out its key in an earlier statement.",
        ));
    }
    match (calls.results.get(number), call) {
        (Some(_), Call::Lock { waits: true, .. } | Call::UnlockAll) => Ok("".into()),
        (Some(&(_, result)), _) => Ok(result.into()),
        (None, _) if calls.results.len() == MAX_CALLS => {
            fail!(LIMIT_EXCEEDED, "a statement may take or release at most {MAX_CALLS} advisory locks")
        }
        (None, call) => {
            calls.next = Some(call);
            fail!(INTERNAL, "the session has yet to make this call")
        }
    }
}

fn as_row_lock(lock: Lock, waits: bool) -> Wanted {
    Wanted {
        table: NO_TABLE,
        target: Target::row(NO_TABLE, [values::Cell::Blob(&encode(&lock.key))].into_iter()),
        mode: if lock.is_shared { Mode::Share } else { Mode::Exclusive },
        if_locked: if waits { IfLocked::Wait } else { IfLocked::Skip },
        timeout: None,
    }
}

fn take_as_row_lock(context: &mut Context, lock: Lock, waits: bool) -> Result<Value> {
    let held = context.running.as_ref().map_or(context.actor.privileges, |it| it.caller.privileges);
    if held.only_read() {
        return Err(crate::permit::only_reads());
    }
    if context.counters.is_past {
        return Err(SqlError::unsupported(
            "an advisory lock beside a table or in a function, under a shared snapshot or as of a past moment,",
            "Take it in a query that reads no table, or in another transaction.",
        ));
    }
    let depth = context.running.as_ref().map_or(0, |running| running.calls);
    let wanted = Wanted { timeout: context.lock_timeout(), ..as_row_lock(lock, waits) };
    if !context.locks.take(wanted, depth)? {
        return Ok(false.into());
    }
    context.locks.advisory.push(lock);
    Ok(if waits { "".into() } else { true.into() })
}

fn taken_in_both_ways() -> SqlError {
    SqlError::unsupported(
        "an advisory lock that one session takes by itself, and another beside a table or in a function,",
        "Take that key in the same way everywhere.",
    )
}

/// For the locks that the last statement took as row locks.
pub(crate) fn check_no_session_holds(connection: &Connection) -> Result<()> {
    let locks = std::mem::take(&mut connection.context().locks.advisory);
    if locks.is_empty() || !has_table(connection)? {
        return Ok(());
    }
    for lock in locks {
        for hold in holds_of(connection, lock.key)? {
            if !(hold.lock.is_shared && lock.is_shared)
                && hold.process != connection.context().client()?.numbers.process
            {
                return Err(taken_in_both_ways());
            }
        }
    }
    Ok(())
}
