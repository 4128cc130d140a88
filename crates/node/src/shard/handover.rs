//! Giving a group to another living node: stop serving, let its shards settle, snapshot those that we have changed, and
//! create the next lease.
//!
//! Nobody serves the group meanwhile, so whatever can take long is done first, and all the rest has one deadline. The taker
//! [fetches](super::head_starts) what we have in memory before we stop. The last snapshot is one request, and the taker
//! reads it while the lease is on its way. So writes wait for two round trips once the shard has settled, and reads for one.
//! A [window] bounds how much is on its way at once.

mod window;

use std::{collections::BTreeSet, mem, sync::Arc, time::Duration};

use bucket::Bucket;
use futures::{FutureExt, future::join_all};
use host::{Host, TICK};
use pages::PAGE_SIZE;
use protocol::{
    Arrival, Clock, IncarnationId, Lease, Log, Members, Record, Settlement, ShardId, Ticket, VOTE_TIME,
};

use self::window::{SHARD_BYTES, Share, Window};
use super::{
    group::Group,
    notifier::Notifier,
    open::Shards,
    row_locks::RowLocks,
    snapshots::{Snapshotter, time_for},
    state::{Shard, Tenure},
    underway::{Counted, Underway},
};
use crate::{
    cluster::routes::Router,
    health::{ANSWER_DEADLINE, Health},
    proof::Prover,
    rpc::{
        arrival::Arriving,
        message::{Notice, Request, Task},
        peers::Peers,
        place::{Rank, Wait, Waiter},
        refusal::{Cause, Refusal},
        workload::has_maps,
    },
    shared::Context,
    times::{LATELY, LONGEST_OUTAGE},
};

/// This long after a fault, those whom it stalled have had their answers.
pub const STALLS_LAST: Duration = Duration::from_millis(1200);

/// A handover that could wait is called off once it has stopped its group for this long, or for so many round trips.
pub const LONGEST_PAUSE: Duration = Duration::from_secs(2);
const PAUSE_ROUND_TRIPS: u32 = 8;

/// A shard with more changes than this gets a snapshot while it is still served.
const MOST_DIRTY_BYTES: usize = 128 << 10;
/// Its taker fetches so many pages for each transaction a second, which is what they touch in some ten seconds, up to a limit.
const PAGES_FOR_EACH: f32 = 80.0;
const MOST_PAGES: usize = 64 << 10;
/// A busy shard changes while its taker fetches, and a large one takes long. We stop after so many rounds of that.
const MOST_ROUNDS: usize = 3;
/// Or once it has no more changes than this, which mostly fit in its last manifest.
const MOST_LEFT_BYTES: usize = 1 << 20;
/// A move that can wait is put off if more pages than this have not arrived, but only so many times. That takes a hundred
/// transactions a second. For a quieter group, staying at a late owner is worse than arriving cold.
const MOST_COLD_PAGES: usize = 8 << 10;
const MOST_TIMES_PUT_OFF: u32 = 2;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Reason {
    /// Nodes have joined or are leaving, or the map has changed.
    Membership,
    /// Our log is so slow that the group is out already.
    SlowLog,
}

pub struct Handovers {
    host: Host,
    bucket: Bucket,
    clock: Arc<Clock>,
    log: Arc<Log>,
    members: Arc<Members>,
    health: Arc<Health>,
    prover: Arc<Prover>,
    peers: Arc<Peers>,
    router: Arc<Router>,
    snapshotter: Arc<Snapshotter>,
    shards: Arc<Shards>,
    pub notifier: Arc<Notifier>,
    pub underway: Underway,
    window: Window,
}

