//! Real nodes on simulated machines, their clients, and the things that can be done to them.

use std::{collections::BTreeMap, io, sync::Arc, time::Duration};

use bucket::Bucket;
use host::{Host, Stream};
use lab::{
    client::{Connection, Failure, Login, Style},
    history::{Action, Connect, Outcome, Plan, Row, Table, Workload, database_name},
};
use node::{Config, Node, NodeId, NodeStatus, Reach, Standing, Target};
use pages::{CacheConfig, PageStore};
use parking_lot::Mutex;
use protocol::pairing::Address;
use tokio::sync::{SetOnce, oneshot};

use crate::{
    Dice, Executor, Setup, SimulatedBucket, Traps,
    executor::Process,
    liveness::Harms,
    millis,
    network::{ABROAD, CLIENTS, CUT_OFF, Wires},
    speeds::Speeds,
};

/// A node's process, from its start to its death.
#[derive(Clone)]
struct Started {
    process: Process,
    /// Set once it has joined.
    node: Arc<SetOnce<Arc<Node>>>,
}

#[derive(Clone)]
struct OtherRegions {
    /// Our own.
    place: String,
    others: BTreeMap<Address, Arc<SimulatedBucket>>,
    /// If there is one, all other nodes are cut off from them.
    only_link: Option<usize>,
}

impl OtherRegions {
    fn reach(&self, node: usize, process: &Process) -> Reach {
        let (Self { place, others, only_link }, process) = (self.clone(), process.clone());
        let machine = if only_link.is_none_or(|it| it == node) { ABROAD } else { CUT_OFF };
        Reach {
            place,
            open: Box::new(move |it| Ok(others.get(it).ok_or("it is unknown")?.store(machine, &process))),
        }
    }
}

type Machines = Arc<Mutex<Vec<Option<Started>>>>;

/// Nodes are known by the number of their machine.
pub struct Cluster {
    pub setup: Setup,
    pub dice: Dice,
    pub world: Host,
    pub bucket: Arc<SimulatedBucket>,
    pub wires: Arc<Wires>,
    pub traps: Arc<Traps>,
    pub workload: Workload,
    pub executor: Executor,
    pub(crate) harms: Harms,
    pub(crate) speeds: Speeds,
    pub(crate) began_as_standby: bool,
    regions: Arc<Mutex<Option<OtherRegions>>>,
    machines: Machines,
    disks: Option<tempfile::TempDir>,
}

impl Cluster {
    /// With no node running yet.
    pub fn new(executor: &Executor, setup: Setup) -> Self {
        let (traps, world, dice) = (Arc::<Traps>::default(), executor.world().host(), executor.dice.clone());
        let bucket = SimulatedBucket::new(executor, &traps, setup.bucket_latency);
        if setup.remembers_misses {
            bucket.remember_misses();
        }
        let wires = Wires::new(executor, &traps, setup.network_latency);
        let machines = Machines::new(Mutex::new(vec![None; setup.shape.nodes]));
        let connect: Connect = {
            let (wires, machines, world) = (wires.clone(), machines.clone(), executor.world());
            Arc::new(move |node| Box::pin(std::future::ready(connect(&wires, &machines, &world, node))))
        };
        let workload = Workload::new(&world, setup.shape, connect, dice.bits());
        let (executor, harms, speeds) = (executor.clone(), Harms::default(), Speeds::default());
        let disks = setup.disk_bytes.map(|_| tempfile::tempdir().expect("there is a temporary folder"));
        Self {
            disks,
            regions: Arc::default(),
            setup,
            dice,
            world,
            bucket,
            wires,
            traps,
            workload,
            executor,
            harms,
            speeds,
            machines,
            began_as_standby: false,
        }
    }

    pub async fn sleep(&self, duration: Duration) {
        self.world.sleep(duration).await;
    }

    /// Whether `condition` came true within `limit`. It is never cut short, since a transaction
    /// that it was sending would go unrecorded.
    pub async fn until(&self, limit: Duration, mut condition: impl AsyncFnMut() -> bool) -> bool {
        let began = self.world.now();
        let mut pause = millis(5);
        while !condition().await && self.world.now() - began <= limit {
            self.sleep(pause).await;
            pause = (self.world.now() - began).div_f32(32.0).max(pause);
        }
        self.world.now() - began <= limit
    }

    pub fn machines(&self) -> std::ops::Range<usize> {
        0..self.setup.shape.nodes
    }

    pub fn databases(&self) -> std::ops::Range<u32> {
        0..self.setup.shape.databases
    }

