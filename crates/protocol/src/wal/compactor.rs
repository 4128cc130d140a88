//! The compactor keeps a live log short. It rewrites durable batches as a segment, publishes a new
//! truncation point, and then deletes what lies below that point.
//!
//! Snapshotting thousands of shards every few seconds would cost more PUTs than the log itself, whereas a
//! segment costs one. Segments are merged four to one, over two levels, so a shard's entries lie in about a
//! dozen segments at most. A segment is dropped once snapshots cover all that it holds. Large segments go
//! straight to the top level, because a segment must stay in memory until its last merge.

use std::{iter::repeat, ops::Range, sync::Arc, time::Duration};

use bucket::{Bucket, Class, Created, envelope};
use futures::{FutureExt, future::join_all};
use host::{Host, Instant, Set};
use parking_lot::Mutex;
use tokio::sync::Notify;

use super::{
    entry::Batch,
    gate::Durability,
    holdings::Snapshotted,
    log::Log,
    rolls::Rolls,
    segment::{self, Frames, SegmentName},
    truncation::{self, Holding, Summary, TruncationPoint, milestone},
};
use crate::{
    keys,
    names::{GroupId, Position, ShardId, SnapshotId, TxnId, Version},
    signpost,
    tuning::Tuning,
};

/// This many segments of one level are merged into one of the next.
const MERGE: usize = 4;
/// Segments at this level are never merged again.
const TOP_LEVEL: u8 = 2;
/// A point with more lines than this is made on another thread.
const MANY_LINES: usize = 256;
/// A sweep takes five LISTs, and an erasure may take two hours.
const SWEEP_EVERY: Duration = Duration::from_secs(3600);

/// A segment that so few shards have kept for so long is written again for them alone. They may be unable to have a snapshot,
/// and the others' erased rows must not wait for that.
const FEW_SHARDS: usize = 256;
const TRIM_AFTER: Duration = Duration::from_secs(600);

/// A segment is late if its upload takes longer than this, and a second more for each [`SLOWEST_UPLOAD`] bytes.
const LATE: Duration = Duration::from_millis(500);
const SLOWEST_UPLOAD: f64 = 4e6;
/// For how long we then avoid its prefix.
const AVOID_FOR: Duration = Duration::from_secs(60);

/// Until when to avoid each of our segments' prefixes. One may lie on a slow server of the bucket, where a segment would
/// hold up the next, slow the logs that cannot leave that server, and later be slow for a successor to read.
#[derive(Default)]
struct Avoided([Instant; keys::SEGMENT_PREFIXES as usize]);

impl Avoided {
    /// The first id from `random` on whose prefix is not avoided, if there is one.
    fn id(&self, random: u64, now: Instant) -> u64 {
        let mut ids = (0..keys::SEGMENT_PREFIXES).map(|step| random.wrapping_add(step));
        ids.find(|&id| self.allows(id, now)).unwrap_or(random)
    }

    fn allows(&self, id: u64, now: Instant) -> bool {
        self.0[(id % keys::SEGMENT_PREFIXES) as usize] <= now
    }

    fn note_upload(&mut self, id: u64, bytes: usize, began: Instant, now: Instant) {
        if now - began > time_to_upload(bytes) {
            self.0[(id % keys::SEGMENT_PREFIXES) as usize] = now + AVOID_FOR;
        }
    }
}

fn time_to_upload(bytes: usize) -> Duration {
    LATE + Duration::from_secs_f64(bytes as f64 / SLOWEST_UPLOAD)
}

struct Segment {
    name: SegmentName,
    level: u8,
    /// The shards that still need this segment because no snapshot covers it, each with its last version
    /// here.
    needed_for: Vec<(ShardId, Version)>,
    /// The segment's content. It stays in memory until the last merge, so that merging reads nothing from
    /// the bucket.
    frames: Frames,
    /// How many shards have entries in the stored object.
    shards: usize,
    trim_at: Option<Instant>,
}

impl Segment {
    fn plan_trim(&mut self, now: Instant) -> Option<Instant> {
        let is_kept_for_few = self.needed_for.len() < self.shards && self.needed_for.len() <= FEW_SHARDS;
        is_kept_for_few.then(|| *self.trim_at.get_or_insert(now + TRIM_AFTER))
    }
}

