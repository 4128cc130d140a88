//! Which requests are going unanswered, and trials to find out whether the fault is this node's.
//!
//! A *trial* is a harmless request like one that has stalled: the same read, or a write beside the same key.
//! Any node can send one, given the request's [`Likeness`], so a peer can find out whether it would do better.
//!
//! Trials pass no window, and the bucket still serves one that has been given up. So once a few have been, the next waits
//! until some later request is answered. That keeps them from adding to a queue, however fast our clock runs.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use bytes::Bytes;
use host::{Instant, POLL_EVERY};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::{
    Bucket, Class, Fault,
    flow::{Request, SMALL_BYTES, Verb},
};

/// In bytes a second. We cannot see a transfer move, so it is not stalled while a link like this would explain it.
pub const NARROWEST_LINK: f64 = 64e3;
const LARGEST_TRIAL: usize = 8 << 20;
/// No trial is sent while so many that were given up may still be in the bucket's queue.
const MOST_GIVEN_UP: usize = 8;

/// A request without its content.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Likeness {
    pub(crate) verb: Verb,
    pub key: String,
    pub(crate) bytes: usize,
    /// Whether it is a create that was told that its key is taken, when it was not.
    has_conflicted: bool,
}

impl Likeness {
    pub fn is_listing(&self) -> bool {
        self.verb == Verb::List
    }

    pub fn of_listing(prefix: &str) -> Self {
        Self { verb: Verb::List, key: prefix.to_owned(), bytes: 0, has_conflicted: false }
    }

    /// A small write in the same partition of the bucket as `key`.
    pub fn of_write_beside(key: &str) -> Self {
        Self { verb: Verb::Put, ..Self::of_listing(key) }
    }

    /// The longest that it is worth waiting for a trial of this.
    pub fn longest_wait(&self) -> Duration {
        crate::LONGEST_WAIT + Duration::from_secs_f64(self.bytes.min(LARGEST_TRIAL) as f64 / NARROWEST_LINK)
    }

    /// The same without its bulk, so that a narrow link does not slow it.
    pub fn small(&self) -> Self {
        self.of_size(0)
    }

    pub fn is_small(&self) -> bool {
        self.bytes <= SMALL_BYTES
    }

    pub(crate) fn of_size(&self, bytes: usize) -> Self {
        Self { bytes, ..self.clone() }
    }
}

/// A request that has been sent, and none of whose attempts has been answered.
#[derive(Clone)]
pub struct Unanswered {
    serial: u64,
    pub request: Likeness,
    sent_at: Instant,
    has_failed: bool,
    is_repeated: bool,
    /// When its caller will next look at it. One that keeps it and never looks has not taken its answer either.
    reviewed_by: Option<Instant>,
}

impl Unanswered {
    fn is_attended(&self, now: Instant) -> bool {
        self.reviewed_by.is_none_or(|due| now - due < crate::LONGEST_WAIT / 2)
    }
}

#[derive(Default)]
pub(crate) struct Outstanding {
    /// In the order in which they were first sent.
    requests: BTreeMap<u64, Unanswered>,
    serials: u64,
    /// When each trial was sent that has been given up, unless something that was sent later has been answered.
    given_up: Vec<Instant>,
}

impl Outstanding {
    fn older_than(&self, age: Duration, now: Instant) -> impl Iterator<Item = &Unanswered> + Clone {
        let old = self.requests.values().take_while(move |it| now - it.sent_at > age);
        old.filter(move |it| it.is_attended(now))
    }

    /// How long `bytes` would take on the narrowest link. Transfers share a link evenly, so each of the others has
    /// moved at most as much as this one.
    fn slowest_transfer(&self, bytes: usize) -> Duration {
        let shared: usize = self.requests.values().map(|other| other.request.bytes.min(bytes)).sum();
        Duration::from_secs_f64(shared as f64 / NARROWEST_LINK)
    }
}

/// Keeps a request among the outstanding ones until it is dropped.
pub(crate) struct Awaited(Arc<Mutex<Outstanding>>, u64);

impl Awaited {
    pub fn note_failure(&self) {
        self.0.lock().requests.entry(self.1).and_modify(|request| request.has_failed = true);
    }

