//! `bucketbound chaos`: a recorded workload on real processes and sockets, one fault after another,
//! and then the record checked against each promise.
//!
//! A seed fixes the faults, their victims and their lengths, and the sequence of transactions. It
//! cannot fix how the operating system interleaves them, so a run keeps its history and its logs.

mod cache;
mod clock;
mod episode;
mod fault;
mod hostile;
mod regions;
mod remote;
mod report;
mod rig;
mod wires;

use std::{
    fs,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, ensure};
use clap::ValueEnum;
pub use clock::{ClockSetting, FaultyClock};
pub use fault::Fault;
pub use hostile::MEMORY_OVERHEAD;
use rand::{Rng, SeedableRng, rngs::StdRng, seq::SliceRandom};
pub use report::Report;
pub use rig::Rig;
pub use wires::Wires;

use self::{episode::Episode, regions::Regions};
use crate::{
    bucket::{Capacity, Latency},
    client::Login,
    cluster::{NodeOptions, Options, Storage},
    history::{Hindsight, History, Shape},
    units,
};

#[derive(Clone, Debug, clap::Args)]
pub struct Args {
    /// Chooses the faults and the transactions [default: a random one]
    #[arg(long, env = "BUCKETBOUND_SEED")]
    seed: Option<u64>,
    /// Start new faults for this long [default: until each has struck once]
    #[arg(long, env = "BUCKETBOUND_DURATION", value_parser = units::duration)]
    duration: Option<Duration>,
    /// The faults to choose from, with commas between them [default: all that the bucket allows]
    #[arg(long, env = "BUCKETBOUND_FAULTS", value_delimiter = ',')]
    faults: Vec<Fault>,
    /// The share of episodes in which two or three faults overlap. Only lone faults are timed
    #[arg(long, env = "BUCKETBOUND_TOGETHER", default_value_t = 0.3, value_name = "SHARE")]
    together: f64,
    /// Node processes
    #[arg(long, env = "BUCKETBOUND_NODES", default_value_t = 4, value_parser = clap::value_parser!(u8).range(3..))]
    nodes: u8,
    /// Databases, the first much busier than the last
    #[arg(long, env = "BUCKETBOUND_DATABASES", default_value_t = 16, value_parser = clap::value_parser!(u32).range(1..))]
    databases: u32,
    /// Clients, each running one transaction after another
    #[arg(long, env = "BUCKETBOUND_CLIENTS", default_value_t = 200)]
    clients: usize,
    /// The percentage of interactive transactions that ask for provisional answers
    #[arg(long, env = "BUCKETBOUND_PROVISIONAL", value_name = "PERCENT", conflicts_with = "addresses")]
    provisional: Option<u8>,
    /// How long each request to the local bucket takes
    #[arg(long, env = "BUCKETBOUND_LATENCY", default_value = "20-80ms")]
    latency: Latency,
    #[command(flatten)]
    capacity: Capacity,
    /// Use this versitygw executable as the bucket
    #[arg(long, env = "BUCKETBOUND_VERSITYGW", value_name = "PATH", conflicts_with = "bucket")]
    versitygw: Option<PathBuf>,
    /// Use a new folder under s3://NAME/PREFIX, reached through the usual AWS_* variables
    #[arg(long, env = "BUCKETBOUND_BUCKET", value_name = "URL")]
    bucket: Option<String>,
    /// Let nodes snapshot and delete at their usual pace, and not as early as they can
    #[arg(long, env = "BUCKETBOUND_COLLECT_LAZILY")]
    collect_lazily: bool,
    /// How long the cluster keeps its past, which some clients read and restore
    #[arg(long, env = "BUCKETBOUND_RETENTION", default_value = "30s", value_parser = units::duration)]
    retention: Duration,
    /// Leave out those clients, and keep no past unless nodes collect lazily
    #[arg(long, env = "BUCKETBOUND_PRESENT_ONLY", conflicts_with = "retention")]
    present_only: bool,
    /// Ship to a standby throughout and harm that too, end with `promote --fence`, and read everything back there
    #[arg(long, env = "BUCKETBOUND_STANDBY", conflicts_with = "retention")]
    standby: bool,
    /// End with `promote --force` instead, and hold the standby to the primary's past
    #[arg(long, env = "BUCKETBOUND_FORCE", requires = "standby")]
    force: bool,
    /// Cut the regions apart before that, so that the primary must serve on until `ship` is back and fences it
    #[arg(long, env = "BUCKETBOUND_APART", requires = "force")]
    apart: bool,
    /// Report recovery times, but fail only on the promises. For machines that are not quiet
    #[arg(long, env = "BUCKETBOUND_PROMISES_ONLY")]
    promises_only: bool,
    /// A new directory for the history, report, timeline and logs [default: a temporary one]
    #[arg(long, env = "BUCKETBOUND_DIR")]
    dir: Option<PathBuf>,
    /// Start nothing and harm nothing: record these nodes, once, while you inflict the faults
    #[arg(
        long,
        env = "BUCKETBOUND_ADDRESSES",
        value_delimiter = ',',
        requires = "duration",
        value_name = "HOST:PORT"
    )]
    addresses: Vec<String>,
    /// Their administrator's password
    #[arg(long, env = "BUCKETBOUND_PASSWORD", hide_env_values = true)]
    password: Option<String>,
    /// Run nothing, and check this saved history again
    #[arg(long, env = "BUCKETBOUND_CHECK", value_name = "HISTORY")]
    check: Option<PathBuf>,
    /// Print the report as JSON
    #[arg(long, env = "BUCKETBOUND_JSON")]
    json: bool,
    #[command(flatten)]
    tenants: hostile::Args,
}

