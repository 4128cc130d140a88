//! Sessions across a cluster of real processes: seeing them, ending them, counting them, and the audit log.

use anyhow::Result;
use lab::client::{Connection, Login};
use serde_json::Value;
use tokio::time::{Instant, sleep, timeout};

use crate::support::*;

const ENDLESS: &str = "WITH RECURSIVE r(n) AS (SELECT 1::bigint UNION ALL SELECT n + 1 FROM r) \
                       INSERT INTO t SELECT count(*) FROM r";

async fn until_sessions(administrator: &mut Connection, condition: &str, count: usize) -> Result<()> {
    let query = format!("SELECT count(*) FROM pg_stat_activity WHERE {condition}");
    eventually(&query, async || Ok(ask(administrator, &query).await == count.to_string())).await
}

#[tokio::test]
async fn sessions_are_seen_and_stopped_from_any_node() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let (cluster, mut administrator) = platform(dir.path(), 3, &[]).await?;
    let (mut busy, mut idle) =
        (log_in(&cluster, 1, "m1", "m1").await?, log_in(&cluster, 2, "m1", "m1").await?);
    let mut rival = log_in(&cluster, 1, "m2", "m2").await?;
    let nodes = "SELECT count(DISTINCT node) FROM pg_stat_activity WHERE client_addr LIKE '127.%'";
    assert_eq!(ask(&mut administrator, nodes).await, "3");

    let cancel = async {
        until_sessions(&mut administrator, "state = 'active' AND query LIKE 'WITH RECURSIVE%'", 1).await?;
        let all = "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE pid <> pg_backend_pid()";
        assert_eq!(ask(&mut rival, all).await, "");
        anyhow::Ok(ask(&mut idle, &all.replace("terminate", "cancel")).await)
    };
    let (told, canceled) = tokio::join!(ask(&mut busy, ENDLESS), cancel);
    assert_eq!([told, canceled?], ["57014", "t"]);

    let terminate = async {
        until_sessions(&mut administrator, "state = 'active' AND usename = 'm1'", 1).await?;
        let query = "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE usename = 'm1'";
        anyhow::Ok(ask(&mut administrator, query).await)
    };
    let (told, terminated) = tokio::join!(busy.query(ENDLESS), terminate);
    assert!(told.is_err() && busy.is_broken());
    assert_eq!(terminated?, "t,t");
    until_sessions(&mut administrator, "usename = 'm1'", 0).await?;
    assert_eq!(ask(&mut rival, "SELECT 1").await, "1");
    Ok(())
}

#[tokio::test]
async fn a_disabled_role_loses_its_connections_on_every_node() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let (cluster, mut administrator) = platform(dir.path(), 3, &[]).await?;
    let mut rival = log_in(&cluster, 1, "m2", "m2").await?;
    for change in ["ALTER ROLE m1 NOLOGIN", "ALTER ROLE m1 PASSWORD 'new'", "DROP ROLE m1"] {
        insist(&mut administrator, "ALTER ROLE m1 LOGIN PASSWORD 'm1'").await?;
        let (mut busy, mut thinking) =
            (log_in(&cluster, 1, "m1", "m1").await?, log_in(&cluster, 2, "m1", "m1").await?);
        let _idle = (log_in(&cluster, 0, "m1", "m1").await?, log_in(&cluster, 2, "m1", "m1").await?);
        thinking.query("BEGIN; INSERT INTO t VALUES ('late')").await?;
        let disable = async {
            until_sessions(&mut administrator, "state = 'active' AND usename = 'm1'", 1).await?;
            insist(&mut administrator, change).await?;
            timeout(5 * SECOND, until_sessions(&mut administrator, "usename = 'm1'", 0)).await?
        };
        let (told, disabled) = tokio::join!(busy.query(ENDLESS), disable);
        disabled?;
        assert!(told.is_err() && thinking.query("COMMIT").await.is_err(), "{change}");
    }
    assert_eq!(ask(&mut administrator, "SELECT count(*) FROM m1.t").await, "0");

    // Watching for all that costs the bucket nothing: these are each node's heartbeats, and no more.
    assert_eq!(ask(&mut rival, "SELECT count(*) FROM t").await, "0");
    sleep(SECOND).await;
    let (before, began) = (cluster.stats().await?.put, Instant::now());
    sleep(4 * SECOND).await;
    let (puts, seconds) = (cluster.stats().await?.put - before, began.elapsed().as_secs());
    assert!(puts <= 3 * (seconds / 4 + 2), "{puts} writes in {seconds} s");
    Ok(())
}

