//! A transaction's portals.
//!
//! A rewind does not restore them. It need not: an error ends them all, except those older than the
//! savepoint that it falls under, and those are never changed while such a statement is pending.

use std::sync::Arc;

use sql::{Answer, Arguments, Formats, scan::Declaration};
use values::{Result, SqlError, SqlState, fail};

use super::{Session, cursor::Cursor, left_open::Opener, prepared::Prepared, view::Reading};
use crate::{Backend, UNCOUNTED_BYTES};

const MAX_PORTALS: usize = 256;
const MAX_PORTAL_BYTES: usize = 256 << 20;

/// Counts up through the session, so it also tells which of two portals is older.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct PortalId(u64);

impl PortalId {
    /// Room for all the cursors that one statement may [leave open](super::left_open), and as many namesakes.
    const STRIDE: u64 = 2 * MAX_PORTALS as u64;

    /// Those after the one that was given out before this, and this one.
    pub fn reserved(self) -> impl Iterator<Item = Self> {
        (self.0 - Self::STRIDE + 1..=self.0).map(Self)
    }
}

#[derive(Clone)]
pub struct Portal {
    pub id: PortalId,
    pub name: Box<str>,
    pub prepared: Arc<Prepared>,
    /// Chosen at Bind, by the search path as it was then.
    pub database: Option<Arc<str>>,
    pub formats: Formats,
    /// Its first Execute owes the client a description.
    pub owes_description: bool,
    pub state: State,
    pub reading: Option<Reading>,
}

impl Portal {
    pub fn is_running(&self) -> bool {
        matches!(self.state, State::Run)
    }

    /// Nearly every portal is unnamed, and `memcmp` is slow on an empty string's dangling pointer.
    fn is_named(&self, name: &str) -> bool {
        if name.is_empty() { self.name.is_empty() } else { *self.name == *name }
    }
}

#[derive(Clone)]
pub enum State {
    Bound(Binding),
    /// It is pending, or has run and is not one that returns rows.
    Run,
    /// The rows that the client has not fetched yet.
    Rest(Answer),
    Failed,
}

#[derive(Clone)]
pub struct Binding {
    pub arguments: Arguments,
    /// The settings at Bind, under which PostgreSQL reads the arguments.
    pub settings: Option<Arc<sql::Settings>>,
    /// The transaction has written to its database since. PostgreSQL would not show a query that.
    pub is_overtaken: bool,
    /// The same for any database, and all of the session's settings. A statement may turn out to read [several](super::bringing).
    pub follows_write: bool,
    pub session: Arc<crate::settings::Settings>,
}

#[derive(Clone, Default)]
pub struct Portals {
    open: Vec<Portal>,
    pub cursors: Vec<Cursor>,
    newest: PortalId,
}

impl Portals {
    pub fn open(
        &mut self,
        name: &str,
        prepared: Arc<Prepared>,
        database: Option<Arc<str>>,
        binding: Binding,
        formats: Formats,
    ) -> Result<()> {
        self.check_room_for(name)?;
        let (id, name, state) = (self.next_id(), name.into(), State::Bound(binding));
        self.open.push(Portal {
            id,
            name,
            prepared,
            database,
            formats,
            owes_description: false,
            state,
            reading: None,
        });
        Ok(())
    }

    pub fn next_id(&mut self) -> PortalId {
        self.newest.0 += PortalId::STRIDE;
        self.newest
    }

    /// For one of the client's own, which takes the name from a [stranger's](super::left_open).
    pub fn check_room_for(&mut self, name: &str) -> Result<()> {
        self.cursors.retain(|cursor| !cursor.opener.is_stranger() || cursor.declaration.name != name);
        if self.find(name).is_some() || self.cursor(name).is_some() {
            fail!(DUPLICATE_PORTAL, "cursor \"{name}\" already exists");
        }
        if self.open.len() + self.cursors_of(false).count() >= MAX_PORTALS {
            fail!(LIMIT_EXCEEDED, "a session may hold at most {MAX_PORTALS} portals and cursors");
        }
        self.check_size()
    }

    /// Strangers share as much room again.
    pub fn has_room_for(&self, opener: &Opener) -> bool {
        let (count, bytes) = match opener.is_stranger() {
            true => (self.cursors_of(true).count(), self.bytes_of_cursors(true, usize::MAX)),
            false => (self.open.len() + self.cursors_of(false).count(), self.size_in_bytes(usize::MAX)),
        };
        count < MAX_PORTALS && bytes <= MAX_PORTAL_BYTES
    }

    fn cursors_of(&self, strangers: bool) -> impl Iterator<Item = &Cursor> {
        self.cursors.iter().filter(move |cursor| cursor.opener.is_stranger() == strangers)
    }

    fn bytes_of_cursors(&self, strangers: bool, most_of_a_result: usize) -> usize {
        let size = |it: &Cursor| it.at_hand.size_in_bytes().min(most_of_a_result) + it.extra_bytes();
        self.cursors_of(strangers).map(size).sum()
    }

    pub fn check_unambiguous(&self, name: &str) -> Result<()> {
        if self.cursors.iter().filter(|cursor| cursor.declaration.name == name).count() > 1 {
            fail!(DUPLICATE_PORTAL, "cursor \"{name}\" was already in use when a function opened it");
        }
        Ok(())
    }

