//! What a step's first run did about the locks of others, and how its replays are held to that.
//!
//! A replay must give SKIP LOCKED the rows that its client was given, even if a new job has come to stand before them. But
//! stored code may go another way in a replay, and must not then pass over a free row. So each query that looks at locks has
//! a name. One that took rows keeps to them, and so does each query of a statement that changed nothing. One that found none
//! still finds none, if only somebody else's change to a row can have brought that row in. Any other skips only the rows that
//! are locked, or were the first time.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use xxhash_rust::xxh3::xxh3_64;

use super::{IfLocked, Mode, Target, Wanted};

/// Stands for all the queries of a statement that has changed nothing.
pub(super) const EVERY_QUERY: u32 = 0;
/// Only tells a first run that has nothing to remark from one that the last release made, which knew no remarks.
pub(super) const NO_QUERY: u32 = 1;
/// Says that some names stand for busy locks, which format 12 has no other way to send.
const SOME_ARE_BUSY: u32 = 2;

pub(super) fn name(parts: &impl serde::Serialize) -> u32 {
    (xxh3_64(&postcard::to_stdvec(parts).expect("plain data serializes")) as u32).max(SOME_ARE_BUSY + 1)
}

/// Names a statement's queries by a hash of their text, and by how often that has run.
#[derive(Default)]
pub(super) struct Names(BTreeMap<u64, u32>);

impl Names {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn next(&mut self, text: u64) -> u32 {
        name(&(text, *self.0.entry(text).and_modify(|runs| *runs += 1).or_default()))
    }
}

/// These travel among an answer's locks, as if SKIP LOCKED had taken them.
impl Wanted {
    fn remark(target: Target) -> Self {
        Self { table: 0, target, mode: Mode::AccessShare, if_locked: IfLocked::Skip }
    }

    /// Says that the first run has come to whatever has this name.
    pub(super) fn remark_on_query(name: u32) -> Self {
        Self::remark(Target::Table(name))
    }

    /// Says that another transaction had this lock.
    pub(super) fn remarks_on_busy(&self) -> Vec<Self> {
        match pages::active_format() >= 13 {
            true => vec![Self::remark(self.as_busy())],
            false => vec![Self::remark(self.as_busy_in_format_12()), Self::remark_on_query(SOME_ARE_BUSY)],
        }
    }

    fn as_busy_in_format_12(&self) -> Target {
        Target::Table(name(&self.as_busy()))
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
    retaken: BTreeSet<Target>,
    pub has_passed_free_row: bool,
    /// A query has passed over a free row, and has found none of its own.
    pub has_strayed: bool,
}

impl Replay {
    pub fn new(first: Arc<[Target]>) -> Self {
        Self { first, retaken: BTreeSet::new(), has_passed_free_row: false, has_strayed: false }
    }

    pub fn has(&self, target: Target) -> bool {
        self.first.binary_search(&target).is_ok()
    }

    pub fn met_locks(&self) -> bool {
        matches!(self.first.last(), Some(Target::Busy(_))) || self.came_to(SOME_ARE_BUSY)
    }

    pub fn was_busy(&self, wanted: &Wanted) -> bool {
        self.met_locks() && (self.has(wanted.as_busy()) || self.has(wanted.as_busy_in_format_12()))
    }

    pub fn came_to(&self, name: u32) -> bool {
        self.has(Target::Table(name))
    }

    /// Such a first run says only which rows it took, so its replay takes those and no others.
    pub fn is_of_last_release(&self) -> bool {
        !matches!(self.first.first(), Some(Target::Table(_)))
    }

    fn rows_taken(&self) -> usize {
        let before = |target| self.first.partition_point(|it| *it < target);
        before(Target::Busy(0)) - before(Target::Row(0))
    }

    pub fn keeps_to_its_rows(&self, query: u32) -> bool {
        self.came_to(EVERY_QUERY) || self.came_to(query)
    }

    /// Returns whether the first run took it too.
    pub fn retake(&mut self, target: Target) -> bool {
        let is_own = self.has(target);
        self.retaken.extend(is_own.then_some(target));
        is_own
    }

    /// Whether what the statement has done may stand, given the free rows that it has passed over.
    pub fn stands(&self, has_changed: bool) -> bool {
        match self.came_to(EVERY_QUERY) {
            _ if !self.has_passed_free_row => true,
            true => !has_changed,
            false => has_changed && !self.has_strayed && self.retaken.len() == self.rows_taken(),
        }
    }
}
