//! `promote`: makes a backup or a standby a cluster that takes clients.
//!
//! Until then no node serves a backup, so one that is started there by mistake uses nothing up. A standby's nodes are running
//! already. The command only ends its windows, after fencing the primary if it is told to, and they do the rest.

use std::time::Duration;

use anyhow::{Context, ensure};
use bucket::Bucket;
use host::Host;
use node::{Backup, Shipper, Standing, Target};
use pages::Scrutiny;
use protocol::Timestamp;
use serde_json::json;
use values::Zone;

use crate::{
    adoption,
    aws::Elsewhere,
    location::{Location, visitor},
    progress, route,
};

const LOOK_EVERY: Duration = Duration::from_millis(100);
/// Until then some of the nodes still refuse clients.
const ALL_HEAR_WITHIN: Duration = Duration::from_secs(3);

#[derive(clap::Args)]
#[command(mut_args = about_the_primary)]
pub struct Args {
    #[command(flatten)]
    location: Location,
    /// Stop the standby's primary, which is here, from taking writes, and promote with all that it has acknowledged
    #[arg(long, env = "BUCKETBOUND_FENCE", value_name = "s3://NAME/PREFIX", conflicts_with = "force")]
    fence: Option<String>,
    /// Promote a standby with what has been shipped, which lacks the primary's last commits. `ship` fences the primary once it can
    #[arg(long, env = "BUCKETBOUND_FORCE")]
    force: bool,
    /// Print JSON
    #[arg(long, env = "BUCKETBOUND_JSON")]
    json: bool,
    #[command(flatten)]
    elsewhere: Elsewhere,
}

/// Here the second bucket is the primary's, so `--to-region` is `--fence-region`, and so on.
fn about_the_primary(arg: clap::Arg) -> clap::Arg {
    let Some(name) = arg.get_long().and_then(|it| it.strip_prefix("to-")) else { return arg };
    let (long, help) = (format!("fence-{name}"), arg.get_help().map(ToString::to_string).unwrap_or_default());
    let variable = format!("BUCKETBOUND_{}", long.replace('-', "_").to_uppercase());
    arg.long(&*long.leak())
        .env(&*variable.leak())
        .help(help.replace("target", "primary").replace("source", "standby"))
        .help_heading("A primary elsewhere")
}

pub async fn run(Args { location, fence, force, json, elsewhere }: Args) -> anyhow::Result<()> {
    let (host, place) = (Host::real(), location.place());
    let bucket = location.open(&host)?;
    let target = Target::new(&host, &bucket);
    let primary = fence.map(|primary| location.beside(&primary, elsewhere));
    let check = async {
        let standing = location.reach(&host, &bucket, target.standing()).await??;
        standing.expect_backup()?;
        ensure!(
            force || primary.is_some() || standing != Standing::Standby,
            "it is a standby, which may lack its primary's last commits. Give --fence with the primary's bucket, which loses \
             nothing, or --force if that is out of reach"
        );
        let fence = match &primary {
            Some(primary) => Some(Fence::prepare(&host, &bucket, primary).await?),
            None => None,
        };
        // Every refusal comes first, since no backup can mend a target once it is promoted. Running nodes have made these checks.
        if !matches!(fence, Some(Fence::First(_))) {
            adoption::adopt(&host, &location, &bucket).await?;
        }
        anyhow::Ok((standing, fence, target.is_drill().await? == Some(false)))
    };
    let (standing, fence, has_primary) = check.await.with_context(|| format!("refusing {place}"))?;
    let (moment, was, is_whole) = match (fence, target.windows().await?.filter(|_| force)) {
        (Some(fence), _) => fence.run(&host).await.map(|(moment, is_whole)| (moment, standing, is_whole))?,
        (None, Some(windows)) => (windows.close(None).await?.through, Standing::Standby, false),
        (None, None) => {
            (target.promote().await.with_context(|| format!("refusing {place}"))?, standing, false)
        }
    };
    let is_serving = was == Standing::Standby && await_nodes(&host, &bucket, &target).await?;
    let (moment, was_promoted, is_fenced) = (spell(moment), was == Standing::Promoted, primary.is_some());
    if json {
        println!(
            "{:#}",
            json!({"bucket": place, "moment": moment, "was_promoted": was_promoted, "fenced": is_fenced, "lost_nothing": is_whole})
        );
        return Ok(());
    } else if was_promoted {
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
    match primary.as_ref().map(Location::place) {
        Some(primary) if is_whole => println!("{primary} has been fenced, and nothing was lost."),
        Some(primary) => println!(
            "{primary} has been fenced. The promotion came earlier, and if that was by force, its last commits were lost."
        ),
        None if has_primary => {
            println!(
                "Its primary may take writes until `ship`, or `promote --fence`, can reach both buckets."
            )
        }
        None => {}
    }
    Ok(())
}

enum Fence {
    /// The standby has been promoted as of this moment, so only the primary's bucket is needed.
    Afterwards(Bucket, Timestamp),
    First(Box<Shipper>),
}

impl Fence {
    /// It writes nothing.
    async fn prepare(host: &Host, bucket: &Bucket, primary: &Location) -> anyhow::Result<Self> {
        let (target, (from, identity)) =
            (Target::new(host, bucket), route::open_source(host, primary).await?);
        target.expect_to_replace(identity).await?;
        if let Some(moment) = target.promoted_as_of().await? {
            return Ok(Self::Afterwards(from, moment));
        }
        let beats = host.timeout(protocol::LEASE_TERM, node::until_heartbeat(host, bucket));
        let (source, beats) = tokio::join!(route::running_source(host, &from), beats);
        let source =
            source.context("the last commits need one node of the primary, which may run anywhere")?;
        ensure!(
            beats.is_some(),
            "none of its nodes is running, so nothing could take the primary's place: start them first"
        );
        let backup =
            Backup { host: host.clone(), source, target, concurrency: 1, scrutiny: Scrutiny::EveryByte };
        Ok(Self::First(Box::new(Shipper { backup, part_bytes: Shipper::PART_BYTES })))
    }

    /// As [`Shipper::hand_over`].
    async fn run(self, host: &Host) -> anyhow::Result<(Timestamp, bool)> {
        match self {
            Self::Afterwards(primary, moment) => {
                protocol::retirement::retire(host, &primary, moment).await;
                Ok((moment, false))
            }
            Self::First(shipper) => {
                let _bar = progress::bar("Catching up, and fencing the primary", "pos", 1);
                shipper
                    .hand_over()
                    .await
                    .context("the standby has not been promoted. `status` says whether the primary is fenced")
            }
        }
    }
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
