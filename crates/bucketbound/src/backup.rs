//! `backup`: one moment of a running cluster, copied to another bucket. [`node::Backup`] says how.

use anyhow::{Context, ensure};
use bucket::{Class, FORMAT_KEY, envelope};
use host::Host;
use node::{Backup, BackupError, BackupReport, ClusterKey, Source, Target};
use pages::Scrutiny;
use serde_json::json;
use values::Zone;

use crate::{
    apart,
    aws::Elsewhere,
    identity::Identity,
    location::{Location, visitor},
    progress,
};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    location: Location,
    /// Where to copy it: an empty place, or one that holds an earlier backup of the same cluster
    #[arg(long, env = "BUCKETBOUND_TO", value_name = "s3://NAME/PREFIX")]
    to: String,
    /// How many databases to copy at once. Fewer take less of the bucket and the nodes
    #[arg(long, env = "BUCKETBOUND_CONCURRENCY", default_value_t = 64, value_name = "N",
        value_parser = clap::value_parser!(u16).range(1..))]
    concurrency: u16,
    /// Check only that the target's objects are there and whole in length. By default every byte of them is read back
    #[arg(long, env = "BUCKETBOUND_SHALLOW")]
    shallow: bool,
    /// Print JSON
    #[arg(long, env = "BUCKETBOUND_JSON")]
    json: bool,
    #[command(flatten)]
    elsewhere: Elsewhere,
}

pub async fn run(args: Args) -> anyhow::Result<()> {
    let Args { location, to, concurrency, shallow, json, elsewhere } = args;
    let host = Host::real();
    let from = location.open_cluster(&host).await?.for_class(Class::Bulk);
    let visitor = visitor(&host, &from).await?;
    // For a copy of a bucket, the original's nodes would say what the original holds.
    visitor.serving().await.ok_or(BackupError::NoNodes)?;
    let source = Source::new(&host, &from, visitor);
    let identity = Identity::number(&location, &from, &ClusterKey::read(&from).await?).await;
    let there = location.beside(&to, elsewhere);
    let open = async {
        apart::expect(&host, &from, &location, &there).await?;
        open_target(&host, &there, identity).await
    };
    let target = open.await.with_context(|| format!("refusing {to}"))?;

    let (bar, began) = (progress::bar("Copying databases", "pos", 0), host.now());
    let scrutiny = if shallow { Scrutiny::Length } else { Scrutiny::EveryByte };
    let backup = Backup { host: host.clone(), source, target, concurrency: concurrency.into(), scrutiny };
    let advance = |done, total| {
        bar.set_length(total);
        bar.set_position(done);
    };
    let BackupReport { moment, names, changed, bytes, mended, damaged } = backup.run(advance).await?;
    bar.finish_and_clear();

    let (moment, seconds) = (Zone::UTC.spell_moment(moment.micros()), (host.now() - began).as_secs_f64());
    if json {
        let report = json!({"to": to, "moment": moment, "names": names, "changed": changed, "bytes": bytes, "seconds": seconds});
        println!("{report:#}");
    } else {
        println!("{to} now holds the cluster as of {moment}.");
        println!(
            "Databases that had changed: {changed} of {names}. Uploaded {bytes} bytes in {seconds:.1} s."
        );
    }
    for (name, damage) in mended {
        eprintln!("{name} was damaged in the target, and has been copied again: {damage}");
    }
    for (name, damage) in &damaged.kept {
        eprintln!(
            "{name} is damaged, and the target holds its last good copy, which is up to date: {damage}"
        );
    }
    let left_out = damaged.left_out;
    left_out.iter().for_each(|(name, damage)| eprintln!("{name} is left out: {damage}"));
    ensure!(
        left_out.is_empty(),
        "the backup is incomplete. Damaged databases that it lacks: {}",
        left_out.len()
    );
    ensure!(
        damaged.kept.is_empty(),
        "the backup is complete, but the source has damaged databases: {}",
        damaged.kept.len()
    );
    Ok(())
}

/// It gets a key of its own, so nodes that serve it cannot pass for the source's.
async fn open_target(host: &Host, location: &Location, source: u64) -> anyhow::Result<Target> {
    let bucket = location.open(host)?.for_class(Class::Bulk);
    location.reach(host, &bucket, bucket.get(FORMAT_KEY)).await?;
    let target = Target::new(host, &bucket);
    // The probe writes, so a wrong place is refused first.
    target.is_reserved(source).await?;
    location.probe(host, &bucket).await?;
    target.reserve(source).await?;
    if bucket.get(FORMAT_KEY).await.is_some_and(|found| !envelope::is_intact(&found)) {
        eprintln!("The target's {FORMAT_KEY} was damaged, and is stored again.");
        bucket.delete(vec![FORMAT_KEY.into()]).await;
    }
    bucket.raise_format(bucket::format::active()).await.map_err(anyhow::Error::msg)?;
    if let Err(damage) = ClusterKey::adopt(&bucket).await {
        eprintln!("The target gets a new key, since no node has used this one: {damage}");
        bucket.delete(vec![ClusterKey::OBJECT.into()]).await;
        ClusterKey::adopt(&bucket).await?;
    }
    Ok(target)
}
