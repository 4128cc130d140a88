//! Sealing another node's log, which fences that node.
//!
//! A log's *first seal* is the lowest, at or above its truncation point, whose batch no later position carries. The log
//! ends one [`WINDOW`] after that, because the writer can never send a position so far past a batch that is stored nowhere.
//! A missing object proves nothing, since a PUT may still land there. So at each position up to the end we either read
//! a batch or create a seal.
//!
//! The same rule shows a loss: a batch that lies beyond the end was sent when some position held the first seal's batch.
//!
//! A seal ends nothing if a later batch had seen its position stored. The bucket has then lost a batch, and if the next says
//! whose entries were in that, we go on as we would past a damaged one. Everyone reads the same batches, and so agrees.

use std::{collections::BTreeMap, sync::Arc};

use bucket::{Bucket, envelope::Corrupt};
use futures::{StreamExt, future::join_all, stream};

use super::occupy::Listing;
use crate::{
    keys,
    names::{IncarnationId, Position},
    stored::{Damage, Stored},
    wal::{
        MOST_FLIGHTS, WINDOW,
        entry::{Batch, Contents, seal_body},
        truncation::MILESTONE_EVERY,
    },
};

const READS_AT_ONCE: usize = 256;

/// A log from some position on, once it has been sealed.
pub(super) struct Tail {
    /// In order. Some of them may have a seal in their own position, and have been carried by a later one.
    pub batches: Vec<Arc<Batch>>,
    pub first_seal: Position,
    /// From that one on.
    pub seals: Vec<Position>,
    /// The batches that cannot be read, with what the next says of each.
    pub damaged: Vec<(Position, Contents)>,
}

/// Seals the log, and returns it from `start` on. The result
/// is valid only if `start` stayed the newest truncation point throughout. Below a newer one, we may have
/// sealed a position that the writer had deleted, or report it missing.
pub(super) async fn seal(bucket: &Bucket, writer: IncarnationId, start: Position) -> Result<Tail, Damage> {
    let listing = Listing::read(bucket, writer, start.0).await;
    let first_free = (start.0..).find(|&position| listing.is_free(position)).expect("a listing is finite");
    let last_batch = listing.batches().next_back().map(|last| last.0);
    if first_free == 0 && was_truncated(bucket, writer).await {
        return Err(Damage::Missing(keys::truncation_points(writer)));
    }

    let (mut batches, mut damaged, mut first_seal) = (Vec::new(), Vec::new(), None);
    let (mut seals, mut carried) = (Vec::new(), BTreeMap::new());
    let last_flight = last_batch.filter(|last| (first_free..first_free + MOST_FLIGHTS).contains(last));
    let likely_end = last_flight.map_or(first_free, |last| last + 1);
    let mut reach = start.0..likely_end + WINDOW;
    loop {
        let mut occupants = stream::iter(reach.clone())
            .map(|position| listing.occupy(Position(position)))
            .buffered(READS_AT_ONCE)
            .zip(stream::iter(reach.clone()));
        while let Some((occupant, position)) = occupants.next().await {
            match occupant {
                Ok(Some(parcel)) => {
                    if !seals.is_empty() {
                        let needed = parcel.carried()?.into_iter().filter(|it| seals.contains(&it.position));
                        carried.extend(needed.map(|batch| (batch.position, batch)));
                    }
                    batches.push(parcel.batch)
                }
                Ok(None) => seals.push(Position(position)),
                Err(corrupt) => damaged.push((Position(position), corrupt)),
            }
            loop {
                first_seal = seals.iter().find(|seal| !carried.contains_key(*seal)).map(|seal| seal.0);
                let Some(lost) = first_seal.map(Position).filter(|&it| contents_of(it, &batches).is_some())
                else {
                    break;
                };
                seals.retain(|&seal| seal != lost);
                damaged.push((lost, Corrupt::new(&keys::position(writer, lost), "it is missing")));
            }
            if let Some(seal) = first_seal.filter(|seal| position + 1 == seal + WINDOW) {
                seals.retain(|later| later.0 >= seal);
                batches.extend(carried.into_values());
                batches.sort_by_key(|batch| batch.position);
                let damaged = damaged.into_iter().map(|it| account_for(it, &batches, Position(seal)));
                let damaged = damaged.collect::<Result<_, _>>()?;
                return match last_batch.filter(|last| *last >= seal + WINDOW) {
                    None => Ok(Tail { batches, first_seal: Position(seal), seals, damaged }),
                    Some(_) if batches.is_empty() => Err(Damage::Missing(keys::truncation_points(writer))),
                    Some(_) => Err(lost(writer, start, &batches, Position(seal))),
                };
            }
        }
        // A writer that is still running fills up to a window in each round trip, so we reach further.
        reach = reach.end..first_seal.map_or(reach.end + 3 * WINDOW, |seal| seal + WINDOW);
    }
}

