//! An offline check of the protocol's objects against their checksums, their keys and each other.
//!
//! Recovery sees only the objects that it needs, and those that are likely to speak of them. A lost object
//! can be detected only from what other
//! objects say about it. A log entry names its writer's epoch and a version that had settled, and a batch
//! records decisions. Those facts were true when they were written, even in a batch that never counted, so the
//! rest of the bucket must still agree with them.

use std::collections::{BTreeMap, BTreeSet};

use bucket::envelope::{self, Corrupt};
use bytes::Bytes;
use host::{Map, Set};

use crate::{
    commit::{self, set::TxnSet},
    keys::{self, DirectoryKey},
    names::{
        Decision, Epoch, GroupId, IncarnationId, Position, ShardId, SnapshotId, Term, Timestamp, TxnId,
        Version,
    },
    ownership::{
        Arrival, Directory, Lease,
        former::{self, FormerLease},
    },
    retention::Record,
    stored::Stored,
    wal::{Entry, entry::Parcel, rolls, segment, truncation::TruncationPoint},
};

/// What one incarnation has left in the bucket.
#[derive(Default)]
struct Trace {
    /// Whether each position holds a seal.
    positions: BTreeMap<Position, bool>,
    newest_point: Option<TruncationPoint>,
    has_segments: bool,
    /// The most that a batch says of those before it.
    stored: Stored,
    copies_begin: Option<Position>,
}

/// What the bucket says about the owners of one shard.
#[derive(Default)]
struct Tenures {
    former_leases: BTreeMap<Epoch, FormerLease>,
    /// The incarnations that have written entries, or that a witness names, by epoch.
    writers: BTreeMap<Epoch, IncarnationId>,
    /// The newest version that an entry says had settled, and whose log that is in.
    settled: Option<(Version, IncarnationId)>,
    has_pages: bool,
}

/// Checks a bucket that nobody is writing to. The caller [shows](Audit::show) it every object, in any
/// order, and then asks for the [gaps](Audit::gaps).
#[derive(Default)]
pub struct Audit {
    /// Every key that has been shown, including those of damaged objects.
    keys: Set<String>,
    traces: BTreeMap<IncarnationId, Trace>,
    shards: BTreeMap<ShardId, Tenures>,
    /// Both copies of each lease, by whether it is the witness.
    leases: BTreeMap<(GroupId, Epoch, bool), Lease>,
    /// Whether backups have gone to this bucket. Their snapshots have no leases.
    pub has_held_backups: bool,
    /// Every prepare, with its decision if a log has noted it.
    prepares: Map<TxnId, Option<Decision>>,
    /// The prepares in segments, which have committed unless a final truncation point has them among the `undecided`.
    compacted: Set<TxnId>,
    undecided: Set<TxnId>,
    /// How far logs say that each term is stored.
    terms: BTreeSet<(Term, Position)>,
    /// The last object of each term, and what it lists.
    last_decisions: Map<Term, (Position, TxnSet)>,
    first_seals: BTreeMap<Term, Position>,
    retention: Record,
    /// When the newest object was written, by the bucket's clock.
    dated: Timestamp,
}

impl Audit {
    pub fn of(listed: &[bucket::Listed]) -> Self {
        let dated = listed.iter().filter_map(|object| object.modified).max().unwrap_or_default();
        Self { dated: Timestamp::from_micros(dated), ..Self::default() }
    }

