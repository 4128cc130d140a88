//! Floating-point arithmetic, in which overflow and underflow are errors.

use std::f64::consts::PI;

use super::Scalars;
use crate::{
    Result, Type, Value,
    error::division_by_zero,
    fail,
    numeric::{check_logarithm, check_power},
    routine::{Call, Scalar},
};

pub fn add(table: &mut Scalars) {
    let arithmetic: [(&str, Scalar); 4] = [
        ("+", |call| sum(call.result, call[0].float(), call[1].float())),
        ("-", |call| sum(call.result, call[0].float(), -call[1].float())),
        ("*", |call| {
            let (left, right) = (call[0].float(), call[1].float());
            fit(
                call.result,
                left * right,
                left.is_infinite() || right.is_infinite(),
                left == 0.0 || right == 0.0,
            )
        }),
        ("/", |call| match (call[0].float(), call[1].float()) {
            (left, 0.0) if !left.is_nan() => Err(division_by_zero()),
            (left, right) => {
                fit(call.result, left / right, left.is_infinite(), left == 0.0 || right.is_infinite())
            }
        }),
    ];
    let types = ["float4", "float8"];
    for ty in types {
        for other in types {
            for (name, body) in arithmetic {
                table.add(&format!("{name}({ty}, {other}) -> {}", ty.max(other)), body);
            }
        }
        table.add(&format!("+({ty}) -> {ty}"), |call| Ok(call[0].clone()));
        table.add(&format!("-({ty}) -> {ty}"), |call| Ok((-call[0].float()).into()));
        table.add(&format!("@ abs({ty}) -> {ty}"), |call| Ok(call[0].float().abs().into()));
    }

    let unary: [(&str, Scalar); 15] = [
        ("round", |call| Ok(call[0].float().round_ties_even().into())),
        ("trunc", |call| Ok(call[0].float().trunc().into())),
        ("floor", |call| Ok(call[0].float().floor().into())),
        ("ceil ceiling", |call| Ok(call[0].float().ceil().into())),
        ("sign", |call| {
            Ok(f64::from(i8::from(call[0].float() > 0.0) - i8::from(call[0].float() < 0.0)).into())
        }),
        ("|/ sqrt", |call| match call[0].float() {
            ..0.0 => fail!(INVALID_POWER, "cannot take square root of a negative number"),
            x => Ok(x.sqrt().into()),
        }),
        ("exp", |call| {
            fit(
                call.result,
                call[0].float().exp(),
                call[0].float().is_infinite(),
                call[0].float().is_infinite(),
            )
        }),
        ("ln", |call| check_logarithm(call[0].float()).map(|()| call[0].float().ln().into())),
        ("log log10", |call| check_logarithm(call[0].float()).map(|()| call[0].float().log10().into())),
        ("degrees", |call| {
            fit(
                call.result,
                call[0].float() / (PI / 180.0),
                call[0].float().is_infinite(),
                call[0].float() == 0.0,
            )
        }),
        ("radians", |call| fit(call.result, call[0].float() * (PI / 180.0), true, call[0].float() == 0.0)),
        ("sin", |call| trigonometric(call, f64::sin)),
        ("cos", |call| trigonometric(call, f64::cos)),
        ("tan", |call| trigonometric(call, f64::tan)),
        ("atan", |call| trigonometric(call, f64::atan)),
    ];
    for (names, body) in unary {
        table.add(&format!("{names}(float8) -> float8"), body);
    }
    table.add("^ pow power(float8, float8) -> float8", |call| {
        let (base, exponent) = (call[0].float(), call[1].float());
        check_power(base, exponent, exponent.floor() == exponent || exponent.is_nan())?;
        let infinite = base.is_infinite() || exponent.is_infinite();
        fit(call.result, base.powf(exponent), infinite, infinite || base == 0.0)
    });
    table.add("asin(float8) -> float8", |call| trigonometric(call, f64::asin));
    table.add("acos(float8) -> float8", |call| trigonometric(call, f64::acos));
    table.add("atan2(float8, float8) -> float8", |call| Ok(call[0].float().atan2(call[1].float()).into()));
    table.add("pi() -> float8", |_| Ok(PI.into()));
    table
        .add("random() -> float8", |call| {
            const BITS: u32 = f64::MANTISSA_DIGITS;
            Ok(((call.env.draw() >> (128 - BITS)) as f64 / (1u64 << BITS) as f64).into())
        })
        .volatile();
}

/// Rounds a result to its type. It may be infinite, or zero, only if the operands explain that.
/// Doubles have room to spare, so rounding twice gives what single-precision arithmetic would.
pub fn fit(ty: Type, value: f64, may_be_infinite: bool, may_be_zero: bool) -> Result<Value> {
    match if ty == Type::Float4 { f64::from(value as f32) } else { value } {
        value if value.is_infinite() && !may_be_infinite => {
            fail!(OUT_OF_RANGE, "value out of range: overflow")
        }
        0.0 if !may_be_zero => fail!(OUT_OF_RANGE, "value out of range: underflow"),
        value => Ok(value.into()),
    }
}

pub fn sum(ty: Type, left: f64, right: f64) -> Result<Value> {
    fit(ty, left + right, left.is_infinite() || right.is_infinite(), true)
}

fn trigonometric(call: &Call, function: fn(f64) -> f64) -> Result<Value> {
    match function(call[0].float()) {
        result if result.is_nan() && !call[0].float().is_nan() => {
            fail!(OUT_OF_RANGE, "input is out of range")
        }
        result => Ok(result.into()),
    }
}