    pub fn expect_review(&self, due: Option<Instant>) {
        self.0.lock().requests.entry(self.1).and_modify(|request| request.reviewed_by = due);
    }

    pub fn note_repeat(&self) {
        self.0.lock().requests.entry(self.1).and_modify(|request| request.is_repeated = true);
    }
}

impl Drop for Awaited {
    fn drop(&mut self) {
        self.0.lock().requests.remove(&self.1);
    }
}

impl Bucket {
    /// To be called when a request is first sent, since its time in our own queue says nothing of the bucket.
    pub(crate) fn await_answer(&self, key: &str, request: &Request) -> Option<Awaited> {
        // Nobody waits for background work or for long for a delete, and peers see for themselves when a heartbeat is not stored.
        let is_heartbeat = request.class == Class::Heartbeat && request.verb != Verb::List;
        if request.class == Class::Background || request.verb == Verb::Delete || is_heartbeat {
            return None;
        }
        let request =
            Likeness { verb: request.verb, key: key.to_owned(), bytes: request.bytes, has_conflicted: false };
        let Outstanding { requests, serials, .. } = &mut *self.outstanding.lock();
        *serials += 1;
        requests.insert(
            *serials,
            Unanswered {
                serial: *serials,
                request,
                sent_at: self.host.now(),
                has_failed: false,
                is_repeated: false,
                reviewed_by: None,
            },
        );
        Some(Awaited(self.outstanding.clone(), *serials))
    }

    /// For a create whose attempts are answered and store nothing, which is as much a stall as no answer is.
    pub(crate) fn await_end_of_conflicts(&self, key: &str, request: &Request) -> Option<Awaited> {
        let awaited = self.await_answer(key, request)?;
        let note = |it: &mut Unanswered| (it.has_failed, it.request.has_conflicted) = (true, true);
        self.outstanding.lock().requests.entry(awaited.1).and_modify(note);
        Some(awaited)
    }

    /// Of those older than `age`. It counts as large if a narrow link would explain seconds of silence.
    pub(crate) fn oldest_large_transfer(&self, age: Duration) -> Option<Likeness> {
        let (now, outstanding) = (self.host.now(), self.outstanding.lock());
        let mut old = outstanding.older_than(age, now);
        let oldest = &old.find(|it| it.request.bytes > SMALL_BYTES && !it.has_failed)?.request;
        (outstanding.slowest_transfer(oldest.bytes) > crate::LONGEST_WAIT / 2).then(|| oldest.clone())
    }

    /// Any one of the requests that were first sent more than `age` ago.
    pub fn any_older_than(&self, age: Duration) -> Option<Unanswered> {
        let (now, outstanding) = (self.host.now(), self.outstanding.lock());
        let mut old = outstanding.older_than(age, now);
        let count = old.clone().count() as u64;
        (count > 0).then(|| old.nth((self.host.random() % count) as usize).cloned())?
    }

    /// How long a request has waited beyond what its size explains. It is zero once the request has ended.
    pub fn stalled_for(&self, request: &Unanswered) -> Duration {
        let (now, Likeness { verb, bytes, .. }) = (self.host.now(), &request.request);
        // Delete markers explain any wait for a listing, and its copies are held back. Only a trial can show a stall.
        if *verb == Verb::List {
            return Duration::ZERO;
        }
        let sounding = self.scheduler.state().timing.sounding(*verb, now);
        let outstanding = self.outstanding.lock();
        let Some(request) = outstanding.requests.get(&request.serial).filter(|it| it.is_attended(now)) else {
            return Duration::ZERO;
        };
        let slowest = if request.has_failed { Duration::ZERO } else { outstanding.slowest_transfer(*bytes) };
        // One lost attempt is no stall, so the link's real pace counts only once there has been another.
        let sounded = sounding.filter(|_| request.is_repeated).map_or(slowest, |it| it.explains(*bytes));
        (now - request.sent_at).saturating_sub(slowest.min(sounded))
    }

