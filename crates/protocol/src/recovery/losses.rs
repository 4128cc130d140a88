//! Looking in other logs for [what they say](crate::stored) of the last object of a term.
//!
//! Recovery takes a missing last decision for one that never arrived. If the bucket
//! has lost it, one side of a payment could keep it and the other not. What cannot be read here is passed over,
//! since it is then that object which is damaged, and not the one in question.

use std::sync::Arc;

use bucket::Bucket;

use super::occupy::Listing;
use crate::{
    names::{IncarnationId, Position},
    stored::Terms,
    wal::{entry::Batch, truncation},
};

/// How far `writer`, which may be alive, has said that terms are stored.
pub(super) async fn heard_by(bucket: &Bucket, writer: IncarnationId) -> Terms {
    let (mut heard, mut point) =
        (Terms::new(), truncation::newest(bucket, writer, 0).await.unwrap_or_default());
    loop {
        let batch = last_batch(bucket, writer, point.position).await;
        heard = furthest(batch.iter().map(|batch| &batch.terms).chain([&point.terms, &heard]));
        if batch.is_some() {
            return heard;
        }
        // Its last batches may have been deleted since we read the point.
        match truncation::newest(bucket, writer, point.number).await {
            Ok(newer) if newer.number > point.number => point = newer,
            _ => return heard,
        }
    }
}

async fn last_batch(bucket: &Bucket, writer: IncarnationId, from: Position) -> Option<Arc<Batch>> {
    let listing = Listing::read(bucket, writer, from.0).await;
    let last = listing.batches().next_back()?;
    Some(listing.peek(last).await?.batch)
}

/// The most that any of these says of each term.
pub(super) fn furthest<'a>(all: impl Iterator<Item = &'a Terms>) -> Terms {
    let mut terms = Terms::new();
    for (&term, &end) in all.flatten() {
        terms.entry(term).and_modify(|known| *known = end.max(*known)).or_insert(end);
    }
    terms
}
