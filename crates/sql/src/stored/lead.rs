//! What a statement's calls have done ahead of their turn.
//!
//! PostgreSQL takes one row at a time through its tests, its outputs and its BEFORE triggers, and a VOLATILE function sees all
//! that was written for earlier rows. We may gather all rows first, and only then act on each. That shows if a call for
//! a later row, while it was gathered, has read what is now written for an earlier one, or has written what is now read.

use catalog::Id;

#[derive(Default)]
pub struct Lead {
    stage: Stage,
    /// A WITH member makes all its rows before the first is gathered, so only the count of calls tells how far it has got.
    pub has_members: bool,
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
    Acting {
        row: usize,
        of: usize,
    },
}

/// The last time that a table was met while gathering, by the rows and the calls before it.
struct Visit {
    table: Id,
    rows: usize,
    calls: usize,
}

impl Lead {
    pub fn enter(&mut self, stage: Stage) {
        self.stage = stage;
        if let Stage::InTurn = stage {
            (self.read, self.changed) = Default::default();
        }
    }

    /// Notes that the statement's call number `call` reads or `changes` a table. False if that is out of turn.
    pub fn visit(&mut self, table: Id, changes: bool, call: usize) -> bool {
        let (own, other) =
            if changes { (&mut self.changed, &self.read) } else { (&mut self.read, &self.changed) };
        match self.stage {
            Stage::InTurn => true,
            Stage::Gathering(rows) => {
                own.retain(|it| it.table != table);
                own.push(Visit {
                    table,
                    rows,
                    calls: if self.has_members { call.saturating_sub(1) } else { 0 },
                });
                true
            }
            Stage::Acting { row, of } => {
                other.iter().all(|it| it.table != table || it.rows.max(it.calls.min(of - 1)) <= row)
            }
        }
    }
}
