//! PostgreSQL's dialect, typed and translated to run on SQLite.
#![allow(unused_variables)]

use std::sync::{Arc, atomic::AtomicBool};

use pages::{Image, Miss, OnMiss, PageError};
use serde::{Deserialize, Serialize};
use values::SqlError;

/// One statement with its arguments, as it travels to its database's owner. It holds everything
/// that its answer depends on besides the image (the time, a seed for `random()`, session
/// settings), so running it again on the same image gives the same answer and the same bytes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Statement;

impl Statement {
    /// False only if it cannot change the database. Such statements run without a lock.
    pub fn may_write(&self) -> bool {
        todo!()
    }
    /// CREATE DATABASE: the one statement that claims a shard that has never had a lease.
    pub fn creates_database(&self) -> bool {
        todo!()
    }
    /// Adds the values that [`Shortage::reservation`] returned to those it will draw from.
    pub fn grant(&mut self, shortage: &Shortage, reserved: &Answer) {
        todo!()
    }
    /// From now on it takes sequence values only from grants, so that a replay draws the same ones.
    pub fn draw_only_grants(&mut self) {
        todo!()
    }
}

/// A statement's result: its command tag, columns and rows.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Answer;

impl Answer {
    /// A strong digest of all that the client is told.
    pub fn digest(&self) -> [u8; 16] {
        todo!()
    }
    /// Whether it is only a write's non-zero row count.
    pub fn is_nonzero_count(&self) -> bool {
        todo!()
    }
}

/// The types of a statement's parameters and result columns.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Description;

/// A sequence of which a statement needs more values than it was granted.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Shortage;

impl Shortage {
    /// A statement, to be committed on its own, that takes the values from the sequence.
    pub fn reservation(&self) -> Statement {
        todo!()
    }
}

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
