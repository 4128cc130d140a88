//! The outline of each expression, from which a run [folds](crate::folding) its constants.

use sqlparser::ast::{self, BinaryOperator, Expr, UnaryOperator};
use values::{Env, Result, Value, Volatility};

use super::{Binder, Field, Typed, clauses::Call, query::Query, scope::Kind};
use crate::{
    folding::{self, Fold, Form},
    plan::{Direct, Scalar, Slot},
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
}

/// What a column of a subquery in FROM was written as. That is alive only where the column is read.
#[derive(Clone)]
pub struct Behind {
    outline: Fold,
    /// Set if PostgreSQL is sure to put this in the column's place.
    pub constant: Option<Typed>,
}

impl Behind {
    pub fn constant(value: &Typed) -> Option<Box<Self>> {
        let outline = Fold::Of(Form::Doubtful, [].into());
        let is_constant = value.direct.as_ref().is_some_and(is_constant);
        is_constant.then(|| Box::new(Self { outline, constant: Some(value.clone()) }))
    }
}

fn constant(value: &Typed) -> Fold {
    Fold::Constant(value.clone().into_scalar().into())
}

/// Whether it calls an aggregate, a window function or one that makes rows, each of which leaves its mark on the query.
fn gathers_rows(expr: &Expr) -> bool {
    let gathers =
        |call: Call| call.over.is_some() || call.is_aggregate() || values::is_set_function(&call.name);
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
        if self.is_listing && value.direct.as_ref().is_some_and(is_constant) {
            self.found.truncate(earlier);
            self.found.push(constant(value));
        }
    }

    pub fn note_read(&mut self, field: &Field) {
        let read =
            |behind: &Behind| behind.constant.as_ref().map_or_else(|| behind.outline.clone(), constant);
        self.found.extend(field.behind.as_deref().filter(|_| self.is_listing).map(read));
    }

    /// Takes its outputs from the last subquery, which is one SELECT, for the columns that they become.
    pub fn take_outputs(&mut self, query: &Query) -> Vec<Option<Box<Behind>>> {
        let Some(Fold::Of(_, parts)) = self.found.last_mut() else { return Vec::new() };
        let (outputs, mut kept): (Vec<_>, Vec<_>) =
            parts.iter().cloned().partition(|part| matches!(part, Fold::Of(Form::Output, _)));
        if outputs.len() != query.outputs.len() {
            return Vec::new();
        }
        let is_merged = query.kind == Kind::Stored && !query.closed && !query.locks;
        let behind = outputs.into_iter().zip(&query.outputs).map(|(output, field)| {
            // The query itself may need it, as to sort by.
            kept.extend(field.stand_in.is_none().then(|| output.clone()));
            let constant =
                Behind::constant(&field.value).filter(|_| is_merged && !query.volatility.is_volatile());
            let outline = Fold::Of(Form::Doubtful, [output].into());
            Some(Box::new(Behind { outline, constant: constant.and_then(|it| it.constant) }))
        });
        let behind = behind.collect();
        *parts = kept.into();
        behind
    }

    /// For an expression that has just been bound, whose operands come after the first `earlier`.
    fn note_expression(&mut self, earlier: usize, expr: &Expr, value: &Typed, names_column: bool) {
        use Expr::*;
        if !self.is_listing || matches!(expr, Nested(_)) {
            return;
        } else if value.direct.as_ref().is_some_and(is_constant) {
            return self.note(earlier, value);
        }
        let operands = &self.found[earlier..];
        let is_keyword = |names: &[&str]| {
            matches!(expr, Function(function)
                if Call::of(function).is_ok_and(|call| names.iter().any(|name| call.is_keyword(name))))
        };
        // Any other call that is no constant may be an aggregate, or make rows.
        if (!matches!(expr, Function(_)) || is_keyword(&["coalesce", "nullif", "greatest", "least"]))
            && !names_column
            && value.volatility == Volatility::Immutable
            && !operands.is_empty()
            && operands.iter().all(is_fold_constant)
        {
            // SQLite stops at the member that matches, and PostgreSQL works out the whole list.
            if !matches!(expr, In { .. }) {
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
            BinaryOp { left, .. } | In { expr: left, .. } if matches!(unparenthesized(left), Tuple(_)) => {
                Form::Doubtful
            }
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
            _ if is_keyword(&["coalesce"]) => Form::Coalesce,
            _ => Form::Call,
        };
        self.gather(earlier, form);
    }

    /// Puts the tests of a CASE in place of its operand and of what that is compared with, which come after `earlier`.
    /// There are no `tests` if they name a column.
    pub fn note_case_tests(&mut self, earlier: usize, tests: Vec<Typed>) {
        self.note_tests(earlier, |at| tests.get(at));
    }

    /// The same for BETWEEN, where one bound may decide it though the other is no constant.
    pub fn note_bounds(&mut self, earlier: usize, tests: [Option<&Typed>; 2]) {
        if let [Fold::Constant(_), low, high] = &self.found[earlier..]
            && is_fold_constant(low) != is_fold_constant(high)
        {
            self.note_tests(earlier, |at| tests[at]);
            self.gather(earlier, Form::And);
        }
    }

    fn note_tests<'t>(&mut self, earlier: usize, test: impl Fn(usize) -> Option<&'t Typed>) {
        let mut parts = self.found.split_off(earlier).into_iter();
        let Some(operand) = parts.next() else { return };
        self.found.extend(parts.enumerate().map(|(at, other)| {
            let both = [operand.clone(), other];
            match test(at).filter(|test| test.volatility == Volatility::Immutable) {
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
        let value_of = |scalar: &Scalar| match scalar {
            Scalar::Direct(direct) => self.value_of(direct).map(Some),
            Scalar::Query(..) => Ok(None),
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
            Direct::Slot(_) | Direct::Builtin(..) => Ok(Value::Null),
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
        self.constants.note_expression(earlier, expr, unmasked.as_ref().unwrap_or(value), names_column);
    }

    /// Binds something again with constants in place of its columns, if its operands after `earlier` are all such.
    pub(super) fn unmasked<T>(
        &mut self,
        earlier: usize,
        bind: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Option<T> {
        let operands = &self.constants.found[earlier..];
        if self.constants.unmasks || operands.is_empty() || !operands.iter().all(is_fold_constant) {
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
        let earlier = self.constants.found.len();
        let bound = bind(self);
        self.constants.found.truncate(earlier);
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
