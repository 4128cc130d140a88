//! CREATE INDEX CONCURRENTLY and VALIDATE CONSTRAINT, as a series of short transactions between which writers go on.
//!
//! The client's node sends the same statement again and again, each time as a [`Slice`]. How far the *job* has come is
//! stored in the database, in tables that the catalog does not list. So it survives a takeover, and a slice that runs
//! twice only does more of the work. Clients see nothing until the last slice changes the catalog.

mod index;
mod rows;

use serde::{Deserialize, Serialize};
use values::{Result, SqlError, SqlState, fail};

use self::{
    index::{Build, Shape},
    rows::{Allowance, Entry, Query, Scan},
};
use super::Definer;
use crate::{
    catalog::{Catalog, Id, Index, Table},
    sqlite::{Connection, failure, layout},
};

/// How the names of all that jobs keep in SQLite begin.
pub const PREFIX: &str = "bucketbound job";
const JOBS: &str = "\"bucketbound jobs\"";
/// A job whose node has died can be taken up again for so many microseconds. Any definition then clears it away.
const KEPT_FOR: i64 = 3_600_000_000;

/// What one transaction of a job is to do. Its statement's seed says whose job it is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Slice {
    /// It takes up any job that has the same aim.
    Begin,
    Continue,
    /// Like `Continue`, but it changes the catalog if nothing else is left to do.
    Finish,
    Abandon,
}

/// A slice's answer, as its count.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Headway {
    Done,
    Unfinished,
    /// Only [`Slice::Finish`] is left.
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
    table: Id,
    aim: String,
    worked_at: i64,
    /// It is only being cleared away.
    is_void: bool,
    work: Work,
}

#[derive(Serialize, Deserialize)]
enum Work {
    /// With the key of the last row that has been checked.
    Validation(Option<Entry>),
    Index(Build),
}

impl Job {
    fn all(connection: &Connection) -> Result<Vec<Self>> {
        if !connection.has_object(JOBS)? {
            return Ok(Vec::new());
        }
        let mut query = connection.prepare(&format!("SELECT job FROM {JOBS}"))?;
        let decode = |bytes: Vec<u8>| {
            postcard::from_bytes(&bytes)
                .or_else(|_| fail!(CORRUPT, "the record of an unfinished index or check is damaged"))
        };
        query
            .query_map((), |row| row.get(0))
            .map_err(failure)?
            .map(|it| decode(it.map_err(failure)?))
            .collect()
    }

    fn store(&self, connection: &Connection) -> Result<()> {
        connection
            .execute_once(&format!("CREATE TABLE IF NOT EXISTS {JOBS} (number INTEGER PRIMARY KEY, job)"))?;
        let encoded = postcard::to_stdvec(self).expect("plain data serializes");
        connection.execute(&format!("REPLACE INTO {JOBS} VALUES (?, ?)"), (self.number as i64, encoded))
    }

    /// Returns whether nothing is left of it.
    fn clear_away(mut self, connection: &Connection, mut allowance: Allowance) -> Result<bool> {
        self.is_void = true;
        if !index::clear_away(connection, self.number, &mut allowance)? {
            return self.store(connection).map(|()| false);
        }
        connection.execute(&format!("DELETE FROM {JOBS} WHERE number = ?"), [self.number as i64])?;
        if Self::all(connection)?.is_empty() {
            connection.execute_once(&format!("DROP TABLE {JOBS}"))?;
        }
        Ok(true)
    }
}

/// Follows any other definition. A job rests on its table, and on the types and functions that it uses, as they were.
pub fn void_disturbed(connection: &Connection, before: &Catalog, after: &Catalog) -> Result<()> {
    let now = connection.context().env.transaction_time;
    for job in Job::all(connection)? {
        let ground = |catalog: &Catalog| {
            let table = catalog.tables.iter().find(|table| table.id == job.table)?;
            // A constraint that is dropped and added again has not been kept meanwhile. One of the same name has another id.
            let constraints =
                Vec::from_iter(table.constraints().filter(|_| matches!(job.work, Work::Validation(_))));
            postcard::to_stdvec(&(&table.columns, table.primary_key(), constraints, &catalog.defined)).ok()
        };
        if now.saturating_sub(job.worked_at) > KEPT_FOR {
            job.clear_away(connection, Allowance::ENDLESS)?;
        } else if ground(before) != ground(after) {
            job.clear_away(connection, Allowance::SLICE)?;
        }
    }
    Ok(())
}

