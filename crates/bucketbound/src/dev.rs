//! `dev`: a local cluster that runs until it is told to stop.

use std::{collections::BTreeMap, io::Write, path::PathBuf};

use anyhow::Context;
use futures::future::join_all;
use lab::{
    bucket::Capacity,
    cluster::{Cluster, Manifest, NodeOptions, Options, Storage},
};
use stores::Latency;

use crate::process::stop_signal;

#[derive(clap::Args)]
pub struct Args {
    /// How many nodes to start
    #[arg(long, env = "BUCKETBOUND_NODES", default_value_t = 3, value_parser = clap::value_parser!(u16).range(1..))]
    nodes: u16,
    /// Where the bucket, caches, logs and cluster.json go. The same directory serves the same data
    #[arg(long, env = "BUCKETBOUND_DIR", default_value = "data")]
    dir: PathBuf,
    /// The first node's SQL port. The others follow it
    #[arg(long, env = "BUCKETBOUND_PORT", default_value_t = 5544, value_parser = clap::value_parser!(u16).range(1..))]
    port: u16,
    /// How long each bucket request takes; 0 for no delay
    #[arg(long, env = "BUCKETBOUND_LATENCY", default_value = "20-80ms")]
    latency: Latency,
    #[command(flatten)]
    capacity: Capacity,
    /// More flags for every node, such as `-- --memory 1GiB`
    #[arg(last = true, value_name = "NODE_FLAGS")]
    node_flags: Vec<String>,
}

pub async fn run(args: Args) -> anyhow::Result<()> {
    let mut stop = std::pin::pin!(stop_signal()?);
    let cluster = tokio::select! {
        started = Cluster::start(args.options()?) => started?,
        () = &mut stop => return Ok(()),
    };
    let (program, variables) = (std::env::args().next().unwrap_or_default(), write_variables(&cluster)?);
    cluster.manifest().write(cluster.dir())?;
    let greeting = [
        format!("{} nodes are running, over a local bucket at {}.", args.nodes, args.latency),
        format!("  connect   psql -h 127.0.0.1 -p {} -U postgres", args.port),
        format!("  inspect   . {} && {program} status", variables.display()),
        format!("  details   {}, and the logs beside it", Manifest::path(cluster.dir()).display()),
        "  stop      Ctrl-C".into(),
    ];
    // The nodes die with us, so it must not matter whether anyone reads this.
    std::thread::spawn(move || writeln!(std::io::stdout(), "{}", greeting.join("\n")));

    tokio::select! {
        () = stop => {}
        () = report_exits(&cluster) => {}
    }
    cluster.stop().await;
    // Its pids will soon be other processes'.
    let _ = std::fs::remove_file(Manifest::path(cluster.dir()));
    Ok(())
}

impl Args {
    fn options(&self) -> anyhow::Result<Options> {
        let last_port = self.port.checked_add(self.nodes - 1).context("the ports would run past 65535")?;
        // Nodes would inherit these anyway. Naming them puts them in cluster.json, for restarts.
        let env: BTreeMap<_, _> = std::env::vars_os()
            .filter_map(|(name, value)| Some((name.into_string().ok()?, value.into_string().ok()?)))
            .filter(|(name, _)| name.starts_with("BUCKETBOUND_"))
            .collect();
        let node = NodeOptions { args: self.node_flags.clone(), env, ..NodeOptions::default() };
        Ok(Options {
            binary: std::env::current_exe()?,
            dir: self.dir.clone(),
            storage: Storage::Local { latency: self.latency, capacity: self.capacity },
            nodes: (self.port..=last_port)
                .map(|port| NodeOptions { sql_port: Some(port), ..node.clone() })
                .collect(),
        })
    }
}

/// For a shell to read, so that `status`, `export` and `node` find this cluster.
fn write_variables(cluster: &Cluster) -> anyhow::Result<PathBuf> {
    let variables =
        cluster.variables("operator").into_iter().chain([("BUCKETBOUND_BUCKET".into(), cluster.location())]);
    let script: String = variables.map(|(name, value)| format!("export {name}={value}\n")).collect();
    let path = cluster.dir().join("env.sh");
    std::fs::write(&path, script).with_context(|| format!("cannot write {}", path.display()))?;
    Ok(path)
}

/// Never returns: with every node dead, a script may still start others on the same bucket.
async fn report_exits(cluster: &Cluster) {
    let nodes = cluster.nodes();
    let processes = nodes.iter().map(|node| &***node).chain(cluster.bucket_process());
    join_all(processes.map(async |process| {
        let status = process.exited().await;
        let log = process.launch.log.display();
        tracing::warn!(pid = process.pid(), %status, %log, "a process ended, and will not be restarted");
    }))
    .await;
    std::future::pending().await
}
