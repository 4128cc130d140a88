//! Reading dates, times and timestamps.
//!
//! PostgreSQL makes something of nearly any arrangement of numbers and words. We read the ISO forms and
//! the usual written ones. Other text is an error if it could be nothing, and otherwise refused.

use super::{
    Civil, DAY, HOUR, MINUTE, SECOND, UNIX_EPOCH, Zone,
    calendar::{MONTHS, WEEKDAYS},
    check_date, check_timestamp, now,
    scanner::Scanner,
    zone_of,
};
use crate::{Env, Result, SqlError, SqlState, Type, codec::trim, fail};

/// The part of `DateStyle` that says what `01/02/03` means.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub enum DateOrder {
    #[default]
    MonthFirst,
    DayFirst,
    YearFirst,
}

impl DateOrder {
    pub const ALL: [Self; 3] = [Self::MonthFirst, Self::DayFirst, Self::YearFirst];

    pub fn name(self) -> &'static str {
        ["MDY", "DMY", "YMD"][self as usize]
    }
}

/// A number in a date. Its length says whether it is a year, and whether that has its century.
#[derive(Clone, Copy)]
struct Number {
    value: i64,
    is_short: bool,
}

#[derive(Clone, Copy)]
struct Date {
    year: Number,
    month: i64,
    day: i64,
}

/// What was written, before any check of its ranges.
#[derive(Default)]
struct Written<'a> {
    date: Option<Date>,
    before_christ: bool,
    clock: Option<[i64; 4]>,
    afternoon: Option<bool>,
    /// The sign, hours, minutes and seconds.
    offset: Option<[i64; 4]>,
    zone: Option<&'a str>,
}

pub fn parse(ty: Type, input: &str, env: &Env) -> Result<i64> {
    if let Some(moment) = as_written_out(ty, input.as_bytes()) {
        return Ok(moment);
    }
    let text = trim(input);
    if let Some(moment) = special(ty, text, env) {
        return moment;
    }
    let written = scan(text, env.date_order)
        .filter(|written| if ty == Type::Time { written.clock.is_some() } else { written.date.is_some() });
    let Some(written) = written else { return Err(unreadable(ty, input)) };
    let overflow = || {
        SqlError::new(SqlState::DATETIME_OVERFLOW, format!("date/time field value out of range: \"{input}\""))
    };

    let time = time_of_day(written.clock.unwrap_or_default(), written.afternoon);
    let (zone, time) = match (written.zone.map(Zone::mentioned).transpose(), time) {
        // Which of the two mistakes PostgreSQL reports depends on how it splits the text.
        (Err(_), None) => return Err(unreadable(ty, input)),
        (zone, time) => (zone?, time.ok_or_else(overflow)?),
    };
    let offset = match written.offset {
        Some([sign, hours @ ..16, minutes @ ..60, seconds @ ..60]) => {
            Some(sign * (hours * HOUR + minutes * MINUTE + seconds * SECOND))
        }
        Some(_) => fail!(INVALID_ZONE_OFFSET, "time zone displacement out of range: \"{input}\""),
        None => None,
    };
    let Some(Date { year, month, day }) = written.date else {
        // A region's offset depends on the date.
        return if written.zone.is_some_and(|name| name.len() > 4) {
            Err(unreadable(ty, input))
        } else {
            Ok(time)
        };
    };
    let year = match year.value {
        whole if !year.is_short || written.before_christ => whole,
        year @ ..70 => year + 2000,
        year => year + 1900,
    };
    let date = Civil::checked(if written.before_christ { 1 - year } else { year }, month, day);
    let misordered = || match month > 12 || day > 31 {
        true => overflow()
            .with_hint("If the fields are in another order, say so, as in SET DateStyle = 'ISO, DMY'."),
        false => overflow(),
    };
    let days = date.filter(|_| year > 0).ok_or_else(misordered)?.to_days();
    let local = i128::from(days) * i128::from(DAY) + i128::from(time);
    match ty {
        Type::Time => Ok(time),
        Type::Date => check_date(days),
        Type::Timestamp => check_timestamp(local),
        _ => {
            let offset =
                offset.unwrap_or_else(|| zone.as_ref().unwrap_or(&env.zone).offset_for(local as i64));
            check_timestamp(local - i128::from(offset))
        }
    }
}

