//! The locks that a step must have before a sequence is drawn from or set for it.
//!
//! A step lists its locks when it has run, but it stops earlier if it is [short](crate::Shortage) of values. Code that locks and
//! then inserts counts on its ids being in the order of that lock, and a `setval` on the rows that it has locked.

use super::Wanted;
use crate::{Answer, Command};

/// What a run had come to when it stopped for a shortage.
#[derive(Debug)]
pub struct Prelude {
    /// Those of the statements before the shortage, and one more that only lists locks.
    pub answers: Vec<Answer>,
    /// So many of those, at the end, came between two of the missing values. They were free, and are not to be waited for,
    /// since a made-up value may be in their keys.
    pub tentative: usize,
}

/// Begins at the first value that a run lacks.
pub(super) struct Lacking {
    certain: Vec<Wanted>,
    has_handlers: bool,
    tentative: Vec<Wanted>,
    /// How many of those came before the latest value.
    needed: usize,
    has_met_lock: bool,
}

impl Lacking {
    pub fn new(certain: Vec<Wanted>, has_handlers: bool) -> Self {
        Self { certain, has_handlers, tentative: Vec::new(), needed: 0, has_met_lock: false }
    }

    pub fn want(&mut self, wanted: Wanted, is_taken: bool) {
        self.has_met_lock |= is_taken;
        self.tentative.extend((!self.has_met_lock).then_some(wanted));
    }

    /// Returns whether one more value may be reserved together with the first.
    pub fn admits_value(&mut self) -> bool {
        if !self.has_met_lock {
            self.needed = self.tentative.len();
        }
        !self.has_met_lock
    }

    pub fn after(self, earlier: &[Answer]) -> Prelude {
        let mut own = Answer::counted(Command::Select, 0);
        own.locks = [&self.certain[..], &self.tentative[..self.needed]].concat().into();
        own.guarded = self.has_handlers.then(Box::default);
        Prelude { answers: earlier.iter().cloned().chain([own]).collect(), tentative: self.needed }
    }
}
