//! A simulated cluster of one node, for tests that look at particular objects.

use std::time::Duration;

use sim::{Cluster, Executor, Setup};
use stores::Latency;

pub const SECOND: Duration = Duration::from_secs(1);

/// One node, with the databases `shop` and `mill` and 100 cents in each. It makes snapshots after this long.
pub fn on_one_node(snapshot_after: Duration, story: impl AsyncFnOnce(&Cluster)) {
    on_the_first_of(1, snapshot_after, story);
}

/// The same, with machines for more nodes.
pub fn on_the_first_of(machines: usize, snapshot_after: Duration, story: impl AsyncFnOnce(&Cluster)) {
    with_pages(pages::Tuning::default(), machines, snapshot_after, story);
}

/// The same, with pages stored otherwise.
pub fn with_pages(
    pages: pages::Tuning,
    machines: usize,
    snapshot_after: Duration,
    story: impl AsyncFnOnce(&Cluster),
) {
    let tuning = node::Tuning { snapshot_after, ..node::Tuning::default() };
    with_tuning(pages, machines, tuning, story);
}

pub fn with_tuning(
    pages: pages::Tuning,
    machines: usize,
    tuning: node::Tuning,
    story: impl AsyncFnOnce(&Cluster),
) {
    with_bucket(Latency::S3, pages, machines, tuning, story);
}

pub fn with_bucket(
    latency: Latency,
    pages: pages::Tuning,
    machines: usize,
    tuning: node::Tuning,
    story: impl AsyncFnOnce(&Cluster),
) {
    let executor = Executor::new(1);
    let mut setup = Setup::draw(&executor.dice);
    (setup.shape.nodes, setup.bucket_latency, setup.pages) = (machines, latency, pages);
    setup.node = node::Tuning { threads_may_block: false, ..tuning };
    let cluster = Cluster::new(&executor, setup);
    let ended = executor.block_on(async {
        cluster.join(0).await;
        for name in ["shop", "mill"] {
            let table =
                format!("CREATE TABLE {name}.balance (cents INT); INSERT INTO {name}.balance VALUES (100)");
            assert_eq!(ask(&cluster, &format!("CREATE DATABASE {name}; {table}")).await, "");
        }
        story(&cluster).await;
    });
    let panic = executor.first_panic();
    executor.clear();
    assert_eq!((ended, panic), (Some(()), None));
}

/// The first field of the last answer's rows, or the error, once it is not "run it again".
pub async fn ask(cluster: &Cluster, sql: &str) -> String {
    let mut heard = String::new();
    let is_final = async || {
        heard = match async { cluster.log_in(0).await?.query(sql).await }.await {
            Ok(answers) => answers.last().unwrap().rows.iter().filter_map(|row| row.text(0)).collect(),
            Err(failure) => failure.to_string(),
        };
        !heard.contains("40001")
    };
    cluster.until(45 * SECOND, is_final).await;
    heard
}

pub async fn restart(cluster: &Cluster) {
    cluster.kill(0);
    cluster.sleep(SECOND).await;
    cluster.join(0).await;
}
