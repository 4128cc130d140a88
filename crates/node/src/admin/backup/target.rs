//! The bucket that backups go to. It holds one whole moment, however a run is cut short.
//!
//! A run is the owner of a new epoch of each database that has changed. It uploads the pages, and *stages* a manifest
//! where no node looks. It commits by creating the next numbered *record*, which names those manifests. Only then does
//! it *install* them, one by one. Whoever finds a record that is not installed finishes that first, and needs no source
//! for it. No node serves the target until it is *promoted*. That takes the next number itself, so no backup can commit under nodes.
//! It then deletes what runs that never committed have left, stores a directory for each group, and one more record,
//! without databases, to say that it has.
//! `models/backup.py` checks all this.
//!
//! A [standby](crate::shipping) begins in the same way, but its records say that nodes only follow. One more ends that.
//!
//! ```text
//! cluster/backup/<number>              a record; newest first
//! cluster/backup/<number>-installed
//! cluster/backup-copy/<number>         stored before anything is installed, so that the bucket can lose either
//! <hash>/backup/<shard's prefix><epoch>-<last change>-<nonce>    a staged manifest
//! <hash>/backup-begun/<name>/<epoch>     from format 13; empty, and stored before that epoch's uploads
//! ```

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use bucket::{
    Bucket, Created, FORMAT_KEY, Listed,
    envelope::{self, Corrupt},
};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use host::Host;
use pages::{CacheConfig, PageError, PageStore, Scrutiny};
use protocol::{Epoch, Retention, ShardId, SnapshotId, Summary, Timestamp, keys};
use serde::{Deserialize, Serialize};

use crate::shipping::{
    succession::Purpose,
    windows::{self, Windows},
};

const RECORDS: &str = "cluster/backup/";
const COPIES: &str = "cluster/backup-copy/";
const BEGUN: &str = "/backup-begun/";
const INSTALLED: &str = "-installed";
/// Each takes a few small requests, and a node may be waiting to start.
const INSTALLS_AT_ONCE: usize = 256;
/// Each lists every database.
const RECORDS_AT_ONCE: usize = 8;
/// A guess. A longer manifest takes a second request to open.
const MANIFEST_BYTES: u32 = 64 << 10;

#[derive(Debug, thiserror::Error)]
pub enum BackupError {
    #[error("the target holds a cluster that is not a backup")]
    NotABackup,
    #[error("the target holds backups of another cluster: back up to another place")]
    AnotherSource,
    #[error("the target has been promoted, so it takes no more backups")]
    Served,
    #[error(
        "it holds a backup, which no node serves. To make it a cluster, which takes no more backups, run \
         `bucketbound promote` with the same --bucket"
    )]
    NotPromoted,
    #[error("the target is a standby, which takes only what `bucketbound ship` sends")]
    Standby,
    #[error(
        "{0} is damaged, and a standby needs every database: restore the object, or drop the database ({1})"
    )]
    Incomplete(ShardId, String),
    #[error("the standby is further behind than the source's retention, so ship to a new place ({0})")]
    LeftBehind(String),
    #[error("it is a drill, whose promotion stops no primary: give `ship` --drill, and `promote` --force")]
    Drill,
    #[error("it is a real standby, whose promotion stops the source: rehearse at a place of its own")]
    NoDrill,
    #[error(
        "the source has a standby already, at {0}. To rehearse, give --drill. For another whose promotion stops the source, \
         give --additional"
    )]
    HasStandby(String),
    #[error(
        "its primary has one successor, which is the standby at {0}. This one would lack that one's commits"
    )]
    Beaten(String),
    #[error("it has never been a standby, so it replaces no primary")]
    NoStandby,
    #[error("it is the standby of another cluster")]
    AnotherPrimary,
    #[error("it holds no backup")]
    NoBackup,
    #[error("the first backup to this bucket has not finished: run `bucketbound backup` again")]
    Unfinished,
    #[error("another backup to the same target finished first, or it has been promoted")]
    Overtaken,
    #[error(
        "no node of the source answers, and only a running cluster can name one moment for all its databases"
    )]
    NoNodes,
    #[error("the moment expired before it was copied, so the retention must be longer ({0})")]
    Expired(String),
    #[error("the source's upgrade was finished while this backup ran, so run it again")]
    Upgraded,
    #[error("{0}")]
    Source(String),
    #[error("{0}")]
    Unreadable(String),
    #[error(
        "{0} is damaged, and the target holds its last good copy, so it stays as it was. Restore the object, or back up \
         the other databases to another place ({1})"
    )]
    LastGoodCopy(ShardId, String),
    #[error(
        "the target holds {0}, of which the source has no record, so it stays as it was. If the source has gone back to an \
         earlier copy of its bucket, back up to another place. Otherwise run `bucketbound verify` on the source"
    )]
    Unknown(ShardId),
    #[error(transparent)]
    Damage(#[from] PageError),
}

