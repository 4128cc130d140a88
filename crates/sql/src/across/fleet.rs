//! A *fleet table* stands for one table of every database whose name matches.
//!
//! The catalog keeps it as a view without a query. A statement that reads one is [split](super::Spread) like any other, and
//! its part becomes a [`Gather`], which each owner carries out on its own databases.

use std::{borrow::Cow, sync::Arc};

use bytes::Bytes;
use pages::Image;
use serde::{Deserialize, Serialize};
use values::{Result, SqlError, Type, Typmod, fail, quote_identifier as quote};

use super::header::{Attribute, Header};
use crate::{
    ALWAYS_THERE, Answer, Argument, Arguments, Column, Command, Engine, PUBLIC, RunOptions, Statement, Stop,
    catalog::{Catalog, Name, Relation, View},
    feed::Patterns,
};

/// The one foreign server, and its wrapper.
pub const SERVER: &str = "fleet";
/// The column that says which database a row is from.
pub const DATABASE: &str = "database";

const MISPLACED: &str = "a fleet table in this place is not supported";

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fleet {
    /// With `*` and `?`.
    pub databases: Vec<String>,
    schema: String,
    table: String,
    /// A database that lacks a column gives NULL for it, and one that lacks the table gives no rows.
    excuses_absence: bool,
}

/// What each owner is to do for a fleet table. Each statement's first two arguments are a header, and the rows or the name of the
/// database that it reads.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Gather {
    pub databases: Vec<String>,
    pub except: Arc<str>,
    /// Gives those of some databases' names that the statement's conditions let through.
    pub names: Option<Statement>,
    /// Runs on each database.
    pub part: Statement,
    /// Makes fewer rows of several parts', or of its own. Any may stand for those that it was made of.
    pub merge: Option<Statement>,
    pub most_bytes: usize,
    /// The part is a client's own query, and each database gives one row: its name, and its whole answer as JSON.
    /// Format 14 has no room for this, so it travels as the kind of request.
    #[serde(skip)]
    pub keeps_answers: bool,
}

/// Only a session can read one, so this becomes a question if that may be asked.
pub(crate) fn misplaced() -> SqlError {
    let hint = "Only a client's own query can read one, outside views, functions and definitions, and nothing can write one.";
    SqlError::unsupported("a fleet table in this place", hint)
}

pub(crate) fn is_misplaced(error: &SqlError) -> bool {
    error.message == MISPLACED
}

/// Whether a column of the first type can be read as one of the second, whatever it holds.
fn widens(own: &Attribute, wanted: &Attribute) -> bool {
    use Type::*;
    let whole_digits = |it: &Attribute| Typmod(it.modifier).precision() - Typmod(it.modifier).scale();
    match (own.ty(), wanted.ty()) {
        (Int2 | Int4 | Int8, Numeric) if wanted.modifier != -1 => {
            whole_digits(wanted) >= [5, 10, 19][own.ty().length().ilog2() as usize - 1]
                && Typmod(wanted.modifier).scale() >= 0
        }
        (Numeric, Numeric) if own.modifier != -1 && wanted.modifier != -1 => {
            whole_digits(wanted) >= whole_digits(own)
                && Typmod(wanted.modifier).scale() >= Typmod(own.modifier).scale()
        }
        (ty, _) if wanted.modifier != -1 => {
            ty == wanted.ty() && Typmod(wanted.modifier).admits(Typmod(own.modifier), ty)
        }
        (Int2, Int4) | (Int2 | Int4, Int8) | (Int2 | Int4 | Int8, Numeric) => true,
        (Varchar, Text) | (Text, Varchar) => true,
        (own, wanted) => own == wanted,
    }
}

impl Attribute {
    /// An owner of an earlier format refuses it.
    fn collate_clause(&self) -> String {
        self.collation
            .as_ref()
            .filter(|_| pages::active_format() >= 15)
            .map_or(String::new(), |name| format!(" COLLATE {}", quote(name)))
    }

