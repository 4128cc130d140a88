//! Moving shards between living nodes.

use std::time::Duration;

use futures::{future::join_all, join};
use lab::history::Action;

use super::{Step, chains::within};
use crate::{Cluster, Halt, Point, Setup, Verb, cluster::list, millis, run::tidy, secs};

/// A node joins and is given its share. The giver cannot know when the next lease will land, and
/// lives on with its log unsealed.
pub async fn a_handover_is_slow_to_land(cluster: &Cluster) -> Step {
    let (giver, taker, before) = (0, 1, cluster.incarnation(0)?);
    let handover = cluster.traps.stall(Point::before(Verb::Create, "/lease/").by(giver));
    cluster.join(taker).await;
    cluster.sleep(secs(2)).await;
    cluster.workload.start();
    cluster.reach(&handover).await?;
    cluster.sleep(secs(1)).await;
    drop(handover);
    cluster.sleep(secs(4)).await;
    match cluster.incarnation(giver)? == before {
        true => Ok(()),
        false => Err(Halt::Wrong("a healthy node was fenced by its own handover".into())),
    }
}

/// Requests go to a node as soon as it joins, seconds before any shard does. It sends them on without
/// asking the bucket.
pub async fn a_newcomer_is_told_who_holds_its_shards(cluster: &Cluster) -> Step {
    let newcomer = 1;
    let _listings = cluster.traps.stall(Point::before(Verb::List, "/lease/").by(newcomer));
    cluster.join(newcomer).await;
    cluster.sleep(millis(100)).await;
    for database in cluster.databases() {
        if !cluster.serves(newcomer, database).await {
            return Err(Halt::Wrong(format!("a newcomer could not find database {database}")));
        }
    }
    Ok(())
}

/// The taker begins to shut down while the lease that names it is on its way. It once refused to open
/// the shard for its peers, and nobody else could claim it until it had gone.
pub async fn a_shard_arrives_at_a_node_that_is_leaving(cluster: &Cluster) -> Step {
    let (giver, taker) = (0, 1);
    let handover = cluster.traps.stall(Point::before(Verb::Create, "/lease/").by(giver));
    cluster.join(taker).await;
    cluster.reach(&handover).await?;
    let leaving = cluster.traps.stall(Point::before(Verb::Put, "nodes/").by(taker));
    let meanwhile = async move {
        cluster.reach(&leaving).await?;
        drop(handover);
        for database in cluster.databases() {
            if !cluster.until(secs(2), async || cluster.serves(giver, database).await).await {
                return Err(Halt::Wrong(format!("database {database} waits for its taker to exit")));
            }
        }
        Ok(())
    };
    join!(cluster.shut_down(taker), meanwhile).1
}

/// The giver hears that a payment has committed, but not yet that the one before it has. Its
/// snapshot once stopped short of both, and lost them.
pub async fn decisions_arrive_out_of_order_at_a_handover(cluster: &Cluster) -> Step {
    let [giver, first, second] = cluster.cast()?;
    let payment = |coordinator| {
        let near = cluster.databases().find(|&near| cluster.owner(near) == Some(coordinator));
        Ok([0, near.ok_or(Halt::Astray)?].map(|database| Action::Append(list(database))))
    };
    let (earlier, later) = (payment(first)?, payment(second)?);
    let decision = cluster.traps.stall(Point::before(Verb::Create, "/decision/"));
    let meanwhile = async {
        cluster.reach(&decision).await?;
        cluster.wires.set_cut(first, giver, true);
        drop(decision);
        Ok(cluster.run(second, &later).await)
    };
    join!(cluster.run(first, &earlier), meanwhile).1?;
    cluster.shut_down(giver).await;
    Ok(())
}

/// A node that was cut off comes back cordoned, until it reaches its peers. A late copy of what it
/// wrote then once kept it cordoned for ever, or outlived it.
pub async fn a_mark_lands_after_it_was_taken_back(cluster: &Cluster) -> Step {
    let [node, ..] = cluster.cast()?;
    let (before, is_well) =
        (cluster.incarnation(node)?, || cluster.status(node).is_some_and(|it| it.trouble.is_none()));
    cluster.set_isolated(node, true);
    cluster.expect(async || cluster.incarnation(node).is_ok_and(|now| now != before)).await?;
    let marks = format!("nodes/{}-", cluster.incarnation(node)?);
    let (mark, bucket) =
        (cluster.bucket.keys(&marks).remove(0), cluster.bucket.store(node, &cluster.executor.world()));
    let body = bucket.get(&mark, None).await.ok().flatten().ok_or(Halt::Astray)?;
    cluster.set_isolated(node, false);
    cluster.expect(async || is_well()).await?;
    let dies = cluster.dice.chance(0.5);
    if dies {
        cluster.kill(node);
        cluster.expect(async || cluster.bucket.keys(&marks).is_empty()).await?;
    }
    bucket.put(&mark, body).await.map_err(|_| Halt::Astray)?;
    if !dies && cluster.until(secs(10), async || !is_well()).await {
        return Err(Halt::Wrong("a late heartbeat brought a cordon back".into()));
    }
    tidy(cluster).await.map_err(Halt::Wrong)
}

pub fn pair_with_many_databases(setup: &mut Setup) {
    super::watched_trio(setup);
    (setup.running, setup.shape.nodes, setup.shape.databases, setup.work_is_free) = (2, 2, 200, true);
    setup.shape.probe_interval = secs(1000);
}

/// The bucket has too little to spare for all of its handovers at once.
pub async fn a_node_with_many_databases_leaves(cluster: &Cluster) -> Step {
    join_all(cluster.databases().map(|it| cluster.serves(0, it))).await;
    let leaving = Vec::from_iter(cluster.databases().filter(|&it| cluster.owner(it) == Some(1)));
    cluster.bucket.limit_rate(300);
    let longest_pause = async |&database: &u32| {
        let mut longest = Duration::ZERO;
        while cluster.owner(database) != Some(0) {
            cluster.sleep(millis(300)).await;
            let began = cluster.world.now();
            cluster.until(secs(30), async || cluster.serves(0, database).await).await;
            longest = longest.max(cluster.world.now() - began);
        }
        longest
    };
    let (pauses, ()) = join!(join_all(leaving.iter().map(longest_pause)), cluster.shut_down(1));
    within(secs(2), pauses.into_iter().max().unwrap_or_default())
}
