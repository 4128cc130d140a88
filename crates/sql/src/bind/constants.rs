//! The outline of each expression, from which a run [folds](crate::folding) its constants.

use std::ops::Range;

use sqlparser::ast::{self, BinaryOperator, Expr, InTarget, SetExpr, UnaryOperator};
use values::{Env, Result, Value, Volatility};

use super::{
    Binder, Field, Typed, clauses::Call, postponed::outer_columns, query::Query, scope::Kind,
    unread::is_one_select,
};
use crate::{
    folding::{self, Fold, Form},
    plan::{Direct, Scalar, Slot},
    sqlite::names,
    syntax::unparenthesized,
};

#[derive(Default)]
pub struct Constants {
    /// One for each expression so far. An expression takes the place of its operands, which are the last.
    pub found: Vec<Fold>,
    /// False for a definition, which is not about to run.
    is_listing: bool,
    pub has_subquery: bool,
    /// Whether a query has been met whose columns may be constants in disguise.
    has_derived: bool,
    /// Whether such a column stands for its constant just now.
    pub unmasks: bool,
    /// Whether a test of a CASE is being bound.
    pub in_guard: bool,
}

/// What a column of a subquery in FROM was written as. That is alive only where the column is read.
#[derive(Clone)]
pub struct Behind {
    outline: Fold,
    /// Set if PostgreSQL is sure to put this in the column's place.
    pub constant: Option<Typed>,
}

/// Whether PostgreSQL works out a call of a function in SQL while it plans, if the arguments are constants.
#[derive(Clone, Copy)]
pub enum Folded {
    Always,
    /// The function's expression takes the call's place, and is folded there if it can be.
    InPlace,
    Perhaps,
}

impl Behind {
    pub fn constant(value: &Typed) -> Option<Box<Self>> {
        is_plain_constant(value).then(|| Self::of(Some(value.clone())))
    }

    /// With no constant, it may or may not be one.
    pub fn of(constant: Option<Typed>) -> Box<Self> {
        Box::new(Self { outline: Fold::Of(Form::Doubtful, [].into()), constant })
    }

    /// For each output of a query in FROM, its constant if PostgreSQL is sure to put that in the column's place.
    pub fn constants_of(query: &Query, body: &SetExpr) -> Result<Vec<Option<Box<Self>>>> {
        let is_plain =
            matches!(body, SetExpr::Values(_)) || (is_one_select(body)? && query.kind == Kind::Stored);
        let is_merged = is_plain && !query.closed && !query.locks && !query.volatility.is_volatile();
        let of_output = |field: &Field| match &field.behind {
            // A literal may have got its type since.
            Some(behind) if behind.constant.as_ref().is_some_and(|it| it.ty != field.value.ty) => {
                Self::constant(&field.value)
            }
            behind => behind.clone(),
        };
        Ok(query.outputs.iter().map(|field| of_output(field).filter(|_| is_merged)).collect())
    }
}

pub fn is_plain_constant(value: &Typed) -> bool {
    value.volatility == Volatility::Immutable && value.direct.as_ref().is_some_and(is_constant)
}

/// One that cannot fail.
pub fn is_sure_constant(value: &Typed) -> bool {
    value.volatility == Volatility::Immutable && value.direct.is_some() && !value.sql.contains(names::PREFIX)
}

