//! The result of log recovery: an index from each shard to its entries in a dead node's segments.

use std::collections::{BTreeMap, BTreeSet};

use bucket::{Bucket, envelope::Corrupt};
use futures::future::try_join_all;
use host::Map;

use crate::{
    commit, keys,
    names::{Epoch, GroupId, IncarnationId, Position, ShardId, SnapshotId, Timestamp, TxnId, Version},
    stored::{Damage, Terms},
    wal::{
        Entry,
        entry::{Contents, Parcel},
        segment::{self, Chunk},
        truncation::{Holding, Holdings, Summary, TruncationPoint, Unread},
    },
};

/// A sealed log, as its final truncation point describes it.
pub struct SealedLog {
    pub(crate) writer: IncarnationId,
    /// The number of that truncation point. It was once the newest, so its seal is not void, and it is
    /// never deleted. A node that is told this number can read the point without listing, because a later
    /// point can only hold less. If it then misses a segment, it looks for a later one.
    pub point_number: u64,
    pub(super) seal: Position,
    pub(super) clock: Timestamp,
    pub(super) chunks: BTreeMap<ShardId, Vec<Chunk>>,
    pub(super) holdings: Holdings,
    pub(super) terms: Terms,
    pub(super) undecided: Vec<TxnId>,
    pub(super) unread: Vec<(Unread, Contents)>,
    summaries: Map<ShardId, Summary>,
    pub(super) filed: Vec<u32>,
    /// The shards that it says anything of.
    by_group: BTreeMap<GroupId, BTreeSet<ShardId>>,
}

impl SealedLog {
    pub(super) fn new(writer: IncarnationId, point: TruncationPoint) -> Self {
        let TruncationPoint { number, position, clock, holdings, terms, undecided, unread, filed, .. } =
            point;
        let summaries =
            holdings.keys().zip(point.summaries).filter_map(|(shard, it)| Some((shard.clone(), it?)));
        let log = Self {
            writer,
            point_number: number,
            seal: position,
            clock,
            chunks: point.sealed_index.unwrap_or_default(),
            summaries: summaries.collect(),
            holdings,
            terms,
            undecided,
            unread,
            filed,
            by_group: BTreeMap::new(),
        };
        let mut by_group = BTreeMap::<_, BTreeSet<_>>::new();
        for shard in log.shards().map(|(shard, _)| shard).chain(log.holdings.keys()) {
            by_group.entry(shard.group()).or_default().insert(shard.clone());
        }
        Self { by_group, ..log }
    }

    /// The groups that its writer had lately changed.
    pub fn groups(&self) -> impl Iterator<Item = GroupId> {
        self.by_group.keys().copied()
    }

    pub(crate) fn shards_of(&self, group: GroupId) -> impl Iterator<Item = &ShardId> {
        self.by_group.get(&group).into_iter().flatten()
    }

    /// The revision of a group's directory that it relies on. A later one will do as well.
    pub(crate) fn filed(&self, group: GroupId) -> u32 {
        self.filed.get(group.index()).copied().unwrap_or(0)
    }

    /// None of a shard's entries here is after this version.
    pub(crate) fn last_of(&self, shard: &ShardId) -> Option<Version> {
        let unread = self.unread.iter().filter_map(|(_, contents)| contents.get(shard).copied());
        self.chunks.get(shard).into_iter().flatten().map(|chunk| chunk.last).chain(unread).max()
    }

    /// The shards with entries here, and the last epoch in which each wrote some. One may come again for an unread object.
    pub fn shards(&self) -> impl Iterator<Item = (&ShardId, Epoch)> {
        let unread =
            self.unread.iter().flat_map(|(_, contents)| contents).map(|(shard, last)| (shard, last.epoch));
        self.chunks
            .iter()
            .filter_map(|(shard, chunks)| Some((shard, chunks.last()?.last.epoch)))
            .chain(unread)
    }

    /// About how much of it a takeover of each shard must read.
    pub fn bytes_by_shard(&self) -> impl Iterator<Item = (&ShardId, u64)> {
        self.chunks.iter().map(|(shard, chunks)| (shard, chunks.iter().map(|chunk| chunk.length).sum()))
    }

    /// The same for one shard, whose snapshot is `covered` up to there.
    pub(crate) fn bytes_after(&self, shard: &ShardId, covered: Version) -> usize {
        let chunks = self.chunks.get(shard).into_iter().flatten();
        chunks.filter(|chunk| chunk.last > covered).map(|chunk| chunk.length as usize).sum()
    }

    /// The snapshot for whose sake the log has dropped entries of `shard`. A later one will do as well.
    pub(crate) fn holding(&self, shard: &ShardId) -> Option<(Holding, Option<Summary>)> {
        Some((*self.holdings.get(shard)?, self.summaries.get(shard).copied()))
    }

