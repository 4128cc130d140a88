//! Upgrades and rollbacks under load. This build stands in for the next release, whose objects it otherwise cannot read,
//! or runs beside the last release's own binary.

use std::{
    fs,
    os::unix::fs::symlink,
    path::{Path, PathBuf},
    process::Stdio,
};

use anyhow::{Context, Result};
use bucket::{Bucket, envelope, format};
use host::Host;
use lab::{
    bucket::Faults,
    chaos::{self, Rig},
    cluster::{Cache, Cluster, Options},
    history::check,
};
use serde_json::Value;
use tokio::time::timeout;

use crate::support::*;

const NEXT: &str = "--rehearse-next-format";
const IS_NEXT: &str = "BUCKETBOUND_REHEARSE_NEXT_FORMAT";

/// An older release and a newer one.
enum Releases {
    ThisAndNext,
    /// Nodes are started through `link`, which leads to `last` or to this build.
    LastAndThis {
        last: PathBuf,
        link: PathBuf,
    },
}

impl Releases {
    fn formats(&self) -> [u8; 2] {
        match self {
            Self::ThisAndNext => [format::newest(), format::newest() + 1],
            Self::LastAndThis { .. } => [format::newest() - 1, format::newest()],
        }
    }

    /// A command's words, for the newer.
    fn newer<'w>(&self, words: &[&'w str]) -> Vec<&'w str> {
        words.iter().copied().chain(matches!(self, Self::ThisAndNext).then_some(NEXT)).collect()
    }

    /// For the node's next start.
    fn choose(&self, cluster: &Cluster, node: usize, is_newer: bool) -> Result<()> {
        match self {
            Self::ThisAndNext => cluster.node(node).set_variable(IS_NEXT, is_newer),
            Self::LastAndThis { last, link } => {
                fs::remove_file(link)?;
                symlink(if is_newer { Path::new(BINARY) } else { last }, link)?;
            }
        }
        Ok(())
    }

    async fn restart(&self, rig: &Rig, node: usize, is_newer: bool) -> Result<()> {
        rig.terminate(node).await;
        self.revive(rig, node, is_newer).await
    }

    async fn revive(&self, rig: &Rig, node: usize, is_newer: bool) -> Result<()> {
        self.choose(&rig.cluster, node, is_newer)?;
        rig.revive(node, Cache::Empty).await?;
        rig.await_service().await;
        Ok(())
    }
}

async fn shown(cluster: &Cluster) -> Result<Value> {
    Ok(serde_json::from_str(&printed(cluster, &["upgrade", "--json", NEXT]).await?)?)
}

async fn until_all_write(cluster: &Cluster, format: u8) -> Result<()> {
    let all_do =
        |shown: Value| shown["nodes"].as_array().unwrap().iter().all(|node| node["writes"] == format);
    eventually("every node writes the new format", async || Ok(all_do(shown(cluster).await?))).await
}

