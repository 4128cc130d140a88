//! A second look at a statement that may read [several databases](crate::across): where each of its names stands.

use std::ops::Range;

use values::Result;

use super::{
    Explaining, Query, cursor,
    lexer::{Lexer, Token},
    names::Walk,
    template::{self, Draft},
};

/// Stands for the database in [`Names::spelt`](super::Names::spelt). No client's text can hold it.
pub(super) const QUALIFIER: &str = "\0";

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Role {
    Source,
    /// The table that it writes.
    Target,
    Column,
    /// A function or a type.
    Object,
}

/// A table's name, or any other that says which schema or database it is in.
#[derive(Clone)]
pub struct Mention {
    pub role: Role,
    pub qualifiers: Vec<String>,
    /// Where those stand in the text, with their last dot.
    pub span: Range<usize>,
    /// The part that follows them.
    pub name: String,
    pub tokens: Range<usize>,
}

impl Mention {
    pub(crate) fn new(
        role: Role,
        qualifiers: usize,
        text: &str,
        all: &[Token],
        tokens: Range<usize>,
    ) -> Self {
        let part = |number: usize| &all[tokens.start + 2 * number];
        Self {
            role,
            qualifiers: (0..qualifiers).map(|at| cursor::name(text, part(at)).into()).collect(),
            span: part(0).start..part(qualifiers).start,
            name: cursor::name(text, part(qualifiers)).into(),
            tokens: tokens.clone(),
        }
    }
}

pub(crate) fn mentions(text: &str, tokens: &[Token], sees_schemas: bool) -> Result<Vec<Mention>> {
    let mut walk = Walk::for_session(sees_schemas);
    walk.mentions = Some(Vec::new());
    template::query(text, tokens, 0, &mut walk, &mut Draft::default())?;
    Ok(walk.mentions.unwrap_or_default())
}

/// Scans a query or a write that the session has made.
pub(crate) fn again(text: &str, arguments: usize, sees_schemas: bool) -> Result<Query> {
    let mut tokens = Vec::new();
    Lexer::new(text).next_statement(&mut tokens)?;
    account::spend(tokens.len())?;
    template::query(text, &tokens, arguments, &mut Walk::for_session(sees_schemas), &mut Draft::default())
}

impl Query {
    /// Whether it is of a kind that may read other databases than its own.
    pub fn may_spread(&self) -> bool {
        let is_copy = self.template.get(..4).is_some_and(|verb| verb.eq_ignore_ascii_case("copy"));
        !(self.may_change_schema
            || self.names.system_tables
            || self.is_call()
            || is_copy
            || crate::format13::is_active())
    }

    /// Its EXPLAIN, and the rest of its template with the databases' names put back.
    pub(crate) fn with_databases(&self) -> (Option<Explaining>, String) {
        let (explaining, template) = Explaining::split(&self.template).unzip();
        let database = values::quote_identifier(self.names.qualifier.as_deref().unwrap_or_default());
        let text = match &self.names.spelt {
            Some(spelt) => spelt.replace(QUALIFIER, &database),
            None => template.unwrap_or(&self.template).into(),
        };
        (explaining, text)
    }
}
