//! Noting each changed row of a published table, as one of the things that its transaction [owes](crate::owed).
//!
//! While the whole fleet's changes are followed, every table counts as published.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::SeqCst},
    },
    time::Duration,
};

use bytes::{BufMut, Bytes};
use catalog::{
    Catalog, Fill, Id, Index, Relation, Table,
    publication::{Operation, Operations},
};
use values::{Env, Result, SqlError, SqlState, Type, Value};

use super::{
    Lsn,
    record::{DESCRIPTION, Described, DescribedColumn, Lineage, Record, records},
};

/// For one transaction in one database. Its owner, and each reader of the feed, holds them whole.
const MAX_BYTES: usize = 256 << 20;
/// The most that a clone copies.
const BLOCK_BYTES: usize = 16 << 10;
/// Holds a usual transaction's.
const USUAL_BYTES: usize = 1 << 10;

/// Whether an engine captures the changes of all tables. It counts the times that this has changed, and is odd while it does.
#[derive(Default)]
pub struct Switch(AtomicU64);

/// A time in which a [`Switch`] stayed as it was.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Round(u64);

impl Round {
    pub fn captures_all(self) -> bool {
        self.0 % 2 == 1
    }
}

impl Switch {
    pub fn set(&self, captures_all: bool) {
        self.0.update(SeqCst, SeqCst, |count| count + u64::from(Round(count).captures_all() != captures_all));
    }

    pub fn round(&self) -> Round {
        Round(self.0.load(SeqCst))
    }

    /// Whether work that began in that round has captured all that is wanted now.
    pub fn accepts(&self, began: Round) -> bool {
        let now = self.round();
        now == began || !now.captures_all()
    }
}

/// The [records](super::record) of a transaction so far. A clone is cheap.
#[derive(Clone, Default)]
pub struct Captured {
    blocks: Option<Arc<Vec<Bytes>>>,
    closed_bytes: usize,
    open_block: Vec<u8>,
    /// Each table that it has described, with the digest of its last description.
    described: Vec<(Id, u64)>,
}

impl Captured {
    pub fn size_in_bytes(&self) -> usize {
        self.closed_bytes + self.open_block.len()
    }

    /// How long after its database's last commit this one must be stamped, for each record to have a [position](Lsn) in between.
    pub fn time_for_positions(&self) -> Duration {
        Lsn::time_for(self.size_in_bytes() / Record::LEAST_BYTES)
    }

    pub fn pieces(&self) -> Vec<Bytes> {
        let closed = self.blocks.iter().flat_map(|blocks| blocks.iter().cloned());
        closed.chain([Bytes::copy_from_slice(&self.open_block)]).collect()
    }

    /// Makes its descriptions say so of the tables that have since been given row security. Nobody has seen their rows without it.
    pub fn note_row_security(&mut self, catalog: &Catalog) -> Result<()> {
        let has_it = |id: Id| matches!(catalog.find_id(id), Some(Relation::Table(it)) if catalog.upwards(it).any(|it| it.has_row_security));
        if !self.described.iter().any(|&(id, _)| has_it(id)) {
            return Ok(());
        }
        let mended = |block: &[u8]| -> Result<Option<Vec<u8>>> {
            account::spend_on(block.len())?;
            let (mut end, mut mended) = (0, None);
            for record in records(block) {
                let record = record?;
                end += record.size_in_bytes();
                if record.operation.is_none() && has_it(record.table) {
                    let body =
                        &mut mended.get_or_insert_with(|| block.to_vec())[end - record.body.len()..end];
                    let described = Described { has_row_security: true, ..Described::decode(record.body)? };
                    postcard::to_slice(&described, body).expect("its length is the same");
                }
            }
            Ok(mended)
        };
        for block in self.blocks.iter_mut().flat_map(Arc::make_mut) {
            if let Some(new) = mended(block)? {
                *block = new.into();
            }
        }
        if let Some(new) = mended(&self.open_block)? {
            self.open_block = new;
        }
        Ok(())
    }

