//! Runs every task of every machine on one thread, in an order that the seed decides.
//!
//! Time passes only here: a little with each poll, so that timers fall between the steps of a busy
//! node, and in one leap when nothing is ready. A [`Process`] is a set of tasks with a clock of its
//! own, and can be paused or killed between any two polls.

use std::{
    cell::Cell,
    collections::BTreeMap,
    mem,
    panic::{AssertUnwindSafe, catch_unwind},
    pin::{Pin, pin},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    task::{Context, Poll, Wake, Waker},
    time::Duration,
};

use futures::future::{BoxFuture, poll_fn};
use host::{Host, Instant, Machine, Map};
use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{Dice, clock::Clock, micros, millis};

/// The process that holds the bucket, the clients and the script. Its clock is the true one.
const WORLD: usize = 0;
const MAIN_TASK: u64 = 0;
/// Far more than any run needs, so reaching it means that some task is spinning.
const MOST_POLLS: u64 = 20_000_000;
/// The first of January 2027, in microseconds.
const WALL_START: i64 = 1_798_761_600_000_000;

thread_local! {
    static POLLING: Cell<(Duration, Option<usize>)> = const { Cell::new((Duration::ZERO, None)) };
}

/// The true time, and the node that is running, for stamping logs.
pub fn polling() -> (Duration, Option<usize>) {
    POLLING.get()
}

type Ready = Arc<Mutex<Vec<Arc<Handle>>>>;

struct Handle {
    task: u64,
    process: usize,
    queued: AtomicBool,
    ready: Ready,
}

impl Wake for Handle {
    fn wake(self: Arc<Self>) {
        if !self.queued.swap(true, Relaxed) {
            self.ready.lock().push(self.clone());
        }
    }
}

struct Tenant {
    node: Option<usize>,
    clock: Clock,
    wall_offset: i64,
    uptime_offset: Duration,
    paused_at: Option<Duration>,
    /// Its pauses together.
    stalled: Duration,
    /// Added to the time that a long statement takes.
    long_work: Duration,
    /// How long it has been [kept busy](Process::toil).
    toiled: Duration,
    /// A long statement kills it, as one that overflows a stack would.
    dies_of_long_work: bool,
    /// By what its own clock must read.
    timers: BTreeMap<(Duration, u64), Waker>,
    tasks: Map<u64, BoxFuture<'static, ()>>,
    /// Tasks that were woken while it was paused.
    parked: Vec<Arc<Handle>>,
}

#[derive(Default)]
struct State {
    now: Duration,
    /// Numbers processes, tasks and timers.
    serial: u64,
    living: BTreeMap<usize, Tenant>,
    /// No timer of a running process is due before this, so most polls need not look at them all.
    timers_sleep_until: Duration,
    trace: u64,
    first_panic: Option<String>,
    work_is_free: bool,
    queueing: Duration,
    is_encrypted: bool,
}

impl State {
    fn number(&mut self) -> u64 {
        self.serial += 1;
        self.serial
    }

    fn next_timer(&self) -> Option<Duration> {
        let running = self.living.values().filter(|tenant| tenant.paused_at.is_none());
        running.filter_map(|tenant| tenant.clock.reaches(tenant.timers.first_key_value()?.0.0)).min()
    }

    fn set_timer(&mut self, process: usize, key: (Duration, u64), waker: &Waker) {
        let Some(tenant) = self.living.get_mut(&process) else { return };
        tenant.timers.insert(key, waker.clone());
        self.timers_sleep_until =
            self.timers_sleep_until.min(tenant.clock.reaches(key.0).unwrap_or(Duration::MAX));
    }

    fn fire_timers(&mut self) {
        if self.now < self.timers_sleep_until {
            return;
        }
        for tenant in self.living.values_mut().filter(|tenant| tenant.paused_at.is_none()) {
            let reading = tenant.clock.read(self.now);
            while let Some(due) = tenant.timers.first_entry().filter(|first| first.key().0 <= reading) {
                due.remove().wake();
            }
        }
        self.timers_sleep_until = self.next_timer().unwrap_or(Duration::MAX);
    }
}

#[derive(Clone)]
pub struct Executor {
    state: Arc<Mutex<State>>,
    ready: Ready,
    pub dice: Dice,
}

impl Executor {
    pub fn new(seed: u64) -> Self {
        let executor = Self { state: Arc::default(), ready: Ready::default(), dice: Dice::new(seed) };
        executor.admit(WORLD, None);
        executor
    }

