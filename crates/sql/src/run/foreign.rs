//! Foreign keys and deferrable unique keys. They are due when a statement ends or, if deferred, when its transaction does.
//!
//! A deferred key that is broken for now is noted in a table of the database itself. So the note
//! travels with the transaction's private image from one run to the next, and is rolled back with it.
//! Notes of one byte are [`Mark`]s, and those under [`NO_KEY`] concern keys that are NOT VALID.

use std::{ops::ControlFlow, sync::Arc};

use catalog::trigger::Event;
use values::{Result, SqlError, SqlState, Value, fail};

use super::{
    Inputs, Row, Runner,
    table::{Change, Changer, identity},
    waiting::Unsettled,
};
use crate::{
    across::keys,
    catalog::{Action, Catalog, Fill, ForeignKey, Id, Relation, Table},
    plan::{Link, Referrer, Writer},
    schema::Schema,
    sqlite::{Connection, failure, layout::DEFERRED},
};

/// What else a transaction notes of a deferrable key.
#[derive(Clone, Copy, PartialEq)]
pub enum Mark {
    /// A change to the child or the parent table has a check to come, though nothing may be broken.
    /// PostgreSQL lets nobody alter a table in that state.
    Child,
    Parent,
    /// SET CONSTRAINTS has given it this mode.
    Deferred,
    Immediate,
}

impl Mark {
    fn is_on(self, connection: &Connection, key: Id) -> Result<bool> {
        let note = format!("SELECT 1 FROM {DEFERRED} WHERE foreign_key = ? AND value = ?");
        connection.prepare(&note)?.exists((key, [self as u8])).map_err(failure)
    }

    pub fn put_on(self, connection: &Connection, key: Id) -> Result<()> {
        connection.execute(&format!("INSERT OR IGNORE INTO {DEFERRED} VALUES (?, ?)"), (key, [self as u8]))
    }
}

/// Notes under this id ask for no check. Each names a NOT VALID key, and either a row that breaks it and that
/// this transaction has written, or no row if this transaction added the key.
const NO_KEY: Id = 0;

/// Notes a NOT VALID key, with a row's identity or with nothing.
pub fn note_unvalidated(connection: &Connection, key: Id, row: &[u8]) -> Result<()> {
    let note = [&key.to_be_bytes(), row].concat();
    connection.execute(&format!("INSERT OR IGNORE INTO {DEFERRED} VALUES (?, ?)"), (NO_KEY, note))
}

/// For when no key is NOT VALID any more, so that COMMIT would not look at the notes.
pub fn forget_unvalidated(connection: &Connection) -> Result<()> {
    connection.execute(&format!("DELETE FROM {DEFERRED} WHERE foreign_key = ?"), [NO_KEY])
}

/// Returns the note.
pub(super) fn note_values(
    connection: &Connection,
    key: Id,
    values: &[impl serde::Serialize],
) -> Result<Vec<u8>> {
    let note = postcard::to_stdvec(values).expect("plain data serializes");
    connection
        .execute(&format!("INSERT OR IGNORE INTO {DEFERRED} VALUES (?, ?)"), (key, &note))
        .map(|()| note)
}

fn is_noted(connection: &Connection, key: Id, row: &[u8]) -> Result<bool> {
    let query = format!("SELECT 1 FROM {DEFERRED} WHERE foreign_key = ? AND value = ?");
    connection.prepare(&query)?.exists((NO_KEY, [&key.to_be_bytes(), row].concat())).map_err(failure)
}

fn is_whole(row: &[Value], columns: &[usize]) -> bool {
    columns.iter().all(|&position| !row[position].is_null())
}

/// Whether a row has a key that another version of it lacks.
fn differs(table: &Writer, columns: &[usize], row: &Row, other: Option<&Row>) -> bool {
    let same = |other: &Row| columns.iter().all(|&at| table.types[at].compare(&row[at], &other[at]).is_eq());
    is_whole(row, columns) && !other.is_some_and(same)
}

