//! What the clauses of a query do to the [turns](super::turns) of the volatile calls in it.

use std::ops::Range;

use sqlparser::ast::{self, Expr, SelectItem};
use syntax::walk::{Met, Walk};
use values::Result;

use super::{
    Binder,
    function::is_set_function,
    interpreted::labelled,
    joins::{alias, is_of},
    scope::Clause,
    volatile::{FENCE, conjuncts},
};
use crate::{catalog::Relation, notify::notifies, sqlite::names};

/// Where the sites of one SELECT are. Those of HAVING and of the keys to sort by follow.
pub struct Parts {
    pub from: Range<usize>,
    pub outputs: Range<usize>,
    pub filter: Range<usize>,
}

impl Binder<'_> {
    /// For a SELECT whose clauses have all been bound. These are the SQL of its keys to group by, and of those by which it may
    /// then first sort or compare its rows.
    pub(super) fn place_calls(&mut self, parts: &Parts, groups: Option<&[String]>, order: &[&String]) {
        let (Parts { from, outputs, filter }, keys) = (parts, self.sites.since(parts.filter.end));
        if self.joins.entries.len() > 1 {
            self.sites.shuffle(filter.clone());
        }
        let inputs = [from.clone(), filter.clone()];
        if let Some(groups) = groups {
            self.before_sort(&inputs, &Vec::from_iter(groups));
        } else if self.scope().windowed {
            inputs.iter().for_each(|range| self.sites.run_ahead(range.clone()));
        }
        let is_by_group = groups.is_some_and(|groups| order.iter().any(|key| groups.contains(key)));
        if !order.is_empty() && !is_by_group {
            let is_sorted = match groups {
                Some(_) => self.before_sort(&[keys], &[]),
                None => self.before_sort(&[from.clone(), filter.clone(), keys], order),
            };
            // Those are the arguments of its aggregates. Other outputs wait until the rows are sorted.
            self.sites.catch_up(if is_sorted { outputs.clone() } else { 0..0 });
        }
        // PostgreSQL makes the sets of a select list after it has sorted, and we do before.
        let calls = self.scope().generators.iter().flat_map(|(_, calls)| calls);
        if !order.is_empty() && calls.into_iter().any(|it| it.contains(names::STORED_VOLATILE)) {
            self.sites.run_ahead(outputs.clone());
        }
        if !outputs.is_empty() {
            self.sites.set_apart(from.start);
        }
    }

    /// Whether the select list at hand had a call of the database's own that gives a set, which has been moved to its FROM.
    pub(super) fn lists_own_set(&self) -> bool {
        self.scopes.last().is_some_and(|scope| scope.names.relations.iter().any(|it| it.name == "the set"))
    }

    /// For the calls beneath a sort. They all come first, unless the rows may have the order of one of its `keys` already, and
    /// then this is false. Either plan may use the index of a table in FROM, but only PostgreSQL's looks into a subquery.
    fn before_sort(&mut self, beneath: &[Range<usize>], keys: &[&String]) -> bool {
        let entries = &self.joins.entries;
        let is_key = |own: &str| keys.iter().any(|key| is_of(key, own));
        let is_sorted =
            entries.iter().map(|it| alias(&it.sql)).any(|own| self.sorted.contains(own) && is_key(own));
        let has_key =
            |entry| self.indexes_of(entry).iter().flat_map(|it| &it.1).any(|it| keys.contains(&&it.sql));
        let is_indexed = beneath.iter().any(|it| !it.is_empty()) && entries.iter().any(has_key);
        let relations = self.scopes.last().into_iter().flat_map(|scope| &scope.names.relations);
        let mut sources = relations
            .flat_map(|it| &it.fields)
            .filter(|it| keys.contains(&&it.value.sql))
            .filter_map(|it| it.source);
        let is_indexed_within = sources.any(|(id, number)| {
            let Some(Relation::Table(table)) = self.catalog.find_id(id) else { return true };
            table.indexes.iter().any(|index| usize::try_from(number - 1).is_ok_and(|at| index.mentions(at)))
        });
        for range in beneath.iter().cloned() {
            match () {
                _ if is_sorted || !keys.is_empty() && self.lists_own_set() => self.sites.run_ahead(range),
                _ if is_indexed => self.sites.shuffle(range),
                _ if is_indexed_within => self.sites.come_first_if_apart(range),
                _ => self.sites.come_first(range),
            }
        }
        !is_sorted && !is_indexed
    }

    /// Whether a part of this WHERE may be [put before](Self::test_before_members) the entries of FROM.
    pub(super) fn may_test_first(&self, from: &[String], filter: Option<&Expr>) -> bool {
        let is_member =
            |entry: &String| entry.contains(names::MEMBER) || entry.contains(super::unread::MEMBER);
        self.calls_volatile_code() && from.iter().any(is_member) && filter.is_some_and(has_subquery)
    }

    /// PostgreSQL tests a condition that reads no row of its query first, and if that fails it runs no member of a WITH. SQLite
    /// would fetch a row first if the condition has a subquery, so that is also put before the entries of FROM.
    pub(super) fn test_before_members(
        &mut self,
        from: &mut Vec<String>,
        filter: Option<&Expr>,
        sites: Range<usize>,
    ) -> Result<()> {
        if !self.may_test_first(from, filter) {
            return Ok(());
        }
        let mut tests = Vec::new();
        for written in filter.into_iter().flat_map(conjuncts).filter(|it| has_subquery(it)) {
            let (references, own_sites) = (self.scope().references, self.sites.len());
            let (test, volatility) = self.tracking(|binder| {
                binder.in_clause(Clause::WHERE, |binder| binder.condition(written, "WHERE"))
            })?;
            self.sites.take(own_sites);
            tests.extend(
                (self.scope().references == references && !volatility.is_volatile()).then_some(test.sql),
            );
        }
        if !tests.is_empty() {
            self.sites.run_ahead(sites);
            *from = vec![format!(
                "(SELECT 1 WHERE {}{FENCE}) CROSS JOIN {}",
                tests.join(" AND "),
                from.join(" CROSS JOIN ")
            )];
        }
        Ok(())
    }

    /// Whether the rows of a function in SQL must all be made, though only some may be read.
    pub(super) fn must_run_to_its_end(&self, function: &catalog::objects::Function) -> bool {
        let draws = |part: Met| matches!(part, Met::Expr(Expr::Function(call)) if syntax::qualified(&call.name).is_ok_and(|it| ["nextval", "setval"].contains(&&*it.1)));
        function.volatility == 'v'
            && syntax::query(&function.query).is_ok_and(|it| self.may_have_effects(&*it) || it.has(draws))
    }

    pub(super) fn may_have_effects(&self, tree: &impl Walk) -> bool {
        tree.has(|part| match part {
            Met::Expr(Expr::Function(ast::Function { name, .. }))
            | Met::Factor(
                ast::TableFactor::Table { name, args: Some(_), .. } | ast::TableFactor::Function { name, .. },
            ) => notifies(part) || self.functions_named(name).any(|it| it.volatility == 'v'),
            _ => false,
        })
    }
}

fn has_subquery(expr: &Expr) -> bool {
    expr.has(|part| matches!(part, Met::Query(_)))
}

/// Whether some outputs are calls that give sets, and none is worked out from one. PostgreSQL then works the others out once more
/// than there are rows.
pub fn only_lists_sets(outputs: &[SelectItem]) -> bool {
    let is_set = |expr: &Expr| matches!(expr, Expr::Function(call) if syntax::qualified(&call.name).is_ok_and(|it| is_set_function(&it.1)));
    let has_set = |expr: &&Expr| expr.has(|part| matches!(part, Met::Expr(it) if is_set(it)));
    let written = outputs.iter().filter_map(labelled).map(|it| syntax::unparenthesized(it.1));
    written.clone().any(is_set) && written.filter(has_set).all(is_set)
}
