//! Random lives of one shard, checked against plain SQLite.
//!
//! Each life commits, stages, rewinds, forks, shrinks, publishes, abandons uploads, expires history, and changes owner with
//! the old one still writing, under caches as small as nothing. Whatever happens, every image still
//! held must answer as SQLite does, and a fresh node must recover the same bytes. So must every moment
//! from the horizon on, and an earlier one either does or fails.

mod common;

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use common::{Owner, PREFIX, World, ask, exported, rows, run, transaction};
use pages::{CacheConfig, Connection, Image, PageStore, Past, Tuning};
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};

const SCHEMA: &str = "CREATE TABLE t (id INTEGER PRIMARY KEY, k INTEGER, v TEXT CHECK (v <> 'bad'));
    CREATE INDEX by_k ON t (k, substr(v, 1, 200))";
const DUMP: &str = "SELECT id, k, length(v), substr(v, 1, 30) || substr(v, -30) FROM t
    UNION ALL SELECT 0, 0, 0, name FROM sqlite_schema";

/// One version of the shard.
#[derive(Clone)]
struct Version {
    image: Image,
    /// From the version before.
    delta: Bytes,
    /// The transactions since the database was created.
    script: Vec<String>,
}

impl Version {
    fn oracle(&self) -> rusqlite::Connection {
        let sqlite = rusqlite::Connection::open_in_memory().unwrap();
        self.script.iter().for_each(|sql| transaction(&sqlite, sql).unwrap());
        sqlite
    }
}

struct Life {
    random: StdRng,
    world: World,
    folder: tempfile::TempDir,
    epoch: u64,
    /// Whether large deltas go round the log.
    stages: bool,
    owner: Owner,
    /// The owner's. A change's stamp is its place in `log`, counting from 1.
    past: Past,
    zombie: Option<(Owner, Past, usize)>,
    connections: [Connection; 2],
    oracle: rusqlite::Connection,
    /// Every delta that can no longer be rewound. A snapshot's note is how many of them it holds.
    log: Vec<Bytes>,
    /// A digest of the file at each moment.
    digests: Vec<u64>,
    horizon: usize,
    /// How many changes the horizon stays behind.
    retention: usize,
    /// The last settled version, then the unsettled ones.
    versions: Vec<Version>,
    /// Old versions and private forks, with what they must answer.
    pinned: Vec<(Image, String)>,
}

async fn digest(image: &Image) -> Result<u64, std::io::Error> {
    let mut file = Vec::new();
    image.export(&mut file).await.map(|()| xxhash_rust::xxh3::xxh3_64(&file))
}

fn note(settled: usize) -> Bytes {
    settled.to_string().into()
}

fn node(world: &World, random: &mut StdRng, folder: &tempfile::TempDir) -> Arc<PageStore> {
    let memory_bytes = *[0, 30_000, 200_000, 50_000_000].choose(random).unwrap();
    let disk = random.random_bool(0.3).then(|| (folder.path().to_owned(), Some(1 << 20)));
    world.node_with(CacheConfig { memory_bytes, disk })
}

impl Life {
    async fn new(seed: u64) -> Self {
        let mut random = StdRng::seed_from_u64(seed);
        let middling = Tuning {
            inline_bytes: 4000,
            warm_bytes: 4000,
            object_bytes: 20_000,
            section_pages: 32,
            ..Tuning::tiny()
        };
        let tuning = *[Tuning::tiny(), middling, Tuning::default()].choose(&mut random).unwrap();
        // Behind a slow bucket, a new owner fetches spans and not frames.
        let latency = common::ROUND_TRIP * if seed.is_multiple_of(5) { 4 } else { 1 };
        let world = World::on(World::new(seed, tuning).host, latency, tuning);
        let folder = tempfile::tempdir().unwrap();
        let owner = world.open(&node(&world, &mut random, &folder), 1).await.unwrap();
        let first = Version { image: owner.tip.clone(), delta: Bytes::new(), script: Vec::new() };
        let connections = [Connection::open().unwrap(), Connection::open().unwrap()];
        let (oracle, versions, log, pinned) = (first.oracle(), vec![first], Vec::new(), Vec::new());
        Self {
            past: owner.archive.past(),
            digests: vec![digest(&owner).await.unwrap()],
            horizon: 0,
            retention: *[0, 0, 3, 15].choose(&mut random).unwrap(),
            random,
            world,
            folder,
            epoch: 1,
            stages: seed % 96 >= 48,
            owner,
            zombie: None,
            connections,
            oracle,
            log,
            versions,
            pinned,
        }
    }

