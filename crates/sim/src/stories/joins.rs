//! Statements that read several databases.

use std::cell::Cell;

use futures::join;
use lab::{client::Failure, history::OPENING_CENTS};

use super::Step;
use crate::{Cluster, Halt, Setup, millis, secs, storm::storm};

/// The common checker takes a row that was brought like any other that was read.
pub async fn storm_of_joins(cluster: &Cluster) -> Step {
    cluster.workload.join_databases();
    storm(cluster).await
}

/// One transaction moves a table to the front of the search path, and empties the one behind. So no moment has no row.
pub async fn a_table_appears_before_a_statement_that_passed_it_over(cluster: &Cluster) -> Step {
    let log_in = async || cluster.log_in(cluster.dice.pick(&cluster.alive())).await.map_err(|_| Halt::Astray);
    let (mut reader, mut mover) = (log_in().await?, log_in().await?);
    reader
        .query("CREATE TABLE d1.moved AS SELECT 1 AS n; SET search_path = d0, d1")
        .await
        .map_err(|_| Halt::Astray)?;
    for _ in 0..10 {
        let moved = async {
            cluster.sleep(cluster.dice.any_scale(millis(1), millis(300))).await;
            mover.query("CREATE TABLE d0.moved AS SELECT 1 AS n; DELETE FROM d1.moved").await
        };
        let counted = async {
            cluster.sleep(cluster.dice.any_scale(millis(1), millis(300))).await;
            reader.query("SELECT count(*) FROM moved").await
        };
        let (moved, counted) = join!(moved, counted);
        if counted.map_err(|failure| judge(&failure).err().unwrap_or(Halt::Astray))?[0].rows[0].integer(0)
            != Some(1)
        {
            return Err(Halt::Wrong(
                "a table was read that an earlier entry of the search path had hidden".into(),
            ));
        }
        moved.map_err(|_| Halt::Astray)?;
        mover
            .query("DROP TABLE d0.moved; INSERT INTO d1.moved VALUES (1)")
            .await
            .map_err(|_| Halt::Astray)?;
    }
    Ok(())
}

/// Whether a fault explains it.
pub(super) fn judge(failure: &Failure) -> Step {
    let is_too_old = || failure.to_string().contains("is too old");
    match failure.code() {
        None | Some("40001" | "57P01" | "57P03") => Ok(()),
        Some("22023") if is_too_old() => Ok(()),
        Some(_) => Err(Halt::Wrong(format!("a read of several databases was {failure}"))),
    }
}

/// In half of the runs, whatever is idle is closed at once.
pub fn prepare_for_sums(setup: &mut Setup) {
    setup.node.protocol.retention = setup.node.protocol.retention.max(secs(2));
    if setup.storm.as_micros().is_multiple_of(2) {
        (setup.node.most_open, setup.node.snapshot_after) = (Some(0), millis(200));
    }
}

const FLEET: &str =
    "CREATE FOREIGN TABLE accounts (database name, cents bigint) SERVER fleet OPTIONS (databases 'd*');
    CREATE FOREIGN TABLE marks (n int) SERVER fleet OPTIONS (databases 'marked*', missing 'null')";
const SUMS: &str = "SELECT sum(cents)::int8, count(*), (SELECT count(*) FROM marks) FROM accounts";

