//! Carrying out an [`InPlace`] UPDATE. No row is held longer than it takes to change it.

use rusqlite::functions::Context as Call;
use values::{Result, SqlError, Value};

use super::{
    Inputs, Output, Row,
    table::{Change, Changer},
};
use crate::{
    plan::{Assignment, InPlace, Write, Writer},
    sqlite::{Bound, giving_new_values, read},
};

impl Changer<'_> {
    /// Returns how many rows it changed.
    pub(super) fn update_in_place(
        &mut self,
        write: &Write,
        plan: &InPlace,
        assignment: &Assignment,
        output: &mut Output,
    ) -> Result<u64> {
        let (runner, table) = (self.runner, &*write.table);
        self.begin_change(table)?;
        let (mut count, mut new) = (0, Row::new());
        let mut new_value = |call: &Call| {
            if call.len() > 1 {
                // All that is left of the last row is about to be overwritten.
                let mut old = std::mem::take(&mut new);
                old.resize_with(table.types.len(), Value::default);
                for (argument, &at) in plan.inputs.iter().enumerate() {
                    old[at] = read(table.types[at], call.get_raw(argument + 1))?;
                }
                self.list_row(table.id, table.locator.iter().map(|&at| &old[at]));
                let published = table.published.as_ref().is_some_and(|it| it.is_full).then(|| old.clone());
                new = self.new_version(table, plan, assignment, old)?;
                if !self.passes(table, assignment, &new)? {
                    return Err(self.violation(table, plan, assignment, &new)?);
                }
                // No key is changed in place, so the new row has the old one's.
                self.publish(table, Some(published.as_ref().unwrap_or(&new)), Some(&new))?;
                if let Some(returning) = &write.returning {
                    output.push(runner.connection, &runner.values(returning, Inputs::of(&new))?)?;
                }
                count += 1;
            }
            let at = call.get_raw(0).as_i64().expect("the plan gives a position") as usize;
            Ok(Bound(table.types[at], std::mem::take(&mut new[at])))
        };
        giving_new_values(&mut new_value, || runner.first(&plan.sql, Inputs::default(), &[]))?;
        let changes = runner.connection.sqlite().changes();
        assert!(
            count == changes || runner.connection.file.is_doomed(),
            "SQLite asks once for each row that it changes"
        );
        Ok(count)
    }

    fn new_version(
        &self,
        table: &Writer,
        plan: &InPlace,
        assignment: &Assignment,
        mut row: Row,
    ) -> Result<Row> {
        let values = self.runner.values(&plan.values, Inputs::of(&row))?;
        if table.generated.is_empty() {
            assignment.columns.iter().zip(values).for_each(|(&at, value)| row[at] = value);
            return Ok(row);
        }
        let Change::Update { new, .. } = self.updated(table, row, assignment, values)? else {
            unreachable!()
        };
        Ok(new)
    }

    fn passes(&self, table: &Writer, assignment: &Assignment, new: &Row) -> Result<bool> {
        if assignment.stored.iter().any(|at| new[*at].is_null() && table.not_null.contains(at)) {
            return Ok(false);
        }
        let truths = table.checks.iter().map(|(_, check)| self.runner.value(check, Inputs::of(new)));
        Ok(values::decide(false, truths)? != Value::Bool(false))
    }

    /// The error shows all of the row, which SQLite has not changed yet.
    fn violation(
        &self,
        table: &Writer,
        plan: &InPlace,
        assignment: &Assignment,
        new: &Row,
    ) -> Result<SqlError> {
        let old = self.runner.first(&plan.whole, Inputs::of(new), &table.types)?;
        self.runner.connection.stop_if_doomed()?;
        let new = self.new_version(table, plan, assignment, old.expect("SQLite has just found it"))?;
        Ok(self.check(table, &new).expect_err("it has failed once"))
    }
}
