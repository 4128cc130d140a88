//! Finding a shard in memory, or rebuilding it when it is first asked for.

use std::{collections::BTreeMap, pin::pin, sync::Arc, time::Duration};

use bucket::{Bucket, Class, envelope::Corrupt};
use futures::future::{Either, select};
use host::{Host, Map};
use pages::{Archive, Image};
use parking_lot::RwLock;
use protocol::{
    Arrival, Durability, GroupId, History, IncarnationId, Log, Rebuild, Rebuilt, Record, ShardId, Timestamp,
    Version, lacks::Lack,
};
use tokio::sync::{Notify, SetOnce};
use values::SqlState;

use super::{
    claims::{ATTEMPTS, Groups, NotClaimed, Purpose},
    expires::Expires,
    group::Group,
    head_starts::{Expected, HeadStarts},
    lock_transfers::LockTransfers,
    replays::Replays,
    row_locks::RowLocks,
    snapshots::Snapshotter,
    state::{Shard, database_in},
    storage::{Snapshotted, last_stamp},
};
use crate::{
    budget::{NAME_BYTES, OPEN_SHARD_BYTES},
    cluster::{recovery::Recovery, routes::Router},
    health::Health,
    rpc::{
        arrival::Rates,
        place::LOCK_PATIENCE,
        refusal::{Cause, Need, Refusal, unreadable},
    },
    shared::{Context, Shared},
};

/// A shard with entries in this many sealed logs gets a snapshot at once, since its owners are dying before one is due.
const LONG_CHAIN: usize = 6;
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

/// The shards of our groups that are open, or are being opened.
pub struct Shards {
    shared: Arc<Shared>,
    host: Host,
    bucket: Bucket,
    me: IncarnationId,
    log: Arc<Log>,
    pub groups: Arc<Groups>,
    health: Arc<Health>,
    router: Arc<Router>,
    recovery: Arc<Recovery>,
    snapshotter: Arc<Snapshotter>,
    lock_transfers: Arc<LockTransfers>,
    slots: RwLock<Map<ShardId, Slot>>,
    opened: Notify,
    replays: Replays,
    pub head_starts: Arc<HeadStarts>,
}

impl Shards {
    pub fn new(
        cx: &Context,
        health: &Arc<Health>,
        router: &Arc<Router>,
        recovery: &Arc<Recovery>,
        snapshotter: &Arc<Snapshotter>,
        groups: &Arc<Groups>,
        lock_transfers: &Arc<LockTransfers>,
    ) -> Arc<Self> {
        Arc::new(Self {
            shared: cx.shared.clone(),
            host: cx.host.clone(),
            bucket: cx.bucket.clone(),
            me: cx.me,
            log: cx.log.clone(),
            groups: groups.clone(),
            health: health.clone(),
            router: router.clone(),
            recovery: recovery.clone(),
            snapshotter: snapshotter.clone(),
            lock_transfers: lock_transfers.clone(),
            slots: RwLock::default(),
            opened: Notify::new(),
            replays: Replays::new(cx, snapshotter),
            head_starts: HeadStarts::new(cx),
        })
    }

    pub fn all(&self) -> Vec<Arc<Shard>> {
        let open = |slot: &Slot| if let Slot::Open(shard) = slot { Some(shard.clone()) } else { None };
        self.slots.read().values().filter_map(open).collect()
    }

    pub fn is_empty(&self) -> bool {
        self.slots.read().is_empty() && self.groups.is_empty()
    }

    pub fn get(&self, id: &ShardId) -> Option<Arc<Shard>> {
        if let Slot::Open(shard) = self.slots.read().get(id)? { Some(shard.clone()) } else { None }
    }

    pub fn open_in(&self, group: &Group) -> Vec<Arc<Shard>> {
        group.state.lock().directory.records.keys().filter_map(|id| self.get(id)).collect()
    }

    /// Those of a group's `open` shards, and those that came with it and whose shards are not open.
    pub fn locks_in(&self, group: &Group, open: &[Arc<Shard>]) -> BTreeMap<ShardId, Arc<RowLocks>> {
        let mut locks = self.lock_transfers.locks_in(group.id, group.epoch);
        locks.extend(open.iter().filter_map(|it| Some((it.id.clone(), it.row_locks.get()?.clone()))));
        locks
    }

