//! The disk cache: one file of equal slots, each holding a frame-sized piece of an object.
//!
//! ```text
//! slot = checksum: u64, nonce: u64, piece: u32, length: u32, bytes
//! ```
//!
//! A slot is believed only if its checksum holds and it names the piece that was asked for. Nonces
//! are random and objects never change, so nothing else matters: a slot that is torn, being
//! overwritten, left by another cluster or shared with another process is simply a miss. Hence no
//! syncs, no lock around I/O, and no errors. Every method but `has` and `forget` blocks.

use std::{
    fs::{self, File},
    io,
    ops::Range,
    os::unix::fs::{FileExt, OpenOptionsExt},
    path::Path,
    sync::OnceLock,
};

use bytes::{Buf, BufMut, Bytes};
use host::Map;
use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_64;

use crate::frame::FRAME_BYTES;

const SLOT_PREFIX: usize = 24;
const SLOT_BYTES: usize = SLOT_PREFIX + FRAME_BYTES;

/// An object's nonce, and which frame-sized piece of it.
type Piece = (u64, u32);

pub struct Disk {
    /// Set once what an earlier process left has been found.
    file: OnceLock<File>,
    capacity: usize,
    slots: Mutex<Slots>,
}

#[derive(Default)]
struct Slots {
    by_piece: Map<Piece, usize>,
    /// Each slot's piece, and whether it was read since the hand last passed.
    occupants: Vec<Option<(Piece, bool)>>,
    free: Vec<usize>,
    hand: usize,
}

fn pieces(nonce: u64, range: &Range<u64>) -> impl Iterator<Item = Piece> {
    let frame = FRAME_BYTES as u64;
    (range.start / frame..range.end.div_ceil(frame)).map(move |piece| (nonce, piece as u32))
}

fn offset(slot: usize) -> u64 {
    (slot * SLOT_BYTES) as u64
}

/// Returns the checksum, the piece and its length.
fn parse_prefix(mut prefix: &[u8]) -> (u64, Piece, usize) {
    (prefix.get_u64_le(), (prefix.get_u64_le(), prefix.get_u32_le()), prefix.get_u32_le() as usize)
}

impl Disk {
    pub fn new(bytes: u64) -> Self {
        Self {
            file: OnceLock::new(),
            capacity: (bytes / SLOT_BYTES as u64) as usize,
            slots: Mutex::default(),
        }
    }

    /// Until this has succeeded, the cache is empty and stays so.
    pub fn open(&self, folder: &Path) -> io::Result<()> {
        fs::create_dir_all(folder)?;
        let mut options = File::options();
        let file = options.read(true).write(true).create(true).mode(0o600).open(folder.join("frames"))?;
        let length = file.metadata()?.len().min(offset(self.capacity));
        file.set_len(length)?;
        let mut slots = Slots::default();
        for slot in 0..(length as usize).div_ceil(SLOT_BYTES) {
            let mut prefix = [0; SLOT_PREFIX];
            let found = file.read_exact_at(&mut prefix, offset(slot)).map(|()| parse_prefix(&prefix));
            slots.occupants.push(None);
            match found {
                Ok((_, piece, 1..=FRAME_BYTES)) if !slots.by_piece.contains_key(&piece) => {
                    slots.fill(slot, piece)
                }
                _ => slots.free.push(slot),
            }
        }
        *self.slots.lock() = slots;
        self.file.get_or_init(|| file);
        Ok(())
    }

    pub fn used_bytes(&self) -> u64 {
        offset(self.slots.lock().by_piece.len())
    }

    pub fn capacity_bytes(&self) -> Option<u64> {
        self.file.get().map(|_| offset(self.capacity))
    }

    pub fn retain(&self, nonce: u64, piece: u32) -> bool {
        self.slots.lock().touch((nonce, piece)).is_some()
    }

    /// Whether a read is worth trying. Ranges start on a frame, and end on one or with the object.
    pub fn has(&self, nonce: u64, range: &Range<u64>) -> bool {
        let slots = self.slots.lock();
        pieces(nonce, range).all(|piece| slots.by_piece.contains_key(&piece))
    }

    pub fn read(&self, nonce: u64, range: &Range<u64>) -> Option<Bytes> {
        let (file, wanted) = (self.file.get()?, (range.end - range.start) as usize);
        let (mut bytes, mut buffer) = (Vec::with_capacity(wanted), vec![0; SLOT_BYTES]);
        for piece in pieces(nonce, range) {
            let slot = self.slots.lock().touch(piece)?;
            let length = FRAME_BYTES.min(wanted - bytes.len());
            let stored = &mut buffer[..SLOT_PREFIX + length];
            let read = file.read_exact_at(stored, offset(slot));
            if read.is_err() || parse_prefix(stored) != (xxh3_64(&stored[8..]), piece, length) {
                self.slots.lock().release(piece);
                return None;
            }
            bytes.extend_from_slice(&stored[SLOT_PREFIX..]);
        }
        Some(bytes.into())
    }

    pub fn write(&self, nonce: u64, start: u64, bytes: &[u8]) {
        let Some(file) = self.file.get().filter(|_| self.capacity > 0) else { return };
        let mut stored = Vec::with_capacity(SLOT_BYTES);
        for (piece, bytes) in
            pieces(nonce, &(start..start + bytes.len() as u64)).zip(bytes.chunks(FRAME_BYTES))
        {
            let Some(slot) = self.slots.lock().claim(piece, self.capacity) else { continue };
            stored.clear();
            stored.put_u64_le(0);
            stored.put_u64_le(piece.0);
            stored.put_u32_le(piece.1);
            stored.put_u32_le(bytes.len() as u32);
            stored.put_slice(bytes);
            let checksum = xxh3_64(&stored[8..]);
            stored[..8].copy_from_slice(&checksum.to_le_bytes());
            if file.write_all_at(&stored, offset(slot)).is_err() {
                return self.slots.lock().release(piece);
            }
        }
    }

    /// Frees the slots of an object that is no longer needed, so that they are reused first.
    pub fn forget(&self, nonce: u64, length: u64) {
        let mut slots = self.slots.lock();
        pieces(nonce, &(0..length)).for_each(|piece| slots.release(piece));
    }
}

impl Slots {
    fn touch(&mut self, piece: Piece) -> Option<usize> {
        let slot = *self.by_piece.get(&piece)?;
        self.occupants[slot] = Some((piece, true));
        Some(slot)
    }

    fn fill(&mut self, slot: usize, piece: Piece) {
        self.by_piece.insert(piece, slot);
        self.occupants[slot] = Some((piece, false));
    }

    fn release(&mut self, piece: Piece) {
        if let Some(slot) = self.by_piece.remove(&piece) {
            self.occupants[slot] = None;
            self.free.push(slot);
        }
    }

    /// A slot for `piece`, unless it has one already.
    fn claim(&mut self, piece: Piece, capacity: usize) -> Option<usize> {
        if self.by_piece.contains_key(&piece) {
            return None;
        }
        if self.free.is_empty() && self.occupants.len() < capacity {
            self.free.push(self.occupants.len());
            self.occupants.push(None);
        }
        while self.free.is_empty() {
            self.hand = (self.hand + 1) % capacity;
            let (occupant, read) = self.occupants[self.hand].as_mut().expect("no slot is free");
            let occupant = *occupant;
            if !std::mem::take(read) {
                self.release(occupant);
            }
        }
        self.free.pop().inspect(|&slot| self.fill(slot, piece))
    }
}
