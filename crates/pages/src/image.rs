//! Images: immutable versions of a database file.
//!
//! One rule keeps growing, shrinking and dropping simple: **a page is written whenever it comes
//! into the file**, with zeros if SQLite skipped it. So nothing left beyond the end, in the dirty
//! pages or in a snapshot, can ever be read again, and a truncation is only a smaller page count.
//! [Spare root pages](crate::spare) are the exception: they are written when they cease to be spare.

use std::{
    any::Any,
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
};

use bucket::envelope::Corrupt;
use bytes::Bytes;

use crate::{
    PageError,
    cache::{Cached, Key},
    delta::{self, Delta, Difference, Encoder, Patch, Patched},
    dirty::{Content, Dirty, Pruned},
    page::{HEADER_SIZE, Header, PAGE_FOOTPRINT, PAGE_SIZE, Page, PageNumber, ZEROS, number_at},
    snapshot::{Cursor, Snapshot},
    spare,
};

/// Names an image's content within this process, and grows from ancestor to descendant. Unlike
/// SQLite's change counter it is not reused after a rewind. It is compared and never stored, so
/// simulations that share the counter still replay exactly.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Generation(u64);

impl Generation {
    pub fn next() -> Self {
        static NEXT: AtomicU64 = AtomicU64::new(1);
        Self(NEXT.fetch_add(1, Ordering::Relaxed))
    }

    pub fn to_bytes(self) -> [u8; 8] {
        self.0.to_ne_bytes()
    }

    pub fn from_bytes(bytes: [u8; 8]) -> Self {
        Self(u64::from_ne_bytes(bytes))
    }
}

/// Where the header holds [`Image::identity`]. SQLite reserves these bytes, and neither reads nor changes them.
pub(crate) const IDENTITY: Range<usize> = 72..80;
/// Where it holds [`Image::is_shared`]. No others are left, and SQLite takes these for the pages that it should cache.
pub(crate) const SHARED: Range<usize> = 48..52;
/// About as many as it does if they are zero.
const IS_SHARED: u32 = 500;

/// One immutable version of a database file: a snapshot, and the pages changed since. Cloning is
/// cheap, and a clone keeps its snapshot's objects from being collected.
#[derive(Clone)]
pub struct Image(pub(crate) Arc<Version>);

/// An image's content, which can be changed until it is shared.
#[derive(Clone)]
pub(crate) struct Version {
    pub generation: Generation,
    pub page_count: u32,
    pub header: Header,
    pub dirty: Dirty,
    pub base: Option<Arc<Snapshot>>,
    pub note: Option<Arc<dyn Any + Send + Sync>>,
}

impl Image {
    /// A file of no pages: a database that does not exist.
    pub fn empty() -> Self {
        Version::empty(Generation::default()).into()
    }

    pub fn is_empty(&self) -> bool {
        self.0.page_count == 0
    }

    /// Sorts an ancestor before its descendants.
    pub fn age_order(&self) -> impl Ord + use<> {
        self.0.generation
    }

    /// The length of the file, in pages of [`PAGE_SIZE`] bytes.
    pub fn page_count(&self) -> u32 {
        self.0.page_count
    }

    /// SQLite's 100-byte file header, always at hand. `None` for an empty image.
    pub fn header(&self) -> Option<[u8; HEADER_SIZE]> {
        (!self.is_empty()).then_some(self.0.header)
    }

    /// A number that the file keeps from its creation on. Zero if it is empty, or was given none.
    pub fn identity(&self) -> u64 {
        u64::from_be_bytes(self.0.header[IDENTITY].try_into().expect("eight bytes"))
    }

    /// The descendant of this image that differs only in its identity.
    pub fn with_identity(&self, identity: u64) -> Image {
        let mut version = self.0.successor();
        version.header[IDENTITY].copy_from_slice(&identity.to_be_bytes());
        version.into()
    }

    /// Whether other nodes may keep copies of it.
    pub fn is_shared(&self) -> bool {
        !self.is_empty() && self.0.header[SHARED] != [0; 4]
    }

