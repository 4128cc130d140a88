//! Reading a partitioned table, as the UNION ALL of its partitions.
//!
//! SQLite takes a query's conditions into each term, and so uses each partition's indexes. A plan serves all values of
//! its arguments, so partitions are passed over as it runs: each term gets a condition on those arguments alone.

use catalog::partition::{Bound, Edge, Router};
use values::{Result, Value};

use super::{
    Binder, Place, SQL_BYTES_PER_STEP, Typed,
    expression::{boolean, connect},
    join,
    joins::{self, Entry, reads_a_row, replace_whole},
};
use crate::{
    catalog::Table,
    sqlite::{draft, layout},
};

/// SQLite takes 500 terms in one chain.
const MOST_TERMS: usize = 400;
/// No column is stored under a name with two spaces.
pub const PARTITION_ID: &str = "\"the partition id\"";

/// That a column stands in a relation to something that is the same for all rows.
struct Limit<'s> {
    column: usize,
    operator: &'static str,
    value: &'s str,
}

impl Limit<'_> {
    /// What must hold if a partition of this bound is to have such a row.
    fn tests(&self, router: &Router, bound: &Bound<Value>) -> Vec<String> {
        const MOST_VALUES: usize = 32;
        let [(key, ty)] = router.key[..] else { return Vec::new() };
        let test = |own: &Value, operator| {
            format!("({} {operator} {})", Typed::constant(own.clone(), ty).collated(), self.value)
        };
        let of_edge = |edge: &Edge<Value>, operator| {
            if let Edge::At(own) = edge { Some(test(own, operator)) } else { None }
        };
        match (bound, self.operator) {
            _ if key != self.column => Vec::new(),
            (Bound::In(values), operator) if values.len() <= MOST_VALUES => {
                vec![
                    connect(&Vec::from_iter(values.iter().map(|own| boolean(test(own, operator)))), "OR").sql,
                ]
            }
            (Bound::Between(from, to), "=") => {
                of_edge(&from[0], "<=").into_iter().chain(of_edge(&to[0], ">")).collect()
            }
            (Bound::Between(from, _), operator @ ("<" | "<=")) => Vec::from_iter(of_edge(&from[0], operator)),
            (Bound::Between(_, to), ">" | ">=") => Vec::from_iter(of_edge(&to[0], ">")),
            _ => Vec::new(),
        }
    }
}

