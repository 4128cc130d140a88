//! `ship`, a second cluster that follows, and `promote --force`.

use std::{
    path::Path,
    sync::atomic::{AtomicI64, Ordering::SeqCst},
};

use anyhow::Result;
use futures::future::try_join_all;
use lab::{
    client::Connection,
    cluster::{Cluster, NodeOptions, Options, Storage},
};
use serde_json::Value;

use crate::{common::command::Run, copies::notes, support::*};

const STANDBY: &str = "s3://bucketbound/standby";
const MERCHANTS: usize = 6;

/// A cluster at another place of the same server, with no node yet.
async fn beside(primary: &Cluster, place: &str, dir: &Path) -> Result<Cluster> {
    let storage = Storage::External { url: place.into(), variables: primary.variables("standby") };
    Cluster::start(Options { storage, ..options(dir, 0, &[]) }).await
}

fn ship(primary: &Cluster) -> Run {
    let mut ship = tokio::process::Command::new(BINARY);
    Run::start(
        ship.args(["ship", "--bucket", &primary.location(), "--to", STANDBY])
            .envs(primary.variables("shipper")),
    )
}

/// Returns once the standby's status names a moment, `shipped` or `applied`, that holds every commit so far.
async fn until(standby: &Cluster, stage: &str, sql: &mut Connection) -> Result<()> {
    let now = ask(sql, "SELECT now()").await;
    eventually("the standby catches up", async || {
        let status = command(standby, &["status", "--json"]).await?.stdout;
        let status: Value = serde_json::from_slice(&status).unwrap_or_default();
        let Some(moment) = status["standby"][stage].as_str() else { return Ok(false) };
        Ok(ask(sql, &format!("SELECT '{moment}'::timestamptz >= '{now}'")).await == "t")
    })
    .await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_standby_that_is_promoted_under_load_holds_one_moment_of_its_primary() -> Result<()> {
    let (dir, standby_dir) = (tempfile::tempdir()?, tempfile::tempdir()?);
    let primary = Cluster::start(options(dir.path(), 2, &["--snapshot-after", "1s"])).await?;
    let (sql, standby) =
        (&mut connect(&primary, 0).await?, beside(&primary, STANDBY, standby_dir.path()).await?);
    create_large(sql, "shop").await?;
    for m in 0..MERCHANTS {
        insist(sql, &format!("CREATE DATABASE m{m}; CREATE TABLE m{m}.t AS SELECT 0 AS cents")).await?;
    }
    let first = ship(&primary);
    until(&standby, "shipped", sql).await?;
    futures::try_join!(standby.add_node(NodeOptions::default()), standby.add_node(NodeOptions::default()))?;

    let paid = AtomicI64::new(0);
    let pay = async |from: usize| -> Result<()> {
        let (sql, to) = (&mut connect(&primary, from % 2).await?, (from + 1) % MERCHANTS);
        let payment = format!(
            "UPDATE m{from}.t SET cents = cents - {from} - 1; UPDATE m{to}.t SET cents = cents + {from} + 1"
        );
        loop {
            insist(sql, &payment).await?;
            paid.fetch_add(1, SeqCst);
        }
    };
    let story = async {
        create_large(sql, "loaded").await?;
        for statement in [
            "CREATE DATABASE copy TEMPLATE shop",
            "UPDATE copy.notes SET note = 'paid' WHERE id = 7; CREATE USER clerk",
            "DROP DATABASE shop",
            "ALTER SYSTEM SET bucketbound.retention = '7 days'",
        ] {
            insist(sql, statement).await?;
        }
        first.kill().await;
        let second = ship(&primary);
        until(&standby, "applied", sql).await?;
        let refusal = connect(&standby, 0).await.err().map(|it| it.to_string()).unwrap_or_default();
        assert!(refusal.contains("57P03") && refusal.contains("standby"), "{refusal}");
        assert!(complaint(&standby, &["promote"]).await?.contains("--force"));
        assert!(complaint(&primary, &["backup", "--to", STANDBY]).await?.contains("is a standby"));
        assert!(
            complaint(&standby, &["backup", "--to", "s3://bucketbound/third"])
                .await?
                .contains("is a standby")
        );
        let promoted: Value =
            serde_json::from_str(&printed(&standby, &["promote", "--force", "--json"]).await?)?;
        second.ended().await.exits(1).says("has been promoted as of");
        anyhow::Ok(promoted["moment"].to_string().replace('"', "'"))
    };
    let moment = tokio::select! {
        failed = try_join_all((0..MERCHANTS).map(pay)) => return failed.map(drop),
        moment = story => moment?,
    };

    let (promoted, mut total) = (&mut connect(&standby, 1).await?, 0);
    insist(sql, &format!("SET bucketbound.as_of = {moment}")).await?;
    for query in (0..MERCHANTS).map(|m| format!("SELECT cents FROM m{m}.t")) {
        let cents = ask(promoted, &query).await;
        assert_eq!(cents, ask(sql, &query).await);
        total += cents.parse::<i64>()?;
    }
    assert!(total == 0 && paid.load(SeqCst) > 0);
    for database in ["shop", "copy", "loaded"] {
        assert_eq!(notes(promoted, database).await, notes(sql, database).await);
    }
    assert_eq!(ask(promoted, "SELECT count(*) FROM pg_roles WHERE rolname = 'clerk'").await, "1");
    assert_eq!(
        ask(promoted, "SHOW bucketbound.retention").await,
        ask(sql, "SHOW bucketbound.retention").await
    );

    insist(promoted, "UPDATE copy.notes SET note = 'again'; UPDATE m0.t SET cents = 0").await?;
    assert!(printed(&standby, &["promote", "--force"]).await?.contains("a cluster already"));
    assert!(complaint(&primary, &["ship", "--to", STANDBY]).await?.contains("has been promoted"));
    standby.stop().await;
    let verified = printed(&standby, &["verify"]).await?;
    assert!(!verified.contains("not ours"), "{verified}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_standby_without_nodes_is_promoted_and_its_first_node_applies_what_was_shipped() -> Result<()> {
    let (dir, standby_dir) = (tempfile::tempdir()?, tempfile::tempdir()?);
    let primary = Cluster::start(without_latency(dir.path(), 1)).await?;
    let (sql, standby) =
        (&mut connect(&primary, 0).await?, beside(&primary, STANDBY, standby_dir.path()).await?);
    let shipper = ship(&primary);
    until(&standby, "shipped", sql).await?;
    create_large(sql, "shop").await?;
    until(&standby, "shipped", sql).await?;
    let expected = notes(sql, "shop").await;
    shipper.kill().await;

    assert!(!printed(&standby, &["verify"]).await?.contains("not ours"));
    assert!(printed(&standby, &["promote", "--force"]).await?.contains("Start nodes on it"));
    standby.add_node(NodeOptions::default()).await?;
    eventually("the node takes clients", async || Ok(connect(&standby, 0).await.is_ok())).await?;
    assert_eq!(notes(&mut connect(&standby, 0).await?, "shop").await, expected);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_wrong_target_is_refused_before_anything_is_written() -> Result<()> {
    let [dir, other_dir, target_dir] = [tempfile::tempdir()?, tempfile::tempdir()?, tempfile::tempdir()?];
    let primary = Cluster::start(without_latency(dir.path(), 1)).await?;
    let other = beside(&primary, "s3://bucketbound/other", other_dir.path()).await?;
    let target = beside(&primary, STANDBY, target_dir.path()).await?;
    other.add_node(NodeOptions::default()).await?;
    let refuses = async |source: &Cluster, why: &str| {
        let before = bucket_of(&target)?.list("", None).await;
        let said = complaint(source, &["ship", "--to", STANDBY]).await?;
        assert!(said.contains(why), "{said}");
        assert!(bucket_of(&target)?.list("", None).await == before, "{why}");
        anyhow::Ok(())
    };
    assert!(complaint(&primary, &["ship", "--to", &primary.location()]).await?.contains("it is the source"));
    assert!(complaint(&primary, &["ship", "--to", &other.location()]).await?.contains("not a backup"));
    assert!(complaint(&primary, &["promote", "--force"]).await?.contains("no backup"));

    bucket_of(&target)?.put("invoices/2027.csv", "7,1999".into()).await;
    refuses(&primary, "it is not empty: it holds invoices/2027.csv").await?;
    bucket_of(&target)?.delete(vec!["invoices/2027.csv".into()]).await;

    let mut shipper = ship(&primary);
    until(&target, "shipped", &mut connect(&primary, 0).await?).await?;
    shipper.0.kill().await?;
    // What it had sent may yet land.
    tokio::time::sleep(SECOND).await;
    refuses(&other, "another cluster").await
}
