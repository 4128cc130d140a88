//! A shard's versions in its owner's memory, and the rule for when a client may see one.
//!
//! Transactions build on the tip without waiting for the bucket, so their answers wait instead. A version
//! is *settled* when it is durable and the nearest prepare in it has committed. Those two facts cover every
//! earlier version too, because an entry is durable only if its base is, and a prepare commits only if all
//! that it depends on do. So a [`Ticket`] holds just those two things, and a shard needs no list of waiters.
//!
//! A large change is uploaded outside the log, and its entry is *deferred* until the upload is done. The
//! shard's later entries queue behind it so that they reach the log in order. Other shards do not wait.

use std::collections::VecDeque;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{
    entry::Entry,
    gate::{Durability, Gate},
    log::Log,
};
use crate::{
    commit::Outcome,
    names::{Decision, ShardId, Timestamp, TxnId, Version},
};

/// A version that a transaction can run on. `S` is the shard's content at that version.
#[derive(Clone)]
pub struct Tip<S> {
    pub version: Version,
    /// The moment at which this version took effect, or will if it settles.
    pub stamp: Timestamp,
    pub state: S,
    /// The nearest prepare in this version that is not known to have committed.
    pub depends_on: Option<Outcome>,
    /// The gate of this version's entry.
    gate: Gate,
}

impl<S> Tip<S> {
    /// The gate of this version's entry, for as long as the entry is waiting for an upload.
    pub fn deferred(&self) -> Option<&Gate> {
        Some(&self.gate).filter(|gate| gate.is_deferred())
    }

    /// The ticket for an answer that changed nothing. The answer may be given once this version is settled,
    /// and the log has confirmed that we still owned the shard when we took this tip.
    pub fn read(&self, log: &Log) -> Ticket {
        // A deferred entry will first be sent after we took this tip, so it serves as the confirmation too.
        let gate = self.deferred().cloned().unwrap_or_else(|| log.confirm_after(&self.gate));
        Ticket { gate, depends_on: self.depends_on.clone() }
    }

    /// Like [`Tip::read`], for an answer about the present, on whose strength nothing is deleted and no moment is fixed. It may be
    /// confirmed by [GET](super::fence).
    pub fn read_present(&self, log: &Log) -> Ticket {
        match self.gate.is_durable() {
            true => Ticket { gate: log.confirm_present(), depends_on: self.depends_on.clone() },
            false => self.read(log),
        }
    }

    /// Like [`Tip::read`], but it trusts the [read lease](super::read_lease), if that is running, in place of a
    /// confirmation. The clock is read after the version was taken, so a pause between the two does no harm.
    pub fn read_leased(&self, log: &Log) -> Ticket {
        match log.is_within_read_lease() {
            true => Ticket { gate: self.gate.clone(), depends_on: self.depends_on.clone() },
            false => self.read(log),
        }
    }

    /// The ticket for an answer as of `moment`, which our clock has reached. It needs no confirmation if our log has
    /// passed that moment already: whoever may have replaced us writes only above it.
    pub fn read_as_of(&self, log: &Log, moment: Timestamp) -> Ticket {
        match log.has_passed(moment) {
            true => Ticket { gate: self.gate.clone(), depends_on: self.depends_on.clone() },
            false => self.read(log),
        }
    }

    pub fn gate(&self) -> &Gate {
        &self.gate
    }

    /// A copy that no longer names a prepare which is known to have committed.
    fn current(&self) -> Self
    where
        S: Clone,
    {
        let depends_on = self.depends_on.as_ref().filter(|outcome| outcome.get() != Some(Decision::Commit));
        Self {
            version: self.version,
            stamp: self.stamp,
            state: self.state.clone(),
            depends_on: depends_on.cloned(),
            gate: self.gate.clone(),
        }
    }
}

