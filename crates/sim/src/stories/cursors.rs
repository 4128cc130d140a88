//! Cursors over many windows of rows, beside writers and under faults.

use std::cell::Cell;

use futures::{future::try_join_all, join};
use lab::client::{Connection, Failure};

use super::Step;
use crate::{Cluster, Halt, Setup, millis, secs, storm::storm};

const ROWS: i64 = 1500;

type Client = Connection<Box<dyn host::Stream>>;

pub fn prepare(setup: &mut Setup) {
    (setup.pages, setup.cache_bytes, setup.memory_bytes) = (pages::Tuning::default(), 8 << 20, 1 << 30);
}

pub fn prepare_calm(setup: &mut Setup) {
    super::watched_trio(setup);
    prepare(setup);
}

async fn load(cluster: &Cluster) -> Step {
    let create = format!(
        "CREATE DATABASE shop; CREATE TABLE shop.t (id int PRIMARY KEY, cents int, memo text); \
         INSERT INTO shop.t SELECT n, 0, repeat('x', 100) FROM generate_series(1, {ROWS}) n"
    );
    cluster.ask(0, &create).await.map(drop).map_err(|_| Halt::Astray)
}

const QUERY: &str = "SELECT id, cents, repeat(memo, 10) FROM shop.t ORDER BY id";

/// Reads the rest of the cursor `c`, after so many rows. Returns the sum of their cents, or else what is wrong with them.
async fn read_on(cluster: &Cluster, client: &mut Client, mut seen: i64) -> Result<Step<i64>, Failure> {
    let mut sum = 0;
    loop {
        let answers = client.query(&format!("FETCH {} FROM c", cluster.dice.within(1..600))).await?;
        for row in &answers[0].rows {
            seen += 1;
            if row.integer(0) != Some(seen) {
                return Ok(Err(Halt::Wrong(format!("row {seen} of a cursor was {:?}", row.integer(0)))));
            }
            sum += row.integer(1).unwrap_or_default();
        }
        if answers[0].rows.is_empty() {
            return Ok((seen == ROWS).then_some(sum).ok_or(Halt::Wrong(format!("a cursor ended at {seen}"))));
        }
        cluster.sleep(cluster.dice.up_to(millis(300))).await;
    }
}

pub async fn storm_with_cursors(cluster: &Cluster) -> Step {
    load(cluster).await?;
    let (is_over, anywhere) = (Cell::new(false), || cluster.dice.within(cluster.machines()));
    let pay = async {
        while !is_over.get() {
            let [from, to] = [(); 2].map(|()| cluster.dice.within(1..ROWS as usize));
            let payment = format!(
                "UPDATE shop.t SET cents = cents - 1 WHERE id = {from}; UPDATE shop.t SET cents = cents + 1 WHERE id = {to}"
            );
            cluster.world.timeout(secs(2), cluster.ask(anywhere(), &payment)).await;
            cluster.sleep(millis(30)).await;
        }
    };
    let read = async || {
        // A cursor sees its transaction's writes from before it, and none from after.
        let (declare, expected) = cluster.dice.pick(&[
            ("BEGIN; DECLARE c CURSOR FOR @", 0),
            ("DECLARE c CURSOR WITH HOLD FOR @", 0),
            ("BEGIN; #; DECLARE c CURSOR FOR @; #", 7),
        ]);
        let write = format!("UPDATE shop.t SET cents = cents + 7 WHERE id = {ROWS}");
        let mut client = cluster.log_in(anywhere()).await?;
        client.query(&declare.replace('@', QUERY).replace('#', &write)).await?;
        let check =
            |sum| (sum == expected).then_some(()).ok_or(Halt::Wrong(format!("{declare} came to {sum}")));
        Ok::<_, Failure>(read_on(cluster, &mut client, 0).await?.and_then(check))
    };
    let keep_reading = async |_| {
        while !is_over.get() {
            match cluster.world.timeout(secs(60), read()).await {
                Some(Ok(verdict)) => verdict?,
                // Most storms keep no history, which a cursor WITH HOLD reads.
                Some(Err(failure))
                    if failure.code().is_some_and(|it| !["40", "57", "72"].contains(&&it[..2])) =>
                {
                    return Err(Halt::Wrong(format!("a cursor gave {failure}")));
                }
                _ => cluster.sleep(millis(100)).await,
            }
        }
        Ok(())
    };
    let weather = async { (storm(cluster).await, is_over.set(true)).0 };
    let (weather, read, ()) = join!(weather, try_join_all((0..2).map(keep_reading)), pay);
    read.and(weather)
}

pub async fn a_commit_checks_the_rows_that_were_fetched(cluster: &Cluster) -> Step {
    load(cluster).await?;
    for (some, count, expected) in
        [("", ROWS, Some("40001")), ("", 200, None), ("LIMIT 9 OFFSET 1095", 9, Some("40001"))]
    {
        let talk = async {
            let mut client = cluster.log_in(1).await?;
            client.query(&format!("BEGIN; DECLARE c CURSOR FOR {QUERY} {some}")).await?;
            client.query(&format!("FETCH {count} FROM c")).await?;
            cluster
                .log_in(2)
                .await?
                .query(&format!("UPDATE shop.t SET cents = cents + 1 WHERE id = {ROWS} - 400"))
                .await?;
            client.query("UPDATE shop.t SET memo = '' WHERE id = 1; COMMIT").await
        };
        let failure = talk.await.err();
        if failure.as_ref().and_then(Failure::code) != expected {
            return Err(Halt::Wrong(format!("after {count} rows, COMMIT gave {failure:?}")));
        }
    }
    Ok(())
}

pub async fn a_cursor_outlives_its_owner(cluster: &Cluster) -> Step {
    load(cluster).await?;
    let owner = cluster.owner_of("shop").ok_or(Halt::Astray)?;
    let other = (owner + 1) % cluster.machines().len();
    let talk = async {
        let mut client = cluster.log_in(other).await?;
        client.query(&format!("BEGIN; DECLARE c CURSOR FOR {QUERY}; MOVE 400 IN c")).await?;
        cluster.log_in(other).await?.query("UPDATE shop.t SET cents = 1").await?;
        cluster.kill(owner);
        read_on(cluster, &mut client, 400).await
    };
    let sum = talk.await.map_err(|failure| Halt::Wrong(format!("the cursor gave {failure}")))??;
    (sum == 0).then_some(()).ok_or(Halt::Wrong("the cursor saw a later write".into()))
}

pub async fn a_cursor_reads_on_during_a_takeover(cluster: &Cluster) -> Step {
    load(cluster).await?;
    let owner = cluster.owner_of("shop").ok_or(Halt::Astray)?;
    let declare = cluster.dice.pick(&["BEGIN; DECLARE c CURSOR", "DECLARE c CURSOR WITH HOLD"]);
    let talk = async {
        let mut client = cluster.log_in((owner + 1) % cluster.machines().len()).await?;
        client.query(&format!("{declare} FOR {QUERY}")).await?;
        let fail = async {
            cluster.sleep(cluster.dice.up_to(millis(50))).await;
            match cluster.dice.within(0..3) {
                0 => cluster.kill(owner),
                1 => cluster.pause(owner),
                _ => cluster.set_isolated(owner, true),
            }
        };
        join!(read_on(cluster, &mut client, 0), fail).0
    };
    talk.await.map_err(|failure| Halt::Wrong(format!("{declare} gave {failure}")))?.map(drop)
}
