//! Deleting the history that has passed the horizon. [`pages::Expiry`] says what that is, and this says when.
//!
//! We go round our shards 24 times in a retention, and at least hourly. A shard with nothing to expire costs no
//! request, but for a rare look for what has [landed late](gap_before_look). The horizon moves only when that frees
//! something, and it is a round or a quarter of an hour behind.

use std::{sync::Arc, time::Duration};

use bucket::{Bucket, Class};
use front::Cancel;
use futures::{StreamExt, stream};
use host::{Host, Instant};
use pages::{Garbage, PageError, Pinned};
use protocol::{Durability, Log, Policy, Timestamp, keys};

use super::{open::Shards, purge::Purger, snapshots::Snapshotter, state::Shard};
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
const SHARDS_AT_ONCE: usize = 32;
/// When to look again at what was still in use.
const LOOK_AGAIN: Duration = Duration::from_secs(10);
/// We are told when the retention changes, but may not have heard. Going by an old one is never unsafe, because we
/// cannot move the horizon without finding out.
const REFRESH_EVERY: Duration = Duration::from_secs(600);

/// Few PUTs are on their way for longer.
const SHORTEST_GAP: Duration = Duration::from_secs(60);

/// A repeated PUT can land after its object has been deleted, and no wait is long enough for certain. So we look again
/// for ever, and double the gap each time: what lands late stays about as long again, and the looks soon cost nothing.
pub(super) fn gap_before_look(retention: Duration, earlier_looks: u32) -> Duration {
    retention.clamp(SHORTEST_GAP, 24 * LONGEST_ROUND) * (1 << earlier_looks.min(16))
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
}

impl Expirer {
    pub fn new(
        cx: &Context,
        snapshotter: &Arc<Snapshotter>,
        shards: &Arc<Shards>,
        router: &Arc<Router>,
        purger: &Arc<Purger>,
    ) -> Self {
        Self {
            shared: cx.shared.clone(),
            host: cx.host.clone(),
            bucket: cx.bucket.for_class(Class::Background),
            log: cx.log.clone(),
            snapshotter: snapshotter.clone(),
            shards: shards.clone(),
            router: router.clone(),
            purger: purger.clone(),
        }
    }

    /// Each step takes one slice of the shards. Nothing is planned ahead, so a new retention counts at once.
    pub async fn go_round(self) {
        let (retention, step) = (&self.shared.retention, self.shared.config.tuning.expire_every);
        let mut refresh_at = Instant::default();
        // A node that restarts often must not always begin with the same shards.
        for turn in self.host.random() / 2.. {
            self.host.sleep(step).await;
            let mut shards = self.shards.all();
            shards.iter().for_each(|shard| self.purger.start_if_due(shard));
            shards.retain(|shard| shard.state.lock().expires.is_expected());
            if !shards.is_empty() && self.host.now() >= refresh_at {
                refresh_at = self.host.now() + REFRESH_EVERY;
                let _ = retention.newest().await;
            }
            let round = (retention.known().period / ROUNDS_IN_A_RETENTION).min(LONGEST_ROUND);
            let slices = (round.div_duration_f64(step) as u64).max(1);
            shards.retain(|shard| shard.id.digest() % slices == turn % slices);

            let (horizon, now) = (self.horizon_for(&shards, round).await, self.host.now());
            shards.retain(|shard| shard.state.lock().expires.take_if_due(horizon, now));
            stream::iter(shards)
                .for_each_concurrent(SHARDS_AT_ONCE, |shard| self.visit(shard, horizon))
                .await;
        }
    }

    /// A horizon that is in the bucket. It is moved first if it is far enough behind, and one of these shards waits for it.
    async fn horizon_for(&self, shards: &[Arc<Shard>], round: Duration) -> Timestamp {
        let retention = &self.shared.retention;
        let (Policy { horizon, .. }, due) = (retention.known(), retention.due_horizon());
        let waits =
            |shard: &Arc<Shard>| shard.state.lock().expires.at.is_some_and(|at| horizon < at && at <= due);
        if due.since(horizon) < round.min(LONGEST_LAG) || !shards.iter().any(waits) {
            return horizon;
        }
        retention.advance_horizon().await.unwrap_or_else(|error| {
            tracing::error!(%error, "no history can expire");
            horizon
        })
    }

    async fn visit(&self, shard: Arc<Shard>, horizon: Timestamp) {
        let is_done = match self.expire(&shard, horizon).await {
            Ok(is_done) => is_done,
            Err(error) => {
                // An earlier or a later owner may have gone by a later horizon.
                let newest = self.shared.retention.newest().await;
                if newest.is_ok_and(|newest| newest.horizon == horizon) {
                    tracing::warn!(shard = %shard.id, %error, "history cannot be expired");
                }
                false
            }
        };
        let (period, mut state) = (self.shared.retention.known().period, shard.state.lock());
        let gap = if is_done { gap_before_look(period, state.expires.finished) } else { LOOK_AGAIN };
        state.expires.retry_at = Some(self.host.now() + gap);
        state.expires.finished += u32::from(is_done);
    }

    /// Returns whether nothing is left that is older than the horizon's snapshot.
    async fn expire(&self, shard: &Arc<Shard>, horizon: Timestamp) -> Result<bool, PageError> {
        let Some(expiry) = shard.archive.lock().await.expiry() else { return Ok(true) };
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
        let (before, garbage) = (vouches(), base.garbage().await?);
        // Its listing of the pins may have missed that one.
        if vouches() != before {
            return Ok(false);
        }
        let (has_spared, spared_for) = (garbage.has_spared, garbage.spared_for.clone());
        let is_done = self.collect(garbage).await && !has_spared;
        shard.state.lock().past().note_expiry(&base);
        stream::iter(spared_for).for_each_concurrent(SHARDS_AT_ONCE, |it| self.doubt(it)).await;
        Ok(is_done)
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
