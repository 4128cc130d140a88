//! Works out commits from what other coordinators' records list, without waiting to be told.
//!
//! On a busy shard each transaction follows the one before. If every verdict had to travel from
//! its coordinator to the next, the shard could commit only one payment per message delay. With
//! the listings at hand, a whole chain is decided at once, by the rule that its coordinators use.
//!
//! This is only a short cut. It concludes nothing but commits, and soon forgets what it cannot conclude.

use host::{Map, Set};
use serde::{Deserialize, Serialize};

use crate::TxnId;

/// What a record in the bucket says: `txn` commits if all that it follows do.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Listing {
    pub txn: TxnId,
    pub follows: Vec<TxnId>,
}

#[derive(Default)]
struct Generation {
    committed: Set<TxnId>,
    /// Each listing is kept under one transaction that it still waits for.
    waiting: Map<TxnId, Vec<Listing>>,
}

/// The newer generation first.
#[derive(Default)]
pub(crate) struct Chains([Generation; 2]);

impl Chains {
    pub fn has_committed(&self, txn: TxnId) -> bool {
        self.0.iter().any(|generation| generation.committed.contains(&txn))
    }

    /// Takes out the listings that were waiting for `txn`, to be given to [`Chains::conclude`].
    pub fn followers(&mut self, txn: TxnId) -> impl Iterator<Item = Listing> {
        self.0.iter_mut().filter_map(move |generation| generation.waiting.remove(&txn)).flatten()
    }

    /// Returns the transactions that are now known to have committed, and keeps the other listings.
    pub fn conclude(&mut self, mut listings: Vec<Listing>, told: impl Fn(TxnId) -> bool) -> Vec<TxnId> {
        let mut concluded = Vec::new();
        while let Some(mut listing) = listings.pop() {
            listing.follows.retain(|&earlier| !self.has_committed(earlier) && !told(earlier));
            if let Some(&earlier) = listing.follows.last() {
                self.0[0].waiting.entry(earlier).or_default().push(listing);
            } else {
                self.0[0].committed.insert(listing.txn);
                listings.extend(self.followers(listing.txn));
                concluded.push(listing.txn);
            }
        }
        concluded
    }

    pub fn age(&mut self) {
        self.0[1] = std::mem::take(&mut self.0[0]);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Incarnation, RecordId};

    fn txn(serial: u64) -> TxnId {
        TxnId { record: RecordId { coordinator: Incarnation(1), number: 0 }, serial }
    }

    fn listing(serial: u64, follows: &[u64]) -> Listing {
        Listing { txn: txn(serial), follows: follows.iter().copied().map(txn).collect() }
    }

    #[test]
    fn a_chain_commits_when_its_last_missing_link_does() {
        let mut chains = Chains::default();
        assert_eq!(chains.conclude(vec![listing(4, &[2, 3]), listing(2, &[1])], |_| false), []);
        chains.age();
        assert_eq!(chains.conclude(vec![listing(3, &[])], |_| false), [txn(3)]);
        assert_eq!(chains.conclude(vec![listing(1, &[0])], |told| told == txn(0)), [1, 2, 4].map(txn));
    }
}
