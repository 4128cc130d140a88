//! `promote`: makes a backup or a standby a cluster that takes clients.
//!
//! Until then no node serves a backup, so one that is started there by mistake uses nothing up. A standby's nodes are running
//! already. The command only ends its windows, after fencing the primary if it is told to, and they do the rest.

use std::time::Duration;

use anyhow::{Context, ensure};
use bucket::Bucket;
use futures::future::OptionFuture;
use host::Host;
use node::{Backup, BackupError, Handover, ReadBack, Shipper, Standing, Succession, Target, Windows};
use pages::Scrutiny;
use protocol::{
    Timestamp,
    lacks::{self, Lack},
    pairing::{Pairing, Verdict},
};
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
/// How long a promotion by force waits for the primary's bucket, before and after it has promoted.
const FIND_PATIENCE: Duration = Duration::from_secs(4);
const FENCE_PATIENCE: Duration = Duration::from_secs(15);

#[derive(clap::Args)]
#[command(mut_args = about_the_primary)]
pub struct Args {
    #[command(flatten)]
    location: Location,
    /// Stop the standby's primary, which is here, from taking writes, and promote with all that it has acknowledged
    #[arg(long, env = "BUCKETBOUND_FENCE", value_name = "s3://NAME/PREFIX", conflicts_with = "force")]
    fence: Option<String>,
    /// Promote a standby with what has been shipped, which lacks the primary's last commits. The primary is fenced once it can be reached
    #[arg(long, env = "BUCKETBOUND_FORCE")]
    force: bool,
    /// Do not read every page of the standby before the fence. If one is damaged, the fence then gives up its only sound copy
    #[arg(long, env = "BUCKETBOUND_SKIP_READ_BACK", requires = "fence")]
    skip_read_back: bool,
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

pub async fn run(
    Args { location, fence, force, skip_read_back, json, elsewhere }: Args,
) -> anyhow::Result<()> {
    let (host, place) = (&Host::real(), location.place());
    let bucket = &location.open(host)?;
    let target = &Target::new(host, bucket);
    let primary = fence.map(|primary| location.beside(&primary, elsewhere.clone()));
    let check = async {
        let standing = location.reach(host, bucket, target.standing()).await??;
        standing.expect_backup()?;
        ensure!(
            force || primary.is_some() || standing != Standing::Standby,
            "it is a standby, which may lack its primary's last commits. Give --fence with the primary's bucket, which loses \
             nothing, or --force if that is out of reach"
        );
        let fence = match &primary {
            Some(primary) => Some(Fence::prepare(host, bucket, place, primary).await?),
            None => None,
        };
        // Every refusal comes first, since no backup can mend a target once it is promoted. Running nodes have made these checks.
        if !matches!(fence, Some(Fence::First(_))) {
            adoption::adopt(host, &location, bucket).await?;
        }
        let is_forced = force && fence.is_none();
        let found = if is_forced { find_primary(host, &location, bucket, elsewhere).await? } else { None };
        anyhow::Ok((standing, fence, found, target.is_drill().await? == Some(false)))
    };
    let (standing, fence, found, has_primary) = check.await.with_context(|| format!("refusing {place}"))?;
    let (moment, is_whole) = match (fence, target.windows().await?.filter(|_| force)) {
        (Some(fence), _) => fence.run(host, bucket, place, !skip_read_back).await?,
        (None, Some(windows)) => (windows.close(None).await?.through, false),
        (None, None) => (target.promote().await.with_context(|| format!("refusing {place}"))?, false),
    };
    let fence_found = async {
        let Some(source) = &found else { return Ok(()) };
        let succession = Succession { host, source, target, place };
        anyhow::Ok(host.timeout(FENCE_PATIENCE, succession.conclude(moment)).await.transpose().map(drop)?)
    };
    let serve = async { Ok(standing == Standing::Standby && await_nodes(host, bucket, target).await?) };
    let ((), is_serving) = tokio::try_join!(fence_found, serve)?;
    let old = OldPrimary::read(host, bucket).await?;
    let fenced =
        primary.as_ref().map(Location::place).or(old.iter().find(|it| it.is_fenced).map(|it| &*it.place));
    let (moment, was_promoted) = (spell(moment), standing == Standing::Promoted);
    let lacks = if was_promoted { Vec::new() } else { lacking(bucket).await };
    if json {
        let lost_nothing = is_whole && lacks.is_empty();
        println!(
            "{:#}",
            json!({"bucket": place, "moment": moment, "was_promoted": was_promoted, "fenced": fenced.is_some(), "lost_nothing": lost_nothing, "lacks": lacks})
        );
        return Ok(());
    } else if was_promoted {
        println!("{place} is a cluster already. It began as of {moment}.");
    } else if is_serving {
        println!("{place} is now a cluster, as of {moment}, and its nodes take clients.");
    } else if standing == Standing::Standby {
        println!(
            "{place} is now a cluster, as of {moment}. Start nodes on it: they apply what has been shipped, and then take clients."
        );
    } else {
        println!("{place} is now a cluster, as of {moment}, and takes no more backups. Start nodes on it.");
    }
    if !lacks.is_empty() {
        println!("It lacks these databases, which were damaged or on their way: {}.", lacks.join(", "));
    }
    match (fenced, old.as_ref().and_then(OldPrimary::warning)) {
        (Some(primary), _) if is_whole && lacks.is_empty() => {
            println!("{primary} has been fenced, and nothing was lost.")
        }
        (Some(primary), _) if is_whole => {
            println!("{primary} has been fenced, and no other database has lost a commit.")
        }
        (Some(primary), _) if force => {
            println!("{primary} has been fenced. What it committed after that moment is lost.")
        }
        (Some(primary), _) => println!(
            "{primary} has been fenced. The promotion came earlier, and if that was by force, its last commits were lost."
        ),
        (None, Some(warning)) => println!("{warning}"),
        (None, None) if has_primary => println!(
            "Its primary is NOT FENCED, and may take writes until `ship`, or `promote --fence`, can reach both buckets."
        ),
        (None, None) => {}
    }
    Ok(())
}

/// For a promotion by force. Returns the primary's bucket if that answers, once no other standby is about to be promoted.
async fn find_primary(
    host: &Host,
    location: &Location,
    bucket: &Bucket,
    elsewhere: Elsewhere,
) -> anyhow::Result<Option<Bucket>> {
    let (target, place) = (&Target::new(host, bucket), location.place());
    // Damage here must not keep the standby out, just when it is needed.
    let pairing =
        Pairing::of_standby(bucket).await.unwrap_or_default().filter(|it| it.standby.place == place);
    let Some(pairing) = pairing else { return Ok(None) };
    let is_standby = target.promoted_as_of().await?.is_none();
    if is_standby && target.is_drill().await? != Some(false) {
        return Ok(None);
    }
    let find = async {
        let source = node::knock(host, location.store_at(&pairing.primary, elsewhere).ok()?).await.ok()?;
        let succession = Succession { host, source: &source, target, place };
        let paired = location.store_at(&pairing.standby, Elsewhere::default()).ok()?;
        if !succession.is_the_original().await? || node::is_a_copy(host, bucket, paired).await {
            eprintln!(
                "This is a copy of a standby's bucket, so it fences nobody. To fence {} all the same, run `promote --fence`.",
                pairing.primary.place
            );
            return None;
        }
        match if is_standby { succession.expect_to_succeed().await } else { Ok(()) } {
            Err(beaten @ BackupError::Beaten(_)) => Some(Err(beaten)),
            fit => fit.ok().map(|()| Ok(source)),
        }
    };
    let mut found = host.timeout(FIND_PATIENCE, find).await.flatten().transpose()?;
    if let Some(source) = found.as_ref().filter(|_| is_standby) {
        match (Succession { host, source, target, place }).take_turn(FIND_PATIENCE).await {
            Err(beaten @ BackupError::Beaten(_)) => return Err(beaten.into()),
            taken => found = found.filter(|_| matches!(taken, Ok(true))),
        }
    }
    if let (None, Ok(Some(Verdict::Beaten(by)))) = (&found, Verdict::of(bucket).await) {
        return Err(BackupError::Beaten(by).into());
    }
    Ok(found)
}

enum Fence {
    /// The standby has been promoted as of this moment, so only the primary's bucket is needed.
    Afterwards(Bucket, Timestamp),
    First(Box<Shipper>),
}

impl Fence {
    /// It writes nothing.
    async fn prepare(host: &Host, bucket: &Bucket, place: &str, primary: &Location) -> anyhow::Result<Self> {
        let (target, (from, identity)) =
            (Target::new(host, bucket), route::open_source(host, primary).await?);
        target.expect_to_replace(identity).await?;
        if let Some(moment) = target.promoted_as_of().await? {
            return Ok(Self::Afterwards(from, moment));
        }
        Succession { host, source: &from, target: &target, place }.expect_no_rival().await?;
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
        Ok(Self::First(Box::new(Shipper::new(backup))))
    }

