//! Many small reads at once, past the kernel's cache.
//!
//! Through that cache, each read takes whole blocks of 4 KB, memory that must later be reclaimed, and a call to the device of
//! its own. These use Linux's native asynchronous I/O, which costs the same as io_uring, and which containers allow by default.
//! Any read may be refused, so the caller must have another way.

#![allow(unsafe_code)]

use std::{
    fs::File,
    io,
    mem::ManuallyDrop,
    os::{fd::AsRawFd, unix::fs::OpenOptionsExt},
    path::Path,
    ptr,
};

use libc::{SYS_io_destroy, SYS_io_getevents, SYS_io_setup, SYS_io_submit, c_ulong, syscall};
use parking_lot::Mutex;
use rustix::fs::{AtFlags, StatxFlags, statx};

use super::sectors::Place;

const MOST_AT_ONCE: usize = 128;
/// It suits any device, and any kernel's demands of a buffer.
const BLOCK_BYTES: usize = 4096;

/// The kernel's `iocb`. With zeros for the rest, it is a read.
#[repr(C)]
#[derive(Default)]
struct Read {
    number: u64,
    /// In its upper half.
    flags: u64,
    opcode_and_priority: u32,
    file: u32,
    buffer: u64,
    length: u64,
    offset: u64,
    rest: [u64; 2],
}

/// The kernel's `io_event`.
#[repr(C)]
#[derive(Clone, Copy, Default)]
struct Ended {
    number: u64,
    read: u64,
    /// A count of bytes, or an error below zero.
    result: i64,
    rest: i64,
}

struct Context(c_ulong);

impl Context {
    fn new() -> Option<Self> {
        let mut context: c_ulong = 0;
        // SAFETY: it writes only that one number.
        (unsafe { syscall(SYS_io_setup, MOST_AT_ONCE, &raw mut context) } == 0).then(|| Self(context))
    }

    /// Begins as many as the kernel takes, and waits for those. After an error, some may still be going on.
    ///
    /// # Safety
    ///
    /// Nothing else may use their buffers until it has succeeded.
    unsafe fn carry_out(&mut self, reads: &mut [Read]) -> io::Result<Vec<Ended>> {
        let pointers = Vec::from_iter(reads.iter_mut().map(ptr::from_mut));
        // SAFETY: each points to a whole request, which the kernel copies.
        let begun = unsafe { syscall(SYS_io_submit, self.0, pointers.len(), pointers.as_ptr()) };
        let (mut ended, mut count) = (vec![Ended::default(); begun.max(0) as usize], 0);
        while count < ended.len() {
            let (rest, no_timeout) = (&mut ended[count..], ptr::null::<libc::timespec>());
            // SAFETY: it fills in no more than the slice has.
            let more = unsafe {
                syscall(SYS_io_getevents, self.0, rest.len(), rest.len(), rest.as_mut_ptr(), no_timeout)
            };
            match usize::try_from(more).map_err(|_| io::Error::last_os_error()) {
                Ok(more) => count += more,
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                Err(error) => return Err(error),
            }
        }
        Ok(ended)
    }
}

impl Drop for Context {
    fn drop(&mut self) {
        // SAFETY: it is ours, and this waits for any read that is going on.
        unsafe { syscall(SYS_io_destroy, self.0) };
    }
}

pub struct Direct {
    file: File,
    /// Of each read's offset and length.
    unit: usize,
    /// It is made when first needed, since a process that has one takes longer to exit. Its buffer is kept with it,
    /// since the allocator would have the kernel map and clear one for each batch.
    context: Mutex<Option<(Context, Vec<u8>)>>,
}

impl Direct {
    pub fn open(path: &Path) -> io::Result<Self> {
        let file = File::options().read(true).custom_flags(libc::O_DIRECT).open(path)?;
        let unit =
            statx(&file, "", AtFlags::EMPTY_PATH, StatxFlags::DIOALIGN).map(|it| it.stx_dio_offset_align);
        let unit = unit.ok().filter(|unit| *unit > 0).map_or(BLOCK_BYTES, |unit| unit as usize);
        Ok(Self { file, unit, context: Mutex::default() })
    }

