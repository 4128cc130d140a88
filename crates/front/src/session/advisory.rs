//! Advisory locks, from the side of the sessions.
//!
//! A lock is [a row in the session's own database](sql::advisory), and safety rests on that alone. The rest is
//! about when a row may be removed. A session releases a lock by forgetting it, which costs nothing, and so does one
//! that dies. Whoever meets the row asks its node whether the session still holds it, and removes it if not, or if
//! that node has left the cluster. A session that was only cut off finds its row gone when it next commits.
//!
//! While its transaction may yet [run again](super::rerun), a session forgets no lock unless it has to wait for another.

use std::{
    collections::{BTreeMap, BTreeSet},
    pin::pin,
    time::Duration,
};

use futures::FutureExt;
use host::Instant;
use sql::advisory::{self, Call, Change, Hold, Lock};
use values::{Result, SqlError, SqlState, fail};

use super::{Origin, Session, pending::Reply, transaction::not_committed};
use crate::{
    Backend, Ending, Routed, Transaction, may_pass,
    registry::node_hash,
    waits::{DEADLOCK_TIMEOUT, LockWait, Party},
};

/// Each commit checks them all.
const MAX_LOCKS: usize = 1000;
/// A session that waits asks again after a tenth of the time that it has waited so far, but within these bounds.
const PAUSES: [Duration; 2] = [Duration::from_millis(10), Duration::from_millis(250)];
/// For how long it asks a database that does not answer. That outlasts a takeover twice over.
const LONGEST_SILENCE: Duration = Duration::from_secs(60);

#[derive(Clone, Default)]
pub struct Locks {
    holds: BTreeMap<Lock, Hold>,
    /// How many times each has been taken for the session, and not released.
    of_session: BTreeMap<Lock, u64>,
    /// In the order in which they were taken.
    of_transaction: Vec<Lock>,
    /// Rows of ours that may be left. The next change removes them.
    released: Vec<Hold>,
    /// What its temporary tables are held by. It is also in `holds`.
    pub temporary: Option<Hold>,
}

impl Locks {
    pub fn is_empty(&self) -> bool {
        self.holds.is_empty()
    }

    /// The holds that neither the session nor its transaction wants any more.
    fn unused(&self) -> impl Iterator<Item = Hold> {
        let of_transaction = BTreeSet::from_iter(&self.of_transaction);
        self.holds.values().copied().filter(move |hold| {
            self.temporary != Some(*hold)
                && !self.of_session.contains_key(&hold.lock)
                && !of_transaction.contains(&hold.lock)
        })
    }

    /// Wants the locks that it wanted then, and no others. Refuses if it has forgotten one of them.
    pub fn go_back_to(&mut self, then: &Self) -> bool {
        let has_all = then.holds.iter().all(|(lock, hold)| self.holds.get(lock) == Some(hold));
        if has_all {
            (self.of_session, self.of_transaction) = (then.of_session.clone(), then.of_transaction.clone());
        }
        has_all
    }

    /// A mark for [`Session::release_transaction_locks`].
    pub fn count_of_transaction(&self) -> usize {
        self.of_transaction.len()
    }
}

