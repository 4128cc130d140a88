//! A lease is a create-only object, one per shard and epoch, that names the shard's owner.
//!
//! It is current until its holder's log is sealed or the next epoch's lease exists. It is never renewed and
//! never deleted, so an idle shard costs nothing.
//!
//! If the bucket lost a lease, its epoch could be claimed again, and all that was committed in it undone. Only its
//! holder's log would show that, and without the lease nobody knows which log that is. So the holder stores a copy, the
//! *witness*, before it acknowledges a write. Where the two differ the witness counts, since the lease may have been
//! lost and claimed again.

use std::collections::BTreeSet;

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
        match tokio::join!(biased; bucket.get(&key), Self::witnessed(bucket, shard, epoch)) {
            (_, Some(witness)) => Ok(witness),
            (Some(found), None) => envelope::unwrap(&key, &found),
            (None, None) => Err(Corrupt::new(&key, "it is missing")),
        }
    }

    /// The same in one request, for an epoch that has probably been served. It takes two in a row if not.
    pub(crate) async fn read_served(bucket: &Bucket, shard: &ShardId, epoch: Epoch) -> Result<Self, Corrupt> {
        match Self::witnessed(bucket, shard, epoch).await {
            Some(witness) => Ok(witness),
            None => Self::read(bucket, shard, epoch).await,
        }
    }

    /// A damaged witness is no worse than none.
    pub(crate) async fn witnessed(bucket: &Bucket, shard: &ShardId, epoch: Epoch) -> Option<Self> {
        let key = keys::witness(shard, epoch);
        envelope::unwrap(&key, &bucket.get(&key).await?).ok()
    }

    /// Reads the shard's newest lease, which is current if its holder is alive. Returns `None` if the shard
    /// has never had one.
    pub async fn newest(bucket: &Bucket, shard: &ShardId) -> Result<Option<(Epoch, Self)>, Corrupt> {
        let Some(listed) = Self::newest_epoch(bucket, shard).await else { return Ok(None) };
        Self::read_newest(bucket, shard, listed).await.map(Some)
    }

    /// Reads the lease that was `listed` as the newest, or the next if that has a witness.
    pub(crate) async fn read_newest(
        bucket: &Bucket,
        shard: &ShardId,
        listed: Epoch,
    ) -> Result<(Epoch, Self), Corrupt> {
        match tokio::join!(biased; Self::read(bucket, shard, listed), Self::witnessed(bucket, shard, listed.next()))
        {
            (_, Some(next)) => Ok((listed.next(), next)),
            (lease, None) => Ok((listed, lease?)),
        }
    }

    pub(crate) async fn newest_epoch(bucket: &Bucket, shard: &ShardId) -> Option<Epoch> {
        let newest = bucket.first(&keys::shard(shard), |key| keys::lease_epoch(key).is_some()).await?;
        keys::lease_epoch(&newest.key)
    }

    /// Tries to create this lease for `epoch`. Returns false if a different lease was there first.
    pub async fn create(&self, bucket: &Bucket, shard: &ShardId, epoch: Epoch) -> bool {
        bucket.create(&keys::lease(shard, epoch), envelope::wrap(self)).await == Created::Ours
    }

    /// For its holder. Returns false if the epoch has another, which only a lost lease can bring about.
    pub async fn store_witness(&self, bucket: &Bucket, shard: &ShardId, epoch: Epoch) -> bool {
        let key = keys::witness(shard, epoch);
        let Created::Taken(found) = bucket.create(&key, envelope::wrap(self)).await else { return true };
        envelope::unwrap(&key, &found).ok().is_none_or(|first: Self| first.holder == self.holder)
    }
}

/// Every name under one of the [`keys::shard_folders`] that has had a lease.
pub async fn shards_in(bucket: &Bucket, folder: String) -> Vec<ShardId> {
    let (mut shards, mut after) = (BTreeSet::new(), None);
    let leased = |key: &str| keys::lease_epoch(key).and(keys::shard_of(key));
    loop {
        let page = bucket.list_page(&folder, after.as_deref(), bucket::KEYS_PER_REQUEST).await;
        shards.extend(
            page.iter().filter_map(|it| leased(&it.key).or_else(|| Some(keys::parse_witness(&it.key)?.0))),
        );
        let Some(last) = page.get(bucket::KEYS_PER_REQUEST - 1) else { return Vec::from_iter(shards) };
        // Past every lease of the last shard, however many it has.
        after = Some(leased(&last.key).map_or_else(|| last.key.clone(), |last| keys::shard(&last) + "~"));
    }
}
