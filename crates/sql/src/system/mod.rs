//! What PostgreSQL's clients ask about a database: `pg_catalog`, `information_schema`, and the
//! functions that go with them. All of it is made from the catalog when it is read, and shows that
//! one database only. A client of `postgres` sees its schema `public` under the database's name.

mod activity;
mod bounds;
mod describe;
mod functions;
mod information_schema;
mod pg_catalog;
pub mod spell;
mod updatable;

use std::{borrow::Cow, ops::Range};

use values::{Result, Type, Typmod, Value};

pub use activity::{Activity, SessionState, Sessions, Signal};
pub use describe::index_column_names;
pub use functions::{Alias, Builtin, builtin, class};

use crate::{
    catalog::{Id, Name},
    namespace::{INFORMATION_SCHEMA_ID, SYSTEM_SCHEMAS},
    sqlite::context::Context,
};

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

pub struct Table {
    pub name: &'static str,
    /// Each is `name:type`, or `name:type=default`. Without a default it is NULL.
    columns: &'static str,
    rows: fn(&Context) -> Vec<Row>,
}

impl Table {
    fn definitions(&self) -> impl Iterator<Item = (&'static str, Type, Option<&'static str>)> {
        self.columns.split_whitespace().map(|column| {
            let (column, default) =
                column.split_once('=').map_or((column, None), |(column, default)| (column, Some(default)));
            let (name, ty) = column.split_once(':').expect("a column has a type");
            (
                name,
                Type::from_name(
                    &ty.replace("byte", "\"char\"")
                        .replace("vector", "[]")
                        .replace("view", "")
                        .replace("yesno", "varchar"),
                )
                .expect("a type that we know"),
                default,
            )
        })
    }

    /// The column, if any, that holds a view's oid and stands for its definition. That is spelt only if it
    /// is read, since it may be refused.
    pub fn view_definition(&self) -> Option<usize> {
        self.columns.split_whitespace().position(|column| column.contains(":view"))
    }

    pub fn columns(&self) -> impl Iterator<Item = (&'static str, Type, Typmod, Option<Alias>)> {
        let marks = self.columns.split_whitespace().map(|column| {
            let typmod =
                Type::Varchar.typmod(&[3]).ok().filter(|_| column.contains(":yesno")).unwrap_or(Typmod::NONE);
            (typmod, column.ends_with("vector").then_some(Alias::Vector))
        });
        self.definitions().zip(marks).map(|((name, ty, _), (typmod, alias))| (name, ty, typmod, alias))
    }
}

/// Each schema's oid and name.
fn namespaces(context: &Context) -> impl Iterator<Item = (Id, Cow<'_, str>)> {
    let schemas =
        context.catalog.all_schemas().filter(|own| !context.is_missing || SYSTEM_SCHEMAS.contains(own));
    schemas.map(|(id, _)| (id, context.schema(id)))
}

/// As in PostgreSQL, `pg_catalog` is searched before the database's own tables.
pub fn table(Name { schema, name }: &Name, path: &[Id]) -> Option<&'static Table> {
    let among = |tables: &'static [Table]| tables.iter().find(|table| table.name == name);
    match schema.as_deref() {
        None if path.first() == Some(&INFORMATION_SCHEMA_ID) => {
            among(pg_catalog::TABLES).or(among(information_schema::TABLES))
        }
        None | Some("pg_catalog") => among(pg_catalog::TABLES),
        Some("information_schema") => among(information_schema::TABLES),
        Some(_) => None,
    }
}

/// Puts a table's rows on the shelf, unless the statement has already.
pub fn shelve(name: &str, context: &mut Context) -> Result<Range<usize>> {
    if let Some((_, handles)) = context.shelf.system.iter().find(|(own, _)| *own == name) {
        return Ok(handles.clone());
    }
    // The session supplies these, and only to a statement that names them itself.
    if (name == "pg_database" && context.databases.is_none())
        || (name == "pg_roles" && context.roles.is_none())
    {
        return Err(values::SqlError::unsupported(
            format_args!("a view of {name}"),
            "Name it in the query itself.",
        ));
    }
    let table =
        table(&Name::plain(name), &[INFORMATION_SCHEMA_ID]).expect("plans name only tables that exist");
    if table.name == activity::TABLE.name {
        activity::sessions(context)?;
    }
    let types: Vec<_> = table.columns().map(|(_, ty, ..)| ty).collect();
    let default = |(_, ty, text): (_, Type, Option<&str>)| {
        text.map_or(Ok(Value::Null), |text| ty.parse_text(text, &context.env))
    };
    let defaults = table.definitions().map(default).collect::<Result<Vec<_>>>()?;
    let names: Vec<_> = table.columns().map(|(name, ..)| name).collect();
    let first = context.shelf.rows.len();
    for given in (table.rows)(context) {
        let mut row = defaults.clone();
        for (column, value) in given {
            row[names.iter().position(|own| *own == column).expect("a row has only its table's columns")] =
                value;
        }
        context.shelve_values(&types, &row)?;
    }
    let handles = first..context.shelf.rows.len();
    context.shelf.system.push((table.name, handles.clone()));
    Ok(handles)
}
