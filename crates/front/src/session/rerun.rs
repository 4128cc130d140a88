//! Running a transaction again after a conflict, while its client has heard nothing of it.
//!
//! Some statements make those before them run first, so even a transaction that arrived whole may run a step at a time,
//! and find at COMMIT that its answers are out of date. Most are then simply [revised](super::revision). But if a statement
//! that failed would now succeed, say, the session goes back to a [`Checkpoint`] and reads the same messages again.
//!
//! Nothing can be done twice that way. A conflict says for certain that nothing was committed. A checkpoint ends with any
//! other end of its transaction, and when replies leave. It is spent by whatever would be done twice, such as a signal.
//!
//! It also goes back if a transaction only [seemed whole](super::lookahead), to lock the rows that its client is to hear of, and
//! those that its ids must follow. One that has returned rows and cannot go back fails, beyond the reach of ROLLBACK TO.

use std::time::Duration;

use host::Instant;
use values::{Result, SqlError, Wants};

use super::{
    Origin, Position, SEND_BYTES, Session,
    advisory::Locks,
    oids::Origins,
    pending::sets_sequence,
    portal::Portals,
    revision::Revisions,
    transaction::{Block, Status},
};
use crate::{
    Backend, Routed, Transaction,
    backend::{is_conflict, run_it_again},
    settings::{Scoped, Values},
};

/// One is enough, unless which of its statements fail keeps changing.
pub const MOST_RERUNS: u32 = 16;
/// From then on, a run takes pains not to meet another.
const CONFLICTS_BEFORE_CARE: u32 = 2;
/// No run begins later than this after the first conflict. Under a fault each is slow.
const RERUN_FOR: Duration = Duration::from_secs(10);
/// Beyond this, even the replies of a transaction that has written are sent before it ends.
const MOST_HELD_BYTES: usize = 64 << 20;

/// The session as it was before anything of its transaction had run. [`Statements`](super::Statements) keep their own.
pub struct Checkpoint<T> {
    position: Position,
    /// Where the replies ended, and their size with the rows that are left for later.
    replies: (usize, usize),
    block: Block<T>,
    opens_block: bool,
    settings: Scoped,
    told: Option<Values>,
    portals: Portals,
    drew: sql::CurrentValues,
    locks: Locks,
    origins: Origins,
    runs: Runs,
    pub revisions: Option<Box<Revisions>>,
}

/// What the runs so far have shown.
#[derive(Default)]
struct Runs {
    conflicts: u32,
    first_conflict_at: Option<Instant>,
    has_written: bool,
    /// Another run would have to set the same value, which is unlikely after a conflict.
    has_set_sequence: bool,
    is_spent: bool,
    /// If a step may have returned rows that it changed and did not lock, how many savepoints came before the first.
    owes_locks: Option<u32>,
    /// Its end has turned out not to be reached.
    stays_open: bool,
    /// This run keeps other writers from whole tables, which it must not do while its client thinks.
    holds_tables: bool,
    /// The session has gone back, and has not looked at what the transaction names.
    has_just_conflicted: bool,
}

