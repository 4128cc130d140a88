//! Leaves that take the place of missing ones while a run is [scouting](crate::Connection::scout).
//!
//! SQLite calls the file corrupt, and so ends the run, if a leaf is empty or if an index names a row that its table lacks.
//! So a table's stand-in has a row of NULL for each rowid that the run may have taken from an index. It has no others, since
//! an insert would clash with those. All of this is a guess: a wrong one only ends the run sooner.

use std::ops::RangeInclusive;

use crate::{
    btree::{self, INDEX_LEAF, TABLE_INTERIOR, TABLE_LEAF},
    page::{PAGE_SIZE, Page, PageNumber},
};

/// The length of its header, and the type of its one field.
const NULL_RECORD: [u8; 2] = [2, 0];
const LEAF_HEADER_BYTES: usize = 8;
/// Each takes a pointer, a length, a rowid of up to nine bytes, and the record.
const MOST_ROWS: usize = (PAGE_SIZE - LEAF_HEADER_BYTES) / (2 + 1 + 9 + NULL_RECORD.len());
/// SQLite has no smaller cell.
const LEAST_CELL_BYTES: usize = 4;

/// For the child at this `position` in the page `parent`, given the leaves of indexes that the run has lately read.
pub fn leaf(number: PageNumber, parent: &Page, position: usize, indexes: impl Iterator<Item = Page>) -> Page {
    let length = [NULL_RECORD.len() as u8];
    if parent[btree::start(number)] != TABLE_INTERIOR {
        return leaf_of(INDEX_LEAF, [[&length[..], &NULL_RECORD].concat()]);
    }
    let (allowed, mut rowids) = (allowed_rowids(number, parent, position), Vec::new());
    for index in indexes {
        // Only page 1 has its cells elsewhere, and it is no index's.
        rowids.extend(btree::cells(2, &index).filter_map(last_integer).filter(|it| allowed.contains(it)));
    }
    rowids.truncate(MOST_ROWS);
    rowids.sort_unstable();
    rowids.dedup();
    if rowids.is_empty() {
        rowids.push(0);
    }
    leaf_of(TABLE_LEAF, rowids.into_iter().map(|it| [&length[..], &write_rowid(it), &NULL_RECORD].concat()))
}

fn leaf_of(kind: u8, cells: impl IntoIterator<Item = Vec<u8>>) -> Page {
    let (mut page, mut start, mut count) = ([0; PAGE_SIZE], PAGE_SIZE, 0);
    for cell in cells {
        start -= cell.len().max(LEAST_CELL_BYTES);
        page[start..][..cell.len()].copy_from_slice(&cell);
        page[LEAF_HEADER_BYTES + 2 * count..][..2].copy_from_slice(&(start as u16).to_be_bytes());
        count += 1;
    }
    page[0] = kind;
    page[3..5].copy_from_slice(&(count as u16).to_be_bytes());
    page[5..7].copy_from_slice(&(start as u16).to_be_bytes());
    page.into()
}

/// Each cell of an interior page has a child's number, and then its highest rowid.
fn allowed_rowids(number: PageNumber, parent: &Page, position: usize) -> RangeInclusive<i64> {
    let highest = |child: usize| read_rowid(btree::cells(number, parent).nth(child)?.get(4..)?);
    let before = position.checked_sub(1).and_then(highest);
    before.map_or(i64::MIN, |it| it.saturating_add(1))..=highest(position).unwrap_or(i64::MAX)
}

/// Seven bits in each byte, the highest first, and all eight in a ninth.
fn read_rowid(bytes: &[u8]) -> Option<i64> {
    let mut rowid = 0;
    for &byte in bytes.iter().take(8) {
        rowid = rowid << 7 | i64::from(byte & 0x7f);
        if byte < 0x80 {
            return Some(rowid);
        }
    }
    Some(rowid << 8 | i64::from(*bytes.get(8)?))
}

/// Always in nine bytes, which SQLite reads like the shortest form.
fn write_rowid(rowid: i64) -> [u8; 9] {
    std::array::from_fn(|at| if at == 8 { rowid as u8 } else { (rowid >> (57 - 7 * at)) as u8 | 0x80 })
}

/// The last field of an index's entry, which is a rowid if its table has those.
fn last_integer(mut cell: &[u8]) -> Option<i64> {
    let length = btree::varint(&mut cell)?;
    let record = cell.get(..length)?;
    let header = record.get(..btree::varint(&mut cell)?)?;
    let width = match *header.last()? {
        kind @ 1..=4 => kind.into(),
        5 => 6,
        6 => 8,
        kind @ (8 | 9) => return Some(i64::from(kind) - 8),
        _ => return None,
    };
    let (&first, rest) = record[length.checked_sub(width)?..].split_first()?;
    Some(rest.iter().fold((first as i8).into(), |number, &byte| number << 8 | i64::from(byte)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_rowid_of_any_size_is_read_as_it_was_written() {
        for rowid in [0, 1, 127, 128, 1 << 56, -1, i64::MIN, i64::MAX] {
            assert_eq!(read_rowid(&write_rowid(rowid)), Some(rowid));
        }
        assert_eq!(read_rowid(&[0x81, 0x01, 0xff]), Some(129));
    }
}
