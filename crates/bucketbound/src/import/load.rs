//! Brings one database to equal its tenant in a snapshot.

use std::{
    pin::pin,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use futures::TryStreamExt;
use indicatif::ProgressBar;
use postgres_protocol::escape::{escape_identifier, escape_literal};
use tokio::sync::mpsc;

use super::{
    Import,
    contents::{Contents, Summaries},
    definitions::hash,
    inventory::Relation,
    marker::{self, Found, Marker, State},
    report::Outcome,
    source::Snapshot,
    survey::Tenant,
    target::{self, Target, patiently},
};
use crate::client::Connection;

/// Of rows in one transaction. One of this size is uploaded once, and its round trips are small beside its work.
const PIECE_BYTES: usize = 8 << 20;
const LEFT_ALONE: &str = "It is left alone. To import it again, drop it";

struct Load<'a> {
    import: &'a Import,
    snapshot: &'a Snapshot,
    tenant: &'a Tenant,
    /// See [`Marker::feed`].
    feed: String,
    bar: ProgressBar,
    /// How much of the bar is this tenant's doing.
    shown: AtomicU64,
}

pub(super) async fn bring(
    import: &Import,
    snapshot: &Snapshot,
    tenant: &Tenant,
    slot: Option<&str>,
    bar: ProgressBar,
) -> Result<Outcome> {
    ensure!(tenant.refusals.is_empty(), "{}", tenant.refusals.join("; "));
    // A table that was dropped and made again has another oid, and was not published in between.
    let oids = Vec::from_iter(tenant.tables.iter().map(|table| table.oid));
    let versions = Vec::from_iter(tenant.tables.iter().flat_map(|it| &it.columns).map(|it| &it.version));
    let layouts = Vec::from_iter(tenant.tables.iter().map(|table| &table.layout));
    let hashes =
        |slot| [versions, layouts].map(|facts| hash(&format!("{slot} {oids:?} {facts:?}"))).join(" ");
    let feed = slot.map(hashes).unwrap_or_default();
    let load = Load { import, snapshot, tenant, feed, bar, shown: AtomicU64::new(0) };
    let outcome = patiently(import, || load.attempt()).await;
    load.show(u64::MAX);
    outcome
}

