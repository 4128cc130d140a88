//! The sequencer lists proposals in a term's log, which is the only way for a transaction to commit.
//!
//! No other node lists anything in that term, and a restarted sequencer never resumes it. So the sequencer
//! can abort a transaction just by remembering never to list it, with no write to the bucket.
//!
//! It tells of a commit only once two stored objects list it. If the bucket lost the only one, whoever sealed the term
//! would abort a payment that another voter had heard of and kept. For the same reason its last stored object counts
//! neither in how far it says that the term is stored, nor in how far ahead it writes.

use std::{collections::VecDeque, mem, sync::Arc, time::Duration};

use bucket::{Bucket, Class, Created};
use host::{Host, Instant, Map, Set};
use parking_lot::Mutex;
use tokio::sync::Notify;

use super::{
    decisions::{LONGEST_VOTE_DEADLINE, present_round_trip, vote_deadline},
    log::{self, List, WINDOW},
    message::{DecisionQuery, DecisionReport, Proposal},
    set::TxnSet,
};
use crate::{
    keys,
    names::{Decision, IncarnationId, Position, Term, TxnId},
    pacer::{Pace, Pacer},
    signpost,
    stored::Stored,
    tuning::Tuning,
};

/// We keep the open term and the one before it, because proposals for the older one may still arrive.
const TERMS_KEPT: usize = 2;
/// A new term starts beyond this many coordinators, or voters. Each takes about 20 bytes of every object, and every
/// restart of a node adds one.
const MOST_COORDINATORS: usize = 2048;

/// A repeated PUT can bring a trimmed object back, so each trim looks this many positions below the last. One that comes
/// later still goes when our log is collected.
const TRIMMED_AGAIN: u64 = 512;

type Announce = Box<dyn Fn(TxnId, Decision, Position) + Send + Sync>;

/// What a sequencer's terms share.
struct Context {
    host: Host,
    bucket: Bucket,
    tuning: Tuning,
    announce: Announce,
}

pub struct Sequencer {
    context: Arc<Context>,
    me: IncarnationId,
    /// Oldest first.
    terms: Mutex<VecDeque<Arc<TermWriter>>>,
}

impl Sequencer {
    /// `announce` is called with each decision and how far its term is stored, and should pass them to
    /// the transaction's coordinator.
    pub fn new(host: &Host, bucket: &Bucket, me: IncarnationId, tuning: &Tuning, announce: Announce) -> Self {
        let (host, bucket, tuning) = (host.clone(), bucket.for_class(Class::Commit), tuning.clone());
        Self { context: Arc::new(Context { host, bucket, tuning, announce }), me, terms: Mutex::default() }
    }

    /// Returns the term for new transactions, or `None` if there are no more numbers. Its number is at least
    /// `least`. A caller that knows that our term has been sealed asks for a higher number.
    pub fn open_term(&self, least: u64) -> Option<Term> {
        let mut terms = self.terms.lock();
        let last = terms.back();
        if let Some(writer) = last.filter(|writer| writer.has_room() && writer.term.number >= least) {
            return Some(writer.term);
        }
        let unused = last.map_or(Some(0), |writer| writer.term.number.checked_add(1))?;
        let term = Term { number: unused.max(least), sequencer: self.me };
        assert!(last.is_none_or(|writer| writer.term < term), "{term:?} would be started twice");
        terms.push_back(TermWriter::start(&self.context, term));
        if terms.len() > TERMS_KEPT {
            terms.pop_front().inspect(|oldest| oldest.end());
        }
        Some(term)
    }

    /// Our last term, if we have met its seals.
    pub fn sealed_term(&self) -> Option<Term> {
        // Nothing else ends a term before the next has begun.
        self.terms.lock().back().filter(|writer| writer.state.lock().has_ended).map(|writer| writer.term)
    }

    pub fn newest_term(&self) -> Option<Term> {
        self.terms.lock().back().map(|writer| writer.term)
    }

    pub fn propose(&self, proposal: Proposal) {
        self.writer(proposal.txn.term).inspect(|writer| writer.propose(proposal));
    }

