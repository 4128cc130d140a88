//! Once a moment has been read, it reads the same for ever. Each story has a node whose clock is seconds ahead of the
//! others', so that they would write below a moment that it has read, unless some rule stops them.

use std::{cell::Cell, future::pending, time::Duration};

use futures::{
    future::{select_ok, try_join_all},
    join, try_join,
};
use lab::{
    client::{Answer, Failure},
    history::database_name,
};
use values::Zone;

use super::{
    Step, loner_and_spare,
    reads::{ROUND_TRIP, steady_trio},
    trio, trio_of_owners,
};
use crate::{Cluster, Halt, Point, Setup, Verb, millis, secs};

/// Within what a node believes of its wall clock.
const LEAD: Duration = secs(5);

pub fn prepare(setup: &mut Setup) {
    trio_of_owners(setup);
    setup.node.protocol.compact_every = millis(300);
    setup.node.protocol.retention = secs(3600);
}

pub fn prepare_handover(setup: &mut Setup) {
    loner_and_spare(setup);
    setup.node.protocol.retention = secs(3600);
}

pub fn prepare_expiry(setup: &mut Setup) {
    trio(setup);
    setup.node.protocol.retention = secs(3600);
}

pub fn prepare_to_count(setup: &mut Setup) {
    steady_trio(setup);
    setup.node.protocol.retention = secs(3600);
}

pub(super) fn table(database: u32) -> String {
    format!("{}.moments", database_name(database))
}

pub(super) fn add(database: u32, amount: i64) -> String {
    format!("UPDATE {} SET n = n + {amount};", table(database))
}

pub(super) fn check(holds: bool, problem: impl FnOnce() -> String) -> Step {
    if holds { Ok(()) } else { Err(Halt::Wrong(problem())) }
}

impl Cluster {
    pub(super) async fn sql(&self, node: usize, sql: &str) -> Result<Vec<Answer>, Failure> {
        self.log_in(node).await?.query(sql).await
    }

    /// Retries until it commits, so it may commit twice.
    pub(super) async fn commit_sql(&self, node: usize, sql: &str) -> Step {
        self.expect(async || self.sql(node, sql).await.is_ok()).await
    }

    /// Gives each database a counter.
    pub(super) async fn create_counters(&self) -> Step {
        let create = |database| format!("CREATE TABLE {} AS SELECT 0::bigint AS n;", table(database));
        self.commit_sql(0, &String::from_iter(self.databases().map(create))).await
    }

    pub(super) async fn now_at(&self, node: usize) -> Step<String> {
        let answers = self.sql(node, "SELECT now()").await.map_err(|_| Halt::Astray)?;
        Ok(answers[0].rows[0].text(0).expect("it is not null").into())
    }

    async fn insist_on_now(&self, node: usize) -> Step<String> {
        let mut told = Err(Halt::Astray);
        let is_told = async || {
            told = self.now_at(node).await;
            told.is_ok()
        };
        check(self.until(secs(30), is_told).await, || "nobody told the time for 30 s".into())?;
        told
    }

    pub(super) async fn counter_at(&self, node: usize, moment: &str, database: u32) -> Result<i64, Failure> {
        let read = format!("SET bucketbound.as_of = '{moment}'; SELECT n FROM {}", table(database));
        Ok(self.sql(node, &read).await?[1].rows[0].integer(0).expect("it is a number"))
    }

    /// Reads a moment again, and fails unless the answer is what it was. It may be slow to come, but never refused.
    async fn reread(&self, node: usize, moment: &str, database: u32, before: i64) -> Step {
        let mut result = Err(Failure::NeverSent(String::new()));
        self.expect(async || {
            result = self.counter_at(node, moment, database).await;
            result.as_ref().err().is_none_or(|failure| failure.code().is_some_and(|code| code != "40001"))
        })
        .await?;
        check(result.as_ref().ok() == Some(&before), || format!("{moment} held {before}, and now {result:?}"))
    }

