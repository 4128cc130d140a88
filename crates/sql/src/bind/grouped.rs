//! Conditions on the keys of a grouped subquery or view.
//!
//! SQLite takes them in, but tests one that has a subquery only after it has made every group. And `= ANY ($1)` has one. So a
//! grouped query's WHERE has a mark, each output that is a key says how it is spelt there, and its reader fills the mark.
//! So it does with the keys of a few rows that it joins the groups to. The keys of DISTINCT ON and of windows' partitions count too.

use std::rc::Rc;

use values::Result;

use super::{
    Binder, Field, SQL_BYTES_PER_STEP, Typed,
    joins::{Entry, alias, is_column, is_of, replace_whole},
    postponed::outer_columns,
    scope::Clause,
    unread::MEMBER,
    with::Rows,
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
    /// An index finds the rows of one group, and nothing else is read for them.
    is_indexed: bool,
}

/// An IN whose list is the keys of groups.
pub struct GroupedList {
    test: String,
    operand: Typed,
    key: GroupKey,
}

impl Field {
    pub(super) fn as_grouped_list(&self, test: &str, operand: &Typed) -> Option<GroupedList> {
        Some(GroupedList { test: test.into(), operand: operand.clone(), key: self.group_key()?.clone() })
    }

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
    pub(super) fn is_read_as_table(&self) -> bool {
        self.open_members > 0 || matches!(&self.scopes[..], [.., it, _] if it.clause == Clause::Plain("FROM"))
    }

    /// The outputs by whose values SQLite would look up the rows of the SELECT at hand.
    pub(super) fn indexed_outputs(&self, outputs: &[Field], filter: &str) -> Vec<String> {
        let [entry] = &self.joins.entries[..] else { return Vec::new() };
        if !self.is_read_as_table()
            || !entry.sql.starts_with('"')
            || filter.contains("SELECT ")
            || self.finder(entry).is_some()
        {
            return Vec::new();
        }
        let values = outputs.iter().map(|field| &field.value);
        values
            .filter(|it| self.begins_index(entry, it) && !self.is_category_of(entry, it))
            .map(|it| it.sql.clone())
            .collect()
    }

    /// The entry's SQL with only the group whose `key` has this value, if an index finds that.
    pub(super) fn with_one_group(&self, entry: &Entry, key: &Typed, value: &Typed) -> Option<String> {
        let mut fields = self.scopes.last()?.names.relations.iter().flat_map(|relation| &relation.fields);
        let GroupKey { mark, inside, is_indexed, .. } =
            fields.find(|it| it.value.collated() == key.collated())?.group_key()?;
        (*is_indexed && entry.sql.contains(&**mark))
            .then(|| entry.sql.replace(&**mark, &format!(" AND {inside} = {}", value.collated())))
    }

    /// For a SELECT whose groups do not depend on each other. `filter` is its WHERE.
    pub(super) fn open_group_keys(
        &mut self,
        filter: &mut String,
        outputs: &mut [Field],
        keys: &[String],
        indexed: &[String],
    ) {
        let is_key = |Field { value, .. }: &Field| {
            is_column(value) && (keys.contains(&value.sql) || keys.contains(&value.collated()))
        };
        let may_be_list = self.scopes.len() > 2 && outputs.len() == 1;
        if !(self.is_read_as_table() || may_be_list)
            || self.volatility.is_volatile()
            || !outputs.iter().any(is_key)
        {
            return;
        }
        let mark = Rc::<str>::from(format!("/*keys {}*/", self.new_source()));
        *filter = format!(" WHERE ({}){mark}", filter.strip_prefix(" WHERE ").unwrap_or("1"));
        for field in outputs.iter_mut().filter(|it| is_key(it)) {
            let (of, inside) = (field.value.sql.clone(), field.value.collated().into());
            field.group_key =
                Some(GroupKey { is_indexed: indexed.contains(&of), of, mark: mark.clone(), inside }.into());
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
            for output in outputs.iter_mut().filter(|it| it.value.sql == field.value.sql) {
                output.group_key =
                    field.group_key().map(|key| GroupKey { is_indexed: false, ..key.clone() }.into());
            }
        }
    }

    /// Such a list needs only the groups of the few rows that it is to test. `texts` are the SQL of the FROM and the WHERE at hand.
    pub(super) fn narrow_grouped_lists(&mut self, texts: &mut [&mut String]) -> Result<()> {
        for GroupedList { test, operand, key: GroupKey { mark, inside, .. } } in
            std::mem::take(&mut self.joins.grouped_lists)
        {
            let is_condition = self.joins.conditions.iter().any(|it| it.sql == test);
            if let Some(keys) =
                self.few_values_of(&operand).filter(|it| is_condition && it.len() <= MOST_BYTES)
            {
                for text in texts.iter_mut() {
                    account::spend(text.len() / SQL_BYTES_PER_STEP)?;
                    **text = text.replace(&*mark, &format!(" AND {inside} IN {keys}"));
                }
            }
        }
        Ok(())
    }

    /// `from` is the SQL of the FROM at hand, whose WHERE has just been bound.
    pub(super) fn narrow_groups(&mut self, from: &mut [String]) -> Result<()> {
        let relations = self.scopes.last().into_iter().flat_map(|scope| &scope.names.relations);
        let mut edits = Vec::new();
        for field in relations.flat_map(|relation| &relation.fields) {
            let Some(GroupKey { mark, inside, .. }) = field.group_key() else { continue };
            let has_it = |it: &&Entry| {
                it.sql.contains(&**mark)
                    || it.sql.starts_with(MEMBER) && is_of(&field.value.sql, alias(&it.sql))
            };
            let Some(entry) = self.joins.entries.iter().find(has_it) else { continue };
            let member = self
                .common_tables
                .iter()
                .position(|it| matches!(&it.rows, Rows::Named(name, _) if entry.sql.starts_with(name)));
            let column = field.value.collated();
            for (_, _, other) in
                self.keys_of(entry, &self.joins).into_iter().filter(|(_, key, _)| key.collated() == column)
            {
                let keys = self.few_values_of(other).filter(|it| it.len() <= MOST_BYTES);
                edits.extend(
                    keys.map(|keys| (member, mark.clone(), format!(" AND {inside} IN {keys}{mark}"))),
                );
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
                        member,
                        mark.clone(),
                        format!(" AND {}{mark}", condition.replacen(&column, inside, 1)),
                    ));
                }
            }
        }
        for (member, mark, narrower) in edits {
            if let Some(at) = member {
                // A member must not come to read itself, or a row of the query that reads it.
                let stands_alone = !narrower.contains(MEMBER) && outer_columns(&narrower).len() == 1;
                self.common_tables[at]
                    .narrowings
                    .iter_mut()
                    .for_each(|all| all.extend(stands_alone.then(|| (mark.clone(), narrower.clone()))));
                continue;
            }
            for text in from.iter_mut().chain(self.joins.entries.iter_mut().map(|entry| &mut entry.sql)) {
                account::spend(text.len() / SQL_BYTES_PER_STEP)?;
                *text = replace_whole(text, &mark, &narrower);
            }
        }
        Ok(())
    }
}