/// Payments keep the sum of all balances. Meanwhile, rows are put into databases that are made for them or have long been
/// idle. A count must have all that were acknowledged before it began, and none that was sent after it ended.
pub async fn storm_of_sums(cluster: &Cluster) -> Step {
    let (dice, is_over) = (&cluster.dice, Cell::new(false));
    let mut first = cluster.log_in(dice.pick(&cluster.alive())).await.map_err(|_| Halt::Astray)?;
    first.query(FLEET).await.map_err(|_| Halt::Astray)?;
    let each = first.query("SELECT count(*) FROM d0.accounts").await.map_err(|_| Halt::Astray)?;
    let accounts = each[0].rows[0].integer(0).unwrap_or(0) * cluster.databases().len() as i64;
    drop(first);
    let (acknowledged, sent) = (Cell::new(0), Cell::new(0));
    let ask = async |sql: &str| cluster.log_in(dice.within(cluster.machines())).await?.query(sql).await;
    let sum = async || {
        let least = acknowledged.get();
        let (node, start) = (dice.within(cluster.machines()), cluster.workload.now());
        let row = match async { cluster.log_in(node).await?.query(SUMS).await }.await {
            Ok(answers) => [0, 1, 2].map(|at| answers[0].rows[0].integer(at).unwrap_or(-1)),
            Err(Failure::Refused(refusal))
                if cluster.speeds.explain(&refusal.to_string(), node, start, cluster.workload.now()) =>
            {
                return Ok(false);
            }
            Err(failure) => return judge(&failure).map(|()| false),
        };
        let is_right =
            row[..2] == [accounts * OPENING_CENTS, accounts] && (least..=sent.get()).contains(&row[2]);
        let wrong = || {
            format!(
                "a fleet table gave {row:?}, with {accounts} accounts and {least} to {} marks",
                sent.get()
            )
        };
        is_right.then_some(true).ok_or_else(|| Halt::Wrong(wrong()))
    };
    let summing = async || {
        let mut has_summed = false;
        while !is_over.get() {
            has_summed |= sum().await?;
            cluster.sleep(dice.any_scale(millis(5), millis(500))).await;
        }
        Ok(has_summed)
    };
    let marking = async {
        while !is_over.get() {
            let name = format!("marked{}", dice.within(0..8));
            _ = ask(&format!("CREATE DATABASE {name}")).await;
            sent.set(sent.get() + 1);
            let mark = format!(
                "CREATE TABLE IF NOT EXISTS {name}.marks (n int); INSERT INTO {name}.marks VALUES (1)"
            );
            match ask(&mark).await {
                Ok(_) => acknowledged.set(acknowledged.get() + 1),
                Err(Failure::Unknown(_)) => {}
                Err(_) => sent.set(sent.get() - 1),
            }
            cluster.sleep(dice.any_scale(millis(5), millis(500))).await;
        }
    };
    let faults = async {
        let stormed = storm(cluster).await;
        is_over.set(true);
        stormed
    };
    let (stormed, one, other, ()) = join!(faults, summing(), summing(), marking);
    let has_summed = one? | other?;
    stormed.and(has_summed.then_some(()).ok_or(Halt::Astray))
}

/// Nothing but the next look at what is idle keeps a database open.
pub fn prepare_to_close(setup: &mut Setup) {
    (setup.running, setup.shape.nodes) = (setup.running.max(3), setup.shape.nodes.max(3));
    setup.node.protocol.retention = secs(3600);
    (setup.node.most_open, setup.node.snapshot_after) = (Some(0), millis(200));
}

/// A transaction's second sum is of the same moment as its first, though a payment has since been made, and a node lost.
pub async fn a_sum_opens_only_the_databases_that_have_changed_since(cluster: &Cluster) -> Step {
    let astray = |failure| judge(&failure).err().unwrap_or(Halt::Astray);
    let (mut reader, mut payer) =
        (cluster.log_in(0).await.map_err(astray)?, cluster.log_in(0).await.map_err(astray)?);
    payer.query(FLEET).await.map_err(astray)?;
    for name in ["marked0", "marked1"] {
        payer.query(&format!("CREATE DATABASE {name}")).await.map_err(astray)?;
        payer.query(&format!("CREATE TABLE {name}.marks AS SELECT 1 AS n")).await.map_err(astray)?;
    }
    let are_closed = async || ["marked0", "marked1"].iter().all(|name| cluster.owner_of(name).is_none());
    cluster.until(secs(120), are_closed).await.then_some(()).ok_or(Halt::Astray)?;
    let mut sum = async |sql: &str| match reader
        .query(sql)
        .await
        .map_err(astray)?
        .last()
        .and_then(|it| it.rows[0].integer(0))
    {
        Some(2) => Ok(()),
        other => Err(Halt::Wrong(format!("the sum of two closed databases was {other:?}"))),
    };
    sum("BEGIN; SELECT sum(n) FROM marks").await?;
    if !are_closed().await {
        return Err(Halt::Wrong("a sum opened a database that had not changed".into()));
    }
    payer.query("UPDATE marked0.marks SET n = 10").await.map_err(astray)?;
    cluster.until(secs(120), are_closed).await.then_some(()).ok_or(Halt::Astray)?;
    cluster.kill(cluster.dice.within(1..3));
    sum("SELECT sum(n) FROM marks").await
}
