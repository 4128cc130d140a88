//! A machine for the tests of one part: tokio's clock, which the test pauses, and no other threads.

use std::{sync::Arc, time::Duration};

use futures::future::BoxFuture;
use parking_lot::Mutex;

use crate::{Host, Instant, Machine};

struct Paused<R> {
    started: tokio::time::Instant,
    random: Mutex<R>,
}

impl Host {
    /// Call it inside a single-threaded tokio runtime that starts paused.
    pub fn paused(random: impl FnMut() -> u64 + Send + 'static) -> Self {
        Self::new(Arc::new(Paused { started: tokio::time::Instant::now(), random: Mutex::new(random) }))
    }
}

impl<R: FnMut() -> u64 + Send + 'static> Machine for Paused<R> {
    fn now(&self) -> Instant {
        Instant(self.started.elapsed())
    }

    fn wall_micros(&self) -> i64 {
        0
    }

    fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()> {
        Box::pin(tokio::time::sleep(duration))
    }

    fn spawn(&self, task: BoxFuture<'static, ()>) {
        tokio::spawn(task);
    }

    fn offload(&self, work: Box<dyn FnOnce() + Send>) {
        tokio::spawn(async { work() });
    }

    fn random(&self) -> u64 {
        self.random.lock()()
    }

    fn secret(&self) -> [u8; 32] {
        [0; 32]
    }
}
