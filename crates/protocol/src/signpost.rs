//! Finding the end of a numbered folder without stepping over what has been deleted from it.
//!
//! A bucket with versioning keeps a marker for each deleted key, and a listing takes time for each one that it passes.
//! A busy folder gains millions a day, and a cluster that listed one from its start never recovered from a restart.
//!
//! So a listing begins at a number that is known to have been stored. Whoever trims a folder now and then leaves such a
//! number in a *signpost*, for those who know no better. It is only a hint, and may be old, lost or wrong. A listing that
//! does not show what its caller is looking for is repeated from lower down, and in the end from the start.

use bucket::{Bucket, Listed, envelope};

use crate::keys;

/// A signpost is moved when its folder has grown by this much. MinIO steps over so many markers in 13 ms.
const MOVED_EVERY: u64 = 256;
/// Each listing that comes up short begins this many times further down.
const DESCENT: u64 = 64;

/// What the signpost of a folder says, or zero.
pub(crate) async fn read(bucket: &Bucket, folder: &str) -> u64 {
    let key = keys::signpost(folder);
    bucket.get(&key).await.and_then(|body| envelope::unwrap(&key, &body).ok()).unwrap_or(0)
}

pub(crate) async fn write(bucket: &Bucket, folder: &str, stored: u64) {
    bucket.put(&keys::signpost(folder), envelope::wrap(&stored)).await;
}

/// For one who has trimmed a folder that `began` at one number, and now `begins` at another.
pub(crate) async fn advance(bucket: &Bucket, folder: &str, began: u64, begins: u64) {
    if begins / MOVED_EVERY > began / MOVED_EVERY {
        write(bucket, folder, begins).await;
    }
}

/// Lists the end of a folder, from the `known` number on. The result has the last numbered key that `is_wanted`, if there is one.
pub(crate) async fn list_from(
    bucket: &Bucket,
    folder: &str,
    known: u64,
    is_wanted: impl Fn(&Listed) -> bool,
) -> Vec<Listed> {
    let is_wanted = |object: &Listed| keys::number_in(folder, &object.key).is_some() && is_wanted(object);
    let (mut from, mut step) = (known, DESCENT);
    loop {
        let listed = bucket.list(folder, keys::before(folder, from).as_deref()).await;
        if from == 0 || listed.iter().any(&is_wanted) {
            return listed;
        }
        (from, step) = (known.saturating_sub(step), step.saturating_mul(DESCENT));
    }
}

/// The same, for a caller whose `known` number may be hours old. Zero if it knows none.
pub(crate) async fn list_end(
    bucket: &Bucket,
    folder: &str,
    known: u64,
    is_wanted: impl Fn(&Listed) -> bool,
) -> Vec<Listed> {
    let by_signpost = async {
        let posted = read(bucket, folder).await;
        let is_better = known == 0 || posted > known;
        if is_better { Some(list_from(bucket, folder, posted, &is_wanted).await) } else { None }
    };
    tokio::select! {
        biased;
        listed = list_from(bucket, folder, known, &is_wanted), if known > 0 => listed,
        Some(listed) = by_signpost => listed,
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use host::Host;
    use stores::{Latency, MemoryStore};

    use super::*;
    use crate::names::IncarnationId;

    #[tokio::test]
    async fn the_last_key_is_found_whatever_the_hints_say() {
        let bucket = Bucket::new(Host::real(), Arc::new(MemoryStore::new(Host::real(), Latency::NONE)));
        let writer = IncarnationId(1);
        let (folder, last) = (keys::truncation_points(writer), keys::truncation_point(writer, 700));
        bucket.put(&last, "wanted".into()).await;
        bucket.put(&keys::truncation_point(writer, 900), "".into()).await;
        let hints = [0, 1, 700, 701, 900, 1 << 30, u64::MAX];
        for (known, posted) in hints.into_iter().flat_map(|known| hints.map(|posted| (known, posted))) {
            write(&bucket, &folder, posted).await;
            let listed = list_end(&bucket, &folder, known, |object| object.size > 0).await;
            assert!(listed.iter().any(|object| object.key == last), "from {known} and {posted}");
        }
    }
}
