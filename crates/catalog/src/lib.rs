//! What a database holds, in PostgreSQL's terms.
//!
//! SQLite knows only tables, columns and indexes. Types, defaults, constraints, views and sequences
//! are here, stored as one value inside the database, so they change with it in one transaction.
//! A catalog never holds its database's name: databases with the same definitions have the same one.
//!
//! This crate knows nothing of statements, of sessions or of SQLite.

mod bounds;
pub mod composite;
mod contents;
mod declared;
mod deferral;
mod format;
pub mod namespace;
pub mod objects;
pub mod partition;
pub mod policy;
pub mod polymorphic;
pub mod postgres;
pub mod publication;
mod published;
pub mod routine;
pub mod stand_ins;
pub mod temporary;
pub mod trigger;

pub use contents::{
    Action, Catalog, Check, Column, Expression, Fill, ForeignKey, Index, IndexKind, Key, MAX_CATALOG_BYTES,
    MAX_COLUMNS, Method, Part, Relation, SYSTEM_COLUMNS, Sequence, Table, Term, Variety, View, ViewSource,
};
pub use deferral::Deferral;
pub use namespace::{Namespace, PUBLIC_ID, STORED_PATH, no_relation};
pub use syntax::Name;

/// An object's oid. Never reused within a database.
pub type Id = u32;

/// Lower oids are PostgreSQL's own.
pub const FIRST_ID: Id = 16384;
