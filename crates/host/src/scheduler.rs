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

use std::{
    cell::Cell,
    collections::VecDeque,
    future::poll_fn,
    ops::Range,
    sync::Arc,
    task::{Poll, Waker},
    thread,
    time::{Duration, Instant},
};

use async_task::Runnable;
use futures::future::BoxFuture;
use parking_lot::{Condvar, Mutex, MutexGuard};
use tokio::{runtime::Runtime, task::coop::has_budget_remaining};

use crate::{
    STACK_BYTES, Work,
    stalls::{SHORTEST_STOP, Stalls, Stopwatch},
};

/// A thread then looks at the sockets. Its tasks share tokio's budget of 128 operations, and use two or three each.
const TURN: Duration = Duration::from_micros(500);
const TASKS_IN_A_TURN: usize = 40;
/// The node's own tasks go first once they have waited this long. Until then, frames gather for the next write to a peer.
const URGENT_AFTER: Duration = Duration::from_micros(400);
/// A thread keeps to its kind of work unless another has waited so much longer.
const LOYALTY: Duration = Duration::from_millis(2);
/// Waking a thread costs as much as a few tasks do, so it is done only for a task that has waited this long.
const HELP_AFTER: Duration = Duration::from_micros(150);
/// After this long, it is done whatever the recent load was.
const LATE: Duration = Duration::from_millis(2);
/// The load is measured over this long, which is a few writes of the log.
const PERIOD: Duration = Duration::from_millis(30);
/// There may be enough threads running that each is idle for the rest of the time.
const BUSY_SHARE: f64 = 0.8;
/// A second thread takes up a kind of clients' work only once that is so far behind.
const SHARE_AFTER: Duration = Duration::from_millis(3);
/// It adds about fifteen times as much to a payment. journal/one-thread-for-each-kind-of-work.md has the gains.
const LONGEST_ROUND: Duration = Duration::from_micros(1500);
/// Rounds grow from nothing to that, as the threads' busy share goes through this range.
const ROUNDS_GROW: Range<f64> = 0.5..0.7;
/// Interactive traffic alone has several times this share of steps among its tasks.
const MANY_STEPS: f64 = 0.03;
/// A payment takes a dozen turns, some of them with locks held, so it joins no queue that is further behind than this.
const FAR_BEHIND: Duration = Duration::from_millis(8);
const LOOK_OUT_EVERY: Duration = Duration::from_millis(10);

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
}

struct State {
    /// For each kind, its tasks that are ready, and since when.
    queues: [VecDeque<(Instant, Runnable)>; Work::ALL.len()],
    threads: usize,
    running: usize,
    /// How many of those are at each kind of work.
    serving: [usize; Work::ALL.len()],
    /// How many threads the last period's load calls for.
    needed: usize,
    is_driven: bool,
    /// Wakes the thread that drives, if that has nothing else to do.
    driver: Option<Waker>,
    sleepers: Vec<Arc<Condvar>>,
    /// When each thread was called that has been woken, and has yet to run.
    called_at: VecDeque<Instant>,
    /// The time that all threads had spent running at `counted_at`.
    busy: Duration,
    counted_at: Instant,
    /// Those two when this period began.
    period: (Duration, Instant),
    /// When a thread last came for a task.
    served_at: Instant,
    /// Among the last few thousand tasks.
    share_of_steps: f64,
    round: Duration,
    /// When a thread last looked at the sockets.
    looked_at: Instant,
}

impl State {
    fn new(threads: usize, now: Instant) -> Self {
        Self {
            queues: Default::default(),
            threads,
            running: threads,
            serving: Default::default(),
            needed: 1,
            is_driven: false,
            driver: None,
            sleepers: Vec::new(),
            called_at: VecDeque::new(),
            busy: Duration::ZERO,
            counted_at: now,
            period: (Duration::ZERO, now),
            served_at: now,
            share_of_steps: 0.0,
            round: Duration::ZERO,
            looked_at: now,
        }
    }

    /// Must be called before `running` changes.
    fn count_time(&mut self, now: Instant) {
        self.busy += (now - self.counted_at) * self.running as u32;
        self.counted_at = self.counted_at.max(now);
        if now - self.period.1 > PERIOD {
            let load = (self.busy - self.period.0).div_duration_f64(now - self.period.1);
            let growth =
                (load / self.threads as f64 - ROUNDS_GROW.start) / (ROUNDS_GROW.end - ROUNDS_GROW.start);
            let growth = if self.hurries() { 0.0 } else { growth.clamp(0.0, 1.0) };
            self.round = (self.round * 7 + LONGEST_ROUND.mul_f64(growth)) / 8;
            (self.needed, self.period) = (1 + (load / BUSY_SHARE) as usize, (self.busy, now));
        }
    }

