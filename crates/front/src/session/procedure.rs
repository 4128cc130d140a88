//! Procedures that commit. One runs at its database's owner, a transaction at a time, and between those the session holds
//! its frame. Those of `postgres` that use other databases run [here](super::across) instead.
//!
//! Once a call has committed, its client must not take any error to mean that it may simply call again. Every error leaves
//! through [`Session::fail`], which hands it to [`after_commit`].

use std::sync::Arc;

use pages::Image;
use sql::{
    Answer,
    steering::{Resumption, Steering},
};
use values::{Notice, Result, SqlError, SqlState, fail};

use super::{Session, concerns_them_all, pending::Batch, rerun::MOST_RERUNS, transaction::Way};
use crate::{Backend, Ending, Outcome, backend::is_conflict};

const MAX_NOTICE_BYTES: usize = 8 << 20;

/// A node's copy of the procedures of `postgres`, with their digest. Each call checks that it is still current.
pub type Procedures = Option<([u8; 16], Image)>;

/// An error that might not come again invites a retry, which would do the committed work twice. So it becomes 40003. A
/// mistake keeps PostgreSQL's code.
pub(super) fn after_commit(mut error: SqlError) -> SqlError {
    const HINT: &str =
        "What the procedure had committed stays. See how far it came before you call it again.";
    let may_pass = error.state == SqlState::LOCK_NOT_AVAILABLE
        || concerns_them_all(&error) && !error.state.as_str().starts_with("54");
    if !may_pass {
        error.hint.get_or_insert_with(|| HINT.into());
        return error;
    }
    SqlError::new(SqlState::OUTCOME_UNKNOWN, "a procedure was stopped after it had committed")
        .with_detail(format!("Its last transaction got {}: {}", error.state.as_str(), error.message))
        .with_hint(HINT)
}

impl<B: Backend> Session<'_, B> {
    /// Whether the current statement is all of its transaction so far.
    pub(super) fn is_alone(&self) -> bool {
        self.block.statements == 1 && !self.is_in_block()
    }

    /// Follows up the outcome of a whole transaction that may have run stored code, until that has ended.
    pub(super) async fn run_to_the_end(
        &mut self,
        mut batch: Batch,
        ending: Ending,
        first: Outcome,
    ) -> Outcome {
        let (mut outcome, mut notices) =
            (self.meet_needs(&mut batch, Way::Whole(ending), first).await, Vec::new());
        let (began, time) = (self.front.host.now(), batch.time);
        while outcome.error.is_none() && outcome.answers.first().is_some_and(Answer::is_paused) {
            self.call_has_committed = true;
            batch.time.0 =
                time.limit().map_or(time.0, |limit| limit.saturating_sub(self.front.host.now() - began));
            let mut answer = outcome.answers.remove(0);
            let later = outcome.answers.into_iter().map(|it| it.effects).chain([outcome.effects]);
            later.for_each(|effects| answer.add_effects(effects));
            outcome = self.go_on(&mut batch, answer, &mut notices).await.unwrap_or_else(Outcome::failed);
        }
        match (outcome.error.take(), outcome.answers.first_mut()) {
            (Some(mut error), answer) if self.call_has_committed => {
                error.details.get_or_insert_default().notices.splice(..0, notices);
                let effects = outcome.effects.filter(|_| answer.is_none());
                return Outcome { effects, ..Outcome::failed(error.in_phase(values::Phase::Execute)) };
            }
            (error, Some(answer)) if answer.is_paused() => return Outcome { error, ..Outcome::default() },
            (None, Some(answer)) if std::mem::take(&mut self.call_has_committed) => {
                answer.effects_mut().notices.splice(..0, notices);
            }
            (error, _) => outcome.error = error,
        }
        outcome
    }

    /// Runs a procedure's next transaction, once the one that gave this answer has committed.
    async fn go_on(
        &mut self,
        batch: &mut Batch,
        mut answer: Answer,
        notices: &mut Vec<Notice>,
    ) -> Result<Outcome> {
        let (database, mut statement) =
            (batch.statements[0].database.clone(), batch.statements[0].statement.clone());
        let pause = answer.effects_mut().pause.take();
        notices.extend(self.take_effects(&database, None, &mut answer));
        self.settings.end_transaction(true);
        self.report_changes("committed");
        self.end_checkpoint();
        if notices.iter().map(Notice::size_in_bytes).sum::<usize>() > MAX_NOTICE_BYTES {
            fail!(LIMIT_EXCEEDED, "a statement's notices may take {} MiB", MAX_NOTICE_BYTES >> 20);
        } else if batch.time.0.is_zero() {
            return Err(sql::timed_out());
        }
        self.spend_on(None, 1).await?;
        self.check_access(|access| access.check_reading(&database))?;
        let resumption = pause.map(|(_, frame)| Resumption { frame, answer: None });
        (statement.steering, statement.is_unaudited) = (Steering::Alone(resumption.map(Arc::new)), true);
        statement.sender.may_be_asked &= sql::asking::Wants::DEFINERS;
        let (now, received) = (self.now(), statement.now + statement.elapsed);
        (statement.now, statement.elapsed, statement.seed) = (now, received - now, self.front.host.random());
        self.block.number = None;
        self.introduce_again(&mut statement);
        if statement.naming.reached == sql::Reached::ByConnection {
            self.supply_session(&mut statement);
        }
        // The role may have lost a group since the call began.
        statement.role.clone_from(&self.access.principal);
        let mut reruns = 0..MOST_RERUNS;
        loop {
            batch.statements[0] = self.routed(database.clone(), statement.clone()).await?;
            let way = Way::Whole(Ending::Commit);
            let outcome = self.send_batch(batch, Vec::new(), way).await;
            let outcome = self.meet_needs(batch, way, outcome).await;
            if !outcome.error.as_ref().is_some_and(is_conflict) || reruns.next().is_none() {
                return Ok(outcome);
            }
        }
    }
}
