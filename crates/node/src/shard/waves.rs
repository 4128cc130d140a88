//! Breaking a wave of aborts.
//!
//! A payment that builds on a doomed prepare in a quiet shard dooms its busier shard too, until the news of the abort has
//! caught up. Every payment on the busy shard meanwhile dooms another quiet one. Where messages take uneven times, each
//! such round can start more than one other, and the wave then lasts long after its cause.
//!
//! Doom reaches a busier shard only through a payment's first lock. So a shard that is rewound again and again grants no
//! first locks until that has stopped. The wave can then only run downhill, and it ends within a few round trips.

use std::time::Duration;

use host::Instant;

/// Long enough for the news of an abort to reach all that it dooms, even between busy nodes.
const LULL: Duration = Duration::from_millis(150);

/// A shard's latest run of rewinds, each within two lulls of the one before.
#[derive(Default)]
pub struct Wave {
    began_at: Instant,
    last_at: Instant,
}

impl Wave {
    pub fn note_rewind(&mut self, now: Instant) {
        if now - self.last_at > 2 * LULL {
            self.began_at = now;
        }
        self.last_at = now;
    }

    /// How much longer first locks must wait. The rewinds that one fault brings come close together, and cost no wait.
    pub fn wait(&self, now: Instant) -> Option<Duration> {
        let ends_at = self.last_at + LULL;
        (self.last_at - self.began_at > LULL / 3 && ends_at > now).then(|| ends_at - now)
    }
}
