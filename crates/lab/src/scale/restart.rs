//! Killing every node at once, under month-end load, over more data than the bucket's link carries in time.
//!
//! The data is loaded once, and one load runs through all the rounds. A round lasts from the kill until
//! every database has answered and the load has caught up, so its figures include the slow time on cold caches.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use tokio::{
    sync::watch,
    time::{Instant, sleep, timeout},
};

use super::{
    Findings, Site,
    site::{self, audit, census, census_since},
};
use crate::{
    bench::{Bench, report::Tick},
    bucket::{Capacity, Census, Faults, Outage, WIDE_LINK},
    cluster::{Cache, Cluster},
    units::{duration, size},
};

/// What a customer and its two invoices take in a database.
pub(super) const CUSTOMER_BYTES: u64 = 550;
/// The bucket's size, unless flags give another.
const FINITE: Capacity =
    Capacity { bandwidth: Some(200_000_000), connection_limit: Some(4_000), ..Capacity::ABSENT };
/// The load has caught up when a second's slowest 1% took less than this.
const CAUGHT_UP_MS: f64 = 2_000.0;

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
enum Round {
    /// The nodes come back on their old disks
    Kept,
    /// They come back with empty disks
    Empty,
    /// The same, and they are all killed again in the middle of their takeovers
    Twice,
    /// Empty disks, and one sixth of the keys are behind a tenth of the bandwidth
    Slow,
}

#[derive(clap::Args)]
pub struct Restart {
    /// Nodes in the cluster
    #[arg(long, env = "BUCKETBOUND_NODES", default_value_t = 50)]
    nodes: u16,
    /// Databases
    #[arg(long, env = "BUCKETBOUND_MERCHANTS", default_value_t = 40_000)]
    merchants: u32,
    /// The size of all databases together. The bucket has 200MB/s and 4,000 connections unless flags say otherwise
    #[arg(long, env = "BUCKETBOUND_SIZE", default_value = "10GB", value_parser = size)]
    size: u64,
    /// Month-end transactions offered per second, before, during and after the restarts
    #[arg(long, env = "BUCKETBOUND_RATE", default_value_t = 30_000)]
    rate: u32,
    /// The restarts to measure, in order
    #[arg(long, env = "BUCKETBOUND_ROUNDS", value_delimiter = ',', default_value = "kept,empty,twice,slow")]
    rounds: Vec<Round>,
    /// Restarts before the load begins, after each of which every database is taken over
    #[arg(long, env = "BUCKETBOUND_EARLIER", default_value_t = 0)]
    earlier: u32,
    /// How long the load runs before the first kill. By then most of what was loaded has its snapshot
    #[arg(long, env = "BUCKETBOUND_WARM_UP", default_value = "150s", value_parser = duration)]
    warm_up: Duration,
    /// In the round "twice", how long the nodes live in between
    #[arg(long, env = "BUCKETBOUND_INTERVAL", default_value = "3s", value_parser = duration)]
    interval: Duration,
    /// A round that has not caught up after this long is the last
    #[arg(long, env = "BUCKETBOUND_ROUND_LIMIT", default_value = "2m", value_parser = duration)]
    round_limit: Duration,
    /// Connections that ask each database for one row after a restart
    #[arg(long, env = "BUCKETBOUND_ASKERS", default_value_t = 2_000)]
    askers: usize,
    /// For this long before a kill a sixteenth of the bucket does not answer, so that payments pile up in doubt
    #[arg(long, env = "BUCKETBOUND_SICK", default_value = "0", value_parser = duration)]
    sick: Duration,
    /// From a kill on, the bucket's process is paused for this many milliseconds in every hundred
    #[arg(long, env = "BUCKETBOUND_STARVED", default_value_t = 0, value_parser = clap::value_parser!(u64).range(..100))]
    starved: u64,
    /// More flags for the workload, as for `bench`
    #[arg(
        long,
        env = "BUCKETBOUND_BENCH_FLAGS",
        allow_hyphen_values = true,
        default_value = "",
        value_name = "FLAGS"
    )]
    bench_flags: String,
}

/// Each second of the load so far.
type Timeline = watch::Receiver<Vec<Tick>>;

