//! Transaction blocks, and the backend call that each step of them takes.
//!
//! | pending statements, and then      | nothing has run yet | something has run   |
//! |-----------------------------------|---------------------|---------------------|
//! | COMMIT, or Sync outside a block   | `whole`             | `commit`            |
//! | ROLLBACK, or an error of ours     | `whole`, undone     | `run`, then dropped |
//! | a cursor, or no more input        | `begin` and `run`   | `run`               |

use std::{
    pin::pin,
    sync::{Arc, Weak},
    time::Duration,
};

use futures::FutureExt;
use sql::{
    Answer, Command, Flow, Hearing,
    asking::Attention,
    scan::{Control, Modes, Scanned},
};
use values::{Result, SqlError, SqlState, fail};

use super::{
    Origin, Session, modes,
    pending::{Allowance, Batch, Pending, looks_back, sets_sequence},
    portal::State,
    prepared::Prepared,
    provisional::{unvouched, voids_answers},
    rewind::{may_have_committed, setval_in_doubt},
    savepoint::Savepoint,
    view::Written,
    watermark::Watermark,
};
use crate::{
    Backend, Cancel, Ending, Outcome, Reads, Routed, Transaction, audit::Change, backend::is_conflict,
    limits::Limit, wire::Severity,
};

/// How long statements may run again after a cancel request, to keep a savepoint that follows them.
const RERUN_AFTER_CANCEL: Duration = Duration::from_secs(1);

/// How a batch goes to the backend.
#[derive(Clone, Copy)]
pub enum Way {
    Steps { early_counts: bool },
    Whole(Ending),
}

#[derive(Clone, Default)]
pub enum Status {
    /// Outside BEGIN and COMMIT, though perhaps inside a query's or pipeline's own transaction.
    #[default]
    Idle,
    Open,
    /// After an unknown outcome it keeps that error, to say it again: "aborted" and "ROLLBACK"
    /// would claim that nothing was committed. It also keeps a 40001 that its client has yet to hear.
    Failed(Option<SqlError>),
}

pub struct Block<T> {
    pub status: Status,
    pub modes: Modes,
    /// Those that AND CHAIN handed on. They outlast an error, which undoes any set since.
    inherited_modes: Modes,
    /// PostgreSQL would have taken its snapshot by now.
    pub has_snapshot: bool,
    /// As it was set at the first statement. Later ones read the same versions, so they cannot be stricter.
    pub reads: Option<Reads>,
    /// The moment that it reads, if it [shares](super::snapshot) that with other transactions.
    pub shared_moment: Option<i64>,
    /// That was the present when the transaction asked for it.
    pub has_agreed_moment: bool,
    /// The current statement is one of several in its query.
    pub is_implicit: bool,
    /// How many it has begun.
    pub statements: usize,
    /// How many of those run on its snapshot, and so may have seen its `now()`.
    pub queries: usize,
    pub has_written: bool,
    pub written: Vec<Written>,
    pub copied: super::copies::Copied,
    /// One of those has said that it has deferrable triggers.
    pub may_have_deferred: bool,
    /// See [`sql::View::heard`].
    pub cursors_heard: u32,
    /// Its reads have ended at a [watermark](super::watermark).
    pub has_closed_window: bool,
    pub watermark: Option<Box<Watermark>>,
    /// It has written while foreign keys were ignored.
    pub has_written_unchecked: bool,
    /// From `postgres`, it has read the catalogs of another database.
    pub has_read_other_catalogs: bool,
    /// The hold of the session's temporary tables is its own work, and so may be newer than its snapshot.
    pub took_temporary_hold: bool,
    /// When the EXPLAIN ANALYZE that is running began. The time is no part of its answer, which a replay must repeat.
    pub analyzing_since: Option<host::Instant>,
    /// There once a statement has had to run before the end was in sight.
    pub interactive: Option<T>,
    /// An error has ended that, and nothing could vouch for its [provisional](super::provisional) answers.
    pub is_unvouched: bool,
    /// It has written to the roles, and may have made the first, which nobody else can see yet.
    pub changes_roles: bool,
    /// The administrator may have taken a right away in it, or lowered a limit.
    pub takes_rights: bool,
    /// For the audit log, if it commits.
    pub changes: Vec<Change>,
    /// Writes whose types were a guess when they ran. A commit has run them again, and so confirms those.
    pub guesses: Vec<Weak<Prepared>>,
    /// Each TRUNCATE and CREATE since it last made or left a savepoint.
    pub fresh_starts: Vec<Arc<str>>,
    /// How many it has made.
    pub savepoints: u32,
    /// The innermost.
    pub savepoint: Option<Arc<Savepoint>>,
    /// Of the databases that it has used, the one that lets it stay idle least long.
    pub least_patient: Option<Arc<str>>,
    /// The text and arguments of the statements that it has sent on.
    pub sent_bytes: usize,
    /// The time that those statements have. Any later call may run them all again, so it gets this on top.
    pub sent_time: Allowance,
    /// What the backend has given it for `txid_current()`, once a statement may ask.
    pub number: Option<Option<std::num::NonZeroU64>>,
    started: Option<i64>,
    /// When the client's latest messages came, once something has asked.
    pub received: Option<i64>,
}

