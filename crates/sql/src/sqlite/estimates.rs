//! What SQLite's planner is told in place of statistics.
//!
//! Plans are shared by all databases with one schema, so little may come from the data. Left alone,
//! SQLite takes every equality to leave ten rows, and so is as glad of an index on a status as of one
//! on a customer. We guess from the schema which columns have few values, and say so. A wrong guess
//! costs little: such an index still beats a scan, and loses only to another that the query can use.
//! ANALYZE adds the columns that the guess has missed. It does so only in large tables, so small databases stay alike.
//! It also runs by itself, as a part of a statement that builds an index, and of one write in so many rows.

use std::collections::BTreeSet;

use values::{Category, Result, Type};

use super::{Connection, failure, layout};
use crate::catalog::{Catalog, Fill, Id, Index, Table, Term, Variety};

/// What SQLite assumes of every table.
const ROWS: u32 = 1 << 20;
/// For each value of a category. SQLite takes a range with one bound to leave a quarter of the rows, and
/// one with two a sixty-fourth, and this lies between.
const CATEGORY_ROWS: u32 = ROWS / CATEGORIES;
const CATEGORIES: u32 = 32;
const CATEGORY_NAMES: [&str; 7] = ["status", "state", "kind", "type", "category", "currency", "direction"];
/// A smaller table is quickly read by any plan.
const LEAST_ROWS: u64 = 4096;

pub fn is_category(table: &Table, position: usize) -> bool {
    is_declared_category(table, position) || table.categories.iter().any(|(at, _)| *at == position)
}

/// Whether its definition alone suggests that it has few values.
pub fn is_declared_category(table: &Table, position: usize) -> bool {
    let column = &table.columns[position];
    let is_text = column.ty.category() == Category::String;
    let is_listed = table.checks.iter().map(|check| &check.condition).any(|condition| {
        condition.columns == [position] && [" IN (", "= ANY"].iter().any(|it| condition.text.contains(it))
    });
    matches!(column.ty, Type::Bool | Type::Enum(_))
        || is_listed
        || (is_text
            && matches!(&column.fill, Fill::Default(text) if text.starts_with('\'') && !text.starts_with("''")))
        || column.name.rsplit('_').next().is_some_and(|noun| CATEGORY_NAMES.contains(&noun))
}

/// Whether an index would find all rows by it. A state that all rows happen to be in is mostly asked for by another value.
pub fn is_uniform(table: &Table, position: usize) -> bool {
    let column = &table.columns[position];
    let is_state = matches!(column.ty, Type::Bool | Type::Enum(_))
        || ["status", "state"].iter().any(|noun| column.name.ends_with(noun));
    !is_state && table.categories.contains(&(position, Variety::One))
}

/// Whether a statement that has written so many rows is followed by ANALYZE. Its seed decides, so a replay does the same.
pub fn is_due(seed: u64, rows: u64) -> bool {
    xxhash_rust::xxh3::xxh3_64(&seed.to_le_bytes()) % LEAST_ROWS < rows
}

/// The tables that have an index which they had not `before`.
pub fn newly_indexed(before: &Catalog, after: &Catalog) -> Vec<Id> {
    let old =
        BTreeSet::from_iter(before.tables.iter().flat_map(|table| &table.indexes).map(|index| index.id));
    let has_new = |table: &&Table| table.indexes.iter().any(|index| !old.contains(&index.id));
    after.tables.iter().filter(has_new).map(|table| table.id).collect()
}

/// The catalog with what ANALYZE finds in these tables, unless that is nothing new.
pub fn analyze(connection: &Connection, catalog: &Catalog, tables: &[Id]) -> Result<Option<Catalog>> {
    let holds = |query: String| connection.prepare(&query)?.exists(()).map_err(failure);
    let mut revised = None;
    for table in tables.iter().flat_map(|&id| catalog.downwards(catalog.table(id))) {
        let (name, mut categories) = (layout::table(table), Vec::new());
        let whole = table.indexes.iter().filter(|index| index.method.is_built() && index.predicate.is_none());
        let first = |index: &Index| if let Term::Column(at) = index.keys[0].term { Some(at) } else { None };
        let mut firsts =
            BTreeSet::from_iter(whole.filter(|it| !it.is_unique() || it.keys.len() > 1).filter_map(first));
        if !firsts.is_empty() && !holds(format!("SELECT 1 FROM {name} LIMIT 1 OFFSET {LEAST_ROWS}"))? {
            firsts.clear();
        }
        for at in firsts {
            // It skips through the index from value to value, and so reads a few pages of any table.
            let column = layout::collate(&format!("t.{}", layout::column(table, at)), table.columns[at].ty);
            let least = |condition| {
                format!(
                    "(SELECT {column} FROM {name} t WHERE {column} {condition} ORDER BY {column} LIMIT 1)"
                )
            };
            let (first, next) = (least("NOT NULL"), least("> seen.value"));
            let has_many = holds(format!(
                "WITH RECURSIVE \"the values seen\" (count, value) AS (SELECT 1, {first} UNION ALL SELECT count + 1, {next} \
                 FROM \"the values seen\" seen WHERE value NOT NULL AND count <= {CATEGORIES}) \
                 SELECT 1 FROM \"the values seen\" WHERE count > {CATEGORIES} AND value NOT NULL"
            ))?;
            // One that is nearly always NULL finds few rows by any value.
            if !has_many
                && holds(format!(
                    "SELECT 1 FROM {name} t WHERE {column} >= {first} LIMIT 1 OFFSET {LEAST_ROWS}"
                ))?
            {
                let has_others = holds(format!("SELECT 1 FROM {name} t WHERE {column} > {first}"))?
                    || holds(format!("SELECT 1 FROM {name} t WHERE {column} IS NULL"))?;
                categories.push((at, if has_others { Variety::Few } else { Variety::One }));
            }
        }
        if categories != table.categories {
            revised.get_or_insert_with(|| catalog.clone()).table_mut(table.id).categories = categories;
        }
    }
    Ok(revised)
}