impl Binder<'_> {
    /// What stands in a FROM for a table's rows.
    pub(super) fn rows_of(&mut self, table: &Table, is_only: bool) -> Result<String> {
        if is_only || !table.is_partitioned() || self.is_outline {
            return Ok(draft::table(table));
        }
        self.catalog.downwards(table).into_iter().for_each(|partition| self.note_indexes(partition));
        self.union_of(table, &[])
    }

    fn union_of(&self, table: &Table, limits: &[Limit]) -> Result<String> {
        let columns = join((0..table.columns.len()).map(|at| draft::column(table, at)), ", ");
        let (mut terms, mut pending) = (Vec::new(), vec![(table, String::from("1"))]);
        while let Some((table, condition)) = pending.pop() {
            let partitions = if table.is_partitioned() {
                Vec::from_iter(self.catalog.partitions(table.id))
            } else {
                Vec::new()
            };
            if partitions.is_empty() {
                let rowid = if layout::row_types(table).len() > table.columns.len() {
                    "rowid"
                } else {
                    "CAST(0 AS INTEGER)"
                };
                let (id, name) = (table.id, draft::table(table));
                let term = format!(
                    "SELECT {columns}, {rowid} AS rowid, {id} AS {PARTITION_ID} FROM {name} WHERE {condition}"
                );
                account::spend(terms.push_mut(term).len() / SQL_BYTES_PER_STEP)?;
                continue;
            }
            let router = Router::new(table, partitions.iter().copied())?;
            for (partition, (_, bound)) in partitions.into_iter().zip(&router.bounds).rev() {
                let tests = limits.iter().flat_map(|limit| limit.tests(&router, bound));
                pending.push((partition, join([condition.clone()].into_iter().chain(tests), " AND ")));
            }
        }
        if terms.len() > MOST_TERMS {
            terms = terms
                .chunks(MOST_TERMS)
                .map(|some| format!("SELECT * FROM ({})", some.join(" UNION ALL ")))
                .collect();
        }
        Ok(format!("({})", terms.join(" UNION ALL ")))
    }

    /// `texts` are the SQL of the FROM and the WHERE that have just been bound.
    pub(super) fn prune_partitions(&mut self, texts: &mut [&mut String]) -> Result<()> {
        const MOST_BYTES: usize = 600;
        const MOST_LIMITS: usize = 6;
        for at in 0..self.joins.entries.len() {
            let entry = &self.joins.entries[at];
            let Some(table) =
                entry.table.filter(|_| entry.sql.starts_with('(')).map(|id| self.catalog.table(id))
            else {
                continue;
            };
            if !table.is_partitioned()
                || entry.sql != format!("{} {}", self.union_of(table, &[])?, joins::alias(&entry.sql))
            {
                continue;
            }
            let (alias, mut limits) = (joins::alias(&entry.sql), Vec::new());
            let keys = std::collections::BTreeSet::from_iter(
                self.catalog.downwards(table).into_iter().flat_map(Table::partition_key),
            );
            for (&column, operator) in
                keys.into_iter().flat_map(|key| ["=", "<", "<=", ">", ">=", "IN"].map(|it| (key, it)))
            {
                let start = format!("({} {operator} ", Place::Source(alias).value(table, column).collated());
                let values = self
                    .joins
                    .filters_of(entry)
                    .filter_map(|sql| sql.strip_prefix(&start)?.strip_suffix(')'));
                let values = values
                    .filter(|sql| sql.len() <= MOST_BYTES && !reads_a_row(sql) && !sql.contains("SELECT "));
                limits.extend(values.map(|value| Limit { column, operator, value }));
            }
            limits.truncate(MOST_LIMITS);
            let pruned = format!("{} {alias}", self.union_of(table, &limits)?);
            texts.iter_mut().for_each(|text| **text = replace_whole(text, &entry.sql, &pruned));
            self.joins.entries[at].sql = pruned;
            for (old, new) in self.lookups_by_partners(&self.joins.entries[at]) {
                texts.iter_mut().for_each(|text| **text = replace_whole(text, &old, &new));
            }
        }
        Ok(())
    }

    /// The terms of a client's UNION ALL are [looked up](Self::lookups_by_partners) as partitions are.
    pub(super) fn narrow_unions(&self, texts: &mut [&mut String]) {
        let is_union =
            |it: &&Entry| it.table.is_none() && it.sql.starts_with('(') && it.sql.contains(" UNION ALL ");
        for (old, new) in
            self.joins.entries.iter().filter(is_union).flat_map(|it| self.lookups_by_partners(it))
        {
            texts.iter_mut().for_each(|text| **text = replace_whole(text, &old, &new));
        }
    }

    /// Under an aggregate or an outer join, SQLite copies all partitions before it joins them. So where an index finds a few
    /// rows of another table, the join's condition also lists their keys, which SQLite takes into each partition.
    fn lookups_by_partners(&self, entry: &Entry) -> Vec<(String, String)> {
        let lookup = |(condition, key, other): (&joins::Condition, &Typed, &Typed)| {
            let keys = self.few_values_of(other)?;
            let may_have_index =
                entry.table.is_none() && joins::is_column(key) || self.is_indexed(entry, key);
            (may_have_index && condition.sql.ends_with("*/")).then(|| {
                (condition.sql.clone(), format!("({} AND {} IN {keys})", condition.sql, key.collated()))
            })
        };
        self.keys_of(entry, &self.joins).into_iter().filter_map(lookup).collect()
    }
}