pub struct Compactor {
    host: Host,
    bucket: Bucket,
    log: Arc<Log>,
    snapshotted: Mutex<Snapshotted>,
    holdings_changed: Notify,
    /// How many of those snapshots a stored point leads to.
    named: Mutex<u64>,
    named_more: Notify,
    hurried: Notify,
}

impl Compactor {
    pub fn start(host: &Host, bucket: &Bucket, log: &Arc<Log>, tuning: &Tuning) -> Arc<Self> {
        let compactor = Arc::new(Self {
            host: host.clone(),
            // Compaction takes priority over snapshots, because it bounds what a takeover must read.
            bucket: bucket.for_task(Class::Bulk),
            log: log.clone(),
            snapshotted: Mutex::default(),
            named: Mutex::new(0),
            named_more: Notify::new(),
            hurried: Notify::new(),
            holdings_changed: Notify::new(),
        });
        host.duty(compactor.clone().run(
            tuning.compact_every,
            tuning.compact_bytes,
            tuning.spared_bytes.clone(),
        ));
        compactor
    }

    /// Notes that we have published a snapshot.
    pub fn hold(&self, shard: &ShardId, holding: Holding, summary: Summary) {
        self.snapshotted.lock().note(shard, holding, summary, self.log.next_position());
        self.holdings_changed.notify_one();
    }

    /// Notes that a revision of a group's directory, which names these snapshots, is stored.
    pub fn note_filed<'a>(
        &self,
        group: GroupId,
        revision: u32,
        snapshots: impl Iterator<Item = (&'a ShardId, Option<SnapshotId>)>,
    ) {
        self.snapshotted.lock().note_filed(group, revision, snapshots);
    }

    /// Returns once no successor can start from a snapshot of this shard that is older than our newest so far.
    pub async fn has_named(&self, shard: &ShardId) {
        let serial = self.snapshotted.lock().serial_of(shard);
        loop {
            let more = self.named_more.notified();
            if *self.named.lock() >= serial {
                return;
            }
            more.await;
        }
    }

    /// The same for a client that is waiting, so the next point is not put off.
    pub async fn name_at_once(&self, shard: &ShardId) {
        if self.has_named(shard).now_or_never().is_none() {
            self.hurried.notify_one();
            self.has_named(shard).await;
        }
    }

