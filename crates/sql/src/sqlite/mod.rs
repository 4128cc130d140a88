//! A SQLite connection that speaks our values and calls our functions.

mod callbacks;
mod columns;
pub mod context;
pub mod draft;
pub mod estimates;
pub mod heap;
pub mod layout;
pub mod moving;
mod parsed;
pub mod savepoint;

use std::sync::Arc;

use pages::{Prepared, Text, heap::may_refuse};
use parking_lot::{Mutex, MutexGuard};
use rusqlite::{
    ErrorCode, ToSql,
    config::DbConfig,
    limits::Limit,
    types::{Assign, ValueRef},
};
use values::{Cell, Collation, Result, SqlError, SqlState, Type, Value, fail};

pub use callbacks::{giving_new_values, names};
use context::Context;

use crate::{limits, syntax};

const MAX_VALUE_BYTES: i32 = 256 << 20;

pub struct Connection {
    pub file: pages::Connection,
    context: Arc<Mutex<Context>>,
    begin: Text,
    commit: Text,
}

impl Connection {
    pub fn open() -> Result<Self> {
        let mut file = pages::Connection::open().map_err(failure)?;
        let context = Arc::default();
        file.configure(|sqlite| configure(sqlite, &context)).map_err(failure)?;
        Ok(Self { file, context, begin: Text::new("BEGIN"), commit: Text::new("COMMIT") })
    }

    pub fn sqlite(&self) -> &rusqlite::Connection {
        self.file.sqlite()
    }

    /// Must not be held while SQLite runs, since its callbacks take it.
    pub fn context(&self) -> MutexGuard<'_, Context> {
        self.context.lock()
    }

    /// For SQL that is not on every transaction's path.
    pub fn prepare(&self, sql: &str) -> Result<Prepared<'_>> {
        self.prepared(&draft::text(sql))
    }

    pub fn prepared(&self, text: &Text) -> Result<Prepared<'_>> {
        may_refuse(true, || self.file.prepare(text)).map_err(failure)
    }

    /// Runs a statement that is worth keeping prepared.
    pub fn execute(&self, sql: &str, parameters: impl rusqlite::Params) -> Result<()> {
        self.run(&draft::text(sql), parameters)
    }

    pub fn run(&self, text: &Text, parameters: impl rusqlite::Params) -> Result<()> {
        let mut statement = self.prepared(text)?;
        may_refuse(true, || statement.execute(parameters)).map(drop).map_err(failure)
    }

    pub fn begin(&self) -> Result<()> {
        self.run(&self.begin, ())
    }

    pub fn commit(&self) -> Result<()> {
        self.run(&self.commit, ())
    }

    pub fn execute_once(&self, sql: &str) -> Result<()> {
        may_refuse(true, || self.sqlite().execute_batch(&draft::spelt_out(sql))).map_err(failure)
    }

    /// For work that must not go on with [stand-ins](pages::Connection::scout) for missing pages. Nobody sees the error.
    pub fn stop_if_doomed(&self) -> Result<()> {
        if self.file.is_doomed() {
            fail!(CANCELED, "the run lacks pages");
        }
        Ok(())
    }

    /// Fails if a collation has, after which nothing that SQLite has found or stored can be believed.
    pub fn check_order(&self) -> Result<()> {
        let disorder = self.context().shelf.disorder.take();
        // It also fails when the statement is stopped, which is then the error to report.
        disorder.map_or(Ok(()), |error| account::spend(0).map_err(SqlError::from).and(Err(error)))
    }

    /// Comes before any change to SQLite's schema.
    pub fn begin_defining(&self) -> Result<()> {
        // Definitions are cached, and must not be made from stand-in pages.
        self.stop_if_doomed().map(|()| self.file.scout(false))
    }

    /// Gives the table or index that is created next a root page that does not depend on the data, so that databases
    /// still share connections after a migration. The commit is only to a private image, which an error discards.
    pub fn offer_root(&self) -> Result<()> {
        self.execute_once("COMMIT")?;
        self.file.offer_root();
        self.execute_once("BEGIN")
    }

    /// Whether a statement is planned again when its arguments are bound. That is how SQLite sees that
    /// `state = ?` fits a partial index, but it also parses every `LIMIT ?` again on every run.
    pub fn set_replanning(&self, replans: bool) -> Result<()> {
        self.sqlite()
            .set_db_config(DbConfig::SQLITE_DBCONFIG_ENABLE_QPSG, !replans)
            .map(drop)
            .map_err(failure)
    }

    /// Whether there is a table, an index or a trigger of this quoted name.
    pub fn has_object(&self, name: &str) -> Result<bool> {
        self.prepare("SELECT 1 FROM sqlite_schema WHERE name = ?")?
            .exists([name.trim_matches('"')])
            .map_err(failure)
    }

    /// Under it the table has no indexes, and its key may hold NULLs. It lasts until SQLite next reads the schema.
    pub fn give_second_name(&self, table: &str, second: &str) -> Result<()> {
        let (root, definition): (u32, String) = self
            .prepare("SELECT rootpage, sql FROM sqlite_schema WHERE name = ?")?
            .query_row([table.trim_matches('"')], |row| row.try_into())
            .map_err(failure)?;
        self.file.lay_table_over(root, &definition.replacen(table, second, 1)).map_err(failure)
    }

    /// For a change that SQLite has no statement for.
    pub fn edit_schema(&self, edit: impl FnOnce() -> Result<()>) -> Result<()> {
        self.execute_once("PRAGMA writable_schema = ON")?;
        let edited = edit();
        account::unstoppable(|| self.execute_once("PRAGMA writable_schema = RESET")).and(edited)
    }

    /// Makes it as good as new, for a file of any schema.
    pub fn forget_schema(&self) -> Result<()> {
        self.file.forget_statements();
        self.execute_once("PRAGMA writable_schema = RESET")
    }
}

