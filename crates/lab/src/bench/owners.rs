//! Which local node owns which merchant, asked as an operator would: through `bucketbound status`.

use anyhow::{Result, ensure};
use rustc_hash::FxHashMap;
use serde::Deserialize;
use tokio::process::Command;

use super::ledger::Ledger;
use crate::cluster::Cluster;

#[derive(Deserialize)]
struct Status {
    nodes: Vec<NodeEntry>,
}

#[derive(Deserialize)]
struct NodeEntry {
    address: String,
    status: Option<NodeStatus>,
}

#[derive(Deserialize)]
struct NodeStatus {
    busiest: Vec<Database>,
}

#[derive(Deserialize)]
struct Database {
    database: String,
}

/// For each merchant, the node that says it owns it, if any does.
pub async fn owners(cluster: &Cluster, ledger: &Ledger) -> Result<Vec<Option<usize>>> {
    let nodes = cluster.nodes();
    let mut status = Command::new(&nodes[0].launch.argv[0]);
    status.args(["status", "--json", "--databases", "1000000000", "--bucket", &cluster.location()]);
    let output = status.envs(cluster.variables("observer")).kill_on_drop(true).output().await?;
    ensure!(output.status.success(), "status failed: {}", String::from_utf8_lossy(&output.stderr));

    let mut owners = FxHashMap::default();
    for NodeEntry { address, status } in serde_json::from_slice::<Status>(&output.stdout)?.nodes {
        let index = nodes.iter().position(|node| node.peer.to_string() == address);
        owners.extend(
            status.into_iter().flat_map(|status| status.busiest).map(|owned| (owned.database, index)),
        );
    }
    Ok(ledger.merchants.iter().map(|merchant| *owners.get(&merchant.database)?).collect())
}
