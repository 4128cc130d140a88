//! A transaction that could never commit is told so, and not told to retry.

use anyhow::Result;
use lab::{
    client::{Connection, Login},
    cluster::{Cluster, Options},
};

#[tokio::test(flavor = "multi_thread")]
async fn a_write_too_large_to_prepare_is_refused_and_leaves_nothing() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let cluster = Cluster::start(Options::new(env!("CARGO_BIN_EXE_bucketbound"), dir.path(), 1)).await?;
    let mut client = Connection::connect(&cluster.node(0).sql.to_string(), &Login::default()).await?;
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
