//! What snapshots and cold shards cost, in requests, round trips and bytes.

mod common;

use std::{
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
        mpsc,
    },
    time::Duration,
};

use account::{Account, Refusal, Terms};
use bucket::{Bucket, Listed, Reply, Store};
use bytes::Bytes;
use common::{Cost, PREFIX, ROUND_TRIP, World, exported, rows, table};
use host::Host;
use pages::{CacheConfig, Connection, Held, OnMiss, PAGE_SIZE, PageError, ReadFailure, Tuning};
use stores::MemoryStore;

const MIB: usize = 1 << 20;

/// A world whose one shard has been published, and whose every cache is empty.
async fn loaded(rows: u32, tuning: Tuning) -> World {
    let world = World::new(1, tuning);
    world.load(0, rows).await;
    world
}

/// The cost of a query that succeeds. One that failed could be cheap for the wrong reason.
async fn cost_of(world: &World, query: impl Future<Output = Result<String, PageError>>) -> Cost {
    let (answer, cost) = world.cost(query).await;
    answer.unwrap();
    cost
}

#[tokio::test(start_paused = true)]
async fn a_small_database_is_one_put_to_publish_and_one_get_to_read() {
    let world = World::new(1, Tuning::default());
    let mut owner = world.open(&world.node(MIB), 1).await.unwrap();
    owner.write(&table(400)).await;
    let ((), cost) = world.cost(owner.publish()).await;
    assert_eq!((cost.put, cost.get, cost.list), (1, 0, 0));
    let (_, cost) = world.cost(owner.collect()).await;
    assert_eq!((cost.put, cost.get, cost.list), (0, 0, 2));

    let read = async { world.open(&world.node(MIB), 2).await?.ask("SELECT count(v) FROM t").await };
    let (count, cost) = world.cost(read).await;
    assert_eq!((count.unwrap().as_str(), cost.get), ("400", 1));
}

#[tokio::test(start_paused = true)]
async fn a_first_answer_fetches_only_what_it_needs() {
    let world = loaded(6000, Tuning::default()).await;
    let read =
        async { world.open(&world.node(64 * MIB), 2).await?.ask("SELECT k FROM t WHERE id = 77").await };
    assert_eq!(cost_of(&world, read).await.get, 2);
}

#[tokio::test(start_paused = true)]
async fn a_snapshot_uploads_what_changed_and_leaves_it_cached_but_not_dirty() {
    let world = World::new(1, Tuning::default());
    let node = world.node(256 * MIB);
    let mut owner = world.open(&node, 1).await.unwrap();
    owner.write(&table(200_000)).await;
    owner.publish().await;
    let whole = node.stats().bucket_bytes_written;
    for (changed_rows, puts) in [(10, 1), (250, 2)] {
        let (before, step) = (node.stats().bucket_bytes_written, 200_000 / changed_rows);
        owner.write(&format!("UPDATE t SET v = upper(v) WHERE id % {step} = {puts}")).await;
        assert_eq!(owner.dirty_bytes(), changed_rows * PAGE_SIZE);
        let ((), cost) = world.cost(owner.publish()).await;
        assert_eq!((cost.put, cost.get, owner.dirty_bytes()), (puts, 0, 0));
        assert!(node.stats().bucket_bytes_written - before < whole / 10);
    }
    assert_eq!(owner.ask("PRAGMA integrity_check").await.unwrap(), "ok");
    assert_eq!(node.stats().misses, 0);
}

#[tokio::test(start_paused = true)]
async fn a_cold_shard_appends_without_a_miss_and_looks_up_with_one_for_each_level_below_the_root() {
    let world = loaded(200_000, Tuning::default()).await;
    let (owner, cost) = world.cost(world.open(&world.node(8 * MIB), 2)).await;
    let mut owner = owner.unwrap();
    assert_eq!(cost.round_trips, 1);
    assert_eq!(world.cost(owner.write("INSERT INTO t (k, v) VALUES (2000000, 'last')")).await.1.get, 0);
    assert_eq!(cost_of(&world, owner.ask("SELECT k FROM t WHERE id = 77777")).await.round_trips, 2);
}

#[tokio::test(start_paused = true)]
async fn scans_read_ahead_in_either_direction_and_through_an_index() {
    // Without neighbourhoods, so that only read-ahead can help. The table has 10,000 pages, the index 700.
    let world = loaded(200_000, Tuning { neighbourhood_pages: 1, ..Tuning::default() }).await;
    for (scan, most) in [
        ("SELECT count(v) FROM t", 20),
        ("SELECT count(v) FROM (SELECT v FROM t ORDER BY id DESC LIMIT 200000)", 40),
        ("SELECT count(k) FROM t INDEXED BY by_k WHERE k >= 0", 15),
    ] {
        let owner = world.open(&world.node(256 * MIB), 2).await.unwrap();
        let (count, cost) = world.cost(owner.ask(scan)).await;
        assert_eq!(count.unwrap(), "200000");
        assert!(cost.round_trips <= most, "{scan}: {cost:?}");
    }
}

