//! Each file counts exactly once, whatever fails. The files here would show a second run, a lost one, or half of one.

use std::sync::atomic::Ordering::SeqCst;

use anyhow::Result;
use lab::bucket::Faults;
use rustix::process::{Pid, Signal, kill_process};

use crate::{Fleet, common::*, gate::Gate};

const MERCHANTS: usize = 24;
const FLAGS: &str = "--concurrency 8";
/// A balance after both files.
const BOTH: i64 = 1111;

async fn fleet(nodes: usize) -> Result<Fleet> {
    let fleet = Fleet::start(MERCHANTS, |dir| options(dir, nodes, &[])).await?;
    let add = |cents| format!("UPDATE balances SET cents = cents + {cents};");
    fleet.write("1_credit.sql", &(add(1) + &add(10)));
    fleet.write("2_credit.sql", &format!("BEGIN; {} {} COMMIT;", add(100), add(1000)));
    Ok(fleet)
}

#[tokio::test]
async fn a_run_that_is_killed_or_interrupted_resumes() -> Result<()> {
    let fleet = fleet(2).await?;
    for (signal, code) in [(Signal::KILL, None), (Signal::INT, Some(1))] {
        let gate = Gate::before(fleet.cluster.node(0).sql, 11).await?;
        let run = fleet.spawn(&[gate.address], FLAGS);
        gate.await_arrivals(12).await?;
        kill_process(Pid::from_raw(run.0.id().unwrap() as i32).unwrap(), signal)?;
        let ended = run.ended().await;
        assert_eq!(ended.code, code, "{ended:?}");
        if code.is_some() {
            ended.says("behind").says("interrupted");
        }
        let balances = fleet.balances().await?;
        assert!(balances.iter().all(|cents| [0, 11, BOTH].contains(cents)), "{balances:?}");
        assert!(balances.contains(&0) && balances.iter().any(|&cents| cents > 0), "{balances:?}");
        // What the dead run had sent now arrives beside the next run's.
        gate.open();
    }
    fleet.migrate("").await.exits(0);
    assert_eq!(fleet.balances().await?, [BOTH; MERCHANTS]);
    fleet.migrate("--status").await.exits(0);
    Ok(())
}

#[tokio::test]
async fn a_file_whose_answer_is_lost_is_not_applied_again() -> Result<()> {
    let fleet = fleet(2).await?;
    let gate = Gate::before(fleet.cluster.node(0).sql, 0).await?;
    gate.answers_to_lose.store(MERCHANTS + 8, SeqCst);
    gate.open();
    fleet.spawn(&[gate.address], "").ended().await.exits(0).says("Migrated 24.");
    assert_eq!(gate.answers_to_lose.load(SeqCst), 0);
    assert_eq!(fleet.balances().await?, [BOTH; MERCHANTS]);
    Ok(())
}

#[tokio::test]
async fn two_runs_send_the_same_files_at_once() -> Result<()> {
    let fleet = fleet(2).await?;
    let gate = async |node| Gate::before(fleet.cluster.node(node).sql, 0).await;
    let gates = [gate(0).await?, gate(1).await?];
    let runs = gates.each_ref().map(|gate| fleet.spawn(&[gate.address], ""));
    for gate in &gates {
        gate.await_arrivals(MERCHANTS).await?;
    }
    gates.iter().for_each(|gate| gate.open());
    for run in runs {
        run.ended().await.exits(0);
    }
    assert_eq!(fleet.balances().await?, [BOTH; MERCHANTS]);
    fleet.migrate("--status").await.exits(0);
    Ok(())
}

/// The victim has some of the run's connections and owns some of the databases. Its commits are slow, so some are in flight.
#[tokio::test]
async fn a_run_outlasts_a_node_that_is_killed() -> Result<()> {
    let fleet = fleet(3).await?;
    let gate = async |node| Gate::before(fleet.cluster.node(node).sql, 0).await;
    let gates = [gate(2).await?, gate(0).await?];
    let run = fleet.spawn(&gates.each_ref().map(|gate| gate.address), "");
    gates[0].await_arrivals(1).await?;
    fleet.cluster.set_faults(Some(2), Faults { delay: SECOND, ..Faults::default() }).await?;
    gates.iter().for_each(|gate| gate.open());
    eventually("a file was applied", async || {
        let applied =
            fleet.names().map(async |name| fleet.sql(&format!("SELECT cents FROM {name}.balances")).await);
        Ok(futures::future::select_all(applied.map(Box::pin)).await.0? != "0")
    })
    .await?;
    fleet.cluster.node(2).kill().await;
    run.ended().await.exits(0);
    assert_eq!(fleet.balances().await?, [BOTH; MERCHANTS]);
    Ok(())
}

/// The transactions that it was sent are still there when it wakes.
#[tokio::test]
async fn a_run_outlasts_a_node_that_is_paused() -> Result<()> {
    let fleet = fleet(3).await?;
    let gate = Gate::before(fleet.cluster.node(2).sql, 0).await?;
    let run = fleet.spawn(&[gate.address, fleet.cluster.node(0).sql], "--patience 3m");
    gate.await_arrivals(1).await?;
    fleet.cluster.node(2).pause().await;
    gate.open();
    run.ended().await.exits(0);
    fleet.cluster.node(2).resume();
    eventually("the node woke", async || Ok(connect(&fleet.cluster, 2).await.is_ok())).await?;
    assert_eq!(fleet.balances().await?, [BOTH; MERCHANTS]);
    Ok(())
}

