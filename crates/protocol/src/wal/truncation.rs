//! A truncation point says where a log now begins, and which segments hold what recovery needs from the
//! part before that.
//!
//! Truncation points are numbered and create-only, and only the newest counts. Each is published before
//! anything that it makes unnecessary is deleted. The writer and the nodes that recover its log compete for
//! the same next number. So if a point turns out to be the newest, its predecessor stayed the newest while
//! it was being built, and nobody was deleting the objects that it was built from.
//!
//! Every database of the log depends on the point. So whoever has won a number stores a *copy* before deleting anything.

use std::collections::BTreeMap;

use bucket::{
    Bucket, Listed,
    envelope::{self, Corrupt},
};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{
    entry::Contents,
    segment::{Chunk, SegmentName},
};
use crate::{
    keys,
    names::{Epoch, IncarnationId, Position, ShardId, SnapshotId, Timestamp, TxnId, Version},
    signpost,
    stored::{Stored, Terms},
};

/// What a log's writer knew of one shard that it held. It may have published a later snapshot since, or
/// handed the shard over.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holding {
    pub epoch: Epoch,
    pub snapshot: Option<SnapshotId>,
    /// How much of that snapshot's manifest a successor must read. The rest is history.
    pub snapshot_bytes: u32,
    /// That snapshot makes the shard's entries unnecessary up to this version.
    pub covered: Version,
}

/// What a snapshot holds, for those who need not open it, and where it lies.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Summary {
    pub exists: bool,
    /// The stamp of its last change.
    pub changed_at: Timestamp,
    /// If its manifest was uploaded in one of its group's packs: the stamp of that, and the offset.
    pub packed: Option<(Timestamp, u32)>,
}

pub(crate) type Holdings = BTreeMap<ShardId, Holding>;

/// All that a point says of one shard.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Line {
    pub holding: Holding,
    pub summary: Option<Summary>,
    /// The ids of those that the shard needs.
    pub segments: Vec<u64>,
}

pub(super) type Lines = BTreeMap<ShardId, Line>;
/// `None` strikes out the line of an earlier roll.
pub(crate) type Roll = BTreeMap<ShardId, Option<Line>>;

/// Before a writer deletes any position from a multiple of this on, it stores that multiple as a *milestone*. So its log can
/// be fenced without its truncation point.
pub(crate) const MILESTONE_EVERY: u64 = 512;

/// The milestone that goes with a truncation point at `position`. That of position 0 is never stored.
pub(crate) fn milestone(position: Position) -> Position {
    Position(position.0 - position.0 % MILESTONE_EVERY)
}

/// Point 0 is the default: the log begins at position 0. It is never stored.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct TruncationPoint {
    pub number: u64,
    pub position: Position,
    /// The segments that hold what is still needed from before `position`, oldest first.
    pub segments: Vec<SegmentName>,
    /// The shards that need a segment, or whose newest snapshot no directory names.
    pub holdings: Holdings,
    /// Whether a batch before `position` may have given the writer a [read lease](super::read_lease).
    pub has_read_lease: bool,
    /// No lower than the clock of any batch before `position`, or of the lease of any of the `holdings`.
    pub clock: Timestamp,
    /// Set only in a *final* point, which log recovery publishes. `position` is then the first seal, and
    /// this indexes all the segments by shard. A final point is never deleted, or else the writer could wake
    /// up and reuse its number.
    pub sealed_index: Option<BTreeMap<ShardId, Vec<Chunk>>>,
    /// As in a batch.
    pub stored: Stored,
    pub terms: Terms,
    /// Only in a final point: the prepares in its segments whose terms were unreadable, or had lost their last object.
    /// They keep only their own shards from being served, until that object is restored.
    pub undecided: Vec<TxnId>,
    /// For each of the `segments`, one bit for each of the `holdings`, which is set if that shard needs it.
    pub needs: Vec<Option<Vec<u8>>>,
    /// Only in a final point: the objects that recovery could not read. They keep only their own shards from being served.
    pub unread: Vec<(Unread, Contents)>,
    /// One for each of the `holdings`.
    pub summaries: Vec<Option<Summary>>,
    /// By group, the revision of its directory that names the snapshots which the `holdings` leave out.
    pub filed: Vec<u32>,
    /// If there are any, these [rolls](super::rolls) and the `amendments` stand for the `holdings`, `needs` and `summaries`.
    pub rolls: Vec<u64>,
    pub amendments: Roll,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Unread {
    Batch(Position),
    Segment(SegmentName),
}

