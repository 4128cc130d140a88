//! The leases of formats 9 to 11, where each shard had its own.
//!
//! [Conversion](super::conversion) ends each shard's leases with a *stop*, and reads none of them. They are read here
//! whenever the shard is opened, until it has a snapshot under its group's lease.

use bucket::{
    Bucket,
    envelope::{self, Corrupt},
};
use bytes::Bytes;
use futures::future::try_join_all;
use serde::Deserialize;

use crate::{
    keys,
    names::{Epoch, IncarnationId, ShardId, SnapshotId, Timestamp},
};

#[derive(Clone, Debug, Deserialize)]
pub(crate) struct FormerLease {
    pub holder: IncarnationId,
    /// Set if the previous holder handed the shard over. Its epoch ended at this snapshot.
    pub handed_over_at: Option<SnapshotId>,
    _for_load: bool,
    pub clock: Timestamp,
}

/// Takes the place of a shard's next lease. No earlier build can read it, and so none can claim the shard.
pub(super) fn stop() -> Bytes {
    envelope::wrap(&())
}

pub(crate) fn is_stop(body: &[u8]) -> bool {
    envelope::inflate("", body).is_ok_and(|plain| plain.is_empty())
}

/// A shard's leases from epoch `first` on.
pub(super) async fn leases(
    bucket: &Bucket,
    shard: &ShardId,
    first: Epoch,
) -> Result<Vec<(Epoch, FormerLease)>, Corrupt> {
    let newest = bucket.first(&keys::shard(shard), |key| keys::former_lease_epoch(key).is_some()).await;
    let listed = newest.and_then(|it| keys::former_lease_epoch(&it.key));
    let read = async |epoch| {
        let (key, witness) = (keys::former_lease(shard, epoch), keys::former_witness(shard, epoch));
        let (found, witnessed) = tokio::join!(biased; bucket.get(&key), bucket.get(&witness));
        let lease = match (found, witnessed.and_then(|body| envelope::unwrap(&witness, &body).ok())) {
            (_, Some(witness)) => witness,
            (Some(found), None) if !is_stop(&found) => envelope::unwrap(&key, &found)?,
            (None, None) if Some(epoch) <= listed => return Err(Corrupt::new(&key, "it is missing")),
            _ => return Ok(None),
        };
        Ok(Some((epoch, lease)))
    };
    // One beyond those that are listed, in case only its witness is left.
    let epochs = first.0..=listed.map_or(0, |listed| listed.0 + 1);
    Ok(try_join_all(epochs.map(Epoch).map(read)).await?.into_iter().flatten().collect())
}
