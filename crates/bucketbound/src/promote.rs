//! `promote`: makes a backup or a standby a cluster that takes clients.
//!
//! Until then no node serves a backup, so one that is started there by mistake uses nothing up. A standby's nodes are running
//! already. The command only ends its windows, and they do the rest.

use std::time::Duration;

use anyhow::{Context, ensure};
use bucket::Bucket;
use host::Host;
use node::{Standing, Target};
use protocol::Timestamp;
use serde_json::json;
use values::Zone;

use crate::{
    adoption,
    location::{Location, visitor},
    progress,
};

const LOOK_EVERY: Duration = Duration::from_millis(100);
/// Until then some of the nodes still refuse clients.
const ALL_HEAR_WITHIN: Duration = Duration::from_secs(3);

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    location: Location,
    /// Promote a standby with what has been shipped. It lacks the primary's last commits, and the primary is not stopped
    #[arg(long, env = "BUCKETBOUND_FORCE")]
    force: bool,
    /// Print JSON
    #[arg(long, env = "BUCKETBOUND_JSON")]
    json: bool,
}

pub async fn run(Args { location, force, json }: Args) -> anyhow::Result<()> {
    let (host, place) = (Host::real(), location.place());
    let bucket = location.open(&host)?;
    let target = Target::new(&host, &bucket);
    let promote = async {
        let standing = location.reach(&host, &bucket, target.standing()).await??;
        standing.expect_backup()?;
        ensure!(
            force || standing != Standing::Standby,
            "it is a standby, which may lack its primary's last commits. Stop the primary's nodes if they run, and give --force"
        );
        // Every refusal comes first, since no backup can mend a target once it is promoted.
        adoption::adopt(&host, &location, &bucket).await?;
        anyhow::Ok(match target.windows().await?.filter(|_| force) {
            Some(windows) => (windows.close().await?.through, Standing::Standby),
            None => (target.promote().await?, standing),
        })
    };
    let (moment, was) = promote.await.with_context(|| format!("refusing {place}"))?;
    let is_serving = was == Standing::Standby && await_nodes(&host, &bucket, &target).await?;
    let moment = spell(moment);
    if json {
        println!(
            "{:#}",
            json!({"bucket": place, "moment": moment, "was_promoted": was == Standing::Promoted})
        );
    } else if was == Standing::Promoted {
        println!("{place} is a cluster already. It began as of {moment}.");
    } else if is_serving {
        println!("{place} is now a cluster, as of {moment}, and its nodes take clients.");
    } else if was == Standing::Standby {
        println!(
            "{place} is now a cluster, as of {moment}. Start nodes on it: they apply what has been shipped, and then take clients."
        );
    } else {
        println!("{place} is now a cluster, as of {moment}, and takes no more backups. Start nodes on it.");
    }
    Ok(())
}

pub fn spell(moment: Timestamp) -> String {
    Zone::UTC.spell_moment(moment.micros()).to_string()
}

/// Returns whether a standby's nodes have applied the last window, or false as soon as none answers.
async fn await_nodes(host: &Host, bucket: &Bucket, target: &Target) -> anyhow::Result<bool> {
    let (visitor, _bar) =
        (visitor(host, bucket).await?, progress::bar("Applying the last windows", "pos", 1));
    let troubles =
        async || Vec::from_iter(visitor.statuses(0).await.into_iter().filter_map(|it| Some(it.1?.trouble)));
    let none_answers = async {
        while !troubles().await.is_empty() {
            host.sleep(10 * LOOK_EVERY).await;
        }
    };
    tokio::select! {
        promoted = target.until_promoted(LOOK_EVERY) => promoted?,
        () = none_answers => return Ok(false),
    };
    let all_hear = async {
        while troubles().await.iter().any(Option::is_some) {
            host.sleep(LOOK_EVERY).await;
        }
    };
    host.timeout(ALL_HEAR_WITHIN, all_hear).await;
    Ok(true)
}
