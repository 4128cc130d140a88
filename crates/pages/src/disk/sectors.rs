//! How a piece lies in its slot: in sectors, each of which can be read and checked alone.
//!
//! ```text
//! sector = 504 bytes of the piece, checksum: u64          the checksum is seeded with the piece's tag and the sector's number
//! ```

use std::ops::Range;

use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::Tag;
use crate::frame::FRAME_BYTES;

/// The least that a device reads.
const SECTOR_BYTES: usize = 512;
const CONTENT_BYTES: usize = SECTOR_BYTES - size_of::<u64>();
pub const SLOT_BYTES: usize = FRAME_BYTES.div_ceil(CONTENT_BYTES) * SECTOR_BYTES;

/// The tags of one object's pieces differ in their lowest bits, so the sector's number goes into the highest.
fn checksum(tag: Tag, sector: usize, content: &[u8]) -> [u8; 8] {
    xxh3_64_with_seed(content, tag ^ (sector as u64) << 56).to_le_bytes()
}

/// Replaces `slot` with the sectors of a piece.
pub fn seal(tag: Tag, piece: &[u8], slot: &mut Vec<u8>) {
    slot.clear();
    for (sector, content) in piece.chunks(CONTENT_BYTES).enumerate() {
        let start = slot.len();
        slot.extend(content);
        slot.resize(start + CONTENT_BYTES, 0);
        slot.extend(checksum(tag, sector, &slot[start..]));
    }
}

/// Some bytes of a piece, and where that was when we looked.
pub struct Place {
    pub tag: Tag,
    pub slot: usize,
    pub part: Range<usize>,
}

impl Place {
    fn sectors(&self) -> Range<usize> {
        self.part.start / CONTENT_BYTES..self.part.end.div_ceil(CONTENT_BYTES)
    }

    /// Of its sectors, in the file.
    pub fn offset(&self) -> u64 {
        (self.slot * SLOT_BYTES + self.sectors().start * SECTOR_BYTES) as u64
    }

    pub fn stored_bytes(&self) -> usize {
        self.sectors().len() * SECTOR_BYTES
    }

    /// Its bytes, if `stored` begins with its sectors and they are sound.
    pub fn open(&self, stored: &[u8]) -> Option<Vec<u8>> {
        let mut bytes = Vec::with_capacity(self.part.len());
        for (number, sector) in self.sectors().zip(stored.get(..self.stored_bytes())?.chunks(SECTOR_BYTES)) {
            let ((content, sum), first) = (sector.split_at(CONTENT_BYTES), number * CONTENT_BYTES);
            if sum != checksum(self.tag, number, content) {
                return None;
            }
            bytes.extend(
                &content[self.part.start.saturating_sub(first)..CONTENT_BYTES.min(self.part.end - first)],
            );
        }
        Some(bytes)
    }
}
