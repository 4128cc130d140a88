//! One node's view of who is in the cluster, and of which node should take each shard and each dead log.
//!
//! Views may differ for a while. That costs redirects and repeated work, and never a wrong answer.

use std::{collections::BTreeMap, sync::Arc};

use host::{Instant, Map};
use serde::{Deserialize, Serialize};

use super::map::{Layout, OwnerMap};
use crate::names::{GroupId, IncarnationId, NodeId, ShardId};

/// Fewer dead nodes than this are no mass restart, however small the cluster is.
const MANY_DEAD: usize = 3;

/// Where an incarnation runs.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Location {
    pub node: NodeId,
    pub address: Arc<str>,
}

#[derive(Clone, Debug)]
pub struct Member {
    pub node: NodeId,
    pub address: Arc<str>,
    /// Whether the node is shutting down, or is cut off from its peers. It keeps the shards that it holds,
    /// and is given no new work.
    pub cordoned: bool,
    /// Whether it had yet to [enlist](super::Members::enlist) when we last listed.
    pub is_on_standby: bool,
    /// When we saw its last heartbeat but one. The last may have landed long after it died.
    pub beat_at: Instant,
}

/// One moment's view of the cluster.
#[derive(Clone, Default)]
pub struct Roster {
    pub live: BTreeMap<IncarnationId, Member>,
    /// The dead incarnations whose logs have not been collected yet.
    pub gone: Vec<IncarnationId>,
    /// Those of them whose node has been started again, each with its live incarnation.
    pub successors: BTreeMap<IncarnationId, IncarnationId>,
    /// When a node last joined, left or was cordoned.
    pub changed_at: Instant,
    /// When that last happened, or a map gave some group another home.
    pub homes_changed_at: Instant,
    pub map: Option<Arc<OwnerMap>>,
    /// The uncordoned nodes that the map names, each with the id that it hashes by. If there are none, every node is an owner.
    pub mapped: Vec<(IncarnationId, NodeId)>,
    /// The groups that the map places on one of those.
    pub placed: Map<GroupId, IncarnationId>,
}

impl Roster {
    /// Gives it the owners of a map, if enough of them are there.
    pub fn following(mut self, map: Option<Arc<OwnerMap>>) -> Self {
        let layout = map.as_ref().map(|it| &it.layout);
        if let Some(layout) = layout.filter(|it| it.holds_among(self.serving().map(|(_, id)| id))) {
            let named = Vec::from_iter(self.serving().filter(|&(_, id)| layout.names(id)));
            self.mapped = named.iter().map(|&(node, id)| (node, layout.hash_of(id))).collect();
            let owners = BTreeMap::from_iter(named.iter().map(|&(node, id)| (id, node)));
            self.placed =
                layout.places.iter().filter_map(|(&group, id)| Some((group, *owners.get(id)?))).collect();
        }
        self.map = map;
        self
    }

    /// Of two rosters with the same nodes.
    pub fn has_homes_of(&self, other: &Self) -> bool {
        let owners =
            |it: &Self| if it.mapped.is_empty() { it.serving().collect() } else { it.mapped.clone() };
        owners(self) == owners(other) && self.placed == other.placed
    }

    /// Whether the map has struck a node off.
    pub fn is_late(&self, node: IncarnationId) -> bool {
        let both = self.map.as_ref().zip(self.live.get(&node));
        both.is_some_and(|(map, member)| map.layout.late.contains(&member.node))
    }

    fn serving(&self) -> impl Iterator<Item = (IncarnationId, NodeId)> {
        self.live.iter().filter(|(_, member)| !member.cordoned).map(|(&node, member)| (node, member.node))
    }

    /// Whether a node is home to no group while an owner will do.
    pub fn is_spare(&self, node: IncarnationId) -> bool {
        !self.mapped.is_empty() && self.mapped.iter().all(|&(owner, _)| owner != node)
    }

    /// The node that should claim a shard, among those that `eligible` allows.
    pub fn home(&self, shard: &ShardId, eligible: impl Fn(IncarnationId) -> bool) -> Option<IncarnationId> {
        self.home_of(shard.group(), eligible)
    }

    pub fn home_of(&self, group: GroupId, eligible: impl Fn(IncarnationId) -> bool) -> Option<IncarnationId> {
        if let Some(&node) = self.placed.get(&group).filter(|&&node| eligible(node)) {
            return Some(node);
        }
        let owner = rendezvous(self.mapped.iter().copied(), group.digest(), &eligible);
        owner.or_else(|| rendezvous(self.serving(), group.digest(), eligible))
    }

