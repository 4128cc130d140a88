//! A node: routing, peers, ownership and coordination.
//!
//! ```text
//! client ──▶ any node ───────────────▶ the shard's owner ──▶ bucket
//!            gateway/, cluster/, rpc/  txn/, shard/
//! ```
//!
//! The folders build on each other in this order: `rpc`, `cluster`, `shard`, `txn`, `admin`, `shipping`, `gateway`.
//!
//! A [`Node`] holds only what may outlive a fence: caches, and its clients' connections. Everything else
//! belongs to one [`incarnation`], and is dropped whole when that incarnation's log ends.

mod admin;
mod budget;
mod cluster;
mod config;
mod dispatch;
mod gateway;
mod health;
mod incarnation;
mod metrics;
mod proof;
mod rpc;
mod shard;
mod shared;
mod shipping;
mod times;
mod txn;

use std::{pin::pin, sync::Arc, time::Duration};

use bucket::Bucket;
use front::Front;
use host::{Host, Network, Stream, TICK};
use pages::{CacheConfig, PageStore};
use protocol::{Clock, Retention};
use sql::{Engine, Pool};

use budget::Budget;
use incarnation::Incarnations;
use metrics::Metrics;
use shared::Shared;
use shipping::applied::Applied;

pub use admin::{
    backup::{Backup, BackupError, BackupReport, Source, Standing, Target},
    inspector::Inspector,
    visitor::{Loan, Visitor, until_heartbeat},
};
pub use cluster::planner::Need;
pub use config::{Config, Tuning};
pub use gateway::client::Client;
pub use protocol::NodeId;
pub use rpc::workload::Role;
pub use rpc::{
    channel::peer_format,
    secure::{ClusterKey, SecureNetwork},
    status::{Doubt, NodeStatus, ShardStatus},
    writers::Writers,
};
pub use shipping::{
    handover::Handover,
    read_back::ReadBack,
    shipper::Shipper,
    succession::{Purpose, Succession},
    warden::{Reach, is_a_copy, knock},
    windows::{Window, Windows},
};

pub struct Node {
    shared: Arc<Shared>,
    incarnations: Arc<Incarnations>,
}

impl Node {
    /// Joins the cluster that lives in `bucket`, and returns when it is ready for clients.
    pub async fn start(host: Host, bucket: Bucket, network: Arc<dyn Network>, config: Config) -> Arc<Self> {
        let budget = Budget::of(config.memory_bytes);
        let caches = CacheConfig { memory_bytes: budget.cache, disk: config.disk_cache.clone() };
        let tuning = pages::Tuning { object_bytes: budget.object, ..pages::Tuning::default() };
        let pages = PageStore::with_tuning(host.clone(), bucket.clone(), caches, tuning);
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
        protocol::convert(&host, &bucket).await;
        let budget = Budget::of(config.memory_bytes);
        config.tuning.protocol.compact_bytes = budget.compaction.min(config.tuning.protocol.compact_bytes);
        // Some wait for pages. With more than this for each core, the rest would crowd the serving threads.
        config.front.long_runs = Some(budget.long_runs.min(4 * host.threads()));
        config.front.node = config.advertise.as_str().into();
        let pool = config.front.pool.insert(Arc::new(Pool::new(budget.statements))).clone();
        config.front.transit_bytes = Some(budget.transit);
        config.front.prepared_bytes = Some(budget.prepared);
        let front = Front::new(host.clone(), config.front.clone());
        let engine =
            Engine::new(pool).with_secret(&config.front.secret).with_planted_bug(config.tuning.planted_bug);
        let (metrics, started_at) = (Metrics::default(), host.now());
        let clock = Clock::new(&host);
        let retention = Retention::new(&host, &bucket, &clock, &config.tuning.protocol);
        let shared = Arc::new(Shared {
            applied: config.is_standby.then(|| Applied::new(&host, &bucket, &clock, &retention)),
            under_way: host::UnderWay::new(host.threads()),
            host,
            bucket,
            clock,
            retention,
            network,
            pages,
            engine,
            front,
            drop_leftovers: Default::default(),
            departures: Default::default(),
            claims: Default::default(),
            is_primary: tokio::sync::SetOnce::new_with((!config.is_standby).then_some(())),
            is_retired: false.into(),
            lacks_nothing: Default::default(),
            alarms: Default::default(),
            asked_to_look_at: Default::default(),
            metrics,
            started_at,
            budget,
            config,
        });
        let node = Arc::new(Self { incarnations: Incarnations::start(&shared).await, shared });
        node.shared.host.duty(node.shared.front.duties(Client::new(node.incarnations.clone())));
        let weak = Arc::downgrade(&node);
        node.shared.drop_leftovers.get_or_init(|| {
            Box::new(move |database, found| {
                let node = weak.upgrade();
                Box::pin(async move {
                    let Some(node) = node else { values::fail!(RETRY, "the node has stopped") };
                    node.shared.front.drop_leftovers(node.client(), database, found).await
                })
            })
        });
        node
    }

