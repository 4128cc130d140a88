//! The byte ranges that turn one image into the next, as they are stored in a log.
//!
//! ```text
//! delta = pages before: u32, pages after: u32, patch*       (in page order; page 0 is the header)
//! patch = page: u32, checksum of the result: u32, length: u16, range*
//! range = offset: u16, length: u16, bytes
//!       | 0xffff, length: u16, move*                        (from format 14, and not in the header)
//! ```
//!
//! Each range works on what the one before has left. [Moves](moves) read the page, so a patch must be applied just once.
//!
//! The checksum is of the patched page, not of the patch, so a delta replayed on the wrong version
//! is an error and never a wrong row.

mod comparison;
mod matching;
mod moves;
mod patched;

use std::sync::Arc;

use bytes::Bytes;
pub use patched::Patched;
use twox_hash::XxHash3_64;

use self::comparison::Comparison;
use crate::{
    image::Generation,
    page::{HEADER_SIZE, PAGE_SIZE, Page, PageNumber, copy_of},
    rows::Attached,
};

/// The page number under which the file header is patched.
pub const HEADER: PageNumber = 0;
const RANGE_PREFIX: usize = 4;
/// Stands for the offset of a range that holds moves.
const MOVES: usize = 0xffff;
const FIRST_FORMAT_WITH_MOVES: u8 = 14;
/// Moves would save too little of a patch that is no longer than this.
const SHORT_PATCH_BYTES: usize = 64;
/// An empty range, which no comparison gives.
const LEFT_OUT: [u8; RANGE_PREFIX] = [0; RANGE_PREFIX];

/// This library finds the processor's widest instructions as it runs. The one that hashes our short keys would use SSE2.
fn checksum(bytes: &[u8]) -> u32 {
    XxHash3_64::oneshot(bytes) as u32
}

/// A delta that has yet to be logged or [staged](crate::Staging). One that is large enough to be staged may leave out
/// the pages that are staged whole, since its image has them, and a copy would double what the transaction holds.
#[derive(Clone, Default)]
pub struct Difference {
    pub(crate) bytes: Bytes,
    pub(crate) rows: Option<Box<Attached>>,
    left_out: usize,
}

impl Difference {
    /// That of the whole delta.
    pub fn len(&self) -> usize {
        self.bytes.len() + self.left_out + self.rows.as_ref().map_or(0, |rows| rows.len())
    }

    pub fn is_empty(&self) -> bool {
        self.bytes.is_empty() && self.rows.is_none()
    }

    /// Has these [rows](crate::Rows) logged with it. `identity` is that of the image that it gives.
    pub fn attach_rows(&mut self, identity: u64, pieces: Vec<Bytes>) {
        self.rows = Some(Box::new(Attached { transaction: 0, identity, pieces, is_staged: false }));
    }

    /// One that has been [detached](crate::PageStore::detach) from another bucket. It keeps its rows and their transaction.
    pub fn shipped(logged: Bytes) -> Self {
        Self { rows: Attached::of(&logged).map(Box::new), ..crate::without_rows(logged).into() }
    }

    /// See [`Rows::transaction`](crate::Rows::transaction). Returns the number, or zero if it has no rows.
    pub fn set_transaction(&mut self, number: impl FnOnce() -> u64) -> u64 {
        let Some(rows) = &mut self.rows else { return 0 };
        if rows.transaction == 0 {
            rows.transaction = number();
        }
        rows.transaction
    }

    /// For one that is too small to be staged.
    pub fn into_delta(self) -> Bytes {
        assert_eq!(self.left_out, 0, "a delta that lacks its pages can only be staged");
        match self.rows {
            Some(rows) => rows.before(&self.bytes),
            None => self.bytes,
        }
    }
}

impl From<Bytes> for Difference {
    fn from(bytes: Bytes) -> Self {
        Self { bytes, rows: None, left_out: 0 }
    }
}

/// Whether a page is worth storing whole, in place of a patch of this length.
fn is_rewritten(number: PageNumber, length: usize, pages_before: u32) -> bool {
    number != HEADER && (number > pages_before || length >= PAGE_SIZE / 2)
}

pub struct Encoder {
    bytes: Vec<u8>,
    changed: bool,
    pages_before: u32,
    /// From this length on, it leaves out the pages that are rewritten.
    whole_bytes: usize,
    left_out: usize,
}

impl Encoder {
    pub fn new(pages_before: u32, pages_after: u32) -> Self {
        let mut bytes = Vec::with_capacity(768);
        bytes.extend(pages_before.to_le_bytes());
        bytes.extend(pages_after.to_le_bytes());
        Self {
            bytes,
            changed: pages_before != pages_after,
            pages_before,
            whole_bytes: usize::MAX,
            left_out: 0,
        }
    }

