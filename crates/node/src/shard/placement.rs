//! When groups move between living nodes: home when a node joins or the map changes, away from one that is overloaded,
//! and all of them when it leaves, or when its log lies on a slow server of the bucket.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    sync::{
        Arc,
        atomic::{AtomicU16, AtomicU32, Ordering::Relaxed},
    },
    time::Duration,
};

use bucket::{Bucket, LONGEST_WAIT, Likeness};
use futures::{FutureExt, StreamExt, future::join_all, stream::FuturesUnordered};
use host::{Host, Instant, TICK, TenantThreads};
use pages::PageStore;
use protocol::{Arrival, GroupId, IncarnationId, Log, Members, Roster, ShardId, keys};

use super::{
    group::Group,
    handover::{Handovers, Reason, STALLS_LAST},
    open::Shards,
    snapshots::seen_through,
    strain::{self, Capacity, STRAINED, Work},
};
use crate::{
    cluster::{court::Court, mapper::Mapper, planner},
    health::Health,
    rpc::{
        message::{Reply, Request},
        peers::Peers,
        refusal::{Cause, Refusal},
        workload::Workload,
    },
    shared::Context,
    times::{LATELY, LONGEST_OUTAGE, SETTLES_IN},
};

/// Counted in shards. Each move pauses a group for a quarter of a second.
const MOVES_PER_ROUND: usize = 32;
/// So many move at once when the map has added owners, and we are still too busy.
const MOVES_IN_A_HURRY: usize = 4 * MOVES_PER_ROUND;
/// A node must have been strained for this many seconds in a row.
const STRAINED_FOR: u32 = 3;
/// A node that is leaving begins no handover after this. The quietest shards are left to be claimed.
const LEAVE_WITHIN: Duration = Duration::from_secs(20);
/// A node that is leaving begins with this many shards at once, and makes more while they are this prompt.
const FEWEST_AT_ONCE: usize = 16;
const PROMPT_MOVE: Duration = Duration::from_millis(800);

/// A write that takes no longer than this is prompt.
const PROMPT_WRITE: Duration = Duration::from_millis(500);
/// After so many of those in a row, a second apart, a slow server has recovered.
const PROMPT_WRITES: usize = 8;

/// A group that is in use.
struct Active {
    group: Arc<Group>,
    work: Work,
    /// How many of its shards are in use. A handover may need a snapshot of each.
    shards: usize,
}

/// Decides when a group should move, and hands it over.
pub struct Placement {
    host: Host,
    bucket: Bucket,
    me: IncarnationId,
    log: Arc<Log>,
    members: Arc<Members>,
    health: Arc<Health>,
    peers: Arc<Peers>,
    court: Arc<Court>,
    mapper: Arc<Mapper>,
    pages: Arc<PageStore>,
    handovers: Handovers,
    shards: Arc<Shards>,
    threads: Arc<TenantThreads>,
    load: AtomicU32,
    strain: AtomicU16,
}

impl Placement {
    pub fn new(
        cx: &Context,
        health: &Arc<Health>,
        peers: &Arc<Peers>,
        court: &Arc<Court>,
        mapper: &Arc<Mapper>,
        handovers: Handovers,
        shards: &Arc<Shards>,
    ) -> Arc<Self> {
        Arc::new(Self {
            host: cx.host.clone(),
            bucket: cx.bucket.clone(),
            me: cx.me,
            log: cx.log.clone(),
            members: cx.members.clone(),
            health: health.clone(),
            peers: peers.clone(),
            court: court.clone(),
            mapper: mapper.clone(),
            pages: cx.shared.pages.clone(),
            handovers,
            shards: shards.clone(),
            threads: cx.shared.front.threads.clone(),
            load: AtomicU32::default(),
            strain: AtomicU16::default(),
        })
    }

    /// The transactions per second that our shards serve.
    pub fn load(&self) -> u32 {
        self.load.load(Relaxed)
    }

    /// In percent.
    pub fn strain(&self) -> u16 {
        self.strain.load(Relaxed)
    }

