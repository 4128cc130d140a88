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
    Claimant {
        transaction: part.interactive.unwrap_or(Token(0)),
        process: part.terms.process,
        node,
        is_firm: node.is_some() && part.statements.iter().any(Statement::holds_tables),
    }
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
        .filter(|locks| passing.is_some_and(|it| it.by.is_firm) || locks.has_others_than(part.interactive))
        .filter(|_| part.terms.as_of.is_none());
    let is_taken = locks.cloned().map(|locks| {
        let by = passing.map_or_else(|| claimant(part, goal), |passing| passing.by);
        // A worker that skips those too finds a free job in a settled version, and need not wait for the tip to settle.
        let unsettled = by.node.map(|_| shard.settled().version..shard.state.lock().history.newest());
        Arc::new(move |wanted: &Wanted| {
            locks.is_taken(by, wanted)
                || wanted.if_locked == IfLocked::Skip
                    && unsettled.as_ref().is_some_and(|it| locks.past_holders.is_unsettled(wanted.target, it))
        }) as IsTaken
    });
    let refused = passing.map(|it| it.refused.clone()).unwrap_or_default();
    let has_drawn = part.earlier.iter().any(|it| it.statement.has_drawn());
    let has_values = part.keeps_locks(goal) && part.statements.iter().any(Statement::has_drawn);
    let is_held = (has_values && pages::active_format() >= 14).then(|| {
        let holder = shard.row_locks_of(part);
        Arc::new(move |wanted: &Wanted| holder.as_ref().is_some_and(|it| it.stops_writers_of(wanted)))
            as IsTaken
    });
    Locking { listing, is_taken, is_held, refused, has_drawn, ..Locking::default() }
}

/// Whether work that has been done already may have touched what another transaction has locked by now.
pub fn may_pass_a_lock(shard: &Shard, part: &Part, goal: Goal, footprint: &Footprint) -> bool {
    // On a mere suspicion a load is done again only to commit it, and not for each step that follows it.
    let may_change_rows =
        |it: &Statement| it.may_write() && it.slice().is_none() && (goal == Goal::Commit || !it.copies_in());
    let (by, unlisted) = (claimant(part, Goal::Commit), footprint.tables_of_unlisted_rows());
    let mut wanted = footprint.locks().chain(footprint.locks_over_unlisted_rows());
    shard.row_locks.get().filter(|locks| locks.has_others_than(part.interactive)).is_some_and(|locks| {
        locks.has_rows_locked_in(unlisted, by) && part.all_statements().any(may_change_rows)
            || wanted.any(|it| it.if_locked != IfLocked::Skip && locks.is_taken(by, &it))
    })
}

/// After so many, the rows that it has waited for may keep being taken again while it waits for the next.
const WAITS_BEFORE_FIRM: u32 = 2;
/// No tenant is charged for them. Beyond these, it gets one only on each row that it has waited for.
const MOST_FIRM_PASSES: usize = 1000;

/// A lock that a run has found taken.
pub struct Obstacle {
    pub wanted: Wanted,
    /// The index of the statement that wants it. `None` stands for an earlier step.
    pub statement: Option<usize>,
    pub has_handlers: bool,
}

pub struct Passing {
    waits: u32,
    by: Claimant,
    passes: Arc<Holder>,
    in_the_way: Option<Obstacle>,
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
            waits: 0,
            in_the_way: None,
            refused: Vec::new(),
            failure: None,
        }
    }

    /// Its next run begins to take firm passes, in its own order.
    pub fn insist(&mut self) {
        if !std::mem::replace(&mut self.by.is_firm, true) {
            self.leave();
        }
    }

    pub fn waits(&self) -> u32 {
        self.waits
    }

    /// If it is firm, takes passes on what a run has wanted, in order, up to the first that it must wait for.
    pub fn secure(&self, shard: &Shard, footprint: &Footprint) {
        if let Some(locks) = shard.row_locks.get().filter(|_| self.by.is_firm && self.failure.is_none()) {
            let wanted = footprint.locks().filter(|it| it.if_locked != IfLocked::Skip).take(MOST_FIRM_PASSES);
            wanted.take_while(|it| locks.grant_if_free(self.by, it)).for_each(drop);
        }
    }

    /// A run has found this lock taken. Returns its statement's error, unless it is to wait.
    pub fn meet(&mut self, obstacle: Obstacle) -> Option<SqlError> {
        self.in_the_way = self.failure.is_none().then_some(obstacle);
        self.failure.clone()
    }

    pub async fn wait(&mut self, waits: &LockWaits, shard: &Shard, part: &Part) -> Result<(), Refusal> {
        self.waits += 1;
        if self.waits > WAITS_BEFORE_FIRM && !self.by.is_firm {
            self.insist();
        } else if let Some(Obstacle { wanted, statement, has_handlers }) = self.in_the_way.take()
            && let Asked::Queued(granted) = self.passes.ask(self.by, &wanted, LAST_STEP)
            && let Err(error) =
                waits.wait(shard, part, &self.passes, &wanted, &granted, statement.is_none()).await?
        {
            match has_handlers && statement.is_some() && error.state == SqlState::LOCK_NOT_AVAILABLE {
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
