//! The audit log: who logged in, who failed to, and who changed roles, grants and databases.
//!
//! Its lines go to the node's log with the target `audit`. Whatever a client chose is a field of its
//! own, which both of the log's formats quote and escape, so nobody can forge a line. No password,
//! verifier or statement is ever passed here. What a stranger or a merchant can repeat at will has a
//! quota, beyond which it is counted instead. Changes are never left out.
//!
//! A line leaves the process before what it records takes effect, or is told to the client. Whether a change commits is
//! known only afterwards, so it has two lines. A login, a change or a signal whose line can be kept nowhere is refused.

use std::{collections::BTreeMap, net::SocketAddr, sync::Arc, time::Duration};

use futures::future::BoxFuture;
use host::{Host, LOG_EVERY};
use parking_lot::Mutex;
use tokio::sync::Notify;
use values::{Result, SqlError, SqlState};

use crate::{
    lobby::{Source, source},
    quota::Quota,
    registry::Line,
};

/// The log has a bounded buffer, and one transaction may make any number of changes.
const LINES_AT_ONCE: usize = 1000;

/// Knows where the log goes.
pub trait AuditKeeper: Send + Sync {
    /// Calls `log`, and says whether the lines that it logs will outlast the process. It gives up after a few seconds.
    fn keep(&self, log: &dyn Fn()) -> BoxFuture<'static, bool>;
}

/// Something that a transaction will have changed, if it commits.
#[derive(Clone, PartialEq)]
pub struct Change {
    pub action: &'static str,
    pub role: Option<String>,
    pub database: Option<String>,
    pub detail: Option<String>,
}

/// A kind of event, and the role behind it. A stranger has none, whatever name it gave.
type Kind = (&'static str, Option<Arc<str>>);

pub struct Audit {
    host: Host,
    keeper: Option<Arc<dyn AuditKeeper>>,
    quotas: Mutex<Quotas>,
    overflowed: Notify,
}

struct Quotas {
    /// The tighter of the two, so that a flood from one address does not hide what comes from another.
    by_source: Quota<(Kind, Source)>,
    by_kind: Quota<Kind>,
    /// How many were left out, and where the last came from.
    left_out: BTreeMap<Kind, (u64, Option<SocketAddr>)>,
}

fn text(address: Option<SocketAddr>) -> Option<String> {
    address.map(|address| address.to_string())
}

impl Audit {
    pub fn new(host: Host, keeper: Option<Arc<dyn AuditKeeper>>) -> Self {
        let quotas = Quotas {
            by_source: Quota::new(100, Duration::from_secs(1)),
            by_kind: Quota::new(500, Duration::from_millis(200)),
            left_out: BTreeMap::new(),
        };
        Self { host, keeper, quotas: Mutex::new(quotas), overflowed: Notify::new() }
    }

    async fn keep(&self, log: impl Fn()) -> Result<()> {
        let Some(keeper) = &self.keeper else {
            log();
            return Ok(());
        };
        let is_kept = keeper.keep(&log);
        is_kept.await.then_some(()).ok_or_else(|| {
            SqlError::new(SqlState::RETRY, "this node cannot write its audit log")
                .with_detail("Neither its standard error nor the bucket takes the line.")
                .with_hint("Try again, or on another node.")
        })
    }

    fn has_room(&self, event: &'static str, role: Option<&Arc<str>>, address: Option<SocketAddr>) -> bool {
        let (mut quotas, kind, now) = (self.quotas.lock(), (event, role.cloned()), self.host.now());
        if quotas.by_source.take((kind.clone(), source(address)), now)
            && quotas.by_kind.take(kind.clone(), now)
        {
            return true;
        }
        let (count, last) = quotas.left_out.entry(kind).or_default();
        (*count, *last) = (*count + 1, address);
        self.overflowed.notify_one();
        false
    }

    /// Says how many lines were left out, every few seconds while there are any.
    pub async fn count_overflow(&self) {
        loop {
            self.overflowed.notified().await;
            self.host.sleep(LOG_EVERY).await;
            let left_out = std::mem::take(&mut self.quotas.lock().left_out);
            for ((of, user), (count, address)) in left_out {
                let (user, address) = (user.as_deref(), text(address));
                tracing::info!(target: "audit", event = "overflow", of, user, count, address, "too many to list");
            }
        }
    }

    pub async fn login(&self, line: &Line) -> Result<()> {
        if !self.has_room("login", Some(&line.role), line.address) {
            return self.keep(|| {}).await;
        }
        let (user, database, address, pid) = (&*line.role, &*line.database, text(line.address), line.process);
        let log = || tracing::info!(target: "audit", event = "login", user, database, address, pid, "a role logged in");
        // The line may yet be stored, and must not stand alone.
        self.keep(log).await.inspect_err(|error| log_refusal(user, line.address, error))
    }

    pub async fn refused_login(&self, user: &str, address: Option<SocketAddr>, error: &SqlError) {
        if self.has_room("login_refused", None, address) {
            self.keep(|| log_refusal(user, address, error)).await.ok();
        }
    }

    /// Goes before the commit that would make these changes.
    pub async fn attempt(&self, by: &Line, changes: &[Change]) -> Result<()> {
        let log = |Change { action, role, database, detail }: &Change| {
            let (user, address, pid) = (&*by.role, text(by.address), by.process);
            tracing::info!(
                target: "audit", event = "attempt", user, address, pid, action, role, database, detail,
                "a change is about to be committed"
            );
        };
        for changes in changes.chunks(LINES_AT_ONCE) {
            self.keep(|| changes.iter().for_each(log)).await?;
        }
        Ok(())
    }

    /// The outcome is `committed` or `unknown`.
    pub fn change(&self, by: &Line, change: &Change, outcome: &'static str) {
        let (user, address, pid) = (&*by.role, text(by.address), by.process);
        let Change { action, role, database, detail } = change;
        tracing::info!(
            target: "audit", event = "change", user, address, pid, action, role, database, detail, outcome,
            "a change was made"
        );
    }

    pub async fn denied(&self, by: &Line, action: &'static str) {
        if self.has_room("denied", Some(&by.role), by.address) {
            let (user, address, pid) = (&*by.role, text(by.address), by.process);
            let log = || tracing::info!(target: "audit", event = "denied", user, address, pid, action, "a change was denied");
            self.keep(log).await.ok();
        }
    }

    pub async fn signal(&self, by: &Line, action: &'static str, target_pid: u32) -> Result<()> {
        if !self.has_room("signal", Some(&by.role), by.address) {
            return self.keep(|| {}).await;
        }
        let (user, address, pid) = (&*by.role, text(by.address), by.process);
        let log = || {
            tracing::info!(
                target: "audit", event = "signal", user, address, pid, action, target_pid, "a session was signalled"
            )
        };
        self.keep(log).await
    }
}

fn log_refusal(user: &str, address: Option<SocketAddr>, error: &SqlError) {
    let (address, code) = (text(address), error.state.as_str());
    tracing::info!(target: "audit", event = "login_refused", user, address, code, "a login was refused");
}
