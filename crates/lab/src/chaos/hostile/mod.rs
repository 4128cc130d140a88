//! `bucketbound chaos --hostile N`: the month-end load, beside tenants who do all the harm that they can.
//!
//! The load runs again and again on one cluster, as the platform's role: calm, beside each of the known [`attacks`],
//! beside tenants who improvise, and beside those while a node is killed. [`statements`] makes up what they send, and
//! [`tenant`] how they send it.

mod attacks;
mod memory;
mod statements;
mod tenant;
mod wire;

use std::{collections::BTreeMap, fmt, path::Path, sync::Arc, time::Duration};

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;
use parking_lot::Mutex;
use serde::Serialize;
use tokio::task::JoinSet;

use self::{
    attacks::{Attack, Site},
    memory::Peaks,
    tenant::Tenant,
};
use crate::{
    bench::{Bench, Kind, Options, report::StageReport},
    bucket::WIDE_LINK,
    cluster::Cluster,
    units,
};

/// How far a node's resident memory may exceed `--memory`, as `docs/security.md` states.
pub const MEMORY_OVERHEAD: u64 = 512 << 20;
/// What a node may hold beyond its ledger for code, stacks and plans. Its allocator gets a quarter of `--memory` too.
const UNACCOUNTED_BYTES: u64 = 256 << 20;
/// Well within promise 5.
const TAKEOVER_LIMIT: Duration = Duration::from_secs(20);
const SLOWDOWN_BAR: f64 = 1.5;
/// For each hostile tenant, on each node. Far more than its logins take, and far less than a line a request.
const LOG_BYTES_PER_SECOND: f64 = 10_000.0;

#[derive(Clone, Debug, clap::Args)]
#[group(skip)]
#[command(next_help_heading = "Hostile tenants")]
pub struct Args {
    /// Run the month-end load instead, for --duration each [default: 30s]: calm, beside each of --attacks,
    /// beside this many hostile tenants, and beside them while a node is killed
    #[arg(
        long,
        env = "BUCKETBOUND_HOSTILE",
        value_name = "TENANTS",
        conflicts_with_all = ["addresses", "check", "bucket", "versitygw", "faults"]
    )]
    pub hostile: Option<usize>,
    /// The connections of each hostile tenant
    #[arg(long, env = "BUCKETBOUND_HOSTILE_CONNECTIONS", default_value_t = 70, value_name = "N")]
    hostile_connections: usize,
    /// The known attacks to make first [default: all]
    #[arg(long, env = "BUCKETBOUND_ATTACKS", value_delimiter = ',', num_args = 0.., value_name = "NAMES")]
    attacks: Option<Vec<Attack>>,
    /// The connections that the largest attack tries to open
    #[arg(long, env = "BUCKETBOUND_CROWD", default_value_t = 8000, value_name = "N")]
    crowd: usize,
    /// Honest merchants
    #[arg(long, env = "BUCKETBOUND_MERCHANTS", default_value_t = 2000, value_name = "N")]
    merchants: u32,
    /// Their transactions per second
    #[arg(long, env = "BUCKETBOUND_RATE", default_value_t = 2000, value_name = "N")]
    rate: u32,
    /// Each node's --memory
    #[arg(long, env = "BUCKETBOUND_MEMORY", default_value = "512MiB", value_parser = units::size)]
    memory: u64,
    /// Each node's --threads [default: its share of the cores]
    #[arg(long, env = "BUCKETBOUND_NODE_THREADS", value_name = "N")]
    node_threads: Option<usize>,
}

