//! Shared databases, which nodes read from their own copies.
//!
//! Most of these stories add ever higher rates to one, and price rows of other databases at the highest. Once a rate has been
//! seen, no row may be priced at a lower one, nor may such a row appear.

use std::{
    cell::{Cell, RefCell},
    collections::BTreeMap,
};

use futures::{future::join_all, join};
use host::Stream;
use lab::{
    client::{Answer, Connection, Failure},
    history::database_name,
};

use super::{Step, joins::judge};
use crate::{Cluster, Effect, Halt, Point, Requests, Verb, millis, past, secs, storm};

const RATE: &str = "(SELECT max(n) AS rate FROM reference.rates) r";

type Client = Connection<Box<dyn Stream>>;

/// The common checker takes a row of a copy like any other. Its writes keep recalling them, and so wait for every sick node.
pub async fn storm_of_shared_reads(cluster: &Cluster) -> Step {
    let (dice, last) = (&cluster.dice, cluster.databases().end - 1);
    let share = async |database: u32, is_shared: bool| {
        let sql = format!("ALTER DATABASE {} SET bucketbound.shared = {is_shared}", database_name(database));
        let altered =
            async { cluster.log_in(dice.within(0..cluster.setup.running)).await?.query(&sql).await };
        cluster.world.timeout(secs(5), altered).await.is_some_and(|it| it.is_ok())
    };
    share(last, true).await.then_some(()).ok_or(Halt::Astray)?;
    cluster.workload.join_databases();
    if dice.chance(0.3) {
        past::look_back(cluster, 2, 0).await?;
    }
    let toggling = async {
        for _ in 0..dice.within(0..4) {
            cluster.sleep(dice.up_to(cluster.setup.storm / 3)).await;
            share(dice.within(0..cluster.databases().len()) as u32, dice.chance(0.6)).await;
        }
    };
    join!(storm::inflict_faults(cluster), toggling);
    Ok(())
}

struct Rates<'a> {
    cluster: &'a Cluster,
    sent: Cell<i64>,
    /// The highest that any client knows to have been committed.
    known: Cell<i64>,
    /// For a database and a rate that had been seen, how many of its rows had a lower one.
    counts: RefCell<BTreeMap<(u32, i64), i64>>,
    wrong: RefCell<Option<String>>,
    is_over: Cell<bool>,
}

fn field(answers: &[Answer], column: usize) -> i64 {
    answers.iter().rev().find_map(|it| it.rows.first()?.integer(column)).unwrap_or(-1)
}

fn price(database: u32) -> String {
    format!("INSERT INTO {}.priced SELECT rate FROM {RATE} RETURNING n", database_name(database))
}

/// As an ORM does, in a statement of its own.
fn look_up(database: u32) -> String {
    format!("BEGIN; SET LOCAL search_path = {}, reference; SELECT max(n) FROM rates", database_name(database))
}

impl<'a> Rates<'a> {
    async fn begin(cluster: &'a Cluster) -> Step<Self> {
        let tables =
            cluster.databases().map(|it| format!("CREATE TABLE {}.priced (n int);", database_name(it)));
        let mut client =
            cluster.log_in(cluster.dice.pick(&cluster.alive())).await.map_err(|_| Halt::Astray)?;
        let reference = "CREATE DATABASE reference; CREATE TABLE reference.rates AS SELECT 0 AS n;
            ALTER DATABASE reference SET bucketbound.shared = on";
        for sql in tables.chain([reference.into()]) {
            client.query(&sql).await.map_err(|_| Halt::Astray)?;
        }
        let (sent, known, counts, wrong, is_over) = Default::default();
        let rates = Self { cluster, sent, known, counts, wrong, is_over };
        // The first statement shows a node that the database is shared, and the second gets it a copy.
        for node in cluster.alive().repeat(2) {
            rates.through(node, async |client| client.query(&price(0)).await.map(drop)).await;
        }
        Ok(rates)
    }

    fn fail(&self, problem: String) {
        self.wrong.borrow_mut().get_or_insert(problem);
    }

