//! Committing across shards: lock and run each part, prepare all, and let a sequencer decide.
//!
//! Locks are taken busiest last, so that the busiest is held for no network round trip. Each
//! shard's owner says how busy it is, so coordinators agree on the order except just after a
//! change. So the owner also lets a coordinator wait only if it ranks above all that this one holds.
//!
//! One merchant's slow statement must not hold another's lock. So slow parts go first, slowest first,
//! and a part may keep earlier locks waiting only a few times as long as their own parts ran. One that
//! needs longer is stopped, every lock is released, and it goes first in the next attempt. A transaction
//! that only reads runs no statement under a lock at all. One that writes elsewhere has to, since what
//! it read must still be true when it commits. If its role may only read that shard, it is stopped as
//! soon as anyone else wants the lock.

use std::{cmp::Reverse, pin::pin, sync::Arc, time::Duration};

use front::Cancel;
use futures::future::{join_all, try_join_all};
use host::Host;
use protocol::{Decisions, IncarnationId, Outcome, ShardId, TxnId};

use super::sequencing::Sequencing;
use crate::{
    cluster::routes::Router,
    health::Health,
    proof::Proof,
    rpc::{
        message::{Bid, Notice, Patience, Reply, Request, Task, Vote},
        peers::Peers,
        plan::{Goal, Heat, Part, Plan, Results, Token},
        refusal::{Cause, Refusal},
    },
    shard::run::BRIEF_RUN,
    shared::Context,
};

const RENEW_EVERY: Duration = Duration::from_millis(100);
/// Each attempt may find another shard or page cold, or another shard out of order.
const ATTEMPTS: usize = 8;
/// No attempt begins after this, so that a refusal is prompt. Warming the parts starts it again, once.
const LOCKING_LIMIT: Duration = Duration::from_millis(1500);
/// A part with more text and arguments than this is not brief, so it goes first without being tried.
const BRIEF_BYTES: usize = 512 << 10;
/// A part may always run this long under the lock of one that was slow.
const SLOW_SLACK: Duration = Duration::from_millis(100);

/// Zero for a part that is not known to be slow, and then one more for each fourfold of its time. It is
/// coarse so that transactions with much the same parts still agree on the order of their locks.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Slowness(u32);

impl Slowness {
    fn of(time: Duration) -> Self {
        Self(1 + (time.as_millis() * 4 / SLOW_SLACK.as_millis()).max(1).ilog(4))
    }
}

struct Locked {
    part: usize,
    node: IncarnationId,
    hold: Token,
    results: Results,
    /// How many of its statements come no later than the transaction's first error.
    reached: usize,
}

/// Locks that are released unless their prepares have used them.
struct Locks<'a> {
    coordinator: &'a Coordinator,
    held: Vec<Locked>,
    used: bool,
}

impl Locks<'_> {
    /// In the order of the plan's parts, which the locks are then in too.
    fn take_answers(&mut self) -> Vec<Results> {
        self.held.sort_by_key(|locked| locked.part);
        self.held.iter_mut().map(|locked| std::mem::take(&mut locked.results)).collect()
    }
}

impl Drop for Locks<'_> {
    fn drop(&mut self) {
        if !self.used {
            self.held
                .iter()
                .for_each(|locked| self.coordinator.peers.tell(locked.node, Notice::Release(locked.hold)));
        }
    }
}

/// Takes a transaction across shards from its first lock to its decision.
pub struct Coordinator {
    host: Host,
    me: IncarnationId,
    decisions: Arc<Decisions>,
    health: Arc<Health>,
    peers: Arc<Peers>,
    router: Arc<Router>,
    sequencing: Arc<Sequencing>,
}

impl Coordinator {
    pub fn new(
        cx: &Context,
        health: &Arc<Health>,
        peers: &Arc<Peers>,
        router: &Arc<Router>,
        sequencing: &Arc<Sequencing>,
    ) -> Arc<Self> {
        Arc::new(Self {
            host: cx.host.clone(),
            me: cx.me,
            decisions: cx.decisions.clone(),
            health: health.clone(),
            peers: peers.clone(),
            router: router.clone(),
            sequencing: sequencing.clone(),
        })
    }