/// Up to and including 24:00:00. A leap second spills into the next minute.
pub fn time_of_day([hours, minutes, seconds, micros]: [i64; 4], afternoon: Option<bool>) -> Option<i64> {
    let hours = match afternoon {
        Some(_) if hours > 12 => return None,
        Some(afternoon) => hours % 12 + 12 * i64::from(afternoon),
        None => hours,
    };
    let valid = (0..=24).contains(&hours) && (0..60).contains(&minutes) && (0..=60).contains(&seconds);
    valid.then(|| hours * HOUR + minutes * MINUTE + seconds * SECOND + micros).filter(|&time| time <= DAY)
}

const SPECIALS: [&str; 8] =
    ["now", "today", "tomorrow", "yesterday", "epoch", "infinity", "-infinity", "allballs"];

fn special(ty: Type, text: &str, env: &Env) -> Option<Result<i64>> {
    let word = *SPECIALS.iter().find(|word| word.eq_ignore_ascii_case(text))?;
    let clock = env.zone.to_local(now(env));
    let midnight = clock - clock.rem_euclid(DAY);
    let local = match (word, ty) {
        ("now", Type::Time) => return Some(Ok(clock - midnight)),
        ("allballs", Type::Time) => return Some(Ok(0)),
        ("allballs", _) | (_, Type::Time) => return Some(Err(invalid(ty, text))),
        ("infinity", _) => return Some(Ok(i64::MAX)),
        ("-infinity", _) => return Some(Ok(i64::MIN)),
        ("now", Type::Timestamptz) => return Some(Ok(now(env))),
        ("epoch", Type::Timestamptz) => return Some(Ok(UNIX_EPOCH)),
        ("now", _) => clock,
        ("epoch", _) => UNIX_EPOCH,
        ("tomorrow", _) => midnight + DAY,
        ("yesterday", _) => midnight - DAY,
        _ => midnight,
    };
    Some(if ty == Type::Date { Ok(local.div_euclid(DAY)) } else { zone_of(ty, env).to_instant(local) })
}

pub(super) fn invalid(ty: Type, text: &str) -> SqlError {
    SqlError::new(SqlState::INVALID_DATETIME, format!("invalid input syntax for type {ty}: \"{text}\""))
}

fn unreadable(ty: Type, text: &str) -> SqlError {
    let lower = text.to_ascii_lowercase();
    if text.chars().all(|c| is_letter(c) || c == ' ' || c == '-' && ty != Type::Time)
        && !SPECIALS.iter().any(|word| lower.contains(word))
    {
        return invalid(ty, text);
    }
    SqlError::unsupported(
        format_args!("the spelling \"{text}\" for type {ty}"),
        "Write it as in 2026-01-31 23:59:59+00.",
    )
}

fn is_letter(c: char) -> bool {
    c.is_ascii_alphabetic()
}

fn scan(text: &str, order: DateOrder) -> Option<Written<'_>> {
    let mut scanner = Scanner::new(text);
    // The day of the week is not checked.
    let has_weekday =
        scanner.attempt(|it| named(it, &WEEKDAYS).filter(|_| it.eat(",") | it.spaces())).is_some();
    let mut written = scanner.attempt(year_after_clock).unwrap_or_else(|| Written {
        date: scanner
            .attempt(|it| numeric_date(it, order).filter(|_| !has_weekday))
            .or_else(|| scanner.attempt(|it| worded_date(it, order, has_weekday))),
        ..Written::default()
    });
    if has_weekday && written.date.is_none() {
        return None;
    } else if written.clock.is_none() {
        written.clock = scanner.attempt(|scanner| {
            let is_apart =
                written.date.is_none() || scanner.eat("T") || (scanner.eat(",") | scanner.spaces());
            is_apart.then(|| {
                scanner.attempt(Scanner::clock).or_else(|| written.date.and(compact_clock(scanner)))
            })?
        });
    }
    while !scanner.is_done() {
        let apart = scanner.spaces() || written.clock.is_some();
        let zoned = written.offset.is_some() || written.zone.is_some();
        if apart
            && !zoned
            && let Some(sign) = scanner.sign()
        {
            written.offset = Some(offset(&mut scanner, sign)?);
            continue;
        }
        let word = scanner.take_while(|c| !c.is_ascii_whitespace());
        match &*word.to_ascii_lowercase() {
            _ if !apart => return None,
            "bc" if written.date.is_some() && !written.before_christ => written.before_christ = true,
            half @ ("am" | "pm") if written.clock.is_some() && written.afternoon.is_none() => {
                written.afternoon = Some(half == "pm")
            }
            _ if !zoned
                && word.starts_with(is_letter)
                && word.chars().all(|c| is_letter(c) || c == '/' || c == '_') =>
            {
                written.zone = Some(word)
            }
            _ => return None,
        }
    }
    Some(written)
}

