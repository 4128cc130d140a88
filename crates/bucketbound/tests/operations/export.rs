//! `export`, read back by a SQLite that knows nothing of ours.

use std::sync::{
    Arc,
    atomic::{AtomicI64, Ordering::SeqCst},
};

// SQLite is compiled to call a function of this crate.
use pages as _;

use anyhow::Result;
use bucket::Bucket;
use futures::future::join_all;
use host::Host;
use lab::{
    bucket::Faults,
    cluster::{Cluster, Options, Port, Storage},
};
use rusqlite::Connection as Sqlite;

use crate::support::*;

async fn exported(cluster: &Cluster, database: &str, file: &str) -> Result<Sqlite> {
    printed(cluster, &["export", database, "--output", file]).await?;
    let sqlite = Sqlite::open(cluster.dir().join(file))?;
    assert_eq!(ask::<String>(&sqlite, "PRAGMA integrity_check"), "ok");
    Ok(sqlite)
}

fn ask<T: rusqlite::types::FromSql>(sqlite: &Sqlite, sql: &str) -> T {
    sqlite.query_row(sql, (), |row| row.get(0)).unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_busy_database_is_exported_current_without_fencing_anyone_and_again_after_a_crash() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let cluster = Cluster::start(options(dir.path(), 3, &["--collect-eagerly"])).await?;
    let mut connection = connect(&cluster, 0).await?;
    create_large(&mut connection, "shop").await?;

    // Each round rewrites a twentieth of the pages, so that objects keep being collected.
    let acknowledged = AtomicI64::new(0);
    let write = async {
        for round in 1.. {
            let change = format!(
                "UPDATE shop.notes SET note = upper(note) || 'x' WHERE id / 1000 = {round} % 20;
                 INSERT INTO shop.notes VALUES (-{round}, 'round')"
            );
            insist(&mut connection, &change).await?;
            acknowledged.store(round, SeqCst);
        }
        anyhow::Ok(())
    };
    let rounds = "SELECT count(*) FROM notes WHERE id < 0";
    let export = async {
        for file in ["first", "second", "third"] {
            tokio::time::sleep(SECOND).await;
            let before = acknowledged.load(SeqCst);
            assert!(ask::<i64>(&exported(&cluster, "shop", file).await?, rounds) >= before);
        }
        assert!(
            complaint(&cluster, &["export", "shop", "--output", "first"]).await?.contains("exists already")
        );
        assert!(complaint(&cluster, &["export", "nobody"]).await?.contains("does not exist"));
        for node in 0..3 {
            assert!(!log_of(&cluster, node)?.contains("fenced"));
        }
        anyhow::Ok(())
    };
    tokio::select! {
        failed = write => failed?,
        done = export => done?,
    }

    insist(&mut connect(&cluster, 1).await?, "INSERT INTO shop.notes VALUES (0, 'last')").await?;
    join_all(cluster.nodes().iter().map(|node| node.kill())).await;
    let sqlite = exported(&cluster, "shop", "stopped").await?;
    assert_eq!(ask::<String>(&sqlite, "SELECT note FROM notes WHERE id = 0"), "last");
    assert_eq!(ask::<i64>(&sqlite, "SELECT count(*) FROM notes WHERE id > 0"), 20_000);
    assert!(complaint(&cluster, &["export", "nobody"]).await?.contains("does not exist"));
    Ok(())
}

#[tokio::test]
async fn our_collations_and_functions_are_needed_to_verify_a_database_and_not_to_read_its_export()
-> Result<()> {
    let dir = tempfile::tempdir()?;
    let cluster = Cluster::start(options(dir.path(), 1, &[])).await?;
    let mut connection = connect(&cluster, 0).await?;
    insist(&mut connection, "CREATE DATABASE shop").await?;
    let schema = "
        SET search_path = shop;
        CREATE TABLE rates (rate NUMERIC PRIMARY KEY, name TEXT, term INTERVAL);
        CREATE INDEX ON rates (name);
        CREATE INDEX ON rates (lower(name));
        CREATE UNIQUE INDEX ON rates (term);
        INSERT INTO rates VALUES (9.5, 'Low', '2 days'), (10.25, 'High', '10 hours')";
    insist(&mut connection, schema).await?;

    let sqlite = exported(&cluster, "shop", "shop.sqlite").await?;
    assert_eq!(ask::<String>(&sqlite, "SELECT rate FROM rates WHERE name = 'High'"), "10.25");
    assert_eq!(ask::<i64>(&sqlite, "SELECT count(*) FROM sqlite_schema WHERE type = 'index'"), 1);
    sqlite.execute_batch("INSERT INTO rates VALUES ('1', 'New', NULL); VACUUM")?;
    cluster.node(0).kill().await;
    assert!(printed(&cluster, &["verify"]).await?.contains("Sound databases: 1."));

    // The check can fail: this index now claims to be of another column.
    sqlite.execute_batch(
        "PRAGMA writable_schema = ON; UPDATE sqlite_schema SET sql = replace(sql, 'name', 'term') WHERE type = 'index'",
    )?;
    assert!(sql::file::check_integrity(&cluster.dir().join("shop.sqlite"))[0].contains("missing from index"));
    Ok(())
}

