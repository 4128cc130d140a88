//! A temporary file on the cache's disk, for the sorts of a run that [spills](super::spill).
//!
//! That disk may give back anything, and a wrong sort would be a wrong index. So each block's checksum stays in memory.
//! It may also be full, or hang, while the run holds its database's lock. So a block stays in memory until another thread has
//! written it, and counts there as it does on a node that has no disk.

use std::{
    collections::BTreeMap,
    fs::File,
    io::{self, IoSliceMut},
    ops::Range,
    os::unix::fs::FileExt,
    sync::Arc,
};

use account::Use;
use futures::FutureExt;
use xxhash_rust::xxh3::xxh3_64;

use super::{file::Refusal, spill::Spill};
use crate::PageStore;

/// As much as SQLite's sorter reads and writes at once.
const BLOCK_BYTES: usize = crate::PAGE_SIZE;
/// Enough to be worth changing threads for. A smaller file never reaches the disk.
const BATCH_BLOCKS: usize = 64;

type Block = [u8; BLOCK_BYTES];

pub struct Temporary {
    store: Arc<PageStore>,
    /// It is made with the first batch. A thread that is still reading or writing it has a share.
    file: Option<Arc<File>>,
    /// Of each block in the file, with zeros beyond the length. `None` for one that was never written there.
    checksums: Vec<Option<u64>>,
    /// These take the place of the file's.
    unwritten: BTreeMap<usize, Box<Block>>,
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
    /// `None` unless this thread's run spills, and the node has a folder for its cache.
    pub fn create() -> Option<Self> {
        let store = Spill::with(|spill| spill.store.clone()).filter(|store| store.folder.is_some())?;
        Some(Self {
            store,
            file: None,
            checksums: Vec::new(),
            unwritten: BTreeMap::new(),
            length: 0,
            is_spool: false,
        })
    }

    pub fn len(&self) -> u64 {
        self.length
    }

    fn block(&self, block: usize) -> Result<Block, Refusal> {
        let mut bytes = [0; BLOCK_BYTES];
        if let Some(unwritten) = self.unwritten.get(&block) {
            bytes = **unwritten;
        } else if let (Some(&Some(checksum)), Some(file)) = (self.checksums.get(block), &self.file) {
            let (offset, flags) = ((block * BLOCK_BYTES) as u64, self.store.without_waiting());
            if rustix::io::preadv2(file, &mut [IoSliceMut::new(&mut bytes)], offset, flags) != Ok(BLOCK_BYTES)
            {
                let file = file.clone();
                let read = move || file.read_exact_at(&mut bytes, offset).map(|()| bytes);
                let read = account::uncharged(|| self.store.await_temporary(read));
                account::review()?;
                bytes = read.map_err(fail)?;
            }
            if xxh3_64(&bytes) != checksum {
                return Err(fail(io::Error::other("it gave back other bytes than were written")));
            }
        }
        Ok(bytes)
    }

    /// Moves batches to the disk for as long as it takes them.
    fn flush(&mut self) {
        // A write that we gave up on could still land on top of a later one.
        let is_busy = self.file.as_ref().is_some_and(|file| Arc::strong_count(file) > 1);
        while !is_busy && !self.store.is_temporary_overdue() && self.unwritten.len() >= BATCH_BLOCKS {
            let Ok(file) = account::uncharged(|| self.write_batch()) else { return };
            self.file = Some(file);
            for (block, bytes) in std::iter::from_fn(|| self.unwritten.pop_first()).take(BATCH_BLOCKS) {
                self.checksums[block] = Some(xxh3_64(&*bytes));
            }
            account::attribute(-((BATCH_BLOCKS * BLOCK_BYTES) as isize), Use::Scratch);
        }
    }

    fn write_batch(&self) -> io::Result<Arc<File>> {
        let mut runs: Vec<(usize, Vec<u8>)> = Vec::new();
        for (block, bytes) in self.unwritten.iter().take(BATCH_BLOCKS) {
            match runs.last_mut() {
                Some((start, run)) if *start + run.len() == block * BLOCK_BYTES => run.extend(**bytes),
                _ => runs.push((block * BLOCK_BYTES, bytes.to_vec())),
            }
        }
        let (file, folder) = (self.file.clone(), self.store.folder.clone().unwrap_or_default());
        self.store.await_temporary(move || {
            let file = file.map_or_else(|| tempfile::tempfile_in(folder).map(Arc::new), Ok)?;
            runs.iter().try_for_each(|(start, run)| file.write_all_at(run, *start as u64)).map(|()| file)
        })
    }

    fn forget_unwritten_from(&mut self, block: usize) {
        let count = self.unwritten.split_off(&block).len();
        account::attribute(-((count * BLOCK_BYTES) as isize), Use::Scratch);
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
            if self.unwritten.insert(block, Box::new(whole)).is_none() {
                account::attribute(BLOCK_BYTES as isize, Use::Scratch);
                if self.unwritten.len().is_multiple_of(BATCH_BLOCKS) {
                    self.flush();
                }
                account::review()?;
            }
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
        self.forget_unwritten_from(self.checksums.len());
        Ok(())
    }
}

impl Drop for Temporary {
    fn drop(&mut self) {
        self.forget_unwritten_from(0);
        // Closing it frees its blocks, which waits for the disk.
        if let Some(file) = self.file.take() {
            account::uncharged(|| self.store.host.offload(move || drop(file)).now_or_never());
        }
    }
}

/// Such a file for the engine's own use. Once a call has given `None`, the run fails with the cause.
pub struct Spool(Temporary);

impl Spool {
    /// `None` unless this thread's run spills, and the node has a folder for its cache.
    pub fn create() -> Option<Self> {
        let mut file = Temporary::create()?;
        file.is_spool = true;
        Some(Self(file))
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