    async fn run(self: Arc<Self>, every: Duration, bytes: usize, spared: Range<usize>) {
        let (writer, mut avoided, mut rolls) = (self.log.writer(), Avoided::default(), Rolls::default());
        let (mut point, mut segments) = (TruncationPoint::default(), Vec::<Segment>::new());
        // With where the log began at each of the last two sweeps.
        let (mut sweep_at, mut swept) = (self.host.now() + SWEEP_EVERY, [Position(0); 2]);
        let mut with_spares = Set::default();
        loop {
            let trim_at = segments.iter_mut().filter_map(|it| it.plan_trim(self.host.now())).min();
            tokio::select! {
                biased;
                () = self.host.sleep_until(sweep_at) => {
                    self.sweep(&point, swept[0]).await;
                    (sweep_at, swept) = (self.host.now() + SWEEP_EVERY, [swept[1], point.position]);
                    continue;
                }
                () = self.log.grown() => {}
                () = self.holdings_changed.notified() => {}
                () = self.host.sleep_until(trim_at.unwrap_or(sweep_at)), if trim_at.is_some() => {}
                () = async {}, if rolls.is_due() => {}
            }
            // Without the jitter, nodes that start together would make their large merges at the same time.
            tokio::select! {
                biased;
                _ = self.host.timeout(every / 2 + self.host.jitter(every / 2), self.log.grown_to(bytes)) => {}
                () = self.hurried.notified() => {}
            }
            let now = self.host.now();
            if let Some(segment) = segments.iter_mut().find(|it| it.trim_at.is_some_and(|at| at <= now)) {
                self.trim(segment, avoided.id(self.host.random(), now)).await;
            }
            let (batches, aborted) = self.log.take_decided();
            let position = batches.last().map_or(point.position, |last| last.position.next());
            assert_eq!(position.0, point.position.0 + batches.len() as u64, "truncation would skip a batch");
            assert!(position <= self.log.durable_below(), "truncation would pass the durable prefix");
            let (id, all) =
                (avoided.id(self.host.random(), self.host.now()), self.snapshotted.lock().clone());
            let work = move || {
                let compacted = compact(segments, batches, &aborted, &all, id, bytes);
                let entries = compacted.0.iter().flat_map(|it| repeat(it.name.id).zip(&it.needed_for));
                (all.to_name(entries), compacted, all)
            };
            let (lines, upload, all);
            (lines, (segments, upload), all) = self.host.offload(work).await;
            let names: Vec<_> = segments.iter().map(|segment| segment.name).collect();
            let is_same = position == point.position && names == point.segments;
            if is_same && all.count == *self.named.lock() && !rolls.is_due() {
                continue;
            }
            let mut spare = None;
            if let Some(body) = upload {
                let (bytes, began) = (body.len(), self.host.now());
                self.bucket.put(&keys::segment(writer, id), body.clone()).await;
                avoided.note_upload(id, bytes, began, self.host.now());
                // On a full link, the spare would take its time from commits.
                let has_room = self.host.now() - began <= time_to_upload(bytes);
                spare = (spared.contains(&bytes) && has_room).then_some(body);
            }

            let mut next = TruncationPoint {
                number: point.number + 1,
                position,
                segments: names,
                has_read_lease: self.log.has_read_lease(),
                clock: self.log.clock().latest(),
                stored: self.log.stored_so_far(),
                terms: self.log.terms(),
                filed: all.filed.clone(),
                ..TruncationPoint::default()
            };
            let is_long = lines.len().max(rolls.lines.len()) > MANY_LINES;
            let roll;
            let write = move || (rolls.write(&mut next, lines), rolls, next);
            (roll, rolls, next) = if is_long { self.host.offload(write).await } else { write() };
            if let Some(roll) = roll {
                let copies = keys::roll(writer, next.number);
                join_all(copies.iter().map(|copy| self.bucket.put(copy, roll.clone()))).await;
            }
            let dropped = point.segments.iter().filter(|name| !next.segments.contains(name));
            let spares = dropped.clone().filter(|name| with_spares.remove(&name.id));
            let spares = spares.map(|name| keys::spare_segment(writer, name.id));
            let dropped: Vec<_> = dropped.map(|name| keys::segment(writer, name.id)).chain(spares).collect();
            let body = envelope::wrap(&next);
            if self.bucket.create(&keys::truncation_point(writer, next.number), body.clone()).await
                != Created::Ours
            {
                return self.log.end("a successor recovered our log");
            }
            truncation::store_copy(&self.bucket, writer, next.number, body).await;
            *self.named.lock() = all.count;
            self.named_more.notify_waiters();
            self.snapshotted.lock().forget(&all, position, &rolls.lines);
            let passed = (point.position.0..position.0)
                .flat_map(|passed| keys::position_and_copy(writer, Position(passed)));
            let mut garbage: Vec<_> = passed.chain(dropped).collect();
            if point.number > 0 {
                garbage.push(keys::truncation_point(writer, point.number));
                garbage.push(keys::copy_of_point(writer, point.number));
            }
            let merged = point.rolls.iter().filter(|number| !next.rolls.contains(number));
            garbage.extend(merged.flat_map(|&number| keys::roll(writer, number)));
            let (old, new) = (milestone(point.position), milestone(position));
            if new > old {
                self.bucket.put(&keys::milestone(writer, new), envelope::wrap(&())).await;
                garbage.push(keys::milestone(writer, old));
            }
            self.bucket.delete(garbage).await;
            signpost::advance(&self.bucket, &keys::truncation_points(writer), point.number, next.number)
                .await;
            point = next;
            let (beside, began) = (keys::prefix_of_spare(id), self.host.now());
            if let Some(body) = spare.filter(|_| avoided.allows(beside, began)) {
                with_spares.insert(id);
                let (key, bytes) = (keys::spare_segment(writer, id), body.len());
                self.host.timeout(2 * time_to_upload(bytes), self.bucket.put(&key, body)).await;
                avoided.note_upload(beside, bytes, began, self.host.now());
            }
        }
    }

