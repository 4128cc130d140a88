//! `pg_stat_activity`, and the functions that cancel or end the sessions in it.
//!
//! The engine reaches no session. The client's node hands it a list of those that the client may
//! see, runs the statement, and then sends whatever signals the statement left with the list.

use std::{net::SocketAddr, sync::Arc};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use values::{Result, SqlError, Value, fail};

use super::{Row, Table, row};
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
    /// With the processes that are in its way.
    pub waits_for: Option<(LockKind, Vec<u32>)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LockKind {
    Row,
    Table,
    Advisory,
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
#[derive(Debug)]
pub struct Sessions {
    /// The client's own.
    pub process: u32,
    /// The role whose sessions it may signal. `None` for all.
    pub only_role: Option<Arc<str>>,
    /// In the order of their processes.
    pub visible: Vec<Activity>,
    pub databases: std::collections::BTreeMap<Arc<str>, super::totals::DatabaseTotals>,
    pub usage: Vec<super::usage::Usage>,
    /// How often calls have had no row of their own.
    pub usage_losses: u64,
    /// It has called `pg_stat_statements_reset`.
    pub resets_usage: Mutex<bool>,
    pub signals: Mutex<std::collections::BTreeSet<(u32, Signal)>>,
    pub lock_calls: Mutex<crate::advisory::Calls>,
}

pub const TABLE: Table = Table {
    name: "pg_stat_activity",
    columns: "node:text",
    rows: |context| context.sessions.iter().flat_map(|sessions| &sessions.visible).map(describe).collect(),
};

fn describe(session: &Activity) -> Row {
    const MICROSECONDS_FROM_1970_TO_2000: i64 = 946_684_800_000_000;
    let moment = |since_1970: i64| since_1970 - MICROSECONDS_FROM_1970_TO_2000;
    let state = match session.state {
        SessionState::Idle => "idle",
        SessionState::Active => "active",
        SessionState::InTransaction => "idle in transaction",
        SessionState::InFailedTransaction => "idle in transaction (aborted)",
    };
    let (wait_type, wait) = match &session.waits_for {
        _ if session.state != SessionState::Active => Some(("Client", "ClientRead")),
        Some((LockKind::Row, _)) => Some(("Lock", "transactionid")),
        Some((LockKind::Table, _)) => Some(("Lock", "relation")),
        Some((LockKind::Advisory, _)) => Some(("Lock", "advisory")),
        None => None,
    }
    .unzip();
    row![datname: &*session.database, pid: session.process, usename: &*session.role,
         application_name: &session.application, client_addr: session.address.map(|it| it.ip().to_canonical().to_string()),
         client_port: session.address.map(|it| i32::from(it.port())), backend_start: moment(session.started),
         xact_start: session.transaction_started.map(moment), query_start: session.query_started.map(moment),
         state_change: moment(session.state_changed), wait_event_type: wait_type,
         wait_event: wait, state: state, query: &session.query,
         backend_type: "client backend", node: session.node.as_deref()]
}

/// Only a query that reads no other table is given any.
pub fn sessions(context: &Context) -> Result<&Sessions> {
    context.sessions.as_deref().ok_or_else(|| {
        SqlError::unsupported(
            "using pg_stat_activity, pg_stat_database, pg_stat_statements or their functions together with another table",
            "Use them in a query of their own.",
        )
    })
}

pub fn blockers(context: &Context, process: &Value) -> Result<Value> {
    let visible = &sessions(context)?.visible;
    let found = visible.binary_search_by_key(&(process.int() as u32), |session| session.process).ok();
    let blockers = found.iter().flat_map(|&at| &visible[at].waits_for).flat_map(|(_, blockers)| blockers);
    Ok(Value::Array(blockers.map(|&process| Value::Int(process.into())).collect()))
}

/// A role is told the same of another role's session as of one that does not exist.
pub fn signal(context: &Context, process: &Value, signal: Signal) -> Result<Value> {
    let (sessions, process) = (sessions(context)?, process.int() as u32);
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
