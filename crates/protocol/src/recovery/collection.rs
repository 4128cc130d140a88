//! Deleting a sealed log, once snapshots have made its entries unnecessary.
//!
//! A damaged shard may never get that snapshot, and must not keep its neighbours' rows in the bucket. So the log can also be
//! *trimmed*: the entries that are still needed move to a segment of their own, and all the others go.
//! Either way a later final truncation point comes first. `models/trimming.py` checks the order.

use std::collections::BTreeSet;

use bucket::{Bucket, Class, Created, Listed, envelope};

use super::{log_recovery::LogRecovery, sealed_log::SealedLog};
use crate::{
    commit, keys,
    names::{IncarnationId, Position, ShardId},
    wal::{
        WINDOW,
        entry::seal_body,
        segment::{self, Frame, Frames},
        truncation::{self, TruncationPoint, Unread},
    },
};

impl LogRecovery {
    /// Deletes a dead incarnation's log, except for the seals that fence it, and trims its decision logs.
    /// The caller must ensure that each of the log's [shards](SealedLog::shards) has a snapshot from a later epoch,
    /// which a stored truncation point leads to.
    pub async fn collect(&self, sealed: &SealedLog) -> Result<(), envelope::Corrupt> {
        let (bucket, writer) = (&self.bucket.for_class(Class::Background), sealed.writer);
        assert_ne!(writer, self.me, "a node must not delete the log that it is writing");
        let mut later = None;
        loop {
            let sealed = later.as_ref().unwrap_or(sealed);
            if sealed.shards().next().is_none()
                || publish(bucket, writer, &sealed.point_keeping(&BTreeSet::new())).await
            {
                break;
            }
            later =
                Some(SealedLog::new(writer, truncation::newest(bucket, writer, sealed.point_number).await?));
        }
        bucket.delete(all_but_seals(bucket, writer, sealed.seal).await).await;
        self.forget(writer);
        commit::log::trim(bucket, &keys::terms(writer), None).await;
        Ok(())
    }

    /// The same for all but the `kept` shards' entries. Returns false if it has to be tried again.
    pub async fn trim(&self, sealed: &SealedLog, kept: &BTreeSet<ShardId>) -> bool {
        let (bucket, writer) = (&self.bucket.for_class(Class::Background), sealed.writer);
        let Ok(newest) = truncation::newest(bucket, writer, sealed.point_number).await else { return false };
        // Before our point, or this could show the segment of someone who is making the next.
        let mut garbage = all_but_seals(bucket, writer, sealed.seal).await;
        let (mut segments, sealed) = (newest.segments.clone(), SealedLog::new(writer, newest));

        let (mut point, mut frames) = (sealed.point_keeping(kept), Frames::new());
        let index = point.sealed_index.get_or_insert_default();
        for (shard, chunks) in sealed.chunks.iter().filter(|(shard, _)| kept.contains(shard)) {
            for chunk in chunks {
                match segment::read_chunk(bucket, writer, chunk).await {
                    Ok(Some(entries)) => frames.entry(shard.clone()).or_default().push(Frame::of(&entries)),
                    // Its segment stays, and may yet be restored.
                    _ => index.entry(shard.clone()).or_default().push(chunk.clone()),
                }
            }
        }
        segments.retain(|&name| {
            index.values().flatten().any(|chunk| chunk.segment == name.id)
                || point.unread.iter().any(|(object, _)| *object == Unread::Segment(name))
        });
        let mut damaged = segments.clone();
        damaged.retain(|&name| point.unread.iter().all(|(object, _)| *object != Unread::Segment(name)));
        if !frames.is_empty() {
            let (name, chunks, body) = segment::encode(self.host.random(), &frames);
            bucket.put(&keys::segment(writer, name.id), body).await;
            segments.push(name);
            chunks.into_iter().for_each(|(shard, chunk)| index.entry(shard).or_default().push(chunk));
        }
        index.values_mut().for_each(|chunks| chunks.sort_by_key(|chunk| chunk.last));
        point.segments = segments;
        if !publish(bucket, writer, &point).await {
            return false;
        }

        // All that could be read of these has moved to the new segment.
        for name in damaged {
            let chunks = point.sealed_index.iter().flat_map(|index| index.values().flatten());
            let needed = Vec::from_iter(chunks.filter(|chunk| chunk.segment == name.id).cloned());
            segment::blank_all_but(bucket, writer, name, &needed).await;
        }
        let batches = point.unread.iter().filter_map(|(object, _)| match object {
            Unread::Batch(position) => Some(keys::position_and_copy(writer, *position)),
            Unread::Segment(_) => None,
        });
        let needed = BTreeSet::from_iter(
            point.segments.iter().map(|it| keys::segment(writer, it.id)).chain(batches.flatten()),
        );
        garbage.retain(|key| !needed.contains(key));
        self.forget(writer);
        bucket.delete(garbage).await.is_empty()
    }

