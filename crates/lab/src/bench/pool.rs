//! Connections to nodes chosen at random, handed out first come, first served.
//!
//! The size is fixed. A connection that breaks is replaced in the background by one to a node that
//! still answers, as an application's pool would do behind a load balancer.

use std::{
    collections::VecDeque,
    sync::{Arc, Weak},
    time::Duration,
};

use anyhow::{Context, Result, bail};
use futures::{StreamExt, TryStreamExt, stream};
use indicatif::{ProgressBar, ProgressStyle};
use parking_lot::Mutex;
use rand::seq::IteratorRandom;
use tokio::{
    sync::Semaphore,
    time::{Instant, sleep, timeout},
};

use super::options::Isolation;
use crate::client::{Answer, Connection, Failure, Login};

/// A paused node accepts a connection and then says nothing.
const LOGIN_TIMEOUT: Duration = Duration::from_secs(2);
const SHUN_FOR: Duration = Duration::from_secs(5);
/// Twice the longest outage that is promised.
const INSIST_FOR: Duration = Duration::from_secs(60);

#[derive(Clone, Copy)]
pub enum Dialect {
    Bucketbound,
    Postgres(Isolation),
}

pub struct Servers {
    pub addresses: Vec<String>,
    pub dialect: Dialect,
    /// Each connection sends these first.
    pub settings: Vec<String>,
    pub login: Login,
    shunned_until: Mutex<Vec<Instant>>,
}

pub struct Pooled {
    pub connection: Connection,
    pub node: usize,
}

impl Servers {
    /// Asks the first address what it is.
    pub async fn discover(addresses: Vec<String>, login: Login, isolation: Isolation) -> Result<Self> {
        let first = timeout(INSIST_FOR, Connection::connect(&addresses[0], &login)).await;
        let ours =
            first.context("the first address does not answer")??.server_version().contains("Bucketbound");
        let dialect = if ours { Dialect::Bucketbound } else { Dialect::Postgres(isolation) };
        Ok(Self {
            shunned_until: Mutex::new(vec![Instant::now(); addresses.len()]),
            addresses,
            dialect,
            settings: Vec::new(),
            login,
        })
    }

    /// Tries nodes at random, those that failed lately last.
    pub async fn connect(&self) -> Result<Pooled> {
        let deadline = Instant::now() + INSIST_FOR;
        loop {
            let node = self.choose();
            let failure = match timeout(LOGIN_TIMEOUT, self.connect_to(node)).await {
                Ok(Ok(connection)) => return Ok(Pooled { connection, node }),
                Ok(Err(failure)) => failure,
                Err(_) => Failure::NeverSent("no answer to the login".into()),
            };
            if Instant::now() > deadline {
                return Err(failure).context(format!("cannot connect to {}", self.addresses[node]));
            }
            self.shunned_until.lock()[node] = Instant::now() + SHUN_FOR;
            sleep(Duration::from_millis(20)).await;
        }
    }

    fn choose(&self) -> usize {
        let (shunned_until, now) = (self.shunned_until.lock(), Instant::now());
        let nodes = 0..self.addresses.len();
        let trusted = nodes.clone().filter(|node| shunned_until[*node] <= now).choose(&mut rand::rng());
        trusted.unwrap_or_else(|| rand::random_range(nodes))
    }

    async fn connect_to(&self, node: usize) -> Result<Connection, Failure> {
        let mut connection = Connection::connect(&self.addresses[node], &self.login).await?;
        if let Dialect::Postgres(isolation) = self.dialect {
            connection.query(&format!("SET default_transaction_isolation = '{}'", isolation.sql())).await?;
        }
        for setting in &self.settings {
            connection.query(setting).await?;
        }
        Ok(connection)
    }
}

pub struct Pool {
    servers: Arc<Servers>,
    size: usize,
    idle: Mutex<VecDeque<Pooled>>,
    /// One permit for each idle connection.
    available: Semaphore,
}

