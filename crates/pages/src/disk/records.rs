//! Reading single pages, for lookups.
//!
//! While the kernel's cache has most of what is asked for, a run reads from it in place, and so need not begin again.
//! The other reads queue. One thread takes all that are waiting, reads them together, and wakes their tasks. So batches
//! grow with the load, and a disk that hangs holds that thread and no other.
//! The numbers are in `journal/reading-single-pages.md`.

use std::{
    io::IoSliceMut,
    num::NonZero,
    ops::Range,
    sync::atomic::{AtomicI32, AtomicU32, Ordering::Relaxed},
};

use bytes::Bytes;
use parking_lot::Mutex;
use rustix::{
    fs::{Advice, fadvise},
    io::preadv2,
};

use super::{Disk, sectors::Place};

/// About so many reads in place are remembered.
const MOST_CREDIT: i32 = 16;
/// A read in place that fails still sets the kernel fetching, at several times the cost of a direct one. So while most
/// fail, only one in so many is tried. Those notice a cache that has room again, and begin to fill it.
const TRY_EVERY: u32 = 32;

/// Given the bytes of each record, if the disk had them.
pub type Reply = Box<dyn FnOnce(Vec<Option<Bytes>>) + Send>;

#[derive(Default)]
pub struct Records {
    /// Reads in place that have succeeded, less those that have not.
    credit: AtomicI32,
    passed_over: AtomicU32,
    /// `None` unless a thread is reading, or is about to.
    waiting: Mutex<Option<Vec<Request>>>,
}

struct Request {
    places: Vec<Option<Place>>,
    reply: Reply,
}

impl Records {
    fn is_cache_of_use(&self) -> bool {
        self.credit.load(Relaxed) >= 0
    }
}

impl Disk {
    /// Reads part of one piece. It never blocks, so it finds only what the kernel has in its cache.
    pub fn read_at_once(&self, nonce: u64, range: &Range<u64>) -> Option<Bytes> {
        let (files, records) = (self.files.get()?, &self.records);
        if !records.is_cache_of_use() && !records.passed_over.fetch_add(1, Relaxed).is_multiple_of(TRY_EVERY)
        {
            return None;
        }
        let place = self.locate(nonce, range)?;
        let mut stored = vec![0; place.stored_bytes()];
        let read = preadv2(
            &files.frames,
            &mut [IoSliceMut::new(&mut stored)],
            place.offset(),
            files.without_waiting,
        );
        let is_hit = read == Ok(stored.len());
        let credit = records.credit.load(Relaxed) + if is_hit { 1 } else { -1 };
        if credit.abs() <= MOST_CREDIT {
            records.credit.store(credit, Relaxed);
        }
        place.open(&stored[..read.ok()?]).map(Bytes::from)
    }

    /// Each range, after its object's nonce, is part of one piece. Returns whether a thread must now [`serve`](Self::serve).
    pub fn enqueue(&self, wanted: impl Iterator<Item = (u64, Range<u64>)>, reply: Reply) -> bool {
        let places = wanted.map(|(nonce, range)| self.locate(nonce, &range)).collect();
        let mut waiting = self.records.waiting.lock();
        let is_idle = waiting.is_none();
        waiting.get_or_insert_default().push(Request { places, reply });
        is_idle
    }

    /// Blocks until none is waiting.
    pub fn serve(&self) {
        while let Some(requests) = self.take_requests() {
            let places = Vec::from_iter(requests.iter().flat_map(|it| &it.places).flatten());
            let mut found = self.read_together(&places).into_iter();
            for Request { places, reply } in requests {
                let bytes =
                    |place: &Option<Place>| place.as_ref().and_then(|_| found.next()?).map(Bytes::from);
                reply(places.iter().map(bytes).collect());
            }
        }
    }

    fn take_requests(&self) -> Option<Vec<Request>> {
        let mut waiting = self.records.waiting.lock();
        let requests = waiting.take().filter(|requests| !requests.is_empty())?;
        *waiting = Some(Vec::new());
        Some(requests)
    }

