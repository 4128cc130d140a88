//! Telling a scan from a lookup, at the moment that it misses.
//!
//! A run may be scanning if it has just read the page beside the one it lacks. "Beside" is by the
//! parent's order and not by page number, because an index's leaves lie all over the file.
//! But a lookup may cross into the next leaf, and an insert into a full one reads both of its neighbours.
//!
//! A run may also be scanning an index, and looking up each entry's row. Those rows lie anywhere, but the index says where.

use std::{num::NonZero, ops::RangeInclusive};

use crate::{
    btree,
    page::{Page, PageNumber},
    rowids, stand_in,
};

const REMEMBERED: usize = 16;
/// A lookup reads fewer pages than this, and often ends at a parent's first or last child.
const LOOKUP_PAGES: usize = 64;
/// How far ahead a scan reads, as a multiple of what it has read.
const GROWTH: usize = 3;
/// A short run is scanning once it has read so many siblings in a row. No split has, when it misses one.
const SCANNED_SIBLINGS: usize = 3;
/// Until then it reads only so far ahead, which takes a scan there in one fetch.
const CAUTIOUS_AHEAD: usize = SCANNED_SIBLINGS - 1;
/// A join may have a few indexes open at once.
const OPEN_INDEXES: usize = 3;
/// And a few tables.
const ROOTS: usize = 8;
/// No tree of a file that SQLite allows is deeper.
const MOST_LEVELS: usize = 8;
/// No tuning reads further ahead than this.
const MAX_AHEAD: usize = 8192;

/// Pages that a run needed and that were not in memory.
#[derive(Clone, serde::Serialize, serde::Deserialize)]
pub struct Miss {
    pub(crate) page: PageNumber,
    /// What it seems about to read, soonest first.
    pub(crate) ahead: Vec<PageNumber>,
    /// The further pages that it missed while [scouting](crate::Connection::scout).
    pub(crate) scouted: Vec<PageNumber>,
}

impl Miss {
    pub(crate) fn of(page: PageNumber) -> Self {
        Self { page, ahead: Vec::new(), scouted: Vec::new() }
    }
}

impl std::fmt::Debug for Miss {
    fn fmt(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(out, "Miss(page {}, {} ahead, {:?} scouted)", self.page, self.ahead.len(), self.scouted)
    }
}

#[derive(Default)]
struct Ring {
    numbers: [PageNumber; REMEMBERED],
    count: usize,
}

impl Ring {
    fn push(&mut self, number: PageNumber) {
        self.numbers[self.count % REMEMBERED] = number;
        self.count += 1;
    }

    fn newest_first(&self) -> impl Iterator<Item = PageNumber> {
        (0..self.count).rev().take(REMEMBERED).map(|position| self.numbers[position % REMEMBERED])
    }
}

/// The last few pages that a run has read.
#[derive(Default)]
pub struct Trail {
    pages: Ring,
    parents: Ring,
    index_leaves: Ring,
    /// The lowest numbers among the tables' interior pages that it has read, in order. A root is read once and then kept
    /// open, but it is mostly older than its children.
    roots: [Option<NonZero<PageNumber>>; ROOTS],
}

impl Trail {
    pub fn pass(&mut self, number: PageNumber, page: &Page) {
        self.pages.push(number);
        if btree::is_interior(number, page) {
            self.parents.push(number);
            if page[0] == btree::TABLE_INTERIOR
                && let Some(at) = self.roots.iter().position(|root| root.is_none_or(|it| it.get() >= number))
                && self.roots[at] != NonZero::new(number)
            {
                self.roots[at..].rotate_right(1);
                self.roots[at] = NonZero::new(number);
            }
        } else if page[0] == btree::INDEX_LEAF {
            self.index_leaves.push(number);
        }
    }

    /// The page's position among the children of a parent that has just been read, those children, and that parent.
    fn family(
        &self,
        page: PageNumber,
        mut at_hand: impl FnMut(PageNumber) -> Option<Page>,
    ) -> Option<(usize, Vec<PageNumber>, PageNumber, Page)> {
        self.parents.newest_first().find_map(|parent| {
            let content = at_hand(parent)?;
            let family = btree::children(parent, &content);
            Some((family.iter().position(|&child| child == page)?, family, parent, content))
        })
    }

    /// The page and so many on each side of it, or twice as many on one side at the end of its parent.
    pub fn neighbours(
        &self,
        page: PageNumber,
        reach: usize,
        at_hand: impl FnMut(PageNumber) -> Option<Page>,
    ) -> Vec<PageNumber> {
        let Some((position, family, ..)) = self.family(page, at_hand) else { return Vec::new() };
        let first = position.saturating_sub(reach).min(family.len().saturating_sub(2 * reach + 1));
        family.into_iter().skip(first).take(2 * reach + 1).collect()
    }

