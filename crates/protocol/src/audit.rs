//! Checking the protocol's objects against their checksums, their keys and each other.
//!
//! Recovery trusts the bucket to keep what it was given: it takes a missing log position for the
//! end of the log, and a missing record for an abort. So an object that has been lost shows only
//! in what others say of it. An entry names its writer's epoch and a version that had settled, and
//! a log notes verdicts. All that was true when written, even in an object beyond a seal, and the
//! rest of the bucket must still bear it out.

use std::collections::{BTreeMap, BTreeSet};

use bucket::envelope::{self, Corrupt};
use bytes::Bytes;
use host::{Map, Set};

use crate::{
    Entry, Epoch, Incarnation, Lease, Position, RecordId, ShardId, SnapshotId, TxnId, Verdict, Version,
    entry::LogObject,
    floor::Floor,
    keys,
    ledger::Ranges,
    record::{Record, Summary},
    rollup,
};

/// What one incarnation has left in the bucket.
#[derive(Default)]
struct Trace {
    /// Whether each position holds a seal.
    positions: BTreeMap<Position, bool>,
    newest_floor: Option<Floor>,
    has_rollups: bool,
    /// What each listed transaction follows, by its serial number.
    records: Map<u64, BTreeMap<u64, Vec<TxnId>>>,
    /// By their last record: their first, and what committed.
    summaries: BTreeMap<u64, (u64, Ranges)>,
}

#[derive(Default)]
struct Tenures {
    leases: BTreeMap<Epoch, Lease>,
    /// The incarnations that have written entries, by epoch.
    writers: BTreeMap<Epoch, Incarnation>,
    /// The newest version that an entry says had settled, and whose log that is in.
    settled: Option<(Version, Incarnation)>,
    has_pages: bool,
}

/// Is [shown](Audit::show) every object of a bucket that nobody is writing to, in any order.
#[derive(Default)]
pub struct Audit {
    /// The keys shown, sound or not.
    keys: Set<String>,
    traces: BTreeMap<Incarnation, Trace>,
    shards: BTreeMap<ShardId, Tenures>,
    /// Every prepare, with its verdict if a log has noted it.
    prepares: Map<TxnId, Option<Verdict>>,
}

impl Audit {
    /// `Ok(false)` if the key is not one of the protocol's.
    pub fn show(&mut self, key: &str, body: &Bytes) -> Result<bool, Corrupt> {
        self.keys.insert(key.to_owned());
        if key.starts_with(keys::NODES) {
            return envelope::unwrap(key, body).map(|()| true);
        }
        if let Some((shard, epoch)) = keys::shard_of(key).zip(keys::lease_epoch(key)) {
            let tenures = self.shards.entry(shard).or_default();
            tenures.leases.insert(epoch, envelope::unwrap(key, body)?);
            return Ok(true);
        }
        let Some((kind, owner, number)) = keys::parse(key) else { return Ok(false) };
        let expect =
            |fits: bool| fits.then_some(()).ok_or_else(|| Corrupt::new(key, "it belongs at another key"));
        let trace = self.traces.entry(owner).or_default();
        match kind {
            "log" => {
                let object = envelope::unwrap(key, body)?;
                trace.positions.insert(Position(number), matches!(object, LogObject::Seal { .. }));
                if let LogObject::Batch(batch) = object {
                    expect((batch.writer, batch.position) == (owner, Position(number)))?;
                    self.note_entries(owner, &batch.entries, None);
                    self.prepares.extend(batch.verdicts.iter().map(|&(txn, verdict)| (txn, Some(verdict))));
                }
            }
            "rollup" => {
                trace.has_rollups = true;
                self.note_entries(owner, &rollup::decode(key, number, body)?, Some(Verdict::Commit));
            }
            "floor" => {
                let floor = Floor::decode(key, body)?;
                if trace.newest_floor.as_ref().is_none_or(|newest| newest.number < number) {
                    trace.newest_floor = Some(floor);
                }
            }
            "record" => drop(trace.records.insert(number, envelope::unwrap::<Record>(key, body)?.listed)),
            "summary" => {
                let Summary { first, last, committed } = envelope::unwrap(key, body)?;
                expect(first <= last && last == number)?;
                trace.summaries.insert(last, (first, committed));
            }
            _ => return Ok(false),
        }
        Ok(true)
    }

    fn note_entries(&mut self, writer: Incarnation, entries: &[Entry], verdict: Option<Verdict>) {
        for entry in entries {
            let tenures = self.shards.entry(entry.shard.clone()).or_default();
            tenures.writers.insert(entry.version.epoch, writer);
            tenures.settled = tenures.settled.max(Some((entry.settled, writer)));
            if let Some(txn) = entry.prepare {
                let known = self.prepares.entry(txn).or_default();
                *known = known.or(verdict);
            }
        }
    }

    /// The shard has page objects, so some version after the first had settled.
    pub fn note_pages(&mut self, shard: ShardId) {
        self.shards.entry(shard).or_default().has_pages = true;
    }

    /// Every shard that has a lease or an entry.
    pub fn shards(&self) -> impl Iterator<Item = &ShardId> {
        self.shards.keys()
    }

    /// Every prepare, with its verdict if a log has noted it.
    pub fn prepares(&self) -> impl Iterator<Item = (TxnId, Option<Verdict>)> {
        self.prepares.iter().map(|(&txn, &verdict)| (txn, verdict))
    }