impl From<Corrupt> for BackupError {
    fn from(corrupt: Corrupt) -> Self {
        Self::Damage(corrupt.into())
    }
}

/// Number 0 holds no moment. It only reserves the bucket for its source.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Record {
    pub number: u64,
    pub source: u64,
    pub moment: Timestamp,
    /// The source's.
    pub retention: Duration,
    pub is_served: bool,
    pub databases: BTreeMap<ShardId, Copied>,
    /// Those of the names that are known to hold a database.
    pub present: BTreeSet<ShardId>,
    /// Whether the nodes that serve it only follow. From format 14.
    #[serde(skip)]
    pub is_standby: bool,
    /// Whether it is or was a standby, and no drill. From format 14.
    #[serde(skip)]
    pub replaces_source: bool,
}

/// One version of a database, or of a name that no longer holds one.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(in crate::admin) struct Copied {
    /// The stamp of the source's last write to it. Zero if it was damaged, and has been left out.
    pub changed_at: Timestamp,
    pub epoch: Epoch,
    /// Tells its manifest from those that other runs have staged for the same version.
    pub nonce: u64,
    /// The number of the record that brought it.
    pub record: u64,
}

impl Record {
    pub fn last_change_of(&self, shard: &ShardId) -> Timestamp {
        self.databases.get(shard).map(|copied| copied.changed_at).unwrap_or_default()
    }

    fn standing(&self) -> Standing {
        match self {
            Self { is_standby: true, .. } => Standing::Standby,
            Self { is_served: true, .. } => Standing::Promoted,
            Self { number: 0, .. } => Standing::Reserved,
            _ => Standing::Backup,
        }
    }

    /// What a directory says of a database in this backup.
    fn in_directory(&self, shard: &ShardId, &Copied { changed_at, epoch, .. }: &Copied) -> protocol::Record {
        protocol::Record {
            snapshot: Some(SnapshotId { epoch, count: pages::imported_as(epoch.0).count }),
            snapshot_bytes: MANIFEST_BYTES,
            summary: self.present.contains(shard).then_some(Summary {
                exists: true,
                changed_at,
                packed: None,
            }),
            ..Default::default()
        }
    }

    fn key(number: u64) -> String {
        format!("{RECORDS}{:020}", u64::MAX - number)
    }

    fn copy_key(number: u64) -> String {
        Self::key(number).replace(RECORDS, COPIES)
    }

    /// The number of the record that this is the key of, or of whose copy or mark.
    fn number_in(key: &str) -> Option<u64> {
        let number = u64::MAX - key.rsplit_once('/')?.1.trim_end_matches(INSTALLED).parse::<u64>().ok()?;
        let keys = [Self::key(number), Self::copy_key(number), Self::key(number) + INSTALLED];
        keys.iter().any(|it| it == key).then_some(number)
    }

    fn decode(key: &str, bytes: &[u8]) -> Result<Self, Corrupt> {
        let (record, (is_standby, replaces_source)): (Self, _) = envelope::unwrap_with(key, bytes)?;
        let record = Self { is_standby, replaces_source, ..record };
        let fits = Self::number_in(key) == Some(record.number) && record.number < u64::MAX;
        if fits { Ok(record) } else { Err(Corrupt::new(key, "it belongs at another key")) }
    }

    fn encode(&self) -> Bytes {
        envelope::wrap_with(self, &(self.is_standby, self.replaces_source))
    }
}

fn staging_folder(shard: &ShardId) -> String {
    format!("{}/backup/{}", bucket::spread(&*shard.0), keys::shard(shard))
}

fn begun_key(shard: &ShardId, epoch: Epoch) -> String {
    format!("{}{:016x}", keys::shard(shard).replacen("/db/", BEGUN, 1), epoch.0)
}

