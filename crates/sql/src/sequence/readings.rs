//! Reading a sequence as a table, in an interactive transaction that also draws from it.
//!
//! Its reservations commit behind its back. Its own version does not show them, and the version that COMMIT runs it
//! on shows them all, even to its earlier statements. So for a counter that it has moved, a new statement is told
//! where that stands, and a replay is told what the first run read.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use values::{Result, Value};

use super::{Shortage, grants::Position};
use crate::{Answer, Statement, catalog::Id, sqlite::context::Context};

/// Where some counters stand, by their lives.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Positions(pub(super) BTreeMap<i64, Position>);

impl Positions {
    /// Notes a reservation. Returns whether it is the first to move its counter.
    pub fn note(&mut self, shortage: &Shortage, reserved: &Answer) -> bool {
        shortage.moved_to(reserved).is_some_and(|position| self.0.insert(shortage.life, position).is_none())
    }
}

impl Statement {
    /// Before its first run. `moved` is where its transaction's reservations have left their counters.
    pub fn read_sequences_at(&mut self, moved: &Positions) {
        self.grants.iter_mut().for_each(|grants| grants.known.clone_from(moved));
    }

    /// For one that comes no later than the first shortage of a counter. It runs again, perhaps on a version that
    /// has the reservation.
    pub fn read_sequence_before(&mut self, shortage: &Shortage) {
        if let Some(grants) = &mut self.grants {
            grants.known.0.extend(shortage.read.map(|position| (shortage.life, position)));
        }
    }

    /// Once it has been answered.
    pub fn keep_readings(&mut self, answer: &Answer, moved: &Positions) {
        if let Some(grants) = &mut self.grants {
            grants.read = answer.read.as_deref().cloned().unwrap_or_default();
        }
        self.repeat_readings(moved);
    }

    /// From now on a replay reads these counters as the first run did. Any other is compared like a row.
    pub fn repeat_readings(&mut self, moved: &Positions) {
        if let Some(grants) = &mut self.grants {
            grants.known.clone_from(&grants.read);
            grants.known.0.retain(|life, _| moved.0.contains_key(life));
        }
    }

    /// For a step that has been rolled back to a savepoint.
    pub fn undo_grants(&mut self) {
        self.grants.iter_mut().for_each(|grants| grants.undo());
    }
}

/// Where a counter stands, from the columns of its row and then the value and era of its ceiling.
pub fn position(context: &mut Context, row: &[Value]) -> Result<Position> {
    let [id, last, called, life, made_in, ceiling, era] = row else {
        unreachable!("only our own SQL calls this")
    };
    // Another session's counts as unused, so that a list of every sequence's last value does not fail on it.
    if context.is_others_temporary(context.catalog.sequence(id.int() as Id)?.schema) {
        return Ok((0, false));
    }
    let counters = &mut context.counters;
    let may_have_been_granted = !ceiling.is_null() && counters.may_have_lost(era.int() as u64);
    let stored =
        (if may_have_been_granted { last.int().max(ceiling.int()) } else { last.int() }, called.bool());
    let is_shared = made_in.is_null() || Some(made_in.int()) != counters.transaction();
    let Some(grants) = counters.grants.as_ref().filter(|_| is_shared) else { return Ok(stored) };
    let position = grants.known.0.get(&life.int()).copied().unwrap_or(stored);
    counters.read.get_or_insert_default().0.insert(life.int(), position);
    counters.lack.read.0.insert(life.int(), position);
    Ok(position)
}
