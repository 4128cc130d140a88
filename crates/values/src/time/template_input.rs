//! Reading text by a [template](super::template), for `to_date` and `to_timestamp`.
//!
//! PostgreSQL lets the text stray far from its template, by rules that are kept here one by one. A field that is
//! zero counts as not given.

use account::Metered;

use super::{
    Civil, HOUR, MINUTE, SECOND,
    calendar::{MONTHS, WEEKDAYS},
    scanner::Scanner,
    template::{Piece, pieces, refusal},
};
use crate::{Result, SqlError, SqlState, codec::is_space, fail};

pub struct Moment {
    pub days: i64,
    pub time: i64,
    pub offset: Option<i64>,
}

#[derive(Default)]
struct Fields {
    year: i64,
    before_christ: i64,
    month: i64,
    day: i64,
    weekday: i64,
    hours: i64,
    afternoon: i64,
    has_twelve_hours: bool,
    minutes: i64,
    seconds: i64,
    millis: i64,
    micros: i64,
    offset_sign: i64,
    offset_hours: i64,
    offset_minutes: i64,
}

const NAMES: [&str; 12] =
    ["MONTH", "MON", "DAY", "DY", "AM", "PM", "A.M.", "P.M.", "AD", "BC", "A.D.", "B.C."];

fn invalid(name: &str) -> SqlError {
    SqlError::new(SqlState::INVALID_DATETIME, format!("invalid, missing or conflicting value for \"{name}\""))
}

fn is_separator(letter: char) -> bool {
    letter.is_ascii_punctuation() || is_space(letter)
}

pub fn parse(template: &str, text: &str) -> Result<Moment> {
    let (pieces, mut scanner, mut fields) = (pieces(template)?, Scanner::new(text), Fields::default());
    // How many more characters have been skipped since the last field than the template has had.
    let mut skipped = 0_isize;
    for (at, piece) in pieces.iter().enumerate().metered() {
        if scanner.is_done() {
            break;
        } else if at == 0 || matches!(piece, Piece::Pattern { .. }) {
            skipped += scanner.take_while(is_space).len() as isize;
        }
        match *piece {
            Piece::Text(sign) if is_separator(sign) => match scanner.rest.strip_prefix(is_separator) {
                Some(rest) => scanner.rest = rest,
                None => skipped -= 1,
            },
            Piece::Text(_) | Piece::Quoted(_) if skipped > 0 => skipped -= 1,
            Piece::Text(_) | Piece::Quoted(_) => {
                scanner.rest = &scanner.rest[scanner.rest.ceil_char_boundary(1)..]
            }
            Piece::Pattern { ordinal: Some(suffix), .. } => return Err(refusal(suffix)),
            Piece::Pattern { name, padded, .. } => {
                // A number has a fixed width only if digits may follow it.
                let is_fixed = padded
                    && pieces.get(at + 1).is_some_and(|next| match next {
                        Piece::Pattern { name, .. } => !NAMES.contains(name) && *name != "TZH",
                        Piece::Text(letter) | Piece::Quoted(letter) => letter.is_ascii_digit(),
                    });
                let took_minus = skipped > 0 && text[..text.len() - scanner.rest.len()].ends_with('-');
                fields.read(name, &mut scanner, is_fixed, took_minus)?;
                skipped = scanner.take_while(is_space).len() as isize;
            }
        }
    }
    fields.moment(text)
}

/// A number, and how many characters it took.
fn number(name: &str, scanner: &mut Scanner, width: Option<usize>) -> Result<(i64, usize)> {
    let text = match width {
        Some(width) => scanner.rest.get(..width).ok_or_else(|| invalid(name))?,
        None => scanner.rest,
    };
    let mut digits = Scanner::new(text);
    digits.take_while(is_space);
    let (sign, written) = (digits.sign().unwrap_or(1), digits.digits());
    let length = text.len() - digits.rest.len();
    if written.is_empty() || width.is_some_and(|width| length < width) {
        return Err(invalid(name));
    }
    scanner.rest = &scanner.rest[length..];
    match written.parse::<i64>().map(|value| sign * value) {
        Ok(value) if value.abs() < 100_000_000 => Ok((value, length)),
        _ => Err(refusal(written)),
    }
}