    /// The objects that others need or vouch for, and that are missing or say otherwise. One that
    /// `show` has refused is not named again.
    pub fn gaps(&self, newest_snapshots: &Map<ShardId, SnapshotId>) -> Vec<Corrupt> {
        let mut gaps = BTreeMap::new();
        let mut need = |key: String, why: &str| {
            if !self.keys.contains(&key) {
                gaps.entry(key).or_insert_with(|| format!("it is missing, though {why}"));
            }
        };
        self.traces.iter().for_each(|(&owner, trace)| self.check_trace(owner, trace, &mut need));
        for shard in self.shards.keys().chain(newest_snapshots.keys()) {
            self.check_leases(shard, newest_snapshots.get(shard).copied(), &mut need);
        }
        let mut contradictions = self.check_verdicts(&mut need);
        for (shard, Tenures { leases, writers, .. }) in &self.shards {
            let usurped = writers
                .iter()
                .filter(|(epoch, writer)| leases.get(epoch).is_some_and(|it| it.holder != **writer));
            contradictions.extend(usurped.map(|(&epoch, writer)| {
                (keys::lease(shard, epoch), format!("it does not name {writer}, who wrote in its epoch"))
            }));
        }
        gaps.into_iter().chain(contradictions).map(|(key, problem)| Corrupt { key, problem }).collect()
    }

    fn check_trace(&self, owner: Incarnation, trace: &Trace, need: &mut impl FnMut(String, &str)) {
        if let Some(floor) = &trace.newest_floor {
            floor.rollups.iter().for_each(|name| need(keys::rollup(owner, name.id), "a floor names it"));
            if floor.estate.is_some() {
                need(keys::position(owner, floor.position), "a floor says that it is the log's seal");
            }
        } else if !self.keys.contains(&keys::position(owner, Position(0)))
            && (trace.has_rollups || trace.positions.values().any(|&is_seal| is_seal))
            && !self.keys.iter().any(|key| key.starts_with(&keys::floors(owner)))
        {
            need(keys::floors(owner), "the start of the log has been deleted");
        }
        for (first, _) in trace.summaries.values().filter(|(first, _)| *first > 0) {
            need(keys::summary(owner, first - 1), "the next summary starts where it ends");
        }
    }

    fn check_leases(
        &self,
        shard: &ShardId,
        snapshot: Option<SnapshotId>,
        need: &mut impl FnMut(String, &str),
    ) {
        let none = Tenures::default();
        let Tenures { leases, writers, .. } = self.shards.get(shard).unwrap_or(&none);
        for &epoch in writers.keys().chain(snapshot.iter().map(|id| &id.epoch)) {
            need(keys::lease(shard, epoch), "its epoch has been served");
        }
        for (&Epoch(epoch), lease) in leases.iter().filter(|(epoch, _)| epoch.0 > 0) {
            need(keys::lease(shard, Epoch(epoch - 1)), "the next lease exists");
            if lease.handed_over_at > snapshot {
                need(keys::snapshots(shard), "a lease was handed over at a snapshot");
            }
        }
    }

    /// Goes by records and summaries alone. Returns those that contradict a log.
    fn check_verdicts(&self, need: &mut impl FnMut(String, &str)) -> BTreeMap<String, String> {
        let mut claims: Vec<_> = self.prepares().filter_map(|(txn, verdict)| Some((txn, verdict?))).collect();
        let mut claimed: BTreeSet<TxnId> = claims.iter().map(|&(txn, _)| txn).collect();
        let (mut contradictions, none) = (BTreeMap::new(), Trace::default());
        while let Some((txn @ TxnId { record: RecordId { coordinator, number }, serial }, verdict)) =
            claims.pop()
        {
            let trace = self.traces.get(&coordinator).unwrap_or(&none);
            let commits = verdict == Verdict::Commit;
            let mut contradict =
                |key| contradictions.insert(key, format!("a log gives transaction {serial} another verdict"));
            match (trace.summaries.range(number..).next(), trace.records.get(&number)) {
                // Otherwise there is a gap in the summaries, which has been named.
                (Some((&last, (first, committed))), _) => {
                    if *first <= number && committed.contains(serial) != commits {
                        contradict(keys::summary(coordinator, last));
                    }
                }
                // An abort needs no record.
                _ if !commits => {}
                (None, None) => need(
                    keys::record(txn.record),
                    "a log says that it commits a transaction, and no summary covers it",
                ),
                (None, Some(listed)) if let Some(follows) = listed.get(&serial) => {
                    claims.extend(
                        follows.iter().filter(|&&txn| claimed.insert(txn)).map(|&txn| (txn, verdict)),
                    );
                }
                (None, Some(_)) => drop(contradict(keys::record(txn.record))),
            }
        }
        contradictions
    }

    /// Fails if recovery stopped short of a version that had settled, naming the likeliest loss.
    pub fn check_recovery(&self, shard: &ShardId, recovered: Version) -> Result<(), Corrupt> {
        let Some(&Tenures { settled, has_pages, .. }) = self.shards.get(shard) else { return Ok(()) };
        if has_pages && recovered == Version::default() {
            return Err(Corrupt::new(&keys::snapshots(shard), "it is empty, though pages were uploaded"));
        }
        let Some((settled, writer)) = settled.filter(|&(settled, _)| settled > recovered) else {
            return Ok(());
        };
        let trace = &self.traces[&writer];
        let floor = trace.newest_floor.as_ref().map_or(0, |floor| floor.position.0);
        let held = trace.positions.keys().filter(|position| position.0 >= floor);
        let hole = (floor..=u64::MAX).zip(held).find(|(expected, found)| found.0 != *expected);
        let key =
            hole.map_or_else(|| keys::snapshots(shard), |(hole, _)| keys::position(writer, Position(hole)));
        let (epoch, counter) = (settled.epoch.0, settled.counter);
        Err(Corrupt::new(
            &key,
            format!("it is missing, and with it version {epoch}.{counter}, which had settled"),
        ))
    }
}
