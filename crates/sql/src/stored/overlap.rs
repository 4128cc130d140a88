//! What a statement may do while others, which have called it, are under way.
//!
//! In PostgreSQL each statement reads a snapshot, and changes its rows one by one. SQLite has no snapshots: a scan sees
//! what is written behind its back. And we work out all of an UPDATE's rows before we change any. Neither shows
//! unless two statements meet on one table, so that is watched for, and refused.

use std::{collections::BTreeMap, sync::Arc};

use catalog::{Catalog, Id};
use indexmap::IndexSet;
use values::{Result, SqlError};

use super::{
    turns::{self, Shared, Touch, Turns},
    unfetched::{SETTINGS, Watch, Watches},
};
use crate::plan::{Callee, Plan};

/// The statements that are under way. The innermost is last.
#[derive(Default)]
pub struct Overlap {
    open: Vec<Open>,
    /// In a function that is not VOLATILE, the statement whose snapshot it must see.
    pub snapshot: Option<usize>,
    /// Each watch's number with the identity of a row that it has seen changed. A handler takes back the latest.
    pub touched: IndexSet<(usize, Vec<u8>)>,
    watches: usize,
    pub unfetched: Watches,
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
    /// Those that stored code has read afresh for the WITH member at hand, and for earlier members of several rows.
    pub read_by_calls: Vec<Id>,
    pub read_ahead: Vec<Id>,
    /// Whether the next statement is the WHEN of one of its triggers, and so shares its snapshot.
    pub is_judging: bool,
    /// What those have said while the tables were as in that snapshot, by all that they were given.
    pub verdicts: BTreeMap<Vec<u8>, Result<bool>>,
    /// Those in which stored code has looked for rows to change.
    pub searched_by_calls: Vec<Id>,
    /// Whether it has yet to use what was planned for the tables that it writes.
    pub is_writing: bool,
    /// Members of its WITH run as parts of their own.
    pub has_members: bool,
    /// How many calls it has made.
    pub calls: usize,
    pub turns: Turns,
    /// It makes a loop's calls a [second time](super::unfetched), and they wrote nothing the first time.
    pub is_repeating: bool,
    /// The tables in which it must know the very rows that stored code changes, each with the number of that watch.
    pub watches: Vec<(Id, usize)>,
    /// How many calls were under way when it began. A simple expression deeper down is no part of it.
    pub depth: usize,
    pub calls_volatile: bool,
    pub settings: Vec<super::steady::Seen>,
    pub lead: super::lead::Lead,
}

impl Open {
    /// Returns the tables that had changed since the last one.
    pub fn renew_snapshot(&mut self) -> Vec<Id> {
        self.verdicts.clear();
        std::mem::take(&mut self.changed)
    }

    pub fn note_changed(&mut self, tables: Vec<Id>) {
        tables.into_iter().for_each(|table| add(&mut self.changed, table));
    }
}

/// For the statements whose calls have come to read or change a table.
fn visit(callers: &mut [Open], table: Id, changes: bool, catalog: &Catalog) -> Result<()> {
    if callers.iter_mut().all(|open| open.lead.visit(table, changes)) {
        return take_turns(callers, table, changes, catalog);
    }
    refuse(
        "using \"{}\" both in a function that chooses or makes rows, and in what is then done for each of them,",
        table,
        catalog,
        "Declare the function STABLE if it need not see the changes for earlier rows, or use a FOR loop.",
    )
}

