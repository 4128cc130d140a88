//! The locks that a step must have before a sequence is drawn from or set for it.
//!
//! A step lists its locks when it has run, but it stops earlier if it is [short](crate::Shortage) of values. Code that locks and
//! then inserts counts on its ids being in the order of that lock, and a `setval` on the rows that it has locked.

use super::Wanted;
use crate::{Answer, Command};

/// What a run had come to when it stopped for a shortage.
#[derive(Debug)]
pub struct PartialRun {
    /// Those of the statements before the shortage, and one more that only lists locks.
    pub answers: Vec<Answer>,
    /// So many of those, at the end, were free and are not to be waited for. A made-up value may be in their keys, or their
    /// errors would belong to a later statement.
    pub tentative: usize,
}

/// Begins at the first value that a run lacks.
pub(super) struct Lacking {
    /// Each with whether it is [tentative](PartialRun::tentative).
    locks: Vec<(Wanted, bool)>,
    /// How many of those came before the latest value.
    needed: usize,
    has_handlers: bool,
    has_met_lock: bool,
    /// Its first statement is over.
    pub looks_ahead: bool,
}

impl Lacking {
    pub fn new(earlier: &[Wanted], has_handlers: bool) -> Self {
        let locks = earlier.iter().map(|&it| (it, false)).collect();
        Self { locks, needed: earlier.len(), has_handlers, has_met_lock: false, looks_ahead: false }
    }

    pub fn want(&mut self, wanted: Wanted, has_handlers: bool) {
        self.has_handlers |= has_handlers;
        self.locks.push((wanted, false));
    }

    pub fn want_if_free(&mut self, wanted: Wanted, is_taken: bool) {
        self.has_met_lock |= is_taken;
        self.locks.push((wanted, true));
    }

    /// Returns whether one more value may be reserved together with the first.
    pub fn admits_value(&mut self) -> bool {
        if !self.has_met_lock {
            self.needed = self.locks.len();
        }
        !self.has_met_lock
    }

    pub fn after(mut self, earlier: &[Answer]) -> PartialRun {
        // A row's outputs are worked out before its lock is noted. PostgreSQL does that again once it has the lock.
        self.needed += self.locks[self.needed..].iter().take_while(|it| !it.1).count();
        let (locks, mut own) = (&mut self.locks[..self.needed], Answer::counted(Command::Select, 0));
        locks.sort_by_key(|it| it.1);
        own.locks = locks.iter().map(|it| it.0).collect();
        own.guarded = self.has_handlers.then(Box::default);
        let tentative = locks.iter().filter(|it| it.1).count();
        PartialRun { answers: earlier.iter().cloned().chain([own]).collect(), tentative }
    }
}
