//! Looking in other logs for [what they say](crate::stored) of the last object of a term.
//!
//! Recovery takes a missing last decision for one that never arrived. If the bucket
//! has lost it, one side of a payment could keep it and the other not. What cannot be read here is passed over,
//! since it is then that object which is damaged, and not the one in question.

use std::sync::Arc;

use bucket::{Bucket, envelope};

use crate::{
    keys,
    names::IncarnationId,
    stored::Terms,
    wal::{
        entry::{Batch, LogObject, seal_body},
        truncation,
    },
};

/// How far `writer`, which may be alive, has said that terms are stored.
pub(super) async fn heard_by(bucket: &Bucket, writer: IncarnationId) -> Terms {
    let (batch, point) = tokio::join!(biased; last_batch(bucket, writer), truncation::newest(bucket, writer));
    furthest(batch.iter().map(|batch| &batch.terms).chain(point.iter().map(|point| &point.terms)))
}

async fn last_batch(bucket: &Bucket, writer: IncarnationId) -> Option<Arc<Batch>> {
    let (folder, seal_size) = (keys::log(writer), seal_body().len() as u64);
    let mut listed = bucket.list(&folder, None).await.into_iter();
    let last = listed.rfind(|it| it.size != seal_size && keys::number_in(&folder, &it.key).is_some())?;
    match envelope::unwrap(&last.key, &bucket.get_sized(&last.key, last.size).await?).ok()? {
        LogObject::Batch(batch) => Some(batch),
        LogObject::Seal => None,
    }
}

/// The most that any of these says of each term.
pub(super) fn furthest<'a>(all: impl Iterator<Item = &'a Terms>) -> Terms {
    let mut terms = Terms::new();
    for (&term, &end) in all.flatten() {
        terms.entry(term).and_modify(|known| *known = end.max(*known)).or_insert(end);
    }
    terms
}
