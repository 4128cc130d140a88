//! The stored format of a write-ahead log: each position holds a batch of entries, or a seal.

use std::{collections::BTreeMap, sync::Arc};

use bucket::envelope::{self, Corrupt};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    keys,
    names::{Decision, IncarnationId, Position, ShardId, Timestamp, TxnId, Version},
    stored::{Stored, Terms},
};

/// One new version of one shard.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Entry {
    pub shard: ShardId,
    pub version: Version,
    /// The version that this one builds on. Recovery skips an entry whose base was rewound by an abort,
    /// or was never stored.
    pub base: Version,
    /// The shard's settled version when the entry was made. If recovery has not reached that version by
    /// this entry, an object has been lost.
    pub settled: Version,
    /// The transaction, if this entry is a prepare. It then takes effect only if that transaction commits.
    pub prepare: Option<TxnId>,
    /// The moment at which it takes effect. It is above its base's, and all of a transaction's prepares have
    /// the same.
    pub stamp: Timestamp,
    pub delta: Bytes,
}

impl Entry {
    /// The size of its delta if that is far more than a payment's, and otherwise zero.
    pub(super) fn large_bytes(&self) -> usize {
        if self.delta.len() >= 8 << 10 { self.delta.len() } else { 0 }
    }
}

/// The shards that have entries in some object, each with a version that none of those entries is after.
pub(crate) type Contents = BTreeMap<ShardId, Version>;

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Batch {
    /// The writer and position make these bytes unique, so a retried create can recognise its own first
    /// attempt.
    pub writer: IncarnationId,
    pub position: Position,
    pub entries: Vec<Entry>,
    /// Decisions for earlier prepares in this log. They save recovery from resolving those transactions
    /// again.
    pub decisions: Vec<(TxnId, Decision)>,
    /// The mark that gives the writer a [read lease](super::read_lease) once this batch is stored.
    pub has_read_lease: bool,
    /// The writer's clock when it sent this. Every successor stamps its writes above it.
    pub clock: Timestamp,
    /// What the writer knew when it sent this, of its own log and of the terms whose decisions speak of that log.
    pub stored: Stored,
    pub terms: Terms,
    /// The other logs in which the transactions of these prepares have theirs.
    pub partners: Vec<IncarnationId>,
    /// What the batch before it has. If that one is damaged, no other shard need wait for it.
    pub previous: Option<Contents>,
}

/// What a position holds, unless it is a seal.
pub(crate) struct Parcel {
    pub batch: Arc<Batch>,
    /// Earlier batches, each as it was encoded for its own position.
    carried: Vec<Bytes>,
}

impl Parcel {
    /// `own` is an encoded batch.
    pub fn encode(own: Bytes, carried: Vec<Bytes>) -> Bytes {
        if carried.is_empty() { own } else { envelope::wrap(&LogObject::Parcel { own, carried }) }
    }

    /// `None` if a seal is there.
    pub fn decode(key: &str, body: &[u8]) -> Result<Option<Self>, Corrupt> {
        let (own, carried) = match envelope::unwrap(key, body)? {
            LogObject::Seal => return Ok(None),
            LogObject::Parcel { own, carried } => (envelope::unwrap(key, &own)?, carried),
            own => (own, Vec::new()),
        };
        match own {
            LogObject::Batch(batch)
                if keys::position(batch.writer, batch.position) == keys::original(key) =>
            {
                Ok(Some(Self { batch, carried }))
            }
            _ => Err(Corrupt::new(key, "it belongs at another position")),
        }
    }

    pub fn carried(&self) -> Result<Vec<Arc<Batch>>, Corrupt> {
        let Batch { writer, position, .. } = *self.batch;
        let key = keys::position(writer, position);
        let decode = |body: &Bytes| match envelope::unwrap(&key, body)? {
            LogObject::Batch(batch) if batch.writer == writer && batch.position < position => Ok(batch),
            _ => Err(Corrupt::new(&key, "what it carries is no earlier batch of its log")),
        };
        self.carried.iter().map(decode).collect()
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum LogObject {
    Batch(Arc<Batch>),
    /// It is shorter than any batch, so a listing shows which is which.
    Seal,
    Parcel {
        own: Bytes,
        carried: Vec<Bytes>,
    },
}

pub(crate) fn seal_body() -> Bytes {
    envelope::wrap(&LogObject::Seal)
}
