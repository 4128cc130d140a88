//! What a session that has said LISTEN needs from the cluster.

use std::{collections::BTreeSet, sync::Arc};

use futures::future::BoxFuture;
use serde::{Deserialize, Serialize};
use sql::DatabaseId;
use values::Result;

pub type Channels = Arc<BTreeSet<Arc<str>>>;

/// Which notifications a session wants.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Interest {
    pub channels: Channels,
    /// Whether the channel `m1.outbox` also means `outbox` in the database `m1`.
    pub names_databases: bool,
    /// The databases that its role has grants on, or `None` if it may read all. This only saves sending the others.
    pub databases: Option<Arc<BTreeSet<String>>>,
}

impl Interest {
    pub fn covers(&self, database: &str) -> bool {
        self.databases.as_ref().is_none_or(|only| only.contains(database))
    }

    /// A session leaves out some more of these, if the channel names another database.
    pub fn wants(&self, database: &str, channel: &str) -> bool {
        self.channels.contains(channel) || self.names(database, channel)
    }

    /// Whether it asks for this channel of this very database. LISTEN has cut that name short, as it does any.
    pub fn names(&self, database: &str, channel: &str) -> bool {
        self.names_databases && {
            let name = format!("{database}.{channel}");
            self.channels.contains(&name[..name.floor_char_boundary(values::MAX_NAME_BYTES)])
        }
    }
}

/// A notification whose transaction has committed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Heard {
    pub database: Arc<str>,
    /// Which of the databases that have had this name.
    pub identity: DatabaseId,
    /// Its sender's `pg_backend_pid()`.
    pub process: u32,
    pub channel: Arc<str>,
    pub payload: Arc<str>,
}

impl Heard {
    pub fn size_in_bytes(&self) -> usize {
        size_of::<Self>() + self.database.len() + self.channel.len() + self.payload.len()
    }
}

/// A place among the notifications of one database, or of all. It begins where it first catches up, and moves only while it
/// is asked to.
pub trait Listener: Send + Sync {
    /// Goes on from its place with this interest, and has yet to catch up.
    fn ask_for(&mut self, interest: Interest);

    /// Whether it has got as far as the present, as that was at the last [`Listener::ask_for`].
    fn has_caught_up(&self) -> bool;

    /// The next few, perhaps none, with each database's in the order of its commits. Loses nothing if it is dropped.
    /// It fails if any may have been missed.
    fn next(&mut self) -> BoxFuture<'_, Result<Vec<Heard>>>;
}