#[tokio::test]
async fn a_run_gives_up_on_a_cluster_that_is_gone() -> Result<()> {
    let fleet = fleet(1).await?;
    let gate = Gate::before(fleet.cluster.node(0).sql, 2).await?;
    let run = fleet.spawn(&[gate.address], "--concurrency 1 --patience 5s");
    gate.await_arrivals(3).await?;
    fleet.cluster.node(0).kill().await;
    gate.open();
    run.ended().await.exits(1).says("its state is not known").says("1 current, 0 behind, 23 failed");
    fleet.migrate("--patience 1s").await.exits(1).says("cannot connect");
    Ok(())
}

#[tokio::test]
async fn a_run_waits_for_a_cluster_that_is_away_when_it_starts() -> Result<()> {
    let fleet = fleet(1).await?;
    fleet.cluster.node(0).kill().await;
    let mut run = fleet.spawn(&fleet.cluster.sql_addresses(), "");
    // Its first words say that it has found no node.
    tokio::io::AsyncReadExt::read_u8(run.0.stderr.as_mut().expect("it is piped")).await?;
    fleet.cluster.node(0).restart(lab::cluster::Cache::Empty).await?;
    run.ended().await.exits(0);
    assert_eq!(fleet.balances().await?, [BOTH; MERCHANTS]);
    Ok(())
}

#[tokio::test]
async fn databases_come_and_go_during_a_run() -> Result<()> {
    let fleet = fleet(2).await?;
    let gate = Gate::before(fleet.cluster.node(0).sql, 0).await?;
    let run = fleet.spawn(&[gate.address], FLAGS);
    gate.await_arrivals(8).await?;
    // The run is connected to the first two, and has yet to reach the third.
    fleet.sql("DROP DATABASE m01; DROP DATABASE m02; DROP DATABASE m24").await?;
    fleet.create("m02").await?;
    fleet.create("m99").await?;
    gate.open();
    run.ended().await.exits(0).says("23 current, 0 behind, 0 failed");
    assert_eq!(
        fleet.sql("SELECT cents FROM m02.balances; SELECT cents FROM m99.balances").await?,
        "1111,1111"
    );
    Ok(())
}

#[tokio::test]
async fn a_merchant_whose_file_never_ends_holds_up_no_other() -> Result<()> {
    let fleet = Fleet::small(6).await?;
    fleet.sql("UPDATE m01.balances SET account = -1").await?;
    fleet.write(
        "1_count.sql",
        "SET statement_timeout = 0;
         WITH RECURSIVE n (i) AS (SELECT account FROM balances UNION ALL SELECT i FROM n WHERE i < 0)
         UPDATE balances SET cents = (SELECT count(*) FROM n)",
    );
    let run = fleet.spawn(&fleet.cluster.sql_addresses(), "--concurrency 2");
    eventually("the others were migrated", async || Ok(fleet.balances().await? == [0, 1, 1, 1, 1, 1]))
        .await?;
    let cancel =
        "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE datname = 'm01' AND query LIKE 'BEGIN%'";
    eventually("it was cancelled", async || Ok(fleet.sql(cancel).await? == "t")).await?;
    run.ended().await.exits(1).says("(57014)\n  m01\n").says("5 current");
    Ok(())
}

#[tokio::test]
async fn a_run_that_is_overtaken_does_not_build_an_index_again() -> Result<()> {
    let fleet = Fleet::small(2).await?;
    fleet.write("1_first.sql", "SELECT 1");
    fleet.migrate("").await.exits(0);
    fleet.sql("DROP TABLE m01.bucketbound_migrations").await?;
    fleet.write("2_index.sql", "CREATE UNIQUE INDEX CONCURRENTLY IF NOT EXISTS by_cents ON balances (cents)");
    fleet.write("3_no_index.sql", "DROP INDEX by_cents");
    // The slow run has read both ledgers, and is held at the first file of m01.
    let gate = Gate::before(fleet.cluster.node(0).sql, 0).await?;
    let slow = fleet.spawn(&[gate.address], "--concurrency 1");
    gate.await_arrivals(1).await?;
    fleet.migrate("").await.exits(0);
    gate.open();
    slow.ended().await.exits(0);
    fleet.sql("INSERT INTO m02.balances VALUES (2, 0)").await.map(drop)
}

#[tokio::test]
async fn a_file_that_cannot_be_run_is_not_recorded_in_a_database_that_is_replaced_meanwhile() -> Result<()> {
    use sha2::{Digest, Sha256};
    let (fleet, old) = (Fleet::small(2).await?, "-- Revert\nUPDATE balances SET cents = 1");
    fleet.write("1_first.sql", "SELECT 1");
    fleet.migrate("").await.exits(0);
    fleet.write("2_old.sql", old);
    for name in fleet.names() {
        let line = format!("2, '2_old.sql', '{}', now()", hex::encode(Sha256::digest(old)));
        fleet.sql(&format!("INSERT INTO {name}.bucketbound_migrations VALUES ({line})")).await?;
    }
    fleet.write("3_next.sql", "SELECT 1");
    let gate = Gate::before(fleet.cluster.node(0).sql, 0).await?;
    let run = fleet.spawn(&[gate.address], "--concurrency 1");
    gate.await_arrivals(1).await?;
    fleet.sql("DROP DATABASE m02").await?;
    fleet.create("m02").await?;
    gate.open();
    run.ended().await.exits(1).says("2_old.sql: line 1");
    assert_eq!(fleet.sql("SELECT version FROM m02.bucketbound_migrations").await?, "1");
    Ok(())
}
