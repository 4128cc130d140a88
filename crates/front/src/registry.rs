//! A node's open sessions: how many there are, and how to reach one to cancel or close it.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::SeqCst},
    },
    time::Duration,
};

use host::{Host, Instant, Map};
use parking_lot::Mutex;
use tokio::sync::Notify;
use values::{Result, SqlError, SqlState, fail};

use crate::Cancel;

pub struct Registry {
    limit: usize,
    sessions: Mutex<Map<u32, Arc<Line>>>,
    /// When sessions inside a transaction have had their time, in nanoseconds. Zero unless draining.
    draining: AtomicU64,
    left: Notify,
}

/// The way to one session. Each has its own, so that serving a request touches nothing shared.
pub struct Line {
    pub secret: u32,
    pub cancel: Mutex<Cancel>,
    pub drain: Notify,
}

/// A session's place in the registry, until it is dropped.
pub struct Seat<'a> {
    registry: &'a Registry,
    pub process: u32,
    pub line: Arc<Line>,
}

impl Registry {
    pub fn new(limit: usize) -> Self {
        Self { limit, sessions: Mutex::default(), draining: AtomicU64::new(0), left: Notify::new() }
    }

    pub fn enter(&self, host: &Host) -> Result<Seat<'_>> {
        let mut sessions = self.sessions.lock();
        if self.draining().is_some() {
            fail!(CANNOT_CONNECT_NOW, "this node is shutting down, or cut off from its peers");
        }
        if sessions.len() >= self.limit {
            fail!(TOO_MANY_CONNECTIONS, "sorry, too many clients already: this node takes {}", self.limit);
        }
        let mut process = (host.random() >> 33) as u32;
        while sessions.contains_key(&process) {
            process = (process + 1) & i32::MAX as u32;
        }
        let line =
            Arc::new(Line { secret: host.random() as u32, cancel: Mutex::default(), drain: Notify::new() });
        sessions.insert(process, line.clone());
        Ok(Seat { registry: self, process, line })
    }

    pub fn cancel(&self, process: u32, secret: u32) {
        if let Some(line) = self.sessions.lock().get(&process).filter(|line| line.secret == secret) {
            let error = SqlError::new(SqlState::CANCELED, "canceling statement due to user request");
            line.cancel.lock().set(error).ok();
        }
    }

    pub fn drain(&self, deadline: Instant) {
        let sessions = self.sessions.lock();
        self.draining.store(deadline.0.as_nanos() as u64, SeqCst);
        sessions.values().for_each(|line| line.drain.notify_one());
    }

    pub fn reopen(&self) {
        self.draining.store(0, SeqCst);
    }

    pub fn draining(&self) -> Option<Instant> {
        let nanoseconds = self.draining.load(SeqCst);
        (nanoseconds > 0).then(|| Instant(Duration::from_nanos(nanoseconds)))
    }

    pub async fn emptied(&self) {
        loop {
            let left = self.left.notified();
            if self.sessions.lock().is_empty() {
                return;
            }
            left.await;
        }
    }
}

impl Drop for Seat<'_> {
    fn drop(&mut self) {
        self.registry.sessions.lock().remove(&self.process);
        self.registry.left.notify_waiters();
    }
}
