//! Cursors. DECLARE runs the whole query and keeps its rows, as a portal that is read in parts does.

use std::{collections::BTreeMap, ops::Range};

use sql::{
    Answer, Command, Format, Statement,
    scan::{Declaration, Motion},
};
use values::{Result, SqlError, SqlState, fail};

use super::{
    Session, TEXT,
    pending::{Describe, Reply},
    portal::PortalId,
};
use crate::{Backend, count_answers};

#[derive(Clone)]
pub struct Cursor {
    pub id: PortalId,
    pub declaration: Declaration,
    /// The transaction that declared it has committed.
    pub is_committed: bool,
    /// In the text format.
    pub all: Answer,
    /// The rows from some row on, so that reading forwards passes over each only once.
    rest: Answer,
    /// The row that it is on, counted from 1. It may also be just before the first, or just after the last.
    pub position: i64,
    /// The refusal of its remaining rows, once a write may have changed what PostgreSQL would make of them.
    overtaken: Option<SqlError>,
    /// With FOR UPDATE, the tables' rows behind its own, and whether its transaction has changed each since. PostgreSQL
    /// would skip those.
    locked: BTreeMap<u64, bool>,
}

fn overtaken(cursor: &str, hint: &str) -> SqlError {
    SqlError::unsupported(format_args!("a write before FETCH from a cursor {cursor}"), hint)
}

impl Cursor {
    pub fn new(id: PortalId, declaration: Declaration, all: Answer) -> Self {
        let (rest, locked) = (all.clone(), all.listed_rows.iter().map(|&row| (row, false)).collect());
        Self { id, declaration, is_committed: false, rest, all, position: 0, overtaken: None, locked }
    }

    /// Roughly what it takes to tell which of its rows have changed.
    pub fn locked_bytes(&self) -> usize {
        self.all.listed_rows.len() * 4 * size_of::<u64>()
    }

    /// Takes note of a later write of its transaction. PostgreSQL makes a row only when it is fetched.
    pub fn note_write(&mut self, write: &Answer) {
        if self.all.reads_afresh && !self.is_committed {
            let hint = "Declare the function STABLE, or fetch the rows first.";
            self.overtaken = Some(overtaken("whose VOLATILE function reads a table", hint));
        } else if self.declaration.locks_rows
            && self.all.listed_rows.is_empty()
            && !write.listed_rows.is_empty()
        {
            let hint = "Lock the rows with a query of its own.";
            self.overtaken = Some(overtaken("with FOR UPDATE that reads more than plain tables", hint));
        }
        for row in &write.listed_rows {
            self.locked.entry(*row).and_modify(|is_changed| *is_changed = true);
        }
    }

    /// For the rows that it is about to give, or has passed over.
    fn check_unchanged(&self, rows: Range<i64>) -> Result<()> {
        if rows.is_empty() {
            return Ok(());
        }
        self.overtaken.clone().map_or(Ok(()), Err)?;
        let width = self.all.listed_rows.len() / self.all.count as usize;
        let behind =
            &self.all.listed_rows[(rows.start as usize - 1) * width..(rows.end as usize - 1) * width];
        if behind.iter().any(|row| self.locked[row]) {
            let hint = "Change only rows that you have fetched, or leave out FOR UPDATE.";
            return Err(overtaken("with FOR UPDATE, to a row that is yet to come,", hint));
        }
        Ok(())
    }

