//! A bucket in memory, and nodes that open shards in it.
#![allow(dead_code, reason = "each test file uses its own part")]

use std::{ops::Deref, sync::Arc, time::Duration};

use bucket::{Bucket, Counts, Listed};
use bytes::Bytes;
use host::Host;
use pages::{
    Archive, CacheConfig, Connection, Held, Image, OnMiss, PageError, PageStore, Published, ReadFailure,
    SnapshotName, Tuning,
};
use rand::{Rng, SeedableRng, rngs::StdRng};
use stores::MemoryStore;

pub const PREFIX: &str = "7f/shard/m17/";
pub const ROUND_TRIP: Duration = Duration::from_millis(50);

pub struct World {
    pub host: Host,
    pub objects: MemoryStore,
    pub bucket: Bucket,
    pub tuning: Tuning,
}

impl World {
    /// Every request takes exactly [`ROUND_TRIP`].
    pub fn new(seed: u64, tuning: Tuning) -> Self {
        let mut random = StdRng::seed_from_u64(seed);
        Self::on(Host::paused(move || random.random()), ROUND_TRIP, tuning)
    }

    pub fn on(host: Host, latency: Duration, tuning: Tuning) -> Self {
        let objects = MemoryStore::new(host.clone(), latency);
        let bucket = Bucket::new(host.clone(), Arc::new(objects.clone())).with_resends(false);
        Self { host, objects, bucket, tuning }
    }

    /// A node with empty caches.
    pub fn node(&self, memory_bytes: usize) -> Arc<PageStore> {
        self.node_with(CacheConfig { memory_bytes, disk: None })
    }

    pub fn node_with(&self, config: CacheConfig) -> Arc<PageStore> {
        PageStore::with_tuning(self.host.clone(), self.bucket.clone(), config, self.tuning)
    }

    pub fn keys(&self) -> Vec<String> {
        self.objects.objects().keys().cloned().collect()
    }

    /// Newest first.
    pub fn manifests(&self, prefix: &str) -> Vec<Listed> {
        let mut listing = self.objects.listing("");
        listing.retain(|it| SnapshotName::from_key(&it.key).is_some_and(|name| name.key(prefix) == it.key));
        listing
    }

    pub async fn open(&self, node: &Arc<PageStore>, epoch: u64) -> Result<Owner, PageError> {
        self.open_at(node, PREFIX, epoch).await
    }

    pub async fn open_at(&self, node: &Arc<PageStore>, prefix: &str, epoch: u64) -> Result<Owner, PageError> {
        let (archive, tip, note) = node.open(prefix, self.manifests(prefix).first(), epoch).await?;
        Ok(Owner { archive, tip, note, connection: Connection::open().unwrap(), bucket: self.bucket.clone() })
    }

    /// A first owner with this much cache, once it has published a [`table`] of `rows`.
    pub async fn load(&self, memory_bytes: usize, rows: u32) -> Owner {
        let mut owner = self.open(&self.node(memory_bytes), 1).await.unwrap();
        owner.write(&table(rows)).await;
        owner.publish().await;
        owner
    }

