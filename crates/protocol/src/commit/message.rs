//! What nodes send to a sequencer, and what it answers.

use serde::{Deserialize, Serialize};

use crate::names::{Decision, Term, TxnId};

/// Every prepare of `txn` is durable.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Proposal {
    pub txn: TxnId,
    pub depends_on: Vec<TxnId>,
}

/// A question about transactions of one term whose decisions are late.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DecisionQuery {
    pub term: Term,
    pub late: Vec<TxnId>,
    /// These are to expire, unless they are listed.
    pub overdue: Vec<TxnId>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct DecisionReport {
    pub decided: Vec<(TxnId, Decision)>,
    /// Only sealing the term will decide the rest.
    pub is_stuck: bool,
}