    pub fn world(&self) -> Process {
        Process { executor: self.clone(), id: WORLD }
    }

    pub fn start_process(&self, node: usize) -> Process {
        let id = self.state.lock().number() as usize;
        self.admit(id, Some(node));
        Process { executor: self.clone(), id }
    }

    fn admit(&self, id: usize, node: Option<usize>) {
        let mut state = self.state.lock();
        let (long_work, dies_of_long_work, timers, tasks, parked) = Default::default();
        let (clock, wall_offset) = (Clock::starting_at(state.now), state.now.as_micros() as i64);
        state.living.insert(
            id,
            Tenant {
                node,
                clock,
                wall_offset,
                uptime_offset: Duration::ZERO,
                paused_at: None,
                stalled: Duration::ZERO,
                toiled: Duration::ZERO,
                long_work,
                dies_of_long_work,
                timers,
                tasks,
                parked,
            },
        );
    }

    /// Polls then take no time. Otherwise the whole cluster is as fast as one processor.
    pub fn make_work_free(&self) {
        self.state.lock().work_is_free = true;
    }

    /// A node's task then waits so long on average for its turn, as it does on a busy machine.
    pub fn set_queueing(&self, mean: Duration) {
        self.state.lock().queueing = mean;
    }

    pub fn now(&self) -> Duration {
        self.state.lock().now
    }

    pub fn wake_at(&self, time: Duration, waker: Waker) {
        let mut state = self.state.lock();
        let key = (time, state.number());
        state.set_timer(WORLD, key, &waker);
    }

    /// Adds bytes that a node has sent to the trace.
    pub fn witness(&self, bytes: &[u8]) {
        let mut state = self.state.lock();
        let length = bytes.len().to_le_bytes();
        state.trace = xxh3_64_with_seed(if state.is_encrypted { &length } else { bytes }, state.trace);
    }

    /// TLS draws its own randomness, so from now on only the lengths of what is sent are in the trace.
    pub fn expect_encryption(&self) {
        self.state.lock().is_encrypted = true;
    }

    /// A digest of every poll so far, with its time, and of every byte sent.
    pub fn trace(&self) -> u64 {
        self.state.lock().trace
    }

    fn queue(&self, task: u64, process: usize) {
        Arc::new(Handle { task, process, queued: AtomicBool::new(false), ready: self.ready.clone() }).wake();
    }

    pub fn first_panic(&self) -> Option<String> {
        self.state.lock().first_panic.clone()
    }

    /// `None` if `main` never ends: some task is spinning, or the world itself has panicked.
    pub fn block_on<T>(&self, main: impl Future<Output = T>) -> Option<T> {
        let mut main = pin!(main);
        let stride = self.dice.any_scale(micros(1), micros(60));
        let stride = if self.state.lock().work_is_free { Duration::ZERO } else { stride };
        // A thread that the kernel has put aside lets other tasks overtake the one that it holds.
        let preemption = self.dice.pick(&[0.0, 0.001, 0.02]);
        let queueing = self.state.lock().queueing;
        self.queue(MAIN_TASK, WORLD);
        for _ in 0..MOST_POLLS {
            let handle = self.next_ready(stride)?;
            let (task, process) = (handle.task, handle.process);
            let waker = Waker::from(handle);
            let context = &mut Context::from_waker(&waker);
            if process != WORLD && !queueing.is_zero() && self.dice.chance(0.5) {
                self.wake_at(self.now() + self.dice.up_to(2 * queueing), waker);
            } else if process != WORLD && self.dice.chance(preemption) {
                self.wake_at(self.now() + self.dice.any_scale(micros(100), millis(30)), waker);
            } else if task == MAIN_TASK {
                if let Poll::Ready(result) = self.guard(WORLD, || main.as_mut().poll(context))? {
                    return Some(result);
                }
            } else if let Some(mut future) =
                self.with(process, |tenant, _| tenant.tasks.remove(&task)).flatten()
                && self.guard(process, || future.as_mut().poll(context)) == Some(Poll::Pending)
            {
                self.with(process, |tenant, _| tenant.tasks.insert(task, future));
            }
        }
        None
    }

