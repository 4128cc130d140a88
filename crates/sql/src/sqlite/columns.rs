//! Adding and renaming the columns of SQLite's tables.
//!
//! A table may be created with a column that has one of the rowid's other names, but SQLite's `ALTER TABLE` refuses such
//! a name if the table has rowids. So we change those names in the text of the schema.

use values::Result;

use super::{Connection, failure};

const NAMES_OF_THE_ROWID: [&str; 2] = ["\"oid\"", "\"_rowid_\""];
const UNNAMED: &str = "\"bucketbound unnamed\"";
/// What comes before a name that is not a column's.
const KEYWORDS_OF_OTHER_NAMES: [&str; 3] = ["TABLE ", " ON ", "COLLATE "];

/// All names are as [`layout`](super::layout) gives them.
impl Connection {
    pub fn add_column(&self, table: &str, name: &str, storage: &str, default: &str) -> Result<()> {
        if NAMES_OF_THE_ROWID.contains(&name) {
            self.add_column(table, UNNAMED, storage, default)?;
            return self.rename_column(table, UNNAMED, name);
        }
        self.execute_once(&format!("ALTER TABLE {table} ADD COLUMN {name} {storage} DEFAULT ({default})"))
    }

    pub fn rename_column(&self, table: &str, old: &str, new: &str) -> Result<()> {
        if !NAMES_OF_THE_ROWID.contains(&old) && !NAMES_OF_THE_ROWID.contains(&new) {
            return self.execute_once(&format!("ALTER TABLE {table} RENAME COLUMN {old} TO {new}"));
        }
        let objects = self
            .prepare("SELECT rowid, sql FROM sqlite_schema WHERE tbl_name = ? AND sql NOT NULL")?
            .query_map([table.trim_matches('"')], |row| row.try_into())
            .and_then(Iterator::collect::<rusqlite::Result<Vec<(i64, String)>>>)
            .map_err(failure)?;
        let version: i64 =
            self.prepare("PRAGMA schema_version")?.query_row((), |row| row.get(0)).map_err(failure)?;
        self.edit_schema(|| {
            for (rowid, sql) in objects {
                let update = "UPDATE sqlite_schema SET sql = ? WHERE rowid = ?";
                self.execute(update, (renamed(&sql, old, new), rowid))?;
            }
            // If this is rolled back, SQLite must notice that the schema it has loaded is no longer true.
            self.execute_once(&format!("PRAGMA schema_version = {}", version + 1))
        })
    }
}

/// Every stored name is in double quotes and holds no quote, so every other piece between single quotes is a literal.
fn renamed(sql: &str, old: &str, new: &str) -> String {
    let mut pieces = Vec::from_iter(sql.split('\'').map(String::from));
    for code in pieces.iter_mut().step_by(2) {
        for (at, _) in code.clone().rmatch_indices(old) {
            if !KEYWORDS_OF_OTHER_NAMES.iter().any(|keyword| code[..at].ends_with(keyword)) {
                code.replace_range(at..at + old.len(), new);
            }
        }
    }
    pieces.join("'")
}
