//! `backup`: one moment of a running cluster, copied to another bucket. [`node::Backup`] says how.

use anyhow::ensure;
use host::Host;
use node::{Backup, BackupReport};
use pages::Scrutiny;
use serde_json::json;
use values::Zone;

use crate::{progress, route::Route};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    route: Route,
    /// Check only that the target's objects are there and whole in length. By default every byte of them is read back
    #[arg(long, env = "BUCKETBOUND_SHALLOW")]
    shallow: bool,
    /// Print JSON
    #[arg(long, env = "BUCKETBOUND_JSON")]
    json: bool,
}

pub async fn run(Args { route, shallow, json }: Args) -> anyhow::Result<()> {
    let (host, to) = (Host::real(), &route.to);
    let scrutiny = if shallow { Scrutiny::Length } else { Scrutiny::EveryByte };
    let backup = Backup { scrutiny, ..route.open(&host, &route.ends(&host).await?, None).await? };

    let (bar, began) = (progress::bar("Copying databases", "pos", 0), host.now());
    let BackupReport { moment, names, changed, bytes, mended, damaged } =
        backup.run(progress::counting(&bar)).await?;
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
