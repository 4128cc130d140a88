//! What the scheduler knows of its tasks and threads, and what follows from that. Nothing here waits or reads a clock.

use std::{
    collections::VecDeque,
    ops::Range,
    task::Waker,
    time::{Duration, Instant},
};

use async_task::Runnable;

use crate::Work;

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
/// A thread that is this late for its next task, or for the sockets, is not counted on. It is in a long task, or has no processor.
const HELD_UP_AFTER: Duration = Duration::from_millis(1);
/// The shortest round of a node that is on guard. It adds half as much to each message.
const GUARDED_ROUND: Duration = Duration::from_micros(400);

/// A thread's number.
pub type Id = usize;

struct Thread {
    is_running: bool,
    is_held_up: bool,
    serves: Option<Work>,
    /// When it was called, or last came for a task.
    seen_at: Instant,
}

/// How to wake a thread that has been called.
pub enum Call {
    Driver(Waker),
    Sleeper(Id),
}

pub struct State {
    /// For each kind, its tasks that are ready, and since when.
    pub queues: [VecDeque<(Instant, Runnable)>; Work::ALL.len()],
    threads: Vec<Thread>,
    running: usize,
    /// How many of those are held up, and how many of the rest are at each kind of work.
    held_up: usize,
    serving: [usize; Work::ALL.len()],
    /// How many threads the last period's load calls for.
    needed: usize,
    pub is_driven: bool,
    /// The thread that drives, if that has nothing else to do.
    pub driver: Option<(Id, Waker)>,
    pub sleepers: Vec<Id>,
    /// The sleeper that is to drive when this round ends.
    pub napper: Option<Id>,
    /// The time that all threads had spent running at `counted_at`.
    pub busy: Duration,
    counted_at: Instant,
    /// Those two when this period began.
    period: (Duration, Instant),
    /// How many have been ready since the start.
    pub tasks: u64,
    /// Among the last few thousand tasks.
    share_of_steps: f64,
    /// As long as the load calls for.
    round: Duration,
    /// When a thread last looked at the sockets.
    pub looked_at: Instant,
    pub is_on_guard: bool,
}

impl State {
    pub fn new(threads: usize, now: Instant) -> Self {
        let thread = |_| Thread { is_running: true, is_held_up: false, serves: None, seen_at: now };
        Self {
            queues: Default::default(),
            threads: (0..threads).map(thread).collect(),
            running: threads,
            held_up: 0,
            serving: Default::default(),
            needed: 1,
            is_driven: false,
            driver: None,
            sleepers: Vec::new(),
            napper: None,
            busy: Duration::ZERO,
            counted_at: now,
            period: (Duration::ZERO, now),
            tasks: 0,
            share_of_steps: 0.0,
            round: Duration::ZERO,
            looked_at: now,
            is_on_guard: false,
        }
    }

    /// Must be called before `running` changes.
    pub fn count_time(&mut self, now: Instant) {
        self.busy += (now - self.counted_at) * self.running as u32;
        self.counted_at = self.counted_at.max(now);
        if now - self.period.1 > PERIOD {
            let load = (self.busy - self.period.0).div_duration_f64(now - self.period.1);
            let growth = (load / self.threads.len() as f64 - ROUNDS_GROW.start)
                / (ROUNDS_GROW.end - ROUNDS_GROW.start);
            let growth = if self.hurries() { 0.0 } else { growth.clamp(0.0, 1.0) };
            self.round = (self.round * 7 + LONGEST_ROUND.mul_f64(growth)) / 8;
            (self.needed, self.period) = (1 + (load / BUSY_SHARE) as usize, (self.busy, now));
        }
    }

