//! Rebuilding a shard's state from its record: the snapshot, plus the entries after it in each sealed log.
//!
//! The record's snapshot need not be the newest in the bucket. Its writer may have died, or been deposed, before any
//! truncation point named a later one. Nothing has then been deleted for that one's sake, and we do without it.
//!
//! A shard that lacks an object is not served, but it can still be dropped. Its owner [begins again](Rebuild::abandon) from
//! a stand-in, at version 0 of its own epoch, and logs nothing but the drop. The earlier epochs cease to count when that
//! commits, and not before. So that epoch must have no snapshot of the shard yet.

use std::sync::Arc;

use bucket::Bucket;
use bytes::Bytes;
use futures::future::{join_all, try_join, try_join_all};

use super::{former, record::Record};
use crate::{
    keys,
    names::{Epoch, ShardId, SnapshotId, Timestamp, Version},
    recovery::{LogRecovery, Preview, RecoveryPeers, SealedLog},
    stored::Damage,
    wal::Entry,
};

/// A snapshot's content, or the empty shard.
pub struct Opened<S> {
    pub state: S,
    pub version: Version,
}

/// How to read snapshots. The page store implements this, so that the protocol need not know their format.
pub trait Snapshots: Sync {
    type State: Send;

    /// Lists the shard's newest snapshot, with how much of it to read.
    fn newest(
        &self,
        bucket: &Bucket,
        shard: &ShardId,
    ) -> impl Future<Output = Option<(SnapshotId, u32)>> + Send;

    /// Opens a record's snapshot, for the holder of `epoch`.
    fn open(
        &self,
        shard: &ShardId,
        record: &Record,
        epoch: Epoch,
    ) -> impl Future<Output = Result<Opened<Self::State>, Damage>> + Send;

    /// The delta that turns the empty shard into the stand-in for one that is to be dropped.
    fn stand_in(&self) -> Bytes;

    /// About how long the full change is that a log entry's delta stands for.
    fn unstaged_bytes(&self, logged: &[u8]) -> usize;

    /// Turns the delta in a log entry into the full change. The entry of a large change holds only the
    /// names of the objects in which it was staged.
    fn unstage(&self, shard: &ShardId, logged: Bytes) -> impl Future<Output = Result<Bytes, Damage>> + Send;
}

pub struct Rebuilt<S> {
    pub snapshot: Opened<S>,
    /// What to apply to the snapshot, in order, to reach `version`.
    pub changes: Vec<Recovered>,
    pub version: Version,
}

/// One change that came after the snapshot.
pub struct Recovered {
    pub stamp: Timestamp,
    /// What its entry held. For a large change, that is not the delta itself.
    pub logged: Bytes,
    pub delta: Bytes,
}

/// A snapshot that was opened while its shard was still another's.
pub struct HeadStart<S> {
    snapshot: Option<SnapshotId>,
    epoch: Epoch,
    opened: Opened<S>,
}

impl<S> HeadStart<S> {
    /// For what [`Snapshots::open`] has given.
    pub fn new(record: &Record, epoch: Epoch, opened: Opened<S>) -> Self {
        Self { snapshot: record.snapshot, epoch, opened }
    }

    pub fn is_for(&self, record: &Record, epoch: Epoch) -> bool {
        (self.snapshot, self.epoch) == (record.snapshot, epoch)
    }

    pub fn state(&self) -> &S {
        &self.opened.state
    }
}

type Logs = Vec<(Epoch, Arc<SealedLog>)>;

pub struct Rebuild<'a, S, P> {
    pub bucket: &'a Bucket,
    pub recovery: &'a LogRecovery,
    pub snapshots: &'a S,
    pub peers: &'a P,
    pub shard: &'a ShardId,
    /// The epoch of the directory that the record is from.
    pub epoch: Epoch,
}

