//! A link that is too narrow for what is asked of it. Everyone is slowed, but no database may be stopped.

use std::ops::Range;

use futures::future::{join_all, try_join_all};
use lab::bucket::Capacity;

use super::{Step, gray::create_blobs, staging::insert};
use crate::{Cluster, Halt, millis, secs};

/// What is written before the node notices the cut goes out as one batch, and the log can go no further until that lands.
pub async fn a_busy_nodes_link_is_cut_to_a_trickle(cluster: &Cluster) -> Step {
    const WRITES: Range<u32> = 0..1500;
    create_blobs(cluster).await?;
    let clients = try_join_all(WRITES.map(|_| cluster.log_in(0))).await.map_err(|_| Halt::Astray)?;
    let writes = clients.into_iter().zip(WRITES).map(async |(mut client, number)| {
        cluster.sleep(millis(1) * number).await;
        drop(client.query(&insert(cluster, number % cluster.setup.shape.databases, 1)).await);
    });
    let cut = async {
        cluster.sleep(millis(500)).await;
        cluster.bucket.link.resize(Capacity { bandwidth: Some(80_000), ..Capacity::default() });
        cluster.sleep(secs(2)).await;
        let began = cluster.world.now();
        cluster.until(secs(60), async || cluster.serves(0, 0).await).await;
        cluster.bucket.link.resize(Capacity::default());
        cluster.world.now() - began
    };
    let took = futures::join!(join_all(writes), cut).1;
    (took < secs(22)).then_some(()).ok_or(Halt::Wrong(format!("the log was held up for {took:?}")))
}
