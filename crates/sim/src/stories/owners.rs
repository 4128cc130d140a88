//! Few nodes own, more do when they are needed, and nothing that happens to the map costs more than time.

use std::{cell::Cell, time::Duration};

use futures::{future::join_all, join};

use super::{Step, watched_trio};
use crate::{
    Cluster, Halt, Harm, Point, Setup, Verb,
    maps::MISHAPS,
    millis, secs,
    sickness::{stutter, wander},
    storm::storm,
};

/// The map names few owners, takes some away after a second or two, and adds some if the caches are small.
pub fn keep_changing(setup: &mut Setup) {
    let clients = setup.shape.clients;
    (setup.running, setup.shape.nodes) = (setup.running.max(3), setup.shape.nodes.max(4));
    (setup.node.first_owners, setup.node.shed_owners_after) = (1 + clients % 2, secs(1 + clients as u64 % 3));
    setup.storm = setup.storm.max(secs(12));
    setup.shape.pause = setup.shape.pause.max(millis(150));
    setup.shape.probe_interval = setup.storm / 4;
}

pub async fn storm_of_maps(cluster: &Cluster) -> Step {
    let (dice, length) = (&cluster.dice, cluster.setup.storm);
    let mishap = async |_| {
        let delay = dice.up_to(length);
        cluster.sleep(delay).await;
        dice.pick(&MISHAPS).inflict(cluster, dice.up_to(length - delay)).await;
    };
    let is_late = async {
        if dice.chance(0.3) {
            let (node, rhythm) =
                (dice.within(cluster.machines()), [millis(60) + dice.up_to(millis(140)), millis(700)]);
            cluster.amid_reads(stutter(cluster, node, rhythm, length)).await;
        }
    };
    join!(storm(cluster), join_all((0..dice.within(0..5)).map(mishap)), is_late).0
}

/// Every host keeps withholding time, each a share that changes every few seconds, so the map keeps striking owners off.
pub async fn storm_on_unsteady_hosts(cluster: &Cluster) -> Step {
    let (every, longest) = (secs(cluster.dice.pick(&[3, 10])), millis(cluster.dice.pick(&[30, 100, 300])));
    let stalls = cluster.machines().map(|node| wander(cluster, node, every, longest, cluster.setup.storm));
    join!(storm(cluster), cluster.amid_reads(join_all(stalls))).0
}

pub fn two_of_six(setup: &mut Setup) {
    watched_trio(setup);
    (setup.running, setup.shape.nodes, setup.shape.databases) = (6, 6, 12);
    (setup.node.first_owners, setup.cache_bytes) = (2, 8 << 20);
}

pub fn one_of_six(setup: &mut Setup) {
    two_of_six(setup);
    (setup.node.first_owners, setup.node.shed_owners_after) = (1, secs(20));
    (setup.shape.probe_interval, setup.work_is_free) = (secs(2), true);
}

pub fn four_of_six(setup: &mut Setup) {
    two_of_six(setup);
    (setup.node.first_owners, setup.shape.databases, setup.work_is_free) = (4, 24, true);
}

impl Cluster {
    /// With 150 reads a second, which is enough for lateness to count.
    async fn amid_reads<T>(&self, story: impl Future<Output = T>) -> T {
        let read = async |client: usize| {
            let sql = format!("SELECT 1 FROM d{}.lists LIMIT 1", client % self.databases().len());
            loop {
                self.sleep(self.dice.up_to(millis(400))).await;
                let Ok(mut session) = self.log_in(client % self.machines().len()).await else { continue };
                while join!(session.query(&sql), self.sleep(millis(400))).0.is_ok() {}
            }
        };
        tokio::select! {
            biased;
            end = story => end,
            _ = join_all((0..60).map(read)) => unreachable!("they read for ever"),
        }
    }

    fn mapped_owners(&self) -> Vec<usize> {
        self.machines().filter(|&node| self.role(node).is_some_and(|it| !it.is_spare)).collect()
    }

    /// Whether all nodes follow the one map that is stored, and no spare has a database.
    fn is_as_mapped(&self) -> bool {
        let maps = Vec::from_iter(self.machines().filter_map(|node| self.role(node)).map(|it| it.map));
        let owners = self.mapped_owners();
        maps.iter().all(|map| *map == maps[0])
            && maps[0].as_ref().is_some_and(|map| self.stored_maps() == [map.number])
            && self.databases().all(|it| self.owner(it).is_some_and(|node| owners.contains(&node)))
    }

