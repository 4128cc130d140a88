//! The end of following.
//!
//! Writers wait only for the last transactions, the sequences and materialized views. The comparison takes as long as
//! reading every table, so it comes afterwards, and reads the cluster as it was at the cutover.

use std::{sync::Arc, time::Duration};

use anyhow::{Context, Result, anyhow, ensure};
use futures::{StreamExt, TryStreamExt, future::try_join_all};
use pgoutput::Message;
use postgres_protocol::escape::escape_literal;
use tokio::time::sleep;

use super::{
    bookmark::Bookmark,
    changes::Followed,
    follower::{self, Follower},
    slot,
};
use crate::{
    client::{Connection, printable, replication::Event},
    import::{
        Import,
        contents::Contents,
        inventory::{self, Kind, Relation},
        load::set_sequences,
        marker::{self, Found},
        report::Outcome,
        source::{self, Snapshot},
        survey::{Survey, Tenant},
        target::{self, patiently},
    },
    progress,
};

/// The source must have had no write for so long.
const QUIET: Duration = Duration::from_secs(1);
/// Setting a database's sequences is all waiting for the bucket.
const DATABASES_AT_ONCE: usize = 512;

/// Ends when the cluster has all that the source has, and none of its databases is being written.
pub(super) async fn prepare(import: &Import, followers: &mut [Follower<'_>]) -> Result<()> {
    let sources = followers.iter().map(|follower| source::connect(&import.source, &follower.bookmark.source));
    let sources = try_join_all(sources).await?;
    catch_up(followers, &sources).await?;
    loop {
        let quiet = sleep(QUIET);
        if import.args.schemas.is_empty() {
            let now = source::databases(&import.source, &import.args.databases).await?;
            ensure!(now.len() == followers.len(), "the source's databases have changed. Run it again");
        }
        let complete = followers.iter().zip(&sources).map(async |(follower, source)| {
            check_unaltered(import, source, follower).await?;
            futures::stream::iter(follower.followed.values())
                .map(Ok)
                .try_for_each_concurrent(DATABASES_AT_ONCE, |followed| {
                    patiently(import, move || bring_what_the_slot_lacks(import, source, followed))
                })
                .await
        });
        try_join_all(complete).await?;
        quiet.await;
        let Some(busy) = catch_up(followers, &sources).await? else { return Ok(()) };
        eprintln!("{} is still being written. The cutover waits.", printable(&busy));
    }
}

/// Applies all that has committed so far. Names a database in which there was any.
async fn catch_up(followers: &mut [Follower<'_>], sources: &[Connection<'_>]) -> Result<Option<String>> {
    let each = followers.iter_mut().zip(sources).map(async |(follower, source)| {
        let applied = follower.transactions;
        follower.catch_up_to(slot::mark_log(source).await?).await?;
        anyhow::Ok((follower.transactions > applied).then(|| follower.bookmark.source.clone()))
    });
    Ok(try_join_all(each).await?.into_iter().flatten().next())
}

/// The slot says nothing of definitions.
async fn check_unaltered(import: &Import, source: &Connection<'_>, follower: &Follower<'_>) -> Result<()> {
    let (args, tenants) = (&import.args, Vec::from_iter(follower.followed.values().map(|it| it.tenant)));
    let mut now = inventory::relations(source, args).await?;
    now.retain(|relation| relation.kind != Kind::MaterializedView);
    now.sort_by_key(|relation| relation.oid);
    let mut before =
        Vec::from_iter(tenants.iter().flat_map(|it| [&it.tables, &it.partitioned, &it.sequences]).flatten());
    before.sort_by_key(|relation| relation.oid);
    let is_same = |(a, b): (&Relation, &&Relation)| {
        (a.oid, a.at_source()) == (b.oid, b.at_source()) && (a.columns == b.columns || a.layout == b.layout)
    };
    ensure!(
        now.len() == before.len()
            && now.iter().zip(&before).all(is_same)
            && inventory::shapes(source, args).await?
                == tenants.iter().flat_map(|it| it.shapes.clone()).collect()
            && (args.schemas.is_empty() || inventory::schemas(source, args).await?.len() == tenants.len()),
        "the source's schemas, tables, columns or types have changed. Run it again"
    );
    Ok(())
}

/// Sequences, and the rows of materialized views.
async fn bring_what_the_slot_lacks(
    import: &Import,
    source: &Connection<'_>,
    followed: &Followed<'_>,
) -> Result<()> {
    let tenant = followed.tenant;
    if tenant.sequences.is_empty() && tenant.definitions.refreshes.is_empty() {
        return Ok(());
    }
    let theirs = Contents::sequences(source, tenant, Relation::at_source).await?;
    let connection = target::connect(&import.cluster, &tenant.name).await?;
    for sql in tenant.refreshes().iter().chain([&set_sequences(&theirs.sequences)]) {
        connection.query(&(marker::guard(&tenant.name, followed.attempt) + sql)).await?;
    }
    let difference =
        Contents::sequences(&connection, tenant, Relation::in_cluster).await?.difference(&theirs);
    difference.map_or(Ok(()), |how| Err(anyhow!(printable(&format!("in {}, {how}", tenant.name)))))
}

/// The databases may be in use by now. So whatever the comparison finds, they are finished and the slot goes.
pub(super) async fn conclude(import: &Arc<Import>, bookmarks: &[Bookmark]) -> Result<()> {
    let mut late = 0;
    for bookmark in bookmarks {
        let survey = Survey::take(import, &bookmark.source).await?;
        let bar = progress::bar("Comparing", "pos", survey.tenants.len() as u64);
        let comparisons = import.each(survey.tenants.clone(), |import, tenant| {
            let (snapshot, cut_at, bar) = (survey.snapshot.clone(), bookmark.cut_at.clone(), bar.clone());
            async move {
                let outcome = patiently(&import, || compare(&import, &snapshot, &tenant, &cut_at)).await?;
                import.report.lock().set(&tenant, outcome);
                bar.inc(1);
                Ok(())
            }
        });
        comparisons
            .await
            .into_iter()
            .collect::<Result<()>>()
            .context("it has cut over, but cannot compare. Run it again")?;
        late += late_changes(import, bookmark).await?;
    }
    for bookmark in bookmarks {
        slot::remove(import, bookmark).await?;
    }
    ensure!(
        late == 0,
        "the source was written after the cutover: the cluster lacks at least {late} of its changes"
    );
    import.report.lock().verdict().context("it has cut over, but the two sides differ")
}

async fn compare(import: &Import, snapshot: &Snapshot, tenant: &Tenant, cut_at: &str) -> Result<Outcome> {
    let Found::Ours(marker) = marker::read(&import.cluster, &tenant.name, &tenant.origin).await? else {
        return Ok(anyhow!("it has not been imported").into());
    };
    import.finish_one(&tenant.name, &marker).await?;
    let reader = snapshot.reader(&import.source, &tenant.tables).await?;
    let past = target::connect(&import.cluster, &tenant.name).await?;
    past.query(&format!("SET bucketbound.as_of = {}", escape_literal(cut_at))).await?;
    let (ours, difference) = Contents::compare(&past, &reader, snapshot, tenant, &marker).await?;
    Ok(match difference {
        None => Outcome::Imported { rows: ours.rows(), marker },
        Some(how) => anyhow!("at the cutover, {how}").into(),
    })
}

/// How many changes the source has had since the cutover. A run that was killed may have counted them, and dropped the slot.
async fn late_changes(import: &Import, bookmark: &Bookmark) -> Result<u64> {
    let source = source::connect(&import.source, &bookmark.source).await?;
    if !slot::is_usable(&source, &bookmark.slot).await? {
        return Ok(0);
    }
    slot::release(&source, &bookmark.slot).await?;
    let (end, mut stream, mut count) =
        (slot::mark_log(&source).await?, follower::stream(import, bookmark).await?, 0);
    loop {
        let reached = match stream.next().await? {
            Event::Reached(position) => position,
            Event::Data(bytes) => match pgoutput::parse(&bytes)? {
                Message::Commit { end, .. } => end,
                Message::Begin { .. } | Message::Relation(..) | Message::Other => continue,
                _ => {
                    count += 1;
                    continue;
                }
            },
        };
        if reached >= end {
            return Ok(count);
        }
    }
}
