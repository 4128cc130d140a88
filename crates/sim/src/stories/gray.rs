//! Gray failures: something is slow or half broken, and nothing is plainly dead. Each of these once
//! kept a database from its clients for a minute or more, or for as long as the fault lasted.

use std::{cell::Cell, time::Duration};

use futures::{FutureExt, future::join_all, join, try_join};
use lab::{
    bucket::Capacity,
    client::{Connection, Login},
};

use super::{Step, chains::within, staging::insert};
use crate::{
    Cluster, Effect, Halt, Harm, Point, Requests, Setup, Verb, Weather, liveness::ANSWERED_WITHIN, millis,
    partial::Partial, secs,
};

/// Long enough to show that service comes back in time, and that it stays.
pub const FAULT_LASTS: Duration = secs(45);

pub fn prepare(setup: &mut Setup) {
    super::watched_trio(setup);
    (setup.shape.clients, setup.shape.probe_interval, setup.stagger) = (2, secs(2), secs(4));
}

pub fn with_room_for_megabytes(setup: &mut Setup) {
    prepare(setup);
    (setup.memory_bytes, setup.cache_bytes, setup.work_is_free) = (1 << 30, 64 << 20, true);
}

/// All the large writers share one node's estimate of the link.
pub fn alone_with_room_for_megabytes(setup: &mut Setup) {
    with_room_for_megabytes(setup);
    (setup.running, setup.shape.nodes) = (1, 1);
}

pub fn pair(setup: &mut Setup) {
    prepare(setup);
    (setup.running, setup.shape.nodes) = (2, 2);
}

pub fn four(setup: &mut Setup) {
    prepare(setup);
    (setup.running, setup.shape.nodes) = (4, 4);
}

pub fn nine(setup: &mut Setup) {
    prepare(setup);
    (setup.running, setup.shape.nodes, setup.shape.databases) = (9, 9, 16);
    setup.shape.probe_interval = millis(400);
}

/// It is replaced once, and takes nothing back until it is prompt again.
pub async fn one_nodes_bucket_is_slow(cluster: &Cluster) -> Step {
    let [owner, ..] = cluster.cast()?;
    try_join!(impair_an_owner(cluster, Effect::Delay(millis(3500))), cluster.stays_away(owner))?;
    let is_back = async || cluster.status(owner).is_some_and(|it| it.trouble.is_none());
    cluster.until(ANSWERED_WITHIN, is_back).await.then_some(()).ok_or(Halt::Wrong("it stays cordoned".into()))
}

/// There is no latency at which a node neither serves nor is replaced.
pub async fn one_nodes_bucket_has_any_latency(cluster: &Cluster) -> Step {
    impair_an_owner(cluster, Effect::Delay(cluster.dice.any_scale(millis(200), secs(20)))).await
}

/// It is too slow to be sequencer, and not slow enough to be replaced.
pub async fn one_nodes_bucket_is_a_little_slow(cluster: &Cluster) -> Step {
    impair_an_owner(cluster, Effect::Delay(millis(200) + cluster.dice.up_to(millis(200)))).await
}

pub async fn one_nodes_bucket_slows_gradually(cluster: &Cluster) -> Step {
    impair_an_owner(cluster, Effect::Ramp { to: secs(6), over: secs(30) }).await
}

async fn impair_an_owner(cluster: &Cluster, effect: Effect) -> Step {
    cluster.warm_up().await;
    let [owner, ..] = cluster.cast()?;
    let fault = async {
        let _harm = cluster.harm(Harm::Node(owner));
        let _slow =
            cluster.bucket.impairments.add(Requests { node: Some(owner), ..Requests::default() }, effect);
        cluster.sleep(FAULT_LASTS).await;
        Ok(())
    };
    cluster.keep_serving(fault).await
}

