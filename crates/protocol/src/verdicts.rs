//! A node's one cache of verdicts, and the rule for when one is overdue.
//!
//! The verdict is commit if the record lists the transaction and all that it follows have the
//! verdict commit. Usually the coordinator works that out and tells us. If it does not, the
//! [`Walker`](crate::Walker) asks the bucket.
//!
//! A walk reads every undecided record behind a transaction, and when one node stalls, nearly all
//! transactions soon wait behind it. So we leave alone those that their coordinator has *in hand*:
//! it has written their record, and is itself waiting for what they follow.

use std::{mem, sync::Arc, time::Duration};

use bucket::Bucket;
use host::{Host, Instant, Map, broken};
use parking_lot::Mutex;
use tokio::sync::{Notify, SetOnce};

use crate::{
    Incarnation, RecordId, TxnId, Verdict,
    chains::{Chains, Listing},
    ledger::Ledger,
    record::Ruling,
};

/// Known verdicts are kept between one and two of these. After that, the bucket still has them.
const REMEMBER: Duration = Duration::from_secs(10);
/// The same for listings, which come from the whole cluster and help only while a chain is young.
const REMEMBER_LISTINGS: Duration = Duration::from_secs(1);

/// A transaction's verdict, now or later.
#[derive(Clone)]
pub struct Outcome(Arc<(TxnId, SetOnce<Verdict>, Instant)>);

impl Outcome {
    pub fn txn(&self) -> TxnId {
        self.0.0
    }

    pub fn get(&self) -> Option<Verdict> {
        self.0.1.get().copied()
    }

    /// When this node began to wait for it.
    fn since(&self) -> Instant {
        self.0.2
    }

    pub async fn wait(&self) -> Verdict {
        *self.0.1.wait().await
    }
}

struct InDoubt {
    outcome: Outcome,
    /// We are its coordinator, and its record lists it.
    in_hand: bool,
    /// When its coordinator last had it in hand, or else when we began to wait.
    trusted_at: Instant,
    /// When a walk for it last began.
    forced_at: Option<Instant>,
}

impl InDoubt {
    fn end(self, verdict: Verdict) {
        let _ = self.outcome.0.1.set(verdict);
    }
}

#[derive(Default)]
struct Known {
    verdicts: Map<TxnId, Verdict>,
    ledgers: Map<Incarnation, Ledger>,
    rulings: Map<RecordId, Arc<Ruling>>,
}

impl Known {
    fn get(&self, txn: TxnId) -> Option<Verdict> {
        self.verdicts
            .get(&txn)
            .copied()
            .or_else(|| self.ledgers.get(&txn.record.coordinator)?.get(txn.serial))
    }
}

#[derive(Default)]
struct State {
    in_doubt: Map<TxnId, InDoubt>,
    recent: Known,
    older: Known,
    rotated_at: Instant,
    chains: Chains,
    chains_aged_at: Instant,
}

impl State {
    fn get(&self, txn: TxnId) -> Option<Verdict> {
        let told = self.recent.get(txn).or_else(|| self.older.get(txn));
        told.or_else(|| self.chains.has_committed(txn).then_some(Verdict::Commit))
    }

    fn age(&mut self, now: Instant) {
        if now - self.rotated_at > REMEMBER {
            (self.older, self.rotated_at) = (mem::take(&mut self.recent), now);
        }
    }

    /// Returns the commits that follow from these listings, and the doubts that they end.
    fn conclude(&mut self, listings: Vec<Listing>) -> (Vec<TxnId>, Vec<InDoubt>) {
        let Self { chains, recent, older, in_doubt, .. } = self;
        let told = |txn| recent.get(txn).or_else(|| older.get(txn)) == Some(Verdict::Commit);
        let concluded = chains.conclude(listings, told);
        let ended: Vec<_> = concluded.iter().filter_map(|txn| in_doubt.remove(txn)).collect();
        recent.verdicts.extend(ended.iter().map(|watched| (watched.outcome.txn(), Verdict::Commit)));
        (concluded, ended)
    }
}

pub struct Verdicts {
    host: Host,
    bucket: Bucket,
    state: Mutex<State>,
    doubt: Notify,
}

impl Verdicts {
    pub fn new(host: &Host, bucket: &Bucket) -> Arc<Self> {
        let (host, bucket) = (host.clone(), bucket.clone());
        Arc::new(Self { host, bucket, state: Mutex::default(), doubt: Notify::new() })
    }

    /// How long a coordinator waits for votes: the gap before a batch, and a few resent PUTs.
    pub fn vote_deadline(&self) -> Duration {
        (self.bucket.round_trip() * 6 + self.bucket.batch_gap() * 3)
            .clamp(Duration::from_millis(600), Duration::from_secs(6))
    }

    /// Longer than the vote deadline plus a PUT, or we would abort healthy records. No longer than
    /// it must be, as every busy shard soon follows a stalled transaction.
    fn force_after(&self) -> Duration {
        self.vote_deadline() * 7 / 5
    }

    /// Whether there has been time to force it, twice over, and still it has no verdict.
    pub fn is_stalled(&self, outcome: &Outcome) -> bool {
        outcome.get().is_none() && self.host.now() - outcome.since() > 2 * self.force_after()
    }

