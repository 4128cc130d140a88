//! Copying one moment of a whole cluster to another bucket.
//!
//! A node names the moment, and each group's owner says when its databases had last changed. For those that have since
//! the last backup, it then says what they held, as a [fork](pages::Fork). The pages go
//! from bucket to bucket through this process, and only those that the [`target`] lacks. So a run is incremental, and
//! one that was cut short loses little. We hold nothing in the source: the retention keeps what we need, and if that
//! runs out we take a later moment.
//!
//! A run first reads back what the target holds, and copies again whatever database is not sound there.
//!
//! A database that is damaged in the source is left out, so that the others still get a backup. But a target holds only one
//! moment, so a run that would have to give up that database's last good copy fails instead.

mod source;
pub(crate) mod target;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::atomic::{AtomicU64, Ordering::Relaxed},
};

use bucket::envelope;
use front::ROLES_DATABASE;
use futures::{StreamExt, TryStreamExt, stream};
use host::Host;
use pages::{Image, PageError, Scrutiny};
use protocol::{Epoch, ShardId, Timestamp, Version, keys};

pub(super) use self::target::Unserved;
use self::target::{Copied, Record};
pub use self::{
    source::Source,
    target::{BackupError, Standing, Target},
};

/// Each later moment has less left to copy.
const MOMENTS: usize = 4;

struct Staged {
    copied: Copied,
    exists: bool,
}

/// The target's newest backup, as we have found it.
struct Last {
    record: Record,
    /// The names for which it holds no database.
    absent: BTreeSet<ShardId>,
    /// Those of which the target has lost or damaged something.
    unsound: BTreeMap<ShardId, PageError>,
}

impl Last {
    /// The stamp of the version that the target can serve. Zero if there is none.
    fn known(&self, shard: &ShardId) -> Timestamp {
        if self.unsound.contains_key(shard) {
            Timestamp::default()
        } else {
            self.record.last_change_of(shard)
        }
    }
}

/// The databases that are damaged in the source, with the damage to each.
#[derive(Debug, Default)]
pub struct Damaged {
    /// The backup lacks these.
    pub left_out: BTreeMap<ShardId, String>,
    /// It has these from an earlier run, and they have not changed since.
    pub kept: BTreeMap<ShardId, String>,
}

pub struct Backup {
    pub host: Host,
    pub source: Source,
    pub target: Target,
    /// How many databases are worked on at once.
    pub concurrency: usize,
    pub scrutiny: Scrutiny,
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
    /// The databases that were damaged in the target and have been copied again, with the damage to each.
    pub mended: BTreeMap<ShardId, PageError>,
    pub damaged: Damaged,
}

impl Backup {
    /// The target has been [reserved](Target::reserve). `progress` hears how many names are done, and of how many.
    pub async fn run(&self, progress: impl Fn(u64, u64)) -> Result<BackupReport, BackupError> {
        let report = self.copy_and_commit(progress).await;
        if matches!(report, Err(BackupError::Overtaken)) {
            self.target.unstage_if_served().await;
        }
        report
    }

    async fn copy_and_commit(&self, progress: impl Fn(u64, u64)) -> Result<BackupReport, BackupError> {
        let last = self.target.newest().await?.ok_or(BackupError::NotABackup)?;
        if last.is_served {
            return Err(BackupError::Served);
        }
        if matches!(self.scrutiny, Scrutiny::EveryByte) {
            self.target.mend_records(&last).await;
        }
        let last = self.examine(last).await?;
        let mut attempts = 1..;
        let (record, damaged) = loop {
            match self.copy_a_moment(&last, &progress).await {
                // A rival that has committed deletes what we were building on.
                Err(_) if self.target.has_record_after(&last.record).await => {
                    return Err(BackupError::Overtaken);
                }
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
            mended: last.unsound,
            damaged,
        })
    }

    /// This comes before we take a moment, since it may be long.
    async fn examine(&self, record: Record) -> Result<Last, BackupError> {
        let check = async |(shard, copied): (ShardId, Copied)| {
            (self.target.check(&shard, &copied, self.scrutiny).await, shard)
        };
        let checks = stream::iter(record.databases.clone()).map(check).buffer_unordered(self.concurrency);
        let mut last = Last { record, absent: BTreeSet::new(), unsound: BTreeMap::new() };
        for (exists, shard) in checks.collect::<Vec<_>>().await {
            match exists {
                Ok(exists) => last.absent.extend((!exists).then_some(shard)),
                Err(damage) => drop(last.unsound.insert(shard, damage)),
            }
        }
        let is_overtaken = !last.unsound.is_empty() && self.target.has_record_after(&last.record).await;
        if is_overtaken { Err(BackupError::Overtaken) } else { Ok(last) }
    }