impl<B: Backend> Session<'_, B> {
    /// Unless there is one already, or it is too late.
    pub(super) fn set_checkpoint(&mut self, position: Position) {
        let is_amid_messages =
            self.skipping || self.in_doubt.is_some() || self.copying.is_some() || self.portals.is_any_bound();
        if self.checkpoint.is_some() || is_amid_messages || self.has_begun_to_run() {
            return;
        }
        self.statements.set_checkpoint();
        self.checkpoint = Some(Checkpoint {
            position,
            replies: (self.replies.bytes.len(), self.replies.size_in_bytes()),
            block: self.block.before_running(),
            opens_block: self.opens_block,
            settings: self.settings.clone(),
            told: self.told.clone(),
            portals: self.portals.clone(),
            drew: self.drew.clone(),
            locks: self.locks.clone(),
            origins: self.origins.clone(),
            runs: Runs::default(),
            revisions: None,
        });
    }

    /// A savepoint counts, since it remembers its place in the first run.
    fn has_begun_to_run(&self) -> bool {
        !self.pending.is_empty() || self.block.interactive.is_some() || self.block.savepoint.is_some()
    }

    /// Whether no later checkpoint could take the place of this one.
    fn needs_checkpoint(&self) -> bool {
        self.checkpoint
            .as_ref()
            .is_some_and(|it| it.runs.conflicts > 0 || it.runs.stays_open || self.has_begun_to_run())
    }

    pub(super) fn end_checkpoint(&mut self) {
        if self.checkpoint.is_some() {
            self.end_revisions();
            self.checkpoint = None;
            self.statements.end_checkpoint();
            self.stop_noting_changes();
            self.forget_unused_holds();
        }
    }

    /// Runs what has come of a transaction that stays open, as one that cannot go back. But if these are its first
    /// statements, and only read, it still can to [look their tables up](super::bringing).
    pub(super) async fn run_pending_to_stay_open(&mut self) -> Result<()> {
        if self.block.interactive.is_some() || self.block.has_written || !self.locks.is_empty() {
            self.end_checkpoint();
        }
        let checkpoint = self.checkpoint.take().map(Box::new);
        let ran = self.run_pending().await;
        match ran.as_ref().err().and_then(SqlError::question) {
            Some(question) if question.wants == Wants::LOOK_UP => self.checkpoint = checkpoint.map(|it| *it),
            _ => self.statements.end_checkpoint(),
        }
        ran
    }

    /// Ends it if the next statement can set another.
    pub(super) fn move_checkpoint_on(&mut self) {
        if !self.needs_checkpoint() {
            self.end_checkpoint();
        }
    }

    pub(super) fn spend_checkpoint(&mut self) {
        self.checkpoint.iter_mut().for_each(|checkpoint| checkpoint.runs.is_spent = true);
    }

    /// Whether the replies should wait for the rest of the transaction, if that has arrived.
    pub(super) fn holds_replies_back(&self) -> bool {
        self.checkpoint.as_ref().filter(|_| self.needs_checkpoint()).is_some_and(|checkpoint| {
            let most = if checkpoint.runs.has_written { MOST_HELD_BYTES } else { SEND_BYTES };
            self.replies.size_in_bytes() <= checkpoint.replies.1 + most
        })
    }

    pub(super) fn is_running_again(&self) -> bool {
        self.conflicts() > 0
    }

    /// Whether it is a whole transaction's first run, and nothing so far stands in the way of another.
    pub(super) fn may_run_on_a_guess(&self) -> bool {
        self.checkpoint
            .as_ref()
            .is_some_and(|it| it.runs.conflicts == 0 && !it.runs.is_spent && !it.runs.stays_open)
            && self.may_have_arrived_whole()
            && self.block.interactive.is_none()
            && self.locks.is_empty()
            && !self.pending.sets_sequence()
    }

    pub(super) fn conflicts(&self) -> u32 {
        self.checkpoint.as_ref().map_or(0, |checkpoint| checkpoint.runs.conflicts)
    }

    pub(super) fn keeps_conflicting(&self) -> bool {
        self.conflicts() >= CONFLICTS_BEFORE_CARE
    }

    /// Whether it only reads, and is to begin with [one snapshot](super::expecting) of all its databases.
    pub(super) fn must_expect_databases(&mut self) -> bool {
        self.checkpoint.as_mut().is_some_and(|Checkpoint { runs, .. }| {
            std::mem::take(&mut runs.has_just_conflicted)
                && runs.conflicts >= CONFLICTS_BEFORE_CARE
                && !runs.has_written
        })
    }

    /// Says whether the tables that it is about to [bring](super::bringing) rows from are to stay as they are until it commits.
    pub(super) fn choose_to_hold_tables(&mut self) -> bool {
        let may_hold = self.may_have_arrived_whole() && pages::active_format() >= 15;
        let Some(Checkpoint { runs, .. }) = &mut self.checkpoint else { return false };
        let holds =
            may_hold && runs.conflicts >= CONFLICTS_BEFORE_CARE && runs.has_written && !runs.stays_open;
        runs.holds_tables |= holds;
        holds
    }

    /// For statements that are about to run a step at a time.
    pub(super) fn note_steps(&mut self, statements: &[Routed]) {
        if let Some(Checkpoint { runs, .. }) = &mut self.checkpoint {
            runs.has_written |= self.block.has_written;
            runs.has_set_sequence |= sets_sequence(statements);
        }
    }

    /// Says whether these steps lock the rows that they change.
    pub(super) fn choose_locking(&mut self, statements: &mut [Routed]) {
        let seems_whole = self.may_have_arrived_whole();
        let whole = self.checkpoint.as_mut().filter(|it| seems_whole && !it.runs.stays_open);
        statements.iter_mut().for_each(|routed| routed.terms.locks_changes = whole.is_none());
        if let Some(Checkpoint { runs, .. }) = whole {
            let first = || statements.iter().find(|it| may_return_changed_rows(it));
            runs.owes_locks = runs.owes_locks.or_else(|| Some(first()?.statement.savepoint));
        }
    }

    pub(super) fn expect_no_end(&mut self) {
        self.checkpoint.iter_mut().for_each(|checkpoint| checkpoint.runs.stays_open = true);
    }

    /// What has run since the savepoint of this number is undone, or can only be.
    pub(super) fn owe_no_locks_since(&mut self, savepoint: u32) {
        if let Some(Checkpoint { runs, .. }) = &mut self.checkpoint {
            runs.owes_locks.take_if(|first| *first >= savepoint);
        }
    }

    /// Whether its replies must not leave yet, since the transaction is open and lacks locks.
    pub(super) fn owes_locks(&self) -> bool {
        let (Some(checkpoint), Some(transaction)) = (&self.checkpoint, &self.block.interactive) else {
            return false;
        };
        self.has_returned_unlocked_rows()
            || checkpoint.runs.holds_tables
            || transaction.has_drawn_without_locks()
    }

    pub(super) fn has_returned_unlocked_rows(&self) -> bool {
        self.checkpoint.as_ref().is_some_and(|it| it.runs.owes_locks.is_some())
            && self.block.has_written
            && self.block.interactive.as_ref().is_some_and(Transaction::holds_locks)
    }

    pub(super) async fn run_again_with_locks(&mut self) -> Result<()> {
        self.run_pending_in_passing().await?;
        let (owes_locks, must_fail) = (self.owes_locks(), self.has_returned_unlocked_rows());
        let Some(Checkpoint { runs, locks, .. }) = self.checkpoint.as_mut().filter(|_| owes_locks) else {
            return Ok(());
        };
        if !runs.is_spent && self.locks.go_back_to(locks) {
            runs.stays_open = true;
            self.go_back();
            // To keep them while it waits for a row would take its locks out of order.
            self.forget_unused_holds();
            return Ok(());
        }
        self.end_checkpoint();
        // Its ids can stand, unless another draws before its COMMIT.
        if !must_fail {
            return Ok(());
        } else if matches!(self.block.status, Status::Failed(_)) {
            self.fail_for_want_of_locks();
            return Ok(());
        }
        self.block.savepoint = None;
        if self.position.origin != Origin::Extended && self.copying.is_none() && self.outflow.is_none() {
            self.replies.retract_ready();
        }
        Err(lacks_locks())
    }

    /// For a block whose client has been given an error already, and might go on with ROLLBACK TO.
    pub(super) fn fail_for_want_of_locks(&mut self) {
        self.block.savepoint = None;
        self.abort(lacks_locks());
        self.block.status = Status::Failed(Some(lacks_locks()));
    }

    /// Before the session itself does something that must not be done twice.
    pub(super) fn commit_to_this_run(&mut self) {
        self.move_checkpoint_on();
        self.spend_checkpoint();
    }

    /// Goes back to the checkpoint, if that is the cure for `error`.
    pub(super) fn run_again(&mut self, error: &SqlError) -> bool {
        if let Some(question) = error.question() {
            self.remember_need(question);
        }
        let is_wanted = !self.cancel.initialized() && !self.seat.line.ended.initialized();
        let Some(checkpoint) = self.checkpoint.as_mut().filter(|_| is_conflict(error) && is_wanted) else {
            return false;
        };
        let (runs, now) = (&mut checkpoint.runs, self.front.host.now());
        let is_late = now - *runs.first_conflict_at.get_or_insert(now) > RERUN_FOR;
        if runs.is_spent
            || is_late
            || runs.conflicts == MOST_RERUNS
            || !self.locks.go_back_to(&checkpoint.locks)
        {
            return false;
        }
        runs.conflicts += 1;
        runs.has_just_conflicted = error.question().is_none();
        self.go_back();
        true
    }

    fn go_back(&mut self) {
        let checkpoint = self.checkpoint.as_mut().expect("the session has a checkpoint");
        (checkpoint.revisions, checkpoint.runs.owes_locks, checkpoint.runs.holds_tables) =
            (None, None, false);
        let runs = &checkpoint.runs;
        self.replies.split_off(checkpoint.replies.0);
        self.statements.go_back_to_checkpoint();
        (self.position, self.opens_block) = (checkpoint.position, checkpoint.opens_block);
        (self.block, self.portals) = (checkpoint.block.before_running(), checkpoint.portals.clone());
        self.block.interactive = runs.has_set_sequence.then(|| self.backend.begin_again());
        (self.settings, self.told) = (checkpoint.settings.clone(), checkpoint.told.clone());
        (self.drew, self.origins) = (checkpoint.drew.clone(), checkpoint.origins.clone());
        (self.copying, self.outflow, self.skipping) = (None, None, false);
    }
}

fn lacks_locks() -> SqlError {
    run_it_again("it stayed open, and could not run again to lock the rows that it had returned")
}

/// By its own `RETURNING`, or by that of stored code.
fn may_return_changed_rows(Routed { statement, .. }: &Routed) -> bool {
    let mut stretches = statement.template.as_bytes().windows("returning".len());
    matches!(statement.if_writes, sql::IfWrites::Ask)
        || statement.may_write() && stretches.any(|it| it.eq_ignore_ascii_case(b"returning"))
}
