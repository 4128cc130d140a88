//! What TLS between nodes costs in CPU, both ends together, beside plain TCP on loopback.
//!
//! `cargo run --release -p node --example peer_security`

use std::{sync::Arc, time::Duration};

use bucket::Bucket;
use futures::future::join_all;
use host::{Host, Network, Stream, Tcp};
use lab::cluster::{Port, Usage};
use node::{ClusterKey, SecureNetwork, Writers};
use stores::{Latency, MemoryStore};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

/// About a forwarded transaction, and its answer.
const REQUEST: usize = 700;
const REPLY: usize = 200;
const CALLS: u32 = 200_000;
/// A node of 200 is dialed by 199.
const CALLERS: u32 = 199;
const WAVES: u32 = 20;

async fn cpu_of(work: impl Future) -> Duration {
    let cpu = || Usage::of(std::process::id()).unwrap().cpu;
    let before = cpu();
    work.await;
    cpu() - before
}

async fn answer(network: Arc<dyn Network>) {
    while let Ok((mut stream, _)) = network.accept().await {
        tokio::spawn(async move {
            while stream.read_exact(&mut [0; REQUEST]).await.is_ok() {
                stream.write_all(&[0; REPLY]).await.unwrap();
                stream.flush().await.unwrap();
            }
        });
    }
}

async fn call(stream: &mut Box<dyn Stream>) {
    stream.write_all(&[0; REQUEST]).await.unwrap();
    stream.flush().await.unwrap();
    stream.read_exact(&mut [0; REPLY]).await.unwrap();
}

async fn measure(name: &str, network: Arc<dyn Network>, address: &str) {
    tokio::spawn(answer(network.clone()));
    let dial = async |_| {
        let mut stream = network.connect(address).await.unwrap();
        call(&mut stream).await;
        stream
    };
    let mut stream = dial(0).await;
    let calls = async {
        for _ in 0..CALLS {
            call(&mut stream).await;
        }
    };
    let dials = async {
        for _ in 0..WAVES {
            join_all((0..CALLERS).map(dial)).await;
        }
    };
    let (call, dial) = (cpu_of(calls).await / CALLS, cpu_of(dials).await / (WAVES * CALLERS));
    println!("{name:<6} {call:>10.1?} a call {dial:>10.0?} a connection");
}

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let host = Host::real();
    let bucket = Bucket::new(host.clone(), Arc::new(MemoryStore::new(host.clone(), Latency::NONE)));
    let key = ClusterKey::adopt(&bucket).await.unwrap();
    for secure in [false, true, false, true] {
        let address = Port::any().unwrap().address().to_string();
        let tcp = Tcp::listen(&address).await.unwrap();
        match secure {
            false => measure("plain", Arc::new(tcp), &address).await,
            true => {
                let writers = Writers::join(&host, &bucket, &address);
                measure("TLS", Arc::new(SecureNetwork::new(&host, tcp, &key, writers)), &address).await
            }
        }
    }
}
