//! Writers wait here, before they run, while the bucket is behind.
//!
//! What has been written and is not yet stored may fill the scheduler's window, and less as memory
//! fills with changes that await a snapshot or a segment. So a slow bucket slows the writers down,
//! and nothing piles up behind it.
//!
//! Whoever causes the pressure waits first. The larger a write is, the sooner memory counts as full for it.
//! Writes that bypass the log have a queue of their own, and within a queue databases take turns by the
//! bytes that they write. So a load never makes a payment wait for long. A write is refused after a wait in
//! proportion to its size: a payment's client would rather hear soon, and a loader would rather be slowed.

use std::{
    cell::Cell,
    collections::BTreeMap,
    sync::{
        Arc, Weak,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use bucket::Bucket;
use host::{Host, Instant, Map};
use parking_lot::Mutex;
use protocol::{Log, ShardId};
use tokio::sync::{Notify, oneshot};

use super::{snapshots::Snapshotter, state::Shard};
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

/// Fair queueing: the virtual finish time, with the order of arrival to break ties.
type Rank = (usize, u64);

#[derive(Default)]
struct Queue {
    waiters: BTreeMap<Rank, (usize, oneshot::Sender<Admitted>)>,
    /// The end of the last waiter of each database, and of the last one let in.
    ends: Map<ShardId, usize>,
    served: usize,
    arrivals: u64,
    promised: Vec<(Weak<()>, usize, Instant)>,
}

/// A place in a queue. A write that leaves it unserved, whether it was refused or canceled, costs its
/// database nothing.
struct Waiter<'a> {
    queue: &'a Mutex<Queue>,
    shard: &'a ShardId,
    rank: Rank,
    admitted: oneshot::Receiver<Admitted>,
}

impl<'a> Waiter<'a> {
    fn join(queue: &'a Mutex<Queue>, shard: &'a ShardId, bytes: usize) -> Self {
        let Queue { waiters, ends, served, arrivals, .. } = &mut *queue.lock();
        let (end, (admit, admitted)) = (ends.entry(shard.clone()).or_default(), oneshot::channel());
        (*end, *arrivals) = ((*served).max(*end) + bytes, *arrivals + 1);
        waiters.insert((*end, *arrivals), (bytes, admit));
        Self { queue, shard, rank: (*end, *arrivals), admitted }
    }
}

impl Drop for Waiter<'_> {
    fn drop(&mut self) {
        let Queue { waiters, ends, .. } = &mut *self.queue.lock();
        if let Some(((bytes, _), end)) = waiters.remove(&self.rank).zip(ends.get_mut(self.shard)) {
            *end = end.saturating_sub(bytes);
        }
    }
}

impl Queue {
    /// Lets in, in turn, each waiter for whose size there is `room`. The last may overfill it by any amount.
    fn serve(&mut self, room: impl Fn(usize) -> usize, now: Instant) {
        self.promised.retain(|(promise, _, lapses)| promise.strong_count() > 0 && now < *lapses);
        let promised: Cell<usize> = Cell::new(self.promised.iter().map(|(_, bytes, _)| bytes).sum());
        let has_room = |_: &_, (bytes, _): &mut (usize, _)| promised.get() < room(*bytes);
        let waiters = (promised.get() < room(0)).then(|| self.waiters.extract_if(.., has_room));
        for ((end, _), (bytes, admit)) in waiters.into_iter().flatten() {
            let (promise, lapses) = (Arc::new(()), now + PROMISE_TERM.mul_f64(1.0 + bytes as f64 / 1e6));
            self.promised.push((Arc::downgrade(&promise), bytes, lapses));
            if admit.send(Admitted { _promise: Some(promise) }).is_ok() {
                promised.set(promised.get() + bytes);
                self.served = self.served.max(end);
            }
        }
        if self.waiters.is_empty() {
            self.ends.clear();
        }
    }
}

