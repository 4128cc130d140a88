//! Every payment needs a sequencer, so the loss of that one node must be over quickly for all the others.

use std::time::Duration;

use bucket::envelope;
use bytes::Bytes;
use futures::{future::join_all, join};
use lab::history::{Action, Outcome, database_name};
use protocol::Directory;

use super::{Step, chains::within, crowds};
use crate::{
    Cluster, Halt, Setup,
    cluster::{list, whole},
    impairment::{Effect, Requests},
    millis,
    run::heal,
    secs,
};

/// For a transaction that touches none of the lost node's databases, retries included.
const BYSTANDERS_STALL: Duration = secs(1);
const OUTAGE_IN_A_SPLIT: Duration = secs(20);

pub async fn the_sequencer_is_killed(cluster: &Cluster) -> Step {
    spare_bystanders(cluster, Cluster::sequencer, async |node| cluster.kill(node)).await
}

/// It wakes before its lease has run out, and goes on with its term as if nothing had happened.
pub async fn the_sequencer_is_paused(cluster: &Cluster) -> Step {
    spare_bystanders(cluster, Cluster::sequencer, async |node| pause(cluster, node).await).await
}

pub async fn the_sequencer_is_cut_from_its_peers(cluster: &Cluster) -> Step {
    spare_bystanders(cluster, Cluster::sequencer, async |node| {
        cluster.set_isolated(node, true);
        cluster.sleep(secs(3)).await;
        cluster.set_isolated(node, false);
    })
    .await
}

pub async fn the_sequencer_is_cut_from_the_bucket(cluster: &Cluster) -> Step {
    spare_bystanders(cluster, Cluster::sequencer, async |node| {
        cluster.bucket.set_reachable(node, false);
        cluster.sleep(secs(3)).await;
        cluster.bucket.set_reachable(node, true);
    })
    .await
}

pub async fn the_sequencer_shuts_down(cluster: &Cluster) -> Step {
    spare_bystanders(cluster, Cluster::sequencer, async |node| cluster.shut_down(node).await).await
}

pub async fn the_busiest_coordinator_is_paused(cluster: &Cluster) -> Step {
    let busiest = |cluster: &Cluster| cluster.owner_of("m0").ok_or(Halt::Astray);
    spare_bystanders(cluster, busiest, async |node| pause(cluster, node).await).await
}

/// The sequencer, the busiest coordinator or any other node is paused or cut off, for a moment or for seconds.
/// Bystanders are timed until well after it is back, because its return can disturb them too.
pub async fn the_stall_is_short_whichever_node_fails(cluster: &Cluster) -> Step {
    let (dice, length) = (&cluster.dice, millis(200) + cluster.dice.up_to(secs(4)));
    let victim = |cluster: &Cluster| match dice.within(0..3) {
        0 => cluster.sequencer(),
        1 => cluster.owner_of("m0").ok_or(Halt::Astray),
        _ => Ok(dice.within(cluster.machines())),
    };
    let harm = async |node| {
        match dice.within(0..4) {
            0 => cluster.pause(node),
            1 => cluster.bucket.set_reachable(node, false),
            _ => cluster.set_isolated(node, true),
        }
        cluster.sleep(length).await;
        heal(cluster);
    };
    spare_bystanders_for(cluster, length + secs(5), victim, harm).await
}

/// A node is cut from its peers in mid-payment, and is back before it must give its databases up. It could
/// still reach the bucket, where a seal would have aborted everyone's payments.
pub async fn a_node_that_is_cut_off_seals_no_term(cluster: &Cluster) -> Step {
    let payer = |first| time_payments(cluster, first as usize % 5, [first, first + 1], secs(8));
    let cut = async {
        cluster.sleep(secs(1)).await;
        let victim = (cluster.sequencer()? + cluster.dice.within(1..5)) % 5;
        cluster.set_isolated(victim, true);
        cluster.sleep(cluster.dice.up_to(secs(3))).await;
        cluster.set_isolated(victim, false);
        Ok(())
    };
    let (_, cut): (_, Step) = join!(join_all(cluster.databases().step_by(2).map(payer)), cut);
    let terms = cluster.machines().filter_map(|node| cluster.status(node)?.term);
    match terms.max() {
        Some((1.., sequencer)) => Err(Halt::Wrong(format!("{sequencer} replaced a healthy sequencer"))),
        _ => cut,
    }
}