#[derive(Debug, Serialize)]
pub struct Report {
    /// Empty if every promise held.
    pub broken: Vec<String>,
    /// For each kind of the honest merchants' transactions: calm, and beside the hostile tenants.
    pub p99_ms: BTreeMap<Kind, [f64; 2]>,
    pub attacks: Vec<Outcome>,
    /// Beside the hostile tenants.
    pub memory: Peaks,
    pub takeover_seconds: f64,
    pub peak_resident_bytes: u64,
    pub allowed_resident_bytes: u64,
    pub allowed_unaccounted_bytes: u64,
    pub log_bytes: u64,
    /// How the hostile tenants' requests ended, mostly by SQLSTATE.
    pub endings: BTreeMap<String, u64>,
}

/// What one known attack did.
#[derive(Debug, Serialize)]
pub struct Outcome {
    attack: Attack,
    p99_ms: BTreeMap<Kind, [f64; 2]>,
    memory: Peaks,
}

pub async fn run(chaos: &super::Args, tenants: usize) -> Result<()> {
    let seed = chaos.seed();
    let dir = chaos.new_dir(seed)?;
    eprintln!("Seed {seed}. The report and logs go to {}", dir.display());
    let report = experiment(chaos, tenants, seed, &dir).await?;
    std::fs::write(dir.join("report.json"), serde_json::to_vec_pretty(&report)?)?;
    match chaos.json {
        true => println!("{}", serde_json::to_string_pretty(&report)?),
        false => print!("\n{report}"),
    }
    ensure!(report.broken.is_empty(), "hostile tenants broke a promise");
    super::discard_data(&dir)?;
    ensure!(
        report.slowdown() <= SLOWDOWN_BAR || chaos.promises_only,
        "every promise was kept, but the other merchants were slowed beyond the bar"
    );
    Ok(())
}

