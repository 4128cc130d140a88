//! Reading a sequence as a table, in an interactive transaction.
//!
//! As in PostgreSQL, that shows where the counter stands now, whoever has moved it since the transaction's snapshot.
//! So a statement that reads one stops with a [`Shortage`], and runs again once it has been told. A replay is told the
//! same, and so others' draws are no conflict.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use values::{Result, Value};

use super::{Shortage, grants::Position};
use crate::{Answer, Arguments, Effect, Statement, catalog::Id, rights::Allowed, sqlite::context::Context};

/// Where some counters stand, by their lives.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Positions(pub(super) BTreeMap<i64, Position>);

/// Counters that a run has read without being told of them: by their lives, each sequence and what its version has.
pub(super) type Untold = BTreeMap<i64, (Id, Position)>;

/// A query that reads these counters.
pub(super) fn query(untold: &Untold) -> Statement {
    let ids = Vec::from_iter(untold.values().map(|(id, _)| id.to_string()));
    let mut arguments = Arguments::default();
    arguments.push_string(&format!("{{{}}}", ids.join(",")));
    let template = "SELECT count(pg_sequence_last_value(id::oid)) FROM unnest($1::int8[]) AS id";
    Statement::new(template.into(), arguments, Effect::Read)
}

impl Shortage {
    /// Whether it wants only to know where some counters stand.
    pub fn only_reads(&self) -> bool {
        self.untold().is_some()
    }

    /// Tells the statement that stopped, and those after it, what [`Shortage::reservation`] has read. A counter whose
    /// life is over by now stays as their own version has it.
    pub fn show(&self, statements: &mut [Statement], present: Option<&Answer>) {
        let present = present.and_then(|answer| answer.read.as_deref());
        for grants in statements.iter_mut().filter_map(|statement| statement.grants.as_mut()) {
            for (life, (_, own)) in self.untold().into_iter().flatten() {
                let position = present.and_then(|present| present.0.get(life)).unwrap_or(own);
                // One that comes after a draw of the same batch has been told by that.
                grants.known.0.entry(*life).or_insert(*position);
            }
        }
    }
}

impl Answer {
    pub fn has_read_sequence(&self) -> bool {
        self.read.is_some()
    }
}

impl Statement {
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
    // Another session's counts as unused, as does one that the role may not read, so that a list of every sequence's last value does not fail on it.
    if context.is_others_temporary(context.catalog.sequence(id.int() as Id)?.schema)
        || super::uses::admit(context, id.int() as Id, Allowed::SELECT | Allowed::USAGE).is_err()
    {
        return Ok((0, false));
    }
    let counters = &mut context.counters;
    counters.has_been_read = true;
    let may_have_been_granted = !ceiling.is_null() && counters.may_have_lost(era.int() as u64);
    let stored =
        (if may_have_been_granted { last.int().max(ceiling.int()) } else { last.int() }, called.bool());
    let is_shared = made_in.is_null() || Some(made_in.int()) != counters.transaction();
    let Some(grants) = counters.grants.as_ref().filter(|_| is_shared) else {
        counters.read.get_or_insert_default().0.insert(life.int(), stored);
        return Ok(stored);
    };
    let known = grants.known.0.get(&life.int()).copied();
    if known.is_none() && grants.took.is_none() {
        counters.lack.note_reading(id.int() as Id, life.int(), stored);
    }
    // COMMIT then draws afresh, and has the counter to itself.
    let is_overtaken = grants.stand_at(life.int(), (last.int(), called.bool())) == Some(false);
    Ok(known.filter(|_| !is_overtaken).unwrap_or(stored))
}
