//! Page objects: a run of frames, each holding as many compressed pages as fit.
//!
//! ```text
//! frame = checksum: u64, format: u8, count: u16, (page: u32, length: u16, bytes)*, padding
//! ```
//!
//! Frames start at fixed offsets, so the index needs no offset or length for a page, and any frame
//! can be read and checked alone. Pages are compressed one by one, so a miss inflates only what it
//! needs and compaction inflates nothing. The checksum is seeded with the object's nonce and the
//! frame's number: the right bytes in the wrong place are corrupt too.

use std::sync::Arc;

use bucket::envelope::FORMAT;
use bytes::{Buf, BufMut, Bytes};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::page::{PAGE_SIZE, Page, PageNumber, ZEROS, copy_of};

/// What a miss fetches. Four pages fit even if they do not compress.
pub const FRAME_BYTES: usize = FRAME_PREFIX + 4 * (PAGE_PREFIX + PAGE_SIZE);
const CHECKSUM_BYTES: usize = 8;
const FRAME_PREFIX: usize = CHECKSUM_BYTES + 3;
const PAGE_PREFIX: usize = 6;

/// A page as stored: compressed, unless that is no smaller.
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
        let bytes = if length < PAGE_SIZE { &room[..length] } else { &page[..] };
        Self { number, bytes: Bytes::copy_from_slice(bytes) }
    }

    pub fn inflate(&self) -> Option<Page> {
        if self.bytes.len() == PAGE_SIZE {
            return Some(copy_of(&self.bytes));
        }
        let mut page = copy_of(&ZEROS[..]);
        let length = lz4_flex::block::decompress_into(&self.bytes, Arc::get_mut(&mut page)?).ok()?;
        (length == PAGE_SIZE).then_some(page)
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

/// Returns the object, and the frame that each page went in.
pub fn pack(nonce: u64, mut pages: &[Packed], frame_pages: usize) -> (Bytes, Vec<u16>) {
    let size = pages.iter().map(|page| PAGE_PREFIX + page.bytes.len()).sum::<usize>();
    let (mut object, mut frames) = (Vec::with_capacity(size + size / 4), Vec::with_capacity(pages.len()));
    while !pages.is_empty() {
        let start = object.len();
        let frame = u16::try_from(start / FRAME_BYTES).expect("an object is far below 1 GiB");
        let mut used = FRAME_PREFIX;
        let fits = |page: &&Packed| {
            used += PAGE_PREFIX + page.bytes.len();
            used <= FRAME_BYTES
        };
        let count = pages.iter().take(frame_pages).take_while(fits).count();
        object.put_bytes(0, CHECKSUM_BYTES);
        object.put_u8(FORMAT);
        object.put_u16_le(count as u16);
        for page in pages.split_off(..count).expect("counted above") {
            object.put_u32_le(page.number);
            object.put_u16_le(page.bytes.len() as u16);
            object.put_slice(&page.bytes);
            frames.push(frame);
        }
        if !pages.is_empty() {
            object.resize(start + FRAME_BYTES, 0);
        }
        let (sum, content) = object[start..].split_at_mut(CHECKSUM_BYTES);
        sum.copy_from_slice(&checksum(nonce, frame.into(), content));
    }
    (object.into(), frames)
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
            .ok_or_else(|| format!("frame {frame} is not in format {FORMAT}"))?;
    }
    let ordered = pages.is_sorted_by(|earlier, later| earlier.number < later.number);
    if ordered { Ok(pages) } else { Err("its pages are out of order".into()) }
}

fn read_frame(mut content: Bytes, pages: &mut Vec<Packed>) -> Option<()> {
    content.try_get_u8().ok().filter(|&format| format == FORMAT)?;
    for _ in 0..content.try_get_u16_le().ok()? {
        let (number, length) = (content.try_get_u32_le().ok()?, content.try_get_u16_le().ok()?.into());
        let bytes = (length <= content.len()).then(|| content.split_to(length))?;
        pages.push(Packed { number, bytes });
    }
    Some(())
}
