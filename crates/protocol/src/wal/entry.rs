//! What a log holds.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::names::{Decision, IncarnationId, Position, ShardId, TxnId, Version};

/// One new version of one shard.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Entry {
    pub shard: ShardId,
    pub version: Version,
    /// The version that it builds on. Recovery skips an entry whose base was rewound.
    pub base: Version,
    /// The shard's settled version at the time. Recovery that has not reached it has lost something.
    pub settled: Version,
    /// Set if this is a prepare, which counts only if that transaction commits.
    pub prepare: Option<TxnId>,
    pub delta: Bytes,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Batch {
    /// With the position, this makes the bytes ours alone, so that a resend can recognise them.
    pub writer: IncarnationId,
    pub position: Position,
    pub entries: Vec<Entry>,
    /// Decisions of this log's earlier prepares, which spare a successor from asking for them.
    pub decisions: Vec<(TxnId, Decision)>,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum LogObject {
    Batch(Arc<Batch>),
    Seal { by: IncarnationId },
}