/// The only healthy node finds most of its links dead. It must judge the slow one without waiting for two leases.
pub async fn an_owner_is_slow_while_two_nodes_vanish(cluster: &Cluster) -> Step {
    cluster.warm_up().await;
    let owner = cluster.owner(0).ok_or(Halt::Astray)?;
    let (first, vanished) = (cluster.incarnation(owner)?, [(owner + 1) % 4, (owner + 2) % 4]);
    for node in vanished {
        cluster.set_isolated(node, true);
        cluster.kill(node);
    }
    cluster.sleep(secs(4)).await;
    let writes = Requests { node: Some(owner), about: "/log/", ..Requests::default() };
    let _slow = cluster.bucket.impairments.add(writes, Effect::Delay(millis(3500)));
    let is_replaced = async || cluster.status(owner).is_some_and(|it| it.incarnation != first);
    let was_replaced = cluster.until(secs(16), is_replaced).await;
    vanished.into_iter().for_each(|node| cluster.set_isolated(node, false));
    was_replaced.then_some(()).ok_or(Halt::Wrong("the slow node keeps its lease".into()))
}

/// If it has its predecessor's port, nothing shows that one to be dead until it has joined, which takes most of a lease.
pub async fn a_node_restarts_on_a_slow_path(cluster: &Cluster) -> Step {
    cluster.warm_up().await;
    let [owner, ..] = cluster.cast()?;
    let id = cluster.status(owner).and_then(|it| node::NodeId::parse(&it.id)).ok_or(Halt::Astray)?;
    let fault = async {
        let _harm = cluster.harm(Harm::Node(owner));
        let requests = Requests { node: Some(owner), ..Requests::default() };
        let _slow = cluster.bucket.impairments.add(requests, Effect::Delay(millis(5800)));
        cluster.kill(owner);
        cluster.start_as(owner, id);
        cluster.sleep(secs(25)).await;
        Ok(())
    };
    cluster.keep_serving(fault).await
}

/// The bucket fails a third of everyone's requests, so the judge seldom has several good trials in a row.
pub async fn the_only_judge_meets_many_errors(cluster: &Cluster) -> Step {
    cluster.warm_up().await;
    let owner = cluster.owner(0).ok_or(Halt::Astray)?;
    let first = cluster.incarnation(owner)?;
    cluster.bucket.set_weather(Weather { error: 1.0 / 3.0, ..Weather::default() });
    let _stuck = cluster.traps.stall(Point::before(Verb::Create, "/log/").by(owner));
    let is_replaced = async || cluster.status(owner).is_some_and(|it| it.incarnation != first);
    let was_replaced = cluster.until(secs(16), is_replaced).await;
    was_replaced.then_some(()).ok_or(Halt::Wrong("the stuck node keeps its lease".into()))
}

/// Its heartbeats are stored, and it can neither report its trouble nor see that its peers are alive.
pub async fn an_isolated_owner_cannot_list_its_peers(cluster: &Cluster) -> Step {
    cluster.warm_up().await;
    let [owner, ..] = cluster.cast()?;
    let fault = async {
        let _harm = cluster.harm(Harm::Links(owner));
        let listings =
            Requests { node: Some(owner), reads: Some(true), about: "nodes/", ..Requests::default() };
        let _blind = cluster.bucket.impairments.add(listings, Effect::Fail);
        cluster.set_isolated(owner, true);
        cluster.sleep(FAULT_LASTS).await;
        cluster.set_isolated(owner, false);
        Ok(())
    };
    cluster.keep_serving(fault).await
}

