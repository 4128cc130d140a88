//! FOR UPDATE, FOR SHARE and LOCK TABLE. A query that locks is read through another, which [notes](crate::locks) each row
//! that has passed its order and limit. A view or a subquery in its FROM inherits its clauses, and hands the keys of its own
//! tables up as hidden outputs.

use sqlparser::ast::{self, NonBlock, SetExpr};
use values::{Result, Type};

use super::{
    Binder, Field, Typed,
    clauses::{Clauses, RowLock, Strength},
    join, joins,
    partitions::PARTITION_ID,
    query::Query,
    scope::Place,
    volatile::FENCE,
};
use crate::{
    catalog::{Id, Table},
    define::tree::Upkeep,
    locks::{IfLocked, Mode, Wanted},
    sqlite::{layout, names},
};

/// Within what SQLite lets a function take.
const MOST_COLUMNS: usize = 120;

/// An entry of FROM whose rows are locked.
pub struct Locked {
    pub table: Id,
    pub key: Vec<Typed>,
    /// If the key does not name its lock: the table that does, and the row's key there.
    in_partition: Vec<Typed>,
    /// It follows the key, and is usually NULL.
    contents: Typed,
    strength: Strength,
    if_locked: IfLocked,
}

impl Locked {
    fn call(&self, function: &str, contents: Option<&Typed>) -> String {
        let (table, key) = match self.in_partition.split_first() {
            Some((table, key)) => (table.sql.clone(), key),
            None => (self.table.to_string(), &self.key[..]),
        };
        let key = join(key.iter().chain(contents).map(|value| &value.sql), ", ");
        format!("{function}({table}, {}, {}, {key})", self.strength as u8, self.if_locked as u8)
    }

    pub fn skip(&self) -> Option<String> {
        (self.if_locked == IfLocked::Skip).then(|| self.call(names::SKIPS, None))
    }
}

/// Adds their keys to a query's outputs, before that is read through another.
pub fn show_keys(locked: &[Locked], outputs: &mut Vec<Field>) {
    let values = locked.iter().flat_map(|it| it.key.iter().chain(&it.in_partition).chain([&it.contents]));
    outputs.extend(values.map(|value| Field::new("", value.clone())));
}

/// Takes them away again, as that other sees them.
pub fn hide_keys(locked: &mut [Locked], outputs: &mut Vec<Field>) {
    for value in locked
        .iter_mut()
        .flat_map(|it| it.key.iter_mut().chain(&mut it.in_partition).chain([&mut it.contents]))
        .rev()
    {
        *value = outputs.pop().expect("it has been shown").value;
    }
}

fn calls(locked: &[Locked]) -> String {
    join(locked.iter().map(|it| it.call(names::LOCK, Some(&it.contents))), " AND ")
}

fn if_locked(clause: &RowLock) -> IfLocked {
    match clause.nonblock {
        None => IfLocked::Wait,
        Some(NonBlock::SkipLocked) => IfLocked::Skip,
        Some(NonBlock::Nowait) => IfLocked::Fail,
    }
}

