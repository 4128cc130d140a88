//! Integer arithmetic. It is done in 64 bits and checked against the result's type, and it never
//! allocates unless it fails.

use super::Scalars;
use crate::{
    Function, Result, Type, Value,
    error::division_by_zero,
    fail,
    routine::{Call, Scalar},
};

/// An operator on two integers, for a caller to whom making a [`Call`] would cost many times the work.
#[derive(Clone, Copy)]
pub struct Arithmetic(fn(i64, i64) -> Option<i64>, Type);

impl Arithmetic {
    pub fn of(function: &Function) -> Option<Self> {
        let operation = match (function.name, function.args.len()) {
            ("+", 2) => i64::checked_add,
            ("-", 2) => i64::checked_sub,
            ("*", 2) => i64::checked_mul,
            ("/", 2) => i64::checked_div,
            ("%", 2) => i64::checked_rem,
            _ => return None,
        };
        let mut types = function.args.iter().chain([&function.result]);
        types.all(|ty| ty.is_integer()).then_some(Self(operation, function.result))
    }

    /// With `None`, the function itself has the answer or the error.
    #[inline]
    pub fn apply(self, left: i64, right: i64) -> Option<i64> {
        self.0(left, right).filter(|&result| holds(self.1, result))
    }
}

pub fn add(table: &mut Scalars) {
    let arithmetic: [(&str, Scalar); 4] = [
        ("+", |call| fit(call.result, call[0].int().checked_add(call[1].int()))),
        ("-", |call| fit(call.result, call[0].int().checked_sub(call[1].int()))),
        ("*", |call| fit(call.result, call[0].int().checked_mul(call[1].int()))),
        ("/", |call| fit(call.result, call[0].int().checked_div(divisor(call)?))),
    ];
    let types = ["int2", "int4", "int8"];
    for ty in types {
        for other in types {
            for (name, body) in arithmetic {
                table.add(&format!("{name}({ty}, {other}) -> {}", ty.max(other)), body);
            }
        }
        table.add(&format!("% mod({ty}, {ty}) -> {ty}"), |call| {
            Ok(call[0].int().wrapping_rem(divisor(call)?).into())
        });
        table.add(&format!("@ abs({ty}) -> {ty}"), |call| fit(call.result, call[0].int().checked_abs()));
        table.add(&format!("-({ty}) -> {ty}"), |call| fit(call.result, call[0].int().checked_neg()));
        table.add(&format!("+({ty}) -> {ty}"), |call| Ok(call[0].clone()));
        table.add(&format!("~({ty}) -> {ty}"), |call| Ok((!call[0].int()).into()));
        table.add(&format!("&({ty}, {ty}) -> {ty}"), |call| Ok((call[0].int() & call[1].int()).into()));
        table.add(&format!("|({ty}, {ty}) -> {ty}"), |call| Ok((call[0].int() | call[1].int()).into()));
        table.add(&format!("#({ty}, {ty}) -> {ty}"), |call| Ok((call[0].int() ^ call[1].int()).into()));
        table.add(&format!("<<({ty}, int4) -> {ty}"), |call| Ok(shift(call, i64::wrapping_shl)));
        table.add(&format!(">>({ty}, int4) -> {ty}"), |call| Ok(shift(call, i64::wrapping_shr)));
    }
    for ty in ["int4", "int8"] {
        table.add(&format!("gcd({ty}, {ty}) -> {ty}"), |call| fit(call.result, gcd(call).try_into().ok()));
        table.add(&format!("lcm({ty}, {ty}) -> {ty}"), |call| {
            let product = u128::from(call[0].int().unsigned_abs()) * u128::from(call[1].int().unsigned_abs());
            fit(call.result, (product / u128::from(gcd(call).max(1))).try_into().ok())
        });
    }
    table.add("to_hex(int4) -> text", |call| Ok(format!("{:x}", call[0].int() as i32).into()));
    table.add("to_hex(int8) -> text", |call| Ok(format!("{:x}", call[0].int()).into()));
}

/// The value, if there is one and the integer type holds it.
#[inline]
pub fn fit(ty: Type, value: Option<i64>) -> Result<Value> {
    match value {
        Some(value) if holds(ty, value) => Ok(Value::Int(value)),
        _ => fail!(OUT_OF_RANGE, "{ty} out of range"),
    }
}

#[inline]
fn holds(ty: Type, value: i64) -> bool {
    match ty {
        Type::Int8 | Type::Money => true,
        Type::Int4 => i32::try_from(value).is_ok(),
        Type::Int2 => i16::try_from(value).is_ok(),
        Type::Oid => u32::try_from(value).is_ok(),
        _ => false,
    }
}

fn divisor(call: &Call) -> Result<i64> {
    Some(call[1].int()).filter(|&divisor| divisor != 0).ok_or_else(division_by_zero)
}

/// Shifts wrap, as the processor's do, and a smallint is shifted as an integer.
fn shift(call: &Call, shift: fn(i64, u32) -> i64) -> Value {
    let (value, bits) = (call[0].int(), call[1].int() as u32);
    Value::Int(match call.result {
        Type::Int2 => (shift(value, bits % 32) as i16).into(),
        Type::Int4 => (shift(value, bits % 32) as i32).into(),
        _ => shift(value, bits),
    })
}

fn gcd(call: &Call) -> u64 {
    let (mut a, mut b) = (call[0].int().unsigned_abs(), call[1].int().unsigned_abs());
    while b != 0 {
        (a, b) = (b, a % b);
    }
    a
}
