//! What a node says about itself.

use std::{cmp::Reverse, time::Duration};

use protocol::TxnId;

use crate::{
    incarnation::Incarnation,
    rpc::status::{Doubt, NodeStatus, ShardStatus},
};

/// Every payment is in doubt for a moment, so only the oldest are of interest.
const MOST_DOUBTS: usize = 100;

impl Incarnation {
    pub fn trouble(&self) -> Option<String> {
        let cordoned = self.members.roster().is_cordoned(self.me);
        let cordoned = cordoned
            .then(|| "it is shutting down, cut off from its peers, or was replaced for being slow".into());
        let standby = self.shared.is_standby().then(|| "it is part of a standby".into());
        let retired = self.shared.is_retired().then(|| "a standby has taken its cluster's place".into());
        retired.or(self.health.check().err().map(|cause| cause.to_string())).or(cordoned).or(standby)
    }

    pub fn status(&self, most_shards: usize) -> NodeStatus {
        let (now, mut shards) = (self.host.now(), self.shards.all());
        let history_bytes = shards.iter().map(|shard| shard.state.lock().past().stored_bytes()).sum();
        // A shard stays open when its database is dropped, or was never created.
        shards.retain(|shard| !shard.state.lock().history.tip_state().is_empty());
        let mut in_doubt = self.decisions.in_doubt();
        in_doubt.sort_unstable_by_key(|&(_, waited)| Reverse(waited));
        let doubt = |(txn, waited): &(TxnId, Duration)| Doubt {
            coordinator: txn.coordinator.to_string(),
            sequencer: txn.term.sequencer.to_string(),
            term: txn.term.number,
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
            id: self.shared.config.id.to_string(),
            incarnation: self.me.to_string(),
            address: self.shared.config.advertise.clone(),
            trouble: self.trouble(),
            uptime_seconds: (now - self.shared.started_at).as_secs(),
            fences: self.shared.metrics.all_fences.get(),
            live_nodes: self.members.roster().live.len(),
            transactions_per_second: self.meter.rate(),
            log_lag_ms: self.log.lag().as_millis() as u64,
            dirty_bytes: self.snapshotter.backlog.dirty_bytes(),
            history_bytes,
            shards: shards.len(),
            busiest,
            in_doubt: in_doubt.len(),
            longest_doubt_ms: in_doubt.first().map_or(0, |(_, waited)| waited.as_millis() as u64),
            term: self.sequencing.term().map(|term| (term.number, term.sequencer.to_string())),
            doubts: in_doubt.iter().take(MOST_DOUBTS).map(doubt).collect(),
            requests: self.bucket.counts(),
            flow: self.bucket.flow(),
            waiting_writers: self.backpressure.waiting(),
        }
    }
}
