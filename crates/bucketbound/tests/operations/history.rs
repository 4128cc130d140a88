//! What `status` and `verify` say about history.

use anyhow::Result;
use bucket::{Bucket, Listed};
use host::Host;
use lab::{client::Connection, cluster::Cluster};
use serde_json::Value;

use crate::support::*;

async fn history(cluster: &Cluster) -> Result<(u64, u64)> {
    let said: Value = serde_json::from_str(&printed(cluster, &["status", "--json"]).await?)?;
    let number = |name: &str| said["history"][name].as_u64().unwrap();
    Ok((number("retention_seconds"), number("bytes")))
}

async fn keys(bucket: &Bucket, part: &str) -> Vec<String> {
    bucket
        .list("", None)
        .await
        .into_iter()
        .map(|listed| listed.key)
        .filter(|key| key.contains(part))
        .collect()
}

/// A megabyte of notes is loaded, rewritten and dropped, with a snapshot after each.
async fn live_and_die(cluster: &Cluster) -> Result<(Bucket, Connection)> {
    let bucket = Bucket::new(Host::real(), std::sync::Arc::new(cluster.store()?));
    let mut client = connect(cluster, 0).await?;
    let load = "CREATE DATABASE shop; CREATE TABLE shop.t AS SELECT md5(n::text) AS note FROM generate_series(1, 32768) n";
    let newest = async || bucket.list("", None).await.into_iter().find(|it| it.key.contains("/shop/image/"));
    for (change, leaves_rows) in
        [(load, true), ("UPDATE shop.t SET note = md5(note)", true), ("DROP DATABASE shop", false)]
    {
        let before = newest().await.map(|it| it.key);
        insist(&mut client, change).await?;
        // Small manifests come before the load too. If one passed for the load's, every later wait would end early.
        let is_its_own = |it: Listed| (it.size > 1000) == leaves_rows && Some(it.key) != before;
        eventually("it has a snapshot", async || Ok(newest().await.is_some_and(is_its_own))).await?;
    }
    Ok((bucket, client))
}

async fn start(dir: &std::path::Path) -> Result<Cluster> {
    let mut options = without_latency(dir, 1);
    options.nodes[0].args.extend(["--snapshot-after".into(), "300ms".into()]);
    Cluster::start(options).await
}

#[tokio::test(flavor = "multi_thread")]
async fn status_shows_what_history_takes_until_a_shorter_retention_frees_it() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let cluster = start(dir.path()).await?;
    let (bucket, mut client) = live_and_die(&cluster).await?;
    let stored: u64 =
        bucket.list("", None).await.iter().filter(|it| it.key.contains("/db/shop/")).map(|it| it.size).sum();
    let is_shown = async || {
        Ok(matches!(history(&cluster).await?, (86_400, bytes) if bytes.abs_diff(stored) < stored / 100))
    };
    eventually("all that the database has left counts as history", is_shown).await?;
    assert!(stored > 1 << 20 && printed(&cluster, &["status"]).await?.contains("History is kept for 1day"));

    insist(&mut client, "ALTER SYSTEM SET bucketbound.retention = '1 second'").await?;
    eventually("the history has gone", async || Ok(history(&cluster).await? == (1, 0))).await?;
    assert_eq!(keys(&bucket, "/db/shop/").await.len(), 1, "only a manifest stays");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn verify_names_any_lost_object_that_only_the_past_needs() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let cluster = start(dir.path()).await?;
    let (bucket, _) = live_and_die(&cluster).await?;
    cluster.node(0).kill().await;
    printed(&cluster, &["verify"]).await?;

    // The small manifests are of no database. One from before the first write is of no moment either.
    let mut history = bucket.list("", None).await;
    history.retain(|it| it.key.contains("/db/shop/") && it.size > 1000);
    assert!(
        ["/history/", "/pages/"].iter().all(|kind| history.iter().any(|it| it.key.contains(kind))),
        "{history:?}"
    );
    for key in history.iter().map(|it| &it.key) {
        let body = bucket.get(key).await.unwrap();
        bucket.delete(vec![key.clone()]).await;
        let output = command(&cluster, &["verify"]).await?;
        let said = String::from_utf8(output.stdout)?;
        assert!(!output.status.success() && said.contains(key), "{key} is not in: {said}");
        bucket.put(key, body).await;
    }
    Ok(())
}
