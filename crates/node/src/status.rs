//! What a node says about itself, and how an outsider asks.

use std::{io, time::Duration};

use bucket::Bucket;
use futures::future::join_all;
use host::{Host, Network};
use protocol::{Incarnation, Members};
use serde::{Deserialize, Serialize};

use crate::{
    life::Life,
    message::{Reply, Request},
    peers::channel::{Frame, Inbox, Outbox},
};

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

/// Asks every node that has a heartbeat, for at most `most_shards` of its shards. Gives each one's
/// address, and its status if it answered.
pub async fn cluster_status(
    host: &Host,
    bucket: &Bucket,
    network: &dyn Network,
    most_shards: usize,
) -> Vec<(String, Option<NodeStatus>)> {
    let ask = async |(node, address): (Incarnation, std::sync::Arc<str>)| {
        let asking = ask_once(network, node, &address, Request::Status { shards: most_shards });
        match host.timeout(Duration::from_secs(2), asking).await {
            Some(Ok(Reply::Status(status))) => (address.to_string(), Some(*status)),
            _ => (address.to_string(), None),
        }
    };
    join_all(Members::survey(bucket).await.into_iter().map(ask)).await
}

/// One call from outside the cluster, on a connection of its own.
pub(crate) async fn ask_once(
    network: &dyn Network,
    node: Incarnation,
    address: &str,
    request: Request,
) -> io::Result<Reply> {
    let stream = network.connect(address).await.map_err(|_| io::ErrorKind::NotConnected)?;
    let (reader, writer) = tokio::io::split(stream);
    let (mut inbox, outbox) = (Inbox::new(reader), Outbox::new());
    let listen = async {
        if !matches!(inbox.next(|| {}).await?, Frame::Here(answering, _) if answering == node) {
            return Err(io::ErrorKind::NotFound.into());
        }
        outbox.send(&Frame::Call(0, request));
        match inbox.next(|| {}).await? {
            Frame::Return(_, response) => {
                response.result.map_err(|refusal| io::Error::other(refusal.into_error()))
            }
            _ => Err(io::ErrorKind::InvalidData.into()),
        }
    };
    tokio::select! {
        biased;
        Err(error) = outbox.pump(writer) => Err(error),
        reply = listen => reply,
    }
}
