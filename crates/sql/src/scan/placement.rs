//! Statements that mind whether they are inside a transaction block.

use super::cursor::Cursor;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Placement {
    Anywhere,
    /// PostgreSQL runs this command only as a transaction of its own. Here it could share one, but a
    /// migration that relied on that would fail there.
    Alone(&'static str),
    /// Its effect ends with the transaction, so outside a block it is an error.
    LockTable,
    /// The same, but there it is only a warning.
    SetConstraints,
}

impl Placement {
    pub(crate) fn of(mut cursor: Cursor) -> Self {
        if cursor.eat_any(&["create index concurrently", "create unique index concurrently"]) {
            Self::Alone("CREATE INDEX CONCURRENTLY")
        } else if cursor.eat("drop index concurrently") {
            Self::Alone("DROP INDEX CONCURRENTLY")
        } else if cursor.eat_any(&["reindex table concurrently", "reindex index concurrently"]) {
            Self::Alone("REINDEX CONCURRENTLY")
        } else if cursor.eat("vacuum") {
            Self::Alone("VACUUM")
        } else if cursor.eat("lock") {
            Self::LockTable
        } else if cursor.eat("set constraints") {
            Self::SetConstraints
        } else {
            Self::Anywhere
        }
    }
}
