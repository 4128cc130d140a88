//! The map says which nodes should own databases, where the groups should be, and in what order the busiest are locked.
//! The other nodes serve clients, and are *spares*.
//!
//! It is advice, like all of the roster: leases decide who owns. Maps are numbered and create-only, so of two writers one wins.
//! They lie beside the heartbeats, where the listing that every node makes anyway shows the newest.
//!
//! Nodes that follow different maps hand groups back and forth. So each follows whatever the bucket holds now, and not the newest
//! that it has ever seen. If that is nothing, or is damaged, every node owns until there is another. `models/map.py` checks that.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use bucket::{
    Bucket, Class, Listed,
    envelope::{self, Corrupt},
};
use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;

use crate::{
    keys,
    names::{GroupId, NodeId},
};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OwnerMap {
    pub number: u64,
    pub layout: Layout,
    /// Why it and the last few before it were written, by their numbers. They are for people.
    pub reasons: BTreeMap<u64, String>,
}

/// The default is the same as having no map.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Layout {
    /// Groups hash over these nodes. If there is no such list, they hash over all that are not late.
    pub owners: Option<BTreeSet<NodeId>>,
    /// Those that were struck off because they kept stalling.
    pub late: BTreeSet<NodeId>,
    /// The groups that belong elsewhere than they hash to.
    pub places: BTreeMap<GroupId, NodeId>,
    /// The groups that have a busy lock, each with a number that grows with the logarithm of its rate.
    pub lock_order: BTreeMap<GroupId, u8>,
    /// The owners that hash by another id than their own. One that takes another's place then gets that one's groups, and no
    /// other group moves. It begins with format 15, and is stored after the rest.
    #[serde(skip)]
    pub hashed_as: BTreeMap<NodeId, NodeId>,
}

impl Layout {
    pub fn names(&self, node: NodeId) -> bool {
        self.owners.as_ref().map_or(!self.late.contains(&node), |owners| owners.contains(&node))
    }

    pub fn hash_of(&self, node: NodeId) -> NodeId {
        self.hashed_as.get(&node).copied().unwrap_or(node)
    }

    /// Whether enough of its owners are among these nodes. A few would be swamped by the databases of the rest, so then
    /// every node owns, without waiting for another map.
    pub fn holds_among(&self, nodes: impl Iterator<Item = NodeId>) -> bool {
        let nodes = BTreeSet::from_iter(nodes);
        let present = nodes.iter().filter(|&&node| self.names(node)).count();
        present > 0 && 2 * present >= self.owners.as_ref().unwrap_or(&nodes).len()
    }
}

impl OwnerMap {
    pub fn encode(&self) -> Bytes {
        envelope::wrap_with(self, &self.layout.hashed_as)
    }

    pub fn decode(key: &str, bytes: &[u8]) -> Result<Self, Corrupt> {
        let (mut map, hashed_as): (Self, _) = envelope::unwrap_with(key, bytes)?;
        map.layout.hashed_as = hashed_as;
        if keys::map(map.number) == key {
            Ok(map)
        } else {
            Err(Corrupt::new(key, "it belongs at another key"))
        }
    }
}

/// What the bucket holds, for one who may write the next map.
pub struct StoredMaps {
    /// The newest that we have read, even if it has since been lost.
    pub last: Option<Arc<OwnerMap>>,
    /// Whether the newest is lost or damaged.
    pub needs_restoring: bool,
    pub next_number: u64,
    /// The keys of those that a sound one has replaced.
    pub outdated: Vec<String>,
}

#[derive(Default)]
struct State {
    /// In the last listing, oldest first.
    listed: Vec<Listed>,
    /// The object that we last read, and what it held unless it was damaged.
    read: Option<(Listed, Option<Arc<OwnerMap>>)>,
    last: Option<Arc<OwnerMap>>,
}

impl State {
    fn has_read_newest(&self) -> bool {
        self.listed.last() == self.read.as_ref().map(|(object, _)| object)
    }

    fn in_force(&self) -> Option<Arc<OwnerMap>> {
        self.read.as_ref()?.1.clone()
    }

    /// A damaged one is read again, since that may have happened only on its way to us.
    fn to_read(&self) -> Option<Listed> {
        if self.has_read_newest() && self.in_force().is_some() { None } else { self.listed.last().cloned() }
    }
}

pub struct Maps {
    bucket: Bucket,
    state: Mutex<State>,
    should_read: Notify,
}

impl Maps {
    /// Its requests go as heartbeats do, which no watchdog times. A map that is slow says nothing against a node.
    pub(super) fn new(bucket: &Bucket) -> Self {
        Self {
            bucket: bucket.for_class(Class::Heartbeat),
            state: Mutex::default(),
            should_read: Notify::new(),
        }
    }

    pub(super) fn in_force(&self) -> Option<Arc<OwnerMap>> {
        self.state.lock().in_force()
    }

    /// Takes the maps from a listing of `nodes/`.
    pub(super) fn note_listing(&self, listed: &[Listed]) {
        let mut state = self.state.lock();
        state.listed = listed.iter().filter(|it| keys::map_number(&it.key).is_some()).cloned().collect();
        state.listed.sort_by_key(|it| keys::map_number(&it.key));
        if state.listed.is_empty() {
            state.read = None;
        } else if state.to_read().is_some() {
            self.should_read.notify_one();
        }
    }

    /// Waits until a listing shows a map that we do not follow.
    pub(super) async fn await_news(&self) {
        self.should_read.notified().await;
    }

    pub(super) async fn read_newest(&self) {
        let Some(newest) = self.state.lock().to_read() else { return };
        // If it has gone, the next listing shows what has replaced it.
        let Some(body) = self.bucket.get(&newest.key).await else { return };
        let map = OwnerMap::decode(&newest.key, &body).ok().map(Arc::new);
        let mut state = self.state.lock();
        state.last = map.clone().or(state.last.take());
        state.read = Some((newest, map));
    }

    /// `None` until we have read the newest.
    pub fn stored(&self) -> Option<StoredMaps> {
        let state = self.state.lock();
        let is_sound = state.in_force().is_some();
        let newest = state.listed.last().and_then(|it| keys::map_number(&it.key));
        let newest = newest.max(state.last.as_ref().map(|it| it.number));
        let replaced = if is_sound { state.listed.len().saturating_sub(1) } else { 0 };
        state.has_read_newest().then(|| StoredMaps {
            last: state.last.clone(),
            needs_restoring: newest.is_some() && !is_sound,
            next_number: newest.unwrap_or(0).saturating_add(1),
            outdated: state.listed[..replaced].iter().map(|it| it.key.clone()).collect(),
        })
    }

    /// Whether it won or a rival did, the next listing shows the winner.
    pub async fn store(&self, map: &OwnerMap) {
        self.bucket.create(&keys::map(map.number), map.encode()).await;
    }
}
