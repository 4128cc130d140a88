//! What a node's observers must notice quickly, and what they must leave alone.

use std::time::Duration;

use futures::{FutureExt, future::join_all, join, try_join};
use lab::history::database_name;
use protocol::ShardId;

use super::{Step, gray::FAULT_LASTS, payments::Payment};
use crate::{
    Cluster, Effect, Halt, Harm, Point, Requests, Verb, millis, run::RECOVERY_LIMIT, secs, sickness::stutter,
};

/// How long a node is paused, and how long it then runs, under a quota of a tenth of a processor.
fn limp(cluster: &Cluster) -> [Duration; 2] {
    cluster.dice.pick(&[[90, 10], [180, 20], [360, 40]]).map(millis)
}

pub(super) async fn expect_within(
    cluster: &Cluster,
    limit: Duration,
    what: &str,
    is_so: impl AsyncFnMut() -> bool,
) -> Step {
    cluster.until(limit, is_so).await.then_some(()).ok_or(Halt::Wrong(format!("{what} took over {limit:?}")))
}

/// It answers every ping, and none of its requests is slow.
pub async fn an_owner_limps(cluster: &Cluster) -> Step {
    cluster.warm_up().await;
    let owner = cluster.owner(0).ok_or(Halt::Astray)?;
    let has_moved = async || cluster.serves((owner + 1) % 4, 0).await && cluster.owner(0) != Some(owner);
    try_join!(
        stutter(cluster, owner, limp(cluster), FAULT_LASTS).map(Ok),
        expect_within(cluster, secs(10), "leaving a node that limps", has_moved),
        cluster.stays_away(owner),
    )
    .map(drop)
}

/// Every payment on a busy database is built on one that waits for it, so it must not be given a slow node's time.
pub async fn an_owner_hardly_runs(cluster: &Cluster) -> Step {
    cluster.warm_up().await;
    let owner = cluster.owner(0).ok_or(Halt::Astray)?;
    let has_moved = async || cluster.serves((owner + 1) % 4, 0).await && cluster.owner(0) != Some(owner);
    let fault = stutter(cluster, owner, [millis(180), millis(20)], secs(5));
    join!(fault, expect_within(cluster, secs(4), "leaving a node that hardly runs", has_moved)).1
}

/// The host is short of processors, so no successor would do better.
pub async fn every_node_limps(cluster: &Cluster) -> Step {
    cluster.warm_up().await;
    let rhythm = limp(cluster);
    let fault = join_all(cluster.machines().map(async |node| {
        cluster.sleep(cluster.dice.up_to(secs(1))).await;
        stutter(cluster, node, rhythm, secs(25)).await
    }));
    cluster.keep_leases(fault.map(|_| Ok(()))).await
}

/// Whoever owns database 0 has timers as late as if it limped, so a replacement would only move the trouble.
pub async fn one_database_swamps_its_owner(cluster: &Cluster) -> Step {
    cluster.warm_up().await;
    let (owner, mut process) = (cluster.owner(0).ok_or(Halt::Astray)?, None);
    cluster.process(owner, |it| process = Some(it.clone()));
    let (process, ends) = (process.ok_or(Halt::Astray)?, cluster.world.now() + secs(14));
    let toil = async {
        while cluster.world.now() < ends {
            process.toil(millis(110)).await;
            cluster.sleep(millis(10)).await;
        }
    };
    let read = async |client: usize| {
        let mut connection = cluster.log_in_to(client % 4, &database_name(0)).await.ok()?;
        while cluster.world.now() < ends {
            let _ = join!(connection.query("SELECT 1 FROM lists LIMIT 1"), cluster.sleep(millis(300)));
        }
        Some(())
    };
    cluster.keep_leases(futures::future::join(toil, join_all((0..120).map(read))).map(|_| Ok(()))).await?;
    let group = |database| ShardId(database_name(database).into()).group();
    let kept = cluster.databases().find(|&it| (cluster.owner(it) == Some(owner)) != (group(it) == group(0)));
    kept.map_or(Ok(()), |it| {
        Err(Halt::Wrong(format!("the swamped node should keep only database 0, but see {it}")))
    })
}

/// Its disk is still warm.
pub async fn a_paused_owner_soon_has_its_databases_again(cluster: &Cluster) -> Step {
    cluster.warm_up().await;
    let [owner, other, _] = cluster.cast()?;
    cluster.pause(owner);
    expect_within(cluster, secs(3), "leaving a paused node", async || cluster.serves(other, 0).await).await?;
    cluster.wake(owner);
    let is_back = async || cluster.serves(other, 0).await && cluster.owner(0) == Some(owner);
    expect_within(cluster, secs(10), "going back", is_back).await
}

