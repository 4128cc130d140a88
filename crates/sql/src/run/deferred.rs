//! Constraint triggers that wait for SET CONSTRAINTS, or for the commit.
//!
//! Each waiting event is a note in the same table as those of [deferred keys](super::foreign), so it is rolled back with its row.

use catalog::{
    Id,
    trigger::{Event, Trigger},
};
use rusqlite::OptionalExtension;
use values::{Result, fail};

use super::{
    Row,
    foreign::{Mark, set_deferred},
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

/// A trigger, and the old and the new row.
type Waiting<R> = (Id, Event, [Option<R>; 2]);

fn last_note(connection: &Connection) -> Result<Option<Vec<u8>>> {
    let query = format!("SELECT max(value) FROM {DEFERRED} WHERE foreign_key = {EVENTS}");
    connection.prepare(&query)?.query_row((), |note| note.get(0)).map_err(failure)
}

impl Changer<'_> {
    /// Returns whether the trigger is to wait.
    pub(super) fn defer_trigger(&self, trigger: &Trigger, firing: Firing) -> Result<bool> {
        let (connection, deferral) = (self.runner.connection, trigger.constraint.unwrap_or_default());
        if !deferral.deferrable || !self.is_deferred(trigger.id, deferral.deferred)? {
            return Ok(false);
        }
        let last = last_note(connection)?.and_then(|note| note.first_chunk().copied());
        let place = last.map_or(0, |place| u64::from_be_bytes(place) + 1);
        let waiting: Waiting<&Row> = (trigger.id, firing.event, [firing.old, firing.new]);
        let note =
            postcard::to_extend(&waiting, place.to_be_bytes().to_vec()).expect("plain data serializes");
        connection.execute(&format!("INSERT INTO {DEFERRED} VALUES ({EVENTS}, ?)"), [note])?;
        Mark::Child.put_on(connection, trigger.id)?;
        let context = &mut *connection.context();
        context.owed.deferred_by = Some(context.running().caller.clone());
        context.owed.set_since.clear();
        Ok(true)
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
    named.iter().try_for_each(|&id| set_deferred(connection, schema, id, deferred))?;
    if deferred || connection.context().owed.deferred_by.is_none() {
        return Ok(());
    }
    let next = format!(
        "SELECT value FROM {DEFERRED} WHERE foreign_key = {EVENTS} AND value > ? ORDER BY value LIMIT 1"
    );
    let mut note = Vec::<u8>::new();
    loop {
        let found =
            connection.prepare(&next)?.query_row([&note], |note| note.get(0)).optional().map_err(failure)?;
        let Some(found) = found else { return Ok(()) };
        note = found;
        account::spend(schema.catalog.tables.len())?;
        let Some(Ok((id, event, [old, new]))) =
            note.get(size_of::<u64>()..).map(postcard::from_bytes::<Waiting<Row>>)
        else {
            fail!(CORRUPT, "a note of a deferred trigger is damaged");
        };
        let found = schema.catalog.triggers().find(|(_, trigger)| trigger.id == id);
        if found.is_some() && !named.contains(&id) {
            continue;
        }
        connection.execute(
            &format!("DELETE FROM {DEFERRED} WHERE foreign_key = {EVENTS} AND value = ?"),
            [&note],
        )?;
        if let Some((table, trigger)) = found {
            let (shape, old, new) = (&Shape::of(&table.columns, None), old.as_ref(), new.as_ref());
            Firing { table, shape, event, old, new }.fire(connection, trigger, Vec::new())?;
        }
    }
}