/// Each owner makes one change, so each change is the first of its epoch, as the last one was.
#[tokio::test]
async fn idle_sessions_are_ended_by_each_new_owner_of_the_roles() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let (cluster, _) = platform(dir.path(), 5, &[]).await?;
    let mut alive = Vec::from_iter(0..5);
    for _ in 0..2 {
        let mut administrator = log_in(&cluster, alive[0], "postgres", "postgres").await?;
        let owner =
            ask(&mut administrator, "SELECT node FROM pg_cluster.databases WHERE name = 'pg_access'").await;
        for node in std::mem::take(&mut alive) {
            let own = "SELECT node FROM pg_stat_activity WHERE pid = pg_backend_pid()";
            match ask(&mut log_in(&cluster, node, "postgres", "postgres").await?, own).await == owner {
                true => cluster.node(node).kill().await,
                false => alive.push(node),
            }
        }
        let mut idle = Vec::new();
        for &node in alive.iter().chain(&alive) {
            let connect =
                async || Ok(log_in(&cluster, node, "m1", "postgres").await.map(|it| idle.push(it)).is_ok());
            eventually("the roles have an owner", connect).await?;
        }
        let mut administrator = log_in(&cluster, alive[0], "postgres", "postgres").await?;
        insist(&mut administrator, "ALTER ROLE m1 PASSWORD 'm1'").await?;
        timeout(5 * SECOND, until_sessions(&mut administrator, "usename = 'm1'", 0)).await??;
    }
    assert_eq!(alive.len(), 3);
    Ok(())
}

#[tokio::test]
async fn a_connection_limit_counts_the_whole_cluster() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let (cluster, mut administrator) = platform(dir.path(), 3, &[]).await?;
    insist(&mut administrator, "ALTER ROLE m1 CONNECTION LIMIT 2; ALTER DATABASE m2 CONNECTION LIMIT 2")
        .await?;
    for m in ["m1", "m2"] {
        let (mut first, second) = (log_in(&cluster, 0, m, m).await?, log_in(&cluster, 1, m, m).await?);
        ask(&mut first, "ALTER ROLE CURRENT_USER CONNECTION LIMIT 9").await;
        ask(&mut first, "ALTER ROLE CURRENT_USER CONNECTION LIMIT -1").await;
        assert!(log_in(&cluster, 2, m, m).await.is_err_and(|failure| failure.code() == Some("53300")));
        log_in(&cluster, 2, "postgres", m).await?;
        drop(second);
        eventually("a seat is free", async || Ok(log_in(&cluster, 2, m, m).await.is_ok())).await?;
    }
    Ok(())
}

#[tokio::test]
async fn the_audit_log_has_what_happened_and_nothing_else() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let (cluster, mut administrator) = platform(dir.path(), 1, &["--log-format=json"]).await?;
    let address = cluster.node(0).sql.to_string();
    let forger = "x\"}\n{\"target\":\"audit\",\"event\":\"forged\"}";
    let login = Login { user: forger.into(), password: Some("hush".into()), ..Login::default() };
    assert!(Connection::connect(&address, &login).await.is_err());
    let mut merchant = log_in(&cluster, 0, "m1", "m1").await?;
    for _ in 0..1000 {
        assert_eq!(ask(&mut merchant, "DROP ROLE m2").await, "42501");
    }
    for change in [
        "BEGIN; CREATE ROLE undone; ROLLBACK",
        "BEGIN; SAVEPOINT s; DROP DATABASE m1; ROLLBACK TO s; REVOKE ALL ON DATABASE m2 FROM m2; COMMIT",
        "CREATE ROLE undone; CREATE ROLE m1",
        "ALTER ROLE m2 PASSWORD 'hush'; ALTER ROLE m2 SET app.key = 'hush'",
        "ALTER DATABASE m2 SET bucketbound.max_size = '1GB'; DROP DATABASE m2",
    ] {
        ask(&mut administrator, change).await;
    }
    eventually("the log is written", async || Ok(log_of(&cluster, 0)?.contains("overflow"))).await?;

    let log = log_of(&cluster, 0)?;
    assert!(!log.contains("hush") && !log.contains("SCRAM"), "{log}");
    let lines = log.lines().map(serde_json::from_str).collect::<Result<Vec<Value>, _>>()?;
    let events = |event: &'static str| {
        lines.iter().filter(move |line| line["target"] == "audit" && line["event"] == event)
    };
    let summary = |line: &Value| {
        let fields = ["action", "role", "database", "detail"].map(|field| line[field].as_str());
        Vec::from_iter(fields.into_iter().flatten()).join(" ")
    };
    let (definitions, changes): (Vec<_>, Vec<_>) =
        events("change").map(summary).partition(|it| it.starts_with("define"));
    assert_eq!(definitions, ["define m1 CREATE TABLE public.t", "define m2 CREATE TABLE public.t"]);
    assert_eq!(changes[..2], ["create database m1", "create role m1"]);
    assert_eq!(
        changes[9..],
        [
            "grant m2 m2 all",
            "revoke m2 m2 all",
            "set password m2",
            "set m2 * app.key",
            "set * m2 bucketbound.max_size = 1GB",
            "drop database m2"
        ]
    );
    let is_local = |line: &Value| line["address"].as_str().is_some_and(|it| it.starts_with("127."));
    assert!(events("login").any(|line| line["user"] == "m1" && is_local(line)));
    assert!(events("login_refused").any(|line| line["user"] == forger && is_local(line)));
    assert!(events("forged").count() == 0 && (100..500).contains(&events("denied").count()));
    Ok(())
}