    /// A panic ends its process, as it does in a release build, and the rest go on without it.
    fn guard<T>(&self, process: usize, poll: impl FnOnce() -> T) -> Option<T> {
        let panic = match catch_unwind(AssertUnwindSafe(poll)) {
            Ok(polled) => return Some(polled),
            Err(panic) => panic,
        };
        let message = panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref().copied());
        self.state.lock().first_panic.get_or_insert(message.unwrap_or_default().to_owned());
        Process { executor: self.clone(), id: process }.kill();
        None
    }

    /// Lets time pass until some task may run.
    fn next_ready(&self, stride: Duration) -> Option<Arc<Handle>> {
        let state = &mut *self.state.lock();
        state.now += stride;
        loop {
            state.fire_timers();
            let mut ready = self.ready.lock();
            if ready.is_empty() {
                state.now = state.now.max(state.next_timer()?);
                continue;
            }
            let chosen = self.dice.within(0..ready.len());
            let handle = ready.swap_remove(chosen);
            match state.living.get_mut(&handle.process) {
                Some(tenant) if tenant.paused_at.is_some() => tenant.parked.push(handle),
                Some(tenant) => {
                    handle.queued.store(false, Relaxed);
                    POLLING.set((state.now, tenant.node));
                    let step = handle.task ^ state.now.as_nanos() as u64;
                    state.trace = xxh3_64_with_seed(&step.to_le_bytes(), state.trace);
                    return Some(handle);
                }
                None => {}
            }
        }
    }

    /// `None` if the process is dead.
    fn with<T>(&self, process: usize, act: impl FnOnce(&mut Tenant, Duration) -> T) -> Option<T> {
        let mut state = self.state.lock();
        let State { now, living, .. } = &mut *state;
        if let Some(tenant) = living.get_mut(&process) {
            return Some(act(tenant, *now));
        }
        // `act` may own a task, and dropping a task calls back in here.
        drop(state);
        drop(act);
        None
    }

    /// For a change that may bring a process's timers forward.
    fn retime(&self, process: usize, act: impl FnOnce(&mut Tenant, Duration)) {
        self.with(process, act);
        self.state.lock().timers_sleep_until = Duration::ZERO;
    }

    /// Drops every task, since tasks and the executor keep each other alive.
    pub fn clear(&self) {
        let living = mem::take(&mut self.state.lock().living);
        drop(living);
        self.ready.lock().clear();
    }
}

#[derive(Clone)]
pub struct Process {
    executor: Executor,
    id: usize,
}

impl Process {
    pub fn host(&self) -> Host {
        Host::new(Arc::new(self.clone()))
    }

    pub fn is_alive(&self) -> bool {
        self.executor.with(self.id, |_, _| ()).is_some()
    }

    pub fn is_running(&self) -> bool {
        self.executor.with(self.id, |tenant, _| tenant.paused_at.is_none()) == Some(true)
    }

    /// A pause can begin in the middle of a poll. Whatever leaves the process waits here first.
    pub fn poll_running(&self, context: &mut Context) -> Poll<()> {
        if self.is_running() {
            return Poll::Ready(());
        }
        context.waker().wake_by_ref();
        Poll::Pending
    }

    pub async fn running(&self) {
        poll_fn(|context| self.poll_running(context)).await;
    }

    pub fn pause(&self) {
        self.executor.with(self.id, |tenant, now| _ = tenant.paused_at.get_or_insert(now));
    }

    pub fn resume(&self) {
        self.executor.retime(self.id, |tenant, now| {
            tenant.stalled += now - tenant.paused_at.take().unwrap_or(now);
            self.executor.ready.lock().append(&mut tenant.parked);
        });
    }

    /// Work takes no simulated time, so this stands in for a backlog. Its tasks wait as in a pause, but it has the processor.
    pub async fn toil(&self, time: Duration) {
        self.pause();
        self.executor.world().sleep(time).await;
        self.executor.with(self.id, |tenant, _| {
            tenant.toiled += time;
            tenant.paused_at = None;
        });
        self.resume();
    }

    /// Counts work as done here, while its tasks go on.
    pub fn charge(&self, time: Duration) {
        self.executor.with(self.id, |tenant, _| tenant.toiled += time);
    }

    pub fn kill(&self) {
        let tenant = self.executor.state.lock().living.remove(&self.id);
        drop(tenant);
    }

    /// A statement takes no simulated time, so this stands in for a slow one.
    pub fn set_long_work(&self, time: Duration) {
        self.executor.with(self.id, |tenant, _| tenant.long_work = time);
    }

