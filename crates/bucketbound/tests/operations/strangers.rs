//! Callers without the cluster's key, and buckets and peers of another format.

use std::sync::Arc;

use anyhow::Result;
use bucket::{Bucket, FORMAT_KEY};
use host::{ConnectError, Host, Network, Outgoing};
use lab::cluster::{Cache, Cluster, NodeOptions, Port};
use node::{ClusterKey, SecureNetwork, Writers};
use stores::MemoryStore;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
};

use crate::support::*;

fn bucket_of(cluster: &Cluster) -> Result<Bucket> {
    Ok(Bucket::new(Host::real(), Arc::new(cluster.store()?)))
}

async fn network(bucket: &Bucket) -> Result<SecureNetwork<Outgoing>> {
    let (host, key) = (Host::real(), ClusterKey::adopt(bucket).await?);
    Ok(SecureNetwork::new(&host, Outgoing, &key, Writers::watch(&host, bucket)))
}

fn holds(haystack: &[u8], needle: &[u8]) -> bool {
    haystack.windows(needle.len()).any(|window| window == needle)
}

#[tokio::test(flavor = "multi_thread")]
async fn only_holders_of_the_key_are_heard_and_silent_strangers_delay_nobody() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let cluster = Cluster::start(options(dir.path(), 1, &["--log", "trace"])).await?;
    let (bucket, address) = (bucket_of(&cluster)?, cluster.node(0).peer.to_string());
    let mut silent = Vec::new();
    for _ in 0..200 {
        silent.push(TcpStream::connect(&address).await?);
    }

    let (mut plain, mut heard) = (TcpStream::connect(&address).await?, Vec::new());
    plain.write_all(b"BKBPEER\x01\x01\x00\x00\x00\x02").await?;
    let _ = plain.read_to_end(&mut heard).await;
    assert!(!holds(&heard, b"BKBPEER"));
    eventually("it says why", async || Ok(log_of(&cluster, 0)?.contains("holds this cluster's key"))).await?;

    let elsewhere =
        Bucket::new(Host::real(), Arc::new(MemoryStore::new(Host::real(), stores::Latency::NONE)));
    let foreign = network(&elsewhere).await?;
    assert_eq!(foreign.connect(&address).await.err(), Some(ConnectError::Unreachable));
    let nobody = Port::any()?;
    assert_eq!(foreign.connect(&nobody.address().to_string()).await.err(), Some(ConnectError::Refused));

    let (member, mut greeting) = (network(&bucket).await?, [0; 7]);
    let mut stream = member.connect(&address).await.expect("the key lets us in");
    stream.read_exact(&mut greeting).await?;
    assert_eq!(&greeting, b"BKBPEER");
    stream.write_all(b"BKBPEER\xfe").await?;
    eventually("it says why", async || Ok(log_of(&cluster, 0)?.contains("it speaks format 254"))).await?;

    let object = bucket.get(ClusterKey::OBJECT).await.unwrap();
    let secret: [u8; 32] = bucket::envelope::unwrap("", &object)?;
    let (hex, listed) = (secret.map(|byte| format!("{byte:02x}")).concat(), format!("{:?}", &secret[..8]));
    let log = log_of(&cluster, 0)?;
    assert!(!log.contains(&hex) && !log.contains(listed.trim_end_matches(']')));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_wiretap_sees_no_rows() -> Result<()> {
    let (dir, advertised, peer) = (tempfile::tempdir()?, Port::any()?, Port::any()?);
    let tap = TcpListener::bind(advertised.address()).await?;
    let mut options = options(dir.path(), 2, &[]);
    let (advertise, target) = (Some(tap.local_addr()?.to_string()), peer.address());
    options.nodes[1] = NodeOptions { peer: Some(target), advertise, ..NodeOptions::default() };
    let seen = Arc::new(parking_lot::Mutex::new(Vec::new()));
    let relay = move |mut near: TcpStream, seen: Arc<parking_lot::Mutex<Vec<u8>>>| async move {
        let mut far = TcpStream::connect(target).await?;
        let ((mut near_in, mut near_out), (mut far_in, mut far_out)) = (near.split(), far.split());
        let listen = async {
            let mut bytes = Vec::new();
            while near_in.read_buf(&mut bytes).await? > 0 {
                far_out.write_all(&bytes).await?;
                seen.lock().append(&mut bytes);
            }
            Ok(())
        };
        tokio::try_join!(listen, tokio::io::copy(&mut far_in, &mut near_out))
    };
    let tapped = seen.clone();
    tokio::spawn(async move {
        while let Ok((stream, _)) = tap.accept().await {
            tokio::spawn(relay(stream, tapped.clone()));
        }
    });

    let cluster = Cluster::start(options).await?;
    let (mut connection, secret) = (connect(&cluster, 0).await?, "4111-1111-".repeat(10_000));
    let mut number = 0;
    eventually("a database is behind the tap", async || {
        number += 1;
        insist(&mut connection, &format!("CREATE DATABASE m{number}")).await?;
        let write = format!(
            "CREATE TABLE m{number}.cards (card TEXT); INSERT INTO m{number}.cards VALUES ('{secret}')"
        );
        insist(&mut connection, &write).await?;
        Ok(seen.lock().len() > secret.len())
    })
    .await?;
    assert!(!holds(&seen.lock(), b"4111-1111-"));
    Ok(())
}

#[tokio::test]
async fn a_bucket_of_another_format_is_refused_by_nodes_and_tools() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let cluster = Cluster::start(options(dir.path(), 1, &[])).await?;
    let bucket = bucket_of(&cluster)?;
    let mut newer = bucket.get(FORMAT_KEY).await.unwrap().to_vec();
    newer[3] = 200;
    bucket.put(FORMAT_KEY, newer.into()).await;

    let refusal = cluster.node(0).restart(Cache::Kept).await.unwrap_err().to_string();
    assert!(refusal.contains("refusing this bucket") && refusal.contains("it has format 200"), "{refusal}");
    for tool in [&["status"][..], &["verify"], &["export", "shop"]] {
        assert!(complaint(&cluster, tool).await?.contains("it has format 200"));
    }
    Ok(())
}

#[tokio::test]
async fn a_lost_key_is_replaced_only_when_no_node_runs_with_it_and_a_lost_format_at_once() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let cluster = Cluster::start(options(dir.path(), 2, &[])).await?;
    let bucket = bucket_of(&cluster)?;
    insist(&mut connect(&cluster, 0).await?, "CREATE DATABASE shop; CREATE TABLE shop.t AS SELECT 7 AS a")
        .await?;
    bucket.delete(vec![FORMAT_KEY.into()]).await;
    assert!(complaint(&cluster, &["verify"]).await?.contains(FORMAT_KEY));
    cluster.node(0).restart(Cache::Kept).await?;
    assert!(bucket.get(FORMAT_KEY).await.is_some());

    bucket.delete(vec![ClusterKey::OBJECT.into()]).await;
    let refusal = cluster.node(0).restart(Cache::Kept).await.unwrap_err().to_string();
    assert!(refusal.contains(ClusterKey::OBJECT), "{refusal}");
    cluster.node(1).restart(Cache::Kept).await?;
    assert_eq!(ask(&mut connect(&cluster, 1).await?, "SELECT a FROM shop.t").await, "7");

    bucket.put(ClusterKey::OBJECT, "damaged".into()).await;
    let refusal = cluster.node(1).restart(Cache::Kept).await.unwrap_err().to_string();
    assert!(refusal.contains(ClusterKey::OBJECT), "{refusal}");
    Ok(())
}
