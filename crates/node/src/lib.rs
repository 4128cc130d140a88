//! A node: routing, peers, ownership and coordination.
//!
//! ```text
//! client ──▶ any node ──────────▶ the shard's owner ──▶ bucket
//!            client/, routes      owner/, coordinator
//! ```
//!
//! A [`Node`] holds only what may outlive a fence: caches, and its clients' connections.
//! Everything else belongs to one [`life`], and is dropped whole when that life's log ends.

mod admission;
mod budget;
mod client;
mod coordinator;
mod errands;
mod life;
mod message;
mod metrics;
mod outside;
mod overdue;
mod owner;
mod peers;
mod placement;
mod proof;
mod routes;
mod sequencing;
mod status;
mod succession;

use std::{path::PathBuf, sync::Arc, time::Duration};

use bucket::Bucket;
use budget::Budget;
pub use client::Client;
use front::Front;
use host::{Host, Instant, Network, Stream};
use life::Life;
use metrics::{Event, Metrics};
pub use outside::{Inspector, Loan, Visitor};
use pages::{CacheConfig, PageStore};
use parking_lot::RwLock;
pub use peers::secure::{ClusterKey, SecureNetwork};
use sql::{Engine, Pool};
pub use status::{Doubt, NodeStatus, ShardStatus};

#[derive(Clone)]
pub struct Config {
    /// Where peers reach us.
    pub advertise: String,
    pub memory_bytes: usize,
    pub disk_cache: Option<(PathBuf, u64)>,
    pub front: front::Config,
    pub tuning: Tuning,
}

/// When things are done. No setting here can change an answer.
#[derive(Clone, Debug)]
pub struct Tuning {
    pub protocol: protocol::Tuning,
    /// A changed shard gets a snapshot about this long afterwards. With 40,000 shards that is
    /// 270 PUTs a second, and the roll-ups that wait for them stay near a dozen.
    pub snapshot_after: Duration,
    /// Or as soon as it has this much in the log, which bounds what its successor replays.
    pub snapshot_bytes: usize,
    /// How long a dead node's estate rests before we collect it, while clients' takeovers go first.
    pub collect_estates_after: Duration,
    /// A run that needs more steps than this starts again on a thread of its own. The default is about 2 ms.
    pub inline_steps: u64,
    /// Whether long statements may block their thread on a page miss. A simulation has one thread.
    pub threads_may_block: bool,
    /// For a simulation, whose one thread is never held up between two awaits as a real one can be.
    pub stall_after_reserving: Option<Duration>,
}

impl Default for Tuning {
    fn default() -> Self {
        Self {
            protocol: protocol::Tuning::default(),
            snapshot_after: Duration::from_secs(150),
            snapshot_bytes: 8 << 20,
            collect_estates_after: Duration::from_secs(30),
            inline_steps: 100_000,
            threads_may_block: true,
            stall_after_reserving: None,
        }
    }
}

impl Tuning {
    /// Snapshots and deletes as early as the rules allow, which is the hardest case for them.
    pub fn eager() -> Self {
        let soon = Duration::from_millis(1500);
        Self {
            protocol: protocol::Tuning::eager(),
            snapshot_after: soon,
            collect_estates_after: soon,
            ..Self::default()
        }
    }
}

/// What every life of a node is given.
struct Shared {
    host: Host,
    bucket: Bucket,
    network: Arc<dyn Network>,
    pages: Arc<PageStore>,
    engine: Engine,
    front: Arc<Front>,
    metrics: Metrics,
    started_at: Instant,
    budget: Budget,
    config: Config,
}

pub struct Node {
    shared: Arc<Shared>,
    life: RwLock<Arc<Life>>,
}

impl Node {
    /// Joins the cluster that lives in `bucket`, and returns when it is ready for clients.
    pub async fn start(host: Host, bucket: Bucket, network: Arc<dyn Network>, config: Config) -> Arc<Self> {
        let caches = CacheConfig {
            memory_bytes: Budget::of(config.memory_bytes).cache,
            disk: config.disk_cache.clone(),
        };
        let pages = PageStore::new(host.clone(), bucket.clone(), caches);
        Self::start_with(host, bucket, network, pages, config).await
    }

