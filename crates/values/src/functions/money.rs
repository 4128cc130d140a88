//! The operators of `money`.

use num_traits::ToPrimitive;

use super::{Scalars, integer::fit};
use crate::{Result, Type, Value, error::division_by_zero};

pub fn add(table: &mut Scalars) {
    table.add("+(money, money) -> money", |call| fit(call.result, call[0].int().checked_add(call[1].int())));
    table.add("-(money, money) -> money", |call| fit(call.result, call[0].int().checked_sub(call[1].int())));
    table.add("/(money, money) -> float8", |call| match call[1].int() {
        0 => Err(division_by_zero()),
        divisor => Ok((call[0].int() as f64 / divisor as f64).into()),
    });
    for ty in ["int2", "int4", "int8", "float4", "float8"] {
        table.add(&format!("*(money, {ty}) -> money"), |call| times(call[0].int(), &call[1]));
        table.add(&format!("*({ty}, money) -> money"), |call| times(call[1].int(), &call[0]));
        table.add(&format!("/(money, {ty}) -> money"), |call| match (call[0].int(), &call[1]) {
            (_, Value::Int(0) | Value::Float(0.0)) => Err(division_by_zero()),
            (cents, Value::Int(divisor)) => cents
                .checked_div(*divisor)
                .map(Value::from)
                .ok_or_else(|| crate::error::wraps_around("an amount")),
            (cents, divisor) => rounded(cents as f64 / divisor.float()),
        });
    }
}

fn times(cents: i64, factor: &Value) -> Result<Value> {
    match factor {
        Value::Int(factor) => fit(Type::Money, cents.checked_mul(*factor)),
        factor => rounded(cents as f64 * factor.float()),
    }
}

fn rounded(cents: f64) -> Result<Value> {
    fit(Type::Money, cents.round_ties_even().to_i64())
}
