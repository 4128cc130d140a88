//! Reading the pages of a snapshot, from memory or from further away.
//!
//! A [`Snapshot`] is only the address of a manifest. The index and the inline pages are cache
//! entries like any other and are read again when needed, so an idle shard costs next to nothing.

use std::{
    ops::Range,
    sync::{Arc, OnceLock},
};

use bucket::envelope::{self, Corrupt};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, future::OptionFuture, stream};

use crate::{
    Image, PageError,
    cache::{Cached, Key, Shelf},
    chain::Link,
    dirty::Dirty,
    frame::{self, Packed, Span},
    image::{Generation, Version},
    index::Index,
    manifest::{self, Era, Manifest, Object, ObjectNumber, Place, Root, Section, SnapshotName},
    pack::{Address, Spot},
    page::{Header, PAGE_SIZE, Page, PageNumber, copy_of},
    pin::Pin,
    spare,
    store::{Request, Urgency},
};

/// Requests that one caller keeps in flight.
const PARALLEL_READS: usize = 64;
/// Those of [`Urgency::Scattered`] are small.
const SCATTERED_READS: usize = 512;
const SCATTERED_GAP_FRAMES: u16 = 3;
const REMEMBERED_PARENTS: usize = 256;
/// Unwanted frames that one GET reads through rather than become two, and the most that it reads.
const MAX_GAP_FRAMES: u16 = 8;
const MAX_READ_FRAMES: u16 = 128;
/// While requests are scarce, a miss fetches this many frames, and the disk keeps them.
const BLOCK_FRAMES: usize = 8;
const LOOKUP_PAGES: usize = 16;
/// One caller has no more in the disk's queue, so a lookup waits for about a millisecond behind a snapshot's.
const QUEUED_RECORDS: usize = 64;
/// A run that has read this many pages is a scan, and stops marking pages as used.
const SCAN_PAGES: u32 = 1024;

pub struct Snapshot {
    pub shelf: Arc<Shelf>,
    pub name: SnapshotName,
    pub nonce: u64,
    pub number: ObjectNumber,
    /// Of its manifest's head.
    pub bytes: u32,
    pub spot: Option<Spot>,
    /// Set once we have stored a packed manifest under its own key.
    pub is_unpacked: OnceLock<()>,
    pub era: Era,
    pub page_count: u32,
    pub header: Header,
    pub spare: Range<PageNumber>,
    /// That of the image that it holds.
    pub generation: Generation,
    /// Set when the next snapshot is published: the cache entries that it has no use for. They stay
    /// until the last image that stands on this one is gone.
    pub superseded: OnceLock<Vec<Key>>,
    /// What keeps it, if it is borrowed.
    pub held_by: Option<Box<Pin>>,
}

/// What one run remembers between reads of one snapshot.
#[derive(Default)]
pub struct Cursor {
    root: Option<Arc<Root>>,
    section: Option<(ObjectNumber, Arc<Index>)>,
    reads: u32,
    /// Once it is a long run, the interior pages that it has read, by the ends of their numbers.
    parents: Vec<Option<(PageNumber, Page)>>,
}

/// A manifest's root and inline pages, ready for the cache.
pub struct Contents {
    pub root: Arc<Root>,
    pub pages: Vec<Page>,
}

impl Contents {
    pub fn take(manifest: &mut Manifest) -> Self {
        let pages = std::mem::take(&mut manifest.pages);
        Self { root: manifest.root.clone(), pages: pages.chunks(PAGE_SIZE).map(copy_of).collect() }
    }
}

/// Pages that one GET brings.
pub struct Run {
    object: Object,
    /// In order of both.
    pages: Vec<(Span, PageNumber)>,
    /// Whether it reads only their spans, and not their whole frames.
    is_narrow: bool,
}

impl Run {
    fn frames(&self) -> Range<usize> {
        usize::from(self.pages[0].0.frame)..usize::from(self.pages[self.pages.len() - 1].0.frame) + 1
    }

