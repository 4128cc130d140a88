//! One group in its owner's memory.

use std::sync::Arc;

use host::{Instant, Map, Set};
use parking_lot::Mutex;
use protocol::{Directory, Epoch, GroupId, Lease, ShardId};
use tokio::sync::SetOnce;

pub struct Group {
    pub id: GroupId,
    pub epoch: Epoch,
    pub lease: Lease,
    pub arrived_at: Instant,
    /// Whether our claim has won. Shards are rebuilt while it is in flight, and served only afterwards.
    pub is_won: SetOnce<bool>,
    /// Set once the lease has a witness. Until then nobody may hear of a write, since losing the lease would undo it.
    pub witnessed: Arc<SetOnce<()>>,
    pub state: Mutex<GroupState>,
    /// The newest revision that is stored. The lock is held while the next is written.
    pub filed: tokio::sync::Mutex<u32>,
}

pub struct GroupState {
    /// Its records are ahead of those that are stored.
    pub directory: Directory,
    /// The names in it that no stored directory has yet.
    pub unfiled_names: Set<ShardId>,
    pub is_filing_due: bool,
    pub closed: Map<ShardId, Closed>,
    /// It is being handed over, or has been. No shard is opened meanwhile, and nothing is said of those that are closed.
    pub is_leaving: bool,
    /// The next lease has been made from the directory. A later revision of ours would outnumber that lease's.
    pub has_passed_on: bool,
}

/// The counts with which a shard that we have [closed](super::closing) goes on, since its epoch has not ended.
#[derive(Clone, Copy, Default)]
pub struct Closed {
    pub uploads: u64,
    pub rewinds: u64,
    pub changes_of_existence: u64,
}

impl Group {
    /// The directory as it ends.
    pub fn pass_on(&self) -> Directory {
        let mut state = self.state.lock();
        state.has_passed_on = true;
        state.directory.clone()
    }

    pub fn new(directory: Directory, now: Instant) -> Self {
        Self {
            id: directory.group,
            epoch: directory.epoch,
            lease: directory.lease,
            arrived_at: now,
            is_won: SetOnce::new(),
            witnessed: Arc::default(),
            filed: directory.revision.into(),
            state: Mutex::new(GroupState {
                directory,
                unfiled_names: Set::default(),
                is_filing_due: false,
                closed: Map::default(),
                is_leaving: false,
                has_passed_on: false,
            }),
        }
    }
}