    fn tip(&self) -> Version {
        self.versions.last().unwrap().clone()
    }

    fn statement(&mut self) -> String {
        let random = &mut self.random;
        let (id, span, salt) =
            (random.random_range(0..600), random.random_range(0..80), random.random::<u32>());
        let length = *[5, 100, 100, 700, 9000].choose(random).unwrap();
        let value = format!("{salt} || printf('%.*c', {length}, char(97 + id % 26)) || (id * {salt})");
        let range = format!("id BETWEEN {id} AND {}", id + if length > 1000 { span / 10 } else { span });
        match random.random_range(0..20) {
            0..8 => format!(
                "WITH RECURSIVE n(id) AS (SELECT 0 UNION ALL SELECT id + 1 FROM n WHERE id < 700)
                 INSERT OR REPLACE INTO t SELECT id, id * {salt} % 1000, {value} FROM n WHERE {range}"
            ),
            8..11 => format!("UPDATE t SET v = {value} WHERE {range}"),
            11..14 => format!("UPDATE t SET k = {salt} % 1000 WHERE id = {id}"),
            14..16 => format!("DELETE FROM t WHERE {range}"),
            16 => format!("SAVEPOINT s; DELETE FROM t WHERE k > {id}; ROLLBACK TO s"),
            17 => format!("UPDATE t SET v = iif(id > {id}, 'bad', 'good')"),
            18 => format!(
                "CREATE TABLE x{span} AS SELECT * FROM t WHERE {range}; PRAGMA user_version = {}",
                salt / 2 + 1
            ),
            _ => format!("DROP TABLE IF EXISTS x{span}; PRAGMA user_version = {}", salt / 2 + 1),
        }
    }

    /// One to three rounds, so that a delta spans several, on either connection.
    async fn commit(&mut self) {
        let Version { image: before, mut script, .. } = self.tip();
        let mut image = before.clone();
        if self.random.random_ratio(1, 60) {
            (image, script) = (image.truncated(), Vec::new());
            self.oracle = rusqlite::Connection::open_in_memory().unwrap();
        }
        for _ in 0..self.random.random_range(usize::from(!image.is_empty())..4) {
            // A file that vacuums itself shrinks as well as grows.
            let vacuum = image.is_empty() && self.random.random_bool(0.3);
            let sql = if image.is_empty() { SCHEMA.to_owned() } else { self.statement() };
            let connection = match image.is_empty() {
                true => &Connection::open().unwrap(),
                false => self.connections.choose(&mut self.random).unwrap(),
            };
            // A cache this small makes SQLite write pages before it knows whether it will commit.
            let cache_size = *[1, 500].choose(&mut self.random).unwrap();
            let work = |sqlite: &rusqlite::Connection| {
                sqlite.pragma_update(None, "cache_size", cache_size)?;
                if vacuum {
                    sqlite.pragma_update(None, "auto_vacuum", "full")?;
                }
                transaction(sqlite, &sql)
            };
            let (outcome, after) = run(connection, &image, work).await.unwrap();
            assert_eq!(outcome, transaction(&self.oracle, &sql), "{sql}");
            script.extend(outcome.ok().map(|()| sql));
            image = after;
        }
        let mut delta = image.delta_from(&before);
        if self.stages && delta.len() > 2000 {
            // Both kinds of key must be read, adopted and collected alike.
            let is_first = delta.len().is_multiple_of(2);
            delta = self.owner.archive.staging().stage(&image, delta, is_first).await;
        }
        self.versions.push(Version { delta, image, script });
    }

