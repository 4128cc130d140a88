//! Batches whose own PUT never lands, and which later positions carry.

use futures::join;
use lab::bucket::Capacity;

use super::Step;
use crate::{Cluster, Halt, Point, Setup, Verb, millis, secs};

/// As when every batch is too large to be carried, so that a slow PUT leaves a gap.
pub fn without_room(setup: &mut Setup) {
    super::trio(setup);
    setup.node.protocol.carried_bytes = 0;
}

/// The owner runs on for anything up to several windows. It is then killed, or deposed without knowing.
pub async fn a_carried_batch_outlives_its_owner(cluster: &Cluster) -> Step {
    let [owner, other, _] = cluster.cast()?;
    cluster.warm_up().await;
    let _lost = cluster.traps.stall_one_key(Point::before(Verb::Create, "/log/").by(owner));
    let replace = async {
        cluster.sleep(cluster.dice.any_scale(millis(100), secs(2))).await;
        let ignorance = cluster.dice.chance(0.5).then(|| cluster.make_zombie(owner));
        if ignorance.is_none() {
            cluster.kill(owner);
        }
        cluster.commit(other).await
    };
    join!(cluster.serves(owner, 0), replace).1
}

/// The answer comes when the log has run as far past it as it may. It says nothing of the batches that are in flight by then.
pub async fn a_carrier_is_answered_late(cluster: &Cluster) -> Step {
    let [owner, other, _] = cluster.cast()?;
    let log = format!("/log/{}/", cluster.incarnation(owner)?);
    let end = || {
        let keys = cluster.bucket.keys(&log).into_iter().filter(|key| !key.contains("/probe/"));
        keys.filter_map(|key| key.rsplit('/').next()?.parse::<usize>().ok()).max().unwrap_or(0)
    };
    cluster.warm_up().await;
    let answer = cluster.traps.stall_one_key(Point::after(Verb::Create, &log));
    cluster.reach(&answer).await?;
    let nearly_full = end() + cluster.dice.within(58..63);
    cluster.expect(async || end() >= nearly_full).await?;
    let _lost = cluster.traps.stall(Point::before(Verb::Create, &log).by(owner));
    cluster.sleep(millis(250)).await;
    drop(answer);
    cluster.sleep(millis(150)).await;
    cluster.kill(owner);
    cluster.commit(other).await
}

/// The bucket takes one write a second to each key, and no other transaction comes whose position would carry ours.
pub async fn a_lone_write_is_hedged_on_a_new_key(cluster: &Cluster) -> Step {
    let [owner, ..] = cluster.cast()?;
    cluster.bucket.link.resize(Capacity { writes_per_key: Some(1), ..Capacity::default() });
    let mut took = secs(0);
    for _ in 0..5 {
        cluster.sleep(secs(1)).await;
        let slow = cluster.traps.stall_one_key(Point::before(Verb::Create, "/log/").by(owner));
        let write = async {
            let began = cluster.world.now();
            cluster.commit(owner).await.map(|()| cluster.world.now() - began)
        };
        let lift = async {
            cluster.sleep(millis(900)).await;
            drop(slow);
        };
        took = join!(write, lift).0?;
    }
    (took < millis(400)).then_some(()).ok_or(Halt::Wrong(format!("the last write took {took:?}")))
}
