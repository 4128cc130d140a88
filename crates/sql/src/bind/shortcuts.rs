//! Uses of an index that PostgreSQL finds, and SQLite does not unless they are spelt out. None changes an answer.

use super::{
    Binder, Field,
    joins::{Entry, Implied, alias, is_column, is_of, reads_a_row},
};
use crate::{
    plan::{Direct, Slot},
    sqlite::{estimates, names},
};

const MOST_CONDITIONS: usize = 8;

impl Binder<'_> {
    /// The equalities that all rows of their tables meet, each with the first keys of that table's indexes. SQLite would
    /// rather look rows up by any equality, and sort them all, than read a few of them in the order of another index.
    pub(super) fn idle_equalities(&self) -> Vec<(String, Vec<String>)> {
        let has_categories = |entry: &&Entry| {
            !self.is_outline && entry.table.is_some_and(|id| !self.catalog.table(id).categories.is_empty())
        };
        let mut found = Vec::new();
        for entry in self.joins.entries.iter().filter(has_categories) {
            for (condition, own, other) in self.keys_of(entry, &self.joins) {
                if other.direct.is_some()
                    && self.column_of(entry, own).is_some_and(|(table, at)| estimates::is_uniform(table, at))
                    && let indexes = self.indexes_of(entry)
                    && indexes.iter().all(|(index, keys)| {
                        index.predicate.is_none() && (keys.len() == 1 || keys[0].sql != own.sql)
                    })
                {
                    let firsts =
                        indexes.iter().map(|(_, keys)| keys[0].sql.clone()).filter(|key| *key != own.sql);
                    found.push((condition.sql.clone(), firsts.collect()));
                }
            }
        }
        found
    }

    /// What must hold of an outer query's row if the FROM and WHERE at hand give any rows for it. It is worth saying if
    /// an index finds those by a constant: SQLite can then begin with them, which it never does with an EXISTS.
    pub(super) fn implied_outside(&self, from: &[String], filter: &str) -> Option<Implied> {
        let [entry @ Entry { table: Some(_), .. }] = &self.joins.entries[..] else { return None };
        let mut keys = self.keys_of(entry, &self.joins);
        keys.retain(|(condition, own, _)| is_column(own) && !condition.sql.contains(names::PREFIX));
        let (link, inner, outer) =
            keys.iter().find(|(.., other)| is_column(other) && reads_a_row(&other.sql))?;
        let (finder, ..) = keys.iter().filter(|_| entry.sql.starts_with('"')).find(|(_, own, other)| {
            matches!(other.direct, Some(Direct::Constant(_) | Direct::Slot(Slot::Argument(_))))
                && self.is_indexed(entry, own)
                && (self.joins.is_for_every_row || !self.is_category_of(entry, own))
        })?;
        let (outer, inner) = (outer.collated(), inner.collated());
        let is_plain = |sql: &&str| {
            is_of(sql, alias(&entry.sql)) && !sql.contains(names::PREFIX) && !sql.contains("SELECT ")
        };
        let others = self.joins.filters_of(entry).filter(is_plain).filter(|sql| *sql != finder.sql);
        let own = Vec::from_iter(others.take(MOST_CONDITIONS).chain([&*finder.sql]));
        let rest = own.iter().fold(filter.replacen(&link.sql, "", 1), |rest, sql| rest.replacen(sql, "", 1));
        let is_all = rest.split([' ', '(', ')']).all(|word| ["", "WHERE", "AND"].contains(&word));
        Some(Implied {
            sql: format!("({outer} IN (SELECT {inner} FROM {} WHERE {}))", entry.sql, own.join(" AND ")),
            is_enough: is_all && from == [&*entry.sql] && self.joins.clauses.is_empty(),
        })
    }

    /// SQLite looks at the end of an index for one `min` or `max`, but scans for two. So each becomes a subquery.
    /// Returns whether the `outputs` are all such, of the one table at hand.
    pub(super) fn look_at_ends(&self, outputs: &mut [Field]) -> bool {
        let ([entry], [_, _, ..]) = (&self.joins.entries[..], &*outputs) else { return false };
        if !entry.sql.starts_with('"') || !outputs.iter().all(|it| it.value.sql.starts_with('m')) {
            return false;
        }
        let firsts = Vec::from_iter(self.indexes_of(entry).iter().map(|(_, keys)| keys[0].collated() + ")"));
        let is_end = |output: &Field| {
            let key = ["min(", "max("].iter().find_map(|call| output.value.sql.strip_prefix(call));
            firsts.iter().any(|first| Some(&**first) == key)
        };
        let are_ends = outputs.iter().all(is_end);
        for output in outputs.iter_mut().filter(|_| are_ends) {
            output.value.sql = format!("(SELECT {} FROM {})", output.value.sql, entry.sql);
        }
        are_ends
    }
}
