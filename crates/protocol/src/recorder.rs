//! The coordinator's side of a cross-shard commit: records, and their summaries.
//!
//! A record decides a batch of transactions. It lists each one that got all its votes, with the
//! transactions that it follows, and does not wait for those: a busy shard would otherwise commit
//! one payment per round trip. A record needs no fence, since every write that it commits was
//! fenced when its prepare entered a log.

use std::{collections::BTreeMap, sync::Arc};

use bucket::{Bucket, Class};
use futures::{StreamExt, stream::FuturesUnordered};
use host::{Host, broken};
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};

use crate::{
    Incarnation, Listing, Outcome, RecordId, Tuning, TxnId, Verdict, Verdicts,
    ledger::Ledger,
    pacer::Pacer,
    record::{self, Record, Ruling, Summary},
};

/// A transaction's place in a record. Dropping it leaves the transaction unlisted, and so aborted.
pub struct Ballot {
    outcome: Outcome,
    verdicts: Arc<Verdicts>,
    votes: Option<oneshot::Sender<Vec<Outcome>>>,
}

impl Ballot {
    pub fn outcome(&self) -> Outcome {
        self.outcome.clone()
    }

    /// Every participant's prepare is durable, and these are what they follow.
    pub fn list(mut self, follows: Vec<Outcome>) {
        // If the recorder has stopped, this is an abort that nobody is waiting to hear of.
        let _ = self.votes.take().expect("a ballot is cast once").send(follows);
    }
}

impl Drop for Ballot {
    fn drop(&mut self) {
        // Only we can list it, so this is final without a word from the bucket.
        if self.votes.is_some() {
            self.verdicts.learn(self.outcome.txn(), Verdict::Abort);
        }
    }
}

type Enlisted = (Outcome, oneshot::Receiver<Vec<Outcome>>);

/// A record that exists, and whose transactions all have their verdict.
struct Finished {
    end_serial: u64,
    is_empty: bool,
}

struct State {
    open: Vec<Enlisted>,
    open_number: u64,
    next_serial: u64,
    pacer: Pacer,
    /// Verdicts since the last summary.
    ledger: Ledger,
    finished: BTreeMap<u64, Finished>,
}

pub struct Recorder {
    host: Host,
    bucket: Bucket,
    coordinator: Incarnation,
    verdicts: Arc<Verdicts>,
    state: Mutex<State>,
    progress: Notify,
    announce: Box<dyn Fn(Vec<Listing>) + Send + Sync>,
}

impl Recorder {
    /// `announce` is given what each record lists, once that is in the bucket.
    pub fn start(
        host: &Host,
        bucket: &Bucket,
        coordinator: Incarnation,
        verdicts: &Arc<Verdicts>,
        tuning: &Tuning,
        announce: impl Fn(Vec<Listing>) + Send + Sync + 'static,
    ) -> Arc<Self> {
        let state = State {
            open: Vec::new(),
            open_number: 0,
            next_serial: 0,
            pacer: Pacer::new(tuning.batch_window),
            ledger: Ledger::default(),
            finished: BTreeMap::new(),
        };
        let recorder = Arc::new(Self {
            host: host.clone(),
            bucket: bucket.for_class(Class::Commit),
            coordinator,
            verdicts: verdicts.clone(),
            state: Mutex::new(state),
            progress: Notify::new(),
            announce: Box::new(announce),
        });
        host.duty(recorder.clone().summarize(tuning.clone()));
        recorder
    }

    /// Assigns a new transaction to the open record, which waits for the ballot to be used or dropped.
    pub fn enlist(self: &Arc<Self>) -> Ballot {
        let (votes, counted) = oneshot::channel();
        let mut state = self.state.lock();
        let record = RecordId { coordinator: self.coordinator, number: state.open_number };
        let (outcome, _) = self.verdicts.watch(TxnId { record, serial: state.next_serial });
        state.next_serial += 1;
        state.open.push((outcome.clone(), counted));
        if state.open.len() == 1 {
            self.host.duty(self.clone().write(record));
        }
        Ballot { outcome, verdicts: self.verdicts.clone(), votes: Some(votes) }
    }

