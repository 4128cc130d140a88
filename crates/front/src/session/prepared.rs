//! A session's prepared statements and portals.

use std::{
    collections::BTreeMap,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use sql::{Answer, Arguments, Column, Formats, scan::Scanned};
use values::{Result, SqlError, SqlState, fail};

use super::pending::Describe;

/// Room for some 200,000 usual statements: a few for each of 40,000 databases.
const MAX_STATEMENT_BYTES: usize = 96 << 20;
/// What a statement takes besides its text.
const STATEMENT_OVERHEAD: usize = 400;
const MAX_PORTALS: usize = 256;
const MAX_PORTAL_BYTES: usize = 256 << 20;

pub struct Prepared {
    /// `None` for an empty query.
    pub statement: Option<Scanned>,
    /// A type for each parameter, or 0 where the client left it to us.
    pub declared: Vec<u32>,
    /// The types that we told the client, by which it encodes binary parameters from then on.
    pub described: OnceLock<Vec<u32>>,
    /// The fingerprint of the columns that we last told the client, or 0.
    columns: AtomicU64,
    size: usize,
}

impl Prepared {
    pub fn new(statement: Option<Scanned>, declared: Vec<u32>, text_bytes: usize) -> Self {
        let size = STATEMENT_OVERHEAD + text_bytes + 8 * declared.len();
        Self { statement, declared, described: OnceLock::new(), columns: AtomicU64::new(0), size }
    }

    pub fn remember_columns(&self, columns: Option<&[Column]>) {
        self.columns.store(columns.map_or(0, Column::fingerprint), Relaxed);
    }

    pub fn expected_columns(&self) -> Option<u64> {
        Some(self.columns.load(Relaxed)).filter(|&fingerprint| fingerprint != 0)
    }
}

#[derive(Default)]
pub struct Statements {
    unnamed: Option<Arc<Prepared>>,
    /// Ordered and not hashed, because clients choose the keys.
    named: BTreeMap<Box<str>, Arc<Prepared>>,
    bytes: usize,
    /// While the session runs ahead: each name that changed, and what it stood for before.
    changes: Option<Vec<Change>>,
}

type Change = (Box<str>, Option<Arc<Prepared>>);

impl Statements {
    pub fn get(&self, name: &str) -> Result<&Arc<Prepared>> {
        let found = if name.is_empty() { self.unnamed.as_ref() } else { self.named.get(name) };
        found.ok_or_else(|| {
            SqlError::new(
                SqlState::UNKNOWN_STATEMENT,
                format!("prepared statement \"{name}\" does not exist"),
            )
        })
    }

    pub fn add(&mut self, name: &str, prepared: Arc<Prepared>) -> Result<()> {
        if !name.is_empty() && self.named.contains_key(name) {
            fail!(DUPLICATE_STATEMENT, "prepared statement \"{name}\" already exists");
        }
        if !name.is_empty() && self.bytes + name.len() + prepared.size > MAX_STATEMENT_BYTES {
            let message =
                format!("a session may hold {} MiB of prepared statements", MAX_STATEMENT_BYTES >> 20);
            return Err(
                SqlError::new(SqlState::LIMIT_EXCEEDED, message).with_hint("Close some, or DEALLOCATE ALL.")
            );
        }
        self.change(name, Some(prepared));
        Ok(())
    }

    pub fn remove(&mut self, name: &str) {
        self.change(name, None);
    }

    pub fn remove_all_named(&mut self) {
        while let Some(name) = self.named.keys().next().cloned() {
            self.remove(&name);
        }
    }

    fn change(&mut self, name: &str, prepared: Option<Arc<Prepared>>) {
        let before = self.put(name, prepared);
        if let Some(changes) = &mut self.changes {
            changes.push((name.into(), before));
        }
    }

    fn put(&mut self, name: &str, prepared: Option<Arc<Prepared>>) -> Option<Arc<Prepared>> {
        if name.is_empty() {
            return std::mem::replace(&mut self.unnamed, prepared);
        }
        let size = |prepared: &Option<Arc<Prepared>>| prepared.as_ref().map_or(0, |it| name.len() + it.size);
        self.bytes += size(&prepared);
        let before = match prepared {
            Some(prepared) => self.named.insert(name.into(), prepared),
            None => self.named.remove(name),
        };
        self.bytes -= size(&before);
        before
    }

    pub fn note_changes(&mut self) {
        self.changes = Some(Vec::new());
    }

    pub fn stop_noting_changes(&mut self) {
        self.changes = None;
    }

    pub fn changes(&self) -> usize {
        self.changes.as_ref().map_or(0, Vec::len)
    }

    /// Undoes all but the first `count` changes, and stops noting them.
    pub fn undo_changes_after(&mut self, count: usize) {
        let changes = self.changes.take().unwrap_or_default();
        for (name, before) in changes.into_iter().skip(count).rev() {
            self.put(&name, before);
        }
    }
}

pub struct Portal {
    pub id: u64,
    name: Box<str>,
    pub prepared: Arc<Prepared>,
    /// Chosen at Bind, by the search path as it was then.
    pub database: Option<Arc<str>>,
    pub formats: Formats,
    /// A description that its first Execute owes the client.
    pub describe: Describe,
    pub state: State,
}

impl Portal {
    /// Nearly every portal is unnamed, and `memcmp` is slow on an empty string's dangling pointer.
    fn is_named(&self, name: &str) -> bool {
        if name.is_empty() { self.name.is_empty() } else { *self.name == *name }
    }
}

pub enum State {
    Bound(Arguments),
    Run,
    /// The rows that the client has not fetched yet.
    Rest(Answer),
}

#[derive(Default)]
pub struct Portals {
    open: Vec<Portal>,
    opened: u64,
}

impl Portals {
    pub fn open(
        &mut self,
        name: &str,
        prepared: Arc<Prepared>,
        database: Option<Arc<str>>,
        arguments: Arguments,
        formats: Formats,
    ) -> Result<()> {
        if name.is_empty() {
            self.close(name);
        } else if self.open.iter().any(|portal| portal.is_named(name)) {
            fail!(DUPLICATE_PORTAL, "cursor \"{name}\" already exists");
        }
        if self.open.len() == MAX_PORTALS {
            fail!(LIMIT_EXCEEDED, "a transaction may hold at most {MAX_PORTALS} portals");
        }
        self.check_size()?;
        self.opened += 1;
        let (id, describe, state) = (self.opened, Describe::No, State::Bound(arguments));
        self.open.push(Portal { id, name: name.into(), prepared, database, formats, describe, state });
        Ok(())
    }

    pub fn get(&mut self, name: &str) -> Result<&mut Portal> {
        let portal = self.open.iter_mut().find(|portal| portal.is_named(name));
        portal.ok_or_else(|| {
            SqlError::new(SqlState::UNKNOWN_PORTAL, format!("portal \"{name}\" does not exist"))
        })
    }

    pub fn check_size(&self) -> Result<()> {
        let size = |portal: &Portal| match &portal.state {
            State::Bound(arguments) => arguments.size_in_bytes(),
            State::Run => 0,
            State::Rest(rest) => rest.size_in_bytes(),
        };
        if self.open.iter().map(size).sum::<usize>() > MAX_PORTAL_BYTES {
            fail!(LIMIT_EXCEEDED, "open portals may hold at most {} MiB", MAX_PORTAL_BYTES >> 20);
        }
        Ok(())
    }

    pub fn keep_rows(&mut self, id: u64, rest: Answer) {
        if let Some(portal) = self.open.iter_mut().find(|portal| portal.id == id) {
            portal.state = State::Rest(rest);
        }
    }

    pub fn close(&mut self, name: &str) {
        self.open.retain(|portal| !portal.is_named(name));
    }

    /// After an error, only portals that hold rows can outlive a rollback to a savepoint.
    pub fn drop_unfinished(&mut self) {
        self.open.retain(|portal| matches!(portal.state, State::Rest(_)));
    }

    pub fn clear(&mut self) {
        self.open.clear();
    }
}
