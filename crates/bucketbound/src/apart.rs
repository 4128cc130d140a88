//! Checks that a backup's target is not its source under another name.
//!
//! A backup inside its source would be lost with it. Names prove nothing, since an alias, a proxy or an endpoint that
//! ignores the bucket's name can each lead back there.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use anyhow::{Result, ensure};
use bucket::{Bucket, Fault, spread};
use host::{Host, POLL_EVERY};
use node::{ClusterKey, until_heartbeat};
use protocol::{LEASE_TERM, keys};
use stores::S3Store;

use crate::location::Location;

const STRANGERS_PATIENCE: Duration = Duration::from_secs(5);

/// Another prefix of a bucket is allowed if it is called by the same name, since the operator then knows.
pub async fn expect(host: &Host, from: &Bucket, source: &Location, target: &Location) -> Result<()> {
    let (source_store, target_store) = (source.servers()?.swap_remove(0), target.servers()?.swap_remove(0));
    let (ours, theirs) = (source_store.url(), target_store.url());
    ensure!(
        !ours.starts_with(&theirs) && !theirs.starts_with(&ours),
        "it is the source, or one of the two lies inside the other: back up to a place of its own"
    );
    if source_store.bucket_url() != target_store.bucket_url() {
        let is_alias = match shows_source(host, from, target, target_store.with_prefix_of(&source_store))
            .await?
        {
            Some(is_alias) => is_alias,
            None => {
                // If it is the same bucket, the target's keys are likely to be good for their prefix under either name.
                let views = [source_store, source.servers_with_keys_of(target)?.swap_remove(0)];
                shows_marker(host, target, &target_store, views.map(|it| it.with_prefix_of(&target_store)))
                    .await?
            }
        };
        ensure!(
            !is_alias,
            "{} leads to the source's own bucket, so a backup there would be lost with it: check --to and the endpoints",
            target_store.bucket_url()
        );
    }
    Ok(())
}

/// `None` if the bucket refuses the work, as it does keys that are good for another prefix alone.
async fn unless_refused<T>(host: &Host, bucket: &Bucket, work: impl Future<Output = T>) -> Option<T> {
    let refused = async {
        while !matches!(bucket.last_fault(), Some(Fault::Refused(_))) {
            host.sleep(POLL_EVERY).await;
        }
    };
    tokio::select! {
        done = work => Some(done),
        () = refused => None,
    }
}

/// Whether the target's prefix in the source's bucket shows an object that we store in the target. The `views` of that have the
/// source's keys and the target's.
async fn shows_marker(host: &Host, target: &Location, store: &S3Store, views: [S3Store; 2]) -> Result<bool> {
    let open = |store| Bucket::new(host.clone(), Arc::new(store));
    let (store, [view, crossed]) = (open(store.clone()), views.map(open));
    let name = format!("{:016x}", host.random());
    let marker = format!("{}/probe/{name}/apart", spread(&name));
    target.reach(host, &store, store.create(&marker, name.into())).await?;
    let mut seen = unless_refused(host, &view, target.reach(host, &view, view.get(&marker))).await;
    if seen.is_none() {
        // A server may answer a stranger's keys in any way.
        let look = unless_refused(host, &crossed, crossed.get(&marker));
        seen = host.timeout(STRANGERS_PATIENCE, look).await.flatten().map(Ok);
    }
    store.delete(vec![marker]).await;
    if seen.is_none() {
        tracing::warn!(
            "no keys that we have may read the target's prefix in the source's bucket, so we cannot check that those are two buckets"
        );
    }
    Ok(seen.transpose()?.flatten().is_some())
}

/// Whether `view`, which is the source's prefix in the target's bucket, shows what the source's nodes write at once.
/// A copy or a replica there has the same key, but it is behind. `None` if we may not look.
async fn shows_source(host: &Host, from: &Bucket, target: &Location, view: S3Store) -> Result<Option<bool>> {
    let view = Bucket::new(host.clone(), Arc::new(view));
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
    unless_refused(host, &view, compare).await.transpose()
}

async fn heartbeats(bucket: &Bucket) -> BTreeSet<(String, String, u64)> {
    let listed = bucket.list(keys::NODES, keys::PAST_TIME_MARKS).await;
    listed.into_iter().map(|it| (it.key, it.etag, it.size)).collect()
}