    /// The log's present index, if it has been trimmed or collected since that of `sealed`.
    pub(crate) async fn index_after(&self, sealed: &SealedLog) -> Option<SealedLog> {
        let newest = truncation::newest(&self.bucket, sealed.writer, sealed.point_number).await.ok()?;
        (newest.number > sealed.point_number).then(|| SealedLog::new(sealed.writer, newest))
    }

    /// Deletes what has landed in logs since they were collected, among those whose hash is that of a folder of groups.
    /// Writers that are `listed` as members are passed over, to save requests.
    pub async fn collect_again(&self, folder: &str, is_listed: impl Fn(IncarnationId) -> bool) {
        let (bucket, mut writers) = (&self.bucket.for_class(Class::Background), BTreeSet::new());
        for prefix in keys::logs_beside(folder) {
            let listed = bucket.list(&prefix, None).await;
            let objects = listed.iter().filter(|object| object.size != seal_body().len() as u64);
            writers.extend(objects.filter_map(|object| Some(keys::parse(&object.key)?.1)));
        }
        for writer in writers.into_iter().filter(|&writer| !is_listed(writer)) {
            if let Ok(point) = truncation::newest(bucket, writer, 0).await
                && point.unread.is_empty()
                && point.sealed_index.is_some_and(|chunks| chunks.is_empty())
            {
                bucket.delete(all_but_seals(bucket, writer, point.position).await).await;
            }
        }
    }
}

/// Returns false if another point has that number.
async fn publish(bucket: &Bucket, writer: IncarnationId, point: &TruncationPoint) -> bool {
    let body = envelope::wrap(point);
    let is_ours =
        bucket.create(&keys::truncation_point(writer, point.number), body.clone()).await == Created::Ours;
    if is_ours {
        truncation::store_copy(bucket, writer, point.number, body).await;
    }
    is_ours
}

/// The keys of a log whose final truncation point is at `position`, but for its points and the seals that fence it.
async fn all_but_seals(bucket: &Bucket, writer: IncarnationId, position: Position) -> Vec<String> {
    // Batches among the seals can go. Their writer has sent them already, so a retry that finds its key free
    // again confirms nothing new, and acknowledges only what we have recovered.
    let fence = keys::position(writer, position)..keys::position(writer, Position(position.0 + WINDOW));
    let seal_size = seal_body().len() as u64;
    let is_garbage = |object: &Listed| !(fence.contains(&object.key) && object.size == seal_size);
    let mut garbage = Vec::new();
    for folder in keys::segment_folders(writer).chain([
        keys::log(writer),
        keys::milestones(writer),
        keys::rolls(writer),
    ]) {
        let ours = bucket.list(&folder, None).await.into_iter().filter(|it| keys::parse(&it.key).is_some());
        garbage.extend(ours.filter(is_garbage).map(|object| object.key));
    }
    garbage
}