    /// Also says whether the run seems to be looking something up.
    pub fn miss(
        &self,
        page: PageNumber,
        mut at_hand: impl FnMut(PageNumber) -> Option<Page>,
    ) -> (Miss, bool) {
        let just_read = |number: &PageNumber| {
            self.pages.numbers.contains(number) || self.parents.numbers.contains(number)
        };
        let is_long = self.pages.count > LOOKUP_PAGES;
        let continues = |behind: Option<&PageNumber>| behind.map_or(is_long, just_read);
        let beyond = |last: PageNumber| (last..PageNumber::MAX).skip(1);
        let window = (self.pages.count * GROWTH).min(MAX_AHEAD);

        let Some((position, family, parent, content)) = self.family(page, &mut at_hand) else {
            // A long value's pages, or a scan whose parent has been forgotten.
            let count = if page > 1 && just_read(&(page - 1)) { window } else { 0 };
            return (Miss { ahead: beyond(page).take(count).collect(), ..Miss::of(page) }, false);
        };
        let (before, after) = (&family[..position], &family[position + 1..]);
        let (mut ahead, streak): (Vec<_>, _) = if continues(before.last()) {
            // Leaves in file order were appended, so the next parent's follow them.
            let appended = family.len() > 1 && family.is_sorted();
            let later = beyond(family[family.len() - 1]).take(if appended { window } else { 0 });
            let ahead = after.iter().copied().chain(later).take(window).collect();
            (ahead, before.iter().rev().take_while(|it| just_read(it)).count())
        } else if continues(after.first()) {
            (
                before.iter().rev().copied().take(window).collect(),
                after.iter().take_while(|it| just_read(it)).count(),
            )
        } else {
            (Vec::new(), 0)
        };
        if is_long && streak < SCANNED_SIBLINGS && content[0] == btree::TABLE_INTERIOR {
            let rows = rowids::allowed(parent, &content, position);
            let mut indexes = self.index_leaves.newest_first().take(OPEN_INDEXES);
            if let Some(next) = indexes.find_map(|index| self.next_by_index(index, page, &rows, &mut at_hand))
            {
                ahead = next;
            }
        }
        let is_lookup = ahead.is_empty() || (!is_long && streak < SCANNED_SIBLINGS);
        if is_lookup {
            ahead.truncate(CAUTIOUS_AHEAD);
        }
        (Miss { ahead, ..Miss::of(page) }, is_lookup)
    }

    /// The leaves that the rest of an index's leaf leads to, if it has led the run to the last two and now to `page`, which
    /// has these `rows`.
    fn next_by_index(
        &self,
        index: PageNumber,
        page: PageNumber,
        rows: &RangeInclusive<i64>,
        mut at_hand: impl FnMut(PageNumber) -> Option<Page>,
    ) -> Option<Vec<PageNumber>> {
        let entries = Vec::from_iter(rowids::in_index(&at_hand(index)?));
        let mut child = |parent, rowid| rowids::child_for(&at_hand(parent)?, rowid);
        for at in (0..entries.len()).filter(|&at| rows.contains(&entries[at])) {
            let levels_below = |root: NonZero<PageNumber>| {
                let path = std::iter::successors(Some(root.get()), |&parent| child(parent, entries[at]));
                Some((root.get(), path.take(MOST_LEVELS).position(|it| it == page)?))
            };
            let (root, levels) = self.roots.into_iter().flatten().find_map(levels_below)?;
            // If an interior page is missing, that is what the row needs first.
            let mut leaf =
                |&rowid: &i64| (0..levels).fold(root, |parent, _| child(parent, rowid).unwrap_or(parent));
            let (before, after) = (&entries[..at], &entries[at + 1..]);
            let mut were_read = |two: Option<&[i64; 2]>| {
                two.is_some_and(|two| two.iter().all(|rowid| self.pages.numbers.contains(&leaf(rowid))))
            };
            if were_read(before.last_chunk()) {
                return Some(after.iter().map(leaf).collect());
            } else if were_read(after.first_chunk()) {
                return Some(before.iter().rev().map(leaf).collect());
            }
        }
        None
    }

    /// A leaf to take the page's place, which counts as read.
    pub fn stand_in(
        &mut self,
        page: PageNumber,
        mut at_hand: impl FnMut(PageNumber) -> Option<Page>,
    ) -> Option<Page> {
        let (position, _, parent, content) = self.family(page, &mut at_hand)?;
        self.pages.push(page);
        let indexes = self.index_leaves.newest_first().take(OPEN_INDEXES).filter_map(at_hand);
        Some(stand_in::leaf(parent, &content, position, indexes))
    }
}
