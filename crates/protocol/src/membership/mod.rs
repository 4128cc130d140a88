//! Cluster membership: which nodes seem to be alive, judged from heartbeats in the bucket.
//!
//! Each node rewrites one small object every few seconds, and one LIST shows every node's address and
//! whether its object has changed. [`Members`] declares a node *gone* after watching its heartbeat stand
//! still for a lease term. It measures that on its own clock, so clocks need not agree. Being gone is
//! final: a node that learns that it is gone must start a new incarnation.
//!
//! A node that is shutting down, is cut off from its peers, or has been replaced for being slow, *cordons*
//! itself. It keeps the shards that it holds, claims no others, and is given none.
//!
//! The [`Roster`] is one node's view of all this. It assigns each shard to one of the owners that the
//! [map](OwnerMap) names, and each dead node's log to any live node. Both go by rendezvous hashing, so nodes with the same
//! view agree without exchanging messages.
//!
//! > **Membership decides only when to take over, and who should. Safety comes from the seal.**
//!
//! Views may differ, and a live node may be declared gone by mistake. That costs time, and never a
//! wrong answer.

mod dates;
mod heartbeat;
mod map;
mod marks;
mod members;
mod roster;
mod time_marks;
pub mod upgrade;

pub use heartbeat::Beat;
pub use map::{Layout, OwnerMap, StoredMaps};
pub use members::{LEASE_TERM, Members};
pub use roster::{Location, Member, Roster};
