//! Large transfers that are slow or lost. From outside the two look alike, and each needs the opposite cure.

use std::{cell::Cell, time::Duration};

use futures::{future::try_join_all, join, try_join};
use lab::bucket::Capacity;

use super::{
    LONGEST_STALL, Step,
    gray::{commit, create_blobs},
    staging::{insert, noise},
};
use crate::{Cluster, Effect, Halt, Harm, Point, Requests, Setup, Verb, millis, secs};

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

/// A megabyte a second, and fewer connections than a long log has pieces.
const NARROW: Capacity =
    Capacity { bandwidth: Some(1_000_000), connection_limit: Some(100), ..Capacity::ABSENT };

/// Plays `story` while eight clients rewrite rows of database 0, in writes that are small enough for the log.
async fn amid_a_load(cluster: &Cluster, node: usize, story: impl Future<Output = Step>) -> Step {
    let is_over = Cell::new(false);
    let write = async |row: usize| {
        while !is_over.get() {
            let sql = format!("UPDATE d0.loaded SET body = '{}' WHERE id = {row}", noise(cluster, 32));
            commit(cluster, node, &sql).await?;
        }
        Ok(())
    };
    commit(cluster, node, "CREATE TABLE d0.loaded (id int PRIMARY KEY, body text)").await?;
    commit(cluster, node, "INSERT INTO d0.loaded SELECT generate_series(0, 7)").await?;
    let play = async {
        let played = story.await;
        is_over.set(true);
        played
    };
    try_join!(try_join_all((0..8).map(write)), play).map(drop)
}

pub async fn a_long_log_is_read_over_a_narrow_link(cluster: &Cluster) -> Step {
    read_a_log(cluster, 12_000_000, "/segment/", secs(16)).await
}

/// No segment holds it, so the log is read batch by batch, stored again as a segment, and read once more.
pub async fn a_long_tail_is_read_over_a_narrow_link(cluster: &Cluster) -> Step {
    let [owner, ..] = cluster.cast()?;
    let _no_segment = cluster.traps.stall(Point::before(Verb::Put, "/segment/").by(owner));
    read_a_log(cluster, 3_000_000, "/log/", secs(13)).await
}

/// The owner dies with so many `bytes` under `folder`. They must take little longer than the link needs, which is
/// the `limit`, and the other nodes' databases must hardly notice.
async fn read_a_log(cluster: &Cluster, bytes: usize, folder: &str, limit: Duration) -> Step {
    let [owner, other, _] = cluster.cast()?;
    let bystanders = Vec::from_iter(cluster.databases().filter(|&it| cluster.owner(it) != Some(owner)));
    create_blobs(cluster).await?;
    let _no_snapshot = cluster.traps.stall(Point::before(Verb::Create, "/image/").by(owner));
    for _ in 0..bytes / 32_000 {
        // They overlap, so that they end before the stalls have the node replaced.
        let (sql, mut client) =
            (insert(cluster, 0, 32), cluster.log_in(owner).await.map_err(|_| Halt::Astray)?);
        cluster.world.spawn(async move { drop(client.query(&sql).await) });
        cluster.sleep(millis(10)).await;
    }
    let stored = || {
        let spares = cluster.bucket.keys(folder).into_iter();
        let spares = spares.filter(|key| key.contains("/segment/") && protocol::keys::original(key) != key);
        cluster.bucket.stored_bytes(folder)
            - spares.map(|key| cluster.bucket.stored_bytes(&key)).sum::<usize>()
    };
    cluster.expect(async || stored() >= bytes).await?;
    cluster.sleep(millis(500)).await;
    cluster.kill(owner);
    cluster.bucket.link.resize(NARROW);

    let is_over = Cell::new(false);
    let take_over = async {
        let is_served = cluster.until(limit, async || cluster.serves(other, 0).await).await;
        is_over.set(true);
        is_served.then_some(()).ok_or(Halt::Wrong(format!("the log took over {limit:?} to read")))
    };
    let stand_by = async |&database: &u32| {
        while !is_over.get() {
            if !cluster.until(LONGEST_STALL / 2, async || cluster.serves(other, database).await).await {
                return Err(Halt::Wrong(format!("database {database} waited while another's log was read")));
            }
        }
        Ok(())
    };
    let (taken_over, stood_by) = join!(take_over, try_join_all(bystanders.iter().map(stand_by)));
    cluster.bucket.link.resize(Capacity::default());
    stood_by.and(taken_over)
}

/// The node has memory for minutes of the load, but its successor has only seconds to read that.
pub async fn an_owner_dies_after_a_long_load_on_a_narrow_link(cluster: &Cluster) -> Step {
    let [owner, other, _] = cluster.cast()?;
    cluster.bucket.link.resize(NARROW);
    let load = async {
        cluster.sleep(secs(60) + cluster.dice.up_to(secs(20))).await;
        cluster.kill(owner);
        commit(cluster, other, "DELETE FROM d0.loaded").await
    };
    let played = amid_a_load(cluster, other, load).await;
    cluster.bucket.link.resize(Capacity::default());
    played
}

/// Its snapshots must get through, or it runs out of time and leaves a long log behind.
pub async fn an_owner_leaves_amid_a_load_on_a_narrow_link(cluster: &Cluster) -> Step {
    let [owner, other, _] = cluster.cast()?;
    cluster.bucket.link.resize(NARROW);
    let leave = async {
        cluster.sleep(secs(5) + cluster.dice.up_to(secs(20))).await;
        let has_left = cluster.world.timeout(secs(25), cluster.shut_down(owner)).await;
        has_left.ok_or(Halt::Wrong("the node could not hand its database over".into()))
    };
    let played = amid_a_load(cluster, other, leave).await;
    cluster.bucket.link.resize(Capacity::default());
    played
}
