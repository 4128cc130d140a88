//! Sends attempts at one request until its outcome is known.
//!
//! The first answer wins. An attempt that failed, went quiet or lost that race may still take effect
//! at any later time. Every attempt therefore carries the same bytes, and callers must be ready for a
//! write to land again after it has been answered.

use std::task::Poll;

use bytes::Bytes;
use futures::{FutureExt, future::poll_fn};
use host::Instant;

use crate::{
    Bucket, Fault, Listed, Reply,
    flow::{self, Connection, Flight, LONGEST_WAIT, Request, Verb},
    stall::Awaited,
};

/// Attempts at one request that may be in flight together.
const MOST_ATTEMPTS: usize = 4;

pub struct Attempt<T> {
    sent: Instant,
    reply: Reply<T>,
    _connection: Connection,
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
        // A hedge may have collided with our first attempt, whose answer can come sooner than a read's.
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
        let (connection, slot) = self.scheduler.acquire(request, false).await;
        let mut slot = slot.expect("a first attempt gets a slot");
        let (flight, awaited) = (&mut slot.flight, self.await_answer(key, &request));
        let mut attempts = vec![self.attempt(flight, connection, send())];
        loop {
            let pending = attempts.len();
            let (sent, reply) = tokio::select! {
                biased;
                ended = first_to_end(&mut attempts) => ended,
                connection = self.next_attempt(flight, pending, awaited.as_ref()) => {
                    if pending == MOST_ATTEMPTS {
                        // The oldest attempt is kept, or a request that is merely slow would never finish.
                        attempts.remove(1);
                    }
                    (flight.last_sent, flight.retry_at) = (self.host.now(), None);
                    awaited.iter().for_each(Awaited::note_repeat);
                    attempts.push(self.attempt(flight, connection, send()));
                    continue;
                }
            };
            match reply {
                Ok(answer) => {
                    self.scheduler.state().answered(flight, &answer.resize(request), sent, self.host.now());
                    return (answer, attempts);
                }
                Err(Fault::Throttled)
                    if !attempts.is_empty() && self.scheduler.state().is_key_busy(flight, sent) => {}
                Err(fault) => {
                    flight.retry_at =
                        Some(self.host.now() + self.host.jitter(flow::backoff(flight.failures)));
                    self.scheduler.state().failed(flight, &fault, sent, self.host.now());
                    self.note_fault(key, fault);
                    awaited.iter().for_each(Awaited::note_failure);
                }
            }
        }
    }

    /// Waits until the scheduler allows another attempt.
    async fn next_attempt(
        &self,
        flight: &mut Flight,
        pending: usize,
        awaited: Option<&Awaited>,
    ) -> Connection {
        let sleep_until = async |due| {
            awaited.inspect(|it| it.expect_review(Some(due)));
            self.host.sleep_until(due).await;
            awaited.inspect(|it| it.expect_review(None));
        };
        loop {
            // The estimate moves while we sleep, so we ask for it again after each sleep.
            let overdue_at = flight.last_sent + self.scheduler.state().timing.overdue_after(&flight.request);
            let (due, now) = (flight.retry_at.unwrap_or(overdue_at), self.host.now());
            if now < due {
                sleep_until(due).await;
            } else if self.scheduler.change(|state| state.review(flight, pending, now)) {
                return self.scheduler.acquire(flight.request, true).await.0;
            } else {
                sleep_until(now + self.host.jitter(self.round_trip() / 2)).await;
            }
        }
    }

    /// Repeats do not wait for an attempt to time out, so its limit serves only to free its connection. It
    /// is generous to a transfer, which may be sharing a narrow link, and to a listing, which may have millions of
    /// delete markers to step over.
    fn attempt<T: Answer>(&self, flight: &Flight, connection: Connection, reply: Reply<T>) -> Attempt<T> {
        let may_be_long = flight.request.is_transfer() || flight.request.verb == Verb::List;
        let (host, limit) = (self.host.clone(), LONGEST_WAIT * if may_be_long { 120 } else { 6 });
        let late = move || Err(Fault::Unknown(format!("no answer in {limit:.0?}")));
        let reply = Box::pin(async move { host.timeout(limit, reply).await.unwrap_or_else(late) });
        Attempt { sent: flight.last_sent, reply, _connection: connection }
    }

    /// Lets small attempts that have lost their race run on for a moment. HTTP/1 can abandon a request only
    /// by closing its connection, whose port then rests for a minute, and a machine can run out of ports.
    fn drain_losers<T: Answer>(&self, request: &Request, losers: Vec<Attempt<T>>) {
        for mut loser in losers.into_iter().filter(|_| !request.is_transfer()) {
            let host = self.host.clone();
            self.host.spawn(async move {
                host.timeout(LONGEST_WAIT / 2, &mut loser.reply).await;
                drop(loser);
            });
        }
    }
}

/// Takes out the first attempt to end, and says when it was sent. With no attempts, it waits for ever.
async fn first_to_end<T>(attempts: &mut Vec<Attempt<T>>) -> (Instant, Result<T, Fault>) {
    poll_fn(|context| {
        for index in 0..attempts.len() {
            if let Poll::Ready(reply) = attempts[index].reply.poll_unpin(context) {
                return Poll::Ready((attempts.remove(index).sent, reply));
            }
        }
        Poll::Pending
    })
    .await
}