    /// Stores what is still needed of a segment under a new `id`. One that cannot be read stays, and is tried again later.
    async fn trim(&self, segment: &mut Segment, id: u64) {
        let writer = self.log.writer();
        segment.trim_at = None;
        let shards = Set::from_iter(segment.needed_for.iter().map(|(shard, _)| shard.clone()));
        if let Some(frames) = segment::read_frames(&self.bucket, writer, segment.name, &shards).await {
            let (name, _, body) = segment::encode(id, &frames);
            self.bucket.put(&keys::segment(writer, name.id), body).await;
            (segment.name, segment.shards) = (name, frames.len());
        }
    }

    /// Deletes the batches and segments that our newest `point` does not need. A repeated PUT can bring one back.
    /// Batches before `from` were deleted hours ago. Should one of those come back, it goes when the log is collected.
    async fn sweep(&self, point: &TruncationPoint, from: Position) {
        let writer = self.log.writer();
        let folders =
            keys::segment_folders(writer).map(|folder| (folder, 0)).chain([(keys::log(writer), from.0)]);
        let list = async |(folder, from): (String, u64)| {
            self.bucket.list(&folder, keys::before(&folder, from).as_deref()).await
        };
        let listed = join_all(folders.map(list)).await;
        let is_garbage = |key: &String| match keys::parse(key) {
            Some(("log", _, position)) => position < point.position.0,
            Some((_, _, id)) => point.segments.iter().all(|name| name.id != id),
            None => false,
        };
        let garbage = Vec::from_iter(listed.into_iter().flatten().map(|it| it.key).filter(is_garbage));
        // Whoever recovers our log makes a segment too, but only after the seals that would keep us from confirming.
        if !garbage.is_empty() && self.log.confirm().wait().await == Durability::Durable {
            self.bucket.delete(garbage).await;
        }
    }
}

/// Returns the segments that the next truncation point must name, and the body of the last one if it is
/// new.
fn compact(
    mut segments: Vec<Segment>,
    batches: Vec<Arc<Batch>>,
    aborted: &Set<TxnId>,
    snapshotted: &Snapshotted,
    id: u64,
    most_kept_bytes: usize,
) -> (Vec<Segment>, Option<bytes::Bytes>) {
    let needed = |shard: &ShardId, version: Version| snapshotted.needs(shard, version);
    segments.retain_mut(|segment| {
        segment.needed_for.retain(|(shard, last)| needed(shard, *last));
        // Their snapshots may have been forgotten by the time of the next merge.
        segment.frames.retain(|shard, frames| frames.last().is_some_and(|frame| needed(shard, frame.last)));
        !segment.needed_for.is_empty()
    });
    let mut frames = segment::frames(&batches, |entry| {
        needed(&entry.shard, entry.version) && entry.prepare.is_none_or(|txn| !aborted.contains(&txn))
    });
    drop(batches);
    if frames.is_empty() {
        return (segments, None);
    }

    let kept = segments.iter().map(|segment| &segment.frames).chain([&frames]);
    let is_large = kept.map(segment::size).sum::<usize>() > most_kept_bytes;
    let mut level = 0;
    while level < TOP_LEVEL
        && (is_large
            || segments.iter().rev().take_while(|segment| segment.level == level).count() >= MERGE - 1)
    {
        while let Some(older) = segments.pop_if(|segment| segment.level == level) {
            for (shard, mut earlier) in older.frames {
                earlier.retain(|frame| needed(&shard, frame.last));
                if !earlier.is_empty() {
                    frames.entry(shard).or_default().splice(..0, earlier);
                }
            }
        }
        level += 1;
    }
    // Merging takes segments from the end, so any other order would reorder a shard's entries.
    assert!(segments.last().is_none_or(|older| older.level >= level), "segments are out of order");
    // Most of what a mass restart must fetch has been merged. A node that writes much has no time for this.
    if level > 0 && !is_large {
        frames.values_mut().for_each(segment::fuse);
    }
    let (name, index, body) = segment::encode(id, &frames);
    if level == TOP_LEVEL {
        frames.clear();
    }
    let shards = index.len();
    let needed_for = index.into_iter().map(|(shard, chunk)| (shard, chunk.last)).collect();
    segments.push(Segment { name, level, needed_for, frames, shards, trim_at: None });
    (segments, Some(body))
}
