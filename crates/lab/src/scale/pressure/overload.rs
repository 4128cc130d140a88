//! A base rate, then several times what the cluster can carry, then the base rate again.
//!
//! The processors are the limit, unless `--bandwidth` or `--request-limit` makes it the bucket.

use std::time::Duration;

use anyhow::{Result, ensure};

use super::{
    Common, IMPATIENT, cluster_of, connections_for, heartbeats, lift_limits, note_lost_leases,
    timeline::Timeline,
};
use crate::{
    plot::Mark,
    scale::{Findings, Site, site},
    units::duration,
};

/// From one rate to the next, in the search for the peak.
const STEP: f64 = 1.3;

#[derive(clap::Args)]
pub struct Overload {
    /// Nodes in the cluster. Each has one thread, unless there are --node-flags
    #[arg(long, env = "BUCKETBOUND_NODES", default_value_t = 2)]
    nodes: u16,
    /// The most that the cluster can commit per second [default: found first, on a cluster of its own]
    #[arg(long, env = "BUCKETBOUND_PEAK", value_parser = clap::value_parser!(u32).range(2..))]
    peak: Option<u32>,
    /// The rate at which the search for the peak begins
    #[arg(long, env = "BUCKETBOUND_SEARCH_FROM", default_value_t = 2_000, value_parser = clap::value_parser!(u32).range(10..))]
    search_from: u32,
    /// How many times the peak to offer. The base rate is half the peak
    #[arg(long, env = "BUCKETBOUND_TIMES", default_value_t = 3, value_parser = clap::value_parser!(u32).range(1..=100))]
    times: u32,
    /// How long each of the three parts lasts
    #[arg(long, env = "BUCKETBOUND_DURATION", default_value = "20s", value_parser = duration)]
    duration: Duration,
    #[command(flatten)]
    common: Common,
}

impl Overload {
    pub async fn run(self, site: &Site, findings: &mut Findings) -> Result<()> {
        let peak = match self.peak {
            Some(peak) => peak,
            None => self.find_peak(&site.annex("peak")).await?,
        };
        let (base, offered, part) =
            (peak / 2, peak.saturating_mul(self.times), self.duration.as_secs().max(1));
        let (surge, connections) = (offered - base, connections_for(offered));
        let traffic = format!(
            "--surge {surge} --connections {connections} --warm-up {} --duration {}",
            part.min(5),
            3 * part
        );
        let bench = self.common.month_end(site, &self.flags(&traffic)).await?;
        let (cluster, timeline) = (cluster_of(&bench)?, Timeline::default());
        let first_heartbeats = heartbeats(cluster).await?;
        let stage = timeline.record(&bench, base, &self.common).await?;
        let excess = part as f64..2.0 * part as f64;
        let mark = Mark { label: format!("{offered} tx/s offered"), from: excess.start, to: excess.end };
        timeline.publish("Overload", mark, &self.common, findings)?;

        let goodput = timeline.mean(excess.clone(), |it| it.committed);
        findings.note("peak", peak.into(), "tx/s");
        findings.note(format!("committed of {offered} offered"), goodput, "tx/s");
        findings.floor("goodput against the peak", 100.0 * goodput / f64::from(peak), "%", 90.0);
        findings.note("transactions given up", stage.counts.failed as f64, "");
        let due: u64 = stage.latency.values().map(|latency| latency.count).sum();
        findings.note("  that never got a connection", due.saturating_sub(stage.waits.count) as f64, "");
        findings.note_latency("time to 40001", stage.refusals, None);
        timeline.note_recovery(&excess, 5.0, findings);

        lift_limits(cluster).await?;
        note_lost_leases(cluster, &first_heartbeats, findings).await?;
        site::audit(&bench).await
    }

    fn flags(&self, traffic: &str) -> String {
        format!("--nodes {} --node-flags=--threads=1 {IMPATIENT} {traffic}", self.nodes)
    }

    /// Raises the rate until the cluster falls behind, and gives the most that it committed.
    async fn find_peak(&self, site: &Site) -> Result<u32> {
        let bench = self.common.month_end(site, &self.flags("--warm-up 2s --duration 4s")).await?;
        let (mut rate, mut peak) = (f64::from(self.search_from), 0.0_f64);
        loop {
            let committed = bench.stage(Some(rate as u32), |_| {}).await?.committed_per_second;
            eprintln!("Looking for the peak: {committed:.0} tx/s committed of {rate:.0} offered");
            peak = peak.max(committed);
            if committed < 0.9 * rate {
                break;
            }
            rate *= STEP;
        }
        ensure!(rate > f64::from(self.search_from), "the peak is below {rate} tx/s: lower --search-from");
        lift_limits(cluster_of(&bench)?).await?;
        site::audit(&bench).await?;
        Ok(peak as u32)
    }
}
