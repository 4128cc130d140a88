//! The threads that serve requests, and how busy they are.
//!
//! No task may block its worker to take it out of service. tokio keeps the tasks that have used up their turn in a
//! list that only their own worker can reach, so they would wait for as long as it did.

use std::{
    io,
    sync::Arc,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use tokio::runtime::{Builder, Runtime};

/// The worker threads of one runtime.
pub struct Workers {
    count: usize,
    state: Mutex<State>,
}

struct State {
    /// How many workers are not parked.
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
        let state = Mutex::new(State { running: count, busy: Duration::ZERO, counted_at: Instant::now() });
        let workers = Arc::new(Self { count, state });
        let (parking, unparking) = (workers.clone(), workers.clone());
        builder.on_thread_park(move || parking.state.lock().count_time().running -= 1);
        builder.on_thread_unpark(move || unparking.state.lock().count_time().running += 1);
        Ok((builder.worker_threads(count).build()?, workers))
    }

    /// How long the average worker has had tasks to run.
    pub fn busy_time(&self) -> Duration {
        self.state.lock().count_time().busy / self.count as u32
    }
}

#[cfg(test)]
mod tests {
    use std::sync::{
        atomic::{AtomicBool, Ordering::Relaxed},
        mpsc,
    };

    use super::*;

    #[test]
    fn a_task_that_has_used_up_its_turn_runs_again_while_most_workers_are_spare() {
        let mut builder = Builder::new_multi_thread();
        let start = |_| Workers::start(builder.global_queue_interval(3), 16).unwrap().0;
        let (runtimes, is_over) = (Vec::from_iter((0..4).map(start)), Arc::new(AtomicBool::new(false)));
        let (ended, ends) = mpsc::channel();
        for runtime in runtimes.iter().chain(&runtimes) {
            let (is_over, ended) = (is_over.clone(), ended.clone());
            runtime.spawn(async move {
                while !is_over.load(Relaxed) {
                    tokio::task::yield_now().await;
                }
                ended.send(())
            });
        }
        std::thread::sleep(Duration::from_secs(1));
        is_over.store(true, Relaxed);
        let all_end = (0..2 * runtimes.len()).all(|_| ends.recv_timeout(Duration::from_secs(30)).is_ok());
        runtimes.into_iter().for_each(Runtime::shutdown_background);
        assert!(all_end, "a task was left with a worker that never runs it");
    }
}
