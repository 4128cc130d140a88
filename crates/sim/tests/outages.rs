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
