//! Who is replaced, and on whose word. In each of these a sick node once kept its databases for as long as its
//! fault lasted, or healthy nodes lost theirs.

use futures::{
    FutureExt,
    future::{join_all, select_ok},
    join, try_join,
};

use super::{
    Step,
    gray::{FAULT_LASTS, commit},
};
use crate::{
    Cluster, Effect, Halt, Harm, Point, Requests, Setup, Verb, liveness::ANSWERED_WITHIN, millis,
    run::RECOVERY_LIMIT, secs, sickness,
};

pub fn pair(setup: &mut Setup) {
    super::gray::prepare(setup);
    (setup.running, setup.shape.nodes) = (2, 2);
}

pub fn five(setup: &mut Setup) {
    super::gray::prepare(setup);
    (setup.running, setup.shape.nodes) = (5, 5);
}

pub fn four_busy_owners(setup: &mut Setup) {
    super::gray::four(setup);
    (setup.shape.databases, setup.shape.probe_interval) = (24, secs(1));
}

pub fn eager_pair_and_spare(setup: &mut Setup) {
    super::gray::prepare(setup);
    (setup.running, setup.node.snapshot_after) = (2, secs(1));
}

/// Each moment that it runs is enough for a heartbeat, and for nothing else.
pub async fn an_owner_stutters(cluster: &Cluster) -> Step {
    cluster.warm_up().await;
    let [owner, ..] = cluster.cast()?;
    let fault = async {
        let (_harm, paused_for) = (cluster.harm(Harm::Node(owner)), secs(cluster.dice.pick(&[5, 9, 10])));
        for _ in 0..5 {
            cluster.pause(owner);
            cluster.sleep(paused_for).await;
            cluster.wake(owner);
            cluster.sleep(millis(100)).await;
        }
        Ok(())
    };
    cluster.keep_serving(fault).await
}

/// A node that is leaving is cordoned, like one that has been cut off and holds nothing.
pub async fn a_node_stutters_while_it_leaves(cluster: &Cluster) -> Step {
    let [owner, other, _] = cluster.cast()?;
    cluster.workload.start();
    cluster.sleep(secs(1)).await;
    let stutters = async {
        cluster.sleep(millis(100)).await;
        outlast_stutters(cluster, &[owner], other).await
    };
    join!(cluster.shut_down(owner), stutters).1
}

/// The healthy nodes are no majority.
pub async fn half_of_the_nodes_stutter(cluster: &Cluster) -> Step {
    let owner = cluster.owner(0).ok_or(Halt::Astray)?;
    outlast_stutters(cluster, &[owner, (owner + 1) % 4], (owner + 2) % 4).await
}

/// Every database must serve through `healthy` in time, while `sick` nodes run for a tenth of a second in every nine.
async fn outlast_stutters(cluster: &Cluster, sick: &[usize], healthy: usize) -> Step {
    let stutter = async {
        for _ in 0..6 {
            sick.iter().for_each(|&node| cluster.pause(node));
            cluster.sleep(secs(9)).await;
            sick.iter().for_each(|&node| cluster.wake(node));
            cluster.sleep(millis(100)).await;
        }
    };
    let is_back = |it| cluster.until(RECOVERY_LIMIT, async move || cluster.serves(healthy, it).await);
    let ((), are_back) = join!(stutter, join_all(cluster.databases().map(is_back)));
    (!are_back.contains(&false))
        .then_some(())
        .ok_or(Halt::Wrong("a stuttering node keeps its databases".into()))
}

/// No pause is long enough for its peers to hang up.
pub async fn an_owner_is_paused_for_two_seconds_at_a_time(cluster: &Cluster) -> Step {
    cluster.warm_up().await;
    let [owner, ..] = cluster.cast()?;
    let fault = async {
        sickness::stutter(cluster, owner, [secs(2), millis(30)], FAULT_LASTS).await;
        Ok(())
    };
    try_join!(cluster.keep_serving(fault), cluster.stays_away(owner)).map(drop)
}

