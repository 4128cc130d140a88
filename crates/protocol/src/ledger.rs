//! Final verdicts of one coordinator's transactions, packed as ranges of serial numbers.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::Verdict;

/// A set of numbers, as disjoint ranges from start to end (exclusive).
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Ranges(BTreeMap<u64, u64>);

impl Ranges {
    pub fn contains(&self, number: u64) -> bool {
        self.0.range(..=number).next_back().is_some_and(|(_, &end)| number < end)
    }

    pub fn insert(&mut self, number: u64) {
        self.insert_range(number, number.saturating_add(1));
    }

    fn insert_range(&mut self, mut start: u64, mut end: u64) {
        while let Some((&touching, &its_end)) = self.0.range(..=end).next_back().filter(|(_, e)| **e >= start)
        {
            self.0.remove(&touching);
            (start, end) = (start.min(touching), end.max(its_end));
        }
        self.0.insert(start, end);
    }

    pub fn extend(&mut self, other: &Ranges) {
        other.0.iter().for_each(|(&start, &end)| self.insert_range(start, end));
    }

    /// Removes the numbers below `limit`, and returns them.
    pub fn take_below(&mut self, limit: u64) -> Ranges {
        let rest = self.0.split_off(&limit);
        let mut below = std::mem::replace(&mut self.0, rest);
        if let Some(mut last) = below.last_entry().filter(|last| *last.get() > limit) {
            self.0.insert(limit, last.insert(limit));
        }
        Ranges(below)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Ledger {
    pub committed: Ranges,
    pub aborted: Ranges,
}

impl Ledger {
    pub fn get(&self, serial: u64) -> Option<Verdict> {
        let commit = self.committed.contains(serial).then_some(Verdict::Commit);
        commit.or_else(|| self.aborted.contains(serial).then_some(Verdict::Abort))
    }

    pub fn insert(&mut self, serial: u64, verdict: Verdict) {
        match verdict {
            Verdict::Commit => self.committed.insert(serial),
            Verdict::Abort => self.aborted.insert(serial),
        }
    }

    pub fn extend(&mut self, other: &Ledger) {
        self.committed.extend(&other.committed);
        self.aborted.extend(&other.aborted);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ranges_agree_with_a_plain_set() {
        let (mut ranges, mut plain) = (Ranges::default(), std::collections::BTreeSet::new());
        for number in (0..150u64).map(|step| step * step * 31 % 97) {
            ranges.insert(number);
            plain.insert(number);
        }
        for limit in 0..100 {
            let mut rest = ranges.clone();
            let below = rest.take_below(limit);
            for number in 0..100 {
                assert_eq!(below.contains(number), plain.contains(&number) && number < limit);
                assert_eq!(rest.contains(number), plain.contains(&number) && number >= limit);
            }
            rest.extend(&below);
            assert_eq!(rest, ranges);
        }
    }
}