    pub(super) fn set_ahead(&self, node: usize, by: Duration) {
        self.process(node, |process| process.jump_clocks(Duration::ZERO, by.as_micros() as i64));
    }

    /// Sets a node's clock ahead, and returns a moment that only it has reached.
    fn race_ahead(&self, node: usize) -> String {
        self.set_ahead(node, LEAD);
        Zone::UTC.spell_moment(self.world.wall_micros() + (LEAD - secs(1)).as_micros() as i64)
    }

    /// Kills a node that is cut off. Its peers notice at once, and never hear what it had sent them.
    fn kill_unheard(&self, node: usize) {
        self.denounce(node);
        self.kill(node);
        self.set_isolated(node, false);
    }

    /// A database that another node owns than database 0.
    fn far_database(&self) -> Step<(u32, usize)> {
        let owners = self.databases().filter_map(|database| Some((database, self.owner(database)?)));
        owners.into_iter().find(|&(_, owner)| Some(owner) != self.owner(0)).ok_or(Halt::Astray)
    }
}

/// Only the owner's log knows of the moment. Under some seeds it has been truncated since.
pub async fn a_moment_outlives_the_node_that_read_it(cluster: &Cluster) -> Step {
    cluster.create_counters().await?;
    let [owner, peer, _] = cluster.cast()?;
    cluster.sleep(secs(1)).await;
    cluster.set_isolated(owner, true);
    let moment = cluster.race_ahead(owner);
    let before = cluster.counter_at(owner, &moment, 0).await.map_err(|_| Halt::Astray)?;
    cluster.sleep(cluster.dice.pick(&[Duration::ZERO, secs(1)])).await;
    cluster.kill_unheard(owner);
    // To the others it is still the future, but they must not say so.
    if cluster.dice.chance(0.3) {
        cluster.reread(peer, &moment, 0, before).await?;
    }
    cluster.commit_sql(peer, &add(0, 1)).await?;
    cluster.sleep(LEAD).await;
    cluster.reread(peer, &moment, 0, before).await
}

/// A GET would leave the moment in no log.
pub async fn a_moment_is_read_where_gets_confirm(cluster: &Cluster) -> Step {
    cluster.await_checks(cluster.cast()?[0]).await?;
    a_moment_outlives_the_node_that_read_it(cluster).await
}

/// The taker hears nothing from the giver after the moment is read, and needs nothing from its log.
pub async fn a_moment_is_read_just_before_a_handover(cluster: &Cluster) -> Step {
    let (giver, taker) = (0, 1);
    cluster.create_counters().await?;
    let asked_to_take = cluster.traps.stall(Point::before(Verb::Create, "/log/").by(taker));
    cluster.join(taker).await;
    cluster
        .commit_sql(giver, &String::from_iter(cluster.databases().map(|database| add(database, 1))))
        .await?;
    cluster.reach(&asked_to_take).await?;
    cluster.wires.set_cut(giver, taker, true);
    let moment = cluster.race_ahead(giver);
    let read = cluster.databases().map(|database| cluster.counter_at(giver, &moment, database));
    let before = try_join_all(read).await.map_err(|_| Halt::Astray)?;
    let handed_over = cluster.traps.freeze(Point::after(Verb::Create, "/lease/").by(giver));
    drop(asked_to_take);
    cluster.reach(&handed_over).await?;

    let recovery = cluster.traps.stall(Point::before(Verb::List, "/truncation/").by(taker));
    cluster.kill_unheard(giver);
    let write = async |database| cluster.commit_sql(taker, &add(database, 1)).await;
    let lift = async move {
        cluster.sleep(secs(1)).await;
        drop(recovery);
    };
    join!(try_join_all(cluster.databases().map(write)), lift).0?;
    cluster.sleep(LEAD).await;
    for (database, before) in cluster.databases().zip(before) {
        cluster.reread(taker, &moment, database, before).await?;
    }
    Ok(())
}

