//! When things are done. No setting here can change what is true.

use std::time::Duration;

#[derive(Clone, Debug)]
pub struct Tuning {
    /// The shortest gap between two writes to a log. It trades latency for the bill: a busy node
    /// makes one PUT per window, and so does the sequencer.
    pub batch_window: Duration,
    /// Log positions in flight at once. 80 ms over a 10 ms window needs 8; the rest absorb a slow PUT.
    pub positions_in_flight: usize,
    /// Bounds the log that a takeover reads: about 200 objects at the default window.
    pub compact_every: Duration,
    /// Or as soon as there is this much, which bounds the memory that the log takes, too.
    pub compact_bytes: usize,
    /// Bounds what the sealer of a term lists: about 100 keys at the default window.
    pub trim_every: Duration,
    /// A term ends when aborts have left this many gaps in it. Each adds about 7 bytes to every object.
    pub gaps_per_term: usize,
}

impl Default for Tuning {
    fn default() -> Self {
        Self {
            batch_window: Duration::from_millis(10),
            positions_in_flight: 64,
            compact_every: Duration::from_secs(2),
            compact_bytes: 64 << 20,
            trim_every: Duration::from_secs(1),
            gaps_per_term: 2048,
        }
    }
}

impl Tuning {
    /// Deletes as early as the rules allow, which is the hardest case for them.
    pub fn eager() -> Self {
        let soon = Duration::from_millis(300);
        Self { compact_every: soon, trim_every: soon, ..Self::default() }
    }
}
