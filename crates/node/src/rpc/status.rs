//! What a node says about itself when it is asked.

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeStatus {
    pub id: String,
    pub incarnation: String,
    pub address: String,
    /// Why it is refusing work, if it is.
    pub trouble: Option<String>,
    pub uptime_seconds: u64,
    /// How often it has lost its lease in that time.
    pub fences: u64,
    pub live_nodes: usize,
    pub transactions_per_second: u32,
    pub log_lag_ms: u64,
    pub dirty_bytes: usize,
    /// About how much of the bucket its open shards keep only for reading the past, dropped databases included.
    pub history_bytes: u64,
    /// The open shards that hold a database.
    pub shards: usize,
    /// Busiest first.
    pub busiest: Vec<ShardStatus>,
    /// Transactions that it awaits a decision for, and the longest wait.
    pub in_doubt: usize,
    pub longest_doubt_ms: u64,
    /// The highest term that it has heard of: its number, and its sequencer.
    pub term: Option<(u64, String)>,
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
    pub serial: u64,
    pub sequencer: String,
    pub term: u64,
    pub waited_ms: u64,
}
