//! `dev` as a script sees it: `cluster.json`, signals, and no process left behind.

use std::{path::Path, process::Stdio, time::Duration};

use lab::cluster::{Manifest, Port, Usage};
use tokio::{
    net::TcpStream,
    process::{Child, Command},
    time::{sleep, timeout},
};

async fn eventually(what: &str, mut holds: impl AsyncFnMut() -> bool) {
    let wait = async {
        while !holds().await {
            sleep(Duration::from_millis(20)).await;
        }
    };
    timeout(Duration::from_secs(60), wait).await.unwrap_or_else(|_| panic!("never saw that {what}"));
}

fn dev(dir: &Path, port: u16) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_bucketbound"));
    command.args(["dev", "--nodes", "1", "--port", &port.to_string(), "--dir"]).arg(dir);
    command.stdout(Stdio::null()).kill_on_drop(true);
    command
}

async fn start(dir: &Path) -> (Child, Manifest) {
    // The reservation is dropped at once, for `dev` to make again.
    let port = Port::any().unwrap().number();
    let dev = dev(dir, port).spawn().unwrap();
    eventually("cluster.json was written", async || Manifest::path(dir).exists()).await;
    let manifest = Manifest::read(dir).unwrap();
    assert_eq!(manifest.nodes[0].sql.port(), port);
    TcpStream::connect(manifest.nodes[0].sql).await.expect("the node accepts connections");
    (dev, manifest)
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
async fn a_script_can_replace_a_node_and_stop_the_rest() {
    let dir = tempfile::tempdir().unwrap();
    let (mut first, Manifest { bucket, nodes }) = start(dir.path()).await;
    let second = dev(dir.path(), 1).output().await.unwrap();
    assert!(String::from_utf8_lossy(&second.stderr).contains("another cluster is running"));

    let mut status = Command::new("sh");
    status.args(["-c", ". ./env.sh && $0 status", env!("CARGO_BIN_EXE_bucketbound")]).current_dir(dir.path());
    assert!(status.output().await.unwrap().status.success());

    let node = &nodes[0];
    assert!(!is_gone(node.pid));
    signal("KILL", node.pid).await;
    eventually("the node died", async || TcpStream::connect(node.sql).await.is_err()).await;
    let mut again = Command::new(&node.argv[0]);
    let _again = again.args(&node.argv[1..]).env_clear().envs(&node.env).kill_on_drop(true).spawn().unwrap();
    eventually("its replacement listens", async || TcpStream::connect(node.sql).await.is_ok()).await;

    signal("TERM", first.id().unwrap()).await;
    assert!(first.wait().await.unwrap().success());
    assert!(is_gone(bucket.pid.unwrap()));
}

#[tokio::test]
async fn not_even_a_paused_child_outlives_a_killed_parent() {
    let dir = tempfile::tempdir().unwrap();
    let (mut dev, Manifest { bucket, nodes }) = start(dir.path()).await;
    signal("STOP", nodes[0].pid).await;
    dev.kill().await.unwrap();
    eventually("all ended", async || is_gone(nodes[0].pid) && is_gone(bucket.pid.unwrap())).await;
}
