//! Repeats requests until their outcome is known.
//!
//! A request that failed or went quiet may still take effect, at any later time, and so may a copy
//! that lost the race. Every repeat therefore carries the same bytes, and callers must be ready
//! for a write to land again after it has been answered.

use std::{ops::Range, sync::Arc, task::Poll, time::Duration};

use bytes::Bytes;
use futures::{FutureExt, future::poll_fn};
use host::{Host, Instant};
use parking_lot::Mutex;

use crate::{
    Counts, Created, Fault, KEYS_PER_REQUEST, Listed, Reply, Store,
    pace::{self, Pace},
    window::Window,
};

/// Attempts at one request that may be in flight together.
const MOST_ATTEMPTS: usize = 4;
/// Each key counts against its prefix's 3,500 writes a second, which commits need too. A hundred
/// per round trip is about 2,000 a second.
const KEYS_PER_DELETE: usize = 100;
/// What listing or deleting one key is taken to cost, as bytes transferred.
const BYTES_PER_KEY: usize = 2 << 10;
/// Bounds the time allowed for a range such as `0..u64::MAX`.
const MOST_RANGE_BYTES: u64 = 64 << 20;
const PROMPT: Duration = Duration::from_millis(180);
const WARN_EVERY: Duration = Duration::from_secs(5);

/// A store that answers in the end. Callers bound their wait by dropping the future.
#[derive(Clone)]
pub struct Bucket {
    pub(crate) host: Host,
    pub(crate) store: Arc<dyn Store>,
    seen: Arc<Mutex<Seen>>,
    resends: bool,
    window: Option<Arc<Window>>,
}

#[derive(Default)]
struct Seen {
    pace: Pace,
    counts: Counts,
    /// For reads and for writes, when the first was sent after the last was answered.
    awaited_since: [Option<Instant>; 2],
    last_fault: Option<Fault>,
    next_warning: Instant,
}

impl Seen {
    fn sent(&mut self, verb: Verb, now: Instant) {
        let Counts { get, put, list, delete, .. } = &mut self.counts;
        *match verb {
            Verb::Get => get,
            Verb::List => list,
            Verb::Put => put,
            Verb::Delete => delete,
        } += 1;
        self.awaited_since[verb.side()].get_or_insert(now);
    }
}

#[derive(Clone, Copy)]
enum Verb {
    Get,
    List,
    Put,
    Delete,
}

impl Verb {
    fn side(self) -> usize {
        usize::from(matches!(self, Self::Put | Self::Delete))
    }
}

struct Attempt<T> {
    sent_at: Instant,
    reply: Reply<T>,
}

impl Bucket {
    pub fn new(host: Host, store: Arc<dyn Store>) -> Self {
        Self { host, store, seen: Arc::default(), resends: true, window: None }
    }

    /// Without resends, a request is repeated only when it fails or is silent for a second.
    pub fn with_resends(self, resends: bool) -> Self {
        Self { resends, ..self }
    }

    /// A handle for one task, whose reads, however many, leave the bucket able to serve everyone else.
    pub fn yielding(&self) -> Self {
        Self { window: Some(Arc::default()), ..self.clone() }
    }

    pub async fn get(&self, key: &str) -> Option<Bytes> {
        self.read(key, 0, Verb::Get, || self.store.get(key, None)).await
    }

    pub async fn get_range(&self, key: &str, range: Range<u64>) -> Option<Bytes> {
        let bytes = range.end.saturating_sub(range.start).min(MOST_RANGE_BYTES) as usize;
        self.read(key, bytes, Verb::Get, || self.store.get(key, Some(range.clone()))).await
    }

    pub async fn put(&self, key: &str, body: Bytes) {
        self.insist(key, body.len(), Verb::Put, || self.store.put(key, body.clone())).await
    }

    /// Sends the same bytes until the key is occupied, and copies of a request that is overdue.
    pub async fn create(&self, key: &str, body: Bytes) -> Created {
        let send = || self.store.create(key, body.clone());
        let mut conflicts = 0;
        while !self.insist(key, body.len(), Verb::Put, send).await {
            // We may have collided with our own earlier attempt, or with a write that then failed.
            match self.get(key).await {
                Some(found) if found == body => break,
                Some(found) => return Created::Taken(found),
                None => self.host.sleep(self.host.jitter(pace::backoff(conflicts))).await,
            }
            conflicts += 1;
        }
        Created::Ours
    }

    /// Deletes in no particular order within a hundred keys, and one hundred after another.
    pub async fn delete(&self, keys: Vec<String>) {
        for batch in keys.chunks(KEYS_PER_DELETE) {
            let send = || self.store.delete(batch.to_vec());
            self.insist(&batch[0], batch.len() * BYTES_PER_KEY, Verb::Delete, send).await;
        }
    }

    /// Every key above `after` that starts with `prefix`, in order.
    pub async fn list(&self, prefix: &str, after: Option<&str>) -> Vec<Listed> {
        self.list_page(prefix, after, usize::MAX).await
    }

    /// The first `limit` keys of [`list`](Self::list). Fewer means that there are no more.
    pub async fn list_page(&self, prefix: &str, after: Option<&str>, limit: usize) -> Vec<Listed> {
        let mut found: Vec<Listed> = Vec::new();
        while found.len() < limit {
            let after = found.last().map(|last| last.key.as_str()).or(after);
            let wanted = KEYS_PER_REQUEST.min(limit - found.len());
            let send = || self.store.list(prefix, after, wanted);
            let page = self.read(prefix, wanted * BYTES_PER_KEY, Verb::List, send).await;
            let is_last = page.len() < wanted;
            found.extend(page);
            if is_last {
                break;
            }
        }
        found
    }

