//! `ship`, a second cluster that follows, and `promote`.

use std::{
    path::Path,
    sync::atomic::{AtomicBool, AtomicI64, Ordering::SeqCst},
};

use anyhow::Result;
use futures::future::try_join_all;
use lab::{
    client::{Connection, Login},
    cluster::{Cluster, Link, NodeOptions, Options, Storage},
};
use protocol::pairing::Standbys;
use serde_json::Value;
use tokio::net::TcpStream;

use crate::{common::command::Run, copies::notes, support::*};

const STANDBY: &str = "s3://bucketbound/standby";
const MERCHANTS: usize = 6;

/// A cluster at another place of the same server, with no node yet.
async fn beside(primary: &Cluster, place: &str, dir: &Path) -> Result<Cluster> {
    let storage = Storage::External { url: place.into(), variables: primary.variables("standby") };
    Cluster::start(Options { storage, ..options(dir, 0, &[]) }).await
}

fn ship(primary: &Cluster) -> Run {
    ship_with(primary, &["--to", STANDBY])
}

fn ship_with(primary: &Cluster, flags: &[&str]) -> Run {
    let mut ship = tokio::process::Command::new(BINARY);
    Run::start(
        ship.args(["ship", "--bucket", &primary.location()]).args(flags).envs(primary.variables("shipper")),
    )
}

async fn refusal_at(cluster: &Cluster, node: usize) -> String {
    connect(cluster, node).await.err().map(|it| it.to_string()).unwrap_or_default()
}