fn take_turns(callers: &mut [Open], table: Id, changes: bool, catalog: &Catalog) -> Result<()> {
    let touch = if changes { Touch::Changes } else { Touch::Reads }(Shared::Table(table));
    if callers.iter_mut().all(|open| open.turns.touch(touch)) {
        return Ok(());
    }
    Err(turns::out_of_turn(format_args!("\"{}\"", catalog.find_id(table).map_or("", |it| it.name()))))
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

const APART: &str = "Send each write as a statement of its own, in one transaction.";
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

    /// Fails unless the table is as it was in the snapshot of the statement at this position.
    fn check_unchanged(&self, at: usize, table: Id, catalog: &Catalog) -> Result<()> {
        let is_condition = self.open[..at].last().is_some_and(|it| it.is_judging);
        if !self.open[at - usize::from(is_condition)..].iter().any(|open| open.changed.contains(&table)) {
            return Ok(());
        }
        let hint = match is_condition {
            true => "Write one row at a time, or move the test from WHEN into the trigger's function.",
            false => "Call it in a statement of its own, or declare it VOLATILE.",
        };
        refuse("a STABLE function that reads \"{}\" after its caller has changed that", table, catalog, hint)
    }

    /// Comes before the statement begins.
    pub fn check_reads(&mut self, plan: &Plan, catalog: &Catalog) -> Result<()> {
        account::spend(plan.reads.len() * self.open.len())?;
        if self.innermost().is_judging {
            plan.snapshot_reads
                .iter()
                .try_for_each(|&it| self.check_unchanged(self.open.len(), it, catalog))?;
        }
        plan.searched_by_writes().try_for_each(|table| visit(&mut self.open, table, false, catalog))?;
        for &table in &plan.reads {
            let callers = self.snapshot.unwrap_or(self.open.len());
            visit(&mut self.open[..callers], table, false, catalog)?;
            self.unfetched.visit(table, false, callers)?;
            self.snapshot.map_or(Ok(()), |at| self.check_unchanged(at, table, catalog))?;
            // What a statement has yet to change is not in its snapshot.
            let is_steady = self.snapshot.is_some() || !plan.reads_afresh;
            let shares = is_steady && self.open[..callers].last().is_some_and(|it| it.is_judging);
            let others = &mut self.open[..callers - usize::from(shares)];
            others.iter_mut().filter(|it| it.has_members).for_each(|it| add(&mut it.read_by_calls, table));
            if let Some(open) = others.iter().find(|open| open.behind.contains(&table)) {
                let hint = if open.is_writing && open.has_members { APART } else { ONE_AT_A_TIME };
                return refuse(
                    "a function that reads \"{}\" while its caller changes that",
                    table,
                    catalog,
                    hint,
                );
            }
        }
        Ok(())
    }

    /// Comes before a statement begins that `writes`, or else may give another result each time.
    pub fn check_calls(&self, writes: bool) -> Result<()> {
        if writes && self.open.iter().any(|open| open.is_repeating) {
            return Err(super::unfetched::out_of_turn());
        }
        self.open.iter().try_for_each(|open| open.turns.check_effect(writes))
    }

    /// Comes before one of a statement's several parts looks for the rows to change, which it must find in the snapshot.
    pub fn check_target(&mut self, table: Id, catalog: &Catalog) -> Result<()> {
        let changed = &self.innermost().changed_by_calls;
        let stored = catalog.tables.iter().find(|it| !changed.is_empty() && it.id == table);
        match stored.is_some_and(|it| catalog.sharing_rows(it).any(|id| changed.contains(&id))) {
            true => refuse(
                "a function that changes \"{}\" while its caller is reading that",
                table,
                catalog,
                APART,
            ),
            false => Ok(()),
        }
    }

    /// A member of the innermost statement's WITH has run. It `is_ahead` if PostgreSQL would have given its rows one by one.
    pub fn end_member(&mut self, is_ahead: bool) {
        let Open { read_by_calls, read_ahead, .. } = self.innermost();
        read_by_calls.drain(..).filter(|_| is_ahead).for_each(|table| add(read_ahead, table));
    }

    /// A later part has inserted rows, of which PostgreSQL would have shown the first to such a member's later calls.
    pub fn check_insert(&mut self, table: Id, catalog: &Catalog) -> Result<()> {
        let read = &self.innermost().read_ahead;
        let stored = catalog.tables.iter().find(|it| it.id == table);
        if stored.is_some_and(|it| catalog.sharing_rows(it).any(|id| read.contains(&id))) {
            return refuse(
                "a function that reads \"{}\" while its caller changes that",
                table,
                catalog,
                APART,
            );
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

    /// Comes before the query of a loop or a cursor. Returns the number of its watch.
    pub fn watch_query(&mut self) -> usize {
        self.watches += 1;
        self.unfetched.begin(self.watches, self.open.len());
        self.watches
    }

    /// The innermost statement's watch, if it is such a query.
    pub fn gathering(&mut self) -> Option<&mut Watch> {
        self.unfetched.gathering(self.open.len())
    }

    /// The innermost statement has come to a row that PostgreSQL would now write.
    pub fn take_turn(&mut self, table: Id, catalog: &Catalog) -> Result<()> {
        take_turns(std::slice::from_mut(self.innermost()), table, true, catalog)
    }

    /// It has made all its calls. What its AFTER triggers do comes after them in any plan.
    pub fn end_turns(&mut self) {
        self.innermost().turns = Turns::default();
    }

    /// For a draw, or for `currval`. So many calls are under way.
    pub fn use_sequence(&mut self, touch: Touch, depth: usize) -> Result<()> {
        let own = self.innermost();
        let is_own = own.depth == depth;
        if is_own {
            own.turns.begin_call(if let Touch::Draws(_) = touch { Callee::Draw } else { Callee::Currval });
        }
        let is_in_turn = self.open.iter_mut().all(|open| open.turns.touch(touch));
        if is_own {
            self.innermost().turns.end_call();
        }
        if is_in_turn { Ok(()) } else { Err(turns::out_of_turn("a sequence")) }
    }

    pub fn use_setting(&mut self, name: &str, changes: bool) -> Result<()> {
        self.unfetched.visit(SETTINGS, false, usize::MAX)?;
        for open in self.open.iter_mut().filter(|open| open.turns.is_watching()) {
            if changes {
                open.turns.check_effect(true)?;
            }
            if !open.turns.touch(if changes { Touch::Changes } else { Touch::Reads }(Shared::setting(name))) {
                return Err(turns::out_of_turn(name));
            }
        }
        Ok(())
    }

    /// For a use of a sequence, or for another effect that is not on a table.
    pub fn affect(&mut self, id: Id) -> Result<()> {
        self.gathering().into_iter().for_each(Watch::count_event);
        self.unfetched.visit(id, true, usize::MAX)
    }

    /// A row is about to be updated or deleted, which a loop may have locked.
    pub fn touch_locked(&mut self, key: impl Fn() -> u64) {
        self.touched.extend(self.unfetched.with_locks().map(|watch| (watch, key().to_le_bytes().into())));
    }

    /// Whether a row of this watch's query has been changed since that locked it.
    pub fn has_lost(&self, watch: usize, row: usize) -> bool {
        let mut keys = self.unfetched.0.get(&watch).into_iter().flat_map(|it| it.locks_of(row));
        keys.any(|key| self.touched.contains(&(watch, key.to_le_bytes().to_vec())))
    }

    /// The innermost statement has worked out a change, and will make it later.
    pub fn put_off(&mut self, table: Id) {
        add(&mut self.innermost().behind, table);
    }

    /// The innermost statement is about to change a row.
    pub fn change(&mut self, table: Id, catalog: &Catalog) -> Result<()> {
        self.unfetched.visit(table, true, usize::MAX)?;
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
