//! The watermarks of Debezium's incremental snapshots.
//!
//! It commits a row that opens a window. Then it reads a chunk of a table and closes the window, in one transaction that it does
//! not retry. The feed between the two puts right the rows that have changed, so the chunk need not hold at the commit.
//! The reads and the closing statement are therefore two transactions. That is safe only if the reads have locked nothing, and
//! nothing else goes with that statement.

use sql::Statement;
use values::{Result, SqlError};

use super::Session;
use crate::{Backend, Transaction};

/// The statements alone would not do, since an application's users may choose its values.
const DEBEZIUM: &str = "Debezium General";

/// The window that it signals, if it inserts a row such as `('7-open', 'snapshot-window-open', ...)`.
fn signalled<'s>(statement: &'s Statement, edge: &[u8]) -> Option<&'s [u8]> {
    let mut arguments = statement.arguments.iter().map(|it| it.bytes);
    let window = arguments.next()??.strip_suffix(edge)?;
    let is_signal = arguments.next()??.strip_suffix(edge)? == b"snapshot-window" && arguments.count() <= 1;
    (is_signal && statement.template.starts_with("INSERT INTO ")).then_some(window)
}

/// With `insert_delete` watermarks, a window is closed by deleting the row that opened it.
fn withdrawn(statement: &Statement) -> Option<&[u8]> {
    statement.template.strip_prefix("DELETE FROM ")?.strip_suffix(" WHERE id = $1")?;
    statement.arguments.iter().next()?.bytes?.strip_suffix(b"-open")
}

impl<B: Backend> Session<'_, B> {
    /// For each write, before it is sent on.
    pub(super) fn heed_watermark(&mut self, write: &Statement) -> Result<()> {
        if self.block.has_closed_window {
            return Err(SqlError::unsupported(
                "a write after a snapshot's closing watermark",
                "Commit first.",
            ));
        } else if let Some(window) = signalled(write, b"-open")
            && self.settings.current.application_name() == DEBEZIUM
        {
            self.replication.window = Some(blake3::hash(window));
        } else if let Some(open) = self.replication.window
            && signalled(write, b"-close")
                .or_else(|| withdrawn(write))
                .is_some_and(|it| blake3::hash(it) == open)
            && !self.block.has_written
            && self.block.savepoints == 0
            && self.pending.is_empty()
        {
            self.block.has_closed_window = self.block.interactive.take_if(|it| !it.holds_locks()).is_some();
        }
        Ok(())
    }
}
