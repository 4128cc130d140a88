//! Deferred triggers run with the settings that hold at COMMIT, so a database that was written under others is told of those.

use std::{collections::BTreeSet, sync::Arc};

use sql::{Statement, asking::Attention};

use super::Session;
use crate::{Backend, Routed, settings::Settings};

/// The databases that a transaction may have written, each with the settings of the time.
#[derive(Clone, Default)]
pub struct Written(Vec<(Arc<str>, Arc<Settings>)>);

impl Written {
    pub fn note(&mut self, database: &Arc<str>, settings: &Arc<Settings>) {
        if self.0.last().is_none_or(|last| last.0 != *database || !Arc::ptr_eq(&last.1, settings)) {
            self.0.push((database.clone(), settings.clone()));
        }
    }
}

/// Whether a merchant's code could tell them apart, on a connection to another database.
fn differ_for_strangers(one: &Settings, other: &Settings) -> bool {
    let default = sql::Settings::default();
    let [ones, others] = [one, other].map(|it| it.for_statements.as_deref().unwrap_or(&default));
    one.application_name() != other.application_name() || ones.changed_to(others) != *ones
}

impl<B: Backend> Session<'_, B> {
    /// Appends to the statements that go with the commit.
    pub(super) fn add_late_settings(&self, statements: &mut Vec<Routed>) {
        let current = &self.settings.current;
        let is_outdated = |(database, then): &&(Arc<str>, Arc<Settings>)| {
            !Arc::ptr_eq(then, current) && (*database == self.own || differ_for_strangers(then, current))
        };
        let unheard = statements.last().filter(|_| self.pending.is_last_read).map(|it| it.database.clone());
        for database in BTreeSet::from_iter(self.block.written.0.iter().filter(is_outdated).map(|it| &it.0)) {
            let mut statement = Statement::late_settings(current.for_statements.clone(), self.client(None));
            if *database == self.own {
                let names =
                    sql::SessionNames { settings: self.all_settings(), ..self.session_names(database) };
                statement.naming.session = Some(names.into());
            }
            if unheard.as_ref() == Some(database) {
                statement.sender.attention = Attention::Last;
            }
            let mut terms = self.terms(database);
            terms.reads = self.block.reads.unwrap_or(terms.reads);
            statements.push(Routed { database: database.clone(), statement, terms });
        }
    }
}