    /// Measures a second of our work, and reports it. Returns the groups in use, and the strain of them all.
    async fn measure(&self) -> (Vec<Active>, Capacity, f32) {
        let (began, busy_before) = (self.host.now(), self.host.busy_time());
        self.host.sleep(Duration::from_secs(1)).await;
        let now = self.host.now();
        let (active, open_pages) = self.active_groups(now);
        let capacity = Capacity {
            busy: (self.host.busy_time() - busy_before).div_duration_f32((now - began).max(TICK)),
            rate: active.iter().map(|it| it.work.rate).sum(),
            long_threads: self.threads.count(),
        };
        let strain: f32 = active.iter().map(|it| capacity.strain(it.work)).sum();
        let percent = |share: f32| (100.0 * share) as u16;
        self.load.store(capacity.rate as u32, Relaxed);
        // Whatever keeps us busy, we are no place for more.
        self.strain.store(percent(strain.max(capacity.busy)), Relaxed);
        self.mapper.report(Workload {
            load: percent(strain),
            busy: percent(capacity.busy),
            fullness: percent(open_pages as f32 / self.pages.cached_pages_at_most().max(1) as f32),
            groups: self.shards.groups.held().len() as u16,
            late_millis: self.court.watchdog.lateness().as_millis() as u16,
        });
        (active, capacity, strain)
    }

    /// Sends groups home, or if all are there and we are strained, sheds some.
    pub async fn balance(self: Arc<Self>) {
        let mut strained_for = 0;
        loop {
            let (active, capacity, strain) = self.measure().await;
            let (now, roster) = (self.host.now(), self.members.roster());
            strained_for = if strain > STRAINED { strained_for + 1 } else { 0 };
            if strained_for > 0 {
                self.peers.ask_for_loads();
            }
            if now - roster.changed_at < SETTLES_IN || self.health.check().is_err() {
                continue;
            }

            let is_swamped = self.court.relieves(self.me);
            let moves = async {
                if !self.send_home(&roster, &active).await
                    && strained_for >= STRAINED_FOR
                    && self
                        .make(
                            &mut self.excess(&roster, &active, &capacity, is_swamped),
                            MOVES_PER_ROUND,
                            Reason::Load,
                        )
                        .await
                    && !is_swamped
                {
                    // The moves must show in everyone's load before we make more.
                    strained_for = 0;
                }
            };
            let keep_measuring = async {
                loop {
                    self.measure().await;
                }
            };
            tokio::select! {
                biased;
                () = moves => {}
                _ = keep_measuring => {}
            }
        }
    }

    /// Returns whether any group had to go.
    async fn send_home(&self, roster: &Roster, active: &[Active]) -> bool {
        let may_stay = |it: &Active| it.group.lease.arrival == Arrival::ForLoad && !roster.is_spare(self.me);
        let homeward = active.iter().filter(|it| !may_stay(it)).filter_map(|it| {
            let home = roster.home_of(it.group.id, |_| true)?;
            (self.can_take(home) && !self.court.relieves(home)).then_some((it, home))
        });
        let mut moves = Vec::from_iter(homeward);
        let is_in_a_hurry = || {
            let is_as_it_was = self.members.roster().changed_at == roster.changed_at;
            roster.map.is_some() && is_as_it_was && usize::from(self.strain()) > planner::BUSY
        };
        if moves.is_empty() || !is_in_a_hurry() {
            return self.make(&mut moves, MOVES_PER_ROUND, Reason::Membership).await;
        }
        moves.sort_by_key(|(it, _)| Reverse(it.work.rate as u32));
        while self.make(&mut moves, MOVES_IN_A_HURRY, Reason::Membership).await && is_in_a_hurry() {}
        true
    }

    /// Makes the first of the moves, for about so many shards, and returns whether there were any.
    async fn make(&self, moves: &mut Vec<(&Active, IncarnationId)>, most: usize, reason: Reason) -> bool {
        let mut shards = 0;
        let fits = |(active, _): &&(&Active, _)| {
            shards += active.shards;
            shards - active.shards < most
        };
        let round = moves.drain(..moves.iter().take_while(fits).count());
        let round = Vec::from_iter(round.map(|(it, to)| self.handovers.hand_over(&it.group, to, reason)));
        !join_all(round).await.is_empty()
    }