impl<T> Default for Block<T> {
    fn default() -> Self {
        Self {
            status: Status::Idle,
            modes: Modes::default(),
            inherited_modes: Modes::default(),
            has_snapshot: false,
            reads: None,
            shared_moment: None,
            has_agreed_moment: false,
            is_implicit: false,
            statements: 0,
            queries: 0,
            has_written: false,
            written: Vec::new(),
            copied: Default::default(),
            may_have_deferred: false,
            cursors_heard: 0,
            has_closed_window: false,
            watermark: None,
            has_written_unchecked: false,
            has_read_other_catalogs: false,
            took_temporary_hold: false,
            analyzing_since: None,
            interactive: None,
            is_unvouched: false,
            changes_roles: false,
            takes_rights: false,
            changes: Vec::new(),
            guesses: Vec::new(),
            fresh_starts: Vec::new(),
            savepoints: 0,
            savepoint: None,
            least_patient: None,
            sent_bytes: 0,
            sent_time: Allowance::default(),
            number: None,
            started: None,
            received: None,
        }
    }
}

impl<T> Block<T> {
    pub fn is_begun(&self) -> bool {
        !matches!(self.status, Status::Idle) || self.interactive.is_some()
    }

    /// A copy of one that has run nothing, and has no savepoint.
    pub fn before_running(&self) -> Self {
        Self {
            status: self.status.clone(),
            interactive: None,
            changes: self.changes.clone(),
            written: self.written.clone(),
            copied: self.copied.clone(),
            fresh_starts: self.fresh_starts.clone(),
            guesses: self.guesses.clone(),
            savepoint: None,
            watermark: None,
            least_patient: self.least_patient.clone(),
            ..*self
        }
    }

    /// Gives it another `now()`. Nobody must have seen the one that it had.
    pub fn start_at(&mut self, time: i64) {
        (self.started, self.received) = (Some(time), Some(time));
    }
}

