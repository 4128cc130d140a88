//! The calls that one peer has open with us.
//!
//! Their work stops when the peer cancels them, when their deadlines pass, and when the peer is gone.
//! Otherwise a statement whose client's node has been paused could hold its database's lock for ever.

use std::time::Duration;

use front::Cancel;
use host::{Instant, Map, TICK};
use parking_lot::Mutex;
use protocol::IncarnationId;

pub struct Incoming(Mutex<State>);

#[derive(Default)]
struct State {
    caller: Option<IncarnationId>,
    /// The caller has since made another connection, so it has given up all that it sent on this one.
    is_superseded: bool,
    pings: u64,
    calls: Map<u64, Cancel>,
    /// Counted in checks and not by the clock, so that a pause of our own is not held against the peer.
    silent_for: Duration,
    /// A peer that has been silent for so long wants none of its calls.
    patience: Duration,
}

impl Incoming {
    pub fn new(patience: Duration) -> Self {
        Self(Mutex::new(State { patience, ..State::default() }))
    }

    pub fn open(&self, id: u64) -> Cancel {
        let cancel = Cancel::default();
        self.0.lock().calls.insert(id, cancel.clone());
        cancel
    }

    pub fn close(&self, id: u64) {
        self.0.lock().calls.remove(&id);
    }

    pub fn cancel(&self, id: u64) {
        self.0.lock().calls.get(&id).inspect(|cancel| cancel.abandon());
    }

    pub fn cancel_all(&self) {
        self.0.lock().calls.values().for_each(|cancel| cancel.abandon());
    }

    pub fn heard(&self) {
        self.0.lock().silent_for = Duration::ZERO;
    }

    pub fn introduce(&self, caller: IncarnationId) {
        self.0.lock().caller = Some(caller);
    }

    pub fn caller(&self) -> Option<IncarnationId> {
        self.0.lock().caller
    }

    pub fn supersede(&self) {
        self.0.lock().is_superseded = true;
        self.cancel_all();
    }

    pub fn is_superseded(&self) -> bool {
        self.0.lock().is_superseded
    }

    pub fn pinged(&self) {
        self.0.lock().pings += 1;
    }

    /// Whether our answers reach the peer, which sends each ping only after the answer to the last.
    pub fn is_pinging(&self) -> bool {
        let state = self.0.lock();
        state.pings > 2 && state.silent_for < state.patience / 2
    }

    /// Cancels the calls that nobody wants any more. A peer pings us for as long as it waits for any.
    ///
    /// A deadline is acted on one check late, so that a caller that is alive is the first to notice it, and
    /// can tell its client why the statement stopped.
    pub fn check(&self, now: Instant) {
        let State { calls, silent_for, patience, .. } = &mut *self.0.lock();
        *silent_for += TICK;
        let has_expired = |cancel: &Cancel| cancel.deadline().is_some_and(|deadline| now - deadline > TICK);
        let unwanted = calls.values().filter(|cancel| *silent_for > *patience || has_expired(cancel));
        unwanted.for_each(|cancel| cancel.abandon());
    }
}
