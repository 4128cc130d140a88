//! `dev` as a new user sees it with `psql`, and as a script does: `cluster.json`, signals, and no
//! process left behind.

mod common;

use std::{path::Path, process::Stdio};

use anyhow::{Result, ensure};
use common::{BINARY, eventually};
use lab::cluster::{Manifest, Port, Usage};
use tokio::{
    io::AsyncWriteExt,
    net::TcpStream,
    process::{Child, Command},
};

const SCHEMA: &str = "
CREATE DATABASE m00017;
CREATE DATABASE m00042;
SET search_path = m00017;
CREATE TABLE invoices (id BIGINT PRIMARY KEY, paid BOOLEAN NOT NULL DEFAULT false);
CREATE TABLE payments (key TEXT PRIMARY KEY, invoice BIGINT REFERENCES invoices, cents BIGINT NOT NULL);
CREATE TABLE m00042.balances (account BIGINT PRIMARY KEY, cents BIGINT NOT NULL CHECK (cents >= 0));
CREATE INDEX by_cents ON m00042.balances (cents);
INSERT INTO invoices (id) VALUES (7);
INSERT INTO m00042.balances VALUES (1, 0);
";

const PAYMENT: &str = "
BEGIN;                                 -- a payment across two shards
INSERT INTO payments (key, invoice, cents) VALUES ('pay-9f2', 7, 1999);
UPDATE invoices SET paid = true WHERE id = 7;
UPDATE m00042.balances SET cents = cents + 1999 WHERE account = 1;
COMMIT;
";

const BOOKS: &str = "SELECT * FROM payments; SELECT * FROM invoices; SELECT * FROM m00042.public.balances;";

fn dev(dir: &Path, nodes: u16, port: u16) -> Command {
    let mut command = Command::new(BINARY);
    command.args(["dev", "--nodes", &nodes.to_string(), "--port", &port.to_string(), "--dir"]).arg(dir);
    command.stdout(Stdio::null()).kill_on_drop(true);
    command
}

/// The first of `count` free ports in a row. They are given up at once, for `dev` to reserve again.
fn free_ports(count: u16) -> Result<u16> {
    loop {
        let first = Port::any()?;
        if (1..count).all(|step| Port::exactly(first.number() + step).is_ok()) {
            return Ok(first.number());
        }
    }
}

/// Its nodes end when it does.
async fn start(dir: &Path, nodes: u16) -> Result<(Child, Manifest)> {
    let port = free_ports(nodes)?;
    let mut dev = dev(dir, nodes, port).spawn()?;
    eventually("cluster.json was written", async || {
        ensure!(dev.try_wait()?.is_none(), "dev ended before it was ready");
        Ok(Manifest::path(dir).exists())
    })
    .await?;
    let manifest = Manifest::read(dir)?;
    assert_eq!(manifest.nodes[0].sql.port(), port);
    TcpStream::connect(manifest.nodes[0].sql).await.expect("the node accepts connections");
    Ok((dev, manifest))
}

async fn signal(name: &str, pid: u32) {
    let kill = Command::new("sh").args(["-c", &format!("kill -s {name} {pid}")]).status();
    assert!(kill.await.unwrap().success());
}

/// A process that is dead but not yet reaped has no memory.
fn is_gone(pid: u32) -> bool {
    Usage::of(pid).unwrap_or_default().resident_bytes == 0
}

#[tokio::test]
async fn a_script_can_replace_a_node_and_stop_the_rest() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let (mut first, Manifest { bucket, nodes }) = start(dir.path(), 1).await?;
    let second = dev(dir.path(), 1, 1).output().await?;
    assert!(String::from_utf8_lossy(&second.stderr).contains("another cluster is running"));

    let mut status = Command::new("sh");
    status.args(["-c", ". ./env.sh && $0 status", BINARY]).current_dir(dir.path());
    assert!(status.output().await?.status.success());

    let node = &nodes[0];
    assert!(!is_gone(node.pid));
    signal("KILL", node.pid).await;
    eventually("the node died", async || Ok(TcpStream::connect(node.sql).await.is_err())).await?;
    let mut again = Command::new(&node.argv[0]);
    let _again = again.args(&node.argv[1..]).env_clear().envs(&node.env).kill_on_drop(true).spawn()?;
    eventually("its replacement listens", async || Ok(TcpStream::connect(node.sql).await.is_ok())).await?;

    signal("TERM", first.id().unwrap()).await;
    assert!(first.wait().await?.success());
    assert!(is_gone(bucket.pid.unwrap()));
    Ok(())
}

#[tokio::test]
async fn not_even_a_paused_child_outlives_a_killed_parent() -> Result<()> {
    let dir = tempfile::tempdir()?;
    let (mut dev, Manifest { bucket, nodes }) = start(dir.path(), 1).await?;
    signal("STOP", nodes[0].pid).await;
    dev.kill().await?;
    eventually("all ended", async || Ok(is_gone(nodes[0].pid) && is_gone(bucket.pid.unwrap()))).await
}

/// All that psql prints, errors last.
async fn psql(cluster: &Manifest, node: usize, database: &str, script: &str) -> Result<String> {
    let mut psql = Command::new("psql");
    psql.args(["--no-psqlrc", "--no-align", "--tuples-only", "--set=VERBOSITY=sqlstate"]);
    psql.arg(format!("postgresql://postgres@{}/{database}", cluster.nodes[node].sql));
    let mut psql = psql.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn()?;
    psql.stdin.take().expect("it is piped").write_all(script.as_bytes()).await?;
    let output = psql.wait_with_output().await?;
    Ok(String::from_utf8([output.stdout, output.stderr].concat())?)
}

#[tokio::test]
async fn psql_pays_between_databases_on_different_nodes() -> Result<()> {
    // Placement is by hash, so one cluster in three puts both databases on one node.
    let (_dev, cluster, _dir, owners) = loop {
        let dir = tempfile::tempdir()?;
        let (dev, cluster) = start(dir.path(), 3).await?;
        let said = psql(&cluster, 0, "postgres", SCHEMA).await?;
        ensure!(said.ends_with("CREATE INDEX\nINSERT 0 1\nINSERT 0 1\n"), "{said}");
        let owners = cluster.owners().await?;
        if owners["m00017"] != owners["m00042"] {
            break (dev, cluster, dir, [owners["m00017"], owners["m00042"]]);
        }
    };

    let neither = (0..3).find(|node| !owners.contains(node)).unwrap();
    assert_eq!(
        psql(&cluster, neither, "postgres?options=-csearch_path%3Dm00017", PAYMENT).await?,
        "BEGIN\nINSERT 0 1\nUPDATE 1\nUPDATE 1\nCOMMIT\n"
    );
    assert_eq!(
        psql(&cluster, owners[1], "postgres?options=-csearch_path%3Dm00017", PAYMENT).await?,
        "BEGIN\nROLLBACK\nERROR:  23505\nERROR:  25P02\nERROR:  25P02\n"
    );
    for node in 0..3 {
        assert_eq!(psql(&cluster, node, "m00017", BOOKS).await?, "pay-9f2|7|1999\n7|t\n1|1999\n");
    }
    Ok(())
}
