//! Committing across shards: lock and run each part, prepare all, and let one record decide.
//!
//! Locks are taken busiest last, so that the busiest is held for no network round trip. Each
//! shard's owner says how busy it is, so coordinators agree on the order except just after a
//! change. So the owner also lets a coordinator wait only if it ranks above all that this one holds.

use std::{pin::pin, sync::Arc, time::Duration};

use front::Cancel;
use futures::future::{join_all, try_join_all};
use host::broken;
use protocol::{Incarnation, Outcome, ShardId, TxnId};

use crate::{
    life::Life,
    message::{
        Bid, Cause, Goal, Heat, Notice, Part, Patience, Plan, Refusal, Reply, Request, Task, Token, Told,
        Vote,
    },
    proof::{Proof, Proven},
};

const RENEW_EVERY: Duration = Duration::from_millis(150);
/// Each attempt may find another shard or page cold, or another shard out of order.
const ATTEMPTS: usize = 8;
/// No attempt begins after this, so that a refusal is prompt. Warming the parts starts it again, once.
const LOCKING_LIMIT: Duration = Duration::from_millis(1500);

struct Locked {
    part: usize,
    node: Incarnation,
    hold: Token,
    told: Told,
}

/// Locks that are released unless their prepares have used them.
struct Locks<'a> {
    life: &'a Life,
    held: Vec<Locked>,
    used: bool,
}

impl Drop for Locks<'_> {
    fn drop(&mut self) {
        if !self.used {
            self.held.iter().for_each(|locked| self.life.tell(locked.node, Notice::Release(locked.hold)));
        }
    }
}

impl Life {
    pub async fn coordinate(self: &Arc<Self>, plan: &Plan, cancel: &Cancel) -> Result<Reply, Refusal> {
        if plan.order.iter().any(|&part| part >= plan.parts.len()) {
            return Err(Refusal::unexpected(Reply::Done));
        }
        // From here on it is not canceled: once a prepare is appended, only a verdict can say what happened.
        let mut locks = self.lock_all(plan, cancel).await?;
        let has_failed = locks.held.iter().any(|locked| locked.told.error.is_some());
        if has_failed
            && let Some(told) = Proven::forged("error-does-not-wait", || merge(plan, &mut locks.held))
        {
            return Ok(Reply::Told(told));
        }
        // A transaction that failed prepares too: its answers must be true of one moment.
        let goal = if has_failed && plan.goal == Goal::Commit { Goal::Rollback } else { plan.goal };

        let ballot = self.recorder.enlist();
        let outcome = ballot.outcome();
        let voted = self.gather_votes(&mut locks.held, &outcome, goal).await;
        locks.used = voted.is_ok();
        // Without its votes the ballot is dropped here, which is an abort.
        let listed = voted.map(|follows| ballot.list(follows));

        let verdict = self.within_deadline(outcome.wait()).await;
        let proof = Proof::of_commit(&outcome);
        self.proclaim(outcome, locks.held.iter().map(|locked| locked.node).collect());
        verdict.map_err(|cause| {
            let may_commit = goal == Goal::Commit && plan.parts.iter().any(|part| part.may_write());
            if may_commit { Refusal::Unknown(cause) } else { Refusal::Retry(cause) }
        })?;
        let told = merge(plan, &mut locks.held);
        match (proof, plan.goal) {
            (None, _) => Err(listed.err().unwrap_or(Cause::Rewound).into()),
            (Some(proof), Goal::Pin) => {
                locks.held.sort_by_key(|locked| locked.part);
                Ok(Reply::Pinned(proof.covers(told), locks.held.iter().map(|locked| locked.hold).collect()))
            }
            (Some(proof), _) => Ok(Reply::Told(proof.covers(told))),
        }
    }

