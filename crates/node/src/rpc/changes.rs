//! How a reader of the change feed asks for a window. An owner keeps nothing for it between two.

use std::sync::Arc;

use front::Window;
use protocol::{GroupId, IncarnationId, Timestamp};
use serde::{Deserialize, Serialize};

/// For one shard, up to the present.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ShardWindow {
    /// With `None` it only asks what the present is.
    pub after: Option<Timestamp>,
    /// Whether to wait a while if nothing has changed.
    pub waits: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GroupsWindow {
    /// Each with whether to [resolve](super::message::Request::Owner) its owner.
    pub groups: Vec<(GroupId, bool)>,
    pub after: Timestamp,
    pub through: Timestamp,
    pub patterns: Arc<[String]>,
    /// The window ends with the stamp that reaches this.
    pub most_bytes: usize,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Changes {
    pub window: Window,
    pub missed: Missed,
}

/// The groups of which an owner says nothing, each with its holder if that is known to be another node.
pub type Missed = Vec<(GroupId, Option<IncarnationId>)>;

/// One owner's part of a window.
#[derive(Debug, Serialize, Deserialize)]
pub struct Gathered<T> {
    pub found: Vec<T>,
    pub through: Timestamp,
    pub missed: Missed,
}
