//! Steady updates to a fixed amount of data, for long enough to show whatever grows with age.

use std::{sync::Arc, time::Duration};

use anyhow::{Result, ensure};
use tokio::time::{Instant, sleep, sleep_until};

use super::{
    Findings, Site, cold,
    documents::{self, Database},
    findings::MIB,
    site::{self, census},
    traffic::Traffic,
};
use crate::{
    client::{Connection, Login},
    cluster::{Cache, Cluster},
    units::{duration, size},
};

const SAMPLE_EVERY: Duration = Duration::from_secs(5);
/// The last third may exceed the middle one by this much and still count as level.
const LEVEL: f64 = 1.15;
/// One takeover is a few dozen random round trips, so two of them differ by this much.
const TAKEOVER_NOISE: f64 = 1.5;

#[derive(clap::Args)]
pub struct Soak {
    /// Nodes in the cluster. One is killed at the start, and another at the end
    #[arg(long, env = "BUCKETBOUND_NODES", default_value_t = 3, value_parser = clap::value_parser!(u16).range(2..))]
    nodes: u16,
    /// Small databases. One more is as large as a quarter of them
    #[arg(long, env = "BUCKETBOUND_DATABASES", default_value_t = 1_000)]
    databases: usize,
    /// The size of each small one
    #[arg(long, env = "BUCKETBOUND_SMALL", default_value = "1MB", value_parser = size)]
    small: u64,
    /// Each node's memory
    #[arg(long, env = "BUCKETBOUND_MEMORY", default_value = "1GiB", value_parser = size)]
    memory: u64,
    /// Transactions offered per second. All of them write
    #[arg(long, env = "BUCKETBOUND_RATE", default_value_t = 1_500)]
    rate: u32,
    /// The time between the two takeovers
    #[arg(long, env = "BUCKETBOUND_DURATION", default_value = "30m", value_parser = duration)]
    duration: Duration,
    /// Keep the default day of history, and not a second of it. The bucket then grows, and nothing else may
    #[arg(long, env = "BUCKETBOUND_KEEP_HISTORY")]
    keep_history: bool,
}

/// What might grow, in the order of [`NAMES`].
type Sample = [f64; 5];
const NAMES: [(&str, &str); 5] = [
    ("log objects and segments", ""),
    ("decisions", ""),
    ("all objects but retention records", ""),
    ("bucket bytes", "MiB"),
    ("resident memory of a node", "MiB"),
];
/// Those of [`NAMES`] that count history too.
const WITH_HISTORY: [usize; 2] = [2, 3];

impl Soak {
    pub async fn run(self, site: &Site, findings: &mut Findings) -> Result<()> {
        ensure!(self.duration >= 3 * SAMPLE_EVERY, "--duration is too short to have thirds");
        let small = (0..self.databases).map(|number| Database::new(self.small, number));
        let databases: Arc<[_]> =
            small.chain([Database::new(self.small * self.databases as u64 / 4, 0)]).collect();
        let live_mib = databases.iter().map(|database| database.bytes()).sum::<u64>() as f64 / MIB;
        let flags = format!("--memory {0} --cache-size {0}", self.memory);
        let cluster = site.cluster(self.nodes.into(), &flags).await?;
        cold::load(&cluster, &databases, findings).await?;
        if !self.keep_history {
            // History grows for as long as it is kept, and would hide whatever else does in the bucket.
            let mut administrator =
                Connection::connect(&cluster.node(0).sql.to_string(), &Login::default()).await?;
            administrator.query("ALTER SYSTEM SET bucketbound.retention = '1 second'").await?;
        }
        let pool = site::connect(&cluster, self.rate as usize).await?;
        let traffic = Traffic { pool, databases, rate: self.rate, reads: 0.0, skew: 0.0 };

        // Long enough for the first takeover to find snapshots and segments of every age.
        traffic.run(self.duration / 10).await?;
        let first = take_over(&cluster, &traffic, 0).await?;
        findings.note("longest wait in a takeover at the start", first, "s");
        findings.note_load("then");
        let (outcome, samples) =
            tokio::try_join!(traffic.run(self.duration), watch(&cluster, self.duration))?;
        findings.note_latency("updates", outcome.latency, None);
        findings.note_load("at the end");
        let last = take_over(&cluster, &traffic, 1).await?;
        findings.bar("longest wait in a takeover at the end", last, "s", first * TAKEOVER_NOISE);

        let thirds: Vec<_> = samples.chunks(samples.len().div_ceil(3)).collect();
        for (index, (name, unit)) in NAMES.into_iter().enumerate() {
            let mean =
                |third: &[Sample]| third.iter().map(|sample| sample[index]).sum::<f64>() / third.len() as f64;
            findings.note(format!("{name}, mean of the first third"), mean(thirds[0]), unit);
            findings.note(format!("{name}, of the middle third"), mean(thirds[1]), unit);
            let last = mean(thirds[thirds.len() - 1]);
            let name = format!("{name}, of the last third");
            match self.keep_history && WITH_HISTORY.contains(&index) {
                true => findings.note(name, last, unit),
                false => findings.bar(name, last, unit, mean(thirds[1]) * LEVEL),
            }
        }
        let most = |index: usize| samples.iter().map(|sample| sample[index]).fold(0.0, f64::max);
        if !self.keep_history {
            findings.bar("most bucket bytes, over the rows' bytes", most(3) / live_mib, "", 3.0);
        }
        findings.bar("most resident memory", most(4), "MiB", self.memory as f64 * 1.25 / MIB);
        findings.note(
            "written rows found again",
            documents::audit(&traffic.pool, &traffic.databases).await? as f64,
            "",
        );
        Ok(())
    }
}

/// Kills a node under load, and starts it again once its databases are back.
async fn take_over(cluster: &Cluster, traffic: &Traffic, node: usize) -> Result<f64> {
    let kill = async {
        sleep(Duration::from_secs(3)).await;
        cluster.node(node).kill().await;
        Ok(())
    };
    let (outcome, ()) = tokio::try_join!(traffic.run(Duration::from_secs(15)), kill)?;
    cluster.node(node).restart(Cache::Empty).await?;
    Ok(outcome.latency.max_ms / 1000.0)
}

async fn watch(cluster: &Cluster, duration: Duration) -> Result<Vec<Sample>> {
    let (start, mut samples) = (Instant::now(), Vec::new());
    for number in 1..=duration.div_duration_f64(SAMPLE_EVERY) as u32 {
        sleep_until(start + SAMPLE_EVERY * number).await;
        let (census, all) = (census(cluster).await?, cluster.stats().await?);
        let objects = |kind: &str| census.get(kind).map_or(0.0, |stats| stats.objects as f64);
        let mut resident = 0;
        for node in cluster.nodes() {
            resident = node.usage()?.resident_bytes.max(resident);
        }
        let logs = objects("log") + objects("segment");
        // Those stay for ever. There are a few an hour by default, but here thousands.
        let lasting = all.objects as f64 - objects("cluster");
        let sample = [logs, objects("decision"), lasting, all.bytes as f64 / MIB, resident as f64 / MIB];
        if number % 12 == 0 {
            let parts =
                NAMES.iter().zip(sample).map(|((name, unit), value)| format!("{name} {value:.0}{unit}"));
            eprintln!("minute {}: {}", number / 12, parts.collect::<Vec<_>>().join(", "));
        }
        samples.push(sample);
    }
    Ok(samples)
}
