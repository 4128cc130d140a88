//! What each node tells the writer of the map, once a second.

use std::sync::Arc;

use protocol::OwnerMap;
use serde::{Deserialize, Serialize};

/// Shares are in percent of what the node has.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Workload {
    /// Of its processors: what its databases need, and what it uses for anything, its clients included.
    pub load: u16,
    pub busy: u16,
    /// Of its largest cache, what its open databases would take.
    pub fullness: u16,
    /// How many groups it holds.
    pub groups: u16,
    /// How late its timers have lately been.
    pub late_millis: u16,
}

/// A node's part in the map, for `status`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Role {
    pub is_spare: bool,
    pub workload: Workload,
    /// The one that it follows.
    pub map: Option<Arc<OwnerMap>>,
}
