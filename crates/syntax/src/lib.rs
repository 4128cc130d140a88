//! From SQL text to tokens and syntax trees, and the names and types written in them.
//!
//! | Module | Does |
//! |---|---|
//! | [`lexer`], [`keyword`], [`cursor`] | PostgreSQL's tokens, for grammars that need no tree |
//! | [`grammar`], `outline` | Ask PostgreSQL's own grammar what is a syntax error |
//! | `parse`, `dialect` | Run the parsing library, within the statement's limits |
//! | [`clauses`], [`precheck`], [`walk`] | Take its trees apart, leaving no clause unread |
//! | [`named`] | Says which names in a tree are tables, and which are columns or rows |
//! | [`plpgsql`] | The grammar of stored code |
//!
//! This crate knows nothing of what a database holds, nor of SQLite.

pub mod clauses;
pub mod column_names;
mod command;
pub mod cursor;
mod dialect;
mod errors;
pub mod grammar;
pub mod keyword;
pub mod lexer;
pub mod named;
mod names;
mod outline;
mod parse;
pub mod plpgsql;
mod position;
pub mod precheck;
mod types;
pub mod walk;

pub use command::{Command, Object};
pub use errors::{refusal, refuse, refuse_any, syntax_error, too_deep, unreadable};
pub use names::{Name, is_plain, local, name, name_in, object_name, parts_in, qualified, words};
pub use parse::{expression, parse, query, read, stored, unparenthesized};
pub use position::locate;
pub use types::{data_type, each_type_and_function, own_type, type_name};
