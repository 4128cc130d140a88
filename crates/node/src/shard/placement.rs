//! When groups move between living nodes: home when a node joins or the map changes,
//! and all of them when a node leaves, or when its log lies on a slow server of the bucket.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    pin::pin,
    sync::Arc,
    time::Duration,
};

use bucket::{Bucket, LONGEST_WAIT, Likeness};
use futures::future::join_all;
use host::{Host, Instant, TICK};
use protocol::{Arrival, GroupId, IncarnationId, Log, Members, Roster, ShardId, keys};

use super::{
    group::Group,
    handover::{Handovers, Reason, STALLS_LAST},
    meter::{Active, Meter},
    open::Shards,
    snapshots::seen_through,
};
use crate::{
    cluster::court::Court,
    health::Health,
    rpc::{
        message::{Reply, Request},
        peers::Peers,
        refusal::{Cause, Refusal},
        workload::has_maps,
    },
    shared::Context,
    times::{LATELY, SETTLES_IN},
};

/// So many shards go home each second, unless there is a hurry. Each move pauses a group for a quarter of a second.
const MOVES_PER_ROUND: usize = 32;
/// A round for a map also ends once its groups have this share of our transactions, and so many a second. Too few then meet a
/// pause to show in the p99.
const ROUND_SHARE: f32 = 0.03;
const ROUND_RATE: f32 = 100.0;
/// Staying does more harm than many pauses at once from this percentage of load.
const HURRY_LOAD: u16 = 85;
/// A node that is leaving begins no handover after this. The quietest shards are left to be claimed.
const LEAVE_WITHIN: Duration = Duration::from_secs(20);

/// A write that takes no longer than this is prompt.
const PROMPT_WRITE: Duration = Duration::from_millis(500);
/// After so many of those in a row, a second apart, a slow server has recovered.
const PROMPT_WRITES: usize = 8;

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
    meter: Arc<Meter>,
    handovers: Handovers,
    shards: Arc<Shards>,
}

impl Placement {
    pub fn new(
        cx: &Context,
        health: &Arc<Health>,
        peers: &Arc<Peers>,
        court: &Arc<Court>,
        meter: &Arc<Meter>,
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
            meter: meter.clone(),
            handovers,
            shards: shards.clone(),
        })
    }

    /// Sends the groups that are in use to their homes.
    pub async fn balance(self: Arc<Self>) {
        let mut followed_at = Instant::default();
        loop {
            let has_new_homes = || self.members.roster().homes_changed_at != followed_at;
            // The meter's pace is ours, but a new map does not wait for it.
            let mut measured = pin!(self.meter.measured());
            while self.host.timeout(TICK, &mut measured).await.is_none() && !has_new_homes() {}
            let roster = self.members.roster();
            followed_at = roster.homes_changed_at;
            if self.host.now() - roster.changed_at >= SETTLES_IN && self.health.check().is_ok() {
                self.send_home(&roster).await;
            }
        }
    }

    async fn send_home(&self, roster: &Roster) {
        let home = |group: &Group| {
            // Until there is a map, nodes of the last release move groups for their load, and would move them again.
            let may_stay = group.lease.arrival == Arrival::ForLoad && !has_maps();
            let home = roster.home_of(group.id, |_| true)?;
            (!may_stay && self.can_take(home) && !self.court.relieves(home)).then_some(home)
        };
        // Those that are still in line when the homes change wait for the next round.
        let is_current = || {
            self.members.roster().homes_changed_at == roster.homes_changed_at && !self.members.is_leaving()
        };
        let send = async |group: Arc<Group>, goes_on: &(dyn Fn() -> bool + Sync)| {
            let taker = || if is_current() && goes_on() { home(&group) } else { None };
            let _ = self.handovers.hand_over_in_turn(&group, taker).await;
        };
        let mut groups = self.meter.last_active();
        groups.retain(|it| {
            self.shards.groups.get(it.group.id).is_some_and(|held| Arc::ptr_eq(&held, &it.group))
        });
        groups.retain(|it| home(&it.group).is_some());
        // Payments wait for a late node for as long as it has a busy database.
        let is_in_a_hurry = || roster.is_late(self.me) || self.meter.strain() > HURRY_LOAD;
        if roster.map.is_some() && is_in_a_hurry() {
            groups.sort_by_key(|it| Reverse(it.rate as u32));
            join_all(groups.into_iter().map(|it| send(it.group, &is_in_a_hurry))).await;
            return;
        }
        let most = if roster.map.is_some() {
            ROUND_RATE.max(ROUND_SHARE * self.meter.rate() as f32)
        } else {
            f32::MAX
        };
        let (mut shards, mut rate) = (0, 0.0);
        let fits = |it: &Active| {
            let fits = shards < MOVES_PER_ROUND && rate < most;
            (shards, rate) = (shards + it.shards, rate + it.rate);
            fits
        };
        join_all(groups.into_iter().take_while(fits).map(|it| send(it.group, &|| true))).await;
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
            && self.handovers.hand_over_now(group, to, Reason::SlowLog).await.is_ok()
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
            this.handovers.hand_over_now(&group, this.me, Reason::Membership).await
        })
        .await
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
        let (mut groups, _) = self.meter.active_groups(now);
        groups.sort_by_key(|it| Reverse(it.rate as u32));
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
        groups.extend(idle.map(|group| Active { shards: 1, ..Active::idle(group) }));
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
                let taker = || {
                    let is_in_time = self.host.now() < ends;
                    self.members.roster().home_of(group.id, |node| is_in_time && self.can_take(node))
                };
                if self.handovers.hand_over_in_turn(&group, taker).await.is_ok() {
                    return;
                }
            }
        };
        // One that was dropped half way would be served by nobody until we had gone.
        join_all(groups.into_iter().map(|it| leave(it.group))).await;
    }
}
