//! Which snapshots share a [pack](pages::Pack).
//!
//! The shards of a group that keep changing get their snapshots at the same moments, the group's *checkpoints*, and so with
//! one request for all. One that seldom changes does not take part: its snapshot would outlast the pack, and be sent twice.

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use host::Instant;
use pages::{PackName, Packer};

use super::{group::Group, state::State};
use crate::shared::Shared;

/// A shard keeps changing if its last snapshot was within this, in times that a change waits for one. That is ten minutes.
const LATELY_IN_SNAPSHOTS: u32 = 4;

/// By then a shard that keeps changing has replaced its manifest.
pub fn least_life_of_a_pack(shared: &Shared) -> Duration {
    shared.config.tuning.snapshot_after * LATELY_IN_SNAPSHOTS
}

pub fn takes_part(shared: &Shared, group: &Group, state: &State) -> bool {
    group.is_shared.load(Relaxed)
        && state.snapshotted_at.is_some_and(|at| shared.host.now() - at < least_life_of_a_pack(shared))
}

/// The one that is nearest to the usual wait for a snapshot. Neighbouring groups have theirs far apart.
pub fn next(shared: &Shared, group: &Group) -> Instant {
    let period = shared.config.tuning.snapshot_after.as_micros().max(1);
    let phase = (u128::from(group.id.0.reverse_bits()) * period) >> u16::BITS;
    let earliest = shared.host.now().0.as_micros() + period / 2;
    Instant(Duration::from_micros(((earliest + phase).next_multiple_of(period) - phase) as u64))
}

/// Joins the pack that the group is filling, or begins one.
pub fn packer(shared: &Shared, group: &Group) -> Packer {
    let mut state = group.state.lock();
    state.newest_pack.upgrade().and_then(|pack| pack.join()).unwrap_or_else(|| {
        let stamp = shared.clock.stamp();
        let packer =
            shared.pages.begin_pack(PackName { group: group.id.0, stamp: stamp.0, epoch: group.epoch.0 });
        state.newest_pack = Arc::downgrade(packer.pack());
        state.packs_expire.expect_at(stamp);
        packer
    })
}
