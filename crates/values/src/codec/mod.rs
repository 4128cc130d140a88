//! Values as they cross the wire: each type's text and binary input and output.

mod array;
mod binary;
mod counter;
pub(crate) mod float;
mod money;
mod text;

pub(crate) use binary::Reader;
pub(crate) use text::parse_bytea;

use crate::{Result, SqlError, SqlState, Type};

pub(crate) fn invalid_text(ty: Type, text: &str) -> SqlError {
    SqlError::new(SqlState::INVALID_TEXT, format!("invalid input syntax for type {ty}: \"{text}\""))
}

pub(crate) const PIECE_BYTES: usize = 64 << 10;

/// Long text in pieces, for a routine of some library's that could not be stopped half-way through the
/// whole. They end early if the account refuses.
pub(crate) fn pieces(mut text: &str) -> impl Iterator<Item = &str> {
    std::iter::from_fn(move || {
        let piece;
        (piece, text) = text.split_at(text.floor_char_boundary(PIECE_BYTES));
        (!piece.is_empty() && account::spend(piece.len() / 8).is_ok()).then_some(piece)
    })
}

/// The same for bytes.
pub(crate) fn chunks(bytes: &[u8]) -> impl Iterator<Item = &[u8]> {
    bytes.chunks(PIECE_BYTES).take_while(|chunk| account::spend(chunk.len() / 8).is_ok())
}

/// `prefix`, and then two digits for each byte.
pub(crate) fn to_hex(prefix: &str, bytes: &[u8]) -> String {
    chunks(bytes).fold(prefix.into(), |text, chunk| text + &hex::encode(chunk))
}

/// As `str::replace`, for each of these characters in turn.
pub(crate) fn replace_chars(text: &str, replacements: &[(char, &str)]) -> String {
    let replace = |piece: &str| {
        replacements.iter().fold(piece.into(), |piece: String, (from, to)| piece.replace(*from, to))
    };
    pieces(text).map(replace).collect()
}

/// White space as C knows it.
pub(crate) fn is_space(c: char) -> bool {
    matches!(c, ' ' | '\t'..='\r')
}

pub(crate) fn trim(text: &str) -> &str {
    text.trim_matches(|c| is_space(c) && account::spend(1).is_ok())
}

/// Text is UTF-8 with no zero byte.
pub fn utf8(bytes: &[u8]) -> Result<&str> {
    match str::from_utf8(bytes) {
        Ok(text) if memchr::memchr(0, bytes).is_none() => Ok(text),
        _ => Err(SqlError::not_utf8()),
    }
}