    pub fn set_dies_of_long_work(&self, dies: bool) {
        self.executor.with(self.id, |tenant, _| tenant.dies_of_long_work = dies);
    }

    fn work_for(&self, time: Duration, work: Box<dyn FnOnce() + Send>) {
        let delay = self.sleep(time + self.executor.dice.any_scale(micros(10), millis(20)));
        self.spawn(Box::pin(async move {
            delay.await;
            work();
        }));
    }

    pub fn set_clock_speed(&self, percent: u64) {
        self.executor.retime(self.id, |tenant, now| tenant.clock.set_speed(now, percent));
    }

    /// Leased reads can bear this, since it only ends a lease early.
    pub fn jump_uptime(&self, ahead: Duration) {
        self.executor.with(self.id, |tenant, _| tenant.uptime_offset += ahead);
    }

    /// The monotonic clock can only jump ahead, but the wall clock goes either way.
    pub fn jump_clocks(&self, ahead: Duration, wall_micros: i64) {
        self.executor.retime(self.id, |tenant, now| {
            tenant.clock.jump(now, ahead);
            tenant.wall_offset += wall_micros;
        });
    }
}

impl Machine for Process {
    fn now(&self) -> Instant {
        Instant(self.executor.with(self.id, |tenant, now| tenant.clock.read(now)).unwrap_or_default())
    }

    /// No fault holds this clock back, since leased reads trust it. Each process's is up to 8% fast or slow.
    fn uptime(&self) -> Duration {
        let offset = self.executor.with(self.id, |tenant, _| tenant.uptime_offset).unwrap_or_default();
        self.executor.now() * (92 + (self.id * 7 % 17) as u32) / 100 + offset
    }

    fn wall_micros(&self) -> i64 {
        let offset = self.executor.with(self.id, |tenant, _| tenant.wall_offset).unwrap_or_default();
        WALL_START + offset + self.now().0.as_micros() as i64
    }

    fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()> {
        let key = (self.now().0.saturating_add(duration), self.executor.state.lock().number());
        Box::pin(Sleep { process: self.clone(), key })
    }

    fn spawn(&self, task: BoxFuture<'static, ()>) {
        let number = self.executor.state.lock().number();
        self.executor.with(self.id, |tenant, _| tenant.tasks.insert(number, task));
        self.executor.queue(number, self.id);
    }

    fn offload(&self, work: Box<dyn FnOnce() + Send>) {
        self.work_for(Duration::ZERO, work);
    }

    fn offload_for_tenant(&self, work: Box<dyn FnOnce() + Send>) {
        if self.executor.with(self.id, |tenant, _| tenant.dies_of_long_work) == Some(true) {
            // The world does it, since a process cannot end in the middle of its own poll.
            let process = self.clone();
            self.executor.world().spawn(Box::pin(async move { process.kill() }));
            return self.work_for(Duration::from_secs(1), work);
        }
        self.work_for(self.executor.with(self.id, |tenant, _| tenant.long_work).unwrap_or_default(), work);
    }

    fn busy_time(&self) -> Duration {
        self.processor_time()
    }

    fn processor_time(&self) -> Duration {
        self.executor.with(self.id, |tenant, _| tenant.toiled).unwrap_or_default()
    }

    fn stalled_time(&self) -> host::Stalled {
        let paused = self.executor.with(self.id, |tenant, _| tenant.stalled).unwrap_or_default();
        host::Stalled { threads: paused, process: paused }
    }

    fn random(&self) -> u64 {
        self.executor.dice.bits()
    }

    fn secret(&self) -> [u8; 32] {
        std::array::from_fn(|at| self.id.to_le_bytes().get(at).copied().unwrap_or(0))
    }
}

struct Sleep {
    process: Process,
    key: (Duration, u64),
}

impl Future for Sleep {
    type Output = ();

    fn poll(self: Pin<&mut Self>, context: &mut Context) -> Poll<()> {
        let (mut state, process) = (self.process.executor.state.lock(), self.process.id);
        if state.living.get(&process).is_some_and(|tenant| tenant.clock.read(state.now) >= self.key.0) {
            return Poll::Ready(());
        }
        state.set_timer(process, self.key, context.waker());
        Poll::Pending
    }
}

impl Drop for Sleep {
    fn drop(&mut self) {
        self.process.executor.with(self.process.id, |tenant, _| tenant.timers.remove(&self.key));
    }
}
