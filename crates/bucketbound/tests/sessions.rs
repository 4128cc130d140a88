//! What a session is promised about sequences, the past, timeouts, whole transactions and a lone COPY, against a real node.

mod common;

use anyhow::Result;
use common::{connect, eventually, insist, options, without_latency};
use lab::{
    bucket::{Faults, Outage},
    client::{Connection, Login},
    cluster::{Cache, Cluster, Options},
};

/// A cluster with the database `shop`, and a connection to that.
async fn shop(options: Options) -> Result<(Cluster, Connection)> {
    let cluster = Cluster::start(options).await?;
    let create = "CREATE DATABASE shop; CREATE TABLE shop.t AS SELECT 1 AS n";
    insist(&mut connect(&cluster, 0).await?, create).await?;
    let client = log_in(&cluster).await?;
    Ok((cluster, client))
}

async fn log_in(cluster: &Cluster) -> Result<Connection> {
    let login = Login { database: "shop".into(), ..Login::default() };
    Ok(Connection::connect(&cluster.node(0).sql.to_string(), &login).await?)
}

/// The first field of the last statement's first row.
async fn value(client: &mut Connection, sql: &str) -> Result<String> {
    let answers = insist(client, sql).await?;
    Ok(answers[answers.len() - 1].rows[0].text(0).unwrap_or("NULL").into())
}

#[tokio::test(flavor = "multi_thread")]
async fn in_the_past_a_name_means_the_temporary_table_that_it_meant_then() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let (cluster, mut client) = shop(without_latency(dir.path(), 1)).await?;
    let before = value(&mut client, "SELECT now()").await?;
    insist(&mut client, "CREATE TEMP TABLE t AS SELECT 2 AS n").await?;
    let after = value(&mut client, "SELECT now()").await?;
    insist(&mut client, "UPDATE t SET n = 3").await?;
    let read = |moment: &str| format!("SET bucketbound.as_of = '{moment}'; TABLE t");
    assert_eq!(value(&mut client, &read(&after)).await?, "2");
    assert_eq!(value(&mut client, &read(&before)).await?, "1");
    assert_eq!(value(&mut log_in(&cluster).await?, &read(&after)).await?, "1");
    Ok(())
}

/// COMMIT makes the sequences again, and the first then gets the id that the second had.
#[tokio::test(flavor = "multi_thread")]
async fn a_transaction_draws_from_its_new_sequences_beside_other_definitions() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let (cluster, mut other) = shop(without_latency(dir.path(), 1)).await?;
    let draw = "BEGIN; CREATE TEMP SEQUENCE a; CREATE TEMP SEQUENCE b START 50; \
                INSERT INTO t VALUES (nextval('a')), (nextval('b'))";
    for (round, (last, expected)) in [("1", None), ("currval('a')", Some("40001"))].into_iter().enumerate() {
        let mut client = log_in(&cluster).await?;
        insist(&mut client, "CREATE TEMP TABLE scratch (n int)").await?;
        client.query(&format!("{draw}; INSERT INTO t VALUES ({last})")).await?;
        insist(&mut other, &format!("CREATE SEQUENCE s{round}")).await?;
        assert_eq!(client.query("COMMIT").await.err().as_ref().and_then(|it| it.code()), expected);
        assert_ne!(value(&mut client, "SELECT currval('a')").await.ok().as_deref(), Some("50"));
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_login_as_of_now_reads_the_moment_of_that_login() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let (cluster, mut writer) = shop(without_latency(dir.path(), 1)).await?;
    let mut config = tokio_postgres::Config::new();
    config.user("postgres").dbname("shop").options("-c bucketbound.as_of=now");
    let stream = tokio::net::TcpStream::connect(cluster.node(0).sql).await?;
    let (reader, driver) = config.connect_raw(stream, tokio_postgres::NoTls).await?;
    tokio::spawn(driver);
    insist(&mut writer, "UPDATE t SET n = 2").await?;
    assert_eq!(reader.query_one("TABLE t", &[]).await?.get::<_, i32>(0), 1);
    Ok(())
}

