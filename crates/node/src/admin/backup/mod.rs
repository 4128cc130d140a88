//! Copying one moment of a whole cluster to another bucket.
//!
//! A node names the moment, and each database's owner says what it held then, as a [fork](pages::Fork). The pages go
//! from bucket to bucket through this process, and only those that the [`target`] lacks. So a run is incremental, and
//! one that was cut short loses little. We hold nothing in the source: the retention keeps what we need, and if that
//! runs out we take a later moment.

mod source;
mod target;

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bucket::envelope;
use futures::{StreamExt, TryStreamExt, stream};
use host::Host;
use pages::{Image, PageError};
use protocol::{Epoch, ShardId, Timestamp, Version, keys};

pub(super) use self::target::Copied;
use self::target::Record;
pub use self::{
    source::Source,
    target::{BackupError, Target},
};
use crate::rpc::message::Forked;

/// Each later moment has less left to copy.
const MOMENTS: usize = 4;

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
}

impl Backup {
    /// The target has been [reserved](Target::reserve). `progress` hears how many names are done, and of how many.
    pub async fn run(&self, progress: impl Fn(u64, u64)) -> Result<BackupReport, BackupError> {
        let last = self.target.newest().await?.ok_or(BackupError::NotABackup)?;
        if last.is_served {
            return Err(BackupError::Served);
        }
        let mut attempts = 1..;
        let record = loop {
            match self.copy_a_moment(&last, &progress).await {
                // A rival that has committed deletes what we were building on.
                Err(_) if self.target.has_record_after(&last).await => return Err(BackupError::Overtaken),
                // Either is what an expired moment looks like. If an object is really lost, we will find it so again.
                Err(error @ (BackupError::Expired(_) | BackupError::Damage(PageError::Missing(_))))
                    if attempts.next() < Some(MOMENTS) =>
                {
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
        })
    }

    /// Returns the record that would commit it.
    async fn copy_a_moment(
        &self,
        last: &Record,
        progress: &impl Fn(u64, u64),
    ) -> Result<Record, BackupError> {
        let (moment, retention, names) = self.source.survey().await?;
        let (total, done) = (names.len() as u64, AtomicU64::new(0));
        let copy = async |shard: ShardId| {
            let copied = self.copy(&shard, moment, last).await?;
            progress(done.fetch_add(1, Relaxed) + 1, total);
            Ok::<_, BackupError>(copied.map(|copied| (shard, copied)))
        };
        let changed: Vec<_> =
            stream::iter(names).map(copy).buffer_unordered(self.concurrency).try_collect().await?;
        let mut record = Record { number: last.number + 1, moment, retention, ..last.clone() };
        record.databases.extend(changed.into_iter().flatten());
        Ok(record)
    }

    /// Stages what a name held at `moment`, unless the last backup has that.
    async fn copy(
        &self,
        shard: &ShardId,
        moment: Timestamp,
        last: &Record,
    ) -> Result<Option<Copied>, BackupError> {
        let before = last.databases.get(shard);
        let known = before.map(|copied| copied.changed_at).unwrap_or_default();
        let Some(Forked { moment: changed_at, fork, .. }) = self.source.fork(shard, moment, known).await?
        else {
            return Ok(None);
        };
        let epoch = before.map_or(Epoch(0), |copied| copied.epoch.next());
        let copied = Copied { changed_at, epoch, nonce: self.host.random(), record: last.number + 1 };
        if let Some(nonce) = self.target.claim(shard, &copied).await {
            return Ok(Some(Copied { nonce, ..copied }));
        }
        let (prefix, mut image) = (keys::shard(shard), Image::empty());
        self.source.pages.apply(&prefix, &mut image, &fork.into_delta(None))?;
        let note = envelope::wrap(&Version { epoch, counter: 1 });
        let manifest = self.target.pages.import(&prefix, epoch.0, &image, changed_at.0, note).await?;
        self.target.stage(shard, &copied, manifest).await;
        Ok(Some(copied))
    }
}
