//! How a listener asks a node for notifications, and what it is told.

use front::{Heard, Interest};
use protocol::{Epoch, IncarnationId, ShardId, Timestamp};
use serde::{Deserialize, Serialize};

/// A node numbers its notifications from 1, as their commits settle. It keeps nothing for a listener between two of these.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Poll {
    /// One database, and the epoch in which this node came to own it. `None` for all.
    pub database: Option<(ShardId, Epoch)>,
    pub interest: Interest,
    /// The last number that the listener has been through. With `None` it begins at the present.
    pub after: Option<u64>,
    /// Whether to wait a while if there are none.
    pub waits: bool,
    /// The reply ends with the notification that reaches this.
    pub most_bytes: usize,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct News {
    pub items: Vec<Item>,
    /// The next poll's `after`.
    pub through: u64,
    /// The listener now has all that was published here before this moment.
    pub clock: Timestamp,
    pub continuation: Continuation,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Item {
    pub heard: Heard,
    pub published_at: Timestamp,
    /// If its database was handed to this node, the giver had published all of its own by this moment.
    pub owned_since: Timestamp,
}

/// What comes after a reply's notifications.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Continuation {
    NothingYet,
    More,
    /// The database was handed to this node, in this epoch.
    Passed(IncarnationId, Epoch),
    /// The node is leaving, and will publish no more.
    Ended,
    /// It no longer has some that the listener has not been through.
    Dropped,
}
