//! Recovering shards as a successor would, over a store that keeps our writes to itself.

use std::sync::Arc;

use bucket::{Bucket, Store, envelope::Corrupt};
use host::{Host, Map, TICK};
use pages::{CacheConfig, Head, Image, PageError, PageStore};
use parking_lot::Mutex;
use protocol::{
    Alone, Clock, Damage, Decisions, Directory, Epoch, GroupId, IncarnationId, LogRecovery, Rebuild, Record,
    Resolver, ShardId, Succession, Timestamp, Version, keys, lacks::Lack,
};
use stores::Rehearsal;
use tokio::sync::OnceCell;
use tracing::Instrument;

use super::backup::{BackupError, Target, Unserved};
use crate::shard::storage::{Snapshotted, last_stamp, trouble};

/// Pages are read once and in order, so this is mostly for indexes.
const CACHE_BYTES: usize = 256 << 20;

type NextLease = Result<Option<Directory>, Corrupt>;

pub struct Inspector {
    host: Host,
    rehearsal: Arc<Rehearsal>,
    bucket: Bucket,
    pages: Arc<PageStore>,
    recovery: LogRecovery,
    backup: Target,
    /// If this has any, they are all the bucket's databases.
    unserved: Unserved,
    /// What a standby lacks.
    lacks: Vec<Lack>,
    /// The lease that each group's next owner would create.
    leases: Mutex<Map<GroupId, Arc<OnceCell<NextLease>>>>,
    /// What we seal here is sealed in memory only.
    pub resolver: Arc<Resolver>,
}

impl Inspector {
    pub fn new(host: &Host, store: Arc<dyn Store>) -> Self {
        let rehearsal = Arc::new(Rehearsal::new(host, store));
        let bucket = Bucket::new(host.clone(), rehearsal.clone());
        let resolver = Resolver::new(host, &bucket, &Decisions::new(host, &bucket));
        let caches = CacheConfig { memory_bytes: CACHE_BYTES, disk: None };
        Self {
            host: host.clone(),
            rehearsal,
            pages: PageStore::new(host.clone(), bucket.clone(), caches),
            recovery: LogRecovery::new(
                host,
                &bucket,
                &Clock::new(host),
                IncarnationId(host.random()),
                &resolver,
            ),
            backup: Target::new(host, &bucket),
            unserved: Unserved::new(),
            lacks: Vec::new(),
            leases: Mutex::default(),
            bucket,
            resolver,
        }
    }

    /// For a bucket that may hold a backup whose run was killed after its commit. Each of that backup's databases is
    /// installed, in memory, when it is recovered.
    pub async fn finishing_backup(self) -> Result<Self, BackupError> {
        let (unserved, lacks) = futures::join!(self.backup.unserved(), Lack::all(&self.bucket));
        Ok(Self { unserved: unserved?, lacks, ..self })
    }

    /// The names in a backup that no node has served. No directory has them yet.
    pub fn backed_up(&self) -> impl Iterator<Item = &ShardId> {
        self.unserved.keys()
    }

    /// Frees what was installed in memory for a shard.
    pub async fn release(&self, shard: &ShardId) {
        if let Some((_, Some(copied))) = self.unserved.get(shard) {
            self.bucket.delete(vec![pages::imported_as(copied.epoch.0).key(&keys::shard(shard))]).await;
        }
    }

    /// Runs `work`, which recovers shards. `None` if a node has written meanwhile to what it read, so that neither
    /// its result nor its error would mean anything.
    pub async fn undisturbed<T>(&self, work: impl Future<Output = T>) -> Option<T> {
        // The work might chase the end of a live log for ever.
        let disturbance = async {
            while !self.rehearsal.is_outdated().await {
                self.host.sleep(10 * TICK).await;
            }
        };
        tokio::select! {
            biased;
            done = work => (!self.rehearsal.is_outdated().await).then_some(done),
            () = disturbance => None,
        }
    }

    /// What the shard's next owner would serve, if no node is writing. An unknown name is empty.
    pub async fn recover(&self, shard: &ShardId) -> Result<(Image, Version), Damage> {
        let (bucket, recovery, snapshots) = (&self.bucket, &self.recovery, &Snapshotted(&self.pages));
        let rebuild = Rebuild { bucket, recovery, snapshots, peers: &Alone, shard, epoch: Epoch(u64::MAX) };
        let rebuilt = async { rebuild.run(&self.record_of(shard).await?, None, |_| async {}).await };
        let rebuilt = rebuilt.instrument(tracing::info_span!("in_memory_only")).await?;
        Lack::check(self.lacks.iter().filter(|it| it.shard == *shard), last_stamp(&rebuilt))?;
        let (archive, mut image) = rebuilt.snapshot.state;
        rebuilt.changes.iter().try_for_each(|change| archive.staging().apply(&mut image, &change.delta))?;
        expect_shipped(shard, &image)?;
        Ok((image, rebuilt.version))
    }

    async fn record_of(&self, shard: &ShardId) -> Result<Record, Damage> {
        if !self.unserved.is_empty() {
            let (record, uninstalled) = self.unserved.get(shard).cloned().unwrap_or_default();
            if let Some(copied) = uninstalled {
                self.backup.install_one(shard, &copied).await.map_err(trouble)?;
            }
            return Ok(record);
        }
        let lease = self.leases.lock().entry(shard.group()).or_default().clone();
        match lease.get_or_init(|| self.next_lease(shard.group())).await {
            Ok(Some(lease)) => Ok(lease.records.get(shard).cloned().unwrap_or_default()),
            // The bucket may not have been converted.
            Ok(None) => Ok(Record { is_former: true, ..Record::default() }),
            Err(corrupt) => Err(corrupt.clone().into()),
        }
    }

    async fn next_lease(&self, group: GroupId) -> NextLease {
        let (bucket, recovery) = (&self.bucket, &self.recovery);
        let succession = Succession { bucket, recovery, peers: &Alone, me: IncarnationId::NOBODY };
        while let Some(found) = Directory::newest(bucket, group).await? {
            if let Some(lease) = succession.after(found).await? {
                return Ok(Some(lease));
            }
        }
        Ok(None)
    }

    /// Checks the shard's history from `horizon` up to its newest snapshot.
    pub async fn audit_history(
        &self,
        shard: &ShardId,
        horizon: Timestamp,
        is_stored: impl Fn(&str) -> bool,
    ) -> Result<(), PageError> {
        let (prefix, record) = (keys::shard(shard), self.record_of(shard).await.unwrap_or_default());
        let listed = pages::newest_manifest(&self.bucket, &prefix).await;
        let (archive, ..) = match Snapshotted::head(shard, &record).filter(|head| head.spot.is_some()) {
            None => self.pages.open(&prefix, listed.as_ref(), u64::MAX).await?,
            packed => self.pages.open_at(&prefix, packed, u64::MAX).await?,
        };
        archive.past().audit(horizon.0, is_stored).await
    }

    /// A snapshot, without what logs add to it.
    pub async fn snapshot(&self, shard: &ShardId, head: Head) -> Result<Image, PageError> {
        let image = self.pages.open_at(&keys::shard(shard), Some(head), u64::MAX).await?.1;
        expect_shipped(shard, &image)?;
        Ok(image)
    }
}

fn expect_shipped(shard: &ShardId, image: &Image) -> Result<(), Corrupt> {
    sql::expect_shipped(image, &shard.0).map_err(|error| Corrupt::new(&keys::shard(shard), error.message))
}
