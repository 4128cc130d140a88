//! Spaces out a stream of batched PUTs.
//!
//! A lone request is sent at once. Under load, the gap is the batch window if that fills batches,
//! and up to three windows if it does not: 200 lightly loaded nodes would otherwise pay
//! for a PUT every other transaction.

use std::time::Duration;

use bucket::Bucket;
use host::Instant;

/// Batches smaller than this are worth waiting longer for.
const WORTHWHILE: f64 = 12.0;
const WIDEST: f64 = 3.0;

pub(crate) struct Pacer {
    window: Duration,
    last: Option<Instant>,
    /// Recent arrivals per window.
    load: f64,
}

impl Pacer {
    pub fn new(window: Duration) -> Self {
        Self { window, last: None, load: 0.0 }
    }

    /// A bucket that is short of requests widens the gap further.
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