impl Fields {
    fn read(&mut self, name: &str, scanner: &mut Scanner, is_fixed: bool, took_minus: bool) -> Result<()> {
        let word = |scanner: &mut Scanner, words: &[&str], letters: usize| {
            let found = words.iter().position(|word| scanner.eat(&word[..letters.min(word.len())]));
            found.map(|at| at as i64).ok_or_else(|| invalid(name))
        };
        let sized = |scanner: &mut Scanner, width: usize| number(name, scanner, is_fixed.then_some(width));
        let fraction = |scanner: &mut Scanner, width: usize| {
            sized(scanner, width)
                .map(|(value, length)| value * 10i64.pow(width.saturating_sub(length) as u32))
        };
        self.has_twelve_hours |= matches!(name, "HH" | "HH12" | "AM" | "PM" | "A.M." | "P.M.");
        let (field, value) = match name {
            "YYYY" => (&mut self.year, sized(scanner, 4)?.0),
            "YY" => match sized(scanner, 2)? {
                (year @ 0..100, ..4) if self.year == 0 => {
                    (&mut self.year, year + if year < 70 { 2000 } else { 1900 })
                }
                (year, 4..) => (&mut self.year, year),
                _ => return Err(refusal(name)),
            },
            "AD" | "BC" => (&mut self.before_christ, word(scanner, &["AD", "BC"], 2)?),
            "A.D." | "B.C." => (&mut self.before_christ, word(scanner, &["A.D.", "B.C."], 4)?),
            "MM" => (&mut self.month, sized(scanner, 2)?.0),
            "MONTH" => (&mut self.month, word(scanner, &MONTHS, 9)? + 1),
            "MON" => (&mut self.month, word(scanner, &MONTHS, 3)? + 1),
            "DD" => (&mut self.day, sized(scanner, 2)?.0),
            "DAY" | "DY" if self.weekday == 0 => {
                (&mut self.weekday, word(scanner, &WEEKDAYS, if name == "DY" { 3 } else { 9 })? + 1)
            }
            "HH" | "HH12" | "HH24" => (&mut self.hours, sized(scanner, 2)?.0),
            "AM" | "PM" => (&mut self.afternoon, word(scanner, &["AM", "PM"], 2)?),
            "A.M." | "P.M." => (&mut self.afternoon, word(scanner, &["A.M.", "P.M."], 4)?),
            "MI" => (&mut self.minutes, sized(scanner, 2)?.0),
            "SS" => (&mut self.seconds, sized(scanner, 2)?.0),
            "MS" => (&mut self.millis, fraction(scanner, 3)?),
            "US" => (&mut self.micros, fraction(scanner, 6)?),
            "TZH" => {
                self.offset_sign = scanner.sign().unwrap_or(if took_minus { -1 } else { 1 });
                (&mut self.offset_hours, sized(scanner, 2)?.0)
            }
            "TZM" => {
                self.offset_sign = if self.offset_sign == 0 { 1 } else { self.offset_sign };
                (&mut self.offset_minutes, sized(scanner, 2)?.0)
            }
            _ => return Err(refusal(name)),
        };
        match std::mem::replace(field, value) {
            earlier if earlier != 0 && earlier != value => Err(invalid(name)),
            _ => Ok(()),
        }
    }

    fn moment(mut self, text: &str) -> Result<Moment> {
        if self.has_twelve_hours {
            if !(1..=12).contains(&self.hours) {
                fail!(INVALID_DATETIME, "hour \"{}\" is invalid for the 12-hour clock", self.hours);
            }
            self.hours = self.hours % 12 + 12 * self.afternoon;
        }
        let year = if self.before_christ == 1 { -self.year } else { self.year };
        let (year, micros) = (year + i64::from(year < 0), self.millis * 1000 + self.micros);
        let given = |field: i64| if field == 0 { 1 } else { field };
        let (month, day) = (given(self.month), given(self.day));
        // Only a whole date is checked against its month.
        let first = Civil::checked(year, month, 1).filter(|first| {
            (1..=if self.year != 0 && self.month != 0 { first.month_length() } else { 31 }).contains(&day)
        });
        let limits = [(self.hours, 24), (self.minutes, 60), (self.seconds, 60), (micros, SECOND)];
        let Some(first) = first.filter(|_| limits.iter().all(|(value, end)| (0..*end).contains(value)))
        else {
            fail!(DATETIME_OVERFLOW, "date/time field value out of range: \"{text}\"")
        };
        if !(0..16).contains(&self.offset_hours) || !(0..60).contains(&self.offset_minutes) {
            fail!(INVALID_ZONE_OFFSET, "time zone displacement out of range: \"{text}\"");
        }
        Ok(Moment {
            days: first.to_days() + day - 1,
            time: self.hours * HOUR + self.minutes * MINUTE + self.seconds * SECOND + micros,
            offset: (self.offset_sign != 0)
                .then_some(self.offset_sign * (self.offset_hours * HOUR + self.offset_minutes * MINUTE)),
        })
    }
}