/// What an answer must wait for before a client may see it.
#[derive(Clone)]
pub struct Ticket {
    pub gate: Gate,
    pub depends_on: Option<Outcome>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Settlement {
    Settled,
    /// The version can never commit, so it is safe to run the transaction again.
    Dropped,
    /// We were fenced while the version was in flight, so it may or may not have committed.
    Unknown,
}

impl Ticket {
    pub async fn wait(&self) -> Settlement {
        // We wait for the decision first, because an abort is a definite answer even if our log was fenced.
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

/// A shard's newest durable version, and the prepares in it that are not known to have committed, oldest first.
#[derive(Debug, Serialize, Deserialize)]
pub struct Frontier {
    pub version: Version,
    pub undecided: Vec<TxnId>,
}

/// Names the version of a shard that was in effect at some moment after its [`Frontier`] was taken.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Cut {
    /// The version before this prepare, which was not listed at that moment.
    Before(TxnId),
    /// The frontier itself, provided that no later version has become durable since.
    At(Version),
}

/// The version that a transaction ran on is no longer the tip. Nothing was appended.
#[derive(Debug)]
pub struct Rewound;

struct Unsettled<S> {
    tip: Tip<S>,
    is_prepare: bool,
    /// What its entry holds. Empty while that is deferred.
    logged: Bytes,
}

impl<S> Unsettled<S> {
    fn prepare(&self) -> Option<&Outcome> {
        self.tip.depends_on.as_ref().filter(|_| self.is_prepare)
    }

    fn has_settled(&self) -> bool {
        self.tip.gate.is_durable()
            && self.tip.depends_on.as_ref().is_none_or(|outcome| outcome.get() == Some(Decision::Commit))
    }
}

/// An entry that has yet to be given to the log.
struct Deferred {
    entry: Entry,
    prepare: Option<Outcome>,
    gate: Gate,
    /// The gate of the entry that it builds on.
    base: Gate,
    /// Whether the entry has its delta, and is waiting only for the entries before it.
    is_ready: bool,
}

/// The settled version of one shard, and the unsettled versions built on it, oldest first.
pub struct History<S> {
    shard: ShardId,
    settled: Tip<S>,
    unsettled: VecDeque<Unsettled<S>>,
    /// The entries that have not reached the log yet, in order. They belong to the newest unsettled
    /// versions.
    deferred: VecDeque<Deferred>,
    /// The last version number that we assigned, even if that version has since been rewound.
    newest: Version,
    /// The stamps and deltas of the entries that have settled, until the owner takes them.
    settled_entries: Vec<(Timestamp, Bytes)>,
    last_commit: Option<Outcome>,
}

impl<S: Clone> History<S> {
    /// Starts from a recovered version. The next is numbered after `newest`.
    pub fn new(shard: ShardId, newest: Version, version: Version, stamp: Timestamp, state: S) -> Self {
        let settled =
            Tip { version, stamp, state, depends_on: None, gate: Gate::decided(Durability::Durable) };
        Self {
            shard,
            settled,
            unsettled: VecDeque::new(),
            deferred: VecDeque::new(),
            newest,
            settled_entries: Vec::new(),
            last_commit: None,
        }
    }

    /// The newest version, on which every write builds.
    pub fn tip(&self) -> Tip<S> {
        self.last().current()
    }

    /// The oldest version that a read may use. We never acknowledge an entry, or vote for it, before it is
    /// durable, so this version holds every commit that any client has heard of. The settled version might
    /// not, because a coordinator can acknowledge a commit before we hear of it.
    pub fn newest_durable(&self) -> Tip<S> {
        let durable = self.unsettled.partition_point(|version| version.tip.gate.is_durable());
        self.unsettled.range(..durable).next_back().map_or(&self.settled, |last| &last.tip).current()
    }

    /// The oldest version that is later than `version` and that a read may use, or else the tip.
    pub fn first_after(&self, version: Version) -> Tip<S> {
        let durable = self.newest_durable();
        match self.unsettled.iter().find(|later| later.tip.version > version) {
            _ if durable.version > version => durable,
            next => next.map_or(self.last(), |next| &next.tip).current(),
        }
    }

    /// The last version at or before `moment`, durable or not, or the settled one if that is later.
    pub fn as_of(&self, moment: Timestamp) -> Tip<S> {
        let within = self.unsettled.iter().rfind(|version| version.tip.stamp <= moment);
        within.map_or(&self.settled, |version| &version.tip).current()
    }

