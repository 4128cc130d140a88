//! Working out which rows a write changes, and what it returns.

use std::{collections::BTreeSet, ops::ControlFlow, sync::Arc};

use values::{Result, SqlError, SqlState, Value};

use super::{
    Inputs, Output, Row,
    table::{Change, Changer, identity},
};
use crate::{
    plan::{OnConflict, Source, Step, Write, WriteKind, Writer},
    syntax::refuse,
};

/// Changes that have been worked out but not yet made.
pub type Later<'p> = Vec<(&'p Arc<Writer>, Change<'p>)>;

impl Changer<'_> {
    /// Returns how many rows it gave or changed. With `later`, it leaves the database as it is.
    pub(super) fn step<'p>(
        &mut self,
        step: &'p Step,
        output: &mut Output,
        later: Option<&mut Later<'p>>,
    ) -> Result<u64> {
        let (runner, mut count) = (self.runner, 0);
        match (step, later) {
            (Step::Query(sql), _) => runner.each(sql, Inputs::default(), output.types(), |row| {
                count += 1;
                output.push(runner.connection, row).map(ControlFlow::Continue)
            })?,
            (Step::Write(write), None) => {
                count =
                    self.write(write, output, &mut |changer, change| changer.apply(&write.table, change))?
            }
            (Step::Write(write), Some(later)) => count = self.rehearse(write, output, later)?,
        }
        Ok(count)
    }

    /// What ON CONFLICT does to a row depends on the rows before it, so it is tried and undone.
    fn rehearse<'p>(&mut self, write: &'p Write, output: &mut Output, later: &mut Later<'p>) -> Result<u64> {
        let tries = matches!(write.kind, WriteKind::Insert(_, Some(_)));
        if tries {
            self.runner.connection.execute("SAVEPOINT rehearsal", ())?;
        }
        let count = self.write(write, output, &mut |changer, change| {
            changer.runner.hold(change.row())?;
            later.push((&write.table, change.clone()));
            if tries { changer.apply(&write.table, change) } else { Ok(()) }
        })?;
        if tries {
            self.runner.connection.execute("ROLLBACK TO rehearsal", ())?;
            self.runner.connection.execute("RELEASE rehearsal", ())?;
            self.unsettled.clear();
        }
        Ok(count)
    }

    pub(super) fn apply_together(&mut self, changes: Later) -> Result<()> {
        let mut changed = BTreeSet::new();
        for (table, change) in changes {
            if let Change::Update { old, .. } | Change::Delete(old) = &change
                && !changed.insert((table.id, identity(table, old)))
            {
                return refuse("changing one row twice in one statement");
            }
            self.apply(table, change)?;
        }
        Ok(())
    }

    fn write<'p>(
        &mut self,
        write: &'p Write,
        output: &mut Output,
        make: &mut dyn FnMut(&mut Self, Change<'p>) -> Result<()>,
    ) -> Result<u64> {
        let (runner, mut count) = (self.runner, 0);
        let mut report = |change: &Change, others: &[Value]| {
            count += 1;
            let Some(returning) = &write.returning else { return Ok(()) };
            output.push(runner.connection, &runner.values(returning, Inputs(change.row(), others))?)
        };
        let on_conflict = if let WriteKind::Insert(_, clause) = &write.kind { clause.as_ref() } else { None };
        let mut affected = BTreeSet::new();
        let mut finish = |changer: &mut Self,
                          change: Change<'p>,
                          report: &mut dyn FnMut(&Change, &[Value]) -> Result<()>| {
            let change = match (on_conflict, change) {
                (Some(clause), Change::Insert(row)) => {
                    changer.resolve(&write.table, clause, row, &affected)?
                }
                (_, change) => return make(changer, change),
            };
            let Some(change) = change else { return Ok(()) };
            report(&change, &[])?;
            let mut row =
                on_conflict.is_some_and(|clause| clause.update.is_some()).then(|| change.row().clone());
            make(changer, change)?;
            if let Some(row) = &mut row {
                if let Some(rowid @ Value::Null) = row.get_mut(write.table.width) {
                    *rowid = runner.connection.sqlite().last_insert_rowid().into();
                }
                affected.insert(identity(&write.table, row));
            }
            Ok(())
        };

        let mut waiting = Vec::new();
        self.candidates(write, &mut |changer, change, others| {
            if on_conflict.is_none() {
                report(&change, others)?;
            }
            if write.streams {
                return finish(changer, change, &mut report);
            }
            runner.hold(waiting.push_mut(change).row())
        })?;
        waiting.into_iter().try_for_each(|change| finish(self, change, &mut report))?;
        Ok(count)
    }

    /// Each change that a write asks for, with the values of its FROM or USING.
    fn candidates<'p>(
        &mut self,
        write: &'p Write,
        visit: &mut dyn FnMut(&mut Self, Change<'p>, &[Value]) -> Result<()>,
    ) -> Result<()> {
        let (runner, table, none) = (self.runner, &*write.table, Inputs::default());
        let width = table.types.len();
        let mut insert = |changer: &mut Self, mut row: Row| {
            row.resize(width, Value::Null);
            changer.generate(table, &mut row)?;
            visit(changer, Change::Insert(row), &[])
        };
        match &write.kind {
            WriteKind::Insert(Source::Values(rows), _) => {
                rows.iter().try_for_each(|row| insert(self, runner.values(row, none)?))
            }
            WriteKind::Insert(Source::Copy(row), _) => (runner.arguments.chunks(runner.types.len().max(1)))
                .try_for_each(|fields| insert(self, runner.values(row, Inputs::of(fields))?)),
            WriteKind::Insert(Source::Query(sql, types, row), _) => runner.each(sql, none, types, |found| {
                insert(self, runner.values(row, Inputs::of(found))?).map(ControlFlow::Continue)
            }),
            WriteKind::Update(sql, types, assignment) => runner.each(sql, none, types, |found| {
                let others = found.split_off(width + assignment.columns.len());
                let values = found.split_off(width);
                let change = self.updated(table, std::mem::take(found), assignment, values)?;
                visit(self, change, &others).map(ControlFlow::Continue)
            }),
            WriteKind::Delete(sql, types) => runner.each(sql, none, types, |found| {
                let others = found.split_off(width);
                visit(self, Change::Delete(std::mem::take(found)), &others).map(ControlFlow::Continue)
            }),
        }
    }

    /// What ON CONFLICT makes of a proposed row. `affected` are the rows that the statement has written.
    fn resolve<'p>(
        &self,
        table: &Writer,
        clause: &'p OnConflict,
        proposed: Row,
        affected: &BTreeSet<Vec<u8>>,
    ) -> Result<Option<Change<'p>>> {
        let runner = self.runner;
        let probe = |&arbiter: &usize| {
            runner.first(&table.uniques[arbiter].probe, Inputs::of(&proposed), &table.types).transpose()
        };
        let Some(old) = clause.arbiters.iter().find_map(probe).transpose()? else {
            return Ok(Some(Change::Insert(proposed)));
        };
        self.check(table, &proposed)?;
        let Some(update) = &clause.update else { return Ok(None) };
        if !affected.is_empty() && affected.contains(&identity(table, &old)) {
            let message = "ON CONFLICT DO UPDATE command cannot affect row a second time";
            return Err(SqlError::new(SqlState::CARDINALITY_VIOLATION, message)
                .with_hint("Ensure that no rows proposed for insertion within the same command have duplicate constrained values."));
        }
        let both = Inputs(&old, &proposed);
        if let Some(condition) = &update.condition
            && runner.value(condition, both)? != Value::Bool(true)
        {
            return Ok(None);
        }
        let values = runner.values(&update.values, both)?;
        self.updated(table, old, &update.assignment, values).map(Some)
    }
}
