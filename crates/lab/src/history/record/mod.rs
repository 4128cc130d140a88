//! The workload whose history can be checked.
//!
//! It takes its clock and tasks from a [`Host`] and its streams from a function, so the same clients
//! run against real processes and, reproducibly, inside a simulation.

mod copies;
mod past;
mod plan;
mod session;
mod sql;

use std::{
    io,
    sync::{Arc, OnceLock},
    time::Duration,
};

use anyhow::anyhow;
use futures::{StreamExt, TryStreamExt, future::BoxFuture, stream};
use host::{Host, Instant, Stream};
use parking_lot::Mutex;
use tokio::sync::RwLock;

use self::{copies::Copy, past::Outlook, plan::Planner};
pub use self::{past::Hindsight, plan::Plan, session::Session};
use super::{History, Outcome, Past, ReadBack, Transaction, database_name};
use crate::client::{Answer, Connection, Failure, Login, Statement, Style};

/// Opens a stream to the SQL port of the node with this number.
pub type Connect = Arc<dyn Fn(usize) -> BoxFuture<'static, io::Result<Box<dyn Stream>>> + Send + Sync>;

/// A paused node accepts connections and never greets them.
const LOGIN_LIMIT: Duration = Duration::from_secs(2);
const RETRY_PAUSE: Duration = Duration::from_millis(100);
const ATTEMPTS: usize = 3;
/// Twice what promise 5 allows.
const ERRAND_LIMIT: Duration = Duration::from_secs(60);
const ERRANDS_AT_ONCE: usize = 32;

#[derive(Clone, Copy, Debug)]
pub struct Shape {
    pub nodes: usize,
    pub databases: u32,
    pub clients: usize,
    /// The mean pause between a client's transactions.
    pub pause: Duration,
    /// How long a client waits for an answer before it calls the outcome unknown.
    pub patience: Duration,
    /// Every database is also asked this often, through each node in turn, so that an outage shows
    /// even where there is little traffic.
    pub probe_interval: Duration,
}

#[derive(Clone)]
pub struct Workload(Arc<Shared>);

struct Shared {
    host: Host,
    began: Instant,
    shape: Shape,
    connect: Connect,
    login: Login,
    planner: Mutex<Planner>,
    transactions: Mutex<Vec<Transaction>>,
    past: Mutex<Past>,
    /// Set once statements read several databases.
    joins: OnceLock<()>,
    /// The percentage of interactive transactions that ask for provisional answers, once any do.
    provisional: OnceLock<usize>,
    /// Set once clients look back.
    outlook: OnceLock<Outlook>,
    /// The copies that were left when their makers stopped.
    copies: Mutex<Vec<Copy>>,
    /// Every client holds a share until it has recorded its last transaction.
    running: Arc<RwLock<()>>,
}

impl Workload {
    pub fn new(host: &Host, shape: Shape, connect: Connect, seed: u64) -> Self {
        Self::with_login(host, shape, connect, Login::default(), seed)
    }

    pub fn with_login(host: &Host, shape: Shape, connect: Connect, login: Login, seed: u64) -> Self {
        assert!(shape.databases > 0 && shape.nodes > 0, "a workload needs databases and nodes");
        Self(Arc::new(Shared {
            host: host.scope(),
            began: host.now(),
            shape,
            connect,
            login,
            planner: Mutex::new(Planner::new(shape.databases, seed)),
            transactions: Mutex::default(),
            past: Mutex::default(),
            joins: OnceLock::new(),
            provisional: OnceLock::new(),
            outlook: OnceLock::new(),
            copies: Mutex::default(),
            running: Arc::default(),
        }))
    }

    /// The history's clock.
    pub fn now(&self) -> Duration {
        self.0.host.now() - self.0.began
    }

