//! A large COPY into a table that is all but empty, which writes each page once.
//!
//! Such a run [spills](pages::Spill), so every return to a page would upload it again. Its rows therefore go in by the
//! order in which they will lie, and under a second name for the table, which has no indexes. Those are built last, by sorting.
//! It is all one statement, so nobody sees the table in between.

use std::{collections::VecDeque, ops::ControlFlow};

use pages::Text;
use rusqlite::functions::Context as Call;
use values::{Result, SqlError, SqlState, Type, Value};

use super::{Inputs, Row, copy::CopiedRows, table::Changer};
use crate::{
    bind::{Binder, Place, STORED, Typed, finish},
    catalog::{Index, Table},
    plan::{Plan, Write, Writer},
    schema::Schema,
    sqlite::{Bound, Connection, failure, giving_new_values, layout, names},
    staging::Batches,
};

/// Its indexes are built anew, so a table with more is loaded in the usual way.
const MOST_OLD_ROWS: u32 = 1000;
/// If so many rows come in the order of their keys, the rest are taken to.
const SAMPLE_ROWS: usize = 32;

/// Whether nothing would use the table's indexes while it is loaded, and they hold little.
pub fn may_build_indexes_last(
    connection: &Connection,
    schema: &Schema,
    plan: &Plan,
    Write { table, streams, .. }: &Write,
) -> Result<bool> {
    let name = layout::table(schema.catalog.table(table.id));
    let may_call_code = schema.has_stored_code
        && (plan.call_sites > 0 || !table.checks.is_empty() || !table.generated.is_empty());
    if !streams
        || may_call_code
        || table.triggered.is_some()
        || table.uniques.iter().any(|unique| unique.is_probed)
        || table.parents.iter().any(|link| link.key.parent == table.id)
    {
        return Ok(false);
    }
    // An index that is being built concurrently watches the table with SQLite's triggers.
    let objections = format!(
        "SELECT 1 FROM (SELECT 1 FROM {name} LIMIT 1 OFFSET {MOST_OLD_ROWS}) \
         UNION ALL SELECT 1 FROM sqlite_schema WHERE type = 'trigger' AND tbl_name = ?"
    );
    Ok(!connection.prepare(&objections)?.exists([name.trim_matches('"')]).map_err(failure)?)
}

