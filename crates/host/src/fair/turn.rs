//! Times a piece of work that never waits.
//!
//! The clock also counts the time for which its thread had no processor. On a crowded machine that makes ordinary transactions
//! seem long, so the thread's processor time says whether a turn was [brief](Debts::BRIEF). One that was not counts by the clock,
//! or a tenant could have all of a thread that gets only a fifth of a processor.

use std::time::Duration;

use super::Debts;
use crate::{Host, Instant};

/// It must end on the thread that it began on, with no await between.
#[derive(Clone, Copy)]
pub struct Turn {
    began: Instant,
    /// What its thread had used, then or shortly before.
    used: Duration,
}

impl Turn {
    pub fn begin(host: &Host) -> Self {
        let began = host.now();
        Self { began, used: host.machine.recent_thread_time(began) }
    }

    pub fn elapsed(&self, host: &Host) -> Duration {
        host.now() - self.began
    }

    /// It is longer than a brief turn only if the work was.
    pub fn time_taken(&self, host: &Host) -> Duration {
        self.time_taken_by(host, 1)
    }

    /// The same for so many transactions together, each of which may take a brief turn.
    pub fn time_taken_by(&self, host: &Host, transactions: usize) -> Duration {
        let (elapsed, brief) = (self.elapsed(host), Debts::BRIEF * transactions.max(1) as u32);
        if elapsed <= brief {
            return elapsed;
        }
        let used = host.thread_time().saturating_sub(self.used);
        if used <= brief { used } else { elapsed }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_stall_counts_only_in_a_turn_that_is_long_without_it() {
        let (host, long) = (Host::real(), 100 * Debts::BRIEF);
        let compute = || {
            let used = host.thread_time();
            while host.thread_time() - used < long {}
        };
        compute();
        let turn = Turn::begin(&host);
        std::thread::sleep(long);
        assert!(turn.time_taken_by(&host, 50) <= long / 2);
        compute();
        assert!(turn.time_taken_by(&host, 50) >= 2 * long);
    }
}
