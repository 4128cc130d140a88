//! Procedures that commit, and those of `postgres` that use other databases.
//!
//! One that commits runs at its database's owner, a transaction at a time. Between those, the session holds its frame.
//!
//! One that uses other databases runs here, on this node's copy of its definition, so `postgres` takes no part in the transaction.
//! The session sends each EXECUTE as if the client had, with the client's rights. So those whose answers are not read make one
//! whole transaction, and the others are [run again](super::rerun) after a conflict.

use std::{pin::pin, sync::Arc, time::Duration};

use futures::FutureExt;
use pages::Image;
use sql::{
    ALWAYS_THERE, Answer, Command, Statement,
    scan::{Declaration, Query, Scanned},
    steering::{Awaited, Errand, LeftOpen, Resumption, Sequel, Steering},
};
use values::{Notice, Result, SqlError, SqlState, fail};

use super::{
    Session, TEXT,
    pending::{Batch, Reply},
    presumed::Presumed,
    transaction::not_committed,
};
use crate::{Backend, Ending, Outcome};

const MAX_NOTICE_BYTES: usize = 8 << 20;

/// A node's copy of the procedures of `postgres`, with their digest. Each call checks that it is still current.
pub type Procedures = Option<([u8; 16], Image)>;

pub fn may_run_across(query: &Query, database: &str) -> bool {
    database == ALWAYS_THERE && query.is_call()
}

/// 40001 would say that nothing was committed, and that the call may simply be sent again.
fn after_commit(error: SqlError) -> SqlError {
    if error.state != SqlState::RETRY {
        return error;
    }
    SqlError::new(SqlState::OUTCOME_UNKNOWN, "a procedure was stopped after it had committed")
        .with_detail(error.message)
        .with_hint("See how far it came before you call it again.")
}

