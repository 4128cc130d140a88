//! When a node is *on guard* against stalls.
//!
//! Being on guard costs a little processor time, and delays each message a little. So a node is only while its threads do stall,
//! and while it has enough to do that many requests would meet a stall.

use std::time::{Duration, Instant};

/// A stall puts a node on guard for so many times as long. So it always is if it loses one part in so many of a thread's time.
const FOR_EACH_STALL: u32 = 200;
const LONGEST: Duration = Duration::from_secs(10);
/// A transaction is several tasks.
const FEWEST_TASKS_A_SECOND: f64 = 1000.0;
/// Tasks are counted over this long.
const PERIOD: Duration = Duration::from_millis(250);

pub struct Guard {
    until: Instant,
    stalled: Duration,
    /// When this period began, and the count of tasks then.
    period: (Instant, u64),
    is_busy: bool,
}

impl Guard {
    pub fn new(now: Instant) -> Self {
        Self { until: now, stalled: Duration::ZERO, period: (now, 0), is_busy: false }
    }

    /// Both `stalled` and `tasks` are totals since the start.
    pub fn is_needed(&mut self, stalled: Duration, tasks: u64, now: Instant) -> bool {
        let lately = stalled - std::mem::replace(&mut self.stalled, stalled);
        self.until = (self.until.max(now) + lately * FOR_EACH_STALL).min(now + LONGEST);
        let (elapsed, lately) = (now - self.period.0, tasks - self.period.1);
        if elapsed >= PERIOD {
            self.is_busy = lately as f64 >= FEWEST_TASKS_A_SECOND * elapsed.as_secs_f64();
            self.period = (now, tasks);
        }
        self.is_busy && now < self.until
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_node_that_has_work_and_stalls_is_on_guard() {
        for (lost_millis_a_second, tasks_a_second, share) in
            [(0, 50_000, 0.0), (1, 50_000, 0.2), (5, 50_000, 1.0), (400, 2000, 1.0), (400, 500, 0.0)]
        {
            let began = Instant::now();
            let mut guard = Guard::new(began);
            let is_needed = |&millis: &u64| {
                let stalled = Duration::from_millis(millis / 1000 * lost_millis_a_second);
                guard.is_needed(
                    stalled,
                    millis * tasks_a_second / 1000,
                    began + Duration::from_millis(millis),
                )
            };
            let looks = (0..100_000).step_by(10).filter(is_needed).count();
            assert!((looks as f64 / 10_000.0 - share).abs() < 0.02, "{lost_millis_a_second}: {looks}");
        }
    }
}
