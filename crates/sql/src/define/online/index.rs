//! Building an index a slice at a time, while its table is written.
//!
//! From the start, SQLite's own triggers note the *entries* of each row that changes, so no way of writing is missed.
//! The table is read into sorted *runs*, and those are merged into a *tree*, whose pages are so written only once.
//! Each noted entry is then put right from the table, and the tree is compared with the table. At last it is renamed
//! into an index. Until then SQLite takes it for a table, which has the same records.

use serde::{Deserialize, Serialize};
use values::{Result, SqlError, SqlState, fail};

use super::{
    PREFIX,
    rows::{Allowance, Entry, Query, Raw, Scan},
};
use crate::{
    bind::{Place, STORED},
    catalog::{Index, Table},
    define::{Definer, index::duplicated},
    sqlite::{Connection, failure, layout},
};

/// Each trigger, and the versions of a row that it notes.
const TRIGGERS: [(&str, &[&str]); 3] =
    [("INSERT", &["new"]), ("UPDATE", &["old", "new"]), ("DELETE", &["old"])];

pub fn named(job: u64, part: &str) -> String {
    format!("\"{PREFIX} {job} {part}\"")
}

#[derive(Serialize, Deserialize)]
pub struct Build {
    /// For each field of an entry, the position of its column if it is one, and its collation and direction.
    fields: Vec<(Option<usize>, String)>,
    stage: Stage,
    /// The key of the last row that this stage has read.
    after: Option<Entry>,
    /// The sum of the hashes of the tree's entries, but for those of rows that have been compared.
    unmatched: u64,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
enum Stage {
    Sorting,
    Merging,
    Tidying,
    Comparing,
    Following,
}

fn hash(entry: &[Raw]) -> u64 {
    xxhash_rust::xxh3::xxh3_64(&postcard::to_stdvec(entry).expect("plain data serializes"))
}

fn list(count: usize, item: impl Fn(usize) -> String) -> String {
    Vec::from_iter((0..count).map(item)).join(", ")
}

pub fn is_watching(connection: &Connection, job: u64) -> Result<bool> {
    connection.has_object(&named(job, "UPDATE"))
}

/// A table's key cannot be NULL, and an index's can. So the tree is used under a second name, which allows that.
fn open_tree(connection: &Connection, job: u64) -> Result<String> {
    let (stored, open) = (named(job, "tree"), named(job, "open tree"));
    let (root, definition): (u32, String) = connection
        .prepare("SELECT rootpage, sql FROM sqlite_schema WHERE name = ?")?
        .query_row([stored.trim_matches('"')], |row| row.try_into())
        .map_err(failure)?;
    connection.file.lay_table_over(root, &definition.replacen(&stored, &open, 1)).map_err(failure)?;
    Ok(open)
}

/// Deletes a table's first rows, which have these keys. Returns whether none is left.
fn empty(connection: &Connection, table: &str, key: &str, allowance: &mut Allowance) -> Result<bool> {
    let mut count = 0;
    let is_all = Query::new(connection, &format!("SELECT * FROM {table}")).each(&[], |row| {
        count += 1;
        allowance.spend(&row, 1);
        Ok(!allowance.is_spent())
    })?;
    let first = format!("WHERE ({key}) IN (SELECT {key} FROM {table} LIMIT {count})");
    connection
        .execute_once(&format!("DELETE FROM {table} {}", if is_all { "" } else { &first }))
        .map(|()| is_all)
}

/// Returns whether nothing is left of it.
pub fn clear_away(connection: &Connection, job: u64, allowance: &mut Allowance) -> Result<bool> {
    connection.file.note_deletion();
    let drop = |kind, part| connection.execute_once(&format!("DROP {kind} IF EXISTS {}", named(job, part)));
    TRIGGERS.iter().try_for_each(|(event, _)| drop("TRIGGER", event))?;
    for part in ["runs", "changed"] {
        if connection.has_object(&named(job, part))?
            && !empty(connection, &named(job, part), "rowid", allowance)?
        {
            return Ok(false);
        }
    }
    if connection.has_object(&named(job, "tree"))? {
        let tree = open_tree(connection, job)?;
        let (first, mut delete) = (Query::new(connection, &format!("SELECT * FROM {tree}")), None);
        while let Some(entry) = first.first(&[])? {
            if allowance.is_spent() {
                return Ok(false);
            }
            allowance.spend(&entry, 2);
            let sql =
                || Query::new(connection, &format!("DELETE FROM {tree} WHERE {}", equal(entry.len(), "IS")));
            delete.get_or_insert_with(sql).run(&entry)?;
        }
    }
    ["runs", "changed", "heads", "tree"].into_iter().try_for_each(|part| drop("TABLE", part)).map(|()| true)
}

/// That so many of an entry's first fields are as the parameters.
fn equal(count: usize, operator: &str) -> String {
    Vec::from_iter((0..count).map(|at| format!("c{at} {operator} ?"))).join(" AND ")
}

/// The index that a job builds.
pub struct Shape<'a> {
    definer: &'a Definer<'a>,
    connection: &'a Connection,
    table: &'a Table,
    index: &'a Index,
    /// With [`layout::index`] of 0 for its name.
    definition: &'a str,
    job: u64,
}