/// The simpler tests that PostgreSQL makes of an IN, or of an equality of rows. `is_fixed` says which members are constants.
fn taken_apart(expr: &Expr, is_fixed: &[bool]) -> Option<Expr> {
    let join = |left: Expr, op: &BinaryOperator, right: Expr| {
        let [left, right] = [left, right].map(|it| Box::new(Expr::Nested(it.into())));
        Expr::BinaryOp { left, op: op.clone(), right }
    };
    let (tests, connective) = match expr {
        Expr::In { expr: left, target: InTarget::List(list), negated, global } if !is_row(left) => {
            let [true, is_fixed @ ..] = is_fixed else { return None };
            let members =
                |wanted| list.iter().zip(is_fixed).filter(move |it| *it.1 == wanted).map(|it| it.0.clone());
            let target = InTarget::List(members(true).collect());
            let first = Expr::In { expr: left.clone(), target, negated: *negated, global: *global };
            let op = if *negated { BinaryOperator::NotEq } else { BinaryOperator::Eq };
            let others = members(false).map(|member| join((**left).clone(), &op, member));
            (is_fixed.len() == list.len() && is_fixed.contains(&true)).then_some(())?;
            (
                Vec::from_iter([first].into_iter().chain(others)),
                if *negated { BinaryOperator::And } else { BinaryOperator::Or },
            )
        }
        Expr::BinaryOp { left, op: op @ (BinaryOperator::Eq | BinaryOperator::NotEq), right } => {
            let [left, right] = [left, right].map(|row| match unparenthesized(row) {
                Expr::Tuple(members) => Some(members.iter().collect()),
                Expr::Function(function) if is_row(row) => {
                    Call::of(function).and_then(|it| it.arguments()).ok()
                }
                _ => None,
            });
            let pairs = Vec::from_iter(left?.into_iter().zip(right?));
            (2 * pairs.len() == is_fixed.len()).then_some(())?;
            let tests =
                pairs.into_iter().map(|(left, right): (&Expr, &Expr)| join(left.clone(), op, right.clone()));
            (
                tests.collect(),
                if *op == BinaryOperator::Eq { BinaryOperator::And } else { BinaryOperator::Or },
            )
        }
        _ => return None,
    };
    tests.into_iter().reduce(|left, right| join(left, &connective, right))
}

/// Whether folding may find its value.
fn may_be_known(fold: &Fold) -> bool {
    account::charge(1);
    match fold {
        Fold::Constant(_) | Fold::Of(Form::Computed, _) => true,
        Fold::Of(Form::Coalesce | Form::Case | Form::Not, operands) => {
            operands.first().is_some_and(may_be_known)
        }
        Fold::Of(Form::And | Form::Or, operands) => operands.iter().any(may_be_known),
        Fold::Of(..) => false,
    }
}

/// The value that it has if none of its columns matters.
fn without_columns(value: &Typed) -> Typed {
    let mut sql = value.sql.clone();
    for place in outer_columns(&value.sql).into_iter().rev() {
        account::charge(sql.len() / super::SQL_BYTES_PER_STEP);
        sql.replace_range(place, "NULL");
    }
    Typed { sql, direct: None, ..value.clone() }
}

fn is_row(expr: &Expr) -> bool {
    match unparenthesized(expr) {
        Expr::Function(function) => Call::of(function).is_ok_and(|call| call.is_keyword("row")),
        other => matches!(other, Expr::Tuple(_)),
    }
}

fn has_any(folds: &[Fold], forms: &[Form]) -> bool {
    account::charge(folds.len());
    folds.iter().any(
        |fold| matches!(fold, Fold::Of(form, operands) if forms.contains(form) || has_any(operands, forms)),
    )
}

fn constant(value: &Typed) -> Fold {
    Fold::Constant(value.clone().into_scalar().into())
}

/// Whether it calls an aggregate, a window function or one that makes rows, each of which leaves its mark on the query.
fn gathers_rows(expr: &Expr) -> bool {
    let gathers = |call: Call| {
        call.over.is_some()
            || call.is_aggregate()
            || call.is_keyword("grouping")
            || values::is_set_function(&call.name)
    };
    matches!(expr, Expr::Function(function) if Call::of(function).is_ok_and(gathers))
}

fn is_fold_constant(fold: &Fold) -> bool {
    matches!(fold, Fold::Constant(_))
}

impl Constants {
    pub fn of_statement() -> Self {
        Self { is_listing: true, ..Self::default() }
    }

