//! Whether an index finds a few of a table's rows. Nothing is known of the data, so the form of the conditions must say so.
//!
//! A query that begins with few rows should look up what goes with them, and not make all of a subquery first.

use values::Result;

use super::{
    Binder, Field, SQL_BYTES_PER_STEP, Typed, join,
    joins::{Entry, Lookup, Stands, alias, is_column, is_of, reads_a_row, replace_whole},
    postponed::outer_columns,
    unread::MEMBER,
};
use crate::sqlite::names;

/// Ends the subquery of an IN that has few rows.
pub const FEW: &str = "/*few*/";
/// A finder is copied, and may hold a copy of another.
const MOST_BYTES: usize = 4000;
const MOST_LEVELS: usize = 4;

/// The conditions by which an index finds a table's rows. They cannot fail on any row, and may be tested twice.
pub struct Finder {
    pub conditions: Vec<String>,
    pub is_range: bool,
}

/// How the rows of a subquery with one output can be had.
#[derive(Clone, Copy, Default, PartialEq)]
pub enum Extent {
    #[default]
    Unknown,
    Few,
    /// To make them all takes a scan, but indexes find those with one value. With an equality or a call, they may be few all the same.
    Searchable {
        may_be_short: bool,
    },
}

/// An `IN`, and the `EXISTS` that is true for the same rows.
pub struct Probe {
    pub list: String,
    pub lookup: String,
    pub operand: Typed,
    pub may_be_short: bool,
}

/// What stands between the operators of the outermost brackets, or else the whole.
fn split<'s>(sql: &'s str, operator: &str) -> Vec<&'s str> {
    account::charge(sql.len() / SQL_BYTES_PER_STEP);
    let Some(inner) = sql.strip_prefix('(').and_then(|it| it.strip_suffix(')')) else { return vec![sql] };
    let (mut parts, mut depth, mut start) = (Vec::new(), 0, 0);
    for (at, letter) in inner.char_indices() {
        match letter {
            '(' => depth += 1,
            ')' if depth == 0 => return vec![sql],
            ')' => depth -= 1,
            ' ' if depth == 0 && inner[at..].starts_with(operator) => {
                parts.push(&inner[start..at]);
                start = at + operator.len();
            }
            _ => {}
        }
    }
    parts.push(&inner[start..]);
    let is_whole =
        |part: &&str| part.ends_with(')') && (part.starts_with('(') || part.starts_with(names::PREFIX));
    if !inner.starts_with("CASE ")
        && !inner.starts_with("SELECT ")
        && parts.iter().all(is_whole)
        && (parts.len() > 1 || is_bracketed(inner))
    {
        parts
    } else {
        vec![sql]
    }
}

fn is_bracketed(sql: &str) -> bool {
    let mut depth = 0;
    let closes = |letter| {
        depth += i32::from(letter == '(') - i32::from(letter == ')');
        depth == 0
    };
    sql.find(closes) == Some(sql.len() - 1)
}

/// The operands of a chain of one operator, through a few levels of brackets.
pub fn operands<'s>(sql: &'s str, operator: &str) -> Vec<&'s str> {
    (0..MOST_LEVELS)
        .fold(vec![sql], |parts, _| parts.into_iter().flat_map(|part| split(part, operator)).collect())
}

/// The operator, if the condition compares the key with values that are the same for all rows.
pub fn operator_on<'s>(condition: &'s str, key: &str) -> Option<&'s str> {
    let inner = condition.strip_prefix('(')?.strip_suffix(')')?;
    let rest =
        inner.strip_prefix(key).or_else(|| inner.strip_prefix('(')?.strip_prefix(key)?.strip_prefix(')'))?;
    let (operator, value) = rest.strip_prefix(' ')?.split_once(' ')?;
    let is_array =
        value.starts_with(&format!("(SELECT {}(value, 0) FROM json_each({}(", names::CELL, names::GENERATE));
    let is_long = operator == "IN"
        && value.starts_with("(SELECT ")
        && !is_array
        && !value.ends_with(&format!("{FEW})"));
    (!is_long && may_be_copied(value) && outer_columns(value).is_empty()).then_some(operator)
}

/// For SQL that is not volatile, whether a copy gives the same, does nothing else, and leaves the plan of the rest alone.
pub fn may_be_copied(sql: &str) -> bool {
    ![names::STORED, names::KEEP, names::LOCK, MEMBER, " LIMIT "].iter().any(|it| sql.contains(it))
}