    /// The descendant of this image that differs only in that, or else itself.
    pub fn with_sharing(&self, is_shared: bool) -> Image {
        if is_shared == self.is_shared() {
            return self.clone();
        }
        let mut version = self.0.successor();
        version.header[SHARED].copy_from_slice(&(if is_shared { IS_SHARED } else { 0 }).to_be_bytes());
        version.into()
    }

    /// The size of the pages that a snapshot of it holds, free ones included.
    pub fn stored_bytes(&self) -> u64 {
        u64::from(self.0.stored_pages()) * PAGE_SIZE as u64
    }

    /// What a transaction has attached to its private image. It is no part of the content, so no delta or snapshot holds it.
    pub fn note(&self) -> Option<&(dyn Any + Send + Sync)> {
        self.0.note.as_deref()
    }

    pub fn with_note(&self, note: Option<Arc<dyn Any + Send + Sync>>) -> Image {
        Version { note, ..(*self.0).clone() }.into()
    }

    /// The memory that its dirty pages take, some of them as patches. O(1).
    pub fn memory_bytes(&self) -> usize {
        self.0.dirty.bytes()
    }

    /// The size of the pages that differ from its snapshot's. O(1).
    pub fn dirty_bytes(&self) -> usize {
        self.0.dirty.len() * PAGE_SIZE
    }

    /// The bytes of the pages that have been written since `ancestor`. Takes time in proportion to them.
    pub fn bytes_written_since(&self, ancestor: &Image) -> usize {
        self.0.dirty.since(ancestor.0.generation).len() * PAGE_SIZE
    }

    /// The memory that keeping this image takes, when a `later` one is kept anyway.
    pub fn bytes_kept_beside(&self, later: &Image) -> usize {
        self.0.dirty.bytes_missing_from(&later.0.dirty) * PAGE_FOOTPRINT / PAGE_SIZE
    }

    /// The length of the file without its free pages, which SQLite counts in the header.
    pub fn bytes_in_use(&self) -> u64 {
        let free = number_at(&self.0.header, spare::FREE_PAGES).expect("within the header");
        let unused = free.saturating_add(self.0.page_count - self.0.length());
        u64::from(self.0.stored_pages().saturating_sub(unused)) * PAGE_SIZE as u64
    }

    /// The descendant of this image that has no pages.
    pub fn truncated(&self) -> Image {
        Version::empty(Generation::next()).into()
    }

    /// The byte ranges that turn `ancestor` into this image. Empty if nothing changed.
    ///
    /// A page whose old content has left memory since it was written is sent whole. This image
    /// must not have been rebased on a snapshot that is later than `ancestor`. If deltas have been
    /// [applied](Self::apply) since, use [`Self::fork`].
    pub fn delta_from(&self, ancestor: &Image) -> Bytes {
        self.difference_from(ancestor, usize::MAX).into_delta()
    }

    /// The same, but without the rewritten pages that follow its first `whole_bytes`.
    pub(crate) fn difference_from(&self, ancestor: &Image, whole_bytes: usize) -> Difference {
        let (old, new) = (&*ancestor.0, &*self.0);
        if old.generation == new.generation {
            return Difference::default();
        }
        assert!(old.generation < new.generation, "a delta is taken from an ancestor");
        let based_on = new.base.as_ref().map_or(Generation::default(), |base| base.generation);
        assert!(based_on <= old.generation, "the changes since the ancestor have left memory");

        let mut delta = Encoder::new(old.page_count, new.page_count).whole_up_to(whole_bytes);
        if old.header != new.header {
            delta.compare(delta::HEADER, Some(&old.header), &new.header);
        }
        let mut cursor = Cursor::default();
        for (number, content) in new.changed_since(old.generation) {
            match content {
                Content::Patched(patched) => delta.repeat(number, patched, old.generation),
                Content::Whole(page) if number > old.page_count => {
                    delta.compare(number, Some(&ZEROS[..]), &page[..]);
                }
                Content::Whole(page) => {
                    let before = old.at_hand(number, &mut cursor).ok().flatten();
                    if before.as_ref() != Some(page) || spare::pages(&old.header).contains(&number) {
                        delta.compare(number, before.as_ref().map(|before| &before[..]), &page[..]);
                    }
                }
            }
        }
        delta.into_difference()
    }