impl Restart {
    pub async fn run(self, site: &Site, findings: &mut Findings) -> Result<()> {
        let Self { nodes, merchants, rate, bench_flags, .. } = &self;
        let customers = self.size / CUSTOMER_BYTES;
        let flags = format!(
            "--nodes {nodes} --merchants {merchants} --customers {customers} --warm-up 0 --duration 1day {bench_flags}"
        );
        // Loading and auditing are not what is measured, so the link is wide for those.
        let wide = Capacity { bandwidth: Some(WIDE_LINK), ..Capacity::default() };
        let bench = site.resized(wide).month_end(&flags).await?;
        let cluster = bench.cluster().context("it started one")?;
        findings.note(format!("loading {merchants} databases"), bench.load_time().as_secs_f64(), "s");
        for _ in 0..self.earlier {
            restart_all(cluster, Cache::Empty).await?;
            self.ask_all(&bench, Instant::now()).await?;
        }

        let (ticks, mut timeline) = watch::channel(Vec::new());
        let load = bench.stage(Some(*rate), |tick| {
            eprintln!("{tick}");
            ticks.send_modify(|ticks| ticks.push(*tick));
        });
        let rounds = async {
            sleep(self.warm_up).await;
            let stored = census(cluster).await?;
            findings.note("snapshots in the bucket", snapshot_bytes(&stored) / 1e9, "GB");
            for &round in &self.rounds {
                if !self.play(round, &bench, site.capacity().or(FINITE), &mut timeline, findings).await? {
                    break;
                }
            }
            bench.stop();
            cluster.clear_faults().await
        };
        tokio::try_join!(load, rounds)?;
        findings.bar(
            "prepares in doubt once the load ends",
            site::total(cluster, "in_doubt").await? as f64,
            "",
            0.0,
        );
        audit(&bench).await
    }

    /// Returns whether the load caught up.
    async fn play(
        &self,
        round: Round,
        bench: &Bench,
        capacity: Capacity,
        timeline: &mut Timeline,
        findings: &mut Findings,
    ) -> Result<bool> {
        let cluster = bench.cluster().context("it started one")?;
        let name = |figure: &str| format!("{round:?}: {figure}").to_lowercase();
        let cache = if round == Round::Kept { Cache::Kept } else { Cache::Empty };
        let slow_sixth = capacity.bandwidth.filter(|_| round == Round::Slow).map(|whole| whole / 10);
        let limit = if round == Round::Slow { 30.0 } else { 20.0 };

        let present = if round == Round::Kept { Some(present_bytes(cluster).await?) } else { None };
        findings.note_load(&format!("at the kill, {round:?}").to_lowercase());
        sicken(cluster, self.sick).await?;
        let (first_tick, killed_at) = (timeline.borrow().len(), Instant::now());
        site::kill_all(cluster).await;
        cluster.clear_faults().await?;
        cluster.control()?.set_capacity(capacity.or(Capacity { slow_sixth, ..capacity })).await?;
        let (before, totals, fences) =
            (census(cluster).await?, cluster.stats().await?, count_fences(cluster)?);

        let recovery = async {
            restart_all(cluster, cache).await?;
            if round == Round::Twice {
                sleep(self.interval).await;
                restart_all(cluster, cache).await?;
            }
            findings.note(
                name("until every node accepts connections"),
                killed_at.elapsed().as_secs_f64(),
                "s",
            );
            let answered = self.ask_all(bench, killed_at).await?;
            findings.note(name("until half the databases have answered"), answered[answered.len() / 2], "s");
            findings.bar(name("until all have"), killed_at.elapsed().as_secs_f64(), "s", limit);
            let asked_until = timeline.borrow().len();
            let is_prompt = |tick: &Tick| tick.committed_per_second > 0.0 && tick.worst_p99_ms < CAUGHT_UP_MS;
            timeline.wait_for(|ticks| ticks[asked_until..].last().is_some_and(is_prompt)).await?;
            anyhow::Ok(())
        };
        let has_caught_up = tokio::select! {
            recovered = timeout(self.round_limit, recovery) => recovered.ok().transpose()?.is_some(),
            () = starve(cluster, self.starved), if self.starved > 0 => false,
        };
        cluster.bucket_process().inspect(|bucket| bucket.resume());

        let ticks = timeline.borrow()[first_tick..].to_vec();
        let outage = ticks.iter().map(|tick| tick.longest_outage_seconds).fold(0.0, f64::max);
        let (seconds, most) = (killed_at.elapsed().as_secs_f64(), self.round_limit.as_secs_f64());
        findings.bar(name("until the load has caught up"), seconds, "s", most);
        findings.bar(name("longest that a database left the load unanswered"), outage, "s", limit);
        findings.bar(
            name("transactions given up"),
            ticks.iter().map(|tick| tick.failed_per_second).sum(),
            "",
            0.0,
        );
        findings.bar(name("nodes fenced"), (count_fences(cluster)? - fences) as f64, "", 0.0);

        let (requests, totals) =
            (census_since(cluster, &before).await?, cluster.stats().await?.since(totals));
        if let Some(present) = present {
            let fetched: u64 =
                SNAPSHOTS.iter().filter_map(|kind| Some(requests.get(*kind)?.bytes_sent)).sum();
            findings.bar(name("share of the snapshots fetched again"), fetched as f64 / present, "", 0.1);
        }
        findings.note(name("connections refused"), totals.refused_connections as f64, "");
        findings.note(name("requests throttled"), totals.throttled as f64, "");
        findings.note_traffic(&name(""), &requests);
        Ok(has_caught_up)
    }

