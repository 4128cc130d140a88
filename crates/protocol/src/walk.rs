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
    /// Sought, and not yet [visited](Walk::visit).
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