    /// Moves, and returns the rows to show, counted from 1, and whether it met them backwards.
    fn advance(&mut self, motion: Motion, returns_rows: bool) -> Result<(Range<i64>, bool)> {
        let (from, end) = (self.position, self.all.count as i64 + 1);
        let (to, rows, goes_back) = match motion {
            Motion::Rows(0) | Motion::Relative(0) => {
                (from, from..from + 1, returns_rows && (1..end).contains(&from))
            }
            Motion::Rows(count @ 1..) => (from + count, from + 1..from + count + 1, false),
            // To the very start, which is no move at all if it is there.
            Motion::Rows(count) if !returns_rows && count == -i64::from(u32::MAX) => (0, 0..from, from > 0),
            Motion::Rows(count) => (from + count, from + count..from, true),
            Motion::Relative(count) => (from + count, from + count..from + count + 1, count < 0),
            Motion::Absolute(row @ 0..) => (row, row..row + 1, from > 0 && row <= from),
            Motion::Absolute(row) => (end + row, end + row..end + row + 1, true),
        };
        match self.declaration.scrolls {
            // PostgreSQL leaves that to the query's plan.
            None if goes_back => {
                return Err(SqlError::unsupported(
                    "moving back in a cursor without SCROLL",
                    "Declare it with SCROLL.",
                ));
            }
            Some(false) if goes_back => fail!(WRONG_OBJECT_STATE, "cursor can only scan forward"),
            _ => self.position = to.clamp(0, end),
        }
        Ok((rows.start.clamp(1, end)..rows.end.clamp(1, end), to < from))
    }

    fn rows(&mut self, rows: Range<i64>) -> Answer {
        let wanted = self.all.count + 1 - rows.start as u64;
        if wanted > self.rest.count {
            self.rest = self.all.clone();
        }
        self.rest.split_off_rows((self.rest.count - wanted) as usize);
        self.rest.split_off_rows((rows.end - rows.start) as usize)
    }
}

impl<B: Backend> Session<'_, B> {
    /// Turns the statement of a cursor's query, and its reply, into those of DECLARE.
    pub(super) async fn declare(
        &mut self,
        declaration: &Declaration,
        statement: &mut Statement,
        reply: Reply,
    ) -> Result<Reply> {
        self.run_pending_in_passing().await?;
        if !declaration.outlasts_transaction && !self.is_in_block() {
            fail!(NO_ACTIVE_TRANSACTION, "DECLARE CURSOR can only be used in transaction blocks");
        }
        self.portals.check_room_for(&declaration.name)?;
        (statement.result_formats, statement.lists_rows) = (TEXT, declaration.locks_rows);
        let describes = matches!(reply, Reply::Rows { describe: Describe::Asked, .. });
        Ok(Reply::Cursor { declaration: Box::new(declaration.clone()), describes })
    }

    pub(super) async fn fetch(
        &mut self,
        name: &str,
        motion: Motion,
        returns_rows: bool,
        reply: Reply,
    ) -> Result<()> {
        // A move cannot be taken back if a statement before it turns out to have failed.
        self.run_pending_in_passing().await?;
        let Some(cursor) = self.portals.cursor(name) else {
            self.portals.get(name)?;
            return Err(SqlError::unsupported("FETCH or MOVE on a portal that Bind made", "Send Execute."));
        };
        let from = cursor.position;
        let (rows, is_backwards) = cursor.advance(motion, returns_rows)?;
        cursor.check_unchanged(rows.start.min(from + 1)..rows.end)?;
        let Reply::Rows { formats, .. } = &reply else {
            unreachable!("a client's statement has a reply of rows")
        };
        if !returns_rows {
            self.answer(reply, Answer::counted(Command::Move, (rows.end - rows.start) as u64));
            return Ok(());
        }
        let mut answer = cursor.rows(rows);
        answer.command = Command::Fetch;
        let width = answer.columns.as_deref().map_or(0, <[_]>::len);
        if (is_backwards && answer.count > 1) || (0..width).any(|at| formats.of(at) == Format::Binary) {
            let formats = formats.clone();
            let recast = move |engine: &sql::Engine, options: &sql::RunOptions| {
                engine.on_account(options, || answer.recast(&formats, is_backwards))
            };
            answer = self.at_length(recast).await??;
            count_answers(std::slice::from_mut(&mut answer), &self.front.transit, &self.tenant())?;
        }
        self.answer(reply, answer);
        self.count_replies();
        Ok(())
    }

    pub(super) fn refuse_to_execute_cursor(&mut self, name: &str, otherwise: SqlError) -> SqlError {
        match self.portals.cursor(name) {
            Some(_) => SqlError::new(SqlState::NOT_SUPPORTED, "Execute on a cursor is not supported")
                .with_hint("Send FETCH."),
            None => otherwise,
        }
    }
}
