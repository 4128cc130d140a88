//! Giving groups their first directories, in a bucket that has databases already.
//!
//! Every step is a create-if-absent of something that depends only on the stopped cluster's objects, and nothing is
//! deleted. So any number of nodes may do this at once, and any of them may be killed. None serves before it is done.

use std::{collections::BTreeMap, time::Duration};

use bucket::{Bucket, Created, KEYS_PER_REQUEST, Listed, envelope, format};
use futures::{StreamExt, future::join_all, stream};
use host::Host;

use super::{
    directory::{Arrival, Directory, Lease},
    former,
    record::Record,
};
use crate::{
    clock::Clock,
    keys::{self, DirectoryKey},
    names::{Epoch, IncarnationId, ShardId, Timestamp},
    retention::Retention,
    tuning::Tuning,
};

const AT_ONCE: usize = 512;
/// Earlier builds store a heartbeat every 4 s.
const LONGEST_BEAT: Duration = Duration::from_secs(6);

/// Comes before the format is raised, since that keeps a node of an earlier build from starting again.
pub async fn await_conversion_allowed(host: &Host, bucket: &Bucket) {
    let stored = bucket.get(format::FORMAT_KEY).await.filter(|it| envelope::is_intact(it));
    if stored.is_none_or(|it| is_too_old(&it)) && outwait_earlier_builds(host, bucket).await {
        // One of them may only be paused. It stops when it sees this, or takes up the new format if it can.
        bucket.put(&keys::bar(format::OLDEST_WRITTEN), envelope::wrap(&())).await;
    }
}

fn is_too_old(sound: &[u8]) -> bool {
    envelope::format_of(sound) < format::OLDEST_WRITTEN
}

/// Converts a bucket of format 9 to 11. It costs one GET once that has been done.
pub async fn convert(host: &Host, bucket: &Bucket) {
    if bucket.get(keys::GROUPS_FOUNDED).await.is_some() {
        return;
    }
    let mut shards = former_shards(bucket).await;
    if outwait_earlier_builds(host, bucket).await || !shards.is_empty() {
        // A node of an earlier build may only be paused. From here on it can add no name that our listing misses, and
        // each shard that it holds is opened by sealing its log.
        Retention::new(host, bucket, &Clock::new(host), &Tuning::default()).restate().await;
        shards = former_shards(bucket).await;
        tracing::info!(databases = shards.len(), "converting the bucket's leases to those of groups");
    }
    let stop = async |(shard, mut epoch): (ShardId, Epoch)| {
        while let Created::Taken(found) =
            bucket.create(&keys::former_lease(&shard, epoch), former::stop()).await
            && !former::is_stop(&found)
        {
            epoch = epoch.next();
        }
        (shard, epoch, Record { is_former: true, ..Record::default() })
    };
    let stopped = stream::iter(shards).map(stop).buffer_unordered(AT_ONCE).collect().await;
    found_groups(bucket, stopped, Timestamp::default()).await;
}

/// Stores directories with these records. Each comes with the last epoch that its shard may have used.
pub async fn found_groups(bucket: &Bucket, records: Vec<(ShardId, Epoch, Record)>, clock: Timestamp) {
    let lease = Lease { holder: IncarnationId::NOBODY, arrival: Arrival::Founded, clock };
    let mut directories = BTreeMap::new();
    for (shard, epoch, record) in records {
        let group = shard.group();
        let directory = directories.entry(group).or_insert_with(|| Directory::first(group, epoch, lease));
        directory.epoch = directory.epoch.max(epoch);
        directory.records.insert(shard, record);
    }
    let found = async |directory: Directory| {
        // If the bucket has lost the mark, the group is in use, and must not get a lease from outside its own chain.
        let newest =
            bucket.first(&keys::group(directory.group), |key| DirectoryKey::parse(key).is_some()).await;
        if newest.is_none_or(|it| it.key == directory.key(false)) && directory.claim(bucket).await {
            directory.store_witness(bucket).await;
        }
    };
    stream::iter(directories.into_values()).for_each_concurrent(AT_ONCE, found).await;
    bucket.create(keys::GROUPS_FOUNDED, envelope::wrap(&())).await;
}

/// Every name that has had a lease of its own, with the epoch where its stop is or belongs.
async fn former_shards(bucket: &Bucket) -> BTreeMap<ShardId, Epoch> {
    let (mut shards, stop_size) = (BTreeMap::new(), former::stop().len() as u64);
    let mut note = |listed: Vec<Listed>| {
        for Listed { key, size, .. } in listed {
            let leased = keys::shard_of(&key).zip(keys::former_lease_epoch(&key));
            let leased =
                leased.map(|(shard, epoch)| (shard, if size == stop_size { epoch } else { epoch.next() }));
            if let Some((shard, epoch)) =
                leased.or_else(|| Some((keys::parse_former_witness(&key)?.0, Epoch(0))))
            {
                shards.entry(shard).and_modify(|last: &mut Epoch| *last = epoch.max(*last)).or_insert(epoch);
            }
        }
    };
    // One listing shows the whole of a new cluster's bucket.
    let first_page = bucket.list_page("", None, KEYS_PER_REQUEST).await;
    if first_page.len() < KEYS_PER_REQUEST {
        note(first_page);
    } else {
        let list = async |folder: String| bucket.list(&folder, None).await;
        let mut listings = stream::iter(keys::former_lease_folders()).map(list).buffer_unordered(64);
        while let Some(listed) = listings.next().await {
            note(listed);
        }
    }
    shards
}

/// Waits while nodes of an earlier build are running, so that we do not cut their clients off. Returns whether any may have been.
async fn outwait_earlier_builds(host: &Host, bucket: &Bucket) -> bool {
    let heartbeats = async || {
        let marks = bucket.list(keys::NODES, None).await;
        let is_gone = |node| marks.iter().any(|it| it.key == keys::mark(node, "gone"));
        let is_heartbeat =
            |key: &str| matches!(keys::parse_mark(key), Some((node, Some(_))) if !is_gone(node));
        let bodies =
            join_all(marks.iter().filter(|it| is_heartbeat(&it.key)).map(|it| bucket.get(&it.key))).await;
        Vec::from_iter(bodies.into_iter().flatten().filter(|it| envelope::is_intact(it) && is_too_old(it)))
    };
    let mut before = heartbeats().await;
    if before.is_empty() {
        return false;
    }
    loop {
        host.sleep(LONGEST_BEAT).await;
        let after = heartbeats().await;
        if after.iter().all(|body| before.contains(body)) {
            return true;
        }
        tracing::warn!(
            "nodes of an earlier version are running: this one will start once they have all been stopped, \
             or release 0.2.0 has finished their upgrade"
        );
        before = after;
    }
}
