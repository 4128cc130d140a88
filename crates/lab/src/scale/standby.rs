//! Month-end with a standby in a far bucket, and then the loss of the primary.
//!
//! The load runs four times: with no shipper, while one catches up, while it keeps up, and through the failover.
//! The books are then audited at the standby.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, TryStreamExt};
use tokio::time::{Instant, sleep, sleep_until};

use super::{
    Findings, Site,
    site::{self, audit},
};
use crate::{
    bench::{Bench, report::StageReport},
    bucket::Faults,
    client::{Connection, Login},
    cluster::{self, Cluster, Lag, Usage},
    units::duration,
};

const WARM_UP: Duration = Duration::from_secs(2);
const UNTIL_STOPPED: Duration = Duration::from_secs(86_400);
const PATIENCE: Duration = Duration::from_secs(300);
const READ_LAG_EVERY: Duration = Duration::from_millis(200);
/// A standby has caught up when its nodes are no further behind than this.
const CAUGHT_UP_SECONDS: f64 = 4.0;
const PAYMENT: &str = "INSERT INTO payer.legs VALUES (-1); INSERT INTO payee.legs VALUES (1)";

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum Promotion {
    /// The primary's nodes and the shipper are killed together
    Force,
    /// The primary serves until it is fenced
    Fence,
}

#[derive(clap::Args)]
pub struct Standby {
    /// Nodes in each cluster
    #[arg(long, env = "BUCKETBOUND_NODES", default_value_t = 8, value_parser = clap::value_parser!(u16).range(2..))]
    nodes: u16,
    /// Databases
    #[arg(long, env = "BUCKETBOUND_MERCHANTS", default_value_t = 40_000)]
    merchants: u32,
    /// Month-end transactions offered per second
    #[arg(long, env = "BUCKETBOUND_RATE", default_value_t = 60_000)]
    rate: u32,
    /// What the distance adds to each request of the shipper's to the standby's bucket
    #[arg(long, env = "BUCKETBOUND_DISTANCE", default_value = "70ms", value_parser = duration)]
    distance: Duration,
    /// How long the load runs with no shipper. It then goes on until one has caught up
    #[arg(long, env = "BUCKETBOUND_DOWN", default_value = "1m", value_parser = duration)]
    down: Duration,
    /// How long it runs while the shipper keeps up, and again after one of the primary's nodes is killed
    #[arg(long, env = "BUCKETBOUND_DURATION", default_value = "30s", value_parser = duration)]
    duration: Duration,
    /// How the standby is then promoted, under load
    #[arg(long, env = "BUCKETBOUND_PROMOTION", default_value = "force")]
    promotion: Promotion,
}

struct Drill<'a> {
    case: &'a Standby,
    bench: &'a Bench,
    primary: &'a Cluster,
    standby: &'a cluster::Standby,
}

impl Standby {
    pub async fn run(self, site: &Site, findings: &mut Findings) -> Result<()> {
        let (Self { nodes, merchants, .. }, warm_up) = (&self, WARM_UP.as_secs());
        let flags = format!("--nodes {nodes} --merchants {merchants} --warm-up {warm_up}s --patience 2s");
        let seed =
            async |primary: Option<&Cluster>| self.seed(site, primary.context("it started one")?).await;
        let (mut bench, standby) = Bench::start_after(site.bench_options(&flags)?, seed).await?;
        findings.note(format!("loading {merchants} databases"), bench.load_time().as_secs_f64(), "s");
        let (primary, began) = (bench.cluster().context("it started one")?, Instant::now());
        let loaded = standby.lag().await?.applied_lag_seconds;
        while standby.lag().await?.applied_lag_seconds > began.elapsed().as_secs_f64() {
            ensure!(
                began.elapsed() < PATIENCE,
                "the standby, which was {loaded:.0} s behind, has not got the load"
            );
        }
        findings.note("  until the standby has applied that", began.elapsed().as_secs_f64(), "s");

        let drill = Drill { case: &self, bench: &bench, primary, standby: &standby };
        standby.kill_shipper().await?;
        let alone = drill.load(self.down, async { Ok(()) }).await?.0;
        drill.catch_up(findings).await?;
        drill.keep_up(&alone, findings).await?;
        drill.fail_over(findings).await?;

        site::kill_all(primary).await;
        bench.move_to(&standby.cluster).await?;
        audit(&bench).await
    }

