//! PostgreSQL's types, values, functions and errors, with no SQL text and no storage engine.

mod error;

pub use error::{SqlError, SqlState};
