//! Beside nodes of formats 11 and 12, of which there are only heartbeats and greetings here.

use std::{convert::Infallible, sync::Arc};

use anyhow::Result;
use bucket::{Bucket, envelope, format::FORMAT_KEY};
use futures::future::try_join_all;
use host::{Host, Network, Tcp};
use node::{ClusterKey, SecureNetwork, Writers};
use protocol::{IncarnationId, NodeId, keys};
use tokio::{io::AsyncWriteExt, time::sleep};

use crate::{sample::Sample, support::*};

async fn earlier_node(bucket: &Bucket, format: u8, id: u64) -> Result<Infallible> {
    let port = Tcp::listen("127.0.0.1:0").await?;
    let key = keys::heartbeat(IncarnationId(id), NodeId(id), &port.address().to_string());
    // Those nodes asked for nothing but the cluster's key.
    bucket::format::begin_with_the_oldest();
    let (host, cluster_key) = (Host::real(), ClusterKey::adopt(bucket).await?);
    let port = SecureNetwork::new(&host, port, &cluster_key, Writers::watch(&host, bucket));
    let beat = async {
        // A heartbeat's size is its counter.
        for count in (0..64).cycle() {
            let noise = Vec::from_iter((0..128 + 2 * count).map(|_| rand::random::<u8>()));
            bucket.put(&key, envelope::wrap_in(format, &noise)).await;
            sleep(SECOND).await;
        }
    };
    let greet = async {
        loop {
            let (mut caller, _) = port.accept().await?;
            tokio::spawn(async move {
                caller.write_all(&[&b"BKBPEER"[..], &[node::peer_format(format)]].concat()).await?;
                tokio::io::copy(&mut caller, &mut tokio::io::sink()).await
            });
        }
    };
    tokio::select! {
        () = beat => unreachable!(),
        failed = greet => failed,
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_waits_for_earlier_ones_leaves_the_format_as_it_is() -> Result<()> {
    try_join_all([11, 12].map(wait_beside)).await.map(drop)
}

async fn wait_beside(earlier: u8) -> Result<()> {
    let sample = Sample::unpack(earlier, "live").await?;
    let bucket = Bucket::new(Host::real(), Arc::new(sample.cluster.store()?));
    let format = async || bucket.get(FORMAT_KEY).await.map(|it| envelope::format_of(&it));
    let beside = async {
        tokio::time::timeout(10 * SECOND, earlier_node(&bucket, earlier, 1)).await.unwrap_err();
        format().await
    };
    let (meanwhile, started) = tokio::join!(beside, sample.start());
    started?;
    assert_eq!([meanwhile, format().await], [Some(earlier), Some(13)]);
    assert!(
        bucket.get("nodes/upgrade-13").await.is_some(),
        "a paused node would not learn of the new format"
    );
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn earlier_nodes_that_wake_after_the_conversion_outnumber_nobody() -> Result<()> {
    let sample = Sample::unpack(11, "live").await?;
    let bucket = Bucket::new(Host::real(), Arc::new(sample.cluster.store()?));
    sample.start().await?;
    let later = async {
        sleep(25 * SECOND).await;
        sample.ask("postgres", "postgres", &["CREATE DATABASE later", "SELECT 1"]).await
    };
    tokio::select! {
        answer = later => assert_eq!(answer, "1", "{}", log_of(&sample.cluster, 0)?),
        failed = try_join_all((1..=3).map(|id| earlier_node(&bucket, 11, id))) => drop(failed?),
    }
    Ok(())
}