    /// How long a trial takes, unless it fails or outlasts `limit`. A large one is not sent over a link that
    /// could not carry it in time.
    pub async fn time(&self, like: &Likeness, limit: Duration) -> Option<Duration> {
        if like.bytes > SMALL_BYTES {
            let pace = self.sound(like).await?.pace?;
            if pace * like.bytes.min(LARGEST_TRIAL) as f64 > limit.as_secs_f64() {
                return None;
            }
        }
        self.send_trial(like, limit).await
    }

    /// The bucket's date for an object that we store beside `key`, in microseconds. Like a trial, it is tried only once.
    pub async fn date_beside(&self, key: &str) -> Option<i64> {
        let scratch = Scratch::beside(self, &format!("{key}date"));
        let date = async {
            self.store.put(&scratch.key, Bytes::new()).await.ok()?;
            self.store.list(&scratch.key, None, 1).await.ok()?.first()?.modified
        };
        self.host.timeout(crate::LONGEST_WAIT, date).await?
    }

    fn may_send_trial(&self) -> bool {
        let (now, answered) = (self.host.now(), self.scheduler.state().newest_answered());
        let given_up = &mut self.outstanding.lock().given_up;
        given_up.retain(|&sent| sent > answered && now - sent < 6 * crate::LONGEST_WAIT);
        given_up.len() < MOST_GIVEN_UP
    }

    /// It is sent once, and passes the scheduler by: a retry or a wait there would say more about us than about the bucket.
    pub(crate) async fn send_trial(&self, like: &Likeness, limit: Duration) -> Option<Duration> {
        let (Likeness { verb, key, .. }, store) = (like, &self.store);
        let (bytes, began) = (like.bytes.min(LARGEST_TRIAL), self.host.now());
        let (scratch, body) = (|| Scratch::beside(self, key), || Bytes::from(vec![0; bytes]));
        let request = async {
            match verb {
                Verb::Get => store.get(key, Some(0..bytes.max(1) as u64)).await.map(drop),
                // It begins past every key, since the markers of deleted ones would slow it on any node.
                Verb::List => store.list(key, Some(&format!("{key}~")), 1).await.map(drop),
                // No other trial has this key, so a conflict is a failure.
                Verb::Create if like.has_conflicted => {
                    let scratch = Scratch::beside(self, &format!("{key}-{:x}", self.host.random()));
                    let is_stored = store.create(&scratch.key, body()).await?;
                    is_stored.then_some(()).ok_or_else(|| Fault::Unknown("a conflict".into()))
                }
                Verb::Create => store.create(&scratch().key, body()).await.map(drop),
                Verb::Put | Verb::Delete => store.put(&scratch().key, body()).await,
            }
        };
        let paced = async {
            while !self.may_send_trial() {
                self.host.sleep(POLL_EVERY).await;
            }
            let sent = self.host.now();
            let mut under_way = UnderWay(&self.outstanding, Some(sent));
            let ended = request.await;
            under_way.1 = None;
            ended.inspect(|()| self.outstanding.lock().given_up.retain(|&it| it > sent))
        };
        self.host.timeout(limit, paced).await?.ok().map(|()| self.host.now() - began)
    }
}

/// When a trial was sent, until it ends. If this is dropped before, the trial has been given up.
struct UnderWay<'a>(&'a Mutex<Outstanding>, Option<Instant>);

impl Drop for UnderWay<'_> {
    fn drop(&mut self) {
        self.0.lock().given_up.extend(self.1);
    }
}

/// A key that nothing reads, in the same partition of the bucket as another. It is deleted when this is dropped.
struct Scratch<'a> {
    bucket: &'a Bucket,
    key: String,
}

impl<'a> Scratch<'a> {
    fn beside(bucket: &'a Bucket, key: &str) -> Self {
        let (partition, rest) = key.split_once('/').unwrap_or((key, ""));
        Self { bucket, key: format!("{partition}/probe/{rest}") }
    }
}

impl Drop for Scratch<'_> {
    fn drop(&mut self) {
        let (host, delete) = (self.bucket.host.clone(), self.bucket.store.delete(vec![self.key.clone()]));
        self.bucket.host.spawn(async move { drop(host.timeout(crate::flow::LONGEST_WAIT, delete).await) });
    }
}
