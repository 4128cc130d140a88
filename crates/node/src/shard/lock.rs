//! A shard's lock. It is not fair, on purpose.
//!
//! A fair lock is handed to a task that is not running, and stays idle until the scheduler gets
//! round to it. On a busy node that is a millisecond or more for 30 µs of work, so once a queue
//! forms on a hot shard it never drains. Here a release frees the lock and wakes one waiter, and
//! whoever is running first takes it.
//!
//! After a hold that has lasted for a round trip, it wakes every brief waiter. One by one, each would wait for the scheduler
//! in turn, while the payments among them kept their own first locks.

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU8, AtomicU64, Ordering},
    },
};

use host::Instant;
use pages::Image;
use parking_lot::Mutex;
use protocol::Term;
use tokio::sync::Notify;

use super::company::{Door, Member};
use crate::rpc::place::{Rank, Waiter};

/// A transaction's first lock is granted next once this many other waiters have been put before it, or more if
/// more were waiting when the count began. It is held for a round trip, in which hundreds of brief waiters can gather.
/// If only some of those got through each time, the rest would keep their own first locks for several round trips, and
/// the jam would grow from each busy shard to the next. See journal/bug-first-locks-jammed-the-busiest-databases.md.
const OVERTAKERS: usize = 32;

#[derive(Default)]
pub struct Lock {
    held: AtomicBool,
    /// How far the holder's rank is below [`Rank::LAST`].
    demotion: AtomicU8,
    demoted: Notify,
    slow_holds_ended: AtomicU64,
    /// See [`Guard::spare_lockers`].
    spares_lockers: AtomicBool,
    waiters: Mutex<Waiters>,
    door: Door,
}

/// In the order in which their transactions began, so that one which had to plan again keeps its place.
type Queue = BTreeMap<(Instant, u64), Arc<Notify>>;

#[derive(Default)]
struct Waiters {
    last: Queue,
    middle: Queue,
    alone: Queue,
    first: Queue,
    arrivals: u64,
    /// The last arrival when all the brief were woken.
    woken_through: u64,
    overtakers: usize,
    most_overtakers: usize,
    is_alones_turn: bool,
}

impl Waiters {
    fn queue(&mut self, waiter: Waiter) -> &mut Queue {
        match waiter {
            Waiter::Last(_) => &mut self.last,
            Waiter::Middle(_) => &mut self.middle,
            Waiter::Alone => &mut self.alone,
            Waiter::First => &mut self.first,
        }
    }

    /// The most urgent of those who hold other locks.
    fn holders(&self) -> &Queue {
        if self.last.is_empty() { &self.middle } else { &self.last }
    }

    /// Where transactions have more than two locks, last ones are often held from afar too, and the oldest must go first.
    fn wake_the_brief(&mut self) {
        if self.middle.is_empty() {
            self.woken_through = self.arrivals;
            self.last.values().chain(self.alone.values()).for_each(|waiter| waiter.notify_one());
        }
    }

    /// Those come in any order, so one of them could otherwise be left for hold after hold.
    fn has_any_woken(&self) -> bool {
        self.last.keys().chain(self.alone.keys()).any(|&(_, arrival)| arrival <= self.woken_through)
    }

    fn wake_one(&mut self) {
        if self.overtakers == 0 {
            self.most_overtakers = OVERTAKERS.max(self.last.len() + self.alone.len());
        }
        if self.overtakers < self.most_overtakers || !self.has_any_woken() {
            self.overtakers =
                (self.overtakers + usize::from(!self.first.is_empty())) % (self.most_overtakers + 1);
        }
        // Those who hold other locks take turns with plain writes, so that neither can starve the other.
        self.is_alones_turn ^= !self.holders().is_empty() && !self.alone.is_empty();
        let order = match self.is_alones_turn {
            _ if self.overtakers == 0 => [&self.first, self.holders(), &self.alone],
            true => [&self.alone, self.holders(), &self.first],
            false => [self.holders(), &self.alone, &self.first],
        };
        order.into_iter().find_map(|queue| queue.values().next()).inspect(|next| next.notify_one());
    }
}

