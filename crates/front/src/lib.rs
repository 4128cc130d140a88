//! The PostgreSQL wire protocol and a client's session.
//!
//! A connection is one task. [`startup`] lets the client in, [`link`] reads until the client waits
//! for an answer, and the [`session`] turns what has arrived into as few [`Backend`] calls as it can:
//! one, for a transaction that arrived whole. Nothing here knows shards, logs or the bucket.

mod alarm;
mod audit;
mod backend;
mod cancel;
mod copy;
mod feed;
mod form;
mod guesses;
mod leftovers;
mod limits;
mod link;
mod listener;
mod lobby;
mod paths;
mod quota;
mod registry;
mod roles;
mod room;
mod scram;
mod session;
mod settings;
mod slow_log;
mod socket;
mod startup;
mod statistics;
mod tally;
mod tls;
mod totals;
mod unheard;
pub mod waits;
mod watch;
mod wire;

use std::{net::SocketAddr, sync::Arc, time::Duration};

pub use audit::AuditKeeper;
pub use backend::{
    Backend, CopiedStep, Direct, Ending, Outcome, Reads, Routed, SharedCopy, Terms, Transaction, may_pass,
};
pub use cancel::{Cancel, Interrupt};
pub use feed::{Commit, Feed, PATIENCE, Scope, Window, slot_is_lost};
pub use form::fill;
use host::{Debts, Host, Stream, TenantThreads};
pub use listener::{Heard, Interest, Listener};
pub use lobby::Arrival;
pub use registry::{Inquiry, Report, Work};
pub use roles::Revocations;
pub use roles::{CLUSTER_DATABASE, ROLES_DATABASE, RoleId, RoleVersion};
pub use room::{UNCOUNTED_BYTES, count_answers, no_room, tie_answers};
pub use socket::{Letter, Loan};
pub use tls::Tls;

pub use unheard::Unheard;

use crate::{
    audit::Audit,
    link::Link,
    lobby::Lobby,
    registry::Registry,
    roles::{ADMINISTRATOR, Roles},
    scram::Verifier,
    tally::Tally,
};

#[derive(Clone, Default)]
pub struct Config {
    /// The administrator's password. With none, the administrator is not asked for one.
    pub password: Option<String>,
    /// Connections beyond this many are refused. `None` for the default.
    pub max_connections: Option<usize>,
    /// With a certificate, clients that do not ask for TLS are refused.
    pub tls: Option<Tls>,
    /// How many long statements may run at once. `None` for the default.
    pub long_runs: Option<usize>,
    /// Random, and the same on all nodes for the cluster's life. Salts that are not stored come from it.
    pub secret: [u8; 32],
    /// What `pg_stat_activity` calls this node.
    pub node: Arc<str>,
    /// The memory that the node's statements share. With `None`, the front has a pool to itself.
    pub pool: Option<Arc<sql::Pool>>,
    /// The memory for requests and results on their way. `None` for the default.
    pub transit_bytes: Option<usize>,
    /// The memory for all of the platform's prepared statements. `None` for the default.
    pub prepared_bytes: Option<usize>,
    /// What `bucketbound.reads` is in a session that has not set it.
    pub reads: Reads,
    /// With `None`, nobody waits for the audit log.
    pub audit_keeper: Option<Arc<dyn AuditKeeper>>,
}

pub const DEFAULT_MAX_CONNECTIONS: usize = 20_000;
/// The most that a merchant's connection holds without asking, with TLS.
pub const SEAT_BYTES: usize = 64 << 10;
const DEFAULT_LONG_RUNS: usize = 4;
const DEFAULT_TRANSIT_BYTES: usize = 1 << 30;
const DEFAULT_PREPARED_BYTES: usize = 1 << 30;
/// How long a draining node waits for a client that is thinking inside a transaction.
const DRAIN_GRACE: Duration = Duration::from_secs(2);

/// What a node's client connections share.
pub struct Front {
    host: Host,
    administrator: Option<Verifier>,
    tls: Option<Tls>,
    secret: [u8; 32],
    node: Arc<str>,
    reads: Reads,
    lobby: Arc<Lobby>,
    registry: Registry,
    roles: Roles,
    audit: Audit,
    slow_log: slow_log::SlowLog,
    procedures: parking_lot::Mutex<session::procedure::Procedures>,
    paths: paths::Paths,
    /// The platform's prepared statements, and the most that they may weigh.
    prepared: (Tally, usize),
    /// For statements that read no database.
    engine: Arc<sql::Engine>,
    /// The backend shares these three, so that a tenant has one share of the node.
    pub threads: Arc<TenantThreads>,
    pub debts: Debts,
    pub transit: Arc<sql::Pool>,
}

