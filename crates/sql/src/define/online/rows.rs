//! Rows as SQLite has them, and going through a table a slice at a time.

use pages::{Text, heap::may_refuse};
use rusqlite::{
    ToSql, params_from_iter,
    types::{Assign, ValueRef},
};
use serde::{Deserialize, Serialize};
use values::Result;

use crate::{
    bind::STORED,
    catalog::Table,
    sqlite::{Connection, failure, layout},
};

/// The work that a slice may still do, in bytes of rows. Each row counts for some more than it has.
pub struct Allowance(usize);

impl Allowance {
    /// About 20 ms of its database's lock.
    pub const SLICE: Self = Self(1 << 20);
    pub const ENDLESS: Self = Self(usize::MAX);
    const BYTES_PER_ROW: usize = 64;

    pub fn is_spent(&self) -> bool {
        self.0 == 0
    }

    /// For a row that has been looked up or written so many times.
    pub fn spend(&mut self, row: &[Raw], times: usize) {
        let size = |cell: &Raw| match cell {
            Raw::Text(text) => text.len(),
            Raw::Blob(bytes) => bytes.len(),
            Raw::Null | Raw::Integer(_) | Raw::Real(_) => 4,
        };
        self.0 = self.0.saturating_sub(times * (Self::BYTES_PER_ROW + row.iter().map(size).sum::<usize>()));
    }
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub enum Raw {
    Null,
    Integer(i64),
    Real(f64),
    Text(String),
    Blob(Vec<u8>),
}

pub type Entry = Vec<Raw>;

impl ToSql for Raw {
    fn to_sql(&self, target: Assign) -> rusqlite::Result<()> {
        match self {
            Self::Null => target.assign_null(),
            Self::Integer(number) => target.assign_int(*number),
            Self::Real(number) => target.assign_real(*number),
            Self::Text(text) => target.assign_transient_text(text),
            Self::Blob(bytes) => target.assign_transient_blob(bytes),
        }
    }
}

/// A statement that is run for many rows.
pub struct Query<'a>(&'a Connection, Text);

impl<'a> Query<'a> {
    pub fn new(connection: &'a Connection, sql: &str) -> Self {
        Self(connection, crate::sqlite::draft::text(sql))
    }

    /// `visit` says whether to go on. Returns whether the rows have ended.
    pub fn each(&self, inputs: &[Raw], mut visit: impl FnMut(Entry) -> Result<bool>) -> Result<bool> {
        self.each_with(inputs, |row, _| visit(row))
    }

    pub fn each_with(
        &self,
        inputs: &[Raw],
        mut visit: impl FnMut(Entry, &rusqlite::Statement) -> Result<bool>,
    ) -> Result<bool> {
        let mut statement = self.0.prepared(&self.1)?;
        let width = statement.column_count();
        let mut rows = statement.query(params_from_iter(inputs)).map_err(failure)?;
        while let Some(row) = may_refuse(true, || rows.next()).map_err(failure)? {
            account::spend(width)?;
            let cell = |at| {
                Ok(match row.get_ref(at)? {
                    ValueRef::Null => Raw::Null,
                    ValueRef::Integer(number) => Raw::Integer(number),
                    ValueRef::Real(number) => Raw::Real(number),
                    ValueRef::Text(_) => Raw::Text(row.get(at)?),
                    ValueRef::Blob(bytes) => Raw::Blob(bytes.into()),
                })
            };
            if !visit((0..width).map(cell).collect::<rusqlite::Result<_>>().map_err(failure)?, row.as_ref())?
            {
                return Ok(false);
            }
        }
        Ok(true)
    }

    pub fn first(&self, inputs: &[Raw]) -> Result<Option<Entry>> {
        let mut first = None;
        self.each(inputs, |row| Ok(first.replace(row).is_some())).map(|_| first)
    }

    pub fn run(&self, inputs: &[Raw]) -> Result<()> {
        self.0.run(&self.1, params_from_iter(inputs))
    }
}

pub struct Scan<'a> {
    connection: &'a Connection,
    /// It calls the table `t`.
    from: String,
    key: Vec<String>,
    order: String,
    /// As many parameters, which compare as the key does.
    inputs: String,
}

impl<'a> Scan<'a> {
    pub fn new(connection: &'a Connection, table: &Table) -> Self {
        let key = Vec::from_iter(layout::address(table).into_iter().map(|at| STORED.value(table, at)));
        Self {
            connection,
            from: format!("FROM {} t", layout::table(table)),
            order: Vec::from_iter(key.iter().map(|it| it.collated())).join(", "),
            inputs: Vec::from_iter(key.iter().map(|it| layout::collate("?", it.ty))).join(", "),
            key: key.into_iter().map(|it| it.sql).collect(),
        }
    }

    /// Whether all its rows take no longer than a slice does.
    pub fn is_small(&self) -> Result<bool> {
        let rows = Allowance::SLICE.0 / Allowance::BYTES_PER_ROW;
        Ok(Query::new(self.connection, &format!("SELECT 1 {} LIMIT 1 OFFSET {rows}", self.from))
            .first(&[])?
            .is_none())
    }

    /// Gives the outputs of the row that has a key, if it passes the filter.
    pub fn look_up(&self, filter: &str, outputs: &[String]) -> Query<'a> {
        let (outputs, key) = (outputs.join(", "), self.key.join(", "));
        let filter = format!("({key}) = ({}) AND CASE WHEN {filter} THEN 1 END", self.inputs);
        Query::new(self.connection, &format!("SELECT {outputs} {} WHERE {filter}", self.from))
    }

    /// Hands `visit` the outputs of the next rows that pass the filter. Returns whether the table has ended.
    pub fn go_on(
        &self,
        after: &mut Option<Entry>,
        filter: &str,
        outputs: &[String],
        mut visit: impl FnMut(Entry) -> Result<()>,
    ) -> Result<bool> {
        let Self { connection, from, key, order, inputs } = self;
        // The other rows count too, or a filter that few pass would make a slice long.
        let outputs = ["1"].into_iter().chain(outputs.iter().map(String::as_str));
        let outputs = String::from_iter(outputs.map(|it| format!(", CASE WHEN {filter} THEN {it} END")));
        let (width, key) = (key.len(), key.join(", "));
        let onward = if after.is_some() { format!("WHERE ({key}) > ({inputs})") } else { String::new() };
        let query =
            Query::new(connection, &format!("SELECT {key}{outputs} {from} {onward} ORDER BY {order}"));
        let mut left = super::Slice::CHECKED_ROWS;
        query.each(&after.clone().unwrap_or_default(), |mut row| {
            left -= 1;
            let outputs = row.split_off(width + 1);
            if row.pop() != Some(Raw::Null) {
                visit(outputs)?;
            }
            *after = Some(row);
            Ok(left > 0)
        })
    }
}
