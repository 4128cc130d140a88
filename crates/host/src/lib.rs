//! The world as a node sees it: a clock, randomness, tasks and a network.
//!
//! Node code takes all four from a [`Host`] and never from the operating system, so that a seed
//! can replay a whole cluster. For the same reason it uses [`Map`] and [`Set`], whose order does
//! not vary between runs, and only `biased` selects.

mod fair;
mod lanes;
mod network;
mod paused;
mod real;
mod scheduler;
mod stalls;
mod time;
pub mod units;
mod usage;

use std::{sync::Arc, time::Duration};

pub use fair::{
    Admission, Counted, Debts, FairQueue, Queued, Stage, TenantThreads, Thread, Turn, UnderWay, give_way,
};
use futures::{FutureExt, future::BoxFuture};
pub use lanes::{Lanes, Pushed};
pub use network::{Access, ConnectError, LONGEST_SILENCE, Network, Outgoing, Stream, Tcp, bind, set_options};
pub use real::{RealMachine, start_serving};
pub use stalls::Stalled;
pub use time::{Instant, LOG_EVERY, POLL_EVERY, REST_AFTER_FAILURE, TICK, WarningLimit};
use tokio::sync::{SetOnce, oneshot};
pub use usage::Usage;

/// For every thread that may parse, bind or run a statement. It holds the highest tree that `sql` lets through, with
/// as much to spare. Only the part that is used takes memory.
pub const STACK_BYTES: usize = 128 << 20;

pub type Map<K, V> = rustc_hash::FxHashMap<K, V>;
pub type Set<K> = rustc_hash::FxHashSet<K>;

/// What a task does. Those of one kind run the same code, so it pays to run them one after another.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Work {
    /// Links, logs and all else that others may be waiting for.
    Node,
    Sessions,
    Reads,
    Writes,
    /// Coordinating transactions across shards, and running their parts.
    Payments,
    /// Statements of interactive transactions.
    Steps,
}

impl Work {
    const ALL: [Self; 6] =
        [Self::Node, Self::Sessions, Self::Reads, Self::Writes, Self::Payments, Self::Steps];
}

/// What a real or simulated machine provides.
pub trait Machine: Send + Sync + 'static {
    /// A monotonic clock. It decides when to act, never what is true.
    fn now(&self) -> Instant;
    /// A monotonic clock that also counts the time for which the machine was suspended. Leased reads trust
    /// its rate, and nothing else trusts any clock.
    fn uptime(&self) -> Duration {
        self.now().0
    }
    /// The processor time that the calling thread has used.
    fn thread_time(&self) -> Duration {
        self.now().0
    }
    /// The same, but it may be from half a [brief](Debts::BRIEF) turn before `now`, which spares a busy thread most system calls.
    fn recent_thread_time(&self, now: Instant) -> Duration {
        now.0
    }
    /// Microseconds since 1970, for SQL's `now()` and for people. It may jump.
    fn wall_micros(&self) -> i64;
    fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()>;
    fn spawn(&self, task: BoxFuture<'static, ()>);
    fn spawn_for(&self, _: Work, task: BoxFuture<'static, ()>) {
        self.spawn(task);
    }
    /// Runs work that blocks or computes for long, away from the threads that serve requests.
    fn offload(&self, work: Box<dyn FnOnce() + Send>);
    /// The same for a tenant's work, on threads that the node's own work never waits for.
    fn offload_for_tenant(&self, work: Box<dyn FnOnce() + Send>) {
        self.offload(work);
    }
    fn random(&self) -> u64;
    /// Bits that nobody can guess, for SQL's keys, salts and uuids. A simulated machine has nothing to hide.
    fn secret(&self) -> [u8; 32];
    /// How many threads serve requests.
    fn threads(&self) -> usize {
        1
    }
    /// Tasks per thread that are ready to run. Always zero on a machine where work takes no time.
    fn backlog(&self) -> usize {
        0
    }
    /// How long the average thread has had tasks to run, since the start.
    fn busy_time(&self) -> Duration {
        Duration::ZERO
    }
    /// What all threads together have been given of the processors. Unlike the busy time, it stands still in a pause.
    fn processor_time(&self) -> Duration {
        Duration::ZERO
    }
    fn stalled_time(&self) -> Stalled {
        Stalled::default()
    }
}

/// A handle on the machine. Its [duties](Host::duty) end when it is [stopped](Host::stop), and its
/// other tasks do not.
#[derive(Clone)]
pub struct Host {
    machine: Arc<dyn Machine>,
    stopped: Arc<SetOnce<()>>,
}