    pub fn into_fallible(mut self) -> Vec<Fold> {
        self.found.retain(Fold::may_fail);
        self.found
    }

    /// Makes those after the first `earlier` the operands of one.
    pub fn gather(&mut self, earlier: usize, form: Form) {
        if self.is_listing {
            let operands = self.found.drain(earlier..).collect();
            self.found.push(Fold::Of(form, operands));
        }
    }

    /// Lists a value if it is a constant, in place of those after the first `earlier`, which are its parts.
    pub fn note(&mut self, earlier: usize, value: &Typed) {
        if self.is_listing && is_plain_constant(value) && !has_any(&self.found[earlier..], &[Form::Deferred])
        {
            self.found.truncate(earlier);
            self.found.push(constant(value));
        }
    }

    /// Forgets the outlines of values that are about to be worked out, unless that may pass over a constant.
    pub fn forget(&mut self, outlines: Range<usize>) {
        use Form::*;
        if !self.has_subquery
            && !has_any(&self.found[outlines.clone()], &[Case, Coalesce, And, Or, Tests, Deferred])
        {
            self.found.drain(outlines);
        }
    }

    fn are_constant(&self, earlier: usize) -> bool {
        self.found[earlier..].iter().all(is_fold_constant)
    }

    /// Keeps the expression at hand from being a constant, as it is none for PostgreSQL.
    pub fn defer(&mut self) {
        self.gather(self.found.len(), Form::Deferred);
    }

    /// For a call of a function in SQL, whose arguments come after the first `earlier`, and its query after the first
    /// `given`. If PostgreSQL works the call out while it plans, it is left to be a constant like any other call.
    pub fn note_call(&mut self, [earlier, given]: [usize; 2], folded: Folded, has_every_argument: bool) {
        let (arguments, query) = self.found[earlier..].split_at(given - earlier);
        let is_folded = match folded {
            Folded::Always => true,
            Folded::InPlace => !has_any(query, &[Form::Deferred, Form::Subquery]),
            Folded::Perhaps => false,
        };
        // PostgreSQL works out an argument that the function has no use for.
        if is_folded
            && arguments.iter().all(|it| is_fold_constant(it) && (has_every_argument || !it.may_fail()))
        {
            self.found.truncate(given);
        } else {
            self.defer();
        }
    }

    pub fn note_read(&mut self, field: &Field) {
        let read =
            |behind: &Behind| behind.constant.as_ref().map_or_else(|| behind.outline.clone(), constant);
        self.found.extend(field.behind.as_deref().filter(|_| self.is_listing).map(read));
    }

    /// Takes its outputs from the last subquery, which is one SELECT, and puts them behind the `columns` that they become.
    pub fn take_outputs(&mut self, query: &Query, columns: &mut [Option<Box<Behind>>]) {
        let Some(Fold::Of(_, parts)) = self.found.last_mut() else { return };
        let (outputs, mut kept): (Vec<_>, Vec<_>) =
            parts.iter().cloned().partition(|part| matches!(part, Fold::Of(Form::Output, _)));
        if outputs.len() != query.outputs.len() {
            return columns.fill(None);
        }
        for ((output, field), column) in outputs.into_iter().zip(&query.outputs).zip(columns) {
            // The query itself may need it, as to sort by.
            kept.extend(field.stand_in.is_none().then(|| output.clone()));
            column.get_or_insert_with(|| Behind::of(None)).outline =
                Fold::Of(Form::Doubtful, [output].into());
        }
        *parts = kept.into();
    }

