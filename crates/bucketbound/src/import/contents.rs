//! A summary of every table and sequence, which each side works out from what it has stored.
//!
//! A table's is its count of rows, and the sum of a 64-bit hash of each row's text. That needs no order,
//! sends no rows, and shares no code with the copying that it checks. A partitioned table's rows are counted through it
//! too, which shows a partition that was never listed.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};

use super::{
    definitions,
    inventory::{IS_USERS, Relation, qualified},
    marker::{self, Marker},
    source::Snapshot,
    survey::Tenant,
};
use crate::client::Connection;

const OF_SEQUENCE: &str = "last_value, is_called";

/// By the relation's name in the cluster.
pub type Summaries = BTreeMap<String, [String; 2]>;

#[derive(PartialEq)]
pub struct Contents {
    /// The count and the sum.
    pub tables: Summaries,
    /// The count alone.
    partitioned: Summaries,
    /// `last_value` and `is_called`.
    pub sequences: Summaries,
}

/// A relation's name in the cluster, and its name where it is read.
type Named = (String, String);

fn named(relations: &[Relation]) -> Vec<Named> {
    relations.iter().map(|it| (it.in_cluster(), it.at_source())).collect()
}

impl Contents {
    /// No snapshot holds a sequence still, so these are at or beyond any value in the rows.
    pub async fn at_source(reader: &Connection<'_>, snapshot: &Snapshot, tenant: &Tenant) -> Result<Self> {
        let contents = Self::read(
            reader,
            snapshot,
            [&tenant.tables, &tenant.partitioned, &tenant.sequences].map(|it| named(it)),
        );
        contents.await.context("cannot sum up the source's tables")
    }

    /// What the cluster holds, and the first way in which the source differs.
    pub async fn compare(
        cluster: &Connection<'_>,
        reader: &Connection<'_>,
        snapshot: &Snapshot,
        tenant: &Tenant,
        marker: &Marker,
    ) -> Result<(Self, Option<String>)> {
        let (ours, theirs) =
            tokio::try_join!(Self::in_cluster(cluster, snapshot), Self::at_source(reader, snapshot, tenant))?;
        let is_redefined = marker.definitions != tenant.definitions.hash();
        let difference =
            ours.difference(&theirs).or(is_redefined.then(|| "the source has other definitions".into()));
        Ok((ours, difference))
    }

    /// Only the sequences, which takes no time however large the tables are.
    pub async fn sequences(
        from: &Connection<'_>,
        tenant: &Tenant,
        name: fn(&Relation) -> String,
    ) -> Result<Self> {
        let named = tenant.sequences.iter().map(|it| (it.in_cluster(), name(it))).collect();
        let (tables, partitioned) = Default::default();
        Ok(Self { tables, partitioned, sequences: summaries(from, OF_SEQUENCE, named).await? })
    }

    /// Of all that the database has, whether or not it was imported.
    pub async fn in_cluster(connection: &Connection<'_>, snapshot: &Snapshot) -> Result<Self> {
        let select = format!(
            "SELECT nspname, relname, relkind FROM pg_class JOIN pg_namespace n ON n.oid = relnamespace
             WHERE relkind IN ('r', 'p', 'S') AND {IS_USERS} AND (nspname <> 'public' OR relname <> '{}')",
            marker::TABLE
        );
        let rows = connection.query(&select).await?;
        let of_kind = |kind| {
            let names = rows
                .iter()
                .filter(|row| row.exact(2) == kind)
                .map(|row| qualified(&row.exact(0), &row.exact(1)));
            names.map(|name| (name.clone(), name)).collect()
        };
        Self::read(connection, snapshot, ["r", "p", "S"].map(of_kind))
            .await
            .context("cannot sum up the imported tables")
    }

    async fn read(
        from: &Connection<'_>,
        snapshot: &Snapshot,
        [tables, partitioned, sequences]: [Vec<Named>; 3],
    ) -> Result<Self> {
        let text = match snapshot.is_utf8 {
            true => "bucketbound_row::text",
            false => "md5(convert_to(bucketbound_row::text, 'UTF8'))",
        };
        let tables = summaries(from, &format!("count(*), sum(hashtextextended({text}, 0))"), tables).await?;
        let partitioned = summaries(from, "count(*)", partitioned).await?;
        Ok(Self { tables, partitioned, sequences: summaries(from, OF_SEQUENCE, sequences).await? })
    }

    pub fn rows(&self) -> u64 {
        self.tables.values().filter_map(|[count, _]| count.parse::<u64>().ok()).sum()
    }

    pub fn hash(&self) -> String {
        definitions::hash(&serde_json::json!([self.tables, self.sequences]).to_string())
    }

    /// The first way in which these, the cluster's, differ from the source's.
    pub fn difference(&self, source: &Self) -> Option<String> {
        difference("table", "rows", &self.tables, &source.tables)
            .or_else(|| difference("table", "rows", &self.partitioned, &source.partitioned))
            .or_else(|| difference("sequence", "as its value", &self.sequences, &source.sequences))
    }
}

async fn summaries(from: &Connection<'_>, outputs: &str, relations: Vec<Named>) -> Result<Summaries> {
    let selects: String =
        relations.iter().map(|it| format!("SELECT {outputs} FROM {} bucketbound_row;", it.1)).collect();
    let rows = from.query(&selects).await?;
    ensure!(rows.len() == relations.len(), "{} relations gave {} answers", relations.len(), rows.len());
    Ok(relations.into_iter().zip(rows).map(|((name, _), row)| (name, [row.exact(0), row.exact(1)])).collect())
}

fn difference(kind: &str, unit: &str, ours: &Summaries, theirs: &Summaries) -> Option<String> {
    let name = ours.keys().chain(theirs.keys()).find(|&name| ours.get(name) != theirs.get(name))?;
    let how = match (ours.get(name), theirs.get(name)) {
        (None, _) => "is only at the source".into(),
        (_, None) => "is only in the cluster".into(),
        (Some([ours, _]), Some([theirs, _])) if ours == theirs => {
            format!("has {ours} {unit} on both sides, but differs")
        }
        (Some([ours, _]), Some([theirs, _])) => {
            format!("has {ours} {unit} in the cluster, and {theirs} at the source")
        }
    };
    Some(format!("{kind} {name} {how}"))
}
