//! The keys that a [stand-in](crate::across::keys) lacks. They are noted as for any [deferred key](super::foreign) that is broken.

use std::ops::ControlFlow;

use values::{Result, Wants};

use super::{Inputs, Row, Runner, table::Changer};
use crate::{
    across::{MissingKeys, keys},
    catalog::{ForeignKey, Table},
    plan::{Link, Sql},
    schema::Schema,
    sqlite::{Connection, failure, layout::DEFERRED},
};

impl Changer<'_> {
    pub(super) fn has_stand_in(&self, key: &ForeignKey) -> bool {
        keys::is_stand_in(&self.schema.catalog, self.schema.catalog.table(key.parent))
    }

    pub(super) fn await_key(&self, link: &Link, row: &Row) -> Result<()> {
        if self.runner.exists(&link.parent_exists, row)? {
            return Ok(());
        } else if self.statement.is_some_and(|it| it.is_by_commit()) || !self.defer(&link.key, row)? {
            return Err(keys::must_be_deferred());
        }
        self.runner.connection.context().ask(Wants::KEYS)
    }
}

/// For a key that is being validated. `orphans` gives the values that its stand-in lacks.
pub fn note_missing_keys(
    connection: &Connection,
    table: &Table,
    key: &ForeignKey,
    orphans: &Sql,
) -> Result<()> {
    let runner = Runner { connection, arguments: &[], types: &[] };
    runner.each(orphans, Inputs::of(&[]), &[table.columns[key.columns[0]].ty], |values| {
        connection.context().ask(Wants::KEYS)?;
        super::foreign::note_values(connection, key.id, values).map(|_| ControlFlow::Continue(()))
    })
}

pub fn missing_keys(connection: &Connection, schema: &Schema) -> Result<Vec<MissingKeys>> {
    let (changer, catalog) =
        (Changer::new(Runner { connection, arguments: &[], types: &[] }, schema), &schema.catalog);
    let mut all = Vec::new();
    for (child, key) in catalog.foreign_keys().filter(|(_, key)| changer.has_stand_in(key)) {
        let (stand_in, position, mut keys) = (catalog.table(key.parent), key.columns[0], Vec::new());
        let mut notes = connection
            .prepare(&format!("SELECT value FROM {DEFERRED} WHERE foreign_key = ? AND length(value) > 1"))?;
        for note in notes.query_map([key.id], |note| note.get::<_, Vec<u8>>(0)).map_err(failure)? {
            let row = changer.still_orphan(child, key, &note.map_err(failure)?)?;
            keys.extend(
                row.map(|row| child.columns[position].ty.to_text(&row[position], &Default::default())),
            );
        }
        all.extend((!keys.is_empty()).then(|| MissingKeys {
            child: child.name.clone(),
            constraint: key.name.clone(),
            column: child.columns[position].name.clone(),
            schema: catalog.schema_name(stand_in.schema).unwrap_or_default().into(),
            table: stand_in.name.clone(),
            keys,
        }));
    }
    Ok(all)
}
