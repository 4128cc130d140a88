//! What a node says about itself.

use serde::{Deserialize, Serialize};

use crate::life::Life;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeStatus {
    pub incarnation: String,
    pub address: String,
    /// Why it is refusing work, if it is.
    pub trouble: Option<String>,
    pub live_nodes: usize,
    pub transactions_per_second: u32,
    pub log_lag_ms: u64,
    pub dirty_bytes: usize,
    pub shards: usize,
    /// Busiest first.
    pub busiest: Vec<ShardStatus>,
    /// Transactions that it awaits a verdict for, and the longest wait.
    pub in_doubt: usize,
    pub longest_doubt_ms: u64,
    pub requests: bucket::Counts,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ShardStatus {
    pub database: String,
    pub epoch: u64,
    pub transactions_per_second: f32,
}

impl Life {
    pub fn status(&self, most_shards: usize) -> NodeStatus {
        let (now, shards, in_doubt) = (self.host.now(), self.owner.shards.all(), self.verdicts.in_doubt());
        let mut busiest: Vec<_> = (shards.iter())
            .map(|shard| ShardStatus {
                database: shard.id.to_string(),
                epoch: shard.epoch.0,
                transactions_per_second: shard.state.lock().traffic.rate(now),
            })
            .collect();
        busiest.sort_by(|a, b| b.transactions_per_second.total_cmp(&a.transactions_per_second));
        busiest.truncate(most_shards);
        NodeStatus {
            incarnation: self.me.to_string(),
            address: self.shared.config.advertise.clone(),
            trouble: self.check_health().err().map(|cause| cause.to_string()),
            live_nodes: self.members.roster().live.len(),
            transactions_per_second: self.owner.load(),
            log_lag_ms: self.log.lag().as_millis() as u64,
            dirty_bytes: self.owner.backlog.dirty_bytes(),
            shards: shards.len(),
            busiest,
            in_doubt: in_doubt.len(),
            longest_doubt_ms: in_doubt.iter().map(|(_, waited)| waited.as_millis() as u64).max().unwrap_or(0),
            requests: self.bucket.counts(),
        }
    }
}
