//! A dropped merchant stays in the bucket for as long as the retention says, and no longer.

use std::sync::Arc;

use anyhow::Result;
use bucket::Bucket;
use host::Host;
use lab::cluster::Cluster;

use crate::{RESET, bookmark, expect, replace_every_node, support::*};

/// Two megabytes that no compression can shrink below one.
const FILL: &str =
    "CREATE TABLE leaver.notes AS SELECT md5(n::text) AS note FROM generate_series(1, 65536) n";
/// Leases, seals and empty manifests stay.
const REMAINS: u64 = 20_000;

async fn stored_bytes(cluster: &Cluster) -> Result<u64> {
    let bucket = Bucket::new(Host::real(), Arc::new(cluster.store()?));
    Ok(bucket.list("", None).await.iter().map(|object| object.size).sum())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_merchant_is_erased_once_it_and_its_copies_are_dropped_and_the_retention_has_passed() -> Result<()>
{
    let dir = tempfile::tempdir()?;
    let mut options = without_latency(dir.path(), 2);
    options.nodes.iter_mut().for_each(|node| node.args.push("--collect-eagerly".into()));
    let cluster = Cluster::start(options).await?;
    let mut client = connect(&cluster, 0).await?;
    insist(&mut client, "ALTER SYSTEM SET bucketbound.retention = '1 day'").await?;
    insist(&mut client, &format!("CREATE DATABASE leaver; {FILL}")).await?;
    let before = bookmark(&mut client).await;
    for change in
        ["CREATE DATABASE copy TEMPLATE leaver", "DROP DATABASE leaver", "CREATE DATABASE last TEMPLATE copy"]
    {
        insist(&mut client, change).await?;
    }
    insist(&mut client, "DROP DATABASE copy").await?;
    expect(&mut client, &[(&before, ""), ("SELECT count(*) FROM leaver.notes", "65536"), (RESET, "")]).await;

    // The past goes, but a copy is a database like any other.
    insist(&mut client, "ALTER SYSTEM SET bucketbound.retention = '1 second'").await?;
    eventually("the moment expired", async || {
        Ok(ask(&mut client, &format!("{before}; {RESET}")).await == "22023")
    })
    .await?;
    replace_every_node(&cluster).await?;
    let mut client = connect(&cluster, 1).await?;
    expect(&mut client, &[("SELECT count(DISTINCT note) FROM last.notes", "65536")]).await;
    assert!(stored_bytes(&cluster).await? > 1 << 20);

    // Nobody asks for these databases again, so the nodes must find the work by themselves.
    insist(&mut client, "DROP DATABASE last").await?;
    replace_every_node(&cluster).await?;
    let erased = async {
        while stored_bytes(&cluster).await? > REMAINS {
            tokio::time::sleep(SECOND).await;
        }
        anyhow::Ok(())
    };
    tokio::time::timeout(240 * SECOND, erased).await.expect("the merchant is still in the bucket")?;

    // A longer retention brings nothing back.
    let script = [("ALTER SYSTEM SET bucketbound.retention = '1 day'", ""), (&before, "22023")];
    expect(&mut connect(&cluster, 0).await?, &script).await;
    Ok(())
}
