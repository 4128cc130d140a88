//! What a step's first run did about the locks of others, and how its replays are held to that.
//!
//! A replay must give SKIP LOCKED the rows that its client was given, even if a new job has come to stand before them. But
//! stored code may go another way in a replay, and must not then pass over a free row. So each query that looks at locks has
//! a number. One that took rows keeps to them, and so does each query of a statement that changed nothing. Any other
//! skips only the rows that are locked, or were the first time.

use std::{collections::BTreeSet, sync::Arc};

use xxhash_rust::xxh3::xxh3_64;

use super::{IfLocked, Mode, Target, Wanted};

/// Stands for all the queries of a statement that has changed nothing. The others are numbered from 1.
pub(super) const EVERY_QUERY: u32 = 0;

/// These travel among an answer's locks, as if SKIP LOCKED had taken them.
impl Wanted {
    fn remark(target: Target) -> Self {
        Self { table: 0, target, mode: Mode::AccessShare, if_locked: IfLocked::Skip }
    }

    /// Says that the query with this number keeps to its rows.
    pub(super) fn remark_on_query(number: u32) -> Self {
        Self::remark(Target::Table(number))
    }

    /// Says that another transaction had this lock. The last release could not read that.
    pub(super) fn remark_on_busy(&self) -> Option<Self> {
        (pages::active_format() >= 13).then(|| Self::remark(self.as_busy()))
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
        matches!(self.first.last(), Some(Target::Busy(_)))
    }

    pub fn was_busy(&self, wanted: &Wanted) -> bool {
        self.met_locks() && self.has(wanted.as_busy())
    }

    pub fn keeps_to_its_rows(&self, query: u32) -> bool {
        self.has(Target::Table(EVERY_QUERY)) || self.has(Target::Table(query))
    }

    /// Returns whether the first run took it too.
    pub fn retake(&mut self, target: Target) -> bool {
        let is_own = self.has(target);
        self.retaken.extend(is_own.then_some(target));
        is_own
    }

    /// Whether the statement may change anything, given the free rows that it has passed over.
    pub fn may_change(&self) -> bool {
        let took = self.first.iter().filter(|it| matches!(it, Target::Row(_))).count();
        !self.has_passed_free_row
            || !self.has_strayed && self.retaken.len() == took && !self.has(Target::Table(EVERY_QUERY))
    }
}
