//! Faults that no replacement of a node cures: a part of the bucket that answers nobody, and work that swamps any owner.
//! Each `known_bug_` test is expected to fail.

use std::time::Duration;

use futures::future::{LocalBoxFuture, join, join_all, try_join, try_join_all};
use sim::{Cluster, Effect, Halt, Requests, Story};

type Play = fn(&Cluster) -> LocalBoxFuture<'_, Result<(), Halt>>;

const SECOND: Duration = Duration::from_secs(1);

/// Plays it on the cluster of another story.
fn holds(cluster_of: &str, play: Play) {
    let story = Story { name: "an_outage", play, ..Story::named(cluster_of).unwrap() };
    let reaches_its_end = |&seed: &u64| {
        let report = story.run(seed);
        report.result.unwrap_or_else(|failure| panic!("seed {seed}: {failure}"));
        !report.went_astray
    };
    assert!((0..10).filter(reaches_its_end).count() > 0, "every seed went astray");
}

fn expect(holds: bool, otherwise: &str) -> Result<(), Halt> {
    holds.then_some(()).ok_or(Halt::Wrong(otherwise.into()))
}

async fn serves_within(cluster: &Cluster, seconds: u32, node: usize) -> Result<(), Halt> {
    let serves = cluster.until(seconds * SECOND, async || cluster.serves(node, 0).await).await;
    expect(serves, &format!("the database was out for over {seconds} s"))
}

/// Kills the owner of database 0 just after a commit, and makes all requests about a part of the keys fail.
/// Returns another node, and the fault.
async fn kill_owner(cluster: &Cluster, part: fn(String) -> String) -> Result<(usize, impl Sized), Halt> {
    cluster.sleep(4 * SECOND).await;
    serves_within(cluster, 5, 0).await?;
    let owner = cluster.owner(0).ok_or(Halt::Astray)?;
    let about = part(cluster.status(owner).ok_or(Halt::Astray)?.incarnation).leak();
    let effect = cluster.dice.pick(&[Effect::Fail, Effect::Lose]);
    let fault = cluster.bucket.impairments.add(Requests { about, ..Requests::default() }, effect);
    cluster.kill(owner);
    Ok(((owner + 1) % 3, fault))
}

fn its_log(incarnation: String) -> String {
    format!("/log/{incarnation}")
}

/// The last commit is on that server alone, so any answer could be stale.
#[test]
fn a_database_waits_for_the_server_of_its_log_and_no_longer() {
    holds("an_owner_is_killed", |cluster| {
        Box::pin(async move {
            let (other, fault) = kill_owner(cluster, its_log).await?;
            expect(serves_within(cluster, 60, other).await.is_err(), "it was served without its log")?;
            drop(fault);
            serves_within(cluster, 20, other).await
        })
    });
}

#[test]
#[should_panic(expected = "the database was out for over 30 s")]
fn known_bug_a_log_on_a_dead_server_keeps_its_databases_out() {
    holds("an_owner_is_killed", |cluster| {
        Box::pin(async move {
            let (other, _fault) = kill_owner(cluster, its_log).await?;
            serves_within(cluster, 30, other).await
        })
    });
}

#[test]
fn survivors_take_over_while_heartbeats_are_refused() {
    holds("an_owner_is_killed", |cluster| {
        Box::pin(async move {
            let (other, _fault) = kill_owner(cluster, |_| "nodes/".into()).await?;
            serves_within(cluster, 20, other).await
        })
    });
}

#[test]
#[should_panic(expected = "the database was out for over 30 s")]
fn known_bug_no_node_joins_while_heartbeats_are_refused() {
    holds("an_owner_is_killed", |cluster| {
        Box::pin(async move {
            let (other, _fault) = kill_owner(cluster, |_| "nodes/".into()).await?;
            cluster.machines().for_each(|node| cluster.kill(node));
            let joins = join_all(cluster.machines().map(|node| cluster.join(node)));
            join(cluster.world.timeout(30 * SECOND, joins), serves_within(cluster, 30, other)).await.1
        })
    });
}

#[test]
#[should_panic(expected = "nobody told the time")]
fn known_bug_no_time_is_told_while_heartbeats_are_refused() {
    holds("an_owner_is_killed", |cluster| {
        Box::pin(async move {
            let _fault = cluster
                .bucket
                .impairments
                .add(Requests { about: "nodes/", ..Requests::default() }, Effect::Fail);
            let tells = async || async { cluster.log_in(0).await?.query("SELECT now()").await }.await.is_ok();
            expect(cluster.until(30 * SECOND, tells).await, "nobody told the time")
        })
    });
}

/// Its own work leaves it a twelfth of its time, so it is not replaced.
async fn swamp_owner(cluster: &Cluster, lasts: Duration) -> Result<(), Halt> {
    let mut process = None;
    cluster.process(cluster.owner(0).ok_or(Halt::Astray)?, |it| process = Some(it.clone()));
    let (process, ends) = (process.ok_or(Halt::Astray)?, cluster.world.now() + lasts);
    while cluster.world.now() < ends {
        process.toil(SECOND * 11 / 100).await;
        cluster.sleep(SECOND / 100).await;
    }
    Ok(())
}

/// That goes for its own clients too.
#[test]
fn a_swamped_owner_commits_writes_and_payments_within_twenty_seconds() {
    holds("one_database_swamps_its_owner", |cluster| {
        Box::pin(async move {
            cluster.sleep(4 * SECOND).await;
            cluster.keep_serving(swamp_owner(cluster, 45 * SECOND)).await
        })
    });
}

#[test]
fn a_swamped_owner_answers_or_refuses_within_five_seconds() {
    holds("one_database_swamps_its_owner", |cluster| {
        Box::pin(async move {
            cluster.sleep(4 * SECOND).await;
            let ends = cluster.world.now() + 30 * SECOND;
            let read = async |client: usize| {
                let mut connection = cluster.log_in_to(client % 4, "d0").await.map_err(|_| Halt::Astray)?;
                let mut answered_at = cluster.world.now();
                while cluster.world.now() < ends {
                    let reply =
                        cluster.world.timeout(5 * SECOND, connection.query("SELECT 1 FROM lists LIMIT 1"));
                    let (reply, ()) = join(reply, cluster.sleep(SECOND * 3 / 10)).await;
                    if reply.ok_or(Halt::Wrong("a read had no reply in 5 s".into()))?.is_ok() {
                        answered_at = cluster.world.now();
                    }
                    expect(cluster.world.now() - answered_at < 20 * SECOND, "a client was refused for 20 s")?;
                }
                Ok(())
            };
            try_join(swamp_owner(cluster, 30 * SECOND), try_join_all((0..120).map(read))).await.map(drop)
        })
    });
}