    /// How long it takes us to store a decision, at least. We do not judge this figure, because a node whose
    /// requests slow down gradually takes that for normal. Each observer compares it with its own.
    pub fn lag(&self) -> Duration {
        let Context { host, bucket, .. } = &*self.context;
        let oldest = self.terms.lock().iter().filter_map(|writer| writer.oldest_unstored()).min();
        oldest.map_or(Duration::ZERO, |listed_at| host.now() - listed_at).max(present_round_trip(bucket))
    }

    pub fn report(&self, query: DecisionQuery) -> DecisionReport {
        let Some(writer) = self.writer(query.term) else {
            return DecisionReport { decided: Vec::new(), stored_below: Position(0), has_ended: true };
        };
        let (decided, has_ended) = writer.decide(query);
        let stored_below = writer.state.lock().stored_twice_below;
        DecisionReport { decided, stored_below, has_ended }
    }

    /// Expires the proposals that wait for a transaction whose coordinator `is_lost`. If that node had all of its shards,
    /// nobody else would ask about it, and they would wait out their own deadlines.
    pub fn expire_orphans(&self, term: Term, is_lost: impl Fn(IncarnationId) -> bool) {
        let Some(writer) = self.writer(term) else { return };
        let mut awaited = Vec::from_iter(writer.state.lock().waiting.iter().flat_map(Map::keys).copied());
        awaited.retain(|txn| is_lost(txn.coordinator));
        let mut state = writer.state.lock();
        for earlier in awaited {
            let waiting = state.waiting.each_mut().map(|waiting| waiting.remove(&earlier));
            for proposal in waiting.into_iter().flatten().flatten() {
                state.decide(proposal.txn, true);
            }
        }
    }

    /// Those of `txns` that are not listed at this moment. `None` unless they all belong to one term of ours.
    /// The answer is true even if the term has been sealed, because nobody else ever lists anything in it.
    pub fn unlisted(&self, mut txns: Vec<TxnId>) -> Option<Vec<TxnId>> {
        let writer =
            self.writer(txns.first()?.term).filter(|it| txns.iter().all(|txn| txn.term == it.term))?;
        let state = writer.state.lock();
        txns.retain(|&txn| !state.listed.contains(txn));
        Some(txns)
    }

    /// Lists nothing more for which `voter` has voted, and returns what its listed votes have said of its log.
    /// `None` if the term is not one that we have kept.
    pub fn dismiss(&self, term: Term, voter: IncarnationId) -> Option<Stored> {
        let writer = self.writer(term)?;
        let mut state = writer.state.lock();
        state.dismissed.insert(voter);
        Some(state.listed.says_of(voter))
    }

    /// Whether more proposals are likely, so that leaving now would abort some transactions.
    pub fn is_in_use(&self) -> bool {
        let since = |at| self.context.host.now() - at < vote_deadline(&self.context.bucket) / 2;
        self.terms.lock().iter().any(|writer| writer.state.lock().sent_at.is_some_and(since))
    }

    fn writer(&self, term: Term) -> Option<Arc<TermWriter>> {
        self.terms.lock().iter().find(|writer| writer.term == term).cloned()
    }
}

/// A transaction that is listed, and not yet known to be in two stored objects.
struct Unstored {
    txn: TxnId,
    first_position: Position,
    listed_at: Instant,
}

#[derive(Default)]
struct State {
    listed: List,
    committed: TxnSet,
    expired: TxnSet,
    /// The voters whose logs have been sealed. Recovery has checked those only against the votes that were listed by then.
    dismissed: Set<IncarnationId>,
    /// Oldest first.
    unstored: VecDeque<Unstored>,
    /// Proposals that wait for a dependency to be listed, keyed by that dependency. There are two
    /// generations, and the older one is dropped in time, because an aborted dependency is never listed.
    waiting: [Map<TxnId, Vec<Proposal>>; 2],
    waiting_aged_at: Instant,
    next: Position,
    /// The position after the highest that is known to be stored.
    stored_below: Position,
    /// The same for the second highest.
    stored_twice_below: Position,
    sent_at: Option<Instant>,
    pacer: Pacer,
    has_ended: bool,
}

impl State {
    fn is_in_window(&self) -> bool {
        self.next.0 < self.stored_twice_below.0 + WINDOW
    }