    /// As [`Node::start`], with a page store of the caller's making.
    pub async fn start_with(
        host: Host,
        bucket: Bucket,
        network: Arc<dyn Network>,
        pages: Arc<PageStore>,
        mut config: Config,
    ) -> Arc<Self> {
        let budget = Budget::of(config.memory_bytes);
        config.tuning.protocol.compact_bytes = budget.roll_up.min(config.tuning.protocol.compact_bytes);
        // Some wait for pages. With more than this for each core, the rest would crowd the serving threads.
        config.front.long_runs = Some(budget.long_runs.min(4 * host.threads()));
        config.front.node = config.advertise.as_str().into();
        let pool = config.front.pool.insert(Arc::new(Pool::new(budget.statements))).clone();
        config.front.transit_bytes = Some(budget.transit);
        let front = Front::new(host.clone(), config.front.clone());
        let (engine, metrics, started_at) = (Engine::new(pool), Metrics::default(), host.now());
        let shared = Arc::new(Shared {
            host,
            bucket,
            network,
            pages,
            engine,
            front,
            metrics,
            started_at,
            budget,
            config,
        });
        let life = RwLock::new(Life::begin(&shared, false).await);
        let node = Arc::new(Self { shared, life });
        node.shared.host.duty(node.clone().reincarnate());
        node.shared.host.duty(node.shared.front.duties(node.client()));
        node
    }

    /// Serves a PostgreSQL client from the network. Returns once it has a place to log in from, and
    /// no more should be accepted until then.
    pub async fn welcome(self: &Arc<Self>, stream: impl Stream + 'static, address: std::net::SocketAddr) {
        let (arrival, node) = (self.shared.front.arrive(Some(address)).await, self.clone());
        self.shared
            .host
            .spawn(async move { node.shared.front.serve_arrival(arrival, stream, node.client()).await });
    }

    /// Serves a client from inside this process to the end of its connection.
    pub async fn serve(self: &Arc<Self>, stream: impl Stream) {
        self.shared.front.serve(stream, self.client()).await;
    }

    pub fn client(self: &Arc<Self>) -> Client {
        Client::new(self.clone())
    }

    pub fn status(&self) -> NodeStatus {
        self.life().status(usize::MAX)
    }

    /// Why clients would do better at another node, if they would.
    pub fn readiness(&self) -> Result<(), String> {
        self.life().trouble().map_or(Ok(()), Err)
    }

    /// Hands our shards over and finishes what clients have begun. Nothing depends on it but
    /// their waiting time. The three limits add up to the 30 s that operators are told to allow.
    pub async fn shut_down(&self) {
        let (host, life) = (&self.shared.host, self.life());
        host.timeout(Duration::from_secs(25), life.hand_everything_over()).await;
        host.timeout(Duration::from_secs(3), self.shared.front.drain()).await;
        host.stop();
        host.timeout(Duration::from_secs(2), life.take_leave()).await;
        life.host.stop();
        life.log_events();
    }

    fn life(&self) -> Arc<Life> {
        self.life.read().clone()
    }

    /// A fenced node starts again as someone new, without exiting: a blip must not cost its caches
    /// or its clients' connections.
    async fn reincarnate(self: Arc<Self>) {
        loop {
            let life = self.life();
            let cause = life.log.ended().await;
            tracing::warn!(incarnation = %life.me, cause, "fenced; starting a new incarnation");
            self.shared.metrics.count(Event::Fence, cause, 1);
            life.host.stop();
            life.log_events();
            let aside = cause == succession::CUT_OFF;
            // But one that is cut off could only refuse them, and a pool keeps a connection that answers.
            if aside {
                self.shared.front.turn_away()
            } else {
                self.shared.front.reopen()
            }
            let (next, ()) =
                tokio::join!(biased; Life::begin(&self.shared, aside), life.members.announce_gone(life.me));
            *self.life.write() = next;
        }
    }
}