    /// What loading it holds, in pages: the bytes that it reads, and the pages that it makes of them.
    pub fn weight(&self) -> usize {
        let read = self.object.range_of(self.frames());
        (read.end - read.start) as usize / PAGE_SIZE + self.pages.len()
    }

    /// Whether its pages are less than half of their frames.
    fn is_sparse(&self) -> bool {
        let (read, wanted) =
            (self.object.range_of(self.frames()), self.pages.iter().map(|(span, _)| span.length));
        2 * wanted.map(u64::from).sum::<u64>() < read.end - read.start
    }

    /// The same pages in narrow runs, unless they are most of what this one reads. The rest of a frame is
    /// fetched only for the disk's sake, which is no reason to keep anyone waiting.
    fn without_waste(self) -> Vec<Run> {
        if !self.is_sparse() {
            return vec![self];
        }
        let object = self.object;
        let adjacent = self.pages.chunk_by(|(one, _), (next, _)| one.range().end == next.range().start);
        adjacent.map(|pages| Run { object, pages: pages.to_vec(), is_narrow: true }).collect()
    }
}

impl Snapshot {
    pub fn new(
        shelf: &Arc<Shelf>,
        manifest: &Manifest,
        (bytes, spot): (u32, Option<Spot>),
        generation: Generation,
    ) -> Arc<Self> {
        let Manifest { name, nonce, number, era, page_count, .. } = *manifest;
        let header = manifest.header[..].try_into().expect("checked in decoding");
        let (shelf, spare, superseded) = (shelf.clone(), spare::pages(&header), OnceLock::new());
        Arc::new(Self {
            shelf,
            name,
            nonce,
            number,
            bytes,
            spot,
            is_unpacked: OnceLock::new(),
            era,
            page_count,
            header,
            spare,
            generation,
            superseded,
            held_by: None,
        })
    }

    /// The image that it holds.
    pub fn image(self: &Arc<Self>) -> Image {
        let (generation, page_count, header) = (self.generation, self.page_count, self.header);
        Version {
            generation,
            page_count,
            header,
            dirty: Dirty::default(),
            base: Some(self.clone()),
            note: None,
        }
        .into()
    }

    pub fn link(&self) -> Link {
        let Era { height, stamp, .. } = self.era;
        Link { name: self.name, nonce: self.nonce, head_bytes: self.bytes, height, stamp, spot: self.spot }
    }

    /// Opens a snapshot that this one descends from, or this one. Unless a fork came between them, a number
    /// means the same to both, so they share what is cached.
    pub async fn ancestor(self: &Arc<Self>, link: Link) -> Result<Arc<Self>, PageError> {
        if link == self.link() {
            return Ok(self.clone());
        }
        let (manifest, contents) = &*self.shelf.follow(link.name.key(&self.shelf.prefix), link).await?;
        let shelf = match manifest.root.lenders == self.shelf.lenders {
            true => self.shelf.clone(),
            false => self.shelf.store.shelf(&self.shelf.prefix, manifest.root.lenders.clone()),
        };
        let ancestor = Self::new(&shelf, manifest, (link.head_bytes, link.spot), Generation::next());
        if ancestor.link() != link {
            return Err(ancestor.corrupt("it is not what a later manifest says".into()));
        }
        ancestor.cache(contents);
        Ok(ancestor)
    }

    pub async fn ancestor_if_any(
        self: &Arc<Self>,
        link: Option<Link>,
    ) -> Result<Option<Arc<Self>>, PageError> {
        OptionFuture::from(link.map(|link| self.ancestor(link))).await.transpose()
    }

    pub fn key(&self) -> String {
        self.name.key(self.shelf.maker(self.number))
    }

    pub fn address(&self) -> Address {
        Address { key: self.key(), spot: self.spot }
    }

    /// Whether it is another shard's, and here only as the start of a [fork](crate::fork).
    pub fn is_borrowed(&self) -> bool {
        self.shelf.lenders.of(self.number).is_some()
    }

