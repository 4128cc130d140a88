//! Adding nodes and restarting them, under load.

use std::{
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    time::Duration,
};

use anyhow::{Result, bail};
use futures::future::try_join_all;
use lab::{
    chaos::{self, Rig},
    cluster::{Cache, Cluster, NodeOptions},
    history::{check, outages},
};
use tokio::time::{Instant, sleep};

use crate::support::*;

const SHOPS: usize = 8;

/// Pays from one shop to the next until told to stop, retrying each payment at any node until it is
/// acknowledged or heard to be a duplicate. Returns how many it made.
async fn payer(cluster: &Cluster, shop: usize, stop: &AtomicBool) -> Result<usize> {
    let (mut made, mut node, mut connection, mut began) = (0, shop, None, Instant::now());
    // After a failure it must go on, or its last payment would be neither made nor not.
    let mut failed = false;
    while failed || !stop.load(Relaxed) {
        anyhow::ensure!(began.elapsed() < 60 * SECOND, "a payment was retried for a minute");
        let Some(open) = &mut connection else {
            node = (node + 1) % cluster.nodes().len();
            connection = connect(cluster, node).await.ok();
            continue;
        };
        let payee = (shop + 1) % SHOPS;
        let payment = format!(
            "INSERT INTO shop{shop}.paid VALUES ({made}); UPDATE shop{payee}.received SET payments = payments + 1"
        );
        match open.query(&payment).await.as_ref().map_err(|failure| failure.code()) {
            Ok(_) => (made, began, failed) = (made + 1, Instant::now(), false),
            Err(Some("23505")) if failed => (made, began, failed) = (made + 1, Instant::now(), false),
            Err(None | Some("40001" | "57P01")) => (connection, failed) = (None, true),
            Err(Some(code)) => bail!("a payment failed with {code}"),
        }
    }
    Ok(made)
}

#[tokio::test(flavor = "multi_thread")]
async fn restarting_every_node_in_turn_loses_no_retried_request() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let rig = Rig::start(options(dir.path(), 3, &[]), chaos::shape(3, 24, 40), 1).await?;
    let (mut admin, stop) = (connect(&rig.cluster, 0).await?, AtomicBool::new(false));
    for shop in 0..SHOPS {
        let schema = format!(
            "CREATE DATABASE shop{shop}; CREATE TABLE shop{shop}.paid (key INT PRIMARY KEY);
             CREATE TABLE shop{shop}.received (payments INT); INSERT INTO shop{shop}.received VALUES (0)"
        );
        insist(&mut admin, &schema).await?;
    }
    let restarts = async {
        for node in rig.nodes() {
            sleep(5 * SECOND).await;
            rig.terminate(node).await;
            assert!(rig.cluster.node(node).exit_status().unwrap().success(), "it had to be killed");
            rig.revive(node, Cache::Kept).await?;
        }
        sleep(5 * SECOND).await;
        stop.store(true, Relaxed);
        Ok(())
    };
    let began = rig.workload.now();
    let (made, ()) =
        tokio::try_join!(try_join_all((0..SHOPS).map(|shop| payer(&rig.cluster, shop, &stop))), restarts)?;

    let mut admin = connect(&rig.cluster, 0).await?;
    for (shop, made) in made.into_iter().enumerate() {
        let payee = (shop + 1) % SHOPS;
        let books =
            format!("SELECT count(*) FROM shop{shop}.paid; SELECT payments FROM shop{payee}.received");
        let books: Vec<_> =
            insist(&mut admin, &books).await?.iter().map(|it| it.rows[0].integer(0)).collect();
        assert!(made > 0 && books == [Some(made as i64); 2], "shop {shop} made {made} payments: {books:?}");
    }
    let pauses =
        rig.workload.inspect(|all| outages(all.iter().filter(|it| it.start > began), Duration::ZERO));
    // How long depends on the machine, so `bench --fault restart@...` holds it to its bar.
    println!("the longest pause: {:?}", pauses.iter().map(|pause| pause.length()).max().unwrap());
    let (history, crashes) = rig.finish().await?;
    let findings = check(&history);
    assert!(findings.passed() && crashes.is_empty(), "{findings}\n{crashes:#?}");
    for node in rig.nodes() {
        assert!(log_of(&rig.cluster, node)?.contains("it was handed over as nodes join or leave"));
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_new_node_takes_its_share_unasked() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let rig = Rig::start(options(dir.path(), 2, &[]), chaos::shape(2, 90, 10), 1).await?;
    // A node that is slow to answer `status` seems to own nothing, and its databases would seem to move.
    let mut before = Vec::new();
    eventually("every database has an owner", async || {
        before = rig.owners().await?;
        Ok(!before.contains(&None))
    })
    .await?;
    rig.cluster.add_node(NodeOptions::default()).await?;
    // Its share is 30, give or take 4.5 by the luck of its id.
    let share = async || Ok(rig.owners().await?.iter().filter(|owner| **owner == Some(2)).count() >= 12);
    eventually("it owns a share", share).await?;
    let after = rig.owners().await?;
    let moved = before.iter().zip(&after).filter(|(before, after)| before != after && after.is_some());
    assert!(
        moved.clone().count() <= 48 && moved.into_iter().all(|(_, after)| *after == Some(2)),
        "{before:?} became {after:?}"
    );

    let findings = check(&rig.workload.finish().await);
    assert!(findings.passed(), "{findings}");
    Ok(())
}