    /// From now on, this transaction gets a verdict even if nobody tells us one. Also says whether
    /// that is news.
    pub fn watch(&self, txn: TxnId) -> (Outcome, bool) {
        let mut state = self.state.lock();
        if let Some(watched) = state.in_doubt.get(&txn) {
            return (watched.outcome.clone(), false);
        }
        let known = state.get(txn);
        let now = self.host.now();
        let outcome = Outcome(Arc::new((txn, SetOnce::new_with(known), now)));
        if known.is_none() {
            let watched =
                InDoubt { outcome: outcome.clone(), in_hand: false, trusted_at: now, forced_at: None };
            state.in_doubt.insert(txn, watched);
            if state.in_doubt.len() == 1 {
                self.doubt.notify_one();
            }
        }
        (outcome, known.is_none())
    }

    /// Records a verdict that the bucket implies, or always will.
    pub fn learn(&self, txn: TxnId, verdict: Verdict) {
        let mut state = self.state.lock();
        let before = state.recent.verdicts.insert(txn, verdict);
        assert!(before.is_none_or(|before| before == verdict), "{txn:?} has two verdicts");
        let watched = state.in_doubt.remove(&txn);
        let followers = state.chains.followers(txn).filter(|_| verdict == Verdict::Commit).collect();
        let (_, concluded) = state.conclude(followers);
        drop(state);
        watched.into_iter().for_each(|watched| watched.end(verdict));
        concluded.into_iter().for_each(|watched| watched.end(Verdict::Commit));
    }

    /// Learns whatever commits follow from a record that is in the bucket, and returns them.
    pub fn consider(&self, listings: Vec<Listing>) -> Vec<TxnId> {
        let (now, mut state) = (self.host.now(), self.state.lock());
        if now - state.chains_aged_at > REMEMBER_LISTINGS {
            state.chains.age();
            state.chains_aged_at = now;
        }
        let (concluded, ended) = state.conclude(listings);
        drop(state);
        ended.into_iter().for_each(|watched| watched.end(Verdict::Commit));
        concluded
    }

    pub(crate) fn take_in_hand(&self, txns: impl Iterator<Item = TxnId>) {
        let (mut state, txns) = (self.state.lock(), txns.filter(|_| !broken("nothing-in-hand")));
        txns.for_each(|txn| _ = state.in_doubt.entry(txn).and_modify(|watched| watched.in_hand = true));
    }

    /// Those of `txns` that we coordinate and have in hand. But not for ever: the trouble may be ours.
    pub fn in_hand(&self, mut txns: Vec<TxnId>) -> Vec<TxnId> {
        let (now, longest, state) = (self.host.now(), 3 * self.force_after(), self.state.lock());
        let is_fresh = |it: &InDoubt| now - it.outcome.since() < longest || broken("endless-trust");
        txns.retain(|txn| {
            state.in_doubt.get(txn).is_some_and(|watched| watched.in_hand && is_fresh(watched))
        });
        txns
    }

    /// The transactions that we will soon force, unless their coordinators have them in hand.
    pub fn nearly_overdue(&self) -> Vec<TxnId> {
        let (now, patience) = (self.host.now(), self.force_after() / 2);
        let is_nearly =
            |it: &InDoubt| !it.in_hand && it.forced_at.is_none() && now - it.trusted_at > patience;
        self.state.lock().in_doubt.iter().filter(|(_, it)| is_nearly(it)).map(|(&txn, _)| txn).collect()
    }

    /// Their coordinator has these in hand, so the wait before forcing them begins again.
    pub fn trust(&self, txns: Vec<TxnId>) {
        let (now, mut state) = (self.host.now(), self.state.lock());
        txns.into_iter()
            .for_each(|txn| _ = state.in_doubt.entry(txn).and_modify(|watched| watched.trusted_at = now));
    }

    pub fn get(&self, txn: TxnId) -> Option<Verdict> {
        self.state.lock().get(txn)
    }

    /// The transactions without a verdict, and how long we have waited for each.
    pub fn in_doubt(&self) -> Vec<(TxnId, Duration)> {
        let now = self.host.now();
        self.state
            .lock()
            .in_doubt
            .iter()
            .map(|(&txn, watched)| (txn, now - watched.outcome.since()))
            .collect()
    }

    pub(crate) async fn some_in_doubt(&self) {
        if self.state.lock().in_doubt.is_empty() {
            self.doubt.notified().await;
        }
    }

    pub(crate) fn take_overdue(&self, is_gone: impl Fn(Incarnation) -> bool) -> Vec<TxnId> {
        let (now, patience) = (self.host.now(), self.force_after());
        let mut state = self.state.lock();
        state.age(now);
        let due = |txn: &TxnId, watched: &InDoubt| match watched.forced_at {
            Some(forced_at) => now - forced_at > REMEMBER,
            None if watched.in_hand => false,
            None => now - watched.trusted_at > patience || is_gone(txn.record.coordinator),
        };
        let overdue = state.in_doubt.iter_mut().filter(|(txn, watched)| due(txn, watched));
        overdue
            .map(|(&txn, watched)| {
                watched.forced_at = Some(now);
                txn
            })
            .collect()
    }

    pub(crate) fn ruling(&self, id: RecordId) -> Option<Arc<Ruling>> {
        let state = self.state.lock();
        state.recent.rulings.get(&id).or_else(|| state.older.rulings.get(&id)).cloned()
    }

    /// A record also carries its coordinator's earlier verdicts, which is where walks end.
    pub(crate) fn keep_ruling(&self, id: RecordId, ruling: Ruling) -> Arc<Ruling> {
        let (ruling, mut state) = (Arc::new(ruling), self.state.lock());
        state.age(self.host.now());
        let recent = &mut state.recent;
        if let Ruling::Record(record) = &*ruling {
            recent.ledgers.entry(id.coordinator).or_default().extend(&record.earlier);
        }
        recent.rulings.insert(id, ruling.clone());
        ruling
    }
}