/// A firewall, or a wrong `--advertise`. The node's own calls are all answered, so it sees nothing wrong.
pub async fn nobody_can_dial_an_owner(cluster: &Cluster) -> Step {
    cluster.warm_up().await;
    let [owner, ..] = cluster.cast()?;
    let fault = async {
        let _harm = cluster.harm(Harm::Links(owner));
        cluster.wires.set_filtered(owner, true);
        cluster.machines().for_each(|peer| cluster.wires.reset(owner, peer));
        cluster.sleep(FAULT_LASTS).await;
        cluster.wires.set_filtered(owner, false);
        let stayed_away = cluster.status(owner).is_some_and(|it| it.fences <= 2);
        stayed_away.then_some(()).ok_or(Halt::Wrong("it keeps coming back, only to be replaced".into()))
    };
    cluster.keep_serving(fault).await?;
    let is_back = async || cluster.status(owner).is_some_and(|it| it.trouble.is_none());
    cluster.until(ANSWERED_WITHIN, is_back).await.then_some(()).ok_or(Halt::Wrong("it stays cordoned".into()))
}

/// Each new connection's greeting arrives in time, and no ping's answer does. That must not pass for a healed cut.
pub async fn one_nodes_links_carry_only_greetings(cluster: &Cluster) -> Step {
    cluster.warm_up().await;
    let [owner, ..] = cluster.cast()?;
    let (first, _harm) = (cluster.incarnation(owner)?, cluster.harm(Harm::Links(owner)));
    let fault = async {
        cluster.set_isolated(owner, true);
        cluster.until(FAULT_LASTS, async || cluster.incarnation(owner).is_ok_and(|it| it != first)).await;
        cluster.wires.set_lag(owner, millis(1300) + cluster.dice.up_to(secs(1)));
        cluster.set_isolated(owner, false);
        let is_back = async || cluster.status(owner).is_some_and(|it| it.trouble.is_none());
        match cluster.until(ANSWERED_WITHIN, is_back).await {
            true => Err(Halt::Wrong("a node that is still cut off takes shards again".into())),
            false => Ok(()),
        }
    };
    cluster.keep_serving(fault).await
}

/// There is no round trip at which a node neither serves nor is replaced.
pub async fn one_nodes_links_have_any_latency(cluster: &Cluster) -> Step {
    cluster.warm_up().await;
    let [owner, ..] = cluster.cast()?;
    cluster.keep_serving(Partial::SlowLinks.inflict(cluster, owner, FAULT_LASTS).map(Ok)).await
}

/// No successor would do better, so all serve slowly and none is replaced.
pub async fn every_nodes_bucket_is_slow(cluster: &Cluster) -> Step {
    cluster.warm_up().await;
    let fault = async {
        let delay = Effect::Delay(cluster.dice.any_scale(millis(500), millis(3500)));
        let _slow = cluster.bucket.impairments.add(Requests::default(), delay);
        cluster.sleep(FAULT_LASTS).await;
        Ok(())
    };
    cluster.keep_leases(cluster.keep_serving(fault)).await
}

pub fn seven_nodes(setup: &mut Setup) {
    prepare(setup);
    (setup.running, setup.shape.nodes) = (7, 7);
}

/// Too many are slow for any to be replaced, so a prompt node must wait for the votes of a slow one.
pub async fn most_nodes_buckets_are_slow(cluster: &Cluster) -> Step {
    cluster.warm_up().await;
    let prompt = cluster.owner(0).ok_or(Halt::Astray)?;
    let slow = cluster.owner(1).filter(|&it| it != prompt).ok_or(Halt::Astray)?;
    let others = cluster.machines().filter(|it| ![prompt, slow].contains(it)).take(3);
    let fault = async {
        let delay = cluster.dice.any_scale(millis(1600), millis(2500));
        let starve = |node| {
            let requests = Requests { node: Some(node), ..Requests::default() };
            (cluster.harm(Harm::Node(node)), cluster.bucket.impairments.add(requests, Effect::Delay(delay)))
        };
        let _starved = Vec::from_iter(others.chain([slow]).map(starve));
        cluster.sleep(FAULT_LASTS).await;
        Ok(())
    };
    cluster.keep_serving(fault).await
}

