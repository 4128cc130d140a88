//! The functions and operators of dates, times and intervals.

use num_traits::ToPrimitive;

use super::Scalars;
use crate::{
    Interval, Numeric, Result, SqlError, Type, Value, Zone,
    cast::convert,
    error::{division_by_zero, wraps_around},
    fail,
    routine::Call,
    time::{
        Civil, DAY, HOUR, MINUTE, SECOND, UNIX_EPOCH, check_date, check_timestamp, date_and_time,
        fields::{self, Unit},
        input::time_of_day,
        is_finite, now, out_of_range, template,
        template_input::{self, Moment},
        zone_of,
    },
};

pub fn add(table: &mut Scalars) {
    clocks(table);
    comparands(table);
    arithmetic(table);
    parts(table);
    makers(table);
}

/// Casts for the operands of a comparison, which does not fail for a date that no timestamp can hold.
/// Such a date becomes a value between the finite timestamps and infinity.
fn comparands(table: &mut Scalars) {
    for (from, to) in [("date", "timestamp"), ("date", "timestamptz"), ("timestamp", "timestamptz")] {
        let cast = table.add(&format!("compared_as_{to}({from}) -> {to}"), |call| {
            let beyond = if call[0].int() < 0 { i64::MIN + 1 } else { i64::MAX - 1 };
            Ok(convert(&call[0], call.types[0], call.result, call.env).unwrap_or(beyond.into()))
        });
        cast.stable_if(to == "timestamptz");
    }
}

fn clocks(table: &mut Scalars) {
    for signature in [
        "now transaction_timestamp current_timestamp() -> timestamptz",
        "localtimestamp() -> timestamp",
        "current_date() -> date",
        "localtime() -> time",
    ] {
        table
            .add(signature, |call| convert(&now(call.env).into(), Type::Timestamptz, call.result, call.env))
            .stable();
    }
    table
        .add("clock_timestamp() -> timestamptz", |call| Ok((now(call.env) + call.env.tick()).into()))
        .volatile();
    table
        .add("statement_timestamp() -> timestamptz", |call| Ok((now(call.env) + call.env.elapsed).into()))
        .stable();
}

fn arithmetic(table: &mut Scalars) {
    table.add("+(date, int4) -> date", |call| add_days(call[0].int(), call[1].int()));
    table.add("+(int4, date) -> date", |call| add_days(call[1].int(), call[0].int()));
    table.add("-(date, int4) -> date", |call| add_days(call[0].int(), -call[1].int()));
    table.add("-(date, date) -> int4", |call| match (call[0].int(), call[1].int()) {
        (end, start) if is_finite(end) && is_finite(start) => Ok((end - start).into()),
        _ => fail!(DATETIME_OVERFLOW, "cannot subtract infinite dates"),
    });
    table.add("+(date, time) -> timestamp", |call| Ok(date_and_time(call[0].int(), call[1].int())?.into()));
    table.add("+(time, date) -> timestamp", |call| Ok(date_and_time(call[1].int(), call[0].int())?.into()));

    for (ty, result) in
        [("date", "timestamp"), ("timestamp", "timestamp"), ("timestamptz", "timestamptz"), ("time", "time")]
    {
        let zoned = ty == "timestamptz";
        table
            .add(&format!("+({ty}, interval) -> {result}"), |call| shift(call, 0, call[1].interval()))
            .stable_if(zoned);
        table
            .add(&format!("+(interval, {ty}) -> {result}"), |call| shift(call, 1, call[0].interval()))
            .stable_if(zoned);
        table
            .add(&format!("-({ty}, interval) -> {result}"), |call| {
                shift(call, 0, call[1].interval().negate().map_err(|_| wraps_around("an interval"))?)
            })
            .stable_if(zoned);
    }
    table.add("-(time, time) -> interval", |call| {
        Ok(Interval { micros: call[0].int() - call[1].int(), months: 0, days: 0 }.into())
    });
    for ty in ["timestamp", "timestamptz"] {
        table.add(&format!("-({ty}, {ty}) -> interval"), |call| {
            Ok(Interval::between(call[0].int(), call[1].int())?.into())
        });
        table.add(&format!("age({ty}, {ty}) -> interval"), |call| {
            Ok(Interval::age(call[0].int(), call[1].int(), zone(call, 0))?.into())
        });
        table
            .add(&format!("age({ty}) -> interval"), |call| {
                let midnight = call.types[0].parse_text("today", call.env)?;
                Ok(Interval::age(midnight.int(), call[0].int(), zone(call, 0))?.into())
            })
            .stable();
        table.add(&format!("date_bin(interval, {ty}, {ty}) -> {ty}"), date_bin);
    }

    for ty in ["time", "timestamp", "timestamptz"] {
        for (first, second) in [(ty, ty), (ty, "interval"), ("interval", ty), ("interval", "interval")] {
            let overload = table.add(&format!("overlaps({ty}, {first}, {ty}, {second}) -> bool"), overlaps);
            overload.takes_nulls().stable_if(ty == "timestamptz" && (first, second) != (ty, ty));
        }
    }

    table.refuse("age(foreign) -> int4");
    table.add("-(interval) -> interval", |call| Ok(call[0].interval().negate()?.into()));
    table.add("+(interval, interval) -> interval", |call| {
        Ok(call[0].interval().add(1, call[1].interval())?.into())
    });
    table.add("-(interval, interval) -> interval", |call| {
        Ok(call[0].interval().add(-1, call[1].interval())?.into())
    });
    table.add("*(interval, float8) -> interval", |call| {
        Ok(call[0].interval().scale(|part| part * call[1].float())?.into())
    });
    table.add("*(float8, interval) -> interval", |call| {
        Ok(call[1].interval().scale(|part| part * call[0].float())?.into())
    });
    table.add("/(interval, float8) -> interval", |call| match call[1].float() {
        0.0 => Err(division_by_zero()),
        divisor => Ok(call[0].interval().scale(|part| part / divisor)?.into()),
    });
    table.add("justify_hours(interval) -> interval", |call| Ok(call[0].interval().justify_hours()?.into()));
    table.add("justify_days(interval) -> interval", |call| Ok(call[0].interval().justify_days()?.into()));
    table.add("justify_interval(interval) -> interval", |call| Ok(call[0].interval().justify()?.into()));
}

