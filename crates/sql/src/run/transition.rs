//! Gathering the rows of transition tables.

use std::sync::Arc;

use catalog::{
    Id,
    trigger::{Event, Trigger},
};
use values::{Result, SqlError};

use super::{Row, table::Changer, trigger::event_of};
use crate::{
    Piece,
    plan::Writer,
    variables::{Shape, Transition},
};

/// The old and the new rows of one kind of change to one table. The actions of foreign keys add theirs, until a trigger has seen it.
pub struct Capture {
    of: (Id, Event),
    rows: [Arc<Vec<Row>>; 2],
    is_closed: bool,
}

impl Changer<'_> {
    /// The position of the capture that such changes now go to, if any trigger wants them.
    pub(super) fn open_capture(&mut self, table: &Writer, event: Event) -> Option<usize> {
        table.triggered.as_ref().filter(|it| it.captures.contains(&event))?;
        account::charge(self.captures.len() / 4);
        self.captures.iter().rposition(|it| it.of == (table.id, event) && !it.is_closed).or_else(|| {
            self.captures.push(Capture { of: (table.id, event), rows: Default::default(), is_closed: false });
            Some(self.captures.len() - 1)
        })
    }

    pub(super) fn capture(&mut self, table: &Writer, rows: [Option<&Row>; 2]) -> Result<()> {
        let Some(at) = self.open_capture(table, event_of(rows)) else { return Ok(()) };
        self.check_is_whole()?;
        let definition = self.schema.catalog.table(table.id);
        for (kept, row) in self.captures[at].rows.iter_mut().zip(rows) {
            let live =
                |row: &Row| definition.live_columns().map(|(at, _)| row[at].copy()).collect::<Result<Row>>();
            Arc::make_mut(kept).extend(row.map(live).transpose()?);
        }
        Ok(())
    }

    /// Nothing of a statement's triggers is carried from one piece of a COPY to the next.
    pub(super) fn check_is_whole(&self) -> Result<()> {
        if self.statement.is_some_and(|it| it.piece == Piece::Early) {
            let what = "so large a COPY into a table with statement triggers or transition tables";
            return Err(SqlError::unsupported(what, "Copy fewer rows at a time."));
        }
        Ok(())
    }

    /// The tables that a trigger is about to see.
    pub(super) fn transitions(
        &mut self,
        capture: Option<usize>,
        trigger: &Trigger,
        shape: &Arc<Shape>,
    ) -> Vec<Transition> {
        let Some(capture) = capture.filter(|_| trigger.has_transitions()).map(|at| &mut self.captures[at])
        else {
            return Vec::new();
        };
        if !std::mem::replace(&mut capture.is_closed, true) {
            self.begun.retain(|begun| *begun != capture.of);
        }
        let table = |(name, rows): (&Option<String>, &Arc<Vec<Row>>)| {
            Some(Transition { name: name.clone()?, shape: shape.clone(), rows: rows.clone() })
        };
        trigger.transitions.iter().zip(&capture.rows).filter_map(table).collect()
    }
}
