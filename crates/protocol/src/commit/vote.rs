//! What a participant checks before it votes for a transaction.

use super::decisions::Outcome;
use crate::names::{Decision, TxnId};

/// The participant cannot vote, because its prepare was built on one that has aborted.
#[derive(Debug)]
pub struct Doomed;

/// Returns the dependency that a vote for `txn` must name, given the nearest prepare in the version that it
/// ran on. A sequencer knows only its own term, so for a prepare in another term we wait for the decision
/// instead.
pub async fn dependency(txn: TxnId, nearest: Option<&Outcome>) -> Result<Option<TxnId>, Doomed> {
    let Some(nearest) = nearest else { return Ok(None) };
    let decision = match nearest.get() {
        Some(decision) => decision,
        None if nearest.txn().term == txn.term => return Ok(Some(nearest.txn())),
        None => nearest.wait().await,
    };
    if decision == Decision::Commit { Ok(None) } else { Err(Doomed) }
}
