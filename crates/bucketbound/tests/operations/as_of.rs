//! `bucketbound.as_of` and the retention as a session sees them: settings, errors, rights and types.

use anyhow::Result;
use lab::{
    client::{Connection, Failure, Statement, Style},
    cluster::Cluster,
};

use crate::support::*;

async fn now(connection: &mut Connection) -> String {
    ask(connection, "SELECT now()").await
}

async fn travel(connection: &mut Connection, moment: &str) {
    assert_eq!(ask(connection, &format!("SET bucketbound.as_of = '{moment}'")).await, "");
}

/// A cluster where `m1.t` held `old` at the returned moment, and holds `new`.
async fn changed(dir: &std::path::Path) -> Result<(Cluster, Connection, String)> {
    let (cluster, mut administrator) = platform(dir, 2, &[]).await?;
    insist(&mut administrator, "INSERT INTO m1.t VALUES ('old'); CREATE SEQUENCE m1.ids").await?;
    let moment = now(&mut administrator).await;
    insist(&mut administrator, "UPDATE m1.t SET a = 'new'").await?;
    Ok((cluster, administrator, moment))
}

#[tokio::test]
async fn the_moment_is_a_setting_like_any_other() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let (cluster, _, moment) = changed(dir.path()).await?;
    let mut session = log_in(&cluster, 1, "m1", "m1").await?;
    let set = format!("SET bucketbound.as_of = '{moment}'");
    let local = format!("BEGIN; SET LOCAL bucketbound.as_of = '{moment}'; TABLE t; COMMIT; TABLE t");
    let in_tokyo =
        ask(&mut session, &format!("SELECT '{moment}'::timestamptz AT TIME ZONE 'Asia/Tokyo'")).await;
    let cases = [
        ("SHOW bucketbound.as_of".into(), String::new()),
        (format!("{set}; SHOW bucketbound.as_of; TABLE t"), format!("{moment},old")),
        ("RESET bucketbound.as_of; TABLE t".into(), "new".into()),
        (local, "old,new".into()),
        (format!("BEGIN; {set}; ROLLBACK; TABLE t"), "new".into()),
        (
            format!("SELECT set_config('bucketbound.as_of', '{moment}', true); TABLE t"),
            format!("{moment},old"),
        ),
        (format!("SET timezone = 'Asia/Tokyo'; SET bucketbound.as_of = '{in_tokyo}'; TABLE t"), "old".into()),
        ("DISCARD ALL".into(), String::new()),
        ("SET bucketbound.as_of = 'now'; TABLE t; SET bucketbound.as_of = ''".into(), "new".into()),
        ("SET bucketbound.as_of = 'once upon a time'".into(), "22023".into()),
        ("SET bucketbound.as_of = 'infinity'".into(), "22023".into()),
        ("TABLE t".into(), "new".into()),
    ];
    for (sql, expected) in cases {
        assert_eq!(ask(&mut session, &sql).await, expected, "{sql}");
    }
    Ok(())
}

#[tokio::test]
async fn nothing_is_written_as_of_a_moment() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let (_cluster, mut session, moment) = changed(dir.path()).await?;
    travel(&mut session, &moment).await;
    for write in [
        "INSERT INTO m1.t VALUES ('x')",
        "WITH gone AS (DELETE FROM m1.t RETURNING a) SELECT * FROM gone",
        "TRUNCATE m1.t",
        "CREATE TABLE m1.u (a text)",
        "DROP TABLE m1.t",
        "COPY m1.t FROM STDIN",
        "SELECT nextval('m1.ids')",
        "SELECT setval('m1.ids', 7)",
        "CREATE DATABASE m3",
        "DROP DATABASE m2",
        "CREATE ROLE m3",
        "ALTER SYSTEM SET bucketbound.retention = '1 hour'",
        "BEGIN READ WRITE; UPDATE m1.t SET a = 'x'",
    ] {
        assert_eq!(ask(&mut session, write).await, "25006", "{write}");
        session.roll_back().await;
    }
    // Advisory locks belong to the present.
    assert_eq!(ask(&mut session, "SELECT pg_try_advisory_lock(1)").await, "t");
    let present = "RESET bucketbound.as_of; TABLE m1.t; SELECT nextval('m1.ids'); SELECT count(*) FROM m2.t";
    assert_eq!(ask(&mut session, present).await, "new,1,0");
    Ok(())
}

#[tokio::test]
async fn one_transaction_reads_the_past_and_writes_the_present() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let (_cluster, mut session, moment) = changed(dir.path()).await?;
    let set = format!("SET LOCAL bucketbound.as_of = '{moment}'");
    let steps = |last| {
        let (write, read) = ("INSERT INTO m1.t VALUES ('own')", "SELECT count(*) FROM m1.t");
        [write, &set, read, last, "RESET bucketbound.as_of", read].map(Statement::new)
    };
    for (style, rows) in [Style::Text, Style::Pipeline, Style::Prepared, Style::Stepwise].into_iter().zip(2..)
    {
        let failure = session.transaction(style, &steps("SELECT 1 / 0 FROM m1.t")).await.unwrap_err();
        assert_eq!(failure.code(), Some("22012"), "{style:?}");
        let answers = session.transaction(style, &steps("TABLE m2.t")).await?;
        assert_eq!([2, 5].map(|step| answers[step].rows[0].integer(0)), [Some(1), Some(rows)], "{style:?}");
    }
    Ok(())
}

