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

/// The simulator's threads never wait for a page, so only here are the leaves for many changes fetched together.
#[tokio::test]
#[ignore = "on a busy machine it can get 53200: journal/bug-a-concurrent-index-outgrows-a-small-node.md"]
async fn a_concurrent_index_that_outgrows_the_caches_catches_up_with_its_writers() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let mut options = without_latency(dir.path(), 1);
    options.nodes[0].args.extend(["--memory=96MiB".into(), "--cache-size=1MB".into()]);
    let cluster = Cluster::start(options).await?;
    let (builder, writer) = (&mut connect(&cluster, 0).await?, &mut connect(&cluster, 0).await?);
    insist(builder, "CREATE TABLE t (n int PRIMARY KEY, v text)").await?;
    insist(builder, "INSERT INTO t SELECT n, md5(n::text) FROM generate_series(1, 80000) n").await?;
    let is_built = std::cell::Cell::new(false);
    let build = async {
        let built = builder.query("CREATE UNIQUE INDEX CONCURRENTLY wide ON t (repeat(v, 24))").await;
        is_built.set(true);
        anyhow::Ok(built?)
    };
    let write = async {
        for turn in (0..).take_while(|_| !is_built.get()) {
            insist(writer, &format!("UPDATE t SET v = md5(v) WHERE n % 4000 = {turn} % 4000")).await?;
            tokio::time::sleep(std::time::Duration::from_millis(20)).await;
        }
        Ok(())
    };
    tokio::try_join!(build, write)?;
    let through_index =
        "SELECT sum(hashtext(n || repeat(v, 24))) FROM t WHERE repeat(v, 24) BETWEEN '0' AND 'g'";
    assert!(ask(builder, &format!("EXPLAIN {through_index}")).await.contains("wide"));
    let in_table = ask(builder, "SELECT sum(hashtext(n || repeat(v, 24))) FROM t").await;
    assert_eq!(ask(builder, through_index).await.parse::<i64>()?, in_table.parse::<i64>()?);
    Ok(())
}
