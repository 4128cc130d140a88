//! The snapshots that a log's truncation points must name.
//!
//! A point drops the entries that a snapshot covers, so it must lead a successor to that snapshot. It names the snapshot
//! itself until that is *filed* in the group's directory, and from then on only the directory's revision. So an idle
//! shard adds nothing to a point.

use std::collections::BTreeMap;

use super::truncation::{Holding, Line, Lines, Summary};
use crate::names::{GroupId, Position, ShardId, SnapshotId, Version};

#[derive(Clone, Copy)]
struct Held {
    holding: Holding,
    summary: Summary,
    /// What [`Snapshotted::count`] became with it.
    serial: u64,
    /// No entry that it covers is in a later position.
    last_position: Position,
    is_filed: bool,
}

/// Our newest snapshot of each shard, for as long as the log has to do with it.
#[derive(Clone, Default)]
pub(super) struct Snapshotted {
    shards: BTreeMap<ShardId, Held>,
    /// As in a truncation point.
    pub filed: Vec<u32>,
    /// How many snapshots have been noted.
    pub count: u64,
}

impl Snapshotted {
    pub fn note(&mut self, shard: &ShardId, holding: Holding, summary: Summary, last_position: Position) {
        self.count += 1;
        self.shards.insert(
            shard.clone(),
            Held { holding, summary, serial: self.count, last_position, is_filed: false },
        );
    }

    pub fn note_filed<'a>(
        &mut self,
        group: GroupId,
        revision: u32,
        snapshots: impl Iterator<Item = (&'a ShardId, Option<SnapshotId>)>,
    ) {
        self.filed.resize(self.filed.len().max(group.index() + 1), 0);
        self.filed[group.index()] = revision.max(self.filed[group.index()]);
        for (shard, snapshot) in snapshots {
            if let Some(held) = self.shards.get_mut(shard) {
                held.is_filed |= snapshot >= held.holding.snapshot;
            }
        }
    }

    /// A point that was made at this count, or later, leads to the shard's newest snapshot.
    pub fn serial_of(&self, shard: &ShardId) -> u64 {
        self.shards.get(shard).map_or(0, |held| held.serial)
    }

    pub fn needs(&self, shard: &ShardId, version: Version) -> bool {
        self.shards.get(shard).is_none_or(|held| version > held.holding.covered)
    }

    /// What a point must say, if its segments have these `entries` that no snapshot covers. Each comes with its segment's id.
    pub fn to_name<'a>(&self, entries: impl Iterator<Item = (u64, &'a (ShardId, Version))>) -> Lines {
        let line = |held: Option<&Held>| Line {
            holding: held.map(|held| held.holding).unwrap_or_default(),
            summary: held.map(|held| held.summary),
            segments: Vec::new(),
        };
        let unfiled = self.shards.iter().filter(|(_, held)| !held.is_filed);
        let mut lines = Lines::from_iter(unfiled.map(|(shard, held)| (shard.clone(), line(Some(held)))));
        for (segment, (shard, last)) in entries {
            let line = lines.entry(shard.clone()).or_insert_with(|| line(self.shards.get(shard)));
            line.holding.epoch = line.holding.epoch.max(last.epoch);
            line.segments.push(segment);
        }
        lines
    }

    /// Forgets those that a point at `position`, made from `then`, has left unnamed, once no batch has their entries.
    pub fn forget(&mut self, then: &Self, position: Position, named: &Lines) {
        self.shards.retain(|shard, held| {
            held.serial > then.count || held.last_position >= position || named.contains_key(shard)
        });
    }
}
