//! Finding a shard in memory, or taking it over when it is first asked for.

use std::{sync::Arc, time::Duration};

use bucket::{Bucket, Class, envelope::Corrupt};
use host::{Host, Map};
use pages::{Archive, Image};
use parking_lot::RwLock;
use protocol::{
    Acquired, Epoch, History, IncarnationId, Lease, Log, Members, NotAcquired, ShardId, Takeover, Timestamp,
    Version,
};
use tokio::sync::SetOnce;

use super::{
    snapshots::Snapshotter,
    state::{Shard, database_in},
    storage::Snapshotted,
};
use crate::{
    cluster::{recovery::Recovery, routes::Router},
    health::Health,
    rpc::refusal::{Cause, Refusal, unreadable},
    shared::{Context, Shared},
};

/// After this the client is refused, and the takeover goes on. It outlasts the recovery of a log, because in a
/// mass restart a refused transaction joins the end of its client's queue, and so waits twice as long.
const OPEN_PATIENCE: Duration = Duration::from_secs(4);
/// Finding that a shard cannot be read takes about as long, and a client that came back just too late
/// each time would never be told.
const REMEMBER_DAMAGE: Duration = Duration::from_secs(3);
/// A shard whose recovery crosses this many epochs gets a snapshot, so that the next does not. At
/// twice as many it gets one at once, since its owners are evidently dying before one is due.
const LONG_CHAIN: u64 = 3;
/// More log than this is replayed on another thread.
const LONG_REPLAY_BYTES: usize = 256 << 10;

type Opening = Arc<SetOnce<Result<Arc<Shard>, Refusal>>>;

#[derive(Clone, Copy, PartialEq)]
enum Aim {
    Serve {
        creates: bool,
    },
    /// Serve it too if it can be read, and otherwise only let it be dropped.
    Drop,
}

#[derive(Clone)]
enum Slot {
    Open(Arc<Shard>),
    Opening(Opening),
}

/// The shards that we own, or are taking over.
pub struct Shards {
    shared: Arc<Shared>,
    host: Host,
    bucket: Bucket,
    me: IncarnationId,
    log: Arc<Log>,
    members: Arc<Members>,
    health: Arc<Health>,
    router: Arc<Router>,
    recovery: Arc<Recovery>,
    snapshotter: Arc<Snapshotter>,
    slots: RwLock<Map<ShardId, Slot>>,
}

impl Shards {
    pub fn new(
        cx: &Context,
        health: &Arc<Health>,
        router: &Arc<Router>,
        recovery: &Arc<Recovery>,
        snapshotter: &Arc<Snapshotter>,
    ) -> Arc<Self> {
        Arc::new(Self {
            shared: cx.shared.clone(),
            host: cx.host.clone(),
            bucket: cx.bucket.clone(),
            me: cx.me,
            log: cx.log.clone(),
            members: cx.members.clone(),
            health: health.clone(),
            router: router.clone(),
            recovery: recovery.clone(),
            snapshotter: snapshotter.clone(),
            slots: RwLock::default(),
        })
    }

    pub fn all(&self) -> Vec<Arc<Shard>> {
        let open = |slot: &Slot| if let Slot::Open(shard) = slot { Some(shard.clone()) } else { None };
        self.slots.read().values().filter_map(open).collect()
    }

    pub fn is_empty(&self) -> bool {
        self.slots.read().is_empty()
    }

    pub fn get(&self, id: &ShardId) -> Option<Arc<Shard>> {
        if let Slot::Open(shard) = self.slots.read().get(id)? { Some(shard.clone()) } else { None }
    }

    /// Only once the next lease exists. Until then a lease that names us is not a new one.
    pub fn remove(&self, shard: &ShardId) {
        self.slots.write().remove(shard);
    }

    pub fn is_home_of_closed(&self, id: &ShardId) -> bool {
        self.get(id).is_none() && self.router.route(id).node == self.me
    }

