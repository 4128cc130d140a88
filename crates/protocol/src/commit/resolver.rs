//! In-doubt resolution: ask the transaction's sequencer, and if that fails, seal its term.
//!
//! Nobody waits for a lease to expire. Sealing a healthy term is safe, and aborts only what was in flight,
//! so a sequencer gets just a fraction of a second to answer. The term's last object then decides every
//! transaction in doubt, however many there are and however they depend on each other. All who are waiting seal it, and
//! the first to finish tells the rest.

use std::{collections::BTreeMap, mem, sync::Arc};

use bucket::{Bucket, Class, envelope::Corrupt};
use host::{Host, Map, REST_AFTER_FAILURE, Set, TICK};
use parking_lot::Mutex;
use tokio::sync::{Notify, SetOnce};

use super::{
    decisions::Decisions,
    log::{self, Sealed},
    message::{DecisionQuery, DecisionReport},
};
use crate::{
    names::{Decision, IncarnationId, Term, TxnId},
    stored::Stored,
};

/// How the resolver reaches sequencers on other nodes. An answer only saves us from sealing a term.
pub trait Sequencers: Clone + Send + Sync + 'static {
    fn is_gone(&self, node: IncarnationId) -> bool;
    /// Whether a node has not answered for a fraction of a second, though it may be alive.
    fn is_unresponsive(&self, node: IncarnationId) -> bool;
    /// Whether it is not worth waiting for as a sequencer.
    fn is_avoided(&self, node: IncarnationId) -> bool;

    /// Whether the transactions that it coordinates may expire at once.
    fn is_lost(&self, node: IncarnationId) -> bool {
        self.is_gone(node) || self.is_unresponsive(node) && self.is_avoided(node)
    }
    /// Sends the query to its term's sequencer. `None` unless that answers promptly.
    fn ask(&self, query: DecisionQuery) -> impl Future<Output = Option<DecisionReport>> + Send;
}

const STUCK: &str = "its sequencer is stuck";