/// What a node measured just before the recovery must not be compared with what a peer measures just after.
pub async fn the_bucket_recovers_for_everyone(cluster: &Cluster) -> Step {
    cluster.warm_up().await;
    let spells = async {
        for _ in 0..3 {
            let delay = Effect::Delay(cluster.dice.any_scale(millis(500), secs(2)));
            let slow = cluster.bucket.impairments.add(Requests::default(), delay);
            cluster.sleep(secs(5) + cluster.dice.up_to(secs(10))).await;
            drop(slow);
            cluster.sleep(secs(4)).await;
        }
        Ok(())
    };
    cluster.keep_leases(spells).await
}

/// Whoever took the database over would be stuck in the same place, and its other databases with it.
pub async fn one_key_is_slow_for_everyone(cluster: &Cluster) -> Step {
    create_blobs(cluster).await?;
    let uploads = Requests { about: "/db/d0/", ..Requests::default() };
    let _lost = cluster.bucket.impairments.add(uploads, cluster.dice.pick(&[Effect::Fail, Effect::Lose]));
    let large = insert(cluster, 0, 100);
    let stuck = async {
        let _ = join!(commit(cluster, 0, &large), cluster.sleep(FAULT_LASTS));
        commit(cluster, 0, &insert(cluster, 1, 100)).await
    };
    cluster.keep_leases(stuck).await
}

/// It lasts long enough to be reported and for a peer to do better, but not for long enough to be a stall.
pub async fn one_nodes_bucket_is_slow_for_a_spell(cluster: &Cluster) -> Step {
    cluster.warm_up().await;
    let [owner, ..] = cluster.cast()?;
    let spell = async {
        let requests = Requests { node: Some(owner), ..Requests::default() };
        let slow = cluster.bucket.impairments.add(requests, Effect::Delay(millis(600)));
        cluster.sleep(secs(6) + cluster.dice.up_to(millis(500))).await;
        drop(slow);
        cluster.sleep(secs(6)).await;
        Ok(())
    };
    cluster.keep_leases(spell).await
}

/// An overloaded bucket is slow for each node most of the time, and prompt now and then. Whoever is lucky at the
/// moment is no better than the rest.
pub async fn the_bucket_is_erratic_for_everyone(cluster: &Cluster) -> Step {
    cluster.warm_up().await;
    let suffer = async |node| {
        let requests = Requests { node: Some(node), ..Requests::default() };
        loop {
            let slow = cluster.bucket.impairments.add(requests.clone(), Effect::Delay(secs(3)));
            cluster.sleep(secs(12) + cluster.dice.up_to(secs(6))).await;
            drop(slow);
            cluster.sleep(cluster.dice.up_to(secs(7))).await;
        }
    };
    let fault = cluster.world.timeout(FAULT_LASTS, join_all(cluster.machines().map(suffer)));
    cluster.keep_leases(fault.map(|_| Ok(()))).await
}

/// They are too few for their stalls to show that the fault is the bucket's, so each judge must remember its own.
pub use the_bucket_is_erratic_for_everyone as the_bucket_is_erratic_for_four_nodes;

/// Nothing shows that it is moving, for a minute. The other nodes' links are wide.
pub async fn a_large_upload_crawls(cluster: &Cluster) -> Step {
    create_blobs(cluster).await?;
    let [owner, other, _] = cluster.cast()?;
    let _narrow = cluster
        .bucket
        .impairments
        .add(Requests { node: Some(owner), ..Requests::default() }, Effect::Crawl(100_000));
    let load = async {
        let loaded = async { cluster.log_in(other).await?.query(&insert(cluster, 0, 6000)).await }.await;
        loaded.map(drop).map_err(|failure| Halt::Wrong(format!("the load ended with {failure}")))
    };
    cluster.keep_leases(load).await
}

