//! Decides how long a log waits between batches (group commit).
//!
//! A lone request is sent at once. Under load the gap is one batch window if that fills the batches, and up to six
//! if it does not, so that the bill follows the load. Otherwise 200 lightly loaded nodes would pay for a PUT on every
//! other transaction. On a bucket that answers faster than S3 does, the gap shrinks in proportion, so that it
//! never becomes the larger part of a commit.
//!
//! A payment waits for the slower of two logs, and then for its decision. So a batch with a prepare may leave
//! early, and the next gap is longer by as much. What a payment loses between machines comes off that wait, so only a slow
//! or unsteady network pays for more PUTs.

use std::time::Duration;

use bucket::Bucket;
use host::Instant;

/// The batch window applies in full to a bucket whose PUTs take this long, or longer.
const ORDINARY_PUT: Duration = Duration::from_millis(25);

/// A batch that a holder of row locks waits for is sent after this share of the usual gap, and at most so many windows.
const HURRIED_SHARE: f64 = 0.35;
const HURRIED: f64 = 0.6;
/// The share of a gap for which a prepare may wait. With much less, gaps are borrowed faster than they are paid back.
const PREPARE_WAITS: f64 = 0.7;

/// `journal/paying-for-the-right-puts.md` has the settings that we tried.
#[derive(Default)]
pub(crate) struct Pace {
    /// We widen the gap until a batch holds about this many items.
    worthwhile: f64,
    /// The shortest and the longest gap, in batch windows.
    narrowest: f64,
    widest: f64,
}

impl Pace {
    pub const OF_A_LOG: Self = Self { worthwhile: 20.0, narrowest: 1.0, widest: 6.0 };
    /// There is one sequencer to many logs, so its PUTs are the cheapest way to make payments quicker.
    pub const OF_A_TERM: Self = Self { worthwhile: 2.0, narrowest: 0.35, widest: 2.3 };
}

#[derive(Default)]
pub(crate) struct Pacer {
    window: Duration,
    pace: Pace,
    last: Option<Instant>,
    last_items: usize,
    /// Whether the last batch had one item, and a PUT has ended since. Its client may be the only one, and have no
    /// company to wait for.
    is_lone: bool,
    is_hurried: bool,
    /// When the next batch got its first prepare, or should have.
    prepared_at: Option<Instant>,
    /// How early the last batch left for a prepare's sake.
    borrowed: Duration,
    /// How many reads have been confirmed without a batch since the last.
    checked_reads: usize,
    /// A moving average of the items that arrive per window.
    load: f64,
    /// A moving average of the time that a PUT takes, as a share of [`ORDINARY_PUT`] and at most 1.
    scale: f64,
}

impl Pacer {
    pub fn new(window: Duration, pace: Pace) -> Self {
        Self { window, pace, scale: 1.0, ..Self::default() }
    }

    /// The batch window on this bucket.
    pub fn window(&self) -> Duration {
        self.window.mul_f64(self.scale)
    }

    /// The earliest time for the next batch. The gap widens further when the bucket is throttling us.
    pub fn next_send(&self, bucket: &Bucket) -> Instant {
        let Some(last) = self.last else { return Instant::default() };
        let mut wait = self.usual_wait();
        if let Some(prepared_at) = self.prepared_at {
            let for_prepare = (prepared_at + self.gap().mul_f64(PREPARE_WAITS)) - last;
            wait = wait.min(for_prepare.max(self.window().mul_f64(self.pace.narrowest)));
        }
        if self.is_hurried {
            wait = self.gap().mul_f64(HURRIED_SHARE).min(self.window().mul_f64(HURRIED));
        }
        last + wait.max(bucket.batch_gap())
    }

    fn gap(&self) -> Duration {
        let Pace { worthwhile, narrowest, widest } = self.pace;
        self.window().mul_f64(if self.is_lone {
            narrowest
        } else {
            (worthwhile / self.load).clamp(narrowest, widest)
        })
    }

    fn usual_wait(&self) -> Duration {
        self.gap() + self.borrowed.min(self.gap() / 2)
    }

    /// Returns whether it is the batch's first.
    pub fn note_prepare(&mut self, now: impl FnOnce() -> Instant) -> bool {
        let is_first = self.prepared_at.is_none();
        self.prepared_at.get_or_insert_with(now);
        is_first
    }

    /// A prepare of the next batch has waited `since` then. Returns whether the batch may be due sooner.
    pub fn backdate_prepare(&mut self, since: Instant) -> bool {
        self.prepared_at.as_mut().filter(|at| since < **at).map(|at| *at = since).is_some()
    }

    /// As [`Self::next_send`], for a log that is running out of positions.
    pub fn next_sparing_send(&self, bucket: &Bucket) -> Instant {
        self.next_send(bucket).max(self.last.unwrap_or_default() + self.window().mul_f64(self.pace.widest))
    }

    /// Returns whether that is news.
    pub fn hurry(&mut self) -> bool {
        !std::mem::replace(&mut self.is_hurried, true)
    }

    /// They count as load, or writes would wait longer for their batches because reads have ceased to.
    pub fn note_checked(&mut self, reads: usize) {
        self.checked_reads += reads;
    }

    pub fn stored(&mut self, after: Duration) {
        self.is_lone = self.last_items == 1;
        self.scale += (after.div_duration_f64(ORDINARY_PUT).min(1.0) - self.scale) / 8.0;
    }

    pub fn sent(&mut self, now: Instant, items: usize) {
        let due = self
            .last
            .filter(|_| self.prepared_at.is_some() && !self.is_hurried)
            .map(|last| last + self.usual_wait());
        (self.borrowed, self.prepared_at) = (due.map_or(Duration::ZERO, |due| due - now), None);
        (self.last_items, self.is_lone, self.is_hurried) = (items, false, false);
        let items = items + std::mem::take(&mut self.checked_reads);
        if let Some(last) = self.last.replace(now) {
            let windows = (now - last).as_secs_f64() / self.window.as_secs_f64().max(1e-6);
            self.load += (items as f64 / windows.max(self.pace.narrowest) - self.load) / 8.0;
        }
    }
}
