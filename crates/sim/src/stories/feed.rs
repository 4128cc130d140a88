//! The change feed has every commit once, whole and in order, and nothing else, wherever its consumer resumes.
//!
//! Each consumer copies its databases as of its slot's first position, and applies the feed. Every write adds one to its row, so
//! a change that is missing or out of place does not fit. In the end each copy must equal its databases.

use std::{
    cell::Cell,
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use futures::{future::try_join_all, try_join};
use lab::{
    client::{Answer, Change, Consumer, Event, Failure, Login},
    history::{Outcome, database_name},
};
use sql::feed::Lsn;
use values::Zone;

use super::{Step, payments::Payment};
use crate::{
    Cluster, Halt, Point, Setup, Verb, aborts::storm_of_aborts, millis, past::skewed_storm, run::heal, secs,
};

const FLEET: &str = "postgres";
const TABLES: [&str; 4] = ["lists", "payments", "accounts", "entries"];
/// Twice what promise 5 allows.
const PATIENCE: Duration = secs(60);
/// The workload's own transactions have lower numbers.
const UNRECORDED: u64 = 1 << 40;

/// By database, table and key.
type Rows = BTreeMap<(String, String, Vec<String>), Vec<String>>;

pub fn keep_history(setup: &mut Setup) {
    setup.node.protocol.retention = secs(86_400);
}

fn wrong<T>(problem: String) -> Step<T> {
    Err(Halt::Wrong(problem))
}

fn is_passing(failure: &Failure) -> bool {
    matches!(failure.code(), None | Some("40001" | "40003" | "55006" | "57P01" | "57P03" | "57014"))
}

/// Tries one node after another. An earlier try may have done the work, and then the error has the code `if_done`.
async fn insist(cluster: &Cluster, database: &str, sql: &str, if_done: &str) -> Step<Vec<Answer>> {
    let gives_up_at = cluster.world.now() + cluster.setup.storm + PATIENCE;
    loop {
        let attempt = async {
            cluster.log_in_to(cluster.dice.within(cluster.machines()), database).await?.query(sql).await
        };
        match cluster.world.timeout(secs(10), attempt).await {
            Some(Ok(answers)) => return Ok(answers),
            Some(Err(failure)) if failure.code() == Some(if_done) => return Ok(Vec::new()),
            Some(Err(failure)) if !is_passing(&failure) => return wrong(format!("{sql} gave {failure}")),
            _ if cluster.world.now() > gives_up_at => return wrong(format!("{sql} never succeeded")),
            _ => cluster.sleep(millis(100)).await,
        }
    }
}

fn keyed(database: &str, table: &str, row: Vec<String>) -> ((String, String, Vec<String>), Vec<String>) {
    ((database.into(), table.into(), row[..if table == "entries" { 2 } else { 1 }].into()), row)
}

/// What a slot's databases held at a position.
async fn contents(cluster: &Cluster, scope: &str, position: u64) -> Step<Rows> {
    let as_of =
        format!("SET bucketbound.as_of = '{}'", Zone::UTC.spell_moment(Lsn(position).passed_stamp() as i64));
    let (mut databases, mut rows) = (vec![scope.to_owned()], Rows::new());
    if scope == FLEET {
        let listed = insist(cluster, FLEET, &format!("{as_of}; SELECT datname FROM pg_database"), "").await?;
        databases = listed[1]
            .rows
            .iter()
            .filter_map(|row| row.text(0))
            .filter(|name| *name != FLEET)
            .map(String::from)
            .collect();
    }
    for database in databases {
        let tables = if database.starts_with("born") { &TABLES[1..2] } else { &TABLES };
        let queries = String::from_iter(
            tables.iter().map(|table| format!("; SELECT t::text FROM {database}.{table} t")),
        );
        for (table, answer) in
            tables.iter().zip(&insist(cluster, FLEET, &(as_of.clone() + &queries), "").await?[1..])
        {
            let fields = |row: &str| {
                row.trim_matches(['(', ')']).split(',').map(|it| it.trim_matches('"').into()).collect()
            };
            rows.extend(
                answer
                    .rows
                    .iter()
                    .filter_map(|row| row.text(0))
                    .map(|row| keyed(&database, table, fields(row))),
            );
        }
    }
    Ok(rows)
}

/// One consumer's copy.
struct Replica<'a> {
    cluster: &'a Cluster,
    scope: &'a str,
    slot: String,
    /// The node that it stays with, until it is told where to stop.
    favourite: Option<usize>,
    rows: Rows,
    position: u64,
    /// The client's transaction that ended at each position.
    applied: BTreeMap<u64, u64>,
}

