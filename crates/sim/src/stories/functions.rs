//! `SELECT pay()` looks like a read, and a read whose reply is lost is sent again. A procedure of `postgres` pays across
//! databases by statements that its client never sees.

use std::{
    cell::{Cell, RefCell},
    pin::pin,
};

use futures::{
    FutureExt,
    future::{join_all, select},
    join,
};
use lab::history::database_name;

use super::{
    Step,
    counters::{ask, log_in},
};
use crate::{Cluster, Halt, Point, Verb, millis, secs, storm::storm};

const BOOKS: &str = "CREATE TABLE paid (cents int);
    CREATE FUNCTION pay() RETURNS int LANGUAGE plpgsql SET search_path = public AS
    'BEGIN INSERT INTO paid VALUES (1); RETURN 1; END'";

/// The connection to the owner breaks while the payment is on its way to the bucket.
pub async fn the_reply_to_a_function_that_pays_is_lost(cluster: &Cluster) -> Step {
    let [owner, gateway, _] = cluster.cast()?;
    let (mut payer, mut auditor) = (log_in(cluster, gateway, 0).await?, log_in(cluster, owner, 0).await?);
    ask(&mut auditor, BOOKS).await?;
    let [before, request] = cluster.dice.pick(&[
        ["TABLE paid", "SELECT pay()"],
        ["TABLE paid", "SELECT * FROM pay()"],
        ["TABLE paid", "DO 'BEGIN PERFORM pay(); END'"],
        ["TABLE paid", "BEGIN; TABLE paid; SELECT pay(); COMMIT"],
        ["BEGIN; SELECT FROM paid WHERE cents = 0", "SELECT pay(); COMMIT"],
        ["BEGIN; SELECT pay(); ROLLBACK", "SELECT pay()"],
    ]);
    ask(&mut payer, before).await?;
    let entry = cluster.traps.stall(Point::before(Verb::Create, "/log/").by(owner));
    let lose_reply = async {
        cluster.sleep(millis(15)).await;
        cluster.wires.reset(owner, gateway);
        cluster.sleep(millis(50)).await;
        drop(entry);
    };
    let (told, ()) = join!(payer.query(request), lose_reply);
    cluster.sleep(secs(2)).await;
    let allowed = match &told {
        Ok(_) => 1..=1,
        Err(failure) if failure.to_string().contains("40003") => 0..=1,
        Err(_) => 0..=0,
    };
    match ask(&mut auditor, "SELECT count(*) FROM paid").await? {
        Some(paid) if allowed.contains(&paid) => Ok(()),
        paid => Err(Halt::Wrong(format!(
            "{request} paid {paid:?} times, and its client heard {:?}",
            told.map(drop)
        ))),
    }
}

const LEGS: &str =
    "CREATE TABLE legs (id int PRIMARY KEY, cents int); CREATE TABLE purse AS SELECT 0 AS cents";
/// It overwrites the payer's total with what it has read, if it is told to.
const PAY: &str =
    "CREATE OR REPLACE PROCEDURE pay(id int, payer text, payee text, reads boolean) LANGUAGE plpgsql AS $$
    DECLARE before int; BEGIN
    IF reads THEN EXECUTE format('SELECT cents FROM %I.purse', payer) INTO before; END IF;
    EXECUTE format('INSERT INTO %I.legs VALUES ($1, -1)', payer) USING id;
    EXECUTE format('UPDATE %I.purse SET cents = coalesce($1, cents) - 1', payer) USING before;
    IF reads THEN EXECUTE format('SELECT cents FROM %I.purse', payee) INTO before; END IF;
    EXECUTE format('INSERT INTO %I.legs VALUES ($1, 1)', payee) USING id;
    EXECUTE format('UPDATE %I.purse SET cents = coalesce($1, cents) + 1', payee) USING before; END $$";

async fn as_platform(cluster: &Cluster, node: usize) -> Step<lab::client::Connection<Box<dyn host::Stream>>> {
    cluster.log_in(node).await.map_err(|_| Halt::Astray)
}