impl Binder<'_> {
    /// For a table that has just been added to the FROM at hand, with the clauses that apply to it.
    pub(super) fn note_locked(&mut self, entry: &str, table: Id, clauses: &[RowLock]) {
        let strongest = clauses.iter().map(|clause| clause.strength).max();
        let Some((strength, if_locked)) = strongest.zip(clauses.iter().map(if_locked).max()) else { return };
        let (table, place) = (self.catalog.table(table), Place::Source(joins::alias(entry)));
        let key = layout::locator(table).into_iter().map(|at| place.value(table, at)).collect();
        let columns =
            join(table.live_columns().take(MOST_COLUMNS).map(|(at, _)| place.value(table, at).sql), ", ");
        let contents =
            Typed::new(format!("CASE WHEN {0}() THEN {0}({columns}) END", names::CONTENTS), Type::Int8);
        let is_keyless_union =
            table.is_partitioned() && table.primary_key().is_none() && entry.contains(PARTITION_ID);
        self.joins.locked.push(Locked {
            table: self.catalog.locked_as(table),
            key,
            in_partition: if is_keyless_union {
                self.names_in_partitions(table, place, joins::alias(entry))
            } else {
                Vec::new()
            },
            contents,
            strength,
            if_locked,
        });
    }

    /// See [`Locked::in_partition`]. Each partition may have a primary key of its own, and the NULLs that pad one do not count.
    fn names_in_partitions(&self, table: &Table, place: Place, alias: &str) -> Vec<Typed> {
        let name = |partition: &Table| {
            let key = layout::locator(partition).into_iter().map(|at| place.value(table, at).sql);
            (
                partition.id,
                Vec::from_iter([self.catalog.locked_as(partition).to_string()].into_iter().chain(key)),
            )
        };
        let keyed = Vec::from_iter(
            self.catalog.downwards(table).into_iter().filter(|it| it.primary_key().is_some()).map(name),
        );
        let keyless = [format!("{alias}.{PARTITION_ID}"), place.value(table, table.columns.len()).sql];
        let part = |at: usize| {
            let of = |name: &[String]| name.get(at).cloned().unwrap_or("NULL".into());
            let sql = match join(keyed.iter().map(|(id, name)| format!("WHEN {id} THEN {}", of(name))), " ") {
                arms if arms.is_empty() => of(&keyless),
                arms => format!("CASE {} {arms} ELSE {} END", keyless[0], of(&keyless)),
            };
            Typed::new(sql, Type::Int8)
        };
        (0..keyed.iter().map(|it| it.1.len()).fold(keyless.len(), usize::max)).map(part).collect()
    }

    /// The clauses of the query at hand that apply to the entry of this name.
    pub(super) fn clauses_for(&self, name: &str) -> Vec<RowLock> {
        let own = self.joins.clauses.iter().filter(|clause| clause.of.as_ref().is_none_or(|of| of == name));
        own.map(|clause| RowLock { of: None, is_inherited: true, ..*clause }).collect()
    }

    /// A view or a subquery in FROM, and what it leaves for its reader to lock.
    pub(super) fn subquery_under(
        &mut self,
        query: &ast::Query,
        clauses: &[RowLock],
    ) -> Result<(Query, Vec<Locked>)> {
        let mut written = Clauses::of(query)?;
        if matches!(written.body, SetExpr::Select(_) | SetExpr::Table(_)) {
            written.locks.extend_from_slice(clauses);
        }
        let mut query = self.as_derived(|binder| binder.query_of(&written))?;
        // SQLite tests a subquery last. So the reader's conditions come before the locks, as in PostgreSQL.
        if let Some(rest) = query.rest.strip_suffix(&calls(&query.locked))
            && query.locks
            && !query.locked.is_empty()
            && !written.is_limited()
        {
            query.rest = format!("{rest}(SELECT {})", calls(&query.locked));
        }
        let locked = if query.locks { Vec::new() } else { std::mem::take(&mut query.locked) };
        Ok((self.resolve_outputs(query)?, locked))
    }

    /// Does something to a query that may wrap it, and keeps the keys of what it locks in sight.
    pub(super) fn keeping_keys(
        &mut self,
        mut query: Query,
        change: impl FnOnce(&mut Self, Query) -> Result<Query>,
    ) -> Result<Query> {
        let mut locked = std::mem::take(&mut query.locked);
        show_keys(&locked, &mut query.outputs);
        let mut changed = change(self, query)?;
        hide_keys(&mut locked, &mut changed.outputs);
        Ok(Query { locked, ..changed })
    }

    /// As in PostgreSQL, a subquery locks its rows itself if it has a limit or a clause of its own.
    #[inline(never)]
    pub(super) fn locking(&mut self, mut query: Query, written: &Clauses) -> Result<Query> {
        query.locks = written.locks.iter().any(|clause| !clause.is_inherited || written.is_limited());
        if !query.locks || query.locked.is_empty() {
            return Ok(query);
        }
        if !std::mem::replace(&mut query.is_limited, true) {
            query.rest += FENCE;
        }
        let outer = self.keeping_keys(query, |binder, query| Ok(binder.wrap(query)))?;
        for entry in &outer.locked {
            self.table_locks.push(Wanted::on_table(entry.table, Mode::RowShare, IfLocked::Wait));
            if !entry.in_partition.is_empty() {
                let partitions = self.catalog.downwards(self.catalog.table(entry.table));
                self.table_locks.extend(
                    partitions.iter().map(|it| Wanted::on_table(it.id, Mode::RowShare, IfLocked::Wait)),
                );
            }
            self.probes_locks |= entry.if_locked != IfLocked::Wait;
        }
        let calls = calls(&outer.locked);
        Ok(Query { closed: true, locks: true, rest: format!("{} WHERE {calls}", outer.rest), ..outer })
    }

    pub(super) fn lock_tables(&mut self, upkeep: &Upkeep) {
        let Some((mode, if_locked)) = upkeep.lock else { return };
        let found = upkeep.targets.iter().rev().filter_map(|(name, _)| self.catalog.find(name, &self.path));
        let mut relations = Vec::from_iter(found.map(|relation| relation.id()));
        while let Some(id) = relations.pop() {
            account::charge(self.table_locks.len());
            if self.table_locks.iter().all(|earlier| earlier.table != id) {
                let sharing = if mode <= Mode::RowShare { Mode::AccessShare } else { Mode::Share };
                self.table_locks.extend([
                    Wanted::on_table(id, mode, if_locked),
                    Wanted::on_definition(id, sharing, if_locked),
                ]);
                let view = self.catalog.views.iter().filter(|view| view.id == id);
                relations.extend(self.catalog.partitions(id).map(|partition| partition.id));
                relations.extend(view.flat_map(|view| &view.uses).map(|part| part.relation));
                // A partition's rows are locked under its ancestor, so only a lock on that can keep them from others.
                if let Some(crate::catalog::Relation::Table(table)) = self.catalog.find_id(id)
                    && !matches!(mode, Mode::AccessShare | Mode::RowShare | Mode::RowExclusive)
                {
                    relations.push(self.catalog.locked_as(table));
                }
            }
        }
    }
}
