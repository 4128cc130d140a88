//! Which tables keep their rows apart from their primary key.
//!
//! Unless its key is one integer, a clustered table has whole rows in its interior pages. With rows of 600 bytes, that is
//! seven levels where three would do, and a fifth of the table must be in memory before a lookup costs only one read.
//! So a table whose rows may be wide is a *heap*: they lie in the order in which they came, and the key is a unique index.
//!
//! The choice is made when a table is created or copied, and is kept in the catalog. It follows from the definition and
//! not from the rows, so that databases with one schema go on sharing their plans. See `journal/wide-tables-are-heaps.md`.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use values::{Category, Type};

use super::estimates;
use crate::catalog::{Index, Table};

const SINCE_FORMAT: u8 = 14;
/// Guesses at the bytes of a value: a number, a label or a key; a text of any length; a document or an array.
const SHORT_BYTES: usize = 16;
const TEXT_BYTES: usize = 128;
const DOCUMENT_BYTES: usize = 256;
/// Up to here a page has 30 rows, so four levels hold a million.
const MOST_CLUSTERED_BYTES: usize = 128;
/// A key that ends in a number, such as (invoice, line), keeps together rows that are read together. That is worth a level.
const MOST_GROUPED_BYTES: usize = 256;

static ALWAYS: AtomicBool = AtomicBool::new(false);

/// Makes a heap of every table with a key that this process creates, so that any test can be run over that layout.
pub fn make_every_table_a_heap() {
    ALWAYS.store(true, Relaxed);
}

/// Whether the table is to be a heap, if it is stored anew now.
pub fn suits(table: &Table) -> bool {
    let Some(key) = table.primary_key().and_then(Index::columns) else { return false };
    if table.is_partitioned() || pages::active_format() < SINCE_FORMAT {
        return false;
    } else if ALWAYS.load(Relaxed) {
        return true;
    }
    let is_integer = |&at: &usize| table.columns[at].ty.is_stored_as_integer();
    let row_bytes: usize = table.live_columns().map(|(at, _)| likely_bytes(table, &key, at)).sum();
    if key.iter().all(is_integer) {
        false
    } else if key.last().is_some_and(is_integer) {
        row_bytes > MOST_GROUPED_BYTES
    } else {
        row_bytes > MOST_CLUSTERED_BYTES
    }
}

fn likely_bytes(table: &Table, key: &[usize], position: usize) -> usize {
    let column = &table.columns[position];
    match column.ty.category() {
        _ if let Ok(fixed) = usize::try_from(column.ty.length()) => fixed,
        _ if key.contains(&position) => SHORT_BYTES,
        Category::String if estimates::is_declared_category(table, position) => SHORT_BYTES,
        Category::String => match (column.ty, column.typmod.length()) {
            (Type::Varchar | Type::Bpchar, most @ 1..) => most.min(TEXT_BYTES),
            _ => TEXT_BYTES,
        },
        Category::Array | Category::Composite | Category::User => DOCUMENT_BYTES,
        _ => SHORT_BYTES,
    }
}
