//! Decides how long a log waits between batches (group commit).
//!
//! A lone request is sent at once. Under load the gap is one batch window if that fills the batches, and up
//! to three windows if it does not. Otherwise 200 lightly loaded nodes would pay for a PUT on every other
//! transaction.

use std::time::Duration;

use bucket::Bucket;
use host::Instant;

/// We widen the gap until a batch holds about this many items.
const WORTHWHILE: f64 = 12.0;
/// The longest gap, in batch windows.
const WIDEST: f64 = 3.0;

pub(crate) struct Pacer {
    window: Duration,
    last: Option<Instant>,
    /// A moving average of the items that arrive per window.
    load: f64,
}

impl Pacer {
    pub fn new(window: Duration) -> Self {
        Self { window, last: None, load: 0.0 }
    }

    /// The earliest time for the next batch. The gap widens further when the bucket is throttling us.
    pub fn next_send(&self, bucket: &Bucket) -> Instant {
        let gap = self.window.mul_f64((WORTHWHILE / self.load.max(1.0)).clamp(1.0, WIDEST));
        self.last.map_or(Instant::default(), |last| last + gap.max(bucket.batch_gap()))
    }

    pub fn sent(&mut self, now: Instant, items: usize) {
        if let Some(last) = self.last.replace(now) {
            let windows = (now - last).as_secs_f64() / self.window.as_secs_f64().max(1e-6);
            self.load += (items as f64 / windows.max(1.0) - self.load) / 8.0;
        }
    }
}