    pub async fn open(
        self: &Arc<Self>,
        id: &ShardId,
        creates: bool,
        resolve: bool,
        may_wait: bool,
    ) -> Result<Arc<Shard>, Refusal> {
        self.health.check()?;
        if let Some(Slot::Open(shard)) = self.slots.read().get(id) {
            return Ok(shard.clone());
        }
        let node = self.router.route(id).node;
        if node != self.me && !resolve {
            return Err(Refusal::Elsewhere(node));
        } else if !may_wait {
            return Err(Refusal::Unready);
        }
        Box::pin(self.host.timeout(OPEN_PATIENCE, self.await_open(id, creates))).await.ok_or(Cause::Moving)?
    }

    async fn await_open(self: &Arc<Self>, id: &ShardId, creates: bool) -> Result<Arc<Shard>, Refusal> {
        let mut began_after_us = false;
        loop {
            let mut ours = false;
            let start = || {
                ours = true;
                let opening = Opening::default();
                self.host.duty(self.clone().take_over(id.clone(), Aim::Serve { creates }, opening.clone()));
                Slot::Opening(opening)
            };
            let slot = self.slots.write().entry(id.clone()).or_insert_with(start).clone();
            let result = match slot {
                Slot::Open(shard) => return Ok(shard),
                Slot::Opening(opening) => opening.wait().await.clone(),
            };
            // "No such shard" is a read, so it must come from a listing begun after we were asked.
            if ours || (began_after_us && !creates) || !matches!(result, Err(Refusal::NoSuchShard(_))) {
                return result;
            }
            began_after_us = true;
        }
    }

    /// Opens a shard that has just proved unreadable, with a [condemned](sql::condemned) database in its place.
    pub async fn open_to_drop(self: &Arc<Self>, id: &ShardId) -> Result<Arc<Shard>, Refusal> {
        let opening = Opening::default();
        match self.slots.write().get_mut(id) {
            Some(Slot::Opening(failed)) if matches!(failed.get(), Some(Err(_))) => *failed = opening.clone(),
            _ => return Err(Cause::Moving.into()),
        }
        self.host.duty(self.clone().take_over(id.clone(), Aim::Drop, opening.clone()));
        self.host.timeout(OPEN_PATIENCE, opening.wait()).await.ok_or(Cause::Moving)?.clone()
    }

    async fn take_over(self: Arc<Self>, id: ShardId, aim: Aim, opening: Opening) {
        let result = self.acquire(&id, aim).await;
        match &result {
            Err(Refusal::Failed(_)) => {
                let _ = opening.set(result);
                self.host.sleep(REMEMBER_DAMAGE).await;
                let mut slots = self.slots.write();
                if matches!(slots.get(&id), Some(Slot::Opening(last)) if Arc::ptr_eq(last, &opening)) {
                    slots.remove(&id);
                }
                return;
            }
            Ok(shard) => drop(self.slots.write().insert(id, Slot::Open(shard.clone()))),
            Err(_) => self.remove(&id),
        }
        let _ = opening.set(result);
    }

    async fn acquire(self: &Arc<Self>, id: &ShardId, aim: Aim) -> Result<Arc<Shard>, Refusal> {
        // When a whole cluster starts, the first node is home to every shard until the others have joined,
        // and they do so while it waits for the logs. If every node is cordoned, a shard has no home.
        let first_home = self.members.roster().home(id, |_| true);
        let claims_instead = || {
            let roster = self.members.roster();
            let home = roster.home(id, |_| true).filter(|&home| home != self.me);
            home.filter(|_| home != first_home || roster.is_cordoned(self.me))
        };
        let takeover = Takeover {
            bucket: self.bucket.for_task(Class::Takeover),
            recovery: &self.recovery.logs,
            snapshots: &Snapshotted(&self.shared.pages),
            rights: &*self.recovery,
            shard: id,
            claims_instead: &claims_instead,
        };
        match takeover.acquire(self.me, aim == Aim::Serve { creates: true }).await {
            Ok(acquired) => self.recover(id, acquired, takeover.bucket).await,
            Err(NotAcquired::NoSuchShard) => Err(Refusal::NoSuchShard(id.clone())),
            Err(NotAcquired::Held(holder)) => {
                self.router.set_holder(id, Some(holder));
                Err(Refusal::Elsewhere(holder))
            }
            Err(NotAcquired::Contended) => Err(Cause::Moving.into()),
            Err(NotAcquired::Unreadable(trouble)) => {
                if aim == Aim::Drop
                    && let Some(acquired) = takeover.abandon(self.me).await
                {
                    tracing::warn!(shard = %id, %trouble, "opening a damaged database only to drop it");
                    return self.recover(id, acquired, takeover.bucket).await;
                }
                Err(unreadable(id, trouble))
            }
        }
    }

