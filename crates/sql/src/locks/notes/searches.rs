//! Which free rows the searches of a [replay](crate::locks::replay) pass over, and whether its statement then stands.

use std::sync::Arc;

use values::Value;

use super::{Notes, OfStatement, Query};
use crate::{
    catalog::Id,
    locks::{
        Listing, RowName, Wanted,
        footprint::include,
        replay::{self, CONSULTS_TABLES, Searched, hash_of},
        trace::{Reliance, Written},
    },
    plan::Plan,
};

/// A query that looks at locks, or whose rows a loop may try to lock.
#[derive(Clone)]
pub(super) struct Search {
    /// As often as it reads each.
    tables: Arc<[Id]>,
    /// The first run made it too, with the same arguments and after the same writes to its tables.
    is_repeated: bool,
    calls_code: bool,
    combines_rows: bool,
}

impl Search {
    /// Whether a row that it finds now, and did not at first, must be one that another transaction has written.
    fn is_plain(&self, locked: Id) -> bool {
        // An advisory lock is in no table, and may be tried for a whole group of rows.
        let judges_each_alone = matches!(self.tables[..], [only] if only == locked || !self.combines_rows);
        self.is_repeated && !self.calls_code && judges_each_alone
    }
}

/// A loop over a query's rows, whose body may try to lock them.
pub(crate) struct Loop {
    name: u32,
    search: Search,
    outer_turn: Option<Search>,
}

impl Notes {
    /// Whether each row that is written is to be [traced](Self::trace_row).
    pub fn traces(&self) -> bool {
        let trace = &self.footprint.trace;
        self.own.is_step
            && !trace.is_full()
            && match self.locking.listing {
                Listing::All => true,
                Listing::Contents => false,
                _ if self.locking.keeps_rows => true,
                Listing::Explicit => self.own.has_probed || trace.has_searched(),
                Listing::Taken => false,
            }
    }

    pub fn trace_row(&mut self, row: Written) {
        let OfStatement { doings, query, .. } = &mut self.own;
        self.footprint.trace.note_row(doings, row, query.request.filter(|_| !query.has_read));
    }

    /// Some of its rows have been written without being traced.
    pub fn lose_trace(&mut self, table: Id) {
        if self.follows_queries() {
            self.footprint.trace.note_unknown_rows(&mut self.own.doings, table, self.locking.keeps_rows);
        }
    }

    /// A run that ends its transaction with every free row has nothing to compare, and no search to note.
    fn follows_queries(&self) -> bool {
        self.locking.listing != Listing::Taken
            || self.locking.keeps_rows
            || self.footprint.trace.has_searched()
    }

    /// Notes that the statement has come to this. Returns whether it is a replay whose first run did too.
    fn come_to(&mut self, name: u32) -> bool {
        self.note_search(Searched::Query(name));
        self.own.replay.as_ref().is_some_and(|replay| replay.came_to(name))
    }

    fn begin_search(&mut self, name: u32, plan: &Plan, arguments: &[Value]) -> Search {
        let own_rows =
            Vec::from_iter(plan.searched.iter().map(|&it| (it, self.footprint.trace.own_rows(it))));
        plan.searched.iter().for_each(|&table| include(&mut self.own.doings.searched, table));
        let calls_code = plan.call_sites > 0;
        if calls_code || plan.searched.len() > 1 {
            self.note_search(Searched::Query(CONSULTS_TABLES));
        }
        Search {
            tables: plan.searched.clone(),
            is_repeated: self.come_to(replay::name(&(name, arguments, &own_rows))),
            calls_code,
            combines_rows: plan.combines_rows,
        }
    }

    /// For the query that has just begun. `text` is a hash.
    pub(super) fn follow_query(&mut self, plan: &Plan, text: u64, arguments: &[Value]) {
        if !self.follows_queries() {
            return;
        } else if plan.writes {
            self.own.query.request = Some(hash_of(&(text, arguments)));
        }
        if (plan.probes_locks || plan.tries_advisory_lock) && self.own.is_step {
            let name = self.give_name();
            self.own.query.search = Some(self.begin_search(name, plan, arguments));
        }
        let OfStatement { doings, query, .. } = &mut self.own;
        query.has_read = !plan.searched.is_empty();
        let shows_only_its_rows = plan.searched.len() == 1 && (plan.probes_locks || !plan.combines_rows);
        if query.search.is_none() || !shows_only_its_rows {
            plan.searched.iter().for_each(|&table| include(&mut doings.read, table));
        }
    }

    pub(super) fn end_search(&mut self) {
        if let Some((locked, _)) = self.own.query.has_passed_in {
            self.rely_on_sources(self.plain_source(locked), locked);
        }
        if let Query { name: Some(name), taken: taken @ 1.., .. } = self.own.query
            && self.come_to(replay::name(&(name, taken)))
            && let Some(findings) = self.locking.findings.as_ref().filter(|_| !self.locking.keeps_rows)
        {
            findings.lock().satisfied.insert((self.own.seed, name));
        }
    }

    /// Of the query at hand, which looks at locks.
    pub(super) fn name(&mut self) -> u32 {
        self.own.has_probed = true;
        self.give_name()
    }

    fn give_name(&mut self) -> u32 {
        if let Some(name) = self.own.query.name {
            return name;
        }
        let name = self.own.names.next(self.own.query.text);
        self.own.query.name = Some(name);
        self.come_to(name);
        name
    }

