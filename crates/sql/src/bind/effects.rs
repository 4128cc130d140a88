//! Where we may call a function more or less often than PostgreSQL.
//!
//! That shows only if the function writes, which is not known until it does: most that are declared VOLATILE do not. So the plan
//! says how far its calls can be trusted, and a write beyond that is [refused](crate::stored).

use sqlparser::ast::{self, Expr};
use syntax::walk::{Met, Walk};
use values::Result;

use super::{
    Binder,
    clauses::Clauses,
    scope::Clause,
    volatile::{FENCE, conjuncts, unrepeatable},
    write::writing,
};
use crate::{notify::notifies, plan::Calls, sqlite::names};

impl Binder<'_> {
    /// SQLite makes all rows of a volatile member of a WITH. PostgreSQL makes only those that are read.
    pub(super) fn note_eager_members(&mut self, query: &Clauses) -> Result<()> {
        let (mut eager, mut is_cut_short) = (Vec::new(), false);
        for member in query.members {
            is_cut_short |= stops_early(&member.query, &eager);
            if writing(&member.query.body).is_none()
                && (self.may_have_effects(&member.query)
                    || self.feeds_loop() && member.query.has(super::interpreted::uses_sequence)
                    || reads(&member.query, &eager))
            {
                eager.push(member);
            }
        }
        if eager.is_empty() {
            return Ok(());
        }
        is_cut_short |= query.limit.is_some() && query.order.is_empty() || stops_early(query.body, &eager);
        if is_cut_short && eager.iter().any(|member| member.query.has(notifies)) {
            return Err(unrepeatable("in a WITH query that is read only in part"));
        }
        self.calls = self.calls.max(if is_cut_short { Calls::FirstRowOnly } else { Calls::IfReadToTheEnd });
        Ok(())
    }

    /// For `operand < ALL (query)` and its like, PostgreSQL works the operand out for each row, and stops at one that decides.
    /// It reads all the rows of an IN, which has no `query` here.
    pub(super) fn note_quantified(&mut self, operand: &Expr, query: Option<&ast::Query>) {
        if self.may_have_effects(operand) {
            self.calls = Calls::Uncertain;
        } else if query.is_some_and(|query| self.may_have_effects(query)) {
            self.calls = self.calls.max(Calls::FirstRowOnly);
        }
    }

    /// PostgreSQL tests a condition that reads no row of its query first, and if that fails it runs no member of a WITH. SQLite
    /// would fetch a row first if the condition has a subquery, so that is also put before the entries of FROM.
    pub(super) fn test_before_members(
        &mut self,
        from: &mut Vec<String>,
        filter: Option<&Expr>,
    ) -> Result<()> {
        let is_member =
            |entry: &String| entry.contains(names::MEMBER) || entry.contains(super::unread::MEMBER);
        if !self.calls_volatile_code() || !from.iter().any(is_member) {
            return Ok(());
        }
        let (mut tests, has_subquery) = (Vec::new(), |part: Met| matches!(part, Met::Query(_)));
        for written in filter.into_iter().flat_map(conjuncts).filter(|it| it.has(has_subquery)) {
            let references = self.scope().references;
            let (test, volatility) = self.tracking(|binder| {
                binder.in_clause(Clause::WHERE, |binder| binder.condition(written, "WHERE"))
            })?;
            tests.extend(
                (self.scope().references == references && !volatility.is_volatile()).then_some(test.sql),
            );
        }
        if !tests.is_empty() {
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

fn reads(tree: &impl Walk, members: &[&ast::Cte]) -> bool {
    members.iter().any(|member| super::with::mentions(tree, &syntax::name(&member.alias.name)) > 0)
}

/// Whether some part of it may read only the first rows of one of these members.
fn stops_early(tree: &impl Walk, members: &[&ast::Cte]) -> bool {
    !members.is_empty()
        && tree.has(|part| match part {
            Met::Query(query) => {
                Clauses::of(query).is_ok_and(|it| it.limit.is_some() && it.order.is_empty())
                    && reads(query, members)
            }
            Met::Expr(test @ (Expr::Exists { .. } | Expr::AllOp { .. } | Expr::AnyOp { .. })) => {
                reads(test, members)
            }
            _ => false,
        })
}
