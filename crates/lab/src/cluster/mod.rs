//! A cluster of real processes on this machine: a bucket, and nodes that can be harmed at will.
//!
//! Its directory holds `bucket/` and `node-N/`, each with a `.log` beside it. A cluster started on
//! the same directory serves the same data. Nothing here restarts a process unasked.

mod link;
mod manifest;
mod metrics;
mod port;
mod process;
mod standby;
mod storage;

use std::{
    collections::BTreeMap,
    fmt::Display,
    fs::{self, File},
    net::SocketAddr,
    ops::Deref,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, anyhow};
use futures::future::{join_all, try_join_all};
pub use host::Usage;
pub use link::Link;
pub use manifest::{BucketEntry, Manifest, NodeEntry};
pub use metrics::Metrics;
use parking_lot::Mutex;
pub use port::Port;
pub use process::{Launch, Process};
pub use standby::{Lag, Standby};
pub use storage::Storage;
use stores::S3Store;

pub(crate) use self::process::Family;
use self::storage::OpenStorage;
use crate::bucket::{Capacity, Control, Faults, Latency, Stats};

/// How long nodes get to finish their work when the whole cluster stops.
const STOP_PATIENCE: Duration = Duration::from_secs(5);
/// Shared among the nodes. Unlike S3, the local bucket is one process on one port.
const BUCKET_CONNECTIONS: usize = 12_000;

#[derive(Clone, Debug)]
pub struct Options {
    /// The `bucketbound` executable.
    pub binary: PathBuf,
    pub dir: PathBuf,
    pub storage: Storage,
    pub nodes: Vec<NodeOptions>,
}

impl Options {
    /// `nodes` plain nodes over the local bucket at 20-80 ms.
    pub fn new(binary: impl Into<PathBuf>, dir: impl Into<PathBuf>, nodes: usize) -> Self {
        Self {
            binary: binary.into(),
            dir: dir.into(),
            storage: Storage::Local { latency: Latency::S3, capacity: Capacity::default() },
            nodes: vec![NodeOptions::default(); nodes],
        }
    }
}

/// Addresses that are not given are chosen, on 127.0.0.1.
#[derive(Clone, Debug, Default)]
pub struct NodeOptions {
    /// Another build than the cluster's.
    pub binary: Option<PathBuf>,
    pub sql_port: Option<u16>,
    /// Reserve its port with [`Port`].
    pub peer: Option<SocketAddr>,
    /// Where peers are told to call, such as a proxy in front of `peer`.
    pub advertise: Option<String>,
    /// More flags for `node`. Without `--threads`, it gets its share of the cores.
    pub args: Vec<String>,
    pub env: BTreeMap<String, String>,
}

/// What a restarted node finds in its cache directory.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cache {
    Kept,
    Empty,
}

/// One place in the cluster, through all its restarts. It has the methods of its [`Process`].
pub struct Node {
    pub index: usize,
    pub sql: SocketAddr,
    pub peer: SocketAddr,
    pub cache_dir: PathBuf,
    process: Process,
    _ports: [Port; 2],
}

impl Deref for Node {
    type Target = Process;
    fn deref(&self) -> &Process {
        &self.process
    }
}

impl Node {
    /// Kills it if need be, starts it again on the same addresses, and waits until it is ready.
    pub async fn restart(&self, cache: Cache) -> anyhow::Result<()> {
        self.kill().await;
        if cache == Cache::Empty && self.cache_dir.exists() {
            tokio::fs::remove_dir_all(&self.cache_dir).await?;
        }
        self.respawn().await?;
        self.ready().await
    }

    /// Kills it, and moves its cache aside to be deleted in the background.
    pub async fn wipe(&self) -> anyhow::Result<()> {
        self.kill().await;
        if self.cache_dir.exists() {
            let aside = self.cache_dir.with_extension(format!("{:x}", rand::random::<u64>()));
            tokio::fs::rename(&self.cache_dir, &aside).await?;
            tokio::spawn(tokio::fs::remove_dir_all(aside));
        }
        Ok(())
    }
}