    /// The last version at or before `moment`, if that is later than `version`.
    pub fn within_after(&self, moment: Timestamp, version: Version) -> Option<Tip<S>> {
        let later = self.unsettled.partition_point(|it| it.tip.version <= version);
        let within = self.unsettled.range(later..).take_while(|it| it.tip.stamp <= moment);
        within.last().map(|it| it.tip.current())
    }

    /// `version`, or a later one if that lacks some of `moment`.
    pub fn taking_in(&self, moment: Timestamp, version: Tip<S>) -> Tip<S> {
        self.within_after(moment, version.version).unwrap_or(version)
    }

    pub fn frontier(&self) -> Frontier {
        let newest = self.newest_durable().version;
        let prepares =
            self.unsettled.iter().take_while(|it| it.tip.version <= newest).filter_map(Unsettled::prepare);
        let undecided = prepares.filter(|outcome| outcome.get() != Some(Decision::Commit));
        Frontier { version: newest, undecided: undecided.map(Outcome::txn).collect() }
    }

    /// `None` if the history has moved on, so that we can no longer tell which version was in effect.
    pub fn cut(&self, cut: Cut) -> Option<Tip<S>> {
        match cut {
            Cut::At(version) => Some(self.newest_durable()).filter(|newest| newest.version == version),
            Cut::Before(txn) => {
                let index =
                    self.unsettled.iter().position(|it| it.prepare().is_some_and(|it| it.txn() == txn))?;
                Some(self.unsettled.range(..index).next_back().map_or(&self.settled, |it| &it.tip).current())
            }
        }
    }

    pub fn tip_state(&self) -> &S {
        &self.last().state
    }

    pub fn tip_stamp(&self) -> Timestamp {
        self.last().stamp
    }

    fn last(&self) -> &Tip<S> {
        self.unsettled.back().map_or(&self.settled, |last| &last.tip)
    }

    pub fn settled(&self) -> &Tip<S> {
        &self.settled
    }

    /// The last prepare in the settled version, if it is of this epoch.
    pub fn last_commit(&self) -> Option<Outcome> {
        self.last_commit.clone()
    }

    /// The stamp and the logged delta of each entry that has settled since the last call, in order.
    pub fn take_settled(&mut self) -> Vec<(Timestamp, Bytes)> {
        std::mem::take(&mut self.settled_entries)
    }

    /// Every entry up to the returned version is either part of the settled version or has been rewound.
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

    /// Makes `state` the new tip, and logs its entry. The ticket covers the entry and the earlier prepare
    /// that it depends on. If the entry is itself a prepare, its vote waits for that ticket and names that
    /// dependency. Without a `delta`, the entry is deferred until one is [supplied](Self::supply).
    ///
    /// A prepare brings its coordinator's stamp, and a copy its template's. Any other entry is stamped here, so a
    /// reader that has moved the clock up to its moment either finds the entry in the history, or is before it.
    pub fn append(
        &mut self,
        log: &Log,
        base: &Tip<S>,
        state: S,
        delta: Option<Bytes>,
        prepare: Option<Outcome>,
        stamp: Option<Timestamp>,
    ) -> Result<Ticket, Rewound> {
        let doomed = base.depends_on.as_ref().is_some_and(|outcome| outcome.get() == Some(Decision::Abort));
        if doomed || self.last().version != base.version {
            return Err(Rewound);
        }
        let stamp = stamp.unwrap_or_else(|| log.clock().stamp());
        self.newest.counter += 1;
        assert!(
            self.unsettled.back().is_none_or(|last| last.tip.version < self.newest),
            "versions must rise"
        );
        let is_ready = delta.is_some();
        let entry = Entry {
            shard: self.shard.clone(),
            version: self.newest,
            base: base.version,
            settled: self.settled.version,
            prepare: prepare.as_ref().map(Outcome::txn),
            stamp,
            delta: delta.unwrap_or_default(),
        };
        let logged = entry.delta.clone();
        let gate = if is_ready && self.deferred.is_empty() {
            log.append(entry, prepare.clone(), &base.gate)
        } else {
            let gate = Gate::deferred();
            self.deferred.push_back(Deferred {
                entry,
                prepare: prepare.clone(),
                gate: gate.clone(),
                base: base.gate.clone(),
                is_ready,
            });
            gate
        };
        let is_prepare = prepare.is_some();
        let depends_on = prepare.or_else(|| base.depends_on.clone());
        let tip = Tip { version: self.newest, stamp, state, depends_on, gate: gate.clone() };
        self.unsettled.push_back(Unsettled { tip, is_prepare, logged });
        Ok(Ticket { gate, depends_on: base.depends_on.clone() })
    }