impl<B: Backend> Session<'_, B> {
    pub(super) fn now(&self) -> i64 {
        self.backend.now().unwrap_or_else(|| self.front.host.wall_micros())
    }

    pub(super) fn received_at(&mut self) -> i64 {
        let received = self.block.received.unwrap_or_else(|| self.now());
        *self.block.received.insert(received)
    }

    /// The transaction's `now()`, and how much later `statement_timestamp()` is.
    pub(super) fn start_time(&mut self) -> (i64, i64) {
        let received = self.received_at();
        let started = *self.block.started.get_or_insert(received);
        (started, received - started)
    }

    /// Gets the pending statements' answers and leaves the transaction open.
    pub(super) async fn run_pending(&mut self) -> Result<()> {
        // Outside a block, a client takes a count to mean that the write is committed.
        self.run_interactively(matches!(self.block.status, Status::Open)).await
    }

    /// The same, when the client has sent more without waiting. Its transaction may have arrived
    /// whole, and then an error further on says that every count before it was true.
    pub(super) async fn run_pending_in_passing(&mut self) -> Result<()> {
        self.run_interactively(false).await
    }

    /// The pending statements, or a bare COMMIT's lack of any, with the time that they have.
    ///
    /// A load waits its turn for as long as the bucket needs, which a limit that nobody chose must not
    /// turn into a failure. So the platform's default is given again for each megabyte.
    fn take_batch(&mut self) -> Batch {
        self.pending.attend_to_last(|it| if *it == *self.own { Attention::Last } else { Attention::None });
        self.block.sent_bytes += self.pending.size_in_bytes();
        let (mut batch, megabytes) = (self.pending.take(), (self.block.sent_bytes >> 20) as u32);
        if batch.statements.is_empty() {
            batch.time = batch.time.and(self.time_limit());
        }
        let is_default = |database: &str| {
            self.access.is_default(Limit::StatementTimeout, database, &self.settings.current.limits)
        };
        if megabytes > 0
            && self.access.is_platform()
            && is_default(self.current_database())
            && batch.statements.iter().all(|routed| is_default(&routed.database))
        {
            let timeouts = batch.statements.iter_mut().flat_map(|routed| &mut routed.statement.timeout);
            timeouts.chain([&mut batch.time.0]).for_each(|time| *time = time.saturating_mul(1 + megabytes));
        }
        batch.time = self.block.sent_time.and(batch.time.limit());
        self.block.sent_time = batch.time;
        if self.settings.current.tracks_statements {
            self.track(&mut batch.statements);
        }
        self.show_using(batch.statements.last().map(|it| &it.database).or(self.used.last.as_ref()));
        batch
    }

    /// What goes with a commit, so that it fails if the session has lost an advisory lock.
    /// The audit log must hear of its changes first.
    async fn checks_of(&mut self, ending: Ending) -> Result<Option<Routed>> {
        if ending == Ending::Commit && !self.block.changes.is_empty() {
            self.announce_changes(0).boxed().await?;
        }
        match ending == Ending::Commit && self.block.has_written && !self.locks.is_empty() {
            true => self.check_of_locks().boxed().await.map(Some),
            false => Ok(None),
        }
    }

    async fn run_interactively(&mut self, early_counts: bool) -> Result<()> {
        if self.pending.is_empty() {
            return Ok(());
        }
        let batch = self.take_batch();
        let outcome = self.run_batch(batch, Vec::new(), early_counts).await;
        self.take_outcome(outcome)?.map_or(Ok(()), Err)
    }

    /// Runs the pending statements, or the first few of them, in the interactive transaction. `answers` are of those
    /// that have run already.
    async fn run_batch(&mut self, mut batch: Batch, answers: Vec<Answer>, early_counts: bool) -> Outcome {
        let statements = &mut batch.statements;
        self.choose_locking(statements);
        // Their answers come before the commit, and say what has to be audited.
        statements.iter_mut().for_each(|routed| routed.statement.is_unaudited = false);
        let used = statements.iter().map(|routed| &routed.database).chain(&self.block.least_patient);
        let patience =
            |database: &&Arc<str>| self.timeout(Limit::IdleInTransaction, database).unwrap_or(Duration::MAX);
        self.block.least_patient = used.min_by_key(patience).cloned();
        let is_provisional = self.wants_provisional();
        let transaction = self.block.interactive.get_or_insert_with(|| self.backend.begin());
        transaction.allow_provisional(is_provisional);
        if sets_sequence(statements) {
            transaction.expect_setval();
        }
        self.block.copied.hand_to(transaction);
        if let Err(error) = self.check_not_launched() {
            return Outcome::failed(error);
        }
        self.note_steps(statements);
        self.allow_revisions(statements);
        let way = Way::Steps { early_counts };
        let outcome = self.send_batch(&batch, answers, way).await;
        match outcome.question() {
            Some(_) => self.meet_needs(&mut batch, way, outcome).boxed().await,
            None => outcome,
        }
    }

    /// `answers` are of the steps that have run already.
    pub(super) async fn send_batch(&mut self, batch: &Batch, answers: Vec<Answer>, way: Way) -> Outcome {
        let (Batch { statements, time }, cancel) = (batch, &self.cancel);
        // Erasing their types keeps the session's future within the compiler's limit on nesting.
        match way {
            Way::Steps { early_counts } => {
                let transaction = self.block.interactive.as_mut().expect("steps have a transaction");
                let run = run_between_savepoints(
                    transaction,
                    statements,
                    answers,
                    &self.pending,
                    early_counts,
                    cancel,
                )
                .boxed();
                uncommitted(
                    self.watch.limit(time.limit(), cancel, pin!(run)).await,
                    sets_sequence(statements),
                )
            }
            Way::Whole(ending) => {
                let run = self.backend.whole(statements.clone(), ending, cancel).boxed();
                self.watch.limit(time.limit(), cancel, pin!(run)).await
            }
        }
    }

    /// Gets true answers for the pending statements, which an error is about to undo.
    pub(super) async fn answer_without_keeping(&mut self) -> Result<()> {
        let may_go_on = self.block.savepoint.is_some() || self.pending.is_under_savepoint();
        if self.block.interactive.is_some() || may_go_on || self.pending.is_empty() {
            return self.run_pending_in_passing().await;
        }
        self.run_whole(Ending::Rollback, None).await?.map_or(Ok(()), Err)
    }

    /// Assumes that no savepoint will be needed. If a statement under one fails, nothing was committed,
    /// and all run again interactively, so that the client can roll back to it and go on. A `setval` must
    /// not run twice, so with one they run interactively from the start.
    async fn run_whole(&mut self, ending: Ending, check: Option<Routed>) -> Result<Option<SqlError>> {
        let again = self.pending.is_under_savepoint().then(|| self.pending.copy());
        let (sets_sequence, has_steps) = (self.pending.sets_sequence(), self.pending.reads_past_and_more());
        if sets_sequence && (again.is_some() || has_steps || self.has_block_of_code())
            || has_steps && self.pending.is_program()
            || has_steps && self.block.copied.has_read()
            || self.block.copied.writes_what_it_read()
            || ending == Ending::Commit && self.may_lack_keys()
        {
            self.block.interactive = Some(self.backend.begin());
            return Box::pin(self.end_interactive(ending, check)).await;
        }
        let may_define = self.pending.may_call_stored_code();
        let Batch { mut statements, time } = self.take_batch();
        if sets_sequence {
            self.spend_checkpoint();
        } else if has_steps {
            self.note_steps(&statements);
        }
        if let ([only], true) =
            (&mut statements[..], may_define && ending == Ending::Commit && self.is_alone())
        {
            only.statement.let_pause();
        }
        if ending == Ending::Commit {
            self.add_views_of_commit(&mut statements);
        }
        statements.extend(check.clone());
        let spare = (may_define && !sets_sequence).then(|| statements.clone());
        let mut outcome = if let Some(launched) = self.launched.take() {
            Box::pin(self.resume(*launched, statements, time)).await
        } else {
            // A limit that nobody chose holds for each slice of such work, and not for all of them.
            let is_in_slices = statements.len() <= 1 + usize::from(check.is_some())
                && statements.first().is_some_and(|it| {
                    it.statement.lets_writers_go_on()
                        && self.access.is_default(
                            Limit::StatementTimeout,
                            &it.database,
                            &self.settings.current.limits,
                        )
                });
            let whole = pin!(self.backend.whole(statements, ending, &self.cancel));
            self.watch.limit(time.limit().filter(|_| !is_in_slices), &self.cancel, whole).await
        };
        if let Some(statements) = spare
            .filter(|_| outcome.error.is_some() || outcome.answers.first().is_some_and(Answer::is_paused))
        {
            outcome = self.run_to_the_end(Batch { statements, time }, ending, outcome).boxed().await;
        }
        if ending == Ending::Rollback {
            outcome = uncommitted(outcome, sets_sequence);
        }
        match (again, &outcome.error) {
            (Some(again), Some(error)) if error.state == SqlState::CANCELED && outcome.answers.is_empty() => {
                outcome = Box::pin(self.rerun_up_to_savepoint(again, error.clone())).await;
            }
            (Some(again), _) if self.failed_under_savepoint(&outcome) => {
                self.pending.put_back(again);
                return Box::pin(self.end_interactive(ending, check)).await;
            }
            _ => {}
        }
        self.take_outcome(outcome)
    }

    /// Whether DO or CALL may be pending.
    fn has_block_of_code(&self) -> bool {
        self.pending.changes_schema && self.pending.may_call_stored_code()
    }

    /// A cancelled call does not say which statement was slow, and an error on the first one would lose the
    /// savepoints. So the statements before the newest savepoint run again, interactively. If they are
    /// slow, the cancellation falls among them. Otherwise it falls on the next, which is not run again.
    async fn rerun_up_to_savepoint(&mut self, mut batch: Batch, cancellation: SqlError) -> Outcome {
        batch.statements.truncate(self.pending.count_before_newest_savepoint());
        if self.cancel.initialized() && !self.cancel.has_timed_out() {
            batch.time.0 = batch.time.0.min(RERUN_AFTER_CANCEL);
        }
        self.renew_cancel();
        self.expect_no_end();
        let Outcome { answers, error, effects } = self.run_batch(batch, Vec::new(), false).await;
        // The transaction arrived whole, so it must not hear of a conflict that only this second run met.
        let is_own = |error: &SqlError| ![SqlState::CANCELED, SqlState::RETRY].contains(&error.state);
        match error.filter(is_own) {
            Some(error) => Outcome { answers, error: Some(error), effects },
            None => Outcome { answers, ..Outcome::failed(cancellation) },
        }
    }

    fn failed_under_savepoint(&self, outcome: &Outcome) -> bool {
        // These say nothing of the data. If 40001 comes before any answer, there is no work to lose.
        let is_refusal = |error: &SqlError| match error.state {
            SqlState::OUTCOME_UNKNOWN => true,
            state => outcome.answers.is_empty() && state == SqlState::RETRY,
        };
        outcome.error.as_ref().is_some_and(|error| !is_refusal(error))
            && self.pending.savepoint_of(outcome.answers.len()).is_some()
    }

    async fn end_interactive(
        &mut self,
        ending: Ending,
        mut check: Option<Routed>,
    ) -> Result<Option<SqlError>> {
        let mut announced = self.block.changes.len();
        // If one under a savepoint fails, the client may yet roll back to it and go on. And one that went with the commit
        // would run at another moment than the rest of a held cursor's rows.
        if ending == Ending::Rollback
            || self.pending.is_under_savepoint()
            || self.has_block_of_code()
            || self.holds_unsettled_cursor()
            // At another moment, a table that this transaction has made may have another id.
            || self.pending.changes_schema && self.has_tables_in_use()
            || self.block.interactive.as_ref().is_some_and(|it| it.has_consulted_tables())
        {
            self.run_pending_in_passing().await?;
        }
        if ending == Ending::Rollback {
            let vouched = self.vouch().await;
            self.block.interactive = None;
            return Ok(vouched.err());
        }
        loop {
            let heard = self.block.changes.len();
            if self.may_lack_keys() {
                self.run_pending_in_passing().await?;
                if let Err(error) = self.fetch_keys().boxed().await {
                    let error = self.vouch().await.err().unwrap_or(error);
                    self.block.interactive = None;
                    return Ok(Some(error));
                }
            }
            if let Some(ended) = self.try_committing(announced, check.clone()).await? {
                return Ok(ended);
            }
            announced = heard;
            // Its last statements may have made the session's first temporary table.
            if check.is_none() && self.block.has_written && !self.locks.is_empty() {
                match self.check_of_locks().boxed().await {
                    Ok(routed) => check = Some(routed),
                    Err(error) => return Ok(Some(error)),
                }
            }
        }
    }

    /// `announced` says how many of its changes the audit log has heard of. `None` if the pending statements needed more of
    /// the session, and have been run as steps instead.
    async fn try_committing(
        &mut self,
        announced: usize,
        check: Option<Routed>,
    ) -> Result<Option<Option<SqlError>>> {
        let mut readied =
            if self.block.has_written { self.finish_held_queries().boxed().await } else { Ok(()) };
        if readied.is_ok() && self.block.changes.len() > announced {
            readied = self.announce_changes(announced).boxed().await;
        }
        if let Err(error) = readied {
            self.block.interactive = None;
            return Ok(Some(Some(error)));
        }
        let Batch { mut statements, time } = self.take_batch();
        self.note_steps(&statements);
        if sets_sequence(&statements) {
            self.spend_checkpoint();
        }
        let again = (!sets_sequence(&statements)).then(|| statements.clone());
        self.add_views_of_commit(&mut statements);
        statements.extend(check);
        self.detach_cursors();
        let mut transaction = self.block.interactive.take().expect("something has run");
        self.block.copied.hand_to(&mut transaction);
        let watermark =
            self.block.watermark.take().filter(|_| statements.is_empty() && !self.block.may_have_deferred);
        let outcome = match (self.check_not_launched(), watermark) {
            (Ok(()), None) => {
                let outcome = {
                    let commit = pin!(transaction.commit(statements, &self.cancel));
                    self.watch.limit(time.limit(), &self.cancel, commit).await
                };
                // Only a question proves that the unanswered statements have kept nothing.
                if let Some(statements) = again.filter(|all| outcome.answers.len() < all.len())
                    && outcome.error.as_ref().is_some_and(|error| error.question().is_some())
                {
                    self.block.interactive = Some(transaction);
                    let outcome =
                        self.run_batch(Batch { statements, time }, outcome.answers, false).boxed().await;
                    return self.take_outcome(outcome)?.map_or(Ok(None), Err);
                }
                self.block.is_unvouched =
                    transaction.is_provisional() && !outcome.error.as_ref().is_none_or(voids_answers);
                outcome
            }
            (Ok(()), Some(watermark)) => {
                let commit = watermark.commit(transaction, &mut self.backend, &self.front.host, &self.cancel);
                self.watch.limit(time.limit(), &self.cancel, pin!(commit.boxed())).await
            }
            (Err(error), _) => Outcome::failed(error),
        };
        if outcome.answers.is_empty() && outcome.error.as_ref().is_some_and(may_have_committed) {
            self.take_back_drafts();
        }
        self.take_outcome(outcome).map(Some)
    }

    /// Gives the errors of [`Session::fill_gaps`], as do its callers.
    fn take_outcome(&mut self, outcome: Outcome) -> Result<Option<SqlError>> {
        self.waited = true;
        self.show_using(None);
        self.begin_turn();
        if outcome.error.as_ref().is_some_and(may_have_committed) {
            self.report_changes("unknown");
        }
        if self.cancel.initialized() {
            self.spend_checkpoint();
        }
        // A cancel request that came too late for this call still stops the rest of the client's request.
        if outcome.error.is_some() || self.cancel.has_timed_out() {
            self.renew_cancel();
        }
        if let Some(sent) = self.pending.tracked.take() {
            self.record_usage(*sent, &outcome);
        }
        let filled = self.fill_gaps(outcome);
        self.count_replies();
        filled
    }

    /// After a statement's error the transaction is still there, to be aborted. After the commit's
    /// own error it is over.
    pub(super) async fn end_transaction(&mut self, ending: Ending) -> Result<()> {
        self.try_ending(ending).await?.map_or(Ok(()), Err)
    }

    /// The end of a query or pipeline commits what it did outside BEGIN and COMMIT.
    pub(super) async fn finish_request(&mut self) -> Result<()> {
        if matches!(self.block.status, Status::Idle)
            && let Some(refusal) = self.try_ending(Ending::Commit).await?
        {
            // A simple query's last statement is not reported complete unless it is committed.
            if self.position.origin == Origin::Query {
                self.replies.retract_completion();
            }
            return Err(refusal);
        }
        if self.listening.is_some() && !self.block.is_begun() {
            self.pass_on_notifications().boxed().await;
        }
        self.ready();
        Ok(())
    }

    /// Gives the errors of [`Session::fill_gaps`].
    async fn try_ending(&mut self, ending: Ending) -> Result<Option<SqlError>> {
        self.pending.attend_to_last(|_| Attention::Ending);
        // A commit whose check cannot be made is refused like any other, and so its transaction is over.
        let (ending, check, unchecked) = match self.checks_of(ending).await {
            Ok(check) => (ending, check, None),
            Err(error) => (Ending::Rollback, None, Some(error)),
        };
        let refused = match self.block.interactive {
            Some(_) => Box::pin(self.end_interactive(ending, check)).await?,
            None if self.pending.is_empty() => None,
            None => self.run_whole(ending, check).await?,
        };
        if !refused.as_ref().is_some_and(is_conflict) {
            self.end_checkpoint();
        }
        let committed = ending == Ending::Commit && refused.is_none();
        let refused = refused.or_else(|| self.block.is_unvouched.then(unvouched));
        let marks = self.revocations_to_mark().filter(|_| committed);
        self.forget_transaction(committed);
        if let Some(marks) = marks {
            Box::pin(self.front.roles.publish_revocation(&*marks)).await;
        }
        Ok(refused.or(unchecked))
    }

    pub(super) fn forget_transaction(&mut self, committed: bool) {
        if committed {
            self.asked.for_keys.clear();
            self.block
                .changes
                .iter()
                .flat_map(|it| &it.database)
                .for_each(|it| self.access.forget_definers(it));
            self.report_changes("committed");
            self.listening.iter_mut().for_each(|it| it.may_have_notified |= self.block.has_written);
            self.block.guesses.iter().filter_map(Weak::upgrade).for_each(|it| it.confirm_types());
        }
        self.count_transaction(committed);
        self.block = Block::default();
        self.portals.end_transaction(committed);
        self.release_transaction_locks(0);
        self.settings.end_transaction(committed);
    }

    pub(super) fn abort(&mut self, error: SqlError) {
        match self.block.status {
            Status::Idle => return self.forget_transaction(false),
            // It may have committed, which no ROLLBACK TO can undo.
            Status::Open if error.state == SqlState::OUTCOME_UNKNOWN => {
                (self.block.status, self.block.savepoint) = (Status::Failed(Some(error)), None);
            }
            Status::Open => self.block.status = Status::Failed(None),
            Status::Failed(_) => {}
        }
        if let Some(portal) = self.position.portal {
            self.portals.set_state(portal, State::Failed);
        }
        match self.block.savepoint.clone() {
            Some(savepoint) => self.restore(&savepoint),
            None => {
                (self.block.interactive, self.block.modes) = (None, self.block.inherited_modes);
                self.portals.end_transaction(false);
                self.release_transaction_locks(0);
                self.settings.end_transaction(false);
            }
        }
    }

    /// A failed block takes only the statements that lead out of it.
    pub(super) fn check_not_failed(&self, statement: Option<&Scanned>) -> Result<()> {
        use Control::{Commit, Rollback, RollbackTo};
        match (&self.block.status, statement) {
            (Status::Idle | Status::Open, _) => Ok(()),
            (_, Some(Scanned::Control(Commit { .. } | Rollback { .. } | RollbackTo(_)))) => Ok(()),
            (_, Some(Scanned::Control(Control::PrepareTransaction))) => Ok(()),
            (Status::Failed(Some(unknown)), _) => Err(unknown.clone()),
            (Status::Failed(None), _) => fail!(
                FAILED_TRANSACTION,
                "current transaction is aborted, commands ignored until end of transaction block"
            ),
        }
    }

    /// Counts a statement that is about to run, or to be refused by the scanner.
    pub(super) fn begin_statement(&mut self, statement: Option<&Scanned>, is_implicit: bool) -> Result<()> {
        self.check_not_failed(statement)?;
        let is_query = statement.is_some_and(modes::runs_on_snapshot);
        self.block.has_snapshot |= is_query;
        self.block.queries += usize::from(is_query);
        self.block.is_implicit = is_implicit;
        self.pending.is_last_read &=
            matches!(statement, Some(Scanned::Control(Control::Commit { .. } | Control::Rollback { .. })));
        self.block.statements += 1;
        Ok(())
    }

    pub(super) fn begin(&mut self, modes: Modes) -> Result<()> {
        if matches!(self.block.status, Status::Open) {
            self.warn(SqlState::ACTIVE_TRANSACTION, "there is already a transaction in progress");
        }
        self.set_modes(modes)?;
        (self.block.status, self.opens_block) = (Status::Open, true);
        self.start_time();
        Ok(())
    }

    /// A block that has failed ends as it would with COMMIT. No other can be prepared.
    pub(super) async fn prepare_transaction(&mut self) -> Result<&'static str> {
        match self.block.status {
            Status::Failed(_) => self.end_block(Ending::Commit, false).await,
            Status::Idle | Status::Open => Err(sql::scan::no_two_phase_commit()),
        }
    }

    /// COMMIT or ROLLBACK. Returns its tag.
    pub(super) async fn end_block(&mut self, asked: Ending, chain: bool) -> Result<&'static str> {
        let (ending, unknown) = match &self.block.status {
            Status::Idle if chain => {
                fail!(NO_ACTIVE_TRANSACTION, "AND CHAIN can only be used in transaction blocks")
            }
            Status::Idle => {
                self.warn(SqlState::NO_ACTIVE_TRANSACTION, "there is no transaction in progress");
                (asked, None)
            }
            Status::Open => (asked, None),
            Status::Failed(unknown) => {
                (Ending::Rollback, unknown.clone().filter(|_| asked == Ending::Commit))
            }
        };
        if let Some(savepoint) = self.block.savepoint.as_ref().filter(|_| ending == Ending::Rollback) {
            self.block.modes = savepoint.outermost_modes();
        }
        self.opens_block = false;
        let handed_on = chain.then(|| self.all_modes()).transpose()?;
        self.end_transaction(ending).await?;
        unknown.map_or(Ok(()), Err)?;
        if let Some(modes) = handed_on {
            self.begin(modes)?;
            self.block.inherited_modes = modes;
        }
        Ok(if ending == Ending::Commit { "COMMIT" } else { "ROLLBACK" })
    }

    pub(super) fn warn(&mut self, state: SqlState, message: &str) {
        self.replies.error(Severity::Warning, &SqlError::new(state, message));
    }
}

