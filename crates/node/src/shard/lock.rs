//! A shard's lock. It is not fair, on purpose.
//!
//! A fair lock is handed to a task that is not running, and stays idle until the scheduler gets
//! round to it. On a busy node that is a millisecond or more for 30 µs of work, so once a queue
//! forms on a hot shard it never drains. Here a release frees the lock and wakes one waiter, and
//! whoever is running first takes it.

use std::{
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering},
    },
    time::Duration,
};

use host::Instant;
use tokio::sync::Notify;

/// A lengthy waiter goes next once this many brief ones have been put before it.
const MOST_OVERTAKERS: usize = 32;

/// In the order in which they are served.
#[derive(Clone, Copy)]
pub enum Queue {
    /// For those who hold other locks, and so keep others waiting in turn. They too may hold this one
    /// for a round trip, so they take turns with brief waiters.
    Urgent,
    /// For a write to this shard alone, which is usually done in microseconds.
    Brief,
    /// For a first lock of several, which is held for a round trip. These can come faster than they
    /// go, and the shard's other work must not wait behind them.
    Lengthy,
}

#[derive(Default)]
pub struct Lock {
    held: AtomicBool,
    /// When its holder began a long statement, in nanoseconds, or zero.
    slow_since: AtomicU64,
    queues: [Waiters; 3],
    overtakers: AtomicUsize,
    is_briefs_turn: AtomicBool,
}

#[derive(Default)]
struct Waiters {
    count: AtomicUsize,
    released: Notify,
}

pub struct Guard(Arc<Lock>);

impl Lock {
    pub fn try_take(self: &Arc<Self>) -> Option<Guard> {
        (!self.held.swap(true, Ordering::SeqCst)).then(|| Guard(self.clone()))
    }

    pub fn is_held(&self) -> bool {
        self.held.load(Ordering::SeqCst)
    }

    /// For how long its holder has been running a long statement.
    pub fn slow_for(&self, now: Instant) -> Duration {
        match self.slow_since.load(Ordering::Relaxed) {
            0 => Duration::ZERO,
            since => now - Instant(Duration::from_nanos(since)),
        }
    }

    pub fn waiting(&self) -> usize {
        self.queues.iter().map(|waiters| waiters.count.load(Ordering::Relaxed)).sum()
    }

    pub async fn take(self: &Arc<Self>, queue: Queue) -> Guard {
        let waiters = &self.queues[queue as usize];
        waiters.count.fetch_add(1, Ordering::SeqCst);
        let _place = Place(self, waiters);
        loop {
            // In the queue before we try, or a release in between could go unnoticed.
            let mut released = pin!(waiters.released.notified());
            released.as_mut().enable();
            if let Some(guard) = self.try_take() {
                return guard;
            }
            released.await;
        }
    }

    fn wake_one(&self) {
        let [urgent, brief, lengthy] =
            self.queues.each_ref().map(|waiters| waiters.count.load(Ordering::SeqCst) > 0);
        let has_waited_enough =
            || self.overtakers.fetch_add(1, Ordering::Relaxed) % (MOST_OVERTAKERS + 1) == MOST_OVERTAKERS;
        let next = match (urgent, brief, lengthy) {
            (true, true, _) if self.is_briefs_turn.fetch_not(Ordering::Relaxed) => Queue::Brief,
            (true, ..) => Queue::Urgent,
            (_, true, true) if has_waited_enough() => Queue::Lengthy,
            (_, true, _) => Queue::Brief,
            (.., true) => Queue::Lengthy,
            _ => return,
        };
        self.queues[next as usize].released.notify_one();
    }
}

impl Guard {
    pub fn note_slow(&self, now: Instant) {
        self.0.slow_since.store(now.0.as_nanos() as u64, Ordering::Relaxed);
    }
}

impl Drop for Guard {
    fn drop(&mut self) {
        self.0.slow_since.store(0, Ordering::Relaxed);
        self.0.held.store(false, Ordering::SeqCst);
        self.0.wake_one();
    }
}

struct Place<'a>(&'a Lock, &'a Waiters);

impl Drop for Place<'_> {
    fn drop(&mut self) {
        self.1.count.fetch_sub(1, Ordering::SeqCst);
        // We may be giving up just as we were the one woken.
        if !self.0.held.load(Ordering::SeqCst) {
            self.0.wake_one();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[tokio::test(flavor = "multi_thread", worker_threads = 4)]
    async fn one_holds_it_at_a_time_and_nobody_is_forgotten() {
        let (lock, inside) = (Arc::new(Lock::default()), Arc::new(AtomicBool::new(false)));
        let contend = |contender: usize| {
            let (lock, inside) = (lock.clone(), inside.clone());
            tokio::spawn(async move {
                for _ in 0..500 {
                    // Some give up waiting, perhaps just as they are woken.
                    let patience = if contender.is_multiple_of(2) { Duration::ZERO } else { Duration::MAX };
                    let queue = [Queue::Urgent, Queue::Brief, Queue::Lengthy][contender % 3];
                    let Ok(_guard) = tokio::time::timeout(patience, lock.take(queue)).await else { continue };
                    assert!(!inside.swap(true, Ordering::SeqCst));
                    tokio::task::yield_now().await;
                    inside.store(false, Ordering::SeqCst);
                }
            })
        };
        futures::future::try_join_all((0..16).map(contend)).await.unwrap();
        assert_eq!(lock.waiting(), 0);
    }

    #[tokio::test]
    async fn brief_waiters_overtake_a_lengthy_one_but_not_for_ever() {
        let (lock, order) = (Arc::new(Lock::default()), std::cell::RefCell::new(Vec::new()));
        let wait = async |waiter: usize| {
            let _guard = lock.take(if waiter == 0 { Queue::Lengthy } else { Queue::Brief }).await;
            order.borrow_mut().push(waiter);
        };
        let held = lock.try_take();
        let release = async {
            tokio::task::yield_now().await;
            drop(held);
        };
        tokio::join!(biased; futures::future::join_all((0..100).map(wait)), release);
        assert_eq!(order.borrow().iter().position(|&waiter| waiter == 0), Some(MOST_OVERTAKERS));
    }
}