/// Its processes are killed when it, and every [`Node`] taken from it, is dropped.
pub struct Cluster {
    options: Options,
    nodes: Mutex<Vec<Arc<Node>>>,
    storage: OpenStorage,
    control: Option<Control>,
    family: Arc<Family>,
    /// Locked, to keep a second cluster out of the directory.
    _lock: File,
}

impl Cluster {
    /// Returns once every node accepts connections.
    pub async fn start(options: Options) -> anyhow::Result<Self> {
        Ok(Self::start_after(options, async |_| Ok(())).await?.0)
    }

    /// `prepare` runs when there is a bucket, and no node yet.
    async fn start_after<T>(
        mut options: Options,
        prepare: impl AsyncFnOnce(&Self) -> anyhow::Result<T>,
    ) -> anyhow::Result<(Self, T)> {
        options.dir = std::path::absolute(&options.dir)?;
        let dir = options.dir.display();
        let lock = fs::create_dir_all(&options.dir).and_then(|()| File::create(options.dir.join("lock")));
        let lock = lock.with_context(|| format!("cannot write in {dir}"))?;
        lock.try_lock().map_err(|_| anyhow!("another cluster is running in {dir}"))?;
        // A script that waits for this file must not find the last run's.
        let _ = fs::remove_file(Manifest::path(&options.dir));

        // Ports that were asked for come first, before a chosen one can take their place.
        let ports = options.nodes.iter().map(NodeOptions::sql_port).collect::<Result<Vec<_>, _>>()?;
        let family = Family::new()?;
        let storage = OpenStorage::open(&options, family.clone()).await?;
        let control = storage.is_local().then(|| Control::new(&storage.url()));
        let cluster = Self { options, nodes: Mutex::default(), storage, control, family, _lock: lock };
        let prepared = prepare(&cluster).await?;
        for (node, port) in cluster.options.nodes.iter().zip(ports) {
            cluster.spawn_node(node, port)?;
        }
        try_join_all(cluster.nodes().iter().map(|node| node.ready())).await?;
        Ok((cluster, prepared))
    }

    /// Returns once the new node accepts connections.
    pub async fn add_node(&self, options: NodeOptions) -> anyhow::Result<Arc<Node>> {
        let node = self.spawn_node(&options, options.sql_port()?)?;
        node.ready().await?;
        Ok(node)
    }

    fn spawn_node(&self, options: &NodeOptions, sql_port: Port) -> anyhow::Result<Arc<Node>> {
        let mut nodes = self.nodes.lock();
        let (index, peer_port) = (nodes.len(), Port::any()?);
        let (sql, peer) = (sql_port.address(), options.peer.unwrap_or(peer_port.address()));
        let cache_dir = self.dir().join(node_name(index));

        let binary = options.binary.as_ref().unwrap_or(&self.options.binary);
        let mut argv = words(&[&binary.display(), &"node", &"--bucket", &self.location()]);
        argv.extend(words(&[
            &"--listen",
            &sql,
            &"--peer-listen",
            &peer,
            &"--cache-dir",
            &cache_dir.display(),
        ]));
        argv.extend(options.advertise.iter().flat_map(|address| words(&[&"--advertise", address])));
        argv.extend(options.args.iter().cloned());

        let threads = (cores() / self.options.nodes.len().max(1)).clamp(2, 8);
        let mut env = self.variables(&node_name(index));
        env.insert("BUCKETBOUND_THREADS".to_owned(), threads.to_string());
        let connections = (BUCKET_CONNECTIONS / self.options.nodes.len().max(4)).max(32);
        env.insert("BUCKETBOUND_BUCKET_CONNECTIONS".to_owned(), connections.to_string());
        env.extend(options.env.clone());

        // S3 has processors of its own, so a crowd of nodes must not starve the bucket that stands for it.
        let yields = self.options.nodes.len() > cores();
        let launch = Launch { argv, env, log: cache_dir.with_extension("log"), address: sql, yields };
        let process = Process::spawn(self.family.clone(), launch)?;
        nodes.push(Arc::new(Node { index, sql, peer, cache_dir, process, _ports: [sql_port, peer_port] }));
        Ok(nodes[index].clone())
    }