/// Its observers keep finding it silent for a moment, which must not make its payments expire.
pub async fn a_distant_coordinator_is_waited_for(cluster: &Cluster) -> Step {
    let payment = Payment::cast(cluster)?;
    payment.send(cluster).await;
    (cluster.sequencer()? != payment.coordinator).then_some(()).ok_or(Halt::Astray)?;
    let _harm = cluster.harm(Harm::Links(payment.coordinator));
    cluster.wires.set_lag(payment.coordinator, millis(220));
    cluster.sleep(secs(3)).await;
    let before = cluster.cascaded_aborts();
    for _ in 0..3 {
        payment.send(cluster).await;
    }
    let aborts = cluster.cascaded_aborts() - before;
    cluster.wires.set_lag(payment.coordinator, Duration::ZERO);
    (aborts == 0).then_some(()).ok_or(Halt::Wrong(format!("{aborts} of its payments expired")))
}

/// A bucket throttles by prefix. Logs, leases and links all work.
pub async fn nobody_can_reach_the_heartbeats(cluster: &Cluster) -> Step {
    cluster.warm_up().await;
    let _failing =
        cluster.bucket.impairments.add(Requests { about: "nodes/", ..Requests::default() }, Effect::Fail);
    let write = async {
        for turn in 0..45 {
            let serves = async || cluster.serves(turn % 3, turn as u32 % 4).await;
            join!(expect_within(cluster, secs(1), "a write", serves), cluster.sleep(secs(1))).0?;
        }
        Ok(())
    };
    cluster.keep_leases(write).await
}

/// In a large cluster, some node has always just had a late answer. It must not depose everyone's sequencer.
pub async fn links_to_the_sequencer_falter_one_by_one(cluster: &Cluster) -> Step {
    cluster.warm_up().await;
    let term = || cluster.machines().filter_map(|node| cluster.status(node)?.term).max();
    let sequencer = cluster.sequencer()?;
    // If there has been no payment yet, the first term must be that of the first in line.
    let before = term().or(Some((0, cluster.incarnation(sequencer)?)));
    for node in cluster.machines().filter(|&node| node != sequencer) {
        cluster.wires.set_cut(sequencer, node, true);
        cluster.sleep(secs(1)).await;
        cluster.wires.set_cut(sequencer, node, false);
    }
    (term() == before).then_some(()).ok_or(Halt::Wrong("a healthy sequencer was deposed".into()))
}

/// One heartbeat must not pass for a sign of life behind a partition, which has no third node to settle it.
pub async fn the_last_heartbeat_of_a_pair_lands_late(cluster: &Cluster) -> Step {
    cluster.warm_up().await;
    let owner = cluster.owner(0).ok_or(Halt::Astray)?;
    let heartbeat = cluster.traps.stall(Point::before(Verb::Put, "nodes/").by(owner));
    cluster.reach(&heartbeat).await?;
    cluster.set_isolated(owner, true);
    cluster.kill(owner);
    let land = cluster.sleep(cluster.dice.up_to(secs(15))).map(|()| drop(heartbeat));
    let serves = async || cluster.serves(1 - owner, 0).await;
    join!(expect_within(cluster, RECOVERY_LIMIT * 2 / 3, "leaving a vanished node", serves), land).0
}

/// By its own clock, it has waited for its peers for longer than a lease before they have noticed anything.
pub async fn a_clock_races_behind_a_cut(cluster: &Cluster) -> Step {
    cluster.warm_up().await;
    cluster.sleep(cluster.dice.up_to(secs(4))).await;
    let fault = async {
        cluster.set_isolated(0, true);
        cluster.set_clock_speed(0, cluster.dice.pick(&[400, 1000, 1500]));
        cluster.sleep(secs(8)).await;
        Ok(())
    };
    cluster.keep_leases_of(&[1, 2, 3], fault).await
}

/// It can complain of nothing. If it came back for its databases, it would have to be replaced again and again.
pub async fn a_clock_stops_while_creates_fail(cluster: &Cluster) -> Step {
    cluster.warm_up().await;
    let owner = cluster.owner(0).ok_or(Halt::Astray)?;
    let fault = async {
        let _harm = cluster.harm(Harm::Node(owner));
        cluster.set_clock_speed(owner, 0);
        cluster.bucket.set_conflicting(owner, true);
        cluster.sleep(secs(35)).await;
        Ok(())
    };
    cluster.keep_serving(fault).await
}