/// A handover that has waited for the next sequencer must not spend its own half second straight after.
pub async fn a_node_leaves_as_the_sequencer_is_paused(cluster: &Cluster) -> Step {
    // There is no sequencer until something has crossed databases.
    cluster.run(0, &[0, 1].map(list).map(Action::Append)).await;
    let sequencer = cluster.sequencer()?;
    let owned_outside = |nodes: &[usize]| {
        let mut owners = cluster.databases().filter_map(|it| Some((it, cluster.owner(it)?)));
        owners.find(|(_, owner)| !nodes.contains(owner)).ok_or(Halt::Astray)
    };
    let (near, giver) = owned_outside(&[sequencer])?;
    let (far, gateway) = owned_outside(&[sequencer, giver])?;
    let (before, paused) = (cluster.bucket.content(), cluster.incarnation(sequencer)?);
    let payers = (0..4).map(|_| time_payments(cluster, gateway, [near, far], secs(8)));
    let pause = async {
        cluster.sleep(millis(700) + cluster.dice.up_to(millis(600))).await;
        cluster.pause(sequencer);
    };
    let leave = async {
        cluster.sleep(secs(1)).await;
        cluster.shut_down(giver).await;
    };
    let (times, (), ()) = join!(join_all(payers), pause, leave);
    // A database that was handed to the sequencer is no bystander.
    let is_new_lease =
        |key: &String| key.starts_with(&crate::leases_of(&database_name(near))) && !before.contains_key(key);
    let names_sequencer = |(key, stored): (&String, &Bytes)| {
        is_new_lease(key)
            && envelope::unwrap(key, stored).is_ok_and(|it: Directory| it.lease.holder.to_string() == paused)
    };
    if cluster.bucket.content().iter().any(names_sequencer) {
        return Err(Halt::Astray);
    }
    within(BYSTANDERS_STALL, times.concat().into_iter().max().unwrap_or_default())
}

/// Each half has a sequencer of its own, until one half gives its databases up.
pub async fn the_cluster_splits_in_two(cluster: &Cluster) -> Step {
    cluster.warm_up().await;
    cluster.sleep(cluster.dice.up_to(secs(4))).await;
    for from in cluster.machines() {
        cluster.machines().for_each(|to| cluster.wires.set_cut(from, to, from % 2 != to % 2));
    }
    // In the end one half has every database, and so can commit a payment across them all.
    let (began, payment) =
        (cluster.world.now(), Vec::from_iter(cluster.databases().map(list).map(Action::Append)));
    let pays = async |node| cluster.run(node, &payment).await == Outcome::Committed;
    cluster.until(secs(60), async || join_all([0, 1].map(pays)).await.contains(&true)).await;
    let longest = cluster.world.now() - began;
    tracing::info!(?longest, "one half serves every database");
    within(OUTAGE_IN_A_SPLIT, longest)
}

/// Every round trip between two nodes takes 220 ms, which is longer than a sequencer is first given to answer.
pub async fn peers_are_220_ms_apart(cluster: &Cluster) -> Step {
    pay_at_a_distance(cluster, millis(220)).await
}

/// This is longer than a lock is first held for a silent coordinator, and than votes are first waited for.
pub async fn peers_are_700_ms_apart(cluster: &Cluster) -> Step {
    pay_at_a_distance(cluster, millis(700)).await
}

/// A payment takes up to five round trips between nodes, and two to the bucket.
async fn pay_at_a_distance(cluster: &Cluster, round_trip: Duration) -> Step {
    let pair = |first| Some((cluster.owner(first)?, [first, first + 1]));
    let payers = Vec::from_iter(cluster.databases().step_by(2).filter_map(pair));
    let pay_for =
        |time| join_all(payers.iter().map(move |&(node, pair)| time_payments(cluster, node, pair, time)));
    let slow_down = async {
        cluster.sleep(secs(1) + cluster.dice.up_to(secs(1))).await;
        cluster.machines().for_each(|node| cluster.wires.set_lag(node, round_trip / 4));
    };
    let (at_first, ()) = join!(pay_for(secs(4) + 12 * round_trip), slow_down);
    let (at_first, later) = (at_first.concat(), pay_for(secs(20)).await.concat());
    let [at_first, later] = [at_first, later].map(|times| times.into_iter().max().unwrap_or_default());
    tracing::info!(?at_first, ?later, "the longest payments");
    within(secs(1) + 15 * round_trip, at_first)?;
    within(millis(400) + 5 * round_trip, later)
}