impl<B: Backend> Session<'_, B> {
    /// A CALL in `postgres`. It goes to that database's owner unless it can begin here.
    pub(super) async fn call_procedure(
        &mut self,
        database: Arc<str>,
        statement: Statement,
        query: &Query,
        reply: Reply,
    ) -> Result<()> {
        let has_defined = self.block.changes.iter().any(|it| it.database.as_deref() == Some(ALWAYS_THERE));
        if !has_defined && self.as_of().is_none() {
            let (image, mut across) = (self.procedures().await?, statement.clone());
            across.steering = Steering::Across(None);
            match self.evaluate_on(image.clone(), across.clone()).await {
                Ok(first) => {
                    let mut has_committed = false;
                    let last = self.run_across(image, across, first, &mut has_committed).await;
                    self.answer(
                        reply,
                        last.map_err(|error| if has_committed { after_commit(error) } else { error })?,
                    );
                    self.count_replies();
                    return Ok(());
                }
                Err(error)
                    if error.details.as_ref().is_some_and(|it| it.context.is_some())
                        || super::concerns_them_all(&error) =>
                {
                    return Err(error);
                }
                Err(_) => {}
            }
        }
        self.send(Some(database), statement, query, reply).boxed().await
    }

    async fn procedures(&mut self) -> Result<Image> {
        let (routed, limit) =
            (self.routed(ALWAYS_THERE.into(), Statement::list_procedures()).await?, self.time_limit());
        let Outcome { mut answers, error } = {
            let read = pin!(self.backend.whole(vec![routed], Ending::Commit, &self.cancel));
            self.watch.limit(limit, &self.cancel, read).await
        };
        error.map(not_committed).map_or(Ok(()), Err)?;
        let Some(listed) = answers.pop() else {
            fail!(INTERNAL, "a database's owner left a statement unanswered")
        };
        let digest = listed.digest();
        if let Some((_, same)) = self.front.procedures.lock().clone().filter(|(known, _)| *known == digest) {
            return Ok(same);
        }
        let image =
            self.at_length(move |engine, options| engine.image_of_procedures(&listed, options)).await?;
        *self.front.procedures.lock() = Some((digest, image.clone()));
        Ok(image)
    }

    async fn run_across(
        &mut self,
        image: Image,
        mut statement: Statement,
        mut answer: Answer,
        has_committed: &mut bool,
    ) -> Result<Answer> {
        let (host, may_commit) = (&self.front.host, self.is_alone());
        let (began, limit) = (host.now(), self.time_limit().unwrap_or(Duration::MAX));
        // An errand's mistake is none in the CALL's own text.
        self.position.presumed = Presumed::Nothing;
        loop {
            let Sequel { errands, pause, cursors: _, settings: _ } =
                *answer.sequel.take().unwrap_or_default();
            let awaited = matches!(pause, Some((Awaited::Answer, _))).then_some(errands.len());
            for (errand, number) in errands.into_iter().zip(1..) {
                self.run_errand(errand, awaited == Some(number)).await?;
            }
            let Some((awaited, frame)) = pause else { break };
            self.tell(&answer.notices);
            self.count_replies();
            let mut given = None;
            if awaited == Awaited::Answer {
                self.run_pending_in_passing().await?;
                given = Some(self.pending.kept.take().map_or(Answer::counted(Command::Do, 0), |kept| *kept));
            } else if may_commit {
                self.end_transaction(if awaited == Awaited::Commit {
                    Ending::Commit
                } else {
                    Ending::Rollback
                })
                .boxed()
                .await?;
                (*has_committed, self.block.statements) = (true, 1);
                (statement.now, statement.elapsed) = self.start_time();
            } else {
                fail!(INVALID_TERMINATION, "invalid transaction termination");
            }
            if host.now() - began > limit {
                return Err(sql::timed_out());
            }
            (statement.seed, statement.steering) =
                (host.random(), Steering::Across(Some(Arc::new(Resumption { frame, answer: given }))));
            answer = self.evaluate_on(image.clone(), statement.clone()).await?;
        }
        if *has_committed {
            self.end_transaction(Ending::Commit).boxed().await?;
        }
        Ok(answer)
    }

    async fn run_errand(&mut self, Errand { text, arguments }: Errand, is_awaited: bool) -> Result<()> {
        let given = arguments.iter().count();
        let mut statements = self.scan(&text, given).await?.0.into_iter();
        while let Some(scanned) = statements.next().transpose()? {
            self.spend_on(Some(&scanned), 1).await?;
            self.begin_statement(Some(&scanned), self.block.is_implicit)?;
            let Scanned::Query(query @ Query { cursor: None, .. }) = scanned else {
                return Err(SqlError::unsupported("this statement in EXECUTE", "Send it from the client."));
            };
            if query.parameters > given {
                fail!(UNDEFINED_PARAMETER, "there is no parameter ${}", query.parameters);
            }
            let (database, mut arguments) = (self.route(&query)?, arguments.clone());
            arguments.append(&query.literals);
            let statement = self.statement(&query, arguments, TEXT);
            let reply = if is_awaited && statements.len() == 0 { Reply::Kept } else { Reply::Silent };
            self.send(database, statement, &query, reply).boxed().await?;
        }
        Ok(())
    }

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
        let (mut outcome, mut notices) = (self.run_audited(&mut batch, ending, first).await, Vec::new());
        let (began, time, mut has_committed) = (self.front.host.now(), batch.time, false);
        while outcome.error.is_none() && outcome.answers.first().is_some_and(Answer::is_paused) {
            has_committed = true;
            batch.time.0 =
                time.limit().map_or(time.0, |limit| limit.saturating_sub(self.front.host.now() - began));
            outcome = match self.go_on(&mut batch, outcome.answers.swap_remove(0), &mut notices).await {
                Ok(next) => self.run_audited(&mut batch, ending, next).await,
                Err(error) => Outcome { answers: Vec::new(), error: Some(error) },
            };
        }
        match (outcome.error.take(), outcome.answers.first_mut()) {
            (Some(mut error), _) if has_committed => {
                error = after_commit(error);
                error.details.get_or_insert_default().notices.splice(..0, notices);
                return Outcome { answers: Vec::new(), error: Some(error.in_phase(values::Phase::Execute)) };
            }
            (error, Some(answer)) if answer.is_paused() => return Outcome { answers: Vec::new(), error },
            (None, Some(answer)) if has_committed => {
                answer.notices = [&notices[..], &answer.notices].concat().into()
            }
            (error, _) => outcome.error = error,
        }
        outcome
    }

    /// Runs a procedure's next transaction, once the one that gave this answer has committed.
    async fn go_on(
        &mut self,
        batch: &mut Batch,
        answer: Answer,
        notices: &mut Vec<Notice>,
    ) -> Result<Outcome> {
        self.report_changes("committed");
        self.end_checkpoint();
        self.drew.learn(&answer);
        notices.extend(answer.notices);
        if notices.iter().map(Notice::size_in_bytes).sum::<usize>() > MAX_NOTICE_BYTES {
            fail!(LIMIT_EXCEEDED, "a statement's notices may take {} MiB", MAX_NOTICE_BYTES >> 20);
        } else if batch.time.0.is_zero() {
            return Err(sql::timed_out());
        }
        self.spend_on(None, 1).await?;
        let (database, mut statement) =
            (batch.statements[0].database.clone(), batch.statements[0].statement.clone());
        self.check_access(|access| access.check_reading(&database))?;
        let Sequel { pause, settings, .. } = *answer.sequel.unwrap_or_default();
        self.adopt(&database, Sequel { settings, ..Sequel::default() });
        self.settings.end_transaction(true);
        let resumption = pause.map(|(_, frame)| Resumption { frame, answer: None });
        (statement.steering, statement.is_unaudited) = (Steering::Alone(resumption.map(Arc::new)), true);
        statement.sender.may_be_asked &= sql::asking::Wants::LENDERS;
        let (now, received) = (self.now(), statement.now + statement.elapsed);
        (statement.now, statement.elapsed, statement.seed) = (now, received - now, self.front.host.random());
        batch.statements[0] = self.routed(database, statement).await?;
        let whole = pin!(self.backend.whole(batch.statements.clone(), Ending::Commit, &self.cancel));
        Ok(self.watch.limit(batch.time.limit(), &self.cancel, whole).await)
    }

    /// Keeps the cursors that stored code has left open, as far as there is room. Its transaction may have committed, so this cannot fail.
    pub(super) fn adopt_cursors(&mut self, database: &Arc<str>, cursors: Vec<LeftOpen>) {
        for LeftOpen { name, mut rows, position } in cursors {
            self.portals.cursors.retain(|it| it.declaration.name != name);
            if self.portals.check_room_for(&name).is_ok() {
                self.show_origins(database, &mut rows);
                self.portals
                    .declare(
                        Declaration { name, scrolls: None, outlasts_transaction: false, locks_rows: false },
                        rows,
                    )
                    .position = position;
            }
        }
    }
}
