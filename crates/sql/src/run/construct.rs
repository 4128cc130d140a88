//! AND, CASE, IN and their kin, worked out without SQLite.

use values::{Result, Type, Value};

use super::{Inputs, Runner};
use crate::plan::{Construct, Direct};

/// `=`, which is NULL if either is.
fn equal(ty: Type, left: &Value, right: &Value) -> Option<bool> {
    (!left.is_null() && !right.is_null()).then(|| ty.compare(left, right).is_eq())
}

impl<'a> Runner<'a> {
    #[inline(never)]
    pub(super) fn construct(
        self,
        construct: &Construct,
        operands: &[Direct],
        inputs: Inputs<'a>,
    ) -> Result<Value> {
        account::spend(operands.len())?;
        let (operand, last) = (|at: usize| self.direct(&operands[at], inputs), operands.len() - 1);
        Ok(match *construct {
            Construct::And => values::decide(false, (0..=last).map(operand))?,
            Construct::Or => values::decide(true, (0..=last).map(operand))?,
            Construct::Not => match operand(0)? {
                Value::Bool(truth) => (!truth).into(),
                null => null,
            },
            Construct::Is(truth) => (operand(0)? == truth.into()).into(),
            Construct::Same(ty) => ty.compare(&operand(0)?, &operand(1)?).is_eq().into(),
            Construct::Case => {
                let mut at = 0;
                while at < last && operand(at)? != Value::Bool(true) {
                    at += 2;
                }
                operand(last.min(at + 1))?
            }
            Construct::Match(ty) => {
                let (subject, mut at) = (operand(0)?, 1);
                while at < last && equal(ty, &subject, &operand(at)?) != Some(true) {
                    at += 2;
                }
                operand(last.min(at + 1))?
            }
            Construct::Coalesce => {
                (0..=last).map(operand).find(|value| !matches!(value, Ok(Value::Null))).transpose()?.into()
            }
            Construct::NullIf(ty) => {
                let value = operand(0)?;
                if equal(ty, &value, &operand(1)?) == Some(true) { Value::Null } else { value }
            }
            Construct::In(ty) => {
                let (subject, list) = (operand(0)?, (1..=last).map(operand).collect::<Result<Vec<_>>>()?);
                values::decide(true, list.iter().map(|member| Ok(equal(ty, &subject, member).into())))?
            }
            Construct::Quantified(ref operator, decisive) => {
                let (subject, array) = (operand(0)?, operand(1)?);
                operator.quantify(subject, &array, decisive, &self.connection.context().env)?
            }
        })
    }
}
