//! Deferred triggers run with the settings that hold at COMMIT, so a database that was written under others is told of those.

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
}

/// Whether a merchant's code could tell them apart, on a connection to another database.
fn differ_for_strangers(one: &Settings, other: &Settings) -> bool {
    let default = sql::Settings::default();
    let [ones, others] = [one, other].map(|it| it.for_statements.as_deref().unwrap_or(&default));
    one.application_name() != other.application_name() || ones.changed_to(others) != *ones
}

impl<B: Backend> Session<'_, B> {
    pub(super) fn note_settings_of_write(&mut self, Routed { database, statement, .. }: &Routed) {
        let is_noted = |last: &Written| last.database == *database && self.stands_as_then(last);
        // Building defers no trigger, and may spill only if its transaction does nothing else.
        if !statement.may_build() && !self.block.written.last().is_some_and(is_noted) {
            let (settings, had_temporary_tables) =
                (self.settings.current.clone(), self.locks.temporary.is_some());
            self.block.written.push(Written { database: database.clone(), settings, had_temporary_tables });
        }
    }

    fn stands_as_then(&self, then: &Written) -> bool {
        Arc::ptr_eq(&then.settings, &self.settings.current)
            && then.had_temporary_tables == self.locks.temporary.is_some()
    }

    /// Appends to the statements that go with the commit.
    pub(super) fn add_late_settings(&self, statements: &mut Vec<Routed>) {
        let current = &self.settings.current;
        let is_outdated = |then: &&Written| {
            !self.stands_as_then(then)
                && (then.database == self.own || differ_for_strangers(&then.settings, current))
        };
        let unheard = statements.last().filter(|_| self.pending.is_last_read).map(|it| it.database.clone());
        for database in
            BTreeSet::from_iter(self.block.written.iter().filter(is_outdated).map(|it| &it.database))
        {
            let mut statement = Statement::late_settings(current.for_statements.clone(), self.client(None));
            if *database == self.own {
                let names =
                    sql::SessionNames { settings: self.all_settings(), ..self.session_names(database) };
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
