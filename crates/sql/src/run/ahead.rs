//! Fetching together the pages that a long INSERT or COPY is about to need.
//!
//! Rows with scattered keys each need another leaf of an index. If those have left the caches, one row at a time
//! means one round trip for each. So once a run has had to wait a few times, it holds its rows back, looks up where
//! they will all go, and fetches what is lacking there at once. The rows are then inserted as usual, and in order.

use std::cell::RefCell;

use values::{Result, Value};

use super::{Inputs, Row, table::Changer};
use crate::{
    bind::{Place, STORED, finish},
    catalog::{Index, IndexKind, Table},
    plan::{Direct, Scalar, Sql, Write, Writer},
    sqlite::{failure, layout},
};

/// A run that has waited for pages this often is likely to go on doing so.
const PATIENT_WAITS: u32 = 4;
/// A full leaf and its neighbours, and some to spare.
const PAGES_PER_ROW: usize = 4;
const LEAST_ROWS: usize = 64;
const MOST_BYTES: usize = 3 << 20;

/// The rows that have been worked out, and not yet inserted.
pub(super) struct Backlog<Insert> {
    rows: Vec<Row>,
    bytes: usize,
    inserted: u64,
    insert: Insert,
}

impl<'a, Insert: FnMut(&mut Changer<'a>, u64, Row) -> Result<()>> Backlog<Insert> {
    /// Gives `insert` each row that `produce` adds, with its number.
    pub fn run(
        changer: &mut Changer<'a>,
        write: &Write,
        insert: Insert,
        produce: impl FnOnce(&mut dyn FnMut(Row) -> Result<()>) -> Result<()>,
    ) -> Result<()> {
        let mut this = Self { rows: Vec::new(), bytes: 0, inserted: 0, insert };
        let file = &changer.runner.connection.file;
        let produced = produce(&mut |row| {
            if file.waits() < PATIENT_WAITS || changer.calls_code || !write.may_lag() {
                this.inserted += 1;
                return (this.insert)(changer, this.inserted, row);
            }
            this.bytes += row.iter().map(Value::size).sum::<usize>();
            this.rows.push(row);
            let is_full = this.rows.len() >= LEAST_ROWS.max(file.read_ahead_allowance() / PAGES_PER_ROW)
                || this.bytes >= MOST_BYTES;
            if is_full { this.catch_up(changer, &write.table) } else { Ok(()) }
        });
        // The error of an earlier row comes first.
        if this.rows.is_empty() { produced } else { this.catch_up(changer, &write.table).and(produced) }
    }

    #[cold]
    fn catch_up(&mut self, changer: &mut Changer<'a>, table: &Writer) -> Result<()> {
        let (runner, definition) = (changer.runner, changer.schema.catalog.table(table.id));
        let later_error = runner.connection.context().error.take();
        let plain = Vec::from_iter(definition.indexes.iter().filter_map(|index| place_in(definition, index)));
        let uniques = table.uniques.iter().map(|unique| &unique.probe);
        let lookups = uniques.chain(table.parents.iter().map(|link| &link.parent_exists)).chain(&plain);
        let mut left =
            Vec::from_iter(lookups.flat_map(|lookup| (0..self.rows.len()).map(move |row| (lookup, row))));
        let rows = RefCell::new(std::mem::take(&mut self.rows));
        self.bytes = 0;
        // Nothing is learnt from these, not even their errors, which the rows will meet again in their turn.
        let look_up = || {
            left.retain(|&(lookup, row)| runner.first(lookup, Inputs::of(&rows.borrow()[row]), &[]).is_err())
        };
        let insert = || {
            runner.connection.context().error = None;
            rows.take().into_iter().try_for_each(|row| {
                self.inserted += 1;
                (self.insert)(changer, self.inserted, row)
            })
        };
        runner.connection.file.fetch_for(look_up, insert).map_err(failure)??;
        runner.connection.context().error = later_error;
        Ok(())
    }
}

impl Write {
    /// Whether nothing could tell that later rows have been worked out before an earlier one is stored.
    fn may_lag(&self) -> bool {
        let is_column = |output: &Scalar| matches!(output, Scalar::Direct(Direct::Slot(_)));
        self.streams
            && self.table.triggered.is_none()
            && self.returning.iter().flatten().all(is_column)
            && self.on_conflict().is_none_or(|clause| clause.update.is_none())
    }
}

/// Reads the leaf of an ordinary index where the row at hand belongs.
fn place_in(table: &Table, index: &Index) -> Option<Sql> {
    let is_ordinary = index.kind == IndexKind::Plain && index.method.is_built() && index.predicate.is_none();
    let mut columns = index.columns().filter(|_| is_ordinary)?;
    let key = layout::clustering_key(table).and_then(Index::columns);
    let order = if key.is_none() { "ORDER BY rowid DESC" } else { "" };
    columns.extend(key.into_iter().flatten());
    let same =
        |at| format!("{} IS {}", STORED.value(table, at).collated(), Place::Input(0).value(table, at).sql);
    let (name, same) = (layout::table(table), Vec::from_iter(columns.into_iter().map(same)).join(" AND "));
    Some(finish(&format!(
        "SELECT 1 FROM {name} t INDEXED BY {} WHERE {same} {order}",
        layout::index(index.id)
    )))
}
