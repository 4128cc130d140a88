//! The transactions that this node coordinates, from their prepares to their decisions.
//!
//! That takes two writes to the bucket, by when a task and its timers would have left the processor's cache. So a ballot
//! is only an entry here, which each vote changes as it is read, and its decision ends. One sweep looks after the few
//! that are late.
//!
//! Nothing here can be canceled. Until it is proposed, a ballot may be given up, and that aborts it. After that only a
//! decision can say what happened, and to stop waiting for one is an unknown outcome.

mod offers;

use std::{convert::Infallible, mem, sync::Arc, time::Duration};

use futures::future::BoxFuture;
use host::{Host, Instant, Map, TICK, Work};
use parking_lot::Mutex;
use protocol::{Ballot, Clock, Decisions, IncarnationId, Outcome, Stored, Term, TxnId, VOTE_TIME};

pub use self::offers::Agreed;
use super::{locking::Locked, sequencing::Sequencing, waves::Waves};
use crate::{
    health::Health,
    metrics::Awaited,
    proof::Proof,
    rpc::{
        call::{CallError, Callback},
        message::{Notice, Reply, Request, Response, Vote},
        peers::Peers,
        plan::{Goal, Plan, Results},
        refusal::{Cause, Refusal},
    },
    shared::{Context, Shared},
    times::LATELY,
};

/// A ballot's age is counted in looks at it and not by the clock, so that a pause of our own is not held against a voter.
const LOOK_EVERY: Duration = TICK.checked_div(2).unwrap();
/// Nearly all have ended by then.
const FIRST_LOOK: Duration = LOOK_EVERY.saturating_mul(4);
/// A sweep passes over every ballot, so it serves all that come due within this.
const SWEEP_EVERY: Duration = Duration::from_millis(10);

/// One transaction.
struct Open {
    plan: Arc<Plan>,
    /// A transaction that has failed is rolled back, whatever its plan's goal.
    goal: Goal,
    outcome: Outcome,
    held: Vec<Locked>,
    stage: Stage,
    began: Instant,
    /// When its last vote so far came.
    voted_at: Instant,
    /// How long it waits for its votes.
    patience: Duration,
    age: Duration,
    on_end: Box<dyn FnOnce(Result<Reply, Refusal>) + Send>,
}

