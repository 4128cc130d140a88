//! Taking a query's conditions into the subqueries of its FROM that call functions with effects.
//!
//! Such a subquery is [fenced](super::volatile), so SQLite would make all of its rows. PostgreSQL first applies the
//! conditions on its other columns: `FROM (SELECT id, debit(id) FROM accounts) s WHERE id = 2` debits one account.
//! So its WHERE has marks, and each of those columns says how it is spelt there. The reader keeps its own condition too.

use std::{collections::BTreeMap, rc::Rc};

use values::{Result, Volatility};

use super::{
    Binder, Field, SQL_BYTES_PER_STEP, Typed,
    joins::{alias, aliases, is_of, replace_whole},
    postponed::columns_in,
    scope::{Clause, Scope},
};
use crate::{plan::Sure, sqlite::names};

/// Each level of subqueries may double a spelling.
const MOST_BYTES: usize = 16 << 10;

/// A WHERE in which a value can be tested.
#[derive(Clone)]
struct Inlet {
    mark: String,
    /// The value's SQL there.
    sql: String,
    /// It is inside a `security_barrier` view, and so takes no condition that could show a row.
    is_guarded: bool,
    takes: Takes,
    /// It is computed above an outer join, so a row that the join made up need not have NULL for it.
    is_computed: bool,
}

/// Which conditions an inlet takes, from the most to the fewest.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Takes {
    All,
    /// An outer join on the way makes up NULLs for the rows that are left out, so some condition must reject those.
    IfNeverNull,
    /// The value there only equals the reader's, by a join.
    Constants,
    /// A condition on it has PostgreSQL leave out rows that we cannot, so a function that writes is refused. It is a rank, or
    /// a column that an outer join beside the subquery may make NULL.
    None,
}

#[derive(Clone, Default)]
pub struct Inlets {
    /// The SQL of the value that they are for. They do not hold for a cast of it.
    of: Option<Rc<str>>,
    all: Vec<Inlet>,
}

impl Field {
    fn inlets(&self) -> &[Inlet] {
        if self.inlets.of.as_deref() == Some(&self.value.sql) { &self.inlets.all } else { &[] }
    }

    fn set_inlets(&mut self, all: Vec<Inlet>) {
        self.inlets = Inlets { of: (!all.is_empty()).then(|| self.value.sql.as_str().into()), all };
    }

    /// For a field that hands on every value of `inner`.
    pub(super) fn add_inlets_of(&mut self, inner: &Field) {
        self.set_inlets([self.inlets(), inner.inlets()].concat());
    }

    /// For a field whose rows would be others if some were left out earlier, or that has several readers.
    pub(super) fn close_inlets(&mut self) {
        (self.inlets, self.group_key) = Default::default();
    }

    pub(super) fn keep_only_group_key(&mut self) {
        self.inlets = Default::default();
    }

    pub(super) fn guard_inlets(&mut self) {
        self.group_key = None;
        self.inlets.all.iter_mut().for_each(|inlet| inlet.is_guarded = true);
    }
}

fn field_in<'s>(scope: &'s Scope, sql: &str) -> Option<&'s Field> {
    let mut fields = scope.names.relations.iter().flat_map(|relation| &relation.fields);
    fields.find(|field| account::spend(1).is_ok() && field.value.sql == sql)
}

pub fn is_one_column(sql: &str) -> bool {
    columns_in(sql).next() == Some(0..sql.len())
}

fn is_rank(sql: &str) -> bool {
    ["row_number(", "rank(", "dense_rank(", "count("].iter().any(|name| sql.starts_with(name))
        && sql.contains(" OVER (")
}

