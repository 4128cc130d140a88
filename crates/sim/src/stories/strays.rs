//! Keys that someone else has put among ours.

use std::collections::BTreeSet;

use super::Step;
use crate::{Cluster, Halt, run::RECOVERY_LIMIT, secs};

/// In every folder, names that sort first and last and that look like numbers. Beside every object, a copy.
fn strays_around(keys: &[String]) -> BTreeSet<String> {
    let folders = keys.iter().flat_map(|key| key.match_indices('/').map(|(at, _)| &key[..=at]));
    let names = ["", "!notes", "5", "2024-01", "zebra.jpg"];
    let files = folders.chain(["cluster/retention/"]).flat_map(|it| names.map(|name| format!("{it}{name}")));
    files.chain(keys.iter().map(|key| format!("{key} (1)"))).collect()
}

/// They neither stop a takeover nor mislead it, and nobody deletes them.
pub async fn strangers_leave_keys_in_every_folder(cluster: &Cluster) -> Step {
    cluster.warm_up().await;
    let mut strays = BTreeSet::new();
    for node in cluster.machines() {
        let mut ours = cluster.bucket.keys("");
        ours.retain(|key| !strays.contains(key));
        strays.extend(strays_around(&ours));
        strays.iter().for_each(|key| cluster.bucket.plant(key));
        cluster.kill(node);
        cluster.join(node).await;
        for database in cluster.databases() {
            if !cluster.until(RECOVERY_LIMIT, async || cluster.serves(node, database).await).await {
                return Err(Halt::Wrong(format!("database {database} does not serve")));
            }
        }
        cluster.sleep(secs(1)).await;
    }
    match strays.iter().find(|key| !cluster.bucket.lose(key)) {
        Some(deleted) => Err(Halt::Wrong(format!("{deleted} was deleted"))),
        None => Ok(()),
    }
}
