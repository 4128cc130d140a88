//! Savepoints, which cost nothing unless a statement under one fails or is rolled back.
//!
//! The session runs ahead through SAVEPOINT, RELEASE and ROLLBACK TO as through anything else. While nothing has run, a
//! rollback is one more [statement](sql::Flow::RollBack), so a transaction that arrives whole stays whole. An interactive
//! transaction hears of a savepoint just before it runs a statement under it.

use std::sync::{Arc, OnceLock};

use sql::scan::Modes;
use values::{Result, SqlState, fail};

use super::{Session, pending::Reply, portal::PortalId, transaction::Status};
use crate::{
    Backend, Transaction,
    settings::{Scoped, Settings},
    tally::Weight,
};

const MAX_SAVEPOINTS: usize = 10_000;

/// With those around it. They are shared, so that each pending statement can keep the ones it is under.
pub struct Savepoint {
    name: String,
    settings: Scoped,
    modes: Modes,
    /// Later portals end with it.
    pub newest_portal: PortalId,
    /// How many of the block's changes came before it.
    changes: usize,
    had_changed_roles: bool,
    /// How many of the transaction's advisory locks did.
    locks: usize,
    /// The backend's, once a statement has run under it.
    mark: OnceLock<u32>,
    /// Counts from 1 through its transaction.
    pub number: u32,
    depth: usize,
    _weight: Weight,
    outer: Option<Arc<Savepoint>>,
}

impl Savepoint {
    fn outwards(self: &Arc<Self>) -> impl Iterator<Item = &Arc<Self>> {
        std::iter::successors(Some(self), |savepoint| savepoint.outer.as_ref())
    }

    /// Whether this is `other`, or was made under it.
    pub fn is_within(self: &Arc<Self>, other: &Arc<Self>) -> bool {
        self.outwards().any(|savepoint| Arc::ptr_eq(savepoint, other))
    }

    /// The transaction's, before it had any savepoint.
    pub fn outermost_modes(self: &Arc<Self>) -> Modes {
        self.outwards().last().map_or(self.modes, |outermost| outermost.modes)
    }

    /// A statement is about to run under it.
    pub fn mark(self: &Arc<Self>, transaction: &mut impl Transaction) {
        let (mut mark, outer) = (None, self.outwards().find_map(|savepoint| savepoint.mark.get().copied()));
        for savepoint in self.outwards().take_while(|savepoint| !savepoint.is_marked()) {
            savepoint.mark.get_or_init(|| *mark.get_or_insert_with(|| transaction.savepoint(outer)));
        }
    }

    /// Undoes what has run under the savepoint of this number, which is this one or around it.
    pub fn undo(self: &Arc<Self>, number: u32, transaction: &mut impl Transaction) {
        if let Some(&mark) = self.outwards().find(|it| it.number == number).and_then(|it| it.mark.get()) {
            transaction.rollback_to(mark);
        }
    }

    pub fn is_marked(&self) -> bool {
        self.mark.get().is_some()
    }
}

/// One at a time, since recursion could overflow the stack.
impl Drop for Savepoint {
    fn drop(&mut self) {
        while let Some(mut outer) = self.outer.take().and_then(Arc::into_inner) {
            self.outer = outer.outer.take();
        }
    }
}

impl<B: Backend> Session<'_, B> {
    fn check_in_block(&self, command: &str) -> Result<()> {
        if matches!(self.block.status, Status::Idle) {
            fail!(NO_ACTIVE_TRANSACTION, "{command} can only be used in transaction blocks");
        }
        Ok(())
    }

    fn find_savepoint(&self, name: &str) -> Result<Arc<Savepoint>> {
        match self.block.savepoint.iter().flat_map(Savepoint::outwards).find(|it| it.name == name) {
            Some(savepoint) => Ok(savepoint.clone()),
            None => fail!(UNKNOWN_SAVEPOINT, "savepoint \"{name}\" does not exist"),
        }
    }

    pub(super) fn savepoint(&mut self, name: &str) -> Result<()> {
        self.check_in_block("SAVEPOINT")?;
        let depth = self.block.savepoint.as_ref().map_or(0, |outer| outer.depth + 1);
        if depth == MAX_SAVEPOINTS {
            fail!(LIMIT_EXCEEDED, "a transaction may hold at most {MAX_SAVEPOINTS} savepoints");
        }
        let Some(number) = self.block.savepoints.checked_add(1) else {
            fail!(LIMIT_EXCEEDED, "a transaction may make at most {} savepoints", u32::MAX);
        };
        self.block.savepoints = number;
        self.block.savepoint = Some(Arc::new(Savepoint {
            number,
            name: name.into(),
            settings: self.settings.clone(),
            modes: self.block.modes,
            newest_portal: self.portals.newest(),
            changes: self.block.changes.len(),
            had_changed_roles: self.block.changes_roles,
            locks: self.locks.count_of_transaction(),
            mark: OnceLock::new(),
            depth,
            _weight: self.initial.tally().weigh(size_of::<Savepoint>() + size_of::<Settings>() + name.len()),
            outer: self.block.savepoint.take(),
        }));
        Ok(())
    }

    pub(super) fn release(&mut self, name: &str) -> Result<()> {
        self.check_in_block("RELEASE SAVEPOINT")?;
        let savepoint = self.find_savepoint(name)?;
        // READ ONLY lasts only as long as the savepoint that it was set under.
        (self.block.savepoint, self.block.modes) = (savepoint.outer.clone(), savepoint.modes);
        Ok(())
    }

    /// Takes back what the session itself has done since the savepoint.
    pub(super) fn restore(&mut self, savepoint: &Savepoint) {
        self.settings.go_back_to(savepoint.settings.clone());
        self.block.modes = savepoint.modes;
        self.portals.close_newer_than(savepoint.newest_portal);
        self.release_transaction_locks(savepoint.locks);
        self.block.analyzing_since = None;
    }

    /// A pending statement may yet fail, and then this rollback has not happened. So it must end nothing that a
    /// [rewind](super::rewind) does not bring back.
    fn may_run_ahead_to(&self, savepoint: &Savepoint) -> bool {
        self.block.interactive.is_none()
            && self.block.changes.len() == savepoint.changes
            && self.locks.count_of_transaction() == savepoint.locks
            && !self.portals.has_any_between(savepoint.newest_portal, self.pending.spares_portals)
    }

    pub(super) async fn roll_back_to(&mut self, name: &str) -> Result<()> {
        self.check_in_block("ROLLBACK TO SAVEPOINT")?;
        if let Status::Failed(Some(error)) = &self.block.status
            && error.state == SqlState::RETRY
        {
            return Err(error.clone());
        }
        let savepoint = self.find_savepoint(name)?;
        if self.may_run_ahead_to(&savepoint) {
            self.pending.rollbacks_to(savepoint.number).into_iter().try_for_each(|it| {
                self.defer_untimed(it, Reply::RolledBack(savepoint.newest_portal)).map(drop)
            })?;
        } else {
            self.run_pending_in_passing().await?;
            self.block
                .interactive
                .iter_mut()
                .for_each(|transaction| savepoint.undo(savepoint.number, transaction));
        }
        self.block.changes.truncate(savepoint.changes);
        self.block.changes_roles = savepoint.had_changed_roles;
        self.restore(&savepoint);
        self.owe_no_locks_since(savepoint.number);
        (self.block.status, self.block.savepoint) = (Status::Open, Some(savepoint));
        Ok(())
    }
}
