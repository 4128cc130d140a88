//! Checks promise 5 while a fault lasts: a waiting client is answered whenever a healthy node could serve it.
//!
//! The calm at the end of a run only shows that a cluster recovers once its faults have gone. Here a
//! client for each database on each node writes and pays all through the fault. Every fault declares
//! whom it [harms](Harms), and a client's wait counts only while its own node is healthy and the
//! fault is one that the healthy nodes can get round.

use std::{cell::Cell, collections::BTreeMap, time::Duration};

use futures::{StreamExt, future::join_all, stream::FuturesUnordered};
use host::Instant;
use lab::history::database_name;
use parking_lot::Mutex;

use crate::{Cluster, Halt, millis, secs};

/// A lease, and five seconds for the takeover.
pub const ANSWERED_WITHIN: Duration = secs(20);
/// One fault may show only once the other has cost a lease, so two of them have all of promise 5's time.
const UNDER_SEVERAL_FAULTS: Duration = secs(30);
const ASK_EVERY: Duration = secs(1);
const RETRY_AFTER: Duration = millis(200);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Harm {
    /// The node cannot be expected to serve, and its peers must serve in its place.
    Node(usize),
    /// The same, but the node is cut off from peers. Only a majority can be sure to keep serving.
    Links(usize),
    /// No node would do better than another, as when the bucket is down.
    Everyone,
}

/// The harms that are being done.
#[derive(Default)]
pub struct Harms {
    current: Mutex<Vec<Harm>>,
    ever: Mutex<Vec<Harm>>,
    /// A new fault may strike the successor in mid-takeover, so every wait is counted again from it.
    last_began_at: Mutex<Instant>,
    relapsed_at: Mutex<Instant>,
    /// When each database last committed for a client of any node.
    served_at: Mutex<BTreeMap<u32, Instant>>,
}

/// The harm ends when this is dropped.
pub struct Harming<'a>(&'a Harms, Harm);

impl Drop for Harming<'_> {
    fn drop(&mut self) {
        let mut current = self.0.current.lock();
        let index = current.iter().position(|&harm| harm == self.1).expect("it was noted");
        current.swap_remove(index);
    }
}

impl Cluster {
    /// Tells the liveness check of a fault. Doing the harm is up to the caller.
    pub fn harm(&self, harm: Harm) -> Harming<'_> {
        self.harms.current.lock().push(harm);
        self.harms.ever.lock().push(harm);
        *self.harms.last_began_at.lock() = self.world.now();
        Harming(&self.harms, harm)
    }

    /// For a fault that excuses no wait, but may cost the node its lease.
    pub(crate) fn note_aimed_at(&self, node: usize) {
        self.harms.ever.lock().push(Harm::Node(node));
    }

    /// How many of the running nodes have been replaced, though no fault was aimed at them.
    pub(crate) fn wrongly_replaced(&self) -> usize {
        let ever = self.harms.ever.lock();
        let was_spared = |node| !ever.contains(&Harm::Node(node)) && !ever.contains(&Harm::Links(node));
        self.machines()
            .filter(|&node| was_spared(node) && self.status(node).is_some_and(|it| it.fences > 0))
            .count()
    }

    /// A sick node that was killed is back, as sick as before. That is two faults, so a wait may have 30 s from the kill.
    pub(crate) fn note_relapse(&self) {
        *self.harms.relapsed_at.lock() = self.world.now();
    }

    /// A partition is one fault, however many nodes it cuts off.
    fn has_several_faults(&self) -> bool {
        let harms = self.harms.current.lock();
        let failed = self.machines().filter(|&node| harms.contains(&Harm::Node(node))).count();
        let is_split = harms.iter().any(|harm| matches!(harm, Harm::Links(_)));
        failed + usize::from(is_split) > 1
    }

    /// One fault may start a machine whose port another has made refuse. That is a split, though neither declares one.
    fn is_split_by_chance(&self) -> bool {
        self.machines().any(|node| self.is_running(node) && self.wires.has_always_refused(node))
    }

    fn should_serve(&self, node: usize, is_split: bool) -> bool {
        let harms = self.harms.current.lock();
        let is_healthy = |&node: &usize| {
            self.is_running(node) && !harms.contains(&Harm::Node(node)) && !harms.contains(&Harm::Links(node))
        };
        let is_split = is_split || harms.iter().any(|harm| matches!(harm, Harm::Links(_)));
        let has_majority = || 2 * self.machines().filter(is_healthy).count() > self.alive().len();
        is_healthy(&node) && !harms.contains(&Harm::Everyone) && (!is_split || has_majority())
    }

    /// Plays `faults`, and fails as soon as a client that should be served has waited for too long.
    pub async fn keep_serving<T>(&self, faults: impl Future<Output = Result<T, Halt>>) -> Result<T, Halt> {
        join_all(self.databases().map(|database| self.create_pulse(database))).await;
        let pairs = self.machines().flat_map(|node| self.databases().map(move |database| (node, database)));
        let watch = |(node, database)| {
            Client { cluster: self, node, database, is_turned_away: Cell::default() }.watch()
        };
        let mut clients = FuturesUnordered::from_iter(pairs.map(watch));
        tokio::select! {
            biased;
            Some(halt) = clients.next() => Err(halt),
            played = faults => played,
        }
    }

    async fn create_pulse(&self, database: u32) {
        let create = format!("CREATE TABLE IF NOT EXISTS {}.pulse (beat BIGINT)", database_name(database));
        let attempt = async || self.log_in(self.dice.within(self.machines())).await?.query(&create).await;
        while !matches!(self.world.timeout(secs(5), attempt()).await, Some(Ok(_))) {
            self.sleep(RETRY_AFTER).await;
        }
    }
}