    pub fn begin_loop(&mut self, plan: &Plan, text: u64, arguments: &[Value]) -> Option<Loop> {
        (self.follows_queries() && !plan.searched.is_empty()).then(|| {
            let name = self.own.names.next(!text);
            Loop {
                name,
                search: self.begin_search(name, plan, arguments),
                outer_turn: self.own.new_turn.clone(),
            }
        })
    }

    /// Without a row, the loop is over.
    pub fn turn(&mut self, of: &Loop, row: Option<&[Value]>) {
        let is_new = row.is_some_and(|row| !self.come_to(replay::name(&(of.name, row))));
        let own = (is_new && self.own.replay.is_some()).then(|| of.search.clone());
        self.own.new_turn = own.or_else(|| of.outer_turn.clone());
    }

    /// For a lock that nobody holds, and that the first run did not take.
    pub(super) fn passes_free_row(&mut self, wanted: &Wanted, row: Option<&dyn Fn() -> RowName>) -> bool {
        if !self.locking.keeps_rows || !self.own.has_first_run {
            return false;
        }
        // Nothing is kept of a run that only compares rows.
        let Some(findings) = self.locking.findings.clone() else { return true };
        let is_doubtful = match self.own.query.has_passed_in {
            Some((table, is_doubtful)) if table == wanted.table => is_doubtful,
            _ => {
                let name = self.name();
                let plain = self.plain_source(wanted.table);
                let is_doubtful =
                    plain.is_none() && !findings.lock().satisfied.contains(&(self.own.seed, name));
                let is_known = self.own.new_turn.is_some() || self.come_to(name);
                if !is_known || is_doubtful && row.is_none() {
                    return false;
                }
                self.own.query.has_passed_in = Some((wanted.table, is_doubtful));
                is_doubtful
            }
        };
        self.own.has_passed_free_row = true;
        if let Some(row) = row.filter(|_| is_doubtful) {
            findings.lock().doubtful.entry(wanted.target).or_insert_with(row);
        } else {
            findings.lock().pass(wanted.target, row);
        }
        true
    }

    /// The table of the [plain](Search::is_plain) search that has found the row at hand, or of its loop's.
    fn plain_source(&self, locked: Id) -> Option<Id> {
        let OfStatement { query: Query { search, .. }, new_turn, .. } = &self.own;
        let stays_within = |turn: &&Search| {
            search
                .as_ref()
                .is_none_or(|it| !it.calls_code && (it.tables.is_empty() || it.tables == turn.tables))
        };
        let mut searches = search.iter().chain(new_turn.iter().filter(stays_within));
        searches.find(|it| it.is_plain(locked)).map(|it| it.tables[0])
    }

    /// Notes the tables whose changes may have brought in a row that the query at hand passes over.
    fn rely_on_sources(&mut self, plain: Option<Id>, locked: Id) {
        let (OfStatement { query, doings, .. }, trace) = (&self.own, &mut self.footprint.trace);
        let tables = match (plain, &query.search) {
            (Some(table), _) => return trace.rely_on(table, Reliance::Absence),
            (_, Some(it)) if it.is_repeated && !it.calls_code && !it.tables.is_empty() => it.tables.to_vec(),
            // Anything that the statement has seen may have gone into the search.
            (_, Some(it)) if it.is_repeated => [&doings.read[..], &doings.searched].concat(),
            _ => [&doings.read[..], &doings.searched, &doings.written].concat(),
        };
        for table in tables {
            trace.rely_on(table, if table == locked { Reliance::Rows } else { Reliance::Contents });
        }
    }

    /// At the statement's end, whether the transaction may stand, given the free rows that it has passed over.
    pub(super) fn stands(&mut self) -> bool {
        if !self.follows_queries() || self.locking.listing == Listing::Contents {
            return true;
        }
        let OfStatement { doings, may_write, .. } = &self.own;
        let has_probed = self.own.has_probed || !doings.searched.is_empty();
        let trace = &mut self.footprint.trace;
        trace.end_statement(doings, has_probed);
        let mut witnesses = Vec::from_iter(trace.witnesses().filter(|_| has_probed || *may_write));
        witnesses.extend(
            has_probed.then_some((doings.keys, self.own.has_passed_free_row.then_some(Reliance::Rows))),
        );
        let findings =
            self.locking.findings.clone().filter(|_| self.locking.keeps_rows && self.own.has_first_run);
        let mut is_same = true;
        for (hash, reliance) in witnesses {
            if self.come_to(replay::name(&hash)) {
                continue;
            }
            let may_be_explained = reliance == Some(Reliance::Absence) && findings.is_some();
            if let Some(mut findings) = findings.as_ref().map(|it| it.lock()) {
                findings.novel.insert((self.own.seed, hash));
                findings.unexplained.extend(may_be_explained.then_some((self.own.seed, hash)));
            }
            is_same &= reliance.is_none() || may_be_explained;
        }
        match self.own.replay.as_ref().filter(|_| self.own.has_first_run) {
            Some(replay) => is_same && !(self.own.has_passed_free_row && replay.has_taken_new_row),
            None => !self.footprint.trace.is_contradicted_by(&self.own.doings),
        }
    }
}
