//! The keys that nodes register in their bucket, which other stories do without.

use std::{io, sync::Arc};

use bucket::Bucket;
use futures::future::BoxFuture;
use host::{Access, ConnectError, Network, Stream};
use lab::client::{Connection, Failure, Login};
use node::{ClusterKey, Config, Node, NodeId, SecureNetwork, Writers};

use super::Step;
use crate::{Cluster, Halt, SimulatedBucket, executor::Process, secs};

struct Plain(Arc<dyn Network>);

impl Network for Plain {
    fn connect<'a>(&'a self, address: &'a str) -> BoxFuture<'a, Result<Box<dyn Stream>, ConnectError>> {
        self.0.connect(address)
    }

    fn accept(&self) -> BoxFuture<'_, io::Result<(Box<dyn Stream>, Access)>> {
        self.0.accept()
    }
}

/// A node that is no part of the story's own cluster.
struct Outsider(Process, Arc<Node>);

impl Outsider {
    /// Without a key of its own, it can prove no more than a tool can.
    async fn start(cluster: &Cluster, number: usize, bucket: &Arc<SimulatedBucket>, has_key: bool) -> Self {
        cluster.executor.expect_encryption();
        let machine = cluster.machines().end + number;
        let (process, advertise) = (cluster.executor.start_process(machine), format!("outsider{number}:0"));
        let host = process.host();
        let bucket = Bucket::new(host.clone(), bucket.store(machine, &process));
        let key = ClusterKey::adopt(&bucket).await.expect("it is not damaged");
        let writers =
            if has_key { Writers::join(&host, &bucket, &advertise) } else { Writers::watch(&host, &bucket) };
        let plain = Plain(cluster.wires.listen(machine, &process, &advertise));
        let network = Arc::new(SecureNetwork::new(&host, plain, &key, writers));
        let (id, front, tuning) =
            (NodeId(cluster.dice.bits()), front::Config::default(), cluster.setup.node.clone());
        let config = Config {
            id,
            advertise,
            memory_bytes: 64 << 20,
            disk_cache: None,
            front,
            tuning,
            is_standby: false,
            has_been_standby: false,
        };
        Self(process, Node::start(host, bucket, network, config).await)
    }

    async fn ask(&self, sql: &str) -> Result<String, Failure> {
        let ((ours, theirs), node) = (tokio::io::duplex(64 << 10), self.1.clone());
        self.0.host().spawn(async move { node.serve(theirs).await });
        let answers = Connection::open(ours, &Login::default()).await?.query(sql).await?;
        Ok(answers[0].rows.first().and_then(|row| row.text(0)).unwrap_or_default().into())
    }
}

impl Drop for Outsider {
    fn drop(&mut self) {
        self.0.kill();
    }
}

/// The copy has the cluster's key, and the heartbeats and leases of a node that is still running on the source.
pub async fn a_node_of_a_copied_bucket_changes_nothing_in_its_source(cluster: &Cluster) -> Step {
    let [original, copy] = [(); 2]
        .map(|()| SimulatedBucket::new(&cluster.executor, &cluster.traps, cluster.setup.bucket_latency));
    let source = Outsider::start(cluster, 0, &original, true).await;
    source
        .ask("CREATE DATABASE shop; CREATE TABLE shop.t AS SELECT 1999 AS cents")
        .await
        .or(Err(Halt::Astray))?;
    copy.restore(&original.content());
    let copied = Outsider::start(cluster, 1, &copy, cluster.dice.chance(0.5)).await;
    let writes =
        cluster.until(secs(60), async || copied.ask("UPDATE shop.t SET cents = 0").await.is_ok()).await;
    match source.ask("SELECT cents FROM shop.t").await.or(Err(Halt::Astray))?.as_str() {
        "1999" if writes => Ok(()),
        "1999" => Err(Halt::Wrong("the copy never becomes a cluster of its own".into())),
        _ => Err(Halt::Wrong("a node of the copy has written to the source".into())),
    }
}
