//! What one node knows of decisions, and which of them it is still waiting for.

use std::{
    collections::BTreeMap,
    mem,
    sync::{Arc, OnceLock},
    time::Duration,
};

use bucket::{Bucket, LONGEST_WAIT};
use host::{Host, Instant, Map, give_way};
use parking_lot::Mutex;
use tokio::sync::{Notify, SetOnce};

use super::{
    log::Sealed,
    message::{DecisionQuery, Proposal},
};
use crate::{
    names::{Decision, IncarnationId, Position, Term, TxnId},
    stored::Stored,
};

/// The shortest deadline for a vote. Other times in the life of a payment are shares or multiples of it.
pub const VOTE_TIME: Duration = Duration::from_millis(600);
/// A node gives its votes up at two thirds of the deadline, so this lets a log that takes 4 s still pay.
pub(super) const LONGEST_VOTE_DEADLINE: Duration = Duration::from_secs(6);

/// A node keeps its lease while its requests take up to 400 ms, and a vote can need three of them in a row: an upload,
/// the log's last write and its own.
const DEADLINE_OF_SLOW_VOTERS: Duration = Duration::from_millis(1500);
/// At the fastest clock that we allow for, the longest deadline is then about that of slow voters.
const MOST_STRETCH: u32 = 4;
/// They take about half a millisecond, most of it to free old versions.
const CALLBACKS_AT_ONCE: usize = 64;

/// The vote deadline while peers are prompt: time for the gap before a batch, and for a few retried PUTs.
pub(super) fn vote_deadline(bucket: &Bucket) -> Duration {
    // A vote may take several requests in a row. While they are failing, it needs the time to repeat each.
    let usual = usual_deadline(bucket);
    if bucket.needs_retries() { (5 * usual).min(LONGEST_VOTE_DEADLINE).max(usual) } else { usual }
}

/// After an overload, the usual estimate stays high for a hundred requests, and the mean for only a few.
pub(super) fn present_round_trip(bucket: &Bucket) -> Duration {
    bucket.round_trip().min(bucket.latency() * 5 / 2)
}

fn usual_deadline(bucket: &Bucket) -> Duration {
    let wanted = (present_round_trip(bucket) * 6 + bucket.fair_gap() * 3).max(VOTE_TIME);
    // By a clock that races, the longest is over within a short queue at the bucket, and the aborted payments would keep that
    // queue long. A slow clock at the bucket looks the same, so nothing is stretched that is within the cap.
    if wanted < LONGEST_VOTE_DEADLINE {
        return wanted;
    }
    LONGEST_VOTE_DEADLINE * bucket.clock_speed().min(MOST_STRETCH)
}

/// A handle on a transaction's decision, which may not be known yet.
#[derive(Clone)]
pub struct Outcome(Arc<Watched>);

struct Watched {
    txn: TxnId,
    decision: SetOnce<Decision>,
    since: Instant,
    voters: OnceLock<Voters>,
    noted_at: OnceLock<Position>,
}

/// The nodes whose logs have a transaction's prepares.
type Voters = Arc<[IncarnationId]>;

impl Outcome {
    pub fn txn(&self) -> TxnId {
        self.0.txn
    }

    pub fn get(&self) -> Option<Decision> {
        self.0.decision.get().copied()
    }

    /// When this node began to wait for the decision.
    fn since(&self) -> Instant {
        self.0.since
    }

    /// For a voter, so that its log can name the others.
    pub fn set_voters(&self, voters: Voters) {
        let _ = self.0.voters.set(voters);
    }

    pub(crate) fn voters(&self) -> &[IncarnationId] {
        self.0.voters.get().map_or(&[], |voters| voters)
    }

    /// The position of our log that first notes the decision.
    pub(crate) fn noted_at(&self) -> &OnceLock<Position> {
        &self.0.noted_at
    }

    pub async fn wait(&self) -> Decision {
        *self.0.decision.wait().await
    }
}

/// The right to propose a transaction, which only its coordinator has. Dropping the ballot unused aborts
/// the transaction.
pub struct Ballot {
    outcome: Outcome,
    /// Where to record the abort. This is `None` once the transaction has been proposed.
    decisions: Option<Arc<Decisions>>,
}

impl Ballot {
    pub fn outcome(&self) -> Outcome {
        self.outcome.clone()
    }

    /// Uses the ballot. Every participant must have voted, and `depends_on` holds the dependencies that
    /// they named.
    pub fn propose(mut self, depends_on: Vec<TxnId>, logs: Vec<(IncarnationId, Stored)>) -> Proposal {
        self.decisions = None;
        Proposal { txn: self.outcome.txn(), depends_on, logs }
    }
}

