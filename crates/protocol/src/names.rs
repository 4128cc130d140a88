//! The protocol's identifiers and counters. Each has its own type, so that they cannot be mixed up.

use std::{fmt, sync::Arc, time::Duration};

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// Identifies one run of a node, from joining the cluster until it stops or is fenced. It is drawn at
/// random, and so is never reused.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct IncarnationId(pub u64);

impl IncarnationId {
    /// Holds the leases that no node has claimed. It has no heartbeat and no log.
    pub const NOBODY: Self = Self(0);

    pub fn parse(text: &str) -> Option<Self> {
        u64::from_str_radix(text, 16).ok().map(Self)
    }
}

impl fmt::Display for IncarnationId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

impl fmt::Debug for IncarnationId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

/// Identifies a node across its incarnations and restarts. Shards are placed by it, so that they return to
/// the caches that hold them. It is only a hint: nothing goes wrong if it changes, or if two nodes share one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct NodeId(pub u64);

impl NodeId {
    pub fn parse(text: &str) -> Option<Self> {
        u64::from_str_radix(text, 16).ok().map(Self)
    }

    /// The id of a node that has none on its disk. It then takes the place of whichever node had that address.
    pub fn of_address(address: &str) -> Self {
        Self(xxh3_64(address.as_bytes()))
    }
}

impl fmt::Display for NodeId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

/// Identifies a shard by its database's name. Dropping a database and creating it again continues the same
/// shard's history.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ShardId(pub Arc<str>);

impl ShardId {
    pub fn digest(&self) -> u64 {
        xxh3_64(self.0.as_bytes())
    }

    pub fn group(&self) -> GroupId {
        GroupId((xxh3_64_with_seed(self.0.as_bytes(), GroupId::SEED) >> 52) as u16)
    }
}

/// Identifies the shards that are owned together. Which group a name is in is part of the stored format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct GroupId(pub u16);

impl GroupId {
    /// That is twenty for each of 200 nodes.
    pub const COUNT: u16 = 4096;
    /// Any would do. With this one, three of the simulator's few databases share a group: `d0`, `d3` and `d5`.
    const SEED: u64 = 68_113_192;

    pub(crate) fn index(self) -> usize {
        self.0.into()
    }

    pub fn digest(self) -> u64 {
        xxh3_64(&self.0.to_le_bytes())
    }
}

impl fmt::Display for GroupId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:03x}", self.0)
    }
}

impl fmt::Display for ShardId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.0)
    }
}

/// The number of a group's lease. It rises by one with each takeover or handover.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Epoch(pub u64);

impl Epoch {
    pub fn next(self) -> Self {
        Self(self.0 + 1)
    }
}

/// The number of an object in a write-ahead log or a decision log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Position(pub u64);

impl Position {
    pub fn next(self) -> Self {
        Self(self.0 + 1)
    }
}

/// Identifies one state of a shard. A version is never reused, not even after an abort has rewound the
/// shard. The default is the empty shard.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Version {
    pub epoch: Epoch,
    pub counter: u64,
}

/// A moment on the cluster's clock, in microseconds since 1970. The default is before every write.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Timestamp(pub u64);

impl Timestamp {
    /// Whatever is before 1970 becomes 1970.
    pub fn from_micros(micros: i64) -> Self {
        Self(micros.max(0) as u64)
    }

    pub fn micros(self) -> i64 {
        self.0.try_into().unwrap_or(i64::MAX)
    }

    pub fn plus(self, span: Duration) -> Self {
        Self(self.0.saturating_add(span.as_micros().try_into().unwrap_or(u64::MAX)))
    }

    pub fn minus(self, span: Duration) -> Self {
        Self(self.0.saturating_sub(span.as_micros().try_into().unwrap_or(u64::MAX)))
    }

    /// Zero if `earlier` is not earlier.
    pub fn since(self, earlier: Self) -> Duration {
        Duration::from_micros(self.0.saturating_sub(earlier.0))
    }
}

/// What is left of a stamp when it is divided by [`Self::COUNT`]. Stamps with different ones differ, whichever nodes chose them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Remainder(u8);

impl Remainder {
    pub const COUNT: u64 = 64;

    pub fn of(number: u64) -> Self {
        Self((number % Self::COUNT) as u8)
    }

    pub fn and_all_others(self) -> impl Iterator<Item = Self> {
        (0..Self::COUNT).map(move |step| Self::of(u64::from(self.0) + step))
    }

    /// The first number from `least` on that has it.
    pub(crate) fn round_up(self, least: u64) -> u64 {
        least.saturating_add(u64::from(self.0).wrapping_sub(least) % Self::COUNT)
    }
}

/// Snapshots are ordered by their writer's epoch, then by its own count.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SnapshotId {
    pub epoch: Epoch,
    pub count: u64,
}

impl SnapshotId {
    /// Comes before every snapshot of `epoch`, and after all earlier ones. No snapshot has it, since they count from 1.
    pub(crate) fn bound(epoch: Epoch) -> Self {
        Self { epoch, count: 0 }
    }

    pub(crate) fn is_bound(self) -> bool {
        self.count == 0
    }
}

/// Identifies one decision log. A new term is numbered above every term that its first user has heard of,
/// and nodes prefer the highest, so they come to agree on one. Safety needs only that no term is started
/// twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Term {
    pub number: u64,
    pub sequencer: IncarnationId,
}

/// Identifies one attempt at a cross-shard transaction, and names the term that decides it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TxnId {
    pub term: Term,
    pub coordinator: IncarnationId,
    /// The coordinator numbers its transactions in order, so that sets of them pack into ranges.
    pub serial: u64,
}

impl TxnId {
    /// Never zero. It differs from those of the other transactions with its stamp, since they have other coordinators.
    pub fn digest(self) -> u64 {
        self.coordinator.0 | 1
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Decision {
    Commit,
    Abort,
}
