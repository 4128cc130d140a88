//! What a cluster does when it is asked for more than its bucket or its processors can carry.
//!
//! Each case runs the month-end workload, does something to it, and keeps one timeline of what
//! clients got and what the bucket carried. A cluster that collapses gives bad figures, but never an
//! endless run. Afterwards the bucket's limits are lifted, and everything is read back.

mod bulk;
mod loader;
mod overload;
mod squeeze;
mod timeline;

use std::{collections::BTreeSet, path::PathBuf, time::Duration};

use ::bucket::Store;
use anyhow::{Context, Result};
use tokio::time::{sleep, timeout};

pub use self::{bulk::Bulk, overload::Overload, squeeze::Squeeze, timeline::Second};
use super::Site;
use crate::{
    bench::Bench,
    bucket::{Capacity, WIDE_LINK},
    cluster::Cluster,
    scale::Findings,
};

const MB: f64 = 1e6;
/// For the nodes to finish rewriting what has just been loaded.
const COMPACTION_TIME: Duration = Duration::from_millis(2500);
/// Open-loop clients that give up soon, so that the backlog which is measured is not their own.
const IMPATIENT: &str = "--retries 0 --patience 2s";

/// What all the cases take.
#[derive(clap::Args)]
#[group(skip)]
struct Common {
    /// Databases of the month-end workload
    #[arg(long, env = "BUCKETBOUND_MERCHANTS", default_value_t = 500)]
    merchants: u32,
    /// More flags for that workload, as for `bench`, such as "--mix 0/90/10"
    #[arg(long, env = "BUCKETBOUND_BENCH_FLAGS", allow_hyphen_values = true, value_name = "FLAGS")]
    bench_flags: Option<String>,
    /// Print a line for each second, to standard error
    #[arg(long, env = "BUCKETBOUND_TIMELINE")]
    timeline: bool,
    /// Draw the timeline in this SVG file
    #[arg(long, env = "BUCKETBOUND_PLOT", value_name = "FILE")]
    plot: Option<PathBuf>,
}

impl Common {
    /// The bucket gets its limits once the merchants are loaded. Their loading is not what is
    /// measured, and a cluster that collapsed under it would give no figures at all.
    async fn month_end(&self, site: &Site, flags: &str) -> Result<Bench> {
        let bandwidth = site.capacity().bandwidth.filter(|bytes| *bytes > 0).map(|_| WIDE_LINK);
        let roomy = site.resized(Capacity { bandwidth, ..Capacity::default() });
        let more = self.bench_flags.as_deref().unwrap_or_default();
        let bench = roomy.month_end(&format!("--merchants {} {flags} {more}", self.merchants)).await?;
        sleep(COMPACTION_TIME).await;
        cluster_of(&bench)?.control()?.set_capacity(site.capacity()).await?;
        Ok(bench)
    }
}

/// Enough for half a second of `rate`, so that an excess reaches the nodes and not just the pool.
fn connections_for(rate: u32) -> u32 {
    (rate / 2).clamp(256, 16_000)
}

fn cluster_of(bench: &Bench) -> Result<&Cluster> {
    bench.cluster().context("it started a cluster")
}

async fn lift_limits(cluster: &Cluster) -> Result<()> {
    let none = Capacity {
        bandwidth: Some(0),
        request_limit: Some(0),
        connection_limit: Some(0),
        slow_sixth: Some(0),
        one_partition: Some(0),
        ..Capacity::ABSENT
    };
    cluster.control()?.set_capacity(none).await
}

/// The names of the nodes' heartbeats. A node that loses its leases starts one under a new name.
async fn heartbeats(cluster: &Cluster) -> Result<BTreeSet<String>> {
    let store = cluster.store()?;
    let insist = async {
        loop {
            match store.list("nodes/", None, 1000).await {
                Ok(listed) => return listed,
                Err(_) => sleep(Duration::from_millis(100)).await,
            }
        }
    };
    let listed = timeout(Duration::from_secs(30), insist).await.context("cannot list the heartbeats")?;
    Ok(listed.into_iter().map(|object| object.key).filter(|key| key.contains("-at-")).collect())
}

async fn note_lost_leases(
    cluster: &Cluster,
    before: &BTreeSet<String>,
    findings: &mut Findings,
) -> Result<()> {
    let lost = heartbeats(cluster).await?.difference(before).count();
    findings.bar("nodes that lost their leases", lost as f64, "", 0.0);
    Ok(())
}
