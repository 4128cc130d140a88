//! Faults at random, under the recorded workload.
//!
//! Each seed draws a few kinds of fault and uses only those. With every kind in every run, the rare
//! states that take several faults of one kind would be crowded out.

use std::time::Duration;

use futures::{FutureExt, future::join_all};

use crate::{
    Cluster, Halt, Harm, Point, Setup, Side, Verb, Weather, liveness::ANSWERED_WITHIN, maps::MISHAPS, millis,
    network::CLIENTS, partial::PARTIAL_FAULTS, secs, sickness::SICKNESSES, store::KINDS,
};

#[derive(Clone, Copy, Debug)]
enum Fault {
    /// One of the [`Blow`]s, at a moment that has nothing to do with what the node is doing.
    Strike,
    /// The same, at some request or message.
    StrikeAtPoint,
    /// The same, and again at whoever takes over, in mid-recovery.
    StrikeSuccessor,
    KillAll,
    /// Its peers give it up while it runs on.
    Denounce,
    /// One kind of request is held up on its way there or back.
    Stall,
    Cut,
    Isolate,
    Reset,
    CutFromBucket,
    Outage,
    Squall,
    Drift,
    Jump,
    ShutDown,
    Join,
    /// One of the [`PARTIAL_FAULTS`].
    Partial,
    /// One of the [`MISHAPS`].
    Map,
}

/// More often those that lead to a takeover.
const FAULTS: [Fault; 29] = {
    use Fault::*;
    [
        Strike,
        Strike,
        StrikeAtPoint,
        StrikeAtPoint,
        StrikeAtPoint,
        StrikeSuccessor,
        StrikeSuccessor,
        KillAll,
        Denounce,
        Denounce,
        Stall,
        Stall,
        Stall,
        Cut,
        Isolate,
        Reset,
        CutFromBucket,
        Outage,
        Squall,
        Drift,
        Jump,
        ShutDown,
        ShutDown,
        Join,
        Partial,
        Partial,
        Partial,
        Map,
        Map,
    ]
};

#[derive(Clone, Copy, Debug, PartialEq)]
enum Blow {
    Kill,
    /// The machine vanishes, so nothing tells its peers.
    PowerCut,
    Pause,
    /// A pause during which it is taken over, however short.
    Depose,
}

/// Every abort ends a term, if the story's setup says so.
pub use storm as storm_of_short_terms;

/// Payments go as they do beside the last release.
pub use storm as storm_without_shortcuts;

/// Chores keep their usual pace, and pages are deleted all the same, if the setup says so.
pub use storm as storm_at_the_usual_pace;

/// The defaults keep a day, in which no storm would delete a page.
pub fn keep_no_history(setup: &mut Setup) {
    setup.node = node::Tuning { threads_may_block: false, ..node::Tuning::default() };
    (setup.node.protocol.retention, setup.node.expire_every) = (Duration::ZERO, millis(100));
}

/// Every write goes round the log, if the setup says so.
pub use storm as storm_of_large_transactions;

/// The bucket has little to spare, so that the work that nodes leave to each other takes long.
pub async fn storm_of_errands(cluster: &Cluster) -> Result<(), Halt> {
    cluster.bucket.limit_rate(cluster.dice.pick(&[100, 300, 1000, 100_000]));
    storm(cluster).await
}

pub fn make_faults_last(setup: &mut Setup) {
    (setup.running, setup.shape.nodes) = (setup.running.max(3), setup.shape.nodes.max(3));
    (setup.shape.clients, setup.shape.pause, setup.shape.probe_interval) = (3, millis(700), secs(10));
    (setup.storm, setup.stagger) = (secs(40), secs(4));
}

/// One or two faults, mostly partial ones, that last far longer than their clients may wait.
pub async fn storm_of_lasting_faults(cluster: &Cluster) -> Result<(), Halt> {
    let (dice, length) = (&cluster.dice, cluster.setup.storm);
    let climate = Weather::draw(dice, dice.pick(&[0.0, 0.02]));
    cluster.bucket.set_weather(climate);
    cluster.workload.start();
    let faults = (0..dice.pick(&[1, 1, 2])).map(|_| async {
        let (fault, delay) =
            (if dice.chance(0.7) { Fault::Partial } else { dice.pick(&FAULTS) }, dice.up_to(length / 4));
        cluster.sleep(delay).await;
        inflict(cluster, fault, length - delay, climate).await;
    });
    cluster.keep_serving(join_all(faults).map(Ok)).await.map(drop)
}

