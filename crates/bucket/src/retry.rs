//! Retries and hedged requests: sends attempts at one request until its outcome is known.
//!
//! A *retry* follows an attempt that failed. A *hedge* is sent beside an attempt that is overdue, and
//! the first answer wins. An attempt that failed, went quiet or lost such a race may still take effect
//! at any later time. Every attempt therefore carries the same bytes, and callers must be ready for a
//! write to land again after it has been answered.

use std::task::Poll;

use bytes::Bytes;
use futures::{FutureExt, future::poll_fn};
use parking_lot::Mutex;

use crate::{
    Bucket, Fault, Listed, Reply,
    flow::{self, Connection, Permit, Request, RetryReason, Sent, Slot},
    stall::Awaited,
};

/// Attempts at one request that may be in flight together.
const MOST_ATTEMPTS: usize = 4;

struct Attempt<T> {
    sent: Sent,
    reply: Reply<T>,
    connection: Connection,
}

/// The successful result of a request.
pub trait Answer: Send + 'static {
    /// A download's size is known only once it is over.
    fn resize(&self, request: Request) -> Request {
        request
    }
}

impl Answer for () {}
impl Answer for bool {}

impl Answer for Vec<Listed> {
    fn resize(&self, request: Request) -> Request {
        Request { keys: self.len(), ..request }
    }
}

impl Answer for Option<Bytes> {
    fn resize(&self, request: Request) -> Request {
        Request { bytes: self.as_ref().map_or(0, Bytes::len), ..request }
    }
}

impl Bucket {
    pub(crate) async fn with_retries<T: Answer>(
        &self,
        key: &str,
        request: Request,
        send: impl Fn() -> Reply<T>,
    ) -> T {
        let (answer, losers) = self.race(key, request, send).await;
        self.drain_losers(&request, losers);
        answer
    }

    /// Creates `key`. Returns `None` if an attempt of ours is known to have stored it, and otherwise
    /// what a read of the key then found.
    pub(crate) async fn create_or_read(
        &self,
        key: &str,
        request: Request,
        body: &Bytes,
    ) -> Option<Option<Bytes>> {
        let (is_stored, mut losers) = self.race(key, request, || self.store.create(key, body.clone())).await;
        // Two hedges that are sent together collide, and the winner's answer may be quicker than a read.
        let a_loser_stored_it = async { while !matches!(first_to_end(&mut losers).await.1, Ok(true)) {} };
        let found = tokio::select! {
            biased;
            () = a_loser_stored_it, if !is_stored => None,
            found = self.get_sized(key, body.len() as u64), if !is_stored => Some(found),
            else => None,
        };
        self.drain_losers(&request, losers);
        found
    }

    /// Sends attempts until one is answered. Also returns those that are still in flight.
    async fn race<T: Answer>(
        &self,
        key: &str,
        request: Request,
        send: impl Fn() -> Reply<T>,
    ) -> (T, Vec<Attempt<T>>) {
        let (slot, mut attempts, mut failures) = (Mutex::new(None), Vec::<Attempt<T>>::new(), 0);
        let (mut next, mut awaited) = (self.scheduler.acquire(request, true).boxed(), None);
        loop {
            let (Attempt { sent, .. }, reply) = tokio::select! {
                biased;
                ended = first_to_end(&mut attempts) => ended,
                Permit { sent, connection, slot: granted } = &mut next => {
                    awaited = awaited.or_else(|| self.await_answer(key, &request));
                    if granted.is_some() {
                        *slot.lock() = granted;
                    }
                    if attempts.len() == MOST_ATTEMPTS {
                        // The oldest attempt is kept, or a request that is merely slow would never finish.
                        attempts.remove(1);
                    }
                    attempts.push(Attempt { sent, reply: self.in_time(&request, send()), connection });
                    let is_first_hedge = attempts.len() == 2 && failures == 0;
                    next = match is_first_hedge && self.scheduler.state().may_hedge_twice(&request, sent.at) {
                        true => self.scheduler.acquire(request, false).boxed(),
                        false => self.next_attempt(request, RetryReason::Silence, sent, attempts.len(), &slot).boxed(),
                    };
                    continue;
                }
            };
            match reply {
                Ok(answer) => {
                    self.scheduler.state().answered(&answer.resize(request), sent, self.host.now());
                    return (answer, attempts);
                }
                Err(fault) => {
                    self.scheduler.state().failed(&request, &fault, failures == 0, self.host.now());
                    self.note_fault(key, fault);
                    awaited.iter().for_each(Awaited::note_failure);
                    let pause = self.host.sleep(self.host.jitter(flow::backoff(failures)));
                    let retry = self.next_attempt(request, RetryReason::Failure, sent, attempts.len(), &slot);
                    next = pause.then(|()| retry).boxed();
                    failures += 1;
                }
            }
        }
    }

    /// Waits until the scheduler allows another attempt.
    async fn next_attempt(
        &self,
        request: Request,
        reason: RetryReason,
        last: Sent,
        pending: usize,
        slot: &Mutex<Option<Slot>>,
    ) -> Permit {
        let due_in = || {
            self.scheduler.state().timing.overdue_after(&request).saturating_sub(self.host.now() - last.at)
        };
        loop {
            // The estimate moves while we sleep, and a hedge that is a moment early must not be refused.
            while reason == RetryReason::Silence && !due_in().is_zero() {
                self.host.sleep(due_in()).await;
            }
            let (is_stuck, may_retry) = {
                let (now, mut state) = (self.host.now(), self.scheduler.state());
                let is_stuck = !request.is_transfer() && state.is_straggler(&request, last, now);
                (is_stuck, state.may_retry(&request, reason, last, pending, now))
            };
            // A straggler gives up its slot, so that a few keys that hang cannot fill the window.
            if is_stuck {
                *slot.lock() = None;
            }
            // A retry skips the concurrency limit. Otherwise lost requests could hold every slot and
            // block their own retries.
            if may_retry {
                return self.scheduler.acquire(request, false).await;
            }
            self.host.sleep(self.host.jitter(self.round_trip() / 2)).await;
        }
    }

    fn in_time<T: Answer>(&self, request: &Request, reply: Reply<T>) -> Reply<T> {
        let (host, limit) = (self.host.clone(), flow::time_limit(request));
        let late = move || Err(Fault::Unknown(format!("no answer in {limit:.0?}")));
        Box::pin(async move { host.timeout(limit, reply).await.unwrap_or_else(late) })
    }

    /// Lets small attempts that have lost their race run on for a moment. HTTP/1 can abandon a request only
    /// by closing its connection, whose port then rests for a minute, and a machine can run out of ports.
    fn drain_losers<T: Answer>(&self, request: &Request, losers: Vec<Attempt<T>>) {
        for Attempt { reply, connection, .. } in losers.into_iter().filter(|_| !request.is_transfer()) {
            let host = self.host.clone();
            self.host.spawn(async move {
                host.timeout(3 * flow::SLOWEST, reply).await;
                drop(connection);
            });
        }
    }
}

/// Takes out the first attempt to end. With none, it waits for ever.
async fn first_to_end<T>(attempts: &mut Vec<Attempt<T>>) -> (Attempt<T>, Result<T, Fault>) {
    poll_fn(|context| {
        for index in 0..attempts.len() {
            if let Poll::Ready(reply) = attempts[index].reply.poll_unpin(context) {
                return Poll::Ready((attempts.remove(index), reply));
            }
        }
        Poll::Pending
    })
    .await
}