    pub(super) fn add(&mut self, kind: u8, table: Id, write: impl FnOnce(&mut Vec<u8>)) -> Result<()> {
        let (block, start) = (&mut self.open_block, self.closed_bytes);
        let at = block.len();
        block.reserve(if at == 0 { USUAL_BYTES } else { 0 });
        block.put_slice(&[0, 0, 0, 0, kind]);
        block.put_u32(table);
        write(block);
        if start + block.len() > MAX_BYTES {
            let message =
                format!("a transaction may change {} MiB of published rows in a database", MAX_BYTES >> 20);
            return Err(
                SqlError::new(SqlState::LIMIT_EXCEEDED, message).with_hint("Use several transactions.")
            );
        }
        account::spend_on(block.len() - at)?;
        set_length(block, at);
        if block.len() >= BLOCK_BYTES {
            self.closed_bytes += block.len();
            Arc::make_mut(self.blocks.get_or_insert_default())
                .push(std::mem::take(block).into_boxed_slice().into());
        }
        Ok(())
    }
}

/// Fills the four bytes at `at` with the length of what follows them.
fn set_length(bytes: &mut [u8], at: usize) {
    let length = (bytes.len() - at - 4) as u32;
    bytes[at..at + 4].copy_from_slice(&length.to_be_bytes());
}

/// How to capture one table's changes.
pub struct Published {
    id: Id,
    name: String,
    description: Vec<u8>,
    lineage: Vec<u8>,
    digest: u64,
    /// Each with its position, and whether it is part of the key.
    columns: Vec<(usize, Type, bool)>,
    /// Whether it captures an old row even though its key stays.
    pub is_full: bool,
    /// What its own database publishes, and could not for want of a replica identity.
    refused: Operations,
    /// It is only in [traces](catalog::publication::Publication::trace), so its rows are left out.
    pub is_only_traced: bool,
}

impl Published {
    pub fn of(catalog: &Catalog, table: &Table) -> Option<Box<Self>> {
        Self::new(catalog, table, catalog.captures_all)
    }

    /// The records that describe each table whose rows the fleet's feed can carry.
    pub fn describe_all(catalog: &Catalog) -> Result<Vec<u8>> {
        let mut captured = Captured::default();
        for table in catalog.tables.iter().filter(|table| !table.is_partitioned()) {
            Self::new(catalog, table, true).map_or(Ok(()), |it| it.describe(&mut captured))?;
        }
        Ok(captured.pieces().concat())
    }

    fn new(catalog: &Catalog, table: &Table, captures_all: bool) -> Option<Box<Self>> {
        let (ids, publications): (Vec<_>, Vec<_>) =
            catalog.publications_of(table).map(|it| (it.id, (it.name.clone(), it.operations))).unzip();
        if publications.is_empty() && !(captures_all && catalog.is_publishable(table)) {
            return None;
        }
        let key = table.replica_key().and_then(Index::columns);
        let lacks_identity = key.is_none() && table.replica_identity != Some('f');
        let refused = Operations::union(publications.iter().filter(|_| lacks_identity).map(|it| it.1));
        let is_generated = |at: &usize| matches!(table.columns[*at].fill, Fill::Generated(_));
        let key = key.filter(|key| !key.iter().any(is_generated));
        // Only the fleet publishes the old rows of a table that has no identity.
        let key = key.or((lacks_identity && !captures_all).then(Vec::new));
        let is_key = |at| key.as_ref().is_none_or(|key| key.contains(&at));
        let columns = || table.live_columns().filter(|(at, _)| !is_generated(at));
        let describe = |(at, it): (usize, &catalog::Column)| DescribedColumn {
            name: it.name.clone(),
            ty: it.ty,
            modifier: it.typmod.0,
            domain: it.domain,
            is_key: is_key(at),
        };
        let ancestors = catalog.upwards(table).skip(1).map(|it| catalog.stored_name(it.schema, &it.name));
        let others = catalog.publications.iter().filter(|it| !ids.is_empty() && !ids.contains(&it.id));
        let lineage = Lineage {
            ancestors: ancestors.filter(|it| it.schema.is_none()).map(|it| it.name).collect(),
            others: others.map(|it| it.name.clone()).collect(),
            ids,
            declared: xxhash_rust::xxh3::xxh3_64(
                &postcard::to_stdvec(&table.columns).expect("plain data serializes"),
            ),
        };
        let described = Described {
            schema: catalog.stored_name(table.schema, "").schema,
            name: table.name.clone(),
            is_full: key.is_none(),
            has_row_security: catalog.upwards(table).any(|it| it.has_row_security),
            columns: columns().map(describe).collect(),
            publications,
            lineage,
            lacks_lineage: false,
        };
        let lineage = postcard::to_stdvec(&described.lineage).expect("plain data serializes");
        let description = postcard::to_stdvec(&described).expect("plain data serializes");
        Some(Box::new(Self {
            id: table.id,
            name: described.name,
            digest: xxhash_rust::xxh3::xxh3_64(&[&description[..], &lineage].concat()),
            description,
            lineage,
            columns: columns().map(|(at, column)| (at, column.ty, is_key(at))).collect(),
            is_full: key.is_none(),
            refused,
            is_only_traced: !captures_all && catalog.publications_of(table).all(|it| it.is_trace()),
        }))
    }

