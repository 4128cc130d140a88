//! What time it is in the cluster, and which moments may be read.
//!
//! Our own clock is past every write that was acknowledged through us, which is enough for a client that stays here.
//! One that uses a pool may write through one node and ask another for the time. So we can ask every peer for its
//! clock, and then tell each the result. `models/now.py` checks that. A peer that does not answer may have
//! acknowledged a write that is ahead of all our clocks, so we tell no time until it answers or its log is sealed.
//! Nodes that have yet to join, or are on standby, learn the result from a mark in the bucket.
//! What a moment holds never depends on any of this. One that a client will read is also [put in order](super::ordering).

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::SeqCst},
    },
    time::Duration,
};

use bucket::envelope::Corrupt;
use futures::future::{OptionFuture, join, join_all};
use host::{Host, TICK};
use parking_lot::Mutex;
use protocol::{Clock, IncarnationId, Members, Policy, Retention, Roster, Timestamp};
use tokio::sync::{Notify, SetOnce};
use values::{SqlState, Zone};

use super::{ordering::Orderer, recovery::Recovery};
use crate::{
    health::Health,
    proof::Prover,
    rpc::{
        link::HANG_UP_AFTER,
        message::Request,
        peers::Peers,
        refusal::{Cause, Refusal},
    },
    shared::Context,
};

/// One call to each peer. Like any other, it carries our clock there and brings theirs back.
#[derive(Default)]
struct Wave {
    number: u64,
    /// The silent nodes on standby. `None` unless all others answered.
    passed_over: Option<Vec<IncarnationId>>,
    took: Duration,
}

/// For those who wait for the next time mark.
#[derive(Default)]
struct NextMark {
    wants_order: bool,
    /// Set once it is stored, with the moment that has been put in order, if any.
    stored: Arc<SetOnce<Option<Timestamp>>>,
}

pub struct Timekeeper {
    host: Host,
    clock: Arc<Clock>,
    retention: Arc<Retention>,
    members: Arc<Members>,
    health: Arc<Health>,
    peers: Arc<Peers>,
    recovery: Arc<Recovery>,
    pub orderer: Orderer,
    waves_begun: AtomicU64,
    /// The last that has ended. The lock is held during the next, so that concurrent askers share one.
    last_wave: tokio::sync::Mutex<Wave>,
    /// It is there while someone waits for it.
    next_mark: Mutex<Option<NextMark>>,
    mark_wanted: Notify,
}

impl Timekeeper {
    pub fn new(
        cx: &Context,
        health: &Arc<Health>,
        prover: &Arc<Prover>,
        peers: &Arc<Peers>,
        recovery: &Arc<Recovery>,
    ) -> Arc<Self> {
        Arc::new(Self {
            host: cx.host.clone(),
            clock: cx.shared.clock.clone(),
            retention: cx.shared.retention.clone(),
            members: cx.members.clone(),
            health: health.clone(),
            peers: peers.clone(),
            recovery: recovery.clone(),
            orderer: Orderer::new(cx, prover, peers),
            waves_begun: AtomicU64::new(0),
            last_wave: Default::default(),
            next_mark: Mutex::default(),
            mark_wanted: Notify::new(),
        })
    }

    /// A moment that holds every write acknowledged before this call, and none that begins after it.
    pub async fn agree(&self) -> Result<Timestamp, Refusal> {
        loop {
            let passed_over = self.meet_everyone().await?;
            let now = self.clock.now();
            self.mark_time(false).await?;
            // Only a listing from after this call shows that they have acknowledged nothing before it.
            let roster = self.members.roster();
            if passed_over.iter().all(|node| roster.live.get(node).is_some_and(|it| it.is_on_standby)) {
                self.meet_everyone().await?;
                return Ok(now);
            }
        }
    }

    /// The same, for a moment that also has a place in the order of all transactions, at some instant during this call.
    pub async fn agree_in_order(&self) -> Result<Timestamp, Refusal> {
        if bucket::format::active() < 14 {
            return self.agree().await;
        }
        let mut gives_up_at = None;
        loop {
            // So that no log is paused for a peer that is known to be silent.
            self.meet_everyone().await?;
            if let Some(moment) = self.mark_time(true).await? {
                return Ok(moment);
            } else if self.host.now() > *gives_up_at.get_or_insert(self.host.now() + HANG_UP_AFTER) {
                return Err(Cause::Unreachable.into());
            }
        }
    }