    /// Returns whether it succeeded.
    async fn through(&self, node: usize, work: impl AsyncFnOnce(&mut Client) -> Result<(), Failure>) -> bool {
        let (cluster, start) = (self.cluster, self.cluster.workload.now());
        match cluster.world.timeout(secs(5), async { work(&mut cluster.log_in(node).await?).await }).await {
            Some(Ok(())) => return true,
            Some(Err(Failure::Refused(refusal)))
                if cluster.speeds.explain(&refusal.to_string(), node, start, cluster.workload.now()) => {}
            Some(Err(Failure::Unknown(_))) | None => {}
            Some(Err(failure)) => {
                if let Err(Halt::Wrong(problem)) = judge(&failure) {
                    self.fail(problem);
                }
            }
        }
        false
    }

    fn anywhere(&self) -> (usize, u32) {
        let Cluster { dice, .. } = self.cluster;
        (dice.within(self.cluster.machines()), dice.within(0..self.cluster.databases().len()) as u32)
    }

    async fn think(&self) {
        self.cluster.sleep(self.cluster.dice.any_scale(millis(1), millis(600))).await;
    }

    /// For a transaction that began when `least` was known.
    fn note_rate(&self, rate: i64, least: i64) {
        if !(least..=self.sent.get()).contains(&rate) {
            self.fail(format!("a shared table gave rate {rate} when {least} had been committed"));
        }
        self.known.set(self.known.get().max(rate));
    }

    fn note_count(&self, database: u32, rate: i64, count: i64) {
        let earlier = *self.counts.borrow_mut().entry((database, rate)).or_insert(count);
        if earlier != count {
            self.fail(format!(
                "once rate {rate} was seen, d{database} had {earlier} and also {count} rows at lower ones"
            ));
        }
    }

    fn next_rate(&self) -> (i64, String) {
        self.sent.set(self.sent.get() + 1);
        (self.sent.get(), format!("INSERT INTO reference.rates VALUES ({})", self.sent.get()))
    }

    /// If it commits, every database is counted at once.
    async fn change(&self, node: usize) -> bool {
        let (rate, insert) = self.next_rate();
        let is_changed = self.through(node, async |client| client.query(&insert).await.map(drop)).await;
        if is_changed {
            self.note_rate(rate, 0);
            join_all(self.cluster.databases().map(|database| self.count(node, database, rate))).await;
        }
        is_changed
    }

    async fn count(&self, node: usize, database: u32, rate: i64) -> bool {
        let sql = format!("SELECT count(*) FROM {}.priced WHERE n < {rate}", database_name(database));
        let count = async |client: &mut Client| {
            client.query(&sql).await.map(|answers| self.note_count(database, rate, field(&answers, 0)))
        };
        self.through(node, count).await
    }

    /// One transaction that reads the shared table, of any kind.
    async fn read(&self, node: usize, database: u32) {
        let (least, name, other) = (self.known.get(), database_name(database), self.anywhere().1);
        let audit = format!("SELECT rate, (SELECT count(*) FROM {name}.priced WHERE n < rate) FROM {RATE}");
        let kind = self.cluster.dice.within(0..26);
        let transaction = async |client: &mut Client| {
            let answers = match kind {
                0..5 => client.query(&price(database)).await?,
                5..8 => client.query(&format!("{}; {}", price(other), price(database))).await?,
                8..11 => {
                    let priced = client.query(&format!("BEGIN; {}", price(database))).await?;
                    self.think().await;
                    client.query("COMMIT").await.map(|_| priced)?
                }
                11 => {
                    let (rate, insert) = self.next_rate();
                    client.query(&format!("BEGIN; {}", price(other))).await?;
                    let priced = client.query(&format!("{insert}; {}", price(database))).await?;
                    if field(&priced, 0) < rate {
                        self.fail("a transaction missed its own write to a shared table".into());
                    }
                    client.query("COMMIT").await.map(|_| priced)?
                }
                20..23 => {
                    let looked_up = client.query(&look_up(database)).await?;
                    self.think().await;
                    let rate = field(&looked_up, 0);
                    client
                        .query(&format!("INSERT INTO priced VALUES ({rate}); COMMIT"))
                        .await
                        .map(|_| looked_up)?
                }
                23.. => {
                    let looked_up = client.query(&look_up(database)).await?;
                    let rate = field(&looked_up, 0);
                    self.note_rate(rate, least);
                    let counted =
                        client.query(&format!("SELECT count(*) FROM priced WHERE n < {rate}")).await?;
                    self.note_count(database, rate, field(&counted, 0));
                    looked_up
                }
                _ => {
                    if kind >= 16 {
                        client.query(&format!("BEGIN; SELECT count(*) FROM {name}.priced")).await?;
                        self.think().await;
                    }
                    let audited = client.query(&audit).await?;
                    self.note_count(database, field(&audited, 0), field(&audited, 1));
                    audited
                }
            };
            self.note_rate(field(&answers, 0), least);
            Ok(())
        };
        self.through(node, transaction).await;
    }

