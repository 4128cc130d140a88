//! Where a case runs, and what every case asks of its cluster.

use std::{convert::Infallible, fs::File, path::PathBuf, sync::Arc, time::Duration};

use anyhow::{Context, Result, bail, ensure};
use futures::future::{join_all, try_join_all};
use rustix::fs::{Advice, fadvise};
use tempfile::TempDir;
use tokio::time::sleep;

use crate::{
    bench::{
        self, Bench,
        options::Isolation,
        pool::{Pool, Servers},
    },
    bucket::{Capacity, Census, Latency},
    client::Login,
    cluster::{self, Cache, Cluster, Storage},
};

#[derive(Clone, clap::Args)]
#[group(skip)]
pub struct Options {
    /// Keep the data and logs here. cold, takeover and serve use again what one of them has loaded
    /// [default: a temporary directory]
    #[arg(long, global = true, env = "BUCKETBOUND_DIR")]
    dir: Option<PathBuf>,
    /// How long the local bucket takes to answer
    #[arg(long, global = true, env = "BUCKETBOUND_LATENCY", default_value = "20-80ms")]
    latency: Latency,
    #[command(flatten)]
    capacity: Capacity,
    /// Take the nodes, but not the bucket, from another build
    #[arg(long, global = true, env = "BUCKETBOUND_NODE_BINARY", value_name = "PATH")]
    node_binary: Option<PathBuf>,
    /// More flags for the nodes, such as "--memory 2GiB"
    #[arg(
        long,
        global = true,
        env = "BUCKETBOUND_NODE_FLAGS",
        allow_hyphen_values = true,
        value_name = "FLAGS"
    )]
    node_flags: Option<String>,
}

pub struct Site {
    options: Options,
    dir: PathBuf,
    _temporary: Option<TempDir>,
}

impl Site {
    pub fn new(options: Options) -> Result<Self> {
        let (dir, _temporary) = match &options.dir {
            Some(dir) => (dir.clone(), None),
            None => {
                let temporary = tempfile::Builder::new().prefix("bucketbound-scale-").tempdir()?;
                (temporary.path().to_owned(), Some(temporary))
            }
        };
        Ok(Self { options, dir, _temporary })
    }

    /// For a second cluster, which shares nothing with the first.
    pub fn annex(&self, name: &str) -> Self {
        Self { options: self.options.clone(), dir: self.dir.join(name), _temporary: None }
    }

    /// The same place, over a bucket of another size.
    pub fn resized(&self, capacity: Capacity) -> Self {
        Self {
            options: Options { capacity, ..self.options.clone() },
            dir: self.dir.clone(),
            _temporary: None,
        }
    }

    pub fn capacity(&self) -> Capacity {
        self.options.capacity
    }

    /// Its caches start empty, whatever ran here before.
    pub async fn cluster(&self, nodes: usize, flags: &str) -> Result<Cluster> {
        Cluster::start(self.cluster_options(nodes, flags)?).await
    }

    pub fn cluster_options(&self, nodes: usize, flags: &str) -> Result<cluster::Options> {
        let mut options = cluster::Options::new(std::env::current_exe()?, &self.dir, nodes);
        options.storage = Storage::Local { latency: self.options.latency, capacity: self.options.capacity };
        let flags = [flags, self.options.node_flags.as_deref().unwrap_or_default()].join(" ");
        for node in &mut options.nodes {
            node.args = flags.split_whitespace().map(Into::into).collect();
            node.binary.clone_from(&self.options.node_binary);
        }
        for entry in std::fs::read_dir(&self.dir).into_iter().flatten().flatten() {
            if entry.file_name().to_string_lossy().starts_with("node-") && entry.path().is_dir() {
                std::fs::remove_dir_all(entry.path())?;
            }
        }
        Ok(options)
    }

    /// A cluster with the month-end merchants loaded. `flags` are those of `bench`.
    pub async fn month_end(&self, flags: &str) -> Result<Bench> {
        Bench::start(self.bench_options(flags)?).await
    }

