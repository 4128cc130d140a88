//! `--follow`: applies what the source commits after the snapshot, until it is told to cut over.
//!
//! Each of the source's transactions takes effect whole and once, whatever is killed:
//!
//! - The [slot] is older than every snapshot, so it has all that any of them lacks. Each database's marker has the
//!   [horizon] of its snapshot, which says what to leave out. So a run that resumes loads only what is missing.
//! - Many transactions of the source become one of the cluster, which also moves the [bookmark] on from where they
//!   begin. Only then may the slot forget them.
//!
//! | Module | Does |
//! |---|---|
//! | `changes` | Turns the slot's messages into statements |
//! | `follower` | Applies those of one of the source's databases |
//! | `cutover` | Copies the sequences, compares both sides, and clears up |

mod bookmark;
mod changes;
mod cutover;
mod follower;
mod horizon;
mod slot;
mod transaction;

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use futures::{FutureExt, future::try_join_all};
use indicatif::ProgressBar;
use tokio::signal::unix::{SignalKind, signal};

use self::{bookmark::Bookmark, follower::Follower};
use super::{
    Import, leftovers,
    survey::{Survey, Tenant},
};
use crate::{client::printable, progress};

const REMINDER: &str = "A slot keeps the source's log until you cut over, or run this with --abandon.";

pub(super) async fn run(import: &Arc<Import>, sources: &[String]) -> Result<()> {
    let mut order = signal(SignalKind::user_defined1())?;
    let (cut, uncut): (Vec<_>, Vec<_>) =
        bookmarks(import, sources).await?.into_iter().partition(Bookmark::is_cut);
    if !cut.is_empty() {
        eprintln!("An earlier run has cut over.");
        cutover::conclude(import, &cut).await?;
        let names = Vec::from_iter(uncut.iter().map(|it| printable(&it.source))).join(",");
        ensure!(uncut.is_empty(), "these have yet to be cut over, so run it again for them alone: {names}");
        return Ok(());
    }

    let bar = progress::bar("Importing", "bytes", import.check_all(sources).await?);
    eprintln!("{REMINDER}");
    let loads = import
        .each(sources.iter().map(|name| (name.clone(), bar.clone())), async |import, (name, bar)| {
            load(&import, &name, &bar).await
        });
    let loaded = loads.await.into_iter().collect::<Result<Vec<_>>>()?;
    drop(bar);
    leftovers::refuse(import).await?;
    import.report.lock().verdict()?;
    // The source has moved on, so nothing is known to equal it until the end.
    let markers = std::mem::take(&mut *import.report.lock()).markers();

    let order = order.recv().shared();
    let follow = async {
        let followers = loaded
            .iter()
            .map(|(bookmark, tenants)| Follower::new(import, bookmark.clone(), tenants, &markers));
        let mut followers = followers.collect::<Result<Vec<_>>>()?;
        try_join_all(followers.iter_mut().map(Follower::pass_the_snapshots)).await?;
        eprintln!(
            "Following. To cut over, stop the source's writers and run: kill -USR1 {}",
            std::process::id()
        );
        let until_ordered = followers.iter_mut().map(async |follower| {
            while order.clone().now_or_never().is_none() {
                follower.step().await?;
            }
            anyhow::Ok(())
        });
        try_join_all(until_ordered).await?;
        cutover::prepare(import, &mut followers).await?;
        anyhow::Ok(Vec::from_iter(
            followers.into_iter().map(|follower| follower.bookmark.at(follower.reached)),
        ))
    };
    let mut bookmarks = follow.await.context("it has not cut over")?;
    try_join_all(bookmarks.iter_mut().map(|bookmark| bookmark.cut(&import.cluster))).await?;
    eprintln!("Cut over: the cluster has every row and sequence, and may be written. Comparing both sides.");
    cutover::conclude(import, &bookmarks).await
}

async fn load(import: &Arc<Import>, source: &str, bar: &ProgressBar) -> Result<(Bookmark, Vec<Arc<Tenant>>)> {
    let (bookmark, published) = slot::prepare(import, source).await.context("cannot follow the source")?;
    let survey = Survey::take(import, source).await?;
    let is_published =
        |tenant: &Arc<Tenant>| tenant.tables.iter().all(|table| published.contains(&table.oid));
    ensure!(
        survey.tenants.iter().all(is_published),
        "a table has just been created at the source. Run it again"
    );
    import.load(&survey, Some(&bookmark.slot), bar).await;
    Ok((bookmark, survey.tenants))
}

pub(super) async fn abandon(import: &Import, sources: &[String]) -> Result<()> {
    let bookmarks = bookmarks(import, sources).await?;
    ensure!(!bookmarks.is_empty(), "this cluster was not following that source with those patterns");
    for bookmark in bookmarks {
        slot::remove(import, &bookmark).await?;
        eprintln!("Dropped the slot and the publication {}.", bookmark.slot);
    }
    Ok(())
}

async fn bookmarks(import: &Import, sources: &[String]) -> Result<Vec<Bookmark>> {
    let mut bookmarks = Vec::new();
    for source in sources {
        bookmarks.extend(Bookmark::new(import, source).await?.stored(&import.cluster).await?);
    }
    Ok(bookmarks)
}
