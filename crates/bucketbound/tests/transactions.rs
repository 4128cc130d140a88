//! What others do under an interactive transaction, and a transaction that could never commit.

mod common;

use std::{
    path::Path,
    time::{Duration, Instant},
};

use anyhow::Result;
use common::{connect, options};
use lab::{client::Connection, cluster::Cluster};

async fn node_with_two_clients(dir: &Path) -> Result<(Cluster, Connection, Connection)> {
    let cluster = Cluster::start(options(dir, 1, &[])).await?;
    let (first, second) = (connect(&cluster, 0).await?, connect(&cluster, 0).await?);
    Ok((cluster, first, second))
}

#[tokio::test(flavor = "multi_thread")]
async fn a_transaction_whose_sequence_restarts_or_goes_is_told_to_retry() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let (_cluster, mut slow, mut other) = node_with_two_clients(dir.path()).await?;
    other.query("CREATE DATABASE shop; CREATE TABLE shop.t (id serial PRIMARY KEY)").await?;

    let insert = "INSERT INTO shop.t DEFAULT VALUES";
    for (first, meanwhile, then) in [
        (insert, "TRUNCATE shop.t RESTART IDENTITY", "COMMIT"),
        ("TABLE shop.t", "DROP DATABASE shop", insert),
    ] {
        slow.query("BEGIN").await?;
        slow.query(first).await?;
        other.query(meanwhile).await?;
        assert_eq!(slow.query(then).await.unwrap_err().code(), Some("40001"), "after {meanwhile}");
        slow.query("ROLLBACK").await?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_first_read_after_a_write_is_of_the_newest_version_that_bears_its_count_out() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let (_cluster, mut slow, mut other) = node_with_two_clients(dir.path()).await?;
    other.query("CREATE DATABASE shop; CREATE TABLE shop.keys (key int PRIMARY KEY)").await?;

    slow.query("BEGIN; INSERT INTO shop.keys VALUES (1)").await?;
    other.query("INSERT INTO shop.keys VALUES (2)").await?;
    assert_eq!(slow.query("TABLE shop.keys").await?[0].rows.len(), 2);
    slow.query("COMMIT").await?;

    slow.query("BEGIN; INSERT INTO shop.keys VALUES (3)").await?;
    other.query("INSERT INTO shop.keys VALUES (3)").await?;
    assert_eq!(slow.query("TABLE shop.keys").await.unwrap_err().code(), Some("40001"));
    Ok(())
}

/// It must not be told to retry.
#[tokio::test(flavor = "multi_thread")]
async fn a_write_too_large_to_prepare_is_refused_and_leaves_nothing() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let cluster = Cluster::start(options(dir.path(), 1, &[])).await?;
    let mut client = connect(&cluster, 0).await?;
    for name in ["a", "b"] {
        client.query(&format!("CREATE DATABASE {name}; CREATE TABLE {name}.t (x TEXT UNIQUE)")).await?;
    }

    let small = "INSERT INTO a.t VALUES ('once')";
    let large = "INSERT INTO b.t SELECT n || repeat('x', 1000000) FROM generate_series(1, 40) n";
    assert_eq!(client.query(&format!("{small}; {large}")).await.unwrap_err().code(), Some("54000"));
    client.query(small).await?;
    // A retry must hear that it is one, whatever else is wrong with it.
    assert_eq!(client.query(&format!("{small}; {large}")).await.unwrap_err().code(), Some("23505"));
    Ok(())
}

/// Takes some tens of milliseconds, and gives the same answer whatever is in the table.
const BRIEF: &str = "SELECT count(*) FROM generate_series(1, 100000) WHERE EXISTS (TABLE shop.t)";
const ENDLESS: &str =
    "WITH RECURSIVE n (i) AS (SELECT id FROM shop.t UNION ALL SELECT i FROM n) SELECT count(*) FROM n";
const LIMIT: Duration = Duration::from_secs(1);

