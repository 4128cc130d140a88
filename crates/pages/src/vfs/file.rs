//! The database file as one connection sees it: an image, and the draft of its successor.
//!
//! SQLite decides what it may keep between transactions from two counters in the header. Both
//! repeat across shards and after a rewind, so neither is stored. The file makes them up instead:
//! the change counter from image generations, and the schema cookie from schema fingerprints.

use std::{collections::BTreeMap, ops::Range, sync::Arc};

use super::{ahead::LookAhead, spill::Spill};
use crate::{
    Image, Miss, OnMiss, PageError, ReadFailure, btree,
    fetch::Held,
    image::{Generation, Version},
    page::{HEADER_SIZE, Header, PAGE_SIZE, Page, PageNumber, copy_of, number_at, set_number},
    purge::DELETION_MARK,
    snapshot::Cursor,
    trail::Trail,
};

/// How much one transaction may write. Its journal can take as much again.
pub const MAX_WRITTEN_BYTES: usize = 256 << 20;
/// A transaction that lacks more pages than this is not a few lookups.
const MOST_SCOUTED: usize = 15;

/// What SQLite reads on taking its lock, dropping its page cache unless they are as it left them.
const CHANGE_MARK: Range<usize> = 24..40;
/// No real header has this many free pages in a file of the same length.
const IMPOSSIBLE_MARK: [u8; 16] = [0xaa; 16];
const CHANGE_COUNTER: usize = 24;
const SCHEMA_COOKIE: usize = 40;
const USER_VERSION: usize = 60;
const APPLICATION_ID: usize = 68;
const VERSION_VALID_FOR: usize = 92;

pub enum Refusal {
    /// The reason waits for [`File::detach`].
    Unreadable,
    /// It is only [looking ahead](File::look_ahead), so the run goes on.
    NotAtHand,
    PastTheEnd,
    TooLarge,
    Misaligned,
    /// The thread's account has refused, and remembers why.
    Account,
    /// The thread's [`Spill`] has failed, and its owner knows why.
    Spill,
}

impl From<account::Refusal> for Refusal {
    fn from(_: account::Refusal) -> Self {
        Self::Account
    }
}

/// A transaction's writes so far.
struct Draft {
    version: Version,
    /// The cookie that SQLite wrote.
    cookie: u32,
    /// If so, what the transaction began from is gone, and only SQLite's journal can undo it.
    has_spilled: bool,
}

/// What the draft does not show of a transaction's writes.
#[derive(Default)]
struct Writes {
    /// The pages that were written just as they were.
    rewritten: BTreeMap<PageNumber, Page>,
    /// Whether any may be the last page of a long value.
    ends_a_value: bool,
}

/// An image that its run may return to any number of times. A spill could not be gone back on, so none is made until this is dropped.
#[derive(Clone)]
pub struct Mark {
    image: Image,
    _share: Arc<()>,
}

/// What lasts from attach to detach.
struct Attachment {
    image: Image,
    on_miss: OnMiss,
    is_scouting: bool,
    has_deleted: bool,
    /// The file's, before anything was defined.
    first_cookie: u32,
    draft: Option<Draft>,
    writes: Writes,
    /// How many pages have been written, in this SQLite transaction and any before it.
    written: usize,
    /// With so many, it is time to spill.
    spill_at: Option<usize>,
    /// Each [`Mark`] has a share of it.
    marks: Option<Arc<()>>,
    failure: Option<ReadFailure>,
    cursor: Cursor,
    trail: Trail,
    held: Held,
    waits: u32,
    ahead: Option<Box<LookAhead>>,
}

#[derive(Default)]
pub struct File {
    attachment: Option<Attachment>,
    locked: bool,
    /// Pages that SQLite reads in place.
    lent: Vec<Page>,
    /// The image that SQLite's page cache is true of, and the mark that it expects.
    cached: Option<Generation>,
    mark: [u8; 16],
    /// The fingerprint of the schema that SQLite has loaded, and the cookie that stands for it.
    schema: Option<u64>,
    cookie: u32,
    /// The page 1 that was written last.
    first_page: Option<Page>,
}

