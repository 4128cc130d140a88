//! Sealing another node's log, which fences that node.
//!
//! A log ends at the lowest seal at or above its truncation point. A missing object proves nothing, because
//! a PUT may still land there. So at each position we either read a batch or create a seal. Batches may
//! exist beyond the seal, and every reader ignores them.

use std::sync::Arc;

use bucket::{
    Bucket, Created,
    envelope::{self, Corrupt},
};
use futures::{StreamExt, stream};
use host::Map;

use crate::{
    keys,
    names::{IncarnationId, Position},
    wal::entry::{Batch, LogObject},
};

const READS_AT_ONCE: usize = 256;
/// How many positions we try at once after losing a race with the writer. A live writer fills about ten
/// positions per round trip, so we must reach further than that.
const LEAP: u64 = 32;

/// Seals the log, and returns the batches from `start` up to the seal, and the seal's position. The result
/// is valid only if `start` stayed the newest truncation point throughout. Below a newer one, we may have
/// sealed a position that the writer had deleted.
pub(crate) async fn seal(
    bucket: &Bucket,
    writer: IncarnationId,
    start: Position,
    by: IncarnationId,
) -> Result<(Vec<Arc<Batch>>, Position), Corrupt> {
    let after = start.0.checked_sub(1).map(|before| keys::position(writer, Position(before)));
    let listed = bucket.list(&keys::log(writer), after.as_deref()).await;
    let sizes: Map<u64, u64> =
        listed.iter().filter_map(|it| Some((keys::number(&it.key)?, it.size))).collect();
    let first_free = (start.0..).find(|position| !sizes.contains_key(position)).expect("a listing is finite");

    let (mut batches, mut reach) = (Vec::new(), start.0..first_free + 1);
    loop {
        let mut occupants = stream::iter(reach.clone())
            .map(|position| occupy(bucket, writer, Position(position), by, sizes.get(&position).copied()))
            .buffered(READS_AT_ONCE)
            .zip(stream::iter(reach.clone()));
        while let Some((occupant, position)) = occupants.next().await {
            match occupant? {
                Some(batch) => batches.push(batch),
                None => return Ok((batches, Position(position))),
            }
        }
        reach = reach.end..reach.end + LEAP;
    }
}

/// Returns the batch at `position`, or `None` if a seal is there. A free position gets our seal.
async fn occupy(
    bucket: &Bucket,
    writer: IncarnationId,
    position: Position,
    by: IncarnationId,
    listed_size: Option<u64>,
) -> Result<Option<Arc<Batch>>, Corrupt> {
    let key = keys::position(writer, position);
    let read = if let Some(size) = listed_size { bucket.get_sized(&key, size).await } else { None };
    let found = match read {
        Some(found) => found,
        None => match bucket.create(&key, envelope::wrap(&LogObject::Seal { by })).await {
            Created::Ours => return Ok(None),
            Created::Taken(found) => found,
        },
    };
    match envelope::unwrap(&key, &found)? {
        LogObject::Seal { .. } => Ok(None),
        LogObject::Batch(batch) if (batch.writer, batch.position) == (writer, position) => Ok(Some(batch)),
        LogObject::Batch(_) => Err(Corrupt::new(&key, "it belongs at another position")),
    }
}
