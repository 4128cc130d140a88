//! Spare root pages, which give a table the same root page in every database that has the same definitions.
//!
//! A prepared statement names root pages, so databases share statements only if those agree. SQLite takes a new root
//! from the end of the file or from its free list, and both depend on the data. Its auto-vacuum mode keeps roots
//! together instead, but at the price of pointer maps, which turn one split of an interior page into dozens of misses.
//!
//! So a new file sets some pages aside, and one is put at the head of the free list just before each tree is created.
//! Until then they are holes: they read as zeros, and take no room in memory, in the log or in a snapshot.

use std::ops::Range;

use crate::{
    Image,
    image::Version,
    page::{Header, PageNumber, ZEROS, number_at, set_number},
};

pub const PAGE_COUNT: usize = 28;
pub const FIRST_FREE_TRUNK: usize = 32;
pub const FREE_PAGES: usize = 36;
/// The first spare page and the one after the last. SQLite reserves these bytes, and neither reads nor changes them.
pub const BOUNDS: Range<usize> = 80..88;

fn field(header: &Header, offset: usize) -> u32 {
    number_at(header, offset).expect("within the header")
}

/// The spare pages that are left.
pub fn pages(header: &Header) -> Range<PageNumber> {
    field(header, BOUNDS.start)..field(header, BOUNDS.start + 4)
}

impl Image {
    pub fn spare_pages(&self) -> u32 {
        pages(&self.0.header).len() as u32
    }

    /// The descendant of this image that is longer by `count` spare root pages. A file gets them once.
    pub fn with_spare_roots(&self, count: u32) -> Image {
        let mut version = self.0.successor();
        let first = version.page_count + 1;
        version.page_count += count;
        set_number(&mut version.header, PAGE_COUNT, version.page_count);
        set_number(&mut version.header, BOUNDS.start, first);
        set_number(&mut version.header, BOUNDS.start + 4, first + count);
        version.into()
    }
}

impl Version {
    /// Makes the next spare page the first trunk of the free list, with no leaves, so SQLite allocates it next.
    /// Returns false if none is left.
    pub fn free_spare_page(&mut self) -> bool {
        let Some(number) = pages(&self.header).next() else { return false };
        let (mut trunk, free) = (ZEROS.clone(), field(&self.header, FREE_PAGES));
        set_number(&mut std::sync::Arc::make_mut(&mut trunk)[..], 0, field(&self.header, FIRST_FREE_TRUNK));
        set_number(&mut self.header, FIRST_FREE_TRUNK, number);
        set_number(&mut self.header, FREE_PAGES, free + 1);
        set_number(&mut self.header, BOUNDS.start, number + 1);
        self.write(number, trunk);
        true
    }
}