    /// For an expression that has just been bound, whose operands come after the first `earlier`.
    fn note_expression(&mut self, earlier: usize, expr: &Expr, value: &Typed, names_column: bool) {
        use Expr::*;
        if !self.is_listing || matches!(expr, Nested(_)) {
            return;
        } else if is_plain_constant(value) && self.are_constant(earlier) {
            return self.note(earlier, value);
        }
        let operands = &self.found[earlier..];
        if !gathers_rows(expr)
            && !names_column
            && value.volatility == Volatility::Immutable
            && !operands.is_empty()
            && self.are_constant(earlier)
        {
            // SQLite stops at the member that matches, and PostgreSQL works out the whole list.
            if !matches!(expr, In { expr: left, .. } if !is_row(left) && operands.iter().skip(1).any(Fold::may_fail))
            {
                self.found.truncate(earlier);
                return self.found.push(constant(value));
            }
            self.gather(earlier, Form::Call);
            self.found.push(constant(value));
            return self.gather(earlier, Form::Last);
        }
        let form = match expr {
            Identifier(_) | CompoundIdentifier(_) if operands.len() == 1 => return,
            Identifier(_) | CompoundIdentifier(_) if self.has_derived => Form::Doubtful,
            // Rows are compared member by member, so one pair may decide it. But their order is one test, of them all.
            BinaryOp { left, op: BinaryOperator::Eq | BinaryOperator::NotEq, .. }
            | In { expr: left, .. }
            | IsDistinctFrom(left, _)
            | IsNotDistinctFrom(left, _)
            | IsNull(left)
            | IsNotNull(left)
                if is_row(left) =>
            {
                Form::Doubtful
            }
            BinaryOp { left, .. } | Between { expr: left, .. } if is_row(left) => Form::Call,
            Cast { .. } if operands.len() > 1 => Form::Call,
            BinaryOp { op: BinaryOperator::And, .. } => Form::And,
            BinaryOp { op: BinaryOperator::Or, .. } => Form::Or,
            BinaryOp { op: BinaryOperator::StringConcat, .. } => Form::Call,
            UnaryOp { op: UnaryOperator::Not, .. } => Form::Not,
            BinaryOp { .. } | UnaryOp { .. } | Cast { .. } => Form::Strict,
            Between { negated, .. } if operands.len() == 1 => {
                if *negated {
                    Form::Not
                } else {
                    Form::Last
                }
            }
            In { .. } | Between { .. } => Form::Tests,
            Case { conditions, else_result, .. }
                if operands.len() == 2 * conditions.len() + usize::from(else_result.is_some()) =>
            {
                Form::Case
            }
            Case { .. } => Form::Doubtful,
            Function(function) if Call::of(function).is_ok_and(|call| call.is_keyword("coalesce")) => {
                Form::Coalesce
            }
            _ => Form::Call,
        };
        let is_computed = self.in_guard
            && matches!(form, Form::Strict | Form::Call | Form::Tests)
            && !matches!(expr, BinaryOp { left, .. } | Between { expr: left, .. } if is_row(left))
            && !gathers_rows(expr)
            && value.volatility == Volatility::Immutable
            && !operands.is_empty()
            && operands.iter().all(may_be_known)
            && !["$r", "SELECT ", names::CELL].iter().any(|it| value.sql.contains(it));
        self.gather(earlier, form);
        if is_computed {
            self.found.push(constant(&without_columns(value)));
            self.gather(earlier, Form::Computed);
        }
    }

    /// Puts the tests of a CASE in place of its operand and of what that is compared with, which come after `earlier`.
    /// There are no `tests` if they name a column.
    pub fn note_case_tests(&mut self, earlier: usize, tests: Vec<Typed>) {
        let mut parts = self.found.split_off(earlier).into_iter();
        let Some(operand) = parts.next() else { return };
        self.found.extend(parts.enumerate().map(|(at, other)| {
            let both = [operand.clone(), other];
            match tests.get(at).filter(|test| test.volatility == Volatility::Immutable) {
                Some(test) if both.iter().all(is_fold_constant) => constant(test),
                _ => Fold::Of(Form::Strict, both.into()),
            }
        }));
    }

