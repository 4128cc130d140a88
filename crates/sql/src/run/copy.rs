//! From the fields of a COPY FROM to its rows. An error says where in the file it was met.

use std::borrow::Cow;

use values::{Result, SqlError, SqlState, Value};

use super::Carried;
use super::{Inputs, Row, Runner, ahead::Backlog, table::Changer};
use crate::{
    Argument, Format, Lines, Piece, Source, Statement,
    catalog::{Catalog, Table},
    plan::Step,
    plan::{Direct, Scalar, Slot, Write},
    sqlite::context::STEPS_PER_ROW,
    staging::Batches,
};

/// The rows of one statement of a COPY, in the order of the file.
pub(super) struct CopiedRows<'a> {
    runner: Runner<'a>,
    catalog: &'a Catalog,
    pub file: File<'a>,
    /// These make a row of fields that are meant for the columns at `targets`.
    scalars: &'a [Scalar],
    targets: &'a [usize],
    /// The fields at hand, how many bytes of them have been read, and those to come.
    batch: Cow<'a, [u8]>,
    read: usize,
    staged: Option<Batches>,
    fields: Row,
    /// The number of the latest row.
    pub count: u64,
    is_rereading: bool,
}

/// What an error says of the client's file.
#[derive(Clone, Copy)]
pub(super) struct File<'a>(&'a Statement, &'a Table);

impl File<'_> {
    pub fn blame(self, error: SqlError, row: u64, field: Option<(usize, Argument)>) -> SqlError {
        let Self(statement, table) = self;
        if error.state == SqlState::CANCELED {
            return error;
        }
        let place = statement.settings.as_ref().map(|it| it.lines.clone()).unwrap_or_default().place(row);
        let field = field.map(|(at, field)| {
            let is_text = field.source != Source::Parameter(Format::Binary);
            (&*table.columns[at].name, field.bytes.filter(|_| is_text))
        });
        Lines::blame(error, &table.name, &place, field)
    }
}

impl CopiedRows<'_> {
    /// Staged rows come again, but with NULL for the columns that the file lacks, since a default may differ each time.
    pub fn rewind(&mut self) {
        self.staged.iter_mut().for_each(Batches::rewind);
        (self.read, self.count, self.is_rereading) = (self.batch.len(), 0, true);
    }

    pub fn has_column(&self, position: usize) -> bool {
        self.targets.contains(&position)
    }

    pub fn next(&mut self) -> Result<Option<Row>> {
        while self.read == self.batch.len() {
            let Some(staged) = &mut self.staged else { return Ok(None) };
            let Some(batch) = staged.next(self.runner)? else { return Ok(None) };
            (self.batch, self.read) = (batch.into(), 0);
        }
        self.count += 1;
        let (start, mut column) = (self.read, None);
        self.read_row(&mut column).map(Some).map_err(|error| {
            let rest = &mut &self.batch[start..];
            let mut fields = self.targets.iter().map_while(|&at| Some((at, Argument::split_off(rest)?)));
            self.file.blame(error, self.count, fields.find(|(at, _)| Some(*at) == column))
        })
    }

    /// It leaves in `column` the one that it was working on.
    fn read_row(&mut self, column: &mut Option<usize>) -> Result<Row> {
        let Self { runner, scalars, targets, .. } = *self;
        account::spend(STEPS_PER_ROW + scalars.len())?;
        let mut rest = &self.batch[self.read..];
        let mut next_field = || Argument::split_off(&mut rest).ok_or_else(Batches::lost);
        // A row without columns comes as one NULL.
        if targets.is_empty() {
            next_field()?;
        }
        self.fields.clear();
        let context = runner.connection.context();
        for (&ty, &target) in runner.types.iter().zip(targets) {
            *column = Some(target);
            let value = self.fields.push_mut(next_field()?.decode(ty, &context.env)?);
            self.catalog.finish_reading(ty, value)?;
        }
        drop(context);
        self.read = self.batch.len() - rest.len();
        // With room for a rowid.
        let mut row = Row::with_capacity(scalars.len() + 1);
        for (at, scalar) in scalars.iter().enumerate() {
            *column = Some(at);
            row.push(match scalar {
                // No other column reads it.
                Scalar::Direct(Direct::Slot(Slot::Input(field, _))) => {
                    std::mem::take(&mut self.fields[*field])
                }
                _ if self.is_rereading && !targets.contains(&at) => Value::Null,
                _ => runner.value(scalar, Inputs::of(&self.fields))?,
            });
        }
        Ok(row)
    }
}

impl Changer<'_> {
    pub(super) fn copied_rows(
        &mut self,
        write: &Write,
        scalars: &[Scalar],
        targets: &[usize],
        mut insert: impl FnMut(&mut Self, Row) -> Result<()>,
    ) -> Result<()> {
        let (runner, catalog) = (self.runner, &*self.schema.catalog);
        let statement = self.statement.expect("a COPY is a statement");
        let file = File(statement, catalog.table(write.table.id));
        let staging = if let Piece::Staged(staging) = statement.piece { Some(staging) } else { None };
        let mut rows = CopiedRows {
            runner,
            catalog,
            file,
            scalars,
            targets,
            batch: statement.arguments.as_bytes().into(),
            read: 0,
            staged: staging.map(|staging| staging.batches(runner, catalog)).transpose()?,
            fields: Row::new(),
            count: 0,
            is_rereading: false,
        };
        let insert = |changer: &mut Self, number, row| {
            insert(changer, row).map_err(|error| file.blame(error, number, None))
        };
        if let Some(staging) = staging.filter(|_| self.builds_indexes_last) {
            return self.load(&write.table, rows, staging.fields() / targets.len().max(1) as u64, insert);
        }
        Backlog::run(self, write, insert, |add| {
            while let Some(row) = rows.next()? {
                add(row)?;
            }
            Ok(())
        })
    }
}

impl Carried {
    /// What is to run in the place of this statement. A STABLE function must see none of a COPY's rows, so where that
    /// matters each piece gives `None`, until the last gives them all.
    pub(super) fn join_pieces<'a>(
        &mut self,
        step: &Step,
        statement: &'a Statement,
    ) -> Result<Option<Cow<'a, Statement>>> {
        let goes_on = statement.piece == Piece::Early && self.may_wait;
        let mut whole = match self.pieces.take() {
            Some(mut whole) => {
                account::reserve(statement.arguments.size_in_bytes())?;
                whole.arguments.append(&statement.arguments);
                whole
            }
            None if goes_on && matches!(step, Step::Write(write) if !write.streams) => {
                Box::new(statement.clone())
            }
            None => return Ok(Some(Cow::Borrowed(statement))),
        };
        whole.piece = statement.piece;
        if goes_on {
            self.pieces = Some(whole);
            return Ok(None);
        }
        Ok(Some(Cow::Owned(*whole)))
    }
}
