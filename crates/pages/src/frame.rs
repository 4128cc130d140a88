//! Page objects: a run of frames, each holding as many compressed pages as fit.
//!
//! ```text
//! frame  = checksum: u64, format: u8, count: u16, record*, padding
//! record = page: u32, length: u16, checksum: u32, bytes, padding
//! ```
//!
//! Frames start at fixed offsets, so they are the unit of the disk cache, and any frame can be read and checked
//! alone. So can any record, for when the link has no room for a whole frame. Pages are compressed one by one, so a
//! miss inflates only what it needs and compaction inflates nothing. Checksums are seeded with the object's nonce
//! and the number of the frame or page: the right bytes in the wrong place are corrupt too.

use std::{cell::RefCell, ops::Range, sync::Arc};

use bucket::format;
use bytes::{Buf, BufMut, Bytes};
use xxhash_rust::xxh3::xxh3_64_with_seed;
use zstd::{
    bulk::{Compressor, Decompressor},
    zstd_safe::MAGICNUMBER,
};

use crate::{
    columns,
    page::{PAGE_SIZE, Page, PageNumber, ZEROS, copy_of},
};

/// Four pages fit even if they do not compress.
pub const FRAME_BYTES: usize = FRAME_PREFIX + 4 * record_bytes(PAGE_SIZE);
/// A record's length is a multiple of this, so that the index can hold it in one byte.
pub const RECORD_UNIT: u16 = 32;
const CHECKSUM_BYTES: usize = 8;
const FRAME_PREFIX: usize = CHECKSUM_BYTES + 3;
const PAGE_PREFIX: usize = 10;

const fn record_bytes(page_bytes: usize) -> usize {
    (PAGE_PREFIX + page_bytes).next_multiple_of(RECORD_UNIT as usize)
}

/// Where a record is in its object.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Span {
    pub frame: u16,
    /// From the start of the frame.
    pub start: u16,
    pub length: u16,
}

impl Span {
    pub fn range(&self) -> Range<u64> {
        let start = u64::from(self.frame) * FRAME_BYTES as u64 + u64::from(self.start);
        start..start + u64::from(self.length)
    }
}

thread_local! {
    static COMPRESSOR: RefCell<Compressor<'static>> = RefCell::new(Compressor::new(1).expect("that is a level"));
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
}

/// A page as stored: compressed, unless that is no smaller. No LZ4 block begins as a Zstandard frame does, since its
/// first match would then lie before its start. A Zstandard frame that is longer than a page holds its [columns].
#[derive(Clone)]
pub struct Packed {
    pub number: PageNumber,
    pub bytes: Bytes,
}

impl Packed {
    pub fn new(number: PageNumber, page: &Page) -> Self {
        let mut room = [0; lz4_flex::block::get_maximum_output_size(PAGE_SIZE)];
        let length =
            lz4_flex::block::compress_into(&page[..], &mut room).expect("there is room for the worst");
        Self::of(number, page, &room[..length])
    }

    /// Smaller, and slower. It is for snapshots, which no commit waits for.
    pub fn tightly(number: PageNumber, page: &Page) -> Self {
        let arranged = columns::arrange(page);
        let plain = arranged.as_ref().map_or(&page[..], |it| it);
        let packed = COMPRESSOR.with_borrow_mut(|it| it.compress(plain));
        Self::of(number, page, packed.as_deref().unwrap_or(&page[..]))
    }

    fn of(number: PageNumber, page: &Page, packed: &[u8]) -> Self {
        let bytes = if packed.len() < PAGE_SIZE { packed } else { &page[..] };
        Self { number, bytes: Bytes::copy_from_slice(bytes) }
    }

    pub fn inflate(&self) -> Option<Page> {
        if self.bytes.len() == PAGE_SIZE {
            return Some(copy_of(&self.bytes));
        }
        let mut page = copy_of(&ZEROS[..]);
        let room = Arc::get_mut(&mut page)?;
        if !self.bytes.starts_with(&MAGICNUMBER.to_le_bytes()) {
            return (lz4_flex::block::decompress_into(&self.bytes, room).ok()? == PAGE_SIZE).then_some(page);
        }
        let mut plain = [0; columns::BYTES];
        match DECOMPRESSOR.with_borrow_mut(|it| it.decompress_to_buffer(&self.bytes, &mut plain[..])).ok()? {
            PAGE_SIZE => room.copy_from_slice(&plain[..PAGE_SIZE]),
            columns::BYTES => columns::restore(&plain, room)?,
            _ => return None,
        }
        Some(page)
    }
}

/// The floor of [`weight`], which bounds what a manifest's pages can take in memory.
pub const LEAST_WEIGHT: usize = PAGE_SIZE / 16;

/// What a page adds to a manifest.
pub fn weight(page: &Page) -> usize {
    Packed::new(0, page).bytes.len().max(LEAST_WEIGHT)
}

fn checksum(nonce: u64, frame: usize, content: &[u8]) -> [u8; CHECKSUM_BYTES] {
    xxh3_64_with_seed(content, nonce.wrapping_add(frame as u64)).to_le_bytes()
}

