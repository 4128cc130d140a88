//! Procedures of `postgres` that use other databases.
//!
//! One runs here, on this node's copy of its definition, so `postgres` takes no part in the transaction. The session sends
//! each EXECUTE as if the client had, with the client's rights. So those whose answers are not read make one whole
//! transaction, and the others are [run again](super::rerun) after a conflict: from the call's start, or its last COMMIT.

use std::{pin::pin, sync::Arc, time::Duration};

use futures::FutureExt;
use host::Instant;
use pages::Image;
use sql::{
    ALWAYS_THERE, Answer, Command, Sessions, Statement,
    scan::{Query, Scanned},
    steering::{Awaited, Resumption, Steering, Subrequest},
};
use values::{Result, SqlError, fail};

use super::{Session, TEXT, effects::Place, pending::Reply, presumed::Presumed, transaction::not_committed};
use crate::{Backend, Ending, Outcome};

pub fn may_run_across(query: &Query, database: &str) -> bool {
    database == ALWAYS_THERE && query.is_call()
}

/// A call that has begun here.
struct Call {
    image: Image,
    /// It says where the procedure goes on.
    statement: Statement,
    may_commit: bool,
    began: Instant,
    limit: Option<Duration>,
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
            let mut call = Call {
                image: self.procedures().await?,
                statement: statement.clone(),
                may_commit: self.is_alone(),
                began: self.front.host.now(),
                limit: self.time_limit(),
            };
            call.statement.steering = Steering::Across(None);
            self.give_view(&database, &mut call.statement, false);
            match self.evaluate_call(&call).await? {
                Ok(first) => {
                    let last = self.run_across(&mut call, first).await?;
                    self.answer(reply, last);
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
        let Outcome { mut answers, error, .. } = {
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

    /// Runs its code up to the next pause, and takes the advisory locks that it asks for. The inner error is the code's own.
    async fn evaluate_call(&mut self, call: &Call) -> Result<Result<Answer>> {
        let sessions = Arc::new(Sessions { only_takes_locks: true, ..Sessions::default() });
        let mut statement = call.statement.clone();
        statement.sessions = Some(sessions.clone());
        loop {
            let evaluated = self.evaluate_on(call.image.clone(), statement.clone()).await;
            let Some(lock) = sessions.lock_calls.lock().next.take() else { return Ok(evaluated) };
            // It would belong to the session's own database, where no other caller would meet it.
            if self.sees_schemas() {
                return Err(SqlError::unsupported(
                    "an advisory lock in a procedure across databases, on a connection to another database,",
                    "Connect to postgres.",
                ));
            }
            self.run_pending_in_passing().await?;
            let result = self.call_lock_function(lock).boxed().await?;
            sessions.lock_calls.lock().results.push((lock, result));
        }
    }

    async fn run_across(&mut self, call: &mut Call, first: Answer) -> Result<Answer> {
        // A subrequest's mistake is none in the CALL's own text.
        self.position.presumed = Presumed::Nothing;
        let mut ended = self.run_transaction_of(call, Some(first)).await?;
        while ended.is_none() {
            (self.call_has_committed, self.block.statements) = (true, 1);
            (call.statement.now, call.statement.elapsed) = self.start_time();
            self.introduce_again(&mut call.statement);
            self.set_checkpoint(self.position);
            let resumed = self.resume_call(call).await;
            // It stands in the middle of a message, so nothing else may go back to it.
            self.end_checkpoint();
            ended = resumed?;
        }
        self.call_has_committed = false;
        Ok(ended.expect("the loop has ended"))
    }

    /// Runs the transaction that follows a COMMIT or ROLLBACK, and again after a conflict.
    async fn resume_call(&mut self, call: &mut Call) -> Result<Option<Answer>> {
        let start = call.statement.steering.clone();
        loop {
            let error = match self.run_transaction_of(call, None).await {
                Err(error) => self.answer_without_keeping().await.err().unwrap_or(error),
                ended => return ended,
            };
            if !self.run_again(&error) {
                return Err(error);
            }
            call.statement.steering = start.clone();
        }
    }

    /// Goes on until the procedure ends its transaction, or ends itself and gives its answer.
    async fn run_transaction_of(
        &mut self,
        call: &mut Call,
        mut first: Option<Answer>,
    ) -> Result<Option<Answer>> {
        // However many subrequests it has, they are one statement of the client's.
        let mut time = call.limit;
        loop {
            let mut answer = match first.take() {
                Some(answer) => answer,
                None if call.limit.is_some_and(|limit| self.front.host.now() - call.began > limit) => {
                    return Err(sql::timed_out());
                }
                None => {
                    call.statement.seed = self.front.host.random();
                    self.evaluate_call(call).await??
                }
            };
            let effects = answer.effects_mut();
            let (subrequests, pause, failure) =
                (std::mem::take(&mut effects.subrequests), effects.pause.take(), effects.failure.take());
            if !effects.settings.is_empty() {
                return Err(SqlError::unsupported(
                    "SET in a procedure across databases",
                    "Send it from the client.",
                ));
            }
            let awaited = matches!(pause, Some((Awaited::Answer, _))).then_some(subrequests.len());
            let most = self.pending.allowance().and(time);
            for (subrequest, number) in subrequests.into_iter().zip(1..) {
                self.run_subrequest(subrequest, awaited == Some(number)).await?;
                self.pending.allow_at_most(most);
            }
            if !self.pending.is_empty() {
                time = time.and(Some(Duration::ZERO));
            }
            let Some((awaited, frame)) = pause else {
                if self.call_has_committed {
                    self.end_transaction(Ending::Commit).boxed().await?;
                } else if !answer.effects().cursors.is_empty() {
                    self.run_pending_in_passing().await?;
                    let place = Place { portal: self.portals.next_id(), query: None };
                    let notices = self.take_effects(&ALWAYS_THERE.into(), Some(place), &mut answer);
                    self.tell(&notices);
                }
                return Ok(Some(answer));
            };
            self.hear(&mut answer);
            self.count_replies();
            failure.map_or(Ok(()), |error| Err(*error))?;
            let mut given = None;
            if awaited == Awaited::Answer {
                self.run_pending_in_passing().await?;
                given = Some(self.pending.kept.take().map_or(Answer::counted(Command::Do, 0), |kept| *kept));
            } else if call.may_commit {
                let ending = if awaited == Awaited::Commit { Ending::Commit } else { Ending::Rollback };
                self.end_transaction(ending).boxed().await?;
            } else {
                fail!(INVALID_TERMINATION, "invalid transaction termination");
            }
            call.statement.steering = Steering::Across(Some(Arc::new(Resumption { frame, answer: given })));
            if awaited != Awaited::Answer {
                return Ok(None);
            }
        }
    }

    async fn run_subrequest(
        &mut self,
        Subrequest { text, arguments }: Subrequest,
        is_awaited: bool,
    ) -> Result<()> {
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
}
