//! Reading intervals: `1 year 2.5 days 04:05:06 ago`, `1-2`, and ISO 8601's `P1Y2DT4H`.

use account::Metered;

use super::{DAY, HOUR, Interval, MINUTE, SECOND, fields::Unit, input::invalid, scanner::Scanner};
use crate::{Result, SqlError, SqlState, Type, codec::trim};

/// A number's whole part and fraction, both with its sign.
type Amount = (i128, f64);

enum Term {
    Counted(Amount, Option<Unit>),
    /// The sign, and what [`Scanner::clock`] read.
    Clock(Option<i64>, [i64; 4]),
}

impl Interval {
    pub fn parse(input: &str) -> Result<Self> {
        let iso = input.strip_prefix('P').and_then(scan_iso);
        let may_repeat = iso.is_some();
        let Some((terms, ago)) = iso.map(|terms| (terms, false)).or_else(|| scan(trim(input))) else {
            return Err(unreadable(input));
        };
        let overflow = || {
            SqlError::new(
                SqlState::INTERVAL_FIELD_OVERFLOW,
                format!("interval field value out of range: \"{input}\""),
            )
        };
        // Months, days, microseconds and years. Each must fit by itself, after every term.
        let mut total = [0; 4];
        let fits = |[months, days, micros, years]: [i128; 4]| {
            i64::try_from(micros).is_ok()
                && [months, days, years].iter().all(|&part| i32::try_from(part).is_ok())
        };
        let mut seen = Vec::new();
        // From the right, since a bare number is seconds at the end, and days before hours. Before any other
        // unit it repeats that unit, which is a mistake.
        let mut implied = Unit::Second;
        for term in terms.into_iter().rev() {
            let units: &[Unit] = match term {
                Term::Clock(sign, [hours, minutes @ ..60, seconds @ ..=60, micros]) => {
                    let rest = minutes * MINUTE + seconds * SECOND + micros;
                    total[2] = i128::from(sign.unwrap_or(1))
                        * (i128::from(hours) * i128::from(HOUR) + i128::from(rest));
                    &[Unit::Hour, Unit::Minute, Unit::Second, Unit::Millisecond, Unit::Microsecond]
                }
                Term::Clock(Some(_), _) => return Err(invalid(Type::Interval, input)),
                Term::Clock(..) => return Err(overflow()),
                Term::Counted(amount, unit) => {
                    let unit = unit.unwrap_or(implied);
                    let mut alone = [0; 4];
                    add(&mut alone, amount, unit).ok_or_else(|| invalid(Type::Interval, input))?;
                    total = std::array::from_fn(|at| total[at] + alone[at]);
                    if !fits(alone) || !fits(total) {
                        return Err(overflow());
                    }
                    if unit == Unit::Second && amount.1 != 0.0 {
                        &[Unit::Second, Unit::Millisecond, Unit::Microsecond]
                    } else {
                        &[unit]
                    }
                }
            };
            if !may_repeat && units.iter().any(|unit| seen.contains(unit)) {
                return Err(invalid(Type::Interval, input));
            }
            seen.extend_from_slice(units);
            implied = if units[0] == Unit::Hour { Unit::Day } else { units[0] };
        }
        let total @ [months, days, micros, years] = total.map(|part| if ago { -part } else { part });
        if fits(total) { Self::checked([years * 12 + months, days, micros]) } else { Err(overflow()) }
    }
}

fn unreadable(input: &str) -> SqlError {
    if !input.contains(|c: char| c.is_ascii_digit() || c == '.' || c == 'P') {
        return invalid(Type::Interval, input);
    }
    SqlError::unsupported(
        format_args!("the spelling \"{input}\" for type interval"),
        "Write it as in 1 year 2 months 3 days 04:05:06.",
    )
}

