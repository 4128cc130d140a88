//! Fetching ahead: whole objects, to disk, with what the link has to spare.
//!
//! In a mass restart every database waits for the same link, and the outage lasts until all that was asked
//! for has crossed it. So a miss fetches only what it needs, and the rest is left to this background task.
//!
//! An object is *hot* once its misses have cost as much as fetching it whole would, and it is then fetched at once. The
//! others follow slowly, busiest database first. Most of them hold old rows, and two hundred nodes that raced to fill
//! their disks with those would slow every commit for minutes.
//!
//! A node cannot see who else uses the link, but it can see the queue: the small reads that transactions wait for
//! take longer. As in LEDBAT (RFC 6817), the window starts small, grows while those reads are prompt, and
//! collapses when they are not. The reads of other nodes stand in the same queue, so we yield to them too.
//! Takeovers that are waiting for a connection are not in that queue, but our peers tell us of theirs.
//!
//! That holds only while databases are being opened. Afterwards reads may queue merely because a busy node misses more
//! often than it can fetch, and fetching ahead is the cure. So we then go by how long our own pieces take.

use std::{
    collections::VecDeque,
    ops::Range,
    pin::pin,
    sync::{
        Arc, Weak,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use bucket::Rest;
use futures::{StreamExt, stream::FuturesUnordered};
use host::{Instant, Map, TICK};
use parking_lot::Mutex;

use crate::{
    PageError, PageStore,
    cache::{self, Shelf},
    frame::FRAME_BYTES,
    manifest::Object,
    store::Urgency,
};

/// The most that one request asks for.
const PIECE_BYTES: usize = 1 << 20;
const FIRST_WINDOW_BYTES: usize = 32 << 10;
/// The mean wait before the first request, and after finding the link busy.
const PAUSE: Duration = Duration::from_millis(500);
/// Small reads that take longer than this on average are queueing, even if we have never seen a faster one.
const LONGEST_READ: Duration = Duration::from_millis(120);
/// A piece may take as long as a small read, and up to this much more for its size. If it is later, the link is full.
const LONGEST_TRANSFER: Duration = Duration::from_millis(200);
/// For how long a slow read, or the opening of a database, says something about the present.
const MEMORY: Duration = Duration::from_secs(2);
/// Rationing shortens the queue that called for it, so it must outlast that: by this many times as long.
const RATIONING: u32 = 5;
/// No more is asked for while this many pieces are late. One may be bad luck.
const MOST_LATE: usize = 2;
/// We would rather fetch this much than have one more miss.
const MISS_BYTES: u32 = 256 << 10;
/// A database counts the misses of this many objects, and then begins again.
const MOST_MISSED: usize = 4096;
/// Objects that are not hot fill the cache in this time, at no less than [`SLOWEST_FILL`] bytes a second.
const FILL_WITHIN: Duration = Duration::from_secs(1800);
const SLOWEST_FILL: f64 = 1e6;
/// After a rest, they may run ahead of that pace by this much.
const FILL_BURST: Duration = Duration::from_secs(20);

/// No more than this is in flight for a shard that is not open here. Nobody waits for those bytes, so they must not stand in a queue
/// that commits share, and a window that yields only to late pieces lets that grow to a quarter of a second.
const STANDBY_WINDOW_BYTES: usize = 2 * PIECE_BYTES;
/// A node is cold while it misses more often than this, and for up to [`COLD_FOR`] afterwards.
const MISS_EVERY: Duration = Duration::from_millis(100);
const COLD_FOR: Duration = Duration::from_secs(60);

pub struct Prefetcher {
    /// Bytes in flight are held in memory, so the window grows no further than this.
    widest_window: usize,
    state: Mutex<State>,
    rest: Rest,
}

#[derive(Default)]
struct State {
    waiting: Map<u64, Weak<Shelf>>,
    hot: VecDeque<Piece>,
    /// When the bytes of cold objects that we have asked for will have been paid for.
    filled_until: Instant,
    /// The same for misses, at one in [`MISS_EVERY`].
    missed_until: Instant,
    is_running: bool,
    /// What has been set aside on the disk for databases that are still open.
    reserved_bytes: u64,
    /// The fastest small read ever, which stood in no queue.
    fastest: Option<Duration>,
    /// The mean time of the last sixteen or so, and when the last one ended.
    latency: (Duration, Instant),
    opened_at: Option<Instant>,
    /// When reads were last found queueing.
    queued_at: Option<Instant>,
}

impl State {
    fn start(&mut self, store: &Arc<PageStore>) {
        if !std::mem::replace(&mut self.is_running, true) {
            store.host.spawn(run(store.clone()));
        }
    }

    fn is_opening(&self, now: Instant) -> bool {
        self.opened_at.is_some_and(|opened_at| now - opened_at < MEMORY)
    }

    /// At 20-80 ms the mean is 50 ms, and while databases are being opened the limit is 80. Afterwards a longer queue is
    /// worth its price, since each frame that is fetched ahead saves some transaction a round trip, and a bucket that
    /// is merely far away must not be rationed for ever.
    fn is_queueing(&self, now: Instant) -> bool {
        let (strict, (mean, measured_at)) =
            (3 * self.fastest.unwrap_or_default() + Duration::from_millis(20), self.latency);
        let limit = if self.is_opening(now) { strict.min(LONGEST_READ) } else { strict.max(LONGEST_READ) };
        mean > limit && now - measured_at < MEMORY
    }
}

/// Frames of one object.
struct Piece {
    shelf: Weak<Shelf>,
    object: Object,
    frames: Range<usize>,
}

impl Prefetcher {
    pub fn new(widest_window: usize) -> Self {
        Self {
            widest_window: widest_window.max(FIRST_WINDOW_BYTES),
            state: Mutex::default(),
            rest: Rest::default(),
        }
    }

    /// Records how long a transaction waited for a small read, time in the scheduler's queue included.
    pub fn note_read(&self, took: Duration, now: Instant) {
        let mut state = self.state.lock();
        let mean = state.fastest.map_or(took, |_| (state.latency.0 * 15 + took) / 16);
        state.fastest = Some(state.fastest.map_or(took, |fastest| fastest.min(took)));
        state.latency = (mean, now);
        if state.is_queueing(now) {
            state.queued_at = Some(now);
        }
    }

    pub fn note_opening(&self, now: Instant) {
        self.state.lock().opened_at = Some(now);
    }

    /// Whether clients are queueing for the link, so that even the rest of a frame is too much to fetch.
    pub fn is_rationed(&self, now: Instant) -> bool {
        self.state.lock().queued_at.is_some_and(|at| now - at < MEMORY * RATIONING)
    }

    /// The snapshots that were put off begin as rationing ends. Their frames would fill a slow server again at once.
    pub fn was_rationed(&self, now: Instant) -> bool {
        self.state.lock().queued_at.is_some_and(|at| now - at < COLD_FOR)
    }

    /// Whether our own databases keep waiting for the bucket, as they do after a restart with an empty disk.
    pub fn is_cold(&self, now: Instant) -> bool {
        self.state.lock().missed_until > now + COLD_FOR / 10
    }

    /// Whether all that was queued has been fetched, or has found no room.
    pub fn is_idle(&self) -> bool {
        !self.state.lock().is_running
    }

    /// Queues a database that has just been opened.
    pub fn enqueue(&self, shelf: &Arc<Shelf>) {
        let mut state = self.state.lock();
        state.waiting.insert(shelf.id, Arc::downgrade(shelf));
        state.start(&shelf.store);
    }

    /// A transaction has waited for the bucket to give it a frame of this object.
    pub fn note_miss(&self, shelf: &Arc<Shelf>, object: &Object) {
        let (now, mut state) = (shelf.store.host.now(), self.state.lock());
        state.missed_until = (state.missed_until.max(now) + MISS_EVERY).min(now + COLD_FOR);
        drop(state);
        let worth = {
            let mut missed = shelf.missed_objects.lock();
            if missed.len() >= MOST_MISSED {
                missed.clear();
            }
            let worth = missed.entry(object.number).or_default();
            std::mem::replace(worth, worth.saturating_add(MISS_BYTES))
        };
        let becomes_hot = worth < object.bytes && object.bytes - worth <= MISS_BYTES;
        if becomes_hot
            && object.bytes as usize > FRAME_BYTES
            && (disk_has_room(&shelf.store) || self.reserve(shelf, object))
        {
            let mut state = self.state.lock();
            state.hot.push_back(Piece::whole(shelf, object));
            state.start(&shelf.store);
        }
    }

    pub fn forget(&self, shelf: &Shelf) {
        let mut state = self.state.lock();
        state.waiting.remove(&shelf.id);
        state.reserved_bytes -= shelf.reserved_bytes.load(Relaxed);
    }

    pub fn reserved_bytes(&self) -> u64 {
        self.state.lock().reserved_bytes
    }

    /// The waiting databases, those that have missed most often last.
    fn rank(&self) -> Vec<Weak<Shelf>> {
        // Dropping a shelf takes the lock, so none is upgraded under it.
        let mut waiting: Vec<_> = self.state.lock().waiting.values().cloned().collect();
        waiting.sort_by_cached_key(|shelf| shelf.upgrade().map(|shelf| shelf.misses.load(Relaxed)));
        waiting
    }

    /// Sets aside room for an object, unless it would push out those of busier databases.
    fn reserve(&self, shelf: &Shelf, object: &Object) -> bool {
        let Some(capacity) = shelf.store.disk_capacity() else { return cache::has_room(&shelf.store.memory) };
        let (mut state, bytes) = (self.state.lock(), u64::from(object.bytes));
        // The last tenth is left for what transactions fetch and snapshots write.
        let fits = state.reserved_bytes + bytes <= capacity / 10 * 9;
        if fits {
            state.reserved_bytes += bytes;
            shelf.reserved_bytes.fetch_add(bytes, Relaxed);
        }
        fits
    }

    fn stop_if_idle(&self) -> bool {
        let mut state = self.state.lock();
        state.is_running = !state.waiting.is_empty() || !state.hot.is_empty();
        !state.is_running
    }
}

fn disk_has_room(store: &PageStore) -> bool {
    store.disk_capacity().is_some_and(|capacity| store.stats().disk_bytes < capacity / 10 * 9)
}

/// Reads that are stuck give no measurement, and their clients send no others, so the mean alone can miss the worst queue.
fn is_link_busy(store: &PageStore) -> bool {
    let (now, longest) = (store.host.now(), LONGEST_READ + LONGEST_TRANSFER);
    let late = store.bucket.any_older_than(longest);
    // A late listing does not count as stalled, since it is no fault of the node's. It is still a reason to hold back.
    let is_stuck = late.is_some_and(|it| it.request.is_listing() || store.bucket.stalled_for(&it) > longest);
    let is_wanted = store.bucket.are_takeovers_queueing();
    let state = store.prefetcher.state.lock();
    is_stuck
        || is_wanted
        || store.prefetcher.rest.lasts(now)
        || (state.is_queueing(now) && state.is_opening(now))
}

/// Keeps a window of bytes in flight, until no database is waiting.
async fn run(store: Arc<PageStore>) {
    let (prefetcher, host) = (&store.prefetcher, &store.host);
    let (mut queue, mut window, mut is_busy) = (Queue::default(), FIRST_WINDOW_BYTES, true);
    let (late, rest) = (&AtomicUsize::new(0), &prefetcher.rest);
    let (mut in_flight, mut bytes_in_flight) = (FuturesUnordered::new(), 0);
    // A piece counts as late from when it is due. If one of the bucket's servers is slow, its pieces do not end,
    // and those that do would widen the window until it had all of that server's time.
    let timed = async |piece: Piece| {
        let (bytes, mut fetch) = (piece.bytes(), pin!(piece.fetch()));
        let allowed = LONGEST_READ + LONGEST_TRANSFER.mul_f64(bytes as f64 / PIECE_BYTES as f64);
        // Damage is for the transaction that needs the page to report.
        let is_late = host.timeout(allowed, &mut fetch).await.is_none();
        if is_late {
            late.fetch_add(1, Relaxed);
            let (due, _) = (host.now(), fetch.await);
            rest.note_end(due, host.now());
            late.fetch_sub(1, Relaxed);
        }
        (bytes, is_late)
    };
    loop {
        while is_busy && in_flight.is_empty() {
            host.sleep(host.jitter(PAUSE)).await;
            is_busy = is_link_busy(&store);
            window = (window / 2).max(FIRST_WINDOW_BYTES);
        }
        let frames = (window / 2).min(PIECE_BYTES).div_ceil(FRAME_BYTES);
        while !is_busy && bytes_in_flight < window && late.load(Relaxed) < MOST_LATE {
            let Some(piece) = queue.take(&store, frames, bytes_in_flight).await else { break };
            bytes_in_flight += piece.bytes();
            in_flight.push(timed(piece));
        }
        let Some((bytes, is_late)) = in_flight.next().await else {
            if queue.objects.is_empty() && queue.hot.is_none() && prefetcher.stop_if_idle() {
                return;
            }
            host.sleep(TICK).await;
            continue;
        };
        bytes_in_flight -= bytes;
        is_busy = is_link_busy(&store) || (is_late && window == FIRST_WINDOW_BYTES);
        if is_busy || is_late {
            window = window.saturating_sub(bytes / 2).max(FIRST_WINDOW_BYTES);
        } else if late.load(Relaxed) < MOST_LATE {
            let is_opening = prefetcher.state.lock().is_opening(host.now());
            window = (window + bytes / if is_opening { 4 } else { 2 }).min(prefetcher.widest_window);
        }
    }
}

/// What is to be fetched next.
#[derive(Default)]
struct Queue {
    /// What is left of one hot object.
    hot: Option<Piece>,
    /// What is left of one database.
    objects: VecDeque<Piece>,
    /// The other databases, and when they were ranked.
    ranking: (Vec<Weak<Shelf>>, Instant),
}

impl Queue {
    /// Up to so many `frames`, if any are wanted now.
    async fn take(&mut self, store: &PageStore, frames: usize, bytes_in_flight: usize) -> Option<Piece> {
        loop {
            // A disk that survived a restart may hold gigabytes, and other tasks must run while we check them.
            tokio::task::consume_budget().await;
            let (state, now) = (&store.prefetcher.state, store.host.now());
            if let Some(mut hot) = self.hot.take().or_else(|| state.lock().hot.pop_front()) {
                let Some(piece) = hot.split_off(store, frames) else { continue };
                self.hot = Some(hot);
                return Some(piece);
            }
            let filled_until = state.lock().filled_until.max(now);
            if filled_until - now > FILL_BURST {
                return None;
            }
            let Some(rest) = self.objects.front_mut() else {
                if self.ranking.0.is_empty() || store.host.now() - self.ranking.1 > PAUSE {
                    self.ranking = (store.prefetcher.rank(), store.host.now());
                }
                if let Some(shelf) = self.ranking.0.pop()?.upgrade() {
                    store.prefetcher.state.lock().waiting.remove(&shelf.id);
                    self.objects.extend(objects_of(&shelf).await);
                }
                continue;
            };
            let is_standby = rest.shelf.upgrade().is_some_and(|shelf| shelf.is_standby.load(Relaxed));
            if is_standby && bytes_in_flight + PIECE_BYTES / 2 > STANDBY_WINDOW_BYTES {
                return None;
            }
            let Some(piece) = rest.split_off(store, frames) else {
                self.objects.pop_front();
                continue;
            };
            let capacity = store.disk_capacity().unwrap_or(store.memory.capacity());
            let pace = SLOWEST_FILL.max(capacity as f64 / FILL_WITHIN.as_secs_f64());
            state.lock().filled_until = filled_until + Duration::from_secs_f64(piece.bytes() as f64 / pace);
            return Some(piece);
        }
    }
}

/// The objects of the newest snapshot that there is room for, newest first.
async fn objects_of(shelf: &Arc<Shelf>) -> Vec<Piece> {
    let Some(snapshot) = shelf.newest() else { return Vec::new() };
    let Ok(root) = snapshot.root().await else { return Vec::new() };
    let whole = |object| Piece::whole(shelf, object);
    let objects = root.objects.iter().rev();
    // A standby comes here with every snapshot, and there may be millions of frames to look for.
    let has_end =
        |it: &Object| shelf.store.retain_on_disk(it, it.bytes.saturating_sub(1) as usize / FRAME_BYTES);
    let is_wanted = |it: &&Object| !shelf.is_standby.load(Relaxed) || !has_end(it);
    objects
        .take_while(|object| shelf.store.prefetcher.reserve(shelf, object))
        .filter(is_wanted)
        .map(whole)
        .collect()
}

impl Piece {
    fn whole(shelf: &Arc<Shelf>, &object: &Object) -> Self {
        Self {
            shelf: Arc::downgrade(shelf),
            object,
            frames: 0..(object.bytes as usize).div_ceil(FRAME_BYTES),
        }
    }

    /// Takes up to so many `frames`, from the first that the disk lacks.
    fn split_off(&mut self, store: &PageStore, frames: usize) -> Option<Self> {
        let first = self.frames.clone().find(|&frame| !store.retain_on_disk(&self.object, frame));
        let first = first.filter(|_| self.shelf.strong_count() > 0)?;
        self.frames.start = self.frames.end.min(first + frames);
        Some(Self { shelf: self.shelf.clone(), object: self.object, frames: first..self.frames.start })
    }

    fn bytes(&self) -> usize {
        self.frames.len() * FRAME_BYTES
    }

    /// A node without a disk fills its memory instead, while that pushes nothing out. No snapshot is held
    /// during the read, since that would keep its garbage from being collected.
    async fn fetch(self) -> Result<(), PageError> {
        let Some(shelf) = self.shelf.upgrade() else { return Ok(()) };
        if shelf.store.disk_capacity().is_some() {
            shelf.read_frames(&self.object, self.frames, Urgency::Ahead).await?;
        } else if cache::has_room(&shelf.store.memory) {
            let stored = shelf.read_frames(&self.object, self.frames, Urgency::Ahead).await?;
            let Some(snapshot) = shelf.newest() else { return Ok(()) };
            snapshot.cache_live(&self.object, stored).await?;
        }
        Ok(())
    }
}
