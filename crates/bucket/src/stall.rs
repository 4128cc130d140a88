//! Which requests are going unanswered, and trials to find out whether the fault is this node's.
//!
//! A *trial* is a harmless request like one that has stalled: the same read, or a write beside the same key.
//! Any node can send one, given the request's [`Likeness`], so a peer can find out whether it would do better.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use bytes::Bytes;
use host::Instant;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::{
    Bucket, Class,
    flow::{Request, Verb},
};

/// In bytes a second. We cannot see a transfer move, so it is not stalled while a link like this would explain it.
pub const NARROWEST_LINK: f64 = 64e3;
const LARGEST_TRIAL: usize = 8 << 20;

/// A request without its content.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Likeness {
    verb: Verb,
    pub key: String,
    bytes: usize,
}

impl Likeness {
    /// The longest that it is worth waiting for a trial of this.
    pub fn longest_wait(&self) -> Duration {
        crate::LONGEST_WAIT + Duration::from_secs_f64(self.bytes.min(LARGEST_TRIAL) as f64 / NARROWEST_LINK)
    }

    /// The same without its bulk, so that a narrow link does not slow it.
    pub fn small(&self) -> Self {
        Self { bytes: 0, ..self.clone() }
    }
}

/// A request that has been sent, and none of whose attempts has been answered.
#[derive(Clone)]
pub struct Unanswered {
    serial: u64,
    pub request: Likeness,
    sent_at: Instant,
    has_failed: bool,
}

#[derive(Default)]
pub(crate) struct Outstanding {
    /// In the order in which they were first sent.
    requests: BTreeMap<u64, Unanswered>,
    serials: u64,
}

/// Keeps a request among the outstanding ones until it is dropped.
pub(crate) struct Awaited(Arc<Mutex<Outstanding>>, u64);

impl Awaited {
    pub fn note_failure(&self) {
        self.0.lock().requests.entry(self.1).and_modify(|request| request.has_failed = true);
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
        // Nobody waits for background work, and peers see for themselves when a heartbeat is not stored.
        let is_heartbeat = request.class == Class::Heartbeat && request.verb != Verb::List;
        if request.class == Class::Background || is_heartbeat {
            return None;
        }
        let request = Likeness { verb: request.verb, key: key.to_owned(), bytes: request.bytes };
        let Outstanding { requests, serials } = &mut *self.outstanding.lock();
        *serials += 1;
        requests.insert(
            *serials,
            Unanswered { serial: *serials, request, sent_at: self.host.now(), has_failed: false },
        );
        Some(Awaited(self.outstanding.clone(), *serials))
    }

    /// Any one of the requests that were first sent more than `age` ago.
    pub fn any_older_than(&self, age: Duration) -> Option<Unanswered> {
        let (now, outstanding) = (self.host.now(), self.outstanding.lock());
        let mut old = outstanding.requests.values().take_while(|request| now - request.sent_at > age);
        let count = old.clone().count() as u64;
        (count > 0).then(|| old.nth((self.host.random() % count) as usize).cloned())?
    }

    /// How long a request has waited beyond what its size explains. It is zero once the request has ended.
    pub fn stalled_for(&self, request: &Unanswered) -> Duration {
        let requests = &self.outstanding.lock().requests;
        let Some(request) = requests.get(&request.serial) else { return Duration::ZERO };
        // Transfers share a link evenly, so each of the others has moved at most as much as this one.
        let bytes: usize =
            requests.values().map(|other| other.request.bytes.min(request.request.bytes)).sum();
        let excused = if request.has_failed { 0.0 } else { bytes as f64 / NARROWEST_LINK };
        (self.host.now() - request.sent_at).saturating_sub(Duration::from_secs_f64(excused))
    }

    /// How long a trial takes, unless it fails or outlasts `limit`. It is sent once, and at once: a retry
    /// or a wait in the scheduler would say more about us than about the bucket.
    pub async fn time(&self, like: &Likeness, limit: Duration) -> Option<Duration> {
        let (Likeness { verb, key, .. }, store) = (like, &self.store);
        let (bytes, began) = (like.bytes.min(LARGEST_TRIAL), self.host.now());
        let (scratch, body) = (|| Scratch::beside(self, key), || Bytes::from(vec![0; bytes]));
        let request = async {
            match verb {
                Verb::Get => store.get(key, Some(0..bytes.max(1) as u64)).await.map(drop),
                Verb::List => store.list(key, None, 1).await.map(drop),
                Verb::Create => store.create(&scratch().key, body()).await.map(drop),
                Verb::Put | Verb::Delete => store.put(&scratch().key, body()).await,
            }
        };
        self.host.timeout(limit, request).await?.ok().map(|()| self.host.now() - began)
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
