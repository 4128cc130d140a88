//! Noting the locks of the statement that is running. They are listed however it ends, since an error that it raises may
//! rest on a row that it should have waited for.

mod searches;

use std::{collections::BTreeSet, mem, ops::Range};

use values::{Cell, Result, SqlError, SqlState, Value, fail};

pub(crate) use self::searches::Loop;
use self::searches::Search;
use super::{
    DEFINITIONS, Footprint, Guarded, IfLocked, Listing, Locking, Mode, RowName, Target, Wanted,
    draws::{Changes, Drawing},
    footprint::include,
    partial_run::{Lacking, PartialRun},
    replay::{NO_QUERY, Names, Replay, Searched},
    trace::Doings,
};
use crate::{Answer, Statement, catalog::Id, plan::Plan};

/// A statement that locks more rows than this locks their tables instead.
pub(super) const MOST_ROWS: usize = 50_000;
/// One that changes more without reading them back holds no lock on the rest.
const MOST_CHANGES: usize = 1000;

/// For each table without a primary key, the rowid of the first row that an open transaction has added to it. All later
/// ones are its own too. Others give those numbers to other rows, so they cannot name a lock. Nor do they need one.
pub(crate) type NewRows = Vec<(Id, i64)>;

#[derive(Default)]
pub(crate) struct Notes {
    pub locking: Locking,
    pub new_rows: NewRows,
    pub footprint: Footprint,
    /// The advisory locks among those that it wants.
    pub advisory: Vec<crate::advisory::Lock>,
    /// How many [calls](crate::advisory::Calls) the run has left to its session.
    pub calls: usize,
    lacking: Option<Lacking>,
    pub(super) drawing: Drawing,
    own: OfStatement,
}

#[derive(Default)]
struct OfStatement {
    seed: u64,
    is_step: bool,
    may_write: bool,
    replay: Option<Replay>,
    /// Deferred triggers have none, though they go by the replay of the statement that deferred them.
    has_first_run: bool,
    has_passed_free_row: bool,
    doings: Doings,
    /// Whether it reads back what it changes.
    returns_rows: bool,
    inserted_into: Vec<Id>,
    wanted: Vec<Wanted>,
    /// Set once it has entered a block with handlers: the parts of `wanted` that those have undone, in order.
    undone: Option<Vec<Range<usize>>>,
    searches: BTreeSet<Searched>,
    /// Whether it has run a query that would not wait for a lock.
    has_probed: bool,
    names: Names,
    /// Set while a loop is at a row that its first run did not have: the query that the row is from.
    new_turn: Option<Search>,
    /// Some of its rows have been cut off as a [window](crate::window).
    is_cut: bool,
    query: Query,
}

/// The innermost statement of SQL that is running.
#[derive(Default)]
pub(crate) struct Query {
    /// How many calls of stored code it is inside.
    depth: usize,
    /// Given at the latest when it first asks whether to skip a row.
    name: Option<u32>,
    /// See [`Wanted::timeout`].
    timeout: Option<u32>,
    /// A hash.
    text: u64,
    search: Option<Search>,
    /// How many locks it has taken without waiting.
    taken: usize,
    /// The table in which it has been allowed to pass over free rows, and whether those must be others' writes.
    has_passed_in: Option<(Id, bool)>,
    /// If it writes, a hash of its text and arguments.
    request: Option<u64>,
    /// It has read a table, or stored code inside it has.
    has_read: bool,
    /// It fails at its end, since this lock was not to be had.
    refused: Option<Wanted>,
    /// [`Changes::lockings`] when it began to work out its changes.
    lockings: u32,
    /// No earlier query of its statement has inserted into this table.
    first_inserts_into: Option<Id>,
}

/// Where a block with handlers began.
pub(crate) struct Mark(usize, NewRows, Changes);