    /// Decodes and records one object. Returns `Ok(false)` if the key is not one of the protocol's.
    pub fn show(&mut self, key: &str, body: &Bytes) -> Result<bool, Corrupt> {
        self.keys.insert(key.to_owned());
        if keys::parse_mark(key).is_some() || keys::parse_bar(key).is_some() {
            return envelope::unwrap(key, body).map(|()| true);
        }
        if keys::parse_retired(key).is_some() || keys::parse_standby(key).is_some() {
            return envelope::unwrap(key, body).map(|()| true);
        }
        if crate::pairing::check_object(key, body)? || crate::lacks::check_object(key, body)? {
            return Ok(true);
        }
        if keys::map_number(key).is_some() {
            return crate::OwnerMap::decode(key, body).map(|_| true);
        }
        if keys::parse_time_mark(key).is_some() {
            return envelope::unwrap(key, body).map(|_: Timestamp| true);
        }
        if keys::is_signpost(key) {
            return envelope::unwrap(key, body).map(|_: u64| true);
        }
        if keys::retention_number(key).is_some() {
            self.retention = std::cmp::max_by_key(self.retention, Record::decode(key, body)?, |it| it.number);
            return Ok(true);
        }
        if key == keys::GROUPS_FOUNDED || keys::parse_revocation(key).is_some() {
            return envelope::unwrap(key, body).map(|()| true);
        }
        if let Some(DirectoryKey { is_witness, .. }) = DirectoryKey::parse(key) {
            let Directory { group, epoch, is_lease, lease, records, .. } = Directory::decode(key, body)?;
            self.leases.extend(is_lease.then_some(((group, epoch, is_witness), lease)));
            records.into_keys().for_each(|shard| _ = self.shards.entry(shard).or_default());
            return Ok(true);
        }
        if let Some((shard, epoch)) = keys::shard_of(key).zip(keys::former_lease_epoch(key)) {
            let tenures = self.shards.entry(shard).or_default();
            if !former::is_stop(body) {
                tenures.former_leases.insert(epoch, envelope::unwrap(key, body)?);
            }
            return Ok(true);
        }
        if let Some((shard, epoch)) = keys::parse_former_witness(key) {
            let holders = match epoch {
                Some(epoch) => BTreeMap::from([(epoch, envelope::unwrap::<FormerLease>(key, body)?.holder)]),
                None => envelope::unwrap(key, body)?,
            };
            self.shards.entry(shard).or_default().writers.extend(holders);
            return Ok(true);
        }
        if let Some(term) = keys::parse_final_decision(key) {
            return commit::log::Sealed::decode(term, body).map(|_| true);
        }
        if let Some((term, position)) = keys::parse_decision(key) {
            match commit::log::decode(term, position, body)? {
                Some(_) if self.last_decisions.get(&term).is_some_and(|(last, _)| *last > position) => {}
                Some(list) => drop(self.last_decisions.insert(term, (position, list.txns))),
                None => {
                    let first = self.first_seals.entry(term).or_insert(position);
                    *first = position.min(*first);
                }
            }
            return Ok(true);
        }
        let Some((kind, owner, number)) = keys::parse(key) else { return Ok(false) };
        let trace = self.traces.entry(owner).or_default();
        match kind {
            "log" => {
                let parcel = Parcel::decode(key, body)?;
                *trace.positions.entry(Position(number)).or_insert(true) &= parcel.is_none();
                if let Some(parcel @ Parcel { batch, .. }) = &parcel {
                    parcel.carried()?;
                    trace.stored = trace.stored.max(batch.stored);
                    self.note_entries(owner, &batch.entries);
                    self.terms.extend(batch.terms.clone());
                    self.prepares
                        .extend(batch.decisions.iter().map(|&(txn, decision)| (txn, Some(decision))));
                }
            }
            "segment" => {
                trace.has_segments = true;
                let entries = segment::decode(key, number, body)?;
                self.compacted.extend(entries.iter().filter_map(|entry| entry.prepare));
                self.note_entries(owner, &entries);
            }
            "truncation" => {
                let point = TruncationPoint::decode(key, body)?;
                self.terms.extend(point.terms.clone());
                self.undecided.extend(&point.undecided);
                if trace.newest_point.as_ref().is_none_or(|newest| newest.number < number) {
                    trace.newest_point = Some(point);
                }
            }
            "roll" => drop(rolls::decode(key, body)?),
            "fence" => envelope::unwrap(key, body)?,
            "milestone" => {
                envelope::unwrap::<()>(key, body)?;
                trace.copies_begin = trace.copies_begin.or(keys::is_copy(key).then_some(Position(number)));
            }
            _ => return Ok(false),
        }
        Ok(true)
    }

    fn note_entries(&mut self, writer: IncarnationId, entries: &[Entry]) {
        for entry in entries {
            let tenures = self.shards.entry(entry.shard.clone()).or_default();
            tenures.writers.insert(entry.version.epoch, writer);
            tenures.settled =
                tenures.settled.max(Some((entry.settled, writer)).filter(|_| entry.settled.counter > 0));
            if let Some(txn) = entry.prepare {
                self.prepares.entry(txn).or_default();
            }
        }
    }

