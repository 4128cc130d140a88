//! What a running statement shares with the functions that SQLite calls.

use std::{fmt::Write, ops::Range, sync::Arc};

use account::Metered;
use rusqlite::types::Value as Held;
use values::{Cell, Env, Result, SqlError, Type, Value};

use crate::{Settings, Stop, catalog::Catalog, sequence::Counters};

/// Handling a row ourselves takes about as long as this many of SQLite's steps.
pub const STEPS_PER_ROW: usize = 10;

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

    /// Puts a row on the shelf, and returns its handle.
    pub fn shelve(&mut self, row: Vec<Held>) -> Result<usize> {
        account::spend(STEPS_PER_ROW + row.len())?;
        self.shelf.rows.push(row);
        Ok(self.shelf.rows.len() - 1)
    }

    pub fn shelve_values(&mut self, types: &[Type], row: &[Value]) -> Result<usize> {
        account::afford(row.iter().map(Value::size).sum())?;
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
}

pub fn list(handles: impl IntoIterator<Item = usize>) -> String {
    let mut list = String::from("[");
    for handle in handles.into_iter().metered() {
        let comma = if list.len() > 1 { "," } else { "" };
        write!(list, "{comma}{handle}").expect("a string takes any text");
    }
    list + "]"
}
