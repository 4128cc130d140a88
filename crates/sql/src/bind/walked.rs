//! What SQLite needs to be told so that it reads the first rows of an order from an index, and does not sort them all.

use sqlparser::ast::{BinaryOperator, Expr};
use values::Result;

use super::{
    Binder, Field, Place, Typed, barrier,
    joins::{Entry, alias, is_of, replace_whole},
    order::{SortKey, order_clause},
    query::Query,
    scope::Kind,
    volatile::{FENCE, conjuncts},
};
use crate::{
    catalog::Table,
    sqlite::{draft, layout},
    syntax::unparenthesized,
};

/// The one table of a query that is sorted and limited.
pub struct Walked<'a> {
    table: &'a Table,
    alias: String,
    /// The keys of each of its indexes.
    indexes: Vec<Vec<Typed>>,
    /// The columns that WHERE sets equal to something.
    fixed: Vec<String>,
    is_fenced: bool,
}

impl<'a> Binder<'a> {
    /// Comes once the WHERE at hand has been bound.
    pub(super) fn walked(&self) -> Option<Walked<'a>> {
        let [entry @ Entry { table: Some(id), .. }] = &self.joins.entries[..] else { return None };
        (self.has_limit && !self.is_outline).then(|| Walked {
            table: self.catalog.table(*id),
            alias: alias(&entry.sql).into(),
            indexes: self.indexes_of(entry).into_iter().map(|(_, keys)| keys).collect(),
            fixed: self.keys_of(entry, &self.joins).into_iter().map(|(_, key, _)| key.sql.clone()).collect(),
            is_fenced: barrier::has_barrier(entry),
        })
    }

    /// For a page, SQLite would walk all of a heap by its key, and not sort a range of another index as it does for a clustered table.
    pub(super) fn prefer_range(&self, first: &mut SortKey) {
        let is_walked = |entry: &Entry| {
            let is_key = |(table, at): (&Table, usize)| table.is_heap && layout::locator(table)[0] == at;
            self.column_of(entry, &first.value).is_some_and(is_key)
                && self.finder(entry).is_some_and(|it| {
                    it.is_range && !it.conditions.iter().any(|sql| sql.contains(&first.value.sql))
                })
        };
        if self.joins.entries.iter().any(is_walked) {
            first.output = None;
            first.value.sql.insert(0, '+');
        }
    }

    /// The SQL of the columns that a WHERE compares, and so leaves no NULL in. They need no place for NULL in an order.
    pub(super) fn compared_columns(&mut self, filter: &Expr) -> Result<Vec<String>> {
        use BinaryOperator::{Eq, Gt, GtEq, Lt, LtEq, NotEq};
        let mut columns = Vec::new();
        for conjunct in conjuncts(filter) {
            let operands = match unparenthesized(conjunct) {
                Expr::BinaryOp { left, op: Eq | NotEq | Lt | LtEq | Gt | GtEq, right } => vec![left, right],
                Expr::IsNotNull(expr) | Expr::Between { expr, .. } => vec![expr],
                _ => Vec::new(),
            };
            for name in operands
                .into_iter()
                .filter(|it| matches!(***it, Expr::Identifier(_) | Expr::CompoundIdentifier(_)))
            {
                columns.extend(self.strict_in(name, None)?);
            }
        }
        Ok(columns)
    }

    /// SQLite takes a subquery that groups to have 100 rows. To spare a part of a sort, it would scan those for each row that
    /// it left joins them to, and build no index. So they are joined to one row, which it takes for 625.
    pub(super) fn enlarge_summaries(&mut self, from: &mut [String]) {
        let relations = self.scopes.last().into_iter().flat_map(|scope| &scope.names.relations);
        let merged =
            Vec::from_iter(relations.filter(|it| it.kind == Kind::Merged).filter_map(|it| it.fields.first()));
        for entry in self
            .joins
            .entries
            .iter_mut()
            .filter(|it| it.table.is_none() && it.is_nullable && it.sql.starts_with(['(', '"']))
        {
            let own = alias(&entry.sql);
            let is_member = entry.sql.starts_with('"') && self.summaries.contains_key(own);
            if is_member
                || entry.sql.contains(" GROUP BY ") && merged.iter().any(|field| is_of(&field.value.sql, own))
            {
                let larger = format!(
                    "(SELECT {own}.* FROM json_each('[0]') CROSS JOIN json_each('[0]') CROSS JOIN {}) {own}",
                    entry.sql
                );
                from.iter_mut().for_each(|text| *text = replace_whole(text, &entry.sql, &larger));
                entry.sql = larger;
            }
        }
    }

    /// SQLite merges the rows of partitions in order only if the keys are among the outputs.
    pub(super) fn merged_in_order(&mut self, mut query: Query, mut order: Vec<SortKey>) -> Query {
        let width = query.outputs.len();
        for key in order.iter_mut().filter(|key| key.output.is_none()) {
            key.output = Some(query.outputs.len());
            query.outputs.push(Field::new("", key.value.clone()));
        }
        query.rest += &(order_clause(&order) + FENCE);
        let mut outer = self.wrap(query);
        outer.outputs.truncate(width);
        outer.outputs.iter_mut().for_each(Field::close_inlets);
        Query { closed: true, ..outer }
    }
}

