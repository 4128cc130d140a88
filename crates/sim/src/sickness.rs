//! Faults that test who is replaced, and on whose word. Under each, a sick node once kept its databases for as long as
//! the fault lasted, or healthy nodes lost theirs.

use std::time::Duration;

use futures::{future::join_all, join};

use crate::{Cluster, Effect, Harm, Requests, millis, secs};

#[derive(Clone, Copy, Debug)]
pub enum Sickness {
    /// Some nodes run only for a moment now and then. One of them may be shutting down.
    Stutter,
    /// A node cannot store snapshots, and is left with every database until its peers come back.
    StuckHandover,
    /// Every link fails, and then all heal but one node's.
    HealedSplit,
    /// Each of a node's creates is answered with 409.
    Conflicts,
    /// A node reaches its peers, and they cannot dial it.
    OneWayCut,
    /// A firewall refuses a node's calls to some of its peers.
    RefusedCalls,
    RacingClock,
    /// The bucket is slow for a few nodes, and then for a few others.
    Overload,
}

pub const SICKNESSES: [Sickness; 9] = {
    use Sickness::*;
    [Stutter, Stutter, StuckHandover, HealedSplit, Conflicts, OneWayCut, RefusedCalls, RacingClock, Overload]
};

impl Sickness {
    /// Whether it ails one node alone, so that all others must keep their leases.
    pub fn spares_peers(self) -> bool {
        matches!(self, Self::Conflicts | Self::OneWayCut | Self::RefusedCalls | Self::RacingClock)
    }

    pub async fn inflict(self, cluster: &Cluster, node: usize, lasts: Duration) {
        tracing::info!(sickness = ?self, node, ?lasts);
        let Cluster { dice, wires, bucket, .. } = cluster;
        let peers = Vec::from_iter(cluster.alive().into_iter().filter(|&peer| peer != node));
        let some_peers = Vec::from_iter(peers.iter().copied().filter(|_| dice.chance(0.5)));
        let hold = async |harm, set: &dyn Fn(bool)| {
            let _harm = cluster.harm(harm);
            set(true);
            cluster.sleep(lasts).await;
            set(false);
        };
        match self {
            Self::Stutter => {
                let leave = async {
                    if dice.chance(0.3) {
                        cluster
                            .world
                            .timeout(lasts, cluster.shut_down(node))
                            .await
                            .unwrap_or_else(|| cluster.kill(node));
                    }
                };
                let rhythm = || [secs(1) + dice.up_to(secs(11)), millis(dice.pick(&[30, 100, 200]))];
                let sick = some_peers.iter().skip(1).chain([&node]);
                join!(leave, join_all(sick.map(|&node| stutter(cluster, node, rhythm(), lasts))));
            }
            Self::StuckHandover => {
                let _harm = cluster.harm(Harm::Node(node));
                let uploads = Requests {
                    node: Some(node),
                    reads: Some(false),
                    about: "/image/",
                    ..Requests::default()
                };
                let _lost = bucket.impairments.add(uploads, Effect::Lose);
                let desert = async {
                    cluster.sleep(dice.up_to(lasts / 2)).await;
                    peers.iter().for_each(|&peer| cluster.kill(peer));
                    cluster.sleep(dice.up_to(secs(5))).await;
                    peers.iter().for_each(|&peer| cluster.start(peer));
                };
                join!(desert, cluster.sleep(lasts));
            }
            Self::HealedSplit => {
                let (_harm, split) = (cluster.harm(Harm::Links(node)), cluster.harm(Harm::Everyone));
                // None that gives way meanwhile is wrongly replaced.
                cluster.machines().for_each(|node| drop(cluster.harm(Harm::Links(node))));
                let splits_for = dice.up_to(lasts / 2);
                cluster.machines().for_each(|node| cluster.set_isolated(node, true));
                cluster.sleep(splits_for).await;
                cluster.machines().for_each(|node| cluster.set_isolated(node, false));
                cluster.set_isolated(node, true);
                drop(split);
                cluster.sleep(lasts - splits_for).await;
                cluster.set_isolated(node, false);
            }
            Self::Conflicts => hold(Harm::Node(node), &|is_on| bucket.set_conflicting(node, is_on)).await,
            Self::OneWayCut => {
                hold(Harm::Links(node), &|is_on| {
                    wires.set_filtered(node, is_on);
                    peers.iter().filter(|_| is_on).for_each(|&peer| wires.reset(node, peer));
                })
                .await
            }
            Self::RefusedCalls => {
                hold(Harm::Links(node), &|is_on| {
                    some_peers.iter().for_each(|&peer| wires.set_rejected(node, peer, is_on));
                    some_peers.iter().filter(|_| is_on).for_each(|&peer| wires.reset(node, peer));
                })
                .await
            }
            Self::RacingClock => {
                let percent = dice.pick(&[200, 500, 1000]);
                hold(Harm::Node(node), &|is_on| {
                    cluster.set_clock_speed(node, if is_on { percent } else { 100 })
                })
                .await
            }
            Self::Overload => {
                let (delay, spells) = (dice.any_scale(millis(500), secs(2)), dice.within(1..4) as u32);
                for _ in 0..spells {
                    let starve = |&node: &usize| {
                        let requests = Requests { node: Some(node), ..Requests::default() };
                        (
                            cluster.harm(Harm::Node(node)),
                            bucket.impairments.add(requests, Effect::Delay(delay)),
                        )
                    };
                    let _starved = Vec::from_iter(peers.iter().filter(|_| dice.chance(0.5)).map(starve));
                    cluster.sleep(lasts / spells).await;
                }
            }
        }
    }
}