    pub async fn coordinate(self: &Arc<Self>, plan: &Plan, cancel: &Cancel) -> Result<Reply, Refusal> {
        if !plan.is_sound() {
            return Err(Refusal::unexpected(Reply::Done));
        }
        self.decide(plan, self.lock_all(plan, cancel).await?).await
    }

    /// It cannot be canceled: once a prepare is appended, only a decision can say what happened.
    async fn decide(self: &Arc<Self>, plan: &Plan, mut locks: Locks<'_>) -> Result<Reply, Refusal> {
        let has_failed = locks.held.iter().any(|locked| locked.results.error.is_some());
        // A transaction that failed prepares too: its answers must be true of one moment.
        let goal = if has_failed && plan.goal == Goal::Commit { Goal::Rollback } else { plan.goal };
        if has_failed {
            count_reached(plan, &mut locks.held);
        }

        let term =
            self.sequencing.term().filter(|&it| self.sequencing.is_usable(it)).ok_or(Cause::Rewound)?;
        let ballot = self.decisions.begin(term, self.me);
        let outcome = ballot.outcome();
        let voted = self.gather_votes(&mut locks.held, &outcome, goal).await;
        locks.used = voted.is_ok();
        // Without its votes the ballot is dropped here, which is an abort.
        let proposed = voted
            .map(|depends_on| self.peers.tell(term.sequencer, Notice::Propose(ballot.propose(depends_on))));

        let decision = self.health.within_deadline(outcome.wait()).await;
        let proof = Proof::of_commit(&outcome);
        self.sequencing.proclaim(outcome, locks.held.iter().map(|locked| locked.node).collect());
        decision.map_err(|cause| {
            let may_commit = goal == Goal::Commit && plan.parts.iter().any(|part| part.may_write());
            if may_commit { Refusal::Unknown(cause) } else { Refusal::Retry(cause) }
        })?;
        let results = merge(plan, locks.take_answers());
        match (proof, plan.goal) {
            (None, _) => Err(proposed.err().unwrap_or(Cause::Rewound).into()),
            (Some(proof), Goal::Pin) => Ok(Reply::Pinned(
                proof.covers(results),
                locks.held.iter().map(|locked| locked.hold).collect(),
            )),
            (Some(proof), _) => Ok(Reply::Results(proof.covers(results))),
        }
    }