    /// Replays a delta in place. Reads nothing: pages that are not at hand are patched, and
    /// checked, when fetched. After an error the image is as it was.
    pub fn apply(&mut self, delta: &[u8]) -> Result<(), Corrupt> {
        let mut cursor = Cursor::default();
        self.apply_on(delta, |version, number| version.at_hand(number, &mut cursor))
    }

    /// The same, where a page is at hand only if `find` gives it.
    pub(crate) fn apply_on(
        &mut self,
        delta: &[u8],
        mut find: impl FnMut(&Version, PageNumber) -> Result<Option<Page>, PageError>,
    ) -> Result<(), Corrupt> {
        if delta.is_empty() {
            return Ok(());
        }
        let corrupt = |problem: String| Corrupt::new("(a delta)", problem);
        let misfit = |number| corrupt(format!("it was made for another version of page {number}"));
        let delta = Delta::parse(delta).ok_or_else(|| corrupt("it is malformed".into()))?;
        if delta.pages_before != self.0.page_count {
            let (expected, found) = (delta.pages_before, self.0.page_count);
            return Err(corrupt(format!("it was made for a file of {expected} pages, not {found}")));
        }
        let gained = delta.patches.iter().filter(|patch| patch.number > delta.pages_before).count();
        let (mut header, mut pages) = (self.0.header, Vec::new());
        let generation = Generation::next();
        for patch in delta.patches {
            if patch.number != delta::HEADER {
                pages.push((
                    patch.number,
                    self.0.patched(generation, patch, &mut find).ok_or_else(|| misfit(patch.number))?,
                ));
            } else if !patch.apply(&mut header) {
                return Err(misfit(1));
            }
        }
        let spare = spare::pages(&header);
        let gained_spare = spare.start.max(delta.pages_before.saturating_add(1))..spare.end;
        if gained + gained_spare.len() != delta.pages_after.saturating_sub(delta.pages_before) as usize {
            return Err(corrupt("it lacks pages that the file gained".into()));
        }

        if delta.pages_after == 0 {
            *self = Version::empty(generation).into();
            return Ok(());
        }
        let version = Arc::make_mut(&mut self.0);
        (version.generation, version.page_count, version.header) = (generation, delta.pages_after, header);
        for (number, content) in pages {
            version.dirty.insert(generation, number, content);
        }
        Ok(())
    }

    /// This image as a descendant of `other`, if that has the same content as our `ancestor`. The two may
    /// differ in which snapshot they stand on.
    pub fn moved(&self, ancestor: &Image, other: &Image) -> Option<Image> {
        (ancestor.0.generation == other.0.generation).then(|| match (&self.0.base, &other.0.base) {
            (Some(ours), Some(theirs)) if !ours.is_before(theirs) => self.clone(),
            (_, Some(theirs)) => self.standing_on(theirs, &mut Pruned::default()),
            (_, None) => self.clone(),
        })
    }

    /// The same content, without the dirty pages that `snapshot` holds.
    pub(crate) fn standing_on(&self, snapshot: &Arc<Snapshot>, pruned: &mut Pruned) -> Image {
        let dirty = self.0.dirty.after(snapshot.generation, pruned);
        Version { dirty, base: Some(snapshot.clone()), note: self.0.note.clone(), ..*self.0 }.into()
    }
}

impl From<Version> for Image {
    fn from(version: Version) -> Self {
        Self(Arc::new(version))
    }
}

impl std::fmt::Debug for Image {
    fn fmt(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(out, "Image({} pages, {} dirty)", self.0.page_count, self.0.dirty.len())
    }
}

impl Version {
    pub fn empty(generation: Generation) -> Self {
        Self {
            generation,
            page_count: 0,
            header: [0; HEADER_SIZE],
            dirty: Dirty::default(),
            base: None,
            note: None,
        }
    }

    /// How many pages a snapshot of it holds.
    pub fn stored_pages(&self) -> u32 {
        self.page_count.saturating_sub(spare::pages(&self.header).len() as u32)
    }

