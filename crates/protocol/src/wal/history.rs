//! A shard's versions in its owner's memory, and the rule for when one may be shown.
//!
//! Transactions build on the tip without waiting for the bucket, so everything that a client is
//! told waits instead. A version is settled when it is durable and the nearest prepare in it has
//! committed: durability is a prefix of the log, and a prepare commits only if all that it depends
//! on do. So a [`Ticket`] of two things stands for the whole past, and nobody keeps lists of waiters.
//!
//! A large change is uploaded apart from the log, and its entry is *deferred* until that is done. The
//! shard's later entries queue behind it, so they reach the log in order, and no other shard waits.

use std::collections::VecDeque;

use bytes::Bytes;
use host::broken;

use super::{
    entry::Entry,
    gate::{Durability, Gate},
    log::Log,
};
use crate::{
    commit::Outcome,
    names::{Decision, Epoch, ShardId, Version},
};

/// A version to run on. `S` is its content.
#[derive(Clone)]
pub struct Tip<S> {
    pub version: Version,
    pub state: S,
    /// The nearest prepare in this version that is not known to have committed.
    pub depends_on: Option<Outcome>,
    /// The gate of its entry, if that had not been given to the log when we noted this version.
    deferred: Option<Gate>,
}

impl<S> Tip<S> {
    /// The gate of its entry, while that waits for an upload.
    pub fn deferred(&self) -> Option<&Gate> {
        self.deferred.as_ref().filter(|gate| gate.is_deferred())
    }

    /// For an answer that changed nothing: it may be given once this version is settled, and we
    /// are confirmed to have been the owner when we noted it.
    pub fn read(&self, log: &Log) -> Ticket {
        // A deferred entry is first sent after we noted it, so it confirms as well.
        let deferred = self.deferred.clone().filter(|_| !broken("read-past-deferred"));
        Ticket { gate: deferred.unwrap_or_else(|| log.confirm()), depends_on: self.depends_on.clone() }
    }
}

/// What an answer waits for.
#[derive(Clone)]
pub struct Ticket {
    pub gate: Gate,
    pub depends_on: Option<Outcome>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Settlement {
    Settled,
    /// It can never commit.
    Dropped,
    /// We were fenced with it in flight.
    Unknown,
}

impl Ticket {
    pub async fn wait(&self) -> Settlement {
        // The decision first: an abort is final whatever became of our log.
        if let Some(nearest) = &self.depends_on
            && nearest.wait().await == Decision::Abort
        {
            return Settlement::Dropped;
        }
        match self.gate.wait().await {
            Durability::Durable => Settlement::Settled,
            Durability::NeverSent => Settlement::Dropped,
            Durability::Unknown => Settlement::Unknown,
        }
    }
}

/// The version that a transaction ran on is no longer the tip. Nothing was appended.
#[derive(Debug)]
pub struct Rewound;

struct Unsettled<S> {
    tip: Tip<S>,
    gate: Gate,
    is_prepare: bool,
}

impl<S> Unsettled<S> {
    fn has_settled(&self) -> bool {
        self.gate.is_durable()
            && self.tip.depends_on.as_ref().is_none_or(|outcome| outcome.get() == Some(Decision::Commit))
    }
}

/// An entry that has yet to be given to the log.
struct Deferred {
    entry: Entry,
    prepare: Option<Outcome>,
    gate: Gate,
    /// Whether it has its delta, and waits only for those before it.
    is_ready: bool,
}

pub struct History<S> {
    shard: ShardId,
    settled: Tip<S>,
    unsettled: VecDeque<Unsettled<S>>,
    /// The entries of the last few unsettled versions, in order.
    deferred: VecDeque<Deferred>,
    /// The last version given out, rewound or not.
    newest: Version,
}

impl<S: Clone> History<S> {
    /// Begins `epoch` on a recovered version.
    pub fn new(shard: ShardId, epoch: Epoch, version: Version, state: S) -> Self {
        let settled = Tip { version, state, depends_on: None, deferred: None };
        Self {
            shard,
            settled,
            unsettled: VecDeque::new(),
            deferred: VecDeque::new(),
            newest: Version { epoch, counter: 0 },
        }
    }

    /// Reads use this too. The settled version would be stale: a coordinator may have
    /// acknowledged a commit that we have not heard of.
    pub fn tip(&self) -> Tip<S> {
        let mut tip = self.last().clone();
        tip.depends_on.take_if(|outcome| outcome.get() == Some(Decision::Commit));
        tip.deferred = self.deferred.back().map(|last| last.gate.clone());
        tip
    }

    pub fn tip_state(&self) -> &S {
        &self.last().state
    }

    fn last(&self) -> &Tip<S> {
        self.unsettled.back().map_or(&self.settled, |last| &last.tip)
    }

    pub fn settled(&self) -> &Tip<S> {
        &self.settled
    }

