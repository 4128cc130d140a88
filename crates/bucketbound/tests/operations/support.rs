//! What the tests of the operator's commands share.

use std::process::Output;

use anyhow::{Result, ensure};
use lab::{client::Connection, cluster::Cluster};
use tokio::time::timeout;

pub use crate::common::*;

/// Runs a command on the cluster's bucket.
pub async fn command(cluster: &Cluster, words: &[&str]) -> Result<Output> {
    let mut command = tokio::process::Command::new(BINARY);
    command.args(words).args(["--bucket", &cluster.location()]).envs(cluster.variables("operator"));
    Ok(timeout(120 * SECOND, command.current_dir(cluster.dir()).kill_on_drop(true).output()).await??)
}

/// What a command that must succeed prints.
pub async fn printed(cluster: &Cluster, words: &[&str]) -> Result<String> {
    let Output { status, stdout, stderr } = command(cluster, words).await?;
    let (stdout, stderr) = (String::from_utf8(stdout)?, String::from_utf8(stderr)?);
    ensure!(status.success(), "{words:?} failed: {stdout}{stderr}");
    Ok(stdout)
}

/// What a command that must fail says.
pub async fn complaint(cluster: &Cluster, words: &[&str]) -> Result<String> {
    let Output { status, stderr, .. } = command(cluster, words).await?;
    ensure!(status.code() == Some(1), "{words:?} ended with {status}");
    Ok(String::from_utf8(stderr)?)
}

pub fn log_of(cluster: &Cluster, node: usize) -> Result<String> {
    Ok(std::fs::read_to_string(&cluster.node(node).launch.log)?)
}

/// A database of some megabytes, which is too many for a manifest to hold.
pub async fn create_large(connection: &mut Connection, name: &str) -> Result<()> {
    insist(connection, &format!("CREATE DATABASE {name}")).await?;
    insist(connection, &format!("CREATE TABLE {name}.notes (id BIGINT PRIMARY KEY, note TEXT)")).await?;
    let fill = format!(
        "INSERT INTO {name}.notes SELECT n, repeat(md5(n::text), 8) FROM generate_series(1, 20000) n"
    );
    insist(connection, &fill).await?;
    Ok(())
}