/// `Jan 31 12:00:00 2026`, as C's library writes it.
fn year_after_clock<'a>(scanner: &mut Scanner) -> Option<Written<'a>> {
    let month = month(scanner)?;
    let day = scanner.spaces().then(|| short_number(scanner))??;
    let clock = scanner.spaces().then(|| scanner.clock())??;
    let year = scanner.spaces().then(|| number(scanner))?.filter(|year| !year.is_short)?;
    Some(Written { date: Some(Date { year, month, day }), clock: Some(clock), ..Written::default() })
}

/// `120000`. PostgreSQL does not check the fields of this form, so one that is out of range is not read.
fn compact_clock(scanner: &mut Scanner) -> Option<[i64; 4]> {
    let digits: i64 = Some(scanner.digits()).filter(|digits| digits.len() == 6)?.parse().ok()?;
    let clock = [digits / 10_000, digits / 100 % 100, digits % 100, 0];
    (time_of_day(clock, None).is_some() && !scanner.rest.starts_with('-')).then_some(clock)
}

/// `2026-01-31`, `20260131`, `260131`, `1/31/26` or `31.1.2026`.
fn numeric_date(scanner: &mut Scanner, order: DateOrder) -> Option<Date> {
    let length = { *scanner }.digits().len();
    let first = number(scanner)?;
    let Some(separator) =
        ["-", "/", ".", " "].into_iter().find(|it| (length < 6 || *it != " ") && scanner.eat(it))
    else {
        let year = Number { value: first.value / 10_000, is_short: length == 6 };
        return matches!(length, 6 | 8).then_some(Date {
            year,
            month: first.value / 100 % 100,
            day: first.value % 100,
        });
    };
    let second = short_number(scanner)?;
    scanner.expect(separator)?;
    let date = match if first.is_short { order } else { DateOrder::YearFirst } {
        DateOrder::YearFirst => Date { year: first, month: second, day: short_number(scanner)? },
        DateOrder::MonthFirst => Date { month: first.value, day: second, year: year(scanner)? },
        DateOrder::DayFirst => Date { day: first.value, month: second, year: year(scanner)? },
    };
    Some(date)
}

/// `January 31, 2026`, `31 Jan 26`, `2026-Jan-31` or `31JAN2026`.
fn worded_date(scanner: &mut Scanner, order: DateOrder, has_weekday: bool) -> Option<Date> {
    let before = scanner.attempt(year);
    let gap = |scanner: &mut Scanner| match ["-", "/"].into_iter().find(|sign| scanner.eat(sign)) {
        None if scanner.eat(",") | scanner.spaces() => " ",
        sign => sign.unwrap_or_default(),
    };
    let (first_gap, month, first) = match before {
        Some(first) => (gap(scanner), month(scanner)?, first),
        None => month(scanner).and_then(|month| Some((gap(scanner), month, year(scanner)?)))?,
    };
    let (second_gap, second) = (gap(scanner), year(scanner)?);
    let ends = !scanner.rest.starts_with(is_letter) || first_gap == " ";
    (first_gap == second_gap && ends && (first_gap == " " || !has_weekday)).then_some(())?;
    let is_year_first = !first.is_short || (order == DateOrder::YearFirst && second.is_short);
    let (year, day) = if is_year_first { (first, second) } else { (second, first) };
    (day.is_short && (1..=31).contains(&day.value)).then_some(Date { year, month, day: day.value })
}

