//! A link that is too narrow for what is asked of it. Everyone is slowed, but no database may be stopped.

use std::ops::Range;

use futures::future::{join_all, try_join_all};
use lab::bucket::Capacity;

use super::{
    LONGEST_STALL, Step,
    gray::{commit, create_blobs},
    staging::insert,
};
use crate::{Cluster, Effect, Halt, Requests, Setup, millis, secs};

pub fn loner_with_eager_snapshots(setup: &mut Setup) {
    super::trio_of_owners(setup);
    (setup.running, setup.shape.nodes, setup.node.snapshot_after) = (1, 2, secs(1));
}

/// What is written before the node notices the cut goes out as one batch, and the log can go no further until that lands.
pub async fn a_busy_nodes_link_is_cut_to_a_trickle(cluster: &Cluster) -> Step {
    const WRITES: Range<u32> = 0..1500;
    create_blobs(cluster).await?;
    let clients = try_join_all(WRITES.map(|_| cluster.log_in(0))).await.map_err(|_| Halt::Astray)?;
    let writes = clients.into_iter().zip(WRITES).map(async |(mut client, number)| {
        cluster.sleep(millis(1) * number).await;
        drop(client.query(&insert(cluster, number % cluster.setup.shape.databases, 1)).await);
    });
    let cut = async {
        cluster.sleep(millis(500)).await;
        cluster.bucket.link.resize(Capacity { bandwidth: Some(80_000), ..Capacity::default() });
        cluster.sleep(secs(2)).await;
        let began = cluster.world.now();
        cluster.until(secs(60), async || cluster.serves(0, 0).await).await;
        cluster.bucket.link.resize(Capacity::default());
        cluster.world.now() - began
    };
    let took = futures::join!(join_all(writes), cut).1;
    (took < secs(22)).then_some(()).ok_or(Halt::Wrong(format!("the log was held up for {took:?}")))
}

/// Nobody serves a shard while its last snapshot is uploaded, so it stays where it is until snapshots are prompt again.
pub async fn a_node_joins_while_snapshots_are_late(cluster: &Cluster) -> Step {
    let newcomer = 1;
    let manifests = Requests { reads: Some(false), about: "/image/", ..Requests::default() };
    let late = cluster.bucket.impairments.add(manifests, Effect::Delay(secs(3)));
    let keep_writing = async |database, until| {
        while cluster.world.now() < until {
            if !cluster.until(LONGEST_STALL, async || cluster.serves(0, database).await).await {
                return Err(Halt::Wrong(format!("database {database} was stopped for a late snapshot")));
            }
            cluster.sleep(millis(300)).await;
        }
        Ok(())
    };
    let write_for = |time| {
        let until = cluster.world.now() + time;
        try_join_all(cluster.databases().map(move |database| keep_writing(database, until)))
    };
    write_for(secs(4)).await?;
    futures::join!(write_for(secs(15)), cluster.join(newcomer)).0?;
    drop(late);
    write_for(secs(8)).await?;
    let has_moved = cluster.databases().any(|database| cluster.owner(database) == Some(newcomer));
    has_moved.then_some(()).ok_or(Halt::Astray)
}

/// The node's second life claims the database, and dies before its log says so. The third predicts that same claim.
pub async fn a_claim_is_lost_to_a_short_life(cluster: &Cluster) -> Step {
    const MEGABYTES: u64 = 10;
    create_blobs(cluster).await?;
    let lose = |about, reads| {
        cluster
            .bucket
            .impairments
            .add(Requests { about, reads: Some(reads), ..Requests::default() }, Effect::Lose)
    };
    let _snapshots = lose("/image/", false);
    for _ in 0..MEGABYTES {
        commit(cluster, 0, &insert(cluster, 0, 1000)).await?;
    }
    cluster.sleep(secs(3)).await;
    cluster.kill(0);
    let pages = lose("/pages/", true);
    cluster.join(0).await;
    cluster.world.timeout(secs(3), cluster.serves(0, 0)).await;
    cluster.kill(0);
    drop(pages);
    cluster.join(0).await;
    cluster.sleep(secs(3)).await;

    cluster.bucket.link.resize(Capacity { bandwidth: Some(4_000_000), ..Capacity::default() });
    let (began, once) = (cluster.world.now(), secs(MEGABYTES) / 4);
    cluster.until(secs(30), async || cluster.serves(0, 0).await).await;
    let took = cluster.world.now() - began;
    cluster.bucket.link.resize(Capacity::default());
    (took < once * 8 / 5).then_some(()).ok_or(Halt::Wrong(format!("its load was read twice, in {took:?}")))
}