/// The cache holds a twentieth of the table, whose rows lie in no order of the index.
#[tokio::test(flavor = "multi_thread")]
async fn rows_that_lie_all_over_a_large_table_cost_about_a_page_each() {
    let (world, folder) = (
        World::on(Host::real(), Duration::ZERO, Tuning::default()),
        tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap(),
    );
    let node = world
        .node_with(CacheConfig { memory_bytes: 2 * MIB, disk: Some((folder.path().into(), Some(1 << 30))) });
    world.load(0, 200_000).await;
    let owner = world.open(&node, 2).await.unwrap();
    let cost = async |query: &'static str| {
        let (image, before) = (owner.tip.clone(), (node.stats().misses, owner.fetched_so_far().0));
        let run = move || {
            let connection = Connection::open().unwrap();
            connection.attach(&image, OnMiss::Wait);
            rows(connection.sqlite(), query).unwrap()
        };
        let answer = tokio::task::spawn_blocking(run).await.unwrap();
        (answer, node.stats().misses - before.0, owner.fetched_so_far().0 - before.1)
    };
    for by_index in [
        "SELECT count(v) FROM (SELECT v FROM t INDEXED BY by_k ORDER BY k LIMIT 2000)",
        "SELECT count(v) FROM (SELECT v FROM t INDEXED BY by_k ORDER BY k DESC LIMIT 2000)",
    ] {
        let (count, misses, pages) = cost(by_index).await;
        assert!(count == "2000" && misses < 150 && pages < 60_000, "{misses} misses, {pages} pages");
    }

    // These follow no index. The disk has the table, and the kernel's cache has none of it.
    cost("SELECT count(v) FROM t").await;
    world.host.sleep(Duration::from_secs(1)).await;
    let frames = std::fs::File::open(folder.path().join("frames")).unwrap();
    frames.sync_all().unwrap();
    rustix::fs::fadvise(frames, 0, None, rustix::fs::Advice::DontNeed).unwrap();
    let (count, _, pages) = cost(
        "WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 500) \
         SELECT count(v) FROM n CROSS JOIN t ON id = i * 77773 % 199999",
    )
    .await;
    assert!(count == "500" && pages < 50_000, "{pages} pages");
}

#[tokio::test(start_paused = true)]
async fn transactions_that_miss_the_same_page_share_one_get() {
    let world = loaded(20_000, Tuning { neighbourhood_pages: 1, ..Tuning::default() }).await;
    let owner = world.open(&world.node(8 * MIB), 2).await.unwrap();
    let lookups = futures::future::join_all((0..50).map(|_| owner.ask("SELECT k FROM t WHERE id = 777")));
    let (answers, cost) = world.cost(lookups).await;
    assert_eq!((answers.iter().flatten().count(), cost.get), (50, 1));
}

#[tokio::test(start_paused = true)]
async fn the_rest_is_fetched_ahead_once_the_link_is_idle() {
    let (world, folder) = (loaded(20_000, Tuning::default()).await, tempfile::tempdir().unwrap());
    for (memory_bytes, disk) in [(64 * MIB, None), (MIB, Some((folder.path().into(), None)))] {
        let owner = world.open(&world.node_with(CacheConfig { memory_bytes, disk }), 2).await.unwrap();
        assert_eq!(world.cost(world.host.sleep(2 * ROUND_TRIP)).await.1.get, 0);
        world.host.sleep(Duration::from_secs(5)).await;
        assert_eq!(cost_of(&world, owner.ask("SELECT count(v) FROM t")).await.get, 0);
    }
}

#[tokio::test(start_paused = true)]
async fn hot_objects_are_fetched_at_once_and_the_others_slowly() {
    let world = loaded(1_000_000, Tuning { object_bytes: MIB, ..Tuning::default() }).await;
    let node = world.node(1024 * MIB);
    let owner = world.open(&node, 2).await.unwrap();
    // The oldest object, which would otherwise come last.
    for id in 1..=8 {
        owner.ask(&format!("SELECT k FROM t WHERE id = {id} * 300")).await.unwrap();
    }
    world.host.sleep(Duration::from_secs(5)).await;
    let fetched = node.stats().bucket_bytes_read;
    let misses = node.stats().misses;
    owner.ask("SELECT count(v) FROM t WHERE id <= 2400").await.unwrap();
    assert_eq!(node.stats().misses, misses);
    world.host.sleep(Duration::from_secs(120)).await;
    assert!(
        6 * fetched < 5 * node.stats().bucket_bytes_read
            && fetched < 26 << 20
            && node.stats().bucket_bytes_read > 29 << 20,
        "{fetched}, and {:?}",
        node.stats()
    );
}

