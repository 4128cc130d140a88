//! Which sessions wait for which, among the locks that this node keeps. The sessions themselves may be on any node.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use pages::Waiters;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use sql::Occupation;

/// PostgreSQL's `deadlock_timeout`.
pub const DEADLOCK_TIMEOUT: Duration = Duration::from_secs(1);

/// Added to [`LockWait::since`] from format 13 on, it makes that wait the one to fail in any cycle.
pub const GIVES_WAY: i64 = 1 << 62;

/// Who holds a lock, or waits for one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Party {
    pub process: u32,
    /// `None` with an advisory lock, of which the session itself tells. Any other may outlast its transaction for a while.
    pub transaction: Option<u64>,
}

impl Party {
    /// Also if somebody on the way waits for one that its wait does not name.
    pub fn may_wait_for(self, other: Self, all: &[LockWait]) -> bool {
        self.comes_to(all, |wait| wait.blockers.is_empty() || wait.is_for(other))
    }

    pub fn waits_for(self, other: Self, all: &[LockWait]) -> bool {
        self.comes_to(all, |wait| wait.is_for(other))
    }

    fn comes_to(self, all: &[LockWait], is_sought: impl Fn(&LockWait) -> bool) -> bool {
        let (mut seen, mut next) = (BTreeSet::new(), vec![self]);
        while let Some(party) = next.pop() {
            for wait in all.iter().filter(|wait| wait.waiter.is(party)) {
                if is_sought(wait) {
                    return true;
                }
                next.extend(wait.blockers.iter().filter(|&&blocker| seen.insert(blocker)));
            }
        }
        false
    }

    fn is(self, other: Self) -> bool {
        self.process == other.process && self.transaction.zip(other.transaction).is_none_or(|(a, b)| a == b)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LockWait {
    pub waiter: Party,
    pub lock: sql::ListedLock,
    pub blockers: Vec<Party>,
    /// In microseconds since 1970, unless it [`GIVES_WAY`].
    pub since: i64,
}

impl LockWait {
    pub fn began(&self) -> i64 {
        self.since % GIVES_WAY
    }

    fn is_for(&self, party: Party) -> bool {
        self.blockers.iter().any(|blocker| blocker.is(party))
    }

    pub fn blocking_processes(&self) -> Vec<u32> {
        Vec::from_iter(BTreeSet::from_iter(self.blockers.iter().map(|blocker| blocker.process)))
    }

    /// Whether it is in a cycle, and is the one to fail: the last to have begun waiting for a row or a table.
    ///
    /// No survey of the nodes is of one moment. So only what two of them agree on counts, which was all so between them.
    pub fn closes_cycle(&self, earlier: &[Self], later: &[Self]) -> bool {
        let goes_on = |other: &&Self| {
            matches!(other.lock, sql::ListedLock::Advisory(_))
                || (other.since, other.waiter) < (self.since, self.waiter)
        };
        let edges = |all: &[Self]| -> BTreeSet<_> {
            all.iter()
                .filter(goes_on)
                .flat_map(|it| it.blockers.iter().map(|&to| (it.waiter, it.since, to)))
                .collect()
        };
        let mut by_process = BTreeMap::<_, Vec<_>>::new();
        for (from, _, to) in &edges(earlier) & &edges(later) {
            by_process.entry(from.process).or_default().push((from, to));
        }
        let (mut seen, mut next) = (BTreeSet::new(), self.blockers.clone());
        while let Some(party) = next.pop() {
            if let Some(edges) = by_process.get(&party.process).filter(|_| !seen.contains(&party)) {
                next.extend(edges.iter().filter(|(from, _)| from.is(party)).map(|(_, to)| to));
            }
            seen.insert(party);
        }
        seen.iter().any(|party| party.is(self.waiter))
    }
}

#[derive(Default)]
pub struct Waits(Mutex<BTreeMap<u64, LockWait>>);

/// The slow things that this node does for sessions' statements, and how many of each, by process.
#[derive(Default)]
pub struct Occupations(Mutex<BTreeMap<(u32, Occupation), (usize, Waiters)>>);

/// Shows one of them, until it is dropped.
pub struct Occupied<'a>(&'a Occupations, (u32, Occupation), Waiters);

impl Occupations {
    pub fn begin(&self, process: u32, occupation: Occupation) -> Occupied<'_> {
        let mut all = self.0.lock();
        let (count, waiters) = all.entry((process, occupation)).or_default();
        *count += 1;
        Occupied(self, (process, occupation), waiters.clone())
    }

    pub(crate) fn among(&self, processes: &BTreeSet<u32>) -> Vec<(u32, Occupation)> {
        let all = self.0.lock();
        let own = all.iter().filter(|((process, _), _)| processes.contains(process));
        own.map(|(&(process, own), (_, waiters))| {
            (process, if waiters.any() { Occupation::Pages } else { own })
        })
        .collect()
    }
}

impl Occupied<'_> {
    /// While a thread that they watch is blocked, the statement is shown as waiting for pages.
    pub fn waiters(&self) -> Waiters {
        self.2.clone()
    }
}

impl Drop for Occupied<'_> {
    fn drop(&mut self) {
        let mut all = self.0.0.lock();
        match all.get_mut(&self.1) {
            Some((count @ 2.., _)) => *count -= 1,
            _ => _ = all.remove(&self.1),
        }
    }
}

/// Shows one wait, until it is dropped.
pub struct Waiting<'a>(&'a Waits, u64);

impl Waits {
    pub fn begin(&self, random: u64) -> Waiting<'_> {
        Waiting(self, random)
    }

    pub fn list(&self) -> Vec<LockWait> {
        self.0.lock().values().cloned().collect()
    }
}

impl Waiting<'_> {
    pub fn show(&self, wait: LockWait) {
        self.0.0.lock().insert(self.1, wait);
    }
}

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        self.0.0.lock().remove(&self.1);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each party is a process and a transaction.
    fn wait(waiter: (u32, u64), blocker: (u32, u64), since: i64) -> LockWait {
        let party = |(process, transaction)| Party { process, transaction: Some(transaction) };
        LockWait { waiter: party(waiter), lock: sql::ListedLock::Rows, blockers: vec![party(blocker)], since }
    }

    #[test]
    fn only_the_last_of_a_cycle_closes_it() {
        let all = [wait((1, 10), (2, 20), 0), wait((2, 20), (3, 30), 1), wait((3, 30), (1, 10), 2)];
        assert_eq!(all.each_ref().map(|it| it.closes_cycle(&all, &all)), [false, false, true]);
    }

    #[test]
    fn what_a_sessions_earlier_transaction_has_left_makes_no_cycle() {
        assert!(!wait((1, 11), (1, 10), 0).closes_cycle(&[], &[]));
        for left in [[wait((2, 20), (1, 10), 0)], [wait((2, 19), (1, 11), 0)]] {
            assert!(!wait((1, 11), (2, 20), 1).closes_cycle(&left, &left));
        }
    }

    #[test]
    fn a_wait_that_has_ended_since_the_first_survey_makes_no_cycle() {
        let (earlier, later) = ([wait((2, 20), (1, 10), 0)], [wait((2, 20), (1, 10), 1)]);
        assert!(!wait((1, 10), (2, 20), 2).closes_cycle(&earlier, &later));
    }
}
