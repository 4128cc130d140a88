//! What an open transaction has read from [copies](super::copies) of shared databases.

use front::CopiedStep;
use host::Instant;
use sql::Statement;

use crate::rpc::refusal::{Cause, Refusal};

pub struct Copied {
    pub began: Instant,
    pub steps: Vec<CopiedStep>,
    /// It goes by no copy any more.
    pub is_given_up: bool,
    /// It has steps that no snapshot of its own has compared yet.
    pub must_move: bool,
}

impl Copied {
    pub fn new(began: Instant) -> Self {
        Self { began, steps: Vec::new(), is_given_up: false, must_move: false }
    }

    pub fn note(&mut self, steps: Vec<CopiedStep>) {
        self.steps.extend(steps);
    }

    pub fn is_in_use(&self) -> bool {
        !self.steps.is_empty()
    }

    /// Whether the refusal will not recur without copies.
    pub fn is_cause_of(&self, refusal: &Refusal) -> bool {
        matches!(refusal, Refusal::Retry(Cause::Recalled, _)) && self.is_in_use()
    }

    /// For statements that are about to be sent.
    pub fn update<'a>(&self, statements: impl IntoIterator<Item = &'a mut Statement>) {
        if self.is_given_up {
            statements.into_iter().for_each(|statement| statement.set_copies_read(Vec::new()));
        }
    }
}
