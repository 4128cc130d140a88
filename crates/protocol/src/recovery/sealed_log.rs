//! The result of log recovery: an index from each shard to its entries in a dead node's segments.

use std::collections::BTreeMap;

use bucket::{Bucket, envelope::Corrupt};
use futures::future::try_join_all;

use crate::{
    keys,
    names::{Epoch, IncarnationId, Position, ShardId, Timestamp, Version},
    wal::{
        Entry,
        segment::{self, Chunk},
        truncation::Holdings,
    },
};

/// An object that recovery needs is absent or unreadable.
#[derive(Clone, Debug, thiserror::Error)]
pub enum Damage {
    #[error("object {0} is missing")]
    Missing(String),
    #[error(transparent)]
    Corrupt(#[from] Corrupt),
}

/// A sealed log, as its final truncation point describes it.
pub struct SealedLog {
    pub(crate) writer: IncarnationId,
    /// The number of that truncation point. It was once the newest, so its seal is not void, and it is
    /// never deleted. A node that is told this number can read the point without listing, because a later
    /// point can only hold less.
    pub point_number: u64,
    pub(super) seal: Position,
    pub(super) clock: Timestamp,
    pub(super) chunks: BTreeMap<ShardId, Vec<Chunk>>,
    pub(super) holdings: Holdings,
    /// When we read that truncation point, as counted by `LogRecovery::moment`.
    pub(crate) read_at: u64,
}

impl SealedLog {
    /// The shards with entries here, and the last epoch in which each wrote some.
    pub fn shards(&self) -> impl Iterator<Item = (&ShardId, Epoch)> {
        self.chunks.iter().filter_map(|(shard, chunks)| Some((shard, chunks.last()?.last.epoch)))
    }

    /// Reads a shard's entries in one epoch. Chunks that end at or before `after` are skipped, but some
    /// entries that old may still be returned.
    pub(crate) async fn entries(
        &self,
        bucket: &Bucket,
        shard: &ShardId,
        epoch: Epoch,
        after: Version,
    ) -> Result<Vec<Entry>, Damage> {
        let chunks = self.chunks.get(shard).into_iter().flatten();
        let chunks: Vec<_> = chunks.filter(|chunk| chunk.last > after && chunk.last.epoch >= epoch).collect();
        let read =
            try_join_all(chunks.iter().map(|chunk| segment::read_chunk(bucket, self.writer, chunk))).await?;
        let mut entries = Vec::new();
        for (chunk, read) in chunks.iter().zip(read) {
            let read = read.ok_or_else(|| Damage::Missing(keys::segment(self.writer, chunk.segment)))?;
            entries.extend(read.into_iter().filter(|entry| entry.version.epoch == epoch));
        }
        Ok(entries)
    }
}