    /// For the last subquery, if only its rows' existence matters. PostgreSQL keeps just the conditions of a plain one.
    pub fn note_exists(&mut self, query: &Query) {
        let Some(Fold::Of(_, parts)) = self.found.last_mut() else { return };
        let kept = parts.iter().filter_map(|part| match part {
            Fold::Of(Form::Filter | Form::Doubtful, _) => Some(part.clone()),
            _ if query.kind == Kind::Stored && !query.is_limited => None,
            _ => Some(Fold::Of(Form::Doubtful, [part.clone()].into())),
        });
        *parts = kept.collect();
    }
}

/// Its value, if that is the same in every run and is no error.
pub fn folded(direct: &Direct) -> Option<Value> {
    match direct {
        Direct::Constant(value) => Some(value.clone()),
        Direct::Call(function, arguments) if function.volatility == Volatility::Immutable => {
            function.call(&arguments.iter().map(folded).collect::<Option<Vec<_>>>()?, &Env::default()).ok()
        }
        Direct::Call(..)
        | Direct::Slot(_)
        | Direct::Builtin(..)
        | Direct::Stored(..)
        | Direct::Construct(..) => None,
    }
}

fn is_constant(direct: &Direct) -> bool {
    match direct {
        Direct::Constant(_) | Direct::Slot(Slot::Argument(_)) => true,
        Direct::Call(function, arguments) => {
            function.volatility == Volatility::Immutable && arguments.iter().all(is_constant)
        }
        Direct::Slot(Slot::Input(..)) | Direct::Builtin(..) | Direct::Stored(..) => false,
        // Its outline says which of its operands are worked out.
        Direct::Construct(..) => false,
    }
}

