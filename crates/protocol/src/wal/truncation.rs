//! Floors: where a log now begins, and which roll-ups hold what recovery needs from below.
//!
//! Floors are numbered and create-only, and only the newest counts. One is published before
//! anything that it no longer needs is deleted. Since the writer and those who wind its log up
//! compete for the same next number, a floor that turns out to be the newest was built on a
//! predecessor that stayed the newest throughout, and so on objects that nobody was deleting.

use std::collections::BTreeMap;

use bucket::{
    Bucket,
    envelope::{self, Corrupt},
};
use host::broken;
use serde::{Deserialize, Serialize};

use super::segment::{Chunk, SegmentName};
use crate::{
    keys,
    names::{IncarnationId, Position, ShardId},
};

/// Floor 0 is the default, and is never stored.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct TruncationPoint {
    pub number: u64,
    pub position: Position,
    /// Oldest first.
    pub segments: Vec<SegmentName>,
    /// Set once the log is wound up: `position` is then its seal, and this is the index of all
    /// its roll-ups. Such a floor is never deleted, or the writer could wake and take its number.
    pub sealed_index: Option<BTreeMap<ShardId, Vec<Chunk>>>,
}

impl TruncationPoint {
    pub fn decode(key: &str, bytes: &[u8]) -> Result<Self, Corrupt> {
        let point: Self = envelope::unwrap(key, bytes)?;
        let sound = keys::number(key) == Some(point.number) && point.position.0 < u64::MAX / 2;
        if sound { Ok(point) } else { Err(Corrupt::new(key, "it contradicts itself or its key")) }
    }
}

pub(crate) async fn newest(bucket: &Bucket, writer: IncarnationId) -> Result<TruncationPoint, Corrupt> {
    let folder = keys::truncation_points(writer);
    loop {
        let Some(last) = bucket.list(&folder, None).await.pop() else {
            return Ok(TruncationPoint::default());
        };
        let Some(found) = bucket.get_sized(&last.key, last.size).await else { continue };
        let point = TruncationPoint::decode(&last.key, &found)?;
        // Between our LIST and our GET, the writer may have replaced this floor, and a slow
        // sealer may have put a last floor, with a void seal, in the key that it freed.
        if point.sealed_index.is_none()
            || broken("no-second-listing")
            || bucket.list_page(&folder, Some(&last.key), 1).await.is_empty()
        {
            return Ok(point);
        }
    }
}

pub(crate) async fn read(bucket: &Bucket, key: &str) -> Result<Option<TruncationPoint>, Corrupt> {
    bucket.get(key).await.map(|found| TruncationPoint::decode(key, &found)).transpose()
}