    pub fn whole_up_to(self, whole_bytes: usize) -> Self {
        Self { whole_bytes, ..self }
    }

    /// Adds the difference, which is all of `new` if `old` is not known.
    pub fn compare(&mut self, number: PageNumber, old: Option<&[u8]>, new: &[u8]) {
        let (may_leave_out, pages_before) = (self.bytes.len() >= self.whole_bytes, self.pages_before);
        let mut left_out = 0;
        self.patch(number, checksum(new), |bytes| {
            let start = bytes.len();
            let comparison = old.map(|old| Comparison::of(old, new));
            match comparison {
                Some(comparison) => push_differences(bytes, comparison),
                None => push_range(bytes, 0, new),
            }
            if let Some(comparison) = comparison
                && bytes.len() - start > SHORT_PATCH_BYTES
                && !may_leave_out
                && bucket::format::active() >= FIRST_FORMAT_WITH_MOVES
            {
                shorten_by_moves(bytes, start, comparison);
            }
            let length = bytes.len() - start;
            if may_leave_out && length > 0 && is_rewritten(number, length, pages_before) {
                bytes.truncate(start);
                bytes.extend(LEFT_OUT);
                left_out = length - LEFT_OUT.len();
            }
        });
        self.left_out += left_out;
    }

    /// Adds the patches that came after `since`, as one.
    pub fn repeat(&mut self, number: PageNumber, patched: &Patched, since: Generation) {
        let (ranges, checksum) = patched.joined(since);
        self.patch(number, checksum, |bytes| bytes.extend(ranges));
    }

    pub fn copy(&mut self, patch: Patch) {
        self.patch(patch.number, patch.checksum, |bytes| bytes.extend(patch.ranges));
    }

    /// Adds `patch` with one range in place of its own: the whole page, or nothing.
    pub fn replace(&mut self, patch: Patch, page: &[u8]) {
        self.patch(patch.number, patch.checksum, |bytes| push_range(bytes, 0, page));
    }

    fn patch(&mut self, number: PageNumber, checksum: u32, push_ranges: impl FnOnce(&mut Vec<u8>)) {
        self.bytes.extend(number.to_le_bytes());
        self.bytes.extend(checksum.to_le_bytes());
        self.bytes.extend([0; 2]);
        let start = self.bytes.len();
        push_ranges(&mut self.bytes);
        let length = u16::try_from(self.bytes.len() - start).expect("a patch is a few pages at most");
        self.bytes[start - 2..start].copy_from_slice(&length.to_le_bytes());
        self.changed = true;
    }

    pub fn finish(self) -> Vec<u8> {
        if self.changed { self.bytes } else { Vec::new() }
    }

    pub fn into_difference(self) -> Difference {
        Difference { left_out: self.left_out, rows: None, bytes: self.finish().into() }
    }
}

fn push_range(out: &mut Vec<u8>, offset: usize, bytes: &[u8]) {
    out.extend((offset as u16).to_le_bytes());
    out.extend((bytes.len() as u16).to_le_bytes());
    out.extend_from_slice(bytes);
}

/// `out` has a patch's ranges from `start` on. If they are shorter after some moves, they are replaced.
fn shorten_by_moves(out: &mut Vec<u8>, start: usize, comparison: Comparison) {
    let Some(found) = matching::find(comparison).filter(|found| !found.is_empty()) else { return };
    let Ok::<&moves::Raw, _>(old) = comparison.old.try_into() else { return };
    let (mut guess, mut encoded, end) = (*old, Vec::with_capacity(8 * found.len()), out.len());
    found.into_iter().for_each(|it| it.encode(&mut encoded));
    if encoded.len() < end - start && moves::apply_to_copy(old, &mut guess, &encoded).is_some() {
        push_range(out, MOVES, &encoded);
        push_differences(out, Comparison::of(&guess, comparison.new));
        let longer = if out.len() - end < end - start { start..end } else { end..out.len() };
        out.drain(longer);
    }
}

/// Ranges end at the first whole word that is equal, since a shorter gap costs less than a prefix.
fn push_differences(out: &mut Vec<u8>, comparison @ Comparison { old, new, .. }: Comparison) {
    let mut at = 0;
    while let Some(start) = comparison.first_difference(at) {
        let words = old[start..].as_chunks::<8>().0.iter().zip(new[start..].as_chunks::<8>().0);
        at = start + 8 * words.take_while(|(old, new)| old != new).count();
        if at + 8 > new.len() {
            at = new.len();
        }
        let last = (start..at).rfind(|&index| old[index] != new[index]).expect("the first byte differs");
        push_range(out, start, &new[start..=last]);
    }
}

