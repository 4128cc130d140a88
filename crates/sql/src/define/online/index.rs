//! Building an index a slice at a time, while its table is written.
//!
//! From the start, SQLite's own triggers note the *entries* of each row that changes, so no way of writing is missed.
//! The entries of a snapshot are sorted and [loaded](super::loading) into a *tree*, whose pages are so written only once.
//! The notes are then applied in order, and the tree is compared with the table. At last it is renamed
//! into an index. Until then SQLite takes it for a table, which has the same records.

use serde::{Deserialize, Serialize};
use values::{Result, SqlError, SqlState, fail};

use super::{
    JOBS, Job, PREFIX, Slice, disturbed,
    loading::Mark,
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

/// About 100 ms of the database's lock.
const MOST_FREE_NOTES: i64 = 20_000;
/// Each note may change another leaf, and writers wait while those are uploaded.
const WRITES_PER_NOTE: usize = 12;
/// A full leaf and its neighbours, and one to spare.
const PAGES_PER_NOTE: usize = 4;

pub fn named(job: u64, part: &str) -> String {
    format!("\"{PREFIX} {job} {part}\"")
}

#[derive(Serialize, Deserialize)]
pub struct Build {
    /// For each field of an entry, the position of its column if it is one, and its collation and direction.
    pub fields: Vec<(Option<usize>, String)>,
    /// All entries up to it are in the tree.
    pub mark: Mark,
    pub is_loaded: bool,
    /// The rowid of the newest note that the last slice left, or zero.
    newest_note: Option<i64>,
    /// How many came between the last two slices.
    arrivals: i64,
    /// Only on a snapshot: the sum of the hashes of the entries of the rows that have been checked.
    sum: u64,
}

fn hash(entry: &[Raw]) -> u64 {
    xxhash_rust::xxh3::xxh3_64(&postcard::to_stdvec(entry).expect("plain data serializes"))
}

pub fn list(count: usize, item: impl Fn(usize) -> String) -> String {
    Vec::from_iter((0..count).map(item)).join(", ")
}

/// A table's key cannot be NULL, and an index's can. So the tree is used under a second name, which allows that.
pub fn open_tree(connection: &Connection, job: u64) -> Result<String> {
    let (stored, open) = (named(job, "tree"), named(job, "open tree"));
    if connection.sqlite().prepare(&format!("SELECT 1 FROM {open}")).is_ok() {
        return Ok(open);
    }
    connection.give_second_name(&stored, &open).map(|()| open)
}

/// Deletes a table's first rows. Returns whether none is left.
fn empty(connection: &Connection, table: &str, allowance: &mut Allowance) -> Result<bool> {
    let mut count = 0;
    let is_all = Query::new(connection, &format!("SELECT * FROM {table}")).each(&[], |row| {
        count += 1;
        allowance.spend(&row, 1);
        Ok(!allowance.is_spent())
    })?;
    let first = format!("WHERE rowid IN (SELECT rowid FROM {table} LIMIT {count})");
    connection
        .execute_once(&format!("DELETE FROM {table} {}", if is_all { "" } else { &first }))
        .map(|()| is_all)
}

/// Returns whether nothing is left of it.
pub fn clear_away(connection: &Connection, job: u64, allowance: &mut Allowance) -> Result<bool> {
    connection.file.note_deletion();
    let drop = |kind, part| connection.execute_once(&format!("DROP {kind} IF EXISTS {}", named(job, part)));
    TRIGGERS.iter().try_for_each(|(event, _)| drop("TRIGGER", event))?;
    let changed = named(job, "changed");
    if connection.has_object(&changed)? && !empty(connection, &changed, allowance)? {
        return Ok(false);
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
    ["changed", "tree"].into_iter().try_for_each(|part| drop("TABLE", part)).map(|()| true)
}

/// That so many of an entry's first fields are as the parameters.
fn equal(count: usize, operator: &str) -> String {
    Vec::from_iter((0..count).map(|at| format!("c{at} {operator} ?"))).join(" AND ")
}

/// The index that a job builds.
pub struct Shape<'a> {
    definer: &'a Definer<'a>,
    pub connection: &'a Connection,
    pub table: &'a Table,
    index: &'a Index,
    /// With [`layout::index`] of 0 for its name.
    definition: &'a str,
    pub job: u64,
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
                if column == -1 { Some(layout::address(self.table)[0]) } else { column.try_into().ok() };
            Ok((position, format!("COLLATE \"{collation}\"{}", if is_descending { " DESC" } else { "" })))
        };
        let mut describe =
            self.connection.sqlite().prepare(&format!("PRAGMA index_xinfo({index})")).map_err(failure)?;
        let fields = describe.query_map((), field).and_then(Iterator::collect).map_err(failure)?;
        self.connection.execute_once(&format!("DROP TABLE {twin}")).map(|()| fields)
    }

    /// Whether the row at this place has an entry, and its fields.
    pub fn entry(&self, build: &Build, place: Place) -> Result<(String, Vec<String>)> {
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
        let build = Build {
            fields: self.fields()?,
            mark: Mark::default(),
            is_loaded: false,
            newest_note: None,
            arrivals: 0,
            sum: 0,
        };
        let [tree, changed] = ["tree", "changed"].map(|it| named(self.job, it));
        let order = list(build.fields.len(), |at| format!("c{at} {}", build.fields[at].1));
        let columns = order.replace(" DESC", "");
        self.connection.offer_root()?;
        self.connection.execute_once(&format!(
            "CREATE TABLE {tree} ({columns}, PRIMARY KEY ({order})) WITHOUT ROWID; CREATE TABLE {changed} (is_new, {columns})"
        ))?;
        let (now, job) = (self.definer.binder().function("now", Vec::new())?.sql, self.job as i64);
        let (table, address) = (layout::table(self.table), layout::address(self.table));
        let read =
            (0..self.table.columns.len()).filter(|at| self.index.mentions(*at) || address.contains(at));
        let read =
            Vec::from_iter(read.map(|at| layout::column(self.table, at)).chain(["rowid".into()])).join(", ");
        for (event, versions) in TRIGGERS {
            // A job that nobody wants any more must neither grow, nor fail writes in its expressions.
            let mut notes = format!("UPDATE {JOBS} SET until = NULL WHERE number = {job} AND until < {now};");
            for version in versions {
                let (filter, fields) = self.entry(&build, Place::Source(version))?;
                let is_new = u8::from(*version == "new");
                let wanted = format!("number = {job} AND CASE WHEN until NOT NULL THEN {filter} END");
                notes += &format!(
                    "INSERT INTO {changed} SELECT {is_new}, {} FROM {JOBS} WHERE {wanted};",
                    fields.join(", ")
                );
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

    /// Does one slice. Returns whether the next kind may follow.
    pub(super) fn advance(&self, job: &mut Job, slice: Slice) -> Result<bool> {
        // Whatever copies the table leaves the copy without our triggers.
        let is_watching = self.connection.has_object(&named(self.job, "UPDATE"))?;
        let build = job.build.as_mut().filter(|_| is_watching).ok_or_else(disturbed)?;
        let (scan, statement) =
            (Scan::new(self.connection, self.table), self.definer.slice.expect("it is a slice"));
        match slice {
            Slice::Sort { window } => self.definer.of_slice.set(Some(self.sort(build, job.worker, window)?)),
            // One that comes late could bring back an entry that has been put right.
            Slice::Load if !build.is_loaded => self.load(build, statement)?,
            Slice::CatchUp => {
                build.is_loaded = true;
                return self.catch_up(build, &scan, Allowance::SLICE);
            }
            Slice::Check => {
                self.catch_up(build, &scan, Allowance::ENDLESS)?;
                let (filter, fields) = self.entry(build, STORED)?;
                let has_ended = scan.go_on(&mut job.checked_to, &filter, &fields, |entry| {
                    build.sum = build.sum.wrapping_add(hash(&entry));
                    Ok(())
                })?;
                return if has_ended { self.check_tree(build).map(|()| true) } else { Ok(false) };
            }
            Slice::Finish if self.catch_up(build, &scan, Allowance::SLICE)? => self.attach()?,
            Slice::Finish => return Ok(false),
            _ => {}
        }
        Ok(build.is_loaded)
    }

    /// Fails unless it has just the entries that the table's rows have, and they are unique if they must be.
    fn check_tree(&self, build: &Build) -> Result<()> {
        let (tree, keys, mut sum) = (open_tree(self.connection, self.job)?, self.index.keys.len(), 0_u64);
        self.query(&format!("SELECT * FROM {tree}")).each(&[], |entry| {
            sum = sum.wrapping_add(hash(&entry));
            Ok(true)
        })?;
        if sum != build.sum {
            fail!(
                INTERNAL,
                "index \"{}\" did not come out like its table, and was not created",
                self.index.name
            );
        }
        let is_whole = String::from_iter((0..keys).map(|at| format!(" AND typeof(c{at}) <> 'null'")));
        let [key, order] =
            [list(keys, |at| format!("c{at}")), list(keys, |at| format!("c{at} {}", build.fields[at].1))];
        let twice =
            format!("SELECT 1 FROM {tree} GROUP BY {key} HAVING count(*) > 1{is_whole} ORDER BY {order}");
        if self.index.is_unique() && self.query(&twice).first(&[])?.is_some() {
            Err(self.duplicated())
        } else {
            Ok(())
        }
    }

    fn duplicated(&self) -> SqlError {
        duplicated(SqlError::new(SqlState::UNIQUE_VIOLATION, ""), self.table, self.index)
    }

    /// Applies notes, and returns whether none is left. It seldom reads the table, whose rows may have left the caches.
    fn catch_up(&self, build: &mut Build, scan: &Scan, mut allowance: Allowance) -> Result<bool> {
        let (changed, tree) = (named(self.job, "changed"), open_tree(self.connection, self.job)?);
        let ((filter, fields), keys) = (self.entry(build, STORED)?, self.index.keys.len());
        let (look_up, same) = (scan.look_up(&filter, &fields), equal(fields.len(), "IS"));
        let [notes, forget, find, remove, add, alike] = [
            format!("SELECT rowid, * FROM {changed}"),
            format!("DELETE FROM {changed} WHERE rowid <= ?"),
            format!("SELECT 1 FROM {tree} WHERE {same}"),
            format!("DELETE FROM {tree} WHERE {same}"),
            format!("INSERT INTO {tree} VALUES ({})", list(fields.len(), |_| "?".into())),
            format!("SELECT * FROM {tree} WHERE {}", equal(keys, "=")),
        ]
        .map(|sql| self.query(&sql));
        let field_of = |column| build.fields.iter().position(|(position, _)| *position == Some(column));
        let address = Vec::from_iter(layout::address(self.table).into_iter().filter_map(field_of));
        let row_of = |entry: &[Raw]| Vec::from_iter(address.iter().map(|&at| entry[at].clone()));
        let put = |entry: &[Raw]| remove.run(entry).and_then(|()| add.run(entry));
        let put_right = |entry: &[Raw]| -> Result<()> {
            remove.run(entry)?;
            look_up.first(&row_of(entry))?.map_or(Ok(()), |current| put(&current))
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
        let newest_note = || {
            let mut query = self.connection.prepare(&format!("SELECT max(rowid) FROM {changed}"))?;
            query.query_row((), |row| row.get::<_, Option<i64>>(0)).map_err(failure)
        };
        let apply = |note: &Entry| {
            let (is_new, entry) = (note[1] == Raw::Integer(1), &note[2..]);
            if is_new { put(entry) } else { remove.run(entry) }?;
            // Either may be of a row that has changed since, or was loaded from a later snapshot.
            while is_new
                && self.index.is_unique()
                && let rivals @ [_, _] = &two_alike(entry)?[..]
            {
                rivals.iter().try_for_each(|rival| put_right(rival))?;
                if two_alike(entry)? == rivals {
                    return Err(self.duplicated());
                }
            }
            Ok(())
        };
        // As many as come between two slices are free, so that it gains on the busiest writers. That is an earlier count, so
        // that the run under the lock takes the very notes whose pages its rehearsal has fetched.
        let arrivals = newest_note()?.zip(build.newest_note).map_or(0, |(now, then)| now - then);
        let (mut free, mut taken) =
            (std::mem::replace(&mut build.arrivals, arrivals).min(MOST_FREE_NOTES), Vec::new());
        notes.each(&[], |note| {
            free -= 1;
            allowance.spend(&note[2..], if free < 0 { WRITES_PER_NOTE } else { 0 });
            taken.push(note);
            Ok(!allowance.is_spent())
        })?;
        self.apply_all(&taken, |note| find.first(&note[2..]).is_ok(), apply)?;
        taken.last().map_or(Ok(()), |last| forget.run(&last[..1]))?;
        build.newest_note = newest_note()?.or(Some(0));
        Ok(build.newest_note == Some(0))
    }

    /// Once one has had to wait for its leaf, those of the rest are fetched together.
    fn apply_all(
        &self,
        mut notes: &[Entry],
        has_its_pages: impl Fn(&Entry) -> bool,
        apply: impl Fn(&Entry) -> Result<()>,
    ) -> Result<()> {
        let file = &self.connection.file;
        while file.waits() == 0
            && let Some(note) = notes.split_off_first()
        {
            apply(note)?;
        }
        notes.chunks((file.read_ahead_allowance() / PAGES_PER_NOTE).max(64)).try_for_each(|notes| {
            let mut lacking = Vec::from_iter(notes);
            let apply = || {
                self.connection.context().error = None;
                notes.iter().try_for_each(&apply)
            };
            file.fetch_for(|| lacking.retain(|note| !has_its_pages(note)), apply).map_err(failure)?
        })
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