    /// Lists a proposal if all that it depends on is listed, and then does the same for the proposals that were
    /// waiting for it. That fixes its place in the order. It commits only in [`TermWriter::stored`].
    fn list(&mut self, proposal: Proposal, now: Instant) {
        let mut proposals = vec![proposal];
        while let Some(proposal @ Proposal { txn, .. }) = proposals.pop() {
            if self.listed.contains(txn) || self.expired.contains(txn) {
                continue;
            }
            if proposal.logs.iter().any(|(voter, _)| self.dismissed.contains(voter)) {
                self.expired.insert(txn);
                continue;
            }
            let missing = proposal.depends_on.iter().find(|&&earlier| !self.listed.contains(earlier));
            if let Some(&earlier) = missing {
                self.waiting[0].entry(earlier).or_default().push(proposal);
                continue;
            }
            self.listed.txns.insert(txn);
            for (log, stored) in proposal.logs {
                let known = self.listed.logs.entry(log).or_default();
                *known = stored.max(*known);
            }
            self.unstored.push_back(Unstored { txn, first_position: self.next, listed_at: now });
            proposals.extend(self.waiting.iter_mut().filter_map(|waiting| waiting.remove(&txn)).flatten());
        }
    }

    /// The decision for `txn`, if it has one. An overdue transaction expires here unless it is listed. A
    /// listed one stays undecided until its objects are stored, because their PUTs may land at any time.
    fn decide(&mut self, txn: TxnId, is_overdue: bool) -> Option<Decision> {
        if self.committed.contains(txn) {
            return Some(Decision::Commit);
        } else if self.listed.contains(txn) {
            return None;
        } else if is_overdue || self.has_ended {
            self.expired.insert(txn);
        }
        self.expired.contains(txn).then_some(Decision::Abort)
    }
}

struct TermWriter {
    context: Arc<Context>,
    term: Term,
    state: Mutex<State>,
    work: Notify,
    grew: Notify,
}

impl TermWriter {
    fn start(context: &Arc<Context>, term: Term) -> Arc<Self> {
        let (work, grew) = (Notify::new(), Notify::new());
        let pacer = Pacer::new(context.tuning.batch_window, Pace::OF_A_TERM);
        let state = Mutex::new(State { pacer, ..State::default() });
        let writer = Arc::new(Self { context: context.clone(), term, state, work, grew });
        context.host.duty(writer.clone().write());
        context.host.duty(writer.clone().trim());
        writer
    }

    /// Whether the term can take new transactions. Each object carries every gap that an abort has left, so
    /// a term cannot go on for ever.
    fn has_room(&self) -> bool {
        let state = self.state.lock();
        !state.has_ended
            && state.listed.txns.gaps() + state.expired.gaps() <= self.context.tuning.gaps_per_term
            && state.listed.txns.coordinators().max(state.listed.logs.len()) <= MOST_COORDINATORS
    }

    /// When the oldest transaction that we may yet commit was listed.
    fn oldest_unstored(&self) -> Option<Instant> {
        let state = self.state.lock();
        state.unstored.front().filter(|_| !state.has_ended).map(|oldest| oldest.listed_at)
    }

    fn end(&self) {
        self.state.lock().has_ended = true;
        self.work.notify_one();
        self.grew.notify_one();
    }

    fn propose(&self, proposal: Proposal) {
        let (now, txn, mut state) = (self.context.host.now(), proposal.txn, self.state.lock());
        if state.has_ended {
            let (decision, end) = (state.decide(txn, true), state.stored_twice_below);
            drop(state);
            return decision.into_iter().for_each(|decision| (self.context.announce)(txn, decision, end));
        }
        if now - state.waiting_aged_at > LONGEST_VOTE_DEADLINE {
            (state.waiting[1], state.waiting_aged_at) = (mem::take(&mut state.waiting[0]), now);
        }
        let was_idle = state.unstored.back().is_none_or(|last| last.first_position < state.next);
        state.list(proposal, now);
        if was_idle {
            self.work.notify_one();
        }
    }