async fn assert_it_stops(cluster: &Cluster, node: usize) -> Result<()> {
    assert_eq!(timeout(60 * SECOND, cluster.node(node).exited()).await?.code(), Some(1));
    let log = log_of(cluster, node)?;
    assert!(log.contains("needs a newer release"), "{log}");
    assert!(!log.contains("corrupt") && !log.contains("damaged"), "{log}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cluster_is_upgraded_rolled_back_and_upgraded_past_a_paused_node() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let rig =
        upgrade_roll_back_and_upgrade(options(dir.path(), 3, &["--collect-eagerly"]), Releases::ThisAndNext)
            .await?;
    assert!(complaint(&rig.cluster, &["verify"]).await?.contains("needs a newer release"));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs the last release's binary; ./test long builds it"]
async fn the_last_release_runs_beside_this_one_through_an_upgrade_and_back() -> Result<()> {
    let last = PathBuf::from(std::env::var_os("LAST_RELEASE").context("LAST_RELEASE must name its binary")?);
    let (dir, links) = (tempfile::tempdir()?, tempfile::tempdir()?);
    let link = links.path().join("bucketbound");
    symlink(&last, &link)?;
    let options = Options { binary: link.clone(), ..options(dir.path(), 3, &["--collect-eagerly"]) };
    upgrade_roll_back_and_upgrade(options, Releases::LastAndThis { last, link }).await.map(drop)
}

async fn upgrade_roll_back_and_upgrade(options: Options, releases: Releases) -> Result<Rig> {
    let rig = Rig::start(options, chaos::shape(3, 24, 20), 1).await?;
    let (cluster, [old, new], finish) =
        (&rig.cluster, releases.formats(), releases.newer(&["upgrade", "--finish"]));

    releases.restart(&rig, 0, true).await?;
    let refusal = complaint(cluster, &finish).await?;
    let names = |node| refusal.contains(&rig.wires.proxy_address(node).to_string());
    assert_eq!([0, 1, 2].map(names), [false, true, true], "{refusal}");
    // Each release reads a fleet table from the other's owners.
    let table =
        "CREATE FOREIGN TABLE IF NOT EXISTS accounts (database name) SERVER fleet OPTIONS (databases 'd*')";
    for node in rig.nodes().filter(|_| matches!(releases, Releases::LastAndThis { .. })) {
        let sql = &mut connect(cluster, node).await?;
        insist(sql, table).await?;
        // These nodes keep no history, so an owner may answer that the moment has gone.
        let counted = timeout(60 * SECOND, insist(sql, "SELECT count(*) FROM accounts")).await?;
        assert!(counted.as_ref().err().is_none_or(|it| it.code() == Some("22023")), "{counted:?}");
    }
    // Each release recovers a log of the other's.
    for (node, is_newer) in [(0, true), (1, false)] {
        rig.kill(node).await;
        rig.await_service().await;
        releases.revive(&rig, node, is_newer).await?;
    }
    releases.restart(&rig, 1, true).await?;
    releases.restart(&rig, 2, true).await?;
    assert_eq!(shown(cluster).await?["format"], old);
    for node in rig.nodes() {
        releases.restart(&rig, node, false).await?;
    }

    releases.restart(&rig, 0, true).await?;
    releases.restart(&rig, 1, true).await?;
    rig.workload.ambush(2, SECOND).await;
    cluster.node(2).pause().await;
    let finishes = async || Ok(command(cluster, &finish).await?.status.success());
    eventually("the paused node is sealed, and the upgrade ends", finishes).await?;
    assert_eq!(shown(cluster).await?["format"], new);
    until_all_write(cluster, new).await?;
    rig.await_service().await;
    cluster.node(2).resume();
    assert_it_stops(cluster, 2).await?;

    releases.choose(cluster, 2, false)?;
    let refusal = cluster.node(2).restart(Cache::Kept).await.unwrap_err().to_string();
    assert!(refusal.contains("object cluster/format needs a newer release"), "{refusal}");
    releases.restart(&rig, 2, true).await?;
    let (history, crashes) = rig.finish().await?;
    let findings = check(&history);
    assert!(findings.passed(), "{findings}");
    assert!(matches!(&crashes[..], [only] if only.starts_with("node 2 ended by itself")), "{crashes:#?}");
    printed(cluster, &releases.newer(&["verify"])).await?;
    Ok(rig)
}

#[tokio::test]
async fn an_older_node_that_may_wake_keeps_the_format_until_its_log_is_sealed() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let cluster = Cluster::start(without_latency(dir.path(), 1)).await?;
    cluster.node(0).pause().await;
    assert!(complaint(&cluster, &["upgrade", "--finish", NEXT]).await?.contains("cannot read format"));
    cluster.node(0).resume();
    insist(&mut connect(&cluster, 0).await?, "CREATE DATABASE shop").await?;

    cluster.node(0).set_variable(IS_NEXT, true);
    cluster.node(0).restart(Cache::Kept).await?;
    let is_ready = async || Ok(printed(&cluster, &["upgrade", NEXT]).await?.contains("Every node can read"));
    eventually("the killed node's log is sealed", is_ready).await?;
    for _ in 0..2 {
        assert!(printed(&cluster, &["upgrade", "--finish", NEXT]).await?.contains("nothing more"));
    }
    until_all_write(&cluster, format::newest() + 1).await
}

/// As when it joins just as an upgrade is being finished.
#[tokio::test]
async fn an_older_node_stops_at_the_bar() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let cluster = Cluster::start(without_latency(dir.path(), 1)).await?;
    let bucket = Bucket::new(Host::real(), std::sync::Arc::new(cluster.store()?));
    bucket.put(&format!("nodes/upgrade-{}", format::newest() + 1), envelope::wrap(&())).await;
    assert_it_stops(&cluster, 0).await?;
    assert!(cluster.node(0).restart(Cache::Kept).await.is_err());
    assert_eq!(log_of(&cluster, 0)?.matches("accepting clients").count(), 1);
    Ok(())
}

