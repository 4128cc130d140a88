//! Looking in other logs for [what they say](crate::stored) of the last object of a term.
//!
//! Recovery takes a missing last decision for one that never arrived. If the bucket
//! has lost it, one side of a payment could keep it and the other not. What cannot be read here is passed over,
//! since it is then that object which is damaged, and not the one in question.

use std::sync::Arc;

use bucket::Bucket;

use crate::{
    keys,
    names::{IncarnationId, Position},
    stored::Terms,
    wal::{
        entry::{Batch, Parcel, seal_body},
        truncation,
    },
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
    let (folder, seal_size) = (keys::log(writer), seal_body().len() as u64);
    let mut listed = bucket.list(&folder, keys::before(&folder, from.0).as_deref()).await.into_iter();
    let last = listed.rfind(|it| it.size != seal_size && keys::number_in(&folder, &it.key).is_some())?;
    let position = Position(keys::number_in(&folder, &last.key)?);
    Some(Parcel::decode(writer, position, &bucket.get_sized(&last.key, last.size).await?).ok()??.batch)
}

/// The most that any of these says of each term.
pub(super) fn furthest<'a>(all: impl Iterator<Item = &'a Terms>) -> Terms {
    let mut terms = Terms::new();
    for (&term, &end) in all.flatten() {
        terms.entry(term).and_modify(|known| *known = end.max(*known)).or_insert(end);
    }
    terms
}
