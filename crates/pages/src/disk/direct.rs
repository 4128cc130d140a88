//! Many small reads in one system call, past the kernel's cache.
//!
//! Through that cache, each read takes whole blocks of 4 KB, memory that must later be reclaimed, and a call to the device of
//! its own. A sandbox may refuse io_uring, and a file system may refuse direct reads, so the caller must have another way.

#![allow(unsafe_code)]

use std::{
    cell::RefCell,
    fs::File,
    io,
    os::{fd::AsRawFd, unix::fs::OpenOptionsExt},
    path::Path,
};

use io_uring::{IoUring, opcode, types::Fd};
use rustix::fs::{AtFlags, OFlags, StatxFlags, statx};

use super::sectors::Place;

const RING_ENTRIES: usize = 128;
/// It suits any device, and any kernel's demands of a buffer.
const BLOCK_BYTES: usize = 4096;

thread_local! {
    static RING: RefCell<Option<IoUring>> = RefCell::new(open_ring().ok());
}

/// From Linux 6.1 on, the thread can be woken once for the whole batch.
fn open_ring() -> io::Result<IoUring> {
    let entries = RING_ENTRIES as u32;
    IoUring::builder()
        .setup_single_issuer()
        .setup_defer_taskrun()
        .build(entries)
        .or_else(|_| IoUring::new(entries))
}

pub struct Direct {
    file: File,
    /// Of each read's offset and length.
    unit: usize,
}

impl Direct {
    pub fn open(path: &Path) -> io::Result<Self> {
        let file = File::options().read(true).custom_flags(OFlags::DIRECT.bits() as i32).open(path)?;
        let unit =
            statx(&file, "", AtFlags::EMPTY_PATH, StatxFlags::DIOALIGN).map(|it| it.stx_dio_offset_align);
        let unit = unit.ok().filter(|unit| *unit > 0).map_or(BLOCK_BYTES, |unit| unit as usize);
        Ok(Self { file, unit })
    }

    /// Blocks until all are read. Fills in those that are sound.
    pub fn read(&self, places: &[&Place], found: &mut [Option<Vec<u8>>]) {
        RING.with_borrow_mut(|slot| {
            for (places, found) in places.chunks(RING_ENTRIES).zip(found.chunks_mut(RING_ENTRIES)) {
                let Some(ring) = slot else { return };
                if self.read_batch(ring, places, found).is_err() {
                    *slot = None;
                }
            }
        })
    }

    /// After an error the ring must not be used again.
    fn read_batch(
        &self,
        ring: &mut IoUring,
        places: &[&Place],
        found: &mut [Option<Vec<u8>>],
    ) -> io::Result<()> {
        let lead = |place: &Place| place.offset() as usize % self.unit;
        let length = |place: &Place| (lead(place) + place.stored_bytes()).next_multiple_of(self.unit);
        let room = places.iter().map(|place| length(place)).max().unwrap_or(0).next_multiple_of(BLOCK_BYTES);
        // It is freed only once the kernel has answered for every read.
        let mut buffer = std::mem::ManuallyDrop::new(vec![0_u8; places.len() * room + BLOCK_BYTES]);
        let (base, file) = (buffer.as_mut_ptr(), Fd(self.file.as_raw_fd()));
        let start = |at: usize| base.addr().next_multiple_of(BLOCK_BYTES) - base.addr() + at * room;
        for (at, place) in places.iter().enumerate() {
            let read = opcode::Read::new(file, base.wrapping_add(start(at)), length(place) as u32);
            let entry = read.offset(place.offset() - lead(place) as u64).build().user_data(at as u64);
            // SAFETY: each read has its own part of the buffer, which nothing touches or frees until all have ended.
            unsafe { ring.submission().push(&entry) }.map_err(io::Error::other)?;
        }
        let mut ended = Vec::with_capacity(places.len());
        while ended.len() < places.len() {
            match ring.submit_and_wait(places.len() - ended.len()) {
                Err(error) if error.kind() != io::ErrorKind::Interrupted => return Err(error),
                _ => ended.extend(ring.completion().map(|it| (it.user_data() as usize, it.result()))),
            }
        }
        let buffer = std::mem::ManuallyDrop::into_inner(buffer);
        for (at, result) in ended {
            let read = &buffer[start(at)..][..result.max(0) as usize];
            found[at] = read.get(lead(places[at])..).and_then(|stored| places[at].open(stored));
        }
        Ok(())
    }
}
