//! How a run that keeps no [row locks](super::row_locks) gets past those of others. It runs, finds one in its way, waits
//! for it without the shard's lock, and runs again. On a shard where nobody holds one, it does not even look.

use std::sync::Arc;

use host::Host;
use sql::{
    Statement,
    locks::{Footprint, IfLocked, IsTaken, Listing, Locking, Wanted},
};
use values::{SqlError, SqlState};

use super::{
    lock_waits::LockWaits,
    row_locks::{Asked, Claimant, Holder, LAST_STEP},
    state::Shard,
};
use crate::rpc::{
    plan::{Goal, Part, Token},
    refusal::Refusal,
};

pub fn claimant(part: &Part, goal: Goal) -> Claimant {
    let node = part.claim.filter(|_| part.keeps_locks(goal)).map(|claim| claim.node);
    Claimant { transaction: part.interactive.unwrap_or(Token(0)), process: part.terms.process, node }
}

pub fn locking(shard: &Shard, part: &Part, goal: Goal, passing: Option<&Passing>) -> Locking {
    let listing = match (part.keeps_locks(goal), part.terms.locks_changes) {
        (false, _) => Listing::Taken,
        (true, false) => Listing::Explicit,
        (true, true) => Listing::All,
    };
    let locks = shard
        .row_locks
        .get()
        .filter(|locks| locks.has_others_than(part.interactive) && part.terms.as_of.is_none());
    let is_taken = locks.cloned().map(|locks| {
        let by = passing.map_or_else(|| claimant(part, goal), |passing| passing.by);
        // A worker that skips those too finds a free job in a settled version, and need not wait for the tip to settle.
        let unsettled = by.node.map(|_| shard.settled().version..shard.state.lock().history.newest());
        Arc::new(move |wanted: &Wanted| {
            locks.is_taken(by, wanted)
                || wanted.if_locked == IfLocked::Skip
                    && unsettled.as_ref().is_some_and(|it| locks.is_unsettled(wanted.target, it))
        }) as IsTaken
    });
    let refused = passing.map(|it| it.refused.clone()).unwrap_or_default();
    Locking { listing, is_taken, refused, ..Locking::default() }
}

/// Whether work that has been done already may have touched what another transaction has locked by now.
pub fn may_pass_a_lock(shard: &Shard, part: &Part, footprint: &Footprint) -> bool {
    // A load is not done again on a mere suspicion.
    let may_change_rows = |it: &Statement| it.may_write() && !it.copies_in() && it.slice().is_none();
    let (by, unlisted) = (claimant(part, Goal::Commit), footprint.tables_of_unlisted_rows());
    shard.row_locks.get().filter(|locks| locks.has_others_than(part.interactive)).is_some_and(|locks| {
        locks.has_rows_locked_in(unlisted, by) && part.all_statements().any(may_change_rows)
            || footprint.locks().any(|it| it.if_locked != IfLocked::Skip && locks.is_taken(by, &it))
    })
}

pub struct Passing {
    by: Claimant,
    passes: Arc<Holder>,
    /// With whether stored code might catch its error.
    in_the_way: Option<(Wanted, bool)>,
    /// See [`Locking::refused`].
    refused: Vec<Wanted>,
    /// Why it waits no more.
    failure: Option<SqlError>,
}

impl Passing {
    pub fn new(host: &Host, shard: &Shard, part: &Part) -> Self {
        let transaction = part.interactive.unwrap_or_else(|| Token::new(host));
        let passes = shard.row_locks.get_or_init(Arc::default).enter(transaction);
        Self {
            by: Claimant { transaction, ..claimant(part, Goal::Commit) },
            passes,
            in_the_way: None,
            refused: Vec::new(),
            failure: None,
        }
    }

    /// A run has found this lock taken. Returns its statement's error, unless it is to wait.
    pub fn meet(&mut self, wanted: Wanted, may_catch: bool) -> Option<SqlError> {
        self.in_the_way = self.failure.is_none().then_some((wanted, may_catch));
        self.failure.clone()
    }

    pub async fn wait(&mut self, waits: &LockWaits, shard: &Shard, part: &Part) -> Result<(), Refusal> {
        if let Some((wanted, may_catch)) = self.in_the_way.take()
            && let Asked::Queued(granted) = self.passes.ask(self.by, &wanted, LAST_STEP)
            && let Err(error) = waits.wait(shard, part, &self.passes, &wanted, &granted).await?
        {
            match may_catch && error.state == SqlState::LOCK_NOT_AVAILABLE {
                true => self.refused.push(wanted),
                false => self.failure = Some(error),
            }
            self.leave();
        }
        Ok(())
    }

    pub fn failure(&self) -> Option<&SqlError> {
        self.failure.as_ref()
    }

    fn leave(&self) {
        self.passes.release(LAST_STEP..usize::MAX, |_| false);
    }
}

impl Drop for Passing {
    fn drop(&mut self) {
        self.leave();
    }
}