    /// Records that the shard has page objects, which means that some version after the first had settled.
    pub fn note_pages(&mut self, shard: ShardId) {
        self.shards.entry(shard).or_default().has_pages = true;
    }

    /// Every shard's history must be whole from this moment on. Nodes refuse what is older than the retention, though
    /// they may take hours to move the horizon.
    pub fn oldest_moment(&self) -> Timestamp {
        let Record { horizon, period, .. } = self.retention;
        horizon.max(self.dated.minus(period.unwrap_or(crate::Tuning::default().retention)))
    }

    /// Every shard that a directory, a former lease or an entry names.
    pub fn shards(&self) -> impl Iterator<Item = &ShardId> {
        self.shards.keys()
    }

    /// Every prepare, with its decision if a log has noted it.
    pub fn prepares(&self) -> impl Iterator<Item = (TxnId, Option<Decision>)> {
        let has_committed = |txn| self.compacted.contains(txn) && !self.undecided.contains(txn);
        self.prepares
            .iter()
            .map(move |(txn, noted)| (*txn, noted.or(has_committed(txn).then_some(Decision::Commit))))
    }

    /// Returns the objects that are missing though others refer to them, and those that others contradict.
    /// An object that `show` has already refused is not reported again.
    pub fn gaps(&self, newest_snapshots: &Map<ShardId, SnapshotId>) -> Vec<Corrupt> {
        let mut gaps = BTreeMap::new();
        let mut need = |key: String, why: &str| {
            if !self.keys.contains(&key) {
                gaps.entry(key).or_insert_with(|| format!("it is missing, though {why}"));
            }
        };
        for number in self.keys.iter().filter_map(|key| keys::retention_number(key)).filter(|&it| it > 1) {
            need(keys::retention(number - 1), "the next record exists");
        }
        self.traces.iter().for_each(|(&owner, trace)| self.check_trace(owner, trace, &mut need));
        let mut contradictions = self.check_decisions(&mut need);
        for (&(group, epoch, _), lease) in &self.leases {
            need(lease_key(group, epoch), "it has a witness");
            if !matches!(lease.arrival, Arrival::New | Arrival::Founded) {
                need(lease_key(group, Epoch(epoch.0.saturating_sub(1))), "the next lease exists");
            }
            if self.leases.get(&(group, epoch, false)).is_some_and(|main| main.holder != lease.holder) {
                contradictions.insert(lease_key(group, epoch), format!("its witness names {}", lease.holder));
            }
        }
        for shard in self.shards.keys().chain(newest_snapshots.keys()) {
            contradictions.extend(self.check_leases(shard, newest_snapshots.get(shard).copied(), &mut need));
        }
        gaps.into_iter().chain(contradictions).map(|(key, problem)| Corrupt { key, problem }).collect()
    }

    fn check_trace(&self, owner: IncarnationId, trace: &Trace, need: &mut impl FnMut(String, &str)) {
        // Recovery does not miss a position whose batch a later one has carried.
        let (start, is_final) = trace
            .newest_point
            .as_ref()
            .map(|it| (it.position, it.sealed_index.is_some()))
            .unwrap_or_default();
        let found = trace.positions.range(start..).map(|(position, _)| *position).filter(|_| !is_final);
        let first = trace.newest_point.as_ref().filter(|_| !is_final).map(|point| point.position);
        let expected = first.into_iter().chain(found.map(|it| Position(it.0.saturating_add(1))));
        for next in expected.filter(|&next| trace.stored.contains(next)) {
            let has_copy = trace.copies_begin.is_some_and(|first| first <= next);
            for key in keys::position_and_copy(owner, next).into_iter().take(1 + usize::from(has_copy)) {
                need(key, "a later batch says that it was stored");
            }
        }
        if let Some(point) = &trace.newest_point {
            need(keys::truncation_point(owner, point.number), "it has a copy");
            point
                .segments
                .iter()
                .for_each(|name| need(keys::segment(owner, name.id), "a truncation point names it"));
            let rolls = point.rolls.iter().flat_map(|&number| keys::roll(owner, number));
            rolls.for_each(|key| need(key, "a truncation point names it"));
            let [seal, copy] = keys::position_and_copy(owner, point.position);
            if point.sealed_index.is_some() && !self.keys.contains(&copy) {
                need(seal, "a truncation point says that it is the log's seal");
            }
        } else if !self.keys.contains(&keys::position(owner, Position(0)))
            && (trace.has_segments || trace.positions.values().any(|&is_seal| is_seal))
            && !self.keys.iter().any(|key| keys::number_in(&keys::truncation_points(owner), key).is_some())
        {
            need(keys::truncation_points(owner), "the start of the log has been deleted");
        }
    }

