//! A steady month-end load, while the bucket loses most of its capacity for a time.

use std::time::Duration;

use anyhow::Result;

use super::{
    Common, IMPATIENT, MB, WIDE_LINK, cluster_of, connections_for, heartbeats, lift_limits, note_lost_leases,
    timeline::Timeline,
};
use crate::{
    bucket::Capacity,
    plot::Mark,
    scale::{Findings, Site, site},
    units::{bandwidth, duration},
};

#[derive(clap::Args)]
pub struct Squeeze {
    /// Nodes in the cluster
    #[arg(long, env = "BUCKETBOUND_NODES", default_value_t = 8)]
    nodes: u16,
    /// Month-end transactions offered per second
    #[arg(long, env = "BUCKETBOUND_RATE", default_value_t = 5_000)]
    rate: u32,
    /// Cut the link to this many bytes a second [default: a tenth of --bandwidth, or without
    /// that a tenth of what the load was using]
    #[arg(long, env = "BUCKETBOUND_TO_BANDWIDTH", value_parser = bandwidth, value_name = "BYTES")]
    to_bandwidth: Option<u64>,
    /// Cut the requests a second instead, for instance to 150
    #[arg(long, env = "BUCKETBOUND_TO_REQUESTS", conflicts_with = "to_bandwidth", value_name = "PER_SECOND")]
    to_requests: Option<u64>,
    /// How long the squeeze lasts. The load runs a quarter as long before it, and half as long after
    #[arg(long, env = "BUCKETBOUND_DURATION", default_value = "60s", value_parser = duration)]
    duration: Duration,
    #[command(flatten)]
    common: Common,
}

impl Squeeze {
    pub async fn run(self, site: &Site, findings: &mut Findings) -> Result<()> {
        let Self { nodes, rate, duration, ref common, .. } = self;
        let [before, during, after] = [4, 1, 2].map(|divisor| duration.as_secs().div_ceil(divisor).max(1));
        let (connections, total) = (connections_for(rate), before + during + after);
        let bandwidth = site.capacity().bandwidth.filter(|bytes| *bytes > 0).or(Some(WIDE_LINK));
        let whole = Capacity { bandwidth, ..site.capacity() };
        let traffic = format!("--connections {connections} --warm-up {} --duration {total}", before.min(5));
        let bench =
            common.month_end(&site.resized(whole), &format!("--nodes {nodes} {IMPATIENT} {traffic}")).await?;
        let (cluster, timeline) = (cluster_of(&bench)?, Timeline::default());
        let first_heartbeats = heartbeats(cluster).await?;

        let squeezed = before as f64..(before + during) as f64;
        let squeeze = async {
            timeline.until(squeezed.start).await;
            let cut = self.cut(site, &timeline, squeezed.start);
            cluster.control()?.set_capacity(cut.capacity.or(whole)).await?;
            timeline.until(squeezed.end).await;
            cluster.control()?.set_capacity(whole).await?;
            anyhow::Ok(cut)
        };
        let (stage, cut) = tokio::try_join!(timeline.record(&bench, rate, common), squeeze)?;
        let mark = Mark { label: format!("cut to {}", cut.name), from: squeezed.start, to: squeezed.end };
        timeline.publish("A squeezed bucket", mark, common, findings)?;

        let usual = timeline.mean(0.0..squeezed.start, |it| it.committed);
        let committed = timeline.mean(squeezed.clone(), |it| it.committed);
        findings.note("committed before", usual, "tx/s");
        findings.note(format!("{} against what was in use", cut.name), 100.0 * cut.share, "%");
        findings.floor("committed in the squeeze", committed, "tx/s", 0.9 * usual * cut.share.min(1.0));
        findings.note("  in its median second", timeline.median(squeezed.clone(), |it| it.committed), "tx/s");
        findings.note_latency("time to 40001", stage.refusals, None);
        findings.note("longest outage of a database", stage.longest_outage_seconds, "s");
        findings.note("peak connections to the bucket", cluster.stats().await?.peak_connections as f64, "");
        timeline.note_recovery(&squeezed, 10.0, findings);

        lift_limits(cluster).await?;
        note_lost_leases(cluster, &first_heartbeats, findings).await?;
        site::audit(&bench).await
    }

    fn cut(&self, site: &Site, timeline: &Timeline, now: f64) -> Cut {
        if let Some(requests) = self.to_requests {
            return Cut {
                capacity: Capacity { request_limit: Some(requests), ..Capacity::default() },
                name: format!("{requests} requests a second"),
                share: requests as f64 / timeline.mean(0.0..now, |it| it.requests),
            };
        }
        let in_use = timeline.mean(0.0..now, |it| it.to_bucket_mb) * MB;
        let whole = site.capacity().bandwidth.filter(|bytes| *bytes > 0).unwrap_or(in_use as u64);
        let bytes = self.to_bandwidth.unwrap_or(whole / 10).max(1);
        Cut {
            capacity: Capacity { bandwidth: Some(bytes), ..Capacity::default() },
            name: format!("{:.2} MB/s", bytes as f64 / MB),
            share: bytes as f64 / in_use,
        }
    }
}

struct Cut {
    capacity: Capacity,
    name: String,
    /// Of what the load was using before.
    share: f64,
}
