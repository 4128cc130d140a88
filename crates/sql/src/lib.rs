//! PostgreSQL's dialect, typed and translated to run on SQLite.
//!
//! A statement gives PostgreSQL 15's answer and SQLSTATE, or is refused with 0A000. On its way:
//!
//! | Module | Does |
//! |---|---|
//! | `scan` | Turns a client's text into a template, its arguments and the database that it names |
//! | `parse`, `bind` | Read a template with [`syntax`] and type it against a [`catalog`], giving a `plan` |
//! | `run`, `define` | Carry out a plan, or change the catalog, on a `sqlite` connection |
//! | `permit` | Compares what a plan demands with the `rights` of its role, at every run |
//! | `stored` | Interprets the functions that a plan calls, whose own statements come this way in turn |
//! | `engine`, `seats`, `worker`, `transaction` | Run statements on an image, with plans and connections kept by `schema` |
//!
//! Beside that path, `database` creates and drops databases, `sequence` draws values that a replay can
//! draw again, `advisory` keeps advisory locks, `rights` says who may do what,
//! `across` splits a statement that reads several databases,
//! `system` makes up `pg_catalog`, and [`mod@file`] checks and exports a database on disk.
//!
//! All of it pays the thread's [`account`], which the engine opens for each run under its `limits`.
//!
//! This crate knows nothing of the bucket, of leases or of sockets.

pub mod across;
pub mod advisory;
mod answer;
pub mod asking;
mod bind;
mod cache;
mod database;
mod define;
mod effects;
mod engine;
mod ever_set;
pub mod feed;
pub mod file;
mod folding;
pub mod format13;
mod leftovers;
mod limits;
mod lines;
pub mod locks;
mod merging;
mod naming;
mod notify;
pub mod oids;
mod owed;
mod parse;
mod permit;
mod plan;
mod plan_format;
mod privileges;
mod program;
mod rights;
mod run;
pub mod scan;
mod schema;
mod seats;
mod sequence;
mod sqlite;
mod staging;
mod statement;
pub mod steering;
mod stored;
mod system;
mod tagged;
mod temporary;
mod transaction;
mod tree;
mod variables;
mod view;
pub mod window;
mod worker;

pub use ::catalog::postgres::is_setting;
use ::catalog::{self, composite, namespace, objects};
use ::syntax::{self, column_names, grammar};

pub use ::syntax::{Command, Object};
pub use account::{FREE_BYTES, NEGLIGIBLE_BYTES, Pool, Reclaim, Reservation};
pub use answer::{Answer, Column, Description, Row};
pub use database::{
    ALWAYS_THERE, Copying, DatabaseId, condemned, created_meanwhile, drops_database, expect_shipped,
    is_condemned, left_out,
};
pub use define::online::{Headway, Slice};
pub use effects::Effects;
pub use engine::{Engine, PlantedBug, Run, RunOptions, Stop, check_syntax, may_be_syntax_error};
pub use ever_set::EverSet;
pub use leftovers::Leftovers;
pub use limits::{
    Limits, Progress, builds_too_much, cannot_sort, is_from_sorting, timed_out, writes_too_much,
};
pub use lines::Lines;
pub use merging::Merged;
pub use naming::{Leads, Naming, PUBLIC, Reached, SessionNames};
pub use notify::{Notification, Notifications};
pub use owed::Owed;
pub use permit::{denied_change, of_change};
pub use privileges::Privileges;
pub use rights::{Actor, Group, Permissions, Principal, RightsChange};
pub use schema::schema_fingerprint;
pub use sequence::{CurrentValues, Drawn, Hearing, LeftAt, Shortage, uses::Uses as SequenceUses};
pub use sqlite::heap::make_every_table_a_heap;
pub use staging::Staging;
pub use statement::{
    Argument, Arguments, Effect, Flow, Format, Formats, IfWrites, Piece, Settings, Source, Statement,
};
pub use stored::check_reserved_prefix;
pub use system::{
    Activity, DatabaseDetails, ListedDatabases, ListedLock, ListedRole, Occupation, SERVER_VERSION_NUMBER,
    SessionState, Sessions, Signal,
    totals::DatabaseTotals,
    usage::{Spent, Totals, Usage},
};
pub use view::View;
