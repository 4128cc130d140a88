//! What a running statement shares with the functions that SQLite calls.

use std::{fmt::Write, ops::Range, sync::Arc};

use account::Metered;
use host::Map;
use rusqlite::types::Value as Held;
use values::{Cell, Env, Result, SqlError, Type, Value};

use crate::{Naming, PUBLIC, Reached, Settings, Stop, catalog::Catalog, sequence::Counters};

/// Handling a row ourselves takes about as long as this many of SQLite's steps.
pub const STEPS_PER_ROW: usize = 10;

#[derive(Default)]
pub struct Context {
    pub env: Env,
    pub database: String,
    /// Whether there is no such database, and the statement runs on an empty stand-in.
    pub is_missing: bool,
    pub naming: Naming,
    pub settings: Option<Arc<Settings>>,
    pub databases: Option<Arc<[(String, i32)]>>,
    pub roles: Option<Arc<[(String, bool, i32)]>>,
    pub sessions: Option<Arc<crate::Sessions>>,
    pub catalog: Arc<Catalog>,
    pub counters: Counters,
    pub stop: Option<Stop>,
    pub shelf: Shelf,
    /// Why a callback failed. SQLite would pass on only the message.
    pub error: Option<SqlError>,
}

impl Context {
    /// What the client calls this database, as a schema.
    pub fn schema(&self) -> &str {
        if self.naming.reached == Reached::ByConnection { PUBLIC } else { &self.database }
    }

    /// The database that the client connected to.
    pub fn connected_to(&self) -> &str {
        self.naming.session.as_ref().map_or(&self.database, |session| &session.database)
    }

    /// Whether a schema of this name is this database.
    pub fn is_own_schema(&self, name: &str) -> bool {
        !self.is_missing
            && (name == self.database || (name == PUBLIC && self.connected_to() == self.database))
    }

    /// The schemas of the search path, without this one if it is missing.
    pub fn search_path(&self) -> Vec<&str> {
        let Some(session) = &self.naming.session else { return vec![self.schema()] };
        session
            .path
            .iter()
            .map(String::as_str)
            .filter(|name| !self.is_missing || *name != self.database)
            .collect()
    }

    /// Whether its relations can be named without a qualifier.
    pub fn is_on_path(&self) -> bool {
        self.search_path().into_iter().any(|name| name == self.schema() || self.is_own_schema(name))
    }

    /// A relation's name as the client would have to write it.
    pub fn visible_name(&self, name: &str) -> String {
        let name = values::quote_identifier(name);
        if self.is_on_path() { name } else { format!("{}.{name}", values::quote_identifier(self.schema())) }
    }

    pub fn user(&self) -> &str {
        self.settings.as_ref().map_or("postgres", |settings| &settings.user)
    }

    /// Puts a row on the shelf, and returns its handle.
    pub fn shelve(&mut self, row: impl IntoIterator<Item = Held>) -> Result<usize> {
        let first = *self.shelf.rows.push_mut(self.shelf.cells.len());
        self.shelf.cells.extend(row);
        account::spend(STEPS_PER_ROW + self.shelf.cells.len() - first)?;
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
        self.shelve(cells)
    }
}

/// Rows that we made and that SQLite reads as a table: it walks a JSON list of their handles with
/// `json_each`, and asks for each cell. That one path serves set-returning functions, LATERAL, the
/// system catalogs and WITH members that write.
#[derive(Default)]
pub struct Shelf {
    /// Where each row begins among the cells. Millions of separate rows would take long to free.
    pub rows: Vec<usize>,
    pub cells: Vec<Held>,
    /// The handles of each WITH member's rows.
    pub members: Vec<String>,
    /// Likewise, of each system table that has been read.
    pub system: Vec<(&'static str, Range<usize>)>,
    /// The handle of the value of each subquery that runs only once, by the subquery's key.
    pub kept: Map<String, i64>,
    /// How many calls the statement has made of the functions for advisory locks.
    pub lock_calls: usize,
}

pub fn list(handles: impl IntoIterator<Item = usize>) -> String {
    let mut list = String::from("[");
    for handle in handles.into_iter().metered() {
        let comma = if list.len() > 1 { "," } else { "" };
        write!(list, "{comma}{handle}").expect("a string takes any text");
    }
    list + "]"
}
