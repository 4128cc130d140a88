//! Committing across shards, such as a payment, as the owner of its busiest shard sees it.
//!
//! 1. [Lock](super::locking) each shard, and run its part there.
//! 2. Ask each [participant](super::participant) to prepare. It releases its lock at once, and votes when its
//!    prepare is durable.
//! 3. Propose the transaction to the sequencer, with the undecided transactions that the votes named.
//! 4. Wait for the decision to be stored, then tell the participants and answer the client.
//!
//! That is two waits for the bucket, and no lock is held during either.

use std::{future::pending, pin::pin, sync::Arc, time::Duration};

use front::Cancel;
use futures::{FutureExt, future::try_join_all};
use host::{Host, Instant, Map};
use parking_lot::Mutex;
use protocol::{Clock, Decisions, IncarnationId, Outcome, Stored, Term, TxnId, VOTE_TIME};

use super::{
    locking::{Locked, Locking, Locks, Progress, must_finish},
    sequencing::Sequencing,
    waves::Waves,
};
use crate::{
    cluster::routes::Router,
    health::Health,
    proof::Proof,
    rpc::{
        deadline::Deadline,
        link::HANG_UP_AFTER,
        message::{Notice, Reply, Request, Vote},
        peers::Peers,
        plan::{Goal, Plan, Results},
        refusal::{Cause, Refusal},
    },
    shared::{Context, Shared},
    times::LATELY,
};

/// A gateway tries again only in a transaction's first second. One that has waited its turn or done slow work would be
/// refused very late, for trouble that is not its fault, so we run it again ourselves.
const RERUNS: usize = 3;
/// A participant that has been away refuses us while it [rejoins](Peers::is_rejoining). So many more outlast that.
const RERUNS_FOR_A_REJOINER: u128 = HANG_UP_AFTER.as_millis().div_ceil(VOTE_TIME.as_millis());

/// The undecided transaction that a prepare depends on, and where that prepare is stored.
type Voted = (Option<TxnId>, (IncarnationId, Stored));