impl<S: Snapshots, P: RecoveryPeers> Rebuild<'_, S, P> {
    /// The state in which the epoch begins. An object may also be missing because a later owner has deleted it.
    ///
    /// Before it reads any changes, it awaits `make_room` with the bytes that it expects them to have in all.
    pub async fn run<Room: Future>(
        &self,
        record: &Record,
        head_start: Option<HeadStart<S::State>>,
        make_room: impl Fn(usize) -> Room,
    ) -> Result<Rebuilt<S::State>, Damage> {
        let (record, damage) = match self.resolve(record).await {
            Ok(resolved) => match self.replay_logs(resolved.clone(), head_start, make_room).await {
                Ok(rebuilt) => return Ok(rebuilt),
                Err(damage) => (resolved, damage),
            },
            Err(damage) => (record.clone(), damage),
        };
        Box::pin(self.replay_since_drop(&record)).await.ok_or(damage)
    }

    /// Makes the reads that [`Self::run`] would, as far as the log of the epoch that is still `held` can tell.
    pub async fn read_ahead(
        &self,
        mut record: Record,
        held: Epoch,
        log: &Preview,
    ) -> Option<HeadStart<S::State>> {
        (!record.is_former).then_some(())?;
        let mut logs = self.logs_of(&record).await.ok()?;
        logs.push((held, log.0.clone()));
        let (opened, _) = self.read(&mut record, &logs, None).await.ok()?;
        Some(HeadStart::new(&record, self.epoch, opened))
    }

    /// For a shard that cannot be rebuilt. It begins again as a stand-in, of which the holder must publish no
    /// snapshot, and to which it must append only a drop.
    pub async fn abandon(&self, record: &Record) -> Option<Rebuilt<S::State>> {
        assert_eq!(record.closed_at(self.epoch), None, "the stand-in would use this epoch's numbers again");
        // Claiming the group has fenced every holder but the former ones.
        let resolved = self.resolve(record).await.unwrap_or_default();
        for &(_, holder) in resolved.logs.iter().filter(|log| !record.logs.contains(log)) {
            self.recovery.stop(holder, self.peers).await;
        }
        // An older build may have made that claim as it woke from an upgrade, and have stored no fence.
        join_all(record.logs.iter().map(|&(_, holder)| self.recovery.store_fence(holder))).await;
        self.stand_in().await
    }

    async fn resolve(&self, record: &Record) -> Result<Record, Damage> {
        if record.is_former { Box::pin(self.read_former_leases(record)).await } else { Ok(record.clone()) }
    }

    /// Their holders deleted history as soon as a snapshot was stored, so only the newest will do. It is listed again once
    /// they are fenced.
    async fn read_former_leases(&self, record: &Record) -> Result<Record, Damage> {
        let newest = || self.snapshots.newest(self.bucket, self.shard);
        let first = newest().await.map_or(Epoch(0), |(id, _)| id.epoch);
        let (mut logs, mut handed_over_at) = (Vec::new(), None);
        for (epoch, lease) in former::leases(self.bucket, self.shard, first).await? {
            self.recovery.clock.observe(lease.clock);
            if lease.handed_over_at.is_some() {
                (logs, handed_over_at) = (Vec::new(), lease.handed_over_at);
            }
            logs.push((epoch, lease.holder));
        }
        join_all(logs.iter().map(|&(_, holder)| self.recovery.recover(holder, self.peers))).await;
        let listed = newest().await;
        let snapshot = listed.map(|(id, _)| id).max(handed_over_at);
        if snapshot.is_some_and(|id| id.epoch >= self.epoch) {
            // It is a later owner's, whose lease we have not seen.
            return Err(Damage::Missing(keys::group(self.shard.group())));
        }
        logs.extend(&record.logs);
        logs.retain(|&(epoch, _)| snapshot.is_none_or(|id| epoch >= id.epoch));
        Ok(Record {
            snapshot,
            snapshot_bytes: listed.map_or(1, |(_, bytes)| bytes),
            logs,
            ..Record::default()
        })
    }

    async fn logs_of(&self, record: &Record) -> Result<Logs, Damage> {
        let recover =
            async |(epoch, holder)| self.recovery.recover(holder, self.peers).await.map(|log| (epoch, log));
        Ok(try_join_all(record.logs.clone().into_iter().map(recover)).await?)
    }

    /// The snapshot, and each log's entries.
    async fn read(
        &self,
        record: &mut Record,
        logs: &Logs,
        head_start: Option<HeadStart<S::State>>,
    ) -> Result<(Opened<S::State>, Vec<Vec<Entry>>), Damage> {
        logs.iter().for_each(|(_, log)| record.heed(self.shard, log));
        if record.snapshot.is_some_and(SnapshotId::is_bound) {
            return Err(Damage::Missing(keys::snapshots(self.shard)));
        }
        let reads = Vec::from_iter(logs.iter().map(|(epoch, log)| self.entries(log, *epoch, record.covered)));
        let open = self.snapshots.open(self.shard, record, self.epoch);
        match head_start.filter(|it| it.is_for(record, self.epoch)) {
            Some(HeadStart { opened, .. }) => Ok((opened, try_join_all(reads).await?)),
            None => try_join(open, try_join_all(reads)).await,
        }
    }

    async fn replay_logs<Room: Future>(
        &self,
        mut record: Record,
        head_start: Option<HeadStart<S::State>>,
        make_room: impl Fn(usize) -> Room,
    ) -> Result<Rebuilt<S::State>, Damage> {
        let logs = self.logs_of(&record).await?;
        make_room(logs.iter().map(|(_, log)| log.bytes_after(self.shard, record.covered)).sum()).await;
        let (snapshot, entries) = self.read(&mut record, &logs, head_start).await?;
        // An entry is missing from a log only if recovery has put a seal in the place of its batch.
        let (chain, version) = replay(snapshot.version, entries.into_iter().flatten()).map_err(|lost| {
            let log = logs.iter().find(|(epoch, _)| *epoch == lost.epoch);
            Damage::Missing(log.map_or_else(|| keys::snapshots(self.shard), |(_, log)| log.first_seal()))
        })?;
        make_room(chain.iter().map(|entry| self.snapshots.unstaged_bytes(&entry.delta)).sum()).await;
        Ok(Rebuilt { snapshot, changes: self.unstage(chain).await?, version })
    }

    /// The same for a shard that was [abandoned](Self::abandon) and dropped, and has had no snapshot since.
    async fn replay_since_drop(&self, record: &Record) -> Option<Rebuilt<S::State>> {
        let mut entries = Vec::new();
        for &(epoch, holder) in record.logs.iter().rev().take_while(|(epoch, _)| *epoch > Epoch(0)) {
            let log = self.recovery.recover(holder, self.peers).await.ok()?;
            let relied_on = log.holding(self.shard).and_then(|(holding, _)| holding.snapshot);
            relied_on.max(record.snapshot).is_none_or(|id| id.epoch < epoch).then_some(())?;

            entries.splice(..0, self.entries(&log, epoch, Version::default()).await.ok()?);
            let start = Version { epoch, counter: 0 };
            if entries.iter().any(|entry| entry.base == start) {
                let (chain, version) = replay(start, entries.into_iter()).ok()?;
                let mut rebuilt = Rebuilt { version, ..self.stand_in().await? };
                rebuilt.changes.extend(self.unstage(chain).await.ok()?);
                return Some(rebuilt);
            }
        }
        None
    }

    /// It has always been there, or a reader of the past would be told that there was no such shard.
    async fn stand_in(&self) -> Option<Rebuilt<S::State>> {
        let (snapshot, delta) = (
            self.snapshots.open(self.shard, &Record::default(), self.epoch).await.ok()?,
            self.snapshots.stand_in(),
        );
        let changes = vec![Recovered { stamp: Timestamp(1), logged: delta.clone(), delta }];
        Some(Rebuilt { snapshot, changes, version: Version { epoch: self.epoch, counter: 0 } })
    }

    async fn unstage(&self, entries: Vec<Entry>) -> Result<Vec<Recovered>, Damage> {
        let unstage = async |Entry { stamp, delta: logged, .. }| {
            let delta = self.snapshots.unstage(self.shard, logged.clone()).await?;
            Ok::<_, Damage>(Recovered { stamp, logged, delta })
        };
        try_join_all(entries.into_iter().map(unstage)).await
    }

    async fn entries(&self, sealed: &SealedLog, epoch: Epoch, after: Version) -> Result<Vec<Entry>, Damage> {
        let entries = sealed.entries(self.bucket, self.shard, epoch, after).await;
        if entries.is_err() {
            self.recovery.forget(sealed.writer);
            let trimmed = Box::pin(self.recovery.index_after(sealed)).await;
            if let Some(trimmed) = trimmed.filter(|it| it.last_of(self.shard).is_some()) {
                return Box::pin(trimmed.entries(self.bucket, self.shard, epoch, after)).await;
            }
        }
        entries
    }
}

/// Collects the entries that form a chain from `tip`. Any other entry is older than the
/// snapshot, or was built on a prepare that aborted, or on an entry whose position got a seal. If an entry
/// names a settled version that the chain has not reached, data has been lost, and that version is the error.
fn replay(mut tip: Version, entries: impl Iterator<Item = Entry>) -> Result<(Vec<Entry>, Version), Version> {
    let mut chain = Vec::new();
    for entry in entries {
        // The stand-in of an abandoned shard counts only once an entry that builds on it has.
        if entry.settled > tip && (entry.settled.counter > 0 || entry.base == entry.settled) {
            return Err(entry.settled);
        }
        if entry.base == tip {
            tip = entry.version;
            chain.push(entry);
        }
    }
    Ok((chain, tip))
}