impl<'a> Shape<'a> {
    pub fn new(
        definer: &'a Definer,
        table: &'a Table,
        index: &'a Index,
        definition: &'a str,
        job: u64,
    ) -> Self {
        Self { definer, connection: definer.runner.connection, table, index, definition, job }
    }

    fn query(&self, sql: &str) -> Query<'a> {
        Query::new(self.connection, sql)
    }

    /// SQLite ends an entry with those parts of its row's key that it lacks. An index on an empty twin shows which.
    fn fields(&self) -> Result<Vec<(Option<usize>, String)>> {
        let (table, [twin, index]) =
            (layout::table(self.table), ["twin", "index"].map(|it| named(self.job, it)));
        self.connection.execute_once(&layout::create_table(self.table).replacen(&table, &twin, 1))?;
        let on = format!("{} ON {table}", layout::index(0));
        self.connection.execute_once(&self.definition.replacen(&on, &format!("{index} ON {twin}"), 1))?;
        let field = |row: &rusqlite::Row| {
            let (column, is_descending, collation): (i64, bool, String) =
                (row.get(1)?, row.get(3)?, row.get(4)?);
            let position =
                if column == -1 { Some(layout::locator(self.table)[0]) } else { column.try_into().ok() };
            Ok((position, format!("COLLATE \"{collation}\"{}", if is_descending { " DESC" } else { "" })))
        };
        let mut describe =
            self.connection.sqlite().prepare(&format!("PRAGMA index_xinfo({index})")).map_err(failure)?;
        let fields = describe.query_map((), field).and_then(Iterator::collect).map_err(failure)?;
        self.connection.execute_once(&format!("DROP TABLE {twin}")).map(|()| fields)
    }

    /// Whether the row at this place has an entry, and its fields.
    fn entry(&self, build: &Build, place: Place) -> Result<(String, Vec<String>)> {
        let mut binder = self.definer.binder();
        let mut fields = binder.index_keys(self.table, self.index, place)?;
        let rest = build.fields[fields.len()..].iter().filter_map(|(position, _)| *position);
        fields.extend(rest.map(|position| place.value(self.table, position)));
        let filter = binder.index_filter(self.table, self.index, place)?;
        Ok((
            filter.strip_prefix(" WHERE ").unwrap_or("1").into(),
            fields.into_iter().map(|it| it.sql).collect(),
        ))
    }

    pub fn begin(&self) -> Result<Build> {
        let build = Build { fields: self.fields()?, stage: Stage::Sorting, after: None, unmatched: 0 };
        let [tree, runs, heads, by_entry, changed] =
            ["tree", "runs", "heads", "order", "changed"].map(|it| named(self.job, it));
        let order = list(build.fields.len(), |at| format!("c{at} {}", build.fields[at].1));
        let columns = order.replace(" DESC", "");
        self.connection.offer_root()?;
        // A run is a stretch of rowids. Its head is its least entry that has not been merged.
        self.connection.execute_once(&format!(
            "CREATE TABLE {tree} ({columns}, PRIMARY KEY ({order})) WITHOUT ROWID;
             CREATE TABLE {runs} ({columns}); CREATE TABLE {changed} ({columns});
             CREATE TABLE {heads} (last INTEGER PRIMARY KEY, at, {columns}); CREATE INDEX {by_entry} ON {heads} ({order})"
        ))?;
        let (table, locator) = (layout::table(self.table), layout::locator(self.table));
        let read =
            (0..self.table.columns.len()).filter(|at| self.index.mentions(*at) || locator.contains(at));
        let read =
            Vec::from_iter(read.map(|at| layout::column(self.table, at)).chain(["rowid".into()])).join(", ");
        for (event, versions) in TRIGGERS {
            let mut notes = String::new();
            for version in versions {
                let (filter, fields) = self.entry(&build, Place::Source(version))?;
                notes += &format!("INSERT INTO {changed} SELECT {} WHERE {filter};", fields.join(", "));
            }
            let (name, of) = (
                named(self.job, event),
                if event == "UPDATE" { format!("OF {read}") } else { String::new() },
            );
            self.connection.execute_once(&format!(
                "CREATE TRIGGER {name} AFTER {event} {of} ON {table} BEGIN {notes} END"
            ))?;
        }
        Ok(build)
    }

    /// Does one slice. Returns whether the tree is now all that the index would be, and then it `finishes` if told to.
    pub fn advance(&self, build: &mut Build, finishes: bool) -> Result<bool> {
        let (scan, allowance) = (Scan::new(self.connection, self.table), &mut { Allowance::SLICE });
        let (filter, fields) = self.entry(build, STORED)?;
        if matches!(build.stage, Stage::Comparing | Stage::Following)
            && !self.catch_up(build, &scan, allowance)?
        {
            return Ok(false);
        }
        let (has_ended, next) = match build.stage {
            Stage::Sorting => (self.sort(build, &scan, allowance)?, Stage::Merging),
            Stage::Merging => (self.merge(build, allowance)?, Stage::Tidying),
            Stage::Tidying => {
                (empty(self.connection, &named(self.job, "runs"), "rowid", allowance)?, Stage::Comparing)
            }
            Stage::Comparing => {
                let matched = |entry: Entry| {
                    build.unmatched = build.unmatched.wrapping_sub(hash(&entry));
                    Ok(())
                };
                (scan.go_on(&mut build.after, &filter, &fields, allowance, matched)?, Stage::Following)
            }
            Stage::Following if build.unmatched != 0 => {
                fail!(
                    INTERNAL,
                    "index \"{}\" did not come out like its table, and was not created",
                    self.index.name
                )
            }
            Stage::Following => return if finishes { self.attach().map(|()| true) } else { Ok(true) },
        };
        if has_ended {
            (build.stage, build.after) = (next, None);
        }
        Ok(false)
    }

    /// Makes one run. Returns whether the table has ended.
    fn sort(&self, build: &mut Build, scan: &Scan, allowance: &mut Allowance) -> Result<bool> {
        let ([runs, heads], (filter, fields)) =
            (["runs", "heads"].map(|it| named(self.job, it)), self.entry(build, STORED)?);
        let start = build.after.clone();
        let has_ended = scan.go_on(&mut build.after, &filter, &fields, allowance, |_| Ok(()))?;
        let Some(end) = &build.after else { return Ok(true) };
        let order = list(fields.len(), |at| format!("{} {}", at + 1, build.fields[at].1));
        let (rows, inputs) = scan.between(start, end, &filter);
        self.query(&format!("INSERT INTO {runs} SELECT {} {rows} ORDER BY {order}", fields.join(", ")))
            .run(&inputs)?;
        let (count, last) =
            (self.connection.sqlite().changes() as i64, self.connection.sqlite().last_insert_rowid());
        if count > 0 {
            let head = format!("INSERT INTO {heads} SELECT ?, rowid, * FROM {runs} WHERE rowid = ?");
            self.connection.execute(&head, [last, last - count + 1])?;
        }
        Ok(has_ended)
    }

    /// Returns whether the runs have ended.
    fn merge(&self, build: &mut Build, allowance: &mut Allowance) -> Result<bool> {
        let [runs, heads, changed] = ["runs", "heads", "changed"].map(|it| named(self.job, it));
        let (tree, width, keys) =
            (open_tree(self.connection, self.job)?, build.fields.len(), self.index.keys.len());
        let (order, inputs) =
            (list(width, |at| format!("c{at} {}", build.fields[at].1)), list(width, |_| "?".into()));
        let [least, follow, end, add, rival, note] = [
            format!("SELECT * FROM {heads} ORDER BY {order} LIMIT 1"),
            format!("REPLACE INTO {heads} SELECT ?, rowid, * FROM {runs} WHERE rowid = ? + 1"),
            format!("DELETE FROM {heads} WHERE last = ? AND at = ?"),
            format!("INSERT INTO {tree} VALUES ({inputs})"),
            format!("SELECT 1 FROM {tree} WHERE {}", equal(keys, "=")),
            format!("INSERT INTO {changed} VALUES ({inputs})"),
        ]
        .map(|sql| self.query(&sql));
        while let Some(head) = least.first(&[])? {
            if allowance.is_spent() {
                return Ok(false);
            }
            let (place, entry) = head.split_at(2);
            allowance.spend(entry, 3);
            // The two were read at different times, so it takes the table to say whether they clash.
            if self.index.is_unique() && rival.first(&entry[..keys])?.is_some() {
                note.run(entry)?;
            }
            add.run(entry)?;
            build.unmatched = build.unmatched.wrapping_add(hash(entry));
            if place[0] == place[1] { &end } else { &follow }.run(place)?;
        }
        Ok(true)
    }

    /// Puts the entries that have been noted right. Returns whether none is left.
    fn catch_up(&self, build: &mut Build, scan: &Scan, allowance: &mut Allowance) -> Result<bool> {
        let (changed, tree) = (named(self.job, "changed"), open_tree(self.connection, self.job)?);
        let ((filter, fields), keys) = (self.entry(build, STORED)?, self.index.keys.len());
        let (look_up, is_after, same) =
            (scan.look_up(&filter, &fields), scan.is_after(), equal(fields.len(), "IS"));
        let [next, forget, find, remove, add, alike] = [
            format!("SELECT rowid, * FROM {changed} LIMIT 1"),
            format!("DELETE FROM {changed} WHERE rowid = ?"),
            format!("SELECT * FROM {tree} WHERE {same}"),
            format!("DELETE FROM {tree} WHERE {same}"),
            format!("INSERT INTO {tree} VALUES ({})", list(fields.len(), |_| "?".into())),
            format!("SELECT * FROM {tree} WHERE {}", equal(keys, "=")),
        ]
        .map(|sql| self.query(&sql));
        let field_of = |column| build.fields.iter().position(|(position, _)| *position == Some(column));
        let locator = Vec::from_iter(layout::locator(self.table).into_iter().filter_map(field_of));
        let row_of = |entry: &[Raw]| Vec::from_iter(locator.iter().map(|&at| entry[at].clone()));
        let unmatched = |entry: &[Raw]| -> Result<u64> {
            let is_to_come = match (build.stage, &build.after) {
                (Stage::Following, _) => false,
                (_, Some(after)) => is_after.first(&[row_of(entry), after.clone()].concat())?.is_some(),
                (_, None) => true,
            };
            Ok(if is_to_come { hash(entry) } else { 0 })
        };
        // Returns the entry that its row has now.
        let mut put_right = |entry: &[Raw]| -> Result<Option<Entry>> {
            let current = look_up.first(&row_of(entry))?;
            for entry in [entry].into_iter().chain(current.as_deref()) {
                if let Some(stored) = find.first(entry)? {
                    remove.run(&stored)?;
                    build.unmatched = build.unmatched.wrapping_sub(unmatched(&stored)?);
                }
            }
            if let Some(current) = &current {
                add.run(current)?;
                build.unmatched = build.unmatched.wrapping_add(unmatched(current)?);
            }
            Ok(current)
        };
        let two_alike = |entry: &[Raw]| {
            let mut all = Vec::new();
            alike
                .each(&entry[..keys], |other| {
                    all.push(other);
                    Ok(all.len() < 2)
                })
                .map(|_| all)
        };
        while let Some(noted) = next.first(&[])? {
            if allowance.is_spent() {
                return Ok(false);
            }
            allowance.spend(&noted, 8);
            forget.run(&noted[..1])?;
            let Some(entry) = put_right(&noted[1..])?.filter(|_| self.index.is_unique()) else { continue };
            // Either may be of a row that has changed since.
            while let rivals @ [_, _] = &two_alike(&entry)?[..] {
                rivals.iter().try_for_each(|rival| put_right(rival).map(drop))?;
                if two_alike(&entry)? == rivals {
                    return Err(duplicated(
                        SqlError::new(SqlState::UNIQUE_VIOLATION, ""),
                        self.table,
                        self.index,
                    ));
                }
            }
        }
        Ok(true)
    }

    fn attach(&self) -> Result<()> {
        let names = [layout::index(self.index.id), layout::table(self.table), named(self.job, "tree")];
        let definition = self.definition.replacen(&layout::index(0), &names[0], 1);
        let [index, table, tree] = names.each_ref().map(|name| name.trim_matches('"'));
        let update =
            "UPDATE sqlite_schema SET type = 'index', name = ?, tbl_name = ?, sql = ? WHERE name = ?";
        self.connection.edit_schema(|| self.connection.execute(update, [index, table, &definition, tree]))
    }
}
