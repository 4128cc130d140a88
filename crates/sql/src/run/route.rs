//! Writing to a partitioned table. Its changes are worked out as any table's are, and each is then made in the partition
//! that holds the row, under that partition's constraints and triggers.

use std::sync::Arc;

use catalog::trigger::Event;
use values::{Result, SqlError, SqlState, Value};

use super::{
    Inputs, Row,
    table::{Change, Changer},
};
use crate::{
    plan::{Unique, Writer},
    syntax::refuse,
};

impl Change<'_> {
    /// The row by which its partition is found.
    pub fn placed_row(&self) -> &Row {
        let (Self::Insert(row) | Self::Update { old: row, .. } | Self::Delete(row)) = self;
        row
    }
}

impl Changer<'_> {
    /// The table that holds such a row, or `None` if that is `table` itself.
    pub(super) fn partition_for(&self, table: &Writer, row: &[Value]) -> Result<Option<Arc<Writer>>> {
        let Some(router) = &table.router else { return Ok(None) };
        self.check_within(table, row)?;
        let Some(id) = router.route(row) else {
            let table = self.schema.catalog.table(table.id);
            let (names, values) = (
                table.names(table.partition_key()).join(", "),
                self.spell(router.key.iter().map(|&(at, ty)| (ty, &row[at]))),
            );
            let message = format!("no partition of relation \"{}\" found for row", table.name);
            let detail = format!("Partition key of the failing row contains ({names}) = ({values}).");
            return Err(SqlError::new(SqlState::CHECK_VIOLATION, message)
                .with_table(&table.name)
                .with_detail(detail));
        };
        let partition = self.writer(id)?;
        Ok(self.partition_for(&partition, row)?.or(Some(partition)))
    }

    pub(super) fn check_within(&self, table: &Writer, row: &[Value]) -> Result<()> {
        if table.within.iter().all(|(router, own)| router.route(row) == Some(*own)) {
            return Ok(());
        }
        let name = &self.schema.catalog.table(table.id).name;
        let message = format!("new row for relation \"{name}\" violates partition constraint");
        Err(SqlError::new(SqlState::CHECK_VIOLATION, message).with_table(name))
    }

    /// An update of the key may move its row, as a deletion and an insertion.
    pub(super) fn apply_in(&mut self, table: &Writer, partition: &Arc<Writer>, change: Change) -> Result<()> {
        self.runner.connection.context().locks.note_write(partition.id);
        match change {
            Change::Update { old, new, .. }
                if let Some(other) = self.partition_for(table, &new)?.filter(|it| it.id != partition.id) =>
            {
                for (table, event) in [(partition, Event::Delete), (&other, Event::Insert)] {
                    let mut triggers = self.schema.catalog.table(table.id).triggers.iter();
                    if triggers
                        .any(|it| it.moment.is_before && it.moment.is_per_row && it.events.contains(&event))
                    {
                        return Err(SqlError::unsupported(
                            "moving a row between partitions with BEFORE DELETE or BEFORE INSERT triggers",
                            "Delete it, and insert it again.",
                        ));
                    }
                }
                self.apply(partition, Change::Delete(old))?;
                self.apply_in(table, &other, Change::Insert(new))
            }
            change => self.apply(partition, change),
        }
    }

    /// What the BEFORE ROW triggers of its partition make of a change.
    pub(super) fn before_row_in<'p>(
        &self,
        partition: &Writer,
        mut change: Change<'p>,
    ) -> Result<Option<Change<'p>>> {
        if let (Change::Insert(row) | Change::Update { new: row, .. }, false) =
            (&mut change, partition.is_edited())
        {
            self.generate_now(partition, row)?;
        }
        match self.before_row(partition, change)? {
            Some(Change::Insert(row)) if self.check_within(partition, &row).is_err() => {
                Err(SqlError::unsupported(
                    "moving a row to another partition in a BEFORE INSERT trigger",
                    "Give the key its value in the INSERT, or by a default.",
                ))
            }
            edited => Ok(edited),
        }
    }

    /// A row whose key in this index clashes with that of `row`.
    pub(super) fn rival(&self, table: &Writer, unique: &Unique, row: &Row) -> Result<Option<Row>> {
        let Some(partition) = self.partition_for(table, row)? else {
            return self.runner.first(&unique.probe, Inputs::of(row), &table.types);
        };
        let Some(part) = partition.uniques.iter().find(|it| it.part_of.contains(&unique.index)) else {
            return refuse("an upsert whose key is not yet attached in each partition");
        };
        let mut found = self.rival(&partition, part, row)?;
        found.iter_mut().for_each(|found| found.resize(table.types.len(), 0.into()));
        Ok(found)
    }
}