    pub fn dir(&self) -> &Path {
        &self.options.dir
    }

    pub fn node(&self, index: usize) -> Arc<Node> {
        self.nodes.lock()[index].clone()
    }

    /// All of them, dead or alive.
    pub fn nodes(&self) -> Vec<Arc<Node>> {
        self.nodes.lock().clone()
    }

    pub fn sql_addresses(&self) -> Vec<SocketAddr> {
        self.nodes.lock().iter().map(|node| node.sql).collect()
    }

    /// `s3://NAME/PREFIX`, as nodes are given it.
    pub fn location(&self) -> String {
        self.storage.location()
    }

    /// The `AWS_*` variables with which `client`, such as a `verify` command, reaches the bucket.
    pub fn variables(&self, client: &str) -> BTreeMap<String, String> {
        self.storage.variables(client)
    }

    /// The cluster's objects, as a node sees them.
    pub fn store(&self) -> anyhow::Result<S3Store> {
        S3Store::with_variables(&self.location(), self.variables("observer")).map_err(anyhow::Error::msg)
    }

    /// `None` for [`Storage::External`].
    pub fn bucket_process(&self) -> Option<&Process> {
        self.storage.server.as_ref().map(|(process, _)| process)
    }

    pub fn control(&self) -> anyhow::Result<&Control> {
        self.control.as_ref().context("only the local bucket has totals and faults")
    }

    pub async fn stats(&self) -> anyhow::Result<Stats> {
        self.control()?.stats().await
    }

    /// Replaces the bucket faults of one node, or with `None` those that all suffer.
    pub async fn set_faults(&self, node: Option<usize>, faults: Faults) -> anyhow::Result<()> {
        self.control()?.set_faults(node.map(node_name).as_deref(), faults).await
    }

    /// Replaces the bucket faults of one node with some that strike only keys containing `keys`.
    pub async fn set_faults_on(&self, node: usize, keys: &str, faults: Faults) -> anyhow::Result<()> {
        self.control()?.set_faults_on(&node_name(node), keys, faults).await
    }

    pub async fn clear_faults(&self) -> anyhow::Result<()> {
        self.control()?.clear_faults().await
    }

    pub fn manifest(&self) -> Manifest {
        let entry = |node: &Arc<Node>| NodeEntry {
            pid: node.pid(),
            sql: node.sql,
            cache_dir: node.cache_dir.clone(),
            argv: node.launch.argv.clone(),
            env: node.launch.env.clone(),
        };
        Manifest {
            bucket: BucketEntry { pid: self.bucket_process().map(Process::pid), url: self.storage.url() },
            nodes: self.nodes.lock().iter().map(entry).collect(),
        }
    }

    /// Asks the nodes to stop, kills those that do not, and then stops the bucket.
    pub async fn stop(&self) {
        join_all(self.nodes().iter().map(|node| node.terminate(STOP_PATIENCE))).await;
        if let Some(bucket) = self.bucket_process() {
            bucket.kill().await;
        }
    }
}

impl NodeOptions {
    fn sql_port(&self) -> anyhow::Result<Port> {
        self.sql_port.map_or_else(Port::any, Port::exactly)
    }
}

/// The name of a node's files, and its access key id.
fn node_name(index: usize) -> String {
    format!("node-{index}")
}

fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

pub(crate) fn words(words: &[&dyn Display]) -> Vec<String> {
    words.iter().map(ToString::to_string).collect()
}
