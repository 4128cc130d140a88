//! The disk cache: a file of equal slots, each holding a frame-sized piece of an object.
//!
//! ```text
//! frames: slot = sector*                each with a checksum that is seeded with the piece's tag
//! tags:   tag: u64 for each slot        so that a restart reads 0.05% of the cache, not all of it
//! ```
//!
//! A sector is believed only if its checksum holds for the piece that was asked for. Nonces are random and objects
//! never change, so nothing else matters: a slot that is torn, being overwritten, left by another cluster or shared
//! with another process is simply a miss. Hence no syncs, no lock around I/O, and no errors.

mod direct;
mod records;
mod sectors;

use std::{
    fs::{self, File},
    io::{self, Read},
    ops::Range,
    os::unix::fs::{FileExt, OpenOptionsExt},
    path::Path,
    sync::OnceLock,
};

use bytes::Bytes;
use host::Map;
use parking_lot::Mutex;
use rustix::io::ReadWriteFlags;

use self::{
    direct::Direct,
    records::Records,
    sectors::{Place, SLOT_BYTES},
};
use crate::frame::FRAME_BYTES;

const TAG_BYTES: usize = size_of::<Tag>();
const TMPFS_MAGIC: u64 = 0x0102_1994;

/// Names a piece: its object's nonce plus its position in the object.
type Tag = u64;
const VACANT: Tag = 0;

#[derive(Default)]
pub struct Disk {
    /// Set once what an earlier process left has been found. Until then the cache is empty, and stays so.
    files: OnceLock<Files>,
    slots: Mutex<Slots>,
    records: Records,
}

struct Files {
    frames: File,
    direct: Option<Direct>,
    directory: File,
    /// In slots.
    capacity: usize,
    /// Makes a read fail if it would have to wait for the device.
    without_waiting: ReadWriteFlags,
}

/// Which piece is where. Slots are replaced by the clock algorithm.
#[derive(Default)]
struct Slots {
    by_tag: Map<Tag, u32>,
    tags: Vec<Tag>,
    /// Whether each slot was read since the hand last passed.
    was_read: Vec<bool>,
    free: Vec<u32>,
    hand: usize,
}

fn tags(nonce: u64, range: &Range<u64>) -> impl Iterator<Item = Tag> {
    let frame = FRAME_BYTES as u64;
    (range.start / frame..range.end.div_ceil(frame)).map(move |piece| nonce.wrapping_add(piece))
}

fn offset(slot: usize) -> u64 {
    (slot * SLOT_BYTES) as u64
}

impl Disk {
    /// Without a size, the cache may take half of the space that it and the file system's free space add up to.
    pub fn open(&self, folder: &Path, bytes: Option<u64>) -> io::Result<()> {
        fs::create_dir_all(folder)?;
        let open = |name| {
            File::options()
                .read(true)
                .write(true)
                .create(true)
                .truncate(false)
                .mode(0o600)
                .open(folder.join(name))
        };
        // Release 0.2.0 kept its tags there, for slots of another form. Each would pass for present until it was read.
        if fs::remove_file(folder.join("directory")).is_ok() {
            open("tags")?.set_len(0)?;
        }
        let (frames, directory) = (open("frames")?, open("tags")?);
        let (length, system) = (frames.metadata()?.len(), rustix::fs::fstatfs(&frames)?);
        let bytes = bytes.unwrap_or((length + system.f_bavail * system.f_bsize as u64) / 2);
        let capacity = (bytes / (SLOT_BYTES + TAG_BYTES) as u64).min(u32::MAX.into()) as usize;
        let used = (length as usize).div_ceil(SLOT_BYTES).min(capacity);
        frames.set_len(length.min(offset(capacity)))?;
        directory.set_len((used * TAG_BYTES) as u64)?;
        // Neighbouring slots have nothing to do with each other, so the kernel should not read ahead.
        let _ = rustix::fs::fadvise(&frames, 0, None, rustix::fs::Advice::Random);

        let (mut slots, mut entries) = (Slots::default(), io::BufReader::new(&directory));
        for _ in 0..used {
            let mut tag = [0; TAG_BYTES];
            entries.read_exact(&mut tag)?;
            let slot = slots.grow();
            slots.fill(slot, Tag::from_le_bytes(tag));
        }
        *self.slots.lock() = slots;
        // Files in tmpfs never wait for a device, and refuse the flag.
        let is_in_memory = system.f_type as u64 == TMPFS_MAGIC;
        let without_waiting = if is_in_memory { ReadWriteFlags::empty() } else { ReadWriteFlags::NOWAIT };
        let direct = Direct::open(&folder.join("frames")).ok();
        self.files.get_or_init(|| Files { frames, direct, directory, capacity, without_waiting });
        Ok(())
    }