    async fn recover(
        self: &Arc<Self>,
        id: &ShardId,
        acquired: Acquired<(Archive, Image)>,
        bucket: Bucket,
    ) -> Result<Arc<Shard>, Refusal> {
        let Acquired { epoch, lease, from, snapshot, changes, version } = acquired;
        if version == Version::default() {
            // Before our claim, a reader may have been told that there was no such name. The record moves our clock
            // past its moment.
            self.shared.retention.newest().await.map_err(|error| unreadable(id, error))?;
        }
        let (entries, logged_bytes) = (changes.len(), changes.iter().map(|it| it.delta.len()).sum::<usize>());
        let waited = changes.first().map(|oldest| self.shared.clock.now().since(oldest.stamp));
        let (archive, mut image) = snapshot.state;
        let (mut past, staging, snapshot_bytes) = (archive.past(), archive.staging(), archive.head_bytes());
        let replay = move || {
            let mut has_dropped = false;
            for change in changes {
                let before = database_in(&image);
                staging.apply(&mut image, &change.delta)?;
                has_dropped |= before.is_some() && database_in(&image) != before;
                past.push(change.stamp.0, &change.logged);
            }
            Ok::<_, Corrupt>((image, past, has_dropped))
        };
        let replayed =
            if logged_bytes > LONG_REPLAY_BYTES { self.host.offload(replay).await } else { replay() };
        let (image, past, has_dropped) = replayed.map_err(|error| unreadable(id, error))?;
        let history = History::new(id.clone(), epoch, version, Timestamp(past.stamp()), image);
        let shard = Arc::new(Shard::new(id.clone(), epoch, &lease, history, past, archive, self.host.now()));
        shard.state.lock().dropped_by = has_dropped.then_some(version);

        let cause = match (lease.handed_over_at, lease.for_load) {
            (Some(_), true) => "it was handed over to even out load",
            (Some(_), false) => "it was handed over as nodes join or leave",
            (None, _) if epoch == Epoch(0) => "it is new",
            (None, _) => "its owner is gone",
        };
        self.shared.metrics.took_over(id, cause, from);
        tracing::debug!(shard = %id, epoch = epoch.0, entries, cause, "took a shard over");
        self.snapshotter.note_snapshot(&shard, snapshot.id, snapshot_bytes, snapshot.version);
        let chain = epoch.0 - snapshot.id.map_or(0, |id| id.epoch.0);
        if entries > 0 || chain >= LONG_CHAIN {
            self.snapshotter.note_change(&shard, &mut shard.state.lock(), logged_bytes);
        }
        waited.inspect(|&waited| self.snapshotter.note_inherited(&shard, waited));
        if chain >= 2 * LONG_CHAIN {
            self.snapshotter.snapshot_soon(&shard);
        }
        let away_from_home = self.members.roster().home(id, |_| true) != Some(self.me);
        self.router.set_holder(id, away_from_home.then_some(self.me));
        self.host.duty(self.clone().witness(shard.clone(), lease, bucket));
        Ok(shard)
    }

    /// It runs beside the shard's first write, whose answer waits for both.
    async fn witness(self: Arc<Self>, shard: Arc<Shard>, lease: Lease, bucket: Bucket) {
        match lease.store_witness(&bucket, &shard.id, shard.epoch).await {
            true => _ = shard.witnessed.set(()),
            false => self.log.end("a lease of ours had been lost, and another node holds its epoch"),
        }
    }
}
