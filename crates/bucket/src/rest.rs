//! How work that nobody waits for leaves a slow server of the bucket to those who do.
//!
//! A window cannot go below one transfer, and one from each node keeps such a server full. Every commit of a log that lies
//! on it then takes several round trips. So after a transfer that has overrun its time, no more are begun for longer still.

use std::time::Duration;

use host::Instant;
use parking_lot::Mutex;

/// Twice as much did worse: see journal/restarts-on-a-narrow-bucket.md.
const TIMES_THE_OVERRUN: u32 = 4;
const LONGEST_REST: Duration = Duration::from_secs(15);

#[derive(Default)]
pub struct Rest {
    until: Mutex<Instant>,
}

impl Rest {
    /// Work that was `due` then has ended.
    pub fn note_end(&self, due: Instant, now: Instant) {
        let mut until = self.until.lock();
        *until = (now.max(*until) + (now - due) * TIMES_THE_OVERRUN).min(now + LONGEST_REST);
    }

    pub fn lasts(&self, now: Instant) -> bool {
        now < *self.until.lock()
    }
}