    /// Gives a deferred entry its delta, unless the entry has been rewound. Then logs every deferred entry
    /// that has nothing more to wait for.
    pub fn supply(&mut self, log: &Log, version: Version, delta: Bytes) {
        if let Some(deferred) = self.deferred.iter_mut().find(|it| it.entry.version == version) {
            assert!(!deferred.is_ready, "{version:?} already has its delta");
            let unsettled = self.unsettled.iter_mut().rfind(|it| it.tip.version == version);
            unsettled.expect("a deferred entry has not settled").logged = delta.clone();
            (deferred.entry.delta, deferred.is_ready) = (delta, true);
        }
        while let Some(Deferred { entry, prepare, gate, base, .. }) =
            self.deferred.pop_front_if(|it| it.is_ready)
        {
            gate.join(&log.append(entry, prepare, &base));
        }
    }

    /// Moves the settled version forward, stopping at the first version that is not known to have settled.
    /// Returns the replaced states, so that the caller can free them outside its lock.
    pub fn advance(&mut self) -> Vec<S> {
        self.settle(self.unsettled.iter().take_while(|version| version.has_settled()).count())
    }

    /// Like [`History::advance`], but covers every answer given so far. Decisions arrive in any order, so a
    /// version can settle and be acknowledged before we hear the decision for an earlier one.
    pub fn advance_fully(&mut self) -> Vec<S> {
        self.settle(self.unsettled.iter().rposition(Unsettled::has_settled).map_or(0, |last| last + 1))
    }

    fn settle(&mut self, count: usize) -> Vec<S> {
        if let Some(commit) = self.unsettled.range(..count).rev().find_map(Unsettled::prepare) {
            self.last_commit = Some(commit.clone());
        }
        for Unsettled { tip, logged, .. } in self.unsettled.range_mut(..count) {
            assert_eq!(tip.version.epoch, self.newest.epoch, "a version was made under another lease");
            assert!(!tip.gate.is_deferred(), "{:?} would settle before it is logged", tip.version);
            self.settled_entries.push((tip.stamp, std::mem::take(logged)));
        }
        let settled = self.unsettled.drain(..count).map(|version| Tip { depends_on: None, ..version.tip });
        settled.map(|tip| std::mem::replace(&mut self.settled, tip).state).collect()
    }

    /// Drops an aborted prepare and every version built on it. Returns the later prepares among those
    /// versions: they depend on the aborted one, so they must abort too.
    pub fn rewind(&mut self, aborted: &Outcome) -> Vec<Outcome> {
        assert_eq!(aborted.get(), Some(Decision::Abort), "only an abort may rewind a shard");
        let is_it = |version: &Unsettled<S>| {
            version.tip.depends_on.as_ref().is_some_and(|it| it.txn() == aborted.txn())
        };
        let Some(index) = self.unsettled.iter().position(is_it) else { return Vec::new() };
        let first = self.unsettled[index].tip.version;
        while let Some(dropped) = self.deferred.pop_back_if(|it| it.entry.version >= first) {
            dropped.gate.join(&Gate::decided(Durability::NeverSent));
        }
        let dropped = self.unsettled.drain(index..).skip(1);
        dropped.filter(|version| version.is_prepare).filter_map(|version| version.tip.depends_on).collect()
    }

    /// Replaces the state of the tip and of the settled version with another representation of the same
    /// content.
    pub fn restate(&mut self, equal: impl Fn(&S) -> S) {
        self.settled.state = equal(&self.settled.state);
        if let Some(last) = self.unsettled.back_mut() {
            last.tip.state = equal(&last.tip.state);
        }
    }
}
