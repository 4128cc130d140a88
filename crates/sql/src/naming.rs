//! How the client named the database that a statement runs on.
//!
//! To a client of `postgres` a database is also a schema. So what the catalogs call it, and what it means for it to be
//! missing, depend on how the client came to it. The template has lost that, and it travels beside it.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use values::{Result, SqlError, SqlState, fail};

use crate::Statement;

/// What a client calls the database that it connected to, when it speaks of it as a schema.
pub const PUBLIC: &str = "public";

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Naming {
    pub reached: Reached,
    /// The client connected to a database other than `postgres`, so to it a schema is one inside a database.
    pub sees_schemas: bool,
    /// Whether the search path goes on to other databases. One statement touches one, so we cannot look there.
    pub path_continues: bool,
    /// Only for a statement that may ask about it.
    pub session: Option<Box<SessionNames>>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reached {
    /// By the cluster itself, for its own ends.
    #[default]
    Directly,
    /// As `public`.
    ByConnection,
    ByQualifier,
    BySearchPath,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SessionNames {
    /// The database that the client connected to.
    pub database: Arc<str>,
    /// On a connection to `postgres`: the search path, without the entries that name no database.
    pub path: Vec<String>,
    /// Whether the role may write the database that the statement runs on.
    pub may_write: bool,
    /// Every setting's name and value, if the statement reads any.
    pub settings: Vec<(String, String)>,
    /// If the statement calls `currval` or `lastval`.
    pub drew: Option<crate::CurrentValues>,
}

impl Naming {
    /// Whether the client takes the database for a schema. If it is missing, it is then as if empty.
    pub(crate) fn means_schema(&self) -> bool {
        !self.sees_schemas && matches!(self.reached, Reached::ByQualifier | Reached::BySearchPath)
    }

    /// For whatever is about to answer that there is no such relation.
    pub(crate) fn check_absent(&self) -> Result<()> {
        if !self.path_continues {
            return Ok(());
        }
        Err(SqlError::unsupported(
            "looking for a name beyond the first entry of search_path",
            "The first entry does not have it. Qualify the name, or leave one entry in search_path.",
        ))
    }
}

pub fn no_schema<T>(name: &str) -> Result<T> {
    fail!(UNKNOWN_SCHEMA, "schema \"{name}\" does not exist")
}

/// What the client hears of an error, which was met on an empty stand-in if the database is `missing`.
pub fn explain(error: SqlError, statement: &Statement, missing: Option<&str>) -> SqlError {
    let kinds = ["relation ", "table ", "view ", "sequence ", "index ", "constraint "];
    let is_of_name = matches!(error.state, SqlState::UNDEFINED_TABLE | SqlState::UNDEFINED_OBJECT)
        && kinds.iter().any(|kind| error.message.starts_with(kind))
        && !error.message.contains(" of relation ")
        && !error.message.contains(" for table ");
    if !is_of_name {
        return error;
    }
    // A query or a write misses the table, and so does a definition by a query. Anything else misses the schema.
    let words = || statement.template.split(|letter: char| !letter.is_ascii_alphabetic());
    let verb = words().next().unwrap_or_default();
    let verbs = ["", "select", "insert", "update", "delete", "with", "table", "values"];
    let is_data = verbs.iter().any(|own| own.eq_ignore_ascii_case(verb))
        || words().any(|word| word.eq_ignore_ascii_case("select"));
    let better = match missing {
        Some(name) if statement.naming.reached == Reached::ByQualifier && !is_data => no_schema(name),
        _ => statement.naming.check_absent(),
    };
    better.err().unwrap_or(error)
}
