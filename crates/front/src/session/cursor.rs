//! Cursors. One holds a single [window](sql::window) of its query's rows, and asks for another when it moves out of that.

use std::{collections::BTreeMap, ops::Range, sync::Arc};

use sql::{
    Answer, Command, Format, Formats, Statement,
    scan::{Declaration, Motion},
    window::Window,
};
use values::{Result, SqlError, SqlState, fail};

use super::{
    Session, TEXT,
    left_open::Opener,
    outflow::Source,
    pending::{Describe, Fetch, Reply},
    portal::{PortalId, State},
};
use crate::{Backend, Routed, Transaction, count_answers};

/// Stands for the row after the last, until that has been seen.
const UNKNOWN_END: i64 = i64::MAX / 4;

#[derive(Clone)]
pub struct Cursor {
    pub id: PortalId,
    pub declaration: Declaration,
    pub opener: Opener,
    pub reading: Option<super::view::Reading>,
    /// The transaction that declared it has committed.
    pub is_committed: bool,
    /// In the text format.
    pub at_hand: Answer,
    /// How many rows come before those.
    passed: i64,
    /// Each window that it has had, with how many rows there are up to its end. Empty if it has all its rows at hand.
    windows: Arc<Vec<(Window, i64)>>,
    /// Its query, for when its transaction has committed.
    detached: Option<Arc<Routed>>,
    has_failed: bool,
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

/// The rows that a FETCH has yet to give.
pub struct Fetching {
    cursor: Box<str>,
    rows: Range<i64>,
    is_backwards: bool,
    formats: Formats,
}

impl Fetching {
    pub fn is_over(&self) -> bool {
        self.rows.is_empty()
    }
}

/// Rows are kept as text, and from first to last.
fn must_recast(answer: &Answer, formats: &Formats, is_backwards: bool) -> bool {
    let width = answer.columns.as_deref().map_or(0, <[_]>::len);
    (is_backwards && answer.count > 1) || (0..width).any(|at| formats.of(at) == Format::Binary)
}

fn overtaken(cursor: &str, hint: &str) -> SqlError {
    SqlError::unsupported(format_args!("a write before FETCH from a cursor {cursor}"), hint)
}

/// A FETCH, or else a MOVE.
#[derive(Clone, Copy)]
pub struct Travel {
    pub motion: Motion,
    pub returns_rows: bool,
}

impl Cursor {
    pub fn new(id: PortalId, declaration: Declaration, all: Answer) -> Self {
        let (rest, locked) = (all.clone(), all.listed_rows.iter().map(|&row| (row, false)).collect());
        Self {
            id,
            declaration,
            opener: Opener::Client,
            reading: None,
            is_committed: false,
            rest,
            passed: 0,
            windows: Arc::new(all.window.iter().map(|window| (**window, all.count as i64)).collect()),
            detached: None,
            has_failed: false,
            at_hand: all,
            position: 0,
            overtaken: None,
            locked,
        }
    }

    /// The row after the last.
    fn end(&self) -> i64 {
        match self.windows.last() {
            Some((window, _)) if window.has_more => UNKNOWN_END,
            Some((_, rows)) => rows + 1,
            None => self.at_hand.count as i64 + 1,
        }
    }

    /// Roughly what it takes besides its rows.
    pub fn extra_bytes(&self) -> usize {
        let query = self.detached.as_ref().map_or(0, |it| it.statement.size_in_bytes());
        self.at_hand.listed_rows.len() * 4 * size_of::<u64>() + size_of_val(&self.windows[..]) + query
    }

