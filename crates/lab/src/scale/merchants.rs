//! Very many databases: creating them, and leaving them idle.

use std::time::Duration;

use anyhow::{Context, Result};
use tokio::time::sleep;

use super::{
    Findings, Site,
    findings::MIB,
    site::{self, audit, census, census_since},
};
use crate::{bucket::Stats, units::duration};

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
