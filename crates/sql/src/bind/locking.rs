//! FOR UPDATE, FOR SHARE and LOCK TABLE. A query that locks is read through another, which [notes](crate::locks) each row
//! that has passed its order and limit.

use sqlparser::ast::{LockClause, LockType, NonBlock};
use values::{Result, SqlError, Type};

use super::{
    Binder, Field, Typed, join, joins,
    query::Query,
    scope::{Namespace, Place},
    volatile::FENCE,
};
use crate::{
    catalog::Id,
    define::tree::Upkeep,
    locks::{IfLocked, Mode, Wanted},
    sqlite::{layout, names},
    syntax,
};

/// Within what SQLite lets a function take.
const MOST_COLUMNS: usize = 120;

/// An entry of FROM whose rows are locked.
pub struct Locked {
    pub table: Id,
    pub key: Vec<Typed>,
    /// It follows the key, and is usually NULL.
    contents: Typed,
    is_exclusive: bool,
    if_locked: IfLocked,
}

impl Locked {
    fn call(&self, function: &str) -> String {
        let key = join(self.key.iter().map(|value| &value.sql), ", ");
        format!(
            "{function}({}, {}, {}, {key})",
            self.table,
            u8::from(self.is_exclusive),
            self.if_locked as u8
        )
    }

    pub fn skip(&self) -> Option<String> {
        (self.if_locked == IfLocked::Skip).then(|| self.call(names::SKIPS))
    }
}

fn if_locked(clause: &LockClause) -> IfLocked {
    match clause.nonblock {
        None => IfLocked::Wait,
        Some(NonBlock::SkipLocked) => IfLocked::Skip,
        Some(NonBlock::Nowait) => IfLocked::Fail,
    }
}

impl Binder<'_> {
    /// None, unless all that is locked of the FROM at hand are tables.
    pub(super) fn keys_of_locked(&self, names: &Namespace, clauses: &[&LockClause]) -> Vec<Locked> {
        let fields = |name| Some(&names.relation(&syntax::local(name).ok()?).ok()??.fields);
        let mut all = Vec::new();
        for entry in &self.joins.entries {
            let is_its = |field: &Field| joins::is_of(&field.value.sql, joins::alias(&entry.sql));
            let own = || {
                clauses.iter().filter(|it| {
                    it.of.as_ref().and_then(fields).and_then(|all| all.first()).is_none_or(is_its)
                })
            };
            let Some(if_locked) = own().map(|clause| if_locked(clause)).max() else { continue };
            let Some(table) = entry.table.map(|id| self.catalog.table(id)) else { return Vec::new() };
            let place = Place::Source(joins::alias(&entry.sql));
            let key = layout::locator(table).into_iter().map(|at| place.value(table, at)).collect();
            let is_exclusive = own().any(|clause| clause.lock_type == LockType::Update);
            let columns =
                join(table.live_columns().take(MOST_COLUMNS).map(|(at, _)| place.value(table, at).sql), ", ");
            let contents =
                Typed::new(format!("CASE WHEN {0}() THEN {0}({columns}) END", names::CONTENTS), Type::Int8);
            all.push(Locked { table: table.id, key, contents, is_exclusive, if_locked });
        }
        all
    }

    pub(super) fn locking(&mut self, mut query: Query, clauses: &[&LockClause]) -> Result<Query> {
        let mut locked = std::mem::take(&mut query.locked);
        if locked.is_empty() && self.locks_rows && clauses.iter().any(|clause| clause.nonblock.is_some()) {
            let what = "SKIP LOCKED or NOWAIT on a view, on a subquery in FROM, or beside nextval";
            return Err(SqlError::unsupported(
                what,
                "Put the clause in the query that names the table, or name the table after OF.",
            ));
        } else if locked.is_empty() {
            return Ok(query);
        }
        let width = query.outputs.len();
        query.outputs.extend(
            locked
                .iter()
                .flat_map(|it| it.key.iter().chain([&it.contents]))
                .map(|value| Field::new("", value.clone())),
        );
        if !std::mem::replace(&mut query.is_limited, true) {
            query.rest += FENCE;
        }
        let mut outer = self.wrap(query);
        let mut keys = outer.outputs.split_off(width).into_iter().map(|field| field.value);
        for entry in &mut locked {
            entry.key = keys.by_ref().take(entry.key.len() + 1).collect();
            self.table_locks.push(Wanted::on_table(entry.table, Mode::RowShare, IfLocked::Wait));
            self.probes_locks |= entry.if_locked != IfLocked::Wait;
        }
        outer.rest +=
            &format!(" WHERE {}", join(locked.iter().map(|entry| entry.call(names::LOCK)), " AND "));
        locked.iter_mut().for_each(|entry| drop(entry.key.pop()));
        Ok(Query { closed: true, locked, ..outer })
    }

    pub(super) fn lock_tables(&mut self, upkeep: &Upkeep) {
        let Some((mode, if_locked)) = upkeep.lock else { return };
        let found = upkeep.targets.iter().rev().filter_map(|(name, _)| self.catalog.find(name, self.path));
        let mut relations = Vec::from_iter(found.map(|relation| relation.id()));
        while let Some(id) = relations.pop() {
            account::charge(self.table_locks.len());
            if self.table_locks.iter().all(|earlier| earlier.table != id) {
                self.table_locks.push(Wanted::on_table(id, mode, if_locked));
                let view = self.catalog.views.iter().filter(|view| view.id == id);
                relations.extend(view.flat_map(|view| &view.uses).map(|part| part.relation));
            }
        }
    }
}
