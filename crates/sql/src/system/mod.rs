//! What PostgreSQL's clients ask about a database: `pg_catalog`, `information_schema`, and the
//! functions that go with them. All of it is made from the catalog when it is read, and shows that
//! one database only. A client of `postgres` sees its schema `public` under the database's name.

mod activity;
mod alias;
mod bounds;
mod brought;
mod client;
mod databases;
mod depend;
mod describe;
mod foreign;
mod functions;
mod information_schema;
mod locks;
mod objects;
mod partitions;
mod pg_catalog;
mod replication;
mod rights;
pub mod row_types;
mod session;
pub mod spell;
mod table;
pub mod totals;
mod triggers;
mod updatable;
pub mod usage;
mod views;

use std::borrow::Cow;

use catalog::postgres;
use values::Value;

pub use activity::{Activity, HIDDEN_SESSIONS, Occupation, SessionState, Sessions, Signal};
pub use alias::{Alias, class};
pub use brought::IN_STORED_TEXT;
pub use databases::{DatabaseDetails, ListedDatabases};
pub use describe::index_column_names;
pub use functions::{Builtin, NEXT_IDENTITY, builtin, takes_oid};
pub use locks::ListedLock;
pub use postgres::type_named;
pub use session::ListedRole;
pub use table::{SystemColumn, SystemTable, all_of_kind, columns, holds_oid, shelve, table};
pub use updatable::spans_rows;

use crate::{catalog::Id, namespace::SYSTEM_SCHEMAS, sqlite::context::Context};

/// The oid that PostgreSQL gives it.
const ADMINISTRATOR: u32 = 10;

const STEPS_PER_ROW: usize = 50;

/// The values of some columns. The others have their defaults.
type Row = Vec<(&'static str, Value)>;

macro_rules! row {
    ($($column:ident: $value:expr),* $(,)?) => {
        // After a refusal the rest of a table's rows are left empty, which takes next to nothing.
        match account::spend($crate::system::STEPS_PER_ROW) {
            Ok(()) => vec![$((stringify!($column), $crate::system::Datum::datum($value))),*],
            Err(_) => Vec::new(),
        }
    };
}
use row;

/// What can stand in a [`row!`].
trait Datum {
    fn datum(self) -> Value;
}

macro_rules! data {
    ($($type:ty: |$own:ident| $value:expr;)+) => {$(
        impl Datum for $type {
            fn datum(self) -> Value {
                let $own = self;
                $value.into()
            }
        }
    )+};
}

data! {
    values::Interval: |own| own;
    bool: |own| own;
    i32: |own| own;
    i64: |own| own;
    u32: |own| i64::from(own);
    usize: |own| own as i64;
    &str: |own| own;
    &String: |own| own.as_str();
    String: |own| own;
    Cow<'_, str>: |own| own.into_owned();
}

impl<T: Datum> Datum for Option<T> {
    fn datum(self) -> Value {
        self.map_or(Value::Null, Datum::datum)
    }
}

impl<T: Datum> Datum for Vec<T> {
    fn datum(self) -> Value {
        Value::Array(self.into_iter().map(Datum::datum).collect())
    }
}

/// Our part of a table of the catalogs. Its oid and its columns are PostgreSQL's.
pub struct Table {
    /// Several, separated by spaces, if they have the same rows.
    pub name: &'static str,
    /// Each is `name=default`, or `name:type` for a column of our own. Any other column is NULL unless a row gives
    /// it, or zero if it is never NULL.
    columns: &'static str,
    rows: fn(&Context) -> Vec<Row>,
}

/// Each schema's oid and name.
fn namespaces(context: &Context) -> impl Iterator<Item = (Id, Cow<'_, str>)> {
    let schemas =
        context.catalog.all_schemas().filter(|own| !context.is_missing || SYSTEM_SCHEMAS.contains(own));
    schemas.map(|(id, _)| (id, context.schema(id)))
}

/// `server_version_num`
pub const SERVER_VERSION_NUMBER: &str = "150000";

pub fn alias_name(declared: crate::objects::Declared) -> Option<String> {
    postgres::type_name(Alias::of(declared)?.oid()?)
}
