//! [`Bucket`], the handle that the rest of a node uses. Each method is one logical request, which is
//! scheduled, retried and hedged until it has an answer.

use std::{
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use host::{Host, TICK, WarningLimit};
use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_64;

use crate::{
    Allowance, Bookmark, Class, Counts, Created, Fault, KEYS_PER_REQUEST, Listed, Report, Store,
    ahead::Ahead,
    blocks::Blocks,
    deletion::Owed,
    envelope,
    flow::{self, Request, Scheduler, Verb},
    stall::Outstanding,
};

/// What a range such as `0..u64::MAX` is taken to bring.
const MOST_RANGE_BYTES: u64 = 64 << 20;

/// A handle on the bucket, for requests of one [`Class`]. Callers bound their wait by dropping the future.
#[derive(Clone)]
pub struct Bucket {
    pub(crate) host: Host,
    pub(crate) store: Arc<dyn Store>,
    pub(crate) scheduler: Arc<Scheduler>,
    pub(crate) outstanding: Arc<Mutex<Outstanding>>,
    /// Held while the link is being sounded.
    pub(crate) sounding: Arc<tokio::sync::Mutex<()>>,
    pub(crate) owed: Arc<Mutex<Owed>>,
    pub(crate) ahead: Ahead,
    pub(crate) blocks: Blocks,
    shared: Arc<Shared>,
    class: Class,
    rank: u64,
}

#[derive(Default)]
struct Shared {
    tasks: AtomicU64,
    last_fault: Mutex<Option<Fault>>,
    warnings: WarningLimit,
}

fn prefix_of(key: &str) -> u64 {
    xxh3_64(key.split('/').next().unwrap_or(key).as_bytes())
}

impl Bucket {
    pub fn new(host: Host, store: Arc<dyn Store>) -> Self {
        let scheduler = Scheduler::new(host.clone());
        let (outstanding, sounding, owed, ahead, blocks, shared) = Default::default();
        Self {
            host,
            store,
            scheduler,
            outstanding,
            sounding,
            owed,
            ahead,
            blocks,
            shared,
            class: Class::Read,
            rank: u64::MAX,
        }
    }

    /// Turns hedging on or off. Without it, a request is sent again only when it fails or is silent for a second.
    pub fn with_resends(self, resends: bool) -> Self {
        self.scheduler.state().never_hedges = !resends;
        self
    }

    /// Bounds the attempts in flight. A few more are kept for each class, so that none is shut out.
    pub fn with_connections(self, most: usize) -> Self {
        self.scheduler.state().admission.connections.configured = Some(most);
        self
    }

    /// Says how many of our seconds make one of the bucket's.
    pub fn note_clock_speed(&self, speed: u32) {
        self.scheduler.state().timing.clock_gain = speed.saturating_sub(1);
    }

    /// What was last [noted](Self::note_clock_speed), or 1.
    pub fn clock_speed(&self) -> u32 {
        1 + self.scheduler.state().timing.clock_gain
    }

    /// A handle whose requests are of this class, and go in the order in which they are made.
    pub fn for_class(&self, class: Class) -> Self {
        Self { class, rank: u64::MAX, ..self.clone() }
    }

    /// A handle for one task, whose requests go before all of its class but those of older tasks.
    /// A thousand takeovers then end one after another, and not all together when the last could.
    pub fn for_task(&self, class: Class) -> Self {
        Self { class, rank: self.shared.tasks.fetch_add(1, Relaxed), ..self.clone() }
    }

    /// A handle whose requests go before all others of their class, for a task that has had its wait.
    pub fn at_front(&self, class: Class) -> Self {
        Self { class, rank: 0, ..self.clone() }
    }

    pub(crate) fn request(&self, verb: Verb, key: &str, bytes: usize, keys: usize) -> Request {
        let prefix = prefix_of(key);
        let folder = xxh3_64(key.rsplit_once('/').map_or(key, |(folder, _)| folder).as_bytes());
        Request { class: self.class, rank: self.rank, verb, prefix, folder, bytes, keys, is_typical: true }
    }

    /// For an object that is small, or at least expected to be.
    pub async fn get(&self, key: &str) -> Option<Bytes> {
        self.get_sized(key, 0).await
    }

    /// The whole object, whatever its size. One that is taken for small is hedged for being slow when it
    /// is only large, so say what a listing showed.
    pub async fn get_sized(&self, key: &str, expected_bytes: u64) -> Option<Bytes> {
        let request = self.request(Verb::Get, key, expected_bytes.min(MOST_RANGE_BYTES) as usize, 0);
        let fetch = || self.with_retries(key, request, || self.store.get(key, None));
        let found = self.ahead.read(key, None, Box::pin(fetch())).await?;
        // The damage may have been done on the way, and callers take it for the object's own.
        if envelope::is_damaged(&found) { fetch().await } else { Some(found) }
    }

    /// Whether the bucket says that there is no such key, to a request that is first sent after this call.
    pub async fn is_absent(&self, key: &str) -> bool {
        let request = Request { is_typical: false, ..self.request(Verb::Get, key, 0, 0) };
        self.with_retries(key, request, || self.store.get(key, None)).await.is_none()
    }

    pub async fn get_range(&self, key: &str, range: Range<u64>) -> Option<Bytes> {
        let bytes = range.end.saturating_sub(range.start).min(MOST_RANGE_BYTES) as usize;
        let send = || self.store.get(key, Some(range.clone()));
        let fetch = Box::pin(self.with_retries(key, self.request(Verb::Get, key, bytes, 0), send));
        self.ahead.read(key, Some(range.clone()), fetch).await
    }

    pub async fn put(&self, key: &str, body: Bytes) {
        self.with_retries(key, self.request(Verb::Put, key, body.len(), 0), || {
            self.store.put(key, body.clone())
        })
        .await
    }

    /// Sends the same bytes until the key is occupied, by us or by someone else.
    pub async fn create(&self, key: &str, body: Bytes) -> Created {
        let (request, mut conflicts) = (self.request(Verb::Create, key, body.len(), 0), 0);
        let mut unstored = None;
        while let Some(found) = self.create_or_read(key, request, &body).await {
            // We may have collided with our own earlier attempt, or with a write that then failed.
            match found {
                Some(found) if found == body => break,
                Some(found) => return Created::Taken(found),
                None => {
                    unstored = unstored.or_else(|| self.await_end_of_conflicts(key, &request));
                    self.host.sleep(self.host.jitter(flow::backoff(conflicts))).await
                }
            }
            conflicts += 1;
        }
        Created::Ours
    }

    /// Tries to create `key`, for a caller that will list it anyway. It saves reading what is there instead.
    pub async fn create_unchecked(&self, key: &str, body: Bytes) {
        let request = self.request(Verb::Create, key, body.len(), 0);
        self.with_retries(key, request, || self.store.create(key, body.clone())).await;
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
            let bookmark = Bookmark::default();
            let send = || self.store.resume_list(prefix, after, wanted, &bookmark);
            let page = self.with_retries(prefix, self.request(Verb::List, prefix, 0, wanted), send).await;
            let is_last = page.len() < wanted;
            found.extend(page);
            if is_last {
                break;
            }
        }
        found
    }

    /// The first key that starts with `prefix` and `is_wanted`. That is one short LIST, unless strays come before it.
    pub async fn first(&self, prefix: &str, is_wanted: impl Fn(&str) -> bool) -> Option<Listed> {
        let (mut after, mut limit) = (None::<String>, 1);
        loop {
            let page = self.list_page(prefix, after.as_deref(), limit).await;
            if let Some(wanted) = page.iter().find(|listed| is_wanted(&listed.key)) {
                return Some(wanted.clone());
            }
            (after, limit) = (Some(page.get(limit - 1)?.key.clone()), KEYS_PER_REQUEST);
        }
    }

    /// How long a small request takes before it counts as overdue: about 90 ms at 20-80 ms.
    pub fn round_trip(&self) -> Duration {
        self.scheduler.state().timing.round_trip
    }

    /// What small requests have lately taken. Unlike the round trip it can be seconds, but not from one bad moment.
    pub fn latency(&self) -> Duration {
        self.scheduler.state().timing.latency()
    }

    /// A small request that takes longer than this has probably stood in a queue.
    pub fn queueing_after(&self) -> Duration {
        self.scheduler.state().timing.allowed_for(0)
    }

    /// Whether the bucket is holding us to a rate of requests, so that each should fetch more.
    pub fn are_requests_scarce(&self) -> bool {
        self.scheduler.state().are_requests_scarce(self.host.now())
    }

    /// Whether databases are queueing to be opened because the bucket has no more connections for us.
    pub fn do_takeovers_lack_connections(&self) -> bool {
        let connections = &self.scheduler.state().admission.connections;
        connections.are_scarce() && connections.are_takeovers_queueing(self.host.now())
    }

    /// Whether `key` has a prefix that is slow by itself, and `other` has not.
    pub fn is_slower(&self, key: &str, other: &str) -> bool {
        let slow = &self.scheduler.state().admission.slow_prefixes;
        slow.contains_key(&prefix_of(key)) && !slow.contains_key(&prefix_of(other))
    }

    pub async fn until_slower(&self, key: &str, other: &str) {
        while !self.is_slower(key, other) {
            self.host.sleep(TICK).await;
        }
    }

    /// Whether the bucket refuses a second write to a key while the first is overdue.
    pub fn refuses_hedges(&self) -> bool {
        self.scheduler.state().refuses_hedges()
    }

    /// How long a log, or any other stream of batches, should leave between two of them. One batch
    /// carries any amount, so these streams are the first to give way when requests are scarce.
    pub fn batch_gap(&self) -> Duration {
        self.scheduler.state().batch_gap(self.host.now())
    }

    /// The same without what a silent bucket adds, since our own outage must not lengthen others' waits.
    pub fn fair_gap(&self) -> Duration {
        self.scheduler.state().fair_gap(self.host.now())
    }

    /// For how long we have been sending writes without an answer to any of them.
    pub fn silence(&self) -> Duration {
        self.scheduler.state().silence(self.host.now())
    }

    /// Whether the bucket has lately answered a request only after failing it.
    pub fn needs_retries(&self) -> bool {
        self.scheduler.state().needs_retries(self.host.now())
    }

    /// The size of an upload that would end well within the wait for a lost one. Large things go in such pieces.
    pub fn piece_bytes(&self) -> usize {
        self.scheduler.state().timing.uploaded_in(flow::LONGEST_WAIT / 2)
    }

    /// How much writers may have on its way, while the oldest write to their log is `log_lag` old.
    pub fn allowance(&self, log_lag: Duration) -> Allowance {
        self.scheduler.state().allowance(log_lag, self.host.now())
    }

    /// How long our takeovers are queueing for their turn at the bucket.
    pub fn takeover_wait(&self) -> Duration {
        self.scheduler.state().admission.connections.takeover_wait(self.host.now())
    }

    /// Notes the mean of that over our peers, who share the bucket's link and connections with us.
    pub fn note_peers_wait(&self, wait: Duration) {
        self.scheduler.state().admission.connections.peers_wait = wait;
    }

    /// Whether databases are queueing to be opened, here or at our peers.
    pub fn are_takeovers_queueing(&self) -> bool {
        self.scheduler.state().admission.connections.are_takeovers_queueing(self.host.now())
    }

    /// See [`Store::take_date`]. Also says when the newest write that has been answered was sent.
    pub fn take_date(&self) -> Option<(i64, host::Instant)> {
        let sent_at = self.scheduler.state().newest_upload_answered();
        Some((self.store.take_date()?, sent_at))
    }

    pub fn counts(&self) -> Counts {
        self.scheduler.state().counts
    }

    pub fn flow(&self) -> Report {
        self.scheduler.state().report(self.host.now())
    }

    /// For telling a person why there is no answer.
    pub fn last_fault(&self) -> Option<Fault> {
        self.shared.last_fault.lock().clone()
    }

    pub(crate) fn note_fault(&self, key: &str, fault: Fault) {
        if self.shared.warnings.allows(self.host.now()) {
            tracing::warn!(key, %fault, "a bucket request failed, and will be repeated");
        }
        *self.shared.last_fault.lock() = Some(fault);
    }
}
