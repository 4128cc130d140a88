//! Serving a miss: the page itself, and whatever is likely to be asked for next.
//!
//! A lookup fetches the page that it needs and no more. A scan also gets the pages ahead of it, and a transaction
//! that keeps missing gets their neighbourhood. All such guesses share one allowance of memory, and a guess that
//! fails is dropped: only the page that was needed can give an error.

use std::{
    collections::VecDeque,
    ops::Range,
    sync::{
        atomic::Ordering::Relaxed,
        mpsc::{Receiver, RecvTimeoutError},
    },
    time::Duration,
};

use parking_lot::Mutex;
use tokio::sync::OwnedSemaphorePermit;

use crate::{
    Image, Miss, PageError, PageStore, ReadFailure,
    cache::{Cached, Hold, Key},
    manifest::{Place, Root},
    page::{PAGE_SIZE, Page, PageNumber},
    snapshot::Snapshot,
    store::Urgency,
    streak::Streak,
};

/// What a transaction may hold, unless its last fetch alone is more.
pub(crate) const MAX_HELD_PAGES: usize = (20 << 20) / PAGE_SIZE;
/// How long a thread waits for one page. Its run is then lost, so this is for a bucket that is stuck.
const THREAD_PATIENCE: Duration = Duration::from_secs(20);
const LOOK_FOR_A_STOP_EVERY: Duration = Duration::from_millis(10);
/// A transaction that has missed this often is not a few lookups.
const PATIENT_MISSES: usize = 12;
/// Reading a neighbourhood from the disk takes as long as so many of its pages do one by one.
const MISSES_NEARBY: u8 = 16;
const MOST_NEIGHBOURHOODS: usize = 4096;
/// A lookup that crosses into the next leaf, or splits one, looks like a scan, but it ends within this many misses.
const LOOKUP_MISSES: usize = 3;
/// Read-ahead of up to this many pages is small enough to be served as if demanded.
const SHORT_READ_PAGES: usize = 64;

/// Pages kept in memory for one transaction's next attempt, so that it makes progress. Bounded.
#[derive(Default)]
pub struct Held {
    /// Each with its parts of the allowances for guesses and for lookups.
    pub(crate) holds: VecDeque<(Hold, [Option<OwnedSemaphorePermit>; 2])>,
    pub(crate) pages: usize,
    pub(crate) streak: Option<Box<Streak>>,
    misses: usize,
    /// How often it has missed a page that the disk had, by the first page of its neighbourhood.
    misses_nearby: host::Map<PageNumber, u8>,
    overflowed: bool,
    /// Its part of what all transactions that are more than a few lookups may hold.
    room: Vec<OwnedSemaphorePermit>,
}

impl Held {
    /// Whether it has had to let go of earlier pages, or the node has no room for them. If so, running again from the
    /// start may never get further, and the run should [wait](crate::OnMiss::Wait) for its pages instead.
    pub fn is_full(&self) -> bool {
        self.overflowed
    }

    /// Counts a miss that the disk can serve. If a table is larger than memory, most of a neighbourhood is gone again before
    /// it is used, so each must be paid for anew.
    fn has_earned(&mut self, neighbourhood: PageNumber) -> bool {
        if self.misses_nearby.len() >= MOST_NEIGHBOURHOODS {
            self.misses_nearby.clear();
        }
        let count = self.misses_nearby.entry(neighbourhood).or_default();
        *count = (*count + 1) % MISSES_NEARBY;
        *count == 0
    }

    /// Hundreds of transactions may be cold at once, so a bound on each is no bound on the node.
    fn find_room(&mut self, store: &PageStore) {
        let covered = self.room.iter().map(OwnedSemaphorePermit::num_permits).sum();
        match store.held.clone().try_acquire_many_owned(self.pages.saturating_sub(covered) as u32) {
            Ok(room) => self.room.push(room),
            Err(_) => self.overflowed = true,
        }
    }

