//! Moving shards between living nodes: home when a node joins, away from one that is overloaded,
//! and all of them when it leaves, or when its log lies on a slow server of the bucket.

use std::{
    cmp::Reverse,
    collections::BTreeMap,
    mem,
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering::Relaxed},
    },
    time::Duration,
};

use bucket::{Bucket, LONGEST_WAIT, Likeness};
use futures::{FutureExt, StreamExt, future::join_all, stream::FuturesUnordered};
use host::{Host, Instant, TICK};
use protocol::{Clock, IncarnationId, Lease, Log, Members, Roster, Settlement, ShardId, SnapshotId, keys};
use tokio::sync::oneshot;

use super::{
    open::Shards,
    snapshots::{Snapshotter, time_for},
    state::{Shard, Tenure},
};
use crate::{
    cluster::routes::Router,
    health::Health,
    proof::Prover,
    rpc::{
        message::{Request, Task},
        peers::Peers,
        place::{Rank, Wait, Waiter},
        refusal::{Cause, Refusal},
    },
    shared::Context,
};

/// Shards stay put until the cluster has been the same for this long.
const CALM: Duration = Duration::from_secs(3);
/// Each move pauses one shard for a quarter of a second.
const MOVES_PER_ROUND: usize = 32;
/// A shard unused for this long is not worth a handover. Whoever next needs it claims it.
const IDLE: Duration = Duration::from_secs(10);
/// Moving a busy shard makes its clients a second late. Until our threads are busy for this share of
/// the time, an uneven load does less harm than that.
const STRAINED: f32 = 0.8;
/// With fewer transactions a second, the strain is not of their making.
const BUSY: f32 = 1000.0;
/// A node sheds shards only while it has this many times the mean load.
const UNEVEN: f32 = 1.35;
/// A shard is not moved for load so soon after it arrived.
const RESIDENCE: Duration = Duration::from_secs(30);
/// Time for one move to show in everyone's load before we make the next.
const SHED_EVERY: Duration = Duration::from_secs(5);
/// A node that is leaving begins no handover after this. The quietest shards are left to be claimed.
const LEAVE_WITHIN: Duration = Duration::from_secs(20);
/// A node that is leaving begins with this many handovers at once, and makes more while they are this prompt.
const FEWEST_AT_ONCE: usize = 16;
const PROMPT_MOVE: Duration = Duration::from_millis(800);
/// A shard that takes longer than this to settle, and than a few log writes, has been held up by some fault.
const SETTLES_WITHIN: Duration = Duration::from_millis(300);
/// This long after a fault, those whom it stalled have had their answers.
const STALLS_LAST: Duration = Duration::from_millis(1200);

/// A write that takes no longer than this is prompt.
const PROMPT_WRITE: Duration = Duration::from_millis(500);
/// After so many of those in a row, a second apart, a slow server has recovered.
const PROMPT_WRITES: usize = 8;
/// How long a shard that is fleeing waits for its last entries to be stored.
const SLOWEST_LOG: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Reason {
    /// Nodes have joined or are leaving.
    Membership,
    Load,
    /// Our log is so slow that the shard is out already.
    SlowLog,
}

/// A shard that is in use, and its transactions per second.
type Active = (Arc<Shard>, f32);

/// Decides when a shard should move, and hands it over.
pub struct Placement {
    host: Host,
    bucket: Bucket,
    me: IncarnationId,
    clock: Arc<Clock>,
    log: Arc<Log>,
    members: Arc<Members>,
    health: Arc<Health>,
    prover: Arc<Prover>,
    peers: Arc<Peers>,
    router: Arc<Router>,
    snapshotter: Arc<Snapshotter>,
    shards: Arc<Shards>,
    load: AtomicU32,
}

impl Placement {
    pub fn new(
        cx: &Context,
        health: &Arc<Health>,
        prover: &Arc<Prover>,
        peers: &Arc<Peers>,
        router: &Arc<Router>,
        snapshotter: &Arc<Snapshotter>,
        shards: &Arc<Shards>,
    ) -> Arc<Self> {
        Arc::new(Self {
            host: cx.host.clone(),
            bucket: cx.bucket.clone(),
            me: cx.me,
            clock: cx.shared.clock.clone(),
            log: cx.log.clone(),
            members: cx.members.clone(),
            health: health.clone(),
            prover: prover.clone(),
            peers: peers.clone(),
            router: router.clone(),
            snapshotter: snapshotter.clone(),
            shards: shards.clone(),
            load: AtomicU32::default(),
        })
    }

