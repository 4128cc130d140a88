//! Dates, times and timestamps as text, in the ISO date style.

use super::{Civil, DAY, HOUR, MINUTE, SECOND, Zone, calendar::signed_year, is_finite};
use crate::Type;

pub fn text(ty: Type, moment: i64, zone: &Zone) -> String {
    spell(ty, moment, zone, false)
}

/// JSON has a `T` before the time, and always the minutes of the offset.
pub fn json(ty: Type, moment: i64, zone: &Zone) -> String {
    spell(ty, moment, zone, true)
}

fn spell(ty: Type, moment: i64, zone: &Zone, is_json: bool) -> String {
    if !is_finite(moment) {
        return if moment < 0 { "-infinity" } else { "infinity" }.into();
    } else if ty == Type::Time {
        return clock(moment.unsigned_abs());
    }
    let east = if ty == Type::Timestamptz { zone.offset_at(moment) } else { 0 };
    let (local, mut text) = (moment + east, String::with_capacity(48));
    let Civil { year, month, day } =
        Civil::from_days(if ty == Type::Date { moment } else { local.div_euclid(DAY) });
    push_padded(&mut text, "", signed_year(year).unsigned_abs(), 4);
    push_padded(&mut text, "-", month as u64, 2);
    push_padded(&mut text, "-", day as u64, 2);
    if ty != Type::Date {
        push_clock(&mut text, if is_json { "T" } else { " " }, local.rem_euclid(DAY).unsigned_abs());
    }
    if ty == Type::Timestamptz {
        push_offset(&mut text, east, is_json);
    }
    text + if year > 0 { "" } else { " BC" }
}

/// `format!` takes several times as long, which shows in a large result.
#[inline(always)]
fn push_padded(text: &mut String, before: &str, number: u64, width: u32) {
    text.push_str(before);
    if number >= 10u64.pow(width) {
        return text.push_str(itoa::Buffer::new().format(number));
    }
    (0..width).rev().for_each(|place| text.push(char::from(b'0' + (number / 10u64.pow(place) % 10) as u8)));
}

fn push_clock(text: &mut String, before: &str, micros: u64) {
    let (seconds, fraction) = (micros / SECOND as u64, micros % SECOND as u64);
    push_padded(text, before, seconds / 3600, 2);
    push_padded(text, ":", seconds / 60 % 60, 2);
    push_padded(text, ":", seconds % 60, 2);
    if fraction > 0 {
        push_padded(text, ".", fraction, 6);
        text.truncate(text.trim_end_matches('0').len());
    }
}

fn push_offset(text: &mut String, east: i64, with_minutes: bool) {
    let seconds = (east / SECOND).unsigned_abs();
    push_padded(text, if east < 0 { "-" } else { "+" }, seconds / 3600, 2);
    if with_minutes || east % HOUR != 0 {
        push_padded(text, ":", seconds / 60 % 60, 2);
    }
    if east % MINUTE != 0 {
        push_padded(text, ":", seconds % 60, 2);
    }
}

/// `04:05:06.7`, with as many hours as it takes.
pub fn clock(micros: u64) -> String {
    let mut text = String::new();
    push_clock(&mut text, "", micros);
    text
}

/// `+05`, `+05:30` or `-04:56:02`.
pub fn offset(east: i64) -> String {
    let mut text = String::new();
    push_offset(&mut text, east, false);
    text
}