fn record_checksum(nonce: u64, number: PageNumber, bytes: &[u8]) -> u32 {
    xxh3_64_with_seed(bytes, nonce.wrapping_add(number.into())) as u32
}

/// Returns the object, and where each page went.
pub fn pack(nonce: u64, mut pages: &[Packed], frame_pages: usize) -> (Bytes, Vec<Span>) {
    let size = pages.iter().map(|page| record_bytes(page.bytes.len())).sum::<usize>();
    let (mut object, mut spans) = (Vec::with_capacity(size + size / 4), Vec::with_capacity(pages.len()));
    while !pages.is_empty() {
        let start = object.len();
        let frame = u16::try_from(start / FRAME_BYTES).expect("an object is far below 1 GiB");
        let mut used = FRAME_PREFIX;
        let fits = |page: &&Packed| {
            used += record_bytes(page.bytes.len());
            used <= FRAME_BYTES
        };
        let count = pages.iter().take(frame_pages).take_while(fits).count();
        object.put_bytes(0, CHECKSUM_BYTES);
        object.put_u8(format::active());
        object.put_u16_le(count as u16);
        for page in pages.split_off(..count).expect("counted above") {
            let (at, length) = (object.len(), record_bytes(page.bytes.len()));
            spans.push(Span { frame, start: (at - start) as u16, length: length as u16 });
            object.put_u32_le(page.number);
            object.put_u16_le(page.bytes.len() as u16);
            object.put_u32_le(record_checksum(nonce, page.number, &page.bytes));
            object.put_slice(&page.bytes);
            object.resize(at + length, 0);
        }
        if !pages.is_empty() {
            object.resize(start + FRAME_BYTES, 0);
        }
        let (sum, content) = object[start..].split_at_mut(CHECKSUM_BYTES);
        sum.copy_from_slice(&checksum(nonce, frame.into(), content));
    }
    (object.into(), spans)
}

/// The pages, in order, of consecutive frames from `first` on. The error says what is wrong.
pub fn unpack(nonce: u64, first: usize, bytes: &Bytes) -> Result<Vec<Packed>, String> {
    let mut pages = Vec::new();
    for (frame, stored) in (first..).zip(bytes.chunks(FRAME_BYTES)) {
        let intact = |(sum, content): &(&[u8], &[u8])| *sum == checksum(nonce, frame, content);
        let Some((_, content)) = stored.split_at_checked(CHECKSUM_BYTES).filter(intact) else {
            return Err(format!("the checksum of frame {frame} is wrong"));
        };
        read_frame(bytes.slice_ref(content), &mut pages)
            .ok_or_else(|| format!("frame {frame} is in no format that we know"))?;
    }
    let ordered = pages.is_sorted_by(|earlier, later| earlier.number < later.number);
    if ordered { Ok(pages) } else { Err("its pages are out of order".into()) }
}

/// Every page that is in the object at `key`, live or dead, for those who search the bucket. None if it is no page object.
pub fn pages_in(key: &str, body: &Bytes) -> Vec<u8> {
    let nonce = key.rsplit('-').next().and_then(|last| u64::from_str_radix(last.get(..16)?, 16).ok());
    let stored = nonce.and_then(|nonce| unpack(nonce, 0, body).ok()).unwrap_or_default();
    stored.iter().filter_map(Packed::inflate).flat_map(|page| *page).collect()
}

fn read_frame(mut content: Bytes, pages: &mut Vec<Packed>) -> Option<()> {
    let format = content.try_get_u8().ok()?;
    format::stop_if_newer("an object of pages", format);
    format::is_known(format).then_some(())?;
    for _ in 0..content.try_get_u16_le().ok()? {
        pages.push(read_record(&mut content)?.0);
    }
    Some(())
}

/// The pages of consecutive [spans](Span) in one frame.
pub fn unpack_span(nonce: u64, mut bytes: Bytes) -> Result<Vec<Packed>, String> {
    let mut pages = Vec::new();
    while !bytes.is_empty() {
        let intact = read_record(&mut bytes)
            .filter(|(page, checksum)| *checksum == record_checksum(nonce, page.number, &page.bytes));
        pages.push(intact.ok_or("the checksum of a page is wrong")?.0);
    }
    Ok(pages)
}

/// The page in a [`Span`], if it is intact and has this `number`.
pub fn extract(nonce: u64, mut bytes: Bytes, number: PageNumber) -> Option<Page> {
    let (page, checksum) = read_record(&mut bytes)?;
    (checksum == record_checksum(nonce, number, &page.bytes)).then(|| page.inflate())?
}

fn read_record(content: &mut Bytes) -> Option<(Packed, u32)> {
    let (number, length) = (content.try_get_u32_le().ok()?, content.try_get_u16_le().ok()?.into());
    let checksum = content.try_get_u32_le().ok()?;
    let padded = record_bytes(length) - PAGE_PREFIX;
    let mut bytes = (padded <= content.len()).then(|| content.split_to(padded))?;
    bytes.truncate(length);
    Some((Packed { number, bytes }, checksum))
}
