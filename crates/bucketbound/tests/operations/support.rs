//! What the tests of the operator's commands share.

use std::{path::Path, process::Output, time::Duration};

use anyhow::{Result, ensure};
use lab::{
    client::{Answer, Connection, Login},
    cluster::{Cluster, Options},
};
use tokio::time::{sleep, timeout};

pub const BINARY: &str = env!("CARGO_BIN_EXE_bucketbound");
pub const SECOND: Duration = Duration::from_secs(1);

pub fn options(dir: &Path, nodes: usize, flags: &[&str]) -> Options {
    let mut options = Options::new(BINARY, dir, nodes);
    options.nodes.iter_mut().for_each(|node| node.args.extend(flags.iter().map(ToString::to_string)));
    options
}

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

pub async fn connect(cluster: &Cluster, node: usize) -> Result<Connection> {
    Ok(Connection::connect(&cluster.node(node).sql.to_string(), &Login::default()).await?)
}

/// Retries for as long as the answer is 40001, within the time that a database may be out.
pub async fn insist(connection: &mut Connection, sql: &str) -> Result<Vec<Answer>> {
    for _ in 0..300 {
        match connection.query(sql).await {
            Err(failure) if failure.code() == Some("40001") => sleep(SECOND / 10).await,
            answered => return Ok(answered?),
        }
    }
    Ok(connection.query(sql).await?)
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
    insist(connection, &fill).await.map(drop)
}
