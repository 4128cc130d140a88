//! Outages and lost leases that have no cure yet. Each test is expected to fail.

use std::{ops::ControlFlow, thread, time::Duration};

use futures::future::LocalBoxFuture;
use sim::{Cluster, Effect, Halt, Harm, Requests, Story};

type Play = fn(&Cluster) -> LocalBoxFuture<'_, Result<(), Halt>>;

/// Plays it on the cluster of another story, with enough seeds for a bug that needs some luck.
fn holds(cluster_of: &str, play: Play) {
    let story = Story { name: "an_outage", play, ..Story::named(cluster_of).unwrap() };
    for seed in 0..40 {
        story.run(seed).result.unwrap_or_else(|failure| panic!("{failure}"));
    }
}

/// For a bug that needs much luck. It stops at the first failure.
fn holds_in_a_sweep(story: Story, seeds: u64) {
    let mut first = None;
    story.sweep(0..seeds, thread::available_parallelism().map_or(1, usize::from), |report| {
        let Err(failure) = report.result else { return ControlFlow::Continue(()) };
        first.get_or_insert(format!("seed {}: {failure}", report.seed));
        ControlFlow::Break(())
    });
    assert_eq!(first, None);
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

/// As a virtual machine can be. It cannot tell that it was paused, and its pauses hardly show as silence.
/// So it is left to its lease, which one late heartbeat renews.
#[test]
#[should_panic(expected = "the frozen owner kept its databases for 20 s")]
fn known_bug_a_node_that_keeps_freezing_with_its_clock_is_replaced_late() {
    let play: Play = |cluster| {
        Box::pin(async move {
            cluster.sleep(cluster.dice.up_to(Duration::from_secs(4))).await;
            let owner = cluster.owner(0).ok_or(Halt::Astray)?;
            let freeze = async {
                let _harm = cluster.harm(Harm::Node(owner));
                for _ in 0..20 {
                    cluster.process(owner, |process| process.set_clock_speed(0));
                    cluster.pause(owner);
                    cluster.sleep(Duration::from_millis(1200)).await;
                    cluster.process(owner, |process| process.set_clock_speed(100));
                    cluster.wake(owner);
                    cluster.sleep(Duration::from_millis(80)).await;
                }
                Ok(())
            };
            cluster.keep_serving(freeze).await.map_err(|halt| match halt {
                Halt::Wrong(_) => Halt::Wrong("the frozen owner kept its databases for 20 s".into()),
                astray => astray,
            })
        })
    };
    holds_in_a_sweep(Story { play, ..Story::named("half_of_the_nodes_stutter").unwrap() }, 1000);
}

/// About one seed in a thousand shows it.
#[test]
#[should_panic(expected = "and may take 500ms")]
fn known_bug_a_chain_can_end_late_after_a_stall_of_the_bucket() {
    holds_in_a_sweep(Story::named("connections_are_reset_under_a_chain").unwrap(), 30_000);
}