    /// Orders the snapshots that one history has stood on. Numbers alone start again with each fork.
    pub fn is_before(&self, other: &Snapshot) -> bool {
        (self.generation, self.number) < (other.generation, other.number)
    }

    pub fn corrupt(&self, problem: String) -> PageError {
        Corrupt::new(&self.key(), problem).into()
    }

    pub fn holds(&self, number: PageNumber) -> bool {
        number <= self.page_count && !self.spare.contains(&number)
    }

    fn cache_key(&self, number: PageNumber, place: Place) -> Key {
        match place {
            Place::Inline => Key(self.number, number),
            Place::Frame(object, _) => Key(object, number),
        }
    }

    /// The page, if the way to it is in memory, and it can be had without waiting.
    pub fn cached(&self, number: PageNumber, cursor: &mut Cursor) -> Option<Page> {
        let slot = number as usize % REMEMBERED_PARENTS;
        if let Some(Some((known, page))) = cursor.parents.get(slot)
            && *known == number
        {
            return Some(page.clone());
        }
        let place = self.cached_place(number, cursor)?;
        let key = self.cache_key(number, place);
        cursor.reads = cursor.reads.saturating_add(1);
        let is_scan = cursor.reads > SCAN_PAGES;
        if let Some(Cached::Page(page)) = if is_scan { self.shelf.peek(key) } else { self.shelf.get(key) } {
            if is_scan && crate::btree::is_interior(number, &page) {
                cursor.parents.resize(REMEMBERED_PARENTS, None);
                cursor.parents[slot] = Some((number, page.clone()));
            }
            return Some(page);
        }
        let page = self.read_at_once(cursor.root.as_ref()?, place, number)?;
        if !is_scan {
            self.shelf.insert_page(key, page.clone());
        }
        Some(page)
    }

    /// The page if it is in memory, and whether it rides in the manifest. It counts as no use.
    pub fn peek(&self, number: PageNumber, cursor: &mut Cursor) -> Option<(Page, bool)> {
        let place = self.holds(number).then(|| self.cached_place(number, cursor))??;
        Some((self.shelf.peek_page(self.cache_key(number, place))?, place == Place::Inline))
    }

    fn cached_place(&self, number: PageNumber, cursor: &mut Cursor) -> Option<Place> {
        if cursor.root.is_none() {
            cursor.root = self.cached_root();
        }
        let root = cursor.root.as_ref()?;
        root.place(number).or_else(|| {
            let section = root.section(number)?.number;
            if cursor.section.as_ref().is_none_or(|(known, _)| *known != section) {
                cursor.section = Some((section, self.cached_section(section)?));
            }
            Place::in_index(&cursor.section.as_ref()?.1, number)
        })
    }

    /// Whether the page is known to take no request of its own. The disk then counts it as used.
    pub fn is_near(&self, number: PageNumber, cursor: &mut Cursor) -> bool {
        match (self.cached_place(number, cursor), &cursor.root) {
            (Some(Place::Frame(object, span)), Some(root)) => root
                .position(object)
                .is_some_and(|at| self.shelf.store.retain_on_disk(&root.objects[at], span.frame.into())),
            (place, _) => place == Some(Place::Inline),
        }
    }

    /// Reads a page from the disk on this thread. That takes microseconds, where a miss costs a second run.
    fn read_at_once(&self, root: &Root, place: Place, number: PageNumber) -> Option<Page> {
        let Place::Frame(object, span) = place else { return None };
        let object = &root.objects[root.position(object)?];
        frame::extract(object.nonce, self.shelf.store.read_at_once(object, &span.range())?, number)
    }

    fn cached_root(&self) -> Option<Arc<Root>> {
        let Cached::Root(root) = self.shelf.get(Key::index(self.number))? else { return None };
        Some(root)
    }

    fn cached_section(&self, section: ObjectNumber) -> Option<Arc<Index>> {
        let Cached::Section(index) = self.shelf.get(Key::index(section))? else { return None };
        Some(index)
    }

