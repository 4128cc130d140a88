//! How long each database went unanswered while it was wanted.
//!
//! An outage runs from when a transaction was due until any that uses the database gets its answer.
//! So it overstates: it counts the wait for a connection, and a payment's wait for its other database.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// One for each merchant.
pub struct Service(Vec<Mutex<Demand>>);

#[derive(Default)]
struct Demand {
    waiting: u32,
    /// It stays set when all who waited have given up, as that does not end an outage.
    unanswered_since: Option<Instant>,
}

impl Service {
    pub fn new(merchants: usize) -> Self {
        Self((0..merchants).map(|_| Mutex::default()).collect())
    }

    pub fn want(&self, merchant: usize, due: Instant) {
        let mut demand = self.0[merchant].lock();
        demand.waiting += 1;
        demand.unanswered_since.get_or_insert(due);
    }

    /// Ends one wait, and says how long the database had been out by then.
    pub fn end(&self, merchant: usize, is_answered: bool, now: Instant) -> Duration {
        let mut demand = self.0[merchant].lock();
        let outage = demand.unanswered_since.map_or(Duration::ZERO, |since| now - since);
        demand.waiting -= 1;
        if is_answered {
            demand.unanswered_since = (demand.waiting > 0).then_some(now);
        }
        outage
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_outage_runs_from_the_first_demand_to_the_next_answer() {
        let (service, start) = (Service::new(1), Instant::now());
        let at = |seconds| start + Duration::from_secs(seconds);
        let end = |is_answered, seconds| service.end(0, is_answered, at(seconds)).as_secs();
        service.want(0, at(10));
        assert_eq!(end(false, 40), 30);
        service.want(0, at(45));
        service.want(0, at(46));
        assert_eq!(end(true, 47), 37, "giving up does not end it");
        assert_eq!(end(true, 50), 3, "one who still waits begins the next");
        service.want(0, at(90));
        assert_eq!(end(true, 91), 1, "idle time is no outage");
    }
}
