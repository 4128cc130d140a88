//! Transaction blocks and savepoints, and the one backend call that each step of them takes.
//!
//! | pending statements, and then      | nothing has run yet | something has run   |
//! |-----------------------------------|---------------------|---------------------|
//! | COMMIT, or Sync outside a block   | `whole`             | `commit`            |
//! | ROLLBACK, or an error of ours     | `whole`, undone     | `run`, then dropped |
//! | a savepoint, or no more input     | `begin` and `run`   | `run`               |

use std::pin::pin;

use host::Host;
use sql::scan::{Control, Modes, Scanned};
use values::{Result, SqlError, SqlState, fail};

use super::{Origin, Session};
use crate::{Backend, Ending, Outcome, Transaction, settings::Scoped, wire::Severity};

const MAX_SAVEPOINTS: usize = 10_000;

#[derive(Default)]
pub enum Status {
    /// Outside BEGIN and COMMIT, though perhaps inside a query's or pipeline's own transaction.
    #[default]
    Idle,
    Open,
    /// After an unknown outcome it keeps that error, to say it again: "aborted" and "ROLLBACK"
    /// would claim that nothing was committed.
    Failed(Option<SqlError>),
}

pub struct Block<T> {
    pub status: Status,
    pub modes: Modes,
    /// There once a statement has had to run before the end was in sight.
    pub interactive: Option<T>,
    /// It has written to the roles, and may have made the first, which nobody else can see yet.
    pub changes_roles: bool,
    started: Option<i64>,
    savepoints: Vec<Savepoint>,
}

struct Savepoint {
    name: String,
    mark: usize,
    settings: Scoped,
    modes: Modes,
}

impl<T> Default for Block<T> {
    fn default() -> Self {
        Self {
            status: Status::Idle,
            modes: Modes::default(),
            interactive: None,
            changes_roles: false,
            started: None,
            savepoints: Vec::new(),
        }
    }
}

impl<T> Block<T> {
    pub fn is_begun(&self) -> bool {
        !matches!(self.status, Status::Idle) || self.interactive.is_some()
    }

    /// The transaction's `now()`.
    pub fn start(&mut self, host: &Host) -> i64 {
        *self.started.get_or_insert_with(|| host.wall_micros())
    }

    pub fn set_modes(&mut self, modes: Modes) {
        self.modes.isolation = modes.isolation.or(self.modes.isolation);
        self.modes.read_only = modes.read_only.or(self.modes.read_only);
    }
}

