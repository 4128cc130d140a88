//! What all the stored code under one statement shares.

use std::sync::Arc;

use values::{Notice, Result, SqlError, SqlState};

use super::{cursor::Cursors, overlap::Overlap};
use crate::{
    Effects, Statement,
    schema::Schema,
    sqlite::savepoint::Mark,
    steering::{Setting, Steering},
};

/// An error carries them too, and outlives the account that paid for them.
const MAX_NOTICE_BYTES: usize = 8 << 20;

pub struct Running {
    /// The client's statement, without its arguments.
    pub caller: Arc<Statement>,
    /// As stored code has left it.
    pub schema: Arc<Schema>,
    /// It stays set if the definition is undone, since SQLite has seen it.
    pub has_defined: bool,
    pub has_locking_cursor: bool,
    pub is_in_block: bool,
    /// PostgreSQL would not let a procedure commit that the innermost statement calls.
    pub is_atomic: bool,
    /// The first code to be entered takes it.
    pub steering: Steering,
    /// Its subrequests and its pause. The rest is added when the statement ends.
    pub effects: Effects,
    pub cursors: Cursors,
    /// How many calls and DO blocks are under way.
    pub calls: usize,
    /// The client's statement is a DO.
    pub is_block: bool,
    /// The changes that outlast the call that made them.
    pub settings: Vec<Setting>,
    /// What the SET clauses of the calls under way have set, from the outermost.
    pub clauses: Vec<Setting>,
    /// The application's settings that it has been the first in its session to set. They are empty once that is undone.
    pub new_names: Vec<String>,
    /// The path at hand has [forgotten](super::search_path::has_forgotten_order) the place of `pg_temp`.
    pub is_order_unknown: bool,
    /// Those that the session is yet to create or drop.
    pub changed_roles: Vec<String>,
    /// The error that is on its way out came from RAISE.
    pub is_raising: bool,
    /// How often a result has gone by who `current_user` is.
    pub user_reads: u64,
    pub trigger_depth: i64,
    pub overlap: Overlap,
    /// How many blocks with handlers are being run.
    pub guarded: usize,
    /// One for each of those that has written, from the outermost. `None` if a query was open, so that there can be none.
    pub marks: Vec<Option<Mark>>,
    /// An address on the stack, from before any stored code ran.
    pub stack: usize,
    pub notices: Vec<Notice>,
    notice_bytes: usize,
}

impl Running {
    pub fn new(caller: Statement, schema: Arc<Schema>) -> Self {
        let (has_locking_cursor, is_raising) = Default::default();
        let (has_defined, overlap, guarded, marks, notices, notice_bytes) = Default::default();
        let (caller, stack) = (Arc::new(caller), stack_address());
        Self {
            caller,
            schema,
            has_defined,
            has_locking_cursor,
            is_order_unknown: false,
            is_raising,
            overlap,
            guarded,
            marks,
            stack,
            user_reads: 0,
            trigger_depth: 0,
            calls: 0,
            is_block: false,
            settings: Vec::new(),
            clauses: Vec::new(),
            new_names: Vec::new(),
            changed_roles: Vec::new(),
            is_in_block: false,
            is_atomic: true,
            steering: Steering::None,
            effects: Effects::default(),
            cursors: Cursors::default(),
            notices,
            notice_bytes,
        }
    }

    /// Whether the code that is running is the body of the client's own DO.
    pub fn is_in_clients_block(&self) -> bool {
        self.is_block && self.calls == 1
    }

    /// Half of the stack is for the highest syntax tree, which the innermost call may yet parse.
    pub fn check_depth(&self) -> Result<()> {
        if self.stack.abs_diff(stack_address()) > host::STACK_BYTES / 16 {
            return Err(SqlError::new(SqlState::TOO_COMPLEX, "stack depth limit exceeded")
                .with_hint("Recurse less deeply."));
        }
        Ok(())
    }

    pub fn tell(&mut self, notice: Notice) -> Result<()> {
        self.notice_bytes += notice.size_in_bytes();
        if self.notice_bytes > MAX_NOTICE_BYTES {
            let message = format!("a statement's notices may take {} MiB", MAX_NOTICE_BYTES >> 20);
            return Err(
                SqlError::new(SqlState::LIMIT_EXCEEDED, message).with_hint("Return the rows instead.")
            );
        }
        self.notices.push(notice);
        Ok(())
    }
}

#[inline(never)]
fn stack_address() -> usize {
    let here = 0u8;
    std::ptr::from_ref(std::hint::black_box(&here)).addr()
}
