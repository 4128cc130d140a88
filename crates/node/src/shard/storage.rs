//! The page store, as recovery sees it.

use std::sync::Arc;

use bucket::{Bucket, Listed, envelope};
use bytes::Bytes;
use pages::{Archive, Head, Image, PackName, PageError, PageStore, SnapshotName, Spot};
use protocol::{
    Damage, Epoch, Opened, Rebuilt, Record, ShardId, SnapshotId, Snapshots, Timestamp, Version, keys,
};

/// The page store's snapshots, as recovery sees them. Each is published with its version as its note.
pub struct Snapshotted<'a>(pub &'a Arc<PageStore>);

impl Snapshotted<'_> {
    pub fn id(name: SnapshotName) -> SnapshotId {
        SnapshotId { epoch: Epoch(name.epoch), count: name.count }
    }

    pub fn head(shard: &ShardId, record: &Record) -> Option<Head> {
        let SnapshotId { epoch: Epoch(epoch), count } = record.snapshot?;
        let spot = record.summary.and_then(|it| it.packed).map(|(stamp, offset)| Spot {
            pack: PackName { group: shard.group().0, stamp: stamp.0, epoch },
            offset,
        });
        Some(Head { name: SnapshotName { epoch, count }, bytes: record.snapshot_bytes, spot })
    }

    /// See [`PageStore::open_after`].
    pub async fn open_after(
        &self,
        earlier: Option<&Archive>,
        shard: &ShardId,
        record: &Record,
        epoch: Epoch,
    ) -> Result<Opened<(Archive, Image)>, Damage> {
        let prefix = keys::shard(shard);
        let (archive, image, note) =
            self.0.open_after(earlier, &prefix, Self::head(shard, record), epoch.0).await.map_err(trouble)?;
        let version = note.map_or(Ok(Version::default()), |note| envelope::unwrap(&prefix, &note))?;
        Ok(Opened { state: (archive, image), version })
    }
}

impl Snapshots for Snapshotted<'_> {
    type State = (Archive, Image);

    async fn newest(&self, bucket: &Bucket, shard: &ShardId) -> Option<(SnapshotId, u32)> {
        let Listed { key, size, .. } = pages::newest_manifest(bucket, &keys::shard(shard)).await?;
        Some((Self::id(SnapshotName::from_key(&key)?), size as u32))
    }

    async fn open(
        &self,
        shard: &ShardId,
        record: &Record,
        epoch: Epoch,
    ) -> Result<Opened<Self::State>, Damage> {
        self.open_after(None, shard, record, epoch).await
    }

    fn stand_in(&self) -> Bytes {
        sql::condemned().delta_from(&Image::empty())
    }

    fn unstaged_bytes(&self, logged: &[u8]) -> usize {
        pages::unstaged_bytes(logged)
    }

    async fn unstage(&self, shard: &ShardId, logged: Bytes) -> Result<Bytes, Damage> {
        match pages::is_staged(&logged) {
            true => Box::pin(self.0.unstage(&keys::shard(shard), logged)).await.map_err(trouble),
            false => Ok(pages::without_rows(logged)),
        }
    }
}

/// That of the shard's last change.
pub fn last_stamp(Rebuilt { snapshot, changes, .. }: &Rebuilt<(Archive, Image)>) -> Timestamp {
    changes.iter().map(|change| change.stamp).fold(Timestamp(snapshot.state.0.past().stamp()), Ord::max)
}

pub fn trouble(error: PageError) -> Damage {
    match error {
        PageError::Missing(key) => Damage::Missing(key),
        PageError::Corrupt(corrupt) => corrupt.into(),
    }
}
