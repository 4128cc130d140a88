//! Ownership: which node may write a shard, and how that passes to another node.
//!
//! Names hash into a fixed number of *groups*, and a group's shards have one owner. So what it costs to take over a node,
//! or a whole cluster, does not grow with the number of idle databases.
//!
//! A group's life is divided into numbered *epochs*. Each begins with a *lease*: a create-only object that names the
//! holder, so two nodes that claim the same epoch cannot both win. The rule is:
//!
//! > **A lease is current until its holder's log is sealed, or the next epoch's lease exists.**
//!
//! Leases are never renewed and no clock ends them. A group that has never had a name has no object at all.
//!
//! A lease is the first [`Directory`] of its epoch. That has a [`Record`] for every name in the group: a snapshot, and
//! the sealed logs with entries after it. An epoch ends in one of two ways:
//!
//! - In a *handover*, the holder stops serving, publishes a snapshot of each shard that it has changed, and itself
//!   creates the next lease. Nobody needs to read its log.
//! - In a *takeover*, a [successor](Succession) first seals the holder's log, adds what that says to the directory, and
//!   then creates the next lease. The other order would let the old holder acknowledge writes that nobody sees.
//!
//! Either way the records of unopened shards pass on as they are. A shard is [rebuilt](Rebuild) from its record when it
//! is first asked for, with no listing. That needs two more rules:
//!
//! > **A name is in a stored directory before anything is logged for it.**
//! >
//! > **Nothing is deleted for a snapshot's sake until a stored truncation point leads to that snapshot.**
//!
//! `models/groups.py` checks all this.

mod conversion;
mod directory;
pub(crate) mod former;
mod rebuild;
mod record;
mod succession;

pub use conversion::{await_conversion_allowed, convert, found_groups};
pub use directory::{Arrival, Directory, Lease, all_groups, groups_in};
pub use rebuild::{HeadStart, Opened, Rebuild, Rebuilt, Recovered, Snapshots};
pub use record::{Chores, Record};
pub use succession::Succession;