fn parts(table: &mut Scalars) {
    for ty in ["date", "time", "timestamp", "timestamptz", "interval"] {
        table.add(&format!("extract(text, {ty}) -> numeric"), extract).stable_if(ty == "timestamptz");
        table.add(&format!("date_part(text, {ty}) -> float8"), date_part).stable_if(ty == "timestamptz");
    }
    for ty in ["date", "timestamp", "timestamptz"] {
        table.add(&format!("isfinite({ty}) -> bool"), |call| Ok(is_finite(call[0].int()).into()));
    }
    table.add("isfinite(interval) -> bool", |_| Ok(true.into()));
    for ty in ["timestamp", "timestamptz"] {
        table
            .add(&format!("date_trunc(text, {ty}) -> {ty}"), |call| truncate(call, zone(call, 1)))
            .stable_if(ty == "timestamptz");
        table
            .add(&format!("date({ty}) -> date"), |call| {
                convert(&call[0], call.types[0], Type::Date, call.env)
            })
            .stable_if(ty == "timestamptz");
        table
            .add(&format!("to_char({ty}, text) -> text"), |call| match (call[0].int(), call[1].text()) {
                (moment, pattern) if is_finite(moment) && !pattern.is_empty() => {
                    Ok(template::format(pattern, moment, zone(call, 0))?.into())
                }
                _ => Ok(Value::Null),
            })
            .stable();
    }
    table.add("date(date) -> date", |call| Ok(call[0].clone()));
    table.refuse("date(\"char\") -> date");
    table.add("date(text) -> date", |call| Type::Date.parse_text(call[0].text(), call.env)).stable();
    table.add("date_trunc(text, timestamptz, text) -> timestamptz", |call| {
        if is_finite(call[1].int()) {
            truncate(call, &Zone::mentioned(call[2].text())?)
        } else {
            Ok(call[1].clone())
        }
    });
    table.add("date_trunc(text, interval) -> interval", |call| {
        Ok(fields::truncate_interval(call[0].text(), call[1].interval())?.into())
    });
    table
        .add("to_char(interval, text) -> text", |call| match call[1].text() {
            "" => Ok(Value::Null),
            pattern => template::format_interval(pattern, call[0].interval()).map(Value::from),
        })
        .stable();

    table.add("timezone(text, timestamp) -> timestamptz", |call| at_time_zone(call, Zone::to_instant));
    table.add("timezone(text, timestamptz) -> timestamp", |call| {
        at_time_zone(call, |zone, instant| check_timestamp(zone.to_local(instant).into()))
    });
    table.add("timezone(interval, timestamp) -> timestamptz", |call| at_offset(call, -1));
    table.add("timezone(interval, timestamptz) -> timestamp", |call| at_offset(call, 1));
    table.refuse("timezone(text, time) -> time");
    table.refuse("timezone(interval, time) -> time");
}

