//! The units of time by name, and `extract` and `date_trunc`.

use super::{
    Civil, DAY, HOUR, Interval, MINUTE, SECOND, UNIX_EPOCH, Zone,
    calendar::{iso_week, monday, signed_year, weekday},
    check_timestamp, is_finite,
};
use crate::{Decimal, Numeric, Result, SqlError, Type, fail};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Unit {
    Microsecond,
    Millisecond,
    Second,
    Minute,
    Hour,
    Day,
    Week,
    Month,
    Quarter,
    Year,
    Decade,
    Century,
    Millennium,
    Weekday,
    IsoWeekday,
    DayOfYear,
    IsoYear,
    Epoch,
    Julian,
    Offset,
    OffsetHour,
    OffsetMinute,
}

impl Unit {
    pub fn named(name: &str) -> Option<Self> {
        // PostgreSQL looks at ten letters only.
        Some(match &*name.get(..10).unwrap_or(name).to_ascii_lowercase() {
            "us" | "usec" | "usecs" | "usecond" | "useconds" | "microsecon" => Self::Microsecond,
            "ms" | "msec" | "msecs" | "msecond" | "mseconds" | "millisecon" => Self::Millisecond,
            "s" | "sec" | "secs" | "second" | "seconds" => Self::Second,
            "m" | "min" | "mins" | "minute" | "minutes" => Self::Minute,
            "h" | "hr" | "hrs" | "hour" | "hours" => Self::Hour,
            "d" | "day" | "days" => Self::Day,
            "w" | "week" | "weeks" => Self::Week,
            "mon" | "mons" | "month" | "months" => Self::Month,
            "qtr" | "quarter" => Self::Quarter,
            "y" | "yr" | "yrs" | "year" | "years" => Self::Year,
            "dec" | "decs" | "decade" | "decades" => Self::Decade,
            "c" | "cent" | "century" | "centuries" => Self::Century,
            "mil" | "mils" | "millennia" | "millennium" => Self::Millennium,
            "dow" => Self::Weekday,
            "isodow" => Self::IsoWeekday,
            "doy" => Self::DayOfYear,
            "isoyear" => Self::IsoYear,
            "epoch" => Self::Epoch,
            "j" | "jd" | "julian" => Self::Julian,
            "timezone" => Self::Offset,
            "timezone_h" => Self::OffsetHour,
            "timezone_m" => Self::OffsetMinute,
            _ => return None,
        })
    }

    /// The length of a unit smaller than a day.
    pub fn micros(self) -> Option<i64> {
        match self {
            Self::Microsecond => Some(1),
            Self::Millisecond => Some(1000),
            Self::Second => Some(SECOND),
            Self::Minute => Some(MINUTE),
            Self::Hour => Some(HOUR),
            _ => None,
        }
    }

    /// The length of a unit larger than a week.
    pub fn months(self) -> Option<i64> {
        match self {
            Self::Month => Some(1),
            Self::Quarter => Some(3),
            Self::Year => Some(12),
            Self::Decade => Some(120),
            Self::Century => Some(1200),
            Self::Millennium => Some(12_000),
            _ => None,
        }
    }

    fn is_offset(self) -> bool {
        matches!(self, Self::Offset | Self::OffsetHour | Self::OffsetMinute)
    }
}

fn unit(name: &str, ty: Type, recognized: fn(Unit) -> bool) -> Result<Unit> {
    match Unit::named(name) {
        Some(unit) if recognized(unit) => Ok(unit),
        _ => fail!(INVALID_PARAMETER, "unit \"{name}\" not recognized for type {ty}"),
    }
}

fn refusal(name: &str, ty: Type) -> SqlError {
    SqlError::unsupported(format_args!("unit \"{name}\" for type {ty}"), "Use a unit that the type has.")
}

fn clock_field(unit: Unit, micros: i64) -> Option<Decimal> {
    match unit {
        Unit::Microsecond => Some(Decimal::new(micros % MINUTE, 0)),
        Unit::Millisecond => Some(Decimal::new(micros % MINUTE, 3)),
        Unit::Second => Some(Decimal::new(micros % MINUTE, 6)),
        Unit::Minute => Some((micros % HOUR / MINUTE).into()),
        Unit::Hour => Some((micros / HOUR).into()),
        _ => None,
    }
}

fn calendar_field(unit: Unit, days: i64) -> Option<i64> {
    let civil = Civil::from_days(days);
    // The first century is the years 1 to 100, and the one before it is -1.
    let ordinal = |years: i64| signed_year((civil.year + years - 1).div_euclid(years));
    Some(match unit {
        Unit::Day => civil.day,
        Unit::Week => iso_week(days).1,
        Unit::Month => civil.month,
        Unit::Quarter => (civil.month + 2) / 3,
        Unit::Year => signed_year(civil.year),
        Unit::Decade => civil.year.div_euclid(10),
        Unit::Century => ordinal(100),
        Unit::Millennium => ordinal(1000),
        Unit::Weekday => weekday(days),
        Unit::IsoWeekday => days - monday(days) + 1,
        Unit::DayOfYear => civil.day_of_year(),
        Unit::IsoYear => signed_year(iso_week(days).0),
        _ => return None,
    })
}

