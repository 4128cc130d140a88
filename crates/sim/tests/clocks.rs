//! How nodes keep and compare time. Each `known_bug_` test is expected to fail.

use std::time::Duration;

use futures::future::LocalBoxFuture;
use sim::{Cluster, Halt, Harm, Point, Story, Verb};

type Play = fn(&Cluster) -> LocalBoxFuture<'_, Result<(), Halt>>;

const SECOND: Duration = Duration::from_secs(1);

/// Plays it on the cluster of another story, with enough seeds for a bug that needs some luck.
fn holds(cluster_of: &str, play: Play) {
    holds_for(10, cluster_of, play);
}

fn holds_for(seeds: u64, cluster_of: &str, play: Play) {
    let story = Story { name: "a_clock_bug", play, ..Story::named(cluster_of).unwrap() };
    for seed in 0..seeds {
        story.run(seed).result.unwrap_or_else(|failure| panic!("{failure}"));
    }
}

#[test]
#[should_panic(expected = "time marks have piled up")]
fn known_bug_time_marks_pile_up_while_nothing_can_be_deleted() {
    holds("now_outlives_every_node", |cluster| {
        Box::pin(async move {
            let _deletes = cluster.traps.stall(Point::before(Verb::Delete, "nodes/-time-"));
            let mut client = cluster.log_in(0).await.map_err(|_| Halt::Astray)?;
            for _ in 0..200 {
                let _ = client.query("SELECT now()").await;
            }
            let marks = cluster.bucket.keys("nodes/-time-").len();
            (marks < 100).then_some(()).ok_or(Halt::Wrong(format!("{marks} time marks have piled up")))
        })
    });
}

#[test]
#[should_panic(expected = "was out for 30 s")]
fn known_bug_a_new_node_waits_for_a_slow_clock_at_the_bucket() {
    holds("one_of_a_pair_vanishes_while_the_buckets_clock_is_slow", |cluster| {
        Box::pin(async move {
            cluster.bucket.set_clock(0, 5);
            cluster.sleep(30 * SECOND).await;
            cluster.until(5 * SECOND, async || cluster.serves(0, 0).await).await;
            let owner = cluster.owner(0).ok_or(Halt::Astray)?;
            let (other, _harms) = (1 - owner, [0, 1].map(|node| cluster.harm(Harm::Node(node))));
            cluster.pause(owner);
            cluster.kill(other);
            cluster.join(other).await;
            let is_back = cluster.until(30 * SECOND, async || cluster.serves(other, 0).await).await;
            is_back.then_some(()).ok_or(Halt::Wrong("its database was out for 30 s".into()))
        })
    });
}

/// In about one seed of twelve, the survivor is lost as the calm begins, and the other comes back as a new incarnation.
#[test]
#[should_panic(expected = "did not serve")]
fn known_bug_a_slow_clock_at_the_bucket_outlasts_the_calm() {
    const STORY: &str = "one_of_a_pair_vanishes_while_the_buckets_clock_is_slow";
    let mut story = Story::named(STORY).unwrap();
    story.play = |cluster| {
        Box::pin(async move {
            (Story::named(STORY).unwrap().play)(cluster).await?;
            cluster.bucket.set_clock(0, 5);
            Ok(())
        })
    };
    (0..200).for_each(|seed| _ = story.run(seed).result.unwrap_or_else(|failure| panic!("{failure}")));
}

/// The bucket's clock stands still and then catches up, which seems to bear the racing clock out.
#[test]
fn a_racing_clock_is_not_believed_when_the_buckets_leaps() {
    holds("a_racing_clock_takes_no_slow_link_for_a_freeze", |cluster| {
        Box::pin(async move {
            cluster.bucket.stop_clock();
            cluster.sleep(40 * SECOND).await;
            let healthy = || [1, 2].map(|node| cluster.status(node).map(|it| it.incarnation));
            let (before, _harm) = (healthy(), cluster.harm(Harm::Node(0)));
            cluster.wires.set_lag(0, Duration::from_millis(35));
            cluster.process(0, |process| process.set_clock_speed(450));
            cluster.sleep(3 * SECOND).await;
            for _ in 0..300 {
                // Stopping it afresh sets it right.
                cluster.bucket.stop_clock();
                cluster.sleep(SECOND / 10).await;
            }
            cluster.process(0, |process| process.set_clock_speed(100));
            cluster.wires.set_lag(0, Duration::ZERO);
            (healthy() == before).then_some(()).ok_or(Halt::Wrong("a healthy node was replaced".into()))
        })
    });
}

/// The time then stands still too, on every node at the same microsecond.
#[test]
fn transactions_have_numbers_of_their_own_while_the_buckets_clock_is_stopped() {
    holds("now_outlives_every_node", |cluster| {
        Box::pin(async move {
            cluster.bucket.stop_clock();
            cluster.sleep(20 * SECOND).await;
            let mut given = std::collections::BTreeSet::new();
            for node in [0, 1] {
                let mut client = cluster.log_in(node).await.map_err(|_| Halt::Astray)?;
                for _ in 0..5 {
                    let number = client.query("SELECT txid_current()").await.map_err(|_| Halt::Astray)?;
                    if !given.insert(format!("{number:?}")) {
                        return Err(Halt::Wrong(format!("two transactions have {number:?}")));
                    }
                }
            }
            Ok(())
        })
    });
}

#[test]
fn a_racing_clock_does_not_flood_a_bucket_of_100_requests_a_second() {
    const STORY: &str = "a_clock_races_over_a_scarce_bucket";
    holds_for(200, STORY, |cluster| {
        Box::pin(async move {
            let squeeze = async {
                loop {
                    cluster.sleep(SECOND / 2).await;
                    cluster.bucket.limit_rate(100);
                }
            };
            tokio::select! {
                biased;
                played = (Story::named(STORY).unwrap().play)(cluster) => played,
                never = squeeze => never,
            }
        })
    });
}
