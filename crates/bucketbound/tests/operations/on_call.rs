//! What someone on call needs: each merchant's totals, the slow statements, a role of their own, and a way to stop writes.

use anyhow::Result;
use lab::client::Connection;

use crate::support::*;

async fn comes_to(connection: &mut Connection, sql: &str, expected: &str) -> Result<()> {
    eventually(&format!("{sql} gives {expected}"), async || Ok(ask(connection, sql).await == expected)).await
}

const NAMES: &str = "SELECT datname FROM pg_stat_database WHERE datname <> 'postgres' ORDER BY 1";

#[tokio::test]
async fn totals_add_up_over_nodes_are_private_and_end_with_their_database() -> Result<()> {
    const COUNTS: &str = "SELECT concat_ws(' ', xact_commit, xact_rollback, tup_returned, tup_inserted, tup_updated, \
        tup_deleted, numbackends) FROM pg_stat_database WHERE datname = 'm3'";
    let dir = tempfile::tempdir()?;
    let (cluster, mut administrator) = platform(dir.path(), 3, &[]).await?;
    let (pool, other) = (&mut administrator, &mut log_in(&cluster, 1, "postgres", "postgres").await?);
    insist(pool, "CREATE DATABASE m3; CREATE TABLE m3.t (a text); GRANT ALL ON DATABASE m3 TO m1").await?;
    let numbers = async |sql: &mut Connection| {
        Vec::from_iter(ask(sql, COUNTS).await.split(' ').flat_map(str::parse::<u64>))
    };
    let before = numbers(pool).await;

    let merchant = &mut log_in(&cluster, 2, "m1", "m3").await?;
    merchant.query("INSERT INTO t SELECT repeat(md5(n::text), 30) FROM generate_series(1, 5000) n").await?;
    pool.query("INSERT INTO m3.t VALUES ('a'), ('b'); INSERT INTO m2.t VALUES ('a')").await?;
    for step in
        ["BEGIN", "UPDATE m3.t SET a = 'c' WHERE length(a) = 1", "DELETE FROM m3.t WHERE a = 'c'", "COMMIT"]
    {
        other.query(step).await?;
    }
    merchant.query("SELECT FROM t LIMIT 7").await?;
    assert_eq!(ask(merchant, "SELECT a::int FROM t").await, "22P02");
    let added = Vec::from_iter(numbers(other).await.iter().zip(before).map(|(after, before)| after - before));
    assert_eq!(added, [4, 1, 7, 5002, 2, 2, 1]);
    let heaviest = "SELECT datname FROM pg_stat_database WHERE size BETWEEN 4e6 AND 8e6 AND cpu_time > 1";
    assert_eq!(ask(pool, heaviest).await, "m3");

    assert_eq!(ask(pool, "SELECT FROM absent.t").await.len(), 5);
    assert_eq!((ask(pool, NAMES).await, ask(merchant, NAMES).await), ("m1,m2,m3".into(), "m1,m3".into()));
    insist(pool, "DROP DATABASE m3").await?;
    assert_eq!(ask(pool, NAMES).await, "m1,m2");
    insist(pool, "CREATE DATABASE m3").await?;
    assert_eq!(numbers(other).await[2..6], [0; 4]);
    Ok(())
}

#[tokio::test]
async fn a_slow_statement_is_logged_with_its_database_and_without_its_values() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let (cluster, mut administrator) = platform(dir.path(), 1, &[]).await?;
    let pool = &mut administrator;
    assert_eq!(ask(pool, "SHOW log_min_duration_statement").await, "1s");
    let thresholds = "ALTER ROLE ALL SET log_min_duration_statement = '1h'; ALTER DATABASE m2 SET log_min_duration_statement = 0";
    insist(pool, thresholds).await?;
    insist(pool, "DELETE FROM m1.t WHERE a = 'prompt'").await?;
    insist(pool, "DELETE FROM m2.t WHERE a = '4111 1111'").await?;
    let merchant = &mut log_in(&cluster, 0, "m2", "m2").await?;
    assert_eq!(ask(merchant, "SET log_min_duration_statement = -1").await, "42501");
    insist(merchant, "BEGIN; UPDATE t SET a = '4111 1111'").await?;

    eventually("both are logged", async || Ok(log_of(&cluster, 0)?.contains("BEGIN; UPDATE t SET a = ?")))
        .await?;
    let log = log_of(&cluster, 0)?;
    let line = log.lines().find(|line| line.contains("DELETE FROM m2.t WHERE a = ?")).unwrap_or_default();
    assert!(line.contains("slow statement") && line.contains("database=\"m2\""), "{log}");
    assert!(!log.contains("4111 1111") && !log.contains("DELETE FROM m1"), "{log}");
    Ok(())
}