    /// Whether we have been sent locks on a shard, and are still finding out whether its group is ours.
    pub fn is_inheriting(&self) -> bool {
        self.lock_transfers.shards().iter().any(|id| {
            self.groups.get(id.group()).is_none_or(|group| !group.is_won.initialized())
                && matches!(self.slots.read().get(id), Some(Slot::Opening(it)) if !it.initialized())
        })
    }

    /// Forgets a group and its open `shards`, once the next lease exists.
    pub async fn release(&self, group: &Group, shards: &[Arc<Shard>]) {
        for shard in shards {
            self.slots.write().remove(&shard.id);
            // That publishes nothing, and takes the shard out of the backlog.
            self.snapshotter.snapshot_soon(shard);
        }
        self.groups.release(group).await;
    }

    /// About what the open shards and the names of all take, beside their pages.
    pub fn memory_bytes(&self) -> usize {
        self.groups.count_names() * NAME_BYTES + self.slots.read().len() * OPEN_SHARD_BYTES
    }

    /// Returns once more than so many are open.
    pub async fn outnumber(&self, count: usize) {
        while self.slots.read().len() <= count {
            self.opened.notified().await;
        }
    }

    /// Returns false if the shard has to stay open.
    pub fn close(&self, shard: Arc<Shard>) -> bool {
        let (group, now) = (shard.group.clone(), self.host.now());
        self.groups.filer.note_chores_of(&shard);
        let (mut state, mut slots) = (group.state.lock(), self.slots.write());
        // Nobody can come by another reference meanwhile, and none can take a pin or a lock without one.
        let is_open = matches!(slots.get(&shard.id), Some(Slot::Open(open)) if Arc::ptr_eq(open, &shard));
        if !is_open || Arc::strong_count(&shard) > 2 || !shard.may_close(now) {
            return false;
        }
        slots.remove(&shard.id);
        drop(slots);
        let shard = Arc::into_inner(shard).expect("ours was the only other reference");
        state.closed.insert(shard.id.clone(), shard.close());
        true
    }

    pub fn is_home_of_unopened(&self, id: &ShardId) -> bool {
        let was_open = |group: Arc<Group>| group.state.lock().closed.contains_key(id);
        self.get(id).is_none()
            && !self.groups.get(id.group()).is_some_and(was_open)
            && self.expect_route(id.group(), false).is_ok()
    }

    /// Redirects a request for a group that is not ours, and should not be, unless it tells us to `resolve` that.
    pub fn expect_route(&self, group: GroupId, resolve: bool) -> Result<(), Refusal> {
        let node = self.router.route_to(group).node;
        let is_ours = resolve || node == self.me || self.groups.get(group).is_some();
        if is_ours { Ok(()) } else { Err(Refusal::Elsewhere(node)) }
    }

    /// When `patience` ends the caller is refused, and the takeover goes on. With none, it is not begun.
    pub async fn open(
        self: &Arc<Self>,
        id: &ShardId,
        creates: bool,
        resolve: bool,
        patience: Option<Duration>,
    ) -> Result<Arc<Shard>, Refusal> {
        self.health.check()?;
        if let Some(Slot::Open(shard)) = self.slots.read().get(id) {
            return Ok(shard.clone());
        }
        self.expect_route(id.group(), resolve)?;
        let patience = patience.ok_or(Need::OpenShard)?;
        Box::pin(self.host.timeout(patience, self.await_open(id, creates))).await.ok_or(Cause::Moving)?
    }

    /// For one who reads all groups, and has found this one listed. It is claimed if need be.
    pub async fn hold(&self, id: GroupId, resolve: bool, bucket: &Bucket) -> Result<Arc<Group>, Refusal> {
        tokio::task::consume_budget().await;
        if let Some(group) = self.groups.get(id).filter(|group| group.is_won.get() == Some(&true)) {
            return Ok(group);
        }
        self.expect_route(id, resolve)?;
        let bucket = bucket.for_task(Class::Takeover);
        let held = Box::pin(self.health.within_deadline(self.groups.hold(id, &bucket))).await?;
        held.map_err(|failure| match failure {
            NotClaimed::Elsewhere(holder) => Refusal::Elsewhere(holder),
            NotClaimed::Contended => Cause::Moving.into(),
            NotClaimed::Absent => {
                Refusal::failed(SqlState::CORRUPT, format!("group {id} has lost its directory"))
            }
            NotClaimed::Unreadable(corrupt) => Refusal::failed(SqlState::CORRUPT, corrupt),
        })
    }