    /// Returns the leases that the shard's entries contradict.
    fn check_leases(
        &self,
        shard: &ShardId,
        snapshot: Option<SnapshotId>,
        need: &mut impl FnMut(String, &str),
    ) -> Vec<(String, String)> {
        let (none, group) = (Tenures::default(), shard.group());
        let Tenures { former_leases, writers, .. } = self.shards.get(shard).unwrap_or(&none);
        let first =
            self.leases.range((group, Epoch(0), false)..).next().filter(|((its, ..), _)| *its == group);
        let is_before_groups = |epoch| match first {
            Some((&(_, first, _), lease)) => lease.arrival == Arrival::Founded && epoch <= first,
            None => !self.keys.contains(keys::GROUPS_FOUNDED),
        };
        let lease = |epoch| match is_before_groups(epoch) {
            true => (keys::former_lease(shard, epoch), former_leases.get(&epoch).map(|it| it.holder)),
            false => (lease_key(group, epoch), self.leases.get(&(group, epoch, false)).map(|it| it.holder)),
        };
        let published =
            snapshot.map(|id| id.epoch).filter(|&it| !(self.has_held_backups && is_before_groups(it)));
        for &epoch in writers.keys().chain(&published) {
            need(lease(epoch).0, "its epoch has been served");
        }
        for (&Epoch(epoch), lease) in former_leases.iter().filter(|(epoch, _)| epoch.0 > 0) {
            need(keys::former_lease(shard, Epoch(epoch - 1)), "the next lease exists");
            if lease.handed_over_at > snapshot {
                need(keys::snapshots(shard), "a lease was handed over at a snapshot");
            }
        }
        let usurped = |(&epoch, writer)| {
            let (key, holder) = lease(epoch);
            (&holder? != writer).then(|| (key, format!("it does not name {writer}, who wrote in its epoch")))
        };
        writers.iter().filter_map(usurped).collect()
    }

    /// Compares the decisions recorded in logs with the last object of each term. Returns the objects that
    /// disagree.
    fn check_decisions(&self, need: &mut impl FnMut(String, &str)) -> BTreeMap<String, String> {
        for (&term, &first_seal) in &self.first_seals {
            if !self.last_decisions.contains_key(&term) && first_seal > Position(0) {
                need(keys::decision(term, Position(first_seal.0 - 1)), "the term was sealed after it");
            }
        }
        // In this order, the last for each term is the furthest.
        for (term, end) in BTreeMap::from_iter(self.terms.iter().copied()) {
            if end.0 > self.last_decisions.get(&term).map_or(0, |(last, _)| last.0.saturating_add(1)) {
                need(keys::decision(term, Position(end.0 - 1)), "a log says that it was stored");
            }
        }
        let mut contradictions = BTreeMap::new();
        for (txn, noted) in self.prepares() {
            let last = self.last_decisions.get(&txn.term);
            match (noted, last.filter(|(_, listed)| listed.contains(txn))) {
                (Some(Decision::Commit), None) => {
                    need(keys::term(txn.term), "a log says that its last object commits a transaction")
                }
                (Some(Decision::Abort), Some(&(position, _))) => {
                    let problem = format!("it commits {txn:?}, and a log says that it aborted");
                    contradictions.insert(keys::decision(txn.term, position), problem);
                }
                _ => {}
            }
        }
        contradictions
    }

