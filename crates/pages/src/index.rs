//! Which part of which object holds each page.
//!
//! Objects hold their pages in order, so neighbours share an entry, and a database that was loaded or compacted
//! needs about one entry for each frame. An entry has the length of each of its pages, so any can be read alone.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::{
    frame::{RECORD_UNIT, Span},
    manifest::ObjectNumber,
    page::PageNumber,
};

/// As many as leave an extent 32 bytes of memory.
const EXTENT_PAGES: usize = 14;

/// Consecutive pages, end to end in one frame.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Extent {
    pub first: PageNumber,
    count: u8,
    frame: u16,
    /// From the start of the frame.
    start: u16,
    /// Of each page's record, in [units](RECORD_UNIT). The rest are zero.
    lengths: [u8; EXTENT_PAGES],
    /// It is one interior page of a b-tree. Only a hint.
    pub is_interior: bool,
    pub object: ObjectNumber,
}

impl Extent {
    pub fn of_page(first: PageNumber, object: ObjectNumber, span: Span, is_interior: bool) -> Self {
        let mut lengths = [0; EXTENT_PAGES];
        lengths[0] = (span.length / RECORD_UNIT) as u8;
        Self { first, count: 1, frame: span.frame, start: span.start, lengths, is_interior, object }
    }

    /// Takes in the one page of `next`, if that follows ours both in the file and in the object.
    pub fn absorb(&mut self, next: &Extent) -> bool {
        let follows = (self.end(), self.object, self.frame, self.start_of(self.end()))
            == (next.first, next.object, next.frame, next.start);
        let may = follows && !self.is_interior && !next.is_interior && usize::from(self.count) < EXTENT_PAGES;
        if may {
            self.lengths[usize::from(self.count)] = next.lengths[0];
            self.count += 1;
        }
        may
    }

    pub fn end(&self) -> PageNumber {
        self.first + PageNumber::from(self.count)
    }

    /// Where one of its pages is.
    pub fn span(&self, number: PageNumber) -> Span {
        let length = u16::from(self.lengths_of(number..number + 1)[0]) * RECORD_UNIT;
        Span { frame: self.frame, start: self.start_of(number), length }
    }

    fn lengths_of(&self, pages: Range<PageNumber>) -> &[u8] {
        &self.lengths[(pages.start - self.first) as usize..(pages.end - self.first) as usize]
    }

    /// It can wrap only in a damaged index, and then the page's checksum is wrong.
    fn start_of(&self, number: PageNumber) -> u16 {
        let units: u16 = self.lengths_of(self.first..number).iter().copied().map(u16::from).sum();
        self.start.wrapping_add(units.wrapping_mul(RECORD_UNIT))
    }

    fn within(&self, pages: Range<PageNumber>) -> Extent {
        let mut lengths = [0; EXTENT_PAGES];
        lengths[..pages.len()].copy_from_slice(self.lengths_of(pages.clone()));
        Extent {
            first: pages.start,
            count: pages.len() as u8,
            start: self.start_of(pages.start),
            lengths,
            ..*self
        }
    }
}

/// Extents in order, none overlapping.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "Stored", try_from = "Stored")]
pub struct Index(Vec<Extent>);

impl Index {
    pub fn new(mut extents: Vec<Extent>) -> Self {
        extents.sort_unstable_by_key(|extent| extent.first);
        assert!(extents.is_sorted_by(|earlier, later| earlier.end() <= later.first), "a page has one place");
        Self(extents)
    }

    pub fn extents(&self) -> &[Extent] {
        &self.0
    }

    pub fn find(&self, number: PageNumber) -> Option<&Extent> {
        let after = self.0.partition_point(|extent| extent.first <= number);
        self.0[..after].last().filter(|extent| number < extent.end())
    }

    /// This index, except where `newer` has an entry.
    pub fn under(&self, newer: &Index) -> Index {
        let mut merged = Vec::with_capacity(self.0.len() + 2 * newer.0.len());
        let (mut newer, mut covered) = (newer.0.iter().peekable(), 0);
        for old in &self.0 {
            covered = covered.max(old.first);
            while let Some(new) = newer.next_if(|new| new.first < old.end()) {
                if covered < new.first {
                    merged.push(old.within(covered..new.first));
                }
                merged.push(*new);
                covered = covered.max(new.end());
            }
            if covered < old.end() {
                merged.push(old.within(covered..old.end()));
            }
        }
        merged.extend(newer);
        Index(merged)
    }
}

/// An index as stored. The lengths are apart, since the steps between them compress far better than they do.
#[derive(Default, Serialize, Deserialize)]
struct Stored {
    steps: Vec<Step>,
    lengths: Vec<u8>,
}

/// An extent relative to the one before, which makes for one-byte numbers.
#[derive(Serialize, Deserialize)]
struct Step {
    gap: u32,
    /// Twice the count, plus one for an interior page.
    count: u8,
    frame: i16,
    /// From the end of the last extent, if that is in the same frame.
    start: i16,
    object: i64,
}

fn expected_start(last: &Extent, frame: u16) -> u16 {
    if frame == last.frame { last.start_of(last.end()) } else { 0 }
}

impl From<Index> for Stored {
    fn from(index: Index) -> Self {
        let (mut stored, mut last) = (Self::default(), Extent::default());
        for extent in index.0 {
            stored.lengths.extend(extent.lengths_of(extent.first..extent.end()));
            stored.steps.push(Step {
                gap: extent.first - last.end(),
                count: extent.count << 1 | u8::from(extent.is_interior),
                frame: extent.frame.wrapping_sub(last.frame).cast_signed(),
                start: extent.start.wrapping_sub(expected_start(&last, extent.frame)).cast_signed(),
                object: extent.object.wrapping_sub(last.object).cast_signed(),
            });
            last = extent;
        }
        stored
    }
}

impl TryFrom<Stored> for Index {
    type Error = &'static str;

    fn try_from(Stored { steps, lengths }: Stored) -> Result<Self, Self::Error> {
        let (mut extents, mut last) = (Vec::with_capacity(steps.len()), Extent::default());
        let mut unread = &lengths[..];
        for step in steps {
            let (count, is_interior, mut lengths) = (step.count >> 1, step.count & 1 == 1, [0; EXTENT_PAGES]);
            let (room, read) = (lengths.get_mut(..count.into()), unread.split_off(..count.into()));
            room.zip(read).map(|(room, read)| room.copy_from_slice(read)).ok_or("an extent is too long")?;
            let fits = |first: &u32| count > 0 && first.checked_add(count.into()).is_some();
            let frame = last.frame.wrapping_add_signed(step.frame);
            last = Extent {
                first: last.end().checked_add(step.gap).filter(fits).ok_or("an extent is impossible")?,
                count,
                frame,
                start: expected_start(&last, frame).wrapping_add_signed(step.start),
                lengths,
                is_interior,
                object: last.object.wrapping_add_signed(step.object),
            };
            extents.push(last);
        }
        Ok(Index(extents))
    }
}