/// Like [`differs`], but a parent's key has changed even if it goes from 1.0 to 1.00, or from 0 to -0,
/// because a cascade must pass that on.
fn is_respelt(table: &Writer, columns: &[usize], row: &Row, other: Option<&Row>) -> bool {
    let spelling = |value: &Value| postcard::to_stdvec(value).expect("plain data serializes");
    let has_one_spelling = |value: &Value| matches!(value, Value::Int(_));
    let changes = |other: &Row| {
        columns.iter().any(|&at| !has_one_spelling(&row[at]) && spelling(&row[at]) != spelling(&other[at]))
    };
    differs(table, columns, row, other) || (is_whole(row, columns) && other.is_some_and(changes))
}

pub fn orphan(child: &Table, key: &ForeignKey) -> SqlError {
    orphan_in(&child.name, &key.name)
}

pub fn orphan_in(child: &str, key: &str) -> SqlError {
    let message = format!("insert or update on table \"{child}\" violates foreign key constraint \"{key}\"");
    SqlError::new(SqlState::FOREIGN_KEY_VIOLATION, message).with_table(child).with_constraint(key)
}

impl Changer<'_> {
    /// Notes what a change asks of foreign keys, in PostgreSQL's order: first the actions on the row's children,
    /// and then its own checks.
    pub(super) fn note_foreign_keys(
        &mut self,
        table: &Arc<Writer>,
        old: &Option<Row>,
        new: &Option<Row>,
    ) -> Result<()> {
        if self.statement.is_some_and(|it| it.ignores_foreign_keys()) {
            return Ok(());
        }
        let loses_key = |old: &&Row| {
            table.children.iter().any(|child| is_respelt(table, &child.key.parent_columns, old, new.as_ref()))
        };
        if let Some(old) = old.as_ref().filter(loses_key) {
            self.unsettled.push(table, Unsettled::Parent(old.clone(), new.clone()))?;
        }
        for (index, link) in table.parents.iter().enumerate().filter(|(_, link)| !link.key.ignores_child) {
            // Values that are equal in the child's type may differ in the parent's.
            let has_moved = if link.is_cast { is_respelt } else { differs };
            let mut moved = new.as_ref().filter(|new| has_moved(table, &link.key.columns, new, old.as_ref()));
            if let (None, Some(old), Some(new)) = (moved, &old, &new)
                && (!link.key.validated || self.may_be_unchecked(&link.key))
                && self.rewrites_orphan(table, link, old, new)?
            {
                moved = Some(new);
            }
            if old.is_none() || moved.is_some() {
                self.note_pending(&link.key, Mark::Child)?;
            }
            moved.map_or(Ok(()), |new| self.lock_parent(link, new))?;
            // If the parent goes later, this row is an orphan before the cascade can take it along.
            if let Some(new) = moved
                && (self.may_lose_parents || !self.has_parent(index, link, new)?)
            {
                self.unsettled.push(table, Unsettled::Orphan(index, new.clone()))?;
            }
        }
        Ok(())
    }

    /// For a statement that removes no parent. One row after another often has the same.
    fn has_parent(&mut self, index: usize, link: &Link, row: &Row) -> Result<bool> {
        let parent = match link.key.columns[..] {
            [only]
                if !self.schema.has_stored_code
                    && let Value::Int(number) = row[only] =>
            {
                Some((link.key.id, number))
            }
            _ => None,
        };
        let latest = &mut self.latest_parents[index % 2];
        let is_there =
            (parent.is_some() && parent == *latest) || self.runner.exists(&link.parent_exists, row)?;
        *latest = parent.filter(|_| is_there);
        Ok(is_there)
    }

    /// FOR KEY SHARE, as in PostgreSQL. A deferred key locks it only at SET CONSTRAINTS, or else waits for it at COMMIT.
    fn lock_parent(&self, link: &Link, child: &Row) -> Result<()> {
        let (connection, types) = (self.runner.connection, &link.parent_locator);
        let (is_heeded, is_open) = {
            let locks = &connection.context().locks;
            (locks.heeds_changes(), locks.locking.listing != crate::locks::Listing::Taken)
        };
        if !is_heeded {
            connection.context().locks.footprint.omit_rows_of(link.parent_locked_as);
        } else if let Some(parent) = self.runner.first(&link.parent_exists, Inputs::of(child), types)? {
            let is_deferred =
                is_open && link.key.deferrable && self.is_deferred(link.key.id, link.key.deferred)?;
            let key = types.iter().zip(&parent).map(|(ty, value)| ty.to_cell(value));
            connection.context().locks.note_reference(
                link.parent_locked_as,
                key,
                is_deferred.then_some(link.key.id),
            );
        }
        Ok(())
    }

    /// Whether this transaction may have made an orphan of a row that it has written.
    fn may_be_unchecked(&self, key: &ForeignKey) -> bool {
        key.ignores_parent || self.statement.is_some_and(|statement| statement.follows_unchecked_write)
    }

    /// PostgreSQL checks even an unchanged key if this transaction has written the row before. That
    /// matters only to a row that breaks a NOT VALID key, or was stored unchecked.
    fn rewrites_orphan(&self, table: &Writer, link: &Link, old: &Row, new: &Row) -> Result<bool> {
        let (connection, key) = (self.runner.connection, &link.key);
        if !is_whole(new, &key.columns) || self.runner.exists(&link.parent_exists, new)? {
            return Ok(false);
        }
        // Nothing noted which rows were written while the key was ignored, or before it was there.
        if self.may_be_unchecked(key) {
            return Err(SqlError::unsupported(
                "updating a row that breaks a foreign key, in a transaction that may have written it while the key was off,",
                "Update the row while its table's triggers are off, or turn all on and commit first.",
            ));
        }
        if is_noted(connection, key.id, &[])? {
            return Err(SqlError::unsupported(
                "updating a row that breaks a NOT VALID foreign key, in the transaction that added the key",
                "Update the row before adding the key, or commit first.",
            ));
        }
        let was_written = is_noted(connection, key.id, &identity(table, old))?;
        note_unvalidated(connection, key.id, &identity(table, new))?;
        Ok(was_written)
    }

    /// In PostgreSQL an action is itself a trigger, and code tells a cascade by `pg_trigger_depth()`. It runs as the owner
    /// of the referring table, and so do that table's conditions and BEFORE triggers.
    fn as_action(&mut self, child: &Writer, act: impl FnOnce(&mut Self) -> Result<()>) -> Result<()> {
        let triggers = &self.schema.catalog.table(child.id).triggers;
        if child.router.is_none() && !triggers.iter().any(|it| it.moment.is_before || it.condition.is_some())
            || child.triggered.is_none()
        {
            return act(self);
        }
        let connection = self.runner.connection;
        let deepen = |by| connection.context().running.iter_mut().for_each(|it| it.trigger_depth += by);
        deepen(1);
        let done = crate::permit::as_table_owner(connection, child.id, || act(self));
        deepen(-1);
        done
    }

    pub(super) fn keep_foreign_keys(&mut self) -> Result<()> {
        self.may_lose_parents = true;
        self.finish_reading();
        self.end_events()?;
        while let Some((table, unsettled)) = self.unsettled.pop()? {
            account::spend(1)?;
            match unsettled {
                Unsettled::Triggers(queued) => self.fire_after(&table, &queued)?,
                Unsettled::Orphan(index, row) => {
                    let link = &table.parents[index];
                    if self.has_stand_in(&link.key) {
                        self.await_key(link, &row)?;
                    } else if self.is_broken(link, &row)? && !self.defer(&link.key, &row)? {
                        return Err(self.no_parent(table.id, &link.key, &row));
                    }
                }
                Unsettled::Duplicate(index, row) => {
                    let unique = &table.uniques[index];
                    if self.is_deferred(unique.index, unique.deferral.deferred)? {
                        self.note_broken(unique.index, &row)?;
                    } else if let Some(error) = self.still_duplicate(&table, unique, &row)? {
                        return Err(error);
                    }
                }
                Unsettled::Parent(old, new) => {
                    for referrer in &table.children {
                        if is_respelt(&table, &referrer.key.parent_columns, &old, new.as_ref()) {
                            self.with_new_snapshot(|it| it.act(referrer, &old, new.as_ref()))?;
                        }
                    }
                }
            }
        }
        Ok(())
    }

    /// Whether some row still has this row's key, and no parent has.
    fn is_broken(&self, link: &Link, row: &Row) -> Result<bool> {
        Ok(!self.runner.exists(&link.parent_exists, row)? && self.runner.exists(&link.sibling_exists, row)?)
    }

    /// A row with only the values of this note, if the key is still broken for them.
    pub(super) fn still_orphan(&self, table: &Table, key: &ForeignKey, note: &[u8]) -> Result<Option<Row>> {
        let Ok(values) = postcard::from_bytes::<Row>(note) else {
            fail!(CORRUPT, "a note of a deferred foreign key is damaged");
        };
        let writer = self.writer(table.id)?;
        let mut row = vec![Value::Null; writer.types.len()];
        key.columns.iter().zip(values).for_each(|(&position, value)| row[position] = value);
        Ok(self.is_broken(writer.link(key.id), &row)?.then_some(row))
    }

    /// For a deferrable key, which is `initially` deferred or not.
    pub(super) fn is_deferred(&self, key: Id, initially: bool) -> Result<bool> {
        let connection = self.runner.connection;
        let by_session = connection.context().settings.as_ref().and_then(|settings| settings.all_deferred);
        Ok(match by_session.unwrap_or(initially) {
            true => !Mark::Immediate.is_on(connection, key)?,
            false => Mark::Deferred.is_on(connection, key)?,
        })
    }

    fn note_pending(&mut self, key: &ForeignKey, side: Mark) -> Result<()> {
        if key.deferrable && !self.noted.contains(&(key.id, side)) {
            self.noted.push((key.id, side));
            if self.is_deferred(key.id, key.deferred)? {
                side.put_on(self.runner.connection, key.id)?;
            }
        }
        Ok(())
    }

    /// Returns whether the key may stay broken for now.
    pub(super) fn defer(&self, key: &ForeignKey, row: &Row) -> Result<bool> {
        let deferred = key.deferrable && self.is_deferred(key.id, key.deferred)?;
        if deferred {
            self.note_broken(key.id, &Vec::from_iter(key.columns.iter().map(|&position| &row[position])))?;
        }
        Ok(deferred)
    }

    /// With a foreign key's values, or for a unique key the whole row.
    fn note_broken(&self, key: Id, values: &[impl serde::Serialize]) -> Result<()> {
        self.queue_check(key, note_values(self.runner.connection, key, values)?)
    }

    /// Deals with the rows that referred to `old`.
    fn act(&mut self, referrer: &Referrer, old: &Row, new: Option<&Row>) -> Result<()> {
        let Referrer { key, rows, assignment, .. } = referrer;
        let (runner, child) = (self.runner, self.writer(referrer.table)?);
        let (action, values) = if new.is_some() {
            (key.on_update, &referrer.on_update)
        } else {
            (key.on_delete, &referrer.on_delete)
        };
        // The action was declared for the row in the other database, which is still there when a stand-in releases its key.
        let action = if self.has_stand_in(key) { Action::Restrict } else { action };
        if action == Action::Nothing {
            self.note_pending(key, Mark::Parent)?;
        }
        if action == Action::SetNull || (action == Action::Cascade && new.is_some()) {
            let mut columns = key.columns.iter().map(|&at| &self.schema.catalog.table(child.id).columns[at]);
            if let Some(column) = columns.find(|it| matches!(it.fill, Fill::Identity { always: true, .. })) {
                fail!(GENERATED_ALWAYS, "column \"{}\" can only be updated to DEFAULT", column.name);
            }
        }
        if !matches!(action, Action::Nothing | Action::Restrict) {
            runner.connection.context().locks.note_write(child.id);
            crate::permit::check_reach(runner.connection, |reach, catalog| {
                reach.add_any(child.id, catalog, true)
            })?;
            if child.triggered.is_some() {
                self.watch(&child);
                let event =
                    if action == Action::Cascade && new.is_none() { Event::Delete } else { Event::Update };
                // The action is a statement only on the table that the key was declared for.
                if self.schema.catalog.table(child.id).original_of(key.id).is_none() {
                    self.as_action(&child, |it| {
                        it.begin_events(&child, &[(event, assignment.stored.clone())])
                    })?;
                }
            }
            let mut found = Vec::new();
            runner.each(rows, Inputs::of(old), &child.types, |row| {
                found.push(std::mem::take(row));
                Ok(ControlFlow::Continue(()))
            })?;
            // PostgreSQL casts the new key to the child's types when it plans, and so even if there is no child.
            if let (Action::Cascade, Some(new), []) = (action, new, &found[..]) {
                runner.values(values, Inputs::of(new))?;
            }
            let mut changes = Vec::new();
            for row in found {
                let change = match (action, new) {
                    (Action::Cascade, None) => Change::Delete(row),
                    _ => self.updated(
                        &child,
                        row,
                        assignment,
                        runner.values(values, Inputs::of(new.unwrap_or(old)))?,
                    )?,
                };
                if self.check_within(&child, change.row()).is_err()
                    && self.schema.catalog.table(child.id).original_of(key.id).is_some()
                {
                    return Err(SqlError::unsupported(
                        "a foreign key's action that moves a row to another partition",
                        "Update the referring rows yourself.",
                    ));
                }
                self.check_early(&child, &change)?;
                changes.push(change);
            }
            self.as_action(&child, |it| {
                changes
                    .iter()
                    .try_for_each(|change| it.judge_ahead(&child, change, super::trigger::AROUND_ROW))
            })?;
            for change in changes {
                self.as_action(&child, |it| {
                    it.before_row(&child, change)?.map_or(Ok(()), |change| it.apply(&child, change))
                })?;
            }
            self.as_action(&child, Self::end_events)?;
        }
        // A default may be the very key that has gone.
        if matches!(action, Action::Cascade | Action::SetNull) {
            return Ok(());
        }
        let Some(row) = runner.first(rows, Inputs::of(old), &child.types)? else { return Ok(()) };
        let link = child.link(key.id);
        // Only NO ACTION can be deferred.
        if action != Action::Restrict
            && (runner.exists(&link.parent_exists, &row)?
                || (action == Action::Nothing && self.defer(key, &row)?))
        {
            return Ok(());
        }
        if keys::token_of(self.schema.catalog.table(child.id)).is_some() {
            return Err(keys::is_kept());
        }
        let (parent, child) =
            (self.schema.catalog.table(key.parent), &self.schema.catalog.table(child.id).name);
        let message = format!(
            "update or delete on table \"{}\" violates foreign key constraint \"{}\" on table \"{child}\"",
            parent.name, key.name
        );
        let detail = format!(
            "{} is still referenced from table \"{child}\".",
            self.spell_key(parent, &key.parent_columns, old)
        );
        Err(SqlError::new(SqlState::FOREIGN_KEY_VIOLATION, message)
            .with_table(child)
            .with_constraint(&key.name)
            .with_detail(detail))
    }

    fn no_parent(&self, child: Id, key: &ForeignKey, row: &Row) -> SqlError {
        let (child, parent) = (self.schema.catalog.table(child), &self.schema.catalog.table(key.parent).name);
        orphan(child, key).with_detail(format!(
            "{} is not present in table \"{parent}\".",
            self.spell_key(child, &key.columns, row)
        ))
    }

    fn spell_key(&self, table: &Table, columns: &[usize], row: &Row) -> String {
        let values = self.spell(columns.iter().map(|&position| (table.columns[position].ty, &row[position])));
        format!("Key ({})=({values})", table.names(columns).join(", "))
    }
}

