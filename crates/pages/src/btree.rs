//! Just enough of SQLite's file format to guess which pages will be wanted.
//!
//! Any page may be passed in, and a free or overflow page can look like anything, so every answer
//! is a hint: a wrong one costs a fetch. Only [`clear_gap`] and [`long_values`] must be right, and so must
//! [`children`] and [`roots`] for a page that is known to be of a tree. Stored patches rely on [`varint`] and [`local_bytes`].

use crate::{
    page::{HEADER_SIZE, Header, PAGE_SIZE, Page, PageNumber, number_at},
    spare,
};

pub const INDEX_INTERIOR: u8 = 2;
pub const TABLE_INTERIOR: u8 = 5;
pub const INDEX_LEAF: u8 = 10;
pub const TABLE_LEAF: u8 = 13;
/// What an overflow page holds after the number of the next.
pub const OVERFLOW_BYTES: usize = PAGE_SIZE - 4;

pub fn start(number: PageNumber) -> usize {
    if number == 1 { HEADER_SIZE } else { 0 }
}

pub fn is_interior(number: PageNumber, page: &Page) -> bool {
    matches!(page[start(number)], INDEX_INTERIOR | TABLE_INTERIOR)
}

/// Any other page in use begins with a page number. That can pass for an index's interior page in a file of 128 GiB, but for a
/// leaf only from 640 GiB. SQLite may have allocated pages that it has yet to write, hence the margin.
pub fn shows_its_kind(number: PageNumber, page: &[u8], page_count: u32) -> bool {
    page_count.saturating_add(1 << 23) < u32::from(page[start(number)]) << 24
}

/// Zeroes what lies between the cell pointers and the cells of a b-tree page, in a file of `page_count` pages. SQLite's
/// `secure_delete` leaves copies of the rows there that it has moved, and those would outlive the rows.
pub fn clear_gap(number: PageNumber, page: &mut [u8; PAGE_SIZE], page_count: u32) {
    let header = &page[start(number)..];
    let header_bytes = match header[0] {
        _ if !shows_its_kind(number, page, page_count) => return,
        INDEX_INTERIOR | TABLE_INTERIOR => 12,
        INDEX_LEAF | TABLE_LEAF => 8,
        _ => return,
    };
    let [count, cells] = [3, 5].map(|at| usize::from(u16::from_be_bytes([header[at], header[at + 1]])));
    if let Some(gap) = page.get_mut(start(number) + header_bytes + 2 * count..cells) {
        gap.fill(0);
    }
}

/// Whether it is a leaf that two more of its usual cells would overfill.
pub fn is_full_leaf(number: PageNumber, page: &Page) -> bool {
    let header = &page[start(number)..];
    let [count, cells] = [3, 5].map(|at| usize::from(u16::from_be_bytes([header[at], header[at + 1]])));
    let used = PAGE_SIZE.saturating_sub(cells) + 2 * count;
    matches!(header[0], INDEX_LEAF | TABLE_LEAF) && used * (count + 2) > (PAGE_SIZE - 8) * count
}

/// Each cell's bytes, and whatever follows them in the page.
pub fn cells(number: PageNumber, page: &Page) -> impl Iterator<Item = &[u8]> {
    let header = &page[start(number)..];
    let count = u16::from_be_bytes([header[3], header[4]]);
    let pointers = header[if is_interior(number, page) { 12 } else { 8 }..].as_chunks().0;
    pointers.iter().take(count.into()).filter_map(|&pointer| page.get(u16::from_be_bytes(pointer).into()..))
}

/// The first overflow page of each cell that has any, and how many of its bytes lie in such pages. The page must be in use,
/// if it [shows its kind](shows_its_kind).
pub fn long_values(number: PageNumber, page: &Page) -> Vec<(PageNumber, usize)> {
    let kind = page[start(number)];
    if !matches!(kind, TABLE_LEAF | INDEX_LEAF | INDEX_INTERIOR) {
        return Vec::new();
    }
    let overflow = |cell: &[u8]| {
        let mut cell = cell.get(if kind == INDEX_INTERIOR { 4 } else { 0 }..)?;
        let length = varint(&mut cell)?;
        let local = Some(local_bytes(kind, length)).filter(|&local| local < length)?;
        if kind == TABLE_LEAF {
            let rowid_bytes = 1 + cell.iter().take(8).take_while(|byte| *byte & 0x80 != 0).count();
            cell = cell.get(rowid_bytes..)?;
        }
        Some((number_at(cell, local)?, length - local))
    };
    cells(number, page).filter_map(overflow).collect()
}

/// How much of a payload stays in its cell, by the rule of SQLite's file format.
pub fn local_bytes(kind: u8, payload: usize) -> usize {
    let least = (PAGE_SIZE - 12) * 32 / 255 - 23;
    let most = if kind == TABLE_LEAF { PAGE_SIZE - 35 } else { (PAGE_SIZE - 12) * 64 / 255 - 23 };
    if payload <= most {
        return payload;
    }
    Some(least + (payload - least) % OVERFLOW_BYTES).filter(|&it| it <= most).unwrap_or(least)
}

/// In key order. None for a leaf.
pub fn children(number: PageNumber, page: &Page) -> Vec<PageNumber> {
    if !is_interior(number, page) {
        return Vec::new();
    }
    let last = number_at(&page[..], start(number) + 8);
    cells(number, page).filter_map(|cell| number_at(cell, 0)).chain(last).collect()
}

/// The root pages that a leaf of `sqlite_schema` names.
pub fn roots(number: PageNumber, page: &Page) -> Vec<PageNumber> {
    if page[start(number)] != TABLE_LEAF {
        return Vec::new();
    }
    cells(number, page).filter_map(root_of_row).collect()
}

/// The row is three texts, then the root page.
fn root_of_row(mut cell: &[u8]) -> Option<PageNumber> {
    let (_length, _rowid) = (varint(&mut cell)?, varint(&mut cell)?);
    let record = cell;
    let mut offset = varint(&mut cell)?;
    for _ in 0..3 {
        offset += varint(&mut cell)?.checked_sub(13)? / 2;
    }
    let width = varint(&mut cell).filter(|width| (1..=4).contains(width))?;
    Some(record.get(offset..offset + width)?.iter().fold(0, |root, &byte| root << 8 | PageNumber::from(byte)))
}

/// Gives up on numbers of over five bytes, which no schema row has, and no length.
pub fn varint(bytes: &mut &[u8]) -> Option<usize> {
    let length = bytes.iter().take(5).position(|byte| byte & 0x80 == 0)? + 1;
    Some(bytes.split_off(..length)?.iter().fold(0, |value, byte| value << 7 | usize::from(byte & 0x7f)))
}

/// The page that the next allocation reads, or 0.
pub fn first_free_trunk(header: &Header) -> PageNumber {
    number_at(header, spare::FIRST_FREE_TRUNK).expect("within the header")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_gap_is_cleared_unless_the_page_could_be_part_of_a_long_value() {
        let pages_in = |gibibytes: u32| gibibytes << 18;
        for (kind, size, is_cleared) in [
            (TABLE_LEAF, 700, true),
            (INDEX_LEAF, 500, true),
            (INDEX_LEAF, 700, false),
            (INDEX_INTERIOR, 130, false),
        ] {
            let mut page = [1; PAGE_SIZE];
            page[..7].copy_from_slice(&[kind, 0, 0, 0, 1, 8, 0]);
            clear_gap(2, &mut page, pages_in(size));
            assert_eq!(page[100] == 0, is_cleared, "kind {kind} in {size} GiB");
        }
    }
}