impl Binder<'_> {
    /// Whether it has a call that a condition of WHERE, which reads no row, may keep from failing. A copy would lack that guard.
    pub(super) fn may_be_guarded(&self, sql: &str) -> bool {
        sql.contains(names::PREFIX)
            && self.joins.conditions.iter().any(|it| it.stands == Stands::Where && !reads_a_row(&it.sql))
    }

    pub(super) fn finder(&self, entry: &Entry) -> Option<Finder> {
        let own =
            self.joins.filters_of(entry).filter(|sql| entry.sql.starts_with('"') && sql.len() <= MOST_BYTES);
        let own = Vec::from_iter(
            own.flat_map(|sql| operands(sql, " AND ")).filter(|sql| !self.may_be_guarded(sql)),
        );
        if own.is_empty() {
            return None;
        }
        let mut indexes = self.indexes_of(entry);
        indexes.retain(|(index, keys)| index.predicate.is_none() || keys.iter().all(is_column));
        account::charge(own.len() * indexes.len());
        let is_given = |condition: &str, key: &Typed| {
            matches!(operator_on(condition, &key.collated()), Some("=" | "IN"))
        };
        let by_index = |keys: &[Typed]| {
            let (mut conditions, mut keys) = (Vec::new(), keys.iter());
            loop {
                let key = keys.next()?;
                let with = |any: &[&str]| {
                    own.iter().find(|it| operator_on(it, &key.collated()).is_some_and(|it| any.contains(&it)))
                };
                let Some(equality) = with(&["=", "IN"]) else {
                    conditions.extend([with(&[">", ">="])?, with(&["<", "<="])?].map(|it| it.to_string()));
                    return (!self.is_category_of(entry, key))
                        .then_some(Finder { conditions, is_range: true });
                };
                conditions.push(equality.to_string());
                if !self.is_category_of(entry, key) {
                    return Some(Finder { conditions, is_range: false });
                }
            }
        };
        let is_found = |arm: &&str| {
            indexes.iter().any(|(_, keys)| is_given(arm, &keys[0]) && !self.is_category_of(entry, &keys[0]))
        };
        let by_arms =
            own.iter().filter(|it| it.contains(" OR ") && operands(it, " OR ").iter().all(is_found));
        let by_arms = by_arms.map(|it| Finder { conditions: vec![it.to_string()], is_range: false });
        indexes.iter().filter_map(|(_, keys)| by_index(keys)).chain(by_arms).min_by_key(|it| it.is_range)
    }

    /// Whether it is a table in which an index finds a few rows by their values.
    pub(super) fn is_found(&self, entry: &Entry) -> bool {
        self.finder(entry).is_some_and(|it| !it.is_range)
    }

    pub(super) fn entry_of(&self, column: &Typed) -> Option<&Entry> {
        self.joins.entries.iter().find(|it| is_column(column) && is_of(&column.sql, alias(&it.sql)))
    }

    /// A subquery of all that a column can be in the result, if an index finds its rows. A range will do if all of it is read anyway.
    pub(super) fn few_values_of(&self, column: &Typed) -> Option<String> {
        let entry = self.entry_of(column)?;
        let finder = self.finder(entry).filter(|it| !(it.is_range && self.has_limit))?;
        let others = self.plain_filters(entry);
        let filters = finder.conditions.iter().filter(|it| !others.contains(*it)).chain([&others]);
        Some(format!("(SELECT {} FROM {} WHERE {})", column.collated(), entry.sql, join(filters, " AND ")))
    }

    /// That of the SELECT at hand, if it hands on each of its rows by itself.
    pub(super) fn extent(&self, outputs: &[Field]) -> Extent {
        let (entries, [output]) = (&self.joins.entries, outputs) else { return Extent::Unknown };
        let Some(own) = self
            .entry_of(&output.value)
            .filter(|_| entries.iter().all(|it| it.table.is_some() && it.sql.starts_with('"')))
        else {
            return Extent::Unknown;
        };
        let is_reached =
            |entry: &Entry| entry.sql == own.sql || self.lookup(entry, &self.joins) == Lookup::Narrow;
        if entries.iter().any(|it| !it.is_nullable && self.is_found(it)) {
            Extent::Few
        } else if !own.is_nullable
            && self.begins_index(own, &output.value)
            && !self.is_category_of(own, &output.value)
            && entries.iter().all(is_reached)
        {
            let is_join = |sql: &str| sql.ends_with("*/");
            let may_be_short = self.joins.conditions.iter().any(|it| {
                !is_join(&it.sql) && [" = ", " IN ", names::PREFIX].iter().any(|word| it.sql.contains(word))
            });
            Extent::Searchable { may_be_short }
        } else {
            Extent::Unknown
        }
    }

    /// SQLite makes the whole list of an IN, even to test one row. `texts` are the SQL of the FROM and the WHERE at hand.
    pub(super) fn probe_long_lists(&mut self, texts: &mut [&mut String]) -> Result<()> {
        for Probe { list, lookup, operand, may_be_short } in std::mem::take(&mut self.joins.probes) {
            let finder = self.entry_of(&operand).and_then(|entry| self.finder(entry));
            if finder.is_some_and(|it| !(it.is_range && may_be_short))
                && self.joins.conditions.iter().any(|it| it.sql == list)
            {
                let noted = self.joins.conditions.iter_mut().map(|it| &mut it.sql);
                let entries = self.joins.entries.iter_mut().map(|it| &mut it.sql);
                for text in texts.iter_mut().map(|text| &mut **text).chain(noted).chain(entries) {
                    account::spend(1 + text.len() / SQL_BYTES_PER_STEP)?;
                    *text = replace_whole(text, &list, &lookup);
                }
            }
        }
        Ok(())
    }
}
