//! Leaves that take the place of missing ones while a run is [scouting](crate::Connection::scout).
//!
//! SQLite calls the file corrupt, and so ends the run, if a leaf is empty or if an index names a row that its table lacks.
//! So a table's stand-in has a row of NULL for each rowid that the run may have taken from an index. It has no others, since
//! an insert would clash with those. All of this is a guess: a wrong one only ends the run sooner.

use crate::{
    btree::{self, INDEX_LEAF, TABLE_INTERIOR, TABLE_LEAF},
    page::{PAGE_SIZE, Page, PageNumber},
    rowids::{self, write_rowid},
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
    let (allowed, mut rowids) = (rowids::allowed(number, parent, position), Vec::new());
    for index in indexes {
        rowids.extend(rowids::in_index(&index).filter(|it| allowed.contains(it)));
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
