//! Fetching ahead: whole objects, to disk, busiest database first, with what the link has to spare.
//!
//! In a mass restart every database waits for the same link, and the outage lasts until all that was asked
//! for has crossed it. So a miss fetches only what it needs, and the rest is left to this background task.
//!
//! A node cannot see who else uses the link, but it can see the queue: the small reads that transactions wait for
//! take longer. As in LEDBAT (RFC 6817), the window starts small, grows while those reads are prompt, and
//! collapses when they are not. The reads of other nodes stand in the same queue, so we yield to them too.

use std::{
    collections::VecDeque,
    ops::Range,
    sync::{Arc, Weak, atomic::Ordering::Relaxed},
    time::Duration,
};

use futures::future::join_all;
use host::{Instant, Map};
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
/// The mean wait before the first round, and after one that found the link busy.
const PAUSE: Duration = Duration::from_millis(500);
/// Small reads that take longer than this on average are queueing, even if we have never seen a faster one.
const LONGEST_READ: Duration = Duration::from_millis(120);
/// A round whose median request takes longer than this has filled the link by itself.
const LONGEST_ROUND: Duration = Duration::from_millis(300);
/// For how long a slow read, or the opening of a database, says something about the present.
const MEMORY: Duration = Duration::from_secs(2);

pub struct Prefetcher {
    /// Bytes in flight are held in memory, so the window grows no further than this.
    widest_window: usize,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    waiting: Map<u64, Weak<Shelf>>,
    is_running: bool,
    /// What has been set aside on the disk for databases that are still open.
    reserved_bytes: u64,
    /// The fastest small read ever, which stood in no queue.
    fastest: Option<Duration>,
    /// The mean time of the last sixteen or so, and when the last one ended.
    latency: (Duration, Instant),
    opened_at: Option<Instant>,
}

impl State {
    fn is_opening(&self, now: Instant) -> bool {
        self.opened_at.is_some_and(|opened_at| now - opened_at < MEMORY)
    }

    /// At 20-80 ms the mean is 50 ms, and while databases are being opened the limit is 80. Afterwards a longer queue is
    /// worth its price, since each frame that is fetched ahead saves some transaction a round trip.
    fn is_queueing(&self, now: Instant) -> bool {
        let (strict, (mean, measured_at)) =
            (3 * self.fastest.unwrap_or_default() + Duration::from_millis(20), self.latency);
        let limit = if self.is_opening(now) { strict.min(LONGEST_READ) } else { LONGEST_READ };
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
        Self { widest_window: widest_window.max(FIRST_WINDOW_BYTES), state: Mutex::default() }
    }

    /// Records how long a transaction waited for a small read, time in the scheduler's queue included.
    pub fn note_read(&self, took: Duration, now: Instant) {
        let mut state = self.state.lock();
        let mean = state.fastest.map_or(took, |_| (state.latency.0 * 15 + took) / 16);
        state.fastest = Some(state.fastest.map_or(took, |fastest| fastest.min(took)));
        state.latency = (mean, now);
    }

    pub fn note_opening(&self, now: Instant) {
        self.state.lock().opened_at = Some(now);
    }

    /// Whether databases are queueing for their first answers, so that even the rest of a frame is too much to fetch.
    pub fn is_rationed(&self, now: Instant) -> bool {
        let state = self.state.lock();
        state.is_queueing(now) && state.is_opening(now)
    }

    fn is_queueing(&self, now: Instant) -> bool {
        self.state.lock().is_queueing(now)
    }

    /// Queues a database that has just been opened.
    pub fn enqueue(&self, shelf: &Arc<Shelf>) {
        let mut state = self.state.lock();
        state.waiting.insert(shelf.id, Arc::downgrade(shelf));
        if !std::mem::replace(&mut state.is_running, true) {
            shelf.store.host.spawn(run(shelf.store.clone()));
        }
    }

    pub fn forget(&self, shelf: &Shelf) {
        let mut state = self.state.lock();
        state.waiting.remove(&shelf.id);
        state.reserved_bytes -= shelf.reserved_bytes.load(Relaxed);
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
        state.is_running = !state.waiting.is_empty();
        !state.is_running
    }
}