/// It never gives up on an answer, and it retries every refusal through the same node.
struct Client<'a> {
    cluster: &'a Cluster,
    node: usize,
    database: u32,
    /// Whether its last login was refused, so that a driver would try another node.
    is_turned_away: Cell<bool>,
}

impl Client<'_> {
    /// Returns only if it waits for too long.
    async fn watch(self) -> Halt {
        let Self { cluster, node, database, .. } = self;
        let insert = |database| format!("INSERT INTO {}.pulse VALUES (1);", database_name(database));
        let write = insert(database);
        let payment = write.clone() + &insert((database + 1) % cluster.databases().end);
        let mut requests = [write, payment];
        loop {
            requests.reverse();
            let sql = &requests[0];
            cluster.sleep(cluster.world.jitter(ASK_EVERY)).await;
            let last_refusal = Cell::new(String::from("none"));
            tokio::select! {
                biased;
                () = self.commit(sql, &last_refusal) => {}
                limit = self.lose_patience() => {
                    let (harms, refusal) = (cluster.harms.current.lock(), last_refusal.take());
                    return Halt::Wrong(format!(
                        "{sql} waited {limit:?} at node {node}, under {harms:?}. Its last refusal: {refusal}"
                    ));
                }
            }
        }
    }

    async fn commit(&self, sql: &str, last_refusal: &Cell<String>) {
        let attempt = async || {
            let session = self.cluster.log_in(self.node).await;
            self.is_turned_away.set(session.is_err());
            session?.query(sql).await
        };
        while let Err(failure) = attempt().await {
            last_refusal.set(failure.to_string());
            self.cluster.sleep(RETRY_AFTER).await;
        }
        self.cluster.harms.served_at.lock().insert(self.database, self.cluster.world.now());
    }

    /// A fault that ends must not make a wait too long that was not. The one that is left has its time from then.
    async fn lose_patience(&self) -> Duration {
        let Self { cluster, node, database, .. } = *self;
        let mut since = cluster.world.now();
        let mut alone_since = since;
        loop {
            cluster.sleep(millis(250)).await;
            let now = cluster.world.now();
            since = if cluster.should_serve(node, false) {
                since.max(*cluster.harms.last_began_at.lock())
            } else {
                now
            };
            // Without a majority either side may stay, but one must, and the other must take no clients.
            if self.is_turned_away.get() && cluster.is_split_by_chance() && !cluster.should_serve(node, true)
            {
                since = since.max(cluster.harms.served_at.lock().get(&database).copied().unwrap_or_default());
            }
            alone_since = if cluster.has_several_faults() { now } else { alone_since.max(since) };
            alone_since = alone_since.max(*cluster.harms.relapsed_at.lock());
            if now - since >= UNDER_SEVERAL_FAULTS || now - alone_since >= ANSWERED_WITHIN {
                return now - since;
            }
        }
    }
}
