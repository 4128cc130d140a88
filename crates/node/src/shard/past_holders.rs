//! Which rows a shard's latest commits had locked. Whoever locks one of them on an older snapshot must move past that commit,
//! since the row may stand for others that it has changed.
//!
//! They are kept for as long as a transaction has such a snapshot. Of those that are forgotten only the tables are known,
//! and any row there is then under suspicion.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::Range,
    sync::Arc,
};

use host::{Map, Set};
use parking_lot::Mutex;
use protocol::Version;
use sql::locks::Target;

/// Of a busy shard, a few bucket round trips' worth.
const ALWAYS_KEPT: usize = 256;
/// They take 2.6 MB.
const MOST_KEPT: usize = 1 << 16;

#[derive(Default)]
struct State {
    /// Each with its table, and the version that its commit built on.
    rows: VecDeque<(Target, Option<u32>, Version)>,
    /// For each table, the latest such version for which a row has been dropped. `None` stands for any table.
    forgotten: Map<Option<u32>, Version>,
    /// How many [`Watch`]es there are on each version.
    watched: BTreeMap<Version, usize>,
}

impl State {
    fn trim(&mut self, most: usize) {
        let oldest = self.watched.keys().next();
        while let Some(&(_, table, base)) = self.rows.front().filter(|_| self.rows.len() > ALWAYS_KEPT)
            && (self.rows.len() > most || oldest.is_none_or(|&oldest| base < oldest))
        {
            self.forgotten.insert(table, base);
            self.rows.pop_front();
        }
    }
}

#[derive(Default)]
pub struct PastHolders(Mutex<State>);

/// Keeps those that have committed since a snapshot.
pub struct Watch(Arc<PastHolders>, Version);

impl PastHolders {
    pub fn watch(self: &Arc<Self>, snapshot: Version) -> Arc<Watch> {
        *self.0.lock().watched.entry(snapshot).or_default() += 1;
        Arc::new(Watch(self.clone(), snapshot))
    }

    /// For a commit that has been appended after `base`.
    pub fn add(&self, locked: impl Iterator<Item = (Target, Option<u32>)>, base: Version) {
        let mut state = self.0.lock();
        for (target, table) in locked.filter(|it| matches!(it.0, Target::Row(_))) {
            state.trim(MOST_KEPT - 1);
            state.rows.push_back((target, table, base));
        }
    }

    /// Whether it was locked by a commit that is still on its way to the bucket.
    pub fn is_unsettled(&self, target: Target, settled_to_tip: &Range<Version>) -> bool {
        let state = self.0.lock();
        state.rows.iter().rev().take(ALWAYS_KEPT).any(|it| it.0 == target && settled_to_tip.contains(&it.2))
    }

    /// The version that the latest holder of any of these built its commit on, unless the snapshot has that commit. A mere
    /// suspicion counts only in the tables in which the asker takes turns.
    pub fn last_since(
        &self,
        snapshot: Version,
        targets: &Set<Target>,
        takes_turns_in: &Set<u32>,
    ) -> Option<Version> {
        let state = self.0.lock();
        let mut since = state.rows.iter().rev().take_while(|it| it.2 >= snapshot);
        let tables = takes_turns_in.iter().flat_map(|&table| [Some(table), None]);
        let suspected =
            tables.filter_map(|table| state.forgotten.get(&table).copied()).filter(|&it| it >= snapshot);
        since.find(|it| targets.contains(&it.0)).map(|it| it.2).or_else(|| suspected.max())
    }
}

impl Drop for Watch {
    fn drop(&mut self) {
        let state = &mut *self.0.0.lock();
        if let Some(count @ 2..) = state.watched.remove(&self.1) {
            state.watched.insert(self.1, count - 1);
        }
        state.trim(MOST_KEPT);
        state.rows.shrink_to(4 * state.rows.len());
    }
}
