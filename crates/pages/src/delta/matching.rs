//! Finding the [moves](super::moves) between two versions of a b-tree page.
//!
//! An insert shifts the later cell pointers. A page that is short of room has its cells laid out anew. A row that changes
//! its length is written elsewhere, and its old place is zeroed. A poor guess at any of these costs only bytes.

use std::ops::Range;

use super::{
    comparison::{Comparison, common_prefix},
    moves::{Move, Raw, cell, header_bytes, number},
};
use crate::page::PAGE_SIZE;

/// Fewer bytes are not worth a move.
const LEAST_BYTES: usize = 12;
/// If no more of the blocks that held cells have changed, a few rows have come or gone, and the rest are where they were.
const FEW_BLOCKS: u32 = 6;
/// Looking for the new cells of a page among the old takes no more steps than this, which is some 20 µs.
const MOST_STEPS: usize = 16 << 10;

struct Matcher<'a> {
    old: &'a Raw,
    new: &'a Raw,
    header_bytes: usize,
    old_pointers: &'a [[u8; 2]],
    comparison: Comparison<'a>,
    /// If so, a pointer that is the same is taken to have the same cell, and a cell among changed bytes to be new.
    have_cells_stayed: bool,
    steps_left: usize,
    moves: Vec<Move>,
}

/// `None` unless both look like pages of one kind of b-tree.
pub fn find(comparison: Comparison) -> Option<Vec<Move>> {
    let (old, new): (&Raw, &Raw) = (comparison.old.try_into().ok()?, comparison.new.try_into().ok()?);
    if old[0] != new[0] {
        return None;
    }
    let header_bytes = header_bytes(old)?;
    let mut matcher = Matcher {
        old,
        new,
        header_bytes,
        old_pointers: pointers(old)?,
        comparison,
        have_cells_stayed: comparison.blocks_from(number(old, 5)?).count_ones() <= FEW_BLOCKS,
        steps_left: MOST_STEPS,
        moves: Vec::new(),
    };
    matcher.match_cells(pointers(new)?)?;
    matcher.clear_free_space()?;
    let mut moves = matcher.moves;
    moves.retain(|it| !matches!(*it, Move::Bytes { to, from, length } if to == from || length < LEAST_BYTES));
    Some(moves)
}

fn pointers(page: &Raw) -> Option<&[[u8; 2]]> {
    page[header_bytes(page)?..].as_chunks().0.get(..number(page, 3)?)
}

fn offset(pointer: &[u8; 2]) -> usize {
    u16::from_be_bytes(*pointer).into()
}

