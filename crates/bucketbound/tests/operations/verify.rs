//! `verify` on the bucket of a cluster that was killed under load.

use std::path::Path;

use anyhow::{Result, bail};
use bucket::Bucket;
use bytes::Bytes;
use futures::future::join_all;
use host::Host;
use lab::{
    bucket::{Faults, Outage},
    chaos::{self, Rig},
    cluster::Cluster,
};
use serde_json::Value;
use tokio::time::sleep;

use crate::support::*;

/// Three nodes under load, each with a share of it. Placement is by hash, and one that got none would
/// write no log.
async fn three_busy_nodes(dir: &Path) -> Result<Rig> {
    for _ in 0..20 {
        let rig = Rig::start(options(dir, 3, &["--collect-eagerly"]), chaos::shape(3, 9, 40), 1).await?;
        let owners = rig.owners().await?;
        if rig.nodes().all(|node| owners.contains(&Some(node))) {
            return Ok(rig);
        }
        rig.workload.stop().await;
        rig.cluster.stop().await;
        std::fs::remove_dir_all(dir)?;
    }
    bail!("some node never gets a database")
}

/// Leaves every kind of object behind, and gives its bucket with no node and no delay.
async fn wreck(dir: &Path) -> Result<Cluster> {
    let rig = three_busy_nodes(dir).await?;
    create_large(&mut connect(&rig.cluster, 0).await?, "large").await?;
    assert!(complaint(&rig.cluster, &["verify"]).await?.contains("is running"));
    sleep(2 * SECOND).await;
    rig.kill(2).await;
    rig.await_service().await;
    sleep(6 * SECOND).await;
    // With no new truncation points, the logs grow long tails.
    let silence = Faults { outage: Some(Outage::Silent), ..Faults::default() };
    for node in 0..2 {
        rig.cluster.set_faults_on(node, "/truncation/", silence).await?;
    }
    sleep(3 * SECOND).await;
    join_all(rig.nodes().map(|node| rig.kill(node))).await;
    rig.workload.stop().await;
    sleep(SECOND).await;
    rig.cluster.stop().await;
    drop(rig);
    Cluster::start(without_latency(dir, 0)).await
}

/// The objects that `verify` names, having checked that its exit status agrees.
async fn blamed(cluster: &Cluster) -> Result<Vec<String>> {
    let output = command(cluster, &["verify", "--json"]).await?;
    let stderr = String::from_utf8_lossy(&output.stderr);
    let report: Value = serde_json::from_slice(&output.stdout).unwrap_or_else(|_| panic!("{stderr}"));
    let problems = report["problems"].as_array().unwrap();
    assert_eq!(output.status.code(), Some(i32::from(!problems.is_empty())), "{stderr}");
    Ok(problems.iter().map(|problem| problem["object"].as_str().unwrap().to_owned()).collect())
}

