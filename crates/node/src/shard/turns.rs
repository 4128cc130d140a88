//! Transactions that change a row without reading it back share its lock. But in PostgreSQL the second would wait, and so
//! the ids that they go on to draw are in the order of their changes. Here, whoever draws waits for its *turn* at each such row.
//!
//! A turn is one more [row lock](super::row_locks), which ends with that of its change. Nobody has asked for it, so the
//! [wait](super::lock_waits::LockWaits::wait_for_turn) never ends in an error.

use sql::locks::{IfLocked, Mode, Target, Wanted};

/// It excludes itself, and no row is locked so.
const MODE: Mode = Mode::ShareUpdateExclusive;

/// The turn at a row, and the row of a turn.
pub fn twin(target: Target) -> Target {
    if let Target::Row(hash) = target { Target::Row(!hash) } else { target }
}

pub fn is_turn(target: Target, mode: Mode) -> bool {
    matches!(target, Target::Row(_)) && mode == MODE
}

/// The turn that goes with a lock, if that is for such a change.
pub fn turn_for(table: u32, target: Target, mode: Mode) -> Option<Wanted> {
    let turn = Wanted { table, target: twin(target), mode: MODE, if_locked: IfLocked::Wait, timeout: None };
    (matches!(target, Target::Row(_)) && mode.is_blind()).then_some(turn)
}