    /// Also says whether the term has ended.
    fn decide(&self, DecisionQuery { late, overdue, .. }: DecisionQuery) -> (Vec<(TxnId, Decision)>, bool) {
        let mut state = self.state.lock();
        let asked =
            late.into_iter().map(|txn| (txn, false)).chain(overdue.into_iter().map(|txn| (txn, true)));
        let asked = asked.filter(|(txn, _)| txn.term == self.term);
        let decided =
            asked.filter_map(|(txn, is_overdue)| Some((txn, state.decide(txn, is_overdue)?))).collect();
        (decided, state.has_ended)
    }

    async fn write(self: Arc<Self>) {
        let Context { host, bucket, .. } = &*self.context;
        loop {
            let due = {
                let state = self.state.lock();
                if state.has_ended {
                    return;
                }
                state.unstored.back().filter(|_| state.is_in_window()).map(|last| match state.sent_at {
                    // Its second copy is due. Under load that goes with the next transactions, and otherwise at once.
                    Some(sent_at) if last.first_position.next() == state.next => {
                        let is_alone = last.first_position <= state.stored_below;
                        if is_alone { sent_at } else { state.pacer.next_send(bucket) }
                    }
                    // There is nothing new to list, but the last PUT may be hanging. We hedge it by writing
                    // the next position.
                    Some(sent_at) if last.first_position < state.next => {
                        state.pacer.next_send(bucket).max(sent_at + bucket.round_trip() * 3 / 2)
                    }
                    _ => state.pacer.next_send(bucket),
                })
            };
            match (due, host.now()) {
                (None, _) => self.work.notified().await,
                (Some(due), now) if now < due => drop(host.timeout(due - now, self.work.notified()).await),
                (Some(_), now) => self.send(now),
            }
        }
    }

    /// Starts the PUT of the next position.
    fn send(self: &Arc<Self>, now: Instant) {
        let mut state = self.state.lock();
        let position = state.next;
        assert!(state.is_in_window(), "a write this far ahead could pass the seals");
        (state.next, state.sent_at) = (position.next(), Some(now));
        let (writer, body) = (self.clone(), log::encode(self.term, position, &state.listed));
        self.context.host.duty(async move {
            match writer.context.bucket.create(&keys::decision(writer.term, position), body).await {
                Created::Ours => writer.stored(position, now),
                Created::Taken(_) => writer.end(),
            }
        });
        let new = state.unstored.iter().rev().take_while(|it| it.first_position == position).count();
        state.pacer.sent(now, new);
    }

    /// The commit rule. The bucket has stored `position`, which committed every transaction that was listed by
    /// the time it was sent. Here we only learn of that, and pass on those that another stored object lists too.
    fn stored(&self, position: Position, sent_at: Instant) {
        let (mut state, mut committed) = (self.state.lock(), Vec::new());
        assert!(position < state.next, "{position:?} was never sent");
        state.pacer.stored(self.context.host.now() - sent_at);
        let twice_below = state.stored_twice_below.max(state.stored_below.min(position.next()));
        let end = state.stored_below.max(position.next());
        (state.stored_twice_below, state.stored_below) = (twice_below, end);
        while let Some(Unstored { txn, .. }) =
            state.unstored.pop_front_if(|it| it.first_position < twice_below)
        {
            state.committed.insert(txn);
            committed.push(txn);
        }
        drop(state);
        committed.into_iter().for_each(|txn| (self.context.announce)(txn, Decision::Commit, twice_below));
        self.work.notify_one();
        self.grew.notify_one();
    }

    /// Keeps the term short, so that a sealer can list it in one request.
    async fn trim(self: Arc<Self>) {
        let Context { host, bucket, tuning, .. } = &*self.context;
        let (bucket, folder, mut begins) =
            (&bucket.for_class(Class::Background), keys::term(self.term), 0_u64);
        loop {
            self.grew.notified().await;
            host.sleep(tuning.trim_every).await;
            let has_ended = self.state.lock().has_ended;
            let after = keys::before(&folder, begins.saturating_sub(TRIMMED_AGAIN));
            if let Some(Position(kept)) = log::trim(bucket, &folder, after.as_deref()).await {
                signpost::advance(bucket, &folder, mem::replace(&mut begins, kept), kept).await;
            }
            if has_ended {
                return;
            }
        }
    }
}
