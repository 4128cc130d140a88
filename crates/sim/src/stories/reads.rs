//! Leased reads, and how often each style of transaction waits for the bucket.

use std::time::Duration;

use front::Reads;
use lab::client::Failure;
use stores::Latency;

use super::{Step, trio, watched_trio};
use crate::{Cluster, Halt, Setup, millis, secs, storm::storm};

pub const ROUND_TRIP: Duration = millis(150);

pub fn leased_trio(setup: &mut Setup) {
    trio(setup);
    // A takeover on this bucket is over well within a read lease.
    (setup.reads, setup.bucket_latency) = (Reads::Leased, Latency::millis(5, 25));
}

pub fn steady_trio(setup: &mut Setup) {
    watched_trio(setup);
    let latency = ROUND_TRIP.as_millis() as u64;
    (setup.bucket_latency, setup.work_is_free) = (Latency::millis(latency, latency), true);
}

pub async fn storm_with_leased_reads(cluster: &Cluster) -> Step {
    storm(cluster).await
}

/// Under some seeds the marked position has been truncated away before the log is sealed.
pub async fn a_deposed_owner_has_a_read_lease(cluster: &Cluster) -> Step {
    let [owner, other, _] = cluster.cast()?;
    cluster.sleep(secs(2)).await;
    cluster.await_service(owner).await?;
    cluster.sleep(cluster.dice.up_to(millis(400))).await;
    let _ignorance = cluster.make_zombie(owner);
    cluster.commit(other).await?;
    cluster.read(owner, 0).await;
    Ok(())
}

/// Its ordinary clock stands still meanwhile, so by that clock the lease is still running when it wakes.
pub async fn an_owner_is_suspended_with_a_read_lease(cluster: &Cluster) -> Step {
    let [owner, other, _] = cluster.cast()?;
    cluster.sleep(secs(2)).await;
    cluster.await_service(owner).await?;
    cluster.process(owner, |process| process.set_clock_speed(0));
    cluster.pause(owner);
    let _ignorance = cluster.make_zombie(owner);
    cluster.commit(other).await?;
    cluster.process(owner, |process| process.set_clock_speed(100));
    cluster.process(owner, |process| process.resume());
    cluster.read(owner, 0).await;
    Ok(())
}

const READ_A: &str = "SELECT n FROM a.t FOR UPDATE";
const READ_B: &str = "SELECT n FROM b.t FOR UPDATE";
const WRITE_A: &str = "UPDATE a.t SET n = n - 1";
const WRITE_B: &str = "UPDATE b.t SET n = n + 1";
/// The requests of each style, and its round trips with confirmed and with leased reads.
const STYLES: [(&[&str], [u32; 2]); 7] = [
    (&["TABLE a.t"], [1, 0]),
    (&["TABLE a.t; TABLE b.t"], [1, 0]),
    (&["BEGIN", READ_A, READ_A, "COMMIT"], [1, 0]),
    (&["BEGIN", READ_A, READ_B, READ_A, "COMMIT"], [2, 0]),
    (&["BEGIN", READ_A, WRITE_A, "COMMIT"], [2, 1]),
    (&["BEGIN", READ_A, READ_B, WRITE_A, WRITE_B, "COMMIT"], [4, 2]),
    // A `setval` is a write that no COMMIT checks, so what it read has to be confirmed.
    (&["BEGIN", READ_A, "SELECT setval('a.s', 1000 + n) FROM a.t", "ROLLBACK"], [2, 2]),
];

/// Inside a transaction each statement is described first, as some drivers do.
pub async fn each_style_waits_as_often_as_it_must(cluster: &Cluster) -> Step {
    let count = async {
        let (mut client, mut wrong) = (cluster.log_in(cluster.dice.within(0..3)).await?, Vec::new());
        for name in ["a", "b"] {
            let contents = format!("CREATE TABLE {name}.t AS SELECT 0 AS n; CREATE SEQUENCE {name}.s");
            client.query(&format!("CREATE DATABASE {name}; {contents}")).await?;
        }
        for (mode, reads) in [Reads::Confirmed, Reads::Leased].into_iter().enumerate() {
            client.query(&format!("SET bucketbound.reads = {}", reads.name())).await?;
            for (requests, expected) in STYLES {
                // This gives each node a sequencer, and starts the leases.
                for request in [&format!("{WRITE_A}; {WRITE_B}"), "TABLE a.t; TABLE b.t"] {
                    client.query(request).await?;
                }
                cluster.sleep(millis(20)).await;
                let began = cluster.world.now();
                for request in requests {
                    if client.in_transaction() && !["COMMIT", "ROLLBACK"].contains(request) {
                        client.describe(request).await?;
                    }
                    client.query(request).await?;
                }
                let waits = (cluster.world.now() - began).div_duration_f64(ROUND_TRIP) as u32;
                wrong.extend(
                    (waits != expected[mode]).then(|| format!("{reads:?} {requests:?} waited {waits} times")),
                );
            }
        }
        Ok::<_, Failure>(wrong)
    };
    match count.await {
        Ok(wrong) if wrong.is_empty() => Ok(()),
        Ok(wrong) => Err(Halt::Wrong(wrong.join("\n"))),
        Err(failure) => Err(Halt::Wrong(failure.to_string())),
    }
}