/// Checks again the values for which one key, or any, has been broken, and forgets its notes. One key keeps its mode.
pub fn check_deferred(connection: &Connection, schema: &Schema, only: Option<Id>) -> Result<()> {
    let [deferred, immediate] =
        [Mark::Deferred, Mark::Immediate].map(|mode| format!("x'{:02x}'", mode as u8));
    let notes = format!(
        "FROM {DEFERRED} WHERE ?1 IS NULL OR foreign_key = ?1 AND value NOT IN ({deferred}, {immediate})"
    );
    let read = |note: &rusqlite::Row| Ok((note.get::<_, Id>(0)?, note.get::<_, Vec<u8>>(1)?));
    let mut any = false;
    for note in connection.prepare(&format!("SELECT * {notes}"))?.query_map([only], read).map_err(failure)? {
        let (id, values) = note.map_err(failure)?;
        any = true;
        // Any value takes two bytes or more.
        if values.len() >= 2 && id != NO_KEY {
            check_note(connection, schema, id, &values)?;
        }
    }
    if any { connection.execute(&format!("DELETE {notes}"), [only]) } else { Ok(()) }
}

/// Fails if a key is still broken for these values.
pub(super) fn check_note(connection: &Connection, schema: &Schema, id: Id, values: &[u8]) -> Result<()> {
    let changer = Changer::new(Runner { connection, arguments: &[], types: &[] }, schema);
    if let (Some(Relation::Index(table, _)), Ok(row)) =
        (schema.catalog.find_id(id), postcard::from_bytes(values))
    {
        let writer = changer.writer(table.id)?;
        let unique =
            writer.uniques.iter().find(|unique| unique.index == id).expect("the table has the index");
        return changer.still_duplicate(&writer, unique, &row)?.map_or(Ok(()), Err);
    }
    // DROP TYPE ... CASCADE takes a column's constraints away although they have checks to come.
    let Some((table, key)) = schema.catalog.foreign_keys().find(|(_, key)| key.id == id) else {
        return Ok(());
    };
    match changer.still_orphan(table, key, values)? {
        Some(_) if changer.has_stand_in(key) => Err(keys::was_not_fetched()),
        Some(row) => Err(changer.no_parent(table.id, key, &row)),
        None => Ok(()),
    }
}

