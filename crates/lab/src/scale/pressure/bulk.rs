//! A bulk load through a narrow link, beside a light month-end load on other databases.

use std::{sync::atomic::Ordering::Relaxed, time::Duration};

use anyhow::Result;
use tokio::time::{Instant, sleep, timeout};

use super::{
    Common, MB, cluster_of, heartbeats, lift_limits,
    loader::{self, Loader},
    note_lost_leases,
    timeline::Timeline,
};
use crate::{
    bucket::{Capacity, Census},
    cluster::Cluster,
    plot::Mark,
    scale::{Findings, Site, findings::MIB, site},
    units::duration,
};

const BANDWIDTH: u64 = 80_000_000;
/// Of the link's bandwidth: 32 MB/s of 80.
const SHARE_STORED: f64 = 0.4;

#[derive(clap::Args)]
pub struct Bulk {
    /// Nodes in the cluster
    #[arg(long, env = "BUCKETBOUND_NODES", default_value_t = 8)]
    nodes: u16,
    #[command(flatten)]
    loader: loader::Options,
    /// Month-end transactions offered per second
    #[arg(long, env = "BUCKETBOUND_RATE", default_value_t = 1_000)]
    rate: u32,
    /// How long month-end runs alone, before the load and again after it
    #[arg(long, env = "BUCKETBOUND_MARGIN", default_value = "5s", value_parser = duration)]
    margin: Duration,
    /// Stop a load that has not finished by then
    #[arg(long, env = "BUCKETBOUND_TIME_LIMIT", default_value = "4m", value_parser = duration)]
    time_limit: Duration,
    /// The longest to wait for the snapshots that the load has made due
    #[arg(long, env = "BUCKETBOUND_SETTLE", default_value = "4m", value_parser = duration)]
    settle: Duration,
    #[command(flatten)]
    common: Common,
}

impl Bulk {
    pub async fn run(self, site: &Site, findings: &mut Findings) -> Result<()> {
        let Self { nodes, loader: options, rate, margin, time_limit, settle, common } = self;
        let (bandwidth, warm_up) = (site.capacity().bandwidth.unwrap_or(BANDWIDTH), margin.as_secs().max(1));
        let flags = format!("--nodes {nodes} --warm-up {warm_up} --duration 24h");
        let site = site.resized(Capacity { bandwidth: Some(bandwidth), ..site.capacity() });
        let bench = common.month_end(&site, &flags).await?;
        let (cluster, timeline) = (cluster_of(&bench)?, Timeline::default());
        let pool = site::connect(cluster, options.connections as usize).await?;
        let loader = Loader::prepare(options, &pool, timeline.loaded_bytes.clone()).await?;
        let first_heartbeats = heartbeats(cluster).await?;

        let load = async {
            timeline.until(0.0).await;
            let before = (cluster.stats().await?, site::census(cluster).await?);
            let started = Instant::now();
            timeout(time_limit, loader.load(&pool)).await.unwrap_or(Ok(()))?;
            let seconds = started.elapsed().as_secs_f64();
            sleep(margin).await;
            bench.stop();
            anyhow::Ok((before, seconds))
        };
        let (stage, ((stats, census), seconds)) =
            tokio::try_join!(timeline.record(&bench, rate, &common), load)?;
        let mark = Mark { label: "the load".into(), from: 0.0, to: seconds };
        timeline.publish("A bulk load beside month-end", mark, &common, findings)?;

        let loaded = timeline.loaded_bytes.load(Relaxed) as f64;
        let month_end = timeline.median(f64::MIN..0.0, |it| it.to_bucket_mb) * MB * stage.seconds;
        let sent_per_byte = async || {
            anyhow::Ok((cluster.stats().await?.since(stats).bytes_received as f64 - month_end) / loaded)
        };
        let sent_at_first = sent_per_byte().await?;
        let is_settled = await_snapshots(cluster, loaded, settle).await?;

        findings.bar("left unloaded", (options.size as f64 - loaded).max(0.0) / MB, "MB", 0.0);
        findings.floor("stored", loaded / MB / seconds, "MB/s", SHARE_STORED * bandwidth as f64 / MB);
        findings.note("bytes sent per byte, until month-end stopped", sent_at_first, "");
        let when = if is_settled { "with the snapshots" } else { "with snapshots STILL DUE" };
        findings.bar(format!("bytes sent per byte, {when}"), sent_per_byte().await?, "", 1.6);
        for (kind, stats) in site::census_since(cluster, &census).await? {
            if stats.bytes_received as f64 > loaded / 50.0 {
                findings.note(
                    format!("  in whole bodies of kind {kind}"),
                    stats.bytes_received as f64 / loaded,
                    "",
                );
            }
        }
        let errors = loader.errors.lock().clone();
        findings.bar("loader errors", errors.values().sum::<u64>() as f64, "", 0.0);
        errors.iter().for_each(|(error, count)| findings.note(format!("  {error}"), *count as f64, ""));
        for (kind, latency) in &stage.latency {
            findings.bar(format!("month-end p99, {}", kind.name()), latency.p99_ms, "ms", 500.0);
        }
        findings.bar("longest outage of a database", stage.longest_outage_seconds, "s", 2.0);
        findings.note("peak connections to the bucket", cluster.stats().await?.peak_connections as f64, "");
        findings.note("peak resident memory of a node", site::peak_resident_bytes(cluster)? / MIB, "MiB");

        lift_limits(cluster).await?;
        note_lost_leases(cluster, &first_heartbeats, findings).await?;
        loader.audit(&site::connect(cluster, 4 * usize::from(nodes)).await?).await?;
        site::audit(&bench).await
    }
}

/// Says whether the logs came to hold next to nothing of the load, so that snapshots must have it.
async fn await_snapshots(cluster: &Cluster, loaded_bytes: f64, patience: Duration) -> Result<bool> {
    let logged = |census: Census| {
        ["log", "segment"].iter().filter_map(|kind| census.get(*kind)).map(|it| it.bytes).sum::<u64>()
    };
    let deadline = Instant::now() + patience;
    loop {
        let is_settled = logged(site::census(cluster).await?) as f64 <= loaded_bytes / 50.0;
        if is_settled || Instant::now() >= deadline {
            return Ok(is_settled);
        }
        sleep(Duration::from_secs(1)).await;
    }
}
