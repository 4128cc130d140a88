//! The side of a node that faces its clients. It holds no data: it splits each transaction by shard, and
//! sends the parts to their owners.

pub mod census;
pub mod client;
mod feed;
mod fleet;
mod flight;
mod groups;
pub mod interactive;
mod listener;
pub mod numbers;
mod overdue;
pub mod pacing;
pub mod past;
mod patience;
mod promotion;
mod reservations;
mod revocations;
pub mod shipment;
mod slices;
mod standby;
mod tries;
mod windows;
