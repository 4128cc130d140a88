//! Runs the work that needs one lock in one task.
//!
//! If each piece had a task of its own, a busy lock would pass from thread to thread. It would be idle while the next
//! holder woke, and all that it guards would follow it into another processor's cache. So the pieces for one key queue
//! here, and its *lane* takes one after another. Nearly all end at their first poll, and the next then reuses their
//! memory. One that has to wait holds up nobody, and goes on in the same lane.

use std::{
    collections::VecDeque,
    future::poll_fn,
    hash::Hash,
    task::{Context, Poll, Waker},
    time::Duration,
};

use futures::{StreamExt, future::BoxFuture, stream::FuturesUnordered};
use parking_lot::Mutex;
use tokio::task::coop::has_budget_remaining;

use crate::{Host, Map};

/// For how long a lane keeps its thread from other tasks.
const TURN: Duration = Duration::from_millis(2);

pub struct Lanes<K, T> {
    longest_queue: usize,
    /// Those that have a task.
    lanes: Mutex<Map<K, Lane<T>>>,
}

struct Lane<T> {
    queue: VecDeque<T>,
    /// Its task, while that only waits.
    idle: Option<Waker>,
}

#[must_use]
pub enum Pushed<T> {
    Queued,
    /// The caller must begin the lane, as a task that calls [`Lanes::run`].
    First,
    NoRoom(T),
}

impl<K: Hash + Eq + Clone, T> Lanes<K, T> {
    pub fn new(longest_queue: usize) -> Self {
        Self { longest_queue, lanes: Mutex::default() }
    }

    pub fn push(&self, key: &K, piece: T) -> Pushed<T> {
        let mut lanes = self.lanes.lock();
        let Some(lane) = lanes.get_mut(key) else {
            lanes.insert(key.clone(), Lane { queue: [piece].into(), idle: None });
            return Pushed::First;
        };
        if lane.queue.len() >= self.longest_queue {
            return Pushed::NoRoom(piece);
        }
        lane.queue.push_back(piece);
        let idle = lane.idle.take();
        drop(lanes);
        idle.into_iter().for_each(Waker::wake);
        Pushed::Queued
    }

    /// One lane, which ends with its last piece.
    pub async fn run<'a>(&self, host: &Host, key: &K, begin: impl Fn(T) -> BoxFuture<'a, ()>) {
        let turn_ends = &Mutex::new(Default::default());
        let must_give_way = move |context: &Context| {
            let is_over = host.now() > *turn_ends.lock() || !has_budget_remaining();
            is_over.then(|| context.waker().wake_by_ref()).is_some()
        };
        let mut waiting = None;
        poll_fn(|context| {
            *turn_ends.lock() = host.now() + TURN;
            while let Some(Poll::Ready(Some(()))) =
                waiting.as_mut().map(|waiting: &mut FuturesUnordered<_>| waiting.poll_next_unpin(context))
            {
            }
            loop {
                let is_waiting = waiting.as_ref().is_some_and(|waiting| !waiting.is_empty());
                let Some(piece) = self.next(key, is_waiting.then(|| context.waker())) else {
                    return if is_waiting { Poll::Pending } else { Poll::Ready(()) };
                };
                let mut work = begin(piece);
                if work.as_mut().poll(&mut Context::from_waker(Waker::noop())).is_pending() {
                    waiting.get_or_insert_default().push(poll_fn(move |context| {
                        if must_give_way(context) { Poll::Pending } else { work.as_mut().poll(context) }
                    }));
                    // It has yet to be polled with a waker of its own.
                    context.waker().wake_by_ref();
                }
                if must_give_way(context) {
                    return Poll::Pending;
                }
            }
        })
        .await;
    }

    /// For the lane's own task, which may take up to `most` pieces early.
    pub fn take(&self, key: &K, most: usize, into: &mut Vec<T>) {
        self.with_queue(key, |queue| into.extend(queue.drain(..most.min(queue.len()))));
    }

    /// Those that it took and has not begun, in their order.
    pub fn put_back(&self, key: &K, pieces: impl DoubleEndedIterator<Item = T>) {
        self.with_queue(key, |queue| pieces.rev().for_each(|piece| queue.push_front(piece)));
    }

    pub fn has_queue(&self, key: &K) -> bool {
        self.with_queue(key, |queue| !queue.is_empty())
    }

    fn with_queue<R>(&self, key: &K, act: impl FnOnce(&mut VecDeque<T>) -> R) -> R {
        act(&mut self.lanes.lock().get_mut(key).expect("only its own task ends a lane").queue)
    }

    /// If there is none, the lane ends, unless its `task` has more to wait for.
    fn next(&self, key: &K, task: Option<&Waker>) -> Option<T> {
        let mut lanes = self.lanes.lock();
        let lane = lanes.get_mut(key).expect("only its own task ends a lane");
        let piece = lane.queue.pop_front();
        match (&piece, task) {
            (Some(_), _) => {}
            (None, Some(task)) => lane.idle = Some(task.clone()),
            (None, None) => drop(lanes.remove(key)),
        }
        piece
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tokio::sync::{mpsc, oneshot};

    use super::*;

    #[tokio::test(flavor = "multi_thread", worker_threads = 4)]
    async fn every_piece_runs_once_and_one_that_waits_holds_up_no_other() {
        let (host, lanes) = (Host::real(), Arc::new(Lanes::<u32, BoxFuture<()>>::new(usize::MAX)));
        let ((done, mut ended), (release, released)) = (mpsc::unbounded_channel(), oneshot::channel());
        let mut released = Some(released);
        for number in 0..10_000 {
            let (done, released, key) = (done.clone(), released.take(), number % 3);
            let piece = async move {
                futures::future::OptionFuture::from(released).await;
                done.send(number).unwrap();
            };
            if let Pushed::First = lanes.push(&key, Box::pin(piece)) {
                let (lanes, lanes_host) = (lanes.clone(), host.clone());
                host.spawn(async move { lanes.run(&lanes_host, &key, |piece| piece).await });
            }
        }
        let mut numbers = Vec::new();
        while numbers.len() < 9999 {
            ended.recv_many(&mut numbers, usize::MAX).await;
        }
        assert!(numbers.iter().filter(|&number| number % 3 == 0).is_sorted());
        numbers.sort_unstable();
        assert!(numbers.into_iter().eq(1..10_000));
        release.send(()).unwrap();
        assert_eq!(ended.recv().await, Some(0));
    }

    #[test]
    fn a_full_lane_refuses_only_its_own_pieces() {
        let lanes = Lanes::new(2);
        let pushed = ["busy", "busy", "busy", "quiet"].map(|key| lanes.push(&key, key));
        assert!(matches!(pushed, [Pushed::First, Pushed::Queued, Pushed::NoRoom("busy"), Pushed::First]));
    }
}
