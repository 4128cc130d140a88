//! What nodes send to a sequencer, and what it answers.

use serde::{Deserialize, Serialize};

use crate::{
    names::{Decision, IncarnationId, Position, Term, TxnId},
    stored::Stored,
};

/// A coordinator's request to commit `txn`. Sending it asserts that every prepare of `txn` is durable.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Proposal {
    pub txn: TxnId,
    pub depends_on: Vec<TxnId>,
    /// What each vote said of its log.
    pub logs: Vec<(IncarnationId, Stored)>,
}

/// A question about transactions of one term whose decisions are late.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DecisionQuery {
    pub term: Term,
    /// The sequencer reports the decisions of these transactions, if it has any.
    pub late: Vec<TxnId>,
    /// The sequencer aborts these transactions, unless it has already listed them.
    pub overdue: Vec<TxnId>,
}

/// A sequencer's answer to a [`DecisionQuery`].
#[derive(Debug, Serialize, Deserialize)]
pub struct DecisionReport {
    pub decided: Vec<(TxnId, Decision)>,
    /// The position after the last but one that the term has stored, so that it stays true if an object is lost.
    pub stored_below: Position,
    /// If the term has ended, the asker must seal it to decide the rest.
    pub has_ended: bool,
}
