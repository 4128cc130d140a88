//! Taking a query's conditions into the subqueries of its FROM that call functions with effects.
//!
//! Such a subquery is [fenced](super::volatile), so SQLite would make all of its rows. PostgreSQL first applies the
//! conditions on its other columns: `FROM (SELECT id, debit(id) FROM accounts) s WHERE id = 2` debits one account.
//! So its WHERE has marks, and each of those columns says how it is spelt there. The reader keeps its own condition too.

use std::rc::Rc;

use values::{Result, Volatility};

use super::{
    Binder, Field, SQL_BYTES_PER_STEP,
    joins::{Stands, alias, is_column, is_of, replace_whole},
    postponed::outer_columns,
    scope::{Clause, Scope},
};
use crate::sqlite::names;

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
        self.inlets = Inlets::default();
    }

    pub(super) fn guard_inlets(&mut self) {
        self.inlets.all.iter_mut().for_each(|inlet| inlet.is_guarded = true);
    }
}

fn field_in<'s>(scope: &'s Scope, sql: &str) -> Option<&'s Field> {
    let mut fields = scope.names.relations.iter().flat_map(|relation| &relation.fields);
    fields.find(|field| account::spend(1).is_ok() && field.value.sql == sql)
}

impl Binder<'_> {
    fn has_inlets(&self) -> bool {
        let relations = self.scopes.last().into_iter().flat_map(|scope| &scope.names.relations);
        relations.flat_map(|relation| &relation.fields).any(|field| !field.inlets().is_empty())
    }

    /// The inlets that have every column of this query that `sql` reads.
    fn inlets_for(&self, sql: &str) -> Vec<Inlet> {
        let Some((own, outer)) = self.scopes.split_last() else { return Vec::new() };
        let mut columns = Vec::new();
        for place in outer_columns(sql) {
            match field_in(own, &sql[place.clone()]) {
                Some(field) => columns.push((place, field.inlets())),
                None if outer.iter().any(|scope| field_in(scope, &sql[place.clone()]).is_some()) => {}
                None => return Vec::new(),
            }
        }
        let spelt_at = |inlet: &Inlet| {
            let mut spelt = sql.to_owned();
            for (place, inlets) in columns.iter().rev() {
                account::spend(inlets.len() + spelt.len() / SQL_BYTES_PER_STEP).ok()?;
                let column = inlets.iter().find(|it| it.mark == inlet.mark && it.sql.len() <= MOST_BYTES)?;
                spelt.replace_range(place.clone(), &format!("({})", column.sql));
            }
            Some(Inlet { sql: spelt, ..inlet.clone() })
        };
        columns.first().into_iter().flat_map(|(_, inlets)| *inlets).filter_map(spelt_at).collect()
    }

    /// `from` is the SQL of the FROM whose WHERE has just been bound.
    pub(super) fn fill_inlets(&mut self, from: &mut [String]) -> Result<()> {
        if !self.has_inlets() {
            return Ok(());
        }
        let (joins, mut filled) = (&self.joins, Vec::new());
        for entry in &joins.entries {
            let holding = joins.conditions.iter().filter(|it| it.filters(entry) && !it.searches);
            let mut conditions = Vec::from_iter(holding.map(|it| it.sql.clone()));
            // An equality rejects the NULLs of an outer join too, and hands a constant on across a join.
            for condition in &joins.conditions {
                let Some([left, right]) = &condition.sides else { continue };
                for (own, other) in [(left, right), (right, left)] {
                    let value = match condition.filters(entry) {
                        true => joins.value_of(other),
                        false => Some(other).filter(|_| condition.stands == Stands::Where && is_column(own)),
                    };
                    let is_alike = own.ty.collation() == other.ty.collation();
                    let value = value.filter(|_| is_alike && is_of(&own.sql, alias(&entry.sql)));
                    conditions.extend(value.map(|it| format!("({} = {})", own.collated(), it.collated())));
                }
            }
            let inlets = conditions.iter().flat_map(|condition| self.inlets_for(condition));
            filled.extend(inlets.filter(|inlet| entry.sql.contains(&format!("/*first {}*/", inlet.mark))));
        }
        for Inlet { mark, sql, is_guarded } in filled {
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
        // A reader's condition may accept the NULLs that an outer join makes up for the rows that it left out.
        let nullable = Vec::from_iter(self.joins.entries.iter().filter(|it| it.is_nullable));
        let relations = self.scopes.last_mut().into_iter().flat_map(|scope| &mut scope.names.relations);
        for field in relations.flat_map(|relation| &mut relation.fields) {
            if nullable.iter().any(|entry| is_of(&field.value.sql, alias(&entry.sql))) {
                field.close_inlets();
            }
        }
        Ok(())
    }

    /// Gives inlets to the outputs of the SELECT at hand. Those for which `decides` holds can be tested before its
    /// rows are merged. `filter` is its WHERE, unless it has no FROM.
    pub(super) fn open_inlets(
        &mut self,
        filter: Option<&mut String>,
        outputs: &mut [Field],
        decides: impl Fn(usize, &Field) -> bool,
    ) {
        outputs.iter_mut().for_each(Field::close_inlets);
        let is_in_from = matches!(&self.scopes[..], [.., it, _] if it.clause == Clause::Plain("FROM"));
        let Some(filter) = filter.filter(|_| is_in_from && self.volatility == Volatility::Effectful) else {
            return;
        };
        let mark = self.new_source();
        let own = filter.strip_prefix(" WHERE ").unwrap_or("1");
        *filter = format!(" WHERE /*first {mark}*/({own})/*last {mark}*/");
        for (at, field) in outputs.iter_mut().enumerate() {
            // In SQLite a collation would rise through whatever the reader makes of the value.
            let is_movable = !field.value.volatility.is_volatile() && !field.value.sql.contains("COLLATE");
            if is_movable && decides(at, field) {
                let sql = field.value.sql.clone();
                let mut inlets = self.inlets_for(&sql);
                inlets.push(Inlet { mark: mark.clone(), sql, is_guarded: false });
                field.set_inlets(inlets);
            }
        }
    }
}