/// As a virtual machine can. It cannot tell that it was paused, and its pauses hardly show as silence.
pub async fn an_owner_keeps_freezing_with_its_clock(cluster: &Cluster) -> Step {
    cluster.sleep(cluster.dice.up_to(secs(4))).await;
    let owner = cluster.owner(0).ok_or(Halt::Astray)?;
    let fault = async {
        sickness::freeze(cluster, owner, [millis(1200), millis(80)], FAULT_LASTS).await;
        Ok(())
    };
    try_join!(cluster.keep_serving(fault), cluster.stays_away(owner)).map(drop)
}

/// One to three of four, each in a rhythm of its own. The others must keep their leases.
pub async fn several_nodes_keep_freezing_with_their_clocks(cluster: &Cluster) -> Step {
    let (dice, nodes) = (&cluster.dice, Vec::from_iter(cluster.machines()));
    cluster.sleep(dice.up_to(secs(4))).await;
    let (sick, healthy) = nodes.split_at(dice.within(1..4));
    let rhythm = || [dice.any_scale(millis(600), millis(9600)), dice.any_scale(millis(30), millis(1500))];
    let fault = async {
        join_all(sick.iter().map(|&node| sickness::freeze(cluster, node, rhythm(), FAULT_LASTS))).await;
        Ok(())
    };
    cluster.keep_leases_of(healthy, cluster.keep_serving(fault)).await
}

/// By that node's clock, its peers keep it waiting and their clocks hardly move.
pub async fn a_racing_clock_takes_no_slow_link_for_a_freeze(cluster: &Cluster) -> Step {
    let [racer, peers @ ..] = cluster.cast()?;
    cluster.warm_up().await;
    let race = async {
        cluster.wires.set_lag(racer, millis(35));
        cluster.set_clock_speed(racer, cluster.dice.pick(&[400, 500]));
        cluster.sleep(secs(20)).await;
        Ok(())
    };
    cluster.keep_leases_of(&peers, race).await
}

/// Each of its requests is answered promptly, and none of its creates stores anything.
pub async fn an_owners_creates_all_conflict(cluster: &Cluster) -> Step {
    cluster.warm_up().await;
    let [owner, ..] = cluster.cast()?;
    let fault = async {
        let _harm = cluster.harm(Harm::Node(owner));
        cluster.bucket.set_conflicting(owner, true);
        cluster.sleep(FAULT_LASTS).await;
        Ok(())
    };
    try_join!(cluster.keep_serving(fault), cluster.stays_away(owner)).map(drop)
}

/// It was replaced for its uploads, and then claims the databases because no other node is running.
pub async fn a_cordoned_node_is_left_with_the_databases(cluster: &Cluster) -> Step {
    let owner = cluster.owner(0).ok_or(Halt::Astray)?;
    let (first, other) = (cluster.incarnation(owner)?, 1 - owner);
    let _harm = cluster.harm(Harm::Node(owner));
    let uploads = Requests { node: Some(owner), reads: Some(false), about: "/image/", ..Requests::default() };
    let _lost = cluster.bucket.impairments.add(uploads, Effect::Lose);
    cluster.workload.start();
    let is_replaced = async || cluster.incarnation(owner).is_ok_and(|it| it != first);
    cluster.until(ANSWERED_WITHIN, is_replaced).await.then_some(()).ok_or(Halt::Astray)?;
    cluster.kill(other);
    cluster.commit(owner).await?;
    let healthy_nodes_return = async {
        cluster.machines().for_each(|node| cluster.start(node));
        cluster.sleep(FAULT_LASTS).await;
        Ok(())
    };
    cluster.keep_serving(healthy_nodes_return).await
}