    /// How long a small request takes before it counts as overdue: about 90 ms at 20-80 ms.
    pub fn round_trip(&self) -> Duration {
        self.seen.lock().pace.round_trip()
    }

    /// Whether the bucket said 503 in the last second or so.
    pub fn is_throttling(&self) -> bool {
        self.seen.lock().pace.is_throttling(self.host.now())
    }

    /// The longest silence that the bucket's present speed would explain: half a second at 20-80 ms.
    pub fn patience(&self) -> Duration {
        self.seen.lock().pace.patience()
    }

    /// How long we have gone without an answer to any read, or to any write, since asking for one.
    /// It is a fraction of our [patience](Self::patience).
    pub fn silence(&self) -> f64 {
        let (now, seen) = (self.host.now(), self.seen.lock());
        let since = seen.awaited_since.into_iter().flatten().min();
        since.map_or(0.0, |since| (now - since).div_duration_f64(seen.pace.patience()))
    }

    /// Whether reads and writes are getting through, however slowly.
    pub fn is_answering(&self) -> bool {
        self.silence() < 1.0
    }

    /// Whether it has room for more: round trips are under twice S3's usual, and it has not said 503.
    pub fn is_prompt(&self) -> bool {
        self.round_trip() < PROMPT && !self.is_throttling()
    }

    pub fn counts(&self) -> Counts {
        self.seen.lock().counts
    }

    /// For telling a person why there is no answer.
    pub fn last_fault(&self) -> Option<Fault> {
        self.seen.lock().last_fault.clone()
    }

    async fn read<T>(&self, key: &str, bytes: usize, verb: Verb, send: impl Fn() -> Reply<T>) -> T {
        match &self.window {
            Some(window) => window.admit(&self.host, self.insist(key, bytes, verb, send)).await,
            None => self.insist(key, bytes, verb, send).await,
        }
    }

    /// Sends a request of about `bytes` until one attempt at it is answered.
    async fn insist<T>(&self, key: &str, bytes: usize, verb: Verb, send: impl Fn() -> Reply<T>) -> T {
        let mut attempts: Vec<Attempt<T>> = Vec::new();
        let mut failures = 0;
        loop {
            let sent_at = self.host.now();
            attempts.retain(|attempt| sent_at - attempt.sent_at < pace::time_limit(bytes));
            if attempts.len() == MOST_ATTEMPTS {
                // The oldest stays, or a request that is merely slow would never finish.
                attempts.remove(1);
            }
            attempts.push(Attempt { sent_at, reply: send() });
            self.seen.lock().sent(verb, sent_at);

            // The first copy goes with a twin: whoever waits is late already, and gets the faster of two.
            let is_first_copy = attempts.len() == 2 && failures == 0;
            if is_first_copy && self.buy_twin(sent_at, bytes) {
                continue;
            }

            let mut next_attempt = self.copy_due(sent_at, bytes).boxed();
            loop {
                let (sent_at, reply) = tokio::select! {
                    biased;
                    ended = first_to_end(&mut attempts) => ended,
                    () = &mut next_attempt => break,
                };
                match reply {
                    Ok(answer) => {
                        let mut seen = self.seen.lock();
                        seen.pace.answered(self.host.now() - sent_at, bytes);
                        seen.awaited_since[verb.side()] = None;
                        return answer;
                    }
                    Err(fault) => {
                        self.note(key, fault);
                        next_attempt = self.host.sleep(self.host.jitter(pace::backoff(failures)));
                        failures += 1;
                    }
                }
            }
        }
    }

    /// Ends when an attempt that has stayed silent since `sent_at` should be followed by another.
    async fn copy_due(&self, sent_at: Instant, bytes: usize) {
        loop {
            let overdue = self.seen.lock().pace.overdue_after(bytes);
            self.host.sleep(overdue).await;
            let (now, mut seen) = (self.host.now(), self.seen.lock());
            if now - sent_at >= seen.pace.lost_after(bytes) || (self.resends && seen.pace.buy_copy(now)) {
                seen.counts.resent += 1;
                return;
            }
        }
    }

    fn buy_twin(&self, now: Instant, bytes: usize) -> bool {
        let mut seen = self.seen.lock();
        let bought = self.resends && bytes <= pace::SMALL_BYTES && seen.pace.buy_copy(now);
        seen.counts.resent += u64::from(bought);
        bought
    }

    fn note(&self, key: &str, fault: Fault) {
        let (now, mut seen) = (self.host.now(), self.seen.lock());
        if let Fault::Throttled = fault {
            seen.counts.throttled += 1;
            seen.pace.throttled(now);
        } else {
            seen.counts.failed += 1;
        }
        if now >= seen.next_warning {
            seen.next_warning = now + WARN_EVERY;
            tracing::warn!(key, %fault, "a bucket request failed, and will be repeated");
        }
        seen.last_fault = Some(fault);
    }
}

/// Takes out the first attempt to end, and says when it was sent. With none, it waits for ever.
async fn first_to_end<T>(attempts: &mut Vec<Attempt<T>>) -> (Instant, Result<T, Fault>) {
    poll_fn(|context| {
        for index in 0..attempts.len() {
            if let Poll::Ready(reply) = attempts[index].reply.poll_unpin(context) {
                return Poll::Ready((attempts.remove(index).sent_at, reply));
            }
        }
        Poll::Pending
    })
    .await
}