pub struct Guard(Arc<Lock>, Option<Member>);

impl Lock {
    /// A transaction's first lock does not go ahead of those who hold others. One that had given up on them
    /// could otherwise take this lock back, again and again, before they had woken.
    pub fn try_take(self: &Arc<Self>, waiter: Waiter) -> Option<Guard> {
        let must_queue = waiter == Waiter::First && !self.waiters.lock().holders().is_empty();
        if must_queue { None } else { self.take_if_free() }
    }

    fn take_if_free(self: &Arc<Self>) -> Option<Guard> {
        (!self.held.swap(true, Ordering::SeqCst)).then(|| Guard(self.clone(), None))
    }

    /// The holder's rank, which is [`Rank::LAST`] unless it has said otherwise.
    pub fn rank(&self) -> Rank {
        Rank(Rank::LAST.0 - self.demotion.load(Ordering::SeqCst))
    }

    /// A number for the present hold, if it is for slow work that may change rows.
    pub fn slow_write(&self) -> Option<u64> {
        (self.rank() == Rank::SLOW && !self.spares_lockers.load(Ordering::SeqCst))
            .then(|| self.slow_holds_ended())
    }

    /// It is also the number of the slow hold that ends next.
    pub fn slow_holds_ended(&self) -> u64 {
        self.slow_holds_ended.load(Ordering::SeqCst)
    }

    /// Waits until the lock is held at a rank below `least`, and returns that rank.
    pub async fn held_below(&self, least: Rank) -> Rank {
        loop {
            match (self.demoted.notified(), self.rank()) {
                (_, rank) if rank < least => return rank,
                (demoted, _) => demoted.await,
            }
        }
    }

    /// Shares the lock, if it has a [company](super::company). A first lock would make that last longer, so it goes ahead of nobody.
    pub fn try_join(self: &Arc<Self>, waiter: Waiter) -> Option<Guard> {
        if waiter == Waiter::First && self.waiting() > 0 { None } else { self.join(waiter) }
    }

    /// Shares it with the next company.
    pub async fn join_next(self: &Arc<Self>, waiter: Waiter) -> Guard {
        loop {
            self.door.opened().await;
            if let Some(guard) = self.join(waiter) {
                return guard;
            }
        }
    }

    fn join(self: &Arc<Self>, waiter: Waiter) -> Option<Guard> {
        (self.rank() > Rank::SLOW).then_some(())?;
        Some(Guard(self.clone(), Some(self.door.join(waiter == Waiter::First)?)))
    }

    pub fn waiting(&self) -> usize {
        let Waiters { last, middle, alone, first, .. } = &*self.waiters.lock();
        last.len() + middle.len() + alone.len() + first.len()
    }

    /// `since` is when the transaction began to wait for locks.
    pub async fn take(self: &Arc<Self>, waiter: Waiter, since: Instant) -> Guard {
        // We join the queue before we try, or a release in between could go unnoticed.
        let released = Arc::new(Notify::new());
        let _queued = {
            let mut waiters = self.waiters.lock();
            waiters.arrivals += 1;
            let place = (since, waiters.arrivals);
            waiters.queue(waiter).insert(place, released.clone());
            Queued { lock: self, waiter, place }
        };
        let mut taken = self.try_take(waiter);
        loop {
            if let Some(guard) = taken {
                return guard;
            }
            released.notified().await;
            taken = self.take_if_free();
        }
    }
}

impl Guard {
    /// Opens it to a company, unless it has one. Its part has given `image`.
    pub fn share(self, term: Option<Term>, image: &Image) -> Self {
        let lock = self.0.clone();
        if self.1.is_some() {
            self
        } else {
            Self(lock.clone(), Some(lock.door.open(self, term, image.clone())))
        }
    }

    pub fn member(&self) -> Option<&Member> {
        self.1.as_ref()
    }

