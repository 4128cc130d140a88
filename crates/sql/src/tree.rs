//! Any statement, as it was written.

use std::sync::Arc;

use sqlparser::ast;
use syntax::Name;

use crate::define::tree::{Definition, Upkeep};

pub enum Tree {
    /// A query or a write.
    Parsed(Box<ast::Statement>),
    /// With the schema of each qualified name in it.
    Definition(Box<Definition>, Vec<String>),
    /// The names, or none for ALL, and whether they are to be deferred.
    SetConstraints(Vec<Name>, bool),
    Upkeep(Upkeep),
    /// Its body, in PL/pgSQL.
    Do(String),
    /// A channel and a payload.
    Notify(String, String),
    Explain(Arc<Tree>, crate::scan::Explaining),
}