    /// It then has no rounds, is never on guard, leaves no kind of work to one thread, and puts payments first.
    pub fn hurries(&self) -> bool {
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

    pub fn push(&mut self, work: Work, runnable: Runnable, now: Instant) {
        self.note_task(work);
        let work = self.queue_for(work, now);
        self.queues[work as usize].push_back((now, runnable));
    }

    fn note_task(&mut self, work: Work) {
        self.tasks += 1;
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
    pub fn choose(&self, last: Option<Work>, warm_for: Work, now: Instant) -> Option<Work> {
        if last != Some(Work::Node) && self.waited(Work::Node, now) > Some(URGENT_AFTER.max(self.round)) {
            return Some(Work::Node);
        }
        let claim = |work| Some((self.waited(work, now)? + LOYALTY * u32::from(work == warm_for), work));
        Work::ALL.into_iter().filter_map(claim).max_by_key(|(claim, _)| *claim).map(|(_, work)| work)
    }

    pub fn has_work(&self, now: Instant) -> bool {
        Work::ALL.into_iter().any(|work| self.waited(work, now).is_some())
    }

    pub fn lacks_threads(&self) -> bool {
        self.running - self.held_up < self.needed
    }

    pub fn wants_help(&self, now: Instant) -> bool {
        let patience = if self.lacks_threads() { HELP_AFTER } else { LATE };
        Work::ALL.into_iter().any(|work| self.waited(work, now) > Some(patience))
    }

    pub fn round(&self) -> Duration {
        if self.is_on_guard { self.round.max(GUARDED_ROUND) } else { self.round }
    }

    pub fn rest_of_round(&self, now: Instant) -> Duration {
        self.looked_at + self.round() - now
    }

    /// Whether a thread is at the sockets, or can be counted on to come when the round ends.
    pub fn are_sockets_watched(&self, now: Instant) -> bool {
        self.is_driven || self.napper.is_some() && now < self.looked_at + self.round() + HELD_UP_AFTER
    }

    /// A running thread has shown itself, and is at no kind of work. Returns the kind that it was at.
    pub fn see(&mut self, id: Id, now: Instant) -> Option<Work> {
        let thread = &mut self.threads[id];
        thread.seen_at = now;
        self.held_up -= usize::from(std::mem::take(&mut thread.is_held_up));
        let served = thread.serves.take()?;
        self.serving[served as usize] -= 1;
        Some(served)
    }

    /// For a thread that has just been [seen](Self::see).
    pub fn take(&mut self, id: Id, work: Work) -> Runnable {
        self.threads[id].serves = Some(work);
        self.serving[work as usize] += 1;
        self.queues[work as usize].pop_front().expect("it has waited").1
    }

    /// Likewise.
    pub fn stop_running(&mut self, id: Id, now: Instant) {
        self.count_time(now);
        self.running -= 1;
        self.threads[id].is_running = false;
    }

    pub fn start_running(&mut self, id: Id, now: Instant) {
        self.count_time(now);
        self.running += 1;
        (self.threads[id].is_running, self.threads[id].seen_at) = (true, now);
    }

    /// When a thread that was resting was called, if it has been.
    pub fn called_at(&self, id: Id) -> Option<Instant> {
        self.threads[id].is_running.then_some(self.threads[id].seen_at)
    }

    /// Counts one more thread as running, if there is one.
    pub fn call(&mut self, now: Instant) -> Option<Call> {
        let (id, call) = match self.driver.take() {
            Some((id, waker)) => (id, Call::Driver(waker)),
            None => self.sleepers.pop().map(|id| (id, Call::Sleeper(id)))?,
        };
        self.napper.take_if(|napper| *napper == id);
        self.start_running(id, now);
        Some(call)
    }

    /// Stops counting on the threads that are held up, so that others take their kinds of work, and their places.
    pub fn note_held_up(&mut self, now: Instant) {
        for thread in &mut self.threads {
            if thread.is_running && !thread.is_held_up && now - thread.seen_at > HELD_UP_AFTER {
                thread.is_held_up = true;
                self.held_up += 1;
                if let Some(work) = thread.serves.take() {
                    self.serving[work as usize] -= 1;
                }
            }
        }
    }

    /// Whether one more thread must be called, since tasks or the sockets wait and none that is counted on would see to it.
    pub fn needs_relief(&mut self, now: Instant) -> bool {
        self.note_held_up(now);
        self.wants_help(now) || self.running == self.held_up && !self.are_sockets_watched(now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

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
        state.queues[Work::Sessions as usize].push_back((began, task()));
        assert!(state.queue_for(Work::Payments, began) == Work::Payments);
        assert!(state.queue_for(Work::Payments, began + 2 * FAR_BEHIND) == Work::Node);
    }

    fn task() -> Runnable {
        async_task::spawn(async {}, drop).0
    }

    /// All its threads sleep, but for the first, which naps.
    fn on_guard(threads: usize, now: Instant) -> State {
        let mut state = State::new(threads, now);
        (0..threads).for_each(|id| state.stop_running(id, now));
        (state.sleepers, state.napper, state.is_on_guard) = ((0..threads).collect(), Some(0), true);
        state
    }

    /// Whom a guard that kept looking would call, and how soon.
    fn relief(state: &mut State, now: &mut Instant) -> Option<(Id, Duration)> {
        let (began, step) = (*now, Duration::from_micros(100));
        *now = (0..1000).map(|steps| began + step * steps).find(|&at| state.needs_relief(at))?;
        let Call::Sleeper(id) = state.call(*now)? else { panic!("nobody waits in tokio") };
        Some((id, *now - began))
    }

    #[test]
    fn threads_that_do_not_come_are_replaced_one_after_another() {
        let mut now = Instant::now();
        let mut state = on_guard(4, now);
        for expected in [3, 2, 1] {
            let (id, after) = relief(&mut state, &mut now).unwrap();
            assert!(id == expected && after > HELD_UP_AFTER && after < 2 * HELD_UP_AFTER);
            assert!(!state.lacks_threads());
        }
        (1..4).for_each(|id| _ = state.see(id, now));
        assert_eq!((state.running, state.held_up), (3, 0));
    }

    #[test]
    fn a_thread_that_is_held_up_in_a_task_loses_its_kind_of_work() {
        for work in Work::ALL {
            let mut now = Instant::now();
            let mut state = on_guard(3, now);
            state.call(now);
            (0..2).for_each(|_| state.push(work, task(), now));
            state.take(2, work);
            state.is_driven = true;
            let (id, after) = relief(&mut state, &mut now).unwrap();
            assert!(id == 1 && after < 2 * HELD_UP_AFTER);
            assert!(state.choose(None, Work::Sessions, now) == Some(work));
            state.take(1, work);
            assert!(state.see(2, now).is_none());
            assert_eq!(state.serving[work as usize], 1);
            assert!(relief(&mut state, &mut now).is_none());
        }
    }

    #[test]
    fn nobody_is_called_while_the_threads_keep_time() {
        let mut now = Instant::now();
        let mut state = on_guard(4, now);
        state.call(now);
        for _ in 0..1000 {
            state.push(Work::Writes, task(), now);
            state.see(3, now);
            state.take(3, Work::Writes);
            now += GUARDED_ROUND;
            assert!(!state.needs_relief(now));
        }
    }
}
