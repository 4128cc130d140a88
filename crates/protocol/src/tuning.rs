//! Settings that say when work is done. They affect latency and cost, and never correctness.

use std::{ops::Range, time::Duration};

#[derive(Clone, Debug)]
pub struct Tuning {
    /// The shortest gap between two writes to a log. It trades latency against the cost of requests: a busy
    /// node makes one PUT per window, and the sequencer three.
    pub batch_window: Duration,
    /// How far the log may run past a batch that is not yet stored. The stored format allows at most 16,
    /// and the simulator also tries fewer.
    pub positions_in_flight: usize,
    /// A position carries earlier batches that are still in flight, up to this size in all. Zero for none.
    /// Above 64 KiB, a request is taken for a transfer.
    pub carried_bytes: usize,
    /// How often the log is compacted. This bounds the tail that recovery must read, to about 200 objects
    /// at the default window.
    pub compact_every: Duration,
    /// The log is compacted early once it holds this many bytes, which bounds the memory that it takes.
    pub compact_bytes: usize,
    /// A segment of this size gets a spare. A smaller one is soon read even from a slow server, and a larger one's
    /// writer has no time.
    pub spared_bytes: Range<usize>,
    /// How often a sequencer deletes its term's older objects. This bounds what a node must list to seal
    /// the term, to about 300 keys at the default window.
    pub trim_every: Duration,
    /// A sequencer starts a new term when aborts have left this many gaps in the set that it lists. Each
    /// gap adds about 7 bytes to every object.
    pub gaps_per_term: usize,
    /// How long the past is kept, until an administrator chooses otherwise.
    pub retention: Duration,
}

impl Default for Tuning {
    fn default() -> Self {
        Self {
            batch_window: Duration::from_millis(10),
            positions_in_flight: 16,
            carried_bytes: 60 << 10,
            compact_every: Duration::from_secs(2),
            compact_bytes: 64 << 20,
            spared_bytes: 32 << 10..16 << 20,
            trim_every: Duration::from_secs(1),
            gaps_per_term: 8192,
            retention: Duration::from_secs(24 * 3600),
        }
    }
}

impl Tuning {
    /// Settings for tests that delete objects very early, which is the hardest case for the protocol.
    pub fn eager() -> Self {
        let soon = Duration::from_millis(300);
        Self { compact_every: soon, trim_every: soon, retention: Duration::ZERO, ..Self::default() }
    }
}