    async fn await_map(&self, limit: Duration, is_right: impl Fn(usize) -> bool) -> Step {
        if self.until(limit, async || self.is_as_mapped() && is_right(self.mapped_owners().len())).await {
            return Ok(());
        }
        let roles = Vec::from_iter(self.machines().map(|node| self.role(node)));
        Err(Halt::Wrong(format!(
            "after {limit:?}, maps {:?} are stored, and nodes say {roles:?}",
            self.stored_maps()
        )))
    }

    async fn begin_with_owners(&self) -> Step<Vec<usize>> {
        self.workload.start();
        self.await_map(secs(15), |owners| owners == self.setup.node.first_owners).await?;
        Ok(self.mapped_owners())
    }

    /// Fails if a database changes its owner meanwhile.
    async fn expect_no_moves(&self, time: Duration) -> Step {
        let epochs = || {
            let shards = self.machines().filter_map(|node| self.status(node)).flat_map(|it| it.busiest);
            let mut epochs = Vec::from_iter(shards.map(|it| (it.database, it.epoch)));
            epochs.sort();
            epochs
        };
        let before = epochs();
        self.sleep(time).await;
        let after = epochs();
        (before == after).then_some(()).ok_or_else(|| Halt::Wrong(format!("{before:?} moved to {after:?}")))
    }
}

/// No other map can be written meanwhile. Afterwards, two of the spares take the owners' places.
pub async fn spares_take_over_when_every_owner_fails(cluster: &Cluster) -> Step {
    let owners = cluster.begin_with_owners().await?;
    let spare = cluster.machines().find(|node| !owners.contains(node)).ok_or(Halt::Astray)?;
    let no_map = cluster.traps.stall(Point::before(Verb::Create, "nodes/map-"));
    let _harms = Vec::from_iter(owners.iter().map(|&node| cluster.harm(Harm::Node(node))));
    let do_vanish = cluster.dice.chance(0.5);
    for &node in &owners {
        cluster.set_isolated(node, do_vanish);
        cluster.kill(node);
    }
    let limit = secs(if do_vanish { 20 } else { 3 });
    let serves = async |database| cluster.until(limit, async || cluster.serves(spare, database).await).await;
    if join_all(cluster.databases().map(serves)).await.contains(&false) {
        return Err(Halt::Wrong(format!("a database was out for {limit:?}")));
    }
    let holders =
        std::collections::BTreeSet::from_iter(cluster.databases().filter_map(|it| cluster.owner(it)));
    if holders.len() < 2 {
        return Err(Halt::Wrong("one spare took every database".into()));
    }
    drop(no_map);
    cluster.await_map(secs(50), |owners| owners == 2).await
}

/// A node starts meanwhile, which knows of no earlier map, and may be the next writer.
pub async fn nodes_agree_again_after_a_mishap_of_the_map(cluster: &Cluster) -> Step {
    let owners = cluster.begin_with_owners().await?;
    let spare = cluster.machines().find(|node| !owners.contains(node)).ok_or(Halt::Astray)?;
    let fault = async {
        let _harm = cluster.harm(Harm::Node(spare));
        cluster.kill(spare);
        let mishap = cluster.dice.pick(&MISHAPS);
        let settle = async {
            cluster.join(spare).await;
            // The owners that a rival names may never come.
            cluster.sleep(secs(35)).await;
            cluster.await_map(secs(10), |_| true).await
        };
        join!(mishap.inflict(cluster, secs(45)), settle).1
    };
    cluster.keep_serving(fault).await?;
    cluster.expect_no_moves(secs(5)).await
}

/// Nodes that cannot read the newest map go on by an earlier one, or by none.
pub async fn a_map_that_cannot_be_read_stops_no_node(cluster: &Cluster) -> Step {
    let owners = cluster.begin_with_owners().await?;
    let spare = cluster.machines().find(|node| !owners.contains(node)).ok_or(Halt::Astray)?;
    let fault = async {
        let _unread = cluster.traps.stall(Point::before(Verb::Get, "nodes/map-"));
        let harm = cluster.harm(Harm::Node(spare));
        cluster.kill(spare);
        if cluster.world.timeout(secs(10), cluster.join(spare)).await.is_none() {
            return Err(Halt::Wrong("a node did not join without the map".into()));
        }
        drop(harm);
        cluster.sleep(secs(25)).await;
        Ok(())
    };
    cluster.keep_leases_of(&owners, cluster.keep_serving(fault)).await?;
    cluster.await_map(secs(15), |owners| owners == 2).await
}

