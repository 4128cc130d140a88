//! Foreign keys. They are due when a statement ends or, if deferred, when its transaction does.
//!
//! A deferred key that is broken for now is noted in a table of the database itself. So the note
//! travels with the transaction's private image from one run to the next, and is rolled back with it.
//! A note with an empty value says that SET CONSTRAINTS has given the key the mode it was not declared with.

use std::{ops::ControlFlow, sync::Arc};

use values::{Result, SqlError, SqlState, Value, fail};

use super::{
    Inputs, Row, Runner,
    table::{Change, Changer},
};
use crate::{
    catalog::{Action, ForeignKey, Id, Table},
    plan::{Link, Referrer, Writer},
    schema::Schema,
    sqlite::{Connection, failure, layout::DEFERRED},
};

pub enum Unsettled {
    /// A row that had no parent, for the key at this index, when it was written.
    Orphan(Arc<Writer>, usize, Row),
    /// A row that others may refer to, and what became of it.
    Parent(Arc<Writer>, Row, Option<Row>),
}

fn is_whole(row: &[Value], columns: &[usize]) -> bool {
    columns.iter().all(|&position| !row[position].is_null())
}

/// Whether a row has a key that another version of it lacks.
fn differs(table: &Writer, columns: &[usize], row: &Row, other: Option<&Row>) -> bool {
    let same = |other: &Row| columns.iter().all(|&at| table.types[at].compare(&row[at], &other[at]).is_eq());
    is_whole(row, columns) && !other.is_some_and(same)
}

pub fn orphan(child: &Table, key: &ForeignKey) -> SqlError {
    let message = format!(
        "insert or update on table \"{}\" violates foreign key constraint \"{}\"",
        child.name, key.name
    );
    SqlError::new(SqlState::FOREIGN_KEY_VIOLATION, message).with_table(&child.name).with_constraint(&key.name)
}

