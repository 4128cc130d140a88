//! Ids that a transaction draws after it has changed a row follow the order of that row's changes.
//!
//! Open transactions may change one row side by side, and COMMIT applies their changes in its own order. But a step keeps the
//! values that it has drawn. So before it draws, it [locks](Mode::BEFORE_DRAW) the rows that it has changed, until it ends.
//! A write draws as it works out a row, before it has changed that row, so it locks that one too.
//!
//! A replay may change a row that its first run did not, as when another has made the row of an upsert. It has no lock on
//! that one, so its caller must [know](Footprint::locks_before_draws).
//!
//! A value is in order only if those locks have been held ever since it was reserved. A step that comes to a draw without
//! one of them [gives its values up](Notes::before_draw). A transaction that has lost its locks after a value was used
//! [may not take them again](Footprint::has_drawn_under_locks).
//!
//! A transaction that arrived whole takes none of these locks. It only [says](crate::Effects::has_drawn_without_locks) that
//! it has left them out.

use std::mem;

use super::{
    DEFINITIONS, Footprint, IfLocked, Mode, Notes, Target, Wanted, footprint::include, list::List,
    notes::MOST_ROWS,
};
use crate::{
    Answer, Arguments, Effect, Statement,
    catalog::{Id, Sequence},
};

const LOCK_CHANGES: &str = "-- lock the changed rows";
/// The changes of any later steps are locked together.
const MOST_STARTS: usize = 256;

/// What an open transaction has changed since it last drew, without reading it back.
#[derive(Clone, Default)]
pub(super) struct Changes {
    pub rows: List,
    /// The seeds of the steps that may have changed them, each with how many came before it.
    starts: Vec<(u64, usize)>,
    /// The tables in which it has changed more rows than are listed.
    tables: Vec<Id>,
    /// How often it has locked them.
    pub lockings: u32,
    /// The locks that those times have called for.
    pub locked: List,
    /// A reserved value has been used that rests on some of those.
    are_relied_on: bool,
    /// They were taken for a draw in another database, which has been made by the time of the next statement.
    are_for_elsewhere: bool,
    /// It has drawn without the locks that they called for.
    are_passed_over: bool,
}

/// What the statement at hand has done about its draws.
#[derive(Default)]
pub(super) struct Drawing {
    /// Its latest draw was given a reserved value.
    is_granted: bool,
    /// It has wanted a lock that its transaction does not hold yet.
    lacks_lock: bool,
    /// See [`Statement::draw_without_locks`].
    waives_locks: bool,
    /// It has left some out, in its first run.
    has_waived_locks: bool,
}

/// The latest value that steps have been given of one sequence.
#[derive(Clone)]
pub(super) struct Draw {
    sequence: Id,
    value: i64,
    follows_change: bool,
    /// Others have drawn between two of their values, of which the first followed a change.
    has_gap: bool,
    /// Others have drawn since.
    is_overtaken: bool,
}

impl Changes {
    /// Before it is copied.
    pub fn share(&mut self) {
        self.rows.share();
        self.locked.share();
    }

    fn rely_if(&mut self, has_drawn: bool) {
        self.are_relied_on |= has_drawn && self.locked.len() > 0;
    }
}

impl Footprint {
    /// Its ids are in order if it has held these since it drew them.
    pub fn locks_before_draws(&self) -> impl Iterator<Item = Wanted> {
        self.changes.locked.iter()
    }

    pub fn has_drawn_under_locks(&self) -> bool {
        self.changes.are_relied_on
    }

    pub fn has_drawn_without_locks(&self) -> bool {
        self.changes.are_passed_over
    }

    pub fn has_overtaken_draws(&self) -> bool {
        self.draws.iter().any(|it| it.is_overtaken || it.has_gap)
    }
}

impl Notes {
    pub(super) fn follows_changes(&self) -> bool {
        self.keeps_locks() || self.locking.has_drawn && self.is_replay()
    }

    pub(super) fn note_blind_change(&mut self, change: Wanted) {
        if self.footprint.changes.rows.len() >= MOST_ROWS {
            self.note_unlisted_changes(change.table);
        } else if self.follows_changes() {
            self.footprint.changes.rows.add(Wanted { mode: Mode::BEFORE_DRAW, ..change });
            self.lock_if_drawn();
        }
    }

    pub(super) fn note_unlisted_changes(&mut self, table: Id) {
        if self.follows_changes() && table != DEFINITIONS {
            include(&mut self.footprint.changes.tables, table);
            self.lock_if_drawn();
        }
    }

    fn lock_if_drawn(&mut self) {
        if self.has_query_drawn() {
            self.lock_changes();
            self.footprint.changes.rely_if(self.drawing.is_granted);
        }
    }

    /// A lock that has just been wanted orders the draws too if it keeps a row to one transaction, as RETURNING and FOR UPDATE do.
    pub(super) fn note_lock_for_draws(&mut self, wanted: &Wanted) {
        let is_for_one = wanted.mode.stops_writers() && wanted.mode.excludes(wanted.mode);
        let is_on_data = wanted.table != DEFINITIONS && wanted.table != crate::advisory::NO_TABLE;
        if is_for_one && is_on_data && wanted.if_locked != IfLocked::Skip && self.is_to_be_taken(wanted) {
            self.drawing.lacks_lock = true;
            self.footprint.locks_after_drawing |= self.drawing.is_granted && self.has_query_drawn();
        }
    }

