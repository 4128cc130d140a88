//! A moment that the nodes agree on has a place in the order of the present. So once a client has seen one database beyond
//! it, no client finds another short of it.

use std::{
    cell::{Cell, RefCell},
    ops::Range,
    time::Duration,
};

use futures::{future::join_all, join};
use lab::{client::Answer, history::database_name};

use super::Step;
use crate::{Cluster, Halt, Point, Verb, millis, secs};

/// The counters of two databases.
type Pair = [i64; 2];

/// A client has seen `seen` in the counter of database `first`, and then, or in the same snapshot, `found` in the other.
struct Sighting {
    first: usize,
    seen: i64,
    found: i64,
    by: String,
}

/// Nodes 0 and 1 each own a database whose counter only rises. Node 2 asks for moments, and owns the other half of payments.
struct Counters<'a> {
    cluster: &'a Cluster,
    tables: [String; 3],
    sightings: RefCell<Vec<Sighting>>,
    moments: RefCell<Vec<Pair>>,
    is_over: Cell<bool>,
}

const TELLER: usize = 2;

fn numbers(answers: &[Answer]) -> Vec<i64> {
    answers.iter().flat_map(|answer| &answer.rows).filter_map(|row| row.integer(0)).collect()
}

impl<'a> Counters<'a> {
    async fn create(cluster: &'a Cluster) -> Step<Self> {
        let table = |node| {
            let database = cluster.databases().find(|&it| cluster.owner(it) == Some(node));
            database.map(|it| format!("{}.counter", database_name(it))).ok_or(Halt::Astray)
        };
        let (sightings, moments, is_over) = Default::default();
        let counters =
            Self { cluster, tables: [table(0)?, table(1)?, table(2)?], sightings, moments, is_over };
        for (node, table) in counters.tables.iter().enumerate() {
            let create = format!("CREATE TABLE {table} AS SELECT 0 AS n, {node} AS node");
            counters.ask(node, &create).await.ok_or(Halt::Astray)?;
        }
        let define = "CREATE FOREIGN TABLE counter (n int, node int) SERVER fleet OPTIONS (databases 'd*', missing 'null')";
        counters.ask(TELLER, define).await.ok_or(Halt::Astray)?;
        Ok(counters)
    }

    async fn ask(&self, node: usize, sql: &str) -> Option<Vec<i64>> {
        Some(numbers(&self.cluster.log_in(node).await.ok()?.query(sql).await.ok()?))
    }

    fn read(&self, which: usize) -> String {
        format!("SELECT n FROM {};", self.tables[which])
    }

    fn count(&self, which: usize) -> String {
        format!("UPDATE {} SET n = n + 1 RETURNING n;", self.tables[which])
    }

    async fn repeat(&self, act: impl AsyncFn() -> Option<()>) {
        while !self.is_over.get() {
            act().await;
            self.cluster.sleep(self.cluster.dice.any_scale(millis(1), millis(20))).await;
        }
    }

    /// Writes one counter and then reads the other, in any of the ways that the present is read. It asks each owner itself,
    /// so that no clock travels with it.
    async fn write_and_read(&self, first: usize) -> Option<()> {
        let (other, read) = (1 - first, self.read(1 - first));
        let seen = self.ask(first, &self.count(first)).await?[0];
        let by = match self.cluster.dice.within(0..4) {
            0 => read,
            1 => format!("SET bucketbound.reads = leased; {read}"),
            2 => format!("BEGIN; {read}"),
            _ => read + &self.read(TELLER),
        };
        let found = self.ask(other, &by).await?[0];
        self.sightings.borrow_mut().push(Sighting { first, seen, found, by });
        Some(())
    }

    async fn write_both(&self, first: usize) -> Option<()> {
        let (seen, by) = (self.ask(first, &self.count(first)).await?[0], self.count(1 - first));
        let found = self.ask(1 - first, &by).await?[0] - 1;
        self.sightings.borrow_mut().push(Sighting { first, seen, found, by });
        Some(())
    }

    async fn read_jointly(&self, node: usize) -> Option<()> {
        let by = self.read(0) + &self.read(1);
        let both = self.ask(node, &by).await?;
        let sighting =
            |first: usize| Sighting { first, seen: both[first], found: both[1 - first], by: by.clone() };
        self.sightings.borrow_mut().extend([0, 1].map(sighting));
        Some(())
    }

    async fn read_a_moment(&self, node: usize) -> Option<()> {
        let pair = match self.cluster.dice.chance(0.5) {
            true => self.ask(node, "SELECT n FROM counter WHERE node < 2 ORDER BY node").await?,
            false => {
                let told = self.cluster.log_in(node).await.ok()?.query("SELECT now()").await.ok()?;
                let setting = format!("SET bucketbound.as_of = '{}';", told[0].rows[0].text(0)?);
                self.ask(node, &(setting + &self.read(0) + &self.read(1))).await?
            }
        };
        self.moments.borrow_mut().push([pair[0], pair[1]]);
        Some(())
    }

