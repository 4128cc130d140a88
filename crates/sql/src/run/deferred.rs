//! Constraint triggers that wait for SET CONSTRAINTS, or for the commit.
//!
//! Each waiting event is a note in the same table as those of [deferred keys](super::foreign), so it is rolled back with its row.
//! A key that is broken takes its turn among them, since a trigger may mend it.

use catalog::{
    Id,
    trigger::{Event, Trigger},
};
use rusqlite::OptionalExtension;
use serde::{Deserialize, Serialize};
use values::{Result, fail};

use super::{
    Row,
    foreign::{Mark, check_deferred, check_note, set_deferred},
    table::Changer,
};
use crate::{
    schema::Schema,
    sqlite::{Connection, failure, layout::DEFERRED},
    stored::Firing,
    variables::Shape,
};

/// The notes under this id each begin with their place in the queue.
const EVENTS: Id = Id::MAX;

#[derive(Serialize, Deserialize)]
enum Waiting<R> {
    /// With the old and the new row.
    Trigger(Event, [Option<R>; 2]),
    /// With its own note.
    Key(Vec<u8>),
}

fn enqueue(connection: &Connection, id: Id, waiting: Waiting<&Row>) -> Result<()> {
    let query = format!("SELECT max(value) FROM {DEFERRED} WHERE foreign_key = {EVENTS}");
    let last: Option<Vec<u8>> =
        connection.prepare(&query)?.query_row((), |note| note.get(0)).map_err(failure)?;
    let place =
        last.and_then(|note| note.first_chunk().copied()).map_or(0, |place| u64::from_be_bytes(place) + 1);
    let note =
        postcard::to_extend(&(id, waiting), place.to_be_bytes().to_vec()).expect("plain data serializes");
    connection.execute(&format!("INSERT INTO {DEFERRED} VALUES ({EVENTS}, ?)"), [note])
}

impl Changer<'_> {
    /// Returns whether the trigger is to wait.
    pub(super) fn defer_trigger(&self, trigger: &Trigger, firing: Firing) -> Result<bool> {
        let (connection, deferral) = (self.runner.connection, trigger.constraint.unwrap_or_default());
        if !deferral.deferrable || !self.is_deferred(trigger.id, deferral.deferred)? {
            return Ok(false);
        }
        enqueue(connection, trigger.id, Waiting::Trigger(firing.event, [firing.old, firing.new]))?;
        Mark::Child.put_on(connection, trigger.id)?;
        let context = &mut *connection.context();
        context.owed.deferred_by = Some(context.running().caller.clone());
        context.owed.named.extend(context.reach.named());
        context.owed.set_since.clear();
        Ok(true)
    }

    pub(super) fn queue_check(&self, key: Id, note: Vec<u8>) -> Result<()> {
        if self.schema.has_deferrable_triggers {
            enqueue(self.runner.connection, key, Waiting::Key(note))
        } else {
            Ok(())
        }
    }
}

/// SET CONSTRAINTS, for these keys and triggers.
pub fn set_constraints(connection: &Connection, schema: &Schema, named: &[Id], deferred: bool) -> Result<()> {
    let mut named = named.to_vec();
    for root in schema.catalog.tables.iter().filter(|it| it.is_partitioned() && it.parent().is_none()) {
        for (own, original) in schema.catalog.downwards(root).iter().flat_map(|it| &it.partitioning.inherited)
        {
            account::spend(named.len() / 8)?;
            named.extend((named.contains(original) && !named.contains(own)).then_some(own));
        }
    }
    named.iter().try_for_each(|&id| set_deferred(connection, id, deferred))?;
    if deferred {
        return Ok(());
    }
    connection.context().locks.note_check(&named);
    fire_deferred(connection, schema, |id| named.contains(&id))?;
    named.iter().try_for_each(|&id| check_deferred(connection, schema, Some(id)))
}

/// Fires what `is_due`, until none of it is left. What a trigger defers in turn comes after all that was waiting.
pub fn fire_deferred(connection: &Connection, schema: &Schema, is_due: impl Fn(Id) -> bool) -> Result<()> {
    let next = format!(
        "SELECT value FROM {DEFERRED} WHERE foreign_key = {EVENTS} AND value > ? ORDER BY value LIMIT 1"
    );
    // A new note may get the place of one that has gone, but comes after all that stay.
    let mut passed = Vec::<u8>::new();
    loop {
        let found = connection
            .prepare(&next)?
            .query_row([&passed], |note| note.get::<_, Vec<u8>>(0))
            .optional()
            .map_err(failure)?;
        let Some(note) = found else { return Ok(()) };
        account::spend(1 + schema.catalog.tables.len())?;
        let Some(Ok((id, waiting))) =
            note.get(size_of::<u64>()..).map(postcard::from_bytes::<(Id, Waiting<Row>)>)
        else {
            fail!(CORRUPT, "a note of a deferred trigger is damaged");
        };
        if !is_due(id) {
            passed = note;
            continue;
        }
        connection.execute(
            &format!("DELETE FROM {DEFERRED} WHERE foreign_key = {EVENTS} AND value = ?"),
            [&note],
        )?;
        match waiting {
            Waiting::Key(note) => check_note(connection, schema, id, &note)?,
            Waiting::Trigger(event, [old, new]) => {
                if let Some((table, trigger)) =
                    schema.catalog.triggers().find(|(_, trigger)| trigger.id == id)
                {
                    let (shape, old, new) = (&Shape::of(&table.columns, None), old.as_ref(), new.as_ref());
                    Firing { table, shape, event, old, new }.fire(connection, trigger, Vec::new())?;
                }
            }
        }
    }
}
