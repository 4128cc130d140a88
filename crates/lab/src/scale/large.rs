//! The busiest merchant: one database far larger than any node's memory, through all that happens to one.

use std::{pin::pin, sync::Arc, time::Duration};

use anyhow::{Context, Result, ensure};
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use tokio::time::{Instant, sleep};

use super::{
    Findings, Site,
    documents::{self, BODY_BYTES, Database},
    findings::MIB,
    site,
    traffic::Traffic,
};
use crate::{
    bench::pool::Pool,
    cluster::Cluster,
    units::{duration, size},
};

const LOADERS: usize = 16;
/// A backfill's transactions have about 2 MB of rows each, and this many run at once.
const BACKFILL_ROWS: i64 = 2_000;
const BACKFILLERS: usize = 4;
/// Neighbours have noticed if their p99 is this many times a calm one.
const NOTICEABLE: f64 = 1.5;

#[derive(clap::Args)]
pub struct Large {
    /// The database
    #[arg(long, env = "BUCKETBOUND_LARGE", default_value = "20GB", value_parser = size)]
    large: u64,
    /// Each of the three nodes' memory
    #[arg(long, env = "BUCKETBOUND_MEMORY", default_value = "1GiB", value_parser = size)]
    memory: u64,
    /// Transactions offered to it per second, on rows anywhere in it. Half of them write
    #[arg(long, env = "BUCKETBOUND_RATE", default_value_t = 1_600)]
    rate: u32,
    /// Fill the new column in only so much of it [default: all]
    #[arg(long, env = "BUCKETBOUND_BACKFILL", value_parser = size)]
    backfill: Option<u64>,
    /// Databases of 1 MB beside it, which together get a third of that rate
    #[arg(long, env = "BUCKETBOUND_NEIGHBOURS", default_value_t = 60)]
    neighbours: usize,
    /// How long it is served with nothing else going on, and after each change of owner
    #[arg(long, env = "BUCKETBOUND_DURATION", default_value = "30s", value_parser = duration)]
    duration: Duration,
}

struct Scene<'a> {
    cluster: &'a Cluster,
    findings: &'a mut Findings,
    neighbours: Traffic,
    /// The neighbours' p99 before the large database existed.
    calm_ms: f64,
    neighbours_stay: bool,
    memory: u64,
}

impl Large {
    pub async fn run(self, site: &Site, findings: &mut Findings) -> Result<()> {
        let Self { large, memory, rate, backfill: part, neighbours, duration } = self;
        let cluster = &site.cluster(3, &format!("--memory {memory}")).await?;
        let (database, pool) = (Database::new(large, 0), site::connect(cluster, LOADERS).await?);
        let filled = part.map_or(database.rows, |bytes| database.rows.min((bytes / BODY_BYTES) as i64));
        let traffic = async |databases: Arc<[_]>, rate: u32| {
            let pool = site::connect(cluster, rate as usize / 2 + 1).await?;
            anyhow::Ok(Traffic { pool, databases, rate, reads: 0.5, skew: 0.0 })
        };
        let small = (0..neighbours).map(|number| Database::new(1_000_000, number)).collect();
        let (own, neighbours) =
            (traffic([database.clone()].into(), rate).await?, traffic(small, rate.div_ceil(3)).await?);
        documents::load(&neighbours.pool, &neighbours.databases).await?;
        let calm_ms = neighbours.run(duration / 3).await?.latency.p99_ms;
        findings.note("neighbours by themselves, p99", calm_ms, "ms");
        let mut scene = Scene { cluster, findings, neighbours, calm_ms, neighbours_stay: true, memory };

        let wait = || sleep(duration).map(Ok);
        let load = async { documents::load(&pool, &own.databases).await.map(drop) };
        scene.during("loading", None, load).await?;
        scene.during("serving", Some((&own, 1.0)), wait()).await?;
        scene.during("backfilling", Some((&own, 1.0)), backfill(&pool, &database, filled)).await?;
        for (what, definition) in definitions(&database.name) {
            scene.during(what, Some((&own, 1.0)), define(&pool, &definition)).await?;
        }
        let mut first_rows = Duration::ZERO;
        scene.during("streaming", Some((&own, 1.0)), stream_all(&pool, &database, &mut first_rows)).await?;
        scene.findings.bar("streaming: the first rows", first_rows.as_secs_f64(), "s", 1.0);

        // A third of the neighbours change owners with it.
        scene.neighbours_stay = false;
        let owner = site::owner_of(cluster, &database.name).await?;
        let leave = async {
            ensure!(owner.terminate(Duration::from_secs(60)).await.success(), "the owner did not leave");
            wait().await
        };
        scene.during("moving", Some((&own, 5.0)), leave).await?;
        let owner = site::owner_of(cluster, &database.name).await?;
        let die = async {
            owner.kill().await;
            wait().await
        };
        scene.during("taking over", Some((&own, 5.0)), die).await?;

        check_index(&own.pool, &database, filled).await?;
        let written = documents::audit(&own.pool, &own.databases).await?
            + documents::audit(&own.pool, &scene.neighbours.databases).await?;
        scene.findings.note("written rows found again", written as f64, "");
        Ok(())
    }
}

