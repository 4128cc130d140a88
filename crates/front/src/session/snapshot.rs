//! `pg_export_snapshot` and SET TRANSACTION SNAPSHOT, by which the connections of `pg_dump --jobs` see the same rows.
//!
//! A snapshot's name is a moment, and each transaction that shares it reads [as of](super::past) that. So it is good at
//! any node, and gives no right that `bucketbound.as_of` does not.

use std::pin::pin;

use values::{Result, SqlError, SqlState, fail};

use super::{Session, modes::ISOLATION};
use crate::Backend;

pub(super) fn name_of(moment: i64) -> String {
    format!("{:08X}-{:08X}-1", moment >> 32, moment as u32)
}

impl<B: Backend> Session<'_, B> {
    pub(super) async fn export_snapshot(&mut self) -> Result<()> {
        if self.block.savepoint.is_some() {
            fail!(ACTIVE_TRANSACTION, "cannot export a snapshot from a subtransaction");
        } else if self.as_of().is_some() {
            return Ok(());
        } else if self.block.interactive.is_some() || !self.pending.is_empty() {
            return Err(SqlError::unsupported(
                "pg_export_snapshot after a table has been used",
                "Call it first.",
            ));
        }
        self.share_the_present().await
    }

    pub(super) async fn share_the_present(&mut self) -> Result<()> {
        let limit = self.time_limit();
        let agreed =
            self.watch.limit(limit, &self.cancel, pin!(self.backend.agree_on_moment(&self.cancel))).await?;
        self.block.shared_moment = Some(agreed.unwrap_or_else(|| self.now()));
        self.block.has_agreed_moment = true;
        self.check_moment().await
    }

    /// Of the snapshot that has just been exported.
    pub(super) fn snapshot_name(&self) -> String {
        name_of(self.as_of().unwrap_or_default())
    }

    pub(super) async fn import_snapshot(&mut self, name: &str) -> Result<()> {
        self.warn_outside_block("SET TRANSACTION");
        if self.block.has_snapshot || self.block.savepoint.is_some() {
            fail!(ACTIVE_TRANSACTION, "SET TRANSACTION SNAPSHOT must be called before any query");
        } else if self.show_mode(ISOLATION)?.starts_with("read ") {
            let message =
                "a snapshot-importing transaction must have isolation level SERIALIZABLE or REPEATABLE READ";
            return Err(SqlError::new(SqlState::NOT_SUPPORTED, message).with_hint("Name one in BEGIN."));
        }
        let half = |digits| u32::from_str_radix(digits, 16).ok().map(i64::from);
        let halves = name.strip_suffix("-1").and_then(|rest| rest.split_once('-'));
        let Some(moment) = halves.and_then(|(high, low)| Some(half(high)? << 32 | half(low)?)) else {
            fail!(INVALID_PARAMETER, "invalid snapshot identifier: \"{name}\"");
        };
        (self.block.shared_moment, self.block.has_snapshot) = (Some(moment), true);
        self.check_moment().await
    }

    /// PostgreSQL would let such a transaction write.
    pub(super) fn explain_refused_write(&self, error: SqlError) -> SqlError {
        if error.state != SqlState::READ_ONLY_TRANSACTION
            || self.block.shared_moment.is_none()
            || self.has_read_only_mode()
        {
            return error;
        }
        SqlError::unsupported(
            "a write in a transaction that shares its snapshot, or has read a fleet table,",
            "Write in another transaction.",
        )
    }
}