/// A read that waited for the bucket to fail would get 40001.
#[tokio::test(flavor = "multi_thread")]
async fn a_timeout_ends_a_read_that_waits_for_a_silent_bucket() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let (cluster, mut whole) = shop(without_latency(dir.path(), 1)).await?;
    let mut stepwise = log_in(&cluster).await?;
    for client in [&mut whole, &mut stepwise] {
        insist(client, "TABLE t; SET statement_timeout = '100ms'").await?;
    }
    cluster.set_faults_on(0, "", Faults { outage: Some(Outage::Silent), ..Faults::default() }).await?;
    let (whole, stepwise) = tokio::join!(whole.query("TABLE t"), stepwise.query("BEGIN; TABLE t"));
    assert_eq!([whole.unwrap_err().code(), stepwise.unwrap_err().code()], [Some("57014"); 2]);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lone_copy_is_set_aside_before_it_outgrows_a_small_node() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let (_cluster, mut client) = shop(options(dir.path(), 1, &["--memory", "512MiB"])).await?;
    insist(&mut client, "CREATE TABLE notes (id int PRIMARY KEY, note text)").await?;
    let note = "x".repeat(1000);
    let rows = String::from_iter((0..130_000).map(|id| format!("{id}\t{note}\n")));
    // A stall of the machine may get it refused with 40001, like any other write.
    eventually("the rows were copied", async || {
        match client.copy_in("COPY notes FROM STDIN", rows.as_bytes()).await {
            Err(failure) if failure.code() == Some("40001") => Ok(false),
            copied => Ok(copied?[0].count() == Some(130_000)),
        }
    })
    .await
}

/// The size of its file says nothing of what its defaults and indexes add.
#[tokio::test(flavor = "multi_thread")]
async fn a_lone_copy_may_write_far_more_than_its_file() {
    let dir = tempfile::tempdir().unwrap();
    let (_cluster, mut client) = shop(options(dir.path(), 1, &["--memory", "4GiB"])).await.unwrap();
    insist(&mut client, "CREATE TABLE notes (id int, terms text DEFAULT repeat('x', 500000))").await.unwrap();
    // A stall of the machine may get it refused with 40001, like any other write.
    let copy = async || match client.copy_in("COPY notes (id) FROM STDIN", "1\n".repeat(600).as_bytes()).await
    {
        Err(failure) if failure.code() == Some("40001") => Ok(false),
        copied => Ok(copied?[0].count() == Some(600)),
    };
    eventually("the rows were copied", copy).await.unwrap();
    assert_eq!(value(&mut client, "SELECT sum(length(terms)) FROM notes").await.unwrap(), "300000000");
}