#[tokio::test]
async fn finishing_an_upgrade_gives_each_pin_its_twin() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let cluster = Cluster::start(without_latency(dir.path(), 1)).await?;
    let sql = &mut connect(&cluster, 0).await?;
    create_large(sql, "shop").await?;
    insist(sql, "CREATE DATABASE archive TEMPLATE shop").await?;
    let pins = stored_keys(&cluster, "/pins/").await?;
    bucket_of(&cluster)?.delete(vec![pins[1].clone()]).await;
    printed(&cluster, &["upgrade", "--finish"]).await?;
    assert_eq!(stored_keys(&cluster, "/pins/").await?, pins);
    Ok(())
}

#[tokio::test]
async fn a_lost_format_is_stored_again_as_it_was() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let cluster = Cluster::start(without_latency(dir.path(), 1)).await?;
    cluster.node(0).set_variable(IS_NEXT, true);
    for expected in [format::newest(), format::newest() + 1] {
        until_all_write(&cluster, expected).await?;
        bucket_of(&cluster)?.delete(vec![format::FORMAT_KEY.into()]).await;
        cluster.node(0).restart(Cache::Kept).await?;
        assert_eq!(shown(&cluster).await?["format"], expected);
        let finishes = async || Ok(command(&cluster, &["upgrade", "--finish", NEXT]).await?.status.success());
        eventually("the killed node is sealed, and the upgrade ends", finishes).await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_lost_format_does_not_undo_an_upgrade_that_no_node_has_seen() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let cluster = Cluster::start(without_latency(dir.path(), 1)).await?;
    cluster.node(0).set_variable(IS_NEXT, true);
    cluster.node(0).restart(Cache::Kept).await?;
    let is_ready = async || Ok(printed(&cluster, &["upgrade", NEXT]).await?.contains("Every node can read"));
    eventually("the killed node's log is sealed", is_ready).await?;
    cluster.node(0).pause().await;
    printed(&cluster, &["upgrade", "--finish", NEXT]).await?;
    bucket_of(&cluster)?.delete(vec![format::FORMAT_KEY.into()]).await;
    cluster.node(0).restart(Cache::Kept).await?;
    assert_eq!(shown(&cluster).await?["format"], format::newest() + 1);
    Ok(())
}

#[tokio::test]
async fn a_backup_holds_no_moment_of_a_newer_format_than_its_own() -> Result<()> {
    const TARGET: &str = "s3://bucketbound/backup";
    let dir = tempfile::tempdir()?;
    let cluster = Cluster::start(without_latency(dir.path(), 1)).await?;
    cluster.node(0).set_variable(IS_NEXT, true);
    cluster.node(0).restart(Cache::Kept).await?;
    let is_ready = async || Ok(printed(&cluster, &["upgrade", NEXT]).await?.contains("Every node can read"));
    eventually("the killed node's log is sealed", is_ready).await?;

    // A backup stores its target's key just after its format.
    let (control, key) = (cluster.control()?, "backup/cluster/key");
    control.set_faults_on("slow", key, Faults { error: 1.0, ..Faults::default() }).await?;
    let start = |client, args: &[&str]| {
        let mut command = tokio::process::Command::new(BINARY);
        command.args(args).arg(NEXT).envs(cluster.variables(client));
        command.stdout(Stdio::piped()).stderr(Stdio::piped()).kill_on_drop(true).spawn()
    };
    let of_target = async || {
        let shown = start("operator", &["upgrade", "--json", "--bucket", TARGET])?.wait_with_output().await?;
        anyhow::Ok(serde_json::from_slice::<Value>(&shown.stdout).unwrap_or_default()["format"].clone())
    };
    let backup = start("slow", &["backup", "--bucket", &cluster.location(), "--to", TARGET])?;
    eventually("the target has a format", async || Ok(of_target().await? == format::newest())).await?;
    printed(&cluster, &["upgrade", "--finish", NEXT]).await?;
    control.set_faults_on("slow", key, Faults::default()).await?;
    let ended = backup.wait_with_output().await?;
    assert!(!ended.status.success(), "an older build could serve the target");
    assert!(String::from_utf8(ended.stderr)?.contains("upgrade was finished"));

    printed(&cluster, &["backup", "--to", TARGET, NEXT]).await?;
    assert_eq!(of_target().await?, format::newest() + 1);
    Ok(())
}