fn makers(table: &mut Scalars) {
    table.add("make_date(int4, int4, int4) -> date", |call| Ok(make_date(call)?.into()));
    table.add("make_time(int4, int4, float8) -> time", |call| Ok(make_time(call)?.into()));
    table.add("make_timestamp(int4, int4, int4, int4, int4, float8) -> timestamp", |call| {
        Ok(make_timestamp(call)?.into())
    });
    table
        .add("make_timestamptz(int4, int4, int4, int4, int4, float8) -> timestamptz", |call| {
            Ok(call.env.zone.to_instant(make_timestamp(call)?)?.into())
        })
        .stable();
    table
        .add("make_timestamptz(int4, int4, int4, int4, int4, float8, text) -> timestamptz", |call| {
            let (local, name) = (make_timestamp(call)?, call[6].text());
            if !name.starts_with(char::is_alphabetic) {
                return Err(SqlError::unsupported(
                    "a zone without a name in make_timestamptz",
                    "Name a region.",
                ));
            }
            Ok(Zone::mentioned(name)?.to_instant(local)?.into())
        })
        .stable();
    table.add(
        "make_interval([int4][, int4][, int4][, int4][, int4][, int4][, float8]) -> interval",
        |call| {
            let [years, months, weeks, days, hours, minutes] =
                [0, 1, 2, 3, 4, 5].map(|at| i128::from(call.get(at).map_or(0, Value::int)));
            let micros = (call.get(6).map_or(0.0, Value::float) * 1e6).round_ties_even();
            if !call.get(6).is_none_or(|seconds| seconds.float().is_finite()) {
                return Err(out_of_range("interval"));
            }
            let micros = micros.to_i64().ok_or_else(|| wraps_around("an interval"))?;
            let micros = hours * i128::from(HOUR) + minutes * i128::from(MINUTE) + i128::from(micros);
            Interval::checked([years * 12 + months, weeks * 7 + days, micros])
                .map(Value::from)
                .map_err(|_| wraps_around("an interval"))
        },
    );
    table.add("to_timestamp(float8) -> timestamptz", |call| match call[0].float() {
        f64::INFINITY => Ok(i64::MAX.into()),
        f64::NEG_INFINITY => Ok(i64::MIN.into()),
        seconds if seconds.is_nan() => Err(out_of_range("timestamp")),
        seconds => {
            Ok(check_timestamp(((seconds + (UNIX_EPOCH / SECOND) as f64) * 1e6).round_ties_even() as i128)?
                .into())
        }
    });
    table
        .add("to_date(text, text) -> date", |call| {
            Ok(check_date(template_input::parse(call[1].text(), call[0].text())?.days)?.into())
        })
        .stable();
    table
        .add("to_timestamp(text, text) -> timestamptz", |call| {
            let Moment { days, time, offset } = template_input::parse(call[1].text(), call[0].text())?;
            let local = date_and_time(days, time)?;
            Ok(offset
                .map_or_else(|| call.env.zone.to_instant(local), |it| check_timestamp((local - it).into()))?
                .into())
        })
        .stable();
}

fn zone<'a>(call: &Call<'a>, at: usize) -> &'a Zone {
    zone_of(call.types[at], call.env)
}

fn add_days(date: i64, days: i64) -> Result<Value> {
    Ok(if is_finite(date) { check_date(date + days)? } else { date }.into())
}

/// Moves the argument at `at` by an interval.
fn shift(call: &Call, at: usize, interval: Interval) -> Result<Value> {
    let moment = call[at].int();
    Ok(Value::Int(match call.types[at] {
        Type::Time => {
            moment.checked_add(interval.micros).ok_or_else(|| wraps_around("an interval"))?.rem_euclid(DAY)
        }
        Type::Date => interval.after(date_and_time(moment, 0)?, &Zone::UTC)?,
        _ => interval.after(moment, zone(call, at))?,
    }))
}

/// Each period has its ends in either order, or a start and a length. It includes its start and not its end.
fn overlaps(call: &Call) -> Result<Value> {
    let period = |at: usize| {
        let other = match (&call[at], &call[at + 1]) {
            (Value::Null, Value::Interval(_)) => Value::Null,
            (_, Value::Interval(length)) => shift(call, at, *length)?,
            (_, end) => end.clone(),
        };
        let mut ends = [&call[at], &other].into_iter().filter(|end| !end.is_null()).map(Value::int);
        Ok::<_, SqlError>(match (ends.next(), ends.next()) {
            (Some(one), Some(other)) => Some((one.min(other), Some(one.max(other)))),
            (known, _) => known.map(|start| (start, None)),
        })
    };
    let (Some(left), Some(right)) = (period(0)?, period(2)?) else { return Ok(Value::Null) };
    let (earlier, later) = if left.0 <= right.0 { (left, right) } else { (right, left) };
    Ok(match earlier.1 {
        Some(end) if earlier.0 < later.0 && later.0 < end => true.into(),
        end => end.and(later.1).map(|_| earlier.0 == later.0).into(),
    })
}