/// A lock function makes the statements before it run, and their row changes while it waits.
#[tokio::test(flavor = "multi_thread")]
async fn a_whole_transaction_that_takes_a_lock_after_a_write_does_not_conflict() {
    let dir = tempfile::tempdir().unwrap();
    let (cluster, mut whole) = shop(without_latency(dir.path(), 1)).await.unwrap();
    let mut other = log_in(&cluster).await.unwrap();
    insist(&mut other, "SELECT pg_advisory_lock(2)").await.unwrap();
    let meanwhile = async {
        let has_written = async || Ok(value(&mut other, "SELECT pg_try_advisory_xact_lock(1)").await? == "f");
        eventually("the transaction has written", has_written).await.unwrap();
        insist(&mut other, "UPDATE t SET n = n + 1").await.unwrap();
        insist(&mut other, "SELECT pg_advisory_unlock(2)").await.unwrap();
    };
    let pay = "UPDATE t SET n = n + 1 RETURNING n; SELECT pg_advisory_xact_lock(1); SELECT pg_advisory_xact_lock(2)";
    tokio::join!(whole.query(pay), meanwhile).0.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_whole_transaction_does_not_conflict_on_a_busy_row_that_its_role_may_only_read() {
    let dir = tempfile::tempdir().unwrap();
    let (cluster, _) = shop(options(dir.path(), 1, &[])).await.unwrap();
    let grant = "CREATE DATABASE own; CREATE TABLE own.log (n int); CREATE ROLE clerk LOGIN PASSWORD 'secret'; \
                 GRANT ALL ON DATABASE own TO clerk; GRANT SELECT ON DATABASE shop TO clerk";
    insist(&mut connect(&cluster, 0).await.unwrap(), grant).await.unwrap();
    let login = Login { user: "clerk".into(), password: Some("secret".into()), database: "own".into() };
    let mut clerk = Connection::connect(&cluster.node(0).sql.to_string(), &login).await.unwrap();
    let keep_busy = async |_| {
        let mut writer = log_in(&cluster).await.unwrap();
        loop {
            writer.query("UPDATE t SET n = n + 1").await.ok();
        }
    };
    let copy = async {
        for _ in 0..5 {
            let whole = "TABLE shop.public.t; INSERT INTO log VALUES (1); SELECT pg_advisory_xact_lock(1)";
            let failure = clerk.query(whole).await.err().map(|failure| failure.to_string());
            assert!(failure.as_ref().is_none_or(|it| !it.contains("another transaction")), "{failure:?}");
        }
    };
    tokio::select! {
        () = copy => {}
        _ = futures::future::join_all((0..4).map(keep_busy)) => {}
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn transactions_that_run_step_by_step_do_not_queue() {
    let dir = tempfile::tempdir().unwrap();
    let (cluster, _) = shop(options(dir.path(), 1, &[])).await.unwrap();
    let whole =
        "BEGIN; UPDATE t SET n = n + 1 RETURNING n; DECLARE c CURSOR FOR TABLE t; FETCH c; TABLE t; COMMIT";
    let send = async |_| {
        let mut client = log_in(&cluster).await.unwrap();
        tokio::time::timeout(5 * common::SECOND, client.query(whole)).await.is_ok_and(|sent| sent.is_ok())
    };
    assert!(!futures::future::join_all((0..100).map(send)).await.contains(&false), "no commit in 5 s");
}

/// Only new pages can go to the bucket before the commit, so it moves the table to such.
#[tokio::test(flavor = "multi_thread")]
async fn a_lone_copy_may_change_all_of_a_large_index() {
    let dir = tempfile::tempdir().unwrap();
    let (_cluster, mut client) = shop(options(dir.path(), 1, &["--memory", "4GiB"])).await.unwrap();
    let key = "lpad(id::text, 8, '0') || repeat('x', 900)";
    let create = format!("CREATE TABLE notes (id int, key text GENERATED ALWAYS AS ({key}) STORED UNIQUE)");
    insist(&mut client, &create).await.unwrap();
    let ids = |first, step| String::from_iter((first..600_000).step_by(step).map(|id| format!("{id}\n")));
    let loaded = client.copy_in("COPY notes (id) FROM STDIN", ids(0, 2).as_bytes()).await;
    assert!(loaded.is_ok(), "the first load failed");
    client.copy_in("COPY notes (id) FROM STDIN", ids(1, 8).as_bytes()).await.unwrap();
}

/// The pages that it changes do not fit in this node, so it moves each kind of table, with its indexes.
#[tokio::test(flavor = "multi_thread")]
async fn a_lone_copy_that_moves_its_table_is_whole_or_absent() -> Result<()> {
    for key in ["id int PRIMARY KEY", "id int UNIQUE"] {
        let dir = tempfile::tempdir()?;
        let mut options = without_latency(dir.path(), 1);
        options.nodes[0].args.push("--memory=192MiB".into());
        let (cluster, mut client) = shop(options).await?;
        let note = "lpad(id::text, 8, '0') || repeat('x', 800)";
        let create = format!(
            "CREATE TABLE notes ({key}, note text GENERATED ALWAYS AS ({note}) STORED UNIQUE, state text); \
             CREATE INDEX ON notes (state, abs(id)) WHERE id > 5"
        );
        insist(&mut client, &create).await?;
        let ids = |first, step| String::from_iter((first..120_000).step_by(step).map(|id| format!("{id}\n")));
        let count = "SELECT count(*) || ' ' || count(*) FILTER (WHERE EXISTS (SELECT FROM notes WHERE note = n.note)) \
                     FROM notes n";
        for (rows, code, all) in [
            (ids(0, 2), None, "60000 60000"),
            (ids(1, 8) + "4\n", Some("23505"), "60000 60000"),
            (ids(1, 8), None, "75000 75000"),
        ] {
            // A stall of the machine may get it refused with 40001, like any other write.
            let copied = loop {
                match client.copy_in("COPY notes (id) FROM STDIN", rows.as_bytes()).await {
                    Err(failure) if failure.code() == Some("40001") => {}
                    copied => break copied,
                }
            };
            assert_eq!(copied.as_ref().err().and_then(|it| it.code()), code, "{copied:?}");
            assert_eq!(value(&mut client, count).await?, all);
        }
        cluster.node(0).restart(Cache::Empty).await?;
        insist(&mut connect(&cluster, 0).await?, "TABLE shop.t").await?;
        assert_eq!(value(&mut log_in(&cluster).await?, count).await?, "75000 75000");
    }
    Ok(())
}