    async fn lock_all<'a>(self: &'a Arc<Self>, plan: &Plan, cancel: &Cancel) -> Result<Locks<'a>, Refusal> {
        self.health.unless_canceled(cancel, async { Ok(self.sequencing.await_term().await?) }).await?;
        let (mut deadline, mut warmed, mut was_slow) = (self.host.now() + LOCKING_LIMIT, false, false);
        let mut slowness: Vec<_> =
            plan.parts.iter().map(|part| Slowness((part.size_in_bytes() > BRIEF_BYTES).into())).collect();
        for _ in 0..ATTEMPTS {
            let mut order: Vec<_> = slowness.iter().copied().enumerate().collect();
            order.sort_by_cached_key(|&(index, slowness)| {
                (Reverse(slowness), self.rank(&plan.parts[index].shard))
            });
            match self.lock_in_order(plan, &order, warmed, cancel).await {
                // Each reply has told us its shard's heat, so the next order is a better one.
                Err(Refusal::Retry(Cause::LockBusy)) => {
                    let busiest = &self.busiest(plan).shard;
                    if self.router.route(busiest).node != self.me {
                        return Err(Refusal::Busier(busiest.clone(), self.router.heat(busiest)));
                    }
                }
                Err(Refusal::Cold) => {
                    self.warm_all(plan, &mut slowness, cancel).await?;
                    if !warmed {
                        (deadline, warmed) = (self.host.now() + LOCKING_LIMIT, true);
                    }
                }
                Err(Refusal::Slow(shard)) => {
                    // With a second there may be many, and finding them one by one would be quadratic.
                    if was_slow && !warmed {
                        self.warm_all(plan, &mut slowness, cancel).await?;
                        warmed = true;
                    } else if let Some(index) = plan.parts.iter().position(|part| part.shard == shard) {
                        slowness[index] = Slowness(order[0].1.0 + 1);
                    }
                    (deadline, was_slow) = (self.host.now() + LOCKING_LIMIT, true);
                }
                result => return result,
            }
            if cancel.initialized() {
                return Err(Refusal::Canceled);
            } else if self.host.now() >= deadline {
                break;
            }
        }
        Err(Cause::LockBusy.into())
    }

    /// Opens all of a plan's shards and fetches their pages together, where locking would find them one by one.
    pub async fn open_all(self: &Arc<Self>, plan: &Plan, cancel: &Cancel) -> Result<(), Refusal> {
        self.warm_all(plan, &mut vec![Slowness::default(); plan.parts.len()], cancel).await
    }

    /// Runs every part without a lock, which fetches its pages and shows how slow it is.
    async fn warm_all(
        self: &Arc<Self>,
        plan: &Plan,
        slowness: &mut [Slowness],
        cancel: &Cancel,
    ) -> Result<(), Refusal> {
        let began = self.host.now();
        let warm = plan.parts.iter().zip(slowness).map(|(part, slowness)| async move {
            let asking = self.router.ask_owner(&part.shard, Task::Warm(part.clone()), part.creates, cancel);
            if let (_, Reply::Warmed { is_slow: true }) = asking.await? {
                *slowness = Slowness::of(self.host.now() - began);
            }
            Ok(())
        });
        join_all(warm).await.into_iter().collect()
    }

    /// A shard's place in the order of locks.
    fn rank<'a>(&self, shard: &'a ShardId) -> (Heat, &'a ShardId) {
        (self.router.heat(shard), shard)
    }

    /// The part that is locked last, and whose owner coordinates.
    pub fn busiest<'a>(&self, plan: &'a Plan) -> &'a Part {
        plan.parts.iter().max_by_key(|part| self.rank(&part.shard)).expect("a plan has parts")
    }

    async fn lock_in_order<'a>(
        self: &'a Arc<Self>,
        plan: &Plan,
        order: &[(usize, Slowness)],
        warmed: bool,
        cancel: &Cancel,
    ) -> Result<Locks<'a>, Refusal> {
        // We give a silent owner up sooner than its link does, since the locks that we hold keep others waiting.
        let unreachable = |index: usize| {
            let owner = self.router.route(&plan.parts[index].shard).node;
            self.peers.silent_for(owner, self.host.now()) >= self.peers.patience(owner)
                || self.peers.is_rejoining(owner)
        };
        if order.iter().any(|&(index, _)| unreachable(index)) {
            return Err(Cause::Unreachable.into());
        }
        let mut locks = Locks { coordinator: self, held: Vec::with_capacity(order.len()), used: false };
        let mut renew_at = self.host.now() + RENEW_EVERY;
        let mut highest: Option<(Heat, &ShardId)> = None;
        let mut may_run: Option<Duration> = None;
        for &(index, slowness) in order {
            let (part, hold, is_slow) =
                (&plan.parts[index], Token::new(&self.host), slowness > Slowness::default());
            let least = |(Heat(heat), name)| Heat(u8::saturating_add(heat, u8::from(&part.shard < name)));
            let patience = match locks.held.is_empty() {
                true => Patience::First,
                false => Patience::Holding { least: highest.map(least).unwrap_or_default(), warmed },
            };
            // A slow part is out of order on purpose, so it neither has nor sets a rank.
            let last = order.last().filter(|&&(last, _)| last != index && !is_slow);
            let last = last.map(|&(last, _)| self.router.heat(&plan.parts[last].shard));
            let asked_at = self.host.now();
            let bid = Bid {
                part: part.clone(),
                goal: plan.goal,
                hold,
                patience,
                may_run,
                gives_way: is_slow && part.gives_way(),
                coordinator: self.me,
                last,
            };
            let mut asking = pin!(self.router.ask_owner(&part.shard, Task::Lock(bid), part.creates, cancel));
            let (node, reply) = loop {
                if let Some(answered) = self.host.timeout(renew_at - self.host.now(), &mut asking).await {
                    break answered?;
                } else if unreachable(index) {
                    return Err(Cause::Unreachable.into());
                }
                locks.held.iter().for_each(|locked| self.peers.tell(locked.node, Notice::Renew(locked.hold)));
                renew_at = self.host.now() + RENEW_EVERY;
            };
            let Reply::Locked(results, term) = reply else { return Err(Refusal::unexpected(reply)) };
            term.inspect(|&term| self.sequencing.hear_of(term, self.host.now()));
            locks.held.push(Locked { part: index, node, hold, results, reached: usize::MAX });
            if is_slow {
                let allowed = (self.host.now() - asked_at) * 4 + SLOW_SLACK;
                may_run = Some(may_run.map_or(allowed, |earlier| earlier.min(allowed)));
            } else {
                highest = highest.max(Some(self.rank(&part.shard)));
                may_run = Some(may_run.map_or(BRIEF_RUN, |earlier| earlier.min(BRIEF_RUN)));
            }
        }
        Ok(locks)
    }

    /// What the participants' prepares depend on, once all are durable.
    async fn gather_votes(
        self: &Arc<Self>,
        held: &mut [Locked],
        outcome: &Outcome,
        goal: Goal,
    ) -> Result<Vec<TxnId>, Cause> {
        let txn = outcome.txn();
        let vote = async |locked: &mut Locked| -> Result<Option<TxnId>, Cause> {
            let Locked { node, hold, reached, .. } = *locked;
            let response = self.peers.call(node, Request::Prepare { hold, txn, goal, reached }).await;
            match response.map_err(|_| Cause::Unreachable)?.result {
                // The error has moved, and the other parts were told what to keep by where it was.
                Ok(Reply::Vote(Vote { rerun: Some(results), .. }))
                    if results.error.is_some()
                        && locked.results.error.is_some()
                        && results.answers.len() != locked.results.answers.len() =>
                {
                    Err(Cause::Rewound)
                }
                Ok(Reply::Vote(Vote { depends_on, rerun })) => {
                    if let Some(results) = rerun {
                        locked.results = *results;
                    }
                    Ok(depends_on)
                }
                Err(Refusal::Retry(cause)) => Err(cause),
                _ => Err(Cause::Unreachable),
            }
        };
        // The busiest shard first, to release it soonest.
        let votes = try_join_all(held.iter_mut().rev().map(vote));
        let named = tokio::select! {
            biased;
            votes = self.host.timeout(self.decisions.vote_deadline(), votes) => votes.ok_or(Cause::BucketSlow)??,
            _ = outcome.wait() => return Err(Cause::Rewound),
        };
        Ok(named.into_iter().flatten().collect())
    }
}

