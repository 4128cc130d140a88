//! A node's one cache of verdicts, and the walk that forces those that are overdue.
//!
//! The verdict is commit if the record lists the transaction and all that it follows have the
//! verdict commit. Usually the coordinator works that out and tells us. If it does not, we ask the
//! bucket, creating any missing record empty: the first write wins, so nobody waits out a dead
//! coordinator's lease.
//!
//! A walk reads every undecided record behind a transaction, and when one node stalls, nearly all
//! transactions soon wait behind it. So we leave alone those that their coordinator has *in hand*:
//! it has written their record, and is itself waiting for what they follow.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    sync::Arc,
    time::Duration,
};

use bucket::{Bucket, envelope::Corrupt};
use futures::{StreamExt, stream};
use host::{Host, Instant, Map, Set, broken};
use parking_lot::Mutex;
use tokio::sync::{Notify, OnceCell, Semaphore, SetOnce};

use crate::{
    Incarnation, RecordId, TxnId, Verdict,
    chains::{Chains, Listing},
    ledger::Ledger,
    record::{self, Ruling},
};

/// Known verdicts are kept between one and two of these. After that, the bucket still has them.
const REMEMBER: Duration = Duration::from_secs(10);
/// The same for listings, which come from the whole cluster and help only while a chain is young.
const REMEMBER_LISTINGS: Duration = Duration::from_secs(1);
const CHECK_EVERY: Duration = Duration::from_millis(50);
const RECORDS_AT_ONCE: usize = 256;
/// Walks mostly cover the same ground, and without a limit they slow each other down for ever.
const WALKS_AT_ONCE: usize = 4;

/// A transaction's verdict, now or later.
#[derive(Clone)]
pub struct Outcome(Arc<(TxnId, SetOnce<Verdict>)>);

impl Outcome {
    pub fn txn(&self) -> TxnId {
        self.0.0
    }

    pub fn get(&self) -> Option<Verdict> {
        self.0.1.get().copied()
    }

    pub async fn wait(&self) -> Verdict {
        *self.0.1.wait().await
    }
}

