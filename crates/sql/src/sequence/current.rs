//! `currval` and `lastval`. Each answer says what its statement drew. The session adds those up, and sends the sum
//! with a statement that asks. A connection to `postgres` does without, so that the main job does not pay for it.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use values::{Result, SqlError, Value, fail};

use super::Counters;
use crate::{Answer, Command, Naming, Reached, catalog::Id, sqlite::context::Context};

/// What was last drawn from the sequences of the database that the client connected to.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CurrentValues {
    values: BTreeMap<Id, i64>,
    /// The sequence of the latest `nextval`.
    last: Option<Id>,
    /// Something may have been drawn before these.
    is_partial: bool,
}

impl CurrentValues {
    /// A map's nodes may be half empty.
    pub fn size_in_bytes(&self) -> usize {
        2 * self.values.len() * size_of::<(Id, i64)>()
    }

    /// For when we cannot tell what was drawn, or which sequence an id now means.
    pub fn forget(&mut self) {
        *self = Self { is_partial: true, ..Self::default() };
    }

    pub fn learn(&mut self, answer: &mut Answer) {
        if matches!(answer.command, Command::Create(_) | Command::Alter(_) | Command::Drop(_)) {
            return self.forget();
        }
        match answer.drew.take() {
            None => {}
            Some(later) if later.is_partial => self.forget(),
            Some(later) => {
                self.values.extend(later.values);
                self.last = later.last.or(self.last);
            }
        }
    }
}

fn is_own_database(naming: &Naming) -> bool {
    naming.sees_schemas && naming.reached != Reached::ByQualifier
}

fn refusal<T>(when: &str) -> Result<T> {
    let hint = "Have the INSERT return the value, with RETURNING.";
    Err(SqlError::unsupported(format_args!("currval or lastval {when}"), hint))
}

/// The answer would depend on the order in which PostgreSQL works through a statement.
fn check_apart(counters: &Counters) -> Result<()> {
    let Some(drew) = &counters.drew else { return Ok(()) };
    match counters.asked.iter().any(|asked| asked.is_none_or(|id| drew.values.contains_key(&id))) {
        true => refusal("in a statement that changes its value"),
        false => Ok(()),
    }
}

pub(super) fn note(context: &mut Context, sequence: Id, value: i64, is_next: bool) -> Result<()> {
    if context.naming.sees_schemas {
        let drew = context.counters.drew.get_or_insert_default();
        drew.is_partial = !is_own_database(&context.naming);
        drew.values.insert(sequence, value);
        drew.last = if is_next { Some(sequence) } else { drew.last };
    }
    check_apart(&context.counters)
}

/// With no argument it is `lastval`.
pub fn currval(context: &mut Context, arguments: &[Value]) -> Result<Value> {
    let drew = context.naming.session.as_ref().and_then(|session| session.drew.as_ref());
    let Some(drew) = drew.filter(|_| is_own_database(&context.naming)) else {
        return refusal("in a function, with a database's name, or on a connection to postgres");
    };
    let named = arguments.first().map(|oid| context.catalog.sequence(oid.int() as Id)).transpose()?;
    let id = named.map(|sequence| sequence.id);
    context.counters.asked.insert(id);
    check_apart(&context.counters)?;
    match (id.or(drew.last).and_then(|id| drew.values.get(&id)), named) {
        (Some(&value), _) => Ok(value.into()),
        _ if drew.is_partial => refusal("with no nextval since the last error or definition"),
        (None, Some(sequence)) => {
            fail!(
                WRONG_OBJECT_STATE,
                "currval of sequence \"{}\" is not yet defined in this session",
                sequence.name
            )
        }
        (None, None) => fail!(WRONG_OBJECT_STATE, "lastval is not yet defined in this session"),
    }
}
