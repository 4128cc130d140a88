//! What `pg_stat_progress_create_index` shows of a job.

use values::Result;

use super::Job;
use crate::{catalog::Id, sqlite::Connection};

pub struct Shown {
    pub process: u32,
    pub table: Id,
    pub command: &'static str,
    /// PostgreSQL's name for the nearest of its own.
    pub phase: &'static str,
    pub rows_done: u64,
    /// Zero until it is known.
    pub rows: u64,
}

impl Shown {
    pub fn all(connection: &Connection) -> Result<Vec<Self>> {
        let show = |job: Job| {
            let (process, table, checked, build) = (job.process, job.table, job.checked, job.build);
            let command = if build.is_some() { "CREATE INDEX CONCURRENTLY" } else { "VALIDATE CONSTRAINT" };
            let (phase, rows_done) =
                match build.as_ref().filter(|build| !build.is_loaded).map(|it| it.mark.count) {
                    Some(0) => ("building index: scanning table", 0),
                    Some(count) => ("building index: loading tuples in tree", count),
                    None => ("index validation: scanning table", checked),
                };
            let rows =
                build.map(|build| build.mark.rows).filter(|&rows| rows > 0).map_or(0, |it| it.max(rows_done));
            Self { process, table, command, phase, rows_done, rows }
        };
        Ok(Job::all(connection)?.into_iter().filter(|job| !job.has_ended(connection)).map(show).collect())
    }
}
