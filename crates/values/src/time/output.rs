//! Dates, times and timestamps as text, in the ISO date style.

use super::{Civil, DAY, HOUR, MINUTE, SECOND, Zone, calendar::signed_year, is_finite};
use crate::Type;

pub fn text(ty: Type, moment: i64, zone: &Zone) -> String {
    spell(ty, moment, zone, false).into()
}

/// JSON has a `T` before the time, and always the minutes of the offset.
pub fn json(ty: Type, moment: i64, zone: &Zone) -> String {
    spell(ty, moment, zone, true).into()
}

/// Text that needs no allocation, which shows in a large result.
pub struct Spelling([u8; 48], usize);

impl Spelling {
    const EMPTY: Self = Self([0; _], 0);

    #[inline(always)]
    fn push(&mut self, bytes: &[u8]) {
        self.0[self.1..][..bytes.len()].copy_from_slice(bytes);
        self.1 += bytes.len();
    }

    pub fn as_bytes(&self) -> &[u8] {
        &self.0[..self.1]
    }
}

impl From<Spelling> for String {
    fn from(text: Spelling) -> Self {
        str::from_utf8(text.as_bytes()).expect("it is ASCII").into()
    }
}

pub fn spell(ty: Type, moment: i64, zone: &Zone, is_json: bool) -> Spelling {
    let mut text = Spelling::EMPTY;
    if !is_finite(moment) {
        text.push(if moment < 0 { b"-infinity" } else { b"infinity" });
        return text;
    } else if ty == Type::Time {
        push_clock(&mut text, "", moment.unsigned_abs());
        return text;
    }
    let east = if ty == Type::Timestamptz { zone.offset_at(moment) } else { 0 };
    let local = moment + east;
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
    if year <= 0 {
        text.push(b" BC");
    }
    text
}

/// `format!` takes several times as long.
#[inline(always)]
fn push_padded(text: &mut Spelling, before: &str, number: u64, width: u32) {
    text.push(before.as_bytes());
    if number >= 10u64.pow(width) {
        return text.push(itoa::Buffer::new().format(number).as_bytes());
    }
    (0..width).rev().for_each(|place| text.push(&[b'0' + (number / 10u64.pow(place) % 10) as u8]));
}

fn push_clock(text: &mut Spelling, before: &str, micros: u64) {
    let (seconds, fraction) = (micros / SECOND as u64, micros % SECOND as u64);
    push_padded(text, before, seconds / 3600, 2);
    push_padded(text, ":", seconds / 60 % 60, 2);
    push_padded(text, ":", seconds % 60, 2);
    if fraction > 0 {
        push_padded(text, ".", fraction, 6);
        text.1 -= text.as_bytes().iter().rev().take_while(|&&digit| digit == b'0').count();
    }
}

fn push_offset(text: &mut Spelling, east: i64, with_minutes: bool) {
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
    let mut text = Spelling::EMPTY;
    push_clock(&mut text, "", micros);
    text.into()
}

/// `+05`, `+05:30` or `-04:56:02`.
pub fn offset(east: i64) -> String {
    let mut text = Spelling::EMPTY;
    push_offset(&mut text, east, false);
    text.into()
}
