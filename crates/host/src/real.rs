//! The operating system's clock and randomness, and tokio's threads.

use std::time::{Duration, SystemTime};

use futures::future::BoxFuture;

use crate::{Instant, Machine};

pub struct RealMachine {
    started: std::time::Instant,
    runtime: tokio::runtime::Handle,
}

impl RealMachine {
    #[expect(clippy::new_without_default, reason = "it needs a running tokio runtime")]
    pub fn new() -> Self {
        Self { started: std::time::Instant::now(), runtime: tokio::runtime::Handle::current() }
    }
}

impl Machine for RealMachine {
    fn now(&self) -> Instant {
        Instant(self.started.elapsed())
    }

    fn wall_micros(&self) -> i64 {
        SystemTime::UNIX_EPOCH.elapsed().map_or(0, |since| since.as_micros() as i64)
    }

    fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()> {
        Box::pin(tokio::time::sleep(duration))
    }

    fn spawn(&self, task: BoxFuture<'static, ()>) {
        self.runtime.spawn(task);
    }

    fn offload(&self, work: Box<dyn FnOnce() + Send>) {
        self.runtime.spawn_blocking(work);
    }

    fn random(&self) -> u64 {
        rand::random()
    }

    fn backlog(&self) -> usize {
        let metrics = self.runtime.metrics();
        metrics.global_queue_depth() / metrics.num_workers()
    }

    fn busy_time(&self) -> Duration {
        let metrics = self.runtime.metrics();
        let busy = (0..metrics.num_workers()).map(|worker| metrics.worker_total_busy_duration(worker));
        busy.sum::<Duration>() / metrics.num_workers() as u32
    }
}
