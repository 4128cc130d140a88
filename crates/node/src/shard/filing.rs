//! Keeping our groups' directories up to date in the bucket.
//!
//! A new name is filed at once. A new snapshot can wait, since our truncation points name it until then.

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use bucket::{Bucket, Class};
use host::Host;
use protocol::{Chores, Compactor, Directory, Holding, Record, ShardId, Summary};

use super::{
    group::{Group, has_packs},
    state::Shard,
};
use crate::shared::{Context, Shared};

/// How long a snapshot waits to be filed, in times that a change waits for a snapshot. That is ten minutes, so a
/// cluster that is busy in every group makes 14 PUTs a second for this.
const PATIENCE_IN_SNAPSHOTS: u32 = 4;
/// Or until the group has had so many that each took a PUT. A burst over a million databases would otherwise leave every one
/// of them to each truncation point, and to every node after a restart.
const MOST_UNFILED: u32 = 32;

pub struct Filer {
    host: Host,
    bucket: Bucket,
    shared: Arc<Shared>,
    patience: Duration,
    pub compactor: Arc<Compactor>,
}

impl Filer {
    pub fn new(cx: &Context, compactor: Arc<Compactor>) -> Arc<Self> {
        let (shared, patience) =
            (cx.shared.clone(), cx.shared.config.tuning.snapshot_after * PATIENCE_IN_SNAPSHOTS);
        Arc::new(Self { host: cx.host.clone(), bucket: cx.bucket.clone(), shared, patience, compactor })
    }

    /// Returns once a stored directory has this name.
    pub async fn add_name(&self, group: &Group, shard: &ShardId) {
        {
            let mut state = group.state.lock();
            if !state.directory.records.contains_key(shard) {
                state.directory.records.insert(shard.clone(), Record::default());
                state.unfiled_names.insert(shard.clone());
                group.is_shared.store(has_packs(&state.directory), Relaxed);
            } else if !state.unfiled_names.contains(shard) {
                return;
            }
        }
        self.file(group).await;
        group.state.lock().unfiled_names.remove(shard);
    }

    /// Lets the log drop what a snapshot covers, and lead a successor to that snapshot.
    pub fn note_snapshot(
        self: &Arc<Self>,
        group: &Arc<Group>,
        shard: &ShardId,
        holding: Holding,
        summary: Summary,
    ) {
        let mut state = group.state.lock();
        let record = state.directory.records.entry(shard.clone()).or_default();
        assert!(
            holding.snapshot > record.snapshot,
            "the log would drop entries for a snapshot that nobody opens"
        );
        self.compactor.hold(shard, holding, summary);
        record.note_snapshot(holding, Some(summary));
        state.unfiled_snapshots += u32::from(summary.packed.is_none());
        if state.unfiled_snapshots == MOST_UNFILED {
            state.unfiled_snapshots = 0;
            let (this, group) = (self.clone(), group.clone());
            self.host.duty(async move { this.file(&group).await });
        }
        drop(state);
        self.file_later(group);
    }

    /// Puts in an open shard's record when it next needs looking after. That goes with the next revision.
    pub fn note_chores_of(&self, shard: &Shard) {
        let state = shard.state.lock();
        let chores = state.expires.to_chores((self.host.now(), self.shared.clock.bucket_time()));
        let look_at = chores.look_at.into_iter().chain(state.purge_at(&self.shared.config.tuning)).min();
        drop(state);
        if let Some(record) = shard.group.state.lock().directory.records.get_mut(&shard.id) {
            record.chores = Some(Chores { look_at, ..chores });
        }
    }

    pub fn file_later(self: &Arc<Self>, group: &Arc<Group>) {
        if !std::mem::replace(&mut group.state.lock().is_filing_due, true) {
            let (this, group) = (self.clone(), Arc::downgrade(group));
            self.host.duty(async move {
                this.host.sleep(this.host.jitter(this.patience)).await;
                if let Some(group) = group.upgrade() {
                    group.state.lock().is_filing_due = false;
                    this.file(&group).await;
                }
            });
        }
    }

    /// Stores a revision with all that has been noted so far. Callers that wait together share one.
    async fn file(&self, group: &Group) {
        let outdated = group.state.lock().directory.revision;
        // Until then the epoch may turn out to be another's, whose revisions have the same keys.
        group.witnessed.wait().await;
        let mut filed = group.filed.lock().await;
        if *filed > outdated {
            return;
        }
        let (garbage, directory) = {
            let mut state = group.state.lock();
            if state.has_passed_on {
                return;
            }
            state.unfiled_snapshots = 0;
            let directory = &mut state.directory;
            let garbage = directory.garbage();
            (directory.revision, directory.is_lease) = (directory.revision + 1, false);
            (garbage, directory.clone())
        };
        directory.store(&self.bucket.for_task(Class::Takeover)).await;
        *filed = directory.revision;
        self.note_stored(&directory);
        self.discard(garbage);
    }

    /// Our truncation points need no longer name this directory's snapshots.
    pub fn note_stored(&self, directory: &Directory) {
        let snapshots = directory.records.iter().map(|(shard, record)| (shard, record.snapshot));
        self.compactor.note_filed(directory.group, directory.revision, snapshots);
    }

    /// Deletes the [garbage](Directory::garbage) of a directory whose replacement is stored twice.
    pub fn discard(&self, garbage: Vec<String>) {
        if !garbage.is_empty() {
            let bucket = self.bucket.for_class(Class::Background);
            self.host.duty(async move { drop(bucket.delete(garbage).await) });
        }
    }
}