    fn rewind(&mut self) {
        self.versions.truncate(self.random.random_range(1..=self.versions.len()));
        self.oracle = self.tip().oracle();
    }

    async fn settle(&mut self) {
        let count = self.random.random_range(0..self.versions.len());
        for Version { delta, image, .. } in &self.versions[1..=count] {
            self.log.push(delta.clone());
            self.past.push(self.log.len() as u64, delta);
            self.digests.push(digest(image).await.unwrap());
        }
        self.versions.drain(..count);
    }

    async fn pin(&mut self) {
        let tip = self.tip();
        if tip.image.is_empty() {
            return;
        }
        let (sql, oracle) = (self.statement(), tip.oracle());
        let fork = run(&self.connections[0], &tip.image, |sqlite| transaction(sqlite, &sql)).await.unwrap();
        assert_eq!(fork.0, transaction(&oracle, &sql));
        self.pinned.push((fork.1, rows(&oracle, DUMP).unwrap()));
    }

    async fn check(&mut self) {
        let connection = self.connections.choose(&mut self.random).unwrap();
        if let Some((image, expected)) = self.pinned.pop_if(|_| self.random.random_bool(0.5)) {
            assert!(ask(connection, &image, DUMP).await.unwrap() == expected, "a pinned image has changed");
        }
        let tip = self.tip().image;
        if !tip.is_empty() {
            assert!(ask(connection, &tip, DUMP).await.unwrap() == rows(&self.oracle, DUMP).unwrap());
            assert_eq!(ask(connection, &tip, "PRAGMA integrity_check").await.unwrap(), "ok");
        }
    }

    /// Sometimes gives up part of the way, and rebases only some of the versions.
    async fn publish(&mut self) {
        self.settle().await;
        let patience =
            if self.random.random_ratio(1, 5) { self.random.random_range(0..300) } else { 1 << 30 };
        let publish = self.owner.archive.publish(&self.versions[0].image, &self.past, note(self.log.len()));
        if let Some(published) = self.world.host.timeout(Duration::from_millis(patience), publish).await {
            let (published, all) = (published.unwrap(), self.random.random_bool(0.7));
            self.past.rebase(&published);
            for version in self.versions.iter_mut().filter(|_| all || self.random.random()) {
                version.image = published.rebase(&version.image);
            }
            published.rebase(&self.versions[0].image).audit().await.unwrap();
        }
        if self.random.random_bool(0.7) {
            self.expire().await;
        }
    }

    /// Restates only some of the versions.
    async fn shrink(&mut self) {
        self.settle().await;
        let Some(shrunk) = self.owner.archive.shrink(&self.versions[0].image, self.past.clone()).await else {
            return;
        };
        for version in self.versions.iter_mut().filter(|_| self.random.random_bool(0.8)) {
            version.image = shrunk.restate(&version.image);
        }
    }

    async fn expire(&mut self) {
        self.horizon = self.log.len().saturating_sub(self.retention);
        self.owner.expire(self.horizon as u64).await;
    }

    /// Reads the horizon, a later moment, and any moment.
    async fn check_past(&mut self, past: Past) {
        let keys = self.world.keys();
        past.audit(self.horizon as u64, |key| keys.iter().any(|it| it == key)).await.unwrap();
        let later = self.random.random_range(self.horizon..=self.log.len());
        for moment in [self.horizon, later, self.random.random_range(0..=self.log.len())] {
            let image = past.image_at(moment as u64).await.map_err(std::io::Error::other);
            match async { digest(&image?).await }.await {
                Ok(digest) => assert_eq!(digest, self.digests[moment], "moment {moment} has changed"),
                Err(error) => assert!(moment < self.horizon, "moment {moment} is lost: {error}"),
            }
        }
    }

