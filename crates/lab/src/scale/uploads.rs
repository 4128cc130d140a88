//! What a transaction costs when its pages cannot stay in memory until others have changed them too.

use std::time::Duration;

use anyhow::{Context, Result};

use super::{
    Findings, Site,
    restart::CUSTOMER_BYTES,
    site::{audit, census, census_since, keep_evicting},
};
use crate::units::{duration, size};

#[derive(clap::Args)]
pub struct Uploads {
    /// Databases, all on one node
    #[arg(long, env = "BUCKETBOUND_MERCHANTS", default_value_t = 200)]
    merchants: u32,
    /// The size of them all together
    #[arg(long, env = "BUCKETBOUND_SIZE", default_value = "2GB", value_parser = size)]
    size: u64,
    /// The node's --memory, for each run. The first is compared with the last
    #[arg(long, env = "BUCKETBOUND_MEMORIES", value_delimiter = ',', default_value = "512MiB,16GiB", value_parser = size)]
    memories: Vec<u64>,
    /// Month-end transactions offered per second
    #[arg(long, env = "BUCKETBOUND_RATE", default_value_t = 5_000)]
    rate: u32,
    /// How long to measure. The load runs for as long before that, so that compaction has begun
    #[arg(long, env = "BUCKETBOUND_DURATION", default_value = "150s", value_parser = duration)]
    duration: Duration,
    /// Let the kernel keep the node's disk cache in its own memory. Otherwise each miss goes to the device
    #[arg(long, env = "BUCKETBOUND_PAGE_CACHE")]
    page_cache: bool,
}

impl Uploads {
    pub async fn run(self, site: &Site, findings: &mut Findings) -> Result<()> {
        let mut times = Vec::new();
        for (run, &memory) in self.memories.iter().enumerate() {
            times.extend(self.measure(&site.annex(&run.to_string()), memory, findings).await?);
        }
        if let [first, .., last] = times[..] {
            findings.bar("processor time, first run over last", first / last, "", 1.5);
        }
        Ok(())
    }

    async fn measure(&self, site: &Site, memory: u64, findings: &mut Findings) -> Result<Option<f64>> {
        let (merchants, customers) = (self.merchants, self.size / CUSTOMER_BYTES);
        let flags = format!(
            "--nodes 1 --merchants {merchants} --customers {customers} --node-flags=--memory={memory} \
             --warm-up 0 --duration {}ms",
            self.duration.as_millis()
        );
        let bench = site.month_end(&flags).await?;
        let cluster = bench.cluster().context("it started one")?;
        bench.stage(Some(self.rate), |_| {}).await?;
        let before = census(cluster).await?;
        let stage = tokio::select! {
            stage = bench.stage(Some(self.rate), |_| {}) => stage?,
            Err(error) = keep_evicting(cluster.node(0)), if !self.page_cache => return Err(error),
        };
        let requests = census_since(cluster, &before).await?;

        let name = |figure: &str| format!("{} MiB: {figure}", memory >> 20);
        let each = |bytes: u64| bytes as f64 / 1e3 / stage.counts.committed.max(1) as f64;
        for (kind, stats) in requests.iter().filter(|(_, stats)| each(stats.bytes_received) >= 0.01) {
            findings.note(
                name(&format!("uploaded for a transaction, {kind}")),
                each(stats.bytes_received),
                "KB",
            );
        }
        let uploaded = each(requests.values().map(|stats| stats.bytes_received).sum());
        findings.bar(name("uploaded for a transaction"), uploaded, "KB", 7.0);
        let puts = ["image", "pages", "pack"].map(|kind| requests.get(kind).map_or(0, |stats| stats.put));
        let puts = puts.iter().sum::<u64>() as f64 / self.duration.as_secs_f64();
        findings.note(name("PUTs for snapshots"), puts, "a second");
        findings.note(name("worst p99"), stage.worst_p99_ms(), "ms");
        let time = stage.machine.server_cpu_us;
        time.inspect(|&time| findings.note(name("processor time for a transaction"), time, "us"));
        audit(&bench).await.map(|()| time)
    }
}