/// Whether a change to this table has a deferred check still to come.
pub fn has_pending_checks(connection: &Connection, catalog: &Catalog, table: Id) -> Result<bool> {
    for (child, key) in catalog.foreign_keys().filter(|(_, key)| key.deferrable) {
        for (own, side) in [(child.id, Mark::Child), (key.parent, Mark::Parent)] {
            if own == table && side.is_on(connection, key.id)? {
                return Ok(true);
            }
        }
    }
    for (_, trigger) in catalog
        .triggers()
        .filter(|(own, it)| own.id == table && it.constraint.is_some_and(|it| it.deferrable))
    {
        if Mark::Child.is_on(connection, trigger.id)? {
            return Ok(true);
        }
    }
    let broken = format!("SELECT 1 FROM {DEFERRED} WHERE foreign_key = ? AND length(value) > 1");
    let indexes = catalog.tables.iter().filter(|own| own.id == table).flat_map(|table| &table.indexes);
    for index in indexes.filter(|index| index.deferral.deferrable) {
        if connection.prepare(&broken)?.exists([index.id]).map_err(failure)? {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Gives a deferrable key or trigger its mode.
pub fn set_deferred(connection: &Connection, id: Id, deferred: bool) -> Result<()> {
    let [old, new] =
        if deferred { [Mark::Immediate, Mark::Deferred] } else { [Mark::Deferred, Mark::Immediate] };
    connection
        .execute(&format!("DELETE FROM {DEFERRED} WHERE foreign_key = ? AND value = ?"), (id, [old as u8]))?;
    new.put_on(connection, id)
}

impl Writer {
    fn link(&self, key: Id) -> &Link {
        self.parents.iter().find(|link| link.key.id == key).expect("the table has the key")
    }
}