/// Its log and its heartbeat work, but a large write waits for its upload, and all later ones for that.
pub async fn one_nodes_uploads_fail(cluster: &Cluster) -> Step {
    create_blobs(cluster).await?;
    let [owner, other, _] = cluster.cast()?;
    let fault = async {
        let _harm = cluster.harm(Harm::Node(owner));
        let uploads =
            Requests { node: Some(owner), reads: Some(false), about: "/pages/", ..Requests::default() };
        let _failing =
            cluster.bucket.impairments.add(uploads, cluster.dice.pick(&[Effect::Fail, Effect::Lose]));
        for _ in 0..8 {
            commit(cluster, other, &insert(cluster, 0, 100)).await?;
            cluster.sleep(FAULT_LASTS / 10).await;
        }
        Ok(())
    };
    cluster.keep_serving(fault).await
}

/// The stall must not teach the node that six megabytes take minutes.
pub async fn an_upload_is_lost_after_a_stall(cluster: &Cluster) -> Step {
    create_blobs(cluster).await?;
    let [owner, other, _] = cluster.cast()?;
    let uploads = Requests { node: Some(owner), reads: Some(false), ..Requests::default() };
    let fault = async {
        let (small, large) = (insert(cluster, 0, 100), insert(cluster, 0, 6000));
        stall_and_lose(cluster, uploads, commit(cluster, other, &small), commit(cluster, other, &large)).await
    };
    cluster.keep_leases(cluster.keep_serving(fault)).await
}

/// The same, for the successor that has to fetch those megabytes.
pub async fn a_download_is_lost_after_a_stall(cluster: &Cluster) -> Step {
    // The others go long before, since a restart of the whole cluster would open both databases at once.
    cluster.machines().skip(1).for_each(|node| cluster.kill(node));
    cluster.sleep(secs(120)).await;
    create_blobs(cluster).await?;
    commit(cluster, 0, &insert(cluster, 0, 6000)).await?;
    commit(cluster, 0, &insert(cluster, 1, 100)).await?;
    cluster.machines().for_each(|node| cluster.kill(node));
    cluster.join(0).await;
    let [small, large] = [1, 0].map(|database| format!("SELECT sum(length(body)) FROM d{database}.blobs"));
    let downloads = Requests { reads: Some(true), ..Requests::default() };
    stall_and_lose(cluster, downloads, commit(cluster, 0, &small), commit(cluster, 0, &large)).await
}

/// The transfers of `small` take three seconds, and later one transfer of `large` is lost.
async fn stall_and_lose(
    cluster: &Cluster,
    transfers: Requests,
    small: impl Future<Output = Step>,
    large: impl Future<Output = Step>,
) -> Step {
    let impairments = &cluster.bucket.impairments;
    let stall =
        impairments.add(Requests { least_bytes: 32 << 10, ..transfers.clone() }, Effect::Delay(secs(3)));
    small.await?;
    drop(stall);
    cluster.sleep(secs(5)).await;
    let loss =
        impairments.add(Requests { least_bytes: 128 << 10, first: Some(1), ..transfers }, Effect::Lose);
    large.await?;
    (loss.hits() == 1).then_some(()).ok_or(Halt::Wrong("no transfer was large enough to lose".into()))
}

/// The time that the bucket was away must not be learnt as the pace of the link.
pub async fn the_bucket_blips_under_large_writers(cluster: &Cluster) -> Step {
    create_blobs(cluster).await?;
    let is_over = Cell::new(false);
    let write = async |database: u32| {
        let sql = || format!("DELETE FROM d{database}.blobs; {}", insert(cluster, database, 8000));
        while !is_over.get() {
            let is_ok = async { cluster.log_in(0).await?.query(&sql()).await }.await.is_ok();
            cluster.sleep(millis(if is_ok { 0 } else { 1000 })).await;
        }
    };
    let blip = async {
        cluster.sleep(millis(1500) + cluster.dice.up_to(millis(500))).await;
        let _harm = cluster.harm(Harm::Everyone);
        let _lose = cluster.bucket.impairments.add(Requests::default(), Effect::Lose);
        cluster.sleep(secs(2) + cluster.dice.up_to(secs(6))).await;
        is_over.set(true);
    };
    let fault = async {
        cluster.bucket.link.resize(Capacity { bandwidth: Some(80_000_000), ..Capacity::default() });
        join!(join_all(cluster.databases().map(write)), blip);
        cluster.sleep(ANSWERED_WITHIN).await;
        Ok(())
    };
    let served = cluster.keep_leases(cluster.keep_serving(fault)).await;
    cluster.bucket.link.resize(Capacity::default());
    served
}

