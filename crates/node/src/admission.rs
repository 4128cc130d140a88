//! Keeps new transactions out of the scheduler while it is behind.
//!
//! Past its limit, a node's work queues up inside the scheduler, where lock holders, votes and
//! heartbeats wait behind new arrivals, and throughput falls. So while there is a backlog, new
//! transactions wait here instead, and are let in a few at a time as it clears. A burst is waited
//! out, and under lasting overload the excess is refused promptly. Nothing estimates a rate, so
//! nothing is held back from an idle thread.
//!
//! There are two admission queues, served in turn. A node that is swamped by one of its shards must still
//! forward its own clients' work, and one that is swamped by clients must still serve its shards.

use std::{collections::VecDeque, sync::Arc, task::Poll, time::Duration};

use host::{Host, Instant};
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};

use crate::rpc::refusal::Cause;

/// Tasks per thread. Every log write wakes a crowd, which is not yet a queue.
const BEHIND: usize = 32;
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
struct Queue {
    /// Oldest first. Dropping a sender refuses it.
    waiters: VecDeque<(Instant, oneshot::Sender<()>)>,
    formed_at: Instant,
}

impl Queue {
    fn refuse(&mut self, now: Instant, wait: Duration, at_most: usize) {
        let overdue = self.waiters.iter().take(at_most).take_while(|(since, _)| now - *since > wait);
        self.waiters.drain(..overdue.count());
    }

    /// Refuses the oldest if they are overdue, and lets in the next few. Returns whether any still wait.
    fn serve(&mut self, stage: Stage, is_behind: bool, now: Instant) -> bool {
        self.refuse(now, stage.longest_wait(), usize::MAX);
        if !is_behind {
            if now - self.formed_at > BURST {
                self.refuse(now, SHORT_WAIT, EARLY_REFUSALS);
            }
            let count = self.waiters.len().min(stage.batch());
            self.waiters.drain(..count).for_each(|(_, admit)| _ = admit.send(()));
        }
        !self.waiters.is_empty()
    }
}

#[derive(Default)]
pub struct Admission {
    queues: [Mutex<Queue>; 2],
    knocked: Notify,
}

impl Admission {
    /// `None` to go straight in.
    fn enter(
        &self,
        stage: Stage,
        is_behind: bool,
        now: impl FnOnce() -> Instant,
    ) -> Option<oneshot::Receiver<()>> {
        let mut queue = self.queues[stage as usize].lock();
        (is_behind || !queue.waiters.is_empty()).then(|| {
            let (now, (admit, admitted)) = (now(), oneshot::channel());
            if queue.waiters.is_empty() {
                queue.formed_at = now;
                self.knocked.notify_one();
            }
            queue.waiters.push_back((now, admit));
            admitted
        })
    }

    fn serve(&self, is_behind: bool, now: Instant) -> bool {
        let serve = |stage: Stage| self.queues[stage as usize].lock().serve(stage, is_behind, now);
        [Stage::Clients, Stage::Shards].map(serve).contains(&true)
    }
}

impl Admission {
    pub async fn admit(&self, host: &Host, stage: Stage) -> Result<(), Cause> {
        let is_behind = host.backlog() > BEHIND;
        let Some(admitted) = self.enter(stage, is_behind, || host.now()) else { return Ok(()) };
        // The queue bounds the wait for as long as this incarnation lasts, so it needs no timer.
        tokio::select! {
            biased;
            admitted = admitted => admitted.map_err(|_| Cause::Overloaded),
            () = host.stopped() => Err(Cause::Fenced),
        }
    }

    pub async fn serve_queues(self: Arc<Self>, host: Host) {
        loop {
            self.knocked.notified().await;
            while self.serve(host.backlog() > BEHIND, host.now()) {
                go_to_the_back().await;
            }
        }
    }
}

/// Lets every task that is ready on this thread run first.
async fn go_to_the_back() {
    let mut has_gone = false;
    std::future::poll_fn(|context| match std::mem::replace(&mut has_gone, true) {
        true => Poll::Ready(()),
        false => {
            context.waker().wake_by_ref();
            Poll::Pending
        }
    })
    .await
}

#[cfg(test)]
mod tests {
    use tokio::sync::oneshot::error::TryRecvError;

    use super::*;

    #[test]
    fn a_crowd_in_one_queue_does_not_block_the_other_and_is_refused_in_the_end() {
        let (admission, start) = (Admission::default(), Instant::default());
        assert!(admission.enter(Stage::Shards, false, || start).is_none());
        let wait = |stage| admission.enter(stage, true, || start).expect("we are behind");
        let (mut crowd, mut client) =
            (Vec::from_iter((0..100).map(|_| wait(Stage::Shards))), wait(Stage::Clients));

        assert!(admission.serve(true, start));
        assert_eq!(client.try_recv(), Err(TryRecvError::Empty));
        assert!(admission.serve(false, start));
        assert_eq!((client.try_recv(), crowd[0].try_recv()), (Ok(()), Ok(())));
        assert!(admission.enter(Stage::Shards, false, || start).is_some(), "nobody jumps the queue");

        assert!(!admission.serve(false, start + 2 * BURST));
        assert_eq!(crowd[Stage::Shards.batch()].try_recv(), Err(TryRecvError::Closed));
    }

    #[test]
    fn refusing_clients_does_not_become_all_that_a_node_does() {
        let (admission, start) = (Admission::default(), Instant::default());
        let mut client = admission.enter(Stage::Clients, true, || start).expect("we are behind");
        assert!(admission.serve(true, start + 2 * BURST));
        assert_eq!(client.try_recv(), Err(TryRecvError::Empty), "it would come back and keep us behind");
        assert!(!admission.serve(true, start + 5 * BURST));
        assert_eq!(client.try_recv(), Err(TryRecvError::Closed));
    }

    #[test]
    fn only_a_queue_that_stands_refuses_early_and_then_only_a_few_for_each_batch() {
        let (admission, start) = (Admission::default(), Instant::default());
        let crowd = |at| Vec::from_iter((0..100).filter_map(|_| admission.enter(Stage::Shards, true, || at)));
        let refused = |crowd: &mut [oneshot::Receiver<()>]| {
            crowd
                .iter_mut()
                .filter_map(|it| it.try_recv().err())
                .filter(|it| *it == TryRecvError::Closed)
                .count()
        };
        let mut burst = crowd(start);
        admission.serve(false, start + BURST / 2);
        assert_eq!(refused(&mut burst), 0);

        let mut excess = crowd(start + BURST);
        admission.serve(false, start + BURST + 2 * SHORT_WAIT);
        assert_eq!(refused(&mut excess), EARLY_REFUSALS);
    }
}