impl Handovers {
    #[allow(clippy::too_many_arguments)]
    pub fn new(
        cx: &Context,
        health: &Arc<Health>,
        prover: &Arc<Prover>,
        peers: &Arc<Peers>,
        router: &Arc<Router>,
        snapshotter: &Arc<Snapshotter>,
        shards: &Arc<Shards>,
        notifier: &Arc<Notifier>,
    ) -> Self {
        Self {
            host: cx.host.clone(),
            bucket: cx.bucket.clone(),
            clock: cx.shared.clock.clone(),
            log: cx.log.clone(),
            members: cx.members.clone(),
            health: health.clone(),
            prover: prover.clone(),
            peers: peers.clone(),
            router: router.clone(),
            snapshotter: snapshotter.clone(),
            shards: shards.clone(),
            notifier: notifier.clone(),
            underway: Underway::default(),
            window: Window::new(&cx.host, &cx.bucket, cx.shared.budget.dirty),
        }
    }

    /// Waits for the group's turn, and only then asks for its `taker`, since that may be a minute later. With none, it stays.
    pub async fn hand_over_in_turn(
        &self,
        group: &Group,
        taker: impl FnOnce() -> Option<IncarnationId>,
    ) -> Result<(), Refusal> {
        let share = self.window.enter(|| self.bytes_of(group)).await;
        let Some(to) = taker().filter(|_| !group.state.lock().has_passed_on) else { return Ok(()) };
        self.hand_over(group, to, Reason::Membership, &share).await
    }

    /// For a group whose clients are waiting for the move.
    pub async fn hand_over_now(
        &self,
        group: &Group,
        to: IncarnationId,
        reason: Reason,
    ) -> Result<(), Refusal> {
        self.hand_over(group, to, reason, &self.window.join(self.bytes_of(group))).await
    }

    fn bytes_of(&self, group: &Group) -> usize {
        let changes = self.shards.open_in(group).into_iter().map(|it| it.state.lock().unpublished_bytes());
        changes.map(|bytes| bytes + SHARD_BYTES).sum::<usize>().max(SHARD_BYTES)
    }

    async fn hand_over(
        &self,
        group: &Group,
        to: IncarnationId,
        reason: Reason,
        share: &Share<'_>,
    ) -> Result<(), Refusal> {
        if self.can_wait(reason) && self.host.now() < group.state.lock().stays_until {
            return Err(Cause::Moving.into());
        }
        // A node that is cut off from the bucket still answers pings, and looks invitingly idle.
        self.peers.call(to, Request::Confirm).await.map_err(|_| Cause::Unreachable)?.result?;
        let open = self.shards.open_in(group);
        let prepared = join_all(open.iter().map(|shard| self.prepare_both(shard, to, reason, share))).await;
        drop(open);
        if prepared.into_iter().sum::<Result<usize, _>>()? > MOST_COLD_PAGES
            && self.can_wait(reason)
            && group.state.lock().late_handovers < MOST_TIMES_PUT_OFF
        {
            return Err(self.put_off(group));
        }
        self.host.timeout(STALLS_LAST, self.outwait_stalls()).await;

        if mem::replace(&mut group.state.lock().has_handover, true) {
            return Err(Cause::Moving.into());
        }
        let call_off = || group.state.lock().has_handover = false;
        let (shards, changed) =
            self.stop_and_empty(group, reason, share).await.inspect_err(|_| call_off())?;
        let _counted = self.count(to).inspect_err(|_| {
            resume(group, &shards);
            call_off();
        })?;

        let locks = self.shards.locks_in(group, &shards);
        join_all(locks.iter().map(|(shard, locks)| self.transfer_locks(group, shard, locks, to))).await;

        // Once the create is sent, it may land at any time, so there is no going back.
        for shard in &shards {
            let _not_publishing = shard.archive.lock().await;
            shard.state.lock().tenure = Tenure::Left;
        }
        // We have stopped serving, so no moment above this one has been read.
        let clock = self.clock.latest();
        let ours = group.pass_on();
        let (garbage, next) =
            (ours.garbage(), ours.passed_on(Lease { holder: to, arrival: Arrival::HandedOver, clock }));
        for (shard, pages) in shards.iter().zip(changed).filter(|_| has_maps()) {
            let arriving = self.arriving(shard, next.records.get(&shard.id), pages);
            let expect = if bucket::format::active() >= 15 { Request::ExpectNow } else { Request::Expect };
            let (peers, expect) = (self.peers.clone(), expect(arriving));
            self.host.duty(async move { drop(peers.call(to, expect).await) });
        }
        if !share.time(share.round_trips(1.5), next.claim(&self.bucket)).await {
            self.log.end("a successor claimed a group that we were handing over");
            return Err(Cause::Fenced.into());
        }
        tracing::debug!(group = %group.id, shards = shards.len(), %to, ?reason, "handed a group over");
        if has_maps() {
            self.peers.tell(to, Notice::Leased(Box::new(next.clone())));
        }
        self.router.set_holder(group.id, Some(to));
        self.notifier.pass_on(group.id, group.epoch, to, next.epoch);
        // Otherwise they would go on asking us first, and so depend on us.
        self.peers.tell_all(&Notice::HandedOver(group.id, to));
        self.shards.release(group, &shards).await;

        // What they owe, such as an expiry or a purge, is done only while they are open.
        let in_use = BTreeSet::from_iter(shards.iter().map(|it| it.id.clone()).chain(locks.into_keys()));
        let open = |shard: &ShardId| self.peers.call(to, Request::for_owner(shard, Task::Exists, true));
        let (bucket, filer) = (self.bucket.clone(), self.shards.groups.filer.clone());
        group.set_paused(false);
        join_all(in_use.iter().map(open)).await;
        self.host.duty(async move {
            // The taker has usually stored it by now, and a GET costs a twelfth of a PUT.
            if bucket.get(&next.key(true)).await.is_some() || next.store_witness(&bucket).await {
                filer.note_stored(&next);
                filer.discard(garbage);
            }
        });
        Ok(())
    }

