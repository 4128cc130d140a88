//! Tells a statement how the session stands: of its open cursors, in a [`View`], and at COMMIT of all that deferred triggers may read.
//!
//! A database whose code is a [stranger](super::left_open) to the session hears only of the names that its own code has taken.

use std::{collections::BTreeSet, sync::Arc};

use sql::{Answer, Statement, View, asking::Attention};

use super::{Session, left_open::Opener, pending::Reply};
use crate::{Backend, Routed, settings::Settings};

/// The tables that a cursor or a portal reads.
#[derive(Clone)]
pub struct Reading {
    database: Arc<str>,
    tables: Arc<[u32]>,
}

impl Reading {
    pub fn of(database: &Arc<str>, answer: &Answer) -> Option<Self> {
        let tables = &answer.effects().tables[..];
        (!tables.is_empty()).then(|| Self { database: database.clone(), tables: tables.into() })
    }
}

/// A database that a transaction may have written, and how its session stood then.
#[derive(Clone)]
pub struct Written {
    database: Arc<str>,
    settings: Arc<Settings>,
    had_temporary_tables: bool,
    was_read_only: bool,
    /// The statement was told what had been drawn from sequences. Any later one may draw more.
    knew_draws: bool,
}

/// Whether a merchant's code could tell them apart, on a connection to another database.
fn differ_for_strangers(one: &Settings, other: &Settings) -> bool {
    let default = sql::Settings::default();
    let [ones, others] = [one, other].map(|it| it.for_statements.as_deref().unwrap_or(&default));
    one.wish != other.wish
        || one.application_name() != other.application_name()
        || ones.changed_to(others) != *ones
}