impl<'a> Replica<'a> {
    async fn begin(cluster: &'a Cluster, scope: &'a str) -> Step<Self> {
        loop {
            let slot = format!("slot_{}", cluster.dice.bits());
            let create =
                format!("SELECT lsn - '0/0' FROM pg_create_logical_replication_slot('{slot}', 'pgoutput')");
            if let Some(answer) = insist(cluster, scope, &create, "42710").await?.pop() {
                let position = answer.rows[0].integer(0).expect("it is a number") as u64;
                let rows = contents(cluster, scope, position).await?;
                return Ok(Self {
                    cluster,
                    scope,
                    slot,
                    favourite: None,
                    rows,
                    position,
                    applied: BTreeMap::new(),
                });
            }
        }
    }

    async fn follow(mut self, end: &Cell<Option<u64>>) -> Step {
        let cluster = self.cluster;
        while end.get().is_none_or(|end| self.position < end) {
            match self.consume(end).await? {
                Err(failure) if !is_passing(&failure) => {
                    return wrong(format!("the feed of {} gave {failure}", self.scope));
                }
                _ => cluster.sleep(cluster.dice.any_scale(millis(10), secs(1))).await,
            }
        }
        let rows = contents(cluster, self.scope, self.position).await?;
        if let Some(key) = rows.keys().chain(self.rows.keys()).find(|key| rows.get(key) != self.rows.get(key))
        {
            return wrong(format!(
                "{key:?} holds {:?}, and by the feed of {} {:?}",
                rows.get(key),
                self.scope,
                self.rows.get(key)
            ));
        }
        let fed = BTreeSet::from_iter(self.applied.values());
        if fed.len() < self.applied.len() {
            return wrong(format!("the feed of {} has a transaction in parts", self.scope));
        }
        cluster.workload.inspect(|history| {
            let failed = history.iter().find(|it| {
                fed.contains(&it.id) && !matches!(it.outcome, Outcome::Committed | Outcome::Unknown)
            });
            failed.map_or(Ok(()), |failed| wrong(format!("the feed has {failed:?}")))
        })
    }

    /// Stays with some node for a while. It says where it has got to, or leaves that to the slot.
    async fn consume(&mut self, end: &Cell<Option<u64>>) -> Step<Result<(), Failure>> {
        let Cluster { dice, world, .. } = self.cluster;
        let favourite = self.favourite.filter(|_| end.get().is_none());
        let Ok(stream) =
            self.cluster.connect(favourite.unwrap_or_else(|| dice.within(self.cluster.machines())))
        else {
            return Ok(Ok(()));
        };
        let (login, mut last) =
            (Login { database: self.scope.into(), ..Login::default() }, dice.pick(&[0, self.position]));
        let mut consumer =
            match world.timeout(secs(2), Consumer::start(stream, &login, &self.slot, "feed", last)).await {
                Some(Ok(consumer)) => consumer,
                failed => return Ok(failed.transpose().map(drop)),
            };
        let leaves_at = world.now()
            + if end.get().is_some() || favourite.is_some() {
                PATIENCE / 4
            } else {
                dice.any_scale(secs(1), secs(20))
            };
        while end.get().is_none_or(|end| self.position < end) {
            let position = match world.timeout(leaves_at - world.now(), consumer.next()).await {
                Some(Ok(Event::Reached(position))) => position,
                Some(Ok(Event::Transaction { end, .. })) if end <= last => {
                    return wrong(format!("{end:X} follows {last:X}"));
                }
                Some(Ok(Event::Transaction { changes, end, .. })) => {
                    self.apply(changes, end).map(|()| end)?
                }
                ended => return Ok(ended.transpose().map(drop)),
            };
            (last, self.position) = (last.max(position), self.position.max(position));
            if let Err(failure) = consumer.confirm(self.position).await {
                return Ok(Err(failure));
            }
        }
        Ok(Ok(()))
    }

