//! A standby: a second cluster, in a bucket of its own, that is kept a few seconds behind the primary.
//!
//! ```text
//! primary's owners ──▶ one of its nodes ──▶ shipper ──▶ standby's bucket ──▶ follower ──▶ standby's owners
//! txn/changes          gateway/shipment     shipper     windows              follower     applier
//! ```
//!
//! It begins as a [backup](crate::admin::backup). From then on it gets *windows*: all the deltas between two moments. A
//! transaction has one stamp, so a window holds it whole. The standby's owners append those deltas with their own stamps, and
//! make their own logs and snapshots. The primary keeps nothing for any of this, and never waits.
//!
//! > **Only a window that is stored under its number counts, and clients write only once the last has been applied.**
//!
//! A promotion then [retires](succession) the primary, at once or as soon as a shipper can reach it. `models/standby.py` checks all this.

pub mod applied;
pub mod applier;
pub mod follower;
mod plan;
pub mod shipper;
pub mod succession;
pub mod windows;
