//! Holding the rows of a write to the policies of row security. They come after BEFORE triggers, and before constraints.

use values::{Result, Value, fail};

use super::{Inputs, Runner, table::Change};
use crate::plan::{RowCheck, RowChecks, Write};

impl Runner<'_> {
    pub(super) fn check_policies(
        self,
        write: &Write,
        which: fn(&RowChecks) -> &[RowCheck],
        row: &[Value],
    ) -> Result<()> {
        for RowCheck { condition, message } in write.row_checks.as_deref().map_or(&[][..], which) {
            if self.value(condition, Inputs::of(row))? != Value::Bool(true) {
                fail!(INSUFFICIENT_PRIVILEGE, "{message}");
            }
        }
        Ok(())
    }

    pub(super) fn check_new_row(self, write: &Write, change: &Change) -> Result<()> {
        match change {
            Change::Insert(row) => self.check_policies(write, |it| &it.inserted, row),
            Change::Update { new, .. } => self.check_policies(write, |it| &it.updated, new),
            Change::Delete(_) => Ok(()),
        }
    }
}