impl Changer<'_> {
    /// Notes what a change asks of foreign keys. A parent found now will do: should the statement
    /// remove it later, that change is noted too.
    pub(super) fn changed(&mut self, table: &Arc<Writer>, old: Option<Row>, new: Option<Row>) -> Result<()> {
        for (index, link) in table.parents.iter().enumerate() {
            if let Some(new) = new.as_ref().filter(|new| differs(table, &link.key.columns, new, old.as_ref()))
                && !self.runner.exists(&link.parent_exists, new)?
            {
                self.runner.hold(new)?;
                self.unsettled.push_back(Unsettled::Orphan(table.clone(), index, new.clone()));
            }
        }
        let loses_key = |old: &Row| {
            table.children.iter().any(|child| differs(table, &child.key.parent_columns, old, new.as_ref()))
        };
        if let Some(old) = old.filter(loses_key) {
            self.runner.hold(&old)?;
            self.unsettled.push_back(Unsettled::Parent(table.clone(), old, new));
        }
        Ok(())
    }

    pub(super) fn keep_foreign_keys(&mut self) -> Result<()> {
        while let Some(unsettled) = self.unsettled.pop_front() {
            match unsettled {
                Unsettled::Orphan(table, index, row) => {
                    let link = &table.parents[index];
                    if self.is_broken(link, &row)? && !self.defer(&link.key, &row)? {
                        return Err(self.no_parent(table.id, &link.key, &row));
                    }
                }
                Unsettled::Parent(table, old, new) => {
                    for referrer in &table.children {
                        if differs(&table, &referrer.key.parent_columns, &old, new.as_ref()) {
                            self.act(referrer, &old, new.as_ref())?;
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

    /// Returns whether the key may stay broken for now.
    fn defer(&self, key: &ForeignKey, row: &Row) -> Result<bool> {
        if !key.deferrable {
            return Ok(false);
        }
        let connection = self.runner.connection;
        let reversed = format!("SELECT 1 FROM {DEFERRED} WHERE foreign_key = ? AND value = x''");
        let deferred = key.deferred != connection.prepare(&reversed)?.exists([key.id]).map_err(failure)?;
        if deferred {
            let values: Vec<_> = key.columns.iter().map(|&position| &row[position]).collect();
            let values = postcard::to_stdvec(&values).expect("plain data serializes");
            connection
                .execute(&format!("INSERT OR IGNORE INTO {DEFERRED} VALUES (?, ?)"), (key.id, values))?;
        }
        Ok(deferred)
    }

    /// Deals with the rows that referred to `old`.
    fn act(&mut self, referrer: &Referrer, old: &Row, new: Option<&Row>) -> Result<()> {
        let Referrer { key, rows, assignment, .. } = referrer;
        let (runner, child) = (self.runner, self.schema.writer(referrer.table)?);
        let (action, values) = if new.is_some() {
            (key.on_update, &referrer.on_update)
        } else {
            (key.on_delete, &referrer.on_delete)
        };
        if !matches!(action, Action::Nothing | Action::Restrict) {
            let mut found = Vec::new();
            runner.each(rows, Inputs::of(old), &child.types, |row| {
                runner.hold(found.push_mut(std::mem::take(row))).map(ControlFlow::Continue)
            })?;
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
                self.apply(&child, change)?;
            }
        }
        // A default may be the very key that has gone.
        if matches!(action, Action::Cascade | Action::SetNull) {
            return Ok(());
        }
        let Some(row) = runner.first(rows, Inputs::of(old), &child.types)? else { return Ok(()) };
        let link = child.link(key.id);
        if action != Action::Restrict
            && (runner.exists(&link.parent_exists, &row)? || self.defer(key, &row)?)
        {
            return Ok(());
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

/// Checks again the values for which one key, or any, has been broken, and forgets its notes.
pub fn check_deferred(connection: &Connection, schema: &Schema, only: Option<Id>) -> Result<()> {
    let changer = Changer::new(Runner { connection, arguments: &[], types: &[] }, schema);
    let notes = format!("FROM {DEFERRED} WHERE foreign_key = coalesce(?, foreign_key)");
    let read = |note: &rusqlite::Row| Ok((note.get::<_, Id>(0)?, note.get::<_, Vec<u8>>(1)?));
    let mut any = false;
    for note in connection.prepare(&format!("SELECT * {notes}"))?.query_map([only], read).map_err(failure)? {
        let (id, values) = note.map_err(failure)?;
        any = true;
        if values.is_empty() {
            continue;
        }
        let key = schema.catalog.foreign_keys().find(|(_, key)| key.id == id);
        let (Some((table, key)), Ok(values)) = (key, postcard::from_bytes::<Row>(&values)) else {
            fail!(CORRUPT, "a note of a deferred foreign key is damaged");
        };
        let writer = schema.writer(table.id)?;
        let mut row = vec![Value::Null; writer.types.len()];
        key.columns.iter().zip(values).for_each(|(&position, value)| row[position] = value);
        if changer.is_broken(writer.link(id), &row)? {
            return Err(changer.no_parent(table.id, key, &row));
        }
    }
    if any { connection.execute(&format!("DELETE {notes}"), [only]) } else { Ok(()) }
}

/// SET CONSTRAINTS, for one deferrable key.
pub fn set_deferred(connection: &Connection, schema: &Schema, id: Id, deferred: bool) -> Result<()> {
    if !deferred {
        check_deferred(connection, schema, Some(id))?;
    }
    match schema.catalog.foreign_keys().any(|(_, key)| key.id == id && key.deferred == deferred) {
        true => {
            connection.execute(&format!("DELETE FROM {DEFERRED} WHERE foreign_key = ? AND value = x''"), [id])
        }
        false => connection.execute(&format!("INSERT OR IGNORE INTO {DEFERRED} VALUES (?, x'')"), [id]),
    }
}

impl Writer {
    fn link(&self, key: Id) -> &Link {
        self.parents.iter().find(|link| link.key.id == key).expect("the table has the key")
    }
}
