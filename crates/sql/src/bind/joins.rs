//! What SQLite needs to be told so that a join does not compare every row with every other.
//!
//! Where PostgreSQL hashes one side of a join, SQLite builds a temporary index. But it does that only on a plain
//! column, never for the right side of a RIGHT or FULL JOIN, and inside a correlated subquery only on another
//! subquery. So such joins are put in a form that it does index. None of this changes which rows match.

use std::collections::BTreeSet;

use sqlparser::ast::{BinaryOperator, Expr};
use values::Result;

use super::{
    Binder, Place, SQL_BYTES_PER_STEP, Typed, join,
    postponed::outer_columns,
    volatile::{FENCE, mentioning_in_test},
};
use crate::{
    catalog::{Id, Index, IndexKind, Part, Table, Term},
    sqlite::{estimates, layout, names},
    syntax::unparenthesized,
};

/// A condition repeats its guards, so there must be few, and short.
const MAX_GUARDS: usize = 8;
const MAX_GUARD_BYTES: usize = 700;
const MAX_LIST_BYTES: usize = 4000;

/// The entries of one FROM, and the conditions on them.
#[derive(Default)]
pub struct Joins {
    /// The query's locking clauses, and the tables that they have turned out to lock.
    pub clauses: Vec<super::clauses::RowLock>,
    pub locked: Vec<super::locking::Locked>,
    pub entries: Vec<Entry>,
    pub conditions: Vec<Condition>,
    pub tree: Vec<super::holding::Join>,
    /// The columns whose NULL each condition rejects. They are listed only where an entry has [inlets](super::inlets).
    pub never_null: Vec<String>,
    /// The latest test of a value against a list or an array, with the value and the array or each member.
    pub membership: Option<(String, Typed, Vec<Typed>)>,
    /// The latest `=` that is SQLite's own, with its operands.
    pub equality: Option<(String, [Typed; 2])>,
    /// For each subquery that has a [guard](super::query::Query::guard), the hidden column that holds it. For a view that is written to, its condition.
    pub guards: Vec<Typed>,
    /// Whether this query, or the subquery about to be bound, is run for every row of a table if nothing is implied.
    pub is_for_every_row: bool,
    pub tests_every_row: bool,
    /// See [`Binder::implied_outside`]. It is that of the latest subquery.
    pub implied: Option<Implied>,
    /// The alias of the entry that SQLite must read in its outermost loop.
    pub outermost: Option<String>,
    /// No other query, and no other clause, puts a condition on these rows.
    pub is_whole_statement: bool,
    /// The query has a LIMIT of its own.
    pub is_limited: bool,
    /// Where the sites of its volatile calls begin.
    pub first_site: usize,
    /// The alias of each left join's right side, with its ON.
    pub left_ons: Vec<(String, String)>,
    pub unnested: Vec<super::left::Unnested>,
    pub grouped_lists: Vec<super::grouped::GroupedList>,
    pub probes: Vec<super::few::Probe>,
    /// For each key of a FULL JOIN, the SQL of whichever side is not NULL, and of a plain column that equals it.
    merged_keys: Vec<(String, String)>,
}

pub struct Implied {
    pub sql: String,
    /// Whether the subquery, short of any LIMIT, has rows wherever this holds.
    pub is_enough: bool,
}

pub struct Entry {
    /// It ends with its alias.
    pub sql: String,
    pub table: Option<Id>,
    /// An outer join may make up NULLs for it.
    pub is_nullable: bool,
}

/// One operand of the ANDs of a WHERE or an ON. None is volatile.
pub struct Condition {
    pub sql: String,
    pub sides: Option<[Typed; 2]>,
    pub stands: Stands,
    /// It has a subquery that is not just a value.
    pub searches: bool,
}