impl Drop for Ballot {
    fn drop(&mut self) {
        self.decisions.as_ref().inspect(|decisions| decisions.learn(self.outcome.txn(), Decision::Abort));
    }
}

struct InDoubt {
    outcome: Outcome,
    /// Whether we found the transaction in a dead node's log, so that it has been in doubt for longer than
    /// we have known of it.
    is_inherited: bool,
    callbacks: Vec<Callback>,
}

type Callback = Box<dyn FnOnce(Decision) + Send>;

#[derive(Default)]
struct Known {
    decisions: Map<TxnId, Decision>,
    sealed: Map<Term, Arc<Sealed>>,
    stored_below: Map<Term, Position>,
}

#[derive(Default)]
struct State {
    in_doubt: Map<TxnId, InDoubt>,
    /// The callbacks whose decisions have come, in that order.
    due: Vec<(Callback, Decision)>,
    /// Two generations of decisions, the newer first. Forgetting drops the older one whole.
    known: [Known; 2],
    aged_at: Instant,
    next_serial: u64,
    unused_serials: Vec<u64>,
    /// Until when the transactions in doubt may be waiting for a slow voter.
    patient_until: Instant,
    /// Until when a node may keep its lease however slow it is.
    overloaded_until: Instant,
}

impl State {
    fn deadline_of_slow_voters(&self, now: Instant) -> Duration {
        if now < self.overloaded_until { LONGEST_VOTE_DEADLINE } else { DEADLINE_OF_SLOW_VOTERS }
    }

    fn get(&self, txn: TxnId) -> Option<Decision> {
        let told = self.known.iter().find_map(|known| known.decisions.get(&txn).copied());
        told.or_else(|| Some(self.sealed(txn.term)?.committed.txns.decide(txn)))
    }

    fn sealed(&self, term: Term) -> Option<&Arc<Sealed>> {
        self.known.iter().find_map(|known| known.sealed.get(&term))
    }
}

pub struct Decisions {
    host: Host,
    bucket: Bucket,
    state: Mutex<State>,
    doubt: Notify,
    came_due: Notify,
    /// How long the slowest peer that still answers is given to do so.
    peer_patience: Mutex<Duration>,
}

/// Drops the callbacks that will never run, since they may keep their [`Decisions`] alive.
struct RunningCallbacks(Arc<Decisions>);

impl Drop for RunningCallbacks {
    fn drop(&mut self) {
        let mut state = self.0.state.lock();
        let waiting = Vec::from_iter(state.in_doubt.values_mut().map(|it| mem::take(&mut it.callbacks)));
        let due = mem::take(&mut state.due);
        drop((state, waiting, due));
    }
}

impl Decisions {
    pub fn new(host: &Host, bucket: &Bucket) -> Arc<Self> {
        let (host, bucket) = (host.clone(), bucket.clone());
        Arc::new(Self {
            host,
            bucket,
            state: Mutex::default(),
            doubt: Notify::new(),
            came_due: Notify::new(),
            peer_patience: Mutex::default(),
        })
    }

    /// How long a coordinator waits for prompt voters. Other waits for a decision are fractions or multiples of this.
    pub fn vote_deadline(&self) -> Duration {
        vote_deadline(&self.bucket).max(3 * *self.peer_patience.lock())
    }

    /// The same with no allowance for retries, which a node also needs after it was briefly cut off. Whatever keeps
    /// that node from holding up the others goes by this.
    fn prompt_deadline(&self) -> Duration {
        usual_deadline(&self.bucket).max(3 * *self.peer_patience.lock())
    }

    /// The bucket's round trip, which unlike its usual estimate falls soon after an overload.
    pub fn present_round_trip(&self) -> Duration {
        present_round_trip(&self.bucket)
    }

    /// How far a voter's own log may lag.
    pub fn tolerable_log_lag(&self) -> Duration {
        self.prompt_deadline() * 2 / 3
    }

    /// Lengthens the vote deadline while some peer needs this long to answer.
    pub fn allow_for_peers(&self, patience: Duration) {
        *self.peer_patience.lock() = patience;
    }

    /// How long a coordinator waits if a voter has lately been slow. For a while we then let no transaction expire
    /// sooner, since others will be built on that one.
    pub fn allow_for_slow_voter(&self) -> Duration {
        let (usual, now, mut state) = (self.vote_deadline(), self.host.now(), self.state.lock());
        let deadline = state.deadline_of_slow_voters(now);
        state.patient_until = now + 2 * deadline;
        usual.max(deadline)
    }

    /// The same for a voter's own log. An overload adds nothing to this, since a prompt log that begins to lag may be cut off.
    pub fn allow_for_own_slow_vote(&self) -> Duration {
        self.allow_for_slow_voter().min(DEADLINE_OF_SLOW_VOTERS)
    }

