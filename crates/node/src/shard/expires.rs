//! When a shard's history, or a group's packs, next need [looking after](super::expiry).

use host::Instant;
use protocol::{Chores, Timestamp};

/// When some of it may next be deleted.
#[derive(Default)]
pub struct Expires {
    /// Once the horizon has reached this.
    pub at: Option<Timestamp>,
    /// Or at this time, since the last expiry could not finish, or a repeated PUT may have landed after it.
    pub retry_at: Option<Instant>,
    /// How many expiries in a row have finished since the horizon last made one due.
    pub finished: u32,
    /// How many pins we have [vouched](crate::txn::lending::Lending::vouch) for.
    pub vouches: u64,
}

impl Expires {
    /// `now` is the present on both clocks.
    pub fn from_chores(Chores { horizon, look_at, looks }: Chores, now: (Instant, Timestamp)) -> Self {
        let retry_at = look_at.map(|at| now.0 + at.since(now.1));
        Self { at: horizon, retry_at, finished: looks, vouches: 0 }
    }

    pub fn to_chores(&self, now: (Instant, Timestamp)) -> Chores {
        let look_at = self.retry_at.map(|at| now.1.plus(at - now.0));
        Chores { horizon: self.at, look_at, looks: self.finished }
    }

    pub fn expect_at(&mut self, horizon: Timestamp) {
        self.at = Some(self.at.map_or(horizon, |earlier| earlier.min(horizon)));
    }

    pub fn look_again(&mut self, at: Instant, has_finished: bool) {
        (self.retry_at, self.finished) = (Some(at), self.finished.saturating_add(has_finished.into()));
    }

    /// If it is due, the caller must say when it is next. It stays due until then, since its record may be stored meanwhile.
    pub fn take_if_due(&mut self, horizon: Timestamp, now: Instant) -> bool {
        let is_reached = self.at.take_if(|at| *at <= horizon).inspect(|_| self.finished = 0).is_some();
        let is_due = is_reached || self.retry_at.is_some_and(|at| at <= now);
        if is_due {
            self.retry_at = Some(now);
        }
        is_due
    }
}