/// One of them, aimed at one node. No other may lose its lease.
pub async fn one_lasting_fault_replaces_no_other_node(cluster: &Cluster) -> Result<(), Halt> {
    let (dice, length) = (&cluster.dice, cluster.setup.storm);
    let (fault, node) = (dice.pick(&PARTIAL_FAULTS), cluster.owner(0).ok_or(Halt::Astray)?);
    cluster.bucket.set_weather(Weather::draw(dice, dice.pick(&[0.0, 0.02])));
    cluster.workload.start();
    cluster.sleep(dice.up_to(length / 4)).await;
    let spared = Vec::from_iter(cluster.alive().into_iter().filter(|&peer| peer != node));
    cluster.keep_leases_of(&spared, cluster.keep_serving(fault.inflict(cluster, node, length).map(Ok))).await
}

/// Some verdicts take many nodes.
pub fn make_room_for_verdicts(setup: &mut Setup) {
    make_faults_last(setup);
    (setup.running, setup.shape.nodes) = match setup.shape.nodes {
        6 => (7, 7),
        nodes => (setup.running, nodes),
    };
}

/// One of the [`SICKNESSES`], far longer than clients may wait. Half of the time, any other fault comes with it.
pub async fn storm_of_sick_nodes(cluster: &Cluster) -> Result<(), Halt> {
    let (dice, length) = (&cluster.dice, cluster.setup.storm);
    let (sickness, node) = (dice.pick(&SICKNESSES), cluster.owner(0).ok_or(Halt::Astray)?);
    cluster.workload.start();
    let sicken = async {
        cluster.sleep(dice.up_to(length / 4)).await;
        sickness.inflict(cluster, node, length).await;
        Ok(())
    };
    if dice.chance(0.5) {
        let spared = cluster.alive().into_iter().filter(|&peer| peer != node && sickness.spares_peers());
        return cluster.keep_leases_of(&Vec::from_iter(spared), cluster.keep_serving(sicken)).await;
    }
    let climate = Weather::draw(dice, dice.pick(&[0.0, 0.02]));
    cluster.bucket.set_weather(climate);
    let other = async {
        let delay = dice.up_to(length / 2);
        cluster.sleep(delay).await;
        let (fault, lasts) = (dice.pick(&FAULTS), dice.up_to(length - delay));
        let is_killed = async || !cluster.alive().contains(&node);
        if futures::join!(cluster.until(lasts, is_killed), inflict(cluster, fault, lasts, climate)).0 {
            cluster.note_relapse();
        }
    };
    cluster.keep_serving(async { futures::join!(sicken, other).0 }).await
}

pub async fn storm(cluster: &Cluster) -> Result<(), Halt> {
    // In a shorter storm nobody can wait for too long, and more clients would only disturb its races.
    match cluster.setup.storm > ANSWERED_WITHIN {
        true => cluster.keep_serving(draw_faults(cluster)).await,
        false => draw_faults(cluster).await,
    }
}

async fn draw_faults(cluster: &Cluster) -> Result<(), Halt> {
    inflict_faults(cluster).await;
    Ok(())
}

/// A standby has no clients meanwhile.
pub async fn inflict_faults(cluster: &Cluster) {
    let (dice, length) = (&cluster.dice, cluster.setup.storm);
    let climate = Weather::draw(dice, dice.pick(&[0.0, 0.02, 0.15]));
    let kinds: Vec<_> = (0..dice.within(1..6)).map(|_| dice.pick(&FAULTS)).collect();
    tracing::info!(?climate, ?kinds, "the storm begins");
    cluster.bucket.set_weather(climate);
    if dice.chance(0.25) {
        cluster.workload.take_provisional_answers(50);
    }
    if !cluster.began_as_standby {
        cluster.workload.start();
    }

    let faults = (0..dice.within(1..9)).map(|_| {
        let (fault, delay) = (dice.pick(&kinds), dice.up_to(length));
        let lasts = if dice.chance(0.5) { dice.up_to(length) } else { dice.any_scale(millis(10), length) };
        async move {
            cluster.sleep(delay).await;
            inflict(cluster, fault, lasts.min(length - delay + millis(500)), climate).await;
        }
    });
    futures::join!(join_all(faults), cluster.sleep(length));
    // Those who have just woken get their chance to do harm.
    cluster.sleep(millis(300)).await;
}

