//! The node among its peers: where a shard is, and what to do when a peer dies or we are cut off.
//!
//! Every choice made here is only a guess about who should act. A wrong guess costs a redirect or repeated
//! work, because the bucket decides who owns a shard.

mod audience;
pub mod cleanup;
pub mod court;
pub mod judge;
pub mod mapper;
pub mod observer;
pub mod ordering;
pub mod planner;
pub mod probation;
pub mod recovery;
pub mod restart;
pub mod routes;
pub mod time;
pub mod watchdog;
