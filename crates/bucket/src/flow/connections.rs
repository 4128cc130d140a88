//! The limit on connections: the one that we were given, and the one that the bucket turns out to have.
//!
//! A bucket, or a proxy before it, that has no room for another connection closes it at once. A window does not
//! keep below such a limit, since every answer widens it again. The log's writes would then be turned away as
//! often as the reads that crowd them out. So we learn the limit, and the waiting is done here, in order of urgency.

use host::Instant;

use super::timing::SLOWEST;

/// We stay this far below what was refused. The connections that are left idle are there for urgent requests.
const SHARE: f64 = 0.9375;
/// Each answer raises the limit by this much, so it is tried again every few round trips.
const GROWTH: f64 = 1.0 / 32.0;
/// Any quick error looks like a refusal. With fewer connections than one log can use, we are not the cause.
const FEWEST: usize = 16;

#[derive(Default)]
pub struct Connections {
    pub configured: Option<usize>,
    /// The limit that we have learnt, and when a connection was last refused.
    learnt: Option<(f64, Instant)>,
}

impl Connections {
    pub fn limit(&self) -> Option<usize> {
        self.configured.into_iter().chain(self.learnt.map(|(limit, _)| limit as usize)).min()
    }

    pub fn are_scarce(&self) -> bool {
        self.learnt.is_some()
    }

    /// A connection was refused while so many `others` were in use.
    pub fn note_refusal(&mut self, others: usize, now: Instant) {
        if others >= FEWEST {
            self.learnt = Some((others as f64 * SHARE, now));
        }
    }

    pub fn note_answer(&mut self) {
        self.learnt.iter_mut().for_each(|(limit, _)| *limit += GROWTH);
    }

    /// When the limit that we have learnt lifts. That cannot wait for an answer, because after an outage the
    /// connections that it allows may all be held by requests that were lost.
    pub fn lifts_at(&self) -> Option<Instant> {
        self.learnt.map(|(_, refused_at)| refused_at + SLOWEST)
    }

    pub fn lift_if_due(&mut self, now: Instant) {
        if self.lifts_at().is_some_and(|due| now >= due) {
            self.learnt = None;
        }
    }
}