/// A session that names a moment, which is all that a fenced cluster lets in.
async fn connect_as_of(cluster: &Cluster, moment: &str) -> Result<Connection> {
    let stream = TcpStream::connect(cluster.node(0).sql).await?;
    Ok(Connection::open_with(stream, &Login::default(), Some(("bucketbound.as_of", moment))).await?)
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

    let (paid, is_promoted) = (AtomicI64::new(0), AtomicBool::new(false));
    let pay = async |from: usize| -> Result<()> {
        let (sql, to) = (&mut connect(&primary, from % 2).await?, (from + 1) % MERCHANTS);
        let payment = format!(
            "UPDATE m{from}.t SET cents = cents - {from} - 1; UPDATE m{to}.t SET cents = cents + {from} + 1"
        );
        loop {
            if let Err(failure) = insist(sql, &payment).await {
                return if is_promoted.load(SeqCst) { Ok(()) } else { Err(failure.into()) };
            }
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
        let reader = &mut connect(&standby, 0).await?;
        assert_eq!(notes(reader, "copy").await, notes(sql, "copy").await);
        let all = String::from_iter((0..MERCHANTS).map(|m| format!("SELECT cents FROM m{m}.t;")));
        for _ in 0..20 {
            let cents = ask(reader, &all).await;
            assert_eq!(cents.split(',').map(str::parse::<i64>).sum::<Result<i64, _>>()?, 0, "{cents}");
        }
        assert!(complaint(&standby, &["promote"]).await?.contains("--force"));
        assert!(complaint(&primary, &["backup", "--to", STANDBY]).await?.contains("is a standby"));
        assert!(
            complaint(&standby, &["backup", "--to", "s3://bucketbound/third"])
                .await?
                .contains("is a standby")
        );
        is_promoted.store(true, SeqCst);
        let promoted: Value =
            serde_json::from_str(&printed(&standby, &["promote", "--force", "--json"]).await?)?;
        second.ended().await.exits(1).says("has been promoted as of");
        anyhow::Ok(promoted["moment"].to_string().replace('"', ""))
    };
    // The payments go on until the fence ends their sessions.
    let (_, moment) = futures::try_join!(try_join_all((0..MERCHANTS).map(pay)), story)?;

    let (promoted, mut total) = (&mut connect(&standby, 1).await?, 0);
    let ask_past =
        async || anyhow::Ok(connect_as_of(&primary, &moment).await?.query("SELECT FROM m0.t").await?);
    eventually("the old primary shows its past", async || {
        Ok(refusal_at(&primary, 0).await.contains("57P03") && ask_past().await.is_ok())
    })
    .await?;
    let sql = &mut connect_as_of(&primary, &moment).await?;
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
    let said = complaint(&primary, &["ship", "--to", STANDBY]).await?;
    assert!(said.contains("has been promoted") && said.contains("has been fenced"), "{said}");
    assert!(sql.query("UPDATE m0.t SET cents = 0").await.is_err());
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
    let file = dir.path().join("shop.sqlite").display().to_string();
    assert!(complaint(&standby, &["export", "shop", "--output", &file]).await?.contains("has yet to apply"));
    standby.add_node(NodeOptions::default()).await?;
    let is_primary =
        async || anyhow::Ok(ask(&mut connect(&standby, 0).await?, "SELECT pg_is_in_recovery()").await == "f");
    eventually("the node takes writes", async || Ok(is_primary().await.unwrap_or(false))).await?;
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

/// The manual's page: rehearse, fail over without loss, and go back.
#[tokio::test(flavor = "multi_thread")]
async fn a_drill_leaves_the_primary_alone_and_a_fence_moves_it_there_and_back() -> Result<()> {
    const DRILL: &str = "s3://bucketbound/drill";
    const BACK: &str = "s3://bucketbound/back";
    let dirs = [(); 4].map(|()| tempfile::tempdir().expect("there is a temporary folder"));
    let primary = Cluster::start(without_latency(dirs[0].path(), 2)).await?;
    let (standby, drill) =
        (beside(&primary, STANDBY, dirs[1].path()).await?, beside(&primary, DRILL, dirs[2].path()).await?);
    let (sql, east) = (&mut connect(&primary, 0).await?, &primary.location());
    insist(sql, "CREATE DATABASE shop; CREATE TABLE shop.t AS SELECT 0 AS cents").await?;
    let shipper = ship(&primary);
    until(&standby, "shipped", sql).await?;
    assert!(
        complaint(&standby, &["promote", "--fence", east]).await?.contains("none of its nodes is running")
    );
    standby.add_node(NodeOptions::default()).await?;

    assert!(complaint(&primary, &["ship", "--to", DRILL]).await?.contains("has a standby already"));
    assert!(bucket_of(&drill)?.list("", None).await.is_empty());
    assert!(complaint(&primary, &["ship", "--to", STANDBY, "--drill"]).await?.contains("a real standby"));
    let rehearsal = ship_with(&primary, &["--to", DRILL, "--drill"]);
    until(&drill, "shipped", sql).await?;
    drill.add_node(NodeOptions::default()).await?;
    assert!(complaint(&primary, &["ship", "--to", DRILL, "--additional"]).await?.contains("is a drill"));
    assert!(complaint(&drill, &["promote", "--fence", east]).await?.contains("is a drill"));
    printed(&drill, &["promote", "--force"]).await?;
    rehearsal.ended().await.exits(1).says("does not replace the source");
    for wrong in [&["promote", "--fence", east][..], &["promote", "--fence", STANDBY]] {
        assert!(complaint(&drill, wrong).await?.contains("replaces no primary"));
    }
    assert!(
        complaint(&primary, &["ship", "--to", DRILL, "--additional"]).await?.contains("has been promoted")
    );
    assert!(complaint(&standby, &["promote", "--fence", DRILL]).await?.contains("another cluster"));
    assert!(complaint(&standby, &["promote", "--fence", STANDBY]).await?.contains("another cluster"));
    assert!(complaint(&primary, &["promote", "--fence", STANDBY]).await?.contains("no backup"));
    assert!(!printed(&primary, &["status"]).await?.contains("fenced"));
    drill.stop().await;

    // Each payment is acknowledged, until one fails. Only that one's outcome may be unknown.
    let pay_and_move = async |from: &Cluster, to: &Cluster| -> Result<()> {
        let sql = &mut connect(from, 0).await?;
        let mut paid: i64 = ask(sql, "SELECT cents FROM shop.t").await.parse()?;
        let pay = async {
            while sql.query("UPDATE shop.t SET cents = cents + 1").await.is_ok() {
                paid += 1;
            }
        };
        let promote = async { printed(to, &["promote", "--fence", &from.location()]).await };
        let said = futures::join!(promote, pay).0?;
        assert!(said.contains("its nodes take clients") && said.contains("nothing was lost"), "{said}");
        let found: i64 = ask(&mut connect(to, 0).await?, "SELECT cents FROM shop.t").await.parse()?;
        assert!([paid, paid + 1].contains(&found), "{found} of {paid} payments");
        assert!(refusal_at(from, 0).await.contains("57P03"));
        assert!(printed(from, &["status"]).await?.contains("It is fenced"));
        Ok(())
    };
    pay_and_move(&primary, &standby).await?;
    shipper.ended().await.exits(1).says("has been fenced");

    let back = beside(&primary, BACK, dirs[3].path()).await?;
    let shipper = ship_with(&standby, &["--to", BACK]);
    until(&back, "shipped", &mut connect(&standby, 0).await?).await?;
    back.add_node(NodeOptions::default()).await?;
    shipper.kill().await;
    pay_and_move(&standby, &back).await?;

    // A shipper that was forgotten fences only what it has fenced before.
    assert!(complaint(&primary, &["ship", "--to", STANDBY]).await?.contains("has been fenced"));
    insist(&mut connect(&back, 0).await?, "UPDATE shop.t SET cents = 0").await?;
    for node in primary.nodes() {
        node.kill().await;
    }
    assert!(!printed(&primary, &["verify"]).await?.contains("not ours"));
    Ok(())
}

/// The way between the regions. A shipper that uses it notes it as the endpoint of both buckets, so all others use it too.
async fn link_to(cluster: &Cluster) -> Result<Link> {
    Link::to(&cluster.variables("shipper")["AWS_ENDPOINT_URL"]).await
}

/// Seeds a standby, whose shipper then dies.
async fn seed_over(link: &Link, primary: &Cluster, standby: &Cluster) -> Result<()> {
    let mut ship = tokio::process::Command::new(BINARY);
    ship.args(["ship", "--additional", "--bucket", &primary.location(), "--to", &standby.location()]);
    let shipper = Run::start(ship.envs(primary.variables("shipper")).env("AWS_ENDPOINT_URL", &link.endpoint));
    until(standby, "shipped", &mut connect(primary, 0).await?).await?;
    shipper.kill().await;
    Ok(())
}

/// It cannot tell a standby that has been promoted from one that is dead, and must not wait for that.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "both clusters take writes")]
async fn known_bug_a_primary_that_is_cut_off_takes_writes_beside_its_successor() {
    let writes = async {
        let (dir, standby_dir) = (tempfile::tempdir()?, tempfile::tempdir()?);
        let primary = Cluster::start(without_latency(dir.path(), 1)).await?;
        let (standby, link) =
            (beside(&primary, STANDBY, standby_dir.path()).await?, link_to(&primary).await?);
        seed_over(&link, &primary, &standby).await?;
        link.set_cut(true);
        standby.add_node(NodeOptions::default()).await?;
        printed(&standby, &["promote", "--force"]).await?;
        insist(&mut connect(&standby, 0).await?, "CREATE DATABASE shop").await?;
        tokio::time::sleep(10 * SECOND).await;
        let write =
            async { anyhow::Ok(insist(&mut connect(&primary, 0).await?, "CREATE DATABASE shop").await?) };
        anyhow::Ok(write.await.is_ok())
    };
    assert!(!writes.await.unwrap(), "both clusters take writes");
}

/// The manual's command names no primary, and the regions are apart at first.
#[tokio::test(flavor = "multi_thread")]
async fn a_forced_promotion_fences_the_primary_without_a_shipper_and_no_other_standby_follows() -> Result<()>
{
    const OTHER: &str = "s3://bucketbound/other";
    let dirs = [(); 3].map(|()| tempfile::tempdir().expect("there is a temporary folder"));
    let primary = Cluster::start(without_latency(dirs[0].path(), 1)).await?;
    let (standby, other) =
        (beside(&primary, STANDBY, dirs[1].path()).await?, beside(&primary, OTHER, dirs[2].path()).await?);
    let link = link_to(&primary).await?;
    futures::try_join!(seed_over(&link, &primary, &standby), seed_over(&link, &primary, &other))?;
    link.set_cut(true);
    standby.add_node(NodeOptions::default()).await?;
    assert!(printed(&standby, &["promote", "--force"]).await?.contains("NOT FENCED"));
    assert!(printed(&standby, &["status"]).await?.contains("NOT FENCED"));

    link.set_cut(false);
    let is_fenced = async || Ok(!printed(&standby, &["status"]).await?.contains("NOT FENCED"));
    eventually("a node fences the old primary", is_fenced).await?;
    primary.node(0).kill().await;
    primary.node(0).restart(lab::cluster::Cache::Empty).await?;
    assert!(refusal_at(&primary, 0).await.contains("57P03"));
    bucket_of(&primary)?.delete(vec!["nodes/retired-for".into()]).await;
    for flags in [&["promote", "--force"][..], &["promote", "--fence", &primary.location()]] {
        let said = complaint(&other, flags).await?;
        assert!(said.contains("one successor") && said.contains(STANDBY), "{said}");
    }
    assert!(complaint(&primary, &["ship", "--to", OTHER]).await?.contains("one successor"));
    bucket_of(&primary)?.delete(vec!["nodes/retired-for.copy".into()]).await;
    assert!(complaint(&other, &["promote", "--force"]).await?.contains("one successor"));
    let status = printed(&other, &["status"]).await?;
    assert!(status.contains("of no more use") && !status.contains("It has been promoted"), "{status}");
    Ok(())
}

/// Returns whether a copy of a standby's bucket on another server fences the primary. The real standby's may be out of its reach.
async fn does_a_copy_fence(is_real_one_in_reach: bool, is_shipped_on: bool) -> Result<bool> {
    let dirs = [(); 5].map(|()| tempfile::tempdir().expect("there is a temporary folder"));
    let (primary, west, server) = futures::try_join!(
        Cluster::start(without_latency(dirs[0].path(), 1)),
        Cluster::start(without_latency(dirs[4].path(), 0)),
        Cluster::start(without_latency(dirs[1].path(), 0))
    )?;
    let (standby, copy) =
        (beside(&west, STANDBY, dirs[2].path()).await?, beside(&server, STANDBY, dirs[3].path()).await?);
    let (link, from, to) = (link_to(&west).await?, bucket_of(&standby)?, bucket_of(&copy)?);
    let flags = ["--to", STANDBY, "--to-endpoint", &link.endpoint];
    let (shipper, sql) = (ship_with(&primary, &flags), &mut connect(&primary, 0).await?);
    until(&standby, "shipped", sql).await?;
    shipper.kill().await;
    for object in from.list("", None).await {
        to.put(&object.key, from.get(&object.key).await.unwrap_or_default()).await;
    }
    if is_shipped_on {
        let (shipper, bucket) = (ship_with(&primary, &flags), bucket_of(&primary)?);
        let copied = to.list("cluster/standby/window/", None).await.len() as u64;
        let is_noted =
            async || Ok(Standbys::of(&bucket).await.paired.iter().any(|it| it.window > copied + 3));
        eventually("the primary notes later windows", is_noted).await?;
        shipper.kill().await;
    }
    link.set_cut(!is_real_one_in_reach);
    copy.add_node(NodeOptions::default()).await?;
    printed(&copy, &["promote", "--force"]).await?;
    tokio::time::sleep(5 * SECOND).await;
    Ok(!bucket_of(&primary)?.list("nodes/retired-", None).await.is_empty())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_copy_of_a_standby_on_another_server_fences_nobody() -> Result<()> {
    assert!(!does_a_copy_fence(true, false).await?);
    assert!(!does_a_copy_fence(false, true).await?);
    Ok(())
}

/// It holds all that the real one does, and nothing that it can reach shows which of the two it is.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "a copy has fenced the primary")]
async fn known_bug_a_copy_that_lacks_nothing_passes_for_a_standby_that_is_out_of_reach() {
    assert!(!does_a_copy_fence(false, false).await.unwrap(), "a copy has fenced the primary");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_shipper_ends_when_its_source_has_a_new_key_and_the_next_goes_on() -> Result<()> {
    let (dir, standby_dir) = (tempfile::tempdir()?, tempfile::tempdir()?);
    let primary = Cluster::start(without_latency(dir.path(), 1)).await?;
    let (standby, shipper) = (beside(&primary, STANDBY, standby_dir.path()).await?, ship(&primary));
    until(&standby, "shipped", &mut connect(&primary, 0).await?).await?;
    primary.node(0).kill().await;
    bucket_of(&primary)?.delete(vec!["cluster/key".into()]).await;
    primary.node(0).restart(lab::cluster::Cache::Kept).await?;
    shipper.ended().await.exits(1).says("has a new key");
    let _shipper = ship(&primary);
    until(&standby, "shipped", &mut connect(&primary, 0).await?).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lost_window_is_named_by_verify_and_the_promotion() -> Result<()> {
    let (dir, standby_dir) = (tempfile::tempdir()?, tempfile::tempdir()?);
    let primary = Cluster::start(without_latency(dir.path(), 1)).await?;
    let standby = beside(&primary, STANDBY, standby_dir.path()).await?;
    printed(&primary, &["backup", "--to", STANDBY]).await?;
    assert!(complaint(&standby, &["upgrade", "--finish"]).await?.contains("it holds a backup"));
    let (shipper, bucket) = (ship(&primary), bucket_of(&standby)?);
    let windows = async || bucket.list("cluster/standby/window/", None).await;
    eventually("three windows are shipped", async || Ok(windows().await.len() >= 3)).await?;
    shipper.kill().await;
    let lost = windows().await.swap_remove(1).key;
    bucket.delete(vec![lost.clone()]).await;
    let verified = command(&standby, &["verify"]).await?;
    assert!(!verified.status.success() && String::from_utf8(verified.stdout)?.contains(&lost));
    standby.add_node(NodeOptions::default()).await?;
    assert!(complaint(&standby, &["promote", "--fence", &primary.location()]).await?.contains(&lost));
    insist(&mut connect(&primary, 0).await?, "CREATE DATABASE shop").await?;
    assert!(complaint(&standby, &["promote", "--force"]).await?.contains(&lost));
    assert!(bucket_of(&primary)?.list("nodes/retired-", None).await.is_empty());
    Ok(())
}

/// The region is lost with its shipper. Its bucket comes back, and is fenced before any node does.
#[tokio::test(flavor = "multi_thread")]
async fn what_a_forced_promotion_has_lost_is_listed_at_the_fenced_primary() -> Result<()> {
    let (dir, standby_dir) = (tempfile::tempdir()?, tempfile::tempdir()?);
    let primary = Cluster::start(without_latency(dir.path(), 1)).await?;
    let (sql, standby) =
        (&mut connect(&primary, 0).await?, beside(&primary, STANDBY, standby_dir.path()).await?);
    insist(sql, "CREATE DATABASE m1; CREATE TABLE m1.payments AS SELECT 'kept' AS key").await?;
    insist(sql, "CREATE USER clerk").await?;
    insist(sql, "ALTER SYSTEM SET bucketbound.retention = '30 s'").await?;
    let shipper = ship(&primary);
    until(&standby, "shipped", sql).await?;
    standby.add_node(NodeOptions::default()).await?;
    shipper.kill().await;
    // What it had sent may yet land, but holds nothing that comes now.
    insist(sql, "INSERT INTO m1.payments VALUES ('lost')").await?;
    primary.node(0).kill().await;

    let said = complaint(&standby, &["promote", "--fence", &primary.location()]).await?;
    assert!(said.contains("one node of the primary"), "{said}");
    let promoted: Value = serde_json::from_str(&printed(&standby, &["promote", "--force", "--json"]).await?)?;
    let said = printed(&standby, &["promote", "--fence", &primary.location()]).await?;
    assert!(said.contains("has been fenced") && !said.contains("nothing was lost"), "{said}");

    // The retention has passed, but counts back from the promotion.
    tokio::time::sleep(30 * SECOND).await;
    primary.node(0).restart(lab::cluster::Cache::Empty).await?;
    assert!(refusal_at(&primary, 0).await.contains("57P03"));
    assert!(
        connect_as_of(&primary, "now")
            .await?
            .query("SET bucketbound.as_of = ''; DELETE FROM m1.payments")
            .await
            .is_err()
    );
    for query in ["SELECT key FROM m1.payments", "SELECT datname FROM pg_database"] {
        let session = &mut connect_as_of(&primary, "now").await?;
        assert_eq!(ask(session, &format!("SET bucketbound.as_of = ''; {query}")).await, "57P03");
    }
    let url = format!("postgresql://postgres@{}?options=-cbucketbound.as_of%3Dnow", primary.node(0).sql);
    let keys = async |flags: &[&str]| {
        let mut query = tokio::process::Command::new(BINARY);
        query.args(["query", "--url", &url, "--databases", "m*"]).args(flags);
        let output = query.arg("SELECT key FROM payments").output().await?;
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        anyhow::Ok(String::from_utf8(output.stdout)?)
    };
    let (then, last) =
        (keys(&["--as-of", promoted["moment"].as_str().unwrap_or_default()]).await?, keys(&[]).await?);
    assert_eq!(Vec::from_iter(last.lines().filter(|line| !then.contains(line))), ["m1,lost"]);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_standby_answers_reads_with_the_primarys_rights_and_refuses_writes() -> Result<()> {
    let (dir, standby_dir) = (tempfile::tempdir()?, tempfile::tempdir()?);
    let (primary, mut sql) = platform(dir.path(), 1, &[]).await?;
    let (sql, standby) = (&mut sql, beside(&primary, STANDBY, standby_dir.path()).await?);
    insist(sql, "CREATE USER clerk PASSWORD 'clerk'; GRANT CONNECT ON DATABASE m1 TO clerk").await?;
    let owner = &mut log_in(&primary, 0, "postgres", "m1").await?;
    let set_up = "INSERT INTO t VALUES ('clerk'), ('boss'); CREATE TABLE secrets (n serial); \
        ALTER TABLE t ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON t USING (a = current_user); GRANT SELECT ON t TO clerk; \
        CREATE FUNCTION wipe() RETURNS int LANGUAGE plpgsql AS 'BEGIN DELETE FROM t; RETURN 1; END'; \
        CREATE VIEW mode AS SELECT pg_is_in_recovery()";
    insist(owner, set_up).await?;
    insist(sql, "CREATE FOREIGN TABLE t (a text) SERVER fleet OPTIONS (databases 'm*')").await?;
    insist(sql, "ALTER DATABASE m2 SET bucketbound.shared = on").await?;
    let _shipper = ship(&primary);
    until(&standby, "shipped", sql).await?;
    let env = [("BUCKETBOUND_PASSWORD".into(), "postgres".into())].into();
    let options = NodeOptions { env, ..NodeOptions::default() };
    futures::try_join!(standby.add_node(options.clone()), standby.add_node(options))?;
    until(&standby, "applied", sql).await?;

    let (administrator, clerk) =
        (&mut log_in(&standby, 0, "postgres", "m1").await?, &mut log_in(&standby, 1, "clerk", "m1").await?);
    assert_eq!(
        log_in(&standby, 0, "clerk", "m2").await.err().as_ref().and_then(|it| it.code()),
        Some("42501")
    );
    assert_eq!(
        log_in(&standby, 0, "postgres", "m3").await.err().as_ref().and_then(|it| it.code()),
        Some("3D000")
    );
    let reads = [
        "SELECT a FROM t ORDER BY a",
        "SELECT count(*) FROM secrets",
        "SELECT datname FROM pg_database ORDER BY 1",
        "SELECT rolname FROM pg_roles WHERE rolname !~ '^pg_' ORDER BY 1",
        "SELECT relname FROM pg_class WHERE relnamespace = 'public'::regnamespace ORDER BY 1",
        "BEGIN; DECLARE c CURSOR FOR SELECT a FROM t ORDER BY a; SAVEPOINT s; FETCH 1 FROM c; ROLLBACK TO s; FETCH 1 FROM c; COMMIT",
    ];
    let at_primary = &mut log_in(&primary, 0, "clerk", "m1").await?;
    for query in reads {
        insist(owner, query).await?;
        assert_eq!(ask(administrator, query).await, ask(owner, query).await, "{query}");
        assert_eq!(ask(clerk, query).await, ask(at_primary, query).await, "{query}");
        futures::try_join!(insist(clerk, "ROLLBACK"), insist(at_primary, "ROLLBACK"))?;
    }
    assert_eq!((&*ask(clerk, reads[0]).await, &*ask(clerk, reads[1]).await), ("clerk", "42501"));
    let across = "SELECT count(*) FROM t; SELECT count(*) FROM m1.t LEFT JOIN m2.t AS other USING (a); \
        SELECT current_setting('in_hot_standby')";
    assert_eq!(ask(&mut log_in(&standby, 0, "postgres", "postgres").await?, across).await, "2,2,on");
    let shared =
        "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT pg_export_snapshot(); SELECT count(*) FROM t; COMMIT";
    assert!(ask(administrator, shared).await.ends_with("-1,2"));
    let modes =
        "SELECT pg_is_in_recovery(); SELECT * FROM mode; SHOW in_hot_standby; SHOW transaction_read_only";
    assert_eq!(ask(administrator, &format!("RESET ALL; {modes}")).await, "t,t,on,on");
    let mut accepted = Vec::new();
    for write in [
        "INSERT INTO t VALUES ('x')",
        "BEGIN READ WRITE; DELETE FROM t",
        "SELECT wipe()",
        "SELECT nextval('secrets_n_seq')",
        "SELECT * FROM t FOR UPDATE",
        "SELECT pg_advisory_lock(1)",
        "SELECT pg_try_advisory_xact_lock_shared(1)",
        "CREATE TEMPORARY TABLE u (a int)",
        "CREATE INDEX CONCURRENTLY ON t (a)",
        "CREATE DATABASE m3",
        "CREATE DATABASE m3 TEMPLATE m2",
        "DROP DATABASE m2",
        "CREATE ROLE late",
        "ALTER SYSTEM SET bucketbound.retention = '1 s'",
    ] {
        let answer = ask(administrator, write).await;
        accepted.extend((answer != "25006").then_some((write, answer)));
        insist(administrator, "ROLLBACK").await?;
    }
    assert_eq!(accepted, []);
    insist(administrator, "DISCARD ALL").await?;
    assert_eq!(ask(administrator, "SELECT pg_current_wal_lsn()").await, "55000");
    for refused in
        ["LISTEN news", "NOTIFY news", "SELECT pg_create_logical_replication_slot('slot', 'pgoutput')"]
    {
        let code = ask(administrator, refused).await;
        assert!(["0A000", "25006"].contains(&&*code), "{refused}: {code}");
    }

    // A transaction keeps its moment. A session that names the primary's waits for that.
    assert_eq!(ask(administrator, "BEGIN; SELECT count(*) FROM t").await, "2");
    insist(owner, "INSERT INTO t VALUES ('new'); REVOKE SELECT ON t FROM clerk").await?;
    let (now, other) = (ask(sql, "SELECT now()").await, &mut log_in(&standby, 1, "postgres", "m1").await?);
    assert_eq!(ask(other, &format!("SET bucketbound.as_of = '{now}'; SELECT count(*) FROM t")).await, "3");
    assert_eq!(ask(other, "SET bucketbound.as_of = 'tomorrow'").await, "22023");
    // Nothing would recall a node's copy of the shared database.
    let (joiner, join) = (
        &mut log_in(&standby, 0, "postgres", "postgres").await?,
        "SELECT count(*) FROM m1.t JOIN m2.t AS other USING (a)",
    );
    for count in ["1", "2"] {
        insist(sql, "INSERT INTO m2.t VALUES ('boss')").await?;
        until(&standby, "applied", sql).await?;
        assert_eq!(ask(joiner, join).await, count);
    }
    assert_eq!(ask(administrator, "SELECT count(*) FROM t; COMMIT; SELECT count(*) FROM t").await, "2,3");
    assert_eq!(ask(clerk, reads[0]).await, "42501");
    insist(sql, "ALTER ROLE clerk NOLOGIN").await?;
    eventually("the clerk's session ends", async || Ok(clerk.query("SELECT 1").await.is_err())).await?;

    printed(&standby, &["promote", "--force"]).await?;
    assert!(administrator.query("SELECT 1").await.is_err());
    let promoted = &mut log_in(&standby, 0, "postgres", "m1").await?;
    assert_eq!(ask(promoted, &format!("{modes}; SELECT wipe()")).await, "f,f,off,off,1");
    Ok(())
}