/// No successor could store a snapshot either, but the owner can go on serving from its log.
pub async fn a_handover_cannot_store_its_snapshot(cluster: &Cluster) -> Step {
    cluster.warm_up().await;
    let uploads = Requests { reads: Some(false), about: "/image/", ..Requests::default() };
    let fault = async {
        let _lost = cluster.bucket.impairments.add(uploads, Effect::Lose);
        cluster.start(2);
        cluster.sleep(FAULT_LASTS).await;
        Ok(())
    };
    cluster.keep_serving(fault).await
}

/// Every link fails, so two nodes give way. Then those two find each other.
pub async fn a_split_heals_except_around_the_last_owner(cluster: &Cluster) -> Step {
    cluster.warm_up().await;
    cluster.machines().for_each(|node| cluster.set_isolated(node, true));
    cluster.sleep(secs(25)).await;
    let is_serving = |node: &usize| cluster.status(*node).is_some_and(|it| it.trouble.is_none());
    let [last] = Vec::from_iter(cluster.machines().filter(is_serving))[..] else { return Err(Halt::Astray) };
    let [one, other] = [(last + 1) % 3, (last + 2) % 3];
    cluster.wires.set_cut(one, other, false);
    cluster.wires.set_cut(other, one, false);
    let write = "CREATE TABLE IF NOT EXISTS d0.healed (n BIGINT)";
    try_join!(commit(cluster, one, write), commit(cluster, other, write)).map(drop)
}

/// Only the one that cannot dial sees two sides, so it must give way whichever has the higher id.
pub async fn one_of_two_nodes_cannot_dial_the_other(cluster: &Cluster) -> Step {
    cluster.warm_up().await;
    let callee = cluster.owner(0).ok_or(Halt::Astray)?;
    let incarnations = || [0, 1].map(|node| cluster.status(node).map(|it| it.incarnation));
    let before = incarnations();
    cluster.wires.set_filtered(callee, true);
    // The connections that are open time out.
    cluster.set_isolated(callee, true);
    cluster.sleep(secs(3)).await;
    cluster.set_isolated(callee, false);
    // An idle one may have outlived that, and nobody would then need to dial.
    cluster.wires.reset(0, 1);
    let ends = cluster.world.now() + secs(12);
    // Later the watchdog would part the pair too, as if their link were slow.
    let has_given_way = async || incarnations() != before || cluster.log_in(1 - callee).await.is_err();
    if !cluster.until(secs(6), has_given_way).await {
        return Err(Halt::Wrong("neither node has given way".into()));
    }
    cluster.world.sleep_until(ends).await;
    let mut served = Vec::new();
    for node in cluster.machines() {
        if cluster.log_in(node).await.is_ok() {
            served.push(cluster.serves(node, 0).await);
        }
    }
    let problem = || Halt::Wrong(format!("whether the nodes that take clients serve them: {served:?}"));
    (!served.is_empty() && !served.contains(&false)).then_some(()).ok_or_else(problem)
}

/// It reaches its peer, which has never reached it.
pub async fn one_of_two_nodes_starts_behind_a_refusing_port(cluster: &Cluster) -> Step {
    cluster.warm_up().await;
    let node = cluster.dice.within(cluster.machines());
    let fault = async {
        let _harm = cluster.harm(Harm::Node(node));
        cluster.kill(node);
        cluster.wires.set_refusing(node, true);
        cluster.start(node);
        cluster.sleep(secs(60)).await;
        cluster.wires.set_refusing(node, false);
        Ok(())
    };
    cluster.keep_serving(fault).await
}

/// There is no majority, so the common check excuses both nodes. Either may give way, but one must serve everything.
pub async fn the_one_link_of_a_pair_is_slow(cluster: &Cluster) -> Step {
    cluster.warm_up().await;
    commit(cluster, 0, "CREATE TABLE IF NOT EXISTS d0.t (n int); CREATE TABLE IF NOT EXISTS d1.t (n int)")
        .await?;
    cluster.wires.set_lag(0, cluster.dice.any_scale(millis(20), secs(2)));
    let (payment, began) = ("INSERT INTO d0.t VALUES (1); INSERT INTO d1.t VALUES (1)", cluster.world.now());
    while cluster.world.now() - began < FAULT_LASTS {
        select_ok(cluster.machines().map(|node| Box::pin(commit(cluster, node, payment)))).await?;
        cluster.sleep(secs(1)).await;
    }
    Ok(())
}

