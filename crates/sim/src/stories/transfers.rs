//! Large transfers that are slow or lost. From outside the two look alike, and each needs the opposite cure.

use futures::{future::try_join_all, join};
use lab::bucket::Capacity;

use super::{
    Step,
    gray::{commit, create_blobs},
    staging::insert,
};
use crate::{Cluster, Effect, Halt, Harm, Requests, Setup, millis, secs};

pub fn alone_with_eager_snapshots(setup: &mut Setup) {
    super::gray::alone_with_room_for_megabytes(setup);
    setup.node.snapshot_after = secs(1);
}

/// Nothing else runs, so whatever else crosses the link is a trial or a copy.
pub async fn loads_share_a_narrow_link(cluster: &Cluster) -> Step {
    create_blobs(cluster).await?;
    let needed = secs(40);
    cluster.bucket.link.resize(Capacity { bandwidth: Some(200_000), ..Capacity::default() });
    let load = async |database| cluster.log_in(0).await?.query(&insert(cluster, database, 2000)).await;
    let loads = async {
        match cluster.world.timeout(2 * needed, try_join_all(cluster.databases().map(load))).await {
            Some(Ok(_)) => Ok(()),
            Some(Err(failure)) => Err(Halt::Wrong(format!("a load ended with {failure}"))),
            None => Err(Halt::Wrong("the loads took twice what the link needs".into())),
        }
    };
    let loaded = cluster.keep_leases(loads).await;
    cluster.bucket.link.resize(Capacity::default());
    loaded
}

/// A link of 64 kB/s would explain the wait for minutes, but smaller uploads show that the link is wide.
pub async fn one_nodes_large_uploads_are_lost(cluster: &Cluster) -> Step {
    create_blobs(cluster).await?;
    let [owner, other, _] = cluster.cast()?;
    let fault = async {
        let _harm = cluster.harm(Harm::Node(owner));
        let least_bytes = cluster.dice.pick(&[50_000, 256_000, 2_000_000]);
        let uploads = Requests { node: Some(owner), reads: Some(false), least_bytes, ..Requests::default() };
        let _lost = cluster.bucket.impairments.add(uploads, Effect::Lose);
        let large = insert(cluster, 0, 7000);
        join!(commit(cluster, other, &large), cluster.sleep(secs(25))).0
    };
    cluster.keep_serving(fault).await
}

/// Being late, they pass for a sign that the link is full.
pub async fn two_snapshots_are_stuck(cluster: &Cluster) -> Step {
    create_blobs(cluster).await?;
    cluster.sleep(secs(5)).await;
    let stick =
        |about| cluster.bucket.impairments.add(Requests { about, ..Requests::default() }, Effect::Lose);
    let _stuck = ["/db/d0/", "/db/d1/"].map(stick);
    for database in [0, 1] {
        commit(cluster, 0, &insert(cluster, database, 1)).await?;
    }
    cluster.sleep(millis(4000)).await;
    let snapshots = || cluster.bucket.keys("/db/d2/image/");
    let before = snapshots();
    commit(cluster, 0, &insert(cluster, 2, 1)).await?;
    let has_another = cluster.until(secs(20), async || snapshots() != before).await;
    has_another.then_some(()).ok_or(Halt::Wrong("a healthy database gets no snapshot".into()))
}
