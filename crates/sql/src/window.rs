//! A query's rows, a *window* at a time, so that a result of any size takes little memory.
//!
//! A statement asks for one window by its number. Running it passes over the earlier ones, and stops at the end of its
//! own. So like any other statement it depends only on its image, and can run again anywhere. Its answer has a hash of
//! all the rows so far, by which one replay checks everything that a client has seen of a cursor.
//!
//! To pass over the same rows again and again would be quadratic. So a run may instead [hand each window over](handing_over)
//! and go on, which gives the same answers.

use serde::{Deserialize, Serialize};
use values::Result;

use crate::{Answer, Piece, Slice, Statement, plan::Plan, sqlite::Connection, transaction::complete};

/// The first rows come at once, and the later ones in few calls. The last size holds for all the rest.
const BYTES: [usize; 3] = [64 << 10, 256 << 10, 1 << 20];

scoped_tls_hkt::scoped_thread_local!(static TAKER: for<'a> &'a (dyn Fn(Answer) -> bool + 'a));

/// Which of its query's rows an answer has. One that has them all has no window.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Window {
    /// Its statement's seed.
    pub query: u64,
    pub number: u32,
    /// Of all the rows before it, and of those with its own.
    hashes: [[u8; 32]; 2],
    /// The next window may still turn out to be empty.
    pub has_more: bool,
}

impl Window {
    /// Asks for the one with which the query ends, whatever its number.
    pub const LAST: u32 = u32::MAX;

    /// For rows that no client sees, and no replay compares.
    pub(crate) fn unchecked(query: u64, number: u32, has_more: bool) -> Self {
        Self { query, number, has_more, ..Self::default() }
    }

    pub fn follows(&self, earlier: &Self) -> bool {
        self.hashes[0] == earlier.hashes[1]
    }
}

impl Statement {
    /// The first window has at least so many rows, unless there are no more.
    pub fn ask_for_first_window(&mut self, least_rows: usize) {
        self.piece = Piece::Window { number: 0, least_rows: least_rows.try_into().unwrap_or(u32::MAX) };
    }

    /// The one that it asks for. A write gives all its rows at once.
    pub fn window(&self) -> Option<u32> {
        match self.piece {
            Piece::Window { number, .. } if !self.may_write() => Some(number),
            Piece::Slice(Slice::Sort { window }) => Some(window),
            _ => None,
        }
    }

    pub fn for_window(&self, wanted: u32) -> Self {
        let mut statement = self.clone();
        if let Piece::Window { number, .. } | Piece::Slice(Slice::Sort { window: number }) =
            &mut statement.piece
        {
            *number = wanted;
        }
        statement
    }
}

impl Answer {
    pub fn has_more(&self) -> bool {
        self.window.as_ref().is_some_and(|window| window.has_more)
    }
}

/// While `run` lasts, a query gives `taker` the window that it was asked for, and each later one but the last, which is
/// the run's own answer. It goes on for as long as `taker` says so.
pub fn handing_over<T>(taker: &dyn Fn(Answer) -> bool, run: impl FnOnce() -> T) -> T {
    TAKER.set(taker, run)
}

/// Returns whether the run is to go on.
pub(crate) fn hand_over(connection: &Connection, answer: &Answer) -> Result<bool> {
    // These would be found out only at the end of the run.
    connection.check_order().and_then(|()| connection.stop_if_doomed())?;
    account::review()?;
    // What another thread frees would stay on this one's account.
    let copy = || Answer { rows: answer.rows.to_vec().into(), ..answer.clone() };
    Ok(TAKER.is_set() && account::uncharged(|| TAKER.with(|taker| taker(copy()))))
}

/// Cuts a query's rows into windows as they are made.
pub(crate) struct Cutter<'a> {
    plan: &'a Plan,
    statement: &'a Statement,
    wanted: u32,
    least_rows: u64,
    /// The one that is being filled, and how many rows it has.
    window: Window,
    count: u64,
}

impl<'a> Cutter<'a> {
    /// `None` if all the rows must be made at once, because that does more than read.
    pub fn new(plan: &'a Plan, statement: &'a Statement) -> Option<Self> {
        let Piece::Window { least_rows, .. } = statement.piece else { return None };
        let only_reads = !(plan.writes || plan.locks_rows || plan.reads_afresh) && plan.from_zero.is_empty();
        let (wanted, window) = (
            statement.window().filter(|_| only_reads)?,
            Window { query: statement.seed, ..Window::default() },
        );
        Some(Self { plan, statement, wanted, least_rows: least_rows.into(), window, count: 0 })
    }

    /// Follows each row that is added to `rows`. Returns whether the query is to stop.
    pub fn ends_run(&mut self, connection: &Connection, rows: &mut Vec<u8>) -> Result<bool> {
        self.count += 1;
        if rows.len() < BYTES[(self.window.number as usize).min(BYTES.len() - 1)]
            || self.count < self.least_rows
            || !connection.context().locks.cut()
        {
            return Ok(false);
        }
        self.close(rows, true);
        let is_wanted = self.window.number >= self.wanted;
        // Only the end of a run shows whether it has yet to be told where a sequence stands.
        let must_end =
            !TAKER.is_set() || self.window.number == 0 && connection.context().counters.has_been_read;
        if is_wanted && (must_end || !self.hand_over(connection, rows)?) {
            return Ok(true);
        }
        connection.context().running.iter_mut().for_each(|running| running.notices.clear());
        rows.clear();
        self.window.number += 1;
        (self.window.hashes[0], self.window.has_more) = (self.window.hashes[1], false);
        (self.count, self.least_rows) = (0, 0);
        Ok(false)
    }

    fn close(&mut self, rows: &[u8], has_more: bool) {
        let hash = blake3::Hasher::new().update(&self.window.hashes[0]).update(rows).finalize();
        (self.window.hashes[1], self.window.has_more) = (hash.into(), has_more);
    }

    fn hand_over(&self, connection: &Connection, rows: &[u8]) -> Result<bool> {
        let notices = connection.context().running.as_ref().map(|running| running.notices.clone());
        let mut answer = Answer {
            columns: self.plan.columns.clone(),
            effects: crate::Effects { notices: notices.unwrap_or_default(), ..Default::default() }.boxed(),
            window: Some(self.window.into()),
            rows: rows.to_vec().into(),
            ..Answer::counted(self.plan.command, self.count)
        };
        complete(&mut answer, self.plan, self.statement)?;
        hand_over(connection, &answer)
    }

    /// For the answer that the run ends with.
    pub fn finish(mut self, answer: &mut Answer) {
        if self.window.has_more || self.window.number > 0 {
            self.close(&answer.rows, self.window.has_more);
            (answer.count, answer.window) = (self.count, Some(self.window.into()));
        }
    }
}