    /// Takes note of a later write of its transaction. PostgreSQL makes a row only when it is fetched.
    pub fn note_write(&mut self, write: &Answer) {
        if self.at_hand.reads_afresh && !self.is_committed {
            let hint = "Declare the function STABLE, or fetch the rows first.";
            self.overtaken = Some(overtaken("whose VOLATILE function reads a table", hint));
        } else if self.declaration.locks_rows
            && self.at_hand.listed_rows.is_empty()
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
        if rows.is_empty() || !self.windows.is_empty() {
            return Ok(());
        }
        self.overtaken.clone().map_or(Ok(()), Err)?;
        let width = self.at_hand.listed_rows.len() / self.at_hand.count as usize;
        let behind =
            &self.at_hand.listed_rows[(rows.start as usize - 1) * width..(rows.end as usize - 1) * width];
        if behind.iter().any(|row| self.locked[row]) {
            let hint = "Change only rows that you have fetched, or leave out FOR UPDATE.";
            return Err(overtaken("with FOR UPDATE, to a row that is yet to come,", hint));
        }
        Ok(())
    }

    /// Moves, and returns the rows to show, counted from 1, and whether it met them backwards.
    fn advance(&mut self, Travel { motion, returns_rows }: Travel) -> Result<(Range<i64>, bool)> {
        let (from, end) = (self.position, self.end());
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

    /// Whether [`Cursor::move_again`] would not do for this move.
    fn may_fail_on_other_rows(&self, motion: Motion, reply: &Reply) -> bool {
        let Reply::Rows { formats, fetch: None | Some(Fetch { limit: None, .. }), .. } = reply else {
            return true;
        };
        let is_odd = |(at, column): (usize, &sql::Column)| {
            formats.of(at) == Format::Binary
                && !values::Type::try_from(column.oid).is_ok_and(|it| !it.holds_composites())
        };
        let goes_forwards = matches!(motion, Motion::Rows(1..) | Motion::Relative(1..));
        !(goes_forwards || self.declaration.scrolls == Some(true))
            || self.overtaken.is_some()
            || self.at_hand.is_large() && must_recast(&self.at_hand, formats, !goes_forwards)
            || self.at_hand.columns.iter().flat_map(|columns| columns.iter()).enumerate().any(is_odd)
    }

    /// For one that has all its rows at hand, which have been [revised](super::revision).
    pub fn move_again(&mut self, travel: Travel, formats: &Formats) -> Result<Answer> {
        let (mut rows, is_backwards) = self.advance(travel)?;
        if !travel.returns_rows {
            return Ok(Answer::counted(Command::Move, (rows.end - rows.start) as u64));
        }
        let answer = self.take_rows(&mut rows);
        if must_recast(&answer, formats, is_backwards) {
            answer.recast(formats, is_backwards)
        } else {
            Ok(answer)
        }
    }

    pub fn take_rows_of(&mut self, revised: &Self) {
        (self.at_hand, self.rest, self.position) =
            (revised.at_hand.clone(), revised.rest.clone(), revised.position);
    }

    /// Takes those of these rows that are at hand out of the range, which they begin or end.
    fn take_rows(&mut self, wanted: &mut Range<i64>) -> Answer {
        let end = self.passed + self.at_hand.count as i64 + 1;
        let rows = wanted.start.clamp(self.passed + 1, end)..wanted.end.clamp(self.passed + 1, end);
        *wanted = if rows.start > wanted.start {
            wanted.start..rows.start.min(wanted.end)
        } else {
            rows.end.max(wanted.start)..wanted.end
        };
        let left = (end - rows.start) as u64;
        if left > self.rest.count {
            self.rest = self.at_hand.clone();
        }
        self.rest.split_off_rows((self.rest.count - left) as usize);
        let mut answer = self.rest.split_off_rows((rows.end - rows.start) as usize);
        answer.command = Command::Fetch;
        answer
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
        if !declaration.outlasts_transaction
            || self.block.interactive.as_ref().is_none_or(Transaction::may_detach)
        {
            self.ask_for_windows(statement, 0);
        }
        let describes = matches!(reply, Reply::Rows { describe: Describe::Asked, .. });
        Ok(Reply::Cursor { declaration: Box::new(declaration.clone()), describes })
    }

    pub(super) async fn fetch(&mut self, name: &str, travel: Travel, reply: Reply) -> Result<()> {
        // A move cannot be taken back if a statement before it turns out to have failed.
        self.run_pending_in_passing().await?;
        self.portals.check_unambiguous(name)?;
        let Some(cursor) = self.portals.cursor(name) else {
            self.portals.get(name)?;
            return Err(SqlError::unsupported("FETCH or MOVE on a portal that Bind made", "Send Execute."));
        };
        let (id, start) = (cursor.id, self.replies.bytes.len());
        if cursor.may_fail_on_other_rows(travel.motion, &reply) {
            self.rely_on_cursor(id);
        }
        let again = reply.clone();
        self.move_cursor(name, travel, reply).await?;
        self.note_motion(id, start, again, travel);
        Ok(())
    }

    async fn move_cursor(&mut self, name: &str, travel: Travel, reply: Reply) -> Result<()> {
        let cursor = self.portals.cursor(name).expect("it has just been found");
        let from = cursor.position;
        if matches!(travel.motion, Motion::Absolute(..0)) && cursor.declaration.scrolls == Some(true) {
            self.seek(name, UNKNOWN_END - 1).await?;
        }
        let cursor = self.portals.cursor(name).expect("it has just been found");
        let (rows, is_backwards) = cursor.advance(travel)?;
        cursor.check_unchanged(rows.start.min(from + 1)..rows.end)?;
        let Reply::Rows { formats, describe, fetch } = &reply else {
            unreachable!("a client's statement has a reply of rows")
        };
        let mut fetching = Fetching { cursor: name.into(), rows, is_backwards, formats: formats.clone() };
        if !travel.returns_rows {
            let Range { start, end } = fetching.rows;
            let is_known = cursor.windows.last().is_none_or(|&(_, seen)| end <= seen + 1);
            let last = if is_known { cursor.end() } else { self.seek(name, end - 1).await?.end() };
            self.answer(reply, Answer::counted(Command::Move, (end.min(last) - start.min(last)) as u64));
            return Ok(());
        }
        let mut parts = vec![self.fetch_part(&mut fetching).await?];
        // Its own portal keeps what is beyond such a limit.
        while !fetching.is_over() && matches!(fetch, Some(Fetch { limit: Some(_), .. })) {
            parts.push(self.fetch_part(&mut fetching).await?);
            self.make_room(parts.iter().map(Answer::size_in_bytes).sum()).await?;
        }
        let answer = if parts.len() == 1 { parts.remove(0) } else { Answer::joined(&parts) };
        if fetching.is_over() {
            self.answer(reply, answer);
        } else {
            if !matches!(describe, Describe::No) {
                self.replies.columns(answer.columns.as_deref(), formats);
            }
            self.replies.rows(&answer);
            self.begin_outflow(Source::Cursor(fetching), answer.count);
            fetch
                .iter()
                .for_each(|it| self.portals.set_state(it.portal, State::Rest(answer.clone().emptied())));
        }
        self.count_replies();
        Ok(())
    }

    /// The next rows of a FETCH, as far as one window has them.
    pub(super) async fn fetch_part(&mut self, fetching: &mut Fetching) -> Result<Answer> {
        let &mut Fetching { cursor: ref name, ref mut rows, is_backwards, ref formats } = fetching;
        let cursor = match rows.start < rows.end {
            true => self.seek(name, if is_backwards { rows.end - 1 } else { rows.start }).await?,
            false => self.portals.cursor(name).expect("it is being fetched from"),
        };
        *rows = rows.start.min(cursor.end())..rows.end.min(cursor.end());
        let mut answer = cursor.take_rows(rows);
        if must_recast(&answer, formats, is_backwards) {
            let formats = formats.clone();
            let recast = move |engine: &sql::Engine, options: &sql::RunOptions| {
                engine.on_account(options, || answer.recast(&formats, is_backwards))
            };
            answer = self.at_length(recast).await??;
            count_answers(std::slice::from_mut(&mut answer), &self.front.transit, &self.tenant())?;
        }
        Ok(answer)
    }

    /// Brings the window that has this row to hand, or else finds the end. As in PostgreSQL, a cursor does not get over a failure.
    async fn seek(&mut self, name: &str, row: i64) -> Result<&mut Cursor> {
        let (host, limit) = (&self.front.host, self.time_limit());
        let began = host.now();
        loop {
            let cursor = self.portals.cursor(name).expect("it is being fetched from");
            if cursor.has_failed {
                fail!(WRONG_OBJECT_STATE, "portal \"{name}\" cannot be run");
            }
            let number = cursor.windows.partition_point(|&(_, rows)| rows < row);
            if row >= cursor.end()
                || cursor.at_hand.window.as_ref().is_none_or(|it| it.number as usize == number)
            {
                break;
            }
            let detached = cursor.detached.as_deref().filter(|_| cursor.is_committed).cloned();
            let (known, _) = cursor.windows[number.min(cursor.windows.len() - 1)];
            let is_new = number == cursor.windows.len();
            cursor.has_failed = true;
            if limit.is_some_and(|limit| host.now() - began > limit) {
                return Err(sql::timed_out());
            }
            let mut answer = match is_new {
                true => self.window_after(&known, detached).await?,
                false => self.window(known.query, known.number, detached, |again| *again == known).await?,
            };
            self.cancel.get().cloned().map_or(Ok(()), Err)?;
            let cursor = self.portals.cursor(name).expect("it is being fetched from");
            cursor.passed = number.checked_sub(1).map_or(0, |before| cursor.windows[before].1);
            if let Some(window) = answer.window.as_deref().filter(|_| is_new) {
                Arc::make_mut(&mut cursor.windows).push((*window, cursor.passed + answer.count as i64));
            }
            answer.columns = cursor.at_hand.columns.take();
            (cursor.rest, cursor.at_hand, cursor.has_failed) = (answer.clone(), answer, false);
            cursor.position = cursor.position.min(cursor.end());
        }
        Ok(self.portals.cursor(name).expect("it is being fetched from"))
    }

    /// The cursors that will outlast this transaction.
    fn newly_held(&self) -> impl Iterator<Item = &Cursor> {
        self.portals.cursors.iter().filter(|it| it.declaration.outlasts_transaction && !it.is_committed)
    }

    /// Whether a statement that went with the commit could change what one of them should give.
    pub(super) fn holds_unsettled_cursor(&self) -> bool {
        !self.unfinished_held_queries().is_empty() || self.newly_held().any(|it| it.at_hand.reads_afresh)
    }

    /// The queries of those that have rows yet to be made.
    fn unfinished_held_queries(&self) -> Vec<u64> {
        let last_windows = self.newly_held().filter_map(|it| it.windows.last());
        last_windows.filter(|(it, _)| it.has_more).map(|(it, _)| it.query).collect()
    }

    /// A transaction that writes commits at a later moment than it has read, if its answers are the same there. Those must
    /// include the rows that its client will fetch afterwards. The last window's hash stands for them all.
    pub(super) async fn finish_held_queries(&mut self) -> Result<()> {
        // After the commit a refusal would come too late: the transaction may have deleted those rows.
        let unread = self.newly_held().filter(|it| it.position < it.at_hand.count as i64);
        unread.filter_map(|it| it.overtaken.clone()).try_for_each(Err)?;
        for query in self.unfinished_held_queries() {
            self.window(query, Window::LAST, None, |_| true).await?;
        }
        Ok(())
    }

    /// Comes before a commit, after which those WITH HOLD go on reading its snapshot.
    pub(super) fn detach_cursors(&mut self) {
        let Some(transaction) = &self.block.interactive else { return };
        let is_new = |cursor: &&mut Cursor| cursor.declaration.outlasts_transaction && !cursor.is_committed;
        for cursor in self.portals.cursors.iter_mut().filter(is_new) {
            cursor.detached =
                cursor.windows.first().and_then(|(it, _)| transaction.detach(it.query)).map(Arc::new);
        }
    }

    pub(super) fn refuse_to_execute_cursor(&mut self, name: &str, otherwise: SqlError) -> SqlError {
        match self.portals.cursor(name) {
            Some(_) => SqlError::new(SqlState::NOT_SUPPORTED, "Execute on a cursor is not supported")
                .with_hint("Send FETCH."),
            None => otherwise,
        }
    }
}