/// `None` if the header has none, and so nothing is known about the schema.
fn fingerprint(header: &Header) -> Option<u64> {
    let halves = (number_at(header, APPLICATION_ID)?, number_at(header, USER_VERSION)?);
    (halves != (0, 0)).then_some(u64::from(halves.0) << 32 | u64::from(halves.1))
}

impl File {
    /// Returns whether SQLite must forget the schema that it has loaded.
    pub fn attach(&mut self, image: &Image, on_miss: OnMiss) -> bool {
        assert!(!self.locked, "an image is attached between transactions");
        let schema = fingerprint(&image.0.header);
        let same = self.cached == Some(image.0.generation) || (schema.is_some() && schema == self.schema);
        if !same {
            // Zero is the cookie of an empty file.
            self.cookie = self.cookie.checked_add(1).unwrap_or(1);
            (self.schema, self.cached) = (schema, None);
        }
        self.attachment = Some(Attachment {
            image: image.clone(),
            on_miss,
            is_scouting: false,
            has_deleted: false,
            first_cookie: self.cookie,
            draft: None,
            writes: Writes::default(),
            written: 0,
            spill_at: Spill::with(|spill| spill.is_for(image).then_some(spill.batch_pages)).flatten(),
            marks: None,
            failure: None,
            cursor: Cursor::default(),
            trail: Trail::default(),
            held: Held::default(),
            waits: 0,
            ahead: None,
        });
        !same
    }

    pub fn detach(&mut self) -> Result<Image, ReadFailure> {
        assert!(!self.locked, "an image is detached between transactions");
        let attachment = self.attachment.take().expect("an image is attached");
        match attachment.failure {
            None => Ok(attachment.image),
            Some(failure) => {
                self.cached = None;
                Err(failure)
            }
        }
    }

    pub fn mark(&mut self) -> Mark {
        let attachment = self.attachment.as_mut().expect("an image is attached");
        Mark { image: attachment.image.clone(), _share: attachment.marks.get_or_insert_default().clone() }
    }

    /// Returns whether SQLite must forget the schema that it has loaded.
    pub fn return_to(&mut self, Mark { image, .. }: &Mark) -> bool {
        assert!(!self.locked, "an image is replaced between transactions");
        let attachment = self.attachment.as_mut().expect("an image is attached");
        if attachment.image.0.generation == image.0.generation {
            return false;
        }
        (attachment.image, self.cached) = (image.clone(), None);
        let has_defined = attachment.first_cookie != self.cookie;
        if has_defined {
            (self.cookie, self.schema) = (self.cookie.checked_add(1).unwrap_or(1), None);
        }
        has_defined
    }

    pub fn set_scouting(&mut self, is_scouting: bool) {
        self.attachment.as_mut().expect("an image is attached").is_scouting = is_scouting;
    }

    pub fn waits(&self) -> u32 {
        self.attachment.as_ref().map_or(0, |attachment| attachment.waits)
    }

    /// Until [`fetch_lacking`](Self::fetch_lacking), a read that would wait fails instead.
    pub fn look_ahead(&mut self, ahead: Box<LookAhead>) {
        self.attachment.as_mut().expect("an image is attached").ahead = Some(ahead);
    }

    pub fn read_ahead_allowance(&self) -> usize {
        self.attachment.as_ref().map_or(0, |attachment| attachment.image.read_ahead_allowance())
    }

    /// `None` if it fetched none.
    pub fn fetch_lacking(&mut self, held: &mut Held) -> Option<Box<LookAhead>> {
        let attachment = self.attachment.as_mut().expect("an image is attached");
        let mut ahead = attachment.ahead.take()?;
        let lacking = std::mem::take(&mut ahead.lacking);
        (!lacking.is_empty() && attachment.image.fetch_scattered(lacking, held)).then_some(ahead)
    }

    pub fn note_deletion(&mut self) {
        self.attachment.as_mut().expect("an image is attached").has_deleted = true;
    }

    pub fn ask_for_purge(&mut self) {
        self.attachment
            .as_mut()
            .expect("an image is attached")
            .draft(self.cookie)
            .version
            .mark_deletion(true);
    }

    pub fn has_failed(&self) -> bool {
        self.attachment.as_ref().is_some_and(|attachment| attachment.failure.is_some())
    }