/// The sequencer's requests to the bucket take longer and longer, too gradually for it to notice anything.
pub async fn the_sequencers_bucket_slows_gradually(cluster: &Cluster) -> Step {
    let pair = |first| Some((cluster.owner(first)?, cluster.owner(first + 1)?, [first, first + 1]));
    cluster.run(0, &[0, 1].map(list).map(Action::Append)).await;
    let victim = cluster.sequencer()?;
    let pairs = cluster.databases().step_by(2).filter_map(pair);
    let bystanders = Vec::from_iter(pairs.filter(|&(one, other, _)| one != victim && other != victim));
    let pay_for = |time| {
        join_all(bystanders.iter().map(move |&(node, _, pair)| time_payments(cluster, node, pair, time)))
    };
    let requests = Requests { node: Some(victim), ..Requests::default() };
    let _slow = cluster.bucket.impairments.add(requests, Effect::Ramp { to: millis(800), over: secs(60) });
    let meanwhile = pay_for(secs(60)).await;
    let (longest, mut later) = (meanwhile.concat().into_iter().max(), pay_for(secs(5)).await.concat());
    later.sort_unstable();
    let (longest, median) = (longest.ok_or(Halt::Astray)?, later[later.len() / 2]);
    tracing::info!(?longest, ?median, "the bystanders' payments");
    within(millis(200), median)?;
    within(BYSTANDERS_STALL, longest)
}

/// Enough databases for several payers who have none in common.
pub fn prepare_payers(setup: &mut Setup) {
    super::watched_trio(setup);
    (setup.running, setup.shape.nodes, setup.shape.databases) = (5, 5, 12);
}

/// Sends one payment after another for some time. Returns how long each took to commit, retries included.
async fn time_payments(cluster: &Cluster, node: usize, databases: [u32; 2], time: Duration) -> Vec<Duration> {
    let Some(mut session) = cluster.workload.session(node).await else { return vec![Duration::MAX] };
    let payment = whole(&databases.map(list).map(Action::Append));
    let (ends, mut times) = (cluster.world.now() + time, Vec::new());
    while cluster.world.now() < ends {
        let began = cluster.world.now();
        cluster.until(secs(30), async || session.run(&payment).await == Outcome::Committed).await;
        times.push(cluster.world.now() - began);
    }
    times
}

async fn pause(cluster: &Cluster, node: usize) {
    cluster.pause(node);
    cluster.sleep(secs(3)).await;
    cluster.wake(node);
}

/// Harms one node amid a crowd of payments, and times payments among the busiest merchants elsewhere.
async fn spare_bystanders(
    cluster: &Cluster,
    victim: impl FnOnce(&Cluster) -> Step<usize>,
    harm: impl AsyncFnOnce(usize),
) -> Step {
    spare_bystanders_for(cluster, secs(6), victim, harm).await
}

async fn spare_bystanders_for(
    cluster: &Cluster,
    time: Duration,
    victim: impl FnOnce(&Cluster) -> Step<usize>,
    harm: impl AsyncFnOnce(usize),
) -> Step {
    let fault = async || {
        let victim = victim(cluster)?;
        let owned = |merchant: usize| Some((merchant, cluster.owner_of(&format!("m{merchant}"))?));
        let bystanders: Vec<_> = (0..24).filter_map(owned).filter(|&(_, owner)| owner != victim).collect();
        let stalls =
            bystanders.windows(2).map(|pair| longest_stall(cluster, pair[0].1, [pair[0].0, pair[1].0], time));
        let harm = async {
            cluster.sleep(millis(500)).await;
            harm(victim).await;
        };
        let longest = join!(harm, join_all(stalls)).1.into_iter().max().unwrap_or_default();
        tracing::info!(?longest, "the bystanders' longest stall");
        within(BYSTANDERS_STALL, longest)
    };
    crowds::pay_for(cluster, crowds::FAULT_AT + time, secs(30), fault).await.map(drop)
}

/// The longest that a transaction across two merchants took to commit, from its first try.
async fn longest_stall(cluster: &Cluster, node: usize, merchants: [usize; 2], time: Duration) -> Duration {
    let Ok(mut connection) = cluster.log_in(node).await else { return Duration::MAX };
    let sql = merchants.map(|it| format!("UPDATE m{it}.books SET entries = entries;")).concat();
    let (ends, mut longest) = (cluster.world.now() + time, Duration::ZERO);
    while cluster.world.now() < ends {
        let began = cluster.world.now();
        let mut pay = async || {
            let refused = connection.query(&sql).await.err();
            refused.inspect(|error| tracing::debug!(?merchants, %error, "a bystander is refused")).is_none()
        };
        cluster.until(secs(30), &mut pay).await;
        if cluster.world.now() - began > BYSTANDERS_STALL / 2 {
            tracing::debug!(?merchants, node, ?began, "a bystander was stalled");
        }
        longest = longest.max(cluster.world.now() - began);
    }
    longest
}
