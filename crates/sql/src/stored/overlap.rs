//! What a statement may do while others, which have called it, are under way.
//!
//! In PostgreSQL each statement reads a snapshot, and changes its rows one by one. SQLite has no snapshots: a scan sees
//! what is written behind its back. And we work out all of an UPDATE's rows before we change any. Neither shows
//! unless two statements meet on one table, so that is watched for, and refused.

use std::sync::Arc;

use catalog::{Catalog, Id};
use indexmap::IndexSet;
use values::{Result, SqlError};

/// The statements that are under way. The innermost is last.
#[derive(Default)]
pub struct Overlap {
    open: Vec<Open>,
    /// In a function that is not VOLATILE, the statement whose snapshot it must see.
    pub snapshot: Option<usize>,
    /// Each watch's number with the identity of a row that it has seen changed. A handler takes back the latest.
    pub touched: IndexSet<(usize, Vec<u8>)>,
    watches: usize,
}

#[derive(Default)]
pub struct Open {
    /// The tables that it may yet read.
    pub reading: Arc<[Id]>,
    /// Those whose rows PostgreSQL would have changed by now, and we have not.
    pub behind: Vec<Id>,
    /// Those that it is working out changes to, from rows that must stay as it has read them.
    pub targets: Vec<Id>,
    /// Those that have changed since it began, and those that stored code has.
    pub changed: Vec<Id>,
    pub changed_by_calls: Vec<Id>,
    /// Those in which stored code has looked for rows to change.
    pub searched_by_calls: Vec<Id>,
    /// Whether it has yet to use what was planned for the tables that it writes.
    pub is_writing: bool,
    /// How many calls it has made, and how many PostgreSQL is sure to make too, unless all.
    pub calls: usize,
    pub sure_calls: Option<usize>,
    /// The tables in which it must know the very rows that stored code changes, each with the number of that watch.
    pub watches: Vec<(Id, usize)>,
    /// How many calls were under way when it began. A simple expression deeper down is no part of it.
    pub depth: usize,
    pub calls_volatile: bool,
    pub settings: Vec<super::steady::Seen>,
    pub lead: super::lead::Lead,
}

/// For the statements whose calls have come to read or change a table.
fn visit(callers: &mut [Open], table: Id, changes: bool, catalog: &Catalog) -> Result<()> {
    if callers.iter_mut().all(|open| open.lead.visit(table, changes, open.calls)) {
        return Ok(());
    }
    refuse(
        "using \"{}\" both in a function that chooses or makes rows, and in what is then done for each of them,",
        table,
        catalog,
        "Declare the function STABLE if it need not see the changes for earlier rows, or use a FOR loop.",
    )
}

fn add(tables: &mut Vec<Id>, table: Id) {
    if !tables.contains(&table) {
        tables.push(table);
    }
}

fn refuse(what: &str, table: Id, catalog: &Catalog, hint: &str) -> Result<()> {
    let name = catalog.find_id(table).map_or("", |table| table.name());
    Err(SqlError::unsupported(what.replace("{}", name), hint))
}

pub const ONE_AT_A_TIME: &str = "Call it from a FOR loop, or in the select list of the outermost query.";

impl Overlap {
    pub fn begin(&mut self, open: Open) {
        self.open.push(open);
    }

    pub fn end(&mut self) {
        let inner = self.open.pop().expect("a statement has begun");
        for table in inner.changed {
            add(&mut self.innermost().changed, table);
            add(&mut self.innermost().changed_by_calls, table);
        }
    }

    pub fn innermost(&mut self) -> &mut Open {
        self.open.last_mut().expect("the client's statement is under way")
    }

    /// The statement that has called the function at hand, if that is not VOLATILE.
    pub fn stable_caller(&mut self) -> Option<&mut Open> {
        self.open.get_mut(self.snapshot?)
    }

    /// For a call. Returns the snapshot to go back to.
    pub fn enter(&mut self, is_volatile: bool) -> Option<usize> {
        let own = (!is_volatile).then(|| self.snapshot.unwrap_or(self.open.len() - 1));
        std::mem::replace(&mut self.snapshot, own)
    }

