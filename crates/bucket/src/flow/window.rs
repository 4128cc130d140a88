//! A congestion window: a bound on the requests, or on the bytes, that are in flight.

use std::time::Duration;

/// Each answer moves the window by as much as it was early or late. The window can therefore double or
/// halve in a round trip or two, and a minority of slow requests cannot close it.
pub struct Window {
    size: f64,
    pub used: usize,
    least: f64,
    /// The window widens to this even while little of it is used, so that a burst finds room.
    resting: f64,
    /// The late answers among the last few, less the prompt ones. Each counts by its size, or small batches
    /// that slip through a full link would hide that it is full.
    lateness: f64,
    pub has_narrowed: bool,
}

impl Window {
    /// Two hundred nodes that restart together open 1,600 connections at first, and have to earn the rest.
    pub fn of_requests() -> Self {
        Self::new(4, 8, 64)
    }

    /// The least is a few payments, for a link that has all but closed. The resting size carries a busy log.
    pub fn of_bytes(first: u32) -> Self {
        Self::new(8 << 10, first, 4 << 20)
    }

    fn new(least: u32, first: u32, resting: u32) -> Self {
        let (least, size, resting) = (least.into(), first.into(), resting.into());
        Self { size, used: 0, least, resting, lateness: 0.0, has_narrowed: false }
    }

    pub fn size(&self) -> usize {
        self.size as usize
    }

    pub fn least(&self) -> usize {
        self.least as usize
    }

    pub fn is_full(&self) -> bool {
        self.used >= self.size()
    }

    /// One large upload fills the window on any link, but only late answers have made it this narrow.
    pub fn is_crowded(&self) -> bool {
        self.is_full() && self.size < self.resting
    }

    pub fn is_congested(&self) -> bool {
        self.lateness > 0.0
    }

    /// Notes an answer that `took` so long where `allowed` was expected. It moves the window by at most `step`.
    pub fn adapt(&mut self, step: f64, took: Duration, allowed: Duration) {
        self.lateness = self.lateness * 0.75 + if took > allowed { step } else { -step };
        if took <= allowed {
            let most = self.resting.max(4.0 * self.used as f64).max(self.size);
            self.size = most.min(self.size + step * (1.0 - took.div_duration_f64(allowed)));
            return;
        }
        // By Little's law, this much in flight would have been answered just in time.
        let share = allowed.div_duration_f64(took);
        let fitting = self.used as f64 * share;
        // Unused room goes at once, or a link that is suddenly cut would take many round trips to tell.
        let unused = if self.is_congested() { self.size - 2.0 * fitting } else { 0.0 };
        self.narrow((step * (1.0 - share)).max(unused).min(self.size - fitting));
    }

    pub fn narrow(&mut self, step: f64) {
        self.size = self.least.max(self.size - step.max(0.0));
        self.has_narrowed = true;
    }
}
