//! What the first transaction on a cold database costs, in round trips, requests and bytes.
//!
//!     cargo run --release -p pages --example cold_open -- [MEGABYTES] [TRANSACTIONS]
//!
//! It loads a database, ages it with transactions and snapshots so that its pages lie scattered,
//! and then opens it again and again with empty caches. The bucket is in memory, so it needs RAM of
//! about the database's size. Its clock is simulated, and the lease and the log are not included.

mod billing;

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use bucket::Bucket;
use futures::{StreamExt, stream};
use host::Host;
use pages::{Archive, CacheConfig, Connection, Held, Image, OnMiss, PAGE_SIZE, PageStore, ReadFailure};
use stores::MemoryStore;

const PREFIX: &str = "00/shard/cold/";
const TRIALS: usize = 200;
const ROUND_TRIP: Duration = Duration::from_millis(50);
const SNAPSHOT_EVERY: u64 = 5000;

type Transaction = fn(&rusqlite::Connection, u64, u64) -> rusqlite::Result<()>;

struct Bench {
    host: Host,
    objects: MemoryStore,
    accounts: u64,
}

/// Runs `work` again after each miss, as an owner does.
async fn run(
    connection: &Connection,
    image: &Image,
    work: impl Fn(&rusqlite::Connection) -> rusqlite::Result<()>,
) -> Image {
    let mut held = Held::default();
    loop {
        connection.attach(image, OnMiss::Stop);
        connection.scout(true);
        let outcome = work(connection.sqlite());
        match connection.detach() {
            Ok(image) => return outcome.map(|()| image).unwrap(),
            Err(ReadFailure::Miss(miss)) => image.fetch(miss, &mut held).await.unwrap(),
            Err(ReadFailure::Failed(error)) => panic!("{error}"),
        }
    }
}

impl Bench {
    fn node(&self, memory_bytes: usize) -> (Arc<PageStore>, Bucket) {
        let bucket = Bucket::new(self.host.clone(), Arc::new(self.objects.clone())).with_resends(false);
        let config = CacheConfig { memory_bytes, disk: None };
        (PageStore::new(self.host.clone(), bucket.clone(), config), bucket)
    }

    async fn open(&self, node: &Arc<PageStore>, epoch: u64) -> (Archive, Image) {
        let newest = self.objects.listing("").into_iter().find(|listed| listed.key.contains("/image/"));
        let (archive, image, _) = node.open(PREFIX, newest.as_ref(), epoch).await.unwrap();
        (archive, image)
    }

    async fn publish(&self, archive: &mut Archive, tip: &mut Image) {
        *tip = archive.publish(tip, &archive.past(), "".into()).await.unwrap().rebase(tip);
        let base = archive.expiry().unwrap().base(u64::MAX).await.unwrap();
        for key in base.garbage().await.unwrap().keys {
            self.objects.objects().remove(&key);
        }
    }

    fn describe(&self, stage: &str, tip: &Image, start: Instant) {
        let objects = self.objects.objects();
        let size = |prefix: &str| {
            objects
                .iter()
                .filter(|(key, _)| key.starts_with(prefix))
                .map(|(_, body)| body.len())
                .sum::<usize>()
        };
        let (file, stored, manifest) =
            ((tip.page_count() as usize * PAGE_SIZE) >> 20, size("") >> 20, size(PREFIX) >> 10);
        println!(
            "{stage} in {:.0?}: {file} MiB, stored as {stored} MiB in {} objects; manifest {manifest} KiB",
            start.elapsed(),
            objects.len()
        );
    }

    async fn load_and_age(&self, transactions: u64) {
        let (node, bucket) = self.node((self.accounts * billing::ACCOUNT_BYTES) as usize * 2 + (1 << 30));
        let (connection, (mut archive, mut tip), start) =
            (Connection::open().unwrap(), self.open(&node, 1).await, Instant::now());
        tip = run(&connection, &tip, |sqlite| sqlite.execute_batch(billing::SCHEMA)).await;
        for first in (0..self.accounts).step_by(100_000) {
            tip = run(&connection, &tip, |sqlite| {
                billing::load(sqlite, first..self.accounts.min(first + 100_000))
            })
            .await;
            self.publish(&mut archive, &mut tip).await;
        }
        self.describe("loaded", &tip, start);

        let (start, before, puts) = (Instant::now(), node.stats(), bucket.counts().put);
        for count in 1..=transactions {
            let draw = rand::random();
            tip = run(&connection, &tip, |sqlite| billing::bill(sqlite, self.accounts, draw)).await;
            if count % SNAPSHOT_EVERY == 0 || count == transactions {
                self.publish(&mut archive, &mut tip).await;
            }
        }
        self.describe("aged", &tip, start);
        let (after, each) = (node.stats(), transactions.max(1) as f64);
        println!(
            "  each transaction: {:.0} bytes uploaded, {:.2} pages compacted, {:.4} PUTs",
            (after.bucket_bytes_written - before.bucket_bytes_written) as f64 / each,
            (after.pages_compacted - before.pages_compacted) as f64 / each,
            (bucket.counts().put - puts) as f64 / each,
        );
    }

    /// Round trips from the manifest's GET to the answer, misses, GETs, and KiB read.
    async fn trial(&self, transaction: Transaction) -> [u64; 4] {
        let ((node, bucket), connection) = (self.node(1 << 30), Connection::open().unwrap());
        let (start, draw) = (self.host.now(), rand::random());
        let (_archive, image) = self.open(&node, u64::MAX).await;
        run(&connection, &image, |sqlite| transaction(sqlite, self.accounts, draw)).await;
        [
            (self.host.now() - start).div_duration_f64(ROUND_TRIP) as u64,
            node.stats().misses,
            bucket.counts().get,
            node.stats().bucket_bytes_read >> 10,
        ]
    }

    async fn report(&self) {
        let look_up: Transaction = |sqlite, accounts, random| {
            sqlite
                .prepare_cached("SELECT cents FROM accounts WHERE id = ?")?
                .exists([(random % accounts) as i64])
                .map(drop)
        };
        for (kind, transaction) in [("row", look_up), ("read", billing::enquire), ("commit", billing::bill)] {
            let trials: Vec<_> =
                stream::iter(0..TRIALS).map(|_| self.trial(transaction)).buffered(4).collect().await;
            print!("first {kind:6} p50/p99:");
            for (column, unit) in ["round trips", "misses", "GETs", "KiB"].into_iter().enumerate() {
                let mut values: Vec<_> = trials.iter().map(|trial| trial[column]).collect();
                values.sort_unstable();
                print!("  {}/{} {unit}", values[TRIALS / 2], values[TRIALS * 99 / 100 - 1]);
            }
            println!();
        }
    }
}

#[tokio::main(flavor = "current_thread", start_paused = true)]
async fn main() {
    let argument = |position, default| {
        std::env::args().nth(position).map_or(default, |text| text.parse().expect("a number"))
    };
    let host = Host::paused(rand::random);
    let objects = MemoryStore::new(host.clone(), ROUND_TRIP);
    let bench = Bench { host, objects, accounts: (argument(1, 2000) << 20) / billing::ACCOUNT_BYTES };
    bench.load_and_age(argument(2, 100_000)).await;
    bench.report().await;
}