/// The name has no owner, so no log knows of the moment.
pub async fn a_database_is_created_after_its_absence_was_read(cluster: &Cluster) -> Step {
    let [reader, creator, _] = cluster.cast()?;
    cluster.sleep(secs(1)).await;
    cluster.set_isolated(reader, true);
    let moment = cluster.race_ahead(reader);
    let is_absent = async |node, name: &str| {
        let read = cluster.sql(node, &format!("SET bucketbound.as_of = '{moment}'; TABLE {name}.t")).await;
        match read.as_ref().map_err(Failure::code) {
            Err(Some("3D000" | "42P01")) => Ok(true),
            Ok(_) => Ok(false),
            Err(_) => Err(Halt::Astray),
        }
    };
    // The reader can ask only about a name that hashes to itself.
    let mut name = String::new();
    cluster
        .expect(async || {
            name = format!("x{:x}", cluster.dice.bits());
            is_absent(reader, &name).await.is_ok()
        })
        .await?;
    cluster.kill_unheard(reader);
    cluster.commit_sql(creator, &format!("CREATE DATABASE {name}; CREATE TABLE {name}.t (n bigint)")).await?;
    cluster.sleep(LEAD).await;
    check(is_absent(creator, &name).await?, || format!("{name} has appeared in a past that was read"))
}

/// The payment's prepare is durable in the database that is read, and never will be in the other.
pub async fn a_moment_is_read_before_a_payment_aborts(cluster: &Cluster) -> Step {
    cluster.create_counters().await?;
    let ([owner, ..], (far, far_owner)) = (cluster.cast()?, cluster.far_database()?);
    let (stuck, payment) = (Point::before(Verb::Create, "/log/").by(far_owner), add(0, 1) + &add(far, -1));
    let stuck = cluster.traps.stall(stuck);
    let read = async {
        cluster.reach(&stuck).await?;
        cluster.sleep(millis(200)).await;
        let moment = cluster.now_at(owner).await?;
        Ok((cluster.counter_at(owner, &moment, 0).await.map_err(|_| Halt::Astray)?, moment))
    };
    let (before, moment) = join!(cluster.sql(owner, &payment), read).1?;
    drop(stuck);
    cluster.reread(owner, &moment, 0, before).await
}

/// The very latest moments are read while payments are on their way, over slow links, and clocks keep leaping.
pub async fn moments_are_read_while_payments_cross(cluster: &Cluster) -> Step {
    cluster.create_counters().await?;
    let (far, far_owner) = cluster.far_database()?;
    cluster.wires.set_lag(far_owner, cluster.dice.any_scale(millis(1), millis(30)));
    let (any_node, is_over) = (|| cluster.dice.within(cluster.machines()), Cell::new(false));
    let pay = async || {
        for _ in 0..8 {
            cluster.set_ahead(any_node(), cluster.dice.up_to(millis(500)));
            let _ = cluster.sql(any_node(), &(add(0, 1) + &add(far, -1))).await;
        }
        is_over.set(true);
        Ok(())
    };
    let watch = async |database: u32| {
        let mut seen = Vec::new();
        while !is_over.get() {
            // 'now' is this node's own clock, which no peer is told.
            let node = cluster.owner(database).ok_or(Halt::Astray)?;
            let read =
                format!("SET bucketbound.as_of = 'now'; SHOW bucketbound.as_of; TABLE {}", table(database));
            if let Ok(answers) = cluster.sql(node, &read).await {
                let moment = answers[1].rows[0].text(0).expect("it is set").to_owned();
                seen.push((moment, database, answers[2].rows[0].integer(0).expect("it is a number")));
            }
            cluster.sleep(cluster.dice.up_to(millis(20))).await;
        }
        Ok(seen)
    };
    let (_, seen) = try_join!(try_join_all([pay(), pay()]), try_join_all([0, 0, far, far].map(watch)))?;
    for (moment, database, balance) in seen.into_iter().flatten() {
        cluster.reread(any_node(), &moment, database, balance).await?;
        cluster.reread(any_node(), &moment, far - database, -balance).await?;
    }
    Ok(())
}