pub async fn run(args: Args) -> anyhow::Result<()> {
    if let Some(tenants) = args.tenants.hostile {
        return hostile::run(&args, tenants).await;
    }
    let report = match &args.check {
        Some(saved) => Report::new(&History::load(saved)?, Vec::new(), Vec::new()),
        None if args.addresses.is_empty() => experiment(&args).await?,
        None => observe(&args).await?,
    };
    match args.json {
        true => println!("{}", serde_json::to_string_pretty(&report)?),
        false => print!("\n{report}"),
    }
    ensure!(report.promises_kept, "a promise was broken, or a node crashed");
    ensure!(
        report.bars_met || args.promises_only,
        "every promise was kept, but recovery was slower than its bar"
    );
    Ok(())
}

async fn observe(args: &Args) -> anyhow::Result<Report> {
    let (seed, duration) = (args.seed(), args.duration.context("--addresses needs --duration")?);
    let dir = args.new_dir(seed)?;
    eprintln!("Seed {seed}. The history, report and timeline go to {}", dir.display());
    let login = Login { password: args.password.clone(), ..Login::default() };
    let shape = shape(args.addresses.len(), args.databases, args.clients);
    let history = remote::record(args.addresses.clone(), login, shape, seed, duration).await?;
    keep(&history, Vec::new(), Vec::new(), seed, &dir)
}

async fn experiment(args: &Args) -> anyhow::Result<Report> {
    let (storage, seed) = (args.storage(), args.seed());
    let faults = args.faults(&storage)?;
    let dir = args.new_dir(seed)?;
    eprintln!("Seed {seed}. The history, report, timeline and logs go to {}", dir.display());

    let eager = (!args.collect_lazily).then(|| "--collect-eagerly".to_owned());
    let node = NodeOptions { args: eager.into_iter().collect(), ..NodeOptions::default() };
    let nodes = vec![node; args.nodes.into()];
    let options = Options { binary: std::env::current_exe()?, dir: dir.clone(), storage, nodes };
    let rig =
        Rig::start(options.clone(), shape(args.nodes.into(), args.databases, args.clients), seed).await?;
    let regions = if args.standby { Some(Regions::seed(&rig, options, args.apart).await?) } else { None };
    if !args.present_only {
        let retention = if args.standby { regions::LEAST_RETENTION } else { args.retention };
        let (readers, retention) = (args.clients.div_ceil(10), Some(retention));
        rig.workload.look_back(Hindsight { readers, copiers: 2, retention }).await?;
    }
    if let Some(percent) = args.provisional {
        rig.workload.take_provisional_answers(percent.into());
    }

    let mut random = StdRng::seed_from_u64(seed);
    let (mut episodes, mut deck) = (Vec::new(), Vec::new());
    while args.duration.map_or(episodes.is_empty() || !deck.is_empty(), |limit| rig.workload.now() < limit) {
        if deck.is_empty() {
            deck = faults.clone();
            deck.shuffle(&mut random);
        }
        let count = if random.random::<f64>() < args.together { random.random_range(2..=3) } else { 1 };
        let hand = deck.split_off(deck.len().saturating_sub(count));
        let names: Vec<_> = hand.iter().map(Fault::to_string).collect();
        let (now, so_far) = (rig.workload.now().as_secs(), rig.workload.inspect(<[_]>::len));
        eprintln!("{now:>5} s  {so_far:>8} transactions  next: {}", names.join(" + "));
        episodes.push(match &regions {
            Some(regions) => {
                regions.beside(&rig, random.random(), Episode::run(&rig, &hand, &mut random)).await?
            }
            None => Episode::run(&rig, &hand, &mut random).await?,
        });
    }

    eprintln!("Killing every node, and reading everything back through fresh ones");
    let (history, crashes) = match regions {
        Some(regions) if args.apart => regions.force_apart(&rig, &mut random).await?,
        Some(regions) if args.force => regions.force(&rig, &mut random).await?,
        Some(regions) => regions.fence(&rig, &mut random).await?,
        None => rig.finish().await?,
    };
    rig.cluster.stop().await;
    let report = keep(&history, episodes, crashes, seed, &dir)?;
    if report.promises_kept {
        discard_data(&dir)?;
    }
    Ok(report)
}

