//! Deleting the history that has passed the horizon. [`pages::Expiry`] says what that is, and this says when.
//!
//! We go round our groups 24 times in a retention, and at least hourly. A closed shard's record says when it is due.
//! So one with nothing to expire costs no request, but for a rare look for what has [landed late](gap_before_look). The horizon moves only when that frees
//! something, and it is a round or a quarter of an hour behind.

mod packs;
mod visits;

use std::{sync::Arc, time::Duration};

use bucket::{Bucket, Class};
use front::Cancel;
use futures::{StreamExt, stream};
use host::{Host, Instant, Set};
use pages::{Archive, Garbage, Head, PageError, Pinned, SnapshotName};
use protocol::{Chores, Durability, Log, Policy, ShardId, Timestamp, keys};
use tokio::sync::MutexGuard;

use self::visits::{Subject, Visits};
use super::{
    group::Group, open::Shards, purge::Purger, snapshots::Snapshotter, state::Shard, storage::Snapshotted,
};
use crate::{
    cluster::routes::Router,
    rpc::message::Task,
    shared::{Context, Shared},
};

/// History outstays its retention by up to two rounds, which is a twelfth more of it.
const ROUNDS_IN_A_RETENTION: u32 = 24;
/// A shard's expiry is usually three LISTs and a few GETs, so 40,000 shards then add under 4% to month-end's PUTs.
const LONGEST_ROUND: Duration = Duration::from_secs(3600);
/// With a round and the wait for a [purge](super::purge), this is under the two hours that an erasure may take.
const LONGEST_LAG: Duration = Duration::from_secs(900);
/// For the closed shards whose time has come, whatever the horizon. Their purges are among those.
const LONGEST_ROUND_OF_LOOKS: Duration = Duration::from_secs(300);
const SHARDS_AT_ONCE: usize = 32;
/// When to look again at what was still in use.
const LOOK_AGAIN: Duration = Duration::from_secs(10);
/// We are told when the retention changes, but may not have heard. Going by an old one is never unsafe, because we
/// cannot move the horizon without finding out.
const REFRESH_EVERY: Duration = Duration::from_secs(600);

/// Before the chores that a takeover leaves, so that those whom clients wait for go first.
pub(super) const REST: Duration = Duration::from_secs(30);

/// Few PUTs are on their way for longer.
const SHORTEST_GAP: Duration = Duration::from_secs(60);

/// A repeated PUT can land after its object has been deleted, and no wait is long enough for certain. So we look again
/// for ever, and double the gap each time: what lands late stays about as long again, and the looks soon cost nothing.
pub(super) fn gap_before_look(retention: Duration, earlier_looks: u32) -> Duration {
    retention.clamp(SHORTEST_GAP, 24 * LONGEST_ROUND) * (1 << earlier_looks.min(16))
}

/// An open shard that nothing would ever make due gets a look too. It may have the uploads of a first transaction that was given up.
fn take_if_due(shard: &Shard, horizon: Timestamp, now: Instant) -> bool {
    let mut state = shard.state.lock();
    if state.expires.at.is_none() && state.snapshot_due.is_none() {
        state.expires.retry_at.get_or_insert(now + SHORTEST_GAP);
    }
    state.expires.take_if_due(horizon, now)
}

struct ClosedShard {
    group: Arc<Group>,
    id: ShardId,
    chores: Option<Chores>,
}

/// Takes our shards in turn, and deletes what no readable moment needs.
pub struct Expirer {
    shared: Arc<Shared>,
    host: Host,
    bucket: Bucket,
    log: Arc<Log>,
    snapshotter: Arc<Snapshotter>,
    shards: Arc<Shards>,
    router: Arc<Router>,
    purger: Arc<Purger>,
    visits: Visits,
}

impl Expirer {
    pub fn new(
        cx: &Context,
        snapshotter: &Arc<Snapshotter>,
        shards: &Arc<Shards>,
        router: &Arc<Router>,
        purger: &Arc<Purger>,
    ) -> Arc<Self> {
        Arc::new(Self {
            shared: cx.shared.clone(),
            host: cx.host.clone(),
            bucket: cx.bucket.for_class(Class::Background),
            log: cx.log.clone(),
            snapshotter: snapshotter.clone(),
            shards: shards.clone(),
            router: router.clone(),
            purger: purger.clone(),
            visits: Visits::default(),
        })
    }

