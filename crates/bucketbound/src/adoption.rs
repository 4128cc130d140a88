//! Taking a bucket into use, as a node does when it starts and `promote` does before it.

use std::time::Duration;

use anyhow::ensure;
use bucket::{Bucket, FORMAT_KEY, envelope};
use futures::future::join_all;
use host::Host;
use node::{ClusterKey, until_heartbeat};
use protocol::keys;

use crate::location::Location;

/// A node whose heartbeat stands still for this long has lost its lease.
const HEARTBEAT_PATIENCE: Duration = Duration::from_secs(15);

/// Checks that the bucket can referee and is in our format, and gets the cluster's key from it.
pub async fn adopt(host: &Host, location: &Location, bucket: &Bucket) -> anyhow::Result<ClusterKey> {
    location.probe(host, bucket).await?;
    let (key, lost, ()) = tokio::join!(
        refuse_a_lost_key(host, bucket),
        lost_format(bucket),
        protocol::await_conversion_allowed(host, bucket)
    );
    key?;
    if let Some(format) = lost {
        tracing::warn!(format, "object {FORMAT_KEY} is missing, and is stored again");
        bucket.raise_format(format).await.map_err(anyhow::Error::msg)?;
        protocol::upgrade::finish_again(bucket).await.map_err(anyhow::Error::msg)?;
    }
    let (format, key) = tokio::join!(bucket.adopt_format(), ClusterKey::adopt(bucket));
    format.map_err(anyhow::Error::msg)?;
    Ok(key?)
}

/// If the bucket has lost the cluster's format, the newest that any node has written. To store ours would finish an upgrade.
async fn lost_format(bucket: &Bucket) -> Option<u8> {
    if bucket.get(FORMAT_KEY).await.is_some() {
        return None;
    }
    let listed = bucket.list(keys::NODES, keys::PAST_TIME_MARKS).await;
    let marks = listed.iter().filter(|object| keys::parse_mark(&object.key).is_some());
    let bodies = join_all(marks.map(|mark| bucket.get(&mark.key))).await;
    bodies.iter().flatten().filter(|it| envelope::is_intact(it)).map(|it| envelope::format_of(it)).max()
}

/// With a new key, we and the nodes that are running would refuse each other. If none is, a new one does no harm.
async fn refuse_a_lost_key(host: &Host, bucket: &Bucket) -> anyhow::Result<()> {
    // A node stores the key before its first heartbeat, so we look in the other order.
    let listed = bucket.list(keys::NODES, keys::PAST_TIME_MARKS).await;
    let has_marks = listed.iter().any(|object| keys::parse_mark(&object.key).is_some());
    if has_marks && bucket.get(ClusterKey::OBJECT).await.is_none() {
        let is_running = host.timeout(HEARTBEAT_PATIENCE, until_heartbeat(host, bucket)).await.is_some();
        ensure!(
            !is_running || bucket.get(ClusterKey::OBJECT).await.is_some(),
            "object {} is missing, and nodes are running with it: restore it, or stop them all first",
            ClusterKey::OBJECT
        );
    }
    Ok(())
}