impl Front {
    pub fn new(host: Host, config: Config) -> Arc<Self> {
        let engine = Arc::new(config.pool.map(sql::Engine::new).unwrap_or_default());
        let of_administrator = |password| Verifier::unstored(&config.secret, ADMINISTRATOR, password);
        Arc::new(Self {
            administrator: config.password.as_deref().map(of_administrator),
            secret: config.secret,
            node: config.node,
            reads: config.reads,
            lobby: Lobby::new(host.clone()),
            audit: Audit::new(host.clone(), config.audit_keeper),
            slow_log: Default::default(),
            procedures: Default::default(),
            paths: Default::default(),
            prepared: (Tally::default(), config.prepared_bytes.unwrap_or(DEFAULT_PREPARED_BYTES)),
            tls: config.tls,
            registry: Registry::new(config.max_connections.unwrap_or(DEFAULT_MAX_CONNECTIONS)),
            roles: Roles::new(host.clone(), sql::Limits::default_bytes(engine.pool())),
            engine,
            threads: TenantThreads::new(&host, config.long_runs.unwrap_or(DEFAULT_LONG_RUNS)),
            debts: Debts::new(host.threads()),
            transit: Arc::new(sql::Pool::new(config.transit_bytes.unwrap_or(DEFAULT_TRANSIT_BYTES))),
            host,
        })
    }

    /// For a standby's transaction that has just chosen its moment. Fails if these were not the roles of that moment.
    pub async fn expect_roles_as_of(&self, versions: &[RoleVersion], moment: u64) -> values::Result<()> {
        self.roles.expect_as_of(versions, moment).await
    }

    /// Follows the roles, and tends the audit log and the pool. Only the administrator can log in without it.
    pub fn duties(self: &Arc<Self>, backend: impl Backend) -> impl Future<Output = ()> + Send + 'static {
        self.roles.expect_rounds();
        let front = self.clone();
        async move {
            let roles = front.roles.follow(backend, &front.registry);
            tokio::join!(biased; roles, front.audit.count_overflow(), front.recall_room());
        }
    }

    /// A session keeps its requests and results for as long as it likes, so only its end gives them back. Honest work
    /// overdraws the pool for moments, and that costs nobody a session.
    async fn recall_room(&self) {
        let mut before = None;
        loop {
            self.host.sleep(room::PATIENCE).await;
            let debtor = self.transit.debtor();
            if let Some(merchant) = debtor.as_deref().filter(|_| debtor == before) {
                let message = "terminating connection because its role holds memory that other roles need";
                self.registry.end_merchants_sessions(merchant, message);
            }
            before = debtor;
        }
    }

    /// Finds a new connection a place to log in from. Accept no more until it has one.
    pub async fn arrive(&self, address: Option<SocketAddr>) -> Arrival {
        self.lobby.enter(address, self.registry.empty_seats()).await
    }

    /// Serves one connection to its end.
    pub async fn serve_arrival(
        &self,
        arrival: Arrival,
        stream: impl Stream + 'static,
        mut backend: impl Backend,
    ) {
        backend.begin_request();
        // Boxed, so that a connection does not carry the state of its handshake for life.
        let opened = Box::pin(async move {
            let (link, client) =
                startup::admit(self, arrival, Link::new(Box::new(stream)), &mut backend).await?;
            Some(session::Connection::open(self, link, client, backend))
        });
        if let Some(mut connection) = opened.await {
            connection.serve().await;
        }
    }

    /// The same, for a connection from inside this process.
    pub async fn serve(&self, stream: impl Stream + 'static, backend: impl Backend) {
        self.serve_arrival(self.arrive(None).await, stream, backend).await;
    }

    pub fn sessions(&self) -> usize {
        self.registry.len()
    }

    /// The most that sessions hold outside the pools.
    pub fn seated_bytes(&self) -> usize {
        self.registry.len() * SEAT_BYTES
    }

    /// What the platform's prepared statements hold. A merchant's are in [`Front::transit`].
    pub fn prepared_bytes(&self) -> usize {
        self.prepared.0.bytes()
    }

    /// What it keeps for statements that read no database.
    pub fn plan_bytes(&self) -> usize {
        self.engine.kept_bytes()
    }

    pub fn answer(&self, inquiry: &Inquiry) -> Report {
        self.registry.answer(inquiry, &self.node)
    }

    pub fn totals(&self) -> &totals::Totals {
        &self.registry.totals
    }

    pub fn occupations(&self) -> &waits::Occupations {
        &self.registry.occupations
    }

    pub fn waits(&self) -> &waits::Waits {
        &self.registry.waits
    }

    /// Asks every node, this one included.
    async fn inquire(&self, backend: &mut impl Backend, inquiry: Inquiry) -> Vec<Option<Report>> {
        let mut reports = backend.ask_peers(&inquiry).await;
        reports.push(Some(self.answer(&inquiry)));
        reports
    }

    /// Refuses new connections, and closes each session with 57P01 once it is between transactions.
    pub fn turn_away(&self) {
        self.registry.drain(self.host.now() + DRAIN_GRACE);
    }

    /// Ends every session, and seats no more of those that [began at a standby](Backend::is_standby).
    pub fn end_standby(&self) {
        self.registry.end_standby();
    }

    /// Ends every session. From now on, only one that begins as of a past moment may log in.
    pub fn retire(&self) {
        self.registry.retire();
    }

    /// Takes connections again after [`Front::turn_away`].
    pub fn reopen(&self) {
        self.registry.reopen();
    }

    /// Turns clients away, and returns when all are gone, or when those left have had their time.
    pub async fn drain(&self) {
        self.turn_away();
        self.host.timeout(2 * DRAIN_GRACE, self.registry.emptied()).await;
    }

    /// The same, but an open transaction has until `deadline`, and this returns only when all are gone.
    pub async fn drain_until(&self, deadline: host::Instant) {
        self.registry.drain(deadline);
        self.registry.emptied().await;
    }
}
