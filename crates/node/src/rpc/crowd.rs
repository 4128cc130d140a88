//! How many requests may wait for a node that has stopped answering, or for its shards to open elsewhere.
//!
//! Clients serve all their databases from one pool. A failed node's share of the traffic would fill it in a fraction
//! of a second, and healthy databases would then wait for the takeover too. So the rest are refused at once.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use bucket::LONGEST_WAIT;
use host::Instant;
use parking_lot::Mutex;
use protocol::Roster;

/// A pool of the size that we advise has about a third to spare. Our own sessions stand for our share of it.
const ONE_SESSION_IN: usize = 4;
const FEWEST: usize = 16;

pub fn has_room(waiting: usize, sessions: impl FnOnce() -> usize) -> bool {
    waiting < FEWEST || waiting < sessions() / ONE_SESSION_IN
}

/// Those who wait for shards to open. They are limited only just after a node has failed.
pub struct Crowd {
    joined_at: Instant,
    limited_until: Mutex<Instant>,
    waiting: AtomicUsize,
}

pub struct Waiting<'a>(&'a AtomicUsize);

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Relaxed);
    }
}

impl Crowd {
    pub fn new(joined_at: Instant) -> Self {
        Self { joined_at, limited_until: Mutex::default(), waiting: AtomicUsize::default() }
    }

    /// If most nodes have gone, few databases are healthy, and a refusal only sends its request to the back of a queue.
    pub fn follow(&self, before: &Roster, roster: &Roster, now: Instant) {
        let has_failed = |node| !before.is_cordoned(node) && !roster.live.contains_key(&node);
        if 2 * roster.live.len() <= before.live.len() || roster.is_restarting() {
            *self.limited_until.lock() = now;
        } else if now - self.joined_at > LONGEST_WAIT && before.live.keys().copied().any(has_failed) {
            *self.limited_until.lock() = now + LONGEST_WAIT;
        }
    }

    pub fn join(&self, now: Instant, sessions: impl FnOnce() -> usize) -> Option<Waiting<'_>> {
        let (others, waiting) = (self.waiting.fetch_add(1, Relaxed), Waiting(&self.waiting));
        (now >= *self.limited_until.lock() || has_room(others, sessions)).then_some(waiting)
    }
}
