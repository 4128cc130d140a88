//! `pg_stat_activity`, and the functions that cancel or end the sessions in it.
//!
//! The engine reaches no session. The client's node hands it a list of those that the client may
//! see, runs the statement, and then sends whatever signals the statement left with the list.

use std::{collections::BTreeSet, net::SocketAddr, sync::Arc};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use values::{Result, SqlError, Value, fail};

use super::{ListedLock, Row, Table, row};
use crate::sqlite::context::Context;

/// What one session is doing. Times are in microseconds since 1970, on its own node's clock.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Activity {
    pub process: u32,
    pub role: Arc<str>,
    pub database: Arc<str>,
    pub address: Option<SocketAddr>,
    pub node: Option<Arc<str>>,
    pub application: String,
    pub started: i64,
    pub state: SessionState,
    pub state_changed: i64,
    pub transaction_started: Option<i64>,
    pub query_started: Option<i64>,
    pub query: String,
    /// With the time since which it waits, and the processes that are in its way.
    pub waits_for: Option<(ListedLock, i64, Vec<u32>)>,
    pub locks: BTreeSet<ListedLock>,
    /// The database that its statement has been sent to, if any, and what is being done about it. Neither goes with a query to
    /// an owner, where a merchant's functions might see them.
    #[serde(skip)]
    pub using: String,
    #[serde(skip)]
    pub occupation: Option<Occupation>,
}

/// What a statement that has been sent to its owners is doing. Of several, the last is shown.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Occupation {
    /// No owner is busy with it. Brief work takes microseconds, so it is waiting for its proof or for a takeover.
    Bucket,
    Running,
    Pages,
    DatabaseLock,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum SessionState {
    #[default]
    Idle,
    Active,
    InTransaction,
    InFailedTransaction,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Signal {
    Cancel,
    Terminate,
}

/// The sessions that a statement may see and signal.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Sessions {
    /// The role whose sessions it may signal. `None` for all.
    pub only_role: Option<Arc<str>>,
    /// In the order of their processes.
    pub visible: Vec<Activity>,
    #[serde(skip)]
    pub databases: std::collections::BTreeMap<Arc<str>, super::totals::DatabaseTotals>,
    pub usage: Vec<super::usage::Usage>,
    /// How often calls have had no row of their own.
    pub usage_losses: u64,
    /// Whether the statement runs in the session itself, which will do what it leaves below.
    pub can_act: bool,
    /// It runs there too, but the session will only take a transaction's advisory locks for it.
    #[serde(skip)]
    pub only_takes_locks: bool,
    /// What the [first member of its WITH](crate::advisory::leading_query) asks for, and whether the session got it.
    pub leading_lock: Option<(crate::advisory::Lock, bool)>,
    /// It has called `pg_stat_statements_reset`.
    #[serde(skip)]
    pub resets_usage: Mutex<bool>,
    #[serde(skip)]
    pub signals: Mutex<BTreeSet<(u32, Signal)>>,
    #[serde(skip)]
    pub lock_calls: Mutex<crate::advisory::Calls>,
    #[serde(skip)]
    pub slots: Option<crate::feed::Slots>,
    /// The rows of `pg_publication_tables` that are of other databases, as text.
    pub published: Vec<[String; 4]>,
}

impl Sessions {
    pub(crate) fn size_in_bytes(&self) -> usize {
        let of = |it: &Activity| {
            size_of::<Activity>()
                + it.query.len()
                + it.application.len()
                + it.locks.len() * size_of::<ListedLock>()
        };
        self.visible.iter().map(of).sum()
    }
}

pub const TABLE: Table = Table {
    name: "pg_stat_activity",
    columns: "node:text query_datname:name",
    rows: |context| context.sessions.iter().flat_map(|sessions| &sessions.visible).map(describe).collect(),
};

pub(super) fn moment(since_1970: i64) -> i64 {
    const MICROSECONDS_FROM_1970_TO_2000: i64 = 946_684_800_000_000;
    since_1970 - MICROSECONDS_FROM_1970_TO_2000
}

fn describe(session: &Activity) -> Row {
    let state = match session.state {
        SessionState::Idle => "idle",
        SessionState::Active => "active",
        SessionState::InTransaction => "idle in transaction",
        SessionState::InFailedTransaction => "idle in transaction (aborted)",
    };
    let (wait_type, wait) = match &session.waits_for {
        _ if session.state != SessionState::Active => Some(("Client", "ClientRead")),
        Some((ListedLock::Rows, ..)) => Some(("Lock", "transactionid")),
        Some((ListedLock::Table(..), ..)) => Some(("Lock", "relation")),
        Some((ListedLock::Advisory(_), ..)) => Some(("Lock", "advisory")),
        None => match session.occupation {
            Some(Occupation::Bucket) => Some(("IO", "WALWrite")),
            Some(Occupation::Pages) => Some(("IO", "DataFileRead")),
            Some(Occupation::DatabaseLock) => Some(("Lock", "object")),
            Some(Occupation::Running) | None => None,
        },
    }
    .unzip();
    row![datname: &*session.database, pid: session.process, usename: &*session.role,
         application_name: &session.application, client_addr: session.address.map(|it| it.ip().to_canonical().to_string()),
         client_port: session.address.map(|it| i32::from(it.port())), backend_start: moment(session.started),
         xact_start: session.transaction_started.map(moment), query_start: session.query_started.map(moment),
         state_change: moment(session.state_changed), wait_event_type: wait_type,
         wait_event: wait, state: state, query: &session.query,
         backend_type: "client backend", node: session.node.as_deref(),
         query_datname: Some(&*session.using).filter(|it| !it.is_empty())]
}

/// The builtin that takes the list's place in text that is not the client's own. It always fails.
pub const HIDDEN_SESSIONS: &str = "pg_hidden_sessions";

/// Only a query that reads `pg_locks`, or no other table, is given any.
pub fn sessions(context: &Context) -> Result<&Sessions> {
    context.sessions.as_deref().filter(|sessions| !sessions.only_takes_locks).ok_or_else(beside_a_table)
}

/// For what only a query that reads no other table can do.
pub fn sessions_at_hand(context: &Context) -> Result<&Sessions> {
    context.sessions.as_deref().filter(|sessions| sessions.can_act).ok_or_else(beside_a_table)
}

pub(super) fn beside_a_table() -> SqlError {
    SqlError::unsupported(
        "using pg_stat_activity, pg_locks, pg_stat_database, pg_stat_statements or their functions in a view, in a function or with another table",
        "Use them in a query of their own.",
    )
}

pub fn blockers(context: &Context, process: &Value) -> Result<Value> {
    let visible = &sessions(context)?.visible;
    let found = visible.binary_search_by_key(&(process.int() as u32), |session| session.process).ok();
    let blockers = found.iter().flat_map(|&at| &visible[at].waits_for).flat_map(|(.., blockers)| blockers);
    Ok(Value::Array(blockers.map(|&process| Value::Int(process.into())).collect()))
}

/// A role is told the same of another role's session as of one that does not exist.
pub fn signal(context: &Context, process: &Value, signal: Signal) -> Result<Value> {
    let (sessions, process) = (sessions_at_hand(context)?, process.int() as u32);
    let found = sessions.visible.binary_search_by_key(&process, |session| session.process);
    let exists =
        found.is_ok_and(|at| sessions.only_role.iter().all(|role| *role == sessions.visible[at].role));
    if exists {
        sessions.signals.lock().insert((process, signal));
    } else if sessions.only_role.is_some() {
        fail!(INSUFFICIENT_PRIVILEGE, "permission denied: a role may signal only its own sessions");
    }
    Ok(exists.into())
}
