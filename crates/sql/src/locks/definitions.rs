//! The locks that a definition wants, found from what it has done to the catalog.

use super::{DEFINITIONS, IfLocked, Mode, Notes, Target, Wanted};
use crate::catalog::{Catalog, Id, Relation, Table};

fn differ<T: serde::Serialize>(old: &T, new: &T) -> bool {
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
    pub fn begin_definition(&mut self, before: &Catalog) {
        self.footprint.first_own_id.get_or_insert(before.last_id() + 1);
    }

    /// `shown` has PostgreSQL's mode for the relations on which that is not ACCESS EXCLUSIVE, or `None` if it takes no lock.
    pub fn note_definition(&mut self, before: &Catalog, after: &Catalog, shown: &[(Id, Option<Mode>)]) {
        if !self.note_changes(DEFINITIONS) {
            return;
        }
        for &(relation, mode) in shown {
            self.want(Wanted::label(relation, mode));
            self.want(Wanted::on_table(relation, Mode::RowExclusive, IfLocked::Wait));
        }
        let redefine = |notes: &mut Self, relation, mode| {
            if shown.iter().all(|it| it.0 != relation) {
                notes.want(Wanted::label(relation, Some(Mode::AccessExclusive)));
            }
            notes.redefine(relation, mode);
        };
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
                Some(new) if only_attaches(old, new) => redefine(self, old.id, Mode::RowExclusive),
                _ => redefine(self, old.id, Mode::KeyChange),
            }
        }
        for old in &before.views {
            if !matches!(after.find_id(old.id), Some(Relation::View(new)) if !differ(old, new)) {
                redefine(self, old.id, Mode::KeyChange);
            }
        }
    }

    /// A lock names its row by the table and the key or rowid, and would be lost if those changed.
    pub fn note_new_row_names(&mut self, locked_as: Id) {
        self.want(Wanted::on_table(locked_as, Mode::Exclusive, IfLocked::Wait));
    }

    /// PostgreSQL takes ACCESS EXCLUSIVE for it, and SHARE to rebuild the indexes.
    pub fn note_truncation(&mut self, relation: Id) {
        self.want(Wanted::label(relation, Some(Mode::Share)));
        self.want(Wanted::label(relation, Some(Mode::AccessExclusive)));
        self.redefine(relation, Mode::KeyChange);
    }

    /// It counts as a write too, or LOCK TABLE would keep out our next write while it waited for the definition.
    fn redefine(&mut self, relation: Id, mode: Mode) {
        if self.footprint.is_own(relation) {
            return;
        }
        self.want(Wanted::on_table(relation, Mode::RowExclusive, IfLocked::Wait));
        self.want(Wanted::on_definition(relation, mode, IfLocked::Wait));
    }
}

impl Wanted {
    /// Keeps nobody out. It says in which mode `pg_locks` is to show its holder's ROW EXCLUSIVE on a relation, if in any.
    fn label(relation: Id, shown: Option<Mode>) -> Self {
        let key = [relation.into(), shown.map_or(-1, |mode| mode as i64)].map(values::Cell::Integer);
        Self {
            target: Target::row(DEFINITIONS, key.into_iter()),
            ..Self::on_table(DEFINITIONS, Mode::AccessShare, IfLocked::Wait)
        }
    }
}

impl Mode {
    /// How `pg_locks` shows a lock on a relation in this mode, given all that its transaction `has_asked` for.
    pub fn shown(self, relation: Id, has_asked: impl Fn(Target) -> bool) -> Vec<Self> {
        const OF_DEFINITIONS: [Mode; 4] =
            [Mode::ShareUpdateExclusive, Mode::Share, Mode::ShareRowExclusive, Mode::AccessExclusive];
        let is_labelled =
            |mode| self == Self::RowExclusive && has_asked(Wanted::label(relation, mode).target);
        let labels = Vec::from_iter(OF_DEFINITIONS.into_iter().filter(|&mode| is_labelled(Some(mode))));
        if labels.is_empty() && !is_labelled(None) { vec![self] } else { labels }
    }
}
