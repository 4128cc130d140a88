//! Decides how long a log waits between batches (group commit).
//!
//! A lone request is sent at once. Under load the gap is one batch window if that fills the batches, and a
//! little over three windows if it does not. Otherwise 200 lightly loaded nodes would pay for a PUT on every
//! other transaction. On a bucket that answers faster than S3 does, the gap shrinks in proportion, so that it
//! never becomes the larger part of a commit.

use std::time::Duration;

use bucket::Bucket;
use host::Instant;

/// We widen the gap until a batch holds about this many items.
const WORTHWHILE: f64 = 12.0;
/// The longest gap, in batch windows.
const WIDEST: f64 = 3.3;
/// The batch window applies in full to a bucket whose PUTs take this long, or longer.
const ORDINARY_PUT: Duration = Duration::from_millis(25);

#[derive(Default)]
pub(crate) struct Pacer {
    window: Duration,
    last: Option<Instant>,
    /// A moving average of the items that arrive per window.
    load: f64,
    /// A moving average of the time that a PUT takes, as a share of [`ORDINARY_PUT`] and at most 1.
    scale: f64,
}

impl Pacer {
    pub fn new(window: Duration) -> Self {
        Self { window, last: None, load: 0.0, scale: 1.0 }
    }

    /// The shortest gap between batches on this bucket.
    pub fn window(&self) -> Duration {
        self.window.mul_f64(self.scale)
    }

    /// The earliest time for the next batch. The gap widens further when the bucket is throttling us.
    pub fn next_send(&self, bucket: &Bucket) -> Instant {
        let gap = self.window().mul_f64((WORTHWHILE / self.load.max(1.0)).clamp(1.0, WIDEST));
        self.last.map_or(Instant::default(), |last| last + gap.max(bucket.batch_gap()))
    }

    pub fn stored(&mut self, after: Duration) {
        self.scale += (after.div_duration_f64(ORDINARY_PUT).min(1.0) - self.scale) / 8.0;
    }

    pub fn sent(&mut self, now: Instant, items: usize) {
        if let Some(last) = self.last.replace(now) {
            let windows = (now - last).as_secs_f64() / self.window.as_secs_f64().max(1e-6);
            self.load += (items as f64 / windows.max(1.0) - self.load) / 8.0;
        }
    }
}