    pub fn cache(&self, contents: &Contents) {
        for (&number, page) in contents.root.inline.iter().zip(&contents.pages) {
            self.shelf.insert_page(Key(self.number, number), page.clone());
        }
        self.shelf.insert(Key::index(self.number), Cached::Root(contents.root.clone()));
    }

    async fn reread(&self) -> Result<Arc<(Manifest, Contents)>, PageError> {
        let read = self.shelf.follow(self.key(), self.link()).await?;
        self.cache(&read.1);
        Ok(read)
    }

    pub async fn root(&self) -> Result<Arc<Root>, PageError> {
        match self.cached_root() {
            Some(root) => Ok(root),
            None => Ok(self.reread().await?.1.root.clone()),
        }
    }

    pub async fn section(&self, section: &Object) -> Result<Arc<Index>, PageError> {
        if let Some(index) = self.cached_section(section.number) {
            return Ok(index);
        }
        let (address, nonce) = (self.shelf.address_of(section), section.nonce);
        let request = Request { address, nonce, range: 0..section.bytes.into(), urgency: Urgency::Demand };
        let decode = move |key: &str, bytes: &Bytes| match envelope::unwrap::<Section>(key, bytes)? {
            section if section.nonce == nonce => Ok(section.index),
            _ => Err(Corrupt::new(key, "it is another object").into()),
        };
        let index = self.shelf.store.read(request, decode).await?;
        self.shelf.insert(Key::index(section.number), Cached::Section(index.clone()));
        Ok(index)
    }

    pub async fn is_on_disk(&self, number: PageNumber) -> Result<bool, PageError> {
        if self.shelf.store.disk_capacity().is_none() {
            return Ok(false);
        }
        let root = self.root().await?;
        let [Place::Frame(object, span)] = self.places(&root, &[number]).await?[..] else { return Ok(false) };
        let object = root.position(object).map(|position| &root.objects[position]);
        Ok(object.is_some_and(|object| self.shelf.store.retain_on_disk(object, span.frame.into())))
    }

    /// Where each of `numbers`, which are in order, is stored.
    pub async fn places(&self, root: &Root, numbers: &[PageNumber]) -> Result<Vec<Place>, PageError> {
        let by_section = numbers.chunk_by(|one, other| root.section_of(*one) == root.section_of(*other));
        let lookups: Vec<_> = by_section.map(|numbers| self.places_in_section(root, numbers)).collect();
        stream::iter(lookups).buffered(PARALLEL_READS).try_concat().await
    }

    async fn places_in_section(&self, root: &Root, numbers: &[PageNumber]) -> Result<Vec<Place>, PageError> {
        let section = match root.section(numbers[0]) {
            Some(section) if numbers.iter().any(|&number| root.place(number).is_none()) => {
                Some(self.section(section).await?)
            }
            _ => None,
        };
        let place = |&number| {
            let place = root.place(number).or_else(|| Place::in_index(section.as_ref()?, number));
            place.ok_or_else(|| self.corrupt(format!("its index lacks page {number}")))
        };
        numbers.iter().map(place).collect()
    }

