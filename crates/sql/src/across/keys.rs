//! A foreign key to a table of another database is two ordinary ones.
//!
//! ```text
//! m1.invoices ──▶ m1's stand-in for users        postgres's register ──▶ postgres.users
//! ```
//!
//! The *stand-in* has the keys that its database has used, and the *register* those that any has. A key enters a stand-in only
//! in a transaction that also puts it in the register, and nothing takes it out of that. So a key that a stand-in has exists,
//! and a write that uses it again asks no other database.
//!
//! A write that uses a new key breaks a deferred constraint, and [asks](values::Wants::KEYS) its session to fetch the key before
//! COMMIT. If that is ever left undone, the commit is refused.
//!
//! A random token ties the two tables together. It outlasts renaming, and no later table of the same name has it.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use values::{Result, SqlError, SqlState, Type, fail, quote_identifier as quote};

use super::Attribute;
use crate::{
    Answer, Arguments, Command, Effect, Naming, Reached, Statement,
    catalog::{
        Catalog, Fill, IndexKind, Name, Relation, Table, no_relation,
        stand_ins::{STAND_INS, TOKEN_DIGITS, origin},
    },
};

/// A register lies beside its table, and its name goes on with the token.
const REGISTERS: &str = "bucketbound_referenced_";
const MOST_NAME_BYTES: usize = 63;

const TEMPLATE: &str = "-- keys";

/// Whether every owner understands [`KeyWork`].
pub fn keys_may_cross() -> bool {
    pages::active_format() >= 15
}

/// What a session has a database do. None depends on the rights of its role. From format 15.
#[derive(Serialize, Deserialize)]
pub enum KeyWork {
    /// Gives the [`Referenced`] for a column, or for the primary key. The token is for a register that is new.
    Refer {
        schema: String,
        table: String,
        column: Option<String>,
        token: u64,
    },
    MakeStandIn {
        database: String,
        referenced: Referenced,
    },
    /// Its [effects](crate::Effects::missing_keys) say what the stand-ins lack.
    ListMissing,
    Register {
        token: String,
        keys: Vec<String>,
    },
    Fill {
        schema: String,
        table: String,
        keys: Vec<String>,
    },
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Referenced {
    token: String,
    pub(super) table: String,
    pub(super) column: String,
    type_name: String,
}

/// The keys that one constraint is waiting for, as text.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MissingKeys {
    pub(crate) child: String,
    pub(crate) constraint: String,
    pub(crate) column: String,
    /// The stand-in.
    pub(crate) schema: String,
    pub(crate) table: String,
    pub(crate) keys: Vec<String>,
}

pub(crate) fn is_for_stand_ins(schema: &str) -> bool {
    origin(schema).is_some()
}

pub(crate) fn is_stand_in(catalog: &Catalog, table: &Table) -> bool {
    catalog.schema_name(table.schema).is_some_and(is_for_stand_ins)
}

/// If it is a register.
pub(crate) fn token_of(table: &Table) -> Option<&str> {
    table.name.strip_prefix(REGISTERS).filter(|token| token.len() == TOKEN_DIGITS)
}

pub(crate) fn is_kept() -> SqlError {
    SqlError::unsupported(
        "removing or changing a key that another database has referred to",
        "Keep its row, or release the key in every database first, as the manual says under foreign keys to other databases.",
    )
}

pub(crate) fn must_be_deferred() -> SqlError {
    SqlError::unsupported(
        "checking a foreign key to another database at once, or in a deferred trigger,",
        "Declare it on one column, DEFERRABLE INITIALLY DEFERRED, and leave it deferred while you write.",
    )
}

pub fn was_not_fetched() -> SqlError {
    let message = "the transaction was not committed: it has come to need another key from another database";
    SqlError::new(SqlState::RETRY, message).with_hint("Run it again.")
}

impl Referenced {
    pub fn in_answer(answer: &Answer) -> Result<Self> {
        decoded(answer.rows().next().and_then(|row| row.fields().next()?))
    }

    /// Of its stand-ins.
    pub(super) fn schema(&self, database: &str) -> Result<String> {
        let name = format!("{STAND_INS}{}_{database}", self.token);
        syntax::refuse_any(&[(
            name.len() > MOST_NAME_BYTES,
            "a foreign key to a database with so long a name",
        )])?;
        Ok(name)
    }
}

