//! A lease is a create-only object, one per shard and epoch, that names the shard's owner.
//!
//! It is current until its holder's log is sealed or the next epoch's lease exists. It is never renewed and
//! never deleted, so an idle shard costs nothing.

use bucket::{
    Bucket, Created,
    envelope::{self, Corrupt},
};
use serde::{Deserialize, Serialize};

use crate::{
    keys,
    names::{Epoch, IncarnationId, ShardId, SnapshotId, Timestamp},
};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lease {
    pub holder: IncarnationId,
    /// Set if the previous holder handed the shard over. Its epoch ended at this snapshot, so recovery
    /// never reads its log, which may still be in use for other shards.
    pub handed_over_at: Option<SnapshotId>,
    /// Whether the holder was chosen to even out load. If so, it keeps the shard even though the shard
    /// hashes to another node.
    pub for_load: bool,
    /// No lower than any moment that was written or read in an earlier epoch. The holder stamps above it, and so
    /// does its successor, even if the holder has stored nothing.
    pub clock: Timestamp,
}

impl Lease {
    pub(crate) async fn read(bucket: &Bucket, shard: &ShardId, epoch: Epoch) -> Result<Self, Corrupt> {
        let key = keys::lease(shard, epoch);
        envelope::unwrap(&key, &bucket.get(&key).await.ok_or_else(|| Corrupt::new(&key, "it is missing"))?)
    }

    /// Reads the shard's newest lease, which is current if its holder is alive. Returns `None` if the shard
    /// has never had one.
    pub async fn newest(bucket: &Bucket, shard: &ShardId) -> Result<Option<(Epoch, Self)>, Corrupt> {
        let Some(epoch) = Self::newest_epoch(bucket, shard).await else { return Ok(None) };
        Ok(Some((epoch, Self::read(bucket, shard, epoch).await?)))
    }

    pub(crate) async fn newest_epoch(bucket: &Bucket, shard: &ShardId) -> Option<Epoch> {
        let newest = bucket.first(&keys::shard(shard), |key| keys::lease_epoch(key).is_some()).await?;
        keys::lease_epoch(&newest.key)
    }

    /// Tries to create this lease for `epoch`. Returns false if a different lease was there first.
    pub async fn create(&self, bucket: &Bucket, shard: &ShardId, epoch: Epoch) -> bool {
        bucket.create(&keys::lease(shard, epoch), envelope::wrap(self)).await == Created::Ours
    }
}

/// Every name under one of the [`keys::shard_folders`] that has had a lease.
pub async fn shards_in(bucket: &Bucket, folder: String) -> Vec<ShardId> {
    let (mut shards, mut after) = (Vec::new(), None);
    loop {
        let page = bucket.list_page(&folder, after.as_deref(), bucket::KEYS_PER_REQUEST).await;
        let leases = page.iter().filter(|listed| keys::lease_epoch(&listed.key).is_some());
        shards.extend(leases.filter_map(|listed| keys::shard_of(&listed.key)));
        shards.dedup();
        let Some(last) = page.get(bucket::KEYS_PER_REQUEST - 1) else { return shards };
        // Past every key of the last shard, however many it has.
        after = shards.last().map(|last| keys::shard(last) + "~").max(Some(last.key.clone()));
    }
}
