//! Ending someone else's log.
//!
//! A log ends at its lowest seal at or above its floor. A missing object proves nothing, as a PUT
//! may still land there, so every position on the way is either read or occupied by us. Objects
//! past the seal may exist, and are dead for every reader.

use std::sync::Arc;

use bucket::{
    Bucket, Created,
    envelope::{self, Corrupt},
};
use futures::{StreamExt, stream};
use host::{Map, broken};

use crate::{
    keys,
    names::{IncarnationId, Position},
    wal::entry::{Batch, LogObject},
};

const READS_AT_ONCE: usize = 256;
/// A writer that is still alive takes ten positions per round trip, so we must reach further.
const LEAP: u64 = 32;

/// The batches from `floor` to the seal, and the seal's position. They mean nothing unless
/// `floor` was the newest throughout: below a newer one, we may have sealed a deleted position.
pub(crate) async fn seal(
    bucket: &Bucket,
    writer: IncarnationId,
    point: Position,
    by: IncarnationId,
) -> Result<(Vec<Arc<Batch>>, Position), Corrupt> {
    let after = point.0.checked_sub(1).map(|before| keys::position(writer, Position(before)));
    let listed = bucket.list(&keys::log(writer), after.as_deref()).await;
    let sizes: Map<u64, u64> =
        listed.iter().filter_map(|it| Some((keys::number(&it.key)?, it.size))).collect();
    let first_free = (point.0..).find(|position| !sizes.contains_key(position)).expect("a listing is finite");

    let (mut batches, mut reach) = (Vec::new(), point.0..first_free + 1);
    loop {
        let mut occupants = stream::iter(reach.clone())
            .map(|position| occupy(bucket, writer, Position(position), by, sizes.get(&position).copied()))
            .buffered(READS_AT_ONCE)
            .zip(stream::iter(reach.clone()));
        while let Some((occupant, position)) = occupants.next().await {
            match occupant? {
                Some(batch) => batches.push(batch),
                None if broken("trust-own-seal") && sizes.contains_key(&position) => {}
                None => return Ok((batches, Position(position))),
            }
        }
        reach = reach.end..reach.end + LEAP;
    }
}

/// The batch at `position`, or `None` if a seal is there, as it will be if it was free.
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
        None if broken("claim-without-seal") => return Ok(None),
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
