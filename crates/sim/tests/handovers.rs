//! What clients wait while many databases with unpublished changes leave a node, and what their new owner holds.

use std::{cell::Cell, time::Duration};

use futures::{StreamExt, future::join_all, join, stream};
use lab::bucket::Capacity;
use sim::{Cluster, Executor, Setup, Verb};
use stores::Latency;

const SECOND: Duration = Duration::from_secs(1);
/// A row of about a kilobyte that compresses to half.
const NOTE: &str = "(SELECT string_agg(md5(random()::text || g || h), '') FROM generate_series(1, 30) h)";

/// Only a move, or a want of memory, makes these nodes take a snapshot.
fn on_nodes(seed: u64, nodes: usize, memory_bytes: usize, story: impl AsyncFnOnce(&Cluster)) {
    let executor = Executor::new(seed);
    let mut setup = Setup::draw(&executor.dice);
    (setup.shape.nodes, setup.bucket_latency, setup.network_latency) = (nodes, Latency::S3, SECOND / 1000);
    (setup.pages, setup.cache_bytes, setup.memory_bytes) =
        (pages::Tuning::default(), memory_bytes / 4, memory_bytes);
    setup.node = node::Tuning {
        snapshot_after: 3600 * SECOND,
        snapshot_bytes: 1 << 40,
        threads_may_block: false,
        ..node::Tuning::default()
    };
    executor.make_work_free();
    let cluster = Cluster::new(&executor, setup);
    let ended = executor.block_on(async {
        join_all(cluster.machines().map(|node| cluster.join(node))).await;
        cluster.sleep(4 * SECOND).await;
        story(&cluster).await;
    });
    let panic = executor.first_panic();
    executor.clear();
    assert_eq!((ended, panic), (Some(()), None), "seed {seed}");
}

/// Through node 0, until it commits. Returns how long that took.
async fn send(cluster: &Cluster, sql: &str) -> Duration {
    let began = cluster.world.now();
    let commits = async || match async { cluster.log_in(0).await?.query(sql).await }.await {
        Err(failure) if failure.code() == Some("40001") => false,
        ended => ended.map(|_| true).unwrap(),
    };
    assert!(cluster.until(60 * SECOND, commits).await, "{sql}");
    cluster.world.now() - began
}

/// Each has up to so many rows, which have all gone through the log.
async fn create_merchants(cluster: &Cluster, count: usize, most_rows: usize) -> Vec<String> {
    let names = Vec::from_iter((0..count).map(|number| format!("m{number}")));
    let create = async |name: &String| {
        let tables = format!("CREATE TABLE {name}.notes (note text); CREATE TABLE {name}.t AS SELECT 0 AS n");
        send(cluster, &format!("CREATE DATABASE {name}; {tables}")).await;
        for _ in 0..cluster.dice.within(0..most_rows / 30) {
            send(cluster, &format!("INSERT INTO {name}.notes SELECT {NOTE} FROM generate_series(1, 30) g"))
                .await;
        }
    };
    stream::iter(&names).for_each_concurrent(20, create).await;
    names
}