pub fn configure(sqlite: &mut rusqlite::Connection, context: &Arc<Mutex<Context>>) -> rusqlite::Result<()> {
    sqlite.set_limit(Limit::SQLITE_LIMIT_LENGTH, MAX_VALUE_BYTES)?;
    for option in [
        DbConfig::SQLITE_DBCONFIG_DQS_DML,
        DbConfig::SQLITE_DBCONFIG_DQS_DDL,
        DbConfig::SQLITE_DBCONFIG_ENABLE_FKEY,
    ] {
        sqlite.set_db_config(option, false)?;
    }
    rusqlite::vtab::series::load_module(sqlite)?;
    for collation in Collation::all() {
        // A collation cannot tell SQLite to stop, so its error waits for the statement's end.
        let context = context.clone();
        pages::add_collation(sqlite, &collation.name(), move |left, right| {
            collation.compare(left, right).unwrap_or_else(|cause| {
                let error =
                    SqlError::new(SqlState::CORRUPT, "a value that was to be compared cannot be read");
                // Two rows may have no order.
                let is_own = collation.is_of_rows()
                    && [SqlState::DATATYPE_MISMATCH, SqlState::UNDEFINED_FUNCTION, SqlState::NOT_SUPPORTED]
                        .contains(&cause.state);
                context.lock().shelf.disorder.get_or_insert(if is_own {
                    cause
                } else {
                    error.with_detail(cause.message)
                });
                std::cmp::Ordering::Equal
            })
        })?;
    }
    callbacks::register(sqlite, context)
}

