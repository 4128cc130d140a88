//! From the fields of a COPY FROM to its rows. An error says where in the file it was met.

use values::{Result, SqlState};

use super::{Inputs, Row, table::Changer};
use crate::{
    Argument, Arguments, Format, Lines, Piece, Source,
    plan::{Scalar, Writer},
    sqlite::context::STEPS_PER_ROW,
};

impl Changer<'_> {
    /// `scalars` make a row of fields that are meant for the columns at `targets`.
    pub(super) fn copied_rows(
        &mut self,
        table: &Writer,
        scalars: &[Scalar],
        targets: &[usize],
        mut insert: impl FnMut(&mut Self, Row) -> Result<()>,
    ) -> Result<()> {
        let (runner, catalog) = (self.runner, &*self.schema.catalog);
        let (statement, table) = (self.statement.expect("a COPY is a statement"), catalog.table(table.id));
        let (mut count, mut values) = (0, Row::new());
        // It leaves in `column` the one that it was working on.
        let mut copy_row = |fields: &[Argument], column: &mut Option<usize>| {
            account::spend(STEPS_PER_ROW + scalars.len())?;
            values.clear();
            for ((field, &ty), &target) in fields.iter().zip(runner.types).zip(targets) {
                *column = Some(target);
                let value = values.push_mut(field.decode(ty, &runner.connection.context().env)?);
                catalog.finish_reading(ty, value)?;
            }
            // With room for a rowid.
            let mut row = Row::with_capacity(scalars.len() + 1);
            for (at, scalar) in scalars.iter().enumerate() {
                *column = Some(at);
                row.push(runner.value(scalar, Inputs::of(&values))?);
            }
            *column = None;
            insert(self, row)
        };
        let mut copy = |batch: &Arguments| {
            let (mut fields, mut column) = (Vec::with_capacity(targets.len()), None);
            for field in batch.iter() {
                fields.push(field);
                // A row without columns comes as one NULL.
                if fields.len() < targets.len() {
                    continue;
                }
                count += 1;
                match copy_row(&fields, &mut column) {
                    Err(error) if error.state != SqlState::CANCELED => {
                        let place = statement
                            .settings
                            .as_ref()
                            .map(|it| it.lines.clone())
                            .unwrap_or_default()
                            .place(count);
                        let field = targets.iter().zip(&fields).find(|(target, _)| Some(**target) == column);
                        let field = field.map(|(&at, field)| {
                            (
                                &*table.columns[at].name,
                                field.bytes.filter(|_| field.source != Source::Parameter(Format::Binary)),
                            )
                        });
                        return Err(Lines::blame(error, &table.name, &place, field));
                    }
                    copied => copied?,
                }
                fields.clear();
            }
            Ok(())
        };
        match statement.piece {
            Piece::Staged(staging) => staging.each(runner, catalog, copy),
            _ => copy(&statement.arguments),
        }
    }
}
