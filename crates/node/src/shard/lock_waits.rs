//! Waiting for one of a shard's [row locks](super::row_locks), until it is granted, times out or closes a deadlock.

use std::{num::NonZeroU32, sync::Arc, time::Duration};

use front::{
    Inquiry,
    waits::{DEADLOCK_TIMEOUT, GIVES_WAY, LockWait, Party},
};
use futures::future::{join, join_all};
use host::{Host, Instant, TICK};
use protocol::Members;
use sql::{
    ListedLock,
    locks::{IfLocked, Target, Wanted},
};
use tokio::sync::{Mutex, Notify};
use values::{SqlError, SqlState};

use super::{
    row_locks::{Claimant, Holder},
    state::Shard,
};
use crate::{
    rpc::{
        message::{Reply, Request},
        peers::Peers,
        place::{Wait, Waiter},
        plan::Part,
        refusal::{Cause, Refusal},
    },
    shared::{Context, Shared},
};

/// A client may hear that its transaction has ended a little before we do, so even NOWAIT waits for this long.
const NOWAIT_GRACE: Duration = Duration::from_millis(20);
/// A pass that is not used by then may be waiting on another shard, for the very transaction that it keeps out of this one.
const PASS_TERM: Duration = Duration::from_millis(100);
/// A firm pass gives way to a cycle at once. This is for those that no survey shows, such as one through a client.
const FIRM_TERM: Duration = Duration::from_secs(20);

/// For so long a change waits for a row that only lingers with another transaction. In PostgreSQL it would not wait at all.
const LINGERING_TERM: Duration = Duration::from_secs(5);
/// For so long a transaction may keep its [turn](super::turns) at a row while it waits for nothing itself.
const TURN_TERM: Duration = Duration::from_secs(2);

fn patience_for(part: &Part, wanted: &Wanted) -> Duration {
    match (wanted.if_locked, wanted.timeout.map_or(part.terms.lock_timeout, NonZeroU32::new)) {
        (IfLocked::Wait, limit) => {
            limit.map_or(Duration::MAX, |millis| Duration::from_millis(millis.get().into()))
        }
        _ => NOWAIT_GRACE,
    }
}

fn timeout_of(part: &Part) -> Option<Duration> {
    part.statements.iter().map(|statement| statement.timeout.unwrap_or(Duration::MAX)).max()
}

pub struct LockWaits {
    shared: Arc<Shared>,
    host: Host,
    members: Arc<Members>,
    peers: Arc<Peers>,
    /// The waits on all nodes, and when we asked for them. All our waiters share one inquiry.
    everywhere: Mutex<(Instant, Arc<[LockWait]>)>,
}

impl LockWaits {
    pub fn new(cx: &Context, peers: &Arc<Peers>) -> Self {
        let (shared, host, members) = (cx.shared.clone(), cx.host.clone(), cx.members.clone());
        Self { shared, host, members, peers: peers.clone(), everywhere: Mutex::default() }
    }