    /// Returns the group's open shards, and the pages in each one's last snapshot. One that turns out to be in the middle of an upload stays stopped, so that it
    /// begins no other, and the rest serve until that has ended.
    async fn stop_and_empty(
        &self,
        group: &Group,
        reason: Reason,
        share: &Share<'_>,
    ) -> Result<(Vec<Arc<Shard>>, Vec<Vec<u32>>), Refusal> {
        // Or a group whose snapshots are all slow would be stopped again and again, and never move.
        let (usual, late) = (self.longest_pause(reason), group.state.lock().late_handovers);
        let pause = usual.saturating_mul(2u32.saturating_pow(late)).min(ANSWER_DEADLINE).max(usual);
        let mut shards = Vec::new();
        let emptied = async {
            loop {
                group.state.lock().is_leaving = true;
                group.set_paused(true);
                shards = self.shards.open_in(group);
                all(shards.iter().map(|shard| self.stop_serving(shard))).await?;
                let uploads = || join_all(shards.iter().map(|shard| uploaded(shard)));
                if reason == Reason::SlowLog
                    || self.host.timeout(LONGEST_PAUSE / 4, uploads()).await.is_some()
                {
                    let changed = |shard: &Arc<Shard>| shard.state.lock().history.tip().state;
                    let changed = Vec::from_iter(shards.iter().map(|shard| changed(shard).changed_pages()));
                    all(shards.iter().map(|shard| self.empty_log(shard, reason, share))).await?;
                    return Ok(changed);
                }
                resume(group, shards.iter().filter(|shard| uploaded(shard).now_or_never().is_some()));
                uploads().await;
            }
        };
        let emptied = self.host.timeout(pause, emptied).await.unwrap_or_else(|| Err(self.put_off(group)));
        let changed = emptied.inspect_err(|_| resume(group, &shards))?;
        Ok((shards, changed))
    }

    fn put_off(&self, group: &Group) -> Refusal {
        let mut state = group.state.lock();
        state.stays_until = self.host.now() + LATELY;
        state.late_handovers = state.late_handovers.saturating_add(1);
        Cause::BucketSlow.into()
    }

    fn can_wait(&self, reason: Reason) -> bool {
        !self.members.is_leaving() && reason != Reason::SlowLog
    }

    fn longest_pause(&self, reason: Reason) -> Duration {
        match reason {
            Reason::SlowLog => 2 * LONGEST_OUTAGE + ANSWER_DEADLINE,
            _ if self.can_wait(reason) => LONGEST_PAUSE.max(PAUSE_ROUND_TRIPS * self.bucket.round_trip()),
            _ => ANSWER_DEADLINE,
        }
    }