#[tokio::test]
async fn a_monitor_sees_everything_but_data_and_changes_nothing() -> Result<()> {
    const OTHERS: &str = "SELECT usename FROM pg_stat_activity WHERE usename = 'm1'";
    let dir = tempfile::tempdir()?;
    let (cluster, mut administrator) = platform(dir.path(), 2, &[]).await?;
    insist(&mut administrator, "CREATE USER watch PASSWORD 'watch'; GRANT pg_monitor TO watch").await?;
    let (watch, _merchant) =
        (&mut log_in(&cluster, 1, "watch", "postgres").await?, log_in(&cluster, 0, "m1", "m1").await?);
    let members = "SELECT g.rolname || ' ' || r.rolname FROM pg_auth_members m, pg_roles g, pg_roles r \
        WHERE g.oid = m.roleid AND r.oid = m.member";
    assert_eq!(ask(&mut administrator, members).await, "pg_monitor watch");
    for (sql, expected) in [
        (NAMES, "m1,m2"),
        (OTHERS, "m1"),
        ("SELECT count(*) FROM pg_cluster.nodes", "2"),
        ("SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE usename = 'm1'", "42501"),
        ("SELECT FROM m1.t", "42501"),
        ("SELECT FROM pg_access.roles", "42501"),
        ("GRANT pg_monitor TO m1", "42501"),
        ("ALTER ROLE watch SUPERUSER", "42501"),
    ] {
        assert_eq!(ask(watch, sql).await, expected, "{sql}");
    }
    insist(&mut administrator, "REVOKE pg_monitor FROM watch").await?;
    comes_to(watch, "SELECT FROM pg_cluster.nodes", "42501").await?;
    assert_eq!((ask(watch, NAMES).await, ask(watch, OTHERS).await), Default::default());
    Ok(())
}

#[tokio::test]
async fn a_second_administrator_can_do_all_and_cannot_undo_its_demotion() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let (cluster, mut first) = platform(dir.path(), 2, &[]).await?;
    insist(&mut first, "CREATE USER second SUPERUSER PASSWORD 'second'").await?;
    let second = &mut log_in(&cluster, 1, "second", "postgres").await?;
    for (sql, expected) in [
        ("SELECT current_user; SHOW is_superuser", "second,on"),
        ("SELECT rolname FROM pg_roles WHERE rolsuper ORDER BY 1", "postgres,second"),
        (
            "CREATE DATABASE m3; CREATE USER m3; GRANT ALL ON DATABASE m3 TO m3; INSERT INTO m1.t VALUES ('a')",
            "",
        ),
        ("ALTER SYSTEM SET bucketbound.retention = '2 days'", ""),
        ("ALTER ROLE second PASSWORD 'other'", ""),
        ("ALTER DATABASE m1 SET statement_timeout = '1h'", ""),
        ("ALTER ROLE postgres NOSUPERUSER", "0A000"),
    ] {
        assert_eq!(ask(second, sql).await, expected, "{sql}");
    }
    insist(&mut first, "ALTER ROLE second NOSUPERUSER").await?;
    assert_eq!(ask(second, "ALTER ROLE second SUPERUSER").await, "42501");
    comes_to(second, "SELECT FROM m1.t", "42501").await
}

#[tokio::test]
async fn a_read_only_merchant_takes_no_write_from_its_role_or_from_the_pool() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let (cluster, mut administrator) = platform(dir.path(), 2, &[]).await?;
    let (pool, merchant) = (
        &mut log_in(&cluster, 1, "postgres", "postgres").await?,
        &mut log_in(&cluster, 1, "m1", "m1").await?,
    );
    let objects = "CREATE SEQUENCE ids; CREATE FUNCTION put() RETURNS void LANGUAGE sql AS $$INSERT INTO t VALUES ('f')$$";
    insist(merchant, objects).await?;
    insist(merchant, "SELECT put(), nextval('ids'); DELETE FROM t").await?;
    insist(pool, "SET search_path = m1").await?;
    insist(&mut administrator, "ALTER DATABASE m1 SET default_transaction_read_only = on").await?;
    comes_to(pool, "DELETE FROM t", "25006").await?;

    for session in [&mut *pool, merchant] {
        insist(session, "SET default_transaction_read_only = off").await?;
        for write in [
            "INSERT INTO t VALUES ('a')",
            "BEGIN READ WRITE; INSERT INTO t VALUES ('a'); COMMIT",
            "SELECT put()",
            "SELECT nextval('ids')",
            "DO 'BEGIN PERFORM put(); END'",
            "COPY t FROM STDIN",
            "DROP TABLE t",
        ] {
            assert_eq!(ask(session, write).await, "25006", "{write}");
            insist(session, "ROLLBACK").await?;
        }
    }
    assert_eq!(
        ask(pool, "INSERT INTO m2.t VALUES ('half'); INSERT INTO m1.t VALUES ('half')").await,
        "25006"
    );
    assert_eq!(
        ask(pool, "INSERT INTO m2.t VALUES ('own'); SELECT a FROM m1.t; SELECT a FROM m2.t").await,
        "own"
    );

    let mender = &mut log_in(&cluster, 0, "postgres", "m1").await?;
    assert_eq!(ask(mender, "DELETE FROM t").await, "25006");
    assert_eq!(ask(mender, "BEGIN READ WRITE; INSERT INTO t VALUES ('mended'); COMMIT").await, "");
    insist(&mut administrator, "ALTER DATABASE m1 RESET default_transaction_read_only").await?;
    comes_to(pool, "DELETE FROM t RETURNING a", "mended").await
}