    /// As [`Handover::run`].
    async fn run(
        self,
        host: &Host,
        bucket: &Bucket,
        place: &str,
        reads_back: bool,
    ) -> anyhow::Result<(Timestamp, bool)> {
        let target = &Target::new(host, bucket);
        match &self {
            &Self::Afterwards(ref source, moment) => {
                Succession { host, source, target, place }.fence(moment).await?;
                Ok((moment, false))
            }
            Self::First(shipper) => {
                let _bar = progress::bar("Checking the standby, and fencing the primary", "pos", 1);
                let owners = if reads_back { route::running_source(host, bucket).await.ok() } else { None };
                let without_owners = if reads_back { ReadBack::Directories } else { ReadBack::Nothing };
                let read_back = owners.as_ref().map_or(without_owners, ReadBack::AndOwners);
                let handed_over = Handover { shipper, place, read_back }.run().await;
                handed_over
                    .context("the standby has not been promoted. `status` says whether the primary is fenced")
            }
        }
    }
}

/// What a standby knows of its primary, once it or a rival has been promoted.
#[derive(serde::Serialize)]
pub struct OldPrimary {
    place: String,
    is_fenced: bool,
    /// The other standby that has taken its place, if one has.
    successor: Option<String>,
}

impl OldPrimary {
    pub async fn read(host: &Host, bucket: &Bucket) -> anyhow::Result<Option<Self>> {
        let Ok(Some(Pairing { primary, .. })) = Pairing::of_standby(bucket).await else { return Ok(None) };
        let (is_fenced, successor) = match Verdict::of(bucket).await {
            Ok(Some(Verdict::Fenced)) => (true, None),
            Ok(Some(Verdict::Beaten(by))) => (false, Some(by)),
            _ if Target::new(host, bucket).has_replaced_source().await? => (false, None),
            _ => return Ok(None),
        };
        Ok(Some(Self { place: primary.place, is_fenced, successor }))
    }

    pub fn warning(&self) -> Option<String> {
        let Self { place, is_fenced, successor } = self;
        (!is_fenced).then(|| match successor {
            Some(other) => format!("The standby at {other} has taken the place of {place}, so this one is of no more use."),
            None => format!(
                "The old primary at {place} is NOT FENCED, and may be taking writes that will be lost. Keep clients away from it. \
                 It is fenced as soon as `ship`, or a node of either cluster, can reach both buckets."
            ),
        })
    }
}

/// The databases that a standby cannot serve.
pub async fn lacking(bucket: &Bucket) -> Vec<String> {
    lacks::names(&Lack::all(bucket).await).iter().map(ToString::to_string).collect()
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
    let stuck = async {
        Ok::<_, BackupError>(
            OptionFuture::from(target.windows().await?.as_ref().map(Windows::until_stuck)).await,
        )
    };
    tokio::select! {
        promoted = target.until_promoted(LOOK_EVERY) => promoted?,
        Ok(Some(damage)) = stuck => return Err(damage).context("the promotion cannot end until that object is restored"),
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