/// Their heartbeats and listings are out of step, so each side learns of the other in its own order.
pub async fn nine_nodes_split_five_to_four(cluster: &Cluster) -> Step {
    cluster.warm_up().await;
    let fault = async {
        cluster.sleep(cluster.dice.up_to(secs(4))).await;
        let is_of_the_four = |node: &usize| node % 2 == 1;
        let _harms =
            Vec::from_iter(cluster.machines().filter(is_of_the_four).map(|it| cluster.harm(Harm::Links(it))));
        for from in cluster.machines() {
            cluster.machines().for_each(|to| cluster.wires.set_cut(from, to, from % 2 != to % 2));
        }
        // Slow writes draw out the time in which the four have told only part of their news.
        let news = Requests { reads: Some(false), about: "nodes/", ..Requests::default() };
        let _slow = cluster.bucket.impairments.add(news, Effect::Delay(cluster.dice.up_to(secs(1))));
        cluster.sleep(secs(33)).await;
        Ok(())
    };
    cluster.keep_serving(fault).await
}

async fn create_teller(cluster: &Cluster) -> Step {
    commit(cluster, 0, "CREATE ROLE teller LOGIN").await?;
    for database in cluster.databases() {
        commit(cluster, 0, &format!("GRANT ALL ON DATABASE d{database} TO teller")).await?;
    }
    create_blobs(cluster).await?;
    cluster.sleep(secs(8)).await;
    Ok(())
}

/// To this node the roles' owner looks just as silent as a paused one would, but rights can be revoked.
pub async fn a_revoke_reaches_a_node_that_is_cut_off(cluster: &Cluster) -> Step {
    revoke_after_a_cut(cluster, |node| cluster.set_isolated(node, true)).await
}

/// With no larger side, nobody is replaced at once. So the node could still commit what the role sends.
pub async fn a_revoke_reaches_nodes_that_are_all_cut_apart(cluster: &Cluster) -> Step {
    revoke_after_a_cut(cluster, |_| cluster.machines().for_each(|node| cluster.set_isolated(node, true)))
        .await
}

/// Each of two nodes is half of the cluster, so neither can tell from its peers that it is the one that is cut off.
pub async fn a_revoke_reaches_half_of_a_cluster(cluster: &Cluster) -> Step {
    cluster.shut_down(2).await;
    revoke_after_a_cut(cluster, |node| cluster.set_isolated(node, true)).await
}

async fn revoke_after_a_cut(cluster: &Cluster, cut: impl FnOnce(usize)) -> Step {
    create_teller(cluster).await?;
    let of_roles = cluster.owner_of("pg_access").ok_or(Halt::Astray)?;
    let elsewhere = |database| Some((database, cluster.owner(database).filter(|&node| node != of_roles)?));
    let (database, node) = cluster.databases().find_map(elsewhere).ok_or(Halt::Astray)?;
    let login = Login { user: "teller".into(), database: format!("d{database}"), ..Login::default() };
    let stream = cluster.connect(node).map_err(|_| Halt::Astray)?;
    let refused = |failure| Halt::Wrong(format!("the role cannot log in: {failure}"));
    let mut connection = Connection::open(stream, &login).await.map_err(refused)?;

    cut(node);
    commit(cluster, of_roles, "REVOKE ALL ON ALL DATABASES FROM teller").await?;
    cluster.sleep(secs(4)).await;
    match connection.query("INSERT INTO blobs VALUES ('')").await {
        Ok(_) => Err(Halt::Wrong("a revoked right was still good after 4 s".into())),
        Err(failure) if matches!(failure.code(), Some("42501" | "40001")) => Ok(()),
        // A node that is replaced closes its connections, so only the table can tell.
        Err(failure) if failure.code().is_none() => {
            cluster.machines().for_each(|node| cluster.set_isolated(node, false));
            let fails_on_a_row = format!("SELECT 1 / (count(*) = 0)::int FROM d{database}.blobs");
            commit(cluster, of_roles, &fails_on_a_row).await
        }
        Err(failure) => Err(Halt::Wrong(format!("a revoked role's write was not refused: {failure}"))),
    }
}

