//! How a catalog's tables lie in SQLite. The layout follows from the catalog alone.
//!
//! A table with a primary key is *clustered*, or a [*heap*](super::heap). Either way, the rest of the engine names a row by
//! its key: see [`locator`].
//!
//! Plain names are kept, so an exported file reads naturally. Any other name is replaced by one that
//! holds a space, as do our own, so no client's text ever reaches SQLite as a name.

use values::{Cell, Type};

use crate::{
    catalog::{Id, Index, PUBLIC_ID, Table},
    syntax,
};

pub const CATALOG: &str = "\"bucketbound catalog\"";
pub const SEQUENCES: &str = "\"bucketbound sequences\"";
/// What a transaction has noted about deferrable and NOT VALID foreign keys. Empty in every committed version.
pub const DEFERRED: &str = "\"bucketbound deferred\"";

/// The rows of [advisory locks](crate::advisory). A database has it only once a lock has been taken in it.
pub const LOCKS: &str = "\"bucketbound locks\"";
/// What SQLite calls a table while it is being copied or renamed.
pub const OLD_TABLE: &str = "\"bucketbound old\"";
/// And while it is being loaded without its indexes.
pub const BARE_TABLE: &str = "\"bucketbound bare\"";

fn stored(name: &str, number: usize) -> String {
    let taken = name.starts_with("sqlite_") || ["rowid", "json_each", "generate_series"].contains(&name);
    if syntax::is_plain(name) && !taken {
        return format!("\"{name}\"");
    }
    numbered(name, number)
}

fn numbered(name: &str, number: usize) -> String {
    let letters: String = name.chars().filter(char::is_ascii_alphanumeric).collect();
    format!("\"{letters} {number}\"")
}

pub fn table(table: &Table) -> String {
    match table.schema {
        PUBLIC_ID => stored(&table.name, table.id as usize),
        // Another schema may have a table of the same name.
        _ => numbered(&table.name, table.id as usize),
    }
}

/// The position after the last column is the rowid's.
pub fn column(table: &Table, position: usize) -> String {
    table.columns.get(position).map_or("rowid".into(), |column| stored(&column.name, position + 1))
}

pub fn index(id: Id) -> String {
    format!("\"index {id}\"")
}

/// The positions that identify a row: its primary key, or else its rowid. Several partitions may have one rowid, or have none.
pub fn locator(table: &Table) -> Vec<usize> {
    let all = table.live_columns().map(|(at, _)| at).filter(|_| table.is_partitioned());
    table
        .primary_key()
        .and_then(|index| index.columns())
        .unwrap_or_else(|| [table.columns.len()].into_iter().chain(all).collect())
}

/// The primary key, if the rows lie in its order. It then has no tree of its own.
pub fn clustering_key(table: &Table) -> Option<&Index> {
    if table.is_heap || table.is_partitioned() { None } else { table.primary_key() }
}

/// The positions by which the rows are in order, and with which the entries of its indexes end.
pub fn address(table: &Table) -> Vec<usize> {
    if table.is_heap { vec![table.columns.len()] } else { locator(table) }
}

/// The types of a row's values.
pub fn row_types(table: &Table) -> Vec<Type> {
    let rowid = (table.primary_key().is_none() || table.is_partitioned()).then_some(Type::Int8);
    table.columns.iter().map(|column| column.ty).chain(rowid).collect()
}

/// Tables are not STRICT, which would make ADD COLUMN read every row.
pub fn column_definition(table: &Table, position: usize) -> String {
    format!("{} {}", column(table, position), table.columns[position].ty.storage())
}

/// In a clustered table, finding or adding a row touches one tree. A heap's key is created with its other indexes.
pub fn create_table(definition: &Table) -> String {
    let mut parts: Vec<_> =
        (0..definition.columns.len()).map(|at| column_definition(definition, at)).collect();
    let mut options = "";
    if let Some(key) = clustering_key(definition).and_then(Index::columns) {
        let ty = |position: usize| definition.columns[position].ty;
        if !matches!(key[..], [only] if ty(only).storage() == "INTEGER") {
            options = " WITHOUT ROWID";
        }
        let key: Vec<_> = key.iter().map(|&at| collate(&column(definition, at), ty(at))).collect();
        parts.push(format!("PRIMARY KEY ({})", key.join(", ")));
    } else if definition.is_heap {
        // Otherwise SQLite's planner would not know that a key finds at most one row.
        locator(definition).into_iter().for_each(|at| parts[at] += " NOT NULL");
    }
    format!("CREATE TABLE {} ({}){options}", table(definition), parts.join(", "))
}

/// For each operand of anything that compares. SQLite lends an expression the collation of any
/// comparison deeper in it, so plain text must then have its own spelt out. Otherwise it must not,
/// because SQLite uses no index for an OR that mentions a collation.
pub fn collate(sql: &str, ty: Type) -> String {
    match ty.collation() {
        Some(collation) => format!("{sql} COLLATE \"{}\"", collation.name()),
        None if ty.storage() == "TEXT" && sql.contains("COLLATE") => format!("{sql} COLLATE BINARY"),
        None => sql.into(),
    }
}

/// `None` for a float, which SQLite might not read back exactly. Never holds a `$`, which marks slots.
pub fn literal(cell: &Cell) -> Option<String> {
    let hex = |bytes: &[u8]| bytes.iter().map(|byte| format!("{byte:02x}")).collect::<String>();
    Some(match cell {
        Cell::Null => "NULL".into(),
        Cell::Integer(number @ 0..) => number.to_string(),
        Cell::Integer(number) => format!("({number})"),
        Cell::Real(_) => return None,
        Cell::Text(text) if text.contains(['$', '\0']) => {
            format!("CAST(x'{}' AS TEXT)", hex(text.as_bytes()))
        }
        Cell::Text(text) => format!("'{}'", text.replace('\'', "''")),
        Cell::Blob(bytes) => format!("x'{}'", hex(bytes)),
    })
}