    /// Prepares the shard here, and has its taker fetch what we have of it in memory. Returns how many pages that is, if they
    /// have not all arrived.
    async fn prepare_both(
        &self,
        shard: &Arc<Shard>,
        to: IncarnationId,
        reason: Reason,
        share: &Share<'_>,
    ) -> Result<usize, Refusal> {
        let may_warm = has_maps() && reason != Reason::SlowLog && to != self.log.writer();
        let (rounds, patience) =
            if self.can_wait(reason) { (MOST_ROUNDS, LONGEST_PAUSE) } else { (1, LONGEST_PAUSE / 4) };
        let mut cold_pages = 0;
        for _ in 0..rounds {
            self.prepare(shard, reason, share).await?;
            let rate = shard.state.lock().traffic.rate(self.host.now());
            let most = if may_warm { MOST_PAGES.min((rate * PAGES_FOR_EACH) as usize) } else { 0 };
            let pages = shard.settled().state.working_set(most).await;
            let count = pages.len();
            if count == 0 {
                break;
            }
            let record = shard.group.state.lock().directory.records.get(&shard.id).cloned();
            let fetching = self.peers.call(to, Request::Expect(self.arriving(shard, record.as_ref(), pages)));
            let is_warm =
                match self.host.timeout(patience, share.time(time_for(count * PAGE_SIZE), fetching)).await {
                    Some(response) => response.map_err(|_| Cause::Unreachable)?.result.is_ok(),
                    None => false,
                };
            cold_pages = if is_warm { 0 } else { count };
            if is_warm && shard.state.lock().unpublished_bytes() <= MOST_LEFT_BYTES {
                break;
            }
        }
        Ok(cold_pages)
    }

    fn arriving(&self, shard: &Shard, record: Option<&Record>, pages: Vec<u32>) -> Box<Arriving> {
        let (record, rates) =
            (record.cloned().unwrap_or_default(), shard.state.lock().traffic.rates(self.host.now()));
        Box::new(Arriving { shard: shard.id.clone(), epoch: shard.epoch.next(), record, rates, pages })
    }

    /// Does what can be done while we still serve, and fails if we would stop serving in vain.
    async fn prepare(&self, shard: &Arc<Shard>, reason: Reason, share: &Share<'_>) -> Result<(), Refusal> {
        let can_wait = self.can_wait(reason);
        if reason != Reason::SlowLog {
            let patience = if can_wait { self.longest_pause(reason) } else { LONGEST_OUTAGE };
            self.host.timeout(patience, uploaded(shard)).await.ok_or(Cause::BucketSlow)?;
        }
        match self.health.within_deadline(shard.archive.lock()).await.map(drop) {
            // Its own commits may be what keeps its snapshot from the link, and we have no time to wait for a gap.
            Err(Cause::BucketSlow) if self.members.is_leaving() && self.snapshotter.is_link_crowded() => {
                return Ok(());
            }
            waited => waited?,
        }
        let (began, dirty_bytes) = (self.host.now(), shard.state.lock().unpublished_bytes());
        if !has_logged(shard) {
            return Ok(());
        } else if let Some(damage) = shard.state.lock().damage.clone() {
            return Err(damage);
        }
        if dirty_bytes > MOST_DIRTY_BYTES || can_wait && self.snapshotter.is_link_crowded() {
            share.time(time_for(dirty_bytes), self.snapshotter.snapshot(shard)).await?;
            share.shrink_to(self.bytes_of(&shard.group));
            // The next snapshot would be late too, with nobody serving the group meanwhile.
            if can_wait && self.host.now() - began > time_for(dirty_bytes) {
                return Err(Cause::BucketSlow.into());
            }
        }
        Ok(())
    }

