//! Trouble in one place that lasts, and work elsewhere that has no need to wait for it.

use futures::future::{join_all, try_join_all};
use lab::bucket::Capacity;
use node::NodeId;

use super::{Step, chains::within, gray::create_blobs, observers::expect_within, staging::insert};
use crate::{Cluster, Effect, Halt, Impaired, Requests, Verb, millis, run::tidy, secs};

fn throttle_heartbeats(cluster: &Cluster) -> Impaired {
    let reads = cluster.dice.pick(&[None, Some(true), Some(false)]);
    cluster.bucket.impairments.add(Requests { about: "nodes/", reads, ..Requests::default() }, Effect::Fail)
}

async fn succeeds(cluster: &Cluster, node: usize, sql: &str) -> bool {
    let query = async { cluster.log_in(node).await?.query(sql).await };
    matches!(cluster.world.timeout(secs(5), query).await, Some(Ok(_)))
}

/// Nodes go on committing, so they must learn the bucket's time from something else.
pub async fn time_goes_on_while_the_heartbeats_are_throttled(cluster: &Cluster) -> Step {
    time_goes_on(cluster, || throttle_heartbeats(cluster)).await
}

/// Whatever else fails, a node that commits has answers to its writes. A proxy may date those by a clock of its own.
pub async fn time_goes_on_while_every_listing_fails(cluster: &Cluster) -> Step {
    let Cluster { dice, bucket, .. } = cluster;
    bucket.set_proxy_lead(dice.pick(&[0, 0, -86_400, 86_400]));
    cluster.sleep(secs(10)).await;
    let listings = Requests { verb: Some(Verb::List), ..Requests::default() };
    let trials = dice.chance(0.5).then(|| Requests { about: "/probe/", ..Requests::default() });
    let effect = dice.pick(&[Effect::Fail, Effect::Lose]);
    let impair = |requests| bucket.impairments.add(requests, effect);
    time_goes_on(cluster, || (impair(listings), trials.map(impair))).await
}

/// For two seconds, its answers pass a proxy whose clock is ten minutes fast.
pub async fn a_wrong_date_comes_while_every_listing_fails(cluster: &Cluster) -> Step {
    let listings = Requests { verb: Some(Verb::List), ..Requests::default() };
    let proxy = async {
        cluster.sleep(secs(20)).await;
        cluster.bucket.set_proxy_lead(600);
        cluster.sleep(secs(2)).await;
        cluster.bucket.set_proxy_lead(0);
    };
    let begin_fault = || cluster.bucket.impairments.add(listings, Effect::Fail);
    futures::future::join(time_goes_on(cluster, begin_fault), proxy).await.0
}

async fn time_goes_on<T>(cluster: &Cluster, begin_fault: impl FnOnce() -> T) -> Step {
    let create = "CREATE TABLE d0.stamps (at timestamptz DEFAULT now())";
    succeeds(cluster, 0, create).await.then_some(()).ok_or(Halt::Astray)?;
    let _fault = begin_fault();
    for turn in 0..12 {
        cluster.sleep(secs(3)).await;
        let insert = "INSERT INTO d0.stamps DEFAULT VALUES RETURNING extract(epoch FROM at)::bigint";
        let sent_at = cluster.world.wall_micros() / 1_000_000;
        let answers = async { cluster.log_in(turn % 3).await?.query(insert).await }.await;
        let stored = answers.ok().and_then(|it| it[0].rows[0].integer(0)).ok_or(Halt::Astray)?;
        if !(sent_at - 2..sent_at + 60).contains(&stored) {
            return Err(Halt::Wrong(format!("now() was {} s behind", sent_at - stored)));
        }
    }
    Ok(())
}

/// Their leases name nodes that went before any of these had joined, and so might pass for newcomers.
pub async fn idle_databases_open_while_the_heartbeats_are_throttled(cluster: &Cluster) -> Step {
    cluster.sleep(secs(3)).await;
    for _ in 0..2 {
        cluster.machines().for_each(|node| cluster.kill(node));
        join_all(cluster.machines().map(|node| cluster.join(node))).await;
        tidy(cluster).await.map_err(|_| Halt::Astray)?;
        cluster.sleep(secs(2)).await;
    }
    let closed = Vec::from_iter(cluster.databases().filter(|&it| cluster.owner(it).is_none()));
    closed.first().ok_or(Halt::Astray)?;
    let _throttle = throttle_heartbeats(cluster);
    let open = async |database| {
        expect_within(cluster, secs(5), "a first write", async || cluster.serves(0, database).await).await
    };
    try_join_all(closed.into_iter().map(open)).await.map(drop)
}

