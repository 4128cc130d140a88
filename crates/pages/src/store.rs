//! A node's caches, and the one way by which bytes come from the bucket into them.
//!
//! Reads of the same bytes share one request. Those that a short transaction is waiting for go
//! before scans and compactions, and those before guesses.

use std::{
    any::Any,
    io,
    ops::Range,
    path::PathBuf,
    sync::{
        Arc, Weak,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use bucket::{
    Bucket, Class,
    envelope::{self, Corrupt},
};
use bytes::Bytes;
use futures::FutureExt;
use host::{Host, Map};
use parking_lot::Mutex;
use rustix::io::ReadWriteFlags;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, SetOnce, oneshot};

use crate::{
    PageError, Stamp, Tuning,
    cache::{self, Memory, Shelf},
    disk::Disk,
    fetch,
    fork::Lenders,
    frame::FRAME_BYTES,
    manifest::{self, Object},
    pack::Address,
    page::PAGE_FOOTPRINT,
    prefetch::Prefetcher,
};

/// Threads that may be reading whole frames from the disk, writing it, and compressing. Each thread keeps megabytes of
/// half-used heap, so they are few, and apart, so that a scan's work does not delay a lookup's.
const DISK_READERS: usize = 8;
const DISK_WRITERS: usize = 2;
const COMPUTERS: usize = 6;
/// Room for the pages of a few dozen lookups, however small the cache is.
const LEAST_LOOKED_UP_PAGES: usize = 512;
/// Compactions hold half as much as the cache, within these. The least is for one object, which is read, copied and packed.
pub(crate) const LEAST_COMPACTING: usize = 32 << 20;
const MOST_COMPACTING: usize = 1 << 30;
/// At 8 MB each.
const COPIED_OBJECTS: usize = 32;
/// Several bucket round trips. A read may wait this long for its turn, and as long again for the disk.
const DISK_PATIENCE: Duration = Duration::from_millis(300);
/// A sort that is kept from a disk that is merely busy may not fit in memory. But it may hold its database's lock.
const TEMPORARY_PATIENCE: Duration = Duration::from_secs(3);
/// Bytes waiting for the disk are an eighth of the cache or two objects, within these. Beyond that, it does without.
const LEAST_DISK_BACKLOG: usize = 8 << 20;
const MOST_DISK_BACKLOG: usize = 64 << 20;
/// About 100 us of compression. Less than this is not worth changing threads for.
const OFFLOAD_BYTES: usize = 128 << 10;
/// Up to this size, the time that a read takes is latency and not transfer.
const SMALL_READ_BYTES: usize = 128 << 10;
/// A manifest begins with the length of its head, and the head with its checksum.
const CHECKED_BYTES: u64 = (manifest::LENGTH_BYTES + envelope::HEADER) as u64;

pub struct CacheConfig {
    pub memory_bytes: usize,
    /// A folder and its size, by default half of the room there. Whatever is found may be stale, corrupt or gone.
    pub disk: Option<(PathBuf, Option<u64>)>,
}

/// How full the caches are, and totals since the store was made.
#[derive(Clone, Copy, Debug, Default, serde::Serialize, serde::Deserialize)]
pub struct CacheStats {
    pub memory_bytes: u64,
    pub disk_bytes: u64,
    /// Times that a run needed a page that was not in memory.
    pub misses: u64,
    pub disk_reads: u64,
    pub bucket_reads: u64,
    pub bucket_bytes_read: u64,
    pub snapshots: u64,
    pub bucket_bytes_written: u64,
    /// Unchanged pages that compaction wrote again.
    pub pages_compacted: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Urgency {
    /// A database is waiting to be opened.
    Opening,
    /// A short transaction is waiting.
    Demand,
    /// The same, and it has stood in a queue once already, for another page or for its database to open.
    Again,
    /// A scan, a snapshot or an export is.
    Bulk,
    /// A long write is, for thousands of pages that lie far apart.
    Scattered,
    /// A transaction may soon want them, so only pages that come many to a request are worth having.
    Guess,
    /// A scan of many databases is, which has no more use for this one.
    Glance,
    /// Nobody is waiting.
    Ahead,
}

#[derive(Clone)]
pub(crate) enum Wanted {
    Range(Range<u64>),
    /// With the size that we expect.
    Whole(u64),
}

impl Wanted {
    /// The same bytes, of a member that begins at `offset`.
    fn beyond(&self, offset: u64) -> Self {
        let Range { start, end } = match self {
            Self::Range(range) => range.clone(),
            Self::Whole(bytes) => 0..*bytes,
        };
        Self::Range(start.saturating_add(offset)..end.saturating_add(offset))
    }
}

/// Whole frames or a span of a page object, or all of any other object.
pub(crate) struct Request {
    pub address: Address,
    pub nonce: u64,
    pub range: Range<u64>,
    pub urgency: Urgency,
}

/// What a read of the disk holds until it ends.
type Turn = Option<OwnedSemaphorePermit>;
type Decoded = Result<Arc<dyn Any + Send + Sync>, PageError>;
/// By nonce and range, and by whether it is a prefetch: nobody may wait for one of those, since it is in no hurry.
type Flights = Map<(u64, Range<u64>, bool), Arc<SetOnce<Decoded>>>;

/// While this is kept, a manifest on the disk is opened without asking the bucket for its checksum.
///
/// That question is for what an earlier process has left, perhaps from a bucket that has since been emptied and filled again.
/// But no record names two manifests alike, so one that we have read while a record named it needs no second look.
pub struct Checked {
    store: Arc<PageStore>,
    name: u64,
}

impl Checked {
    pub(crate) fn new(store: &Arc<PageStore>, key: &str, head: &[u8]) -> Option<Self> {
        let name = manifest::disk_name(key, head.len() as u64);
        store.checked.lock().insert(name, *head.first_chunk()?);
        Some(Self { store: store.clone(), name })
    }
}

impl Drop for Checked {
    fn drop(&mut self) {
        self.store.checked.lock().remove(&self.name);
    }
}

/// A node's caches, shared by all its shards.
pub struct PageStore {
    pub(crate) host: Host,
    pub(crate) bucket: Bucket,
    pub(crate) tuning: Tuning,
    pub(crate) memory: Memory,
    /// What `memory` may hold when none of it is lent.
    full_capacity: u64,
    /// Pages held beside the cache for scans, as permits.
    pub(crate) read_ahead: Arc<Semaphore>,
    /// How many that is in all.
    pub(crate) most_read_ahead: usize,
    /// Held by the [working set](crate::working_set) whose turn it is to take some of those.
    pub(crate) warming: tokio::sync::Mutex<()>,
    /// Pages held for the next attempts of transactions that have missed often, as permits.
    pub(crate) held: Arc<Semaphore>,
    /// The same for those that have missed only a few times.
    pub(crate) looked_up: Arc<Semaphore>,
    pub(crate) prefetcher: Prefetcher,
    pub(crate) folder: Option<PathBuf>,
    disk: Option<Arc<Disk>>,
    disk_backlog: Arc<Semaphore>,
    disk_readers: Arc<Semaphore>,
    /// The turn of the last read that was given up, for as long as that goes on.
    overdue_read: Mutex<Weak<Turn>>,
    /// The same for work on a temporary file.
    overdue_temporary: Mutex<Weak<Turn>>,
    disk_writers: Arc<Semaphore>,
    computers: Arc<Semaphore>,
    /// Bytes that compactions have read and not yet stored again, as permits, and how many there are in all.
    pub(crate) compacting: (Semaphore, usize),
    /// Objects that are on their way from another bucket, or out of a pack.
    pub(crate) copying: Semaphore,
    flights: Mutex<Flights>,
    /// How each [`Checked`] manifest begins, by its name on the disk.
    checked: Mutex<Map<u64, [u8; CHECKED_BYTES as usize]>>,
    shelves: AtomicU64,
    /// How many its shelves have given out.
    pub(crate) unused_numbers: AtomicU64,
    dissolved_through: AtomicU64,
    totals: Mutex<CacheStats>,
}

impl PageStore {
    pub fn new(host: Host, bucket: Bucket, config: CacheConfig) -> Arc<Self> {
        Self::with_tuning(host, bucket, config, Tuning::default())
    }

    pub fn with_tuning(host: Host, bucket: Bucket, config: CacheConfig, tuning: Tuning) -> Arc<Self> {
        let folder = config.disk.as_ref().map(|(folder, _)| folder.clone());
        let disk = config.disk.map(|(folder, bytes)| {
            let disk = Arc::new(Disk::default());
            let (opening, worker) = (disk.clone(), host.clone());
            host.spawn(async move {
                if let Err(error) = worker.offload(move || opening.open(&folder, bytes)).await {
                    tracing::warn!(%error, "the cache folder cannot be used, so there is no disk cache");
                }
            });
            disk
        });
        let read_ahead_pages = config.memory_bytes / 8 / PAGE_FOOTPRINT;
        // With less than a neighbourhood no guess is worth its request, and a large write goes page by page.
        let most_read_ahead = read_ahead_pages.max(tuning.neighbourhood_pages as usize);
        let compacting = (config.memory_bytes / 2).clamp(LEAST_COMPACTING, MOST_COMPACTING);
        let memory = cache::memory(config.memory_bytes - read_ahead_pages * PAGE_FOOTPRINT);
        Arc::new(Self {
            full_capacity: memory.capacity(),
            memory,
            read_ahead: Arc::new(Semaphore::new(most_read_ahead)),
            most_read_ahead,
            warming: tokio::sync::Mutex::default(),
            held: Arc::new(Semaphore::new((2 * read_ahead_pages).max(fetch::MAX_HELD_PAGES))),
            looked_up: Arc::new(Semaphore::new(read_ahead_pages.max(LEAST_LOOKED_UP_PAGES))),
            prefetcher: Prefetcher::new((config.memory_bytes / 4).min(MOST_DISK_BACKLOG / 2)),
            folder,
            disk,
            disk_backlog: Arc::new(Semaphore::new(
                (config.memory_bytes / 8)
                    .max(2 * tuning.object_bytes)
                    .clamp(LEAST_DISK_BACKLOG, MOST_DISK_BACKLOG),
            )),
            disk_readers: Arc::new(Semaphore::new(DISK_READERS)),
            overdue_read: Mutex::default(),
            overdue_temporary: Mutex::default(),
            disk_writers: Arc::new(Semaphore::new(DISK_WRITERS)),
            computers: Arc::new(Semaphore::new(COMPUTERS)),
            compacting: (Semaphore::new(compacting), compacting),
            copying: Semaphore::new(COPIED_OBJECTS),
            flights: Mutex::default(),
            checked: Mutex::default(),
            shelves: AtomicU64::new(0),
            unused_numbers: AtomicU64::new(0),
            dissolved_through: AtomicU64::new(0),
            totals: Mutex::default(),
            host,
            bucket: bucket.for_class(Class::Bulk),
            tuning,
        })
    }

    /// Makes the cache smaller by about so much, for as long as something else needs the memory. It gives
    /// way in sixteenths, and always keeps a quarter.
    pub async fn lend_memory(self: &Arc<Self>, bytes: usize) {
        let step = (self.full_capacity / 16).max(1);
        let capacity = self.full_capacity.saturating_sub((bytes as u64 / step).min(12) * step);
        // The cache rounds its capacity up to a multiple of its parts.
        if capacity.abs_diff(self.memory.capacity()) > step / 2 {
            let store = self.clone();
            self.host.offload(move || store.memory.set_capacity(capacity)).await;
        }
    }

    /// About how many pages the larger of the two caches holds.
    pub fn cached_pages_at_most(&self) -> u64 {
        let disk_bytes = self.disk.as_ref().and_then(|disk| disk.capacity_bytes()).unwrap_or(0);
        self.full_capacity.max(disk_bytes) / PAGE_FOOTPRINT as u64
    }

    pub fn pages_in_memory_at_most(&self) -> u64 {
        self.full_capacity / PAGE_FOOTPRINT as u64
    }

    pub fn stats(&self) -> CacheStats {
        let disk_bytes = self.disk.as_ref().map_or(0, |disk| disk.used_bytes());
        CacheStats { memory_bytes: self.memory.weight(), disk_bytes, ..*self.totals.lock() }
    }

    /// Whether transactions are queueing for the link, so that any fetch that can wait should.
    pub fn is_rationed(&self) -> bool {
        self.prefetcher.is_rationed(self.host.now())
    }

    /// Packs up to this stamp have probably been dissolved. A wrong guess costs a reader one request.
    pub fn expect_dissolved(&self, through: Stamp) {
        self.dissolved_through.store(through, Relaxed);
    }

    pub(crate) fn may_compact(&self) -> bool {
        !self.is_rationed() && self.compacting.0.available_permits() > 0
    }

    /// How large to make an object. On a slow link it is smaller, but not so small that compaction rewrites it.
    pub(crate) fn object_bytes(&self) -> usize {
        self.bucket.piece_bytes().clamp(self.tuning.object_bytes / 3, self.tuning.object_bytes)
    }

    pub(crate) fn count(&self, update: impl FnOnce(&mut CacheStats)) {
        update(&mut self.totals.lock());
    }

    pub(crate) fn shelf(self: &Arc<Self>, prefix: &str, lenders: Lenders) -> Arc<Shelf> {
        Arc::new(Shelf::new(self.clone(), prefix, lenders, self.shelves.fetch_add(1, Relaxed)))
    }

    /// Runs work on about `bytes` of data, on another thread if that is many.
    pub(crate) async fn compute<T: Send + 'static>(
        &self,
        bytes: usize,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        if bytes < OFFLOAD_BYTES {
            return work();
        }
        // A task of its own takes the turn. Our caller may stop polling us while it waits for another turn, as a
        // snapshot does with the batches that it has begun ahead, and a few of those would hold every turn for good.
        let (host, computers, (done, result)) =
            (self.host.clone(), self.computers.clone(), oneshot::channel());
        self.host.spawn(async move {
            let _turn = computers.acquire().await;
            if !done.is_closed() {
                let _ = done.send(host.offload(work).await);
            }
        });
        // Only a machine that is shutting down drops a task.
        let Ok(value) = result.await else { return std::future::pending().await };
        value
    }

    /// Reads from the disk or the bucket. `decode` is given the key and the bytes, and checks them.
    /// The read goes on if the caller gives up, since others may be waiting for it.
    pub(crate) async fn read<T: Send + Sync + 'static>(
        self: &Arc<Self>,
        request: Request,
        decode: impl Fn(&str, &Bytes) -> Result<T, PageError> + Clone + Send + Sync + 'static,
    ) -> Result<Arc<T>, PageError> {
        let name = (request.nonce, request.range.clone(), request.urgency == Urgency::Ahead);
        let (key, mut ours, store) = (request.address.key.clone(), false, self.clone());
        let flight = Arc::clone(self.flights.lock().entry(name.clone()).or_insert_with(|| {
            ours = true;
            Arc::default()
        }));
        if ours {
            let flight = flight.clone();
            self.host.spawn(async move {
                let decoded = store.read_alone(request, decode).await;
                store.flights.lock().remove(&name);
                let _ = flight.set(decoded.map(|decoded| Arc::new(decoded) as _));
            });
        }
        let decoded = flight.wait().await.clone()?;
        decoded.downcast().map_err(|_| Corrupt::new(&key, "another object has its nonce").into())
    }

    async fn read_alone<T: Send + 'static>(
        &self,
        Request { address, nonce, range, urgency }: Request,
        decode: impl Fn(&str, &Bytes) -> Result<T, PageError> + Clone + Send + 'static,
    ) -> Result<T, PageError> {
        let (key, length) = (address.key.clone(), range.end - range.start);
        // A span never starts its frame, and the disk holds only whole ones.
        let is_span = !range.start.is_multiple_of(FRAME_BYTES as u64);
        if let Some(disk) = self.disk.clone().filter(|disk| !is_span && disk.has(nonce, &range)) {
            let (key, range, decode) = (key.clone(), range.clone(), decode.clone());
            if let Some(decoded) = self.try_disk(move || decode(&key, &disk.read(nonce, &range)?).ok()).await
            {
                self.count(|totals| totals.disk_reads += 1);
                return Ok(decoded);
            }
        }
        let bytes = self.download(&address, Wanted::Range(range.clone()), urgency).await?;
        let checked = bytes.clone();
        let decoded = self.compute(bytes.len(), move || match decode(&key, &checked) {
            Ok(_) if checked.len() as u64 != length => Err(Corrupt::new(&key, "it is too short").into()),
            decoded => decoded,
        });
        let decoded = decoded.await?;
        match self.disk.clone() {
            // The disk is all that these bytes are for, so a slow one slows the prefetcher down.
            Some(disk) if urgency == Urgency::Ahead => {
                let write = async {
                    let turn = self.disk_writers.clone().acquire_owned().await;
                    self.host.offload(move || (disk.write(nonce, range.start, &bytes), drop(turn))).await
                };
                self.host.timeout(DISK_PATIENCE, write).await;
            }
            _ if is_span => {}
            _ => self.keep_on_disk(nonce, range.start, bytes),
        }
        Ok(decoded)
    }

    /// Reads part of a frame from the disk, if that takes no waiting.
    pub(crate) fn read_at_once(&self, object: &manifest::Object, range: &Range<u64>) -> Option<Bytes> {
        let bytes = self.disk.as_ref()?.read_at_once(object.nonce, range)?;
        self.count(|totals| totals.disk_reads += 1);
        Some(bytes)
    }

    /// Reads parts of frames from the disk, each named by its object's nonce. It gives none if the disk does not answer.
    pub(crate) async fn read_records(&self, wanted: Vec<(u64, Range<u64>)>) -> Option<Vec<Option<Bytes>>> {
        let disk = self.disk.clone().filter(|_| !self.is_disk_overdue())?;
        let (turn, (done, result)) = (Arc::new(None), oneshot::channel());
        let reader = Arc::downgrade(&turn);
        if disk.enqueue(wanted.into_iter(), Box::new(move |found| drop((done.send(found), turn)))) {
            // This hands it over. It then serves others too, so we do not wait for its end.
            self.host.offload(move || disk.serve()).now_or_never();
        }
        let found = self.await_disk(reader, async { result.await.ok() }).await?;
        self.count(|totals| totals.disk_reads += found.iter().flatten().count() as u64);
        Some(found)
    }

    /// Reads the head of a manifest, which is `expected` to be no longer than this.
    pub(crate) async fn read_head(
        &self,
        address: &Address,
        expected: u64,
        urgency: Urgency,
    ) -> Result<Bytes, PageError> {
        let mut start = self.read_start(address, expected.max(CHECKED_BYTES), urgency).await?;
        let length = manifest::head_bytes(&start).unwrap_or_default();
        if length > start.len() {
            start = self.read_start(address, length as u64, urgency).await?;
        }
        start.truncate(length);
        Ok(start)
    }

    /// Reads the first `length` bytes of a manifest. If the disk has a head of that length, it is used provided that the
    /// bucket's begins with the same checksum. That costs the same round trip, unless it is [`Checked`], but only a few bytes.
    async fn read_start(&self, address: &Address, length: u64, urgency: Urgency) -> Result<Bytes, PageError> {
        let name = manifest::disk_name(&address.key, length);
        if let Some(disk) = self.disk.clone().filter(|disk| disk.has(name, &(0..length))) {
            let known = self.checked.lock().get(&name).map(|start| Bytes::copy_from_slice(start));
            let checked = async {
                match known {
                    Some(start) => Ok(start),
                    None => self.download(address, Wanted::Range(0..CHECKED_BYTES), urgency).await,
                }
            };
            let (copy, checked) =
                futures::join!(self.try_disk(move || disk.read(name, &(0..length))), checked);
            let checked = checked?;
            let is_same = |copy: &Bytes| {
                copy.get(..CHECKED_BYTES as usize) == Some(&checked)
                    && envelope::is_intact(&copy[manifest::LENGTH_BYTES..])
            };
            if let Some(copy) = copy.filter(is_same) {
                return Ok(copy);
            }
            self.forget_on_disk(name, length as u32);
        }
        let start = self.download(address, Wanted::Range(0..length), urgency).await?;
        if let Some(head) = manifest::head_bytes(&start).filter(|head| (1..=start.len()).contains(head))
            && urgency != Urgency::Glance
        {
            self.keep_on_disk(manifest::disk_name(&address.key, head as u64), 0, start.slice(..head));
        }
        Ok(start)
    }

    pub(crate) fn background(&self) -> Bucket {
        self.bucket.for_class(Class::Background)
    }

    fn is_disk_overdue(&self) -> bool {
        self.overdue_read.lock().strong_count() > 0
    }

    /// A read keeps its turn for as long as it hangs, so a dead disk holds only a few threads.
    async fn try_disk<T: Send + 'static>(
        &self,
        read: impl FnOnce() -> Option<T> + Send + 'static,
    ) -> Option<T> {
        if self.is_disk_overdue() {
            return None;
        }
        let turn = self.host.timeout(DISK_PATIENCE, self.disk_readers.clone().acquire_owned()).await?;
        let turn = Arc::new(turn.ok());
        let reader = Arc::downgrade(&turn);
        self.await_disk(reader, self.host.offload(move || (read(), drop(turn)).0)).await
    }

    /// Gives up on a disk that is slower than the bucket would be, and leaves it alone until that read ends.
    async fn await_disk<T>(&self, reader: Weak<Turn>, reading: impl Future<Output = Option<T>>) -> Option<T> {
        self.host.timeout(DISK_PATIENCE, reading).await.unwrap_or_else(|| {
            if std::mem::replace(&mut *self.overdue_read.lock(), reader).strong_count() == 0 {
                tracing::warn!(
                    "the cache disk is not answering, so pages come from the bucket until it does"
                );
            }
            None
        })
    }

    /// Blocks a run's thread while another works on its temporary file, unless that takes too long or the run is stopped.
    pub(crate) fn await_temporary<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let (turn, (done, outcome)) = (Arc::new(None), std::sync::mpsc::sync_channel(1));
        let worker = Arc::downgrade(&turn);
        self.host.offload(move || drop((done.send(work()), turn))).now_or_never();
        fetch::wait_at_most(&Mutex::new(outcome), TEMPORARY_PATIENCE).unwrap_or_else(|| {
            *self.overdue_temporary.lock() = worker;
            Err(io::ErrorKind::TimedOut.into())
        })
    }

    pub(crate) fn is_temporary_overdue(&self) -> bool {
        self.overdue_temporary.lock().strong_count() > 0
    }

    /// Makes a read in the cache's folder fail if it would have to wait for the device.
    pub(crate) fn without_waiting(&self) -> ReadWriteFlags {
        self.disk.as_ref().and_then(|disk| disk.without_waiting()).unwrap_or(ReadWriteFlags::NOWAIT)
    }

    pub(crate) async fn download(
        &self,
        address: &Address,
        wanted: Wanted,
        urgency: Urgency,
    ) -> Result<Bytes, PageError> {
        let bucket = match urgency {
            // A takeover that had to list its snapshots, or to read its log first, has stood in the queue already.
            Urgency::Opening => self.bucket.at_front(Class::Takeover),
            Urgency::Demand => self.bucket.for_class(Class::Read),
            Urgency::Again => self.bucket.for_task(Class::Read),
            Urgency::Bulk | Urgency::Scattered | Urgency::Guess | Urgency::Glance => {
                self.bucket.for_class(Class::Bulk)
            }
            Urgency::Ahead => self.background(),
        };
        // A member moves from its pack to its own key, so that is always the last place to look.
        let dissolved_through = self.dissolved_through.load(Relaxed);
        let mut places = [None, address.spot, None].into_iter().skip(match address.spot {
            Some(spot) => usize::from(spot.pack.stamp > dissolved_through),
            None => 2,
        });
        let (bytes, began) = loop {
            let began = self.host.now();
            let (key, wanted) = match places.next().ok_or_else(|| address.missing())? {
                Some(spot) => (&spot.pack.key(), wanted.beyond(spot.offset.into())),
                None => (&address.key, wanted.clone()),
            };
            let found = match wanted {
                Wanted::Range(range) => bucket.get_range(key, range).await,
                Wanted::Whole(expected_bytes) => bucket.get_sized(key, expected_bytes).await,
            };
            if let Some(bytes) = found {
                break (bytes, began);
            }
        };
        if matches!(urgency, Urgency::Opening | Urgency::Demand | Urgency::Again)
            && bytes.len() <= SMALL_READ_BYTES
        {
            self.prefetcher.note_read(self.host.now() - began, self.host.now());
        }
        self.count(|totals| {
            totals.bucket_reads += 1;
            totals.bucket_bytes_read += bytes.len() as u64;
        });
        Ok(bytes)
    }

    /// In the background, if the disk is keeping up.
    pub(crate) fn keep_on_disk(&self, nonce: u64, start: u64, bytes: Bytes) {
        let Some(disk) = self.disk.clone() else { return };
        let Ok(permit) = self.disk_backlog.clone().try_acquire_many_owned(bytes.len() as u32) else { return };
        let (host, writers) = (self.host.clone(), self.disk_writers.clone());
        self.host.spawn(async move {
            let _turn = writers.acquire().await;
            host.offload(move || disk.write(nonce, start, &bytes)).await;
            drop(permit);
        });
    }

    /// It may not work.
    pub fn has_disk(&self) -> bool {
        self.disk.is_some()
    }

    /// `None` without a disk that works.
    pub(crate) fn disk_capacity(&self) -> Option<u64> {
        self.disk.as_ref()?.capacity_bytes()
    }

    /// Whether the disk has this frame. If so, it counts as used.
    pub(crate) fn retain_on_disk(&self, object: &Object, frame: usize) -> bool {
        self.retain_all_on_disk(object, frame..frame + 1)
    }

    pub(crate) fn retain_all_on_disk(&self, object: &Object, frames: Range<usize>) -> bool {
        self.disk.as_ref().is_some_and(|disk| disk.has(object.nonce, &object.range_of(frames)))
    }

    pub(crate) fn forget_on_disk(&self, nonce: u64, length: u32) {
        if let Some(disk) = &self.disk {
            disk.forget(nonce, length.into());
        }
    }
}

#[cfg(test)]
mod tests {
    use stores::{Latency, MemoryStore};

    use super::*;

    #[tokio::test]
    async fn work_that_nobody_polls_does_not_keep_its_turn() {
        let host = Host::real();
        let bucket = Bucket::new(host.clone(), Arc::new(MemoryStore::new(host.clone(), Latency::NONE)));
        let store = PageStore::new(host.clone(), bucket, CacheConfig { memory_bytes: 1 << 20, disk: None });
        let (mut begun, mut gates) = (Vec::new(), Vec::new());
        for _ in 0..2 * COMPUTERS {
            let (gate, opened) = std::sync::mpsc::channel::<()>();
            let mut work = Box::pin(store.compute(OFFLOAD_BYTES, move || opened.recv()));
            assert!((&mut work).now_or_never().is_none());
            begun.push(work);
            gates.push(gate);
        }
        drop(gates);
        assert_eq!(host.timeout(Duration::from_secs(30), store.compute(OFFLOAD_BYTES, || 7)).await, Some(7));
    }
}
