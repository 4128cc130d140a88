//! A node on real sockets.
//!
//! An async function is compiled in the crate that first polls it. These functions return boxed futures, so that sessions
//! and a node's duties are compiled here, in the one unit that the recorded profile needs. The command line can then be
//! compiled in many units at once. journal/a-shorter-build.md has the times.

#[cfg(target_os = "linux")]
mod watched;

use std::{sync::Arc, time::Duration};

use bucket::Bucket;
use futures::future::BoxFuture;
use host::{Host, Network};
use node::{Config, Node};
use tokio::net::TcpListener;

/// As [`Node::start`].
#[inline(never)]
pub fn start(
    host: Host,
    bucket: Bucket,
    network: Arc<dyn Network>,
    config: Config,
) -> BoxFuture<'static, Arc<Node>> {
    Box::pin(Node::start(host, bucket, network, config))
}

/// Hands each client that connects to the node. It never ends.
#[inline(never)]
pub fn accept<'a>(node: &'a Arc<Node>, clients: &'a TcpListener) -> BoxFuture<'a, ()> {
    Box::pin(async move {
        loop {
            match clients.accept().await {
                Ok((stream, address)) => {
                    let _ = host::set_options(&stream);
                    #[cfg(target_os = "linux")]
                    let stream = watched::Watched::new(stream, host::LONGEST_SILENCE);
                    node.welcome(stream, address).await;
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot accept clients");
                    tokio::time::sleep(Duration::from_millis(100)).await;
                }
            }
        }
    })
}