/// It is replaced, and then stays on standby with its heartbeat going, for as long as the cut lasts.
pub async fn nothing_waits_for_a_node_that_stays_cut_off(cluster: &Cluster) -> Step {
    cluster.sleep(secs(4)).await;
    let [_, other, cut] = cluster.cast()?;
    let mut holder = cluster.log_in_to(cut, "d0").await.map_err(|_| Halt::Astray)?;
    holder.query("SELECT pg_advisory_lock(1)").await.map_err(|_| Halt::Astray)?;
    cluster.set_isolated(cut, true);
    cluster.sleep(secs(15)).await;
    let (database, sql) = cluster.dice.pick(&[
        ("d0", "SELECT pg_advisory_lock(1)"),
        ("postgres", "LISTEN paid"),
        ("postgres", "SELECT pg_create_logical_replication_slot('fleet', 'pgoutput')"),
    ]);
    let mut session = cluster.log_in_to(other, database).await.map_err(|_| Halt::Astray)?;
    match cluster.world.timeout(secs(10), session.query(sql)).await {
        Some(Ok(_)) => {}
        ended => return Err(Halt::Wrong(format!("{sql} ended with {ended:?}"))),
    }
    if !sql.starts_with("LISTEN") {
        return Ok(());
    }
    // Once the node is back, it takes databases again, and the listener must hear those too.
    cluster.set_isolated(cut, false);
    cluster.workload.start();
    cluster.sleep(secs(15)).await;
    for database in cluster.databases() {
        let mut sender = cluster.log_in_to(other, &format!("d{database}")).await.map_err(|_| Halt::Astray)?;
        sender.query("NOTIFY paid").await.map_err(|_| Halt::Astray)?;
    }
    cluster.sleep(secs(3)).await;
    let heard = session.query("SELECT").await.map(|_| session.notifications.len());
    let has_all = heard.as_ref().is_ok_and(|&heard| heard == cluster.databases().len());
    has_all.then_some(()).ok_or_else(|| Halt::Wrong(format!("the listener heard {heard:?}")))
}

/// Databases 0 and 3 are in one group, whose home comes back while a write to the second is crossing a narrow link.
pub async fn a_handover_does_not_wait_for_a_neighbours_upload(cluster: &Cluster) -> Step {
    create_blobs(cluster).await?;
    let [home, other, _] = cluster.cast()?;
    let id = cluster.status(home).and_then(|it| NodeId::parse(&it.id)).ok_or(Halt::Astray)?;
    cluster.shut_down(home).await;
    cluster.commit(other).await?;
    cluster.bucket.link.resize(Capacity { bandwidth: Some(150_000), ..Capacity::default() });
    let load = async {
        // It may come before the handover, or in the middle of it.
        cluster.sleep(secs(2) + cluster.dice.up_to(secs(4))).await;
        cluster.log_in(other).await?.query(&insert(cluster, 3, 3000)).await
    };
    let read = async {
        cluster.start_as(home, id);
        loop {
            let began = cluster.world.now();
            cluster.await_service(other).await.ok();
            within(millis(3500), cluster.world.now() - began)?;
            cluster.sleep(millis(100)).await;
        }
    };
    let played = tokio::select! {
        biased;
        failed = read => failed,
        loaded = load => loaded.map(drop).map_err(|failure| Halt::Wrong(format!("the load ended with {failure}"))),
    };
    cluster.bucket.link.resize(Capacity::default());
    played
}

/// The same group's node leaves, and each upload begins before the last has ended.
pub async fn a_leaving_node_stops_no_neighbour_of_a_load(cluster: &Cluster) -> Step {
    create_blobs(cluster).await?;
    let [home, other, _] = cluster.cast()?;
    let uploads = Requests { node: Some(home), least_bytes: 256 << 10, ..Requests::default() };
    let _narrow = cluster.bucket.impairments.add(uploads, Effect::Crawl(150_000));
    let load = async |loader: u64| {
        cluster.sleep(secs(loader)).await;
        while cluster.owner(3) == Some(home) {
            let _ = async { cluster.log_in(other).await?.query(&insert(cluster, 3, 900)).await }.await;
            cluster.sleep(millis(10)).await;
        }
    };
    let leave = async {
        cluster.sleep(secs(2) + cluster.dice.up_to(secs(4))).await;
        cluster.shut_down(home).await;
        cluster.sleep(secs(4)).await;
    };
    let read = async {
        loop {
            let began = cluster.world.now();
            cluster.await_service(other).await.ok();
            within(millis(3500), cluster.world.now() - began)?;
            cluster.sleep(millis(100)).await;
        }
    };
    tokio::select! {
        biased;
        failed = read => failed,
        _ = futures::future::join(leave, join_all((0..6).map(load))) => Ok(()),
    }
}

/// Each snapshot takes longer than a handover may at first stop its group.
pub async fn a_group_moves_though_its_manifests_are_slow(cluster: &Cluster) -> Step {
    cluster.sleep(secs(3)).await;
    let [home, other, _] = cluster.cast()?;
    let id = cluster.status(home).and_then(|it| NodeId::parse(&it.id)).ok_or(Halt::Astray)?;
    cluster.shut_down(home).await;
    cluster.commit(other).await?;
    let manifests = Requests { about: "/history/", reads: Some(false), ..Requests::default() };
    let _slow = cluster.bucket.impairments.add(manifests, Effect::Delay(millis(2500)));
    cluster.start_as(home, id);
    let has_moved = async || cluster.serves(other, 0).await && cluster.owner(0) == Some(home);
    expect_within(cluster, secs(90), "the group's return", has_moved).await
}
