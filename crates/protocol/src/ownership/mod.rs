//! Shard ownership: which node may write a shard, and how that passes to another node.
//!
//! A shard's life is divided into numbered *epochs*. Each has one [`Lease`], a create-only object that
//! names the holder, so two nodes that claim the same epoch cannot both win. The rule is:
//!
//! > **A lease is current until its holder's log is sealed, or the next epoch's lease exists.**
//!
//! Leases are never renewed and no clock ends them, so an idle shard costs nothing. An epoch ends in
//! one of two ways:
//!
//! - In a *handover*, the holder stops serving, publishes a snapshot, and itself creates the next
//!   lease, which names the new holder and that snapshot. Nobody needs to read its log.
//! - In a *takeover*, a successor first seals the holder's log and then creates the next lease. The
//!   other order would let the old holder acknowledge writes that the successor never sees.
//!
//! In both cases [`Takeover`] rebuilds the shard from the newest snapshot and the log entries after
//! it. Those may lie in several dead nodes' logs, because a successor can die before it has made a
//! snapshot of its own.
//!
//! A sealed log says which epoch its writer held and which snapshot it had last published. A successor
//! that has read this sends its claim and all its reads at once, so a takeover is one round trip.

mod lease;
mod takeover;

pub use lease::{Lease, shards_in};
pub use takeover::{Acquired, NotAcquired, Opened, Recovered, Rights, Snapshots, Takeover};
