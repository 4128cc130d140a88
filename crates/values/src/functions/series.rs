//! `generate_series`. Rows are made as they are asked for, so a long series takes no room.

use std::cmp::Ordering;

use super::Generators;
use crate::{
    Numeric, Result, Rows, SqlError, Value, fail,
    routine::Call,
    time::{is_finite, zone_of},
};

pub fn add_generators(table: &mut Generators) {
    for ty in ["int4", "int8"] {
        table.add(&format!("generate_series({ty}, {ty}[, {ty}]) -> {ty}"), |call| {
            let step = call.get(2).map_or(1, Value::int);
            series(call, step.cmp(&0), move |last| Ok(last.int().checked_add(step).into()))
        });
    }
    table.add("generate_series(numeric, numeric[, numeric]) -> numeric", |call| {
        if call.iter().any(|arg| arg.numeric().finite().is_none()) {
            fail!(INVALID_PARAMETER, "a series cannot be made with NaN or infinity");
        }
        let step = call.get(2).map_or(Numeric::from(1), |step| step.numeric().clone());
        series(call, step.compare(&0.into()), move |last| {
            // A sum that overflows is beyond any end.
            Ok(last.numeric().add(&step).map_or(Value::Null, Value::from))
        })
    });
    for ty in ["timestamp", "timestamptz"] {
        table
            .add(&format!("generate_series({ty}, {ty}, interval) -> {ty}"), |call| {
                if !is_finite(call[1].int()) {
                    // Its reader may stop early in PostgreSQL, but here all its rows are made first.
                    return Err(SqlError::unsupported("a series without an end", "Give it a last value."));
                }
                let (step, zone) = (call[2].interval(), zone_of(call.result, call.env).clone());
                series(call, step.span().cmp(&0), move |last| step.after(last.int(), &zone).map(Value::from))
            })
            .stable_if(ty == "timestamptz");
    }
}

/// `step` gives NULL if the next value would be beyond the type, and so beyond any end.
fn series(
    call: &Call,
    direction: Ordering,
    step: impl Fn(&Value) -> Result<Value> + Send + 'static,
) -> Result<Rows> {
    if direction.is_eq() {
        fail!(INVALID_PARAMETER, "step size cannot equal zero");
    }
    let (ty, end) = (call.result, call[1].clone());
    let endless = std::iter::successors(Some(Ok(call[0].clone())), move |last| {
        last.as_ref().ok().filter(|last| !last.is_null()).map(&step)
    });
    let is_past = move |value: &Value| value.is_null() || ty.compare(value, &end) == direction;
    Ok(Box::new(endless.take_while(move |next| !next.as_ref().is_ok_and(&is_past))))
}
