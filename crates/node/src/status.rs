//! What a node says about itself.

use std::{cmp::Reverse, time::Duration};

use protocol::TxnId;
use serde::{Deserialize, Serialize};

use crate::life::Life;

/// Every payment is in doubt for a moment, so only the oldest are of interest.
const MOST_DOUBTS: usize = 100;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeStatus {
    pub incarnation: String,
    pub address: String,
    /// Why it is refusing work, if it is.
    pub trouble: Option<String>,
    pub uptime_seconds: u64,
    pub live_nodes: usize,
    pub transactions_per_second: u32,
    pub log_lag_ms: u64,
    pub dirty_bytes: usize,
    /// The open shards that hold a database.
    pub shards: usize,
    /// Busiest first.
    pub busiest: Vec<ShardStatus>,
    /// Transactions that it awaits a verdict for, and the longest wait.
    pub in_doubt: usize,
    pub longest_doubt_ms: u64,
    /// Oldest first.
    pub doubts: Vec<Doubt>,
    pub requests: bucket::Counts,
    pub flow: bucket::Report,
    /// Writers that are waiting for the bucket to catch up.
    pub waiting_writers: usize,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ShardStatus {
    pub database: String,
    pub epoch: u64,
    pub transactions_per_second: f32,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Doubt {
    pub coordinator: String,
    pub record: u64,
    pub serial: u64,
    pub waited_ms: u64,
}

impl Life {
    pub fn trouble(&self) -> Option<String> {
        let aside = self.members.roster().stands_aside(self.me);
        let aside = aside.then(|| "it is shutting down, or cut off from its peers".into());
        self.check_health().err().map(|cause| cause.to_string()).or(aside)
    }

    pub fn status(&self, most_shards: usize) -> NodeStatus {
        let (now, mut shards) = (self.host.now(), self.owner.shards.all());
        // A shard stays open when its database is dropped, or was never created.
        shards.retain(|shard| !shard.state.lock().history.tip_state().is_empty());
        let mut in_doubt = self.verdicts.in_doubt();
        in_doubt.sort_unstable_by_key(|&(_, waited)| Reverse(waited));
        let doubt = |(txn, waited): &(TxnId, Duration)| Doubt {
            coordinator: txn.record.coordinator.to_string(),
            record: txn.record.number,
            serial: txn.serial,
            waited_ms: waited.as_millis() as u64,
        };
        let mut busiest: Vec<_> = (shards.iter().filter(|_| most_shards > 0))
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
            trouble: self.trouble(),
            uptime_seconds: (now - self.shared.started_at).as_secs(),
            live_nodes: self.members.roster().live.len(),
            transactions_per_second: self.owner.load(),
            log_lag_ms: self.log.lag().as_millis() as u64,
            dirty_bytes: self.owner.backlog.dirty_bytes(),
            shards: shards.len(),
            busiest,
            in_doubt: in_doubt.len(),
            longest_doubt_ms: in_doubt.first().map_or(0, |(_, waited)| waited.as_millis() as u64),
            doubts: in_doubt.iter().take(MOST_DOUBTS).map(doubt).collect(),
            requests: self.bucket.counts(),
            flow: self.bucket.flow(),
            waiting_writers: self.owner.backpressure.waiting(),
        }
    }
}