impl Scene<'_> {
    /// Does `work` beside the neighbours' traffic, and perhaps the database's `own`, which may wait so many seconds.
    async fn during(
        &mut self,
        what: &str,
        own: Option<(&Traffic, f64)>,
        work: impl Future<Output = Result<()>>,
    ) -> Result<()> {
        let (began, done, mut resident) = (Instant::now(), tokio::sync::SetOnce::new(), 0);
        let watched = async {
            let mut work = pin!(work);
            while tokio::time::timeout(Duration::from_millis(100), &mut work)
                .await
                .ok()
                .transpose()?
                .is_none()
            {
                let usages = self.cluster.nodes().into_iter().filter_map(|node| node.usage().ok());
                resident = usages.fold(resident, |most, usage| most.max(usage.resident_bytes));
            }
            Ok(done.set(began.elapsed())?)
        };
        let is_over = || done.initialized();
        let served = async {
            let Some((traffic, most)) = own else { return Ok(None) };
            anyhow::Ok(Some((traffic.run_until(|_| is_over()).await?.latency, most)))
        };
        let ((), served, beside) =
            tokio::try_join!(watched, served, self.neighbours.run_until(|_| is_over()))?;

        let findings = &mut *self.findings;
        findings.note(format!("{what}: took"), done.wait().await.as_secs_f64(), "s");
        if let Some((latency, most)) = served {
            match self.neighbours_stay {
                true => findings.bar(format!("{what}: its own p99"), latency.p99_ms, "ms", 250.0),
                false => findings.note(format!("{what}: its own p99"), latency.p99_ms, "ms"),
            }
            findings.bar(format!("{what}: its longest wait"), latency.max_ms / 1000.0, "s", most);
        }
        let (name, p99_ms) = (format!("{what}: neighbours' p99"), beside.latency.p99_ms);
        match self.neighbours_stay {
            true => findings.bar(name, p99_ms, "ms", self.calm_ms * NOTICEABLE),
            false => findings.note(name, p99_ms, "ms"),
        }
        findings.bar(
            format!("{what}: most resident"),
            resident as f64 / MIB,
            "MiB",
            self.memory as f64 * 1.25 / MIB,
        );
        findings.note(format!("{what}: in the bucket"), self.cluster.stats().await?.bytes as f64 / 1e9, "GB");
        Ok(())
    }
}