fn date_bin(call: &Call) -> Result<Value> {
    let (stride, moment, origin) = (call[0].interval(), call[1].int(), call[2].int());
    match stride.span() {
        _ if !is_finite(moment) => Ok(moment.into()),
        _ if !is_finite(origin) => Err(out_of_range("origin")),
        _ if stride.months != 0 => {
            fail!(NOT_SUPPORTED, "timestamps cannot be binned into intervals containing months or years")
        }
        span if span <= 0 || span > i64::MAX.into() => Err(out_of_range("stride")),
        _ if moment.checked_sub(origin).is_none() => Err(out_of_range("interval")),
        span => Ok(check_timestamp(
            i128::from(moment) - (i128::from(moment) - i128::from(origin)).rem_euclid(span),
        )?
        .into()),
    }
}

fn extract(call: &Call) -> Result<Value> {
    let name = call[0].text();
    let field: Option<Numeric> = match (call.types[1], call.result) {
        (Type::Interval, _) => Some(fields::extract_from_interval(name, call[1].interval())?),
        (Type::Date, Type::Float8) => {
            fields::extract(name, Type::Timestamp, date_and_time(call[1].int(), 0)?, &Zone::UTC)?
        }
        (ty, _) => fields::extract(name, ty, call[1].int(), zone(call, 1))?,
    };
    Ok(field.into())
}

/// As `extract`, but with the rounding errors of PostgreSQL's sums of floats.
fn date_part(call: &Call) -> Result<Value> {
    let exact = extract(call)?;
    let Value::Numeric(Numeric::Finite(field)) = &exact else {
        return convert(&exact, Type::Numeric, Type::Float8, call.env);
    };
    let unit = 10i64.pow(field.scale() as u32);
    let unscaled = (field * &unit.into()).to_f64();
    Ok(Value::Float(match (Unit::named(call[0].text()), &call[1]) {
        (Some(Unit::Epoch), Value::Interval(Interval { months, days, micros })) => {
            let days = [f64::from(months / 12) * 365.25, f64::from(months % 12) * 30.0, f64::from(*days)];
            days.iter().fold(*micros as f64 / 1e6, |seconds, days| seconds + days * 86_400.0)
        }
        (Some(Unit::Second | Unit::Millisecond), _) => {
            (unscaled - unscaled % 1e6) / unit as f64 + unscaled % 1e6 / unit as f64
        }
        _ => unscaled / unit as f64,
    }))
}

fn truncate(call: &Call, zone: &Zone) -> Result<Value> {
    Ok(fields::truncate(call[0].text(), call.result, call[1].int(), zone)?.into())
}

fn at_time_zone(call: &Call, translate: fn(&Zone, i64) -> Result<i64>) -> Result<Value> {
    let moment = call[1].int();
    Ok(if is_finite(moment) { translate(&Zone::mentioned(call[0].text())?, moment)? } else { moment }.into())
}

fn at_offset(call: &Call, sign: i128) -> Result<Value> {
    match (call[0].interval(), call[1].int()) {
        (_, moment) if !is_finite(moment) => Ok(moment.into()),
        (Interval { months: 0, days: 0, micros }, moment) => {
            let seconds = i32::try_from(micros / SECOND).map_err(|_| wraps_around("an offset"))?;
            Ok(check_timestamp(i128::from(moment) + sign * i128::from(i64::from(seconds) * SECOND))?.into())
        }
        _ => fail!(INVALID_PARAMETER, "interval time zone must not include months or days"),
    }
}

/// A negative year is BC.
fn make_date(args: &[Value]) -> Result<i64> {
    let year = args[0].int();
    let civil =
        Civil::checked(year + i64::from(year < 0), args[1].int(), args[2].int()).filter(|_| year != 0);
    check_date(civil.ok_or_else(|| out_of_range("date field value"))?.to_days())
}

fn make_time(args: &[Value]) -> Result<i64> {
    let micros =
        Some((args[2].float() * 1e6).round_ties_even()).filter(|micros| (0.0..=60e6).contains(micros));
    let time = micros.and_then(|micros| time_of_day([args[0].int(), args[1].int(), 0, micros as i64], None));
    time.ok_or_else(|| out_of_range("time field value"))
}

fn make_timestamp(args: &[Value]) -> Result<i64> {
    date_and_time(make_date(args)?, make_time(&args[3..])?)
}