    /// Creates the databases and their tables, in spite of faults.
    pub async fn create(&self) -> anyhow::Result<()> {
        self.set_up(|name| vec![Statement::new(format!("CREATE DATABASE {name}"))], "42P04").await?;
        self.create_tables().await
    }

    /// For a PostgreSQL server, whose schemas must exist already.
    pub async fn create_tables(&self) -> anyhow::Result<()> {
        self.set_up(sql::tables, "42P07").await
    }

    /// Starts the clients and the probes.
    pub fn start(&self) {
        let Shape { nodes, databases, clients, .. } = self.0.shape;
        (0..clients).for_each(|_| self.spawn(self.clone().client()));
        for database in 0..databases {
            (0..nodes).for_each(|node| self.spawn(self.clone().probe(database, node)));
        }
    }

    /// A node may run a whole transaction with a ROLLBACK TO again, while other writers wait. While this is set, clients
    /// plan to send those a statement at a time, and retry them themselves.
    pub fn avoid_reruns(&self, avoids: bool) {
        self.0.planner.lock().avoids_reruns = avoids;
    }

    /// From now on, half of all reads are made by a statement that also uses another database.
    pub fn join_databases(&self) {
        self.0.joins.get_or_init(|| ());
    }

    /// From now on, this percentage of the transactions that are sent a statement at a time ask for provisional answers.
    pub fn take_provisional_answers(&self, percent: usize) {
        self.0.provisional.get_or_init(|| percent);
    }

    fn home_of_join(&self) -> Option<u32> {
        let databases = self.0.shape.databases;
        self.0.joins.get().map(|()| self.pick(2 * databases as usize) as u32).filter(|&home| home < databases)
    }

    /// Connects to a node that is about to be paused. After `delay`, a read and a write for each
    /// database go into those sockets. Other clients' requests wait there from the start of the
    /// pause, when an old answer was still a right one; these come after a successor's commits.
    pub async fn ambush(&self, node: usize, delay: Duration) {
        for database in 0..self.0.shape.databases {
            for writes in [false, true] {
                let Some(mut session) = self.session(node).await else { return };
                let workload = self.clone();
                self.spawn(async move {
                    if workload.rest(delay).await {
                        let plan = workload.0.planner.lock().touch(database, writes);
                        session.run(&plan).await;
                    }
                });
            }
        }
    }

    /// A connection whose transactions are recorded, or `None` if the node does not answer.
    pub async fn session(&self, node: usize) -> Option<Session> {
        let connection = self.log_in(node).await.ok()?;
        Some(Session::new(self.clone(), node, connection))
    }

    /// Looks at the transactions that have ended so far.
    pub fn inspect<T>(&self, look: impl FnOnce(&[Transaction]) -> T) -> T {
        look(&self.0.transactions.lock())
    }

    /// Starts no more transactions, and waits for those under way.
    pub async fn stop(&self) {
        self.0.host.stop();
        drop(self.0.running.write().await);
    }

    /// Stops, and completes the history by reading every database back.
    pub async fn finish(&self) -> History {
        self.stop().await;
        let mut read_back = ReadBack::default();
        let reads = (0..self.0.shape.databases).map(|database| async move {
            let answers = self.errand(sql::dump(&database_name(database))).await;
            let malformed = || "the rows are malformed".to_string();
            let answers = answers.map_err(|failure| failure.to_string());
            (database, answers.and_then(|answers| sql::contents(database, &answers).ok_or_else(malformed)))
        });
        for (database, rows) in stream::iter(reads).buffered(ERRANDS_AT_ONCE).collect::<Vec<_>>().await {
            match rows {
                Ok(rows) => read_back.rows.extend(rows),
                Err(error) => read_back.unreadable.push((database, error)),
            }
        }
        self.read_copies_back().await;
        self.read_moments_back().await;
        let transactions = std::mem::take(&mut *self.0.transactions.lock());
        let past = std::mem::take(&mut *self.0.past.lock());
        History { transactions, read_back, past, excused: Vec::new() }
    }

    fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        let Ok(share) = self.0.running.clone().try_read_owned() else { return };
        self.0.host.spawn(async move {
            task.await;
            drop(share);
        });
    }

    /// Sleeps, and says whether the workload is still running.
    async fn rest(&self, duration: Duration) -> bool {
        self.0.host.timeout(duration, self.0.host.stopped()).await.is_none()
    }

    fn pick(&self, choices: usize) -> usize {
        (self.0.host.random() % choices as u64) as usize
    }

    /// Retries as an application should: the same request, with the same idempotency key.
    async fn client(self) {
        let mut session = None;
        let (mut plan, mut attempts) = (self.0.planner.lock().next(), 0);
        while self
            .rest(self.0.host.jitter(if attempts == 0 { self.0.shape.pause } else { RETRY_PAUSE }))
            .await
        {
            // Moving now and then spreads the clients again after a restart.
            if session.as_ref().is_none_or(Session::is_broken) || self.pick(50) == 0 {
                session = self.session(self.pick(self.0.shape.nodes)).await;
            }
            attempts += 1;
            let Some(session) = &mut session else { continue };
            let failed = matches!(session.run(&plan).await, Outcome::Refused | Outcome::Unknown);
            if !failed || attempts >= ATTEMPTS {
                (plan, attempts) = (self.0.planner.lock().next(), 0);
            }
        }
    }

    async fn probe(self, database: u32, node: usize) {
        let Shape { nodes, probe_interval, .. } = self.0.shape;
        let mut session = None;
        let mut pause = probe_interval * node as u32;
        while self.rest(pause).await {
            pause = self.0.host.jitter(probe_interval * nodes as u32);
            if session.as_ref().is_none_or(Session::is_broken) {
                session = self.session(node).await;
            }
            if let Some(session) = &mut session {
                let plan = self.0.planner.lock().probe(database);
                session.run(&plan).await;
            }
        }
    }

    async fn log_in(&self, node: usize) -> Result<Connection<Box<dyn Stream>>, Failure> {
        let login = async {
            let stream =
                (self.0.connect)(node).await.map_err(|error| Failure::NeverSent(error.to_string()))?;
            Connection::open(stream, &self.0.login).await
        };
        let silent = || Err(Failure::NeverSent(format!("node {node} did not answer a login")));
        self.0.host.timeout(LOGIN_LIMIT, login).await.unwrap_or_else(silent)
    }

    /// Runs a transaction on each database. A retry may find the work done, and get `already_done`.
    async fn set_up(&self, statements: fn(&str) -> Vec<Statement>, already_done: &str) -> anyhow::Result<()> {
        let errands = (0..self.0.shape.databases).map(database_name).map(|name| async move {
            match self.errand(statements(&name)).await {
                Err(failure) if failure.code() != Some(already_done) => {
                    Err(anyhow!("setting up {name}: {failure}"))
                }
                _ => Ok(()),
            }
        });
        stream::iter(errands).buffered(ERRANDS_AT_ONCE).try_collect().await
    }

    /// An unrecorded transaction, tried on one node after another until it gets a definite answer.
    async fn errand(&self, statements: Vec<Statement>) -> Result<Vec<Answer>, Failure> {
        let deadline = self.0.host.now() + ERRAND_LIMIT;
        loop {
            let attempt = async {
                let mut connection = self.log_in(self.pick(self.0.shape.nodes)).await?;
                connection.transaction(Style::Text, &statements).await
            };
            let result = self.0.host.timeout(ERRAND_LIMIT / 3, attempt).await;
            match result.unwrap_or_else(|| Err(Failure::Unknown("no answer".into()))) {
                Err(failure)
                    if matches!(failure.code(), None | Some("40001")) && self.0.host.now() < deadline =>
                {
                    self.0.host.sleep(RETRY_PAUSE).await;
                }
                result => return result,
            }
        }
    }
}
