//! What the tests of the operator's commands share.

use std::process::Output;

use anyhow::{Result, ensure};
use lab::{
    client::{Connection, Failure, Login},
    cluster::Cluster,
};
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

pub fn bucket_of(cluster: &Cluster) -> Result<bucket::Bucket> {
    Ok(bucket::Bucket::new(host::Host::real(), std::sync::Arc::new(cluster.store()?)))
}

/// Those that contain `part`, in order.
pub async fn stored_keys(cluster: &Cluster, part: &str) -> Result<Vec<String>> {
    let keys = bucket_of(cluster)?.list("", None).await.into_iter().map(|it| it.key);
    Ok(keys.filter(|key| key.contains(part) && !key.contains("/probe/")).collect())
}

pub fn log_of(cluster: &Cluster, node: usize) -> Result<String> {
    Ok(std::fs::read_to_string(&cluster.node(node).launch.log)?)
}

/// Nodes that ask for passwords, the databases `m1` and `m2` with a table `t` each, and a role of the
/// same name for each. A role's password is its name.
pub async fn platform(dir: &std::path::Path, nodes: usize, flags: &[&str]) -> Result<(Cluster, Connection)> {
    let mut options = without_latency(dir, nodes);
    for node in &mut options.nodes {
        node.env.insert("BUCKETBOUND_PASSWORD".into(), "postgres".into());
        node.args.extend(flags.iter().map(ToString::to_string));
    }
    let cluster = Cluster::start(options).await?;
    let mut administrator = log_in(&cluster, 0, "postgres", "postgres").await?;
    for m in ["m1", "m2"] {
        let set_up = format!(
            "CREATE DATABASE {m}; CREATE TABLE {m}.t (a text); \
             CREATE USER {m} PASSWORD '{m}'; GRANT ALL ON DATABASE {m} TO {m}"
        );
        insist(&mut administrator, &set_up).await?;
    }
    Ok((cluster, administrator))
}

pub async fn log_in(
    cluster: &Cluster,
    node: usize,
    user: &str,
    database: &str,
) -> Result<Connection, Failure> {
    let login = Login { user: user.into(), password: Some(user.into()), database: database.into() };
    Connection::connect(&cluster.node(node).sql.to_string(), &login).await
}

/// The first field of each row, or the error's code.
pub async fn ask(connection: &mut Connection, sql: &str) -> String {
    match insist(connection, sql).await {
        Ok(answers) => {
            let rows = answers.iter().flat_map(|answer| &answer.rows);
            Vec::from_iter(rows.map(|row| row.text(0).unwrap_or("NULL"))).join(",")
        }
        Err(failure) => failure.code().unwrap_or("closed").into(),
    }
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
