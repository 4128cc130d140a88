//! Records and summaries: what the bucket says about cross-shard transactions.
//!
//! A record is written once, by its coordinator or, empty, by anyone tired of waiting. Deleting it
//! frees its key for such an empty record, so a summary of its verdicts is published first, and
//! overrules any empty record found there later. Summaries and empty records are never deleted.

use std::collections::BTreeMap;

use bucket::{
    Bucket, Created,
    envelope::{self, Corrupt},
};
use bytes::Bytes;
use host::broken;
use serde::{Deserialize, Serialize};

use crate::{
    Incarnation, RecordId, TxnId, keys,
    ledger::{Ledger, Ranges},
};

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Record {
    /// The transactions that got all their votes, by serial number, with those that they follow.
    pub listed: BTreeMap<u64, Vec<TxnId>>,
    /// The coordinator's verdicts since its last summary. On a busy shard every prepare follows
    /// another, and this is where a walk back through them ends.
    pub earlier: Ledger,
}

/// The final verdicts of records `first..=last`. Each summary starts where another ended.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Summary {
    pub first: u64,
    pub last: u64,
    pub committed: Ranges,
}

/// What decides the transactions assigned to one record.
#[derive(Debug)]
pub(crate) enum Ruling {
    Record(Record),
    Summary(Summary),
}

impl Ruling {
    /// What must commit for a transaction to commit. `None` if it has aborted.
    pub fn follows(&self, serial: u64) -> Option<&[TxnId]> {
        match self {
            Self::Record(record) => record.listed.get(&serial).map(Vec::as_slice),
            Self::Summary(summary) => summary.committed.contains(serial).then_some(&[]),
        }
    }
}

/// Reads a record, creating it empty if it is missing.
pub(crate) async fn force(bucket: &Bucket, id: RecordId) -> Result<Ruling, Corrupt> {
    if let Some(found) = bucket.get(&keys::record(id)).await {
        return interpret(bucket, id, &found).await;
    }
    // Not needed for safety, but an empty record stays for ever.
    if let Some(summary) = summary_of(bucket, id).await? {
        return Ok(Ruling::Summary(summary));
    }
    tracing::debug!(coordinator = %id.coordinator, record = id.number, "creating a missing record empty");
    propose(bucket, id, Record::default()).await
}

/// Tries to create a record. Act on the ruling returned, not on the one proposed.
pub(crate) async fn propose(bucket: &Bucket, id: RecordId, record: Record) -> Result<Ruling, Corrupt> {
    let body: Bytes = envelope::wrap(&record);
    match bucket.create(&keys::record(id), body).await {
        Created::Ours => overrule(bucket, id, record).await,
        Created::Taken(found) => interpret(bucket, id, &found).await,
    }
}

async fn interpret(bucket: &Bucket, id: RecordId, found: &[u8]) -> Result<Ruling, Corrupt> {
    overrule(bucket, id, envelope::unwrap(&keys::record(id), found)?).await
}

async fn overrule(bucket: &Bucket, id: RecordId, record: Record) -> Result<Ruling, Corrupt> {
    if record.listed.is_empty()
        && let Some(summary) = summary_of(bucket, id).await?
    {
        return Ok(Ruling::Summary(summary));
    }
    Ok(Ruling::Record(record))
}

/// Summaries leave no gaps, so the first one that ends at or after a record covers it.
async fn summary_of(bucket: &Bucket, id: RecordId) -> Result<Option<Summary>, Corrupt> {
    let after = id.number.checked_sub(1).map(|before| keys::summary(id.coordinator, before));
    let listed = bucket.list_page(&keys::summaries(id.coordinator), after.as_deref(), 1).await;
    let Some(key) = listed.first().map(|object| &object.key).filter(|_| !broken("no-summary-check")) else {
        return Ok(None);
    };
    let found = bucket.get(key).await.ok_or_else(|| Corrupt::new(key, "it has vanished"))?;
    let summary: Summary = envelope::unwrap(key, &found)?;
    match (summary.first..=summary.last).contains(&id.number) {
        true => Ok(Some(summary)),
        false => Err(Corrupt::new(key, "the summary before it is missing")),
    }
}

/// Publishes a summary of records that all exist, then deletes those of them that are not empty.
pub(crate) async fn summarize(
    bucket: &Bucket,
    coordinator: Incarnation,
    summary: &Summary,
    not_empty: &[u64],
) {
    // If the key is taken, it is by a summary that reaches as far and agrees with this one.
    let key = keys::summary(coordinator, summary.last);
    bucket.create(&key, envelope::wrap(summary)).await;
    let records = not_empty.iter().map(|&number| keys::record(RecordId { coordinator, number }));
    bucket.delete(records.chain(broken("delete-summary").then_some(key)).collect()).await;
}
