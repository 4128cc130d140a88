//! Writers wait here, before they run, while the bucket is behind.
//!
//! What has been written and is not yet stored may fill the scheduler's window, and less as memory
//! fills with changes that await a snapshot or a segment. So a slow bucket slows the writers down,
//! and nothing piles up behind it.
//!
//! Whoever causes the pressure waits first. The larger a write is, the sooner memory counts as full for it.
//! Writes that bypass the log have a queue of their own, and within a queue tenants take turns by the
//! bytes that they write. So a load never makes a payment wait for long. A write is refused after a wait in
//! proportion to its size: a payment's client would rather hear soon, and a loader would rather be slowed.
//!
//! What is logged crosses the link twice more, in a segment and in a snapshot, and the log goes before both. A load
//! that took all it could of a narrow link would leave them ever further behind, and a successor minutes of log to
//! read. So while uploads are crowded, large writes to the log are spaced out.

use std::{
    cell::Cell,
    sync::{
        Arc, Weak,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use bucket::Bucket;
use host::{FairQueue, Host, Instant};
use parking_lot::Mutex;
use protocol::Log;
use tokio::sync::Notify;

use super::snapshots::Snapshotter;
use crate::{
    health::Health,
    rpc::refusal::Cause,
    shared::{Context, Shared},
};

/// Every write may wait this long, and as long again for each 500 bytes.
const LEAST_PATIENCE: Duration = Duration::from_millis(250);
const PATIENT_BYTES: f64 = 500.0;
/// A writer that has been let in counts as written until it has run, or has had this long and as long
/// again for each megabyte. A slow statement must not keep the others out.
const PROMISE_TERM: Duration = Duration::from_millis(100);
/// A write of this size is half way between a payment and a load.
const MIDDLING_BYTES: f64 = 8192.0;
/// One large write can fill a narrow window by itself, for longer than a small one is patient. So small writes go
/// ahead as if this much of the large ones were not there, which is the most that one write sends through the log.
const MOST_OVERFILL: usize = 64 << 10;
/// Segments, their merges and snapshots may have one connection between them, and each carries all that is logged. So
/// large writes to the log get this share of one connection's rate, which leaves the others a margin to catch up with.
const LOG_SHARE: f64 = 0.25;
/// Uploads still count as crowded in the pause between two segments, or a load would fill the link in each.
const CROWDED_FOR: Duration = Duration::from_secs(3);
const SERVE_EVERY: Duration = Duration::from_millis(5);

/// The way that a write takes to the bucket.
#[derive(Clone, Copy)]
enum Route {
    Log,
    Staged,
}

/// Held from when a write is let in until it has been appended.
#[derive(Default)]
pub struct Admitted {
    _promise: Option<Arc<()>>,
}

/// A writer that has been let in, its bytes, and when those stop counting.
type Promise = (Weak<()>, usize, Instant);

/// The writers that are waiting for the bucket to catch up, in one queue for each route.
pub struct Backpressure {
    shared: Arc<Shared>,
    host: Host,
    bucket: Bucket,
    log: Arc<Log>,
    health: Arc<Health>,
    snapshotter: Arc<Snapshotter>,
    queues: [Mutex<FairQueue<Admitted>>; 2],
    promises: [Mutex<Vec<Promise>>; 2],
    waiting: [AtomicUsize; 2],
    /// What the scheduler allows, copied here so that writers need not take its lock.
    window: AtomicUsize,
    batch: AtomicUsize,
    /// The bytes a second that large writes may add to the log, or zero for any amount.
    large_rate: AtomicUsize,
    /// When the next of them may go.
    large_due: Mutex<Instant>,
    joined: Notify,
}

impl Backpressure {
    pub fn new(cx: &Context, health: &Arc<Health>, snapshotter: &Arc<Snapshotter>) -> Arc<Self> {
        Arc::new(Self {
            shared: cx.shared.clone(),
            host: cx.host.clone(),
            bucket: cx.bucket.clone(),
            log: cx.log.clone(),
            health: health.clone(),
            snapshotter: snapshotter.clone(),
            queues: Default::default(),
            promises: Default::default(),
            waiting: Default::default(),
            window: Default::default(),
            batch: usize::MAX.into(),
            large_rate: Default::default(),
            large_due: Default::default(),
            joined: Notify::default(),
        })
    }

    pub fn waiting(&self) -> usize {
        self.waiting.iter().map(|waiting| waiting.load(Relaxed)).sum()
    }

    /// Waits until a write of about `bytes` may run.
    pub async fn admit_write(&self, tenant: &Arc<str>, bytes: usize) -> Result<Admitted, Cause> {
        if self.admits_at_once(bytes) {
            return Ok(Admitted::default());
        }
        let route = if self.shared.pages.should_stage(bytes) { Route::Staged } else { Route::Log };
        Box::pin(self.queue_write(route, tenant, bytes)).await
    }

    pub fn admits_at_once(&self, bytes: usize) -> bool {
        !self.shared.pages.should_stage(bytes)
            && self.is_open(Route::Log, bytes)
            && self.gap_after(Route::Log, bytes).is_none()
    }

    /// Whether a write that turned out to be large should be dropped, to wait its turn and run again.
    pub fn must_queue_again(&self, expected_bytes: usize, bytes: usize) -> bool {
        self.shared.pages.should_stage(bytes)
            && bytes / 4 > expected_bytes
            && !self.is_open(Route::Staged, bytes)
    }

    /// With half the window free, those who wait are kept out only by promises. A tenant could keep that up with writes
    /// that never end, so nobody has to queue behind them.
    fn is_open(&self, route: Route, bytes: usize) -> bool {
        let room = self.room(route)(bytes);
        match (self.waiting[route as usize].load(Relaxed), route) {
            (0, _) => room > 0,
            (_, Route::Log) => room > self.window.load(Relaxed) / 2 + bytes,
            (_, Route::Staged) => false,
        }
    }

    /// How long a write keeps the next large one waiting, if it is spaced out at all.
    fn gap_after(&self, route: Route, bytes: usize) -> Option<Duration> {
        let rate = self.large_rate.load(Relaxed);
        let is_spaced = matches!(route, Route::Log) && bytes as f64 >= MIDDLING_BYTES && rate > 0;
        is_spaced.then(|| Duration::from_secs_f64(bytes as f64 / rate as f64))
    }

    /// Whether a write may go `now` as far as spacing is concerned. If so, it has used its turn.
    fn take_turn(&self, route: Route, bytes: usize, now: Instant) -> bool {
        let Some(gap) = self.gap_after(route, bytes) else { return true };
        let mut due = self.large_due.lock();
        let is_due = *due <= now;
        if is_due {
            // A gap can be shorter than the time between two looks at the queue.
            *due = Instant(now.0.saturating_sub(SERVE_EVERY)).max(*due) + gap;
        }
        is_due
    }

    async fn queue_write(&self, route: Route, tenant: &Arc<str>, bytes: usize) -> Result<Admitted, Cause> {
        let mut waiter = FairQueue::join(&self.queues[route as usize], Some(tenant), bytes, self.host.now());
        self.serve_queue(route);
        self.joined.notify_one();
        let patience = LEAST_PATIENCE.mul_f64(1.0 + bytes as f64 / PATIENT_BYTES);
        let Some(admitted) = self.host.timeout(patience, &mut waiter.admitted).await.and_then(Result::ok)
        else {
            self.shared.metrics.refused_writes.inc();
            return Err(Cause::Overloaded);
        };
        self.health.check().map(|()| admitted)
    }

    /// How many more bytes may be written, by writes of each size.
    fn room(&self, route: Route) -> impl Fn(usize) -> usize + use<> {
        let (budget, backlog) = (&self.shared.budget, &self.snapshotter.backlog);
        // Fullness runs from 0, where snapshots or segments are hurried, to 1, where nothing may be written.
        let fullness = |bytes: usize, hurried, most: usize| {
            bytes.saturating_sub(hurried) as f64 / (most - hurried) as f64
        };
        let dirty = |bytes| fullness(bytes, budget.dirty, budget.most_dirty);
        let window = self.window.load(Relaxed) as f64;
        let (window, fullness, used) = match route {
            Route::Log => {
                let dirty = dirty(backlog.dirty_bytes_but_for_loads(budget));
                let uncompacted =
                    fullness(self.log.uncompacted_bytes(), budget.compaction, budget.most_uncompacted);
                (window, dirty.max(uncompacted), self.log.pending_bytes())
            }
            // Twice the window, so that the next upload is ready when one ends.
            Route::Staged => {
                (2.0 * window, dirty(backlog.dirty_bytes()), self.health.staging_bytes.load(Relaxed))
            }
        };
        let overfill = match route {
            Route::Log => self.log.pending_large_bytes().min(MOST_OVERFILL),
            Route::Staged => 0,
        };
        let in_batch = match (route, self.batch.load(Relaxed)) {
            (Route::Log, most @ ..usize::MAX) => {
                (most / self.log.uploads_of_a_batch()).saturating_sub(self.log.unsent_bytes())
            }
            _ => usize::MAX,
        };
        move |bytes| {
            let used = used.saturating_sub(if (bytes as f64) < MIDDLING_BYTES { overfill } else { 0 });
            // The largest writes stop at two thirds, which leaves the last third of the memory to small ones.
            let weight = 1.0 + 0.5 * bytes as f64 / (bytes as f64 + MIDDLING_BYTES);
            ((window * (1.0 - weight * fullness)) as usize).saturating_sub(used).min(in_batch)
        }
    }

    /// Lets in, in turn, each waiter for whose size there is room. The last may overfill it by any amount.
    fn serve_queue(&self, route: Route) {
        let (room, now) = (self.room(route), self.host.now());
        let (mut queue, mut promises) =
            (self.queues[route as usize].lock(), self.promises[route as usize].lock());
        promises.retain(|(promise, _, lapses)| promise.strong_count() > 0 && now < *lapses);
        let promised: Cell<usize> = Cell::new(promises.iter().map(|(_, bytes, _)| bytes).sum());
        if promised.get() < room(0) {
            let fits = |bytes| promised.get() < room(bytes) && self.take_turn(route, bytes, now);
            for waiter in queue.serve(|waiter| fits(waiter.cost)) {
                let (promise, term) = (Arc::new(()), PROMISE_TERM.mul_f64(1.0 + waiter.cost as f64 / 1e6));
                promises.push((Arc::downgrade(&promise), waiter.cost, now + term));
                promised.set(promised.get() + waiter.cost);
                let _ = waiter.admit.send(Admitted { _promise: Some(promise) });
            }
        }
        self.waiting[route as usize].store(queue.len(), Relaxed);
    }

    pub async fn serve_writers(self: Arc<Self>) {
        let mut crowded_at = Instant::default();
        loop {
            let allowance = self.bucket.allowance(self.log.lag());
            self.window.store(allowance.upload_bytes, Relaxed);
            self.batch.store(allowance.batch_bytes, Relaxed);
            if let Some(rate) = allowance.crowded_rate {
                crowded_at = self.host.now();
                self.large_rate.store((rate as f64 * LOG_SHARE) as usize, Relaxed);
            } else if self.host.now() - crowded_at > CROWDED_FOR {
                self.large_rate.store(0, Relaxed);
            }
            [Route::Log, Route::Staged].into_iter().for_each(|route| self.serve_queue(route));
            match self.waiting() {
                0 => drop(self.host.timeout(PROMISE_TERM / 2, self.joined.notified()).await),
                _ => self.host.sleep(SERVE_EVERY).await,
            }
        }
    }
}