    fn apply(&mut self, changes: Vec<Change>, end: u64) -> Step {
        let mut transactions = BTreeSet::new();
        for Change { table, kind, row, .. } in changes {
            let database = if self.scope == FLEET { &table.schema } else { self.scope };
            let (key, row) =
                keyed(database, &table.name, row.into_iter().map(Option::unwrap_or_default).collect());
            let write = row.last().and_then(|writes| writes.split_whitespace().last()).unwrap_or_default();
            transactions.insert(write.parse::<u64>().unwrap_or(0) / 100);
            if end <= self.position {
                continue;
            }
            let version = |row: &[String]| row[2].parse::<u64>().unwrap_or(0);
            let fits = match (self.rows.get(&key), &*table.name) {
                (None, _) => kind == 'I',
                (Some(old), "lists") => kind == 'U' && row[1] == format!("{}{write} ", old[1]),
                (Some(old), "accounts") => kind == 'U' && version(&row) == version(old) + 1,
                (Some(_), _) => false,
            };
            if !fits {
                return wrong(format!(
                    "in the feed of {}, {kind} {row:?} follows {:?} in {key:?}",
                    self.scope,
                    self.rows.get(&key)
                ));
            }
            self.rows.insert(key, row);
        }
        match Vec::from_iter(transactions)[..] {
            [only] if end > self.position => _ = self.applied.insert(end, only),
            [only] if self.applied.get(&end) == Some(&only) => {}
            ref found => {
                return wrong(format!(
                    "at {end:X} the feed has {found:?}, and had {:?}",
                    self.applied.get(&end)
                ));
            }
        }
        Ok(())
    }
}

async fn publish(cluster: &Cluster) -> Step {
    let create = format!("CREATE PUBLICATION feed FOR TABLE {}", TABLES.join(", "));
    insist(cluster, &database_name(0), &create, "42710").await?;
    insist(cluster, FLEET, &format!("{create} WITH (databases = '*')"), "42710").await.map(drop)
}

fn revive(cluster: &Cluster) {
    heal(cluster);
    if cluster.alive().is_empty() {
        cluster.start(0);
    }
}

/// Gives the consumers a while to reach the present.
async fn call_time(cluster: &Cluster, end: &Cell<Option<u64>>) -> Step {
    cluster.workload.stop().await;
    let present = insist(cluster, FLEET, "SELECT pg_current_wal_lsn() - '0/0'", "").await?;
    end.set(present[0].rows[0].integer(0).map(|position| position as u64));
    cluster.sleep(PATIENCE).await;
    wrong("a consumer has not caught up".into())
}

/// The fleet and database 0 each have a consumer, which begins before the trouble or during it. Databases are born throughout.
async fn feed_through(cluster: &Cluster, trouble: impl Future<Output = Step>) -> Step {
    let (dice, merchant, end, is_over) = (&cluster.dice, database_name(0), Cell::new(None), Cell::new(false));
    publish(cluster).await?;
    let mut early = Vec::new();
    for scope in [FLEET, &merchant] {
        early
            .push((scope, if dice.chance(0.7) { Some(Replica::begin(cluster, scope).await?) } else { None }));
    }
    let consumers = try_join_all(early.into_iter().map(async |(scope, replica)| match replica {
        Some(replica) => replica.follow(&end).await,
        None => {
            cluster.sleep(dice.up_to(cluster.setup.storm / 2)).await;
            Replica::begin(cluster, scope).await?.follow(&end).await
        }
    }));
    let births = async {
        for number in (0..8).take_while(|_| !is_over.get()) {
            let birth = format!(
                "CREATE DATABASE born{number}; CREATE TABLE born{number}.payments AS SELECT 1 AS id, {} AS written_by",
                (UNRECORDED + number) * 100
            );
            insist(cluster, FLEET, &birth, "42P04").await?;
            cluster.sleep(dice.up_to(cluster.setup.storm / 4)).await;
        }
        Ok(())
    };
    let story = async {
        try_join!(async { trouble.await.map(|()| is_over.set(true)).map(|()| revive(cluster)) }, births)?;
        call_time(cluster, &end).await
    };
    first_of(consumers, story).await
}

async fn first_of<T>(consumers: impl Future<Output = Step<T>>, story: impl Future<Output = Step>) -> Step {
    tokio::select! {
        biased;
        followed = consumers => followed.map(drop),
        failed = story => failed,
    }
}

