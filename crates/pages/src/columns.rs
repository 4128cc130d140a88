//! Rearranging a b-tree page so that it compresses better.
//!
//! A page's cells are alike, and often in order. So the first bytes of all cells are stored column by column, and a column
//! that counts up is stored as its steps. The cell pointers are stored as steps too. This moves bytes and subtracts them,
//! and trusts nothing in the page: whatever merely looks like a b-tree page comes back the same as well.
//!
//! ```text
//! header, steps between pointers, gap, columns, the rest of each cell, which columns are steps: u32
//! ```

use crate::{
    btree::{INDEX_INTERIOR, INDEX_LEAF, TABLE_INTERIOR, TABLE_LEAF},
    page::PAGE_SIZE,
};

pub const BYTES: usize = PAGE_SIZE + 4;
/// With fewer cells there is nothing to gain.
const FEWEST_CELLS: usize = 16;

type Plain = [u8; PAGE_SIZE];

/// What a page's header says, which is the same in both forms.
#[derive(Clone, Copy)]
struct Header {
    bytes: usize,
    cells: usize,
    /// An index's keys soon turn random, and then repeat more along a cell than down a column.
    most_columns: usize,
}

impl Header {
    fn of(page: &[u8]) -> Option<Self> {
        let (bytes, most_columns) = match page[0] {
            TABLE_LEAF => (8, 32),
            INDEX_LEAF => (8, 16),
            TABLE_INTERIOR | INDEX_INTERIOR => (12, 16),
            _ => return None,
        };
        let header = Self { bytes, cells: u16::from_be_bytes([page[3], page[4]]).into(), most_columns };
        (header.cells >= FEWEST_CELLS && header.end_of_pointers() < PAGE_SIZE).then_some(header)
    }

    fn end_of_pointers(self) -> usize {
        self.bytes + 2 * self.cells
    }

    fn pointers(self, page: &Plain) -> impl Iterator<Item = u16> {
        page[self.bytes..self.end_of_pointers()].as_chunks().0.iter().map(|&it| u16::from_be_bytes(it))
    }

    /// Where the cells begin, in the page's order, and how many columns they have.
    fn cells(self, page: &Plain) -> Option<(Vec<usize>, usize)> {
        let (mut is_start, mut starts) = ([0u64; PAGE_SIZE / 64], Vec::with_capacity(self.cells));
        for pointer in self.pointers(page) {
            *is_start.get_mut(usize::from(pointer / 64))? |= 1 << (pointer % 64);
        }
        for (word, mut bits) in is_start.into_iter().enumerate() {
            while bits != 0 {
                starts.push(word * 64 + bits.trailing_zeros() as usize);
                bits &= bits - 1;
            }
        }
        let columns = ranges(&starts).map(|(start, end)| end - start).fold(self.most_columns, usize::min);
        (starts[0] >= self.end_of_pointers()).then_some((starts, columns))
    }
}

fn ranges(starts: &[usize]) -> impl Iterator<Item = (usize, usize)> {
    starts.iter().copied().zip(starts[1..].iter().copied().chain([PAGE_SIZE]))
}

/// Whether the steps down a column take fewer values than it does.
fn counts_up(column: &[u8]) -> bool {
    let (mut values, mut steps, mut last) = ([0u64; 4], [0u64; 4], 0);
    let note = |set: &mut [u64; 4], byte: u8| set[usize::from(byte / 64)] |= 1 << (byte % 64);
    for &byte in column {
        note(&mut values, byte);
        note(&mut steps, byte.wrapping_sub(std::mem::replace(&mut last, byte)));
    }
    let count = |set: [u64; 4]| set.map(u64::count_ones).iter().sum::<u32>();
    count(steps) < count(values)
}

