//! The stored form of a transaction's changed rows.
//!
//! ```text
//! rows = (length: u32, record)*
//! record = kind: u8, table: u32, body
//! ```
//!
//! Each table is described before its first change, so the rows mean the same whatever becomes of the catalog. The bodies
//! of inserts, updates and deletes are those of `pgoutput`, and go to a consumer as they are.

use bytes::Buf;
use catalog::{
    Id,
    publication::{Operation, Operations, Publication},
};
use serde::{Deserialize, Serialize};
use values::{Result, SqlError, SqlState, Type};

pub(super) const DESCRIPTION: u8 = b'R';
/// In the order of [`Operation::ALL`].
const KINDS: [u8; 4] = *b"IUDT";

/// A table as it was when its rows changed.
#[derive(Default, Serialize, Deserialize)]
pub struct Described {
    /// Unless it is `public`.
    pub schema: Option<String>,
    pub name: String,
    /// Whether an old row is given whole, and not by its key.
    pub is_full: bool,
    pub has_row_security: bool,
    pub columns: Vec<DescribedColumn>,
    /// Those of its own database that it was in.
    pub publications: Vec<(String, Operations)>,
    /// It is stored after the rest, from format 13 on.
    #[serde(skip)]
    pub lineage: Lineage,
    #[serde(skip)]
    pub lacks_lineage: bool,
}

/// What a reader needs to know a table and its publications by other names than they then had, and to see that it was altered.
#[derive(Default, Serialize, Deserialize)]
pub struct Lineage {
    /// The tables in the schema `public` that it was a partition of, at any remove.
    pub ancestors: Vec<String>,
    /// The id of each of its [publications](Described::publications).
    pub ids: Vec<Id>,
    /// The names of its database's other publications.
    pub others: Vec<String>,
    /// A hash of all that is declared of its columns. Debezium looks up NOT NULL and defaults only when a table is described again.
    pub declared: u64,
}

#[derive(Serialize, Deserialize)]
pub struct DescribedColumn {
    pub name: String,
    pub ty: Type,
    pub modifier: i32,
    pub domain: Option<Id>,
    pub is_key: bool,
}

impl Described {
    pub fn decode(body: &[u8]) -> Result<Self> {
        let (mut described, rest) = postcard::take_from_bytes::<Self>(body).map_err(|_| damaged())?;
        described.lacks_lineage = rest.is_empty();
        if !rest.is_empty() {
            described.lineage = postcard::from_bytes(rest).map_err(|_| damaged())?;
        }
        Ok(described)
    }

    /// See [`OfFleet::has`](super::OfFleet::has).
    pub fn names_in_public(&self) -> impl Iterator<Item = &str> {
        let own = self.schema.is_none().then_some(&self.name);
        own.into_iter().chain(&self.lineage.ancestors).map(String::as_str)
    }

    /// What a consumer is sent that asks for a publication of the table's database by its present name. The name means the
    /// publication that had it when the rows changed. If none had, it means this one, whatever that was called.
    pub fn published_by(&self, publication: &Publication) -> Option<Operations> {
        let Lineage { ids, others, .. } = &self.lineage;
        let renamed =
            || ids.iter().position(|id| *id == publication.id && !others.contains(&publication.name));
        let at = self.publications.iter().position(|(name, _)| *name == publication.name).or_else(renamed)?;
        self.publications.get(at).map(|(_, operations)| *operations)
    }
}

#[derive(Clone, Copy)]
pub struct Record<'r> {
    /// `None` if it [describes](Described) the table.
    pub operation: Option<Operation>,
    pub table: Id,
    /// That of a truncation is its options.
    pub body: &'r [u8],
}

impl Record<'_> {
    /// That of a truncation.
    pub(super) const LEAST_BYTES: usize = 10;

    /// It is also the kind of `pgoutput`'s message.
    pub fn kind(operation: Operation) -> u8 {
        KINDS[operation as usize]
    }

    /// As it is stored.
    pub fn size_in_bytes(self) -> usize {
        size_of::<u32>() + size_of::<u8>() + size_of::<Id>() + self.body.len()
    }
}

pub fn records(mut rows: &[u8]) -> impl Iterator<Item = Result<Record<'_>>> {
    std::iter::from_fn(move || {
        let (length, mut record) = (rows.try_get_u32().ok()? as usize, std::mem::take(&mut rows));
        let mut take = || {
            (record, rows) = record.split_at_checked(length)?;
            let (kind, table) = (record.try_get_u8().ok()?, record.try_get_u32().ok()?);
            let operation = Operation::ALL.into_iter().find(|&operation| Record::kind(operation) == kind);
            (operation.is_some() || kind == DESCRIPTION).then_some(Record { operation, table, body: record })
        };
        Some(take().ok_or_else(damaged))
    })
}

fn damaged() -> SqlError {
    SqlError::new(SqlState::CORRUPT, "the record of a transaction's changed rows is damaged")
}