    /// Each step takes one slice of the shards. Nothing is planned ahead, so a new retention counts at once.
    pub async fn go_round(self: Arc<Self>) {
        let (retention, step) = (&self.shared.retention, self.shared.config.tuning.expire_every);
        let mut refresh_at = Instant::default();
        // A node that restarts often must not always begin with the same shards.
        for turn in self.host.random() / 2.. {
            self.shared
                .pages
                .expect_dissolved(self.packs_due_by(retention.known().horizon).minus(self.round()).0);
            self.host.sleep(step).await;
            let mut shards = self.shards.all();
            shards.iter().for_each(|shard| self.purger.start_if_due(shard));
            if !self.shards.is_empty() && self.host.now() >= refresh_at {
                refresh_at = self.host.now() + REFRESH_EVERY;
                let _ = retention.newest().await;
            }
            let round = self.round();
            let has_turn = |group: &Group, round: Duration| {
                let slices = (round.div_duration_f64(step) as u64).max(1);
                u64::from(group.id.0) % slices == turn % slices
            };
            shards.retain(|shard| has_turn(&shard.group, round));
            let (mut groups, mut closed) = (self.shards.groups.held(), Vec::new());
            let held_for = |group: &Group| self.host.now() - group.arrived_at;
            for group in groups.iter().filter(|group| held_for(group) > REST) {
                if has_turn(group, round) {
                    let horizon = retention.due_horizon().max(retention.known().horizon);
                    closed.extend(self.closed_with_chores(group, horizon));
                } else if has_turn(group, round.min(LONGEST_ROUND_OF_LOOKS)) {
                    closed.extend(self.closed_with_chores(group, Timestamp::default()));
                }
            }
            groups
                .retain(|it| has_turn(it, round) && held_for(it) > self.shared.config.tuning.clean_up_after);

            let open = shards.iter().filter_map(|shard| shard.state.lock().expires.at);
            let mut awaited = Vec::from_iter(open.chain(closed.iter().filter_map(|it| it.chores?.horizon)));
            awaited.extend(groups.iter().filter_map(|group| self.horizon_for_packs(group)));
            let (horizon, now) = (self.horizon_for(&awaited, round).await, self.host.now());
            self.dissolve_due_packs(groups, horizon).await;
            let is_visited = |id: &ShardId| self.visits.has(Subject::Shard(id.clone()));
            shards.retain(|shard| !is_visited(&shard.id) && take_if_due(shard, horizon, now));
            let visit =
                |shard: Arc<Shard>| {
                    let (this, subject) = (self.clone(), Subject::Shard(shard.id.clone()));
                    self.visits
                        .pay(&self.host, subject, async move { drop(this.visit(shard, horizon, &[]).await) })
                };
            stream::iter(shards).for_each_concurrent(SHARDS_AT_ONCE, visit).await;
            closed.retain(|it| !is_visited(&it.id) && self.is_due(it.chores, horizon));
            let visit = |closed: ClosedShard| {
                let (this, subject) = (self.clone(), Subject::Shard(closed.id.clone()));
                self.visits.pay(&self.host, subject, async move { this.visit_closed(closed, horizon).await })
            };
            stream::iter(closed).for_each_concurrent(SHARDS_AT_ONCE, visit).await;
        }
    }

    fn round(&self) -> Duration {
        (self.shared.retention.known().period / ROUNDS_IN_A_RETENTION).min(LONGEST_ROUND)
    }

    /// Every visit ends with a time for the next. A record that names none was stored before one had ended.
    fn is_due(&self, chores: Option<Chores>, horizon: Timestamp) -> bool {
        chores.filter(|it| it.horizon.or(it.look_at).is_some()).is_none_or(|it| {
            it.horizon.is_some_and(|at| at <= horizon)
                || it.look_at.is_some_and(|at| at <= self.shared.clock.bucket_time())
        })
    }