    pub(crate) fn type_name(&self) -> String {
        match self.ty() {
            // Without a length, these are not what their names in SQL stand for.
            Type::Bpchar if self.modifier == -1 => "bpchar".into(),
            Type::Array(Type::Bpchar) if self.modifier == -1 => "bpchar[]".into(),
            ty => ty.format(Typmod(self.modifier)),
        }
    }
}

impl Fleet {
    pub(super) fn of(view: &View) -> Option<Self> {
        Some(Self {
            databases: view.option("databases")?.split(',').map(|it| it.trim().into()).collect(),
            schema: view.option("schema_name").unwrap_or(PUBLIC).into(),
            table: view.option("table_name").unwrap_or(&view.name).into(),
            excuses_absence: view.option("missing") == Some("null"),
        })
    }

    /// The query that gives one database's share of these columns. That database's name is the second argument.
    pub(crate) fn query(&self, columns: &[Attribute], catalog: &Catalog) -> Result<String> {
        let name = Name { schema: Some(self.schema.clone()), name: self.table.clone() };
        let table = match catalog.find(&name, &[]) {
            Some(Relation::Table(table)) => Some(table),
            None if self.excuses_absence => None,
            None => fail!(UNDEFINED_TABLE, "there is no table \"{name}\""),
            // Its code would be run by whoever reads all merchants.
            Some(_) => fail!(WRONG_OBJECT_TYPE, "\"{}\" is not a table", self.table),
        };
        let output = |wanted: &Attribute| {
            let (name, ty) = (quote(&wanted.name), wanted.type_name());
            let own = table.and_then(|table| table.live_columns().find(|it| it.1.name == wanted.name));
            Ok(match own.map(|(_, column)| (Attribute::of(column), column.domain)) {
                _ if wanted.name == DATABASE => format!("$2::{ty} AS {name}"),
                // This database may lack the extension too.
                None if self.excuses_absence && wanted.ty() == Type::Citext => {
                    format!("NULL::text AS {name}")
                }
                None if self.excuses_absence => format!("NULL::{ty} AS {name}"),
                None => fail!(
                    UNDEFINED_COLUMN,
                    "column \"{}\" of relation \"{}\" does not exist",
                    wanted.name,
                    self.table
                ),
                Some((own, None)) if (own.oid, own.modifier) == (wanted.oid, wanted.modifier) => name,
                Some((own, _)) if widens(&own, wanted) => format!("{}::{ty} AS {name}", own.output()),
                Some((own, _)) => fail!(
                    DATATYPE_MISMATCH,
                    "column \"{}\" is of type {}, but the fleet table has it as {ty}",
                    wanted.name,
                    own.type_name()
                ),
            })
        };
        let outputs = columns.iter().map(output).collect::<Result<Vec<_>>>()?.join(", ");
        Ok(match table {
            Some(_) => format!("SELECT {outputs} FROM {}.{}", quote(&self.schema), quote(&self.table)),
            None => format!("SELECT {outputs} WHERE false"),
        })
    }
}

impl Header {
    /// For IMPORT FOREIGN SCHEMA. `options` are as they are written.
    pub fn definition(&self, schema: &str, options: &str) -> String {
        let own = self.columns.iter().filter(|it| it.name != DATABASE);
        let columns = String::from_iter(
            own.map(|it| format!(", {} {}{}", quote(&it.name), it.type_name(), it.collate_clause())),
        );
        let (schema, name) = (quote(schema), quote(&self.name));
        format!(
            "CREATE FOREIGN TABLE {schema}.{name} ({DATABASE} name{columns}) SERVER {SERVER} OPTIONS ({options})"
        )
    }
}

/// An error is as final as a limit's, since nothing compares these answers.
fn answer(
    engine: &Engine,
    image: &Image,
    statement: &Statement,
    options: &RunOptions,
) -> Result<Answer, Stop> {
    let mut run = engine.run(image, &[statement], options)?;
    run.result.map_err(|error| Stop::OverLimit(error.into()))?;
    Ok(run.answers.swap_remove(0))
}

