//! What can go wrong with the map of owners. None of it may cost more than time.

use std::{collections::BTreeSet, time::Duration};

use bucket::envelope;
use lab::history::database_name;
use protocol::{Layout, NodeId, OwnerMap, ShardId, keys};

use crate::Cluster;

#[derive(Clone, Copy, Debug)]
pub enum Mishap {
    /// Another writer stores the next map.
    Rival,
    /// The newest is lost, and such a writer takes its number before any node has noticed.
    Replaced,
    /// The newest is lost, and a sleeper stores an earlier one.
    Stale,
    Lost,
    Damaged,
}

pub const MISHAPS: [Mishap; 6] = {
    use Mishap::*;
    [Rival, Rival, Replaced, Stale, Lost, Damaged]
};

impl Cluster {
    pub(crate) fn stored_maps(&self) -> Vec<u64> {
        self.bucket.keys(keys::NODES).iter().filter_map(|key| keys::map_number(key)).collect()
    }

    /// It names some of the nodes, or none, and sometimes one that has never run. Its places, its hashes and its order are at random.
    fn plant_map(&self, number: u64) {
        let dice = &self.dice;
        let mut ids =
            Vec::from_iter(self.machines().filter_map(|node| NodeId::parse(&self.status(node)?.id)));
        ids.extend((ids.is_empty() || dice.chance(0.3)).then(|| NodeId(dice.bits())));
        let nodes = |share| BTreeSet::from_iter(ids.iter().copied().filter(|_| dice.chance(share)));
        let groups = || {
            self.databases().filter(|_| dice.chance(0.5)).map(|it| ShardId(database_name(it).into()).group())
        };
        let layout = Layout {
            owners: dice.chance(0.8).then(|| nodes(0.5)),
            late: nodes(0.2),
            places: groups().map(|group| (group, dice.pick(&ids))).collect(),
            lock_order: groups().map(|group| (group, dice.bits() as u8 % 64)).collect(),
            hashed_as: nodes(0.3).into_iter().map(|id| (id, dice.pick(&ids))).collect(),
        };
        let map = OwnerMap { number, layout, reasons: Default::default() };
        tracing::info!(?map, "planted");
        self.bucket.replace(&keys::map(number), map.encode());
    }
}

impl Mishap {
    /// A damaged map that is still there after `lasts` is lost.
    pub async fn inflict(self, cluster: &Cluster, lasts: Duration) {
        let newest = cluster.stored_maps().into_iter().max().unwrap_or(1);
        let key = keys::map(newest);
        tracing::info!(mishap = ?self, newest);
        match self {
            Self::Rival => cluster.plant_map(newest + 1),
            Self::Replaced => cluster.plant_map(newest),
            Self::Stale => {
                cluster.bucket.lose(&key);
                cluster.plant_map(newest.saturating_sub(1));
            }
            Self::Lost => drop(cluster.bucket.lose(&key)),
            Self::Damaged => {
                cluster.bucket.plant(&key);
                cluster.sleep(lasts).await;
                if cluster.bucket.content().get(&key).is_some_and(|body| !envelope::is_intact(body)) {
                    cluster.bucket.lose(&key);
                }
            }
        }
    }
}
