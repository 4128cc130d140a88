//! The functions and operators of NUMERIC.

use super::Scalars;
use crate::{Decimal, Numeric, Result, SqlError, Value, fail, routine::Call};

pub fn add(table: &mut Scalars) {
    table.add("- pg_wal_lsn_diff(pg_lsn, pg_lsn) -> numeric", |call| {
        Ok(Numeric::from(call[0].int() - call[1].int()).into())
    });
    table.add("+(pg_lsn, numeric) -> pg_lsn", |call| position(call[1].numeric().add(&call[0].int().into())?));
    table.add("+(numeric, pg_lsn) -> pg_lsn", |call| position(call[0].numeric().add(&call[1].int().into())?));
    table.add("-(pg_lsn, numeric) -> pg_lsn", |call| {
        position(Numeric::from(call[0].int()).subtract(call[1].numeric())?)
    });
    table.add("+(numeric, numeric) -> numeric", |call| binary(call, Numeric::add));
    table.add("-(numeric, numeric) -> numeric", |call| binary(call, Numeric::subtract));
    table.add("*(numeric, numeric) -> numeric", |call| binary(call, Numeric::multiply));
    table.add("/(numeric, numeric) -> numeric", |call| binary(call, Numeric::divide));
    table.add("% mod(numeric, numeric) -> numeric", |call| binary(call, Numeric::remainder));
    table.add("div(numeric, numeric) -> numeric", |call| binary(call, Numeric::divide_whole));
    table.add("^ pow power(numeric, numeric) -> numeric", |call| binary(call, Numeric::power));
    table.add("log(numeric, numeric) -> numeric", |call| binary(call, |base, x| x.log(base)));
    table.refuse("gcd lcm(numeric, numeric) -> numeric");

    table.add("+(numeric) -> numeric", |call| Ok(call[0].clone()));
    table.add("-(numeric) -> numeric", |call| Ok(call[0].numeric().negate().into()));
    table.add("@ abs(numeric) -> numeric", |call| Ok(call[0].numeric().abs().into()));
    table.add("sign(numeric) -> numeric", |call| {
        unary(call, |x| Ok(Numeric::from_likeness(x.likeness().clamp(-1.0, 1.0))))
    });
    table.add("sqrt(numeric) -> numeric", |call| unary(call, Numeric::sqrt));
    table.add("exp(numeric) -> numeric", |call| unary(call, Numeric::exp));
    table.add("ln(numeric) -> numeric", |call| unary(call, Numeric::ln));
    table.add("log log10(numeric) -> numeric", |call| unary(call, |x| x.log(&10.into())));

    table.add("round(numeric[, int4]) -> numeric", |call| rescale(call, Decimal::round));
    table.add("trunc(numeric[, int4]) -> numeric", |call| rescale(call, Decimal::truncate));
    table.refuse("trunc(foreign) -> foreign");
    table.add("floor(numeric) -> numeric", |call| unary(call, |x| x.map(Decimal::floor)));
    table.add("ceil ceiling(numeric) -> numeric", |call| unary(call, |x| x.map(|x| -&(-x).floor())));
    table.add("width_bucket(numeric, numeric, numeric, int4) -> int4", width_bucket);
    table.add("width_bucket(float8, float8, float8, int4) -> int4", width_bucket);
    table.add("width_bucket(anycompatible, anycompatiblearray) -> int4", among_thresholds);
    table.add("factorial(int8) -> numeric", |call| match call[0].int() {
        count @ 0..=32_177 => (1..=count)
            .try_fold(Numeric::from(1), |product, next| product.multiply(&next.into()))
            .map(Value::from),
        _ => crate::fail!(OUT_OF_RANGE, "factorial is undefined, or overflows"),
    });
    table.add("trim_scale(numeric) -> numeric", |call| unary(call, |x| x.map(Decimal::trim)));
    table.add("scale(numeric) -> int4", |call| Ok(call[0].numeric().finite().map(Decimal::scale).into()));
    table.add("min_scale(numeric) -> int4", |call| {
        Ok(call[0].numeric().finite().map(|x| x.trim().scale()).into())
    });
}

fn width_bucket(call: &Call) -> Result<Value> {
    let ([value, from, to], count, ty) = ([&call[0], &call[1], &call[2]], call[3].int(), call.types[0]);
    let likeness = |it: &Value| if let Value::Numeric(number) = it { number.likeness() } else { it.float() };
    let direction = ty.compare(from, to);
    if count <= 0 || direction.is_eq() || [value, from, to].iter().any(|it| likeness(it).is_nan()) {
        crate::fail!(
            INVALID_BUCKETS,
            "width_bucket needs a count above zero, bounds that differ, and no NaN"
        );
    } else if likeness(from).is_infinite() || likeness(to).is_infinite() {
        crate::fail!(INVALID_BUCKETS, "lower and upper bounds must be finite");
    }
    let bucket = if ty.compare(value, from) == direction {
        0
    } else if ty.compare(value, to) != direction {
        count + 1
    } else if let [Value::Float(value), Value::Float(from), Value::Float(to)] = [value, from, to] {
        match count as f64 * (value - from) / (to - from) + 1.0 {
            bucket @ 1.0..2_147_483_648.0 => bucket as i64,
            _ => return Err(crate::error::wraps_around("width_bucket")),
        }
    } else {
        let [value, from, to] = [value, from, to].map(Value::numeric);
        let share = value.subtract(from)?.multiply(&count.into())?.divide(&to.subtract(from)?)?;
        let whole = Value::from(share.map(Decimal::floor)?);
        crate::cast::convert(&whole, crate::Type::Numeric, crate::Type::Int8, call.env)?.int() + 1
    };
    super::integer::fit(crate::Type::Int4, Some(bucket))
}

/// PostgreSQL's own binary search, which gives its answers even for thresholds that are out of order.
fn among_thresholds(call: &Call) -> Result<Value> {
    let thresholds = call[1].array();
    if thresholds.iter().any(Value::is_null) {
        crate::fail!(NULL_NOT_ALLOWED, "thresholds array must not contain NULLs");
    }
    super::compare::check_order_is_known(call.types[0])?;
    let (ty, mut left, mut right) = (super::compare::ordered(call.types[0])?, 0, thresholds.len());
    let is_nan = |value: &Value| ty == crate::Type::Float8 && value.float().is_nan();
    while left < right {
        let middle = (left + right) / 2;
        match !is_nan(&call[0]) && ty.compare(&call[0], &thresholds[middle]).is_lt() {
            true => right = middle,
            false => left = middle + 1,
        }
    }
    Ok(Value::Int(left as i64))
}

fn unary(call: &Call, operation: fn(&Numeric) -> Result<Numeric>) -> Result<Value> {
    operation(call[0].numeric()).map(Value::from)
}

fn position(number: Numeric) -> Result<Value> {
    match number.to_i64()? {
        Some(position @ 0..) => Ok(position.into()),
        Some(_) => fail!(INVALID_PARAMETER, "pg_lsn out of range"),
        None => Err(SqlError::unsupported("so distant a pg_lsn", "Stay below 2 to the power of 63.")),
    }
}

fn binary(call: &Call, operation: fn(&Numeric, &Numeric) -> Result<Numeric>) -> Result<Value> {
    operation(call[0].numeric(), call[1].numeric()).map(Value::from)
}

fn rescale(call: &Call, how: fn(&Decimal, i32) -> Decimal) -> Result<Value> {
    call[0].numeric().rescale(call.get(1).map_or(0, Value::int), how).map(Value::from)
}