/// The outcome of a call that could not have committed is never unknown, but that of its `setval` may be.
fn uncommitted(outcome: Outcome, sets_sequence: bool) -> Outcome {
    let correct = |error: SqlError| match error.state {
        SqlState::OUTCOME_UNKNOWN if sets_sequence => setval_in_doubt(),
        _ => not_committed(error),
    };
    Outcome { error: outcome.error.map(correct), ..outcome }
}

pub fn not_committed(error: SqlError) -> SqlError {
    if error.state != SqlState::OUTCOME_UNKNOWN {
        return error;
    }
    crate::backend::run_it_again(error.message.split_once(": ").map_or(&*error.message, |(_, cause)| cause))
}

/// One call for each stretch of statements in which no new savepoint begins, and none but the first looks back.
async fn run_between_savepoints(
    transaction: &mut impl Transaction,
    statements: &[Routed],
    answers: Vec<Answer>,
    pending: &Pending,
    early_counts: bool,
    cancel: &Cancel,
) -> Outcome {
    let (mut next, mut hearing) = (answers.len(), Hearing::default());
    let mut all = Outcome { answers, ..Outcome::default() };
    while all.error.is_none()
        && let Some(first) = statements.get(next).cloned()
    {
        let savepoint = pending.savepoint_of(next);
        next += 1;
        if first.statement.flow == Flow::RollBack {
            savepoint.inspect(|savepoint| savepoint.undo(first.statement.savepoint, transaction));
            all.answers.push(Answer::counted(Command::Select, 0));
            continue;
        }
        savepoint.inspect(|savepoint| savepoint.mark(transaction));
        let goes_on = |(routed, at): &(&Routed, usize)| {
            !looks_back(&routed.statement)
                && pending.savepoint_of(*at).is_none_or(|savepoint| savepoint.is_marked())
        };
        let more = statements[next..].iter().zip(next..).take_while(goes_on).map(|it| it.0.clone());
        let first = Routed { statement: hearing.told(first.statement, &all.answers), ..first };
        let stretch = Vec::from_iter([first].into_iter().chain(more));
        next += stretch.len() - 1;
        let outcome = transaction.run(stretch, early_counts && next == statements.len(), cancel).await;
        all.answers.extend(outcome.answers);
        (all.error, all.effects) = (outcome.error, outcome.effects);
    }
    all
}