async fn experiment(chaos: &super::Args, tenants: usize, seed: u64, dir: &Path) -> Result<Report> {
    let (args, duration) = (&chaos.tenants, chaos.duration.unwrap_or(Duration::from_secs(30)));
    let mut options =
        Options::from_flags(&format!("--nodes {} --merchants {}", chaos.nodes, args.merchants))?;
    let threads = args.node_threads.map_or(String::new(), |threads| format!("--threads {threads}"));
    options.target.node_flags = Some(format!("--memory {} --http-listen 127.0.0.1:0 {threads}", args.memory));
    (options.target.dir, options.target.latency) = (Some(dir.into()), chaos.latency);
    (options.traffic.duration, options.traffic.warm_up) = (duration, duration / 6);
    // One attack narrows the link.
    options.target.capacity.bandwidth = Some(WIDE_LINK);
    options.data.seed = Some(seed);
    let mut bench = Bench::start(options).await?;
    let cluster = bench.cluster().context("the cluster is ours")?;
    let (nodes, addresses) = (cluster.nodes(), cluster.sql_addresses());
    let hostile = (0..tenants).map(|number| Tenant::create(number, &addresses, bench.busiest_database()));
    let hostile: Vec<_> = futures::future::try_join_all(hostile).await?.into_iter().map(Arc::new).collect();

    let mut busiest = bench.databases().map(|(name, _)| name.to_owned());
    let victims = [busiest.next(), busiest.next()].map(Option::unwrap_or_default);
    drop(busiest);
    // The last node, since the first is to be killed.
    let address = *addresses.last().context("there are no nodes")?;
    let site = Arc::new(Site { address, bucket: cluster.control()?.clone(), victims, crowd: args.crowd });
    site.prepare().await?;
    bench.log_in_as("month_end").await?;
    let (peaks, mut watcher) = (Arc::<Mutex<Peaks>>::default(), JoinSet::new());
    watcher.spawn(memory::watch(nodes.clone(), peaks.clone()));

    eprintln!("Calm");
    let (began, before) = (std::time::Instant::now(), site.bucket.stats().await?);
    let calm = bench.stage(Some(args.rate), |_| {}).await?;
    let uploaded = site.bucket.stats().await?.since(before).bytes_received;
    let honest_bytes = uploaded as f64 / began.elapsed().as_secs_f64();
    eprintln!("The honest merchants upload {:.2} MB/s", honest_bytes / 1e6);
    let (mut attacks, mut stages, mut harms) = (Vec::new(), Vec::new(), Vec::new());
    let chosen = args.attacks.as_deref().unwrap_or(Attack::value_variants());
    for &attack in chosen {
        eprintln!("{attack:?}");
        let (stage, harm) = tokio::join!(
            bench.stage(Some(args.rate), |_| {}),
            site.attack(attack, duration * 7 / 6, honest_bytes)
        );
        let (stage, memory) = (stage?, std::mem::take(&mut *peaks.lock()));
        attacks.push(Outcome { attack, p99_ms: p99s(&calm, &stage), memory });
        harms.extend(harm.err().map(|harm| format!("{attack:?}: {harm:#}")));
        stages.push(stage);
    }

    let cluster = bench.cluster().context("the cluster is ours")?;
    eprintln!("With {tenants} hostile tenants");
    let (logged_before, began, mut mischief) =
        (log_bytes(cluster), std::time::Instant::now(), JoinSet::new());
    for (tenant, _) in hostile.iter().flat_map(|it| (0..args.hostile_connections).map(move |n| (it, n))) {
        mischief.spawn(tenant.clone().misbehave(seed << 20 | mischief.len() as u64));
    }
    // The peak of a process is lost with it, so it is read all along.
    let mut peak_resident_bytes = 0;
    let mut watch = |_: &_| {
        let peaks = nodes.iter().filter_map(|node| node.peak_resident_bytes().ok());
        peak_resident_bytes = peaks.fold(peak_resident_bytes, u64::max);
    };
    let beside = bench.stage(Some(args.rate), &mut watch).await?;
    let mut died: Vec<_> = nodes[..1].iter().filter(|node| node.exit_status().is_some()).collect();
    eprintln!("With them, while a node is killed");
    bench.plan_fault(format!("kill@{}ms", duration.as_millis() / 3).parse().map_err(anyhow::Error::msg)?);
    let killing = tokio::select! {
        stage = bench.stage(Some(args.rate), &mut watch) => stage?,
        () = site.half_closed(), if chosen.contains(&Attack::HalfClosed) => unreachable!("it has no end"),
    };
    died.extend(nodes[1..].iter().filter(|node| node.exit_status().is_some()));
    mischief.shutdown().await;

    let mut report = Report {
        broken: died
            .iter()
            .map(|node| format!("node {} died:\n{}", node.index, node.log_tail()))
            .chain(harms)
            .collect(),
        attacks,
        memory: *peaks.lock(),
        p99_ms: p99s(&calm, &beside),
        takeover_seconds: killing.faults.first().context("no node was killed")?.outage_seconds,
        peak_resident_bytes,
        allowed_resident_bytes: args.memory + MEMORY_OVERHEAD,
        allowed_unaccounted_bytes: UNACCOUNTED_BYTES + args.memory / 4,
        log_bytes: log_bytes(bench.cluster().context("the cluster is ours")?) - logged_before,
        endings: BTreeMap::new(),
    };
    for (ending, count) in hostile.iter().flat_map(|tenant| tenant.endings()) {
        *report.endings.entry(ending).or_default() += count;
    }
    let allowed_log_bytes = LOG_BYTES_PER_SECOND * began.elapsed().as_secs_f64() * tenants as f64;
    stages.extend([beside, killing]);
    report.judge(stages.iter().map(|stage| stage.counts.failed).sum(), allowed_log_bytes as u64);
    stages.insert(0, calm);
    report.broken.extend(bench.finish(stages).await?.violations.examples);
    Ok(report)
}

fn p99s(calm: &StageReport, beside: &StageReport) -> BTreeMap<Kind, [f64; 2]> {
    let both =
        |kind: &Kind| Some((*kind, [calm.latency.get(kind)?.p99_ms, beside.latency.get(kind)?.p99_ms]));
    calm.latency.keys().filter_map(both).collect()
}