impl Walked<'_> {
    fn column(&self, key: &SortKey) -> Option<usize> {
        (0..self.table.columns.len())
            .find(|&at| Place::Source(&self.alias).value(self.table, at).sql == key.value.sql)
    }

    /// Whether an index has these first keys, after those that are fixed.
    fn has_order(&self, order: &[SortKey]) -> bool {
        self.indexes.iter().any(|keys| {
            let free = keys.iter().skip_while(|key| self.fixed.contains(&key.sql));
            free.take(order.len()).map(|key| &key.sql).eq(order.iter().map(|key| &key.value.sql))
        })
    }

    pub fn needs_merging(&self, order: &[SortKey]) -> bool {
        self.table.is_partitioned()
            && self.has_order(&order[..1])
            && order.iter().any(|key| key.output.is_none())
            && order.iter().all(|key| self.column(key).is_some())
    }

    /// Behind the barrier of a policy, the rows are put in order too, and so are tested only until there are enough. The
    /// policy's own conditions may fix the first keys of the index.
    pub fn order_behind_barrier(&self, from: &mut [String], order: &[SortKey]) {
        let is_indexed = self.indexes.iter().flatten().any(|key| key.sql == order[0].value.sql);
        if self.is_fenced && is_indexed && order.iter().all(|key| self.column(key).is_some()) {
            let keys = Vec::from_iter(order.iter().cloned().map(SortKey::by_value));
            let mark = barrier::mark(&self.alias);
            let sorted = format!("{mark}{} LIMIT ", order_clause(&keys));
            from.iter_mut().for_each(|text| *text = replace_whole(text, &format!("{mark} LIMIT "), &sorted));
        }
    }

    /// An index has NULL first, and PostgreSQL sorts it last. SQLite makes up for that only in the first key that it does not
    /// look up. So if the one before has few values, this condition, which all rows meet, has it look each of those up.
    /// The first key is never NULL in the query's rows, but it may be in the table's others.
    pub fn each_first_key(&self, order: &[SortKey]) -> Option<String> {
        let [first, second, ..] = order else { return None };
        let at = self.column(first).filter(|at| self.table.categories.iter().any(|(own, _)| own == at))?;
        if first.value.nullable || !second.value.nullable || self.is_fenced || !self.has_order(&order[..2]) {
            return None;
        }
        let (table, key) = (draft::table(self.table), Place::Source("t").value(self.table, at).collated());
        let least =
            |condition: &str| format!("(SELECT {key} FROM {table} t WHERE {condition} ORDER BY 1 LIMIT 1)");
        Some(format!(
            "likelihood({} IN (WITH RECURSIVE \"the values seen\" (value) AS (SELECT {} UNION ALL SELECT {} FROM \"the values seen\" seen WHERE value NOT NULL) \
             SELECT value FROM \"the values seen\"), 0.01)",
            first.value.collated(),
            least(&format!("{key} NOT NULL")),
            least(&format!("{key} > seen.value")),
        ))
    }
}
