//! A database as an ordinary file on disk, for checking it and for giving it to other programs.

mod true_names;

use std::{path::Path, sync::Arc};

use rusqlite::{Connection, types::FromSqlError};
use values::Collation;

use crate::{
    catalog::Catalog,
    sqlite::{
        configure,
        layout::{self, CATALOG, DEFERRED, SEQUENCES},
        names,
    },
};

/// SQLite's findings beyond this many add nothing.
const MOST_FINDINGS: usize = 10;
/// What an ordinary SQLite takes in one UNION.
const MOST_UNITED: usize = 500;

/// How a portable file differs from its database.
#[derive(Debug, Default, PartialEq)]
pub struct Differences {
    pub indexes_left_out: usize,
    /// The tables and columns whose names SQLite cannot have, each with the one that it has instead.
    pub renamed: Vec<(String, String)>,
}

fn open(path: &Path) -> rusqlite::Result<Connection> {
    pages::heap::install();
    let mut sqlite = Connection::open(path)?;
    configure(&mut sqlite, &Arc::default())?;
    sqlite
        .execute_batch("PRAGMA journal_mode = OFF; PRAGMA synchronous = OFF; PRAGMA cache_size = -65536")?;
    Ok(sqlite)
}

/// SQLite on an image, with our collations and functions at hand.
pub fn reader_of(image: &pages::Image) -> rusqlite::Result<pages::Connection> {
    let mut connection = pages::Connection::open()?;
    connection.configure(|sqlite| crate::sqlite::configure(sqlite, &Default::default()))?;
    connection.attach(image, pages::OnMiss::Stop);
    Ok(connection)
}

/// What SQLite's integrity check finds wrong, with our collations and functions at hand.
pub fn check_integrity(path: &Path) -> Vec<String> {
    let check = || {
        let sqlite = open(path)?;
        drop_unfinished(&sqlite)?;
        let mut check = sqlite.prepare(&format!("PRAGMA integrity_check({MOST_FINDINGS})"))?;
        check.query_map((), |row| row.get(0))?.collect::<rusqlite::Result<Vec<String>>>()
    };
    let mut findings = check().unwrap_or_else(|error| vec![error.to_string()]);
    findings.retain(|finding| finding != "ok");
    findings
}

/// Rids the schema of our collations and functions, without which no other program could read a
/// table keyed by NUMERIC, or change one with an index on an expression. Such indexes are dropped,
/// and counted. Such tables are copied into SQLite's own order, and so are heaps, which would not show their keys. Every lasting row stays as it is,
/// but for its dropped columns. The result is written afresh to the empty file `to`, since free space holds deleted rows.
pub fn make_portable(path: &Path, to: &Path) -> rusqlite::Result<Differences> {
    let sqlite = open(path)?;
    let collations: Vec<_> = Collation::all().map(|it| format!(" COLLATE \"{}\"", it.name())).collect();
    let plain =
        |sql: &str| collations.iter().fold(sql.to_owned(), |sql, collation| sql.replace(collation, ""));
    let calls_us =
        |sql: &str| [names::CALL, names::BUILTIN, names::QUANTIFY].iter().any(|name| sql.contains(name));

    drop_unfinished(&sqlite)?;
    let mut catalog = keep_only_what_lasts(&sqlite)?;
    // Our estimates are made up, and another program can gather true ones.
    sqlite.execute_batch("DROP TABLE IF EXISTS sqlite_stat1; DROP TABLE IF EXISTS sqlite_stat4")?;
    let (mut dropped, mut heaps) = (0, host::Map::default());
    for table in catalog.tables.iter_mut().filter(|table| table.is_heap) {
        table.is_heap = false;
        let key = table.primary_key().expect("a heap has one");
        sqlite.execute_batch(&format!("DROP INDEX {}", layout::index(key.id)))?;
        let order = Vec::from_iter(layout::locator(table).into_iter().map(|at| layout::column(table, at)));
        heaps.insert(
            layout::table(table),
            (layout::create_table(table), format!("ORDER BY {}", order.join(", "))),
        );
    }
    sqlite.execute(&format!("UPDATE {CATALOG} SET catalog = ? WHERE id = 1"), [catalog.encode()])?;
    for (table, stored) in objects(&sqlite, "type = 'table' AND name LIKE ?", "%")? {
        let (definition, order) =
            heaps.remove(&format!("\"{table}\"")).unwrap_or((stored.clone(), String::new()));
        let (ours, kept): (Vec<_>, Vec<_>) = objects(&sqlite, "type = 'index' AND tbl_name = ?", &table)?
            .into_iter()
            .partition(|(_, sql)| calls_us(sql) || plain(sql) != *sql);
        ours.iter().try_for_each(|(index, _)| sqlite.execute_batch(&format!("DROP INDEX \"{index}\"")))?;
        dropped += ours.len();
        if plain(&definition) != stored {
            sqlite.execute_batch(&format!(
                "ALTER TABLE \"{table}\" RENAME TO \"bucketbound original\";
                 {};
                 INSERT INTO \"{table}\" SELECT * FROM \"bucketbound original\" {order};
                 DROP TABLE \"bucketbound original\"",
                plain(&definition)
            ))?;
            kept.iter().try_for_each(|(_, sql)| sqlite.execute_batch(sql))?;
        }
    }
    remove_dropped_columns(&sqlite, &catalog)?;
    unite_partitions(&sqlite, &catalog)?;
    let renamed = true_names::give_back(&sqlite, &catalog)?;
    sqlite.execute("VACUUM INTO CAST(? AS TEXT)", [to.as_os_str().as_encoded_bytes()])?;
    Ok(Differences { indexes_left_out: dropped, renamed })
}

