//! The operating system's clock and randomness, and threads: a node's own, or in any other process tokio's.

use std::{
    cell::Cell,
    sync::{Arc, LazyLock, OnceLock},
    time::{Duration, SystemTime},
};

use futures::future::BoxFuture;
use tokio::runtime::{Builder, Runtime};

use crate::{Debts, Instant, Machine, Stalled, Work, scheduler::Scheduler, stalls};

static SCHEDULER: OnceLock<Arc<Scheduler>> = OnceLock::new();

/// Starts the threads of a node's process. They run the tasks of every [`RealMachine`], and drive `runtime`, which must have no
/// workers of its own.
pub fn start_serving(runtime: Runtime, threads: usize, on_start: fn()) -> std::io::Result<()> {
    let scheduler = Scheduler::start(runtime, threads, on_start)?;
    assert!(SCHEDULER.set(scheduler).is_ok(), "a process starts serving once");
    Ok(())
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
        stalls::thread_time()
    }

    fn recent_thread_time(&self, now: Instant) -> Duration {
        thread_local! {
            static READING: Cell<Option<(std::time::Instant, Duration)>> = const { Cell::new(None) };
        }
        let now = self.started + now.0;
        let recent = READING.get().filter(|&(at, _)| now - at < Debts::BRIEF / 2);
        let reading = recent.unwrap_or_else(|| (now, stalls::thread_time()));
        READING.set(Some(reading));
        reading.1
    }

    fn processor_time(&self) -> Duration {
        rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime).try_into().unwrap_or_default()
    }

    fn wall_micros(&self) -> i64 {
        SystemTime::UNIX_EPOCH.elapsed().map_or(0, |since| since.as_micros() as i64)
    }

    fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()> {
        Box::pin(tokio::time::sleep(duration))
    }

    fn spawn(&self, task: BoxFuture<'static, ()>) {
        self.spawn_for(Work::Node, task);
    }

    fn spawn_for(&self, work: Work, task: BoxFuture<'static, ()>) {
        match SCHEDULER.get() {
            Some(scheduler) => scheduler.spawn(work, task),
            None => drop(self.runtime.spawn(task)),
        }
    }

    fn offload(&self, work: Box<dyn FnOnce() + Send>) {
        self.runtime.spawn_blocking(work);
    }

    fn offload_for_tenant(&self, work: Box<dyn FnOnce() + Send>) {
        FOR_TENANTS.spawn_blocking(work);
    }

    fn threads(&self) -> usize {
        SCHEDULER.get().map_or_else(|| self.runtime.metrics().num_workers(), |scheduler| scheduler.threads)
    }

    fn random(&self) -> u64 {
        rand::random()
    }

    fn secret(&self) -> [u8; 32] {
        // This generator is ChaCha, seeded by the operating system.
        let mut secret = [0; 32];
        rand::fill(&mut secret);
        secret
    }

    fn backlog(&self) -> usize {
        SCHEDULER.get().map_or(0, |scheduler| scheduler.backlog())
    }

    fn busy_time(&self) -> Duration {
        SCHEDULER.get().map_or(Duration::ZERO, |scheduler| scheduler.busy_time())
    }

    fn stalled_time(&self) -> Stalled {
        SCHEDULER.get().map_or(Stalled::default(), |scheduler| Stalled {
            threads: scheduler.stalls.total(),
            process: scheduler.stops.total(),
        })
    }
}