impl Pool {
    pub async fn open(servers: &Arc<Servers>, size: usize) -> Result<Arc<Self>> {
        let logins = stream::iter(0..size).map(|_| servers.connect());
        let idle = Mutex::new(logins.buffer_unordered(32).try_collect().await?);
        Ok(Arc::new(Self { servers: servers.clone(), size, idle, available: Semaphore::new(size) }))
    }

    pub fn servers(&self) -> &Arc<Servers> {
        &self.servers
    }

    /// The connection that has been idle longest, if possible to another node than `avoid`.
    pub async fn take(&self, avoid: Option<usize>) -> Pooled {
        self.available.acquire().await.expect("never closed").forget();
        let mut idle = self.idle.lock();
        let index = idle.iter().take(16).position(|pooled| Some(pooled.node) != avoid);
        idle.remove(index.unwrap_or(0)).expect("a permit stands for a connection")
    }

    pub fn give_back(self: &Arc<Self>, pooled: Pooled) {
        if pooled.connection.is_broken() || pooled.connection.in_transaction() {
            tokio::spawn(Self::replace(Arc::downgrade(self), self.servers.clone()));
        } else {
            self.idle.lock().push_back(pooled);
            self.available.add_permits(1);
        }
    }

    async fn replace(pool: Weak<Self>, servers: Arc<Servers>) {
        while pool.strong_count() > 0 {
            if let (Ok(pooled), Some(pool)) = (servers.connect().await, pool.upgrade()) {
                return pool.give_back(pooled);
            }
        }
    }

    /// Repeats a query until it has happened. "Already exists" counts, after an unknown outcome.
    pub async fn insist(self: &Arc<Self>, sql: &str) -> Result<Vec<Answer>> {
        self.insist_for(INSIST_FOR, sql).await
    }

    pub async fn insist_for(self: &Arc<Self>, patience: Duration, sql: &str) -> Result<Vec<Answer>> {
        let deadline = Instant::now() + patience;
        let mut in_doubt = false;
        let mut tries = 0;
        loop {
            let mut pooled = timeout(patience, self.take(None)).await.context("no node answers")?;
            let result = timeout(patience, pooled.connection.query(sql)).await;
            self.give_back(pooled);
            let failure = match result {
                Ok(Ok(answers)) => return Ok(answers),
                Ok(Err(failure)) => failure,
                Err(_) => Failure::Unknown("no answer".into()),
            };
            if in_doubt && matches!(failure.code(), Some("23505" | "42P04" | "42P06" | "42P07")) {
                return Ok(Vec::new());
            }
            if !is_transient(&failure) || Instant::now() > deadline {
                bail!("{failure}, after {tries} retries, in: {:.300}", sql.trim());
            }
            in_doubt |= matches!(failure, Failure::Unknown(_));
            tries += 1;
            sleep(backoff(tries)).await;
        }
    }

    /// Runs a task for each item, as many at once as there are connections, with a progress bar.
    pub async fn for_each<Item, Output, Task>(
        &self,
        label: &'static str,
        items: Vec<Item>,
        task: impl Fn(Item) -> Task,
    ) -> Result<Vec<Output>>
    where
        Output: Send + 'static,
        Task: Future<Output = Result<Output>> + Send + 'static,
    {
        let style = ProgressStyle::with_template("{msg} {wide_bar} {human_pos}/{human_len}, {eta} left")?;
        let bar = ProgressBar::new(items.len() as u64).with_style(style).with_message(label);
        let tasks = stream::iter(items).map(|item| tokio::spawn(task(item))).buffer_unordered(self.size);
        let outputs = tasks.inspect(|_| bar.inc(1)).map(|joined| joined?).try_collect().await;
        bar.finish_and_clear();
        outputs
    }
}

/// Whether a client should try again. Only PostgreSQL reports deadlocks.
pub fn is_transient(failure: &Failure) -> bool {
    matches!(failure.code(), None | Some("40001" | "40P01"))
}

/// Up to 5 ms before the first retry, doubling to 320 ms, so that an outage is no storm.
pub fn backoff(tries: u32) -> Duration {
    Duration::from_micros(rand::random_range(0..=2_500 << tries.min(7)))
}