    async fn write(self: Arc<Self>, id: RecordId) {
        let closes = self.state.lock().pacer.next_send(&self.bucket);
        if closes > self.host.now() {
            self.host.sleep_until(closes).await;
        }
        let (enlisted, end_serial) = {
            let mut state = self.state.lock();
            let enlisted = std::mem::take(&mut state.open);
            state.open_number += 1;
            // A record's transactions are a tenth of the load, and wait twice for the bucket.
            state.pacer.sent(self.host.now(), enlisted.len() * 3);
            (enlisted, state.next_serial)
        };

        let mut txns = Vec::with_capacity(enlisted.len());
        for (outcome, votes) in enlisted {
            txns.push((outcome, votes.await.ok()));
        }
        let listing = |(outcome, follows): &(Outcome, Option<Vec<Outcome>>)| {
            Some((outcome.txn().serial, follows.as_ref()?.iter().map(Outcome::txn).collect()))
        };
        let listed: BTreeMap<_, _> = txns.iter().filter_map(listing).collect();
        let earlier = if listed.is_empty() { Ledger::default() } else { self.state.lock().ledger.clone() };
        let ruling = match record::propose(&self.bucket, id, Record { listed, earlier }).await {
            Ok(ruling) => ruling,
            Err(error) => return tracing::error!(%error, "transactions stay in doubt"),
        };

        let listings = listings(id, &ruling);
        let is_empty = listings.is_empty();
        if !is_empty {
            self.verdicts.take_in_hand(listings.iter().map(|listing| listing.txn));
            (self.announce)(listings);
        }

        let mut deciding: FuturesUnordered<_> = txns
            .iter()
            .map(|(outcome, follows)| self.decide(outcome.txn(), follows.as_deref(), &ruling))
            .collect();
        while deciding.next().await.is_some() {}
        self.state.lock().finished.insert(id.number, Finished { end_serial, is_empty });
        self.progress.notify_one();
    }

    async fn decide(&self, txn: TxnId, follows: Option<&[Outcome]>, ruling: &Ruling) {
        let mut commit = ruling.follows(txn.serial).is_some();
        for earlier in follows.filter(|_| !broken("listed-is-commit")).unwrap_or_default() {
            commit = commit && earlier.wait().await == Verdict::Commit;
        }
        let verdict = if commit { Verdict::Commit } else { Verdict::Abort };
        self.verdicts.learn(txn, verdict);
        self.state.lock().ledger.insert(txn.serial, verdict);
    }

    async fn summarize(self: Arc<Self>, tuning: Tuning) {
        let mut first = 0;
        loop {
            while !self.state.lock().finished.contains_key(&first) {
                self.progress.notified().await;
            }
            self.host.sleep(tuning.summarize_every).await;
            let (summary, not_empty) = {
                let mut state = self.state.lock();
                let (mut next, mut end_serial, mut not_empty) = (first, 0, Vec::new());
                while let Some(finished) = state.finished.remove(&next) {
                    end_serial = finished.end_serial;
                    not_empty.extend((!finished.is_empty).then_some(next));
                    next += 1;
                }
                state.ledger.aborted.take_below(end_serial);
                let committed = state.ledger.committed.take_below(end_serial);
                (Summary { first, last: next - 1, committed }, not_empty)
            };
            let bucket = self.bucket.for_class(Class::Background);
            record::summarize(&bucket, self.coordinator, &summary, &not_empty).await;
            first = summary.last + 1;
        }
    }
}

fn listings(id: RecordId, ruling: &Ruling) -> Vec<Listing> {
    let Ruling::Record(record) = ruling else { return Vec::new() };
    let listing = |(&serial, follows): (_, &Vec<_>)| Listing {
        txn: TxnId { record: id, serial },
        follows: follows.clone(),
    };
    record.listed.iter().map(listing).collect()
}
