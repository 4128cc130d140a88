//! Copying one moment of a whole cluster to another bucket.
//!
//! A node names the moment, and each group's owner says when its databases had last changed. For those that have since
//! the last backup, it then says what they held, as a [fork](pages::Fork). The pages go
//! from bucket to bucket through this process, and only those that the [`target`] lacks. So a run is incremental, and
//! one that was cut short loses little. We hold nothing in the source: the retention keeps what we need, and if that
//! runs out we take a later moment.
//!
//! A damaged database is left out, so that the others still get a backup. But a target holds only one moment, so a run
//! that would have to give up that database's last good copy fails instead.

mod source;
mod target;

use std::{
    collections::BTreeMap,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
};

use bucket::envelope;
use front::ROLES_DATABASE;
use futures::{StreamExt, TryStreamExt, stream};
use host::Host;
use pages::{Image, PageError};
use protocol::{Epoch, ShardId, Timestamp, Version, keys};

pub(super) use self::target::Unserved;
use self::target::{Copied, Record};
pub use self::{
    source::Source,
    target::{BackupError, Target},
};
use crate::rpc::message::Forked;

/// Each later moment has less left to copy.
const MOMENTS: usize = 4;

struct Staged {
    copied: Copied,
    exists: bool,
}

pub struct Backup {
    pub host: Host,
    pub source: Source,
    pub target: Target,
    /// How many databases are worked on at once.
    pub concurrency: usize,
}

/// What the target holds now.
#[derive(Debug)]
pub struct BackupReport {
    pub moment: Timestamp,
    /// Every name that has held a database, dropped ones included.
    pub names: usize,
    pub changed: usize,
    /// What this run has uploaded.
    pub bytes: u64,
    /// The databases that it lacks, with the damage to each.
    pub left_out: BTreeMap<ShardId, String>,
}

impl Backup {
    /// The target has been [reserved](Target::reserve). `progress` hears how many names are done, and of how many.
    pub async fn run(&self, progress: impl Fn(u64, u64)) -> Result<BackupReport, BackupError> {
        let last = self.target.newest().await?.ok_or(BackupError::NotABackup)?;
        if last.is_served {
            return Err(BackupError::Served);
        }
        let mut attempts = 1..;
        let (record, left_out) = loop {
            match self.copy_a_moment(&last, &progress).await {
                // A rival that has committed deletes what we were building on.
                Err(_) if self.target.has_record_after(&last).await => return Err(BackupError::Overtaken),
                Err(error @ BackupError::Expired(_)) if attempts.next() < Some(MOMENTS) => {
                    tracing::warn!(%error, "going on with a later moment");
                }
                copied => break copied?,
            }
        };
        self.target.commit(&record).await?;
        Ok(BackupReport {
            moment: record.moment,
            names: record.databases.len(),
            changed: record.databases.values().filter(|copied| copied.record == record.number).count(),
            bytes: self.target.pages.stats().bucket_bytes_written,
            left_out,
        })
    }

    /// Returns the record that would commit it, and what that leaves out.
    async fn copy_a_moment(
        &self,
        last: &Record,
        progress: &impl Fn(u64, u64),
    ) -> Result<(Record, BTreeMap<ShardId, String>), BackupError> {
        let (moment, retention, mut names) = self.source.survey().await?;
        names.retain(|(shard, changed_at)| *changed_at != Some(last.last_change_of(shard)));
        let (total, done) = (names.len() as u64, AtomicU64::new(0));
        let copy = async |(shard, _): (ShardId, _)| {
            let (copied, damage) = match self.insist(&shard, moment, last).await {
                // Without the roles, the others could not be served as they were.
                Err(error @ (BackupError::Damage(_) | BackupError::Unreadable(_)))
                    if *shard.0 != *ROLES_DATABASE =>
                {
                    (self.leave_out(&shard, last, &error).await?, Some(error.to_string()))
                }
                copied => (copied?, None),
            };
            progress(done.fetch_add(1, Relaxed) + 1, total);
            Ok::<_, BackupError>((shard, copied, damage))
        };
        let outcomes: Vec<_> =
            stream::iter(names).map(copy).buffer_unordered(self.concurrency).try_collect().await?;
        let mut record = Record { number: last.number + 1, moment, retention, ..last.clone() };
        let mut left_out = BTreeMap::new();
        for (shard, copied, damage) in outcomes {
            if let Some(Staged { copied, exists }) = copied {
                record.databases.insert(shard.clone(), copied);
                if exists {
                    record.present.insert(shard.clone())
                } else {
                    record.present.remove(&shard)
                };
            }
            left_out.extend(damage.map(|damage| (shard, damage)));
        }
        Ok((record, left_out))
    }

    /// Stages a damaged database as absent, unless the last backup has it so. Some of its pages may have been copied.
    async fn leave_out(
        &self,
        shard: &ShardId,
        last: &Record,
        damage: &BackupError,
    ) -> Result<Option<Staged>, BackupError> {
        match last.databases.get(shard) {
            None => self.stage(shard, Timestamp::default(), Image::empty(), last).await.map(Some),
            Some(before) if before.changed_at == Timestamp::default() => Ok(None),
            Some(_) => Err(BackupError::LastGoodCopy(shard.clone(), damage.to_string())),
        }
    }

    /// An object is lost only if we miss it twice. Had it gone with its moment, the owner would refuse the second try.
    async fn insist(
        &self,
        shard: &ShardId,
        moment: Timestamp,
        last: &Record,
    ) -> Result<Option<Staged>, BackupError> {
        let mut missed = Vec::new();
        loop {
            match self.copy(shard, moment, last).await {
                Err(BackupError::Damage(PageError::Missing(key))) if !missed.contains(&key) => {
                    missed.push(key)
                }
                copied => return copied,
            }
        }
    }

    /// Stages what a name held at `moment`, unless the last backup has that.
    async fn copy(
        &self,
        shard: &ShardId,
        moment: Timestamp,
        last: &Record,
    ) -> Result<Option<Staged>, BackupError> {
        let known = last.last_change_of(shard);
        let Some(Forked { moment: changed_at, fork, .. }) = self.source.fork(shard, moment, known).await?
        else {
            return Ok(None);
        };
        let mut image = Image::empty();
        self.source.pages.apply(&keys::shard(shard), &mut image, &fork.into_delta(None))?;
        self.stage(shard, changed_at, image, last).await.map(Some)
    }

    async fn stage(
        &self,
        shard: &ShardId,
        changed_at: Timestamp,
        image: Image,
        last: &Record,
    ) -> Result<Staged, BackupError> {
        let exists = !image.is_empty();
        let epoch = last.databases.get(shard).map_or(Epoch(0), |copied| copied.epoch.next());
        let copied = Copied { changed_at, epoch, nonce: self.host.random(), record: last.number + 1 };
        if let Some(nonce) = self.target.staged_before(shard, &copied).await {
            return Ok(Staged { copied: Copied { nonce, ..copied }, exists });
        }
        let note = envelope::wrap(&Version { epoch, counter: 1 });
        let manifest =
            self.target.pages.import(&keys::shard(shard), epoch.0, &image, changed_at.0, note).await?;
        self.target.stage(shard, &copied, manifest).await;
        Ok(Staged { copied, exists })
    }
}