    /// Returns the record that would commit it.
    async fn copy_a_moment(
        &self,
        last: &Last,
        progress: &impl Fn(u64, u64),
    ) -> Result<(Record, Damaged), BackupError> {
        let (moment, retention, names) = self.source.survey().await?;
        if self.source.has_been_upgraded().await {
            return Err(BackupError::Upgraded);
        }
        // A name stays in its directory for ever. Without it, the backup would mix two clusters or lose a last copy.
        let listed = BTreeSet::from_iter(names.iter().map(|(shard, _)| shard));
        let is_unknown = |shard: &&ShardId| !listed.contains(shard) && !last.absent.contains(shard);
        if let Some(shard) = last.record.databases.keys().find(is_unknown) {
            return Err(BackupError::Unknown(shard.clone()));
        }
        let (unchanged, names): (Vec<_>, Vec<_>) =
            names.into_iter().partition(|(shard, changed_at)| *changed_at == Some(last.known(shard)));
        let (total, done) = (names.len() as u64, AtomicU64::new(0));
        let copy = async |(shard, changed_at): (ShardId, _)| {
            let (copied, damage) = match self.insist(&shard, moment, last).await {
                // Without the roles, the others could not be served as they were.
                Err(error @ (BackupError::Damage(_) | BackupError::Unreadable(_)))
                    if *shard.0 != *ROLES_DATABASE =>
                {
                    let in_target = last
                        .unsound
                        .get(&shard)
                        .map(|it| format!(". Its copy in the target is damaged too: {it}"));
                    (
                        self.leave_out(&shard, changed_at, last, &error).await?,
                        Some(format!("{error}{}", in_target.unwrap_or_default())),
                    )
                }
                copied => (copied?, None),
            };
            progress(done.fetch_add(1, Relaxed) + 1, total);
            Ok::<_, BackupError>((shard, copied, damage))
        };
        let outcomes: Vec<_> =
            stream::iter(names).map(copy).buffer_unordered(self.concurrency).try_collect().await?;
        let mut record = Record { number: last.record.number + 1, moment, retention, ..last.record.clone() };
        let mut damaged = Damaged::default();
        for (shard, copied, damage) in outcomes {
            if let Some(Staged { copied, exists }) = copied {
                record.databases.insert(shard.clone(), copied);
                if exists {
                    record.present.insert(shard.clone())
                } else {
                    record.present.remove(&shard)
                };
            }
            damaged.left_out.extend(damage.map(|damage| (shard, damage)));
        }
        if let Some((_, damage)) = last
            .unsound
            .iter()
            .find(|(it, _)| record.databases[it].record < record.number && !damaged.left_out.contains_key(it))
        {
            return Err(damage.clone().into());
        }
        let unchanged = unchanged.into_iter().map(|(shard, _)| shard).filter(|it| !last.absent.contains(it));
        damaged.kept = self.damaged_among(unchanged.collect(), moment, last).await;
        Ok((record, damaged))
    }

    /// Of databases that have not changed. Their owners open only those whose manifests we cannot read.
    async fn damaged_among(
        &self,
        names: Vec<ShardId>,
        moment: Timestamp,
        last: &Last,
    ) -> BTreeMap<ShardId, String> {
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        names.into_iter().for_each(|shard| groups.entry(shard.group()).or_default().push(shard));
        let look = async |(group, names)| {
            let mut damaged = Vec::new();
            for shard in self.source.doubted(group, names).await {
                if let Err(BackupError::Unreadable(damage)) =
                    self.source.fork(&shard, moment, last.known(&shard)).await
                {
                    damaged.push((shard, damage));
                }
            }
            damaged
        };
        BTreeMap::from_iter(stream::iter(groups).map(look).buffer_unordered(self.concurrency).concat().await)
    }

    /// Stages a damaged database as absent, unless the last backup has it so. Some of its pages may have been copied.
    async fn leave_out(
        &self,
        shard: &ShardId,
        changed_at: Option<Timestamp>,
        last: &Last,
        damage: &BackupError,
    ) -> Result<Option<Staged>, BackupError> {
        // A damaged copy that is up to date stays, since it may be the easier of the two to mend.
        if last.absent.contains(shard) || changed_at == Some(last.record.last_change_of(shard)) {
            Ok(None)
        } else if last.known(shard) == Timestamp::default() {
            self.stage(shard, Timestamp::default(), Image::empty(), last).await.map(Some)
        } else {
            Err(BackupError::LastGoodCopy(shard.clone(), damage.to_string()))
        }
    }

    /// An object is lost only if we miss it twice. Had it gone with its moment, the owner would refuse the second try.
    async fn insist(
        &self,
        shard: &ShardId,
        moment: Timestamp,
        last: &Last,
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
        last: &Last,
    ) -> Result<Option<Staged>, BackupError> {
        let Some((changed_at, image)) = self.source.image(shard, moment, last.known(shard)).await? else {
            return Ok(None);
        };
        self.stage(shard, changed_at, image, last).await.map(Some)
    }

    async fn stage(
        &self,
        shard: &ShardId,
        changed_at: Timestamp,
        image: Image,
        last: &Last,
    ) -> Result<Staged, BackupError> {
        let exists = !image.is_empty();
        let epoch = last.record.databases.get(shard).map_or(Epoch(0), |copied| copied.epoch.next());
        let copied = Copied { changed_at, epoch, nonce: self.host.random(), record: last.record.number + 1 };
        let (staged, begun) = (self.target.staged_before(shard, &copied), self.target.begin(shard, epoch));
        if let Some(nonce) = futures::join!(staged, begun).0 {
            return Ok(Staged { copied: Copied { nonce, ..copied }, exists });
        }
        let note = envelope::wrap(&Version { epoch, counter: 1 });
        let manifest = self
            .target
            .pages
            .import(
                &keys::shard(shard),
                (epoch.0, !last.unsound.contains_key(shard)),
                &image,
                changed_at.0,
                note,
            )
            .await?;
        self.target.stage(shard, &copied, manifest).await;
        Ok(Staged { copied, exists })
    }
}