impl<B: Backend> Session<'_, B> {
    pub(super) async fn call_lock_function(&mut self, call: Call) -> Result<bool> {
        match call {
            Call::Lock { lock, waits, for_transaction } => {
                match self.locks.holds.get(&lock).copied() {
                    Some(hold) => self.confirm(vec![hold]).await?,
                    None if self.take_lock(lock, waits).await? => {}
                    None => return Ok(false),
                }
                if !for_transaction {
                    *self.locks.of_session.entry(lock).or_default() += 1;
                } else if !self.locks.of_transaction.contains(&lock) {
                    self.locks.of_transaction.push(lock);
                }
            }
            Call::Unlock(lock) => {
                let Some(count) = self.locks.of_session.get_mut(&lock) else {
                    let mode = if lock.is_shared { "ShareLock" } else { "ExclusiveLock" };
                    self.warn(SqlState::WARNING, &format!("you don't own a lock of type {mode}"));
                    return Ok(false);
                };
                *count -= 1;
                self.locks.of_session.retain(|_, count| *count > 0);
                self.release_unused_holds().await?;
            }
            Call::UnlockAll => self.release_session_locks().await?,
        }
        Ok(true)
    }

    pub(super) async fn release_session_locks(&mut self) -> Result<()> {
        if !self.locks.of_session.is_empty() {
            // A release cannot be taken back if a statement before it turns out to have failed.
            self.run_pending_in_passing().await?;
            self.locks.of_session.clear();
            self.release_unused_holds().await?;
        }
        Ok(())
    }

    /// The commit will not check these holds, so what has been written under them is checked now.
    async fn release_unused_holds(&mut self) -> Result<()> {
        let unused = Vec::from_iter(self.locks.unused().filter(|_| self.block.has_written));
        let confirmed = self.confirm(unused).await;
        self.move_checkpoint_on();
        if self.checkpoint.is_none() {
            self.forget_unused_holds();
        }
        // No ROLLBACK TO may spare those writes.
        confirmed.inspect_err(|_| self.block.savepoint = None)
    }

    /// Has the `setval` that is deferred next take effect only while the session has its locks.
    pub(super) async fn guard_setval(&mut self) -> Result<()> {
        let locks = self.locks.holds.values().filter(|hold| self.locks.temporary != Some(**hold));
        let check = Vec::from_iter(locks.copied());
        if check.is_empty() {
            return Ok(());
        }
        self.check_access(|access| access.check_writing(&self.own))?;
        let routed = self.routed(self.own.clone(), advisory::guard(check)).await?;
        self.defer_untimed(routed, Reply::Silent).map(drop)
    }

    /// Fails unless the rows of these holds are still there.
    async fn confirm(&mut self, check: Vec<Hold>) -> Result<()> {
        if !check.is_empty() {
            let changed = self.change_locks(Change { check, ..Change::default() }, self.time_limit()).await;
            self.begin_turn();
            changed.map_err(not_committed)?;
        }
        Ok(())
    }

    /// All but the first `kept`.
    pub(super) fn release_transaction_locks(&mut self, kept: usize) {
        if self.locks.of_transaction.len() > kept {
            self.locks.of_transaction.truncate(kept);
            if self.checkpoint.is_none() {
                self.forget_unused_holds();
            }
        }
    }

    pub(super) fn forget_unused_holds(&mut self) {
        if !self.locks.is_empty() {
            self.forget_holds(self.locks.unused().collect());
        }
    }

    fn forget_holds(&mut self, unused: Vec<Hold>) {
        for hold in unused {
            let Locks { holds, released, .. } = &mut self.locks;
            holds.remove(&hold.lock);
            self.seat.line.locks.lock().holds.remove(&hold);
            released.extend((released.len() < 2 * MAX_LOCKS).then_some(hold));
        }
    }

    /// For a session that has ended. If this fails, its rows stay until their keys are next wanted.
    pub(super) async fn leave_no_locks(&mut self) {
        self.locks.of_session.clear();
        self.locks.of_transaction.clear();
        self.locks.temporary = None;
        self.forget_unused_holds();
        if !self.locks.released.is_empty() {
            self.cancel = Default::default();
            Box::pin(self.change_locks(Change::default(), Some(super::PARTING))).await.ok();
        }
    }

    /// The last statement of a commit. It also removes the rows of the locks that end with the transaction.
    pub(super) async fn check_of_locks(&mut self) -> Result<Routed> {
        let check = Vec::from_iter(self.locks.holds.values().copied());
        let lasts = |hold: &Hold| {
            self.locks.temporary == Some(*hold) || self.locks.of_session.contains_key(&hold.lock)
        };
        let remove = check.iter().filter(|hold| !lasts(hold)).copied().collect();
        let statement = Change { check, remove, ..Change::default() }.statement();
        self.routed(self.own.clone(), statement).await
    }

    /// In a transaction of its own. Returns the holds that are in the way.
    async fn change_locks(&mut self, mut change: Change, limit: Option<Duration>) -> Result<Vec<Hold>> {
        self.check_access(|access| access.check_writing(&self.own))?;
        change.remove.extend(&self.locks.released);
        let routed = self.routed(self.own.clone(), change.statement()).await?;
        let whole = pin!(self.backend.whole(vec![routed], Ending::Commit, &self.cancel));
        let outcome = self.watch.limit(limit, &self.cancel, whole).await;
        self.waited = true;
        outcome.error.map_or(Ok(()), Err)?;
        self.locks.released.clear();
        advisory::conflicts(&outcome.answers[0])
    }

    /// Before the session's first temporary table. It also clears away those of sessions that are gone.
    pub(super) async fn hold_temporary(&mut self) -> Result<()> {
        if self.locks.temporary.is_some() {
            return Ok(());
        }
        let hold = self.new_hold(Lock { key: advisory::Key::Temporary, is_shared: true });
        let change = Change { add: Some(hold), lists_sharers: true, ..Change::default() };
        let mut others =
            self.change_locks(change, self.time_limit()).await.inspect_err(|_| self.forget_unused_holds())?;
        (self.locks.temporary, self.block.took_temporary_hold) = (Some(hold), true);
        if !others.is_empty() {
            let held = self.still_held(&others).await;
            others.retain(|other| !held.contains_key(other));
        }
        if !others.is_empty() {
            self.change_locks(Change { remove: others, ..Change::default() }, self.time_limit()).await?;
        }
        self.begin_turn();
        Ok(())
    }

    /// DISCARD TEMP. Unless it is its whole transaction it may yet be undone, so the hold stays.
    pub(super) async fn discard_temporary(&mut self) -> Result<()> {
        if self.position.origin == Origin::Query && !self.is_in_block() && self.block.statements == 1 {
            return self.release_temporary().await;
        }
        let Some(hold) = self.locks.temporary else { return Ok(()) };
        self.check_access(|access| access.check_writing(&self.own))?;
        let statement = Change { discard: Some(hold), ..Change::default() }.statement();
        let routed = self.routed(self.own.clone(), statement).await?;
        self.pending.changes_schema = true;
        self.defer(routed, Reply::Silent)
    }

    /// Drops the temporary tables in a transaction of its own.
    pub(super) async fn release_temporary(&mut self) -> Result<()> {
        if self.locks.temporary.is_none() {
            return Ok(());
        }
        self.run_pending_in_passing().await?;
        self.locks.temporary = None;
        self.forget_unused_holds();
        self.change_locks(Change::default(), self.time_limit()).await.map(drop)
    }

    fn new_hold(&mut self, lock: Lock) -> Hold {
        let (node, token) = (node_hash(&self.front.node), self.front.host.random());
        let hold = Hold { lock, node, process: self.seat.process, token };
        // Others may meet its row before we hear that it is there.
        let mut shown = self.seat.line.locks.lock();
        shown.holds.insert(hold);
        shown.wanted = Some(hold);
        self.locks.holds.insert(lock, hold);
        hold
    }

    async fn take_lock(&mut self, lock: Lock, waits: bool) -> Result<bool> {
        if self.locks.holds.len() >= MAX_LOCKS {
            self.forget_unused_holds();
        }
        if self.locks.holds.len() >= MAX_LOCKS {
            fail!(OUT_OF_MEMORY, "a session may hold at most {MAX_LOCKS} advisory locks");
        }
        let hold = self.new_hold(lock);

        let taken = self.add_row(hold, waits).await;
        self.seat.line.locks.lock().waits_for.clear();
        self.begin_turn();
        if taken != Ok(true) {
            self.forget_holds(vec![hold]);
        }
        self.seat.line.locks.lock().wanted = None;
        if let Some(transaction) =
            self.block.interactive.as_mut().filter(|_| taken == Ok(true) && self.checkpoint.is_none())
        {
            transaction.catch_up(&self.cancel).boxed().await;
        }
        taken
    }

    async fn add_row(&mut self, hold: Hold, waits: bool) -> Result<bool> {
        let (began, mut gone) = (self.front.host.now(), Vec::new());
        let mut asking_since = began;
        let beside = self.locks.holds.get(&Lock { is_shared: !hold.lock.is_shared, ..hold.lock }).copied();
        loop {
            let change = Change { remove: gone.clone(), add: Some(hold), beside, ..Change::default() };
            let time_left =
                self.time_limit().map(|limit| limit.saturating_sub(self.front.host.now() - began));
            let in_the_way = match self.change_locks(change, time_left).await {
                // The statement is about to fail if it was cancelled meanwhile, and nobody would release the lock.
                Ok(in_the_way) if in_the_way.is_empty() => {
                    return self.cancel.get().cloned().map_or(Ok(true), Err);
                }
                Ok(in_the_way) => in_the_way,
                // To make the same change twice does no harm.
                Err(error) if may_pass(&error) && self.front.host.now() - asking_since < LONGEST_SILENCE => {
                    self.pause(began, false).await?;
                    continue;
                }
                Err(error) => return Err(not_committed(error)),
            };
            let (waiting, since) = (self.front.waits().begin(hold.token), self.front.host.wall_micros());
            loop {
                let held = self.still_held(&in_the_way).await;
                if held.is_empty() {
                    break;
                } else if !waits {
                    return Ok(false);
                }
                self.forget_holds(self.locks.unused().filter(|unused| *unused != hold).collect());
                self.seat.line.locks.lock().waits_for = held.keys().copied().collect();
                let party = |hold: &Hold| Party { process: hold.process, transaction: None };
                let (lock, blockers) =
                    (sql::ListedLock::Advisory(hold.lock), held.keys().map(party).collect());
                waiting.show(LockWait { waiter: party(&hold), lock, blockers, since });
                if self.front.host.now() - began > DEADLOCK_TIMEOUT && self.is_deadlocked(held).await {
                    fail!(DEADLOCK, "deadlock detected");
                }
                self.pause(began, true).await?;
            }
            (gone, asking_since) = (in_the_way, self.front.host.now());
        }
    }

    /// Those that may still be held, each with what its session waits for.
    async fn still_held(&mut self, holds: &[Hold]) -> BTreeMap<Hold, Vec<Hold>> {
        let held = self.front.still_held(&mut self.backend, &self.own, holds).await;
        held.into_iter().map(|(hold, waits_for)| (hold, waits_for.unwrap_or_default())).collect()
    }

    /// Of the sessions in a cycle, only the one with the highest process finds it, so only one fails.
    async fn is_deadlocked(&mut self, mut held: BTreeMap<Hold, Vec<Hold>>) -> bool {
        let mut seen = BTreeSet::new();
        loop {
            let passable = held.into_iter().filter(|(hold, _)| hold.process < self.seat.process);
            let next = Vec::from_iter(
                passable.flat_map(|(_, waits_for)| waits_for).filter(|&hold| seen.insert(hold)),
            );
            if next.is_empty() {
                return false;
            } else if next.iter().any(|hold| self.locks.holds.get(&hold.lock) == Some(hold)) {
                return true;
            }
            held = self.still_held(&next).await;
        }
    }

    async fn pause(&mut self, began: Instant, is_for_lock: bool) -> Result<()> {
        let (host, waited) = (&self.front.host, self.front.host.now() - began);
        if self.time_limit().is_some_and(|limit| waited >= limit) {
            return Err(sql::timed_out());
        } else if is_for_lock
            && self
                .settings
                .current
                .lock_timeout
                .is_some_and(|limit| waited.as_millis() >= limit.get().into())
        {
            return Err(SqlError::new(
                SqlState::LOCK_NOT_AVAILABLE,
                "canceling statement due to lock timeout",
            ));
        }
        let pause = host.jitter((waited / 10).clamp(PAUSES[0], PAUSES[1]));
        host.timeout(pause, self.cancel.wait()).await.cloned().map_or(Ok(()), Err)
    }
}