/// With this for its second argument.
fn given(statement: &Statement, ty: Type, bytes: &[u8]) -> Statement {
    let (mut statement, mut arguments) = (statement.clone(), Arguments::default());
    for (at, argument) in statement.arguments.iter().enumerate() {
        arguments.push(if at == 1 {
            Argument { oid: ty.oid(), bytes: Some(bytes), ..argument }
        } else {
            argument
        });
    }
    statement.arguments = arguments;
    statement
}

fn over(engine: &Engine, statement: &Statement, rows: &[u8], options: &RunOptions) -> Result<Answer, Stop> {
    let options = RunOptions {
        database: ALWAYS_THERE,
        cancel: options.cancel.clone(),
        locking: Default::default(),
        ..*options
    };
    answer(engine, &Image::empty(), &given(statement, Type::Bytea, rows), &options)
}

/// An array of arrays of text, of which the first has the columns' names.
fn as_json(answer: &Answer) -> Vec<u8> {
    let names = answer.columns.iter().flat_map(|all| all.iter()).map(|it| Some(Cow::from(&*it.name)));
    let rows = answer.rows().map(|row| row.fields().map(|it| it.map(String::from_utf8_lossy)).collect());
    // A row at a time: together they would take ten times the answer's size.
    let mut json = serde_json::Serializer::new(Vec::new());
    serde::Serializer::collect_seq(&mut json, [Vec::from_iter(names)].into_iter().chain(rows))
        .expect("text serializes");
    json.into_inner()
}

impl Answer {
    /// Of the rows that were gathered with [`Gather::keeps_answers`].
    pub fn of_each(rows: Bytes) -> Self {
        let all =
            Self { rows, columns: Some(Gather::columns_of_each()), ..Self::counted(Command::Select, 0) };
        Self { count: all.rows().count() as u64, ..all }
    }
}

impl Gather {
    pub fn columns_of_each() -> Arc<[Column]> {
        ["database", "answer"].map(|name| Column::new(name, Type::Text.oid(), -1)).into()
    }

    /// Says whether a name matches.
    pub fn matcher(&self) -> impl Fn(&str) -> bool + use<> {
        let (patterns, except) = (Patterns::new(&self.databases), self.except.clone());
        move |name| {
            ![ALWAYS_THERE, &except].contains(&name) && !name.starts_with("pg_") && patterns.cover(name)
        }
    }

    /// Those that need to be read.
    pub fn sift(
        &self,
        engine: &Engine,
        names: &[Arc<str>],
        options: &RunOptions,
    ) -> Result<Vec<Arc<str>>, Stop> {
        let Some(statement) = &self.names else { return Ok(names.to_vec()) };
        let mut rows = Vec::new();
        for name in names {
            let length = name.len() as u32;
            rows.extend([&(4 + length).to_be_bytes(), &length.to_be_bytes(), name.as_bytes()].concat());
        }
        let kept = over(engine, statement, &rows, options)?;
        Ok(kept
            .rows()
            .filter_map(|row| row.fields().next()?)
            .map(|it| String::from_utf8_lossy(it).into())
            .collect())
    }

    pub fn read(&self, engine: &Engine, image: &Image, options: &RunOptions) -> Result<Bytes, Stop> {
        if self.keeps_answers {
            let seed = self.part.seed ^ crate::asking::hash(options.database);
            let secret = *blake3::keyed_hash(&self.part.secret, options.database.as_bytes()).as_bytes();
            let answer = answer(engine, image, &Statement { seed, secret, ..self.part.clone() }, options)?;
            let fields = [Some(options.database.into()), Some(as_json(&answer))];
            return Ok(Answer::one_row(Command::Select, Arc::default(), &fields).rows);
        }
        let part = given(&self.part, Type::Name, options.database.as_bytes());
        answer(engine, image, &part, options).map(|answer| answer.rows)
    }

    pub fn merged(&self, engine: &Engine, rows: &Bytes, options: &RunOptions) -> Result<Bytes, Stop> {
        self.merge.as_ref().map_or(Ok(rows.clone()), |merge| Ok(over(engine, merge, rows, options)?.rows))
    }
}
