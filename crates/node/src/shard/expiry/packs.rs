//! Dissolving the [packs](pages::Pack) that the horizon has passed.
//!
//! Each shard's expiry says which of its members are garbage, and all others get their own keys. That is safe at any time,
//! and whatever is wrong with a shard. So a damaged one never keeps its neighbours' data in the bucket.
//!
//! If a pack's table is damaged, every shard of the group is asked what it has there.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures::{StreamExt, TryStreamExt, stream};
use host::Set;
use pages::{Garbage, Member, PackName, PageError};
use protocol::{ShardId, Timestamp, keys};

use super::{Expirer, LOOK_AGAIN, Subject, gap_before_look};
use crate::{
    rpc::{place::LOCK_PATIENCE, refusal::Refusal},
    shard::{checkpoints::least_life_of_a_pack, group::Group, storage::Snapshotted},
};

const GROUPS_AT_ONCE: usize = 4;
/// Of one group's packs, of its shards, or of one shard's members.
const AT_ONCE: usize = 8;

impl Expirer {
    /// How long after the horizon has passed it a pack is due. A long round makes it wait long enough anyway.
    fn grace(&self) -> Duration {
        least_life_of_a_pack(&self.shared).saturating_sub(self.round())
    }

    pub(super) fn packs_due_by(&self, horizon: Timestamp) -> Timestamp {
        horizon.minus(self.grace())
    }

    pub(super) fn horizon_for_packs(&self, group: &Group) -> Option<Timestamp> {
        let oldest = group.state.lock().packs_expire.at?;
        Some(oldest.plus(self.grace()))
    }

    pub(super) async fn dissolve_due_packs(
        self: &Arc<Self>,
        mut groups: Vec<Arc<Group>>,
        horizon: Timestamp,
    ) {
        let (through, now) = (self.packs_due_by(horizon), self.host.now());
        groups.retain(|group| {
            !self.visits.has(Subject::Packs(group.id))
                && group.state.lock().packs_expire.take_if_due(through, now)
        });
        let visit =
            |group: Arc<Group>| {
                let (this, subject) = (self.clone(), Subject::Packs(group.id));
                self.visits
                    .pay(&self.host, subject, async move { this.visit_packs(&group, through, horizon).await })
            };
        stream::iter(groups).for_each_concurrent(GROUPS_AT_ONCE, visit).await;
    }

    async fn visit_packs(&self, group: &Group, through: Timestamp, horizon: Timestamp) {
        let (packs, next) = self.shared.pages.list_packs(group.id.0, through.0).await;
        let is_done = self.dissolve(group, packs, horizon).await;
        let (period, expires) = (self.shared.retention.known().period, &mut group.state.lock().packs_expire);
        next.inspect(|&stamp| expires.expect_at(Timestamp(stamp)));
        let gap = if is_done { gap_before_look(period, expires.finished) } else { LOOK_AGAIN };
        expires.look_again(self.host.now() + gap, is_done);
    }

    /// Returns whether it could with all.
    async fn dissolve(&self, group: &Group, packs: Vec<(PackName, u64)>, horizon: Timestamp) -> bool {
        let (mut members, mut damaged, mut staying) = (Vec::new(), Vec::new(), Set::default());
        let read = |(pack, size)| async move { (pack, self.shared.pages.members_of(pack, size).await) };
        for (pack, table) in stream::iter(packs.clone()).map(read).buffered(AT_ONCE).collect::<Vec<_>>().await
        {
            match table {
                Ok(table) => members.extend(table),
                Err(PageError::Missing(_)) => _ = staying.insert(pack),
                Err(error) => {
                    tracing::warn!(%error, "a pack must be dissolved without its table");
                    damaged.push(pack);
                }
            }
        }
        if !damaged.is_empty() {
            let names = Vec::from_iter(group.state.lock().directory.records.keys().cloned());
            let salvaged = stream::iter(names).map(|id| self.salvage(group, id, &damaged, horizon));
            match salvaged.buffer_unordered(AT_ONCE).try_concat().await {
                Ok(salvaged) => members.extend(salvaged),
                Err(error) => {
                    tracing::warn!(%error, "history cannot be expired");
                    staying.extend(damaged.iter().copied());
                }
            }
        }
        let mut by_shard = BTreeMap::<_, Vec<_>>::new();
        for (shard, member) in members.into_iter().filter_map(|it| Some((keys::uploader_of(&it.key)?, it))) {
            by_shard.entry(shard).or_default().push(member);
        }
        let vacated = stream::iter(by_shard).map(|(id, members)| self.vacate(id, members, horizon));
        staying.extend(vacated.buffer_unordered(AT_ONCE).concat().await);
        let keys =
            packs.iter().filter(|(pack, _)| !staying.contains(pack)).map(|(pack, _)| pack.key()).collect();
        self.collect(Garbage { keys, ..Garbage::default() }).await && staying.is_empty()
    }

    /// What one shard needs from packs that have no table.
    async fn salvage(
        &self,
        group: &Group,
        id: ShardId,
        packs: &[PackName],
        horizon: Timestamp,
    ) -> Result<Vec<Member>, PageError> {
        let record = || group.state.lock().directory.records.get(&id).cloned().unwrap_or_default();
        if !record().logs.is_empty() {
            let _ = self.shards.open(&id, false, false, Some(LOCK_PATIENCE)).await;
        }
        let (in_use, head) = match self.shards.get(&id) {
            Some(shard) => {
                let archive = self.named_archive(&shard).await;
                let archive = archive.ok_or_else(|| PageError::Missing(keys::snapshots(&id)))?;
                (archive.expiry(), archive.head())
            }
            None => (None, None),
        };
        let record = record();
        if head.is_none() && !record.logs.is_empty() {
            // A log that cannot be read may name a later snapshot than the record does.
            return Err(PageError::Missing(keys::snapshots(&id)));
        }
        let newest = head.or(Snapshotted::head(&id, &record));
        self.shards.groups.filer.compactor.has_named(&id).await;
        self.shared.pages.salvage(packs, &keys::shard(&id), newest, in_use, horizon.0).await
    }

    /// Makes one shard do without these packs. Returns those that it still needs.
    async fn vacate(&self, id: ShardId, mut members: Vec<Member>, horizon: Timestamp) -> Vec<PackName> {
        match self.shards.open(&id, false, false, Some(LOCK_PATIENCE)).await {
            Ok(shard) => {
                // Nothing is garbage until we have published.
                if shard.state.lock().covered.is_none() {
                    self.host.timeout(LOOK_AGAIN, self.snapshotter.snapshot(&shard)).await;
                }
                shard.state.lock().expires.take_if_due(horizon, self.host.now());
                let keys = Vec::from_iter(members.iter().map(|it| it.key.clone()));
                let unneeded = self.visit(shard, horizon, &keys).await;
                members.retain(|it| !unneeded.contains(&it.key));
            }
            Err(Refusal::Failed(_) | Refusal::NoSuchShard(_)) => {}
            Err(_) => return members.iter().map(|it| it.pack).collect(),
        }
        let unpack = |it: Member| async move {
            Vec::from_iter(self.shared.pages.unpack(&it).await.err().map(|_| it.pack))
        };
        stream::iter(members).map(unpack).buffer_unordered(AT_ONCE).concat().await
    }
}