    /// The transactions per second that our shards serve.
    pub fn load(&self) -> u32 {
        self.load.load(Relaxed)
    }

    /// Sends shards home, or if all are there and we are strained, sheds one.
    pub async fn balance(self: Arc<Self>) {
        let mut shed_at = self.host.now();
        loop {
            let (began, busy_before) = (self.host.now(), self.host.busy_time());
            self.host.sleep(Duration::from_secs(1)).await;
            let (now, roster) = (self.host.now(), self.members.roster());
            let is_strained = self.host.busy_time() - busy_before > (now - began).mul_f32(STRAINED);
            let active = self.active_shards(now);
            self.load.store(active.iter().map(|(_, rate)| rate).sum::<f32>() as u32, Relaxed);
            if now - roster.changed_at < CALM || self.health.check().is_err() {
                continue;
            }

            let homeward = |(shard, _): &Active| {
                let home = roster.home(&shard.id, |_| true)?;
                (!shard.for_load && self.can_take(home)).then(|| (shard.clone(), home))
            };
            let moves: Vec<_> = active.iter().filter_map(homeward).take(MOVES_PER_ROUND).collect();
            if !moves.is_empty() {
                join_all(moves.iter().map(|(shard, home)| self.hand_over(shard, *home, Reason::Membership)))
                    .await;
            } else if is_strained
                && now - shed_at > SHED_EVERY
                && let Some((shard, to)) = self.excess(&roster, &active)
            {
                shed_at = now;
                let _ = self.hand_over(&shard, to, Reason::Load).await;
            }
        }
    }

    /// Gives every shard away while our log lies on a slow server of the bucket. No peer does better at that log's keys,
    /// so none replaces us. Nor should one: sealing the log takes several slow requests in a row, and a handover one.
    pub async fn flee_slow_log(self: Arc<Self>) {
        let trial = async |writer, limit| {
            self.bucket.time(&Likeness::of_write_beside(&keys::log(writer)), limit).await.is_some()
        };
        loop {
            self.host.sleep(2 * TICK).await;
            // Small trials, since a large batch on a narrow link lags too, and would on any server.
            let is_slow = self.log.lag() > LONGEST_WAIT
                && !trial(self.me, LONGEST_WAIT).await
                && trial(IncarnationId(self.host.random()), PROMPT_WRITE).await
                // An outage of the whole bucket may have ended between those two, and left all of it sluggish.
                && !trial(self.me, 4 * PROMPT_WRITE).await;
            let roster = self.members.roster();
            let cordoned = roster.live.values().filter(|member| member.cordoned).count();
            if !is_slow || roster.is_cordoned(self.me) || 2 * (cordoned + 1) > roster.live.len() {
                continue;
            }
            tracing::warn!("our log is on a slow server of the bucket, so we give our databases away");
            let mut prompt = 0;
            while prompt < PROMPT_WRITES {
                if prompt == 0 {
                    join_all(self.shards.all().iter().map(|shard| self.flee(shard))).await;
                }
                let (is_prompt, ()) =
                    tokio::join!(biased; trial(self.me, PROMPT_WRITE), self.host.sleep(2 * PROMPT_WRITE));
                prompt = if is_prompt { prompt + 1 } else { 0 };
            }
            self.peers.uncordon();
        }
    }

    /// We are cordoned only once that has worked. If our log never answers us, we must be free to be replaced.
    async fn flee(self: &Arc<Self>, shard: &Arc<Shard>) {
        if let Some(to) = self.members.roster().home(&shard.id, |node| self.can_take(node))
            && self.hand_over(shard, to, Reason::SlowLog).await.is_ok()
            && !self.members.roster().is_cordoned(self.me)
        {
            self.peers.cordon().await;
        }
    }

    fn active_shards(&self, now: Instant) -> Vec<Active> {
        let active = |shard: Arc<Shard>| {
            let traffic = &shard.state.lock().traffic;
            (traffic.idle_for(now) < IDLE).then(|| (shard.clone(), traffic.rate(now)))
        };
        self.shards.all().into_iter().filter_map(active).collect()
    }