    /// Clients read the shared table for as long as `story` lasts.
    async fn read_during<T>(&self, story: impl Future<Output = T>) -> T {
        let reading = async |_| {
            while !self.is_over.get() {
                let (node, database) = self.anywhere();
                self.read(node, database).await;
                self.cluster
                    .sleep(self.cluster.dice.any_scale(millis(2), self.cluster.setup.storm / 20))
                    .await;
            }
        };
        let story = async {
            let ended = story.await;
            self.is_over.set(true);
            ended
        };
        join!(story, join_all((0..5).map(reading))).0
    }

    async fn keep_changing(&self) {
        while !self.is_over.get() {
            self.cluster.sleep(self.cluster.dice.any_scale(millis(20), self.cluster.setup.storm / 2)).await;
            self.change(self.anywhere().0).await;
        }
    }

    /// Counts again, and looks for a row at a rate that was never committed.
    async fn verdict(&self) -> Step {
        let node = self.cluster.alive().first().copied().unwrap_or(0);
        let counted = Vec::from_iter(self.counts.borrow().keys().copied());
        join_all(counted.into_iter().map(|(database, rate)| self.count(node, database, rate))).await;
        let strays = async |database| {
            let name = database_name(database);
            let sql =
                format!("SELECT count(*) FROM {name}.priced WHERE n NOT IN (SELECT n FROM reference.rates)");
            let look = async |client: &mut Client| {
                if field(&client.query(&sql).await?, 0) > 0 {
                    self.fail(format!("{name} has a row at a rate that was never committed"));
                }
                Ok(())
            };
            self.through(node, look).await
        };
        join_all(self.cluster.databases().map(strays)).await;
        self.wrong.take().map_or(Ok(()), |problem| Err(Halt::Wrong(problem)))
    }

    /// The shared database's owner, another node, and a database that the other owns.
    fn cast(&self) -> Step<(usize, usize, u32)> {
        let owner = self.cluster.owner_of("reference").ok_or(Halt::Astray)?;
        let other =
            |database| self.cluster.owner(database).filter(|&it| it != owner).map(|it| (owner, it, database));
        self.cluster.databases().find_map(other).ok_or(Halt::Astray)
    }

    async fn price(&self, node: usize, sql: &str) {
        let least = self.known.get();
        self.through(node, async |client| {
            client.query(sql).await.map(|it| self.note_rate(field(&it, 0), least))
        })
        .await;
    }
}

/// Only the shared database's own writers may wait for a node that is sick.
pub async fn storm_of_rates(cluster: &Cluster) -> Step {
    let rates = Rates::begin(cluster).await?;
    let (stormed, ()) = join!(rates.read_during(storm::storm(cluster)), rates.keep_changing());
    rates.verdict().await.and(stormed)
}

