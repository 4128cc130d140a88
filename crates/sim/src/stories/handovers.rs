//! Moving shards between living nodes.

use super::Step;
use crate::{Cluster, Halt, Point, Verb, secs};

/// A node joins and is given its share. The giver cannot know when the next lease will land, and
/// lives on with its log unsealed.
pub async fn a_handover_is_slow_to_land(cluster: &Cluster) -> Step {
    let (giver, taker, before) = (0, 1, cluster.incarnation(0)?);
    let handover = cluster.traps.stall(Point::before(Verb::Create, "/lease/").by(giver));
    cluster.join(taker).await;
    cluster.sleep(secs(2)).await;
    cluster.workload.start();
    cluster.reach(&handover).await?;
    cluster.sleep(secs(1)).await;
    drop(handover);
    cluster.sleep(secs(4)).await;
    match cluster.incarnation(giver)? == before {
        true => Ok(()),
        false => Err(Halt::Stuck("a healthy node was fenced by its own handover".into())),
    }
}
