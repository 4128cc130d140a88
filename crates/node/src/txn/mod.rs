//! Transactions, as the owners of their shards see them.
//!
//! - [`local`] runs one that touches a single shard, and its answer waits in [`parking`].
//! - [`coordinator`] takes one across shards, with the locks that [`locking`] gets, a [`participant`] and a [`voter`] at each
//!   owner, its votes among the [`ballots`], and a sequencer that [`sequencing`] has chosen.
//! - [`joint_snapshot`] runs one that only reads several shards.
//! - [`past`] reads a shard as of an earlier moment.
//! - [`overlay`] and [`sequences`] serve one that arrives a statement at a time, until its COMMIT takes
//!   one of the two paths above.
//! - [`copy`] creates a database from another, which [`lending`] gives it.

mod ballots;
pub mod catalog;
pub mod changes;
pub mod coordinator;
pub mod copy;
pub mod feed_room;
pub mod fleet;
pub mod holds;
pub mod joint_snapshot;
pub mod lending;
pub mod local;
pub mod locking;
pub mod overlay;
pub mod parking;
pub mod participant;
pub mod past;
pub mod repin;
mod rights;
pub mod sequences;
pub mod sequencing;
mod voter;
mod waves;