/// The name whose uploads this key says were begun.
fn begun_for(key: &str) -> Option<ShardId> {
    let [epoch] = pages::parse_numbers(key.rsplit_once('/')?.1)?;
    keys::shard_of(&key.replacen(BEGUN, "/db/", 1)).filter(|shard| begun_key(shard, Epoch(epoch)) == key)
}

/// What runs have left of one name, besides its uploads.
#[derive(Default)]
pub struct Traces {
    pub staged: Vec<String>,
    pub begun: Vec<Listed>,
}

impl Copied {
    /// What the keys of all staged manifests of this version begin with.
    fn staged_as(&self, shard: &ShardId) -> String {
        format!("{}{:016x}-{:016x}-", staging_folder(shard), self.epoch.0, self.changed_at.0)
    }

    fn staged_key(&self, shard: &ShardId) -> String {
        format!("{}{:016x}", self.staged_as(shard), self.nonce)
    }
}

/// The key that a staged manifest is to have. `None` if `key` is not of one.
fn installed_as(key: &str) -> Option<String> {
    let (prefix, name) = key.split_once('/')?.1.strip_prefix("backup/")?.rsplit_once('/')?;
    let [epoch, _, _] = pages::parse_numbers(name)?;
    Some(pages::imported_as(epoch).key(&format!("{prefix}/")))
}

/// Checks a staged manifest as what it is to become. `Ok(false)` if the key is not of one.
fn check_staged(key: &str, body: &Bytes) -> Result<bool, Corrupt> {
    let Some(installed_as) = installed_as(key) else { return Ok(false) };
    pages::check_object(&installed_as, body).map_err(|corrupt| Corrupt::new(key, corrupt.problem))
}

/// Its cache is for the indexes and changed pages of the databases that are in progress.
pub(super) fn page_store(host: &Host, bucket: &Bucket) -> Arc<PageStore> {
    PageStore::new(host.clone(), bucket.clone(), CacheConfig { memory_bytes: 128 << 20, disk: None })
}

pub(in crate::admin) type Unserved = BTreeMap<ShardId, (protocol::Record, Option<Copied>)>;

/// What a bucket is to backups.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Standing {
    /// It is empty, or it began as a cluster.
    NeverATarget,
    /// Its first backup has not finished.
    Reserved,
    Backup,
    /// Nodes there follow the source.
    Standby,
    Promoted,
}

impl Standing {
    /// Whether a node may start there.
    pub fn expect_cluster(self) -> Result<(), BackupError> {
        match self {
            Self::NeverATarget | Self::Standby | Self::Promoted => Ok(()),
            Self::Reserved => Err(BackupError::Unfinished),
            Self::Backup => Err(BackupError::NotPromoted),
        }
    }

    /// Whether it may be promoted, for the first time or again.
    pub fn expect_backup(self) -> Result<(), BackupError> {
        match self {
            Self::Backup | Self::Standby | Self::Promoted => Ok(()),
            Self::Reserved => Err(BackupError::Unfinished),
            Self::NeverATarget => Err(BackupError::NoBackup),
        }
    }
}

/// A bucket that may hold backups.
pub struct Target {
    host: Host,
    pub(crate) bucket: Bucket,
    pub(crate) pages: Arc<PageStore>,
}

impl Target {
    pub fn new(host: &Host, bucket: &Bucket) -> Self {
        Self { host: host.clone(), bucket: bucket.clone(), pages: page_store(host, bucket) }
    }

    /// It writes nothing, and costs two listings unless the bucket has held a backup.
    pub async fn standing(&self) -> Result<Standing, BackupError> {
        Ok(self.read_newest().await?.map_or(Standing::NeverATarget, |(record, _)| record.standing()))
    }

    /// For a node that is about to start. It finishes a promotion that was cut short, and returns what the bucket then is.
    pub async fn prepare_to_serve(&self) -> Result<Standing, BackupError> {
        let standing = self.standing().await?;
        standing.expect_cluster()?;
        if standing == Standing::NeverATarget {
            return Ok(standing);
        }
        Ok(self.found_cluster(None).await?.standing())
    }