impl Notes {
    pub fn begin_statement(&mut self, statement: &Statement, plan: &Plan) {
        self.own = OfStatement {
            seed: statement.seed,
            is_step: statement.is_step(),
            may_write: statement.may_write(),
            replay: statement.rows_taken().map(Replay::new),
            returns_rows: plan.columns.is_some(),
            has_first_run: statement.rows_taken().is_some() && !statement.is_by_commit(),
            ..OfStatement::default()
        };
        self.footprint.is_of_steps |= self.own.is_step;
        self.begin_draws(statement);
        self.begin_plan(plan, 0, &[]);
    }

    /// The statement may call stored code, and so come to queries in a replay that it does not run now.
    pub fn expect_code(&mut self) {
        self.note_search(Searched::Query(NO_QUERY));
    }

    /// Gives the error that takes the place of the statement's own outcome, if there is one.
    pub fn end_statement(&mut self) -> Result<()> {
        let ended = self.end_query(Query::default());
        if !self.stands() || self.hands_out_unlocked_row() {
            fail!(RETRY, "the rows that SKIP LOCKED would take have changed");
        }
        ended
    }

    /// A replay takes no locks. So while its transaction stays open, it may not take a row that the first run did not.
    fn hands_out_unlocked_row(&self) -> bool {
        let OfStatement { replay: Some(replay), wanted, .. } = &self.own else { return false };
        self.keeps_locks()
            && wanted.iter().any(|it| it.if_locked == IfLocked::Skip && !replay.took(it.target))
    }

    /// Hands over all that the statement has noted.
    pub fn list_in(&mut self, answer: &mut Answer) {
        let OfStatement { wanted, undone, searches, .. } = mem::take(&mut self.own);
        self.lacking.iter_mut().for_each(|lacking| lacking.looks_ahead = true);
        self.report_draws(answer);
        answer.guarded = undone.filter(|_| !wanted.is_empty()).map(|ranges| {
            let is_undone = |at: usize| {
                let range = ranges.get(ranges.partition_point(|range| range.end <= at));
                range.is_some_and(|range| range.contains(&at)) && wanted[at].if_locked != IfLocked::Skip
            };
            let targets = |undone: bool| {
                let places = (0..wanted.len()).filter(|&at| is_undone(at) == undone);
                BTreeSet::from_iter(places.map(|at| wanted[at].target))
            };
            Box::new(Guarded { undone: &targets(true) - &targets(false) })
        });
        (answer.locks, answer.searches) = (wanted.into(), searches.into_iter().collect());
    }

    /// Returns the query that it runs inside.
    pub fn begin_query(&mut self, depth: usize, timeout: Option<u32>) -> Query {
        mem::replace(&mut self.own.query, Query { depth, timeout, ..Query::default() })
    }

    pub fn end_query(&mut self, outer: Query) -> Result<()> {
        self.end_search();
        let query = mem::replace(&mut self.own.query, outer);
        self.own.query.has_read |= query.has_read;
        query.refused.map_or(Ok(()), |wanted| Err(wanted.refusal()))
    }

    pub fn begin_block(&mut self) -> Mark {
        self.own.undone.get_or_insert_default();
        self.footprint.changes.share();
        Mark(self.own.wanted.len(), self.new_rows.clone(), self.footprint.changes.clone())
    }

    /// The block's locks are still waited for, since its rows may be why it failed. A replay need not wait again.
    pub fn undo_block(&mut self, Mark(start, new_rows, changes): Mark) {
        let OfStatement { wanted, undone, replay, .. } = &mut self.own;
        self.new_rows = new_rows;
        if replay.is_some() && self.locking.listing == Listing::Taken {
            wanted.truncate(start);
        } else if let Some(undone) = undone {
            undone.truncate(undone.partition_point(|range| range.start < start));
            undone.push(start..wanted.len());
        }
        self.restore_changes(changes);
    }

    /// Returns whether the rows so far may go as a window. Only a query's first run takes locks, and that ends with its first window.
    pub fn cut(&mut self) -> bool {
        self.own.is_cut = self.advisory.is_empty() && !self.own.has_probed;
        self.own.is_cut
    }

