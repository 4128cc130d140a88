//! What the tests on real processes share.
#![allow(dead_code, reason = "each test file uses its own part")]

pub mod command;

use std::{
    path::Path,
    process::{Command, Stdio},
    time::Duration,
};

use anyhow::Result;
use lab::{
    client::{Answer, Connection, Failure, Login},
    cluster::{Cluster, Options, Storage},
};
use stores::Latency;
use tokio::time::{sleep, timeout};

pub const BINARY: &str = env!("CARGO_BIN_EXE_bucketbound");
pub const SECOND: Duration = Duration::from_secs(1);

/// What a command that must succeed prints.
pub fn bucketbound(arguments: &str) -> String {
    let output =
        Command::new(BINARY).args(arguments.split_whitespace()).stdin(Stdio::null()).output().unwrap();
    let (stdout, stderr) = (String::from_utf8_lossy(&output.stdout), String::from_utf8_lossy(&output.stderr));
    assert!(output.status.success(), "{arguments}\n{stdout}\n{stderr}");
    stdout.into()
}

/// Nodes that all have these flags, over a bucket at 20-80 ms.
pub fn options(dir: &Path, nodes: usize, flags: &[&str]) -> Options {
    let mut options = Options::new(BINARY, dir, nodes);
    options.nodes.iter_mut().for_each(|node| node.args.extend(flags.iter().map(ToString::to_string)));
    options
}

/// Plain nodes, over a bucket that answers at once.
pub fn without_latency(dir: &Path, nodes: usize) -> Options {
    Options {
        storage: Storage::Local { latency: Latency::NONE, capacity: Default::default() },
        ..options(dir, nodes, &[])
    }
}

pub async fn connect(cluster: &Cluster, node: usize) -> Result<Connection> {
    Ok(Connection::connect(&cluster.node(node).sql.to_string(), &Login::default()).await?)
}

/// Retries for as long as the answer is 40001, within the time that a database may be out.
pub async fn insist(connection: &mut Connection, sql: &str) -> Result<Vec<Answer>, Failure> {
    for _ in 0..300 {
        match connection.query(sql).await {
            Err(failure) if failure.code() == Some("40001") => sleep(SECOND / 10).await,
            answered => return answered,
        }
    }
    connection.query(sql).await
}

pub async fn eventually(what: &str, mut holds: impl AsyncFnMut() -> Result<bool>) -> Result<()> {
    let wait = async {
        while !holds().await? {
            sleep(SECOND / 10).await;
        }
        Ok(())
    };
    timeout(60 * SECOND, wait).await.unwrap_or_else(|_| panic!("never saw that {what}"))
}

/// Returns once a successor would start from the database's newest snapshot, and not from its owner's log. That is when a
/// truncation point has been both made and stored since the call.
pub async fn until_snapshot_counts(cluster: &Cluster, database: &str) -> Result<()> {
    let bucket = bucket::Bucket::new(host::Host::real(), std::sync::Arc::new(cluster.store()?));
    let directory = protocol::Directory::newest(&bucket, protocol::ShardId(database.into()).group()).await?;
    let folder = format!("/truncation/{}/", directory.expect("the database exists").lease.holder);
    let newest = async || {
        let number = |it: bucket::Listed| it.key[2..].strip_prefix(&folder)?.parse::<u64>().ok();
        bucket.list("", None).await.into_iter().filter_map(number).max().unwrap_or(0)
    };
    let (first, mut client) = (newest().await, connect(cluster, 0).await?);
    let has_two_more = async || {
        insist(&mut client, &format!("SELECT FROM pg_database WHERE datname = '{database}'")).await?;
        Ok(newest().await >= first + 2)
    };
    eventually("the owner has stored two more truncation points", has_two_more).await
}
