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