#[test]
fn a_wave_of_moves_on_a_narrow_link_stops_no_database_for_the_uploads_of_others() {
    // The first have snapshots before they stop. The others are too small for that.
    for (seed, count, most_rows, limit) in [(0, 80, 600, 3 * SECOND / 5), (1, 240, 90, SECOND)] {
        on_nodes(seed, 2, 1 << 30, async |cluster| {
            let names = create_merchants(cluster, count, most_rows).await;
            cluster.sleep(5 * SECOND).await;
            let bandwidth = cluster.dice.pick(&[3_000_000, 5_000_000]);
            cluster.bucket.link.resize(Capacity { bandwidth: Some(bandwidth), ..Capacity::default() });
            let is_over = Cell::new(false);
            let longest_wait = async |name: &String| {
                let (moves, mut longest) = (cluster.owner_of(name) == Some(1), Duration::ZERO);
                while !is_over.get() {
                    cluster.sleep(cluster.dice.up_to(SECOND / 2)).await;
                    longest = longest.max(send(cluster, &format!("UPDATE {name}.t SET n = n + 1")).await);
                }
                (moves, longest)
            };
            let leave = async {
                cluster.sleep(2 * SECOND).await;
                let began = cluster.world.now();
                cluster.shut_down(1).await;
                is_over.set(true);
                cluster.world.now() - began
            };
            let (waits, took) = join!(join_all(names.iter().map(longest_wait)), leave);
            let [of_moved, of_others] = [true, false]
                .map(|moves| waits.iter().filter(|it| it.0 == moves).map(|it| it.1).max().unwrap());
            let figures =
                format!("seed {seed}, {bandwidth} B/s: {of_moved:?} and {of_others:?}, of {took:?}");
            assert!(of_moved < limit && of_others < 2 * SECOND / 5, "{figures}");
        });
    }
}

/// Each node has about its share of changes, so the last would have eight times that.
#[test]
fn a_survivor_replays_no_more_changes_than_it_has_memory_for() {
    const MEMORY: usize = 24 << 20;
    for seed in 0..2 {
        on_nodes(seed, 8, MEMORY, async |cluster| {
            let names = create_merchants(cluster, 120, 180).await;
            let changes = |node| cluster.status(node).map_or(0, |it| it.dirty_bytes);
            assert!(cluster.machines().map(changes).sum::<usize>() > MEMORY / 2);
            cluster.machines().skip(1).for_each(|node| cluster.kill(node));
            let (is_over, mut most) = (Cell::new(false), 0);
            let read_all = async {
                let read = async |name| send(cluster, &format!("SELECT count(*) FROM {name}.notes")).await;
                let waits = join_all(names.iter().map(read)).await;
                is_over.set(true);
                waits.into_iter().max().unwrap()
            };
            let watch = async {
                while !is_over.get() {
                    cluster.sleep(SECOND / 100).await;
                    most = most.max(changes(0));
                }
            };
            let (longest, ()) = join!(read_all, watch);
            assert!(most < MEMORY / 5 && longest < 10 * SECOND, "seed {seed}: {most} bytes, and {longest:?}");
        });
    }
}

/// Its writes land all over a table of 2,000 pages, so hundreds have changed again by the time that it stops.
#[test]
fn a_busy_database_arrives_with_the_pages_that_it_is_changing() {
    for seed in 0..2 {
        on_nodes(seed, 2, 1 << 30, async |cluster| {
            let names = create_merchants(cluster, 12, 30).await;
            let name = names.iter().find(|it| cluster.owner_of(it) == Some(1)).unwrap();
            let rows = format!("SELECT g, 0, {NOTE} FROM generate_series(0, 7999) g");
            let table = format!("CREATE TABLE {name}.busy (id int PRIMARY KEY, n int, note text)");
            send(cluster, &format!("{table}; INSERT INTO {name}.busy {rows}")).await;
            let write = async |turn: u32| {
                cluster.sleep(turn * SECOND / 3000).await;
                let id = cluster.dice.within(0..8000);
                send(cluster, &format!("UPDATE {name}.busy SET n = n + 1 WHERE id = {id}")).await
            };
            let page_reads = || cluster.bucket.census().get(&(Verb::Get, "/db/")).copied().unwrap_or(0);
            let leave = async {
                cluster.sleep(2 * SECOND).await;
                let before = page_reads();
                cluster.shut_down(1).await;
                before
            };
            let (waits, before) = join!(join_all((0..12_000).map(write)), leave);
            let (longest, reads) = (waits.into_iter().max().unwrap(), page_reads() - before);
            assert_eq!(cluster.owner_of(name), Some(0));
            assert!(reads < 100, "seed {seed}: {reads} reads, and {longest:?}");
        });
    }
}