/// Begins a transaction that writes, and whose statements together take three times their timeout.
async fn outlast_the_limit(client: &mut Connection) -> Result<usize> {
    client.query(&format!("SET statement_timeout = {}", LIMIT.as_millis())).await?;
    client.query("BEGIN; INSERT INTO shop.t VALUES (2)").await?;
    let (began, mut count) = (Instant::now(), 0);
    while began.elapsed() < 3 * LIMIT {
        client.query(BRIEF).await?;
        count += 1;
    }
    Ok(count)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_timeout_belongs_to_each_statement() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let (_cluster, mut client, mut other) = node_with_two_clients(dir.path()).await?;
    other.query("CREATE DATABASE shop; CREATE TABLE shop.t (id int); INSERT INTO shop.t VALUES (1)").await?;

    // The database changes, so COMMIT runs them all again.
    let count = outlast_the_limit(&mut client).await?;
    other.query("INSERT INTO shop.t VALUES (3)").await?;
    client.query("COMMIT").await?;

    let script = vec![BRIEF; count].join(";");
    client.query(&script).await?;
    let long =
        format!("SELECT count(*) FROM generate_series(1, {count}) a, generate_series(1, 200000) b, shop.t");
    let raised = format!("TABLE shop.t; SET LOCAL statement_timeout = '5min'; {long}");
    client.query(&raised).await?;

    // The time that the others leave unused is not the endless one's to spend.
    let began = Instant::now();
    let lowered = format!("SET statement_timeout = 0; TABLE shop.t; SET statement_timeout = 200; {ENDLESS}");
    for query in [format!("{ENDLESS}; {}", ["TABLE shop.t"; 100].join(";")), lowered] {
        assert_eq!(client.query(&query).await.unwrap_err().code(), Some("57014"));
    }
    assert!(began.elapsed() < 10 * LIMIT);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_transaction_whose_databases_have_not_changed_does_not_run_again() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let (_cluster, mut client, mut other) = node_with_two_clients(dir.path()).await?;
    other.query("CREATE DATABASE shop; CREATE TABLE shop.t (id int); INSERT INTO shop.t VALUES (1)").await?;
    other.query("CREATE DATABASE bank; CREATE TABLE bank.t (id int)").await?;

    outlast_the_limit(&mut client).await?;
    let began = Instant::now();
    client.query("INSERT INTO bank.t VALUES (1) RETURNING id").await?;
    client.query("COMMIT").await?;
    assert!(began.elapsed() < LIMIT, "it took {:?}", began.elapsed());
    assert_eq!(other.query("TABLE shop.t").await?[0].rows.len(), 2);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_deferred_key_is_checked_though_nothing_runs_again() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let (_cluster, mut client, _) = node_with_two_clients(dir.path()).await?;
    let table = "CREATE TABLE shop.t (id int PRIMARY KEY, parent int REFERENCES shop.t INITIALLY DEFERRED)";
    client.query(&format!("CREATE DATABASE shop; {table}")).await?;
    client.query("BEGIN; INSERT INTO shop.t VALUES (1, 2)").await?;
    assert_eq!(client.query("COMMIT").await.unwrap_err().code(), Some("23503"));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_sets_the_default_for_reads_and_a_session_may_differ() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let cluster = Cluster::start(options(dir.path(), 1, &["--reads", "leased"])).await?;
    let mut client = connect(&cluster, 0).await?;
    for (change, shown) in [
        ("SELECT", "leased"),
        ("SET bucketbound.reads = CONFIRMED", "confirmed"),
        ("RESET bucketbound.reads", "leased"),
    ] {
        let answers = client.query(&format!("{change}; SHOW bucketbound.reads")).await?;
        assert_eq!(answers[1].rows[0].text(0), Some(shown));
    }
    assert_eq!(client.query("SET bucketbound.reads = stale").await.unwrap_err().code(), Some("22023"));
    Ok(())
}

#[tokio::test]
async fn a_lock_on_a_partition_keeps_its_rows_from_others() -> anyhow::Result<()> {
    let dir = tempfile::tempdir()?;
    let cluster = lab::cluster::Cluster::start(common::without_latency(dir.path(), 1)).await?;
    let (holder, other) =
        (&mut common::connect(&cluster, 0).await?, &mut common::connect(&cluster, 0).await?);
    let set_up = "CREATE TABLE p (id int PRIMARY KEY) PARTITION BY RANGE (id);
        CREATE TABLE p1 PARTITION OF p FOR VALUES FROM (0) TO (10); INSERT INTO p VALUES (1)";
    common::insist(holder, set_up).await?;
    holder.query("BEGIN; LOCK p1 IN EXCLUSIVE MODE").await?;
    for table in ["p1", "p"] {
        let refused =
            other.query(&format!("SET lock_timeout = 100; SELECT id FROM {table} FOR UPDATE")).await.err();
        assert_eq!(refused.as_ref().and_then(|it| it.code()), Some("55P03"), "{table}");
    }
    Ok(())
}