pub async fn a_storm_is_fed(cluster: &Cluster) -> Step {
    feed_through(cluster, skewed_storm(cluster)).await
}

pub use a_storm_is_fed as a_storm_of_large_transactions_is_fed;

/// A prepare may then be on its way for longer than a window takes to read.
pub async fn aborts_and_late_prepares_are_fed(cluster: &Cluster) -> Step {
    feed_through(cluster, storm_of_aborts(cluster)).await
}

/// The old owner of database 0 does not know that it has been replaced, and goes on answering its own consumer.
pub async fn a_zombie_is_asked_for_its_changes(cluster: &Cluster) -> Step {
    let trouble = async {
        cluster.warm_up().await;
        let _ignorance = cluster.make_zombie(cluster.cast()?[0]);
        cluster.sleep(secs(4)).await;
        Ok(())
    };
    feed_through(cluster, trouble).await
}

/// Its first write ran before any node captured, and its overlay lacks that row.
pub async fn a_transaction_is_open_when_the_first_slot_is_made(cluster: &Cluster) -> Step {
    publish(cluster).await?;
    let write = |step| format!("INSERT INTO born.payments VALUES ({step}, {})", UNRECORDED * 100 + step);
    insist(
        cluster,
        FLEET,
        "CREATE DATABASE born; CREATE TABLE born.payments (id bigint PRIMARY KEY, written_by bigint)",
        "42P04",
    )
    .await?;
    let mut client = cluster.log_in(0).await.map_err(|_| Halt::Astray)?;
    client.query(&format!("BEGIN; {}", write(1))).await.map_err(|_| Halt::Astray)?;
    let (replica, end) = (Replica::begin(cluster, FLEET).await?, Cell::new(None));
    for statement in [&write(2), "COMMIT"] {
        client.query(statement).await.or_else(|failure| wrong(format!("{statement} gave {failure}")))?;
    }
    first_of(replica.follow(&end), call_time(cluster, &end)).await
}

/// A window is read while a prepare is on its way to a database that has not changed for a while.
pub async fn a_prepare_is_late_for_an_idle_database(cluster: &Cluster) -> Step {
    publish(cluster).await?;
    let payment @ Payment { coordinator, participant, .. } = Payment::cast(cluster)?;
    let (mut replica, end) = (Replica::begin(cluster, FLEET).await?, Cell::new(None));
    replica.favourite = cluster.machines().find(|node| ![coordinator, participant].contains(node));
    let story = async {
        for _ in 0..8 {
            cluster.sleep(secs(2) + cluster.dice.up_to(secs(1))).await;
            let delay_the_prepare = async {
                cluster.wires.set_cut(coordinator, participant, true);
                cluster.process(participant, |process| process.resume());
                cluster.sleep(millis(300) + cluster.dice.up_to(millis(500))).await;
                cluster.wires.set_cut(coordinator, participant, false);
            };
            payment.send_as_far_as_the_lock(cluster, delay_the_prepare).await?;
        }
        call_time(cluster, &end).await
    };
    first_of(replica.follow(&end), story).await
}

pub fn prepare_loner(setup: &mut Setup) {
    super::watched_trio(setup);
    (setup.running, setup.shape.nodes) = (1, 2);
}

/// The replaced owner has had nothing to write, so it has not met its seals. The only node that knew of them has died.
pub async fn an_idle_zombie_is_asked_for_its_changes(cluster: &Cluster) -> Step {
    publish(cluster).await?;
    let (zombie, successor) = (0, 1);
    let (mut replica, end) = (Replica::begin(cluster, FLEET).await?, Cell::new(None));
    replica.favourite = Some(zombie);
    let story = async {
        cluster.sleep(secs(1) + cluster.dice.up_to(secs(1))).await;
        let mark = format!("nodes/{}-gone", cluster.incarnation(zombie)?);
        let news = cluster.traps.stall(Point::before(Verb::Put, mark).by(successor));
        let ignorance = cluster.make_zombie(zombie);
        cluster.join(successor).await;
        cluster.commit(successor).await?;
        cluster.kill(successor);
        drop(ignorance);
        cluster.wake(zombie);
        cluster.sleep(secs(8)).await;
        drop(news);
        call_time(cluster, &end).await
    };
    first_of(replica.follow(&end), story).await
}