    async fn lock_all<'a>(self: &'a Arc<Self>, plan: &Plan, cancel: &Cancel) -> Result<Locks<'a>, Refusal> {
        let (mut deadline, mut warmed) = (self.host.now() + LOCKING_LIMIT, false);
        for _ in 0..ATTEMPTS {
            let mut order: Vec<usize> = (0..plan.parts.len()).collect();
            order.sort_by_cached_key(|&index| {
                (broken("no-lock-order").then(|| self.token().0), self.rank(&plan.parts[index].shard))
            });
            match self.lock_in_order(plan, &order, warmed, cancel).await {
                // Each reply has told us its shard's heat, so the next order is a better one.
                Err(Refusal::Retry(Cause::LockBusy)) => {
                    let busiest = &self.busiest(plan).shard;
                    if self.route(busiest).node != self.me {
                        return Err(Refusal::Busier(busiest.clone(), self.routes.heat(busiest)));
                    }
                }
                Err(Refusal::Cold) => {
                    let warm = plan.parts.iter().map(|part| {
                        self.ask_owner(&part.shard, Task::Warm(part.clone()), part.creates, cancel)
                    });
                    join_all(warm).await.into_iter().try_for_each(|reply| reply.map(drop))?;
                    if !warmed {
                        (deadline, warmed) = (self.host.now() + LOCKING_LIMIT, true);
                    }
                }
                result => return result,
            }
            if cancel.reason(&self.host).is_some() {
                return Err(Refusal::Canceled);
            } else if self.host.now() >= deadline {
                break;
            }
        }
        Err(Cause::LockBusy.into())
    }

    /// A shard's place in the order of locks.
    fn rank<'a>(&self, shard: &'a ShardId) -> (Heat, &'a ShardId) {
        (self.routes.heat(shard), shard)
    }

    /// The part that is locked last, and whose owner coordinates.
    pub fn busiest<'a>(&self, plan: &'a Plan) -> &'a Part {
        plan.parts.iter().max_by_key(|part| self.rank(&part.shard)).expect("a plan has parts")
    }

    async fn lock_in_order<'a>(
        self: &'a Arc<Self>,
        plan: &Plan,
        order: &[usize],
        warmed: bool,
        cancel: &Cancel,
    ) -> Result<Locks<'a>, Refusal> {
        let unreachable = |index: &usize| self.is_silent(self.route(&plan.parts[*index].shard).node);
        if order.iter().any(unreachable) {
            return Err(Cause::Unreachable.into());
        }
        let mut locks = Locks { life: self, held: Vec::with_capacity(order.len()), used: false };
        let mut renew_at = self.host.now() + RENEW_EVERY;
        for index in order {
            let (part, hold) = (&plan.parts[*index], self.token());
            let highest = locks.held.iter().map(|locked| self.rank(&plan.parts[locked.part].shard)).max();
            let patience = highest.map_or(Patience::First, |(Heat(heat), name)| Patience::Holding {
                least: Heat(heat.saturating_add(u8::from(part.shard < *name))),
                warmed,
            });
            let last = order.last().filter(|&last| last != index);
            let last = last.map(|&last| self.routes.heat(&plan.parts[last].shard));
            let bid = Bid { part: part.clone(), goal: plan.goal, hold, patience, coordinator: self.me, last };
            let mut asking = pin!(self.ask_owner(&part.shard, Task::Lock(bid), part.creates, cancel));
            let (node, reply) = loop {
                if let Some(answered) = self.host.timeout(renew_at - self.host.now(), &mut asking).await {
                    break answered?;
                } else if unreachable(index) {
                    return Err(Cause::Unreachable.into());
                }
                locks.held.iter().for_each(|locked| self.tell(locked.node, Notice::Renew(locked.hold)));
                renew_at = self.host.now() + RENEW_EVERY;
            };
            let Reply::Locked(told) = reply else { return Err(Refusal::unexpected(reply)) };
            locks.held.push(Locked { part: *index, node, hold, told });
        }
        Ok(locks)
    }

    /// What the participants' prepares follow, once all are durable.
    async fn gather_votes(
        self: &Arc<Self>,
        held: &mut [Locked],
        outcome: &Outcome,
        goal: Goal,
    ) -> Result<Vec<Outcome>, Cause> {
        let txn = outcome.txn();
        let vote = async |locked: &mut Locked| -> Result<Option<(TxnId, Incarnation)>, Cause> {
            let response = self.call(locked.node, Request::Prepare { hold: locked.hold, txn, goal }).await;
            match response.map_err(|_| Cause::Unreachable)?.result {
                Ok(Reply::Vote(Vote { follows, retold })) => {
                    if let Some(told) = retold {
                        locked.told = *told;
                    }
                    Ok(follows.map(|earlier| (earlier, locked.node)))
                }
                Err(Refusal::Retry(cause)) => Err(cause),
                _ => Err(Cause::Unreachable),
            }
        };
        // The busiest shard first, to release it soonest.
        let votes = try_join_all(held.iter_mut().rev().map(vote));
        let follows = tokio::select! {
            biased;
            votes = self.host.timeout(self.verdicts.vote_deadline(), votes) => votes.ok_or(Cause::BucketSlow)??,
            _ = outcome.wait() => return Err(Cause::Rewound),
        };
        Ok(follows.into_iter().flatten().map(|(earlier, voter)| self.inquire(earlier, Some(voter))).collect())
    }
}

/// The answers up to the first error in the client's order. A retried payment must hear
/// "duplicate key", whichever shard was locked first.
fn merge(plan: &Plan, held: &mut [Locked]) -> Told {
    let mut parts: Vec<_> = plan.parts.iter().map(|_| (Vec::new().into_iter(), None)).collect();
    for locked in held {
        let Told { answers, error } = std::mem::take(&mut locked.told);
        parts[locked.part] = (answers.into_iter(), error);
    }
    let mut answers = Vec::with_capacity(plan.order.len());
    for &part in &plan.order {
        match parts[part].0.next() {
            Some(answer) => answers.push(answer),
            None => return Told { answers, error: parts[part].1.take() },
        }
    }
    Told { answers, error: parts.into_iter().find_map(|(_, error)| error) }
}