    /// Serves a PostgreSQL client from the network. Returns once it has a place to log in from, and
    /// no more should be accepted until then.
    pub async fn welcome(self: &Arc<Self>, stream: impl Stream + 'static, address: std::net::SocketAddr) {
        self.incarnations.current().restart.until_over().await;
        let (arrival, node) = (self.shared.front.arrive(Some(address)).await, self.clone());
        self.shared.host.spawn_for(host::Work::Sessions, async move {
            node.shared.front.serve_arrival(arrival, stream, node.client()).await
        });
    }

    /// Serves a client from inside this process to the end of its connection.
    pub async fn serve(self: &Arc<Self>, stream: impl Stream + 'static) {
        self.incarnations.current().restart.until_over().await;
        self.shared.front.serve(stream, self.client()).await;
    }

    /// From now on this node helps to [end a primary](shipping::warden) whose standby has been promoted.
    pub fn watch_other_regions(&self, reach: Reach) {
        self.shared.host.duty(shipping::warden::Warden::new(self.incarnations.clone(), reach).keep_watch());
    }

    pub fn client(self: &Arc<Self>) -> Client {
        Client::of_a_session(self.incarnations.clone())
    }

    pub fn status(&self) -> NodeStatus {
        self.incarnations.current().status(usize::MAX)
    }

    pub fn role(&self) -> Role {
        self.incarnations.current().mapper.role()
    }

    /// How many versions it has pinned, and how many bytes of its pool are taken.
    pub fn kept_for_statements(&self) -> (usize, usize) {
        (self.incarnations.current().pins.count(), self.shared.engine.pool().bytes_held())
    }

    /// How many transactions that it coordinated were aborted because another was.
    pub fn cascaded_aborts(&self) -> u64 {
        self.shared.metrics.aborts.get_or_create(&[("cause", "another_abort")]).get()
    }

    /// Adds the present values of the node's metrics to `registry`.
    pub fn register_metrics(&self, registry: &mut prometheus_client::registry::Registry) {
        self.incarnations.current().register_metrics(registry);
    }

    /// Why clients would do better at another node, if they would.
    pub fn readiness(&self) -> Result<(), String> {
        self.incarnations.current().trouble().map_or(Ok(()), Err)
    }

    /// Hands our shards over and finishes what clients have begun. Nothing depends on it but
    /// their waiting time. The three limits add up to the 30 s that operators are told to allow.
    pub async fn shut_down(&self) {
        let (host, incarnation) = (&self.shared.host, self.incarnations.current());
        let deadline = host.now() + Duration::from_secs(25);
        let leave = async {
            incarnation.placement.hand_everything_over().await;
            // Our clients' open transactions go on at the new owners, unless the whole cluster is stopping.
            let is_of_use = || {
                incarnation.health.check().is_ok()
                    && incarnation.members.roster().live.values().any(|member| !member.cordoned)
            };
            let mut drained = pin!(self.shared.front.drain_until(deadline));
            while is_of_use() && host.timeout(TICK, &mut drained).await.is_none() {}
            let has_waiters = || {
                incarnation.coordinator.locking.has_any_waiting()
                    || !self.shared.front.waits().list().is_empty()
            };
            // Those who wait for a row find within a tick that its database has moved. One more lets their refusals leave.
            let had_waiters = has_waiters();
            while is_of_use() && has_waiters() {
                host.sleep(TICK).await;
            }
            if had_waiters {
                host.sleep(TICK).await;
            }
        };
        host.timeout(deadline - host.now(), leave).await;
        incarnation.notifier.close();
        host.timeout(Duration::from_secs(3), self.shared.front.drain()).await;
        host.stop();
        host.timeout(Duration::from_secs(2), incarnation.take_leave()).await;
        incarnation.stop();
    }
}