/// Fetches a window at a time, until no database is waiting.
async fn run(store: Arc<PageStore>) {
    let (prefetcher, host) = (&store.prefetcher, &store.host);
    let (mut queue, mut window, mut is_busy) = (VecDeque::new(), FIRST_WINDOW_BYTES, true);
    loop {
        while is_busy {
            host.sleep(host.jitter(PAUSE)).await;
            is_busy = prefetcher.is_queueing(host.now());
            window = (window / 2).max(FIRST_WINDOW_BYTES);
        }
        let round = next_round(&store, &mut queue, window).await;
        if round.is_empty() && prefetcher.stop_if_idle() {
            return;
        }
        let began = host.now();
        let timed = async |piece: Piece| {
            // Damage is for the transaction that needs the page to report.
            let _ = piece.fetch().await;
            host.now() - began
        };
        let mut times = join_all(round.into_iter().map(timed)).await;
        times.sort_unstable();
        is_busy = prefetcher.is_queueing(host.now()) || times.get(times.len() / 2) > Some(&LONGEST_ROUND);
        if !is_busy {
            let is_opening = prefetcher.state.lock().is_opening(host.now());
            window = (window + window / if is_opening { 4 } else { 2 }).min(prefetcher.widest_window);
        }
    }
}

/// Takes about `window` bytes that the disk lacks from the `queue`, which it refills a database at a time.
async fn next_round(store: &PageStore, queue: &mut VecDeque<Piece>, window: usize) -> Vec<Piece> {
    let (mut round, mut room) = (Vec::new(), window / FRAME_BYTES);
    let mut ranking = None;
    while room > 0 {
        let Some(rest) = queue.front_mut() else {
            let Some(busiest) = ranking.get_or_insert_with(|| store.prefetcher.rank()).pop() else { break };
            if let Some(shelf) = busiest.upgrade() {
                store.prefetcher.state.lock().waiting.remove(&shelf.id);
                queue.extend(objects_of(&shelf).await);
            }
            continue;
        };
        // A disk that survived a restart may hold gigabytes, and other tasks must run while we check them.
        tokio::task::consume_budget().await;
        let is_on_disk = |frame: &usize| store.retain_on_disk(&rest.object, *frame);
        let first = rest.frames.clone().find(|frame| !is_on_disk(frame));
        let Some(first) = first.filter(|_| rest.shelf.strong_count() > 0) else {
            queue.pop_front();
            continue;
        };
        let end = rest.frames.end.min(first + room.min(PIECE_BYTES / FRAME_BYTES));
        round.push(Piece { shelf: rest.shelf.clone(), object: rest.object, frames: first..end });
        (rest.frames.start, room) = (end, room - (end - first));
    }
    round
}

/// The objects of the newest snapshot that there is room for, newest first.
async fn objects_of(shelf: &Arc<Shelf>) -> Vec<Piece> {
    let Some(snapshot) = shelf.newest() else { return Vec::new() };
    let Ok(root) = snapshot.root().await else { return Vec::new() };
    let whole = |&object: &Object| {
        let frames = 0..(object.bytes as usize).div_ceil(FRAME_BYTES);
        Piece { shelf: Arc::downgrade(shelf), object, frames }
    };
    let objects = root.objects.iter().rev();
    objects.take_while(|object| shelf.store.prefetcher.reserve(shelf, object)).map(whole).collect()
}

impl Piece {
    /// A node without a disk fills its memory instead, while that pushes nothing out.
    async fn fetch(self) -> Result<(), PageError> {
        let Some(snapshot) = self.shelf.upgrade().and_then(|shelf| shelf.newest()) else { return Ok(()) };
        let store = &snapshot.shelf.store;
        if store.disk_capacity().is_some() {
            snapshot.read_frames(&self.object, self.frames, Urgency::Ahead).await?;
        } else if cache::has_room(&store.memory) {
            let stored = snapshot.read_frames(&self.object, self.frames, Urgency::Ahead).await?;
            snapshot.cache_live(&self.object, stored).await?;
        }
        Ok(())
    }
}