    /// Tells each shard's new home that we hold it. Requests go there first from now on, and it would
    /// otherwise ask the bucket for each shard, at two round trips.
    pub fn tell_new_homes(self: &Arc<Self>, before: &Roster, after: &Roster) {
        let mut strays: BTreeMap<IncarnationId, Vec<ShardId>> = BTreeMap::new();
        for shard in self.shards.all() {
            let [old, new] = [before, after].map(|roster| roster.home(&shard.id, |_| true));
            if let Some(home) = new.filter(|&home| new != old && home != self.me) {
                strays.entry(home).or_default().push(shard.id.clone());
            }
        }
        for (home, shards) in strays {
            let this = self.clone();
            self.host.duty(async move {
                let _ = this.peers.call(home, Request::Holding(this.me, shards)).await;
            });
        }
    }

    /// Never true of ourselves, as we have no link to ourselves.
    fn can_take(&self, node: IncarnationId) -> bool {
        self.peers.is_connected(node) && !self.peers.is_silent(node)
    }

    /// The busiest shard whose move to a quiet node leaves that node quieter than us.
    fn excess(&self, roster: &Roster, active: &[Active]) -> Option<(Arc<Shard>, IncarnationId)> {
        let others = roster.live.iter().filter(|(node, member)| !member.cordoned && self.can_take(**node));
        let mut loads: Vec<_> = others.map(|(&node, _)| (self.peers.load(node), node)).collect();
        let ours = self.load() as f32;
        let mean =
            (ours + loads.iter().map(|&(load, _)| load as f32).sum::<f32>()) / (loads.len() + 1) as f32;
        if ours < BUSY || ours < mean * UNEVEN {
            return None;
        }
        // One of the quietest quarter, so that busy nodes do not all pick the same.
        loads.sort_unstable();
        let &(theirs, to) = loads.get(self.host.random() as usize % (1 + loads.len() / 4))?;
        let worthwhile = ours / 100.0..(ours - theirs as f32) / 2.0;
        let movable = active.iter().filter(|(shard, rate)| {
            worthwhile.contains(rate) && self.host.now() - shard.opened_at > RESIDENCE
        });
        movable.max_by(|a, b| a.1.total_cmp(&b.1)).map(|(shard, _)| (shard.clone(), to))
    }

    /// Stops serving, lets the shard settle, writes a snapshot, and creates the next lease.
    async fn hand_over(
        self: &Arc<Self>,
        shard: &Arc<Shard>,
        to: IncarnationId,
        reason: Reason,
    ) -> Result<(), Refusal> {
        // A node that is cut off from the bucket still answers pings, and looks invitingly idle.
        self.peers.call(to, Request::Confirm).await.map_err(|_| Cause::Unreachable)?.result?;
        // If a snapshot is stuck already, we would stop serving in vain.
        drop(self.health.within_deadline(shard.archive.lock()).await?);
        // Most of a large upload can be done while we still serve.
        let (began, dirty_bytes) = (self.host.now(), shard.state.lock().dirty_bytes);
        let can_wait = !self.members.is_leaving() && reason != Reason::SlowLog;
        if dirty_bytes > 1 << 20 || can_wait && self.snapshotter.is_link_crowded() {
            self.snapshotter.snapshot(shard, false).await?;
            // The next snapshot would be late too, with nobody serving the shard meanwhile.
            if can_wait && self.host.now() - began > time_for(dirty_bytes) {
                return Err(Cause::BucketSlow.into());
            }
        }
        self.host.timeout(STALLS_LAST, self.outwait_stalls()).await;
        {
            // A handover goes before other waiters, but does not wait for slow work.
            let wait = Wait::new(Waiter::Last(Rank::SLOW.next(false)));
            let _lock = shard.lock(&self.host, wait).await.map_err(|_| Cause::LockBusy)?;
            let mut state = shard.state.lock();
            if state.tenure != Tenure::Serving {
                return Err(Cause::Moving.into());
            }
            state.tenure = Tenure::Leaving;
        }
        let settled = async {
            let ticket = shard.state.lock().history.tip().read(&self.log);
            let began = self.host.now();
            if reason == Reason::SlowLog {
                let settlement = self.host.timeout(SLOWEST_LOG, ticket.wait()).await;
                settlement.filter(|&it| it == Settlement::Settled).ok_or(Cause::BucketSlow)?;
            } else {
                self.prover.settle(ticket, false).await?;
                // Its clients have waited for the fault, and must not wait for the move straight after.
                let is_late = self.host.now() - began > SETTLES_WITHIN.max(4 * self.bucket.round_trip());
                if is_late && !mem::replace(&mut shard.state.lock().was_put_off, true) {
                    return Err(Cause::Moving.into());
                }
            }
            let snapshot = self.snapshot_in_time(shard).await?;
            // Nobody will read this epoch's log. Another thread may be slow to mark an entry durable.
            let state = shard.state.lock();
            let is_complete = state.covered == Some(state.history.newest());
            if is_complete { Ok(snapshot) } else { Err(Refusal::from(Cause::Moving)) }
        };
        let snapshot = settled.await.inspect_err(|_| shard.state.lock().tenure = Tenure::Serving)?;

        // Once the create is sent, it may land at any time, so there is no going back.
        {
            let _not_publishing = shard.archive.lock().await;
            shard.state.lock().tenure = Tenure::Left;
        }
        // We have stopped serving, so no moment above this one has been read.
        let (clock, for_load) = (self.clock.latest(), reason == Reason::Load);
        let lease = Lease { holder: to, handed_over_at: Some(snapshot), for_load, clock };
        if !lease.create(&self.bucket, &shard.id, shard.epoch.next()).await {
            self.log.end("a successor claimed a shard that we were handing over");
        }
        tracing::debug!(shard = %shard.id, %to, ?reason, "handed a shard over");
        self.router.set_holder(&shard.id, Some(to));
        self.shards.remove(&shard.id);
        let adopt =
            Request::Owner { shard: shard.id.clone(), task: Task::Exists, creates: false, resolve: true };
        let _ = self.peers.call(to, adopt).await;
        Ok(())
    }