    fn read_together(&self, places: &[&Place]) -> Vec<Option<Vec<u8>>> {
        let mut found = vec![None; places.len()];
        let Some(files) = self.files.get() else { return found };
        if let Some(direct) = files.direct.as_ref().filter(|_| !self.records.is_cache_of_use()) {
            direct.read(places, &mut found);
        }
        let rest = Vec::from_iter(places.iter().zip(&mut found).filter(|(_, found)| found.is_none()));
        // The kernel fetches the others while we wait for the first.
        for (place, _) in rest.iter().skip(1) {
            let _ = fadvise(
                &files.frames,
                place.offset(),
                NonZero::new(place.stored_bytes() as u64),
                Advice::WillNeed,
            );
        }
        rest.into_iter().for_each(|(place, found)| *found = self.read_place(files, place));
        found
    }
}

#[cfg(test)]
mod tests {
    use std::{os::unix::fs::FileExt, sync::mpsc};

    use super::*;
    use crate::frame::FRAME_BYTES;

    const NONCE: u64 = 5;

    /// A disk in this folder with an object of two pieces, and that object.
    fn stocked(folder: &tempfile::TempDir) -> (Disk, Vec<u8>) {
        let (disk, object) =
            (Disk::default(), Vec::from_iter((0..FRAME_BYTES + 900).map(|at| (at % 251) as u8)));
        disk.open(folder.path(), Some(1 << 20)).unwrap();
        disk.write(NONCE, 0, &object);
        (disk, object)
    }

    fn read(disk: &Disk, ranges: &[Range<usize>]) -> Vec<Option<Bytes>> {
        let (send, replies) = mpsc::channel();
        let wanted = ranges.iter().map(|range| (NONCE, range.start as u64..range.end as u64));
        assert!(disk.enqueue(wanted, Box::new(move |found| send.send(found).unwrap())));
        disk.serve();
        replies.try_recv().unwrap()
    }

    #[test]
    fn a_record_is_read_alone_by_either_way_and_a_damaged_one_is_a_miss() {
        for credit in [MOST_CREDIT, -MOST_CREDIT] {
            let folder = tempfile::tempdir().unwrap();
            let (disk, object) = stocked(&folder);
            disk.records.credit.store(credit, Relaxed);
            // More than one batch, at every offset within a sector.
            let mut ranges = Vec::from_iter((0..600).map(|at| 20 * at + at % 20..20 * at + 4128));
            ranges.extend([0..1, 503..505, FRAME_BYTES - 1..FRAME_BYTES, FRAME_BYTES + 11..object.len()]);
            let expected = ranges.iter().map(|range| Some(Bytes::copy_from_slice(&object[range.clone()])));
            assert!(read(&disk, &ranges).into_iter().eq(expected));

            disk.files.get().unwrap().frames.write_all_at(&[255], 600).unwrap();
            let absent = 2 * FRAME_BYTES..2 * FRAME_BYTES + 9;
            let found = read(&disk, &[absent, 10..20, 1000..1010, 1008..1020]);
            assert_eq!(Vec::from_iter(found.iter().map(Option::is_some)), [false, true, false, true]);
            assert!(!disk.has(NONCE, &(0..1)), "its slot is given up");
        }
    }

    #[test]
    fn part_of_a_damaged_slot_is_a_miss() {
        let folder = tempfile::tempdir_in("/dev/shm").unwrap();
        let (disk, object) = stocked(&folder);
        for start in [10, FRAME_BYTES + 10] {
            let range = start as u64..start as u64 + 10;
            assert_eq!(disk.read_at_once(NONCE, &range).unwrap()[..], object[start..start + 10]);
            let offset = disk.locate(NONCE, &range).unwrap().offset();
            disk.files.get().unwrap().frames.write_all_at(&[255], offset + 15).unwrap();
            assert_eq!(disk.read_at_once(NONCE, &range), None);
        }
    }

    #[test]
    fn reads_in_place_are_given_up_while_they_fail_and_taken_up_again() {
        let folder = tempfile::tempdir_in("/dev/shm").unwrap();
        let (disk, object) = stocked(&folder);
        let hits = |tries| (0..tries).filter(|_| disk.read_at_once(NONCE, &(10..20)).is_some()).count();
        disk.files.get().unwrap().frames.set_len(0).unwrap();
        assert_eq!((hits(1000), disk.records.is_cache_of_use()), (0, false));
        disk.forget(NONCE, object.len() as u64);
        disk.write(NONCE, 0, &object);
        assert_eq!(hits(4 * TRY_EVERY), 4);
        hits(MOST_CREDIT as u32 * TRY_EVERY);
        assert_eq!(hits(100), 100);
    }
}
