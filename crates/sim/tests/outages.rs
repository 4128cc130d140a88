//! Outages and lost leases that have no cure yet. Each test is expected to fail.

use std::time::Duration;

use futures::future::LocalBoxFuture;
use sim::{Cluster, Effect, Halt, Requests, Story};

type Play = fn(&Cluster) -> LocalBoxFuture<'_, Result<(), Halt>>;

/// Plays it on the cluster of another story.
fn holds(cluster_of: &str, play: Play) {
    let story = Story { name: "an_outage", play, ..Story::named(cluster_of).unwrap() };
    story.run(0).result.unwrap_or_else(|failure| panic!("{failure}"));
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
