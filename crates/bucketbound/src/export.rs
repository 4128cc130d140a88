//! `export`: one database as a plain SQLite file, with every commit acknowledged before it began.
//!
//! On a running cluster the owner publishes a snapshot, and we read that from the bucket. On a
//! stopped one we recover the database as its next owner would. Neither way fences anyone, so the second
//! counts only if nothing that it read has changed meanwhile.

use std::{
    io,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, bail, ensure};
use host::Host;
use node::{Inspector, Target, Visitor};
use pages::{Image, PAGE_SIZE, PageError};
use protocol::ShardId;
use serde_json::json;

use crate::{
    location::{Location, visitor},
    progress,
};

/// A snapshot is collected under us only if its shard changes owner, and a node that was silent may answer later.
const ATTEMPTS: usize = 5;
/// A standby's nodes are a second or two behind its windows.
const APPLYING_PATIENCE: Duration = Duration::from_secs(10);

#[derive(Debug, thiserror::Error)]
#[error(
    "the cluster is running, but the database's owner is out of reach: export from a machine that can dial the \
     nodes' peer ports, or export from a backup"
)]
struct OutOfReach;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    location: Location,
    /// The database to export
    #[arg(env = "BUCKETBOUND_DATABASE")]
    database: String,
    /// The file to write, which must not exist [default: DATABASE.sqlite]
    #[arg(long, short, env = "BUCKETBOUND_OUTPUT", value_name = "FILE")]
    output: Option<PathBuf>,
    /// Print JSON
    #[arg(long, env = "BUCKETBOUND_JSON")]
    json: bool,
}

pub async fn run(args: Args) -> anyhow::Result<()> {
    let Args { location, database, output, json } = args;
    let output = output.unwrap_or_else(|| format!("{}.sqlite", database.replace('/', "_")).into());
    ensure!(!output.exists(), "{} exists already", output.display());
    // The file appears whole or not at all.
    let beside_output = || {
        let file = tempfile::NamedTempFile::new_in(output.parent().unwrap_or(&output));
        file.with_context(|| format!("cannot write {}", output.display()))
    };
    let (pages, draft) = (beside_output()?, beside_output()?);

    let (host, shard) = (Host::real(), ShardId(database.as_str().into()));
    let bucket = location.open_cluster(&host).await?;
    if let Some(windows) = Target::new(&host, &bucket).windows().await? {
        let applied = windows.until_applied(windows.newest().await?.through);
        let why = "it is a standby that has yet to apply what has been shipped: start its nodes, and let them catch up";
        host.timeout(APPLYING_PATIENCE, applied).await.context(why)??;
    }
    let visitor = visitor(&host, &bucket).await?;
    for attempt in 1.. {
        match copy(&visitor, &location.inspector(&host).await?, &shard, pages.path()).await {
            Err(error)
                if attempt < ATTEMPTS
                    && (error.is::<OutOfReach>()
                        || matches!(error.downcast_ref(), Some(PageError::Missing(_)))) =>
            {
                tracing::warn!(%error, "the bucket may have changed under us, so we start again");
            }
            copied => {
                copied?;
                break;
            }
        }
    }
    let path = draft.path().to_owned();
    let sql::file::Differences { indexes_left_out: dropped, renamed } =
        host.offload(move || sql::file::make_portable(pages.path(), &path)).await?;
    draft.as_file().sync_all()?;
    let bytes = draft.persist_noclobber(&output)?.metadata()?.len();

    if json {
        let renamed = Vec::from_iter(renamed.iter().map(|(name, new)| json!({"name": name, "in_file": new})));
        println!(
            "{:#}",
            json!({"database": database, "file": output, "bytes": bytes, "indexes_left_out": dropped, "renamed": renamed})
        );
    } else {
        println!("Wrote {database} to {} ({bytes} bytes).", output.display());
        if dropped > 0 {
            println!("Indexes left out, since they need PostgreSQL's orders or functions: {dropped}.");
        }
        for (name, new) in renamed {
            println!("{name:?} is {new:?} there, since SQLite would take its name for another.");
        }
    }
    Ok(())
}

async fn copy(visitor: &Visitor, inspector: &Inspector, shard: &ShardId, path: &Path) -> anyhow::Result<()> {
    let write = async |image: Image| {
        if image.is_empty() {
            bail!("database \"{shard}\" does not exist");
        }
        let bar = progress::bar("Exporting", "bytes", u64::from(image.page_count()) * PAGE_SIZE as u64);
        let mut file = bar.wrap_async_write(tokio::fs::File::create(path).await?);
        image.export(&mut file).await.map_err(unwrap_page_error)
    };
    let refusal = match visitor.borrow_snapshot(shard).await {
        Ok(Some(loan)) => {
            let head = loan.snapshot;
            return visitor
                .holding(loan, async { write(inspector.snapshot(shard, head).await?).await })
                .await;
        }
        Ok(None) => None,
        // It may be from the nodes of a bucket that this is a copy of.
        Err(refusal) => Some(refusal),
    };
    tracing::info!("no node answers for the database, so we recover it from the bucket alone");
    match inspector.undisturbed(inspector.recover(shard)).await {
        Some(recovered) => write(recovered?.0).await,
        None => Err(refusal.map_or(OutOfReach.into(), Into::into)),
    }
}

/// Tells the bucket's trouble from the disk's.
pub fn unwrap_page_error(error: io::Error) -> anyhow::Error {
    error.downcast::<PageError>().map_or_else(Into::into, Into::into)
}
