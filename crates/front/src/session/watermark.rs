//! The watermarks of Debezium's incremental snapshots.
//!
//! It commits a row that opens a window. Then it reads a chunk of a table and closes the window, in one transaction that it does
//! not retry. The feed between the two puts right the rows that have changed, so the chunk need not hold at the commit.
//! The reads and the closing statement are therefore two transactions. That is safe only if the reads have locked nothing, and
//! nothing else goes with that statement. PostgreSQL allows as much at READ COMMITTED, so one that asks to be serializable is spared.
//!
//! After any error it skips the rest of the table. So its requests [wait out](Backend::set_patient) a failure, and a watermark
//! whose commit is in doubt is sent again, in a way that cannot store it twice.

use sql::{Arguments, Effect, Privileges, Statement};
use values::{Result, SqlError, SqlState};

use super::Session;
use crate::{Backend, Cancel, Ending, Outcome, PATIENCE, Routed, Transaction, backend::is_conflict};

/// The statements alone would not do, since an application's users may choose its values.
const DEBEZIUM: &str = "Debezium General";

/// The window that it signals, if it inserts a row such as `('7-open', 'snapshot-window-open', ...)`.
fn signalled<'s>(statement: &'s Statement, edge: &[u8]) -> Option<&'s [u8]> {
    let mut arguments = statement.arguments.iter().map(|it| it.bytes);
    let window = arguments.next()??.strip_suffix(edge)?;
    let is_signal = arguments.next()??.strip_suffix(edge)? == b"snapshot-window" && arguments.count() <= 1;
    (is_signal && statement.template.starts_with("INSERT INTO ")).then_some(window)
}

/// With `insert_delete` watermarks, a window is closed by deleting the row that opened it.
fn withdrawn(statement: &Statement) -> Option<&[u8]> {
    statement.template.strip_prefix("DELETE FROM ")?.strip_suffix(" WHERE id = $1")?;
    statement.arguments.iter().next()?.bytes?.strip_suffix(b"-open")
}

/// A watermark that is all that its transaction does.
pub struct Watermark {
    write: Routed,
    /// It follows an insert, and fails if the row is then there twice. The table need not have a key.
    guard: Option<Routed>,
}

impl Watermark {
    fn of(write: &Routed) -> Option<Box<Self>> {
        if withdrawn(&write.statement).is_some() {
            return Some(Box::new(Self { write: write.clone(), guard: None }));
        }
        let table =
            write.statement.template.strip_prefix("INSERT INTO ")?.strip_suffix(" VALUES ($1, $2, $3)")?;
        let (mut guard, mut name) = (write.clone(), Arguments::default());
        name.push(write.statement.arguments.iter().next()?);
        guard.statement.template =
            format!("SELECT (SELECT true FROM {table} AS s (id) WHERE s.id = $1)").into();
        (guard.statement.arguments, guard.statement.effect) = (name, Effect::Read);
        Some(Box::new(Self { write: write.clone(), guard: Some(guard) }))
    }

    /// Commits its transaction, and goes on until the outcome is known.
    pub async fn commit<B: Backend>(
        self: Box<Self>,
        mut transaction: B::Transaction,
        backend: &mut B,
        host: &host::Host,
        cancel: &Cancel,
    ) -> Outcome {
        let (Self { write, guard }, gives_up_at, mut doubt) = (*self, host.now() + PATIENCE, None);
        let mut failure = transaction.commit(Vec::from_iter(guard.clone()), cancel).await.error;
        drop(transaction);
        while let Some(error) = &failure {
            let is_there =
                [SqlState::UNIQUE_VIOLATION, SqlState::CARDINALITY_VIOLATION].contains(&error.state);
            if is_there && doubt.is_some() {
                return Outcome::default();
            } else if error.state == SqlState::OUTCOME_UNKNOWN {
                doubt = Some(error.clone());
            }
            let is_passing = [SqlState::RETRY, SqlState::OUTCOME_UNKNOWN].contains(&error.state);
            if doubt.is_none() && guard.is_some() && !is_passing && !cancel.initialized() {
                // The guard must not be what fails it.
                return Outcome {
                    answers: Vec::new(),
                    ..backend.whole(vec![write], Ending::Commit, cancel).await
                };
            } else if !is_passing || is_conflict(error) || cancel.initialized() || host.now() > gives_up_at {
                return Outcome { error: doubt.or(failure), ..Outcome::default() };
            }
            host.sleep(host::TICK).await;
            // A watermark does no harm however late it comes, so it outlasts this node's replacement too.
            backend.begin_request();
            let statements = [write.clone()].into_iter().chain(guard.clone()).collect();
            failure = backend.whole(statements, Ending::Commit, cancel).await.error;
        }
        Outcome::default()
    }
}

impl<B: Backend> Session<'_, B> {
    /// Anyone can take its name, so it must have the right to replicate too.
    pub(super) fn is_debezium(&self) -> bool {
        self.settings.current.application_name() == DEBEZIUM
            && self.privileges_of_feed().contains(Privileges::SELECT)
    }

    /// With `read.only`, its watermarks are values of `pg_current_snapshot()`. It compares them only with the feed's transaction
    /// ids, and a read sees all that the feed has sent. So the answer is past every such id, as PostgreSQL's is once they have
    /// wrapped. It then sends each chunk before the next change. It turns to its stream whenever the answer differs.
    pub(super) fn snapshot_as_watermark(&self) -> Result<String> {
        if !self.is_debezium() {
            let hint = "No node knows which transactions are under way. Use pg_current_wal_lsn() and the change feed.";
            return Err(SqlError::unsupported("function pg_current_snapshot", hint));
        }
        let next = (1 << u32::BITS) + self.now() / 1_000_000;
        Ok(format!("{next}:{next}:"))
    }

    /// For each write, before it is sent on.
    pub(super) fn heed_watermark(&mut self, routed: &Routed) -> Result<()> {
        let write = &routed.statement;
        let is_first = !self.block.has_written && self.block.savepoints == 0 && self.pending.is_empty();
        if self.block.has_closed_window {
            return Err(SqlError::unsupported(
                "a write after a snapshot's closing watermark",
                "Commit first.",
            ));
        } else if let Some(window) = signalled(write, b"-open")
            && self.is_debezium()
        {
            self.replication.window = Some(blake3::hash(window));
        } else if let Some(open) = self.replication.window
            && signalled(write, b"-close")
                .or_else(|| withdrawn(write))
                .is_some_and(|it| blake3::hash(it) == open)
            && is_first
            && self.block.modes.isolation != Some("serializable")
        {
            self.block.has_closed_window = self.block.interactive.take_if(|it| !it.holds_locks()).is_some();
        } else {
            return Ok(());
        }
        self.block.watermark = Watermark::of(routed).filter(|_| is_first && self.block.interactive.is_none());
        Ok(())
    }
}