/// A pool sends each statement to another node, whose clock has just leapt ahead of all the others'.
pub async fn now_divides_the_writes_of_a_pool(cluster: &Cluster) -> Step {
    cluster.create_counters().await?;
    let ([owner, ..], mut leads) = (cluster.cast()?, [Duration::ZERO; 3]);
    let mut overtake = |node: usize| {
        let lead = *leads.iter().max().expect("there are three") + millis(700);
        cluster.set_ahead(node, lead - std::mem::replace(&mut leads[node], lead));
    };
    let any_node = || cluster.dice.within(cluster.machines());
    let write = async || cluster.sql(any_node(), &add(0, 1)).await.map_err(|_| Halt::Astray);
    for round in 0..4 {
        let teller = any_node();
        overtake(if cluster.dice.chance(0.5) { owner } else { teller });
        write().await?;
        let ask = cluster.dice.pick(&["SELECT now()", "BEGIN; SELECT current_timestamp"]);
        let answers = cluster.sql(teller, ask).await.map_err(|_| Halt::Astray)?;
        write().await?;
        let moment = answers[answers.len() - 1].rows[0].text(0).expect("it is not null");
        cluster.reread(any_node(), moment, 0, 2 * round + 1).await?;
    }
    Ok(())
}

/// Its peers have not heard of its last commit, which is ahead of their clocks. It is killed, or stays cut off.
pub async fn the_time_is_asked_as_the_fastest_node_fails(cluster: &Cluster) -> Step {
    cluster.create_counters().await?;
    let [owner, peer, _] = cluster.cast()?;
    cluster.sleep(secs(1)).await;
    cluster.set_isolated(owner, true);
    cluster.set_ahead(owner, LEAD);
    cluster.sql(owner, &add(0, 1)).await.map_err(|_| Halt::Astray)?;
    if cluster.dice.chance(0.5) {
        cluster.kill_unheard(owner);
    }
    cluster.reread(peer, &cluster.insist_on_now(peer).await?, 0, 1).await
}

/// The node comes back on standby, and need not be asked. Once it has served again, it must be.
pub async fn the_time_is_told_without_a_node_that_is_cut_off(cluster: &Cluster) -> Step {
    cluster.create_counters().await?;
    let [outcast, teller, third] = cluster.cast()?;
    cluster.set_isolated(outcast, true);
    for _ in 0..16 {
        let is_told = cluster.until(secs(3), async || cluster.now_at(teller).await.is_ok()).await;
        check(is_told, || "nobody told the time for 3 s".into())?;
        cluster.sleep(millis(200)).await;
    }
    cluster.set_isolated(outcast, false);
    let is_back = async || cluster.serves(third, 0).await && cluster.owner(0) == Some(outcast);
    cluster.until(secs(20), is_back).await.then_some(()).ok_or(Halt::Astray)?;

    cluster.set_isolated(outcast, true);
    cluster.set_ahead(outcast, LEAD);
    cluster.sql(outcast, &add(0, 1)).await.map_err(|_| Halt::Astray)?;
    cluster.reread(teller, &cluster.insist_on_now(teller).await?, 0, 1).await
}

/// The new node commits ahead of the old one's clock, and the old one may not yet have listed its heartbeat.
pub async fn the_time_is_asked_as_a_fast_node_joins_unheard(cluster: &Cluster) -> Step {
    ask_the_time_beside_a_newcomer(cluster, pending()).await
}