async fn inflict(cluster: &Cluster, fault: Fault, lasts: Duration, climate: Weather) {
    let Cluster { dice, wires, bucket, traps, .. } = cluster;
    let anyone = || dice.within(cluster.machines());
    let owner = cluster.owner(dice.within(0..cluster.databases().len()) as u32);
    let node = owner.filter(|_| dice.chance(0.6)).unwrap_or_else(anyone);
    tracing::info!(?fault, node, ?lasts);
    let hold = async |set: &dyn Fn(bool)| {
        set(true);
        cluster.sleep(lasts).await;
        set(false);
    };
    let _harm = match fault {
        Fault::Denounce | Fault::CutFromBucket | Fault::Drift | Fault::ShutDown => Some(Harm::Node(node)),
        Fault::Cut | Fault::Isolate | Fault::Reset => Some(Harm::Links(node)),
        Fault::KillAll | Fault::Outage | Fault::Squall => Some(Harm::Everyone),
        // These say whom they harm once they know, or harm nobody.
        _ => None,
    }
    .map(|harm| cluster.harm(harm));
    match fault {
        Fault::Partial => dice.pick(&PARTIAL_FAULTS).inflict(cluster, node, lasts).await,
        Fault::Map => dice.pick(&MISHAPS).inflict(cluster, lasts).await,
        Fault::Strike => strike(cluster, node, lasts).await,
        Fault::StrikeAtPoint => strike_at(cluster, any_point(cluster), lasts).await,
        Fault::StrikeSuccessor => {
            futures::join!(strike(cluster, node, lasts), strike_at(cluster, recovery_point(cluster), lasts));
        }
        Fault::KillAll => {
            let were_alive = cluster.alive();
            were_alive.iter().for_each(|&node| cluster.kill(node));
            cluster.sleep(lasts / 8).await;
            were_alive.iter().for_each(|&node| cluster.start(node));
        }
        Fault::Denounce => {
            cluster.denounce(node);
            cluster.sleep(lasts.min(millis(400))).await;
            wires.set_refusing(node, false);
        }
        Fault::Stall => {
            let point = if dice.chance(0.5) { any_point(cluster) } else { recovery_point(cluster) };
            let point = Point { node: dice.chance(0.8).then_some(node), ..point };
            tracing::info!(?point, "stalling");
            let _harm = cluster.harm(point.node.map_or(Harm::Everyone, Harm::Node));
            let _trap = if dice.chance(0.5) { traps.stall(point) } else { traps.stall_one_key(point) };
            cluster.sleep(lasts).await;
        }
        Fault::Cut => {
            let (other, both_ways) = (anyone(), dice.chance(0.5));
            let _harm = cluster.harm(Harm::Links(other));
            hold(&|is_cut| {
                wires.set_cut(node, other, is_cut);
                wires.set_cut(other, node, is_cut && both_ways);
            })
            .await;
        }
        Fault::Isolate => hold(&|isolated| cluster.set_isolated(node, isolated)).await,
        Fault::Reset => {
            for _ in 0..5 {
                wires.reset(node, if dice.chance(0.2) { CLIENTS } else { anyone() });
                cluster.sleep(lasts / 5).await;
            }
        }
        Fault::CutFromBucket => hold(&|is_cut| bucket.set_reachable(node, !is_cut)).await,
        Fault::Outage => {
            hold(&|is_out| cluster.machines().for_each(|node| bucket.set_reachable(node, !is_out))).await
        }
        Fault::Squall => {
            let squall = Weather::draw(dice, 0.6);
            hold(&|blows| bucket.set_weather(if blows { squall } else { climate })).await;
        }
        Fault::Drift => {
            let percent = dice.pick(&[0, 10, 70, 150, 400, 1500]);
            hold(&|drifts| cluster.set_clock_speed(node, if drifts { percent } else { 100 })).await;
        }
        Fault::Jump => {
            let (ahead, wall_micros) = (dice.any_scale(millis(50), secs(1000)), dice.bits() as i64 >> 32);
            cluster.note_aimed_at(node);
            cluster.jump_clocks(node, ahead, wall_micros);
        }
        Fault::ShutDown => {
            // An operator's patience ends too.
            cluster
                .world
                .timeout(secs(35), cluster.shut_down(node))
                .await
                .unwrap_or_else(|| cluster.kill(node));
            cluster.sleep(lasts / 4).await;
            cluster.start(node);
        }
        Fault::Join => cluster.machines().for_each(|node| cluster.start(node)),
    }
}