struct InDoubt {
    outcome: Outcome,
    since: Instant,
    /// We are its coordinator, and its record lists it.
    in_hand: bool,
    /// When its coordinator last had it in hand, or else `since`.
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
    rulings: Map<RecordId, Arc<OnceCell<Arc<Ruling>>>>,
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

/// How many transactions we went to the bucket for, by cause and coordinator.
type Forced = BTreeMap<(&'static str, Incarnation), u64>;

pub struct Verdicts {
    host: Host,
    bucket: Bucket,
    state: Mutex<State>,
    doubt: Notify,
    forced: Mutex<Forced>,
}

impl Verdicts {
    /// `is_gone` says which coordinators are not worth waiting for.
    pub fn start(
        host: &Host,
        bucket: &Bucket,
        is_gone: impl Fn(Incarnation) -> bool + Send + 'static,
    ) -> Arc<Self> {
        let verdicts = Arc::new(Self {
            host: host.clone(),
            bucket: bucket.clone(),
            state: Mutex::default(),
            doubt: Notify::new(),
            forced: Mutex::default(),
        });
        host.duty(verdicts.clone().force_overdue(is_gone));
        verdicts
    }

    /// How long a coordinator waits for votes: a batch window and a few resent PUTs.
    pub fn vote_deadline(&self) -> Duration {
        (self.bucket.round_trip() * 6).clamp(Duration::from_millis(600), Duration::from_secs(6))
    }

    /// Longer than the vote deadline plus a PUT, or we would abort healthy records. No longer than
    /// it must be, as every busy shard soon follows a stalled transaction.
    fn force_after(&self) -> Duration {
        self.vote_deadline() * 7 / 5
    }

    /// From now on, this transaction gets a verdict even if nobody tells us one. Also says whether
    /// that is news.
    pub fn watch(&self, txn: TxnId) -> (Outcome, bool) {
        let mut state = self.state.lock();
        if let Some(watched) = state.in_doubt.get(&txn) {
            return (watched.outcome.clone(), false);
        }
        let known = state.get(txn);
        let outcome = Outcome(Arc::new((txn, SetOnce::new_with(known))));
        if known.is_none() {
            let (outcome, since) = (outcome.clone(), self.host.now());
            state
                .in_doubt
                .insert(txn, InDoubt { outcome, since, in_hand: false, trusted_at: since, forced_at: None });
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

    /// Those of `txns` that we coordinate and have in hand.
    pub fn in_hand(&self, mut txns: Vec<TxnId>) -> Vec<TxnId> {
        let state = self.state.lock();
        txns.retain(|txn| state.in_doubt.get(txn).is_some_and(|watched| watched.in_hand));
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
        self.state.lock().in_doubt.iter().map(|(&txn, watched)| (txn, now - watched.since)).collect()
    }

    /// What has been forced since the last call.
    pub fn take_forced(&self) -> Forced {
        mem::take(&mut self.forced.lock())
    }

    pub(crate) fn note_forced(&self, txn: TxnId, cause: &'static str) {
        *self.forced.lock().entry((cause, txn.record.coordinator)).or_default() += 1;
    }

    async fn force_overdue(self: Arc<Self>, is_gone: impl Fn(Incarnation) -> bool) {
        let walks = Arc::new(Semaphore::new(WALKS_AT_ONCE));
        loop {
            if self.state.lock().in_doubt.is_empty() {
                self.doubt.notified().await;
            }
            self.host.sleep(CHECK_EVERY).await;
            let turn = walks.clone().acquire_owned().await;
            let overdue = self.take_overdue(&is_gone);
            for &txn in &overdue {
                let gone = is_gone(txn.record.coordinator);
                self.note_forced(txn, if gone { "its coordinator is gone" } else { "its record is overdue" });
            }
            if !overdue.is_empty() {
                let verdicts = self.clone();
                self.host.duty(async move {
                    if let Err(error) = verdicts.force(overdue).await {
                        tracing::error!(%error, "transactions stay in doubt");
                    }
                    drop(turn);
                });
            }
        }
    }

    fn take_overdue(&self, is_gone: impl Fn(Incarnation) -> bool) -> Vec<TxnId> {
        let (now, patience) = (self.host.now(), self.force_after());
        let mut state = self.state.lock();
        if now - state.rotated_at > REMEMBER {
            state.older = mem::take(&mut state.recent);
            state.rotated_at = now;
        }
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

    /// Finds the verdicts of `txns` in the bucket alone. The walk is breadth-first and parallel:
    /// one record at a time would take a minute after a whole cluster dies.
    pub async fn force(&self, txns: Vec<TxnId>) -> Result<Map<TxnId, Verdict>, Corrupt> {
        let mut decided = Map::default();
        let mut listed: Map<TxnId, Vec<TxnId>> = Map::default();
        let mut rulings: Map<RecordId, Arc<Ruling>> = Map::default();
        let mut frontier = txns;
        while !frontier.is_empty() {
            let mut unread = Vec::new();
            while let Some(txn) = frontier.pop() {
                if decided.contains_key(&txn) || listed.contains_key(&txn) {
                    continue;
                }
                let verdict = match (self.get(txn), rulings.get(&txn.record).map(Arc::as_ref)) {
                    (Some(verdict), _) => verdict,
                    (None, None) => {
                        unread.push(txn);
                        continue;
                    }
                    (None, Some(Ruling::Summary(summary))) if summary.committed.contains(txn.serial) => {
                        Verdict::Commit
                    }
                    (None, Some(Ruling::Record(record)))
                        if let Some(follows) = record.listed.get(&txn.serial) =>
                    {
                        frontier.extend(follows);
                        listed.insert(txn, follows.clone());
                        continue;
                    }
                    (None, Some(_)) => Verdict::Abort,
                };
                decided.insert(txn, verdict);
                self.learn(txn, verdict);
            }
            let records: BTreeSet<RecordId> = unread.iter().map(|txn| txn.record).collect();
            let mut reads = stream::iter(records)
                .map(|id| async move { self.ruling(id).await.map(|ruling| (id, ruling)) })
                .buffer_unordered(RECORDS_AT_ONCE);
            while let Some(read) = reads.next().await {
                rulings.extend([read?]);
            }
            frontier = unread;
        }
        for (txn, verdict) in conclude(&listed, &decided) {
            decided.insert(txn, verdict);
            self.learn(txn, verdict);
        }
        Ok(decided)
    }

    /// Reads or forces a record, once for all the walks that want it.
    pub(crate) async fn ruling(&self, id: RecordId) -> Result<Arc<Ruling>, Corrupt> {
        let cell = self.state.lock().recent.rulings.entry(id).or_default().clone();
        let read = async || {
            let ruling = record::force(&self.bucket, id).await?;
            if let Ruling::Record(record) = &ruling {
                self.state.lock().recent.ledgers.entry(id.coordinator).or_default().extend(&record.earlier);
            }
            Ok(Arc::new(ruling))
        };
        cell.get_or_try_init(read).await.cloned()
    }
}

/// A listed transaction aborts if anything that it follows does, however far back. Locks keep
/// transactions from following each other in a circle.
fn conclude(listed: &Map<TxnId, Vec<TxnId>>, decided: &Map<TxnId, Verdict>) -> Vec<(TxnId, Verdict)> {
    let mut followers: Map<TxnId, Vec<TxnId>> = Map::default();
    for (&txn, follows) in listed {
        follows.iter().for_each(|&earlier| followers.entry(earlier).or_default().push(txn));
    }
    let mut aborted = Set::default();
    let mut spreading: Vec<TxnId> =
        decided.iter().filter(|(_, verdict)| **verdict == Verdict::Abort).map(|(&txn, _)| txn).collect();
    while let Some(txn) = spreading.pop() {
        spreading.extend(followers.remove(&txn).into_iter().flatten().filter(|&later| aborted.insert(later)));
    }
    listed
        .keys()
        .map(|&txn| (txn, if aborted.contains(&txn) { Verdict::Abort } else { Verdict::Commit }))
        .collect()
}