    /// A few lookups that find no room rely on the cache. If that fails them, they are soon more than a few.
    fn add(&mut self, store: &PageStore, hold: Hold, guessed: Option<OwnedSemaphorePermit>) {
        let needed = hold.len().saturating_sub(guessed.as_ref().map_or(0, OwnedSemaphorePermit::num_permits));
        let room = store
            .looked_up
            .clone()
            .try_acquire_many_owned(needed as u32)
            .ok()
            .filter(|_| self.misses <= PATIENT_MISSES);
        if room.is_none() && self.misses <= PATIENT_MISSES {
            return;
        }
        self.pages += hold.len();
        self.holds.push_back((hold, [guessed, room]));
        while self.pages > MAX_HELD_PAGES && self.holds.len() > 2 {
            self.pages -= self.holds.pop_front().expect("pages are held").0.len();
            self.overflowed = true;
        }
    }
}

impl Image {
    /// Fetches what a run missed, reading ahead if it looks like a scan, and adds it to `held`.
    pub async fn fetch(&self, miss: Miss, held: &mut Held) -> Result<(), PageError> {
        if miss.page <= self.page_count() && self.0.own(miss.page).is_none() {
            self.fetch_page(miss, held).await?;
            if held.misses > PATIENT_MISSES && !held.overflowed {
                held.find_room(&self.0.base().shelf.store);
            }
        }
        Ok(())
    }

    /// The pages that runs on this shard have had to fetch since it was opened, and how long they waited.
    pub fn fetched_so_far(&self) -> (u64, std::time::Duration) {
        let Some(base) = &self.0.base else { return Default::default() };
        let [pages, micros] = base.shelf.fetched.each_ref().map(|count| count.load(Relaxed));
        (pages, std::time::Duration::from_micros(micros))
    }

    /// Blocks this thread while the host fetches.
    pub(crate) fn fetch_blocking(&self, miss: Miss, held: &mut Held) -> Result<Page, ReadFailure> {
        if held.streak.as_mut().is_some_and(|streak| streak.await_page(miss.page))
            && let Ok(Some(page)) = self.0.at_hand(miss.page, &mut Default::default())
        {
            return Ok(page);
        }
        // A run that waits never goes back, so it needs only its last few read-aheads.
        while held.holds.len() > 2 {
            held.pages -= held.holds.pop_front().expect("just counted").0.len();
        }
        let (is_streak, streak) = (Streak::may_begin(self, &miss), held.streak.take());
        let streak = streak.filter(|_| !is_streak);
        let (image, page, mut taken) = (self.clone(), miss.page, std::mem::take(held));
        let fetch = self.begin(page, async move { (image.fetch_page(miss, &mut taken).await, taken) });
        // Without its page, the run stops as if it had not been allowed to wait.
        let (fetched, taken) = wait_for(&fetch).ok_or(ReadFailure::Miss(Miss::of(page)))?;
        let brought = taken.holds.back().filter(|_| is_streak).map(|(hold, _)| hold.len() as u32);
        *held = Held { streak: brought.map(|count| Streak::after(page..page + count)).or(streak), ..taken };
        fetched.map_err(ReadFailure::Failed)
    }

    /// How many pages a run may fetch before it needs them.
    pub(crate) fn read_ahead_allowance(&self) -> usize {
        let store = self.0.base.as_ref().map(|base| &base.shelf.store);
        store.map_or(0, |store| store.read_ahead.available_permits().min(4 * store.tuning.read_ahead_pages))
    }

    /// Blocks this thread while the host fetches as many of these pages as it has an allowance for. They stay at hand while
    /// they are `held`. Returns whether it got any.
    pub(crate) fn fetch_scattered(&self, mut numbers: Vec<PageNumber>, held: &mut Held) -> bool {
        let store = &self.0.base().shelf.store;
        numbers.retain(|&number| self.is_stored(number));
        numbers.sort_unstable();
        numbers.dedup();
        // A quarter is left for the others' scans.
        numbers.truncate(store.read_ahead.available_permits() * 3 / 4);
        let permit = store.read_ahead.clone().try_acquire_many_owned(numbers.len() as u32).ok();
        let Some(&first) = numbers.first().filter(|_| permit.is_some()) else { return false };
        let Some(Ok(hold)) = wait_for(&self.begin(first, self.hold(numbers, Urgency::Scattered))) else {
            return false;
        };
        held.holds.push_back((hold, [permit, None]));
        true
    }

    /// Fetches pages of the snapshot, which are in order.
    pub(crate) fn hold(
        &self,
        numbers: Vec<PageNumber>,
        urgency: Urgency,
    ) -> impl Future<Output = Result<Hold, PageError>> + Send + use<> {
        let base = self.0.base().clone();
        async move {
            let pages = base.load(&*base.root().await?, &numbers, urgency).await?;
            Ok(base.shelf.hold(pages.into_iter().map(|(key, page)| (key, Cached::Page(page))).collect()))
        }
    }

