//! Reading the log of a node that is about to be given up, while we wait to be sure. Nothing here writes or decides
//! anything. It makes the reads that recovery will make, through a handle that [keeps them](Bucket::reading_ahead).

use std::{collections::BTreeMap, sync::Arc};

use bucket::Bucket;
use futures::future::join_all;

use super::{seal::read_tail, sealed_log::SealedLog};
use crate::{
    names::IncarnationId,
    wal::{rolls, segment, truncation},
};

/// A log as far as its writer has compacted it. It lacks commits, so no shard may be served from it.
pub struct Preview(pub(crate) Arc<SealedLog>);

impl Preview {
    /// A truncation point's key can be used again, so that alone is read through the usual `bucket`.
    pub async fn read(bucket: &Bucket, ahead: &Bucket, writer: IncarnationId) -> Option<Self> {
        let point =
            truncation::newest(bucket, writer, 0).await.ok().filter(|it| it.sealed_index.is_none())?;
        let indexes = join_all(point.segments.iter().map(|&name| segment::read_index(ahead, writer, name)));
        let (indexes, point) = tokio::join!(biased; indexes, rolls::unroll(ahead, writer, point.clone()));
        let mut chunks = BTreeMap::<_, Vec<_>>::new();
        for (shard, chunk) in indexes.into_iter().flatten().flatten().flatten() {
            chunks.entry(shard).or_default().push(chunk);
        }
        let point = truncation::TruncationPoint { sealed_index: Some(chunks), ..point.ok()? };
        Some(Self(Arc::new(SealedLog::new(writer, point))))
    }

    /// For the node that would recover the log.
    pub async fn read_tail(&self, ahead: &Bucket) {
        read_tail(ahead, self.0.writer, self.0.seal).await;
    }
}
