//! The part of a patch that says where a b-tree page's old bytes have gone, so that the log need not hold them again.
//!
//! ```text
//! move = to: u16, from: u16, length: u16                  bytes of the old page
//!      | to: u16, 0xffff, length: u16                     zeros
//!      | 0x8000 + to: u16, from: u16, count: u16, end: u16
//! ```
//!
//! In the third, `to` and `from` count cells. So many old cells are laid out downwards from `end`, as SQLite does when it
//! rebuilds a page, and their pointers are written. Every move reads the page as it was before the first of them.
//!
//! Moves only guess at the new page, and the ranges that follow them put it right. So [`cell`] need not agree with
//! SQLite, but it is part of the format and must never change.

use super::take;
use crate::{
    btree::{INDEX_INTERIOR, INDEX_LEAF, TABLE_INTERIOR, TABLE_LEAF, local_bytes, varint},
    page::PAGE_SIZE,
};

pub type Raw = [u8; PAGE_SIZE];

const FROM_NOWHERE: usize = 0xffff;
const OF_CELLS: usize = 0x8000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Move {
    Bytes { to: usize, from: usize, length: usize },
    Zeros { to: usize, length: usize },
    Cells { to: usize, from: usize, count: usize, end: usize },
}

impl Move {
    pub fn encode(self, out: &mut Vec<u8>) {
        let fields: &[usize] = match self {
            Self::Bytes { to, from, length } => &[to, from, length],
            Self::Zeros { to, length } => &[to, FROM_NOWHERE, length],
            Self::Cells { to, from, count, end } => &[OF_CELLS + to, from, count, end],
        };
        out.extend(fields.iter().flat_map(|&field| (field as u16).to_le_bytes()));
    }

    fn decode(bytes: &mut &[u8]) -> Option<Self> {
        let mut field = || take(bytes).map(|field| usize::from(u16::from_le_bytes(field)));
        Some(match (field()?, field()?, field()?) {
            (to @ OF_CELLS.., from, count) => Self::Cells { to: to - OF_CELLS, from, count, end: field()? },
            (to, FROM_NOWHERE, length) => Self::Zeros { to, length },
            (to, from, length) => Self::Bytes { to, from, length },
        })
    }

    fn make(self, old: &Raw, new: &mut Raw) -> Option<()> {
        match self {
            Self::Bytes { to, from, length } => {
                new.get_mut(to..to + length)?.copy_from_slice(old.get(from..from + length)?);
            }
            Self::Zeros { to, length } => new.get_mut(to..to + length)?.fill(0),
            Self::Cells { to, from, count, mut end } => {
                let pointers = header_bytes(old)?;
                for step in 0..count {
                    let cell = cell(old, number(old, pointers + 2 * (from + step))?)?;
                    let start = end.checked_sub(cell.len())?;
                    new.get_mut(start..end)?.copy_from_slice(cell);
                    let pointer = new.get_mut(pointers + 2 * (to + step)..)?.first_chunk_mut()?;
                    (*pointer, end) = ((start as u16).to_be_bytes(), start);
                }
            }
        }
        Some(())
    }
}

/// `None` if they are malformed, or were made for another page. That leaves it in any state.
pub fn apply(page: &mut Raw, moves: &[u8]) -> Option<()> {
    apply_to_copy(&{ *page }, page, moves)
}

/// The same, for a `copy` of the `old` page.
pub fn apply_to_copy(old: &Raw, copy: &mut Raw, mut moves: &[u8]) -> Option<()> {
    while !moves.is_empty() {
        Move::decode(&mut moves)?.make(old, copy)?;
    }
    Some(())
}

/// Where the cell pointers begin. `None` unless it looks like a page of a b-tree.
pub fn header_bytes(page: &Raw) -> Option<usize> {
    match page[0] {
        INDEX_INTERIOR | TABLE_INTERIOR => Some(12),
        INDEX_LEAF | TABLE_LEAF => Some(8),
        _ => None,
    }
}

/// One of SQLite's numbers of two bytes.
pub fn number(page: &Raw, at: usize) -> Option<usize> {
    Some(u16::from_be_bytes(*page.get(at..)?.first_chunk()?).into())
}

/// The cell that begins at `start`. It has four bytes at least.
pub fn cell(page: &Raw, start: usize) -> Option<&[u8]> {
    let (kind, all) = (page[0], page.get(start..)?);
    let mut rest = all.get(if matches!(kind, INDEX_INTERIOR | TABLE_INTERIOR) { 4 } else { 0 }..)?;
    let payload = if kind == TABLE_INTERIOR { 0 } else { varint(&mut rest)? };
    let rowid_bytes = match kind {
        TABLE_INTERIOR | TABLE_LEAF => 1 + rest.iter().take(8).take_while(|byte| *byte & 0x80 != 0).count(),
        _ => 0,
    };
    let local = local_bytes(kind, payload);
    let overflow_pointer = if local < payload { 4 } else { 0 };
    all.get(..(all.len() - rest.len() + rowid_bytes + local + overflow_pointer).max(4))
}