/// Each moment that it runs is enough for a heartbeat, and for little else.
pub async fn stutter(cluster: &Cluster, node: usize, [paused_for, runs_for]: [Duration; 2], lasts: Duration) {
    let _harm = cluster.harm(Harm::Node(node));
    let stutter = async {
        loop {
            cluster.sleep(runs_for).await;
            cluster.pause(node);
            cluster.sleep(paused_for).await;
            cluster.wake(node);
        }
    };
    cluster.world.timeout(lasts, stutter).await;
    cluster.wake(node);
}

/// Withholds a third of a node's time, as a crowded host does. Most stalls are of 5 to 10 ms, one in 60 is over 200,
/// and none is over 500.
pub async fn starve(cluster: &Cluster, node: usize, lasts: Duration) {
    let ends = cluster.world.now() + lasts;
    while cluster.world.now() < ends {
        cluster.sleep(cluster.dice.up_to(millis(100))).await;
        let rarity = 10_000.0 / cluster.dice.within(1..10_000) as f64;
        stall(cluster, node, millis(5).mul_f64(rarity.powf(0.9)).min(millis(500))).await;
    }
}

/// Withholds 2, 15 or 43% of a node's time in stalls of 4 ms to `longest`, and draws that share again about once in `every`.
pub async fn wander(cluster: &Cluster, node: usize, every: Duration, longest: Duration, lasts: Duration) {
    let (ends, mut changes, mut lost) = (cluster.world.now() + lasts, cluster.world.now(), 0.0);
    while cluster.world.now() < ends {
        if cluster.world.now() >= changes {
            lost = cluster.dice.pick(&[0.02, 0.15, 0.43]);
            changes = cluster.world.now() + cluster.dice.up_to(2 * every);
        }
        let rarity = 10_000.0 / cluster.dice.within(1..10_000) as f64;
        stall(cluster, node, millis(4).mul_f64(rarity.powf(0.7)).min(longest)).await;
        cluster.sleep(cluster.dice.up_to(millis(20).mul_f64((1.0 - lost) / lost))).await;
    }
}

/// Withholds half of a node's time, in stalls of 10 to 40 ms.
pub async fn halve(cluster: &Cluster, node: usize, lasts: Duration) {
    let (ends, spell) = (cluster.world.now() + lasts, || millis(10) + cluster.dice.up_to(millis(30)));
    while cluster.world.now() < ends {
        stall(cluster, node, spell()).await;
        cluster.sleep(spell()).await;
    }
}

async fn stall(cluster: &Cluster, node: usize, lasts: Duration) {
    cluster.process(node, |it| it.pause());
    cluster.sleep(lasts).await;
    cluster.process(node, |it| it.resume());
}

/// As [`stutter`], but its clock stops with it.
pub async fn freeze(cluster: &Cluster, node: usize, [frozen_for, runs_for]: [Duration; 2], lasts: Duration) {
    let _harm = cluster.harm(Harm::Node(node));
    let thaw = || {
        cluster.set_clock_speed(node, 100);
        cluster.wake(node);
    };
    let freeze = async {
        loop {
            cluster.set_clock_speed(node, 0);
            cluster.pause(node);
            cluster.sleep(frozen_for).await;
            thaw();
            cluster.sleep(runs_for).await;
        }
    };
    cluster.world.timeout(lasts, freeze).await;
    thaw();
}