    /// The machines that have a process, paused or not.
    pub fn alive(&self) -> Vec<usize> {
        self.machines().filter(|&node| self.started(node).is_some()).collect()
    }

    fn started(&self, node: usize) -> Option<Started> {
        self.machines.lock()[node].clone().filter(|started| started.process.is_alive())
    }

    /// Does something to a node's process, if it has one.
    pub fn process(&self, node: usize, act: impl FnOnce(&Process)) {
        self.started(node).inspect(|started| act(&started.process));
    }

    /// Whether it has joined, and is not paused.
    pub fn is_running(&self, node: usize) -> bool {
        self.started(node).is_some_and(|started| started.process.is_running() && started.node.initialized())
    }

    /// `None` unless it has joined.
    pub fn status(&self, node: usize) -> Option<NodeStatus> {
        Some(self.started(node)?.node.get()?.status())
    }

    pub fn role(&self, node: usize) -> Option<node::Role> {
        Some(self.started(node)?.node.get()?.role())
    }

    pub fn kept_for_statements(&self, node: usize) -> Option<(usize, usize)> {
        Some(self.started(node)?.node.get()?.kept_for_statements())
    }

    /// At all the nodes that are running.
    pub fn cascaded_aborts(&self) -> u64 {
        self.machines().filter_map(|node| Some(self.started(node)?.node.get()?.cascaded_aborts())).sum()
    }

    /// The node that holds a database's highest epoch among those that are open.
    pub fn owner(&self, database: u32) -> Option<usize> {
        self.owner_of(&database_name(database))
    }

    pub fn owner_of(&self, name: &str) -> Option<usize> {
        let epoch =
            |node| Some(self.status(node)?.busiest.iter().find(|shard| shard.database == name)?.epoch);
        self.machines().filter_map(|node| Some((epoch(node)?, node))).max().map(|(_, node)| node)
    }

    /// Starts a node with empty caches, unless one is there. It may get its predecessor's port.
    pub fn start(&self, node: usize) {
        self.start_as(node, NodeId(self.dice.bits()));
    }

    /// As [`Cluster::start`], with the id that an earlier node left on its disk.
    pub fn start_as(&self, node: usize, id: NodeId) {
        self.note_speed(node, 100);
        if self.started(node).is_some() {
            return;
        }
        tracing::info!(node, "starting");
        let (setup, process) = (&self.setup, self.executor.start_process(node));
        let (host, advertise) = (process.host(), format!("node{node}:{}", self.dice.pick(&[7000, 7001])));
        let bucket = Bucket::new(host.clone(), self.bucket.store(node, &process));
        let network = self.wires.listen(node, &process, &advertise);
        let disk = self.disks.as_ref().map(|disks| (disks.path().join(node.to_string()), setup.disk_bytes));
        let caches = CacheConfig { memory_bytes: setup.cache_bytes, disk };
        let pages = PageStore::with_tuning(host.clone(), bucket.clone(), caches, setup.pages);
        let (front, tuning) =
            (front::Config { reads: setup.reads, ..front::Config::default() }, setup.node.clone());
        let (memory_bytes, was_standby) = (setup.memory_bytes, self.began_as_standby);
        let mut config = Config {
            id,
            advertise,
            memory_bytes,
            disk_cache: None,
            front,
            tuning,
            is_standby: false,
            has_been_standby: was_standby,
        };

        let joined = Arc::<SetOnce<_>>::default();
        self.machines.lock()[node] = Some(Started { process: process.clone(), node: joined.clone() });
        let regions = self.regions.clone();
        host.clone().spawn(async move {
            if was_standby {
                config.is_standby =
                    Target::new(&host, &bucket).prepare_to_serve().await.expect("it has been seeded")
                        == Standing::Standby;
            }
            let started = Node::start_with(host, bucket, network, pages, config).await;
            regions.lock().iter().for_each(|it| started.watch_other_regions(it.reach(node, &process)));
            let _ = joined.set(started);
        });
    }

    /// From now on its nodes look at other buckets too, by their addresses. They do so as the machine [`ABROAD`].
    pub(crate) fn watch_other_regions(
        &self,
        place: &str,
        others: BTreeMap<Address, Arc<SimulatedBucket>>,
        only_link: Option<usize>,
    ) {
        others.values().for_each(|it| it.set_reachable(CUT_OFF, false));
        let regions = OtherRegions { place: place.into(), others, only_link };
        for (machine, Started { process, node }) in
            self.machines().filter_map(|it| Some((it, self.started(it)?)))
        {
            node.get().inspect(|node| node.watch_other_regions(regions.reach(machine, &process)));
        }
        *self.regions.lock() = Some(regions);
    }