#[tokio::test(start_paused = true)]
async fn next_to_nothing_is_fetched_ahead_while_transactions_queue_for_the_link() {
    let world = World::on(World::new(1, Tuning::default()).host, 4 * ROUND_TRIP, Tuning::default());
    world.load(0, 100_000).await;
    let node = world.node(256 * MIB);
    let owner = world.open(&node, 2).await.unwrap();
    let lookups = async {
        for id in 1..=50 {
            owner.ask(&format!("SELECT k FROM t WHERE id = {id} * 1900")).await.unwrap();
        }
    };
    let Cost { get, round_trips, .. } = world.cost(lookups).await.1;
    // The prefetcher tries two frames after each pause, of ten round trips on average.
    assert!(get - node.stats().misses <= round_trips / 4, "{get} in {round_trips}");
    assert!(node.stats().bucket_bytes_read < get * (17 << 10) + (64 << 10));
}

/// Each piece is late by a quarter of a second, so a second's rest follows it.
#[tokio::test(start_paused = true)]
async fn fetching_ahead_leaves_a_slow_server_alone_for_most_of_the_time() {
    let world = World::on(World::new(1, Tuning::default()).host, 8 * ROUND_TRIP, Tuning::default());
    world.load(0, 100_000).await;
    let _owner = world.open(&world.node(256 * MIB), 2).await.unwrap();
    let Cost { get, .. } = world.cost(world.host.sleep(Duration::from_secs(60))).await.1;
    assert!((10..45).contains(&get), "{get}");
}

/// Our own reads are prompt, but what we fetch ahead takes connections and bytes that those takeovers need.
#[tokio::test(start_paused = true)]
async fn nothing_is_fetched_ahead_while_takeovers_queue_at_other_nodes() {
    let world = loaded(20_000, Tuning::default()).await;
    world.bucket.note_peers_wait(Duration::from_secs(1));
    let _owner = world.open(&world.node(64 * MIB), 2).await.unwrap();
    assert_eq!(world.cost(world.host.sleep(Duration::from_secs(5))).await.1.get, 0);
    world.bucket.note_peers_wait(Duration::ZERO);
    assert!(world.cost(world.host.sleep(Duration::from_secs(5))).await.1.get > 0);
}

#[tokio::test(start_paused = true)]
async fn a_takeover_does_not_queue_again_for_its_manifest() {
    let mut world = loaded(20_000, Tuning::default()).await;
    world.bucket = world.bucket.with_connections(4);
    let later = (0..400).map(|_| world.bucket.for_task(bucket::Class::Takeover));
    let later = futures::future::join_all(later.map(async |bucket| bucket.get("lease").await));
    let node = world.node(64 * MIB);
    let (_, (opened, cost)) = futures::join!(later, world.cost(world.open(&node, 2)));
    assert!(opened.is_ok() && cost.round_trips <= 3, "{cost:?}");
}

/// It never answers a listing.
struct Stuck(MemoryStore);

impl Store for Stuck {
    fn get(&self, key: &str, range: Option<Range<u64>>) -> Reply<Option<Bytes>> {
        self.0.get(key, range)
    }
    fn put(&self, key: &str, body: Bytes) -> Reply<()> {
        self.0.put(key, body)
    }
    fn create(&self, key: &str, body: Bytes) -> Reply<bool> {
        self.0.create(key, body)
    }
    fn delete(&self, keys: Vec<String>) -> Reply<()> {
        self.0.delete(keys)
    }
    fn list(&self, _: &str, _: Option<&str>, _: usize) -> Reply<Vec<Listed>> {
        Box::pin(std::future::pending())
    }
}