/// A tenant whose database is elsewhere needs nothing of that node but its own rights.
pub async fn the_owner_of_the_roles_is_paused(cluster: &Cluster) -> Step {
    create_teller(cluster).await?;
    let victim = cluster.owner_of("pg_access").ok_or(Halt::Astray)?;
    let database = cluster.databases().find(|&it| cluster.owner(it) != Some(victim)).ok_or(Halt::Astray)?;
    let login = Login { user: "teller".into(), database: format!("d{database}"), ..Login::default() };
    let stream = cluster.connect((victim + 1) % 3).map_err(|_| Halt::Astray)?;
    let refused = |failure| Halt::Wrong(format!("the role cannot log in: {failure}"));
    let mut connection = Connection::open(stream, &login).await.map_err(refused)?;

    cluster.pause(victim);
    let (end, mut longest) = (cluster.world.now() + secs(25), Duration::ZERO);
    while cluster.world.now() < end {
        let began = cluster.world.now();
        cluster
            .until(secs(30), async || connection.query("INSERT INTO blobs VALUES ('')").await.is_ok())
            .await;
        longest = longest.max(cluster.world.now() - began);
        cluster.sleep(millis(100)).await;
    }
    within(secs(1), longest)
}

impl Cluster {
    /// Fails if a node has lost its lease during `story`, when no other node would have done better.
    pub(crate) async fn keep_leases(&self, story: impl Future<Output = Step>) -> Step {
        self.keep_leases_of(&Vec::from_iter(self.machines()), story).await
    }

    pub(crate) async fn keep_leases_of(&self, nodes: &[usize], story: impl Future<Output = Step>) -> Step {
        let incarnations = || Vec::from_iter(nodes.iter().map(|&node| self.incarnation(node).ok()));
        let before = incarnations();
        story.await?;
        let after = incarnations();
        let problem = || Halt::Wrong(format!("a healthy node lost its lease: {before:?} became {after:?}"));
        (before == after).then_some(()).ok_or_else(problem)
    }

    /// Fails if a node is replaced, and then lifts its cordon while its fault lasts.
    pub(super) async fn stays_away(&self, node: usize) -> Step {
        let first = self.incarnation(node)?;
        let is_back =
            async || self.status(node).is_some_and(|it| it.incarnation != first && it.trouble.is_none());
        match self.until(FAULT_LASTS, is_back).await {
            true => Err(Halt::Wrong("a node that is still slow takes shards again".into())),
            false => Ok(()),
        }
    }
}

pub async fn create_blobs(cluster: &Cluster) -> Step {
    for database in cluster.databases() {
        commit(cluster, 0, &format!("CREATE TABLE IF NOT EXISTS d{database}.blobs (body TEXT)")).await?;
    }
    Ok(())
}

/// Retries until it commits, which must be in time.
pub async fn commit(cluster: &Cluster, node: usize, sql: &str) -> Step {
    let retries = async {
        while async { cluster.log_in(node).await?.query(sql).await }.await.is_err() {
            cluster.sleep(millis(200)).await;
        }
    };
    let late = || Halt::Wrong(format!("{sql:.40} did not commit within {ANSWERED_WITHIN:?}"));
    cluster.world.timeout(ANSWERED_WITHIN, retries).await.ok_or_else(late)
}
