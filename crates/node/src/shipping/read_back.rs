//! Reading every page of a standby before its primary is given up. Nothing else reads its idle databases.
//!
//! A database's next owner would begin with the snapshot that its directory names. Its present owner may have a newer one.

use std::future::ready;

use futures::{StreamExt, TryStreamExt, stream};
use pages::{Head, Image, PAGE_SIZE, PageError};
use protocol::{
    Directory, GroupId, ShardId, Timestamp, keys,
    lacks::{Kind, Lack},
};
use tokio::sync::Semaphore;

use super::windows::Windows;
use crate::{
    admin::backup::{BackupError, Source, Target},
    rpc::shipping::has_format_15,
    shard::storage::Snapshotted,
};

const GROUPS_AT_ONCE: usize = 256;
const SHARDS_OF_A_GROUP_AT_ONCE: usize = 4;
/// Of the databases that are being read. A large one is streamed, and counts for a quarter.
const BYTES_AT_ONCE: u32 = 256 << 20;

#[derive(Clone, Copy)]
pub enum ReadBack<'a> {
    Nothing,
    /// For one who cannot reach the standby's nodes.
    Directories,
    /// Also what these, the standby's own nodes, have published since.
    AndOwners(&'a Source),
}

pub(super) async fn read_whole(image: &Image) -> Result<(), PageError> {
    let read = image.export(&mut tokio::io::sink()).await;
    read.map_err(|error| error.downcast().expect("a sink takes everything"))
}

impl ReadBack<'_> {
    /// Notes each database that is damaged, so that it is sent again. Before format 15 it fails instead.
    pub(super) async fn note_damage(self, target: &Target, windows: &Windows) -> Result<(), BackupError> {
        let owners = match self {
            Self::Nothing => return Ok(()),
            Self::Directories => None,
            Self::AndOwners(owners) => Some(owners),
        };
        let reader = &Reader { target, windows, owners, room: Semaphore::new(BYTES_AT_ONCE as usize) };
        let groups = stream::iter(protocol::all_groups(&target.bucket).await);
        groups.map(Ok).try_for_each_concurrent(GROUPS_AT_ONCE, |group| reader.check_group(group)).await
    }
}

struct Reader<'a> {
    target: &'a Target,
    windows: &'a Windows,
    owners: Option<&'a Source>,
    room: Semaphore,
}

impl Reader<'_> {
    async fn check_group(&self, group: GroupId) -> Result<(), BackupError> {
        let Some(directory) = Directory::newest(&self.target.bucket, group).await? else { return Ok(()) };
        let changes = match self.owners {
            Some(owners) => owners.names_in(group, self.windows.mark(None).await?.through).await?,
            None => Vec::new(),
        };
        let check = async |(shard, record): (&ShardId, &protocol::Record)| {
            let filed = Snapshotted::head(shard, record);
            let refiled = async || {
                let directory = Directory::newest(&self.target.bucket, group).await?;
                Ok(directory.and_then(|it| Snapshotted::head(shard, it.records.get(shard)?)))
            };
            let is_filed =
                record.known().is_some_and(|it| changes.contains(&(shard.clone(), Some(it.changed_at))));
            let check = async {
                self.check_snapshot(shard, filed, refiled).await?;
                let Some(owners) = self.owners.filter(|_| !is_filed) else { return Ok(()) };
                let published = owners.publish(shard).await?.filter(|&head| Some(head) != filed);
                self.check_snapshot(shard, published, async || owners.publish(shard).await).await
            };
            match check.await {
                Err(damage @ (BackupError::Damage(_) | BackupError::Unreadable(_))) if has_format_15() => {
                    self.note(shard, damage).await
                }
                checked => checked,
            }
        };
        let checks = Vec::from_iter(directory.records.iter().map(check));
        stream::iter(checks)
            .buffer_unordered(SHARDS_OF_A_GROUP_AT_ONCE)
            .try_for_each(|()| ready(Ok(())))
            .await
    }

    /// What a snapshot needs may be deleted once there is a `newer`, which is then read in its place.
    async fn check_snapshot(
        &self,
        shard: &ShardId,
        mut snapshot: Option<Head>,
        newer: impl AsyncFn() -> Result<Option<Head>, BackupError>,
    ) -> Result<(), BackupError> {
        while snapshot.is_some() {
            let read = async {
                let (_, image, _) =
                    self.target.pages.open_at(&keys::shard(shard), snapshot, u64::MAX).await?;
                let bytes = image.page_count().saturating_mul(PAGE_SIZE as u32);
                let _room = self.room.acquire_many(bytes.min(BYTES_AT_ONCE / 4)).await;
                read_whole(&image).await
            };
            let Err(damage) = read.await else { break };
            if std::mem::replace(&mut snapshot, newer().await?) == snapshot {
                return Err(damage.into());
            }
        }
        Ok(())
    }

    async fn note(&self, shard: &ShardId, damage: BackupError) -> Result<(), BackupError> {
        tracing::warn!(%shard, %damage, "the standby's copy of a database is damaged, so it is sent again");
        // A shipper must take it for news, whatever it has sent so far.
        let through = Timestamp(self.windows.newest().await?.through.0 + 1);
        Lack { shard: shard.clone(), through, kind: Kind::Unsound }.store(&self.target.bucket).await;
        Ok(())
    }
}
