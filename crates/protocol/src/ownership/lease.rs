//! A lease is a create-only object, one per shard and epoch, that names the shard's owner.
//!
//! It is current until its holder's log is sealed or the next epoch's lease exists. It is never renewed and
//! never deleted, so an idle shard costs nothing.

use std::collections::{BTreeMap, BTreeSet};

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

/// Repeats whom a shard's leases name, from the oldest whose log a takeover needed. Each holder overwrites its shard's
/// one witness, and waits for nothing.
///
/// If the bucket lost a lease, its epoch could be claimed again, and all that was committed in it undone. Only its
/// holder's log would show that, and without the lease nobody knows which log that is.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Witness(pub(crate) BTreeMap<Epoch, IncarnationId>);

impl Witness {
    /// The leases must be in the bucket already.
    pub async fn store(self, bucket: Bucket, shard: ShardId) {
        bucket.put(&keys::witness(&shard), envelope::wrap(&self)).await;
    }

    /// A damaged one is no worse than none, and the next holder replaces it.
    pub(crate) async fn read(bucket: &Bucket, shard: &ShardId) -> Self {
        let key = keys::witness(shard);
        bucket.get(&key).await.and_then(|found| envelope::unwrap(&key, &found).ok()).unwrap_or_default()
    }

    pub(crate) fn newest_epoch(&self) -> Option<Epoch> {
        self.0.keys().next_back().copied()
    }

    /// Adds the holder of one more epoch.
    pub(crate) fn with(mut self, epoch: Epoch, holder: IncarnationId) -> Self {
        self.0.insert(epoch, holder);
        self
    }

    /// Gives it back, unless an `earlier` one names another holder for some epoch.
    pub(crate) fn agreeing_with(self, earlier: &Self, shard: &ShardId) -> Result<Self, Corrupt> {
        match earlier.0.iter().find(|(epoch, holder)| self.0.get(epoch).is_some_and(|now| now != *holder)) {
            Some((&epoch, holder)) => Err(Corrupt::new(
                &keys::lease(shard, epoch),
                format!("it was lost, and no longer names {holder}"),
            )),
            None => Ok(self),
        }
    }
}

/// Every name under one of the [`keys::shard_folders`] that has had a lease.
pub async fn shards_in(bucket: &Bucket, folder: String) -> Vec<ShardId> {
    let (mut shards, mut after) = (BTreeSet::new(), None);
    let leased = |key: &str| keys::lease_epoch(key).and(keys::shard_of(key));
    loop {
        let page = bucket.list_page(&folder, after.as_deref(), bucket::KEYS_PER_REQUEST).await;
        shards.extend(page.iter().filter_map(|it| leased(&it.key).or_else(|| keys::parse_witness(&it.key))));
        let Some(last) = page.get(bucket::KEYS_PER_REQUEST - 1) else { return Vec::from_iter(shards) };
        // Past every lease of the last shard, however many it has.
        after = Some(leased(&last.key).map_or_else(|| last.key.clone(), |last| keys::shard(&last) + "~"));
    }
}