/// A fraction of years is rounded to months. Smaller units' fractions spill into days and time.
fn add(total: &mut [i128; 4], (whole, fraction): Amount, unit: Unit) -> Option<()> {
    // Halves round towards zero here.
    let micros = |amount: f64| ((amount.abs() - 0.5).ceil() * amount.signum()) as i128;
    match unit {
        Unit::Month | Unit::Week => {
            let days = fraction * if unit == Unit::Month { 30.0 } else { 7.0 };
            total[0] += if unit == Unit::Month { whole } else { 0 };
            total[1] += if unit == Unit::Week { whole * 7 } else { 0 } + days as i128;
            total[2] += micros(days.fract() * DAY as f64);
        }
        Unit::Day => {
            total[1] += whole;
            total[2] += micros(fraction * DAY as f64);
        }
        Unit::Year | Unit::Decade | Unit::Century | Unit::Millennium => {
            let years = unit.months()? / 12;
            total[3] += whole * i128::from(years);
            total[0] += (fraction * years as f64 * 12.0).round_ties_even() as i128;
        }
        _ => total[2] += whole * i128::from(unit.micros()?) + micros(fraction * unit.micros()? as f64),
    }
    Some(())
}

fn amount(scanner: &mut Scanner) -> Option<Amount> {
    let sign = scanner.sign();
    scanner.spaces();
    let whole = if sign.is_none() && scanner.rest.starts_with('.') { 0 } else { scanner.number()? };
    let sign = sign.unwrap_or(1);
    Some(((sign * whole).into(), sign as f64 * scanner.fraction()))
}

/// The terms, and whether `ago` followed them.
fn scan(text: &str) -> Option<(Vec<Term>, bool)> {
    let mut scanner = Scanner::new(text.strip_prefix('@').unwrap_or(text));
    let mut terms = Vec::new();
    scanner.spaces();
    // There are fewer units than this, so more terms would have to repeat one.
    while terms.len() < 16 {
        let clock = |scanner: &mut Scanner| Some(Term::Clock(scanner.sign(), scanner.clock()?));
        terms.push(
            scanner
                .attempt(clock)
                .or_else(|| scanner.attempt(years_and_months))
                .or_else(|| counted(&mut scanner))?,
        );
        let apart = scanner.eat(",") | scanner.spaces();
        let ago = apart && scanner.eat("ago");
        if scanner.is_done() {
            return Some((terms, ago));
        }
        // In `1h30m` the terms touch, but PostgreSQL reads `1day2h` as something else.
        let after_letter =
            text[..text.len() - scanner.rest.len()].trim_end_matches(['d', 'h', 'm', 's', 'y']);
        let touching = after_letter.ends_with(|c: char| c.is_ascii_digit())
            && after_letter.len() + scanner.rest.len() + 1 == text.len();
        if ago || !(apart || touching && scanner.rest.starts_with(|c: char| c.is_ascii_digit())) {
            return None;
        }
    }
    None
}

fn years_and_months(scanner: &mut Scanner) -> Option<Term> {
    let (sign, years) = (scanner.sign().unwrap_or(1), scanner.number()?);
    scanner.expect("-")?;
    let months = scanner.number().filter(|&months| months < 12)?;
    Some(Term::Counted(
        (i128::from(sign) * (i128::from(years) * 12 + i128::from(months)), 0.0),
        Some(Unit::Month),
    ))
}

fn counted(scanner: &mut Scanner) -> Option<Term> {
    let start = scanner.rest;
    let amount = amount(scanner)?;
    if start[..start.len() - scanner.rest.len()].ends_with('.') {
        return None;
    }
    let unit = scanner.attempt(|scanner| {
        scanner.spaces();
        Unit::named(scanner.word())
    });
    Some(Term::Counted(amount, unit))
}

fn scan_iso(text: &str) -> Option<Vec<Term>> {
    let (date, time) = text.split_once('T').unwrap_or((text, ""));
    let date_units = [("Y", Unit::Year), ("M", Unit::Month), ("W", Unit::Week), ("D", Unit::Day)];
    let time_units = [("H", Unit::Hour), ("M", Unit::Minute), ("S", Unit::Second)];
    let mut terms = Vec::new();
    for (part, units) in [(date, &date_units[..]), (time, &time_units[..])] {
        let mut scanner = Scanner::new(part);
        while !scanner.is_done()
            && !scanner.rest.starts_with('.')
            && !scanner.rest.chars().metered().any(|c| c == '+' || c == ' ')
        {
            let (amount, letter) = (amount(&mut scanner)?, scanner.word());
            terms.push(Term::Counted(amount, Some(units.iter().find(|(known, _)| *known == letter)?.1)));
        }
        scanner.is_done().then_some(())?;
    }
    (!terms.is_empty()).then_some(terms)
}
