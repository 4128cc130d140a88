//! What a client is told of a statement that is wrong, or that we do not run.

use sqlparser::parser::ParserError;
use values::{Result, SqlError, SqlState};

pub fn syntax_error(error: ParserError) -> SqlError {
    match error {
        ParserError::RecursionLimitExceeded => too_deep(),
        ParserError::TokenizerError(message) | ParserError::ParserError(message) => {
            // Positions are the template's, which the client never saw.
            let message = message.split(" at Line:").next().unwrap_or_default();
            SqlError::new(SqlState::SYNTAX_ERROR, format!("syntax error: {message}"))
        }
    }
}

pub fn too_deep() -> SqlError {
    SqlError::new(SqlState::TOO_COMPLEX, "statement is too complex").with_hint("Nest less deeply.")
}

/// Refuses a construct, with the advice that `hints.txt` has for it.
pub fn refuse<T>(what: impl std::fmt::Display) -> Result<T> {
    Err(refusal(what))
}

pub fn refusal(what: impl std::fmt::Display) -> SqlError {
    let what = what.to_string();
    SqlError::unsupported(&what, hint_for(&what))
}

/// Each line of the file has words that a refusal may hold, parted by `|`, and then what to write instead.
fn hint_for(what: &str) -> &'static str {
    let start = &what[..what.floor_char_boundary(200)];
    let mut hints = include_str!("hints.txt").lines().filter_map(|line| line.split_once(" => "));
    let found = hints.find(|(phrases, _)| phrases.split('|').any(|phrase| start.contains(phrase)));
    found.map_or("Leave it out, or do that part in the client. docs/sql.md lists what works.", |(_, hint)| {
        hint
    })
}

/// Refuses the first of these constructs that is present.
pub fn refuse_any(constructs: &[(bool, &str)]) -> Result<()> {
    constructs.iter().find(|(present, _)| *present).map_or(Ok(()), |(_, what)| refuse(what))
}

/// Turns our own syntax error in a valid statement into a refusal.
pub fn unreadable(text: &str, error: SqlError) -> SqlError {
    refusal(format_args!("this form of {}", kind_of(text))).with_detail(error.message)
}

/// The words that say what kind of statement this is, such as `SELECT` or `CREATE TRIGGER`.
fn kind_of(text: &str) -> String {
    let words = text.split(|letter: char| !letter.is_ascii_alphabetic()).filter(|word| !word.is_empty());
    let mut words = words.map(str::to_ascii_uppercase).filter(|word| word != "OR" && word != "REPLACE");
    match (words.next().unwrap_or_default(), words.next()) {
        (verb, Some(object)) if ["CREATE", "ALTER", "DROP"].contains(&&*verb) => format!("{verb} {object}"),
        (verb, _) => verb,
    }
}