    pub fn count_opening(&self) -> usize {
        self.slots.read().values().filter(|slot| matches!(slot, Slot::Opening(_))).count()
    }

    pub(super) async fn await_open(
        self: &Arc<Self>,
        id: &ShardId,
        creates: bool,
    ) -> Result<Arc<Shard>, Refusal> {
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
            // "No such shard" is a read, so it must come from a look begun after we were asked.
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
        self.host.timeout(LOCK_PATIENCE, opening.wait()).await.ok_or(Cause::Moving)?.clone()
    }

    async fn take_over(self: Arc<Self>, id: ShardId, aim: Aim, opening: Opening) {
        let result = self.acquire(&id, aim).await;
        match &result {
            Err(Refusal::Failed(_)) => {
                let _ = opening.set(result);
                // Finding that out can take a request's whole time, and its client must be told when it comes back.
                self.host.sleep(LOCK_PATIENCE * 3 / 4).await;
                let mut slots = self.slots.write();
                if matches!(slots.get(&id), Some(Slot::Opening(last)) if Arc::ptr_eq(last, &opening)) {
                    slots.remove(&id);
                }
                return;
            }
            Ok(_) => {}
            Err(_) => drop(self.slots.write().remove(&id)),
        }
        let _ = opening.set(result);
    }

    async fn acquire(&self, id: &ShardId, aim: Aim) -> Result<Arc<Shard>, Refusal> {
        let bucket = &self.bucket.for_task(Class::Takeover);
        let purpose = match aim {
            Aim::Serve { creates: true } => Purpose::Create(id),
            Aim::Serve { creates: false } => Purpose::Serve(id),
            Aim::Drop => Purpose::Drop(id),
        };
        if let Purpose::Create(_) = purpose {
            self.groups.await_turn_to_add(id).await;
        }
        for _ in 0..ATTEMPTS {
            let group =
                self.groups.enter(id.group(), purpose, bucket).await.map_err(|failure| match failure {
                    NotClaimed::Absent => Refusal::NoSuchShard(id.clone()),
                    NotClaimed::Elsewhere(holder) => Refusal::Elsewhere(holder),
                    NotClaimed::Contended => Cause::Moving.into(),
                    NotClaimed::Unreadable(trouble) => unreadable(id, trouble),
                })?;
            // If the claim loses we stop at once, since the rest could be megabytes on a full link.
            let (is_won, rebuilt) = (pin!(group.is_won.wait()), pin!(self.rebuild(&group, id, aim, bucket)));
            match select(is_won, rebuilt).await {
                Either::Left((false, _)) => {}
                Either::Left((true, rebuilt)) => return rebuilt.await,
                Either::Right((rebuilt, _)) => return rebuilt,
            }
        }
        Err(Cause::Moving.into())
    }

    async fn rebuild(
        &self,
        group: &Arc<Group>,
        id: &ShardId,
        aim: Aim,
        bucket: &Bucket,
    ) -> Result<Arc<Shard>, Refusal> {
        if aim == (Aim::Serve { creates: true }) {
            self.groups.filer.add_name(group, id).await;
        }
        let Some(record) = group.state.lock().directory.records.get(id).cloned() else {
            self.confirm(group).await?;
            return Err(Refusal::NoSuchShard(id.clone()));
        };
        let (recovery, snapshots) = (&self.recovery.logs, &Snapshotted(&self.shared.pages));
        let rebuild =
            Rebuild { bucket, recovery, snapshots, peers: &*self.recovery, shard: id, epoch: group.epoch };
        let Expected { head_start, rates } = self.head_starts.take(id).await;
        let replay = self.replays.begin();
        let mut rebuilt = rebuild.run(&record, head_start, |bytes| replay.make_room(bytes)).await;
        if self.shared.config.has_been_standby
            && let Ok(found) = &rebuilt
            && let Err(lack) =
                Lack::check(&Box::pin(self.shared.lacks_of(id, bucket)).await, last_stamp(found))
        {
            rebuilt = Err(lack.into());
        }
        let rebuilt = match rebuilt {
            Ok(rebuilt) => rebuilt,
            Err(trouble) => {
                // A later owner may have deleted that object.
                self.confirm(group).await?;
                if aim == Aim::Drop && record.closed_at(group.epoch).is_some() {
                    // Its caller has the group begin a new epoch first, and this one has had a snapshot meanwhile.
                    return Err(Cause::Moving.into());
                }
                let stand_in = if aim == Aim::Drop { rebuild.abandon(&record).await } else { None };
                let stand_in = stand_in.ok_or_else(|| unreadable(id, &trouble))?;
                tracing::warn!(shard = %id, %trouble, "opening a damaged database only to drop it");
                stand_in
            }
        };
        self.install(group, id, rebuilt, &record, rates).await
    }