    /// A peer that has just stopped answering stalls other shards' payments too, and a handover would add to that.
    async fn outwait_stalls(&self) {
        let has_just_failed = |&node: &_| {
            self.peers.is_unresponsive(node) && self.peers.silent_for(node, self.host.now()) < STALLS_LAST
        };
        while self.members.roster().live.keys().any(has_just_failed) {
            self.host.sleep(TICK).await;
        }
    }

    /// Nobody serves the shard meanwhile, so the wait has a limit. The snapshot goes on after it, like any other.
    async fn snapshot_in_time(&self, shard: &Arc<Shard>) -> Result<SnapshotId, Refusal> {
        let (snapshotter, shard, (done, published)) =
            (self.snapshotter.clone(), shard.clone(), oneshot::channel());
        self.host.duty(async move { drop(done.send(snapshotter.snapshot(&shard, false).await)) });
        self.health.within_deadline(published).await?.map_err(|_| Cause::Fenced)?
    }

    /// Takes no more shards, and gives away those that are in use, busiest first.
    pub async fn hand_everything_over(self: &Arc<Self>) {
        // Requests would otherwise find us by way of each shard's next home, and so depend on that node too.
        let held = Vec::from_iter(self.active_shards(self.host.now()).iter().map(|(it, _)| it.id.clone()));
        let tell = |&node| self.peers.ask_promptly(node, Request::Holding(self.me, held.clone()));
        join_all(self.members.roster().live.keys().map(tell)).await;
        self.peers.begin_to_leave().await;
        let now = self.host.now();
        let mut shards = self.active_shards(now);
        shards.sort_by_key(|&(_, rate)| Reverse(rate as u32));
        let leave = |(shard, _): Active| async move {
            // A rewind can spoil an attempt.
            for attempt in 0..3 {
                if attempt > 0 {
                    self.host.sleep(STALLS_LAST).await;
                }
                let Some(to) = self.members.roster().home(&shard.id, |node| self.can_take(node)) else {
                    return;
                };
                if self.hand_over(&shard, to, Reason::Membership).await.is_ok() {
                    return;
                }
            }
        };
        // One that was dropped half way would be served by nobody until we had gone.
        let mut in_time = shards.into_iter().take_while(|_| self.host.now() - now < LEAVE_WITHIN);
        let (mut moving, mut at_once) = (FuturesUnordered::new(), FEWEST_AT_ONCE);
        let timed = |shard| {
            let (began, left) = (self.host.now(), leave(shard));
            left.map(move |()| self.host.now() - began)
        };
        loop {
            moving.extend(in_time.by_ref().take(at_once.saturating_sub(moving.len())).map(timed));
            let Some(took) = moving.next().await else { return };
            // Handovers that wait for the same processors, or the same bucket, only lengthen each other's pauses.
            at_once = if took < PROMPT_MOVE { at_once + 1 } else { at_once - 1 };
            at_once = at_once.clamp(FEWEST_AT_ONCE, 4 * MOVES_PER_ROUND);
        }
    }
}