/// What SQLite's error means to a client. If one of our callbacks failed, the context has the cause.
pub fn failure(error: rusqlite::Error) -> SqlError {
    let message = match &error {
        rusqlite::Error::SqlInputError { msg, .. } => msg.clone(),
        other => other.to_string(),
    };
    let state = match error.sqlite_error_code() {
        // Uniqueness is the only constraint that SQLite keeps.
        Some(ErrorCode::ConstraintViolation) => SqlState::UNIQUE_VIOLATION,
        Some(ErrorCode::DatabaseCorrupt | ErrorCode::NotADatabase) => SqlState::CORRUPT,
        // There is no disk: the page store has refused.
        Some(ErrorCode::DiskFull) => return limits::writes_too_much(),
        Some(ErrorCode::TooBig | ErrorCode::OutOfMemory) => SqlState::LIMIT_EXCEEDED,
        Some(ErrorCode::Unknown) | None
            if ["too large", "Recursion limit"].iter().any(|it| message.contains(it)) =>
        {
            return syntax::too_deep();
        }
        Some(ErrorCode::Unknown) | None => {
            return SqlError::unsupported("a statement of this shape", "Try writing it more simply.")
                .with_detail(format!("SQLite said: {message}"));
        }
        Some(ErrorCode::OperationAborted) => {
            let what = "undoing a function's writes in the middle of a query, in a transaction that has changed definitions,";
            return SqlError::unsupported(what, "Commit the definitions first.");
        }
        Some(_) => SqlState::INTERNAL,
    };
    SqlError::new(state, message)
}

/// A value on its way into SQLite.
pub struct Bound<V>(pub Type, pub V);

impl<V: std::borrow::Borrow<Value>> ToSql for Bound<V> {
    fn to_sql(&self, target: Assign) -> rusqlite::Result<()> {
        let cell = match self.1.borrow() {
            Value::Int(number) => return target.assign_int(*number),
            Value::Float(number) if !number.is_nan() => return target.assign_real(*number),
            Value::Numeric(number) if let Some(text) = number.spell_short(&mut [0; _]) => {
                return target.assign_transient_text(text);
            }
            plain @ (Value::Null | Value::Bool(_) | Value::Text(_) | Value::Bytes(_)) => {
                self.0.to_cell(plain)
            }
            // For a callback's result, rusqlite calls this straight from C and catches nothing.
            other => account::contain(|| self.0.to_cell(other)).unwrap_or(Cell::Null),
        };
        match cell {
            Cell::Null => target.assign_null(),
            Cell::Integer(number) => target.assign_int(number),
            Cell::Real(number) => target.assign_real(number),
            Cell::Text(text) => target.assign_transient_text(text),
            Cell::Blob(bytes) => target.assign_transient_blob(bytes),
        }
    }
}

/// A value on its way out of SQLite.
#[inline(always)]
pub fn read(ty: Type, cell: ValueRef) -> Result<Value> {
    match cell {
        ValueRef::Integer(number) if ty != Type::Bool && ty.is_stored_as_integer() => Ok(Value::Int(number)),
        ValueRef::Real(number) if matches!(ty, Type::Float8) => Ok(Value::Float(number)),
        _ => read_any(ty, cell),
    }
}

fn read_any(ty: Type, cell: ValueRef) -> Result<Value> {
    if let (Type::Numeric, ValueRef::Text(text)) = (ty, cell)
        && let Some(amount) = values::Numeric::parse_short(text)
    {
        return Ok(Value::Numeric(amount));
    }
    if let ValueRef::Text(bytes) | ValueRef::Blob(bytes) = cell {
        account::afford(bytes.len())?;
    }
    ty.from_cell(self::cell(cell)?)
}

#[inline]
pub fn cell(cell: ValueRef) -> Result<Cell> {
    Ok(match cell {
        ValueRef::Null => Cell::Null,
        ValueRef::Integer(number) => Cell::Integer(number),
        ValueRef::Real(number) => Cell::Real(number),
        ValueRef::Text(bytes) if let Ok(text) = str::from_utf8(bytes) => Cell::Text(text.into()),
        ValueRef::Text(_) => fail!(CORRUPT, "stored text is not UTF-8"),
        ValueRef::Blob(bytes) => Cell::Blob(bytes),
    })
}
