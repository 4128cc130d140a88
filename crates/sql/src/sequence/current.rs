//! `currval` and `lastval`. Each answer says what its statement drew. The session adds those up, and sends the sum
//! with a statement that asks. The owner adds what the statements that were sent together with it have drawn.
//! A connection to `postgres` does without, so that the main job does not pay for it.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use values::{Result, SqlError, Value, fail};

use super::Counters;
use crate::{
    Answer, Command, Naming, Reached, Statement,
    catalog::{Catalog, Id, Sequence},
    rights::Allowed,
    sqlite::context::Context,
    stored::Touch,
};

/// What was last drawn from the sequences of the database that the client connected to.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CurrentValues {
    /// Each with its sequence's [name](name_of).
    values: BTreeMap<Id, (u64, i64)>,
    /// The sequence of the latest `nextval`.
    last: Option<Id>,
    /// Something may have been drawn before these.
    is_partial: bool,
}

impl CurrentValues {
    /// A map's nodes may be half empty.
    pub fn size_in_bytes(&self) -> usize {
        2 * self.values.len() * size_of::<(Id, (u64, i64))>()
    }

    /// What a replay must repeat. A sequence that its own transaction made gets another id there if anyone else has
    /// defined something meanwhile, and that is no conflict.
    pub(crate) fn without_ids(&self) -> impl Serialize {
        (Vec::from_iter(self.values.values()), self.last.and_then(|id| self.values.get(&id)), self.is_partial)
    }

    /// For when we cannot tell what was drawn, or which sequence an id now means.
    pub fn forget(&mut self) {
        *self = Self { is_partial: true, ..Self::default() };
    }

    pub fn learn(&mut self, answer: &Answer) {
        if matches!(answer.command, Command::Create(_) | Command::Alter(_) | Command::Drop(_)) {
            self.forget();
        } else if let Some(later) = &answer.effects().drew {
            self.add(later);
        }
    }

    pub(super) fn blank(&mut self) {
        self.values.values_mut().for_each(|(_, value)| *value = 0);
    }

    /// For a statement that has drawn [afresh](super::afresh). What has been drawn after it stays.
    pub fn replace(&mut self, old: &Self, new: &Self) {
        for (id, own) in &mut self.values {
            if let Some(new) = new.values.get(id).filter(|_| old.values.get(id) == Some(own)) {
                *own = *new;
            }
        }
    }

    pub fn add(&mut self, later: &Self) {
        if later.is_partial {
            return self.forget();
        }
        self.values.extend(&later.values);
        self.last = later.last.or(self.last);
    }
}

/// Tells the statements of one batch what was drawn earlier in it.
#[derive(Default)]
pub struct Hearing {
    values: Option<CurrentValues>,
    heard: usize,
    /// The latest values of the earlier steps, and how many of those have been heard.
    of_steps: (BTreeMap<Id, (u64, i64)>, usize),
}

impl Hearing {
    /// Its session has told it of the values that earlier steps drew at first. These answers may have [others](super::afresh).
    pub(crate) fn correct(&mut self, statement: &mut Statement, of_steps: &[Answer]) {
        let (latest, heard) = &mut self.of_steps;
        let unheard = &of_steps[std::mem::replace(heard, of_steps.len())..];
        latest.extend(unheard.iter().flat_map(|it| &it.effects().drew).flat_map(|it| &it.values));
        let told = statement.naming.session.as_mut().and_then(|session| session.drew.as_mut());
        for (id, own) in told.into_iter().flat_map(|it| &mut it.values) {
            *own = latest.get(id).copied().filter(|(name, _)| *name == own.0).unwrap_or(*own);
        }
    }

    /// `answers` are those of the batch so far.
    pub fn told(&mut self, mut statement: Statement, answers: &[Answer]) -> Statement {
        if let Some(drew) = statement.naming.session.as_mut().and_then(|session| session.drew.as_mut()) {
            let values = self.values.get_or_insert_with(|| drew.clone());
            answers[std::mem::replace(&mut self.heard, answers.len())..]
                .iter()
                .for_each(|answer| values.learn(answer));
            drew.clone_from(values);
        }
        statement
    }
}