    /// The inner error is the statement's. After either, the caller must give up its place in the queue.
    ///
    /// A wait `gives_way` if it may be for a row that an earlier step has lost or shared. That is out of its client's order,
    /// so a cycle through it is no client's deadlock, and only this wait fails, with a conflict.
    pub async fn wait(
        &self,
        shard: &Shard,
        part: &Part,
        holder: &Holder,
        wanted: &Wanted,
        granted: &Notify,
        gives_way: bool,
    ) -> Result<Result<(), SqlError>, Refusal> {
        let lock = match wanted.target {
            Target::Table(table) => {
                ListedLock::Table(shard.id.0.clone(), table, holder.shown_mode(table, wanted.mode))
            }
            Target::Row(_) => ListedLock::Rows,
        };
        let (patience, timeout) = (patience_for(part, wanted), timeout_of(part));
        let (began, since, mut next_search) = (self.host.now(), self.host.wall_micros(), DEADLOCK_TIMEOUT);
        let since = since + if gives_way { GIVES_WAY } else { 0 };
        let waiting = self.shared.front.waits().begin(self.host.random());
        let waiter = Party { process: part.terms.process, transaction: Some(holder.transaction.0) };
        // A survey that showed a deadlock, which the next must confirm.
        let mut suspicion: Option<Arc<[LockWait]>> = None;
        // When the one whose turn it is was last seen to wait.
        let mut excused_at = began;
        // No statement fails for a wait that its answers do not need.
        let spare_time = patience.min(timeout.unwrap_or(Duration::MAX) / 2);
        loop {
            let now = self.host.now();
            if now - began >= LINGERING_TERM.min(spare_time) {
                holder.end_lingering(wanted.target);
            }
            if now - began >= spare_time {
                holder.end_turn_of(holder.transaction, wanted.target);
            }
            let (blockers, waited) = (holder.blockers(wanted.target, now), now - began);
            if blockers.is_empty() {
                return Ok(Ok(()));
            } else if waited >= patience {
                return Ok(Err(wanted.refusal()));
            } else if timeout.is_some_and(|timeout| waited >= timeout) {
                return Err(sql::timed_out().into());
            }
            shard.tip(now).map_err(|_| Cause::QueueMoved)?;
            for &(other, since) in &blockers {
                // A merchant's rows must not be out for as long as it takes to replace some other node.
                let term = if other.is_firm { FIRM_TERM } else { PASS_TERM };
                let has_term = other.node.is_none() || other.holds_tables();
                if has_term && now - since >= term
                    || other.node.is_some_and(|node| self.peers.is_silent(node))
                {
                    holder.oust(other, wanted.target);
                }
            }
            let foremost = blockers[0].0;
            let lingerers = holder.lingerers(wanted.target);
            let holding =
                blockers.iter().filter(|(it, _)| it.node.is_some() && !lingerers.contains(&it.transaction));
            // A whole transaction has another token on each shard, so only its session tells what it waits for elsewhere.
            let party = |(it, _): &(Claimant, _)| Party {
                process: it.process,
                transaction: it.node.map(|_| it.transaction.0),
            };
            let wait = LockWait { waiter, lock: lock.clone(), blockers: holding.map(party).collect(), since };
            waiting.show(wait.clone());
            // A firm pass gives way at once, or each cycle through it would stop the row's whole queue for a second.
            if blockers.iter().any(|&(other, since)| other.is_firm && now - since >= PASS_TERM) {
                let all = tokio::select! {
                    biased;
                    () = granted.notified() => continue,
                    all = self.on_all_nodes(PASS_TERM) => all,
                };
                for firm in blockers.iter().filter(|it| it.0.is_firm && party(it).may_wait_for(waiter, &all))
                {
                    holder.oust(firm.0, wanted.target);
                }
            }
            let turn = holder.turn_before_ours(wanted.target).filter(|_| waited >= DEADLOCK_TIMEOUT / 4);
            if let Some(ahead) = blockers.iter().find(|it| Some(it.0.transaction) == turn) {
                let all = tokio::select! {
                    biased;
                    () = granted.notified() => continue,
                    all = self.on_all_nodes(DEADLOCK_TIMEOUT / 4) => all,
                };
                if party(ahead).waits_for(waiter, &all) {
                    holder.end_turn_of(holder.transaction, wanted.target);
                    continue;
                } else if all.iter().any(|it| it.waiter.process == ahead.0.process) {
                    excused_at = now;
                } else if now - excused_at.max(ahead.1) >= TURN_TERM {
                    holder.end_turn_of(ahead.0.transaction, wanted.target);
                    continue;
                }
            }
            // A cycle that only the order of a queue closes is undone before any of its members gives up.
            if waited >= DEADLOCK_TIMEOUT / 4 && holder.is_only_behind_waiters(wanted.target) {
                let all = tokio::select! {
                    biased;
                    () = granted.notified() => continue,
                    all = self.on_all_nodes(DEADLOCK_TIMEOUT / 4) => all,
                };
                if wait.blockers.iter().any(|it| it.may_wait_for(waiter, &all)) {
                    holder.go_first(wanted.target);
                    continue;
                }
            }
            if waited >= next_search || suspicion.is_some() {
                next_search = waited + DEADLOCK_TIMEOUT;
                let age = if suspicion.is_some() { Duration::ZERO } else { DEADLOCK_TIMEOUT / 4 };
                let (has_ended, all) = tokio::select! {
                    biased;
                    () = granted.notified() => continue,
                    heard = join(self.has_ended(foremost), self.on_all_nodes(age)) => heard,
                };
                let earlier = suspicion.take();
                if has_ended {
                    holder.oust(foremost, wanted.target);
                } else if earlier.is_some_and(|earlier| wait.closes_cycle(&earlier, &all)) {
                    if gives_way {
                        return Err(Cause::Conflict.into());
                    }
                    let detail =
                        format!("Process {} waits for {:?}.", waiter.process, wait.blocking_processes());
                    return Ok(Err(
                        SqlError::new(SqlState::DEADLOCK, "deadlock detected").with_detail(detail)
                    ));
                } else if wait.closes_cycle(&all, &all) {
                    suspicion = Some(all);
                    continue;
                }
            }
            self.host.timeout(TICK.min(patience - waited), granted.notified()).await;
        }
    }

    /// For one who has just been granted a lock. A writer that has the shard's lock may have looked before that, and would
    /// commit over it. Returns false if that writer is still at work when `wanted` may be waited for no longer.
    pub async fn outwait_writer(
        &self,
        shard: &Shard,
        part: &Part,
        wanted: Option<Wanted>,
    ) -> Result<bool, Cause> {
        let (began, writer, wait) =
            (self.host.now(), shard.lock.slow_holds_ended(), Wait::new(Waiter::Alone));
        let is_over = shard.lock(&self.host, wait).await.is_ok();
        let Some(wanted) = wanted.filter(|_| !is_over) else { return Ok(true) };
        // As the database's other writers are, it is told to try again, and before its statement times out.
        let longest = wait.to_finish().patience.min(timeout_of(part).unwrap_or(Duration::MAX) / 4 * 3);
        while shard.lock.slow_write() == Some(writer) {
            let waited = self.host.now() - began;
            if wanted.if_locked != IfLocked::Skip && waited >= patience_for(part, &wanted) {
                return Ok(false);
            } else if waited >= longest {
                return Err(Cause::LockBusy);
            }
            self.host.sleep(TICK).await;
        }
        Ok(true)
    }

    /// The word that it had ended may have been lost. Its session's next transaction would then seem to wait for itself.
    async fn has_ended(&self, other: Claimant) -> bool {
        let Some(node) = other.node else { return false };
        let reply = self.peers.ask_promptly(node, Request::Ended(vec![other.transaction])).await;
        matches!(reply, Some(Reply::Ended(ended)) if !ended.is_empty())
    }

    /// A survey that began at most `age` ago.
    async fn on_all_nodes(&self, age: Duration) -> Arc<[LockWait]> {
        let asked_at = self.host.now();
        let mut known = self.everywhere.lock().await;
        let now = self.host.now();
        if known.0 + age <= asked_at {
            let ask =
                async |&node| match self.peers.ask_promptly(node, Request::Sessions(Inquiry::Waits)).await {
                    Some(Reply::Sessions(report)) => report.waits,
                    _ => Vec::new(),
                };
            *known = (now, join_all(self.members.roster().live.keys().map(ask)).await.concat().into());
        }
        known.1.clone()
    }
}