impl Matcher<'_> {
    /// Both pages have their cells in the order of their keys, so no search goes back.
    fn match_cells(&mut self, new_pointers: &[[u8; 2]]) -> Option<()> {
        // The first old cell that has not been passed, and the first that no new one has resembled either.
        let (mut next, mut next_alike) = (0, 0);
        let (mut index, mut last_start) = (0, 0);
        while let Some(pointer) = new_pointers.get(index) {
            let kept = self.count_kept(&new_pointers[index..], next);
            if kept > 0 {
                self.keep_cells(index, next, kept);
                (index, next) = (index + kept, next + kept);
                continue;
            }
            let start = offset(pointer);
            let bytes = cell(self.new, start)?;
            let is_new = self.have_cells_stayed && !self.is_untouched(start);
            if !is_new && let Some(found) = self.search(next, bytes) {
                let end = start + bytes.len();
                match self.moves.last_mut() {
                    Some(Move::Cells { to, from, count, .. })
                        if (*to + *count, *from + *count, last_start) == (index, found, end) =>
                    {
                        *count += 1;
                    }
                    _ if self.old_pointers[found] == *pointer => self.keep_cells(index, found, 1),
                    _ => self.moves.push(Move::Cells { to: index, from: found, count: 1, end }),
                }
                (next, last_start) = (found + 1, start);
            } else {
                next_alike = next_alike.max(next);
                next_alike += usize::from(self.borrow_ends(next_alike, start, bytes));
            }
            index += 1;
        }
        Some(())
    }

    /// Whether the block in which a cell begins is as it was, and the next too.
    fn is_untouched(&self, start: usize) -> bool {
        start < PAGE_SIZE && self.comparison.blocks_from(start) & 0b11 == 0
    }

    /// How many of these pointers, and of the old ones from `next` on, lead to the same cells as far as that is plain to see.
    fn count_kept(&self, new_pointers: &[[u8; 2]], next: usize) -> usize {
        let old_pointers = self.old_pointers.get(next..).unwrap_or_default();
        if self.have_cells_stayed {
            return common_prefix(old_pointers.as_flattened(), new_pointers.as_flattened()) / 2;
        } else if matches!(self.moves.last(), Some(Move::Cells { .. })) {
            return 0;
        }
        let pairs = old_pointers.iter().zip(new_pointers);
        pairs.take_while(|(old, new)| old == new && self.is_untouched(offset(new))).count()
    }

    /// Only their pointers may have moved.
    fn keep_cells(&mut self, index: usize, old_index: usize, count: usize) {
        let [pointer, old_pointer] = [index, old_index].map(|index| self.header_bytes + 2 * index);
        match self.moves.last_mut() {
            Some(Move::Bytes { to, from, length })
                if (*to + *length, *from + *length) == (pointer, old_pointer) =>
            {
                *length += 2 * count;
            }
            _ => self.moves.push(Move::Bytes { to: pointer, from: old_pointer, length: 2 * count }),
        }
    }

    /// The first old cell from `first` on that has these bytes.
    fn search(&mut self, first: usize, bytes: &[u8]) -> Option<usize> {
        let candidates = self.old_pointers.get(first..)?;
        let candidates = &candidates[..candidates.len().min(self.steps_left.max(1))];
        // Neighbours begin alike, but an index's cells end with their rowids.
        let is_it = |old: &[u8]| old.last_chunk::<4>() == bytes.last_chunk() && old == bytes;
        let at = |start: usize| self.old.get(start..start + bytes.len());
        let found = candidates.iter().position(|pointer| at(offset(pointer)).is_some_and(is_it));
        self.steps_left = self.steps_left.saturating_sub(found.unwrap_or(candidates.len()));
        found.map(|found| first + found)
    }

    /// Takes what a new cell's beginning and end have in common with an old one's. Returns whether there was much.
    fn borrow_ends(&mut self, old_index: usize, start: usize, bytes: &[u8]) -> bool {
        let Some(old_start) = self.old_pointers.get(old_index).map(offset) else { return false };
        let Some(old) = cell(self.old, old_start) else { return false };
        let tail = old.iter().rev().zip(bytes.iter().rev()).take_while(|(old, new)| old == new).count();
        let (old_rest, rest) = (&old[..old.len() - tail], &bytes[..bytes.len() - tail]);
        // The lengths and types come first, and may differ. So the whole of the rest is taken if enough of it agrees.
        let agreeing = old_rest.iter().zip(rest).filter(|(old, new)| old == new).count();
        if tail >= LEAST_BYTES {
            self.moves.push(Move::Bytes {
                to: start + rest.len(),
                from: old_start + old_rest.len(),
                length: tail,
            });
        }
        if agreeing >= 2 * LEAST_BYTES {
            self.moves.push(Move::Bytes {
                to: start,
                from: old_start,
                length: old_rest.len().min(rest.len()),
            });
        }
        2 * (tail + agreeing) >= bytes.len()
    }

    /// That is the gap after the pointers, and a list of blocks in the order of their offsets.
    fn clear_free_space(&mut self) -> Option<()> {
        self.clear(self.header_bytes + 2 * number(self.new, 3)?..number(self.new, 5)?);
        let (mut block, mut last) = (number(self.new, 1)?, 0);
        while block > last {
            self.clear(block + 4..block + number(self.new, block + 2)?);
            (block, last) = (number(self.new, block)?, block);
        }
        Some(())
    }

    fn clear(&mut self, free: Range<usize>) {
        let Some(to) = self.comparison.first_difference(free.start) else { return };
        let Some(rest) = self.new.get(to..free.end) else { return };
        if rest.len() >= LEAST_BYTES && rest.iter().fold(0, |all, byte| all | byte) == 0 {
            self.moves.push(Move::Zeros { to, length: rest.len() });
        }
    }
}
