//! Dates, times and timestamps as text, in the ISO date style.

use super::{Civil, DAY, HOUR, MINUTE, SECOND, Zone, calendar::signed_year, is_finite};
use crate::Type;

pub fn text(ty: Type, moment: i64, zone: &Zone) -> String {
    spell(ty, moment, zone, " ", offset)
}

/// JSON has a `T` before the time, and always the minutes of the offset.
pub fn json(ty: Type, moment: i64, zone: &Zone) -> String {
    spell(ty, moment, zone, "T", |east| offset(east) + if east % HOUR == 0 { ":00" } else { "" })
}

fn spell(ty: Type, moment: i64, zone: &Zone, separator: &str, offset: fn(i64) -> String) -> String {
    if !is_finite(moment) {
        return if moment < 0 { "-infinity" } else { "infinity" }.into();
    }
    let east = if ty == Type::Timestamptz { zone.offset_at(moment) } else { 0 };
    let local = moment + east;
    let (days, time) = match ty {
        Type::Time => return clock(moment.unsigned_abs()),
        Type::Date => (moment, String::new()),
        _ => (local.div_euclid(DAY), separator.to_owned() + &clock(local.rem_euclid(DAY).unsigned_abs())),
    };
    let Civil { year, month, day } = Civil::from_days(days);
    let offset = if ty == Type::Timestamptz { offset(east) } else { String::new() };
    format!(
        "{:04}-{month:02}-{day:02}{time}{offset}{}",
        signed_year(year).abs(),
        if year > 0 { "" } else { " BC" }
    )
}

/// `04:05:06.7`, with as many hours as it takes.
pub fn clock(micros: u64) -> String {
    let seconds = micros / SECOND as u64;
    let mut text = format!(
        "{:02}:{:02}:{:02}.{:06}",
        seconds / 3600,
        seconds / 60 % 60,
        seconds % 60,
        micros % SECOND as u64
    );
    text.truncate(text.trim_end_matches('0').trim_end_matches('.').len());
    text
}

/// `+05`, `+05:30` or `-04:56:02`.
pub fn offset(east: i64) -> String {
    let length = 2 + 3 * usize::from(east % HOUR != 0) + 3 * usize::from(east % MINUTE != 0);
    format!("{}{}", if east < 0 { '-' } else { '+' }, &clock(east.unsigned_abs())[..length])
}
