//! A group's directory: its holder, and a record for every name.
//!
//! The first directory of an epoch is its *lease*. That is create-only and never deleted, or a sleeper could claim the
//! epoch again. The holder stores later *revisions* as names are added and snapshots published, and deletes those that it
//! has replaced. Keys begin with the epoch, since no seal keeps a deposed holder from storing more.
//!
//! Many merchants depend on one directory, so each has a copy, its *witness*. If the bucket lost a lease, its epoch could
//! be claimed again, and all that was committed in it undone. So a lease's witness is stored after the lease, and before a
//! write is acknowledged. Where the two differ, the witness counts.

use std::collections::BTreeMap;

use bucket::{
    Bucket, Created, KEYS_PER_REQUEST,
    envelope::{self, Corrupt},
};
use futures::future::join_all;
use serde::{Deserialize, Serialize};

use super::record::Record;
use crate::{
    keys::{self, DirectoryKey},
    names::{Epoch, GroupId, IncarnationId, ShardId, Timestamp},
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lease {
    pub holder: IncarnationId,
    pub arrival: Arrival,
    /// No lower than any moment that was written or read in an earlier epoch. The holder stamps above it, and so
    /// does its successor, even if the holder has stored nothing.
    pub clock: Timestamp,
}

/// How a holder came by its group.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Arrival {
    New,
    /// The directory was made from a backup or an earlier format. Nobody holds it.
    Founded,
    TakenFrom(IncarnationId),
    HandedOver,
    /// It was handed over to even out load, as was done before there was a map.
    ForLoad,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Directory {
    pub group: GroupId,
    pub epoch: Epoch,
    /// Counts on from one epoch to the next.
    pub revision: u32,
    pub is_lease: bool,
    pub lease: Lease,
    pub records: BTreeMap<ShardId, Record>,
}

impl Directory {
    /// A lease with no names.
    pub fn first(group: GroupId, epoch: Epoch, lease: Lease) -> Self {
        Self { group, epoch, revision: 0, is_lease: true, lease, records: BTreeMap::new() }
    }

    /// The next epoch's lease, with the same records.
    pub fn passed_on(self, lease: Lease) -> Self {
        Self { epoch: self.epoch.next(), revision: self.revision + 1, is_lease: true, lease, ..self }
    }

    pub fn key(&self, is_witness: bool) -> String {
        let number = if self.is_lease { 0 } else { self.revision };
        DirectoryKey { group: self.group, epoch: self.epoch, number, is_witness }.to_string()
    }

    pub fn decode(key: &str, body: &[u8]) -> Result<Self, Corrupt> {
        let directory: Self = envelope::unwrap(key, body)?;
        let fits =
            [true, false].iter().any(|&it| directory.key(it) == key) && directory.revision < u32::MAX / 2;
        if fits { Ok(directory) } else { Err(Corrupt::new(key, "it belongs at another key")) }
    }

    /// A directory that was the group's newest at some moment during this call. `None` if it has never had one.
    pub async fn newest(bucket: &Bucket, group: GroupId) -> Result<Option<Self>, Corrupt> {
        let mut vanished = None;
        loop {
            let listed = bucket.first(&keys::group(group), |key| DirectoryKey::parse(key).is_some()).await;
            let Some((key, size)) = listed.and_then(|it| Some((DirectoryKey::parse(&it.key)?, it.size)))
            else {
                return Ok(None);
            };
            let read = async |key: String| Some(Self::decode(&key, &bucket.get_sized(&key, size).await?));
            match read(key.to_string()).await {
                Some(Ok(directory)) => return Ok(Some(directory)),
                Some(Err(corrupt)) => {
                    let other = read(DirectoryKey { is_witness: !key.is_witness, ..key }.to_string()).await;
                    return other.and_then(Result::ok).map(Some).ok_or(corrupt);
                }
                None if vanished == Some(key) => return Err(Corrupt::new(&key.to_string(), "it is missing")),
                // A later revision has replaced it.
                None => vanished = Some(key),
            }
        }
    }

    /// Every name in a group that anything had been logged for before this call.
    pub async fn names(bucket: &Bucket, group: GroupId) -> Result<Vec<ShardId>, Corrupt> {
        Ok(Self::newest(bucket, group).await?.into_iter().flat_map(|it| it.records.into_keys()).collect())
    }

    /// Tries to create this lease. Returns false if its epoch has another, or had one that the bucket has lost.
    pub async fn claim(&self, bucket: &Bucket) -> bool {
        let (key, witness) = (self.key(false), self.key(true));
        let (created, witnessed) =
            tokio::join!(biased; bucket.create(&key, envelope::wrap(self)), bucket.get(&witness));
        created == Created::Ours && witnessed.is_none_or(|found| self.agrees_with(&found))
    }

    /// For a lease's holder. Returns false if the epoch has another, which only a lost lease can bring about.
    pub async fn store_witness(&self, bucket: &Bucket) -> bool {
        match bucket.create(&self.key(true), envelope::wrap(self)).await {
            Created::Ours => true,
            Created::Taken(found) => self.agrees_with(&found),
        }
    }

    /// A damaged witness is no worse than none.
    fn agrees_with(&self, witness: &[u8]) -> bool {
        Self::decode(&self.key(true), witness)
            .ok()
            .is_none_or(|first| first.lease.holder == self.lease.holder)
    }

    /// Stores both copies of a later revision.
    pub async fn store(&self, bucket: &Bucket) {
        let (keys, body) = ([self.key(true), self.key(false)], envelope::wrap(self));
        join_all(keys.iter().map(|key| bucket.put(key, body.clone()))).await;
    }

    /// The keys that can go once a later directory is stored twice.
    pub fn garbage(&self) -> Vec<String> {
        if self.is_lease { Vec::new() } else { vec![self.key(true), self.key(false)] }
    }
}

/// The groups under one of the [`keys::group_folders`] that have a directory, each with the key and size of its newest.
pub async fn groups_in(bucket: &Bucket, folder: String) -> BTreeMap<GroupId, (DirectoryKey, u64)> {
    let (mut groups, mut after) = (BTreeMap::new(), None);
    let group_of = |key: &str| Some(DirectoryKey::parse(key)?.group);
    loop {
        let page = bucket.list_page(&folder, after.as_deref(), KEYS_PER_REQUEST).await;
        for (key, size) in page.iter().filter_map(|it| Some((DirectoryKey::parse(&it.key)?, it.size))) {
            groups.entry(key.group).or_insert((key, size));
        }
        let Some(last) = page.get(KEYS_PER_REQUEST - 1) else { return groups };
        // Past every lease of the last group, however many it has.
        after = Some(group_of(&last.key).map_or_else(|| last.key.clone(), |last| keys::group(last) + "~"));
    }
}

/// Every group that has a directory.
pub async fn all_groups(bucket: &Bucket) -> Vec<GroupId> {
    join_all(keys::group_folders().map(|folder| groups_in(bucket, folder)))
        .await
        .into_iter()
        .flat_map(BTreeMap::into_keys)
        .collect()
}