#[tokio::test(start_paused = true)]
async fn nothing_is_fetched_ahead_while_a_request_is_stuck() {
    let mut world = loaded(20_000, Tuning::default()).await;
    world.bucket = Bucket::new(world.host.clone(), Arc::new(Stuck(world.objects.clone())));
    let node = world.node(64 * MIB);
    let opens_and_waits = async {
        world.host.sleep(10 * ROUND_TRIP).await;
        let owner = world.open(&node, 2).await.unwrap();
        assert_eq!(world.cost(world.host.sleep(Duration::from_secs(5))).await.1.get, 0);
        owner
    };
    let _owner = tokio::select! {
        _ = world.bucket.list("another/", None) => unreachable!("it is stuck"),
        owner = opens_and_waits => owner,
    };
    assert!(world.cost(world.host.sleep(Duration::from_secs(5))).await.1.get > 0);
}

#[tokio::test(start_paused = true)]
async fn steady_updates_keep_bytes_and_objects_bounded() {
    let tuning =
        Tuning { object_bytes: 256 << 10, section_pages: 1024, recent_extents: 512, ..Tuning::default() };
    let world = loaded(100_000, tuning).await;
    let stored = || world.objects.objects().values().map(|body| body.len()).sum::<usize>();
    let (live, node) = (stored(), world.node(4 * MIB));
    let mut owner = world.open(&node, 2).await.unwrap();
    let rows = Vec::from_iter(1..200);
    for round in 0..150 {
        let update = format!(
            "UPDATE t SET v = replace(v, substr(v, -1), char(97 + {round} % 26))
             WHERE id IN (SELECT value * ({round} * 2 + 7919) * 104729 % 100000 FROM json_each('{rows:?}'))"
        );
        owner.write(&update).await;
        owner.publish().await;
        owner.collect().await;
        let (bytes, objects) = (stored(), world.keys().len());
        assert!(bytes < 2 * live && objects < 64, "{bytes} bytes for {live}, in {objects} objects");
    }
    assert!((1..150 * 200 * 2).contains(&node.stats().pages_compacted), "{:?}", node.stats());
    assert!(node.stats().memory_bytes <= 4 * MIB as u64);
    assert_eq!(exported(&world.open(&world.node(0), 3).await.unwrap()).await, exported(&owner).await);
}

