//! Those who go on reading an old version: long statements, and open transactions.
//!
//! A snapshot frees a shard's changed pages only if nobody still reads a version that has them. Left
//! alone, readers could keep one snapshot's worth after another, and no budget would see it. So what
//! they keep is counted when the snapshot is published, and if there is no room, they must let go.

use std::sync::{
    Arc, OnceLock,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

use pages::Image;
use sql::Reservation;
use tokio::sync::SetOnce;

use super::state::Shard;

/// Shared by all who began to read a shard between two of its snapshots.
#[derive(Default)]
pub struct Readers {
    most_dirty_bytes: AtomicUsize,
    reservation: OnceLock<Reservation>,
    pub evicted: SetOnce<()>,
}

impl Readers {
    /// A snapshot has taken so many bytes off the node's books. Returns whether the readers may keep them.
    pub fn keep(&self, freed_bytes: usize, mut reservation: Reservation) -> bool {
        match reservation.resize(freed_bytes.min(self.most_dirty_bytes.load(Relaxed))) {
            Ok(()) => drop(self.reservation.set(reservation)),
            Err(_) => drop(self.evicted.set(())),
        }
        !self.evicted.initialized()
    }
}

impl Shard {
    /// To be held for as long as `image` is.
    pub fn join_readers(&self, image: &Image) -> Arc<Readers> {
        let mut state = self.state.lock();
        let readers = state.readers.upgrade().unwrap_or_default();
        readers.most_dirty_bytes.fetch_max(image.dirty_bytes(), Relaxed);
        state.readers = Arc::downgrade(&readers);
        readers
    }
}
