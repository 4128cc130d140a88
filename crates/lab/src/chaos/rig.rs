//! A cluster wired for faults, with a recorded workload on it. `chaos` drives it at random, and
//! tests drive it by script.

use std::{
    fs,
    ops::Range,
    path::PathBuf,
    sync::Arc,
    time::{Duration, Instant},
};

use futures::future::{join_all, try_join_all};
use host::{Host, Stream};
use parking_lot::Mutex;
use tokio::{net::TcpStream, time::sleep};

use super::{ClockSetting, clock, regions::Clusters, wires::Wires};
use crate::{
    cluster::{Cache, Cluster, Options},
    history::{Connect, History, Outcome, Shape, Workload, database_name},
};

/// Longer than promise 5 allows, so that an outage which outlasts the wait is a violation.
const RECOVERY_LIMIT: Duration = Duration::from_secs(35);
/// A node may refuse to start while its bucket is out, which is for 60 s at most.
const START_LIMIT: Duration = Duration::from_secs(90);
const STOP_PATIENCE: Duration = Duration::from_secs(10);

pub struct Rig {
    pub cluster: Cluster,
    pub wires: Wires,
    pub workload: Workload,
    pub shape: Shape,
    /// Whether each node should be running. Held while it is stopped or started.
    alive: Vec<tokio::sync::Mutex<bool>>,
    excused: Mutex<Vec<Range<Duration>>>,
    crashes: Mutex<Vec<String>>,
    targets: Arc<Mutex<Clusters>>,
}

impl Rig {
    /// Returns with the databases created and the clients running.
    pub async fn start(mut options: Options, shape: Shape, seed: u64) -> anyhow::Result<Self> {
        assert_eq!(options.nodes.len(), shape.nodes);
        let wires = Wires::new(shape.nodes).await?;
        let dir = std::path::absolute(&options.dir)?;
        for (index, node) in options.nodes.iter_mut().enumerate() {
            node.peer = Some(wires.peer_address(index));
            node.advertise = Some(wires.proxy_address(index).to_string());
            node.args.extend(["--clock-file".into(), clock_file(dir.clone(), index).display().to_string()]);
        }
        let cluster = Cluster::start(options).await?;
        let targets = Arc::new(Mutex::new(vec![cluster.sql_addresses()]));
        let clusters = targets.clone();
        let connect: Connect = Arc::new(move |node| {
            let clusters = clusters.lock();
            let address = clusters[rand::random_range(0..clusters.len())][node];
            Box::pin(async move {
                let stream = TcpStream::connect(address).await?;
                stream.set_nodelay(true)?;
                Ok(Box::new(stream) as Box<dyn Stream>)
            })
        });
        let workload = Workload::new(&Host::real(), shape, connect, seed);
        workload.create().await?;
        workload.start();
        let alive = (0..shape.nodes).map(|_| true.into()).collect();
        Ok(Self {
            cluster,
            wires,
            workload,
            shape,
            alive,
            excused: Mutex::default(),
            crashes: Mutex::default(),
            targets,
        })
    }

    /// Each new connection goes to any one of these.
    pub(super) fn direct(&self, clusters: Clusters) {
        *self.targets.lock() = clusters;
    }

    pub fn nodes(&self) -> Range<usize> {
        0..self.shape.nodes
    }

    /// The node that owns each of the workload's databases, if any does.
    pub async fn owners(&self) -> anyhow::Result<Vec<Option<usize>>> {
        let owners = self.cluster.manifest().owners().await?;
        Ok((0..self.shape.databases).map(|database| owners.get(&database_name(database)).copied()).collect())
    }

    /// `kill -9`.
    pub async fn kill(&self, node: usize) {
        let mut alive = self.alive[node].lock().await;
        self.note_crash(node, &mut alive);
        self.wires.unplug(node).await;
        self.cluster.node(node).kill().await;
        *alive = false;
    }

    /// SIGTERM.
    pub async fn terminate(&self, node: usize) {
        let mut alive = self.alive[node].lock().await;
        self.note_crash(node, &mut alive);
        self.cluster.node(node).terminate(STOP_PATIENCE).await;
        self.wires.unplug(node).await;
        *alive = false;
    }

