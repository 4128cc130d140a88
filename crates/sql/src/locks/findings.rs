//! What the [replays](super::replay) of a transaction find out, for each other and for whoever has its snapshot.

use std::collections::{BTreeMap, BTreeSet};

use pages::Image;
use rusqlite::{OptionalExtension, params_from_iter, types::Value};
use values::Result;

use super::{Target, hash, replay::hash_of};
use crate::{
    Engine, RunOptions, Stop,
    catalog::{Catalog, Id, Relation, Table},
    schema_fingerprint,
    sqlite::{Connection, cell, failure, layout},
};

#[derive(Default)]
pub struct Findings {
    /// The searches that took no more with every free row on offer, by their statement's seed and their name.
    pub(super) satisfied: BTreeSet<(u64, u32)>,
    /// A search has passed over these, which it may only if others have written them since it first ran.
    pub doubtful: BTreeMap<Target, RowName>,
    /// The others that have been passed over. An advisory key has no name, and nor do rows beyond the first thousand.
    pub(super) passed: BTreeMap<Target, Option<RowName>>,
    /// The [witnesses](super::trace::Witness) that the first run did not have, with their statements' seeds.
    pub(super) novel: BTreeSet<(u64, u64)>,
    /// Those of them that stand only if the passed rows have nothing to do with them.
    pub(super) unexplained: BTreeSet<(u64, u64)>,
}

impl Findings {
    pub(super) fn pass(&mut self, target: Target, row: Option<&dyn Fn() -> RowName>) {
        const MOST_NAMED: usize = 1000;
        let count = self.passed.len();
        if count <= MOST_NAMED {
            self.passed.entry(target).or_insert_with(|| row.filter(|_| count < MOST_NAMED).map(|row| row()));
        }
    }

    /// Whether the replay has written something else than the first run, from a table in which it has passed over rows.
    pub fn needs_explaining(&self) -> bool {
        !self.unexplained.is_empty()
    }

    /// `control` is of a replay [without those rows](Engine::without_passed_rows).
    pub fn is_explained_by(&self, control: &Self) -> bool {
        control.passed.is_empty() && control.doubtful.is_empty() && self.unexplained.is_subset(&control.novel)
    }
}

pub struct RowName {
    pub(crate) table: Id,
    pub(crate) key: Vec<Value>,
}

/// Raw SQL, with its arguments.
pub(crate) type Order = (String, Vec<Value>);

impl RowName {
    /// Each table that may hold it, with the end of a statement that finds it there.
    fn places<'c>(&self, catalog: &'c Catalog) -> Vec<(&'c Table, Order)> {
        let Some(Relation::Table(named)) = catalog.find_id(self.table) else { return Vec::new() };
        let place = |table: &'c Table| {
            let tests = Vec::from_iter(
                layout::locator(named).into_iter().map(|at| layout::column(table, at) + " = ?"),
            );
            let key = self.key.iter().take(tests.len()).cloned().collect();
            (table, (format!("FROM {} WHERE {}", layout::table(table), tests.join(" AND ")), key))
        };
        catalog.downwards(named).into_iter().filter(|it| !it.is_partitioned()).map(place).collect()
    }

    /// What would make it as it is here, in another version of the database.
    pub(crate) fn restoration(&self, connection: &Connection, catalog: &Catalog) -> Result<Vec<Order>> {
        let mut orders = Vec::new();
        for (table, (from, key)) in self.places(catalog) {
            account::spend(crate::sqlite::context::STEPS_PER_ROW)?;
            let count = layout::row_types(table).len();
            let columns = Vec::from_iter((0..count).map(|at| layout::column(table, at))).join(", ");
            let mut query = connection.prepare(&format!("SELECT {columns} {from}"))?;
            let found =
                query.query_row(params_from_iter(&key), |row| (0..count).map(|at| row.get(at)).collect());
            let insert = format!(
                "INSERT INTO {} ({columns}) VALUES ({})",
                layout::table(table),
                vec!["?"; count].join(", ")
            );
            orders.push((format!("DELETE {from}"), key));
            orders.extend(found.optional().map_err(failure)?.map(|values| (insert, values)));
        }
        Ok(orders)
    }

    /// A hash of all its columns, if it exists.
    pub(crate) fn contents(&self, connection: &Connection, catalog: &Catalog) -> Result<Option<u64>> {
        for (_, (from, key)) in self.places(catalog) {
            account::spend(crate::sqlite::context::STEPS_PER_ROW)?;
            let (query, key) = (format!("SELECT * {from}"), params_from_iter(key));
            let columns = |row: &rusqlite::Row| {
                let column = |at| Ok(hash(0, [cell(row.get_ref_unwrap(at))?].into_iter()));
                Ok((0..row.as_ref().column_count()).map(column).collect::<Result<Vec<_>>>())
            };
            if let Some(found) =
                connection.prepare(&query)?.query_row(key, columns).optional().map_err(failure)?
            {
                return Ok(Some(hash_of(&found?)));
            }
        }
        Ok(None)
    }
}

/// Reads one row.
pub(crate) type Look<T> = fn(&RowName, &Connection, &Catalog) -> Result<T>;

/// Our caller fetches pages only for the new image. A thread waits for its own.
fn of_old_image<T>(read: Result<Option<T>, Stop>, options: &RunOptions) -> Result<Option<T>, Stop> {
    match read {
        Err(Stop::Miss(_)) if options.budget.is_some() => Err(Stop::OverBudget),
        Err(Stop::Miss(_) | Stop::Unreadable(_)) => Ok(None),
        read => read,
    }
}

impl Engine {
    fn look_at<T>(
        &self,
        rows: &[&RowName],
        look: Look<T>,
        image: &Image,
        options: &RunOptions,
    ) -> Result<Option<Vec<T>>, Stop> {
        let read = self
            .with_worker(options, |worker| worker.transact(image, options, |open| open.look_at(rows, look)));
        Ok(read?.ok().map(|(found, _)| found))
    }

    /// Whether each of these rows differs between the two images.
    pub fn have_all_changed(
        &self,
        rows: &[&RowName],
        [old, new]: [&Image; 2],
        options: &RunOptions,
    ) -> Result<bool, Stop> {
        let read = |image| self.look_at(rows, RowName::contents, image, options);
        let old = of_old_image(read(old), options)?;
        Ok(old.zip(read(new)?).is_some_and(|(old, new)| old.iter().zip(&new).all(|(old, new)| old != new)))
    }

    /// The new image as it would be if nobody had written the rows that a replay has passed over. It is only to be run on.
    pub fn without_passed_rows(
        &self,
        findings: &Findings,
        [old, new]: [&Image; 2],
        options: &RunOptions,
    ) -> Result<Option<Image>, Stop> {
        let rows: Option<Vec<_>> = findings.passed.values().map(Option::as_ref).collect();
        let Some(rows) = rows.filter(|_| schema_fingerprint(old) == schema_fingerprint(new)) else {
            return Ok(None);
        };
        let Some(orders) = of_old_image(self.look_at(&rows, RowName::restoration, old, options), options)?
        else {
            return Ok(None);
        };
        let restored = self.with_worker(options, |worker| {
            worker.transact(new, options, |open| open.carry_out(&orders.concat()))
        });
        Ok(restored?.ok().map(|((), image)| image))
    }
}
