//! What a fault may do to a session.
//!
//! The model is told nothing of the faults, and takes them from the replies:
//!
//! - 40001 and 57014 may fall anywhere, and are then errors like any other. They may also leave a failed
//!   block where there was none, if ReadyForQuery says so. On a BEGIN they must, or the statements that were
//!   sent behind it would commit one by one.
//! - 40003 may fall only in a transaction that goes on to commit. Every later message up to that commit
//!   is refused too, and the transaction's rows land once, between any two later transactions, or never.

use super::{
    Block, CANCELED, FAULTS, Foreseen, Model, Outcome, Rows, Sql, Trace, UNKNOWN, statements::has_duplicate,
};

impl Model<'_> {
    /// The other readings, in each of which one transaction in doubt lands now.
    pub(super) fn landings(&self) -> impl Iterator<Item = Self> {
        (0..self.in_doubt.len()).filter(|_| self.is_fresh).filter_map(|index| {
            let mut other = self.clone();
            other.stored.extend(other.in_doubt.remove(index));
            (!has_duplicate(&other.stored)).then_some(other)
        })
    }

    pub(super) fn fault(&mut self) -> Option<&'static str> {
        let fault = FAULTS.into_iter().find(|&fault| self.trace.next_error() == Some(fault));
        self.transaction.was_struck |= fault.is_some();
        fault.inspect(|fault| self.faults.push(fault))
    }

    /// It may come before a statement has looked at anything, and so before its own error or warning.
    pub(super) fn cancellation(&mut self) -> Option<&'static str> {
        (self.trace.next_error() == Some(CANCELED)).then(|| self.fault())?
    }

    /// Fails this step if the replies say that a fault did.
    pub(super) fn strike(&mut self, running: Option<Sql>) -> Outcome {
        let is_commit = matches!(running, Some(Sql::End { commits: true, .. }));
        if is_commit && !self.trace.ends_failed() {
            return Ok(());
        }
        let Some(fault) = self.fault() else { return Ok(()) };
        if fault == UNKNOWN {
            let Some((commit, rows)) = self.look_ahead() else {
                self.trace.missed = Some("no 40003, since this transaction does not go on to commit".into());
                return Ok(());
            };
            self.in_doubt.push(rows);
            self.doubt_until = Some(commit);
            self.transaction.savepoints.clear();
        } else if self.transaction.block == Block::None
            && (self.trace.ends_failed() || matches!(running, Some(Sql::Begin { .. })))
        {
            self.transaction.block = Block::Open;
        }
        Err(fault)
    }

    /// Where the transaction would commit if no fault came, and with which rows.
    fn look_ahead(&self) -> Option<(usize, Rows)> {
        let mut ahead = Self { trace: Trace::DEAF, foreseen: None, ..self.clone() };
        while ahead.foreseen.is_none() && ahead.at < self.steps.len() {
            ahead.step();
        }
        match ahead.foreseen? {
            Foreseen::Commit(rows) => Some((ahead.at - 1, rows)),
            Foreseen::Rollback => None,
        }
    }
}