impl<B: Backend> Session<'_, B> {
    /// For a statement that is about to be pending.
    pub(super) fn show_cursors(&mut self, Routed { database, statement, terms }: &mut Routed, reply: &Reply) {
        // No definition can disturb a read of the past.
        let stays_open = terms.as_of.is_none()
            && (matches!(reply, Reply::Cursor { .. })
                || self.portals.named().any(|portal| Some(portal.id) == reply.portal()));
        self.give_view(database, statement, stays_open);
    }

    pub(super) fn give_view(&self, database: &Arc<str>, statement: &mut Statement, stays_open: bool) {
        if !statement.sender.sends_views {
            return;
        }
        let (is_own, cursors) = (*database == self.own, &self.portals.cursors);
        let portals = || self.portals.named().filter(|portal| Some(portal.id) != self.position.portal);
        let may_know = |opener: &Opener| match opener {
            Opener::Stranger(other) => other == database,
            Opener::Client | Opener::OwnCode => is_own,
        };
        let names = cursors.iter().filter(|it| may_know(&it.opener)).map(|it| &*it.declaration.name);
        let names = names.chain(portals().filter(|_| is_own).map(|it| &*it.name));
        // A cursor that has outlasted its transaction has only its rows.
        let readings = cursors.iter().filter(|it| !it.is_committed).flat_map(|it| &it.reading);
        let readings =
            readings.chain(portals().flat_map(|it| &it.reading)).filter(|it| it.database == *database);
        let mut view = View {
            cursors: names.map(|name| View::name(name).into()).collect(),
            tables_in_use: readings.flat_map(|it| it.tables.iter().copied()).collect(),
            heard: self.block.cursors_heard,
            stays_open,
            copies_read: statement.copies_read().into(),
            is_timed: false,
            holds_tables: statement.holds_tables(),
            neighbours: statement.sender.neighbours().cloned(),
            merchants: statement.sender.merchants().cloned(),
        };
        view.tables_in_use.sort_unstable();
        view.tables_in_use.dedup();
        statement.sender.view = (view != View::default()).then(|| Arc::new(view));
    }

    /// Whether a named portal's query is pending, so that its tables are not known yet.
    pub(super) fn awaits_reading(&self) -> bool {
        let mut queries = self.portals.named().filter(|it| it.is_running() && !it.prepared.may_write());
        !self.pending.is_empty() && queries.any(|it| Some(it.id) != self.position.portal)
    }

    /// Whether a cursor or a portal keeps any table from being changed.
    pub(super) fn has_tables_in_use(&self) -> bool {
        self.portals.cursors.iter().any(|it| it.reading.is_some() && !it.is_committed)
            || self.portals.named().any(|it| it.reading.is_some())
    }

    pub(super) fn note_settings_of_write(&mut self, Routed { database, statement, .. }: &Routed) {
        let (knew_draws, was_read_only) = (statement.asks_what_was_drawn(), self.has_read_only_mode());
        let is_noted = |last: &Written| {
            last.database == *database && last.knew_draws == knew_draws && self.stands_as_then(last)
        };
        // Building defers no trigger, and may spill only if its transaction does nothing else.
        if !statement.may_build() && !self.block.written.last().is_some_and(is_noted) {
            let (settings, had_temporary_tables) =
                (self.settings.current.clone(), self.locks.temporary.is_some());
            self.block.written.push(Written {
                database: database.clone(),
                settings,
                had_temporary_tables,
                was_read_only,
                knew_draws,
            });
        }
    }

    /// For a statement that has been told what was drawn only now.
    pub(super) fn note_draws_told(&mut self, database: &str) {
        self.block
            .written
            .iter_mut()
            .filter(|it| *it.database == *database)
            .for_each(|it| it.knew_draws = true);
    }

    fn stands_as_then(&self, then: &Written) -> bool {
        Arc::ptr_eq(&then.settings, &self.settings.current)
            && then.had_temporary_tables == self.locks.temporary.is_some()
            && then.was_read_only == self.has_read_only_mode()
    }

    /// Appends one to the statements that go with the commit, for each database whose deferred triggers could tell the difference.
    pub(super) fn add_views_of_commit(&mut self, statements: &mut Vec<Routed>) {
        // COMMIT releases the savepoints, and a mode ends with the one that it was set under.
        let modes = self.block.savepoint.as_ref().map_or(self.block.modes, |it| it.outermost_modes());
        let is_read_only = modes.read_only.unwrap_or(self.settings.at_start().read_only);
        let (_, elapsed) = self.start_time();
        let current = &self.settings.current;
        let is_outdated = |then: &&Written| {
            self.block.may_have_deferred
                || then.knew_draws && self.block.statements > 1
                || then.was_read_only != is_read_only
                || !self.stands_as_then(then)
                    && (then.database == self.own || differ_for_strangers(&then.settings, current))
        };
        let unheard = statements.last().filter(|_| self.pending.is_last_read).map(|it| it.database.clone());
        for database in
            BTreeSet::from_iter(self.block.written.iter().filter(is_outdated).map(|it| &it.database))
        {
            // The rest of a query may be about other merchants.
            let query = self.asked.query.as_ref().filter(|_| *database == self.own && self.sees_schemas());
            let client = self.client(query.map(|(text, _)| text.clone()));
            let mut statement = Statement::commit(current.for_statements.clone(), client);
            (statement.role, statement.privileges) =
                (self.access.principal.clone(), self.access.privileges(database));
            (statement.elapsed, statement.read_only) = (elapsed, is_read_only);
            if *database == self.own {
                let names = sql::SessionNames {
                    settings: self.all_settings(),
                    drew: Some(self.drew.clone()),
                    ..self.session_names(database)
                };
                statement.naming.session = Some(names.into());
            }
            self.show_temporary(database, &mut statement);
            if unheard.as_ref() == Some(database) {
                statement.sender.attention = Attention::Last;
            }
            let mut terms = self.terms(database);
            terms.reads = self.block.reads.unwrap_or(terms.reads);
            statements.push(Routed { database: database.clone(), statement, terms });
        }
    }
}