    /// It then has no rounds, leaves no kind of work to one thread, and puts payments first.
    fn hurries(&self) -> bool {
        self.share_of_steps > MANY_STEPS
    }

    fn queue_for(&self, work: Work, now: Instant) -> Work {
        let mut firsts = self.queues.iter().filter_map(VecDeque::front);
        match work {
            Work::Payments if self.hurries() || firsts.any(|(since, _)| now - *since > FAR_BEHIND) => {
                Work::Node
            }
            _ => work,
        }
    }

    fn note_task(&mut self, work: Work) {
        // With nothing added, it would sink among the subnormal numbers, which are slow.
        let weight = if work == Work::Steps { 1.0 } else { f64::EPSILON };
        self.share_of_steps += (weight - self.share_of_steps) / 2048.0;
    }

    /// For how long this kind has been in want of one more thread.
    fn waited(&self, work: Work, now: Instant) -> Option<Duration> {
        let (since, _) = self.queues[work as usize].front()?;
        let is_served = work != Work::Node && self.serving[work as usize] > 0 && !self.hurries();
        (now - *since).checked_sub(SHARE_AFTER * u32::from(is_served))
    }

    /// The kind to turn to after the `last`. The node's own never has two turns in a row while older work waits.
    fn choose(&self, last: Option<Work>, warm_for: Work, now: Instant) -> Option<Work> {
        if last != Some(Work::Node) && self.waited(Work::Node, now) > Some(URGENT_AFTER.max(self.round)) {
            return Some(Work::Node);
        }
        let claim = |work| Some((self.waited(work, now)? + LOYALTY * u32::from(work == warm_for), work));
        Work::ALL.into_iter().filter_map(claim).max_by_key(|(claim, _)| *claim).map(|(_, work)| work)
    }

    fn wants_help(&self, now: Instant) -> bool {
        let patience = if self.running < self.needed { HELP_AFTER } else { LATE };
        Work::ALL.into_iter().any(|work| self.waited(work, now) > Some(patience))
    }
}

/// Has one more thread run, if there is one.
fn wake_thread(mut state: MutexGuard<State>, now: Instant) {
    state.count_time(now);
    if let Some(driver) = state.driver.take() {
        state.running += 1;
        state.called_at.push_back(now);
        drop(state);
        driver.wake();
    } else if let Some(sleeper) = state.sleepers.pop() {
        state.running += 1;
        state.called_at.push_back(now);
        drop(state);
        sleeper.notify_one();
    }
}

/// Sleeps until it is counted as running again. An alarm that was meant for a nap may ring after that has ended by itself.
fn sleep(state: &mut MutexGuard<State>, alarm: &Arc<Condvar>) {
    state.sleepers.push(alarm.clone());
    alarm.wait_while(state, |state| state.sleepers.iter().any(|sleeper| Arc::ptr_eq(sleeper, alarm)));
}

/// Sleeps through the rest of the round, as the next to drive and the last to be woken. Returns whether it was left to.
fn nap(state: &mut MutexGuard<State>, alarm: &Arc<Condvar>, rest: Duration) -> bool {
    state.is_driven = true;
    state.sleepers.insert(0, alarm.clone());
    alarm.wait_for(state, rest);
    state.is_driven = false;
    state.sleepers.extract_if(.., |sleeper| Arc::ptr_eq(sleeper, alarm)).count() > 0
}

