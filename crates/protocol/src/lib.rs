//! Logs, leases, decisions, settling, recovery and deletion: everything that makes the bucket the
//! only referee. Nothing here knows SQL, sockets or the real clock, and a change is opaque bytes.
//!
//! In the order a write meets them:
//!
//! - [`History`] holds a shard's versions, and says when one may be shown to a client.
//! - [`Log`] makes entries durable, for all of an incarnation's shards together.
//! - [`Sequencer`] decides cross-shard transactions. [`Decisions`] learns what it has decided, and
//!   [`Resolver`] finds out when that is late. `commit/mod.rs` has the rule.
//! - [`Keeper`] rolls the log up and deletes it, so that a takeover reads little.
//! - [`Members`] watches heartbeats, [`Estates`] ends the logs of those that stop, and
//!   [`Takeover`] claims and recovers their shards.
//! - [`Audit`] checks a stopped cluster's objects against each other.

mod audit;
mod beat;
mod commit;
mod entry;
mod estate;
mod floor;
mod gate;
mod history;
mod keeper;
pub mod keys;
mod lease;
mod log;
mod members;
mod names;
mod pacer;
mod rollup;
mod roster;
mod seal;
mod takeover;
mod tuning;

pub use audit::Audit;
pub use commit::{
    Ballot, Decisions, Doomed, Inquiry, Outcome, Proposal, Report, Resolver, Sequencer, Sequencers,
    dependency,
};
pub use entry::Entry;
pub use estate::{Estate, Estates, Neighbours};
pub use gate::{Durability, Gate};
pub use history::{History, Rewound, Settlement, Ticket, Tip};
pub use keeper::Keeper;
pub use lease::{Lease, SnapshotId};
pub use log::Log;
pub use members::Members;
pub use names::{Decision, Epoch, Incarnation, Position, ShardId, Term, TxnId, Version};
pub use roster::{Member, Roster};
pub use takeover::{Acquired, NotAcquired, Opened, Rights, Snapshots, Takeover, Trouble};
pub use tuning::Tuning;