/// `None` if the page is better left as it is.
pub fn arrange(page: &Plain) -> Option<[u8; BYTES]> {
    let header = Header::of(page)?;
    let (starts, columns) = header.cells(page)?;
    let (mut arranged, mut last, mut stepped) = ([0; BYTES], PAGE_SIZE as u16, 0u32);
    arranged[..starts[0]].copy_from_slice(&page[..starts[0]]);
    for (at, pointer) in (header.bytes..).zip(header.pointers(page)) {
        let step = std::mem::replace(&mut last, pointer).wrapping_sub(pointer);
        [arranged[at], arranged[at + header.cells]] = step.to_be_bytes();
    }
    let mut rest = &mut arranged[starts[0]..];
    for number in 0..columns {
        let column = rest.split_off_mut(..starts.len())?;
        column.iter_mut().zip(&starts).for_each(|(byte, start)| *byte = page[start + number]);
        if counts_up(column) {
            column.iter_mut().fold(0, |last, byte| std::mem::replace(byte, byte.wrapping_sub(last)));
            stepped |= 1 << number;
        }
    }
    for (start, end) in ranges(&starts) {
        rest.split_off_mut(..end - start - columns)?.copy_from_slice(&page[start + columns..end]);
    }
    rest.copy_from_slice(&stepped.to_le_bytes());
    Some(arranged)
}

/// `None` if [`arrange`] cannot have made it.
pub fn restore(arranged: &[u8; BYTES], page: &mut Plain) -> Option<()> {
    let (header, mut pointer) = (Header::of(arranged)?, PAGE_SIZE as u16);
    page.copy_from_slice(&arranged[..PAGE_SIZE]);
    let pointers = page[header.bytes..header.end_of_pointers()].as_chunks_mut().0;
    for (at, bytes) in (header.bytes..).zip(pointers) {
        pointer = pointer.wrapping_sub(u16::from_be_bytes([arranged[at], arranged[at + header.cells]]));
        *bytes = pointer.to_be_bytes();
    }
    let (starts, columns) = header.cells(page)?;
    let (mut rest, stepped) = (&arranged[starts[0]..], u32::from_le_bytes(*arranged.last_chunk()?));
    for number in 0..columns {
        let (kept, mut last) = (if stepped >> number & 1 == 1 { u8::MAX } else { 0 }, 0);
        for (byte, start) in rest.split_off(..starts.len())?.iter().zip(&starts) {
            last = byte.wrapping_add(last & kept);
            page[start + number] = last;
        }
    }
    for (start, end) in ranges(&starts) {
        page[start + columns..end].copy_from_slice(rest.split_off(..end - start - columns)?);
    }
    Some(())
}

#[cfg(test)]
mod tests {
    use xxhash_rust::xxh3::xxh3_64;

    use super::*;

    #[test]
    fn whatever_looks_like_a_page_comes_back_the_same() {
        let (mut draws, mut arranged_count) = (0u64.., 0);
        let mut below = |bound: usize| xxh3_64(&draws.next().unwrap().to_le_bytes()) as usize % bound;
        for _ in 0..2000 {
            let (cells, noise) = (below(700), 1 + below(256));
            let mut page: Plain = std::array::from_fn(|at| (at / 9 + below(noise)) as u8);
            page[0] = [TABLE_LEAF, INDEX_LEAF, TABLE_INTERIOR, INDEX_INTERIOR][below(4)];
            page[3..5].copy_from_slice(&(cells as u16).to_be_bytes());
            // A few point just outside the cells' part of the page.
            for pointer in page[8..12 + 2 * cells].as_chunks_mut().0 {
                *pointer = ((2 * cells + 7 + below(PAGE_SIZE - 2 * cells - 5)) as u16).to_be_bytes();
            }
            let Some(mut arranged) = arrange(&page) else { continue };
            let mut restored = [0; PAGE_SIZE];
            assert!(restore(&arranged, &mut restored).is_some() && restored == page);
            arranged[below(64)] = below(256) as u8;
            restore(&arranged, &mut restored);
            arranged_count += 1;
        }
        assert!((1000..1950).contains(&arranged_count), "{arranged_count}");
    }
}