async fn open_books(cluster: &Cluster, node: usize) -> Step {
    for database in [0, 1] {
        ask(&mut log_in(cluster, node, database).await?, LEGS).await?;
    }
    ask(&mut as_platform(cluster, node).await?, PAY).await.map(drop)
}

fn call(id: usize, reads: bool) -> String {
    let [payer, payee] = [id, id + 1].map(|it| database_name(it as u32 % 2));
    format!("CALL pay({id}, '{payer}', '{payee}', {reads})")
}

/// Each call is in both databases or in neither, as its client was told, and no total has lost an update.
pub async fn procedures_pay_in_a_storm(cluster: &Cluster) -> Step {
    open_books(cluster, cluster.dice.pick(&cluster.alive())).await?;
    let (is_over, told) = (Cell::new(false), RefCell::new(Vec::new()));
    let payer = async |_| {
        while !is_over.get() {
            cluster.sleep(millis(300)).await;
            let Ok(mut client) = cluster.log_in(cluster.dice.pick(&Vec::from_iter(cluster.machines()))).await
            else {
                continue;
            };
            let id = told.borrow().len();
            told.borrow_mut().push(None);
            let heard = match client.query(&call(id, cluster.dice.pick(&[true, false]))).await {
                Ok(_) => Some(true),
                Err(failure) => failure.to_string().contains("40001").then_some(false),
            };
            told.borrow_mut()[id] = heard;
        }
    };
    let weather = async {
        let passed = storm(cluster).await;
        crate::run::heal(cluster);
        is_over.set(true);
        cluster.sleep(secs(35)).await;
        passed
    };
    // A payer whose node has vanished may never hear.
    let payers = join_all((0..3).map(payer)).then(|_| std::future::pending());
    select(pin!(weather), pin!(payers)).await.factor_first().0?;
    let mut auditor = as_platform(cluster, cluster.dice.pick(&cluster.alive())).await?;
    let [yes, no] = [true, false].map(|was| {
        let ids = told
            .borrow()
            .iter()
            .enumerate()
            .filter(|(_, heard)| **heard == Some(was))
            .map(|(id, _)| id.to_string())
            .collect::<Vec<_>>();
        format!("'{{{}}}'::int[]", ids.join(","))
    });
    let mut sums = Vec::new();
    for database in [0, 1].map(database_name) {
        let wrong = format!(
            "SELECT (SELECT count(*) FROM unnest({yes}) id WHERE id NOT IN (SELECT id FROM {database}.legs))
                + count(*) FILTER (WHERE id = ANY ({no})) + abs(coalesce(sum(cents), 0) - (SELECT cents FROM {database}.purse)) FROM {database}.legs"
        );
        if ask(&mut auditor, &wrong).await? != Some(0) {
            return Err(Halt::Wrong(format!(
                "{database} disagrees with its total, or with what the clients heard"
            )));
        }
        sums.push(ask(&mut auditor, &format!("SELECT sum(hashtext(id::text)) FROM {database}.legs")).await?);
    }
    if sums[0] == sums[1] { Ok(()) } else { Err(Halt::Wrong("a procedure made half of a payment".into())) }
}

/// A node that has a copy of the procedure must not use it after another has acknowledged its DROP. Before that, one call fails half-way.
pub async fn a_procedure_that_pays_fails_and_is_dropped(cluster: &Cluster) -> Step {
    let [one, other, _] = cluster.cast()?;
    open_books(cluster, one).await?;
    let (mut payer, mut administrator) =
        (as_platform(cluster, other).await?, as_platform(cluster, one).await?);
    ask(&mut payer, &call(0, false)).await?;
    ask(&mut administrator, &format!("INSERT INTO {}.legs VALUES (2, 0)", database_name(1))).await?;
    let half_way = payer.query(&call(2, true)).await;
    ask(&mut administrator, "DROP PROCEDURE pay").await?;
    let dropped = payer.query(&call(4, false)).await;
    match ask(&mut payer, &format!("SELECT count(*) FROM {}.legs", database_name(0))).await? {
        Some(1) if half_way.is_err() && dropped.is_err() => Ok(()),
        paid => Err(Halt::Wrong(format!("{paid:?} calls paid, and only one should have"))),
    }
}