    /// The pages that SQLite counts. Any beyond them are what a [spill](crate::Spill) has left.
    pub fn length(&self) -> u32 {
        number_at(&self.header, spare::PAGE_COUNT).expect("within the header").min(self.page_count)
    }

    /// The start of a descendant.
    pub fn successor(&self) -> Version {
        Version { generation: Generation::next(), ..self.clone() }
    }

    pub fn write(&mut self, number: PageNumber, page: Page) {
        for skipped in self.page_count.saturating_add(1)..number {
            self.dirty.insert(self.generation, skipped, Content::Whole(ZEROS.clone()));
        }
        self.page_count = self.page_count.max(number);
        self.dirty.insert(self.generation, number, Content::Whole(page));
    }

    /// In order, and only those still in the file.
    pub fn changed_since(&self, generation: Generation) -> Vec<(PageNumber, &Content)> {
        let mut changed = self.dirty.since(generation);
        let spare = spare::pages(&self.header);
        changed.retain(|(number, _)| *number <= self.page_count && !spare.contains(number));
        changed
    }

    /// A page of the file, if that takes no I/O.
    pub fn at_hand(&self, number: PageNumber, cursor: &mut Cursor) -> Result<Option<Page>, PageError> {
        if spare::pages(&self.header).contains(&number) {
            return Ok(Some(ZEROS.clone()));
        }
        let patched = match self.dirty.get(number) {
            Some(Content::Whole(page)) => return Ok(Some(page.clone())),
            Some(Content::Patched(patched)) => patched,
            None => return Ok(self.base().cached(number, cursor)),
        };
        let (base, key) = (self.base(), Key(patched.cached_as, number));
        if let Some(Cached::Page(page)) = base.shelf.get(key) {
            return Ok(Some(page));
        }
        let Some(stored) = base.cached(number, cursor) else { return Ok(None) };
        let page = self.on_top_of(number, stored)?;
        base.shelf.insert_page(key, page.clone());
        Ok(Some(page))
    }

    /// A dirty page, if that needs nothing from the snapshot just now.
    pub fn own_or_cached(&self, number: PageNumber) -> Option<Page> {
        self.own(number).cloned().or_else(|| match self.dirty.get(number)? {
            Content::Patched(patched) => self.base().shelf.peek_page(Key(patched.cached_as, number)),
            Content::Whole(_) => None,
        })
    }

    /// A page that needs nothing from the snapshot.
    pub fn own(&self, number: PageNumber) -> Option<&Page> {
        if spare::pages(&self.header).contains(&number) {
            return Some(&ZEROS);
        }
        match self.dirty.get(number)? {
            Content::Whole(page) => Some(page),
            Content::Patched(_) => None,
        }
    }

    /// A page that is not [our own](Self::own), given the snapshot's.
    pub fn on_top_of(&self, number: PageNumber, stored: Page) -> Result<Page, PageError> {
        let Some(Content::Patched(patched)) = self.dirty.get(number) else { return Ok(stored) };
        patched.resolve(self.base().generation, &stored).ok_or_else(|| {
            let problem = format!("the log's changes to page {number} were made for another version of it");
            Corrupt::new(&self.base().key(), problem).into()
        })
    }

    pub fn base(&self) -> &Arc<Snapshot> {
        self.base.as_ref().expect("a page that is not dirty is in the snapshot")
    }

    /// `None` if the patch does not fit.
    fn patched(
        &self,
        generation: Generation,
        patch: Patch,
        find: impl FnOnce(&Version, PageNumber) -> Result<Option<Page>, PageError>,
    ) -> Option<Content> {
        if patch.number > self.page_count || patch.replaces_page() {
            return patch.applied_to(&ZEROS).map(Content::Whole);
        }
        if let Some(old) = find(self, patch.number).ok()? {
            return patch.applied_to(&old).map(Content::Whole);
        }
        let earlier = match self.dirty.get(patch.number) {
            Some(Content::Patched(earlier)) => Some(earlier),
            _ => None,
        };
        Some(Content::Patched(Arc::new(Patched::new(earlier, self.base(), generation, patch))))
    }
}
