//! Getting deleted rows out of the bucket's bytes.
//!
//! A row outlives its deletion in four places, and expiry alone reaches none of them.
//!
//! - The unused parts of pages that are in use. Those are zeroed as the pages are written, or as they are committed, or in a very large
//!   file by a walk of its [`trees`].
//! - Free pages. To zero them in the transaction would make a DROP as large as its table, so the owner does it later.
//! - Dead pages, in objects that the present still needs, or that a fork keeps from its lender. A *purge* rewrites those.
//! - The changes with which the newest manifest ends. A purge begins after a snapshot, and makes at least one more.
//!
//! Every payment leaves dead pages too, so only a deletion leads to a purge. It changes a mark in the file's header, and
//! from then on each manifest says that it may hold deleted rows, until a purge ends with the mark that it began with.
//! The mark's highest bits count the times that a purge was asked for, which makes it due sooner.
//! A purge deletes nothing: what it replaces is history like any other.

pub(crate) mod trees;

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use crate::{
    Image, PageError, btree,
    cache::Shelf,
    changes::Stamp,
    image::Version,
    manifest::{Object, ObjectNumber, PurgeOwed, Root},
    page::{Header, PAGE_SIZE, Page, PageNumber, ZEROS, number_at, set_number},
};

/// Where the header holds the mark, which is zero until the first deletion. SQLite reserves these bytes.
pub(crate) const DELETION_MARK: Range<usize> = 88..92;
/// The bits of the mark that deletions change.
const DELETIONS: u32 = (1 << 20) - 1;
/// One snapshot rewrites this many objects' worth of bytes. No other can be published meanwhile.
const OBJECTS_AT_ONCE: usize = 4;

/// A purge that is under way.
#[derive(Clone, Copy)]
pub(crate) struct Purge {
    identity: u64,
    mark: u32,
    /// Objects from this number on were made from pages that hold none of those rows.
    before: ObjectNumber,
}

impl Purge {
    pub fn new(cleared: &Image, before: ObjectNumber) -> Self {
        Self { identity: cleared.identity(), mark: deletion_mark(&cleared.0.header), before }
    }

    /// What is still owed once it has ended with `image`, whose last change was at `stamp`.
    pub fn leaves(&self, image: &Image, stamp: Stamp) -> Option<PurgeOwed> {
        owed(None, if self.identity == image.identity() { self.mark } else { 0 }, image, stamp)
    }

    /// One borrowed object keeps all that the lender's snapshot had.
    pub fn must_rewrite(&self, shelf: &Shelf, object: &Object) -> bool {
        shelf.lenders.of(object.number).is_some()
            || (object.number < self.before && object.live < object.pages)
    }

    /// The objects that the next snapshot rewrites.
    pub fn victims(&self, shelf: &Shelf, root: &Root) -> Vec<Object> {
        let mut room = Some(OBJECTS_AT_ONCE * shelf.store.tuning.object_bytes);
        let fits =
            |object: &Object| room.inspect(|left| room = left.checked_sub(object.bytes as usize)).is_some();
        root.objects
            .iter()
            .copied()
            .filter(|object| self.must_rewrite(shelf, object))
            .take_while(fits)
            .collect()
    }
}

/// What `image` owes, if `earlier` was owed when the mark was `before`.
pub(crate) fn owed(
    earlier: Option<PurgeOwed>,
    before: u32,
    image: &Image,
    stamp: Stamp,
) -> Option<PurgeOwed> {
    let mark = Some(deletion_mark(&image.0.header)).filter(|&mark| mark != 0)?;
    let owed = earlier.or((mark != before).then_some(PurgeOwed { since: stamp, is_asked_for: false }))?;
    Some(PurgeOwed { is_asked_for: owed.is_asked_for || mark ^ before > DELETIONS, ..owed })
}

/// The next trunk of the free list after this one, and the leaves that this one lists.
pub(crate) fn read_trunk(trunk: &Page) -> (PageNumber, impl Iterator<Item = PageNumber>) {
    let mut numbers = (0..PAGE_SIZE).step_by(4).filter_map(|at| number_at(&trunk[..], at));
    let [next, count] = [(); 2].map(|()| numbers.next().expect("within the page"));
    (next, numbers.take(count as usize))
}

/// A trunk without what the page held before it was freed. `None` if it has none of that.
fn cleared_trunk(trunk: &Page) -> Option<Page> {
    cleared_after(trunk, 4 * (2 + read_trunk(trunk).1.count()))
}

fn cleared_after(page: &Page, used: usize) -> Option<Page> {
    (page[used..] != ZEROS[used..]).then(|| {
        let mut cleared = page.clone();
        Page::make_mut(&mut cleared)[used..].fill(0);
        cleared
    })
}

pub(crate) fn deletion_mark(header: &Header) -> u32 {
    number_at(header, DELETION_MARK.start).expect("within the header")
}

impl Version {
    /// The step depends on the identity, so that the databases that have had one name do not share marks.
    pub fn mark_deletion(&mut self, asks_for_purge: bool) {
        let step = number_at(&self.header, crate::image::IDENTITY.start).expect("within the header") | 1;
        let before = deletion_mark(&self.header);
        let asked = before.wrapping_add(u32::from(asks_for_purge) * (DELETIONS + 1)) & !DELETIONS;
        let mark = asked | before.wrapping_add(step) & DELETIONS;
        set_number(&mut self.header, DELETION_MARK.start, if mark == 0 { step & DELETIONS } else { mark });
    }