/// A field of a date, time or timestamp. Of infinity, a field that goes round and round is NULL.
pub fn extract(name: &str, ty: Type, moment: i64, zone: &Zone) -> Result<Option<Numeric>> {
    use Unit::*;
    let unit = unit(name, ty, |_| true)?;
    if ty == Type::Date && (unit.micros().is_some() || unit.is_offset()) {
        return Err(refusal(name, ty));
    }
    if !is_finite(moment) {
        let grows = matches!(unit, Year | Decade | Century | Millennium | IsoYear | Epoch | Julian);
        return Ok(grows.then_some(Numeric::Infinite { negative: moment < 0 }));
    }
    let local = zone.to_local(moment);
    let field = match (ty, unit) {
        (Type::Time, Epoch) => Some(Decimal::new(moment, 6)),
        (Type::Time, _) => clock_field(unit, moment),
        (Type::Date, Epoch) => Some((moment * 86_400 - UNIX_EPOCH / SECOND).into()),
        (Type::Date, _) => calendar_field(unit, moment).map(Decimal::from),
        (_, Epoch) if moment >= i64::MAX + UNIX_EPOCH && moment % SECOND != 0 => {
            return Err(SqlError::unsupported(
                "the epoch of so late a fraction of a second",
                "Round it first.",
            ));
        }
        (_, Epoch) => Some(Decimal::new(i128::from(moment) - i128::from(UNIX_EPOCH), 6)),
        (Type::Timestamptz, Offset) => Some(((local - moment) / SECOND).into()),
        (Type::Timestamptz, OffsetHour) => clock_field(Hour, local - moment),
        (Type::Timestamptz, OffsetMinute) => clock_field(Minute, local - moment),
        _ => clock_field(unit, local.rem_euclid(DAY))
            .or_else(|| calendar_field(unit, local.div_euclid(DAY)).map(Decimal::from)),
    };
    Ok(Some(Numeric::Finite(field.ok_or_else(|| refusal(name, ty))?)))
}

pub fn extract_from_interval(name: &str, interval: Interval) -> Result<Numeric> {
    let months = i64::from(interval.months);
    let field = match unit(name, Type::Interval, |_| true)? {
        Unit::Epoch => Some(Decimal::new(interval.epoch(), 6)),
        Unit::Day => Some(i64::from(interval.days).into()),
        Unit::Month => Some((months % 12).into()),
        Unit::Quarter => Some((months % 12 / 3 + 1).into()),
        unit => unit
            .months()
            .map(|length| (months / length).into())
            .or_else(|| clock_field(unit, interval.micros)),
    };
    field.map(Numeric::Finite).ok_or_else(|| refusal(name, Type::Interval))
}

/// Whether `date_trunc` knows the name, if only to refuse it.
fn truncates(unit: Unit) -> bool {
    unit.micros().or(unit.months()).is_some() || matches!(unit, Unit::Day | Unit::Week) || unit.is_offset()
}

pub fn truncate(name: &str, ty: Type, moment: i64, zone: &Zone) -> Result<i64> {
    if !is_finite(moment) {
        return Ok(moment);
    }
    let unit = unit(name, ty, truncates)?;
    let local = zone.to_local(moment);
    if let Some(length) = unit.micros() {
        return check_timestamp((moment - local.rem_euclid(length)).into());
    }
    let days = local.div_euclid(DAY);
    let start = match (unit, unit.months()) {
        (Unit::Day, _) => days,
        (Unit::Week, _) => monday(days),
        (_, Some(length)) => {
            let civil = Civil { day: 1, ..Civil::from_days(days) };
            let first_year = i64::from(matches!(unit, Unit::Century | Unit::Millennium));
            civil.add_months(-((civil.year - first_year) * 12 + civil.month - 1).rem_euclid(length)).to_days()
        }
        _ => return Err(refusal(name, ty)),
    };
    zone.to_instant(start * DAY)
}

pub fn truncate_interval(name: &str, interval: Interval) -> Result<Interval> {
    let Interval { months, micros, .. } = interval;
    match unit(name, Type::Interval, truncates)? {
        Unit::Day => Ok(Interval { micros: 0, ..interval }),
        unit if let Some(length) = unit.micros() => {
            Ok(Interval { micros: micros - micros % length, ..interval })
        }
        unit if let Some(length) = unit.months() => {
            Ok(Interval { months: months - months % length as i32, days: 0, micros: 0 })
        }
        _ => Err(refusal(name, Type::Interval)),
    }
}
