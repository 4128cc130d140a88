//! What a node is told of a shard that is being handed to it. From format 14.

use protocol::{Epoch, Record, ShardId};
use serde::{Deserialize, Serialize};

use super::plan::Heat;

#[derive(Debug, Serialize, Deserialize)]
pub struct Arriving {
    pub shard: ShardId,
    /// The one that it will be served in.
    pub epoch: Epoch,
    pub record: Record,
    pub rates: Rates,
    /// Those that its giver has in memory, the most useful first.
    pub pages: Vec<u32>,
}

/// How busy it has been. Without these the busiest database would be locked first for a while.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Rates {
    pub uses: f32,
    pub locks: f32,
    pub heat: Heat,
}