#[tokio::test]
async fn an_export_holds_no_deleted_row_and_no_dropped_column() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let cluster = Cluster::start(without_latency(dir.path(), 1)).await?;
    let changes = "
        CREATE DATABASE shop;
        SET search_path = shop;
        CREATE TABLE payments (card TEXT PRIMARY KEY, id NUMERIC UNIQUE, payer TEXT);
        INSERT INTO payments VALUES ('secret 1', 1, 'Ann'), ('secret 2', 2, 'secret'), ('secret 3', 3, 'Bob');
        DELETE FROM payments WHERE id = 2;
        ALTER TABLE payments ADD code TEXT DEFAULT 'secret';
        ALTER TABLE payments DROP card, DROP code;
        CREATE TABLE bare AS SELECT 'secret' AS one, 'secret' AS other;
        ALTER TABLE bare DROP one, DROP other";
    insist(&mut connect(&cluster, 0).await?, changes).await?;

    let sqlite = exported(&cluster, "shop", "shop.sqlite").await?;
    let columns = "SELECT group_concat(name) FROM pragma_table_info('payments')";
    assert_eq!(ask::<String>(&sqlite, columns), "id,payer");
    assert_eq!(ask::<String>(&sqlite, "SELECT group_concat(id || payer) FROM payments"), "1Ann,3Bob");
    assert_eq!(ask::<i64>(&sqlite, "SELECT count(*) FROM bare"), 1);
    assert!(!String::from_utf8_lossy(&std::fs::read(cluster.dir().join("shop.sqlite"))?).contains("secret"));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_copy_of_the_bucket_is_not_taken_for_its_running_original() -> Result<()> {
    let (dir, copy_dir) = (tempfile::tempdir()?, tempfile::tempdir()?);
    let cluster = Cluster::start(without_latency(dir.path(), 1)).await?;
    let connection = &mut connect(&cluster, 0).await?;
    insist(connection, "CREATE DATABASE shop; CREATE TABLE shop.t AS SELECT 1 AS n").await?;
    exported(&cluster, "shop", "snapshot").await?;
    insist(connection, "INSERT INTO shop.t VALUES (2)").await?;

    let storage =
        Storage::External { url: "s3://bucketbound/copy".into(), variables: cluster.variables("copy") };
    let copy = Cluster::start(Options { storage, ..options(copy_dir.path(), 0, &[]) }).await?;
    let [from, to] =
        [cluster.store()?, copy.store()?].map(|store| Bucket::new(Host::real(), Arc::new(store)));
    cluster.node(0).pause().await;
    for object in from.list("", None).await {
        if let Some(body) = from.get(&object.key).await {
            to.put(&object.key, body).await;
        }
    }
    cluster.node(0).resume();
    insist(connection, "INSERT INTO shop.t VALUES (4)").await?;

    assert_eq!(ask::<i64>(&exported(&copy, "shop", "copied").await?, "SELECT sum(n) FROM t"), 3);
    let (verified, refusal) = tokio::try_join!(
        printed(&copy, &["verify"]),
        complaint(&copy, &["backup", "--to", "s3://bucketbound/backup"])
    )?;
    assert!(verified.contains("Sound databases: 1.") && refusal.contains("no node"), "{verified}{refusal}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cluster_that_writes_and_cannot_be_dialled_is_not_taken_for_stopped() -> Result<()> {
    let (dir, closed) = (tempfile::tempdir()?, Port::any()?);
    let mut options = options(dir.path(), 1, &[]);
    options.nodes[0].advertise = Some(closed.address().to_string());
    let cluster = Cluster::start(options).await?;
    let connection = &mut connect(&cluster, 0).await?;
    insist(connection, "CREATE DATABASE shop; CREATE TABLE shop.t AS SELECT 1 AS n").await?;
    insist(connection, "CREATE DATABASE mill; CREATE TABLE mill.t AS SELECT 1 AS n").await?;

    // From so far away, no pause of the writers is long enough for a recovery.
    cluster
        .control()?
        .set_faults_on("operator", "", Faults { delay: SECOND / 4, ..Faults::default() })
        .await?;
    // The export's own seals hide the decisions of payments, which must not be taken for a loss.
    for sql in ["UPDATE shop.t SET n = n + 1", "UPDATE shop.t SET n = n - 1; UPDATE mill.t SET n = n + 1"] {
        let write = async |_| -> Result<()> {
            let connection = &mut connect(&cluster, 0).await?;
            loop {
                insist(connection, sql).await?;
            }
        };
        let refusal = tokio::select! {
            failed = futures::future::try_join_all((0..8).map(write)) => return failed.map(drop),
            refusal = complaint(&cluster, &["export", "shop"]) => refusal?,
        };
        assert!(refusal.contains("out of reach") && !refusal.contains("corrupt"), "{refusal}");
        assert!(!cluster.dir().join("shop.sqlite").exists());
    }

    cluster.clear_faults().await?;

    // An idle owner changes nothing that the export reads.
    insist(connection, "CREATE TABLE shop.last AS SELECT 7 AS n").await?;
    assert_eq!(ask::<i64>(&exported(&cluster, "shop", "idle").await?, "SELECT n FROM last"), 7);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn an_export_holds_nothing_of_any_session() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let cluster = Cluster::start(without_latency(dir.path(), 1)).await?;
    insist(
        &mut connect(&cluster, 0).await?,
        "CREATE DATABASE shop; CREATE TABLE shop.sqlitey AS SELECT 1 AS n",
    )
    .await?;
    let session = &mut log_in(&cluster, 0, "postgres", "shop").await?;
    for sql in [
        "SELECT pg_advisory_lock(7)",
        "CREATE TEMP TABLE private (id serial PRIMARY KEY, note text DEFAULT 'private' CONSTRAINT filled CHECK (note <> ''))",
        "INSERT INTO private DEFAULT VALUES",
        "COMMENT ON COLUMN private.note IS 'private'; COMMENT ON CONSTRAINT filled ON private IS 'private'",
        "CREATE TEMP VIEW shown AS SELECT 'private' AS word",
        "CREATE FUNCTION pg_temp.told() RETURNS text LANGUAGE sql AS $$ SELECT 'private' $$",
    ] {
        insist(session, sql).await?;
    }
    let sqlite = exported(&cluster, "shop", "file").await?;
    let tables = "SELECT group_concat(name ORDER BY name) FROM sqlite_schema WHERE type = 'table'";
    assert_eq!(
        ask::<String>(&sqlite, tables),
        "bucketbound catalog,bucketbound deferred,bucketbound sequences,sqlitey"
    );
    assert_eq!(ask::<i64>(&sqlite, "SELECT count(*) FROM \"bucketbound sequences\""), 0);
    let bytes = std::fs::read(cluster.dir().join("file"))?;
    assert!(!String::from_utf8_lossy(&bytes).contains("private"));
    Ok(())
}

#[tokio::test]
async fn a_partitioned_table_has_the_rows_of_its_partitions() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let cluster = Cluster::start(options(dir.path(), 1, &[])).await?;
    let mut connection = connect(&cluster, 0).await?;
    insist(&mut connection, "CREATE DATABASE shop").await?;
    let mut schema = String::from(
        "SET search_path = shop; CREATE TABLE unused (cents int) PARTITION BY RANGE (cents);
        CREATE TABLE dues (id numeric PRIMARY KEY, gone int, cents int) PARTITION BY RANGE (id); ALTER TABLE dues DROP gone;
        CREATE TABLE rest PARTITION OF dues DEFAULT;
        CREATE TABLE small PARTITION OF dues FOR VALUES FROM (1) TO (511) PARTITION BY LIST (id);",
    );
    schema.extend((1..=510).map(|n| format!("CREATE TABLE p{n} PARTITION OF small FOR VALUES IN ({n});")));
    insist(&mut connection, &(schema + "INSERT INTO dues SELECT generate_series(1, 600), 2")).await?;
    let sqlite = exported(&cluster, "shop", "shop.sqlite").await?;
    let sum = |table| ask::<f64>(&sqlite, &format!("SELECT total(cents) FROM {table}"));
    assert_eq!(["dues", "small", "rest", "unused"].map(sum), [1200.0, 1020.0, 180.0, 0.0]);
    Ok(())
}
