//! Which part of which object holds each page.
//!
//! Objects hold their pages in order, so neighbours share an entry, and a database that was loaded
//! or compacted needs about one entry for each frame. A small one has more, and reads less at a miss.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::{frame::Span, manifest::ObjectNumber, page::PageNumber};

/// Consecutive pages in one frame.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Extent {
    pub first: PageNumber,
    pub count: u16,
    /// It may hold other pages too, which have since moved.
    pub span: Span,
    /// It is one interior page of a b-tree. Only a hint.
    pub is_interior: bool,
    pub object: ObjectNumber,
}

impl Extent {
    pub fn end(&self) -> PageNumber {
        self.first + PageNumber::from(self.count)
    }

    fn within(&self, pages: Range<PageNumber>) -> Extent {
        Extent { first: pages.start, count: pages.len() as u16, ..*self }
    }
}

/// Extents in order, none overlapping.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "Vec<Step>", try_from = "Vec<Step>")]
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

/// An extent as stored: relative to the one before, which makes for one-byte numbers.
#[derive(Serialize, Deserialize)]
struct Step {
    gap: u32,
    /// Twice the count, plus one for an interior page.
    count: u16,
    frame: i16,
    /// From the end of the last span, if that is in the same frame.
    start: i16,
    length: u16,
    object: i64,
}

fn expected_start(last: &Extent, frame: u16) -> u16 {
    if frame == last.span.frame { last.span.start.wrapping_add(last.span.length) } else { 0 }
}

impl From<Index> for Vec<Step> {
    fn from(index: Index) -> Self {
        let mut last = Extent::default();
        let step = |extent: Extent| {
            let last = std::mem::replace(&mut last, extent);
            Step {
                gap: extent.first - last.end(),
                count: extent.count << 1 | u16::from(extent.is_interior),
                frame: extent.span.frame.wrapping_sub(last.span.frame).cast_signed(),
                start: extent.span.start.wrapping_sub(expected_start(&last, extent.span.frame)).cast_signed(),
                length: extent.span.length,
                object: extent.object.wrapping_sub(last.object).cast_signed(),
            }
        };
        index.0.into_iter().map(step).collect()
    }
}

impl TryFrom<Vec<Step>> for Index {
    type Error = &'static str;

    fn try_from(steps: Vec<Step>) -> Result<Self, Self::Error> {
        let (mut extents, mut last) = (Vec::with_capacity(steps.len()), Extent::default());
        for step in steps {
            let (count, is_interior) = (step.count >> 1, step.count & 1 == 1);
            let fits = |first: &u32| count > 0 && first.checked_add(count.into()).is_some();
            let frame = last.span.frame.wrapping_add_signed(step.frame);
            last = Extent {
                first: last.end().checked_add(step.gap).filter(fits).ok_or("an extent is impossible")?,
                count,
                is_interior,
                span: Span {
                    frame,
                    start: expected_start(&last, frame).wrapping_add_signed(step.start),
                    length: step.length,
                },
                object: last.object.wrapping_add_signed(step.object),
            };
            extents.push(last);
        }
        Ok(Index(extents))
    }
}
