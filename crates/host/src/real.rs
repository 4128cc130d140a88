//! The operating system's clock and randomness, and tokio's threads.

use std::{
    sync::{Arc, LazyLock, OnceLock},
    time::{Duration, SystemTime},
};

use futures::future::BoxFuture;
use tokio::runtime::{Builder, Runtime};

use crate::{Instant, Machine, workers::Workers};

static WORKERS: OnceLock<Arc<Workers>> = OnceLock::new();

/// Builds the process's one runtime for serving requests.
pub fn start_runtime(builder: &mut Builder, threads: usize) -> std::io::Result<Runtime> {
    let (runtime, workers) = Workers::start(builder, threads)?;
    assert!(WORKERS.set(workers).is_ok(), "a process has one runtime that serves requests");
    Ok(runtime)
}

/// Used only for its pool of blocking threads. [`TenantThreads`](crate::TenantThreads) bounds how many are busy.
static FOR_TENANTS: LazyLock<Runtime> = LazyLock::new(|| {
    let mut builder = Builder::new_current_thread();
    builder.thread_name("tenant").thread_stack_size(crate::STACK_BYTES).on_thread_start(lower_priority);
    builder.build().expect("a runtime without timers or sockets asks nothing of the system")
});

/// Ten steps leave a thread a tenth of a core that a serving thread wants too. It may hold its
/// database's lock, so it must not starve altogether. Only on Linux is priority a thread's own.
fn lower_priority() {
    #[cfg(target_os = "linux")]
    let _ = rustix::process::nice(10);
}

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

    fn uptime(&self) -> Duration {
        // Linux stops its monotonic clock while the machine is suspended, and macOS does not.
        #[cfg(target_os = "linux")]
        let clock = rustix::time::ClockId::Boottime;
        #[cfg(not(target_os = "linux"))]
        let clock = rustix::time::ClockId::Monotonic;
        rustix::time::clock_gettime(clock).try_into().expect("a monotonic clock is never negative")
    }

    fn thread_time(&self) -> Duration {
        rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime).try_into().unwrap_or_default()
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

    fn offload_for_tenant(&self, work: Box<dyn FnOnce() + Send>) {
        FOR_TENANTS.spawn_blocking(work);
    }

    fn threads(&self) -> usize {
        self.runtime.metrics().num_workers()
    }

    fn random(&self) -> u64 {
        rand::random()
    }

    fn secret(&self) -> [u8; 32] {
        // This generator is ChaCha, seeded by the operating system.
        rand::random()
    }

    fn backlog(&self) -> usize {
        let metrics = self.runtime.metrics();
        metrics.global_queue_depth() / metrics.num_workers()
    }

    fn busy_time(&self) -> Duration {
        WORKERS.get().map_or(Duration::ZERO, |workers| workers.busy_time())
    }
}
