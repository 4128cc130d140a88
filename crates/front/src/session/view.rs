//! Tells a statement of the session's open cursors, in a [`View`].
//!
//! A database whose code is a [stranger](super::left_open) to the session hears only of the names that its own code has taken.

use std::sync::Arc;

use sql::{Answer, Statement, View};

use super::{Session, left_open::Opener, pending::Reply};
use crate::{Backend, Routed};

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
}
