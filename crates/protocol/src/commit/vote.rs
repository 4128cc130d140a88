//! What a participant checks before it votes for a transaction.

use host::broken;

use super::decisions::Outcome;
use crate::names::{Decision, TxnId};

/// There is no vote, because the prepare was built on one that has aborted.
#[derive(Debug)]
pub struct Doomed;

/// What a vote for `txn` names, given the nearest prepare in the version that it ran on.
pub async fn dependency(txn: TxnId, nearest: Option<&Outcome>) -> Result<Option<TxnId>, Doomed> {
    let Some(nearest) = nearest else { return Ok(None) };
    let decision = match nearest.get() {
        Some(decision) => decision,
        None if nearest.txn().term == txn.term => return Ok(Some(nearest.txn())),
        None if broken("ignore-other-terms") => return Ok(None),
        None => nearest.wait().await,
    };
    if decision == Decision::Commit || broken("vote-skips-aborted") { Ok(None) } else { Err(Doomed) }
}
