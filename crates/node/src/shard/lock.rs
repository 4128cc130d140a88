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
        atomic::{AtomicBool, AtomicU8, AtomicUsize, Ordering},
    },
};

use tokio::sync::Notify;

use crate::rpc::place::{Rank, Waiter};

/// A transaction's first lock is granted next once this many other waiters have been put before it.
const MOST_OVERTAKERS: usize = 32;

#[derive(Default)]
pub struct Lock {
    held: AtomicBool,
    /// How far the holder's rank is below [`Rank::LAST`].
    demotion: AtomicU8,
    last: Waiters,
    middle: Waiters,
    alone: Waiters,
    first: Waiters,
    overtakers: AtomicUsize,
    is_alones_turn: AtomicBool,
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

    /// The holder's rank, which is [`Rank::LAST`] unless it has said otherwise.
    pub fn rank(&self) -> Rank {
        Rank(Rank::LAST.0 - self.demotion.load(Ordering::Relaxed))
    }

    pub fn waiting(&self) -> usize {
        self.counts().into_iter().sum()
    }

    fn counts(&self) -> [usize; 4] {
        [&self.last, &self.middle, &self.alone, &self.first]
            .map(|waiters| waiters.count.load(Ordering::SeqCst))
    }

    pub async fn take(self: &Arc<Self>, waiter: Waiter) -> Guard {
        let waiters = match waiter {
            Waiter::Last(_) => &self.last,
            Waiter::Middle(_) => &self.middle,
            Waiter::Alone => &self.alone,
            Waiter::First => &self.first,
        };
        waiters.count.fetch_add(1, Ordering::SeqCst);
        let _queued = Queued(self, waiters);
        loop {
            // We join the queue before we try, or a release in between could go unnoticed.
            let mut released = pin!(waiters.released.notified());
            released.as_mut().enable();
            if let Some(guard) = self.try_take() {
                return guard;
            }
            released.await;
        }
    }

    fn wake_one(&self) {
        let has_waited_enough =
            || self.overtakers.fetch_add(1, Ordering::Relaxed) % (MOST_OVERTAKERS + 1) == MOST_OVERTAKERS;
        let [last, middle, alone, first] = self.counts().map(|count| count > 0);
        let next = match (last || middle, alone, first) {
            (.., true) if has_waited_enough() => &self.first,
            // Those who hold other locks take turns with plain writes, so that neither can starve the other.
            (true, true, _) if self.is_alones_turn.fetch_not(Ordering::Relaxed) => &self.alone,
            (true, ..) if last => &self.last,
            (true, ..) => &self.middle,
            (_, true, _) => &self.alone,
            (.., true) => &self.first,
            _ => return,
        };
        next.released.notify_one();
    }
}

impl Guard {
    pub fn set_rank(&self, rank: Rank) {
        self.0.demotion.store(Rank::LAST.0 - rank.0, Ordering::Relaxed);
    }
}

impl Drop for Guard {
    fn drop(&mut self) {
        self.set_rank(Rank::LAST);
        self.0.held.store(false, Ordering::SeqCst);
        self.0.wake_one();
    }
}

struct Queued<'a>(&'a Lock, &'a Waiters);

impl Drop for Queued<'_> {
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
                    let queue =
                        [Waiter::Last(Rank::LAST), Waiter::Middle(Rank::LAST), Waiter::Alone, Waiter::First]
                            [contender / 4];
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
            let _guard = lock.take(if waiter == 0 { Waiter::First } else { Waiter::Alone }).await;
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