/// Takes a transaction across shards from its first lock to its decision.
pub struct Coordinator {
    shared: Arc<Shared>,
    host: Host,
    me: IncarnationId,
    clock: Arc<Clock>,
    decisions: Arc<Decisions>,
    health: Arc<Health>,
    peers: Arc<Peers>,
    sequencing: Arc<Sequencing>,
    pub locking: Locking,
    /// When each node's vote was last slow.
    slow_at: Mutex<Map<IncarnationId, Instant>>,
    waves: Mutex<Waves>,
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
            shared: cx.shared.clone(),
            host: cx.host.clone(),
            me: cx.me,
            clock: cx.shared.clock.clone(),
            decisions: cx.decisions.clone(),
            health: health.clone(),
            peers: peers.clone(),
            sequencing: sequencing.clone(),
            locking: Locking::new(cx, peers, router, sequencing),
            slow_at: Mutex::default(),
            waves: Mutex::default(),
        })
    }

    pub async fn coordinate(
        self: &Arc<Self>,
        plan: &Plan,
        deadline: Deadline,
        cancel: &Cancel,
    ) -> Result<Reply, Refusal> {
        if !plan.is_sound() {
            return Err(Refusal::unexpected(Reply::Done));
        }
        let (mut progress, mut reruns) = (Progress::before_any_attempt(plan), 0..RERUNS);
        let (mut behind_rows, mut for_a_rejoiner) = (None, 0..RERUNS_FOR_A_REJOINER);
        loop {
            // Finding a sequencer can take a while, so it too happens before the locks.
            let locked = async {
                self.health
                    .unless_canceled(cancel, async { Ok(self.sequencing.await_term().await?) })
                    .await?;
                self.locking.lock_all(plan, &mut progress, deadline, cancel, &mut behind_rows).await
            };
            let (decided, had_locks) = match locked.await {
                Ok(locks) => (self.decide(plan, locks).await, true),
                Err(refusal) => (Err(refusal), false),
            };
            let Err(Refusal::Retry(cause, _)) = decided else { return decided };
            // A lock that we had has lapsed only if its owner took us for silent.
            let was_silence =
                matches!(cause, Cause::Unreachable | Cause::Silent) || cause == Cause::LockBusy && had_locks;
            let pause = match cause {
                Cause::Rewound => Duration::ZERO,
                Cause::Moving if behind_rows.is_some() => return decided.map_err(Refusal::after_a_wait),
                // While a refusal can still be prompt, it is better than another try.
                _ if !deadline.has_passed(self.host.now()) => return decided,
                Cause::BucketSlow => self.decisions.vote_deadline(),
                // A node that is short of processors is often silent for a moment.
                _ if was_silence => {
                    progress.iter_mut().for_each(|part| part.is_overdue = true);
                    self.decisions.vote_deadline()
                }
                _ => return decided,
            };
            let may_rerun =
                reruns.next().is_some() || cause == Cause::Unreachable && for_a_rejoiner.next().is_some();
            if !must_finish(&progress) || cancel.initialized() || !may_rerun {
                return decided;
            } else if !pause.is_zero() {
                self.host.sleep(pause).await;
            }
        }
    }

    /// Steps 2 to 4. They cannot be canceled: once a prepare is appended, only a decision can say what happened.
    async fn decide(self: &Arc<Self>, plan: &Plan, mut locks: Locks<'_>) -> Result<Reply, Refusal> {
        let has_failed = locks.held.iter().any(|locked| locked.results.error.is_some());
        // A transaction that failed still prepares, with no changes, because its answers must be true of one moment.
        let goal = if has_failed && plan.goal == Goal::Commit { Goal::Rollback } else { plan.goal };
        if has_failed {
            count_reached(plan, &mut locks.held);
        }

        let term =
            self.sequencing.term().filter(|&it| self.sequencing.is_usable(it)).ok_or(Cause::Rewound)?;
        let ballot = self.decisions.begin(term, self.me);
        let (outcome, began) = (ballot.outcome(), self.host.now());
        self.waves.lock().note_use(term, began);
        let voted = self.gather_votes(&mut locks.held, &outcome, goal).await;
        locks.used = voted.is_ok();
        if let Err(cause) = voted {
            tracing::debug!(?cause, ?term, "a vote is missing");
        }
        // If a vote is missing, the ballot is dropped here, which aborts the transaction.
        let proposed = voted.map(|votes| {
            let depends_on = votes.iter().filter_map(|vote| vote.0).collect();
            let logs = votes.into_iter().map(|vote| vote.1).collect();
            // A proposal that was lost with its connection would hold its shards up until it expired.
            self.peers.keep_telling(term.sequencer, Notice::Propose(ballot.propose(depends_on, logs)))
        });
        let (proposing, missing_vote) = match proposed {
            Ok(proposing) => (proposing.left_future(), None),
            Err(cause) => (pending().right_future(), Some(cause)),
        };

        let decision = tokio::select! {
            biased;
            decision = self.health.within_deadline(outcome.wait()) => decision,
            never = proposing => match never {},
        };
        let proof = Proof::of_commit(&outcome);
        self.sequencing.proclaim(outcome, locks.held.iter().map(|locked| locked.node).collect());
        decision.map_err(|cause| {
            let may_commit = goal == Goal::Commit && plan.parts.iter().any(|part| part.may_write());
            if may_commit || plan.sets_sequence() { Refusal::unknown(cause) } else { cause.into() }
        })?;
        if proof.is_some() {
            self.waves.lock().note_commit(self.host.now());
        }
        let results = merge(plan, locks.take_answers());
        match (proof, plan.goal) {
            (None, _) => Err(self.count_abort(missing_vote.unwrap_or(Cause::Rewound), term, began).into()),
            (Some(proof), Goal::Pin) => Ok(Reply::Pinned(
                proof.covers(results),
                locks.held.iter().map(|locked| locked.hold).collect(),
            )),
            (Some(proof), _) => Ok(Reply::Results(proof.covers(results))),
        }
    }

    /// Has every participant prepare. Returns what their votes say.
    async fn gather_votes(
        self: &Arc<Self>,
        held: &mut [Locked],
        outcome: &Outcome,
        goal: Goal,
    ) -> Result<Vec<Voted>, Cause> {
        let mut voters = Vec::from_iter(held.iter().map(|locked| locked.node));
        voters.sort();
        voters.dedup();
        let (txn, voters) = (outcome.txn(), Arc::<[_]>::from(voters));
        // Every lock's reply has brought its owner's clock, so this one stamp is above all that the parts ran on.
        let stamp = self.clock.stamp();
        let (usual, has_slow_voter) = (self.decisions.vote_deadline(), self.is_any_slow(&voters));
        let deadline = if has_slow_voter { self.decisions.allow_for_slow_voter() } else { usual };
        let vote = async |locked: &mut Locked| -> Result<Voted, Cause> {
            let Locked { node, hold, reached, .. } = *locked;
            let request =
                Request::Prepare { hold, txn, stamp, goal, reached, has_slow_voter, voters: voters.clone() };
            let mut call = pin!(self.peers.call(node, request));
            // Our deadline may be longer, but any participant lets a transaction expire by its own.
            let response = match self.host.timeout(VOTE_TIME * 3 / 4, &mut call).await {
                Some(response) => response,
                None => {
                    self.slow_at.lock().insert(node, self.host.now());
                    call.await
                }
            };
            match response.map_err(|_| Cause::Unreachable)?.result {
                // The part ran again and failed at another statement, but the other parts have already been told
                // how far the transaction got.
                Ok(Reply::Vote(Vote { rerun: Some(results), .. }))
                    if results.error.is_some()
                        && locked.results.error.is_some()
                        && results.answers.len() != locked.results.answers.len() =>
                {
                    Err(Cause::Rewound)
                }
                Ok(Reply::Vote(Vote { depends_on, stored, rerun })) => {
                    if let Some(results) = rerun {
                        locked.results = *results;
                    }
                    Ok((depends_on, (node, stored)))
                }
                Ok(Reply::Sealed(term)) => {
                    self.sequencing.hear_of_seal(term);
                    Err(Cause::Rewound)
                }
                Err(Refusal::Retry(cause, _)) => {
                    if cause == Cause::BucketSlow {
                        self.slow_at.lock().insert(node, self.host.now());
                    }
                    Err(cause)
                }
                _ => Err(Cause::Unreachable),
            }
        };
        // The busiest shard was locked last. It prepares first, so that it is released soonest.
        let votes = try_join_all(held.iter_mut().rev().map(vote));
        // The prepares that have been appended hold up their shards, so we do not wait for a voter that is lost.
        let given_up = async {
            let step = (usual / 12).min(host::TICK / 2);
            self.host.sleep(4 * step).await;
            for _ in 4..deadline.div_duration_f64(step).round() as u32 {
                if voters.iter().any(|&node| self.sequencing.is_past_waiting_for(node)) {
                    return Cause::Unreachable;
                }
                self.host.sleep(step).await;
            }
            Cause::BucketSlow
        };
        tokio::select! {
            biased;
            votes = votes => votes,
            cause = given_up => Err(cause),
            _ = outcome.wait() => Err(Cause::Rewound),
        }
    }

    fn count_abort(&self, cause: Cause, term: Term, began: Instant) -> Cause {
        if cause == Cause::Rewound
            && self.waves.lock().note_abort(term, began, self.host.now())
            && self.waves.lock().are_others_committing(self.host.now())
        {
            self.host.duty(self.sequencing.clone().move_on_from(term));
        }
        let label = match cause {
            Cause::Rewound => "another_abort",
            Cause::BucketSlow => "late_vote",
            _ => "lost_voter",
        };
        self.shared.metrics.aborts.get_or_create(&[("cause", label)]).inc();
        cause
    }

    fn is_any_slow(&self, voters: &[IncarnationId]) -> bool {
        let mut slow_at = self.slow_at.lock();
        slow_at.retain(|_, at| self.host.now() - *at < LATELY);
        voters.iter().any(|voter| slow_at.contains_key(voter))
    }
}

