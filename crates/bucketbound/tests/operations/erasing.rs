//! What the tools make of snapshots that stand on a dropped database's, or that lie in packs.

use anyhow::Result;
use lab::cluster::{Cache, Cluster};
use protocol::ShardId;

use crate::support::*;

const SECRET: &str = "4f1c9a7be2d05836c7a1e94b";

/// An export has the owner publish one.
async fn snapshot(cluster: &Cluster, name: &str) -> Result<rusqlite::Connection> {
    let file = format!("{}.sqlite", rand::random::<u64>());
    printed(cluster, &["export", name, "--output", &file]).await?;
    Ok(rusqlite::Connection::open(cluster.dir().join(file))?)
}

async fn holds_the_secret(cluster: &Cluster) -> Result<bool> {
    let bucket = bucket_of(cluster)?;
    for key in stored_keys(cluster, "/pages/").await? {
        let pages = pages::pages_in(&key, &bucket.get(&key).await.unwrap_or_default());
        if pages.windows(SECRET.len()).any(|it| it == SECRET.as_bytes()) {
            return Ok(true);
        }
    }
    Ok(false)
}

/// A backup, a copy and a takeover each replay the new database on the old one's snapshot.
#[tokio::test(flavor = "multi_thread")]
async fn a_database_that_is_created_again_counts_no_page_of_the_dropped_one() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let cluster = Cluster::start(without_latency(dir.path(), 1)).await?;
    let mut client = connect(&cluster, 0).await?;
    for name in ["reused", "together"] {
        insist(&mut client, &format!("CREATE DATABASE {name}")).await?;
        for table in (0..30).map(|number| format!("{name}.t{number}")) {
            let rows = format!("SELECT n, '{SECRET}' || md5(random()::text) FROM generate_series(1, 50) n");
            let fill =
                format!("CREATE TABLE {table} (id int PRIMARY KEY, card text); INSERT INTO {table} {rows}");
            insist(&mut client, &fill).await?;
        }
        snapshot(&cluster, name).await?;
    }
    assert!(holds_the_secret(&cluster).await?);

    for sql in ["DROP DATABASE reused", "CREATE DATABASE reused"] {
        insist(&mut client, sql).await?;
    }
    let backup = format!("{}-backup", cluster.location());
    printed(&cluster, &["backup", "--to", &backup]).await?;
    let mut verify = tokio::process::Command::new(BINARY);
    let verified =
        verify.args(["verify", "--bucket", &backup]).envs(cluster.variables("operator")).output().await?;
    assert!(verified.status.success(), "{verified:?}");
    for sql in
        ["CREATE DATABASE copied TEMPLATE reused", "DROP SCHEMA together CASCADE; CREATE DATABASE together"]
    {
        insist(&mut client, sql).await?;
    }

    cluster.node(0).restart(Cache::Empty).await?;
    let mut client = connect(&cluster, 0).await?;
    for name in ["reused", "copied", "together"] {
        insist(&mut client, &format!("CREATE TABLE {name}.fresh (id int)")).await?;
        snapshot(&cluster, name).await?;
    }
    insist(&mut client, "ALTER SYSTEM SET bucketbound.retention = '0'").await?;
    eventually("the dropped databases are erased", async || Ok(!holds_the_secret(&cluster).await?)).await?;
    cluster.node(0).kill().await;
    printed(&cluster, &["verify"]).await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn export_reads_a_packed_snapshot_and_verify_names_a_pack_that_is_damaged_or_lost() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let cluster = Cluster::start(without_latency(dir.path(), 1)).await?;
    let (mut client, bucket) = (connect(&cluster, 0).await?, bucket_of(&cluster)?);
    let group_of = |name: &str| ShardId(name.into()).group();
    for name in (0..).map(|number| format!("n{number}")).filter(|it| group_of(it) == group_of("shop")).take(2)
    {
        insist(&mut client, &format!("CREATE DATABASE {name}")).await?;
    }
    create_large(&mut client, "shop").await?;
    for round in 1..5 {
        insist(&mut client, &format!("DELETE FROM shop.notes WHERE id % 200 = {round}")).await?;
        let file = snapshot(&cluster, "shop").await?;
        assert_eq!(
            file.query_row("SELECT count(*) FROM notes", [], |row| row.get(0)),
            Ok(20_000 - 100 * round)
        );
    }
    until_snapshot_counts(&cluster, "shop").await?;
    cluster.node(0).kill().await;
    assert!(!printed(&cluster, &["verify"]).await?.contains("not ours"));

    let packs = stored_keys(&cluster, "/pack/").await?;
    for key in [packs.first(), packs.last()].map(|key| key.expect("nothing was packed")) {
        let sound = bucket.get(key).await.unwrap();
        let mut flipped = sound.to_vec();
        flipped[sound.len() / 2] ^= 1;
        for damaged in [Some(flipped.into()), Some(sound.slice(..sound.len() - 1)), None] {
            match damaged {
                Some(body) => bucket.put(key, body).await,
                None => drop(bucket.delete(vec![key.clone()]).await),
            }
            let verified = command(&cluster, &["verify"]).await?;
            assert!(!verified.status.success() && String::from_utf8(verified.stdout)?.contains(key));
        }
        bucket.put(key, sound).await;
    }
    Ok(())
}