    /// Returns once any node that our roster lacks will begin with its clock past ours. See [`NextMark::stored`].
    async fn mark_time(&self, wants_order: bool) -> Result<Option<Timestamp>, Cause> {
        let stored = {
            let mut next = self.next_mark.lock();
            let next = next.get_or_insert_default();
            next.wants_order |= wants_order;
            next.stored.clone()
        };
        self.mark_wanted.notify_one();
        self.health.within_deadline(stored.wait()).await.copied()
    }

    async fn store_mark(&self) {
        self.members.time_marks.store(self.clock.latest()).await;
        // A node stores its heartbeat before it lists, so one that has missed the mark is in this listing.
        self.members.refresh().await;
    }

    /// Puts a moment in order, and stores the mark for it.
    async fn order_and_mark(&self) -> Option<Timestamp> {
        let (before, wave) = (self.members.roster(), self.last_wave.lock().await.took);
        let (_, nodes) = self.whom_to_ask(&before);
        let paused = match self.hear_the_dead_of(&before).await {
            Ok(()) => Some(self.orderer.pause_and_tell(&nodes, wave).await),
            Err(_) => None,
        };
        let resumed = paused.map(|paused| self.health.within_deadline(self.orderer.resume(paused)));
        let (moment, ()) = join(OptionFuture::from(resumed), self.store_mark()).await;
        // A node that took no part may have written on either side of the moment, at any time.
        let after = self.members.roster();
        let mut writers =
            after.live.iter().filter(|(_, it)| !it.is_on_standby).map(|(node, _)| node).chain(&after.gone);
        let had_everyone =
            writers.all(|node| nodes.binary_search(node).is_ok() || before.gone.contains(node));
        moment?.ok()?.filter(|_| had_everyone)
    }

    /// Stores one mark for all who are waiting. It is a task of its own, so that no client can leave a mark undeleted, or a log paused.
    pub async fn keep_marking(self: Arc<Self>) {
        let (marks, has_listed) = (&self.members.time_marks, Notify::new());
        let store = async {
            loop {
                self.mark_wanted.notified().await;
                let Some(NextMark { wants_order, stored }) = self.next_mark.lock().take() else { continue };
                let (next_at, mut moment) = (self.host.now() + marks.gap(), None);
                match wants_order {
                    true => moment = self.order_and_mark().await,
                    false => self.store_mark().await,
                }
                let _ = stored.set(moment);
                has_listed.notify_one();
                self.host.sleep_until(next_at).await;
            }
        };
        let delete = async {
            loop {
                has_listed.notified().await;
                marks.delete_outdated().await;
            }
        };
        tokio::join!(biased; store, delete);
    }

    /// Exchanges clocks with every node that can still commit, and learns those of the rest from their logs.
    /// Returns those that it has passed over.
    async fn meet_everyone(&self) -> Result<Vec<IncarnationId>, Refusal> {
        // One that cannot list the heartbeats does not know who its peers are.
        self.health.within_deadline(self.members.notice_newcomers()).await?;
        // A peer that is silent has been replaced by then.
        let ends = self.host.now() + HANG_UP_AFTER;
        let passed_over = loop {
            match self.exchange_clocks().await {
                Some(passed_over) => break passed_over,
                None if self.host.now() >= ends => return Err(Cause::Unreachable.into()),
                None => self.host.sleep(TICK).await,
            }
        };
        self.health.check()?;
        self.hear_the_dead().await.map(|()| passed_over)
    }

    /// Recovering a log takes our clock past it. Nobody can read what a damaged one holds, so its writer need only be stopped.
    async fn hear_the_dead(&self) -> Result<(), Refusal> {
        self.hear_the_dead_of(&self.members.roster()).await
    }

    async fn hear_the_dead_of(&self, roster: &Roster) -> Result<(), Refusal> {
        let logs = roster.gone.iter().map(|&dead| self.recovery.logs.stop(dead, &*self.recovery));
        self.health.within_deadline(join_all(logs)).await?;
        Ok(())
    }

