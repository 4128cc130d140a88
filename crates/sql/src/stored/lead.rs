//! What a statement's calls have done ahead of their turn.
//!
//! PostgreSQL takes one row at a time through its tests, its outputs and its BEFORE triggers, and a VOLATILE function sees all
//! that was written for earlier rows. We may gather all rows first, and only then act on each. That shows if a call for
//! a later row, while it was gathered, has read what is now written for an earlier one, or has written what is now read.

use catalog::Id;

#[derive(Default)]
pub struct Lead {
    stage: Stage,
    read: Vec<Visit>,
    changed: Vec<Visit>,
}

#[derive(Clone, Copy, Default)]
pub enum Stage {
    /// Calls come in PostgreSQL's order.
    #[default]
    InTurn,
    /// So many rows have been gathered.
    Gathering(usize),
    /// So many have been acted on.
    Acting(usize),
}

/// The last time that a table was met while gathering, by the rows before it.
struct Visit {
    table: Id,
    rows: usize,
}

impl Lead {
    pub fn enter(&mut self, stage: Stage) {
        self.stage = stage;
        if let Stage::InTurn = stage {
            (self.read, self.changed) = Default::default();
        }
    }

    /// Notes that a call reads or `changes` a table. False if that is out of turn.
    pub fn visit(&mut self, table: Id, changes: bool) -> bool {
        let (own, other) =
            if changes { (&mut self.changed, &self.read) } else { (&mut self.read, &self.changed) };
        match self.stage {
            Stage::InTurn => true,
            Stage::Gathering(rows) => {
                own.retain(|it| it.table != table);
                own.push(Visit { table, rows });
                true
            }
            Stage::Acting(row) => other.iter().all(|it| it.table != table || it.rows <= row),
        }
    }
}
