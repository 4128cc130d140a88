//! What a warm transaction costs on images, beside the same one on plain in-memory SQLite.
//!
//!     cargo run --release -p pages --example hot_path -- [THREADS]
//!
//! Each thread has its own shards, and all share one page store. Times are microseconds for each
//! transaction, from the fastest of five rounds, and include freeing the version that it replaces.

mod billing;

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use bucket::Bucket;
use host::Host;
use pages::{Archive, CacheConfig, Connection, Image, OnMiss, PageStore};
use rand::{Rng, SeedableRng, rngs::StdRng};
use stores::MemoryStore;
use tokio::runtime::Handle;

const ROUNDS: usize = 5;
const TRANSACTIONS: usize = 20_000;

type Transaction = fn(&rusqlite::Connection, u64, u64) -> rusqlite::Result<()>;

fn microseconds_each(mut transaction: impl FnMut(u64), random: &mut StdRng) -> f64 {
    let start = Instant::now();
    (0..TRANSACTIONS).for_each(|_| transaction(random.random()));
    start.elapsed().as_secs_f64() * 1e6 / TRANSACTIONS as f64
}

/// A connection and a page cache for each database, with nothing kept for a log or a rewind.
fn plain(shards: usize, accounts: u64, transaction: Transaction) -> f64 {
    let open = |_| {
        let sqlite = rusqlite::Connection::open_in_memory().unwrap();
        sqlite.execute_batch(billing::SCHEMA).and_then(|()| billing::load(&sqlite, 0..accounts)).unwrap();
        sqlite
    };
    let (shards, mut random): (Vec<_>, _) = ((0..shards).map(open).collect(), StdRng::seed_from_u64(1));
    let run = |draw: u64| transaction(&shards[(draw >> 20) as usize % shards.len()], accounts, draw).unwrap();
    (0..ROUNDS).map(|_| microseconds_each(run, &mut random)).fold(f64::MAX, f64::min)
}

/// Returns the time, and the mean size of a delta. Every round starts from a new snapshot.
fn on_images(
    store: &Arc<PageStore>,
    runtime: &Handle,
    shards: usize,
    accounts: u64,
    transaction: Transaction,
) -> (f64, usize) {
    let connection = Connection::open().unwrap();
    let open = |_| {
        let prefix = format!("{:x}/", rand::random::<u64>());
        let (archive, image, _) = runtime.block_on(store.open(&prefix, None, 1)).unwrap();
        connection.attach(&image, OnMiss::Stop);
        let sqlite = connection.sqlite();
        sqlite.execute_batch(billing::SCHEMA).and_then(|()| billing::load(sqlite, 0..accounts)).unwrap();
        (archive, connection.detach().unwrap())
    };
    let mut shards: Vec<(Archive, Image)> = (0..shards).map(open).collect();
    let (mut random, mut best, mut delta_bytes, count) =
        (StdRng::seed_from_u64(1), f64::MAX, 0, shards.len());
    for _ in 0..ROUNDS {
        for (archive, tip) in &mut shards {
            *tip = runtime.block_on(archive.publish(tip, &archive.past(), "".into())).unwrap().rebase(tip);
        }
        let run = |draw: u64| {
            let tip = &mut shards[(draw >> 20) as usize % count].1;
            connection.attach(tip, OnMiss::Stop);
            transaction(connection.sqlite(), accounts, draw).unwrap();
            let image = connection.detach().unwrap();
            delta_bytes += image.delta_from(tip).len();
            *tip = image;
        };
        best = best.min(microseconds_each(run, &mut random));
    }
    (best, delta_bytes / ROUNDS / TRANSACTIONS)
}

/// What a busy shard does after a snapshot, and its successor after a crash.
fn rebase_and_replay(store: &Arc<PageStore>, runtime: &Handle) {
    const ACCOUNTS: u64 = 50_000;
    let (connection, mut random) = (Connection::open().unwrap(), StdRng::seed_from_u64(1));
    let (mut archive, empty, _) = runtime.block_on(store.open("busy/", None, 1)).unwrap();
    connection.attach(&empty, OnMiss::Stop);
    let sqlite = connection.sqlite();
    sqlite.execute_batch(billing::SCHEMA).and_then(|()| billing::load(sqlite, 0..ACCOUNTS)).unwrap();
    let loaded = connection.detach().unwrap();
    let first = runtime.block_on(archive.publish(&loaded, &archive.past(), "".into())).unwrap();
    let (mut versions, mut deltas) = (vec![first.rebase(&loaded)], Vec::new());
    for index in 0..TRANSACTIONS {
        connection.attach(&versions[index], OnMiss::Stop);
        billing::bill(sqlite, ACCOUNTS, random.random()).unwrap();
        versions.push(connection.detach().unwrap());
        deltas.push(versions[index + 1].delta_from(&versions[index]));
    }

    let listed = bucket::Listed { key: first.name().key("busy/"), ..Default::default() };
    let (_, mut recovered, _) = runtime.block_on(store.open("busy/", Some(&listed), 2)).unwrap();
    let start = Instant::now();
    deltas.iter().for_each(|delta| recovered.apply(delta).unwrap());
    println!("replaying a delta on a cold shard: {:.1?}", start.elapsed() / TRANSACTIONS as u32);

    let unsettled = &versions[TRANSACTIONS - 2000..];
    let published = runtime.block_on(archive.publish(&unsettled[0], &archive.past(), "".into())).unwrap();
    let start = Instant::now();
    let rebased: Vec<_> = unsettled.iter().map(|image| published.rebase(image)).collect();
    println!("rebasing {} versions: {:.1?}", rebased.len(), start.elapsed());
}

fn main() {
    let threads: usize =
        std::env::args().nth(1).map_or(1, |threads| threads.parse().expect("a number of threads"));
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let (host, runtime) = (runtime.block_on(async { Host::real() }), runtime.handle());
    let store = |memory_bytes| {
        let bucket = Bucket::new(host.clone(), Arc::new(MemoryStore::new(host.clone(), Duration::ZERO)));
        PageStore::new(host.clone(), bucket, CacheConfig { memory_bytes, disk: None })
    };
    rebase_and_replay(&store(1 << 30), runtime);
    println!("{:32} {:>8} {:>8} {:>12}", "", "plain", "images", "delta bytes");
    for (case, shards, accounts) in [("one of 30 MB", 1, 20_000), ("200 of 1 MB", 200, 700)] {
        for (kind, transaction) in [("read", billing::enquire as Transaction), ("write", billing::bill)] {
            let store = store(4 * threads * shards * (accounts * billing::ACCOUNT_BYTES) as usize);
            let measure = || {
                (
                    plain(shards, accounts, transaction),
                    on_images(&store, runtime, shards, accounts, transaction),
                )
            };
            let mut results: Vec<_> = std::thread::scope(|scope| {
                let workers: Vec<_> = (0..threads).map(|_| scope.spawn(measure)).collect();
                workers.into_iter().map(|worker| worker.join().unwrap()).collect()
            });
            results.sort_by(|(_, one), (_, other)| one.0.total_cmp(&other.0));
            let (plain, (images, delta_bytes)) = results[threads / 2];
            println!("{:32} {plain:8.1} {images:8.1} {delta_bytes:12}", format!("{kind}, {case}"));
        }
    }
}
