//! The calls that one peer has open with us.
//!
//! Their work stops when the peer cancels them, when their deadlines pass, and when the peer is gone.
//! Otherwise a statement whose client's node has been paused could hold its database's lock for ever.

use std::{collections::BTreeSet, time::Duration};

use front::Cancel;
use host::{Instant, Map, TICK};
use parking_lot::Mutex;
use protocol::IncarnationId;

/// More than a node's sessions can have under way.
const MOST_CANCELED: usize = 1 << 15;

pub struct Incoming(Mutex<State>);

#[derive(Default)]
struct State {
    caller: Option<IncarnationId>,
    /// The caller has since made another connection, so it has given up all that it sent on this one.
    is_superseded: bool,
    pings: u64,
    calls: Map<u64, Cancel>,
    /// Calls that were canceled while they were not open. An entry of a [batch](super::batch) is open only while it
    /// runs, or waits alone.
    canceled: BTreeSet<u64>,
    /// So are all the others, since the connection has ended.
    is_over: bool,
    /// Counted in checks and not by the clock, so that a pause of our own is not held against the peer.
    silent_for: Duration,
    /// A peer that has been silent for so long wants none of its calls.
    patience: Duration,
}

impl State {
    /// Some have been answered already, and those stay until they are the oldest of too many.
    fn note_canceled(&mut self, id: u64) {
        self.canceled.insert(id);
        if self.canceled.len() > MOST_CANCELED {
            self.canceled.pop_first();
        }
    }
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

    /// For an entry of a batch, which its caller may have given up since it came.
    pub fn open_late(&self, id: u64) -> Cancel {
        let (cancel, mut state) = (Cancel::default(), self.0.lock());
        let is_given_up = state.canceled.remove(&id) || state.is_over || state.silent_for > state.patience;
        if is_given_up {
            cancel.abandon();
        }
        state.calls.insert(id, cancel.clone());
        cancel
    }

    /// Until it is [opened again](Self::open_late).
    pub fn set_aside(&self, id: u64) {
        let mut state = self.0.lock();
        if state.calls.remove(&id).is_some_and(|cancel| cancel.initialized()) {
            state.note_canceled(id);
        }
    }

    pub fn close(&self, id: u64) {
        self.0.lock().calls.remove(&id);
    }

    pub fn cancel(&self, id: u64) {
        let mut state = self.0.lock();
        match state.calls.get(&id) {
            Some(cancel) => cancel.abandon(),
            None => state.note_canceled(id),
        }
    }

    pub fn cancel_all(&self) {
        let mut state = self.0.lock();
        state.is_over = true;
        state.calls.values().for_each(|cancel| cancel.abandon());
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