    /// Gives slow voters the longest deadline for a while, because none of them will be replaced. No transaction
    /// expires sooner, since even one among prompt nodes may be built on theirs.
    pub fn allow_for_overload(&self, lasts: Duration) {
        let (until, mut state) = (self.host.now() + lasts, self.state.lock());
        (state.overloaded_until, state.patient_until) = (until, until.max(state.patient_until));
    }

    /// How long one write may take, going by our own requests to the bucket: 200 ms at 20-80 ms.
    pub fn write_patience(&self) -> Duration {
        vote_deadline(&self.bucket) / 3
    }

    /// Whether a transaction is still in doubt after twice the time that resolving it should take.
    pub fn is_stalled(&self, outcome: &Outcome) -> bool {
        outcome.get().is_none() && self.host.now() - outcome.since() > self.vote_deadline() * 14 / 5
    }

    /// An id for a cross-shard transaction. `coordinator` must be this node.
    pub fn name(&self, term: Term, coordinator: IncarnationId) -> TxnId {
        let mut state = self.state.lock();
        let serial = state.unused_serials.pop().unwrap_or_else(|| {
            state.next_serial += 1;
            state.next_serial
        });
        TxnId { term, coordinator, serial }
    }

    /// For an id that has no ballot, and that nobody has prepared or ever will.
    pub fn take_back(&self, txn: TxnId) {
        self.state.lock().unused_serials.push(txn.serial);
    }

    /// Starts the transaction that we have given this [name](Self::name).
    pub fn begin(self: &Arc<Self>, txn: TxnId) -> Ballot {
        Ballot { outcome: self.watch(txn), decisions: Some(self.clone()) }
    }

    /// Returns a handle on the transaction's decision. If nobody tells us the decision in time, the
    /// resolver finds it.
    pub fn watch(&self, txn: TxnId) -> Outcome {
        let mut state = self.state.lock();
        if let Some(watched) = state.in_doubt.get(&txn) {
            return watched.outcome.clone();
        }
        let known = state.get(txn);
        let (decision, since, (voters, noted_at)) =
            (SetOnce::new_with(known), self.host.now(), Default::default());
        let outcome = Outcome(Arc::new(Watched { txn, decision, since, voters, noted_at }));
        if known.is_none() {
            let in_doubt = InDoubt { outcome: outcome.clone(), is_inherited: false, callbacks: Vec::new() };
            state.in_doubt.insert(txn, in_doubt);
            if state.in_doubt.len() == 1 {
                self.doubt.notify_one();
            }
        }
        outcome
    }

    /// Like [`Decisions::watch`], for a prepare in a dead node's log. The transaction is overdue at once.
    pub fn inherit(&self, txn: TxnId) -> Outcome {
        let outcome = self.watch(txn);
        self.state.lock().in_doubt.entry(txn).and_modify(|watched| watched.is_inherited = true);
        outcome
    }

    /// Records a final decision. If it contradicts one that we know, atomicity has already failed
    /// somewhere, and the node stops rather than act on either.
    pub fn learn(&self, txn: TxnId, decision: Decision) {
        let mut state = self.state.lock();
        let before = state.known[0].decisions.insert(txn, decision);
        assert!(before.is_none_or(|before| before == decision), "{txn:?} has two decisions");
        let Some(InDoubt { outcome, callbacks, .. }) = state.in_doubt.remove(&txn) else { return };
        // Whoever finds it no longer in doubt, and each callback, can then read it from the outcome.
        assert!(outcome.0.decision.set(decision).is_ok(), "{txn:?} was in doubt after its decision");
        self.make_due(&mut state, callbacks, decision);
    }

    /// Has [`Self::run_callbacks`] call back with the decision. It never does once our host has stopped.
    pub fn when_decided(&self, outcome: &Outcome, callback: impl FnOnce(Decision) + Send + 'static) {
        let (callback, mut state): (Callback, _) = (Box::new(callback), self.state.lock());
        match (outcome.get(), state.in_doubt.get_mut(&outcome.txn())) {
            _ if self.host.is_stopped() => {}
            (Some(decision), _) => self.make_due(&mut state, [callback], decision),
            (None, in_doubt) => in_doubt.expect("it is decided or in doubt").callbacks.push(callback),
        }
    }

    fn make_due(&self, state: &mut State, callbacks: impl IntoIterator<Item = Callback>, decision: Decision) {
        let was_idle = state.due.is_empty();
        state.due.extend(callbacks.into_iter().map(|callback| (callback, decision)));
        if was_idle && !state.due.is_empty() {
            self.came_due.notify_one();
        }
    }

