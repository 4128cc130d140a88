//! The byte ranges that turn one image into the next, as they are stored in a log.
//!
//! ```text
//! delta = pages before: u32, pages after: u32, patch*       (in page order; page 0 is the header)
//! patch = page: u32, checksum of the result: u32, length: u16, range*
//! range = offset: u16, length: u16, bytes
//! ```
//!
//! The checksum is of the patched page, not of the patch, so a delta replayed on the wrong version
//! is an error and never a wrong row.

use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use xxhash_rust::xxh3::xxh3_64;

use crate::{
    page::{HEADER_SIZE, PAGE_SIZE, Page, PageNumber, copy_of},
    rows::Attached,
};

/// The page number under which the file header is patched.
pub const HEADER: PageNumber = 0;
const RANGE_PREFIX: usize = 4;
/// An empty range, which no comparison gives.
const LEFT_OUT: [u8; RANGE_PREFIX] = [0; RANGE_PREFIX];

fn checksum(bytes: &[u8]) -> u32 {
    xxh3_64(bytes) as u32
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

    /// See [`Rows::transaction`](crate::Rows::transaction). Returns the number, or zero if it has no rows.
    pub fn set_transaction(&mut self, number: impl FnOnce() -> u64) -> u64 {
        let Some(rows) = &mut self.rows else { return 0 };
        rows.transaction = number();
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
            match old {
                Some(old) => push_differences(bytes, old, new),
                None => push_range(bytes, 0, new),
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

    pub fn repeat(&mut self, number: PageNumber, patched: &Patched) {
        self.patch(number, patched.checksum, |bytes| bytes.extend(&patched.ranges));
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

/// Ranges end at the first whole word that is equal, since a shorter gap costs less than a prefix.
fn push_differences(out: &mut Vec<u8>, old: &[u8], new: &[u8]) {
    let mut at = 0;
    while let Some(start) = first_difference(old, new, at) {
        let words = old[start..].as_chunks::<8>().0.iter().zip(new[start..].as_chunks::<8>().0);
        at = start + 8 * words.take_while(|(old, new)| old != new).count();
        if at + 8 > new.len() {
            at = new.len();
        }
        let last = (start..at).rfind(|&index| old[index] != new[index]).expect("the first byte differs");
        push_range(out, start, &new[start..=last]);
    }
}

fn first_difference(old: &[u8], new: &[u8], from: usize) -> Option<usize> {
    fn equal_prefix<const STEP: usize>(old: &[u8], new: &[u8], from: usize) -> usize {
        let steps = old[from..].as_chunks::<STEP>().0.iter().zip(new[from..].as_chunks::<STEP>().0);
        // `==` would call the C library for each step.
        let differences =
            |old: &[u8; STEP], new| old.iter().zip(new).fold(0, |all, (old, new)| all | (old ^ new));
        from + STEP * steps.take_while(|(old, new)| differences(old, *new) == 0).count()
    }
    let from = equal_prefix::<8>(old, new, equal_prefix::<128>(old, new, from));
    (from..new.len()).find(|&index| old[index] != new[index])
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

fn overwrite(target: &mut [u8], mut ranges: &[u8]) {
    while let Some((offset, bytes)) = take_range(&mut ranges) {
        target[offset..offset + bytes.len()].copy_from_slice(bytes);
    }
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
        let mut ranges = self.ranges;
        while !ranges.is_empty() {
            if take_range(&mut ranges).is_none_or(|(offset, bytes)| offset + bytes.len() > size) {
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
        take_range(&mut { self.ranges }).is_some_and(|(_, bytes)| bytes.len() == PAGE_SIZE)
    }

    /// Returns whether the result is the one that the patch was made for.
    #[must_use]
    pub fn apply(&self, target: &mut [u8]) -> bool {
        overwrite(target, self.ranges);
        checksum(target) == self.checksum
    }

    pub fn applied_to(&self, old: &Page) -> Option<Page> {
        let mut page = copy_of(&old[..]);
        self.apply(Arc::get_mut(&mut page).expect("just made")).then_some(page)
    }
}

/// A page of the snapshot that was patched while it was not at hand, as happens in recovery.
///
/// The ranges hold everything written since the snapshot, so they give the same result on any
/// later snapshot of the same history, and survive a rebase.
pub struct Patched {
    ranges: Vec<u8>,
    checksum: u32,
    resolved: OnceLock<Page>,
}

impl Patched {
    pub fn new(earlier: Option<&Patched>, patch: Patch) -> Self {
        let mut ranges = [earlier.map_or(&[][..], |earlier| &earlier.ranges), patch.ranges].concat();
        // Squashed ranges are longest when every other byte is written.
        if ranges.len() > PAGE_SIZE / 2 * (RANGE_PREFIX + 1) + PAGE_SIZE / 2 {
            ranges = squash(&ranges);
        }
        Self { ranges, checksum: patch.checksum, resolved: OnceLock::new() }
    }

    pub fn resolved(&self) -> Option<&Page> {
        self.resolved.get()
    }

    /// `None` if `base` is not the page that the patches were made for.
    pub fn resolve(&self, number: PageNumber, base: &Page) -> Option<Page> {
        let page = Patch { number, checksum: self.checksum, ranges: &self.ranges }.applied_to(base)?;
        Some(self.resolved.get_or_init(|| page).clone())
    }
}

/// The same effect without overlaps. A byte was written if it comes out the same on two backgrounds.
fn squash(ranges: &[u8]) -> Vec<u8> {
    let (mut on_zeros, mut on_ones) = ([0; PAGE_SIZE], [0xff; PAGE_SIZE]);
    overwrite(&mut on_zeros, ranges);
    overwrite(&mut on_ones, ranges);
    let written = |index: &usize| on_zeros[*index] == on_ones[*index];
    let (mut squashed, mut end) = (Vec::new(), 0);
    while let Some(start) = (end..PAGE_SIZE).find(written) {
        end = start + (start..PAGE_SIZE).take_while(written).count();
        push_range(&mut squashed, start, &on_zeros[start..end]);
    }
    squashed
}
