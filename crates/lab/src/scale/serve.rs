//! Far more data than the caches hold.

use std::{
    fs::{self, File},
    os::unix::fs::FileExt,
    path::Path,
    sync::Arc,
    time::Duration,
};

use anyhow::Result;
use tokio::time::Instant;

use super::{
    Findings, Site, cold,
    documents::{self, BODY_BYTES, Database},
    findings::MIB,
    site,
    traffic::Traffic,
};
use crate::{
    cluster::Cluster,
    units::{duration, size},
};

/// About 250 MB.
const ROWS_PER_SCAN: i64 = 250_000;

#[derive(clap::Args)]
pub struct Serve {
    /// Nodes in the cluster
    #[arg(long, env = "BUCKETBOUND_NODES", default_value_t = 3)]
    nodes: usize,
    /// The largest database. Forty more, together twice its size, go with it
    #[arg(long, env = "BUCKETBOUND_LARGE", default_value = "10GB", value_parser = size)]
    large: u64,
    /// Transactions offered per second. Half of them write
    #[arg(long, env = "BUCKETBOUND_RATE", default_value_t = 3_000)]
    rate: u32,
    /// How long each kind of traffic runs
    #[arg(long, env = "BUCKETBOUND_DURATION", default_value = "30s", value_parser = duration)]
    duration: Duration,
}

impl Serve {
    pub async fn run(self, site: &Site, findings: &mut Findings) -> Result<()> {
        let others = (0..40).map(|number| Database::new(self.large / 20, number));
        let databases: Arc<[_]> = [Database::new(self.large, 0)].into_iter().chain(others).collect();
        let bytes: u64 = databases.iter().map(|database| database.bytes()).sum();
        // All the nodes' memory and disk together are a tenth of the data.
        let each = bytes / 10 / self.nodes as u64 / 2;
        let cluster = site.cluster(self.nodes, &format!("--memory {each} --cache-size {each}")).await?;
        findings.note("data", bytes as f64 / 1e9, "GB");
        findings.note("each node's --memory, and its --cache-size", each as f64 / MIB, "MiB");
        let note_memory = |findings: &mut Findings, when: &str| {
            let (name, peak) = (format!("peak resident memory {when}"), site::peak_resident_bytes(&cluster)?);
            findings.bar(name, peak / MIB, "MiB", each as f64 * 1.25 / MIB);
            anyhow::Ok(())
        };
        if cold::load(&cluster, &databases, findings).await? {
            note_memory(findings, "while loading")?;
        }
        findings.note("in the bucket", cluster.stats().await?.bytes as f64 / 1e9, "GB");
        site::restart_all_empty(&cluster).await?;

        let pool = site::connect(&cluster, self.rate as usize / 2).await?;
        let even = Traffic { pool, databases, rate: self.rate, reads: 0.5, skew: 0.0 };
        let skewed = Traffic { skew: 0.9, ..even.clone() };
        for (name, traffic) in [("warming up", &skewed), ("skewed", &skewed), ("even", &even)] {
            self.measure(name, traffic, &cluster, findings).await?;
        }
        for node in cluster.nodes() {
            corrupt(&node.cache_dir)?;
        }
        self.measure("skewed, caches corrupted", &skewed, &cluster, findings).await?;
        for node in cluster.nodes() {
            fs::remove_dir_all(&node.cache_dir)?;
        }
        self.measure("skewed, caches deleted", &skewed, &cluster, findings).await?;
        self.beside_scans(&even, &cluster, findings).await?;
        findings.note(
            "written rows found again",
            documents::audit(&even.pool, &even.databases).await? as f64,
            "",
        );
        note_memory(findings, "while serving")
    }

    async fn measure(
        &self,
        name: &str,
        traffic: &Traffic,
        cluster: &Cluster,
        findings: &mut Findings,
    ) -> Result<()> {
        let before = cluster.stats().await?;
        let outcome = traffic.run(self.duration).await?;
        let requests = cluster.stats().await?.since(before);
        findings.note(format!("{name}, transactions"), outcome.per_second, "/s");
        findings.note_latency(name, outcome.latency, None);
        let each = |count: u64| count as f64 / outcome.latency.count as f64;
        findings.note(format!("{name}, GETs per transaction"), each(requests.get), "");
        findings.note(format!("{name}, PUTs per transaction"), each(requests.put), "");
        findings.note(format!("{name}, throttled"), requests.throttled as f64, "");
        findings.note(
            format!("{name}, peak resident memory so far"),
            site::peak_resident_bytes(cluster)? / MIB,
            "MiB",
        );
        Ok(())
    }

    /// Small, warm databases on every node, alone and then while the largest is scanned.
    async fn beside_scans(&self, all: &Traffic, cluster: &Cluster, findings: &mut Findings) -> Result<()> {
        let databases: Arc<[_]> = (0..8 * self.nodes).map(|number| Database::new(200_000, number)).collect();
        documents::load(&all.pool, &databases).await?;
        let warm = Traffic { databases, ..all.clone() };
        self.measure("warm databases", &warm, cluster, findings).await?;

        let (largest, started, mut scanned) = (&all.databases[0], Instant::now(), 0);
        let scans = async {
            while started.elapsed() < self.duration {
                let first = scanned % largest.rows;
                let end = largest.rows.min(first + ROWS_PER_SCAN);
                documents::scan(&all.pool, largest, first..end).await?;
                scanned += end - first;
            }
            Ok(started.elapsed())
        };
        let (took, ()) =
            tokio::try_join!(scans, self.measure("warm, beside a scan", &warm, cluster, findings))?;
        findings.note("the scan", (scanned as u64 * BODY_BYTES) as f64 / 1e6 / took.as_secs_f64(), "MB/s");
        Ok(())
    }
}

/// Overwrites a few bytes in every 16 KiB, in place, under the node that has the files open.
fn corrupt(dir: &Path) -> Result<()> {
    for entry in fs::read_dir(dir)? {
        let file = File::options().write(true).open(entry?.path())?;
        for offset in (0..file.metadata()?.len()).step_by(16 << 10) {
            file.write_all_at(b"damage", offset)?;
        }
    }
    Ok(())
}