    /// Has the host fetch, for a thread that will [wait for](wait_for) it.
    pub(crate) fn begin<T: Send + 'static>(
        &self,
        page: PageNumber,
        fetch: impl Future<Output = T> + Send + 'static,
    ) -> Fetch<T> {
        let ((done, outcome), host) =
            (std::sync::mpsc::sync_channel(1), self.0.base().shelf.store.host.clone());
        self.0.base().shelf.store.host.spawn(async move {
            match host.timeout(THREAD_PATIENCE, fetch).await {
                Some(fetched) => _ = done.send(fetched),
                None => {
                    tracing::warn!(page, "a request is overdue: a long statement is waiting for the bucket")
                }
            }
        });
        Mutex::new(outcome)
    }

    async fn fetch_page(&self, mut miss: Miss, held: &mut Held) -> Result<Page, PageError> {
        let (base, page) = (self.0.base(), miss.page);
        let store = &base.shelf.store;
        store.count(|totals| totals.misses += 1);
        let is_shelfs_first = base.shelf.misses.fetch_add(1, Relaxed) == 0;
        held.misses += 1;
        let began = store.host.now();

        let mut alongside = std::mem::take(&mut miss.scouted);
        let wants_neighbours = miss.ahead.is_empty()
            && held.misses > PATIENT_MISSES
            && (!base.is_on_disk(page).await? || held.has_earned(neighbourhood(base, page).start));
        let (mut wanted, mut urgency) = self.guess(miss, held.misses, wants_neighbours);
        // A lookup needs a few fetches in a row. If each went to the back of a long queue, its client would give up.
        if urgency == Urgency::Demand && (is_shelfs_first || (2..=PATIENT_MISSES).contains(&held.misses)) {
            urgency = Urgency::Again;
        }
        wanted.retain(|&number| number != page && self.is_stored(number));
        // Half, so that one scan never leaves another to go a page at a time.
        wanted.truncate(store.read_ahead.available_permits().div_ceil(2));
        let permit = store.read_ahead.clone().try_acquire_many_owned(wanted.len() as u32).ok();
        wanted.truncate(permit.as_ref().map_or(0, OwnedSemaphorePermit::num_permits));

        let root = base.root().await?;
        let section = root.section(page).filter(|_| root.place(page).is_none());
        // What the same request brings anyway needs no allowance, or each page might fetch it all once more.
        // A few lookups do without the rest of their frames, which would only crowd the cache.
        if root.place(page) == Some(Place::Inline) {
            alongside.extend(&root.inline);
        } else if held.misses > PATIENT_MISSES {
            let extent = match section {
                Some(section) => base.section(section).await?.find(page).copied(),
                None => root.recent.find(page).copied(),
            };
            alongside.extend(extent.into_iter().flat_map(|extent| extent.first..extent.end()));
        }
        alongside.retain(|&number| self.is_stored(number));
        let pages = async {
            if urgency != Urgency::Guess {
                return load_with(base, &root, page, [wanted, alongside].concat(), urgency).await;
            }
            let needed = load_with(base, &root, page, alongside, Urgency::Demand);
            wanted.sort_unstable();
            let (needed, guessed) = futures::join!(needed, base.load(&root, &wanted, urgency));
            Ok([needed?, guessed.unwrap_or_default()].concat())
        };
        // The way to the page is held too. The load needs the same section, so they share one request.
        let way = async {
            let mut way = vec![(Key::index(base.number), Cached::Root(root.clone()))];
            if let Some(section) = section {
                way.push((Key::index(section.number), Cached::Section(base.section(section).await?)));
            }
            Ok(way)
        };
        let (pages, way) = futures::try_join!(pages, way)?;
        base.shelf.fetched[0].fetch_add(pages.len() as u64, Relaxed);
        base.shelf.fetched[1].fetch_add((store.host.now() - began).as_micros() as u64, Relaxed);
        held.add(store, base.shelf.hold(way), None);
        let stored = pages.iter().find(|(key, _)| key.1 == page).expect("it was demanded").1.clone();
        let entries = pages.into_iter().map(|(key, page)| (key, Cached::Page(page))).collect();
        held.add(store, base.shelf.hold(entries), permit);
        self.0.on_top_of(page, stored)
    }

    /// What to fetch along with a transaction's `misses`th miss, likeliest first.
    fn guess(
        &self,
        Miss { page, mut ahead, .. }: Miss,
        misses: usize,
        wants_neighbours: bool,
    ) -> (Vec<PageNumber>, Urgency) {
        let base = self.0.base();
        if misses <= LOOKUP_MISSES && base.shelf.store.is_rationed() {
            (Vec::new(), Urgency::Demand)
        } else if wants_neighbours {
            let Range { start, end } = neighbourhood(base, page);
            ((page..end).chain(start..page).collect(), Urgency::Guess)
        } else {
            ahead.truncate(self.longest_read_ahead());
            let urgency = if ahead.len() <= SHORT_READ_PAGES { Urgency::Demand } else { Urgency::Bulk };
            (ahead, urgency)
        }
    }

    /// On a slow link, the longest would outlast a thread's patience.
    pub(crate) fn longest_read_ahead(&self) -> usize {
        let PageStore { bucket, tuning, .. } = &*self.0.base().shelf.store;
        (bucket.piece_bytes() / PAGE_SIZE).clamp(tuning.read_ahead_pages / 4, tuning.read_ahead_pages)
    }

    /// Whether reading this page takes the snapshot's.
    pub(crate) fn is_stored(&self, number: PageNumber) -> bool {
        (1..=self.page_count()).contains(&number) && self.0.own(number).is_none()
    }

    /// The pages `numbers`, which are in order, fetching those that are not in memory.
    pub(crate) async fn read(&self, numbers: &[PageNumber]) -> Result<Vec<Page>, PageError> {
        // The cache may gain or lose a patched page at any moment, so each is looked at once.
        let own: Vec<_> = numbers.iter().map(|&number| self.0.own_or_cached(number)).collect();
        let wanted: Vec<_> =
            numbers.iter().zip(&own).filter(|(_, own)| own.is_none()).map(|(&number, _)| number).collect();
        let mut stored = Vec::new().into_iter();
        if !wanted.is_empty() {
            let base = self.0.base();
            stored = base.load(&*base.root().await?, &wanted, Urgency::Bulk).await?.into_iter();
        }
        let mut next_stored = || {
            let (Key(_, number), page) = stored.next().expect("a bulk load leaves nothing out");
            self.0.on_top_of(number, page)
        };
        own.into_iter().map(|own| own.map_or_else(&mut next_stored, Ok)).collect()
    }
}

