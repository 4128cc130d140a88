//! How verdicts get about without the bucket. Losing any of these messages costs only time.
//!
//! A coordinator tells its participants, and answers those who ask. But on a busy shard each
//! transaction follows another, and a message for each link is too slow. So coordinators also say
//! what their records list: to everyone in a small cluster, and in a large one to a single *teller*,
//! which decides whole chains and tells them back.

use std::{collections::BTreeMap, mem, sync::Arc, time::Duration};

use host::{Set, broken};
use parking_lot::Mutex;
use protocol::{Incarnation, Listing, Outcome, ShardId, TxnId, Verdict};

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
        let committed = mem::take(&mut *self.news.committed.lock());
        if self.peers.all_hear_all() {
            self.peers.tell_all(Notice::Listed(listings.clone()));
        } else if !broken("no-teller") {
            listings.extend(committed.into_iter().map(as_listing));
            self.tell(self.route(&tellers_shard()).node, Notice::Tally(listings.clone()));
        }
        self.verdicts.consider(listings);
    }

    /// Tells participants the verdict of one of our transactions, however long after its client gave up.
    pub fn proclaim(self: &Arc<Self>, outcome: Outcome, participants: Vec<Incarnation>) {
        let Some(verdict) = outcome.get() else {
            let life = self.clone();
            return self.host.duty(async move {
                outcome.wait().await;
                life.proclaim(outcome, participants);
            });
        };
        for node in participants.into_iter().filter(|&node| node != self.me) {
            self.tell(node, Notice::Decided(outcome.txn(), verdict));
        }
        if verdict == Verdict::Commit {
            self.news.committed.lock().push(outcome.txn());
        }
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
                        life.ask_verdict(witness, &outcome).await;
                    }
                };
                tokio::join!(biased; life.ask_verdict(txn.record.coordinator, &outcome), ask_witness);
            });
        }
        outcome
    }

    /// Again and again, or a connection that was reset would leave it to be forced.
    async fn ask_verdict(self: &Arc<Self>, node: Incarnation, outcome: &Outcome) {
        while outcome.get().is_none() {
            match self.call_peer(node, Request::Verdict(outcome.txn())).await {
                Ok(Response { result: Ok(Reply::Verdict(verdict)), .. }) => {
                    self.verdicts.learn(outcome.txn(), verdict)
                }
                _ if broken("ask-once") => return,
                _ => self.host.sleep(CHASE_EVERY).await,
            }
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

    /// Only once we have shown that we reach the bucket, since we may have to force what they follow.
    pub async fn in_hand(&self, txns: Vec<TxnId>) -> Result<Reply, Refusal> {
        if !broken("unconfirmed-in-hand") {
            self.confirm().await?;
            if !self.bucket.is_answering() && !broken("unread-in-hand") {
                return Err(Cause::BucketSlow.into());
            }
        }
        Ok(Reply::InHand(self.verdicts.in_hand(txns)))
    }
}

/// The teller is where a shard without a name would be.
pub fn tellers_shard() -> ShardId {
    ShardId("".into())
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