    /// Makes the newest backup a cluster, unless it is one, and returns that backup's moment. It leaves a standby as it is.
    pub async fn promote(&self) -> Result<Timestamp, BackupError> {
        let record = self.found_cluster(None).await?;
        if record.is_standby { Err(BackupError::Standby) } else { Ok(record.moment) }
    }

    /// Makes the newest backup a standby, unless it is one or has been promoted.
    pub(crate) async fn make_standby(&self, purpose: Purpose) -> Result<(), BackupError> {
        self.found_cluster(Some(purpose)).await.map(drop)
    }

    /// `None` unless it is a standby.
    pub async fn is_drill(&self) -> Result<Option<bool>, BackupError> {
        Ok(self.read_newest().await?.filter(|(it, _)| it.is_standby).map(|(it, _)| !it.replaces_source))
    }

    pub(crate) async fn replaces_source(&self) -> Result<bool, BackupError> {
        Ok(self.read_newest().await?.is_some_and(|(record, _)| record.replaces_source))
    }

    /// Whether it is a real standby that has been promoted.
    pub async fn has_replaced_source(&self) -> Result<bool, BackupError> {
        Ok(self.replaces_source().await? && self.promoted_as_of().await?.is_some())
    }

    /// Fails unless its promotion is to retire that cluster. It writes nothing.
    pub async fn expect_to_replace(&self, source: u64) -> Result<(), BackupError> {
        match self.read_newest().await?.map(|(record, _)| record) {
            Some(Record { replaces_source: true, source: ours, .. }) if ours == source => Ok(()),
            Some(Record { replaces_source: true, .. }) => Err(BackupError::AnotherPrimary),
            Some(Record { is_standby: true, .. }) => Err(BackupError::Drill),
            _ => Err(BackupError::NoStandby),
        }
    }

    /// The moment as of which it has been promoted, though its nodes may have yet to apply that.
    pub async fn promoted_as_of(&self) -> Result<Option<Timestamp>, BackupError> {
        let Some((record, _)) = self.read_newest().await? else { return Ok(None) };
        if !record.is_standby {
            return Ok(record.is_served.then_some(record.moment));
        }
        let last = Windows::new(&self.host, &self.bucket, record.moment, record.retention).newest().await?;
        Ok(last.is_final.then_some(last.through))
    }

    /// `None` unless it is a standby.
    pub async fn windows(&self) -> Result<Option<Windows>, BackupError> {
        let record = self.read_newest().await?.map(|(record, _)| record);
        Ok(record
            .filter(|it| it.is_standby)
            .map(|it| Windows::new(&self.host, &self.bucket, it.moment, it.retention)))
    }

    /// For a follower that has found the final window applied, which ends at `moment`.
    pub(crate) async fn end_standby(&self, moment: Timestamp) -> Result<Timestamp, BackupError> {
        loop {
            let record = self.found_cluster(None).await?;
            if !record.is_standby {
                return Ok(record.moment);
            }
            self.create(&Record { number: record.number + 1, moment, is_standby: false, ..record }).await;
        }
    }

    /// For a standby. Returns the moment from which it has gone on by itself.
    pub async fn until_promoted(&self, look_every: Duration) -> Result<Timestamp, BackupError> {
        loop {
            // This stores the record's copy, so that losing one object cannot make it a standby again.
            let record = self.newest().await?.ok_or(BackupError::NoBackup)?;
            if !record.is_standby {
                return Ok(record.moment);
            }
            while !self.has_record_after(&record).await {
                self.host.sleep(look_every).await;
            }
        }
    }

    /// Lets nodes in, unless that has been done, and returns the newest record. With a purpose, they only follow.
    async fn found_cluster(&self, purpose: Option<Purpose>) -> Result<Record, BackupError> {
        let (is_standby, replaces_source) =
            (purpose.is_some(), purpose.is_some_and(|it| it != Purpose::Drill));
        loop {
            let record = self.newest().await?.ok_or(BackupError::NoBackup)?;
            record.standing().expect_backup()?;
            if !record.is_served {
                let left_out = record.databases.iter().find(|(_, it)| it.changed_at == Timestamp::default());
                if let Some((shard, _)) = left_out.filter(|_| is_standby) {
                    return Err(BackupError::Incomplete(shard.clone(), "the backup has left it out".into()));
                }
                let number = record.number + 1;
                self.create(&Record { number, is_served: true, is_standby, replaces_source, ..record }).await;
                continue;
            }
            // The backup's manifests have no ancestors, so any earlier moment would seem to hold nothing.
            Retention::begin_at(&self.bucket, record.moment, record.retention).await;
            if record.databases.is_empty() {
                return Ok(record);
            }
            self.delete_uncommitted(&record).await;
            let records = record
                .databases
                .iter()
                .map(|(shard, it)| (shard.clone(), it.epoch, record.in_directory(shard, it)));
            protocol::found_groups(&self.bucket, records.collect(), record.moment).await;
            let (databases, present) = Default::default();
            self.create(&Record { number: record.number + 1, databases, present, ..record }).await;
        }
    }