    /// The pages `numbers`, which are in order, in that order, leaving them in the cache. A
    /// [guess](Urgency::Guess) may leave some out.
    pub async fn load(
        &self,
        root: &Root,
        numbers: &[PageNumber],
        urgency: Urgency,
    ) -> Result<Vec<(Key, Page)>, PageError> {
        let (mut found, mut inline, mut framed) = (Vec::with_capacity(numbers.len()), Vec::new(), Vec::new());
        for (&number, place) in numbers.iter().zip(self.places(root, numbers).await?) {
            let key = self.cache_key(number, place);
            match (self.shelf.peek_page(key), place) {
                (Some(page), _) => found.push((key, page)),
                (None, Place::Inline) => inline.push(number),
                (None, Place::Frame(object, span)) => framed.push((object, span, number)),
            }
        }
        if urgency == Urgency::Guess {
            inline.clear();
        }
        let is_read_singly = |run: &Run| {
            urgency != Urgency::Guess
                && (run.pages.len() <= LOOKUP_PAGES || run.is_sparse())
                && self.shelf.store.retain_all_on_disk(&run.object, run.frames())
        };
        let (single, whole) = self.plan(root, framed, urgency)?.into_iter().partition(is_read_singly);
        let (single, whole, inline) = futures::try_join!(
            self.load_records(root, single, urgency),
            self.load_runs(whole, urgency),
            self.load_inline(inline)
        )?;
        found.extend(single.into_iter().chain(whole).chain(inline));
        found.sort_unstable_by_key(|(Key(_, number), _)| *number);
        Ok(found)
    }

    /// The requests that would bring those of `numbers`, which are in order, that are neither in memory nor in the manifest.
    pub async fn runs_for(&self, numbers: &[PageNumber]) -> Result<Vec<Run>, PageError> {
        let (root, mut framed) = (self.root().await?, Vec::new());
        for (&number, place) in numbers.iter().zip(self.places(&root, numbers).await?) {
            if let Place::Frame(object, span) = place
                && self.shelf.peek_page(Key(object, number)).is_none()
            {
                framed.push((object, span, number));
            }
        }
        Ok(self.narrow_if_rationed(self.plan(&root, framed, Urgency::Bulk)?, Urgency::Bulk))
    }

    fn narrow_if_rationed(&self, runs: Vec<Run>, urgency: Urgency) -> Vec<Run> {
        let store = &self.shelf.store;
        if store.is_rationed() || urgency == Urgency::Bulk && store.prefetcher.was_rationed(store.host.now())
        {
            return runs.into_iter().flat_map(Run::without_waste).collect();
        }
        runs
    }

    /// Reads only their pages' records, from the disk. What that fails to give is loaded like any other run.
    async fn load_records(
        &self,
        root: &Root,
        runs: Vec<Run>,
        urgency: Urgency,
    ) -> Result<Vec<(Key, Page)>, PageError> {
        let records =
            runs.iter().flat_map(|run| run.pages.iter().map(|&(span, number)| (run.object, span, number)));
        let (records, store) = (Vec::from_iter(records), &self.shelf.store);
        let (mut found, mut lacking) = (Vec::with_capacity(records.len()), Vec::new());
        for records in records.chunks(QUEUED_RECORDS) {
            let wanted = records.iter().map(|(object, span, _)| (object.nonce, span.range())).collect();
            let stored = store.read_records(wanted).await.unwrap_or_else(|| vec![None; records.len()]);
            let stored = Vec::from_iter(records.iter().copied().zip(stored));
            let inflate = |((object, _, number), bytes): ((Object, _, _), Option<_>)| {
                frame::extract(object.nonce, bytes?, number)
            };
            let size = records.len() * PAGE_SIZE;
            let pages = store.compute(size, move || Vec::from_iter(stored.into_iter().map(inflate))).await;
            for (&(object, span, number), page) in records.iter().zip(pages) {
                match page {
                    Some(page) => {
                        self.shelf.insert_page(Key(object.number, number), page.clone());
                        found.push((Key(object.number, number), page));
                    }
                    None => lacking.push((object.number, span, number)),
                }
            }
        }
        if !lacking.is_empty() {
            found.extend(self.load_runs(self.plan(root, lacking, urgency)?, urgency).await?);
        }
        Ok(found)
    }

    async fn load_runs(&self, runs: Vec<Run>, urgency: Urgency) -> Result<Vec<(Key, Page)>, PageError> {
        let mut runs = self.narrow_if_rationed(runs, urgency);
        if urgency == Urgency::Guess {
            let worthwhile = self.shelf.store.tuning.frame_pages.min(16);
            runs.retain(|run| run.pages.len() >= worthwhile);
        }
        let reads: Vec<_> = runs.into_iter().map(|run| self.load_run(run, urgency)).collect();
        let at_once = if urgency == Urgency::Scattered { SCATTERED_READS } else { PARALLEL_READS };
        stream::iter(reads).buffer_unordered(at_once).try_concat().await
    }