/// Notes how far each part got before the first error in the client's order. Each has run all that it could, but
/// a `setval` that comes after that error must have no effect. If no statement has failed, deferred triggers were reached too.
fn count_reached(plan: &Plan, held: &mut [Locked]) {
    let (mut answered, mut reached) = (vec![0; plan.parts.len()], vec![0; plan.parts.len()]);
    held.iter().for_each(|locked| answered[locked.part] = locked.results.answers.len());
    for &part in &plan.order {
        reached[part] += 1;
        if reached[part] > answered[part] {
            return held.iter_mut().for_each(|locked| locked.reached = reached[locked.part]);
        }
    }
}

/// The answers up to the first error in the client's order. A retried payment must hear
/// "duplicate key", whichever shard was locked first.
pub fn merge(plan: &Plan, mut parts: Vec<Results>) -> Results {
    let mut revised = None::<Box<crate::rpc::plan::Revised>>;
    for (query, answer) in parts.iter_mut().flat_map(Results::take_revised) {
        revised.get_or_insert_default().add(query, answer);
    }
    let mut parts =
        Vec::from_iter(parts.into_iter().map(|it| (it.answers.into_iter(), it.error, it.unanswered)));
    let mut merged = Results { answers: Vec::with_capacity(plan.order.len()), revised, ..Results::default() };
    for &part in &plan.order {
        let (answers, error, unanswered) = &mut parts[part];
        match answers.next() {
            Some(answer) => merged.answers.push(answer),
            None => return Results { error: error.take(), unanswered: unanswered.take(), ..merged },
        }
    }
    for (_, error, of_commit) in parts {
        merged.error = merged.error.or(error);
        of_commit.into_iter().for_each(|it| merged.add_unanswered(*it));
    }
    merged
}