impl Binder<'_> {
    /// Works out those listed so far, for a statement that is about to fail and so will never run.
    pub(super) fn try_constants(&self) -> Result<()> {
        let value_of = |scalar: &Scalar| match scalar {
            Scalar::Direct(direct) if is_constant(direct) => self.value_of(direct).map(Some),
            _ => Ok(None),
        };
        folding::fold(&self.constants.found, false, &value_of).map(drop)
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
            Direct::Slot(_) | Direct::Builtin(..) | Direct::Stored(..) | Direct::Construct(..) => {
                Ok(Value::Null)
            }
        }
    }

    /// Outlines an expression that has just been bound. Before it there were so many outlines and references.
    pub(super) fn outline(&mut self, expr: &Expr, value: &Typed, [earlier, references]: [usize; 2]) {
        let names_column = self.references() > references;
        let is_name = matches!(unparenthesized(expr), Expr::Identifier(_) | Expr::CompoundIdentifier(_));
        let unmasked =
            (names_column && !is_name && value.volatility == Volatility::Immutable && !gathers_rows(expr))
                .then(|| self.unmasked(earlier, |binder| binder.expression_here(expr)))
                .flatten();
        let names_column = names_column && unmasked.is_none();
        if names_column && self.outline_parts(earlier, expr) {
            return;
        }
        self.constants.note_expression(earlier, expr, unmasked.as_ref().unwrap_or(value), names_column);
    }

    /// Outlines a test as the simpler ones that it stands for, if constants may decide one of those. Says whether it has.
    #[inline(never)]
    fn outline_parts(&mut self, earlier: usize, expr: &Expr) -> bool {
        const MOST_OPERANDS: usize = 16;
        let operands = &self.constants.found[earlier..];
        if !self.constants.in_guard
            || operands.len() > MOST_OPERANDS
            || has_any(operands, &[Form::Subquery, Form::Case, Form::Deferred])
        {
            return false;
        }
        let is_fixed = Vec::from_iter(operands.iter().map(is_fold_constant));
        let Some(parts) = is_fixed.contains(&false).then(|| taken_apart(expr, &is_fixed)).flatten() else {
            return false;
        };
        // Nothing inside is taken apart again, or each level would double the work.
        let own = self.constants.found.len();
        self.constants.in_guard = false;
        let is_bound = self.expression(&parts).is_ok();
        self.constants.in_guard = true;
        self.constants.found.drain(if is_bound { earlier..own } else { own..self.constants.found.len() });
        is_bound
    }

    /// Outlines BETWEEN as its two comparisons, if one of them may decide it though the other is no constant.
    pub(super) fn outline_bounds(&mut self, earlier: usize, operand: &Expr, [low, high]: [&Expr; 2]) {
        let [Fold::Constant(_), first, second] = &self.constants.found[earlier..] else { return };
        let (name, bound) = match (is_fold_constant(first), is_fold_constant(second)) {
            (true, false) => (">=", low),
            (false, true) => ("<=", high),
            _ => return,
        };
        let test = self.bound_unmasked(|binder| binder.infix(operand, name, bound));
        // Only the comparison of two constants takes its test.
        self.constants.note_case_tests(earlier, test.map_or_else(Vec::new, |test| vec![test; 2]));
        self.constants.gather(earlier, Form::And);
    }

    /// Binds an entry of a select list, and says what is behind it if it is a constant.
    pub(super) fn as_output(
        &mut self,
        bind: impl Fn(&mut Self) -> Result<Typed>,
    ) -> Result<(Typed, Option<Box<Behind>>)> {
        let (earlier, references) = (self.constants.found.len(), self.references());
        let value = bind(self)?;
        let constant = match &self.constants.found[earlier..] {
            [Fold::Constant(_)] if self.references() > references => self.unmasked(earlier, bind),
            [Fold::Constant(_)] => Some(value.clone()),
            _ => None,
        };
        self.constants.gather(earlier, Form::Output);
        Ok((value, constant.map(|constant| Behind::of(Some(constant)))))
    }

    /// Binds something again with constants in place of its columns, if its operands after `earlier` are all such.
    pub(super) fn unmasked<T>(
        &mut self,
        earlier: usize,
        bind: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Option<T> {
        let operands = &self.constants.found[earlier..];
        if operands.is_empty() || !operands.iter().all(is_fold_constant) {
            return None;
        }
        self.bound_unmasked(bind)
    }

    fn bound_unmasked<T>(&mut self, bind: impl FnOnce(&mut Self) -> Result<T>) -> Option<T> {
        if self.constants.unmasks {
            return None;
        }
        let references = self.references();
        self.constants.unmasks = true;
        let bound = self.unlisted(bind);
        self.constants.unmasks = false;
        bound.ok().filter(|_| self.references() == references)
    }

    /// Binds something whose expressions are the operands of one `form`.
    pub(super) fn as_form<T>(&mut self, form: Form, bind: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        let earlier = self.constants.found.len();
        let bound = bind(self);
        self.constants.gather(earlier, form);
        bound
    }

    /// Binds something a second time.
    pub(super) fn unlisted<T>(&mut self, bind: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        let (earlier, sites) = (self.constants.found.len(), self.sites.len());
        let bound = bind(self);
        self.constants.found.truncate(earlier);
        self.sites.take(sites);
        bound
    }

    /// Binds a query that is read as a table. Which of its outputs PostgreSQL works out is up to its plan.
    pub(super) fn as_derived<T>(&mut self, bind: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        (self.constants.has_subquery, self.constants.has_derived) = (true, true);
        self.as_form(Form::Doubtful, bind)
    }

    /// Binds a part of a definition, and lists its constants.
    pub fn with_constants<T>(&mut self, bind: impl FnOnce(&mut Self) -> Result<T>) -> Result<(T, Vec<Fold>)> {
        self.constants = Constants::of_statement();
        Ok((bind(self)?, std::mem::take(&mut self.constants).into_fallible()))
    }

    /// The query with which a definition fills a table, and its constants.
    pub fn filling_query(&mut self, query: &ast::Query) -> Result<(Query, Vec<Fold>)> {
        self.with_constants(|binder| binder.query(query).and_then(|query| binder.resolve_outputs(query)))
    }
}