impl Scheduler {
    /// Its threads last as long as the process.
    pub fn start(runtime: Runtime, threads: usize, on_start: fn()) -> std::io::Result<Arc<Self>> {
        let scheduler = Arc::new(Self {
            runtime,
            threads,
            stalls: Stalls::default(),
            stops: Stalls::default(),
            state: Mutex::new(State::new(threads, Instant::now())),
        });
        for this in std::iter::repeat_n(scheduler.clone(), threads) {
            thread::Builder::new().name("serving".into()).stack_size(STACK_BYTES).spawn(move || {
                on_start();
                this.serve();
            })?;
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
        state.note_task(work);
        let work = state.queue_for(work, now);
        state.queues[work as usize].push_back((now, runnable));
        // A thread that a socket has just woken may as well do the work.
        if !IS_RUNNING.get() && state.running < state.needed {
            wake_thread(state, now);
        }
    }

    fn serve(&self) {
        let (mut last, alarm, mut stopwatch) = (None, Arc::new(Condvar::new()), Stopwatch::new());
        loop {
            IS_RUNNING.set(true);
            last = self.runtime.handle().block_on(async { self.take_turn(last) });
            let now = Instant::now();
            self.stalls.note(stopwatch.lap(now));
            let mut state = self.state.lock();
            last.inspect(|&work| state.serving[work as usize] -= 1);
            let has_work = Work::ALL.into_iter().any(|work| state.waited(work, now).is_some());
            if !has_work {
                state.count_time(now);
                state.running -= 1;
                IS_RUNNING.set(false);
            }
            let rest = state.looked_at + state.round - now;
            if has_work {
                if !state.is_driven && rest.is_zero() {
                    drop(self.drive(state, true));
                }
                continue;
            } else if state.is_driven || state.running >= state.needed {
                sleep(&mut state, &alarm);
            } else if rest.is_zero() {
                state = self.drive(state, false);
            } else if nap(&mut state, &alarm, rest) {
                self.stalls.note(now.elapsed().saturating_sub(rest));
                state = self.drive(state, false);
            }
            // The latest call, so that one thread that is slow to come is left with the earliest.
            let called_at = state.called_at.pop_back().expect("only a call ends a rest");
            drop(state);
            self.stalls.note(stopwatch.restart() - called_at);
        }
    }

    /// Looks at the sockets once if this thread `has_work`, and otherwise until it is woken.
    fn drive(&self, mut state: MutexGuard<State>, has_work: bool) -> MutexGuard<'_, State> {
        (state.is_driven, state.driver) = (true, (!has_work).then(|| Waker::noop().clone()));
        drop(state);
        if has_work {
            self.runtime.block_on(tokio::task::yield_now());
        } else {
            self.runtime.block_on(poll_fn(|context| {
                let Some(driver) = &mut self.state.lock().driver else { return Poll::Ready(()) };
                driver.clone_from(context.waker());
                Poll::Pending
            }));
        }
        let (now, mut state) = (Instant::now(), self.state.lock());
        (state.is_driven, state.looked_at) = (false, now);
        state
    }

