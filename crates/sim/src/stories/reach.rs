//! Nodes that reach only some of their peers, or not their heartbeats, for as long as the story lasts.

use futures::{FutureExt, future::join_all};

use super::{Step, gray::FAULT_LASTS, observers::expect_within};
use crate::{
    Cluster, Effect, Halt, Harm, Requests, Setup, liveness::ANSWERED_WITHIN, run::RECOVERY_LIMIT, secs,
};

pub fn two_to_four(setup: &mut Setup) {
    let nodes = 2 + setup.shape.nodes % 3;
    super::gray::prepare(setup);
    (setup.running, setup.shape.nodes) = (nodes, nodes);
}

/// Each reaches only its neighbours, so the two ends have no peer in common.
pub async fn four_nodes_are_linked_in_a_line(cluster: &Cluster) -> Step {
    cluster.warm_up().await;
    for from in cluster.machines() {
        cluster.machines().for_each(|to| cluster.wires.set_cut(from, to, from.abs_diff(to) > 1));
    }
    cluster.sleep(ANSWERED_WITHIN).await;
    for node in cluster.machines() {
        for database in cluster.databases() {
            let serves = async || cluster.log_in(node).await.is_err() || cluster.serves(node, database).await;
            expect_within(cluster, secs(3), "a write through a node that takes clients", serves).await?;
        }
    }
    Ok(())
}

/// Its peers take it for dead, though its own calls arrive. Each new life costs them a log to recover.
pub async fn an_owners_port_keeps_refusing(cluster: &Cluster) -> Step {
    cluster.warm_up().await;
    let [owner, peers @ ..] = cluster.cast()?;
    let fault = async {
        let _harm = cluster.harm(Harm::Links(owner));
        cluster.denounce(owner);
        cluster.sleep(FAULT_LASTS).await;
        cluster.wires.set_refusing(owner, false);
        let fences = cluster.status(owner).ok_or(Halt::Astray)?.fences;
        (fences <= 2).then_some(()).ok_or(Halt::Wrong(format!("it was fenced {fences} times")))
    };
    cluster.keep_leases_of(&peers, cluster.keep_serving(fault)).await?;
    let is_back = async || cluster.status(owner).is_some_and(|it| it.trouble.is_none());
    expect_within(cluster, ANSWERED_WITHIN, "lifting its cordon", is_back).await
}

/// The survivor is no majority, and cannot see that its peers' heartbeats stand still.
pub async fn most_nodes_vanish_while_the_heartbeats_are_throttled(cluster: &Cluster) -> Step {
    cluster.warm_up().await;
    let (dice, survivor) = (&cluster.dice, cluster.dice.within(cluster.machines()));
    let heartbeats = Requests {
        about: "nodes/",
        reads: dice.pick(&[None, Some(true), Some(false)]),
        ..Requests::default()
    };
    let _throttled = cluster.bucket.impairments.add(heartbeats, dice.pick(&[Effect::Fail, Effect::Lose]));
    cluster.sleep(dice.up_to(secs(20))).await;
    let fault = async {
        let vanish = |node| {
            cluster.set_isolated(node, true);
            cluster.kill(node);
            cluster.harm(Harm::Node(node))
        };
        let _harms = Vec::from_iter(cluster.machines().filter(|&node| node != survivor).map(vanish));
        cluster.sleep(secs(35)).await;
        Ok(())
    };
    cluster.keep_leases_of(&[survivor], cluster.keep_serving(fault)).await
}

/// Neither side can tell that the other lives, and no node that is replaced can come back. So one side must stay.
pub async fn a_cluster_splits_while_the_heartbeats_are_throttled(cluster: &Cluster) -> Step {
    cluster.warm_up().await;
    let _throttled =
        cluster.bucket.impairments.add(Requests { about: "nodes/", ..Requests::default() }, Effect::Fail);
    cluster.sleep(cluster.dice.up_to(secs(20))).await;
    let border = cluster.dice.within(1..cluster.machines().end);
    for from in cluster.machines() {
        cluster.machines().for_each(|to| cluster.wires.set_cut(from, to, (from < border) != (to < border)));
    }
    cluster.sleep(ANSWERED_WITHIN).await;
    let serves_all =
        async |node| !join_all(cluster.databases().map(|it| cluster.serves(node, it))).await.contains(&false);
    let one_side_serves = async || join_all([0, border].map(serves_all)).await.contains(&true);
    expect_within(cluster, RECOVERY_LIMIT - ANSWERED_WITHIN, "the rest of a split", one_side_serves).await
}

/// It runs, reaches its peers and writes its log, so it is as well as they are.
pub async fn one_nodes_heartbeats_are_throttled(cluster: &Cluster) -> Step {
    cluster.warm_up().await;
    let its = Requests { node: cluster.owner(0), about: "nodes/", reads: Some(false), ..Requests::default() };
    let _throttled = cluster.bucket.impairments.add(its, cluster.dice.pick(&[Effect::Fail, Effect::Lose]));
    cluster.keep_leases(cluster.keep_serving(cluster.sleep(FAULT_LASTS).map(Ok))).await
}