    /// Those that would be due at this horizon.
    fn closed_with_chores(&self, group: &Arc<Group>, horizon: Timestamp) -> Vec<ClosedShard> {
        let state = group.state.lock();
        let records = state.directory.records.iter();
        let due = records.filter(|(id, it)| self.is_due(it.chores, horizon) && self.shards.get(id).is_none());
        due.map(|(id, it)| ClosedShard { group: group.clone(), id: id.clone(), chores: it.chores }).collect()
    }

    /// A look mostly finds nothing, so the shard is not opened for it.
    async fn visit_closed(&self, ClosedShard { group, id, chores }: ClosedShard, horizon: Timestamp) {
        let Chores { horizon: awaited, looks, .. } = chores.unwrap_or_default();
        let newest = group.state.lock().directory.records.get(&id).and_then(|it| Snapshotted::head(&id, it));
        if awaited.is_some() || self.has_history(&id, newest).await {
            if let Ok(shard) =
                self.shards.open(&id, false, false, Some(crate::rpc::place::LOCK_PATIENCE)).await
            {
                self.purger.start_if_due(&shard);
                shard.state.lock().expires.take_if_due(horizon, self.host.now());
                self.visit(shard, horizon, &[]).await;
            }
            return;
        }
        let gap = gap_before_look(self.shared.retention.known().period, looks);
        let look_at = Some(self.shared.clock.bucket_time().plus(gap));
        if let Some(record) =
            group.state.lock().directory.records.get_mut(&id).filter(|it| it.chores == chores)
        {
            record.chores = Some(Chores { horizon: None, look_at, looks: looks.saturating_add(1) });
        }
        self.shards.groups.filer.file_later(&group);
    }

    async fn has_history(&self, id: &ShardId, newest: Option<Head>) -> bool {
        let listed = self.bucket.list_page(&keys::snapshots(id), None, 2).await;
        let first = listed.first().and_then(|it| SnapshotName::from_key(&it.key));
        match &listed[..] {
            // It is only in its pack, and may owe a purge.
            _ if newest.is_some_and(|it| it.spot.is_some() && first != Some(it.name)) => true,
            [] => self.shared.pages.has_uploads(&keys::shard(id)).await,
            [only] => self.shared.pages.needs_cleaning(&keys::shard(id), only).await.unwrap_or(false),
            _ => true,
        }
    }

    /// A horizon that is in the bucket. It is moved first if it is far enough behind, and that reaches one that is `awaited`.
    async fn horizon_for(&self, awaited: &[Timestamp], round: Duration) -> Timestamp {
        let retention = &self.shared.retention;
        let (Policy { horizon, .. }, due) = (retention.known(), retention.due_horizon());
        if due.since(horizon) < round.min(LONGEST_LAG) || !awaited.iter().any(|&at| horizon < at && at <= due)
        {
            return horizon;
        }
        retention.advance_horizon().await.unwrap_or_else(|error| {
            tracing::error!(%error, "no history can expire");
            horizon
        })
    }

    /// Returns those of the `packed` keys that are known to be garbage.
    async fn visit(&self, shard: Arc<Shard>, horizon: Timestamp, packed: &[String]) -> Set<String> {
        let mut unneeded = Set::default();
        let is_done = match self.expire(&shard, horizon, packed, &mut unneeded).await {
            Ok(is_done) => is_done,
            Err(error) => {
                // An earlier or a later owner may have gone by a later horizon.
                let newest = self.shared.retention.newest().await;
                if newest.is_ok_and(|newest| newest.horizon == horizon) {
                    tracing::warn!(shard = %shard.id, %error, "history cannot be expired");
                }
                // A later horizon may need nothing of what is damaged.
                let last_change = Timestamp(shard.past().stamp());
                if last_change > horizon {
                    shard.state.lock().expires.expect_at(last_change);
                }
                false
            }
        };
        let (period, mut state) = (self.shared.retention.known().period, shard.state.lock());
        let gap = if is_done { gap_before_look(period, state.expires.finished) } else { LOOK_AGAIN };
        state.expires.look_again(self.host.now() + gap, is_done);
        let is_tidy = is_done && state.expires.at.is_none();
        drop(state);
        let filer = &self.shards.groups.filer;
        filer.note_chores_of(&shard);
        if is_tidy {
            filer.file_later(&shard.group);
        }
        unneeded
    }