    /// Deletes what runs have staged and uploaded beyond the `served` record, since no node would ever look for it.
    async fn delete_uncommitted(&self, served: &Record) {
        let is_uncommitted = |key: &String| {
            let is_of_later_epoch = |shard: ShardId| {
                let epoch = pages::upload_epoch(&keys::shard(&shard), key);
                epoch > served.databases.get(&shard).map(|copied| copied.epoch.0)
            };
            installed_as(key).is_some() || keys::uploader_of(key).is_some_and(is_of_later_epoch)
        };
        let left = self.list_all("", |key| is_uncommitted(key) || keys::shows_service(key)).await;
        // The bucket may have lost the next record, years after nodes began to upload.
        if left.iter().any(|key| keys::shows_service(key)) {
            return;
        }
        // Nodes upload in those later epochs too, but none does before the next record exists.
        if self
            .read_newest()
            .await
            .is_ok_and(|it| it.is_some_and(|(newest, _)| newest.number == served.number))
        {
            self.bucket.delete(left).await;
        }
    }

    /// The `wanted` keys that have `folder` after their hash.
    async fn list_all(&self, folder: &str, wanted: impl Fn(&String) -> bool) -> Vec<String> {
        let list = async |hash: u8| {
            let listed = self.bucket.list(&format!("{hash:02x}{folder}"), None).await;
            Vec::from_iter(listed.into_iter().map(|it| it.key).filter(&wanted))
        };
        let listings = Vec::from_iter((0..=u8::MAX).map(list));
        stream::iter(listings).buffer_unordered(INSTALLS_AT_ONCE).concat().await
    }

    pub(crate) async fn has_been_one(bucket: &Bucket) -> bool {
        bucket.first(RECORDS, Self::is_record).await.is_some()
    }

    /// Of the names that have the same hash as a folder of groups.
    pub(crate) async fn traces_beside(bucket: &Bucket, folder: &str) -> BTreeMap<ShardId, Traces> {
        let mut traces = BTreeMap::<_, Traces>::new();
        for listed in bucket.list(&folder.replace("/lease/", "/backup"), None).await {
            if let Some(shard) = begun_for(&listed.key) {
                traces.entry(shard).or_default().begun.push(listed);
            } else if let Some(shard) = installed_as(&listed.key).and(keys::uploader_of(&listed.key)) {
                traces.entry(shard).or_default().staged.push(listed.key);
            }
        }
        traces
    }

    /// Comes before a database's uploads, so that nodes find those if they overtake us and we are then killed.
    pub(super) async fn begin(&self, shard: &ShardId, epoch: Epoch) {
        self.bucket.put(&begun_key(shard, epoch), Bytes::new()).await;
    }

    /// For a run that has been overtaken. Nodes need no staged manifest, and would take hours to find them.
    pub(super) async fn unstage_if_served(&self) {
        if self.read_newest().await.is_ok_and(|it| it.is_some_and(|(newest, _)| newest.is_served)) {
            self.bucket.delete(self.list_all("/backup/", |key| installed_as(key).is_some()).await).await;
        }
    }

    /// Puts each lost or damaged record up to the `last` back from its twin. To delete one would free its number for a sleeping run.
    pub(super) async fn mend_records(&self, last: &Record) {
        let mend = |number| async move {
            let read = async |key: String| {
                let body = self.bucket.get_sized(&key, MANIFEST_BYTES.into()).await;
                body.filter(|body| Record::decode(&key, body).is_ok()).ok_or(key)
            };
            if let (Ok(sound), Err(key)) | (Err(key), Ok(sound)) =
                futures::join!(read(Record::key(number)), read(Record::copy_key(number)))
            {
                self.bucket.put(&key, sound).await;
            }
        };
        stream::iter(0..=last.number).for_each_concurrent(RECORDS_AT_ONCE, mend).await;
    }

