//! Those who go on reading an old version: long statements, and open transactions.
//!
//! A version costs nothing while the tip shares its pages, and more with each write and each snapshot that replaces
//! some. So readers are weighed a few times a second. Each pays for the pages that the next newer reader of its shard,
//! or else the tip, does not have. One whose tenant has no room for them must let go.

use std::sync::{Arc, OnceLock, Weak};

use pages::Image;
use parking_lot::Mutex;
use protocol::ShardId;
use sql::{NEGLIGIBLE_BYTES, Pool, Reservation};
use tokio::sync::SetOnce;

use crate::rpc::refusal::{Cause, Refusal};

#[derive(Default)]
pub struct Readers(Mutex<Vec<Weak<Reader>>>);

pub struct Reader {
    shard: ShardId,
    image: Image,
    /// A joint snapshot is pinned before its tenant is known. Until then its database pays.
    pub tenant: OnceLock<Arc<str>>,
    pub reservation: Mutex<Option<Reservation>>,
    pub evicted: SetOnce<()>,
}

impl Reader {
    pub async fn unless_evicted<T>(
        &self,
        work: impl Future<Output = Result<T, Refusal>>,
    ) -> Result<T, Refusal> {
        tokio::select! {
            biased;
            done = work => done,
            _ = self.evicted.wait() => Err(Cause::PinLost.into()),
        }
    }
}

impl Readers {
    /// The result must be held for as long as `image` is.
    pub fn join(&self, shard: &ShardId, image: &Image) -> Arc<Reader> {
        let (tenant, reservation, evicted) = Default::default();
        let reader =
            Arc::new(Reader { shard: shard.clone(), image: image.clone(), tenant, reservation, evicted });
        if image.dirty_bytes() > NEGLIGIBLE_BYTES {
            self.0.lock().push(Arc::downgrade(&reader));
        }
        reader
    }

    /// Returns whether any was evicted.
    pub fn weigh(&self, pool: &Arc<Pool>, tip_of: impl Fn(&ShardId) -> Option<Image>) -> bool {
        let mut readers = Vec::new();
        self.0.lock().retain(|reader| reader.upgrade().map(|reader| readers.push(reader)).is_some());
        readers.sort_by_key(|reader| (reader.shard.clone(), reader.image.age_order()));
        for of_shard in readers.chunk_by(|a, b| a.shard == b.shard) {
            let mut newer = tip_of(&of_shard[0].shard).unwrap_or_else(Image::empty);
            for reader in of_shard.iter().rev().filter(|reader| !reader.evicted.initialized()) {
                let (payer, bytes) =
                    (reader.tenant.get().unwrap_or(&reader.shard.0), reader.image.bytes_kept_beside(&newer));
                match pool.cover(&mut reader.reservation.lock(), payer, bytes) {
                    Ok(()) => newer = reader.image.clone(),
                    Err(_) => drop(reader.evicted.set(())),
                }
            }
        }
        readers.iter().any(|reader| reader.evicted.initialized())
    }
}