/// Each part has run all that it could, but a `setval` that comes after the error must have no effect.
fn count_reached(plan: &Plan, held: &mut [Locked]) {
    let (mut answered, mut reached) = (vec![0; plan.parts.len()], vec![0; plan.parts.len()]);
    held.iter().for_each(|locked| answered[locked.part] = locked.results.answers.len());
    for &part in &plan.order {
        reached[part] += 1;
        if reached[part] > answered[part] {
            break;
        }
    }
    held.iter_mut().for_each(|locked| locked.reached = reached[locked.part]);
}

/// The answers up to the first error in the client's order. A retried payment must hear
/// "duplicate key", whichever shard was locked first.
pub fn merge(plan: &Plan, mut parts: Vec<Results>) -> Results {
    // In a joint snapshot, only one part runs new statements that may write.
    let drawn = parts.iter_mut().flat_map(|results| std::mem::take(&mut results.drawn)).collect();
    let mut parts: Vec<_> =
        parts.into_iter().map(|results| (results.answers.into_iter(), results.error)).collect();
    let mut answers = Vec::with_capacity(plan.order.len());
    for &part in &plan.order {
        match parts[part].0.next() {
            Some(answer) => answers.push(answer),
            None => return Results { answers, error: parts[part].1.take(), drawn },
        }
    }
    Results { answers, error: parts.into_iter().find_map(|(_, error)| error), drawn }
}