/// Reads the batches that [`seal`] would. A position only ever has one batch, and keeps it until a later truncation point.
pub(super) async fn read_tail(bucket: &Bucket, writer: IncarnationId, start: Position) {
    let listing = Listing::read(bucket, writer, start.0).await;
    let read = async |position| drop(listing.peek(position).await);
    stream::iter(Vec::from_iter(listing.batches())).for_each_concurrent(READS_AT_ONCE, read).await;
}

/// Fails unless later batches say that a damaged position held a batch, and whose entries were in it. So a damaged seal,
/// which has only made us seal further, never passes for one. Nor does an object that may have carried the first seal's batch.
fn account_for(
    (position, corrupt): (Position, Corrupt),
    batches: &[Arc<Batch>],
    first_seal: Position,
) -> Result<(Position, Contents), Corrupt> {
    if first_seal < position {
        return Err(corrupt);
    }
    Ok((position, contents_of(position, batches).cloned().ok_or(corrupt)?))
}

/// Whose entries a position held, if later batches say so and had seen it stored.
fn contents_of(position: Position, batches: &[Arc<Batch>]) -> Option<&Contents> {
    let was_stored = batches.iter().any(|batch| batch.stored.contains(position));
    batches.iter().find(|batch| batch.position == position.next()).filter(|_| was_stored)?.previous.as_ref()
}

/// Stops the writer of a log that cannot be read, so no object is believed. Its next position is within one step of its
/// newest milestone, or follows its last batch. We seal all of those, and enough beyond them though that batch is lost.
pub(super) async fn fence(bucket: &Bucket, writer: IncarnationId) {
    let folder = keys::milestones(writer);
    let milestone = async || {
        bucket.list(&folder, None).await.iter().filter_map(|it| keys::number_in(&folder, &it.key)).max()
    };
    loop {
        let from = milestone().await;
        let listing = Listing::read(bucket, writer, from.unwrap_or(0)).await;
        let end = listing
            .batches()
            .next_back()
            .map_or(0, |last| last.0)
            .max(from.unwrap_or(0).saturating_add(MILESTONE_EVERY));
        // A seal in position 0 would hide the loss of a truncation point, and a writer that has stored anything is past it.
        let reach = from.unwrap_or(1)..end.saturating_add(4 * WINDOW);
        let free = Vec::from_iter(reach.flat_map(|position| listing.free_keys(Position(position))));
        if free.is_empty() && milestone().await == from {
            return;
        }
        let put_seal = async |key: String| bucket.create_unchecked(&key, seal_body()).await;
        stream::iter(free.into_iter().rev()).for_each_concurrent(READS_AT_ONCE, put_seal).await;
    }
}

/// Fails if a position that we have sealed had been `stored`. The other arguments are those of [`seal`], and its result.
pub(super) fn expect_stored(
    writer: IncarnationId,
    start: Position,
    Tail { batches, seals, .. }: &Tail,
    stored: Stored,
) -> Result<(), Damage> {
    let stored = batches.iter().map(|batch| batch.stored).fold(stored, Ord::max);
    let mut seals = seals.iter().copied();
    seals.find(|&seal| stored.contains(seal)).map_or(Ok(()), |gap| Err(lost(writer, start, batches, gap)))
}

/// Names what is missing from a log that had no `gap` when it was written.
fn lost(writer: IncarnationId, start: Position, batches: &[Arc<Batch>], gap: Position) -> Damage {
    // With so much gone from the start of the log, it is the point that says so which is lost.
    let is_point = gap == start && batches.first().is_some_and(|first| first.position > gap.next());
    Damage::Missing(if is_point { keys::truncation_points(writer) } else { keys::position(writer, gap) })
}

/// Whether the log's first position has been deleted. No segment is made before that position is taken.
async fn was_truncated(bucket: &Bucket, writer: IncarnationId) -> bool {
    let has_segment =
        async |folder: String| bucket.first(&folder, |key| keys::parse(key).is_some()).await.is_some();
    join_all(keys::segment_folders(writer).map(has_segment)).await.contains(&true)
        && bucket.get(&keys::position(writer, Position(0))).await.is_none()
}