    /// Starts the node unless it is running, and keeps trying as a supervisor would.
    pub async fn revive(&self, node: usize, cache: Cache) -> anyhow::Result<()> {
        let mut alive = self.alive[node].lock().await;
        self.note_crash(node, &mut alive);
        let deadline = Instant::now() + START_LIMIT;
        while !*alive {
            self.wires.plug(node).await?;
            match self.cluster.node(node).restart(cache).await {
                Ok(()) => *alive = true,
                Err(error) if Instant::now() > deadline => return Err(error),
                Err(_) => sleep(Duration::from_secs(1)).await,
            }
        }
        Ok(())
    }

    /// Kills every node at the same moment, and starts them again with empty caches.
    pub async fn replace_all(&self, down_for: Duration) -> anyhow::Result<()> {
        let from = self.workload.now();
        join_all(self.nodes().map(|node| self.kill(node))).await;
        sleep(down_for).await;
        self.excuse(from);
        self.revive_all(Cache::Empty).await
    }

    pub async fn revive_all(&self, cache: Cache) -> anyhow::Result<()> {
        try_join_all(self.nodes().map(|node| self.revive(node, cache))).await.map(drop)
    }

    /// Pauses a node, and sends it requests shortly before it wakes.
    pub async fn pause(&self, node: usize, length: Duration) {
        self.workload.ambush(node, length.mul_f64(0.95)).await;
        self.cluster.node(node).pause().await;
        sleep(length).await;
        self.cluster.node(node).resume();
    }

    /// Returns once the node has had time to notice.
    pub async fn set_clock(&self, node: usize, change: impl FnOnce(&mut ClockSetting)) -> anyhow::Result<()> {
        let file = clock_file(self.cluster.dir().into(), node);
        let mut setting = ClockSetting::read(&file).unwrap_or_default();
        change(&mut setting);
        setting.write(&file)?;
        sleep(4 * clock::TICK).await;
        Ok(())
    }

    /// No database could be expected to serve from then until now, so promise 5 counts afresh.
    pub fn excuse(&self, from: Duration) {
        self.excused.lock().push(from..self.workload.now());
    }

    /// Waits until every database has committed something new, or has clearly failed to.
    pub async fn await_service(&self) {
        let since = self.workload.now();
        let mut waiting: Vec<_> = (0..self.shape.databases).collect();
        while !waiting.is_empty() && self.workload.now() - since < RECOVERY_LIMIT {
            sleep(Duration::from_millis(200)).await;
            self.workload.inspect(|transactions| {
                let recent = transactions.iter().rev().take_while(|transaction| transaction.end > since);
                for served in recent.filter(|it| it.start > since && it.outcome == Outcome::Committed) {
                    let databases = served.databases();
                    waiting.retain(|database| !databases.contains(database));
                }
            });
        }
    }

    /// Kills every node under load, and reads everything back through fresh ones. Also gives the
    /// last words of any node that panicked or ended by itself.
    pub async fn finish(&self) -> anyhow::Result<(History, Vec<String>)> {
        self.await_service().await;
        join_all(self.nodes().map(|node| self.kill(node))).await;
        self.workload.stop().await;
        self.revive_all(Cache::Empty).await?;
        self.read_back().await
    }

    pub(super) async fn read_back(&self) -> anyhow::Result<(History, Vec<String>)> {
        let mut history = self.workload.finish().await;
        history.excused = self.excused.lock().clone();
        join_all(self.nodes().map(|node| self.kill(node))).await;

        let mut crashes = self.crashes.lock().clone();
        for node in self.cluster.nodes() {
            let log = String::from_utf8_lossy(&fs::read(&node.launch.log)?).into_owned();
            if let Some(at) = log.find("panicked at") {
                let words: Vec<_> = log[at..].lines().take(2).collect();
                crashes.push(format!("node {} {}", node.index, words.join(" ")));
            }
        }
        Ok((history, crashes))
    }

    fn note_crash(&self, node: usize, alive: &mut bool) {
        let process = self.cluster.node(node);
        if let (true, Some(status)) = (*alive, process.exit_status()) {
            self.crashes
                .lock()
                .push(format!("node {node} ended by itself ({status}):\n{}", process.log_tail()));
            *alive = false;
        }
    }
}

fn clock_file(dir: PathBuf, node: usize) -> PathBuf {
    dir.join(format!("node-{node}.clock"))
}