async fn strike_at(cluster: &Cluster, point: Point, lasts: Duration) {
    let trap = cluster.traps.freeze(point);
    match cluster.world.timeout(lasts.max(secs(1)), trap.sprung()).await {
        Some(node) if cluster.machines().contains(&node) => strike(cluster, node, lasts).await,
        // It has caught a tool, which sleeps meanwhile.
        Some(_) => cluster.sleep(lasts).await,
        None => {}
    }
}

async fn strike(cluster: &Cluster, node: usize, lasts: Duration) {
    let dice = &cluster.dice;
    let blow = dice.pick(&[Blow::Kill, Blow::Kill, Blow::PowerCut, Blow::Pause, Blow::Depose, Blow::Depose]);
    tracing::info!(?blow, node);
    let harm = cluster.harm(Harm::Node(node));
    if matches!(blow, Blow::Kill | Blow::PowerCut) {
        cluster.set_isolated(node, blow == Blow::PowerCut);
        cluster.kill(node);
        // Another fault may start the machine meanwhile. It then runs cut off from its peers, which is a split.
        let split = async {
            if blow == Blow::PowerCut && cluster.until(lasts, async || cluster.alive().contains(&node)).await
            {
                drop(harm);
                return cluster.harm(Harm::Links(node));
            }
            harm
        };
        let _harm = futures::join!(split, cluster.sleep(lasts));
        cluster.set_isolated(node, false);
        return cluster.start(node);
    }
    let mut is_running = false;
    cluster.process(node, |process| is_running = process.is_running());
    if is_running && !cluster.began_as_standby {
        cluster.workload.ambush(node, lasts.mul_f64(0.9)).await;
    }
    cluster.pause(node);
    // A virtual machine's clock may stop with it, so that it cannot tell.
    cluster.process(node, |process| cluster.set_speed_of(process, node, dice.pick(&[0, 100])));
    if blow == Blow::Depose {
        cluster.denounce(node);
    }
    cluster.sleep(lasts).await;
    cluster.set_clock_speed(node, 100);
    cluster.wake(node);
}

/// Either side of any message or write, or of any read.
fn any_point(cluster: &Cluster) -> Point {
    let dice = &cluster.dice;
    let (verb, about) = match dice.within(0..10) {
        0 => (Verb::Send, ""),
        1 => (Verb::Receive, ""),
        2..5 => (Verb::Create, dice.pick(&["/log/", "/decision/"])),
        5..7 => (Verb::Create, dice.pick(&["/truncation/", "/decision/", "/lease/", "/image/"])),
        7 => (Verb::Put, dice.pick(&["/segment/", "/db/", "nodes/", "/lease/", "/fence/"])),
        8 => (Verb::Delete, dice.pick(&KINDS)),
        _ => (dice.pick(&[Verb::Get, Verb::List]), dice.pick(&KINDS)),
    };
    Point { side: dice.pick(&[Side::Before, Side::After]), ..Point::before(verb, about) }
}

/// Either side of a step of recovering a log, or of taking a shard over.
pub fn recovery_point(cluster: &Cluster) -> Point {
    let (verb, about) = cluster.dice.pick(&[
        (Verb::List, "/truncation/"),
        (Verb::Get, "/truncation/"),
        (Verb::List, "/log/"),
        (Verb::Get, "/log/"),
        (Verb::Get, "/decision/"),
        (Verb::List, "/decision/"),
        (Verb::Create, "/truncation/"),
        (Verb::List, "/lease/"),
        (Verb::Get, "/lease/"),
        (Verb::Create, "/lease/"),
        (Verb::Get, "/image/"),
        (Verb::Get, "/segment/"),
    ]);
    Point { side: cluster.dice.pick(&[Side::Before, Side::After]), ..Point::before(verb, about) }
}
