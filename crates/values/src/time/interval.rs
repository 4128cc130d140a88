//! Intervals. Months, days and time are kept apart, since months and days vary in length.

use std::fmt;

use serde::{Deserialize, Serialize};

use super::{
    Civil, DAY, HOUR, MINUTE, SECOND, Zone, check_timestamp, date_and_time, is_finite, out_of_range, output,
};
use crate::{Result, error::wraps_around, fail};

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Interval {
    pub months: i32,
    pub days: i32,
    pub micros: i64,
}

impl Interval {
    /// From months, days and microseconds that may be too large.
    pub(crate) fn checked(parts: [i128; 3]) -> Result<Self> {
        match (parts[0].try_into(), parts[1].try_into(), parts[2].try_into()) {
            (Ok(months), Ok(days), Ok(micros)) => Ok(Self { months, days, micros }),
            _ => Err(out_of_range("interval")),
        }
    }

    fn parts(self) -> [i128; 3] {
        [self.months.into(), self.days.into(), self.micros.into()]
    }

    /// What intervals are compared by: microseconds, at 30 days to the month.
    pub fn span(self) -> i128 {
        let [months, days, micros] = self.parts();
        (months * 30 + days) * i128::from(DAY) + micros
    }

    pub(crate) fn negate(self) -> Result<Self> {
        Self::checked(self.parts().map(|part| -part))
    }

    /// Adds `other`, or subtracts it if `sign` is -1.
    pub(crate) fn add(self, sign: i128, other: Self) -> Result<Self> {
        Self::checked([0, 1, 2].map(|at| self.parts()[at] + sign * other.parts()[at]))
    }

    /// Multiplies or divides. Fractions of months spill into days, and fractions of days into time.
    pub(crate) fn scale(self, scale: impl Fn(f64) -> f64) -> Result<Self> {
        let to_microsecond = |seconds: f64| (seconds * 1e6).round_ties_even() / 1e6;
        let (months, days) = (scale(self.months.into()), scale(self.days.into()));
        let spilt_days = to_microsecond(months.fract() * 30.0);
        let seconds = to_microsecond((days.fract() + spilt_days - spilt_days.trunc()) * 86_400.0);
        let micros = (scale(self.micros as f64) + seconds % 86_400.0 * 1e6).round_ties_even();
        let fits = |part: f64| (f64::from(i32::MIN)..-f64::from(i32::MIN)).contains(&part);
        if micros.is_nan() || !fits(months) || !fits(days) {
            return Err(out_of_range("interval"));
        }
        let days = days.trunc() + (seconds / 86_400.0).trunc() + spilt_days.trunc();
        Self::checked([months as i128, days as i128, micros as i128])
    }

    /// Counts 24 hours as a day.
    pub(crate) fn justify_hours(self) -> Result<Self> {
        let [months, days, micros] = self.parts();
        let (total, day) = (days * i128::from(DAY) + micros, i128::from(DAY));
        Self::checked([months, total / day, total % day])
    }

    /// Counts 30 days as a month.
    pub(crate) fn justify_days(self) -> Result<Self> {
        let [months, days, micros] = self.parts();
        let total = months * 30 + days;
        Self::checked([total / 30, total % 30, micros])
    }

    pub(crate) fn justify(self) -> Result<Self> {
        let (span, day) = (self.span(), i128::from(DAY));
        Self::checked([span / day / 30, span / day % 30, span % day])
    }

    /// Adds months and then days on the zone's calendar, keeping the time of day, and then elapsed time.
    pub(crate) fn after(self, mut instant: i64, zone: &Zone) -> Result<i64> {
        if !is_finite(instant) {
            return Ok(instant);
        }
        for (months, days) in [(self.months, 0), (0, self.days)].into_iter().filter(|&step| step != (0, 0)) {
            let local = zone.to_local(instant);
            let date =
                Civil::from_days(local.div_euclid(DAY)).add_months(months.into()).to_days() + i64::from(days);
            instant = zone.to_instant(date_and_time(date, local.rem_euclid(DAY))?)?;
        }
        check_timestamp(i128::from(instant) + i128::from(self.micros))
    }

    /// `end - start`, in days and time.
    pub(crate) fn between(end: i64, start: i64) -> Result<Self> {
        if !is_finite(end) || !is_finite(start) {
            fail!(DATETIME_OVERFLOW, "cannot subtract infinite timestamps");
        }
        Self::checked([0, 0, i128::from(end) - i128::from(start)])
            .map_err(|_| wraps_around("an interval"))?
            .justify_hours()
    }

    /// `end - start` on the calendar. A borrowed month is as long as the earlier date's.
    pub(crate) fn age(end: i64, start: i64, zone: &Zone) -> Result<Self> {
        if !is_finite(end) || !is_finite(start) {
            return Err(wraps_around("an age"));
        }
        if end < start {
            return Self::age(start, end, zone)?.negate();
        }
        let (end, start) = (zone.to_local(end), zone.to_local(start));
        let [late, early] = [end, start].map(|local| Civil::from_days(local.div_euclid(DAY)));
        let micros = end.rem_euclid(DAY) - start.rem_euclid(DAY);
        let days = late.day - early.day + micros.div_euclid(DAY);
        let months = (late.year - early.year) * 12 + late.month - early.month - i64::from(days < 0);
        let days = if days < 0 { days + early.month_length() } else { days };
        Self::checked([months, days, micros.rem_euclid(DAY)].map(i128::from))
    }

    /// As `extract(epoch ...)` counts, in microseconds: a year is 365.25 days, of which `span` has 360.
    pub(crate) fn epoch(self) -> i128 {
        self.span() + i128::from(self.months / 12) * i128::from(5 * DAY + DAY / 4)
    }
}

impl Interval {
    /// The `iso_8601` interval style: `P1Y2M-3DT4H5M6.5S`.
    pub fn iso_8601(&self) -> String {
        let part =
            |(count, unit): (i64, char)| if count == 0 { String::new() } else { format!("{count}{unit}") };
        let (months, fraction) = (i64::from(self.months), self.micros % MINUTE);
        let date = [(months / 12, 'Y'), (months % 12, 'M'), (self.days.into(), 'D')].map(part).concat();
        let mut time = [(self.micros / HOUR, 'H'), (self.micros % HOUR / MINUTE, 'M')].map(part).concat();
        if fraction != 0 {
            let digits = format!("{}.{:06}", fraction.abs() / SECOND, fraction.abs() % SECOND);
            let sign = if fraction < 0 { "-" } else { "" };
            time += &format!("{sign}{}S", digits.trim_end_matches('0').trim_end_matches('.'));
        }
        match (&*date, &*time) {
            ("", "") => "PT0S".into(),
            (_, "") => format!("P{date}"),
            _ => format!("P{date}T{time}"),
        }
    }
}

/// The `postgres` interval style: `1 year 2 mons -3 days +04:05:06`.
impl fmt::Display for Interval {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (mut gap, mut plus) = ("", "");
        for (count, unit) in [(self.months / 12, "year"), (self.months % 12, "mon"), (self.days, "day")] {
            if count != 0 {
                write!(
                    f,
                    "{gap}{}{count} {unit}{}",
                    if count > 0 { plus } else { "" },
                    if count == 1 { "" } else { "s" }
                )?;
                (gap, plus) = (" ", if count < 0 { "+" } else { "" });
            }
        }
        if self.micros == 0 && !gap.is_empty() {
            return Ok(());
        }
        write!(
            f,
            "{gap}{}{}",
            if self.micros < 0 { "-" } else { plus },
            output::clock(self.micros.unsigned_abs())
        )
    }
}