    /// For a function that takes a lock, inside so many calls of stored code. Returns whether it has it.
    pub fn take(&mut self, wanted: Wanted, depth: usize) -> Result<bool> {
        if self.own.is_cut {
            return Err(SqlError::unsupported(
                "an advisory lock that a query first asks for after it has given many rows",
                "Read the query without a cursor, or take the lock in another statement.",
            ));
        }
        // A simple expression in stored code is evaluated without a query of its own.
        let outer = (depth != self.own.query.depth).then(|| self.begin_query(depth, wanted.timeout));
        let has_it = wanted.if_locked != IfLocked::Skip || !self.skips(&wanted, None);
        if has_it {
            self.want(wanted);
        }
        outer.map_or(Ok(()), |outer| self.end_query(outer)).map(|()| has_it)
    }

    pub fn is_taken(&self, wanted: &Wanted) -> bool {
        self.locking.is_taken.as_ref().is_some_and(|is_taken| is_taken(wanted))
    }

    /// For one that has just been wanted. A replay takes none.
    pub(super) fn is_to_be_taken(&self, wanted: &Wanted) -> bool {
        let is_held = self.locking.is_held.as_ref().is_none_or(|is_held| is_held(wanted));
        !is_held && !self.is_replay()
    }

    fn note_search(&mut self, searched: Searched) {
        if self.locking.listing != Listing::Taken {
            self.own.searches.extend([searched, Searched::Query(NO_QUERY)]);
        }
    }

    pub fn is_step(&self) -> bool {
        self.own.is_step
    }

    /// An advisory lock has no `row`.
    pub fn skips(&mut self, wanted: &Wanted, row: Option<&dyn Fn() -> RowName>) -> bool {
        self.name();
        match &self.own.replay {
            Some(replay) if replay.took(wanted.target) => false,
            Some(replay) if replay.was_busy(wanted) => true,
            _ if self.is_taken(wanted) => {
                self.note_search(Searched::busy(wanted));
                true
            }
            _ => self.passes_free_row(wanted, row),
        }
    }

    fn is_refused(&self, wanted: &Wanted) -> bool {
        let refused = &self.locking.refused;
        match &self.own.replay {
            Some(replay) => replay.was_busy(wanted),
            // Even NOWAIT waits for a moment, but once is enough.
            None if wanted.if_locked == IfLocked::Fail => !refused.is_empty() && self.is_taken(wanted),
            None => refused.contains(wanted) && self.is_taken(wanted),
        }
    }

    /// For the query that has just begun. `text` is a hash.
    pub fn begin_plan(&mut self, plan: &Plan, text: u64, arguments: &[Value]) {
        self.own.has_probed |= plan.probes_locks;
        self.own.query.text = text;
        self.begin_changes();
        self.follow_query(plan, text, arguments);
        // The lock on a definition follows that on its relation.
        for locks in plan.table_locks.chunk_by(|_, next| next.table == DEFINITIONS) {
            if !self.footprint.is_own(locks[0].table) {
                locks.iter().for_each(|&lock| self.want(lock));
            }
        }
    }

    /// What the query has drawn so far has no bearing on the rows that it goes on to change.
    pub fn begin_changes(&mut self) {
        self.own.query.lockings = self.footprint.changes.lockings;
    }

    pub(super) fn has_query_drawn(&self) -> bool {
        self.own.query.lockings != self.footprint.changes.lockings
    }

    pub(super) fn is_replay(&self) -> bool {
        self.own.replay.is_some()
    }

