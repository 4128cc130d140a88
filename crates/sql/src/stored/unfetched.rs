//! What the query of a loop or a cursor has done for rows that PostgreSQL would not have fetched yet.
//!
//! We run the whole query before the body first runs. PostgreSQL fetches a batch at a time, so a VOLATILE call for a later row
//! sees what the body has written, is never made after an EXIT, and FOR UPDATE passes over a row that the body has changed.
//! Most calls in a select list simply [wait](crate::plan::Late). All else is noted here under the number of its row:
//!
//! | For a row that is not due yet, the query has | And the body | So |
//! |---|---|---|
//! | Called a function that read a table | Changes that table, or a setting | The call is made again when it is due, and must give the same |
//! | Changed a table or a setting, used a sequence, or notified | Uses the same, or leaves the loop | The statement is refused |
//! | Locked the row | Changes the row | The loop passes over it |

use std::collections::{BTreeMap, BTreeSet};

use catalog::{Id, polymorphic::Routine};
use values::{Result, SqlError};

use crate::run::Row;

/// Stand for what has no id.
pub const NOTIFICATIONS: Id = 0;
pub const SETTINGS: Id = 1;
/// Each takes some 200 bytes.
const MOST_CALLS: usize = 50_000;

/// Those of the loops and cursors that are open, by their numbers.
#[derive(Default)]
pub struct Watches(pub BTreeMap<usize, Watch>);

#[derive(Default)]
pub struct Watch {
    /// While the query runs, how many statements are under way around it.
    level: Option<usize>,
    now: When,
    /// The last use of each table, and of each thing that was changed.
    read: BTreeMap<Id, When>,
    changed: BTreeMap<Id, When>,
    calls: Vec<(When, Call)>,
    has_more_calls: bool,
    /// Each row's number with the [hash](crate::locks::hash) of a key that it has locked.
    locked: BTreeSet<(usize, u64)>,
    /// PostgreSQL has by now done all that leads to the rows before this one.
    fetched: usize,
    /// The body has changed what a call may have read.
    is_stale: bool,
}

/// How many rows the query had given, and how many times it had called or drawn.
#[derive(Clone, Copy, Default)]
struct When {
    row: usize,
    events: usize,
}

#[derive(Clone)]
pub struct Call {
    pub routine: Routine,
    pub arguments: Row,
    pub result: u64,
}

pub fn out_of_turn() -> SqlError {
    SqlError::unsupported(
        "a loop whose query has effects for rows that are not reached, or must see its body's changes, from this place",
        "Call the function in the loop's body or plainly in its select list, or declare it STABLE.",
    )
}

pub fn lost_row() -> SqlError {
    SqlError::unsupported(
        "changing a row that this query FOR UPDATE has yet to give",
        "Lock the rows in a query with no LIMIT, VOLATILE call or locking subquery, and fetch them one by one.",
    )
}

impl Watches {
    pub fn begin(&mut self, number: usize, level: usize) {
        self.0.insert(number, Watch { level: Some(level), ..Watch::default() });
    }

    /// The one whose query is the innermost of so many statements.
    pub fn gathering(&mut self, open: usize) -> Option<&mut Watch> {
        self.0.values_mut().next_back().filter(|it| it.level.is_some_and(|level| level + 1 == open))
    }

    /// Code reads or `changes` something. That is apart from the snapshots of the first `callers` statements.
    pub fn visit(&mut self, id: Id, changes: bool, callers: usize) -> Result<()> {
        account::spend(self.0.len())?;
        for watch in self.0.values_mut() {
            let is_ahead =
                |uses: &BTreeMap<Id, When>| uses.get(&id).is_some_and(|it| it.row >= watch.fetched);
            match watch.level {
                Some(level) if level >= callers => {}
                Some(_) => {
                    let uses = if changes { &mut watch.changed } else { &mut watch.read };
                    let last = uses.entry(id).or_default();
                    *last = When { row: last.row.max(watch.now.row), ..watch.now };
                }
                None if is_ahead(&watch.changed) => return Err(out_of_turn()),
                None => watch.is_stale |= changes && (id == SETTINGS || is_ahead(&watch.read)),
            }
        }
        Ok(())
    }

    /// Those that must hear of each row that is changed.
    pub fn with_locks(&self) -> impl Iterator<Item = usize> {
        let has_any =
            |it: &Watch| it.level.is_none() && it.locked.last().is_some_and(|last| last.0 >= it.fetched);
        self.0.iter().filter(move |(_, watch)| has_any(watch)).map(|(number, _)| *number)
    }
}

impl Watch {
    pub fn reach(&mut self, row: usize) {
        self.now.row = row;
    }

    pub fn count_event(&mut self) {
        self.now.events += 1;
    }

    pub fn note_call(&mut self, call: Call) {
        if self.calls.len() < MOST_CALLS {
            self.calls.push((self.now, call));
        } else {
            self.has_more_calls = true;
        }
    }

    pub fn note_lock(&mut self, key: u64) {
        self.locked.insert((self.now.row, key));
    }

    pub fn locks_of(&self, row: usize) -> impl Iterator<Item = u64> {
        self.locked.range((row, 0)..=(row, u64::MAX)).map(|it| it.1)
    }

    /// The query has given all its `rows`. If its `sites` run ahead, any event after their first may have been for the last
    /// row. Such a call is made again for that too, and for the row that its number suggests. Returns whether there is anything
    /// to watch for.
    pub fn end_query(&mut self, rows: usize, sites: Option<usize>, has_set: bool) -> bool {
        self.changed.extend(has_set.then_some((SETTINGS, When { row: rows, events: 0 })));
        if let Some(sites) = sites {
            let (sites, last, mut again) = (sites.max(1), rows.saturating_sub(1), Vec::new());
            for when in self.read.values_mut().chain(self.changed.values_mut()).filter(|it| it.events > sites)
            {
                when.row = when.row.max((when.events - 1) / sites).clamp(last, rows);
            }
            for (when, call) in self.calls.iter_mut().filter(|(when, _)| when.events > sites) {
                when.row = when.row.max((when.events - 1) / sites).min(rows);
                again.extend((when.row < last).then(|| (When { row: last, ..*when }, call.clone())));
            }
            self.calls.append(&mut again);
        }
        self.calls.sort_by_key(|(when, _)| std::cmp::Reverse(when.row));
        self.level = None;
        !(self.calls.is_empty() && self.changed.is_empty() && self.locked.is_empty())
    }

    pub fn check_nothing_is_left(&self) -> Result<()> {
        if self.changed.values().any(|it| it.row >= self.fetched) { Err(out_of_turn()) } else { Ok(()) }
    }

    /// PostgreSQL now comes to the rows before `end`. Returns the calls that must be made again.
    pub fn fetch(&mut self, end: usize) -> Result<Vec<Call>> {
        if self.is_stale {
            self.check_nothing_is_left()?;
            if self.has_more_calls {
                return Err(out_of_turn());
            }
        }
        self.fetched = end;
        let due = self.calls.split_off(self.calls.partition_point(|(when, _)| when.row >= end));
        Ok(due.into_iter().rev().filter(|_| self.is_stale).map(|(_, call)| call).collect())
    }
}
