//! What others do under an interactive transaction.

use std::path::Path;

use anyhow::Result;
use lab::{
    client::{Connection, Login},
    cluster::{Cluster, Options},
};

async fn node_with_two_clients(dir: &Path) -> Result<(Cluster, Connection, Connection)> {
    let cluster = Cluster::start(Options::new(env!("CARGO_BIN_EXE_bucketbound"), dir, 1)).await?;
    let (address, login) = (cluster.node(0).sql.to_string(), Login::default());
    Ok((cluster, Connection::connect(&address, &login).await?, Connection::connect(&address, &login).await?))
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