    async fn load_inline(&self, numbers: Vec<PageNumber>) -> Result<Vec<(Key, Page)>, PageError> {
        if numbers.is_empty() {
            return Ok(Vec::new());
        }
        let (_, contents) = &*self.reread().await?;
        let pages = contents.root.inline.iter().zip(&contents.pages);
        let wanted = pages.filter(|(number, _)| numbers.binary_search(number).is_ok());
        Ok(wanted.map(|(&number, page)| (Key(self.number, number), page.clone())).collect())
    }

    fn plan(
        &self,
        root: &Root,
        mut pages: Vec<(ObjectNumber, Span, PageNumber)>,
        urgency: Urgency,
    ) -> Result<Vec<Run>, PageError> {
        pages.sort_unstable();
        // A few lookups take a GET each. Reading through the gaps between them would cost many times the bytes.
        let longest_gap = match urgency {
            _ if pages.len() <= LOOKUP_PAGES => 1,
            Urgency::Scattered => SCATTERED_GAP_FRAMES,
            _ => MAX_GAP_FRAMES,
        };
        let mut runs: Vec<Run> = Vec::new();
        for (object, span, number) in pages {
            let near = |run: &&mut Run| {
                let (first, last) = (run.pages[0].0, run.pages[run.pages.len() - 1].0);
                run.object.number == object
                    && span.frame - last.frame <= longest_gap
                    && span.frame - first.frame < MAX_READ_FRAMES
            };
            if let Some(run) = runs.last_mut().filter(near) {
                run.pages.push((span, number));
            } else {
                let object = root.position(object).map(|position| root.objects[position]);
                let object =
                    object.filter(|object| span.range().end <= object.bytes.into() && span.length > 0);
                let object =
                    object.ok_or_else(|| self.corrupt(format!("it lacks the frame of page {number}")))?;
                runs.push(Run { object, pages: vec![(span, number)], is_narrow: false });
            }
        }
        Ok(runs)
    }

    pub async fn load_run(&self, run: Run, urgency: Urgency) -> Result<Vec<(Key, Page)>, PageError> {
        let (frames, Run { object, pages, is_narrow }) = (run.frames(), run);
        let (first, last) = (pages[0].0, pages[pages.len() - 1].0);
        let is_on_disk = self.shelf.store.retain_on_disk(&object, frames.start);
        let is_miss = !is_on_disk && matches!(urgency, Urgency::Demand | Urgency::Again);
        let block = if is_miss { self.read_block(&object, &frames, urgency).await } else { None };
        let stored = match block {
            Some(block) => block,
            None if is_narrow && !is_on_disk => {
                self.read_span(&object, first.range().start..last.range().end, urgency).await?
            }
            None => self.shelf.read_frames(&object, frames, urgency).await?,
        };
        if is_miss {
            self.shelf.store.prefetcher.note_miss(&self.shelf, &object);
        }
        let shelf = self.shelf.clone();
        let size = pages.len() * PAGE_SIZE;
        let inflate = move |(_, number): (Span, PageNumber)| {
            let position = stored.binary_search_by_key(&number, |packed| packed.number).ok();
            let Some(page) = position.and_then(|position| stored[position].inflate()) else {
                return Err(Corrupt::new(&shelf.key_of(&object), format!("it lacks page {number}")).into());
            };
            shelf.insert_page(Key(object.number, number), page.clone());
            Ok((Key(object.number, number), page))
        };
        self.shelf.store.compute(size, move || pages.into_iter().map(inflate).collect()).await
    }