    /// Blocks. Fills in those that it has read, and found sound.
    pub fn read(&self, places: &[&Place], found: &mut [Option<Vec<u8>>]) {
        let mut kept = self.context.lock();
        for (places, found) in places.chunks(MOST_AT_ONCE).zip(found.chunks_mut(MOST_AT_ONCE)) {
            let new = || Some((Context::new()?, Vec::new()));
            let Some((mut context, buffer)) = kept.take().or_else(new) else { return };
            if let Ok(buffer) = self.read_batch(&mut context, buffer, places, found) {
                *kept = Some((context, buffer));
            }
        }
    }

    fn read_batch(
        &self,
        context: &mut Context,
        mut buffer: Vec<u8>,
        places: &[&Place],
        found: &mut [Option<Vec<u8>>],
    ) -> io::Result<Vec<u8>> {
        let lead = |place: &Place| place.offset() as usize % self.unit;
        let length = |place: &Place| (lead(place) + place.stored_bytes()).next_multiple_of(self.unit);
        let room = places.iter().map(|place| length(place)).max().unwrap_or(0).next_multiple_of(BLOCK_BYTES);
        buffer.resize(buffer.len().max(places.len() * room + BLOCK_BYTES), 0);
        let mut buffer = ManuallyDrop::new(buffer);
        let base = buffer.as_mut_ptr().expose_provenance();
        let start = |at: usize| base.next_multiple_of(BLOCK_BYTES) - base + at * room;
        let read = |(at, place): (usize, &&Place)| Read {
            number: at as u64,
            // Otherwise it would queue behind a write to the file, or wait for bytes that only the kernel's cache has yet.
            flags: (libc::RWF_NOWAIT as u64) << 32,
            file: self.file.as_raw_fd() as u32,
            buffer: (base + start(at)) as u64,
            length: length(place) as u64,
            offset: place.offset() - lead(place) as u64,
            ..Read::default()
        };
        // SAFETY: each has its own part of the buffer, which after an error is neither read nor freed.
        let ended = unsafe { context.carry_out(&mut Vec::from_iter(places.iter().enumerate().map(read))) }?;
        let buffer = ManuallyDrop::into_inner(buffer);
        for Ended { number, result, .. } in ended {
            let at = number as usize;
            let read = &buffer[start(at)..][..result.max(0) as usize];
            found[at] = read.get(lead(places[at])..).and_then(|stored| places[at].open(stored));
        }
        Ok(buffer)
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::FileExt;

    use super::*;
    use crate::disk::sectors::{SLOT_BYTES, seal};

    /// The caller would hide a read that never works.
    #[test]
    fn places_are_read_past_the_kernels_cache() {
        // Beside the test's program, since the folder for temporary files may have no device.
        let file =
            tempfile::NamedTempFile::new_in(std::env::current_exe().unwrap().parent().unwrap()).unwrap();
        let (piece, mut slot) = (Vec::from_iter((0..9000).map(|at| (at % 251) as u8)), Vec::new());
        seal(7, &piece, &mut slot);
        file.as_file().write_all_at(&slot, SLOT_BYTES as u64).unwrap();
        file.as_file().sync_all().unwrap();
        rustix::fs::fadvise(file.as_file(), 0, None, rustix::fs::Advice::DontNeed).unwrap();
        let flags = rustix::io::ReadWriteFlags::NOWAIT;
        let at_the_end =
            rustix::io::preadv2(file.as_file(), &mut [io::IoSliceMut::new(&mut [0])], 1 << 20, flags);
        let is_allowed = at_the_end.is_ok() && Context::new().is_some();
        let Some(direct) = Direct::open(file.path()).ok().filter(|_| is_allowed) else {
            return eprintln!("this system has no direct reads");
        };
        let place = |(slot, start)| Place { tag: 7, slot, part: start..start + 3000 };
        let places = [(1, 0), (1, 777), (0, 0), (1, 6000), (2, 0)].map(place);
        let mut found = vec![None; places.len()];
        direct.read(&places.each_ref(), &mut found);
        let expected = places.map(|it| (it.slot == 1).then(|| piece[it.part].to_vec()));
        assert_eq!(found, expected);
    }
}
