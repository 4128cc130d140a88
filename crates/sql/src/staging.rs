//! The rows of a COPY that is too large to hold in memory.
//!
//! Its session commits them as they arrive, still as the client wrote them, into a [temporary table](crate::temporary)
//! that nobody else reads. One statement then copies them from there, so the COPY is as atomic as any other. That
//! statement [may build](Statement::may_build), and so its new pages need not fit in memory either. If the session
//! dies first, the rows go as its other temporary tables do.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use values::{Result, SqlError, SqlState, Type, Value};

use crate::{
    Arguments, Effect, Format, Naming, Settings, Statement,
    advisory::Hold,
    bind::{Place, finish},
    catalog::{Catalog, Relation},
    plan::Sql,
    run::{Inputs, Runner},
    sqlite::layout,
};

/// Its statements may all be repeated, and may take effect late, without harm.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Staging {
    /// Tells the table from those of the session's other COPYs.
    token: u64,
    batches: u32,
    bytes: u64,
    fields: u64,
}

impl Staging {
    pub fn new(token: u64) -> Self {
        Self { token, batches: 0, bytes: 0, fields: 0 }
    }

    pub(crate) fn fields(self) -> u64 {
        self.fields
    }

    fn name(self) -> String {
        format!("bucketbound_copy_{}", self.token)
    }

    fn statement(hold: Hold, template: String, arguments: Arguments) -> Statement {
        Statement {
            settings: Some(Arc::new(Settings {
                temporary: Some(hold),
                expects_hold: true,
                ..Settings::default()
            })),
            naming: Naming { sees_schemas: true, ..Naming::default() },
            ..Statement::new(template.into(), arguments, Effect::Write)
        }
    }

    pub fn create(self, hold: Hold) -> Statement {
        let template =
            format!("CREATE TABLE IF NOT EXISTS pg_temp.{} (n int8 PRIMARY KEY, fields bytea)", self.name());
        Self::statement(hold, template, Arguments::default())
    }

    /// Sets aside the fields of the next few rows.
    pub fn append(&mut self, hold: Hold, fields: &Arguments) -> Statement {
        let mut arguments = Arguments::with_capacity(fields.size_in_bytes() + 32);
        arguments.push_number(&self.batches.to_string());
        arguments.push_parameter(Type::Bytea.oid(), Format::Binary, Some(fields.as_bytes()));
        (self.batches, self.bytes) = (self.batches + 1, self.bytes + fields.size_in_bytes() as u64);
        self.fields += fields.iter().count() as u64;
        let template = format!("INSERT INTO pg_temp.{} VALUES ($1, $2) ON CONFLICT DO NOTHING", self.name());
        Self::statement(hold, template, arguments)
    }

    pub fn discard(self, hold: Hold) -> Statement {
        Self::statement(hold, format!("DROP TABLE IF EXISTS pg_temp.{}", self.name()), Arguments::default())
    }

    pub(crate) fn batches(self, runner: Runner, catalog: &Catalog) -> Result<Batches> {
        let schema = runner.connection.context().temporary_schema();
        let Some(Relation::Table(table)) = schema.and_then(|schema| catalog.find_in(schema, &self.name()))
        else {
            return Err(Batches::lost());
        };
        let (name, number) = (layout::table(table), Place::Input(0).value(table, 0).sql);
        let query = finish(&format!("SELECT n, fields FROM {name} WHERE n >= {number} ORDER BY n"));
        Ok(Batches { staging: self, query, count: 0, bytes: 0 })
    }
}

/// Reads back the fields that were set aside.
pub(crate) struct Batches {
    staging: Staging,
    query: Sql,
    count: u32,
    bytes: u64,
}

impl Batches {
    pub fn lost() -> SqlError {
        SqlError::new(SqlState::RETRY, "the rows of this COPY were dropped before it ended")
    }

    pub fn rewind(&mut self) {
        (self.count, self.bytes) = (0, 0);
    }

    /// Fails unless they are all there, and whole.
    pub fn next(&mut self, runner: Runner) -> Result<Option<Vec<u8>>> {
        let number = [Value::from(i64::from(self.count))];
        match runner.first(&self.query, Inputs::of(&number), &[Type::Int8, Type::Bytea])?.as_deref_mut() {
            Some([own, Value::Bytes(fields)]) if *own == number[0] => {
                (self.count, self.bytes) = (self.count + 1, self.bytes + fields.len() as u64);
                Ok(Some(std::mem::take(fields)))
            }
            None if (self.count, self.bytes) == (self.staging.batches, self.staging.bytes) => Ok(None),
            _ => Err(Self::lost()),
        }
    }
}