    /// Comes before the statement that reads them begins.
    pub fn check_reads(&mut self, tables: &[Id], catalog: &Catalog) -> Result<()> {
        account::spend(tables.len() * self.open.len())?;
        for &table in tables {
            let callers = self.snapshot.unwrap_or(self.open.len());
            visit(&mut self.open[..callers], table, false, catalog)?;
            match self.snapshot {
                Some(at) if self.open[at..].iter().any(|open| open.changed.contains(&table)) => {
                    let what = "a STABLE function that reads \"{}\" after its caller has changed that";
                    return refuse(
                        what,
                        table,
                        catalog,
                        "Call it in a statement of its own, or declare it VOLATILE.",
                    );
                }
                at if self.open[..at.unwrap_or(self.open.len())]
                    .iter()
                    .any(|open| open.behind.contains(&table)) =>
                {
                    return refuse(
                        "a function that reads \"{}\" while its caller changes that",
                        table,
                        catalog,
                        ONE_AT_A_TIME,
                    );
                }
                _ => {}
            }
        }
        Ok(())
    }

    /// Comes before a statement that writes begins.
    pub fn check_calls(&self) -> Result<()> {
        if self.open.iter().any(|open| open.sure_calls.is_some_and(|sure| open.calls > sure)) {
            return Err(SqlError::unsupported(
                "a function that writes, beside ALL or ANY or in a WITH query that is read only in part,",
                "Put the LIMIT inside the WITH query, or call the function in a statement of its own.",
            ));
        }
        Ok(())
    }

    /// The innermost statement looks for rows to update or delete.
    pub fn search(&mut self, table: Id) {
        self.open
            .iter_mut()
            .rev()
            .skip(1)
            .filter(|open| !open.watches.is_empty())
            .for_each(|open| add(&mut open.searched_by_calls, table));
    }

    /// From now on, the innermost statement hears of the rows of this table that others change.
    pub fn watch(&mut self, table: Id) {
        self.watches += 1;
        let (number, watches) = (self.watches, &mut self.innermost().watches);
        watches.retain(|watch| watch.0 != table);
        watches.push((table, number));
    }

    /// The innermost statement has changed or made a row.
    pub fn touch(&mut self, table: Id, identity: impl Fn() -> Vec<u8>) {
        let watches = self.open.iter().rev().skip(1).flat_map(|open| &open.watches);
        self.touched.extend(watches.filter(|watch| watch.0 == table).map(|watch| (watch.1, identity())));
    }

    pub fn is_touched(&self, table: Id, identity: impl Fn() -> Vec<u8>) -> bool {
        let mut watches = self.open.last().into_iter().flat_map(|open| &open.watches);
        !self.touched.is_empty()
            && watches.any(|watch| watch.0 == table && self.touched.contains(&(watch.1, identity())))
    }

    /// The innermost statement has worked out a change, and will make it later.
    pub fn put_off(&mut self, table: Id) {
        add(&mut self.innermost().behind, table);
    }

    /// The innermost statement is about to change a row.
    pub fn change(&mut self, table: Id, catalog: &Catalog) -> Result<()> {
        let (own, outer) = self.open.split_last_mut().expect("a statement is under way");
        account::spend(outer.len())?;
        own.behind.retain(|other| *other != table);
        add(&mut own.changed, table);
        visit(outer, table, true, catalog)?;
        if outer
            .iter()
            .any(|open| [&open.reading[..], &open.behind, &open.targets].iter().any(|it| it.contains(&table)))
        {
            return refuse(
                "a function that changes \"{}\" while its caller is reading that",
                table,
                catalog,
                ONE_AT_A_TIME,
            );
        }
        Ok(())
    }

    /// Whether no plan that is under way has any more use for a table.
    pub fn is_clear(&self) -> bool {
        self.open.iter().all(|open| open.reading.is_empty() && !open.is_writing)
    }
}