    /// Clears the trunks that were written after `ancestor`, and returns whether that changed any. They cannot wait, because
    /// SQLite may make one the last page of a long value, and then leaves the rest of it as it is.
    pub fn clear_new_trunks(&mut self, ancestor: &Version) -> bool {
        let (mut number, mut has_changed) = (btree::first_free_trunk(&self.header), false);
        // The bound is for a damaged list, which may be a cycle.
        for _ in 0..self.dirty.len() {
            let is_new = number != 0 && self.dirty.written(number) > Some(ancestor.generation);
            let Some(trunk) = is_new.then(|| self.own(number).cloned()).flatten() else { break };
            if let Some(cleared) = cleared_trunk(&trunk) {
                self.write(number, cleared);
                has_changed = true;
            }
            number = read_trunk(&trunk).0;
        }
        has_changed
    }

    /// Zeroes what follows a long value in its last page, and returns whether there was any. SQLite leaves there what the
    /// page held, if one transaction has freed it and used it again.
    ///
    /// Only the value's cell says where it ends, and a stale cell in a free page could have us zero live bytes. But
    /// `written` has every page that the transaction wrote. One of those that is free has been listed, or taken and put
    /// back, by that transaction, and SQLite does either only at the head of the free list. So its trunk is `written`
    /// too, as is each before that.
    pub fn clear_long_values(&mut self, mut written: BTreeMap<PageNumber, Page>) -> bool {
        written.retain(|&number, _| number <= self.page_count);
        let (mut number, mut free) = (btree::first_free_trunk(&self.header), BTreeSet::new());
        while let Some(trunk) = written.remove(&number) {
            let (next, leaves) = read_trunk(&trunk);
            free.extend(leaves);
            number = next;
        }
        written.retain(|number, _| !free.contains(number));

        // An older value's pages have not been written, and so are passed over.
        let next = |number| number_at(&written.get(&number)?[..], 0);
        let end = |(first, bytes): (PageNumber, usize)| {
            let pages = Some(bytes.div_ceil(btree::OVERFLOW_BYTES)).filter(|&it| it <= written.len())?;
            let last =
                (1..pages).try_fold(first, |number, _| next(number)).filter(|&it| next(it) == Some(0))?;
            Some((last, 4 + bytes - (pages - 1) * btree::OVERFLOW_BYTES))
        };
        let page_count = self.page_count;
        let of_trees =
            written.iter().filter(|(number, page)| btree::shows_its_kind(**number, &page[..], page_count));
        let values = of_trees.flat_map(|(&number, page)| btree::long_values(number, page));
        let mut has_changed = false;
        for (last, used) in values.filter_map(end) {
            if let Some(cleared) = cleared_after(&written[&last], used) {
                self.write(last, cleared);
                has_changed = true;
            }
        }
        has_changed
    }
}

impl Image {
    /// Calls `visit` with each page of the free list, and with whether it is a trunk.
    async fn walk_free_list(&self, mut visit: impl FnMut(PageNumber, bool)) -> Result<(), PageError> {
        let (mut number, in_file) = (btree::first_free_trunk(&self.0.header), 2..=self.0.length());
        // The bound is for a damaged list, which may be a cycle.
        let mut left = number_at(&self.0.header, crate::spare::FREE_PAGES).expect("within the header");
        while in_file.contains(&number) && left > 0 {
            let trunk = self.read(&[number]).await?.remove(0);
            let (next, leaves) = read_trunk(&trunk);
            visit(number, true);
            let leaves = leaves.filter(|leaf| in_file.contains(leaf)).map(|leaf| visit(leaf, false)).count();
            (number, left) = (next, left.saturating_sub(1 + leaves as u32));
        }
        Ok(())
    }

    /// In order.
    pub async fn free_pages(&self) -> Result<Vec<PageNumber>, PageError> {
        let mut free = Vec::new();
        self.walk_free_list(|number, _| free.push(number)).await?;
        free.sort_unstable();
        free.dedup();
        Ok(free)
    }

    /// The descendant of this image in which those of `numbers`, which are in order, that are free hold nothing of what
    /// they once did. `None` if that is so already.
    pub async fn with_cleared(&self, numbers: &[PageNumber]) -> Result<Option<Image>, PageError> {
        let mut free = BTreeMap::new();
        let note = |number, is_trunk| {
            if (numbers.first()..=numbers.last()).contains(&Some(&number))
                && numbers.binary_search(&number).is_ok()
            {
                free.insert(number, is_trunk);
            }
        };
        self.walk_free_list(note).await?;
        let pages = self.read(&Vec::from_iter(free.keys().copied())).await?;
        let mut version = None;
        for ((number, is_trunk), page) in free.into_iter().zip(pages) {
            let cleared =
                if is_trunk { cleared_trunk(&page) } else { (page != *ZEROS).then(|| ZEROS.clone()) };
            if let Some(cleared) = cleared {
                version.get_or_insert_with(|| self.0.successor()).write(number, cleared);
            }
        }
        Ok(version.map(Image::from))
    }
}