    pub fn offer_root(&mut self) {
        assert!(!self.locked, "the free list is changed between transactions");
        let attachment = self.attachment.as_mut().expect("an image is attached");
        let mut version = attachment.image.0.successor();
        if version.free_spare_page() {
            attachment.image = version.into();
        }
    }

    pub fn is_locked(&self) -> bool {
        self.locked
    }

    pub fn lock(&mut self) {
        self.locked = true;
        if self.attachment.is_none() {
            // SQLite is about to see an empty file, and may load its schema.
            (self.schema, self.cached) = (None, None);
        }
    }

    /// SQLite has left its write transaction, so whatever it did not commit is void.
    pub fn unlock(&mut self, still_reading: bool) {
        self.locked = still_reading;
        let Some(attachment) = &mut self.attachment else { return };
        attachment.writes = Writes::default();
        if let Some(draft) = attachment.draft.take() {
            if draft.has_spilled {
                attachment.image = draft.version.into();
            }
            self.cached = None;
        }
    }

    pub fn len(&self) -> u64 {
        let pages = self.attachment.as_ref().map_or(0, Attachment::page_count);
        u64::from(pages) * PAGE_SIZE as u64
    }

    pub fn read(&mut self, offset: u64, buffer: &mut [u8]) -> Result<(), Refusal> {
        if (offset, buffer.len()) == (CHANGE_MARK.start as u64, CHANGE_MARK.len()) {
            let image = self.attachment.as_ref().map(|attachment| &attachment.image);
            let generation = image.filter(|image| !image.is_empty()).map(|image| image.0.generation);
            let unchanged = generation.is_some() && generation == self.cached;
            buffer.copy_from_slice(if unchanged { &self.mark } else { &IMPOSSIBLE_MARK });
            self.cached = generation;
            return Ok(());
        }
        if offset >= self.len() {
            buffer.fill(0);
            return Err(Refusal::PastTheEnd);
        }
        let (number, attachment) = (whole_page(offset, buffer.len())?, self.attachment.as_mut());
        let attachment = attachment.expect("a file with pages is attached");
        let page = attachment.read(number)?;
        buffer.copy_from_slice(&page[..]);
        if number == 1 {
            buffer[..HEADER_SIZE].copy_from_slice(&attachment.current().header);
            let cookie = attachment.draft.as_ref().map_or(self.cookie, |draft| draft.cookie);
            set_number(buffer, SCHEMA_COOKIE, cookie);
            self.mark.copy_from_slice(&buffer[CHANGE_MARK]);
        }
        Ok(())
    }

    /// A page that stays where it is until it is [given back](Self::give_back). With `None`, SQLite
    /// falls back on reading.
    pub fn lend(&mut self, offset: u64, length: usize) -> Option<*const u8> {
        let number = whole_page(offset, length).ok().filter(|&number| number > 1 && offset < self.len())?;
        let page = self.attachment.as_mut()?.at_hand(number).ok()??;
        let address = page.as_ptr();
        self.lent.push(page);
        Some(address)
    }

    pub fn give_back(&mut self, address: *const u8) {
        if let Some(index) = self.lent.iter().rposition(|page| page.as_ptr() == address) {
            self.lent.swap_remove(index);
        }
    }

