//! Storms in which a group's snapshots go into packs, and those are dissolved all the time.

use futures::join;

use super::{Step, groups::crowd_a_group};
use crate::{Cluster, Point, Setup, Verb, millis, past, secs};

pub fn prepare(setup: &mut Setup) {
    crowd_a_group(setup);
    (setup.shape.clients, setup.shape.pause) = (5, millis(100));
    (setup.storm, setup.shape.probe_interval) = (secs(8), secs(2));
    let node = &mut setup.node;
    (node.snapshot_after, node.expire_every, node.clean_up_after) = (millis(250), millis(100), millis(300));
    node.protocol.compact_every = millis(200);
}

pub async fn storm_of_packs(cluster: &Cluster) -> Step {
    join!(past::storm_of_the_past(cluster), hold_up_packs(cluster)).0
}

pub async fn storm_of_packs_and_copies(cluster: &Cluster) -> Step {
    join!(past::storm_of_copies(cluster), hold_up_packs(cluster)).0
}

/// Now and then, one step in the life of a pack comes late.
async fn hold_up_packs(cluster: &Cluster) {
    let (dice, end) = (&cluster.dice, cluster.world.now() + cluster.setup.storm);
    while cluster.world.now() < end {
        let (verb, about) = dice.pick(&[
            (Verb::Put, "/pack/"),
            (Verb::Get, "/pack/"),
            (Verb::Delete, "/pack/"),
            (Verb::Create, "/pages/"),
        ]);
        let stall = cluster.traps.stall_one_key(Point::before(verb, about));
        cluster.sleep(dice.any_scale(millis(100), secs(2))).await;
        drop(stall);
    }
}