impl Host {
    pub fn new(machine: Arc<dyn Machine>) -> Self {
        Self { machine, stopped: Arc::default() }
    }

    /// The machine we are running on. Call it inside a tokio runtime.
    pub fn real() -> Self {
        Self::new(Arc::new(RealMachine::new()))
    }

    /// The same machine, with a set of duties that can be stopped on its own.
    pub fn scope(&self) -> Self {
        Self::new(self.machine.clone())
    }

    /// Ends every [duty](Host::duty) of this scope at its next await.
    pub fn stop(&self) {
        let _ = self.stopped.set(());
    }

    pub fn is_stopped(&self) -> bool {
        self.stopped.initialized()
    }

    pub async fn stopped(&self) {
        self.stopped.wait().await;
    }

    pub fn now(&self) -> Instant {
        self.machine.now()
    }

    pub fn thread_time(&self) -> Duration {
        self.machine.thread_time()
    }

    pub fn uptime(&self) -> Duration {
        self.machine.uptime()
    }

    pub fn wall_micros(&self) -> i64 {
        self.machine.wall_micros()
    }

    pub fn random(&self) -> u64 {
        self.machine.random()
    }

    pub fn secret(&self) -> [u8; 32] {
        self.machine.secret()
    }

    pub fn threads(&self) -> usize {
        self.machine.threads()
    }

    pub fn backlog(&self) -> usize {
        self.machine.backlog()
    }

    pub fn busy_time(&self) -> Duration {
        self.machine.busy_time()
    }

    pub fn processor_time(&self) -> Duration {
        self.machine.processor_time()
    }

    pub fn stalled_time(&self) -> Stalled {
        self.machine.stalled_time()
    }

    /// A duration between half and one and a half times `mean`, so that nodes do not act in step.
    pub fn jitter(&self, mean: Duration) -> Duration {
        mean.mul_f64(0.5 + (self.random() % 1024) as f64 / 1024.0)
    }

    pub fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()> {
        self.machine.sleep(duration)
    }

    pub fn sleep_until(&self, deadline: Instant) -> BoxFuture<'static, ()> {
        self.sleep(deadline - self.now())
    }

    /// `None` if `limit` passes first. Work that is ready at once costs no timer.
    pub async fn timeout<T>(&self, limit: Duration, work: impl Future<Output = T>) -> Option<T> {
        tokio::select! {
            biased;
            done = work => Some(done),
            () = async { self.sleep(limit).await } => None,
        }
    }

    /// Starts a task that ends by itself.
    pub fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.machine.spawn(Box::pin(task));
    }

    /// The same for a client's work.
    pub fn spawn_for(&self, work: Work, task: impl Future<Output = ()> + Send + 'static) {
        self.machine.spawn_for(work, Box::pin(task));
    }

    /// The same, but it runs here until it first has to wait. So one that never has to costs no task.
    pub fn begin_for(&self, work: Work, task: impl Future<Output = ()> + Send + 'static) {
        let mut task = Box::pin(task);
        if (&mut task).now_or_never().is_none() {
            self.machine.spawn_for(work, task);
        }
    }

    /// Starts a task that also ends when this scope is stopped.
    pub fn duty(&self, task: impl Future<Output = ()> + Send + 'static) {
        let stopped = self.stopped.clone();
        self.spawn(async move {
            tokio::select! {
                biased;
                _ = stopped.wait() => {}
                () = task => {}
            }
        });
    }

    /// Runs blocking or long work on another thread. The work finishes even if the caller gives up.
    /// Work that a client can lengthen belongs on [`TenantThreads`] instead.
    pub fn offload<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> impl Future<Output = T> {
        self.hand_over(Machine::offload, work)
    }

    /// The same at a tenant's priority, for copying what it has already been allowed to hold in memory.
    pub fn offload_for_tenant<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> impl Future<Output = T> {
        self.hand_over(Machine::offload_for_tenant, work)
    }

    async fn hand_over<T: Send + 'static>(
        &self,
        offload: impl FnOnce(&(dyn Machine + 'static), Box<dyn FnOnce() + Send>),
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let (done, result) = oneshot::channel();
        offload(&*self.machine, Box::new(move || drop(done.send(work()))));
        // Only a machine that is shutting down drops work, and the caller goes with it.
        let Ok(value) = result.await else { return std::future::pending().await };
        value
    }
}
