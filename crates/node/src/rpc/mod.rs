//! Calls between nodes, and the types that they carry. Nothing here knows what a request does.
//!
//! Every node keeps one link to every other, so all of them notice at once when a process dies. A call to
//! the node itself takes the same path without the network, so no other code asks whether a shard is local.

pub mod arrival;
pub mod batch;
pub mod call;
pub mod changes;
pub mod channel;
pub mod claims;
pub mod crowd;
pub mod deadline;
mod detour;
pub mod fleet;
pub mod format13;
mod hiccups;
pub mod incoming;
pub mod large;
pub mod link;
pub mod loopback;
pub mod message;
pub mod news;
pub mod peers;
pub mod place;
pub mod plan;
pub mod readers;
pub mod refusal;
pub mod relay;
pub mod secure;
pub mod server;
pub mod shipping;
pub mod spending;
pub mod status;
pub mod testimony;
mod witness;
pub mod workload;
pub mod writers;
