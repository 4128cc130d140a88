//! `status`: what each node says about itself.

use std::time::Duration;

use anyhow::Context;
use host::Host;
use serde_json::json;

use crate::location::{Location, visitor};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    location: Location,
    /// How many of each node's databases to show, busiest first
    #[arg(long, env = "BUCKETBOUND_DATABASES", default_value_t = 3)]
    databases: usize,
    /// Print JSON
    #[arg(long, env = "BUCKETBOUND_JSON")]
    json: bool,
}

pub async fn run(args: Args) -> anyhow::Result<()> {
    let host = Host::real();
    let visitor = visitor(&host, &args.location.open_cluster(&host).await?).await?;
    let asking = visitor.statuses(args.databases);
    let nodes = host.timeout(Duration::from_secs(15), asking).await.context("the bucket does not answer")?;
    if args.json {
        let nodes: Vec<_> =
            nodes.iter().map(|(address, status)| json!({"address": address, "status": status})).collect();
        println!("{:#}", json!({"nodes": nodes}));
        return Ok(());
    }
    println!(
        "{:<22} {:<16} {:>9} {:>7} {:>8}  busiest",
        "node", "incarnation", "databases", "tx/s", "in doubt"
    );
    for (address, status) in nodes {
        let Some(node) = status else {
            println!("{address:<22} does not answer");
            continue;
        };
        let busiest =
            node.busiest.iter().map(|it| format!("{} ({:.0}/s)", it.database, it.transactions_per_second));
        let remark = node.trouble.unwrap_or_else(|| busiest.collect::<Vec<_>>().join(", "));
        let (incarnation, shards, load, in_doubt) =
            (node.incarnation, node.shards, node.transactions_per_second, node.in_doubt);
        println!("{address:<22} {incarnation:<16} {shards:>9} {load:>7} {in_doubt:>8}  {remark}");
    }
    Ok(())
}
