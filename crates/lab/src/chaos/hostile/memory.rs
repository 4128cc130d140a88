//! Compares each node's ledger with the memory that its process holds.
//!
//! A node can stay within its memory by luck, with a cache that happens to be empty. What it holds and does not
//! know of shows an omission before that does any harm.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use serde::Serialize;

use crate::cluster::{Metrics, Node};

const LOOK_EVERY: Duration = Duration::from_millis(200);

/// The most that was seen on any node.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Peaks {
    pub resident_bytes: u64,
    /// Resident, and not in `memory_bytes`.
    pub unaccounted_bytes: u64,
}

/// Runs for ever. The nodes must serve their metrics.
pub async fn watch(nodes: Vec<Arc<Node>>, peaks: Arc<Mutex<Peaks>>) {
    let metrics = Vec::from_iter(nodes.iter().map(|node| Metrics::of(node, 5 * LOOK_EVERY)));
    let resident = |node: &Node| node.usage().map_or(0, |usage| usage.resident_bytes);
    loop {
        for (node, metrics) in nodes.iter().zip(&metrics) {
            // Memory that came or went while we asked is neither known nor unknown.
            let (before, known, after) = (resident(node), metrics.sum("memory_bytes{").await, resident(node));
            let unaccounted = known.map_or(0, |known| before.min(after).saturating_sub(known));
            let mut peaks = peaks.lock();
            peaks.resident_bytes = peaks.resident_bytes.max(before).max(after);
            peaks.unaccounted_bytes = peaks.unaccounted_bytes.max(unaccounted);
        }
        tokio::time::sleep(LOOK_EVERY).await;
    }
}
