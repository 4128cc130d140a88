//! What a transaction on [wide rows with random keys](super::invoices) costs, when few of them fit in memory, or none has been used.

use std::{sync::Arc, time::Duration};

use anyhow::{Context, Result};
use rand::seq::IndexedRandom;
use tokio::time::{Instant, sleep};

use super::{
    Findings, Site,
    invoices::{self, Database, KINDS},
    site, traffic,
};
use crate::{
    bench::{meter::Durations, pool::Pool},
    cluster::{Cache, Cluster, Metrics},
    units::{duration, size},
};

const MOST_P99_MS: f64 = 250.0;
/// For a first answer, when the node has had no time to fetch anything.
const MOST_COLD_P99_MS: f64 = 450.0;
/// Beyond it a higher rate would only queue.
const SATURATED_MS: f64 = 2_000.0;
const LOADERS: usize = 6;
/// A node that is to have less is loaded with so much, and then started again. Otherwise loading would take most of the run.
const LOADING_MEMORY: u64 = 4 << 30;
/// It then has no log to take over.
const PROMPT_SNAPSHOTS: Duration = Duration::from_secs(3);
const USUAL_SNAPSHOTS: Duration = Duration::from_secs(150);

#[derive(clap::Args)]
pub struct Billing {
    /// The size of all databases together. They are on one node
    #[arg(long, env = "BUCKETBOUND_SIZE", default_value = "2GB", value_parser = size)]
    size: u64,
    /// The size of each
    #[arg(long, env = "BUCKETBOUND_EACH", default_value = "40MB", value_parser = size)]
    each: u64,
    /// The node's --memory, for each run. The first is compared with the last
    #[arg(long, env = "BUCKETBOUND_MEMORIES", value_delimiter = ',', default_value = "256MiB,8GiB", value_parser = size)]
    memories: Vec<u64>,
    /// The node's --threads
    #[arg(long, env = "BUCKETBOUND_NODE_THREADS", default_value_t = 2)]
    node_threads: usize,
    /// Transactions offered per second, in turn. Half of them write
    #[arg(long, env = "BUCKETBOUND_RATES", value_delimiter = ',', default_value = "500,1000,1500,2000", value_parser = clap::value_parser!(u32).range(1..))]
    rates: Vec<u32>,
    /// How long each is offered. The first also runs for as long before that
    #[arg(long, env = "BUCKETBOUND_DURATION", default_value = "30s", value_parser = duration)]
    duration: Duration,
    /// Let the kernel keep the node's disk cache in its own memory. Otherwise each miss goes to the device
    #[arg(long, env = "BUCKETBOUND_PAGE_CACHE")]
    page_cache: bool,
}

/// The names and units of what [`totals`] gives.
const TOTALS: [(&str, &str); 6] = [
    ("processor time", "us"),
    ("fetches in a row", ""),
    ("disk reads", ""),
    ("read from the device", "KB"),
    ("GETs", ""),
    ("uploaded", "KB"),
];

async fn totals(cluster: &Cluster) -> Result<[f64; TOTALS.len()]> {
    let (node, bucket) = (cluster.node(0), cluster.stats().await?);
    let metrics = Metrics::of(&node, Duration::from_secs(30));
    let count = async |name| metrics.sum(name).await.context("the node does not give its metrics");
    Ok([
        node.usage()?.cpu.as_micros() as f64,
        count("cache_misses").await? as f64,
        count("from=\"disk\"").await? as f64,
        node.bytes_read()? as f64 / 1e3,
        bucket.get as f64,
        bucket.bytes_received as f64 / 1e3,
    ])
}

fn databases(size: u64, each: u64) -> Vec<Arc<Database>> {
    (0..size.div_ceil(each.max(1)).max(1)).map(|number| Database::new(each, number)).collect()
}

/// Leaves the node with this `memory`, and with all the data on its disk if that has the room.
async fn load(cluster: &Cluster, databases: &[Arc<Database>], memory: u64) -> Result<()> {
    let restart = async |memory: u64, snapshot_after: Duration| {
        let node = cluster.node(0);
        node.set_variable("BUCKETBOUND_MEMORY", memory);
        node.set_variable("BUCKETBOUND_SNAPSHOT_AFTER", format!("{}s", snapshot_after.as_secs()));
        node.restart(Cache::Kept).await
    };
    let is_small = memory < LOADING_MEMORY;
    restart(memory.max(LOADING_MEMORY), if is_small { PROMPT_SNAPSHOTS } else { USUAL_SNAPSHOTS }).await?;
    invoices::load(&site::connect(cluster, LOADERS).await?, databases).await?;
    if is_small {
        site::await_collection(cluster).await?;
        restart(memory, USUAL_SNAPSHOTS).await?;
    }
    Ok(())
}

impl Billing {
    pub async fn run(self, site: &Site, findings: &mut Findings) -> Result<()> {
        let mut times = Vec::new();
        for (run, &memory) in self.memories.iter().enumerate() {
            times.extend(self.serve(&site.annex(&run.to_string()), memory, findings).await?);
        }
        if let [first, .., last] = times[..] {
            findings.bar("processor time at the first rate, first run over last", first / last, "", 2.0);
        }
        Ok(())
    }

