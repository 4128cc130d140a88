//! Errors as a PostgreSQL client sees them.

use serde::{Deserialize, Serialize};

/// PostgreSQL's five-character error code.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SqlState(pub [u8; 5]);

impl SqlState {
    pub const NOT_SUPPORTED: Self = Self(*b"0A000");
    pub const UNKNOWN_DATABASE: Self = Self(*b"3D000");
    /// Not committed, and never will be.
    pub const RETRY: Self = Self(*b"40001");
    /// Wholly committed or wholly absent, and we cannot say which.
    pub const OUTCOME_UNKNOWN: Self = Self(*b"40003");
    pub const LIMIT_EXCEEDED: Self = Self(*b"54000");
    pub const CANCELED: Self = Self(*b"57014");
    pub const INTERNAL: Self = Self(*b"XX000");
    pub const CORRUPT: Self = Self(*b"XX001");

    pub fn as_str(&self) -> &str {
        str::from_utf8(&self.0).unwrap_or("XX000")
    }
}

impl std::fmt::Debug for SqlState {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(self.as_str())
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("{state:?}: {message}")]
pub struct SqlError {
    pub state: SqlState,
    pub message: String,
    pub hint: Option<String>,
}

impl SqlError {
    pub fn new(state: SqlState, message: impl Into<String>) -> Self {
        Self { state, message: message.into(), hint: None }
    }

    pub fn with_hint(self, hint: impl Into<String>) -> Self {
        Self { hint: Some(hint.into()), ..self }
    }

    /// The refusal that we give where we cannot give PostgreSQL's answer.
    pub fn unsupported(what: impl std::fmt::Display, hint: impl Into<String>) -> Self {
        Self::new(SqlState::NOT_SUPPORTED, format!("{what} is not supported")).with_hint(hint)
    }
}