    /// Returns how many more written pages the transaction now holds than it did before.
    pub fn write(&mut self, offset: u64, bytes: &[u8]) -> Result<isize, Refusal> {
        let number = whole_page(offset, bytes.len())?;
        let attachment = self.attachment.as_mut().ok_or(Refusal::Misaligned)?;
        let skip = if number == 1 { HEADER_SIZE } else { 0 };
        if number == 1 {
            self.mark.copy_from_slice(&bytes[CHANGE_MARK]);
            let mut header: Header = *bytes.first_chunk().expect("a whole page");
            let cookie = number_at(&header, SCHEMA_COOKIE).expect("within the header");
            for counter in [CHANGE_COUNTER, VERSION_VALID_FOR, SCHEMA_COOKIE] {
                set_number(&mut header, counter, 1);
            }
            // SQLite may still have the one from before its last commit.
            for ours in [DELETION_MARK, crate::image::SHARED] {
                header[ours.clone()].copy_from_slice(&attachment.current().header[ours]);
            }
            if header != attachment.current().header || cookie != self.cookie || attachment.draft.is_some() {
                let draft = attachment.draft(self.cookie);
                (draft.version.header, draft.cookie) = (header, cookie);
            }
        }
        let page_count = attachment.page_count();
        let old = if number <= page_count { attachment.at_hand(number).ok().flatten() } else { None };
        attachment.writes.ends_a_value |= bytes[..4] == [0; 4];
        if let Some(old) = old.filter(|old| old[skip..] == bytes[skip..]) {
            attachment.writes.rewritten.insert(number, old);
            return Ok(0);
        }
        let (before, written) = (attachment.image.0.clone(), attachment.written);
        let draft = attachment.draft(self.cookie);
        // A page counts once, however often SQLite spills it or rolls it back.
        let counted = match (draft.version.own(number), before.own(number)) {
            (Some(now), Some(then)) => !Page::ptr_eq(now, then),
            (now, _) => now.is_some(),
        };
        let added = number.saturating_sub(page_count).max(u32::from(!counted)) as usize;
        if (written + added) * PAGE_SIZE > MAX_WRITTEN_BYTES {
            return Err(Refusal::TooLarge);
        }
        let mut page = copy_of(bytes);
        btree::clear_gap(number, Page::make_mut(&mut page), page_count);
        if number == 1 {
            Page::make_mut(&mut page)[..HEADER_SIZE].fill(0);
            page = shared(&mut self.first_page, page);
        }
        draft.version.write(number, page);
        attachment.written += added;
        if attachment.spill_at.is_some_and(|pages| attachment.written >= pages) && !attachment.is_marked() {
            attachment.spill(self.cookie)?;
        }
        Ok(attachment.written as isize - written as isize)
    }

    pub fn truncate(&mut self, length: u64) {
        if length < self.len() {
            let attachment = self.attachment.as_mut().expect("a file with pages is attached");
            attachment.draft(self.cookie).version.page_count = (length / PAGE_SIZE as u64) as u32;
        }
    }

    pub fn commit(&mut self) {
        let Some(attachment) = &mut self.attachment else { return };
        let Writes { rewritten: mut written, ends_a_value } = std::mem::take(&mut attachment.writes);
        let Some(mut draft) = attachment.draft.take() else { return };
        if std::mem::take(&mut attachment.has_deleted) {
            draft.version.mark_deletion(false);
        }
        let mut is_cache_stale = draft.version.clear_new_trunks(&attachment.image.0);
        if ends_a_value && !draft.has_spilled {
            let changed = draft.version.dirty.since(attachment.image.0.generation);
            written.extend(changed.iter().filter_map(|&(it, _)| Some((it, draft.version.own(it)?.clone()))));
            is_cache_stale |= draft.version.clear_long_values(written);
        }
        let schema = fingerprint(&draft.version.header);
        // A schema that changed under an unchanged fingerprint can be trusted on no other image.
        let vouched = draft.cookie == self.cookie || schema != fingerprint(&attachment.image.0.header);
        (self.schema, self.cookie) = (schema.filter(|_| vouched), draft.cookie);
        self.cached = Some(draft.version.generation).filter(|_| !is_cache_stale);
        attachment.image = draft.version.into();
    }
}

/// SQLite copies all of page 1 whenever it turns to another database. Those with one schema mostly have the same
/// page 1, and one copy for all of them stays in the processor's cache.
fn shared(last: &mut Option<Page>, page: Page) -> Page {
    last.take_if(|last| *last != page);
    last.get_or_insert(page).clone()
}

/// SQLite is told that it may not read or write less than a page.
fn whole_page(offset: u64, length: usize) -> Result<PageNumber, Refusal> {
    let aligned = length == PAGE_SIZE && offset.is_multiple_of(PAGE_SIZE as u64);
    PageNumber::try_from(offset / PAGE_SIZE as u64 + 1).ok().filter(|_| aligned).ok_or(Refusal::Misaligned)
}

impl Attachment {
    fn current(&self) -> &Version {
        self.draft.as_ref().map_or(&self.image.0, |draft| &draft.version)
    }

