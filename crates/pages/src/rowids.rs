//! Rowids, as tables' interior pages and indexes' entries have them. Like all of [`btree`], these are hints.

use std::ops::RangeInclusive;

use crate::{
    btree::{self, TABLE_INTERIOR},
    page::{Page, PageNumber, number_at},
};

/// Those of a leaf of an index, in its order.
pub fn in_index(leaf: &Page) -> impl Iterator<Item = i64> {
    // Only page 1 has its cells elsewhere, and it is no index's.
    btree::cells(2, leaf).filter_map(last_integer)
}

/// The child that leads to a row, if this is a table's interior page.
pub fn child_for(parent: &Page, rowid: i64) -> Option<PageNumber> {
    let count =
        if parent[0] == TABLE_INTERIOR { u16::from_be_bytes([parent[3], parent[4]]) } else { return None };
    let pointers: &[[u8; 2]] = parent[12..].as_chunks().0.get(..count.into())?;
    let cell = |pointer: &[u8; 2]| usize::from(u16::from_be_bytes(*pointer));
    let is_before = |pointer: &[u8; 2]| parent.get(cell(pointer) + 4..).and_then(read_rowid) < Some(rowid);
    // The last child is named in the header.
    number_at(&parent[..], pointers.get(pointers.partition_point(is_before)).map_or(8, cell))
}

/// Each cell of an interior page has a child's number, and then its highest rowid.
pub fn allowed(number: PageNumber, parent: &Page, position: usize) -> RangeInclusive<i64> {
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
pub fn write_rowid(rowid: i64) -> [u8; 9] {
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
