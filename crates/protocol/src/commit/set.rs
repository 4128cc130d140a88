//! Sets of transactions that stay small however many they hold.
//!
//! A coordinator numbers its transactions in order, and nearly all of them commit. So a set is a few
//! ranges for each coordinator, and grows only by the gaps that aborts leave.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::names::{Decision, IncarnationId, TxnId};

/// For each coordinator, disjoint ranges of serial numbers from start to end (exclusive).
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct TxnSet(BTreeMap<IncarnationId, BTreeMap<u64, u64>>);

impl TxnSet {
    pub fn contains(&self, txn: TxnId) -> bool {
        let range = self.0.get(&txn.coordinator).and_then(|ranges| ranges.range(..=txn.serial).next_back());
        // Only a damaged message has the last serial. If no set could hold that, it would never expire.
        range.is_some_and(|(_, &end)| txn.serial < end || end == u64::MAX)
    }

    pub fn insert(&mut self, txn: TxnId) {
        let ranges = self.0.entry(txn.coordinator).or_default();
        let (mut start, mut end) = (txn.serial, txn.serial.saturating_add(1));
        while let Some((&touching, &its_end)) = ranges.range(..=end).next_back().filter(|(_, e)| **e >= start)
        {
            ranges.remove(&touching);
            (start, end) = (start.min(touching), end.max(its_end));
        }
        ranges.insert(start, end);
    }

    /// How many ranges there are beyond one for each coordinator, which measures the cost of storing the
    /// set.
    pub fn gaps(&self) -> usize {
        self.0.values().map(|ranges| ranges.len().saturating_sub(1)).sum()
    }

    pub fn coordinators(&self) -> usize {
        self.0.len()
    }

    /// The decision for `txn`. This set must be what the last object of its sealed term lists.
    pub fn decide(&self, txn: TxnId) -> Decision {
        if self.contains(txn) { Decision::Commit } else { Decision::Abort }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::names::Term;

    #[test]
    fn it_agrees_with_a_plain_set() {
        let term = Term { sequencer: IncarnationId(9), number: 0 };
        let txn = |number: u64| TxnId { term, coordinator: IncarnationId(number % 2), serial: number / 2 };
        let (mut set, mut plain) = (TxnSet::default(), BTreeSet::new());
        for number in (0..200).map(|step| step * 73 % 200) {
            set.insert(txn(number));
            plain.insert(number);
            assert!((0..210).all(|number| set.contains(txn(number)) == plain.contains(&number)));
        }
        assert_eq!(set.gaps(), 0);
        let last = TxnId { serial: u64::MAX, ..txn(0) };
        assert!(!set.contains(last));
        set.insert(last);
        assert!(set.contains(last));
    }
}
