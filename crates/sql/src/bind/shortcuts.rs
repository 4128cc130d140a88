//! Uses of an index that PostgreSQL finds, and SQLite does not unless they are spelt out. None changes an answer.

use std::collections::BTreeSet;

use super::{
    Binder, Field, SQL_BYTES_PER_STEP, Typed,
    barrier::has_barrier,
    few::FEW,
    join,
    joins::{Condition, Entry, Implied, Joins, alias, aliases, is_column, is_of, reads_a_row, replace_whole},
    volatile::FENCE,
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
        let [entry @ Entry { table: Some(_), .. }] = &self.joins.entries[..] else {
            return self.implied_by_join();
        };
        let mut keys = self.keys_of(entry, &self.joins);
        keys.retain(|(condition, own, _)| is_column(own) && !condition.sql.contains(names::PREFIX));
        let (link, inner, outer) =
            keys.iter().find(|(.., other)| is_column(other) && reads_a_row(&other.sql))?;
        let equality = keys.iter().filter(|_| entry.sql.starts_with('"')).find(|(_, own, other)| {
            matches!(other.direct, Some(Direct::Constant(_) | Direct::Slot(Slot::Argument(_))))
                && self.is_indexed(entry, own)
                && (self.joins.is_for_every_row || !self.is_category_of(entry, own))
        });
        let finders = match equality {
            Some((equality, ..)) => vec![equality.sql.clone()],
            None => self.finder(entry).filter(|it| !it.is_range)?.conditions,
        };
        let (outer, inner) = (outer.collated(), inner.collated());
        let is_plain = |sql: &&str| {
            is_of(sql, alias(&entry.sql)) && !sql.contains(names::PREFIX) && !sql.contains("SELECT ")
        };
        let others =
            self.joins.filters_of(entry).filter(is_plain).filter(|sql| !finders.iter().any(|it| it == sql));
        let own = Vec::from_iter(others.take(MOST_CONDITIONS).chain(finders.iter().map(String::as_str)));
        let rest = own.iter().fold(filter.replacen(&link.sql, "", 1), |rest, sql| rest.replacen(sql, "", 1));
        let is_all = rest.split([' ', '(', ')']).all(|word| ["", "WHERE", "AND"].contains(&word));
        Some(Implied {
            sql: format!("({outer} IN (SELECT {inner} FROM {} WHERE {}{FEW}))", entry.sql, own.join(" AND ")),
            is_enough: is_all && from == [&*entry.sql] && self.joins.clauses.is_empty(),
        })
    }

    /// The same for an inner join of tables, of which one condition reads the outer row.
    fn implied_by_join(&self) -> Option<Implied> {
        let Joins { entries, conditions, .. } = &self.joins;
        let is_table = |it: &Entry| it.table.is_some() && it.sql.starts_with('"') && !it.is_nullable;
        if entries.len() > MOST_CONDITIONS
            || !entries.iter().all(is_table)
            || !entries.iter().any(|it| self.is_found(it))
        {
            return None;
        }
        let is_local =
            |sql: &str| aliases(sql).iter().all(|name| entries.iter().any(|it| alias(&it.sql) == *name));
        let (mut own, links): (Vec<_>, Vec<_>) = conditions.iter().partition(|it| is_local(&it.sql));
        let [Condition { sides: Some(sides), .. }] = links[..] else { return None };
        let (inner, outer) =
            if is_local(&sides[0].sql) { (&sides[0], &sides[1]) } else { (&sides[1], &sides[0]) };
        let may_fail = |it: &Condition| it.sql.contains(names::PREFIX) || it.sql.contains("SELECT ");
        // Without one of the join's conditions, it would pair every row with every other.
        if !sides.iter().all(is_column)
            || !is_local(&inner.sql)
            || own.iter().any(|it| may_fail(it) && aliases(&it.sql).len() > 1)
        {
            return None;
        }
        own.retain(|it| !may_fail(it));
        let finders = entries.iter().filter_map(|it| self.finder(it)).flat_map(|it| it.conditions);
        let finders = finders.filter(|sql| !own.iter().any(|it| it.sql.contains(sql)));
        let (from, filter) = (
            join(entries.iter().map(|it| &it.sql), ", "),
            join(own.iter().map(|it| it.sql.clone()).chain(finders), " AND "),
        );
        Some(Implied {
            sql: format!(
                "({} IN (SELECT {} FROM {from} WHERE {filter}{FEW}))",
                outer.collated(),
                inner.collated()
            ),
            is_enough: false,
        })
    }

    /// SQLite looks at the end of an index for one `min` or `max`, but scans for two. So each becomes a subquery.
    /// Returns whether the `outputs` need no more than such of the one table at hand.
    pub(super) fn look_at_ends(&self, outputs: &mut [Field]) -> bool {
        let [entry] = &self.joins.entries[..] else { return false };
        let calls = |it: &Field| it.value.sql.matches("min(").count() + it.value.sql.matches("max(").count();
        // Of partitions it scans for one too, but merges their orders.
        let is_partitioned =
            entry.table.is_some_and(|id| self.catalog.table(id).is_partitioned()) && !has_barrier(entry);
        let least = if is_partitioned { 1 } else { 2 };
        if !(entry.sql.starts_with('"') || is_partitioned)
            || !(least..=MOST_CONDITIONS).contains(&outputs.iter().map(calls).sum())
        {
            return false;
        }
        let ends =
            |(_, keys): (_, Vec<Typed>)| ["min", "max"].map(|end| format!("{end}({})", keys[0].collated()));
        let ends = BTreeSet::from_iter(self.indexes_of(entry).into_iter().flat_map(ends));
        let with_each_end = |output: &Field, new: &dyn Fn(&str) -> String| {
            account::charge(ends.len() * output.value.sql.len() / SQL_BYTES_PER_STEP);
            ends.iter().fold(output.value.sql.clone(), |sql, end| replace_whole(&sql, end, &new(end)))
        };
        let are_ends = outputs.iter().map(|output| with_each_end(output, &|_| String::new())).all(|rest| {
            let others = ["count(", "sum(", "min(", "max(", names::FOLD, " FILTER ", " OVER ", "SELECT "];
            !reads_a_row(&rest) && !others.iter().any(|other| rest.contains(other))
        });
        for output in outputs.iter_mut().filter(|_| are_ends) {
            output.value.sql = with_each_end(output, &|end| match end.split_at(3) {
                (which, key) if is_partitioned => {
                    let order = if which == "max" { "DESC" } else { "ASC" };
                    format!(
                        "(SELECT {key} FROM {} WHERE {key} NOT NULL ORDER BY 1 {order} LIMIT 1)",
                        entry.sql
                    )
                }
                _ => format!("(SELECT {end} FROM {})", entry.sql),
            });
        }
        are_ends
    }

    /// Given a subquery's rows for each of two keys of an index, SQLite looks up every pair. These are the
    /// conditions that it should only test.
    pub(super) fn second_lists(&self) -> Vec<String> {
        const IN: &str = " IN (SELECT ";
        let lists = self.joins.conditions.iter().map(|it| &it.sql).filter(|sql| sql.contains(IN));
        let lists = Vec::from_iter(
            lists.filter(|sql| !sql.replace(FENCE, "").contains(" LIMIT ")).take(MOST_CONDITIONS),
        );
        let (mut firsts, mut seconds) = (Vec::new(), Vec::new());
        for entry in self.joins.entries.iter().filter(|_| lists.len() > 1) {
            for (_, keys) in self.indexes_of(entry) {
                let list_for = |key: &Typed| {
                    let start = format!("(({}){IN}", key.collated());
                    lists.iter().copied().find(|sql| sql.starts_with(&start) && !seconds.contains(*sql))
                };
                let used = keys.iter().filter(|key| !self.is_category_of(entry, key)).filter_map(list_for);
                if let [first, ref others @ ..] = Vec::from_iter(used)[..]
                    && !others.is_empty()
                {
                    firsts.push(first);
                    seconds.extend(others.iter().filter(|it| !firsts.contains(it)).copied().cloned());
                }
            }
        }
        seconds
    }
}
