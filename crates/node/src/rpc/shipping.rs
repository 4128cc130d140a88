//! What is said about a [standby](crate::shipping): by a node of the primary to a shipper, and by the standby's follower to an owner.

use std::time::Duration;

use bytes::Bytes;
use pages::Logged;
use protocol::{ShardId, Timestamp};
use serde::{Deserialize, Serialize};

/// Every change after the moment that was asked for, up to another. Each shard's are in order.
#[derive(Debug, Serialize, Deserialize)]
pub struct Shipment {
    pub changes: Vec<(ShardId, Logged)>,
    pub through: Timestamp,
    /// Whether that was the present.
    pub is_current: bool,
    pub retention: Duration,
}

/// A change that names nothing in the primary's bucket, or a piece of a copy.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Shipped {
    pub follows: Follows,
    pub stamp: Timestamp,
    pub delta: Blob,
}

/// The version that a change was made for.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Follows {
    /// The one with this stamp.
    Change(Timestamp),
    /// The pieces of a copy share a stamp. The last one left the file with so many pages.
    Piece(u32),
}

/// Bytes that have objects of their own in the standby's bucket, if they are many.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Blob {
    Inline(Bytes),
    Stored { window: u64, nonce: u64, parts: u32, bytes: u64 },
}

impl Blob {
    pub fn size_in_bytes(&self) -> u64 {
        match self {
            Self::Inline(bytes) => bytes.len() as u64,
            Self::Stored { bytes, .. } => *bytes,
        }
    }
}