impl<B: Backend> Session<'_, B> {
    /// Gets the pending statements' answers and leaves the transaction open.
    pub(super) async fn run_pending(&mut self) -> Result<()> {
        // Outside a block, a client takes a count to mean that the write is committed.
        self.run_interactively(matches!(self.block.status, Status::Open)).await
    }

    /// The same, when the client has sent more without waiting. Its transaction may have arrived
    /// whole, and then an error further on says that every count before it was true.
    async fn run_pending_in_passing(&mut self) -> Result<()> {
        self.run_interactively(false).await
    }

    async fn run_interactively(&mut self, early_counts: bool) -> Result<()> {
        if self.pending.is_empty() {
            return Ok(());
        }
        let (limit, statements) = (self.pending.time_limit, self.pending.take());
        let transaction = self.block.interactive.get_or_insert_with(|| self.backend.begin());
        let mut run = Box::pin(transaction.run(statements, early_counts, &self.cancel));
        let outcome = self.watch.limit(limit, &self.cancel, run.as_mut()).await;
        drop(run);
        self.take_outcome(outcome)?.map_or(Ok(()), Err)
    }

    /// Gets true answers for the pending statements, which an error or ROLLBACK is about to undo.
    pub(super) async fn answer_without_keeping(&mut self) -> Result<()> {
        match self.block.interactive {
            None if !self.pending.is_empty() => self.run_whole(Ending::Rollback).await?.map_or(Ok(()), Err),
            _ => self.run_pending_in_passing().await,
        }
    }

    async fn run_whole(&mut self, ending: Ending) -> Result<Option<SqlError>> {
        let (limit, statements) = (self.pending.time_limit, self.pending.take());
        let count = statements.len();
        let mut outcome = {
            let whole = pin!(self.backend.whole(statements, ending, &self.cancel));
            self.watch.limit(limit, &self.cancel, whole).await
        };
        // A simple query's last statement is not reported complete unless it is committed.
        if outcome.error.is_some() && self.position.origin == Origin::Query && !self.block.is_begun() {
            outcome.answers.truncate(count - 1);
        }
        self.take_outcome(outcome)
    }

    async fn commit_interactive(&mut self) -> Result<Option<SqlError>> {
        // If one of these fails, the client may yet roll back to a savepoint and go on.
        if !self.block.savepoints.is_empty() {
            self.run_pending_in_passing().await?;
        }
        let limit = if self.pending.is_empty() { self.time_limit() } else { self.pending.time_limit };
        let Some(transaction) = self.block.interactive.take() else { return Ok(None) };
        self.block.savepoints.clear();
        let outcome = {
            let commit = pin!(transaction.commit(self.pending.take(), &self.cancel));
            self.watch.limit(limit, &self.cancel, commit).await
        };
        self.take_outcome(outcome)
    }

    fn take_outcome(&mut self, outcome: Outcome) -> Result<Option<SqlError>> {
        self.waited = true;
        self.renew_cancel();
        self.fill_gaps(outcome)
    }

    /// After a statement's error the transaction is still there, to be aborted. After the commit's
    /// own error it is over.
    pub(super) async fn end_transaction(&mut self, ending: Ending) -> Result<()> {
        let refused = match ending {
            Ending::Rollback => Box::pin(self.answer_without_keeping()).await.map(|()| None)?,
            Ending::Commit if self.block.interactive.is_some() => Box::pin(self.commit_interactive()).await?,
            Ending::Commit if self.pending.is_empty() => None,
            Ending::Commit => self.run_whole(ending).await?,
        };
        self.forget_transaction(ending == Ending::Commit && refused.is_none());
        refused.map_or(Ok(()), Err)
    }

    fn forget_transaction(&mut self, committed: bool) {
        self.block = Block::default();
        self.portals.clear();
        self.settings.end_transaction(committed);
    }

    pub(super) fn abort(&mut self, error: SqlError) {
        match self.block.status {
            Status::Idle => return self.forget_transaction(false),
            Status::Open => {
                self.block.status =
                    Status::Failed((error.state == SqlState::OUTCOME_UNKNOWN).then_some(error));
            }
            Status::Failed(_) => {}
        }
        self.portals.drop_unfinished();
        match self.block.savepoints.last() {
            Some(savepoint) => self.settings = savepoint.settings.clone(),
            None => {
                self.block.interactive = None;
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
            (Status::Failed(Some(unknown)), _) => Err(unknown.clone()),
            (Status::Failed(None), _) => fail!(
                FAILED_TRANSACTION,
                "current transaction is aborted, commands ignored until end of transaction block"
            ),
        }
    }

    pub(super) fn begin(&mut self, modes: Modes) {
        if matches!(self.block.status, Status::Open) {
            self.warn(SqlState::ACTIVE_TRANSACTION, "there is already a transaction in progress");
        }
        self.block.status = Status::Open;
        self.block.set_modes(modes);
        self.block.start(&self.front.host);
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
        let modes = self.block.modes;
        self.end_transaction(ending).await?;
        unknown.map_or(Ok(()), Err)?;
        if chain {
            self.begin(modes);
        }
        Ok(if ending == Ending::Commit { "COMMIT" } else { "ROLLBACK" })
    }

    fn warn(&mut self, state: SqlState, message: &str) {
        self.replies.error(Severity::Warning, &SqlError::new(state, message));
    }

    async fn before_savepoint_command(&mut self, command: &str) -> Result<()> {
        if matches!(self.block.status, Status::Idle) {
            fail!(NO_ACTIVE_TRANSACTION, "{command} can only be used in transaction blocks");
        }
        self.run_pending_in_passing().await
    }

    fn find_savepoint(&self, name: &str) -> Result<usize> {
        match self.block.savepoints.iter().rposition(|savepoint| savepoint.name == name) {
            Some(index) => Ok(index),
            None => fail!(UNKNOWN_SAVEPOINT, "savepoint \"{name}\" does not exist"),
        }
    }

    pub(super) async fn savepoint(&mut self, name: &str) -> Result<()> {
        self.before_savepoint_command("SAVEPOINT").await?;
        if self.block.savepoints.len() == MAX_SAVEPOINTS {
            fail!(LIMIT_EXCEEDED, "a transaction may hold at most {MAX_SAVEPOINTS} savepoints");
        }
        let mark = self.block.interactive.get_or_insert_with(|| self.backend.begin()).savepoint();
        let (settings, modes) = (self.settings.clone(), self.block.modes);
        self.block.savepoints.push(Savepoint { name: name.into(), mark, settings, modes });
        Ok(())
    }

    pub(super) async fn release(&mut self, name: &str) -> Result<()> {
        self.before_savepoint_command("RELEASE SAVEPOINT").await?;
        self.block.savepoints.truncate(self.find_savepoint(name)?);
        Ok(())
    }

    pub(super) async fn roll_back_to(&mut self, name: &str) -> Result<()> {
        self.before_savepoint_command("ROLLBACK TO SAVEPOINT").await?;
        let index = self.find_savepoint(name)?;
        self.block.savepoints.truncate(index + 1);
        let savepoint = &self.block.savepoints[index];
        self.block
            .interactive
            .as_mut()
            .expect("a savepoint keeps its transaction")
            .rollback_to(savepoint.mark);
        (self.settings, self.block.modes) = (savepoint.settings.clone(), savepoint.modes);
        self.block.status = Status::Open;
        Ok(())
    }
}
