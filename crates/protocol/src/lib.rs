//! The rules that make the bucket the only source of truth: logging, commit, recovery and ownership.
//! Nothing here knows SQL, sockets or the real clock, and a change to a shard is opaque bytes.
//!
//! Each folder opens with a lesson in its `mod.rs`. Read them in this order:
//!
//! - `wal/` makes changes durable ([`Log`]), says when a version may be shown to a client
//!   ([`History`]), and keeps the log short ([`Compactor`]).
//! - `commit/` decides transactions that span shards ([`Sequencer`]), and resolves those that are in
//!   doubt ([`Resolver`]).
//! - `recovery/` fences a dead node by sealing its log, and indexes what it left ([`LogRecovery`]).
//! - `ownership/` moves a group of shards to a new owner ([`Directory`]), and rebuilds their states there ([`Rebuild`]).
//! - `membership/` guesses from heartbeats which nodes are dead ([`Members`]).
//!
//! Imports run one way: `ownership` uses `recovery`, which uses `wal`, which uses `commit`.
//! `membership` uses only `wal`, and no other folder uses it, because safety never depends on its guesses.
//! [`Clock`] gives every write its moment, and [`Retention`] says how long a moment is kept.
//! [`retirement`] stops a primary for its standby. [`keys`] lists every object in the bucket, and [`Audit`] checks a stopped cluster's objects against
//! each other.
//!
//! Assertions guard this node's own bookkeeping, and stay on in release builds: a node that stops costs
//! seconds, and one that guesses can cost a payment. A damaged object is reported as an error instead.

mod audit;
mod clock;
mod commit;
pub mod keys;
pub mod lacks;
mod membership;
mod names;
mod ownership;
mod pacer;
pub mod pairing;
mod recovery;
mod retention;
pub mod retirement;
mod signpost;
mod stored;
mod tuning;
mod wal;

pub use audit::Audit;
pub use clock::Clock;
pub use commit::{
    Ballot, DecisionQuery, DecisionReport, Decisions, Doomed, Outcome, Proposal, Resolver, Sealed, Sequencer,
    Sequencers, VOTE_TIME, dependency,
};
pub use membership::{
    Beat, LEASE_TERM, Layout, Location, Member, Members, OwnerMap, Roster, StoredMaps, upgrade,
};
pub use names::{
    Decision, Epoch, GroupId, IncarnationId, NodeId, Position, Remainder, ShardId, SnapshotId, Term,
    Timestamp, TxnId, Version,
};
pub use ownership::{
    Arrival, Chores, Directory, HeadStart, Lease, Opened, Rebuild, Rebuilt, Record, Recovered, Snapshots,
    Succession, all_groups, await_conversion_allowed, convert, found_groups, groups_in,
};
pub use recovery::{Alone, LogRecovery, Preview, RecoveryPeers, SealedLog};
pub use retention::{Following, Policy, Retention};
pub use stored::{Damage, Stored};
pub use tuning::Tuning;
pub use wal::{
    Compactor, Cut, Durability, Entry, Frontier, Gate, History, Holding, Log, LogWaits, Rewound, Settlement,
    Summary, Ticket, Tip, key_before_log,
};