/// Adds a column, and gives so many rows a value, in batches.
async fn backfill(pool: &Arc<Pool>, Database { name, .. }: &Database, rows: i64) -> Result<()> {
    pool.insist(&format!("ALTER TABLE {name}.documents ADD COLUMN IF NOT EXISTS code BIGINT")).await?;
    let batch = async |first: i64| {
        let range = format!("id >= {first} AND id < {}", rows.min(first + BACKFILL_ROWS));
        pool.insist(&format!("UPDATE {name}.documents SET code = id * {FACTOR} % {PRIME} WHERE {range}"))
            .await
            .map(drop)
    };
    let firsts = stream::iter((0..rows).step_by(BACKFILL_ROWS as usize));
    firsts.map(batch).buffer_unordered(BACKFILLERS).try_collect().await
}

/// A row's code is its id, scattered one to one.
const FACTOR: i64 = 1_103_515_245;
const PRIME: i64 = (1 << 31) - 1;

/// Every write changes the unique index, which so has the most to catch up on.
fn definitions(database: &str) -> [(&'static str, Vec<String>); 3] {
    let table = format!("{database}.documents");
    let constraint = format!(
        "ALTER TABLE {table} DROP CONSTRAINT IF EXISTS whole, ADD CONSTRAINT whole CHECK (body <> '') NOT VALID"
    );
    [
        (
            "indexing",
            vec![format!("CREATE INDEX CONCURRENTLY IF NOT EXISTS by_code ON {table} (code, reference)")],
        ),
        (
            "indexing what changes",
            vec![format!(
                "CREATE UNIQUE INDEX CONCURRENTLY IF NOT EXISTS by_stamp ON {table} (stamp, reference)"
            )],
        ),
        ("validating", vec![constraint, format!("ALTER TABLE {table} VALIDATE CONSTRAINT whole")]),
    ]
}

async fn define(pool: &Arc<Pool>, statements: &[String]) -> Result<()> {
    let mut session = pool.servers().connect().await?.connection;
    for statement in statements {
        session.query(statement).await?;
    }
    Ok(())
}

/// Reads every row through a cursor.
async fn stream_all(pool: &Arc<Pool>, database: &Database, first_rows: &mut Duration) -> Result<()> {
    let (mut session, began, mut next) = (pool.servers().connect().await?.connection, Instant::now(), 0);
    let query = format!("SELECT id, body FROM {}.documents ORDER BY id", database.name);
    session.query(&format!("BEGIN; DECLARE everything CURSOR FOR {query}")).await?;
    while let [answer] = &session.query("FETCH 1000 FROM everything").await?[..]
        && !answer.rows.is_empty()
    {
        if next == 0 {
            *first_rows = began.elapsed();
        }
        for row in &answer.rows {
            ensure!(
                row.integer(0) == Some(next) && row.text(1) == Some(&database.body(next)),
                "row {next} is wrong"
            );
            next += 1;
        }
    }
    ensure!(next == database.rows, "the cursor ended after {next} rows");
    Ok(())
}

/// Finds rows through the index, and counts all its entries.
async fn check_index(pool: &Arc<Pool>, database: &Database, filled: i64) -> Result<()> {
    let ask = async |select: &str, condition: String| {
        let sql = format!("SELECT {select} FROM {}.documents WHERE {condition}", database.name);
        pool.insist(&sql).await?.first().and_then(|answer| answer.rows.first()?.integer(0)).context(sql)
    };
    let lookup = async |id: i64| {
        ensure!(ask("id", format!("code = {}", id * FACTOR % PRIME)).await? == id, "row {id} is misfiled");
        Ok(())
    };
    stream::iter(0..1000)
        .map(|_| lookup(database.any_row() % filled))
        .buffer_unordered(100)
        .try_collect::<()>()
        .await?;
    let count =
        |part: i64| ask("count(*)", format!("code >= {} AND code < {}", part << 26, (part + 1) << 26));
    let counts: Vec<_> = stream::iter(0..32).map(count).buffer_unordered(4).try_collect().await?;
    ensure!(counts.iter().sum::<i64>() == filled, "the index has these entries: {counts:?}");
    let unfilled = ask("count(*)", "code IS NULL".into()).await?;
    ensure!(filled + unfilled == database.rows, "the index has {unfilled} entries without a code");
    Ok(())
}
