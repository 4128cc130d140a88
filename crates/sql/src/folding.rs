//! Expressions that read no row. PostgreSQL works them out while it plans, so an error in one fails the
//! statement even if no row needs it, and before anything is written or drawn.
//!
//! It first discards what it can tell is dead, such as an arm of a CASE whose test is always false, and that may turn on a
//! parameter. So a plan keeps the outline of each expression that has such a constant, and each run begins by folding it.
//!
//! Whether a constant is dead may also be up to PostgreSQL's plan, as in an output of a view. If such a one fails, a query
//! goes on, since no row has needed it. A write is refused, since it might store what PostgreSQL would not.

use std::sync::Arc;

use values::{Result, SqlError, Value};

use crate::{
    plan::{Construct, Direct, Scalar},
    sqlite::context::STEPS_PER_ROW,
};

/// The outline of an expression.
#[derive(Clone)]
pub enum Fold {
    Constant(Arc<Scalar>),
    Of(Form, Arc<[Fold]>),
}

/// How an expression's operands decide which of them are alive, and what is known of its value.
#[derive(Clone, Copy, PartialEq)]
pub enum Form {
    /// All are alive. A table's column is one of these, with no operands.
    Call,
    /// The same, and a NULL among them makes it NULL.
    Strict,
    Not,
    /// All are alive, and it is the last of them.
    Last,
    /// An operation, and the value that it has if all its operands turn out to be constants.
    Computed,
    /// The first is compared with the others in turn, as by IN and BETWEEN.
    Tests,
    And,
    Or,
    /// The conjuncts of a WHERE or an ON.
    Filter,
    /// An entry of a select list, which is alive unless the query's reader leaves it out.
    Output,
    /// Its tests, then their results, and then perhaps that of ELSE.
    Case,
    Coalesce,
    /// It is planned only if it is still there once the expression around it has been folded.
    Subquery,
    /// Stands among the operands of something that PostgreSQL works out only while it runs, even from constants.
    Deferred,
    /// Only PostgreSQL's plan could tell.
    Doubtful,
}

impl Fold {
    pub fn may_fail(&self) -> bool {
        match self {
            Self::Constant(scalar) => match &**scalar {
                Scalar::Direct(direct) => may_fail(direct),
                Scalar::Query(sql, _) => sql.calls_back,
            },
            Self::Of(Form::Computed, operands) => operands[0].may_fail(),
            Self::Of(_, operands) => {
                account::spend(operands.len()).is_ok() && operands.iter().any(Self::may_fail)
            }
        }
    }
}

fn may_fail(constant: &Direct) -> bool {
    match constant {
        Direct::Call(function, arguments) if function.native.is_some() => arguments.iter().any(may_fail),
        Direct::Call(..) | Direct::Construct(Construct::Quantified(..), _) => true,
        Direct::Construct(_, operands) => operands.iter().any(may_fail),
        _ => false,
    }
}

/// What PostgreSQL would know of a value while it plans.
#[derive(PartialEq)]
enum Known {
    Value(Value),
    /// Only a row can decide it.
    Open,
    /// It may be either.
    Unsure,
}

const NULL: Known = Known::Value(Value::Null);

/// Fails if PostgreSQL would. Otherwise gives the refusal, if any, with which a statement that `writes` must end. That
/// waits, since a row may yet meet the error itself. `value_of` may leave a constant undecided.
pub fn fold(
    expressions: &[Fold],
    writes: bool,
    value_of: &dyn Fn(&Scalar) -> Result<Option<Value>>,
) -> Result<Option<SqlError>> {
    let mut folder = Folder { value_of, writes, subqueries: Vec::new(), doubt: None };
    folder.query(expressions, true)?;
    Ok(folder.doubt.map(|error| {
        let what = format!(
            "a constant that fails ({}) in a write or a definition, though no row needs it,",
            error.message
        );
        SqlError::unsupported(what, "Take the constant out, or guard it with CASE.")
    }))
}

struct Folder<'a> {
    value_of: &'a dyn Fn(&Scalar) -> Result<Option<Value>>,
    writes: bool,
    /// Those of the expression at hand, each with whether it is sure to be alive.
    subqueries: Vec<(&'a [Fold], bool)>,
    /// The first error of a constant that may be dead.
    doubt: Option<SqlError>,
}

impl<'a> Folder<'a> {
    fn query(&mut self, expressions: &'a [Fold], is_sure: bool) -> Result<()> {
        for expression in expressions {
            self.expression(expression, is_sure)?;
            for (expressions, is_sure) in std::mem::take(&mut self.subqueries) {
                self.query(expressions, is_sure)?;
            }
        }
        Ok(())
    }

