//! Keeps new transactions out of the scheduler while it is behind.
//!
//! Past its limit, a node's work queues up inside the scheduler, where lock holders, votes and
//! heartbeats wait behind new arrivals, and throughput falls. So while there is a backlog, new
//! transactions wait here instead, and are let in a few at a time as it clears. A burst is waited
//! out, and under lasting overload the excess is refused promptly. Nothing estimates a rate, so
//! nothing is held back from an idle thread.
//!
//! Merchants take turns, and the one with most waiting is refused first. The platform's transactions keep their
//! order of arrival, or its busiest databases would do all the waiting in every burst.
//!
//! A batch of transactions is one task, so it counts as many while it is [`Queued`], and waits here as many.
//!
//! Each stage has a queue of its own. A node that is swamped by one of its shards must still
//! forward its own clients' work, and one that is swamped by clients must still serve its shards.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use parking_lot::Mutex;
use tokio::sync::Notify;

use super::queue::{FairQueue, Place};
use crate::{Host, Instant, give_way};

/// Tasks per thread, which take some 10 ms. Every log write wakes a crowd, which is not yet a queue.
const BEHIND: usize = 512;
/// About a millisecond of work.
const AT_ONCE: usize = 16;
/// A burst is waited out for this long.
const BURST: Duration = Duration::from_millis(500);
/// A queue that has not emptied in that time is no burst, and waiting in it helps nobody.
const SHORT_WAIT: Duration = Duration::from_millis(20);
/// A refusal costs a third of what serving does, and a client that retries at once could keep us
/// busy refusing. So only this many are refused early for each batch let in, and the rest slow their clients down.
const EARLY_REFUSALS: usize = AT_ONCE / 2;

#[derive(Clone, Copy)]
pub enum Stage {
    Clients,
    Shards,
}

impl Stage {
    /// Work that reaches a shard's queue has already been read and routed, so it is the dearer to refuse.
    fn batch(self) -> usize {
        match self {
            Self::Clients => AT_ONCE,
            Self::Shards => 2 * AT_ONCE,
        }
    }

    /// Whoever has waited this long is refused, whatever that costs. A peer's refusals go many to a
    /// write. A client's cost a read and a write each, and if its connections could all be refused within
    /// this time, the node would do nothing else.
    fn longest_wait(self) -> Duration {
        match self {
            Self::Clients => 4 * BURST,
            Self::Shards => BURST,
        }
    }
}

#[derive(Default)]
pub struct Admission {
    queues: [Mutex<FairQueue<Option<Queued>>>; 2],
    knocked: Notify,
    /// The transactions of all batches that are ready to run.
    queued: Arc<AtomicUsize>,
}

/// Counts a batch's transactions towards the backlog, until it is dropped.
pub struct Queued {
    all: Arc<AtomicUsize>,
    count: usize,
}

impl Drop for Queued {
    fn drop(&mut self) {
        self.all.fetch_sub(self.count, Relaxed);
    }
}

/// What the task that serves a queue remembers of it.
#[derive(Default)]
struct Watch {
    formed_at: Option<Instant>,
    swept_at: Instant,
    /// Those that are due. A batch is refused whole, which may be some too many.
    refusals: isize,
}

impl Admission {
    /// Whether a transaction may begin without waiting.
    pub fn is_open(&self, host: &Host, stage: Stage) -> bool {
        !self.is_behind(host) && self.queues[stage as usize].lock().is_empty()
    }

    fn is_behind(&self, host: &Host) -> bool {
        host.backlog() + self.queued.load(Relaxed) / host.threads() > BEHIND
    }

    /// For a batch that is about to become a task.
    pub fn queue(&self, count: usize) -> Queued {
        self.queued.fetch_add(count, Relaxed);
        Queued { all: self.queued.clone(), count }
    }

    /// Waits until so many of the platform's transactions may begin on their shards, and returns whether they may.
    pub async fn admit_batch(&self, host: &Host, count: usize) -> bool {
        (&mut self.join_as(count, Stage::Shards, None, host.now()).admitted).await.is_ok()
    }

    /// Returns whether the transaction may begin. The queue bounds the wait, so it needs no timer.
    pub async fn admit(&self, host: &Host, stage: Stage, merchant: Option<&Arc<str>>) -> bool {
        if self.is_open(host, stage) {
            return true;
        }
        (&mut self.join(stage, merchant, host.now()).admitted).await.is_ok()
    }