    /// Returns whether nothing is left that is older than the horizon's snapshot.
    async fn expire(
        &self,
        shard: &Arc<Shard>,
        horizon: Timestamp,
        packed: &[String],
        unneeded: &mut Set<String>,
    ) -> Result<bool, PageError> {
        let Some(archive) = self.named_archive(shard).await else { return Ok(false) };
        let expiry = archive.expiry();
        drop(archive);
        let Some(expiry) = expiry else {
            // They are of a first transaction that may never commit, and only a snapshot can make them garbage.
            let has_uploads = self.shared.pages.has_uploads(&keys::shard(&shard.id)).await;
            if has_uploads {
                self.snapshotter.note_change(shard, &mut shard.state.lock(), 0);
            }
            return Ok(!has_uploads);
        };
        expiry.mend_pin().await;
        let is_inherited = expiry.is_inherited();
        let base = expiry.base(horizon.0).await?;
        base.lasts_until.inspect(|&stamp| shard.state.lock().expires.expect_at(Timestamp(stamp)));
        if is_inherited && base.has_leftovers().await? {
            self.snapshotter.note_change(shard, &mut shard.state.lock(), 0);
            return Ok(false);
        }
        // A successor may start from any snapshot that is not older than the one that our log names.
        self.shards.groups.filer.compactor.has_named(&shard.id).await;
        let vouches = || shard.state.lock().expires.vouches;
        let (before, mut garbage) = (vouches(), base.garbage_with(packed).await?);
        // Its listing of the pins may have missed that one.
        if vouches() != before {
            return Ok(false);
        }
        *unneeded = std::mem::take(&mut garbage.packed);
        let (has_spared, spared_for) = (garbage.has_spared, garbage.spared_for.clone());
        let is_done = self.collect(garbage).await && !has_spared;
        shard.state.lock().past().note_expiry(&base);
        stream::iter(spared_for).for_each_concurrent(SHARDS_AT_ONCE, |it| self.doubt(it)).await;
        // A dropped database has no next snapshot, to pass the uploads of a transaction that was given up.
        if is_done && base.has_strays().await {
            shard.archive.lock().await.outnumber_strays().await;
            self.snapshotter.note_change(shard, &mut shard.state.lock(), 0);
            return Ok(false);
        }
        Ok(is_done)
    }

    /// The shard's archive, between two snapshots. `None` if its record does not name the newest, since a successor
    /// would then start from an older one. `None` too if a snapshot is stuck, which must not stop all other expiry.
    async fn named_archive<'a>(&self, shard: &'a Shard) -> Option<MutexGuard<'a, Archive>> {
        let archive = self.host.timeout(LOOK_AGAIN, shard.archive.lock()).await?;
        let named = shard.group.state.lock().directory.records.get(&shard.id)?.snapshot;
        let ours = archive.newest().map(Snapshotted::id).filter(|newest| newest.epoch == shard.epoch);
        (ours.is_none() || ours == named).then_some(archive)
    }

    /// Sees to it that some copy knows of its pin on this. If the pin came late, that copy's expiry then deletes it.
    async fn doubt(&self, pinned: Pinned) {
        for copy in
            self.shared.pages.restore_receipts(&pinned).await.iter().filter_map(|it| keys::shard_of(it))
        {
            let (task, cancel) = (Task::Snapshot { fresh: false }, Cancel::default());
            // If it fails, our next expiry asks again.
            self.host.timeout(LOOK_AGAIN, self.router.ask_owner(&copy, task, false, &cancel)).await;
        }
    }

    /// Our snapshot was published first, so whoever takes over after we are confirmed starts from one that descends
    /// from the base. Returns false if some of the garbage has to wait.
    async fn collect(&self, garbage: Garbage) -> bool {
        if !garbage.keys.is_empty() && self.log.confirm().wait().await == Durability::Durable {
            return garbage.delete(&self.bucket).await;
        }
        true
    }
}
