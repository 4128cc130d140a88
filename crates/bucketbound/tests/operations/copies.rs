//! `CREATE DATABASE ... TEMPLATE`, of the present and of the past.

use std::{path::Path, sync::Arc, time::Instant};

use anyhow::Result;
use bucket::{Bucket, Listed};
use futures::future::join_all;
use host::Host;
use lab::{
    client::Connection,
    cluster::{Cache, Cluster},
};

use crate::support::*;

/// A digest of the table that [`create_large`] makes.
pub async fn notes(connection: &mut Connection, database: &str) -> String {
    ask(
        connection,
        &format!("SELECT count(*) || ' ' || md5(string_agg(note, '' ORDER BY id)) FROM {database}.notes"),
    )
    .await
}

/// The cluster's objects whose keys contain `part`.
async fn objects(cluster: &Cluster, part: &str) -> Result<Vec<Listed>> {
    let mut listed = Bucket::new(Host::real(), Arc::new(cluster.store()?)).list("", None).await;
    listed.retain(|object| object.key.contains(part));
    Ok(listed)
}

async fn bytes_of(cluster: &Cluster, database: &str) -> Result<u64> {
    Ok(objects(cluster, &format!("/db/{database}/")).await?.iter().map(|object| object.size).sum())
}

async fn restart_cold(cluster: &Cluster) -> Result<Connection> {
    join_all(cluster.nodes().iter().map(|node| node.kill())).await;
    printed(cluster, &["verify"]).await?;
    for node in cluster.nodes() {
        node.restart(Cache::Empty).await?;
    }
    connect(cluster, 0).await
}

/// Drops a template and its copy, restarts every node, and then drops the copy's copy.
async fn drop_a_chain_of_copies(dir: &Path) -> Result<Cluster> {
    let cluster = Cluster::start(options(dir, 3, &["--collect-eagerly"])).await?;
    let sql = &mut connect(&cluster, 0).await?;
    create_large(sql, "shop").await?;
    let original = notes(sql, "shop").await;

    insist(sql, "CREATE DATABASE copy TEMPLATE shop").await?;
    insist(sql, "UPDATE copy.notes SET note = 'changed' WHERE id = 7").await?;
    insist(sql, "CREATE DATABASE grandchild WITH TEMPLATE = copy").await?;
    let changed = notes(sql, "copy").await;
    assert_ne!(changed, original);
    assert_eq!(notes(sql, "shop").await, original);
    eventually("the copy has a snapshot", async || Ok(bytes_of(&cluster, "copy").await? > 1000)).await?;
    assert!(bytes_of(&cluster, "copy").await? < bytes_of(&cluster, "shop").await? / 4);

    insist(sql, "DROP DATABASE shop; DROP DATABASE copy").await?;
    // This one is never pinned, and its turn to expire comes with theirs.
    create_large(sql, "canary").await?;
    eventually("the canary has pages", async || Ok(bytes_of(&cluster, "canary").await? > 100_000)).await?;
    insist(sql, "DROP DATABASE canary").await?;
    eventually("the canary's pages go", async || Ok(bytes_of(&cluster, "canary").await? < 10_000)).await?;
    let sql = &mut restart_cold(&cluster).await?;
    assert_eq!(notes(sql, "grandchild").await, changed);

    insist(sql, "DROP DATABASE grandchild").await?;
    Ok(cluster)
}

async fn pages_and_pins(cluster: &Cluster) -> Result<Vec<Listed>> {
    Ok([objects(cluster, "/pages/").await?, objects(cluster, "/pins/").await?].concat())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_dropped_chain_of_copies_goes_within_a_minute_of_having_owners() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let cluster = drop_a_chain_of_copies(dir.path()).await?;
    insist(&mut connect(&cluster, 0).await?, "DROP DATABASE IF EXISTS shop; DROP DATABASE IF EXISTS copy")
        .await?;
    eventually("every page and pin goes", async || Ok(pages_and_pins(&cluster).await?.is_empty())).await
}

