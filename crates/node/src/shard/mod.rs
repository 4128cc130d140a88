//! The shards that this node owns: opening them, running statements on them, appending to them,
//! snapshotting them, expiring their history and handing them over. Nothing here knows what a transaction is for.
//!
//! Start at [`state`], which is one shard in memory, and then read [`locker`], [`run`] and [`write`].

pub mod backpressure;
pub mod capture;
mod checkpoints;
pub mod claims;
pub mod closing;
pub mod company;
pub mod copies;
mod earlier;
mod expires;
pub mod expiry;
pub mod filing;
pub mod group;
mod habit;
pub mod handover;
pub mod head_starts;
pub mod heir;
pub mod lock;
pub mod lock_transfers;
pub mod lock_waits;
pub mod locker;
pub mod merging;
pub mod meter;
pub mod notifier;
pub mod open;
pub mod overlay;
pub mod passing;
pub mod past_holders;
pub mod pins;
pub mod placement;
pub mod purge;
pub mod readers;
mod replays;
pub mod row_locks;
pub mod run;
pub mod sharing;
mod shrinking;
pub mod snapshots;
pub mod stamps;
pub mod standby;
pub mod state;
pub mod storage;
pub mod streams;
mod turns;
mod underway;
pub mod unowned;
pub mod uploads;
pub mod warming;
pub mod write;
pub mod write_rate;
pub mod written;