impl Changer<'_> {
    /// Hands `insert` each of `count` rows, with its number in the file.
    pub(super) fn load(
        &mut self,
        table: &Writer,
        mut rows: CopiedRows,
        count: u64,
        mut insert: impl FnMut(&mut Self, u64, Row) -> Result<()>,
    ) -> Result<()> {
        let (runner, definition) = (self.runner, self.schema.catalog.table(table.id));
        let name = layout::table(definition);
        runner.connection.give_second_name(&name, layout::BARE_TABLE)?;
        self.bare_insert = Some(Text::new(&table.insert.replacen(&name, layout::BARE_TABLE, 1)));

        let sample = std::iter::from_fn(|| rows.next().transpose()).take(SAMPLE_ROWS);
        let mut sample = sample.collect::<Result<VecDeque<_>>>()?;
        let is_in_order = layout::clustering_key(definition).is_none()
            || sample.iter().is_sorted_by(|one, next| {
                let mut orders = table.locator.iter().map(|&at| table.types[at].compare(&one[at], &next[at]));
                orders.find(|order| order.is_ne()).is_none_or(|order| order.is_lt())
            });
        let mut next = || sample.pop_front().map_or_else(|| rows.next(), |row| Ok(Some(row)));
        if !is_in_order {
            let mut row = Row::new();
            let mut cell = |call: &Call| match call.get_raw(0).as_i64() {
                Ok(at) => Ok(Bound(table.types[at as usize], row[at as usize].copy()?)),
                Err(_) => {
                    row = next()?.ok_or_else(Batches::lost)?;
                    Ok(Bound(Type::Bool, Value::Bool(true)))
                }
            };
            let (query, types) = (sorted(table, count), [&table.types[..], &[Type::Int8]].concat());
            giving_new_values(&mut cell, || {
                runner.each(&finish(&query), Inputs::default(), &types, |row| {
                    let number = row.pop().expect("its number is last").int() as u64;
                    insert(self, number, std::mem::take(row)).map(ControlFlow::Continue)
                })
            })?;
        }
        for number in 1.. {
            let Some(row) = next()? else { break };
            insert(self, number, row)?;
        }

        self.bare_insert = None;
        definition.indexes.iter().try_for_each(|index| self.rebuild(table, definition, index, &mut rows))
    }

    fn rebuild(
        &self,
        table: &Writer,
        definition: &Table,
        index: &Index,
        rows: &mut CopiedRows,
    ) -> Result<()> {
        let (connection, name) = (self.runner.connection, layout::index(index.id));
        if !connection.has_object(&name)? {
            return Ok(());
        }
        match connection.execute_once(&format!("REINDEX {name}")) {
            Err(error) if error.state == SqlState::UNIQUE_VIOLATION => {
                Err(self.repeated_key(table, definition, index, rows)?.unwrap_or(error))
            }
            built => built,
        }
    }

    /// The error for one of the keys that several rows have.
    fn repeated_key(
        &self,
        table: &Writer,
        definition: &Table,
        index: &Index,
        rows: &mut CopiedRows,
    ) -> Result<Option<SqlError>> {
        let mut binder = Binder::for_definition(&self.schema.catalog, true);
        let mut spell = |place| {
            let keys = binder.index_keys(definition, index, place)?;
            Ok::<_, SqlError>((
                Vec::from_iter(keys.iter().map(Typed::collated)),
                binder.index_filter(definition, index, place)?,
            ))
        };
        let (keys, filter) = spell(STORED)?;
        let query = format!(
            "SELECT count(*), * FROM {} t NOT INDEXED{filter} GROUP BY ifnull({}, NULL) HAVING count(*) > 1 AND {} NOT NULL",
            layout::BARE_TABLE,
            // SQLite would take a lone number for the position of a column.
            keys.join(", NULL), ifnull("),
            keys.join(" NOT NULL AND "),
        );
        let types = [&[Type::Int8], &table.types[..table.width]].concat();
        let found = self.runner.first(&finish(&query), Inputs::default(), &types)?;
        let unique = table.uniques.iter().find(|unique| unique.index == index.id);
        let Some((mut pair, unique)) = found.zip(unique) else { return Ok(None) };
        let holders = pair.remove(0).int();
        let error = self.clash(unique, &pair)?;
        if !(0..table.width).all(|at| rows.has_column(at) || !index.mentions(at)) {
            return Ok(error);
        }

        // The line to blame is the second with that key, or the first if the table had it already.
        let ((repeated, _), (own, filter)) = (spell(Place::Input(0))?, spell(Place::Input(table.width))?);
        let has_key = finish(&format!("SELECT ({}) = ({}){filter}", own.join(", "), repeated.join(", ")));
        let (mut numbers, mut count) = (Vec::new(), 0);
        rows.rewind();
        while let Some(row) = rows.next()? {
            pair.splice(table.width.., row);
            let answer = self.runner.first(&has_key, Inputs::of(&pair), &[Type::Bool])?;
            if answer.is_some_and(|answer| answer == [Value::Bool(true)]) {
                numbers.extend((count < 2).then_some(rows.count));
                count += 1;
            }
        }
        Ok(match numbers.get(usize::from(count == holders)) {
            Some(&number) => error.map(|error| rows.file.blame(error, number, None)),
            None => error,
        })
    }
}

/// Asks for each row and then for its cells, and gives them all in the order of their keys, with their numbers.
fn sorted(table: &Writer, count: u64) -> String {
    let ask = names::NEW_VALUE;
    let cells = String::from_iter((0..table.types.len()).map(|at| format!("{ask}({at}), ")));
    let key = |&at: &usize| layout::collate(&(at + 1).to_string(), table.types[at]) + ", ";
    let keys = String::from_iter(table.locator.iter().map(key));
    format!(
        "SELECT {cells}value FROM generate_series(1, {count}) WHERE {ask}(NULL, value) ORDER BY {keys}value"
    )
}