/// One of a point's `needs`.
pub(super) fn bits_of(flags: impl ExactSizeIterator<Item = bool>) -> Vec<u8> {
    let mut bits = vec![0; flags.len().div_ceil(8)];
    flags.enumerate().for_each(|(index, flag)| bits[index / 8] |= u8::from(flag) << (index % 8));
    bits
}

impl TruncationPoint {
    /// The shards that need one of its segments, if it says.
    pub fn contents_of(&self, segment: usize) -> Option<Contents> {
        let bits =
            self.needs.get(segment)?.as_ref().filter(|it| it.len() == self.holdings.len().div_ceil(8))?;
        let needy =
            self.holdings.iter().enumerate().filter(|(index, _)| bits[index / 8] >> (index % 8) & 1 == 1);
        Some(
            needy
                .map(|(_, (shard, held))| (shard.clone(), Version { epoch: held.epoch, counter: u64::MAX }))
                .collect(),
        )
    }

    pub fn decode(key: &str, bytes: &[u8]) -> Result<Self, Corrupt> {
        let point: Self = envelope::unwrap(key, bytes)?;
        let sound = keys::parse(key).is_some_and(|(.., number)| number == point.number)
            && point.position.0 < u64::MAX / 2;
        if sound { Ok(point) } else { Err(Corrupt::new(key, "it contradicts itself or its key")) }
    }
}

/// Reads the truncation point that currently counts for `writer`'s log. `known` is the number of one that we have lately read, or zero.
pub(crate) async fn newest(
    bucket: &Bucket,
    writer: IncarnationId,
    known: u64,
) -> Result<TruncationPoint, Corrupt> {
    let folder = keys::truncation_points(writer);
    // Points are deleted slowly, so we need not wait for the signpost before we try from the first.
    let from = known.max(1);
    loop {
        let mut listed = signpost::list_end(bucket, &folder, from, |_| true).await;
        let Some(last) = listed.iter().filter_map(number_of).max() else {
            return Ok(TruncationPoint::default());
        };
        listed.retain(|it| number_of(it) == Some(last));
        let Some(point) = read_either(bucket, &listed).await? else { continue };
        // Between our LIST and our GET, the writer may have deleted this point, and a slow recovery may
        // have reused the key for a final point with a void seal. So we trust a final point only if a
        // second listing shows nothing newer.
        if point.sealed_index.is_none() || is_newest(bucket, writer, point.number).await {
            return Ok(point);
        }
    }
}

fn number_of(listed: &Listed) -> Option<u64> {
    keys::parse(&listed.key).map(|(.., number)| number)
}

/// Reads a point, or its copy if it is lost or damaged. `None` if both have gone.
async fn read_either(bucket: &Bucket, listed: &[Listed]) -> Result<Option<TruncationPoint>, Corrupt> {
    let mut damage = None;
    for Listed { key, size, .. } in listed {
        match bucket.get_sized(key, *size).await.map(|body| TruncationPoint::decode(key, &body)) {
            Some(Ok(point)) => return Ok(Some(point)),
            found => damage = damage.or(found.and_then(Result::err)),
        }
    }
    damage.map_or(Ok(None), Err)
}

/// For whoever has created the point with this `body`.
pub(crate) async fn store_copy(bucket: &Bucket, writer: IncarnationId, number: u64, body: Bytes) {
    bucket.put(&keys::copy_of_point(writer, number), body).await;
}

/// Whether no point comes after this one, which we have read or stored before the call.
pub(crate) async fn is_newest(bucket: &Bucket, writer: IncarnationId, number: u64) -> bool {
    let folder = keys::truncation_points(writer);
    let later = bucket.list(&folder, Some(&keys::truncation_point(writer, number))).await;
    later.iter().filter_map(number_of).all(|later| later == number)
}

/// The key after which to list what is left of `writer`'s log.
pub async fn key_before_log(bucket: &Bucket, writer: IncarnationId) -> Option<String> {
    keys::before(&keys::log(writer), newest(bucket, writer, 0).await.ok()?.position.0)
}

/// `None` if it is not there or is damaged.
pub(crate) async fn read(bucket: &Bucket, key: &str) -> Option<TruncationPoint> {
    TruncationPoint::decode(key, &bucket.get(key).await?).ok()
}