/// What that node has priced, alone or in a payment, is stored long after the change could be.
pub async fn a_shared_database_changes_beside_a_slow_log(cluster: &Cluster) -> Step {
    let rates = Rates::begin(cluster).await?;
    let (owner, other, database) = rates.cast()?;
    let second = cluster.databases().find(|&it| it != database && cluster.owner(it) != Some(owner));
    let writes = Requests { node: Some(other), reads: Some(false), ..Requests::default() };
    for sql in [price(database), format!("{}; {}", price(second.ok_or(Halt::Astray)?), price(database))] {
        for _ in 0..2 {
            rates.price(other, &sql).await;
        }
        let _slow = cluster.bucket.impairments.add(writes.clone(), Effect::Delay(millis(450)));
        join!(rates.price(other, &sql), async {
            cluster.sleep(millis(5)).await;
            rates.change(owner).await
        });
    }
    rates.verdict().await
}

/// It is one of that database alone, which takes no decision.
pub async fn a_transaction_looks_a_rate_up_and_then_writes(cluster: &Cluster) -> Step {
    let rates = Rates::begin(cluster).await?;
    let (node, database) = rates.anywhere();
    let decisions = || cluster.bucket.census().get(&(Verb::Create, "/decision/")).copied();
    cluster.sleep(secs(1)).await;
    let before = decisions();
    let invoices = async |client: &mut Client| {
        for _ in 0..5 {
            client.query(&look_up(database)).await?;
            client.query(&price(database)).await?;
            client.query("COMMIT").await?;
        }
        Ok(())
    };
    rates.through(node, invoices).await.then_some(()).ok_or(Halt::Astray)?;
    if before.is_none() || decisions() != before {
        return Err(Halt::Wrong("a write that read a shared table went to the sequencer".into()));
    }
    rates.verdict().await
}

/// Its successor does not know who has a copy.
pub async fn a_shared_database_changes_after_its_owner_has_died(cluster: &Cluster) -> Step {
    let rates = Rates::begin(cluster).await?;
    let (owner, other, database) = rates.cast()?;
    cluster.kill(owner);
    cluster.expect(async || rates.change(other).await).await?;
    rates.price(other, &price(database)).await;
    rates.verdict().await
}

/// A copy is asked for meanwhile.
pub async fn a_change_to_a_shared_database_dies_with_its_owner(cluster: &Cluster) -> Step {
    let rates = Rates::begin(cluster).await?;
    let (owner, other, database) = rates.cast()?;
    let writes = Requests { node: Some(owner), reads: Some(false), ..Requests::default() };
    let _lost = cluster.bucket.impairments.add(writes, Effect::Lose);
    let meanwhile = async {
        cluster.sleep(millis(250)).await;
        let (sql, killing) = (price(database), async {
            cluster.sleep(millis(250)).await;
            cluster.kill(owner);
        });
        join!(rates.price(other, &sql), killing);
    };
    join!(rates.change(owner), meanwhile);
    cluster.expect(async || rates.change(other).await).await?;
    rates.verdict().await
}

/// It hears no recall, and can commit until its log is sealed.
pub async fn a_zombie_keeps_its_copy_of_a_shared_database(cluster: &Cluster) -> Step {
    let rates = Rates::begin(cluster).await?;
    let (owner, zombie, database) = rates.cast()?;
    let (log, sql) = (cluster.incarnation(zombie)?, price(database));
    let others = cluster.machines().filter(|&it| it != zombie);
    let seals =
        Vec::from_iter(others.map(|it| cluster.traps.stall(Point::before(Verb::Create, &log).by(it))));
    cluster.slow_clock(zombie);
    cluster.set_isolated(zombie, true);
    let _ignorance = cluster.dice.chance(0.5).then(|| cluster.make_zombie(zombie));
    let (_, insert) = rates.next_rate();
    let change = async {
        if rates.through(owner, async |client| client.query(&insert).await.map(drop)).await {
            rates.note_rate(1, 0);
        }
    };
    let meanwhile = async {
        for _ in 0..8 {
            cluster.sleep(millis(200)).await;
            rates.price(zombie, &sql).await;
        }
        drop(seals);
    };
    join!(change, meanwhile);
    rates.verdict().await
}

