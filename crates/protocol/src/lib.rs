//! Logs, leases, records, settling, recovery and deletion: everything that makes the bucket the
//! only referee. Nothing here knows SQL, sockets or the real clock, and a change is opaque bytes.
//!
//! In the order a write meets them:
//!
//! - [`History`] holds a shard's versions, and says when one may be shown to a client.
//! - [`Log`] makes entries durable, for all of an incarnation's shards together.
//! - [`Recorder`] writes the records that decide cross-shard transactions. [`Verdicts`] learns
//!   their outcomes, and [`Walker`] forces those that are overdue.
//! - [`Keeper`] rolls the log up and deletes it, so that a takeover reads little.
//! - [`Members`] watches heartbeats, [`Estates`] ends the logs of those that stop, and
//!   [`Takeover`] claims and recovers their shards.
//! - [`Audit`] checks a stopped cluster's objects against each other.

mod audit;
mod beat;
mod chains;
mod entry;
mod estate;
mod floor;
mod gate;
mod history;
mod keeper;
pub mod keys;
mod lease;
mod ledger;
mod log;
mod members;
mod names;
mod pacer;
mod record;
mod recorder;
mod rollup;
mod roster;
mod seal;
mod takeover;
mod tuning;
mod verdicts;
mod walk;
mod walker;

pub use audit::Audit;
pub use chains::Listing;
pub use entry::Entry;
pub use estate::{Estate, Estates, Neighbours};
pub use gate::{Durability, Gate};
pub use history::{History, Rewound, Settlement, Ticket, Tip};
pub use keeper::Keeper;
pub use lease::{Lease, SnapshotId};
pub use log::Log;
pub use members::Members;
pub use names::{Epoch, Incarnation, Position, RecordId, ShardId, TxnId, Verdict, Version};
pub use recorder::{Ballot, Recorder};
pub use roster::{Member, Roster};
pub use takeover::{Acquired, NotAcquired, Opened, Rights, Snapshots, Takeover, Trouble};
pub use tuning::Tuning;
pub use verdicts::{Outcome, Verdicts};
pub use walker::Walker;
