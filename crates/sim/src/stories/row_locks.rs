//! Clients that lock a row, read a counter and write it back, as an ORM does, beside others that add to it in one piece.

use std::cell::Cell;

use futures::{future::try_join_all, join};
use lab::client::{Connection, Failure};

use super::{Step, payments::Payment};
use crate::{Cluster, Halt, millis, secs, storm::storm};

type Client = Connection<Box<dyn host::Stream>>;

/// Each ends by reading the counter of the database `@`, which nobody else can then change.
const PATTERNS: [&[&str]; 6] = [
    &["SELECT n FROM @.counter FOR UPDATE"],
    &["TABLE @.names", "SELECT n FROM @.counter WHERE n > -1 FOR UPDATE"],
    &["TABLE d0.names", "TABLE d1.names", "UPDATE @.counter SET n = n RETURNING n"],
    &["LOCK @.counter IN EXCLUSIVE MODE", "SELECT n FROM @.counter"],
    &["TABLE @.names", "SELECT FROM @.counter FOR UPDATE", "SELECT n FROM @.counter"],
    &[
        "SAVEPOINT a",
        "SELECT FROM @.counter FOR UPDATE",
        "ROLLBACK TO a",
        "SELECT n FROM @.counter FOR UPDATE",
    ],
];
const ADD_TO_BOTH: &str = "UPDATE d1.counter SET n = n + 1; UPDATE d0.counter SET n = n + 1";

pub async fn code_that_locks_first_needs_no_retry(cluster: &Cluster) -> Step {
    count_during(cluster, true, async {
        cluster.sleep(secs(8)).await;
        Ok(())
    })
    .await
}

pub async fn storm_with_locks(cluster: &Cluster) -> Step {
    count_during(cluster, false, storm(cluster)).await
}

/// Its client leaves, or its node dies, stops or is cut off from the owner.
pub async fn a_lock_does_not_outlast_its_holder(cluster: &Cluster) -> Step {
    let Payment { near, coordinator: owner, participant: gateway, .. } = Payment::cast(cluster)?;
    let log_in = async |node| cluster.log_in_to(node, &format!("d{near}")).await.map_err(|_| Halt::Astray);
    let (mut holder, mut waiter) = (log_in(gateway).await?, log_in(owner).await?);
    for sql in ["CREATE TABLE t AS SELECT 0 AS n", "BEGIN; SELECT n FROM t FOR UPDATE"] {
        holder.query(sql).await.map_err(|_| Halt::Astray)?;
    }
    let (mut holder, fate) = (Some(holder), cluster.dice.within(0..4));
    match fate {
        0 => holder = None,
        1 => cluster.kill(gateway),
        2 => cluster.pause(gateway),
        _ => cluster.wires.set_cut(gateway, owner, true),
    }
    let written = cluster.world.timeout(secs(5), waiter.query("UPDATE t SET n = n + 1")).await;
    cluster.wires.set_cut(gateway, owner, false);
    if fate == 2 {
        cluster.process(gateway, |process| process.resume());
    }
    written.ok_or(Halt::Wrong("a writer still waits after 5 s".into()))?.map_err(|_| Halt::Astray)?;
    if let Some(holder) = &mut holder
        && holder.query("UPDATE t SET n = 1; COMMIT").await.is_ok()
    {
        return Err(Halt::Wrong("the holder overwrote what was added after it had lost its lock".into()));
    }
    Ok(())
}

/// Two lock the same two rows in the same order, but the first loses its earlier lock with that row's owner.
pub async fn a_lost_lock_makes_no_deadlock(cluster: &Cluster) -> Step {
    let Payment { near, far, coordinator: owner, participant: gateway } = Payment::cast(cluster)?;
    let log_in = async || cluster.log_in(gateway).await.map_err(|_| Halt::Astray);
    let (mut first, mut second) = (log_in().await?, log_in().await?);
    let lock = |database| format!("SELECT n FROM d{database}.t FOR UPDATE");
    let create = format!("CREATE TABLE d{near}.t AS SELECT 0 AS n; CREATE TABLE d{far}.t AS SELECT 0 AS n");
    for sql in [create, "BEGIN".into(), lock(near), lock(far), format!("UPDATE d{far}.t SET n = 1")] {
        first.query(&sql).await.map_err(|_| Halt::Astray)?;
    }
    cluster.kill(owner);
    cluster.expect(async || second.query(&format!("ROLLBACK; BEGIN; {}", lock(near))).await.is_ok()).await?;
    // A cycle would end its wait too, so only without one does it show that COMMIT has not waited.
    if cluster.dice.chance(0.5) {
        let ended = cluster.world.timeout(secs(10), first.query("COMMIT")).await;
        let ended = ended.filter(|it| it.as_ref().err().and_then(Failure::code) != Some("40P01"));
        return ended.map(drop).ok_or(Halt::Wrong("COMMIT waited for a lock that it had lost".into()));
    }
    let commit = async {
        cluster.sleep(millis(500)).await;
        first.query("COMMIT").await
    };
    let (locked, committed) = join!(async { second.query(&lock(far)).await }, commit);
    match [locked, committed].into_iter().filter_map(Result::err).find(|it| it.code() == Some("40P01")) {
        Some(failure) => Err(Halt::Wrong(format!("a client got {failure}"))),
        None => Ok(()),
    }
}

