//! Which sessions wait for which, among the locks that this node keeps. The sessions themselves may be on any node.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

/// PostgreSQL's `deadlock_timeout`.
pub const DEADLOCK_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LockWait {
    pub process: u32,
    pub kind: sql::LockKind,
    pub blockers: Vec<u32>,
    /// In microseconds since 1970.
    pub since: i64,
    pub waited: Duration,
}

impl LockWait {
    /// Whether it is in a cycle, and is the one to fail: the last to have begun waiting for a row or a table.
    ///
    /// `all` are not of one moment. A session that has let go of a lock may wait again while others are still said to
    /// wait for it, so new waits do not count.
    pub fn closes_cycle(&self, all: &[Self]) -> bool {
        let goes_on = |other: &&Self| {
            other.waited >= DEADLOCK_TIMEOUT / 2
                && (other.kind == sql::LockKind::Advisory
                    || (other.since, other.process) < (self.since, self.process))
        };
        let edges = BTreeSet::from_iter(
            all.iter().filter(goes_on).flat_map(|it| it.blockers.iter().map(|&to| (it.process, to))),
        );
        let (mut seen, mut next) = (BTreeSet::new(), self.blockers.clone());
        while let Some(process) = next.pop() {
            if seen.insert(process) {
                next.extend(edges.range((process, 0)..=(process, u32::MAX)).map(|&(_, to)| to));
            }
        }
        seen.contains(&self.process)
    }
}

#[derive(Default)]
pub struct Waits(Mutex<BTreeMap<u64, LockWait>>);

/// Shows one wait, until it is dropped.
pub struct Waiting<'a>(&'a Waits, u64);

impl Waits {
    pub fn begin(&self, random: u64) -> Waiting<'_> {
        Waiting(self, random)
    }

    pub fn list(&self) -> Vec<LockWait> {
        self.0.lock().values().cloned().collect()
    }
}

impl Waiting<'_> {
    pub fn show(&self, wait: LockWait) {
        self.0.0.lock().insert(self.1, wait);
    }
}

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        self.0.0.lock().remove(&self.1);
    }
}
