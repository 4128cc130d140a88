//! CREATE INDEX CONCURRENTLY and VALIDATE CONSTRAINT, in steps between which writers go on.
//!
//! The client's node sends the same statement again and again, each time as a [`Slice`]. Those that read the whole table
//! run on a snapshot, take no lock and are never committed. The others are short transactions. How far the *job* has come is
//! stored in the database, in tables that the catalog does not list, so it survives a takeover. Any slice may run twice.
//! Clients see nothing until the last one changes the catalog.

mod index;
mod loading;
mod progress;
mod rows;

use serde::{Deserialize, Serialize};
use values::{Result, SqlError, SqlState, fail};

pub use self::progress::Shown;
use self::{
    index::{Build, Shape},
    rows::{Allowance, Entry, Scan},
};
use super::Definer;
use crate::{
    catalog::{Catalog, Id, Index, Table},
    sqlite::{Connection, failure},
};

/// How the names of all that jobs keep in SQLite begin.
pub const PREFIX: &str = "bucketbound job";
const JOBS: &str = "\"bucketbound jobs\"";
/// A job that has had no slice for so many microseconds is ended by the next write to its table. That outlasts a takeover.
const TERM: i64 = 45_000_000;

/// What one step of a job is to do. Its statement's seed says whose job it is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Slice {
    /// It takes up any job that has the same aim.
    Begin { process: u32 },
    /// On a snapshot, gives a [window](crate::window) of the index's entries that are yet to be loaded.
    Sort { window: u32 },
    /// See [`Statement::load`](crate::Statement::load).
    Load,
    /// All the entries have been loaded. It applies some of the changes since the job began, and gives the name that the index would have.
    CatchUp,
    /// On a snapshot, checks some more rows against the index or the constraint.
    Check,
    /// Shows how many rows have been checked, and that the job is still wanted.
    Report { checked: u64 },
    /// All rows have been checked. Like `CatchUp`, but it changes the catalog if nothing else is left to do.
    Finish,
    /// Clears some of the job away, or of any other that has ended.
    Abandon,
}

impl Slice {
    /// What each but the last [`Slice::Check`] covers.
    pub const CHECKED_ROWS: u64 = 1 << 16;
}

impl crate::Statement {
    /// For a [`Slice::Finish`] that is sent again, and knows its index by the name that a [`Slice::CatchUp`] gave.
    pub fn expect_name(&mut self, caught_up: &crate::Answer) {
        if let Some(name) = caught_up.rows().next().and_then(|row| row.fields().next()) {
            self.arguments.push_parameter(values::Type::Bytea.oid(), crate::Format::Binary, name);
        }
    }

    pub(super) fn expected_name(&self) -> Option<&[u8]> {
        self.arguments.iter().next()?.bytes
    }
}

/// A slice's answer, as its count.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Headway {
    Done,
    /// There is more of the same to do.
    Unfinished,
    /// The next kind of slice may follow.
    Ready,
    /// It is no job, and the statement is to be sent as it came.
    Small,
}

impl Headway {
    pub fn of(answer: &crate::Answer) -> Self {
        [Self::Unfinished, Self::Ready, Self::Small]
            .into_iter()
            .find(|&it| it as u64 == answer.count)
            .unwrap_or(Self::Done)
    }
}

#[derive(Serialize, Deserialize)]
struct Job {
    /// The seed of the statement that began it, and of the one that has it now.
    number: u64,
    worker: u64,
    process: u32,
    table: Id,
    aim: String,
    /// `None` once it is only being cleared away. It has a column of its own, for the triggers' sake.
    #[serde(skip)]
    wanted_until: Option<i64>,
    checked: u64,
    /// Only on a snapshot: the key of the last row that has been checked.
    checked_to: Option<Entry>,
    /// `None` for a validation.
    build: Option<Build>,
}

impl Job {
    fn all(connection: &Connection) -> Result<Vec<Self>> {
        if !has_jobs(connection)? {
            return Ok(Vec::new());
        }
        let mut query = connection.prepare(&format!("SELECT until, job FROM {JOBS}"))?;
        let decode = |(wanted_until, bytes): (_, Vec<u8>)| match postcard::from_bytes(&bytes) {
            Ok(job) => Ok(Self { wanted_until, ..job }),
            Err(_) => fail!(CORRUPT, "the record of an unfinished index or check is damaged"),
        };
        query
            .query_map((), |row| row.try_into())
            .map_err(failure)?
            .map(|it| decode(it.map_err(failure)?))
            .collect()
    }

    fn store(&self, connection: &Connection) -> Result<()> {
        connection.execute_once(&format!(
            "CREATE TABLE IF NOT EXISTS {JOBS} (number INTEGER PRIMARY KEY, until, job)"
        ))?;
        let row = (
            self.number as i64,
            self.wanted_until,
            postcard::to_stdvec(self).expect("plain data serializes"),
        );
        connection.execute(&format!("REPLACE INTO {JOBS} VALUES (?, ?, ?)"), row)
    }

    /// Returns whether nothing is left of it.
    fn clear_away(mut self, connection: &Connection, mut allowance: Allowance) -> Result<bool> {
        self.wanted_until = None;
        if !index::clear_away(connection, self.number, &mut allowance)? {
            return self.store(connection).map(|()| false);
        }
        connection.execute(&format!("DELETE FROM {JOBS} WHERE number = ?"), [self.number as i64])?;
        if Self::all(connection)?.is_empty() {
            connection.execute_once(&format!("DROP TABLE {JOBS}"))?;
        }
        Ok(true)
    }

