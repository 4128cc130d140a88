//! The recorded workload on a cluster that someone else runs, and harms.

use std::{sync::Arc, time::Duration};

use host::{Host, Stream};
use rand::seq::IteratorRandom;
use tokio::net::TcpStream;

use crate::{
    client::Login,
    history::{Connect, History, Shape, Workload},
};

/// A workload probes each database through each node, which for hundreds of both is too many
/// connections. So it is told of a few, each of which stands for a group of the real ones.
const GROUPS: usize = 4;
/// Also how exactly an outage is timed.
const PROBE_INTERVAL: Duration = Duration::from_millis(500);

/// The cluster must not have been recorded before: the checker knows no writes but this run's.
pub async fn record(
    addresses: Vec<String>,
    login: Login,
    shape: Shape,
    seed: u64,
    duration: Duration,
) -> anyhow::Result<History> {
    let groups = GROUPS.min(addresses.len());
    let connect: Connect = Arc::new(move |group| {
        let address = addresses.iter().skip(group).step_by(groups).choose(&mut rand::rng()).cloned();
        Box::pin(async move {
            let stream = TcpStream::connect(address.expect("no group is empty")).await?;
            stream.set_nodelay(true)?;
            Ok(Box::new(stream) as Box<dyn Stream>)
        })
    });
    let shape = Shape { nodes: groups, probe_interval: PROBE_INTERVAL, ..shape };
    let workload = Workload::with_login(&Host::real(), shape, connect, login, seed);
    workload.create().await?;
    workload.start();
    eprintln!("Recording for {duration:?}: faults may begin");
    tokio::time::sleep(duration).await;
    Ok(workload.finish().await)
}
