//! The pages that an interactive transaction has written to its overlay.
//!
//! The engine bounds one run, and gives its memory back to the pool when it returns. An overlay outlives
//! any number of runs, so here their sum is held to the same limit, and stays charged to its tenant.

use std::sync::Arc;

use pages::{Image, MAX_WRITTEN_BYTES, PAGE_FOOTPRINT, PAGE_SIZE};
use parking_lot::Mutex;
use sql::{Pool, Reservation};

use crate::rpc::refusal::Refusal;

#[derive(Clone, Default)]
pub struct Written {
    /// A page counts here for each statement that has written it since they were last counted.
    most_bytes: usize,
    /// Counting takes time in proportion to the pages, so it waits until `most_bytes` passes this.
    covered_bytes: usize,
    /// The older pages that savepoints keep.
    saved_bytes: usize,
    pub reservation: Arc<Mutex<Option<Reservation>>>,
}

impl Written {
    /// Notes that a statement turned `before` into `after`, both of which descend from `base`. Returns the bytes between them.
    pub fn add(
        &mut self,
        [base, before, after]: [&Image; 3],
        pool: &Arc<Pool>,
        tenant: &str,
    ) -> Result<usize, Refusal> {
        let [owed_before, owed] = [before, after].map(sql::Owed::size_in_bytes);
        let bytes = after.bytes_written_since(before) + owed.saturating_sub(owed_before);
        self.most_bytes += bytes;
        if self.most_bytes <= self.covered_bytes {
            return Ok(bytes);
        }
        self.most_bytes = after.bytes_written_since(base) + owed;
        if self.most_bytes > MAX_WRITTEN_BYTES {
            return Err(Refusal::Failed(Box::new(sql::writes_too_much())));
        }
        // Savepoints get what room is left afterwards.
        (self.covered_bytes, self.saved_bytes) =
            (MAX_WRITTEN_BYTES.min(self.most_bytes + self.most_bytes / 32), 0);
        self.cover(pool, tenant).map(|()| bytes)
    }

    pub fn most_bytes(&self) -> usize {
        self.most_bytes
    }

    /// Charges for the pages that savepoints keep. Says whether there was room, and otherwise charges for none.
    pub fn save(&mut self, bytes: usize, pool: &Arc<Pool>, tenant: &str) -> bool {
        let has_room =
            std::mem::replace(&mut self.saved_bytes, bytes) == bytes || self.cover(pool, tenant).is_ok();
        if !has_room {
            self.save(0, pool, tenant);
        }
        has_room
    }

    fn cover(&self, pool: &Arc<Pool>, tenant: &str) -> Result<(), Refusal> {
        let memory = (self.covered_bytes + self.saved_bytes) / PAGE_SIZE * PAGE_FOOTPRINT;
        let covered = pool.cover(&mut self.reservation.lock(), tenant, memory);
        covered.map_err(|refusal| Refusal::Failed(Box::new(refusal.into())))
    }
}