    /// The same, for one who will list every name that had a history then. Also returns the retention.
    pub async fn fix_present(&self) -> Result<(Timestamp, Duration), Refusal> {
        // The record takes our clock past every moment that was fixed before, even by nodes that have all gone.
        let period = self.consult(self.retention.newest()).await?.period;
        let now = self.agree_in_order().await?;
        self.consult(self.retention.fix_names(now)).await?;
        Ok((now, period))
    }

    /// See [`Wave::passed_over`].
    async fn exchange_clocks(&self) -> Option<Vec<IncarnationId>> {
        let asked_after = self.waves_begun.load(SeqCst);
        let mut last = self.last_wave.lock().await;
        if last.number <= asked_after {
            let (number, began) = (self.waves_begun.fetch_add(1, SeqCst) + 1, self.host.now());
            let (passed_over, peers) = self.whom_to_ask(&self.members.roster());
            let replies =
                join_all(peers.iter().map(|&node| self.peers.ask_promptly(node, Request::Time))).await;
            let passed_over = replies.iter().all(Option::is_some).then_some(passed_over);
            *last = Wave { number, passed_over, took: self.host.now() - began };
        }
        last.passed_over.clone()
    }

    /// Those that a wave passes over, and the others, each in order.
    fn whom_to_ask(&self, roster: &Roster) -> (Vec<IncarnationId>, Vec<IncarnationId>) {
        let is_passed_over =
            |node: &IncarnationId| roster.live[node].is_on_standby && !self.peers.is_answering(*node);
        roster.live.keys().partition(|node| is_passed_over(node))
    }

    /// Refuses a moment that is too old, or in the future. Otherwise our clock has reached it, so no client can
    /// push a clock ahead.
    pub async fn check(&self, moment: Timestamp) -> Result<(), Refusal> {
        let is_in_range = |policy| (self.retention.oldest(policy)..=self.clock.now()).contains(&moment);
        if is_in_range(self.consult(self.retention.recent()).await?) {
            return Ok(());
        }
        let policy = self.consult(self.retention.newest()).await?;
        if moment > self.clock.now() {
            self.catch_up(moment).await?;
        }
        if is_in_range(policy) { Ok(()) } else { Err(self.out_of_range(moment, policy)) }
    }

    /// A moment that has been read must not turn into the future because the node with the fastest clock has died.
    /// Some node's log has passed it, so we hear from the living, and read what the dead have left.
    async fn catch_up(&self, moment: Timestamp) -> Result<(), Refusal> {
        let reached_all = self.exchange_clocks().await.is_some();
        if moment > self.clock.now() && !self.clock.is_current() {
            return Err(Cause::BucketSlow.into());
        }
        if !self.clock.may_be_behind(moment) {
            return Ok(());
        }
        self.hear_the_dead().await?;
        if reached_all || moment <= self.clock.now() { Ok(()) } else { Err(Cause::Unreachable.into()) }
    }

    /// For one who has missed an object of that moment. Deletion follows the horizon, so this reads the newest.
    pub async fn check_horizon(&self, moment: Timestamp) -> Result<(), Refusal> {
        let policy = self.consult(self.retention.newest()).await?;
        if moment < policy.horizon { Err(self.out_of_range(moment, policy)) } else { Ok(()) }
    }

    /// Waits for the bucket for as long as any answer does.
    pub async fn consult<T>(&self, read: impl Future<Output = Result<T, Corrupt>>) -> Result<T, Refusal> {
        self.health
            .within_deadline(read)
            .await?
            .map_err(|corrupt| Refusal::failed(SqlState::CORRUPT, corrupt))
    }

    fn out_of_range(&self, moment: Timestamp, policy: Policy) -> Refusal {
        let (oldest, now) = (self.retention.oldest(policy), self.clock.now());
        let problem = if moment > now { "in the future" } else { "too old" };
        let [moment, oldest, now] = [moment, oldest, now].map(|it| Zone::UTC.spell_moment(it.micros()));
        let message =
            format!("the moment {moment} is {problem}: the readable range is from {oldest} to {now}");
        Refusal::failed(SqlState::INVALID_PARAMETER, message)
    }
}
