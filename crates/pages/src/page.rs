//! A page, and SQLite's file header, which is kept apart from page 1.

use std::sync::Arc;

pub const PAGE_SIZE: usize = 4096;
/// What a page takes in memory: its reference counts push it into the allocator's next size class.
pub const PAGE_FOOTPRINT: usize = PAGE_SIZE / 4 * 5;
pub const HEADER_SIZE: usize = 100;

/// Counted from 1, as SQLite does.
pub type PageNumber = u32;

/// Never changed once shared. Page 1 has zeros where the header belongs, so a file that merely
/// grows leaves it clean.
pub type Page = Arc<[u8; PAGE_SIZE]>;

pub type Header = [u8; HEADER_SIZE];

pub static ZEROS: account::Lazy<Page> = account::Lazy::new(|| Arc::new([0; PAGE_SIZE]));

/// Copies straight to the heap, where `Arc::new` would go by way of the stack.
pub fn copy_of(bytes: &[u8]) -> Page {
    Arc::<[u8]>::from(bytes).try_into().expect("a whole page")
}

/// The big-endian number at `offset`, which is how SQLite stores them.
pub fn number_at(bytes: &[u8], offset: usize) -> Option<u32> {
    Some(u32::from_be_bytes(*bytes.get(offset..)?.first_chunk()?))
}

pub fn set_number(bytes: &mut [u8], offset: usize, value: u32) {
    bytes[offset..offset + 4].copy_from_slice(&value.to_be_bytes());
}
