//! A segment is a stretch of log regrouped by shard, so that a successor reads only its own shards'
//! entries.
//!
//! The object is an index followed by one chunk per shard. A chunk is a run of frames. Each frame is
//! compressed and checksummed on its own, so merging segments need only copy bytes, though it usually
//! [fuses](fuse) them. Aborted prepares are left out, so the reader of a segment needs no decisions,
//! but for those that a final truncation point calls undecided.
//!
//! Nearly every takeover needs each of a log's large segments, so one on a slow server would hold them all up. Such a
//! segment therefore usually has a *spare* under another prefix. That only saves time: nothing relies on its being there.

use std::{borrow::Borrow, collections::BTreeMap, ops::Range, sync::Arc};

use bucket::{
    Bucket,
    envelope::{self, Corrupt},
};
use bytes::{Buf, BufMut, Bytes};
use futures::{FutureExt, future::join_all};
use serde::{Deserialize, Serialize};

use super::entry::{Batch, Entry};
use crate::{
    keys,
    names::{IncarnationId, ShardId, Version},
};

/// A chunk is read in pieces of this size. Connections share a full link evenly, so the megabytes of the busiest
/// database would otherwise come at the pace of one page, and it would be the last to open.
const PIECE_BYTES: u64 = 64 << 10;
const MOST_PIECES: u64 = 256;
/// A frame of this size is compressed tightly. A smaller one would gain little, and a larger one's writer has no time.
const TIGHT_BYTES: Range<usize> = 4 << 10..1 << 20;
/// Less than this crosses even a slow link soon.
const SMALLEST_PART: usize = 128 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct SegmentName {
    /// The id is random, because a log's writer and the nodes that recover it must never pick the same one.
    pub id: u64,
    index_length: u64,
}

/// Where one shard's entries lie in one segment.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Chunk {
    pub segment: u64,
    offset: u64,
    pub length: u64,
    pub last: Version,
}

impl Chunk {
    fn range(&self) -> Range<u64> {
        self.offset..self.offset.saturating_add(self.length)
    }
}

pub(crate) type Index = Vec<(ShardId, Chunk)>;

/// Consecutive entries of one shard, encoded.
#[derive(Clone)]
pub(crate) struct Frame {
    pub last: Version,
    bytes: Bytes,
}

impl Frame {
    /// There is one at least.
    pub fn of<E: Borrow<Entry> + Serialize>(entries: &[E]) -> Self {
        let deltas: usize = entries.iter().map(|entry| entry.borrow().delta.len()).sum();
        let wrap = if TIGHT_BYTES.contains(&deltas) { envelope::wrap_tightly } else { envelope::wrap };
        Self { last: entries[entries.len() - 1].borrow().version, bytes: wrap(entries) }
    }
}

pub(crate) type Frames = BTreeMap<ShardId, Vec<Frame>>;

pub(crate) fn frames(batches: &[Arc<Batch>], keep: impl Fn(&Entry) -> bool) -> Frames {
    let mut by_shard: host::Map<&ShardId, Vec<&Entry>> = host::Map::default();
    for entry in batches.iter().flat_map(|batch| &batch.entries).filter(|entry| keep(entry)) {
        by_shard.entry(&entry.shard).or_default().push(entry);
    }
    by_shard.into_iter().map(|(shard, entries)| (shard.clone(), vec![Frame::of(&entries)])).collect()
}

/// Makes one tight frame of a shard's several. A quiet shard has an entry or two in each, which hardly compress.
pub(crate) fn fuse(frames: &mut Vec<Frame>) {
    let [_, .., Frame { last, .. }] = frames[..] else { return };
    let entries = |frame: Frame| envelope::unwrap::<Vec<Entry>>("", &frame.bytes).expect("we made it");
    let entries: Vec<_> = frames.drain(..).flat_map(entries).collect();
    frames.push(Frame { last, bytes: envelope::wrap_tightly(&entries) });
}

pub(crate) fn size(frames: &Frames) -> usize {
    frames.values().flatten().map(|frame| frame.bytes.len()).sum()
}

/// Shares the shards among as many segments as there are prefixes, so that a slow server delays only a part.
pub(crate) fn divide(frames: Frames) -> Vec<Frames> {
    let share = size(&frames).div_ceil(keys::SEGMENT_PREFIXES as usize).max(SMALLEST_PART);
    let (mut parts, mut before) = (BTreeMap::<_, Frames>::new(), 0);
    for (shard, frames) in frames {
        let part = before / share;
        before += frames.iter().map(|frame| frame.bytes.len()).sum::<usize>();
        parts.entry(part).or_default().insert(shard, frames);
    }
    parts.into_values().collect()
}