/// The writers that are waiting for the bucket to catch up, in one queue for each route.
pub struct Backpressure {
    shared: Arc<Shared>,
    host: Host,
    bucket: Bucket,
    log: Arc<Log>,
    health: Arc<Health>,
    snapshotter: Arc<Snapshotter>,
    queues: [Mutex<Queue>; 2],
    waiting: [AtomicUsize; 2],
    /// What the scheduler allows, copied here so that writers need not take its lock.
    window: AtomicUsize,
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
            waiting: Default::default(),
            window: Default::default(),
            joined: Notify::default(),
        })
    }

    pub fn waiting(&self) -> usize {
        self.waiting.iter().map(|waiting| waiting.load(Relaxed)).sum()
    }

    /// Waits until a write of about `bytes` may run.
    pub async fn admit_write(&self, shard: &Shard, bytes: usize) -> Result<Admitted, Cause> {
        let route = if self.shared.pages.should_stage(bytes) { Route::Staged } else { Route::Log };
        match route {
            Route::Log if self.is_open(route, bytes) => Ok(Admitted::default()),
            _ => Box::pin(self.queue_write(route, shard, bytes)).await,
        }
    }

    /// Whether a write that turned out to be large should be dropped, to wait its turn and run again.
    pub fn must_queue_again(&self, expected_bytes: usize, bytes: usize) -> bool {
        self.shared.pages.should_stage(bytes)
            && bytes / 4 > expected_bytes
            && !self.is_open(Route::Staged, bytes)
    }

    fn is_open(&self, route: Route, bytes: usize) -> bool {
        self.waiting[route as usize].load(Relaxed) == 0 && self.room(route)(bytes) > 0
    }

    async fn queue_write(&self, route: Route, shard: &Shard, bytes: usize) -> Result<Admitted, Cause> {
        let mut waiter = Waiter::join(&self.queues[route as usize], &shard.id, bytes);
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
        let dirty = |excused| {
            fullness(backlog.dirty_bytes().saturating_sub(excused), budget.dirty, budget.most_dirty)
        };
        let window = self.window.load(Relaxed) as f64;
        let (window, fullness, used) = match route {
            Route::Log => {
                // Loads are held back by the other queue, so all that they have dirtied counts for little here.
                let excused = backlog.loaded_bytes().saturating_sub((budget.most_dirty - budget.dirty) / 2);
                let uncompacted =
                    fullness(self.log.uncompacted_bytes(), budget.compaction, budget.most_uncompacted);
                (window, dirty(excused).max(uncompacted), self.log.pending_bytes())
            }
            // Twice the window, so that the next upload is ready when one ends.
            Route::Staged => (2.0 * window, dirty(0), self.health.staging_bytes.load(Relaxed)),
        };
        move |bytes| {
            // The largest writes stop at two thirds, which leaves the last third of the memory to small ones.
            let weight = 1.0 + 0.5 * bytes as f64 / (bytes as f64 + MIDDLING_BYTES);
            ((window * (1.0 - weight * fullness)) as usize).saturating_sub(used)
        }
    }

    fn serve_queue(&self, route: Route) {
        let room = self.room(route);
        let mut queue = self.queues[route as usize].lock();
        queue.serve(room, self.host.now());
        self.waiting[route as usize].store(queue.waiters.len(), Relaxed);
    }

    pub async fn serve_writers(self: Arc<Self>) {
        loop {
            self.window.store(self.bucket.allowance(self.log.lag()).upload_bytes, Relaxed);
            [Route::Log, Route::Staged].into_iter().for_each(|route| self.serve_queue(route));
            match self.waiting() {
                0 => drop(self.host.timeout(PROMISE_TERM / 2, self.joined.notified()).await),
                _ => self.host.sleep(SERVE_EVERY).await,
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_quiet_database_passes_a_busy_one_and_a_slow_writer_keeps_nobody_out() {
        let (queue, now) = (Mutex::default(), Instant::default());
        let [busy, quiet] = ["busy", "quiet"].map(|name| ShardId(name.into()));
        let mut busy: Vec<_> = (0..10).map(|_| Waiter::join(&queue, &busy, 1000)).collect();
        let mut quiet = Waiter::join(&queue, &quiet, 1500);
        queue.lock().serve(|_| 2000, now);
        let _running = [busy[0].admitted.try_recv().unwrap(), quiet.admitted.try_recv().unwrap()];
        queue.lock().serve(|_| 2000, now);
        assert!(busy[1].admitted.try_recv().is_err(), "those who are running count as written");

        queue.lock().serve(|_| 2000, now + 2 * PROMISE_TERM);
        assert_eq!(busy[1..].iter_mut().filter_map(|it| it.admitted.try_recv().ok()).count(), 2);
    }

    #[test]
    fn a_database_is_charged_only_for_the_writes_that_were_let_in() {
        for was_let_in in [false, true] {
            let (queue, now) = (Mutex::default(), Instant::default());
            let [ours, other] = ["ours", "other"].map(|name| ShardId(name.into()));
            let earlier = Waiter::join(&queue, &ours, 1000);
            let mut theirs = Waiter::join(&queue, &other, 1500);
            queue.lock().serve(|_| usize::from(was_let_in), now);
            drop(earlier);

            let mut later = Waiter::join(&queue, &ours, 1000);
            queue.lock().serve(|_| 1, now);
            let served = [&mut later, &mut theirs].map(|it| it.admitted.try_recv().is_ok());
            assert_eq!(served, [!was_let_in, was_let_in]);
        }
    }
}
