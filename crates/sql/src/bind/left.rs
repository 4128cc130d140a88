//! Left joins whose right side SQLite would make whole, though few of its rows or none are wanted.

use std::ops::Range;

use values::{Result, Type};

use super::{
    Binder, SQL_BYTES_PER_STEP, Typed, join,
    joins::{Condition, Entry, Stands, alias, aliases, is_column, is_of, replace_whole},
    postponed::outer_columns,
};
use crate::sqlite::names;

/// Each read of a summary's column works its row out again.
const MOST_READS: usize = 8;
const MOST_COPIED_BYTES: usize = 4000;

/// A left join to two joined tables, and two left joins that give the same rows.
pub struct Unnested {
    nested: String,
    flat: String,
    aliases: [String; 2],
}

fn is_outside_brackets(before: &str) -> bool {
    before.matches('(').count() == before.matches(')').count()
}

impl Binder<'_> {
    /// Whether a left join's ON gives a value to each of the keys by which its right side's rows differ.
    fn matches_once(&self, entry: &Entry) -> bool {
        let own = alias(&entry.sql);
        let is_given = |&(at, ty): &(usize, Type)| {
            let mut keys = self.keys_of(entry, &self.joins).into_iter();
            keys.any(|(_, key, _)| key.sql == format!("{own}.c{at}") && key.ty.collation() == ty.collation())
        };
        let has_effects = [names::STORED, names::LOCK, names::KEEP].iter().any(|it| entry.sql.contains(it));
        self.joins.left_ons.iter().any(|(right, _)| right == own)
            && !has_effects
            && self.summaries.get(own).is_some_and(|keys| keys.iter().all(is_given))
    }

    /// The summary's SQL with only the group that one row joins. An index must find that, and no two rows may join the same.
    fn for_one_row(&self, entry: &Entry) -> Option<String> {
        let is_unique = |table: &Entry, column: &Typed| {
            let mut indexes = self
                .indexes_of(table)
                .into_iter()
                .filter(|(index, _)| index.is_unique() && index.predicate.is_none());
            indexes.any(|(_, keys)| matches!(&keys[..], [key] if key.collated() == column.collated()))
        };
        let adds_no_rows = |it: &Entry| {
            self.matches_once(it)
                || self.keys_of(it, &self.joins).iter().any(|(_, key, _)| is_unique(it, key))
        };
        self.keys_of(entry, &self.joins).into_iter().find_map(|(_, key, other)| {
            // A summary that has been given the keys of a few rows is quickly made.
            let table =
                self.entry_of(other).filter(|it| is_unique(it, other) && !entry.sql.contains(&it.sql))?;
            let mut others =
                self.joins.entries.iter().filter(|it| it.sql != table.sql && it.sql != entry.sql);
            let is_alone = others.all(|it| adds_no_rows(it) && !entry.sql.contains(&it.sql));
            self.with_one_group(entry, key, other).filter(|it| is_alone && it.len() <= MOST_COPIED_BYTES)
        })
    }

    /// A left join to a summary that matches each row at most once leaves the rows as they are. So it goes if nothing reads it, as
    /// in PostgreSQL. If only the outputs of a `page` do, they look its row up. `others` has the rest of the query's SQL.
    pub(super) fn drop_summaries(
        &mut self,
        from: &mut [String],
        outputs: &mut [&mut String],
        others: &[&String],
        is_page: bool,
    ) -> Result<()> {
        if self.is_outline || self.volatility.is_volatile() || !self.joins.clauses.is_empty() {
            return Ok(());
        }
        for at in (0..self.joins.entries.len()).rev() {
            let entry = &self.joins.entries[at];
            let own = alias(&entry.sql).to_owned();
            let Some((_, on)) =
                self.joins.left_ons.iter().find(|it| it.0 == own).filter(|_| self.matches_once(entry))
            else {
                continue;
            };
            let joined = format!(" LEFT JOIN {} ON {on}", entry.sql);
            account::spend(
                from.iter().chain(others.iter().copied()).map(String::len).sum::<usize>()
                    / SQL_BYTES_PER_STEP,
            )?;
            let Some(place) = from
                .iter()
                .position(|text| text.find(&joined).is_some_and(|at| is_outside_brackets(&text[..at])))
            else {
                continue;
            };
            let shorter = from[place].replacen(&joined, "", 1);
            let rest = from.iter().enumerate().filter(|it| it.0 != place).map(|it| it.1);
            if rest.chain([&shorter]).chain(others.iter().copied()).any(|text| aliases(text).contains(&*own))
            {
                continue;
            }
            let reads = |text: &str| {
                Vec::from_iter(outer_columns(text).into_iter().filter(|it| is_of(&text[it.clone()], &own)))
            };
            let count: usize = outputs.iter().map(|text| reads(text).len()).sum();
            if count > 0 {
                let Some(rows) = self.for_one_row(entry).filter(|_| is_page && count <= MOST_READS) else {
                    continue;
                };
                for text in outputs.iter_mut() {
                    for read in reads(text).into_iter().rev() {
                        let lookup = format!("(SELECT {} FROM {rows} WHERE {on})", &text[read.clone()]);
                        text.replace_range(read, &lookup);
                    }
                }
                self.copied_bytes += count * rows.len();
            }
            from[place] = shorter;
            self.joins.entries.remove(at);
            self.joins.conditions.retain(|it| it.stands != Stands::LeftJoin(own.clone()));
        }
        Ok(())
    }

    /// For the left join that has just been bound, whose right side has these entries. The conditions of that side and of the join
    /// itself begin at `first_condition`. `a LEFT JOIN (b JOIN c ON p) ON q` has the rows of `a LEFT JOIN b ON q AND EXISTS (c WHERE p)
    /// LEFT JOIN c ON p`, if a NULL in `b` fails `p`.
    #[inline(never)]
    pub(super) fn unnested(
        &self,
        right: &str,
        on: &str,
        entries: Range<usize>,
        first_condition: usize,
    ) -> Option<Unnested> {
        let ([one, other], conditions) =
            (&self.joins.entries[entries], &self.joins.conditions[first_condition..])
        else {
            return None;
        };
        let is_plain = |it: &Condition| !it.sql.contains(names::PREFIX) && !it.sql.contains("SELECT ");
        if !right.starts_with(&format!("({} JOIN {} ON ", one.sql, other.sql))
            || ![one, other].iter().all(|it| it.table.is_some() && it.sql.starts_with('"'))
            || right.matches(" JOIN ").count() > 1
            || !conditions.iter().all(is_plain)
            || self.volatility.is_volatile()
        {
            return None;
        }
        let is_found_by = |entry: &Entry, fits: &dyn Fn(&str) -> bool| {
            let mut sides =
                conditions.iter().filter_map(|it| it.sides.as_ref()).flat_map(|[a, b]| [(a, b), (b, a)]);
            sides.any(|(key, value)| {
                self.begins_index(entry, key)
                    && !self.is_category_of(entry, key)
                    && is_column(value)
                    && aliases(&value.sql).into_iter().any(fits)
            })
        };
        let (near, far) = [(one, other), (other, one)].into_iter().find(|(near, far)| {
            let [own, next] = [near, far].map(|it| alias(&it.sql));
            is_found_by(near, &|name| name != own && name != next) && is_found_by(far, &|name| name == own)
        })?;
        let [first, second] = [false, true].map(|reads_far| {
            let own = conditions.iter().filter(|it| aliases(&it.sql).contains(alias(&far.sql)) == reads_far);
            join(own.map(|it| &it.sql), " AND ")
        });
        Some(Unnested {
            nested: format!(" LEFT JOIN {right} ON {on}"),
            flat: format!(
                " LEFT JOIN {} ON {first} AND EXISTS (SELECT 1 FROM {1} WHERE {second}) LEFT JOIN {1} ON {second}",
                near.sql, far.sql
            ),
            aliases: [near, far].map(|it| alias(&it.sql).into()),
        })
    }

    /// A WHERE that reads such a join's tables may make it an inner one, which SQLite takes apart by itself.
    pub(super) fn unnest_joins(&mut self, texts: &mut [&mut String]) -> Result<()> {
        for Unnested { nested, flat, aliases: own } in std::mem::take(&mut self.joins.unnested) {
            let mut filters = self.joins.conditions.iter().filter(|it| it.stands == Stands::Where);
            if !filters.any(|it| own.iter().any(|name| aliases(&it.sql).contains(&**name))) {
                for text in texts.iter_mut() {
                    account::spend(text.len() / SQL_BYTES_PER_STEP)?;
                    **text = replace_whole(text, &nested, &flat);
                }
            }
        }
        Ok(())
    }

    /// SQLite makes a left join an inner one if WHERE rejects its NULLs, but cannot tell that of a function. So if the latest
    /// condition is on an indexed expression of one column, this gives that column.
    pub(super) fn column_behind_index(&self) -> Option<String> {
        let condition = self.joins.conditions.last()?;
        let [read] = &outer_columns(&condition.sql)[..] else { return None };
        let column = &condition.sql[read.clone()];
        let entry = self.joins.entries.iter().find(|it| it.is_nullable && is_of(column, alias(&it.sql)))?;
        condition
            .sides
            .iter()
            .flatten()
            .any(|side| !is_column(side) && self.is_indexed(entry, side))
            .then(|| column.into())
    }
}
