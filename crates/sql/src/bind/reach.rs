//! The argument of `lag` and its kin. PostgreSQL works it out only on the rows that the function reaches, and SQLite on
//! all of them. So an argument that may fail is worked out afterwards, from the columns of the row that was reached.

use sqlparser::ast::{BinaryOperator, Expr};
use values::Result;

use super::{Binder, Typed, clauses::Call, join};
use crate::sqlite::names;

/// Set while such an argument is being bound.
pub struct Reach {
    /// What stands before and after a value, to take it from that row.
    call: [String; 2],
    /// How many of the references so far are taken from there.
    references: usize,
}

impl Binder<'_> {
    /// The window function that `call` writes around its argument, with `otherwise` for when it reaches no row.
    pub(super) fn reached(
        &mut self,
        call: [String; 2],
        argument: &Expr,
        otherwise: Option<&Expr>,
    ) -> Result<Typed> {
        let reaches = call.join("1");
        self.scope().reach = Some(Reach { call, references: 0 });
        let value = self.expression(argument);
        self.scope().reach = None;
        let mut values = vec![value?];
        values.extend(self.expressions(otherwise)?);
        let values = self.unify("lag", values)?;
        let otherwise = values.get(1).map_or("NULL", |value| &value.sql);
        let sql = format!("(CASE WHEN {reaches} THEN {} ELSE {otherwise} END)", values[0].sql);
        self.scope().reached.push(sql.clone());
        Ok(values[0].moved_to(sql))
    }

    /// A part of such an argument.
    pub(super) fn part_reached(&mut self, mut reach: Reach, expr: &Expr) -> Result<Typed> {
        let (first, accounted) = (self.references(), reach.references);
        let whole = self.expression(expr)?;
        let mut value = whole.moved_to(reach.call.join(&whole.sql));
        value.nullable = true;
        let is_aggregate = matches!(expr, Expr::Function(function)
            if Call::of(function).is_ok_and(|call| call.is_aggregate()));
        if whole.direct.is_some() {
            value = whole;
        } else if whole.sql.contains(names::PREFIX)
            && !whole.sql.contains("SELECT ")
            && !is_aggregate
            && !self.scope().keys.contains(&whole.sql)
        {
            let before = self.references();
            self.scope().reach = Some(reach);
            let of_parts = self.unlisted(|binder| binder.expression_here(expr))?;
            reach = self.scope().reach.take().expect("each part puts it back");
            // Any column that it has named for itself would be the present row's.
            if self.references() - before == reach.references - accounted && self.references() > before {
                value = of_parts;
            }
        }
        reach.references = accounted + self.references() - first;
        self.scope().reach = Some(reach);
        Ok(value)
    }

    /// PostgreSQL calls a window function for every row, even in an operand that is then passed over. Those in `expr` come
    /// after the first `earlier`.
    pub(super) fn reach_first(&mut self, earlier: usize, expr: &Expr, value: &mut Typed) {
        let reached = &self.scope().reached[earlier..];
        let may_pass_over = || match expr {
            Expr::BinaryOp { left: _, op, right: _ } => {
                matches!(op, BinaryOperator::And | BinaryOperator::Or)
            }
            Expr::Function(function) => Call::of(function).is_ok_and(|call| call.over.is_none()),
            other => matches!(other, Expr::Case { .. } | Expr::In { .. } | Expr::Between { .. }),
        };
        if !reached.is_empty() && may_pass_over() {
            let all = join(reached.iter().map(|sql| format!("({sql} IS NULL)")), " + ");
            value.sql = format!("(CASE WHEN {all} >= 0 THEN {} END)", value.sql);
        }
    }
}