#[tokio::test(flavor = "multi_thread")]
async fn copies_share_pages_outlive_their_template_and_leave_nothing_behind() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let cluster = drop_a_chain_of_copies(dir.path()).await?;
    // Nobody asks for the dropped databases, so they wait for the walk over unowned shards, which ends a minute after
    // the restart. Then each of the chain's two links takes up to two rounds of ten seconds.
    let began = Instant::now();
    loop {
        let left = pages_and_pins(&cluster).await?;
        if left.is_empty() {
            return Ok(());
        }
        assert!(began.elapsed() < 120 * SECOND, "{left:?} are never deleted");
        tokio::time::sleep(SECOND).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_database_is_restored_from_its_own_past() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let mut options = without_latency(dir.path(), 2);
    options.nodes.iter_mut().for_each(|node| node.args.extend(["--snapshot-after".into(), "1s".into()]));
    let cluster = Cluster::start(options).await?;
    let sql = &mut connect(&cluster, 0).await?;
    let before_it_was = ask(sql, "SELECT now()").await;
    create_large(sql, "shop").await?;
    eventually("it has a snapshot", async || Ok(!objects(&cluster, "/image/").await?.is_empty())).await?;
    insist(sql, "UPDATE shop.notes SET note = 'paid' WHERE id % 1000 = 0").await?;
    let (original, moment) = (notes(sql, "shop").await, ask(sql, "SELECT now()").await);
    insist(sql, "DELETE FROM shop.notes").await?;

    let restore = |name: &str, moment: &str| {
        format!(
            "SET bucketbound.as_of = '{moment}'; CREATE DATABASE {name} TEMPLATE shop; RESET bucketbound.as_of"
        )
    };
    insist(sql, &restore("restored", &moment)).await?;
    assert_eq!(notes(sql, "restored").await, original);
    assert_eq!(ask(sql, &restore("shop", &moment)).await, "42P04");
    assert_eq!(ask(sql, &restore("early", &before_it_was)).await, "3D000");

    insist(sql, "DROP DATABASE shop").await?;
    insist(sql, &format!("SET bucketbound.as_of = '{moment}'")).await?;
    assert_eq!(ask(sql, "CREATE DATABASE blank").await, "25006");
    insist(sql, "CREATE DATABASE shop TEMPLATE shop").await?;
    insist(sql, "RESET bucketbound.as_of").await?;
    insist(sql, "INSERT INTO restored.notes VALUES (0, 'new')").await?;
    let after = ask(sql, "SELECT now()").await;

    let sql = &mut restart_cold(&cluster).await?;
    assert_eq!(notes(sql, "shop").await, original);
    insist(sql, "DROP DATABASE shop").await?;
    for moment in [moment, after] {
        insist(sql, &format!("SET bucketbound.as_of = '{moment}'")).await?;
        assert_eq!(notes(sql, "shop").await, original);
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_copy_takes_the_rows_and_nothing_that_belongs_to_a_role_or_a_session() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let (cluster, mut administrator) = platform(dir.path(), 2, &[]).await?;
    let (sql, merchant) = (&mut administrator, &mut log_in(&cluster, 1, "m1", "m1").await?);
    insist(merchant, "CREATE SEQUENCE ids; INSERT INTO t VALUES (nextval('ids'))").await?;
    insist(merchant, "CREATE TEMPORARY TABLE scratch (a int)").await?;
    insist(merchant, "SELECT pg_advisory_lock(1)").await?;

    insist(sql, "CREATE DATABASE m3 TEMPLATE m1").await?;
    let copy = &mut log_in(&cluster, 0, "postgres", "m3").await?;
    assert_eq!(ask(copy, "SELECT a FROM t").await, "1");
    assert_eq!(ask(copy, "SELECT nextval('ids') > 1").await, "t");
    assert_eq!(ask(copy, "SELECT count(*) FROM pg_class WHERE relname = 'scratch'").await, "0");
    assert_eq!(ask(copy, "SELECT pg_try_advisory_lock(1)").await, "t");
    assert_eq!(ask(merchant, "SELECT count(*) FROM scratch").await, "0");

    assert_eq!(ask(merchant, "SELECT * FROM m3.public.t").await, "42501");
    let other = &mut log_in(&cluster, 1, "m2", "m2").await?;
    for statement in ["CREATE DATABASE m4 TEMPLATE m2", "CREATE DATABASE m2 TEMPLATE m1"] {
        assert_eq!(ask(other, statement).await, "42501");
    }
    for (statement, answer) in [
        ("CREATE DATABASE m4 TEMPLATE pg_access", "42501"),
        ("CREATE DATABASE m4 TEMPLATE nobody", "3D000"),
        ("CREATE DATABASE m4 TEMPLATE m4", "3D000"),
        ("CREATE DATABASE m2 TEMPLATE m1", "42P04"),
        ("CREATE DATABASE postgres TEMPLATE m1", "42P04"),
        ("CREATE DATABASE IF NOT EXISTS m2 TEMPLATE m1", ""),
        ("CREATE DATABASE m4 TEMPLATE m1 TEMPLATE m2", "42601"),
        ("CREATE DATABASE m4 TEMPLATE m1 ENCODING latin1", "0A000"),
        ("INSERT INTO m1.t VALUES ('x'); CREATE DATABASE m4 TEMPLATE m1", "25001"),
        ("BEGIN READ ONLY; CREATE DATABASE m4 TEMPLATE m1; COMMIT", "25006"),
        ("ROLLBACK", ""),
        ("BEGIN; CREATE DATABASE m4 TEMPLATE m1", "25001"),
        ("ROLLBACK", ""),
        ("SELECT count(*) FROM m2.t", "0"),
        ("SELECT count(*) FROM pg_database WHERE datname = 'm4'", "0"),
        ("CREATE DATABASE m5 TEMPLATE postgres", ""),
        ("CREATE TABLE m5.t (a int)", ""),
    ] {
        assert_eq!(ask(sql, statement).await, answer, "{statement}");
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_copy_may_be_called_by_a_keyword() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let cluster = Cluster::start(options(dir.path(), 1, &[])).await?;
    let sql = &mut connect(&cluster, 0).await?;
    insist(sql, "CREATE DATABASE shop; CREATE TABLE shop.t AS SELECT 7 AS a").await?;
    insist(sql, "CREATE DATABASE exists TEMPLATE shop").await?;
    assert_eq!(ask(sql, "SELECT a FROM exists.t").await, "7");
    assert_eq!(ask(sql, "SELECT count(*) FROM pg_database WHERE datname = 'template'").await, "0");
    Ok(())
}
