//! The names by which RAISE and EXCEPTION know SQLSTATEs.

use values::{Result, SqlState, fail};

/// Each is `code:name`. A few names have two codes.
const NAMES: &str = include_str!("conditions.txt");

#[derive(Clone, Copy)]
pub enum Condition {
    State(SqlState),
    Others,
}

impl Condition {
    pub fn matches(self, state: SqlState) -> bool {
        match self {
            Self::Others => ![SqlState::CANCELED, SqlState::ASSERT_FAILURE].contains(&state),
            // A code that ends in three zeros stands for its whole class.
            Self::State(own) => own == state || (own.0.ends_with(b"000") && own.0[..2] == state.0[..2]),
        }
    }
}

pub(super) fn state_coded(code: &str) -> Option<SqlState> {
    let is_code = code.bytes().all(|byte| byte.is_ascii_digit() || byte.is_ascii_uppercase());
    code.as_bytes().try_into().ok().filter(|_| is_code).map(SqlState)
}

pub(super) fn states_named(name: &str) -> Result<Vec<SqlState>> {
    let entries = NAMES.split_whitespace().filter_map(|entry| entry.split_once(':'));
    match Vec::from_iter(entries.filter(|(_, own)| *own == name).filter_map(|(code, _)| state_coded(code))) {
        none if none.is_empty() => fail!(UNDEFINED_OBJECT, "unrecognized exception condition \"{name}\""),
        states => Ok(states),
    }
}

/// Takes a code or a name.
pub fn state_named(text: &str) -> Result<SqlState> {
    state_coded(text).map_or_else(|| Ok(states_named(text)?[0]), Ok)
}