    fn is_marked(&self) -> bool {
        self.marks.as_ref().is_some_and(|shares| Arc::strong_count(shares) > 1)
    }

    fn page_count(&self) -> u32 {
        self.draft.as_ref().map_or_else(|| self.image.0.length(), |draft| draft.version.page_count)
    }

    fn draft(&mut self, cookie: u32) -> &mut Draft {
        let Self { draft, image: Image(before), .. } = self;
        let version = || Version { page_count: before.length(), ..before.successor() };
        draft.get_or_insert_with(|| Draft { version: version(), cookie, has_spilled: false })
    }

    /// After a failure it is not tried again, so that SQLite can roll back.
    fn spill(&mut self, cookie: u32) -> Result<(), Refusal> {
        self.spill_at = None;
        let relieved = Spill::with(|spill| (spill.relieve(self.current()), spill.batch_pages));
        let (relieved, batch_pages) = relieved.ok_or(Refusal::Spill)?;
        let relieved = relieved.map_err(|failure| _ = self.failure.get_or_insert(failure));
        let (version, kept) = relieved.ok().flatten().ok_or(Refusal::Spill)?;
        let draft = self.draft(cookie);
        (draft.version, draft.has_spilled) = (version.successor(), true);
        (self.image, self.cursor) = (version.into(), Cursor::default());
        (self.written, self.spill_at) = (kept, Some(kept + batch_pages));
        // Only a draft that has not spilled needs them, and they could come to all the pages of an index.
        self.writes.rewritten.clear();
        Ok(())
    }

    fn at_hand(&mut self, number: PageNumber) -> Result<Option<Page>, PageError> {
        let version = self.draft.as_ref().map_or(&*self.image.0, |draft| &draft.version);
        let page = version.at_hand(number, &mut self.cursor)?;
        if let (Some(ahead), Some(page)) = (&mut self.ahead, &page) {
            ahead.visit(number, page, &self.trail, |number| {
                let exists = (1..=version.page_count).contains(&number);
                exists.then(|| version.at_hand(number, &mut self.cursor).ok())??
            });
        }
        Ok(page.inspect(|page| {
            self.trail.pass(number, page);
            self.held.pass(&self.image, number);
        }))
    }

    fn miss(&self, number: PageNumber) -> (Miss, bool) {
        let (version, mut cursor) = (self.current(), Cursor::default());
        self.trail.miss(number, |parent| version.at_hand(parent, &mut cursor).ok().flatten())
    }

    /// Dooms the run. Returns a stand-in for the page if the run should go on, to show what else it lacks.
    fn note_miss(&mut self, number: PageNumber) -> Option<Page> {
        let (miss, is_lookup) = self.miss(number);
        let failure = self.failure.get_or_insert(ReadFailure::Miss(Miss::of(number)));
        let ReadFailure::Miss(first) = failure else { return None };
        if first.page != number && !first.scouted.contains(&number) {
            first.scouted.push(number);
        }
        first.ahead.extend(miss.ahead);
        if !is_lookup || !self.is_scouting || first.scouted.len() >= MOST_SCOUTED {
            return None;
        }
        let version = self.draft.as_ref().map_or(&*self.image.0, |draft| &draft.version);
        self.trail.stand_in(number, |page| version.at_hand(page, &mut self.cursor).ok().flatten())
    }

    fn read(&mut self, number: PageNumber) -> Result<Page, Refusal> {
        let failure = match self.at_hand(number) {
            Ok(Some(page)) => return Ok(page),
            Ok(None) if self.on_miss == OnMiss::Wait && self.failure.is_none() => {
                if let Some(ahead) = &mut self.ahead {
                    ahead.lacking.push(number);
                    return Err(Refusal::NotAtHand);
                }
                self.waits += 1;
                let (miss, _) = self.miss(number);
                match self.image.fetch_blocking(miss, &mut self.held) {
                    Ok(page) => {
                        self.trail.pass(number, &page);
                        return Ok(page);
                    }
                    Err(failure) => failure,
                }
            }
            Ok(None) => return self.note_miss(number).ok_or(Refusal::Unreadable),
            Err(error) => ReadFailure::Failed(error),
        };
        self.failure.get_or_insert(failure);
        Err(Refusal::Unreadable)
    }
}