    pub fn declare(&mut self, declaration: Declaration, rows: Answer) {
        let id = self.next_id();
        self.cursors.push(Cursor::new(id, declaration, rows));
    }

    pub fn cursor(&mut self, name: &str) -> Option<&mut Cursor> {
        self.cursors.iter_mut().find(|cursor| cursor.declaration.name == name)
    }

    pub fn is_empty(&self) -> bool {
        self.open.is_empty() && self.cursors.is_empty()
    }

    pub fn named(&self) -> impl Iterator<Item = &Portal> {
        self.open.iter().filter(|portal| !portal.name.is_empty())
    }

    /// With `None`, for the cursor that has just been declared.
    pub fn note_reading(&mut self, portal: Option<PortalId>, reading: Reading) {
        let kept = match portal {
            Some(id) => self.with_id(id).map(|it| &mut it.reading),
            None => self.cursors.last_mut().map(|it| &mut it.reading),
        };
        kept.into_iter().for_each(|kept| *kept = Some(reading.clone()));
    }

    pub fn is_any_bound(&self) -> bool {
        self.open.iter().any(|portal| matches!(portal.state, State::Bound(_)))
    }

    pub fn newest(&self) -> PortalId {
        self.newest
    }

    pub fn find(&mut self, name: &str) -> Option<&mut Portal> {
        self.open.iter_mut().find(|portal| portal.is_named(name))
    }

    pub fn with_id(&mut self, id: PortalId) -> Option<&mut Portal> {
        self.open.iter_mut().find(|portal| portal.id == id)
    }

    pub fn get(&mut self, name: &str) -> Result<&mut Portal> {
        self.find(name).ok_or_else(|| {
            SqlError::new(SqlState::UNKNOWN_PORTAL, format!("portal \"{name}\" does not exist"))
        })
    }

    /// Large results carry their own reservations.
    pub fn uncounted_bytes(&self) -> usize {
        self.size_in_bytes(UNCOUNTED_BYTES) + self.bytes_of_cursors(true, UNCOUNTED_BYTES)
    }

    /// Without the cursors of strangers.
    fn size_in_bytes(&self, most_of_a_result: usize) -> usize {
        let size = |portal: &Portal| match &portal.state {
            State::Bound(binding) => {
                binding.arguments.size_in_bytes()
                    + binding.settings.as_deref().map_or(0, sql::Settings::size_in_bytes)
            }
            State::Run | State::Failed => 0,
            State::Rest(rest) => rest.size_in_bytes().min(most_of_a_result),
        };
        self.open.iter().map(|portal| portal.name.len() + size(portal)).sum::<usize>()
            + self.bytes_of_cursors(false, most_of_a_result)
    }

    pub fn check_size(&self) -> Result<()> {
        if self.size_in_bytes(usize::MAX) > MAX_PORTAL_BYTES {
            fail!(LIMIT_EXCEEDED, "open portals may hold at most {} MiB", MAX_PORTAL_BYTES >> 20);
        }
        Ok(())
    }

    /// Does nothing if the portal has been closed.
    pub fn set_state(&mut self, id: PortalId, state: State) {
        if let Some(portal) = self.with_id(id) {
            portal.state = state;
        }
    }

    pub fn note_write(&mut self, database: &str) {
        for portal in &mut self.open {
            if let State::Bound(binding) = &mut portal.state {
                binding.is_overtaken |= portal.database.as_deref() == Some(database);
                binding.follows_write = true;
            }
        }
    }

    /// Newer than `first`, and no newer than `last`.
    pub fn has_any_between(&self, first: PortalId, last: PortalId) -> bool {
        let mut all =
            self.open.iter().map(|portal| portal.id).chain(self.cursors.iter().map(|cursor| cursor.id));
        all.any(|id| first < id && id <= last)
    }

    /// For a return to a savepoint.
    pub fn close_newer_than(&mut self, id: PortalId) {
        self.open.retain(|portal| portal.id <= id);
        self.cursors.retain(|cursor| cursor.id <= id);
        self.open.iter_mut().for_each(|portal| portal.owes_description = false);
    }

    pub fn end_transaction(&mut self, committed: bool) {
        self.open.clear();
        self.cursors.retain_mut(|cursor| {
            cursor.is_committed |= committed;
            cursor.is_committed && cursor.declaration.outlasts_transaction
        });
    }
}

impl<B: Backend> Session<'_, B> {
    /// Must come before any change to the portal of this name.
    pub(super) async fn prepare_to_change(&mut self, name: &str) -> Result<()> {
        if self.portals.find(name).is_some_and(|portal| portal.id <= self.pending.spares_portals) {
            Box::pin(self.run_pending_in_passing()).await?;
        }
        Ok(())
    }

    pub(super) async fn close_portal(&mut self, name: &str) -> Result<()> {
        if self.portals.cursor(name).is_some() {
            Box::pin(self.run_pending_in_passing()).await?;
            self.portals.cursors.retain(|cursor| cursor.declaration.name != name);
        }
        self.prepare_to_change(name).await?;
        self.portals.open.retain(|portal| !portal.is_named(name));
        Ok(())
    }

    /// All but the one that is running.
    pub(super) async fn close_portals(&mut self) -> Result<()> {
        // A pending statement may open a cursor, or fail and so spare one.
        Box::pin(self.run_pending_in_passing()).await?;
        self.portals.cursors.clear();
        self.portals.open.retain(|portal| Some(portal.id) == self.position.portal);
        Ok(())
    }
}
