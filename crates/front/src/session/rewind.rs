//! Going back to a statement that has failed, after running ahead of it.
//!
//! The messages that followed the statement are then read a second time, and may mean something else:
//! with the BEGIN before it dropped, an UPDATE would commit by itself. That is right if nothing of the
//! first reading took effect. After an unknown outcome all of it may have, and a second reading would
//! apply a payment twice. So [`Session::rewind`], the only function that moves back in the input, then
//! marks those messages as [`InDoubt`], and they are answered without being looked into.

use std::sync::Arc;

use values::{Halt, Result, SqlError, SqlState};

use super::{Origin, Position, Session, savepoint::Savepoint, transaction::Status};
use crate::{Backend, settings::Values, wire::Frame};

/// The session as it was at a statement. Settings, modes and portals are not here, because an
/// error takes them back further: to a savepoint, or to the start of the transaction.
#[derive(Clone)]
pub struct Mark {
    position: Position,
    in_block: bool,
    has_snapshot: bool,
    pub savepoint: Option<Arc<Savepoint>>,
    changes_to_statements: usize,
    settings_ever_set: u32,
    told: Option<Values>,
}

/// The rest of the messages of a transaction that may have committed.
pub struct InDoubt {
    /// From the next message to the end of the one that asked for the commit.
    bytes: usize,
    error: SqlError,
    /// Whether the COMMIT came in a later request than the error. If it came in the same one, the
    /// client takes it to have been dropped, and the block lasts until the client ends it.
    ends_block: bool,
}

/// Whether an error may be owed to any of the statements that were sent together, or to none. It is
/// reported on the first, for want of a better place.
pub fn concerns_them_all(error: &SqlError) -> bool {
    // Rollbacks, resources, limits, interventions, system errors and internal errors.
    ["40", "53", "54", "57", "58", "XX"].iter().any(|class| error.state.as_str().starts_with(class))
}

/// For a call that could not have committed. The messages after it need not end its block, so they are not [`InDoubt`].
pub fn setval_in_doubt() -> SqlError {
    let message = "the transaction was not committed, but its setval may yet take effect";
    SqlError::new(SqlState::OUTCOME_UNKNOWN, message)
        .with_halt(Halt::SetvalInDoubt)
        .with_hint("Read the sequence before you run it again.")
}

pub fn may_have_committed(error: &SqlError) -> bool {
    error.state == SqlState::OUTCOME_UNKNOWN && error.halt != Some(Halt::SetvalInDoubt)
}

impl<B: Backend> Session<'_, B> {
    pub(super) fn mark(&self) -> Mark {
        Mark {
            position: self.position,
            in_block: matches!(self.block.status, Status::Open),
            has_snapshot: self.block.has_snapshot,
            savepoint: self.block.savepoint.clone(),
            changes_to_statements: self.statements.changes(),
            settings_ever_set: self.settings.current.count_ever_set() as u32,
            told: self.told.clone(),
        }
    }

    /// Goes back to the statement on which `error` is to be reported.
    pub(super) fn rewind(&mut self, mark: Mark, error: &SqlError) {
        let Mark {
            position,
            in_block,
            has_snapshot,
            savepoint,
            changes_to_statements,
            settings_ever_set,
            told,
        } = mark;
        self.settings.keep_first_names(settings_ever_set as usize);
        let reached = std::mem::replace(&mut self.position, position);
        let spans_requests = reached.request != position.request;
        if may_have_committed(error) && reached.next > position.next {
            let bytes = reached.next - position.next;
            self.in_doubt =
                Some(Box::new(InDoubt { bytes, error: error.clone(), ends_block: spans_requests }));
        }
        // Only a block outlasts a request, so one was begun after this statement. Forgetting that
        // would let the rest of a refused transaction commit piecemeal.
        let in_block = in_block || spans_requests && concerns_them_all(error);
        // A cancel request may have struck a statement after that BEGIN, even one whose COMMIT has come too.
        let in_block =
            in_block || error.state == SqlState::CANCELED && matches!(self.block.status, Status::Open);
        self.block.status = if in_block { Status::Open } else { Status::Idle };
        self.statements.undo_changes_after(changes_to_statements);
        self.stop_noting_changes();
        (self.block.has_snapshot, self.block.savepoint, self.told) = (has_snapshot, savepoint, told);
    }

    /// Gives a message that is in doubt the replies that the protocol requires, going by its tag alone.
    pub(super) fn answer_in_doubt(&mut self, mut doubt: Box<InDoubt>, frame: Frame<'_>) -> Result<()> {
        let error = doubt.error.clone();
        doubt.bytes -= frame.size();
        if doubt.bytes > 0 {
            self.in_doubt = Some(doubt);
        } else if doubt.ends_block {
            self.forget_transaction(false);
        }
        match frame.tag {
            b'S' => {
                (self.position.origin, self.skipping) = (Origin::Sync, false);
                self.ready();
                Ok(())
            }
            b'H' | b'd' | b'c' | b'f' => Ok(()),
            _ if self.skipping => Ok(()),
            b'Q' => {
                self.position.origin = Origin::Query;
                Err(error)
            }
            _ => Err(error),
        }
    }
}
