//! `upgrade`: which format a cluster is in, which its nodes can read, and raising it.

use std::time::Duration;

use anyhow::{Context, bail};
use bucket::{Bucket, format};
use futures::future::join_all;
use host::{Host, TICK};
use node::{ClusterKey, Target};
use protocol::{
    keys,
    upgrade::{self, Unsealed},
};
use serde_json::json;

use crate::{identity::Identity, location::Location};

/// For the nodes to seal one that they have given up, and as long again for the bucket.
const PATIENCE: Duration = Duration::from_secs(30);

/// This command reads only the bucket, so it cannot ask the databases itself.
const TABLES_WITHOUT_OWNER: &str = "A table that got row security under 0.2.0 refuses every role with CREATE until ALTER TABLE ... OWNER TO \
    names its owner. To list those tables, run:\n  \
    bucketbound query --databases '*' 'SELECT unnest(bucketbound_tables_without_owner())'";

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    location: Location,
    /// Raise the cluster to this build's format, if every node can read it. Older builds cannot come back after that
    #[arg(long)]
    finish: bool,
    /// Print JSON
    #[arg(long, env = "BUCKETBOUND_JSON")]
    json: bool,
}

pub async fn run(args: Args) -> anyhow::Result<()> {
    let host = Host::real();
    let bucket = args.location.open_cluster(&host).await?;
    let work = async {
        if active(&bucket).await? < format::newest() {
            eprintln!("{TABLES_WITHOUT_OWNER}\n");
        }
        if args.finish {
            finish(&host, &bucket).await?;
            complete(&args.location, &bucket).await?;
        }
        let (active, mut nodes) = (active(&bucket).await?, upgrade::unsealed(&bucket).await);
        nodes.sort_by(|one, other| one.address.cmp(&other.address));
        if args.json {
            show_json(active, &nodes)
        } else {
            show(active, &nodes)
        }
        Ok(())
    };
    host.timeout(2 * PATIENCE, work).await.context("the bucket does not answer in time, so run this again")?
}

/// Stores what a cluster that had begun in this format would have. Nodes would too, but only in time.
async fn complete(location: &Location, bucket: &Bucket) -> anyhow::Result<()> {
    let mend = async |folder: String| pages::mend_pins(bucket, &keys::pins_beside(&folder)).await;
    join_all(keys::group_folders().map(mend)).await;
    Identity::keep(location, bucket, &ClusterKey::read(bucket).await?).await;
    Ok(())
}

async fn active(bucket: &Bucket) -> anyhow::Result<u8> {
    bucket.follow_format().await.map_err(anyhow::Error::msg)
}

async fn finish(host: &Host, bucket: &Bucket) -> anyhow::Result<()> {
    // The next backup would be in its source's format, and that build could not read this one.
    Target::new(host, bucket).standing().await?.expect_cluster().context("the format stays as it is")?;
    let (active, newest, deadline) = (active(bucket).await?, format::newest(), host.now() + PATIENCE);
    if active == newest {
        return Ok(());
    } else if active < format::OLDEST_WRITTEN {
        bail!("the cluster stays in format {active}. {}", next_step(active, &[]));
    }
    loop {
        let older = upgrade::finish(bucket, newest).await.map_err(anyhow::Error::msg)?;
        if older.is_empty() {
            return Ok(());
        } else if older.iter().any(|node| !node.is_gone) || host.now() > deadline {
            bail!("the cluster stays in format {active}. {}", next_step(active, &older));
        }
        host.sleep(2 * TICK).await;
    }
}

fn next_step(active: u8, nodes: &[Unsealed]) -> String {
    let newest = format::newest();
    let older = Vec::from_iter(nodes.iter().filter(|node| !node.reads(newest)));
    let running = Vec::from_iter(older.iter().filter(|node| !node.is_gone).map(|node| &*node.address));
    if active == newest {
        "There is nothing more for this build to do.".into()
    } else if active < format::OLDEST_WRITTEN {
        "Stop every node, and start them on this build, which converts the bucket. Or, from format 12, first finish an upgrade to release 0.2.0.".into()
    } else if !running.is_empty() {
        format!(
            "These nodes cannot read format {newest}, so restart them on this build: {}.",
            running.join(", ")
        )
    } else if !older.is_empty() {
        "A node of an older build has stopped, but its log is not sealed. Any running node does that.".into()
    } else {
        format!(
            "Every node can read format {newest}. Older builds can come back until you run `upgrade --finish`."
        )
    }
}

fn show(active: u8, nodes: &[Unsealed]) {
    println!("The cluster is in format {active}. This build reads up to {}.\n", format::newest());
    println!("{:<22} {:<16} {:>6} {:>11}", "node", "incarnation", "writes", "reads up to");
    for Unsealed { incarnation, address, formats, is_gone } in nodes {
        let formats = formats.map_or("unknown".into(), |(writes, reads)| format!("{writes:>6} {reads:>11}"));
        println!("{address:<22} {incarnation} {formats}{}", if *is_gone { "  stopped" } else { "" });
    }
    println!("\n{}", next_step(active, nodes));
}

fn show_json(active: u8, nodes: &[Unsealed]) {
    let entry = |node: &Unsealed| {
        let (writes, reads) = node.formats.unzip();
        json!({
            "address": node.address, "incarnation": node.incarnation.to_string(),
            "writes": writes, "reads": reads, "stopped": node.is_gone,
        })
    };
    let nodes = Vec::from_iter(nodes.iter().map(entry));
    println!("{:#}", json!({"format": active, "newest": format::newest(), "nodes": nodes}));
}