#[derive(Clone, PartialEq)]
pub enum Stands {
    Where,
    InnerJoin,
    /// With the alias of its right side.
    LeftJoin(String),
    FullJoin,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Lookup {
    None,
    /// By another row's value of a category, though they are joined on more.
    Broad,
    /// By constants alone. SQLite takes that to find ten rows, and would read them again for each row that they join.
    SameRows,
    /// By another row's values, or by all of a unique key.
    Narrow,
}

/// No column is stored under a name with two spaces.
fn key_column(at: usize) -> String {
    format!("\"join key {at}\"")
}

pub fn alias(entry: &str) -> &str {
    entry.rsplit(' ').next().unwrap_or_default()
}

/// The aliases whose columns it reads.
pub fn aliases(sql: &str) -> BTreeSet<&str> {
    let words = sql.split(|letter: char| !letter.is_ascii_alphanumeric() && letter != '.');
    let is_alias = |word: &&str| word.strip_prefix('s').is_some_and(|number| number.parse::<u32>().is_ok());
    words.filter_map(|word| Some(word.split_once('.')?.0)).filter(is_alias).collect()
}

pub fn reads_a_row(sql: &str) -> bool {
    account::charge(sql.len() / SQL_BYTES_PER_STEP);
    !aliases(sql).is_empty()
}

pub fn is_of(value: &str, alias: &str) -> bool {
    aliases(value).into_iter().eq([alias])
}

pub fn is_column(value: &Typed) -> bool {
    value.direct.is_none() && !value.sql.contains('(')
}

/// The operands of a chain of ANDs, or of ORs.
pub fn operands<'e>(expr: &'e Expr, operator: &BinaryOperator) -> Vec<&'e Expr> {
    let (mut found, mut pending) = (Vec::new(), vec![expr]);
    while let Some(expr) = pending.pop() {
        match unparenthesized(expr) {
            Expr::BinaryOp { left, op, right } if op == operator => pending.extend([&**right, left]),
            other => found.push(other),
        }
    }
    found
}

/// The equalities of two columns that every arm of an OR has. They hold wherever it does.
pub fn keys_in_every_arm(expr: &Expr) -> Vec<&Expr> {
    let is_name = |expr: &Expr| matches!(expr, Expr::Identifier(_) | Expr::CompoundIdentifier(_));
    fn sides(expr: &Expr) -> Option<[&Expr; 2]> {
        if let Expr::BinaryOp { left, op: BinaryOperator::Eq, right } = expr {
            Some([left, right])
        } else {
            None
        }
    }
    let [first, others @ ..] = &operands(expr, &BinaryOperator::Or)[..] else { return Vec::new() };
    let mut keys = operands(first, &BinaryOperator::And);
    keys.retain(|key| !others.is_empty() && sides(key).is_some_and(|sides| sides.into_iter().all(is_name)));
    keys.truncate(8);
    for arm in others.iter().map(|arm| operands(arm, &BinaryOperator::And)) {
        let is_same =
            |[a, b]: [&Expr; 2], own: Option<[&Expr; 2]>| own == Some([a, b]) || own == Some([b, a]);
        keys.retain(|key| {
            arm.iter().filter_map(|other| sides(other)).any(|other| is_same(other, sides(key)))
        });
    }
    keys
}

