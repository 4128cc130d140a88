//! Dates, times and intervals, counted as PostgreSQL counts them: days or microseconds from
//! 2000-01-01 in the Gregorian calendar, from 4714 BC to far beyond what calendar libraries reach.
//! The least and greatest `i64` are `-infinity` and `infinity`, for dates as well.

mod calendar;
pub(crate) mod fields;
pub(crate) mod input;
mod interval;
mod interval_input;
pub(crate) mod output;
mod scanner;
pub(crate) mod template;
pub(crate) mod template_input;
mod zone;

pub(crate) use calendar::Civil;
pub use input::DateOrder;
pub use interval::Interval;
pub use zone::Zone;

use crate::{Env, Result, SqlError, SqlState, Type};

pub(crate) const SECOND: i64 = 1_000_000;
pub(crate) const MINUTE: i64 = 60 * SECOND;
pub(crate) const HOUR: i64 = 60 * MINUTE;
pub(crate) const DAY: i64 = 24 * HOUR;
/// 1970-01-01.
pub(crate) const UNIX_EPOCH: i64 = -10_957 * DAY;
/// 4714-11-24 BC, which is Julian day zero.
const FIRST_DAY: i64 = -2_451_545;
/// Dates end with the year 5874897, and timestamps with 294276.
const END_OF_DATES: i64 = 2_145_031_949;
const END_OF_TIMESTAMPS: i64 = 106_751_983 * DAY;

pub(crate) fn is_finite(moment: i64) -> bool {
    moment != i64::MIN && moment != i64::MAX
}

pub(crate) fn out_of_range(what: &str) -> SqlError {
    SqlError::new(SqlState::DATETIME_OVERFLOW, format!("{what} out of range"))
}

pub(crate) fn check_date(days: i64) -> Result<i64> {
    if (FIRST_DAY..END_OF_DATES).contains(&days) { Ok(days) } else { Err(out_of_range("date")) }
}

/// Sums of times are made in 128 bits, where they cannot overflow, and come back through here.
pub(crate) fn check_timestamp(micros: i128) -> Result<i64> {
    let valid =
        i64::try_from(micros).ok().filter(|micros| (FIRST_DAY * DAY..END_OF_TIMESTAMPS).contains(micros));
    valid.ok_or_else(|| out_of_range("timestamp"))
}

pub(crate) fn date_and_time(days: i64, time: i64) -> Result<i64> {
    if is_finite(days) {
        check_timestamp(i128::from(days) * i128::from(DAY) + i128::from(time))
    } else {
        Ok(days)
    }
}

pub(crate) fn now(env: &Env) -> i64 {
    env.transaction_time + UNIX_EPOCH
}

impl Zone {
    /// Reads a `timestamptz` as microseconds since 1970, where `now` is the time. `None` for one that has no such count.
    pub fn read_moment(self, text: &str, now: i64) -> Option<i64> {
        let moment = input::parse(Type::Timestamptz, text, &Env::new(now, self, 0)).ok()?;
        moment.checked_sub(UNIX_EPOCH).filter(|_| is_finite(moment))
    }

    /// The reverse of [`Zone::read_moment`].
    pub fn spell_moment(&self, micros: i64) -> String {
        output::text(Type::Timestamptz, micros.saturating_add(UNIX_EPOCH), self)
    }
}

/// The zone in which a value of this type is read off the clock.
pub(crate) fn zone_of(ty: Type, env: &Env) -> &Zone {
    if ty == Type::Timestamptz { &env.zone } else { &Zone::UTC }
}

/// Keeps so many digits of the second, rounding halves away from zero.
pub(crate) fn round_micros(micros: i64, digits: u32) -> i64 {
    let unit = 10i64.pow(6 - digits);
    if is_finite(micros) { micros.saturating_add(unit / 2 * micros.signum()) / unit * unit } else { micros }
}
