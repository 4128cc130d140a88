//! Raising a cluster's format while it runs.
//!
//! Each heartbeat says which formats its node reads. Whoever raises the format first stores a *bar* beside the
//! heartbeats, and then lists them. A node that joins first stores its heartbeat, and then lists. So either the node
//! sees the bar and stops, or it is seen, and the format stays until that node's log is sealed. `models/upgrade.py` checks this.

use std::sync::Arc;

use bucket::{Bucket, envelope};
use futures::future::join_all;

use super::{heartbeat, marks};
use crate::{keys, names::IncarnationId, wal::truncation};

/// An incarnation whose log is not sealed, so that it may still acknowledge writes.
#[derive(Clone, Debug)]
pub struct Unsealed {
    pub incarnation: IncarnationId,
    pub address: Arc<str>,
    /// The format that it last wrote, and the newest that it reads, unless its heartbeat cannot be read.
    pub formats: Option<(u8, u8)>,
    /// Whether it has been given up. Any running node then seals it within moments.
    pub is_gone: bool,
}

impl Unsealed {
    pub fn reads(&self, format: u8) -> bool {
        self.formats.is_some_and(|(_, newest)| newest >= format)
    }
}

pub async fn unsealed(bucket: &Bucket) -> Vec<Unsealed> {
    let look = async |(incarnation, marks): (IncarnationId, marks::Marks)| {
        let heartbeat = match &marks.heartbeat_key {
            Some(key) => bucket.get(key).await,
            None => None,
        };
        // A heartbeat is deleted only after its log is sealed, so we look in this order.
        let point = truncation::newest(bucket, incarnation, 0).await;
        (!point.is_ok_and(|it| it.sealed_index.is_some())).then(|| Unsealed {
            incarnation,
            address: marks.beat.unwrap_or_default().0.address,
            formats: heartbeat.and_then(|body| heartbeat::formats(&body)),
            is_gone: marks.gone,
        })
    };
    let listed = bucket.list(keys::NODES, keys::PAST_TIME_MARKS).await;
    join_all(marks::read(listed).into_iter().map(look)).await.into_iter().flatten().collect()
}

/// For a bucket that had lost its format: finishes the upgrade that its bar shows, if this build can.
pub async fn finish_again(bucket: &Bucket) -> Result<(), String> {
    let format = bucket::format::newest();
    if bucket.get(&keys::bar(format)).await.is_some() {
        finish(bucket, format).await?;
    }
    Ok(())
}

/// Makes `format` the active one, or gives the nodes that stand in the way. If any is there from the start, nothing changes.
pub async fn finish(bucket: &Bucket, format: u8) -> Result<Vec<Unsealed>, String> {
    let in_the_way =
        async || Vec::from_iter(unsealed(bucket).await.into_iter().filter(|it| !it.reads(format)));
    let mut older = in_the_way().await;
    if older.is_empty() {
        bucket.put(&keys::bar(format), envelope::wrap(&())).await;
        older = in_the_way().await;
    }
    if older.is_empty() {
        bucket.raise_format(format).await?;
    }
    Ok(older)
}
