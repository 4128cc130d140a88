//! Deferred triggers see the session as it is at COMMIT, so a database that was written while it stood otherwise is told of that.

use std::{collections::BTreeSet, sync::Arc};

use sql::{Statement, asking::Attention};

use super::Session;
use crate::{Backend, Routed, settings::Settings};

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

    /// Appends to the statements that go with the commit.
    pub(super) fn add_late_settings(&mut self, statements: &mut Vec<Routed>) {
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
            let mut statement = Statement::late_settings(current.for_statements.clone(), client);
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