    pub fn want(&mut self, mut wanted: Wanted) {
        wanted.timeout = self.own.query.timeout;
        if self.own.query.refused.is_some() || self.footprint.is_own(wanted.table) {
            return;
        } else if wanted.if_locked == IfLocked::Skip {
            self.name();
            self.own.query.taken += 1;
            self.own.replay.iter_mut().for_each(|replay| replay.take(wanted.target));
        } else {
            if self.own.wanted.len() >= MOST_ROWS {
                wanted.target = Target::Table(wanted.table);
            }
            if self.is_refused(&wanted) {
                self.note_search(Searched::busy(&wanted));
                self.own.query.refused = Some(wanted);
                return;
            } else if !self.locking.refused.is_empty() {
                // Code that has tried until it got the lock would try for ever in a replay.
                self.own.searches.remove(&Searched::busy(&wanted));
            }
        }
        self.footprint.add(wanted);
        self.note_lock_for_draws(&wanted);
        let listed = &self.own.wanted;
        let is_listed = match self.locking.listing {
            // A row that was not skipped was free, and whoever has locked it since comes after us.
            Listing::Taken => {
                listed.is_empty() && wanted.if_locked != IfLocked::Skip && self.is_taken(&wanted)
            }
            _ => {
                let standing = self.own.undone.iter().flatten().last().map_or(0, |range| range.end);
                !listed[standing..].iter().rev().take(8).any(|recent| *recent == wanted)
            }
        };
        self.own.wanted.extend(is_listed.then_some(wanted));
        if is_listed && let Some(mut lacking) = self.lacking.take() {
            let is_row = matches!(wanted.target, Target::Row(_));
            // An upsert cannot update a row that it has made itself.
            let is_upserted =
                wanted.is_before_draw() && self.own.query.first_inserts_into == Some(wanted.table);
            let may_be_made_up = is_row
                && !is_upserted
                && (wanted.table == crate::advisory::NO_TABLE
                    || self.own.inserted_into.contains(&wanted.table));
            match may_be_made_up || lacking.looks_ahead {
                true => lacking.want_if_free(wanted, self.is_taken(&wanted)),
                false => lacking.want(wanted, self.own.undone.is_some()),
            }
            self.lacking = Some(lacking);
        }
    }

    /// A sequence lacks a grant. Returns whether that may be reserved without waiting for another lock than the first one's.
    pub fn note_lack(&mut self) -> bool {
        let OfStatement { wanted, undone, .. } = &self.own;
        self.lacking.get_or_insert_with(|| Lacking::new(wanted, undone.is_some())).admits_value()
    }

    /// For a run that stops for a shortage, after these answers.
    pub fn partial_run(&mut self, earlier: &[Answer]) -> PartialRun {
        let OfStatement { wanted, undone, .. } = mem::take(&mut self.own);
        self.lacking.take().unwrap_or_else(|| Lacking::new(&wanted, undone.is_some())).after(earlier)
    }

    pub(super) fn keeps_locks(&self) -> bool {
        matches!(self.locking.listing, Listing::Explicit | Listing::All)
    }

    pub fn heeds_changes(&self) -> bool {
        self.locks_changes() || self.follows_changes() && !self.footprint.is_full()
    }

    /// Whether a write must show each row that it changes.
    pub fn looks_at_rows(&self) -> bool {
        self.heeds_changes() || self.traces()
    }

    fn locks_changes(&self) -> bool {
        let OfStatement { wanted, returns_rows, replay, .. } = &self.own;
        match self.locking.listing {
            Listing::Explicit => false,
            _ if replay.as_ref().is_some_and(Replay::met_locks) => true,
            Listing::Taken => self.locking.is_taken.is_some() && wanted.is_empty(),
            Listing::All | Listing::Contents => *returns_rows || wanted.len() < MOST_CHANGES,
        }
    }

    fn want_for_change(&mut self, wanted: Wanted) {
        if self.locks_changes() { self.want(wanted) } else { self.footprint.add(wanted) }
    }