    pub fn bench_options(&self, flags: &str) -> Result<bench::Options> {
        let mut options = bench::Options::from_flags(flags)?;
        options.target.dir = Some(self.dir.clone());
        options.target.latency = self.options.latency;
        options.target.capacity = self.options.capacity.or(options.target.capacity);
        options.target.node_binary.clone_from(&self.options.node_binary);
        options.target.node_flags = self.options.node_flags.clone().or(options.target.node_flags);
        Ok(options)
    }
}

pub async fn connect(cluster: &Cluster, connections: usize) -> Result<Arc<Pool>> {
    let addresses = cluster.sql_addresses().iter().map(ToString::to_string).collect();
    let servers = Servers::discover(addresses, Login::default(), Isolation::Serializable).await?;
    Pool::open(&Arc::new(servers), connections).await
}

pub async fn kill_all(cluster: &Cluster) {
    join_all(cluster.nodes().iter().map(|node| node.kill())).await;
}

pub async fn restart_all_empty(cluster: &Cluster) -> Result<()> {
    try_join_all(cluster.nodes().iter().map(|node| node.restart(Cache::Empty))).await.map(drop)
}

pub async fn census(cluster: &Cluster) -> Result<Census> {
    cluster.control()?.census().await
}

/// The requests since `before`, and what the bucket holds now.
pub async fn census_since(cluster: &Cluster, before: &Census) -> Result<Census> {
    let mut now = census(cluster).await?;
    for (kind, stats) in &mut now {
        *stats = stats.since(before.get(kind).copied().unwrap_or_default());
    }
    Ok(now)
}

/// Waits until no log, living or dead, holds anything that a snapshot lacks.
pub async fn await_collection(cluster: &Cluster) -> Result<()> {
    for _ in 0..120 {
        sleep(Duration::from_secs(5)).await;
        if census(cluster).await?.get("segment").is_none_or(|segments| segments.objects == 0) {
            return Ok(());
        }
    }
    bail!("some segments are still there after ten minutes")
}

/// Of the node that has had the most.
pub fn peak_resident_bytes(cluster: &Cluster) -> Result<f64> {
    let peak = |most: u64, node: &Arc<cluster::Node>| anyhow::Ok(most.max(node.peak_resident_bytes()?));
    Ok(cluster.nodes().iter().try_fold(0, peak)? as f64)
}

pub async fn owner_of(cluster: &Cluster, database: &str) -> Result<Arc<cluster::Node>> {
    let owner = cluster.manifest().owners().await?.remove(database);
    Ok(cluster.node(owner.with_context(|| format!("nobody owns {database}"))?))
}

/// One of the figures that `bucketbound status` has for each node, added up.
pub async fn total(cluster: &Cluster, figure: &str) -> Result<u64> {
    let mut status = tokio::process::Command::new(std::env::current_exe()?);
    status.args(["status", "--json", "--bucket", &cluster.location()]).envs(cluster.variables("observer"));
    // Under load, a node may not answer in time.
    for _ in 0..3 {
        let said: serde_json::Value = serde_json::from_slice(&status.output().await?.stdout)?;
        let nodes = said["nodes"].as_array().into_iter().flatten();
        let counts: Vec<_> = nodes.filter_map(|node| node["status"][figure].as_u64()).collect();
        if counts.len() == cluster.nodes().len() {
            return Ok(counts.iter().sum());
        }
    }
    bail!("some nodes did not give their status")
}

/// Reads the month-end books back. A wrong answer at any time is an error.
pub async fn audit(bench: &Bench) -> Result<()> {
    let report = bench.finish(Vec::new()).await?;
    eprintln!("{}", report.audit);
    ensure!(report.violations.count == 0, "some answers were wrong: {:#?}", report.violations.examples);
    Ok(())
}

/// Keeps the node's disk cache out of the kernel's memory, so that each miss goes to the device.
pub async fn keep_evicting(node: Arc<cluster::Node>) -> Result<Infallible> {
    loop {
        let file = File::open(node.cache_dir.join("frames"))?;
        tokio::task::spawn_blocking(move || fadvise(file, 0, None, Advice::DontNeed)).await??;
        sleep(Duration::from_millis(500)).await;
    }
}
