//! Moments on one machine's monotonic clock, and the few periods at which a node does things again.

use std::{
    ops::{Add, Sub},
    time::Duration,
};

use parking_lot::Mutex;

/// The period of every check on peers, and of every renewal that such a check looks for. Others may stall for a
/// second when a node fails, and noticing that, giving it up and running again must all fit into the second.
pub const TICK: Duration = Duration::from_millis(100);
/// How often a task looks at what cannot wake it, such as a thread's progress or free memory. A client may be
/// waiting, so it is less than any request to the bucket takes.
pub const POLL_EVERY: Duration = Duration::from_millis(20);
/// How long a background task rests after a failure that trying again at once would not mend.
pub const REST_AFTER_FAILURE: Duration = Duration::from_secs(10);
/// How often the log mentions something that keeps happening.
pub const LOG_EVERY: Duration = Duration::from_secs(5);

/// Keeps a warning to one in each [`LOG_EVERY`].
#[derive(Default)]
pub struct WarningLimit(Mutex<Instant>);

impl WarningLimit {
    pub fn allows(&self, now: Instant) -> bool {
        let mut next = self.0.lock();
        let is_due = now >= *next;
        if is_due {
            *next = now + LOG_EVERY;
        }
        is_due
    }
}

/// Time since the machine's clock started. Meaningless on any other machine.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Instant(pub Duration);

impl Add<Duration> for Instant {
    type Output = Instant;
    fn add(self, later: Duration) -> Instant {
        Instant(self.0 + later)
    }
}

impl Sub for Instant {
    type Output = Duration;
    /// Zero if `earlier` is not earlier.
    fn sub(self, earlier: Instant) -> Duration {
        self.0.saturating_sub(earlier.0)
    }
}