    /// The next final point, with no segments yet. For each shard that is not `kept`, it relies on a snapshot of a later epoch.
    pub(super) fn point_keeping(&self, kept: &BTreeSet<ShardId>) -> TruncationPoint {
        let mut holdings = self.holdings.clone();
        for (shard, epoch) in self.shards().filter(|(shard, _)| !kept.contains(shard)) {
            let unknown = Holding { epoch, snapshot: None, snapshot_bytes: 0, covered: Version::default() };
            let holding = holdings.entry(shard.clone()).or_insert(unknown);
            holding.snapshot = holding.snapshot.max(Some(SnapshotId::bound(epoch.next())));
        }
        let mut unread = self.unread.clone();
        unread.iter_mut().for_each(|(_, contents)| contents.retain(|shard, _| kept.contains(shard)));
        unread.retain(|(_, contents)| !contents.is_empty());
        TruncationPoint {
            number: self.point_number + 1,
            position: self.seal,
            summaries: holdings.keys().map(|shard| self.holding(shard)?.1).collect(),
            holdings,
            clock: self.clock,
            sealed_index: Some(BTreeMap::new()),
            terms: self.terms.clone(),
            undecided: if kept.is_empty() { Vec::new() } else { self.undecided.clone() },
            unread,
            filed: self.filed.clone(),
            ..TruncationPoint::default()
        }
    }

    pub(crate) fn first_seal(&self) -> String {
        keys::position(self.writer, self.seal)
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
        let is_wanted = |last: Version| last > after && last.epoch >= epoch;
        let (mut chunks, mut entries) = (self.chunks.get(shard).cloned().unwrap_or_default(), Vec::new());
        let unread =
            self.unread.iter().filter(|(_, contents)| contents.get(shard).copied().is_some_and(is_wanted));
        // Each of these fails until its object has been restored.
        for &(object, _) in unread {
            match object {
                Unread::Segment(name) => {
                    let index = segment::read_index(bucket, self.writer, name).await?;
                    let index = index.ok_or_else(|| Damage::Missing(keys::segment(self.writer, name.id)))?;
                    chunks.extend(index.into_iter().filter(|(its, _)| its == shard).map(|(_, chunk)| chunk));
                }
                Unread::Batch(position) => {
                    let batch = self.read_batch(bucket, position).await?.batch;
                    entries.extend(
                        batch
                            .entries
                            .iter()
                            .filter(|it| it.shard == *shard && it.version.epoch == epoch)
                            .cloned(),
                    );
                }
            }
        }
        let undecided =
            Vec::from_iter(entries.iter().filter_map(|it| it.prepare).chain(self.undecided.iter().copied()));
        chunks.retain(|chunk| is_wanted(chunk.last));
        let read =
            try_join_all(chunks.iter().map(|chunk| segment::read_chunk(bucket, self.writer, chunk))).await?;
        for (chunk, read) in chunks.iter().zip(read) {
            let read = read.ok_or_else(|| Damage::Missing(keys::segment(self.writer, chunk.segment)))?;
            entries.extend(read.into_iter().filter(|entry| entry.version.epoch == epoch));
        }
        entries.sort_by_key(|entry| entry.version);
        self.decide(bucket, &mut entries, &undecided, after).await?;
        Ok(entries)
    }

    /// To restore either of its two objects is enough.
    async fn read_batch(&self, bucket: &Bucket, position: Position) -> Result<Parcel, Damage> {
        let read = async |key: String| {
            let found = bucket.get(&key).await.map(|body| Parcel::decode(&key, &body));
            found.transpose()?.flatten().ok_or(Damage::Missing(key))
        };
        let [own, copy] = keys::position_and_copy(self.writer, position);
        match read(own).await {
            Err(damage) => read(copy).await.or(Err(damage)),
            sound => sound,
        }
    }

    /// Drops those of the undecided prepares after `after` that aborted. It fails while their term is still damaged.
    async fn decide(
        &self,
        bucket: &Bucket,
        entries: &mut Vec<Entry>,
        undecided: &[TxnId],
        after: Version,
    ) -> Result<(), Corrupt> {
        let undecided =
            |entry: &Entry| entry.prepare.filter(|txn| entry.version > after && undecided.contains(txn));
        for term in BTreeSet::from_iter(entries.iter().filter_map(undecided).map(|txn| txn.term)) {
            let sealed =
                commit::log::seal(bucket, term, self.terms.get(&term).copied().unwrap_or_default(), false)
                    .await?;
            sealed.expect(self.terms.get(&term).copied().unwrap_or_default())?;
            entries.retain(|it| {
                undecided(it).is_none_or(|txn| txn.term != term || sealed.committed.contains(txn))
            });
        }
        Ok(())
    }
}
