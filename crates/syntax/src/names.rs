//! Names as they are written, and what they mean once their quotes and case are gone.

use std::fmt;

use serde::{Deserialize, Serialize};
use sqlparser::{
    ast::{Ident, ObjectName, ObjectNamePart},
    dialect::PostgreSqlDialect,
    tokenizer::{Span, Token, Tokenizer},
};
use values::{MAX_NAME_BYTES, Result, SqlError, SqlState, quote_identifier as quote};

use crate::{cursor::split_names, refuse};

/// The name of something in this database, as it was written. The scanner has removed the database's own.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Name {
    pub schema: Option<String>,
    pub name: String,
}

impl Name {
    pub fn plain(name: impl Into<String>) -> Self {
        Self { schema: None, name: name.into() }
    }

    /// As it is written in SQL. `Display` is for messages.
    pub fn quoted(&self) -> String {
        match &self.schema {
            Some(schema) => format!("{}.{}", quote(schema), quote(&self.name)),
            None => quote(&self.name),
        }
    }
}

impl fmt::Display for Name {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.schema.iter().try_for_each(|schema| write!(f, "{schema}."))?;
        f.write_str(&self.name)
    }
}

pub fn name(ident: &Ident) -> String {
    let mut name = ident.value[..ident.value.floor_char_boundary(MAX_NAME_BYTES)].to_owned();
    if ident.quote_style.is_none() {
        name.make_ascii_lowercase();
    }
    name
}

/// A name with the schema that qualifies it, if any.
pub fn qualified(object: &ObjectName) -> Result<(Option<String>, String)> {
    match &object.0[..] {
        [ObjectNamePart::Identifier(last)] => Ok((None, name(last))),
        [ObjectNamePart::Identifier(schema), ObjectNamePart::Identifier(last)] => {
            Ok((Some(name(schema)), name(last)))
        }
        _ => refuse(format_args!("the name {object}")),
    }
}

pub fn object_name(object: &ObjectName) -> Result<Name> {
    qualified(object).map(|(schema, name)| Name { schema, name })
}

/// A name inside a string, as in `'audit.events'::regclass`.
pub fn name_in(text: &str) -> Result<Name> {
    match &mut parts_in(text)?[..] {
        [name] => Ok(Name::plain(std::mem::take(name))),
        [schema, name] => Ok(Name { schema: Some(std::mem::take(schema)), name: std::mem::take(name) }),
        _ => refuse(format_args!("the name {text:.200}")),
    }
}

/// The parts of such a name.
pub fn parts_in(text: &str) -> Result<Vec<String>> {
    let parts = split_names(text, '.').filter(|parts| !parts.is_empty());
    parts.ok_or_else(|| SqlError::new(SqlState::INVALID_NAME, "invalid name syntax"))
}

/// A name that nothing can qualify, such as a column's in a list of them.
pub fn local(object: &ObjectName) -> Result<String> {
    match qualified(object)? {
        (None, name) => Ok(name),
        (Some(_), _) => refuse(format_args!("the qualified name {object}")),
    }
}

/// Every word in a piece of a tree, which includes the columns that it names.
pub fn words(tree: impl ToString) -> Vec<String> {
    let tokens = Tokenizer::new(&PostgreSqlDialect {}, &tree.to_string()).tokenize().unwrap_or_default();
    let word = |token| match token {
        Token::Word(word) => Some(name(&word.into_ident(Span::empty()))),
        _ => None,
    };
    tokens.into_iter().filter_map(word).collect()
}

pub fn is_plain(name: &str) -> bool {
    name.starts_with(|first: char| !first.is_ascii_digit())
        && name.bytes().all(|byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'_'))
}