    /// One stored list decides hundreds of transactions, so one task acts on them all. A callback may itself
    /// learn decisions, as an abort does of those that it dooms.
    pub fn run_callbacks(self: Arc<Self>) -> impl Future<Output = ()> {
        let running = RunningCallbacks(self);
        async move {
            let RunningCallbacks(this) = &running;
            loop {
                this.came_due.notified().await;
                let due = mem::take(&mut this.state.lock().due);
                for ((callback, decision), count) in due.into_iter().zip(1_usize..) {
                    callback(decision);
                    if count.is_multiple_of(CALLBACKS_AT_ONCE) {
                        give_way().await;
                    }
                }
            }
        }
    }

    /// Records that a term has stored the position before `end`. It must come before the commits that rest on it.
    pub fn hear(&self, term: Term, end: Position) {
        let mut state = self.state.lock();
        let known = state.known[0].stored_below.entry(term).or_default();
        *known = end.max(*known);
    }

    /// The most that we have lately [heard](Self::hear) of a term.
    pub fn stored_below(&self, term: Term) -> Position {
        let state = self.state.lock();
        state
            .known
            .iter()
            .filter_map(|known| known.stored_below.get(&term).copied())
            .max()
            .unwrap_or_default()
    }

    /// Records all the decisions of a sealed term. Returns how many of them we were waiting for.
    pub(super) fn learn_term(&self, term: Term, sealed: Arc<Sealed>) -> usize {
        self.hear(term, sealed.end);
        let mut state = self.state.lock();
        state.known[0].sealed.insert(term, sealed.clone());
        let awaited: Vec<_> = state.in_doubt.keys().copied().filter(|txn| txn.term == term).collect();
        drop(state);
        awaited.iter().for_each(|&txn| self.learn(txn, sealed.committed.txns.decide(txn)));
        awaited.len()
    }

    pub fn get(&self, txn: TxnId) -> Option<Decision> {
        self.state.lock().get(txn)
    }

    pub fn is_sealed(&self, term: Term) -> bool {
        self.state.lock().sealed(term).is_some()
    }

    pub(crate) fn sealed(&self, term: Term) -> Option<Arc<Sealed>> {
        self.state.lock().sealed(term).cloned()
    }

    /// The transactions without a decision, and how long we have waited for each.
    pub fn in_doubt(&self) -> Vec<(TxnId, Duration)> {
        let (now, state) = (self.host.now(), self.state.lock());
        state.in_doubt.iter().map(|(&txn, watched)| (txn, now - watched.outcome.since())).collect()
    }

    pub(super) async fn some_in_doubt(&self) {
        if self.state.lock().in_doubt.is_empty() {
            self.doubt.notified().await;
        }
    }

    /// Builds a query for each term in which a decision is late. If `is_lost` says that the sequencer or
    /// the coordinator is dead, we ask without waiting.
    /// A late transaction is to expire as soon as its coordinator `is_unresponsive`, or a voter while the deadline is long.
    pub(super) fn queries(
        &self,
        is_lost: impl Fn(IncarnationId) -> bool,
        is_unresponsive: impl Fn(IncarnationId) -> bool,
    ) -> Vec<DecisionQuery> {
        let (deadline, late_after) = (self.vote_deadline(), self.prompt_deadline() * 2 / 5);
        let (now, mut state) = (self.host.now(), self.state.lock());
        let deadline = if now < state.patient_until {
            deadline.max(state.deadline_of_slow_voters(now))
        } else {
            deadline
        };
        // An answer waits for two writes at most. Whoever asks later than that must go to the bucket.
        if now - state.aged_at > 2 * LONGEST_WAIT {
            (state.known[1], state.aged_at) = (mem::take(&mut state.known[0]), now);
        }
        let mut queries = BTreeMap::new();
        for (&txn @ TxnId { term, .. }, InDoubt { outcome, is_inherited, .. }) in &state.in_doubt {
            let waited = now - outcome.since();
            let is_late = waited > late_after;
            let is_orphaned = is_lost(txn.coordinator) || (is_late && is_unresponsive(txn.coordinator));
            let is_overdue = waited > deadline || *is_inherited || is_orphaned;
            // Only that voter could tell us that what its vote depends on has aborted.
            let is_stranded = || is_late && outcome.voters().iter().any(|&voter| is_unresponsive(voter));
            let is_overdue = is_overdue || (now < state.patient_until && is_stranded());
            if is_overdue || is_late || is_lost(term.sequencer) {
                let new = || DecisionQuery { term, late: Vec::new(), overdue: Vec::new() };
                let query = queries.entry(term).or_insert_with(new);
                if is_overdue { &mut query.overdue } else { &mut query.late }.push(txn);
            }
        }
        queries.into_values().collect()
    }
}
