//! A database's name passes to another merchant while the first merchant still has work under way.

use anyhow::Result;
use lab::client::Connection;

use crate::support::*;

/// One transaction, so that there is no moment at which the first merchant finds the name free.
async fn give_m1_to_m2(administrator: &mut Connection) -> Result<()> {
    let hand_over = "DROP SCHEMA m1 CASCADE; CREATE DATABASE m1; CREATE TABLE m1.t (a text); \
        CREATE SEQUENCE m1.ids; INSERT INTO m1.t VALUES ('secret'); GRANT ALL ON DATABASE m1 TO m2";
    insist(administrator, hand_over).await?;
    Ok(())
}

#[tokio::test]
async fn open_transactions_do_not_reach_the_next_database_of_their_name() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let (cluster, mut administrator) = platform(dir.path(), 2, &[]).await?;
    insist(&mut administrator, "CREATE SEQUENCE m1.ids").await?;
    let mut open = Vec::new();
    for node in 0..2 {
        for next in ["COMMIT", "SELECT a FROM t", "SELECT nextval('ids')", "SELECT setval('ids', 500)"] {
            let mut session = log_in(&cluster, node, "m1", "m1").await?;
            session.query("BEGIN; INSERT INTO t VALUES ('intruder')").await?;
            open.push((session, next));
        }
    }

    give_m1_to_m2(&mut administrator).await?;
    for (session, next) in &mut open {
        let failure = session.query(next).await.expect_err(next);
        assert!(matches!(failure.code(), Some("40001" | "42501")), "{next}: {failure:?}");
    }
    for node in 0..2 {
        let mut successor = log_in(&cluster, node, "m2", "m1").await?;
        assert_eq!(ask(&mut successor, "SELECT a FROM t").await, "secret");
    }
    assert_eq!(ask(&mut administrator, "SELECT nextval('m1.ids')").await, "1");
    Ok(())
}

#[tokio::test]
async fn a_long_request_does_not_reach_the_next_database_of_its_name() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let (cluster, mut administrator) = platform(dir.path(), 2, &[]).await?;
    let mut merchant = log_in(&cluster, 1, "m1", "m1").await?;
    insist(&mut merchant, "INSERT INTO t VALUES ('own')").await?;

    let request = "BEGIN; UPDATE t SET a = 'intruder'; COMMIT;".repeat(5000);
    let (answer, handed_over) = tokio::join!(ask(&mut merchant, &request), async {
        let has_begun = async || Ok(ask(&mut administrator, "SELECT a FROM m1.t").await == "intruder");
        eventually("the request is running", has_begun).await?;
        give_m1_to_m2(&mut administrator).await
    });
    handed_over?;
    assert_eq!(ask(&mut administrator, "SELECT a FROM m1.t").await, "secret");
    assert_eq!(answer, "42501");
    Ok(())
}

#[tokio::test]
async fn a_revoke_stops_a_long_request() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let (cluster, mut administrator) = platform(dir.path(), 2, &[]).await?;
    let mut merchant = log_in(&cluster, 1, "m1", "m1").await?;

    let request = "BEGIN; INSERT INTO t VALUES ('row'); COMMIT;".repeat(20_000);
    let (answer, revoked) = tokio::join!(ask(&mut merchant, &request), async {
        let has_begun = async || Ok(ask(&mut administrator, "SELECT a FROM m1.t LIMIT 1").await == "row");
        eventually("the request is running", has_begun).await?;
        anyhow::Ok(insist(&mut administrator, "REVOKE ALL ON DATABASE m1 FROM m1").await?)
    });
    revoked?;
    assert_eq!(answer, "42501");
    Ok(())
}
