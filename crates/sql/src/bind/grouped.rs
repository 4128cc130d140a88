//! Conditions on the keys of a grouped subquery or view.
//!
//! SQLite takes them in, but tests one that has a subquery only after it has made every group. And `= ANY ($1)` has one. So a
//! grouped query's WHERE has a mark, each output that is a key says how it is spelt there, and its reader fills the mark.
//! So it does with the keys of a few rows that it joins the groups to.

use std::rc::Rc;

use values::Result;

use super::{
    Binder, Field, SQL_BYTES_PER_STEP,
    joins::{is_column, replace_whole},
    postponed::outer_columns,
    scope::Clause,
};
use crate::sqlite::names;

/// Each level of views may double a condition.
const MOST_BYTES: usize = 4000;

#[derive(Clone)]
pub struct GroupKey {
    /// The SQL of the value that it is for. It does not hold for a cast of that.
    of: String,
    mark: Rc<str>,
    inside: Rc<str>,
}

impl Field {
    fn group_key(&self) -> Option<&GroupKey> {
        self.group_key.as_deref().filter(|key| key.of == self.value.sql)
    }

    /// Gives it other SQL for the same value.
    pub(super) fn respell(&mut self, sql: String) {
        self.group_key = self.group_key().map(|key| GroupKey { of: sql.clone(), ..key.clone() }.into());
        self.value.sql = sql;
    }

    /// For a field that hands on every value of `inner`.
    pub(super) fn take_group_key_of(&mut self, inner: &Field) {
        self.group_key =
            inner.group_key().map(|key| GroupKey { of: self.value.sql.clone(), ..key.clone() }.into());
    }
}

impl Binder<'_> {
    /// For a SELECT whose groups do not depend on each other. `filter` is its WHERE.
    pub(super) fn open_group_keys(&mut self, filter: &mut String, outputs: &mut [Field], keys: &[String]) {
        let is_in_from = matches!(&self.scopes[..], [.., it, _] if it.clause == Clause::Plain("FROM"));
        let is_key = |field: &Field| is_column(&field.value) && keys.contains(&field.value.sql);
        if !is_in_from || self.volatility.is_volatile() || !outputs.iter().any(is_key) {
            return;
        }
        let mark = Rc::<str>::from(format!("/*keys {}*/", self.new_source()));
        *filter = format!(" WHERE ({}){mark}", filter.strip_prefix(" WHERE ").unwrap_or("1"));
        for field in outputs.iter_mut().filter(|it| is_key(it)) {
            let (of, inside) = (field.value.sql.clone(), field.value.collated().into());
            field.group_key = Some(GroupKey { of, mark: mark.clone(), inside }.into());
        }
    }

    /// For a SELECT that hands on each of its rows by itself.
    pub(super) fn hand_group_keys_on(&self, outputs: &mut [Field]) {
        let relations = self.scopes.last().into_iter().flat_map(|scope| &scope.names.relations);
        for field in relations
            .flat_map(|it| &it.fields)
            .filter(|it| it.group_key().is_some() && !self.volatility.is_volatile())
        {
            account::charge(outputs.len());
            outputs
                .iter_mut()
                .filter(|it| it.value.sql == field.value.sql)
                .for_each(|it| it.take_group_key_of(field));
        }
    }

    /// `from` is the SQL of the FROM at hand, whose WHERE has just been bound.
    pub(super) fn narrow_groups(&mut self, from: &mut [String]) -> Result<()> {
        let relations = self.scopes.last().into_iter().flat_map(|scope| &scope.names.relations);
        let mut edits = Vec::new();
        for field in relations.flat_map(|relation| &relation.fields) {
            let Some(GroupKey { mark, inside, .. }) = field.group_key() else { continue };
            let Some(entry) = self.joins.entries.iter().find(|it| it.sql.contains(&**mark)) else { continue };
            let column = field.value.collated();
            for (_, _, other) in
                self.keys_of(entry, &self.joins).into_iter().filter(|(_, key, _)| key.collated() == column)
            {
                let keys = self.few_values_of(other).filter(|it| it.len() <= MOST_BYTES);
                edits.extend(keys.map(|keys| (mark.clone(), format!(" AND {inside} IN {keys}{mark}"))));
            }
            let starts =
                [" = ", " < ", " <= ", " > ", " >= ", " IN "].map(|operator| format!("({column}{operator}"));
            for condition in
                self.joins.filters_of(entry).filter(|it| it.len() <= MOST_BYTES && it.contains("(SELECT "))
            {
                let is_comparison = starts.iter().any(|it| condition.starts_with(it))
                    || condition.starts_with(&format!("(({column}) IN "));
                if is_comparison && !condition.contains(names::STORED) && outer_columns(condition).len() == 1
                {
                    self.copied_bytes += condition.len();
                    edits.push((
                        mark.clone(),
                        format!(" AND {}{mark}", condition.replacen(&column, inside, 1)),
                    ));
                }
            }
        }
        for (mark, narrower) in edits {
            for text in from.iter_mut().chain(self.joins.entries.iter_mut().map(|entry| &mut entry.sql)) {
                account::spend(text.len() / SQL_BYTES_PER_STEP)?;
                *text = replace_whole(text, &mark, &narrower);
            }
        }
        Ok(())
    }
}
