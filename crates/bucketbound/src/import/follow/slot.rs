//! The publication and the replication slot, at the source.

use std::collections::HashSet;

use anyhow::{Result, ensure};
use tokio::time::sleep;

use super::bookmark::Bookmark;
use crate::{
    client::{Connection, replication::Stream},
    import::{
        Import,
        inventory::{self, Kind},
        source::{self, value},
        target::PAUSE,
    },
};

/// Returns the oids of the tables. The slot has each of their changes that a snapshot taken from now on lacks.
pub(super) async fn prepare(import: &Import, database: &str) -> Result<(Bookmark, HashSet<u32>)> {
    let source = source::connect(&import.source, database).await?;
    ensure!(
        value(&source, "SHOW wal_level").await? == "logical",
        "set its wal_level to logical, and restart it"
    );
    Stream::open(&import.source, database, &[], None).await?;

    let mut bookmark = Bookmark::new(import, database).await?.take(&import.cluster).await?;
    // A slot is ahead of its bookmark if the cluster has been restored from a backup. It has then forgotten what the cluster lacks.
    let exists = is_usable(&source, &bookmark.slot).await?
        && (bookmark.position == 0 || confirmed(&source, &bookmark.slot).await? <= bookmark.position);
    if !exists {
        // A new slot must have a new name, or databases that relied on the old one would seem to have missed nothing.
        remove(import, &bookmark).await?;
        bookmark = Bookmark::new(import, database).await?.take(&import.cluster).await?;
        source.query(&format!("CREATE PUBLICATION {}", bookmark.slot)).await?;
    }
    eprintln!("Waiting for the transactions that are open at the source");
    let published = publish(import, &source, &bookmark.slot, exists).await?;
    if !exists {
        source
            .query(&format!("SELECT pg_create_logical_replication_slot('{}', 'pgoutput')", bookmark.slot))
            .await?;
    }
    if bookmark.position == 0 {
        let position = confirmed(&source, &bookmark.slot).await?;
        bookmark = bookmark.begin(&import.cluster, position).await?;
    }
    // A commit is in the log a moment before snapshots see it, or much longer if it waits for a standby.
    let newest = value(&source, "SELECT txid_current()").await?;
    while value(&source, &format!("SELECT txid_snapshot_xmin(txid_current_snapshot()) > {newest}")).await?
        != "t"
    {
        sleep(PAUSE).await;
    }
    Ok((bookmark, published))
}

/// Table by table, since PostgreSQL refuses to update a published table that has no key, as a new one may not.
async fn publish(
    import: &Import,
    source: &Connection<'_>,
    name: &str,
    has_slot: bool,
) -> Result<HashSet<u32>> {
    let select = format!(
        "SELECT prrelid FROM pg_publication_rel JOIN pg_publication p ON p.oid = prpubid WHERE pubname = '{name}'"
    );
    let mut published: HashSet<u32> =
        source.query(&select).await?.iter().map(|row| row.exact(0).parse()).collect::<Result<_, _>>()?;
    let mut additions = String::from("SET synchronous_commit = off;");
    for table in inventory::relations(source, &import.args).await? {
        if table.kind == Kind::Table && table.has_identity && table.is_logged && published.insert(table.oid) {
            let table = table.at_source();
            // What an open transaction has written before now will not be published. A new slot waits for those itself.
            let wait = if has_slot { format!("LOCK {table} IN SHARE MODE;") } else { String::new() };
            additions += &format!("BEGIN; {wait} ALTER PUBLICATION {name} ADD TABLE ONLY {table}; COMMIT;");
        }
    }
    source.query(&additions).await?;
    Ok(published)
}

/// A place in the log that is beyond every commit so far, and that the slot will soon be read up to.
pub async fn mark_log(source: &Connection<'_>) -> Result<u64> {
    let mark =
        "SET synchronous_commit = local; SELECT pg_logical_emit_message(true, 'bucketbound', '') - '0/0'";
    Ok(value(source, mark).await?.parse()?)
}

/// The bookmark goes last, since only it knows the slot's name.
pub(super) async fn remove(import: &Import, bookmark: &Bookmark) -> Result<()> {
    let (source, slot) = (source::connect(&import.source, &bookmark.source).await?, &bookmark.slot);
    release(&source, slot).await?;
    source
        .query(&format!(
            "SELECT pg_drop_replication_slot(slot_name) {}; DROP PUBLICATION IF EXISTS {slot}",
            row_of(slot)
        ))
        .await?;
    bookmark.remove(&import.cluster).await
}

pub async fn is_usable(source: &Connection<'_>, slot: &str) -> Result<bool> {
    let select =
        format!("SELECT {} AND wal_status <> 'lost' AND confirmed_flush_lsn IS NOT NULL", row_of(slot));
    Ok(!source.query(&select).await?.is_empty())
}

async fn confirmed(source: &Connection<'_>, slot: &str) -> Result<u64> {
    Ok(value(source, &format!("SELECT confirmed_flush_lsn - '0/0' {}", row_of(slot))).await?.parse()?)
}

/// Ends the connection that is reading the slot.
pub async fn release(source: &Connection<'_>, slot: &str) -> Result<()> {
    let terminate = format!("SELECT pg_terminate_backend(active_pid) {} AND active", row_of(slot));
    while !source.query(&terminate).await?.is_empty() {
        sleep(PAUSE).await;
    }
    Ok(())
}

fn row_of(slot: &str) -> String {
    format!("FROM pg_replication_slots WHERE slot_name = '{slot}'")
}