/// A delta whose framing has been checked: its patches are in order and in bounds.
pub struct Delta<'a> {
    pub pages_before: u32,
    pub pages_after: u32,
    pub patches: Vec<Patch<'a>>,
}

#[derive(Clone, Copy)]
pub struct Patch<'a> {
    pub number: PageNumber,
    checksum: u32,
    ranges: &'a [u8],
}

fn take<const N: usize>(bytes: &mut &[u8]) -> Option<[u8; N]> {
    bytes.split_off(..N)?.try_into().ok()
}

/// Takes a length, and that many bytes.
fn take_counted<'a>(bytes: &mut &'a [u8]) -> Option<&'a [u8]> {
    let length = u16::from_le_bytes(take(bytes)?);
    bytes.split_off(..usize::from(length))
}

fn take_range<'a>(ranges: &mut &'a [u8]) -> Option<(usize, &'a [u8])> {
    Some((u16::from_le_bytes(take(ranges)?).into(), take_counted(ranges)?))
}

/// `None` if some moves do not fit.
fn overwrite(target: &mut [u8], mut ranges: &[u8]) -> Option<()> {
    while let Some((offset, bytes)) = take_range(&mut ranges) {
        match offset {
            MOVES => moves::apply(target.try_into().ok()?, bytes)?,
            _ => target[offset..offset + bytes.len()].copy_from_slice(bytes),
        }
    }
    Some(())
}

impl<'a> Delta<'a> {
    pub fn parse(bytes: &'a [u8]) -> Option<Self> {
        Self::parse_up_to(bytes, PageNumber::MAX)
    }

    /// Leaves out the patches of later pages.
    pub fn parse_up_to(mut bytes: &'a [u8], last: PageNumber) -> Option<Self> {
        let bytes = &mut bytes;
        let pages_before = u32::from_le_bytes(take(bytes)?);
        let pages_after = u32::from_le_bytes(take(bytes)?);
        let mut patches = Vec::new();
        while !bytes.is_empty() {
            let (number, checksum) = (u32::from_le_bytes(take(bytes)?), u32::from_le_bytes(take(bytes)?));
            if number > last {
                break;
            }
            let patch = Patch { number, checksum, ranges: take_counted(bytes)? };
            patches.push((number <= pages_after && patch.is_in_bounds()).then_some(patch)?);
        }
        let ordered = patches.is_sorted_by(|earlier, later| earlier.number < later.number);
        ordered.then_some(Self { pages_before, pages_after, patches })
    }
}

impl Patch<'_> {
    pub fn is_left_out(&self) -> bool {
        self.ranges == LEFT_OUT
    }

    pub fn is_rewritten(&self, pages_before: u32) -> bool {
        self.is_left_out() || is_rewritten(self.number, self.ranges.len(), pages_before)
    }

    fn is_in_bounds(&self) -> bool {
        let size = if self.number == HEADER { HEADER_SIZE } else { PAGE_SIZE };
        let fits = |(offset, bytes): (usize, &[u8])| match offset {
            MOVES => self.number != HEADER,
            _ => offset + bytes.len() <= size,
        };
        let mut ranges = self.ranges;
        while !ranges.is_empty() {
            if !take_range(&mut ranges).is_some_and(fits) {
                return false;
            }
        }
        true
    }

    pub fn writes_to(&self, field: &std::ops::Range<usize>) -> bool {
        let mut ranges = self.ranges;
        std::iter::from_fn(|| take_range(&mut ranges))
            .any(|(offset, bytes)| offset < field.end && field.start < offset + bytes.len())
    }

    /// Whether the result owes nothing to the old page.
    pub fn replaces_page(&self) -> bool {
        take_range(&mut { self.ranges })
            .is_some_and(|(offset, bytes)| offset == 0 && bytes.len() == PAGE_SIZE)
    }

    /// Returns whether the result is the one that the patch was made for.
    #[must_use]
    pub fn apply(&self, target: &mut [u8]) -> bool {
        overwrite(target, self.ranges).is_some() && checksum(target) == self.checksum
    }

    pub fn applied_to(&self, old: &Page) -> Option<Page> {
        let mut page = copy_of(&old[..]);
        self.apply(Arc::get_mut(&mut page).expect("just made")).then_some(page)
    }
}

#[cfg(test)]
mod tests;