/// Saves a history, checks it, and saves what was found.
fn keep(
    history: &History,
    episodes: Vec<Episode>,
    crashes: Vec<String>,
    seed: u64,
    dir: &Path,
) -> anyhow::Result<Report> {
    history.save(&dir.join("history.jsonl"))?;
    let report = Report::new(history, episodes, crashes);
    fs::write(dir.join("report.json"), serde_json::to_vec_pretty(&report)?)?;
    report.plot(history, format!("chaos, seed {seed}"), &dir.join("timeline.svg"))?;
    Ok(report)
}

/// The workload for real processes.
pub fn shape(nodes: usize, databases: u32, clients: usize) -> Shape {
    Shape {
        nodes,
        databases,
        clients,
        pause: Duration::from_millis(20),
        // Longer than any pause, so that clients hear what a sleeper says when it wakes.
        patience: Duration::from_secs(45),
        probe_interval: Duration::from_millis(100),
    }
}

/// The bucket and the caches are only worth their space as evidence.
fn discard_data(dir: &Path) -> anyhow::Result<()> {
    for entry in fs::read_dir(dir)? {
        let path = entry?.path();
        if path.is_dir() {
            fs::remove_dir_all(path)?;
        }
    }
    Ok(())
}

impl Args {
    fn seed(&self) -> u64 {
        self.seed.unwrap_or_else(|| rand::random_range(0..1_000_000))
    }

    fn storage(&self) -> Storage {
        match (&self.versitygw, &self.bucket) {
            (Some(binary), _) => Storage::Versitygw { binary: binary.clone() },
            (None, Some(url)) => Storage::External {
                url: format!("{}/chaos-{:016x}", url.trim_end_matches('/'), rand::random::<u64>()),
                variables: std::env::vars().filter(|(name, _)| name.starts_with("AWS_")).collect(),
            },
            (None, None) => Storage::Local { latency: self.latency, capacity: self.capacity },
        }
    }

    fn faults(&self, storage: &Storage) -> anyhow::Result<Vec<Fault>> {
        let possible =
            |fault: &Fault| matches!(storage, Storage::Local { .. }) || !fault.needs_local_bucket();
        if let Some(fault) = self.faults.iter().find(|fault| !possible(fault)) {
            anyhow::bail!("only the local bucket can inflict {fault}");
        }
        let chosen = if self.faults.is_empty() { Fault::value_variants() } else { &self.faults };
        Ok(chosen.iter().copied().filter(possible).collect())
    }

    fn new_dir(&self, seed: u64) -> anyhow::Result<PathBuf> {
        let Some(dir) = &self.dir else {
            return Ok(tempfile::Builder::new()
                .prefix(&format!("bucketbound-chaos-{seed}-"))
                .tempdir()?
                .keep());
        };
        fs::create_dir_all(dir).with_context(|| format!("cannot create {}", dir.display()))?;
        ensure!(fs::read_dir(dir)?.next().is_none(), "{} is not empty", dir.display());
        Ok(dir.clone())
    }
}
