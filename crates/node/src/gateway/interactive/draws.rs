//! How a transaction's ids come to follow the changes of the rows that it has changed before.
//!
//! One that stays open locks those rows before it draws, in the order in which it changed them. The owner of the sequence's
//! shard sees to the last of its own. All others need a step.
//!
//! One that arrived whole locks nothing, and its COMMIT draws afresh if others have drawn since. Should that change more than
//! replies, it runs again with the locks. It takes them too if it calls `setval`, whose argument may rest on an id.

use std::sync::atomic::Ordering::Relaxed;

use front::Cancel;
use sql::{Shortage, Statement};

use super::Interactive;
use crate::{
    gateway::client::Draft,
    rpc::{
        message::Notice,
        refusal::{Cause, Refusal},
    },
};

const DRAWS_AFRESH_SINCE: u8 = 15;

impl Interactive {
    pub(super) fn may_draw_without_locks(&self, index: usize) -> bool {
        let is_whole = !self.touched[index].terms.locks_changes;
        is_whole && !self.locks_for_draws && pages::active_format() >= DRAWS_AFRESH_SINCE
    }

    /// Whether its COMMIT might, with these as its next statements.
    pub(super) fn may_replace_ids(&self, statements: &[Statement]) -> bool {
        statements.iter().any(Statement::draws_without_locks) || self.is_drawing_without_locks()
    }

    /// Before a `setval` is made for these statements. That cannot be done again for other ids.
    pub(super) fn keep_ids(&mut self, statements: &mut [Statement]) -> Result<(), Refusal> {
        self.locks_for_draws = true;
        statements.iter_mut().for_each(Statement::draw_with_locks);
        if self.is_drawing_without_locks() {
            self.client.locks_for_draws.store(true, Relaxed);
            return Err(Cause::Conflict.into());
        }
        Ok(())
    }

    /// Before values of an earlier run are given again. Others may have changed our rows and drawn while that run's locks were free.
    pub(super) async fn drop_overtaken_values(
        &mut self,
        index: usize,
        shortage: &Shortage,
        statements: &[Statement],
        stopped_at: usize,
        cancel: &Cancel,
    ) -> Result<(), Refusal> {
        let shard = &self.touched[index].shard;
        let steps = self.touched.iter().flat_map(|it| &it.steps.all).map(|it| &it.statement);
        let mut so_far = steps.chain(statements.iter().take(stopped_at + shortage.statements()));
        if self.reservations.has_values_for(shard, shortage) && so_far.any(Statement::may_claim_rows) {
            let asked = shortage.of_position();
            let position =
                Box::pin(self.make_reservation(index, &asked, &statements[stopped_at], cancel)).await?;
            self.reservations.drop_overtaken(shard, shortage, position)?;
        }
        Ok(())
    }

    pub(super) fn has_changes_beside(&self, index: usize) -> bool {
        let mut others = self.touched.iter().enumerate().filter(|(at, _)| *at != index);
        pages::active_format() >= 14 && others.any(|(_, it)| it.steps.unlocked_writes().next().is_some())
    }

    /// For a step that has stopped for values, and is then to run again.
    pub(super) async fn lock_changes_beside(
        &mut self,
        index: usize,
        has_drawn: bool,
        cancel: &Cancel,
    ) -> Result<(), Refusal> {
        // That step has taken its own shard's locks out of turn. It gives them up, unless its values rest on them.
        if !has_drawn && self.earliest_unlocked(None).is_some_and(|(at, _)| at != index) {
            let touched = &self.touched[index];
            let (pin, shard, step) = (touched.pin, touched.shard.clone(), touched.steps.all.len());
            self.tell_owner(
                touched,
                Notice::Unlock { pin, transaction: self.token, shard, steps: step..step + 1 },
            );
        }
        while self.has_changes_beside(index)
            && let Some((at, _)) = self.earliest_unlocked(has_drawn.then_some(index))
        {
            // The last release locks all of a shard's changes at once.
            self.lock_changes_at(at, pages::active_format() < 15 || has_drawn, cancel).await?;
        }
        Ok(())
    }

    /// From format 15 on.
    pub(super) async fn lock_all_changes(&mut self, cancel: &Cancel) -> Result<(), Refusal> {
        while let Some((at, _)) = self.earliest_unlocked(None) {
            self.lock_changes_at(at, false, cancel).await?;
        }
        Ok(())
    }

    /// Unless it is to lock them `all`, it stops at the first that came after an unlocked change elsewhere.
    async fn lock_changes_at(&mut self, index: usize, all: bool, cancel: &Cancel) -> Result<(), Refusal> {
        let next = self.earliest_unlocked(Some(index)).filter(|_| !all);
        let (touched, seed) = (&self.touched[index], self.client.token().0);
        let (shard, lock) = (touched.shard.clone(), touched.steps.lock_writes(next.map(|it| it.1), seed));
        let results =
            self.run_on(shard.clone(), vec![lock], true, cancel).await.map_err(|it| it.at(&shard))?;
        Ok(results.error.map_or(Ok(()), Err)?)
    }

    /// The index of that write's shard, and its place among all the transaction's steps.
    fn earliest_unlocked(&self, except: Option<usize>) -> Option<(usize, usize)> {
        let shards = self.touched.iter().enumerate().filter(|(at, _)| Some(*at) != except);
        shards.filter_map(|(at, it)| Some((at, it.steps.unlocked_writes().next()?.0))).min_by_key(|it| it.1)
    }

    /// For the parts of its COMMIT.
    pub(super) fn let_draw_afresh(&self, draft: &mut Draft) {
        for touched in self.touched.iter().filter(|it| it.steps.has_drawn_without_locks) {
            let left_at = self.reservations.left_at(&touched.shard);
            for part in draft.parts.iter_mut().filter(|it| it.shard == touched.shard) {
                touched.steps.let_draw_afresh(&mut part.earlier, &left_at);
                part.ran_on = None;
            }
        }
    }

    pub(super) fn is_drawing_without_locks(&self) -> bool {
        self.touched.iter().any(|it| it.steps.has_drawn_without_locks)
    }
}