impl Statement {
    pub fn asks_what_was_drawn(&self) -> bool {
        self.naming.session.as_ref().is_some_and(|session| session.drew.is_some())
    }

    /// A step has been told by its session, and must hear the same in a replay.
    pub(crate) fn has_yet_to_hear(&self) -> bool {
        self.asks_what_was_drawn() && !self.is_step()
    }
}

/// A hash that shows whether an id still means the sequence that it did. A temporary schema is named by its id.
fn name_of(catalog: &Catalog, sequence: &Sequence) -> u64 {
    let schema = catalog.schema_name(sequence.schema).filter(|_| !catalog.is_temporary(sequence.schema));
    let hash = blake3::Hasher::new()
        .update(schema.unwrap_or_default().as_bytes())
        .update(&[0])
        .update(sequence.name.as_bytes())
        .finalize();
    u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash is longer"))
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
    context.affect(sequence)?;
    context.use_sequence(Touch::Draws(sequence))?;
    if context.naming.sees_schemas || context.running.is_some() {
        let drew = context.counters.drew.get_or_insert_default();
        drew.is_partial |= !is_own_database(&context.naming);
        let name = match drew.values.get(&sequence) {
            Some(&(name, _)) => name,
            None if !context.naming.sees_schemas => 0,
            None => name_of(&context.catalog, context.catalog.sequence(sequence)?),
        };
        drew.values.insert(sequence, (name, value));
        drew.last = if is_next { Some(sequence) } else { drew.last };
    }
    check_apart(&context.counters)
}

/// With no argument it is `lastval`.
pub fn currval(context: &mut Context, arguments: &[Value]) -> Result<Value> {
    let catalog = context.catalog.clone();
    let named = arguments.first().map(|oid| catalog.sequence(oid.int() as Id)).transpose()?;
    let (id, is_in_code) = (named.map(|sequence| sequence.id), context.is_in_stored_code());
    let recalled = id.or(context.counters.drew.as_ref().and_then(|it| it.last));
    if let Some(id) = recalled {
        context.affect(id)?;
    }
    context.use_sequence(Touch::Recalls(recalled))?;
    let may_read = |id| context.check_sequence_rights(id, Allowed::USAGE | Allowed::SELECT);
    // The statements of stored code come in a known order.
    if let Some(own) = context.counters.drew.as_ref().filter(|_| is_in_code)
        && let Some((&id, &(_, value))) = id.or(own.last).and_then(|id| own.values.get_key_value(&id))
    {
        return may_read(id).map(|()| value.into());
    }
    let drew = context.naming.session.as_ref().and_then(|session| session.drew.as_ref());
    let Some(drew) = drew.filter(|_| is_own_database(&context.naming)) else {
        context.ask(crate::asking::Wants::SESSION)?;
        return refusal("with a database's name, or on a connection to postgres");
    };
    // A rollback may have taken the latest sequence away.
    if named.is_none() && drew.last.is_some_and(|id| context.catalog.sequence(id).is_err()) {
        fail!(WRONG_OBJECT_STATE, "lastval is not yet defined in this session");
    }
    id.or(drew.last).into_iter().try_for_each(may_read)?;
    context.counters.asked.extend((!is_in_code).then_some(id));
    check_apart(&context.counters)?;
    match (id.or(drew.last).and_then(|id| drew.values.get(&id)), named) {
        (Some(&(name, value)), _) if named.is_none_or(|it| name_of(&context.catalog, it) == name) => {
            Ok(value.into())
        }
        (None, Some(sequence)) if !drew.is_partial => {
            fail!(
                WRONG_OBJECT_STATE,
                "currval of sequence \"{}\" is not yet defined in this session",
                sequence.name
            )
        }
        (None, None) if !drew.is_partial => {
            fail!(WRONG_OBJECT_STATE, "lastval is not yet defined in this session")
        }
        _ => refusal("with no nextval since the last definition or stopped statement"),
    }
}