#[tokio::test(flavor = "multi_thread")]
async fn it_passes_a_crashed_cluster_and_names_whatever_is_damaged_or_lost() -> Result<()> {
    // About one crash in fifteen falls between payments. It must pass too, but the rest needs one that leaves a prepare in doubt.
    let mut crashes = 0;
    let (_dir, cluster, bucket, before) = loop {
        let dir = tempfile::tempdir()?;
        let cluster = wreck(dir.path()).await?;
        let bucket = Bucket::new(Host::real(), std::sync::Arc::new(cluster.store()?));
        bucket.put("00/probe/0/in-turn", "first".into()).await;
        bucket.put("00/holiday.jpg", "not ours".into()).await;
        let before = bucket.list("", None).await;

        let report: Value = serde_json::from_str(&printed(&cluster, &["verify", "--json"]).await?)?;
        assert_eq!(
            (&report["databases"], &report["strays"]),
            (&10.into(), &["00/holiday.jpg"].into()),
            "{report}"
        );
        assert_eq!(bucket.list("", None).await, before, "it wrote to the bucket");
        if report["prepares_decided_by_terms"].as_u64() > Some(0) {
            break (dir, cluster, bucket, before);
        }
        crashes += 1;
        assert!(crashes < 5, "nothing was in doubt: {report}");
        cluster.stop().await;
    };

    // A node that was killed while it timed a peer's stalled request leaves a probe, named after that request's key.
    let stored = before.iter().map(|it| &it.key).filter(|key| !key.contains("/probe/"));
    let keys = |part: &str| -> Vec<String> {
        let keys: Vec<_> = stored.clone().filter(|key| key.contains(part)).cloned().collect();
        assert!(!keys.is_empty(), "there is no {part}");
        keys
    };
    let folder = |key: &str| key[..=key.rfind('/').unwrap()].to_owned();
    let mut logs =
        keys("/log/").chunk_by(|a, b| folder(a) == folder(b)).map(<[_]>::to_vec).collect::<Vec<_>>();
    logs.sort_by_key(Vec::len);
    let (sealed, longest) = (&logs[0], &logs[2]);

    let kinds =
        ["/log/", "/segment/", "/truncation/", "/decision/", "/lease/", "/image/", "/pages/", "nodes/"];
    for key in kinds.map(|kind| keys(kind).remove(0)).iter().chain([&sealed[0], &"cluster/key".into()]) {
        let sound = bucket.get(key).await.unwrap();
        let mut flipped = sound.to_vec();
        flipped[sound.len() * 2 / 3] ^= 1;
        for damaged in [Bytes::from(flipped), sound.slice(..sound.len() - 1)] {
            bucket.put(key, damaged).await;
            let blamed = blamed(&cluster).await?;
            assert!(blamed.contains(key), "{key} is not among {blamed:?}");
        }
        bucket.put(key, sound).await;
    }

    let points_of_sealed = keys(&format!("/truncation/{}/", sealed[0].split('/').nth(2).unwrap()));
    // Beyond the truncation point, and with two seconds of log after it.
    let in_the_tail = longest[longest.len() / 2].clone();
    let leases = protocol::keys::group(protocol::ShardId("large".into()).group());
    let losses = [
        (vec![in_the_tail.clone()], in_the_tail),
        (sealed.clone(), folder(&sealed[0])),
        (points_of_sealed.clone(), folder(&points_of_sealed[0])),
        (keys("/segment/"), "/segment/".into()),
        (keys("/decision/"), "/decision/".into()),
        (keys(&leases), leases),
        (keys("/db/large/image/"), "/db/large/".into()),
        (keys("/pages/"), "/pages/".into()),
        (keys("cluster/key"), "cluster/key".into()),
    ];
    for (lost, named) in losses {
        let bodies = join_all(lost.iter().map(|key| bucket.get(key))).await;
        bucket.delete(lost.clone()).await;
        let blamed = blamed(&cluster).await?;
        assert!(blamed.iter().any(|object| object.contains(&named)), "{named} is not among {blamed:?}");
        join_all(lost.iter().zip(bodies).map(|(key, body)| bucket.put(key, body.unwrap()))).await;
    }
    assert_eq!(blamed(&cluster).await?, [""; 0]);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn it_names_a_copy_whose_past_stands_on_a_lost_snapshot() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let mut options = without_latency(dir.path(), 1);
    options.nodes[0].args.push("--snapshot-after=1s".into());
    let cluster = Cluster::start(options).await?;
    let bucket = Bucket::new(Host::real(), std::sync::Arc::new(cluster.store()?));
    let keys = async |part: &str| {
        Vec::from_iter(
            bucket.list("", None).await.into_iter().map(|it| it.key).filter(|key| key.contains(part)),
        )
    };
    let mut client = connect(&cluster, 0).await?;
    create_large(&mut client, "shop").await?;
    // The first of these may have begun before the rows were there.
    for _ in 0..2 {
        let made = keys("/shop/image/").await.len();
        insist(&mut client, "UPDATE shop.notes SET note = note || 'x' WHERE id = 1").await?;
        eventually("it has another snapshot", async || Ok(keys("/shop/image/").await.len() > made)).await?;
    }
    insist(&mut client, "CREATE DATABASE branch TEMPLATE shop").await?;
    eventually("the copy has its own", async || Ok(!keys("/branch/image/").await.is_empty())).await?;
    cluster.node(0).kill().await;

    bucket.delete(keys("/shop/image/").await).await;
    let report: Value = serde_json::from_slice(&command(&cluster, &["verify", "--json"]).await?.stdout)?;
    assert!(report["problems"].as_array().unwrap().iter().any(|it| it["database"] == "branch"), "{report}");
    Ok(())
}

/// Nothing of the database has committed, so its pages are in the bucket without a snapshot or a log entry.
#[tokio::test(flavor = "multi_thread")]
async fn it_passes_the_pages_of_a_first_transaction_that_never_reached_the_log() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let cluster = Cluster::start(without_latency(dir.path(), 1)).await?;
    let bucket = Bucket::new(Host::real(), std::sync::Arc::new(cluster.store()?));
    let mut client = connect(&cluster, 0).await?;
    cluster.set_faults_on(0, "/log/", Faults { outage: Some(Outage::Silent), ..Faults::default() }).await?;
    let first = "CREATE DATABASE unborn; CREATE TABLE unborn.t (note TEXT); \
                 INSERT INTO unborn.t SELECT repeat(md5(n::text), 8) FROM generate_series(1, 2000) n";
    let is_uploaded = async || Ok(bucket.list("", None).await.iter().any(|it| it.key.contains("/pages/")));
    tokio::select! {
        answer = client.query(first) => bail!("it was answered without a log: {answer:?}"),
        uploaded = eventually("its pages are uploaded", is_uploaded) => uploaded?,
    }
    cluster.node(0).kill().await;

    let report: Value = serde_json::from_str(&printed(&cluster, &["verify", "--json"]).await?)?;
    assert_eq!((&report["databases"], &report["unfinished"]), (&0.into(), &["unborn"].into()), "{report}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn keys_that_resemble_ours_are_strays_and_stop_no_node() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let cluster = Cluster::start(without_latency(dir.path(), 1)).await?;
    let bucket = Bucket::new(Host::real(), std::sync::Arc::new(cluster.store()?));
    let strays = [
        "00/db/notes/lease/5",
        "00/lease/000/5",
        "00/pages/00/db/notes/readme",
        "cluster/backup/0.txt",
        "cluster/retention/0.txt",
        "nodes/2024-notes",
    ];
    join_all(strays.map(|key| bucket.put(key, "not ours".into()))).await;
    cluster.node(0).kill().await;
    cluster.node(0).restart(lab::cluster::Cache::Empty).await?;
    assert_eq!(ask(&mut connect(&cluster, 0).await?, "CREATE DATABASE shop; SELECT 1").await, "1");
    cluster.node(0).kill().await;

    let report: Value = serde_json::from_str(&printed(&cluster, &["verify", "--json"]).await?)?;
    assert_eq!(report["strays"].as_array().map(Vec::len), Some(strays.len()), "{report}");
    Ok(())
}

#[tokio::test]
async fn it_does_not_pass_a_mistyped_prefix() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let cluster = Cluster::start(options(dir.path(), 0, &[])).await?;
    assert!(complaint(&cluster, &["verify"]).await?.contains("no cluster lives there"));
    Ok(())
}