#[tokio::test(start_paused = true)]
async fn a_wide_database_uses_several_prefixes_and_none_is_its_own() {
    let world = loaded(2000, Tuning::tiny()).await;
    let keys = world.keys();
    assert!(!keys.iter().any(|key| key.starts_with(PREFIX)));
    assert!(
        keys.iter()
            .filter(|key| key.contains("/pages/"))
            .map(|key| &key[..2])
            .collect::<host::Set<_>>()
            .len()
            >= 6
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_scan_larger_than_memory_waits_for_its_pages_and_does_not_flush_a_warm_shard() {
    let world = World::on(Host::real(), Duration::ZERO, Tuning::default());
    let node = world.node(16 * MIB);
    let mut large = world.open(&world.node(0), 1).await.unwrap();
    large.write(&table(400_000)).await;
    // On a task of its own, as in a node.
    let (mut archive, image) = (large.archive, large.tip);
    let publish = async move {
        archive.publish(&image, &archive.past(), "".into()).await.unwrap();
        archive.expiry().unwrap().base(0).await.unwrap().garbage().await.unwrap();
    };
    tokio::spawn(publish).await.unwrap();
    let mut warm = world.open_at(&node, "00/shard/warm/", 1).await.unwrap();
    warm.write(&table(15_000)).await;
    warm.publish().await;
    warm.ask("SELECT count(v) FROM t").await.unwrap();

    let large = world.open(&node, 2).await.unwrap().tip;
    let scan = world.host.offload(move || {
        let connection = Connection::open().unwrap();
        connection.attach(&large, OnMiss::Wait);
        let count = rows(connection.sqlite(), "SELECT count(v) FROM t").unwrap();
        connection.detach().map(|_| count).unwrap()
    });
    assert_eq!(scan.await, "400000");
    let misses = node.stats().misses;
    warm.ask("SELECT count(v) FROM t").await.unwrap();
    assert_eq!(node.stats().misses, misses);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_long_scan_asks_for_its_pages_before_it_misses_them() {
    let world = World::on(Host::real(), Duration::ZERO, Tuning { read_ahead_pages: 64, ..Tuning::default() });
    let mut owner = world.open(&world.node(0), 1).await.unwrap();
    let series = "WITH s(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM s LIMIT 20000)";
    owner.write(&format!("CREATE TABLE t (v); {series} INSERT INTO t SELECT zeroblob(900) FROM s")).await;
    owner.publish().await;

    let node = world.node(16 * MIB);
    let image = world.open(&node, 2).await.unwrap().tip;
    let scan = world.host.offload(move || {
        let connection = Connection::open().unwrap();
        connection.attach(&image, OnMiss::Wait);
        let count = rows(connection.sqlite(), "SELECT count(v) FROM t").unwrap();
        connection.detach().map(|_| count).unwrap()
    });
    assert_eq!(scan.await, "20000");
    assert!(node.stats().misses < 15, "5,000 pages took {} misses", node.stats().misses);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_write_of_scattered_keys_fetches_their_leaves_together() {
    let world = World::on(Host::real(), Duration::ZERO, Tuning::default());
    let mut owner = world.open(&world.node(0), 1).await.unwrap();
    owner.write(&format!("{}; REINDEX by_k", table(100_000))).await;
    owner.publish().await;

    let image = world.open(&world.node(16 * MIB), 2).await.unwrap().tip;
    let write = world.host.offload(move || {
        let connection = Connection::open().unwrap();
        let (sqlite, keys) = (connection.sqlite(), || (1..90).map(|n| n * n * 16_661 % 1_000_003));
        let insert = |key| sqlite.execute("INSERT INTO t (k) VALUES (?)", [key]).unwrap();
        connection.attach(&image, OnMiss::Wait);
        sqlite.execute_batch("BEGIN").unwrap();
        insert(-1);
        let before = connection.waits();
        let look_up = || keys().for_each(|key| _ = rows(sqlite, &format!("SELECT 1 FROM t WHERE k = {key}")));
        connection.fetch_for(look_up, || keys().for_each(|key| _ = insert(key))).unwrap();
        let waits = connection.waits() - before;
        sqlite.execute_batch("COMMIT").unwrap();
        let found =
            ["SELECT count(*) FROM t", "PRAGMA integrity_check"].map(|sql| rows(sqlite, sql).unwrap());
        connection.detach().map(|_| (waits, found)).unwrap()
    });
    let (waits, found) = write.await;
    assert_eq!(found, ["100090", "ok"]);
    assert!(waits <= 2, "it waited {waits} times");
}

/// The test keeps the runtime's only thread, so the page never comes.
#[tokio::test(start_paused = true)]
async fn a_run_that_waits_for_a_page_can_be_stopped() {
    let world = loaded(20_000, Tuning::default()).await;
    let image = world.open(&world.node(16 * MIB), 2).await.unwrap().tip;
    let (stop, (ended, end)) = (Arc::new(AtomicBool::new(false)), mpsc::channel());
    let terms = Terms {
        steps: None,
        stop: Some(stop.clone()),
        memory_bytes: MIB,
        scratch_bytes: 0,
        reservation: None,
    };
    let runtime = tokio::runtime::Handle::current();
    std::thread::spawn(move || {
        let (_runtime, connection) = (runtime.enter(), Connection::open().unwrap());
        connection.attach(&image, OnMiss::Wait);
        let account = Account::open(terms);
        let failed =
            rows(connection.sqlite(), "SELECT count(v) FROM t").is_err() && connection.detach().is_err();
        ended.send((failed, account.close())).ok();
    });
    assert!(end.recv_timeout(Duration::from_millis(200)).is_err(), "it is waiting");
    stop.store(true, Ordering::Relaxed);
    assert_eq!(end.recv_timeout(Duration::from_secs(10)), Ok((true, Err(Refusal::Stopped))));
}

#[tokio::test(start_paused = true)]
async fn a_run_that_outgrows_what_it_may_hold_is_told_so() {
    let world = loaded(200_000, Tuning::default()).await;
    let (owner, mut held) = (world.open(&world.node(256 * MIB), 2).await.unwrap(), Held::default());
    while !held.is_full() {
        owner.connection.attach(&owner, OnMiss::Stop);
        rows(owner.connection.sqlite(), "SELECT count(v) FROM t").unwrap_err();
        let Err(ReadFailure::Miss(miss)) = owner.connection.detach() else { panic!("it fits") };
        owner.fetch(miss, &mut held).await.unwrap();
    }
}

/// What so many transactions hold at once on a node with a cache of 1 MiB, when each has looked up some rows of its own.
async fn cold_runs(count: usize, lookups: usize) -> (World, Vec<Held>) {
    let world = loaded(200_000, Tuning::default()).await;
    let (owner, mut runs) = (world.open(&world.node(MIB), 2).await.unwrap(), Vec::new());
    for run in 0..count {
        let id = |at: usize| ((at * count + run) * 200_000 / (count * lookups)).to_string();
        let query = format!(
            "SELECT count(v) FROM t WHERE id IN ({})",
            Vec::from_iter((0..lookups).map(id)).join(", ")
        );
        let held = runs.push_mut(Held::default());
        loop {
            owner.connection.attach(&owner, OnMiss::Stop);
            let _ = rows(owner.connection.sqlite(), &query);
            let Err(ReadFailure::Miss(miss)) = owner.connection.detach() else { break };
            owner.fetch(miss, held).await.unwrap();
        }
    }
    (world, runs)
}

#[tokio::test(start_paused = true)]
async fn many_cold_runs_together_are_told_so_long_before_each_is_full() {
    let (_world, runs) = cold_runs(200, 20).await;
    assert!(!runs[0].is_full() && runs.iter().any(Held::is_full));
}

#[tokio::test(start_paused = true)]
async fn cold_lookups_together_hold_a_bounded_amount() {
    let (_world, runs) = cold_runs(600, 6).await;
    // A measurement is never negative, so it starts from a sum that dropping them cannot use up.
    let ((), left) = account::measure(|| {
        account::allocated(1 << 30);
        drop(runs);
    });
    assert!((1 << 30) - left < 4 * MIB, "cold lookups hold more than four times the cache");
}

#[tokio::test(start_paused = true)]
async fn snapshots_together_compact_no_more_than_the_node_has_room_for() {
    let world = World::new(1, Tuning::default());
    let (node, mut owners) = (world.node(64 * MIB), Vec::new());
    let fill = "CREATE TABLE t (id INTEGER PRIMARY KEY, v BLOB); PRAGMA user_version = 1;
        WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 1200)
        INSERT INTO t (v) SELECT randomblob(3900) FROM n";
    for shard in 0..8 {
        let owner = owners.push_mut(world.open_at(&node, &format!("7f/shard/m{shard}/"), 1).await.unwrap());
        for change in [fill, "UPDATE t SET v = randomblob(3900) WHERE id % 5 < 2"] {
            owner.write(change).await;
            owner.publish().await;
        }
        owner.write("UPDATE t SET v = randomblob(3900) WHERE id % 5 > 2").await;
    }
    let before = node.stats().bucket_bytes_read;
    futures::future::join_all(owners.iter_mut().map(|it| it.publish())).await;
    let bytes = node.stats().bucket_bytes_read - before;
    assert!((4 << 20..32 << 20).contains(&bytes), "{bytes} bytes were read, of eight times 5 MB");
}

#[tokio::test(start_paused = true)]
async fn a_load_in_large_transactions_is_sent_once() {
    let world = World::new(1, Tuning::default());
    let node = world.node(256 * MIB);
    let mut owner = world.open(&node, 1).await.unwrap();
    owner.write("CREATE TABLE t (id INTEGER PRIMARY KEY, v BLOB); PRAGMA user_version = 1").await;
    for transaction in 1..=64 {
        let insert = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 500)
            INSERT INTO t (v) SELECT randomblob(1000) FROM n";
        let delta = owner.write(insert).await;
        let logged = owner.archive.staging().stage(&owner.tip, delta, false).await;
        assert!(logged.len() < 8 << 10, "{} bytes are left for the log", logged.len());
        if transaction % 16 == 0 {
            owner.publish().await;
            owner.collect().await;
        }
    }
    let (sent, loaded) = (node.stats().bucket_bytes_written as f64, 64.0 * 500.0 * 1000.0);
    assert!(sent < 1.25 * loaded, "{sent} bytes were sent for {loaded}");
    let cold = world.open(&world.node(MIB), 2).await.unwrap();
    assert!(exported(&cold).await == exported(&owner).await);
}

#[tokio::test(start_paused = true)]
async fn a_first_read_takes_128_kb_even_when_updates_have_scattered_the_pages() {
    let world = World::new(1, Tuning::default());
    let mut owner = world.load(256 * MIB, 400_000).await;
    for round in 0..8 {
        owner.write(&format!("UPDATE t SET v = upper(v) WHERE id % 211 = {round} * 26")).await;
        owner.publish().await;
    }
    for id in [1, 123_456, 399_000] {
        let node = world.node(64 * MIB);
        let read =
            async { world.open(&node, 2).await?.ask(&format!("SELECT k FROM t WHERE id = {id}")).await };
        let (cost, bytes) = (cost_of(&world, read).await, node.stats().bucket_bytes_read);
        assert!(cost.round_trips <= 4 && bytes <= 128_000, "{cost:?}, {bytes} bytes");
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_on_its_old_disk_fetches_next_to_nothing_again() {
    let (world, folder) = (World::new(1, Tuning::default()), tempfile::tempdir().unwrap());
    let start = async || {
        let disk = Some((folder.path().into(), None));
        let node = world.node_with(CacheConfig { memory_bytes: 64 * MIB, disk });
        world.host.sleep(ROUND_TRIP).await;
        node
    };
    // The small one is all in its manifest.
    for (prefix, rows) in [("00/shard/small/", 400), (PREFIX, 20_000)] {
        let mut owner = world.open_at(&start().await, prefix, 1).await.unwrap();
        owner.write(&table(rows)).await;
        owner.publish().await;
        world.host.sleep(ROUND_TRIP).await;

        let node = start().await;
        let successor = world.open_at(&node, prefix, 2).await.unwrap();
        assert_eq!(successor.ask("PRAGMA integrity_check").await.unwrap(), "ok");
        world.host.sleep(Duration::from_secs(5)).await;
        assert_eq!(node.stats().bucket_bytes_read, 16, "only the manifest's checksum is fetched");
    }
}

#[tokio::test(start_paused = true)]
async fn while_databases_queue_for_the_link_a_miss_fetches_its_page_and_not_its_frame() {
    let world = World::on(World::new(1, Tuning::default()).host, 4 * ROUND_TRIP, Tuning::default());
    let expected = world.load(0, 6000).await.ask("SELECT k FROM t WHERE id = 77").await.unwrap();
    let node = world.node(64 * MIB);
    let owner = world.open(&node, 2).await.unwrap();
    let manifest_bytes = node.stats().bucket_bytes_read;
    assert_eq!(owner.ask("SELECT k FROM t WHERE id = 77").await.unwrap(), expected);
    let page_bytes = node.stats().bucket_bytes_read - manifest_bytes;
    assert!(manifest_bytes < 16_000 && page_bytes < PAGE_SIZE as u64, "{manifest_bytes} and {page_bytes}");

    // Such a read is checked too.
    for (key, body) in world.objects.objects().iter_mut().filter(|(key, _)| !key.contains("/image/")) {
        assert!(key.contains("/pages/"));
        *body = body.iter().enumerate().map(|(at, byte)| byte ^ u8::from(at % 300 == 0)).collect();
    }
    assert!(matches!(owner.ask("SELECT k FROM t WHERE id = 3000").await, Err(PageError::Corrupt(_))));
}

#[tokio::test(start_paused = true)]
async fn that_holds_in_a_large_database_and_for_the_pages_that_a_snapshot_needs() {
    let world = World::on(World::new(1, Tuning::default()).host, 4 * ROUND_TRIP, Tuning::default());
    let delta = world
        .load(256 * MIB, 200_000)
        .await
        .write("UPDATE t SET k = k, v = upper(v) WHERE id % 500 = 0")
        .await;
    let node = world.node(256 * MIB);
    let mut owner = world.open(&node, 2).await.unwrap();
    owner.ask("SELECT k FROM t WHERE id = 77700").await.unwrap();
    let before = node.stats();
    owner.ask("SELECT k FROM t WHERE id = 77900").await.unwrap();
    let fetched = || node.stats().bucket_bytes_read - before.bucket_bytes_read;
    assert!((1..PAGE_SIZE as u64).contains(&fetched()), "{} bytes for a page", fetched());

    owner.tip.apply(&delta).unwrap();
    owner.publish().await;
    assert!(fetched() < 500 * PAGE_SIZE as u64, "{} bytes for 400 pages", fetched());
}

#[tokio::test(start_paused = true)]
async fn a_node_that_has_stood_by_fetches_next_to_nothing_and_one_without_room_does_not_stand_by() {
    let world = World::new(1, Tuning::default());
    let folders = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let [roomy, cramped] = [(0, 1 << 30), (1, 64 << 10)].map(|(folder, bytes): (usize, u64)| {
        let disk = Some((folders[folder].path().into(), Some(bytes)));
        world.node_with(CacheConfig { memory_bytes: 64 * MIB, disk })
    });
    let (mut owner, mut standby) = (world.load(64 * MIB, 20_000).await, None);
    for _ in 0..2 {
        owner.write("DELETE FROM t WHERE id % 50 = (SELECT count(*) FROM t) % 7").await;
        owner.publish().await;
        let newest = owner.archive.head().unwrap();
        standby = roomy.stand_by(PREFIX, newest, standby).await;
        assert!(cramped.stand_by(PREFIX, newest, None).await.is_none());
        world.host.sleep(Duration::from_secs(30)).await;
    }
    let before = roomy.stats().bucket_bytes_read;
    assert_eq!(world.open(&roomy, 2).await.unwrap().ask("PRAGMA integrity_check").await.unwrap(), "ok");
    assert_eq!(roomy.stats().bucket_bytes_read - before, 0, "not even the manifest's checksum is fetched");
}

#[tokio::test(start_paused = true)]
async fn an_idle_shard_gets_free_room_on_the_disk_and_then_opens_without_a_request() {
    let world = World::new(1, Tuning::default());
    let head = world.load(64 * MIB, 20_000).await.archive.head().unwrap();
    let requests_with = async |disk_bytes: u64, is_kept: bool| {
        let folder = tempfile::tempdir().unwrap();
        let disk = Some((folder.path().into(), Some(disk_bytes)));
        let node = world.node_with(CacheConfig { memory_bytes: 64 * MIB, disk });
        world.host.sleep(ROUND_TRIP).await;
        assert!(node.has_room_for_idle());
        let checked = node.fetch_idle(vec![(PREFIX.into(), head), ("00/shard/none/".into(), head)]).await;
        assert!(matches!(checked[..], [Some(_), None]));
        let _kept = is_kept.then_some(checked);
        world.host.sleep(ROUND_TRIP).await;
        let before = node.stats();
        assert!(before.memory_bytes == 0 && before.disk_bytes <= disk_bytes / 10 * 8, "{before:?}");
        let owner = world.open(&node, 2).await.unwrap();
        let to_open = node.stats().bucket_reads - before.bucket_reads;
        assert_eq!(owner.ask("PRAGMA integrity_check").await.unwrap(), "ok");
        (to_open, node.stats().bucket_reads > before.bucket_reads + to_open)
    };
    assert_eq!(requests_with(1 << 30, true).await, (0, false));
    assert_eq!(requests_with(1 << 30, false).await, (1, false), "the manifest must be checked again");
    assert_eq!(requests_with(128 << 10, true).await, (0, true), "only the manifest fits");
}

#[tokio::test(start_paused = true)]
async fn a_node_stands_by_only_once_its_own_databases_have_stopped_missing() {
    let (world, folder) = (World::new(1, Tuning::default()), tempfile::tempdir().unwrap());
    let node = world
        .node_with(CacheConfig { memory_bytes: 64 * MIB, disk: Some((folder.path().into(), Some(1 << 30))) });
    let head = world.load(64 * MIB, 100_000).await.archive.head().unwrap();
    let look_up = async |id: u32| {
        world
            .open(&node, 2)
            .await
            .unwrap()
            .ask(&format!("SELECT k FROM t WHERE id = {}", id * 500))
            .await
            .unwrap()
    };
    futures::future::join_all((1..200).map(look_up)).await;
    assert!(node.stand_by(PREFIX, head, None).await.is_none());
    world.host.sleep(Duration::from_secs(60)).await;
    assert!(node.stand_by(PREFIX, head, None).await.is_some());
}

#[tokio::test(start_paused = true)]
async fn frequent_snapshots_of_a_fair_size_are_not_merged() {
    let written = async |tuning| {
        let world = loaded(60_000, Tuning { object_bytes: MIB, ..tuning }).await;
        let node = world.node(256 * MIB);
        let mut owner = world.open(&node, 2).await.unwrap();
        for round in 0..24 {
            let ids = Vec::from_iter((0..80).map(|it| (1 + it * 750 + round * 30).to_string())).join(",");
            owner.write(&format!("DELETE FROM t WHERE id IN ({ids})")).await;
            owner.publish().await;
        }
        node.stats().bucket_bytes_written
    };
    let merging = written(Tuning { fair_objects: 0, ..Tuning::default() }).await;
    let sparing = written(Tuning::default()).await;
    assert!(sparing < merging * 19 / 20, "{sparing} bytes, and {merging} if they are merged");
}

/// Two pages in five keep changing, and lie among the others.
#[tokio::test(start_paused = true)]
async fn compaction_moves_few_pages_for_each_that_changes() {
    let world = loaded(60_000, Tuning { object_bytes: 256 << 10, ..Tuning::default() }).await;
    let node = world.node(256 * MIB);
    let mut owner = world.open(&node, 2).await.unwrap();
    let mut draws = (0u64..)
        .map(|it| xxhash_rust::xxh3::xxh3_64(&it.to_le_bytes()) % 60_000)
        .filter(|id| id % 1000 < 400);
    for round in 0..100 {
        let ids = Vec::from_iter(draws.by_ref().take(60).map(|id| id.to_string())).join(",");
        let letter = format!("char(97 + {round} % 26)");
        owner
            .write(&format!("UPDATE t SET v = substr(v, 1, length(v) - 1) || {letter} WHERE id IN ({ids})"))
            .await;
        owner.publish().await;
    }
    assert!((1..100 * 60 * 2 / 5).contains(&node.stats().pages_compacted), "{:?}", node.stats());
}
