//! Decides which of a node's tasks runs next, and on how many threads.
//!
//! A transaction's code and data are far larger than a core's cache, so much of its time is spent waiting for memory. A
//! general scheduler makes that worse. It wakes another thread whenever two tasks are ready, so all of them keep falling
//! asleep and waking up cold, and it mixes all kinds of work on each. Here tasks queue by [kind](Work), and a thread takes
//! many of one kind in a row. Others leave that kind to it for as long as it keeps up, or each would have to load the same code.
//! Only as many threads *run* as the recent load needs, and the last to sleep is the first to wake.
//!
//! A busy node also works in *rounds*: it looks at its sockets only once in each, so that more of each kind has gathered, and no
//! sender has to wake it. That delays each message, so rounds grow with the load, and a node with time to spare has none.
//! An interactive transaction would meet such delays dozens of times, with rows locked. So a node that runs many [hurries](State::hurries).
//!
//! No task belongs to a thread, so one that sleeps or is held up strands nothing. Sockets, timers and the S3 client's
//! connections are tokio's. It has no threads: ours take turns to *drive* it, and the last one awake waits there.
//!
//! A virtual machine's host withholds one processor at a time, and nobody can take tokio from a thread that waits there. So a node
//! whose threads stall is [on guard](guard): it always works in rounds, and no thread waits in tokio. *Guards* keep
//! looking for a thread that is held up, and call another in its place. Only the task that it was running waits for it.

mod guard;
mod state;
#[cfg(test)]
mod tests;

use std::{
    cell::Cell,
    collections::VecDeque,
    future::poll_fn,
    sync::Arc,
    task::{Poll, Waker},
    thread,
    time::{Duration, Instant},
};

use async_task::Runnable;
use futures::future::BoxFuture;
use parking_lot::{Condvar, Mutex, MutexGuard};
use tokio::{runtime::Runtime, task::coop::has_budget_remaining};

use self::{
    guard::Guard,
    state::{Call, Id, State},
};
use crate::{
    STACK_BYTES, Work,
    stalls::{SHORTEST_STOP, Stalls, Stopwatch},
};

/// A thread then looks at the sockets. Its tasks share tokio's budget of 128 operations, and use two or three each.
const TURN: Duration = Duration::from_micros(500);
const TASKS_IN_A_TURN: usize = 40;
const LOOK_OUT_EVERY: Duration = Duration::from_millis(10);
/// A guard's own processor may be withheld too.
const GUARDS: usize = 2;
const GUARD_EVERY: Duration = Duration::from_millis(2);

thread_local! {
    static IS_RUNNING: Cell<bool> = const { Cell::new(false) };
    /// The clients' work whose code this thread has run last.
    static WARM_FOR: Cell<Work> = const { Cell::new(Work::Sessions) };
}

pub struct Scheduler {
    runtime: Runtime,
    pub threads: usize,
    /// Of its threads, and of the whole process.
    pub stalls: Stalls,
    pub stops: Stalls,
    state: Mutex<State>,
    /// One for each serving thread, and one for the guards.
    alarms: Vec<Condvar>,
    on_guard: Condvar,
}

impl Scheduler {
    fn new(runtime: Runtime, threads: usize) -> Self {
        Self {
            runtime,
            threads,
            stalls: Stalls::default(),
            stops: Stalls::default(),
            state: Mutex::new(State::new(threads, Instant::now())),
            alarms: (0..threads).map(|_| Condvar::new()).collect(),
            on_guard: Condvar::new(),
        }
    }

    /// Its threads last as long as the process.
    pub fn start(runtime: Runtime, threads: usize, on_start: fn()) -> std::io::Result<Arc<Self>> {
        let scheduler = Arc::new(Self::new(runtime, threads));
        for id in 0..threads {
            let this = scheduler.clone();
            thread::Builder::new().name("serving".into()).stack_size(STACK_BYTES).spawn(move || {
                on_start();
                this.serve(id);
            })?;
        }
        for this in std::iter::repeat_n(scheduler.clone(), GUARDS) {
            thread::Builder::new().name("guard".into()).spawn(move || this.stand_guard())?;
        }
        let this = scheduler.clone();
        thread::Builder::new().name("lookout".into()).spawn(move || this.look_out())?;
        Ok(scheduler)
    }

    pub fn spawn(self: &Arc<Self>, work: Work, task: BoxFuture<'static, ()>) {
        let this = self.clone();
        let (runnable, task) = async_task::spawn(task, move |runnable| this.push(work, runnable));
        task.detach();
        runnable.schedule();
    }

    /// The tasks that are ready, for each thread.
    pub fn backlog(&self) -> usize {
        self.state.lock().queues.iter().map(VecDeque::len).sum::<usize>() / self.threads
    }

    /// How long the average thread has had tasks to run.
    pub fn busy_time(&self) -> Duration {
        let mut state = self.state.lock();
        state.count_time(Instant::now());
        state.busy / self.threads as u32
    }

    fn push(&self, work: Work, runnable: Runnable) {
        let (now, mut state) = (Instant::now(), self.state.lock());
        state.push(work, runnable, now);
        // A thread that a socket has just woken may as well do the work.
        if !IS_RUNNING.get() && state.lacks_threads() {
            self.wake_thread(state, now);
        }
    }

    /// Has one more thread run, if there is one.
    fn wake_thread(&self, mut state: MutexGuard<State>, now: Instant) {
        let call = state.call(now);
        drop(state);
        match call {
            Some(Call::Driver(waker)) => waker.wake(),
            Some(Call::Sleeper(id)) => _ = self.alarms[id].notify_one(),
            None => {}
        }
    }

