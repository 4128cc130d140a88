//! Shared databases, as far as statements know of them. Nodes keep copies of such a database, on which a session runs its parts.

use std::sync::Arc;

use pages::Image;
use serde::{Deserialize, Serialize};
use values::{Result, SqlError, SqlState};

use crate::{Arguments, Effect, Statement};

/// `ALTER DATABASE ... SET` takes it.
pub const SHARED: &str = "bucketbound.shared";
/// Each change sends all of it to every node that reads it.
pub const MAX_SHARED_BYTES: u64 = 8 << 20;

/// The templates of [`Statement::share`], for off and on. From format 14.
pub(crate) const SHARING: [&str; 2] = ["-- do not share", "-- share"];

/// A statement has gone by this version of a shared database. Its answer counts only if its owner finds that to be the present one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CopyRead {
    pub database: Arc<str>,
    pub stamp: u64,
}

impl Statement {
    /// Makes its database a shared one, or an ordinary one.
    pub fn share(is_shared: bool) -> Self {
        Self::new(SHARING[usize::from(is_shared)].into(), Arguments::default(), Effect::Write)
    }

    pub fn copies_read(&self) -> &[CopyRead] {
        self.sender.view.as_ref().map_or(&[], |view| &view.copies_read)
    }

    pub fn set_copies_read(&mut self, copies: Vec<CopyRead>) {
        if copies != self.copies_read() {
            Arc::make_mut(self.sender.view.get_or_insert_default()).copies_read = copies;
        }
    }
}

pub(crate) fn check_size(image: &Image) -> Result<()> {
    if image.is_shared() && image.stored_bytes() > MAX_SHARED_BYTES {
        let message = format!("a shared database may take at most {} MiB", MAX_SHARED_BYTES >> 20);
        return Err(SqlError::new(SqlState::LIMIT_EXCEEDED, message)
            .with_hint("Keep large tables in another database, or set bucketbound.shared = off."));
    }
    Ok(())
}
