//! Outages and lost leases that have no cure yet. Each test is expected to fail.

use std::time::Duration;

use futures::future::LocalBoxFuture;
use sim::{Cluster, Effect, Halt, Requests, Story};

type Play = fn(&Cluster) -> LocalBoxFuture<'_, Result<(), Halt>>;

/// Plays it on the cluster of another story, with enough seeds for a bug that needs some luck.
fn holds(cluster_of: &str, play: Play) {
    let story = Story { name: "an_outage", play, ..Story::named(cluster_of).unwrap() };
    for seed in 0..40 {
        story.run(seed).result.unwrap_or_else(|failure| panic!("{failure}"));
    }
}

/// Gives two databases a table, and returns a transaction that inserts `rows` into both.
async fn payment(cluster: &Cluster, databases: [u32; 2], rows: &str) -> Result<String, Halt> {
    let create = databases.map(|it| format!("CREATE TABLE IF NOT EXISTS d{it}.paid (n BIGINT);")).concat();
    let mut client = cluster.log_in(0).await.map_err(|_| Halt::Astray)?;
    client.query(&create).await.map_err(|_| Halt::Astray)?;
    Ok(databases.map(|it| format!("INSERT INTO d{it}.paid {rows};")).concat())
}

/// No peer does better at that log's keys, so its node is not replaced, though a log elsewhere would be prompt.
/// This is what keeps databases out after a restart of every node, when a sixth of the bucket is slow.
#[test]
#[should_panic(expected = "its log stays on the slow server")]
fn known_bug_a_log_is_not_moved_off_a_slow_server() {
    holds("one_nodes_bucket_is_slow", |cluster| {
        Box::pin(async move {
            let owner = cluster.owner(0).ok_or(Halt::Astray)?;
            let incarnation = cluster.status(owner).ok_or(Halt::Astray)?.incarnation;
            let log = Requests { about: format!("/log/{incarnation}/").leak(), ..Requests::default() };
            let _slow = cluster.bucket.impairments.add(log, Effect::Delay(Duration::from_secs(11)));
            let serves = async || cluster.serves((owner + 1) % 3, 0).await;
            cluster.workload.start();
            cluster.sleep(Duration::from_secs(8)).await;
            let is_back = cluster.until(Duration::from_secs(30), serves).await;
            is_back.then_some(()).ok_or(Halt::Wrong("its log stays on the slow server".into()))
        })
    });
}

/// Only the nodes that were running have heard of the moment, and none has stored it.
#[test]
#[should_panic(expected = "now() holds a later write")]
fn known_bug_now_holds_a_later_write_after_every_node_has_restarted() {
    holds("one_nodes_bucket_is_slow", |cluster| {
        Box::pin(async move {
            let ask = async |sql: &str| async { cluster.log_in(0).await?.query(sql).await }.await;
            let insert = payment(cluster, [0, 1], "VALUES (1)").await?;
            cluster.sleep(Duration::from_secs(5)).await;
            cluster.process(0, |process| process.jump_clocks(Duration::ZERO, 8_000_000));
            let now = ask("SELECT now()").await.map_err(|_| Halt::Astray)?;
            let read_then = format!("SET bucketbound.as_of = '{}'", now[0].rows[0].text(0).unwrap());
            cluster.machines().for_each(|node| cluster.kill(node));
            cluster.join(0).await;
            cluster.until(Duration::from_secs(30), async || ask(&insert).await.is_ok()).await;
            cluster.sleep(Duration::from_secs(20)).await;
            let mut client = cluster.log_in(0).await.map_err(|_| Halt::Astray)?;
            client.query(&read_then).await.map_err(|_| Halt::Astray)?;
            let then = client.query("SELECT n FROM d0.paid").await.map_err(|_| Halt::Astray)?;
            then[0].rows.is_empty().then_some(()).ok_or(Halt::Wrong("now() holds a later write".into()))
        })
    });
}

/// Every node has stalled, and for 16 s after the bucket is back that keeps them from judging the one that still has.
#[test]
#[should_panic(expected = "the stuck owner outlasted the outage by 20 s")]
fn known_bug_an_owner_that_stays_stuck_after_an_outage_is_replaced_late() {
    holds("a_node_that_is_cut_off_seals_no_term", |cluster| {
        Box::pin(async move {
            let owner = cluster.owner(0).ok_or(Halt::Astray)?;
            cluster.workload.start();
            let failing = cluster.bucket.impairments.add(Requests::default(), Effect::Fail);
            cluster.bucket.set_conflicting(owner, true);
            cluster.sleep(Duration::from_secs(10)).await;
            drop(failing);
            let serves = async || cluster.serves((owner + 1) % 5, 0).await;
            let is_back = cluster.until(Duration::from_secs(20), serves).await;
            is_back.then_some(()).ok_or(Halt::Wrong("the stuck owner outlasted the outage by 20 s".into()))
        })
    });
}

/// The bucket has little to spare, and the node comes to make more handovers at once than it can carry.
#[test]
#[should_panic(expected = "a drain paused a database for 2 s, though not for 3")]
fn known_bug_a_drain_on_a_weak_bucket_pauses_databases_for_over_2_seconds() {
    let prepare = |setup: &mut sim::Setup| {
        (Story::named("an_owner_is_killed").unwrap().prepare)(setup);
        (setup.running, setup.shape.nodes, setup.shape.databases, setup.work_is_free) = (2, 2, 200, true);
        setup.shape.probe_interval = Duration::from_secs(1000);
    };
    let story = Story { name: "an_outage", prepare, play: |cluster| Box::pin(drain(cluster)) };
    for seed in 0..60 {
        story.run(seed).result.unwrap_or_else(|failure| panic!("{failure}"));
    }
}

async fn drain(cluster: &Cluster) -> Result<(), Halt> {
    use futures::future::{join, join_all};
    join_all(cluster.databases().map(|it| cluster.serves(0, it))).await;
    let leaving = Vec::from_iter(cluster.databases().filter(|&it| cluster.owner(it) == Some(1)));
    cluster.bucket.limit_rate(300);
    let longest_pause = async |&database: &u32| {
        let mut longest = Duration::ZERO;
        while cluster.owner(database) != Some(0) {
            cluster.sleep(Duration::from_millis(300)).await;
            let began = cluster.world.now();
            cluster.until(Duration::from_secs(30), async || cluster.serves(0, database).await).await;
            longest = longest.max(cluster.world.now() - began);
        }
        longest
    };
    let (pauses, ()) = join(join_all(leaving.iter().map(longest_pause)), cluster.shut_down(1)).await;
    match pauses.into_iter().max().unwrap_or_default().as_secs() {
        0..2 => Ok(()),
        2 => Err(Halt::Wrong("a drain paused a database for 2 s, though not for 3".into())),
        seconds => Err(Halt::Wrong(format!("a drain paused a database for {seconds} s"))),
    }
}
