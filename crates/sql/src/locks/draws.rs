//! Ids that a transaction draws after it has changed a row follow the order of that row's changes.
//!
//! Open transactions may change one row side by side, and COMMIT applies their changes in its own order. But a step keeps the
//! values that it has drawn. So before it draws, it [locks](Mode::BEFORE_DRAW) the rows that it has changed, until it ends.
//! A write draws as it works out a row, before it has changed that row, so it locks that one too.
//!
//! A replay may change a row that its first run did not, as when another has made the row of an upsert. It has no lock on
//! that one, so its caller must [know](Footprint::locks_before_draws).

use std::mem;

use super::{
    DEFINITIONS, Footprint, IfLocked, Mode, Notes, Target, Wanted, footprint::include, list::List,
    notes::MOST_ROWS,
};
use crate::{Arguments, Effect, Statement, catalog::Id};

const LOCK_CHANGES: &str = "-- lock the changed rows";

/// What an open transaction has changed since it last drew, without reading it back.
#[derive(Clone, Default)]
pub(super) struct Changes {
    pub rows: List,
    /// The tables in which it has changed more rows than are listed.
    tables: Vec<Id>,
    /// How often it has locked them.
    pub lockings: u32,
    /// The locks that those times have called for.
    pub locked: List,
}

impl Changes {
    /// Before it is copied.
    pub fn share(&mut self) {
        self.rows.share();
        self.locked.share();
    }
}

impl Footprint {
    /// Its ids are in order if it has held these since it drew them.
    pub fn locks_before_draws(&self) -> impl Iterator<Item = Wanted> {
        self.changes.locked.iter()
    }
}

impl Notes {
    pub(super) fn follows_changes(&self) -> bool {
        self.keeps_locks() || self.locking.has_drawn && self.is_replay()
    }

    pub(super) fn note_blind_change(&mut self, change: Wanted) {
        if self.footprint.changes.rows.len() >= MOST_ROWS {
            self.note_unlisted_changes(change.table);
        } else if self.follows_changes() {
            self.footprint.changes.rows.add(Wanted { mode: Mode::BEFORE_DRAW, ..change });
            self.lock_if_drawn();
        }
    }

    pub(super) fn note_unlisted_changes(&mut self, table: Id) {
        if self.follows_changes() && table != DEFINITIONS {
            include(&mut self.footprint.changes.tables, table);
            self.lock_if_drawn();
        }
    }

    fn lock_if_drawn(&mut self) {
        if self.has_query_drawn() {
            self.lock_changes();
        }
    }

    /// Before a step draws from a sequence that others use.
    pub fn before_draw(&mut self) {
        if self.follows_changes() {
            self.lock_changes();
        }
    }

    pub fn lock_changes(&mut self) {
        let changes = &mut self.footprint.changes;
        changes.lockings = changes.lockings.wrapping_add(1);
        let (rows, tables) = (mem::take(&mut changes.rows), mem::take(&mut changes.tables));
        let on_table = |table| Wanted::on_table(table, Mode::BEFORE_DRAW, IfLocked::Wait);
        for wanted in
            rows.iter().filter(|it| !tables.contains(&it.table)).chain(tables.iter().copied().map(on_table))
        {
            let locked = &mut self.footprint.changes.locked;
            locked.add(if locked.len() < MOST_ROWS { wanted } else { on_table(wanted.table) });
            if self.keeps_locks() {
                self.want(wanted);
            }
        }
    }

    /// For a block that a handler has undone. A value that it has drawn may outlive it, and so do the locks on earlier changes.
    pub(super) fn restore_changes(&mut self, before: Changes) {
        if mem::replace(&mut self.footprint.changes, before).lockings != self.footprint.changes.lockings {
            self.lock_changes();
        }
    }
}

impl Wanted {
    /// Its client changed the row earlier, so a wait for it is out of that client's order.
    pub fn is_before_draw(&self) -> bool {
        self.mode == Mode::BEFORE_DRAW && matches!(self.target, Target::Row(_))
    }
}

impl Statement {
    /// A step that locks what its transaction has changed here, as it is about to draw in another database. From format 14 on.
    pub fn lock_changes(latest: &Self, seed: u64) -> Self {
        let &Self { now, confined_to, privileges, timeout, .. } = latest;
        let (role, naming) = (latest.role.clone(), latest.naming.clone());
        let mut own = Self::new(LOCK_CHANGES.into(), Arguments::default(), Effect::Write);
        own.sender.sends_views = latest.sender.sends_views;
        Self { now, seed, confined_to, privileges, timeout, role, naming, ..own }
    }

    /// Whether it is a step that has drawn, or has locked for a draw in another database.
    pub fn has_drawn(&self) -> bool {
        self.only_locks_changes() || self.grants.as_ref().is_some_and(|it| it.has_values())
    }

    pub fn only_locks_changes(&self) -> bool {
        *self.template == *LOCK_CHANGES
    }
}