    /// Checks all that an installed copy needs, and returns whether it holds a database.
    pub(super) async fn check(
        &self,
        shard: &ShardId,
        copied: &Copied,
        scrutiny: Scrutiny,
    ) -> Result<bool, PageError> {
        let prefix = keys::shard(shard);
        let key = pages::imported_as(copied.epoch.0).key(&prefix);
        let manifest =
            self.bucket.get_sized(&key, MANIFEST_BYTES.into()).await.ok_or(PageError::Missing(key))?;
        self.pages.check_import(&prefix, copied.epoch.0, &manifest, scrutiny).await
    }

    /// Whether the bucket is reserved for the backups of `source`. Fails unless it could be. It writes nothing.
    pub async fn is_reserved(&self, source: u64) -> Result<bool, BackupError> {
        // A run writes the format after its first record, so we look in the other order.
        let has_cluster = self.bucket.get(FORMAT_KEY).await.is_some();
        match self.read_newest().await? {
            None if has_cluster => Err(BackupError::NotABackup),
            None => Ok(false),
            Some((record, _)) if record.standing() == Standing::Promoted => Err(BackupError::Served),
            Some((record, _)) if record.source != source => Err(BackupError::AnotherSource),
            Some((record, _)) if record.is_standby => Err(BackupError::Standby),
            Some(_) => Ok(true),
        }
    }

    /// Reserves an empty bucket for the backups of `source`, or checks that it is reserved so.
    pub async fn reserve(&self, source: u64) -> Result<(), BackupError> {
        while !self.is_reserved(source).await? {
            self.create(&Record { source, ..Record::default() }).await;
        }
        self.newest().await.map(drop)
    }

    /// The newest record, once it is installed.
    pub(super) async fn newest(&self) -> Result<Option<Record>, BackupError> {
        let Some((record, is_installed)) = self.read_newest().await? else { return Ok(None) };
        if !is_installed {
            self.install(&record).await?;
        }
        Ok(Some(record))
    }

    /// The keys of the manifests that the newest backup stands on, if there is one and no node has served it.
    /// Either of a pair will do. It writes nothing.
    pub async fn manifests(&self) -> Result<Vec<[String; 2]>, BackupError> {
        let Some((record, _)) = self.read_newest().await? else { return Ok(Vec::new()) };
        let keys = |(shard, copied): (&ShardId, &Copied)| {
            [pages::imported_as(copied.epoch.0).key(&keys::shard(shard)), copied.staged_key(shard)]
        };
        if record.number == 0 {
            Err(BackupError::Unfinished)
        } else {
            Ok(record.databases.iter().map(keys).collect())
        }
    }

    /// The databases of the newest backup, unless directories have them. Each comes with the version that must be
    /// installed first, if that may not have been done. It writes nothing.
    pub(in crate::admin) async fn unserved(&self) -> Result<Unserved, BackupError> {
        let Some((record, is_installed)) = self.read_newest().await? else { return Ok(Unserved::new()) };
        let describe = |(shard, copied): (&ShardId, &Copied)| {
            let uninstalled = Some(*copied).filter(|it| !is_installed && it.record == record.number);
            (shard.clone(), (record.in_directory(shard, copied), uninstalled))
        };
        if record.number == 0 {
            Err(BackupError::Unfinished)
        } else {
            Ok(record.databases.iter().map(describe).collect())
        }
    }

    /// Whether this is the key of a backup's record.
    pub fn is_record(key: &str) -> bool {
        Record::number_in(key).is_some()
    }

    /// Also says whether it is installed.
    async fn read_newest(&self) -> Result<Option<(Record, bool)>, BackupError> {
        let newest_in = async |folder| {
            let first = self.bucket.first(folder, |key| Record::number_in(key).is_some()).await?;
            Some((Record::number_in(&first.key)?, first.size))
        };
        let (record, copy) = futures::join!(newest_in(RECORDS), newest_in(COPIES));
        let Some((number, size)) = record.max(copy) else { return Ok(None) };
        let read = async |key: String| match self.bucket.get_sized(&key, size).await {
            Some(found) => Ok(Record::decode(&key, &found)?),
            None => Err(PageError::Missing(key)),
        };
        let (key, mark) = (Record::key(number), Record::key(number) + INSTALLED);
        let (record, mark) = futures::join!(read(key), self.bucket.get(&mark));
        let record = match record {
            Ok(record) => record,
            Err(damage) => read(Record::copy_key(number)).await.or(Err(damage))?,
        };
        Ok(Some((record, mark.is_some())))
    }

