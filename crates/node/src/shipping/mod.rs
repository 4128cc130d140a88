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
//! A promotion then [retires](succession) the primary, at once in a [`handover`], or else as soon as a shipper or a
//! node's [`warden`] reaches both buckets. A damaged database is left out, and is sent again by [`mending`]. `models/standby.py` checks all this.

pub mod applied;
pub mod applier;
mod detaching;
pub mod follower;
pub mod handover;
pub mod mending;
mod plan;
pub mod read_back;
pub mod shipper;
pub mod succession;
pub mod warden;
pub mod windows;