    /// Fails if recovery stopped short of a version that had settled. The error names the object most
    /// likely to have been lost.
    pub fn check_recovery(&self, shard: &ShardId, recovered: Version) -> Result<(), Corrupt> {
        let Some(&Tenures { settled, has_pages, .. }) = self.shards.get(shard) else {
            return Ok(());
        };
        // A backup uploads pages before it commits, and its record says whether it did.
        if has_pages && !self.has_held_backups && recovered == Version::default() {
            return Err(Corrupt::new(&keys::snapshots(shard), "it is empty, though pages were uploaded"));
        }
        let Some((settled, writer)) = settled.filter(|&(settled, _)| settled > recovered) else {
            return Ok(());
        };
        let trace = &self.traces[&writer];
        let point = trace.newest_point.as_ref().map_or(0, |point| point.position.0);
        let held = trace.positions.keys().filter(|position| position.0 >= point);
        let hole = (point..=u64::MAX).zip(held).find(|(expected, found)| found.0 != *expected);
        let key =
            hole.map_or_else(|| keys::snapshots(shard), |(hole, _)| keys::position(writer, Position(hole)));
        let (epoch, counter) = (settled.epoch.0, settled.counter);
        Err(Corrupt::new(
            &key,
            format!("it is missing, and with it version {epoch}.{counter}, which had settled"),
        ))
    }
}

fn lease_key(group: GroupId, epoch: Epoch) -> String {
    DirectoryKey { group, epoch, number: 0, is_witness: false }.to_string()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        commit::log::{List, encode, encode_seal},
        wal::entry::{Batch, LogObject},
    };

    const TERM: Term = Term { sequencer: IncarnationId(1), number: 0 };

    fn txn(serial: u64) -> TxnId {
        TxnId { term: TERM, coordinator: IncarnationId(2), serial }
    }

    /// Returns the keys that the audit blames, when the object at position n lists transactions 0 to n, and
    /// position 2 holds a seal.
    fn blamed(positions: &[u64], noted: &[(u64, Decision)]) -> Vec<String> {
        let mut audit = Audit::default();
        for &number in positions {
            let (position, mut listed) = (Position(number), List::default());
            (0..=number).for_each(|serial| listed.txns.insert(txn(serial)));
            let body = if number == 2 { encode_seal() } else { encode(TERM, position, &listed) };
            assert_eq!(audit.show(&keys::decision(TERM, position), &body), Ok(true));
        }
        audit.prepares.extend(noted.iter().map(|&(serial, decision)| (txn(serial), Some(decision))));
        audit.gaps(&Map::default()).into_iter().map(|corrupt| corrupt.key).collect()
    }

    /// No recovery misses such a position, since its batch is in the next one too.
    #[test]
    fn a_lost_batch_is_named_though_the_next_has_carried_it() {
        let writer = IncarnationId(1);
        let batch = |number| {
            let (position, stored) = (Position(number), Stored::new(Position(number - 1), [].into_iter()));
            let (entries, decisions, has_read_lease, clock, terms, partners, previous) = Default::default();
            let batch = Batch {
                writer,
                position,
                entries,
                decisions,
                has_read_lease,
                clock,
                stored,
                terms,
                partners,
                previous,
            };
            envelope::wrap(&LogObject::Batch(batch.into()))
        };
        let point = TruncationPoint { number: 1, position: Position(5), ..TruncationPoint::default() };
        for lost in [None, Some(5), Some(6), Some(7)] {
            let (mut audit, key) = (Audit::default(), |number| keys::position(writer, Position(number)));
            assert_eq!(audit.show(&keys::truncation_point(writer, 1), &envelope::wrap(&point)), Ok(true));
            for number in (5..10).filter(|&number| Some(number) != lost) {
                let parcel = Parcel::encode(batch(number), vec![batch(number - 1)]);
                assert_eq!(audit.show(&key(number), &parcel), Ok(true));
            }
            let blamed = Vec::from_iter(audit.gaps(&Map::default()).into_iter().map(|it| it.key));
            assert_eq!(blamed, Vec::from_iter(lost.map(key)));
        }
    }

    #[test]
    fn the_last_object_of_a_term_must_bear_out_what_logs_have_noted() {
        let last = [keys::decision(TERM, Position(1))];
        assert!(blamed(&[2, 1, 0], &[(1, Decision::Commit), (2, Decision::Abort)]).is_empty());
        assert_eq!(blamed(&[0], &[(1, Decision::Commit)]), [keys::term(TERM)]);
        assert_eq!(blamed(&[1], &[(0, Decision::Abort)]), last);
        assert_eq!(blamed(&[2], &[]), last);
    }
}
