//! The `bucket` command keeps what it has acknowledged, however it dies.

mod common;

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use bucket::Store;
use futures::future::join_all;
use lab::cluster::Cluster;
use tokio::time::sleep;

/// Each version of an object has its own length and bytes, so that a mixture of two shows.
fn body(version: usize) -> Vec<u8> {
    vec![version as u8; 1 + version * 7919 % 400_000]
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn kill_9_under_load_loses_nothing_and_tears_nothing() -> anyhow::Result<()> {
    let dir = tempfile::tempdir()?;
    let cluster = Cluster::start(common::without_latency(dir.path(), 0)).await?;
    let (store, server) = (cluster.store()?, cluster.bucket_process().unwrap());

    let mut expected = Vec::new();
    for round in 0..5 {
        let has_written = Arc::new(AtomicBool::new(false));
        let writers = (0..16).map(|writer| {
            let (store, key, has_written) = (store.clone(), format!("{writer}/{round}"), has_written.clone());
            tokio::spawn(async move {
                let mut acknowledged = 0;
                while store.put(&key, body(acknowledged + 1).into()).await.is_ok() {
                    acknowledged += 1;
                    has_written.fetch_or(acknowledged > 40, Relaxed);
                }
                (key, acknowledged)
            })
        });
        let writers = join_all(writers);
        while !has_written.load(Relaxed) {
            sleep(Duration::from_millis(5)).await;
        }
        server.kill().await;
        expected.extend(writers.await.into_iter().map(Result::unwrap));
        server.respawn().await?;
        server.ready().await?;

        for (key, acknowledged) in &expected {
            match store.get(key, None).await? {
                Some(found) => {
                    assert!(found == body(*acknowledged) || found == body(acknowledged + 1), "{key}")
                }
                None => assert_eq!(*acknowledged, 0, "{key} is lost"),
            }
        }
    }
    Ok(())
}