impl Binder<'_> {
    /// Takes note of a condition. One that may be replaced later gets a comment by which to find it.
    pub(super) fn note_condition(&mut self, condition: &mut Typed) {
        let equality =
            self.joins.equality.take().filter(|(sql, _)| *sql == condition.sql && !sql.contains("(SELECT "));
        if equality.is_some() && aliases(&condition.sql).len() > 1 {
            condition.sql += &format!("/*{}*/", self.new_source());
        }
        let sides = equality.map(|(_, sides)| sides);
        self.joins.conditions.push(Condition {
            sql: condition.sql.clone(),
            sides,
            stands: Stands::Where,
            searches: false,
        });
    }

    /// SQLite first tests the conditions whose columns an index holds. So one that could go before its guards is made
    /// to mention their columns, unless an index could look rows up by it.
    pub(super) fn keep_behind(
        &self,
        condition: &mut Typed,
        own: &[Part],
        guards: &[Part],
        earlier: &[Typed],
    ) {
        let may_look_up = condition.sql.contains(" OR ") || condition.sql.contains(names::BUILTIN);
        let read = Vec::from_iter(aliases(&condition.sql));
        let is_on_same =
            |other: &&Typed| other.sql.len() <= MAX_GUARD_BYTES && aliases(&other.sql).iter().eq(&read);
        if let Some(hidden) = self.joins.guards.iter().find(is_on_same).filter(|_| !may_look_up) {
            let earlier = earlier.iter().take(MAX_GUARDS).filter(is_on_same);
            condition.sql = mentioning_in_test(earlier.chain([hidden]), &condition.sql);
            return;
        }
        let entry = self.joins.entries.iter().find(|entry| read == [alias(&entry.sql)]);
        let Some(Entry { sql, table: Some(id), is_nullable: _ }) =
            entry.filter(|_| !may_look_up && !self.is_outline)
        else {
            return;
        };
        let table = self.catalog.table(*id);
        account::charge(guards.len() + own.len() * table.indexes.len());
        let columns = |parts: &[Part]| {
            BTreeSet::from_iter(parts.iter().filter(|it| it.relation == *id).filter_map(|it| it.column))
        };
        let own = columns(own);
        let is_held = table
            .indexes
            .iter()
            .any(|index| index.kind != IndexKind::PrimaryKey && own.iter().any(|&at| index.mentions(at)));
        let mut expressions = table.indexes.iter().flat_map(Index::expressions);
        let value = |&at: &usize| Place::Source(alias(sql)).value(table, at);
        let guards = Vec::from_iter(columns(guards).difference(&own).map(value));
        if is_held
            && !guards.is_empty()
            && !expressions.any(|it| it.columns.iter().any(|at| own.contains(at)))
        {
            condition.sql = mentioning_in_test(&guards, &condition.sql);
        }
    }

    /// The [guard](super::query::Query::guard) of a query of the FROM at hand, with this WHERE clause.
    pub(super) fn guard(&self, filter: &str) -> Option<String> {
        let own = filter.strip_prefix(" WHERE ").unwrap_or("1");
        let is_cheap = own.len() <= MAX_GUARD_BYTES && !own.contains("SELECT ") && !self.is_outline;
        match (&self.joins.entries[..], &self.joins.guards[..]) {
            ([_], [inner]) if is_cheap => Some(format!("({} AND {own})", inner.sql)),
            ([Entry { table: Some(id), .. }], []) if is_cheap => {
                let indexes = &self.catalog.table(*id).indexes;
                // An index on an expression could look rows up by any condition.
                let is_plain =
                    indexes.iter().all(|index| index.columns().is_some() && index.predicate.is_none());
                (is_plain && indexes.iter().any(|index| index.kind != IndexKind::PrimaryKey))
                    .then(|| own.into())
            }
            _ => None,
        }
    }

    /// The built indexes of the entry's table, each with its keys.
    pub(super) fn indexes_of(&self, entry: &Entry) -> Vec<(&Index, Vec<Typed>)> {
        let Some(table) = entry.table.filter(|_| !self.is_outline).map(|id| self.catalog.table(id)) else {
            return Vec::new();
        };
        let (mut binder, place) =
            (Binder::for_definition(self.catalog, true), Place::Source(alias(&entry.sql)));
        binder.path = self.path.clone();
        let built = table.indexes.iter().filter(|index| index.method.is_built());
        built.filter_map(|index| Some((index, binder.index_keys(table, index, place).ok()?))).collect()
    }

    /// Whether an index of the entry's table begins with this value.
    pub(super) fn is_indexed(&self, entry: &Entry, value: &Typed) -> bool {
        self.indexes_of(entry).iter().any(|(_, keys)| keys[0].sql == value.sql)
    }

    /// The same for a column, which is found far more quickly.
    pub(super) fn begins_index(&self, entry: &Entry, column: &Typed) -> bool {
        self.column_of(entry, column).is_some_and(|(table, at)| {
            table.indexes.iter().any(|it| {
                it.method.is_built()
                    && it.predicate.is_none()
                    && matches!(it.keys[0].term, Term::Column(first) if first == at)
            })
        })
    }

    /// The entry's table and the position in it, if the value is one of its columns.
    pub(super) fn column_of(&self, entry: &Entry, value: &Typed) -> Option<(&Table, usize)> {
        let table = self.catalog.table(entry.table.filter(|_| !self.is_outline)?);
        account::charge(table.columns.len());
        let is_it = |&at: &usize| Place::Source(alias(&entry.sql)).value(table, at).sql == value.sql;
        Some((table, (0..table.columns.len()).find(is_it)?))
    }

    pub(super) fn is_category_of(&self, entry: &Entry, value: &Typed) -> bool {
        self.column_of(entry, value).is_some_and(|(table, at)| estimates::is_category(table, at))
    }

    /// The best that an index does for the entry's equalities.
    pub(super) fn lookup(&self, entry: &Entry, joins: &Joins) -> Lookup {
        let equalities = self.keys_of(entry, joins);
        let has_finer_key = equalities.len() > 1
            && equalities
                .iter()
                .any(|(_, own, other)| reads_a_row(&other.sql) && !self.is_category_of(entry, own));
        let by_index = |(index, keys): (&Index, Vec<Typed>)| {
            let by_key = |key: &Typed| {
                let own = equalities.iter().filter(|(_, own, _)| own.sql == key.sql);
                let joined = if has_finer_key && self.is_category_of(entry, key) {
                    Lookup::Broad
                } else {
                    Lookup::Narrow
                };
                own.map(|(.., other)| if reads_a_row(&other.sql) { joined } else { Lookup::SameRows }).max()
            };
            let used = Vec::from_iter(keys.iter().map_while(by_key));
            if index.is_unique() && used.len() == keys.len() {
                Some(Lookup::Narrow)
            } else {
                // It may be a list or a range, too.
                let is_limited = || {
                    joins
                        .filters_of(entry)
                        .any(|sql| sql.contains(&keys[0].sql) && is_of(sql, alias(&entry.sql)))
                };
                used.into_iter().max().or_else(|| is_limited().then_some(Lookup::SameRows))
            }
        };
        self.indexes_of(entry).into_iter().filter_map(by_index).max().unwrap_or(Lookup::None)
    }

    /// Whether SQLite would read the same range of an index for each row that the entry joins. `keyed` have an index made for them.
    fn is_rescanned(&self, entry: &Entry, joins: &Joins, keyed: &[&String]) -> bool {
        let reads_same_rows = |it: &Entry| {
            let is_filtered = joins.filters_of(it).any(|sql| is_of(sql, alias(&it.sql)));
            (is_filtered || self.keys_of(it, joins).len() > 1)
                && match self.lookup(it, joins) {
                    Lookup::SameRows => is_filtered,
                    other => other == Lookup::Broad,
                }
        };
        if !reads_same_rows(entry) {
            return false;
        }
        let mut keys = self.keys_of(entry, joins);
        keys.retain(|(.., other)| reads_a_row(&other.sql));
        let leads_to = |it: &Entry| {
            keys.iter()
                .any(|(condition, _, other)| is_of(&other.sql, alias(&it.sql)) && condition.filters(it))
                && self.lookup(it, joins) == Lookup::Narrow
        };
        // One such entry is read only once, if it can be the outermost.
        let is_rival = |it: &Entry| it.sql != entry.sql && !keyed.contains(&&it.sql) && reads_same_rows(it);
        let may_lead = joins.entries.iter().any(leads_to) && !joins.entries.iter().any(is_rival);
        !may_lead && !keys.iter().all(|(.., other)| joins.value_of(other).is_some())
    }

    /// Whether a join may begin with few rows, which it finds without those of its other entries.
    fn has_start(&self, joins: &Joins) -> bool {
        joins.entries.iter().any(|entry| {
            let is_other =
                |name: &&str| joins.entries.iter().any(|it| it.sql != entry.sql && alias(&it.sql) == *name);
            let own =
                joins.filters_of(entry).filter(|sql| reads_a_row(sql) && !aliases(sql).iter().any(is_other));
            let own = Vec::from_iter(own);
            let is_limited = |key: &Typed| {
                let mut limits = own.iter().filter(|sql| sql.contains(&key.sql));
                limits.any(|sql| !is_of(sql, alias(&entry.sql)) || !self.is_category_of(entry, key))
            };
            entry.table.is_none()
                || self.indexes_of(entry).iter().any(|(_, keys)| keys.iter().any(is_limited))
        })
    }

    /// The entry's rows that pass `filters`, with these values as further columns, which SQLite can index.
    fn with_keys<'t>(&self, entry: &Entry, keys: impl Iterator<Item = &'t Typed>, filters: &str) -> String {
        let mut columns = String::from("*");
        if entry.sql.starts_with('"') && entry.table.is_some_and(|id| has_rowid(self.catalog.table(id))) {
            columns += ", rowid AS rowid";
        }
        for (at, key) in keys.enumerate() {
            columns += &format!(", {} AS {}", key.collated(), key_column(at));
        }
        format!("(SELECT {columns} FROM {} WHERE {filters}{FENCE}) {}", entry.sql, alias(&entry.sql))
    }

    /// The equalities between a value of this entry and one of others, if they apply to its rows before any join.
    pub(super) fn keys_of<'j>(
        &self,
        entry: &Entry,
        joins: &'j Joins,
    ) -> Vec<(&'j Condition, &'j Typed, &'j Typed)> {
        let own = alias(&entry.sql);
        let key = |condition: &'j Condition| {
            let [left, right] = condition.sides.as_ref()?;
            let is_key =
                |(key, other): &(&Typed, &Typed)| is_of(&key.sql, own) && !aliases(&other.sql).contains(own);
            [(left, right), (right, left)]
                .into_iter()
                .find(is_key)
                .map(|(key, other)| (condition, key, other))
        };
        joins.conditions.iter().filter(|condition| condition.filters(entry)).filter_map(key).collect()
    }

    /// What the entry's rows must pass, as far as that needs no other entry and cannot fail.
    pub(super) fn plain_filters(&self, entry: &Entry) -> String {
        let is_plain = |it: &&Condition| {
            it.filters(entry) && is_of(&it.sql, alias(&entry.sql)) && !it.sql.contains(names::PREFIX)
        };
        let own = self.joins.conditions.iter().filter(is_plain).map(|it| it.sql.clone());
        let implied = self.keys_of(entry, &self.joins).into_iter().filter_map(|(_, key, other)| {
            let value = if other.direct.is_some() { other } else { self.joins.value_of(other)? };
            (is_column(key) && key.ty.collation() == other.ty.collation())
                .then(|| format!("{} = {}", key.collated(), value.collated()))
        });
        join(own.chain(implied).chain(["1".into()]), " AND ")
    }

    /// `texts` are the SQL of the FROM and the WHERE that have just been bound.
    pub(super) fn speed_up_joins(&mut self, mut texts: Vec<&mut String>) -> Result<()> {
        self.unnest_joins(&mut texts)?;
        self.probe_long_lists(&mut texts)?;
        self.narrow_grouped_lists(&mut texts)?;
        self.prune_partitions(&mut texts)?;
        self.narrow_unions(&mut texts);
        self.narrow_barriers(&mut texts)?;

        for list in self.second_lists() {
            texts.iter_mut().for_each(|text| **text = replace_whole(text, &list, &format!("(+{list})")));
        }
        let joins = std::mem::take(&mut self.joins);
        if !joins.conditions.iter().any(|condition| condition.sql.ends_with("*/")) {
            return Ok(());
        }
        let bytes: usize = texts.iter().map(|text| text.len()).sum();
        let mut replace =
            |old: &str, new: &str| texts.iter_mut().for_each(|text| **text = replace_whole(text, old, new));
        let is_local = |name: &&str| joins.entries.iter().any(|entry| alias(&entry.sql) == *name);
        let is_inner = |entry: &Entry| joins.outermost.as_deref() != Some(alias(&entry.sql));
        let is_outer = |value: &Typed| reads_a_row(&value.sql) && !aliases(&value.sql).iter().any(is_local);
        let (mut keyed, mut has_start) = (Vec::new(), None);
        // SQLite never indexes a series, but it can index a copy of one that is the same for all rows.
        let is_series = |entry: &Entry| entry.sql.starts_with("generate_series(") && !reads_a_row(&entry.sql);
        let has_rows = |entry: &Entry| entry.sql.starts_with(['"', '(']) || is_series(entry);
        for entry in joins.entries.iter().rev().filter(|entry| has_rows(entry) && is_inner(entry)) {
            let (own, keys) = (alias(&entry.sql), self.keys_of(entry, &joins));
            account::spend((1 + keys.len()) * bytes / SQL_BYTES_PER_STEP)?;
            for (condition, key, other) in keys.iter().filter(|_| entry.table.is_none()) {
                if let (Stands::LeftJoin(_), Some(value)) = (&condition.stands, joins.value_of(other))
                    && is_column(key)
                    && key.ty.collation() == other.ty.collation()
                {
                    // SQLite takes this into the subquery, but would not infer it across an outer join.
                    replace(
                        &condition.sql,
                        &format!("({} AND {} = {})", condition.sql, key.collated(), value.collated()),
                    );
                }
            }
            for (condition, key, other) in keys.iter().filter(|_| entry.table.is_none()) {
                // A computed column has no affinity, and SQLite indexes it for no comparison that has one. The first
                // spelling stays, so that the other side can still be looked up.
                let is_lookup = || {
                    matches!(&joins.entries[..], [_, _])
                        && joins
                            .entries
                            .iter()
                            .any(|it| condition.filters(it) && is_inner(it) && self.begins_index(it, other))
                };
                if is_column(key) && condition.sql.ends_with("*/") && !is_lookup() {
                    replace(
                        &condition.sql,
                        &format!("({} AND {} = +{})", condition.sql, key.collated(), other.collated()),
                    );
                }
            }
            // SQLite takes a list to have few rows, and would scan a table for each. So the rows that it names are copied.
            let list_of = |other: &Typed| {
                let is_list = |it: &&Entry| is_of(&other.sql, alias(&it.sql)) && is_steady_list(&it.sql);
                joins
                    .entries
                    .iter()
                    .find(is_list)
                    .filter(|_| entry.table.is_some() && entry.is_nullable && is_column(other))
            };
            let is_served = |&(condition, key, other): &(&Condition, &Typed, &Typed)| {
                let sources = aliases(&other.sql);
                let is_join = !sources.is_empty() && sources.iter().all(is_local);
                // In an inner join, SQLite may look up the other side instead.
                let is_reversible = || {
                    let mut others = joins.entries.iter().filter(|it| {
                        is_of(&other.sql, alias(&it.sql)) && condition.filters(it) && is_inner(it)
                    });
                    // It takes a function to give few rows, and for those it would rather scan a table than index it.
                    others.any(|it| {
                        (is_column(other) && (entry.table.is_some() || it.table.is_none()))
                            || self.is_indexed(it, other)
                            || keyed.contains(&&it.sql)
                    })
                };
                self.is_indexed(entry, key)
                    || (is_join
                        && (is_column(key) && !is_series(entry) && list_of(other).is_none()
                            || is_reversible()))
            };
            let mut joining =
                Vec::from_iter(keys.iter().filter(|(condition, ..)| condition.sql.ends_with("*/")));
            // However well its tables join each other, a subquery must not scan the first of them for each outer row.
            if joins.entries.len() > 1
                && joining.iter().any(|(.., other)| is_outer(other))
                && !*has_start.get_or_insert_with(|| self.has_start(&joins))
            {
                has_start = Some(true);
                joining.retain(|(.., other)| is_outer(other) || !is_column(other));
            } else if joining.is_empty()
                || (keys.iter().any(is_served) && !self.is_rescanned(entry, &joins, &keyed))
            {
                continue;
            }
            let filters = joins.conditions.iter().filter(|it| it.filters(entry) && is_of(&it.sql, own));
            let listed = joining.iter().filter(|(_, key, _)| is_column(key)).filter_map(|(_, key, other)| {
                Some(format!(
                    "{} IN (SELECT {} FROM {})",
                    key.collated(),
                    other.collated(),
                    list_of(other)?.sql
                ))
            });
            let filters = join(filters.map(|it| it.sql.clone()).chain(listed).chain(["1".into()]), " AND ");
            for (at, (condition, key, other)) in joining.iter().enumerate() {
                // Without the `+`, a column would lend the comparison an affinity that the index lacks.
                let key = layout::collate(&format!("{own}.{}", key_column(at)), key.ty);
                replace(&condition.sql, &format!("({key} = +{})", other.collated()));
            }
            replace(&entry.sql, &self.with_keys(entry, joining.iter().map(|(_, key, _)| *key), &filters));
            keyed.push(&entry.sql);
        }
        Ok(())
    }

    /// A FULL JOIN on equalities, as two left joins to the keys that either side has. A key with a NULL in it
    /// matches nothing, so it is listed for its own side alone. If ON asks more of a pair, so is every key: the left's
    /// give a left join, and the right's give the rows that this lacks. `conditions` is where those of its ON begin.
    #[inline(never)]
    pub(super) fn full_join(&mut self, left: &str, right: &str, conditions: usize) -> Option<String> {
        let entry = self.joins.entries.last().filter(|entry| entry.sql == right)?;
        let is_on_left = |sql: &str| {
            let is_left = |name: &&str| {
                self.joins.entries.iter().any(|it| alias(&it.sql) == *name && left.contains(&it.sql))
            };
            reads_a_row(sql) && aliases(sql).iter().all(is_left)
        };
        let pair = |condition: &Condition| {
            let mut sides = condition.sides.clone()?;
            sides.sort_by_key(|side| is_of(&side.sql, alias(right)));
            (is_on_left(&sides[0].sql) && is_of(&sides[1].sql, alias(right))).then_some(sides)
        };
        let conditions = &self.joins.conditions[conditions..];
        let mut pairs = Vec::from_iter(conditions.iter().filter_map(pair));
        // A row that fails a condition on its own side matches nothing, as if its key were NULL.
        let one_sided = |it: &Condition| {
            [is_on_left(&it.sql), is_of(&it.sql, alias(right))]
                .iter()
                .position(|is_on| *is_on)
                .map(|side| (side, it.sql.clone()))
        };
        let others = || conditions.iter().filter(|it| pair(it).is_none());
        let limits = Vec::from_iter(others().filter_map(one_sided));
        let rest = join(others().filter(|it| one_sided(it).is_none()).map(|it| &it.sql), " AND ");
        let lone_left =
            self.joins.entries.iter().position(|it| it.sql == left && left.starts_with(['"', '(']));
        if pairs.is_empty()
            || (!rest.is_empty() && lone_left.is_none())
            || self.volatility.is_volatile()
            || pairs.iter().any(|[_, key]| self.is_indexed(entry, key))
        {
            return None;
        }
        for (side, condition) in limits {
            let key = &mut pairs[0][side];
            *key = key.moved_to(format!("(CASE WHEN {condition} THEN {} END)", key.sql));
        }
        let merged =
            Vec::from_iter(pairs.iter().map(|[left, right]| format!("coalesce({}, {}", left.sql, right.sql)));
        for [key, _] in &mut pairs {
            if let Some((_, column)) = self.joins.merged_keys.iter().find(|(either, _)| *either == key.sql) {
                *key = key.moved_to(column.clone());
            }
        }
        let (mut operands, mut widened) = ([left, right].map(String::from), Vec::new());
        for (side, sql) in operands.iter_mut().enumerate() {
            if !pairs.iter().all(|pair| is_column(&pair[side])) {
                let at =
                    self.joins.entries.iter().position(|it| it.sql == *sql && sql.starts_with(['"', '(']))?;
                *sql = self.with_keys(&self.joins.entries[at], pairs.iter().map(|pair| &pair[side]), "1");
                for (at, pair) in pairs.iter_mut().enumerate() {
                    pair[side] = pair[side].moved_to(format!("{}.{}", alias(sql), key_column(at)));
                }
                widened.push((at, sql.clone()));
            }
        }
        widened.into_iter().for_each(|(at, sql)| self.joins.entries[at].sql = sql);
        let (keys, [left, right]) = (self.new_source(), &operands);
        for (at, either) in merged.iter().enumerate() {
            // As USING writes it, and as the client's COALESCE is written.
            self.joins
                .merged_keys
                .extend([")", ", NULL)"].map(|end| (format!("{either}{end}"), format!("{keys}.k{at}"))));
        }
        let [(list_left, join_left), (mut list_right, join_right)] =
            [(0, left), (1, right)].map(|(side, sql)| {
                let columns = || pairs.iter().map(|pair| pair[side].collated()).enumerate();
                let listed = join(columns().map(|(at, column)| format!("{column} AS k{at}")), ", ");
                let has_null = join(columns().map(|(_, column)| format!("{column} IS NULL")), " OR ");
                let is_alone = if rest.is_empty() { &has_null } else { "1" };
                let matches =
                    join(columns().map(|(at, column)| format!("{column} IS +{keys}.k{at}")), " AND ");
                (
                    format!("SELECT {listed}, iif({is_alone}, {side}, NULL) AS side FROM {sql}"),
                    format!("LEFT JOIN {sql} ON {matches}"),
                )
            });
        let mut is_wanted = format!("{keys}.side IS NOT 0");
        if let Some(at) = lone_left.filter(|_| !rest.is_empty()) {
            let equal =
                pairs.iter().map(|[left, right]| format!("{} = +{} AND ", left.collated(), right.collated()));
            let (on, lefts) =
                (join(equal, "") + &rest, self.with_keys(&self.joins.entries[at], [].iter(), "1"));
            let is_unmatched = format!("NOT EXISTS (SELECT 1 FROM {lefts} WHERE {on})");
            list_right += &format!(" WHERE {is_unmatched}");
            is_wanted = format!("CASE WHEN {keys}.side = 1 THEN {is_unmatched} WHEN {on} THEN 1 ELSE 0 END");
            self.copied_bytes += 3 * is_unmatched.len();
        }
        self.copied_bytes += left.len() + right.len();
        Some(format!(
            "({list_left} UNION {list_right}) {keys} {join_left} AND {keys}.side IS NOT 1 {join_right} AND {is_wanted}"
        ))
    }
}