    /// Returns the kind that it ran last, and still counts as serving, or `None` if nothing was left for it.
    fn take_turn(&self, mut last: Option<Work>) -> Option<Work> {
        let began = Instant::now();
        let mut now = began;
        for taken in 0..TASKS_IN_A_TURN {
            let mut state = self.state.lock();
            state.count_time(now);
            state.served_at = now;
            let turn = TURN.max(state.round);
            let served = last.filter(|_| taken > 0).inspect(|&work| state.serving[work as usize] -= 1);
            let same = served.filter(|&work| !state.queues[work as usize].is_empty());
            last = same.or_else(|| state.choose(last, WARM_FOR.get(), now));
            let work = last?;
            state.serving[work as usize] += 1;
            let (_, runnable) = state.queues[work as usize].pop_front().expect("it has waited");
            if state.wants_help(now) {
                wake_thread(state, now);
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
    fn look_out(&self) {
        loop {
            let due = Instant::now() + LOOK_OUT_EVERY;
            thread::sleep(LOOK_OUT_EVERY);
            let (now, mut state) = (Instant::now(), self.state.lock());
            // A node whose threads are all at rest would otherwise seem steady on any machine.
            self.stalls.note(now - due);
            if now - due >= SHORTEST_STOP {
                self.stops.note(now - due);
            }
            if state.running > 0 && now - state.served_at > LATE {
                state.needed = state.needed.max(state.running + 1);
                wake_thread(state, now);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::{
        atomic::{AtomicBool, Ordering::Relaxed},
        mpsc,
    };

    use tokio::runtime::Builder;

    use super::*;
    use crate::give_way;

    const PATIENCE: Duration = Duration::from_secs(60);

    fn start(threads: usize) -> Arc<Scheduler> {
        Scheduler::start(Builder::new_current_thread().enable_all().build().unwrap(), threads, || {}).unwrap()
    }

    #[test]
    fn tasks_that_never_rest_starve_no_kind_of_work() {
        for threads in [1, 4, 16] {
            let (scheduler, is_over) = (start(threads), Arc::new(AtomicBool::new(false)));
            let (ended, ends) = mpsc::channel();
            for work in Work::ALL.into_iter().cycle().take(400) {
                let (is_over, ended) = (is_over.clone(), ended.clone());
                let restless = async move {
                    while !is_over.load(Relaxed) {
                        give_way().await;
                    }
                };
                let modest = async move {
                    for _ in 0..5 {
                        tokio::time::sleep(Duration::from_millis(1)).await;
                        tokio::task::yield_now().await;
                    }
                    ended.send(()).unwrap();
                };
                scheduler.spawn(work, Box::pin(restless));
                scheduler.spawn(work, Box::pin(modest));
            }
            assert!((0..400).all(|_| ends.recv_timeout(PATIENCE).is_ok()));
            is_over.store(true, Relaxed);
        }
    }

    #[test]
    fn tasks_that_block_all_threads_but_one_hold_up_neither_other_tasks_nor_timers() {
        let (scheduler, (ended, ends)) = (start(4), mpsc::channel());
        let (releases, waits): (Vec<_>, Vec<_>) = (0..3).map(|_| mpsc::channel::<()>()).unzip();
        for wait in waits {
            scheduler.spawn(Work::Node, Box::pin(async move { _ = wait.recv() }));
        }
        let sleeper = async move {
            tokio::time::sleep(4 * PERIOD).await;
            ended.send(()).unwrap();
        };
        scheduler.spawn(Work::Node, Box::pin(sleeper));
        assert!(ends.recv_timeout(PATIENCE).is_ok());
        drop(releases);
    }

    #[test]
    fn one_thread_that_is_held_up_is_a_stall_though_the_others_are_prompt() {
        let (scheduler, (ended, ends)) = (start(4), mpsc::channel());
        let held_up = async move {
            thread::sleep(10 * PERIOD);
            ended.send(()).unwrap();
        };
        scheduler.spawn(Work::Writes, Box::pin(held_up));
        ends.recv_timeout(PATIENCE).unwrap();
        let began = Instant::now();
        while scheduler.stalls.total() < 9 * PERIOD {
            assert!(began.elapsed() < PATIENCE);
            thread::sleep(PERIOD);
        }
    }

    #[test]
    fn the_threads_follow_the_load() {
        let mut now = Instant::now();
        let mut state = State::new(8, now);
        for (running, needed) in [(1, 2), (2, 3), (8, 11), (0, 1)] {
            (state.running, now) = (running, now + 2 * PERIOD);
            state.count_time(now);
            assert_eq!(state.needed, needed);
        }
    }

    #[test]
    fn only_a_busy_node_with_few_interactive_transactions_works_in_rounds() {
        let mut state = State::new(4, Instant::now());
        let (whole, steps) = (Work::Writes, Work::Steps);
        for (running, work, share) in
            [(2, whole, 0.0), (4, whole, 1.0), (4, steps, 0.0), (3, whole, 1.0), (1, whole, 0.0)]
        {
            (0..10_000).for_each(|_| state.note_task(work));
            state.running = running;
            (0..60).for_each(|_| state.count_time(state.counted_at + 2 * PERIOD));
            assert!((state.round.div_duration_f64(LONGEST_ROUND) - share).abs() < 0.01);
        }
    }

    #[test]
    fn payments_go_first_on_a_node_that_is_far_behind() {
        let began = Instant::now();
        let mut state = State::new(1, began);
        state.queues[Work::Sessions as usize].push_back((began, async_task::spawn(async {}, drop).0));
        assert!(state.queue_for(Work::Payments, began) == Work::Payments);
        assert!(state.queue_for(Work::Payments, began + 2 * FAR_BEHIND) == Work::Node);
    }

    #[test]
    fn a_task_that_blocks_its_thread_strands_no_other_of_its_kind() {
        for work in Work::ALL {
            let (scheduler, (ended, ends)) = (start(2), mpsc::channel());
            let again = scheduler.clone();
            let blocker = async move {
                let (release, wait) = mpsc::channel();
                again.spawn(work, Box::pin(async move { release.send(()).unwrap() }));
                ended.send(wait.recv()).unwrap();
            };
            scheduler.spawn(work, Box::pin(blocker));
            assert!(ends.recv_timeout(PATIENCE).is_ok());
        }
    }

    #[test]
    fn a_late_alarm_does_not_wake_a_thread_that_is_counted_as_asleep() {
        let (state, alarm) = (Mutex::new(State::new(1, Instant::now())), Arc::new(Condvar::new()));
        state.lock().running = 0;
        thread::scope(|scope| {
            let sleeper = scope.spawn(|| {
                let mut state = state.lock();
                sleep(&mut state, &alarm);
                state.running
            });
            for _ in 0..2 {
                while !alarm.notify_one() && !sleeper.is_finished() {
                    thread::yield_now();
                }
            }
            wake_thread(state.lock(), Instant::now());
            assert_eq!(sleeper.join().unwrap(), 1);
        });
    }
}
