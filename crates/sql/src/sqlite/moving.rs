//! Moving a table and its indexes to pages that the database does not use.
//!
//! Only such pages can [spill](pages::Spill). So a COPY that changes more of a table's pages than fit in memory moves
//! the table first, and changes the new ones. The old are freed last, or SQLite would use them again.

use values::Result;

use super::{Connection, failure, layout};
use crate::catalog::Table;

/// Leaves the old pages to [`free_old_pages`].
pub fn move_table(connection: &Connection, table: &Table) -> Result<()> {
    let (name, old) = (layout::table(table), layout::OLD_TABLE);
    let indexes: Vec<(String, String)> = connection
        .prepare(
            "SELECT name, sql FROM sqlite_schema WHERE type = 'index' AND tbl_name = ? AND sql NOT NULL",
        )?
        .query_map([name.trim_matches('"')], |row| row.try_into())
        .and_then(Iterator::collect)
        .map_err(failure)?;
    // SQLite has no statement that renames an index.
    connection.edit_schema(|| {
        indexes.iter().try_for_each(|(index, definition)| {
            let old = format!("old {index}");
            let update = "UPDATE sqlite_schema SET name = ?, sql = ? WHERE name = ?";
            connection.execute(update, [&old, &definition.replacen(index, &old, 1), index])
        })
    })?;
    connection.execute_once(&format!("ALTER TABLE {name} RENAME TO {old}"))?;
    for definition in [layout::create_table(table)].into_iter().chain(indexes.into_iter().map(|it| it.1)) {
        connection.offer_root()?;
        connection.execute_once(&definition)?;
    }
    // Between two tables that are alike, SQLite copies each index in its own order, and so writes each page once.
    connection.execute_once(&format!("INSERT INTO {name} SELECT * FROM {old}"))
}

pub fn free_old_pages(connection: &Connection) -> Result<()> {
    connection.execute_once(&format!("DROP TABLE {}", layout::OLD_TABLE))
}