    /// Reads each database's last account. Returns when each answered, in seconds from `since`, soonest first.
    async fn ask_all(&self, bench: &Bench, since: Instant) -> Result<Vec<f64>> {
        let pool = site::connect(bench.cluster().context("it started one")?, self.askers).await?;
        let ask = |(name, accounts): (String, i64)| {
            let pool = pool.clone();
            async move {
                let last = accounts - 1;
                let answers = pool
                    .insist(&format!("SELECT account FROM {name}.balances WHERE account = {last}"))
                    .await?;
                let found = answers.first().and_then(|answer| answer.rows.first()?.integer(0));
                ensure!(found == Some(last), "{name} has lost its last account");
                Ok(since.elapsed().as_secs_f64())
            }
        };
        let databases = bench.databases().map(|(name, accounts)| (name.to_owned(), accounts)).collect();
        pool.for_each("Asking every database", databases, ask).await
    }
}

/// The kinds of object that snapshots consist of.
const SNAPSHOTS: [&str; 2] = ["image", "pages"];

fn snapshot_bytes(census: &Census) -> f64 {
    SNAPSHOTS.iter().filter_map(|kind| Some(census.get(*kind)?.bytes)).sum::<u64>().max(1) as f64
}

/// What the newest snapshots take. No restart reads history, so it must not make what is fetched look small.
async fn present_bytes(cluster: &Cluster) -> Result<f64> {
    let (stored, history) = tokio::try_join!(census(cluster), site::total(cluster, "history_bytes"))?;
    Ok((snapshot_bytes(&stored) - history as f64).max(1.0))
}

async fn restart_all(cluster: &Cluster, cache: Cache) -> Result<()> {
    site::kill_all(cluster).await;
    try_join_all(cluster.nodes().iter().map(|node| node.restart(cache))).await.map(drop)
}

fn count_fences(cluster: &Cluster) -> Result<usize> {
    cluster.nodes().iter().map(|node| node.fences()).sum()
}

async fn sicken(cluster: &Cluster, duration: Duration) -> Result<()> {
    let silent = Faults { outage: Some(Outage::Silent), ..Faults::default() };
    let keys = format!("{}/a", cluster.location().trim_start_matches("s3://"));
    for node in (0..cluster.nodes().len()).filter(|_| !duration.is_zero()) {
        cluster.set_faults_on(node, &keys, silent).await?;
    }
    sleep(duration).await;
    Ok(())
}

/// As a host does that has sold its processors twice.
async fn starve(cluster: &Cluster, percent: u64) {
    while let Some(bucket) = cluster.bucket_process() {
        bucket.pause().await;
        sleep(Duration::from_millis(percent)).await;
        bucket.resume();
        sleep(Duration::from_millis(100 - percent)).await;
    }
}
