//! The notifications that a transaction [owes](crate::owed).

use std::sync::Arc;

use indexmap::IndexSet;

use parking_lot::Mutex;
use sqlparser::ast::Expr;
use syntax::walk::Met;
use values::{Result, SqlError, SqlState, fail};

const MAX_CHANNEL_BYTES: usize = 63;
const MAX_PAYLOAD_BYTES: usize = 7999;
/// For one transaction: about a hundred thousand short ones.
const MAX_BYTES: usize = 8 << 20;

#[derive(Clone, PartialEq, Eq, Hash)]
pub struct Notification {
    pub channel: Arc<str>,
    pub payload: Arc<str>,
}

impl Notification {
    pub fn size_in_bytes(&self) -> usize {
        2 * size_of::<Self>() + self.channel.len() + self.payload.len()
    }
}

/// Those of a transaction so far, in order and each once. A clone is cheap: it shares the list, and sees only its own start of it.
#[derive(Clone, Default)]
pub struct Notifications {
    list: Arc<Mutex<IndexSet<Notification>>>,
    count: usize,
    bytes: usize,
}

impl Notifications {
    pub fn size_in_bytes(&self) -> usize {
        self.bytes
    }

    pub fn to_vec(&self) -> Vec<Notification> {
        self.list.lock().iter().take(self.count).cloned().collect()
    }

    pub(crate) fn add(&mut self, channel: &str, payload: &str) -> Result<()> {
        match (channel.len(), payload.len()) {
            (0, _) => fail!(INVALID_PARAMETER, "channel name cannot be empty"),
            (..=MAX_CHANNEL_BYTES, ..=MAX_PAYLOAD_BYTES) => {}
            (..=MAX_CHANNEL_BYTES, _) => fail!(INVALID_PARAMETER, "payload string too long"),
            _ => fail!(INVALID_PARAMETER, "channel name too long"),
        }
        let new = Notification { channel: channel.into(), payload: payload.into() };
        if self.list.lock().get_index_of(&new).is_some_and(|at| at < self.count) {
            return Ok(());
        } else if self.bytes + new.size_in_bytes() > MAX_BYTES {
            let message = format!("a transaction's notifications may take {} MiB", MAX_BYTES >> 20);
            return Err(SqlError::new(SqlState::LIMIT_EXCEEDED, message)
                .with_hint("Notify once for the statement, and let the listener read the rows."));
        }
        // What follows our part was added by work that has been undone.
        if self.list.lock().len() > self.count {
            account::spend(self.count)?;
            self.list = Arc::new(Mutex::new(self.to_vec().into_iter().collect()));
        }
        (self.count, self.bytes) = (self.count + 1, self.bytes + new.size_in_bytes());
        self.list.lock().insert(new);
        Ok(())
    }
}

pub(crate) fn notifies(part: Met) -> bool {
    matches!(part, Met::Expr(Expr::Function(call)) if syntax::qualified(&call.name).is_ok_and(|it| it.1 == "pg_notify"))
}
