//! How fast each node's clock has run. A node times statements by it, so one that races rightly ends them early.

use std::time::Duration;

use lab::history::{History, Outcome};
use parking_lot::Mutex;

use crate::{Cluster, executor::Process, secs};

/// The default, which the workload leaves alone.
const STATEMENT_TIMEOUT: Duration = secs(60);
const TIMED_OUT: &str = "57014 canceling statement due to statement timeout";
/// The most that one jump of the clock may cost a statement.
const JUMP_COSTS: Duration = secs(5);

#[derive(Default)]
pub struct Speeds {
    /// In order: when, on which node, and to how many percent.
    changes: Mutex<Vec<(Duration, usize, u32)>>,
    /// When, on which node, and how far ahead.
    jumps: Mutex<Vec<(Duration, usize, Duration)>>,
}

impl Speeds {
    /// What a node's clock counted between two times.
    fn elapsed(&self, node: usize, start: Duration, end: Duration) -> Duration {
        let (mut counted, mut since, mut percent) = (Duration::ZERO, start, 100);
        for &(at, _, next) in self.changes.lock().iter().filter(|change| change.1 == node) {
            let at = at.clamp(start, end);
            counted += (at - since) * percent / 100;
            (since, percent) = (at, next);
        }
        let jumps = self.jumps.lock();
        let jumps = jumps.iter().filter(|(at, jumper, _)| *jumper == node && (start..end).contains(at));
        counted + (end - since) * percent / 100 + jumps.map(|jump| jump.2.min(JUMP_COSTS)).sum::<Duration>()
    }

    /// Whether `error` is a timeout, the whole of which had passed on the clock of the client's node.
    pub fn explain(&self, error: &str, node: usize, start: Duration, end: Duration) -> bool {
        // The record of a copy has its name before the error, and the times of its creation.
        let error = error.split_once(": creating it gave ").map_or(error, |(_, error)| error);
        error == TIMED_OUT && self.elapsed(node, start, end) >= STATEMENT_TIMEOUT
    }

    /// Takes such a timeout for a refusal. The checker then sees to it that nothing of that transaction was kept.
    /// Any other timeout stays an unexpected error.
    pub fn explain_timeouts(&self, history: &mut History) {
        let readings = history.past.readings.iter_mut().map(|reading| &mut reading.transaction);
        for transaction in history.transactions.iter_mut().chain(readings) {
            if let Outcome::Unexpected(error) = &transaction.outcome
                && self.explain(error, transaction.node, transaction.start, transaction.end)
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
        self.speeds.changes.lock().push((self.workload.now(), node, percent));
    }

    pub(crate) fn jump_clocks(&self, node: usize, ahead: Duration, wall_micros: i64) {
        self.process(node, |process| {
            self.speeds.jumps.lock().push((self.workload.now(), node, ahead));
            process.jump_clocks(ahead, wall_micros);
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_time_in_which_its_own_clock_raced_counts_for_more() {
        let changes = Mutex::new(vec![(secs(10), 0, 1500), (secs(14), 0, 100)]);
        let speeds = Speeds { changes, jumps: Mutex::new(vec![(secs(30), 0, secs(1000))]) };
        assert_eq!(speeds.elapsed(0, secs(9), secs(15)), secs(62));
        assert_eq!(speeds.elapsed(0, secs(11), secs(12)), secs(15));
        assert_eq!(speeds.elapsed(0, secs(14), secs(20)), secs(6));
        assert_eq!(speeds.elapsed(1, secs(9), secs(15)), secs(6));
        assert_eq!(speeds.elapsed(0, secs(29), secs(31)), secs(7));
        assert_eq!(speeds.elapsed(1, secs(29), secs(31)), secs(2));
    }
}
