//! Who may hold a shard's lock, and for how long: slow work that wins or loses its race, and waits in a circle.

use std::{cell::Cell, time::Duration};

use futures::{
    future::{join_all, try_join_all},
    join,
};
use lab::{client::Failure, history::database_name};

use super::{
    Step,
    tenants::{ENDLESS, SLOW_ONE, create_tables},
};
use crate::{Cluster, Halt, Point, Verb, millis, secs};

/// A write to a database whose lock is free takes less than this.
const PROMPT: Duration = millis(400);

/// Not even its own database waits for it, whether it comes alone or in a payment.
pub async fn an_endless_write_takes_no_lock(cluster: &Cluster) -> Step {
    let ([owner, ..], [ours, other]) = (cluster.cast()?, create_tables(cluster).await?);
    let beside = cluster.dice.pick(&["", &format!("INSERT INTO {other} VALUES (1)")]).to_owned();
    set_long_work(cluster, owner, ENDLESS);
    let write = format!("INSERT INTO {ours} VALUES ({SLOW_ONE}); {beside}");
    let writes = try_join_all([&ours, &other].map(|table| keep_writing(cluster, table, secs(2))));
    let served = while_running(cluster, &write, async { writes.await.map(drop) }).await;
    set_long_work(cluster, owner, Duration::ZERO);
    served
}

/// Nothing moves the tip, so the write runs only once. A second run would never end.
pub async fn a_slow_write_adopts_its_rehearsal(cluster: &Cluster) -> Step {
    let ([owner, ..], [ours, other]) = (cluster.cast()?, create_tables(cluster).await?);
    let beside = cluster.dice.pick(&["", &format!("INSERT INTO {other} VALUES (1)")]).to_owned();
    set_long_work(cluster, owner, secs(2));
    let write = format!("INSERT INTO {ours} VALUES ({SLOW_ONE}); {beside}");
    let spoil = async {
        cluster.sleep(secs(1)).await;
        set_long_work(cluster, owner, ENDLESS);
    };
    let (written, ()) = join!(cluster.world.timeout(secs(3), send(cluster, &write)), spoil);
    set_long_work(cluster, owner, Duration::ZERO);
    written.and_then(Result::ok).ok_or(Halt::Wrong("a write that won its race ran again".into()))
}

/// A payment's slow part loses its race, and its second run is endless. The other database must not notice.
pub async fn a_leader_holds_no_other_lock(cluster: &Cluster) -> Step {
    let (mut tables, slow) = (create_tables(cluster).await?, cluster.dice.pick(&[0, 1]));
    tables.swap(0, slow as usize);
    let (owner, [ours, other]) = (cluster.owner(slow).ok_or(Halt::Astray)?, tables);
    set_long_work(cluster, owner, secs(1));
    let payment = format!("INSERT INTO {other} VALUES (1); INSERT INTO {ours} VALUES ({SLOW_ONE})");
    let meanwhile = async {
        keep_writing(cluster, &ours, millis(500)).await?;
        set_long_work(cluster, owner, ENDLESS);
        // Payments that cannot have the slow database's lock must not keep the other's either.
        let blocked = format!("INSERT INTO {other} VALUES (2); INSERT INTO {ours} VALUES (2)");
        let pay = async |number| {
            cluster.sleep(millis(200) * number).await;
            send(cluster, &blocked).await
        };
        join!(keep_writing(cluster, &other, secs(4)), join_all((0..10).map(pay))).0
    };
    let served = while_running(cluster, &payment, meanwhile).await;
    set_long_work(cluster, owner, Duration::ZERO);
    served
}

/// By the time that a write has lost its race, reports have taken all of its tenant's threads.
pub async fn a_write_waits_for_a_thread_without_its_lock(cluster: &Cluster) -> Step {
    let ([owner, ..], [table, _]) = (cluster.cast()?, create_tables(cluster).await?);
    set_long_work(cluster, owner, secs(1));
    let meanwhile = async {
        keep_writing(cluster, &table, millis(300)).await?;
        set_long_work(cluster, owner, secs(5));
        let report = format!("SELECT count(*) + {SLOW_ONE} FROM {table}");
        let reports = join_all((0..2).map(|_| send(cluster, &report)));
        join!(keep_writing(cluster, &table, secs(3)), reports).0
    };
    let write = format!("INSERT INTO {table} VALUES ({SLOW_ONE})");
    let (written, served) = join!(send(cluster, &write), meanwhile);
    set_long_work(cluster, owner, Duration::ZERO);
    served.and(written.map_err(|failure| Halt::Wrong(format!("the write ended with {failure}"))))
}