/// An index that is half built is no sound table, and nothing that a client has stored.
fn drop_unfinished(sqlite: &Connection) -> rusqlite::Result<()> {
    for kind in ["trigger", "table"] {
        let filter = format!("type = '{kind}' AND name LIKE ? || '%'");
        for (name, _) in objects(sqlite, &filter, crate::define::online::PREFIX)? {
            sqlite.execute_batch(&format!("DROP {kind} \"{name}\""))?;
        }
    }
    Ok(())
}

/// Leaves only the catalog's lasting tables, and our own three. Whatever else the file has belongs to some session: its
/// temporary tables, the rows of a COPY that has not committed, and its locks.
fn keep_only_what_lasts(sqlite: &Connection) -> rusqlite::Result<Catalog> {
    let read = |row: &rusqlite::Row| {
        let catalog = Catalog::decode(row.get_ref(0)?.as_bytes()?);
        catalog.map_err(|error| FromSqlError::Other(error.to_string().into()).into())
    };
    let catalog: Catalog =
        sqlite.query_row(&format!("SELECT catalog FROM {CATALOG} WHERE id = 1"), (), read)?;
    let (catalog, gone) = catalog.without_temporary();
    let own = [CATALOG, SEQUENCES, DEFERRED].map(String::from);
    let kept: host::Set<_> = catalog.tables.iter().map(layout::table).chain(own).collect();
    for (name, _) in objects(sqlite, "type = 'table' AND name NOT GLOB ?", "sqlite_*")? {
        if !kept.contains(&format!("\"{name}\"")) {
            sqlite.execute_batch(&format!("DROP TABLE \"{name}\""))?;
        }
    }
    for id in gone {
        sqlite.execute(&format!("DELETE FROM {SEQUENCES} WHERE abs(id) = ?"), [id])?;
    }
    Ok(catalog)
}

fn remove_dropped_columns(sqlite: &Connection, catalog: &Catalog) -> rusqlite::Result<()> {
    for table in &catalog.tables {
        for (position, _) in table.columns.iter().enumerate().filter(|(_, column)| column.dropped) {
            let (name, column) = (layout::table(table), layout::column(table, position));
            // SQLite has no table without columns.
            sqlite.execute_batch(&match position == 0 && table.live_columns().next().is_none() {
                true => format!("UPDATE {name} SET {column} = NULL"),
                false => format!("ALTER TABLE {name} DROP COLUMN {column}"),
            })?;
        }
    }
    Ok(())
}

/// A partitioned table stores no rows, so it becomes a view of its partitions.
fn unite_partitions(sqlite: &Connection, catalog: &Catalog) -> rusqlite::Result<()> {
    for table in catalog.tables.iter().filter(|table| table.is_partitioned()) {
        let columns =
            Vec::from_iter(table.live_columns().map(|(at, _)| layout::column(table, at))).join(", ");
        let select = |partition| format!("SELECT {columns} FROM {}", layout::table(partition));
        let selects = Vec::from_iter(catalog.partitions(table.id).map(select));
        if !selects.is_empty() {
            let unions =
                selects.chunks(MOST_UNITED).map(|it| format!("SELECT * FROM ({})", it.join(" UNION ALL ")));
            let (name, query) = (layout::table(table), Vec::from_iter(unions).join(" UNION ALL "));
            sqlite.execute_batch(&format!("DROP TABLE {name}; CREATE VIEW {name} AS {query}"))?;
        }
    }
    Ok(())
}

/// Names and definitions. No stored name holds a quote.
fn objects(sqlite: &Connection, filter: &str, argument: &str) -> rusqlite::Result<Vec<(String, String)>> {
    let mut objects =
        sqlite.prepare(&format!("SELECT name, sql FROM sqlite_schema WHERE sql NOT NULL AND {filter}"))?;
    objects.query_map([argument], |row| Ok((row.get(0)?, row.get(1)?)))?.collect()
}