    /// Gives the processor time of a transaction at the first rate.
    async fn serve(&self, site: &Site, memory: u64, findings: &mut Findings) -> Result<Option<f64>> {
        let flags = format!("--threads {} --http-listen 127.0.0.1:0", self.node_threads);
        let cluster = site.cluster(1, &flags).await?;
        let databases = databases(self.size, self.each);
        load(&cluster, &databases, memory).await?;
        let name = format!("{} MiB", memory >> 20);
        let time = tokio::select! {
            time = self.climb(&cluster, &databases, &name, findings) => time?,
            Err(error) = site::keep_evicting(cluster.node(0)), if !self.page_cache => return Err(error),
        };
        invoices::audit(&site::connect(&cluster, LOADERS).await?, &databases).await.map(|()| time)
    }

    async fn climb(
        &self,
        cluster: &Cluster,
        databases: &[Arc<Database>],
        name: &str,
        findings: &mut Findings,
    ) -> Result<Option<f64>> {
        let (mut first_time, mut highest) = (None, 0);
        for &rate in &self.rates {
            let pool = site::connect(cluster, (rate as usize).div_ceil(4)).await?;
            if first_time.is_none() {
                self.offer(&pool, databases, rate).await?;
            }
            let before = totals(cluster).await?;
            let (worst_p99, count) = self.offer(&pool, databases, rate).await?;
            let after = totals(cluster).await?;
            for (at, (figure, unit)) in TOTALS.into_iter().enumerate() {
                let each = (after[at] - before[at]) / count;
                findings.note(format!("{name}, {rate} tx/s: {figure} for each"), each, unit);
                first_time.get_or_insert(each);
            }
            findings.note(format!("{name}, {rate} tx/s: worst p99"), worst_p99, "ms");
            if worst_p99 <= MOST_P99_MS {
                highest = highest.max(rate);
            } else if worst_p99 > SATURATED_MS {
                break;
            }
        }
        findings.floor(format!("{name}: highest rate under 250 ms"), highest.into(), "tx/s", 1500.0);
        Ok(first_time)
    }

    /// Gives the p99 of the slowest kind, and how many transactions there were.
    async fn offer(&self, pool: &Arc<Pool>, databases: &[Arc<Database>], rate: u32) -> Result<(f64, f64)> {
        let next = || {
            let (pool, kind) = (pool.clone(), rand::random_range(0..KINDS.len()));
            let database = databases.choose(&mut rand::rng()).expect("there is one at least").clone();
            (kind, async move { database.transact(&pool, KINDS[kind]).await })
        };
        let (latency, _) =
            traffic::offer::<{ KINDS.len() }, _>(rate, |elapsed| elapsed >= self.duration, next).await?;
        let worst = latency.iter().map(|it| it.p99_ms).fold(0.0, f64::max);
        Ok((worst, latency.iter().map(|it| it.count as f64).sum()))
    }
}

#[derive(clap::Args)]
pub struct Waking {
    /// The size of all databases together. They are on one node
    #[arg(long, env = "BUCKETBOUND_SIZE", default_value = "2GB", value_parser = size)]
    size: u64,
    /// The size of each
    #[arg(long, env = "BUCKETBOUND_EACH", default_value = "40MB", value_parser = size)]
    each: u64,
    /// How long the node is left alone after its start, for each series
    #[arg(long, env = "BUCKETBOUND_QUIET", value_delimiter = ',', default_value = "1s,2m", value_parser = duration)]
    quiet: Vec<Duration>,
    /// Starts in each series. Every database gets one transaction after each
    #[arg(long, env = "BUCKETBOUND_STARTS", default_value_t = 4)]
    starts: usize,
}

impl Waking {
    pub async fn run(self, site: &Site, findings: &mut Findings) -> Result<()> {
        let cluster = site.cluster(1, "--cache-size 100GB").await?;
        let databases = databases(self.size, self.each);
        load(&cluster, &databases, 1 << 30).await?;
        cluster
            .node(0)
            .set_variable("BUCKETBOUND_SNAPSHOT_AFTER", format!("{}s", PROMPT_SNAPSHOTS.as_secs()));
        for &quiet in &self.quiet {
            let mut times: [Durations; KINDS.len()] = Default::default();
            for start in 0..self.starts {
                site::restart_all_empty(&cluster).await?;
                sleep(quiet).await;
                let pool = site::connect(&cluster, 1).await?;
                for (database, turn) in databases.iter().zip(start..) {
                    let (kind, began) = (turn % KINDS.len(), Instant::now());
                    database.transact(&pool, KINDS[kind]).await?;
                    times[kind].record(began.elapsed());
                }
                // A database that has gone idle has long had its snapshot.
                site::await_collection(&cluster).await?;
            }
            let bar = if quiet < Duration::from_secs(60) { MOST_COLD_P99_MS } else { MOST_P99_MS };
            for (kind, times) in KINDS.iter().zip(times) {
                let name = format!("after {quiet:?}: {kind:?}").to_lowercase();
                findings.note_latency(&name, times.percentiles(), Some(bar));
            }
        }
        invoices::audit(&site::connect(&cluster, LOADERS).await?, &databases).await
    }
}
