//! What a step's first run did about the locks of others, and how its replays are held to that.
//!
//! A replay first gives SKIP LOCKED every free row, as a serial order would. If the client's answers then differ, as when a
//! new job stands before its own, a second replay *keeps* to the rows of the first run. It may pass over a free row only if
//!
//! - its search has as many rows as it wants without it, so that only the choice among them is the first run's, or
//! - another transaction has written that very row since, so that it counts as still locked.
//!
//! It then stands only if all that the transaction writes from the searched tables is [as it was](super::trace), or as a third
//! replay has it, on a copy in which nobody has written the passed rows.

use std::{collections::BTreeMap, sync::Arc};

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::{IfLocked, Target, Wanted};

/// Says that a search reads more than the rows that it may take.
pub(super) const CONSULTS_TABLES: u32 = 0;
/// A node of format 13 takes a first run that lists no search for one of format 12, and replays it more strictly.
pub(super) const NO_QUERY: u32 = 1;
/// As that node has it.
const LEAST_NAME: u32 = 3;

pub(super) fn hash_of(parts: &impl serde::Serialize) -> u64 {
    xxh3_64(&postcard::to_stdvec(parts).expect("plain data serializes"))
}

pub(super) fn name(parts: &impl serde::Serialize) -> u32 {
    (hash_of(parts) as u32).max(LEAST_NAME)
}

/// Names a statement's queries by a hash of their text, and by how often that has run.
#[derive(Default)]
pub(super) struct Names(BTreeMap<u64, u32>);

impl Names {
    pub fn next(&mut self, text: u64) -> u32 {
        name(&(text, *self.0.entry(text).and_modify(|runs| *runs += 1).or_default()))
    }
}

/// What a first run has met, in the order in which a replay keeps them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Searched {
    /// It has come to whatever has this [name](name()).
    Query(u32),
    /// SKIP LOCKED has given it this [row](Target::Row). An answer has those among its locks.
    Taken(u64),
    /// A hash of a lock that another transaction had.
    Busy(u64),
}

impl Searched {
    pub(crate) fn taken(wanted: &Wanted) -> Option<Self> {
        match (wanted.target, wanted.if_locked) {
            (Target::Row(row), IfLocked::Skip) => Some(Self::Taken(row)),
            _ => None,
        }
    }

    /// The mode of a changed row differs from one kind of run to another.
    pub(super) fn busy(wanted: &Wanted) -> Self {
        let mode = matches!(wanted.target, Target::Table(_)).then_some(wanted.mode);
        Self::Busy(hash_of(&(wanted.target, wanted.if_locked, mode)))
    }
}

pub(super) struct Replay {
    /// In order.
    first: Arc<[Searched]>,
    pub has_taken_new_row: bool,
}

impl Replay {
    pub fn new(first: Arc<[Searched]>) -> Self {
        Self { first, has_taken_new_row: false }
    }

    fn has(&self, searched: Searched) -> bool {
        self.first.binary_search(&searched).is_ok()
    }

    pub fn took(&self, target: Target) -> bool {
        matches!(target, Target::Row(row) if self.has(Searched::Taken(row)))
    }

    pub fn met_locks(&self) -> bool {
        matches!(self.first.last(), Some(Searched::Busy(_)))
    }

    pub fn was_busy(&self, wanted: &Wanted) -> bool {
        self.met_locks() && self.has(Searched::busy(wanted))
    }

    pub fn came_to(&self, name: u32) -> bool {
        self.has(Searched::Query(name))
    }

    pub fn take(&mut self, target: Target) {
        self.has_taken_new_row |= !self.took(target);
    }
}

impl crate::Answer {
    /// Whether it has looked for free rows, or found a lock taken and gone on.
    pub fn has_searched(&self) -> bool {
        self.searches.iter().any(|it| *it != Searched::Query(NO_QUERY))
            || self.locks.iter().any(|lock| lock.if_locked == IfLocked::Skip)
    }
}

impl crate::Statement {
    /// Whether its transaction had looked for free rows by the end of its first run.
    pub fn has_searched(&self) -> bool {
        self.rows_taken().is_some_and(|all| all.iter().any(|it| *it != Searched::Query(NO_QUERY)))
    }

    /// Whether its first run looked for free rows by what other rows hold.
    pub fn has_consulted_tables(&self) -> bool {
        self.rows_taken().is_some_and(|all| all.contains(&Searched::Query(CONSULTS_TABLES)))
    }
}