    /// A handover goes before other waiters, but does not wait for slow work.
    async fn stop_serving(&self, shard: &Shard) -> Result<(), Refusal> {
        let wait = Wait::new(Waiter::Last(Rank::SLOW.next(false)));
        let _lock = shard.lock(&self.host, wait).await.map_err(|_| Cause::LockBusy)?;
        shard.state.lock().tenure = Tenure::Leaving;
        Ok(())
    }

    /// Nobody will read this epoch's log, so a snapshot must hold all of it.
    async fn empty_log(&self, shard: &Arc<Shard>, reason: Reason, share: &Share<'_>) -> Result<(), Refusal> {
        if !has_logged(shard) {
            drop(self.health.within_deadline(shard.archive.lock()).await?);
            return Ok(());
        }
        // It needs no confirmation. If we have been replaced, the next lease is taken, or says what our sealed log does.
        let (tip, began) = (shard.state.lock().history.tip(), self.host.now());
        let ticket = Ticket { gate: tip.gate().clone(), depends_on: tip.depends_on };
        if !ticket.gate.is_durable() {
            self.log.hurry();
        }
        if reason == Reason::SlowLog {
            let settlement = self.host.timeout(2 * LONGEST_OUTAGE, ticket.wait()).await;
            settlement.filter(|&it| it == Settlement::Settled).ok_or(Cause::BucketSlow)?;
        } else {
            self.prover.settle(ticket, false).await?;
            // Its clients have waited for the fault, and must not wait for the move straight after.
            let is_late = self.host.now() - began > (VOTE_TIME / 2).max(4 * self.bucket.round_trip());
            if is_late && !mem::replace(&mut shard.state.lock().was_put_off, true) {
                return Err(Cause::Moving.into());
            }
        }
        share.time(share.round_trips(2.0), self.snapshot_in_time(shard)).await?;
        self.health.within_deadline(self.notifier.await_published(&shard.id)).await?;
        // Another thread may be slow to mark an entry durable.
        let state = shard.state.lock();
        let is_complete = state.covered == Some(state.history.newest());
        if is_complete { Ok(()) } else { Err(Cause::Moving.into()) }
    }

    /// Fails if the taker has begun to leave since it agreed.
    fn count(&self, to: IncarnationId) -> Result<Option<Counted<'_>>, Refusal> {
        let counted = self.underway.count(&self.members, to);
        if counted.is_some() || to == self.log.writer() { Ok(counted) } else { Err(Cause::Moving.into()) }
    }

    /// No lock is granted once we have stopped serving. One that does not arrive costs its holder a 40001.
    async fn transfer_locks(&self, group: &Group, shard: &ShardId, locks: &RowLocks, to: IncarnationId) {
        let lock_transfers = locks.lock_transfers();
        if !lock_transfers.is_empty() {
            self.peers
                .ask_promptly(to, Request::Inherit(shard.clone(), group.epoch.next(), lock_transfers))
                .await;
        }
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

    /// Nobody serves the group meanwhile, so the wait has a limit. The snapshot goes on after it, like any other.
    async fn snapshot_in_time(&self, shard: &Arc<Shard>) -> Result<(), Refusal> {
        self.health.within_deadline(self.snapshotter.snapshot(shard)).await?.map(drop)
    }
}

/// Waits for the uploads of the changes that it has now.
async fn uploaded(shard: &Shard) {
    let upload = shard.state.lock().history.tip().deferred().cloned();
    if let Some(upload) = upload {
        upload.logged().await;
    }
}

fn resume<'a>(group: &Group, shards: impl IntoIterator<Item = &'a Arc<Shard>>) {
    for shard in shards {
        let tenure = &mut shard.state.lock().tenure;
        if *tenure == Tenure::Leaving {
            *tenure = Tenure::Serving;
        }
    }
    group.state.lock().is_leaving = false;
    group.set_paused(false);
}

/// If not, its record is still true.
fn has_logged(shard: &Shard) -> bool {
    shard.state.lock().history.newest().counter > 0
}

/// Lets every step end, so that none changes its shard after the handover has been called off.
async fn all(steps: impl Iterator<Item = impl Future<Output = Result<(), Refusal>>>) -> Result<(), Refusal> {
    join_all(steps).await.into_iter().collect()
}
