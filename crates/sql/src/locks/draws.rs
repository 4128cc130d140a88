//! Ids that a transaction draws after it has changed a row follow the order of that row's changes.
//!
//! Open transactions may change one row side by side, and COMMIT applies their changes in its own order. But a step keeps the
//! values that it has drawn. So before it draws, it [locks](Mode::BEFORE_DRAW) the rows that it has changed, until it ends.

use std::mem;

use super::{
    DEFINITIONS, IfLocked, Mode, Notes, Target, Wanted, footprint::include, list::List, notes::MOST_ROWS,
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
    lockings: u32,
}

impl Notes {
    pub(super) fn note_blind_change(&mut self, change: Wanted) {
        if self.footprint.changes.rows.len() >= MOST_ROWS {
            self.note_unlisted_changes(change.table);
        } else if self.keeps_locks() {
            self.footprint.changes.rows.add(Wanted { mode: Mode::BEFORE_DRAW, ..change });
        }
    }

    pub(super) fn note_unlisted_changes(&mut self, table: Id) {
        if self.keeps_locks() && table != DEFINITIONS {
            include(&mut self.footprint.changes.tables, table);
        }
    }

    /// Before a step draws from a sequence that others use.
    pub fn lock_changes(&mut self) {
        let changes = &mut self.footprint.changes;
        let after = Changes { lockings: changes.lockings.wrapping_add(1), ..Changes::default() };
        let Changes { rows, tables, .. } = mem::replace(changes, after);
        if self.keeps_locks() {
            let on_table = |&table| Wanted::on_table(table, Mode::BEFORE_DRAW, IfLocked::Wait);
            let on_rows = rows.iter().filter(|it| !tables.contains(&it.table));
            on_rows.chain(tables.iter().map(on_table)).for_each(|wanted| self.want(wanted));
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

    pub fn only_locks_changes(&self) -> bool {
        *self.template == *LOCK_CHANGES
    }
}
