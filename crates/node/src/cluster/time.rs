//! What time it is in the cluster, and which moments may be read.
//!
//! Our own clock is past every write that was acknowledged through us, which is enough for a client that stays here.
//! One that uses a pool may write through one node and ask another for the time. So we can ask every peer for its
//! clock, and then tell each the result. `models/now.py` checks that. A peer that does not answer may have
//! acknowledged a write that is ahead of all our clocks, so we tell no time until it answers or its log is sealed.
//! Nodes that have yet to join, or are on standby, learn the result from a mark in the bucket.
//! What a moment holds never depends on any of this.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::SeqCst},
    },
    time::Duration,
};

use bucket::envelope::Corrupt;
use futures::future::join_all;
use host::{Host, TICK};
use parking_lot::Mutex;
use protocol::{Clock, IncarnationId, Members, Policy, Retention, Timestamp};
use tokio::sync::{Notify, SetOnce};
use values::{SqlState, Zone};

use super::recovery::Recovery;
use crate::{
    health::Health,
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
}

pub struct Timekeeper {
    host: Host,
    clock: Arc<Clock>,
    retention: Arc<Retention>,
    members: Arc<Members>,
    health: Arc<Health>,
    peers: Arc<Peers>,
    recovery: Arc<Recovery>,
    waves_begun: AtomicU64,
    /// The last that has ended. The lock is held during the next, so that concurrent askers share one.
    last_wave: tokio::sync::Mutex<Wave>,
    /// Set once the next time mark is stored. It is there while someone waits for that.
    next_mark: Mutex<Option<Arc<SetOnce<()>>>>,
    mark_wanted: Notify,
}

impl Timekeeper {
    pub fn new(
        cx: &Context,
        health: &Arc<Health>,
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
            self.mark_time().await?;
            // Only a listing from after this call shows that they have acknowledged nothing before it.
            let roster = self.members.roster();
            if passed_over.iter().all(|node| roster.live.get(node).is_some_and(|it| it.is_on_standby)) {
                self.meet_everyone().await?;
                return Ok(now);
            }
        }
    }

    /// Returns once any node that our roster lacks will begin with its clock past ours.
    async fn mark_time(&self) -> Result<(), Cause> {
        let marked = self.next_mark.lock().get_or_insert_default().clone();
        self.mark_wanted.notify_one();
        self.health.within_deadline(marked.wait()).await.map(drop)
    }

    /// Stores one mark for all who are waiting. It is a task of its own, so that no client can leave a mark undeleted.
    pub async fn keep_marking(self: Arc<Self>) {
        let (marks, has_listed) = (&self.members.time_marks, Notify::new());
        let store = async {
            loop {
                self.mark_wanted.notified().await;
                let Some(marked) = self.next_mark.lock().take() else { continue };
                let next_at = self.host.now() + marks.gap();
                marks.store(self.clock.latest()).await;
                // A node stores its heartbeat before it lists, so one that has missed the mark is in this listing.
                self.members.refresh().await;
                let _ = marked.set(());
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

    /// Recovering a log takes our clock past it. Nobody can read what a damaged one holds, so its clock is of no use.
    async fn hear_the_dead(&self) -> Result<(), Refusal> {
        let roster = self.members.roster();
        let logs = roster.gone.iter().map(|&dead| self.recovery.logs.recover(dead, &*self.recovery));
        self.health.within_deadline(join_all(logs)).await?;
        Ok(())
    }

    /// The same, for one who will list every name that had a history then. Also returns the retention.
    pub async fn fix_present(&self) -> Result<(Timestamp, Duration), Refusal> {
        // The record takes our clock past every moment that was fixed before, even by nodes that have all gone.
        let period = self.consult(self.retention.newest()).await?.period;
        let now = self.agree().await?;
        self.consult(self.retention.fix_names(now)).await?;
        Ok((now, period))
    }

    /// See [`Wave::passed_over`].
    async fn exchange_clocks(&self) -> Option<Vec<IncarnationId>> {
        let asked_after = self.waves_begun.load(SeqCst);
        let mut last = self.last_wave.lock().await;
        if last.number <= asked_after {
            let (number, roster) = (self.waves_begun.fetch_add(1, SeqCst) + 1, self.members.roster());
            let (passed_over, peers): (Vec<_>, Vec<_>) = roster
                .live
                .keys()
                .partition(|&node| roster.live[node].is_on_standby && !self.peers.is_answering(*node));
            let replies =
                join_all(peers.iter().map(|&node| self.peers.ask_promptly(node, Request::Time))).await;
            *last = Wave { number, passed_over: replies.iter().all(Option::is_some).then_some(passed_over) };
        }
        last.passed_over.clone()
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
