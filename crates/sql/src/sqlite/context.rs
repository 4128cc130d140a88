//! What a running statement shares with the functions that SQLite calls.

use std::{fmt::Write, ops::Range, sync::Arc};

use rusqlite::types::Value as Held;
use values::{Cell, Env, Result, SqlError, SqlState, Type, Value};

use crate::{Settings, Stop, catalog::Catalog, sequence::Counters};

/// The most that one statement may hold in rows at once, its result included.
const MAX_HELD_BYTES: usize = 256 << 20;
/// Handling a row ourselves takes about as long as this many of SQLite's steps.
const STEPS_PER_ROW: usize = 10;

#[derive(Default)]
pub struct Context {
    pub env: Env,
    pub database: String,
    pub settings: Option<Arc<Settings>>,
    pub databases: Option<Arc<[String]>>,
    pub roles: Option<Arc<[(String, bool)]>>,
    pub sessions: Option<Arc<crate::Sessions>>,
    pub catalog: Arc<Catalog>,
    pub counters: Counters,
    pub stop: Option<Stop>,
    pub shelf: Shelf,
    /// Why a callback failed. SQLite would pass on only the message.
    pub error: Option<SqlError>,
}

impl Context {
    pub fn user(&self) -> &str {
        self.settings.as_ref().map_or("postgres", |settings| &settings.user)
    }

    /// Accounts for a row that stays in memory until the statement ends.
    pub fn hold(&mut self, bytes: usize) -> Result<()> {
        account::spend(STEPS_PER_ROW + bytes / account::BYTES_PER_STEP)?;
        self.shelf.bytes += bytes;
        if self.shelf.bytes > MAX_HELD_BYTES {
            let message = format!("statement needs over {} MiB for its rows", MAX_HELD_BYTES >> 20);
            let error = SqlError::new(SqlState::LIMIT_EXCEEDED, message);
            return Err(error.with_hint("Work in batches, with LIMIT or a range of keys."));
        }
        Ok(())
    }

    /// Puts a row on the shelf, and returns its handle.
    pub fn shelve(&mut self, row: Vec<Held>) -> Result<usize> {
        let heap = |cell: &Held| match cell {
            Held::Text(text) => text.len(),
            Held::Blob(bytes) => bytes.len(),
            _ => 0,
        };
        self.hold(32 + row.iter().map(|cell| size_of::<Held>() + heap(cell)).sum::<usize>())?;
        self.shelf.rows.push(row);
        Ok(self.shelf.rows.len() - 1)
    }

    pub fn shelve_values(&mut self, types: &[Type], row: &[Value]) -> Result<usize> {
        let cells = types.iter().zip(row).map(|(ty, value)| match ty.to_cell(value) {
            Cell::Null => Held::Null,
            Cell::Integer(number) => Held::Integer(number),
            Cell::Real(number) => Held::Real(number),
            Cell::Text(text) => Held::Text(text.into()),
            Cell::Blob(bytes) => Held::Blob(bytes.into()),
        });
        self.shelve(cells.collect())
    }
}

/// Rows that we made and that SQLite reads as a table: it walks a JSON list of their handles with
/// `json_each`, and asks for each cell. That one path serves set-returning functions, LATERAL, the
/// system catalogs and WITH members that write.
#[derive(Default)]
pub struct Shelf {
    pub rows: Vec<Vec<Held>>,
    /// The handles of each WITH member's rows.
    pub members: Vec<String>,
    /// Likewise, of each system table that has been read.
    pub system: Vec<(&'static str, Range<usize>)>,
    bytes: usize,
}

impl Shelf {
    /// An empty one, for a statement whose run already holds so many bytes of answers.
    pub fn after(bytes: usize) -> Self {
        Self { bytes, ..Self::default() }
    }
}

pub fn list(handles: impl IntoIterator<Item = usize>) -> String {
    let mut list = String::from("[");
    for handle in handles {
        let comma = if list.len() > 1 { "," } else { "" };
        write!(list, "{comma}{handle}").expect("a string takes any text");
    }
    list + "]"
}