    fn has_ended(&self, connection: &Connection) -> bool {
        self.wanted_until < Some(now(connection))
    }
}

pub fn has_jobs(connection: &Connection) -> Result<bool> {
    connection.has_object(JOBS)
}

/// As a trigger finds it.
fn now(connection: &Connection) -> i64 {
    let now = values::function("now", &[]).and_then(|now| now.call(&[], &connection.context().env));
    now.map_or(0, |now| now.int())
}

/// Follows any other definition. A job rests on its table, and on the types and functions that it uses, as they were.
pub fn void_disturbed(connection: &Connection, before: &Catalog, after: &Catalog) -> Result<()> {
    for job in Job::all(connection)? {
        let ground = |catalog: &Catalog| {
            let table = catalog.tables.iter().find(|table| table.id == job.table)?;
            // A constraint that is dropped and added again has not been kept meanwhile. One of the same name has another id.
            let constraints = Vec::from_iter(table.constraints().filter(|_| job.build.is_none()));
            postcard::to_stdvec(&(&table.columns, table.primary_key(), constraints, &catalog.defined)).ok()
        };
        if job.has_ended(connection) || ground(before) != ground(after) {
            job.clear_away(connection, Allowance::SLICE)?;
        }
    }
    Ok(())
}

/// It needs no table, since that may have been dropped.
pub fn abandon(connection: &Connection, worker: u64) -> Result<Headway> {
    let is_unwanted = |job: &Job| job.worker == worker || job.has_ended(connection);
    match Job::all(connection)?.into_iter().find(is_unwanted) {
        Some(job) => job.clear_away(connection, Allowance::SLICE).map(|_| Headway::Unfinished),
        None => Ok(Headway::Done),
    }
}

fn disturbed() -> SqlError {
    let message = "the table was altered meanwhile, or this work was taken over or stood still for too long";
    SqlError::new(SqlState::RETRY, message).with_hint("Run it again.")
}

impl Definer<'_> {
    /// Returns whether the index is there now. `definition` is SQLite's, if it keeps the index by itself.
    pub(super) fn build_in_slices(
        &self,
        table: &Table,
        index: &Index,
        definition: Option<String>,
    ) -> Result<bool> {
        let Some(definition) = definition else {
            self.headway.set(Headway::Small);
            return Ok(false);
        };
        let shape = |number| Shape::new(self, table, index, &definition, number);
        let begin = |number| shape(number).begin().map(Some);
        self.run_slice(table, &definition, begin, |job, slice| shape(job.number).advance(job, slice))
    }

    /// Returns whether all rows have been checked. `breaks` is a condition on the row `t`.
    pub(super) fn validate_in_slices(
        &self,
        table: &Table,
        name: &str,
        breaks: &str,
        error: &SqlError,
    ) -> Result<bool> {
        let advance = |job: &mut Job, slice| {
            let scan = Scan::new(self.runner.connection, table);
            Ok(slice != Slice::Check
                || scan.go_on(&mut job.checked_to, breaks, &[], |_| Err(error.clone()))?)
        };
        self.run_slice(table, &format!("{name} {breaks}"), |_| Ok(None), advance)
    }

    /// `advance` says whether the job is [ready](Headway::Ready). Returns whether it has finished.
    fn run_slice(
        &self,
        table: &Table,
        aim: &str,
        begin: impl FnOnce(u64) -> Result<Option<Build>>,
        advance: impl FnOnce(&mut Job, Slice) -> Result<bool>,
    ) -> Result<bool> {
        let (slice, worker) = self.slice.and_then(crate::Statement::slice).expect("it is a slice");
        let (connection, begins) = (self.runner.connection, matches!(slice, Slice::Begin { .. }));
        let is_ours = |job: &Job| {
            (job.table, &*job.aim) == (table.id, aim)
                && job.wanted_until.is_some()
                && (begins || job.worker == worker)
        };
        let mut job = match Job::all(connection)?.into_iter().find(is_ours) {
            Some(job) => job,
            None if !begins => return Err(disturbed()),
            None if Scan::new(connection, table).is_small()? => {
                self.headway.set(Headway::Small);
                return Ok(false);
            }
            None => {
                let (process, wanted_until, checked, checked_to) = Default::default();
                let (table, aim, build) = (table.id, aim.into(), begin(worker)?);
                Job { number: worker, worker, process, table, aim, wanted_until, checked, checked_to, build }
            }
        };
        job.wanted_until = Some(now(connection).saturating_add(TERM)).max(job.wanted_until);
        match slice {
            Slice::Begin { process } => (job.worker, job.process, job.checked) = (worker, process, 0),
            Slice::Report { checked } => job.checked = checked,
            _ => {}
        }
        let is_ready = advance(&mut job, slice)?;
        if is_ready && slice == Slice::Finish {
            return job.clear_away(connection, Allowance::ENDLESS);
        }
        self.headway.set(if is_ready { Headway::Ready } else { Headway::Unfinished });
        job.store(connection).map(|()| false)
    }
}