/// How many transactions we resolved by sealing their term, by cause and by sequencer.
type ResolvedBySealing = BTreeMap<(&'static str, IncarnationId), u64>;

/// The result of sealing a term, once it is known.
type Sealing = Arc<SetOnce<Result<Arc<Sealed>, Corrupt>>>;

#[derive(Default)]
struct State {
    asking: Set<Term>,
    /// Each with its cause.
    sealing: Map<Term, (Sealing, &'static str)>,
    /// What we have sealed, and have yet to tell our peers.
    untold: Vec<Arc<Sealed>>,
    resolved_by_sealing: ResolvedBySealing,
}

pub struct Resolver {
    host: Host,
    bucket: Bucket,
    pub decisions: Arc<Decisions>,
    state: Mutex<State>,
    has_sealed: Notify,
}

impl Resolver {
    pub fn new(host: &Host, bucket: &Bucket, decisions: &Arc<Decisions>) -> Arc<Self> {
        let (host, bucket, decisions) = (host.clone(), bucket.for_class(Class::Recovery), decisions.clone());
        Arc::new(Self { host, bucket, decisions, state: Mutex::default(), has_sealed: Notify::new() })
    }

    /// Finds the decisions of `txns` from the bucket alone, sealing the terms of any that we do not know.
    pub async fn resolve(self: &Arc<Self>, txns: Vec<TxnId>) -> Result<Map<TxnId, Decision>, Corrupt> {
        self.resolve_each(txns).await.into_iter().map(|(txn, decision)| Ok((txn, decision?))).collect()
    }

    /// The same, but a damaged term fails only its own transactions.
    pub(crate) async fn resolve_each(
        self: &Arc<Self>,
        txns: Vec<TxnId>,
    ) -> Map<TxnId, Result<Decision, Corrupt>> {
        let (mut found, mut unknown) = (Map::default(), BTreeMap::<_, Vec<_>>::new());
        for txn in txns {
            match self.decisions.get(txn) {
                Some(decision) => drop(found.insert(txn, Ok(decision))),
                None => unknown.entry(txn.term).or_default().push(txn),
            }
        }
        let cause = "it is prepared in a dead node's log";
        let sealings: Vec<_> = unknown.keys().map(|&term| self.seal(term, cause)).collect();
        for (txns, sealing) in unknown.values().zip(sealings) {
            let sealed = sealing.wait().await;
            found.extend(
                txns.iter().map(|&txn| (txn, sealed.clone().map(|it| it.committed.txns.decide(txn)))),
            );
        }
        found
    }

    /// Seals a term, and returns what its votes have said of `log`. One that cannot be read says nothing.
    pub(crate) async fn seal_and_read_votes(self: &Arc<Self>, term: Term, log: IncarnationId) -> Stored {
        let sealed = match self.decisions.sealed(term) {
            Some(sealed) => Ok(sealed),
            None => self.seal(term, "a dead node has voted in it").wait().await.clone(),
        };
        sealed.map(|sealed| sealed.committed.says_of(log)).unwrap_or_default()
    }

    /// Returns once the term of one of `txns` has turned out to be unreadable, so that waiting will not decide it.
    pub(crate) async fn found_damaged(&self, txns: &[TxnId]) {
        let is_damaged = |txn: &TxnId| {
            self.state
                .lock()
                .sealing
                .get(&txn.term)
                .is_some_and(|(sealing, _)| matches!(sealing.get(), Some(Err(_))))
        };
        while !txns.iter().any(is_damaged) {
            self.host.sleep(TICK).await;
        }
    }

    /// Runs for ever, resolving the transactions whose decisions this node has waited too long for.
    pub async fn resolve_late(self: Arc<Self>, sequencers: impl Sequencers) {
        loop {
            self.decisions.some_in_doubt().await;
            self.host.sleep(TICK / 2).await;
            // The judge's word counts at once. Our own deadlines may still be as long as an overload has made them.
            let is_lost = |node| sequencers.is_lost(node);
            for query in self.decisions.queries(is_lost, |node| sequencers.is_unresponsive(node)) {
                if self.state.lock().asking.insert(query.term) {
                    self.host.duty(self.clone().query(query, sequencers.clone()));
                }
            }
        }
    }

    /// Runs for ever, passing on each term that we seal for our peers to [hear](Self::hear_sealed).
    pub async fn keep_telling(self: Arc<Self>, tell: impl Fn(Arc<Sealed>)) {
        loop {
            self.has_sealed.notified().await;
            let untold = mem::take(&mut self.state.lock().untold);
            untold.into_iter().for_each(&tell);
        }
    }

    async fn query(self: Arc<Self>, query: DecisionQuery, sequencers: impl Sequencers) {
        let (term, asked) = (query.term, [&query.late[..], &query.overdue].concat());
        let report = sequencers.ask(query).await;
        self.state.lock().asking.remove(&term);
        let has_ended = report.as_ref().is_some_and(|report| report.has_ended);
        if let Some(DecisionReport { decided, stored_below, .. }) = report {
            self.decisions.hear(term, stored_below);
            decided.into_iter().for_each(|(txn, decision)| self.decisions.learn(txn, decision));
        }
        let cause = if has_ended {
            "its term has ended"
        } else if sequencers.is_gone(term.sequencer) {
            "its sequencer is gone"
        } else if !sequencers.is_avoided(term.sequencer) {
            return;
        } else if sequencers.is_unresponsive(term.sequencer) {
            "its sequencer is silent"
        } else {
            STUCK
        };
        if asked.iter().any(|&txn| self.decisions.get(txn).is_none()) {
            self.seal(term, cause);
        }
    }

    /// Starts sealing a term. All callers share one attempt, which continues even if they stop waiting for
    /// it.
    fn seal(self: &Arc<Self>, term: Term, cause: &'static str) -> Sealing {
        let start = || {
            let (resolver, sealing) = (self.clone(), Sealing::default());
            let result = sealing.clone();
            tracing::debug!(?term, cause, "sealing a term");
            self.host.duty(async move {
                let stored_below = resolver.decisions.stored_below(term);
                let sealed = tokio::select! {
                    biased;
                    _ = result.wait() => None,
                    sealed = log::seal(&resolver.bucket, term, stored_below, cause == STUCK) => Some(sealed),
                };
                match sealed.map(|sealed| resolver.adopt(Arc::new(sealed?), cause)).transpose() {
                    Ok(news) => {
                        resolver.state.lock().untold.extend(news);
                        resolver.has_sealed.notify_one();
                    }
                    Err(error) => {
                        tracing::error!(%error, "transactions stay in doubt");
                        let _ = result.set(Err(error));
                        // The term is then read again, in case an operator has restored it.
                        resolver.host.sleep(REST_AFTER_FAILURE).await;
                    }
                }
                resolver.state.lock().sealing.remove(&term);
            });
            (sealing, cause)
        };
        self.state.lock().sealing.entry(term).or_insert_with(start).0.clone()
    }

    /// A peer has sealed a term, and has read or stored its final copy. That ends our own sealing, which may be far slower.
    pub fn hear_sealed(&self, sealed: Arc<Sealed>) {
        if !self.decisions.is_sealed(sealed.term) {
            let _ = self.adopt(sealed, "a peer has sealed its term");
        }
    }

    fn adopt(&self, sealed: Arc<Sealed>, cause: &'static str) -> Result<Arc<Sealed>, Corrupt> {
        let term = sealed.term;
        sealed.expect(self.decisions.stored_below(term))?;
        let count = self.decisions.learn_term(term, sealed.clone()) as u64;
        let state = &mut *self.state.lock();
        let ours = state.sealing.get(&term).inspect(|(result, _)| _ = result.set(Ok(sealed.clone())));
        if count > 0 {
            *state.resolved_by_sealing.entry((ours.map_or(cause, |it| it.1), term.sequencer)).or_default() +=
                count;
        }
        Ok(sealed)
    }

    /// Takes the counts of the transactions resolved by sealing since the last call.
    pub fn take_forced(&self) -> ResolvedBySealing {
        mem::take(&mut self.state.lock().resolved_by_sealing)
    }
}
