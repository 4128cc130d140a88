//! A page of the rows that pass a condition which most rows may pass, or hardly any.
//!
//! For `status = 'paid' ORDER BY created_at DESC LIMIT 20`, SQLite finds all paid rows by their index and sorts them. For
//! `updated_at > $1 ORDER BY id LIMIT 20`, it walks the table. Each is right for some values, and PostgreSQL's statistics tell it
//! for which. We have one plan for all values. So the plan first tries the other way on a bounded number of rows, and does it
//! SQLite's way only if that does not give the page.

use super::{
    Binder, Place, Typed,
    few::{may_be_copied, operands, operator_on},
    join,
    joins::{Entry, Lookup, alias, aliases, replace_whole},
    order::{SortKey, order_clause},
    postponed::outer_columns,
};
use crate::sqlite::layout;

/// So many rows are tried. Fewer than this are quickly sorted.
const TRIED: usize = 1000;
const MOST_BYTES: usize = 2000;
/// Stands for the rows up to the end of the page, until its LIMIT has been bound. SQLite takes -1 for all.
pub const WANTED: &str = "(-1/*wanted*/)";
const FOUND: &str = "\"the first rows\"";

/// Tells a query how many rows it wants. `limit` is negative if that is all.
pub fn with_limit(sql: &str, limit: &str, offset: Option<&str>) -> String {
    let offset = offset.unwrap_or("0");
    sql.replace(WANTED, &format!("iif({limit} < 0 OR max({limit}, {offset}) > 1e15, -1, {limit} + {offset})"))
}

struct Trial {
    /// The rows of the sorted table that are tried, from WHERE on.
    rows: String,
    /// The query's condition, as they are to be tested.
    filter: String,
    has_succeeded: String,
}

impl Binder<'_> {
    /// A WHERE that passes at least the rows of the page, to take the place of `filter`.
    pub(super) fn among_first_rows(
        &self,
        from: &[String],
        filter: &str,
        order: &[SortKey],
    ) -> Option<String> {
        let (entries, first, filter) =
            (&self.joins.entries, &order.first()?.value, filter.strip_prefix(" WHERE ")?);
        let (entry, (table, _)) = entries.iter().find_map(|it| Some((it, self.column_of(it, first)?)))?;
        let [key] = table.primary_key()?.columns()?[..] else { return None };
        let (from, own) = (from.join(", "), alias(&entry.sql));
        let whole = format!("{from} WHERE {filter}");
        let follows = |it: &Entry| {
            it.sql == entry.sql || self.lookup(it, &self.joins) == Lookup::Narrow && self.finder(it).is_none()
        };
        if whole.len() > MOST_BYTES
            || entry.is_nullable
            || !self.joins.clauses.is_empty()
            || self.volatility.is_volatile()
            || !self.begins_index(entry, first)
            || self.is_category_of(entry, first)
            || table.indexes.iter().any(|it| it.predicate.is_some())
            || !entries.iter().all(|it| it.table.is_some() && it.sql.starts_with('"') && follows(it))
            || !order.iter().all(|it| self.column_of(entry, &it.value).is_some())
            || from.matches(&entry.sql).count() != 1
            || !may_be_copied(&whole)
            || self.may_be_guarded(&whole)
            || !outer_columns(&whole).is_empty()
            || self.is_found(entry)
        {
            return None;
        }
        let order = order_clause(&Vec::from_iter(order.iter().cloned().map(SortKey::by_value)));
        let Trial { rows, filter: quick, has_succeeded } = self.trial(entry, first, filter, &order)?;
        let tried = replace_whole(&from, &entry.sql, &format!("(SELECT * FROM {} {rows}) {own}", entry.sql));
        let key = Place::Source(own).value(table, key).collated();
        let rest = if entries.len() > 1 { format!(" AND {filter}") } else { String::new() };
        Some(format!(
            " WHERE {key} IN (WITH {FOUND} AS MATERIALIZED (SELECT {key} FROM {tried} WHERE {quick}{order} LIMIT {WANTED}) \
             SELECT * FROM {FOUND} UNION ALL SELECT * FROM (SELECT {key} FROM {whole}{order} LIMIT iif({has_succeeded}, 0, {WANTED}))){rest}"
        ))
    }

    /// `first` is the first key of `order`.
    fn trial(&self, entry: &Entry, first: &Typed, filter: &str, order: &str) -> Option<Trial> {
        let conditions = Vec::from_iter(self.joins.filters_of(entry).flat_map(|it| operands(it, " AND ")));
        let on = |column: &Typed, operators: &[&str]| {
            let fits =
                |it: &&str| operator_on(it, &column.collated()).is_some_and(|it| operators.contains(&it));
            join(conditions.iter().copied().filter(fits), " AND ")
        };
        let bounds = |column: &Typed| on(column, &["<", "<=", ">", ">="]);
        let has_many = |condition: &str| {
            format!("EXISTS (SELECT 1 FROM {} WHERE {condition} LIMIT 1 OFFSET {TRIED})", entry.sql)
        };
        let is_address =
            self.column_of(entry, first).is_some_and(|(table, at)| layout::address(table) == [at]);
        let (mut common, mut range) = (None, None);
        for (_, keys) in self.indexes_of(entry) {
            match (on(&keys[0], &["=", "IN"]), bounds(&keys[0])) {
                // Such an index may give the order too.
                (given, _) if !given.is_empty() && (keys.len() > 1 || is_address) => return None,
                (given, _) if !given.is_empty() => common = Some(given),
                (_, bounds) if !bounds.is_empty() && keys[0].sql != first.sql => range = Some(bounds),
                _ => {}
            }
        }
        // The same goes for an IN whose list seems to have most rows of its table.
        let probes =
            self.joins.probes.iter().filter(|it| !it.may_be_short && conditions.contains(&&*it.list));
        let probes = probes.filter(|it| self.joins.entries.len() == 1 && aliases(&it.operand.sql).len() == 1);
        let quick =
            probes.fold(filter.to_owned(), |sql, probe| replace_whole(&sql, &probe.list, &probe.lookup));
        let count = match (common, range) {
            (Some(common), _) => format!("iif({}, {TRIED}, 0)", has_many(&common)),
            (None, Some(range)) => {
                let rows = format!("WHERE {range} LIMIT iif({}, 0, {TRIED})", has_many(&range));
                return Some(Trial {
                    rows,
                    filter: filter.into(),
                    has_succeeded: format!("NOT {}", has_many(&range)),
                });
            }
            (None, None) if quick != filter => TRIED.to_string(),
            (None, None) => return None,
        };
        let start = Some(bounds(first)).filter(|it| !it.is_empty()).unwrap_or("1".into());
        let has_succeeded = format!("(SELECT count(*) FROM {FOUND}) = {WANTED}");
        Some(Trial { rows: format!("WHERE {start}{order} LIMIT {count}"), filter: quick, has_succeeded })
    }
}