    pub(super) fn begin_draws(&mut self, statement: &Statement) {
        self.drawing = Drawing { waives_locks: statement.draws_without_locks(), ..Drawing::default() };
        let changes = &mut self.footprint.changes;
        changes.rely_if(changes.are_for_elsewhere);
        if statement.is_step() && statement.may_write() && changes.starts.len() < MOST_STARTS {
            changes.starts.push((statement.seed, changes.rows.len()));
        }
    }

    pub(super) fn report_draws(&mut self, answer: &mut Answer) {
        if mem::take(&mut self.drawing.has_waived_locks) {
            answer.effects_mut().has_drawn_without_locks = true;
        }
    }

    /// Before a step draws from a sequence that others use. Returns whether values that are reserved already may be used.
    pub fn before_draw(&mut self) -> bool {
        self.drawing.is_granted = false;
        if self.follows_changes() {
            self.lock_changes();
        }
        !self.drawing.lacks_lock
    }

    /// A step has been given a value that was reserved for it.
    pub fn note_grant(&mut self, sequence: &Sequence, value: i64, is_overtaken: bool) {
        let Footprint { changes, draws, .. } = &mut self.footprint;
        let earlier = draws.iter().position(|it| it.sequence == sequence.id).map(|at| draws.swap_remove(at));
        let skips = |it: &Draw| it.follows_change && it.value.wrapping_add(sequence.increment) != value;
        draws.push(Draw {
            sequence: sequence.id,
            value,
            follows_change: changes.locked.len() > 0 || self.drawing.waives_locks,
            has_gap: earlier.is_some_and(|it| it.has_gap || skips(&it)),
            is_overtaken,
        });
        changes.rely_if(true);
        self.drawing.is_granted = true;
    }

    /// For [`Statement::lock_changes`].
    pub fn lock_for_draw_elsewhere(&mut self, statement: &Statement) {
        let changes = &mut self.footprint.changes;
        let end = changes.starts.iter().position(|it| Some(it.0) == statement.first_left_unlocked());
        let starts = changes.starts.split_off(end.unwrap_or(changes.starts.len()));
        let count = starts.first().map_or(changes.rows.len(), |it| it.1);
        let later = changes.rows.split_off(count);
        self.drawing = Drawing::default();
        self.lock_changes();
        let changes = &mut self.footprint.changes;
        changes.starts = starts.into_iter().map(|(seed, before)| (seed, before - count)).collect();
        (changes.rows, changes.are_for_elsewhere) = (later, true);
    }

    fn lock_changes(&mut self) {
        let changes = &mut self.footprint.changes;
        changes.lockings = changes.lockings.wrapping_add(1);
        if self.drawing.waives_locks {
            let is_any = changes.rows.len() > 0 || !changes.tables.is_empty();
            changes.are_passed_over |= is_any;
            self.drawing.has_waived_locks |= is_any && !self.is_replay();
            return;
        }
        changes.starts.clear();
        let (rows, tables) = (mem::take(&mut changes.rows), mem::take(&mut changes.tables));
        let on_table = |table| Wanted::on_table(table, Mode::BEFORE_DRAW, IfLocked::Wait);
        for wanted in
            rows.iter().filter(|it| !tables.contains(&it.table)).chain(tables.iter().copied().map(on_table))
        {
            if self.footprint.is_own(wanted.table) {
                continue;
            }
            let locked = &mut self.footprint.changes.locked;
            locked.add(if locked.len() < MOST_ROWS { wanted } else { on_table(wanted.table) });
            if self.keeps_locks() {
                self.want(wanted);
            }
        }
    }

    /// For a block that a handler has undone. A value that it has drawn may outlive it, and so do the locks on earlier changes.
    pub(super) fn restore_changes(&mut self, before: Changes) {
        let undone = mem::replace(&mut self.footprint.changes, before);
        if undone.lockings != self.footprint.changes.lockings {
            self.lock_changes();
            self.footprint.changes.rely_if(undone.are_relied_on);
        }
    }
}

impl Wanted {
    /// Its client changed the row earlier, so a wait for it is out of that client's order.
    pub fn is_before_draw(&self) -> bool {
        self.mode == Mode::BEFORE_DRAW && matches!(self.target, Target::Row(_))
    }
}

impl Statement {
    /// A step that locks what its transaction has changed here, as it is about to draw in another database. From format 14 on.
    /// From format 15 on, it may leave out the changes of the step with the seed `until`, and of those after it.
    pub fn lock_changes(latest: &Self, until: Option<u64>, seed: u64) -> Self {
        let &Self { now, confined_to, privileges, timeout, .. } = latest;
        let (role, naming) = (latest.role.clone(), latest.naming.clone());
        let mut arguments = Arguments::default();
        until.inspect(|seed| arguments.push_number(&seed.to_string()));
        let mut own = Self::new(LOCK_CHANGES.into(), arguments, Effect::Write);
        own.sender.sends_views = latest.sender.sends_views;
        Self { now, seed, confined_to, privileges, timeout, role, naming, ..own }
    }

    /// Whether it is a step that has drawn, or has locked for a draw in another database.
    pub fn has_drawn(&self) -> bool {
        self.only_locks_changes() || self.grants.as_ref().is_some_and(|it| it.has_values())
    }

    /// For a step that [locks changes](Self::lock_changes).
    pub fn first_left_unlocked(&self) -> Option<u64> {
        str::from_utf8(self.arguments.iter().next()?.bytes?).ok()?.parse().ok()
    }

    pub fn only_locks_changes(&self) -> bool {
        *self.template == *LOCK_CHANGES
    }
}