    /// The deposed owner publishes what it had settled. It can no longer confirm, so it never deletes.
    async fn haunt(&mut self) {
        if let Some((mut zombie, past, settled)) = self.zombie.take() {
            let publish = zombie.archive.publish(&zombie.tip, &past, note(settled));
            let (host, patience) =
                (self.world.host.clone(), Duration::from_millis(self.random.random_range(0..900)));
            futures::join!(host.timeout(patience, publish), self.expire());
        }
    }

    async fn recover(&mut self, epoch: u64) -> (Owner, Past) {
        let node = node(&self.world, &mut self.random, &self.folder);
        let mut owner = self.world.open(&node, epoch).await.unwrap();
        let held = owner.note.as_ref().map_or(0, |note| str::from_utf8(note).unwrap().parse().unwrap());
        let mut past = owner.archive.past();
        for (stamp, logged) in (held as u64 + 1..).zip(&self.log[held..]) {
            past.push(stamp, logged);
            owner.tip.apply(&node.unstage(PREFIX, logged.clone()).await.unwrap()).unwrap();
        }
        assert_eq!(owner.header(), self.versions[0].image.header());
        (owner, past)
    }

    async fn check_recovery(&mut self) {
        let (recovered, past) = self.recover(u64::MAX).await;
        self.check_past(past).await;
        assert!(
            exported(&recovered).await == exported(&self.versions[0].image).await,
            "recovered other bytes"
        );
    }

    /// To the next epoch, or to the same one, as when an idle shard is evicted and opened again.
    async fn change_owner(&mut self) {
        self.settle().await;
        let deposed = self.random.random_bool(0.7);
        self.epoch += u64::from(deposed);
        let (successor, past) = self.recover(self.epoch).await;
        let old_past = std::mem::replace(&mut self.past, past);
        self.versions.truncate(1);
        let mut old = std::mem::replace(&mut self.owner, successor);
        let recovered = std::mem::replace(&mut self.owner.tip, Image::empty());
        old.tip = std::mem::replace(&mut self.versions[0].image, recovered);
        self.zombie = deposed.then_some((old, old_past, self.log.len()));
        self.pinned.clear();
        self.oracle = self.tip().oracle();
    }

    /// A new owner's first snapshot and expiry leave the bucket with only what that needs.
    async fn check_nothing_leaks(mut self) {
        let (mut owner, _) = self.recover(self.epoch + 1).await;
        for _ in 0..2 {
            owner.publish().await;
            owner.collect().await;
            let mut needed = owner.audit().await.unwrap();
            needed.sort();
            assert_eq!(self.world.keys(), needed);
            owner.tip = owner.truncated();
        }
    }
}

#[tokio::main(flavor = "current_thread", start_paused = true)]
async fn live(seed: u64) {
    let mut life = Life::new(seed).await;
    for _ in 0..150 {
        match life.random.random_range(0..100) {
            0..48 => life.commit().await,
            48..52 => life.rewind(),
            52..57 => life.settle().await,
            57..61 => life.pin().await,
            61..65 => life.check().await,
            65..68 => life.check_past(life.past.clone()).await,
            68..88 => life.publish().await,
            88..92 => life.haunt().await,
            92..96 => life.check_recovery().await,
            _ => life.change_owner().await,
        }
        if seed % 192 >= 96 && life.random.random_ratio(1, 3) {
            life.shrink().await;
        }
    }
    life.check_recovery().await;
    life.check_nothing_leaks().await;
}

/// `PAGES_SEEDS=1000..5000` runs others.
#[test]
fn every_image_answers_as_sqlite_does_and_recovers_to_the_same_bytes() {
    let seeds = std::env::var("PAGES_SEEDS").unwrap_or("0..192".into());
    let (first, end) = seeds.split_once("..").unwrap();
    let seeds = parking_lot::Mutex::new(first.parse::<u64>().unwrap()..end.parse().unwrap());
    std::thread::scope(|scope| {
        for _ in 0..8 {
            scope.spawn(|| {
                for seed in std::iter::from_fn(|| seeds.lock().next()) {
                    assert!(std::panic::catch_unwind(|| live(seed)).is_ok(), "seed {seed} failed");
                }
            });
        }
    });
}