impl Binder<'_> {
    pub(super) fn has_inlets(&self) -> bool {
        let relations = self.scopes.last().into_iter().flat_map(|scope| &scope.names.relations);
        relations.flat_map(|relation| &relation.fields).any(|field| !field.inlets().is_empty())
    }

    /// The inlets that have every column of this query that `sql` reads.
    fn inlets_for(&self, sql: &str) -> Vec<Inlet> {
        let Some((own, outer)) = self.scopes.split_last() else { return Vec::new() };
        let mut columns = Vec::new();
        for place in columns_in(sql) {
            match field_in(own, &sql[place.clone()]) {
                Some(field) => columns.push((place, field.inlets())),
                None if outer.iter().any(|scope| field_in(scope, &sql[place.clone()]).is_some()) => {}
                None => return Vec::new(),
            }
        }
        let spelt_at = |inlet: &Inlet| {
            let (mut spelt, mut takes) = (sql.to_owned(), Takes::All);
            for (place, inlets) in columns.iter().rev() {
                account::spend(inlets.len() + spelt.len() / SQL_BYTES_PER_STEP).ok()?;
                let column = inlets.iter().find(|it| it.mark == inlet.mark && it.sql.len() <= MOST_BYTES)?;
                spelt.replace_range(place.clone(), &format!("({})", column.sql));
                takes = takes.max(column.takes);
            }
            Some(Inlet { sql: spelt, takes, ..inlet.clone() })
        };
        columns.first().into_iter().flat_map(|(_, inlets)| *inlets).filter_map(spelt_at).collect()
    }

    /// Whether it is a column of this query, and compares as that does.
    fn is_uncast(&self, key: &Typed) -> bool {
        let field = self.scopes.last().and_then(|scope| field_in(scope, &key.sql));
        is_one_column(&key.sql) && field.is_some_and(|it| it.value.ty.collation() == key.ty.collation())
    }

    /// Whether each outer join that makes up a NULL for `column` does so for `other` too.
    pub(super) fn is_null_with(&self, column: &str, other: &str) -> bool {
        let marks = |sql| {
            let inlets = self.inlets_for(sql).into_iter().filter(|it| it.takes != Takes::All);
            Vec::from_iter(inlets.map(|it| (it.mark, it.takes, it.is_computed)))
        };
        aliases(column) == aliases(other) && marks(column) == marks(other)
    }

    /// What a subquery's column was written as if that is a constant, and otherwise the value itself.
    fn constant_behind<'v>(&'v self, value: &'v Typed) -> &'v Typed {
        let field = self.scopes.last().and_then(|scope| field_in(scope, &value.sql));
        let constant = field.and_then(|it| it.behind.as_ref()?.constant.as_ref());
        constant.filter(|_| self.is_uncast(value)).unwrap_or(value)
    }

    /// The conditions that go into an entry, and the constants that a join hands on to it, if each row of the result has them.
    fn conditions_for(&self, at: usize) -> Result<(Vec<Inlet>, Vec<String>)> {
        let (entry, holding) = (&self.joins.entries[at], self.joins.holding(at));
        let never_null = Vec::from_iter(holding.never_null.iter().flat_map(|column| self.inlets_for(column)));
        // Neither a join's NULLs nor its other spellings of a value matter to `column = constant`.
        let taken = |inlet: Inlet, is_equality: bool| {
            let witnesses =
                || never_null.iter().filter(|it| it.mark == inlet.mark && it.takes == inlet.takes);
            match inlet.takes {
                Takes::All => Some(inlet),
                Takes::Constants | Takes::IfNeverNull if is_equality && !inlet.is_computed => Some(inlet),
                Takes::Constants => None,
                Takes::IfNeverNull if witnesses().any(|it| !it.is_computed) => Some(inlet),
                _ if witnesses().next().is_some() => Some(Inlet { takes: Takes::None, ..inlet }),
                _ => None,
            }
        };
        let written = holding.conditions.iter().filter(|it| !it.searches);
        let mut inlets =
            Vec::from_iter(written.flat_map(|it| self.inlets_for(&it.sql)).filter_map(|it| taken(it, false)));
        let (all, mut constants) = (0..self.joins.entries.len(), Vec::new());
        for key in holding.keys().filter(|key| is_of(&key.sql, alias(&entry.sql))) {
            for value in holding
                .equals_of(key)?
                .into_iter()
                .skip(1)
                .map(|it| self.constant_behind(it))
                .filter(|it| !self.joins.reads(&all, &it.sql))
            {
                let condition = format!("({} = {})", key.collated(), value.collated());
                account::spend(constants.len())?;
                if !constants.contains(&condition) {
                    let found = self.inlets_for(constants.push_mut(condition));
                    inlets.extend(found.into_iter().filter_map(|inlet| taken(inlet, self.is_uncast(key))));
                }
            }
        }
        inlets.retain(|inlet| entry.sql.contains(&format!("/*first {}*/", inlet.mark)));
        constants.retain(|it| !holding.is_nullable && !holding.conditions.iter().any(|own| own.sql == *it));
        Ok((inlets, constants))
    }

    /// `from` and `filter` are the SQL of the FROM and the WHERE that have just been bound.
    pub(super) fn fill_inlets(&mut self, from: &mut [String], filter: &mut String) -> Result<()> {
        if !self.has_inlets() {
            return Ok(());
        }
        let mut filled = Vec::new();
        for at in 0..self.joins.entries.len() {
            let (inlets, constants) = self.conditions_for(at)?;
            filled.extend(inlets);
            // A lateral entry runs for each row on its left that is not ruled out by then.
            for constant in constants.iter().filter(|it| !it.contains(names::PREFIX)) {
                *filter =
                    format!(" WHERE {constant} AND ({})", filter.strip_prefix(" WHERE ").unwrap_or("1"));
            }
        }
        for Inlet { mark, sql, is_guarded, takes, is_computed: _ } in filled {
            if takes == Takes::None {
                self.sites.doubt(self.sites.since(self.joins.first_site), Sure::None);
                continue;
            }
            // One that may fail stays behind the subquery's own conditions, which may be its guards.
            let (old, new) = match sql.contains(names::PREFIX) {
                true if is_guarded => continue,
                true => (format!("/*last {mark}*/"), format!(" AND {sql}/*last {mark}*/")),
                false => (format!("/*first {mark}*/"), format!("{sql} AND /*first {mark}*/")),
            };
            let entries = self.joins.entries.iter_mut().map(|entry| &mut entry.sql);
            for text in from.iter_mut().chain(entries) {
                account::spend(text.len() / SQL_BYTES_PER_STEP)?;
                *text = replace_whole(text, &old, &new);
            }
        }
        self.hand_inlets_on()
    }

    /// Leaves each column with the inlets that this query's reader can reach through the joins.
    fn hand_inlets_on(&mut self) -> Result<()> {
        let (mut nullable, mut by_equality) = (Vec::new(), Vec::new());
        for (at, entry) in self.joins.entries.iter().enumerate() {
            let (own, holding) = (alias(&entry.sql), self.joins.holding(at));
            nullable.extend(holding.is_nullable.then_some(own));
            for key in holding.keys().filter(|key| is_of(&key.sql, own) && self.is_uncast(key)) {
                for other in holding.equals_of(key)?.into_iter().skip(1).filter(|it| self.is_uncast(it)) {
                    let inlets = self.inlets_for(&key.sql).into_iter();
                    by_equality.extend(inlets.map(|inlet| (other.sql.clone(), inlet)));
                }
            }
        }
        let Some(Scope { names, .. }) = self.scopes.last_mut() else { return Ok(()) };
        let fields = names.relations.iter().flat_map(|relation| &relation.fields);
        let all = BTreeMap::from_iter(fields.flat_map(Field::inlets).map(|it| (it.mark.clone(), it.clone())));
        for field in names.relations.iter_mut().flat_map(|relation| &mut relation.fields) {
            account::spend(by_equality.len() + all.len() * all.len())?;
            let mut inlets = field.inlets().to_vec();
            let is_nullable = nullable.iter().any(|entry| is_of(&field.value.sql, entry));
            if is_nullable {
                inlets.iter_mut().for_each(|inlet| inlet.takes = inlet.takes.max(Takes::IfNeverNull));
            }
            let equal =
                by_equality.iter().filter(|it| it.0 == field.value.sql).map(|it| (&it.1, Takes::Constants));
            for (inlet, takes) in
                equal.chain(all.values().filter(|_| is_nullable).map(|it| (it, Takes::None)))
            {
                if !inlets.iter().any(|own| own.mark == inlet.mark) {
                    inlets.push(Inlet { takes: inlet.takes.max(takes), ..inlet.clone() });
                }
            }
            field.set_inlets(inlets);
        }
        Ok(())
    }

    /// Gives inlets to the outputs of the SELECT at hand. Those for which `decides` holds can be tested before its
    /// rows are merged. `filter` is its WHERE.
    pub(super) fn open_inlets(
        &mut self,
        filter: &mut String,
        outputs: &mut [Field],
        decides: impl Fn(usize, &Field) -> bool,
    ) {
        outputs.iter_mut().for_each(Field::close_inlets);
        let is_in_from = matches!(&self.scopes[..], [.., it, _] if it.clause == Clause::Plain("FROM"));
        if !is_in_from || self.volatility != Volatility::Effectful {
            return;
        }
        let (mark, mut is_open) = (self.new_source(), false);
        // A function that we only take for STABLE is VOLATILE to PostgreSQL.
        let is_steady = |it: &Typed| !it.volatility.is_volatile() && !it.sql.contains(names::STORED_VOLATILE);
        for (at, field) in outputs.iter_mut().enumerate().filter(|(_, it)| is_steady(&it.value)) {
            let own = &field.value.sql;
            // In SQLite a collation would rise through whatever the reader makes of the value, but not out of a subquery.
            let sql = if own.contains("COLLATE") { format!("(SELECT {own})") } else { own.clone() };
            let (mut inlets, takes) = match decides(at, field) {
                true => (self.inlets_for(&sql), Takes::All),
                false if is_rank(own) => (Vec::new(), Takes::None),
                false => continue,
            };
            if !inlets.is_empty() && !self.is_uncast(&field.value) {
                // Equal values may be spelt differently.
                inlets.retain(|inlet| inlet.takes != Takes::Constants);
                inlets.iter_mut().for_each(|inlet| inlet.is_computed |= inlet.takes != Takes::All);
            }
            inlets.push(Inlet { mark: mark.clone(), sql, is_guarded: false, takes, is_computed: false });
            field.set_inlets(inlets);
            is_open = true;
        }
        if is_open {
            let own = filter.strip_prefix(" WHERE ").unwrap_or("1");
            // PostgreSQL takes stored code to cost more than any of the reader's conditions.
            let tests = super::few::operands(own, " AND ");
            let cheap = tests.iter().take_while(|it| !it.contains(names::STORED_VOLATILE)).count();
            *filter = match tests.split_at(cheap) {
                (before, after @ [_, ..]) => {
                    let before = super::join(before.iter().chain(&["1"]), " AND ");
                    format!(" WHERE /*first {mark}*/({before})/*last {mark}*/ AND ({})", after.join(" AND "))
                }
                _ => format!(" WHERE /*first {mark}*/({own})/*last {mark}*/"),
            };
        }
    }
}
