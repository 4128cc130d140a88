//! What is said about a [standby](crate::shipping): by a node of the primary to a shipper, and by the standby's follower to an owner.

use std::time::Duration;

use bytes::Bytes;
use pages::Logged;
use protocol::{GroupId, ShardId, Timestamp};
use serde::{Deserialize, Serialize};

/// Whether the cluster's upgrade has been finished, so that shipping may use what format 15 has added.
pub fn has_format_15() -> bool {
    bucket::format::active() >= 15
}

/// One of `count` equal shares of the groups.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Slice {
    pub index: u16,
    pub count: u16,
}

impl Slice {
    pub const WHOLE: Self = Self { index: 0, count: 1 };
    /// A shipper asks for up to so many at once.
    pub const AT_ONCE: usize = 16;

    pub fn holds(self, group: GroupId) -> bool {
        group.0.checked_rem(self.count) == Some(self.index)
    }
}

/// Every change to a slice after the moment that was asked for, up to another. Each shard's are in order.
#[derive(Debug, Serialize, Deserialize)]
pub struct Shipment {
    pub changes: Vec<(ShardId, Logged)>,
    pub through: Timestamp,
    /// As it was when the node was asked. It is no earlier than `through`.
    pub present: Timestamp,
    pub retention: Duration,
}

impl Shipment {
    pub fn logged_bytes(&self) -> usize {
        self.changes.iter().map(|(_, logged)| logged.bytes.len()).sum()
    }
}

/// What format 14 has in place of a [`Shipment`].
#[derive(Debug, Serialize, Deserialize)]
pub struct WholeShipment {
    changes: Vec<(ShardId, Logged)>,
    through: Timestamp,
    is_current: bool,
    retention: Duration,
}

impl From<Shipment> for WholeShipment {
    fn from(Shipment { changes, through, present, retention }: Shipment) -> Self {
        Self { changes, through, is_current: through == present, retention }
    }
}

impl WholeShipment {
    /// It does not say how far behind it is, so the caller's clock must.
    pub fn into_shipment(self, now: Timestamp) -> Shipment {
        let Self { changes, through, is_current, retention } = self;
        let present = if is_current { through } else { now.max(through.plus(host::POLL_EVERY)) };
        Shipment { changes, through, present, retention }
    }
}

/// A change that names nothing in the primary's bucket, or a piece of a copy.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Shipped {
    pub follows: Follows,
    pub stamp: Timestamp,
    pub delta: Blob,
}

impl Shipped {
    pub fn begins_mending(&self) -> bool {
        matches!(self.follows, Follows::Mending { pages_before: 0, .. })
    }

    pub fn gap(stamp: Timestamp, why: impl ToString) -> Self {
        Self { follows: Follows::Gap, stamp, delta: Blob::Inline(why.to_string().into()) }
    }
}

/// The version that a change was made for.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Follows {
    /// The one with this stamp.
    Change(Timestamp),
    /// The pieces of a copy share a stamp. The last one left the file with so many pages.
    Piece(u32),
    /// Any. The database's changes cannot be had from here on, and the delta says why. From format 15, as is the next.
    Gap,
    /// A piece of a database that is [sent again](crate::shipping::mending) as of the stamp. It leaves a whole one as it is.
    Mending { pages_before: u32, is_last: bool },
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
