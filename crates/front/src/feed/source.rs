//! What a reader of the change feed needs from the cluster. Moments and stamps are in microseconds since 1970.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use futures::future::BoxFuture;
use serde::{Deserialize, Serialize};
use sql::DatabaseId;
use values::{Result, SqlError, SqlState};

/// How long a reader goes on trying. It is twice the longest outage that any failure of nodes may cause.
pub const PATIENCE: Duration = Duration::from_secs(60);

/// What one transaction changed in one database.
#[derive(Debug, Serialize, Deserialize)]
pub struct Commit {
    pub stamp: u64,
    /// The same in each database of a transaction across several, and otherwise zero. It may be [unknown](pages::Rows::UNNUMBERED).
    pub transaction: u64,
    pub database: Arc<str>,
    /// Which of the databases that have had this name.
    pub identity: DatabaseId,
    /// Its [records](sql::feed::records), or none if it is out of the reader's [`Scope`]. It is listed all the same,
    /// since a transaction's position depends on the others of its stamp.
    pub rows: Bytes,
}

/// Every commit after some moment, up to another. No other can ever join them.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Window {
    pub commits: Vec<Commit>,
    pub through: u64,
    /// Whether that was the present, and it was not cut short.
    pub is_current: bool,
    /// If it is of one name and is current, the database that then had the name.
    pub identity: Option<DatabaseId>,
    /// Whether its rows count against a share of this node's memory. Those that a [`Feed`] gives do.
    #[serde(skip)]
    pub is_counted: bool,
}

impl Window {
    pub fn size_in_bytes(&self) -> usize {
        self.commits.iter().map(|commit| size_of::<Commit>() + commit.rows.len()).sum()
    }

    /// Cuts it short.
    pub(crate) fn end_by(&mut self, moment: u64) {
        if moment < self.through {
            self.commits.retain(|commit| commit.stamp <= moment);
            (self.through, self.is_current) = (moment, false);
        }
    }
}

#[derive(Clone)]
pub enum Scope {
    Database(Arc<str>),
    /// With the [patterns](sql::feed::Patterns) of the databases whose rows are wanted.
    Fleet(Arc<[String]>),
}

/// Each of these waits with [`PATIENCE`] while the cluster is in trouble, and may be dropped.
pub trait Feed: Send + Sync {
    /// The present, for a new slot: every later change will be in the feed. The window has no commits.
    fn begin(&mut self, scope: Scope) -> BoxFuture<'_, Result<Window>>;

    /// The next window, of a few megabytes or one stamp. If it `waits`, a while passes before an empty one is given.
    fn read(&mut self, scope: Scope, after: u64, waits: bool) -> BoxFuture<'_, Result<Window>>;

    /// The earliest moment after which a database's changes can be read, and the same for the fleet's.
    fn oldest(&mut self) -> BoxFuture<'_, Result<(u64, u64)>>;

    /// Stops capturing the fleet's changes if `is_unused` says so, unless a slot has [begun](Feed::begin) meanwhile.
    fn end<'f>(&'f mut self, is_unused: BoxFuture<'f, Result<bool>>) -> BoxFuture<'f, Result<()>>;
}

pub fn slot_is_lost(why: &str) -> SqlError {
    SqlError::new(SqlState::WRONG_OBJECT_STATE, "can no longer get changes from this replication slot")
        .with_detail(why.to_owned())
        .with_hint("Drop the slot, create it again, and copy the tables afresh.")
}
