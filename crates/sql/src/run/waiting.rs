//! The checks and AFTER triggers that wait for the end of their statement, in order.
//!
//! A lone COPY may be of any size, and each of its rows may wait. So a run that [spills](pages::Spill) keeps them on disk.

use std::{collections::VecDeque, ops::Range, sync::Arc};

use catalog::Id;
use pages::Spool;
use serde::{Deserialize, Serialize};
use values::{Result, SqlError, SqlState, Value};

use super::{Row, trigger::Queued};
use crate::plan::Writer;

const BATCH_BYTES: usize = 256 << 10;

#[derive(Serialize, Deserialize)]
pub enum Unsettled {
    /// A row that had no parent, or might lose it, for the key at this index, when it was written.
    Orphan(usize, Row),
    /// A row that others may refer to, and what became of it.
    Parent(Row, Option<Row>),
    /// A row whose key another had, for the deferrable index at this position, when it was written.
    Duplicate(usize, Row),
    Triggers(Box<Queued>),
}

/// With its table.
pub type Waiting = (Arc<Writer>, Unsettled);

impl Unsettled {
    fn rows(&self) -> impl Iterator<Item = &Row> {
        let rows = match self {
            Self::Orphan(_, row) | Self::Duplicate(_, row) => [Some(row), None],
            Self::Parent(old, new) => [Some(old), new.as_ref()],
            Self::Triggers(queued) => queued.rows.each_ref().map(Option::as_ref),
        };
        rows.into_iter().flatten()
    }
}

#[derive(Default)]
pub struct Queue {
    entries: VecDeque<Entry>,
    /// Of the rows that have come since the last were set aside.
    new_bytes: usize,
    aside: Option<Box<Aside>>,
}

enum Entry {
    AtHand(Waiting),
    /// Where several are in the spool.
    Batch(Range<u64>),
}

struct Aside {
    spool: Spool,
    tables: host::Map<Id, Arc<Writer>>,
}

/// Nobody sees it. The run's account, or its spill, knows the cause.
fn spool_failed() -> SqlError {
    SqlError::new(SqlState::DISK_FULL, "could not use a temporary file")
}

impl Queue {
    pub fn push(&mut self, table: &Arc<Writer>, unsettled: Unsettled) -> Result<()> {
        self.new_bytes += size_of::<Entry>() + unsettled.rows().flatten().map(Value::size).sum::<usize>();
        self.entries.push_back(Entry::AtHand((table.clone(), unsettled)));
        if self.new_bytes < BATCH_BYTES { Ok(()) } else { self.set_aside() }
    }

    /// For the triggers of whole statements.
    pub fn append(&mut self, ending: &mut Vec<Waiting>) {
        self.entries.extend(ending.drain(..).map(Entry::AtHand));
    }

    /// It is sure to be asked only about those that have no rows.
    pub fn retain(&mut self, stays: impl Fn(&Waiting) -> bool) -> Result<()> {
        account::spend(self.entries.len() / 4)?;
        self.entries.retain(|entry| !matches!(entry, Entry::AtHand(waiting) if !stays(waiting)));
        Ok(())
    }

    fn set_aside(&mut self) -> Result<()> {
        self.new_bytes = 0;
        if self.aside.is_none() {
            self.aside = Spool::create().map(|spool| Aside { spool, tables: Default::default() }.into());
        }
        let Some(Aside { spool, tables }) = self.aside.as_deref_mut() else { return Ok(()) };
        let has_rows =
            |entry: &mut Entry| matches!(entry, Entry::AtHand((_, it)) if it.rows().next().is_some());
        let mut latest_first = Vec::new();
        while let Some(Entry::AtHand((table, unsettled))) = self.entries.pop_back_if(has_rows) {
            latest_first.push((table.id, unsettled));
            tables.entry(table.id).or_insert(table);
        }
        let bytes = postcard::to_stdvec(&latest_first).expect("plain data serializes");
        self.entries.push_back(Entry::Batch(spool.append(&bytes).ok_or_else(spool_failed)?));
        Ok(())
    }

    pub fn pop(&mut self) -> Result<Option<Waiting>> {
        let place = match self.entries.pop_front() {
            None => return Ok(None),
            Some(Entry::AtHand(waiting)) => return Ok(Some(waiting)),
            Some(Entry::Batch(place)) => place,
        };
        let Aside { spool, tables } = self.aside.as_deref().expect("a batch is in the spool");
        let batch =
            spool.read(place).and_then(|bytes| postcard::from_bytes::<Vec<(Id, Unsettled)>>(&bytes).ok());
        for (table, unsettled) in batch.ok_or_else(spool_failed)? {
            self.entries.push_front(Entry::AtHand((tables[&table].clone(), unsettled)));
        }
        self.pop()
    }
}