/// The same, but the network heals while the question is open, so it gets an answer.
pub async fn a_fast_node_is_first_heard_while_the_time_is_asked(cluster: &Cluster) -> Step {
    let heal = async {
        cluster.sleep(millis(100)).await;
        cluster.bucket.set_reachable(0, true);
        cluster.set_isolated(1, false);
        pending().await
    };
    ask_the_time_beside_a_newcomer(cluster, heal).await
}

async fn ask_the_time_beside_a_newcomer(cluster: &Cluster, meanwhile: impl Future<Output = Step>) -> Step {
    let mut session = cluster.log_in(0).await.map_err(|_| Halt::Astray)?;
    cluster.sleep(cluster.dice.pick(&[0, 300, 600, 900, 1200].map(millis))).await;
    cluster.bucket.set_reachable(0, cluster.dice.chance(0.5));
    cluster.set_isolated(1, true);
    cluster.join(1).await;
    cluster.set_ahead(1, LEAD);
    let before = cluster.world.wall_micros() + LEAD.as_micros() as i64;
    // Only a name whose home is the new node can be created.
    let create = async |number| cluster.sql(1, &format!("CREATE DATABASE new{number}")).await;
    select_ok((0..8).map(|number| Box::pin(create(number)))).await.map_err(|_| Halt::Astray)?;
    let told = tokio::select! {
        biased;
        told = session.query("SELECT now()") => told,
        ended = meanwhile => return ended,
    };
    if let Ok(answers) = told {
        let told = answers[0].rows[0].text(0).expect("it is not null");
        check(*told > *Zone::UTC.spell_moment(before), || format!("{told} lacks the new database"))?;
    }
    cluster.bucket.set_reachable(0, true);
    cluster.set_isolated(1, false);
    Ok(())
}

/// Every node that has heard of the moment dies, and their successor's clock is behind it. Under some seeds that one
/// dies too, once it has collected all that they left.
pub async fn now_outlives_every_node(cluster: &Cluster) -> Step {
    cluster.create_counters().await?;
    cluster.sleep(secs(1)).await;
    cluster.set_ahead(0, LEAD);
    try_join_all(cluster.machines().map(|node| cluster.now_at(node))).await?;
    let moment = cluster.now_at(cluster.dice.within(cluster.machines())).await?;
    for _ in 0..cluster.dice.pick(&[1, 2]) {
        cluster.sleep(cluster.dice.any_scale(millis(1), secs(2))).await;
        cluster.machines().for_each(|node| cluster.kill(node));
        cluster.join(0).await;
    }
    cluster.commit_sql(0, &add(0, 1)).await?;
    cluster.reread(0, &moment, 0, 0).await?;
    cluster.now_at(0).await?;
    let marks = || cluster.bucket.keys("nodes/-time-");
    check(cluster.until(secs(1), async || marks().len() == 1).await, || format!("{:?} are left", marks()))
}

/// The new node's first listing comes before the mark, and its next is slow. The old node dies before the two have spoken.
pub async fn a_node_joins_as_the_time_is_marked(cluster: &Cluster) -> Step {
    cluster.create_counters().await?;
    cluster.sleep(cluster.dice.up_to(secs(2))).await;
    cluster.set_isolated(0, true);
    cluster.set_ahead(0, LEAD);
    let mark = cluster.traps.stall(Point::before(Verb::Put, "nodes/-time-"));
    let join = async {
        cluster.reach(&mark).await?;
        cluster.start(1);
        cluster.sleep(millis(200)).await;
        drop(mark);
        Ok(cluster.traps.stall(Point::before(Verb::List, "nodes/").by(1)))
    };
    let (told, joined) = join!(cluster.now_at(0), join);
    cluster.kill_unheard(0);
    let listings = joined?;
    cluster.commit_sql(1, &add(0, 1)).await?;
    drop(listings);
    let Ok(moment) = told else { return Ok(()) };
    cluster.reread(1, &moment, 0, 0).await
}