    /// `None` for a row of the transaction's own table, or one that is new in it and has only a rowid to tell it by.
    pub fn target<'a>(&self, table: Id, key: impl Iterator<Item = Cell<'a>>) -> Option<Target> {
        let (mut key, first_new) = (key.peekable(), self.new_rows.iter().find(|it| it.0 == table));
        match (first_new, key.peek()) {
            _ if self.footprint.is_own(table) => None,
            (Some((_, first_new)), Some(Cell::Integer(rowid))) if rowid >= first_new => None,
            _ => Some(Target::row(table, key)),
        }
    }

    pub fn note_new_row(&mut self, table: Id, rowid: i64) {
        match self.new_rows.iter_mut().find(|it| it.0 == table) {
            Some((_, first)) => *first = rowid.min(*first),
            None => self.new_rows.extend(self.own.is_step.then_some((table, rowid))),
        }
    }

    pub fn note_insert(&mut self, locked_as: Id) {
        if self.own.is_step && !self.own.inserted_into.contains(&locked_as) {
            self.own.inserted_into.push(locked_as);
            self.own.query.first_inserts_into = Some(locked_as);
        }
    }

    /// A replay does without.
    pub fn hold_table(&mut self, table: Id) {
        if self.keeps_locks() && !self.is_replay() {
            self.want(Wanted::on_table(table, Mode::Share, IfLocked::Wait));
        }
    }

    pub fn note_returning(&mut self) {
        self.own.returns_rows = true;
    }

    pub fn note_write(&mut self, table: Id) {
        if !self.footprint.is_own(table) {
            include(&mut self.footprint.written, table);
        }
        if self.locks_changes() {
            self.want(Wanted::on_table(table, Mode::RowExclusive, IfLocked::Wait));
        }
    }

    /// A foreign key has come to refer to this row. One that is `deferred` locks it only when it is checked.
    pub fn note_reference<'a>(
        &mut self,
        table: Id,
        key: impl Iterator<Item = Cell<'a>>,
        deferred: Option<Id>,
    ) {
        let on_table = Wanted::on_table(table, Mode::RowShare, IfLocked::Wait);
        let on_row =
            self.target(table, key).map(|target| Wanted { target, mode: Mode::AccessShare, ..on_table });
        for wanted in [on_table].into_iter().chain(on_row) {
            match deferred {
                Some(foreign_key) => self.footprint.defer(foreign_key, wanted),
                None => self.want_for_change(wanted),
            }
        }
    }

    pub fn note_check(&mut self, foreign_keys: &[Id]) {
        self.footprint.take_deferred(foreign_keys).into_iter().for_each(|wanted| self.want(wanted));
    }

    /// Some of this table's rows are updated or deleted. Returns whether each is to be [noted](Self::note_change).
    pub fn note_changes(&mut self, table: Id) -> bool {
        if !self.heeds_changes() {
            self.footprint.omit_rows_of(table);
            self.note_unlisted_changes(table);
        }
        self.heeds_changes()
    }

    /// SQLite has changed some of its rows by itself.
    pub fn note_changes_at_once(&mut self, table: &crate::plan::Writer) {
        self.note_changes(table.locked_as);
        if !self.traces() {
            self.lose_trace(table.root);
        }
    }

    pub fn note_change<'a>(&mut self, table: Id, key: impl Iterator<Item = Cell<'a>>, keeps_keys: bool) {
        if self.heeds_changes()
            && let Some(target) = self.target(table, key)
        {
            let is_read_back = self.own.returns_rows && self.locking.listing == Listing::All;
            let [blind, seen] = match keeps_keys {
                true => [Mode::RowExclusive, Mode::Exclusive],
                false => [Mode::KeyChange, Mode::AccessExclusive],
            }
            .map(|mode| Wanted { target, ..Wanted::on_table(table, mode, IfLocked::Wait) });
            // COMMIT must know that it has changed the row, and not only locked it.
            self.footprint.add(blind);
            if !is_read_back || self.is_replay() {
                self.note_blind_change(blind);
            }
            self.want_for_change(if is_read_back { seen } else { blind });
        }
    }
}

impl Wanted {
    /// The error of a statement that has waited for it in vain.
    pub fn refusal(&self) -> SqlError {
        let message = match (self.if_locked, self.target) {
            (IfLocked::Wait, _) => "canceling statement due to lock timeout",
            (_, Target::Table(_)) => "could not obtain lock on relation",
            _ => "could not obtain lock on row",
        };
        SqlError::new(SqlState::LOCK_NOT_AVAILABLE, message)
    }
}