/// Of the kind that suffered most.
fn slowdown(p99_ms: &BTreeMap<Kind, [f64; 2]>) -> f64 {
    p99_ms.values().map(|[calm, beside]| beside / calm).fold(0.0, f64::max)
}

/// Of the node that has logged the most.
fn log_bytes(cluster: &Cluster) -> u64 {
    let sizes = cluster.nodes().into_iter().filter_map(|node| std::fs::metadata(&node.launch.log).ok());
    sizes.map(|metadata| metadata.len()).max().unwrap_or(0)
}

impl Report {
    fn judge(&mut self, given_up: u64, allowed_log_bytes: u64) {
        let mut peaks = self.attacks.iter().map(|it| it.memory).chain([self.memory]);
        let checks = [
            (given_up == 0, "honest transactions did not get through in 30 s"),
            (self.takeover_seconds < TAKEOVER_LIMIT.as_secs_f64(), "the takeover took 20 s or more"),
            (self.peak_resident_bytes <= self.allowed_resident_bytes, "a node took too much memory"),
            (
                peaks.all(|it| it.unaccounted_bytes <= self.allowed_unaccounted_bytes),
                "a node held memory that is not in its ledger",
            ),
            (self.log_bytes <= allowed_log_bytes, "a node's log was flooded"),
            (
                !self.endings.keys().any(|ending| ending.starts_with("XX")),
                "a statement got an internal error",
            ),
            (self.endings.contains_key(wire::SUCCESS), "no hostile request ever ran"),
        ];
        self.broken.extend(checks.into_iter().filter(|(holds, _)| !holds).map(|(_, problem)| problem.into()));
    }

    /// The worst, except where the bucket itself was slowed.
    pub fn slowdown(&self) -> f64 {
        let attacks = self.attacks.iter().filter(|it| it.attack != Attack::Backlog);
        attacks.map(|it| slowdown(&it.p99_ms)).fold(slowdown(&self.p99_ms), f64::max)
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let endings: Vec<_> =
            self.endings.iter().map(|(ending, count)| format!("{ending} {count}")).collect();
        writeln!(f, "Hostile requests: {}\n", endings.join(", "))?;
        writeln!(f, "Beside       Slowdown  Resident MiB  Not in the ledger")?;
        let attacks =
            self.attacks.iter().map(|it| (format!("{:?}", it.attack), slowdown(&it.p99_ms), it.memory));
        for (name, slowdown, memory) in
            attacks.chain([("Tenants".into(), slowdown(&self.p99_ms), self.memory)])
        {
            let (resident, unaccounted) = (memory.resident_bytes >> 20, memory.unaccounted_bytes >> 20);
            writeln!(f, "{name:<12}{slowdown:>9.2}{resident:>14}{unaccounted:>19}")?;
        }
        writeln!(f)?;
        for (kind, [calm, beside]) in &self.p99_ms {
            writeln!(
                f,
                "p99 of {:<10}{calm:>7.0} ms calm,{beside:>7.0} ms beside them",
                format!("{kind:?}")
            )?;
        }
        let (peak, allowed) = (self.peak_resident_bytes >> 20, self.allowed_resident_bytes >> 20);
        writeln!(f, "Slowdown         {:.2}, with a bar of {SLOWDOWN_BAR}", self.slowdown())?;
        writeln!(
            f,
            "Takeover         {:.1} s, of {} allowed",
            self.takeover_seconds,
            TAKEOVER_LIMIT.as_secs()
        )?;
        writeln!(f, "Resident memory  {peak} MiB, of {allowed} allowed")?;
        writeln!(f, "Log              {} KiB\n", self.log_bytes >> 10)?;
        match self.broken.is_empty() {
            true => writeln!(f, "kept    No node died, and every honest answer was right"),
            false => self.broken.iter().try_for_each(|problem| writeln!(f, "BROKEN  {problem}")),
        }
    }
}