impl Load<'_> {
    async fn attempt(&self) -> Result<Outcome> {
        let Self { import, snapshot, tenant, .. } = *self;
        let old = match marker::read(&import.cluster, &tenant.name, &tenant.origin).await? {
            Found::Nothing => None,
            Found::Ours(marker) => Some(marker),
            Found::Foreign => bail!(marker::FOREIGN),
        };
        if let Some(old) = old.as_ref().filter(|old| self.can_catch_up(old)) {
            let marker = Marker { attempt: marker::new_attempt(), feed: self.feed.clone(), ..old.clone() };
            marker::set_loaded(&import.cluster, &tenant.name, &old.attempt, &marker).await?;
            return Ok(Outcome::Kept { rows: 0, marker });
        }
        let reader = snapshot.reader(&import.source, &tenant.tables).await?;
        if let Some(old) = old.as_ref().filter(|old| old.state != State::Loading)
            && let Some(kept) = self.keep(&reader, old).await?
        {
            return Ok(kept);
        }
        let target = Target::create(import, &tenant.name, tenant, old.as_ref()).await?;
        let theirs = self.fill(&reader, &target).await?;
        let ours = Contents::in_cluster(&target.connection, snapshot).await?;
        if let Some(difference) = ours.difference(&theirs) {
            bail!("after loading, {difference}");
        }
        let marker = self.mark(&target.attempt, &target.attempt, &ours).await?;
        Ok(Outcome::Imported { rows: ours.rows(), marker })
    }

    fn can_catch_up(&self, old: &Marker) -> bool {
        old.feed.split_whitespace().zip(self.feed.split_whitespace()).any(|(then, now)| then == now)
            && old.definitions == self.tenant.definitions.hash()
    }

    /// What an earlier run has loaded stays if it equals our snapshot. It may go only if nobody has written to it.
    async fn keep(&self, reader: &Connection<'_>, old: &Marker) -> Result<Option<Outcome>> {
        let Self { import, snapshot, tenant, .. } = *self;
        let connection = target::connect(&import.cluster, &tenant.name).await?;
        let (ours, difference) = Contents::compare(&connection, reader, snapshot, tenant, old).await?;
        let marker = match (difference, old.state) {
            (None, State::Finished) => old.clone(),
            (None, _) => self.mark(&old.attempt, &marker::new_attempt(), &ours).await?,
            (Some(how), State::Finished) => bail!("its import was finished, and now {how}. {LEFT_ALONE}"),
            (Some(_), _) if ours.hash() == old.contents => return Ok(None),
            (Some(how), _) => bail!("it has been written since it was loaded, and {how}. {LEFT_ALONE}"),
        };
        Ok(Some(Outcome::Kept { rows: ours.rows(), marker }))
    }

    async fn mark(&self, old_attempt: &str, attempt: &str, contents: &Contents) -> Result<Marker> {
        let marker = Marker {
            attempt: attempt.into(),
            state: State::Loaded,
            definitions: self.tenant.definitions.hash(),
            contents: contents.hash(),
            feed: self.feed.clone(),
            horizon: self.snapshot.horizon.clone(),
        };
        marker::set_loaded(&self.import.cluster, &self.tenant.name, old_attempt, &marker).await?;
        Ok(marker)
    }

    /// Returns what the source holds. The source reads ahead, and sums its tables up while the cluster indexes them.
    async fn fill(&self, reader: &Connection<'_>, target: &Target<'_>) -> Result<Contents> {
        let (definitions, (pieces, mut arriving)) = (&self.tenant.definitions, mpsc::channel(1));
        let read = async move {
            for table in &self.tenant.tables {
                let read = reader.watch(read_rows(reader, table, &pieces)).await;
                read.with_context(|| format!("cannot read the source's table {}", table.name))?;
            }
            drop(pieces);
            Contents::at_source(reader, self.snapshot, self.tenant).await
        };
        let write = async {
            target.run(&definitions.before_rows.join(";")).await.context("cannot define it")?;
            // A check may depend on the time, or on a table that has yet to be filled.
            target
                .run("SET session_replication_role = replica; SET bucketbound.replica_checks = off")
                .await?;
            let mut written = 0;
            while let Some((table, rows)) = arriving.recv().await {
                // Without a list of columns, COPY takes all but the generated ones.
                let copied = target.copy(&format!("COPY {} FROM STDIN", table.in_cluster()), &rows).await;
                copied.with_context(|| format!("cannot fill the table {}", table.name))?;
                written += rows.len() as u64;
                self.show(written);
            }
            target.run("RESET session_replication_role").await?;
            for transaction in &definitions.after_rows {
                target.run(&transaction.join(";")).await.context("cannot add its indexes and constraints")?;
            }
            for refresh in &self.tenant.refreshes() {
                target.run(refresh).await.with_context(|| refresh.clone())?;
            }
            Ok(())
        };
        let (contents, ()) = tokio::try_join!(read, write)?;
        target.run(&set_sequences(&contents.sequences)).await.context("cannot set its sequences")?;
        Ok(contents)
    }

    /// The bar counts the source's bytes on disk, which rows as text only come near.
    fn show(&self, bytes: u64) {
        let bytes = bytes.min(self.tenant.bytes());
        self.bar.inc(bytes.saturating_sub(self.shown.fetch_max(bytes, Relaxed)));
    }
}

async fn read_rows<'a>(
    reader: &Connection<'_>,
    table: &'a Relation,
    pieces: &mpsc::Sender<(&'a Relation, Bytes)>,
) -> Result<(), tokio_postgres::Error> {
    let copy = format!(
        "COPY (SELECT {} FROM {} {}) TO STDOUT",
        table.column_list(),
        table.at_source(),
        order(table)
    );
    let mut rows = pin!(reader.client.copy_out(&copy).await?);
    while let Ok(place) = pieces.reserve().await {
        let mut piece = Vec::new();
        // PostgreSQL sends each row as one message.
        while piece.len() < PIECE_BYTES
            && let Some(row) = rows.try_next().await?
        {
            piece.extend_from_slice(&row);
        }
        let is_last = piece.len() < PIECE_BYTES;
        if !piece.is_empty() {
            place.send((table, piece.into()));
        }
        if is_last {
            break;
        }
    }
    Ok(())
}

/// In the order that the cluster stores them in, each piece adds pages. In any other, it would rewrite them all.
fn order(table: &Relation) -> String {
    let mut key = Vec::from_iter(table.columns.iter().filter(|column| column.key.is_some()));
    key.sort_by_key(|column| column.key);
    let terms =
        key.iter().map(|it| escape_identifier(&it.name) + if it.is_text { " COLLATE \"C\"" } else { "" });
    if key.is_empty() { String::new() } else { format!("ORDER BY {}", Vec::from_iter(terms).join(", ")) }
}

pub fn set_sequences(sequences: &Summaries) -> String {
    let calls = sequences.iter().map(|(name, [value, is_called])| {
        format!("SELECT setval({}, {}, {});", escape_literal(name), escape_literal(value), is_called == "t")
    });
    calls.collect()
}