    /// The frames around these too, if that is worthwhile. Damage to those is none of our business.
    async fn read_block(
        &self,
        object: &Object,
        frames: &Range<usize>,
        urgency: Urgency,
    ) -> Option<Arc<Vec<Packed>>> {
        let store = &self.shelf.store;
        store.disk_capacity().filter(|_| store.bucket.are_requests_scarce())?;
        let block = frames.start - frames.start % BLOCK_FRAMES..frames.end.next_multiple_of(BLOCK_FRAMES);
        self.shelf.read_frames(object, block, urgency).await.ok()
    }

    /// Caches those of an object's `stored` pages that still have their place in it.
    pub async fn cache_live(&self, object: &Object, stored: Arc<Vec<Packed>>) -> Result<(), PageError> {
        let numbers: Vec<_> = stored.iter().map(|it| it.number).filter(|&it| it <= self.page_count).collect();
        let places = self.places(&*self.root().await?, &numbers).await?;
        let (shelf, object) = (self.shelf.clone(), object.number);
        let inflate = move || {
            let live = stored
                .iter()
                .zip(places)
                .filter(|(_, place)| matches!(place, Place::Frame(it, _) if *it == object));
            for (number, page) in live.filter_map(|(packed, _)| Some((packed.number, packed.inflate()?))) {
                // Inserting a page again would count as using it.
                if shelf.peek(Key(object, number)).is_none() {
                    shelf.insert_page(Key(object, number), page);
                }
            }
        };
        self.shelf.store.compute(numbers.len() * PAGE_SIZE, inflate).await;
        Ok(())
    }

    async fn read_span(
        &self,
        object: &Object,
        range: Range<u64>,
        urgency: Urgency,
    ) -> Result<Arc<Vec<Packed>>, PageError> {
        let (address, nonce) = (self.shelf.address_of(object), object.nonce);
        let decode = move |key: &str, bytes: &Bytes| {
            frame::unpack_span(nonce, bytes.clone()).map_err(|problem| Corrupt::new(key, problem).into())
        };
        self.shelf.store.read(Request { address, nonce, range, urgency }, decode).await
    }
}

impl Shelf {
    async fn follow(
        &self,
        key: String,
        Link { nonce, head_bytes, spot, .. }: Link,
    ) -> Result<Arc<(Manifest, Contents)>, PageError> {
        let request = Request {
            address: Address { key: key.clone(), spot },
            nonce: manifest::disk_name(&key, head_bytes.into()),
            range: 0..head_bytes.into(),
            urgency: Urgency::Demand,
        };
        // Another nonce means that ours has expired, and an abandoned create of the same name landed afterwards.
        let decode = move |key: &str, bytes: &Bytes| {
            let mut manifest = Manifest::decode(key, bytes)?;
            let contents = Contents::take(&mut manifest);
            (manifest.nonce == nonce)
                .then_some((manifest, contents))
                .ok_or_else(|| PageError::Missing(key.to_owned()))
        };
        // The read may be shared with one that expects that other nonce.
        let read = self.store.read(request, decode).await?;
        if read.0.nonce == nonce { Ok(read) } else { Err(PageError::Missing(key)) }
    }

    pub async fn read_frames(
        &self,
        object: &Object,
        frames: Range<usize>,
        urgency: Urgency,
    ) -> Result<Arc<Vec<Packed>>, PageError> {
        let (address, nonce, first) = (self.address_of(object), object.nonce, frames.start);
        let request = Request { address, nonce, range: object.range_of(frames), urgency };
        let decode = move |key: &str, bytes: &Bytes| {
            frame::unpack(nonce, first, bytes).map_err(|problem| Corrupt::new(key, problem).into())
        };
        self.store.read(request, decode).await
    }
}

impl Drop for Snapshot {
    fn drop(&mut self) {
        if let Some(Cached::Root(root)) = self.shelf.remove(Key::index(self.number)) {
            root.inline.iter().for_each(|&number| drop(self.shelf.remove(Key(self.number, number))));
        }
        self.superseded.get().into_iter().flatten().for_each(|&key| drop(self.shelf.remove(key)));
    }
}