    pub fn used_bytes(&self) -> u64 {
        offset(self.slots.lock().by_tag.len())
    }

    pub fn without_waiting(&self) -> Option<ReadWriteFlags> {
        self.files.get().map(|files| files.without_waiting)
    }

    pub fn capacity_bytes(&self) -> Option<u64> {
        self.files.get().map(|files| offset(files.capacity))
    }

    /// Whether a read is worth trying, which counts as a use. Ranges start on a frame, and end on one or with the object.
    pub fn has(&self, nonce: u64, range: &Range<u64>) -> bool {
        let mut slots = self.slots.lock();
        tags(nonce, range).all(|tag| slots.touch(tag).is_some())
    }

    /// For a range within one piece. It counts as a use.
    fn locate(&self, nonce: u64, range: &Range<u64>) -> Option<Place> {
        let (tag, skipped) = (tags(nonce, range).next()?, range.start as usize % FRAME_BYTES);
        let part = skipped..skipped + (range.end - range.start) as usize;
        (part.end <= FRAME_BYTES).then_some(Place { tag, slot: self.slots.lock().touch(tag)?, part })
    }

    /// Blocks. A slot that fails is given up.
    fn read_place(&self, files: &Files, place: &Place) -> Option<Vec<u8>> {
        let mut stored = vec![0; place.stored_bytes()];
        let bytes =
            files.frames.read_exact_at(&mut stored, place.offset()).ok().and_then(|()| place.open(&stored));
        if bytes.is_none() {
            self.slots.lock().release(place.tag);
        }
        bytes
    }

    /// Blocks.
    pub fn read(&self, nonce: u64, range: &Range<u64>) -> Option<Bytes> {
        let (files, mut bytes) = (self.files.get()?, Vec::with_capacity((range.end - range.start) as usize));
        for start in range.clone().step_by(FRAME_BYTES) {
            let place = self.locate(nonce, &(start..range.end.min(start + FRAME_BYTES as u64)))?;
            bytes.extend(self.read_place(files, &place)?);
        }
        Some(bytes.into())
    }

    /// Blocks.
    pub fn write(&self, nonce: u64, start: u64, bytes: &[u8]) {
        let Some(files) = self.files.get() else { return };
        let mut stored = Vec::with_capacity(SLOT_BYTES);
        for (tag, piece) in tags(nonce, &(start..start + bytes.len() as u64)).zip(bytes.chunks(FRAME_BYTES)) {
            let Some(slot) = self.slots.lock().claim(tag, files.capacity) else { continue };
            sectors::seal(tag, piece, &mut stored);
            let written = files.frames.write_all_at(&stored, offset(slot));
            let listed = written
                .and_then(|()| files.directory.write_all_at(&tag.to_le_bytes(), (slot * TAG_BYTES) as u64));
            self.slots.lock().fill(slot, if listed.is_ok() { tag } else { VACANT });
        }
    }

    /// Frees the slots of an object that is no longer needed, so that they are reused first.
    pub fn forget(&self, nonce: u64, length: u64) {
        let mut slots = self.slots.lock();
        tags(nonce, &(0..length)).for_each(|tag| slots.release(tag));
    }
}

impl Slots {
    fn touch(&mut self, tag: Tag) -> Option<usize> {
        let slot = *self.by_tag.get(&tag)? as usize;
        self.was_read[slot] = true;
        Some(slot)
    }

    fn grow(&mut self) -> usize {
        self.tags.push(VACANT);
        self.was_read.push(false);
        self.tags.len() - 1
    }

    /// Ends a claim.
    fn fill(&mut self, slot: usize, tag: Tag) {
        if tag == VACANT || self.by_tag.contains_key(&tag) {
            return self.free.push(slot as u32);
        }
        self.by_tag.insert(tag, slot as u32);
        (self.tags[slot], self.was_read[slot]) = (tag, false);
    }

    fn release(&mut self, tag: Tag) {
        if let Some(slot) = self.by_tag.remove(&tag) {
            self.tags[slot as usize] = VACANT;
            self.free.push(slot);
        }
    }

    /// A slot to write `tag` in, unless it has one already. Nobody else sees the slot until it is filled.
    fn claim(&mut self, tag: Tag, capacity: usize) -> Option<usize> {
        if self.by_tag.contains_key(&tag) {
            return None;
        } else if self.free.is_empty() && self.tags.len() < capacity {
            return Some(self.grow());
        }
        while self.free.is_empty() && !self.by_tag.is_empty() {
            self.hand = (self.hand + 1) % capacity;
            if !std::mem::take(&mut self.was_read[self.hand]) {
                self.release(self.tags[self.hand]);
            }
        }
        self.free.pop().map(|slot| slot as usize)
    }
}