#[tokio::test]
async fn the_audit_log_hears_first_of_definitions_in_stored_code() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let (cluster, _) = platform(dir.path(), 1, &["--log-format=json"]).await?;
    let mut merchant = log_in(&cluster, 0, "m1", "m1").await?;
    for statement in [
        "CREATE FUNCTION wipe() RETURNS void LANGUAGE plpgsql AS 'BEGIN TRUNCATE t; EXCEPTION WHEN OTHERS THEN END'",
        "DO $$ BEGIN DELETE FROM t; END $$",
        "BEGIN; SELECT wipe(); ROLLBACK",
        "SELECT wipe()",
        "SELECT wipe()",
        "DO $$ BEGIN CREATE TABLE a (n int); END $$",
        "BEGIN; SELECT wipe()",
        "COMMIT",
        "BEGIN; SELECT count(*) FROM a",
        "DO $$ BEGIN ALTER TABLE a RENAME TO last; END $$; COMMIT",
        "DROP TABLE last",
    ] {
        assert_ne!(ask(&mut merchant, statement).await, "0A000", "{statement}");
    }
    eventually("the log is written", async || Ok(log_of(&cluster, 0)?.contains("DROP TABLE"))).await?;
    let log = log_of(&cluster, 0)?;
    let lines = log.lines().filter(|line| line.contains("by stored code")).map(serde_json::from_str);
    let lines = lines.collect::<Result<Vec<Value>, _>>()?;
    assert_eq!(Vec::from_iter(lines.iter().map(|line| &line["event"])), ["attempt", "change"].repeat(5));
    Ok(())
}

#[tokio::test]
async fn each_denied_definition_has_one_line_in_the_audit_log() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let (cluster, mut administrator) = platform(dir.path(), 1, &["--log-format=json"]).await?;
    let statements = [
        ("DROP TABLE t", Some("define")),
        ("SELECT setval('ids', 1)", None),
        ("TRUNCATE t", Some("truncate")),
        ("DO 'BEGIN DROP TABLE t; END'", Some("define")),
        ("SELECT wipe()", Some("define")),
        ("CREATE DATABASE more", Some("define")),
    ];
    let set_up =
        "CREATE SEQUENCE m1.ids; CREATE FUNCTION m1.wipe() RETURNS void LANGUAGE sql AS 'DROP TABLE t'";
    assert_eq!(ask(&mut administrator, set_up).await, "");
    let mut expected = Vec::new();
    for grant in ["CONNECT", "SELECT", "SELECT, INSERT"] {
        let grant = format!("REVOKE ALL ON ALL DATABASES FROM m2; GRANT {grant} ON DATABASE m1 TO m2");
        assert_eq!(ask(&mut administrator, &grant).await, "");
        let mut clerk = log_in(&cluster, 0, "m2", "m1").await?;
        for (statement, action) in statements {
            assert_eq!(ask(&mut clerk, statement).await, "42501", "{grant}: {statement}");
            expected.extend(action);
        }
    }
    let lines = log_of(&cluster, 0)?.lines().map(serde_json::from_str).collect::<Result<Vec<Value>, _>>()?;
    let denials =
        lines.iter().filter(|line| line["event"] == "denied").filter_map(|line| line["action"].as_str());
    assert_eq!(Vec::from_iter(denials), expected);
    Ok(())
}