    /// The requests that `work` makes, and how many round trips it lasts.
    pub async fn cost<T>(&self, work: impl Future<Output = T>) -> (T, Cost) {
        let (before, start) = (self.bucket.counts(), self.host.now());
        let outcome = work.await;
        let Counts { get, put, list, .. } = self.bucket.counts();
        let round_trips = (self.host.now() - start).div_duration_f64(ROUND_TRIP) as u64;
        let (get, put, list) = (get - before.get, put - before.put, list - before.list);
        (outcome, Cost { get, put, list, round_trips })
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Cost {
    pub get: u64,
    pub put: u64,
    pub list: u64,
    pub round_trips: u64,
}

pub struct Owner {
    pub archive: Archive,
    pub tip: Image,
    pub note: Option<Bytes>,
    pub connection: Connection,
    bucket: Bucket,
}

impl Deref for Owner {
    type Target = Image;
    fn deref(&self) -> &Image {
        &self.tip
    }
}

impl Owner {
    /// Commits, and returns the delta.
    pub async fn write(&mut self, sql: &str) -> Bytes {
        let (outcome, image) =
            run(&self.connection, &self.tip, |sqlite| transaction(sqlite, sql)).await.unwrap();
        outcome.unwrap();
        let delta = image.delta_from(&self.tip);
        self.tip = image;
        delta
    }

    pub async fn ask(&self, sql: &str) -> Result<String, PageError> {
        ask(&self.connection, &self.tip, sql).await
    }

    /// It records no changes, so every snapshot has the same stamp.
    pub async fn snapshot(&mut self) -> Published {
        self.archive.publish(&self.tip, &self.archive.past(), Bytes::new()).await.unwrap()
    }

    pub async fn publish(&mut self) {
        self.tip = self.snapshot().await.rebase(&self.tip);
    }

    /// Keeps no history. Returns whether anything was spared.
    pub async fn collect(&mut self) -> bool {
        self.expire(u64::MAX).await
    }

    pub async fn expire(&mut self, horizon: u64) -> bool {
        let Some(expiry) = self.archive.expiry() else { return false };
        let garbage = expiry.base(horizon).await.unwrap().garbage().await.unwrap();
        self.bucket.delete(garbage.keys).await;
        garbage.has_spared
    }
}

pub fn transaction(sqlite: &rusqlite::Connection, sql: &str) -> rusqlite::Result<()> {
    let transaction = sqlite.unchecked_transaction()?;
    transaction.execute_batch(sql)?;
    transaction.commit()
}

/// Runs `work` again after each miss, as an owner does.
pub async fn run<T>(
    connection: &Connection,
    image: &Image,
    work: impl Fn(&rusqlite::Connection) -> T,
) -> Result<(T, Image), PageError> {
    let mut held = Held::default();
    for _ in 0..100_000 {
        connection.attach(image, OnMiss::Stop);
        let outcome = work(connection.sqlite());
        match connection.detach() {
            Ok(image) => return Ok((outcome, image)),
            Err(ReadFailure::Miss(miss)) => image.fetch(miss, &mut held).await?,
            Err(ReadFailure::Failed(error)) => return Err(error),
        }
    }
    panic!("the run makes no progress");
}

/// Every value of every row, as text.
pub fn rows(sqlite: &rusqlite::Connection, sql: &str) -> rusqlite::Result<String> {
    let mut statement = sqlite.prepare_cached(sql)?;
    let (mut rows, mut values) = (statement.query([])?, Vec::new());
    while let Some(row) = rows.next()? {
        for column in 0..row.as_ref().column_count() {
            values.push(match row.get(column)? {
                rusqlite::types::Value::Text(text) => text,
                rusqlite::types::Value::Integer(number) => number.to_string(),
                other => format!("{other:?}"),
            });
        }
    }
    Ok(values.join(" "))
}

pub async fn ask(connection: &Connection, image: &Image, sql: &str) -> Result<String, PageError> {
    Ok(run(connection, image, |sqlite| rows(sqlite, sql)).await?.0.unwrap())
}

pub async fn exported(image: &Image) -> Vec<u8> {
    let mut file = Vec::new();
    image.export(&mut file).await.unwrap();
    file
}

/// A table `t` of about 20 rows to a page, with an index in no relation to their order.
pub fn table(rows: u32) -> String {
    format!(
        "CREATE TABLE t (id INTEGER PRIMARY KEY, k INTEGER, v TEXT); CREATE INDEX by_k ON t (k);
         PRAGMA user_version = 1;
         WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < {rows})
         INSERT INTO t SELECT i, i * 48271 % 1000003, printf('%d %d %.*c', i * 2654435761, i * i * 40503, 160, 'v') FROM n"
    )
}
