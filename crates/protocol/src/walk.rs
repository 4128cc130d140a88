//! The transactions whose verdicts a node is looking for in the bucket, and what each waits for.
//!
//! A transaction waits first for its record to be read, and then, if that lists it, for all that it
//! follows. Everyone's searches make one graph, so no record is read twice and no slow read holds up
//! anything that does not depend on it. Locks keep transactions from following each other in a circle.

use std::sync::Arc;

use bucket::envelope::Corrupt;
use host::Map;
use tokio::sync::SetOnce;

use crate::{RecordId, TxnId, Verdict, Verdicts, record::Ruling};

pub(crate) type Finding = Arc<SetOnce<Result<Verdict, Corrupt>>>;

#[derive(Default)]
struct Sought {
    finding: Finding,
    followers: Vec<TxnId>,
    /// Once it is known to be listed, those that it follows and that have yet to commit.
    awaits: Vec<TxnId>,
}

impl Sought {
    /// Strikes off one that has committed, and says whether that was the last.
    fn awaits_only(&mut self, committed: TxnId) -> bool {
        let awaited = self.awaits.len();
        self.awaits.retain(|&earlier| earlier != committed);
        awaited > 0 && self.awaits.is_empty()
    }
}

pub(crate) struct Walk {
    verdicts: Arc<Verdicts>,
    sought: Map<TxnId, Sought>,
    /// Sought, and not yet looked at.
    frontier: Vec<TxnId>,
    /// The records that are being read, and who waits for each.
    unread: Map<RecordId, Vec<TxnId>>,
}

impl Walk {
    pub fn new(verdicts: Arc<Verdicts>) -> Self {
        Self { verdicts, sought: Map::default(), frontier: Vec::new(), unread: Map::default() }
    }

    pub fn is_over(&self) -> bool {
        self.sought.is_empty()
    }

    pub fn seek(&mut self, txn: TxnId) -> Finding {
        self.enter(txn).finding.clone()
    }

    fn enter(&mut self, txn: TxnId) -> &mut Sought {
        self.sought.entry(txn).or_insert_with(|| {
            self.frontier.push(txn);
            Sought::default()
        })
    }

    /// Goes as far as it can without the bucket. Returns the transactions at which it stopped, each
    /// of which the caller must [end](Walk::end) or have [wait](Walk::await_record).
    pub fn advance(&mut self) -> Vec<TxnId> {
        let mut stopped_at = Vec::new();
        while let Some(txn) = self.frontier.pop() {
            if let Some(verdict) = self.verdicts.get(txn) {
                self.end(txn, Ok(verdict));
            } else if let Some(ruling) = self.verdicts.ruling(txn.record) {
                self.visit(txn, &ruling);
            } else if let Some(waiting) = self.unread.get_mut(&txn.record) {
                waiting.push(txn);
            } else {
                stopped_at.push(txn);
            }
        }
        stopped_at
    }

    /// Says whether `txn` is the first to wait for its record, which the caller must then read.
    pub fn await_record(&mut self, txn: TxnId) -> bool {
        let waiting = self.unread.entry(txn.record).or_default();
        waiting.push(txn);
        waiting.len() == 1
    }

    /// Lets go of a record if all who wait for it have been told their verdicts meanwhile.
    pub fn spare(&mut self, id: RecordId) -> bool {
        let is_spared = self.unread[&id].iter().all(|&txn| self.verdicts.get(txn).is_some());
        if is_spared {
            self.frontier.extend(self.unread.remove(&id).into_iter().flatten());
        }
        is_spared
    }

    pub fn take_record(&mut self, id: RecordId, read: Result<Arc<Ruling>, Corrupt>) {
        for txn in self.unread.remove(&id).into_iter().flatten() {
            match (self.verdicts.get(txn), &read) {
                (Some(verdict), _) => self.end(txn, Ok(verdict)),
                (None, Ok(ruling)) => self.visit(txn, ruling),
                (None, Err(corrupt)) => self.end(txn, Err(corrupt.clone())),
            }
        }
    }

