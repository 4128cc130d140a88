//! Very many databases: creating them, leaving them idle, and restarting all their nodes at once.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tokio::time::{Instant, sleep};

use super::{
    Findings, Site,
    findings::MIB,
    site::{self, audit, census, census_since},
};
use crate::{
    bench::Bench,
    bucket::{Faults, Outage, Stats},
    cluster::Cluster,
    units::duration,
};

#[derive(clap::Args)]
pub struct Idle {
    /// Nodes in the cluster
    #[arg(long, env = "BUCKETBOUND_NODES", default_value_t = 8)]
    nodes: u16,
    /// Databases to create
    #[arg(long, env = "BUCKETBOUND_MERCHANTS", default_value_t = 40_000)]
    merchants: u32,
    /// How long to leave for the snapshots that the load has made due
    #[arg(long, env = "BUCKETBOUND_SETTLE", default_value = "4m", value_parser = duration)]
    settle: Duration,
    /// How long to count requests
    #[arg(long, env = "BUCKETBOUND_DURATION", default_value = "60s", value_parser = duration)]
    duration: Duration,
}

impl Idle {
    pub async fn run(self, site: &Site, findings: &mut Findings) -> Result<()> {
        let Self { nodes, merchants, settle, duration } = self;
        let bench = site.month_end(&format!("--nodes {nodes} --merchants {merchants}")).await?;
        let cluster = bench.cluster().context("it started one")?;
        let seconds = bench.load_time().as_secs_f64();
        findings.bar(format!("creating {merchants} databases, with schema and rows"), seconds, "s", 120.0);
        findings.note_load("after creating");

        sleep(settle).await;
        let before = census(cluster).await?;
        sleep(duration).await;
        let idle = census_since(cluster, &before).await?;
        findings.note_requests(&idle);
        let requests = idle.values().map(Stats::requests).sum::<u64>() as f64;
        findings.bar(
            "idle requests a second per node",
            requests / duration.as_secs_f64() / f64::from(nodes),
            "",
            1.0,
        );
        let leftovers =
            ["log", "segment"].iter().filter_map(|kind| idle.get(*kind)).map(|stats| stats.objects);
        findings.note("log objects and segments left", leftovers.sum::<u64>() as f64, "");
        findings.note("peak resident memory of a node", site::peak_resident_bytes(cluster)? / MIB, "MiB");
        audit(&bench).await
    }
}

#[derive(clap::Args)]
pub struct Restart {
    /// Nodes in the cluster
    #[arg(long, env = "BUCKETBOUND_NODES", default_value_t = 200)]
    nodes: u16,
    /// Databases
    #[arg(long, env = "BUCKETBOUND_MERCHANTS", default_value_t = 40_000)]
    merchants: u32,
    /// Month-end transactions offered per second, before, during and after the restart
    #[arg(long, env = "BUCKETBOUND_RATE", default_value_t = 10_000)]
    rate: u32,
    /// How long the load runs before the kill
    #[arg(long, env = "BUCKETBOUND_WARM_UP", default_value = "20s", value_parser = duration)]
    warm_up: Duration,
    /// Connections that ask the databases after the restart
    #[arg(long, env = "BUCKETBOUND_ASKERS", default_value_t = 4_000)]
    askers: usize,
    /// For this long before the kill a sixteenth of the bucket does not answer, so that payments pile up in doubt
    #[arg(long, env = "BUCKETBOUND_SICK", default_value = "0", value_parser = duration)]
    sick: Duration,
    /// From the kill on, the bucket's process is paused for this many milliseconds in every hundred
    #[arg(long, env = "BUCKETBOUND_STARVED", default_value_t = 0, value_parser = clap::value_parser!(u64).range(..100))]
    starved: u64,
}

impl Restart {
    pub async fn run(self, site: &Site, findings: &mut Findings) -> Result<()> {
        let Self { nodes, merchants, rate, warm_up, askers, sick, starved } = self;
        let flags =
            format!("--nodes {nodes} --merchants {merchants} --rate {rate} --warm-up 0 --duration 1h");
        let bench = site.month_end(&flags).await?;
        let cluster = bench.cluster().context("it started one")?;
        findings.note(format!("creating {merchants} databases"), bench.load_time().as_secs_f64(), "s");

        let (running, started) = (tokio::sync::Notify::new(), std::cell::Cell::new(0.0));
        let load = bench.stage(Some(rate), |tick| {
            eprintln!("{tick}");
            if tick.second >= warm_up.as_secs_f64() {
                started.set(tick.committed_per_second);
                running.notify_one();
            }
        });
        let restart = async {
            running.notified().await;
            findings.note("committed per second before the kill", started.get(), "");
            findings.note_load("at the kill");
            sicken(cluster, sick).await?;
            site::kill_all(cluster).await;
            cluster.clear_faults().await?;
            tokio::select! {
                asked = restart_and_ask(&bench, cluster, askers, findings) => asked?,
                () = starve(cluster, starved), if starved > 0 => {}
            }
            cluster.bucket_process().inspect(|bucket| bucket.resume());
            bench.stop();
            Ok(())
        };
        let (stage, ()) = tokio::try_join!(load, restart)?;
        findings.bar(
            "longest that the load went unanswered by a database",
            stage.longest_outage_seconds,
            "s",
            30.0,
        );
        findings.note("month-end transactions given up", stage.counts.failed as f64, "");
        findings.bar("prepares in doubt once the load ends", site::in_doubt(cluster).await? as f64, "", 0.0);
        audit(&bench).await
    }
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

async fn restart_and_ask(
    bench: &Bench,
    cluster: &Cluster,
    askers: usize,
    findings: &mut Findings,
) -> Result<()> {
    let (before, restarted_at) = (census(cluster).await?, Instant::now());
    site::restart_all_empty(cluster).await?;
    findings.note("until every node accepts connections", restarted_at.elapsed().as_secs_f64(), "s");

    let pool = site::connect(cluster, askers).await?;
    let databases: Vec<_> = bench.databases().map(|(name, accounts)| (name.to_owned(), accounts)).collect();
    let count = databases.len();
    let ask = |(name, accounts): (String, i64)| {
        let pool = pool.clone();
        async move {
            let answers = pool.insist(&format!("SELECT count(*) FROM {name}.balances")).await?;
            let found = answers.first().and_then(|answer| answer.rows.first()?.integer(0));
            ensure!(found == Some(accounts), "{name} has {found:?} accounts, not {accounts}");
            Ok(restarted_at.elapsed().as_secs_f64())
        }
    };
    let answered = pool.for_each("Asking every database", databases, ask).await?;
    findings.note("until the first database answers", answered[0], "s");
    findings.note("until half have", answered[count / 2], "s");
    findings.bar(format!("until all {count} have"), restarted_at.elapsed().as_secs_f64(), "s", 30.0);

    let requests = census_since(cluster, &before).await?;
    findings.note_requests(&requests);
    findings.bar("requests throttled", requests.values().copied().sum::<Stats>().throttled as f64, "", 0.0);
    let claims = requests.get("lease").map_or(0, |leases| leases.put) as f64;
    findings.bar("lease PUTs per database, resends included", claims / count as f64, "", 1.2);
    Ok(())
}
