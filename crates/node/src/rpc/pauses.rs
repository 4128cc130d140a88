//! How much of its time this node has lately spent paused, as in a swap storm. Its peers see only that it is silent.

use std::{
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    time::Duration,
};

use host::TICK;
use parking_lot::Mutex;

/// Between shorter pauses, a node goes on serving.
pub const LONG_PAUSE: Duration = Duration::from_millis(500);
/// No pause counts for more. One alone is for the lease to judge, and may be only a jump of the clock.
pub const LONGEST_PAUSE: Duration = Duration::from_secs(7);
/// A node that has lost this much is replaced.
pub const STUTTERS_AFTER: Duration = Duration::from_secs(9);

#[derive(Default)]
pub struct Pauses {
    lost: Mutex<Duration>,
    was_frozen: AtomicBool,
}

impl Pauses {
    /// To be called at every tick. `lost_time` is how late this one is.
    pub(super) fn count(&self, lost_time: Duration) {
        let mut lost = self.lost.lock();
        let paused_for = if lost_time >= LONG_PAUSE { lost_time.min(LONGEST_PAUSE) } else { Duration::ZERO };
        *lost = (*lost + paused_for).saturating_sub(TICK).min(STUTTERS_AFTER);
        if lost.is_zero() {
            self.was_frozen.store(false, Relaxed);
        }
    }

    /// A peer has seen that we lost this much, while our clock stood still.
    pub fn admit(&self, lost: Duration) {
        self.was_frozen.store(true, Relaxed);
        let mut known = self.lost.lock();
        *known = lost.clamp(*known, STUTTERS_AFTER);
    }

    /// How much longer we have lately been paused than we have run.
    pub fn lost(&self) -> Duration {
        *self.lost.lock()
    }

    pub fn is_steady(&self) -> bool {
        self.lost() < LONG_PAUSE
    }

    /// We hear of freezes late, and of none once we have been given up, so one is taken to be among several.
    pub fn are_repeated(&self) -> bool {
        self.lost() > LONGEST_PAUSE || self.was_frozen.load(Relaxed)
    }
}
