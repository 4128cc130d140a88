//! What docs/history.md tells users to do, done on real processes.

#[path = "../common/mod.rs"]
mod common;
mod erasing;
mod query;
mod reading;
#[path = "../operations/support.rs"]
#[allow(dead_code, reason = "these tests need only a part")]
mod support;

use anyhow::Result;
use futures::future::{join_all, try_join_all};
use lab::{
    client::Connection,
    cluster::{Cache, Cluster},
};
use support::ask;

/// Each statement must give these first fields, or this SQLSTATE.
async fn expect(connection: &mut Connection, script: &[(&str, &str)]) {
    for (sql, expected) in script {
        assert_eq!(ask(connection, sql).await, *expected, "{sql}");
    }
}

/// The statement that goes back to the present of this call.
async fn bookmark(connection: &mut Connection) -> String {
    format!("SET bucketbound.as_of = '{}'", ask(connection, "SELECT now()").await)
}

const RESET: &str = "RESET bucketbound.as_of";

/// Afterwards the nodes know only what the bucket does.
async fn replace_every_node(cluster: &Cluster) -> Result<()> {
    let nodes = cluster.nodes();
    join_all(nodes.iter().map(|node| node.kill())).await;
    try_join_all(nodes.iter().map(|node| node.restart(Cache::Empty))).await.map(drop)
}
