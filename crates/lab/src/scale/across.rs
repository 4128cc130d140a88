//! SQL across databases: sums of a fleet table, and month-end beside those sums or reading a shared table.

use std::{convert::Infallible, sync::Arc, time::Duration};

use anyhow::{Context, Result, ensure};
use tokio::time::{Instant, sleep};

use super::{
    Findings, Site,
    findings::MIB,
    site::{self, audit, census, census_since},
};
use crate::{
    bench::{Bench, pool::Pool, report::StageReport},
    bucket::Stats,
    cluster::Cluster,
    units::duration,
};

/// Each timing is repeated so often.
const RUNS: usize = 3;
/// Payments move money, and nothing else changes a balance.
const SUM: &str = "SELECT sum(cents)::bigint FROM balances";

#[derive(clap::Args)]
pub struct Across {
    /// What to measure
    #[arg(long, env = "BUCKETBOUND_MEASURE", value_enum, default_value_t = Measure::Open)]
    measure: Measure,
    /// Nodes in the cluster
    #[arg(long, env = "BUCKETBOUND_NODES", default_value_t = 8)]
    nodes: u16,
    /// Databases, each with month-end's tables
    #[arg(long, env = "BUCKETBOUND_MERCHANTS", default_value_t = 40_000)]
    merchants: u32,
    /// Month-end transactions offered per second
    #[arg(long, env = "BUCKETBOUND_RATE", default_value_t = 20_000)]
    rate: u32,
    /// How long each load is measured. The shared table changes once in that time
    #[arg(long, env = "BUCKETBOUND_DURATION", default_value = "60s", value_parser = duration)]
    duration: Duration,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Measure {
    /// Sum all merchants, find one invoice among them, and sum them again while a node dies
    Open,
    /// Sum them after a restart with empty caches
    Closed,
    /// Month-end alone, and beside one sum after another
    BesideSums,
    /// Month-end alone, and with every write reading a shared table
    SharedReads,
}

/// Someone who queries the fleet tables, and knows what their sum must be.
struct Finance {
    pool: Arc<Pool>,
    cents: i64,
}

impl Finance {
    async fn connect(bench: &Bench) -> Result<Self> {
        let pool = site::connect(bench.cluster().context("it started one")?, 1).await?;
        Ok(Self { pool, cents: bench.all_cents() })
    }

    /// Returns the seconds that it took.
    async fn expect(&self, query: &str, expected: i64) -> Result<f64> {
        let began = Instant::now();
        let answer = self.pool.insist_for(Duration::from_secs(600), query).await?[0].rows[0].integer(0);
        ensure!(answer == Some(expected), "{query} gave {answer:?}, and not {expected}");
        Ok(began.elapsed().as_secs_f64())
    }

    async fn sum(&self) -> Result<f64> {
        self.expect(SUM, self.cents).await
    }
}

impl Across {
    pub async fn run(self, site: &Site, findings: &mut Findings) -> Result<()> {
        let (Self { nodes, merchants, .. }, millis) = (&self, self.duration.as_millis());
        let warm_up = (millis / 4).min(5000);
        let flags =
            format!("--nodes {nodes} --merchants {merchants} --warm-up {warm_up}ms --duration {millis}ms");
        let bench = site.month_end(&flags).await?;
        findings.note(format!("loading {merchants} merchants"), bench.load_time().as_secs_f64(), "s");
        let (finance, like) = (Finance::connect(&bench).await?, bench.busiest_database());
        let prefix = like.trim_end_matches('0');
        let patterns = Vec::from_iter((0..10).map(|digit| format!("{prefix}{digit}*"))).join(",");
        let import = format!(
            "IMPORT FOREIGN SCHEMA public FROM SERVER fleet INTO public OPTIONS (databases '{patterns}', like '{like}')"
        );
        finance.pool.insist("ALTER SYSTEM SET bucketbound.retention = '1 day'").await?;
        finance.pool.insist(&import).await?;
        match self.measure {
            Measure::Open => open(&bench, &finance, findings).await,
            Measure::Closed => self.closed(&bench, findings).await,
            Measure::BesideSums => {
                let (alone, mut times) = (self.month_end(&bench).await?, Vec::new());
                let sums = async {
                    loop {
                        times.push(finance.sum().await?);
                    }
                };
                compare("beside sums", &alone, &self.month_end_beside(&bench, sums).await?, findings);
                findings.note("exact sums", times.len() as f64, "");
                findings.note("the slowest of them", times.into_iter().fold(0.0, f64::max), "s");
                audit(&bench).await
            }
            Measure::SharedReads => {
                let alone = self.month_end(&bench).await?;
                let change = bench.read_shared_rates(&finance.pool).await?;
                let changes = async {
                    sleep(self.duration * 3 / 4).await;
                    finance.pool.insist(&change).await?;
                    std::future::pending().await
                };
                compare("reading rates", &alone, &self.month_end_beside(&bench, changes).await?, findings);
                audit(&bench).await
            }
        }
    }

