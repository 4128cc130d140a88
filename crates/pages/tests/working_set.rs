//! What a shard's next owner fetches beforehand, and what that makes it hold.

mod common;

use std::pin::pin;

use common::{ROUND_TRIP, World};
use futures::future::try_join_all;
use pages::{CacheConfig, Tuning};

/// All that a round trip brings is in memory together. The node's allowance for reading ahead is 4 MiB.
#[tokio::test(start_paused = true)]
async fn many_working_sets_at_once_share_one_allowance() {
    let world = World::new(1, Tuning::default());
    let (giver, taker, mut arriving) = (world.node(256 << 20), world.node(16 << 20), Vec::new());
    for prefix in (0..40).map(|shard| format!("7f/shard/m{shard}/")) {
        let mut shard = world.open_at(&giver, &prefix, 1).await.unwrap();
        let rows = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 1000)";
        shard.write(&format!("CREATE TABLE t AS {rows} SELECT randomblob(950) FROM n")).await;
        shard.publish().await;
        arriving.push((world.open_at(&taker, &prefix, 2).await.unwrap(), shard.working_set(1000).await));
    }
    let read = || taker.stats().bucket_bytes_read;
    let fetches = arriving.iter().map(|(shard, pages)| shard.fetch_working_set(pages.clone(), false));
    let (mut fetches, before, mut most) = (pin!(try_join_all(fetches)), read(), 0);
    loop {
        let earlier = read();
        let ended = world.host.timeout(ROUND_TRIP, &mut fetches).await;
        most = most.max(read() - earlier);
        if ended.transpose().unwrap().is_some() {
            break;
        }
    }
    assert!(read() - before > 25 << 20 && most < 4 << 20, "{most} bytes at once, of {}", read() - before);
}

#[tokio::test(start_paused = true)]
async fn a_table_in_use_is_listed_whole_and_rows_that_were_read_at_random_are_not() {
    let world = World::new(1, Tuning::default());
    let mut first = world.load(64 << 20, 200_000).await;
    first.write("CREATE TABLE live AS SELECT * FROM t LIMIT 10000").await;
    first.publish().await;
    // With no disk, it would fill its memory with pages that nobody has asked for.
    let folder = tempfile::tempdir().unwrap();
    let caches = CacheConfig { memory_bytes: 256 << 20, disk: Some((folder.path().into(), Some(1 << 30))) };
    let giver = world.open(&world.node_with(caches), 2).await.unwrap();
    giver.ask("SELECT sum(length(v)) FROM live").await.unwrap();
    for id in (1..200_000).step_by(170) {
        giver.ask(&format!("SELECT v FROM t WHERE id = {id}")).await.unwrap();
    }
    let pages = giver.working_set(usize::from(u16::MAX)).await;
    assert!(pages.len() < 1200, "{}", pages.len());
    let taker = world.open(&world.node(256 << 20), 3).await.unwrap();
    taker.fetch_working_set(pages, false).await.unwrap();
    assert_eq!(world.cost(taker.ask("SELECT sum(length(v)) FROM live")).await.1.get, 0);
}
