//! Where workers wait between runs, and the bound on what they keep between them.
//!
//! A worker's own limits are generous, and there are as many workers as there have been runs at once. So once
//! they keep too much in all, those with more than an equal share are dropped. Ordinary work keeps far less
//! than a share, and makes it again in a few milliseconds.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

use parking_lot::Mutex;

use crate::worker::Worker;

/// Threads beyond this many take turns with the same workers.
const SEATS: usize = 64;
/// A smaller change is not counted yet, so that ordinary runs write to nothing that is shared.
const SLACK_BYTES: usize = 256 << 10;

pub struct Seats {
    seats: Box<[Seat]>,
    /// By all workers, including those that are out.
    kept_bytes: Arc<AtomicUsize>,
    most_bytes: usize,
}

/// Empty while its worker is out. Aligned so that no two share a cache line.
#[derive(Default)]
#[repr(align(128))]
struct Seat(Mutex<Option<Box<Counted>>>);

/// A worker, and its part of the total.
struct Counted {
    worker: Worker,
    bytes: usize,
    total: Arc<AtomicUsize>,
}

impl Drop for Counted {
    fn drop(&mut self) {
        self.total.fetch_sub(self.bytes, Relaxed);
    }
}

impl Seats {
    pub fn new(most_bytes: usize) -> Self {
        Self { seats: (0..SEATS).map(|_| Seat::default()).collect(), kept_bytes: Arc::default(), most_bytes }
    }

    pub fn kept_bytes(&self) -> usize {
        self.kept_bytes.load(Relaxed)
    }

    pub fn lend<T>(&self, work: impl FnOnce(&mut Worker) -> T) -> T {
        static THREADS: AtomicUsize = AtomicUsize::new(0);
        thread_local!(static SEAT: usize = THREADS.fetch_add(1, Relaxed) % SEATS);
        let Seat(seat) = &self.seats[SEAT.with(|seat| *seat)];
        // Threads for long work come and go, and must not each leave a worker behind.
        let spare = || self.seats.iter().rev().find_map(|Seat(other)| other.lock().take());
        let new =
            || Box::new(Counted { worker: Worker::default(), bytes: 0, total: self.kept_bytes.clone() });
        let own = seat.lock().take();
        let mut counted = own.or_else(spare).unwrap_or_else(new);
        let done = work(&mut counted.worker);

        let bytes = counted.worker.bytes();
        let has_changed = bytes.abs_diff(counted.bytes) > SLACK_BYTES;
        if has_changed {
            self.kept_bytes.fetch_add(bytes.wrapping_sub(counted.bytes), Relaxed);
            counted.bytes = bytes;
        }
        *seat.lock() = Some(counted);
        if has_changed {
            self.trim();
        }
        done
    }

    /// Drops the largest workers that are not out, until the rest fit.
    fn trim(&self) {
        while self.kept_bytes() > self.most_bytes {
            // Each worker has a handle on the total, and so have we.
            let share = self.most_bytes / (Arc::strong_count(&self.kept_bytes) - 1).max(1);
            let size = |Seat(seat): &&Seat| seat.lock().as_ref().map_or(0, |counted| counted.bytes);
            let Some(Seat(largest)) = self.seats.iter().max_by_key(size) else { return };
            let Some(dropped) = largest.lock().take_if(|counted| counted.bytes > share) else { return };
            drop(dropped);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::catalog::Catalog;

    /// Has so many workers out at once, and gives each a schema for every byte of `names`, of about 1 MiB.
    fn fill(seats: &Seats, workers: usize, names: &[u8]) {
        let barrier = std::sync::Barrier::new(workers);
        let work = |worker: &mut Worker| {
            barrier.wait();
            for &name in names {
                worker.caches.schema(&[name; 35_000], || Ok(Catalog::default())).unwrap();
            }
        };
        std::thread::scope(|scope| (0..workers).for_each(|_| drop(scope.spawn(|| seats.lend(work)))));
    }

    #[test]
    fn workers_keep_no_more_in_all_however_many_there_are() {
        for workers in [1, 3, 8, 32] {
            let seats = Seats::new(40 << 20);
            let kept_mib = || {
                let bytes = |Seat(seat): &Seat| seat.lock().as_ref().map_or(0, |it| it.worker.bytes());
                seats.seats.iter().map(bytes).sum::<usize>() >> 20
            };
            fill(&seats, workers, b"a");
            assert_eq!(kept_mib(), workers, "modest workers are left alone");
            fill(&seats, workers, b"abcdefg");
            assert!(kept_mib() <= 40, "{workers} workers keep {} MiB", kept_mib());
        }
    }
}