    /// Those of the columns that it captures.
    pub fn positions(&self) -> impl Iterator<Item = usize> {
        self.columns.iter().filter(|_| !self.is_only_traced).map(|(at, ..)| *at)
    }

    pub fn note_row(
        &self,
        captured: &mut Option<Captured>,
        old: Option<&[Value]>,
        new: Option<&[Value]>,
    ) -> Result<()> {
        let (operation, verb) = match (old, new) {
            (None, _) => (Operation::Insert, None),
            (_, None) => (Operation::Delete, Some("delete from")),
            _ => (Operation::Update, Some("update")),
        };
        if let Some(verb) = verb.filter(|_| self.refused.has(operation)) {
            let (table, operation) = (&self.name, operation.name());
            let message = format!(
                "cannot {verb} table \"{table}\" because it does not have a replica identity and publishes {operation}s"
            );
            let hint = "Give it a primary key, or set REPLICA IDENTITY FULL using ALTER TABLE.";
            return Err(SqlError::new(SqlState::WRONG_OBJECT_STATE, message).with_hint(hint));
        }
        let keeps_key = |old: &[Value], new: &[Value]| {
            !self.is_full && self.columns.iter().all(|&(at, _, is_key)| !is_key || old[at] == new[at])
        };
        let old = old.filter(|old| new.is_none_or(|new| !keeps_key(old, new)));
        self.note(captured, operation, |body| {
            old.inspect(|old| self.write_tuple(body, if self.is_full { b'O' } else { b'K' }, old));
            new.inspect(|new| self.write_tuple(body, b'N', new));
        })
    }

    pub fn note_truncation(
        &self,
        captured: &mut Option<Captured>,
        restarts: bool,
        cascades: bool,
    ) -> Result<()> {
        self.note(captured, Operation::Truncate, |body| {
            body.push(u8::from(cascades) | u8::from(restarts) << 1)
        })
    }

    fn note(
        &self,
        captured: &mut Option<Captured>,
        operation: Operation,
        write: impl FnOnce(&mut Vec<u8>),
    ) -> Result<()> {
        let captured = captured.get_or_insert_default();
        self.mark(captured)?;
        if self.is_only_traced { Ok(()) } else { captured.add(Record::kind(operation), self.id, write) }
    }

    /// Says that the table has changed, which is all that a trace needs.
    pub fn mark(&self, captured: &mut Captured) -> Result<()> {
        if !captured.described.iter().rev().any(|last| *last == (self.id, self.digest)) {
            captured.described.retain(|(table, _)| *table != self.id);
            captured.described.push((self.id, self.digest));
            self.describe(captured)?;
        }
        Ok(())
    }

    fn describe(&self, captured: &mut Captured) -> Result<()> {
        captured.add(DESCRIPTION, self.id, |body| {
            body.extend(&self.description);
            body.extend(&self.lineage);
        })
    }

    /// Values are spelt in the one way that means the same under any settings.
    fn write_tuple(&self, body: &mut Vec<u8>, kind: u8, row: &[Value]) {
        let env = Env::default();
        body.push(kind);
        body.put_u16(self.columns.len() as u16);
        for &(position, ty, is_key) in &self.columns {
            if row[position].is_null() || (kind == b'K' && !is_key) {
                body.push(b'n');
                continue;
            }
            body.put_slice(b"t\0\0\0\0");
            let at = body.len() - 4;
            ty.write_text(&row[position], &env, body);
            set_length(body, at);
        }
    }
}