    fn visit(&mut self, txn: TxnId, ruling: &Ruling) {
        match ruling.follows(txn.serial) {
            None => self.end(txn, Ok(Verdict::Abort)),
            Some([]) => self.end(txn, Ok(Verdict::Commit)),
            Some(follows) => {
                let Some(sought) = self.sought.get_mut(&txn) else { return };
                sought.awaits = follows.to_vec();
                follows.iter().for_each(|&earlier| self.enter(earlier).followers.push(txn));
            }
        }
    }

    /// A follower commits with the last that it awaits, and shares any other finding at once.
    pub fn end(&mut self, txn: TxnId, found: Result<Verdict, Corrupt>) {
        let mut ending = vec![txn];
        while let Some(txn) = ending.pop() {
            let Some(Sought { finding, mut followers, .. }) = self.sought.remove(&txn) else { continue };
            if let Ok(verdict) = found {
                self.verdicts.learn(txn, verdict);
            }
            let _ = finding.set(found.clone());
            if let Ok(Verdict::Commit) = found {
                followers.retain(|later| self.sought.get_mut(later).is_some_and(|it| it.awaits_only(txn)));
            }
            ending.extend(followers);
        }
    }
}

#[cfg(test)]
mod tests {
    use bucket::{Bucket, Latency, MemoryStore};
    use host::Host;

    use super::*;
    use crate::{Incarnation, record::Record};

    /// Each has a record to itself.
    fn txn(number: u64) -> TxnId {
        TxnId { record: RecordId { coordinator: Incarnation(1), number }, serial: number }
    }

    fn new_walk() -> Walk {
        let host = Host::real();
        let bucket = Bucket::new(host.clone(), Arc::new(MemoryStore::new(host.clone(), Latency::NONE)));
        Walk::new(Verdicts::new(&host, &bucket))
    }

    fn read(walk: &mut Walk, number: u64, follows: Result<Option<&[u64]>, Corrupt>) {
        for stopped_at in walk.advance() {
            walk.await_record(stopped_at);
        }
        let ruling = follows.map(|follows| {
            let listed = follows.map(|follows| (number, follows.iter().copied().map(txn).collect()));
            Arc::new(Ruling::Record(Record { listed: listed.into_iter().collect(), ..Record::default() }))
        });
        walk.take_record(txn(number).record, ruling);
    }

    #[tokio::test]
    async fn a_commit_waits_for_all_that_it_follows_and_an_abort_for_one() {
        let mut walk = new_walk();
        let [committed, aborted] = [10, 11].map(|number| walk.seek(txn(number)));
        read(&mut walk, 10, Ok(Some(&[1, 2, 2])));
        read(&mut walk, 11, Ok(Some(&[1, 3])));
        read(&mut walk, 2, Ok(Some(&[])));
        read(&mut walk, 3, Ok(None));
        assert_eq!((committed.get(), aborted.get()), (None, Some(&Ok(Verdict::Abort))));
        read(&mut walk, 1, Ok(Some(&[2])));
        assert_eq!(walk.advance(), []);
        assert_eq!(committed.get(), Some(&Ok(Verdict::Commit)));
        assert!(walk.is_over());
    }

    #[tokio::test]
    async fn a_search_that_begins_again_does_not_count_a_commit_twice() {
        let (mut walk, corrupt) = (new_walk(), Corrupt::new("2", "it is damaged"));
        let first = walk.seek(txn(10));
        read(&mut walk, 10, Ok(Some(&[1, 2])));
        read(&mut walk, 2, Err(corrupt.clone()));
        assert_eq!(first.get(), Some(&Err(corrupt)));
        let second = walk.seek(txn(10));
        read(&mut walk, 10, Ok(Some(&[1, 2])));
        read(&mut walk, 1, Ok(Some(&[])));
        assert_eq!(second.get(), None);
    }
}
