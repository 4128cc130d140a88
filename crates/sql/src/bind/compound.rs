//! UNION, INTERSECT and EXCEPT.

use sqlparser::ast::{SetExpr, SetOperator, SetQuantifier};
use values::{Result, Type, fail};

use super::{
    Binder, Field, MAX_SQL_BYTES, QUERY_DEPTH, SQL_BYTES_PER_STEP, Typed,
    aggregate::Window,
    order::comparable_key,
    query::{Query, seen_as},
    select::nothing_to_lock,
};
use crate::syntax::{self, refuse};

/// SQLite takes 500 in one chain.
const MOST_TERMS: usize = 400;

impl Binder<'_> {
    /// A chain of them, which SQLite also takes from left to right.
    pub(super) fn set_operations(&mut self, mut body: &SetExpr) -> Result<Query> {
        let mut chain = Vec::new();
        while let SetExpr::SetOperation { left, op, set_quantifier, right } = body {
            chain.push((op, set_quantifier, right));
            body = left;
        }
        let arm = |binder: &mut Self, body: &SetExpr| {
            let query = binder.nested(QUERY_DEPTH, |binder| binder.body(body))?;
            if query.locks { Err(nothing_to_lock()) } else { Ok(binder.open(query)) }
        };
        let first = self.sites.len();
        let mut result = arm(self, body)?;
        // What closes the chain, if another term may join it.
        let mut end = String::new();
        for (at, (operator, quantifier, right)) in chain.into_iter().rev().enumerate() {
            let left_sites = self.sites.since(first);
            let mut right = arm(self, right)?;
            self.sites.follow(left_sites.end);
            // PostgreSQL reads the smaller side first.
            if *operator == SetOperator::Intersect {
                self.sites.shuffle(left_sites);
            }
            if *operator != SetOperator::Union || *quantifier != SetQuantifier::All {
                self.sites.come_first(self.sites.since(first));
            }
            let (before, counted) =
                (result.values(), *quantifier == SetQuantifier::All && *operator != SetOperator::Union);
            let quantifier = if counted { &SetQuantifier::Distinct } else { quantifier };
            let operator = self.reconcile(&mut result, operator, quantifier, &mut right)?;
            if counted {
                (result, right) = (self.number_copies(result), self.number_copies(right));
            }
            let is_sorted = operator == "UNION ALL" && (result.is_sorted || right.is_sorted);
            // The chain goes on unless the rows so far must be cast first.
            if end.is_empty()
                || at % MOST_TERMS == 0
                || counted
                || before.iter().zip(&result.outputs).any(|(old, new)| old.sql != new.value.sql)
            {
                let source = self.new_source();
                result = Query::new(seen_as(&source, &result.outputs), format!(" FROM ({}", result.sql()));
                account::spend(result.rest.len() / SQL_BYTES_PER_STEP)?;
                end = format!(") {source}");
            } else {
                result.rest.truncate(result.rest.len() - end.len());
            }
            for (field, right) in result.outputs.iter_mut().zip(&right.outputs) {
                if operator == "EXCEPT" { field.close_inlets() } else { field.add_inlets_of(right) }
            }
            let term = format!(" {operator} {}{end}", right.sql());
            result.rest += &term;
            (result.volatility, result.is_sorted) = (self.volatility, is_sorted);
            account::spend(term.len() / SQL_BYTES_PER_STEP)?;
            if result.rest.len() > MAX_SQL_BYTES {
                return Err(syntax::too_deep());
            }
            if counted {
                result.outputs.pop();
                end.clear();
            }
        }
        Ok(result)
    }

    /// SQLite lacks INTERSECT ALL and EXCEPT ALL, but they are the plain ones once equal rows are numbered.
    fn number_copies(&mut self, query: Query) -> Query {
        let mut query = self.wrap(query);
        let window = Window::partitioned(query.values().iter().map(Typed::collated).collect(), Vec::new());
        query.outputs.push(Field::new("", Typed::new(format!("row_number() {}", window.sql()), Type::Int8)));
        query
    }

    /// Casts the two sides of a set operation to their common types, and returns SQLite's operator.
    pub(super) fn reconcile(
        &mut self,
        left: &mut Query,
        operator: &SetOperator,
        quantifier: &SetQuantifier,
        right: &mut Query,
    ) -> Result<String> {
        let name = operator.to_string();
        let all = match (operator, quantifier) {
            (SetOperator::Union, SetQuantifier::All) => true,
            (SetOperator::Minus, _) => return refuse(name),
            (_, SetQuantifier::None | SetQuantifier::Distinct) => false,
            _ => return refuse(format_args!("{name} {quantifier}")),
        };
        if left.outputs.len() != right.outputs.len() {
            fail!(SYNTAX_ERROR, "each {name} query must have the same number of columns");
        }
        for (left, right) in left.outputs.iter_mut().zip(&mut right.outputs) {
            let mut pair = self.unify(&name, vec![left.value.clone(), right.value.clone()])?;
            (right.value, left.value) = (pair.remove(1), pair.remove(0));
            left.value.nullable |= right.value.nullable;
            left.source = None;
            left.copied_bytes += right.copied_bytes + right.value.sql.len();
            if !all {
                comparable_key(&left.value)?;
            }
        }
        Ok(if all { name + " ALL" } else { name })
    }
}