    fn join(&self, stage: Stage, merchant: Option<&Arc<str>>, now: Instant) -> Place<'_, Option<Queued>> {
        self.join_as(1, stage, merchant, now)
    }

    fn join_as(
        &self,
        count: usize,
        stage: Stage,
        merchant: Option<&Arc<str>>,
        now: Instant,
    ) -> Place<'_, Option<Queued>> {
        let place = FairQueue::join(&self.queues[stage as usize], merchant, count, now);
        self.knocked.notify_one();
        place
    }

    pub async fn serve_queues(self: Arc<Self>, host: Host) {
        let mut watches = <[Watch; 2]>::default();
        loop {
            let (is_behind, now) = (self.is_behind(&host), host.now());
            let serve = |stage| self.serve(stage, &mut watches[stage as usize], is_behind, now);
            match [Stage::Clients, Stage::Shards].map(serve).contains(&true) {
                true => give_way().await,
                false => self.knocked.notified().await,
            }
        }
    }

    /// Refuses those who are overdue, and lets in the next few. Returns whether any still wait.
    fn serve(&self, stage: Stage, watch: &mut Watch, is_behind: bool, now: Instant) -> bool {
        let mut queue = self.queues[stage as usize].lock();
        if now - watch.swept_at > SHORT_WAIT {
            watch.swept_at = now;
            queue.refuse_all(|waiter| now - waiter.since > stage.longest_wait());
        }
        let (is_standing, mut is_slow) = (now - *watch.formed_at.get_or_insert(now) > BURST, false);
        let mut room = if is_behind { 0 } else { stage.batch() };
        while room > 0
            && let Some(waiter) = queue.serve(|_| true).next()
        {
            (room, is_slow) = (room.saturating_sub(waiter.cost), is_slow || now - waiter.since > SHORT_WAIT);
            let _ = waiter.admit.send((waiter.cost > 1).then(|| self.queue(waiter.cost)));
        }
        if is_standing && is_slow {
            watch.refusals += EARLY_REFUSALS as isize;
            while watch.refusals > 0 {
                watch.refusals -= queue.refuse_last().map_or(watch.refusals, |cost| cost as isize);
            }
        }
        watch.formed_at.take_if(|_| queue.is_empty());
        !queue.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use tokio::sync::oneshot::error::TryRecvError;

    use super::*;

    fn refused(crowd: &mut [Place<Option<Queued>>]) -> usize {
        let errors = crowd.iter_mut().filter_map(|it| it.admitted.try_recv().err());
        errors.filter(|it| *it == TryRecvError::Closed).count()
    }

    #[test]
    fn a_flood_delays_neither_another_merchant_nor_the_platform_and_is_refused_in_the_end() {
        let (admission, watch, start) = (Admission::default(), &mut Watch::default(), Instant::default());
        let join =
            |merchant: Option<&str>| admission.join(Stage::Shards, merchant.map(Arc::from).as_ref(), start);
        let mut flood = Vec::from_iter((0..100).map(|_| join(Some("flood"))));
        let mut others = [Some("modest"), None, None, None].map(join);

        assert!(admission.serve(Stage::Shards, watch, true, start));
        assert_eq!(flood[0].admitted.try_recv().err(), Some(TryRecvError::Empty));
        assert!(admission.serve(Stage::Shards, watch, false, start));
        assert!(others.iter_mut().all(|it| it.admitted.try_recv().is_ok()));
        assert!(!admission.serve(Stage::Shards, watch, false, start + 2 * BURST));
        assert_eq!(refused(&mut flood), 100 + others.len() - Stage::Shards.batch());
    }

    #[test]
    fn refusing_clients_does_not_become_all_that_a_node_does() {
        let (admission, watch, start) = (Admission::default(), &mut Watch::default(), Instant::default());
        let mut client = [admission.join(Stage::Clients, None, start)];
        assert!(admission.serve(Stage::Clients, watch, true, start + 2 * BURST));
        assert_eq!(refused(&mut client), 0, "it would come back and keep us behind");
        assert!(!admission.serve(Stage::Clients, watch, true, start + 5 * BURST));
        assert_eq!(refused(&mut client), 1);
    }

    #[test]
    fn only_a_queue_that_stands_refuses_early_and_then_only_a_few_for_each_batch() {
        let (admission, watch, start) = (Admission::default(), &mut Watch::default(), Instant::default());
        let mut crowd = Vec::from_iter((0..100).map(|_| admission.join(Stage::Clients, None, start)));
        for (now, expected) in [(start, 0), (start + BURST / 2, 0), (start + 2 * BURST, EARLY_REFUSALS)] {
            admission.serve(Stage::Clients, watch, false, now);
            assert_eq!(refused(&mut crowd[50..]), expected);
        }
    }
}
