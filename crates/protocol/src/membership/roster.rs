//! One node's view of who is in the cluster, and of which node should take each shard and each dead log.
//!
//! Views may differ for a while. That costs redirects and repeated work, and never a wrong answer.

use std::{collections::BTreeMap, sync::Arc};

use host::Instant;

use crate::names::{IncarnationId, ShardId};

#[derive(Clone, Debug)]
pub struct Member {
    pub address: Arc<str>,
    /// Whether the node is shutting down, or is cut off from its peers. It keeps the shards that it holds,
    /// and is given no new work.
    pub cordoned: bool,
    /// When we last saw its heartbeat change.
    pub beat_at: Instant,
}

/// One moment's view of the cluster.
#[derive(Clone, Default)]
pub struct Roster {
    pub live: BTreeMap<IncarnationId, Member>,
    /// The dead incarnations whose logs have not been collected yet.
    pub gone: Vec<IncarnationId>,
    /// When the set of nodes that may be given shards last changed.
    pub changed_at: Instant,
}

impl Roster {
    /// The node that should claim a shard, among those that `eligible` allows.
    pub fn home(&self, shard: &ShardId, eligible: impl Fn(IncarnationId) -> bool) -> Option<IncarnationId> {
        self.rendezvous(shard.digest(), eligible)
    }

    pub fn is_cordoned(&self, node: IncarnationId) -> bool {
        self.live.get(&node).is_some_and(|member| member.cordoned)
    }

    /// The node that should recover a dead node's log, and later collect it.
    pub fn recovery_owner(
        &self,
        dead: IncarnationId,
        eligible: impl Fn(IncarnationId) -> bool,
    ) -> Option<IncarnationId> {
        self.rendezvous(dead.0, |node| node != dead && eligible(node))
    }

    /// Rendezvous hashing: picks the candidate with the highest weight for `subject`. When a node joins or
    /// leaves, only that node's share of the subjects moves.
    fn rendezvous(&self, subject: u64, eligible: impl Fn(IncarnationId) -> bool) -> Option<IncarnationId> {
        let weight = |node: &IncarnationId| {
            let product = u128::from(node.0 ^ subject) * 0x9e37_79b9_7f4a_7c15;
            ((product >> 64) as u64 ^ product as u64).wrapping_mul(0xbf58_476d_1ce4_e5b9)
        };
        let candidates = self.live.iter().filter(|(node, member)| !member.cordoned && eligible(**node));
        candidates.map(|(&node, _)| node).max_by_key(weight)
    }
}
