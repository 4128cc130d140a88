//! Indexes of a database that is large enough for them to be built by spilling.

use anyhow::Result;
use lab::cluster::{Cache, Cluster};

use crate::support::*;

/// COMMIT runs the undone statement again, and then starts over from the version that it began with.
#[tokio::test]
async fn a_build_that_was_rolled_back_to_a_savepoint_leaves_nothing() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let cluster = Cluster::start(without_latency(dir.path(), 1)).await?;
    let client = &mut connect(&cluster, 0).await?;
    let rows = |count| format!("SELECT n, repeat(md5(n::text), 28) AS v FROM generate_series(1, {count}) n");
    insist(client, &format!("CREATE DATABASE m; CREATE TABLE m.t AS {}", rows(40_000))).await?;
    // A spill also writes to free pages, which later changes are then compared with.
    insist(client, &format!("CREATE TABLE m.dropped AS {}", rows(10_000))).await?;
    insist(client, "DROP TABLE m.dropped").await?;
    for rest in ["", "ALTER TABLE m.t ADD w int;"] {
        client.query("BEGIN; SAVEPOINT s; CREATE INDEX by_v ON m.t (v)").await?;
        client.query(&format!("ROLLBACK TO s; RELEASE s; {rest} COMMIT")).await?;
    }
    insist(client, "INSERT INTO m.t SELECT n, 'x' FROM generate_series(1, 3000) n").await?;

    cluster.node(0).restart(Cache::Empty).await?;
    assert_eq!(
        ask(&mut connect(&cluster, 0).await?, "SELECT count(v) FROM m.t WHERE w IS NULL").await,
        "43000"
    );
    Ok(())
}

/// Its keys come to 108 MB, and such a node allows a sort in memory 96 MiB.
#[tokio::test]
async fn a_migration_that_holds_an_advisory_lock_builds_an_index_larger_than_memory_allows() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let mut options = without_latency(dir.path(), 1);
    options.nodes[0].args.push("--memory=256MiB".into());
    let cluster = Cluster::start(options).await?;
    let client = &mut connect(&cluster, 0).await?;
    insist(client, "CREATE TABLE t (n int, v text); CREATE TABLE other (n int, v text)").await?;
    for table in ["t", "t", "other"] {
        let rows = "SELECT n, repeat(md5(n::text), 28) FROM generate_series(1, 20000) n";
        insist(client, &format!("INSERT INTO {table} {rows}")).await?;
    }
    client.query("SELECT pg_advisory_lock(1)").await?;
    client.query("CREATE INDEX CONCURRENTLY ON t ((v || v || v))").await?;
    assert_eq!(ask(client, "SELECT count(*) FROM t WHERE v || v || v = repeat(md5('7'), 84)").await, "2");
    Ok(())
}