impl MissingKeys {
    /// The database that has them, what it must do, and what the stand-in's must do then.
    pub fn work(&self) -> Result<(Arc<str>, KeyWork, KeyWork)> {
        let Self { schema, table, keys, .. } = self.clone();
        let Some((token, database)) = origin(&self.schema) else {
            fail!(INTERNAL, "{schema} has no stand-ins")
        };
        let register = KeyWork::Register { token: token.into(), keys: keys.clone() };
        Ok((database.into(), register, KeyWork::Fill { schema, table, keys }))
    }

    /// Puts the register's complaint in the words of the constraint that it stands for.
    pub fn explain(&self, error: SqlError) -> SqlError {
        let detail = error.details.as_ref().and_then(|it| it.detail.as_deref()?.split_once(")=("));
        let (SqlState::FOREIGN_KEY_VIOLATION, Some((_, rest))) = (error.state, detail) else { return error };
        crate::run::orphan_in(&self.child, &self.constraint)
            .with_detail(format!("Key ({})=({rest}", self.column))
    }
}

fn decoded<T: for<'a> Deserialize<'a>>(bytes: Option<&[u8]>) -> Result<T> {
    let decoded = bytes.and_then(|bytes| postcard::from_bytes(bytes).ok());
    decoded.ok_or_else(|| SqlError::new(SqlState::INTERNAL, "a message about keys cannot be read"))
}

fn encoded(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("plain data serializes")
}

impl KeyWork {
    pub fn statement(&self) -> Statement {
        let mut arguments = Arguments::default();
        arguments.push_parameter(Type::Bytea.oid(), crate::Format::Binary, Some(&encoded(self)));
        let effect = if matches!(self, Self::ListMissing) { Effect::Read } else { Effect::Write };
        // A database that does not exist is then as if empty.
        let naming = Naming { reached: Reached::ByQualifier, ..Naming::default() };
        Statement { naming, ..Statement::new(TEMPLATE.into(), arguments, effect) }
    }

    pub(crate) fn of(statement: &Statement) -> Option<Result<Self>> {
        (*statement.template == *TEMPLATE)
            .then(|| decoded(statement.arguments.iter().next().and_then(|it| it.bytes)))
    }

    /// The ordinary statements that do it, and its answer. That is the same whichever keys are there already, so two
    /// transactions that fetch the same do not conflict.
    pub(crate) fn plan(self, catalog: &Catalog, outer: &Statement) -> Result<(Vec<Statement>, Answer)> {
        let naming = Naming { sees_schemas: true, ..Naming::default() };
        let outer = Statement { naming, arguments: Arguments::default(), ..outer.clone() };
        let define = |text: String| Statement { template: text.into(), ..outer.clone() };
        let insert = |schema: &str, table: &str, foreign_keys: usize, keys: Vec<String>| {
            check_bare(
                catalog.find(&Name { schema: Some(schema.into()), name: table.into() }, &[]),
                foreign_keys,
            )?;
            let text =
                format!("INSERT INTO {}.{} VALUES ($1) ON CONFLICT DO NOTHING", quote(schema), quote(table));
            let mut statement = Statement { template: text.into(), ..outer.clone() };
            Ok::<_, SqlError>(Vec::from_iter(keys.iter().map(|key| {
                statement.arguments = Arguments::default();
                statement.arguments.push_string(key);
                statement.clone()
            })))
        };
        let statements = match self {
            Self::Refer { schema, table, column, token } => {
                let (referenced, is_new) =
                    refer(catalog, Name { schema: Some(schema.clone()), name: table }, column, token)?;
                let Referenced { token, table, column, type_name } = &referenced;
                let (schema, table, column) = (quote(&schema), quote(table), quote(column));
                let register = format!(
                    "CREATE TABLE {schema}.{REGISTERS}{token} ({column} {type_name} PRIMARY KEY REFERENCES {schema}.{table} ({column}))"
                );
                let answer = Answer::one_row(Command::Select, Arc::default(), &[Some(encoded(&referenced))]);
                return Ok((Vec::from_iter(is_new.then(|| define(register))), answer));
            }
            Self::MakeStandIn { database, referenced } => {
                let Referenced { table, column, type_name, .. } = &referenced;
                let (schema, table, column) =
                    (quote(&referenced.schema(&database)?), quote(table), quote(column));
                vec![
                    define(format!("CREATE SCHEMA IF NOT EXISTS {schema}")),
                    define(format!(
                        "CREATE TABLE IF NOT EXISTS {schema}.{table} ({column} {type_name} PRIMARY KEY)"
                    )),
                ]
            }
            Self::Register { token, keys } => {
                let Some((register, _)) = catalog.foreign_keys().find(|it| token_of(it.0) == Some(&token))
                else {
                    let message = "a foreign key refers to a table that its database no longer has";
                    return Err(
                        SqlError::new(SqlState::UNDEFINED_TABLE, message).with_hint("Drop that constraint.")
                    );
                };
                insert(catalog.schema_name(register.schema).unwrap_or_default(), &register.name, 1, keys)?
            }
            Self::Fill { schema, table, keys } => insert(&schema, &table, 0, keys)?,
            Self::ListMissing => Vec::new(),
        };
        Ok((statements, Answer::counted(Command::Select, 0)))
    }
}

