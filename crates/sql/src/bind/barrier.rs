//! Keeping a statement's own expressions away from the rows that a policy or a `security_barrier` view hides.
//!
//! SQLite tests conditions in any order, and one that fails on a hidden row would show it: `secret::int = 0` puts the
//! secret in its error. So such rows are picked in a subquery that SQLite may neither merge nor take conditions into.
//! That alone would read every visible row, so we take in those conditions that can tell nothing: the ones that
//! only compare, and so never call back into our functions.

use catalog::Table;

use super::{
    Binder, Place, SQL_BYTES_PER_STEP, join,
    joins::{Entry, alias, is_column, is_of, reads_a_row, replace_whole},
    volatile::FENCE,
};
use crate::sqlite::{layout, names};

/// An entry that is copied into another's condition may hold such a copy itself.
const MOST_COPIED_BYTES: usize = 4000;

/// Stands where further conditions go.
pub fn mark(alias: &str) -> String {
    format!("/*barrier {alias}*/")
}

/// An entry of FROM, under the same alias, with only the rows that meet `condition`.
pub fn around(entry: &str, table: Option<&Table>, condition: &str) -> String {
    let has_rowid =
        entry.starts_with('"') && table.is_some_and(|it| layout::row_types(it).len() > it.columns.len());
    let (rowid, alias) = (if has_rowid { ", rowid AS rowid" } else { "" }, alias(entry));
    format!("(SELECT *{rowid} FROM {entry} WHERE {condition}{}{FENCE}) {alias}", mark(alias))
}

/// The same SQL, with one more condition behind the barrier of this alias.
pub fn narrowed(sql: &str, alias: &str, condition: &str) -> String {
    let narrower = replace_whole(sql, &mark(alias), &format!(" AND {condition}{}", mark(alias)));
    assert!(narrower.len() > sql.len(), "the statement has lost a barrier");
    narrower
}

pub fn has_barrier(entry: &Entry) -> bool {
    let alias = alias(&entry.sql);
    entry.sql.starts_with('(') && entry.sql.ends_with(&format!("{}{FENCE}) {alias}", mark(alias)))
}

impl Binder<'_> {
    /// `texts` are the SQL of the FROM and the WHERE that have just been bound.
    pub(super) fn narrow_barriers(&mut self, texts: &mut [&mut String]) -> values::Result<()> {
        let mut waiting =
            Vec::from_iter((0..self.joins.entries.len()).filter(|&at| has_barrier(&self.joins.entries[at])));
        if waiting.is_empty() {
            return Ok(());
        }
        let is_harmless = self.is_harmless(texts);
        let mut found =
            Vec::from_iter(self.joins.entries.iter().map(|entry| {
                entry.sql.starts_with('"') && self.is_looked_up(entry, &self.plain_filters(entry))
            }));
        while !waiting.is_empty() {
            account::spend(
                waiting.len() * texts.iter().map(|it| it.len()).sum::<usize>() / SQL_BYTES_PER_STEP,
            )?;
            // Those that an index finds go first, and then lead to the ones that they are joined to.
            let limits = |&at: &usize| self.limits(&self.joins.entries[at], &found);
            let next =
                waiting.iter().position(|at| self.is_looked_up(&self.joins.entries[*at], &limits(at).0));
            let at = waiting.remove(next.unwrap_or(0));
            let ((conditions, constants), entry) = (limits(&at), &self.joins.entries[at]);
            let mark = mark(alias(&entry.sql));
            // A constant that fails must fail whether or not a hidden row has got as far as it.
            let new = match (is_harmless, constants.is_empty()) {
                (true, _) => mark.clone(),
                (false, true) => format!(" AND {conditions}{mark}{FENCE}"),
                (false, false) => {
                    format!(" AND {conditions}{mark} LIMIT min(-1, {}) OFFSET 0", constants.join(", "))
                }
            };
            let old = mark + FENCE;
            for text in texts.iter_mut().map(|text| &mut **text).chain([&mut self.joins.entries[at].sql]) {
                *text = replace_whole(text, &old, &new);
            }
            found[at] = next.is_some();
        }
        Ok(())
    }

    /// Whether nothing but the policies themselves can fail or show a row before it has passed them all.
    fn is_harmless(&self, texts: &[&mut String]) -> bool {
        let tables = || self.joins.entries.iter().filter(|entry| entry.table.is_some() && has_barrier(entry));
        let own =
            |text: &str| tables().fold(text.to_owned(), |rest, entry| replace_whole(&rest, &entry.sql, ""));
        self.joins.is_whole_statement && texts.iter().all(|text| !own(text).contains(names::PREFIX))
    }

    fn is_looked_up(&self, entry: &Entry, conditions: &str) -> bool {
        self.indexes_of(entry).iter().any(|(_, keys)| conditions.contains(&keys[0].sql))
    }

    /// The conditions that may go behind an entry's barrier, and an expression that works out each of their constants.
    /// `found` says which entries an index finds.
    fn limits(&self, entry: &Entry, found: &[bool]) -> (String, Vec<String>) {
        let (own, mut conditions, mut constants) =
            (alias(&entry.sql), vec![self.plain_filters(entry)], Vec::new());
        let table = entry.table.map(|id| self.catalog.table(id));
        let columns = table
            .iter()
            .flat_map(|table| table.live_columns().map(|it| Place::Source(own).value(table, it.0)));
        let columns = Vec::from_iter(columns.map(|column| format!("({} ", column.collated())));
        for condition in self.joins.filters_of(entry).filter(|sql| sql.contains(names::PREFIX)) {
            account::charge(columns.len());
            let rest = columns.iter().find_map(|column| condition.strip_prefix(column)?.strip_suffix(')'));
            if let Some((operator @ ("=" | "<" | "<=" | ">" | ">=" | "IN"), value)) =
                rest.and_then(|it| it.split_once(' '))
                && !reads_a_row(value)
                && ![names::STORED, " AND ", " OR "].iter().any(|it| value.contains(it))
                && (operator != "IN" || value.starts_with("(SELECT "))
            {
                constants
                    .push(format!("({}{value}) IS NULL", if operator == "IN" { "NULL IN " } else { "" }));
                conditions.push(condition.into());
            }
        }
        let outer = &self.scopes[..self.scopes.len() - 1];
        let outer = || outer.iter().flat_map(|scope| &scope.names.relations).flat_map(|it| &it.fields);
        for (_, key, other) in self.keys_of(entry, &self.joins) {
            let partner =
                self.joins.entries.iter().zip(found).find(|(it, _)| is_of(&other.sql, alias(&it.sql)));
            match partner {
                _ if !is_column(key) || !is_column(other) || key.ty.collation() != other.ty.collation() => {}
                Some((partner, true))
                    if partner.sql.len() <= MOST_COPIED_BYTES
                        && !self.is_looked_up(entry, &conditions.concat()) =>
                {
                    let (key, other, filters) =
                        (key.collated(), other.collated(), self.plain_filters(partner));
                    conditions
                        .push(format!("{key} IN (SELECT {other} FROM {} WHERE {filters})", partner.sql));
                }
                // It must be a table's own column. That of a subquery may stand for an expression.
                None if outer().any(|it| it.value.sql == other.sql) && other.sql.ends_with('"') => {
                    conditions.push(format!("{} = {}", key.collated(), other.collated()))
                }
                _ => {}
            }
        }
        (join(conditions, " AND "), constants)
    }
}
