//! PostgreSQL's dialect, typed and translated to run on SQLite.
#![allow(unused_variables)]

mod answer;
pub mod scan;
mod sequence;
mod statement;

use std::sync::{Arc, atomic::AtomicBool};

use pages::{Image, Miss, OnMiss, PageError};
use values::SqlError;

pub use answer::{Answer, Column, Command, Description, Object, Row};
pub use sequence::Shortage;
pub use statement::{Argument, Arguments, Effect, Format, Formats, Settings, Source, Statement};

pub struct RunOptions<'a> {
    /// The database's name, for error messages and `current_database()`.
    pub database: &'a str,
    /// Whether these statements end their transaction, so that deferred constraints are due.
    pub last: bool,
    /// Stop with [`Stop::OverBudget`] after about this many SQLite VM steps (some 20 ns each).
    pub budget: Option<u64>,
    pub on_miss: OnMiss,
    /// Polled while running. Once set, the run stops with [`Stop::Canceled`].
    pub cancel: Option<Arc<AtomicBool>>,
}

/// What running statements on an image gave.
pub struct Run {
    /// One for each statement before the first that failed.
    pub answers: Vec<Answer>,
    /// The image after all of them, or the first error. A deferred constraint's error comes after
    /// the last answer.
    pub result: Result<Image, SqlError>,
}

/// Why a run has no result yet. None of these says anything about the data.
#[derive(Debug)]
pub enum Stop {
    Miss(Miss),
    Unreadable(PageError),
    OverBudget,
    Canceled,
    /// The statement at this index needs a grant.
    Short(usize, Shortage),
}

/// Runs statements on images. Holds the plans and SQLite connections that databases with the same
/// schema share. Nothing in it belongs to one database, and no result depends on what it caches.
#[derive(Default)]
pub struct Engine;

impl Engine {
    /// An empty image is a database that does not exist, except for `postgres`, which always does.
    pub fn run(&self, image: &Image, statements: &[&Statement], options: &RunOptions) -> Result<Run, Stop> {
        todo!()
    }
    pub fn describe(
        &self,
        image: &Image,
        statement: &Statement,
        options: &RunOptions,
    ) -> Result<Result<Description, SqlError>, Stop> {
        todo!()
    }
}

/// Equal for two images only if their schemas are. Reads nothing but the header.
pub fn schema_fingerprint(image: &Image) -> u64 {
    todo!()
}
