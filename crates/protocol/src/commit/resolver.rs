//! In-doubt resolution: ask the transaction's sequencer, and if that fails, seal its term.
//!
//! Nobody waits for a lease to expire. Sealing a healthy term is safe, and aborts only what was in flight,
//! so a sequencer gets just a fraction of a second to answer. The term's last object then decides every
//! transaction in doubt, however many there are and however they depend on each other.

use std::{collections::BTreeMap, mem, sync::Arc};

use bucket::{Bucket, Class, LONGEST_WAIT, envelope::Corrupt};
use host::{Host, Map, REST_AFTER_FAILURE, Set, TICK};
use parking_lot::Mutex;
use tokio::sync::SetOnce;

use super::{
    decisions::Decisions,
    log::{self, Sealed},
    message::{DecisionQuery, DecisionReport},
};
use crate::{
    keys,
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
    sealing: Map<Term, Sealing>,
    resolved_by_sealing: ResolvedBySealing,
}

pub struct Resolver {
    host: Host,
    bucket: Bucket,
    pub decisions: Arc<Decisions>,
    state: Mutex<State>,
}

impl Resolver {
    pub fn new(host: &Host, bucket: &Bucket, decisions: &Arc<Decisions>) -> Arc<Self> {
        let (host, bucket, decisions) = (host.clone(), bucket.for_class(Class::Recovery), decisions.clone());
        Arc::new(Self { host, bucket, decisions, state: Mutex::default() })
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
                .is_some_and(|sealing| matches!(sealing.get(), Some(Err(_))))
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
            let is_lost = |node| {
                sequencers.is_gone(node) || sequencers.is_unresponsive(node) && sequencers.is_avoided(node)
            };
            for query in self.decisions.queries(is_lost, |node| sequencers.is_unresponsive(node)) {
                if self.state.lock().asking.insert(query.term) {
                    self.host.duty(self.clone().query(query, sequencers.clone()));
                }
            }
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
                let sealed = resolver.seal_unless_overtaken(term, cause == STUCK).await.map(Arc::new);
                match sealed.and_then(|it| it.expect(resolver.decisions.stored_below(term)).map(|()| it)) {
                    Ok(sealed) => {
                        let count = resolver.decisions.learn_term(term, sealed.clone()) as u64;
                        let _ = result.set(Ok(sealed));
                        if count > 0 {
                            *resolver
                                .state
                                .lock()
                                .resolved_by_sealing
                                .entry((cause, term.sequencer))
                                .or_default() += count;
                        }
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
            sealing
        };
        self.state.lock().sealing.entry(term).or_insert_with(start).clone()
    }

    /// A node whose requests are slow sends few at a time, and its seals can take half a minute. Once another node has
    /// finished, a fresh start has only the final copy to read.
    async fn seal_unless_overtaken(&self, term: Term, is_writing: bool) -> Result<Sealed, Corrupt> {
        let seal = || log::seal(&self.bucket, term, self.decisions.stored_below(term), is_writing);
        let afresh = async {
            loop {
                self.host.sleep(LONGEST_WAIT / 2).await;
                if self.bucket.get(&keys::final_decision(term)).await.is_some() {
                    return seal().await;
                }
            }
        };
        tokio::select! {
            biased;
            sealed = seal() => sealed,
            sealed = afresh => sealed,
        }
    }

    /// Takes the counts of the transactions resolved by sealing since the last call.
    pub fn take_forced(&self) -> ResolvedBySealing {
        mem::take(&mut self.state.lock().resolved_by_sealing)
    }
}