/// Its clock has stopped, so any time that it told would lack what the others have committed since.
pub async fn a_node_is_cut_off_from_everything(cluster: &Cluster) -> Step {
    let mut session = cluster.log_in(0).await.map_err(|_| Halt::Astray)?;
    cluster.set_isolated(0, true);
    cluster.bucket.set_reachable(0, false);
    cluster.sleep(secs(20)).await;
    let told = session.query("SELECT now()").await;
    check(told.is_err(), || format!("it told the time: {told:?}"))?;
    let refusal = cluster.log_in(0).await.err();
    let code = refusal.as_ref().and_then(Failure::code);
    check(code == Some("57P03"), || format!("a login ended with {refusal:?}"))
}

/// Its commits must not bear next year's date, and nor must everyone else's from then on.
pub async fn a_clock_is_a_year_ahead(cluster: &Cluster) -> Step {
    cluster.create_counters().await?;
    let [owner, peer, _] = cluster.cast()?;
    cluster.set_ahead(owner, secs(365 * 86_400));
    cluster.sql(peer, &add(0, 1)).await.map_err(|_| Halt::Astray)?;
    cluster.sleep(secs(13)).await;
    cluster.reread(peer, &Zone::UTC.spell_moment(cluster.world.wall_micros()), 0, 1).await
}

/// The reader has chosen its snapshot, and is fetching from it when the horizon passes.
pub async fn a_moment_expires_under_its_reader(cluster: &Cluster) -> Step {
    cluster.create_counters().await?;
    let write = async || {
        cluster.commit_sql(0, &add(0, 1)).await?;
        cluster.sleep(secs(1)).await;
        Ok(())
    };
    write().await?;
    let moment = cluster.now_at(0).await?;
    let before = cluster.counter_at(0, &moment, 0).await.map_err(|_| Halt::Astray)?;
    for _ in 0..3 {
        write().await?;
    }
    let fetch = cluster.traps.stall_one_key(Point::before(Verb::Get, "/d0/"));
    let expire = async {
        cluster.reach(&fetch).await?;
        let owner = cluster.owner(0).ok_or(Halt::Astray)?;
        cluster.commit_sql(owner, "ALTER SYSTEM SET bucketbound.retention = 0").await?;
        cluster.expect(async || cluster.bucket.keys("/d0/image/").len() <= 2).await?;
        drop(fetch);
        Ok(())
    };
    let (read, expired) = join!(cluster.counter_at(0, &moment, 0), expire);
    let is_right = match &read {
        Ok(counter) => *counter == before,
        Err(failure) => matches!(failure.code(), Some("22023" | "40001")),
    };
    check(is_right, || format!("a moment that expired gave {read:?}")).and(expired)
}

/// Telling the time takes a mark and a listing. After that, only the first read of a moment that no log has passed
/// waits for the bucket, and nothing is written for the rest.
pub async fn the_past_waits_as_seldom_as_it_can(cluster: &Cluster) -> Step {
    cluster.create_counters().await?;
    let node = cluster.dice.within(cluster.machines());
    let waits = async |sql: &str| {
        let began = cluster.world.now();
        cluster.sql(node, sql).await.map_err(|failure| Halt::Wrong(format!("{failure}, in: {sql}")))?;
        Ok((cluster.world.now() - began).div_duration_f64(ROUND_TRIP) as u32)
    };
    let set = format!("SET bucketbound.as_of = '{}';", cluster.now_at(node).await?);
    let read = format!("{set} TABLE {0}; TABLE {0}", table(0));
    // The time, the retention record, the first read and the second, and one after the database has changed.
    let mut counts =
        vec![waits("SELECT now()").await?, waits(&set).await?, waits(&read).await?, waits(&read).await?];
    cluster.commit_sql(node, &add(0, 1)).await?;
    counts.push(waits(&read).await?);
    check(counts == [2, 1, 1, 0, 0], || format!("they waited {counts:?} times"))
}
