//! What the two [replays](super::replay) of a transaction find out, for each other and for whoever has its snapshot.

use std::collections::{BTreeMap, BTreeSet};

use pages::Image;
use rusqlite::{OptionalExtension, params_from_iter, types::Value};
use values::Result;

use super::{Target, hash, replay::hash_of};
use crate::{
    Engine, RunOptions, Stop,
    catalog::{Catalog, Id, Relation},
    sqlite::{Connection, cell, failure, layout},
};

#[derive(Default)]
pub struct Findings {
    /// The searches that took no more with every free row on offer, by their statement's seed and their name.
    pub(super) satisfied: BTreeSet<(u64, u32)>,
    /// A search has passed over these, which it may only if others have written them since it first ran.
    pub doubtful: BTreeMap<Target, RowName>,
}

pub struct RowName {
    pub(crate) table: Id,
    pub(crate) key: Vec<Value>,
}

impl RowName {
    /// A hash of all its columns, if it exists.
    pub(crate) fn contents(&self, connection: &Connection, catalog: &Catalog) -> Result<Option<u64>> {
        let Some(Relation::Table(named)) = catalog.find_id(self.table) else { return Ok(None) };
        for table in catalog.downwards(named).into_iter().filter(|it| !it.is_partitioned()) {
            account::spend(crate::sqlite::context::STEPS_PER_ROW)?;
            let tests = Vec::from_iter(
                layout::locator(named).into_iter().map(|at| layout::column(table, at) + " = ?"),
            );
            let query = format!("SELECT * FROM {} WHERE {}", layout::table(table), tests.join(" AND "));
            let columns = |row: &rusqlite::Row| {
                let column = |at| Ok(hash(0, [cell(row.get_ref_unwrap(at))?].into_iter()));
                Ok((0..row.as_ref().column_count()).map(column).collect::<Result<Vec<_>>>())
            };
            let key = params_from_iter(self.key.iter().take(tests.len()));
            if let Some(found) =
                connection.prepare(&query)?.query_row(key, columns).optional().map_err(failure)?
            {
                return Ok(Some(hash_of(&found?)));
            }
        }
        Ok(None)
    }
}

impl Engine {
    /// Whether each of these rows differs between the two images.
    pub fn have_all_changed(
        &self,
        rows: &[&RowName],
        [old, new]: [&Image; 2],
        options: &RunOptions,
    ) -> Result<bool, Stop> {
        let read = |image| {
            let read = self.with_worker(options, |worker| {
                worker.transact(image, options, |open| open.contents_of(rows))
            });
            read.map(|read| read.ok().map(|(contents, _)| contents))
        };
        let old = match read(old) {
            // Our caller fetches pages only for the new image. A thread waits for its own.
            Err(Stop::Miss(_)) if options.budget.is_some() => return Err(Stop::OverBudget),
            Err(Stop::Miss(_) | Stop::Unreadable(_)) => None,
            old => old?,
        };
        Ok(old.zip(read(new)?).is_some_and(|(old, new)| old.iter().zip(&new).all(|(old, new)| old != new)))
    }
}