#[tokio::test]
async fn catalogs_and_types_are_those_of_the_moment() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let (cluster, mut session, moment) = changed(dir.path()).await?;
    for change in ["DROP DATABASE m2", "CREATE DATABASE m3", "ALTER TABLE m1.t RENAME TO u"] {
        insist(&mut session, change).await?;
    }
    insist(&mut session, "CREATE TABLE m1.t (a bigint); PREPARE present AS TABLE m1.t").await?;
    travel(&mut session, &moment).await;
    for (sql, expected) in [
        ("SELECT datname FROM pg_database ORDER BY 1", "m1,m2,postgres"),
        ("SELECT datname FROM pg_database WHERE datname = 'm3'", ""),
        ("SELECT tablename FROM pg_tables WHERE schemaname = 'm1'", "t"),
        ("SELECT tablename FROM pg_tables WHERE schemaname = 'm2'", "t"),
        ("SELECT count(*) FROM m2.t", "0"),
        ("TABLE m1.u", "42P01"),
        ("TABLE m3.t", "42P01"),
        ("TABLE never_made.t", "42P01"),
        ("BEGIN; DECLARE c CURSOR FOR TABLE m1.t; FETCH ALL c; COMMIT", "old"),
        ("PREPARE past (text) AS SELECT a FROM m1.t WHERE a <> $1; EXECUTE past ('')", "old"),
        // Its client would read text as a number.
        ("EXECUTE present", "0A000"),
        ("TABLE pg_cluster.nodes", "0A000"),
    ] {
        assert_eq!(ask(&mut session, sql).await, expected, "{sql}");
    }
    assert_eq!(
        log_in(&cluster, 0, "postgres", "m2").await.err().as_ref().and_then(Failure::code),
        Some("3D000")
    );
    Ok(())
}

#[tokio::test]
async fn rights_are_those_of_the_present_and_for_one_database() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let (cluster, mut administrator, moment) = changed(dir.path()).await?;
    let past_of_m1 = async |role| -> Result<String> {
        let mut session = log_in(&cluster, 1, role, "postgres").await?;
        travel(&mut session, &moment).await;
        Ok(ask(&mut session, "TABLE m1.t").await)
    };
    assert_eq!([past_of_m1("m1").await?, past_of_m1("m2").await?], ["old", "42501"]);
    insist(&mut administrator, "REVOKE ALL ON DATABASE m1 FROM m1; GRANT ALL ON DATABASE m1 TO m2").await?;
    assert_eq!([past_of_m1("m1").await?, past_of_m1("m2").await?], ["42501", "old"]);

    // The name cannot be promised to another merchant, but it can be given to it.
    let grant = "GRANT ALL ON DATABASE m1 TO m2";
    insist(&mut administrator, "DROP DATABASE m1").await?;
    assert_eq!([ask(&mut administrator, grant).await, past_of_m1("m2").await?], ["3D000", "42501"]);
    insist(&mut administrator, &format!("CREATE DATABASE m1; CREATE TABLE m1.t (a text); {grant}")).await?;
    assert_eq!([past_of_m1("m2").await?, past_of_m1("postgres").await?], ["42501", "old"]);
    Ok(())
}

#[tokio::test]
async fn the_retention_is_the_clusters_and_bounds_the_range() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let (cluster, mut administrator, moment) = changed(dir.path()).await?;
    let mut merchant = log_in(&cluster, 1, "m1", "m1").await?;
    assert_eq!(ask(&mut merchant, "SHOW bucketbound.retention").await, "24 hours");
    for (offset, problem) in [("-2 days", "too old"), ("1 hour", "in the future")] {
        let moment = ask(&mut merchant, &format!("SELECT now() + interval '{offset}'")).await;
        let refusal = merchant.query(&format!("SET bucketbound.as_of = '{moment}'")).await.unwrap_err();
        let expected = format!("22023 the moment {moment} is {problem}: the readable range is from 2");
        assert!(refusal.to_string().contains(&expected), "{refusal}");
    }
    assert_eq!(ask(&mut merchant, "ALTER SYSTEM SET bucketbound.retention = 0").await, "42501");
    for (sql, expected) in [
        ("SET bucketbound.retention = '7 days'", "55P02"),
        ("ALTER ROLE m1 SET bucketbound.retention = '7 days'", "55P02"),
        ("ALTER SYSTEM SET bucketbound.retention = '-1 day'", "22023"),
        ("ALTER SYSTEM SET work_mem = '1GB'", "0A000"),
        ("SELECT 1; ALTER SYSTEM RESET ALL", "25001"),
        ("ALTER SYSTEM SET bucketbound.retention TO '1 week'", ""),
    ] {
        assert_eq!(ask(&mut administrator, sql).await, expected, "{sql}");
    }
    assert_eq!(ask(&mut merchant, "SELECT current_setting('bucketbound.retention')").await, "7 days");

    // A moment that was in range when it was set is checked again at each read.
    travel(&mut merchant, &moment).await;
    assert_eq!(ask(&mut merchant, "TABLE t").await, "old");
    insist(&mut administrator, "ALTER SYSTEM SET bucketbound.retention = '1 ms'").await?;
    assert_eq!(ask(&mut merchant, "TABLE t").await, "22023");
    insist(&mut administrator, "ALTER SYSTEM RESET bucketbound.retention").await?;
    assert_eq!(ask(&mut merchant, "SHOW bucketbound.retention").await, "24 hours");
    assert!(log_of(&cluster, 0)?.contains("bucketbound.retention = 7 days"));
    Ok(())
}