    /// For a definition that holds it at [`Rank::SLOW`]. Those who lock rows need not wait for its end.
    pub fn spare_lockers(&self) {
        self.0.spares_lockers.store(true, Ordering::SeqCst);
    }

    /// A company has the lowest of its members'.
    pub fn set_rank(&self, rank: Rank) {
        match self.1 {
            None => self.0.demotion.store(Rank::LAST.0 - rank.0, Ordering::SeqCst),
            Some(_) => _ = self.0.demotion.fetch_max(Rank::LAST.0 - rank.0, Ordering::SeqCst),
        }
        if rank < Rank::LAST {
            self.0.demoted.notify_waiters();
        }
    }
}

impl Drop for Guard {
    fn drop(&mut self) {
        // Its company has the lock.
        if self.1.is_some() {
            return;
        }
        let rank = self.0.rank();
        if rank == Rank::SLOW {
            self.0.slow_holds_ended.fetch_add(1, Ordering::SeqCst);
            self.0.spares_lockers.store(false, Ordering::SeqCst);
        }
        self.set_rank(Rank::LAST);
        self.0.held.store(false, Ordering::SeqCst);
        let mut waiters = self.0.waiters.lock();
        if Rank::SLOW < rank && rank < Rank::LAST {
            waiters.wake_the_brief();
        }
        waiters.wake_one();
    }
}

struct Queued<'a> {
    lock: &'a Lock,
    waiter: Waiter,
    place: (Instant, u64),
}

impl Drop for Queued<'_> {
    fn drop(&mut self) {
        let mut waiters = self.lock.waiters.lock();
        waiters.queue(self.waiter).remove(&self.place);
        // We may be giving up just as we were the one woken.
        if !self.lock.held.load(Ordering::SeqCst) {
            waiters.wake_one();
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
                    let Ok(_guard) =
                        tokio::time::timeout(patience, lock.take(queue, Instant::default())).await
                    else {
                        continue;
                    };
                    assert!(!inside.swap(true, Ordering::SeqCst));
                    tokio::task::yield_now().await;
                    inside.store(false, Ordering::SeqCst);
                }
            })
        };
        futures::future::try_join_all((0..16).map(contend)).await.unwrap();
        assert_eq!(lock.waiting(), 0);
    }

    #[test]
    fn all_brief_waiters_are_woken_after_a_first_lock_and_otherwise_one() {
        use futures::FutureExt;
        for (rank, is_woken) in [(Rank(9), true), (Rank::LAST, false), (Rank::SLOW, false)] {
            let lock = Arc::new(Lock::default());
            let held = lock.try_take(Waiter::First).inspect(|held| held.set_rank(rank));
            let mut waiters = [Waiter::Alone; 3].map(|it| Box::pin(lock.take(it, Instant::default())));
            assert!(waiters.iter_mut().all(|it| it.now_or_never().is_none()));
            drop(held);
            assert_eq!((&mut waiters[2]).now_or_never().is_some(), is_woken, "{rank:?}");
        }
    }

    #[test]
    fn brief_waiters_overtake_a_lengthy_one_but_not_for_ever() {
        use futures::FutureExt;
        for (crowd, expected) in [(5, OVERTAKERS), (99, 99)] {
            let lock = Arc::new(Lock::default());
            let mut held = lock.try_take(Waiter::Alone);
            let join = |waiter| {
                let mut take = Box::pin(lock.take(waiter, Instant::default()));
                assert!((&mut take).now_or_never().is_none());
                take
            };
            let mut lengthy = join(Waiter::First);
            let mut brief = std::collections::VecDeque::from_iter((1..crowd).map(|_| join(Waiter::Alone)));
            // Another arrives for each that is served.
            let overtakers = (0..1000).position(|_| {
                brief.push_back(join(Waiter::Alone));
                drop(held.take());
                let is_served = (&mut lengthy).now_or_never().is_some();
                held = brief.pop_front().unwrap().now_or_never();
                is_served
            });
            assert_eq!(overtakers, Some(expected));
        }
    }
}
