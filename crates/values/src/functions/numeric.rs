//! The functions and operators of NUMERIC.

use super::Scalars;
use crate::{Decimal, Numeric, Result, Value, routine::Call};

pub fn add(table: &mut Scalars) {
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
    table.add("trim_scale(numeric) -> numeric", |call| unary(call, |x| x.map(Decimal::trim)));
    table.add("scale(numeric) -> int4", |call| Ok(call[0].numeric().finite().map(Decimal::scale).into()));
    table.add("min_scale(numeric) -> int4", |call| {
        Ok(call[0].numeric().finite().map(|x| x.trim().scale()).into())
    });
}

fn unary(call: &Call, operation: fn(&Numeric) -> Result<Numeric>) -> Result<Value> {
    operation(call[0].numeric()).map(Value::from)
}

fn binary(call: &Call, operation: fn(&Numeric, &Numeric) -> Result<Numeric>) -> Result<Value> {
    operation(call[0].numeric(), call[1].numeric()).map(Value::from)
}

fn rescale(call: &Call, how: fn(&Decimal, i32) -> Decimal) -> Result<Value> {
    call[0].numeric().rescale(call.get(1).map_or(0, Value::int), how).map(Value::from)
}