/// Adds 1 to the counter of each database, in their order. Returns what it read.
async fn count(cluster: &Cluster, client: &mut Client, databases: &[&str]) -> Result<Vec<i64>, Failure> {
    let mut say = async |sql: &str| client.query(sql).await.map_err(Failure::before_commit);
    let (mut answers, mut read) = (say("BEGIN").await?, Vec::new());
    for database in databases {
        for sql in cluster.dice.pick(&PATTERNS) {
            answers = say(&sql.replace('@', database)).await?;
        }
        let counter = *read.push_mut(answers[0].rows[0].integer(0).expect("it is a number"));
        say(&format!("UPDATE {database}.counter SET n = {}", counter + 1)).await?;
    }
    client.query("COMMIT").await.map(|_| read)
}

/// Its lock may move it to a newer snapshot, which must not show it one half of a payment. It may well get 40001.
async fn look_at_both(cluster: &Cluster) -> Step {
    let read = async {
        let mut client = cluster.log_in(cluster.dice.within(cluster.machines())).await?;
        let first = client.query("BEGIN; TABLE d0.counter").await?[1].rows[0].integer(0);
        Ok::<_, Failure>([
            first,
            client.query("SELECT n FROM d1.counter FOR SHARE").await?[0].rows[0].integer(0),
        ])
    };
    match cluster.world.timeout(secs(60), read).await {
        Some(Ok(read)) if read[0] != read[1] => Err(Halt::Wrong(format!("an auditor read {read:?}"))),
        _ => Ok(()),
    }
}

/// The counters of `d0` and `d1` only ever rise together, and that of `d2` by itself.
async fn count_during(cluster: &Cluster, is_calm: bool, weather: impl Future<Output = Step>) -> Step {
    for database in ["d0", "d1", "d2"] {
        let create = "CREATE SCHEMA IF NOT EXISTS @; CREATE TABLE @.counter AS SELECT 0::int8 AS n; CREATE TABLE @.names (a int)"
            .replace('@', database);
        async { cluster.log_in(0).await?.query(&create).await }.await.map_err(|_| Halt::Astray)?;
    }
    // For each kind, how many have committed, and how many may have.
    let (is_over, tallies) = (Cell::new(false), [Cell::new((0, 0)), Cell::new((0, 0))]);
    let once = async |is_whole: bool| {
        let Ok(mut client) = cluster.log_in(cluster.dice.within(cluster.machines())).await else {
            return Ok(());
        };
        let kind = cluster.dice.within(0..2);
        tallies[kind].update(|(least, most)| (least, most + 1));
        let outcome = match is_whole {
            true => {
                client.query([ADD_TO_BOTH, "UPDATE d2.counter SET n = n + 1"][kind]).await.map(|_| Vec::new())
            }
            false => count(cluster, &mut client, [&["d0", "d1"][..], &["d2"]][kind]).await,
        };
        match outcome {
            Ok(read) if read.first() != read.last() => {
                return Err(Halt::Wrong(format!("a client read {read:?}")));
            }
            Ok(_) => tallies[kind].update(|(least, most)| (least + 1, most)),
            // All lock in one order, so not even a fault makes a deadlock.
            Err(failure) if is_calm || failure.code() == Some("40P01") => {
                return Err(Halt::Wrong(format!("a client got {failure}")));
            }
            Err(Failure::Unknown(_)) => {}
            Err(_) => tallies[kind].update(|(least, most)| (least, most - 1)),
        }
        Ok(())
    };
    let keep_counting = async |client: usize| {
        while !is_over.get() {
            let ended = cluster.world.timeout(secs(if is_calm { 10 } else { 60 }), once(client < 2)).await;
            ended.unwrap_or_else(|| {
                if is_calm { Err(Halt::Wrong("a client waited for 10 s".into())) } else { Ok(()) }
            })?;
            if client == 3 {
                look_at_both(cluster).await?;
            }
            cluster.sleep(millis(5) + cluster.dice.up_to(millis(200))).await;
        }
        Ok(())
    };
    let weather = async {
        let ended = weather.await;
        is_over.set(true);
        ended
    };
    let (ended, counted) = join!(weather, try_join_all((0..cluster.dice.within(4..9)).map(keep_counting)));
    counted.and(ended)?;

    let mut counters = Vec::new();
    let has_read = async || {
        let read = async {
            cluster
                .log_in(cluster.dice.within(cluster.machines()))
                .await?
                .query("TABLE d0.counter; TABLE d1.counter; TABLE d2.counter")
                .await
        };
        counters = read.await.iter().flatten().filter_map(|answer| answer.rows[0].integer(0)).collect();
        !counters.is_empty()
    };
    cluster.expect(has_read).await?;
    let fits = |counter: i64, kind: usize| (tallies[kind].get().0..=tallies[kind].get().1).contains(&counter);
    match counters[0] == counters[1] && fits(counters[0], 0) && fits(counters[2], 1) {
        true => Ok(()),
        false => Err(Halt::Wrong(format!("the counters are {counters:?} after {tallies:?} commits"))),
    }
}