/// Its peers cannot recover its log, and it hears of nothing. The log is mended afterwards.
pub async fn a_zombie_with_a_damaged_log_keeps_its_copy_of_a_shared_database(cluster: &Cluster) -> Step {
    let rates = Rates::begin(cluster).await?;
    let (owner, zombie, database) = rates.cast()?;
    let points = format!("/truncation/{}/", cluster.incarnation(zombie)?);
    cluster.expect(async || !cluster.bucket.keys(&points).is_empty()).await?;
    let _no_more = cluster.traps.stall(Point::before(Verb::Create, &points).by(zombie));
    let mut client = cluster.log_in(zombie).await.map_err(|_| Halt::Astray)?;
    let join = format!("SELECT rate, (SELECT count(*) FROM {}.priced) FROM {RATE}", database_name(database));
    for _ in 0..2 {
        client.query(&join).await.map_err(|_| Halt::Astray)?;
    }
    cluster.sleep(secs(1)).await;
    let sound = Vec::from_iter(cluster.bucket.content().into_iter().filter(|(key, _)| key.contains(&points)));
    sound.iter().for_each(|(key, _)| cluster.bucket.plant(key));
    cluster.slow_clock(zombie);
    cluster.set_isolated(zombie, true);
    let _ignorance = cluster.make_zombie(zombie);
    let (rate, insert) = rates.next_rate();
    let change = async || rates.through(owner, async |client| client.query(&insert).await.map(drop)).await;
    let changed = cluster.expect(change).await;
    if let (Ok(()), Some(Ok(answers))) = (&changed, cluster.world.timeout(secs(2), client.query(&join)).await)
    {
        rates.note_rate(field(&answers, 0), rate);
    }
    sound.into_iter().for_each(|(key, body)| cluster.bucket.replace(&key, body));
    rates.wrong.take().map_or(changed, |problem| Err(Halt::Wrong(problem)))
}

/// The change's listing lacks that node, which goes on until its own next listing.
pub async fn a_node_with_a_copy_of_a_shared_database_loses_its_heartbeat(cluster: &Cluster) -> Step {
    let rates = Rates::begin(cluster).await?;
    let (owner, unlisted, database) = rates.cast()?;
    let _unaware =
        [Verb::List, Verb::Put].map(|verb| cluster.traps.stall(Point::before(verb, "nodes/").by(unlisted)));
    cluster.sleep(millis(300)).await;
    rates.price(unlisted, &price(database)).await;
    let heartbeat = format!("nodes/{}", cluster.incarnation(unlisted)?);
    cluster
        .bucket
        .keys(&heartbeat)
        .iter()
        .any(|key| cluster.bucket.lose(key))
        .then_some(())
        .ok_or(Halt::Astray)?;
    cluster.note_aimed_at(unlisted);
    let (rate, insert) = rates.next_rate();
    cluster
        .expect(async || rates.through(owner, async |client| client.query(&insert).await.map(drop)).await)
        .await?;
    rates.note_rate(rate, 0);
    rates.price(unlisted, &price(database)).await;
    rates.verdict().await
}

/// Between its two statements a row is priced, the rate changes, and its node gets the new copy.
pub async fn an_open_transaction_is_older_than_its_nodes_copy(cluster: &Cluster) -> Step {
    let rates = Rates::begin(cluster).await?;
    let (node, database) = rates.anywhere();
    let name = database_name(database);
    let audit = async |client: &mut Client| {
        client.query(&format!("BEGIN; SELECT 1 FROM {name}.accounts WHERE id = 0")).await?;
        rates.price(node, &price(database)).await;
        rates.change(node).await;
        rates.price(node, &price(database)).await;
        let sql = format!("SELECT rate, (SELECT count(*) FROM {name}.priced WHERE n < rate) FROM {RATE}");
        client.query(&sql).await.map(|it| rates.note_count(database, field(&it, 0), field(&it, 1)))
    };
    rates.through(node, audit).await.then_some(()).ok_or(Halt::Astray)?;
    rates.verdict().await
}