    /// Gives every group away while our log lies on a slow server of the bucket. No peer does better at that log's keys,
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
                    join_all(self.shards.groups.held().iter().map(|group| self.flee(group))).await;
                }
                let (is_prompt, ()) =
                    tokio::join!(biased; trial(self.me, PROMPT_WRITE), self.host.sleep(2 * PROMPT_WRITE));
                prompt = if is_prompt { prompt + 1 } else { 0 };
            }
            self.peers.uncordon();
        }
    }

    /// We are cordoned only once that has worked. If our log never answers us, we must be free to be replaced.
    async fn flee(&self, group: &Group) {
        if let Some(to) = self.members.roster().home_of(group.id, |node| self.can_take(node))
            && self.handovers.hand_over(group, to, Reason::SlowLog).await.is_ok()
            && !self.members.roster().is_cordoned(self.me)
        {
            self.peers.cordon().await;
        }
    }

    /// Hands a shard's group to ourselves, if we have closed the shard with a snapshot of the present epoch. A stand-in for a
    /// damaged database counts its versions and snapshots from the start, so it needs an epoch in which those are unused.
    pub async fn leave_epoch_that_closed(self: &Arc<Self>, id: &ShardId) -> Result<(), Refusal> {
        let has_closed_it = |group: &Arc<Group>| {
            group.state.lock().directory.records.get(id).is_some_and(|it| it.closed_at(group.epoch).is_some())
        };
        let Some(group) = self.shards.groups.get(id.group()).filter(has_closed_it) else { return Ok(()) };
        if self.shards.open_in(&group).iter().any(|neighbour| neighbour.state.lock().is_stuck_in_log()) {
            self.log.end("a damaged database is being dropped, and another keeps its group from a handover");
            return Err(Cause::Fenced.into());
        }
        let this = self.clone();
        seen_through(&self.host, async move {
            this.handovers.hand_over(&group, this.me, Reason::Membership).await
        })
        .await
    }

    /// Also counts the pages of all open shards.
    fn active_groups(&self, now: Instant) -> (Vec<Active>, u64) {
        let (mut active, mut pages) = (BTreeMap::new(), 0);
        for shard in self.shards.all() {
            let has_locks = shard.row_locks.get().is_some_and(|locks| locks.has_others_than(None));
            let is_long = self.threads.has_work_of(&shard.id.0);
            let state = shard.state.lock();
            let traffic = &state.traffic;
            let image = state.history.tip_state();
            pages += u64::from(image.page_count().saturating_sub(image.spare_pages()));
            // An idle group is not worth a handover. Whoever next needs it claims it.
            if traffic.idle_for(now) < LATELY || has_locks {
                let group = shard.group.clone();
                let active =
                    active.entry(group.id).or_insert(Active { group, work: Work::default(), shards: 0 });
                active.work.rate += traffic.rate(now);
                active.work.long += usize::from(is_long);
                active.shards += 1;
            }
        }
        (active.into_values().collect(), pages)
    }

    /// Tells each group's new home that we hold it. Requests go there first from now on, and it would
    /// otherwise ask the bucket for each group, at two round trips.
    pub fn tell_new_homes(self: &Arc<Self>, before: &Roster, after: &Roster) {
        let mut strays: BTreeMap<IncarnationId, Vec<GroupId>> = BTreeMap::new();
        for group in self.shards.groups.held() {
            let [old, new] = [before, after].map(|roster| roster.home_of(group.id, |_| true));
            if let Some(home) = new.filter(|&home| new != old && home != self.me) {
                strays.entry(home).or_default().push(group.id);
            }
        }
        for (home, groups) in strays {
            let this = self.clone();
            self.host.duty(async move {
                let _ = this.peers.call(home, Request::Holding(this.me, groups)).await;
            });
        }
    }

    /// Never true of ourselves, as we have no link to ourselves.
    fn can_take(&self, node: IncarnationId) -> bool {
        self.peers.is_answering(node)
    }

    fn excess<'a>(
        &self,
        roster: &Roster,
        active: &'a [Active],
        capacity: &Capacity,
        is_swamped: bool,
    ) -> Vec<(&'a Active, IncarnationId)> {
        let has_room = |node| !roster.is_cordoned(node) && self.can_take(node) && !self.court.relieves(node);
        let others = roster.live.keys().filter(|&&node| !roster.is_spare(node) && has_room(node));
        let others = others.map(|&node| (f32::from(self.peers.last_load(node).strain) / 100.0, node));
        let may_move = |Active { group, .. }: &&Active| {
            self.host.now() - group.arrived_at > LONGEST_OUTAGE
                || is_swamped && group.lease.arrival != Arrival::ForLoad
        };
        let groups = active.iter().filter(may_move).map(|it| (capacity.strain(it.work), it));
        let ours = f32::from(self.strain()) / 100.0;
        strain::excess(ours, is_swamped, groups.collect(), others.collect(), || self.host.random()).collect()
    }

    /// Takes no more groups, and gives away those that are in use or listened to, and those that were on their way.
    pub async fn hand_everything_over(self: &Arc<Self>) {
        // Requests would otherwise find us by way of each shard's next home, and so depend on that node too.
        let held = Vec::from_iter(self.shards.groups.held().iter().map(|group| group.id));
        let tell = |&node| self.peers.ask_promptly(node, Request::Holding(self.me, held.clone()));
        join_all(self.members.roster().live.keys().map(tell)).await;
        self.peers.begin_to_leave().await;
        let (ends, mut tried, mut more_may_come) = (self.host.now() + LEAVE_WITHIN, BTreeSet::new(), true);
        while self.host.now() < ends {
            let mut groups = self.groups_in_use();
            groups.retain(|it| tried.insert((it.group.id, it.group.epoch)));
            if !groups.is_empty() {
                self.hand_over_by(ends, groups).await;
            } else if !more_may_come {
                return;
            } else if self.expects_a_group().await {
                self.host.sleep(TICK).await;
            } else {
                more_may_come = false;
            }
        }
    }

    /// A peer is about to begin a handover to us.
    pub fn agree_to_take(&self) -> Result<(), Cause> {
        let mut has_agreed = self.handovers.underway.has_agreed.lock();
        if self.members.is_leaving() {
            return Err(Cause::Moving);
        }
        *has_agreed = true;
        Ok(())
    }

    pub fn may_give_to(&self, node: IncarnationId) -> bool {
        self.handovers.underway.may_give_to(&self.members, node)
    }

    /// Whether a handover that we agreed to before we began to leave may yet land.
    async fn expects_a_group(&self) -> bool {
        if !*self.handovers.underway.has_agreed.lock() {
            return false;
        }
        let ask = |&node| self.peers.ask_promptly(node, Request::MayGive(self.me));
        let replies = join_all(self.members.roster().live.keys().map(ask)).await;
        replies.iter().any(|reply| matches!(reply, Some(Reply::MayGive(true)))) || self.shards.is_inheriting()
    }

    /// Busiest first. Those who listen to a group that has just come may not have found us yet.
    fn groups_in_use(&self) -> Vec<Active> {
        let now = self.host.now();
        let (mut groups, _) = self.active_groups(now);
        groups.sort_by_key(|it| Reverse(it.work.rate as u32));
        let active = BTreeSet::from_iter(groups.iter().map(|it| it.group.id));
        let listened_to = self.handovers.notifier.listened_to(now);
        let is_needed = |group: &Arc<Group>| {
            let was_given = matches!(group.lease.arrival, Arrival::HandedOver | Arrival::ForLoad);
            listened_to.contains(&group.id)
                || was_given
                    && (now - group.arrived_at < LATELY || !self.shards.locks_in(group, &[]).is_empty())
        };
        let idle =
            self.shards.groups.held().into_iter().filter(|it| !active.contains(&it.id) && is_needed(it));
        groups.extend(idle.map(|group| Active { group, work: Work::default(), shards: 1 }));
        groups
    }

    /// Begins no handover after `ends`.
    async fn hand_over_by(&self, ends: Instant, groups: Vec<Active>) {
        let leave = |group: Arc<Group>| async move {
            // A rewind can spoil an attempt.
            for attempt in 0..3 {
                if attempt > 0 {
                    self.host.sleep(STALLS_LAST).await;
                }
                let Some(to) = self.members.roster().home_of(group.id, |node| self.can_take(node)) else {
                    return;
                };
                if self.handovers.hand_over(&group, to, Reason::Membership).await.is_ok() {
                    return;
                }
            }
        };
        // One that was dropped half way would be served by nobody until we had gone.
        let mut in_time = groups.into_iter().take_while(|_| self.host.now() < ends);
        let (mut moving, mut shards_moving, mut at_once) = (FuturesUnordered::new(), 0, FEWEST_AT_ONCE);
        let timed = |Active { group, shards, .. }| {
            let (began, left) = (self.host.now(), leave(group));
            left.map(move |()| (self.host.now() - began, shards))
        };
        loop {
            while shards_moving < at_once
                && let Some(next) = in_time.next()
            {
                shards_moving += next.shards;
                moving.push(timed(next));
            }
            let Some((took, shards)) = moving.next().await else { return };
            shards_moving -= shards;
            // Handovers that wait for the same processors, or the same bucket, only lengthen each other's pauses.
            at_once = if took < PROMPT_MOVE { at_once + shards } else { at_once.saturating_sub(shards) };
            at_once = at_once.clamp(FEWEST_AT_ONCE, MOVES_IN_A_HURRY);
        }
    }
}
