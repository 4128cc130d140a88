//! One group in its owner's memory.

use std::sync::{
    Arc, Weak,
    atomic::{AtomicBool, AtomicU64, Ordering::SeqCst},
};

use host::{Instant, Map, Set};
use pages::Pack;
use parking_lot::Mutex;
use protocol::{Directory, Epoch, GroupId, Lease, ShardId};
use tokio::sync::{Notify, SetOnce};

use super::expires::Expires;
use crate::rpc::message::Edition;

pub struct Group {
    pub id: GroupId,
    pub epoch: Epoch,
    pub lease: Lease,
    pub arrived_at: Instant,
    /// Whether our claim has won. Shards are rebuilt while it is in flight, and served only afterwards.
    pub is_won: SetOnce<bool>,
    /// Set once the lease has a witness. Until then nobody may hear of a write, since losing the lease would undo it.
    pub witnessed: Arc<SetOnce<()>>,
    /// Whether it [has enough names](has_packs).
    pub is_shared: AtomicBool,
    editions: AtomicU64,
    /// A handover has stopped its shards, and will soon have ended one way or the other.
    is_paused: AtomicBool,
    pause_ended: Notify,
    pub state: Mutex<GroupState>,
    /// The newest revision that is stored. The lock is held while the next is written.
    pub filed: tokio::sync::Mutex<u32>,
}

pub struct GroupState {
    /// Its records are ahead of those that are stored.
    pub directory: Directory,
    /// The names in it that no stored directory has yet.
    pub unfiled_names: Set<ShardId>,
    pub unfiled_snapshots: u32,
    pub is_filing_due: bool,
    pub closed: Map<ShardId, Closed>,
    pub newest_pack: Weak<Pack>,
    pub packs_expire: Expires,
    /// It is being handed over, or has been. No shard is opened meanwhile, and nothing is said of those that are closed.
    pub is_leaving: bool,
    /// A handover has stopped some of its shards, so no other may begin.
    pub has_handover: bool,
    /// A handover took too long and was called off, so the next must not follow at once.
    pub stays_until: Instant,
    /// How often that has happened. Each time, the next may take twice as long.
    pub late_handovers: u32,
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

/// Whether a group's snapshots may share [packs](super::checkpoints). Those cost listings, which a small fleet is spared.
pub fn has_packs(directory: &Directory) -> bool {
    directory.records.len() > 2
}

impl Group {
    pub fn edition(&self) -> Edition {
        Edition::Held(self.epoch, self.editions.load(SeqCst))
    }

    /// For a caller that is creating or dropping a database, and has that shard's state locked.
    pub fn end_edition(&self) {
        self.editions.fetch_add(1, SeqCst);
    }

    pub fn is_paused(&self) -> bool {
        self.is_paused.load(SeqCst)
    }

    pub fn set_paused(&self, is_paused: bool) {
        self.is_paused.store(is_paused, SeqCst);
        self.pause_ended.notify_waiters();
    }

    pub async fn outwait_pause(&self) {
        while let (ended, true) = (self.pause_ended.notified(), self.is_paused()) {
            ended.await;
        }
    }

    /// The directory as it ends.
    pub fn pass_on(&self) -> Directory {
        let mut state = self.state.lock();
        state.has_passed_on = true;
        state.directory.clone()
    }

    pub fn new(directory: Directory, now: Instant) -> Self {
        let is_shared = has_packs(&directory);
        // An earlier holder may have left some.
        let packs_expire = Expires { retry_at: is_shared.then_some(now), ..Expires::default() };
        Self {
            id: directory.group,
            epoch: directory.epoch,
            lease: directory.lease,
            arrived_at: now,
            is_won: SetOnce::new(),
            witnessed: Arc::default(),
            is_shared: is_shared.into(),
            editions: AtomicU64::new(0),
            is_paused: false.into(),
            pause_ended: Notify::new(),
            filed: directory.revision.into(),
            state: Mutex::new(GroupState {
                directory,
                unfiled_names: Set::default(),
                unfiled_snapshots: 0,
                is_filing_due: false,
                closed: Map::default(),
                newest_pack: Weak::new(),
                packs_expire,
                is_leaving: false,
                has_handover: false,
                stays_until: now,
                late_handovers: 0,
                has_passed_on: false,
            }),
        }
    }
}
