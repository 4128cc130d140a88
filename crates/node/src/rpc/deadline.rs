//! The one limit on a request's waiting, from its arrival until it is appended or refused.
//!
//! Every queue and every retry on its way spends the same [`LOCK_PATIENCE`]. Clocks differ, so a call carries the time that is left.

use std::time::Duration;

use host::Instant;

use super::place::LOCK_PATIENCE;

#[derive(Clone, Copy)]
pub struct Deadline(Instant);

impl Deadline {
    pub fn of_arrival(at: Instant) -> Self {
        Self::with(LOCK_PATIENCE, at)
    }

    pub fn with(left: Duration, now: Instant) -> Self {
        Self(now + left.min(LOCK_PATIENCE))
    }

    pub fn left(self, now: Instant) -> Duration {
        self.0 - now
    }

    pub fn spent(self, now: Instant) -> Duration {
        LOCK_PATIENCE.saturating_sub(self.left(now))
    }

    pub fn has_passed(self, now: Instant) -> bool {
        now >= self.0
    }
}