    fn serve(&self, me: Id) {
        let (mut last, mut stopwatch) = (None, Stopwatch::new());
        loop {
            IS_RUNNING.set(true);
            last = self.runtime.handle().block_on(async { self.take_turn(me, last) });
            let now = Instant::now();
            self.stalls.note(stopwatch.lap(now));
            let mut state = self.state.lock();
            state.see(me, now);
            if !state.has_work(now) {
                state.stop_running(me, now);
                IS_RUNNING.set(false);
                let called_at = self.rest(me, state, now);
                self.stalls.note(stopwatch.restart() - called_at);
            } else if !state.are_sockets_watched(now) && state.rest_of_round(now).is_zero() {
                self.drive(&mut state, None);
            }
        }
    }

    /// Sleeps, or sees to the sockets, until this thread is called. Returns when that was.
    fn rest(&self, me: Id, mut state: MutexGuard<State>, mut now: Instant) -> Instant {
        loop {
            if let Some(called_at) = state.called_at(me) {
                return called_at;
            }
            if state.are_sockets_watched(now) || !state.lacks_threads() {
                state.sleepers.push(me);
                self.sleep(me, &mut state);
            } else if self.nap(me, &mut state, now) {
                self.drive(&mut state, Some(me));
                now = state.looked_at;
                state.note_held_up(now);
                if state.called_at(me).is_none() && state.wants_help(now) {
                    state.start_running(me, now);
                }
            }
        }
    }

    /// Sleeps until it is counted as running again. An alarm that was meant for a nap may ring after that has ended by itself.
    fn sleep(&self, me: Id, state: &mut MutexGuard<State>) {
        self.alarms[me].wait_while(state, |state| state.called_at(me).is_none());
    }

    /// Sleeps through the rest of the round, as the next to drive and the last to be woken. Returns whether it is still to drive.
    /// If not, it has been called.
    fn nap(&self, me: Id, state: &mut MutexGuard<State>, now: Instant) -> bool {
        let rest = state.rest_of_round(now);
        if rest.is_zero() {
            return true;
        }
        state.napper = Some(me);
        state.sleepers.insert(0, me);
        self.alarms[me].wait_for(state, rest);
        if state.napper != Some(me) {
            self.sleep(me, state);
            return false;
        }
        state.sleepers.retain(|&sleeper| sleeper != me);
        // Stalls are weighed against the time for which threads had work, and on guard one naps nearly all the time.
        if !state.is_on_guard {
            self.stalls.note(now.elapsed().saturating_sub(rest));
        }
        true
    }

    /// Looks at the sockets. An `idle` thread may be called meanwhile, and waits for that unless the node is on guard.
    fn drive(&self, state: &mut MutexGuard<State>, idle: Option<Id>) {
        let waits = idle.is_some() && !state.is_on_guard;
        (state.is_driven, state.napper) = (true, None);
        state.driver = idle.map(|me| (me, Waker::noop().clone()));
        let now = MutexGuard::unlocked(state, || {
            if waits {
                self.runtime.block_on(poll_fn(|context| {
                    let Some((_, driver)) = &mut self.state.lock().driver else { return Poll::Ready(()) };
                    driver.clone_from(context.waker());
                    Poll::Pending
                }));
            } else {
                self.runtime.block_on(tokio::task::yield_now());
            }
            Instant::now()
        });
        (state.is_driven, state.driver, state.looked_at) = (false, None, now);
    }

    /// Returns the kind that it ran last, and still counts as serving, or `None` if nothing was left for it.
    fn take_turn(&self, me: Id, mut last: Option<Work>) -> Option<Work> {
        let began = Instant::now();
        let mut now = began;
        for _ in 0..TASKS_IN_A_TURN {
            let mut state = self.state.lock();
            state.count_time(now);
            let turn = TURN.max(state.round());
            let same = state.see(me, now).filter(|&work| !state.queues[work as usize].is_empty());
            last = same.or_else(|| state.choose(last, WARM_FOR.get(), now));
            let work = last?;
            let runnable = state.take(me, work);
            if state.wants_help(now) {
                self.wake_thread(state, now);
            } else {
                drop(state);
            }
            if work != Work::Node {
                WARM_FOR.set(work);
            }
            runnable.run();
            now = Instant::now();
            if now - began > turn || !has_budget_remaining() {
                break;
            }
        }
        last
    }

    /// While every running thread is in a long task, or off its processor, nobody would call for help or look at the sockets.
    fn relieve(&self, mut state: MutexGuard<State>, now: Instant) {
        if state.needs_relief(now) {
            self.wake_thread(state, now);
        }
    }

    fn look_out(&self) {
        let mut guard = Guard::new(Instant::now());
        loop {
            let due = Instant::now() + LOOK_OUT_EVERY;
            thread::sleep(LOOK_OUT_EVERY);
            let (now, mut state) = (Instant::now(), self.state.lock());
            // A node whose threads are all at rest would otherwise seem steady on any machine.
            self.stalls.note(now - due);
            if now - due >= SHORTEST_STOP {
                self.stops.note(now - due);
            }
            // A lone thread has none to take its place, and interactive transactions lose by the rounds what they gain.
            let can_gain = self.threads > 1 && !state.hurries();
            state.is_on_guard = guard.is_needed(self.stalls.total(), state.tasks, now) && can_gain;
            if state.is_on_guard {
                self.on_guard.notify_all();
            }
            self.relieve(state, now);
        }
    }

    fn stand_guard(&self) {
        loop {
            thread::sleep(GUARD_EVERY);
            let mut state = self.state.lock();
            self.on_guard.wait_while(&mut state, |state| !state.is_on_guard);
            self.relieve(state, Instant::now());
        }
    }
}
