//! Expressions that read no row. PostgreSQL works them out while it plans, so an error in one fails the
//! statement even if no row needs it, and before anything is written or drawn. A plan lists them, and
//! each run begins by working them out.
//!
//! PostgreSQL first discards what it can tell is dead: an arm of a CASE whose test is always false, or an
//! output of a subquery that nothing reads. To fail a statement that it would run is worse than to miss an
//! error that no row meets, so we list only what is sure to be alive.

use sqlparser::ast::{self, BinaryOperator, Expr};
use values::{Env, Result, Value, Volatility};

use super::{Binder, Typed, clauses::Call};
use crate::{
    plan::{Direct, Slot},
    syntax::unparenthesized,
};

#[derive(Default)]
pub struct Constants {
    pub found: Vec<Direct>,
    /// Whether what is being bound is sure to be alive.
    pub is_alive: bool,
    /// Whether a subquery has been met, whose columns may be constants in disguise.
    pub has_subquery: bool,
    /// Whether the next subquery is the whole of a value that is stored. Nothing around it can make it dead.
    pub stores_subquery: bool,
}

impl Constants {
    pub fn of_statement() -> Self {
        Self { is_alive: true, ..Self::default() }
    }

    /// Lists a value if it is a constant, in place of those after the first `earlier`, which are its parts.
    pub fn note(&mut self, earlier: usize, value: &Typed) {
        if let (true, Some(call @ Direct::Call(..))) = (self.is_alive, &value.direct)
            && is_constant(call)
        {
            self.found.truncate(earlier);
            self.found.push(call.clone());
        }
    }

    /// Whether all of an expression's operands are alive if it is.
    pub fn keeps_operands(&self, expr: &Expr) -> bool {
        use Expr::*;
        let is_column = |expr: &Expr| {
            !self.has_subquery && matches!(unparenthesized(expr), Identifier(_) | CompoundIdentifier(_))
        };
        let is_value = |expr: &Expr| matches!(expr, Value(value) if value.value != ast::Value::Null);
        // Whether only a row can decide it.
        let is_open = |test: &Expr| match unparenthesized(test) {
            BinaryOp { left: _, op: BinaryOperator::And | BinaryOperator::Or, right: _ } => false,
            BinaryOp { left, op: _, right } => is_column(left) && (is_value(right) || is_column(right)),
            IsNull(operand) | IsNotNull(operand) => is_column(operand),
            other => is_column(other),
        };
        match expr {
            BinaryOp { left, op: op @ (BinaryOperator::And | BinaryOperator::Or), right: _ } => {
                let mut earlier = &**left;
                while let BinaryOp { left, op: same, right } = earlier
                    && same == op
                    && is_open(right)
                {
                    earlier = left;
                }
                is_open(earlier)
            }
            BinaryOp { left, op: _, right: _ } => !matches!(unparenthesized(left), Tuple(_)),
            Case { operand: None, conditions, .. } => conditions.iter().all(|arm| is_open(&arm.condition)),
            Case { operand: Some(operand), conditions, .. } => {
                is_column(operand) && conditions.iter().all(|arm| is_value(&arm.condition))
            }
            Function(function) => Call::of(function).is_ok_and(|call| {
                !call.is_keyword("coalesce")
                    || call.arguments().is_ok_and(|all| all.into_iter().rev().skip(1).all(is_column))
            }),
            In { expr: operand, .. } | Between { expr: operand, .. } => is_column(operand),
            Subquery(_) => self.stores_subquery,
            Nested(_) | Cast { .. } | UnaryOp { .. } | Array(_) => true,
            _ => false,
        }
    }
}

/// Its value, if that is the same in every run and is no error.
pub fn folded(direct: &Direct) -> Option<Value> {
    match direct {
        Direct::Constant(value) => Some(value.clone()),
        Direct::Call(function, arguments) if function.volatility == Volatility::Immutable => {
            function.call(&arguments.iter().map(folded).collect::<Option<Vec<_>>>()?, &Env::default()).ok()
        }
        Direct::Call(..) | Direct::Slot(_) | Direct::Builtin(..) => None,
    }
}

fn is_constant(direct: &Direct) -> bool {
    match direct {
        Direct::Constant(_) | Direct::Slot(Slot::Argument(_)) => true,
        Direct::Call(function, arguments) => {
            function.volatility == Volatility::Immutable && arguments.iter().all(is_constant)
        }
        Direct::Slot(Slot::Input(..)) | Direct::Builtin(..) => false,
    }
}

impl Binder<'_> {
    /// Works out those listed so far, for a statement that is about to fail and so will never run.
    pub(super) fn try_constants(&self) -> Result<()> {
        self.constants.found.iter().try_for_each(|constant| self.value_of(constant).map(drop))
    }

    fn value_of(&self, constant: &Direct) -> Result<Value> {
        match constant {
            Direct::Constant(value) => value.copy(),
            &Direct::Slot(Slot::Argument(index)) if let Some(argument) = self.arguments.get(index) => {
                argument.decode(self.parameters[index], &Env::default())
            }
            Direct::Call(function, arguments) => {
                let values = arguments.iter().map(|it| self.value_of(it)).collect::<Result<Vec<_>>>()?;
                function.call(&values, &Env::default())
            }
            Direct::Slot(_) | Direct::Builtin(..) => Ok(Value::Null),
        }
    }

    /// Binds something whose constants are not listed unless `is_alive`.
    pub(super) fn alive_if<T>(
        &mut self,
        is_alive: bool,
        bind: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<T> {
        let before = self.constants.is_alive;
        self.constants.is_alive &= is_alive;
        let bound = bind(self);
        self.constants.is_alive = before;
        bound
    }

    pub(super) fn as_subquery<T>(&mut self, bind: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        self.constants.has_subquery = true;
        let is_stored = std::mem::take(&mut self.constants.stores_subquery);
        self.alive_if(is_stored, bind)
    }
}