/// A firewall answers for the ports of its peers, or of one of them. It may refuse their calls as well.
pub async fn one_nodes_calls_are_refused(cluster: &Cluster) -> Step {
    cluster.warm_up().await;
    let [caller, one, other] = cluster.cast()?;
    let (callees, both_ways) = cluster.dice.pick(&[(1, false), (2, false), (2, true)]);
    let fault = async {
        let _harm = cluster.harm(Harm::Links(caller));
        for &callee in &[one, other][..callees] {
            cluster.wires.set_rejected(caller, callee, true);
            cluster.wires.set_rejected(callee, caller, both_ways);
            cluster.wires.reset(caller, callee);
        }
        cluster.sleep(secs(25)).await;
        Ok(())
    };
    cluster.keep_leases_of(&[one, other], cluster.keep_serving(fault)).await
}

/// A pair has no third node to ask whether a refusal is a crash.
pub async fn a_firewall_comes_between_a_pair(cluster: &Cluster) -> Step {
    let fault = async {
        cluster.wires.set_rejected(0, 1, true);
        cluster.wires.reset(0, 1);
        cluster.sleep(secs(25)).await;
        Ok(())
    };
    cluster.keep_leases_of(&[1], fault).await?;
    cluster.commit(1).await
}

/// By its clock, a lease is over before the next heartbeat is due.
pub async fn one_nodes_clock_races(cluster: &Cluster) -> Step {
    cluster.warm_up().await;
    let [racer, one, other] = cluster.cast()?;
    let fault = async {
        cluster.process(racer, |process| process.set_clock_speed(cluster.dice.pick(&[500, 1000])));
        cluster.sleep(secs(20)).await;
        Ok(())
    };
    cluster.keep_leases_of(&[one, other], fault).await
}

/// Every request seems late to it, so it keeps testing the bucket, which serves even those that were given up.
pub async fn a_clock_races_over_a_scarce_bucket(cluster: &Cluster) -> Step {
    cluster.warm_up().await;
    let racer = cluster.owner(0).ok_or(Halt::Astray)?;
    let fault = async {
        let _harm = cluster.harm(Harm::Node(racer));
        cluster.bucket.limit_rate(150);
        cluster.set_clock_speed(racer, 1500);
        cluster.sleep(secs(30)).await;
        Ok(())
    };
    cluster.keep_serving(fault).await
}

/// The pair that is left could not tell whose links are slow, but the third node has said so.
pub async fn a_trio_with_slow_links_loses_a_node(cluster: &Cluster) -> Step {
    cluster.warm_up().await;
    let [slow, healthy, lost] = cluster.cast()?;
    let fault = async {
        cluster.wires.set_lag(slow, millis(500) + cluster.dice.up_to(millis(500)));
        cluster.sleep(secs(4) + cluster.dice.up_to(secs(3))).await;
        cluster.kill(lost);
        cluster.until(secs(20), async || cluster.status(slow).is_some_and(|it| it.fences > 0)).await;
        cluster.commit(healthy).await
    };
    cluster.keep_leases_of(&[healthy], fault).await
}

/// The bucket dates every heartbeat alike, and the survivor is no majority.
pub async fn two_nodes_vanish_while_the_buckets_clock_stands(cluster: &Cluster) -> Step {
    cluster.warm_up().await;
    let [owner, other, _] = cluster.cast()?;
    cluster.bucket.stop_clock();
    let fault = async {
        let _harms = [owner, other].map(|node| cluster.harm(Harm::Node(node)));
        [owner, other].into_iter().for_each(|node| cluster.pause(node));
        cluster.sleep(secs(35)).await;
        Ok(())
    };
    cluster.keep_serving(fault).await
}