    /// The merchants come afterwards, so that the standby's owners have them open, as those of one that has been running do.
    async fn seed(&self, site: &Site, primary: &Cluster) -> Result<cluster::Standby> {
        let pool = site::connect(primary, 1).await?;
        // Nodes that collect eagerly keep no past, and a shipper reads that.
        pool.insist("ALTER SYSTEM SET bucketbound.retention = '1 day'").await?;
        for name in ["payer", "payee"] {
            pool.insist(&format!("CREATE DATABASE {name}; CREATE TABLE {name}.legs (cents int)")).await?;
        }
        let options = site.annex("standby").cluster_options(self.nodes.into(), "")?;
        let standby = cluster::Standby::seed(primary, options).await?;
        let far = Faults { delay: self.distance, ..Faults::default() };
        standby.cluster.control()?.set_faults(Some(cluster::Standby::CLIENT), far).await?;
        Ok(standby)
    }
}

impl Drill<'_> {
    /// `meanwhile` begins when the warm-up ends.
    async fn load<T>(
        &self,
        length: Duration,
        meanwhile: impl Future<Output = Result<T>>,
    ) -> Result<(StageReport, T)> {
        let (begin, begun) = tokio::sync::oneshot::channel();
        let start = async {
            let _ = begin.send(());
            Ok(std::time::UNIX_EPOCH)
        };
        let meanwhile = async {
            begun.await?;
            sleep(WARM_UP).await;
            meanwhile.await
        };
        tokio::try_join!(self.bench.stage_together(self.case.rate, length, start, |_| {}), meanwhile)
    }

    /// A slow `status` does not delay the next, so bad times are sampled as often as good ones.
    async fn lags(&self, length: Duration) -> Result<Vec<Lag>> {
        let (began, count) = (Instant::now(), length.div_duration_f64(READ_LAG_EVERY).ceil() as u32);
        let read = |number| async move {
            sleep_until(began + READ_LAG_EVERY * number).await;
            self.standby.lag().await
        };
        futures::stream::iter(0..count).map(read).buffered(16).try_collect().await
    }

    async fn catch_up(&self, findings: &mut Findings) -> Result<()> {
        let watch = async {
            let (first, began) = (self.standby.lag().await?.applied_lag_seconds, Instant::now());
            self.standby.revive_shipper().await?;
            loop {
                let (last, took) = (self.standby.lag().await?.applied_lag_seconds, began.elapsed());
                if last < CAUGHT_UP_SECONDS.min(first) {
                    self.bench.stop();
                    return Ok((first, last, took.as_secs_f64()));
                }
                ensure!(
                    took < self.case.down + PATIENCE,
                    "the standby is still {last:.0} s behind, after {took:.0?}"
                );
            }
        };
        let (stage, (first, last, took)) = self.load(UNTIL_STOPPED, watch).await?;
        self.bench.go_on();
        findings.note("a shipper starts this far behind", first, "s");
        findings.note("  until the standby has caught up", took, "s");
        findings.floor("  which is so many times real time", (first - last + took) / took, "", 3.0);
        findings.note("  the primary's worst p99 meanwhile", stage.worst_p99_ms(), "ms");
        Ok(())
    }

    async fn keep_up(&self, alone: &StageReport, findings: &mut Findings) -> Result<()> {
        let watch = async {
            let (before, lags) = (self.usage().await?, self.lags(self.case.duration).await?);
            Ok((before, lags, self.usage().await?))
        };
        let (stage, (before, lags, after)) = self.load(self.case.duration, watch).await?;
        for (name, stage) in [("with no shipper", alone), ("with one", &stage)] {
            findings.note(format!("{name}, committed"), stage.committed_per_second, "tx/s");
            findings.note("  the worst kind's p99", stage.worst_p99_ms(), "ms");
            findings.note("  the primary's processor time for each", processor_micros(stage), "us");
        }
        let more = 100.0 * (processor_micros(&stage) / processor_micros(alone) - 1.0);
        findings.bar("  which is more by", more, "%", 5.0);
        let each = |index: usize| (after[index] - before[index]) / stage.counts.committed.max(1) as f64;
        findings.note("  the shipper's", each(0), "us");
        findings.note("  the standby's", each(1), "us");
        findings.note("  bytes shipped for each", each(2), "");
        findings.note("  shipped lag, p50", quantile(&lags, 0.5, |it| it.shipped_lag_seconds), "s");
        findings.bar("  shipped lag, p99", quantile(&lags, 0.99, |it| it.shipped_lag_seconds), "s", 2.0);
        findings.note("  applied lag, p99", quantile(&lags, 0.99, |it| it.applied_lag_seconds), "s");
        Ok(())
    }

    /// The shipper's and the standby's processor time in microseconds, and the bytes that have crossed the distance.
    async fn usage(&self) -> Result<[f64; 3]> {
        let shipper = Usage::of(self.standby.shipper_pid().await.context("the shipper has ended")?)?.cpu;
        let nodes = self.standby.cluster.nodes().into_iter().map(|node| Ok(node.usage()?.cpu));
        let nodes: Duration = nodes.sum::<Result<_>>()?;
        let shipped = site::census(&self.standby.cluster).await?.get("cluster").map(|it| it.bytes_received);
        Ok([shipper.as_micros() as f64, nodes.as_micros() as f64, shipped.unwrap_or(0) as f64])
    }

    async fn fail_over(&self, findings: &mut Findings) -> Result<()> {
        let is_forced = self.case.promotion == Promotion::Force;
        let fail = async {
            self.primary.node(self.primary.manifest().sequencer().await?).kill().await;
            let lags = self.lags(self.case.duration).await?;
            if is_forced {
                tokio::join!(site::kill_all(self.primary), self.standby.kill_shipper()).1?;
                self.bench.stop();
            }
            let (began, lost_at) = (Instant::now(), std::time::UNIX_EPOCH.elapsed()?);
            let promote = async {
                match is_forced {
                    true => self.standby.promote_by_force().await,
                    false => self.standby.promote_with_fence().await,
                }
            };
            let (promotion, paid_at) = tokio::try_join!(promote, self.first_payment())?;
            self.bench.stop();
            Ok((lags, promotion, lost_at, paid_at - began))
        };
        self.bench.time_acknowledgments();
        let (_, (lags, promotion, lost_at, took)) = self.load(UNTIL_STOPPED, fail).await?;
        let worst = quantile(&lags, 1.0, |it| it.shipped_lag_seconds);
        findings.bar("a node is killed: shipped lag at worst", worst, "s", 6.0);
        findings.note("  applied lag at worst", quantile(&lags, 1.0, |it| it.applied_lag_seconds), "s");
        let bar = if is_forced { 10.0 } else { 20.0 };
        findings.bar("from `promote` to the first payment", took.as_secs_f64(), "s", bar);
        if is_forced {
            let moment = Duration::from_micros(promotion.moment()?.0);
            findings.bar("  it has lost the last", lost_at.saturating_sub(moment).as_secs_f64(), "s", 2.0);
            let late = self.bench.doubt_all_after(std::time::UNIX_EPOCH + moment);
            findings.note("  writes that were acknowledged in that time", late as f64, "");
        }
        ensure!(is_forced || promotion.lost_nothing, "`promote --fence` does not say that it lost nothing");
        Ok(())
    }

    async fn first_payment(&self) -> Result<Instant> {
        let (address, began) = (self.standby.cluster.node(0).sql.to_string(), Instant::now());
        let pay = async || Connection::connect(&address, &Login::default()).await?.query(PAYMENT).await;
        while let Err(failure) = pay().await {
            ensure!(began.elapsed() < PATIENCE, "the standby takes no payment: {failure}");
            sleep(Duration::from_millis(50)).await;
        }
        Ok(Instant::now())
    }
}

fn processor_micros(stage: &StageReport) -> f64 {
    stage.machine.server_cpu_us.unwrap_or_default()
}

fn quantile(lags: &[Lag], share: f64, seconds: fn(&Lag) -> f64) -> f64 {
    let mut all = Vec::from_iter(lags.iter().map(seconds));
    all.sort_by(f64::total_cmp);
    all[((all.len() as f64 * share).ceil() as usize).max(1) - 1]
}
