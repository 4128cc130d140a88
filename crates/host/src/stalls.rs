//! For how long a node's threads are kept from running.
//!
//! A virtual machine's host may withhold a single processor. Timers then fire on the others, while the thread that was on it
//! keeps a lock, a lane or the sockets. So each serving thread times itself, from when it is called until it rests again.
//! What it spends computing is no stall, since that would be the same on any machine.

use std::{
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::{Duration, Instant},
};

/// Reading a thread's processor time takes a system call, so it is done this often at most.
const PRECISION: Duration = Duration::from_millis(2);
/// Even a machine with processors to spare keeps a thread waiting for less now and then.
const SHORTEST: Duration = Duration::from_millis(4);
/// On a crowded machine threads wait for tens of milliseconds, and far more often in one process than in the next. So only a
/// thread that has slept and then waited this long shows that its process was stopped.
pub const SHORTEST_STOP: Duration = Duration::from_millis(100);

pub fn thread_time() -> Duration {
    rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}

/// For how long threads have been kept from running, since the start.
#[derive(Clone, Copy, Default)]
pub struct Stalled {
    /// Those that serve, while they had work, and one more that always looks out.
    pub threads: Duration,
    /// The process as a whole, for long at a time.
    pub process: Duration,
}

#[derive(Default)]
pub struct Stalls {
    micros: AtomicU64,
}

impl Stalls {
    pub fn note(&self, stall: Duration) {
        if stall >= SHORTEST {
            self.micros.fetch_add(stall.as_micros() as u64, Relaxed);
        }
    }

    pub fn total(&self) -> Duration {
        Duration::from_micros(self.micros.load(Relaxed))
    }
}

/// One thread's.
pub struct Stopwatch {
    lap_began: Instant,
    /// For how long the thread has been at work since it had used so much processor time.
    worked: Duration,
    used: Duration,
}

impl Stopwatch {
    pub fn new() -> Self {
        Self { lap_began: Instant::now(), worked: Duration::ZERO, used: thread_time() }
    }

    /// After a rest. Returns the time.
    pub fn restart(&mut self) -> Instant {
        self.lap_began = Instant::now();
        self.lap_began
    }

    /// For how much of its latest work the thread had no processor.
    pub fn lap(&mut self, now: Instant) -> Duration {
        self.worked += now - std::mem::replace(&mut self.lap_began, now);
        if self.worked < PRECISION {
            return Duration::ZERO;
        }
        let before = std::mem::replace(&mut self.used, thread_time());
        std::mem::take(&mut self.worked).saturating_sub(self.used.saturating_sub(before))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn computing_and_resting_are_no_stalls() {
        let (mut stopwatch, time) = (Stopwatch::new(), 20 * PRECISION);
        std::thread::sleep(time);
        let (began, used) = (stopwatch.restart(), thread_time());
        while thread_time() - used < time {}
        let now = Instant::now();
        assert!(stopwatch.lap(now) <= (now - began).saturating_sub(time));
    }
}
