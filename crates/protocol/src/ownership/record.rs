//! Where one shard's state is: a snapshot, and the sealed logs with entries after it.

use serde::{Deserialize, Serialize};

use crate::{
    names::{Epoch, IncarnationId, ShardId, SnapshotId, Timestamp, Version},
    recovery::SealedLog,
    wal::{Holding, Summary},
};

/// The default is that of a name that has never held a database.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Record {
    pub snapshot: Option<SnapshotId>,
    /// How much of that snapshot's manifest must be read to open it.
    pub snapshot_bytes: u32,
    /// The snapshot makes entries unnecessary at least up to this version.
    pub covered: Version,
    pub summary: Option<Summary>,
    /// The epochs that may have later entries, oldest first, each with its holder. Those logs are sealed.
    pub logs: Vec<(Epoch, IncarnationId)>,
    /// Whether it begins where its own [former](super::former) leases say, and not with `snapshot`.
    pub is_former: bool,
    /// `None` if nobody has said, since that snapshot.
    pub chores: Option<Chores>,
}

/// When a shard's history next needs looking after, so that nobody need ask the bucket before then. It is only a hint.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Chores {
    /// Some of it may be deleted once the horizon has reached this.
    pub horizon: Option<Timestamp>,
    /// At this time a purge is due, or a look for what has landed late.
    pub look_at: Option<Timestamp>,
    /// How many looks in a row have left nothing to do.
    pub looks: u32,
}

impl Record {
    /// What the shard holds, if that is known without opening it.
    pub fn known(&self) -> Option<Summary> {
        (self.logs.is_empty() && !self.is_former).then_some(())?;
        if self.snapshot.is_some() { self.summary } else { Some(Summary::default()) }
    }

    /// How far `epoch` has counted, if the snapshot is of that epoch. Its holder has then closed the shard.
    pub fn closed_at(&self, epoch: Epoch) -> Option<Version> {
        self.snapshot.filter(|id| id.epoch == epoch).map(|_| self.covered)
    }

    /// A snapshot holds all of every epoch before its own.
    pub fn note_snapshot(&mut self, holding: Holding, summary: Option<Summary>) {
        self.covered = self.covered.max(holding.covered);
        if let Some(id) = holding.snapshot.filter(|&id| Some(id) > self.snapshot) {
            (self.snapshot, self.snapshot_bytes, self.summary) = (Some(id), holding.snapshot_bytes, summary);
            self.logs.retain(|&(epoch, _)| epoch >= id.epoch);
            (self.is_former, self.chores) = (false, None);
        }
    }

    /// A log has dropped the entries that its writer's snapshot covers, so it must be read with no older one.
    pub(super) fn heed(&mut self, shard: &ShardId, log: &SealedLog) {
        if let Some((holding, summary)) = log.holding(shard) {
            self.note_snapshot(holding, summary);
        }
    }
}