pub(crate) fn encode(id: u64, frames: &Frames) -> (SegmentName, Index, Bytes) {
    let mut end = 0;
    let mut place = |frames: &[Frame]| {
        let (offset, length) = (end, frames.iter().map(|frame| 4 + frame.bytes.len() as u64).sum());
        end += length;
        Chunk { segment: id, offset, length, last: frames[frames.len() - 1].last }
    };
    let index: Index = frames.iter().map(|(shard, frames)| (shard.clone(), place(frames))).collect();
    let head = envelope::wrap(&index);
    let mut body = Vec::with_capacity(head.len() + end as usize);
    body.put_slice(&head);
    for frame in frames.values().flatten() {
        body.put_u32_le(frame.bytes.len() as u32);
        body.put_slice(&frame.bytes);
    }
    let name = SegmentName { id, index_length: head.len() as u64 };
    (name, locate(name, index), body.into())
}

/// Makes an index's offsets count from the start of the object. As stored, they count from the end of the
/// index.
fn locate(name: SegmentName, mut index: Index) -> Index {
    index.iter_mut().for_each(|(_, chunk)| chunk.offset = chunk.offset.saturating_add(name.index_length));
    index
}

/// Reads a segment's index. Returns `None` if the segment has been deleted.
pub(crate) async fn read_index(
    bucket: &Bucket,
    writer: IncarnationId,
    name: SegmentName,
) -> Result<Option<Index>, Corrupt> {
    let key = keys::segment(writer, name.id);
    let Some(head) = bucket.get_range(&key, 0..name.index_length).await else { return Ok(None) };
    Ok(Some(locate(name, envelope::unwrap(&key, &head)?)))
}

/// Reads one shard's entries from a segment. Returns `None` if the segment has been deleted.
pub(crate) async fn read_chunk(
    bucket: &Bucket,
    writer: IncarnationId,
    chunk: &Chunk,
) -> Result<Option<Vec<Entry>>, Corrupt> {
    let (key, spare) = (keys::segment(writer, chunk.segment), keys::spare_segment(writer, chunk.segment));
    let read_spare = || async { read_chunk_at(bucket, &spare, chunk).await.ok()? }.boxed();
    let is_slow = bucket.is_slower(&key, &spare);
    if is_slow && let Some(entries) = read_spare().await {
        return Ok(Some(entries));
    }
    tokio::select! {
        biased;
        read = read_chunk_at(bucket, &key, chunk) => read,
        Some(entries) = bucket.until_slower(&key, &spare).then(|()| read_spare()), if !is_slow => Ok(Some(entries)),
    }
}

async fn read_chunk_at(bucket: &Bucket, key: &str, chunk: &Chunk) -> Result<Option<Vec<Entry>>, Corrupt> {
    let (Range { start, end }, step) = (chunk.range(), PIECE_BYTES.max(chunk.length / MOST_PIECES));
    let piece = |first: u64| bucket.get_part(key, first..end.min(first.saturating_add(step)));
    let pieces = join_all((start..end).step_by(step as usize).map(piece)).await;
    let found: Option<Vec<_>> = pieces.into_iter().collect();
    found.map(|pieces| decode_chunk(key, chunk, pieces.concat().into())).transpose()
}

/// Reads these shards' entries back. Returns `None` if any is lost or damaged.
pub(crate) async fn read_frames(
    bucket: &Bucket,
    writer: IncarnationId,
    name: SegmentName,
    shards: &host::Set<ShardId>,
) -> Option<Frames> {
    let mut index = read_index(bucket, writer, name).await.ok()??;
    index.retain(|(shard, _)| shards.contains(shard));
    let read = |(shard, chunk): (ShardId, Chunk)| async move {
        Some((shard, vec![Frame::of(&read_chunk(bucket, writer, &chunk).await.ok()??)]))
    };
    join_all(Vec::from_iter(index.into_iter().map(read))).await.into_iter().collect()
}

/// Zeroes all of a damaged segment but its index and the `needed` chunks. Its earlier version still mends it.
pub(crate) async fn blank_all_but(
    bucket: &Bucket,
    writer: IncarnationId,
    name: SegmentName,
    needed: &[Chunk],
) {
    let key = keys::segment(writer, name.id);
    let Some(body) = bucket.get_sized(&key, u64::MAX).await else { return };
    let mut blanked = vec![0; body.len()];
    for Range { start, end } in needed.iter().map(Chunk::range).chain(Some(0..name.index_length)) {
        let range = body.len().min(start as usize)..body.len().min(end as usize);
        blanked[range.clone()].copy_from_slice(&body[range]);
    }
    // What was damaged only on its way to us must not be stored.
    if body != blanked && bucket.get_sized(&key, body.len() as u64).await == Some(body) {
        bucket.put(&key, blanked.into()).await;
    }
}

