//! More tenants with long statements than a node has threads for.

use std::{cell::Cell, time::Duration};

use futures::future::try_join_all;
use sim::{Cluster, Halt, Setup, Story};

const SECOND: Duration = Duration::from_secs(1);

/// One node with four such threads.
fn prepare(setup: &mut Setup) {
    (Story::named("an_owner_is_killed").unwrap().prepare)(setup);
    (setup.running, setup.shape.nodes, setup.memory_bytes) = (1, 1, 256 << 20);
}

/// A newcomer arrives every 150 ms, and takes the thread of one who has had more time.
async fn write_in_a_crowd(cluster: &Cluster) -> Result<(), Halt> {
    let wrong = |failure: lab::client::Failure| Halt::Wrong(failure.to_string());
    let mut admin = cluster.log_in(0).await.map_err(wrong)?;
    for tenant in 0..30 {
        let create = format!("CREATE DATABASE m{tenant}; CREATE TABLE m{tenant}.t (n BIGINT)");
        admin.query(&create).await.map_err(wrong)?;
    }
    cluster.process(0, |node| node.set_long_work(SECOND * 7 / 10));
    let committed = Cell::new(0);
    let write = async |tenant: u32| {
        cluster.sleep(SECOND * 3 / 20 * tenant).await;
        let mut client = cluster.log_in(0).await.map_err(wrong)?;
        client.query("SET statement_timeout = '60s'").await.map_err(wrong)?;
        let insert = format!("INSERT INTO m{tenant}.t SELECT count(*) FROM generate_series(1, 300000)");
        let expected = match client.query(&insert).await {
            Ok(_) => 1,
            // It has found no first thread in time.
            Err(failure) if failure.to_string().contains("more work than it can do") => 0,
            Err(failure) => return Err(wrong(failure)),
        };
        committed.set(committed.get() + expected);
        let count = format!("SELECT 1 / (count(*) = {expected})::int FROM m{tenant}.t");
        client.query(&count).await.map(drop).map_err(wrong)
    };
    try_join_all((0..30).map(write)).await?;
    cluster.process(0, |node| node.set_long_work(Duration::ZERO));
    (committed.get() >= 15).then_some(()).ok_or(Halt::Wrong(format!("only {committed:?} committed")))
}

#[test]
fn a_write_that_loses_its_thread_again_and_again_waits_for_the_next() {
    for seed in 0..3 {
        let story = Story { name: "a_crowd", prepare, play: |cluster| Box::pin(write_in_a_crowd(cluster)) };
        story.run(seed).result.unwrap_or_else(|failure| panic!("seed {seed}: {failure}"));
    }
}