    /// Starts a node, and waits until it takes clients.
    pub async fn join(&self, node: usize) {
        self.start(node);
        self.started(node).expect("it was just started").node.wait().await;
    }

    /// As `kill -9`: its connections close, and its port refuses.
    pub fn kill(&self, node: usize) {
        let started = self.machines.lock()[node].take();
        if let Some(started) = started {
            tracing::info!(node, "killed");
            started.process.kill();
        }
    }

    /// As SIGTERM. Returns when the process has ended, for whatever reason.
    pub async fn shut_down(&self, node: usize) {
        let Some(Started { process, node: joined }) = self.started(node) else { return };
        tracing::info!(node, "shutting down");
        let (done, exited) = oneshot::channel();
        process.host().spawn(async move {
            joined.wait().await.shut_down().await;
            let _ = done.send(());
        });
        if exited.await.is_ok() {
            self.kill(node);
        }
    }

    pub fn pause(&self, node: usize) {
        tracing::info!(node, "paused");
        self.process(node, Process::pause);
    }

    /// Makes a node's peers take it for dead at once, as they would once its lease had run out.
    pub fn denounce(&self, node: usize) {
        tracing::info!(node, "denounced");
        self.note_aimed_at(node);
        self.wires.set_refusing(node, true);
        self.machines().for_each(|peer| self.wires.reset(node, peer));
        // One of a pair would see it call again.
        if self.alive().len() <= 2 {
            self.wires.delay_calls(node, millis(500));
        }
    }

    /// Ends a pause, and what [`Cluster::denounce`] began.
    pub fn wake(&self, node: usize) {
        tracing::info!(node, "woken");
        self.wires.set_refusing(node, false);
        self.process(node, Process::resume);
    }

    /// Cuts a node off from its peers both ways, or joins it up again. Its clients still reach it.
    pub fn set_isolated(&self, node: usize, isolated: bool) {
        tracing::info!(node, isolated, "network");
        for peer in self.machines() {
            self.wires.set_cut(node, peer, isolated);
            self.wires.set_cut(peer, node, isolated);
        }
    }

    /// A stream to a node's SQL port.
    pub fn connect(&self, node: usize) -> io::Result<Box<dyn Stream>> {
        connect(&self.wires, &self.machines, &self.executor.world(), node)
    }

    /// A connection whose transactions are not recorded.
    pub async fn log_in(&self, node: usize) -> Result<Connection<Box<dyn Stream>>, Failure> {
        self.log_in_to(node, "postgres").await
    }

    pub async fn log_in_to(
        &self,
        node: usize,
        database: &str,
    ) -> Result<Connection<Box<dyn Stream>>, Failure> {
        let stream = self.connect(node).map_err(|error| Failure::NeverSent(error.to_string()))?;
        Connection::open(stream, &Login { database: database.into(), ..Login::default() }).await
    }

    /// Sends one recorded transaction, whole, on a new connection.
    pub async fn run(&self, node: usize, actions: &[Action]) -> Outcome {
        match self.workload.session(node).await {
            Some(mut session) => session.run(&whole(actions)).await,
            None => Outcome::Refused,
        }
    }

    /// Whether a write to a database commits through `node`.
    pub async fn serves(&self, node: usize, database: u32) -> bool {
        self.run(node, &[Action::Append(list(database))]).await == Outcome::Committed
    }
}

impl Drop for Cluster {
    /// Nodes hold their connections, which would keep the cluster's machines, and so them, alive.
    fn drop(&mut self) {
        let machines = std::mem::take(&mut *self.machines.lock());
        drop(machines);
    }
}

pub fn whole(actions: &[Action]) -> Plan {
    Plan { style: Style::Text, actions: actions.to_vec(), commits: true }
}

/// A list that the workload's own clients never reach.
pub fn list(database: u32) -> Row {
    Row { database, table: Table::Lists, key: 1_000_000 }
}

fn connect(
    wires: &Arc<Wires>,
    machines: &Machines,
    world: &Process,
    node: usize,
) -> io::Result<Box<dyn Stream>> {
    let started = machines.lock()[node].clone().ok_or(io::ErrorKind::ConnectionRefused)?;
    let server = started.node.get().ok_or(io::ErrorKind::ConnectionRefused)?.clone();
    let (ours, theirs) = wires.pair(CLIENTS, node);
    let theirs = theirs.held_by(&started.process);
    started.process.host().spawn(async move { server.serve(theirs).await });
    Ok(ours.held_by(world))
}
