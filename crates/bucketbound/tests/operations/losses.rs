//! A bucket that loses one object, or fails a listing with status 200. Each case first checks that it has hit what it aims at.

use std::{
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering::SeqCst},
    },
};

use anyhow::{Context, Result};
use lab::cluster::{Cache, Cluster, NodeOptions};
use percent_encoding::percent_decode_str;
use protocol::{ShardId, keys::DirectoryKey};

use crate::{proxy, support::*};

const BALANCE: &str = "SELECT cents FROM shop.balance";
const SPEND: &str = "UPDATE shop.balance SET cents = 700";

async fn run(cluster: &Cluster, sql: &str) -> Result<String> {
    Ok(ask(&mut connect(cluster, 0).await?, sql).await)
}

async fn open_shop(cluster: &Cluster) -> Result<()> {
    assert_eq!(
        run(cluster, "CREATE DATABASE shop; CREATE TABLE shop.balance AS SELECT 1000 cents").await?,
        ""
    );
    Ok(())
}

async fn shop(dir: &Path, snapshot_after: &str) -> Result<Cluster> {
    let mut options = without_latency(dir, 1);
    options.nodes[0].args.push(format!("--snapshot-after={snapshot_after}"));
    let cluster = Cluster::start(options).await?;
    open_shop(&cluster).await.map(|()| cluster)
}

/// Returns the newest manifest, once there are more than so many and the log has dropped what it holds.
async fn await_manifest(cluster: &Cluster, database: &str, earlier: usize) -> Result<String> {
    let manifests = async || stored_keys(cluster, &format!("/{database}/image/")).await;
    eventually("it has a snapshot", async || Ok(manifests().await?.len() > earlier)).await?;
    until_snapshot_counts(cluster, database).await?;
    Ok(manifests().await?.remove(0))
}

fn leases() -> String {
    protocol::keys::group(ShardId("shop".into()).group())
}

/// Without `key`, the answer is right, or else it is XX001 and `verify` fails too. Returns whether it was right.
async fn does_without(cluster: &Cluster, key: String, query: &str, right: &str) -> Result<bool> {
    cluster.node(0).kill().await;
    let bucket = bucket_of(cluster)?;
    assert!(bucket.get(&key).await.is_some(), "there is no {key}");
    bucket.delete(vec![key.clone()]).await;
    let passes = command(cluster, &["verify"]).await?.status.success();
    cluster.node(0).restart(Cache::Empty).await?;
    let heard = run(cluster, query).await?;
    assert!(heard == right || (heard == "XX001" && !passes), "without {key}: {heard}, and {passes}");
    Ok(heard == right)
}

#[tokio::test]
async fn the_newest_manifest_is_missed() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let cluster = shop(dir.path(), "1s").await?;
    await_manifest(&cluster, "shop", 0).await?;
    let earlier = stored_keys(&cluster, "/shop/image/").await?.len();
    run(&cluster, SPEND).await?;
    assert!(!does_without(&cluster, await_manifest(&cluster, "shop", earlier).await?, BALANCE, "700").await?);
    Ok(())
}

#[tokio::test]
async fn a_large_copy_is_listed_without_its_only_manifest() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let cluster = shop(dir.path(), "1s").await?;
    create_large(&mut connect(&cluster, 0).await?, "large").await?;
    run(&cluster, "CREATE DATABASE restored TEMPLATE large").await?;
    assert_eq!(stored_keys(&cluster, "/pins/").await?.len(), 2);
    let listed = "SELECT count(*) FROM pg_database WHERE datname = 'restored'";
    does_without(&cluster, await_manifest(&cluster, "restored", 0).await?, listed, "1").await?;
    assert_eq!(run(&cluster, "SELECT count(*) FROM restored.notes").await?, "XX001");
    Ok(())
}

#[tokio::test]
async fn the_retention_stays_without_its_first_record() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let cluster = shop(dir.path(), "1h").await?;
    for period in ["30 days", "60 days"] {
        run(&cluster, &format!("ALTER SYSTEM SET bucketbound.retention = '{period}'")).await?;
    }
    let first = stored_keys(&cluster, "/retention/").await?.pop().context("there is no record")?;
    assert!(does_without(&cluster, first, "SHOW bucketbound.retention", "60 days").await?);
    Ok(())
}

#[tokio::test]
async fn a_commit_stays_without_either_copy_of_the_newest_lease() -> Result<()> {
    for is_witness in [false, true] {
        let dir = tempfile::tempdir()?;
        let cluster = shop(dir.path(), "1h").await?;
        cluster.node(0).restart(Cache::Empty).await?;
        run(&cluster, SPEND).await?;
        let newest = DirectoryKey::parse(&stored_keys(&cluster, &leases()).await?[0]).context("no lease")?;
        assert_eq!((newest.epoch.0, newest.number), (1, 0));
        assert!(
            does_without(&cluster, DirectoryKey { is_witness, ..newest }.to_string(), BALANCE, "700").await?
        );
    }
    Ok(())
}

#[tokio::test]
async fn a_lost_truncation_point_is_made_up_for_by_its_copy() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let cluster = shop(dir.path(), "1h").await?;
    run(&cluster, SPEND).await?;
    let count = async |part| anyhow::Ok(stored_keys(&cluster, part).await?.len());
    let is_compacted = async || Ok((count("/log/").await?, count("/truncation/").await?) == (0, 2));
    eventually("only segments hold the commits", is_compacted).await?;
    let point = stored_keys(&cluster, "/truncation/").await?.remove(0);
    assert!(does_without(&cluster, point, BALANCE, "700").await?);
    Ok(())
}

/// These are the listings of a takeover. Taken for empty, each would make the database vanish, or lose its last commit.
#[tokio::test(flavor = "multi_thread")]
async fn a_listing_that_fails_with_status_200_is_not_taken_for_an_empty_one() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let cluster = Cluster::start(without_latency(dir.path(), 0)).await?;
    let failures =
        Arc::new([leases(), "/truncation/".into(), "/log/".into()].map(|it| (it, AtomicU32::new(0))));
    let left = failures.clone();
    let url = proxy::before(cluster.variables("node")["AWS_ENDPOINT_URL"].clone(), move |request| {
        let query = percent_decode_str(request.uri().query()?).decode_utf8_lossy();
        let (_, left) =
            left.iter().find(|(part, _)| query.contains("list-type=2") && query.contains(part))?;
        left.fetch_update(SeqCst, SeqCst, |left| left.checked_sub(1)).ok()?;
        Some(proxy::error(200, "InternalError"))
    });
    let env = [("AWS_ENDPOINT_URL".into(), url.await)].into();
    cluster.add_node(NodeOptions { env, ..NodeOptions::default() }).await?.ready().await?;
    open_shop(&cluster).await?;
    for (cents, (part, left)) in failures.iter().enumerate() {
        run(&cluster, &format!("UPDATE shop.balance SET cents = {cents}")).await?;
        if part != "/log/" {
            until_snapshot_counts(&cluster, "shop").await?;
        }
        cluster.node(0).kill().await;
        left.store(3, SeqCst);
        cluster.node(0).restart(Cache::Empty).await?;
        assert_eq!(run(&cluster, BALANCE).await?, cents.to_string(), "{part}");
        assert!(left.swap(0, SeqCst) < 3, "no listing of {part} has failed");
    }
    cluster.node(0).restart(Cache::Empty).await?;
    assert_eq!(run(&cluster, BALANCE).await?, "2");
    Ok(())
}
