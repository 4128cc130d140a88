//! A log's *fence*: an object that its sealer stores three times before anyone serves in its place, and that nothing deletes.
//!
//! > **A read is confirmed when GETs of two copies, first sent after the read ran, have found no such key.**
//!
//! That trusts no clock, and holds though the bucket loses one copy. All three are asked for, so the slowest GET holds up nobody.
//! A GET costs a twelfth of a PUT, and on S3 it takes less than half as long. But it shows less than a stored
//! batch does: the log may be sealed already, and no successor learns the writer's clock from it. So it serves only answers about
//! the present. Whoever deletes, or fixes a moment, needs [`Log::confirm`](super::Log::confirm).
//!
//! A log sealed in format 13 has no fence. So a writer's GETs count only once it has stored a batch in format 14. Any seal is later
//! than that, and its sealer either finds that format in the bucket, or is too old to read the batch. `models/fence.py` checks all this.

use std::{collections::VecDeque, time::Duration};

use bucket::{Bucket, envelope, format};
use futures::future::{join, join_all};
use host::Instant;

use super::gate::Fate;
use crate::{keys, names::IncarnationId};

pub(super) const FIRST_FORMAT: u8 = 14;
/// The gap between two checks, as a share of what a GET takes. `journal/confirming-reads-by-get.md` has the others that we tried.
const GAP: f64 = 0.65;
/// The same, for a read whose holder keeps others from rows meanwhile.
const HURRIED_GAP: f64 = 0.12;
/// GETs are worth sending beside a log that is being written anyway, if they take less than this share of a PUT's time.
const QUICKER: f64 = 0.75;
/// While GETs are no use, one check is sent this often to see whether that has changed.
const TRY_AGAIN_AFTER: Duration = Duration::from_secs(1);

/// For whoever has sealed `writer`'s log.
pub(crate) async fn store(bucket: &Bucket, writer: IncarnationId) {
    if format::active() < FIRST_FORMAT {
        // The writer may have heard of an upgrade before us. The bar shows that too, should the format have been lost.
        let (found, bar) = join(bucket.follow_format(), bucket.get(&keys::bar(FIRST_FORMAT))).await;
        if found.is_ok_and(|found| found < FIRST_FORMAT) && bar.is_none() {
            return;
        }
    }
    let put = async |key: String| bucket.put(&key, envelope::wrap(&())).await;
    join_all(keys::fence(writer).map(put)).await;
}

#[derive(Clone, Copy, Default, PartialEq)]
pub(super) enum Standing {
    #[default]
    Untried,
    /// The first batch in the new format, or the test of the bucket, has not succeeded. Or we have found our fence.
    Unusable,
    /// The last check was overdue, so reads do not rely on the next.
    Late,
    Prompt,
}

/// A mean of the last sixteen or so.
#[derive(Default)]
struct Mean {
    time: Duration,
    count: u32,
}

impl Mean {
    fn add(&mut self, took: Duration) {
        self.count = 16.min(self.count + 1);
        self.time = (self.time * (self.count - 1) + took) / self.count;
    }
}

/// A writer's *checks* for its own fence: when to send the next three GETs, and which reads they confirm.
#[derive(Default)]
pub(super) struct Checks {
    pub standing: Standing,
    /// The reads that wait, each with the number of the first check to be sent after it ran.
    waiting: VecDeque<(u64, Fate)>,
    sent: u64,
    /// For each copy, the last check that has found no such key.
    absent_at: [u64; 3],
    sent_at: Option<Instant>,
    is_hurried: bool,
    batch_sent_at: Instant,
    get: Mean,
    put: Mean,
}

impl Checks {
    pub fn is_usable(&self) -> bool {
        matches!(self.standing, Standing::Late | Standing::Prompt)
    }

    pub fn add(&mut self, reads: Fate) {
        self.waiting.push_back((self.sent + 1, reads));
    }

    /// Whether reads need no batch. When requests are scarce, one batch confirms more of them than a check does.
    pub fn will_do(&self, bucket: &Bucket) -> bool {
        self.standing == Standing::Prompt && !bucket.are_requests_scarce()
    }

    fn are_quicker(&self) -> bool {
        self.get.count > 0 && self.get.time < self.put.time.mul_f64(QUICKER)
    }

    /// When to send the next, if any read waits for it.
    pub fn due(&self, is_batch_wanted: bool, bucket: &Bucket) -> Option<Instant> {
        let (number, reads) = self.waiting.back()?;
        if *number <= self.sent || reads.is_decided() {
            return None;
        }
        let Some(last) = self.sent_at else { return Some(Instant::default()) };
        let gap =
            self.get.time.mul_f64(if self.is_hurried { HURRIED_GAP } else { GAP }).max(bucket.batch_gap());
        Some(if !self.will_do(bucket) {
            last + TRY_AGAIN_AFTER.max(gap)
        } else if self.are_quicker() {
            last + gap
        } else if is_batch_wanted {
            last + TRY_AGAIN_AFTER
        } else {
            last.max(self.batch_sent_at) + gap
        })
    }

    /// Returns whether that is news.
    pub fn hurry(&mut self) -> bool {
        !std::mem::replace(&mut self.is_hurried, true)
    }

    /// Returns its number.
    pub fn send(&mut self, now: Instant) -> u64 {
        (self.sent, self.sent_at, self.is_hurried) = (self.sent + 1, Some(now), false);
        self.sent
    }

    /// A batch is on its way for all the reads that wait, and only a quicker check could still help them.
    pub fn note_batch_sent(&mut self, now: Instant) {
        self.batch_sent_at = now;
        let (sent, are_quicker) = (self.sent, self.are_quicker());
        self.waiting.retain(|(number, reads)| !reads.is_decided() && (are_quicker || *number <= sent));
    }

    pub fn note_put(&mut self, took: Duration) {
        self.put.add(took);
    }

    /// A check has found no such key as this `copy`. Returns the reads that are now confirmed. A later check serves them as well
    /// as their own.
    pub fn note_absence(&mut self, number: u64, copy: usize, took: Duration) -> Vec<Fate> {
        self.get.add(took);
        self.absent_at[copy] = number.max(self.absent_at[copy]);
        let count = self.waiting.partition_point(|(first, _)| self.has_passed(*first));
        self.waiting.drain(..count).map(|(_, reads)| reads).collect()
    }

    /// Whether this check, or later ones, have found two copies absent.
    pub fn has_passed(&self, number: u64) -> bool {
        self.absent_at.iter().filter(|&&last| last >= number).count() >= 2
    }
}
