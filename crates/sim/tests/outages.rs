//! Outages and lost leases that have no cure yet. Each test is expected to fail.

use std::time::Duration;

use futures::{
    future::{LocalBoxFuture, join_all},
    join,
};
use sim::{Cluster, Effect, Halt, Point, Requests, Story, Verb};

type Play = fn(&Cluster) -> LocalBoxFuture<'_, Result<(), Halt>>;

/// Plays it on the cluster of another story, with enough seeds for a bug that needs some luck.
fn holds(cluster_of: &str, play: Play) {
    let story = Story { name: "an_outage", play, ..Story::named(cluster_of).unwrap() };
    for seed in 0..40 {
        story.run(seed).result.unwrap_or_else(|failure| panic!("{failure}"));
    }
}

/// Fails with `problem` unless every database serves through `healthy` in time, while `sick` nodes run for a tenth
/// of a second in every nine.
async fn outlast_stutters(
    cluster: &Cluster,
    sick: &[usize],
    healthy: usize,
    problem: &str,
) -> Result<(), Halt> {
    let stutter = async {
        for _ in 0..6 {
            sick.iter().for_each(|&node| cluster.pause(node));
            cluster.sleep(Duration::from_secs(9)).await;
            sick.iter().for_each(|&node| cluster.wake(node));
            cluster.sleep(Duration::from_millis(100)).await;
        }
    };
    let is_back =
        |it| cluster.until(Duration::from_secs(30), async move || cluster.serves(healthy, it).await);
    let ((), are_back) = join!(stutter, join_all(cluster.databases().map(is_back)));
    are_back.iter().all(|&it| it).then_some(()).ok_or(Halt::Wrong(problem.into()))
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

/// A pair has no third node to ask, and takes the first refusal for a crash.
#[test]
#[should_panic(expected = "one refusal cost a healthy node its lease")]
fn known_bug_a_firewall_that_comes_between_a_pair_costs_one_lease() {
    holds("one_of_two_nodes_cannot_dial_the_other", |cluster| {
        Box::pin(async move {
            let incarnation = || cluster.status(1).map(|status| status.incarnation);
            let before = incarnation();
            cluster.wires.set_rejected(0, 1, true);
            cluster.wires.reset(0, 1);
            cluster.sleep(Duration::from_secs(5)).await;
            let problem = Halt::Wrong("one refusal cost a healthy node its lease".into());
            (incarnation() == before).then_some(()).ok_or(problem)
        })
    });
}

/// An overload that starves a third of the nodes at a time has replaced the first before it reaches the rest.
#[test]
#[should_panic(expected = "an overloaded bucket cost a healthy node its lease")]
fn known_bug_an_overload_that_moves_from_node_to_node_costs_leases() {
    holds("the_bucket_is_slow_for_most_nodes", |cluster| {
        Box::pin(async move {
            let incarnation = |node| cluster.status(node).map(|status| status.incarnation);
            let before = Vec::from_iter(cluster.machines().map(incarnation));
            cluster.workload.start();
            for first in cluster.machines().step_by(3) {
                let starve = |node| {
                    let requests = Requests { node: Some(node), ..Requests::default() };
                    cluster.bucket.impairments.add(requests, Effect::Delay(Duration::from_secs(2)))
                };
                let _starved = Vec::from_iter((first..first + 3).map(starve));
                cluster.sleep(Duration::from_secs(15)).await;
            }
            let problem = Halt::Wrong("an overloaded bucket cost a healthy node its lease".into());
            cluster.machines().map(incarnation).eq(before).then_some(()).ok_or(problem)
        })
    });
}

/// A silent node is given up on the word of over half of the cluster.
#[test]
#[should_panic(expected = "two stuttering nodes keep their databases")]
fn known_bug_half_of_the_nodes_stutter_and_none_is_replaced() {
    holds("the_bucket_is_erratic_for_four_nodes", |cluster| {
        Box::pin(async move {
            let owner = cluster.owner(0).ok_or(Halt::Astray)?;
            let problem = "two stuttering nodes keep their databases";
            outlast_stutters(cluster, &[owner, (owner + 1) % 4], (owner + 2) % 4, problem).await
        })
    });
}

/// A node that is leaving is cordoned, and a cordoned node's silence is not judged.
#[test]
#[should_panic(expected = "a stuttering node that is leaving keeps its databases")]
fn known_bug_a_node_that_stutters_while_it_leaves_is_not_replaced() {
    holds("one_nodes_bucket_is_slow", |cluster| {
        Box::pin(async move {
            let owner = cluster.owner(0).ok_or(Halt::Astray)?;
            cluster.workload.start();
            cluster.sleep(Duration::from_secs(1)).await;
            let stutters = async {
                cluster.sleep(Duration::from_millis(100)).await;
                let problem = "a stuttering node that is leaving keeps its databases";
                outlast_stutters(cluster, &[owner], (owner + 1) % 3, problem).await
            };
            join!(cluster.shut_down(owner), stutters).1
        })
    });
}

/// A handover waits for its shard to settle, and so for the next sequencer, before it spends its own half second.
#[test]
#[should_panic(expected = "a bystander was stalled for over a second")]
fn known_bug_a_handover_adds_to_the_stall_for_a_lost_sequencer() {
    holds("a_node_that_is_cut_off_seals_no_term", |cluster| {
        Box::pin(async move {
            // There is no sequencer until something has crossed databases.
            payment(cluster, [0, 1], "").await?;
            let statuses = Vec::from_iter(cluster.machines().filter_map(|node| cluster.status(node)));
            let (_, life) = statuses.iter().filter_map(|it| it.term.clone()).max().ok_or(Halt::Astray)?;
            let sequencer = statuses.iter().position(|it| it.incarnation == life).ok_or(Halt::Astray)?;
            let owned_outside = |nodes: &[usize]| {
                let mut owners = cluster.databases().filter_map(|it| Some((it, cluster.owner(it)?)));
                owners.find(|(_, owner)| !nodes.contains(owner)).ok_or(Halt::Astray)
            };
            let (near, giver) = owned_outside(&[sequencer])?;
            let (far, gateway) = owned_outside(&[sequencer, giver])?;
            let sql = payment(cluster, [near, far], "VALUES (1)").await?;
            let pays = async || async { cluster.log_in(gateway).await?.query(&sql).await }.await.is_ok();
            let is_stalled = async |_| {
                let mut longest = Duration::ZERO;
                for _ in 0..20 {
                    let began = cluster.world.now();
                    cluster.until(Duration::from_secs(30), pays).await;
                    longest = longest.max(cluster.world.now() - began);
                }
                longest > Duration::from_secs(1)
            };
            let faults = async {
                cluster.sleep(Duration::from_secs(1)).await;
                cluster.pause(sequencer);
                cluster.shut_down(giver).await;
            };
            let (stalled, ()) = join!(join_all((0..4).map(is_stalled)), faults);
            let problem = Halt::Wrong("a bystander was stalled for over a second".into());
            (!stalled.contains(&true)).then_some(()).ok_or(problem)
        })
    });
}

/// Its coordinator runs it again after an abort, but not after a late vote, and its gateway has stopped trying by then.
#[test]
#[should_panic(expected = "a slow payment was refused after more than 5 s")]
fn known_bug_a_slow_payment_whose_vote_is_late_is_refused_late() {
    holds("one_nodes_bucket_is_slow", |cluster| {
        Box::pin(async move {
            let far =
                cluster.databases().find(|&it| cluster.owner(it) != cluster.owner(0)).ok_or(Halt::Astray)?;
            let sql = payment(cluster, [0, far], "SELECT count(*) FROM generate_series(1, 200000)").await?;
            let mut client = cluster.log_in(0).await.map_err(|_| Halt::Astray)?;
            cluster.sleep(Duration::from_secs(2)).await;
            for node in cluster.machines() {
                cluster.process(node, |process| process.set_long_work(Duration::from_secs(6)));
            }
            let began = cluster.world.now();
            let pay = async {
                client.query(&sql).await.is_ok() || cluster.world.now() - began <= Duration::from_secs(5)
            };
            let pause = async {
                cluster.sleep(Duration::from_secs(5)).await;
                let prepares = cluster.traps.stall(Point::before(Verb::Create, "/log/"));
                cluster.world.timeout(Duration::from_secs(30), prepares.sprung()).await;
                cluster.sleep(Duration::from_secs(1)).await;
            };
            let problem = Halt::Wrong("a slow payment was refused after more than 5 s".into());
            join!(pay, pause).0.then_some(()).ok_or(problem)
        })
    });
}

/// The entry that keeps the value is still on its way to the bucket when its client is refused.
#[test]
#[should_panic(expected = "a setval took effect after its 40001")]
fn known_bug_a_setval_lands_after_its_refusal() {
    holds("one_nodes_bucket_is_slow", |cluster| {
        Box::pin(async move {
            let mut client = cluster.log_in_to(0, "d0").await.map_err(|_| Halt::Astray)?;
            client.query("CREATE SEQUENCE s").await.map_err(|_| Halt::Astray)?;
            let entry = cluster.traps.stall(Point::before(Verb::Create, "/log/"));
            let set = client.query("BEGIN; SELECT setval('s', 100); ROLLBACK").await;
            drop(entry);
            cluster.sleep(Duration::from_secs(5)).await;
            let drawn = client.query("ROLLBACK; SELECT nextval('s')").await.map_err(|_| Halt::Astray)?;
            let has_landed = drawn[1].rows[0].integer(0) > Some(100);
            match has_landed && set.is_err_and(|failure| failure.code() == Some("40001")) {
                true => Err(Halt::Wrong("a setval took effect after its 40001".into())),
                false => Ok(()),
            }
        })
    });
}