/// Only one thread uses it, but what a run holds must be `Sync`.
pub(crate) type Fetch<T> = Mutex<Receiver<T>>;

/// `None` if the fetch is overdue, or the run has been stopped.
pub(crate) fn wait_for<T>(fetch: &Fetch<T>) -> Option<T> {
    wait_at_most(fetch, Duration::MAX)
}

/// The same for work that has no limit of its own.
pub(crate) fn wait_at_most<T>(fetch: &Fetch<T>, mut patience: Duration) -> Option<T> {
    loop {
        patience = patience.checked_sub(LOOK_FOR_A_STOP_EVERY)?;
        match crate::Waiters::count(|| fetch.lock().recv_timeout(LOOK_FOR_A_STOP_EVERY)) {
            Err(RecvTimeoutError::Timeout) if account::review().is_ok() => {}
            outcome => return outcome.ok(),
        }
    }
}

/// Loads `page`, and as many of `others` as can be had.
async fn load_with(
    snapshot: &Snapshot,
    root: &Root,
    page: PageNumber,
    mut others: Vec<PageNumber>,
    urgency: Urgency,
) -> Result<Vec<(Key, Page)>, PageError> {
    others.push(page);
    others.sort_unstable();
    others.dedup();
    match snapshot.load(root, &others, urgency).await {
        Err(_) if others.len() > 1 => snapshot.load(root, &[page], Urgency::Demand).await,
        outcome => outcome,
    }
}

fn neighbourhood(snapshot: &Snapshot, page: PageNumber) -> Range<PageNumber> {
    let size = snapshot.shelf.store.tuning.neighbourhood_pages;
    let start = page - page % size;
    start..start.saturating_add(size)
}