/// It needs no table, since that may have been dropped.
pub fn abandon(connection: &Connection, worker: u64) -> Result<Headway> {
    let Some(job) = Job::all(connection)?.into_iter().find(|job| job.worker == worker) else {
        return Ok(Headway::Done);
    };
    Ok(if job.clear_away(connection, Allowance::SLICE)? { Headway::Done } else { Headway::Unfinished })
}

fn disturbed() -> SqlError {
    let message = "the table was altered meanwhile, or another session has taken this work over";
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
        let begin = |number| shape(number).begin().map(Work::Index);
        self.run_slice(table, &definition, begin, |job, finishes| {
            let (Work::Index(build), shape) = (&mut job.work, shape(job.number)) else {
                return Err(disturbed());
            };
            shape.advance(build, finishes)
        })
    }

    /// Returns whether all rows have been checked. `breaks` is a condition on the row `t`.
    pub(super) fn validate_in_slices(
        &self,
        table: &Table,
        name: &str,
        breaks: &str,
        error: &SqlError,
    ) -> Result<bool> {
        let (connection, scan) = (self.runner.connection, Scan::new(self.runner.connection, table));
        // A row that gets another key may move behind the scan, and a foreign key that stays as it is is not checked then.
        let begin = |job| {
            let key = Vec::from_iter(layout::locator(table).into_iter().map(|at| layout::column(table, at)));
            let columns = Vec::from_iter((0..key.len()).map(|at| format!("c{at}"))).join(", ");
            let ([trigger, moved], name) =
                (["UPDATE", "changed"].map(|it| index::named(job, it)), layout::table(table));
            let (of, new) = (key.join(", "), key.join(", new."));
            connection.execute_once(&format!(
                "CREATE TABLE {moved} ({columns});
                 CREATE TRIGGER {trigger} AFTER UPDATE OF {of}, rowid ON {name} BEGIN INSERT INTO {moved} VALUES (new.{new}); END"
))?;
            Ok(Work::Validation(None))
        };
        self.run_slice(table, &format!("{name} {breaks}"), begin, |job, _| {
            let Work::Validation(after) = &mut job.work else { return Err(disturbed()) };
            let (moved, allowance) = (index::named(job.number, "changed"), &mut { Allowance::SLICE });
            let next = Query::new(
                connection,
                &format!("DELETE FROM {moved} WHERE rowid = (SELECT min(rowid) FROM {moved}) RETURNING *"),
            );
            let broken = scan.look_up(breaks, &["1".into()]);
            while let Some(key) = next.first(&[])? {
                broken.first(&key)?.map_or(Ok(()), |_| Err(error.clone()))?;
                allowance.spend(&key, 4);
                if allowance.is_spent() {
                    return Ok(false);
                }
            }
            scan.go_on(after, breaks, &[], allowance, |_| Err(error.clone()))
        })
    }

    /// `advance` is told whether to finish if it can, and says whether it could. Returns whether it did.
    fn run_slice(
        &self,
        table: &Table,
        aim: &str,
        begin: impl FnOnce(u64) -> Result<Work>,
        advance: impl FnOnce(&mut Job, bool) -> Result<bool>,
    ) -> Result<bool> {
        let ((slice, worker), connection) = (self.slice.expect("it is a slice"), self.runner.connection);
        let worked_at = connection.context().env.transaction_time;
        let is_ours = |job: &Job| {
            (job.table, &*job.aim, job.is_void) == (table.id, aim, false)
                && (slice == Slice::Begin || job.worker == worker)
        };
        let mut job = match (Job::all(connection)?.into_iter().find(is_ours), slice) {
            (Some(job), _) => Job { worker, worked_at, ..job },
            (None, Slice::Begin) if Scan::new(connection, table).is_small()? => {
                self.headway.set(Headway::Small);
                return Ok(false);
            }
            (None, Slice::Begin) => {
                let (aim, work) = (aim.into(), begin(worker)?);
                Job { number: worker, worker, table: table.id, aim, worked_at, is_void: false, work }
            }
            (None, _) => return Err(disturbed()),
        };
        // Whatever copies the table leaves the copy without our triggers.
        if !index::is_watching(connection, job.number)? {
            return Err(disturbed());
        }
        let is_ready = slice != Slice::Begin && advance(&mut job, slice == Slice::Finish)?;
        if is_ready && slice == Slice::Finish {
            return job.clear_away(connection, Allowance::ENDLESS);
        }
        self.headway.set(if is_ready { Headway::Ready } else { Headway::Unfinished });
        job.store(connection).map(|()| false)
    }
}