/// Decodes a whole segment for the audit. Only a truncation point records where the index ends, and there
/// may be none for this segment, so we search for the header of the first frame.
pub(crate) fn decode(key: &str, id: u64, body: &Bytes) -> Result<Vec<Entry>, Corrupt> {
    // Only its magic is the index's own, since it may have been encoded before an upgrade.
    let frame_starts = (4..body.len()).filter(|&at| body[at..].starts_with(&body[..3]));
    let read =
        |start: usize| Some((start as u64 - 4, envelope::unwrap::<Index>(key, &body[..start - 4]).ok()?));
    let found = frame_starts.take(16).find_map(read);
    let (index_length, index) = found.ok_or_else(|| Corrupt::new(key, "its index is damaged"))?;
    let (mut entries, mut end) = (Vec::new(), index_length);
    for (_, chunk) in locate(SegmentName { id, index_length }, index) {
        let range = chunk.range();
        if (chunk.segment, range.start) != (id, end) || range.end > body.len() as u64 {
            return Err(Corrupt::new(key, "it is cut short, or belongs at another key"));
        }
        end = range.end;
        entries.extend(decode_chunk(key, &chunk, body.slice(range.start as usize..end as usize))?);
    }
    Ok(entries)
}

fn decode_chunk(key: &str, chunk: &Chunk, mut rest: Bytes) -> Result<Vec<Entry>, Corrupt> {
    let mut entries: Vec<Entry> = Vec::new();
    while let Ok(length) = rest.try_get_u32_le() {
        // No checksum covers a frame's length, so we must check it before use.
        if length as usize > rest.len() {
            return Err(Corrupt::new(key, "it is cut short"));
        }
        entries.extend(envelope::unwrap::<Vec<Entry>>(key, &rest.split_to(length as usize))?);
    }
    match entries.last() {
        Some(last) if last.version == chunk.last => Ok(entries),
        _ => Err(Corrupt::new(key, "it is cut short")),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::names::{Epoch, Position};

    /// A frame is encoded once, and a merge after an upgrade puts it behind an index of the new format.
    #[test]
    fn an_index_is_found_before_a_frame_of_an_earlier_format() {
        let mut frame = Frame::of(&[entry("one")]);
        let (format, packed) = (bucket::format::active() - 1, &frame.bytes[envelope::HEADER..]);
        frame.bytes =
            [&frame.bytes[..3], &[format], &envelope::checksum(format, packed), packed].concat().into();
        let (_, _, body) = encode(7, &Frames::from([(ShardId("one".into()), vec![frame])]));
        assert_eq!(decode("key", 7, &body).unwrap().len(), 1);
    }

    fn entry(shard: &str) -> Entry {
        let (version, base) = (Version { epoch: Epoch(0), counter: 1 }, Version::default());
        Entry {
            shard: ShardId(shard.into()),
            version,
            base,
            settled: base,
            prepare: None,
            stamp: Default::default(),
            delta: "x".into(),
        }
    }

    #[test]
    fn only_a_long_tail_is_divided() {
        let parts_of = |bytes: usize| {
            let frame = Frame { last: Version::default(), bytes: vec![0; bytes].into() };
            let frames = (0..100).map(|it| (ShardId(format!("m{it}").into()), vec![frame.clone()]));
            Vec::from_iter(divide(frames.collect()).iter().map(Frames::len))
        };
        assert_eq!((parts_of(1 << 10), parts_of(20 << 10)), (vec![100], vec![25; 4]));
        assert!(divide(Frames::new()).is_empty());
    }

    #[test]
    fn no_bit_can_change_unnoticed() {
        let entries = vec![entry("one"), entry("other")];
        let batch = Batch {
            writer: IncarnationId(1),
            position: Position(0),
            entries,
            decisions: Vec::new(),
            has_read_lease: false,
            clock: Default::default(),
            stored: Default::default(),
            terms: Default::default(),
            partners: Vec::new(),
            previous: None,
        };
        let (_, _, body) = encode(7, &frames(&[Arc::new(batch)], |_| true));
        assert_eq!(decode("key", 7, &body).unwrap().len(), 2);
        for bit in 0..body.len() * 8 {
            let mut damaged = body.to_vec();
            damaged[bit / 8] ^= 1 << (bit % 8);
            assert!(decode("key", 7, &damaged.into()).is_err(), "bit {bit}");
        }
    }
}
