//! One machine's clock, which may drift, jump or stand still, but never runs backwards.

use std::time::Duration;

#[derive(Clone, Copy)]
pub struct Clock {
    /// The true time when it was last changed, and what it read then.
    since: Duration,
    read: Duration,
    percent: u64,
}

impl Clock {
    pub fn starting_at(now: Duration) -> Self {
        Self { since: now, read: Duration::ZERO, percent: 100 }
    }

    pub fn read(&self, now: Duration) -> Duration {
        self.read + Duration::from_nanos((now - self.since).as_nanos() as u64 * self.percent / 100)
    }

    /// The true time by which it will read `reading`, if it ever will.
    pub fn reaches(&self, reading: Duration) -> Option<Duration> {
        let ahead = reading.saturating_sub(self.read).as_nanos().min(1 << 56) as u64;
        match (ahead, self.percent) {
            (0, _) => Some(self.since),
            (_, 0) => None,
            _ => Some(self.since + Duration::from_nanos((ahead * 100).div_ceil(self.percent))),
        }
    }

    pub fn set_speed(&mut self, now: Duration, percent: u64) {
        *self = Self { since: now, read: self.read(now), percent };
    }

    pub fn jump(&mut self, now: Duration, by: Duration) {
        *self = Self { since: now, read: self.read(now) + by, ..*self };
    }
}