/// Keys are inserted with every right. So the table must be as it was made, with nothing that could run its owner's code.
fn check_bare(relation: Option<Relation>, foreign_keys: usize) -> Result<()> {
    let is_bare = |table: &Table| {
        let ([column], [index]) = (&table.columns[..], &table.indexes[..]) else { return false };
        is_plain(&Attribute::of(column))
            && (column.domain, &column.fill, index.kind) == (None, &Fill::Null, IndexKind::PrimaryKey)
            && table.foreign_keys.len() == foreign_keys
            && table
                .foreign_keys
                .iter()
                .all(|key| !(key.deferrable || key.ignores_child || key.ignores_parent))
            && table.checks.is_empty()
            && table.triggers.is_empty()
            && table.parent().is_none()
            && !(table.is_partitioned() || table.has_row_security)
    };
    if !matches!(relation, Some(Relation::Table(table)) if is_bare(table)) {
        return Err(SqlError::unsupported(
            "fetching a key into a stand-in or a register that has been altered",
            "Undo that. It may have one column and its keys, and no default, check, index, trigger or row security.",
        ));
    }
    Ok(())
}

fn is_plain(column: &Attribute) -> bool {
    column.oid.is_some() && column.collation.is_none() && !column.ty().is_of_extension()
}

/// Whether a key of the first type is the same key once its text has been read as the second.
pub(crate) fn are_alike(child: Type, stand_in: Type) -> bool {
    use Type::*;
    child == stand_in
        || matches!(
            (child, stand_in),
            (Int2 | Int4 | Int8, Int8 | Numeric) | (Text | Varchar, Text | Varchar)
        )
}

/// Also says whether it has no register yet.
fn refer(catalog: &Catalog, name: Name, column: Option<String>, token: u64) -> Result<(Referenced, bool)> {
    let table = match catalog.find(&name, &[]).ok_or_else(|| no_relation(&name.name))? {
        Relation::Table(table) => table,
        _ => fail!(WRONG_OBJECT_TYPE, "referenced relation \"{}\" is not a table", name.name),
    };
    let positions = match (column, table.primary_key().and_then(|it| it.columns())) {
        (Some(column), _) => table.positions(&[column])?,
        (None, Some(positions)) => positions,
        (None, None) => {
            fail!(UNDEFINED_OBJECT, "there is no primary key for referenced table \"{}\"", name.name)
        }
    };
    let [position] = positions[..] else { return Err(must_be_deferred()) };
    let column = Attribute::of(&table.columns[position]);
    syntax::refuse_any(&[(
        !is_plain(&column),
        "a foreign key to a column of this type in another database",
    )])?;
    let register = catalog
        .foreign_keys()
        .filter(|(_, key)| key.parent == table.id && key.parent_columns == positions)
        .find_map(|(own, _)| Some((token_of(own)?, own.columns.first()?)));
    // Keys travel as text, so a stand-in must read it as the register does, whatever has become of the column since.
    let column = register.map_or(column, |(_, own)| Attribute::of(own));
    let referenced = Referenced {
        token: register.map_or_else(|| format!("{token:0TOKEN_DIGITS$x}"), |(token, _)| token.into()),
        table: name.name,
        column: column.name.clone(),
        // The keys may be widened later.
        type_name: match column.ty() {
            Type::Int2 | Type::Int4 => Type::Int8.to_string(),
            // Without its length it would be one bit.
            Type::Bit => column.type_name(),
            _ => Attribute { modifier: -1, ..column }.type_name(),
        },
    };
    Ok((referenced, register.is_none()))
}