/// Each read takes a millisecond of its owner's processor, and there are 900 a second.
pub async fn owners_follow_the_load(cluster: &Cluster) -> Step {
    cluster.begin_with_owners().await?;
    let is_over = Cell::new(false);
    let read = async |client: u32| {
        let mut session = cluster.log_in(client as usize % 6).await.ok()?;
        cluster.sleep(cluster.dice.up_to(millis(200))).await;
        let sql = format!("SELECT 1 FROM d{}.lists LIMIT 1", client % 12);
        while !is_over.get() {
            let _ = join!(session.query(&sql), cluster.sleep(millis(200)));
        }
        Some(())
    };
    let toil = async |node| {
        while !is_over.get() {
            let rate = cluster.status(node).map_or(0, |it| it.transactions_per_second);
            let mut running = None;
            cluster.process(node, |process| running = Some(process.clone()));
            let Some(process) = running else { return };
            join!(process.toil(millis(10) * rate.min(850) / 1000), cluster.sleep(millis(10)));
        }
    };
    let grow = async {
        let grown = async {
            cluster.await_map(secs(15), |owners| (2..=4).contains(&owners)).await?;
            let first = cluster.owner(0);
            let is_shared = async || cluster.databases().any(|it| cluster.owner(it) != first);
            cluster.until(secs(7), is_shared).await.then_some(()).ok_or(Halt::Astray)
        };
        (grown.await, is_over.set(true)).0
    };
    join!(grow, join_all((0..180).map(read)), join_all(cluster.machines().map(toil))).0?;
    cluster.await_map(secs(100), |owners| owners == 1).await?;
    cluster.expect_no_moves(secs(25)).await
}

pub async fn owners_are_added_for_data_that_outgrows_their_caches(cluster: &Cluster) -> Step {
    cluster.begin_with_owners().await?;
    for database in cluster.databases() {
        let fill = format!(
            "CREATE TABLE d{database}.notes AS SELECT repeat('x', 1900) FROM generate_series(1, 240)"
        );
        async { cluster.log_in(0).await?.query(&fill).await }.await.map_err(|_| Halt::Astray)?;
    }
    cluster.sleep(secs(15)).await;
    cluster.await_map(secs(5), |owners| (2..=3).contains(&owners)).await?;
    // Quiet as they are, none may go.
    cluster.expect_no_moves(secs(45)).await
}

/// It stalls too briefly for the judge. It keeps its lease and its clients, and has neither databases nor payments to decide.
pub async fn a_late_owner_is_struck_off(cluster: &Cluster) -> Step {
    let owners = cluster.begin_with_owners().await?;
    cluster.sleep(secs(2)).await;
    let sequencer = cluster.sequencer()?;
    let late = if owners.contains(&sequencer) { sequencer } else { cluster.owner(0).ok_or(Halt::Astray)? };
    let is_left =
        async || cluster.sequencer().is_ok_and(|it| it != late) && !cluster.mapped_owners().contains(&late);
    let watch = async {
        if !cluster.until(secs(8), is_left).await {
            return Err(Halt::Wrong("a node that keeps stalling still owns, or is the sequencer".into()));
        }
        cluster.await_map(secs(4), |owners| owners == 3).await?;
        cluster.expect_no_moves(secs(8)).await
    };
    let fault = async { join!(watch, stutter(cluster, late, [millis(80), millis(720)], secs(20))).0 };
    cluster.keep_leases(cluster.amid_reads(fault)).await
}

/// The spares do not stall, but only because they have little to do.
pub async fn owners_that_are_late_together_stay(cluster: &Cluster) -> Step {
    let owners = cluster.begin_with_owners().await?;
    cluster.sleep(secs(2)).await;
    let stall = async |node| {
        cluster.sleep(cluster.dice.up_to(millis(500))).await;
        stutter(cluster, node, [millis(80), millis(720)], secs(12)).await
    };
    let fault = async { join!(cluster.expect_no_moves(secs(12)), join_all(owners.into_iter().map(stall))).0 };
    cluster.keep_leases(cluster.amid_reads(fault)).await
}