    fn expression(&mut self, expression: &'a Fold, is_sure: bool) -> Result<Known> {
        account::spend(STEPS_PER_ROW)?;
        match expression {
            _ if !is_sure && !self.writes => Ok(Known::Unsure),
            Fold::Constant(scalar) => match (self.value_of)(scalar) {
                Err(error) if !is_sure => {
                    self.doubt.get_or_insert(error);
                    Ok(Known::Unsure)
                }
                value => Ok(value?.map_or(Known::Unsure, Known::Value)),
            },
            Fold::Of(form, operands) => {
                let earlier = self.subqueries.len();
                let known = match (form, &operands[..]) {
                    (Form::Computed, [Fold::Of(form, operands), Fold::Constant(value)]) => {
                        self.form(*form, operands, Some(value), is_sure)?
                    }
                    _ => self.form(*form, operands, None, is_sure)?,
                };
                match known {
                    Known::Value(_) => self.subqueries.truncate(earlier),
                    Known::Unsure => self.subqueries[earlier..].iter_mut().for_each(|it| it.1 = false),
                    Known::Open => {}
                }
                Ok(known)
            }
        }
    }

    fn form(
        &mut self,
        form: Form,
        operands: &'a [Fold],
        computed: Option<&Scalar>,
        mut is_sure: bool,
    ) -> Result<Known> {
        match form {
            Form::And | Form::Filter => return self.connective(operands, false, is_sure),
            Form::Or => return self.connective(operands, true, is_sure),
            Form::Case => return self.case(operands, is_sure),
            Form::Coalesce => return self.coalesce(operands, is_sure),
            Form::Subquery => {
                self.subqueries.push((operands, is_sure));
                return Ok(Known::Open);
            }
            Form::Deferred => return Ok(Known::Open),
            Form::Doubtful => is_sure = false,
            Form::Call
            | Form::Strict
            | Form::Not
            | Form::Last
            | Form::Tests
            | Form::Output
            | Form::Computed => {}
        }
        let mut all = Vec::new();
        for operand in operands {
            all.push(self.expression(operand, is_sure)?);
            is_sure &= form != Form::Tests || all[0] == Known::Open;
        }
        if all.iter().all(|it| matches!(it, Known::Value(_)))
            && let Some(Ok(Some(value))) = computed.map(self.value_of)
        {
            return Ok(Known::Value(value));
        }
        Ok(match (form, &all[..]) {
            (Form::Doubtful, _) => Known::Unsure,
            (Form::Output, _) => Known::Open,
            (Form::Last, [.., Known::Value(value)]) => Known::Value(value.clone()),
            (Form::Not, [Known::Value(Value::Bool(truth))]) => Known::Value((!truth).into()),
            // One of the comparisons may decide it, whatever the others read.
            (Form::Tests, [Known::Value(_), others @ ..]) if others.iter().any(|it| *it != Known::Open) => {
                Known::Unsure
            }
            (Form::Strict | Form::Not, _) if all.contains(&NULL) => NULL,
            _ if all.contains(&NULL) || all.contains(&Known::Unsure) => Known::Unsure,
            _ if all.is_empty() || all.contains(&Known::Open) => Known::Open,
            _ => Known::Unsure,
        })
    }

    fn connective(&mut self, operands: &'a [Fold], decisive: bool, mut is_sure: bool) -> Result<Known> {
        let (mut is_open, mut has_null, mut is_unsure) = (false, false, false);
        for operand in operands {
            match self.expression(operand, is_sure)? {
                Known::Value(Value::Bool(truth)) if truth == decisive => {
                    return Ok(Known::Value(truth.into()));
                }
                Known::Value(Value::Bool(_)) => {}
                Known::Value(Value::Null) => has_null = true,
                Known::Open => is_open = true,
                Known::Value(_) | Known::Unsure => (is_unsure, is_sure) = (true, false),
            }
        }
        Ok(match (is_unsure, is_open, has_null) {
            // In a condition, a NULL may pass for false.
            (true, ..) | (false, true, true) => Known::Unsure,
            (false, true, false) => Known::Open,
            (false, false, true) => NULL,
            (false, false, false) => Known::Value((!decisive).into()),
        })
    }

    fn case(&mut self, operands: &'a [Fold], mut is_sure: bool) -> Result<Known> {
        let (tests, results) = operands.split_at(operands.len() / 2);
        let (mut last, mut earlier) = (results.get(tests.len()), None);
        for (test, result) in tests.iter().zip(results) {
            match self.expression(test, is_sure)? {
                Known::Value(Value::Null | Value::Bool(false)) => continue,
                Known::Value(Value::Bool(true)) => {
                    last = Some(result);
                    break;
                }
                Known::Open => earlier = earlier.or(Some(Known::Open)),
                Known::Value(_) | Known::Unsure => {
                    (earlier, is_sure) = (earlier.or(Some(Known::Unsure)), false)
                }
            }
            self.expression(result, is_sure)?;
        }
        let last = last.map_or(Ok(NULL), |last| self.expression(last, is_sure))?;
        Ok(earlier.unwrap_or(last))
    }

    fn coalesce(&mut self, operands: &'a [Fold], mut is_sure: bool) -> Result<Known> {
        let mut first = None;
        for operand in operands {
            match self.expression(operand, is_sure)? {
                Known::Value(Value::Null) => {}
                known @ Known::Value(_) => return Ok(first.unwrap_or(known)),
                known => {
                    is_sure &= known == Known::Open;
                    first.get_or_insert(known);
                }
            }
        }
        Ok(first.unwrap_or(NULL))
    }
}
