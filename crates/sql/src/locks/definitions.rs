//! The locks that a definition wants, found from what it has done to the catalog.

use super::{DEFINITIONS, IfLocked, Mode, Notes, Wanted};
use crate::catalog::{Catalog, Id, Relation, Table};

pub fn differ<T: serde::Serialize>(old: &T, new: &T) -> bool {
    postcard::to_stdvec(old) != postcard::to_stdvec(new)
}

/// Such a change goes with the two weakest modes of LOCK TABLE, as in PostgreSQL.
fn only_attaches(old: &Table, new: &Table) -> bool {
    let attached = |table: &Table| table.indexes.len() + table.triggers.len() + table.foreign_keys.len();
    attached(new) > attached(old) && !differ(&old.columns, &new.columns)
}

fn key_of(table: &Table) -> Vec<(usize, values::Type)> {
    let positions = table.primary_key().and_then(|index| index.columns()).unwrap_or_default();
    positions.into_iter().map(|at| (at, table.columns[at].ty)).collect()
}

impl Notes {
    pub fn note_definition(&mut self, before: &Catalog, after: &Catalog) {
        if !self.note_changes(DEFINITIONS) {
            return;
        }
        for (at, old) in before.tables.iter().enumerate() {
            let new = after.tables.get(at).into_iter().chain(&after.tables).find(|new| new.id == old.id);
            let renames_rows = |new: &Table| {
                before.locked_as(old) != after.locked_as(new) || differ(&key_of(old), &key_of(new))
            };
            if new.is_some_and(renames_rows) {
                self.note_new_row_names(before.locked_as(old));
            }
            match new {
                Some(new) if !differ(old, new) => {}
                Some(new) if only_attaches(old, new) => self.redefine(old.id, Mode::RowExclusive),
                _ => self.note_replacement(old.id),
            }
        }
        for old in &before.views {
            if !matches!(after.find_id(old.id), Some(Relation::View(new)) if !differ(old, new)) {
                self.note_replacement(old.id);
            }
        }
    }

    /// A lock names its row by the table and the key or rowid, and would be lost if those changed.
    pub fn note_new_row_names(&mut self, locked_as: Id) {
        self.want(Wanted::on_table(locked_as, Mode::Exclusive, IfLocked::Wait));
    }

    /// For what takes ACCESS EXCLUSIVE in PostgreSQL.
    pub fn note_replacement(&mut self, relation: Id) {
        self.redefine(relation, Mode::KeyChange);
    }

    /// It counts as a write too, or LOCK TABLE would keep out our next write while it waited for the definition.
    fn redefine(&mut self, relation: Id, mode: Mode) {
        self.want(Wanted::on_table(relation, Mode::RowExclusive, IfLocked::Wait));
        self.want(Wanted::on_definition(relation, mode, IfLocked::Wait));
    }
}