impl Joins {
    /// The conditions that each of the entry's rows must meet.
    pub fn filters_of(&self, entry: &Entry) -> impl Iterator<Item = &str> {
        self.conditions.iter().filter(|it| it.filters(entry)).map(|it| &*it.sql)
    }

    /// What WHERE says that a column equals, if that reads no row.
    pub fn value_of(&self, column: &Typed) -> Option<&Typed> {
        let sides =
            self.conditions.iter().filter(|it| it.stands == Stands::Where).filter_map(|it| it.sides.as_ref());
        let mut pairs = sides.flat_map(|[left, right]| [(left, right), (right, left)]);
        pairs
            .find(|(own, value)| own.sql == column.sql && own.ty == column.ty && value.direct.is_some())
            .map(|(_, value)| value)
    }
}

impl Condition {
    /// Whether a row of the entry that fails it can be left out before any join.
    pub fn filters(&self, entry: &Entry) -> bool {
        match &self.stands {
            Stands::Where | Stands::InnerJoin => !entry.is_nullable,
            Stands::LeftJoin(right) => right == alias(&entry.sql),
            Stands::FullJoin => false,
        }
    }
}

/// Whether it is a function's rows, such as those of `unnest`, and a copy of it would give the same.
fn is_steady_list(entry: &str) -> bool {
    let volatile = [names::STORED, names::CALL_VOLATILE, names::BUILTIN_VOLATILE];
    entry.strip_prefix("(SELECT ").is_some_and(|it| it.starts_with(names::CELL))
        && entry.len() <= MAX_LIST_BYTES
        && !volatile.iter().any(|it| entry.contains(it))
        && outer_columns(entry).is_empty()
}

fn has_rowid(table: &Table) -> bool {
    table.primary_key().is_none()
}

/// Replaces `old`, but not where it is the start of a longer alias.
pub fn replace_whole(text: &str, old: &str, new: &str) -> String {
    let (mut replaced, mut copied) = (String::new(), 0);
    for (at, _) in text.match_indices(old) {
        if !text[at + old.len()..].starts_with(|next: char| next.is_ascii_digit()) {
            replaced.extend([&text[copied..at], new]);
            copied = at + old.len();
        }
    }
    replaced + &text[copied..]
}
