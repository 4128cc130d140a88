//! Copying a table, because its key, its cells or its layout are to change.

use values::Result;

use super::{Definer, OLD_TABLE, STORED, index::duplicated, tree::Upkeep};
use crate::{
    catalog::{Column, Id, Table},
    sqlite::{heap, layout},
};

impl Definer<'_> {
    /// Copies a table into the layout that the catalog now asks for, perhaps with new values for some columns.
    pub(super) fn rebuild(&mut self, id: Id, changed: &[(usize, String)]) -> Result<()> {
        let table = self.catalog.table(id);
        let name = layout::table(table);
        if changed.iter().any(|(at, _)| layout::locator(table).contains(at)) {
            self.runner.connection.context().locks.note_new_row_names(self.catalog.locked_as(table));
        }
        self.sqlite(&format!("ALTER TABLE {name} RENAME TO {OLD_TABLE}"))?;
        self.store_table(id)?;
        let table = self.catalog.table(id);
        let value =
            |(position, column): (usize, &Column)| match changed.iter().find(|(at, _)| *at == position) {
                Some((_, value)) => value.clone(),
                _ if column.dropped => "NULL".into(),
                _ => STORED.value(table, position).sql,
            };
        let values = table.columns.iter().enumerate().map(value).collect::<Vec<_>>().join(", ");
        // Without a key, a lock names its row by the rowid.
        let (columns, rowid) = match table.primary_key().is_none() && !changed.is_empty() {
            true => (0..table.columns.len() + 1, ", t.rowid"),
            false => (0..table.columns.len(), ""),
        };
        let columns = Vec::from_iter(columns.map(|at| layout::column(table, at))).join(", ");
        self.run(&format!("INSERT INTO {name} ({columns}) SELECT {values}{rowid} FROM {OLD_TABLE} t"))
            .map_err(|error| {
                table.primary_key().into_iter().fold(error, |error, key| duplicated(error, table, key))
            })?;
        self.sqlite(&format!("DROP TABLE {OLD_TABLE}"))?;
        if table.columns.iter().any(|column| column.dropped) {
            self.runner.connection.file.note_deletion();
        }
        self.store_indexes(id)
    }

    /// Asks for the whole database to be purged, and copies those of the tables that would now get another layout.
    pub(super) fn vacuum_full(&mut self, upkeep: &Upkeep) -> Result<()> {
        crate::bind::check_upkeep(&self.catalog, &self.path, upkeep)?;
        let named = Vec::from_iter(upkeep.targets.iter().filter_map(|(name, _)| Some(self.find(name)?.id())));
        let is_meant = |table: &Table| match upkeep.targets.is_empty() {
            true => !self.catalog.is_temporary(table.schema),
            false => self.catalog.upwards(table).any(|it| named.contains(&it.id)),
        };
        let outdated = self.catalog.tables.iter().filter(|it| it.is_heap != heap::suits(it) && is_meant(it));
        for id in Vec::from_iter(outdated.map(|table| table.id)) {
            self.rebuild(id, &[])?;
        }
        self.runner.connection.file.ask_for_purge();
        Ok(())
    }
}