    async fn month_end(&self, bench: &Bench) -> Result<StageReport> {
        bench.stage(Some(self.rate), |_| {}).await
    }

    async fn month_end_beside(
        &self,
        bench: &Bench,
        other: impl Future<Output = Result<Infallible>>,
    ) -> Result<StageReport> {
        tokio::select! {
            stage = self.month_end(bench) => stage,
            Err(error) = other => Err(error),
        }
    }

    async fn closed(&self, bench: &Bench, findings: &mut Findings) -> Result<()> {
        let cluster = bench.cluster().context("it started one")?;
        site::await_collection(cluster).await?;
        site::kill_all(cluster).await;
        site::restart_all_empty(cluster).await?;
        let finance = Finance::connect(bench).await?;
        // The first has the nodes claim their groups.
        let of_none = || finance.expect("SELECT count(*) FROM balances WHERE database = ''", 0);
        let fixed = of_none().await.and(of_none().await)?;
        findings.note("the sum of none, which does not grow with their number", fixed, "s");
        let (memory, merchants) = (site::peak_resident_bytes(cluster)?, f64::from(self.merchants));
        for _ in 0..RUNS {
            let before = census(cluster).await?;
            let seconds = finance.sum().await?;
            let requests = census_since(cluster, &before).await?;
            let of_databases = ["image", "pages", "pack"].iter().filter_map(|kind| requests.get(*kind));
            findings.note("the sum of all, closed", seconds, "s");
            findings.bar(
                "a million at that pace",
                fixed + (seconds - fixed).max(0.0) * 1e6 / merchants,
                "s",
                60.0,
            );
            findings.note(
                "requests for each",
                of_databases.map(Stats::requests).sum::<u64>() as f64 / merchants,
                "",
            );
        }
        let growth = (site::peak_resident_bytes(cluster)? - memory) / MIB;
        findings.bar("growth of a node's peak memory", growth, "MiB", 256.0);
        findings.note("open databases afterwards", site::total(cluster, "shards").await? as f64, "");
        Ok(())
    }
}

async fn open(bench: &Bench, finance: &Finance, findings: &mut Findings) -> Result<()> {
    let (cluster, like) = (bench.cluster().context("it started one")?, bench.busiest_database());
    let invoice = format!("INSERT INTO {like}.invoices SELECT -1, 'lost', min(id), 7 FROM {like}.customers");
    finance.pool.insist(&invoice).await?;
    let mut usual = 0.0;
    for _ in 0..RUNS {
        usual = finance.sum().await?;
        findings.bar("the sum of all", usual, "s", 1.0);
        let found = finance.expect("SELECT total FROM invoices WHERE key = 'lost'", 7).await?;
        findings.bar("one invoice among them", found, "s", 1.0);
    }
    let victim = bystander(cluster, &finance.pool).await?;
    let kill = async {
        sleep(Duration::from_secs_f64(usual / 3.0)).await;
        cluster.node(victim).kill().await;
    };
    let seconds = tokio::join!(finance.sum(), kill).0?;
    findings.bar("the sum while a node dies, later by", seconds - usual, "s", 5.0);
    Ok(())
}

/// An owner that the pool's one connection does not lead to, unless there is no other.
async fn bystander(cluster: &Cluster, pool: &Arc<Pool>) -> Result<usize> {
    let pooled = pool.take(None).await;
    let own = pooled.node;
    pool.give_back(pooled);
    Ok(cluster.manifest().owners().await?.into_values().find(|owner| *owner != own).unwrap_or(own))
}

fn compare(how: &str, alone: &StageReport, other: &StageReport, findings: &mut Findings) {
    for ((kind, before), after) in alone.latency.iter().zip(other.latency.values()) {
        findings.note(format!("{} p99, alone", kind.name()), before.p99_ms, "ms");
        findings.bar(format!("{} p99, {how}", kind.name()), after.p99_ms, "ms", 1.1 * before.p99_ms);
    }
    for (how, stage) in [("alone", alone), (how, other)] {
        let micros = stage.machine.server_cpu_us;
        micros.inspect(|&it| findings.note(format!("processor time for a transaction, {how}"), it, "us"));
    }
}