/// For a test of a category against an array. SQLite would take that to hold 25 values, and scan.
pub fn as_one_category(condition: &str) -> String {
    format!("likelihood({condition}, {})", 1.0 / f64::from(CATEGORIES))
}

/// How many of its first keys are categories.
fn leading_categories(table: &Table, index: &Index) -> usize {
    let terms = index.keys.iter().map(|key| &key.term);
    terms.take_while(|term| matches!(term, Term::Column(position) if is_category(table, *position))).count()
}

/// The rows in the index, and then those that have one value of its first key, of its first two, and
/// so on. `None` if SQLite's own guess will do.
fn estimate(table: &Table, index: &Index) -> Option<String> {
    // A partial index on one value of a category is no worse than an index that begins with the category.
    let is_rival = |other: &Index| {
        let columns = index.predicate.as_ref().map_or(&[][..], |predicate| &predicate.columns);
        leading_categories(table, other) > 0
            && matches!(other.keys[0].term, Term::Column(first) if columns.contains(&first))
    };
    let (is_narrow, categories) = (table.indexes.iter().any(is_rival), leading_categories(table, index));
    let mut rows = match &index.predicate {
        Some(_) if is_narrow => CATEGORY_ROWS / 2,
        _ if categories == 0 => return None,
        Some(_) => ROWS / 2,
        None => ROWS,
    };
    let mut text = rows.to_string();
    for key in 0..index.keys.len() {
        rows = match key {
            _ if index.is_unique() && key + 1 == index.keys.len() => 1,
            _ if key < categories
                && matches!(index.keys[key].term, Term::Column(at) if is_uniform(table, at)) =>
            {
                (rows / 2).max(10)
            }
            _ if key < categories => (rows / 2).clamp(10, CATEGORY_ROWS),
            _ => (rows - 1).clamp(5, 9),
        };
        text += &format!(" {rows}");
    }
    // Skipping from value to value would be slow if we have guessed wrong.
    Some(text + " noskipscan")
}

/// Rows of `sqlite_stat1`: a table, an index and its estimate.
fn estimates(catalog: &Catalog) -> impl Iterator<Item = [String; 3]> {
    catalog.tables.iter().flat_map(|table| {
        table.indexes.iter().filter(|index| index.method.is_built()).filter_map(move |index| {
            let estimate = estimate(table, index)?;
            let name = layout::table(table);
            let is_table = !table.is_heap && table.primary_key().is_some_and(|key| key.id == index.id);
            let index = if is_table { name.clone() } else { layout::index(index.id) };
            Some([name.replace('"', ""), index.replace('"', ""), estimate])
        })
    })
}

/// Follows a change of the catalog. A database that never needs estimates has no table for them.
pub fn revise(connection: &Connection, before: &Catalog, after: &Catalog) -> Result<()> {
    if estimates(before).chain(estimates(after)).next().is_none() {
        return Ok(());
    }
    if !connection
        .prepare("SELECT 1 FROM sqlite_schema WHERE name = 'sqlite_stat1'")?
        .exists(())
        .map_err(failure)?
    {
        // `sqlite_stat4` is created with it.
        connection.offer_root()?;
        connection.offer_root()?;
    }
    // Analysing `sqlite_schema` reads no table. It creates `sqlite_stat1`, and loads what is in it.
    connection.execute_once("ANALYZE sqlite_schema; DELETE FROM sqlite_stat1")?;
    estimates(after)
        .try_for_each(|row| connection.execute("INSERT INTO sqlite_stat1 VALUES (?, ?, ?)", row))?;
    connection.execute_once("ANALYZE sqlite_schema")
}
