//! How verdicts get about without the bucket. Losing any of these messages costs only time.
//!
//! A coordinator tells its participants, and answers those who ask. But on a busy shard each
//! transaction follows another, and a message for each link is too slow. So coordinators also say
//! what their records list: to everyone in a small cluster, and in a large one to a single *teller*,
//! which decides whole chains and tells them back.

use std::{collections::BTreeMap, mem, sync::Arc, time::Duration};

use host::{Set, broken};
use parking_lot::Mutex;
use protocol::{Incarnation, Listing, Outcome, ShardId, TxnId};

use crate::{
    life::Life,
    message::{Cause, Notice, Refusal, Reply, Request, Response},
};

const CHASE_EVERY: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct News {
    /// Our commits since our last record. A teller that has missed a listing starts afresh from these.
    committed: Mutex<Vec<TxnId>>,
}

impl Life {
    /// One of our records is in the bucket.
    pub fn announce(&self, mut listings: Vec<Listing>) {
        self.verdicts.consider(listings.clone());
        let committed = mem::take(&mut *self.news.committed.lock());
        if self.peers.all_hear_all() {
            self.peers.tell_all(Notice::Listed(listings));
        } else if !broken("no-teller") {
            listings.extend(committed.into_iter().map(as_listing));
            self.tell(self.teller(), Notice::Tally(listings));
        }
    }

    pub fn note_commit(&self, txn: TxnId) {
        self.news.committed.lock().push(txn);
    }

    /// Where a shard without a name would be.
    fn teller(&self) -> Incarnation {
        self.route(&ShardId("".into())).node
    }

    pub fn tally(&self, listings: Vec<Listing>) {
        // A coordinator needs no telling of a transaction that follows nothing.
        let known: Set<_> = listings.iter().filter(|it| it.follows.is_empty()).map(|it| it.txn).collect();
        let news = self.verdicts.consider(listings).into_iter().filter(|txn| !known.contains(txn));
        for (coordinator, txns) in by_coordinator(news) {
            self.tell(coordinator, Notice::Listed(txns.into_iter().map(as_listing).collect()));
        }
    }

    /// A transaction's verdict, asked of its coordinator unless we expect to be told. If that is
    /// slow we also ask the `witness`, a participant: it has waited longer than we have, and so
    /// will have forced the verdict before we would.
    pub fn inquire(self: &Arc<Self>, txn: TxnId, witness: Option<Incarnation>) -> Outcome {
        let (outcome, is_news) = self.verdicts.watch(txn);
        if is_news && txn.record.coordinator != self.me {
            let (life, outcome) = (self.clone(), outcome.clone());
            self.host.duty(async move {
                let ask_witness = async {
                    let patience = life.verdicts.vote_deadline() / 2;
                    if let (None, Some(witness)) =
                        (life.host.timeout(patience, outcome.wait()).await, witness)
                    {
                        life.ask_verdict(witness, txn).await;
                    }
                };
                tokio::join!(biased; life.ask_verdict(txn.record.coordinator, txn), ask_witness);
            });
        }
        outcome
    }

    async fn ask_verdict(self: &Arc<Self>, node: Incarnation, txn: TxnId) {
        let response = self.call_peer(node, Request::Verdict(txn)).await;
        if let Ok(Response { result: Ok(Reply::Verdict(verdict)), .. }) = response {
            self.verdicts.learn(txn, verdict);
        }
    }

    /// Asks coordinators about the verdicts that are late, before we go to the bucket for them.
    pub async fn chase_verdicts(self: Arc<Self>) {
        loop {
            self.host.sleep(CHASE_EVERY).await;
            for (coordinator, txns) in by_coordinator(self.verdicts.nearly_overdue()) {
                let life = self.clone();
                self.host.duty(async move {
                    let response = life.call_peer(coordinator, Request::InHand(txns)).await;
                    if let Ok(Response { result: Ok(Reply::InHand(txns)), .. }) = response {
                        life.verdicts.trust(txns);
                    }
                });
            }
        }
    }

    /// If the bucket does not answer us, we cannot force what they follow, and so vouch for none.
    pub fn in_hand(&self, txns: Vec<TxnId>) -> Result<Reply, Refusal> {
        match self.log.lag() < self.verdicts.vote_deadline() {
            true => Ok(Reply::InHand(self.verdicts.in_hand(txns))),
            false => Err(Cause::BucketSlow.into()),
        }
    }
}

/// A commit, as a listing that waits for nothing.
fn as_listing(txn: TxnId) -> Listing {
    Listing { txn, follows: Vec::new() }
}

fn by_coordinator(txns: impl IntoIterator<Item = TxnId>) -> BTreeMap<Incarnation, Vec<TxnId>> {
    let mut grouped = BTreeMap::<_, Vec<_>>::new();
    txns.into_iter().for_each(|txn| grouped.entry(txn.record.coordinator).or_default().push(txn));
    grouped
}
