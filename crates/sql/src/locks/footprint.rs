//! What a transaction's work so far has to do with locks. It goes with the image that the work has made, so whoever is about
//! to commit that image can tell, without running anything again, whether another transaction has locked part of it since.

use std::{mem, sync::Arc};

use super::{DEFINITIONS, IfLocked, Mode, Wanted, draws::Changes, list::List, trace::Trace};
use crate::catalog::Id;

/// Beyond so many locks, which take 3.2 MB, only their tables are kept.
const MOST_LOCKS: usize = 100_000;
const MOST_DEFERRED: usize = 1000;

#[derive(Clone, Default)]
pub struct Footprint {
    listed: List,
    /// The tables in which it has changed or referred to rows that it does not list.
    unlisted: Vec<Id>,
    pub(super) written: Vec<Id>,
    pub(super) trace: Trace,
    /// The locks that each deferred foreign key takes when it is checked.
    deferred: Option<Arc<Vec<(Id, Wanted)>>>,
    pub(super) is_of_steps: bool,
    pub(super) changes: Changes,
    /// In this run, a write has used a reserved value for a row that it has yet to lock.
    pub locks_after_drawing: bool,
    pub(super) draws: Vec<super::draws::Draw>,
    /// Relations from here on are its own. Nobody else can see them, and others give the same ids to theirs, so they take no lock.
    pub(super) first_own_id: Option<Id>,
}

pub(super) fn include(tables: &mut Vec<Id>, table: Id) {
    if !tables.contains(&table) {
        tables.push(table);
    }
}

impl Footprint {
    /// All that it has wanted, whether or not it holds them.
    pub fn locks(&self) -> impl Iterator<Item = Wanted> {
        let of_write = |&table| Wanted::on_table(table, Mode::RowExclusive, IfLocked::Wait);
        self.listed.iter().chain(self.written.iter().map(of_write))
    }

    pub(super) fn is_own(&self, relation: Id) -> bool {
        relation != DEFINITIONS && self.first_own_id.is_some_and(|first| relation >= first)
    }

    pub fn tables_of_unlisted_rows(&self) -> &[Id] {
        &self.unlisted
    }

    /// The least that it wants of those tables, even if it has only referred to them.
    pub fn locks_over_unlisted_rows(&self) -> impl Iterator<Item = Wanted> {
        self.unlisted.iter().map(|&table| Wanted::on_table(table, Mode::RowShare, IfLocked::Wait))
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.listed.len() == 0
            && self.written.is_empty()
            && self.first_own_id.is_none()
            && self.trace.is_empty()
    }

    pub(crate) fn size_in_bytes(&self) -> usize {
        (self.listed.len() + self.changes.rows.len() + self.changes.locked.len()) * size_of::<Wanted>()
    }

    pub(super) fn is_full(&self) -> bool {
        self.listed.len() >= MOST_LOCKS
    }

    pub(super) fn add(&mut self, wanted: Wanted) {
        if self.is_full() {
            self.omit_rows_of(wanted.table);
        } else if !self.is_own(wanted.table) {
            self.listed.add(wanted);
        }
    }

    pub(crate) fn omit_rows_of(&mut self, table: Id) {
        if !self.is_own(table) {
            include(&mut self.unlisted, table);
        }
    }

    pub(super) fn defer(&mut self, key: Id, wanted: Wanted) {
        self.add(wanted);
        let deferred = self.deferred.get_or_insert_default();
        if deferred.len() < MOST_DEFERRED && !deferred.contains(&(key, wanted)) {
            Arc::make_mut(deferred).push((key, wanted));
        }
    }

    pub(super) fn take_deferred(&mut self, keys: &[Id]) -> Vec<Wanted> {
        let Some(deferred) = &mut self.deferred else { return Vec::new() };
        Arc::make_mut(deferred).extract_if(.., |(key, _)| keys.contains(key)).map(|it| it.1).collect()
    }

    /// At the end of one stretch of a run. Only the image of an open transaction keeps it.
    pub(crate) fn report(&mut self, of_run: &mut Self, ends_transaction: bool) {
        if self.is_of_steps && !ends_transaction {
            self.listed.share();
            self.changes.share();
            let locks_after_drawing = mem::take(&mut self.locks_after_drawing) || of_run.locks_after_drawing;
            *of_run = Self { locks_after_drawing, ..self.clone() };
        } else if self.is_of_steps || of_run.is_empty() {
            *of_run = mem::take(self);
        } else {
            let own = mem::take(self);
            own.listed.iter().for_each(|wanted| of_run.add(wanted));
            own.unlisted.into_iter().for_each(|table| of_run.omit_rows_of(table));
            own.written.into_iter().for_each(|table| include(&mut of_run.written, table));
        }
    }
}
