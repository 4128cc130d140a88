//! The ends of the ranges that `bind::bounds` puts beside conditions. Each takes the value that a column is
//! compared with, and whether the upper end is wanted.

use values::{Result, Value, Zone};

use crate::sqlite::context::Context;

const DAY: i64 = 86_400_000_000;

/// For a column that is cast to be compared with a moment. The other arguments say whether it holds
/// dates, and whether the cast goes through the session's zone, which moves it by less than a day.
pub fn moment(context: &mut Context, arguments: &[Value]) -> Result<Value> {
    let (moment, [is_upper, of_dates, is_zoned]) =
        (arguments[0].int(), [1, 2, 3].map(|at| arguments[at].bool()));
    if [i64::MIN, i64::MAX].contains(&moment) {
        return Ok(if is_upper { i64::MAX } else { i64::MIN }.into());
    }
    let slack = if is_zoned && context.env.zone != Zone::UTC { DAY } else { 0 };
    let bound = if is_upper { moment.saturating_add(slack) } else { moment.saturating_sub(slack) };
    Ok(bound.div_euclid(if of_dates { DAY } else { 1 }).into())
}

/// For a LIKE pattern. The upper end is the first text after all that match, or NULL if there is none.
pub fn prefix(_: &mut Context, arguments: &[Value]) -> Result<Value> {
    let mut prefix = arguments[0].text().split(['%', '_', '\\']).next().unwrap_or_default().to_owned();
    if !arguments[1].bool() {
        return Ok(prefix.into());
    }
    while let Some(last) = prefix.pop() {
        if let Some(next) = (last..=char::MAX).nth(1) {
            return Ok(format!("{prefix}{next}").into());
        }
    }
    Ok(Value::Null)
}
