//! Storms on a bucket that is finite, with bulk writers that would fill it if nodes let them.
//!
//! An overload that feeds itself shows only if the load goes on after its trigger, and the calm that
//! ends every run stops the load. So these end with a phase of their own: a trigger comes and goes,
//! the writers carry on, and service must be back within ten seconds.

use std::time::Duration;

use futures::future::{join_all, try_join_all};
use lab::bucket::Capacity;
use stores::Latency;

use crate::{
    Cluster, Dice, Halt, Setup,
    bulk::Writers,
    millis,
    run::{RECOVERY_LIMIT, heal},
    secs,
    storm::storm,
};

/// From the end of a trigger until service is back.
const OVERLOAD_LIMIT: Duration = secs(10);
/// Service is back if no database then leaves a client waiting this long, time after time.
const LONGEST_WAIT: Duration = secs(2);
const WAITS: usize = 5;

#[derive(Clone, Copy, Debug)]
enum Trigger {
    /// A tenth of the bandwidth.
    Narrows,
    /// 150 requests a second.
    Throttling,
    /// Sixteen connections for each node.
    FewConnections,
    /// Four times the writers.
    Surge,
}

/// Small transactions and chores that by themselves fit well within any capacity that is drawn.
pub fn prepare(setup: &mut Setup) {
    setup.shape.pause = setup.shape.pause.max(millis(100));
    (setup.shape.probe_interval, setup.shape.patience) = (secs(1), setup.shape.patience.min(secs(10)));
    (setup.storm, setup.bucket_latency) = (setup.storm.clamp(secs(3), secs(10)), Latency::S3);
    (setup.pages, setup.cache_bytes) = (pages::Tuning::default(), 1 << 20);
    let snapshot_bytes = setup.node.snapshot_bytes.max(1 << 20);
    setup.node = node::Tuning { threads_may_block: false, snapshot_bytes, ..node::Tuning::default() };
    setup.work_is_free = true;
}

/// Nothing else goes wrong, so no node may lose its lease either.
pub async fn an_overload_ends_with_its_trigger(cluster: &Cluster) -> Result<(), Halt> {
    let overload = async |writers: &Writers<'_>| {
        cluster.workload.start();
        cluster.sleep(secs(1) + cluster.dice.up_to(secs(2))).await;
        // Some outlast a lease.
        overload_and_recover(cluster, writers, cluster.dice.any_scale(secs(1), secs(25))).await
    };
    under_load(cluster, async |writers| cluster.keep_leases(overload(writers)).await).await
}

/// The usual faults come first, with squeezes among them.
pub async fn storm_on_a_finite_bucket(cluster: &Cluster) -> Result<(), Halt> {
    let (dice, length) = (&cluster.dice, cluster.setup.storm);
    under_load(cluster, async |writers| {
        let squeezes = async {
            for _ in 0..dice.within(0..3) {
                cluster.sleep(dice.up_to(length / 4)).await;
                pull(cluster, writers, dice.up_to(length / 2)).await;
            }
        };
        futures::join!(storm(cluster), squeezes).0?;
        heal(cluster);
        join_all((0..cluster.setup.running).map(|node| cluster.join(node))).await;
        // These faults have promise 5's time to pass, which includes a lease.
        everyone_is_served(cluster, RECOVERY_LIMIT, "after the storm").await?;
        overload_and_recover(cluster, writers, dice.any_scale(secs(1), secs(8))).await
    })
    .await
}

/// Plays `story` beside the bulk writers on a finite bucket, and then checks what they wrote.
async fn under_load(
    cluster: &Cluster,
    story: impl AsyncFnOnce(&Writers) -> Result<(), Halt>,
) -> Result<(), Halt> {
    let writers = Writers::create(cluster).await?;
    cluster.bucket.link.resize(draw_capacity(&cluster.dice));
    let play = async {
        let played = story(&writers).await;
        writers.stop();
        cluster.bucket.link.resize(Capacity::default());
        played
    };
    futures::try_join!(play, writers.run())?;
    cluster.machines().for_each(|node| cluster.kill(node));
    join_all(cluster.machines().map(|node| cluster.join(node))).await;
    writers.read_back().await
}

/// Narrow links keep runs cheap, since every byte goes through real nodes.
fn draw_capacity(dice: &Dice) -> Capacity {
    Capacity {
        bandwidth: Some(dice.pick(&[1, 2, 2, 4, 8]) * 1_000_000),
        request_limit: dice.pick(&[None, None, Some(3_500), Some(1_500)]),
        connection_limit: dice.pick(&[None, None, Some(1_000), Some(300)]),
        ..Capacity::ABSENT
    }
}

async fn pull(cluster: &Cluster, writers: &Writers<'_>, lasts: Duration) {
    use Trigger::*;
    let (link, trigger) =
        (&cluster.bucket.link, cluster.dice.pick(&[Narrows, Narrows, Throttling, FewConnections, Surge]));
    tracing::info!(?trigger, ?lasts);
    let usual = link.capacity();
    match trigger {
        Narrows => link.resize(Capacity { bandwidth: usual.bandwidth.map(|bytes| bytes / 10), ..usual }),
        Throttling => link.resize(Capacity { request_limit: Some(150), ..usual }),
        FewConnections => {
            link.resize(Capacity { connection_limit: Some(16 * cluster.machines().len() as u64), ..usual })
        }
        Surge => writers.set_surging(true),
    }
    cluster.sleep(lasts).await;
    link.resize(usual);
    writers.set_surging(false);
}

async fn overload_and_recover(cluster: &Cluster, writers: &Writers<'_>, lasts: Duration) -> Result<(), Halt> {
    pull(cluster, writers, lasts).await;
    let commits = writers.commits();
    cluster.sleep(OVERLOAD_LIMIT).await;
    for _ in 0..WAITS {
        everyone_is_served(cluster, LONGEST_WAIT, "ten seconds after an overload's trigger had gone").await?;
    }
    (writers.commits() > commits).then_some(()).ok_or(Halt::Wrong("the bulk writers have starved".into()))
}

/// A write to each of the recorded databases commits through each node.
async fn everyone_is_served(cluster: &Cluster, limit: Duration, when: &str) -> Result<(), Halt> {
    let asked = |node| cluster.databases().map(move |database| (node, database));
    let serving = cluster.alive().into_iter().flat_map(asked).map(|(node, database)| async move {
        let in_time = cluster.until(limit, async || cluster.serves(node, database).await).await;
        let problem = format!("database {database} took over {limit:?} to serve through node {node}, {when}");
        in_time.then_some(()).ok_or(Halt::Wrong(problem))
    });
    try_join_all(serving).await.map(drop)
}