    /// Has `teller` read moments for a while, beside `clients`.
    async fn watch(&self, teller: usize, clients: impl Future) -> Step {
        let end = async {
            self.cluster.sleep(secs(4)).await;
            self.is_over.set(true);
        };
        let readers = join_all([(); 3].map(|()| self.repeat(async || self.read_a_moment(teller).await)));
        join!(end, readers, clients);
        for moment in self.moments.borrow().iter() {
            let contradicts = |it: &&Sighting| it.seen > moment[it.first] && it.found < moment[1 - it.first];
            if let Some(Sighting { first, seen, found, by }) =
                self.sightings.borrow().iter().find(contradicts)
            {
                return Err(Halt::Wrong(format!(
                    "a moment held {moment:?}, but counter {first} was {seen} before {by} found {found}"
                )));
            }
        }
        Ok(())
    }

    /// Fails unless the moments that were given up have left nothing behind.
    async fn expect_a_moment(&self) -> Step {
        let is_read = self.cluster.until(secs(30), async || self.read_a_moment(TELLER).await.is_some()).await;
        is_read.then_some(()).ok_or_else(|| Halt::Wrong("no moment could be read for 30 s".into()))
    }

    async fn keep_counting(&self, which: usize, clients: usize) {
        let count = async || self.ask(which, &self.count(which)).await.map(drop);
        join_all((0..clients).map(|_| self.repeat(&count))).await;
    }

    async fn keep_stalling_the_log_of(&self, node: usize, at_least: Duration) {
        let cluster = self.cluster;
        self.repeat(async || {
            let _stall = cluster.traps.stall(Point::before(Verb::Create, "/log/").by(node));
            cluster.sleep(cluster.dice.any_scale(at_least, millis(500))).await;
            None
        })
        .await;
    }
}

/// A write within the moment is stored after one that is beyond it.
pub async fn a_slow_log_lags_behind_a_moment(cluster: &Cluster) -> Step {
    let it = Counters::create(cluster).await?;
    let clients = async {
        join!(
            it.keep_stalling_the_log_of(0, millis(50)),
            it.keep_counting(0, 1),
            join_all([(); 4].map(|()| it.repeat(async || it.write_and_read(1).await))),
        )
    };
    it.watch(TELLER, clients).await
}

/// The snapshot has begun on one database before its owner is told the moment, and is slow to reach the other.
pub async fn a_joint_snapshot_spans_a_moment(cluster: &Cluster) -> Step {
    let it = Counters::create(cluster).await?;
    cluster.wires.set_link_lag(0, 1, millis(60) + cluster.dice.up_to(millis(80)));
    let clients = async {
        join!(
            it.keep_stalling_the_log_of(0, millis(300)),
            it.keep_counting(0, 1),
            it.keep_counting(1, 8),
            join_all([(); 16].map(|()| it.repeat(async || it.read_jointly(1).await))),
        )
    };
    it.watch(TELLER, clients).await
}

/// A node whose clock is behind is told the moment long after a peer could have acknowledged a write beyond it.
pub async fn a_slow_clock_hears_of_a_moment_late(cluster: &Cluster) -> Step {
    tell_late(cluster, cluster.dice.any_scale(millis(30), millis(90))).await
}

/// The same, but so late that the peer's pause lapses.
pub async fn a_pause_lapses_before_all_have_heard(cluster: &Cluster) -> Step {
    tell_late(cluster, millis(200) + cluster.dice.up_to(millis(200))).await
}

async fn tell_late(cluster: &Cluster, lag: Duration) -> Step {
    let it = Counters::create(cluster).await?;
    for ahead in [1, TELLER] {
        cluster.process(ahead, |process| process.jump_clocks(Duration::ZERO, 5_000_000));
    }
    cluster.wires.set_lag(0, lag);
    it.watch(TELLER, join_all([(); 4].map(|()| it.repeat(async || it.write_both(1).await)))).await?;
    cluster.wires.set_lag(0, Duration::ZERO);
    it.expect_a_moment().await
}

/// A payment is stamped within the moment, and its prepare is on its way when a read comes.
pub async fn a_prepare_arrives_after_its_moment(cluster: &Cluster) -> Step {
    delay_prepares(cluster, millis(100)..millis(200)).await
}

/// The same, for longer than the read waits.
pub async fn a_prepare_arrives_after_a_read_has_gone_on(cluster: &Cluster) -> Step {
    delay_prepares(cluster, millis(300)..millis(450)).await
}

async fn delay_prepares(cluster: &Cluster, by: Range<Duration>) -> Step {
    const LAG: Duration = millis(20);
    let it = Counters::create(cluster).await?;
    let payment = it.count(TELLER) + &it.count(0);
    let pay = async || {
        cluster.wires.set_link_lag(0, TELLER, LAG);
        // The lock has been asked for by then, and its answer is on its way back.
        let delay = async {
            cluster.sleep(LAG * 3 / 2).await;
            cluster.wires.set_link_lag(0, TELLER, by.start + cluster.dice.up_to(by.end - by.start));
            cluster.sleep(LAG).await;
            cluster.wires.set_link_lag(0, TELLER, LAG);
        };
        join!(it.ask(TELLER, &payment), delay).0.map(drop)
    };
    let clients = async {
        join!(
            it.repeat(pay),
            // So that it is locked last.
            it.keep_counting(TELLER, 16),
            join_all([(); 16].map(|()| it.repeat(async || it.write_and_read(1).await))),
        )
    };
    it.watch(1, clients).await?;
    it.expect_a_moment().await
}
