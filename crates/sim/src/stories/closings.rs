//! Storms in which every database is closed as soon as it may be.

pub use super::listings::twins_come_and_go as twins_come_and_go_and_are_closed;
use crate::{Setup, millis, secs};
pub use crate::{
    past::{storm_of_copies as storm_of_closed_copies, storm_of_past_databases as storm_of_the_closed_past},
    storm::storm as storm_of_closings,
};

/// The load is thin and snapshots are quick, or no database would ever be idle.
pub fn prepare(setup: &mut Setup) {
    (setup.shape.databases, setup.shape.clients, setup.shape.pause) = (6, 3, millis(400));
    (setup.storm, setup.shape.probe_interval) = (secs(8), secs(2));
    let node = &mut setup.node;
    (node.most_open, node.snapshot_after, node.expire_every) = (Some(0), millis(200), millis(300));
}
