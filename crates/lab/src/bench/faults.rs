//! Harms local nodes on schedule, and measures who had to wait for how long.

use std::{
    ops::Range,
    str::FromStr,
    sync::{
        OnceLock,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use anyhow::{Context, Result};
use futures::future::{OptionFuture, join_all, try_join_all};
use parking_lot::RwLock;
use tokio::time::{Instant, sleep, sleep_until};

use super::{
    Bench,
    report::{FaultReport, Tick},
    stage::Stage,
    wandering::wander,
    workload::Job,
};
use crate::{
    bucket::{Faults, Outage},
    cluster::Cache,
    units::duration,
};

/// Time enough to learn who owns what before the fault is due.
const ASK_AHEAD: Duration = Duration::from_millis(700);

#[derive(Clone, Copy, Debug)]
pub struct Fault {
    harm: Harm,
    at: Duration,
    /// It strikes whichever node is sequencer at the time, and not the next node in turn.
    strikes_sequencer: bool,
}

impl Fault {
    pub fn is_cut(&self) -> bool {
        matches!(self.harm, Harm::Cut(_))
    }
}

#[derive(Clone, Copy, Debug)]
enum Harm {
    Kill,
    Pause(Duration),
    /// From its peers, both ways. It still reaches the bucket and its clients.
    Cut(Duration),
    /// The bucket answers none of its requests.
    Strand(Duration),
    /// It runs for a tenth of the time.
    Limp(Duration),
    /// It stops for 200 ms in every second.
    Stall(Duration),
    /// Every node stalls, each in spells of its own.
    Wander(Duration),
    Restart,
}

impl FromStr for Fault {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let strikes_sequencer = text.ends_with(":sequencer");
        let (harm, times) = text.trim_end_matches(":sequencer").split_once('@').unwrap_or_default();
        let (harm, at) = match (harm, times.split_once('+')) {
            ("kill", None) => (Harm::Kill, times),
            ("restart", None) => (Harm::Restart, times),
            ("pause", Some((at, length))) => (Harm::Pause(duration(length)?), at),
            ("cut", Some((at, length))) => (Harm::Cut(duration(length)?), at),
            ("bucket-cut", Some((at, length))) => (Harm::Strand(duration(length)?), at),
            ("limp", Some((at, length))) => (Harm::Limp(duration(length)?), at),
            ("stall", Some((at, length))) => (Harm::Stall(duration(length)?), at),
            ("wander", Some((at, length))) if !strikes_sequencer => (Harm::Wander(duration(length)?), at),
            _ => {
                return Err(
                    "expected kill@20s or restart@20s, or pause, cut, bucket-cut, limp, stall or wander with @20s+25s"
                        .into(),
                );
            }
        };
        Ok(Self { harm, at: duration(at)?, strikes_sequencer })
    }
}

pub async fn inject(bench: &Bench, stage: &Stage) -> Result<()> {
    let faults = stage.options.trouble.fault.iter().enumerate().map(async |(index, fault)| {
        let cluster = bench.target.cluster().context("faults need --nodes")?;
        let (nodes, manifest, moment) =
            (cluster.nodes(), cluster.manifest(), stage.measured.start + fault.at);
        sleep_until(moment - ASK_AHEAD).await;
        let victim = async { if fault.strikes_sequencer { manifest.sequencer().await } else { Ok(index) } };
        let (victim, owners) = tokio::try_join!(victim, bench.owners())?;
        let node = &nodes[victim % nodes.len()];
        let victim = Some(node.index).filter(|_| !matches!(fault.harm, Harm::Wander(_)));
        let owned = owners.iter().map(|&owner| owner.is_some() && owner == victim).collect();
        sleep_until(moment).await;
        let (outage_micros, stall_micros, client_micros) = Default::default();
        let since = Instant::now();
        let watch = Watch {
            harm: fault.harm,
            node: victim,
            owned,
            since,
            outage_micros,
            stall_micros,
            client_micros,
            limit: stage.options.traffic.limit,
            others: (0..=(stage.measured.end - since).as_secs()).map(|_| Default::default()).collect(),
            replaced_after: OnceLock::new(),
        };
        stage.outages.0.write().push(watch);
        match fault.harm {
            Harm::Kill => {
                // Its proxy must refuse connections, as its own port will.
                OptionFuture::from(bench.target.wires().map(|wires| wires.unplug(node.index))).await;
                node.kill().await;
            }
            Harm::Pause(length) => {
                node.pause().await;
                sleep(length).await;
                node.resume();
            }
            Harm::Cut(length) => {
                let wires = bench.target.wires().context("a cut must be planned before the nodes start")?;
                let both_ways = |peer| [(node.index, peer), (peer, node.index)];
                let peers = (0..nodes.len()).filter(|&peer| peer != node.index);
                let directions = Vec::from_iter(peers.flat_map(both_ways));
                wires.cut(&directions);
                sleep(length).await;
                wires.mend(&directions);
            }
            Harm::Strand(length) => {
                cluster
                    .set_faults(
                        Some(node.index),
                        Faults { outage: Some(Outage::Silent), ..Faults::default() },
                    )
                    .await?;
                sleep(length).await;
                cluster.set_faults(Some(node.index), Faults::default()).await?;
            }
            Harm::Limp(length) => {
                let (fences, mut is_replaced) = (node.fences()?, false);
                while since.elapsed() < length {
                    node.pause().await;
                    let paused = sleep(Duration::from_millis(180));
                    if !is_replaced && node.fences()? > fences {
                        let watches = stage.outages.0.read();
                        let ours = watches.iter().find(|it| it.since == since);
                        is_replaced = ours.is_some_and(|it| it.replaced_after.set(since.elapsed()).is_ok());
                    }
                    paused.await;
                    node.resume();
                    sleep(Duration::from_millis(20)).await;
                }
            }
            Harm::Stall(length) => node.stall(length).await,
            Harm::Wander(length) => {
                let seed = |index| bench.ledger.seed ^ (index as u64) << 32;
                join_all(nodes.iter().map(|node| wander(node, seed(node.index), length))).await;
            }
            Harm::Restart => {
                node.terminate(Duration::from_secs(60)).await;
                node.restart(Cache::Kept).await?;
            }
        }
        anyhow::Ok(())
    });
    try_join_all(faults).await.map(drop)
}

/// The faults so far. A transaction's wait is put down to the latest.
#[derive(Default)]
pub struct Outages(RwLock<Vec<Watch>>);

struct Watch {
    harm: Harm,
    /// `None` if it strikes all alike.
    node: Option<usize>,
    /// For each merchant, whether the node owned it.
    owned: Vec<bool>,
    since: Instant,
    outage_micros: AtomicU64,
    stall_micros: AtomicU64,
    client_micros: AtomicU64,
    limit: Duration,
    /// By the second in which they were due: how many transactions it did not touch, and how many of those were late.
    others: Vec<[AtomicU64; 2]>,
    replaced_after: OnceLock<Duration>,
}

impl Outages {
    pub fn is_victim(&self, node: usize) -> bool {
        self.0.read().last().is_some_and(|watch| watch.node == Some(node))
    }

    /// How often the nodes that no fault has struck have been replaced, since the cluster began.
    pub fn healthy_replaced(&self, bench: &Bench) -> Result<usize> {
        let (nodes, watches) =
            (bench.target.cluster().map(|it| it.nodes()).unwrap_or_default(), self.0.read());
        nodes
            .iter()
            .filter(|node| watches.iter().all(|it| it.node != Some(node.index)))
            .map(|node| node.fences())
            .sum()
    }

    /// A client that talks to the victim itself waits for its own timeout, which says nothing about
    /// the database that it asked for. A node that only stalls has no outage, so its databases count with the others.
    pub fn note(&self, job: &Job, life: Range<Instant>, through_victim: bool) {
        let watches = self.0.read();
        let Some(watch) = watches.last() else { return };
        let waited = (life.end - life.start.max(watch.since)).as_micros() as u64;
        if through_victim && !matches!(watch.harm, Harm::Kill | Harm::Restart) {
            watch.client_micros.fetch_max(waited, Relaxed);
        } else if job.merchants().any(|merchant| watch.owned[merchant])
            && !matches!(watch.harm, Harm::Stall(_))
        {
            watch.outage_micros.fetch_max(waited, Relaxed);
        } else if !through_victim {
            watch.stall_micros.fetch_max(waited, Relaxed);
            if let Some([all, late]) = watch.others.get((life.start - watch.since).as_secs() as usize) {
                all.fetch_add(1, Relaxed);
                late.fetch_add(u64::from(life.end - life.start >= watch.limit), Relaxed);
            }
        }
    }

    pub fn reports(&self, stage: &Stage, timeline: &[Tick]) -> Vec<FaultReport> {
        let watches = self.0.read();
        let limit_ms = stage.options.traffic.limit.as_secs_f64() * 1000.0;
        let seconds = |micros: &AtomicU64| micros.load(Relaxed) as f64 / 1e6;
        let report = |(index, watch): (usize, &Watch)| {
            let second = stage.second(watch.since);
            let next = watches.get(index + 1).map_or(f64::MAX, |next| stage.second(next.since));
            let after: Vec<_> =
                timeline.iter().filter(|tick| (second..next).contains(&tick.second)).collect();
            let is_bad = |tick: &&Tick| tick.worst_p99_ms >= limit_ms || tick.committed_per_second == 0.0;
            let (harm, length) = match watch.harm {
                Harm::Kill => ("kill", Duration::ZERO),
                Harm::Pause(length) => ("pause", length),
                Harm::Cut(length) => ("cut", length),
                Harm::Strand(length) => ("bucket-cut", length),
                Harm::Limp(length) => ("limp", length),
                Harm::Stall(length) => ("stall", length),
                Harm::Wander(length) => ("wander", length),
                Harm::Restart => ("restart", Duration::ZERO),
            };
            FaultReport {
                what: watch.node.map_or(harm.into(), |node| format!("{harm} node {node}")),
                second,
                length_seconds: length.as_secs_f64(),
                databases: watch.owned.iter().filter(|owned| **owned).count(),
                outage_seconds: seconds(&watch.outage_micros),
                stall_seconds: seconds(&watch.stall_micros),
                own_clients_seconds: seconds(&watch.client_micros),
                others_late_seconds: watch
                    .others
                    .iter()
                    .filter(|[all, late]| 100 * late.load(Relaxed) > all.load(Relaxed))
                    .count(),
                replaced_seconds: watch.replaced_after.get().map(Duration::as_secs_f64),
                recovery_seconds: match after.iter().rposition(is_bad) {
                    None => Some(0.0),
                    Some(last_bad) => (last_bad + 1 < after.len()).then(|| after[last_bad].second - second),
                },
            }
        };
        watches.iter().enumerate().map(report).collect()
    }
}
