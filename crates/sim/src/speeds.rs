//! How fast each node's clock has run. A node times statements by it, so one that races rightly ends them early.

use std::time::Duration;

use lab::history::{History, Outcome};
use parking_lot::Mutex;

use crate::{Cluster, executor::Process, secs};

/// The default, which the workload leaves alone.
const STATEMENT_TIMEOUT: Duration = secs(60);
const TIMED_OUT: &str = "57014 canceling statement due to statement timeout";

/// Each change, in order: when, on which node, and to how many percent.
#[derive(Default)]
pub struct Speeds(Mutex<Vec<(Duration, usize, u32)>>);

impl Speeds {
    /// What a node's clock counted between two times.
    fn elapsed(&self, node: usize, start: Duration, end: Duration) -> Duration {
        let (mut counted, mut since, mut percent) = (Duration::ZERO, start, 100);
        for &(at, _, next) in self.0.lock().iter().filter(|change| change.1 == node) {
            let at = at.clamp(start, end);
            counted += (at - since) * percent / 100;
            (since, percent) = (at, next);
        }
        counted + (end - since) * percent / 100
    }

    /// Takes a timeout for a refusal if the whole of it had passed on the clock of the client's node. The checker
    /// then sees to it that nothing of that transaction was kept. Any other timeout stays an unexpected error.
    pub fn explain_timeouts(&self, history: &mut History) {
        for transaction in &mut history.transactions {
            if matches!(&transaction.outcome, Outcome::Unexpected(error) if error == TIMED_OUT)
                && self.elapsed(transaction.node, transaction.start, transaction.end) >= STATEMENT_TIMEOUT
            {
                transaction.outcome = Outcome::Refused;
            }
        }
    }
}

impl Cluster {
    pub(crate) fn set_clock_speed(&self, node: usize, percent: u32) {
        self.process(node, |process| self.set_speed_of(process, node, percent));
    }

    pub(crate) fn set_speed_of(&self, process: &Process, node: usize, percent: u32) {
        self.note_speed(node, percent);
        process.set_clock_speed(percent.into());
    }

    pub(crate) fn note_speed(&self, node: usize, percent: u32) {
        self.speeds.0.lock().push((self.workload.now(), node, percent));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_time_in_which_its_own_clock_raced_counts_for_more() {
        let speeds = Speeds(Mutex::new(vec![(secs(10), 0, 1500), (secs(14), 0, 100)]));
        assert_eq!(speeds.elapsed(0, secs(9), secs(15)), secs(62));
        assert_eq!(speeds.elapsed(0, secs(11), secs(12)), secs(15));
        assert_eq!(speeds.elapsed(0, secs(14), secs(20)), secs(6));
        assert_eq!(speeds.elapsed(1, secs(9), secs(15)), secs(6));
    }
}
