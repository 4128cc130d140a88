//! What a role or a database may take of a node.

use std::{io, time::Duration};

use account::{Pool, Refusal};
use pages::Image;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use values::{SqlError, SqlState};

use crate::Stop;

/// Limits in bytes. `None` stands for the node's default. Whatever they say, a database's statements
/// together get no more than its share of the node's [`Pool`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Limits {
    /// `bucketbound.statement_memory`: what one statement holds at once, its result included.
    pub statement_memory: Option<u64>,
    /// The scratch files of one statement's sorts and intermediate tables.
    pub temp_file_limit: Option<u64>,
    /// `bucketbound.max_size`: the database may not grow beyond this. By default there is no limit.
    pub max_size: Option<u64>,
}

impl Limits {
    /// The default of both `statement_memory` and `temp_file_limit`, on a node with this pool.
    pub fn default_bytes(pool: &Pool) -> u64 {
        pool.size_in_bytes() as u64 / 2
    }

    /// A database that is over its size may still change, so long as it does not grow.
    pub(crate) fn check_growth(&self, before: &Image, after: &Image) -> Result<(), Stop> {
        crate::across::shared::check_size(after).map_err(|error| Stop::OverLimit(Box::new(error)))?;
        match self.max_size {
            Some(most) if after.bytes_in_use() > most.max(before.bytes_in_use()) => {
                let message = format!("database size exceeds bucketbound.max_size ({}kB)", most >> 10);
                let error = SqlError::new(SqlState::DISK_FULL, message);
                Err(Stop::OverLimit(Box::new(error.with_hint("Delete some rows, or have the limit raised."))))
            }
            _ => Ok(()),
        }
    }
}

/// How far a run has got, for another thread that holds each statement to its own timeout.
#[derive(Default)]
pub struct Progress(Mutex<(u64, Option<Duration>)>);

impl Progress {
    /// Whatever holds a run up before its first statement begins counts against that statement's `timeout`.
    pub fn new(timeout: Option<Duration>) -> Self {
        Self(Mutex::new((0, timeout)))
    }

    pub(crate) fn begin(&self, timeout: Option<Duration>) {
        let mut current = self.0.lock();
        *current = (current.0 + 1, timeout);
    }

    /// A number that changes with each statement, and the timeout of the one that is running.
    pub fn current(&self) -> (u64, Option<Duration>) {
        *self.0.lock()
    }
}

pub fn timed_out() -> SqlError {
    SqlError::new(SqlState::CANCELED, "canceling statement due to statement timeout")
}

/// For a transaction whose pages come to more than [`pages::MAX_WRITTEN_BYTES`].
pub fn writes_too_much() -> SqlError {
    let message = format!("transaction writes over {} MiB", pages::MAX_WRITTEN_BYTES >> 20);
    SqlError::new(SqlState::LIMIT_EXCEEDED, message)
        .with_halt(values::Halt::WritesTooMuch)
        .with_hint("Work in batches, with LIMIT or a range of keys.")
}

/// For an index or a rebuilt table that has outgrown its room.
pub fn builds_too_much() -> SqlError {
    SqlError::new(
        SqlState::DISK_FULL,
        "the database would exceed bucketbound.max_size, or five times its size",
    )
}

/// For the sort of an index, which goes to the cache's disk.
pub fn cannot_sort(error: &io::Error) -> SqlError {
    match error.kind() {
        io::ErrorKind::QuotaExceeded => SqlError::new(
            SqlState::CONFIGURATION_LIMIT_EXCEEDED,
            "temporary file size exceeds temp_file_limit",
        ),
        // The disk has lost what it was given. Another try keeps in memory whatever it does not take.
        _ => SqlError::new(SqlState::RETRY, format!("could not use a temporary file: {error}")),
    }
}

/// Whether a temporary file, in memory or on disk, has failed or has had no room.
pub fn is_from_sorting(error: &SqlError) -> bool {
    [SqlState::CONFIGURATION_LIMIT_EXCEEDED, SqlState::RETRY].contains(&error.state)
        && error.message.contains("temporary file")
}

impl From<Refusal> for Stop {
    fn from(refusal: Refusal) -> Self {
        match refusal {
            Refusal::Stopped => Self::Canceled,
            Refusal::Budget => Self::OverBudget,
            _ => Self::OverLimit(Box::new(SqlError::from(refusal))),
        }
    }
}
