//! A temporary file on the cache's disk, for the sorts of a run that [spills](super::spill).
//!
//! That disk may give back anything, and a wrong sort would be a wrong index. So each block's checksum stays in memory.

use std::{fs::File, io, ops::Range, os::unix::fs::FileExt};

use xxhash_rust::xxh3::xxh3_64;

use super::{file::Refusal, spill::Spill};

/// As much as SQLite's sorter reads and writes at once.
const BLOCK_BYTES: usize = crate::PAGE_SIZE;

pub struct Temporary {
    file: File,
    /// Of each block, with zeros beyond the length. `None` for one that was never written.
    checksums: Vec<Option<u64>>,
    length: u64,
    is_spool: bool,
}

/// Each block that a range touches, with the range's part of the block, and of itself.
fn blocks(offset: u64, length: usize) -> impl Iterator<Item = (usize, Range<usize>, Range<usize>)> {
    let (start, end) = (offset as usize, offset as usize + length);
    (start / BLOCK_BYTES..end.div_ceil(BLOCK_BYTES)).map(move |block| {
        let first = block * BLOCK_BYTES;
        let (from, to) = (start.max(first), end.min(first + BLOCK_BYTES));
        (block, from - first..to - first, from - start..to - start)
    })
}

fn fail(error: io::Error) -> Refusal {
    Spill::with(|spill| _ = spill.disk_error.get_or_insert(error));
    Refusal::Spill
}

impl Temporary {
    /// `None` unless this thread's run spills, and the node has a disk that works.
    pub fn create() -> Option<Self> {
        let file = Spill::with(|spill| tempfile::tempfile_in(spill.folder.as_ref()?).ok())??;
        Some(Self { file, checksums: Vec::new(), length: 0, is_spool: false })
    }

    pub fn len(&self) -> u64 {
        self.length
    }

    fn block(&self, block: usize) -> Result<[u8; BLOCK_BYTES], Refusal> {
        let mut bytes = [0; BLOCK_BYTES];
        if let Some(&Some(checksum)) = self.checksums.get(block) {
            self.file.read_exact_at(&mut bytes, (block * BLOCK_BYTES) as u64).map_err(fail)?;
            if xxh3_64(&bytes) != checksum {
                return Err(fail(io::Error::other("it gave back other bytes than were written")));
            }
        }
        Ok(bytes)
    }

    pub fn read(&self, offset: u64, buffer: &mut [u8]) -> Result<(), Refusal> {
        account::spend_on(buffer.len())?;
        for (block, inside, part) in blocks(offset, buffer.len()) {
            buffer[part].copy_from_slice(&self.block(block)?[inside]);
        }
        if offset + buffer.len() as u64 > self.length { Err(Refusal::PastTheEnd) } else { Ok(()) }
    }

    pub fn write(&mut self, offset: u64, bytes: &[u8]) -> Result<(), Refusal> {
        account::spend_on(bytes.len())?;
        let growth = (offset + bytes.len() as u64).saturating_sub(self.length);
        let room = Spill::with(|spill| {
            let room = spill.room(self.is_spool);
            room.checked_sub(growth).map(|left| *room = left)
        });
        room.flatten().ok_or_else(|| fail(io::ErrorKind::QuotaExceeded.into()))?;
        self.length += growth;
        self.checksums.resize((self.length as usize).div_ceil(BLOCK_BYTES), None);
        for (block, inside, part) in blocks(offset, bytes.len()) {
            let mut whole = if inside.len() < BLOCK_BYTES { self.block(block)? } else { [0; BLOCK_BYTES] };
            whole[inside].copy_from_slice(&bytes[part]);
            self.file.write_all_at(&whole, (block * BLOCK_BYTES) as u64).map_err(fail)?;
            self.checksums[block] = Some(xxh3_64(&whole));
        }
        Ok(())
    }

    pub fn truncate(&mut self, length: u64) -> Result<(), Refusal> {
        let end = self.length.min(length.next_multiple_of(BLOCK_BYTES as u64));
        if length < end {
            self.write(length, &[0; BLOCK_BYTES][..(end - length) as usize])?;
        }
        self.length = self.length.min(length);
        self.checksums.truncate((self.length as usize).div_ceil(BLOCK_BYTES));
        Ok(())
    }
}

/// Such a file for the engine's own use. Once a call has given `None`, the run fails with the cause.
pub struct Spool(Temporary);

impl Spool {
    /// `None` unless this thread's run spills, and the node has a disk that works.
    pub fn create() -> Option<Self> {
        Temporary::create().map(|file| Self(Temporary { is_spool: true, ..file }))
    }

    /// Returns where they are.
    pub fn append(&mut self, bytes: &[u8]) -> Option<Range<u64>> {
        let start = self.0.len();
        self.0.write(start, bytes).ok().map(|()| start..self.0.len())
    }

    pub fn read(&self, place: Range<u64>) -> Option<Vec<u8>> {
        let mut bytes = vec![0; (place.end - place.start) as usize];
        self.0.read(place.start, &mut bytes).ok().map(|()| bytes)
    }
}

/// Each statement of a trigger has a spool of its own.
impl Drop for Spool {
    fn drop(&mut self) {
        Spill::with(|spill| *spill.room(true) += self.0.len());
    }
}
