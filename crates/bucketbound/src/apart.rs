//! Checks that a backup's target is not its source under another name. It only reads.
//!
//! A backup inside its source would be lost with it. Names prove nothing, since an alias, a proxy or an endpoint that
//! ignores the bucket's name can each lead back there.

use std::{collections::BTreeSet, sync::Arc};

use anyhow::{Result, ensure};
use bucket::{Bucket, Fault};
use host::{Host, POLL_EVERY};
use node::{ClusterKey, until_heartbeat};
use protocol::{LEASE_TERM, keys};
use stores::S3Store;

use crate::location::Location;

/// Another prefix of a bucket is allowed if it is called by the same name, since the operator then knows.
pub async fn expect(host: &Host, from: &Bucket, source: &Location, target: &Location) -> Result<()> {
    let (source_store, target_store) = (source.servers()?.swap_remove(0), target.servers()?.swap_remove(0));
    let (ours, theirs) = (source_store.url(), target_store.url());
    ensure!(
        !ours.starts_with(&theirs) && !theirs.starts_with(&ours),
        "it is the source, or one of the two lies inside the other: back up to a place of its own"
    );
    if source_store.bucket_url() != target_store.bucket_url() {
        let is_alias = shows_source(host, from, target, target_store.with_prefix_of(&source_store)).await?;
        ensure!(
            !is_alias,
            "{} leads to the source's own bucket, so a backup there would be lost with it: check --to and the endpoints",
            target_store.bucket_url()
        );
    }
    Ok(())
}

/// Whether `view`, which is the source's prefix in the target's bucket, shows what the source's nodes write at once.
/// A copy or a replica there has the same key, but it is behind.
async fn shows_source(host: &Host, from: &Bucket, target: &Location, view: S3Store) -> Result<bool> {
    let view = Bucket::new(host.clone(), Arc::new(view));
    // The target's keys may be good for its own prefix alone, which the source's are not.
    let refused = async {
        while !matches!(view.last_fault(), Some(Fault::Refused(_))) {
            host.sleep(POLL_EVERY).await;
        }
    };
    let compare = async {
        if target.reach(host, &view, view.get(ClusterKey::OBJECT)).await?
            != from.get(ClusterKey::OBJECT).await
        {
            return Ok(false);
        }
        let old = heartbeats(from).await;
        host.timeout(LEASE_TERM, until_heartbeat(host, from)).await;
        let (before, seen, after) = (heartbeats(from).await, heartbeats(&view).await, heartbeats(from).await);
        Ok(seen.difference(&old).any(|beat| before.contains(beat) || after.contains(beat)))
    };
    tokio::select! {
        is_same = compare => is_same,
        () = refused => Ok(false),
    }
}

async fn heartbeats(bucket: &Bucket) -> BTreeSet<(String, String, u64)> {
    let listed = bucket.list(keys::NODES, keys::PAST_TIME_MARKS).await;
    listed.into_iter().map(|it| (it.key, it.etag, it.size)).collect()
}