    /// The node to ask to be sequencer, which also writes the map. It is where a shard without a name would be without
    /// a map, so nodes agree on it whichever they follow.
    pub fn first_in_line(&self, eligible: impl Fn(IncarnationId) -> bool) -> Option<IncarnationId> {
        rendezvous(self.serving(), ShardId("".into()).group().digest(), eligible)
    }

    pub fn is_cordoned(&self, node: IncarnationId) -> bool {
        self.live.get(&node).is_some_and(|member| member.cordoned)
    }

    /// Whether so many nodes are dead that the whole cluster is probably being restarted.
    pub fn is_restarting(&self) -> bool {
        self.is_restarting_without(|_| false)
    }

    /// The same, if some of the living should turn out to be dead.
    pub fn is_restarting_without(&self, is_missing: impl Fn(IncarnationId) -> bool) -> bool {
        let missing = self.live.keys().filter(|&&node| is_missing(node)).count();
        let dead = self.gone.len() + missing;
        dead >= MANY_DEAD && 2 * dead > self.live.len() - missing
    }

    /// The node that should recover a dead node's log, and later collect it. In a mass restart that is its own
    /// successor. A hash would give some nodes several logs, and would move each log again as later nodes joined.
    pub fn recovery_owner(
        &self,
        dead: IncarnationId,
        eligible: impl Fn(IncarnationId) -> bool,
    ) -> Option<IncarnationId> {
        let successor = self.successors.get(&dead).copied();
        successor
            .filter(|&node| self.is_restarting() && !self.is_cordoned(node) && eligible(node))
            .or_else(|| rendezvous(self.serving(), dead.0, |node| node != dead && eligible(node)))
    }
}

impl Layout {
    /// Each group's home in turn, as a roster of these nodes would have it.
    pub fn homes(&self, nodes: &[NodeId]) -> impl Iterator<Item = Option<NodeId>> {
        let holds = self.holds_among(nodes.iter().copied());
        let named = nodes.iter().copied().filter(|&id| !holds || self.names(id));
        let owners = Vec::from_iter(named.map(|id| (id, if holds { self.hash_of(id) } else { id })));
        (0..GroupId::COUNT).map(GroupId).map(move |group| {
            let placed = self.places.get(&group).filter(|&&id| holds && owners.iter().any(|it| it.0 == id));
            let hashes = owners.iter().map(|&(id, hash)| (IncarnationId(id.0), hash));
            placed.copied().or_else(|| Some(NodeId(rendezvous(hashes, group.digest(), |_| true)?.0)))
        })
    }
}

/// Rendezvous hashing: picks the candidate with the highest weight for `subject`. When a node joins or
/// leaves, only that node's share of the subjects moves. Nodes that have the same id, as those started
/// from copies of one disk do, divide that id's share by their incarnations.
fn rendezvous(
    candidates: impl Iterator<Item = (IncarnationId, NodeId)>,
    subject: u64,
    eligible: impl Fn(IncarnationId) -> bool,
) -> Option<IncarnationId> {
    let weight = |id: u64| {
        let product = u128::from(id ^ subject) * 0x9e37_79b9_7f4a_7c15;
        ((product >> 64) as u64 ^ product as u64).wrapping_mul(0xbf58_476d_1ce4_e5b9)
    };
    let candidates = candidates.filter(|&(node, _)| eligible(node));
    candidates.max_by_key(|(node, id)| (weight(id.0), weight(node.0))).map(|(node, _)| node)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn homes(members: &[(u64, &str)]) -> Vec<u64> {
        let member = |&(incarnation, address): &(u64, &str)| {
            let node = NodeId::of_address(address);
            let member = Member {
                node,
                address: address.into(),
                cordoned: false,
                is_on_standby: false,
                beat_at: Instant::default(),
            };
            (IncarnationId(NodeId::of_address(&incarnation.to_string()).0 << 8 | incarnation), member)
        };
        let roster = Roster { live: members.iter().map(member).collect(), ..Roster::default() };
        let home = |number| roster.home(&ShardId(format!("m{number}").into()), |_| true).unwrap().0 & 0xff;
        (0..900).map(home).collect()
    }

    #[test]
    fn a_restarted_node_is_home_to_the_same_shards() {
        let (before, after) =
            (homes(&[(1, "a"), (2, "b"), (3, "c")]), homes(&[(11, "a"), (12, "b"), (13, "c")]));
        assert!(before.iter().zip(after).all(|(before, after)| before + 10 == after));
    }

    #[test]
    fn nodes_with_one_id_share_the_shards() {
        let homes = homes(&[(1, "a"), (2, "a"), (3, "a")]);
        assert!((1..=3).all(|node| homes.iter().filter(|&&home| home == node).count() > 200));
    }
}