    /// Fails unless the group's directory in our memory was the true one at the time of the call.
    async fn confirm(&self, group: &Group) -> Result<(), Cause> {
        if !*group.is_won.wait().await || group.state.lock().is_leaving {
            return Err(Cause::Moving);
        }
        if self.log.confirm().wait().await == Durability::Durable { Ok(()) } else { Err(Cause::Fenced) }
    }

    async fn install(
        &self,
        group: &Arc<Group>,
        id: &ShardId,
        Rebuilt { snapshot, changes, version }: Rebuilt<(Archive, Image)>,
        record: &Record,
        rates: Option<Rates>,
    ) -> Result<Arc<Shard>, Refusal> {
        if !*group.is_won.wait().await {
            return Err(Cause::Moving.into());
        }
        if version == Version::default() {
            // Before the name was filed, a reader may have been told that there was none. The retention record moves our
            // clock past its moment.
            self.shared.retention.newest_for_many().await.map_err(|error| unreadable(id, error))?;
            self.shared.retention.enrol(group.id).await.map_err(|error| unreadable(id, error))?;
        }
        let (entries, logged_bytes) = (changes.len(), changes.iter().map(|it| it.delta.len()).sum::<usize>());
        let waited = changes.first().map(|oldest| self.shared.clock.now().since(oldest.stamp));
        let (archive, mut image) = snapshot.state;
        let (mut past, staging) = (archive.past(), archive.staging());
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
        let (covered, logs, now) = (record.closed_at(group.epoch), record.logs.len(), self.host.now());
        let newest = covered.unwrap_or(Version { epoch: group.epoch, counter: 0 });
        let history = History::new(id.clone(), newest, version, Timestamp(past.stamp()), image);
        let mut shard = Shard::new(id.clone(), group, history, past, archive, now);
        let closed = group.state.lock().closed.get(id).copied();
        closed.inspect(|&closed| shard.resume(closed));
        let state = shard.state.get_mut();
        if let Some(rates) = rates {
            state.traffic.resume(rates);
        }
        (state.covered, state.dropped_by) = (covered, has_dropped.then_some(version));
        if let Some(chores) = record.chores.filter(|_| logs == 0) {
            state.expires = Expires::from_chores(chores, (now, self.shared.clock.bucket_time()));
        }
        if let Some(locks) = self.lock_transfers.locks_on(id, group.epoch) {
            shard.row_locks = locks.into();
        }
        let shard = Arc::new(shard);
        {
            // A handover must find every shard that can be served.
            let state = group.state.lock();
            if state.is_leaving {
                return Err(Cause::Moving.into());
            }
            self.slots.write().insert(id.clone(), Slot::Open(shard.clone()));
        }

        self.opened.notify_one();
        if closed.is_some() && entries == 0 {
            return Ok(shard);
        }

        let (cause, from) = match group.lease.arrival {
            Arrival::HandedOver | Arrival::ForLoad => {
                ("it was handed over as nodes join or leave, or the map changes", None)
            }
            Arrival::TakenFrom(dead) if version != Version::default() => ("its owner is gone", Some(dead)),
            _ => ("it is new", None),
        };
        self.shared.metrics.took_over(id, cause, from);
        tracing::debug!(shard = %id, epoch = group.epoch.0, entries, cause, "took a shard over");
        if logs > 0 || entries > 0 {
            self.snapshotter.note_change(&shard, &mut shard.state.lock(), logged_bytes);
        }
        waited.inspect(|&waited| self.snapshotter.note_inherited(&shard, waited));
        if logs >= LONG_CHAIN {
            self.snapshotter.snapshot_soon(&shard);
        }
        Ok(shard)
    }
}