enum Stage {
    /// With a place for each lock's vote.
    Voting(Ballot, Vec<Option<Voted>>),
    /// Once polled, this sends the proposal again whenever the connection to the sequencer has been replaced.
    Proposed(BoxFuture<'static, Infallible>),
    Over,
}

/// The undecided transaction that a prepare depends on, and where that prepare is stored.
type Voted = (Option<TxnId>, (IncarnationId, Stored));

#[derive(Default)]
struct Table {
    /// By serial, each with when the sweep is to look at it.
    open: Map<u64, (Instant, Box<Open>)>,
    is_swept: bool,
}

pub struct Ballots {
    shared: Arc<Shared>,
    host: Host,
    me: IncarnationId,
    clock: Arc<Clock>,
    decisions: Arc<Decisions>,
    health: Arc<Health>,
    peers: Arc<Peers>,
    sequencing: Arc<Sequencing>,
    table: Mutex<Table>,
    /// When each node's vote was last slow.
    slow_at: Mutex<Map<IncarnationId, Instant>>,
    waves: Mutex<Waves>,
}

impl Ballots {
    pub fn new(
        cx: &Context,
        health: &Arc<Health>,
        peers: &Arc<Peers>,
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
            table: Mutex::default(),
            slow_at: Mutex::default(),
            waves: Mutex::default(),
        })
    }

    /// Has every participant prepare. `on_end` is called once, in whichever task learns the result.
    pub fn open(
        self: &Arc<Self>,
        plan: Arc<Plan>,
        mut held: Vec<Locked>,
        agreed: Agreed,
        on_end: impl FnOnce(Result<Reply, Refusal>) + Send + 'static,
    ) {
        let has_failed = held.iter().any(|locked| locked.results.error.is_some());
        // A transaction that failed still prepares, with no changes, because its answers must be true of one moment.
        let goal = if has_failed && plan.goal == Goal::Commit { Goal::Rollback } else { plan.goal };
        if let Some(reached) = count_reached(&plan, &held) {
            held.iter_mut().for_each(|locked| locked.reached = reached[locked.part]);
        }
        let mut voters = Vec::from_iter(held.iter().map(|locked| locked.node));
        voters.sort();
        voters.dedup();
        let began = self.host.now();
        let (txn, stamp, has_slow_voter) = match agreed {
            Agreed::Stamp { txn, stamp, has_slow_voter } => (txn, stamp, has_slow_voter),
            Agreed::Nothing(remainder) => {
                let Some(term) = self.sequencing.term().filter(|&it| self.sequencing.is_usable(it)) else {
                    self.release(&held);
                    return on_end(Err(Cause::Rewound.into()));
                };
                // Every lock's reply has brought its owner's clock, so this one stamp is above all that the parts ran on.
                let stamp = self.clock.stamp_with(remainder);
                (self.decisions.name(term, self.me), stamp, self.is_any_slow(&voters, began))
            }
        };
        let ballot = self.decisions.begin(txn);
        self.waves.lock().note_use(txn.term, began);
        let (outcome, voters) = (ballot.outcome(), Arc::<[_]>::from(voters));
        let patience = match has_slow_voter {
            true => self.decisions.allow_for_slow_voter(),
            false => self.decisions.vote_deadline(),
        };
        let locks = Vec::from_iter(held.iter().map(|locked| (locked.node, locked.hold, locked.reached)));
        let (stage, on_end) = (Stage::Voting(ballot, vec![None; held.len()]), Box::new(on_end));
        let age = Duration::ZERO;
        self.insert(Open {
            plan,
            goal,
            outcome: outcome.clone(),
            held,
            stage,
            began,
            voted_at: began,
            patience,
            age,
            on_end,
        });

        // The busiest shard was locked last. It prepares first, so that it is released soonest.
        for (lock, (node, hold, reached)) in locks.into_iter().enumerate().rev() {
            if outcome.get().is_none() {
                let voters = voters.clone();
                let request = Request::Prepare { hold, txn, stamp, goal, reached, has_slow_voter, voters };
                self.ask_for_vote(&outcome, lock, node, request);
            }
        }
        let this = self.clone();
        self.decisions.when_decided(&outcome, move |_| {
            if let Some(open) = this.remove(txn) {
                this.end(*open, Cause::Rewound);
            }
        });
    }

    fn insert(self: &Arc<Self>, open: Open) {
        let (serial, entry) = (open.outcome.txn().serial, (open.began + FIRST_LOOK, Box::new(open)));
        let mut table = self.table.lock();
        table.open.insert(serial, entry);
        if !mem::replace(&mut table.is_swept, true) {
            drop(table);
            self.host.spawn(self.clone().keep_sweeping());
        }
    }

    /// Whoever gets it must end it.
    fn remove(&self, txn: TxnId) -> Option<Box<Open>> {
        self.table.lock().open.remove(&txn.serial).map(|(_, open)| open)
    }

    fn ask_for_vote(self: &Arc<Self>, outcome: &Outcome, lock: usize, node: IncarnationId, request: Request) {
        let (this, txn) = (self.clone(), outcome.txn());
        let callback = Callback::new(move |response| this.hear_vote(txn, lock, node, response));
        let Some((request, callback)) = self.peers.call_back(node, request, callback) else { return };
        // The connection that brought the lock has gone, and there may soon be another.
        let (peers, outcome) = (self.peers.clone(), outcome.clone());
        self.host.duty(async move {
            tokio::select! {
                biased;
                _ = outcome.wait() => {}
                response = peers.call(node, request) => callback.call(response),
            }
        });
    }

    fn hear_vote(&self, txn: TxnId, lock: usize, node: IncarnationId, response: Result<Response, CallError>) {
        let vote = match response.map(|it| it.result) {
            Ok(Ok(Reply::Vote(vote))) => Ok(vote),
            Ok(Ok(Reply::Sealed(term))) => {
                self.sequencing.hear_of_seal(term);
                Err(Cause::Rewound)
            }
            Ok(Err(Refusal::Retry(cause, _))) => Err(cause),
            _ => Err(Cause::Unreachable),
        };
        let mut table = self.table.lock();
        let Some((_, open)) = table.open.get_mut(&txn.serial) else { return };
        let Err(cause) = vote.and_then(|vote| self.count_vote(open, lock, vote)) else { return };
        let (_, open) = table.open.remove(&txn.serial).expect("we have just had it");
        drop(table);
        if cause == Cause::BucketSlow {
            self.slow_at.lock().insert(node, self.host.now());
        }
        self.end(*open, cause);
    }

    /// Proposes the transaction if this was the last.
    fn count_vote(
        &self,
        open: &mut Open,
        lock: usize,
        Vote { depends_on, stored, rerun }: Vote,
    ) -> Result<(), Cause> {
        let Stage::Voting(_, votes) = &mut open.stage else { unreachable!("each lock has one vote") };
        let locked = &mut open.held[lock];
        if let Some(results) = rerun {
            // The part ran again and failed at another statement, but the other parts have already been told
            // how far the transaction got.
            if results.error.is_some()
                && locked.results.error.is_some()
                && results.answers.len() != locked.results.answers.len()
            {
                return Err(Cause::Rewound);
            }
            locked.results = *results;
        }
        open.voted_at = self.host.now();
        votes[lock] = Some((depends_on, (locked.node, stored)));
        if votes.iter().all(Option::is_some)
            && let Stage::Voting(ballot, votes) = mem::replace(&mut open.stage, Stage::Over)
        {
            let depends_on = votes.iter().flatten().filter_map(|vote| vote.0).collect();
            let proposal = ballot.propose(depends_on, votes.iter().flatten().map(|vote| vote.1).collect());
            let sequencer = proposal.txn.term.sequencer;
            open.stage =
                Stage::Proposed(Box::pin(self.peers.keep_telling(sequencer, Notice::Propose(proposal))));
        }
        Ok(())
    }

    /// Runs for as long as any ballot is open. Those that are left when our host stops get one last look.
    async fn keep_sweeping(self: Arc<Self>) {
        let mut pause = FIRST_LOOK;
        loop {
            let has_stopped = self.host.timeout(pause, self.host.stopped()).await.is_some();
            let (now, mut late) = (self.host.now(), Vec::new());
            let next = {
                let mut table = self.table.lock();
                let is_due = |look_at: Instant| has_stopped || look_at <= now;
                late.extend(
                    table.open.iter().filter(|(_, it)| is_due(it.0)).map(|(_, it)| it.1.outcome.txn()),
                );
                let next =
                    table.open.values().map(|it| if is_due(it.0) { now + LOOK_EVERY } else { it.0 }).min();
                table.is_swept = next.is_some();
                next
            };
            late.into_iter().for_each(|txn| self.look_at(txn, now));
            let Some(next) = next else { return };
            pause = (next - now).max(SWEEP_EVERY);
        }
    }

    fn look_at(self: &Arc<Self>, txn: TxnId, now: Instant) {
        let mut table = self.table.lock();
        let Some((look_at, open)) = table.open.get_mut(&txn.serial) else { return };
        (*look_at, open.age) = (now + LOOK_EVERY, (open.age + LOOK_EVERY).max(FIRST_LOOK));
        let missing_vote = match &open.stage {
            Stage::Voting(_, votes) => match self.why_give_up(open, votes, now) {
                None => return,
                cause => cause,
            },
            _ => None,
        };
        let (_, open) = table.open.remove(&txn.serial).expect("we have just had it");
        drop(table);
        match missing_vote {
            Some(cause) => self.end(*open, cause),
            None => self.host.spawn_for(Work::Payments, self.clone().await_late_decision(open)),
        }
    }

    fn why_give_up(&self, open: &Open, votes: &[Option<Voted>], now: Instant) -> Option<Cause> {
        // Our patience may be longer, but any participant lets a transaction expire by its own.
        if open.age >= VOTE_TIME * 3 / 4 && open.age - LOOK_EVERY < VOTE_TIME * 3 / 4 {
            let slow = open.held.iter().zip(votes).filter(|(_, vote)| vote.is_none());
            self.slow_at.lock().extend(slow.map(|(locked, _)| (locked.node, now)));
        }
        // The prepares that have been appended hold up their shards, so we do not wait for a voter that is lost.
        let is_lost = |locked: &Locked| self.sequencing.is_past_waiting_for(locked.node);
        if self.host.is_stopped() {
            Some(Cause::Fenced)
        } else if open.age + LOOK_EVERY / 2 > open.patience {
            Some(Cause::BucketSlow)
        } else {
            open.held.iter().any(is_lost).then_some(Cause::Unreachable)
        }
    }

    async fn await_late_decision(self: Arc<Self>, mut open: Box<Open>) {
        let Stage::Proposed(proposing) = &mut open.stage else { unreachable!("it has all its votes") };
        // A proposal that was lost with its connection would hold its shards up until it expired.
        let decision = tokio::select! {
            biased;
            decision = self.health.within_deadline(open.outcome.wait()) => decision,
            never = proposing => match never {},
        };
        match decision {
            Ok(_) => self.end(*open, Cause::Rewound),
            Err(cause) => {
                let Open { plan, goal, outcome, held, on_end, .. } = *open;
                self.sequencing.proclaim(outcome, held.iter().map(|locked| locked.node).collect());
                let may_commit = goal == Goal::Commit && plan.parts.iter().any(|part| part.may_write());
                on_end(Err(if may_commit || plan.sets_sequence() {
                    Refusal::unknown(cause)
                } else {
                    cause.into()
                }));
            }
        }
    }

    /// For one that has its decision, or has not been proposed. If it has aborted or does so here, that is for this `cause`.
    fn end(&self, Open { plan, outcome, mut held, stage, began, voted_at, on_end, .. }: Open, cause: Cause) {
        let (term, is_vote_missing) = (outcome.txn().term, matches!(stage, Stage::Voting(..)));
        // If a vote is missing, this drops the ballot, which aborts the transaction.
        drop(stage);
        assert!(outcome.get().is_some(), "{:?} may yet commit", outcome.txn());
        let proof = Proof::of_commit(&outcome);
        self.sequencing.proclaim(outcome, held.iter().map(|locked| locked.node).collect());
        if is_vote_missing {
            tracing::debug!(?cause, ?term, "a vote is missing");
            self.release(&held);
        }
        let Some(proof) = proof else { return on_end(Err(self.count_abort(cause, term, began).into())) };
        let now = self.host.now();
        self.waves.lock().note_commit(now);
        self.shared.metrics.waited(Awaited::Votes, voted_at - began);
        self.shared.metrics.waited(Awaited::Decision, now - voted_at);
        held.sort_by_key(|locked| locked.part);
        let results =
            proof.covers(merge(&plan, held.iter_mut().map(|it| mem::take(&mut it.results)).collect()));
        on_end(Ok(match plan.goal {
            Goal::Pin => Reply::Pinned(results, held.iter().map(|locked| locked.hold).collect()),
            _ => Reply::Results(results),
        }));
    }

    fn release(&self, held: &[Locked]) {
        held.iter().for_each(|locked| self.peers.tell(locked.node, Notice::Release(locked.hold)));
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

    fn is_any_slow(&self, voters: &[IncarnationId], now: Instant) -> bool {
        let mut slow_at = self.slow_at.lock();
        slow_at.retain(|_, at| now - *at < LATELY);
        voters.iter().any(|voter| slow_at.contains_key(voter))
    }
}

/// How far each part got before the first error in the client's order. Each has run all that it could, but
/// a `setval` that comes after that error must have no effect. If no statement has failed, deferred triggers were reached too.
fn count_reached(plan: &Plan, held: &[Locked]) -> Option<Vec<usize>> {
    held.iter().find(|locked| locked.results.error.is_some())?;
    let (mut answered, mut reached) = (vec![usize::MAX; plan.parts.len()], vec![0; plan.parts.len()]);
    held.iter().for_each(|locked| answered[locked.part] = locked.results.answers.len());
    for &part in &plan.order {
        reached[part] += 1;
        if reached[part] > answered[part] {
            return Some(reached);
        }
    }
    None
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
