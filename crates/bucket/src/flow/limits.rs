//! The congestion windows and the rate limit that a node learns from the bucket's answers, and the retry budget.

use std::time::Duration;

use host::Instant;

/// A bound on requests or on bytes in flight.
///
/// Each prompt answer widens it by a step and each late one narrows it, so it can double or halve in
/// about a round trip, and a slow tail cannot close it.
pub struct Window {
    pub size: usize,
    pub used: usize,
    least: usize,
    /// It widens to this even while little is asked of it, so that a burst finds room.
    resting: usize,
}

impl Window {
    pub fn new(least: usize, resting: usize) -> Self {
        Self { size: resting, used: 0, least, resting }
    }

    pub fn is_full(&self) -> bool {
        self.used >= self.size
    }

    pub fn widen(&mut self, step: usize) {
        self.size = (self.size + step).min(self.resting.max(4 * self.used)).max(self.size);
    }

    pub fn narrow(&mut self, step: usize) {
        self.size = self.size.saturating_sub(step).max(self.least);
    }

    /// Takes back the room that is not being used, so that narrowing tells at once.
    pub fn trim(&mut self) {
        self.size = self.size.min(4 * self.used).max(self.least);
    }
}

/// How far back [`Rate`] looks.
const RATE_MEMORY: Duration = Duration::from_secs(1);
/// Requests a second that are always allowed. It is also what evens the nodes' shares out.
const LEAST_RATE: f64 = 6.0;
/// On a bucket with a fixed capacity, the share of refusals settles near the root of this: 13%.
const MARGIN: f64 = 0.02;

/// A bound on requests a second, for a bucket that says 503 rather than queue.
///
/// We may send what the bucket has lately accepted, and a margin on top that grows without bound as
/// refusals get rare. So a stray 503 limits nothing, and the limit lifts seconds after its cause.
#[derive(Default)]
pub struct Rate {
    accepted: f64,
    refused: f64,
    counted_at: Instant,
    sent_at: Instant,
}

impl Rate {
    pub fn note(&mut self, was_refused: bool, now: Instant) {
        let kept = self.kept(now);
        self.accepted = self.accepted * kept + f64::from(!was_refused);
        self.refused = self.refused * kept + f64::from(was_refused);
        self.counted_at = now;
    }

    fn kept(&self, now: Instant) -> f64 {
        (-(now - self.counted_at).div_duration_f64(RATE_MEMORY)).exp()
    }

    /// Requests a second, if there is a limit.
    pub fn limit(&self, now: Instant) -> Option<f64> {
        let kept = if self.refused > 1.0 { self.kept(now) } else { return None };
        let (accepted, refused) = (self.accepted * kept, self.refused * kept);
        (refused > 1.0).then(|| {
            let margin = MARGIN * (accepted + refused) / (refused - 1.0);
            accepted / RATE_MEMORY.as_secs_f64() * (1.0 + margin) + LEAST_RATE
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
        let earliest = Instant(now.0.saturating_sub(RATE_MEMORY / 100));
        self.sent_at = (self.sent_at + gap).max(earliest);
    }
}

/// An answer earns one credit, so retries add at most a fifth to the traffic, after a burst of 32.
const RETRY_PRICE: usize = 5;
const MOST_CREDIT: usize = 32 * RETRY_PRICE;

/// The one budget for retries and hedges. An outage brings no answers, and so no credit.
pub struct RetryBudget {
    credit: usize,
}

impl Default for RetryBudget {
    fn default() -> Self {
        Self { credit: MOST_CREDIT }
    }
}

impl RetryBudget {
    pub fn earn(&mut self) {
        self.credit = MOST_CREDIT.min(self.credit + 1);
    }

    /// Pays for a retry that costs as much as `requests` small ones. The last half is kept for urgent ones.
    pub fn buy(&mut self, requests: usize, is_urgent: bool) -> bool {
        let kept = if is_urgent { 0 } else { MOST_CREDIT / 2 };
        let left = self.credit.checked_sub(requests * RETRY_PRICE).filter(|&left| left >= kept);
        self.credit = left.unwrap_or(self.credit);
        left.is_some()
    }
}
