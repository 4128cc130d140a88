//! One client's slow or greedy work, and what the others see of it.

use anyhow::{Context, Result};
use lab::{client::Connection, cluster::Cluster};
use tokio::time::timeout;

use crate::support::*;

const ENDLESS: &str =
    "WITH RECURSIVE r(n) AS (SELECT 1::bigint UNION ALL SELECT n + 1 FROM r) SELECT count(*) FROM r";

/// Sends an endless write to `m.t`, and returns once it holds the lock.
async fn hold_lock(writer: &mut Connection, other: &mut Connection) -> Result<()> {
    let endless = format!("INSERT INTO m.t {ENDLESS}");
    let is_locked = async || {
        let probe = other.query("DELETE FROM m.t").await;
        Ok(probe.is_err_and(|failure| failure.code() == Some("40001")))
    };
    tokio::select! {
        ended = writer.query(&endless) => anyhow::bail!("the endless write ended with {ended:?}"),
        locked = eventually("the lock is held", is_locked) => locked,
    }
}

#[tokio::test]
async fn a_write_stops_when_its_client_or_its_clients_node_is_gone() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let cluster = Cluster::start(without_latency(dir.path(), 3)).await?;
    insist(&mut connect(&cluster, 0).await?, "CREATE DATABASE m; CREATE TABLE m.t (n BIGINT)").await?;
    let mut owner = None;
    eventually("m has an owner", async || {
        owner = cluster.manifest().owners().await?.get("m").copied();
        Ok(owner.is_some())
    })
    .await?;
    let owner = owner.context("just seen")?;
    let (gateway, mut other) = ((owner + 1) % 3, connect(&cluster, owner).await?);

    for fate in ["hangs up", "is paused", "is killed"] {
        let gateway = if fate == "is killed" { (gateway + 1) % 3 } else { gateway };
        let mut writer = connect(&cluster, gateway).await?;
        writer.query("SET statement_timeout = 0").await?;
        hold_lock(&mut writer, &mut other).await?;
        match fate {
            "hangs up" => drop(writer),
            "is paused" => cluster.node(gateway).pause().await,
            _ => cluster.node(gateway).kill().await,
        }
        let write = timeout(25 * SECOND, insist(&mut other, "INSERT INTO m.t VALUES (1)")).await;
        write.with_context(|| format!("the lock is still held after its caller {fate}"))??;
        cluster.node(gateway).resume();
    }
    Ok(())
}