/// As when one of the bucket's servers has too few connections. The nodes that hold one are only lucky.
pub async fn the_bucket_is_slow_for_most_nodes(cluster: &Cluster) -> Step {
    cluster.warm_up().await;
    let fault = async {
        let slow = |node| {
            let requests = Requests { node: Some(node), ..Requests::default() };
            cluster.bucket.impairments.add(requests, Effect::Delay(secs(2)))
        };
        let _slow = Vec::from_iter(cluster.machines().skip(3).map(slow));
        cluster.sleep(secs(35)).await;
        Ok(())
    };
    cluster.keep_leases(fault).await
}

/// It starves a third of the nodes at a time, and the first must not be replaced before it reaches the rest.
pub async fn an_overload_moves_from_node_to_node(cluster: &Cluster) -> Step {
    cluster.workload.start();
    let fault = async {
        for first in cluster.machines().step_by(3) {
            let starve = |node| {
                let requests = Requests { node: Some(node), ..Requests::default() };
                cluster.bucket.impairments.add(requests, Effect::Delay(secs(2)))
            };
            let _starved = Vec::from_iter((first..first + 3).map(starve));
            cluster.sleep(secs(15)).await;
        }
        Ok(())
    };
    cluster.keep_leases(fault).await
}

/// Two nodes get no connection to the server that has the logs. The others could not carry their load.
pub async fn a_server_of_the_bucket_runs_out_of_connections(cluster: &Cluster) -> Step {
    cluster.warm_up().await;
    if !(0..2).all(|node| cluster.databases().any(|it| cluster.owner(it) == Some(node))) {
        return Err(Halt::Astray);
    }
    let fault = async {
        let ration = |node| {
            let requests = Requests { node: Some(node), about: "/log/", ..Requests::default() };
            cluster.bucket.impairments.add(requests, Effect::Ration(if node < 2 { 0 } else { 4 }))
        };
        let _rationed = Vec::from_iter(cluster.machines().map(ration));
        cluster.sleep(secs(25)).await;
        Ok(())
    };
    cluster.keep_leases(fault).await
}

/// Every node has stalled, and once the bucket is back only one has reason to.
pub async fn an_owner_stays_stuck_after_an_outage(cluster: &Cluster) -> Step {
    cluster.warm_up().await;
    let owner = cluster.owner(0).ok_or(Halt::Astray)?;
    let fault = async {
        let (_harm, outage) = (cluster.harm(Harm::Node(owner)), cluster.harm(Harm::Everyone));
        let failing = cluster.bucket.impairments.add(Requests::default(), Effect::Fail);
        cluster.bucket.set_conflicting(owner, true);
        cluster.sleep(secs(10)).await;
        drop((failing, outage));
        cluster.sleep(secs(22)).await;
        Ok(())
    };
    cluster.keep_serving(fault).await
}

/// No work waits for a delete, and no successor's would fare better.
pub async fn a_delete_hangs_for_everyone(cluster: &Cluster) -> Step {
    cluster.workload.start();
    let _stuck = cluster.traps.stall(Point::before(Verb::Delete, "/log/"));
    cluster.keep_leases(cluster.keep_serving(cluster.sleep(secs(30)).map(Ok))).await
}

/// It is replaced for its silence, before it has noticed anything. If it came back, it could convict the last healthy node.
pub async fn an_owners_links_become_very_slow(cluster: &Cluster) -> Step {
    cluster.warm_up().await;
    let [slow, peers @ ..] = cluster.cast()?;
    cluster.wires.set_lag(slow, millis(1500) + cluster.dice.up_to(millis(500)));
    cluster.keep_leases_of(&peers, cluster.stays_away(slow)).await
}
