//! Which session a schema of temporary tables belongs to: the one that has a certain hold of an advisory lock.

use serde::{Deserialize, Serialize};

/// What a session calls its own schema.
pub const PG_TEMP: &str = "pg_temp";

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum OnCommit {
    Drop,
    DeleteRows,
}

/// PostgreSQL keeps the two kinds of key apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Key {
    One(i64),
    Pair(i32, i32),
    /// Shared by the sessions that have temporary tables.
    Temporary,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Lock {
    pub key: Key,
    pub is_shared: bool,
}

/// One taking of a lock. A session that takes the same lock again later makes another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Hold {
    pub lock: Lock,
    /// A hash of the name of the session's node.
    pub node: u64,
    pub process: u32,
    pub token: u64,
}
