//! When things are done. No setting here can change what is true.

use std::time::Duration;

#[derive(Clone, Debug)]
pub struct Tuning {
    /// The shortest gap between two log writes, and between two records. It trades latency for
    /// the bill: a busy node makes about two PUTs per window.
    pub batch_window: Duration,
    /// Log positions in flight at once. 80 ms over a 10 ms window needs 8; the rest absorb a slow PUT.
    pub positions_in_flight: usize,
    /// Bounds the log that a takeover reads: about 200 objects at the default window.
    pub roll_up_every: Duration,
    /// Or as soon as there is this much, which bounds the memory that the log takes, too.
    pub roll_up_bytes: usize,
    pub summarize_every: Duration,
    /// A walk reads this many records before it turns to the teller. A stalled node has a dozen in flight.
    pub short_walk: usize,
}

impl Default for Tuning {
    fn default() -> Self {
        Self {
            batch_window: Duration::from_millis(10),
            positions_in_flight: 64,
            roll_up_every: Duration::from_secs(2),
            roll_up_bytes: 64 << 20,
            summarize_every: Duration::from_secs(15),
            short_walk: 32,
        }
    }
}

impl Tuning {
    /// Deletes as early as the rules allow, which is the hardest case for them.
    pub fn eager() -> Self {
        let soon = Duration::from_millis(300);
        Self { roll_up_every: soon, summarize_every: soon, ..Self::default() }
    }
}
