//! Keeps as few worker threads in service as the load needs.
//!
//! tokio wakes an idle worker whenever two tasks are ready. A node with four workers and work for two
//! therefore has all four falling asleep and waking up, each time with a cold cache, and a transaction costs
//! a third more than it does on two. So the spare workers are put on *standby*, where tokio cannot wake them,
//! and are called back when those in service have no idle time left.
//!
//! tokio cannot resize its pool, so a worker goes on standby by running a task that blocks it.

use std::{
    io,
    sync::Arc,
    time::{Duration, Instant},
};

use parking_lot::{Condvar, Mutex};
use tokio::runtime::{Builder, Handle, Runtime};

/// With two, one long poll does not hold up every socket and timer.
const FEWEST_IN_SERVICE: usize = 2;
/// The load is measured over this long. It spans several log writes, since each wakes a crowd of tasks.
const PERIOD: Duration = Duration::from_millis(40);
/// More workers are called back after one period in which those in service were this busy.
const SATURATED: f64 = 0.97;
/// Workers are put on standby if the rest would have been at most this busy over `PERIODS_TO_SHRINK`.
const COMFORTABLE: f64 = 0.9;
const PERIODS_TO_SHRINK: u32 = 5;

/// The worker threads of one runtime.
pub struct Workers {
    count: usize,
    state: Mutex<State>,
    recalled: Condvar,
}

struct State {
    /// How many workers should be in service.
    wanted: usize,
    on_standby: usize,
    /// How many workers are neither parked by tokio nor on standby.
    running: usize,
    /// The time that all workers together had spent running, at `counted_at`.
    busy: Duration,
    counted_at: Instant,
}

impl State {
    /// Brings `busy` up to date. It must be called before `running` changes.
    fn count_time(&mut self) -> &mut Self {
        let now = Instant::now();
        self.busy += (now - self.counted_at) * self.running as u32;
        self.counted_at = now;
        self
    }
}

impl Workers {
    /// Builds a runtime with `count` workers.
    pub fn start(builder: &mut Builder, count: usize) -> io::Result<(Runtime, Arc<Self>)> {
        let (busy, counted_at) = (Duration::ZERO, Instant::now());
        let state = Mutex::new(State { wanted: count, on_standby: 0, running: count, busy, counted_at });
        let workers = Arc::new(Self { count, state, recalled: Condvar::new() });
        let (parking, unparking) = (workers.clone(), workers.clone());
        builder.on_thread_park(move || parking.state.lock().count_time().running -= 1);
        builder.on_thread_unpark(move || unparking.state.lock().count_time().running += 1);
        let runtime = builder.worker_threads(count).build()?;
        if count > FEWEST_IN_SERVICE {
            // It has a thread of its own, so that it acts even if every worker in service is stuck.
            let (workers, handle) = (workers.clone(), runtime.handle().clone());
            std::thread::Builder::new().name("standby".into()).spawn(move || workers.follow_load(&handle))?;
        }
        Ok((runtime, workers))
    }

    /// How long the average worker has had tasks to run, counting those on standby as idle.
    pub fn busy_time(&self) -> Duration {
        self.state.lock().count_time().busy / self.count as u32
    }

    fn follow_load(self: Arc<Self>, runtime: &Handle) -> ! {
        let mut sizer = Sizer::new(self.count);
        loop {
            let (began, busy_before) = (Instant::now(), self.busy_time());
            std::thread::sleep(PERIOD);
            let load = (self.busy_time() - busy_before).div_duration_f64(began.elapsed()) * self.count as f64;
            let wanted = sizer.observe(load);
            let mut state = self.state.lock();
            if wanted > std::mem::replace(&mut state.wanted, wanted) {
                self.recalled.notify_all();
            }
            let spare = (self.count - state.on_standby).saturating_sub(wanted);
            drop(state);
            (0..spare).for_each(|_| drop(runtime.spawn(self.clone().stand_by())));
        }
    }

    /// Blocks the worker that runs it, for as long as that worker is not needed.
    async fn stand_by(self: Arc<Self>) {
        // This lets the worker's own queue empty first. Others can steal whatever is left there.
        tokio::task::yield_now().await;
        // They cannot steal the task that is due to run next, so an empty task takes its place. Displacing a
        // task also wakes a parked worker, which takes over the sockets and timers if this one was polling them.
        (0..2).for_each(|_| drop(tokio::spawn(async {})));
        let mut state = self.state.lock();
        state.on_standby += 1;
        state.count_time().running -= 1;
        self.recalled.wait_while(&mut state, |state| self.count - state.on_standby >= state.wanted);
        state.on_standby -= 1;
        state.count_time().running += 1;
    }
}

/// Decides how many workers should be in service: more at once, and fewer only after a while.
struct Sizer {
    most: usize,
    wanted: usize,
    /// The loads of the periods since the last decision.
    loads: Vec<f64>,
}

impl Sizer {
    fn new(most: usize) -> Self {
        Self { most, wanted: most, loads: Vec::new() }
    }

    /// `load` is how many workers were running, on average, during the last period.
    fn observe(&mut self, load: f64) -> usize {
        self.loads.push(load);
        if load > SATURATED * self.wanted as f64 {
            self.wanted = self.most.min(self.wanted + self.wanted / 2);
            self.loads.clear();
        } else if self.loads.len() == PERIODS_TO_SHRINK as usize {
            let mean = self.loads.drain(..).sum::<f64>() / f64::from(PERIODS_TO_SHRINK);
            self.wanted = ((mean / COMFORTABLE).ceil() as usize).clamp(FEWEST_IN_SERVICE, self.wanted);
        }
        self.wanted
    }
}

#[cfg(test)]
mod tests {
    use std::sync::{Barrier, mpsc};

    use super::*;

    #[test]
    fn workers_are_added_after_one_full_period_and_removed_after_several_easy_ones() {
        let mut sizer = Sizer::new(8);
        let mut after = |loads: &[f64]| loads.iter().map(|&load| sizer.observe(load)).last().unwrap();
        assert_eq!(after(&[0.1; 4]), 8);
        assert_eq!(after(&[0.1]), 2);
        assert_eq!(after(&[1.9; 10]), 2, "busy, but not saturated");
        assert_eq!([after(&[2.0]), after(&[3.0]), after(&[4.0]), after(&[6.0])], [3, 4, 6, 8]);
        assert_eq!(after(&[3.0; 5]), 4);
    }

    #[test]
    fn spare_workers_stand_by_while_timers_fire_and_all_come_back_when_the_rest_are_stuck() {
        const COUNT: usize = 6;
        let (runtime, workers) = Workers::start(Builder::new_multi_thread().enable_all(), COUNT).unwrap();
        for _ in 0..3 {
            let (began, workers) = (Instant::now(), workers.clone());
            let shrunk = runtime.spawn(async move {
                while workers.state.lock().on_standby < COUNT - FEWEST_IN_SERVICE {
                    assert!(began.elapsed() < Duration::from_secs(30), "idle workers stayed in service");
                    tokio::time::sleep(PERIOD).await;
                }
            });
            runtime.block_on(shrunk).unwrap();

            // No task passes the barrier until every worker is running one.
            let (barrier, (passed, has_passed)) = (Arc::new(Barrier::new(COUNT)), mpsc::channel());
            for _ in 0..COUNT {
                let (barrier, passed) = (barrier.clone(), passed.clone());
                runtime.spawn(async move { passed.send(barrier.wait()) });
            }
            assert!((0..COUNT).all(|_| has_passed.recv_timeout(Duration::from_secs(30)).is_ok()));
        }
        runtime.shutdown_background();
    }
}
