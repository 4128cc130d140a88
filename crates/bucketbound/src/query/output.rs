//! Rows as CSV or JSON, held back in bounded memory until their database's turn.

use std::{
    collections::BTreeSet,
    io::{self, BufWriter, Seek, Write},
};

use tempfile::SpooledTempFile;
use tokio_postgres::SimpleQueryMessage;

use crate::client::printable;

/// A longer result waits in a temporary file. A thousand may be waiting, which makes 64 MB.
const IN_MEMORY: usize = 64 << 10;
const FIRST_COLUMN: &str = "database";

#[derive(Clone, Copy)]
pub enum Format {
    Csv,
    Json,
}

/// One database's rows, ready to print.
pub struct Spool {
    database: String,
    format: Format,
    columns: Vec<String>,
    rows: io::Result<BufWriter<SpooledTempFile>>,
}

impl Spool {
    pub fn new(database: &str, format: Format) -> Self {
        let rows = Ok(BufWriter::new(SpooledTempFile::new(IN_MEMORY)));
        Self { database: database.into(), format, columns: Vec::new(), rows }
    }

    pub fn name_columns<'a>(&mut self, names: impl Iterator<Item = &'a str>) {
        self.columns = [FIRST_COLUMN].into_iter().chain(names).map(String::from).collect();
    }

    pub fn add<'a>(&mut self, values: impl Iterator<Item = Option<&'a str>>) {
        let Ok(out) = &mut self.rows else { return };
        let values =
            [Some(&*self.database)].into_iter().chain(values.map(|it| it.map(|text| -> &str { text })));
        let written = match self.format {
            Format::Csv => write_csv(out, values),
            Format::Json => write_json(out, self.columns.iter().map(String::as_str).zip(values)),
        };
        written.unwrap_or_else(|error| self.rows = Err(error));
    }
}

impl Extend<SimpleQueryMessage> for Spool {
    fn extend<T: IntoIterator<Item = SimpleQueryMessage>>(&mut self, messages: T) {
        for message in messages {
            match message {
                SimpleQueryMessage::RowDescription(columns) => {
                    self.name_columns(columns.iter().map(|column| column.name()));
                }
                SimpleQueryMessage::Row(row) => {
                    self.add((0..row.len()).map(|at| row.try_get(at).ok().flatten()))
                }
                _ => {}
            }
        }
    }
}

pub struct Printer<W> {
    out: W,
    format: Format,
    /// The first database that answered, and its columns.
    first: Option<(String, Vec<String>)>,
}

impl<W: Write> Printer<W> {
    pub fn new(out: W, format: Format) -> Self {
        Self { out, format, first: None }
    }

    /// Refuses rows that would stand under the wrong headings, as those of `SELECT *` may in mid-migration.
    /// Also those in which one JSON key would hide another.
    pub fn admit(&self, spool: Spool) -> Result<Spool, String> {
        let mut seen = BTreeSet::new();
        if let (Format::Json, Some(name)) =
            (self.format, spool.columns.iter().find(|&name| !seen.insert(name)))
        {
            return Err(printable(&format!(
                "\"{name}\" would be in each object twice: rename the column with AS"
            )));
        }
        match (&spool.rows, &self.first) {
            (Err(error), _) => Err(format!("cannot keep its rows in a temporary file: {error}")),
            (_, Some((first, columns))) if *columns != spool.columns => {
                let [theirs, firsts] = [&spool.columns, columns].map(|columns| columns[1..].join(", "));
                Err(printable(&format!("its columns are ({theirs}), but those of {first} are ({firsts})")))
            }
            _ => Ok(spool),
        }
    }

    pub fn print(&mut self, spool: Spool) -> io::Result<()> {
        if let (None, Format::Csv) = (&self.first, self.format) {
            write_csv(&mut self.out, spool.columns.iter().map(|name| Some(&**name)))?;
        }
        self.first.get_or_insert((spool.database, spool.columns));
        let mut rows = spool.rows?.into_inner()?;
        rows.rewind()?;
        io::copy(&mut rows, &mut self.out)?;
        self.out.flush()
    }
}

/// As PostgreSQL's COPY writes it: NULL is nothing, and an empty string is a pair of quotes.
fn write_csv<'a>(out: &mut impl Write, values: impl Iterator<Item = Option<&'a str>>) -> io::Result<()> {
    for (column, value) in values.enumerate() {
        out.write_all(if column == 0 { b"" } else { b"," })?;
        match value {
            Some(text) if text.is_empty() || text.contains([',', '"', '\n', '\r']) => {
                write!(out, "\"{}\"", text.replace('"', "\"\""))?;
            }
            text => out.write_all(text.unwrap_or_default().as_bytes())?,
        }
    }
    out.write_all(b"\n")
}

/// Every value is a string or null, so that no reader rounds money to a float.
fn write_json<'a>(
    out: &mut impl Write,
    fields: impl Iterator<Item = (&'a str, Option<&'a str>)>,
) -> io::Result<()> {
    serde::Serializer::collect_map(&mut serde_json::Serializer::new(&mut *out), fields)?;
    out.write_all(b"\n")
}
