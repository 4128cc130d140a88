//! Values as they cross the wire: each type's text and binary input and output.

mod array;
mod binary;
pub(crate) mod float;
mod text;

pub(crate) use binary::Reader;
pub(crate) use text::parse_bytea;

use crate::{Result, SqlError, SqlState, Type};

pub(crate) fn invalid_text(ty: Type, text: &str) -> SqlError {
    SqlError::new(SqlState::INVALID_TEXT, format!("invalid input syntax for type {ty}: \"{text}\""))
}

/// White space as C knows it.
pub(crate) fn is_space(c: char) -> bool {
    matches!(c, ' ' | '\t'..='\r')
}

pub(crate) fn trim(text: &str) -> &str {
    text.trim_matches(is_space)
}

/// Text is UTF-8 with no zero byte.
pub(crate) fn utf8(bytes: &[u8]) -> Result<&str> {
    match str::from_utf8(bytes) {
        Ok(text) if !bytes.contains(&0) => Ok(text),
        _ => Err(SqlError::not_utf8()),
    }
}
