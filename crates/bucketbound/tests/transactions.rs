//! What others do under an interactive transaction, and a transaction that could never commit.

mod common;

use std::path::Path;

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
