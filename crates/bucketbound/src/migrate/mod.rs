//! `migrate`: applies a folder of SQL files to every matching database, each file exactly once.
//!
//! It is an ordinary client, and keeps nothing of its own. Each database has a [ledger] of the files that
//! it has had, and a file commits together with its line there, or not at all. So a run that was killed
//! leaves nothing to clean up, and two runs need no lock.
//!
//! | Module | Does |
//! |---|---|
//! | `folder` | Reads the files, and refuses those that could not be atomic or would leave their database |
//! | `script`, `marker` | Leave out what undoes a file that was written for another tool |
//! | `ledger` | Has the SQL that makes a file count once, and says where a database stands |
//! | `schema` | Finds schemas that were altered by hand |
//! | `fleet` | Visits the databases, many at a time |
//! | `report` | Says how it all ended |

mod fleet;
mod folder;
mod ledger;
mod marker;
mod report;
mod schema;
mod script;

use std::{num::NonZeroUsize, path::PathBuf, sync::Arc};

use anyhow::{Result, ensure};

pub use self::report::OnlyBehind;
use self::{
    fleet::{Fleet, Visit},
    report::Report,
};
use crate::{client, process::stop_signal};

/// Databases may be created for ever, so we go back for new ones only so often.
const MOST_ROUNDS: usize = 5;

#[derive(clap::Args)]
#[command(
    after_help = "Exits with 0 if every database is current, with 3 if some are behind and nothing else \
                        is wrong, and otherwise with 1. Run it again to resume."
)]
// Reading every schema is more work for the nodes than a usual migration, so --status takes fewer at once.
#[command(mut_arg("concurrency", |arg| arg.default_value_if("status", "true", "64")))]
pub struct Args {
    /// The files, named like 0001_currency.sql. They are applied in the order of their numbers
    #[arg(env = "BUCKETBOUND_MIGRATIONS")]
    dir: PathBuf,
    #[command(flatten)]
    client: client::Args,
    /// Say which files would be applied where, and change nothing
    #[arg(long, env = "BUCKETBOUND_DRY_RUN")]
    dry_run: bool,
    /// Migrate only the first N databases that lack a file, and stop
    #[arg(long, env = "BUCKETBOUND_CANARY", value_name = "N")]
    canary: Option<NonZeroUsize>,
    /// Say who is behind, failed or drifted, and change nothing. Only this looks for schemas altered by hand
    #[arg(long, env = "BUCKETBOUND_STATUS", conflicts_with_all = ["dry_run", "canary"])]
    status: bool,
    /// Count a file that was edited after it was applied as applied, without running it again
    #[arg(long, env = "BUCKETBOUND_ACCEPT_CHANGED", conflicts_with_all = ["dry_run", "status", "canary"])]
    accept_changed: bool,
    /// Apply every file to a database that has no ledger, even if a merchant has dropped that or made the tables
    #[arg(long, env = "BUCKETBOUND_ACCEPT_UNRECORDED")]
    accept_unrecorded: bool,
    /// Print JSON
    #[arg(long, env = "BUCKETBOUND_JSON")]
    json: bool,
}

pub async fn run(args: Args) -> Result<()> {
    let files = folder::read(&args.dir)?;
    let server = args.client.cluster.connect("migrate").await?;
    let fleet = Fleet::new(server, files, args.client.concurrency.get(), args.accept_unrecorded);

    // Whatever is in flight at a signal commits whole or not at all, so there is nothing to wait for.
    let stop = stop_signal()?;
    let mut planned = Vec::new();
    let ended = tokio::select! {
        ended = work(&args, &fleet, &mut planned) => ended,
        () = stop => Err(anyhow::anyhow!("interrupted. Run the command again to resume")),
    };
    let databases = fleet.databases.lock();
    if databases.is_empty() {
        return ended;
    }
    let report = Report::new(&fleet.files, &databases, args.dry_run.then_some(&planned));
    report.print(args.json, args.status)?;
    ended.and(report.verdict())
}

/// A dry run leaves in `planned` the databases that it would have migrated.
async fn work(args: &Args, fleet: &Arc<Fleet>, planned: &mut Vec<String>) -> Result<()> {
    let mut names = fleet.list(&args.client.databases).await?;
    ensure!(!names.is_empty(), "no database matches {}", args.client.databases.join(","));
    if args.status {
        fleet.visit(Visit::Inspect, names).await;
        schema::find_drift(fleet).await;
        return Ok(());
    }
    let mut allowance = args.canary.map_or(usize::MAX, usize::from);
    for round in 1.. {
        fleet.visit(Visit::Survey, names.clone()).await;
        if round > MOST_ROUNDS {
            break;
        } else if args.accept_changed {
            fleet.visit(Visit::AcceptChanged, fleet.among(&names, |it| it.changed_file().is_some())).await;
        }
        fleet.check_unchanged()?;
        if !args.dry_run {
            fleet.visit(Visit::TakeOver, fleet.among(&names, |it| it.can_be_taken_over(&fleet.files))).await;
        }
        let mut behind = fleet.among(&names, |it| it.can_advance(&fleet.files));
        let lacking = fleet.lacking(&behind)?;
        if round == 1 {
            lacking.iter().flat_map(|file| &file.left_out).for_each(|note| eprintln!("{note}"));
        }
        behind.truncate(allowance);
        allowance -= behind.len();
        if args.dry_run {
            fleet.visit(Visit::Rehearse, behind.clone()).await;
            *planned = fleet.among(&behind, |it| it.can_advance(&fleet.files));
            break;
        } else if behind.is_empty() {
            break;
        }
        fleet.visit(Visit::Migrate, behind).await;
        names = fleet.list(&args.client.databases).await?;
    }
    Ok(())
}
