//! Recovering shards as a successor would, over a store that keeps our writes to itself.

use std::{collections::BTreeMap, sync::Arc};

use bucket::{Bucket, Store};
use host::{Host, TICK};
use pages::{Archive, CacheConfig, Image, PageError, PageStore};
use protocol::{
    Clock, Damage, Decisions, IncarnationId, LogRecovery, NotAcquired, Position, RecoveryPeers, Resolver,
    Rights, ShardId, Stored, Takeover, Term, Timestamp, TxnId, Version, keys,
};
use stores::Rehearsal;
use tracing::Instrument;

use super::backup::{BackupError, Copied, Target};
use crate::shard::storage::{Snapshotted, trouble};

/// Pages are read once and in order, so this is mostly for indexes.
const CACHE_BYTES: usize = 256 << 20;

pub struct Inspector {
    host: Host,
    rehearsal: Arc<Rehearsal>,
    bucket: Bucket,
    pages: Arc<PageStore>,
    recovery: LogRecovery,
    backup: Target,
    /// What a node would install before it served the bucket.
    uninstalled: BTreeMap<ShardId, Copied>,
    /// What we seal here is sealed in memory only.
    pub resolver: Arc<Resolver>,
}

/// Takes every node for dead.
struct Alone;

impl RecoveryPeers for Alone {
    async fn delegate(&self, _: IncarnationId) -> Option<u64> {
        None
    }
    async fn consult(&self, _: &[TxnId]) {}
    fn is_live(&self, _: IncarnationId) -> bool {
        false
    }
    async fn dismiss(&self, _: Term, _: IncarnationId) -> Option<Stored> {
        None
    }
    async fn heard_by(&self, _: IncarnationId, _: Term) -> Option<Position> {
        None
    }
}

impl Rights for Alone {
    async fn is_gone(&self, _: IncarnationId) -> bool {
        true
    }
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
            uninstalled: BTreeMap::new(),
            bucket,
            resolver,
        }
    }

    /// For a bucket that may hold a backup whose run was killed after its commit. Each of that backup's databases is
    /// installed, in memory, when it is recovered.
    pub async fn finishing_backup(self) -> Result<Self, BackupError> {
        Ok(Self { uninstalled: self.backup.uninstalled().await?, ..self })
    }

    /// Frees what was installed in memory for a shard.
    pub async fn release(&self, shard: &ShardId) {
        if let Some(copied) = self.uninstalled.get(shard) {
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

    /// What the shard's next owner would serve, if no node is writing. A name that has never had a lease is empty.
    pub async fn recover(&self, shard: &ShardId) -> Result<(Image, Version), Damage> {
        if let Some(copied) = self.uninstalled.get(shard) {
            self.backup.install_one(shard, copied).await.map_err(trouble)?;
        }
        let (recovery, snapshots) = (&self.recovery, &Snapshotted(&self.pages));
        match (Takeover {
            bucket: self.bucket.clone(),
            recovery,
            snapshots,
            rights: &Alone,
            shard,
            claims_instead: &|| None,
        })
        .inspect()
        .instrument(tracing::info_span!("in_memory_only"))
        .await
        {
            Ok(acquired) => {
                let (archive, mut image) = acquired.snapshot.state;
                acquired
                    .changes
                    .iter()
                    .try_for_each(|change| archive.staging().apply(&mut image, &change.delta))?;
                Ok((image, acquired.version))
            }
            Err(NotAcquired::NoSuchShard) => Ok((Image::empty(), Version::default())),
            Err(NotAcquired::Unreadable(trouble)) => Err(trouble),
            // No listing agreed with the leases.
            Err(NotAcquired::Contended | NotAcquired::Held(_)) => {
                Err(Damage::Missing(format!("{}, a lease or a snapshot,", keys::shard(shard))))
            }
        }
    }

    /// Checks the shard's history from `horizon` up to its newest snapshot.
    pub async fn audit_history(
        &self,
        shard: &ShardId,
        horizon: Timestamp,
        is_stored: impl Fn(&str) -> bool,
    ) -> Result<(), PageError> {
        self.open_newest(shard).await?.0.past().audit(horizon.0, is_stored).await
    }

    /// The newest snapshot, without what logs add to it.
    pub async fn newest_snapshot(&self, shard: &ShardId) -> Result<Image, PageError> {
        Ok(self.open_newest(shard).await?.1)
    }

    async fn open_newest(&self, shard: &ShardId) -> Result<(Archive, Image), PageError> {
        let prefix = keys::shard(shard);
        let newest = pages::newest_manifest(&self.bucket, &prefix).await;
        let (archive, image, _) = self.pages.open(&prefix, newest.as_ref(), u64::MAX).await?;
        Ok((archive, image))
    }
}
