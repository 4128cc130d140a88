//! Gives the tables and columns of a portable file the names that their clients know, in the place of [ours](layout).
//!
//! SQLite's own RENAME reads the whole schema each time, and every column may need one. So the stored texts are rewritten.

use host::{Map, Set};
use rusqlite::Connection;

use crate::{
    catalog::{Catalog, PUBLIC_ID, Table},
    sqlite::layout,
};

/// From a stored name to the one that it is to have. Neither has quotes around it.
type Names = Map<String, String>;

/// `wanted` has each stored name with its true one. SQLite tells no capitals apart, so the first to ask for a name gets it.
fn settle(
    wanted: Vec<(String, String)>,
    mut taken: Set<String>,
    mut refuse: impl FnMut(String, String),
) -> Names {
    let wanted =
        Vec::from_iter(wanted.into_iter().map(|(stored, own)| (stored.trim_matches('"').to_owned(), own)));
    taken.extend(wanted.iter().map(|(stored, _)| stored.to_ascii_lowercase()));
    let mut names = Names::default();
    for (stored, own) in wanted.into_iter().filter(|(stored, own)| stored != own) {
        if taken.insert(own.to_ascii_lowercase()) {
            names.insert(stored, own);
        } else {
            refuse(own, stored);
        }
    }
    names
}

/// We quote every name, and no stored one holds a quote.
fn respell<'n>(sql: &str, true_name: impl Fn(&str) -> Option<&'n String>) -> String {
    let (mut done, mut rest) = (String::new(), sql);
    while let Some(start) = rest.find(['"', '\''])
        && let Some(length) = rest[start + 1..].find(&rest[start..=start])
    {
        let (quote, inside) = (&rest[start..=start], &rest[start + 1..][..length]);
        let own = true_name(inside).filter(|_| quote == "\"").map(|it| it.replace('"', "\"\""));
        done.extend([&rest[..=start], own.as_deref().unwrap_or(inside), quote]);
        rest = &rest[start + length + 2..];
    }
    done + rest
}

/// Returns the names that cannot be given back, each with the one that stays.
pub(super) fn give_back(sqlite: &Connection, catalog: &Catalog) -> rusqlite::Result<Vec<(String, String)>> {
    let mut objects =
        sqlite.prepare("SELECT rowid, name, tbl_name, sql FROM sqlite_schema WHERE sql NOT NULL")?;
    let objects: Vec<(i64, String, String, String)> =
        objects.query_map((), |row| row.try_into())?.collect::<rusqlite::Result<_>>()?;
    let true_name = |table: &Table| match table.schema {
        PUBLIC_ID => table.name.clone(),
        other => format!("{}.{}", catalog.schema_name(other).unwrap_or_default(), table.name),
    };
    let wanted = Vec::from_iter(catalog.tables.iter().map(|it| (layout::table(it), true_name(it))));
    let reserved = wanted.iter().map(|it| it.1.to_ascii_lowercase()).filter(|it| it.starts_with("sqlite_"));
    let taken = objects.iter().map(|it| it.1.to_ascii_lowercase()).chain(reserved).collect();
    let mut refused = Vec::new();
    let tables = settle(wanted, taken, |own, stored| refused.push((own, stored)));

    let mut columns = Map::default();
    for table in &catalog.tables {
        let wanted =
            table.live_columns().map(|(at, it)| (layout::column(table, at), it.name.clone())).collect();
        let refuse = |own, stored| refused.push((format!("{}.{own}", true_name(table)), stored));
        columns.insert(
            layout::table(table).trim_matches('"').to_owned(),
            settle(wanted, Set::default(), refuse),
        );
    }
    sqlite.execute_batch("PRAGMA writable_schema = ON")?;
    for (row, name, table, sql) in &objects {
        let sql = respell(sql, |stored| tables.get(stored).or_else(|| columns.get(table)?.get(stored)));
        let [name, table] = [name, table].map(|stored| tables.get(stored).unwrap_or(stored));
        let update = "UPDATE sqlite_schema SET name = ?, tbl_name = ?, sql = ? WHERE rowid = ?";
        sqlite.execute(update, (name, table, sql, row))?;
    }
    sqlite.execute_batch("PRAGMA writable_schema = RESET")?;
    Ok(refused)
}
