//! Runs many brief pieces of work in few tasks.
//!
//! A task for each piece costs a trip through the scheduler, often the waking of another thread, and memory that has
//! left the processor's cache by the time that it runs. So pieces queue here, and a *lane* takes one after another.
//! Nearly all end at their first poll, and the next then reuses their memory. One that has to wait goes on as a task
//! of its own, so it holds up nobody, and its code is the same either way.

use std::{
    collections::VecDeque,
    task::{Context, Waker},
    time::Duration,
};

use futures::future::BoxFuture;
use parking_lot::Mutex;

use crate::{Host, give_way};

/// Another lane begins once there are more than this for each. They take some 300 µs, and waking a thread takes 20.
const QUEUED_FOR_EACH: usize = 8;
/// For how long a lane keeps its thread from other tasks.
const TURN: Duration = Duration::from_micros(500);

pub struct Lanes<T> {
    most: usize,
    state: Mutex<State<T>>,
}

struct State<T> {
    queue: VecDeque<T>,
    running: usize,
}

impl<T> Lanes<T> {
    pub fn new(most: usize) -> Self {
        Self { most, state: Mutex::new(State { queue: VecDeque::new(), running: 0 }) }
    }

    /// Returns whether the caller must begin another lane, as a task that calls [`Lanes::run`].
    #[must_use]
    pub fn push(&self, piece: T) -> bool {
        let State { queue, running } = &mut *self.state.lock();
        queue.push_back(piece);
        let needs_lane = *running < self.most && queue.len() > *running * QUEUED_FOR_EACH;
        *running += usize::from(needs_lane);
        needs_lane
    }

    /// One lane, which ends when the queue is empty. `begin` is also told how many more are queued for each lane.
    pub async fn run(&self, host: &Host, begin: impl Fn(T, usize) -> BoxFuture<'static, ()>) {
        let mut turn_began = host.now();
        while let Some((piece, queued)) = self.next() {
            let mut work = begin(piece, queued / self.most);
            if work.as_mut().poll(&mut Context::from_waker(Waker::noop())).is_pending() {
                host.machine.spawn(work);
            }
            if host.now() - turn_began > TURN {
                give_way().await;
                turn_began = host.now();
            }
        }
    }

    fn next(&self) -> Option<(T, usize)> {
        let State { queue, running } = &mut *self.state.lock();
        *running -= usize::from(queue.is_empty());
        Some((queue.pop_front()?, queue.len()))
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tokio::sync::{mpsc, oneshot};

    use super::*;

    #[tokio::test(flavor = "multi_thread", worker_threads = 4)]
    async fn every_piece_runs_once_and_one_that_waits_holds_up_no_other() {
        let (host, lanes) = (Host::real(), Arc::new(Lanes::<BoxFuture<()>>::new(3)));
        let ((done, mut ended), (release, released)) = (mpsc::unbounded_channel(), oneshot::channel());
        let mut released = Some(released);
        for number in 0..10_000 {
            let (done, released) = (done.clone(), released.take());
            let piece = async move {
                futures::future::OptionFuture::from(released).await;
                done.send(number).unwrap();
            };
            if lanes.push(Box::pin(piece)) {
                let (lanes, lanes_host) = (lanes.clone(), host.clone());
                host.spawn(async move { lanes.run(&lanes_host, |piece, _| piece).await });
            }
        }
        let mut numbers = Vec::new();
        while numbers.len() < 9999 {
            ended.recv_many(&mut numbers, usize::MAX).await;
        }
        numbers.sort_unstable();
        assert!(numbers.into_iter().eq(1..10_000));
        release.send(()).unwrap();
        assert_eq!(ended.recv().await, Some(0));
    }
}
