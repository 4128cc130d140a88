//! What a node keeps from one incarnation to the next, and what each incarnation hands to its parts.

use std::sync::Arc;

use bucket::Bucket;
use front::Front;
use host::{Host, Instant, Network, UnderWay};
use pages::PageStore;
use protocol::{Clock, Decisions, IncarnationId, Log, Members, Retention};
use sql::Engine;

use crate::{budget::Budget, config::Config, metrics::Metrics, rpc::claims::Claims};

/// The caches, connections and counters that outlive a fence.
pub struct Shared {
    pub host: Host,
    pub bucket: Bucket,
    pub clock: Arc<Clock>,
    pub retention: Arc<Retention>,
    pub network: Arc<dyn Network>,
    pub pages: Arc<PageStore>,
    pub engine: Engine,
    pub front: Arc<Front>,
    pub under_way: UnderWay,
    pub claims: Claims,
    pub metrics: Metrics,
    pub started_at: Instant,
    pub budget: Budget,
    pub config: Config,
}

/// What nearly every part of an incarnation is built from. Each part keeps only what it uses.
pub struct Context {
    pub shared: Arc<Shared>,
    /// Stops when the log ends, and all the incarnation's background tasks with it.
    pub host: Host,
    pub bucket: Bucket,
    pub me: IncarnationId,
    pub log: Arc<Log>,
    pub members: Arc<Members>,
    pub decisions: Arc<Decisions>,
}