    /// Every entry up to this version is either in the settled version or dead.
    pub fn settled_through(&self) -> Version {
        let before =
            |first: &Unsettled<S>| Version { counter: first.tip.version.counter - 1, ..first.tip.version };
        self.unsettled.front().map_or(self.newest, before)
    }

    /// The prepare that the oldest unsettled version waits for, if any.
    pub fn held_up_by(&self) -> Option<Outcome> {
        self.unsettled.iter().find(|version| !version.has_settled())?.tip.depends_on.clone()
    }

    pub fn newest(&self) -> Version {
        self.newest
    }

    /// Makes `state` the tip. The ticket is for the entry itself and for what it depends on: if it is
    /// a prepare, that is what its vote waits for and names. Without a `delta`, the entry is deferred
    /// until it is [supplied](Self::supply).
    pub fn append(
        &mut self,
        log: &Log,
        base: &Tip<S>,
        state: S,
        delta: Option<Bytes>,
        prepare: Option<Outcome>,
    ) -> Result<Ticket, Rewound> {
        let doomed = base.depends_on.as_ref().is_some_and(|outcome| outcome.get() == Some(Decision::Abort));
        if doomed || (self.last().version != base.version && !broken("prepare-without-lock")) {
            return Err(Rewound);
        }
        self.newest.counter += 1;
        let is_ready = delta.is_some();
        let entry = Entry {
            shard: self.shard.clone(),
            version: self.newest,
            base: base.version,
            settled: self.settled.version,
            prepare: prepare.as_ref().map(Outcome::txn),
            delta: delta.unwrap_or_default(),
        };
        let gate = if is_ready && self.deferred.is_empty() {
            log.append(entry, prepare.clone())
        } else {
            let gate = Gate::deferred();
            self.deferred.push_back(Deferred {
                entry,
                prepare: prepare.clone(),
                gate: gate.clone(),
                is_ready,
            });
            gate
        };
        let is_prepare = prepare.is_some();
        let depends_on = prepare.or_else(|| base.depends_on.clone());
        let tip = Tip { version: self.newest, state, depends_on, deferred: None };
        self.unsettled.push_back(Unsettled { tip, gate: gate.clone(), is_prepare });
        Ok(Ticket { gate, depends_on: base.depends_on.clone() })
    }

    /// Gives a deferred entry its delta, unless it has been rewound, and logs all that waited only for it.
    pub fn supply(&mut self, log: &Log, version: Version, delta: Bytes) {
        if let Some(deferred) = self.deferred.iter_mut().find(|it| it.entry.version == version) {
            (deferred.entry.delta, deferred.is_ready) = (delta, true);
        }
        while let Some(Deferred { entry, prepare, gate, .. }) = self.deferred.pop_front_if(|it| it.is_ready) {
            gate.join(&log.append(entry, prepare));
        }
    }

    /// Catches up with what has settled, as far as the first version that we do not know to have.
    /// Returns the versions let go, to be freed outside any lock.
    pub fn advance(&mut self) -> Vec<S> {
        self.settle(self.unsettled.iter().take_while(|version| version.has_settled()).count())
    }

    /// As [`History::advance`], but as far as every answer given so far. Decisions arrive in any
    /// order, so a version can settle, and be acknowledged, before we hear of an earlier one.
    pub fn advance_fully(&mut self) -> Vec<S> {
        self.settle(self.unsettled.iter().rposition(Unsettled::has_settled).map_or(0, |last| last + 1))
    }

    fn settle(&mut self, count: usize) -> Vec<S> {
        let settled = self.unsettled.drain(..count).map(|version| Tip { depends_on: None, ..version.tip });
        settled.map(|tip| std::mem::replace(&mut self.settled, tip).state).collect()
    }

    /// Drops an aborted prepare and all that was built on it. Returns the later prepares among
    /// them: each depends on it, so their decision is abort too.
    pub fn rewind(&mut self, aborted: &Outcome) -> Vec<Outcome> {
        assert_eq!(aborted.get(), Some(Decision::Abort));
        let is_it = |version: &Unsettled<S>| {
            version.tip.depends_on.as_ref().is_some_and(|it| it.txn() == aborted.txn())
        };
        let Some(index) = self.unsettled.iter().position(is_it) else { return Vec::new() };
        let first = self.unsettled[index].tip.version;
        while let Some(dropped) = self.deferred.pop_back_if(|it| it.entry.version >= first) {
            dropped.gate.join(&Gate::decided(Durability::NeverSent));
        }
        if broken("reuse-versions") {
            self.newest.counter = self.unsettled[index].tip.version.counter - 1;
        }
        let dropped = self.unsettled.drain(index..).skip(1);
        dropped.filter(|version| version.is_prepare).filter_map(|version| version.tip.depends_on).collect()
    }

    /// Swaps the content of the tip and of the settled version for an equal one.
    pub fn restate(&mut self, equal: impl Fn(&S) -> S) {
        self.settled.state = equal(&self.settled.state);
        if let Some(last) = self.unsettled.back_mut() {
            last.tip.state = equal(&last.tip.state);
        }
    }
}
