//! Sends the same statements to a cluster and to a real PostgreSQL, and compares all that comes back:
//! parameter types, column names and types, rows, command tags, SQLSTATEs and the transaction's status.
//! The rule is PostgreSQL's answer, or 0A000 with a hint.

mod across;
#[path = "../common/mod.rs"]
mod common;
mod cursors;
mod defined;
mod effects;
mod fleet;
mod generated;
mod generator;
mod keywords;
mod known;
mod loads;
mod locking;
mod names;
mod pair;
mod partitions;
mod pool;
mod psql;
mod references;
mod reports;
mod rewrites;
mod rights;
mod savepoints;
mod scopes;
mod scripts;
mod sequences;
mod settings;
mod shared;
mod turns;
mod volatile;
mod windows;
mod wire;
mod work;
mod written;
