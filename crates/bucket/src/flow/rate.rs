//! The rate limit. A window cannot stand in for it: one slot sends twenty requests a second, which can be a
//! node's whole share of a bucket that throttles.

use std::time::Duration;

use host::Instant;

use super::timing::{LONGEST_WAIT, SLOWEST};

/// Requests a second that are always allowed. It is also what evens the nodes' shares out.
const LEAST_RATE: f64 = 4.0;
/// A bucket may refuse this share of requests however few we send, and retries are the only cure for that.
const STRAY: f64 = 0.06;
/// No limit begins until it has refused this share of all attempts, and a few more. Bad luck of half as much never does that.
const FULL: f64 = 0.25;
/// On a bucket with a fixed capacity, this makes the share of refusals settle near 13%.
const MARGIN: f64 = 0.011;

/// A bound on requests a second, for a bucket that says 503 rather than queue.
///
/// We may send what the bucket has accepted in the last second, and a margin on top that grows without bound
/// as refusals get rare. So stray 503s limit nothing, and the limit lifts seconds after its cause.
/// An attempt that is lost, or fails in another way, counts as accepted: sending fewer would not have helped it.
#[derive(Default)]
pub struct Rate {
    accepted: f64,
    refused: f64,
    /// The refusals that `refused` leaves out. They never set a limit by themselves.
    refused_again: f64,
    /// Until when we take the bucket to be full, and not just unlucky.
    full_until: Instant,
    counted_at: Instant,
    sent_at: Instant,
}

impl Rate {
    pub fn note(&mut self, was_refused: bool, now: Instant) {
        self.age(now);
        *if was_refused { &mut self.refused } else { &mut self.accepted } += 1.0;
        self.review(now);
    }

    /// Its request had failed before, or its server is slow.
    pub fn note_further_refusal(&mut self, now: Instant) {
        self.age(now);
        self.refused_again += 1.0;
        self.review(now);
    }

    fn review(&mut self, now: Instant) {
        let refused = self.refused + self.refused_again;
        if refused > 3.0 + FULL * (self.accepted + refused) || self.limit(now).is_some() {
            self.full_until = now + LONGEST_WAIT;
        }
    }

    fn age(&mut self, now: Instant) {
        let kept = self.kept(now);
        for count in [&mut self.accepted, &mut self.refused, &mut self.refused_again] {
            *count *= kept;
        }
        self.counted_at = now;
    }

    fn kept(&self, now: Instant) -> f64 {
        (-(now - self.counted_at).div_duration_f64(SLOWEST)).exp()
    }

    pub fn is_full(&self, now: Instant) -> bool {
        now < self.full_until
    }

    /// Requests a second, if there is a limit.
    pub fn limit(&self, now: Instant) -> Option<f64> {
        let kept = if self.refused > 1.0 && now < self.full_until { self.kept(now) } else { return None };
        let (accepted, refused) = (self.accepted * kept, self.refused * kept);
        let excess = refused - 1.0 - STRAY * (accepted + refused);
        (excess > 0.0).then(|| {
            let margin = MARGIN * (accepted + refused) / excess;
            accepted / SLOWEST.as_secs_f64() * (1.0 + margin) + LEAST_RATE
        })
    }

    /// When the next request may be sent, if that is later than now.
    pub fn wait_until(&self, now: Instant) -> Option<Instant> {
        let due = self.sent_at + Duration::from_secs_f64(1.0 / self.limit(now)?);
        (due > now).then_some(due)
    }

    pub fn send(&mut self, now: Instant) {
        // Timers are coarser than the gaps can be, so a few milliseconds that were missed are made up.
        let gap = self.limit(now).map_or(Duration::ZERO, |limit| Duration::from_secs_f64(1.0 / limit));
        let earliest = Instant(now.0.saturating_sub(SLOWEST / 100));
        self.sent_at = (self.sent_at + gap).max(earliest);
    }
}
