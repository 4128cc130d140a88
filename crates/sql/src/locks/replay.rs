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

use xxhash_rust::xxh3::xxh3_64;

use super::{IfLocked, Mode, Target, Wanted};

/// Says that a search reads more than the rows that it may take.
pub(super) const CONSULTS_TABLES: u32 = 0;
/// A node of format 13 takes a first run without any remark for one of format 12, and replays it more strictly.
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

/// These travel among an answer's locks, as if SKIP LOCKED had taken them.
impl Wanted {
    fn remark(target: Target) -> Self {
        Self { table: 0, target, mode: Mode::AccessShare, if_locked: IfLocked::Skip, timeout: None }
    }

    /// Says that the first run has come to whatever has this name.
    pub(super) fn remark_on_query(name: u32) -> Self {
        Self::remark(Target::Table(name))
    }

    /// Says that another transaction had this lock.
    pub(super) fn remark_on_busy(&self) -> Self {
        Self::remark(self.as_busy())
    }

    /// False for a remark, which nobody takes or waits for.
    pub fn is_lock(&self) -> bool {
        self.if_locked != IfLocked::Skip || matches!(self.target, Target::Row(_))
    }

    /// The mode of a changed row differs from one kind of run to another.
    pub(super) fn as_busy(&self) -> Target {
        let mode = matches!(self.target, Target::Table(_)).then_some(self.mode);
        let name = postcard::to_stdvec(&(self.target, self.if_locked, mode)).expect("plain data serializes");
        Target::Busy(xxh3_64(&name))
    }
}

pub(super) struct Replay {
    /// The remarks of the first run, and the rows that it took, in order.
    first: Arc<[Target]>,
    pub has_taken_new_row: bool,
}

impl Replay {
    pub fn new(first: Arc<[Target]>) -> Self {
        Self { first, has_taken_new_row: false }
    }

    pub fn has(&self, target: Target) -> bool {
        self.first.binary_search(&target).is_ok()
    }

    pub fn met_locks(&self) -> bool {
        matches!(self.first.last(), Some(Target::Busy(_)))
    }

    pub fn was_busy(&self, wanted: &Wanted) -> bool {
        self.met_locks() && self.has(wanted.as_busy())
    }

    pub fn came_to(&self, name: u32) -> bool {
        self.has(Target::Table(name))
    }

    pub fn take(&mut self, target: Target) {
        self.has_taken_new_row |= !self.has(target);
    }
}

impl crate::Statement {
    fn has_remarked(&self, is_it: impl Fn(&Target) -> bool) -> bool {
        self.rows_taken().is_some_and(|all| all.iter().any(is_it))
    }

    /// Whether its transaction had looked for free rows by the end of its first run.
    pub fn has_searched(&self) -> bool {
        self.has_remarked(|it| *it != Target::Table(NO_QUERY))
    }

    /// Whether its first run looked for free rows by what other rows hold.
    pub fn has_consulted_tables(&self) -> bool {
        self.has_remarked(|it| *it == Target::Table(CONSULTS_TABLES))
    }
}