/// Payments among a few busy databases, some with slow parts that lead, so that locks are taken in every order.
/// There is no fault, so none may be refused.
pub async fn payments_in_every_order_are_never_refused(cluster: &Cluster) -> Step {
    for database in cluster.databases() {
        send(cluster, &format!("CREATE TABLE d{database}.paid (n BIGINT)"))
            .await
            .map_err(|_| Halt::Astray)?;
    }
    let (ends, paid) = (cluster.world.now() + secs(5), Cell::new(0));
    let pay = async |_| {
        while cluster.world.now() < ends {
            let leg = |_| {
                let value = if cluster.dice.chance(0.05) { SLOW_ONE } else { "1" };
                format!("INSERT INTO d{}.paid VALUES ({value});", cluster.dice.within(0..4))
            };
            send(cluster, &(0..3).map(leg).collect::<String>()).await?;
            paid.update(|paid| paid + 3);
        }
        Ok(())
    };
    let refused = |failure: Failure| Halt::Wrong(format!("a payment ended with {failure}"));
    join_all((0..12).map(pay)).await.into_iter().collect::<Result<(), _>>().map_err(refused)?;
    let (mut client, mut rows) = (cluster.log_in(0).await.map_err(refused)?, 0);
    for database in cluster.databases() {
        let answers =
            client.query(&format!("SELECT count(*) FROM d{database}.paid")).await.map_err(refused)?;
        rows += answers[0].rows[0].integer(0).unwrap_or(0);
    }
    (rows == paid.get()).then_some(()).ok_or(Halt::Wrong(format!("{rows} rows for {paid:?} legs")))
}

/// Equally busy databases keep changing places in the order, so the payments in one queue disagree about it.
pub async fn wide_payments_among_equals_do_not_jam(cluster: &Cluster) -> Step {
    const DATABASES: usize = 12;
    const PAYERS: usize = 300;
    const SECONDS: usize = 12;
    for it in 0..DATABASES {
        let books = format!("CREATE TABLE m{it}.books (entries BIGINT); INSERT INTO m{it}.books VALUES (0)");
        for sql in [format!("CREATE DATABASE m{it}"), books] {
            send(cluster, &sql).await.map_err(|_| Halt::Astray)?;
        }
    }
    let (began, paid) = (cluster.world.now(), [const { Cell::new(0) }; SECONDS]);
    let leg = |_| format!("UPDATE m{}.books SET entries = entries + 1;", cluster.dice.within(0..DATABASES));
    let pay = async |_| {
        let mut connection = cluster.log_in(cluster.dice.pick(&cluster.alive())).await?;
        loop {
            connection.query(&(0..cluster.dice.within(2..7)).map(leg).collect::<String>()).await?;
            let Some(paid) = paid.get((cluster.world.now() - began).as_secs() as usize) else {
                return Ok(());
            };
            paid.update(|paid| paid + 1);
        }
    };
    let refused = |failure: Failure| Halt::Wrong(format!("a payment ended with {failure}"));
    try_join_all((0..PAYERS).map(pay)).await.map_err(refused)?;
    let paid = paid.map(Cell::into_inner);
    // One change of order may waste one pass of a queue, which takes most of a second.
    let is_steady = paid.array_windows().all(|[one, next]| one + next >= PAYERS);
    is_steady.then_some(()).ok_or(Halt::Wrong(format!("payments in each second: {paid:?}")))
}

pub(super) fn set_long_work(cluster: &Cluster, node: usize, time: Duration) {
    cluster.process(node, |process| process.set_long_work(time));
}

pub(super) async fn send(cluster: &Cluster, sql: &str) -> Result<(), Failure> {
    cluster.log_in(cluster.dice.within(0..3)).await?.query(sql).await.map(drop)
}

/// Runs `step` beside a transaction that must outlast it.
async fn while_running(cluster: &Cluster, sql: &str, step: impl Future<Output = Step>) -> Step {
    tokio::select! {
        biased;
        ended = send(cluster, sql) => Err(Halt::Wrong(format!("an endless write ended with {ended:?}"))),
        done = step => done,
    }
}

/// Writes to a table for `duration`. Every write must commit promptly.
pub(super) async fn keep_writing(cluster: &Cluster, table: &str, duration: Duration) -> Step {
    let ends = cluster.world.now() + duration;
    while cluster.world.now() < ends {
        let write = format!("INSERT INTO {table} VALUES (0)");
        if !matches!(cluster.world.timeout(PROMPT, send(cluster, &write)).await, Some(Ok(()))) {
            return Err(Halt::Wrong(format!("a write to {table} was kept waiting")));
        }
    }
    Ok(())
}

/// The waiter's node has not heard of the holder's yet, which is no sign that it has gone.
pub async fn an_advisory_lock_is_held_on_a_node_that_has_just_joined(cluster: &Cluster) -> Step {
    let ([_, waiter, newcomer], database) = (cluster.cast()?, database_name(0));
    let mut second = cluster.log_in_to(waiter, &database).await.map_err(|_| Halt::Astray)?;
    cluster.kill(newcomer);
    cluster.sleep(secs(3)).await;
    let _listing = cluster.traps.stall(Point::before(Verb::List, "nodes/").by(waiter));
    cluster.set_isolated(waiter, true);
    cluster.join(newcomer).await;
    let mut first = cluster.log_in_to(newcomer, &database).await.map_err(|_| Halt::Astray)?;
    first.query("SELECT pg_advisory_lock(1)").await.map_err(|_| Halt::Astray)?;
    cluster.set_isolated(newcomer, true);
    cluster.set_isolated(waiter, false);
    let taken = second.query("SELECT pg_try_advisory_lock(1)").await.map_err(|_| Halt::Astray)?;
    match taken[0].rows[0].boolean(0) {
        Some(true) => Err(Halt::Wrong("a lock was taken from a session whose node is a member".into())),
        _ => Ok(()),
    }
}
