//! Telling a scan from a lookup, at the moment that it misses.
//!
//! A run may be scanning if it has just read the page beside the one it lacks. "Beside" is by the
//! parent's order and not by page number, because an index's leaves lie all over the file.
//! But a lookup may cross into the next leaf, and an insert into a full one reads both of its neighbours.

use crate::{
    btree,
    page::{Page, PageNumber},
    stand_in,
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
}

impl Trail {
    pub fn pass(&mut self, number: PageNumber, page: &Page) {
        self.pages.push(number);
        if btree::is_interior(number, page) {
            self.parents.push(number);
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
    pub fn miss(&self, page: PageNumber, at_hand: impl FnMut(PageNumber) -> Option<Page>) -> (Miss, bool) {
        let just_read = |number: &PageNumber| {
            self.pages.numbers.contains(number) || self.parents.numbers.contains(number)
        };
        let is_long = self.pages.count > LOOKUP_PAGES;
        let continues = |behind: Option<&PageNumber>| behind.map_or(is_long, just_read);
        let beyond = |last: PageNumber| (last..PageNumber::MAX).skip(1);
        let window = (self.pages.count * GROWTH).min(MAX_AHEAD);

        let Some((position, family, ..)) = self.family(page, at_hand) else {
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
        let is_lookup = ahead.is_empty() || (!is_long && streak < SCANNED_SIBLINGS);
        if is_lookup {
            ahead.truncate(CAUTIOUS_AHEAD);
        }
        (Miss { ahead, ..Miss::of(page) }, is_lookup)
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