    pub(super) async fn has_record_after(&self, record: &Record) -> bool {
        self.bucket.get(&Record::key(record.number + 1)).await.is_some()
    }

    async fn create(&self, record: &Record) -> bool {
        self.bucket.create(&Record::key(record.number), record.encode()).await == Created::Ours
    }

    /// The nonce of a manifest that an earlier run has staged for the same version, if there is one.
    pub(super) async fn staged_before(&self, shard: &ShardId, copied: &Copied) -> Option<u64> {
        let begins = copied.staged_as(shard);
        let staged = self.bucket.first(&begins, |key| installed_as(key).is_some()).await;
        // To commit a damaged one would spoil the backup that the target holds.
        let key = &staged?.key;
        let manifest = self.bucket.get(key).await?;
        self.pages
            .check_import(&keys::shard(shard), copied.epoch.0, &manifest, Scrutiny::EveryByte)
            .await
            .ok()?;
        u64::from_str_radix(&key[begins.len()..], 16).ok()
    }

    pub(super) async fn stage(&self, shard: &ShardId, copied: &Copied, manifest: Bytes) {
        self.bucket.put(&copied.staged_key(shard), manifest).await;
    }

    pub(super) async fn commit(&self, record: &Record) -> Result<(), BackupError> {
        // The record would not stop a node that found the bucket empty just as we did.
        let has_nodes = self.bucket.first(keys::NODES, |key| keys::parse_mark(key).is_some()).await.is_some();
        if has_nodes || !self.create(record).await {
            return Err(BackupError::Overtaken);
        }
        self.install(record).await
    }

    async fn install(&self, record: &Record) -> Result<(), BackupError> {
        // With neither, the record before would pass for the newest, and the next run would mix two moments.
        self.bucket.put(&Record::copy_key(record.number), record.encode()).await;
        let changed = record.databases.iter().filter(|(_, copied)| copied.record == record.number);
        let installs = Vec::from_iter(changed.map(|(shard, copied)| self.install_one(shard, copied)));
        if !installs.is_empty() {
            stream::iter(installs).buffer_unordered(INSTALLS_AT_ONCE).try_collect::<()>().await?;
            self.bucket.put(&(Record::key(record.number) + INSTALLED), Bytes::new()).await;
        }
        Ok(())
    }

    /// Deletes nothing of a later epoch, since we may have slept while other runs or nodes went on.
    pub(in crate::admin) async fn install_one(
        &self,
        shard: &ShardId,
        copied: &Copied,
    ) -> Result<(), PageError> {
        let key = copied.staged_key(shard);
        let Some(manifest) = self.bucket.get(&key).await else {
            // Someone has finished the work, unless the bucket has lost the manifest.
            return self.pages.expect_installed(&keys::shard(shard), copied.epoch.0).await;
        };
        check_staged(&key, &manifest)?;
        self.pages.install(&keys::shard(shard), copied.epoch.0, manifest).await?;
        let folder = staging_folder(shard);
        let later = format!("{folder}{:016x}", copied.epoch.next().0);
        let staged = self.bucket.list(&folder, None).await.into_iter().map(|listed| listed.key);
        let staged = staged.filter(|key| *key < later && installed_as(key).is_some());
        self.bucket.delete(staged.chain([begun_key(shard, copied.epoch)]).collect()).await;
        Ok(())
    }

    /// Checks an object by itself. `Ok(false)` if the key is not one of a backup's own, or a standby's.
    pub fn check_object(key: &str, body: &Bytes) -> Result<bool, Corrupt> {
        match Record::number_in(key) {
            Some(_) if key.ends_with(INSTALLED) => Ok(true),
            Some(_) => Record::decode(key, body).map(|_| true),
            None if begun_for(key).is_some() => Ok(true),
            None => Ok(check_staged(key, body)? || windows::check_object(key, body)?),
        }
    }
}
