//! The times that the cluster's habits are measured in. Those of a verdict are [the judge's](crate::cluster::judge), those of a
//! payment are shares of [`protocol::VOTE_TIME`], and those of a request are shares of its [deadline](crate::rpc::deadline).

use std::time::Duration;

/// Nodes that are started or stopped together have all done so within this.
pub const SETTLES_IN: Duration = Duration::from_secs(3);
/// What happened within this long is remembered, and may well happen again.
pub const LATELY: Duration = Duration::from_secs(10);
/// Any failure is over by then, even a restart of every node.
pub const LONGEST_OUTAGE: Duration = Duration::from_secs(30);