fn month(scanner: &mut Scanner) -> Option<i64> {
    scanner
        .attempt(|it| it.word().eq_ignore_ascii_case("sept").then_some(9))
        .or_else(|| named(scanner, &MONTHS))
}

/// The number of one of these names, which may be cut to three letters.
fn named(scanner: &mut Scanner, names: &[&str]) -> Option<i64> {
    let word = scanner.word();
    names
        .iter()
        .zip(1..)
        .find(|(name, _)| name.eq_ignore_ascii_case(word) || name[..3].eq_ignore_ascii_case(word))
        .map(|(_, month)| month)
}

fn short_number(scanner: &mut Scanner) -> Option<i64> {
    Some(scanner.digits()).filter(|digits| digits.len() <= 2)?.parse().ok()
}

fn number(scanner: &mut Scanner) -> Option<Number> {
    let digits = scanner.digits();
    Some(Number { value: digits.parse().ok()?, is_short: digits.len() <= 2 })
}

/// Three digits might count the days of a year, and more than four might be a whole date.
fn year(scanner: &mut Scanner) -> Option<Number> {
    matches!({ *scanner }.digits().len(), 1 | 2 | 4).then(|| number(scanner))?
}

/// What follows the sign in `+05`, `+0530` or `+05:30:00`.
fn offset(scanner: &mut Scanner, sign: i64) -> Option<[i64; 4]> {
    let digits = scanner.digits();
    let first = digits.parse().ok()?;
    if !scanner.eat(":") {
        return Some(if digits.len() > 2 {
            [sign, first / 100, first % 100, 0]
        } else {
            [sign, first, 0, 0]
        });
    }
    Some([sign, first, scanner.number()?, if scanner.eat(":") { scanner.number()? } else { 0 }])
}

/// A valid date or timestamp as PostgreSQL and drivers write it, if it needs no zone. Loads are full of them.
fn as_written_out(ty: Type, mut text: &[u8]) -> Option<i64> {
    /// So many digits, after any of these separators, if there are any.
    #[inline(always)]
    fn field(text: &mut &[u8], separators: &[u8], width: usize) -> Option<i64> {
        if !separators.is_empty() {
            text.split_off_first().filter(|first| separators.iter().any(|it| it == *first))?;
        }
        let add = |sum, digit: &u8| digit.is_ascii_digit().then(|| sum * 10 + i64::from(digit - b'0'));
        text.split_off(..width)?.iter().try_fold(0, add)
    }
    let text = &mut text;
    let pair = |text: &mut &[u8], separators: &[u8], end| field(text, separators, 2).filter(|&it| it < end);
    let year = field(text, b"", 4).filter(|&year| year > 0)?;
    let days = Civil::checked(year, field(text, b"-", 2)?, field(text, b"-", 2)?)?.to_days();
    if ty == Type::Date {
        return text.is_empty().then_some(days);
    }
    let mut moment = days * DAY
        + pair(text, b" T", 24)? * HOUR
        + pair(text, b":", 60)? * MINUTE
        + pair(text, b":", 60)? * SECOND;
    if let [b'.', rest @ ..] = *text {
        let width = Some(rest.iter().take(7).take_while(|it| it.is_ascii_digit()).count())
            .filter(|it| (1..=6).contains(it))?;
        moment += field(text, b".", width)? * 10i64.pow(6 - width as u32);
    }
    let sign = match (ty, *text) {
        (Type::Timestamp, []) | (Type::Timestamptz, b"Z") => return Some(moment),
        (Type::Timestamptz, [b'+', ..]) => 1,
        (Type::Timestamptz, [b'-', ..]) => -1,
        _ => return None,
    };
    let east =
        pair(text, b"+-", 16)? * HOUR + if text.is_empty() { 0 } else { pair(text, b":", 60)? * MINUTE };
    text.is_empty().then_some(moment - sign * east)
}
